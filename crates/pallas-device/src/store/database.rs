//! The SQL statements of a store: one table of keys and encoded values for each [`Table`].

use std::path::Path;

use pallas_device_core::storage::Table;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OptionalExtension, Result, ffi};

pub const PAGE_BYTES: u64 = 4096;

/// The size of a row's index entry and cell headers, without its key.
const ROW_OVERHEAD_BYTES: usize = 24;

/// `synchronous = NORMAL` leaves the fsync of a commit to the caller, who knows whether the commit needs one.
const SETTINGS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA page_size = 4096;
    PRAGMA auto_vacuum = INCREMENTAL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA checkpoint_fullfsync = ON;
    PRAGMA wal_autocheckpoint = 0;
    PRAGMA cache_size = 256;
    PRAGMA cell_size_check = ON;
    PRAGMA temp_store = MEMORY;";

pub fn get_table_name(table: Table) -> &'static str {
    match table {
        Table::Register => "register",
        Table::Tail => "tail",
        Table::Fragments => "fragments",
        Table::FragmentStamps => "fragment_stamps",
        Table::Outbox => "outbox",
        Table::ClientState => "client_state",
        Table::IdempotencyKeys => "idempotency_keys",
        Table::Receipts => "receipts",
        Table::Cache => "cache",
        Table::Subscribed => "subscribed",
    }
}

/// Returns the share of pages that a row takes among rows of its size. The index holds a second copy of its key.
pub fn measure_row(key: &[u8], value_length: usize) -> u64 {
    let row_bytes = (2 * key.len() + value_length + ROW_OVERHEAD_BYTES) as u64;
    row_bytes / PAGE_BYTES * PAGE_BYTES + PAGE_BYTES / (PAGE_BYTES / (row_bytes % PAGE_BYTES).max(1))
}

/// A rowid, a key and an encoded value.
type Row = (i64, Vec<u8>, Vec<u8>);

pub struct Database(Connection);

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        let connection = Connection::open(path)?;
        connection.set_prepared_statement_cache_capacity(8 * Table::ALL.len());
        connection.execute_batch(SETTINGS)?;
        let create_table =
            |table| format!("CREATE TABLE IF NOT EXISTS {} (key BLOB UNIQUE, value BLOB);", get_table_name(table));
        connection.execute_batch(&format!("BEGIN; {} COMMIT;", Table::ALL.map(create_table).concat()))?;
        Ok(Self(connection))
    }

    /// Opens a damaged file without creating tables in it. Closing it checkpoints its log.
    pub fn open_for_salvage(path: &Path) -> Result<Self> {
        let connection = Connection::open(path)?;
        connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA cell_size_check = ON;")?;
        Ok(Self(connection))
    }

    /// Keeps the write-ahead log when the database closes, so that its space is still there on a full disk.
    pub fn keep_log_file(&self) -> Result<()> {
        self.0.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true).map(drop)
    }

    /// Runs `sql` to its end, and discards its rows.
    pub fn execute(&self, sql: &str) -> Result<()> {
        self.0.prepare_cached(sql)?.query_map([], |_| Ok(()))?.collect()
    }

    pub fn query_integer(&self, sql: &str, column: usize) -> Result<i64> {
        self.0.prepare_cached(sql)?.query_row([], |row| row.get(column))
    }

    pub fn set_pragma(&self, name: &str, value: i64) -> Result<()> {
        self.0.pragma_update(None, name, value)
    }

    pub fn is_in_transaction(&self) -> bool {
        !self.0.is_autocommit()
    }

    pub fn read_value<T>(&self, table: Table, key: &[u8], decode: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        let mut statement =
            self.0.prepare_cached(&format!("SELECT value FROM {} WHERE key = ?", get_table_name(table)))?;
        statement.query_row([key], |row| Ok(decode(row.get_ref(0)?.as_blob()?))).optional()
    }

    /// Returns the first row at or after `rowid`, without using the index.
    pub fn read_row_from(&self, table: Table, rowid: i64) -> Result<Option<Row>> {
        let sql = format!("SELECT rowid, key, value FROM {} WHERE rowid >= ? LIMIT 1", get_table_name(table));
        self.0.prepare_cached(&sql)?.query_row([rowid], |row| row.try_into()).optional()
    }

    pub fn list_keys(&self, table: Table, start_key: &[u8], limit: usize) -> Result<Vec<Vec<u8>>> {
        let sql = format!("SELECT key FROM {} WHERE key >= ? ORDER BY key", get_table_name(table));
        let keys: Vec<Vec<u8>> = self
            .0
            .prepare_cached(&sql)?
            .query_map([start_key], |row| row.get(0))?
            .take(limit)
            .collect::<Result<_>>()?;
        // SQLite does not notice a damaged key in an index, although it then lists rows that it cannot find or delete.
        if let Some(first_key) = keys.first()
            && (**first_key < *start_key || !keys.is_sorted() || self.measure_stored_row(table, first_key)?.is_none())
        {
            return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT_INDEX), None));
        }
        Ok(keys)
    }

    pub fn write_value(&self, table: Table, key: &[u8], value: &[u8]) -> Result<()> {
        let sql =
            format!("INSERT INTO {} VALUES (?1, ?2) ON CONFLICT (key) DO UPDATE SET value = ?2", get_table_name(table));
        self.0.prepare_cached(&sql)?.execute([key, value]).map(drop)
    }

    pub fn delete_row(&self, table: Table, key: &[u8]) -> Result<()> {
        self.0.prepare_cached(&format!("DELETE FROM {} WHERE key = ?", get_table_name(table)))?.execute([key]).map(drop)
    }

    pub fn measure_stored_row(&self, table: Table, key: &[u8]) -> Result<Option<u64>> {
        let sql = format!("SELECT length(value) FROM {} WHERE key = ?", get_table_name(table));
        let length = self.0.prepare_cached(&sql)?.query_row([key], |row| row.get::<_, u32>(0)).optional()?;
        Ok(length.map(|length| measure_row(key, length as usize)))
    }

    /// Returns the sum of [`measure_row`] over `table`.
    pub fn measure_table(&self, table: Table) -> Result<u64> {
        let mut statement = self.0.prepare(&format!("SELECT key, length(value) FROM {}", get_table_name(table)))?;
        statement
            .query_map([], |row| Ok(measure_row(row.get_ref(0)?.as_blob()?, row.get::<_, u32>(1)? as usize)))?
            .sum()
    }
}
