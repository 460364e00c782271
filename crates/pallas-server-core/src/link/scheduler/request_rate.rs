//! The rate of clients' requests, whose channel accesses no turn accounts for.

use std::time::Duration;

use pallas_wire::time::Instant;

const AVERAGING_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct RequestRate {
    per_second: f64,
    updated_at: Instant,
}

impl RequestRate {
    pub fn record_request(&mut self, now: Instant) {
        (self.per_second, self.updated_at) = (self.get_per_second(now) + 1.0 / AVERAGING_TIME.as_secs_f64(), now);
    }

    pub fn set_per_second(&mut self, now: Instant, per_second: f64) {
        (self.per_second, self.updated_at) = (per_second, now);
    }

    pub fn get_per_second(&self, now: Instant) -> f64 {
        self.per_second * (1.0 - (now - self.updated_at).div_duration_f64(AVERAGING_TIME)).max(0.0)
    }
}
