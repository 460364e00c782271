//! How much of the link's time background turns may take.

use std::time::Duration;

use pallas_wire::time::Instant;

/// Background turns start this multiple of their airtime apart.
const BACKGROUND_PERIOD_MULTIPLE: u32 = 4;
/// The multiple grows by one with each of this many requests a second, up to the second value.
const REQUESTS_PER_PERIOD_STEP: f64 = 50.0;
const MAX_BACKGROUND_PERIOD_MULTIPLE: u32 = 14;
/// A seal whose placement takes longer may be falling behind the writes, so it gets the second value as its multiple.
const MAX_SEAL_DURATION: Duration = Duration::from_secs(8);
const OVERDUE_PERIOD_MULTIPLE: u32 = 2;
/// From this queue on, the link has no time to spare for an overdue seal.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(40);
const SIGNAL_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct BackgroundShare {
    overdue_until: Instant,
    congested_until: Instant,
}

impl BackgroundShare {
    /// Records that a seal whose placement began at `start_time` has a fragment to send.
    pub fn record_waiting_seal(&mut self, now: Instant, start_time: Instant) {
        if now - start_time > MAX_SEAL_DURATION {
            self.overdue_until = now + SIGNAL_LIFETIME;
        }
    }

    pub(super) fn record_queue_delay(&mut self, now: Instant, delay: Duration) {
        if delay > MAX_QUEUE_DELAY {
            self.congested_until = now + SIGNAL_LIFETIME;
        }
    }

    pub(super) fn get_period_multiple(&self, now: Instant, requests_per_second: f64) -> u32 {
        if (self.congested_until..self.overdue_until).contains(&now) {
            return OVERDUE_PERIOD_MULTIPLE;
        }
        let step_count = (requests_per_second / REQUESTS_PER_PERIOD_STEP) as u32;
        MAX_BACKGROUND_PERIOD_MULTIPLE.min(BACKGROUND_PERIOD_MULTIPLE + step_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overdue_seal_gets_half_of_the_link_unless_that_has_a_queue() {
        let mut share = BackgroundShare::default();
        let multiples = [(1, 0), (10, 0), (11, 100), (13, 0)].map(|(seconds, delay_ms)| {
            let now = Instant(Duration::from_secs(seconds));
            share.record_waiting_seal(now, Instant::default());
            share.record_queue_delay(now, Duration::from_millis(delay_ms));
            share.get_period_multiple(now, 170.0)
        });
        assert_eq!(multiples, [7, 2, 7, 2]);
        assert_eq!(share.get_period_multiple(Instant(Duration::from_secs(15)), 170.0), 7);
    }
}
