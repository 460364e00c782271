//! Decides when a device sends its beacon, and which neighbor it dials next. It does no I/O and reads no clock.
//!
//! Every interval grows with the number of neighbors, so their total rate is the same in a team and on a large site. A
//! timer is drawn as a fraction of its interval, and so recedes while hundreds of devices hear of each other.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use pallas_wire::relay::MAX_TEAM_NEIGHBOR_COUNT;
use rand::seq::IteratorRandom;
use tokio::time::Instant;

const MIN_BEACON_INTERVAL: Duration = Duration::from_secs(1);
const BEACON_INTERVAL_PER_NEIGHBOR: Duration = Duration::from_millis(100);
/// The first beacons come sooner, because the other intervals depend on their count.
const FIRST_BEACON_INTERVAL_PER_NEIGHBOR: Duration = Duration::from_millis(15);
/// A handshake takes about 20 ms of a cell.
const DIAL_INTERVAL_PER_NEIGHBOR: Duration = Duration::from_millis(40);
/// On a large site a device needs few connections, so it waits longer for the first, and then dials again soon.
const FIRST_SITE_DIAL_INTERVAL_PER_NEIGHBOR: Duration = Duration::from_millis(70);
const SITE_DIAL_INTERVAL_PER_NEIGHBOR: Duration = Duration::from_millis(10);
/// Each failed handshake on a large site doubles the first interval, up to this many times.
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// The first beacons show whether the device is in a team or on a large site.
const FIRST_DIAL_DELAY: Duration = Duration::from_millis(500);
/// A neighbor is forgotten after this many intervals without its beacon.
const EXPIRY_INTERVAL_COUNT: u32 = 5;
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(120);
/// A connection that ends sooner counts as a failure: the neighbor may be refusing this device.
const STABLE_CONNECTION_DURATION: Duration = Duration::from_secs(10);
/// Bounds the memory that forged beacons can take.
const MAX_NEIGHBOR_COUNT: usize = 2_000;
/// Outside a team, a device dials until it has the first number of connections, and accepts up to the second.
const SITE_CONNECTION_COUNTS: (usize, usize) = (2, 10);

/// What a device's beacon has in the field of the instance id.
#[derive(Clone, Copy)]
pub struct BeaconFields {
    /// Random at each activation of the sender, below 2^20.
    pub instance_id: u32,
    /// The devices that the sender has heard itself. It tells a newcomer at once that the site is large.
    pub heard_count: usize,
}

impl BeaconFields {
    const ID_BITS: u32 = 20;

    pub fn draw_instance_id() -> u32 {
        rand::random_range(0..1 << Self::ID_BITS)
    }

    pub fn encode(self) -> u32 {
        (self.heard_count as u32) << Self::ID_BITS | self.instance_id
    }

    pub fn decode(encoded: u32) -> Self {
        Self { instance_id: encoded % (1 << Self::ID_BITS), heard_count: (encoded >> Self::ID_BITS) as usize }
    }
}

struct Neighbor {
    beacon: BeaconFields,
    heard_time: Instant,
    failure_count: u32,
    retry_time: Instant,
}

/// Expires after a random fraction of an interval that may change meanwhile.
struct Timer {
    start_time: Instant,
    fraction: f64,
}

impl Timer {
    fn start(start_time: Instant, min_fraction: f64) -> Self {
        Self { start_time, fraction: min_fraction + rand::random::<f64>() }
    }

    fn get_deadline(&self, interval: Duration) -> Instant {
        self.start_time + interval.mul_f64(self.fraction)
    }
}

pub struct Neighbors {
    neighbors: HashMap<SocketAddr, Neighbor>,
    /// The largest count in the last beacons of `neighbors`. It falls only with an own beacon.
    max_heard_count: usize,
    beacon_timer: Timer,
    dial_timer: Timer,
    has_sent_beacon: bool,
    has_dialed: bool,
    /// The handshakes that have failed since the last success.
    failed_handshake_count: u32,
}

impl Neighbors {
    pub fn new(now: Instant) -> Self {
        Self {
            neighbors: HashMap::new(),
            max_heard_count: 0,
            has_sent_beacon: false,
            has_dialed: false,
            failed_handshake_count: 0,
            beacon_timer: Timer::start(now, 0.0),
            dial_timer: Timer::start(now + FIRST_DIAL_DELAY, 0.0),
        }
    }

    pub fn count_heard_neighbors(&self) -> usize {
        self.neighbors.len()
    }

    /// Returns the best estimate of the devices in reach.
    pub fn count_neighbors(&self) -> usize {
        self.max_heard_count.max(self.neighbors.len()).min(MAX_NEIGHBOR_COUNT)
    }

    pub fn is_team(&self) -> bool {
        self.count_neighbors() <= MAX_TEAM_NEIGHBOR_COUNT
    }

    pub fn find_instance_id(&self, address: SocketAddr) -> Option<u32> {
        self.neighbors.get(&address).map(|neighbor| neighbor.beacon.instance_id)
    }

    /// Returns whether the device at `address` has restarted since its last beacon.
    pub fn record_beacon(&mut self, now: Instant, address: SocketAddr, beacon: BeaconFields) -> bool {
        if self.neighbors.len() >= MAX_NEIGHBOR_COUNT && !self.neighbors.contains_key(&address) {
            return false;
        }
        self.max_heard_count = self.max_heard_count.max(beacon.heard_count);
        let neighbor = Neighbor { beacon, heard_time: now, failure_count: 0, retry_time: now };
        let neighbor = self.neighbors.entry(address).or_insert(neighbor);
        neighbor.heard_time = now;
        let has_restarted = std::mem::replace(&mut neighbor.beacon, beacon).instance_id != beacon.instance_id;
        if has_restarted {
            (neighbor.failure_count, neighbor.retry_time) = (0, now);
        }
        has_restarted
    }

    pub fn record_successful_handshake(&mut self) {
        self.failed_handshake_count = 0;
    }

    /// Records that a handshake with `address` has failed, or that its connection has ended after `duration`.
    pub fn record_end(&mut self, now: Instant, address: SocketAddr, duration: Duration) {
        self.failed_handshake_count += u32::from(duration.is_zero());
        if let Some(neighbor) = self.neighbors.get_mut(&address) {
            neighbor.failure_count = if duration < STABLE_CONNECTION_DURATION { neighbor.failure_count + 1 } else { 0 };
            let delay = FIRST_RETRY_DELAY.saturating_mul(2_u32.saturating_pow(neighbor.failure_count)) / 2;
            neighbor.retry_time = now + delay.min(MAX_RETRY_DELAY);
        }
    }

    fn get_beacon_interval(&self) -> Duration {
        let interval =
            if self.has_sent_beacon { BEACON_INTERVAL_PER_NEIGHBOR } else { FIRST_BEACON_INTERVAL_PER_NEIGHBOR };
        MIN_BEACON_INTERVAL.max(interval * self.count_neighbors() as u32)
    }

    pub fn get_beacon_time(&self) -> Instant {
        self.beacon_timer.get_deadline(self.get_beacon_interval())
    }

    /// Restarts the beacon's timer, and forgets the silent neighbors that `is_connected` rejects.
    pub fn record_own_beacon(&mut self, now: Instant, is_connected: impl Fn(SocketAddr) -> bool) {
        self.has_sent_beacon = true;
        let max_age = self.get_beacon_interval() * EXPIRY_INTERVAL_COUNT;
        self.neighbors.retain(|&address, neighbor| now - neighbor.heard_time < max_age || is_connected(address));
        let recent = self.neighbors.values().filter(|neighbor| now - neighbor.heard_time < max_age);
        self.max_heard_count = recent.map(|neighbor| neighbor.beacon.heard_count).max().unwrap_or(0);
        self.beacon_timer = Timer::start(now, 0.5);
    }

    /// Returns the number of connections up to which the device dials, and up to which it accepts.
    pub fn get_connection_limits(&self) -> (usize, usize) {
        if self.is_team() { (MAX_TEAM_NEIGHBOR_COUNT, MAX_TEAM_NEIGHBOR_COUNT) } else { SITE_CONNECTION_COUNTS }
    }

    /// Returns when the device may dial a neighbor that `is_connected` rejects.
    pub fn find_dial_time(&self, is_connected: impl Fn(SocketAddr) -> bool) -> Option<Instant> {
        let candidates = self.neighbors.iter().filter(|&(&address, _)| !is_connected(address));
        let retry_time = candidates.map(|(_, neighbor)| neighbor.retry_time).min()?;
        let interval = match self.failed_handshake_count {
            _ if self.is_team() => DIAL_INTERVAL_PER_NEIGHBOR,
            0 if self.has_dialed => SITE_DIAL_INTERVAL_PER_NEIGHBOR,
            // Handshakes that fail may be what congests the link.
            count => FIRST_SITE_DIAL_INTERVAL_PER_NEIGHBOR * (1 << count.min(MAX_BACKOFF_EXPONENT)),
        };
        Some(retry_time.max(self.dial_timer.get_deadline(interval * self.count_neighbors() as u32)))
    }

    pub fn select_address(&mut self, now: Instant, is_connected: impl Fn(SocketAddr) -> bool) -> Option<SocketAddr> {
        (self.dial_timer, self.has_dialed) = (Timer::start(now, 0.0), true);
        let is_due =
            |&(&address, neighbor): &(&SocketAddr, &Neighbor)| neighbor.retry_time <= now && !is_connected(address);
        self.neighbors.iter().filter(is_due).map(|(&address, _)| address).choose(&mut rand::rng())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the most beacons in any second of `device_count` devices that start at once, and their least estimate.
    fn run_cell(device_count: u16, duration: Duration) -> (usize, usize) {
        let start_time = Instant::now();
        let (mut devices, mut counts) =
            (Vec::from_iter((0..device_count).map(|_| Neighbors::new(start_time))), Vec::new());
        loop {
            let times = devices.iter().map(Neighbors::get_beacon_time).zip(0..);
            let (now, sender) = times.min().unwrap();
            if now - start_time > duration {
                let max_count = counts.chunk_by(u64::eq).map(<[u64]>::len).max().unwrap();
                return (max_count, devices.iter().map(Neighbors::count_neighbors).min().unwrap());
            }
            counts.push((now - start_time).as_secs());
            devices[usize::from(sender)].record_own_beacon(now, |_| false);
            let beacon =
                BeaconFields { instance_id: 0, heard_count: devices[usize::from(sender)].count_heard_neighbors() };
            for (device, _) in devices.iter_mut().zip(0..).filter(|&(_, index): &(_, u16)| index != sender) {
                device.record_beacon(now, ([10, 0, 0, 1], sender).into(), BeaconFields::decode(beacon.encode()));
            }
        }
    }

    #[test]
    fn a_large_site_counts_itself_without_all_sending_at_once() {
        let (max_beacon_count, neighbor_count) = run_cell(420, Duration::from_secs(60));
        assert!(max_beacon_count < 250, "{max_beacon_count} beacons in one second");
        assert_eq!(neighbor_count, 419);
    }

    #[test]
    fn failed_handshakes_on_a_large_site_double_the_dial_interval_until_one_succeeds() {
        let (now, address) = (Instant::now(), ([10, 0, 0, 1], 1).into());
        let mut neighbors = Neighbors::new(now);
        neighbors.record_beacon(now, address, BeaconFields { instance_id: 0, heard_count: 100 });
        neighbors.select_address(now, |_| false);
        neighbors.dial_timer.fraction = 1.0;
        let get_delay = |neighbors: &Neighbors| (neighbors.find_dial_time(|_| false).unwrap() - now).as_secs();
        let delays = [(); 5].map(|()| {
            neighbors.record_end(now, ([10, 0, 0, 1], 2).into(), Duration::ZERO);
            get_delay(&neighbors)
        });
        neighbors.record_successful_handshake();
        assert_eq!((delays, get_delay(&neighbors)), ([14, 28, 56, 112, 112], 1));
    }

    #[test]
    fn one_beacon_shows_a_newcomer_that_it_is_in_no_team() {
        let (now, address) = (Instant::now(), ([10, 0, 0, 1], 1).into());
        let mut neighbors = Neighbors::new(now);
        neighbors.record_beacon(now, address, BeaconFields { instance_id: 0, heard_count: 419 });
        assert_eq!(neighbors.get_connection_limits(), SITE_CONNECTION_COUNTS);
        neighbors.record_own_beacon(now + Duration::from_secs(600), |_| false);
        assert!(neighbors.is_team());
    }
}
