//! The stored form of a language model, and the linking of its contexts.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{
    Class, ContextId, LanguageModel, MAX_CLASS_COUNT, MAX_ORDER, MAX_SLOT_COUNT, MAX_VOCABULARY_SIZE, ROOT_INDEX_BITS,
    Slot, Word,
};
use crate::block::dictionary::packed_integers::PackedIntegers;
use crate::block::entropy::STATIC_TOTAL_BITS;
use crate::compression::decompress;

/// The vocabulary is compressed once per segment, so the highest regular level is affordable.
const VOCABULARY_COMPRESSION_LEVEL: i32 = 19;

/// One word of one context.
#[derive(Clone, Copy, Default)]
pub struct Successor {
    /// 0 is the unknown word.
    pub word_index: u32,
    pub weight: u32,
    /// The number of successors of the context that ends with this word, or 0 if the tree has no such context.
    pub child_size: u32,
}

/// A class's contexts in breadth-first order.
#[derive(Default)]
pub struct ContextTree {
    pub root_size: usize,
    pub successors: Vec<Successor>,
    /// One for each context but the root.
    pub escape_weights: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
struct StoredTree {
    /// Ascending, so that they are stored as differences.
    root_words: PackedIntegers,
    other_words: PackedIntegers,
    weights: PackedIntegers,
    child_sizes: PackedIntegers,
    escape_weights: PackedIntegers,
}

#[derive(Serialize, Deserialize)]
pub struct StoredLanguageModel {
    /// Each word is a prefix of the word before it, followed by a suffix.
    prefix_lengths: PackedIntegers,
    suffix_lengths: PackedIntegers,
    compressed_suffixes: Vec<u8>,
    trees: Vec<StoredTree>,
}

impl StoredTree {
    fn encode(tree: &ContextTree) -> Self {
        let (root, others) = tree.successors.split_at(tree.root_size);
        Self {
            root_words: PackedIntegers::pack_deltas(root.iter().map(|successor| successor.word_index.into())),
            other_words: PackedIntegers::pack(others.iter().map(|successor| successor.word_index.into())),
            weights: PackedIntegers::pack(tree.successors.iter().map(|successor| successor.weight.into())),
            child_sizes: PackedIntegers::pack(tree.successors.iter().map(|successor| successor.child_size.into())),
            escape_weights: PackedIntegers::pack(tree.escape_weights.iter().map(|&weight| weight.into())),
        }
    }

    fn decode(&self) -> Option<ContextTree> {
        let root_words: Vec<i64> = self.root_words.unpack_deltas(MAX_SLOT_COUNT)?.collect();
        let words = root_words.iter().copied().chain(self.other_words.unpack(MAX_SLOT_COUNT)?);
        let fields = words.zip(self.weights.unpack(MAX_SLOT_COUNT)?).zip(self.child_sizes.unpack(MAX_SLOT_COUNT)?);
        let successors = fields.map(|((word_index, weight), child_size)| Successor {
            word_index: word_index as u32,
            weight: weight as u32,
            child_size: child_size as u32,
        });
        let escape_weights = self.escape_weights.unpack(MAX_SLOT_COUNT)?.map(|weight| weight as u32).collect();
        Some(ContextTree { root_size: root_words.len(), successors: successors.collect(), escape_weights })
    }
}

impl StoredLanguageModel {
    /// `words` are in ascending order, and have the indexes from 1.
    pub(super) fn encode(words: &[&[u8]], trees: &[ContextTree]) -> Self {
        let previous_words = std::iter::once(&[][..]).chain(words.iter().copied());
        let parts: Vec<(&[u8], &[u8])> = (words.iter().zip(previous_words))
            .map(|(word, previous)| word.split_at(word.iter().zip(previous).take_while(|(a, b)| a == b).count()))
            .collect();
        let suffixes: Vec<u8> = parts.iter().flat_map(|(_, suffix)| *suffix).copied().collect();
        Self {
            prefix_lengths: PackedIntegers::pack(parts.iter().map(|(prefix, _)| prefix.len() as i64)),
            suffix_lengths: PackedIntegers::pack(parts.iter().map(|(_, suffix)| suffix.len() as i64)),
            compressed_suffixes: zstd::bulk::compress(&suffixes, VOCABULARY_COMPRESSION_LEVEL)
                .expect("the compression level is valid"),
            trees: trees.iter().map(StoredTree::encode).collect(),
        }
    }

    pub fn decode(&self) -> Option<LanguageModel> {
        let mut model = LanguageModel::default();
        let words = self.decode_vocabulary(&mut model.vocabulary)?;
        (self.trees.len() <= MAX_CLASS_COUNT).then_some(())?;
        let mut remaining_slot_count = MAX_SLOT_COUNT;
        for tree in &self.trees {
            let mut class = Class::default();
            class.link_contexts(&tree.decode()?, &words, remaining_slot_count)?;
            remaining_slot_count -= class.slots.len();
            model.classes.push(class);
        }
        Some(model)
    }

    fn decode_vocabulary(&self, vocabulary: &mut Vec<u8>) -> Option<Vec<Word>> {
        let mut suffixes = &decompress(&self.compressed_suffixes, MAX_VOCABULARY_SIZE).ok()?[..];
        let (mut words, mut text) = (vec![Word::UNKNOWN], Vec::new());
        let prefix_lengths = self.prefix_lengths.unpack(MAX_SLOT_COUNT)?;
        for (prefix_length, suffix_length) in prefix_lengths.zip(self.suffix_lengths.unpack(MAX_SLOT_COUNT)?) {
            text.truncate(prefix_length as usize);
            text.extend_from_slice(suffixes.split_off(..suffix_length as usize)?);
            // The encoder finds a word by its text, which must therefore be unique and not empty.
            (text[..] > vocabulary[words.last()?.get_range()]).then_some(())?;
            let length = u8::try_from(text.len()).ok()?;
            words.push(Word((vocabulary.len() as u32) << u8::BITS | u32::from(length)));
            vocabulary.extend_from_slice(&text);
            (vocabulary.len() <= MAX_VOCABULARY_SIZE).then_some(())?;
        }
        Some(words)
    }
}

/// A context whose slots are reserved but not filled.
struct PendingContext {
    size: usize,
    order: usize,
    /// A root is its own shorter context.
    shorter: ContextId,
}

impl Class {
    fn link_contexts(&mut self, tree: &ContextTree, words: &[Word], max_slot_count: usize) -> Option<()> {
        let root = ContextId::ROOT;
        let (mut remaining_successors, mut escape_weights) = (&tree.successors[..], tree.escape_weights.iter());
        let mut queue = VecDeque::from([PendingContext { size: tree.root_size, order: 0, shorter: root }]);
        let mut reserved_count = 1 + tree.root_size;
        while let Some(PendingContext { size, order, shorter }) = queue.pop_front() {
            (reserved_count <= max_slot_count && order <= MAX_ORDER).then_some(())?;
            let mut link_successor = |successor: &Successor| {
                let word = *words.get(successor.word_index as usize)?;
                let mut next = if order == 0 { root } else { self.find_next_context(shorter, word)? };
                if successor.child_size > 0 {
                    let size = successor.child_size as usize;
                    queue.push_back(PendingContext { size, order: order + 1, shorter: next });
                    next = ContextId(reserved_count as u32);
                    reserved_count = reserved_count.saturating_add(size).saturating_add(1);
                }
                Some((successor.weight.max(1), Slot { cumulative_end: 0, word, next }))
            };
            let escape_weight = if order == 0 { 0 } else { *escape_weights.next()?.max(&1) };
            let mut weighted_slots =
                vec![(escape_weight, Slot { cumulative_end: 0, word: Word::UNKNOWN, next: shorter })];
            for successor in remaining_successors.split_off(..size)? {
                weighted_slots.push(link_successor(successor)?);
            }
            self.add_context(weighted_slots);
        }
        self.start = self.find_next_context(root, Word::UNKNOWN)?;
        let root_slots = &self.slots[..=tree.root_size];
        let targets = (0..1 << ROOT_INDEX_BITS).map(|prefix| prefix << (STATIC_TOTAL_BITS - ROOT_INDEX_BITS));
        let root_index = targets.map(|target| root_slots.partition_point(|slot| slot.cumulative_end <= target) as u32);
        self.root_index = root_index.collect();
        Some(())
    }

    /// Appends an escape slot and the slots after it. Each gets a share unless its weight is 0.
    fn add_context(&mut self, mut weighted_slots: Vec<(u32, Slot)>) {
        weighted_slots[1..].sort_by_key(|&(weight, _)| std::cmp::Reverse(weight));
        let weights = weighted_slots.iter().map(|&(weight, _)| u128::from(weight)).filter(|&weight| weight > 0);
        let spare_total = (1 << STATIC_TOTAL_BITS) - weights.clone().count() as u128;
        let (context, total_weight) = (ContextId(self.slots.len() as u32), weights.sum::<u128>().max(1));
        let (mut weight_sum, mut share_count) = (0, 0);
        for ((weight, slot), index) in weighted_slots.into_iter().zip(context.0..) {
            weight_sum += u128::from(weight);
            share_count += u32::from(weight > 0);
            self.slots
                .push(Slot { cumulative_end: (weight_sum * spare_total / total_weight) as u32 + share_count, ..slot });
            if index != context.0 {
                self.slot_indexes.insert((context, slot.word), index);
            }
        }
    }

    fn find_next_context(&self, context: ContextId, word: Word) -> Option<ContextId> {
        Some(self.trace_word(context, word).last()?.0.next)
    }
}
