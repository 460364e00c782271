//! Transactions on the log.

use std::io;
use std::ops::Bound;

use bytes::Bytes;
use itertools::Itertools;
use pallas_codec::versioned::DecodeError;
use pallas_device_core::storage::{Storage, StorageError, Table, Transaction};

use crate::disk::{Disk, is_disk_full};
use crate::log::{Changes, Log, LogConfig, LogStatistics, ReadError, measure_row, needs_fsync};
use crate::row_key::encode_row_key;

/// Keeps the changes of the open transaction in memory, and enforces no quota.
///
/// After any error but [`StorageError::Corrupt`] it must be dropped and opened again.
pub struct LogStorage<D> {
    log: Log<D>,
    changes: Changes,
    transaction_bytes: u64,
    /// Indexed by [`Table`]. It includes the open transaction.
    table_bytes: [u64; Table::ALL.len()],
    /// Whether a change of [`Storage::mark_superseding_change`] may not be durable.
    has_superseding_change: bool,
    is_fsync_requested: bool,
}

pub fn convert_io_error(error: io::Error) -> StorageError {
    match error.get_ref() {
        Some(cause) if cause.is::<ReadError>() => StorageError::Unreadable(error.to_string()),
        Some(cause) if cause.is::<DecodeError>() => StorageError::Unsupported(error.to_string()),
        _ if is_disk_full(&error) => StorageError::Full,
        _ => StorageError::Io(error.to_string()),
    }
}

impl<D: Disk> LogStorage<D> {
    /// Opens or creates the log, and repairs any damage.
    pub fn open(disk: D, config: LogConfig) -> Result<Self, StorageError> {
        // A commit wraps an error that leaves its result unknown. A repair can simply be repeated, so the cause counts.
        let unwrap_cause = |error: io::Error| error.downcast().unwrap_or_else(|error| error);
        Log::open(disk, config).map(Self::from_log).map_err(unwrap_cause).map_err(convert_io_error)
    }

    /// Opens the log for reads alone. It changes no file, so it works on a full disk.
    pub fn open_without_repair(disk: D, config: LogConfig) -> Result<Self, StorageError> {
        Log::open_read_only(disk, config).map(Self::from_log).map_err(convert_io_error)
    }

    fn from_log(log: Log<D>) -> Self {
        let table_bytes = Table::ALL.map(|table| {
            let rows = log.index.iter_rows(table, &[]);
            rows.map(|(row_key, entry)| measure_row(table, &row_key[1..], entry.value_length as usize)).sum()
        });
        Self {
            log,
            changes: Changes::new(),
            transaction_bytes: 0,
            table_bytes,
            has_superseding_change: false,
            is_fsync_requested: false,
        }
    }

    pub fn disk(&self) -> &D {
        &self.log.disk
    }

    pub fn needs_fsync(&self) -> bool {
        self.is_fsync_requested || needs_fsync(&self.changes)
    }

    /// The bytes of the rows that the open transaction has written.
    pub fn transaction_bytes(&self) -> u64 {
        self.transaction_bytes
    }

    /// The sum of [`measure_row`] over each table, indexed by [`Table`].
    pub fn table_bytes(&self) -> [u64; Table::ALL.len()] {
        self.table_bytes
    }

    /// Returns [`measure_row`] of the row, or 0 if it does not exist.
    pub fn measure_stored_row(&self, table: Table, key: &[u8]) -> u64 {
        self.get_value_length(table, key).map_or(0, |value_length| measure_row(table, key, value_length))
    }

    pub fn get_value_length(&self, table: Table, key: &[u8]) -> Option<usize> {
        let row_key = encode_row_key(table, key);
        match self.changes.get(&row_key) {
            Some(value) => value.as_ref().map(Bytes::len),
            None => self.log.index.get_row(&row_key).map(|entry| entry.value_length as usize),
        }
    }

    /// Replaces a row in the open transaction, or deletes it if `value` is `None`.
    pub fn set_row(&mut self, table: Table, key: &[u8], value: Option<Bytes>) {
        let new_bytes = value.as_ref().map_or(0, |value| measure_row(table, key, value.len()));
        self.table_bytes[table as usize] -= self.measure_stored_row(table, key);
        self.table_bytes[table as usize] += new_bytes;
        self.transaction_bytes += new_bytes;
        let row_key = encode_row_key(table, key);
        if value.is_none() && self.log.index.get_row(&row_key).is_none() {
            self.changes.remove(&row_key);
        } else {
            self.changes.insert(row_key, value);
        }
    }

    /// Replaces full segments, and compacts some if outdated records exceed `max_garbage_bytes`. The caller first sends
    /// the results of the last commit, because this may take several fsyncs.
    pub fn run_maintenance(&mut self, max_garbage_bytes: u64, is_disk_full: bool) -> Result<(), StorageError> {
        self.log.run_maintenance(max_garbage_bytes, is_disk_full).map_err(convert_io_error)
    }

    /// Commits with one copy of each outbox row. A later opening adds the second once there is space.
    pub fn commit_without_outbox_copies(&mut self) -> Result<(), StorageError> {
        (self.log.omits_outbox_copies, self.transaction_bytes) = (true, self.transaction_bytes / 2);
        let result = self.commit();
        self.log.omits_outbox_copies = false;
        result
    }

    /// Makes even the commits of recomputable tables durable.
    pub fn sync_all_commits(&mut self) -> Result<(), StorageError> {
        self.log.sync_main_log().map_err(convert_io_error)
    }

    /// Makes the next calls of [`Self::run_maintenance`] overwrite the values of all deleted and replaced rows.
    pub fn start_scrub(&mut self) {
        self.log.start_scrub();
    }

    /// Returns whether the pass of [`Self::start_scrub`] needs more calls of [`Self::run_maintenance`].
    pub fn is_scrub_running(&self) -> bool {
        self.log.is_scrub_running()
    }

    pub fn get_statistics(&self) -> LogStatistics {
        self.log.get_statistics()
    }
}

#[cfg(any(test, feature = "simulation"))]
impl LogStorage<crate::MemoryDisk> {
    /// Damages every copy of a committed row's value beyond correction.
    pub fn corrupt_row(&self, table: Table, key: &[u8]) {
        // Otherwise a power loss could make the damage look like a torn append.
        self.disk().sync_files(&[crate::FileName::Marker]).expect("no failure is scheduled");
        let row_key = encode_row_key(table, key);
        for location in self.log.index.get_row(&row_key).iter().flat_map(|entry| entry.iter_locations()) {
            let offset = location.get_value_offset(&row_key) as usize;
            self.disk().damage_file(location.segment.into(), crate::Damage::Overwrite { offset, length: 8 });
        }
    }
}

impl<D: Disk> Transaction for LogStorage<D> {
    fn commit(&mut self) -> Result<(), StorageError> {
        let (changes, byte_count) = (std::mem::take(&mut self.changes), std::mem::take(&mut self.transaction_bytes));
        if !changes.is_empty() {
            self.log
                .reclaim_space(byte_count)
                .and_then(|()| self.log.commit_changes(changes))
                .map_err(convert_io_error)?;
        }
        if std::mem::take(&mut self.is_fsync_requested) && self.log.has_unsynced_commits {
            // The commit may have taken effect, so no failure may pass for a refusal for lack of space.
            let result = self.log.sync_main_log().and_then(|()| self.log.write_marker());
            result.map_err(|error| StorageError::Io(error.to_string()))?;
        }
        self.has_superseding_change &= self.log.has_unsynced_commits;
        Ok(())
    }
}

impl<D: Disk> Storage for LogStorage<D> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        let row_key = encode_row_key(table, key);
        if let Some(value) = self.changes.get(&row_key) {
            return Ok(value.clone());
        }
        let Some(entry) = self.log.index.get_row(&row_key) else { return Ok(None) };
        self.log.read_value(&row_key, entry).map_err(convert_io_error)?.map(Some).ok_or(StorageError::Corrupt)
    }

    fn list_keys(&self, table: Table, start_key: &[u8], limit: usize) -> Result<Vec<Vec<u8>>, StorageError> {
        let committed = self.log.index.iter_rows(table, start_key).map(|(row_key, _)| row_key);
        let changes = self.changes.range((Bound::Included(encode_row_key(table, start_key)), Bound::Unbounded));
        let changed = changes.map(|(row_key, _)| row_key).take_while(|row_key| row_key[0] == table as u8);
        let existing = committed.merge(changed).dedup().filter(|row_key| self.changes.get(*row_key) != Some(&None));
        Ok(existing.take(limit).map(|row_key| row_key[1..].to_vec()).collect())
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.set_row(table, key, Some(Bytes::copy_from_slice(value)));
        Ok(())
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        self.set_row(table, key, None);
        Ok(())
    }

    fn available_bytes(&self, _: Table) -> u64 {
        u64::MAX
    }

    fn mark_superseding_change(&mut self) {
        self.has_superseding_change = true;
    }

    fn sync_superseding_changes(&mut self) {
        self.is_fsync_requested |= self.has_superseding_change;
    }

    fn measure_table(&self, table: Table) -> u64 {
        self.table_bytes[table as usize]
    }

    fn evict_cached_pages(&self) {
        self.log.disk.evict_cached_pages();
    }

    fn has_lost_rows(&self) -> bool {
        self.get_statistics().has_lost_rows
    }

    fn recovery_reserve_bytes(&self) -> u64 {
        0
    }
}
