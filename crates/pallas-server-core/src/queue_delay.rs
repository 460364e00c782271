//! Estimates the standing queue of the link from the round trips of requests.

use std::time::Duration;

use pallas_wire::time::Instant;

/// A burst that drains within this time is no standing queue.
const INTERVAL: Duration = Duration::from_millis(100);
/// The unloaded round trip is the shortest of the current and the previous period.
const BASE_PERIOD: Duration = Duration::from_secs(20);
/// It exceeds the shortest ever by at most this much, so that a queue which never drains is not taken for distance.
const MAX_BASE_INCREASE: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub struct QueueDelay {
    interval_start: Instant,
    interval_minimum: Option<Duration>,
    period_start: Instant,
    period_minimums: [Option<Duration>; 2],
    overall_minimum: Option<Duration>,
    delay: Duration,
    /// The average wait of the last requests, which includes bursts.
    pub smoothed_delay: Duration,
}

impl QueueDelay {
    pub fn record_round_trip(&mut self, now: Instant, round_trip: Duration) {
        if now - self.period_start >= BASE_PERIOD {
            (self.period_start, self.period_minimums) = (now, [None, self.period_minimums[0]]);
        }
        for minimum in [&mut self.interval_minimum, &mut self.period_minimums[0], &mut self.overall_minimum] {
            *minimum = Some(minimum.map_or(round_trip, |minimum| minimum.min(round_trip)));
        }
        let base = self.period_minimums.into_iter().flatten().fold(round_trip, Duration::min);
        self.smoothed_delay = (self.smoothed_delay * 15 + (round_trip - base).min(INTERVAL)) / 16;
        if let Some(minimum) = self.interval_minimum.take_if(|_| now - self.interval_start >= INTERVAL) {
            let max_base = self.overall_minimum.map(|overall| overall + MAX_BASE_INCREASE);
            self.delay =
                minimum - self.period_minimums.into_iter().chain([max_base]).flatten().fold(minimum, Duration::min);
            self.interval_start = now;
        }
    }

    /// Forgets the unloaded round trip, because other devices answer from now on.
    pub fn reset_base(&mut self) {
        self.period_minimums = [None; _];
    }

    /// Returns the end of the last complete interval, and the least that a request waited in it.
    pub fn get_measurement(&self) -> (Instant, Duration) {
        (self.interval_start, self.delay)
    }
}
