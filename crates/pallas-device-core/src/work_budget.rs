//! Bounds the work of one transaction, so that a long job never delays a vote or a write.

use crate::storage::Storage;

/// A row counts once more for each such part of its size.
const BYTES_PER_ROW: usize = 2 << 10;

pub const READS_PER_STORED_ROW: usize = 4;

pub(crate) struct WorkBudget {
    row_count: usize,
}

impl WorkBudget {
    pub fn create_slice(storage: &dyn Storage) -> Self {
        Self { row_count: storage.get_slice_row_count() }
    }

    /// Suffices only to find out that no work is left.
    pub fn create_probe() -> Self {
        Self { row_count: 1 }
    }

    pub fn create_unlimited() -> Self {
        Self { row_count: usize::MAX }
    }

    pub fn is_spent(&self) -> bool {
        self.row_count == 0
    }

    /// Storing a row, with the evictions for it, takes as long as several reads.
    pub fn record_stored_row(&mut self, byte_count: usize) {
        (0..READS_PER_STORED_ROW).for_each(|_| self.record_row(byte_count));
    }

    pub fn record_row(&mut self, byte_count: usize) {
        self.row_count = self.row_count.saturating_sub(1 + byte_count / BYTES_PER_ROW);
    }
}
