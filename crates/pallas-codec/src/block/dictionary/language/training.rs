//! Trains a language model from sampled texts. This is not part of the format.

use foldhash::HashMap;

use super::clustering::{Text, cluster_texts};
use super::linking::{ContextTree, Successor};
use super::stored::StoredLanguageModel;
use super::{MAX_CLASS_COUNT, MAX_ORDER, MAX_SLOT_COUNT, MAX_VOCABULARY_SIZE, MAX_WORD_LENGTH};
use crate::block::text::words::split_words;

/// Bounds the memory and the time of training.
const MAX_TOKEN_COUNT: usize = 24 << 20;
const MAX_CLASS_TOKEN_COUNT: usize = 5 << 20;
const MAX_WORD_COUNT: usize = 1 << 19;
/// Bounds the decoder's linear search.
const MAX_CONTEXT_SIZE: usize = 255;
/// The bits that a successor must save in the sample, apart from its first occurrence and its share of `SUCCESSOR_BITS`.
const MIN_SUCCESSOR_GAIN: f32 = 9.0;
/// The bits that storing a successor takes beyond those that its first occurrence saves.
const SUCCESSOR_BITS: f32 = 6.0;
const UNKNOWN_WORD_INDEX: u32 = 0;

/// `texts` are `sampled_share` of those that the model will code.
pub fn train_model(mut texts: Vec<Vec<u8>>, sampled_share: f64) -> StoredLanguageModel {
    // The order is independent of the threads that sampled the texts, and any prefix of it is a random sample.
    texts.sort_by_cached_key(|text| xxhash_rust::xxh3::xxh3_64(text));
    let (words, tokens, text_lengths) = tokenize_texts(&texts);
    let mut remaining_tokens = &tokens[..];
    let tokenized: Vec<Text> = text_lengths.iter().filter_map(|&length| remaining_tokens.split_off(..length)).collect();
    let train_class = |mut class: Vec<Text>| {
        let share = class.iter().map(|text| text.len()).sum::<usize>() as f64 / tokens.len() as f64;
        // Each root also has an escape slot and the unknown word.
        let max_slot_count = (share * (MAX_SLOT_COUNT - 2 * MAX_CLASS_COUNT) as f64) as usize;
        let mut token_count = 0;
        class.retain(|text| {
            token_count += text.len();
            token_count <= MAX_CLASS_TOKEN_COUNT
        });
        train_tree(&class, words.len() + 1, max_slot_count, MIN_SUCCESSOR_GAIN + sampled_share as f32 * SUCCESSOR_BITS)
    };
    let trees: Vec<_> = cluster_texts(&tokenized, words.len() + 1).into_iter().map(train_class).collect();
    StoredLanguageModel::encode(&words, &trees)
}

/// Returns the sorted vocabulary, the index of each word of each text, and the number of words in each text.
fn tokenize_texts(texts: &[Vec<u8>]) -> (Vec<&[u8]>, Vec<u32>, Vec<usize>) {
    // Each word's index in order of first use, and its count.
    let mut statistics: HashMap<&[u8], (u32, u32)> = HashMap::default();
    let (mut tokens, mut text_lengths) = (Vec::new(), Vec::new());
    for text in texts {
        let start = tokens.len();
        for word in split_words(text) {
            let word_count = statistics.len() as u32;
            let (index, count) = statistics.entry(word).or_insert((word_count, 0));
            *count += 1;
            tokens.push(*index);
        }
        text_lengths.push(tokens.len() - start);
        if tokens.len() >= MAX_TOKEN_COUNT || statistics.len() >= MAX_WORD_COUNT {
            break;
        }
    }

    let (mut final_indexes, mut vocabulary_size) = (vec![UNKNOWN_WORD_INDEX; statistics.len()], 0);
    let mut words: Vec<_> =
        statistics.into_iter().filter(|(word, (_, count))| word.len() <= MAX_WORD_LENGTH && *count > 1).collect();
    words.sort_unstable_by_key(|&(_, (index, count))| (std::cmp::Reverse(count), index));
    words.retain(|(word, _)| {
        vocabulary_size += word.len();
        vocabulary_size <= MAX_VOCABULARY_SIZE
    });
    words.sort_unstable();
    words.iter().zip(1..).for_each(|((_, (index, _)), final_index)| final_indexes[*index as usize] = final_index);
    tokens.iter_mut().for_each(|token| *token = final_indexes[*token as usize]);
    (words.into_iter().map(|(word, _)| word).collect(), tokens, text_lengths)
}

#[derive(Clone, Copy)]
struct Token {
    word_index: u32,
    /// The probability under the longest context so far that lists the word.
    probability: f32,
    /// The index of that context's successor. It is the unknown word's for the marker before each text.
    successor_index: u32,
    is_marker: bool,
}

/// A token in a context, which is named by the successor that leads to it. The fields are in sort order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Occurrence {
    parent_index: u32,
    word_index: u32,
    token_index: u32,
}

/// Grows a tree one order at a time. The successors of each order are the candidate contexts of the next.
struct TreeTrainer {
    tree: ContextTree,
    tokens: Vec<Token>,
    remaining_slot_count: usize,
    /// The tokens that a context does not list, each with the index of that context's escape weight.
    escapes: Vec<(u32, u32)>,
    /// The index of the first successor of each context but the root.
    first_successors: Vec<u32>,
}

fn train_tree(texts: &[Text], word_count: usize, max_slot_count: usize, min_gain: f32) -> ContextTree {
    let mut trainer = TreeTrainer::with_root(texts, word_count, max_slot_count);
    let mut order_start = 0;
    for _ in 0..MAX_ORDER {
        let occurrences = trainer.list_occurrences(order_start);
        order_start = trainer.tree.successors.len() as u32;
        for occurrences in occurrences.chunk_by(|left, right| left.parent_index == right.parent_index) {
            trainer.add_context(occurrences, min_gain);
        }
    }
    trainer.count_weights()
}

impl TreeTrainer {
    fn with_root(texts: &[Text], word_count: usize, max_slot_count: usize) -> Self {
        let mut counts = vec![0u32; word_count];
        texts.iter().copied().flatten().for_each(|&word_index| counts[word_index as usize] += 1);
        let token_count = counts.iter().sum::<u32>() as f32;
        // The Good-Turing estimate: new words are as frequent as the words that occurred once.
        let singleton_count = counts.iter().filter(|&&count| count == 1).count() as u32;
        let mut successors = vec![Successor { word_index: UNKNOWN_WORD_INDEX, weight: singleton_count, child_size: 0 }];
        let mut successor_indexes = vec![0; word_count];
        for word_index in (1..word_count).filter(|&index| counts[index] > 0).take(max_slot_count) {
            successor_indexes[word_index] = successors.len() as u32;
            successors.push(Successor { word_index: word_index as u32, ..Successor::default() });
        }

        let marker = Token { word_index: UNKNOWN_WORD_INDEX, probability: 1.0, successor_index: 0, is_marker: true };
        let create_token = |&word_index: &u32| {
            let (successor_index, count) = (successor_indexes[word_index as usize], counts[word_index as usize]);
            let word_index = successors[successor_index as usize].word_index;
            Token { word_index, probability: count as f32 / token_count, successor_index, is_marker: false }
        };
        Self {
            tokens: texts
                .iter()
                .flat_map(|text| std::iter::once(marker).chain(text.iter().map(create_token)))
                .collect(),
            remaining_slot_count: max_slot_count + 1 - successors.len(),
            tree: ContextTree { root_size: successors.len(), successors, escape_weights: Vec::new() },
            escapes: Vec::new(),
            first_successors: Vec::new(),
        }
    }

    /// Returns the sorted occurrences of the tokens that follow a successor from `first_parent_index` on.
    fn list_occurrences(&self, first_parent_index: u32) -> Vec<Occurrence> {
        let pairs = self.tokens.windows(2).zip(1..);
        let mut occurrences: Vec<_> = pairs
            .filter(|(pair, _)| pair[0].successor_index >= first_parent_index && !pair[1].is_marker)
            .map(|(pair, token_index)| Occurrence {
                parent_index: pair[0].successor_index,
                word_index: pair[1].word_index,
                token_index,
            })
            .collect();
        occurrences.sort_unstable();
        occurrences
    }

    /// Lists the words that are much more frequent in the context of `occurrences` than shorter contexts predict.
    fn add_context(&mut self, occurrences: &[Occurrence], min_gain: f32) {
        let compute_probability = |group: &[Occurrence]| {
            let probabilities = group.iter().map(|occurrence| self.tokens[occurrence.token_index as usize].probability);
            probabilities.sum::<f32>() / group.len() as f32
        };
        let groups = occurrences.chunk_by(|left, right| left.word_index == right.word_index);
        let mut groups: Vec<_> = groups.map(|group| (group, compute_probability(group))).collect();
        let get_lift = |(group, probability): &(&[Occurrence], f32)| (group.len() - 1) as f32 / probability;
        groups.sort_by(|left, right| get_lift(right).total_cmp(&get_lift(left)));

        let (first_successor, mut remaining_count) = (self.tree.successors.len(), occurrences.len());
        let max_successor_count = first_successor + MAX_CONTEXT_SIZE.min(self.remaining_slot_count.saturating_sub(1));
        groups.retain(|&(group, probability)| {
            let is_listed = self.tree.successors.len() < max_successor_count
                && group.len() > 1
                && estimate_gain(group.len(), remaining_count, probability) >= min_gain;
            if is_listed {
                remaining_count -= group.len();
                self.add_successor(group, group.len() as f32 / (occurrences.len() + 1) as f32);
            }
            !is_listed
        });
        let size = self.tree.successors.len() - first_successor;
        if size > 0 {
            self.remaining_slot_count -= size + 1;
            self.tree.successors[occurrences[0].parent_index as usize].child_size = size as u32;
            let (unlisted, escape_index) = (groups.iter().flat_map(|(group, _)| *group), self.first_successors.len());
            self.escapes.extend(unlisted.map(|occurrence| (occurrence.token_index, escape_index as u32)));
            self.first_successors.push(first_successor as u32);
        }
    }

    fn add_successor(&mut self, occurrences: &[Occurrence], probability: f32) {
        for occurrence in occurrences {
            let token = &mut self.tokens[occurrence.token_index as usize];
            (token.probability, token.successor_index) = (probability, self.tree.successors.len() as u32);
        }
        self.tree.successors.push(Successor { word_index: occurrences[0].word_index, ..Successor::default() });
    }

    /// A token counts only in the longest context that lists it, and as an escape from each longer one.
    fn count_weights(mut self) -> ContextTree {
        for token in self.tokens.iter().filter(|token| !token.is_marker) {
            self.tree.successors[token.successor_index as usize].weight += 1;
        }
        self.tree.escape_weights = vec![1; self.first_successors.len()];
        for (token_index, escape_index) in self.escapes {
            let is_escaped =
                self.tokens[token_index as usize].successor_index < self.first_successors[escape_index as usize];
            self.tree.escape_weights[escape_index as usize] += u32::from(is_escaped);
        }
        self.tree
    }
}

/// Returns the bits saved by listing a word that has `count` of the `total_count` tokens that would otherwise escape.
/// The first occurrence is left out, because it only made the word a candidate.
fn estimate_gain(count: usize, total_count: usize, shorter_probability: f32) -> f32 {
    let (repeat_count, other_count) = ((count - 1) as f32, (total_count - count) as f32);
    let probability = repeat_count / total_count as f32;
    repeat_count * (probability / shorter_probability).log2() + other_count * (1.0 - probability).log2()
}
