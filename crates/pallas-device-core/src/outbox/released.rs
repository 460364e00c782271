//! What the device remembers of the writes that have left its outbox, or whose changes it has discarded.

use itertools::Itertools;
use pallas_codec::entry::{RecordKey, WriteId};
use pallas_codec::hash::Hash;
use pallas_wire::write::{Change, Write};
use serde::{Deserialize, Serialize};

use super::{Outbox, load_receipt_row, try_store_envelope};
use crate::storage::{Storage, StorageError, Table};

/// A write with more changes counts as a change to every record of its collections.
const MAX_KEY_COUNT: usize = 8;

/// Hashes of the collection and id of each record that a write changes. They reveal no erased value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyDigests(Vec<([u8; 4], Option<[u8; 4]>)>);

impl KeyDigests {
    pub fn compute(write: &Write) -> Self {
        let keys = write.changes.iter().map(|change| &change.key);
        let has_ids = write.changes.len() <= MAX_KEY_COUNT;
        Self(keys.map(|key| (hash_text(&key.collection), has_ids.then(|| hash_text(&key.id)))).unique().collect())
    }
}

/// One record, or all records of a collection.
pub struct KeyFilter([u8; 4], Option<[u8; 4]>);

impl KeyFilter {
    pub fn from_collection(collection: &str) -> Self {
        Self(hash_text(collection), None)
    }

    pub fn from_key(key: &RecordKey) -> Self {
        Self(hash_text(&key.collection), Some(hash_text(&key.id)))
    }
}

fn hash_text(text: &str) -> [u8; 4] {
    *Hash::compute(text.as_bytes()).0.first_chunk().expect("a hash has 32 bytes")
}

#[derive(Debug)]
pub struct ReleasedWrite {
    pub id: WriteId,
    key_digests: Option<KeyDigests>,
}

impl ReleasedWrite {
    pub fn may_change(&self, KeyFilter(collection, id): &KeyFilter) -> bool {
        self.key_digests.as_ref().is_none_or(|digests| {
            digests
                .0
                .iter()
                .any(|other| other.0 == *collection && other.1.zip(*id).is_none_or(|(left, right)| left == right))
        })
    }
}

impl Outbox {
    /// Makes `change` the only change of the unsent write at `index`, if that has a change of the same record.
    pub fn replace_changes(
        &mut self,
        storage: &mut dyn Storage,
        index: u64,
        change: &Change,
    ) -> Result<(), StorageError> {
        let mut envelope = self.read_envelope(storage, index)?;
        let replaced = std::mem::replace(&mut envelope.write.changes, vec![change.clone()]);
        if replaced.iter().any(|other| other.key == change.key) && try_store_envelope(storage, index, &envelope)? {
            self.delete_content(storage, index)?;
            replaced.iter().for_each(|change| self.keys.remove(change, index));
            self.bulk_sizes.remove(&index);
            self.clear_split_batches();
            self.index_write(index, &envelope.write);
        }
        Ok(())
    }

    /// Returns the index after the last write of the outbox that has a receipt of any generation.
    pub fn find_saved_end_index(&self, storage: &dyn Storage) -> Result<u64, StorageError> {
        let keys = storage.list_keys(Table::Receipts, &self.head.first_index.to_be_bytes(), usize::MAX)?;
        let last_index = keys.into_iter().rev().find_map(|key| key.try_into().ok()).map(u64::from_be_bytes);
        Ok(last_index.map_or(0, |index| index.saturating_add(1)))
    }

    /// Lists the released writes below `end_index` that may have taken effect, newest first.
    pub fn list_released_writes(
        &self,
        storage: &dyn Storage,
        end_index: u64,
    ) -> Result<Vec<ReleasedWrite>, StorageError> {
        let mut expected_id = match self.indexes().next() {
            Some(index) => self.read_write(storage, index)?.predecessor(),
            None => self.head.last_write_id,
        };
        let (start_index, mut writes) = (self.receipt_indexes().start, Vec::new());
        for index in (start_index..self.head.first_index).rev() {
            let row = load_receipt_row(storage, index)?;
            let id = row.as_ref().map(|row| row.receipt.write_id).or(expected_id);
            let Some(id) = id.or_else(|| self.producers.find_write_id(index)) else { continue };
            expected_id = (id.sequence > 1).then(|| WriteId { sequence: id.sequence - 1, ..id });
            // The oldest write also stands for those whose receipts have expired.
            let is_complete = index > start_index || index == 0;
            if index < end_index && row.as_ref().is_none_or(|row| row.receipt.outcome.is_effective() || !is_complete) {
                writes.push(ReleasedWrite {
                    id,
                    key_digests: row.and_then(|row| row.key_digests).filter(|_| is_complete),
                });
            }
        }
        Ok(writes)
    }
}
