//! Channel access in one 802.11n cell: a queue per station, random backoff, aggregation, collisions and retries.
//!
//! Every radio hears every other one. Times count from any fixed origin.

#[cfg(test)]
mod calibration;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;

const SLOT: Duration = Duration::from_micros(9);
const SIFS: Duration = Duration::from_micros(16);
/// The idle time before a best-effort backoff counts down.
const AIFS: Duration = Duration::from_micros(43);
const PREAMBLE: Duration = Duration::from_micros(38);
const MAX_TRANSMISSION_TIME: Duration = Duration::from_micros(5484);
const MAX_AGGREGATE_FRAMES: usize = 64;
/// The LLC and MAC headers, the checksum, and the delimiter and padding of an aggregate.
const FRAME_OVERHEAD_BYTES: usize = 44;
const RTS_THRESHOLD_BYTES: usize = 2000;
const MIN_CONTENTION_WINDOW: u64 = 16;
const MAX_BACKOFF_STAGE: u32 = 6;
/// The contention window returns to its minimum after a first attempt and seven retries.
const ATTEMPTS_PER_WINDOW_RESET: u32 = 8;
/// The slots that a sender loses while it waits for a missing acknowledgement.
const ACK_TIMEOUT_SLOTS: u64 = 5;
/// The modulation rate divided by the IP throughput of a lone station: 58.5 and 54.7 Mbit/s at MCS 6.
const MODULATION_RATE_FACTOR: f64 = 1.07;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    ToServer,
    ToDevice,
}

/// The station and the direction of a queue.
type QueueId = (usize, Direction);
/// A station, or `None` for the access point.
type RadioId = Option<usize>;

#[derive(Debug)]
pub struct Frame<P> {
    pub station: usize,
    pub direction: Direction,
    /// The size of the IP packet.
    pub bytes: usize,
    /// The IP throughput that the sender would reach alone.
    pub bits_per_second: f64,
    pub packet: P,
}

impl<P> Frame<P> {
    fn compute_airtime(&self) -> Duration {
        let bits = 8.0 * (self.bytes + FRAME_OVERHEAD_BYTES) as f64;
        Duration::from_secs_f64(bits / (self.bits_per_second * MODULATION_RATE_FACTOR))
    }

    /// Returns the time of one control frame, which uses 24 Mbit/s or, on a slower link, 6 Mbit/s.
    fn compute_control_airtime(&self) -> Duration {
        Duration::from_micros(if self.bits_per_second >= 24e6 { 30 } else { 50 })
    }
}

#[derive(Debug)]
struct Queue<P> {
    /// Each frame comes with its sequence number.
    frames: VecDeque<(u64, Frame<P>)>,
    airtime: Duration,
}

#[derive(Debug, Default)]
struct Radio {
    /// The queues that have frames, by the sequence number of their oldest.
    backlog: BTreeSet<(u64, QueueId)>,
    retry_count: u32,
    /// After an aggregate has collided, its sender first asks which frames arrived.
    needs_block_ack: bool,
}

/// What a radio sends when it wins the channel.
struct Attempt {
    frame_count: usize,
    success_time: Duration,
    collision_time: Duration,
    needs_block_ack_after_collision: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ChannelUse {
    pub airtime: Duration,
    pub access_count: u64,
    pub collision_count: u64,
}

#[derive(Debug)]
pub struct Cell<P> {
    /// Whether an RTS/CTS exchange precedes each large transmission.
    pub uses_rts: bool,
    pub channel_use: ChannelUse,
    /// The frames whose transmission has begun, with the time at which it ends.
    pub departures: VecDeque<(Duration, Frame<P>)>,
    queues: FxHashMap<QueueId, Queue<P>>,
    radios: FxHashMap<RadioId, Radio>,
    /// The radios that have frames, by the idle slot in which their backoff ends.
    contenders: BTreeSet<(u64, RadioId)>,
    /// The number of idle slots before `countdown_start`.
    idle_slot_count: u64,
    countdown_start: Duration,
    next_sequence: u64,
    rng: SmallRng,
}

impl<P> Cell<P> {
    pub fn new(seed: u64) -> Self {
        Self {
            uses_rts: false,
            channel_use: ChannelUse::default(),
            departures: VecDeque::new(),
            queues: FxHashMap::default(),
            radios: FxHashMap::default(),
            contenders: BTreeSet::new(),
            idle_slot_count: 0,
            countdown_start: Duration::ZERO,
            next_sequence: 0,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Returns false, and drops `frame`, if its queue already holds more than `max_queue_airtime`.
    pub fn enqueue_frame(&mut self, now: Duration, frame: Frame<P>, max_queue_airtime: Duration) -> bool {
        self.run_until(now);
        let queue_id = (frame.station, frame.direction);
        let radio_id = (frame.direction == Direction::ToServer).then_some(frame.station);
        let queue = self.queues.entry(queue_id).or_insert(Queue { frames: VecDeque::new(), airtime: Duration::ZERO });
        if queue.airtime > max_queue_airtime {
            return false;
        }
        self.next_sequence += 1;
        queue.airtime += frame.compute_airtime();
        queue.frames.push_back((self.next_sequence, frame));
        if queue.frames.len() == 1 {
            let backlog = &mut self.radios.entry(radio_id).or_default().backlog;
            backlog.insert((self.next_sequence, queue_id));
            if backlog.len() == 1 {
                self.start_backoff(radio_id, 0);
            }
        }
        true
    }

    /// Occupies the channel without contention, as a broadcast does after a beacon. Returns when it ends.
    pub fn reserve_channel(&mut self, now: Duration, airtime: Duration) -> Duration {
        self.run_until(now);
        self.occupy_channel(PREAMBLE + airtime)
    }

    /// Returns when the next transmission begins, unless another frame is queued first.
    pub fn get_next_access_time(&self) -> Option<Duration> {
        self.contenders.first().map(|(slot, _)| self.countdown_start + SLOT * (slot - self.idle_slot_count) as u32)
    }

    /// Begins every transmission that is due at `now`.
    pub fn run_until(&mut self, now: Duration) {
        while let Some(access_time) = self.get_next_access_time().filter(|time| *time <= now) {
            self.count_idle_slots(access_time);
            let mut senders = Vec::new();
            while self.contenders.first().is_some_and(|(slot, _)| *slot == self.idle_slot_count) {
                senders.extend(self.contenders.pop_first().map(|(_, radio_id)| radio_id));
            }
            match senders[..] {
                [sender] => self.transmit_frames(sender),
                _ => self.collide_frames(&senders),
            }
        }
        self.count_idle_slots(now);
    }

    fn count_idle_slots(&mut self, now: Duration) {
        let slot_count = (now.saturating_sub(self.countdown_start).as_nanos() / SLOT.as_nanos()) as u64;
        let elapsed = Duration::from_nanos(slot_count * SLOT.as_nanos() as u64);
        self.idle_slot_count += slot_count;
        self.countdown_start += elapsed;
        if !self.contenders.is_empty() {
            self.channel_use.airtime += elapsed;
        }
    }

    fn start_backoff(&mut self, radio_id: RadioId, delay_slots: u64) {
        let window = MIN_CONTENTION_WINDOW << self.radios[&radio_id].retry_count.min(MAX_BACKOFF_STAGE);
        self.contenders.insert((self.idle_slot_count + delay_slots + self.rng.random_range(0..window), radio_id));
    }

    fn occupy_channel(&mut self, duration: Duration) -> Duration {
        self.channel_use.access_count += 1;
        self.channel_use.airtime += duration + AIFS;
        self.countdown_start += duration + AIFS;
        self.countdown_start - AIFS
    }

    fn plan_attempt(&self, radio_id: RadioId) -> Attempt {
        let radio = &self.radios[&radio_id];
        let frames = &self.queues[&radio.backlog.first().expect("a contender has a backlog").1].frames;
        let control_time = frames[0].1.compute_control_airtime();
        let handshake_time = 2 * control_time + SIFS;
        if radio.needs_block_ack {
            return Attempt {
                frame_count: 0,
                success_time: handshake_time,
                collision_time: control_time,
                needs_block_ack_after_collision: true,
            };
        }
        let (mut frame_count, mut bytes, mut data_time) = (0, 0, PREAMBLE);
        for (_, frame) in frames.iter().take(MAX_AGGREGATE_FRAMES) {
            let extended_time = data_time + frame.compute_airtime();
            if frame_count > 0 && extended_time > MAX_TRANSMISSION_TIME {
                break;
            }
            (frame_count, bytes, data_time) = (frame_count + 1, bytes + frame.bytes, extended_time);
        }
        let is_protected = self.uses_rts && bytes > RTS_THRESHOLD_BYTES;
        let protection_time = if is_protected { handshake_time + SIFS } else { Duration::ZERO };
        Attempt {
            frame_count,
            success_time: protection_time + data_time + SIFS + control_time,
            collision_time: if is_protected { control_time } else { data_time },
            needs_block_ack_after_collision: !is_protected && frame_count > 1,
        }
    }

    fn transmit_frames(&mut self, radio_id: RadioId) {
        let attempt = self.plan_attempt(radio_id);
        let end = self.occupy_channel(attempt.success_time);
        let radio = self.radios.entry(radio_id).or_default();
        (radio.retry_count, radio.needs_block_ack) = (0, false);
        let (_, queue_id) = radio.backlog.pop_first().expect("a contender has a backlog");
        let queue = self.queues.get_mut(&queue_id).expect("a backlog names existing queues");
        for (_, frame) in queue.frames.drain(..attempt.frame_count) {
            queue.airtime -= frame.compute_airtime();
            self.departures.push_back((end, frame));
        }
        radio.backlog.extend(queue.frames.front().map(|(sequence, _)| (*sequence, queue_id)));
        if !radio.backlog.is_empty() {
            self.start_backoff(radio_id, 0);
        }
    }

    /// The frames stay queued, and each sender retries them with a doubled contention window.
    fn collide_frames(&mut self, senders: &[RadioId]) {
        let mut duration = Duration::ZERO;
        for &radio_id in senders {
            let attempt = self.plan_attempt(radio_id);
            duration = duration.max(attempt.collision_time);
            let radio = self.radios.entry(radio_id).or_default();
            radio.retry_count = (radio.retry_count + 1) % ATTEMPTS_PER_WINDOW_RESET;
            radio.needs_block_ack = attempt.needs_block_ack_after_collision;
            self.start_backoff(radio_id, ACK_TIMEOUT_SLOTS);
        }
        self.channel_use.collision_count += 1;
        self.occupy_channel(duration);
    }
}
