//! Estimates what a column costs under a plan, by coding a sample.

use foldhash::HashMap;

use super::sample::{Sample, Sampling};
use crate::block::columns::model::ColumnModel;
use crate::block::columns::plan::ModelPlan;
use crate::block::columns::static_model::{Occurrence, SymbolMapper, fit_tables};
use crate::block::entropy::{CostEstimator, SlotBudget};

/// The bits that one source adds to a stored plan.
const PLAN_BITS_PER_SOURCE: f64 = 24.0;
/// The bits that a hash table lookup must save per cell to be worth its decoding time.
const LOOKUP_PENALTY_BITS: f64 = 0.02;
/// A keyed prediction also inserts its key.
const LOOKUPS_PER_KEY: usize = 3;
/// Likewise for reading a source.
const SOURCE_PENALTY_BITS: f64 = 0.004;

#[derive(Clone)]
pub struct Candidate {
    pub plan: ModelPlan,
    pub bits: f64,
}

/// Estimates the bits of all `cell_count` cells of the column.
pub fn run_trial(sample: &Sample, cell_count: usize, plan: ModelPlan) -> Candidate {
    let key_count = plan.guess.iter().chain([&plan.prediction]).filter(|prediction| prediction.key.is_some()).count();
    let lookup_count = plan.contexts.len() + LOOKUPS_PER_KEY * key_count;
    let offset_bits = (plan.prediction.offset.unsigned_abs() as f64 + 1.0).log2() * 1.5;
    let plan_bits = PLAN_BITS_PER_SOURCE * plan.iterate_sources().count() as f64 + offset_bits;
    let bits = match sample.sampling {
        None => estimate_adaptive_bits(sample, cell_count, &plan) + plan_bits,
        Some(Sampling { share, is_fit_complete }) => {
            let (mut occurrences, mut counts) = (Vec::with_capacity(sample.values.len()), HashMap::default());
            let uniform_bits = map_symbols(sample, &plan, |occurrence| occurrences.push(occurrence));
            if !is_fit_complete {
                (0..plan.contexts.len()).for_each(|index| mask_local_contexts(&mut occurrences, index));
            }
            occurrences.into_iter().for_each(|occurrence| *counts.entry(occurrence).or_default() += 1);
            let row_bits = uniform_bits + fit_tables(counts, plan.contexts.len(), share).1 + share * plan_bits;
            row_bits * cell_count as f64 / sample.values.len() as f64
        }
    };
    let penalty =
        LOOKUP_PENALTY_BITS * lookup_count as f64 + SOURCE_PENALTY_BITS * plan.iterate_sources().count() as f64;
    Candidate { bits: bits + penalty * cell_count as f64, plan }
}

/// Makes each value of the context at `index` unique if it occurs in only one part of the sample. Such a value, like
/// a record's position, says nothing about the sections outside the sample.
fn mask_local_contexts(occurrences: &mut [Occurrence], index: usize) {
    const PART_COUNT: usize = 16;
    let (mut row_ranges, min_distance) = (HashMap::default(), occurrences.len() / PART_COUNT);
    for (row, occurrence) in occurrences.iter().enumerate() {
        row_ranges.entry(occurrence.contexts[index]).or_insert(row..row).end = row;
    }
    for (occurrence, unique_value) in occurrences.iter_mut().zip(i64::MIN..) {
        if row_ranges[&occurrence.contexts[index]].len() < min_distance {
            occurrence.contexts[index] = unique_value;
        }
    }
}

/// Cells outside the sample cost what its second half does, because the first half mostly pays for learning.
fn estimate_adaptive_bits(sample: &Sample, cell_count: usize, plan: &ModelPlan) -> f64 {
    let (values, sources) = (&sample.values, sample.select_sources(plan.iterate_sources()));
    let (mut model, mut budget) = (ColumnModel::new(plan), SlotBudget::default());
    let middle = values.len() / 2;
    let [first_bits, second_bits] = [0..middle, middle..values.len()].map(|rows| {
        let mut estimator = CostEstimator::default();
        for row in rows {
            model.code(&mut estimator, &mut budget, &|source| sources.get_value(source, row), values[row]);
        }
        estimator.get_bits()
    });
    first_bits + second_bits * (cell_count - middle) as f64 / (values.len() - middle) as f64
}

/// Passes each row's symbol for a static model to `visit_occurrence`. Returns the bits beside the symbols.
fn map_symbols(sample: &Sample, plan: &ModelPlan, mut visit_occurrence: impl FnMut(Occurrence)) -> f64 {
    let (sources, mut estimator) = (sample.select_sources(plan.iterate_sources()), CostEstimator::default());
    for rows in &sample.sections {
        let (mut mapper, mut budget) = (SymbolMapper::new(plan), SlotBudget::default());
        for row in rows.clone() {
            let get_source = |source| sources.get_value(source, row);
            mapper.code_cell(&mut estimator, &mut budget, &get_source, sample.values[row], |_, contexts, symbol| {
                visit_occurrence(Occurrence { contexts, symbol });
                symbol
            });
        }
    }
    estimator.get_bits()
}
