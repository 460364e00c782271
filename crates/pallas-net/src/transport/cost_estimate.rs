//! Estimates what a device's bytes cost, from how much later its long packets arrive than its short ones.
//!
//! Unlike the spacing of a burst, this needs no turn, so a cell that is collapsing still yields it. Its resolution
//! only tells a slow device from a fast one.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::airtime::ByteCost;
use tokio::time::Instant;

use super::gate::is_slow;

const MAX_SHORT_BYTES: usize = 160;
const MIN_LONG_BYTES: usize = 300;
/// Waiting for the channel only adds to a delay, so a long packet is compared with the least delayed of the short ones
/// that are this close in time. Clocks drift apart by less than its airtime meanwhile.
const MAX_REFERENCE_DISTANCE: Duration = Duration::from_secs(10);
const SHORT_SAMPLE_COUNT: usize = 8;
/// If fewer short packets are all late, a slow device looks fast.
const MIN_REFERENCE_COUNT: usize = 3;
const LONG_SAMPLE_COUNT: usize = 6;
/// The two lowest costs of a slow device agree within this ratio, unlike the waits of a fast one in a jammed cell.
const MAX_COST_RATIO: f64 = 1.4;
/// In nanoseconds for each byte, a little above that of 1 Mbit/s, which is the lowest rate of Wi-Fi.
const MAX_PLAUSIBLE_COST: u32 = 11_000;
const MAX_SAMPLES_PER_PROMPT_PACKET: usize = 3;

#[derive(Clone, Copy)]
struct Sample {
    arrival_time: Instant,
    /// The arrival time minus the timestamp, from any fixed origin.
    offset: Duration,
    byte_count: usize,
}

struct LongSample {
    sample: Sample,
    /// The highest cost that any short packet implies, and the number of those packets.
    cost: ByteCost,
    reference_count: usize,
    is_exclusive: bool,
}

impl LongSample {
    fn add_reference(&mut self, reference: Sample) {
        let Sample { arrival_time, offset, byte_count } = self.sample;
        let distance = arrival_time.max(reference.arrival_time) - arrival_time.min(reference.arrival_time);
        if distance <= MAX_REFERENCE_DISTANCE && self.reference_count < SHORT_SAMPLE_COUNT + MIN_REFERENCE_COUNT {
            let (byte_count, airtime) = (byte_count - reference.byte_count, offset.saturating_sub(reference.offset));
            self.cost = self.cost.max(ByteCost::from_transfer(byte_count as u64, airtime));
            self.reference_count += 1;
        }
    }
}

/// The queues have their newest sample first.
#[derive(Default)]
pub struct CostEstimate {
    short_samples: VecDeque<Sample>,
    long_samples: VecDeque<LongSample>,
    /// The slow cost that the device remembers. It counts while the samples show nothing.
    pub hint: Option<ByteCost>,
}

impl CostEstimate {
    /// A packet that `is_exclusive` had the uplink to itself.
    pub fn record_packet(&mut self, arrival_time: Instant, offset: Duration, byte_count: usize, is_exclusive: bool) {
        let sample = Sample { arrival_time, offset, byte_count };
        if byte_count <= MAX_SHORT_BYTES {
            self.long_samples.iter_mut().for_each(|long| long.add_reference(sample));
            self.short_samples.truncate(SHORT_SAMPLE_COUNT - 1);
            self.short_samples.push_front(sample);
        } else if byte_count >= MIN_LONG_BYTES {
            let mut long = LongSample { sample, cost: ByteCost::MIN, reference_count: 0, is_exclusive };
            self.short_samples.iter().for_each(|&short| long.add_reference(short));
            self.push_sample(long);
        }
    }

    /// A burst has many packets, so its `cost` counts twice.
    pub fn record_burst(&mut self, arrival_time: Instant, cost: ByteCost) {
        let sample = Sample { arrival_time, offset: Duration::ZERO, byte_count: MIN_LONG_BYTES };
        for _ in 0..2 {
            self.push_sample(LongSample { sample, cost, reference_count: usize::MAX, is_exclusive: true });
        }
    }

    /// Discards the estimate of a fast device, which may have become slow since.
    pub fn distrust_fast_cost(&mut self) {
        if self.get_cost().is_some_and(|cost| !is_slow(cost)) {
            *self = Self::default();
        }
    }

    fn push_sample(&mut self, sample: LongSample) {
        self.long_samples.truncate(LONG_SAMPLE_COUNT - 1);
        self.long_samples.push_front(sample);
    }

    /// A prompt packet shows a fast device, unless all its references were late. A late one may have collided, so only
    /// several exclusive ones show a slow device.
    pub fn get_cost(&self) -> Option<ByteCost> {
        let samples = self.long_samples.iter().filter(|long| long.reference_count >= MIN_REFERENCE_COUNT);
        let fast_costs = samples.clone().map(|long| long.cost).filter(|&cost| !is_slow(cost));
        let slow_costs = samples.clone().filter(|long| long.is_exclusive && is_slow(long.cost)).map(|long| long.cost);
        let (fast_count, mut slow_costs) = (fast_costs.clone().count(), Vec::from_iter(slow_costs));
        slow_costs.sort_unstable();
        match slow_costs[..] {
            [lowest, second, ..]
                if slow_costs.len() > fast_count
                    && second.get_ratio(lowest) <= MAX_COST_RATIO
                    && lowest <= ByteCost::from(MAX_PLAUSIBLE_COST) =>
            {
                Some(lowest)
            }
            _ => {
                fast_costs.min().filter(|_| fast_count * MAX_SAMPLES_PER_PROMPT_PACKET >= samples.count()).or(self.hint)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records three prompt short packets, and then a packet of 1,100 bytes for each of `delays_micros`.
    fn estimate_cost(delays_micros: &[u64], is_exclusive: bool) -> Option<ByteCost> {
        let (mut estimate, now, offset) = (CostEstimate::default(), Instant::now(), Duration::from_secs(30));
        (0..MIN_REFERENCE_COUNT).for_each(|_| estimate.record_packet(now, offset, 100, false));
        for &delay_micros in delays_micros {
            estimate.record_packet(now, offset + Duration::from_micros(delay_micros), 1_100, is_exclusive);
        }
        estimate.get_cost()
    }

    #[test]
    fn only_late_packets_of_slots_make_a_device_slow() {
        assert_eq!(estimate_cost(&[8_000, 9_000, 8_500], false), None);
        assert_eq!(estimate_cost(&[8_000], true), None);
        assert_eq!(estimate_cost(&[2_000, 9_000], true), None);
        assert_eq!(estimate_cost(&[9_000, 8_000], true), Some(8_000.into()));
    }

    #[test]
    fn a_prompt_packet_shows_a_fast_device_until_later_ones_outvote_it() {
        assert_eq!(estimate_cost(&[5_000, 200], false), Some(200.into()));
        assert_eq!(estimate_cost(&[200, 8_000, 8_000, 8_000], false), None);
        assert_eq!(estimate_cost(&[200, 8_000, 8_000], true), Some(8_000.into()));
    }
}
