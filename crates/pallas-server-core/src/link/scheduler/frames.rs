//! Among hidden stations, the turns leave a window in each frame to the short packets of all other devices.

use std::time::Duration;

use pallas_wire::airtime::Frame;
use pallas_wire::time::Instant;

use super::{AirtimeScheduler, TurnRequest};
use crate::link::MIN_CROWDED_DEVICES;

/// While a server restores, few packets belong to no turn.
const RESTORE_FRAME: Frame =
    Frame { period: Duration::from_millis(500), window: Duration::from_millis(12), slow_window: Duration::ZERO };
const SLOW_RESTORE_FRAME: Frame = Frame { window: Duration::from_millis(22), ..RESTORE_FRAME };
/// In service, only hidden stations need frames, because they double the time to saved.
const SERVICE_FRAME: Frame =
    Frame { period: Duration::from_millis(100), window: Duration::from_millis(50), slow_window: Duration::ZERO };
/// The radio of a slow device repeats a packet for up to 50 ms, which must end between the window and the slots.
const SLOW_SERVICE_FRAME: Frame = Frame {
    period: Duration::from_millis(200),
    window: Duration::from_millis(90),
    slow_window: Duration::from_millis(45),
};
/// The fast devices of a large site need most of the window.
const CROWDED_SLOW_SERVICE_FRAME: Frame = Frame { slow_window: Duration::from_millis(25), ..SLOW_SERVICE_FRAME };
/// Those of a small site need less, and the slots for the backlogs of slow devices get that time.
const SMALL_SLOW_SERVICE_FRAME: Frame = Frame { window: Duration::from_millis(70), ..SLOW_SERVICE_FRAME };
const MAX_SMALL_SITE_DEVICES: usize = 32;
/// Radios repeat the last packets of a window for this long.
const WINDOW_GUARD: Duration = Duration::from_millis(4);
/// No turn starts if less time than this is left before a window.
const MIN_TURN_AIRTIME: Duration = Duration::from_millis(8);
/// A pull has ended once no turn has started for this long.
const MAX_PULL_GAP: Duration = Duration::from_millis(1_200);
const MAX_CONNECTING_TIME: Duration = Duration::from_secs(15);
/// Frames need this share of devices with a gate. The answers of the others need pauses instead.
const MIN_GATED_SHARE: f64 = 0.9;

impl AirtimeScheduler {
    pub(in crate::link) fn set_hidden_stations(&mut self, has_hidden_stations: bool) {
        self.has_hidden_stations = has_hidden_stations;
    }

    pub fn get_frame(&self) -> Option<Frame> {
        let is_gated = self.gated_count as f64 > MIN_GATED_SHARE * self.devices.len() as f64;
        let frame = match (self.is_restoring, self.has_slow_devices) {
            (true, false) => RESTORE_FRAME,
            (true, true) => SLOW_RESTORE_FRAME,
            (false, false) => SERVICE_FRAME,
            (false, true) if self.devices.len() >= MIN_CROWDED_DEVICES => CROWDED_SLOW_SERVICE_FRAME,
            (false, true) if self.devices.len() <= MAX_SMALL_SITE_DEVICES => SMALL_SLOW_SERVICE_FRAME,
            (false, true) => SLOW_SERVICE_FRAME,
        };
        (is_gated && (self.is_restoring || self.has_hidden_stations)).then_some(frame)
    }

    /// Returns the frame in which rounds and all long packets have their times.
    pub fn get_service_frame(&self) -> Option<Frame> {
        self.get_frame().filter(|_| !self.is_restoring)
    }

    /// Stations that hear each other lose less by contending with a burst. The senders of a higher limit are in unknown
    /// cells, and a window would leave all of them idle. The idle devices still get the frame, in case it is needed later.
    pub fn get_reserved_frame(&self) -> Option<Frame> {
        let has_lone_senders = || self.calendars.values().all(|calendar| calendar.get_sender_limit() == 1);
        self.get_frame().filter(|_| self.has_hidden_stations && (!self.is_restoring || has_lone_senders()))
    }

    /// Returns whether a reply would probably meet a burst.
    pub fn defers_replies(&self, now: Instant) -> bool {
        self.get_service_frame().is_some() || self.has_slotted_handshakes(now)
    }

    /// Returns whether hidden stations send the bursts of a restore, between which each handshake needs its slots.
    pub(super) fn has_slotted_handshakes(&self, now: Instant) -> bool {
        self.is_restoring
            && self.get_reserved_frame().is_some()
            && self.last_restore_turn_time.is_some_and(|time| now - time < MAX_PULL_GAP)
    }

    /// Returns whether turns wait for the handshakes of hidden stations. They would only destroy each other, and the
    /// handshakes of a whole site are quicker without slots.
    pub(super) fn defers_pull(&self, now: Instant) -> bool {
        self.is_restoring && self.get_reserved_frame().is_some() && now - self.restore_start < MAX_CONNECTING_TIME
    }

    /// Returns the first time from `time` on at which a turn leaves the windows and their slots free.
    pub(super) fn skip_window(&self, time: Instant) -> Instant {
        let Some(frame) = self.get_reserved_frame() else { return time };
        let window_start = frame.find_window_start(time + MIN_TURN_AIRTIME + self.get_guard());
        let slots_end =
            self.slot_ends.into_iter().find(|&end| end > window_start && end <= window_start + frame.period);
        let start = time.max(slots_end.unwrap_or_default().max(window_start + frame.window) + WINDOW_GUARD);
        let has_space = start + MIN_TURN_AIRTIME + self.get_guard() < window_start + frame.period;
        if has_space { start } else { self.skip_window(window_start + frame.period) }
    }

    /// The access point's long frames make all stations defer and then start together, so they avoid a busy window.
    pub(super) fn find_downlink_time(&self, now: Instant, request: TurnRequest) -> Instant {
        if request.is_uplink || self.is_restoring { now } else { self.skip_window(now) }
    }
}
