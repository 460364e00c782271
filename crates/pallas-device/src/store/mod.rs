//! The device's [`Storage`]: the log on real files, with encryption and the storage cap.

mod disk;
mod files;
mod key;
mod migration;
mod overwrite_reserve;
mod quota;
mod row_codec;
#[cfg(test)]
mod tests;

use std::rc::Rc;
use std::time::Duration;

use boot_time::Instant;
use bytes::Bytes;
use pallas_device_core::acceptor::load_certified_epoch;
use pallas_device_core::storage::{Storage, StorageError, Table, Transaction};
use pallas_device_store::{LogConfig, LogStorage, convert_io_error, measure_row};
use pallas_wire::ids::Epoch;

use self::disk::DirectoryDisk;
pub use self::files::StoreFiles;
use self::quota::Quota;
use crate::StorageStatus;

/// Each opening starts a scrub too, because an app may only ever run for seconds.
const SCRUB_INTERVAL: Duration = Duration::from_secs(3600);

/// The first change after a commit begins a transaction. After any error but `Full` from `put` or `Corrupt` from
/// `get`, the store must be dropped, which rolls the transaction back.
pub struct Store {
    files: Rc<StoreFiles>,
    log: LogStorage<DirectoryDisk>,
    /// The bytes of all rows at the last commit.
    committed_bytes: u64,
    /// See [`Quota::released_bytes`].
    released_bytes: u64,
    held_bytes: u64,
    /// The key of the outbox row that the open transaction has deleted last. Its receipt takes a part of its space.
    released_key: Option<Vec<u8>>,
    next_scrub_time: Instant,
}

impl Store {
    fn open(files: &Rc<StoreFiles>) -> Result<Self, StorageError> {
        files.key.write_copies(&files.directory).map_err(|error| convert_io_error(error.cause))?;
        let quota = Quota::new(files.cap_bytes);
        // The log may use the part of the cap that a database of version 1 leaves.
        let open_log = |database_bytes| {
            let disk = DirectoryDisk::new(&files.directory, files.counters.clone());
            let config = quota.create_log_config();
            LogStorage::open(
                disk,
                LogConfig { max_file_bytes: config.max_file_bytes.saturating_sub(database_bytes), ..config },
            )
        };
        let database_bytes = migration::measure_database(&files.directory);
        let mut log = open_log(database_bytes)?;
        files.has_interrupted_write.update(|previous| previous || log.get_statistics().has_interrupted_write);
        let mut was_damaged = migration::migrate_version_1(&files.directory, &files.codec, &quota, &mut log)?;
        if database_bytes > 0 {
            was_damaged |= log.get_statistics().repair_count > 0;
            log = open_log(0)?;
        }
        files.repair_count.update(|count| count + u64::from(was_damaged));
        let mut store = Self::from_log(files, log);
        store.run_maintenance().map(|()| store)
    }

    fn from_log(files: &Rc<StoreFiles>, log: LogStorage<DirectoryDisk>) -> Self {
        let (committed_bytes, next_scrub_time) = (log.table_bytes().iter().sum(), Instant::now());
        Self {
            files: files.clone(),
            log,
            committed_bytes,
            released_bytes: 0,
            held_bytes: 0,
            released_key: None,
            next_scrub_time,
        }
    }

    /// Reads the epoch of a store that cannot be opened, because its repair needs space.
    pub fn read_certified_epoch(files: &Rc<StoreFiles>) -> Result<Epoch, StorageError> {
        let disk = DirectoryDisk::new(&files.directory, files.counters.clone());
        let log = LogStorage::open_without_repair(disk, Quota::new(files.cap_bytes).create_log_config())?;
        load_certified_epoch(&Self::from_log(files, log))
    }

    /// Prepares the files for the next commits. The caller first sends the results of the last one.
    pub fn run_maintenance(&mut self) -> Result<(), StorageError> {
        if Instant::now() >= self.next_scrub_time {
            self.next_scrub_time = Instant::now() + SCRUB_INTERVAL;
            self.log.start_scrub();
        }
        let quota = self.get_quota();
        if !quota.is_disk_full() {
            overwrite_reserve::provide_reserve(&self.files.directory, quota.segment_bytes());
        }
        self.files.record_result(self.log.run_maintenance(quota.get_max_garbage_bytes(), quota.is_disk_full()))
    }

    /// Returns whether [`Self::run_maintenance`] is due again without a commit. A full disk postpones the scrub.
    pub fn has_due_maintenance(&self) -> bool {
        self.log.is_scrub_running() && !self.get_quota().is_disk_full()
    }

    /// Returns whether the open transaction should commit before it takes more work.
    pub fn is_transaction_full(&self) -> bool {
        self.log.transaction_bytes() >= Quota::new(self.files.cap_bytes).max_transaction_bytes()
    }

    pub fn get_status(&self) -> StorageStatus {
        let quota = self.get_quota();
        StorageStatus {
            cap_bytes: quota.cap_bytes,
            used_bytes: quota.get_used_bytes(),
            outbox_bytes: quota.sum_table_bytes(&[Table::Outbox, Table::Content]),
            cache_bytes: quota.sum_table_bytes(&[Table::Cache, Table::Subscribed, Table::LiveRecords]),
            fragment_bytes: quota.sum_table_bytes(&[Table::Tail, Table::Fragments, Table::FragmentStamps]),
            fsync_count: self.files.counters.fsync_count.get(),
            flash_bytes: self.files.counters.flash_bytes.get(),
            repair_count: self.files.repair_count.get() + self.log.get_statistics().repair_count,
            has_interrupted_write: self.files.has_interrupted_write.get(),
            error: None,
        }
    }

    fn get_quota(&self) -> Quota {
        Quota {
            cap_bytes: self.files.cap_bytes,
            table_bytes: self.log.table_bytes(),
            released_bytes: self.released_bytes,
            held_bytes: self.held_bytes,
            written_bytes: self.committed_bytes + self.log.transaction_bytes(),
            free_disk_bytes: self.files.get_free_disk_bytes().saturating_sub(self.log.transaction_bytes()),
        }
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        self.files.repair_count.update(|count| count + self.log.get_statistics().repair_count);
    }
}

impl Transaction for Store {
    fn commit(&mut self) -> Result<(), StorageError> {
        self.committed_bytes = self.log.table_bytes().iter().sum();
        (self.released_bytes, self.released_key) = (0, None);
        self.files.record_result(self.log.commit())
    }
}

impl Storage for Store {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        let decode = |encoded| self.files.codec.decode_value(table, encoded).ok_or(StorageError::Corrupt);
        self.log.get(table, key)?.map(decode).transpose()
    }

    fn list_keys(&self, table: Table, start_key: &[u8], limit: usize) -> Result<Vec<Vec<u8>>, StorageError> {
        self.log.list_keys(table, start_key, limit)
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        let encoded = self.files.codec.encode_value(table, value);
        let (old_bytes, new_bytes) = (self.log.measure_stored_row(table, key), measure_row(table, key, encoded.len()));
        let replaces_write =
            table == Table::Receipts && self.released_key.as_deref() == Some(key) && !self.get_quota().is_disk_full();
        if !replaces_write && !self.get_quota().has_space_for_row(table, old_bytes, new_bytes) {
            return Err(StorageError::Full);
        }
        if table == Table::Subscribed {
            self.released_bytes = self.released_bytes.saturating_sub(new_bytes.saturating_sub(old_bytes));
        }
        self.log.set_row(table, key, Some(encoded.into()));
        Ok(())
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        if matches!(table, Table::Outbox | Table::Content) {
            let excess_bytes = self.get_quota().get_usage().get_excess_outbox_bytes();
            self.released_bytes += excess_bytes.min(self.log.measure_stored_row(table, key));
        }
        if table == Table::Outbox {
            self.released_key = Some(key.to_vec());
        }
        self.log.delete(table, key)
    }

    fn available_bytes(&self, table: Table) -> u64 {
        self.get_quota().get_available_bytes(table)
    }

    fn mark_superseding_change(&mut self) {
        self.log.mark_superseding_change();
    }

    fn sync_superseding_changes(&mut self) {
        self.log.sync_superseding_changes();
    }

    fn recovery_reserve_bytes(&self) -> u64 {
        self.get_quota().get_usage().recovery_reserve_bytes()
    }

    fn may_fit_after_eviction(&self, table: Table, key: &[u8], value: &[u8]) -> bool {
        let (mut quota, encoded) = (self.get_quota(), self.files.codec.encode_value(table, value));
        quota.table_bytes[Table::Cache as usize] = self.log.measure_stored_row(Table::Cache, key);
        quota.has_space_for_row(table, self.log.measure_stored_row(table, key), measure_row(table, key, encoded.len()))
    }

    fn measure_row(&self, table: Table, key: &[u8], value: &[u8]) -> u64 {
        measure_row(table, key, self.files.codec.encode_value(table, value).len())
    }

    fn measure_table(&self, table: Table) -> u64 {
        self.log.measure_table(table)
    }

    fn evict_cached_pages(&self) {
        self.log.evict_cached_pages();
    }

    fn set_held_bytes(&mut self, byte_count: u64) {
        self.held_bytes = byte_count;
    }

    fn has_lost_rows(&self) -> bool {
        self.log.has_lost_rows()
    }

    fn get_directory_id(&self) -> u128 {
        self.files.directory_id
    }

    fn has_excess_outbox(&self) -> bool {
        self.get_quota().get_usage().get_excess_outbox_bytes() > 0
    }

    fn has_excess_custody(&self) -> bool {
        self.get_quota().get_usage().has_excess_custody()
    }

    fn is_limited_by_disk(&self) -> bool {
        self.get_quota().is_limited_by_disk()
    }

    fn has_excess_history(&self) -> bool {
        self.get_quota().has_excess_history()
    }
}
