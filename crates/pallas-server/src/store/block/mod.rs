//! The local form of one block: its entries in pages, and the tables that find them.
//!
//! The pages of a *compact* block are the sections of its stripe, which a read decodes in about a millisecond. Those of a
//! *decoded* block are serialized entries, which are larger on disk and faster to read.

mod sections;
mod writer;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use fastbloom::BloomFilter;
use pallas_codec::block::Dictionary;
use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::write::Receipt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) use self::sections::get_decoded_bytes;
pub(super) use self::writer::BlockWriter;
use super::PositionRange;
use super::error::Result;
use super::file_name::{FileKind, FileName};
use super::files::FileSet;
use super::page::PageLocation;
use super::page_file::{Caching, PageFile};
use super::rows::{Rows, take_rows_while};
use super::stripe::{BlockMetadata, Snapshot, ValueReference};
use super::table::{Row, Table};

/// A decoded block takes about this fraction of its raw size on disk.
pub(super) const DECODED_SIZE_DIVISOR: u64 = 4;

/// The order of entries in a segment.
pub(super) type EntryKey = (RecordKey, WritePosition);

pub(super) fn is_entry_before(left: &LogEntry, right: &LogEntry) -> bool {
    (&left.key, left.position) < (&right.key, right.position)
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

impl Row for Snapshot {
    type Key = EntryKey;

    fn get_key(&self) -> EntryKey {
        (self.key.clone(), self.position)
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
    /// Without the external values.
    pub raw_bytes: u64,
    /// 0 for a staged block, which has no stripe.
    pub stripe_size: u64,
    /// Whether this is an attachment chunk in a segment of version 1, whose key may lie within another block's range.
    pub is_standalone: bool,
    /// The dictionary without which the stripe may not be decodable.
    pub dictionary_hash: Option<Hash>,
    entries: Table<LogEntry>,
    all_pointers: Table<EntryPointer>,
    conflict_pointers: Table<EntryPointer>,
    receipts: Table<Receipt>,
    snapshots: Option<Table<Snapshot>>,
    lost_entry_count: u64,
    key_filter: PageLocation,
    last_sequences: PageLocation,
    value_references: PageLocation,
}

pub(super) struct Block {
    pub file: Arc<PageFile>,
    pub summary: BlockSummary,
}

impl Block {
    /// Calls `find_dictionary` only for a compact block, which counts as damaged without its dictionary.
    pub fn open(
        files: &FileSet,
        name: FileName,
        find_dictionary: impl FnOnce(Hash) -> Result<Option<Arc<Dictionary>>>,
    ) -> Result<Self> {
        let file = files.get_handle(name);
        let mut summary: BlockSummary = file.read_root()?;
        if let Some(hash) = summary.dictionary_hash.filter(|_| name.kind == FileKind::CompactBlock) {
            let dictionary = find_dictionary(hash)?.ok_or_else(|| file.report_damage())?;
            summary.entries.page_decoder = Some(sections::create_section_decoder(dictionary));
        }
        Ok(Self { summary, file })
    }

    /// Writes the file of `entries`, which must be sorted by key and position.
    pub fn create(
        files: &FileSet,
        name: FileName,
        entries: &[LogEntry],
        metadata: &BlockMetadata,
        stripe_size: u64,
        dictionary_hash: Option<Hash>,
    ) -> Result<Self> {
        let mut writer = BlockWriter::new(files, name);
        entries.iter().for_each(|entry| writer.push_entry(entry));
        writer.finish(metadata, stripe_size, dictionary_hash)
    }

    pub fn create_staged(files: &FileSet, entries: &[LogEntry]) -> Result<Self> {
        Self::create(files, FileName::create_temporary(), entries, &BlockMetadata::default(), 0, None)
    }

    /// Writes the decoded form of this compact block, unless it exists.
    pub fn write_decoded_form(&self, files: &FileSet) -> Result<()> {
        let name = FileName { kind: FileKind::Block, ..self.file.name };
        if files.get_handle(name).has_valid_root() {
            return Ok(());
        }
        let metadata = BlockMetadata {
            value_references: self.read_value_references()?,
            snapshots: self.read_snapshots(self.summary.lost_entry_count)?,
            lost_entry_count: self.summary.lost_entry_count,
            ..BlockMetadata::default()
        };
        let mut writer = BlockWriter::new(files, name);
        self.scan_all().try_for_each(|entry| entry.map(|entry| writer.push_entry(&entry)))?;
        writer.finish(&metadata, self.summary.stripe_size, self.summary.dictionary_hash).map(drop)
    }

    /// Returns the disk space that a decoded copy of the entries and its stripe may take.
    pub fn estimate_copy_size(&self) -> u64 {
        // Incompressible entries take their size again as stripes.
        2 * match self.file.name.kind {
            FileKind::Block => self.file.read_size(),
            FileKind::CompactBlock => self.file.read_size().max(self.summary.raw_bytes / DECODED_SIZE_DIVISOR),
            // A staged block is deleted once it is copied.
            _ => 0,
        }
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

    pub fn read_value_references(&self) -> Result<Vec<ValueReference>> {
        self.file.read_page(self.summary.value_references)
    }

    /// Returns the snapshots that are valid in a log with `lost_entry_count` lost entries.
    pub fn read_snapshots(&self, lost_entry_count: u64) -> Result<Vec<Snapshot>> {
        let tables = self.summary.snapshots.iter().filter(|_| self.summary.lost_entry_count == lost_entry_count);
        tables.flat_map(|table| table.scan_all(&self.file)).collect()
    }

    /// Returns the newest snapshot of `key` up to `as_of` that is valid in a log with `lost_entry_count` lost entries.
    pub fn find_snapshot(
        &self,
        key: &RecordKey,
        as_of: WritePosition,
        lost_entry_count: u64,
    ) -> Result<Option<Snapshot>> {
        match &self.summary.snapshots {
            Some(table) if self.summary.lost_entry_count == lost_entry_count && self.may_contain_key(key)? => {
                let newest = table.scan_backward(&*self.file, (key.clone(), as_of)).next().transpose()?;
                Ok(newest.filter(|snapshot| snapshot.key == *key))
            }
            _ => Ok(None),
        }
    }
}

pub(super) fn create_entry_receipt(entry: &LogEntry) -> Receipt {
    Receipt { write_id: entry.write_id, position: entry.position, outcome: entry.outcome }
}

/// `std::hash::Hash` may change between compiler versions, so a stored filter cannot use it.
fn hash_key(key: &RecordKey) -> u64 {
    xxh3_64_with_seed(key.id.as_bytes(), xxh3_64(key.collection.as_bytes()))
}
