//! A device's exclusive time for packets that are too long for a window.
//!
//! A slow phone's packet outlasts every backoff of a station that cannot hear it, so it would be destroyed in each
//! attempt. The device states the airtime that waits in a short packet, and the server answers with a *slot*.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::gate::DeviceTime;

/// A slot starts this much later than planned without meeting the next one.
const MIN_TOLERANCE: Duration = Duration::from_millis(2);
/// The first request is repeated after a round trip and this time, which doubles with each further one.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_millis(60);
/// The requests of all devices that wait for a full calendar would jam the windows.
const REFUSAL_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotRequest {
    pub sent_at: DeviceTime,
    pub airtime_micros: u16,
    /// The number of earlier requests that have led to no usable slot.
    pub failure_count: u8,
}

impl SlotRequest {
    pub fn new(clock_ms: u16, airtime: Duration) -> Self {
        let airtime_micros = airtime.as_micros().try_into().unwrap_or(u16::MAX);
        Self { sent_at: clock_ms.to_le_bytes(), airtime_micros, failure_count: 0 }
    }

    pub fn get_airtime(self) -> Duration {
        Duration::from_micros(self.airtime_micros.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotAdvice {
    pub start: DeviceTime,
    pub airtime_micros: u16,
}

#[derive(Clone, Copy, Debug)]
struct GrantedSlot {
    /// When the radio has sent the packets that the slot has taken.
    idle_time: Instant,
    end: Instant,
    is_used: bool,
}

#[derive(Clone, Debug)]
pub struct Slot {
    granted: Option<GrantedSlot>,
    request_time: Instant,
    failure_count: u8,
    /// It follows the lateness of this process's timers, so that a busy host still sends.
    tolerance: Duration,
}

impl Slot {
    pub fn new(now: Instant) -> Self {
        Self { granted: None, request_time: now, failure_count: 0, tolerance: MIN_TOLERANCE }
    }

    pub fn open_slot(&mut self, start: Instant, airtime: Duration) {
        self.granted = Some(GrantedSlot { idle_time: start, end: start + airtime, is_used: false });
    }

    /// Returns when the packets that wait can leave, or `None` if they need a request.
    pub fn get_start_time(&self) -> Option<Instant> {
        self.granted.map(|slot| slot.idle_time)
    }

    pub fn get_request_time(&self) -> Instant {
        self.request_time
    }

    /// Returns whether a packet would leave behind another one of the same slot.
    pub fn is_used(&self) -> bool {
        self.granted.is_some_and(|slot| slot.is_used)
    }

    /// Ends a slot that has started and that no packet waits for.
    pub fn release_slot(&mut self, now: Instant) {
        self.granted.take_if(|slot| slot.idle_time <= now);
    }

    pub fn is_open(&self, now: Instant) -> bool {
        self.granted.is_some_and(|slot| slot.is_used || slot.idle_time <= now)
    }

    /// Returns whether a packet of `airtime` may leave `now`. The first one that may not ends an open slot.
    pub fn try_take_airtime(&mut self, now: Instant, airtime: Duration) -> bool {
        let is_open = self.is_open(now);
        let Some(slot) = self.granted.take_if(|_| is_open) else { return false };
        let (idle_time, lateness) = (slot.idle_time.max(now) + airtime, now - slot.idle_time);
        let fits = if slot.is_used { idle_time <= slot.end + MIN_TOLERANCE / 2 } else { lateness <= self.tolerance };
        if !slot.is_used {
            self.tolerance =
                if fits { MIN_TOLERANCE.max(self.tolerance * 7 / 8) } else { lateness.min(self.tolerance * 2) };
        }
        if fits {
            (self.granted, self.failure_count) = (Some(GrantedSlot { idle_time, is_used: true, ..slot }), 0);
        }
        self.request_time = now;
        fits
    }

    pub fn record_refusal(&mut self, now: Instant) {
        self.request_time = now + REFUSAL_DELAY.mul_f64(rand::random_range(0.5..1.5));
    }

    /// Returns `request` with the count of its failed predecessors.
    pub fn record_request(
        &mut self,
        now: Instant,
        request: SlotRequest,
        round_trip: Duration,
        max_interval: Duration,
    ) -> SlotRequest {
        let request = SlotRequest { failure_count: self.failure_count, ..request };
        let timeout = max_interval.min(round_trip + FIRST_REQUEST_TIMEOUT * (1 << self.failure_count.min(8)));
        (self.request_time, self.failure_count) = (now + timeout, self.failure_count.saturating_add(1));
        request
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AIRTIME: Duration = Duration::from_millis(5);

    #[test]
    fn a_slot_takes_packets_from_its_start_until_it_is_full() {
        let (now, mut slot) = (Instant::now(), Slot::new(Instant::now()));
        let start = now + Duration::from_millis(100);
        slot.open_slot(start, 2 * AIRTIME);
        let results = [now, start, start, start].map(|time| slot.try_take_airtime(time, AIRTIME));
        assert_eq!((results, slot.get_start_time()), ([false, true, true, false], None));
    }

    #[test]
    fn a_process_whose_timers_are_always_late_still_sends() {
        let (start, mut slot) = (Instant::now(), Slot::new(Instant::now()));
        let miss_count = (0..20).position(|_| {
            slot.open_slot(start, AIRTIME);
            slot.try_take_airtime(start + Duration::from_millis(30), AIRTIME)
        });
        assert_eq!(miss_count, Some(4));
    }
}
