//! The tables in a SQLite file.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params, params_from_iter};

use super::{
    CLEAR_RECORDS, Cursor, CursorNumbers, CursorSource, Database, INSERT_CURSOR, SCHEMA, SELECT_CURSOR,
    TRUNCATE_CHANGES, Transaction, UPDATE_CURSOR, format_effect, format_value, require_updated_cursor,
};

/// A power loss may undo the last transactions, together with their cursors. Deleted values are overwritten.
const SETTINGS: &str = "PRAGMA page_size = 16384; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
    PRAGMA secure_delete = ON; PRAGMA cache_size = -131072; PRAGMA wal_autocheckpoint = 4096;";
const BUSY_TIMEOUT: Duration = Duration::from_secs(10);

pub struct SqliteDatabase(Connection);

impl SqliteDatabase {
    pub fn open(path: &Path) -> Result<Self> {
        // The records are not encrypted here. Closing a file would release this process's locks on an existing one.
        let _ = File::options().write(true).create_new(true).mode(0o600).open(path);
        let connection = Connection::open(path)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.execute_batch(SETTINGS)?;
        let schema = SCHEMA
            .replace("{key}", "TEXT")
            .replace("{json}", "TEXT")
            .replace("{create view}", "CREATE VIEW IF NOT EXISTS");
        connection.execute_batch(&schema.replace("{now}", "strftime('%s', 'now')"))?;
        Ok(Self(connection))
    }
}

impl Database for SqliteDatabase {
    fn read_cursor(&mut self, site: &str) -> Result<Cursor> {
        let cursor = self.0.prepare_cached(SELECT_CURSOR)?.query_row([site], |row| {
            let mut numbers = CursorNumbers::default();
            numbers
                .iter_mut()
                .zip(3..)
                .try_for_each(|(number, index)| row.get(index).map(|stored| *number = stored))?;
            Ok(Cursor::from_columns(row.get(0)?, row.get(1)?, row.get(2)?, numbers))
        });
        cursor.optional()?.map_or_else(|| Ok(self.0.execute(INSERT_CURSOR, [site]).map(|_| Cursor::default())?), Ok)
    }

    fn commit(&mut self, site: &str, edits: &Transaction, create_cursor: CursorSource<'_>) -> Result<()> {
        let transaction = self.0.transaction_with_behavior(TransactionBehavior::Immediate)?;
        if edits.clears_records {
            transaction.execute(CLEAR_RECORDS, [site])?;
        }
        if let Some(position) = edits.truncation {
            transaction.execute(TRUNCATE_CHANGES, params![site, position.0.cast_signed()])?;
        }
        write_rows(&transaction, site, edits)?;
        let cursor = create_cursor()?;
        let optional: [Value; 3] = [
            cursor.lineage.clone().into(),
            cursor.error.clone().into(),
            cursor.report_time.map(u64::cast_signed).into(),
        ];
        let columns =
            optional.into_iter().chain(cursor.list_numbers().map(Value::from)).chain([site.to_owned().into()]);
        require_updated_cursor(transaction.prepare_cached(UPDATE_CURSOR)?.execute(params_from_iter(columns))? as u64)?;
        Ok(transaction.commit()?)
    }

    fn purge_deleted_rows(&mut self) -> Result<bool> {
        // Every site would wait for a long report.
        self.0.busy_timeout(Duration::ZERO)?;
        let is_busy: bool = self.0.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
        self.0.busy_timeout(BUSY_TIMEOUT)?;
        Ok(!is_busy)
    }
}

fn write_rows(connection: &Connection, site: &str, edits: &Transaction) -> rusqlite::Result<()> {
    let mut statement = connection
        .prepare_cached("UPDATE pallas_changes SET op = 'delete', value = NULL WHERE site = ? AND position = ?")?;
    for position in &edits.erased_positions {
        statement.execute(params![site, position.0.cast_signed()])?;
    }
    statement = connection.prepare_cached("DELETE FROM pallas_records WHERE site = ? AND collection = ? AND id = ?")?;
    for key in &edits.replaced_keys {
        statement.execute([site, &key.collection, &key.id])?;
    }
    statement = connection.prepare_cached("INSERT INTO pallas_records VALUES (?, ?, ?, ?, ?)")?;
    for (collection, record) in &edits.records {
        let value = String::from_utf8_lossy(&record.value);
        statement.execute(params![site, collection, record.id, record.version.0.cast_signed(), value])?;
    }
    statement = connection.prepare_cached("INSERT INTO pallas_changes VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")?;
    for entry in &edits.changes {
        let ((operation, outcome), key, position) = (format_effect(entry), &entry.key, entry.position.0.cast_signed());
        let (write_id, device, value) = (entry.write_id.to_string(), &*entry.device, format_value(entry));
        statement.execute(params![
            site,
            position,
            key.collection,
            key.id,
            operation,
            outcome,
            write_id,
            device,
            entry.time_ms,
            value
        ])?;
    }
    Ok(())
}
