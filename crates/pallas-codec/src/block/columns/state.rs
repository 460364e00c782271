//! The models and latest values of all columns, which the writer and the reader keep identical.

use super::ColumnId;
use super::model::ColumnModel;
use super::plan::{ModelPlan, Plan, Source, combine_hash};
use super::static_model::{StaticModel, StaticModels, SymbolMapper};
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
    Adaptive {
        model_index: u32,
    },
    Static {
        model_index: u32,
        /// A cell that the share up to `mode_end` codes without the model. `mode_end` is 0 if there is none.
        mode: i64,
        mode_end: u32,
    },
}

#[derive(Clone, Default)]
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

pub struct ColumnStates<'a> {
    columns: Vec<Column>,
    adaptive_models: Vec<ColumnModel>,
    /// If set, the stream holds no plans.
    static_models: Option<&'a StaticModels>,
    used_static_models: Vec<(SymbolMapper, &'a StaticModel)>,
    plan_bytes: SymbolModel,
    budget: SlotBudget,
}

impl<'a> ColumnStates<'a> {
    pub fn new(static_models: Option<&'a StaticModels>) -> Self {
        let plan_bytes = SymbolModel::new(2, ModelPlan::default().initial_weight);
        let (columns, adaptive_models, used_static_models, budget) = Default::default();
        Self { columns, adaptive_models, static_models, used_static_models, plan_bytes, budget }
    }

    #[inline]
    pub fn observe(&mut self, column: ColumnId, value: i64) {
        if column.to_index() >= self.columns.len() {
            self.add_columns_through(column);
        }
        self.columns[column.to_index()].push_value(value);
    }

    /// Codes a cell. Returns `None`, without coding anything, if `column` has no plan yet.
    #[inline(always)]
    pub fn code_cell<C: Coder>(&mut self, coder: &mut C, column: ColumnId, value: i64) -> Option<i64> {
        let state = self.columns.get_mut(column.to_index())?;
        match state.coding {
            Coding::Constant(constant) => Some(state.push_value(constant)),
            Coding::Static { mode, mode_end, .. }
                if (if C::IS_DECODER { coder.is_share_below(mode_end) } else { mode_end > 0 && value == mode }) =>
            {
                coder.code_share(0..mode_end);
                Some(state.push_value(mode))
            }
            Coding::Static { model_index, .. } => Some(self.code_static_cell(coder, column, model_index, value)),
            Coding::Adaptive { model_index } => Some(self.code_adaptive_cell(coder, column, model_index, value)),
            Coding::Unplanned => None,
        }
    }

    /// Not inlined, so that the many call sites of `code_cell` contain only the paths that need no model.
    #[inline(never)]
    fn code_adaptive_cell(&mut self, coder: &mut impl Coder, column: ColumnId, model_index: u32, value: i64) -> i64 {
        let get_source = |source| get_source_value(&self.columns, column, source);
        let value = self.adaptive_models[model_index as usize].code(coder, &mut self.budget, &get_source, value);
        self.columns[column.to_index()].push_value(value)
    }

    #[inline(never)]
    fn code_static_cell(&mut self, coder: &mut impl Coder, column: ColumnId, model_index: u32, value: i64) -> i64 {
        let get_source = |source| get_source_value(&self.columns, column, source);
        let (mapper, model) = &mut self.used_static_models[model_index as usize];
        let value = mapper.code_cell(coder, &mut self.budget, &get_source, value, |coder, contexts, symbol| {
            model.code_symbol(coder, contexts, symbol)
        });
        self.columns[column.to_index()].push_value(value)
    }

    /// Installs the static model of `column`. A column that training never saw adapts within the section. Returns
    /// `None` if the stream has plans instead.
    #[cold]
    pub fn install_static_model(&mut self, column: ColumnId) -> Option<()> {
        let model = self.static_models?.get_model(column);
        self.add_columns_through(column);
        self.columns[column.to_index()].coding = match model {
            Some(model) => {
                let (mode, mode_end) = model.get_mode().unwrap_or_default();
                self.used_static_models.push((SymbolMapper::new(&model.plan), model));
                Coding::Static { model_index: self.used_static_models.len() as u32 - 1, mode, mode_end }
            }
            None => self.add_adaptive_model(&ModelPlan::default()),
        };
        Some(())
    }

    /// Codes and installs the plan of `column`; a decoder passes no `plan`. Returns `None` if it is malformed.
    #[cold]
    pub fn code_plan(&mut self, coder: &mut impl Coder, column: ColumnId, plan: Option<&Plan>) -> Option<()> {
        let serialized = plan.map(|plan| postcard::to_stdvec(plan).expect("postcard supports plans"));
        let serialized = self.code_plan_bytes(coder, &serialized.unwrap_or_default())?;
        self.add_columns_through(column);
        self.columns[column.to_index()].coding = match postcard::from_bytes(&serialized).ok()? {
            Plan::Constant { origin, offset } => {
                let origin = origin.map_or(0, |origin| get_source_value(&self.columns, column, Source::Column(origin)));
                Coding::Constant(origin.wrapping_add(offset))
            }
            Plan::Modeled(plan) => self.add_adaptive_model(&plan),
        };
        Some(())
    }

    fn add_adaptive_model(&mut self, plan: &ModelPlan) -> Coding {
        self.adaptive_models.push(ColumnModel::new(plan));
        Coding::Adaptive { model_index: self.adaptive_models.len() as u32 - 1 }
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
        // One allocation holds all columns of a static section's values.
        let count = (column.to_index() + 1).max(self.columns.len());
        self.columns
            .reserve(self.static_models.map_or(0, StaticModels::get_column_count).saturating_sub(self.columns.len()));
        self.columns.resize(count, Column::default());
    }
}

#[inline(always)]
fn get_source_value(columns: &[Column], own_column: ColumnId, source: Source) -> i64 {
    let (column, age) = source.locate(own_column);
    columns.get(column.to_index()).map_or(0, |column| column.recent_values[age])
}
