//! The models and latest values of all columns, which the writer and the reader keep identical.

use super::ColumnId;
use super::model::ColumnModel;
use super::plan::{Plan, Source, combine_hash};
use crate::block::entropy::{Coder, SlotBudget, SymbolModel};

/// No serialized plan is longer.
const MAX_PLAN_SIZE: usize = 160;
/// The symbol after the last byte of a serialized plan.
const END_OF_PLAN: i64 = -1;

#[derive(Clone, Copy, Default)]
enum Coding {
    #[default]
    Unplanned,
    Constant(i64),
    Modeled {
        model_index: usize,
    },
}

#[derive(Clone, Default)]
#[repr(align(32))]
struct Column {
    coding: Coding,
    /// The latest value and the one before it.
    recent_values: [i64; 2],
}

impl Column {
    #[inline(always)]
    fn push_value(&mut self, value: i64) -> i64 {
        self.recent_values = [value, self.recent_values[0]];
        value
    }
}

#[derive(Clone)]
pub struct ColumnStates {
    columns: Vec<Column>,
    models: Vec<ColumnModel>,
    plan_bytes: SymbolModel,
    budget: SlotBudget,
}

impl Default for ColumnStates {
    fn default() -> Self {
        let plan_bytes = SymbolModel::new(2, super::plan::ModelPlan::default().initial_weight);
        Self { columns: Vec::new(), models: Vec::new(), plan_bytes, budget: SlotBudget::default() }
    }
}

impl ColumnStates {
    #[inline]
    pub fn observe(&mut self, column: ColumnId, value: i64) {
        if column.to_index() >= self.columns.len() {
            self.add_columns_through(column);
        }
        self.columns[column.to_index()].push_value(value);
    }

    /// Codes a cell. Returns `None`, without coding anything, if `column` has no plan yet.
    #[inline(always)]
    pub fn code_cell(&mut self, coder: &mut impl Coder, column: ColumnId, value: i64) -> Option<i64> {
        let state = self.columns.get_mut(column.to_index())?;
        match state.coding {
            Coding::Constant(constant) => Some(state.push_value(constant)),
            Coding::Modeled { model_index } => Some(self.code_with_model(coder, column, model_index, value)),
            Coding::Unplanned => None,
        }
    }

    /// Not inlined, so that the many call sites of `code_cell` contain only the path for constants.
    #[inline(never)]
    fn code_with_model(&mut self, coder: &mut impl Coder, column: ColumnId, model_index: usize, value: i64) -> i64 {
        let columns = &self.columns[..];
        let get_source = move |source| {
            let source_column = if let Source::Column(other) = source { other } else { column };
            get_recent_values(columns, source_column)[usize::from(source == Source::SecondPrevious)]
        };
        let value = self.models[model_index].code(coder, &mut self.budget, &get_source, value);
        self.columns[column.to_index()].push_value(value)
    }

    /// Codes and installs the plan of `column`; a decoder passes no `plan`. Returns `None` if it is malformed.
    #[cold]
    pub fn code_plan(&mut self, coder: &mut impl Coder, column: ColumnId, plan: Option<&Plan>) -> Option<()> {
        let serialized = plan.map(|plan| postcard::to_stdvec(plan).expect("postcard supports plans"));
        let serialized = self.code_plan_bytes(coder, &serialized.unwrap_or_default())?;
        self.add_columns_through(column);
        self.columns[column.to_index()].coding = match postcard::from_bytes(&serialized).ok()? {
            Plan::Constant { origin, offset } => {
                let origin = origin.map_or(0, |origin| get_recent_values(&self.columns, origin)[0]);
                Coding::Constant(origin.wrapping_add(offset))
            }
            Plan::Modeled(plan) => {
                self.models.push(ColumnModel::new(&plan));
                Coding::Modeled { model_index: self.models.len() - 1 }
            }
        };
        Some(())
    }

    /// Codes each byte in the context of the byte before it and of the whole prefix, as most plans repeat.
    fn code_plan_bytes(&mut self, coder: &mut impl Coder, serialized: &[u8]) -> Option<Vec<u8>> {
        let (mut coded, mut contexts) = (Vec::new(), [u64::MAX; 2]);
        while coded.len() <= MAX_PLAN_SIZE {
            let symbol = serialized.get(coded.len()).map_or(END_OF_PLAN, |&byte| byte.into());
            let symbol = self.plan_bytes.code(coder, &mut self.budget, &contexts, 0, symbol);
            if symbol == END_OF_PLAN {
                return Some(coded);
            }
            coded.push(symbol as u8);
            contexts = [symbol as u64, combine_hash(contexts[1], symbol)];
        }
        None
    }

    #[cold]
    fn add_columns_through(&mut self, column: ColumnId) {
        self.columns.resize(self.columns.len().max(column.to_index() + 1), Column::default());
    }
}

#[inline]
fn get_recent_values(columns: &[Column], column: ColumnId) -> &[i64; 2] {
    columns.get(column.to_index()).map_or(&[0; 2], |column| &column.recent_values)
}
