//! What the radios of the mixed medium add: RTS on retries, rate fallback, capture and power save.
//!
//! The shares of the stations and their signal levels are assumptions. No real radio was measured.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// A radio that protects its retries does so after this many failures.
pub const RTS_FAILURE_COUNT: u32 = 2;
/// Every second failure multiplies the rate by this factor, at most three times and not below the given rate.
const FALLBACK_FACTOR: f64 = 0.7;
const MAX_FALLBACK_STEP_COUNT: u32 = 3;
const MIN_FALLBACK_BITS_PER_SECOND: f64 = 6e6;
/// A faster station has a stronger signal, and needs a larger margin over its interference.
const MIN_FAST_BITS_PER_SECOND: f64 = 20e6;

/// The fixed properties of one station.
#[derive(Clone, Copy, Debug)]
pub struct StationTraits {
    pub uses_rts_on_retry: bool,
    pub saves_power: bool,
    signal_db: f64,
    capture_margin_db: f64,
}

impl StationTraits {
    pub fn new(station: usize, bits_per_second: f64) -> Self {
        let mut rng = SmallRng::seed_from_u64(station as u64);
        let (uses_rts_on_retry, saves_power) = (rng.random(), rng.random());
        let (signal_range, capture_margin_db) =
            if bits_per_second > MIN_FAST_BITS_PER_SECOND { (24.0..40.0, 22.0) } else { (4.0..10.0, 4.0) };
        Self { uses_rts_on_retry, saves_power, signal_db: rng.random_range(signal_range), capture_margin_db }
    }

    /// Returns whether the access point receives this station while `interferer` transmits.
    pub fn is_captured(self, interferer: Self) -> bool {
        self.signal_db - interferer.signal_db >= self.capture_margin_db
    }
}

/// Returns how many times longer a frame takes after `failure_count` failures.
pub fn compute_fallback_slowdown(bits_per_second: f64, failure_count: u32) -> f64 {
    let rate = bits_per_second * FALLBACK_FACTOR.powi(MAX_FALLBACK_STEP_COUNT.min(failure_count / 2) as i32);
    bits_per_second / rate.max(bits_per_second.min(MIN_FALLBACK_BITS_PER_SECOND))
}
