//! Turns a tree of contexts into slots that link to each other.

use std::collections::VecDeque;
use std::ops::Range;

use super::{Class, ContextId, MAX_ORDER, ROOT_INDEX_BITS, Slot, Word};
use crate::block::entropy::{STATIC_TOTAL_BITS, accumulate_shares};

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

/// What the `word_index` of a successor outside the root means.
#[derive(Clone, Copy, PartialEq)]
pub enum WordNumbering {
    Vocabulary,
    /// An index among the words of the next shorter context followed by those of the root, which is usually small.
    Rank,
}

/// A context whose slots are reserved but not filled.
struct PendingContext {
    size: usize,
    order: usize,
    /// A root is its own shorter context.
    shorter: ContextId,
}

#[derive(Default)]
pub struct Linker {
    class: Class,
    /// The slots of each context.
    contexts: Vec<Range<usize>>,
    /// The rank of each successor outside the root.
    pub ranks: Vec<i64>,
}

impl Linker {
    pub fn link_tree(
        tree: &ContextTree,
        words: &[Word],
        numbering: WordNumbering,
        max_slot_count: usize,
    ) -> Option<Self> {
        let (mut linker, root) = (Self::default(), ContextId::ROOT);
        let (mut remaining_successors, mut escape_weights) = (&tree.successors[..], tree.escape_weights.iter());
        let mut queue = VecDeque::from([PendingContext { size: tree.root_size, order: 0, shorter: root }]);
        let mut reserved_count = 1 + tree.root_size;
        while let Some(PendingContext { size, order, shorter }) = queue.pop_front() {
            (reserved_count <= max_slot_count && order <= MAX_ORDER).then_some(())?;
            let escape_weight = if order == 0 { 0 } else { *escape_weights.next()?.max(&1) };
            let mut slots = vec![(escape_weight, Slot { cumulative_end: 0, word: Word::UNKNOWN, next: shorter })];
            for successor in remaining_successors.split_off(..size)? {
                let (word, mut next) = match order {
                    0 => (*words.get(successor.word_index as usize)?, root),
                    _ => linker.resolve_word(shorter, words, numbering, successor.word_index as usize)?,
                };
                if successor.child_size > 0 {
                    let size = successor.child_size as usize;
                    queue.push_back(PendingContext { size, order: order + 1, shorter: next });
                    next = ContextId(reserved_count as u32);
                    reserved_count = reserved_count.saturating_add(size).saturating_add(1);
                }
                slots.push((successor.weight.max(1), Slot { cumulative_end: 0, word, next }));
            }
            linker.add_context(slots);
        }
        linker.class.start = linker.find_next_context(root, Word::UNKNOWN)?;
        Some(linker)
    }

    pub(super) fn finish(mut self) -> Class {
        let root_slots = &self.class.slots[self.contexts[0].clone()];
        let targets = (0..1 << ROOT_INDEX_BITS).map(|prefix| prefix << (STATIC_TOTAL_BITS - ROOT_INDEX_BITS));
        let root_index = targets.map(|target| root_slots.partition_point(|slot| slot.cumulative_end <= target) as u32);
        self.class.root_index = root_index.collect();
        self.class
    }

    /// Returns the word with `number`, and the context after it in `shorter`.
    fn resolve_word(
        &mut self,
        shorter: ContextId,
        words: &[Word],
        numbering: WordNumbering,
        number: usize,
    ) -> Option<(Word, ContextId)> {
        let shorter_slots = &self.contexts[self.contexts.partition_point(|slots| slots.start < shorter.0 as usize)];
        let shorter_size = if shorter == ContextId::ROOT { 0 } else { shorter_slots.len() - 1 };
        let word = match (numbering, number.checked_sub(shorter_size)) {
            (WordNumbering::Vocabulary, _) => *words.get(number)?,
            (WordNumbering::Rank, None) => self.class.slots[shorter_slots.start + 1 + number].word,
            (WordNumbering::Rank, Some(root_rank)) => self.class.slots[1..self.contexts[0].end].get(root_rank)?.word,
        };
        let find_rank =
            |context: ContextId| Some((self.class.slot_indexes.get(&(context, word))? - context.0 - 1) as usize);
        self.ranks.push(find_rank(shorter).or_else(|| Some(shorter_size + find_rank(ContextId::ROOT)?))? as i64);
        Some((word, self.find_next_context(shorter, word)?))
    }

    /// Appends an escape slot and the slots after it, each with its weight.
    fn add_context(&mut self, mut weighted_slots: Vec<(u32, Slot)>) {
        weighted_slots[1..].sort_by_key(|&(weight, _)| std::cmp::Reverse(weight));
        let context = ContextId(self.class.slots.len() as u32);
        let words = weighted_slots.iter().map(|(_, slot)| (context, slot.word));
        self.class.slot_indexes.extend(words.zip(context.0..).skip(1));
        let ends = accumulate_shares(weighted_slots.iter().map(|&(weight, _)| weight));
        let slots = weighted_slots.iter().zip(ends).map(|(&(_, slot), cumulative_end)| Slot { cumulative_end, ..slot });
        self.class.slots.extend(slots);
        self.contexts.push(context.0 as usize..self.class.slots.len());
    }

    fn find_next_context(&self, context: ContextId, word: Word) -> Option<ContextId> {
        Some(self.class.trace_word(context, word).last()?.0.next)
    }
}
