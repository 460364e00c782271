//! Columns of integer cells, interleaved in one range-coded stream.
//!
//! This layer knows nothing of JSON. The layer above writes a sequence of (column, value) cells, and later reads
//! the same columns in the same order. Each column is coded by a [`plan::Plan`], which may use the latest value of
//! any other column. An *observation* sets a column's latest value without coding anything.
//!
//! A column's model either adapts within the stream, which then holds its plan, or is static and in the dictionary.

mod description;
pub mod model;
pub mod plan;
mod reader;
mod state;
pub mod static_model;
pub mod symbol_counter;
mod writer;

use serde::{Deserialize, Serialize};

pub use self::reader::CellReader;
pub use self::writer::{CellWriter, ColumnCost, RecordedColumn};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u32);

impl ColumnId {
    #[inline]
    pub fn to_index(self) -> usize {
        self.0 as usize
    }
}

/// A cell writer or reader, for logic that is the same in both directions.
pub trait CellCoder {
    const IS_DECODER: bool;

    /// Writes and returns `value`, or ignores it and returns the cell that was read.
    fn code(&mut self, column: impl Into<ColumnId>, value: i64) -> i64;

    /// Sets the latest value of `column` to one that the reader knows too.
    fn observe(&mut self, column: impl Into<ColumnId>, value: i64);
}
