//! The limit on the airtime of the fragments that are in flight over the shared link.

use std::time::Duration;

use pallas_wire::airtime::ByteCost;
use pallas_wire::time::Instant;

use crate::queue_delay::QueueDelay;

/// All that background work may add to the latency of a write.
const BACKGROUND_AIRTIME: Duration = Duration::from_millis(20);
/// The limit on the foreground window, for links that are much faster than costs can express.
const MAX_BYTES: u64 = 16 << 20;
/// The foreground window holds the target latency's worth of link time. Below saturation, responses come sooner, so the rate and the window
/// grow. At saturation, the window keeps a queue in front of the link that covers the pauses of single senders.
const MAX_TARGET_LATENCY: Duration = Duration::from_millis(240);
const MIN_TARGET_LATENCY: Duration = Duration::from_millis(80);
/// The window shrinks while every request waits this long, which it does in two to four passes through the queue.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(70);
const TARGET_LATENCY_STEP: f64 = 1.1;
/// On a link with long round trips, the window holds this many of them instead.
const MIN_LATENCY_MULTIPLE: u32 = 4;
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// The weight of the old value in each update of the smoothed latency.
const LATENCY_SMOOTHING: u32 = 15;
/// One fragment at a time would let slow devices fill the link. Background work therefore waits, from the start of such
/// a transfer, for this multiple of the airtime that a fast device would not have needed.
const BACKGROUND_PAUSE_MULTIPLE: u32 = 3;

/// Whether a transfer competes with the site's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// No write is saved until the transfer ends, so it takes the whole link.
    Foreground,
    Background,
}

pub(super) struct TransferWindow {
    urgency: Urgency,
    /// The delivery rates of the last intervals, as multiples of the rate at the lowest cost.
    recent_speedups: [f64; 4],
    interval_start: Instant,
    interval_bytes: u64,
    min_latency: Option<Duration>,
    smoothed_latency: Duration,
    queue_delay: QueueDelay,
    target_latency: Duration,
    adapted_at: Instant,
    /// No transfer starts before this time.
    pub paused_until: Instant,
}

impl TransferWindow {
    pub fn new(now: Instant, urgency: Urgency) -> Self {
        Self {
            urgency,
            recent_speedups: [1.0; _],
            interval_start: now,
            interval_bytes: 0,
            min_latency: None,
            smoothed_latency: MAX_TARGET_LATENCY / 2,
            queue_delay: QueueDelay::default(),
            target_latency: MIN_TARGET_LATENCY,
            adapted_at: now,
            paused_until: now,
        }
    }

    pub fn start_transfer(&mut self, now: Instant, byte_count: u64, airtime: Duration) {
        if self.urgency == Urgency::Background {
            let excess_airtime = airtime.saturating_sub(2 * ByteCost::MIN.get_airtime(byte_count));
            self.paused_until = now + excess_airtime * BACKGROUND_PAUSE_MULTIPLE;
        }
    }

    pub fn record_delivery(&mut self, now: Instant, byte_count: u64, airtime: Duration, latency: Duration) {
        let round_trip = latency.saturating_sub(airtime);
        self.queue_delay.record_round_trip(now, round_trip);
        self.min_latency = Some(self.min_latency.map_or(round_trip, |min_latency| min_latency.min(round_trip)));
        // One response that comes after a long stall says little about the others.
        let sample = latency.min(4 * self.smoothed_latency.max(MAX_TARGET_LATENCY));
        self.smoothed_latency = (self.smoothed_latency * LATENCY_SMOOTHING + sample) / (LATENCY_SMOOTHING + 1);
        self.interval_bytes += byte_count;
        let elapsed = now - self.interval_start;
        if elapsed >= RATE_INTERVAL {
            self.recent_speedups.rotate_right(1);
            self.recent_speedups[0] = ByteCost::MIN.get_airtime(self.interval_bytes).div_duration_f64(elapsed);
            (self.interval_start, self.interval_bytes) = (now, 0);
        }
    }

    /// Keeps the link's queue short. An overflow would spoil the cost samples, and many contenders collide on Wi-Fi.
    pub fn adapt_target(&mut self, is_overloaded: bool) {
        let (measured_at, queue_delay) = self.queue_delay.get_measurement();
        if measured_at > self.adapted_at {
            let min_latency = self.min_latency.unwrap_or_default();
            let max_target = MAX_TARGET_LATENCY.max(min_latency * MIN_LATENCY_MULTIPLE);
            let factor = TARGET_LATENCY_STEP
                .powi(if is_overloaded || queue_delay > MAX_QUEUE_DELAY.max(min_latency * 3 / 2) { -1 } else { 1 });
            self.target_latency = self.target_latency.mul_f64(factor).clamp(MIN_TARGET_LATENCY, max_target);
            self.adapted_at = measured_at;
            tracing::trace!(?queue_delay, is_overloaded, limit = ?self.get_limit(), "adapted the window");
        }
    }

    /// Returns whether no transfer may start beside those in flight, which take `airtime`.
    pub fn is_full(&self, now: Instant, airtime: Duration) -> bool {
        now < self.paused_until || airtime >= self.get_limit()
    }

    pub fn get_limit(&self) -> Duration {
        if self.urgency == Urgency::Background {
            return BACKGROUND_AIRTIME;
        }
        let speedup = self.recent_speedups.into_iter().fold(1.0, f64::max);
        self.target_latency.mul_f64(speedup).min(ByteCost::MIN.get_airtime(MAX_BYTES))
    }

    pub fn smoothed_latency(&self) -> Duration {
        self.smoothed_latency
    }
}
