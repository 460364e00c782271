//! The mapping between outbox indexes and write ids.

use std::collections::BTreeMap;

use pallas_codec::entry::{ProducerId, WriteId};

/// Each producer has a run of consecutive indexes. The map holds the id of its last write under the index of its first.
#[derive(Debug, Default)]
pub struct Producers(BTreeMap<u64, WriteId>);

impl Producers {
    pub fn insert(&mut self, index: u64, id: WriteId) {
        let last = self.0.entry(index + 1 - id.sequence).or_insert(id);
        last.sequence = last.sequence.max(id.sequence);
    }

    pub fn find_write_id(&self, index: u64) -> Option<WriteId> {
        self.0.range(..=index).rev().find_map(|(first_index, last)| {
            let sequence = index - first_index + 1;
            (sequence <= last.sequence).then_some(WriteId { sequence, ..*last })
        })
    }

    pub fn find_index(&self, id: WriteId) -> Option<u64> {
        self.find_end_index(id)?.checked_sub(1).filter(|&index| self.find_write_id(index) == Some(id))
    }

    /// Returns the index after this store's writes up to `id`. After a rollback, `id` may lie beyond the producer's run.
    pub fn find_end_index(&self, id: WriteId) -> Option<u64> {
        let (first_index, last) = self.0.iter().rfind(|(_, last)| last.producer == id.producer)?;
        Some(first_index + id.sequence.min(last.sequence))
    }

    /// Returns the producers that have a write at or after `start_index`.
    pub fn list_from(&self, start_index: u64) -> Vec<ProducerId> {
        let runs = self.0.iter().rev().take_while(|(first_index, last)| *first_index + last.sequence > start_index);
        runs.map(|(_, last)| last.producer).collect()
    }
}
