//! The device's side of a burst.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use super::receiver::REPAIR_MARGIN;
use super::{
    BlockNumber, BurstConditions, BurstFailure, BurstPacket, MAX_HEADER_BYTES, MAX_OPEN_BLOCKS, MAX_SHARD_COUNT,
};

/// The receiver repeats its own requests, so the sender's timer covers only a block of which nothing has arrived.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// After this many rounds of which only the end has arrived, the shards are too long for the path.
const MAX_EMPTY_ROUNDS: u16 = 4;

struct OutgoingBlock {
    /// The data, followed by the parity.
    shards: Vec<Bytes>,
    data_count: u16,
    is_cancellable: bool,
    round: u16,
    probe_timeout: Duration,
    last_activity_time: Instant,
}

impl OutgoingBlock {
    /// Returns the end mark of the current round if `index` is `None`.
    fn create_packet(&self, block: BlockNumber, index: Option<u16>, remaining_count: usize) -> BurstPacket {
        BurstPacket::Shard {
            block,
            round: self.round,
            remaining_count: remaining_count as u16,
            index: index.unwrap_or(0),
            data_count: self.data_count,
            parity_count: self.shards.len() as u16 - self.data_count,
            data: index.map_or(Bytes::new(), |index| self.shards[usize::from(index)].clone()),
        }
    }

    fn iter_round(&self, block: BlockNumber, indexes: Vec<u16>) -> impl Iterator<Item = BurstPacket> {
        let remaining_counts = (0..indexes.len()).rev();
        indexes
            .into_iter()
            .zip(remaining_counts)
            .map(move |(index, count)| self.create_packet(block, Some(index), count))
    }
}

#[derive(Default)]
pub struct BurstSender {
    pub conditions: BurstConditions,
    blocks: BTreeMap<BlockNumber, OutgoingBlock>,
    block_count: BlockNumber,
    /// These pass the gate at once, because the server has granted or requested them.
    pub outgoing_packets: VecDeque<BurstPacket>,
}

impl BurstSender {
    pub fn can_start_block(&self) -> bool {
        self.blocks.len() < MAX_OPEN_BLOCKS
    }

    pub fn has_open_blocks(&self) -> bool {
        !self.blocks.is_empty()
    }

    /// Queues `content`, padded with zeros, as packets of at most `max_packet_bytes`.
    pub fn start_block(
        &mut self,
        now: Instant,
        mut content: Vec<u8>,
        is_cancellable: bool,
        max_packet_bytes: usize,
        round_trip: Duration,
    ) {
        let data_count = content.len().div_ceil((max_packet_bytes - MAX_HEADER_BYTES) / 2 * 2);
        let shard_bytes = content.len().div_ceil(data_count).next_multiple_of(2);
        content.resize(data_count * shard_bytes, 0);
        let content = Bytes::from(content);
        let mut shards = Vec::from_iter(content.chunks(shard_bytes).map(|shard| content.slice_ref(shard)));
        let tail_count = f64::from(self.conditions.packets_per_second) * (round_trip + REPAIR_MARGIN).as_secs_f64();
        let parity_count = self.conditions.compute_loss_margin(data_count.min(tail_count as usize));
        if parity_count > 0 {
            let parity = reed_solomon_simd::encode(data_count, parity_count.min(MAX_SHARD_COUNT - data_count), &shards);
            shards.extend(parity.expect("the shards have one even size").into_iter().map(Bytes::from));
        }
        let indexes = Vec::from_iter(0..shards.len() as u16);
        let block = OutgoingBlock {
            shards,
            data_count: data_count as u16,
            is_cancellable,
            round: 0,
            probe_timeout: FIRST_PROBE_TIMEOUT,
            last_activity_time: now,
        };
        self.outgoing_packets.extend(block.iter_round(self.block_count, indexes));
        self.blocks.insert(self.block_count, block);
        self.block_count += 1;
    }

    pub fn cancel_blocks(&mut self) {
        self.blocks.retain(|_, block| !block.is_cancellable);
        self.discard_closed_packets();
    }

    fn discard_closed_packets(&mut self) {
        let is_closed = |packet: &BurstPacket| matches!(packet, BurstPacket::Shard { block, .. } if !self.blocks.contains_key(block));
        self.outgoing_packets.retain(|packet| !is_closed(packet));
    }

    pub fn receive_packet(&mut self, now: Instant, packet: BurstPacket) -> Result<(), BurstFailure> {
        match packet {
            BurstPacket::Completed { block } => {
                self.blocks.remove(&block);
                self.discard_closed_packets();
            }
            BurstPacket::Repair { block: number, round, indexes, has_shards } => {
                let Some(block) = self.blocks.get_mut(&number) else {
                    self.outgoing_packets.push_back(BurstPacket::Cancelled { block: number });
                    return Ok(());
                };
                block.last_activity_time = now;
                if indexes.iter().any(|&index| usize::from(index) >= block.shards.len()) {
                    return Err(BurstFailure::InvalidPacket);
                } else if round > MAX_EMPTY_ROUNDS && !has_shards {
                    return Err(BurstFailure::PathTooNarrow);
                } else if round > block.round {
                    block.round = round;
                    self.outgoing_packets.extend(block.iter_round(number, indexes));
                } else {
                    self.outgoing_packets.push_back(block.create_packet(number, None, 0));
                }
            }
            BurstPacket::Shard { .. } | BurstPacket::Cancelled { .. } => return Err(BurstFailure::InvalidPacket),
        }
        Ok(())
    }

    pub fn get_probe_time(&self) -> Option<Instant> {
        let times = self.blocks.values().map(|block| block.last_activity_time + block.probe_timeout);
        times.min().filter(|_| self.outgoing_packets.is_empty())
    }

    /// Returns the end mark of a block that has had no answer for too long.
    pub fn poll_probe(&mut self, now: Instant) -> Option<BurstPacket> {
        self.get_probe_time()?;
        let (&number, block) =
            self.blocks.iter_mut().find(|(_, block)| block.last_activity_time + block.probe_timeout <= now)?;
        (block.last_activity_time, block.probe_timeout) = (now, MAX_PROBE_TIMEOUT.min(2 * block.probe_timeout));
        Some(block.create_packet(number, None, 0))
    }
}
