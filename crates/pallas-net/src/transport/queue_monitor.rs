//! Estimates how long the packets of all connections wait for the link, mostly in the access point.
//!
//! One connection cannot tell that wait from a loss, and the retries of hundreds would lengthen it until nothing arrives.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A delay counts only if this many connections in a row show it. A single one may be a phone in power save.
const SAMPLE_COUNT: usize = 3;

/// For each recent sample, when its queue would have drained, and its connection.
#[derive(Default)]
pub struct QueueMonitor(Mutex<[Option<(Instant, usize)>; SAMPLE_COUNT]>);

impl QueueMonitor {
    /// Records by how much a round trip has exceeded the shortest of its connection.
    pub fn record_delay(&self, now: Instant, connection_id: usize, delay: Duration) {
        let mut drain_times = self.0.lock();
        let previous_index = drain_times.iter().position(|sample| sample.is_some_and(|(_, id)| id == connection_id));
        drain_times[..=previous_index.unwrap_or(SAMPLE_COUNT - 1)].rotate_right(1);
        drain_times[0] = Some((now + delay, connection_id));
    }

    pub fn get_delay(&self, now: Instant) -> Duration {
        let drain_time = self.0.lock().into_iter().min().flatten();
        drain_time.map_or(Duration::ZERO, |(time, _)| time - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_the_least_of_the_last_samples_and_drains_with_time() {
        let (monitor, now, to_duration) = (QueueMonitor::default(), Instant::now(), Duration::from_millis);
        let delays_ms = [(1, 300), (2, 100), (2, 200), (3, 400), (4, 10)].map(|(connection_id, delay_ms)| {
            monitor.record_delay(now, connection_id, to_duration(delay_ms));
            monitor.get_delay(now + to_duration(50)).as_millis()
        });
        assert_eq!(delays_ms, [0, 0, 0, 150, 0]);
    }
}
