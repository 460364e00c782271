//! A Reed-Solomon engine whose fixed cost per decoding is microseconds.

use reed_solomon_simd::engine::{DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables};

use super::{MAX_DATA_FRAGMENTS, MAX_FRAGMENTS};

/// An upper bound on the field elements that the low-rate code assigns to fragments and padding.
const POINT_COUNT: usize = MAX_DATA_FRAGMENTS.next_power_of_two() + MAX_FRAGMENTS;

/// The library's default engine, except for the evaluation of the erasure locator polynomial.
///
/// The library evaluates it at all 65,536 field elements, which dominates the decoding of a small batch. Only the
/// values at the first [`POINT_COUNT`] elements are used.
#[derive(Default)]
pub(super) struct ShortCodeEngine(DefaultEngine);

impl Engine for ShortCodeEngine {
    fn fft(&self, data: &mut ShardsRefMut, position: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        self.0.fft(data, position, size, truncated_size, skew_delta);
    }

    fn ifft(&self, data: &mut ShardsRefMut, position: usize, size: usize, truncated_size: usize, skew_delta: usize) {
        self.0.ifft(data, position, size, truncated_size, skew_delta);
    }

    fn mul(&self, shard: &mut [[u8; 64]], factor_logarithm: GfElement) {
        self.0.mul(shard, factor_logarithm);
    }

    /// Replaces each erasure flag with the logarithm of the product of (point − erased point).
    ///
    /// The product of all nonzero field elements is 1, so the product over the erased points is the inverse of the
    /// product over the few known points.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], _truncated_size: usize) {
        let logarithms = &tables::get_exp_log().log;
        let known_points: Vec<usize> = (0..POINT_COUNT).filter(|&point| erasures[point] == 0).collect();
        let used_count = known_points.last().map_or(0, |last| last + 1);
        for (point, result) in erasures[..used_count].iter_mut().enumerate() {
            let differences = known_points.iter().map(|known| known ^ point).filter(|&difference| difference != 0);
            let sum: u32 = differences.map(|difference| u32::from(logarithms[difference])).sum();
            *result = GF_MODULUS - (sum % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}
