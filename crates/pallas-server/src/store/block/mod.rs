//! The local form of one block: its entries in pages, and the tables that find them.
//!
//! The pages of a *compact* block are the sections of its stripe, which a read decodes in about a millisecond. Those of a
//! *decoded* block are serialized entries, which are larger on disk and faster to read. A *remote* block has no file
//! yet, and is read through its outline.

mod sections;
mod writer;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use fastbloom::BloomFilter;
use pallas_codec::block::Dictionary;
use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::index::IndexDefinition;
use pallas_wire::write::Receipt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) use self::sections::{create_section_decoder, get_decoded_bytes};
pub(super) use self::writer::BlockWriter;
use super::PositionRange;
use super::error::Result;
use super::file_name::{FileKind, FileName};
use super::files::FileSet;
use super::index_candidates::BlockCandidates;
use super::indexer::compute_index_id;
use super::layer::Order;
use super::page::PageLocation;
use super::page_file::{Caching, PageFile};
use super::remote::RemoteReader;
use super::rows::{Rows, flatten_rows, take_rows_while};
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

/// With [`LocalTables`], the root page of a block file. That is all that stays in memory.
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
    /// The indexes that the stripe's outline has, or `None` without one.
    pub outline_index_ids: Option<Vec<Hash>>,
}

#[derive(Serialize, Deserialize)]
struct LocalTables {
    entries: Table<LogEntry>,
    all_pointers: Table<EntryPointer>,
    conflict_pointers: Table<EntryPointer>,
    receipts: Table<Receipt>,
    snapshots: Option<Table<Snapshot>>,
    lost_entry_count: u64,
    key_filter: PageLocation,
    last_sequences: PageLocation,
    value_references: PageLocation,
    /// The [`BlockCandidates`] of each index whose terms the stripe of a compact block has, by the id of that index.
    candidates: Vec<(Hash, PageLocation)>,
}

pub(super) struct Block {
    pub file: Arc<PageFile>,
    pub summary: BlockSummary,
    source: EntrySource,
}

enum EntrySource {
    Local(Box<LocalTables>),
    Remote(RemoteReader),
}

impl Block {
    /// Calls `find_dictionary` only for a compact block, which counts as damaged without its dictionary.
    pub fn open(
        files: &FileSet,
        name: FileName,
        find_dictionary: impl FnOnce(Hash) -> Result<Option<Arc<Dictionary>>>,
    ) -> Result<Self> {
        let file = files.get_handle(name);
        let (summary, mut tables): (BlockSummary, LocalTables) = file.read_root()?;
        if let Some(hash) = summary.dictionary_hash.filter(|_| name.kind == FileKind::CompactBlock) {
            let dictionary = find_dictionary(hash)?.ok_or_else(|| file.report_damage())?;
            tables.entries.page_decoder = Some(create_section_decoder(dictionary));
        }
        Ok(Self { summary, file, source: EntrySource::Local(tables.into()) })
    }

    /// `file` is the compact form that the block may get.
    pub fn from_outline(file: Arc<PageFile>, stripe_size: u32, reader: RemoteReader) -> Self {
        let outline = reader.get_outline();
        let summary = BlockSummary {
            first_key: outline.first_key.clone(),
            last_key: outline.last_key.clone(),
            positions: outline.positions.clone(),
            entry_count: outline.entry_count,
            raw_bytes: outline.raw_bytes,
            stripe_size: stripe_size.into(),
            is_standalone: false,
            dictionary_hash: Some(outline.dictionary_hash),
            outline_index_ids: Some(outline.list_index_ids()),
        };
        Self { file, summary, source: EntrySource::Remote(reader) }
    }

    /// Returns `None` unless the block was remote when it was opened.
    pub fn get_remote_reader(&self) -> Option<&RemoteReader> {
        if let EntrySource::Remote(reader) = &self.source { Some(reader) } else { None }
    }

    /// Fails while the block is remote. Every read of the tables passes this, so none can take such a block for empty.
    fn get_local_tables(&self) -> Result<(&PageFile, &LocalTables)> {
        match &self.source {
            EntrySource::Local(tables) => Ok((&self.file, tables)),
            EntrySource::Remote(reader) => reader.get_local_form()?.get_local_tables(),
        }
    }

    /// Returns the reader of the outline while the block is remote.
    fn find_outline_reader(&self) -> Option<&RemoteReader> {
        self.get_remote_reader().filter(|reader| reader.get_local_form().is_err())
    }

    fn scan_local_tables<'a, T: Send + 'a>(
        &'a self,
        scan: impl FnOnce(&'a PageFile, &'a LocalTables) -> Rows<'a, T>,
    ) -> Rows<'a, T> {
        match self.get_local_tables() {
            Ok((file, tables)) => scan(file, tables),
            Err(error) => Box::new(std::iter::once(Err(error))),
        }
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
        let lost_entry_count = self.get_local_tables()?.1.lost_entry_count;
        let metadata = BlockMetadata {
            value_references: self.read_value_references()?,
            snapshots: self.read_snapshots(lost_entry_count)?,
            lost_entry_count,
            outline_index_ids: self.summary.outline_index_ids.clone(),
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
        if let Some(reader) = self.find_outline_reader() {
            return Ok(reader.get_outline().may_contain_key(key));
        }
        let (file, tables) = self.get_local_tables()?;
        Ok(file.load_page::<BloomFilter>(tables.key_filter, Caching::Metadata)?.contains_hash(hash_key(key)))
    }

    /// Yields the entries of `key` within `positions`.
    pub fn scan_versions<'a>(
        &'a self,
        key: &'a RecordKey,
        positions: PositionRange,
        order: Order,
    ) -> Rows<'a, LogEntry> {
        flatten_rows(self.may_contain_key(key).map(|may_contain| {
            let entries = match (self.find_outline_reader(), order) {
                _ if !may_contain => Box::new(std::iter::empty()),
                (Some(reader), _) => reader.scan_versions(key, positions.clone(), order),
                (None, Order::OldestFirst) => self.scan_forward((key.clone(), *positions.start())),
                (None, Order::NewestFirst) => self.scan_backward((key.clone(), *positions.end())),
            };
            take_rows_while(entries, move |entry| entry.key == *key && positions.contains(&entry.position))
        }))
    }

    pub fn scan_forward(&self, start: EntryKey) -> Rows<'_, LogEntry> {
        match self.find_outline_reader() {
            Some(reader) => reader.scan_from(start, Order::OldestFirst),
            None => self.scan_local_tables(|file, tables| tables.entries.scan_forward(file, start)),
        }
    }

    pub fn scan_backward(&self, end: EntryKey) -> Rows<'_, LogEntry> {
        match self.find_outline_reader() {
            Some(reader) => reader.scan_from(end, Order::NewestFirst),
            None => self.scan_local_tables(|file, tables| tables.entries.scan_backward(file, end)),
        }
    }

    pub fn scan_all(&self) -> Rows<'_, LogEntry> {
        self.scan_local_tables(|file, tables| tables.entries.scan_all(file))
    }

    /// Yields the pointers of `feed` from position `start` on, in commit order.
    pub fn scan_pointers(&self, feed: Feed, start: WritePosition) -> Rows<'_, EntryPointer> {
        if feed == Feed::Conflicts && self.get_remote_reader().is_some_and(|reader| !reader.get_outline().has_conflicts)
        {
            return Box::new(std::iter::empty());
        }
        self.scan_local_tables(|file, tables| match feed {
            Feed::All => tables.all_pointers.scan_forward(file, start),
            Feed::Conflicts => tables.conflict_pointers.scan_forward(file, start),
        })
    }

    /// Reads one section of a remote block, which can spare a scan of changes its whole stripe.
    pub fn may_contain_collection(&self, collection: &str) -> Result<bool> {
        if self.get_remote_reader().is_none() {
            return Ok(true);
        }
        let start = (RecordKey { collection: collection.into(), id: String::new() }, WritePosition(0));
        Ok(self.scan_forward(start).next().transpose()?.is_some_and(|entry| entry.key.collection == collection))
    }

    pub fn read_entry(&self, pointer: EntryPointer) -> Result<LogEntry> {
        let (file, tables) = self.get_local_tables()?;
        let page = tables.entries.load_page(file, pointer.page_index as usize)?;
        page.iter().find(|entry| entry.position == pointer.position).cloned().ok_or_else(|| file.report_damage())
    }

    /// Yields the position and outcome of each entry of the write `write_id`.
    pub fn scan_receipts(&self, write_id: WriteId) -> Rows<'_, Receipt> {
        let receipts =
            self.scan_local_tables(|file, tables| tables.receipts.scan_forward(file, (write_id, WritePosition(0))));
        take_rows_while(receipts, move |receipt| receipt.write_id == write_id)
    }

    /// It may omit a producer that has a later write in another block of the segment.
    pub fn read_last_sequences(&self) -> Result<BTreeMap<ProducerId, u64>> {
        match &self.source {
            EntrySource::Local(tables) => self.file.read_page(tables.last_sequences),
            EntrySource::Remote(reader) => {
                Ok(reader.get_outline().last_writes.iter().map(|id| (id.producer, id.sequence)).collect())
            }
        }
    }

    pub fn read_value_references(&self) -> Result<Vec<ValueReference>> {
        match &self.source {
            EntrySource::Local(tables) => self.file.read_page(tables.value_references),
            EntrySource::Remote(reader) => Ok(reader.get_outline().value_references.clone()),
        }
    }

    /// Returns the candidates for each of `definitions`, if the block has them all without being decoded.
    pub fn read_stored_candidates(&self, definitions: &[&IndexDefinition]) -> Result<Option<Vec<BlockCandidates>>> {
        let (file, tables) = self.get_local_tables()?;
        let find_page = |index_id| tables.candidates.iter().find(|(id, _)| *id == index_id);
        let pages: Option<Vec<_>> =
            definitions.iter().map(|definition| find_page(compute_index_id(definition))).collect();
        pages.map(|pages| pages.into_iter().map(|&(_, location)| file.read_page(location)).collect()).transpose()
    }

    /// Returns the snapshots that are valid in a log with `lost_entry_count` lost entries.
    pub fn read_snapshots(&self, lost_entry_count: u64) -> Result<Vec<Snapshot>> {
        let (file, tables) = self.get_local_tables()?;
        let valid_tables = tables.snapshots.iter().filter(|_| tables.lost_entry_count == lost_entry_count);
        valid_tables.flat_map(|table| table.scan_all(file)).collect()
    }

    /// Returns the newest snapshot of `key` up to `as_of` that is valid in a log with `lost_entry_count` lost entries.
    pub fn find_snapshot(
        &self,
        key: &RecordKey,
        as_of: WritePosition,
        lost_entry_count: u64,
    ) -> Result<Option<Snapshot>> {
        // A snapshot only shortens a replay, and an outline has none.
        let Ok((file, tables)) = self.get_local_tables() else { return Ok(None) };
        match &tables.snapshots {
            Some(table) if tables.lost_entry_count == lost_entry_count && self.may_contain_key(key)? => {
                let newest = table.scan_backward(file, (key.clone(), as_of)).next().transpose()?;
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
pub(super) fn hash_key(key: &RecordKey) -> u64 {
    xxh3_64_with_seed(key.id.as_bytes(), xxh3_64(key.collection.as_bytes()))
}
