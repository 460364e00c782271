//! Sends a small message a second time if its acknowledgement is late, and drops the copy that arrives second.
//!
//! QUIC's retransmission timeout follows a smoothed round-trip time. A device that sends one message a second needs
//! a minute to forget one period of congestion, and meanwhile each lost packet costs it hundreds of milliseconds.
//! journal/write-path.md has the measurements.

use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pallas_wire::airtime::LinkAdvice;
use parking_lot::Mutex;

/// Adds to the time after which the loss of a message's last packet is noticed.
pub(super) const MAX_ACK_DELAY: Duration = Duration::from_millis(25);

/// The loss of a packet from a longer message is usually exposed by the packets after it.
pub const MAX_HEDGED_BYTES: usize = 4096;

/// What is sent for a late message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hedge {
    pub sends_copy: bool,
    /// A burst of loss often takes the copy too. Tiny probes follow it, and the first that arrives exposes the loss.
    pub probe_count: usize,
    pub probe_interval: Duration,
}

const FAST_LINK_HEDGE: Hedge = Hedge { sends_copy: true, probe_count: 8, probe_interval: Duration::from_millis(12) };
/// A slow station's copies would take too much of the shared link.
const SLOW_LINK_HEDGE: Hedge = Hedge { sends_copy: false, probe_count: 2, probe_interval: Duration::from_millis(120) };

/// Covers the usual variation of the link's queue.
const DELAY_MARGIN: Duration = Duration::from_millis(20);
/// A station in power save receives only after a beacon, every 102 ms. A longer wait is congestion, which passes.
const MAX_USUAL_WAIT: Duration = Duration::from_millis(110);
const LATENCY_SAMPLE_COUNT: usize = 7;

/// A further late message in a row suggests congestion, which copies would make worse.
const MAX_CONSECUTIVE_HEDGES: usize = 2;

/// Decides when the messages of one connection are hedged.
#[derive(Default)]
pub struct HedgePolicy {
    /// How long the last small messages took to be acknowledged, newest first.
    latencies: Mutex<VecDeque<Duration>>,
    /// Only an acknowledgement that arrives in time refills it.
    hedge_budget: AtomicUsize,
    advice: Mutex<LinkAdvice>,
}

impl HedgePolicy {
    pub fn apply_advice(&self, advice: LinkAdvice) {
        *self.advice.lock() = advice;
    }

    pub fn record_acknowledgement(&self, latency: Duration, hedge_delay: Duration) {
        if latency < hedge_delay {
            self.hedge_budget.store(MAX_CONSECUTIVE_HEDGES, Relaxed);
        }
        let mut latencies = self.latencies.lock();
        latencies.truncate(LATENCY_SAMPLE_COUNT - 1);
        latencies.push_front(latency);
    }

    /// Allows twice the median wait beyond `min_round_trip`: the wait for a beacon is uniform, and losses do not move
    /// a median.
    pub fn get_delay(&self, min_round_trip: Duration) -> Duration {
        let mut latencies = Vec::from(self.latencies.lock().clone());
        latencies.sort_unstable();
        let median = latencies.get(latencies.len().saturating_sub(1) / 2);
        let usual_wait = median.map_or(Duration::ZERO, |median| 2 * median.saturating_sub(min_round_trip));
        let usual_wait = usual_wait.saturating_sub(2 * MAX_ACK_DELAY).min(MAX_USUAL_WAIT);
        min_round_trip + MAX_ACK_DELAY + usual_wait + DELAY_MARGIN
    }

    /// Records a late acknowledgement, and returns how its message is hedged, if at all.
    pub fn record_late_message(&self) -> Option<Hedge> {
        let budget = self.hedge_budget.fetch_update(Relaxed, Relaxed, |budget| budget.checked_sub(1)).ok()?;
        let advice = *self.advice.lock();
        // On a congested Wi-Fi cell, even tiny packets are expensive.
        let allows_probes = advice.is_measured && budget == MAX_CONSECUTIVE_HEDGES;
        let hedge = if advice.slow_cost.is_some() { SLOW_LINK_HEDGE } else { FAST_LINK_HEDGE };
        Some(if allows_probes { hedge } else { Hedge { probe_count: 0, ..hedge } })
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
        let (policy, delay) = (HedgePolicy::default(), Duration::from_millis(60));
        let is_hedged = |milliseconds| {
            let latency = Duration::from_millis(milliseconds);
            let is_hedged = latency > delay && policy.record_late_message().is_some();
            policy.record_acknowledgement(latency, delay);
            is_hedged
        };
        assert_eq!([30, 200, 200, 200, 30, 200].map(is_hedged), [false, true, true, false, false, true]);
    }

    #[test]
    fn delay_covers_power_save_and_ignores_losses() {
        let (policy, round_trip) = (HedgePolicy::default(), Duration::from_millis(10));
        let get_allowed_wait_ms = |waits_ms: [u64; LATENCY_SAMPLE_COUNT]| {
            for wait_ms in waits_ms {
                policy
                    .record_acknowledgement(round_trip + MAX_ACK_DELAY + Duration::from_millis(wait_ms), Duration::MAX);
            }
            (policy.get_delay(round_trip) - round_trip - MAX_ACK_DELAY).as_millis()
        };
        assert!(get_allowed_wait_ms([90, 10, 50, 70, 30, 100, 20]) > 102);
        assert!(get_allowed_wait_ms([0, 400, 2, 1, 250, 0, 3]) < 30);
    }
}
