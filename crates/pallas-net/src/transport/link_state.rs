//! What all connections of an endpoint share of the link: the server's plan for it, and what their packets have shown.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::airtime::{Frame, GatePolicy, PacketCounts};
use tokio::time::Instant;

use super::burst::BurstConditions;
use super::gate::{DeviceTime, FrameAdvice, GateAdvice, ReplyRule, TurnAdvice};

/// A packet is late if it arrives this long after its timestamp predicts. Its radio has then repeated it, or has waited.
const LATE_PACKET_DELAY: Duration = Duration::from_millis(8);
/// A longer gap in the packet numbers is that of a device which was out of range.
const MAX_GAP_PACKETS: u32 = 8;
/// The loss rate is the mean over about this many packets, and the packet rate over this many bursts.
const LOSS_AVERAGING_COUNT: f64 = 2_000.0;
const RATE_AVERAGING_COUNT: f64 = 8.0;
/// A higher loss is that of an overflowing queue, which parity would only lengthen.
const MAX_LOSS: f64 = 0.12;
/// The period of a device's timestamps.
const CLOCK_PERIOD_MICROS: u64 = 1_000 << 16;
/// The clock follows the least delayed of this many packets. Lateness compares with fewer, so that it soon follows a
/// lasting change of the delay.
const CLOCK_SAMPLE_COUNT: usize = 6;
const LATENESS_SAMPLE_COUNT: usize = 3;
/// Two clocks drift apart by at most this fraction, so an old sample counts as that much later.
const MAX_DRIFT_DIVISOR: u32 = 20_000;
/// A window that takes less than this fraction of its frame has no space for replies, which get slots behind it.
const SLOTTED_PERIOD_MULTIPLE: u32 = 4;
/// A slot is allocated at least this long before its window, whose next turn is then not granted yet.
const SLOT_LEAD: Duration = Duration::from_millis(110);
/// Devices miss their slots by more than a reply takes, so this spacing only makes collisions rare.
const REPLY_SLOT_AIRTIME: Duration = Duration::from_micros(600);
/// A repeated request for a turn still carries its advice.
const TURN_ADVICE_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct LinkState {
    pub policy: GatePolicy,
    /// The origin of the times in `policy`.
    pub origin: Instant,
    pub packet_counts: PacketCounts,
    pub burst_loss: f64,
    packets_per_second: f64,
    slots_end: Instant,
    /// On a device: whether a path has dropped the full packets of a burst.
    pub has_narrow_path: bool,
}

impl Default for LinkState {
    fn default() -> Self {
        let conditions = BurstConditions::default();
        Self {
            policy: GatePolicy::default(),
            origin: Instant::now(),
            packet_counts: PacketCounts::default(),
            burst_loss: f64::from(conditions.loss_per_mille) / 1000.0,
            packets_per_second: conditions.packets_per_second.into(),
            slots_end: Instant::now(),
            has_narrow_path: false,
        }
    }
}

impl LinkState {
    /// Records a packet that has taken `delay` longer than usual, after `lost_count` lost ones.
    pub fn record_packet(&mut self, delay: Duration, lost_count: u32) {
        let lost_count = if lost_count <= MAX_GAP_PACKETS { lost_count.into() } else { 0 };
        self.packet_counts.total += 1 + lost_count;
        self.packet_counts.lost += lost_count;
        self.packet_counts.late += u64::from(delay > LATE_PACKET_DELAY);
    }

    pub fn record_burst(&mut self, packet_count: usize, lost_count: usize, packets_per_second: Option<f64>) {
        let weight = packet_count as f64 / (packet_count as f64 + LOSS_AVERAGING_COUNT);
        self.burst_loss += weight * (MAX_LOSS.min(lost_count as f64 / packet_count.max(1) as f64) - self.burst_loss);
        if let Some(rate) = packets_per_second {
            self.packets_per_second += (rate - self.packets_per_second) / RATE_AVERAGING_COUNT;
        }
    }

    pub fn get_burst_conditions(&self) -> BurstConditions {
        BurstConditions {
            loss_per_mille: (self.burst_loss * 1000.0).round() as u8,
            packets_per_second: self.packets_per_second as u16,
            has_hidden_stations: !self.policy.spacing.is_zero(),
        }
    }

    /// Returns the frame if its windows are short and the turns leave them free.
    fn get_slotted_frame(&self) -> Option<Frame> {
        self.policy
            .frame
            .filter(|frame| self.policy.defers_replies && frame.window * SLOTTED_PERIOD_MULTIPLE < frame.period)
    }

    fn find_next_window(&self, frame: Frame, time: Instant) -> Instant {
        self.origin + frame.find_window_start(pallas_wire::time::Instant(time - self.origin)).0 + frame.period
    }

    /// Extends a window by `airtime`, and returns when that slot starts. Returns `None` unless replies need slots.
    pub fn allocate_slot(&mut self, now: Instant, airtime: Duration) -> Option<Instant> {
        let frame = self.get_slotted_frame()?;
        let start = self.slots_end.max(self.find_next_window(frame, now + SLOT_LEAD) + frame.window);
        self.slots_end = (start + airtime).min(now + 2 * frame.period);
        Some(start)
    }

    /// Returns when the last slot ends, on the clock of the plan.
    pub fn get_slots_end(&self) -> pallas_wire::time::Instant {
        pallas_wire::time::Instant(self.slots_end - self.origin)
    }

    /// Returns the advice for a packet to a device with `clock`, and how long it delays the reply. The device's last turn
    /// has `turn_start`. `reply_slot` is renewed if it has passed.
    pub fn create_advice(
        &mut self,
        now: Instant,
        clock: &PeerClock,
        turn_start: Option<Instant>,
        reply_slot: &mut Option<Instant>,
    ) -> (GateAdvice, Duration) {
        let turn_start = turn_start.filter(|&start| now < start + TURN_ADVICE_LIFETIME);
        let future_start = turn_start.filter(|&start| start > now);
        *reply_slot = match *reply_slot {
            _ if future_start.is_some() || self.get_slotted_frame().is_none() => None,
            Some(slot) if slot > now + SLOT_LEAD / 2 => Some(slot),
            _ => self.allocate_slot(now, REPLY_SLOT_AIRTIME),
        };
        let window_end = self.policy.frame.map(|frame| self.find_next_window(frame, now) + frame.window);
        let reply_time = future_start.or(*reply_slot).or(window_end.filter(|_| self.policy.defers_replies));
        let frame = self.policy.frame.and_then(|frame| {
            let reply = match *reply_slot {
                Some(slot) => ReplyRule::At(clock.convert_time(slot)?),
                None if self.policy.defers_replies => ReplyRule::InWindow,
                None => ReplyRule::AtOnce,
            };
            let (window_ms, period_ms) = (frame.window.as_millis() as u8, frame.period.as_millis() as u16);
            Some(FrameAdvice {
                window_start: clock.convert_time(self.find_next_window(frame, now))?,
                window_ms,
                period_ms,
                reply,
            })
        });
        let turn = turn_start.and_then(|start| {
            let (max_delay_ms, conditions) = ((start - now).as_millis() as u16, self.get_burst_conditions());
            Some(TurnAdvice { start: clock.convert_time(start.max(now))?, max_delay_ms, conditions })
        });
        let (spacing_ms, pace_ms) = (self.policy.spacing.as_millis() as u8, self.policy.pace.as_millis() as u16);
        let advice = GateAdvice { is_crowded: self.policy.is_crowded, spacing_ms, pace_ms, turn, frame };
        (advice, reply_time.map_or(Duration::ZERO, |time| time - now))
    }
}

/// Relates a peer's timestamps to the arrival of its least delayed packets.
pub struct PeerClock {
    origin: Instant,
    /// What the offset of the first packet lacked of half a period, so that the others do not wrap.
    shift_micros: Option<u64>,
    /// The arrival time and the shifted offset of the recent packets, newest first.
    samples: VecDeque<(Instant, Duration)>,
}

impl PeerClock {
    pub fn new(origin: Instant) -> Self {
        Self { origin, shift_micros: None, samples: VecDeque::new() }
    }

    /// Returns by how much the packet with `timestamp_ms` has taken longer than the quickest recent one.
    pub fn record_arrival(&mut self, now: Instant, timestamp_ms: u16) -> Duration {
        let elapsed = now - self.origin;
        let offset =
            (elapsed.as_micros() as u64 + CLOCK_PERIOD_MICROS - 1_000 * u64::from(timestamp_ms)) % CLOCK_PERIOD_MICROS;
        let shift = *self.shift_micros.get_or_insert(CLOCK_PERIOD_MICROS * 3 / 2 - offset);
        let offset = Duration::from_micros((offset + shift) % CLOCK_PERIOD_MICROS);
        let min_offset = self.find_min_offset(LATENESS_SAMPLE_COUNT, now).unwrap_or(offset);
        self.samples.truncate(CLOCK_SAMPLE_COUNT - 1);
        self.samples.push_front((now, offset));
        offset.saturating_sub(min_offset)
    }

    fn find_min_offset(&self, sample_count: usize, now: Instant) -> Option<Duration> {
        self.samples.iter().take(sample_count).map(|&(time, offset)| offset + (now - time) / MAX_DRIFT_DIVISOR).min()
    }

    /// Returns when the peer must send a packet that is to arrive at `time`, which must not precede the connection.
    fn convert_time(&self, time: Instant) -> Option<DeviceTime> {
        let shifted_micros = (time - self.origin).as_micros() as u64 + self.shift_micros? + 2 * CLOCK_PERIOD_MICROS;
        let clock_micros = shifted_micros
            .checked_sub(self.find_min_offset(CLOCK_SAMPLE_COUNT, self.samples.front()?.0)?.as_micros() as u64)?;
        Some(((clock_micros / 1_000) as u16).to_le_bytes())
    }
}
