//! Ranks candidate contexts by a cheap adaptive estimate, so that only a few need a trial.

use super::sample::Sample;
use super::{select_best, to_table_index};
use crate::block::columns::plan::{Context, Source, combine_hash};

/// How many occurrences the less specific model counts for: one value for a strong context and one for a weak one.
const PRIOR_WEIGHTS: [f32; 2] = [0.5, 24.0];
/// A numeric context is also tried with its interquartile range reduced to this many bits.
const QUANTIZED_RANGE_BITS: u32 = 2;
const QUARTILE_ROW_COUNT: usize = 32;

/// Returns the share of the other rows that have each row's symbol.
pub fn estimate_probabilities(symbols: &[i64]) -> Vec<f32> {
    let mut counts: foldhash::HashMap<i64, u32> = foldhash::HashMap::default();
    symbols.iter().for_each(|&symbol| *counts.entry(symbol).or_default() += 1);
    symbols.iter().map(|symbol| (counts[symbol] as f32 - 0.75) / symbols.len() as f32).collect()
}

/// Estimates how well one more context predicts `symbols`, given those that were added before.
pub struct ContextRanker<'a> {
    sample: &'a Sample<'a>,
    symbols: Vec<i64>,
    /// Each row's hash of the added contexts.
    hashes: Vec<u64>,
    /// Each row's probability under the added contexts.
    probabilities: Vec<f32>,
}

/// For each row, how many earlier rows had its context, and how many of those also had its symbol.
struct Occurrences {
    context_counts: Vec<f32>,
    symbol_counts: Vec<f32>,
}

impl<'a> ContextRanker<'a> {
    pub fn new(sample: &'a Sample<'a>, symbols: Vec<i64>) -> Self {
        Self { sample, hashes: vec![0; symbols.len()], probabilities: estimate_probabilities(&symbols), symbols }
    }

    pub fn rank_contexts(&self, sources: &[Source], count: usize) -> Vec<Context> {
        let mut scored = Vec::new();
        for &source in sources {
            for shift in std::iter::once(0).chain(self.find_quantization_shift(source)) {
                let context = Context { source, shift };
                scored.push((self.estimate_gain(&self.count_occurrences(context)).0, context));
            }
        }
        select_best(scored, count).collect()
    }

    pub fn add_context(&mut self, context: Context) {
        let occurrences = self.count_occurrences(context);
        let (_, weight) = self.estimate_gain(&occurrences);
        for (row, &value) in self.sample.get_source_values(context.source).iter().enumerate() {
            self.hashes[row] = context.extend_hash(self.hashes[row], value);
            self.probabilities[row] = (occurrences.symbol_counts[row] + weight * self.probabilities[row])
                / (occurrences.context_counts[row] + weight);
        }
    }

    fn find_quantization_shift(&self, source: Source) -> Option<u8> {
        if self.sample.get_dictionary(source).is_some() {
            return None;
        }
        let values = self.sample.get_source_values(source);
        let mut sorted: Vec<i64> = values.iter().copied().step_by(values.len().div_ceil(QUARTILE_ROW_COUNT)).collect();
        sorted.sort_unstable();
        let range = sorted[sorted.len() * 3 / 4].abs_diff(sorted[sorted.len() / 4]);
        Some(range.checked_ilog2()?.checked_sub(QUANTIZED_RANGE_BITS + 1)? as u8 + 1)
    }

    /// Counts in hash tables without collision handling, which are large enough for an estimate.
    fn count_occurrences(&self, context: Context) -> Occurrences {
        let row_count = self.symbols.len();
        let table_size = (4 * row_count).next_power_of_two();
        let mut tables = [vec![Counter::default(); table_size], vec![Counter::default(); table_size]];
        let mut occurrences = Occurrences { context_counts: vec![0.0; row_count], symbol_counts: vec![0.0; row_count] };
        for (row, &value) in self.sample.get_source_values(context.source).iter().enumerate() {
            let hash = context.extend_hash(self.hashes[row], value);
            occurrences.context_counts[row] = increment_counter(&mut tables[0], hash);
            occurrences.symbol_counts[row] = increment_counter(&mut tables[1], combine_hash(hash, self.symbols[row]))
                .min(occurrences.context_counts[row]);
        }
        occurrences
    }

    /// Returns the saved bits under the better prior weight, and that weight.
    fn estimate_gain(&self, occurrences: &Occurrences) -> (f64, f32) {
        let [strong, weak] = PRIOR_WEIGHTS.map(|weight| {
            let rows = occurrences.symbol_counts.iter().zip(&occurrences.context_counts).zip(&self.probabilities);
            let ratios = rows.map(|((hits, total), prior)| (hits + weight * prior) / ((total + weight) * prior));
            (sum_logarithms(ratios), weight)
        });
        if strong.0 > weak.0 { strong } else { weak }
    }
}

#[derive(Clone, Copy, Default)]
struct Counter {
    checksum: u16,
    count: u16,
}

/// Counts `hash` and returns its previous count. A colliding hash resets the counter.
#[inline]
fn increment_counter(table: &mut [Counter], hash: u64) -> f32 {
    let (counter, checksum) = (&mut table[to_table_index(hash, table.len())], (hash >> 24) as u16);
    let count = std::hint::select_unpredictable(counter.checksum == checksum, counter.count, 0);
    *counter = Counter { checksum, count: count.wrapping_add(1) };
    count.into()
}

/// Sums base-2 logarithms in fixed point with a polynomial, which vectorizes. Each is within 0.002.
fn sum_logarithms(values: impl Iterator<Item = f32>) -> f64 {
    const MANTISSA_BITS: u32 = f32::MANTISSA_DIGITS - 1;
    const UNIT: f32 = (1 << MANTISSA_BITS) as f32;
    let approximate = |value: f32| {
        let linear = value.to_bits() as i32 - 1f32.to_bits() as i32;
        let fraction = (linear & ((1 << MANTISSA_BITS) - 1)) as f32 / UNIT;
        let correction = fraction * (1.0 - fraction) * (0.4380 + fraction * (0.0803 * fraction - 0.2367));
        i64::from(linear) + i64::from((1.0 + correction).to_bits() - 1f32.to_bits())
    };
    values.map(approximate).sum::<i64>() as f64 / f64::from(UNIT)
}
