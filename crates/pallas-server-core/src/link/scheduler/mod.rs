//! Decides when a turn starts, and how many bytes it carries.
//!
//! Stations of one Wi-Fi cell collide when they send at once, so the turns of each cell follow each other. The
//! scheduler predicts when each leaves the air, and grants the next one in time. journal/airtime-scheduler.md,
//! journal/link-bursts.md and journal/link-cells.md have the options.

mod calendar;
mod frames;
mod request_rate;
mod sender_limit;
mod shares;
#[cfg(test)]
mod tests;
mod timing;
mod turn;

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use pallas_wire::access_point::AccessPoint;
use pallas_wire::airtime::{BurstProgress, ByteCost, SHORT_SAMPLE_BYTES, TimedTurn};
use pallas_wire::ids::ConnectionId;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use pallas_wire::transport::MAX_BURST_BYTES;
use rustc_hash::FxHashMap;

use self::calendar::Calendar;
use self::sender_limit::clamp_duration_ratio;
use self::shares::ClassShares;
use self::timing::WakeUpLead;
pub use self::turn::TurnId;
pub(crate) use self::turn::TurnRequest;
use self::turn::{Arrival, Turn, Urgency};
use super::Class;
use super::cells::{CellId, CellMap};

/// A turn is sent in one burst, so it must fit into a queue of 100 ms.
const FOREGROUND_TURN_AIRTIME: Duration = Duration::from_millis(80);
/// All that background work may add to the latency of a write.
const BACKGROUND_TURN_AIRTIME: Duration = Duration::from_millis(20);
/// The transport limits the burst of a fast device, whose turn can therefore be this many times as long.
const LONG_TURN_MULTIPLE: u64 = 4;
const MAX_TURN_BYTES: u64 = 2 << 20;
/// A turn that takes this much longer than planned has failed.
const TURN_TIMEOUT: Duration = Duration::from_millis(300);
/// The timeout of a device doubles with each failed turn in a row, up to this many times.
const MAX_TIMEOUT_DOUBLINGS: u32 = 8;
/// How long the result of a device's turn predicts its next one.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(60);
/// A turn may be this much slower than usual by chance.
const DURATION_TOLERANCE: f64 = 1.3;
/// A fragment is stored in one turn, whatever its size. Planned by a stalled earlier turn, it would pause all others.
const MAX_STORE_DURATION_RATIO: f64 = 16.0;
/// A turn that shares its cell takes at least twice its airtime.
const LONE_SENDER_DURATION_RATIO: f64 = 1.6;
/// In nanoseconds per byte. Above 13 Mbit/s a sample fits into one aggregate frame, and shows no rate.
const MAX_HIDDEN_COST: u32 = 600;
/// How long others are preferred to a device whose turn has failed. The transport ends a dead connection sooner.
const FAILURE_LIFETIME: Duration = Duration::from_secs(6);
/// The first turn of a device measures it. Seven packets are the fewest that yield a long sample after a loss.
const PROBE_TURN_BYTES: u64 = 9_600;
/// A timed probe also shows whether the device fits this many bytes into one aggregate frame.
const TIMED_PROBE_TURN_BYTES: u64 = 12_600;
/// Once this many devices in a row were as fast as expected, the first turns of others grow, by the square of the excess.
const MIN_CONFIRMATION_COUNT: u64 = 20;
/// The grant and the acknowledgements of a turn, and the error of its start time.
const TURN_OVERHEAD: Duration = Duration::from_millis(1);
/// An unanswered small turn counts as this much airtime in flight, so that many of them cannot congest the link.
const MAX_SMALL_TURN_BYTES: u64 = 16 << 10;
const MIN_UNANSWERED_AIRTIME: Duration = Duration::from_millis(16);
/// The same for a probe, which takes this long at 2 Mbit/s, and for a turn whose sender has probably left.
const UNANSWERED_PROBE_AIRTIME: Duration = Duration::from_millis(36);
/// The first aggregate frame of a timed turn arrives within this time after its start.
const START_TOLERANCE: Duration = Duration::from_millis(12);
/// The lead time moves by this much with each turn, and so settles at the median of the delays.
const LEAD_TIME_STEP: Duration = Duration::from_micros(1_500);
/// No large turn starts for this long after a device has connected. The pauses add up to at most the second value.
const HANDSHAKE_PAUSE: Duration = Duration::from_millis(25);
const MAX_PAUSE: Duration = Duration::from_millis(150);
/// The handshakes of hidden stations take this many times as long.
const HIDDEN_PAUSE_MULTIPLE: u32 = 3;
/// While a site connects, small turns start this far apart. That ends once no handshake has finished for the second time.
const HANDSHAKE_TURN_INTERVAL: Duration = Duration::from_millis(100);
const MAX_HANDSHAKE_GAP: Duration = Duration::from_secs(1);
/// Turns pause while small messages wait longer than this for the link. Each class still gets its minimum share.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(80);
/// A site with more connections has many cells, and its handshakes take too long to wait for.
const MAX_PAUSING_CONNECTIONS: usize = 640;
/// A turn that its owner never finishes is forgotten after this long.
const TURN_LIFETIME: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Default)]
struct DeviceState {
    round_trip: Duration,
    /// Present if the device starts its turns at the time that the server sets.
    gated_connection: Option<ConnectionId>,
    /// The seconds per byte of the last turn, which include the wait for other senders, and the cost at that time.
    observation: Option<(f64, ByteCost)>,
    /// The duration ratio of its cell at the time of `observation`.
    duration_ratio: f64,
    last_turn_end: Option<Instant>,
    consecutive_failure_count: u32,
    is_rate_confirmed: bool,
}

#[derive(Default)]
pub struct AirtimeScheduler {
    cells: CellMap,
    calendars: BTreeMap<CellId, Calendar>,
    turn_count: u64,
    devices: FxHashMap<HolderId, DeviceState>,
    has_hidden_stations: bool,
    pub(super) has_slow_devices: bool,
    consecutive_confirmation_count: u64,
    /// How long devices take to answer a grant, beyond their round trip.
    lead_time: Duration,
    wake_up_lead: WakeUpLead,
    /// The longest round trip of the recent turns.
    max_round_trip: Duration,
    /// Until then, the link has a queue.
    queue_drain_time: Instant,
    /// Until then, turns are rare and only as large as a sample.
    handshakes_end: Instant,
    pub waiting_handshake_count: usize,
    pub shares: ClassShares,
    /// The number of `devices` with a gated connection.
    gated_count: usize,
    pub(super) is_restoring: bool,
    /// When the server has last begun to restore, and when it has last started a turn during that.
    pub(super) restore_start: Instant,
    last_restore_turn_time: Option<Instant>,
    /// The end of the slots behind the current window and the next.
    pub(super) slot_ends: [Instant; 2],
    /// The timed turns that the transport has yet to learn of.
    pub(super) timed_turns: Vec<TimedTurn>,
}

impl AirtimeScheduler {
    /// Records the shortest round trip that the transport has seen on the connection of `holder`.
    pub fn record_round_trip(&mut self, holder: HolderId, round_trip: Duration) {
        self.devices.entry(holder).or_default().round_trip = round_trip;
    }

    /// `access_point` is `None` for a device that has disconnected. Its running turns stay in their cell.
    pub fn record_access_point(&mut self, holder: HolderId, access_point: Option<AccessPoint>) {
        if self.cells.record_report(holder, access_point) {
            self.calendars.retain(|&cell, calendar| {
                !calendar.turns.is_empty() || self.cells.iter_cells().any(|other| other == cell)
            });
            for cell in self.cells.iter_cells() {
                let calendar = self.calendars.entry(cell).or_default();
                calendar.sender_limit.set_access_point_count(self.cells.count_access_points(cell));
            }
            self.shares.extra_cell_count = self.cells.count_cells() as u32 - 1;
        }
    }

    pub fn get_cells(&self) -> &CellMap {
        &self.cells
    }

    fn get_calendar(&self, cell: CellId) -> &Calendar {
        static EMPTY_CALENDAR: LazyLock<Calendar> = LazyLock::new(Calendar::default);
        self.calendars.get(&cell).unwrap_or(&EMPTY_CALENDAR)
    }

    /// Leaves the link to the devices that are connecting. Beside a burst, their small packets would each risk a collision
    /// that costs a whole aggregate frame, and those of hidden stations would not arrive at all.
    pub fn reserve_handshake(&mut self, now: Instant, connection_count: usize) {
        if connection_count < MAX_PAUSING_CONNECTIONS && !self.has_slotted_handshakes(now) {
            let multiple = if self.has_hidden_stations { HIDDEN_PAUSE_MULTIPLE } else { 1 };
            let pause = HANDSHAKE_PAUSE * (1 + self.waiting_handshake_count as u32) * multiple;
            self.handshakes_end = (self.handshakes_end.max(now) + pause).min(now + MAX_PAUSE * multiple);
            self.calendars
                .values_mut()
                .for_each(|calendar| calendar.sender_limit.restart_interval(self.handshakes_end));
        }
    }

    pub fn has_handshakes(&self, now: Instant) -> bool {
        // Anybody can ask for a handshake, so waiting ones count only while some succeed.
        let is_queued = self.waiting_handshake_count > 1 && now < self.handshakes_end + MAX_HANDSHAKE_GAP;
        (is_queued || self.handshakes_end - now > HANDSHAKE_PAUSE) && !self.has_slotted_handshakes(now)
    }

    pub fn count_devices(&self) -> usize {
        self.devices.len()
    }

    /// Leaves `airtime` after the current turn to an exchange of small messages with many devices, for the same reason.
    /// Returns when that turn ends. Several cells get no pause, because the answers would fill too little of it.
    pub fn reserve_airtime(&mut self, now: Instant, airtime: Duration) -> Instant {
        let is_pausing = self.cells.count_cells() == 1 && self.get_reserved_frame().is_none();
        let cell = self.cells.iter_cells().next().filter(|_| is_pausing);
        let Some(calendar) = cell.and_then(|cell| self.calendars.get_mut(&cell)) else { return now };
        let idle_time = calendar.find_turns_end(now).min(now + FOREGROUND_TURN_AIRTIME * LONG_TURN_MULTIPLE as u32);
        if idle_time <= now || calendar.get_sender_limit() > 1 {
            return now;
        }
        calendar.extend_pause(now, idle_time, airtime);
        idle_time
    }

    /// Records that a sample has confirmed the cost of `holder`.
    pub fn confirm_rate(&mut self, holder: HolderId, is_slow: bool) {
        let was_confirmed = std::mem::replace(&mut self.devices.entry(holder).or_default().is_rate_confirmed, true);
        self.consecutive_confirmation_count += u64::from(!was_confirmed && !is_slow);
    }

    fn get_probe_bytes(&self, holder: HolderId) -> u64 {
        if self.get_device(holder).gated_connection.is_some() { TIMED_PROBE_TURN_BYTES } else { PROBE_TURN_BYTES }
    }

    pub fn is_rate_confirmed(&self, holder: HolderId) -> bool {
        self.get_device(holder).is_rate_confirmed
    }

    /// An access point gets the channel no more often than each station, so its queue drains only while turns pause.
    pub fn record_queue_delay(&mut self, now: Instant, delay: Duration) {
        if delay > MAX_QUEUE_DELAY {
            self.queue_drain_time = self.queue_drain_time.max(now + (delay - MAX_QUEUE_DELAY).min(MAX_PAUSE));
        }
    }

    /// Starts every device with a short turn again.
    pub fn forget_rates(&mut self) {
        for device in self.devices.values_mut() {
            *device = DeviceState {
                round_trip: device.round_trip,
                gated_connection: device.gated_connection,
                ..DeviceState::default()
            };
        }
        self.consecutive_confirmation_count = 0;
    }

    /// Records that `holder` is far slower than expected.
    pub fn record_slow_sender(&mut self, holder: HolderId) {
        let mut turns = self.calendars.values_mut().flat_map(|calendar| calendar.turns.values_mut());
        if let Some(turn) = turns.find(|turn| turn.request.holder == holder) {
            if turn.request.reports_progress && turn.count_remaining_bytes() > MAX_BURST_BYTES / 4 {
                turn.deadline = turn.granted_at;
            }
            tracing::debug!(%holder, "a sender is slower than expected");
            self.consecutive_confirmation_count = 0;
        }
    }

    /// Returns the most bytes that a turn which starts `now` may carry, or the time at which to ask again.
    /// Transfers of higher classes wait until `blocked_until`.
    pub(crate) fn request_turn(
        &mut self,
        now: Instant,
        request: TurnRequest,
        blocked_until: Instant,
    ) -> Result<u64, Instant> {
        let airtime = match request.urgency {
            Urgency::Critical | Urgency::Foreground => FOREGROUND_TURN_AIRTIME,
            Urgency::Background => BACKGROUND_TURN_AIRTIME,
        };
        let blocked_until = blocked_until.max(self.queue_drain_time);
        let earliest_time = self.shares.find_start_time(now, request.class, blocked_until);
        let limit = &mut self.calendars.entry(request.cell).or_default().sender_limit;
        limit.record_request(now, request.urgency != Urgency::Background, request.is_uplink);
        let calendar = self.get_calendar(request.cell);
        let (sender_limit, last_turn) = (calendar.get_sender_limit(), calendar.turns.values().next_back());
        let last_grant_time = last_turn.map_or(Instant::default(), |turn| turn.granted_at);
        let has_handshakes = self.has_handshakes(now);
        if has_handshakes && self.defers_pull(now) {
            return Err(now + HANDSHAKE_PAUSE);
        } else if self.has_hidden_stations && self.is_restoring && calendar.is_end_unpredictable(now) {
            return Err(now + START_TOLERANCE);
        }
        let earliest_time = earliest_time.max(last_grant_time + HANDSHAKE_TURN_INTERVAL * u32::from(has_handshakes));
        // A timed turn is granted during a pause, and starts at its end.
        let pause_end = if self.find_timed_connection(request).is_some() { now } else { calendar.paused_until };
        let start_time = earliest_time
            .max(pause_end)
            .max(self.find_downlink_time(now, request))
            .max(self.find_start_time(now, request, airtime, blocked_until > now));
        if start_time > now {
            // The turns that measure devices are small whatever the limit.
            if request.urgency == Urgency::Foreground && (!request.reports_progress || calendar.has_large_turn()) {
                self.calendars.entry(request.cell).or_default().sender_limit.record_waiting_turn();
            }
            return Err(start_time);
        }
        let seconds_per_byte = self.estimate_seconds_per_byte(now, request.holder, request.cost);
        let byte_count = (airtime.as_secs_f64() / seconds_per_byte.max(request.get_min_seconds_per_byte())) as u64;
        // A sender that shares its cell or paces its packets is slow, but still needs a turn that is worth its grant.
        let min_airtime = if sender_limit > 2 { airtime } else { airtime / 2 };
        let byte_count = byte_count.max(request.cost.get_byte_count(min_airtime) * u64::from(request.reports_progress));
        let is_long = request.reports_progress
            && sender_limit == 1
            && request.cost.get_byte_count(airtime).min(2 * byte_count) >= MAX_BURST_BYTES * 2 / 3;
        let is_timed = self.find_timed_connection(request).is_some();
        let probe_bytes = self.get_probe_bytes(request.holder);
        let excess_count = self.consecutive_confirmation_count.saturating_sub(MIN_CONFIRMATION_COUNT);
        let max_bytes = match self.is_rate_confirmed(request.holder) {
            _ if has_handshakes => probe_bytes,
            true => MAX_TURN_BYTES,
            false => MAX_TURN_BYTES.min(probe_bytes + excess_count.pow(2) * SHORT_SAMPLE_BYTES),
        };
        let is_unlimited = request.urgency == Urgency::Critical
            || (request.reports_progress && request.urgency == Urgency::Foreground);
        let byte_count = if is_timed && is_unlimited {
            self.compute_timed_turn_bytes(now, request, Duration::MAX)
        } else if is_timed {
            self.compute_timed_turn_bytes(now, request, airtime)
        } else {
            byte_count * if is_long { LONG_TURN_MULTIPLE } else { 1 }
        };
        Ok(byte_count.clamp(SHORT_SAMPLE_BYTES, max_bytes))
    }

    /// Starts the turn that [`Self::request_turn`] has granted.
    pub(crate) fn start_turn(&mut self, now: Instant, request: TurnRequest, byte_count: u64) -> TurnId {
        let calendar = self.calendars.entry(request.cell).or_default();
        calendar.turns.retain(|_, turn| now - turn.granted_at < TURN_LIFETIME);
        let sender_limit = calendar.get_sender_limit();
        let device = self.get_device(request.holder);
        let mut seconds_per_byte =
            self.estimate_seconds_per_byte(now, request.holder, request.cost).max(request.get_min_seconds_per_byte());
        if !request.reports_progress {
            seconds_per_byte =
                seconds_per_byte.min(request.cost.get_airtime(1).as_secs_f64() * MAX_STORE_DURATION_RATIO);
        }
        let airtime = Duration::from_secs_f64(seconds_per_byte * byte_count as f64);
        self.max_round_trip = device.round_trip.max(self.max_round_trip * 63 / 64);
        let timeout = TURN_TIMEOUT * (1 << device.consecutive_failure_count.min(MAX_TIMEOUT_DOUBLINGS));
        self.shares.charge_turn(now, request.class, airtime);
        let (planned_start, deadline) = match self.find_timed_connection(request) {
            Some(connection) => {
                let start_time = self.plan_timed_start(now, request);
                self.timed_turns.push(TimedTurn { connection, start_time, airtime });
                // A late repair waits for the next window.
                let repair_delay = self.get_reserved_frame().map_or(Duration::ZERO, |frame| frame.period);
                (start_time, start_time + device.round_trip + airtime * 2 + timeout + repair_delay)
            }
            None => (
                now + device.round_trip + self.lead_time,
                now + 2 * device.round_trip + airtime * sender_limit.min(3) as u32 / 2 + timeout,
            ),
        };
        let turn = Turn {
            is_timed: self.find_timed_connection(request).is_some(),
            passed_bytes: 0,
            request,
            byte_count,
            granted_at: now,
            planned_start,
            planned_seconds_per_byte: seconds_per_byte,
            deadline,
            arrivals: None,
            measured_seconds_per_byte: None,
            foreign_airtimes: Default::default(),
        };
        self.turn_count += 1;
        self.last_restore_turn_time = Some(now).filter(|_| self.is_restoring);
        tracing::trace!(turn = self.turn_count, holder = %request.holder, cell = ?request.cell, byte_count, ?airtime, round_trip = ?device.round_trip, ?now, ?planned_start, "granted a turn");
        let id = TurnId { number: self.turn_count, cell: request.cell };
        self.calendars.entry(request.cell).or_default().turns.insert(id, turn);
        id
    }

    /// Records the arrival of a message that ends at `end_offset` of turn `id`. Earlier ones may await retransmission.
    pub fn record_progress(&mut self, now: Instant, id: TurnId, end_offset: u64) {
        let Some(calendar) = self.calendars.get_mut(&id.cell) else { return };
        let is_lone_sender = calendar.get_sender_limit() == 1;
        let Some(turn) = calendar.turns.get_mut(&id) else { return };
        if turn.arrivals.is_none() && !turn.is_timed && (!is_lone_sender || turn.byte_count > PROBE_TURN_BYTES * 5 / 4)
        {
            // A lone sender should begin when the previous one ends. If the two overlap, both arrive later than planned.
            let start_time =
                if is_lone_sender { calendar.last_arrival_time + 2 * TURN_OVERHEAD } else { turn.planned_start };
            let is_late = now > start_time + turn.request.cost.get_airtime(end_offset);
            self.lead_time =
                if is_late { self.lead_time + LEAD_TIME_STEP } else { self.lead_time.saturating_sub(LEAD_TIME_STEP) };
            self.lead_time = self.lead_time.min(FOREGROUND_TURN_AIRTIME / 4);
        }
        if turn.arrivals.is_none() && turn.is_timed && turn.request.reports_progress && !self.has_hidden_stations {
            self.wake_up_lead.record_idle_time(now - turn.planned_start.max(calendar.last_arrival_time));
        }
        let airtime = turn.request.cost.get_airtime(turn.record_arrival(Arrival { time: now, end_offset }));
        if !airtime.is_zero() {
            calendar.last_arrival_time = now;
        }
        if is_lone_sender {
            let others = calendar.turns.iter_mut().filter(|(other, _)| **other != id);
            others.for_each(|(_, turn)| turn.foreign_airtimes[1] += airtime);
        }
        calendar.sender_limit.record_delivery(now, airtime, self.has_hidden_stations);
    }

    /// Records the arrival of packets of a burst. It belongs to the oldest turn of `holder` that has bytes left.
    pub fn record_burst_progress(&mut self, now: Instant, holder: HolderId, progress: BurstProgress) {
        let turns = self.calendars.values_mut().flat_map(|calendar| &mut calendar.turns);
        let turns = turns.filter(|(_, turn)| turn.request.holder == holder && turn.deadline > now);
        let Some((&id, turn)) = turns.filter(|(_, turn)| turn.count_remaining_bytes() > 0).min_by_key(|(id, _)| **id)
        else {
            return;
        };
        turn.passed_bytes += progress.passed_bytes;
        turn.byte_count = turn.byte_count.max(turn.passed_bytes + progress.remaining_bytes);
        let end_offset = turn.passed_bytes;
        self.record_progress(now, id, end_offset);
    }

    /// Returns when turn `id` should be cancelled. One with few bytes left has time for its retransmissions.
    pub fn get_deadline(&self, id: TurnId) -> Instant {
        let calendar = self.get_calendar(id.cell);
        calendar.turns.get(&id).map_or(Instant::default(), |turn| {
            let is_mostly_through = turn.count_remaining_bytes() <= MAX_SMALL_TURN_BYTES.max(turn.byte_count / 2);
            let extension = (turn.deadline - turn.granted_at) * 2 * u32::from(is_mostly_through);
            // Once nothing else arrives, the pull waits for this turn alone.
            let idle_extension = calendar.last_arrival_time + TURN_TIMEOUT / 2 - turn.deadline;
            turn.deadline + if turn.request.reports_progress { extension.min(idle_extension) } else { extension }
        })
    }

    /// Ends a turn whose bytes have all arrived.
    pub fn finish_turn(&mut self, now: Instant, id: TurnId) {
        let Some(byte_count) = self.get_calendar(id.cell).turns.get(&id).map(|turn| turn.byte_count) else { return };
        self.record_progress(now, id, byte_count);
        let sender_limit = &mut self.calendars.entry(id.cell).or_default().sender_limit;
        sender_limit.record_delivery(now, TURN_OVERHEAD, self.has_hidden_stations);
        let Some(turn) = self.remove_turn(now, id) else { return };
        tracing::trace!(turn = id.number, first = ?turn.arrivals.map(|[a, _]| a.time), last = ?turn.arrivals.map(|[_, b]| b.time), "finished a turn");
        self.devices.entry(turn.request.holder).or_default().consecutive_failure_count = 0;
        // A ratio that is too high makes turns too short for a sample, but their whole duration still bounds it.
        let max_seconds_per_byte =
            (now + self.lead_time * u32::from(!turn.is_timed) - turn.planned_start).as_secs_f64() / byte_count as f64;
        let bound = Some(max_seconds_per_byte).filter(|&bound| {
            byte_count >= MAX_SMALL_TURN_BYTES && bound * DURATION_TOLERANCE < turn.planned_seconds_per_byte
        });
        if let Some(seconds_per_byte) = turn.measured_seconds_per_byte.or(bound) {
            let ratio = seconds_per_byte / turn.request.cost.get_airtime(1).as_secs_f64();
            self.calendars.entry(id.cell).or_default().sender_limit.record_duration_ratio(ratio, turn.is_timed);
        }
        let planned_airtime = Duration::from_secs_f64(turn.planned_seconds_per_byte * byte_count as f64);
        self.shares.refund_airtime(now, turn.request.class, planned_airtime.saturating_sub(now - turn.granted_at));
    }

    /// Ends a turn that has missed its deadline or lost its connection.
    pub fn cancel_turn(&mut self, now: Instant, id: TurnId) {
        let Some(turn) = self.remove_turn(now, id) else { return };
        tracing::debug!(turn = id.number, holder = %turn.request.holder, remaining_bytes = turn.count_remaining_bytes(), "cancelled a turn");
        self.devices.entry(turn.request.holder).or_default().consecutive_failure_count += 1;
        // If nothing arrives at all, the link has failed or collapsed, and more turns would only keep it so.
        let calendar = self.calendars.entry(id.cell).or_default();
        if calendar.last_arrival_time < turn.granted_at {
            calendar.extend_pause(now, now, MAX_PAUSE);
        }
    }

    /// Returns how many turns of `holder` in a row have been cancelled, unless that was long ago.
    pub fn count_recent_failures(&self, now: Instant, holder: HolderId) -> u32 {
        let device = self.get_device(holder);
        let is_recent = device.last_turn_end.is_some_and(|time| now - time < FAILURE_LIFETIME);
        if is_recent { device.consecutive_failure_count.min(MAX_TIMEOUT_DOUBLINGS) } else { 0 }
    }

    /// Raises `cost` if the last turn of `holder` was clearly slower.
    pub fn correct_cost(&self, now: Instant, holder: HolderId, cost: ByteCost) -> ByteCost {
        let seconds_per_byte = cost.get_airtime(1).as_secs_f64() * self.get_relative_duration(now, holder, cost);
        cost.max(ByteCost::from(MAX_HIDDEN_COST.min((seconds_per_byte / DURATION_TOLERANCE * 1e9) as u32)))
    }

    /// Returns how long a byte of the next turn of `holder` is expected to take.
    pub fn estimate_seconds_per_byte(&self, now: Instant, holder: HolderId, cost: ByteCost) -> f64 {
        let usual_ratio = self.get_calendar(self.cells.get_cell(holder)).sender_limit.get_duration_ratio();
        // A ratio below 1 is that of devices which are faster than any cost, and says nothing about a slow one.
        let usual_ratio = if cost > ByteCost::from(MAX_HIDDEN_COST) { usual_ratio.max(1.0) } else { usual_ratio };
        cost.get_airtime(1).as_secs_f64()
            * clamp_duration_ratio(usual_ratio * self.get_relative_duration(now, holder, cost))
    }

    /// Returns how many times longer than usual in its cell the last turn of `holder` took, or 1 if that may be chance.
    fn get_relative_duration(&self, now: Instant, holder: HolderId, cost: ByteCost) -> f64 {
        let relative_duration = match self.get_recent_device(now, holder) {
            Some(&DeviceState { observation: Some((seconds_per_byte, previous_cost)), duration_ratio, .. }) => {
                seconds_per_byte / cost.max(previous_cost).get_airtime(1).as_secs_f64() / duration_ratio
            }
            _ => 1.0,
        };
        let is_significant = relative_duration.max(relative_duration.recip()) > DURATION_TOLERANCE;
        if is_significant { relative_duration } else { 1.0 }
    }

    /// Returns a sender of `cell` that has an access point to itself and whose turn is about to end. Any other may use
    /// a busy one.
    pub fn find_preferred_sender(&self, now: Instant, cell: CellId) -> Option<HolderId> {
        let calendar = self.get_calendar(cell);
        let is_preferred = |turn: &&Turn| {
            let (holder, end_time) = (turn.request.holder, turn.get_end_time());
            let max_seconds_per_byte = turn.request.cost.get_airtime(1).as_secs_f64() * LONE_SENDER_DURATION_RATIO;
            turn.measured_seconds_per_byte.is_some_and(|seconds_per_byte| seconds_per_byte <= max_seconds_per_byte)
                && end_time > now
                && end_time <= now + self.get_grant_lead(turn.request)
                && !calendar
                    .turns
                    .values()
                    .any(|other| other.request.holder == holder && other.granted_at > turn.granted_at)
        };
        calendar
            .turns
            .values()
            .filter(|_| calendar.get_sender_limit() > 2)
            .find(is_preferred)
            .map(|turn| turn.request.holder)
    }

    /// A turn that `is_outranked` would never find the link idle, so it takes its minimum share without waiting for that.
    fn find_start_time(&self, now: Instant, request: TurnRequest, airtime: Duration, is_outranked: bool) -> Instant {
        let calendar = self.get_calendar(request.cell);
        let (sender_limit, round_trip) = (calendar.get_sender_limit(), self.get_grant_lead(request));
        if self.find_preferred_sender(now, request.cell) == Some(request.holder) {
            return now;
        }
        // The predicted ends are too early on a congested link, so the airtime in flight has a limit too.
        let is_peer = |other: TurnRequest| {
            if is_outranked { other.class == request.class } else { other.urgency == request.urgency }
        };
        let in_flight = calendar.turns.values().filter(|turn| turn.deadline > now && is_peer(turn.request));
        let max_airtime = match request.urgency {
            Urgency::Critical | Urgency::Foreground => (airtime + round_trip) * sender_limit as u32,
            Urgency::Background if request.class == Class::Maintenance => airtime,
            Urgency::Background => (airtime + round_trip) * sender_limit as u32,
        };
        let get_airtime = |turn: &Turn| {
            let min_airtime = match turn.request {
                _ if turn.is_silent(now, calendar.last_arrival_time) => return UNANSWERED_PROBE_AIRTIME,
                _ if turn.arrivals.is_some() || (turn.byte_count >= MAX_SMALL_TURN_BYTES && !turn.is_timed) => {
                    Duration::ZERO
                }
                TurnRequest { urgency: Urgency::Background, .. } => Duration::ZERO,
                _ if turn.is_timed && turn.planned_start > now => MIN_UNANSWERED_AIRTIME,
                TurnRequest { holder, reports_progress: true, .. } if self.get_recent_device(now, holder).is_none() => {
                    UNANSWERED_PROBE_AIRTIME.mul_f64(turn.byte_count as f64 / self.get_probe_bytes(holder) as f64)
                }
                _ => MIN_UNANSWERED_AIRTIME,
            };
            turn.get_remaining_airtime().min(airtime).max(min_airtime)
        };
        if in_flight.clone().map(get_airtime).sum::<Duration>() > max_airtime {
            return in_flight.map(|turn| turn.deadline).fold(now + airtime / 4, Instant::min);
        }
        if is_outranked {
            return now;
        }
        // A probe is too short to cover the round trip of the next grant, which would find the link idle.
        let is_probe = request.urgency == Urgency::Critical || !self.is_rate_confirmed(request.holder);
        let is_early = is_probe && request.urgency != Urgency::Background && calendar.has_large_turn();
        let round_trip = round_trip.max((self.max_round_trip + self.lead_time) * u32::from(is_early));
        // Progress and deadlines change the prediction, so the caller asks again soon.
        now + (self.skip_window(calendar.find_idle_time(now)) - now).saturating_sub(round_trip).min(airtime / 4)
    }

    fn remove_turn(&mut self, now: Instant, id: TurnId) -> Option<Turn> {
        let calendar = self.calendars.get_mut(&id.cell)?;
        let turn = calendar.turns.remove(&id)?;
        let device = self.devices.entry(turn.request.holder).or_default();
        device.observation = turn.measured_seconds_per_byte.zip(Some(turn.request.cost));
        (device.duration_ratio, device.last_turn_end) = (calendar.sender_limit.get_duration_ratio(), Some(now));
        Some(turn)
    }

    fn get_recent_device(&self, now: Instant, holder: HolderId) -> Option<&DeviceState> {
        let device = self.devices.get(&holder)?;
        (now - device.last_turn_end? < OBSERVATION_LIFETIME).then_some(device)
    }

    fn get_device(&self, holder: HolderId) -> DeviceState {
        self.devices.get(&holder).copied().unwrap_or_default()
    }
}
