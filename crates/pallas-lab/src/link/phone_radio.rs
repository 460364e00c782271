//! A phone's Wi-Fi radio, which saves power between packets and filters broadcasts.

use std::ops::Range;
use std::time::Duration;

pub const BEACON_INTERVAL: Duration = Duration::from_micros(102_400);
/// The access point sends broadcasts after every third beacon.
const DTIM_PERIOD: u32 = 3;
/// The radio dozes after this long without a packet.
pub const ACTIVE_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct PhoneRadio {
    /// A frozen process receives nothing. This is the worst case: many phones wake for a unicast packet.
    pub is_frozen: bool,
    pub has_multicast_lock: bool,
    active_period: Range<Duration>,
}

pub fn round_up_time(time: Duration, interval: Duration) -> Duration {
    interval * time.as_micros().div_ceil(interval.as_micros()) as u32
}

impl PhoneRadio {
    pub fn record_transmission(&mut self, time: Duration) {
        self.active_period = self.active_period.start.min(time)..time + ACTIVE_TIMEOUT;
    }

    /// Returns when the phone gets a packet. The access point holds it until the next beacon if the radio dozes.
    pub fn receive_unicast(&mut self, arrival: Duration) -> Option<Duration> {
        if arrival >= self.active_period.end {
            self.active_period.start = round_up_time(arrival, BEACON_INTERVAL);
        }
        let delivery = arrival.max(self.active_period.start);
        self.active_period.end = delivery + ACTIVE_TIMEOUT;
        (!self.is_frozen).then_some(delivery)
    }

    pub fn receive_broadcast(&self, arrival: Duration) -> Option<Duration> {
        (self.has_multicast_lock && !self.is_frozen).then(|| round_up_time(arrival, DTIM_PERIOD * BEACON_INTERVAL))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_dozing_radio_waits_for_a_beacon_and_broadcasts_need_the_lock() {
        let mut radio = PhoneRadio::default();
        for (arrival_ms, expected_ms) in [(1000, 1024), (1010, 1024), (1100, 1100), (2000, 2048)] {
            let delivery = radio.receive_unicast(Duration::from_millis(arrival_ms));
            assert_eq!(delivery, Some(Duration::from_millis(expected_ms)));
        }
        assert_eq!(radio.receive_broadcast(Duration::from_secs(3)), None);
        radio.has_multicast_lock = true;
        assert_eq!(radio.receive_broadcast(Duration::from_secs(3)), Some(Duration::from_millis(3072)));
    }
}
