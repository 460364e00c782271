//! The start and the size of *timed* turns, which the device's gate holds until the previous one has left the air.
//!
//! Among hidden stations, the turns also leave a window in each frame to the short packets of all other devices.

use std::time::Duration;

use pallas_wire::airtime::Frame;
use pallas_wire::ids::ConnectionId;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;

use super::calendar::Calendar;
use super::{AirtimeScheduler, TurnRequest};

/// While a server restores, few packets belong to no turn.
const RESTORE_FRAME: Frame = Frame { period: Duration::from_millis(500), window: Duration::from_millis(22) };
/// In service, only hidden stations need frames, because they double the time to saved.
const SERVICE_FRAME: Frame = Frame { period: Duration::from_millis(100), window: Duration::from_millis(62) };
/// The pause between two turns of hidden stations, and that after a window, in which radios repeat its last packets.
const RESTORE_GUARD: Duration = Duration::from_millis(6);
const SERVICE_GUARD: Duration = Duration::from_millis(3);
const WINDOW_GUARD: Duration = Duration::from_millis(4);
/// A grant waits for the channel, and the device then reads its flash. Collisions add a multiple of the guard to that.
const GRANT_LEAD: Duration = Duration::from_millis(30);
const LEAD_GUARD_MULTIPLE: u32 = 3;
const MIN_PREPARATION_TIME: Duration = Duration::from_millis(4);
/// A radio discards a packet after half a second, and one of several senders may get only a fraction of its cell.
const MAX_TURN_AIRTIME: Duration = Duration::from_millis(250);
const MAX_SHARED_TURN_AIRTIME: Duration = Duration::from_millis(130);
/// The rest of a burst is parity and repairs.
const DATA_PERCENT: u64 = 96;
/// A radio's queue holds a thousand packets, or more if they take less than the given time.
const MAX_QUEUED_BYTES: u64 = 1_300_000;
const MAX_QUEUED_AIRTIME: Duration = Duration::from_millis(80);
/// No turn starts if less time than this is left before a window.
const MIN_TURN_AIRTIME: Duration = Duration::from_millis(8);
/// Frames need this share of devices with a gate. The answers of the others need pauses instead.
const MIN_GATED_SHARE: f64 = 0.9;

impl AirtimeScheduler {
    pub fn set_gated_connection(&mut self, holder: HolderId, connection: Option<ConnectionId>) {
        let previous = std::mem::replace(&mut self.devices.entry(holder).or_default().gated_connection, connection);
        self.gated_count = self.gated_count + usize::from(connection.is_some()) - usize::from(previous.is_some());
    }

    pub(super) fn find_timed_connection(&self, request: TurnRequest) -> Option<ConnectionId> {
        self.get_device(request.holder).gated_connection.filter(|_| request.is_uplink)
    }

    pub(in crate::link) fn set_hidden_stations(&mut self, has_hidden_stations: bool) {
        self.has_hidden_stations = has_hidden_stations;
    }

    pub fn get_frame(&self) -> Option<Frame> {
        let is_gated = self.gated_count as f64 > MIN_GATED_SHARE * self.devices.len() as f64;
        let service_frame = self.has_hidden_stations.then_some(SERVICE_FRAME);
        if self.is_restoring { Some(RESTORE_FRAME) } else { service_frame }.filter(|_| is_gated)
    }

    /// Stations that hear each other lose less by contending with a burst. The senders of a higher limit are in unknown
    /// cells, and a window would leave all of them idle. The idle devices still get the frame, in case it is needed later.
    pub fn get_reserved_frame(&self) -> Option<Frame> {
        self.get_frame().filter(|_| {
            self.has_hidden_stations && self.calendars.values().all(|calendar| calendar.get_sender_limit() == 1)
        })
    }

    /// Returns whether a reply would probably meet a burst.
    pub fn defers_replies(&self, now: Instant) -> bool {
        self.get_reserved_frame().is_some()
            && (!self.is_restoring || self.calendars.values().any(Calendar::has_large_turn))
            && self.handshakes_end <= now
    }

    pub(in crate::link) fn record_slots_end(&mut self, time: Instant) {
        let [older, newer] = self.slot_ends;
        let is_same_window =
            self.get_frame().is_some_and(|frame| frame.find_window_start(time) == frame.find_window_start(newer));
        self.slot_ends = [if is_same_window { older } else { newer }, time];
    }

    fn get_guard(&self) -> Duration {
        match (self.has_hidden_stations, self.is_restoring) {
            (false, _) => Duration::ZERO,
            (true, true) => RESTORE_GUARD,
            (true, false) => SERVICE_GUARD,
        }
    }

    /// Returns how long before its start the turn of `request` is granted.
    pub(super) fn get_grant_lead(&self, request: TurnRequest) -> Duration {
        let device = self.get_device(request.holder);
        match self.find_timed_connection(request) {
            Some(_) => device.round_trip.max(self.max_round_trip) + GRANT_LEAD + self.get_guard() * LEAD_GUARD_MULTIPLE,
            None => device.round_trip + self.lead_time,
        }
    }

    /// Returns the first time from `time` on at which a turn leaves the windows free.
    pub(super) fn skip_window(&self, time: Instant) -> Instant {
        let Some(frame) = self.get_reserved_frame() else { return time };
        let window_start = frame.find_window_start(time + MIN_TURN_AIRTIME + self.get_guard());
        let slots_end = self.slot_ends.into_iter().find(|&end| frame.find_window_start(end) == window_start);
        time.max(slots_end.unwrap_or_default().max(window_start + frame.window) + WINDOW_GUARD)
    }

    /// The access point's long frames make all stations defer and then start together, so they avoid a busy window.
    pub(super) fn find_downlink_time(&self, now: Instant, request: TurnRequest) -> Instant {
        if request.is_uplink || self.is_restoring { now } else { self.skip_window(now) }
    }

    pub(super) fn plan_timed_start(&self, now: Instant, request: TurnRequest) -> Instant {
        let earliest_time = now + self.get_device(request.holder).round_trip + MIN_PREPARATION_TIME;
        let idle_time = self.get_calendar(request.cell).find_idle_time(now);
        self.skip_window(earliest_time.max(idle_time + self.get_guard()))
    }

    pub(super) fn compute_timed_turn_bytes(&self, now: Instant, request: TurnRequest, max_airtime: Duration) -> u64 {
        let start_time = self.plan_timed_start(now, request);
        let max_airtime = max_airtime.min(if self.get_calendar(request.cell).get_sender_limit() == 1 {
            MAX_TURN_AIRTIME
        } else {
            MAX_SHARED_TURN_AIRTIME
        });
        let airtime = self.get_reserved_frame().map_or(max_airtime, |frame| {
            let window_start = frame.find_window_start(start_time) + frame.period;
            max_airtime.min((window_start - start_time).saturating_sub(self.get_guard()))
        });
        let seconds_per_byte = self.estimate_seconds_per_byte(now, request.holder, request.cost);
        let count_bytes = |airtime: Duration| (airtime.as_secs_f64() / seconds_per_byte) as u64;
        (count_bytes(airtime) * DATA_PERCENT / 100).min(MAX_QUEUED_BYTES.max(count_bytes(MAX_QUEUED_AIRTIME)))
    }
}
