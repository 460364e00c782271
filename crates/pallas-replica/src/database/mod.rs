//! The tables, and the two kinds of database that can hold them.

mod jsonb;
mod postgresql;
mod sqlite;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, bail, ensure};
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};
use pallas_wire::ids::Epoch;
use pallas_wire::query::Record;
use parking_lot::FairMutex;
use serde_json::value::RawValue;

use self::postgresql::PostgresDatabase;
use self::sqlite::SqliteDatabase;

const POSTGRES_CONNECTION_COUNT: usize = 4;

/// `{key}`, `{json}` and `{now}` stand for what differs between the databases.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS pallas_records (
        site {key} NOT NULL, collection {key} NOT NULL, id {key} NOT NULL, version BIGINT NOT NULL, value {json} NOT NULL,
        PRIMARY KEY (site, collection, id));
    CREATE TABLE IF NOT EXISTS pallas_changes (
        site {key} NOT NULL, position BIGINT NOT NULL, collection {key} NOT NULL, id {key} NOT NULL, op TEXT NOT NULL,
        outcome TEXT NOT NULL, write_id TEXT NOT NULL, device TEXT NOT NULL, time_ms BIGINT NOT NULL, value {json},
        PRIMARY KEY (site, position));
    CREATE TABLE IF NOT EXISTS pallas_cursors (
        site {key} PRIMARY KEY, lineage TEXT NOT NULL, error TEXT, report_time BIGINT, revision BIGINT NOT NULL,
        epoch BIGINT NOT NULL, position BIGINT NOT NULL, history_position BIGINT NOT NULL, saved_position BIGINT NOT NULL,
        erasure_position BIGINT NOT NULL, is_purge_due BIGINT NOT NULL);
    {create view} pallas_sites AS
        SELECT site, position, history_position, saved_position, {now} - report_time AS age_seconds, error
        FROM pallas_cursors;";
const SELECT_CURSOR: &str = "SELECT lineage, error, report_time, revision, epoch, position, history_position,
    saved_position, erasure_position, is_purge_due FROM pallas_cursors WHERE site = $1";
/// Changes no row unless the stored revision precedes the new one, or the site is new.
const UPDATE_CURSOR: &str =
    "UPDATE pallas_cursors SET lineage = $1, error = $2, report_time = $3, revision = $4, epoch = $5,
    position = $6, history_position = $7, saved_position = $8, erasure_position = $9, is_purge_due = $10
    WHERE site = $11 AND revision + 1 = $4";
const INSERT_CURSOR: &str =
    "INSERT INTO pallas_cursors VALUES ($1, '', NULL, NULL, 0, 0, 0, 0, 0, 0, 0) ON CONFLICT DO NOTHING";
const CLEAR_RECORDS: &str = "DELETE FROM pallas_records WHERE site = $1";
const TRUNCATE_CHANGES: &str = "DELETE FROM pallas_changes WHERE site = $1 AND position > $2";

#[derive(Clone, Debug)]
pub enum DatabaseUrl {
    Sqlite(PathBuf),
    Postgres(Box<postgres::Config>),
}

impl FromStr for DatabaseUrl {
    type Err = anyhow::Error;

    /// No error repeats `text`, which may have a password.
    fn from_str(text: &str) -> Result<Self> {
        match text.split_once("://") {
            Some(("sqlite", path)) if !matches!(path, "" | ":memory:") => Ok(Self::Sqlite(std::path::absolute(path)?)),
            Some(("postgres" | "postgresql", _)) => {
                let config: postgres::Config = text.parse().context("the database URL is invalid")?;
                ensure!(!config.get_hosts().is_empty(), "the database URL has no host");
                Ok(Self::Postgres(config.into()))
            }
            _ => bail!("expected a database URL of the form sqlite://PATH or postgres://USER@HOST/NAME"),
        }
    }
}

/// How far the tables have one site.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// Identifies the log that the positions refer to. Empty for a new site.
    pub lineage: String,
    pub error: Option<String>,
    /// The site's clock, in seconds since 1970, when it had saved nothing after `position`.
    pub report_time: Option<u64>,
    /// Counts the transactions. One that a crash or a second follower has made outdated fails on it.
    pub revision: u64,
    /// The epoch in which the lineage was first seen.
    pub epoch: Epoch,
    /// That of the records, or 0 while they are being loaded.
    pub position: WritePosition,
    pub history_position: WritePosition,
    pub saved_position: WritePosition,
    /// The last marker that the changes reflect.
    pub erasure_position: WritePosition,
    /// Whether the database's files may still have erased values.
    pub is_purge_due: bool,
}

/// The columns of a [`Cursor`] that are never null, in its order.
type CursorNumbers = [i64; 7];

impl Cursor {
    fn from_columns(lineage: String, error: Option<String>, report_time: Option<i64>, numbers: CursorNumbers) -> Self {
        let [revision, epoch, position, history, saved, erasure, is_purge_due] = numbers.map(i64::cast_unsigned);
        let [position, history_position, saved_position, erasure_position] =
            [position, history, saved, erasure].map(WritePosition);
        let (report_time, epoch, is_purge_due) = (report_time.map(i64::cast_unsigned), epoch.into(), is_purge_due != 0);
        Self {
            lineage,
            error,
            report_time,
            revision,
            epoch,
            position,
            history_position,
            saved_position,
            erasure_position,
            is_purge_due,
        }
    }

    fn list_numbers(&self) -> CursorNumbers {
        let positions = [self.position, self.history_position, self.saved_position, self.erasure_position];
        let [position, history, saved, erasure] = positions.map(|position| position.0);
        [self.revision, self.epoch.into(), position, history, saved, erasure, self.is_purge_due.into()]
            .map(u64::cast_signed)
    }
}

/// The edits of one site's rows, in the order in which they apply.
#[derive(Default)]
pub struct Transaction {
    pub clears_records: bool,
    /// The position after which all changes are deleted.
    pub truncation: Option<WritePosition>,
    /// The changes that become deletions without a value.
    pub erased_positions: Vec<WritePosition>,
    /// The records to delete, some of which `records` has again.
    pub replaced_keys: BTreeSet<RecordKey>,
    /// Each with its collection.
    pub records: Vec<(String, Record)>,
    pub changes: Vec<LogEntry>,
}

pub type CursorSource<'a> = &'a mut dyn FnMut() -> Result<Cursor>;

pub trait Database: Send {
    /// Adds the site if it is new.
    fn read_cursor(&mut self, site: &str) -> Result<Cursor>;

    /// Applies `transaction` and stores the result of `create_cursor`, or does neither. That call follows the edits, and may wait.
    fn commit(&mut self, site: &str, transaction: &Transaction, create_cursor: CursorSource<'_>) -> Result<()>;

    /// Removes the old versions of rows from the files. Returns false if a reader still needs them.
    fn purge_deleted_rows(&mut self) -> Result<bool>;
}

pub struct ConnectionPool {
    url: DatabaseUrl,
    connections: Vec<FairMutex<Option<Box<dyn Database>>>>,
    next_index: AtomicUsize,
}

impl ConnectionPool {
    /// Creates the tables that the database lacks.
    pub fn open(url: DatabaseUrl) -> Result<Self> {
        let count = if matches!(url, DatabaseUrl::Sqlite(_)) { 1 } else { POSTGRES_CONNECTION_COUNT };
        let pool = Self { url, connections: (0..count).map(|_| FairMutex::default()).collect(), next_index: 0.into() };
        *pool.connections[0].lock() = Some(pool.connect(true)?);
        Ok(pool)
    }

    fn connect(&self, creates_tables: bool) -> Result<Box<dyn Database>> {
        Ok(match &self.url {
            DatabaseUrl::Sqlite(path) => Box::new(
                SqliteDatabase::open(path).with_context(|| format!("cannot open database {}", path.display()))?,
            ),
            DatabaseUrl::Postgres(config) => Box::new(
                PostgresDatabase::connect(config, creates_tables).context("cannot open the PostgreSQL database")?,
            ),
        })
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    /// A connection on which `work` fails is replaced.
    pub fn run<T>(&self, work: impl FnOnce(&mut dyn Database) -> Result<T>) -> Result<T> {
        let wait_for_connection =
            || self.connections[self.next_index.fetch_add(1, Ordering::Relaxed) % self.connections.len()].lock();
        let mut slot = self.connections.iter().find_map(FairMutex::try_lock).unwrap_or_else(wait_for_connection);
        let mut connection = slot.take().map_or_else(|| self.connect(false), Ok)?;
        let output = work(&mut *connection).context("the database failed")?;
        *slot = Some(connection);
        Ok(output)
    }
}

fn require_updated_cursor(row_count: u64) -> Result<()> {
    ensure!(row_count == 1, "another follower has changed the site's rows");
    Ok(())
}

/// Returns the value of a change as JSON. That of a write without effect may be any bytes, which become a JSON string.
fn format_value(entry: &LogEntry) -> Option<Cow<'_, str>> {
    let text = String::from_utf8_lossy(&entry.value);
    let is_json = entry.outcome.is_effective() || serde_json::from_str::<&RawValue>(&text).is_ok();
    (!text.is_empty()).then(|| if is_json { text } else { serde_json::Value::from(text).to_string().into() })
}

/// Returns the columns `op` and `outcome`, which have the names of an export.
fn format_effect(entry: &LogEntry) -> (&'static str, &'static str) {
    let operation = match entry.operation {
        Operation::Put => "put",
        Operation::Patch => "patch",
        Operation::Increment => "increment",
        Operation::Delete => "delete",
    };
    let outcome = match entry.outcome {
        Outcome::Applied => "applied",
        Outcome::Overwrote => "overwrote",
        Outcome::Conflict => "conflict",
        Outcome::Lost => "lost",
        Outcome::Refused => "refused",
        Outcome::Erased => "erased",
    };
    (operation, outcome)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_on_an_outdated_cursor_changes_nothing() {
        let directory = tempfile::tempdir().unwrap();
        let pool = ConnectionPool::open(DatabaseUrl::Sqlite(directory.path().join("fleet.db"))).unwrap();
        let insert_record = |id: &str| {
            let records =
                vec![("stock".into(), Record { id: id.into(), value: "{}".into(), version: WritePosition(1) })];
            let cursor = Cursor { revision: 1, lineage: id.into(), report_time: Some(7), ..Cursor::default() };
            let transaction = Transaction { records, ..Transaction::default() };
            pool.run(|database| database.commit("north", &transaction, &mut || Ok(cursor.clone()))).map(|()| cursor)
        };
        pool.run(|database| database.read_cursor("north")).unwrap();

        let expected = insert_record("first").unwrap();

        assert!(insert_record("second").is_err());
        assert_eq!(pool.run(|database| database.read_cursor("north")).unwrap(), expected);
        let connection = rusqlite::Connection::open(directory.path().join("fleet.db")).unwrap();
        let ids: String =
            connection.query_row("SELECT group_concat(id) FROM pallas_records", [], |row| row.get(0)).unwrap();
        assert_eq!(ids, "first");
    }
}
