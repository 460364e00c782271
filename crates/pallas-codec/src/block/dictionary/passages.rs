//! Text that occurs in more than one record. A template copies any part of it.

use std::sync::OnceLock;

use crate::block::text::matching::MatchIndex;
use crate::block::text::words::split_words;

const MAX_SLOT_COUNT: usize = 1 << 24;
const BYTES_PER_SLOT: usize = 3;

#[derive(Default)]
pub struct Passages {
    text: Vec<u8>,
    /// Only encoders need it.
    index: OnceLock<MatchIndex>,
}

impl Passages {
    pub fn new(text: Vec<u8>) -> Self {
        Self { text, index: OnceLock::new() }
    }

    pub fn get_text(&self) -> &[u8] {
        &self.text
    }

    /// Returns an offset at which the passages may continue like `text`.
    #[inline]
    pub fn find_offset(&self, text: &[u8]) -> Option<usize> {
        self.index.get_or_init(|| self.build_index()).find_offset(text)
    }

    fn build_index(&self) -> MatchIndex {
        let (mut index, mut offset) = (MatchIndex::default(), 0);
        index.reserve_slots((self.text.len() / BYTES_PER_SLOT).min(MAX_SLOT_COUNT));
        for word in split_words(&self.text) {
            index.insert_offset(&self.text[offset..], offset);
            offset += word.len();
        }
        index
    }
}
