//! The model of a site's medium. It decides when a packet arrives, if at all, and does no I/O.

mod roaming;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::Serialize;

pub use self::roaming::AccessPointReport;
use super::cell::{Cell, CellOptions, Direction, Frame, StationTraits, TransmissionRecord};
use super::phone_radio::{ACTIVE_TIMEOUT, BEACON_INTERVAL, round_up_time};
use crate::scenario::{BitRate, LinkConfig, LossScope, MediumKind};

/// The sizes of an IPv4 header and a UDP header.
pub const HEADER_BYTES: usize = 28;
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
    /// Packets that a queue dropped: it was full, or they exceeded their lifetime or the retry limit.
    pub overflow_packets: u64,
    /// The mean over the cells.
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
    /// How many access points the device has moved on from its first.
    roam_offset: usize,
    is_in_loss_burst: bool,
    /// In the mixed medium, when a radio that saves power starts to doze.
    doze_time: Duration,
}

/// The channel of one access point. Channels do not interfere with each other.
#[derive(Debug)]
struct Channel<P> {
    /// Carries the packets if the medium has contention. A Null frame has no packet.
    cell: Cell<Option<P>>,
    /// Otherwise, when the last packet in the shared queue ends.
    busy_until: Duration,
    is_in_loss_burst: bool,
}

/// Carries packets of type `P` in both directions. Times count from any fixed origin.
///
/// The server is at the access point, so on Wi-Fi a device's delay lies between its application and its radio.
#[derive(Debug)]
pub struct Medium<P> {
    /// Indexed by device number.
    pub stations: Vec<Station>,
    pub counters: LinkCounters,
    config: LinkConfig,
    /// Never shrinks, so that a cell which `config` no longer has still delivers its queued packets.
    channels: Vec<Channel<P>>,
    /// The frames that devices have sent, by the time at which they reach the radio.
    delayed_frames: BTreeMap<Duration, Vec<Frame<Option<P>>>>,
    arrivals: VecDeque<(Duration, P)>,
    rng: SmallRng,
}

impl<P: Clone> Medium<P> {
    pub fn new(seed: u64) -> Self {
        let (stations, counters, config, channels, delayed_frames, arrivals) = Default::default();
        let rng = SmallRng::seed_from_u64(seed);
        let mut medium = Self { stations, counters, config, channels, delayed_frames, arrivals, rng };
        medium.set_config(LinkConfig::default());
        medium
    }

    #[cfg(test)]
    pub fn get_config(&self) -> &LinkConfig {
        &self.config
    }

    pub fn set_config(&mut self, config: LinkConfig) {
        self.channels.resize_with(self.channels.len().max(config.cells), || Channel {
            cell: Cell::new(self.rng.random()),
            busy_until: Duration::ZERO,
            is_in_loss_burst: false,
        });
        let LinkConfig { rts: uses_rts, frame_error_rate, queue, .. } = config;
        for channel in &mut self.channels {
            channel.cell.options = CellOptions {
                uses_rts,
                is_mixed: config.medium == MediumKind::Mixed,
                frame_error_rate,
                max_queue_airtime: queue.0,
            };
        }
        self.config = config;
    }

    pub fn add_station(&mut self) {
        self.stations.push(Station {
            rate: BitRate::UNLIMITED,
            upload: Upload::default(),
            round_trip_quantile: self.rng.random(),
            doze_time: Duration::ZERO,
            roam_offset: 0,
            is_in_loss_burst: false,
        });
    }

    pub fn get_round_trip(&self, device: usize) -> Duration {
        self.config.round_trip.interpolate(self.stations[device].round_trip_quantile)
    }

    /// Devices are assigned round-robin to the cells, and within each cell to its hidden groups.
    fn get_cell_index(&self, device: usize) -> usize {
        self.get_access_point_index(device) % self.config.count_channels()
    }

    /// Queues a packet to or from `device`, unless it exceeds the MTU or its queue is full.
    pub fn send_packet(&mut self, now: Duration, device: usize, direction: Direction, payload_bytes: usize, packet: P) {
        let (bytes, bits_per_second) =
            (payload_bytes + HEADER_BYTES, self.config.rate.0.min(self.stations[device].rate.0));
        if bytes > MTU_BYTES {
            return;
        }
        let added_airtime = self.config.packet_overhead.0;
        let frame = Frame { station: device, direction, bytes, bits_per_second, added_airtime, packet: Some(packet) };
        if !self.config.has_contention() {
            if let Some(departure) = self.reserve_fifo_airtime(now, self.get_cell_index(device), bytes, bits_per_second)
            {
                self.schedule_arrivals(departure + self.get_round_trip(device) / 2, frame);
            }
        } else if direction == Direction::ToServer {
            self.delayed_frames.entry(now + self.get_round_trip(device) / 2).or_default().push(frame);
        } else {
            self.enqueue_delayed_frames(now);
            self.enqueue_frame(now, frame);
        }
    }

    /// A radio that saves power announces with a Null frame that it dozes, and that a beacon has woken it.
    fn enqueue_frame(&mut self, now: Duration, frame: Frame<Option<P>>) {
        let Frame { station, bits_per_second, added_airtime, .. } = frame;
        if self.config.medium != MediumKind::Mixed || !StationTraits::new(station, bits_per_second).saves_power {
            return self.enqueue_in_cell(now, frame);
        }
        let create_null_frame = || Frame {
            station,
            direction: Direction::ToServer,
            bytes: 0,
            bits_per_second,
            added_airtime,
            packet: None,
        };
        let (is_dozing, beacon_time) = (now >= self.stations[station].doze_time, round_up_time(now, BEACON_INTERVAL));
        match frame {
            Frame { packet: None, .. } if is_dozing => return self.enqueue_in_cell(now, frame),
            Frame { packet: None, .. } => return,
            Frame { direction: Direction::ToDevice, .. } if is_dozing && beacon_time > now => {
                return self.delayed_frames.entry(beacon_time).or_default().push(frame);
            }
            Frame { direction: Direction::ToDevice, .. } if is_dozing => self.enqueue_in_cell(now, create_null_frame()),
            _ => {}
        }
        if std::mem::replace(&mut self.stations[station].doze_time, now + ACTIVE_TIMEOUT) != now + ACTIVE_TIMEOUT {
            self.delayed_frames.entry(now + ACTIVE_TIMEOUT).or_default().push(create_null_frame());
        }
        self.enqueue_in_cell(now, frame);
    }

    fn enqueue_in_cell(&mut self, now: Duration, frame: Frame<Option<P>>) {
        let cell_index = self.get_cell_index(frame.station);
        let group = frame.station / self.config.cells % self.config.hidden_groups;
        self.channels[cell_index].cell.enqueue_frame(now, group, frame);
    }

    /// Must precede any other use of a cell at `now`, because a cell's time cannot decrease.
    fn enqueue_delayed_frames(&mut self, now: Duration) {
        while let Some(entry) = self.delayed_frames.first_entry().filter(|entry| *entry.key() <= now) {
            let (time, frames) = entry.remove_entry();
            frames.into_iter().for_each(|frame| self.enqueue_frame(time, frame));
        }
    }

    /// Returns a packet whose arrival time is decided at `now`, with that time.
    pub fn poll_arrival(&mut self, now: Duration) -> Option<(Duration, P)> {
        if self.arrivals.is_empty() {
            self.enqueue_delayed_frames(now);
            (0..self.channels.len()).for_each(|cell_index| self.run_cell(now, cell_index));
        }
        self.arrivals.pop_front()
    }

    fn run_cell(&mut self, now: Duration, cell_index: usize) {
        let cell = &mut self.channels[cell_index].cell;
        cell.run_until(now);
        let channel_use = std::mem::take(&mut cell.channel_use);
        self.counters.airtime_s += channel_use.airtime.as_secs_f64() / self.config.count_channels() as f64;
        self.counters.channel_accesses += channel_use.access_count;
        self.counters.collisions += channel_use.collision_count;
        self.counters.overflow_packets += cell.dropped_frames.drain(..).count() as u64;
        while let Some((departure, frame)) = self.channels[cell_index].cell.departures.pop_front() {
            let delay = match frame.direction {
                Direction::ToServer => Duration::ZERO,
                Direction::ToDevice => self.get_round_trip(frame.station) / 2,
            };
            self.schedule_arrivals(departure + delay, frame);
        }
    }

    /// Returns the transmissions since the last call, each with its cell. The first call starts their recording.
    pub fn take_transmissions(&mut self) -> Vec<(usize, TransmissionRecord<Option<P>>)> {
        let logs = self.channels.iter_mut().map(|channel| channel.cell.transmission_log.replace(Vec::new()));
        logs.enumerate().flat_map(|(index, log)| log.into_iter().flatten().map(move |record| (index, record))).collect()
    }

    /// Returns when [`Self::poll_arrival`] must be called again.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        let event_times = self.channels.iter().filter_map(|channel| channel.cell.get_next_event_time());
        event_times.chain(self.delayed_frames.keys().next().copied()).min()
    }

    /// A transmitted frame arrives never, once or twice.
    fn schedule_arrivals(
        &mut self,
        arrival: Duration,
        Frame { station, direction, bytes, packet, .. }: Frame<Option<P>>,
    ) {
        let Some(packet) = packet else { return };
        self.count_packets(station, direction, 1, bytes - HEADER_BYTES);
        if !self.draw_loss(station) {
            for copy in std::iter::repeat_n(packet, 1 + usize::from(self.rng.random_bool(self.config.duplicate))) {
                let arrival = arrival + self.draw_reorder_delay();
                self.arrivals.push_back((arrival, copy));
            }
        }
    }

    /// Transmits a broadcast packet in each cell, and returns the devices that receive it with their arrival times.
    pub fn transmit_broadcast(&mut self, now: Duration, payload_bytes: usize) -> Vec<(usize, Duration)> {
        let (bytes, rate) = (payload_bytes + HEADER_BYTES, self.config.rate.0);
        self.enqueue_delayed_frames(now);
        let departures: Vec<_> = (0..self.config.count_channels())
            .map(|cell_index| {
                if !self.config.has_contention() {
                    return self.reserve_fifo_airtime(now, cell_index, bytes, rate);
                }
                let airtime = compute_airtime(bytes, rate.min(BROADCAST_BITS_PER_SECOND));
                Some(self.channels[cell_index].cell.reserve_channel(now, airtime))
            })
            .collect();
        let packet_count = departures.iter().flatten().count();
        self.counters.packets += packet_count as u64;
        self.counters.downlink_bytes += (packet_count * bytes) as u64;
        (0..self.stations.len())
            .filter_map(|device| {
                let departure = departures[self.get_cell_index(device)]? + BROADCAST_STAGGER * device as u32;
                let is_lost =
                    self.rng.random_bool(self.config.loss) || self.rng.random_bool(self.config.frame_error_rate);
                (!is_lost).then(|| (device, departure + self.get_round_trip(device) / 2 + self.draw_reorder_delay()))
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
    fn reserve_fifo_airtime(
        &mut self,
        now: Duration,
        cell_index: usize,
        bytes: usize,
        bits_per_second: f64,
    ) -> Option<Duration> {
        let busy_until = &mut self.channels[cell_index].busy_until;
        if *busy_until > now + self.config.queue.0 {
            self.counters.overflow_packets += 1;
            return None;
        }
        self.counters.channel_accesses += 1;
        let airtime = compute_airtime(bytes, bits_per_second) + self.config.packet_overhead.0;
        self.counters.airtime_s += airtime.as_secs_f64() / self.config.count_channels() as f64;
        *busy_until = now.max(*busy_until) + airtime;
        Some(*busy_until)
    }

    /// Advances a two-state Markov chain (the Gilbert model) whose bad state drops every packet.
    fn draw_loss(&mut self, device: usize) -> bool {
        let LinkConfig { loss, loss_burst, loss_scope, .. } = self.config;
        let cell_index = self.get_cell_index(device);
        let is_in_burst = match loss_scope {
            LossScope::Medium => &mut self.channels[cell_index].is_in_loss_burst,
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

    fn draw_reorder_delay(&mut self) -> Duration {
        let is_reordered = self.rng.random_bool(self.config.reorder);
        if is_reordered { MAX_REORDER_DELAY.mul_f64(self.rng.random()) } else { Duration::ZERO }
    }
}

fn compute_airtime(bytes: usize, bits_per_second: f64) -> Duration {
    Duration::from_secs_f64(8.0 * bytes as f64 / bits_per_second)
}
