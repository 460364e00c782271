//! The limit on the bytes of fragments that are in flight over the shared link.

use std::time::Duration;

use pallas_wire::time::Instant;

/// About 20 ms of a 50 Mbit/s link, which is all that background work may add to the latency of a write.
const BACKGROUND_BYTES: u64 = 128 << 10;
const MIN_BYTES: u64 = 128 << 10;
const MAX_BYTES: u64 = 16 << 20;
/// The assumed rate before any measurement, in bytes per second.
const INITIAL_RATE: u64 = 5_000_000;
/// The foreground window holds this much link time. Below saturation, responses come sooner, so the rate and the window
/// grow. At saturation, the window keeps a queue in front of the link that covers the pauses of single senders.
const TARGET_LATENCY: Duration = Duration::from_millis(200);
/// On a link with long round trips, the window holds this many of them instead.
const MIN_LATENCY_MULTIPLE: u32 = 4;
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// The weight of the old value in each update of the smoothed latency.
const LATENCY_SMOOTHING: u32 = 15;

/// Whether a transfer competes with the site's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// No write is saved until the transfer ends, so it takes the whole link.
    Foreground,
    Background,
}

pub(super) struct TransferWindow {
    urgency: Urgency,
    /// The delivery rates of the last intervals, in bytes per second.
    recent_rates: [u64; 4],
    interval_start: Instant,
    interval_bytes: u64,
    min_latency: Option<Duration>,
    smoothed_latency: Duration,
}

impl TransferWindow {
    pub fn new(now: Instant, urgency: Urgency) -> Self {
        Self {
            urgency,
            recent_rates: [INITIAL_RATE; _],
            interval_start: now,
            interval_bytes: 0,
            min_latency: None,
            smoothed_latency: TARGET_LATENCY / 2,
        }
    }

    pub fn record_delivery(&mut self, now: Instant, bytes: u64, latency: Duration) {
        self.min_latency = Some(self.min_latency.map_or(latency, |min_latency| min_latency.min(latency)));
        // One response that comes after a long stall says little about the others.
        let sample = latency.min(4 * self.smoothed_latency.max(TARGET_LATENCY));
        self.smoothed_latency = (self.smoothed_latency * LATENCY_SMOOTHING + sample) / (LATENCY_SMOOTHING + 1);
        self.interval_bytes += bytes;
        let elapsed = now - self.interval_start;
        if elapsed >= RATE_INTERVAL {
            self.recent_rates.rotate_right(1);
            self.recent_rates[0] = (self.interval_bytes as f64 / elapsed.as_secs_f64()) as u64;
            (self.interval_start, self.interval_bytes) = (now, 0);
        }
    }

    pub fn get_limit_bytes(&self) -> u64 {
        if self.urgency == Urgency::Background {
            return BACKGROUND_BYTES;
        }
        let rate = self.recent_rates.into_iter().max().unwrap_or(0);
        let latency = TARGET_LATENCY.max(self.min_latency.unwrap_or_default() * MIN_LATENCY_MULTIPLE);
        ((rate as f64 * latency.as_secs_f64()) as u64).clamp(MIN_BYTES, MAX_BYTES)
    }

    pub fn smoothed_latency(&self) -> Duration {
        self.smoothed_latency
    }
}
