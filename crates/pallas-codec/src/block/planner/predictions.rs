//! Ranks candidate predictions and guesses by cheap estimates, so that only a few need a trial.

use std::num::NonZeroU64;

use super::sample::Sample;
use super::{select_best, to_table_index};
use crate::block::columns::model::Predictor;
use crate::block::columns::plan::{FRACTION_BITS, Prediction, Scale, Source, Summand, combine_hash};
use crate::block::entropy::SlotBudget;

/// Predictions are ranked on this many rows. Keyed ones use all rows, because keys must repeat.
const RANKING_ROW_COUNT: usize = 256;
const MEDIAN_ROW_COUNT: usize = 31;
/// The ratios between decimal scales, and between days, minutes, seconds, milliseconds and microseconds.
const UNIT_RATIOS: [u64; 10] = [10, 60, 100, 1_000, 1_440, 60_000, 86_400, 1_000_000, 86_400_000, 86_400_000_000];

/// Returns the best `count` extensions of `base` by one term.
pub fn rank_terms(sample: &Sample, sources: &[Source], base: &Prediction, count: usize) -> Vec<Prediction> {
    let residuals = compute_residuals(sample, &Prediction { offset: 0, ..base.clone() });
    let residuals = &residuals[..residuals.len().min(RANKING_ROW_COUNT)];
    let (median, base_bits) = (estimate_median(residuals), estimate_bits(residuals));
    let (mut scored, mut remainders) = (Vec::new(), Vec::new());
    for &source in sources.iter().filter(|&&source| sample.get_dictionary(source).is_none()) {
        let source_values = &sample.get_source_values(source)[..residuals.len()];
        let other_scale = match base.terms.is_empty() {
            true => find_unit_scale(median, estimate_median(source_values)),
            false => Some(Scale::Multiply(-1)),
        };
        for scale in std::iter::once(Scale::Multiply(1)).chain(other_scale).chain(fit_slope(residuals, source_values)) {
            remainders.clear();
            remainders.extend(
                residuals.iter().zip(source_values).map(|(left, &right)| left.wrapping_sub(scale.apply(right))),
            );
            // A fitted slope always looks a little better than the exact one that it approximates.
            let penalty = if matches!(scale, Scale::Fraction(_)) { residuals.len() as f64 } else { 0.0 };
            scored.push((base_bits - estimate_bits(&remainders) - penalty, Summand { source, scale }));
        }
    }
    let extend = |term| Prediction { terms: base.terms.iter().copied().chain([term]).collect(), ..base.clone() };
    select_best(scored, count).map(|term| center_prediction(sample, extend(term))).collect()
}

/// Returns `base` with the key under which its errors change least, if there is one.
pub fn find_keyed_prediction(sample: &Sample, sources: &[Source], base: &Prediction) -> Option<Prediction> {
    let errors = compute_residuals(sample, base);
    let base_bits = estimate_bits(&errors);
    let score_key = |&key: &Source| {
        let rows = find_reference_rows(sample, key);
        let bits = rows.map(|(row, reference_row)| get_bit_length(errors[row].wrapping_sub(errors[reference_row])));
        (base_bits - f64::from(bits.sum::<u32>()), key)
    };
    let key = select_best(sources.iter().map(score_key).collect(), 1).next()?;
    Some(Prediction { terms: base.terms.clone(), key: Some(key), offset: 0 })
}

/// Returns the guess "the last cell with the same key" for the key under which it saves the most bits.
pub fn find_keyed_guess(sample: &Sample, sources: &[Source], probabilities: &[f32]) -> Option<Prediction> {
    let row_bits: Vec<f32> = probabilities.iter().map(|probability| -probability.log2()).collect();
    let score_key = |&key: &Source| {
        let rows = find_reference_rows(sample, key);
        let hits = rows.filter(|&(row, reference_row)| sample.values[row] == sample.values[reference_row]);
        (f64::from(hits.map(|(row, _)| row_bits[row]).sum::<f32>()), key)
    };
    let key = select_best(sources.iter().map(score_key).collect(), 1).next()?;
    Some(Prediction { key: Some(key), ..Prediction::default() })
}

/// Yields each row but the first with the last row of its section that has the same `key`, or else the row before it.
fn find_reference_rows(sample: &Sample, key: Source) -> impl Iterator<Item = (usize, usize)> {
    let keys = sample.get_source_values(key);
    let table_size = (2 * keys.len()).next_power_of_two();
    let mut last_rows = vec![0u32; table_size];
    let rows = sample.sections.iter().flat_map(|rows| rows.clone().map(|row| (row, rows.start)));
    rows.skip(1).map(move |(row, section_start)| {
        let last_row = &mut last_rows[to_table_index(combine_hash(0, keys[row]), table_size)];
        let last_row = std::mem::replace(last_row, row as u32) as usize;
        let is_match = keys[last_row] == keys[row] && last_row >= section_start;
        (row, std::hint::select_unpredictable(is_match, last_row, row - 1))
    })
}

/// Returns up to `count` sources that often equal the cell, weighted by the cell's `probabilities`.
pub fn rank_guesses(sample: &Sample, sources: &[Source], probabilities: &[f32], count: usize) -> Vec<Prediction> {
    let row_bits: Vec<f32> = probabilities.iter().map(|probability| -probability.log2()).collect();
    let chance_bits: f32 = probabilities.iter().zip(&row_bits).map(|(probability, bits)| probability * bits).sum();
    let score_source = |&source: &Source| {
        let rows = sample.get_source_values(source).iter().zip(&sample.values).zip(&row_bits);
        let saved_bits: f32 = rows.filter(|((guess, value), _)| guess == value).map(|(_, bits)| bits).sum();
        (f64::from(saved_bits - 1.1 * chance_bits), Summand { source, scale: Scale::Multiply(1) })
    };
    let dictionary = sample.get_dictionary(Source::Previous);
    let comparable = sources.iter().filter(|&&source| sample.get_dictionary(source) == dictionary);
    let create_guess = |term| Prediction { terms: [term].into_iter().collect(), ..Prediction::default() };
    select_best(comparable.map(score_source).collect(), count).map(create_guess).collect()
}

/// Sets the offset to where the residuals are densest, because buckets are narrowest around zero.
pub fn center_prediction(sample: &Sample, mut prediction: Prediction) -> Prediction {
    prediction.offset = 0;
    let mut residuals = compute_residuals(sample, &prediction);
    let middle = residuals.len() / 2;
    let median = *residuals.select_nth_unstable(middle).1;
    let offsets = [0, median].into_iter().chain(residuals.iter().copied().min());
    prediction.offset = offsets.min_by_key(|&offset| sum_bit_lengths(&residuals, offset)).unwrap_or(0);
    prediction
}

pub fn compute_residuals(sample: &Sample, prediction: &Prediction) -> Vec<i64> {
    let sources = sample.select_sources(prediction.iterate_sources());
    let (mut predictor, mut budget) = (Predictor::new(prediction.clone()), SlotBudget::default());
    let compute_residual = |(row, &value): (usize, &i64)| {
        let get_source = |source| sources.get_value(source, row);
        let predicted = predictor.predict(&get_source);
        predictor.record_value(&get_source, &mut budget, value);
        value.wrapping_sub(predicted)
    };
    sample.values.iter().enumerate().map(compute_residual).collect()
}

/// Returns the change of unit that turns `source` into about `target`.
fn find_unit_scale(target: i64, source: i64) -> Option<Scale> {
    let ratios = UNIT_RATIOS.into_iter().filter_map(NonZeroU64::new);
    let mut scales = ratios.flat_map(|ratio| [Scale::Multiply(ratio.get() as i64), Scale::Divide(ratio)]);
    scales.find(|scale| scale.apply(source).abs_diff(target) < target.unsigned_abs() / 8)
}

/// Returns the least-squares slope of `targets` over `sources`, if it explains nearly all of their variance.
fn fit_slope(targets: &[i64], sources: &[i64]) -> Option<Scale> {
    const MIN_EXPLAINED_VARIANCE: f64 = 0.9;
    let [mut x_sum, mut y_sum, mut xx_sum, mut yy_sum, mut xy_sum] = [0.0; 5];
    for (source, target) in sources.iter().zip(targets) {
        let (x, y) = (source.wrapping_sub(sources[0]) as f64, target.wrapping_sub(targets[0]) as f64);
        [x_sum, y_sum, xx_sum, yy_sum, xy_sum] = [x_sum + x, y_sum + y, xx_sum + x * x, yy_sum + y * y, xy_sum + x * y];
    }
    let count = targets.len() as f64;
    let covariance = xy_sum - x_sum * y_sum / count;
    let slope = covariance / (xx_sum - x_sum * x_sum / count);
    (slope * covariance > MIN_EXPLAINED_VARIANCE * (yy_sum - y_sum * y_sum / count))
        .then_some(Scale::Fraction((slope * (1u64 << FRACTION_BITS) as f64) as i64))
}

fn estimate_median(values: &[i64]) -> i64 {
    let rows = values.iter().copied().step_by(values.len().div_ceil(MEDIAN_ROW_COUNT));
    let mut selected: arrayvec::ArrayVec<i64, MEDIAN_ROW_COUNT> = rows.collect();
    let middle = selected.len() / 2;
    *selected.select_nth_unstable(middle).1
}

fn estimate_bits(residuals: &[i64]) -> f64 {
    sum_bit_lengths(residuals, estimate_median(residuals)).into()
}

fn sum_bit_lengths(residuals: &[i64], center: i64) -> u32 {
    residuals.iter().map(|residual| get_bit_length(residual.wrapping_sub(center))).sum()
}

fn get_bit_length(value: i64) -> u32 {
    u64::BITS - value.unsigned_abs().leading_zeros()
}
