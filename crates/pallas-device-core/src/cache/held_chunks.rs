//! The chunks that subscriptions hold. They are ordinary rows of [`Table::Cache`], so every purge reaches them. But they
//! have space of their own, and only a subscribed record evicts them.

use std::collections::BTreeMap;

use pallas_codec::entry::RecordKey;
use pallas_wire::collection::CHUNK_COLLECTION;

use super::Cache;
use super::tables::RowKey;
use crate::rows::{load_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};
use crate::work_budget::WorkBudget;

/// Its length differs from that of every other key of [`Table::Subscribed`].
const ROW_KEY: &[u8] = b"held";

#[derive(Debug, Default)]
pub(super) struct HeldChunks {
    /// The id of each chunk, also of those that are not stored yet.
    pub ids: BTreeMap<RowKey, String>,
    /// The chunks that are no longer held, and may still be stored.
    released: Vec<RowKey>,
}

impl Cache {
    pub(super) fn load_held_chunks(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let (ids, byte_count) = load_row(storage, Table::Subscribed, ROW_KEY)?.unwrap_or_default();
        self.held_chunks.ids = self.index_chunk_ids(ids);
        storage.set_held_bytes(byte_count);
        Ok(())
    }

    /// Holds exactly the chunks with `ids`, whose rows take `byte_count` in all.
    pub fn hold_chunks(
        &mut self,
        storage: &mut dyn Storage,
        ids: Vec<String>,
        byte_count: u64,
    ) -> Result<(), StorageError> {
        let ids = self.index_chunk_ids(ids);
        if ids == self.held_chunks.ids {
            return Ok(());
        }
        storage.set_held_bytes(byte_count);
        // Without the row, a restart makes the chunks evictable until they are selected again.
        if ids.is_empty()
            || !try_store_row(storage, Table::Subscribed, ROW_KEY, &(Vec::from_iter(ids.values()), byte_count))?
        {
            storage.delete(Table::Subscribed, ROW_KEY)?;
        }
        let HeldChunks { ids: held_ids, released } = &mut self.held_chunks;
        released.extend(std::mem::replace(held_ids, ids).into_keys());
        released.retain(|row_key| !held_ids.contains_key(row_key));
        Ok(())
    }

    /// Evicts the chunks that are no longer held, and returns whether `budget` sufficed.
    pub fn evict_released_chunks(
        &mut self,
        storage: &mut dyn Storage,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        while !budget.is_spent()
            && let Some(row_key) = self.held_chunks.released.pop()
        {
            let entry = self.load_row_entry(storage, &row_key)?;
            budget.record_row(entry.as_ref().map_or(0, |entry| entry.get_value_size()));
            if entry.as_ref().is_some_and(|entry| entry.state.value().is_some()) {
                self.evict_rows(storage, vec![(entry, row_key.to_vec())])?;
            }
        }
        Ok(self.held_chunks.released.is_empty())
    }

    /// Returns whether the chunk under `key` has a row, without reading it.
    pub fn has_chunk_row(&self, storage: &dyn Storage, key: &RecordKey) -> Result<bool, StorageError> {
        let row_key = self.compute_row_key(key);
        Ok(storage.list_keys(Table::Cache, &row_key, 1)? == [row_key])
    }

    fn index_chunk_ids(&self, ids: Vec<String>) -> BTreeMap<RowKey, String> {
        let create_key = |id| RecordKey { collection: CHUNK_COLLECTION.into(), id };
        ids.into_iter().map(create_key).map(|key| (self.compute_row_key(&key), key.id)).collect()
    }
}
