//! Writes a block file from a stream of entries, so that each is serialized while it is still in the CPU's cache.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use fastbloom::BloomFilter;
use pallas_codec::entry::{LogEntry, ProducerId, RecordKey};
use pallas_server_core::merge_policy::measure_raw_bytes;
use pallas_wire::write::Receipt;
use serde::Serialize;

use super::{
    Block, BlockSummary, EntryPointer, Feed, create_entry_receipt, hash_key, is_entry_before, is_standalone_entry,
    replaces_record,
};
use crate::store::checkpoints::LONG_REPLAY_LENGTH;
use crate::store::error::{Result, StoreError};
use crate::store::files::{FileKind, FileName, FileSet};
use crate::store::page_file::PageFileWriter;
use crate::store::table::{Directory, MAX_PAGE_ROWS, Row, Table};

/// A point read decodes one page of this raw size.
const ENTRY_PAGE_BYTES: u64 = 32 << 10;

const FILTER_FALSE_POSITIVE_RATE: f64 = 0.002;

/// `Entry` is a [`LogEntry`] or a reference to one.
pub struct BlockWriter<'a, Entry> {
    file: PageFileWriter<'a>,
    kind: FileKind,
    /// The entries of the last page. It is empty only before the first entry.
    open_page: Vec<Entry>,
    open_page_bytes: u64,
    directory: Directory<LogEntry>,
    is_sorted: bool,
    raw_bytes: u64,
    /// The number of entries of the last key since one that replaced its record.
    replay_length: usize,
    rows: LookupRows,
}

/// The contents of the parts that follow the entries.
#[derive(Default)]
struct LookupRows {
    all_pointers: Vec<EntryPointer>,
    conflict_pointers: Vec<EntryPointer>,
    receipts: Vec<Receipt>,
    key_hashes: Vec<u64>,
    long_replay_keys: Vec<RecordKey>,
}

impl<'a, Entry: Borrow<LogEntry> + Serialize> BlockWriter<'a, Entry> {
    pub fn new(files: &'a FileSet, name: FileName) -> Self {
        Self {
            file: PageFileWriter::new(files, name),
            kind: name.kind,
            open_page: Vec::new(),
            open_page_bytes: 0,
            directory: Vec::new(),
            is_sorted: true,
            raw_bytes: 0,
            replay_length: 0,
            rows: LookupRows::default(),
        }
    }

    /// Entries must come in order of key and position.
    pub fn push_entry(&mut self, next: Entry) {
        let entry = next.borrow();
        let previous = self.open_page.last().map(Entry::borrow);
        self.is_sorted &= previous.is_none_or(|previous| is_entry_before(previous, entry));
        if previous.is_some_and(|previous| previous.key != entry.key) {
            self.close_record();
        }
        // An entry that exceeds the page size gets a page of its own, so that reads of its neighbours never decode it.
        let entry_bytes = measure_raw_bytes(&entry.key, &entry.value);
        if self.open_page_bytes + entry_bytes > ENTRY_PAGE_BYTES || self.open_page.len() == MAX_PAGE_ROWS {
            self.close_page();
        }
        let pointer = EntryPointer { position: entry.position, page_index: self.directory.len() as u32 };
        self.rows.all_pointers.push(pointer);
        self.rows.conflict_pointers.extend(Feed::Conflicts.includes_entry(entry).then_some(pointer));
        self.rows.receipts.push(create_entry_receipt(entry));
        self.replay_length = if replaces_record(entry) { 0 } else { self.replay_length + 1 };
        self.raw_bytes += entry_bytes;
        self.open_page_bytes += entry_bytes;
        self.open_page.push(next);
    }

    /// `stripe_size` is 0 for a staged block.
    pub fn finish(mut self, stripe_size: usize) -> Result<Block> {
        let last_entry = self.open_page.last().filter(|_| self.is_sorted).ok_or(StoreError::InvalidBlock)?.borrow();
        let (last_key, entry_count) = (last_entry.get_key(), self.rows.receipts.len());
        let is_standalone = self.kind == FileKind::Block && entry_count == 1 && is_standalone_entry(last_entry);
        self.close_record();
        self.close_page();

        let Self { mut file, mut rows, directory, raw_bytes, .. } = self;
        rows.all_pointers.sort_unstable_by_key(Row::get_key);
        rows.conflict_pointers.sort_unstable_by_key(Row::get_key);
        rows.receipts.sort_unstable_by_key(Row::get_key);
        let summary = BlockSummary {
            first_key: directory[0].0.clone(),
            last_key,
            positions: rows.all_pointers[0].position..=rows.all_pointers[entry_count - 1].position,
            entry_count: entry_count as u64,
            raw_bytes,
            stripe_size: stripe_size as u64,
            is_standalone,
            entries: Table::write_directory(&mut file, &directory),
            all_pointers: Table::write_rows(&mut file, &rows.all_pointers),
            conflict_pointers: Table::write_rows(&mut file, &rows.conflict_pointers),
            receipts: Table::write_rows(&mut file, &rows.receipts),
            key_filter: file.append_page(&build_key_filter(&rows.key_hashes)),
            last_sequences: file.append_page(&find_last_sequences(&rows.receipts)),
            long_replay_keys: file.append_page(&rows.long_replay_keys),
        };
        Ok(Block { file: file.finish(&summary)?, summary })
    }

    fn close_record(&mut self) {
        let Some(LogEntry { key, .. }) = self.open_page.last().map(Entry::borrow) else { return };
        self.rows.key_hashes.push(hash_key(key));
        self.rows.long_replay_keys.extend((self.replay_length >= LONG_REPLAY_LENGTH).then(|| key.clone()));
    }

    fn close_page(&mut self) {
        let Some(first_entry) = self.open_page.first() else { return };
        self.directory.push((first_entry.borrow().get_key(), self.file.append_page(&self.open_page)));
        self.open_page.clear();
        self.open_page_bytes = 0;
    }
}

fn find_last_sequences(sorted_receipts: &[Receipt]) -> BTreeMap<ProducerId, u64> {
    sorted_receipts
        .chunk_by(|left, right| left.write_id.producer == right.write_id.producer)
        .filter_map(|receipts| receipts.last().map(|last| (last.write_id.producer, last.write_id.sequence)))
        .collect()
}

fn build_key_filter(key_hashes: &[u64]) -> BloomFilter {
    let mut filter = BloomFilter::with_false_pos(FILTER_FALSE_POSITIVE_RATE).seed(&0).expected_items(key_hashes.len());
    for &hash in key_hashes {
        filter.insert_hash(hash);
    }
    filter
}
