//! Sends a small message a second time if its acknowledgement is late, and drops the copy that arrives second.
//!
//! QUIC's retransmission timeout follows a smoothed round-trip time. A device that sends one message a second needs
//! a minute to forget one period of congestion, and meanwhile each lost packet costs it hundreds of milliseconds.
//! journal/write-path.md has the measurements.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The loss of a packet from a longer message is usually exposed by the packets after it.
pub const MAX_HEDGED_BYTES: usize = 4096;

/// Covers a round trip over Wi-Fi and the delay of its acknowledgement.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(70);

/// Two late acknowledgements within this time suggest congestion, which copies would make worse.
const CONGESTION_PERIOD: Duration = Duration::from_secs(1);

pub fn get_hedge_delay(min_round_trip: Duration) -> Duration {
    MIN_HEDGE_DELAY.max(2 * min_round_trip)
}

#[derive(Default)]
pub struct HedgeLimiter {
    last_late_time: Mutex<Option<Instant>>,
}

impl HedgeLimiter {
    /// Records a late acknowledgement, and returns whether its message may be sent again.
    pub fn record_late_message(&self, now: Instant) -> bool {
        self.last_late_time.lock().replace(now).is_none_or(|previous| now - previous >= CONGESTION_PERIOD)
    }
}

/// The indexes of the streams whose messages were delivered.
#[derive(Default)]
pub struct DuplicateFilter {
    /// The indexes below `end_index` that are outstanding. The limit on concurrent streams bounds their number.
    missing_indexes: BTreeSet<u64>,
    end_index: u64,
}

impl DuplicateFilter {
    /// Returns whether stream `index` is the first to deliver the message that stream `original_index` carried first.
    pub fn record_message(&mut self, index: u64, original_index: u64) -> bool {
        self.missing_indexes.extend(self.end_index..=index);
        self.end_index = self.end_index.max(index + 1);
        let is_first = self.missing_indexes.remove(&original_index);
        self.missing_indexes.remove(&index);
        is_first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_message_is_delivered_once_whichever_copy_arrives_first() {
        let mut filter = DuplicateFilter::default();
        let arrivals = [(2, 0), (1, 1), (0, 0), (4, 4), (3, 1)];
        assert_eq!(
            arrivals.map(|(index, original)| filter.record_message(index, original)),
            [true, true, false, true, false]
        );
        assert!(filter.missing_indexes.is_empty());
    }

    #[test]
    fn congestion_stops_hedging_until_it_ends() {
        let (limiter, start) = (HedgeLimiter::default(), Instant::now());
        let is_hedged = |milliseconds| limiter.record_late_message(start + Duration::from_millis(milliseconds));
        assert_eq!([0, 600, 1200, 1800, 3000].map(is_hedged), [true, false, false, false, true]);
    }
}
