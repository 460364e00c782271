//! When a channel repeats its segments.
//!
//! A device may send one message a second, so a smoothed estimate would lag a minute behind the link. Only the last
//! sample counts here.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Covers the usual variation of the link's queue.
const MARGIN: Duration = Duration::from_millis(10);
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(100);
const BACKOFF_FACTOR: f64 = 2.5;
/// Among hidden stations a retry has no probes, so it takes several to outlast a burst of loss. The pace limits them.
const HIDDEN_BACKOFF_FACTOR: f64 = 1.7;
/// The least interval that the backoff multiplies. A cell that starts to collapse yields no sample of its round trip.
const MIN_BASE_INTERVAL: Duration = Duration::from_millis(40);
const MIN_HIDDEN_BASE_INTERVAL: Duration = Duration::from_millis(100);
/// With a shorter round trip, a timeout is more likely a loss than a queue.
const MAX_UNCONGESTED_ROUND_TRIP: Duration = Duration::from_millis(180);
/// After this long without a packet, the congestion that the peer last announced has probably ended.
const ALLOWANCE_LIFETIME: Duration = Duration::from_secs(5);
const MAX_OUTDATED_ALLOWANCE: Duration = Duration::from_millis(80);
const PROBE_COUNT: usize = 3;
const MAX_RETRIES_WITH_PROBES: u32 = 3;
const MAX_INTERVAL: Duration = Duration::from_secs(3);
const MIN_HIDDEN_MAX_INTERVAL: Duration = Duration::from_millis(600);
const MAX_URGENT_INTERVAL: Duration = Duration::from_millis(300);
/// At the longest pace of a large site this gives [`MAX_INTERVAL`], which an overload needs.
const HIDDEN_PACE_MULTIPLE: f64 = 1.8;
/// An older timestamp is not echoed, because a suspended phone's clock may have stopped meanwhile.
const MAX_ECHO_AGE: Duration = Duration::from_secs(2);

/// Measures the round trip without the time for which the peer held a packet. Both fields are wrapping milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timestamps {
    pub sent_ms: [u8; 2],
    /// The `sent_ms` of the last received packet, plus the time since its arrival.
    echoed_ms: Option<[u8; 2]>,
}

#[derive(Default)]
pub struct RetryTimer {
    origin: Option<Instant>,
    round_trip: Duration,
    has_new_sample: bool,
    /// What the other connections of the endpoint show of the link.
    pub queue_delay: Duration,
    /// The peer's last timestamp, and its arrival.
    peer_timestamp: Option<(u16, Instant)>,
    /// Among hidden stations, the pace of requests.
    pub hidden_pace: Option<Duration>,
    /// Whether the rounds of a site in frames wait for this channel. So few channels cannot sustain a collapse.
    pub is_urgent: bool,
    retry_count: u32,
    last_retry_at: Option<Instant>,
}

impl RetryTimer {
    pub fn new(round_trip: Duration) -> Self {
        // Devices connect in crowds, so the first message expects a queue.
        Self { round_trip: round_trip.max(INITIAL_ROUND_TRIP), ..Self::default() }
    }

    pub fn get_clock_ms(&mut self, now: Instant) -> u16 {
        (now - *self.origin.get_or_insert(now)).as_millis() as u16
    }

    /// Returns what [`Self::get_clock_ms`] omits, in 256ths of a millisecond.
    pub fn get_clock_fraction(&mut self, now: Instant) -> u8 {
        ((now - *self.origin.get_or_insert(now)).subsec_micros() % 1_000 * 256 / 1_000) as u8
    }

    pub fn create_timestamps(&mut self, now: Instant) -> Timestamps {
        let recent = self.peer_timestamp.filter(|&(_, arrival)| now - arrival < MAX_ECHO_AGE);
        let echoed_ms = recent.map(|(sent_ms, arrival)| sent_ms.wrapping_add((now - arrival).as_millis() as u16));
        Timestamps { sent_ms: self.get_clock_ms(now).to_le_bytes(), echoed_ms: echoed_ms.map(u16::to_le_bytes) }
    }

    pub fn record_timestamps(&mut self, now: Instant, timestamps: Timestamps) {
        self.peer_timestamp = Some((u16::from_le_bytes(timestamps.sent_ms), now));
        if let Some(echoed_ms) = timestamps.echoed_ms {
            let round_trip_ms = self.get_clock_ms(now).wrapping_sub(u16::from_le_bytes(echoed_ms)).cast_signed();
            self.has_new_sample = true;
            self.round_trip = Duration::from_millis(round_trip_ms.unsigned_abs().into()).min(MAX_INTERVAL);
        }
    }

    /// Returns each measured round trip once.
    pub fn take_sample(&mut self) -> Option<Duration> {
        std::mem::take(&mut self.has_new_sample).then_some(self.round_trip)
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// Returns the timeout of a message that the peer may hold for `allowance`.
    pub fn get_first_timeout(&self, now: Instant, allowance: Duration) -> Duration {
        let is_outdated = self.peer_timestamp.is_some_and(|(_, arrival)| now - arrival >= ALLOWANCE_LIFETIME);
        self.estimate_max_round_trip() + if is_outdated { allowance.min(MAX_OUTDATED_ALLOWANCE) } else { allowance }
    }

    fn is_congested(&self) -> bool {
        self.round_trip > MAX_UNCONGESTED_ROUND_TRIP
    }

    fn estimate_max_round_trip(&self) -> Duration {
        self.round_trip + if self.is_congested() { self.round_trip } else { MARGIN }
    }

    pub fn record_retry(&mut self, now: Instant) {
        self.retry_count += 1;
        self.last_retry_at = Some(now);
    }

    /// Records that the last retry has waited at the gate for `delay`.
    pub fn delay_retry(&mut self, delay: Duration) {
        self.last_retry_at = self.last_retry_at.map(|time| if self.retry_count > 0 { time + delay } else { time });
    }

    pub fn record_progress(&mut self) {
        self.retry_count = 0;
    }

    /// The number of retries since the last progress.
    pub fn retry_count(&self) -> u32 {
        self.retry_count
    }

    /// Returns how many packets without a segment accompany the current retry. They share its channel access, and any one
    /// that survives a burst of loss shows the peer what is missing.
    pub fn count_probes(&self) -> usize {
        if self.is_congested() || self.retry_count > MAX_RETRIES_WITH_PROBES { 0 } else { PROBE_COUNT }
    }

    /// Returns the longest time between two retries. Among hidden stations each is one packet, so a burst of loss takes
    /// as many retries as it has packets, and only a long pace keeps them far apart.
    pub fn get_max_interval(&self) -> Duration {
        if self.is_urgent {
            return MAX_URGENT_INTERVAL;
        }
        self.hidden_pace.map_or(MAX_INTERVAL, |pace| {
            pace.mul_f64(HIDDEN_PACE_MULTIPLE).clamp(MIN_HIDDEN_MAX_INTERVAL, MAX_INTERVAL)
        })
    }

    /// Returns the earliest time from `deadline` on at which a retry is allowed.
    pub fn apply_backoff(&self, deadline: Instant) -> Instant {
        let (factor, min_interval) = match self.hidden_pace {
            Some(pace) => (HIDDEN_BACKOFF_FACTOR, MIN_HIDDEN_BASE_INTERVAL.max(pace / 2)),
            None => (BACKOFF_FACTOR, MIN_BASE_INTERVAL),
        };
        let factor = factor.powi(self.retry_count.min(16) as i32);
        let interval =
            (self.estimate_max_round_trip() + MARGIN).max(min_interval).mul_f64(factor).min(self.get_max_interval());
        self.last_retry_at.map_or(deadline, |retry_at| deadline.max(retry_at + interval)) + 2 * self.queue_delay
    }
}
