//! Estimates the standing queue of the link from the round trips of requests.

use std::time::Duration;

use pallas_wire::time::{Instant, WindowedMinimum};

/// A burst that drains within this time is no standing queue.
const INTERVAL: Duration = Duration::from_millis(100);
/// The unloaded round trip is the shortest of the current and the previous period.
const BASE_PERIOD_SECONDS: u64 = 20;
/// It exceeds the shortest of two long periods by at most this much, so that a standing queue is not taken for distance.
const MAX_BASE_INCREASE: Duration = Duration::from_millis(50);
const LONG_PERIOD_SECONDS: u64 = 300;

#[derive(Debug, Default)]
pub struct QueueDelay {
    interval_start: Instant,
    interval_minimum: Option<Duration>,
    base: WindowedMinimum<BASE_PERIOD_SECONDS>,
    long_minimum: WindowedMinimum<LONG_PERIOD_SECONDS>,
    delay: Duration,
    /// The average wait of the last requests, which includes bursts.
    pub smoothed_delay: Duration,
}

impl QueueDelay {
    pub fn record_round_trip(&mut self, now: Instant, round_trip: Duration) {
        self.interval_minimum = Some(self.interval_minimum.unwrap_or(round_trip).min(round_trip));
        let base = self.base.record_sample(now, round_trip);
        let max_base = self.long_minimum.record_sample(now, round_trip) + MAX_BASE_INCREASE;
        self.smoothed_delay = (self.smoothed_delay * 15 + (round_trip - base).min(INTERVAL)) / 16;
        if let Some(minimum) = self.interval_minimum.take_if(|_| now - self.interval_start >= INTERVAL) {
            self.delay = minimum.saturating_sub(base.min(max_base));
            self.interval_start = now;
        }
    }

    /// Forgets the unloaded round trip, because other devices answer from now on.
    pub fn reset_base(&mut self) {
        self.base.clear_samples();
    }

    /// Returns the end of the last complete interval, and the least that a request waited in it.
    pub fn get_measurement(&self) -> (Instant, Duration) {
        (self.interval_start, self.delay)
    }
}
