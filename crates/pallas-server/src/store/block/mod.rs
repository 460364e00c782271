//! The local form of one stripe: its entries in small pages, and the tables that find them.

mod writer;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use fastbloom::BloomFilter;
use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_wire::record::CHUNK_COLLECTION;
use pallas_wire::write::Receipt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) use self::writer::BlockWriter;
use super::PositionRange;
use super::error::Result;
use super::files::{FileName, FileSet};
use super::page::PageLocation;
use super::page_file::{Caching, PageFile};
use super::rows::{Rows, take_rows_while};
use super::table::{Row, Table};

/// An attachment chunk of this size gains nothing from its neighbours in a block. Large JSON values do, from their other
/// versions.
const STANDALONE_CHUNK_BYTES: usize = 128 << 10;

/// The order of entries in a segment.
pub(super) type EntryKey = (RecordKey, WritePosition);

pub(super) fn is_entry_before(left: &LogEntry, right: &LogEntry) -> bool {
    (&left.key, left.position) < (&right.key, right.position)
}

/// Returns whether `entry` gets a stripe of its own, which merges take over unchanged.
pub(super) fn is_standalone_entry(entry: &LogEntry) -> bool {
    entry.value.len() >= STANDALONE_CHUNK_BYTES && entry.key.collection == CHUNK_COLLECTION
}

/// Returns whether the record's state after `entry` is independent of all earlier entries.
pub(super) fn replaces_record(entry: &LogEntry) -> bool {
    entry.outcome.is_effective() && matches!(entry.operation, Operation::Put | Operation::Delete)
}

impl Row for LogEntry {
    type Key = EntryKey;

    fn get_key(&self) -> EntryKey {
        (self.key.clone(), self.position)
    }

    fn compare_key(&self, (key, position): &EntryKey) -> Ordering {
        (&self.key, &self.position).cmp(&(key, position))
    }
}

/// One row per entry, so an atomic batch has several.
impl Row for Receipt {
    type Key = (WriteId, WritePosition);

    fn get_key(&self) -> Self::Key {
        (self.write_id, self.position)
    }
}

/// Locates the entry at `position` within a block.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct EntryPointer {
    pub position: WritePosition,
    page_index: u32,
}

impl Row for EntryPointer {
    type Key = WritePosition;

    fn get_key(&self) -> WritePosition {
        self.position
    }
}

/// Which entries a scan in commit order yields.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Feed {
    All,
    Conflicts,
}

impl Feed {
    pub fn includes_entry(self, entry: &LogEntry) -> bool {
        self == Self::All || entry.outcome != Outcome::Applied
    }
}

/// The root page of a block file. It is all that stays in memory.
#[derive(Serialize, Deserialize)]
pub(super) struct BlockSummary {
    pub first_key: EntryKey,
    pub last_key: EntryKey,
    pub positions: PositionRange,
    pub entry_count: u64,
    pub raw_bytes: u64,
    /// 0 for a staged block, which has no stripe.
    pub stripe_size: u64,
    pub is_standalone: bool,
    entries: Table<LogEntry>,
    all_pointers: Table<EntryPointer>,
    conflict_pointers: Table<EntryPointer>,
    receipts: Table<Receipt>,
    key_filter: PageLocation,
    last_sequences: PageLocation,
    long_replay_keys: PageLocation,
}

pub(super) struct Block {
    pub file: Arc<PageFile>,
    pub summary: BlockSummary,
}

impl Block {
    pub fn open(files: &FileSet, name: FileName) -> Result<Self> {
        let file = files.get_handle(name);
        Ok(Self { summary: file.read_root()?, file })
    }

    /// Writes the file of `entries`, which must be sorted by key and position.
    pub fn create(files: &FileSet, name: FileName, entries: &[LogEntry], stripe_size: usize) -> Result<Self> {
        let mut writer = BlockWriter::new(files, name);
        entries.iter().for_each(|entry| writer.push_entry(entry));
        writer.finish(stripe_size)
    }

    /// Returns the raw size of the entries at `positions`, assuming that entries are spread evenly over the block's.
    pub fn estimate_raw_bytes(&self, positions: &PositionRange) -> u64 {
        let (first, last) = self.summary.positions.clone().into_inner();
        let overlap = (last.min(*positions.end()).0 + 1).saturating_sub(first.max(*positions.start()).0);
        (self.summary.raw_bytes as f64 * overlap as f64 / (last.0 + 1 - first.0) as f64) as u64
    }

    pub fn may_contain_key(&self, key: &RecordKey) -> Result<bool> {
        let filter = self.file.load_page::<BloomFilter>(self.summary.key_filter, Caching::Metadata)?;
        Ok(filter.contains_hash(hash_key(key)))
    }

    pub fn scan_forward(&self, start: EntryKey) -> Rows<'_, LogEntry> {
        self.summary.entries.scan_forward(&*self.file, start)
    }

    pub fn scan_backward(&self, end: EntryKey) -> Rows<'_, LogEntry> {
        self.summary.entries.scan_backward(&*self.file, end)
    }

    pub fn scan_all(&self) -> Rows<'_, LogEntry> {
        self.summary.entries.scan_all(&self.file)
    }

    /// Yields the pointers of `feed` from position `start` on, in commit order.
    pub fn scan_pointers(&self, feed: Feed, start: WritePosition) -> Rows<'_, EntryPointer> {
        match feed {
            Feed::All => self.summary.all_pointers.scan_forward(&*self.file, start),
            Feed::Conflicts => self.summary.conflict_pointers.scan_forward(&*self.file, start),
        }
    }

    pub fn read_entry(&self, pointer: EntryPointer) -> Result<LogEntry> {
        let page = self.summary.entries.load_page(&self.file, pointer.page_index as usize)?;
        page.iter().find(|entry| entry.position == pointer.position).cloned().ok_or_else(|| self.file.report_damage())
    }

    /// Yields the position and outcome of each entry of the write `write_id`.
    pub fn scan_receipts(&self, write_id: WriteId) -> Rows<'_, Receipt> {
        let receipts = self.summary.receipts.scan_forward(&*self.file, (write_id, WritePosition(0)));
        take_rows_while(receipts, move |receipt| receipt.write_id == write_id)
    }

    pub fn read_last_sequences(&self) -> Result<BTreeMap<ProducerId, u64>> {
        self.file.read_page(self.summary.last_sequences)
    }

    /// Returns the keys whose state takes a long replay of this block's entries.
    pub fn read_long_replay_keys(&self) -> Result<Vec<RecordKey>> {
        self.file.read_page(self.summary.long_replay_keys)
    }
}

pub(super) fn create_entry_receipt(entry: &LogEntry) -> Receipt {
    Receipt { write_id: entry.write_id, position: entry.position, outcome: entry.outcome }
}

/// `std::hash::Hash` may change between compiler versions, so a stored filter cannot use it.
fn hash_key(key: &RecordKey) -> u64 {
    xxh3_64_with_seed(key.id.as_bytes(), xxh3_64(key.collection.as_bytes()))
}
