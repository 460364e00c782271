//! A device's store: atomic transactions, checksummed rows and a limited capacity.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use pallas_codec::entry::WriteId;
use pallas_device_core::space::SpaceUsage;
use pallas_device_core::storage::{Storage, StorageError, Table};
use pallas_wire::stripe::FragmentId;

#[derive(Clone)]
struct Row {
    value: Bytes,
    is_corrupt: bool,
}

#[derive(Clone, Default)]
struct Rows {
    rows: BTreeMap<Vec<u8>, Row>,
    used_bytes: u64,
}

#[derive(Clone, Default)]
pub(crate) struct SimulatedStorage {
    /// Indexed by [`Table`].
    tables: [Rows; Table::ALL.len()],
    /// The rows that the unsynced changes have replaced, oldest first.
    undo_log: Vec<(Table, Vec<u8>, Option<Row>)>,
    /// The space for all tables that have a share, besides the recovery reserve.
    pub cap_bytes: u64,
    /// A further limit on stripe fragments.
    pub fragment_capacity_bytes: u64,
    /// While set, only the preallocated tables can grow.
    pub is_disk_full: bool,
}

impl SimulatedStorage {
    pub fn new(cap_bytes: u64, fragment_capacity_bytes: u64) -> Self {
        Self { cap_bytes, fragment_capacity_bytes, ..Self::default() }
    }

    /// The bounded tables do not count: they are negligible beside a real cap, and a simulated one is far smaller.
    pub fn get_usage(&self) -> SpaceUsage {
        let sum_bytes =
            |tables: &[Table]| tables.iter().map(|&table| self.tables[table as usize].used_bytes).sum::<u64>();
        let usage = SpaceUsage {
            cap_bytes: self.cap_bytes,
            free_bytes: 0,
            outbox_bytes: sum_bytes(&[Table::Outbox]),
            tail_bytes: sum_bytes(&[Table::Tail]),
            cache_bytes: sum_bytes(&[Table::Cache, Table::Subscribed]),
        };
        let used_bytes = usage.outbox_bytes
            + usage.tail_bytes
            + usage.cache_bytes
            + sum_bytes(&[Table::Fragments, Table::FragmentStamps]);
        SpaceUsage { free_bytes: (self.cap_bytes + usage.recovery_reserve_bytes()).saturating_sub(used_bytes), ..usage }
    }

    /// Changes of recomputable tables stay unsynced until another change needs an fsync.
    pub fn needs_fsync(&self) -> bool {
        self.undo_log.iter().rev().any(|(table, ..)| !table.is_recomputable())
    }

    pub fn sync_changes(&mut self) {
        self.undo_log.clear();
    }

    pub fn discard_unsynced_changes(&mut self) {
        while let Some((table, key, row)) = self.undo_log.pop() {
            self.replace_row(table, &key, row);
        }
    }

    /// Returns what a copy of the store's files would contain.
    pub fn copy_synced_state(&self) -> Self {
        let mut copy = Self { is_disk_full: false, ..self.clone() };
        copy.discard_unsynced_changes();
        copy
    }

    pub fn list_rows(&self, table: Table) -> Vec<Vec<u8>> {
        self.tables[table as usize].rows.keys().cloned().collect()
    }

    /// Makes a row fail its checksum until it is written again.
    pub fn corrupt_row(&mut self, table: Table, key: &[u8]) {
        self.tables[table as usize].rows.get_mut(key).into_iter().for_each(|row| row.is_corrupt = true);
    }

    /// Lists the readable writes of the outbox. Each row starts with a version byte and the write id.
    pub fn list_outbox(&self) -> Vec<WriteId> {
        let rows = self.tables[Table::Outbox as usize].rows.values().filter(|row| !row.is_corrupt);
        rows.filter_map(|row| postcard::from_bytes(row.value.get(1..)?).ok()).collect()
    }

    /// Returns whether the fragment's stamp and data are intact. No simulated fragment has a second chunk.
    pub fn has_fragment(&self, id: FragmentId) -> bool {
        let chunk_key = [&id.stripe.0[..], &[id.data_count, id.index, 0, 0, 0, 0]].concat();
        let is_intact =
            |table: Table, key: &[u8]| self.tables[table as usize].rows.get(key).is_some_and(|row| !row.is_corrupt);
        is_intact(Table::Fragments, &chunk_key) && is_intact(Table::FragmentStamps, &chunk_key[..chunk_key.len() - 4])
    }

    fn replace_row(&mut self, table: Table, key: &[u8], row: Option<Row>) -> Option<Row> {
        let Rows { rows, used_bytes } = &mut self.tables[table as usize];
        *used_bytes += row.as_ref().map_or(0, |row| row.value.len() as u64);
        let previous = match row {
            Some(row) => rows.insert(key.to_vec(), row),
            None => rows.remove(key),
        };
        previous.inspect(|previous| *used_bytes -= previous.value.len() as u64)
    }
}

impl Storage for SimulatedStorage {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        match self.tables[table as usize].rows.get(key) {
            Some(row) if row.is_corrupt => Err(StorageError::Corrupt),
            row => Ok(row.map(|row| row.value.clone())),
        }
    }

    fn list_keys(&self, table: Table, start_key: &[u8], limit: usize) -> Result<Vec<Vec<u8>>, StorageError> {
        let rows = self.tables[table as usize].rows.range::<[u8], _>((Bound::Included(start_key), Bound::Unbounded));
        Ok(rows.take(limit).map(|(key, _)| key.clone()).collect())
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        let get_replaced_size = || self.tables[table as usize].rows.get(key).map_or(0, |row| row.value.len() as u64);
        let excess_bytes = (value.len() as u64).saturating_sub(self.available_bytes(table));
        if excess_bytes > 0 && excess_bytes > get_replaced_size() {
            return Err(StorageError::Full);
        }
        let previous =
            self.replace_row(table, key, Some(Row { value: Bytes::copy_from_slice(value), is_corrupt: false }));
        self.undo_log.push((table, key.to_vec(), previous));
        Ok(())
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        if let Some(previous) = self.replace_row(table, key, None) {
            self.undo_log.push((table, key.to_vec(), Some(previous)));
        }
        Ok(())
    }

    fn available_bytes(&self, table: Table) -> u64 {
        match self.get_usage().get_available_bytes(table) {
            u64::MAX => u64::MAX,
            _ if self.is_disk_full => 0,
            bytes if table == Table::Fragments => {
                bytes.min(self.fragment_capacity_bytes.saturating_sub(self.tables[table as usize].used_bytes))
            }
            bytes => bytes,
        }
    }

    fn recovery_reserve_bytes(&self) -> u64 {
        self.get_usage().recovery_reserve_bytes()
    }
}
