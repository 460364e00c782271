//! The device's [`Storage`] on SQLite. docs/formats/device-store.md describes its files.

mod commit_marker;
mod database;
mod files;
mod key;
mod quota;
mod row_codec;
mod salvage;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::rc::Rc;

use bytes::Bytes;
use pallas_device_core::acceptor::invalidate_member;
use pallas_device_core::storage::{Storage, StorageError, Table};

use self::commit_marker::CommitMarker;
use self::database::{Database, PAGE_BYTES, measure_row};
use self::files::Failure;
pub use self::files::StoreFiles;
use self::quota::Quota;
use self::row_codec::MAX_ENCODING_OVERHEAD;
use crate::StorageStatus;

const DATABASE_FILE: &str = "store.sqlite";
const LOG_FILE: &str = "store.sqlite-wal";
const LOG_FRAME_BYTES: u64 = PAGE_BYTES + 24;

/// SQLite syncs the log, the database, and the header of the restarted log.
const FSYNCS_PER_CHECKPOINT: u64 = 3;

/// The first change after a commit begins a transaction. After any error but `Full` from `put` or `Corrupt` from
/// `get`, the store must be dropped, which rolls the transaction back.
pub struct Store {
    files: Rc<StoreFiles>,
    database: Database,
    log_file: File,
    marker: CommitMarker,
    quota: Quota,
    commit_number: i32,
    needs_fsync: bool,
    log_frame_count: u64,
}

impl Store {
    fn open(files: &Rc<StoreFiles>) -> Result<Self, StorageError> {
        let was_salvaged = files.needs_salvage.get();
        let mut store = files.run_operation(|| Self::open_files(files))?;
        let has_lost_commits = files.run_operation(|| {
            Ok(store.marker.is_ahead_of(store.commit_number)?
                || salvage::has_later_synced_commit(&files.directory, store.commit_number)?)
        })?;
        if has_lost_commits && !was_salvaged {
            let commit_number = store.commit_number;
            // The replay deletes the log, so only the marker can tell the next opening that commits were lost.
            files.run_operation(|| Ok(store.marker.record_commit_durably(commit_number.wrapping_add(1))?))?;
            drop(store);
            files.run_operation(|| Ok(salvage::replay_damaged_log(&files.directory, commit_number)?))?;
            files.needs_salvage.set(true);
            return Err(StorageError::Corrupt);
        }
        store.persist_recovered_log()?;
        if has_lost_commits {
            tracing::error!("the log of the store was damaged or truncated; some pending writes may be lost");
            invalidate_member(&mut store)?;
        }
        files.repair_count.update(|count| count + u64::from(was_salvaged || has_lost_commits));
        Ok(store)
    }

    fn open_files(files: &Rc<StoreFiles>) -> Result<Self, Failure> {
        let mut quota = Quota::new(files.cap_bytes);
        files.adjust_disk_reserve(quota.disk_reserve_bytes())?;
        files.key.write_copies(&files.directory).map_err(|error| error.cause)?;
        if files.needs_salvage.take() {
            tracing::error!("the store is damaged; copying its intact rows into a new one");
            salvage::salvage_database(&files.directory, &files.codec)?;
        }
        let database = Database::open(&files.directory.join(DATABASE_FILE))?;
        database.set_pragma("journal_size_limit", quota.max_log_bytes() as i64)?;
        database.keep_log_file()?;
        for table in Table::ALL {
            quota.record_resize(table, 0, database.measure_table(table)?);
        }
        let mut store = Self {
            files: files.clone(),
            log_file: File::options().write(true).open(files.directory.join(LOG_FILE))?,
            marker: CommitMarker::open(&files.directory)?,
            commit_number: database.query_integer("PRAGMA user_version", 0)? as i32,
            needs_fsync: false,
            log_frame_count: 0,
            database,
            quota,
        };
        File::open(&files.directory)?.sync_all()?;
        store.measure_database()?;
        store.quota.free_disk_bytes = files.measure_free_disk()?;
        Ok(store)
    }

    /// Commits the open transaction, if there is one, with one fsync unless all its changes are recomputable.
    pub fn commit(&mut self) -> Result<(), StorageError> {
        if !self.database.is_in_transaction() {
            return Ok(());
        }
        self.files.clone().run_operation(|| {
            if self.needs_fsync {
                self.commit_number = self.commit_number.wrapping_add(1);
                self.database.set_pragma("user_version", self.commit_number.into())?;
            }
            self.database.execute("COMMIT")?;
            if std::mem::take(&mut self.needs_fsync) {
                self.log_file.sync_data()?;
                self.files.fsync_count.update(|count| count + 1);
                self.marker.record_commit(self.commit_number)?;
            }
            self.quota.transaction_bytes = 0;
            self.count_log_frames()?;
            self.measure_database()
        })
    }

    /// Checkpoints the log if it is full. The caller first sends the results of the last commit.
    pub fn compact_log(&mut self) -> Result<(), StorageError> {
        let (log_bytes, max_log_bytes) = (self.log_frame_count * LOG_FRAME_BYTES, self.quota.max_log_bytes());
        let has_excess_free_pages = self.quota.free_page_bytes.min(self.quota.free_disk_bytes) > 2 * max_log_bytes;
        if log_bytes < max_log_bytes * 3 / 4 && !has_excess_free_pages {
            return Ok(());
        }
        if has_excess_free_pages {
            self.checkpoint_log()?;
            self.files.clone().run_operation(|| {
                self.database.execute(&format!("PRAGMA incremental_vacuum({})", max_log_bytes / PAGE_BYTES / 2))?;
                self.count_log_frames()?;
                self.measure_database()
            })?;
        }
        self.checkpoint_log().map(drop)
    }

    /// Makes every commit that SQLite has recovered from the log durable.
    ///
    /// A failed fsync leaves frames that are readable from the page cache, but that no later fsync writes. After a power
    /// loss, SQLite would replay only the frames before them, even over the newer pages of a checkpoint.
    fn persist_recovered_log(&mut self) -> Result<(), StorageError> {
        let is_checkpointed = self.checkpoint_log()?;
        let result = self.files.clone().run_operation(|| {
            if is_checkpointed {
                // The first commit after a checkpoint syncs a new log header, which invalidates the old frames.
                self.database.set_pragma("user_version", self.commit_number.into())?;
            } else {
                self.log_file.write_all_at(&fs::read(self.files.directory.join(LOG_FILE))?, 0)?;
                self.log_file.sync_data()?;
            }
            self.count_log_frames()
        });
        match result {
            // A store on a full disk must open, so that the device can read and delete.
            Err(StorageError::Full) => Ok(()),
            result => result,
        }
    }

    /// Returns `false` if the disk has no room for the checkpoint.
    fn checkpoint_log(&mut self) -> Result<bool, StorageError> {
        // A log of the usual size is overwritten in place, so that an fsync need not update the file's metadata.
        let mode =
            if self.log_frame_count * LOG_FRAME_BYTES > self.quota.max_log_bytes() { "TRUNCATE" } else { "RESTART" };
        let result = self.files.run_operation(|| {
            self.database.execute(&format!("PRAGMA wal_checkpoint({mode})"))?;
            self.files.fsync_count.update(|count| count + FSYNCS_PER_CHECKPOINT);
            self.files.flash_bytes.update(|bytes| bytes + std::mem::take(&mut self.log_frame_count) * PAGE_BYTES);
            Ok(())
        });
        self.files.run_operation(|| Ok(self.files.adjust_disk_reserve(self.quota.disk_reserve_bytes())?))?;
        match result {
            // The log still holds everything, so the device goes on reading and deleting.
            Err(StorageError::Full) => self.files.run_operation(|| Ok(self.log_file.sync_data()?)).map(|()| false),
            result => result.map(|()| true),
        }
    }

    /// Returns whether the open transaction should commit before it takes more work.
    pub fn is_transaction_full(&self) -> bool {
        self.quota.transaction_bytes >= self.quota.max_log_bytes() / 4
    }

    pub fn get_status(&self) -> StorageStatus {
        StorageStatus {
            cap_bytes: self.quota.cap_bytes,
            used_bytes: self.quota.get_used_bytes(),
            outbox_bytes: self.quota.sum_table_bytes(&[Table::Outbox]),
            cache_bytes: self.quota.sum_table_bytes(&[Table::Cache, Table::Subscribed]),
            fragment_bytes: self.quota.sum_table_bytes(&[Table::Tail, Table::Fragments, Table::FragmentStamps]),
            fsync_count: self.files.fsync_count.get(),
            flash_bytes: self.files.flash_bytes.get(),
            repair_count: self.files.repair_count.get(),
            error: None,
        }
    }

    fn begin_change(&mut self, table: Table) -> Result<(), Failure> {
        self.needs_fsync |= !table.is_recomputable();
        if !self.database.is_in_transaction() {
            self.database.execute("BEGIN")?;
        }
        Ok(())
    }

    /// Returns whether the row fits.
    fn write_row(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<bool, Failure> {
        if self.quota.transaction_bytes == 0 {
            self.quota.free_disk_bytes = self.files.measure_free_disk()?;
        }
        let old_bytes = self.database.measure_stored_row(table, key)?.unwrap_or(0);
        if !self.quota.has_room(table, old_bytes, measure_row(key, value.len() + MAX_ENCODING_OVERHEAD)) {
            return Ok(false);
        }
        self.begin_change(table)?;
        let encoded = self.files.codec.encode_value(table, key, value);
        self.database.write_value(table, key, &encoded)?;
        let new_bytes = measure_row(key, encoded.len());
        self.quota.record_resize(table, old_bytes, new_bytes);
        // A replaced row rewrites its whole page.
        self.quota.transaction_bytes += if old_bytes > 0 { new_bytes.max(PAGE_BYTES) } else { new_bytes };
        self.measure_database().map(|()| true)
    }

    fn measure_database(&mut self) -> Result<(), Failure> {
        self.quota.database_bytes = self.database.query_integer("PRAGMA page_count", 0)? as u32 as u64 * PAGE_BYTES;
        self.quota.free_page_bytes =
            self.database.query_integer("PRAGMA freelist_count", 0)? as u32 as u64 * PAGE_BYTES;
        Ok(())
    }

    fn count_log_frames(&mut self) -> Result<(), Failure> {
        let frame_count = self.database.query_integer("PRAGMA wal_checkpoint(NOOP)", 1)?.max(0) as u64;
        let new_frame_count = frame_count.saturating_sub(std::mem::replace(&mut self.log_frame_count, frame_count));
        self.files.flash_bytes.update(|bytes| bytes + new_frame_count * LOG_FRAME_BYTES);
        Ok(())
    }
}

impl Storage for Store {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        let decode = |encoded: &[u8]| self.files.codec.decode_value(table, key, encoded).ok_or(StorageError::Corrupt);
        self.files.run_operation(|| Ok(self.database.read_value(table, key, decode)?))?.transpose()
    }

    fn list_keys(&self, table: Table, start_key: &[u8], limit: usize) -> Result<Vec<Vec<u8>>, StorageError> {
        self.files.run_operation(|| Ok(self.database.list_keys(table, start_key, limit)?))
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        match self.files.clone().run_operation(|| self.write_row(table, key, value)) {
            Ok(true) => Ok(()),
            Ok(false) => Err(StorageError::Full),
            // Callers continue after `Full`, but SQLite may have rolled the whole transaction back.
            Err(StorageError::Full) => Err(StorageError::Io("the disk became full during a transaction".into())),
            Err(error) => Err(error),
        }
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        self.files.clone().run_operation(|| {
            let Some(old_bytes) = self.database.measure_stored_row(table, key)? else { return Ok(()) };
            self.begin_change(table)?;
            self.database.delete_row(table, key)?;
            self.quota.record_resize(table, old_bytes, 0);
            self.measure_database()
        })
    }

    fn available_bytes(&self, table: Table) -> u64 {
        let mut quota = self.quota.clone();
        quota.free_disk_bytes = self.files.measure_free_disk().unwrap_or(quota.free_disk_bytes);
        quota.get_available_bytes(table)
    }

    fn recovery_reserve_bytes(&self) -> u64 {
        self.quota.get_usage().recovery_reserve_bytes()
    }
}
