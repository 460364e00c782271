//! Limits the unsealed bulk data, so that a spare has a short tail to recover and no device can take all of it (rule B3).

use std::collections::{BTreeMap, VecDeque};

use pallas_wire::ids::BatchPosition;

use crate::effect::Source;
use crate::service::allowance::{Allowance, Demand};

/// Until the tail has this size, any source may add bulk data.
const SHARED_TAIL_BYTES: u64 = 32 << 20;
/// Beyond it, a source's unsealed bulk data must be below a fraction of what the tail lacks of this size.
const MAX_TAIL_BYTES: u64 = 64 << 20;
const SHARE_DIVISOR: u64 = 3;

/// Returns the size of a source's unsealed bulk data from which its bulk writes wait for a seal.
pub fn compute_bulk_share(tail_bytes: u64) -> u64 {
    if tail_bytes < SHARED_TAIL_BYTES { u64::MAX } else { MAX_TAIL_BYTES.saturating_sub(tail_bytes) / SHARE_DIVISOR }
}

#[derive(Debug, Default)]
pub struct BulkShares {
    /// The first batch, the source and the size of each unsealed bulk write.
    writes: VecDeque<(BatchPosition, Source, u64)>,
    source_bytes: BTreeMap<Source, u64>,
}

impl BulkShares {
    pub fn has_space(&self, source: Source, demand: Demand, allowance: Allowance) -> bool {
        let source_bytes = self.source_bytes.get(&source).copied().unwrap_or(0);
        allowance.covers_demand(demand) && (!demand.is_bulk() || source_bytes < allowance.bulk_share_bytes)
    }

    pub fn record_write(&mut self, source: Source, demand: Demand, first_batch: BatchPosition) {
        if demand.is_bulk() {
            self.writes.push_back((first_batch, source, demand.batch_bytes));
            *self.source_bytes.entry(source).or_default() += demand.batch_bytes;
        }
    }

    pub fn remove_sealed_writes(&mut self, sealed: BatchPosition) {
        while let Some((_, source, byte_count)) = self.writes.pop_front_if(|(position, ..)| *position <= sealed) {
            self.source_bytes.entry(source).and_modify(|bytes| *bytes -= byte_count);
        }
        self.source_bytes.retain(|_, bytes| *bytes > 0);
    }
}
