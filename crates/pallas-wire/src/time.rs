//! The time that drivers pass to the state machines.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Monotonic time since an arbitrary origin of one process. Safety never depends on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub Duration);

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0 + duration)
    }
}

/// Saturates at zero.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// The least sample of the current period and of the last earlier one that had any, so it follows a lasting increase.
#[derive(Clone, Copy, Debug, Default)]
pub struct WindowedMinimum<const PERIOD_SECONDS: u64> {
    period_start: Instant,
    minimums: [Option<Duration>; 2],
}

impl<const PERIOD_SECONDS: u64> WindowedMinimum<PERIOD_SECONDS> {
    /// Returns the minimum, which includes `sample`.
    pub fn record_sample(&mut self, now: Instant, sample: Duration) -> Duration {
        if (now - self.period_start).as_secs() >= PERIOD_SECONDS {
            (self.period_start, self.minimums) = (now, [None, self.minimums[0]]);
        }
        self.minimums[0] = Some(self.minimums[0].unwrap_or(sample).min(sample));
        self.get_minimum().unwrap_or(sample)
    }

    pub fn get_minimum(&self) -> Option<Duration> {
        self.minimums.into_iter().flatten().min()
    }

    pub fn clear_samples(&mut self) {
        self.minimums = [None; _];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minimum_follows_a_lasting_increase_after_two_periods() {
        let mut minimum = WindowedMinimum::<20>::default();
        let minimums_ms = [(0, 4), (1, 200), (20, 210), (39, 200), (40, 220), (41, 5)].map(|(seconds, sample_ms)| {
            minimum.record_sample(Instant(Duration::from_secs(seconds)), Duration::from_millis(sample_ms)).as_millis()
        });
        assert_eq!(minimums_ms, [4, 4, 4, 4, 200, 5]);
    }
}
