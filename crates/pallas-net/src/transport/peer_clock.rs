//! What the timestamps of a device's packets show: its clock, and each packet's delay.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::gate::DeviceTime;

/// The period of a device's timestamps.
const CLOCK_PERIOD_MICROS: u64 = 1_000 << 16;
/// The clock follows the least delayed of this many packets. Lateness compares with fewer, so that it soon follows a
/// lasting change of the delay.
const CLOCK_SAMPLE_COUNT: usize = 16;
const LATENESS_SAMPLE_COUNT: usize = 3;
/// Two clocks drift apart by at most this fraction, so an old sample counts as that much later.
const MAX_DRIFT_DIVISOR: u32 = 20_000;

#[derive(Clone, Copy)]
struct Sample {
    arrival_time: Instant,
    /// The arrival time minus the timestamp, shifted.
    offset: Duration,
}

impl Sample {
    fn get_offset(self, now: Instant) -> Duration {
        self.offset + (now - self.arrival_time) / MAX_DRIFT_DIVISOR
    }
}

/// By how much a packet has taken longer than the quickest of the last few, and than the one that sets the clock.
pub struct PacketDelay {
    pub lateness: Duration,
    pub total: Duration,
}

/// Relates a peer's timestamps to the arrival of its least delayed packets.
pub struct PeerClock {
    origin: Instant,
    /// What the offset of the first packet lacked of half a period, so that the others do not wrap.
    shift_micros: Option<u64>,
    /// Newest first.
    samples: VecDeque<Sample>,
}

impl PeerClock {
    pub fn new(origin: Instant) -> Self {
        Self { origin, shift_micros: None, samples: VecDeque::new() }
    }

    pub fn record_arrival(&mut self, now: Instant, timestamp: Duration) -> PacketDelay {
        let elapsed_micros = (now - self.origin).as_micros() as u64;
        let offset = (elapsed_micros + 2 * CLOCK_PERIOD_MICROS - timestamp.as_micros() as u64) % CLOCK_PERIOD_MICROS;
        let shift = *self.shift_micros.get_or_insert(CLOCK_PERIOD_MICROS * 3 / 2 - offset);
        let offset = Duration::from_micros((offset + shift) % CLOCK_PERIOD_MICROS);
        let sample = Sample { arrival_time: now, offset };
        let [lateness, total] = [LATENESS_SAMPLE_COUNT, CLOCK_SAMPLE_COUNT]
            .map(|sample_count| offset.saturating_sub(self.find_min_offset(sample_count, now).unwrap_or(offset)));
        self.samples.truncate(CLOCK_SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        PacketDelay { lateness, total }
    }

    /// Discards the samples that have arrived before `time`.
    pub fn discard_samples(&mut self, time: Instant) {
        self.samples.retain(|sample| sample.arrival_time >= time);
    }

    fn find_min_offset(&self, sample_count: usize, now: Instant) -> Option<Duration> {
        self.samples.iter().take(sample_count).map(|sample| sample.get_offset(now)).min()
    }

    /// Returns when the peer must send a packet that is to arrive at `time`, which must not precede the connection.
    pub fn convert_time(&self, time: Instant) -> Option<DeviceTime> {
        let shifted_micros = (time - self.origin).as_micros() as u64 + self.shift_micros? + 2 * CLOCK_PERIOD_MICROS;
        let min_offset = self.find_min_offset(CLOCK_SAMPLE_COUNT, self.samples.front()?.arrival_time)?;
        Some(((shifted_micros.checked_sub(min_offset.as_micros() as u64)? / 1_000) as u16).to_le_bytes())
    }
}
