//! How long this node takes to answer requests. Every packet tells the peer, which would otherwise learn of a slow
//! server only by retrying.

use std::time::Duration;

use parking_lot::Mutex;

/// The estimate settles where this many samples are below it for each one above.
const SAMPLES_PER_EXCESS: f64 = 40.0;
const STEP: f64 = 0.04;
const INITIAL_TIME: Duration = Duration::from_millis(150);
const MIN_TIME: Duration = Duration::from_millis(10);
const MAX_TIME: Duration = Duration::from_secs(1);

/// A high percentile over all connections of an endpoint.
#[derive(Debug, Default)]
pub struct ServiceTime(Mutex<Option<Duration>>);

impl ServiceTime {
    pub fn record_sample(&self, sample: Duration) {
        let mut estimate = self.0.lock();
        let estimate = estimate.get_or_insert(INITIAL_TIME);
        let step = if sample > *estimate { STEP } else { -STEP / SAMPLES_PER_EXCESS };
        *estimate = estimate.mul_f64(1.0 + step).clamp(MIN_TIME, MAX_TIME);
    }

    pub fn get_estimate_ms(&self) -> u16 {
        self.0.lock().unwrap_or(INITIAL_TIME).as_millis() as u16
    }
}
