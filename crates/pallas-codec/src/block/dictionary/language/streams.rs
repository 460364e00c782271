//! The words of a section, in one stream for each class.
//!
//! A stream is coded in one pass, apart from the cells, so that its class's slots stay in the processor's cache. It
//! therefore holds the length of each run too.

use serde::{Deserialize, Serialize};

use super::{Class, ContextId, LanguageModel, ROOT_INDEX_BITS, Slot, Word};
use crate::block::entropy::{Coder, RangeDecoder, RangeEncoder, STATIC_TOTAL_BITS, SlotBudget, SymbolModel};
use crate::block::text::append_range;

/// In the text of a decoded stream, these stand for an unknown word and end a run. No template contains them.
pub const UNKNOWN_WORD_MARKER: u8 = 0xFE;
pub const END_OF_RUN_MARKER: u8 = 0xFD;

/// The runs of one class.
#[derive(Clone, Default)]
pub struct WordRuns {
    words: Vec<Word>,
    lengths: Vec<u32>,
}

impl WordRuns {
    pub fn push_run(&mut self, words: impl ExactSizeIterator<Item = Word>) {
        self.lengths.push(words.len() as u32);
        self.words.extend(words);
    }
}

#[derive(Serialize, Deserialize)]
pub struct WordStream {
    run_count: usize,
    pub encoded: bytes::Bytes,
}

/// Predicts a run's length from the magnitudes of the two before it, which tell what field of a record is next.
struct LengthModel {
    symbols: SymbolModel,
    budget: SlotBudget,
    contexts: [u64; 2],
}

impl LengthModel {
    fn new() -> Self {
        let initial_weight = const { std::num::NonZeroU8::new(12).unwrap() };
        Self { symbols: SymbolModel::new(2, initial_weight), budget: SlotBudget::default(), contexts: [0; 2] }
    }

    fn code_length(&mut self, coder: &mut impl Coder, length: u32) -> u32 {
        let length = self.symbols.code(coder, &mut self.budget, &self.contexts, 0, length.into()) as u32;
        let magnitude = u64::from(length > 2) + u64::from(length > 10);
        self.contexts = [magnitude, self.contexts[0] << 2 | magnitude];
        length
    }
}

impl LanguageModel {
    /// Returns an empty list of runs for each class.
    pub fn create_runs(&self) -> Vec<WordRuns> {
        vec![WordRuns::default(); self.classes.len()]
    }

    pub fn encode_streams(&self, runs: &[WordRuns]) -> Vec<WordStream> {
        self.classes.iter().zip(runs).map(|(class, runs)| self.encode_stream(class, runs)).collect()
    }

    /// Returns the text of each stream, or `None` if all of it exceeds `max_size`.
    pub fn decode_streams(&self, streams: &[WordStream], mut max_size: usize) -> Option<Vec<Vec<u8>>> {
        let decode_stream = |(class, stream)| {
            let text = self.decode_stream(class, stream, max_size)?;
            max_size = max_size.checked_sub(text.len())?;
            Some(text)
        };
        self.classes.iter().zip(streams).map(decode_stream).collect()
    }

    fn encode_stream(&self, class: &Class, runs: &WordRuns) -> WordStream {
        let (mut encoder, mut lengths, mut words) = (RangeEncoder::default(), LengthModel::new(), runs.words.iter());
        for &length in &runs.lengths {
            lengths.code_length(&mut encoder, length);
            let mut context = class.start;
            for &word in words.by_ref().take(length as usize) {
                for (slot, cumulative_start) in class.trace_word(context, word) {
                    encoder.encode_static(cumulative_start..slot.cumulative_end);
                    context = slot.next;
                }
            }
        }
        WordStream { run_count: runs.lengths.len(), encoded: encoder.finish().into() }
    }

    fn decode_stream(&self, class: &Class, stream: &WordStream, max_size: usize) -> Option<Vec<u8>> {
        let (mut decoder, mut lengths, mut text) = (RangeDecoder::new(&stream.encoded), LengthModel::new(), Vec::new());
        for _ in 0..stream.run_count {
            let mut context = class.start;
            for _ in 0..lengths.code_length(&mut decoder, 0).max(1) {
                (text.len() <= max_size).then_some(())?;
                let slot = class.decode_slot(&mut decoder, context);
                context = slot.next;
                match slot.word {
                    Word::UNKNOWN => text.push(UNKNOWN_WORD_MARKER),
                    word => append_range(&mut text, &self.vocabulary, word.get_range()),
                }
            }
            text.push(END_OF_RUN_MARKER);
        }
        Some(text)
    }
}

impl Class {
    #[inline]
    fn decode_slot(&self, decoder: &mut RangeDecoder, mut context: ContextId) -> Slot {
        loop {
            let (slots, target) = (&self.slots[context.0 as usize..], decoder.peek_static());
            let first_candidate = match context {
                ContextId::ROOT => self.root_index[target as usize >> (STATIC_TOTAL_BITS - ROOT_INDEX_BITS)] as usize,
                _ => 0,
            };
            let index = first_candidate
                + slots[first_candidate..].iter().take_while(|slot| slot.cumulative_end <= target).count();
            let cumulative_start = index.checked_sub(1).map_or(0, |previous| slots[previous].cumulative_end);
            decoder.consume_static(cumulative_start..slots[index].cumulative_end);
            if index > 0 {
                return slots[index];
            }
            context = slots[index].next;
        }
    }
}
