//! Measures how fast the sealed history grows.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(60 * 60);
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const MAX_SAMPLE_COUNT: usize = 7 * 24;

/// Samples of the stored size, oldest first.
#[derive(Debug, Default)]
pub struct GrowthMeter(VecDeque<(Instant, u64)>);

impl GrowthMeter {
    /// Records the current size, and returns the growth in bytes a day. A busy hour is not extrapolated to a day.
    pub fn record_size(&mut self, now: Instant, stored_bytes: u64) -> u64 {
        if self.0.back().is_none_or(|&(sampled_at, _)| now - sampled_at >= SAMPLE_INTERVAL) {
            self.0.push_back((now, stored_bytes));
            self.0.drain(..self.0.len().saturating_sub(MAX_SAMPLE_COUNT));
        }
        let (oldest_time, oldest_bytes) = self.0[0];
        (stored_bytes.saturating_sub(oldest_bytes) as f64 / (now - oldest_time).max(DAY).div_duration_f64(DAY)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn growth_follows_the_past_week() {
        let mut meter = GrowthMeter::default();
        let mut record =
            |hour: u32| meter.record_size(Instant::default() + SAMPLE_INTERVAL * hour, u64::from(hour.min(96)) * 1000);
        let rates: Vec<u64> = (0..300).map(&mut record).collect();
        assert_eq!([rates[1], rates[24], rates[96], rates[299]], [1000, 24_000, 24_000, 0]);
    }
}
