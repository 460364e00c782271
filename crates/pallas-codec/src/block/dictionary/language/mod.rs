//! A static word model of a segment's free text.
//!
//! Texts fall into classes, such as languages. Each class has a tree of contexts, whose root lists all words of the
//! class. Any other context is a sequence of words, and lists only the words that it makes much more likely; for the
//! rest it escapes to the next shorter context. Each slot links to the following context, so decoding hashes nothing.

mod clustering;
mod linking;
mod runs;
mod segmentation;
mod stored;
mod training;
mod version_1;

use std::sync::OnceLock;

use foldhash::HashMap;

use self::segmentation::WordIndex;
pub use self::stored::StoredLanguageModel;
pub use self::training::train_model;
pub use self::version_1::{END_OF_RUN_MARKER, UNKNOWN_WORD_MARKER, WordStream};
use crate::block::text::words::split_words;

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

    #[inline]
    fn get_range(self) -> std::ops::Range<usize> {
        let start = self.0 as usize >> u8::BITS;
        start..start + usize::from(self.0 as u8)
    }
}

/// The index of a context's first slot.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct ContextId(u32);

impl ContextId {
    const ROOT: Self = Self(0);
}

/// A context is an escape slot, followed by one slot for each word in descending order of probability.
#[derive(Clone, Copy)]
struct Slot {
    /// The end of the slot's share of 2^`STATIC_TOTAL_BITS`.
    cumulative_end: u32,
    word: Word,
    /// The context after the word, or the shorter context after an escape.
    next: ContextId,
}

#[derive(Default)]
struct Class {
    slots: Vec<Slot>,
    slot_indexes: HashMap<(ContextId, Word), u32>,
    start: ContextId,
    /// The index of the root's slot that contains the start of each of 2^`ROOT_INDEX_BITS` equal ranges.
    root_index: Vec<u32>,
}

#[derive(Default)]
pub struct LanguageModel {
    vocabulary: Vec<u8>,
    classes: Vec<Class>,
    /// Only encoders need it.
    word_index: OnceLock<WordIndex>,
}

impl LanguageModel {
    /// Yields each word of each context, after the last word of that context.
    pub fn visit_texts(&self, visit_text: &mut impl FnMut(&[u8])) {
        for class in &self.classes {
            let transitions =
                class.slot_indexes.iter().map(|(&(_, word), &index)| (class.slots[index as usize].next, word));
            let last_words: HashMap<_, _> = transitions.filter(|&(next, _)| next != ContextId::ROOT).collect();
            for &(context, word) in class.slot_indexes.keys() {
                let previous = last_words.get(&context).copied().unwrap_or(Word::UNKNOWN);
                visit_text(&[previous, word].map(|word| &self.vocabulary[word.get_range()]).concat());
            }
        }
        // Neighbours in the vocabulary are no phrase.
        split_words(&self.vocabulary).for_each(visit_text);
    }
}

impl Class {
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
