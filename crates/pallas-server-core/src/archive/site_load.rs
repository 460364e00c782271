//! A standby's estimate of the requests that share the link with its prefetch. It sees none of them, only the seals.

use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::time::Instant;

/// A site is assumed to be at its peak load until a seal shows otherwise, or the lack of one.
const PEAK_REQUESTS_PER_SECOND: f64 = 600.0;
/// Reads leave no trace in the log. A site is assumed to have one for each write.
const REQUESTS_PER_WRITE: f64 = 2.0;

#[derive(Default)]
pub(super) struct SiteLoad {
    /// The newest sealed position, and when the standby learned it.
    last_seal: Option<(WritePosition, Instant)>,
    requests_per_second: f64,
}

impl SiteLoad {
    /// Returns the requests a second on a site that has sealed up to `sealed`, and seals every `seal_interval`.
    pub fn estimate_request_rate(&mut self, now: Instant, sealed: WritePosition, seal_interval: Duration) -> f64 {
        match self.last_seal {
            Some((position, time)) if position == sealed => {
                return if now - time < seal_interval * 3 / 2 { self.requests_per_second } else { 0.0 };
            }
            Some((position, time)) => {
                let duration = (now - time).min(seal_interval).max(Duration::from_secs(1));
                self.requests_per_second =
                    REQUESTS_PER_WRITE * sealed.0.saturating_sub(position.0) as f64 / duration.as_secs_f64();
            }
            None => self.requests_per_second = PEAK_REQUESTS_PER_SECOND,
        }
        self.last_seal = Some((sealed, now));
        self.requests_per_second
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_starts_at_the_peak_and_follows_the_seals() {
        let mut load = SiteLoad::default();
        let rates = [(0, 100), (59, 100), (60, 700), (140, 700), (150, 700), (900, 6_700)].map(|(seconds, sealed)| {
            load.estimate_request_rate(
                Instant(Duration::from_secs(seconds)),
                WritePosition(sealed),
                Duration::from_secs(60),
            )
        });
        assert_eq!(rates, [600.0, 600.0, 20.0, 20.0, 0.0, 200.0]);
    }
}
