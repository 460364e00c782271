//! The transmit gate of a device. Every datagram to a connected server passes it, whichever protocol it belongs to.
//!
//! Stations that cannot hear each other destroy each other's packets, and a radio repeats an aggregate frame for half a
//! second. So the server tells each device when to send: its burst at the start of its turn, and anything else in the
//! *window* of a frame, or one packet at a time. A packet that is too long for a window waits for a [`Slot`].

use std::ops::Range;
use std::time::Duration;

use pallas_wire::airtime::ByteCost;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::burst::BurstConditions;
use super::slot::{Slot, SlotAdvice, SlotRequest};
use super::slot_calendar::MAX_SLOT_DELAY;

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
/// The count is higher once the server has found hidden stations, because the retries then have no probes.
const MIN_HIDDEN_BACKOFF_RETRY_COUNT: u32 = 5;
const BACKOFF_SPACING: Duration = Duration::from_millis(400);
/// One packet in each window.
const MIN_VERY_SLOW_SPACING: Duration = Duration::from_millis(70);
/// Bounds what a server can impose.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Among hidden stations, a packet needs a slot if it exceeds both this airtime and this size.
const MAX_WINDOW_AIRTIME: Duration = Duration::from_micros(700);
const MAX_SHORT_PACKET_BYTES: usize = 200;
/// The headers of UDP, IP and Wi-Fi.
pub const FRAME_OVERHEAD_BYTES: usize = 72;
/// In nanoseconds for each byte.
const MIN_VERY_SLOW_COST: u32 = 2_500;
/// A device assumes this cost until it knows its own, or if this many retries are unanswered.
const ASSUMED_COST: u32 = 4_000;
const MIN_SLOW_RETRY_COUNT: u32 = 2;
/// The same after a fast rate probe. The uplink may be slower than the downlink.
const MIN_REFUTING_RETRY_COUNT: u32 = 4;
const MIN_CONTENDED_PACE: Duration = Duration::from_millis(200);
/// The frames of a restore are longer, and a slow device's turn fits into one.
const MAX_SLOTTED_TURN_PERIOD: Duration = Duration::from_millis(250);
/// A slow device multiplies the pace by its relative cost to this power.
const PACE_COST_EXPONENT: f64 = 0.25;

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
    /// Whether an unmeasured device of a crowded site needs slots. Those of all devices fill the calendar for seconds.
    pub expects_slow_devices: bool,
    pub turn: Option<TurnAdvice>,
    pub frame: Option<FrameAdvice>,
}

/// Follows each packet of a device's exchange, from release 0.5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    pub access: Access,
    /// What the device has measured of the last rate probe, if that was conclusive.
    pub cost: Option<ByteCost>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// Each with what the packet's timestamp omits, in 256ths of a millisecond.
    Contended(u8),
    SlotStart(u8),
    /// The packet has waited in the radio for an earlier one, so its delay shows nothing.
    SlotRest,
}

/// A datagram that belongs to no channel, and so overtakes the packets that wait for a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GatePacket {
    Request(SlotRequest, Departure),
    Grant(Option<SlotAdvice>, GateAdvice),
    /// Zeros fill its datagram.
    RateProbe {
        index: u8,
    },
    /// Answers a request while the calendar is full.
    Refusal(GateAdvice),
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
    /// `None` until a packet has shown the device's clock.
    pub window_start: Option<DeviceTime>,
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

impl Windows {
    /// Returns the start of the last window that does not start after `time`.
    fn find_start(self, time: Instant) -> Instant {
        self.origin + self.period * (time - self.origin).div_duration_f64(self.period) as u32
    }
}

#[derive(Clone, Debug)]
pub struct Gate {
    spacing: Duration,
    pace: Duration,
    /// From when the advice is too old to show that a crowded cell still has no hidden stations.
    caution_start: Option<Instant>,
    /// The unanswered retries of the exchange.
    pub retry_count: u32,
    /// Whether the device takes part in the rounds.
    pub is_member: bool,
    /// When the last request left, and the share of the pace that follows it.
    last_request: (Instant, f64),
    windows: Option<Windows>,
    /// Where the next packet leaves within a window, from 0 to 1.
    window_fraction: f64,
    turn_start: Instant,
    /// When packets may leave outside a window.
    reply_period: Range<Instant>,
    next_send_time: Instant,
    expects_slow_devices: bool,
    pub cost: Option<ByteCost>,
    pub slot: Slot,
    /// Whether long packets wait for a slot.
    uses_slots: bool,
    /// Whether the owner of a gate without advice decides when each datagram leaves.
    pub holds_datagrams: bool,
}

/// Returns the milliseconds from `clock_ms` to `time`.
fn compute_delay_ms(clock_ms: u16, time: DeviceTime) -> i64 {
    u16::from_le_bytes(time).wrapping_sub(clock_ms).cast_signed().into()
}

/// Returns the time from `clock_ms` to the `start` of a slot, unless that has passed.
pub fn compute_slot_delay(clock_ms: u16, start: DeviceTime) -> Option<Duration> {
    let delay_ms = compute_delay_ms(clock_ms, start).try_into().ok()?;
    Some(Duration::from_millis(delay_ms).min(MAX_SLOT_DELAY + MAX_DELAY))
}

impl Gate {
    pub fn new(now: Instant) -> Self {
        Self {
            spacing: Duration::ZERO,
            pace: Duration::ZERO,
            caution_start: None,
            retry_count: 0,
            is_member: false,
            last_request: (now, 0.0),
            windows: None,
            window_fraction: rand::random(),
            turn_start: now,
            reply_period: now..now,
            next_send_time: now,
            expects_slow_devices: false,
            cost: None,
            slot: Slot::new(now),
            uses_slots: false,
            holds_datagrams: false,
        }
    }

    /// `clock_ms` is the time of the device's timestamps at `now`.
    pub fn apply_advice(&mut self, now: Instant, clock_ms: u16, advice: GateAdvice) {
        let get_delay_ms = |time| compute_delay_ms(clock_ms, time);
        self.expects_slow_devices = advice.expects_slow_devices;
        self.spacing = Duration::from_millis(advice.spacing_ms.into());
        self.pace = Duration::from_millis(advice.pace_ms.into());
        self.caution_start = advice.is_crowded.then_some(now + ADVICE_LIFETIME);
        if let Some(turn) = advice.turn {
            let delay_ms = get_delay_ms(turn.start).clamp(0, turn.max_delay_ms.into());
            self.turn_start = now + MAX_DELAY.min(Duration::from_millis(delay_ms as u64));
        }
        self.windows = advice.frame.and_then(|frame| {
            let period_ms = i64::from(frame.period_ms).min(MAX_DELAY.as_millis() as i64);
            let Some(window_start) = frame.window_start else { return self.windows };
            let age_ms = (-get_delay_ms(window_start)).checked_rem_euclid(period_ms)?;
            Some(Windows {
                origin: now.checked_sub(Duration::from_millis(age_ms as u64))?,
                duration: Duration::from_millis(frame.window_ms.into()),
                period: Duration::from_millis(period_ms as u64),
            })
        });
        self.uses_slots = self.windows.is_some() && !self.spacing.is_zero();
        let max_spacing = if self.has_slotted_turns() { self.get_spacing(now) } else { self.spacing };
        self.next_send_time = self.next_send_time.min(now + max_spacing);
        self.reply_period = match advice.frame.map_or(ReplyRule::AtOnce, |frame| frame.reply) {
            ReplyRule::AtOnce => now..now + REPLY_PERIOD,
            ReplyRule::InWindow => now..now,
            ReplyRule::At(time) => {
                let start = now + MAX_DELAY.min(Duration::from_millis(get_delay_ms(time).max(0) as u64));
                start..start + SLOT_TOLERANCE
            }
        };
    }

    /// Ignores a slot whose advice has arrived too late. The request is then repeated.
    pub fn apply_slot(&mut self, now: Instant, clock_ms: u16, advice: SlotAdvice) {
        if let Some(delay) = compute_slot_delay(clock_ms, advice.start) {
            self.slot.open_slot(now + delay, Duration::from_micros(advice.airtime_micros.into()));
        }
    }

    /// Returns the airtime of a datagram of `byte_count` bytes.
    pub fn estimate_airtime(&self, byte_count: usize) -> Duration {
        let is_unknown = self.cost.is_none() && (self.expects_slow_devices || self.caution_start.is_none());
        let min_retry_count = if self.cost.is_some() { MIN_REFUTING_RETRY_COUNT } else { MIN_SLOW_RETRY_COUNT };
        let may_be_slow = (is_unknown || self.retry_count >= min_retry_count) && !self.is_exempt();
        let assumed_cost = if may_be_slow { ASSUMED_COST.into() } else { ByteCost::MIN };
        let cost = self.cost.filter(|cost| cost.is_slow()).unwrap_or(assumed_cost);
        cost.get_airtime((byte_count + FRAME_OVERHEAD_BYTES) as u64)
    }

    /// Returns whether the device neither backs off nor waits for slots, because all requests wait for its rounds.
    pub fn is_exempt(&self) -> bool {
        self.is_member && self.has_slotted_turns() && self.cost.is_some_and(|cost| !cost.is_slow())
    }

    /// Returns whether even the short packets of this device collide for milliseconds. An unmeasured device
    /// assumes so, unless its site is too crowded for that.
    fn is_very_slow(&self) -> bool {
        self.cost.map_or(self.caution_start.is_none(), |cost| cost >= ByteCost::from(MIN_VERY_SLOW_COST))
    }

    fn get_pace_factor(&self) -> f64 {
        let cost = self.cost.filter(|cost| cost.is_slow());
        cost.map_or(1.0, |cost| cost.get_ratio(ByteCost::MIN).powf(PACE_COST_EXPONENT))
    }

    pub fn needs_slot(&self, byte_count: usize) -> bool {
        self.uses_slots && byte_count > MAX_SHORT_PACKET_BYTES && self.estimate_airtime(byte_count) > MAX_WINDOW_AIRTIME
    }

    /// Returns whether several packets together need a slot, because the window is too full to take them one by one.
    pub fn prefers_slots(&self) -> bool {
        self.has_slotted_turns() && self.pace >= MIN_CONTENDED_PACE && !self.is_exempt()
    }

    /// Returns whether the frames are so short that bursts need slots too.
    pub fn has_slotted_turns(&self) -> bool {
        self.uses_slots && self.windows.is_some_and(|windows| windows.period <= MAX_SLOTTED_TURN_PERIOD)
    }

    /// Returns whether a slot may hold too few packets of a burst for its parity and its cost sample.
    pub fn avoids_bursts(&self) -> bool {
        self.has_slotted_turns() && self.cost.is_none_or(ByteCost::is_slow)
    }

    pub fn has_hidden_stations(&self) -> bool {
        !self.spacing.is_zero()
    }

    /// Returns whether packets may have to wait, so that each one counts.
    pub fn is_restrictive(&self, now: Instant) -> bool {
        !self.get_spacing(now).is_zero()
            || self.uses_slots
            || self.holds_datagrams
            || self.turn_start > now
            || (self.windows.is_some() && !self.reply_period.contains(&now))
    }

    /// The server cannot reach a device during a collapse, so one whose retries are unanswered backs off by itself.
    fn get_spacing(&self, now: Instant) -> Duration {
        let min_count =
            if self.has_hidden_stations() { MIN_HIDDEN_BACKOFF_RETRY_COUNT } else { MIN_BACKOFF_RETRY_COUNT };
        match self.caution_start {
            _ if self.is_exempt() => CAUTIOUS_SPACING,
            Some(_) if self.retry_count >= min_count => BACKOFF_SPACING,
            Some(time) if time <= now && self.retry_count > 0 => self.spacing.max(CAUTIOUS_SPACING),
            // The pace holds back only requests, but the other packets of such devices suffice to jam a window.
            _ if self.has_slotted_turns() && self.is_very_slow() => {
                self.pace.mul_f64(self.get_pace_factor() / 2.0).clamp(MIN_VERY_SLOW_SPACING, MAX_DELAY)
            }
            _ if self.has_slotted_turns() && self.cost.is_some_and(ByteCost::is_slow) => {
                (self.pace / 2).min(MAX_DELAY).max(self.spacing)
            }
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
        let start = windows.find_start(time);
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

    /// Returns the least time after a datagram of QUIC, which repeats its probes far too soon for a collapsing cell.
    /// A longer one belongs to a transfer, whose packets do not lower the pace again.
    pub fn get_datagram_pace(&self, byte_count: usize) -> Duration {
        self.pace * u32::from(self.has_slotted_turns() && byte_count <= MAX_SHORT_PACKET_BYTES)
    }

    pub fn record_request(&mut self, now: Instant) {
        self.last_request = (now, rand::random_range(0.5..1.5) * self.get_pace_factor());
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
        let frame = FrameAdvice {
            window_start: Some(to_device_time(100)),
            window_ms: 20,
            period_ms: 500,
            reply: ReplyRule::AtOnce,
        };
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
    fn the_pace_holds_back_the_probes_of_quic_but_no_transfer() {
        let frame = FrameAdvice {
            window_start: Some(to_device_time(0)),
            window_ms: 50,
            period_ms: 100,
            reply: ReplyRule::InWindow,
        };
        let (gate, _) =
            create_gate(GateAdvice { spacing_ms: 24, pace_ms: 300, frame: Some(frame), ..GateAdvice::default() });
        assert_eq!([40, 1_400].map(|byte_count| gate.get_datagram_pace(byte_count).as_millis()), [300, 0]);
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
