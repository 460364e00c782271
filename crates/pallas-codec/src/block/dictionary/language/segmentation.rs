//! Splits a text into runs of words of one class each, by the Viterbi algorithm. This is not part of the format.

use foldhash::HashMap;
use smallvec::SmallVec;

use super::{LanguageModel, MAX_CLASS_COUNT, Word};
use crate::block::entropy::{CostEstimator, STATIC_TOTAL_BITS};
use crate::block::text::words::{split_ending, split_words};

/// The last state stands for the block's own adaptive model.
const STATE_COUNT: usize = MAX_CLASS_COUNT + 1;
const ADAPTIVE_STATE: usize = MAX_CLASS_COUNT;

/// Costs are in quarters of a bit.
const COST_PER_BIT: f32 = 4.0;
const ADAPTIVE_COST: u8 = 100;
const UNKNOWN_COST: u8 = 128;
const SWITCH_COST: u8 = 100;
const FIRST_SWITCH_COST: u8 = 16;

const UNKNOWN_BITS_PER_BYTE: f32 = 4.0;

/// A word with its cost in each state.
#[derive(Clone, Copy)]
struct WordCosts {
    word: Word,
    costs: [u8; STATE_COUNT],
}

impl Default for WordCosts {
    fn default() -> Self {
        let mut costs = [UNKNOWN_COST; STATE_COUNT];
        costs[ADAPTIVE_STATE] = ADAPTIVE_COST;
        Self { word: Word::UNKNOWN, costs }
    }
}

pub struct WordIndex(HashMap<SmallVec<[u8; 24]>, WordCosts>);

/// A word of a text, with the way in which it is coded.
#[derive(Clone, Copy)]
pub struct ClassifiedWord<'a> {
    pub text: &'a [u8],
    /// `None` for the block's adaptive model.
    pub class_index: Option<usize>,
    /// Unknown if the class lacks `text`.
    pub word: Word,
}

impl LanguageModel {
    /// Returns what the words `texts` cost, or `None` if the model is empty.
    pub fn estimate_bits(&self, texts: &[&[u8]]) -> Option<f32> {
        self.classes.first()?;
        let (words, mut estimator) = (self.classify_words(texts, None), CostEstimator::default());
        for run in words.chunk_by(|left, right| left.class_index == right.class_index) {
            if let Some(class_index) = run[0].class_index {
                self.encode_run(&mut estimator, class_index, run.iter().map(|word| word.word));
            }
        }
        let unknown_size: usize =
            words.iter().filter(|word| word.word == Word::UNKNOWN).map(|word| word.text.len()).sum();
        Some(estimator.get_bits() as f32 + UNKNOWN_BITS_PER_BYTE * unknown_size as f32)
    }

    /// Returns what the words of `template` cost, or infinity if the model is empty.
    pub fn estimate_template_bits(&self, template: &[u8]) -> f32 {
        self.estimate_bits(&Vec::from_iter(split_words(&split_ending(template).0))).unwrap_or(f32::INFINITY)
    }

    /// `previous_class` is that of the text before, and is preferred.
    pub fn classify_words<'a>(&self, texts: &[&'a [u8]], previous_class: Option<usize>) -> Vec<ClassifiedWord<'a>> {
        let create_adaptive = |&text| ClassifiedWord { text, class_index: None, word: Word::UNKNOWN };
        let mut words: Vec<_> = texts.iter().map(create_adaptive).collect();
        if self.classes.is_empty() || texts.is_empty() {
            return words;
        }
        let index = &self.word_index.get_or_init(|| self.build_word_index()).0;
        let word_costs: Vec<WordCosts> =
            texts.iter().map(|&text| index.get(text).copied().unwrap_or_default()).collect();

        // Each state's cost after each word, above that of the best state.
        let mut excess: [u8; STATE_COUNT] =
            std::array::from_fn(|state| if Some(state) == previous_class { 0 } else { FIRST_SWITCH_COST });
        let add_word = |word: &WordCosts| {
            let totals: [u8; STATE_COUNT] =
                std::array::from_fn(|state| excess[state].min(SWITCH_COST) + word.costs[state]);
            let min_total = totals.into_iter().fold(u8::MAX, u8::min);
            excess = totals.map(|total| total - min_total);
            excess
        };
        let excesses: Vec<_> = word_costs.iter().map(add_word).collect();

        let mut state = None;
        for ((word, costs), excess) in words.iter_mut().zip(word_costs).zip(excesses).rev() {
            state = (state.filter(|&state| excess[state] <= SWITCH_COST))
                .or_else(|| excess.iter().position(|&cost| cost == 0));
            word.class_index = state.filter(|&state| state < self.classes.len());
            if word.class_index.is_some_and(|class_index| costs.costs[class_index] != UNKNOWN_COST) {
                word.word = costs.word;
            }
        }
        words
    }

    fn build_word_index(&self) -> WordIndex {
        let mut index: HashMap<_, WordCosts> = HashMap::default();
        for (class_index, class) in self.classes.iter().enumerate() {
            let pairs = class.slots.windows(2);
            for pair in pairs.take_while(|pair| pair[0].cumulative_end < 1 << STATIC_TOTAL_BITS) {
                let bits = STATIC_TOTAL_BITS as f32 - ((pair[1].cumulative_end - pair[0].cumulative_end) as f32).log2();
                let entry = index.entry(self.vocabulary[pair[1].word.get_range()].into()).or_default();
                (entry.word, entry.costs[class_index]) = (pair[1].word, (bits * COST_PER_BIT) as u8);
            }
        }
        WordIndex(index)
    }
}
