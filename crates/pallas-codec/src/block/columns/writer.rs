//! Records cells, so that the planner sees whole columns before any cell is encoded.

use super::plan::Plan;
use super::state::ColumnStates;
use super::static_model::StaticModels;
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
    section_ends: Vec<u32>,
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

    /// Returns the index of the event after each appended section.
    pub fn get_section_ends(&self) -> &[u32] {
        &self.section_ends
    }

    /// Yields the column and value of each event, and whether it is a cell.
    pub fn iterate_events(&self) -> impl Iterator<Item = (ColumnId, i64, bool)> {
        let mut event_counts = vec![0u32; self.columns.len()];
        self.event_columns.iter().map(move |&column| {
            let (recorded, row) = (&self.columns[column.to_index()], event_counts[column.to_index()] as usize);
            event_counts[column.to_index()] += 1;
            (column, recorded.values[row], recorded.is_cell[row])
        })
    }

    /// Removes all events, and keeps the allocations.
    pub fn clear(&mut self) {
        for column in self.event_columns.drain(..) {
            let recorded = &mut self.columns[column.to_index()];
            recorded.values.clear();
            recorded.event_indexes.clear();
            recorded.is_cell.clear();
            recorded.dictionary_size = None;
        }
    }

    /// Appends the events of `section`, then resets the latest values of its columns, as the next section would see them.
    pub fn append_section(&mut self, section: &Self) {
        section.iterate_events().for_each(|(column, value, is_cell)| _ = self.record_event(column, value, is_cell));
        for (recorded, column) in section.columns.iter().zip((0..).map(ColumnId)) {
            for _ in 0..recorded.values.len().min(2) {
                self.record_event(column, 0, false).dictionary_size =
                    recorded.dictionary_size.or(self.columns[column.to_index()].dictionary_size);
            }
        }
        self.section_ends.push(self.event_columns.len() as u32);
    }

    /// Encodes all cells with `static_models` or else under the plans from `choose_plan`. Adds to `costs`, if given, by
    /// column index.
    pub fn encode(
        &self,
        static_models: Option<&StaticModels>,
        mut choose_plan: impl FnMut(ColumnId) -> Plan,
        mut costs: Option<&mut [ColumnCost]>,
    ) -> Vec<u8> {
        let (mut encoder, mut states) = (RangeEncoder::default(), ColumnStates::new(static_models));
        for (column, value, is_cell) in self.iterate_events() {
            if !is_cell {
                states.observe(column, value);
                continue;
            }
            let measurement = costs.as_mut().map(|costs| (&mut costs[column.to_index()], encoder.get_bits()));
            let mut plan = None;
            while states.code_cell(&mut encoder, column, value).is_none() {
                if states.install_static_model(column).is_none() {
                    let plan = plan.insert(choose_plan(column));
                    states.code_plan(&mut encoder, column, Some(plan)).expect("a serialized plan is well formed");
                }
            }
            if let Some((cost, start_bits)) = measurement {
                cost.cell_count += 1;
                cost.bits += encoder.get_bits() - start_bits;
                let get_static_plan = || Some(Plan::Modeled(static_models?.get_model(column)?.plan.clone()));
                cost.plan = cost.plan.take().or(plan).or_else(get_static_plan);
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
    const IS_DECODER: bool = false;

    fn code(&mut self, column: impl Into<ColumnId>, value: i64) -> i64 {
        self.write(column, value);
        value
    }

    fn observe(&mut self, column: impl Into<ColumnId>, value: i64) {
        self.record_event(column.into(), value, false);
    }
}
