//! The space that a write needs, and the space that the next batch may reserve (rules B2 and B3).

use pallas_wire::ids::BatchPosition;

use crate::archive::{Balances, SpaceUse};

#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// What the write adds to the batches, before erasure coding.
    pub batch_bytes: u64,
    /// The most that it adds to a segment.
    pub segment_bytes: u64,
    pub space_use: SpaceUse,
}

impl Demand {
    pub fn is_bulk(&self) -> bool {
        self.space_use == SpaceUse::Bulk
    }

    /// A bulk write leaves a quarter of the ensemble's space to the records that are saved between its chunks.
    pub fn get_required_tail_bytes(&self) -> u64 {
        if self.is_bulk() { self.batch_bytes.div_ceil(3) * 4 } else { self.batch_bytes }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    /// The size of the batches that the ensemble can still take.
    pub tail_bytes: u64,
    erasure_segment_bytes: u64,
    pub record_segment_bytes: u64,
    bulk_segment_bytes: u64,
    /// A source with this much unsealed bulk data may add no more.
    pub bulk_share_bytes: u64,
    /// The batches between these two are unsealed.
    pub sealed_batch: BatchPosition,
    pub next_batch: BatchPosition,
}

impl Allowance {
    pub fn new(tail_bytes: u64, balances: &Balances) -> Self {
        let [erasure_segment_bytes, record_segment_bytes, bulk_segment_bytes] =
            [SpaceUse::Erasure, SpaceUse::Record, SpaceUse::Bulk].map(|usage| balances.compute_admissible_bytes(usage));
        Self { tail_bytes, erasure_segment_bytes, record_segment_bytes, bulk_segment_bytes, ..Self::default() }
    }

    #[cfg(test)]
    pub fn create_unlimited() -> Self {
        Self {
            tail_bytes: u64::MAX,
            erasure_segment_bytes: u64::MAX,
            record_segment_bytes: u64::MAX,
            bulk_segment_bytes: u64::MAX,
            bulk_share_bytes: u64::MAX,
            ..Self::default()
        }
    }

    pub fn covers_demand(&self, demand: Demand) -> bool {
        let segment_bytes = match demand.space_use {
            SpaceUse::Erasure => self.erasure_segment_bytes,
            SpaceUse::Record => self.record_segment_bytes,
            _ => self.bulk_segment_bytes,
        };
        demand.get_required_tail_bytes() <= self.tail_bytes && demand.segment_bytes <= segment_bytes
    }

    pub fn deduct_bytes(&mut self, batch_bytes: u64, segment_bytes: u64) {
        self.tail_bytes = self.tail_bytes.saturating_sub(batch_bytes);
        for bytes in [&mut self.erasure_segment_bytes, &mut self.record_segment_bytes, &mut self.bulk_segment_bytes] {
            *bytes = bytes.saturating_sub(segment_bytes);
        }
    }

    pub fn get_max_bulk_write_bytes(&self) -> u64 {
        self.bulk_segment_bytes.min(self.tail_bytes / 4 * 3)
    }

    pub fn exclude_bulk(&mut self) {
        self.bulk_segment_bytes = 0;
    }
}
