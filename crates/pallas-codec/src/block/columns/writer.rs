//! Records cells, so that the planner sees whole columns before any cell is encoded.

use super::plan::Plan;
use super::state::ColumnStates;
use super::{CellCoder, ColumnId};
use crate::block::entropy::RangeEncoder;

/// The cells and observations of one column. Both are called events.
#[derive(Default)]
pub struct RecordedColumn {
    pub values: Vec<i64>,
    /// The index of each event among the events of all columns.
    pub event_indexes: Vec<u32>,
    /// Whether each event is a cell.
    pub is_cell: Vec<bool>,
    /// Set if the cells are indexes into a dictionary: the column that holds its size.
    pub dictionary_size: Option<ColumnId>,
}

/// What one column contributes to a block.
#[derive(Clone, Default)]
pub struct ColumnCost {
    pub cell_count: usize,
    pub bits: f64,
    pub plan: Option<Plan>,
}

#[derive(Default)]
pub struct CellWriter {
    columns: Vec<RecordedColumn>,
    /// The column of each event.
    event_columns: Vec<ColumnId>,
}

impl CellWriter {
    pub fn write(&mut self, column: impl Into<ColumnId>, value: i64) {
        self.record_event(column.into(), value, true);
    }

    /// Writes an index into the dictionary whose size is observed in `dictionary_size`.
    pub fn write_index(&mut self, column: impl Into<ColumnId>, dictionary_size: impl Into<ColumnId>, index: usize) {
        self.record_event(column.into(), index as i64, true).dictionary_size = Some(dictionary_size.into());
    }

    pub fn get_columns(&self) -> &[RecordedColumn] {
        &self.columns
    }

    pub fn get_event_count(&self) -> usize {
        self.event_columns.len()
    }

    pub fn get_event_columns(&self) -> &[ColumnId] {
        &self.event_columns
    }

    /// Encodes all cells under the plans from `choose_plan`, and fills `costs`, if given, by column index.
    pub fn encode(
        &self,
        mut choose_plan: impl FnMut(ColumnId) -> Plan,
        mut costs: Option<&mut [ColumnCost]>,
    ) -> Vec<u8> {
        let (mut encoder, mut states) = (RangeEncoder::default(), ColumnStates::default());
        let mut events: Vec<_> = self.columns.iter().map(|column| column.values.iter().zip(&column.is_cell)).collect();
        for &column in &self.event_columns {
            let (&value, &is_cell) = events[column.to_index()].next().expect("each event is in its column");
            if !is_cell {
                states.observe(column, value);
                continue;
            }
            let measurement = costs.as_mut().map(|costs| (&mut costs[column.to_index()], encoder.get_bits()));
            let mut plan = None;
            while states.code_cell(&mut encoder, column, value).is_none() {
                let plan = plan.insert(choose_plan(column));
                states.code_plan(&mut encoder, column, Some(plan)).expect("a serialized plan is well formed");
            }
            if let Some((cost, start_bits)) = measurement {
                cost.cell_count += 1;
                cost.bits += encoder.get_bits() - start_bits;
                cost.plan = cost.plan.take().or(plan);
            }
        }
        encoder.finish()
    }

    fn record_event(&mut self, column: ColumnId, value: i64, is_cell: bool) -> &mut RecordedColumn {
        if column.to_index() >= self.columns.len() {
            self.columns.resize_with(column.to_index() + 1, RecordedColumn::default);
        }
        let recorded = &mut self.columns[column.to_index()];
        recorded.values.push(value);
        recorded.event_indexes.push(self.event_columns.len() as u32);
        recorded.is_cell.push(is_cell);
        self.event_columns.push(column);
        recorded
    }
}

impl CellCoder for CellWriter {
    fn code(&mut self, column: impl Into<ColumnId>, value: i64) -> i64 {
        self.write(column, value);
        value
    }

    fn observe(&mut self, column: impl Into<ColumnId>, value: i64) {
        self.record_event(column.into(), value, false);
    }
}
