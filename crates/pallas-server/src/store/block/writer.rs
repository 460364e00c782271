//! Writes a block file from a stream of entries or of sections.

use std::collections::BTreeMap;

use bytes::Bytes;
use fastbloom::BloomFilter;
use itertools::Itertools;
use pallas_codec::block::Dictionary;
use pallas_codec::entry::{LogEntry, ProducerId};
use pallas_codec::hash::Hash;
use pallas_server_core::merge_policy::measure_raw_bytes;
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::write::Receipt;

use super::{
    Block, BlockSummary, EntryKey, EntryPointer, EntrySource, Feed, LocalTables, create_entry_receipt, hash_key,
};
use crate::store::error::{Result, StoreError};
use crate::store::file_name::FileName;
use crate::store::files::FileSet;
use crate::store::page::PageLocation;
use crate::store::page_writer::PageFileWriter;
use crate::store::stored_terms::StoredTerms;
use crate::store::stripe::BlockMetadata;
use crate::store::table::{MAX_PAGE_ROWS, Row, Table};

/// A point read decodes one page of this serialized size.
const ENTRY_PAGE_BYTES: usize = 32 << 10;

const FILTER_FALSE_POSITIVE_RATE: f64 = 0.002;

/// In a segment of version 1, an attachment chunk of this size is a block of its own.
const STANDALONE_CHUNK_BYTES: u64 = 128 << 10;

/// Takes either entries or sections, in order of key and position.
pub struct BlockWriter<'a> {
    file: PageFileWriter<'a>,
    /// The serialized entries that no page holds yet.
    open_page: Vec<u8>,
    open_page_length: usize,
    page_locations: Vec<PageLocation>,
    has_sections: bool,
    terms: &'a [StoredTerms],
    rows: LookupRows,
}

/// The contents of the parts that follow the entries.
#[derive(Default)]
struct LookupRows {
    first_page_keys: Vec<EntryKey>,
    last_key: EntryKey,
    is_unsorted: bool,
    raw_bytes: u64,
    all_pointers: Vec<EntryPointer>,
    conflict_pointers: Vec<EntryPointer>,
    receipts: Vec<Receipt>,
    key_hashes: Vec<u64>,
    /// `None` unless the block has stored terms.
    record_ids: Option<Vec<String>>,
}

impl LookupRows {
    fn add_entry(&mut self, entry: &LogEntry, page_index: usize) {
        let (last_key, last_position) = &mut self.last_key;
        if self.key_hashes.is_empty() || *last_key != entry.key {
            self.is_unsorted |= entry.key < *last_key;
            last_key.collection.clone_from(&entry.key.collection);
            last_key.id.clone_from(&entry.key.id);
            self.key_hashes.push(hash_key(&entry.key));
            self.record_ids.iter_mut().for_each(|ids| ids.push(entry.key.id.clone()));
        } else {
            self.is_unsorted |= entry.position <= *last_position;
        }
        *last_position = entry.position;
        if self.first_page_keys.len() == page_index {
            self.first_page_keys.push(entry.get_key());
        }
        let pointer = EntryPointer { position: entry.position, page_index: page_index as u32 };
        self.all_pointers.push(pointer);
        self.conflict_pointers.extend(Feed::Conflicts.includes_entry(entry).then_some(pointer));
        self.receipts.push(create_entry_receipt(entry));
        self.raw_bytes += measure_raw_bytes(&entry.key, &entry.value);
    }
}

impl<'a> BlockWriter<'a> {
    pub fn new(files: &'a FileSet, name: FileName) -> Self {
        Self {
            file: PageFileWriter::new(files, name),
            open_page: Vec::new(),
            open_page_length: 0,
            page_locations: Vec::new(),
            has_sections: false,
            terms: &[],
            rows: LookupRows::default(),
        }
    }

    /// Has the file hold the candidates of the stripe's `terms`. Must precede the first entry.
    pub fn set_terms(&mut self, terms: &'a [StoredTerms]) {
        (self.terms, self.rows.record_ids) = (terms, (!terms.is_empty()).then(Vec::new));
    }

    pub fn push_entry(&mut self, entry: &LogEntry) {
        // An entry that exceeds the page size gets a page of its own, so that reads of its neighbours never decode it.
        if self.open_page.len() + entry.value.len() > ENTRY_PAGE_BYTES || self.open_page_length == MAX_PAGE_ROWS {
            self.close_page();
        }
        self.rows.add_entry(entry, self.page_locations.len());
        postcard::to_io(entry, &mut self.open_page).expect("postcard supports log entries");
        self.open_page_length += 1;
    }

    /// Makes `section` a page as it is, and decodes only the headers of its entries.
    pub fn push_section(&mut self, dictionary: &Dictionary, section: &Bytes) -> Result<()> {
        dictionary
            .visit_section_headers(section, &mut |header| self.rows.add_entry(header, self.page_locations.len()))?;
        self.page_locations.push(self.file.append_page(section));
        self.has_sections = true;
        Ok(())
    }

    /// `stripe_size` is 0 for a staged block.
    pub fn finish(
        mut self,
        metadata: &BlockMetadata,
        stripe_size: u64,
        dictionary_hash: Option<Hash>,
    ) -> Result<Block> {
        self.close_page();
        let Self { mut file, mut rows, page_locations, has_sections, terms, .. } = self;
        let entry_count = rows.receipts.len();
        if entry_count == 0 || rows.is_unsorted || rows.first_page_keys.len() != page_locations.len() {
            return Err(StoreError::InvalidBlock);
        }
        // The versions of a record are already in order, which the stable sort exploits.
        rows.all_pointers.sort_by_key(Row::get_key);
        rows.conflict_pointers.sort_by_key(Row::get_key);
        rows.receipts.sort_unstable_by_key(Row::get_key);
        let summary = BlockSummary {
            first_key: rows.first_page_keys[0].clone(),
            positions: rows.all_pointers[0].position..=rows.all_pointers[entry_count - 1].position,
            entry_count: entry_count as u64,
            raw_bytes: rows.raw_bytes + if has_sections { metadata.value_bytes } else { 0 },
            stripe_size,
            is_standalone: entry_count == 1
                && rows.raw_bytes >= STANDALONE_CHUNK_BYTES
                && rows.last_key.0.collection == CHUNK_COLLECTION,
            last_key: rows.last_key,
            dictionary_hash,
            outline_index_ids: metadata.outline_index_ids.clone(),
        };
        let record_ids = rows.record_ids.unwrap_or_default();
        let candidates = terms.iter().map(|terms| terms.resolve_ordinals(&record_ids));
        let tables = LocalTables {
            candidates: candidates.map_ok(|(id, candidates)| (id, file.append_page(&candidates))).try_collect()?,
            entries: Table::write_directory(&mut file, &rows.first_page_keys.into_iter().zip(page_locations).collect()),
            all_pointers: Table::write_rows(&mut file, &rows.all_pointers),
            conflict_pointers: Table::write_rows(&mut file, &rows.conflict_pointers),
            receipts: Table::write_rows(&mut file, &rows.receipts),
            snapshots: (!metadata.snapshots.is_empty()).then(|| Table::write_rows(&mut file, &metadata.snapshots)),
            lost_entry_count: metadata.lost_entry_count,
            key_filter: file.append_page(&build_key_filter(&rows.key_hashes)),
            last_sequences: file.append_page(&find_last_sequences(&rows.receipts)),
            value_references: file.append_page(&metadata.value_references),
        };
        Ok(Block { file: file.finish(&(&summary, &tables))?, summary, source: EntrySource::Local(tables.into()) })
    }

    fn close_page(&mut self) {
        if self.open_page_length > 0 {
            // postcard encodes a vector as its length and its elements.
            self.page_locations.push(self.file.append_page_with_suffix(&self.open_page_length, &self.open_page));
            self.open_page.clear();
            self.open_page_length = 0;
        }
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
