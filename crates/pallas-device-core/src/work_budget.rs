//! Bounds the work of one transaction, so that a long job never delays a vote or a write.

/// Reading and indexing this many small rows takes about 10 ms.
const SLICE_ROW_COUNT: usize = 1000;

/// A row counts once more for each such part of its size.
const BYTES_PER_ROW: usize = 2 << 10;

pub(crate) struct WorkBudget {
    row_count: usize,
}

impl WorkBudget {
    pub fn create_slice() -> Self {
        Self { row_count: SLICE_ROW_COUNT }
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

    pub fn record_row(&mut self, byte_count: usize) {
        self.row_count = self.row_count.saturating_sub(1 + byte_count / BYTES_PER_ROW);
    }
}
