//! Finds earlier occurrences of text. This is not part of the format.

use xxhash_rust::xxh3::xxh3_64;

/// A shorter repetition is not found.
pub const MIN_MATCH_LENGTH: usize = 24;

/// The latest offset of each prefix, by its hash. An offset may be stale or of another prefix, so the caller compares.
#[derive(Default)]
pub struct MatchIndex(Vec<u32>);

impl MatchIndex {
    /// Grows to at least `slot_count` slots. Growing discards the offsets.
    pub fn reserve_slots(&mut self, slot_count: usize) {
        if self.0.len() < slot_count {
            self.0 = vec![0; slot_count.next_power_of_two()];
        }
    }

    #[inline]
    pub fn find_offset(&self, text: &[u8]) -> Option<usize> {
        Some(self.0[self.find_slot(text)?] as usize)
    }

    /// Records that `text` is at `offset`, and returns the offset that it replaces.
    #[inline]
    pub fn insert_offset(&mut self, text: &[u8], offset: usize) -> Option<usize> {
        let slot = self.find_slot(text)?;
        Some(std::mem::replace(&mut self.0[slot], offset as u32) as usize)
    }

    #[inline]
    fn find_slot(&self, text: &[u8]) -> Option<usize> {
        Some(self.0.len().checked_sub(1)? & xxh3_64(text.first_chunk::<MIN_MATCH_LENGTH>()?) as usize)
    }
}
