//! The models and latest values of all columns, which the writer and the reader keep identical.

use super::ColumnId;
use super::model::ColumnModel;
use super::plan::{Plan, Source, combine_hash};
use crate::block::entropy::{Coder, SlotBudget, SymbolModel};

/// No serialized plan is longer.
const MAX_PLAN_SIZE: usize = 160;
/// The symbol after the last byte of a serialized plan.
const END_OF_PLAN: i64 = -1;

#[derive(Clone, Default)]
enum Coding {
    #[default]
    Unplanned,
    Constant(i64),
    Modeled(Box<ColumnModel>),
}

#[derive(Clone)]
pub struct ColumnStates {
    codings: Vec<Coding>,
    /// The latest value of each column and the one before it.
    recent_values: Vec<[i64; 2]>,
    plan_bytes: SymbolModel,
    budget: SlotBudget,
}

impl Default for ColumnStates {
    fn default() -> Self {
        let plan_bytes = SymbolModel::new(2, super::plan::ModelPlan::default().initial_weight);
        Self { codings: Vec::new(), recent_values: Vec::new(), plan_bytes, budget: SlotBudget::default() }
    }
}

impl ColumnStates {
    #[inline]
    pub fn observe(&mut self, column: ColumnId, value: i64) {
        if column.to_index() >= self.recent_values.len() {
            self.add_columns_through(column);
        }
        let recent = &mut self.recent_values[column.to_index()];
        *recent = [value, recent[0]];
    }

    /// Codes a cell. Returns `None`, without coding anything, if `column` has no plan yet.
    #[inline(always)]
    pub fn code_cell(&mut self, coder: &mut impl Coder, column: ColumnId, value: i64) -> Option<i64> {
        let value = match self.codings.get_mut(column.to_index())? {
            Coding::Unplanned => return None,
            Coding::Constant(constant) => *constant,
            Coding::Modeled(model) => {
                code_with_model(model, coder, &mut self.budget, &self.recent_values, column, value)
            }
        };
        self.observe(column, value);
        Some(value)
    }

    /// Codes and installs the plan of `column`; a decoder passes no `plan`. Returns `None` if it is malformed.
    #[cold]
    pub fn code_plan(&mut self, coder: &mut impl Coder, column: ColumnId, plan: Option<&Plan>) -> Option<()> {
        let serialized = plan.map(|plan| postcard::to_stdvec(plan).expect("postcard supports plans"));
        let serialized = self.code_plan_bytes(coder, &serialized.unwrap_or_default())?;
        self.add_columns_through(column);
        self.codings[column.to_index()] = match postcard::from_bytes(&serialized).ok()? {
            Plan::Constant { origin, offset } => {
                let origin = origin.map_or(0, |origin| get_recent_values(&self.recent_values, origin)[0]);
                Coding::Constant(origin.wrapping_add(offset))
            }
            Plan::Modeled(plan) => Coding::Modeled(Box::new(ColumnModel::new(&plan))),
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
        let column_count = self.codings.len().max(column.to_index() + 1);
        self.codings.resize_with(column_count, Coding::default);
        self.recent_values.resize(column_count, [0; 2]);
    }
}

/// Not inlined, so that the many call sites of `code_cell` contain only the path for constants.
#[inline(never)]
fn code_with_model(
    model: &mut ColumnModel,
    coder: &mut impl Coder,
    budget: &mut SlotBudget,
    recent_values: &[[i64; 2]],
    column: ColumnId,
    value: i64,
) -> i64 {
    let get_source = |source| {
        let source_column = if let Source::Column(other) = source { other } else { column };
        get_recent_values(recent_values, source_column)[usize::from(source == Source::SecondPrevious)]
    };
    model.code(coder, budget, &get_source, value)
}

#[inline]
fn get_recent_values(recent_values: &[[i64; 2]], column: ColumnId) -> &[i64; 2] {
    recent_values.get(column.to_index()).unwrap_or(&[0; 2])
}
