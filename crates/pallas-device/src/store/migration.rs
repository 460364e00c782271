//! Moves the rows of a version 1 store, an SQLite database, into the log.
//!
//! Each step commits some rows to the log, and then deletes them from the database and shrinks it. The migration
//! therefore needs little extra space, and continues after a power loss: nothing else writes to the log until it ends.

mod raw_database;

use std::fs::{self, File};
use std::io;
use std::path::Path;

use pallas_device_core::storage::{Storage, StorageError, Table, Transaction};
use pallas_device_store::{LogStorage, convert_io_error};
use pallas_net::files::remove_file_if_present;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::raw_database::{FRAME_HEADER_BYTES, PAGE_BYTES, RawDatabase, iter_frames};
use super::disk::DirectoryDisk;
use super::key::strip_checksum;
use super::quota::Quota;
use super::row_codec::{RowCodec, is_encrypted};

const DATABASE_FILE: &str = "store.sqlite";
const WRITE_AHEAD_LOG_FILE: &str = "store.sqlite-wal";
const COMMIT_MARKER_FILE: &str = "commit-marker";
const DISK_RESERVE_FILE: &str = "disk-reserve";

const ROW_DOMAIN: &str = "pallas device row";
const TAIL_INDEX_KEY: &[u8] = b"tail index";
const OUTBOX: (&str, Table) = ("outbox", Table::Outbox);

/// The outbox is last, because its second copies may take the space that moving another row needs.
const TABLES: [(&str, Table); 10] = [
    ("client_state", Table::ClientState),
    ("idempotency_keys", Table::IdempotencyKeys),
    ("receipts", Table::Receipts),
    ("fragments", Table::Fragments),
    ("fragment_stamps", Table::FragmentStamps),
    ("tail", Table::Tail),
    ("cache", Table::Cache),
    ("subscribed", Table::Subscribed),
    ("register", Table::Register),
    OUTBOX,
];

const MIN_VACUUM_PAGE_COUNT: u32 = 11;
/// The offset of `user_version`, the commit number, in the first page.
const COMMIT_NUMBER_OFFSET: usize = 60;

#[derive(Debug, thiserror::Error)]
enum MigrationError {
    #[error(transparent)]
    Database(#[from] rusqlite::Error),
    #[error(transparent)]
    File(#[from] io::Error),
    #[error(transparent)]
    Log(#[from] StorageError),
}

/// Returns whether there was a version 1 store and it was damaged.
pub fn migrate_version_1(
    directory: &Path,
    codec: &RowCodec,
    quota: &Quota,
    log: &mut LogStorage<DirectoryDisk>,
) -> Result<bool, StorageError> {
    let mut migration = Migration {
        directory,
        codec,
        log,
        step_bytes: quota.max_transaction_bytes(),
        max_bytes: quota.cap_bytes - quota.get_overhead_bytes(),
    };
    migration.run().map_err(|error| match error {
        MigrationError::Database(error) if error.sqlite_error_code() == Some(ErrorCode::DiskFull) => StorageError::Full,
        MigrationError::Database(error) => StorageError::Io(format!("cannot upgrade {DATABASE_FILE}: {error}")),
        MigrationError::File(error) => convert_io_error(error),
        MigrationError::Log(error) => error,
    })
}

/// Returns the size of the files of a version 1 store, or 0 if there is none.
pub fn measure_database(directory: &Path) -> u64 {
    let files = [DATABASE_FILE, WRITE_AHEAD_LOG_FILE].into_iter().flat_map(|name| directory.join(name).metadata());
    files.map(|metadata| metadata.len()).sum()
}

/// Turns an error that proves corruption into `None`. Every statement is valid, so an unknown table proves it too.
fn ignore_corruption<T>(result: Result<T, MigrationError>) -> Result<Option<T>, MigrationError> {
    use ErrorCode::{ConstraintViolation, DatabaseCorrupt, NotADatabase, ReadOnly, TooBig, Unknown};
    match result {
        Err(MigrationError::Database(error)) => match error.sqlite_error_code() {
            None | Some(ConstraintViolation | DatabaseCorrupt | NotADatabase | ReadOnly | TooBig | Unknown) => Ok(None),
            Some(_) => Err(error.into()),
        },
        result => result.map(Some),
    }
}

struct Migration<'a> {
    directory: &'a Path,
    codec: &'a RowCodec,
    log: &'a mut LogStorage<DirectoryDisk>,
    step_bytes: u64,
    /// An outbox row gets its second copy only if the database and the log together stay within this size.
    max_bytes: u64,
}

impl Migration<'_> {
    fn run(&mut self) -> Result<bool, MigrationError> {
        let (database_path, mut is_damaged) = (self.directory.join(DATABASE_FILE), false);
        if database_path.try_exists()? {
            tracing::info!("upgrading the store to format version 2");
            remove_file_if_present(&self.directory.join(DISK_RESERVE_FILE))?;
            let database = Connection::open(&database_path)?;
            database.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
            is_damaged = self.confirm_corruption(|this| Ok(this.is_intact(&database)?.then_some(())))?.is_none();
            if is_damaged { self.salvage_rows(&database) } else { self.move_rows(&database) }?;
            drop(database);
            fs::remove_file(database_path)?;
            File::open(self.directory)?.sync_all()?;
        }
        remove_file_if_present(&self.directory.join(WRITE_AHEAD_LOG_FILE))?;
        remove_file_if_present(&self.directory.join(COMMIT_MARKER_FILE))?;
        Ok(is_damaged)
    }

    /// Returns `None` only if `read` finds nothing or corruption twice, while the files are readable in between. SQLite
    /// reports EIO as corruption.
    fn confirm_corruption<T>(
        &mut self,
        read: impl Fn(&mut Self) -> Result<Option<T>, MigrationError>,
    ) -> Result<Option<T>, MigrationError> {
        if let Some(value) = ignore_corruption(read(self))?.flatten() {
            return Ok(Some(value));
        }
        for name in [DATABASE_FILE, WRITE_AHEAD_LOG_FILE] {
            self.read_file(name).map_err(|error| StorageError::Unreadable(format!("{name}: {error}")))?;
        }
        Ok(ignore_corruption(read(self))?.flatten())
    }

    /// SQLite silently drops the end of a damaged write-ahead log. The marker or a later frame reveals that.
    fn is_intact(&self, database: &Connection) -> Result<bool, MigrationError> {
        database
            .execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA cell_size_check = ON; PRAGMA fullfsync = ON")?;
        let commit_number: i32 = database.query_row("PRAGMA user_version", [], |row| row.get(0))?;
        let marker = self.read_file(COMMIT_MARKER_FILE)?;
        let marked =
            marker.chunks(12).find_map(|copy| strip_checksum(0, copy)?.try_into().ok().map(i32::from_le_bytes));
        let log = self.read_file(WRITE_AHEAD_LOG_FILE)?;
        // The next commit alone may be a torn append, but any later one was written after its fsync.
        let is_later_commit = |frame: &[u8]| {
            let fields = frame[FRAME_HEADER_BYTES + COMMIT_NUMBER_OFFSET..].as_chunks().0;
            let is_first_page = frame.starts_with(&[0, 0, 0, 1]) && fields[1..3] == [[0, 0, 0, 1], [0; 4]];
            is_first_page && i32::from_be_bytes(fields[0]).wrapping_sub(commit_number) > 1
        };
        Ok(marked.is_some_and(|marked| marked.wrapping_sub(commit_number) <= 0)
            && !iter_frames(&log).any(is_later_commit)
            && database.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0))? == "ok")
    }

    fn move_rows(&mut self, database: &Connection) -> Result<(), MigrationError> {
        let run_to_end = |sql: &str| database.prepare(sql)?.query_map([], |_| Ok(()))?.collect::<Result<(), _>>();
        run_to_end("PRAGMA wal_checkpoint(TRUNCATE)")?;
        // Each later outbox row needs space for its first copy.
        let sql = "SELECT coalesce(max(length(value)), 0) FROM outbox";
        let max_row_bytes: u32 = database.query_row(sql, [], |row| row.get(0))?;
        self.max_bytes = self.max_bytes.saturating_sub(u64::from(max_row_bytes) + self.step_bytes);
        for (name, table) in TABLES {
            while let Some(last_rowid) = self.copy_rows(database, (name, table), i64::MIN)? {
                self.commit_step()?;
                run_to_end(&format!("DELETE FROM {name} WHERE rowid <= {last_rowid}"))?;
                // Each moved page passes through the write-ahead log, so few are moved at a time.
                let free_page_count: u32 = database.query_row("PRAGMA freelist_count", [], |row| row.get(0))?;
                let step_page_count = (self.step_bytes as u32 / PAGE_BYTES as u32).max(MIN_VACUUM_PAGE_COUNT);
                for _ in 0..free_page_count.div_ceil(step_page_count).max(1) {
                    run_to_end(&format!("PRAGMA incremental_vacuum({step_page_count})"))?;
                    run_to_end("PRAGMA wal_checkpoint(TRUNCATE)")?;
                }
            }
        }
        Ok(())
    }

    /// Copies what is readable and leaves the database unchanged, so an interrupted salvage starts again.
    fn salvage_rows(&mut self, database: &Connection) -> Result<(), MigrationError> {
        tracing::error!("the version 1 store is damaged; copying its readable rows");
        for table in TABLES.into_iter().filter(|(_, table)| !table.must_be_complete()) {
            let mut rowid = i64::MIN;
            while let Some(last_rowid) = self.confirm_corruption(|this| this.copy_rows(database, table, rowid))?
                && last_rowid > std::mem::replace(&mut rowid, last_rowid)
            {
                self.commit_step()?;
            }
        }
        self.search_outbox_rows()?;
        for table in Table::ALL.into_iter().filter(|table| table.must_be_complete()) {
            self.log.list_keys(table, &[], usize::MAX)?.iter().for_each(|key| self.log.set_row(table, key, None));
        }
        Ok(self.commit_step()?)
    }

    /// Adds one step of rows after `after_rowid` to the open transaction, and returns the last rowid.
    fn copy_rows(
        &mut self,
        database: &Connection,
        (name, table): (&str, Table),
        after_rowid: i64,
    ) -> Result<Option<i64>, MigrationError> {
        let sql = format!("SELECT rowid, key, value FROM {name} WHERE rowid > ? ORDER BY rowid");
        let mut statement = database.prepare(&sql)?;
        let (mut rows, mut last_rowid) = (statement.query([after_rowid])?, None);
        while let Some(row) = rows.next()? {
            if let (Ok(key), Ok(encoded)) = (row.get_ref(1)?.as_blob(), row.get_ref(2)?.as_blob()) {
                self.copy_row((name, table), key, encoded);
            }
            last_rowid = Some(row.get(0)?);
            if self.log.transaction_bytes() >= self.step_bytes {
                break;
            }
        }
        Ok(last_rowid)
    }

    fn copy_row(&mut self, (name, table): (&str, Table), key: &[u8], encoded: &[u8]) {
        let new_table = if (table, key) == (Table::Register, TAIL_INDEX_KEY) { Table::TailIndex } else { table };
        let value = match self.decode_value((name, table), key, encoded) {
            Some(value) => Some(self.codec.encode_value(new_table, &value).into()),
            // An empty ciphertext keeps the row corrupt. In the other tables, a missing row has the same effect.
            None => is_encrypted(table).then(Default::default),
        };
        self.log.set_row(new_table, key, value);
    }

    fn decode_value(&self, (name, table): (&str, Table), key: &[u8], encoded: &[u8]) -> Option<Vec<u8>> {
        let checked =
            if is_encrypted(table) { self.codec.0.decrypt(ROW_DOMAIN, encoded).ok()? } else { encoded.into() };
        strip_checksum(xxh3_64_with_seed(key, xxh3_64(name.as_bytes())), &checked).map(<[u8]>::to_vec)
    }

    /// Copies the outbox rows that SQLite could not reach.
    fn search_outbox_rows(&mut self) -> Result<(), MigrationError> {
        let (database, write_ahead_log) = (self.read_file(DATABASE_FILE)?, self.read_file(WRITE_AHEAD_LOG_FILE)?);
        for (key, encoded) in RawDatabase::new(&database, &write_ahead_log).iter_candidate_rows() {
            if self.decode_value(OUTBOX, key, &encoded).is_some() && !self.has_intact_outbox_row(key)? {
                self.copy_row(OUTBOX, key, &encoded);
            }
            if self.log.transaction_bytes() >= self.step_bytes {
                self.commit_step()?;
            }
        }
        Ok(())
    }

    fn has_intact_outbox_row(&self, key: &[u8]) -> Result<bool, StorageError> {
        match self.log.get(Table::Outbox, key) {
            Err(StorageError::Corrupt) => Ok(false),
            result => Ok(result?.is_some_and(|value| !value.is_empty())),
        }
    }

    fn commit_step(&mut self) -> Result<(), StorageError> {
        let file_bytes = measure_database(self.directory) + self.log.get_statistics().file_bytes;
        match file_bytes + self.log.transaction_bytes() <= self.max_bytes {
            true => self.log.commit()?,
            false => self.log.commit_without_outbox_copies()?,
        }
        self.log.sync_all_commits()?;
        self.log.run_maintenance(self.step_bytes, false)
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        match fs::read(self.directory.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result,
        }
    }
}
