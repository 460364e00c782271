//! The numeric metadata of one entry.

use super::BlockColumn;
use crate::block::columns::CellCoder;
use crate::entry::LogEntry;

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Stamp {
    pub position: i64,
    /// The index of the pair of producer and device name.
    pub author: usize,
    pub time_ms: i64,
    pub sequence: i64,
}

impl Stamp {
    pub fn new(entry: &LogEntry, author: usize) -> Self {
        let (position, sequence) = (entry.position.0 as i64, entry.write_id.sequence as i64);
        Self { position, author, time_ms: entry.time_ms, sequence }
    }

    /// Makes the metadata available to the columns of the entry's id and value.
    pub fn observe(self, cells: &mut impl CellCoder) {
        cells.observe(BlockColumn::Position, self.position);
        cells.observe(BlockColumn::Sequence, self.sequence);
        cells.observe(BlockColumn::Author, self.author as i64);
        cells.observe(BlockColumn::Time, self.time_ms);
    }
}
