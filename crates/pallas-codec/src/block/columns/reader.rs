//! Decodes cells on demand.

use super::state::ColumnStates;
use super::static_model::StaticModels;
use super::{CellCoder, ColumnId};
use crate::block::entropy::RangeDecoder;

/// Corrupt input yields arbitrary cells, so the caller validates each cell and bounds its own loops.
pub struct CellReader<'a> {
    decoder: RangeDecoder<'a>,
    states: ColumnStates<'a>,
    has_malformed_plan: bool,
}

impl<'a> CellReader<'a> {
    pub fn new(encoded: &'a [u8], static_models: Option<&'a StaticModels>) -> Self {
        Self {
            decoder: RangeDecoder::new(encoded),
            states: ColumnStates::new(static_models),
            has_malformed_plan: false,
        }
    }

    #[inline(always)]
    pub fn read(&mut self, column: impl Into<ColumnId>) -> i64 {
        let column = column.into();
        self.states.code_cell(&mut self.decoder, column, 0).unwrap_or_else(|| self.read_first_cell(column))
    }

    /// Reads an index, count or length. A negative cell becomes `usize::MAX`, which fails every bounds check.
    #[inline(always)]
    pub fn read_usize(&mut self, column: impl Into<ColumnId>) -> usize {
        self.read(column).try_into().unwrap_or(usize::MAX)
    }

    pub fn has_malformed_plan(&self) -> bool {
        self.has_malformed_plan
    }

    #[cold]
    fn read_first_cell(&mut self, column: ColumnId) -> i64 {
        if self.states.install_static_model(column).is_none() && !self.has_malformed_plan {
            self.has_malformed_plan = self.states.code_plan(&mut self.decoder, column, None).is_none();
        }
        self.states.code_cell(&mut self.decoder, column, 0).unwrap_or(-1)
    }
}

impl CellCoder for CellReader<'_> {
    const IS_DECODER: bool = true;

    #[inline]
    fn code(&mut self, column: impl Into<ColumnId>, _value: i64) -> i64 {
        self.read(column)
    }

    #[inline]
    fn observe(&mut self, column: impl Into<ColumnId>, value: i64) {
        self.states.observe(column.into(), value);
    }
}
