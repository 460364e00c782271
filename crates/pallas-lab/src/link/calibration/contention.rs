//! Saturated and pulled stations that all sense each other.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{CONTROL_BYTES, DATA_BYTES, FAST_RATE, PACKETS_PER_ACK, assert_within_a_tenth, compute_goodput};
use crate::link::cell::{Cell, CellOptions, Direction, Frame};

const SLOW_RATE: f64 = FAST_RATE / 9.0;
const WARM_UP: Duration = Duration::from_secs(2);
const MEASUREMENT: Duration = Duration::from_secs(30);
const RESPONSE_PACKET_COUNT: usize = 23;

/// UDP goodput in Mbit/s, without and with RTS/CTS, for: saturated, saturated with 20% slow, pull, pull with 20% slow.
/// Each figure is from one run of 5 s, except 19.9, the mean of five runs that gave 18.0 to 22.2.
const NS3_GOODPUT: [(usize, [[f64; 2]; 4]); 5] = [
    (1, [[53.7, 52.8], [53.7, 52.8], [48.1, 51.2], [48.1, 51.2]]),
    (4, [[45.6, 53.1], [36.7, 44.0], [42.6, 51.2], [14.9, 17.0]]),
    (16, [[35.5, 53.1], [31.9, 45.1], [43.5, 50.9], [15.4, 19.0]]),
    (64, [[26.7, 52.8], [19.9, 44.5], [45.1, 49.9], [15.1, 18.5]]),
    (200, [[15.7, 52.1], [12.4, 44.4], [45.9, 49.2], [16.1, 19.3]]),
];

#[derive(Clone)]
enum Packet {
    /// Its station queues another one as soon as it is sent or dropped.
    Saturating,
    Request,
    Response {
        number: usize,
    },
    Unanswered,
}

struct Experiment {
    cell: Cell<Packet>,
    now: Duration,
    station_count: usize,
    slow_count: usize,
    rng: SmallRng,
}

impl Experiment {
    fn new(station_count: usize, slow_fraction: f64, uses_rts: bool) -> Self {
        let mut cell = Cell::new(1);
        cell.options = CellOptions { uses_rts, max_queue_airtime: Duration::MAX, ..CellOptions::default() };
        let slow_count = (slow_fraction * station_count as f64).round() as usize;
        Self { cell, now: Duration::ZERO, station_count, slow_count, rng: SmallRng::seed_from_u64(2) }
    }

    fn send_packet(&mut self, station: usize, direction: Direction, bytes: usize, packet: Packet) {
        let is_slow = station < self.slow_count && direction == Direction::ToServer;
        let bits_per_second = if is_slow { SLOW_RATE } else { FAST_RATE };
        let frame = Frame { station, direction, bytes, bits_per_second, added_airtime: Duration::ZERO, packet };
        self.cell.enqueue_frame(self.now, 0, frame);
    }

    fn send_request(&mut self) {
        let station = self.rng.random_range(0..self.station_count);
        self.send_packet(station, Direction::ToDevice, CONTROL_BYTES, Packet::Request);
    }

    fn measure_goodput(mut self, is_pull: bool) -> f64 {
        if is_pull {
            (0..20).for_each(|_| self.send_request());
        } else {
            for index in 0..80 * self.station_count {
                self.send_packet(index % self.station_count, Direction::ToServer, DATA_BYTES, Packet::Saturating);
            }
        }
        let mut packet_count = 0;
        while self.now < WARM_UP + MEASUREMENT {
            let Some((end, frame)) = self.cell.departures.pop_front() else {
                self.now = self.cell.get_next_event_time().unwrap().max(self.now);
                self.cell.run_until(self.now);
                for frame in std::mem::take(&mut self.cell.dropped_frames) {
                    self.answer_packet(frame.station, frame.packet);
                }
                continue;
            };
            self.now = end;
            packet_count += usize::from(end >= WARM_UP && frame.bytes == DATA_BYTES);
            self.answer_packet(frame.station, frame.packet);
        }
        compute_goodput(packet_count, MEASUREMENT)
    }

    fn answer_packet(&mut self, station: usize, packet: Packet) {
        match packet {
            Packet::Saturating => self.send_packet(station, Direction::ToServer, DATA_BYTES, packet),
            Packet::Request => (1..=RESPONSE_PACKET_COUNT).for_each(|number| {
                self.send_packet(station, Direction::ToServer, DATA_BYTES, Packet::Response { number })
            }),
            Packet::Response { number } => {
                if number == RESPONSE_PACKET_COUNT || number % PACKETS_PER_ACK == 0 {
                    self.send_packet(station, Direction::ToDevice, CONTROL_BYTES, Packet::Unanswered);
                }
                if number == RESPONSE_PACKET_COUNT {
                    self.send_request();
                }
            }
            Packet::Unanswered => {}
        }
    }
}

#[test]
fn goodput_is_within_a_tenth_of_ns3() {
    let mut rows = Vec::new();
    for (station_count, columns) in NS3_GOODPUT {
        for (index, expected) in columns.into_iter().flatten().enumerate() {
            let (is_pull, slow_fraction, uses_rts) = (index >= 4, [0.0, 0.2][index / 2 % 2], index % 2 == 1);
            let actual = Experiment::new(station_count, slow_fraction, uses_rts).measure_goodput(is_pull);
            let description = format!("{station_count} stations, pull {is_pull}, slow {slow_fraction}, RTS {uses_rts}");
            rows.push((description, actual, expected));
        }
    }
    assert_within_a_tenth(rows);
}

#[test]
fn an_isolated_packet_takes_the_airtime_that_it_takes_in_ns3() {
    for (bytes, slow_fraction, expected_us) in [(100, 0.0, 212.0), (100, 1.0, 384.0), (1500, 0.0, 404.0)] {
        let mut experiment = Experiment::new(1, slow_fraction, false);
        for _ in 0..1000 {
            experiment.now += Duration::from_millis(10);
            experiment.send_packet(0, Direction::ToServer, bytes, Packet::Unanswered);
        }
        let actual_us = experiment.cell.channel_use.airtime.as_secs_f64() * 1e3;
        assert!((actual_us / expected_us - 1.0).abs() < 0.1, "{bytes} bytes took {actual_us} us");
    }
}
