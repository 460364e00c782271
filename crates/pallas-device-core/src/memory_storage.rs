//! A device store in memory.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::storage::{SLICE_ROW_COUNT, Storage, StorageError, Table};

/// Every write takes effect at once. Clone the store to take a snapshot or to emulate a transaction.
#[derive(Clone, Debug, Default)]
pub struct MemoryStorage {
    pub entries: BTreeMap<(Table, Vec<u8>), Bytes>,
    /// The entries that fail their checksum until they are written again.
    pub corrupt_keys: BTreeSet<(Table, Vec<u8>)>,
    /// The limit on the total size of values. The tables that a real store never refuses are exempt.
    pub capacity_bytes: Option<u64>,
    /// A limit of its own for [`Table::Cache`].
    pub cache_capacity_bytes: Option<u64>,
    /// See [`Storage::set_held_bytes`].
    pub held_bytes: u64,
    /// The size of the receipts and idempotency keys above which [`Storage::has_excess_history`] holds.
    pub history_capacity_bytes: Option<u64>,
    /// The size of the outbox above which [`Storage::has_excess_outbox`] holds.
    pub outbox_share_bytes: Option<u64>,
    /// See [`Storage::get_directory_id`].
    pub directory_id: u128,
    pub is_limited_by_disk: bool,
    pub has_lost_rows: bool,
    /// Replaces the default of [`Storage::get_slice_row_count`].
    pub slice_row_count: Option<usize>,
    #[cfg(test)]
    pub outbox_read_count: std::cell::Cell<usize>,
    #[cfg(test)]
    pub read_count: std::cell::Cell<usize>,
    pub needs_fsync: bool,
    pub has_superseding_change: bool,
}

impl MemoryStorage {
    /// Returns whether a real store would take an fsync now. A power loss may undo the transactions after the last one.
    pub fn finish_transaction(&mut self) -> bool {
        self.has_superseding_change &= !self.needs_fsync;
        std::mem::take(&mut self.needs_fsync)
    }

    pub fn sum_value_bytes(&self, table: Table) -> u64 {
        self.entries.iter().filter(|(key, _)| key.0 == table).map(|(_, value)| value.len() as u64).sum()
    }
}

impl Storage for MemoryStorage {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        #[cfg(test)]
        self.outbox_read_count.update(|count| count + usize::from(table == Table::Outbox));
        #[cfg(test)]
        self.read_count.update(|count| count + 1);
        let key = (table, key.to_vec());
        if self.corrupt_keys.contains(&key) { Err(StorageError::Corrupt) } else { Ok(self.entries.get(&key).cloned()) }
    }

    fn list_keys(&self, table: Table, start_key: &[u8], limit: usize) -> Result<Vec<Vec<u8>>, StorageError> {
        let keys = self.entries.range((table, start_key.to_vec())..).map(|(key, _)| key);
        Ok(keys.take_while(|key| key.0 == table).take(limit).map(|key| key.1.clone()).collect())
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        if value.len() as u64 > self.available_bytes(table) {
            return Err(StorageError::Full);
        }
        let key = (table, key.to_vec());
        self.corrupt_keys.remove(&key);
        self.needs_fsync |= !table.is_recomputable();
        self.entries.insert(key, Bytes::copy_from_slice(value));
        Ok(())
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        let key = (table, key.to_vec());
        self.corrupt_keys.remove(&key);
        self.needs_fsync |= self.entries.remove(&key).is_some() && !table.is_recomputable();
        Ok(())
    }

    fn mark_superseding_change(&mut self) {
        self.has_superseding_change = true;
    }

    fn sync_superseding_changes(&mut self) {
        self.needs_fsync |= self.has_superseding_change;
    }

    fn measure_table(&self, table: Table) -> u64 {
        self.sum_value_bytes(table)
    }

    fn set_held_bytes(&mut self, byte_count: u64) {
        self.held_bytes = byte_count;
    }

    fn get_slice_row_count(&self) -> usize {
        self.slice_row_count.unwrap_or(SLICE_ROW_COUNT)
    }

    fn has_lost_rows(&self) -> bool {
        self.has_lost_rows
    }

    fn get_directory_id(&self) -> u128 {
        self.directory_id
    }

    fn has_excess_outbox(&self) -> bool {
        self.outbox_share_bytes.is_some_and(|share_bytes| self.sum_value_bytes(Table::Outbox) > share_bytes)
    }

    fn is_limited_by_disk(&self) -> bool {
        self.is_limited_by_disk
    }

    fn has_excess_history(&self) -> bool {
        self.history_capacity_bytes.is_some_and(|capacity_bytes| {
            self.sum_value_bytes(Table::Receipts) + self.sum_value_bytes(Table::IdempotencyKeys) > capacity_bytes
        })
    }

    fn has_excess_custody(&self) -> bool {
        self.available_bytes(Table::Custody) == 0
    }

    fn recovery_reserve_bytes(&self) -> u64 {
        0
    }

    fn available_bytes(&self, table: Table) -> u64 {
        if let Some(capacity_bytes) = self.cache_capacity_bytes.filter(|_| table == Table::Cache) {
            return (capacity_bytes + self.held_bytes).saturating_sub(self.sum_value_bytes(table));
        }
        let is_exempt = matches!(table, Table::Register | Table::TailIndex | Table::ClientState | Table::LiveRecords);
        let Some(capacity_bytes) = self.capacity_bytes.filter(|_| !is_exempt) else { return u64::MAX };
        capacity_bytes.saturating_sub(self.entries.values().map(|value| value.len() as u64).sum())
    }
}
