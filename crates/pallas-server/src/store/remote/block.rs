//! Reads the entries of a block through its outline, one section at a time.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use pallas_codec::block::Dictionary;
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::seekable::SeekableCipher;
use pallas_server_core::archive::StripeRange;
use pallas_wire::stripe::StripeContent;
use parking_lot::Mutex;

use super::RemoteBlocks;
use crate::store::PositionRange;
use crate::store::block::{Block, EntryKey, create_section_decoder};
use crate::store::error::{MissingData, Result, StoreError};
use crate::store::file_name::{FileKind, FileName};
use crate::store::files::FileSet;
use crate::store::layer::Order;
use crate::store::outline::Outline;
use crate::store::outlined_stripe::{list_part_offsets, open_outline};
use crate::store::page::PageLocation;
use crate::store::page_file::{Caching, PageFile};
use crate::store::rows::{Rows, flatten_rows};
use crate::store::table::{PageDecoder, Row};

/// A scan that lacks a section also requests the next ones: twice as many as it has passed, within this range.
const READ_AHEAD_COUNTS: RangeInclusive<usize> = 4..=256;

pub(super) struct RemoteBlock {
    pub content: StripeContent,
    outline: Outline,
    cipher: SeekableCipher,
    /// The offset of each section in the stripe, and the end of the last.
    offsets: Vec<u32>,
    /// The decrypted sections, by index.
    sections: Mutex<HashMap<usize, Bytes>>,
    local_form: OnceLock<Block>,
}

impl RemoteBlock {
    pub fn new(keyring: &Keyring, content: StripeContent, prefix: &[u8]) -> Result<Self> {
        let (cipher, outline) = open_outline(keyring, prefix)?;
        let offsets = list_part_offsets(prefix, &outline);
        Ok(Self { content, outline, cipher, offsets, sections: Mutex::default(), local_form: OnceLock::new() })
    }

    pub fn get_range(&self, index: usize) -> StripeRange {
        let offset = self.offsets[index];
        StripeRange { hash: self.content.hash, offset, length: self.offsets[index + 1] - offset }
    }

    /// Returns the index and the plaintext of the section at `offset`, if `ciphertext` is that.
    pub fn decrypt_section(&self, offset: u32, ciphertext: &[u8]) -> Option<(usize, Bytes)> {
        let index = self.offsets.binary_search(&offset).ok()?;
        Some((index, self.cipher.decrypt_part(offset as usize, ciphertext).ok()?.into()))
    }

    pub fn insert_section(&self, (index, section): (usize, Bytes)) {
        self.sections.lock().insert(index, section);
    }

    pub fn has_section(&self, index: usize) -> bool {
        self.local_form.get().is_some() || self.sections.lock().contains_key(&index)
    }

    pub fn set_local_form(&self, block: Block) {
        _ = self.local_form.set(block);
        *self.sections.lock() = HashMap::new();
    }
}

/// A [`RemoteBlock`] with its dictionary.
#[derive(Clone)]
pub(in crate::store) struct RemoteReader {
    pub(super) block: Arc<RemoteBlock>,
    pub(super) remote: Arc<RemoteBlocks>,
    decoder: PageDecoder<LogEntry>,
    /// The block's compact form, which need not exist. It names the decoded sections in the cache.
    file: Arc<PageFile>,
}

impl RemoteBlocks {
    /// Returns the block of the stripe `hash`, if only its outline has been ingested.
    pub(in crate::store) fn open_block(
        self: &Arc<Self>,
        files: &FileSet,
        hash: Hash,
        find_dictionary: impl FnOnce(Hash) -> Result<Option<Arc<Dictionary>>>,
    ) -> Option<Result<Block>> {
        let (block, file) =
            (self.find_block(hash)?, files.get_handle(FileName { kind: FileKind::CompactBlock, id: hash }));
        Some(find_dictionary(block.outline.dictionary_hash).and_then(|dictionary| {
            let (decoder, stripe_size) =
                (create_section_decoder(dictionary.ok_or_else(|| file.report_damage())?), block.content.size);
            Ok(Block::from_outline(
                file.clone(),
                stripe_size,
                RemoteReader { block, remote: self.clone(), decoder, file },
            ))
        }))
    }
}

impl RemoteReader {
    pub fn get_outline(&self) -> &Outline {
        &self.block.outline
    }

    /// Fails until the whole stripe has been ingested.
    pub fn get_local_form(&self) -> Result<&Block> {
        self.block
            .local_form
            .get()
            .ok_or(StoreError::Pending(MissingData { hash: self.block.content.hash, section: None }))
    }

    /// Succeeds if every section that may have an entry of `key` is on this server. It requests all that are not.
    pub fn fetch_versions(&self, key: &RecordKey) -> Result<()> {
        let indexes = self.get_outline().locate_versions(key, &(WritePosition(0)..=WritePosition(u64::MAX)));
        let mut missing = indexes.clone().filter(|&index| !self.block.has_section(index));
        missing.try_for_each(|index| self.remote.fetch_section(&self.block, index, index + 1..=*indexes.end()))
    }

    /// Reads no section but those of `key`.
    pub fn scan_versions<'a>(
        &'a self,
        key: &'a RecordKey,
        positions: PositionRange,
        order: Order,
    ) -> Rows<'a, LogEntry> {
        let indexes = self.get_outline().locate_versions(key, &positions);
        let is_selected = move |entry: &LogEntry| entry.key == *key && positions.contains(&entry.position);
        self.scan_sections(indexes, order, is_selected, |_| usize::MAX)
    }

    /// Yields the entries from `start` on, in `order`.
    pub fn scan_from(&self, start: EntryKey, order: Order) -> Rows<'_, LogEntry> {
        let (index, last_index) = (self.get_outline().locate_entry(&start.0, start.1), self.block.offsets.len() - 2);
        let (indexes, step) = match order {
            Order::OldestFirst => (index..=last_index, -1),
            Order::NewestFirst => (0..=index, 1),
        };
        let is_selected = move |entry: &LogEntry| entry.compare_key(&start) as isize != step;
        // A scan of keys seeks each one anew, so only the fetched sections behind it show its length.
        let count_read_ahead = move |index: usize| {
            let passed =
                (1..*READ_AHEAD_COUNTS.end() as isize).map_while(|distance| index.checked_add_signed(distance * step));
            let passed_count = passed.take_while(|&passed| self.block.has_section(passed)).count();
            (2 * passed_count).clamp(*READ_AHEAD_COUNTS.start(), *READ_AHEAD_COUNTS.end())
        };
        self.scan_sections(indexes, order, is_selected, count_read_ahead)
    }

    fn scan_sections<'a>(
        &'a self,
        indexes: RangeInclusive<usize>,
        order: Order,
        is_selected: impl Fn(&LogEntry) -> bool + Clone + Send + 'a,
        count_read_ahead: impl Fn(usize) -> usize + Send + 'a,
    ) -> Rows<'a, LogEntry> {
        Box::new(order.arrange(indexes.clone()).enumerate().flat_map(move |(passed_count, index)| {
            let list_next_indexes =
                || order.arrange(indexes.clone()).skip(passed_count + 1).take(count_read_ahead(index));
            let is_selected = is_selected.clone();
            flatten_rows(self.load_section(index, list_next_indexes).map(|entries| {
                let indexes = order.arrange(0..entries.len());
                indexes.filter_map(move |index| entries.get(index).filter(|entry| is_selected(entry)).cloned().map(Ok))
            }))
        }))
    }

    /// Returns the entries of the section at `index`. If it is missing, those of `list_next_indexes` are requested with it.
    pub(super) fn load_section<Indexes: Iterator<Item = usize>>(
        &self,
        index: usize,
        list_next_indexes: impl FnOnce() -> Indexes,
    ) -> Result<Arc<Vec<LogEntry>>> {
        // No page of a file is empty.
        let location = PageLocation { offset: index as u64, stored_size: 0, raw_size: 0 };
        self.file.load_page_with(location, Caching::Rows, || {
            if !self.block.has_section(index) {
                self.remote.fetch_section(&self.block, index, list_next_indexes())?;
            }
            let section = self.block.sections.lock().get(&index).cloned();
            match section {
                Some(section) => (self.decoder)(&section),
                None => self.read_local_section(index),
            }
        })
    }

    /// Returns the same entries as the section at `index`, and their size in memory.
    fn read_local_section(&self, index: usize) -> Result<(Vec<LogEntry>, u64)> {
        let (outline, mut entries) = (self.get_outline(), Vec::new());
        for entry in self.get_local_form()?.scan_forward(outline.get_section_start(index)) {
            let entry = entry?;
            match outline.locate_entry(&entry.key, entry.position).cmp(&index) {
                std::cmp::Ordering::Less => {}
                std::cmp::Ordering::Equal => entries.push(entry),
                std::cmp::Ordering::Greater => break,
            }
        }
        let memory_bytes = entries.iter().map(pallas_codec::block::get_raw_size).sum::<usize>() as u64;
        Ok((entries, memory_bytes))
    }
}
