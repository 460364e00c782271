//! The model of one shared medium. It decides when a packet arrives, if at all, and does no I/O.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

use super::cell::{Cell, Direction, Frame};
use crate::scenario::{BitRate, LinkConfig, LossScope, MediumKind};

/// The sizes of an IPv4 header and a UDP header.
const HEADER_BYTES: usize = 28;
const MTU_BYTES: usize = 1500;
/// A reordered packet is delayed by up to this much more than its neighbours.
const MAX_REORDER_DELAY: Duration = Duration::from_millis(20);
/// The relay sends a broadcast as one packet per device. Sent at once, thousands would delay all other packets.
const BROADCAST_STAGGER: Duration = Duration::from_micros(50);
/// An access point sends broadcasts at its lowest basic rate.
const BROADCAST_BITS_PER_SECOND: f64 = 6e6;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LinkCounters {
    /// Bytes that devices transmitted, with headers and lost packets.
    pub uplink_bytes: u64,
    /// Bytes that servers transmitted, with headers and lost packets.
    pub downlink_bytes: u64,
    pub packets: u64,
    pub lost_packets: u64,
    /// Packets dropped at the full queue, which take no airtime.
    pub overflow_packets: u64,
    pub airtime_s: f64,
    /// Transmissions, each of which may aggregate several packets. Includes `collisions`.
    pub channel_accesses: u64,
    pub collisions: u64,
}

impl LinkCounters {
    pub fn sum_bytes(&self) -> u64 {
        self.uplink_bytes + self.downlink_bytes
    }
}

impl std::ops::Sub for LinkCounters {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            uplink_bytes: self.uplink_bytes - earlier.uplink_bytes,
            downlink_bytes: self.downlink_bytes - earlier.downlink_bytes,
            packets: self.packets - earlier.packets,
            lost_packets: self.lost_packets - earlier.lost_packets,
            overflow_packets: self.overflow_packets - earlier.overflow_packets,
            airtime_s: self.airtime_s - earlier.airtime_s,
            channel_accesses: self.channel_accesses - earlier.channel_accesses,
            collisions: self.collisions - earlier.collisions,
        }
    }
}

/// What one device has transmitted.
#[derive(Clone, Copy, Debug, Default)]
pub struct Upload {
    pub bytes: u64,
    pub packets: u64,
}

/// The radio of one device.
#[derive(Debug)]
pub struct Station {
    pub rate: BitRate,
    pub upload: Upload,
    round_trip_quantile: f64,
    is_in_loss_burst: bool,
}

/// Carries packets of type `P` in both directions. Times count from any fixed origin.
#[derive(Debug)]
pub struct Medium<P> {
    pub config: LinkConfig,
    /// Indexed by device number.
    pub stations: Vec<Station>,
    pub counters: LinkCounters,
    /// When the last packet in the queue of [`MediumKind::Fifo`] ends.
    busy_until: Duration,
    /// Has the queues of [`MediumKind::Wifi`].
    cell: Cell<P>,
    arrivals: VecDeque<(Duration, P)>,
    is_in_loss_burst: bool,
    rng: SmallRng,
}

impl<P: Clone> Medium<P> {
    pub fn new(seed: u64) -> Self {
        Self {
            config: LinkConfig::default(),
            stations: Vec::new(),
            counters: LinkCounters::default(),
            busy_until: Duration::ZERO,
            cell: Cell::new(seed),
            arrivals: VecDeque::new(),
            is_in_loss_burst: false,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn add_station(&mut self) {
        self.stations.push(Station {
            rate: BitRate::UNLIMITED,
            upload: Upload::default(),
            round_trip_quantile: self.rng.random(),
            is_in_loss_burst: false,
        });
    }

    /// Queues a packet to or from `device`, unless it exceeds the MTU or its queue is full.
    pub fn send_packet(&mut self, now: Duration, device: usize, direction: Direction, payload_bytes: usize, packet: P) {
        let (bytes, bits_per_second) =
            (payload_bytes + HEADER_BYTES, self.config.rate.0.min(self.stations[device].rate.0));
        if bytes > MTU_BYTES {
            return;
        }
        let frame = Frame { station: device, direction, bytes, bits_per_second, packet };
        match self.config.medium {
            MediumKind::Fifo => {
                if let Some(departure) = self.reserve_fifo_airtime(now, bytes, bits_per_second) {
                    self.schedule_arrivals(departure, frame);
                }
            }
            MediumKind::Wifi => {
                self.cell.uses_rts = self.config.rts;
                self.counters.overflow_packets += u64::from(!self.cell.enqueue_frame(now, frame, self.config.queue.0));
            }
        }
    }

    /// Returns a packet whose arrival time is decided at `now`, with that time.
    pub fn poll_arrival(&mut self, now: Duration) -> Option<(Duration, P)> {
        self.cell.run_until(now);
        let channel_use = std::mem::take(&mut self.cell.channel_use);
        self.counters.airtime_s += channel_use.airtime.as_secs_f64();
        self.counters.channel_accesses += channel_use.access_count;
        self.counters.collisions += channel_use.collision_count;
        while let Some((departure, frame)) = self.cell.departures.pop_front() {
            self.schedule_arrivals(departure, frame);
        }
        self.arrivals.pop_front()
    }

    /// Returns when [`Self::poll_arrival`] must be called again.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.cell.get_next_access_time()
    }

    /// A transmitted frame arrives never, once or twice.
    fn schedule_arrivals(&mut self, departure: Duration, Frame { station, direction, bytes, packet, .. }: Frame<P>) {
        self.count_packets(station, direction, 1, bytes - HEADER_BYTES);
        if !self.draw_loss(station) {
            for copy in std::iter::repeat_n(packet, 1 + usize::from(self.rng.random_bool(self.config.duplicate))) {
                let arrival = departure + self.draw_delay(station);
                self.arrivals.push_back((arrival, copy));
            }
        }
    }

    /// Transmits one broadcast packet, and returns the devices that receive it with their arrival times.
    pub fn transmit_broadcast(&mut self, now: Duration, payload_bytes: usize) -> Vec<(usize, Duration)> {
        let (bytes, rate) = (payload_bytes + HEADER_BYTES, self.config.rate.0);
        let departure = match self.config.medium {
            MediumKind::Fifo => self.reserve_fifo_airtime(now, bytes, rate),
            MediumKind::Wifi => {
                Some(self.cell.reserve_channel(now, compute_airtime(bytes, rate.min(BROADCAST_BITS_PER_SECOND))))
            }
        };
        let Some(departure) = departure else { return Vec::new() };
        self.counters.packets += 1;
        self.counters.downlink_bytes += bytes as u64;
        (0..self.stations.len())
            .filter_map(|device| {
                let is_lost = self.rng.random_bool(self.config.loss);
                (!is_lost).then(|| (device, departure + self.draw_delay(device) + BROADCAST_STAGGER * device as u32))
            })
            .collect()
    }

    /// Counts `packet_count` transmitted packets that have `payload_bytes` in all.
    pub fn count_packets(&mut self, device: usize, direction: Direction, packet_count: usize, payload_bytes: usize) {
        let bytes = (payload_bytes + packet_count * HEADER_BYTES) as u64;
        self.counters.packets += packet_count as u64;
        match direction {
            Direction::ToDevice => self.counters.downlink_bytes += bytes,
            Direction::ToServer => {
                self.counters.uplink_bytes += bytes;
                self.stations[device].upload.bytes += bytes;
                self.stations[device].upload.packets += packet_count as u64;
            }
        }
    }

    /// Returns when the packet's transmission ends, or `None` if the queue is full.
    fn reserve_fifo_airtime(&mut self, now: Duration, bytes: usize, bits_per_second: f64) -> Option<Duration> {
        if self.busy_until > now + self.config.queue.0 {
            self.counters.overflow_packets += 1;
            return None;
        }
        self.counters.channel_accesses += 1;
        let airtime = compute_airtime(bytes, bits_per_second) + self.config.packet_overhead.0;
        self.counters.airtime_s += airtime.as_secs_f64();
        self.busy_until = self.busy_until.max(now) + airtime;
        Some(self.busy_until)
    }

    /// Advances a two-state Markov chain (the Gilbert model) whose bad state drops every packet.
    fn draw_loss(&mut self, device: usize) -> bool {
        let LinkConfig { loss, loss_burst, loss_scope, .. } = self.config;
        let is_in_burst = match loss_scope {
            LossScope::Medium => &mut self.is_in_loss_burst,
            LossScope::Device => &mut self.stations[device].is_in_loss_burst,
        };
        // Independent losses already come in bursts of 1 / (1 - loss) packets on average.
        let loss_probability = if loss == 0.0 || loss_burst * (1.0 - loss) <= 1.0 {
            loss
        } else if *is_in_burst {
            1.0 - 1.0 / loss_burst
        } else {
            loss / (loss_burst * (1.0 - loss))
        };
        *is_in_burst = self.rng.random_bool(loss_probability);
        self.counters.lost_packets += u64::from(*is_in_burst);
        *is_in_burst
    }

    fn draw_delay(&mut self, device: usize) -> Duration {
        let delay = self.config.round_trip.interpolate(self.stations[device].round_trip_quantile) / 2;
        let is_reordered = self.rng.random_bool(self.config.reorder);
        if is_reordered { delay + MAX_REORDER_DELAY.mul_f64(self.rng.random()) } else { delay }
    }
}

fn compute_airtime(bytes: usize, bits_per_second: f64) -> Duration {
    Duration::from_secs_f64(8.0 * bytes as f64 / bits_per_second)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With headers, this payload takes 1 ms at 8 Mbit/s.
    const PAYLOAD_BYTES: usize = 1000 - HEADER_BYTES;

    fn create_medium(keys: toml::Table) -> Medium<()> {
        let mut medium = Medium::new(1);
        medium.config = LinkConfig::from_keys(&keys).unwrap();
        medium.add_station();
        medium.add_station();
        medium
    }

    fn list_arrivals_us(medium: &mut Medium<()>, device: usize, direction: Direction) -> Vec<u128> {
        medium.send_packet(Duration::ZERO, device, direction, PAYLOAD_BYTES, ());
        std::iter::from_fn(|| medium.poll_arrival(Duration::ZERO)).map(|(time, ())| time.as_micros()).collect()
    }

    #[test]
    fn directions_and_slow_stations_share_airtime() {
        let mut medium = create_medium(toml::toml! { rate = "8Mbit" round_trip = "20ms" packet_overhead = "100us" });
        medium.stations[1].rate = BitRate(1e6);
        assert_eq!(list_arrivals_us(&mut medium, 0, Direction::ToServer), [11_100]);
        assert_eq!(list_arrivals_us(&mut medium, 1, Direction::ToDevice), [19_200]);
        assert_eq!(list_arrivals_us(&mut medium, 0, Direction::ToDevice), [20_300]);
        assert_eq!((medium.counters.uplink_bytes, medium.counters.downlink_bytes), (1000, 2000));
    }

    #[test]
    fn lost_packets_take_airtime_and_overflowing_packets_take_none() {
        let mut medium = create_medium(toml::toml! { rate = "8Mbit" queue = "9500us" loss = 1.0 });
        for _ in 0..25 {
            assert_eq!(list_arrivals_us(&mut medium, 0, Direction::ToServer).len(), 0);
        }
        let counters = medium.counters;
        assert_eq!((counters.sum_bytes(), counters.lost_packets, counters.overflow_packets), (10_000, 10, 15));
    }

    #[test]
    fn a_full_wifi_queue_drops_only_the_packets_of_its_station() {
        let mut medium = create_medium(toml::toml! { medium = "wifi" rate = "8Mbit" queue = "9500us" });
        (0..25).for_each(|_| medium.send_packet(Duration::ZERO, 0, Direction::ToServer, PAYLOAD_BYTES, ()));
        medium.send_packet(Duration::ZERO, 1, Direction::ToServer, PAYLOAD_BYTES, ());
        assert_eq!(std::iter::from_fn(|| medium.poll_arrival(Duration::from_secs(1))).count(), 11);
        assert_eq!((medium.stations[1].upload.packets, medium.counters.overflow_packets), (1, 15));
    }

    #[test]
    fn loss_has_the_configured_rate_and_burst_length_per_device() {
        let mut medium = create_medium(toml::toml! { loss = 0.05 loss_burst = 3 loss_scope = "device" });
        let losses: Vec<bool> = (0..400_000).map(|index| medium.draw_loss(index % 2)).step_by(2).collect();
        let loss_count = losses.iter().filter(|is_lost| **is_lost).count() as f64;
        let burst_count = losses.windows(2).filter(|pair| *pair == [false, true]).count() as f64;
        assert!((0.047..0.053).contains(&(loss_count / losses.len() as f64)));
        assert!((2.85..3.15).contains(&(loss_count / burst_count)));
    }

    #[test]
    fn packets_are_duplicated_and_reordered() {
        let mut medium = create_medium(toml::toml! { duplicate = 1.0 reorder = 0.5 });
        let arrivals: Vec<_> = (0..20).flat_map(|_| list_arrivals_us(&mut medium, 0, Direction::ToServer)).collect();
        assert_eq!(arrivals.len(), 40);
        assert!(!arrivals.is_sorted());
    }
}
