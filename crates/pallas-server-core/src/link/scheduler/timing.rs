//! The start and the size of *timed* turns, which the device's gate holds until the previous one has left the air.

use std::time::Duration;

use pallas_wire::ids::ConnectionId;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;

use super::{AirtimeScheduler, TurnRequest};

/// The pause between two turns of hidden stations.
const RESTORE_GUARD: Duration = Duration::from_millis(6);
const SERVICE_GUARD: Duration = Duration::from_millis(3);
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
/// A phone in power save receives its grant only after the next beacon, which is up to this much later.
const MAX_WAKE_UP_LEAD: Duration = Duration::from_millis(100);
/// A turn is late if its cell is idle for this long before its first aggregate frame has arrived.
const MAX_TIMELY_IDLE_TIME: Duration = Duration::from_millis(15);
/// The lead grows by this with a late turn, and falls by a fraction of it with any other. So about that fraction is late.
const WAKE_UP_LEAD_STEP: Duration = Duration::from_millis(10);
const LATE_TURN_DIVISOR: u32 = 10;

/// How much earlier grants leave, because their devices doze.
#[derive(Default)]
pub(super) struct WakeUpLead(Duration);

impl WakeUpLead {
    pub fn record_idle_time(&mut self, idle_time: Duration) {
        self.0 = match idle_time > MAX_TIMELY_IDLE_TIME {
            true => MAX_WAKE_UP_LEAD.min(self.0 + WAKE_UP_LEAD_STEP),
            false => self.0.saturating_sub(WAKE_UP_LEAD_STEP / LATE_TURN_DIVISOR),
        };
    }
}

impl AirtimeScheduler {
    pub fn set_gated_connection(&mut self, holder: HolderId, connection: Option<ConnectionId>) {
        let previous = std::mem::replace(&mut self.devices.entry(holder).or_default().gated_connection, connection);
        self.gated_count = self.gated_count + usize::from(connection.is_some()) - usize::from(previous.is_some());
    }

    pub(super) fn find_timed_connection(&self, request: TurnRequest) -> Option<ConnectionId> {
        self.get_device(request.holder).gated_connection.filter(|_| request.is_uplink)
    }

    pub(super) fn get_guard(&self) -> Duration {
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
            Some(_) => {
                let wake_up_lead =
                    self.wake_up_lead.0 * u32::from(request.reports_progress && !self.has_hidden_stations);
                device.round_trip.max(self.max_round_trip)
                    + GRANT_LEAD
                    + wake_up_lead
                    + self.get_guard() * LEAD_GUARD_MULTIPLE
            }
            None => device.round_trip + self.lead_time,
        }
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
