//! The server's durable copy of the unsealed batches (rule T1).

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use pallas_net::files::{FileError, create_private_directory, ignore_not_found, list_directory};
use pallas_wire::ids::BatchPosition;
use rusqlite::{Connection, ErrorCode};
use serde::{Deserialize, Serialize};

use super::CopyError;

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
    CREATE TABLE IF NOT EXISTS batches (position INTEGER NOT NULL, ciphertext BLOB NOT NULL);";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct StoredBatch {
    pub position: BatchPosition,
    pub ciphertext: Bytes,
}

pub(super) struct BatchLog {
    directory: PathBuf,
    /// Closed after any failure, so that the next use recovers from what is on disk.
    connection: Option<Connection>,
}

impl BatchLog {
    pub fn new(data_directory: &Path) -> Self {
        Self { directory: data_directory.join(DIRECTORY_NAME), connection: None }
    }

    /// Commits `batches` with one fsync.
    pub fn append_batches(&mut self, batches: &[StoredBatch]) -> Result<(), CopyError> {
        self.run_transaction(|connection| insert_rows(connection, batches))
    }

    /// Deletes the batches up to `position`.
    pub fn trim_batches(&mut self, position: BatchPosition) -> Result<(), CopyError> {
        let statement = "DELETE FROM batches WHERE position <= ?";
        self.run_transaction(|connection| connection.execute(statement, [position.0.cast_signed()]).map(drop))
    }

    pub fn remove_replaced_logs(&self) -> Result<(), CopyError> {
        remove_directory(&self.directory.with_extension(REPLACED_EXTENSION))
    }

    pub fn load_batches(&mut self) -> Result<BTreeSet<StoredBatch>, CopyError> {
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
    fn salvage_rows(&mut self) -> (BTreeSet<StoredBatch>, bool) {
        let mut batches = BTreeSet::new();
        let is_damaged = self.try_transaction(&mut |connection| read_rows(connection, &mut batches)).is_err();
        self.connection = None;
        (batches, is_damaged)
    }

    fn try_transaction(&mut self, run: &mut dyn FnMut(&Connection) -> rusqlite::Result<()>) -> Result<(), CopyError> {
        let mut connection = self.connection.take().map_or_else(|| self.open_connection(), Ok)?;
        let transaction = connection.transaction()?;
        run(&transaction)?;
        transaction.commit()?;
        self.connection = Some(connection);
        Ok(())
    }

    fn open_connection(&self) -> Result<Connection, CopyError> {
        create_private_directory(&self.directory)?;
        let connection = Connection::open(self.directory.join(FILE_NAME))?;
        connection.execute_batch(SCHEMA)?;
        Ok(connection)
    }
}

pub(super) fn has_database(data_directory: &Path) -> bool {
    data_directory.join(DIRECTORY_NAME).join(FILE_NAME).exists()
}

/// Returns the readable batches of a stopped server, and whether its log is damaged.
pub(super) fn read_without_changes(data_directory: &Path) -> Result<(BTreeSet<StoredBatch>, bool), CopyError> {
    let directory = data_directory.join(DIRECTORY_NAME);
    let (mut batches, is_damaged) = read_log(&directory)?;
    let is_replaced_damaged = read_replaced_logs(&directory, &mut batches);
    Ok((batches, is_damaged || is_replaced_damaged))
}

/// Adds the readable rows of the replaced logs to `batches`, and returns whether any is damaged or unreadable.
fn read_replaced_logs(log_directory: &Path, batches: &mut BTreeSet<StoredBatch>) -> bool {
    let mut has_damage = false;
    for directory in list_directory(&log_directory.with_extension(REPLACED_EXTENSION)).unwrap_or_default() {
        let (replaced_batches, is_damaged) = read_log(&directory).unwrap_or((BTreeSet::new(), true));
        batches.extend(replaced_batches);
        has_damage |= is_damaged;
    }
    has_damage
}

fn remove_directory(directory: &Path) -> Result<(), CopyError> {
    Ok(ignore_not_found(std::fs::remove_dir_all(directory)).map_err(FileError::wrap("delete", directory))?)
}

fn read_log(directory: &Path) -> Result<(BTreeSet<StoredBatch>, bool), CopyError> {
    // SQLite writes to a database to recover its write-ahead log, so it gets a temporary copy.
    let scratch = tempfile::tempdir().map_err(FileError::wrap("create a directory in", &std::env::temp_dir()))?;
    for name in [FILE_NAME.to_owned(), format!("{FILE_NAME}-wal")] {
        let path = directory.join(&name);
        let result = std::fs::read(&path).and_then(|contents| std::fs::write(scratch.path().join(name), contents));
        ignore_not_found(result).map_err(FileError::wrap("copy", &path))?;
    }
    Ok(BatchLog { directory: scratch.path().to_owned(), connection: None }.salvage_rows())
}

fn insert_rows<'a>(
    connection: &Connection,
    batches: impl IntoIterator<Item = &'a StoredBatch>,
) -> rusqlite::Result<()> {
    let mut statement = connection.prepare_cached("INSERT INTO batches VALUES (?, ?)")?;
    let mut rows = batches.into_iter().map(|batch| (batch.position.0.cast_signed(), &batch.ciphertext[..]));
    rows.try_for_each(|row| statement.execute(row).map(drop))
}

fn read_rows(connection: &Connection, batches: &mut BTreeSet<StoredBatch>) -> rusqlite::Result<()> {
    let mut statement = connection.prepare("SELECT position, ciphertext FROM batches")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let position = BatchPosition(row.get::<_, i64>(0)?.cast_unsigned());
        batches.insert(StoredBatch { position, ciphertext: row.get::<_, Vec<u8>>(1)?.into() });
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

    fn create_batch(position: u64, contents: &'static str) -> StoredBatch {
        StoredBatch { position: BatchPosition(position), ciphertext: contents.into() }
    }

    fn load_batches(directory: &Path) -> Vec<Bytes> {
        BatchLog::new(directory).load_batches().unwrap().into_iter().map(|batch| batch.ciphertext).collect()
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
