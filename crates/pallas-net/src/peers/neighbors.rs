//! Decides when a device sends its beacon, and which neighbor it dials next. It does no I/O and reads no clock.
//!
//! Every interval grows with the number of neighbors, so their total rate is the same in a team and on a large site. A
//! timer is drawn as a fraction of its interval, and so recedes as the estimate of that number grows. First beacons follow
//! the order of the random instance ids, so those of one more device than a team has yield the estimate.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use pallas_wire::relay::MAX_TEAM_NEIGHBOR_COUNT;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

const MIN_BEACON_INTERVAL: Duration = Duration::from_secs(1);
const BEACON_INTERVAL_PER_NEIGHBOR: Duration = Duration::from_millis(100);
/// The same before the first beacon, until a neighbor has reported a large site. That thus shows its size at once.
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
/// A device dials one of this many neighbors that it has heard last. Otherwise all would dial the first to send a beacon.
const DIAL_CANDIDATE_COUNT: usize = MAX_TEAM_NEIGHBOR_COUNT;
/// Outside a team, a device dials until it has the first number of connections, and accepts up to the second.
const SITE_CONNECTION_COUNTS: (usize, usize) = (2, 10);

/// What a device's beacon has in the field of the instance id.
#[derive(Clone, Copy)]
pub struct BeaconFields {
    /// Random at each activation of the sender, below 2^20.
    pub instance_id: u32,
    /// The sender's estimate from the instance ids that it has heard. It tells a newcomer at once that the site is large.
    pub neighbor_count: usize,
    /// Asks passive devices to connect.
    pub needs_carriers: bool,
}

impl BeaconFields {
    const ID_BITS: u32 = 20;
    const COUNT_BITS: u32 = 11;

    pub fn draw_instance_id() -> u32 {
        rand::random_range(0..1 << Self::ID_BITS)
    }

    /// Returns the share of all instance ids that lie below `instance_id`.
    fn get_id_fraction(instance_id: u32) -> f64 {
        f64::from(instance_id + 1) / f64::from(1 << Self::ID_BITS)
    }

    pub fn encode(self) -> u32 {
        (u32::from(self.needs_carriers) << Self::COUNT_BITS | self.neighbor_count as u32) << Self::ID_BITS
            | self.instance_id
    }

    pub fn decode(encoded: u32) -> Self {
        Self {
            instance_id: encoded % (1 << Self::ID_BITS),
            neighbor_count: (encoded >> Self::ID_BITS) as usize % (1 << Self::COUNT_BITS),
            needs_carriers: encoded >> (Self::ID_BITS + Self::COUNT_BITS) == 1,
        }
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
    /// The estimate from the instance ids of `neighbors`.
    own_count: usize,
    /// The largest count in the last beacons of `neighbors`. It falls only with an own beacon.
    max_reported_count: usize,
    /// Whether the device dials only the neighbors that need carriers.
    pub is_passive: bool,
    beacon_timer: Timer,
    dial_timer: Timer,
    has_sent_beacon: bool,
    has_dialed: bool,
    /// The handshakes that have failed since the last success.
    failed_handshake_count: u32,
}

impl Neighbors {
    pub fn new(now: Instant, instance_id: u32) -> Self {
        Self {
            neighbors: HashMap::new(),
            own_count: 0,
            max_reported_count: 0,
            is_passive: false,
            has_sent_beacon: false,
            has_dialed: false,
            failed_handshake_count: 0,
            beacon_timer: Timer { start_time: now, fraction: BeaconFields::get_id_fraction(instance_id) },
            dial_timer: Timer::start(now + FIRST_DIAL_DELAY, 0.0),
        }
    }

    pub fn get_own_count(&self) -> usize {
        self.own_count
    }

    /// A team is counted. On a larger site, the range of the lowest instance ids shows how many there are in all.
    fn update_own_count(&mut self) {
        let mut ids = Vec::from_iter(self.neighbors.values().map(|neighbor| neighbor.beacon.instance_id));
        self.own_count = if ids.len() <= MAX_TEAM_NEIGHBOR_COUNT {
            ids.len()
        } else {
            let fraction = BeaconFields::get_id_fraction(*ids.select_nth_unstable(MAX_TEAM_NEIGHBOR_COUNT).1);
            ((MAX_TEAM_NEIGHBOR_COUNT as f64 / fraction) as usize).clamp(ids.len(), MAX_NEIGHBOR_COUNT)
        };
    }

    /// Returns the best estimate of the devices in reach.
    pub fn count_neighbors(&self) -> usize {
        self.max_reported_count.max(self.own_count).min(MAX_NEIGHBOR_COUNT)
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
        self.max_reported_count = self.max_reported_count.max(beacon.neighbor_count);
        let is_new = !self.neighbors.contains_key(&address);
        let neighbor = Neighbor { beacon, heard_time: now, failure_count: 0, retry_time: now };
        let neighbor = self.neighbors.entry(address).or_insert(neighbor);
        neighbor.heard_time = now;
        let has_restarted = std::mem::replace(&mut neighbor.beacon, beacon).instance_id != beacon.instance_id;
        if has_restarted {
            (neighbor.failure_count, neighbor.retry_time) = (0, now);
        }
        if is_new {
            self.update_own_count();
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
        let is_first = !self.has_sent_beacon && self.max_reported_count <= MAX_TEAM_NEIGHBOR_COUNT;
        let interval = if is_first { FIRST_BEACON_INTERVAL_PER_NEIGHBOR } else { BEACON_INTERVAL_PER_NEIGHBOR };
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
        self.max_reported_count = recent.map(|neighbor| neighbor.beacon.neighbor_count).max().unwrap_or(0);
        self.update_own_count();
        self.beacon_timer = Timer::start(now, 0.5);
    }

    /// Returns the number of connections up to which the device dials, and up to which it accepts.
    pub fn get_connection_limits(&self) -> (usize, usize) {
        if self.is_team() { (MAX_TEAM_NEIGHBOR_COUNT, MAX_TEAM_NEIGHBOR_COUNT) } else { SITE_CONNECTION_COUNTS }
    }

    /// A large site has enough devices that are not passive.
    fn iter_candidates(
        &self,
        is_connected: impl Fn(SocketAddr) -> bool,
    ) -> impl Iterator<Item = (SocketAddr, &Neighbor)> {
        self.neighbors.iter().map(|(&address, neighbor)| (address, neighbor)).filter(move |&(address, neighbor)| {
            (!self.is_passive || neighbor.beacon.needs_carriers && self.is_team()) && !is_connected(address)
        })
    }

    /// Returns when the device may dial a neighbor that `is_connected` rejects.
    pub fn find_dial_time(&self, is_connected: impl Fn(SocketAddr) -> bool) -> Option<Instant> {
        let retry_time = self.iter_candidates(is_connected).map(|(_, neighbor)| neighbor.retry_time).min()?;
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
        let mut candidates =
            Vec::from_iter(self.iter_candidates(is_connected).filter(|(_, neighbor)| neighbor.retry_time <= now));
        candidates.sort_by_key(|(_, neighbor)| now - neighbor.heard_time);
        candidates.truncate(DIAL_CANDIDATE_COUNT);
        candidates.choose(&mut rand::rng()).map(|&(address, _)| address)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    fn create_beacon(neighbor_count: usize, needs_carriers: bool) -> BeaconFields {
        BeaconFields::decode(BeaconFields { instance_id: 0, neighbor_count, needs_carriers }.encode())
    }

    /// Returns the number of beacons in the first 3 s of `device_count` devices that start at once, and their least estimate.
    fn run_cell(device_count: u16) -> (usize, usize) {
        let (start_time, mut rng) = (Instant::now(), rand::rngs::SmallRng::seed_from_u64(1));
        let ids = Vec::from_iter((0..device_count).map(|_| rng.random_range(0..1 << BeaconFields::ID_BITS)));
        let (mut devices, mut beacon_count) = (Vec::from_iter(ids.iter().map(|&id| Neighbors::new(start_time, id))), 0);
        loop {
            let (now, sender) = devices.iter().map(Neighbors::get_beacon_time).zip(0..).min().unwrap();
            if now - start_time > Duration::from_secs(3) {
                return (beacon_count, devices.iter().map(Neighbors::count_neighbors).min().unwrap());
            }
            beacon_count += 1;
            let device = &mut devices[usize::from(sender)];
            device.record_own_beacon(now, |_| false);
            // `Timer::start` draws from the same range, but without a seed.
            device.beacon_timer.fraction = rng.random_range(0.5..1.5);
            let beacon =
                BeaconFields { instance_id: ids[usize::from(sender)], ..create_beacon(device.get_own_count(), false) };
            for (device, _) in devices.iter_mut().zip(0..).filter(|&(_, index): &(_, u16)| index != sender) {
                device.record_beacon(now, ([10, 0, 0, 1], sender).into(), beacon);
            }
        }
    }

    #[test]
    fn a_large_site_estimates_its_size_from_a_few_beacons_and_a_team_counts_itself() {
        let (beacon_count, neighbor_count) = run_cell(420);
        assert!(beacon_count < 80 && (280..630).contains(&neighbor_count), "{beacon_count}, {neighbor_count}");
        assert_eq!(run_cell(33).1, MAX_TEAM_NEIGHBOR_COUNT);
    }

    #[test]
    fn a_passive_device_dials_only_a_member_of_a_team_that_needs_carriers() {
        for (neighbor_count, needs_carriers, expected) in [(1, false, false), (1, true, true), (2_000, true, false)] {
            let (now, address) = (Instant::now(), ([10, 0, 0, 1], 1).into());
            let mut neighbors = Neighbors { is_passive: true, ..Neighbors::new(now, 0) };
            neighbors.record_beacon(now, address, create_beacon(neighbor_count, needs_carriers));
            assert_eq!(neighbors.find_dial_time(|_| false).is_some(), expected);
        }
    }

    #[test]
    fn failed_handshakes_on_a_large_site_double_the_dial_interval_until_one_succeeds() {
        let (now, address) = (Instant::now(), ([10, 0, 0, 1], 1).into());
        let mut neighbors = Neighbors::new(now, 0);
        neighbors.record_beacon(now, address, create_beacon(100, false));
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
        let mut neighbors = Neighbors::new(now, 0);
        neighbors.record_beacon(now, address, create_beacon(419, false));
        assert_eq!(neighbors.get_connection_limits(), SITE_CONNECTION_COUNTS);
        neighbors.record_own_beacon(now + Duration::from_secs(600), |_| false);
        assert!(neighbors.is_team());
    }
}
