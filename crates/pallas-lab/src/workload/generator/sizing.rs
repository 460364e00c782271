//! Chooses the number of edits per record at which the requested records fill the requested history.

use rayon::prelude::*;

use super::clock::HISTORY_TICKS;
use super::json_writer::JsonWriter;
use super::population::{Population, Record};

const SAMPLE_SIZE: u64 = 4096;
/// History bytes are nearly linear in the edit count, so a few iterations converge.
const ITERATION_COUNT: usize = 3;
/// A record's edits are sampled at this many evenly spaced revisions.
const EDIT_SAMPLE_SIZE: u64 = 3;
const HOT_SAMPLE_SIZE: u64 = 256;
/// If the history is too small for this, it ends before all records are created.
const MIN_MEAN_EDIT_COUNT: f64 = 0.1;

/// Sets `mean_edit_count` and `hot_write_count` of `population`.
pub fn fit_population(population: &mut Population, history_bytes: u64) {
    let hot_key = population.get_record(0);
    let hot_line_bytes =
        (0..HOT_SAMPLE_SIZE).map(|number| measure_line(&hot_key, number)).sum::<u64>() / HOT_SAMPLE_SIZE;
    let hot_write_ratio = population.schema.hot_keys.write_ratio;
    let add_hot_bytes =
        |totals: &Totals| totals.byte_count + totals.write_count * hot_write_ratio * hot_line_bytes as f64;

    let creations = estimate_totals(population, |record| (1, measure_line(record, 0)));
    let edit_budget_bytes = history_bytes as f64 - add_hot_bytes(&creations);
    for _ in 0..ITERATION_COUNT {
        let edits = estimate_totals(population, measure_edits);
        let edit_bytes = add_hot_bytes(if edits.write_count > 0.0 { &edits } else { &creations });
        let scale = (edit_budget_bytes / edit_bytes).max(MIN_MEAN_EDIT_COUNT / population.mean_edit_count);
        population.mean_edit_count *= scale;
        population.hot_write_count = (creations.write_count + edits.write_count * scale) * hot_write_ratio;
    }
}

struct Totals {
    write_count: f64,
    byte_count: f64,
}

/// Extrapolates the (writes, bytes) of evenly spaced records. The sums are integers, so thread order has no effect.
fn estimate_totals(population: &Population, measure_record: impl Fn(&Record<'_>) -> (u64, u64) + Sync) -> Totals {
    let sample_size = SAMPLE_SIZE.min(population.cold_record_count);
    let stride = population.cold_record_count as f64 / sample_size as f64;
    let (write_count, byte_count) = (0..sample_size)
        .into_par_iter()
        .map(|index| population.schema.hot_keys.count + (index as f64 * stride) as u64)
        .map(|record_index| measure_record(&population.get_record(record_index)))
        .reduce(|| (0, 0), |left, right| (left.0 + right.0, left.1 + right.1));
    Totals { write_count: write_count as f64 * stride, byte_count: byte_count as f64 * stride }
}

/// Estimates the (writes, bytes) of the record's edits that fall within the history.
fn measure_edits(record: &Record<'_>) -> (u64, u64) {
    let mut random = record.get_random("sizing");
    let (mut write_count, mut byte_count) = (0, 0);
    for stratum in 0..EDIT_SAMPLE_SIZE {
        let [start, end] = [stratum, stratum + 1].map(|index| index * record.get_edit_count() / EDIT_SAMPLE_SIZE);
        let number = 1 + start + random.draw_below(end - start);
        if start < end && record.get_tick(number) < HISTORY_TICKS {
            write_count += end - start;
            byte_count += (end - start) * measure_line(record, number);
        }
    }
    (write_count, byte_count)
}

fn measure_line(record: &Record<'_>, revision_number: u64) -> u64 {
    let mut json = JsonWriter::default();
    record.get_revision(revision_number).render_line(&mut json);
    json.bytes.len() as u64
}
