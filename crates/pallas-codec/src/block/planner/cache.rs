//! Remembers plans from block to block. The blocks of a segment are alike, and a search takes about 20 trials.

use foldhash::HashMap;
use parking_lot::Mutex;

use super::trial::Candidate;
use crate::block::columns::ColumnId;
use crate::block::columns::plan::ModelPlan;
use crate::block::schema::ColumnKey;

const MAX_PLAN_COUNT: usize = 1 << 16;
/// A plan is reused if the column costs at most this factor more per cell than when the plan was found, plus
/// `TOLERATED_BITS` for sampling noise.
const TOLERATED_FACTOR: f64 = 1.02;
const TOLERATED_BITS: f64 = 600.0;

#[derive(Clone)]
struct StoredPlan {
    plan: ModelPlan,
    /// The key of each column that `plan` refers to.
    source_keys: Vec<ColumnKey>,
    bits_per_cell: f64,
    /// The number of cells since the plan was first stored: now, and at its last search.
    cell_count: usize,
    searched_cell_count: usize,
}

#[derive(Default)]
pub struct PlanCache(Mutex<HashMap<ColumnKey, StoredPlan>>);

/// A plan from an earlier block.
pub struct CachedPlan {
    pub plan: ModelPlan,
    /// The column needs a new search if `plan` takes more bits.
    pub max_bits: f64,
}

/// Translates between a cache and the column ids of one section.
pub struct SectionCache<'a> {
    cache: &'a PlanCache,
    keys: &'a [ColumnKey],
    columns: HashMap<ColumnKey, ColumnId>,
}

impl<'a> SectionCache<'a> {
    /// `keys` is indexed by column.
    pub fn new(cache: &'a PlanCache, keys: &'a [ColumnKey]) -> Self {
        Self { cache, keys, columns: keys.iter().copied().zip((0..).map(ColumnId)).collect() }
    }

    /// Demands a search whenever the column's total cell count has quadrupled, so that a poor plan does not last.
    pub(super) fn load_plan(&self, column: ColumnId, cell_count: usize) -> Option<CachedPlan> {
        let mut plans = self.cache.0.lock();
        let stored = plans.get_mut(&self.keys[column.to_index()])?;
        stored.cell_count += cell_count;
        let mut plan = stored.plan.clone();
        for (source, key) in plan.iterate_columns_mut().zip(&stored.source_keys) {
            *source = *self.columns.get(key)?;
        }
        let max_bits = match stored.cell_count < 4 * stored.searched_cell_count {
            true => TOLERATED_FACTOR * stored.bits_per_cell * cell_count as f64 + TOLERATED_BITS,
            false => 0.0,
        };
        Some(CachedPlan { plan, max_bits })
    }

    pub(super) fn store_plan(&self, column: ColumnId, cell_count: usize, Candidate { mut plan, bits }: Candidate) {
        let (mut plans, key) = (self.cache.0.lock(), self.keys[column.to_index()]);
        let source_keys = plan.iterate_columns_mut().map(|source| self.keys[source.to_index()]).collect();
        let bits_per_cell = bits / cell_count as f64;
        let cell_count = plans.remove(&key).map_or(cell_count, |stored| stored.cell_count);
        if plans.len() < MAX_PLAN_COUNT {
            plans.insert(
                key,
                StoredPlan { plan, source_keys, bits_per_cell, cell_count, searched_cell_count: cell_count },
            );
        }
    }
}
