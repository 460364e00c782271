//! The server's durable copy of the unsealed batches (rule T1).

mod write_ahead_log;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use pallas_net::files::{FileError, create_private_directory, ignore_not_found, list_directory};
use pallas_wire::ids::BatchPosition;
use rusqlite::{Connection, ErrorCode};
use serde::{Deserialize, Serialize};

use super::batch_link::LogRow;
use super::{CopyError, high_water_mark, sync_directory};
use crate::disk_watchdog::watch_blocking_operation;

const DIRECTORY_NAME: &str = "batches";
const FILE_NAME: &str = "log.sqlite";
/// The directory with this extension has one subdirectory for each replaced log whose files were unreadable.
const REPLACED_EXTENSION: &str = "replaced";

/// With `synchronous = FULL`, SQLite fsyncs the write-ahead log at each commit. On macOS, only `fullfsync` makes an
/// fsync flush the drive's cache.
const SCHEMA: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS batches (position INTEGER NOT NULL, ciphertext BLOB NOT NULL, link BLOB);";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct StoredBatch {
    pub position: BatchPosition,
    pub ciphertext: Bytes,
}

pub(super) struct BatchLog {
    directory: PathBuf,
    /// Closed after any failure, so that the next use recovers from what is on disk.
    connection: Option<Connection>,
    /// Whether the write-ahead log may hold the bytes of deleted rows.
    has_deleted_rows: bool,
    /// For each replaced log, an upper bound on its last batch.
    replaced_ends: BTreeMap<PathBuf, BatchPosition>,
}

impl BatchLog {
    pub fn new(data_directory: &Path) -> Self {
        Self::from_directory(data_directory.join(DIRECTORY_NAME))
    }

    fn from_directory(directory: PathBuf) -> Self {
        Self { directory, connection: None, has_deleted_rows: false, replaced_ends: BTreeMap::new() }
    }

    /// Commits `batches` with one fsync.
    pub fn append_batches(&mut self, batches: &[LogRow]) -> Result<(), CopyError> {
        self.run_transaction(|connection| insert_rows(connection, batches))
    }

    /// Deletes the batches up to `position`, also from free pages and the write-ahead log: they may hold erased values.
    pub fn trim_batches(&mut self, position: BatchPosition) -> Result<(), CopyError> {
        let statement = "DELETE FROM batches WHERE position <= ?";
        self.delete_rows(|connection| connection.execute(statement, [position.0.cast_signed()]))
    }

    /// Deletes `batches` as thoroughly as [`Self::trim_batches`] does.
    pub fn delete_batches(&mut self, batches: &[&StoredBatch]) -> Result<(), CopyError> {
        let batches =
            BTreeSet::from_iter(batches.iter().map(|batch| (batch.position.0.cast_signed(), &batch.ciphertext[..])));
        self.delete_rows(|connection| {
            let mut row_ids = Vec::<i64>::new();
            let mut statement = connection.prepare("SELECT rowid, position, ciphertext FROM batches")?;
            let mut rows = statement.query([])?;
            while let Some(row) = rows.next()? {
                if batches.contains(&(row.get(1)?, &row.get::<_, Vec<u8>>(2)?[..])) {
                    row_ids.push(row.get(0)?);
                }
            }
            row_ids.into_iter().map(|row_id| connection.execute("DELETE FROM batches WHERE rowid = ?", [row_id])).sum()
        })
    }

    /// `delete` returns the number of deleted rows.
    fn delete_rows(&mut self, delete: impl Fn(&Connection) -> rusqlite::Result<usize>) -> Result<(), CopyError> {
        let mut row_count = 0;
        let result = self.run_transaction(|connection| delete(connection).map(|count| row_count = count));
        self.has_deleted_rows |= row_count > 0;
        result?;
        match self.connection.as_ref().map_or(Ok(false), remove_old_free_pages) {
            Ok(has_removed_pages) => self.has_deleted_rows |= has_removed_pages,
            // That needs free space, so it must not keep a full disk from freeing any.
            Err(error) => tracing::warn!(%error, "cannot remove the old free pages of the batch log"),
        }
        if let Some(connection) = self.connection.as_ref().filter(|_| self.has_deleted_rows) {
            // A failure leaves the connection usable, and the next checkpoint writes the same pages again.
            watch_blocking_operation(&self.directory, || truncate_write_ahead_log(connection))?;
            self.has_deleted_rows = false;
        }
        Ok(())
    }

    /// Deletes the replaced logs that have no batch after `sealed`. No log has one after `last_logged`.
    pub fn remove_replaced_logs(&mut self, sealed: BatchPosition, last_logged: BatchPosition) -> Result<(), CopyError> {
        for directory in list_replaced_logs(&self.directory) {
            if *self.replaced_ends.entry(directory.clone()).or_insert(last_logged) <= sealed {
                remove_directory(&directory)?;
                self.replaced_ends.remove(&directory);
            }
        }
        Ok(())
    }

    pub fn load_batches(&mut self) -> Result<BTreeSet<LogRow>, CopyError> {
        let mut batches = BTreeSet::new();
        self.run_transaction(|connection| {
            batches.clear();
            read_rows(connection, &mut batches)
        })?;
        read_replaced_logs(&self.directory, &mut batches);
        Ok(batches)
    }

    /// Replaces a corrupt database with one that has its readable rows. The ensemble holds every saved batch too.
    fn run_transaction(&mut self, mut run: impl FnMut(&Connection) -> rusqlite::Result<()>) -> Result<(), CopyError> {
        match self.try_transaction(&mut run) {
            Err(error) if is_corruption(&error) => {
                tracing::warn!(%error, "replacing the batch log");
                // SQLite reports EIO as corruption, so the files may be intact.
                let parent = self.directory.with_extension(REPLACED_EXTENSION);
                create_private_directory(&parent)?;
                let replaced = parent.join(format!("{:016x}", rand::random::<u64>()));
                std::fs::rename(&self.directory, &replaced).map_err(FileError::wrap("rename", &self.directory))?;
                sync_directory(&parent)?;
                if let Ok((batches, _)) = read_log(&replaced) {
                    self.try_transaction(&mut |connection| insert_rows(connection, &batches))?;
                    remove_directory(&replaced)?;
                }
                self.try_transaction(&mut run)
            }
            result => result,
        }
    }

    /// Closes the database, and returns the rows before its first damage and whether there is any damage.
    fn salvage_rows(mut self) -> Result<(BTreeSet<LogRow>, bool), CopyError> {
        let mut batches = BTreeSet::new();
        match self.try_transaction(&mut |connection| read_rows(connection, &mut batches)) {
            Err(error) if !is_corruption(&error) => Err(error),
            result => Ok((batches, result.is_err())),
        }
    }

    fn try_transaction(&mut self, run: &mut dyn FnMut(&Connection) -> rusqlite::Result<()>) -> Result<(), CopyError> {
        let connection = self.connection.take();
        let run_to_commit = || {
            let mut connection = connection.map_or_else(|| self.open_connection(), Ok)?;
            let transaction = connection.transaction()?;
            run(&transaction)?;
            transaction.commit()?;
            Ok::<_, CopyError>(connection)
        };
        self.connection = Some(watch_blocking_operation(&self.directory, run_to_commit)?);
        Ok(())
    }

    fn open_connection(&self) -> Result<Connection, CopyError> {
        create_private_directory(&self.directory)?;
        let may_have_frames = !matches!(self.directory.join(format!("{FILE_NAME}-wal")).try_exists(), Ok(false));
        let connection = Connection::open(self.directory.join(FILE_NAME))?;
        connection.execute_batch(SCHEMA)?;
        if connection.prepare("SELECT link FROM batches").is_err() {
            connection.execute_batch("ALTER TABLE batches ADD COLUMN link BLOB")?;
        }
        // After a failed fsync, the page cache has frames that no later fsync writes. No frame may follow them.
        if may_have_frames {
            truncate_write_ahead_log(&connection)?;
        }
        self.directory.ancestors().take(2).try_for_each(sync_directory)?;
        Ok(connection)
    }
}

/// Release 0.3.0 and earlier ones left deleted rows in free pages. Rebuilds each database once, and returns whether it did.
fn remove_old_free_pages(connection: &Connection) -> rusqlite::Result<bool> {
    let is_due = connection.query_row("PRAGMA user_version", [], |row| row.get::<_, u32>(0))? == 0;
    if is_due {
        connection.execute_batch("VACUUM; PRAGMA user_version = 1")?;
    }
    Ok(is_due)
}

/// Writes every frame into the database, and fsyncs that first.
fn truncate_write_ahead_log(connection: &Connection) -> rusqlite::Result<()> {
    connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))
}

/// Lists the entries of a data directory that hold batches.
pub(super) fn list_directory_names() -> [PathBuf; 2] {
    [DIRECTORY_NAME.into(), Path::new(DIRECTORY_NAME).with_extension(REPLACED_EXTENSION)]
}

pub(super) fn has_database(data_directory: &Path) -> bool {
    data_directory.join(DIRECTORY_NAME).join(FILE_NAME).exists()
}

/// Returns the readable batches of a stopped server, and whether its log is damaged.
pub(super) fn read_without_changes(data_directory: &Path) -> Result<(BTreeSet<LogRow>, bool), CopyError> {
    let directory = data_directory.join(DIRECTORY_NAME);
    let (mut batches, is_damaged) = read_log(&directory)?;
    let is_replaced_damaged = read_replaced_logs(&directory, &mut batches);
    // Release 0.1.0 wrote no mark, which would tell lost batches from an interrupted commit.
    let may_lack_batches =
        !data_directory.join(high_water_mark::FILE_NAME).exists() && has_rejected_frames(&directory)?;
    Ok((batches, is_damaged || is_replaced_damaged || may_lack_batches))
}

/// Returns whether SQLite silently ignores a part of the write-ahead log in `directory`.
fn has_rejected_frames(directory: &Path) -> Result<bool, FileError> {
    let path = directory.join(format!("{FILE_NAME}-wal"));
    match std::fs::read(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
        result => Ok(!write_ahead_log::is_intact(&result.map_err(FileError::wrap("read", &path))?)),
    }
}

/// Adds the readable rows of the replaced logs to `batches`, and returns whether any is damaged or unreadable.
fn read_replaced_logs(log_directory: &Path, batches: &mut BTreeSet<LogRow>) -> bool {
    let mut has_damage = false;
    for directory in list_replaced_logs(log_directory) {
        let (replaced_batches, is_damaged) = read_log(&directory).unwrap_or((BTreeSet::new(), true));
        batches.extend(replaced_batches);
        has_damage |= is_damaged;
    }
    has_damage
}

fn list_replaced_logs(log_directory: &Path) -> Vec<PathBuf> {
    list_directory(&log_directory.with_extension(REPLACED_EXTENSION)).unwrap_or_default()
}

fn remove_directory(directory: &Path) -> Result<(), CopyError> {
    ignore_not_found(std::fs::remove_dir_all(directory)).map_err(FileError::wrap("delete", directory))?;
    Ok(directory.parent().into_iter().try_for_each(sync_directory)?)
}

fn read_log(directory: &Path) -> Result<(BTreeSet<LogRow>, bool), CopyError> {
    // SQLite writes to a database to recover its write-ahead log, so it gets a temporary copy.
    let scratch = tempfile::tempdir().map_err(FileError::wrap("create a directory in", &std::env::temp_dir()))?;
    for name in [FILE_NAME.to_owned(), format!("{FILE_NAME}-wal")] {
        let path = directory.join(&name);
        let result = std::fs::read(&path).and_then(|contents| std::fs::write(scratch.path().join(name), contents));
        ignore_not_found(result).map_err(FileError::wrap("copy", &path))?;
    }
    BatchLog::from_directory(scratch.path().to_owned()).salvage_rows()
}

fn insert_rows<'a>(connection: &Connection, rows: impl IntoIterator<Item = &'a LogRow>) -> rusqlite::Result<()> {
    let mut statement =
        connection.prepare_cached("INSERT INTO batches (position, ciphertext, link) VALUES (?, ?, ?)")?;
    rows.into_iter().try_for_each(|LogRow { batch, link }| {
        statement.execute((batch.position.0.cast_signed(), &batch.ciphertext[..], link)).map(drop)
    })
}

fn read_rows(connection: &Connection, batches: &mut BTreeSet<LogRow>) -> rusqlite::Result<()> {
    let mut statement = connection.prepare("SELECT position, ciphertext, link FROM batches")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let position = BatchPosition(row.get::<_, i64>(0)?.cast_unsigned());
        let batch = StoredBatch { position, ciphertext: row.get::<_, Vec<u8>>(1)?.into() };
        batches.insert(LogRow { batch, link: row.get(2)? });
    }
    Ok(())
}

/// A damaged schema makes the fixed statements fail with SQLite's generic error code, a damaged file header can mark the
/// database as read-only, and a damaged row header changes the type of a column.
fn is_corruption(error: &CopyError) -> bool {
    use ErrorCode::{DatabaseCorrupt, NotADatabase, ReadOnly, Unknown};
    match error {
        CopyError::BatchLog(rusqlite::Error::SqliteFailure(failure, _)) => {
            matches!(failure.code, DatabaseCorrupt | NotADatabase | ReadOnly | Unknown)
        }
        CopyError::BatchLog(rusqlite::Error::SqlInputError { .. } | rusqlite::Error::InvalidColumnType(..)) => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_batch(position: u64, contents: &'static str) -> LogRow {
        LogRow { batch: StoredBatch { position: BatchPosition(position), ciphertext: contents.into() }, link: None }
    }

    fn load_batches(directory: &Path) -> Vec<Bytes> {
        BatchLog::new(directory).load_batches().unwrap().into_iter().map(|row| row.batch.ciphertext).collect()
    }

    #[test]
    fn keeps_untrimmed_batches_with_repeated_positions() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = BatchLog::new(directory.path());
        log.append_batches(&[create_batch(1, "a"), create_batch(2, "b"), create_batch(2, "c")]).unwrap();
        log.trim_batches(BatchPosition(1)).unwrap();
        drop(log);
        assert_eq!(load_batches(directory.path()), ["b", "c"]);
    }

    #[test]
    fn no_batch_depends_on_a_frame_whose_fsync_failed() {
        let [first, second, third] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let read_files = |directory: &Path| {
            ["", "-wal"].map(|suffix| std::fs::read(directory.join(format!("batches/{FILE_NAME}{suffix}"))).unwrap())
        };
        let write_files = |directory: &Path, files: &[Vec<u8>; 2]| {
            create_private_directory(&directory.join(DIRECTORY_NAME)).unwrap();
            for (suffix, contents) in ["", "-wal"].into_iter().zip(files) {
                std::fs::write(directory.join(format!("batches/{FILE_NAME}{suffix}")), contents).unwrap();
            }
        };
        let mut log = BatchLog::new(first.path());
        log.append_batches(&[create_batch(1, "a")]).unwrap();
        let synced_bytes = read_files(first.path())[1].len();
        log.append_batches(&[create_batch(2, "unsynced")]).unwrap();
        let cached = read_files(first.path());

        write_files(second.path(), &cached);
        let mut log = BatchLog::new(second.path());
        log.append_batches(&[create_batch(3, "c")]).unwrap();
        // The power loss discards the frames of the failed fsync, unless they were written again.
        let (mut durable, unsynced) = (read_files(second.path()), synced_bytes..cached[1].len());
        if let Some(frames) = durable[1].get_mut(unsynced.clone()).filter(|frames| **frames == cached[1][unsynced]) {
            frames.fill(0);
        }
        write_files(third.path(), &durable);
        assert_eq!(load_batches(third.path()), ["a", "unsynced", "c"]);
    }

    #[test]
    fn no_file_keeps_the_bytes_of_a_trimmed_batch() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = BatchLog::new(directory.path());
        let large = "erased".repeat(10_000).leak();
        log.append_batches(&[create_batch(1, "erased"), create_batch(2, large), create_batch(3, "kept")]).unwrap();
        log.trim_batches(BatchPosition(2)).unwrap();
        for path in list_directory(&log.directory).unwrap() {
            assert!(!String::from_utf8_lossy(&std::fs::read(&path).unwrap()).contains("erased"), "{}", path.display());
        }
    }

    #[test]
    fn no_free_page_keeps_a_batch_that_an_earlier_release_has_trimmed() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = BatchLog::new(directory.path());
        log.append_batches(&[create_batch(1, "erased".repeat(10_000).leak()), create_batch(2, "kept")]).unwrap();
        let old_trim = "PRAGMA secure_delete = OFF; DELETE FROM batches WHERE position = 1";
        log.connection.take().unwrap().execute_batch(old_trim).unwrap();
        log.trim_batches(BatchPosition(1)).unwrap();
        for path in list_directory(&log.directory).unwrap() {
            assert!(!String::from_utf8_lossy(&std::fs::read(&path).unwrap()).contains("erased"), "{}", path.display());
        }
        assert_eq!(log.load_batches().unwrap().len(), 1);
    }

    #[test]
    fn a_replaced_log_stays_until_its_batches_are_sealed() {
        let directory = tempfile::tempdir().unwrap();
        let mut replaced = BatchLog::from_directory(directory.path().join("batches.replaced/1"));
        replaced.append_batches(&[create_batch(1, "a"), create_batch(2, "b")]).unwrap();
        let mut log = BatchLog::new(directory.path());
        for (sealed, last_logged, expected_count) in [(1, 2, 2), (2, 5, 0)] {
            log.remove_replaced_logs(BatchPosition(sealed), BatchPosition(last_logged)).unwrap();
            assert_eq!(log.load_batches().unwrap().len(), expected_count);
        }
    }

    #[test]
    fn accepts_batches_after_damage_to_any_byte_of_the_file_header() {
        const HEADER_BYTES: usize = 100;
        for offset in 0..HEADER_BYTES {
            let directory = tempfile::tempdir().unwrap();
            BatchLog::new(directory.path()).append_batches(&[create_batch(1, "a")]).unwrap();
            let path = directory.path().join(DIRECTORY_NAME).join(FILE_NAME);
            let mut contents = std::fs::read(&path).unwrap();
            contents[offset] ^= 0x10;
            std::fs::write(&path, contents).unwrap();
            BatchLog::new(directory.path()).append_batches(&[create_batch(2, "b")]).unwrap();
            assert_eq!(load_batches(directory.path()).last().unwrap(), "b", "offset {offset}");
        }
    }
}
