//! Measures a sender's cost per byte from the arrival times of the packets of one burst.
//!
//! Packets that were sent together arrive no closer than their airtime. Other stations' packets, pacing and
//! retransmissions only widen the gaps, so the densest run of packets is the best estimate. Runs are measured in stream
//! offsets, so that a lost packet does not make its sender look slow. journal/airtime-costs.md has the alternatives.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::airtime::{ByteCost, CostSample, SampleKind};
use tokio::time::Instant;

/// The gap before one packet.
const SHORT_RUN_BYTES: u64 = 1_000;
/// Five gaps. An aggregate frame lasts at most 5.5 ms, so below 13 Mbit/s such a run spans two of them.
const LONG_RUN_BYTES: u64 = 6_500;

/// A sample of one aggregate frame shows only that its sender has at least the rate which fits it into one. With this
/// many bytes, that is a third of 50 Mbit/s.
const MIN_LONE_FRAME_BYTES: u64 = 11_000;

const MAX_AGGREGATE_AIRTIME: Duration = Duration::from_millis(6);
/// The packets of one aggregate frame are read within this time.
const MAX_AGGREGATE_SPREAD: Duration = Duration::from_micros(200);
const PACKET_BYTES: u64 = 1_400;
/// One packet at 1 Mbit/s, with a margin.
const MAX_PACKET_AIRTIME: Duration = Duration::from_millis(15);

/// A shorter message is not part of a burst, so the gap after it shows no rate.
const MIN_BURST_MESSAGE_BYTES: u64 = 2_800;

/// Joins the messages of one connection that follow each other directly. A fragment may be too short for a long run.
#[derive(Default)]
pub struct BurstMeter {
    meter: Option<DispersionMeter>,
    end_offset: u64,
    has_streams: bool,
}

impl BurstMeter {
    /// Returns a meter for QUIC streams, whose probes are shorter than [`MIN_LONE_FRAME_BYTES`].
    pub fn for_streams() -> Self {
        Self { has_streams: true, ..Self::default() }
    }

    /// Records a chunk that extends its message by `added_bytes`.
    pub fn record_chunk(&mut self, now: Instant, min_round_trip: Duration, starts_message: bool, added_bytes: u64) {
        self.meter.take_if(|meter| {
            starts_message && meter.arrivals.back().is_none_or(|&(time, _)| now - time > MAX_PACKET_AIRTIME)
        });
        self.end_offset += added_bytes;
        // Within a burst, a message starts in the packet that ends its predecessor.
        if !starts_message || self.meter.is_none() {
            self.meter.get_or_insert_with(|| DispersionMeter::new(min_round_trip)).record_packet(now, self.end_offset);
        }
    }

    pub fn finish_message(&mut self, byte_count: u64) -> Option<CostSample> {
        let sample = self.meter.as_ref()?.get_sample(if self.has_streams { 0 } else { MIN_LONE_FRAME_BYTES });
        self.meter.take_if(|meter| byte_count < MIN_BURST_MESSAGE_BYTES || meter.cheapest_long_run.is_some());
        sample
    }
}

struct DispersionMeter {
    /// A gap of this length may be a wait for an acknowledgement.
    pause_threshold: Duration,
    /// The arrival times and end offsets of the newest packets, back to the start of a long run.
    arrivals: VecDeque<(Instant, u64)>,
    cheapest_short_run: Option<Run>,
    cheapest_long_run: Option<Run>,
    /// The most bytes that have arrived together with an earlier packet.
    max_aggregated_bytes: u64,
    /// The arrival time and end offset of the last packet of each aggregate frame, after the start of the first.
    frame_ends: Vec<(Instant, u64)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Run {
    has_pause: bool,
    cost: ByteCost,
}

impl DispersionMeter {
    fn new(min_round_trip: Duration) -> Self {
        Self {
            pause_threshold: MAX_PACKET_AIRTIME.max(min_round_trip * 3 / 4),
            arrivals: VecDeque::new(),
            cheapest_short_run: None,
            cheapest_long_run: None,
            max_aggregated_bytes: 0,
            frame_ends: Vec::new(),
        }
    }

    /// Records a packet that ends at `end_offset` of the message. One that fills a hole is ignored.
    fn record_packet(&mut self, now: Instant, end_offset: u64) {
        if self.arrivals.back().is_some_and(|&(_, offset)| offset >= end_offset) {
            return;
        }
        self.arrivals.push_back((now, end_offset));
        if self.frame_ends.is_empty() {
            self.frame_ends.push((now, end_offset.saturating_sub(PACKET_BYTES)));
        } else {
            self.frame_ends.pop_if(|(time, _)| now - *time <= MAX_AGGREGATE_SPREAD);
        }
        self.frame_ends.push((now, end_offset));
        while self.arrivals.get(1).is_some_and(|&(_, offset)| end_offset - offset >= LONG_RUN_BYTES) {
            self.arrivals.pop_front();
        }
        let arrivals = &*self.arrivals.make_contiguous();
        let aggregate_start = arrivals[arrivals.partition_point(|&(time, _)| now - time > MAX_AGGREGATE_SPREAD)].1;
        self.max_aggregated_bytes = self.max_aggregated_bytes.max(end_offset - aggregate_start);
        let runs = [
            (&arrivals[arrivals.len().saturating_sub(2)..], SHORT_RUN_BYTES, &mut self.cheapest_short_run),
            (arrivals, LONG_RUN_BYTES, &mut self.cheapest_long_run),
        ];
        for (arrivals, min_bytes, cheapest) in runs {
            let (duration, byte_count) = (now - arrivals[0].0, end_offset - arrivals[0].1);
            if byte_count >= min_bytes {
                let longest_gap = arrivals.windows(2).map(|pair| pair[1].0 - pair[0].0).max().unwrap_or_default();
                let is_dominant = arrivals.len() > 2 && longest_gap > MAX_AGGREGATE_AIRTIME.max(duration * 3 / 4);
                let has_pause = is_dominant || longest_gap >= self.pause_threshold;
                // The packets that arrived together with the first were on the air before the run began.
                let first_frame_end =
                    arrivals[arrivals.partition_point(|&(time, _)| time - arrivals[0].0 <= MAX_AGGREGATE_SPREAD) - 1].1;
                let byte_count =
                    if longest_gap > MAX_AGGREGATE_SPREAD { end_offset - first_frame_end } else { byte_count };
                let run = Run { has_pause, cost: ByteCost::from_transfer(byte_count, duration) };
                *cheapest = Some(cheapest.map_or(run, |cheapest| cheapest.min(run)));
            }
        }
    }

    fn find_max_frame_bytes(&self) -> u64 {
        self.frame_ends.windows(2).map(|pair| pair[1].1 - pair[0].1).max().unwrap_or(0)
    }

    /// Above 13 Mbit/s, a whole run arrives in one aggregate frame. The gaps between full frames still show the rate.
    fn measure_frames(&self) -> Option<ByteCost> {
        let frames =
            Vec::from_iter(self.frame_ends.windows(2).map(|pair| (pair[1].0 - pair[0].0, pair[1].1 - pair[0].1)));
        let full_bytes = Some(self.find_max_frame_bytes()).filter(|&bytes| bytes >= LONG_RUN_BYTES)?;
        let gaps = frames[1..].iter().filter(|&&(gap, _)| gap < self.pause_threshold);
        let mut costs = Vec::from_iter(gaps.map(|&(gap, bytes)| ByteCost::from_transfer(bytes, gap)));
        costs.sort_unstable();
        let median = *costs.get(costs.len().checked_sub(1)? / 2)?;
        Some(median.min(ByteCost::from_transfer(full_bytes + PACKET_BYTES, MAX_AGGREGATE_AIRTIME)))
    }

    fn get_sample(&self, min_lone_frame_bytes: u64) -> Option<CostSample> {
        if let Some(cost) = self.measure_frames() {
            return Some(CostSample { cost, kind: SampleKind::Long });
        }
        let run = self.cheapest_long_run.or(self.cheapest_short_run)?;
        // However long other senders hold the channel between two frames, the size of a frame bounds the cost.
        let frame_cost = ByteCost::from_transfer(self.max_aggregated_bytes + PACKET_BYTES, MAX_AGGREGATE_AIRTIME);
        if self.cheapest_long_run.is_some() && self.max_aggregated_bytes >= SHORT_RUN_BYTES && frame_cost < run.cost {
            return Some(CostSample { cost: frame_cost, kind: SampleKind::Long });
        }
        let kind = match self.cheapest_long_run {
            _ if run.has_pause => SampleKind::UpperBound,
            Some(_) if (LONG_RUN_BYTES..min_lone_frame_bytes).contains(&self.find_max_frame_bytes()) => {
                SampleKind::Short
            }
            Some(_) => SampleKind::Long,
            None => SampleKind::Short,
        };
        Some(CostSample { cost: run.cost, kind })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the measured microseconds per packet, given each packet's number and arrival time in microseconds.
    fn measure_packets(arrivals: impl IntoIterator<Item = (u64, u64)>) -> Option<(u128, SampleKind)> {
        let (mut meter, start) = (DispersionMeter::new(Duration::from_millis(30)), Instant::now());
        for (number, microseconds) in arrivals {
            meter.record_packet(start + Duration::from_micros(microseconds), (number + 1) * 1400);
        }
        meter.get_sample(MIN_LONE_FRAME_BYTES).map(|sample| (sample.cost.get_airtime(1400).as_micros(), sample.kind))
    }

    #[test]
    fn three_packets_expose_a_slow_station() {
        assert_eq!(measure_packets([(0, 0)]), None);
        assert_eq!(measure_packets([(0, 0), (1, 5600), (2, 14_000)]), Some((5600, SampleKind::Short)));
    }

    #[test]
    fn losses_and_pauses_do_not_make_a_fast_station_look_slow() {
        assert_eq!(measure_packets([(0, 0), (1, 280), (2, 90_000)]), Some((280, SampleKind::Short)));
        assert_eq!(measure_packets([(0, 0), (1, 42_000)]), Some((42_000, SampleKind::UpperBound)));
        let burst = [0, 1, 5, 6].map(|number| (number, number * 280));
        assert_eq!(measure_packets(burst.into_iter().chain([(2, 50_000), (7, 51_000)])), Some((280, SampleKind::Long)));
    }

    #[test]
    fn short_messages_of_one_burst_yield_a_long_sample() {
        let (mut meter, start) = (BurstMeter::default(), Instant::now());
        let kinds = [0, 6, 100].map(|start_ms| {
            for index in 0..4 {
                meter.record_chunk(
                    start + Duration::from_millis(start_ms + 2 * index),
                    Duration::ZERO,
                    index == 0,
                    1400,
                );
            }
            meter.finish_message(5600).unwrap().kind
        });
        assert_eq!(kinds, [SampleKind::Short, SampleKind::Long, SampleKind::Short]);
    }

    #[test]
    fn aggregation_does_not_hide_a_slow_station_in_a_long_message() {
        assert_eq!(measure_packets((0..9).map(|number| (number, number / 2 * 3500))), Some((1750, SampleKind::Long)));
    }
}
