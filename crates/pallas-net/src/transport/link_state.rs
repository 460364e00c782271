//! What all connections of an endpoint share of the link: the server's plan for it, and what their packets have shown.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::access_point::CellId;
use pallas_wire::airtime::{ByteCost, Frame, GatePolicy, LinkPlan, PacketCounts};
use pallas_wire::time::Instant as PlanTime;
use tokio::time::Instant;

use super::burst::BurstConditions;
use super::gate::{FrameAdvice, Gate, GateAdvice, ReplyRule, TurnAdvice};
use super::peer_clock::{PacketDelay, PeerClock};
use super::rate_probe::RateSurvey;
use super::slot_calendar::{SlotCalendar, SlotDemand, is_restore_frame};
use crate::discovery::admission::DialQueue;

/// A packet is late if it arrives this long after its timestamp predicts. Its radio has then repeated it, or has waited.
const LATE_PACKET_DELAY: Duration = Duration::from_millis(8);
/// No radio repeats a packet for this long, so it has waited.
const QUEUED_PACKET_DELAY: Duration = Duration::from_millis(60);
/// A longer gap in the packet numbers is that of a device which was out of range.
const MAX_GAP_PACKETS: u32 = 8;
const MAX_OVERTAKEN_COUNT: u32 = 32;
/// The loss rate is the mean over about this many packets, and the packet rate over this many bursts.
const LOSS_AVERAGING_COUNT: f64 = 2_000.0;
const RATE_AVERAGING_COUNT: f64 = 8.0;
/// A higher loss is that of an overflowing queue, which parity would only lengthen.
const MAX_LOSS: f64 = 0.12;
/// A cell is collapsing above these shares of lost and of late packets, among about the last of this number.
const MIN_COLLAPSE_LOSS: f64 = 0.3;
const MIN_COLLAPSE_LATE_SHARE: f64 = 0.1;
const COLLAPSE_AVERAGING_COUNT: f64 = 100.0;
/// A slot is allocated at least this long before its window, whose next turn is then not granted yet.
const SLOT_LEAD: Duration = Duration::from_millis(110);
/// Devices miss their slots by more than a reply takes, so this spacing only makes collisions rare.
const REPLY_SLOT_AIRTIME: Duration = Duration::from_micros(600);
/// A slot also has the airtime of these bytes: a reply, and its repetition.
const REPLY_SLOT_BYTES: u64 = 300;
const DIAL_GATE_LIFETIME: Duration = Duration::from_secs(15);
/// A repeated request for a turn still carries its advice.
const TURN_ADVICE_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct CellState {
    pace: Duration,
    calendar: SlotCalendar,
    /// Since they were last taken.
    packet_counts: PacketCounts,
    /// The overtaken packets that have cancelled no loss yet.
    overtaken_count: u32,
    /// The recent shares of lost and of late packets.
    loss_share: f64,
    late_share: f64,
}

#[derive(Debug)]
pub struct LinkState {
    pub policy: GatePolicy,
    /// Whether this is a server that holds an epoch.
    pub is_leader: bool,
    /// The origin of the times in `policy`.
    pub origin: Instant,
    cells: BTreeMap<CellId, CellState>,
    /// When the gates have last begun to space packets. The cause may have raised the delays, so older ones are void.
    pub pacing_start: Option<Instant>,
    pub dials: DialQueue,
    pub rate_survey: RateSurvey,
    pub burst_loss: f64,
    /// The number of packets that `burst_loss` counts as.
    loss_sample_count: f64,
    packets_per_second: f64,
    /// How many dial requests have reported that their last server had hidden stations, less the others.
    pub hidden_hint_count: u64,
    /// On a device: whether a path has dropped the full packets of a burst.
    pub has_narrow_path: bool,
    /// On a device: the result of the last conclusive rate probe, and whether a later probe has begun.
    pub own_cost: Option<ByteCost>,
    pub is_own_cost_outdated: bool,
    pub had_hidden_stations: bool,
    /// On a device: the gate that the last answer to a dial request has configured, and when that has arrived.
    pub dial_gate: Option<(Gate, Instant)>,
}

impl Default for LinkState {
    fn default() -> Self {
        let conditions = BurstConditions::default();
        Self {
            policy: GatePolicy::default(),
            is_leader: false,
            origin: Instant::now(),
            cells: BTreeMap::new(),
            pacing_start: None,
            dials: DialQueue::default(),
            burst_loss: f64::from(conditions.loss_per_mille) / 1000.0,
            rate_survey: RateSurvey::default(),
            loss_sample_count: LOSS_AVERAGING_COUNT,
            packets_per_second: conditions.packets_per_second.into(),
            hidden_hint_count: 0,
            has_narrow_path: false,
            own_cost: None,
            is_own_cost_outdated: false,
            had_hidden_stations: false,
            dial_gate: None,
        }
    }
}

impl LinkState {
    /// The times in `plan` count from `origin`. Returns whether all devices must learn its policy at once.
    pub fn apply_plan(&mut self, origin: Instant, plan: &LinkPlan) -> bool {
        let previous = std::mem::replace(&mut self.policy, plan.policy);
        (self.origin, self.is_leader) = (origin, !plan.is_standby);
        let now = self.to_plan_time(Instant::now());
        self.cells.retain(|cell, _| plan.paces.iter().any(|(other, _)| other == cell));
        for &(cell, pace) in &plan.paces {
            let state = self.cells.entry(cell).or_default();
            state.pace = pace;
            match plan.policy.frame {
                Some(frame) if previous.frame == Some(frame) => state.calendar.remove_past_frames(frame, now),
                _ => state.calendar = SlotCalendar::default(),
            }
        }
        if let Some(frame) = self.get_restore_frame() {
            for turn in &plan.timed_turns {
                self.cells.values_mut().for_each(|state| state.calendar.record_turn(frame, turn.start_time));
            }
        }
        // A higher noise may be what has caused the verdict, and the renewal compares with it.
        if previous.spacing.is_zero() && !plan.policy.spacing.is_zero() {
            (self.loss_sample_count, self.pacing_start) = (LOSS_AVERAGING_COUNT / 10.0, Some(Instant::now()));
        }
        self.rate_survey.is_restoring = plan.policy.frame.is_some_and(is_restore_frame);
        let has_hidden_frames = self.has_hidden_frames();
        self.rate_survey.set_urgent(Instant::now(), has_hidden_frames);
        let has_new_frame = plan.policy.frame.is_some() && previous.frame != plan.policy.frame;
        !plan.policy.spacing.is_zero() && (previous.spacing.is_zero() || has_new_frame)
    }

    /// On a device, returns the gate for dial requests and for a new connection.
    pub fn get_dial_gate(&self) -> Gate {
        let recent = self.dial_gate.as_ref().filter(|(_, time)| time.elapsed() < DIAL_GATE_LIFETIME);
        let mut gate = recent.map_or_else(|| Gate::new(Instant::now()), |(gate, _)| gate.clone());
        gate.cost = self.own_cost;
        gate
    }

    pub fn has_hidden_frames(&self) -> bool {
        self.policy.frame.is_some() && !self.policy.spacing.is_zero()
    }

    fn to_plan_time(&self, time: Instant) -> PlanTime {
        PlanTime(time - self.origin)
    }

    /// A connection learns of a change of the cells only with its next message, and uses the first one until then.
    fn get_cell(&mut self, cell: CellId) -> &mut CellState {
        let first_cell = self.cells.keys().next().copied().filter(|_| !self.cells.contains_key(&cell));
        self.cells.entry(first_cell.unwrap_or(cell)).or_default()
    }

    /// Records a packet that has arrived after `lost_count` lost ones. No radio reorders packets, so each of the
    /// `overtaken_count` earlier ones that have arrived after all cancels a loss.
    pub fn record_packet(&mut self, cell: CellId, delay: PacketDelay, lost_count: u32, overtaken_count: u32) {
        let lost_count = if lost_count <= MAX_GAP_PACKETS { lost_count } else { 0 };
        let (late, queued) = ((delay.lateness > LATE_PACKET_DELAY).into(), (delay.total > QUEUED_PACKET_DELAY).into());
        let state = self.get_cell(cell);
        let overtaken_count = state.overtaken_count.saturating_add(overtaken_count).min(MAX_OVERTAKEN_COUNT);
        state.overtaken_count = overtaken_count.saturating_sub(lost_count);
        let lost = lost_count.saturating_sub(overtaken_count).into();
        state.packet_counts += PacketCounts { total: 1 + lost, lost, late, queued };
        for (share, count) in [(&mut state.loss_share, lost), (&mut state.late_share, late)] {
            *share += (count as f64 - *share * (1 + lost) as f64) / COLLAPSE_AVERAGING_COUNT;
        }
        state.calendar.is_collapsing =
            state.loss_share > MIN_COLLAPSE_LOSS && state.late_share > MIN_COLLAPSE_LATE_SHARE;
    }

    pub fn is_downlink_full(&self) -> bool {
        self.cells.values().any(|state| state.calendar.is_downlink_full)
    }

    pub fn count_cells(&self) -> usize {
        self.cells.len()
    }

    pub fn take_packet_counts(&mut self) -> Vec<(CellId, PacketCounts)> {
        let cells = self.cells.iter_mut().filter(|(_, state)| state.packet_counts.total > 0);
        cells.map(|(&cell, state)| (cell, std::mem::take(&mut state.packet_counts))).collect()
    }

    pub fn record_burst(&mut self, packet_count: usize, lost_count: usize, packets_per_second: Option<f64>) {
        let weight = packet_count as f64 / (packet_count as f64 + self.loss_sample_count);
        self.loss_sample_count = LOSS_AVERAGING_COUNT.min(self.loss_sample_count + packet_count as f64);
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
    pub fn get_restore_frame(&self) -> Option<Frame> {
        self.policy.frame.filter(|&frame| self.policy.defers_replies && is_restore_frame(frame))
    }

    fn find_next_window(&self, frame: Frame, time: Instant) -> Instant {
        self.origin + frame.find_window_start(self.to_plan_time(time)).0 + frame.period
    }

    /// Extends a window by `airtime`, and returns when that slot starts. Returns `None` unless replies need slots.
    pub fn extend_window(&mut self, now: Instant, cell: CellId, airtime: Duration) -> Option<Instant> {
        let (frame, earliest_time) = (self.get_restore_frame()?, self.to_plan_time(now + SLOT_LEAD));
        Some(self.origin + self.get_cell(cell).calendar.extend_window(frame, earliest_time, airtime).0)
    }

    /// Returns the start of a slot for a device's long packets, from `earliest_time` on.
    pub fn allocate_slot(&mut self, earliest_time: Instant, cell: CellId, demand: SlotDemand) -> Option<Instant> {
        let frame = self.policy.frame?;
        // The turns of a restore are granted before their window, and leave no time for a later slot.
        let is_restoring = self.get_restore_frame().is_some();
        let earliest_time =
            if is_restoring { self.find_next_window(frame, earliest_time + SLOT_LEAD) } else { earliest_time };
        let earliest_time = self.to_plan_time(earliest_time);
        Some(self.origin + self.get_cell(cell).calendar.allocate_slot(frame, earliest_time, demand)?.0)
    }

    /// Returns the frame in which turns and the server's own packets need slots too.
    pub fn get_service_frame(&self) -> Option<Frame> {
        self.policy.frame.filter(|_| self.policy.defers_replies && self.get_restore_frame().is_none())
    }

    /// Records that the server has sent a packet of `airtime`.
    pub fn record_downlink(&mut self, now: Instant, cell: CellId, airtime: Duration) {
        let (Some(frame), plan_time) = (self.get_service_frame(), self.to_plan_time(now)) else { return };
        self.get_cell(cell).calendar.record_downlink(frame, plan_time, airtime);
    }

    /// Returns when the slots of a restore end behind the current window and the next, on the clock of the plan.
    pub fn get_slot_ends(&self, now: Instant) -> [PlanTime; 2] {
        let frame = self.policy.frame.filter(|_| self.get_service_frame().is_none());
        let get_end = |index| {
            let (frame, time) = (frame?, self.to_plan_time(now));
            self.cells.values().map(|state| state.calendar.get_slots_end(frame, time + frame.period * index)).max()
        };
        [0, 1].map(|index| get_end(index).unwrap_or_default())
    }

    /// Returns when a packet of `airtime` may leave the server from `time` on.
    pub fn find_downlink_time(
        &mut self,
        time: Instant,
        cell: CellId,
        airtime: Duration,
        max_queue: Duration,
    ) -> Instant {
        let (Some(frame), plan_time) = (self.get_service_frame(), self.to_plan_time(time)) else { return time };
        time.max(self.origin + self.get_cell(cell).calendar.find_downlink_time(frame, plan_time, airtime, max_queue).0)
    }

    /// Returns the advice for a packet to a device with `clock`, and how long it delays the reply. The device's last turn
    /// has `turn_start`. `reply_slot` is renewed if it has passed.
    pub fn create_advice(
        &mut self,
        now: Instant,
        cell: CellId,
        clock: &PeerClock,
        cost: Option<ByteCost>,
        turn_start: Option<Instant>,
        reply_slot: &mut Option<Instant>,
    ) -> (GateAdvice, Duration) {
        let turn_start = turn_start.filter(|&start| now < start + TURN_ADVICE_LIFETIME);
        let future_start = turn_start.filter(|&start| start > now);
        *reply_slot = match *reply_slot {
            _ if future_start.is_some() || self.get_restore_frame().is_none() => None,
            Some(slot) if slot > now + SLOT_LEAD / 2 => Some(slot),
            _ => self.extend_window(
                now,
                cell,
                REPLY_SLOT_AIRTIME + cost.unwrap_or(ByteCost::MIN).get_airtime(REPLY_SLOT_BYTES),
            ),
        };
        let window_end = self.policy.frame.map(|frame| self.find_next_window(frame, now) + frame.window);
        let reply_time = future_start.or(*reply_slot).or(window_end.filter(|_| self.policy.defers_replies));
        let mut advice = self.create_common_advice(now, cell, clock, cost);
        if let Some((frame, time)) = advice.frame.as_mut().zip(reply_slot.and_then(|slot| clock.convert_time(slot))) {
            frame.reply = ReplyRule::At(time);
        }
        advice.turn = turn_start.and_then(|start| {
            let (max_delay_ms, conditions) = ((start - now).as_millis() as u16, self.get_burst_conditions());
            Some(TurnAdvice { start: clock.convert_time(start.max(now))?, max_delay_ms, conditions })
        });
        (advice, reply_time.map_or(Duration::ZERO, |time| time - now))
    }

    /// Returns the advice for a device with `clock` that has neither a turn nor a slot.
    pub fn create_common_advice(
        &mut self,
        now: Instant,
        cell: CellId,
        clock: &PeerClock,
        cost: Option<ByteCost>,
    ) -> GateAdvice {
        let is_slow = cost.map_or(!self.policy.is_crowded, ByteCost::is_slow);
        let frame = self.policy.frame.map(|frame| {
            let window = frame.get_device_window(is_slow);
            FrameAdvice {
                window_start: clock.convert_time(self.find_next_window(frame, now) + window.start),
                window_ms: (window.end - window.start).as_millis() as u8,
                period_ms: frame.period.as_millis() as u16,
                reply: if self.policy.defers_replies { ReplyRule::InWindow } else { ReplyRule::AtOnce },
            }
        });
        GateAdvice {
            is_crowded: self.policy.is_crowded,
            expects_slow_devices: self.rate_survey.has_slow_devices,
            spacing_ms: self.policy.spacing.as_millis() as u8,
            pace_ms: self.get_cell(cell).pace.as_millis() as u16,
            turn: None,
            frame,
        }
    }
}
