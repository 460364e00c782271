//! Replaces a structurally damaged database with a copy of its intact rows.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use pallas_device_core::storage::Table;
use pallas_net::files::remove_file_if_present;

use super::database::{Database, PAGE_BYTES};
use super::files::Failure;
use super::row_codec::RowCodec;
use super::{DATABASE_FILE, LOG_FILE, LOG_FRAME_BYTES};

const LOG_HEADER_BYTES: usize = 32;
const COPY_FILE: &str = "salvage.sqlite";
const COPY_LOG_FILE: &str = "salvage.sqlite-wal";

/// The scan of a table ends after this many consecutive failures, which skip about 30,000 rowids.
const MAX_CONSECUTIVE_FAILURES: i64 = 2000;

/// The first byte of a page that holds rows of a table.
const LEAF_PAGE_TYPE: u8 = 13;

/// The page count in SQLite's file header. Zero makes SQLite use the size of the file.
const HEADER_PAGE_COUNT_RANGE: std::ops::Range<usize> = 28..32;
/// The field of that header which holds the store's commit number.
const HEADER_USER_VERSION_RANGE: std::ops::Range<usize> = 60..64;
/// The fields that follow it, which are equal in every store: incremental vacuum is on, and the application id is 0.
const HEADER_CONSTANT_FIELDS: [u8; 8] = [0, 0, 0, 1, 0, 0, 0, 0];

/// Irreplaceable tables first. The cache is left out, because a subscription must not lose single rows.
const SALVAGED_TABLES: [Table; 8] = [
    Table::Outbox,
    Table::ClientState,
    Table::Register,
    Table::IdempotencyKeys,
    Table::Receipts,
    Table::Tail,
    Table::FragmentStamps,
    Table::Fragments,
];

/// Returns whether the log proves that a commit after `commit_number` was synced, even if a power loss has reverted the
/// commit marker. The next commit alone may be a torn append, but any later one was written after its fsync.
pub fn has_later_synced_commit(directory: &Path, commit_number: i32) -> io::Result<bool> {
    let log = File::open(directory.join(LOG_FILE))?;
    let (mut frame, mut offset) = ([0; LOG_FRAME_BYTES as usize], LOG_HEADER_BYTES as u64);
    let log_bytes = log.metadata()?.len();
    while offset + LOG_FRAME_BYTES <= log_bytes {
        log.read_exact_at(&mut frame, offset)?;
        offset += LOG_FRAME_BYTES;
        let page = &frame[frame.len() - PAGE_BYTES as usize..];
        // A torn frame can combine page number 1 with the contents of another page.
        let is_header_page = frame.starts_with(&1_u32.to_be_bytes())
            && page[HEADER_USER_VERSION_RANGE.end..].starts_with(&HEADER_CONSTANT_FIELDS);
        let frame_commit_number = i32::from_be_bytes(page[HEADER_USER_VERSION_RANGE].as_chunks().0[0]);
        if is_header_page && frame_commit_number.wrapping_sub(commit_number) > 1 {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Copies the committed frames of the write-ahead log into the database, which must be salvaged next.
///
/// SQLite drops every frame after a damaged one, although the rows in them have checksums of their own. The database
/// keeps `commit_number`, so that it still counts as one that has lost commits.
pub fn replay_damaged_log(directory: &Path, commit_number: i32) -> io::Result<()> {
    let log = fs::read(directory.join(LOG_FILE))?;
    let Some((header, frames)) = log.split_at_checked(LOG_HEADER_BYTES) else { return Ok(()) };
    let read_field = |header: &[u8], index: usize| u32::from_be_bytes(header.as_chunks().0[index]);
    // A frame starts with its page number, a page count if it ends a commit, and the two salts of the log's header.
    // Frames from before the last checkpoint have other salts.
    let is_current = |frame: &&[u8]| (0..2).any(|salt| read_field(frame, 2 + salt) == read_field(header, 4 + salt));
    let frames = Vec::from_iter(frames.chunks_exact(LOG_FRAME_BYTES as usize));
    let first_salts = frames.first().map(|frame| [read_field(frame, 2), read_field(frame, 3)]).unwrap_or_default();
    // The first salt only counts up, so a bit flip in the header could match an older frame's.
    let is_like_first = |frame: &&[u8]| (0..2).any(|salt| read_field(frame, 2 + salt) == first_salts[salt]);
    let frames = Vec::from_iter(
        frames
            .into_iter()
            .filter(|frame| frame[8..16] == header[16..24] || (is_current(frame) && is_like_first(frame))),
    );
    let committed_count = frames.iter().rposition(|frame| read_field(frame, 1) != 0).map_or(0, |index| index + 1);
    let database = File::options().write(true).open(directory.join(DATABASE_FILE))?;
    let max_page_count = database.metadata()?.len() / PAGE_BYTES + 2 * frames.len() as u64;
    for frame in &frames[..committed_count] {
        let (page_number, mut page) =
            (u64::from(read_field(frame, 0)), frame[frame.len() - PAGE_BYTES as usize..].to_vec());
        if page_number == 1 {
            page[HEADER_USER_VERSION_RANGE].copy_from_slice(&commit_number.to_be_bytes());
        }
        if (1..=max_page_count).contains(&page_number) {
            database.write_all_at(&page, (page_number - 1) * PAGE_BYTES)?;
        }
    }
    database.sync_all()?;
    fs::remove_file(directory.join(LOG_FILE))
}

/// An interrupted salvage leaves the damaged database in place, so the next one starts again.
pub fn salvage_database(directory: &Path, codec: &RowCodec) -> Result<(), Failure> {
    let (damaged_path, copy_path) = (directory.join(DATABASE_FILE), directory.join(COPY_FILE));
    remove_file_if_present(&copy_path)?;
    remove_file_if_present(&directory.join(COPY_LOG_FILE))?;
    drop(Database::open(&copy_path)?);
    copy_schema_page(&copy_path, &damaged_path)?;

    let (damaged, copy) = (Database::open_for_salvage(&damaged_path)?, Database::open(&copy_path)?);
    copy.set_pragma("user_version", damaged.query_integer("PRAGMA user_version", 0).unwrap_or(0))?;
    for table in SALVAGED_TABLES {
        let copy_row = |key: &[u8], value: &[u8]| match codec.decode_value(table, key, value) {
            Some(_) => copy.write_value(table, key, value),
            None => Ok(()),
        };
        copy.execute("BEGIN")?;
        // A row that its index has lost may have been replaced since, and an outdated promise must never return.
        if !matches!(table, Table::Register | Table::ClientState) {
            scan_table(&damaged, table, copy_row)?;
        }
        scan_index(&damaged, table, copy_row)?;
        copy.execute("COMMIT")?;
        copy.execute("PRAGMA wal_checkpoint(TRUNCATE)")?;
    }
    drop(damaged);
    copy_unlinked_outbox_rows(&damaged_path, &copy, codec)?;
    copy.execute("PRAGMA wal_checkpoint(TRUNCATE)")?;
    drop(copy);
    remove_file_if_present(&directory.join(LOG_FILE))?;
    fs::rename(copy_path, damaged_path)?;
    Ok(File::open(directory)?.sync_all()?)
}

/// Recovers the outbox rows below a damaged interior page. Each leaf page of the file in turn replaces the root page
/// of the cache, which is discarded anyway, so that SQLite reads it. A row's checksum tells whether it is the outbox's.
fn copy_unlinked_outbox_rows(damaged_path: &Path, copy: &Database, codec: &RowCodec) -> Result<(), Failure> {
    let root_page = copy.query_integer("SELECT rootpage FROM sqlite_schema WHERE name = 'cache'", 0)? as u64;
    let (file, mut page) = (File::options().read(true).write(true).open(damaged_path)?, [0; PAGE_BYTES as usize]);
    let copy_missing_row = |key: &[u8], value: &[u8]| {
        if copy.measure_stored_row(Table::Outbox, key)?.is_none()
            && codec.decode_value(Table::Outbox, key, value).is_some()
        {
            copy.write_value(Table::Outbox, key, value)?;
        }
        Ok(())
    };
    copy.execute("BEGIN")?;
    for page_index in 0..file.metadata()?.len() / PAGE_BYTES {
        if file.read_exact_at(&mut page, page_index * PAGE_BYTES).is_ok() && page[0] == LEAF_PAGE_TYPE {
            file.write_all_at(&page, (root_page - 1) * PAGE_BYTES)?;
            scan_table(&Database::open_for_salvage(damaged_path)?, Table::Cache, copy_missing_row)?;
        }
    }
    Ok(copy.execute("COMMIT")?)
}

/// Every store has the same schema, so the first page of a new database can replace a damaged one.
fn copy_schema_page(source: &Path, destination: &Path) -> io::Result<()> {
    let mut page = [0; PAGE_BYTES as usize];
    File::open(source)?.read_exact_at(&mut page, 0)?;
    page[HEADER_PAGE_COUNT_RANGE].fill(0);
    let file = File::options().read(true).write(true).open(destination)?;
    // SQLite rejects a schema whose root pages lie beyond the end of the file.
    file.set_len(file.metadata()?.len().max(fs::metadata(source)?.len()))?;
    file.read_exact_at(&mut page[HEADER_USER_VERSION_RANGE], HEADER_USER_VERSION_RANGE.start as u64)?;
    file.write_all_at(&page, 0)
}

fn scan_table(
    damaged: &Database,
    table: Table,
    copy_row: impl Fn(&[u8], &[u8]) -> rusqlite::Result<()>,
) -> rusqlite::Result<()> {
    let (mut rowid, mut failure_count) = (0, 0);
    while failure_count < MAX_CONSECUTIVE_FAILURES && rowid < i64::MAX {
        rowid = rowid.saturating_add(1 + failure_count / 64);
        match damaged.read_row_from(table, rowid) {
            Ok(None) => break,
            Ok(Some((found_rowid, key, value))) => {
                copy_row(&key, &value)?;
                failure_count = if found_rowid < rowid { failure_count + 1 } else { 0 };
                rowid = rowid.max(found_rowid);
            }
            Err(_) => failure_count += 1,
        }
    }
    Ok(())
}

fn scan_index(
    damaged: &Database,
    table: Table,
    copy_row: impl Fn(&[u8], &[u8]) -> rusqlite::Result<()>,
) -> rusqlite::Result<()> {
    let mut start_key = Vec::new();
    while let Some(key) = damaged.list_keys(table, &start_key, 1).unwrap_or_default().pop() {
        if let Ok(Some(result)) = damaged.read_value(table, &key, |value| copy_row(&key, value)) {
            result?;
        }
        start_key = [&key[..], &[0]].concat();
    }
    Ok(())
}
