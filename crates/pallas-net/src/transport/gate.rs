//! The transmit gate of a device. Every datagram to a connected server passes it, whichever protocol it belongs to.
//!
//! Stations that cannot hear each other destroy each other's packets, and a radio repeats an aggregate frame for half a
//! second. So the server tells each device when to send: its burst at the start of its turn, and anything else in the
//! *window* of a frame, or one packet at a time.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::burst::BurstConditions;

/// A packet of the server that does not defer its reply opens the gate for this long, which covers an fsync.
const REPLY_PERIOD: Duration = Duration::from_millis(300);
/// Requests of this size fill a packet after compression.
const FULL_REQUEST_BYTES: usize = 4_000;
/// By how much a packet may miss its slot, and the end of its window.
const SLOT_TOLERANCE: Duration = Duration::from_millis(5);
const TIMER_TOLERANCE: Duration = Duration::from_millis(2);
/// A cell can start to collapse within this time after an advice.
const ADVICE_LIFETIME: Duration = Duration::from_secs(3);
/// A radio gives up a single packet within about this time, so the next one forms no aggregate with it.
const CAUTIOUS_SPACING: Duration = Duration::from_millis(12);
/// From this many unanswered retries on, packets have the second spacing.
const MIN_BACKOFF_RETRY_COUNT: u32 = 3;
const BACKOFF_SPACING: Duration = Duration::from_millis(400);
/// Bounds what a server can impose.
const MAX_DELAY: Duration = Duration::from_secs(1);

/// A time on the wrapping clock of the device's timestamps, in milliseconds.
pub type DeviceTime = [u8; 2];

/// Follows each packet of a server's exchange, from release 0.5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GateAdvice {
    /// The mean time between two packets. With 0, they may leave together.
    pub spacing_ms: u8,
    /// The mean time between two requests.
    pub pace_ms: u16,
    /// Whether the retries of all devices at once could make the cell collapse.
    pub is_crowded: bool,
    pub turn: Option<TurnAdvice>,
    pub frame: Option<FrameAdvice>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TurnAdvice {
    pub start: DeviceTime,
    /// The time from the sending of this advice to the start. It bounds the effect of a wrong clock.
    pub max_delay_ms: u16,
    pub conditions: BurstConditions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameAdvice {
    pub window_start: DeviceTime,
    pub window_ms: u8,
    pub period_ms: u16,
    pub reply: ReplyRule,
}

/// When the reply to a packet leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplyRule {
    AtOnce,
    InWindow,
    /// In a slot that extends a short window.
    At(DeviceTime),
}

#[derive(Clone, Copy, Debug)]
struct Windows {
    /// The start of a window that is not in the future.
    origin: Instant,
    duration: Duration,
    period: Duration,
}

#[derive(Debug)]
pub struct Gate {
    spacing: Duration,
    pace: Duration,
    /// From when the advice is too old to show that a crowded cell still has no hidden stations.
    caution_start: Option<Instant>,
    /// The unanswered retries of the exchange.
    pub retry_count: u32,
    /// When the last request left, and the share of the pace that follows it.
    last_request: (Instant, f64),
    windows: Option<Windows>,
    /// Where the next packet leaves within a window, from 0 to 1.
    window_fraction: f64,
    turn_start: Instant,
    /// When packets may leave outside a window.
    reply_period: Range<Instant>,
    next_send_time: Instant,
}

impl Gate {
    pub fn new(now: Instant) -> Self {
        Self {
            spacing: Duration::ZERO,
            pace: Duration::ZERO,
            caution_start: None,
            retry_count: 0,
            last_request: (now, 0.0),
            windows: None,
            window_fraction: rand::random(),
            turn_start: now,
            reply_period: now..now,
            next_send_time: now,
        }
    }

    /// `clock_ms` is the time of the device's timestamps at `now`.
    pub fn apply_advice(&mut self, now: Instant, clock_ms: u16, advice: GateAdvice) {
        let get_delay_ms = |time| i64::from(u16::from_le_bytes(time).wrapping_sub(clock_ms).cast_signed());
        self.spacing = Duration::from_millis(advice.spacing_ms.into());
        self.next_send_time = self.next_send_time.min(now + self.spacing);
        self.pace = Duration::from_millis(advice.pace_ms.into());
        self.caution_start = advice.is_crowded.then_some(now + ADVICE_LIFETIME);
        if let Some(turn) = advice.turn {
            let delay_ms = get_delay_ms(turn.start).clamp(0, turn.max_delay_ms.into());
            self.turn_start = now + MAX_DELAY.min(Duration::from_millis(delay_ms as u64));
        }
        self.windows = advice.frame.and_then(|frame| {
            let period_ms = i64::from(frame.period_ms).min(MAX_DELAY.as_millis() as i64);
            let age_ms = (-get_delay_ms(frame.window_start)).checked_rem_euclid(period_ms)?;
            Some(Windows {
                origin: now.checked_sub(Duration::from_millis(age_ms as u64))?,
                duration: Duration::from_millis(frame.window_ms.into()),
                period: Duration::from_millis(period_ms as u64),
            })
        });
        self.reply_period = match advice.frame.map_or(ReplyRule::AtOnce, |frame| frame.reply) {
            ReplyRule::AtOnce => now..now + REPLY_PERIOD,
            ReplyRule::InWindow => now..now,
            ReplyRule::At(time) => {
                let start = now + MAX_DELAY.min(Duration::from_millis(get_delay_ms(time).max(0) as u64));
                start..start + SLOT_TOLERANCE
            }
        };
    }

    /// Returns whether packets may have to wait, so that each one counts.
    pub fn is_restrictive(&self, now: Instant) -> bool {
        !self.get_spacing(now).is_zero()
            || self.turn_start > now
            || (self.windows.is_some() && !self.reply_period.contains(&now))
    }

    /// The server cannot reach a device during a collapse, so one whose retries are unanswered backs off by itself.
    fn get_spacing(&self, now: Instant) -> Duration {
        match self.caution_start {
            Some(_) if self.retry_count >= MIN_BACKOFF_RETRY_COUNT => BACKOFF_SPACING,
            Some(time) if time <= now && self.retry_count > 0 => self.spacing.max(CAUTIOUS_SPACING),
            _ => self.spacing,
        }
    }

    /// Returns whether the server has set a spacing, and has just granted a turn.
    pub fn has_spaced_turn(&self, now: Instant) -> bool {
        !self.spacing.is_zero() && now < self.turn_start + MAX_DELAY
    }

    pub fn get_turn_start(&self) -> Instant {
        self.turn_start
    }

    /// Returns the earliest time from `time` on at which a packet that belongs to no burst may leave.
    pub fn get_send_time(&self, time: Instant) -> Instant {
        let time = time.max(self.next_send_time).max(self.turn_start).max(self.reply_period.start);
        let Some(windows) = self.windows.filter(|_| time >= self.reply_period.end) else { return time };
        let start = windows.origin + windows.period * (time - windows.origin).div_duration_f64(windows.period) as u32;
        if time <= start + windows.duration + TIMER_TOLERANCE {
            time
        } else {
            start + windows.period + windows.duration.mul_f64(self.window_fraction)
        }
    }

    /// Returns when requests of `byte_count` bytes may leave. Many would gain nothing from waiting for more.
    pub fn get_request_time(&self, byte_count: usize) -> Instant {
        let (time, share) = self.last_request;
        time + self.pace.mul_f64(if byte_count >= FULL_REQUEST_BYTES { share / 4.0 } else { share })
    }

    pub fn record_request(&mut self, now: Instant) {
        self.last_request = (now, rand::random_range(0.5..1.5));
    }

    pub fn record_send(&mut self, now: Instant) {
        self.next_send_time = now + self.get_spacing(now).mul_f64(rand::random_range(0.75..1.25));
        self.window_fraction = rand::random();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLOCK_MS: u16 = u16::MAX - 10;

    fn to_device_time(delay_ms: u16) -> DeviceTime {
        CLOCK_MS.wrapping_add(delay_ms).to_le_bytes()
    }

    fn create_gate(advice: GateAdvice) -> (Gate, Instant) {
        let now = Instant::now() + MAX_DELAY;
        let mut gate = Gate::new(now);
        gate.apply_advice(now, CLOCK_MS, advice);
        (gate, now)
    }

    fn get_send_time_ms(gate: &Gate, now: Instant, delay_ms: u64) -> u128 {
        (gate.get_send_time(now + Duration::from_millis(delay_ms)) - now).as_millis()
    }

    #[test]
    fn only_an_undeferred_reply_leaves_outside_a_window() {
        let frame =
            FrameAdvice { window_start: to_device_time(100), window_ms: 20, period_ms: 500, reply: ReplyRule::AtOnce };
        let (gate, now) = create_gate(GateAdvice { frame: Some(frame), ..GateAdvice::default() });
        assert_eq!([0, 610].map(|delay_ms| get_send_time_ms(&gate, now, delay_ms)), [0, 610]);
        assert!((600..620).contains(&get_send_time_ms(&gate, now, 400)));

        let frame = Some(FrameAdvice { reply: ReplyRule::InWindow, ..frame });
        let (gate, now) = create_gate(GateAdvice { frame, ..GateAdvice::default() });
        assert!((100..120).contains(&get_send_time_ms(&gate, now, 0)));

        let frame = frame.map(|frame| FrameAdvice { reply: ReplyRule::At(to_device_time(140)), ..frame });
        let (gate, now) = create_gate(GateAdvice { frame, ..GateAdvice::default() });
        assert_eq!(get_send_time_ms(&gate, now, 0), 140);
    }

    #[test]
    fn a_wrong_clock_delays_a_turn_by_no_more_than_its_bound() {
        let send_times_ms = [40, 20_000, 50_000].map(|delay_ms| {
            let turn = TurnAdvice { start: to_device_time(delay_ms), max_delay_ms: 70, conditions: Default::default() };
            let (gate, now) = create_gate(GateAdvice { turn: Some(turn), ..GateAdvice::default() });
            get_send_time_ms(&gate, now, 0)
        });
        assert_eq!(send_times_ms, [40, 70, 0]);
    }

    #[test]
    fn a_device_of_a_crowded_site_backs_off_until_the_server_answers() {
        let advice = GateAdvice { is_crowded: true, ..GateAdvice::default() };
        let (mut gate, now) = create_gate(advice);
        gate.record_send(now);
        assert_eq!(get_send_time_ms(&gate, now, 0), 0);
        gate.retry_count = MIN_BACKOFF_RETRY_COUNT;
        gate.record_send(now);
        assert!(get_send_time_ms(&gate, now, 0) >= 300);
        gate.apply_advice(now, CLOCK_MS, advice);
        assert_eq!(get_send_time_ms(&gate, now, 0), 0);
    }
}
