//! The server's durable copy of the unsealed batches (rule T1).

use std::path::PathBuf;
use std::sync::mpsc;

use anyhow::Result;
use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_net::files::create_private_directory;
use pallas_server_core::Event;
use pallas_wire::ids::BatchPosition;
use rusqlite::{Connection, ErrorCode};

use super::{CompletionSender, run_timed_step};

/// With `synchronous = FULL`, SQLite fsyncs the write-ahead log at each commit. On macOS, only `fullfsync` makes an
/// fsync flush the drive's cache.
const SCHEMA: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    CREATE TABLE IF NOT EXISTS batches (position INTEGER NOT NULL, ciphertext BLOB NOT NULL);";

pub(super) enum BatchLogCommand {
    Append {
        position: BatchPosition,
        hash: Hash,
        ciphertext: Bytes,
    },
    /// Deletes the batches up to this position.
    Trim(BatchPosition),
    Load,
}

/// A thread that commits all queued commands with one fsync. The state machine bounds the batches in flight.
pub(super) struct BatchLog(mpsc::Sender<BatchLogCommand>);

impl BatchLog {
    pub fn start(directory: PathBuf, completions: CompletionSender) -> std::io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let mut database = Database { directory, connection: None };
        std::thread::Builder::new().name("batch-log".into()).spawn(move || {
            while let Ok(first_command) = receiver.recv() {
                let commands: Vec<_> = std::iter::once(first_command).chain(receiver.try_iter()).collect();
                match run_timed_step("batch log", || database.run_commands(&commands)) {
                    Ok(events) => events.into_iter().for_each(|event| completions.send(event)),
                    Err(error) => completions.send(Event::DiskFailed(format!("the batch log failed: {error:#}"))),
                }
            }
        })?;
        Ok(Self(sender))
    }

    pub fn submit(&self, command: BatchLogCommand) {
        self.0.send(command).expect("the batch log's thread runs until its sender is dropped");
    }
}

struct Database {
    directory: PathBuf,
    /// Closed after any failure, so that the next use recovers from what is on disk.
    connection: Option<Connection>,
}

impl Database {
    /// Replaces a corrupt database with an empty one, because the ensemble holds every saved batch too.
    fn run_commands(&mut self, commands: &[BatchLogCommand]) -> Result<Vec<Event>> {
        match self.commit_commands(commands) {
            Err(error) if is_corruption(&error) => {
                tracing::warn!(%error, "discarding the damaged batch log");
                std::fs::remove_dir_all(&self.directory)?;
                self.commit_commands(commands)
            }
            result => result,
        }
    }

    fn commit_commands(&mut self, commands: &[BatchLogCommand]) -> Result<Vec<Event>> {
        let mut connection = self.connection.take().map_or_else(|| self.open_connection(), Ok)?;
        let transaction = connection.transaction()?;
        let events = commands.iter().filter_map(|command| execute_command(&transaction, command).transpose());
        let events = events.collect::<Result<_>>()?;
        transaction.commit()?;
        self.connection = Some(connection);
        Ok(events)
    }

    fn open_connection(&self) -> Result<Connection> {
        create_private_directory(&self.directory)?;
        let connection = Connection::open(self.directory.join("log.sqlite"))?;
        connection.execute_batch(SCHEMA)?;
        Ok(connection)
    }
}

fn execute_command(connection: &Connection, command: &BatchLogCommand) -> Result<Option<Event>> {
    match command {
        BatchLogCommand::Append { position, hash, ciphertext } => {
            let row = (i64::try_from(position.0)?, &ciphertext[..]);
            connection.prepare_cached("INSERT INTO batches VALUES (?, ?)")?.execute(row)?;
            Ok(Some(Event::BatchDurable(*hash)))
        }
        BatchLogCommand::Trim(position) => {
            connection.execute("DELETE FROM batches WHERE position <= ?", [i64::try_from(position.0)?])?;
            Ok(None)
        }
        BatchLogCommand::Load => {
            let mut statement = connection.prepare("SELECT ciphertext FROM batches")?;
            let batches = statement.query_map([], |row| row.get::<_, Vec<u8>>(0).map(Bytes::from))?;
            Ok(Some(Event::BatchesLoaded(batches.collect::<Result<_, _>>()?)))
        }
    }
}

/// A damaged schema makes the fixed statements fail with SQLite's generic error code, and a damaged row header changes
/// the type of a column.
fn is_corruption(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(rusqlite::Error::SqliteFailure(failure, _)) => {
            matches!(failure.code, ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown)
        }
        Some(rusqlite::Error::SqlInputError { .. } | rusqlite::Error::InvalidColumnType(..)) => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    fn create_append(position: u64, contents: &'static str) -> BatchLogCommand {
        let hash = Hash::compute(contents.as_bytes());
        BatchLogCommand::Append { position: BatchPosition(position), hash, ciphertext: contents.into() }
    }

    fn reopen_and_run(directory: &Path, commands: &[BatchLogCommand]) -> Vec<Event> {
        Database { directory: directory.to_owned(), connection: None }.run_commands(commands).unwrap()
    }

    fn load_batches(directory: &Path) -> Vec<Bytes> {
        match &reopen_and_run(directory, &[BatchLogCommand::Load])[..] {
            [Event::BatchesLoaded(batches)] => batches.clone(),
            events => panic!("expected BatchesLoaded, got {events:?}"),
        }
    }

    #[test]
    fn keeps_untrimmed_batches_with_repeated_positions() {
        let directory = tempfile::tempdir().unwrap();
        let trim = BatchLogCommand::Trim(BatchPosition(1));
        let commands = [create_append(1, "a"), create_append(2, "b"), create_append(2, "c"), trim];
        assert_eq!(reopen_and_run(directory.path(), &commands).len(), 3);
        assert_eq!(load_batches(directory.path()), ["b", "c"]);
    }

    #[test]
    fn replaces_a_corrupt_database() {
        let directory = tempfile::tempdir().unwrap();
        reopen_and_run(directory.path(), &[create_append(1, "a")]);
        std::fs::write(directory.path().join("log.sqlite"), [0xff; 8192]).unwrap();
        reopen_and_run(directory.path(), &[create_append(2, "b")]);
        assert_eq!(load_batches(directory.path()), ["b"]);
    }
}
