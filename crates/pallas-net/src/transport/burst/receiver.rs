//! The server's side of a burst.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use pallas_wire::airtime::{BurstProgress, CostSample};
use tokio::time::Instant;

use super::{BlockNumber, BurstConditions, BurstFailure, BurstPacket, MAX_OPEN_BLOCKS, MAX_SHARD_COUNT};
use crate::transport::dispersion::BurstMeter;

/// A request for repair leaves this long and a round trip before the end of its block. It waits for the channel.
pub(super) const REPAIR_MARGIN: Duration = Duration::from_millis(20);
/// A block whose packets pause for this long and a round trip has lost its end, or its request for repair.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(50);
const MAX_TIMEOUT_DOUBLINGS: u32 = 5;
/// After such a pause, this many outstanding packets count as lost. More may be waiting for the channel.
const MAX_LOST_TAIL_COUNT: usize = 8;
/// A round asks for at most twice the shards that the previous one has delivered, and this many more.
const MIN_REPAIR_LIMIT: usize = 16;
/// Their indexes fit into one packet.
const MAX_REPAIR_COUNT: usize = 500;
/// Cancelled blocks stay open until the sender has confirmed that.
const MAX_INCOMPLETE_BLOCKS: usize = 4 * MAX_OPEN_BLOCKS;
/// Bounds the memory of a block. No path carries more.
const MAX_SHARD_BYTES: usize = 1_500;
/// The packets a second at 1 Mbit/s.
const MIN_PACKET_RATE: f64 = 100.0;
/// Arrivals that are closer together show no rate.
const MIN_RATE_DURATION: Duration = Duration::from_millis(4);
/// The link's cost is sampled once for this many bytes, or after this time.
const COST_SAMPLE_BYTES: u64 = 64 << 10;
const COST_SAMPLE_DURATION: Duration = Duration::from_millis(30);

/// What has arrived since the last [`BurstReceiver::take_arrivals`].
#[derive(Default)]
pub struct BurstArrivals {
    /// The content of each completed block.
    pub blocks: Vec<Vec<u8>>,
    pub progress: Option<BurstProgress>,
    pub cost_sample: Option<CostSample>,
    /// For each block whose first round has ended: its packets, the lost ones, and their rate a second.
    pub rounds: Vec<(usize, usize, Option<f64>)>,
}

#[derive(Default)]
struct IncomingBlock {
    /// Empty until a packet has stated their number.
    shards: Vec<Option<Bytes>>,
    data_count: usize,
    shard_bytes: usize,
    received_count: usize,
    /// The last requested round, its indexes, and `received_count` at that time.
    round: u16,
    requested_indexes: Vec<u16>,
    earlier_received_count: usize,
    /// The round of the newest packet, and the packets that follow that in its round.
    arriving_round: u16,
    round_remaining_count: usize,
    /// The packets of round 0 that have arrived or are lost, and those that have arrived.
    first_round_counts: (usize, usize),
    /// The end of the first aggregate frame, and the packets up to it.
    first_arrival: Option<(Instant, usize)>,
    packets_per_second: Option<f64>,
    last_activity_time: Option<Instant>,
    timeout_count: u32,
    /// When to request the next round, if the last has ended.
    repair_time: Option<Instant>,
}

impl IncomingBlock {
    /// Counts the packets that the sender has been asked for, and that have neither arrived nor been lost.
    fn count_outstanding_packets(&self) -> usize {
        self.round_remaining_count + if self.arriving_round < self.round { self.requested_indexes.len() } else { 0 }
    }

    /// Counts the shards that must be requested, so that the block survives the loss of some outstanding ones.
    fn count_lacking_shards(&self, conditions: BurstConditions, exposed_count: usize) -> usize {
        let expected_count = self.received_count + self.count_outstanding_packets();
        (self.data_count + conditions.compute_loss_margin(exposed_count)).saturating_sub(expected_count)
    }

    fn record_first_round_packet(&mut self, now: Instant, is_shard: bool) {
        let passed_count = self.shards.len().saturating_sub(self.round_remaining_count);
        self.first_round_counts = (passed_count, self.first_round_counts.1 + usize::from(is_shard));
        let (first_time, first_count) = self.first_arrival.get_or_insert((now, passed_count));
        match now - *first_time {
            duration if duration < MIN_RATE_DURATION / 8 => *first_count = passed_count,
            duration if duration >= MIN_RATE_DURATION && is_shard => {
                self.packets_per_second =
                    Some(passed_count.saturating_sub(*first_count) as f64 / duration.as_secs_f64())
            }
            _ => {}
        }
    }

    /// Returns how many shards to request now.
    fn plan_repair(&self, conditions: BurstConditions, round_trip: Duration) -> usize {
        let outstanding_count = self.count_outstanding_packets();
        if outstanding_count == 0 {
            let count = self.count_lacking_shards(conditions, self.data_count - self.received_count) + 1;
            return count.min(2 * (self.received_count - self.earlier_received_count) + MIN_REPAIR_LIMIT);
        }
        let remaining_seconds = self.packets_per_second.map_or(0.0, |rate| outstanding_count as f64 / rate);
        let is_due =
            (round_trip.as_secs_f64()..(round_trip + REPAIR_MARGIN).as_secs_f64()).contains(&remaining_seconds);
        if self.round == 0 && is_due { self.count_lacking_shards(conditions, outstanding_count) } else { 0 }
    }

    /// Returns whether any of the `count` shards is known to be missing.
    fn start_round(&mut self, count: usize) -> bool {
        let passed_count = if self.arriving_round == 0 { self.first_round_counts.0 } else { self.shards.len() };
        let missing = (0..passed_count as u16).filter(|&index| self.shards[usize::from(index)].is_none());
        let indexes = Vec::from_iter(missing.take(count.min(MAX_REPAIR_COUNT)));
        if indexes.is_empty() {
            return false;
        }
        self.round = self.round.saturating_add(1);
        (self.requested_indexes, self.earlier_received_count) = (indexes, self.received_count);
        true
    }

    fn create_request(&self, block: BlockNumber) -> BurstPacket {
        let (round, indexes) = (self.round, self.requested_indexes.clone());
        BurstPacket::Repair { block, round, indexes, has_shards: self.received_count > 0 }
    }

    fn get_deadline(&self, round_trip: Duration) -> Option<Instant> {
        let timeout = (round_trip + SILENCE_TIMEOUT) * (1 << self.timeout_count.min(MAX_TIMEOUT_DOUBLINGS));
        self.repair_time.or(Some(self.last_activity_time? + timeout))
    }

    fn decode_content(&self) -> Option<Vec<u8>> {
        let (data, parity) = self.shards.split_at(self.data_count);
        fn iter_present(shards: &[Option<Bytes>]) -> impl Iterator<Item = (usize, &Bytes)> {
            shards.iter().enumerate().filter_map(|(index, shard)| Some((index, shard.as_ref()?)))
        }
        let restored = if data.iter().all(Option::is_some) {
            Default::default()
        } else {
            reed_solomon_simd::decode(data.len(), parity.len(), iter_present(data), iter_present(parity)).ok()?
        };
        let mut content = Vec::with_capacity(self.data_count * self.shard_bytes);
        for (index, shard) in data.iter().enumerate() {
            content.extend_from_slice(shard.as_deref().or_else(|| Some(restored.get(&index)?))?);
        }
        Some(content)
    }
}

#[derive(Default)]
pub struct BurstReceiver {
    pub conditions: BurstConditions,
    pub round_trip: Duration,
    /// A block below `block_count` that is not here is completed or cancelled.
    blocks: BTreeMap<BlockNumber, IncomingBlock>,
    block_count: BlockNumber,
    meter: BurstMeter,
    /// The start and the size of the current cost sample.
    sample_extent: Option<(Instant, u64)>,
    arrivals: BurstArrivals,
    pub outgoing_packets: Vec<BurstPacket>,
}

impl BurstReceiver {
    pub fn receive_packet(&mut self, now: Instant, packet: BurstPacket) -> Result<(), BurstFailure> {
        let (number, round, remaining_count, index, data_count, parity_count, data) = match packet {
            BurstPacket::Shard { block, round, remaining_count, index, data_count, parity_count, data } => {
                (block, round, remaining_count.into(), usize::from(index), data_count.into(), parity_count, data)
            }
            BurstPacket::Cancelled { block } => {
                self.blocks.remove(&block);
                return Ok(());
            }
            BurstPacket::Repair { .. } | BurstPacket::Completed { .. } => return Err(BurstFailure::InvalidPacket),
        };
        self.open_blocks(now, number)?;
        let Some(block) = self.blocks.get_mut(&number) else {
            self.outgoing_packets.extend(data.is_empty().then_some(BurstPacket::Completed { block: number }));
            return Ok(());
        };
        let shard_count = data_count + usize::from(parity_count);
        if block.shards.is_empty() && shard_count <= MAX_SHARD_COUNT {
            (block.shards, block.data_count, block.round_remaining_count) =
                (vec![None; shard_count], data_count, shard_count);
        }
        block.shard_bytes = block.shard_bytes.max(data.len());
        if data.len() > MAX_SHARD_BYTES
            || (data_count, shard_count) != (block.data_count, block.shards.len())
            || index >= shard_count
            || round > block.round
        {
            return Err(BurstFailure::InvalidPacket);
        }
        let (previous_count, is_shard) = (block.count_outstanding_packets(), !data.is_empty());
        (block.arriving_round, block.round_remaining_count) = (round, remaining_count);
        (block.last_activity_time, block.timeout_count) = (Some(now), 0);
        if is_shard && block.shards[index].replace(data).is_none() {
            block.received_count += 1;
        }
        if round == 0 {
            block.record_first_round_packet(now, is_shard);
        }
        let passed_bytes =
            (previous_count.saturating_sub(block.count_outstanding_packets()) * block.shard_bytes) as u64;
        let is_complete = block.received_count >= block.data_count;
        if is_shard {
            self.arrivals.progress.get_or_insert_default().passed_bytes += passed_bytes;
            self.measure_cost(now, passed_bytes, is_complete);
        }
        if is_complete { self.complete_block(number) } else { Ok(()) }
    }

    /// Opens block `number` and the earlier ones of which nothing has arrived.
    fn open_blocks(&mut self, now: Instant, number: BlockNumber) -> Result<(), BurstFailure> {
        while self.block_count <= number {
            self.blocks.insert(self.block_count, IncomingBlock { last_activity_time: Some(now), ..Default::default() });
            self.block_count = self.block_count.checked_add(1).ok_or(BurstFailure::InvalidPacket)?;
            if self.blocks.len() > MAX_INCOMPLETE_BLOCKS {
                return Err(BurstFailure::InvalidPacket);
            }
        }
        Ok(())
    }

    fn measure_cost(&mut self, now: Instant, passed_bytes: u64, is_last: bool) {
        self.meter.record_chunk(now, self.round_trip, self.sample_extent.is_none(), passed_bytes);
        let (start_time, byte_count) = self.sample_extent.get_or_insert((now, 0));
        *byte_count += passed_bytes;
        if is_last || *byte_count >= COST_SAMPLE_BYTES || now - *start_time >= COST_SAMPLE_DURATION {
            self.arrivals.cost_sample = self.meter.finish_message(*byte_count).or(self.arrivals.cost_sample);
            self.sample_extent = None;
        }
    }

    fn complete_block(&mut self, number: BlockNumber) -> Result<(), BurstFailure> {
        let block = self.blocks.remove(&number).expect("the block is open");
        let (passed_count, arrived_count) = block.first_round_counts;
        self.arrivals.rounds.push((passed_count, passed_count.saturating_sub(arrived_count), block.packets_per_second));
        self.arrivals.blocks.push(block.decode_content().ok_or(BurstFailure::InvalidPacket)?);
        self.outgoing_packets.push(BurstPacket::Completed { block: number });
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.blocks.values().filter_map(|block| block.get_deadline(self.round_trip)).min()
    }

    /// Queues the requests for repair that are due. A repair that can no longer follow its block would meet the
    /// next turn, so it waits for the slot that `allocate_slot` may return for its airtime.
    pub fn request_repairs(&mut self, now: Instant, mut allocate_slot: impl FnMut(Duration) -> Option<Instant>) {
        for (&number, block) in &mut self.blocks {
            let is_silent = block.get_deadline(self.round_trip).is_some_and(|deadline| deadline <= now);
            if is_silent && block.arriving_round == block.round && block.round_remaining_count <= MAX_LOST_TAIL_COUNT {
                block.first_round_counts.0 = block.shards.len();
                block.round_remaining_count = 0;
            }
            let has_ended = !block.shards.is_empty() && block.count_outstanding_packets() == 0;
            let count = block.plan_repair(self.conditions, self.round_trip);
            if has_ended && block.repair_time.is_none() {
                let rate =
                    block.packets_per_second.unwrap_or(self.conditions.packets_per_second.into()).max(MIN_PACKET_RATE);
                let slot = allocate_slot(Duration::from_secs_f64(count as f64 / rate));
                block.repair_time = slot.and_then(|slot| slot.checked_sub(self.round_trip));
            }
            if has_ended && block.repair_time > Some(now) {
                continue;
            }
            block.repair_time = None;
            if (count > 0 && block.start_round(count)) || is_silent {
                block.timeout_count += u32::from(is_silent);
                block.last_activity_time = Some(now);
                self.outgoing_packets.push(block.create_request(number));
            }
        }
    }

    pub fn take_arrivals(&mut self) -> BurstArrivals {
        if let Some(progress) = &mut self.arrivals.progress {
            let count_remaining_bytes = |block: &IncomingBlock| {
                // The lost packets of round 0 will follow it, and its parity is for the later losses.
                let (passed_count, arrived_count) = block.first_round_counts;
                let lost_count = if block.round == 0 { passed_count.saturating_sub(arrived_count) } else { 0 };
                ((block.count_outstanding_packets() + lost_count) * block.shard_bytes) as u64
            };
            progress.remaining_bytes = self.blocks.values().map(count_remaining_bytes).sum();
        }
        std::mem::take(&mut self.arrivals)
    }
}
