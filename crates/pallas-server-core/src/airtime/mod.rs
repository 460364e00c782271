//! The one owner of the link's time. Every bulk transfer, in either direction, runs in a *turn* that it grants.
//!
//! Stations of one Wi-Fi cell collide when they send at once, so turns follow each other. The scheduler predicts when
//! each leaves the air, and grants the next one a round trip earlier. journal/airtime-scheduler.md has the options.

#[cfg(any(test, feature = "simulation"))]
pub mod link_model;
mod sender_limit;

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::airtime::{ByteCost, LONG_SAMPLE_BYTES, SHORT_SAMPLE_BYTES};
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use rustc_hash::FxHashMap;

use self::sender_limit::SenderLimit;

/// A turn is sent in one burst, so it must fit into a queue of 100 ms.
const FOREGROUND_TURN_AIRTIME: Duration = Duration::from_millis(80);
/// All that background work may add to the latency of a write.
const BACKGROUND_TURN_AIRTIME: Duration = Duration::from_millis(20);
/// Background turns start this multiple of their airtime apart.
const BACKGROUND_PERIOD_MULTIPLE: u32 = 4;
const MAX_TURN_BYTES: u64 = 1 << 20;
/// A turn that takes this much longer than planned has failed.
const TURN_TIMEOUT: Duration = Duration::from_millis(200);
/// The timeout of a device doubles with each failed turn in a row, up to this many times.
const MAX_TIMEOUT_DOUBLINGS: u32 = 8;
/// Arrivals closer than three aggregate frames show no rate, unless they carry this many bytes.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(16);
const MIN_SAMPLE_BYTES: u64 = 256 << 10;
/// How long the result of a device's turn predicts its next one.
const OBSERVATION_LIFETIME: Duration = Duration::from_secs(60);
/// A turn may be this much slower than usual by chance.
const DURATION_TOLERANCE: f64 = 1.3;
/// How long others are preferred to a device whose turn has failed. The transport ends a dead connection sooner.
const FAILURE_LIFETIME: Duration = Duration::from_secs(6);
/// The limit on a device's first turn grows by this factor with each first turn that goes as planned.
const FIRST_TURN_GROWTH_FACTOR: f64 = 1.1;
/// The grant and the acknowledgements of a turn, and the error of its start time.
const TURN_OVERHEAD: Duration = Duration::from_millis(2);
/// An unanswered turn counts as at least this much airtime in flight, so that small turns cannot congest the link.
const MIN_UNANSWERED_AIRTIME: Duration = Duration::from_millis(16);
/// The grants move by this much toward the time at which half of the turns follow their predecessor without a gap.
const LEAD_TIME_STEP: Duration = Duration::from_millis(1);
const MAX_LEAD_TIME: Duration = Duration::from_millis(60);
/// A turn whose first message comes later than this after the previous message has found the link idle.
const MAX_MESSAGE_GAP: Duration = Duration::from_millis(7);
/// No turn starts for this long after a device has connected. The pauses add up to at most the second value.
const HANDSHAKE_PAUSE: Duration = Duration::from_millis(25);
const MAX_PAUSE: Duration = Duration::from_millis(150);
/// A site with more connections has many cells, and its handshakes take too long to wait for.
const MAX_PAUSING_CONNECTIONS: usize = 640;
/// A turn that its owner never finishes is forgotten after this long.
const TURN_LIFETIME: Duration = Duration::from_secs(600);

/// Whether a transfer competes with the site's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// Like [`Self::Foreground`], and ahead of it.
    Critical,
    /// The site waits for the transfer, so it may take the whole link.
    Foreground,
    Background,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TurnId(u64);

/// The device at the other end of a transfer, and what its bytes cost when it has its cell to itself.
#[derive(Clone, Copy, Debug)]
pub struct TurnRequest {
    pub holder: HolderId,
    pub cost: ByteCost,
    pub urgency: Urgency,
}

struct Turn {
    request: TurnRequest,
    byte_count: u64,
    /// Whether the turn was planned to follow another directly.
    is_successor: bool,
    started_at: Instant,
    deadline: Instant,
    /// When the last byte is expected to leave the air.
    end_time: Instant,
    seconds_per_byte: f64,
    /// The times and end offsets of the first and the furthest arrival.
    arrivals: Option<[(Instant, u64); 2]>,
}

impl Turn {
    fn shows_rate(&self) -> bool {
        self.byte_count >= 2 * SHORT_SAMPLE_BYTES
    }

    fn count_remaining_bytes(&self) -> u64 {
        self.byte_count.saturating_sub(self.arrivals.map_or(0, |[_, (_, offset)]| offset))
    }

    fn get_remaining_airtime(&self) -> Duration {
        Duration::from_secs_f64(self.seconds_per_byte * self.count_remaining_bytes() as f64)
    }

    fn measure_seconds_per_byte(&self) -> Option<f64> {
        let [first, last] = self.arrivals?;
        let (duration, byte_count) = (last.0 - first.0, last.1 - first.1);
        (duration >= MIN_SAMPLE_DURATION || byte_count >= MIN_SAMPLE_BYTES)
            .then(|| duration.max(Duration::from_millis(1)).as_secs_f64() / byte_count as f64)
    }
}

#[derive(Clone, Copy, Default)]
struct DeviceState {
    round_trip: Duration,
    /// The seconds per byte of the last turn, which include the wait for other senders, and the cost at that time.
    observation: Option<(f64, ByteCost)>,
    /// The duration ratio of the site at the time of `observation`.
    duration_ratio: f64,
    last_turn_end: Option<Instant>,
    consecutive_failure_count: u32,
    is_rate_confirmed: bool,
}

pub struct AirtimeScheduler {
    turns: BTreeMap<TurnId, Turn>,
    turn_count: u64,
    devices: FxHashMap<HolderId, DeviceState>,
    sender_limit: SenderLimit,
    /// The limit on the turn of a device whose rate is not confirmed. It is low while such devices turn out to be slow.
    max_first_turn_bytes: u64,
    /// How long devices take to answer a grant, beyond their round trip.
    lead_time: Duration,
    last_arrival_time: Instant,
    paused_until: Instant,
    /// Until then, a critical turn is waiting.
    critical_request_expiry: Instant,
    next_background_time: Instant,
}

impl Default for AirtimeScheduler {
    fn default() -> Self {
        Self {
            turns: BTreeMap::new(),
            turn_count: 0,
            devices: FxHashMap::default(),
            sender_limit: SenderLimit::default(),
            max_first_turn_bytes: LONG_SAMPLE_BYTES,
            lead_time: Duration::ZERO,
            last_arrival_time: Instant::default(),
            paused_until: Instant::default(),
            critical_request_expiry: Instant::default(),
            next_background_time: Instant::default(),
        }
    }
}

impl AirtimeScheduler {
    /// Records the shortest round trip that the transport has seen on the connection of `holder`.
    pub fn record_round_trip(&mut self, holder: HolderId, round_trip: Duration) {
        self.devices.entry(holder).or_default().round_trip = round_trip;
    }

    /// Returns how many turns may be on the air at once.
    pub fn get_sender_limit(&self) -> usize {
        self.sender_limit.get_limit()
    }

    /// Leaves the link to the devices that are connecting. Beside a burst, their small packets would each risk a collision
    /// that costs a whole aggregate frame, and those of hidden stations would not arrive at all.
    pub fn reserve_handshake(&mut self, now: Instant, connection_count: usize) {
        if connection_count < MAX_PAUSING_CONNECTIONS {
            self.extend_pause(now, now, HANDSHAKE_PAUSE);
        }
    }

    /// Leaves `airtime` after the current turn to an exchange of small messages with many devices, for the same reason.
    pub fn reserve_airtime(&mut self, now: Instant, airtime: Duration) {
        if let Some(turn) = self.find_limiting_turn(now, 1, Duration::ZERO).filter(|_| self.get_sender_limit() == 1) {
            self.extend_pause(now, turn.end_time, airtime);
        }
    }

    fn extend_pause(&mut self, now: Instant, start_time: Instant, duration: Duration) {
        self.paused_until = (self.paused_until.max(start_time) + duration).min(now + MAX_PAUSE);
        if self.paused_until - now > HANDSHAKE_PAUSE {
            self.sender_limit.restart_interval(self.paused_until);
        }
    }

    /// Records that a message of `holder` has arrived far slower than expected.
    pub fn record_slow_sender(&mut self, holder: HolderId) {
        let mut turns = self.turns.values().filter(|turn| turn.request.holder == holder);
        if turns.any(|turn| turn.arrivals.is_none() && turn.shows_rate()) {
            tracing::debug!(%holder, "a sender is slower than expected");
            self.max_first_turn_bytes = LONG_SAMPLE_BYTES;
            // Rates change for many devices at once, as when an access point fails.
            if self.get_device(holder).is_rate_confirmed {
                self.devices.values_mut().for_each(|device| device.is_rate_confirmed = false);
            }
        }
    }

    /// Returns the most bytes that a turn which starts `now` may carry, or the time at which to ask again.
    pub fn request_turn(&mut self, now: Instant, request: TurnRequest) -> Result<u64, Instant> {
        let (airtime, earliest_time) = match request.urgency {
            Urgency::Critical => (FOREGROUND_TURN_AIRTIME, now),
            Urgency::Foreground => (FOREGROUND_TURN_AIRTIME, self.critical_request_expiry),
            Urgency::Background => (BACKGROUND_TURN_AIRTIME, self.next_background_time),
        };
        let start_time = earliest_time.max(self.paused_until).max(self.find_start_time(now, request, airtime));
        if request.urgency == Urgency::Critical {
            self.critical_request_expiry = start_time + MIN_SAMPLE_DURATION * u32::from(start_time > now);
        }
        if start_time > now {
            if request.urgency == Urgency::Foreground {
                self.sender_limit.record_waiting_turn();
            }
            return Err(start_time);
        }
        let byte_count = airtime.as_secs_f64() / self.estimate_seconds_per_byte(now, request.holder, request.cost);
        let max_bytes =
            if self.get_device(request.holder).is_rate_confirmed { MAX_TURN_BYTES } else { self.max_first_turn_bytes };
        Ok((byte_count as u64).clamp(SHORT_SAMPLE_BYTES, max_bytes))
    }

    /// Starts the turn that [`Self::request_turn`] has granted. Its owner ends it with [`Self::finish_turn`] or
    /// [`Self::cancel_turn`]. One that it abandons delays others only until its timeout.
    pub fn start_turn(&mut self, now: Instant, request: TurnRequest, byte_count: u64) -> TurnId {
        self.turns.retain(|_, turn| now - turn.started_at < TURN_LIFETIME);
        let device = self.get_device(request.holder);
        let seconds_per_byte = self.estimate_seconds_per_byte(now, request.holder, request.cost);
        let airtime = Duration::from_secs_f64(seconds_per_byte * byte_count as f64);
        let timeout = TURN_TIMEOUT * (1 << device.consecutive_failure_count.min(MAX_TIMEOUT_DOUBLINGS));
        if request.urgency == Urgency::Background {
            self.next_background_time = now + airtime * BACKGROUND_PERIOD_MULTIPLE;
        }
        let turn = Turn {
            request,
            byte_count,
            is_successor: self.get_sender_limit() == 1
                && self.find_limiting_turn(now, 1, device.round_trip / 2).is_some(),
            started_at: now,
            deadline: now + 2 * device.round_trip + airtime + timeout,
            end_time: now + device.round_trip + self.lead_time + airtime + TURN_OVERHEAD,
            seconds_per_byte,
            arrivals: None,
        };
        self.turn_count += 1;
        tracing::trace!(turn = self.turn_count, holder = %request.holder, byte_count, ?airtime, round_trip = ?device.round_trip, lead_time = ?self.lead_time, "granted a turn");
        self.turns.insert(TurnId(self.turn_count), turn);
        TurnId(self.turn_count)
    }

    /// Records the arrival of a message that ends at `end_offset` of turn `id`. Earlier ones may await retransmission.
    pub fn record_progress(&mut self, now: Instant, id: TurnId, end_offset: u64) {
        let Some(turn) = self.turns.get_mut(&id) else { return };
        let (first_arrival, previous_offset) = turn.arrivals.map_or(((now, end_offset), 0), |[a, b]| (a, b.1));
        if end_offset <= previous_offset {
            return;
        }
        let gap = now - std::mem::replace(&mut self.last_arrival_time, now);
        if turn.arrivals.is_none() && turn.is_successor {
            let was_idle = gap > MAX_MESSAGE_GAP.max(TURN_OVERHEAD + turn.request.cost.get_airtime(end_offset));
            let lead_time = self.lead_time + 2 * LEAD_TIME_STEP * u32::from(was_idle);
            self.lead_time = lead_time.saturating_sub(LEAD_TIME_STEP).min(MAX_LEAD_TIME);
        }
        turn.arrivals = Some([first_arrival, (now, end_offset)]);
        turn.seconds_per_byte = turn.measure_seconds_per_byte().unwrap_or(turn.seconds_per_byte);
        turn.end_time = now + turn.get_remaining_airtime();
        self.sender_limit.record_delivery(now, turn.request.cost.get_airtime(end_offset - previous_offset));
    }

    /// Returns when turn `id` should be cancelled. One that is mostly through has time for its retransmissions.
    pub fn get_deadline(&self, id: TurnId) -> Instant {
        self.turns.get(&id).map_or(Instant::default(), |turn| {
            let is_mostly_through = turn.count_remaining_bytes() <= turn.byte_count / 2;
            turn.deadline + (turn.deadline - turn.started_at) * 2 * u32::from(is_mostly_through)
        })
    }

    /// Ends a turn whose bytes have all arrived.
    pub fn finish_turn(&mut self, now: Instant, id: TurnId) {
        let Some(byte_count) = self.turns.get(&id).map(|turn| turn.byte_count) else { return };
        self.record_progress(now, id, byte_count);
        let Some(turn) = self.remove_turn(now, id) else { return };
        tracing::trace!(turn = id.0, first = ?turn.arrivals.map(|[a, _]| a.0 - turn.started_at), last = ?turn.arrivals.map(|[_, b]| b.0 - turn.started_at), "finished a turn");
        let device = self.devices.entry(turn.request.holder).or_default();
        device.consecutive_failure_count = 0;
        if turn.shows_rate() && !std::mem::replace(&mut device.is_rate_confirmed, true) {
            self.max_first_turn_bytes =
                MAX_TURN_BYTES.min((self.max_first_turn_bytes as f64 * FIRST_TURN_GROWTH_FACTOR) as u64);
        }
        if let Some(seconds_per_byte) = turn.measure_seconds_per_byte() {
            let ratio = seconds_per_byte / turn.request.cost.get_airtime(1).as_secs_f64();
            self.sender_limit.record_duration_ratio(ratio);
        }
        if turn.request.urgency == Urgency::Background && id == TurnId(self.turn_count) {
            let period = (now - turn.started_at) * BACKGROUND_PERIOD_MULTIPLE;
            self.next_background_time = self.next_background_time.min(turn.started_at + period);
        }
    }

    /// Ends a turn that has missed its deadline or lost its connection.
    pub fn cancel_turn(&mut self, now: Instant, id: TurnId) {
        let Some(turn) = self.remove_turn(now, id) else { return };
        tracing::debug!(turn = id.0, holder = %turn.request.holder, remaining_bytes = turn.count_remaining_bytes(), "cancelled a turn");
        self.devices.entry(turn.request.holder).or_default().consecutive_failure_count += 1;
        // If nothing arrives at all, the link has failed or collapsed, and more turns would only keep it so.
        if self.last_arrival_time < turn.started_at {
            self.extend_pause(now, now, MAX_PAUSE);
        }
    }

    /// Returns whether the last turn of `holder` was cancelled, and recently.
    pub fn has_failed(&self, now: Instant, holder: HolderId) -> bool {
        let device = self.get_device(holder);
        device.consecutive_failure_count > 0 && device.last_turn_end.is_some_and(|time| now - time < FAILURE_LIFETIME)
    }

    /// Raises `cost` if the last turn of `holder` was clearly slower. One message cannot show a rate above 13 Mbit/s.
    pub fn correct_cost(&self, now: Instant, holder: HolderId, cost: ByteCost) -> ByteCost {
        let seconds_per_byte =
            self.estimate_seconds_per_byte(now, holder, cost) / self.sender_limit.get_duration_ratio();
        cost.max(ByteCost::from((seconds_per_byte / DURATION_TOLERANCE * 1e9) as u32))
    }

    /// Returns how long a byte of the next turn of `holder` is expected to take.
    pub fn estimate_seconds_per_byte(&self, now: Instant, holder: HolderId, cost: ByteCost) -> f64 {
        match self.get_recent_device(now, holder) {
            Some(&DeviceState { observation: Some((seconds_per_byte, previous_cost)), duration_ratio, .. }) => {
                seconds_per_byte * cost.get_ratio(previous_cost).min(1.0) * self.sender_limit.get_duration_ratio()
                    / duration_ratio
            }
            _ => cost.get_airtime(1).as_secs_f64() * self.sender_limit.get_duration_ratio(),
        }
    }

    /// Returns the sender whose turn leaves the air next, unless that turn is slower than most. A further turn of that
    /// device collides with nothing, and keeps a cell busy that few others use.
    pub fn find_preferred_sender(&self, now: Instant) -> Option<HolderId> {
        let turn = self.find_limiting_turn(now, self.get_sender_limit(), Duration::ZERO)?;
        let usual_seconds_per_byte =
            turn.request.cost.get_airtime(1).as_secs_f64() * self.sender_limit.get_duration_ratio();
        (turn.measure_seconds_per_byte()? <= usual_seconds_per_byte * 1.1).then_some(turn.request.holder)
    }

    /// Returns the turn after whose end fewer than `sender_limit` are on the air, unless that is so within `delay`.
    fn find_limiting_turn(&self, now: Instant, sender_limit: usize, delay: Duration) -> Option<&Turn> {
        let on_air = self.turns.values().filter(|turn| turn.end_time > now + delay && turn.deadline > now);
        let mut turns = Vec::from_iter(on_air);
        turns.sort_by_key(|turn| std::cmp::Reverse(turn.end_time));
        turns.get(sender_limit - 1).copied()
    }

    fn find_start_time(&self, now: Instant, request: TurnRequest, airtime: Duration) -> Instant {
        let (sender_limit, round_trip) =
            (self.get_sender_limit(), self.get_device(request.holder).round_trip + self.lead_time);
        // The predicted ends are too early on a congested link, so the airtime in flight has a limit too.
        let in_flight =
            self.turns.values().filter(|turn| turn.deadline > now && turn.request.urgency == request.urgency);
        let max_airtime = match request.urgency {
            Urgency::Critical | Urgency::Foreground => (airtime + round_trip) * sender_limit as u32,
            Urgency::Background => airtime,
        };
        let get_airtime = |turn: &Turn| {
            turn.get_remaining_airtime().max(
                MIN_UNANSWERED_AIRTIME
                    * u32::from(turn.arrivals.is_none() && turn.request.urgency != Urgency::Background),
            )
        };
        if in_flight.clone().map(get_airtime).sum::<Duration>() > max_airtime {
            return in_flight.map(|turn| turn.deadline).fold(now + airtime / 4, Instant::min);
        }
        match self.find_limiting_turn(now, sender_limit, round_trip) {
            Some(turn) => turn.deadline.min(now + ((turn.end_time - now) - round_trip)),
            None => now,
        }
    }

    fn remove_turn(&mut self, now: Instant, id: TurnId) -> Option<Turn> {
        let turn = self.turns.remove(&id)?;
        let device = self.devices.entry(turn.request.holder).or_default();
        device.observation = turn.measure_seconds_per_byte().zip(Some(turn.request.cost));
        (device.duration_ratio, device.last_turn_end) = (self.sender_limit.get_duration_ratio(), Some(now));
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
