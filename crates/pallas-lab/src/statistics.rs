//! Distributions of durations.

use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};

const SIGNIFICANT_DIGITS: u8 = 3;

/// A distribution of durations, of which some may be infinite.
#[derive(Clone, Debug)]
pub struct Histogram {
    microseconds: hdrhistogram::Histogram<u64>,
    /// The number of requests that have not finished.
    pub infinite_count: u64,
}

/// Milliseconds. A value is `None` if it is infinite or there is no sample.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Percentiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
    pub count: u64,
    pub unfinished: u64,
}

impl Default for Histogram {
    fn default() -> Self {
        let microseconds = hdrhistogram::Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is at most 5 digits");
        Self { microseconds, infinite_count: 0 }
    }
}

impl Histogram {
    pub fn record_duration(&mut self, duration: Duration) {
        self.microseconds += duration.as_micros() as u64;
    }

    pub fn add_histogram(&mut self, other: &Self) {
        self.microseconds += &other.microseconds;
        self.infinite_count += other.infinite_count;
    }

    pub fn compute_percentiles(&self) -> Percentiles {
        let finite_count = self.microseconds.len();
        let count = finite_count + self.infinite_count;
        let compute_quantile = |quantile: f64| {
            let finite_quantile = quantile * count as f64 / finite_count as f64;
            (finite_quantile <= 1.0).then(|| self.microseconds.value_at_quantile(finite_quantile) as f64 / 1e3)
        };
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(compute_quantile);
        Percentiles { p50, p99, max, count, unfinished: self.infinite_count }
    }
}

/// Draws from the exponential distribution.
pub fn draw_exponential(mean: Duration, rng: &mut impl Rng) -> Duration {
    mean.mul_f64((1.0 - rng.random::<f64>()).ln().abs())
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LoadCounters {
    pub scheduled_writes: u64,
    pub sent_writes: u64,
    pub saved_writes: u64,
    pub answered_reads: u64,
    /// Writes that were refused, got no response, or vanished with their device's store.
    pub failed_writes: u64,
    /// Requests that the lab dropped because its queues were full. They count as unfinished.
    pub dropped_requests: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfinished_requests_count_as_infinite() {
        let mut histogram = Histogram::default();
        assert_eq!(histogram.compute_percentiles().p50, None);
        (1..=80).for_each(|microseconds| histogram.record_duration(Duration::from_micros(microseconds)));
        histogram.infinite_count = 20;
        let percentiles = histogram.compute_percentiles();
        assert_eq!((percentiles.p50, percentiles.p99, percentiles.count), (Some(0.05), None, 100));
    }
}
