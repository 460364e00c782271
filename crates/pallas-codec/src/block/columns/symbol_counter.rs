//! Counts the symbols of sampled sections. This is not part of the format.

use foldhash::HashMap;
use parking_lot::Mutex;

use super::plan::{ModelPlan, Source};
use super::static_model::{Occurrence, StoredModels, SymbolMapper, fit_tables};
use super::{CellWriter, ColumnId};
use crate::block::entropy::{CostEstimator, SlotBudget};

/// Bounds the memory of the counts, and with it the size of the models.
const MAX_DISTINCT_COUNT: usize = 3 << 20;

#[derive(Default)]
struct Counts {
    by_column: HashMap<ColumnId, (ModelPlan, HashMap<Occurrence, u32>)>,
    distinct_count: usize,
}

/// Several threads may add sections at once.
pub struct SymbolCounter {
    plans: HashMap<ColumnId, ModelPlan>,
    counts: Mutex<Counts>,
}

impl SymbolCounter {
    /// A column that `plans` lacks gets the default plan.
    pub fn new(plans: HashMap<ColumnId, ModelPlan>) -> Self {
        Self { plans, counts: Mutex::default() }
    }

    pub fn add_section(&self, section: &CellWriter) {
        let get_plan = |column: ColumnId| {
            let dictionary_size = section.get_columns()[column.to_index()].dictionary_size;
            self.plans.get(&column).cloned().unwrap_or(ModelPlan { dictionary_size, ..ModelPlan::default() })
        };
        let mut recent_values = vec![[0; 2]; section.get_columns().len()];
        let mut columns: HashMap<ColumnId, (SymbolMapper, Vec<Occurrence>)> = HashMap::default();
        let (mut estimator, mut budget) = (CostEstimator::default(), SlotBudget::default());
        for (column, value, is_cell) in section.iterate_events() {
            if is_cell {
                let get_source = |source: Source| {
                    let (source_column, age) = source.locate(column);
                    recent_values.get(source_column.to_index()).map_or(0, |values| values[age])
                };
                let (mapper, occurrences) =
                    columns.entry(column).or_insert_with(|| (SymbolMapper::new(&get_plan(column)), Vec::new()));
                mapper.code_cell(&mut estimator, &mut budget, &get_source, value, |_, contexts, symbol| {
                    occurrences.push(Occurrence { contexts, symbol });
                    symbol
                });
            }
            recent_values[column.to_index()] = [value, recent_values[column.to_index()][0]];
        }

        let Counts { by_column, distinct_count } = &mut *self.counts.lock();
        for (column, (_, occurrences)) in columns {
            // Omitting only new symbols would understate the probability of an escape.
            if *distinct_count + occurrences.len() > MAX_DISTINCT_COUNT {
                continue;
            }
            let (_, counts) = by_column.entry(column).or_insert_with(|| (get_plan(column), HashMap::default()));
            *distinct_count -= counts.len();
            occurrences.chunk_by(Occurrence::eq).for_each(|run| *counts.entry(run[0]).or_default() += run.len() as u32);
            *distinct_count += counts.len();
        }
    }

    /// `sampled_share` is the share of the segment's sections that were added.
    pub fn finish(self, sampled_share: f64) -> StoredModels {
        let mut columns = Vec::from_iter(self.counts.into_inner().by_column);
        columns.sort_unstable_by_key(|&(column, _)| column);
        StoredModels::encode(columns.into_iter().map(|(column, (plan, counts))| {
            let tables = fit_tables(counts, plan.contexts.len(), sampled_share).0;
            (column, plan, tables)
        }))
    }
}
