//! The traffic patterns of a rebuild, on 64 stations per cell with round trips of 10 to 80 ms.
//!
//! A lost packet is not sent again. A response ends with its last packet or at a timeout.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{CONTROL_BYTES, DATA_BYTES, FAST_RATE, PACKETS_PER_ACK, assert_within_a_tenth, compute_goodput};
use crate::link::cell::Direction::{self, ToDevice, ToServer};
use crate::link::medium::{HEADER_BYTES, Medium};
use crate::scenario::{BitRate, LinkConfig};
use crate::statistics::draw_exponential;

const STATIONS_PER_CELL: usize = 64;
const ACK_BYTES: usize = 60;
const WARM_UP: Duration = Duration::from_secs(1);
const MEASUREMENT: Duration = Duration::from_secs(8);
const SEED_COUNT: u64 = 4;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_micros(1_000_000 / 24);
const SCHEDULER_INTERVAL: Duration = Duration::from_micros(250);
const PLANNED_TURN_COUNT: usize = 16;

#[derive(Clone, Copy, Debug)]
struct Pattern {
    /// The concurrent unpaced turns in each cell. With 0, 20 paced responses are outstanding instead.
    sender_count: usize,
    response_kib: usize,
    uses_rts: bool,
    estimates_rate: bool,
    start_jitter: Duration,
}

const PACED: Pattern =
    Pattern { sender_count: 0, response_kib: 32, uses_rts: false, estimates_rate: false, start_jitter: Duration::ZERO };
const GRANTED: Pattern = Pattern { sender_count: 1, response_kib: 512, ..PACED };

#[derive(Clone, Copy, Debug, PartialEq)]
enum Conditions {
    Clean,
    /// Three groups of stations are hidden from each other.
    Hidden,
    /// In addition, a fifth of the stations are slow and send only keep-alives, and a tenth of the frames are corrupted.
    Worst,
}

const COLUMNS: [Conditions; 3] = [Conditions::Clean, Conditions::Hidden, Conditions::Worst];

/// UDP goodput in Mbit/s under each of `COLUMNS`, from one run of 4 s each.
const NS3_GOODPUT: [(Pattern, &[f64]); 9] = [
    (PACED, &[31.4, 18.8, 16.8]),
    (Pattern { uses_rts: true, ..PACED }, &[42.0, 38.9, 26.2]),
    (Pattern { response_kib: 64, ..GRANTED }, &[38.5, 30.1, 27.9]),
    (Pattern { response_kib: 256, ..GRANTED }, &[43.6, 41.8, 36.1]),
    (GRANTED, &[47.1, 45.2, 38.9]),
    (Pattern { estimates_rate: true, ..GRANTED }, &[47.0, 43.7]),
    (Pattern { start_jitter: Duration::from_millis(100), ..GRANTED }, &[41.0, 41.1]),
    (Pattern { response_kib: 790, ..GRANTED }, &[48.5, 46.2]),
    (Pattern { sender_count: 3, ..GRANTED }, &[44.7, 39.9, 36.8]),
];

/// The arrival of a packet, or a timer. `id` is an index into [`Experiment::responses`].
#[derive(Clone, Copy)]
enum Event {
    Request { id: usize },
    SendData { id: usize, is_last: bool },
    Data { id: usize, is_last: bool, sent_at: Duration },
    DataAck { station: usize, sent_at: Duration },
    Timeout { id: usize },
    GrantTurns,
    SendKeepAlive,
    KeepAlive { station: usize },
    Ignored,
}

#[derive(Clone, Copy, Default)]
struct Response {
    station: usize,
    received_count: usize,
    is_finished: bool,
    /// Set when a turn is granted.
    expected_start: Option<Duration>,
}

struct Experiment {
    pattern: Pattern,
    medium: Medium<Event>,
    now: Duration,
    events: BTreeMap<Duration, VecDeque<Event>>,
    responses: Vec<Response>,
    /// The planned and running turns of each concurrent sender. Queue `index` serves cell `index % cells`.
    turn_queues: Vec<Vec<usize>>,
    turn_durations: VecDeque<Duration>,
    smoothed_round_trips: Vec<Duration>,
    slow_count_per_cell: usize,
    measured_packet_count: usize,
    rng: SmallRng,
}

impl Experiment {
    fn new(pattern: Pattern, conditions: Conditions, cells: usize, seed: u64) -> Self {
        let is_worst = conditions == Conditions::Worst;
        let mut medium = Medium::new(seed);
        medium.set_config(LinkConfig {
            rate: BitRate(FAST_RATE),
            rts: pattern.uses_rts,
            cells,
            hidden_groups: if conditions == Conditions::Clean { 1 } else { 3 },
            frame_error_rate: if is_worst { 0.1 } else { 0.0 },
            ..LinkConfig::from_keys(&toml::toml! { round_trip = ["10ms", "80ms"] }).unwrap()
        });
        let slow_count_per_cell = if is_worst { 13 } else { 0 };
        (0..cells * STATIONS_PER_CELL).for_each(|_| medium.add_station());
        for station in &mut medium.stations[..cells * slow_count_per_cell] {
            station.rate = BitRate(FAST_RATE / 9.0);
        }
        let mut experiment = Self {
            pattern,
            smoothed_round_trips: (0..medium.stations.len()).map(|station| medium.get_round_trip(station)).collect(),
            medium,
            now: Duration::ZERO,
            events: BTreeMap::new(),
            responses: Vec::new(),
            turn_queues: vec![Vec::new(); cells * pattern.sender_count],
            turn_durations: VecDeque::new(),
            slow_count_per_cell,
            measured_packet_count: 0,
            rng: SmallRng::seed_from_u64(!seed),
        };
        let planned_mbit = if pattern.estimates_rate { 45.0 } else { [50.0, 44.0][usize::from(is_worst)] };
        let turn_mbit = compute_goodput(pattern.sender_count * experiment.count_packets(), Duration::from_secs(1));
        experiment.turn_durations.resize(9, Duration::from_secs_f64(turn_mbit / planned_mbit));
        experiment
    }

    fn count_packets(&self) -> usize {
        (self.pattern.response_kib * 1024).div_ceil(DATA_BYTES - HEADER_BYTES)
    }

    fn is_paced(&self) -> bool {
        self.pattern.sender_count == 0
    }

    fn schedule_event(&mut self, time: Duration, event: Event) {
        self.events.entry(time).or_default().push_back(event);
    }

    fn send_packet(&mut self, station: usize, direction: Direction, bytes: usize, event: Event) {
        self.medium.send_packet(self.now, station, direction, bytes - HEADER_BYTES, event);
    }

    fn add_response(&mut self, cell: usize) -> usize {
        let index_in_cell = self.rng.random_range(self.slow_count_per_cell..STATIONS_PER_CELL);
        self.responses
            .push(Response { station: index_in_cell * self.medium.get_config().cells + cell, ..Response::default() });
        self.responses.len() - 1
    }

    fn send_request(&mut self, id: usize, deadline: Duration) {
        self.send_packet(self.responses[id].station, ToDevice, CONTROL_BYTES, Event::Request { id });
        self.schedule_event(deadline, Event::Timeout { id });
    }

    fn request_paced_response(&mut self, cell: usize) {
        let id = self.add_response(cell);
        self.send_request(id, self.now + Duration::from_secs(1));
    }

    /// Grants a turn when the unreceived packets ahead of it take one round trip of its station.
    fn grant_turns(&mut self) {
        let mut durations = Vec::from(self.turn_durations.clone());
        let (_, &mut turn_duration, _) = durations.select_nth_unstable(2);
        for index in 0..self.turn_queues.len() {
            let mut queue = std::mem::take(&mut self.turn_queues[index]);
            queue.retain(|id| !self.responses[*id].is_finished);
            queue.resize_with(PLANNED_TURN_COUNT, || self.add_response(index % self.medium.get_config().cells));
            let mut next_start = self.now;
            for &id in &queue {
                let Response { station, received_count, expected_start, .. } = self.responses[id];
                let start = self.now + self.medium.get_round_trip(station) + self.pattern.start_jitter / 2;
                if expected_start.is_none() && next_start <= start {
                    self.responses[id].expected_start = Some(start);
                    self.send_request(id, start + 2 * turn_duration + Duration::from_millis(100));
                }
                next_start = next_start.max(self.responses[id].expected_start.unwrap_or_default())
                    + turn_duration.mul_f64(1.0 - received_count as f64 / self.count_packets() as f64);
            }
            self.turn_queues[index] = queue;
        }
        self.schedule_event(self.now + SCHEDULER_INTERVAL, Event::GrantTurns);
    }

    /// A paced response has bursts of 10 packets, at 1.25 congestion windows of 64 KiB per smoothed round trip.
    fn send_response(&mut self, id: usize) {
        let round_trip = self.smoothed_round_trips[self.responses[id].station];
        let burst_interval =
            round_trip.mul_f64(if self.is_paced() { (10 * DATA_BYTES) as f64 / (1.25 * 65536.0) } else { 0.0 });
        let start = self.now + self.pattern.start_jitter.mul_f64(self.rng.random());
        for index in 0..self.count_packets() {
            let is_last = index + 1 == self.count_packets();
            self.schedule_event(start + burst_interval * (index / 10) as u32, Event::SendData { id, is_last });
        }
    }

    fn receive_data(&mut self, id: usize, is_last: bool, sent_at: Duration) {
        self.measured_packet_count += usize::from(self.now >= WARM_UP);
        self.responses[id].received_count += 1;
        let Response { station, received_count, .. } = self.responses[id];
        if self.is_paced() && (is_last || received_count % PACKETS_PER_ACK == 0) {
            self.send_packet(station, ToDevice, ACK_BYTES, Event::DataAck { station, sent_at });
        }
        if is_last {
            self.finish_response(id);
        }
    }

    fn finish_response(&mut self, id: usize) {
        if std::mem::replace(&mut self.responses[id].is_finished, true) {
            return;
        }
        let Response { station, expected_start, .. } = self.responses[id];
        let Some(expected_start) = expected_start else {
            return self.request_paced_response(station % self.medium.get_config().cells);
        };
        if self.pattern.estimates_rate {
            self.turn_durations.pop_front();
            self.turn_durations.push_back(self.now.saturating_sub(expected_start).max(Duration::from_millis(1)));
        }
        self.send_packet(station, ToDevice, ACK_BYTES, Event::Ignored);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Request { id } => self.send_response(id),
            Event::SendData { id, is_last } => {
                let data = Event::Data { id, is_last, sent_at: self.now };
                self.send_packet(self.responses[id].station, ToServer, DATA_BYTES, data);
            }
            Event::Data { id, is_last, sent_at } => self.receive_data(id, is_last, sent_at),
            Event::DataAck { station, sent_at } => {
                let smoothed = &mut self.smoothed_round_trips[station];
                *smoothed = (*smoothed * 7 + (self.now - sent_at)) / 8;
            }
            Event::Timeout { id } => self.finish_response(id),
            Event::GrantTurns => self.grant_turns(),
            Event::SendKeepAlive => {
                let station = self.rng.random_range(0..self.medium.stations.len());
                self.send_packet(station, ToServer, ACK_BYTES, Event::KeepAlive { station });
                let delay =
                    draw_exponential(KEEP_ALIVE_INTERVAL / self.medium.get_config().cells as u32, &mut self.rng);
                self.schedule_event(self.now + delay, event);
            }
            Event::KeepAlive { station } => self.send_packet(station, ToDevice, ACK_BYTES, Event::Ignored),
            Event::Ignored => {}
        }
    }

    fn measure_goodput(mut self) -> f64 {
        self.handle_event(Event::SendKeepAlive);
        if self.is_paced() {
            (0..20 * self.medium.get_config().cells).for_each(|index| self.request_paced_response(index / 20));
        } else {
            self.grant_turns();
        }
        while self.now < WARM_UP + MEASUREMENT {
            let deadlines = self.events.keys().next().copied().into_iter().chain(self.medium.get_next_deadline());
            self.now = self.now.max(deadlines.min().unwrap());
            self.events.remove(&self.now).into_iter().flatten().for_each(|event| self.handle_event(event));
            while let Some((arrival, event)) = self.medium.poll_arrival(self.now) {
                self.schedule_event(arrival.max(self.now), event);
            }
        }
        compute_goodput(self.measured_packet_count, MEASUREMENT)
    }
}

/// Compares the mean goodput of each of `cells` cells with `rows`.
fn compare_rows(rows: &[(Pattern, &[f64])], cells: usize) {
    let mut results = Vec::new();
    for (pattern, columns) in rows {
        for (conditions, expected) in COLUMNS.into_iter().zip(*columns) {
            let runs = (0..SEED_COUNT).map(|seed| Experiment::new(*pattern, conditions, cells, seed).measure_goodput());
            let actual = runs.sum::<f64>() / SEED_COUNT as f64 / cells as f64;
            results.push((format!("{pattern:?}, {conditions:?}"), actual, *expected));
        }
    }
    assert_within_a_tenth(results);
}

#[test]
fn paced_and_granted_pulls_are_within_a_tenth_of_ns3() {
    compare_rows(&NS3_GOODPUT, 1);
}

#[test]
fn each_of_five_cells_carries_as_much_as_a_single_cell() {
    compare_rows(&[NS3_GOODPUT[0], NS3_GOODPUT[4]], 5);
}
