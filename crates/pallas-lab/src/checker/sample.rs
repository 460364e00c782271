//! A uniform sample of the preloaded keys, with their exact values and histories.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::json::ValueDigest;
use super::model::RecordState;
use crate::workload::{Key, Operation, TraceLine};

/// The number of keys that must be read correctly before a rebuilt site counts as ready.
const SAMPLE_SIZE: usize = 1000;
/// Bounds the memory of a sampled hot key. Only this many of its oldest writes are compared.
const MAX_HISTORY_LENGTH: usize = 1000;

#[derive(Debug, Serialize, Deserialize)]
pub struct PreloadedWrite {
    pub position: u64,
    pub device: u32,
    pub time_ms: i64,
    pub op: Operation,
    pub value: Option<ValueDigest>,
    /// `None` if the model accepts either outcome.
    pub is_effective: Option<bool>,
}

#[derive(Serialize, Deserialize)]
pub struct SampledRecord {
    pub key: Key,
    pub state: RecordState,
    pub write_count: usize,
    pub oldest_writes: Vec<PreloadedWrite>,
}

/// The keys with the smallest hashes. A key of the final sample has been in it since its first write, so one pass
/// yields its whole history.
#[derive(Default, Serialize, Deserialize)]
pub struct Sample {
    pub records: BTreeMap<u64, SampledRecord>,
}

impl Sample {
    pub fn apply_write(&mut self, key_hash: u64, position: u64, line: &TraceLine<'_>) {
        let is_full = self.records.len() == SAMPLE_SIZE;
        if is_full && self.records.last_key_value().is_some_and(|(&largest_hash, _)| key_hash > largest_hash) {
            return;
        }
        let record = self.records.entry(key_hash).or_insert_with(|| SampledRecord {
            key: line.to_key(),
            state: RecordState::default(),
            write_count: 0,
            oldest_writes: Vec::new(),
        });
        let is_effective = record.state.apply_write(position, line.op, line.get_value_text());
        record.write_count += 1;
        if record.oldest_writes.len() < MAX_HISTORY_LENGTH {
            let value = line.get_value_text().map(ValueDigest::compute);
            let write = PreloadedWrite {
                position,
                device: line.device,
                time_ms: line.time_ms,
                op: line.op,
                value,
                is_effective,
            };
            record.oldest_writes.push(write);
        }
        if self.records.len() > SAMPLE_SIZE {
            self.records.pop_last();
        }
    }
}
