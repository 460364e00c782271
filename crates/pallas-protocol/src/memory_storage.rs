//! A device store in memory, for tests and the simulator.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::storage::{Storage, StorageError, Table};

#[derive(Clone, Debug)]
struct Entry {
    value: Bytes,
    is_corrupt: bool,
}

/// Every change takes effect at once. Clone the store to model a transaction, a snapshot or a rollback.
#[derive(Clone, Debug, Default)]
pub struct MemoryStorage {
    entries: BTreeMap<(Table, Vec<u8>), Entry>,
    used_bytes: BTreeMap<Table, u64>,
    /// A table that is not in this map has no limit.
    pub capacities: BTreeMap<Table, u64>,
}

impl MemoryStorage {
    pub fn used_bytes(&self, table: Table) -> u64 {
        self.used_bytes.get(&table).copied().unwrap_or(0)
    }

    /// Makes the entry at `key`, if there is one, fail its checksum.
    pub fn corrupt_entry(&mut self, table: Table, key: &[u8]) {
        self.entries.entry((table, key.to_vec())).and_modify(|entry| entry.is_corrupt = true);
    }
}

impl Storage for MemoryStorage {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        match self.entries.get(&(table, key.to_vec())) {
            Some(entry) if entry.is_corrupt => Err(StorageError::Corrupt),
            entry => Ok(entry.map(|entry| entry.value.clone())),
        }
    }

    fn list_keys(&self, table: Table, start_key: &[u8], limit: usize) -> Result<Vec<Vec<u8>>, StorageError> {
        let entries = self.entries.range((table, start_key.to_vec())..).take_while(|((other, _), _)| *other == table);
        Ok(entries.take(limit).map(|((_, key), _)| key.clone()).collect())
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        let replaced_bytes = self.entries.get(&(table, key.to_vec())).map_or(0, |entry| entry.value.len());
        if value.len().saturating_sub(replaced_bytes) as u64 > self.available_bytes(table) {
            return Err(StorageError::Full);
        }
        self.delete(table, key)?;
        *self.used_bytes.entry(table).or_default() += value.len() as u64;
        self.entries.insert((table, key.to_vec()), Entry { value: Bytes::copy_from_slice(value), is_corrupt: false });
        Ok(())
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        if let Some(entry) = self.entries.remove(&(table, key.to_vec())) {
            *self.used_bytes.entry(table).or_default() -= entry.value.len() as u64;
        }
        Ok(())
    }

    fn available_bytes(&self, table: Table) -> u64 {
        self.capacities.get(&table).unwrap_or(&u64::MAX).saturating_sub(self.used_bytes(table))
    }
}
