//! The mapping between outbox indexes and write ids.

use std::collections::BTreeMap;

use pallas_codec::entry::{ProducerId, WriteId};
use pallas_wire::untagged_producers::UntaggedProducers;

use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"producers";

/// The table is exempt from the storage cap, so its rows must be bounded.
const MAX_STORED_RUN_COUNT: usize = 256;

/// Each producer has a run of consecutive indexes. The map holds the id of its last write under the index of its first.
#[derive(Debug, Default)]
pub struct Producers(BTreeMap<u64, WriteId>);

impl Producers {
    pub fn insert(&mut self, index: u64, id: WriteId) {
        let last = self.0.entry(index + 1 - id.sequence).or_insert(id);
        last.sequence = last.sequence.max(id.sequence);
    }

    /// Stores the newest runs that reach `start_index`. Receipts name the released writes too, but may be lost (rule F6).
    pub fn store_runs(&self, storage: &mut dyn Storage, start_index: u64) -> Result<(), StorageError> {
        let runs = self.0.iter().rev().map(|(first_index, &last)| (first_index + last.sequence - 1, last));
        let runs = runs.take_while(|&(last_index, _)| last_index >= start_index).take(MAX_STORED_RUN_COUNT);
        store_row(storage, Table::ClientState, ROW_KEY, &Vec::from_iter(runs))
    }

    /// Adds the stored runs that end before `end_index`.
    pub fn load_runs(&mut self, storage: &dyn Storage, end_index: u64) -> Result<(), StorageError> {
        let runs: Vec<(u64, WriteId)> = load_row(storage, Table::ClientState, ROW_KEY)?.unwrap_or_default();
        let is_released = |&(last_index, last): &_| last_index < end_index && super::is_possible_id(last_index, last);
        runs.into_iter().filter(is_released).for_each(|(last_index, last)| self.insert(last_index, last));
        Ok(())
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

    /// Returns the untagged producers of the store of `producer`, unless the evaluator needs no list of them.
    pub fn find_untagged(&self, producer: ProducerId) -> Option<UntaggedProducers> {
        Some(self.list_untagged(producer.get_store_tag())).filter(|list| producer.has_store_tag() && !list.is_empty())
    }

    pub fn list_untagged(&self, store_tag: [u8; 3]) -> UntaggedProducers {
        let mut runs = self.0.iter().rev().skip_while(|(_, last)| !last.producer.precedes_store_tag(store_tag));
        let (mut start_index, mut earlier_tags) = (runs.next().map(|(&first_index, _)| first_index), Vec::new());
        for (&first_index, last) in runs.take(UntaggedProducers::MAX_COUNT) {
            if start_index != Some(first_index + last.sequence) {
                break;
            }
            start_index = Some(first_index);
            earlier_tags.push(last.producer.get_store_tag());
        }
        UntaggedProducers { store_tag, earlier_tags, is_complete: start_index == Some(0) }
    }

    /// Returns the producers that have a write at or after `start_index`.
    pub fn list_from(&self, start_index: u64) -> Vec<ProducerId> {
        let runs = self.0.iter().rev().take_while(|(first_index, last)| *first_index + last.sequence > start_index);
        runs.map(|(_, last)| last.producer).collect()
    }
}
