//! A static word model of a segment's free text.
//!
//! Texts fall into classes, such as languages. Each class has a tree of contexts, whose root lists all words of the
//! class. Any other context is a sequence of words, and lists only the words that it makes much more likely; for the
//! rest it escapes to the next shorter context. Each slot links to the following context, so decoding hashes nothing.

mod clustering;
mod segmentation;
mod stored;
mod training;

use std::sync::OnceLock;

use foldhash::HashMap;

use self::segmentation::WordIndex;
pub use self::stored::StoredLanguageModel;
pub use self::training::train_model;
use crate::block::entropy::{RangeDecoder, RangeEncoder, STATIC_TOTAL_BITS};

const MAX_CLASS_COUNT: usize = 15;
const MAX_WORD_LENGTH: usize = u8::MAX as usize;
/// The limit on the total length of all words. An offset must fit in the 24 bits of [`Word`].
const MAX_VOCABULARY_SIZE: usize = 1 << 22;
const MAX_SLOT_COUNT: usize = 1 << 21;
/// No context has more words.
const MAX_ORDER: usize = 5;
/// A root's search starts from a table that this many leading bits of the target index.
const ROOT_INDEX_BITS: u32 = 12;

/// A word's offset in the vocabulary, followed by 8 bits of length.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Word(u32);

impl Word {
    /// Stands for any word that a class lacks, and for the start of a text.
    pub const UNKNOWN: Self = Self(0);
}

/// The index of a context's first slot.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct ContextId(u32);

/// A context is an escape slot, followed by one slot for each word in descending order of probability.
#[derive(Clone, Copy)]
struct Slot {
    /// The end of the slot's share of 2^`STATIC_TOTAL_BITS`.
    cumulative_end: u32,
    word: Word,
    /// The context after the word, or the shorter context after an escape.
    next: ContextId,
}

struct Class {
    root: ContextId,
    start: ContextId,
    /// The offset from `root` of the slot that contains the start of each of 2^`ROOT_INDEX_BITS` equal ranges.
    root_index: Vec<u32>,
}

#[derive(Default)]
pub struct LanguageModel {
    vocabulary: Vec<u8>,
    slots: Vec<Slot>,
    slot_indexes: HashMap<(ContextId, Word), u32>,
    classes: Vec<Class>,
    /// Only encoders need it.
    word_index: OnceLock<WordIndex>,
}

impl LanguageModel {
    /// Starts a run of words, or returns `None` if there is no class `class_index`.
    #[inline]
    pub fn start_run(&self, class_index: usize) -> Option<WordCoder<'_>> {
        self.classes.get(class_index).map(|class| WordCoder { model: self, class, context: class.start })
    }

    #[inline]
    pub fn get_text(&self, word: Word) -> &[u8] {
        &self.vocabulary[word.0 as usize >> u8::BITS..][..usize::from(word.0 as u8)]
    }

    /// Yields the slots that code `word` in `context`: the escapes, then the word's own if the class has it.
    #[inline]
    fn trace_word(&self, context: ContextId, word: Word) -> impl Iterator<Item = (Slot, u32)> {
        let mut context = Some(context);
        std::iter::from_fn(move || {
            let current = context.take()?;
            if let Some(&index) = self.slot_indexes.get(&(current, word)) {
                return Some((self.slots[index as usize], self.slots[index as usize - 1].cumulative_end));
            }
            let escape = Some(self.slots[current.0 as usize]).filter(|escape| escape.next != current)?;
            context = Some(escape.next);
            Some((escape, 0))
        })
    }
}

/// Codes consecutive words of one class.
pub struct WordCoder<'a> {
    model: &'a LanguageModel,
    class: &'a Class,
    context: ContextId,
}

impl WordCoder<'_> {
    /// Encodes `word`, which the class must have.
    #[inline]
    pub fn encode_word(&mut self, encoder: &mut RangeEncoder, word: Word) {
        for (slot, cumulative_start) in self.model.trace_word(self.context, word) {
            encoder.encode_static(cumulative_start..slot.cumulative_end);
            self.context = slot.next;
        }
    }

    #[inline]
    pub fn decode_word(&mut self, decoder: &mut RangeDecoder) -> Word {
        loop {
            let (slots, target) = (&self.model.slots[self.context.0 as usize..], decoder.peek_static());
            let first_candidate = match self.context == self.class.root {
                true => self.class.root_index[target as usize >> (STATIC_TOTAL_BITS - ROOT_INDEX_BITS)] as usize,
                false => 0,
            };
            let index = first_candidate
                + slots[first_candidate..].iter().take_while(|slot| slot.cumulative_end <= target).count();
            let cumulative_start = index.checked_sub(1).map_or(0, |previous| slots[previous].cumulative_end);
            decoder.consume_static(cumulative_start..slots[index].cumulative_end);
            self.context = slots[index].next;
            if index > 0 {
                return slots[index].word;
            }
        }
    }
}
