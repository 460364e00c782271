//! Estimates the remaining time of a restore from its recent progress.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A rate is measured over at least the first, and at most the second, of these.
const MIN_WINDOW: Duration = Duration::from_millis(1_500);
const MAX_WINDOW: Duration = Duration::from_secs(10);

/// The recent values of one byte counter.
#[derive(Default)]
pub(crate) struct ProgressMeter {
    samples: VecDeque<(Instant, u64)>,
}

impl ProgressMeter {
    pub fn record_total(&mut self, now: Instant, total_bytes: u64) {
        // The time before the first byte, or spent waiting for devices, says nothing about the rate.
        while self.samples.pop_front_if(|&mut (time, bytes)| now - time > MAX_WINDOW || bytes == total_bytes).is_some()
        {
        }
        if self.samples.back().is_none_or(|&(time, _)| now - time >= SAMPLE_INTERVAL) {
            self.samples.push_back((now, total_bytes));
        }
    }

    /// Returns `None` until a rate has been measured.
    pub fn estimate_seconds(&self, now: Instant, total_bytes: u64, remaining_bytes: u64) -> Option<u64> {
        let &(start_time, start_bytes) = self.samples.front()?;
        let (window, byte_count) = (now - start_time, total_bytes.checked_sub(start_bytes)?);
        let is_measured = window >= MIN_WINDOW && byte_count > 0;
        is_measured.then(|| (window.as_secs_f64() * remaining_bytes as f64 / byte_count as f64).ceil() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_ignores_a_long_wait_before_the_transfer() {
        let (mut meter, get_time) = (ProgressMeter::default(), |second| Instant(Duration::from_secs(second)));
        (0..=600).for_each(|second| meter.record_total(get_time(second), 2_000));
        assert_eq!(meter.estimate_seconds(get_time(600), 2_000, 45_000_000), None);

        (1..=5).for_each(|second| meter.record_total(get_time(600 + second), 2_000 + second * 1_000_000));
        assert_eq!(meter.estimate_seconds(get_time(605), 5_002_000, 40_000_000), Some(40));
    }
}
