//! How long this node takes to answer requests. Every packet tells the peer, which would otherwise learn of a slow
//! server only by retrying.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

/// The estimate settles where this many samples are below it for each one above.
const SAMPLES_PER_EXCESS: f64 = 40.0;
const STEP: f64 = 0.04;
const INITIAL_TIME: Duration = Duration::from_millis(150);
const MIN_TIME: Duration = Duration::from_millis(10);
const MAX_TIME: Duration = Duration::from_secs(2);
/// On a congested link a late reply is usually queued, and retries would starve the access point that holds it.
const CONGESTION_MARGIN: Duration = Duration::from_millis(400);

/// A high percentile over all connections of an endpoint.
#[derive(Debug, Default)]
pub struct ServiceTime {
    estimate: Mutex<Option<Duration>>,
    pub is_congested: AtomicBool,
}

impl ServiceTime {
    pub fn record_sample(&self, sample: Duration) {
        let mut estimate = self.estimate.lock();
        let estimate = estimate.get_or_insert(INITIAL_TIME);
        let step = if sample > *estimate { STEP } else { -STEP / SAMPLES_PER_EXCESS };
        *estimate = estimate.mul_f64(1.0 + step).clamp(MIN_TIME, MAX_TIME);
    }

    pub fn get_estimate_ms(&self) -> u16 {
        let margin = CONGESTION_MARGIN * u32::from(self.is_congested.load(Relaxed));
        (self.estimate.lock().unwrap_or(INITIAL_TIME) + margin).as_millis() as u16
    }
}
