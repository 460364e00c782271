//! Chooses each column's plan by measured cost. Nothing here is part of the format.

mod cache;
mod contexts;
mod predictions;
mod sample;
mod search;
mod trial;

use foldhash::HashMap;

pub use self::cache::{PlanCache, SectionCache};
pub use self::sample::Sampling;
use self::sample::{Sample, find_preceding_columns, select_rows};
use self::search::Search;
use self::trial::run_trial;
use super::columns::plan::{ModelPlan, Plan, Source};
use super::columns::{CellWriter, ColumnId, RecordedColumn};
use super::parallel::map_in_parallel;

/// The number of preceding columns that are considered as sources, beside those that always are.
const MAX_PRECEDING_SOURCES: usize = 40;
/// In a section with more varying columns, those with few cells consider fewer. Irregular data has thousands.
const MAX_FULLY_SEARCHED_COLUMNS: usize = 3_000;
const MIN_FULLY_SEARCHED_CELLS: usize = 1_000;
const REDUCED_PRECEDING_SOURCES: usize = 3;
/// Candidates are ranked on one cell in this many, within `RANKING_ROWS`.
const RANKING_INTERVAL: usize = 16;
const RANKING_ROWS: (usize, usize) = (512, 16_384);
/// Trials code one cell in this many, within `TRIAL_ROWS`.
const TRIAL_INTERVAL: usize = 4;
const TRIAL_ROWS: (usize, usize) = (2_048, 65_536);
/// A candidate that is estimated to save fewer bits gets no trial.
const MIN_ESTIMATED_GAIN: f64 = 12.0;
/// Fewer sampled cells may have a common divisor by chance.
const MIN_STATIC_DIVISOR_CELLS: usize = 16;

pub struct Planner<'a> {
    writer: &'a CellWriter,
    cache: SectionCache<'a>,
    is_varying: Vec<bool>,
    varying_count: usize,
    /// The sources that are considered for every column.
    common_columns: Vec<ColumnId>,
    /// Set if the plans are for static models.
    sampling: Option<Sampling>,
}

impl<'a> Planner<'a> {
    pub fn new(
        writer: &'a CellWriter,
        cache: SectionCache<'a>,
        common_columns: impl IntoIterator<Item = ColumnId>,
        sampling: Option<Sampling>,
    ) -> Self {
        let is_varying = |column: &RecordedColumn| column.values.iter().any(|&value| value != column.values[0]);
        let is_varying: Vec<bool> = writer.get_columns().iter().map(is_varying).collect();
        let varying_count = is_varying.iter().filter(|&&is_varying| is_varying).count();
        let is_useful = |column: &ColumnId| is_varying.get(column.to_index()) == Some(&true);
        Self {
            writer,
            cache,
            varying_count,
            sampling,
            common_columns: common_columns.into_iter().filter(is_useful).collect(),
            is_varying,
        }
    }

    /// Chooses the plan of `column`, which has at least one cell.
    pub fn choose_plan(&self, column: ColumnId) -> Plan {
        let columns = self.writer.get_columns();
        let recorded = &columns[column.to_index()];
        let cells = (0..).zip(&recorded.is_cell).filter(|(_, is_cell)| **is_cell).map(|(row, _)| row);
        let values = cells.clone().map(|cell: u32| recorded.values[cell as usize]);
        let first_value = values.clone().next().expect("the column has a cell");
        if !self.is_varying[column.to_index()] || values.clone().all(|value| value == first_value) {
            let (sample, origin) =
                (Sample::new(columns, column, cells.take(1).collect(), &[]), recorded.dictionary_size);
            let origin_value = origin.map_or(0, |origin| sample.get_source_values(Source::Column(origin))[0]);
            return Plan::Constant { origin, offset: first_value.wrapping_sub(origin_value) };
        }

        let is_representative = self.sampling.is_none() || cells.clone().count() >= MIN_STATIC_DIVISOR_CELLS;
        let initial = ModelPlan {
            dictionary_size: recorded.dictionary_size,
            divisor: (recorded.dictionary_size.is_none() && is_representative)
                .then(|| find_common_divisor(values))
                .flatten(),
            ..ModelPlan::default()
        };
        Plan::Modeled(self.choose_model_plan(column, &Vec::from_iter(cells), initial))
    }

    /// Returns the plans of all columns whose cells vary.
    pub fn choose_model_plans(&self) -> HashMap<ColumnId, ModelPlan> {
        let columns = (0..).map(ColumnId).zip(self.writer.get_columns());
        let columns = Vec::from_iter(columns.filter(|(_, recorded)| recorded.is_cell.contains(&true)));
        let plans = map_in_parallel(&columns, |&(column, _)| match self.choose_plan(column) {
            Plan::Modeled(plan) => Some((column, plan)),
            Plan::Constant { .. } => None,
        });
        plans.into_iter().flatten().collect()
    }

    fn choose_model_plan(&self, column: ColumnId, cells: &[u32], initial: ModelPlan) -> ModelPlan {
        let create_sample = |interval: usize, (min_rows, max_rows): (usize, usize), sources: &[Source]| {
            let served_count = (cells.len() as f64 / self.sampling.map_or(1.0, |sampling| sampling.share)) as usize;
            let rows = select_rows(cells, (served_count / interval).clamp(min_rows, max_rows));
            let row_share = rows.len() as f64 / cells.len() as f64;
            let sampling = self.sampling.map(|sampling| Sampling { share: sampling.share * row_share, ..sampling });
            let mut sample = Sample::new(self.writer.get_columns(), column, rows, sources);
            sample.set_sections(self.writer.get_section_ends(), sampling);
            sample
        };
        let mut cached_candidate = None;
        if let Some(cached) = self.cache.load_plan(column, cells.len()) {
            // A divisor from another block would lose the remainders.
            let plan = ModelPlan { dictionary_size: initial.dictionary_size, divisor: initial.divisor, ..cached.plan };
            let sample = create_sample(TRIAL_INTERVAL, TRIAL_ROWS, &Vec::from_iter(plan.iterate_sources()));
            let candidate = run_trial(&sample, cells.len(), plan);
            if candidate.bits <= cached.max_bits {
                return candidate.plan;
            }
            cached_candidate = Some(candidate);
        }
        let sources = self.find_sources(column, cells);
        let ranking_sample = create_sample(RANKING_INTERVAL, RANKING_ROWS, &sources);
        let trial_sample = create_sample(TRIAL_INTERVAL, TRIAL_ROWS, &sources);
        let found = Search::new(&ranking_sample, &trial_sample, &sources, cells.len(), initial).find_best_plan();
        let best = cached_candidate.filter(|cached| cached.bits < found.bits).unwrap_or(found);
        self.cache.store_plan(column, cells.len(), best.clone());
        best.plan
    }

    fn find_sources(&self, column: ColumnId, cells: &[u32]) -> Vec<Source> {
        let mut preceding = find_preceding_columns(self.writer, &self.is_varying, column, cells);
        preceding.retain(|other| !self.common_columns.contains(other));
        let is_reduced = self.varying_count > MAX_FULLY_SEARCHED_COLUMNS && cells.len() < MIN_FULLY_SEARCHED_CELLS;
        preceding.truncate(if is_reduced { REDUCED_PRECEDING_SOURCES } else { MAX_PRECEDING_SOURCES });
        let others = preceding.iter().chain(&self.common_columns).copied().filter(|&other| other != column);
        [Source::Previous, Source::SecondPrevious].into_iter().chain(others.map(Source::Column)).collect()
    }
}

/// Returns the greatest common divisor of `values` if it exceeds 1.
fn find_common_divisor(mut values: impl Iterator<Item = i64>) -> Option<std::num::NonZeroU32> {
    let include = |divisor, value: i64| Some(num_integer::gcd(divisor, value.unsigned_abs())).filter(|&gcd| gcd != 1);
    u32::try_from(values.try_fold(0, include)?).ok()?.try_into().ok()
}

/// Returns up to `count` candidates, in descending order of their estimated gain in bits.
fn select_best<T>(mut scored: Vec<(f64, T)>, count: usize) -> impl Iterator<Item = T> {
    scored.retain(|(gain, _)| *gain >= MIN_ESTIMATED_GAIN);
    scored.sort_by(|left, right| right.0.total_cmp(&left.0));
    scored.into_iter().take(count).map(|(_, candidate)| candidate)
}

/// Maps the high bits of `hash` to an index below `table_size`.
#[inline]
fn to_table_index(hash: u64, table_size: usize) -> usize {
    (((hash >> 32) * table_size as u64) >> 32) as usize
}
