//! A contiguous range of the log, as blocks in key order.

use std::borrow::Borrow;
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_model::erasure::remove_value;
use pallas_wire::index::IndexDefinition;
use pallas_wire::query::{ChangeFilter, SortOrder};
use pallas_wire::write::Receipt;
use parking_lot::Mutex;

use super::PositionRange;
use super::block::{Block, EntryKey, Feed};
use super::checkpoints::{Checkpoint, STATE_FORMAT};
use super::dictionary::DictionaryPart;
use super::error::{Result, StoreError};
use super::external_value::{Availability, ExternalValue};
use super::file_name::FileKind;
use super::index_run::IndexRun;
use super::layer::{Layer, Order};
use super::rows::{Rows, merge_distinct_rows, merge_rows};

pub(super) struct Segment {
    /// See [`compute_segment_id`].
    pub id: Hash,
    pub positions: PositionRange,
    /// Whether a forced recovery has given up the entries at some of the positions.
    pub has_gaps: bool,
    /// Several during a merge by key range, or with standalone blocks.
    runs: Arc<[BlockRun]>,
    pub dictionary_parts: Vec<DictionaryPart>,
    external_values: BTreeMap<WritePosition, ExternalValue>,
    /// The number of positions whose entry or external value is missing.
    pub lost_entry_count: u64,
    last_sequences: BTreeMap<ProducerId, u64>,
    /// The secondary indexes that are ready.
    pub indexes: Mutex<HashMap<IndexDefinition, Arc<[IndexRun]>>>,
}

/// Identifies a segment by the set of its stripes.
pub(super) fn compute_segment_id(stripe_hashes: impl Iterator<Item = Hash>) -> Hash {
    Hash::compute(&stripe_hashes.sorted().dedup().flat_map(|id| id.0).collect_vec())
}

/// Splits `blocks` into as few lists as possible that each have ascending, disjoint key ranges.
pub(super) fn partition_into_runs<B: Borrow<Block>>(mut blocks: Vec<B>) -> Vec<Vec<B>> {
    blocks.sort_by(|left, right| left.borrow().summary.first_key.cmp(&right.borrow().summary.first_key));
    let mut runs: Vec<Vec<B>> = Vec::new();
    for block in blocks {
        let is_before = |last: &B| last.borrow().summary.last_key < block.borrow().summary.first_key;
        match runs.iter_mut().find(|run| run.last().is_some_and(is_before)) {
            Some(run) => run.push(block),
            None => runs.push(vec![block]),
        }
    }
    runs
}

impl Segment {
    /// Fails unless `blocks`, in any order, hold as many entries as `positions` has (any number with `has_gaps`), all
    /// within it.
    pub fn assemble(
        positions: PositionRange,
        has_gaps: bool,
        blocks: Vec<Block>,
        dictionary_parts: Vec<DictionaryPart>,
        external_values: Vec<ExternalValue>,
    ) -> Result<Self> {
        let mut last_sequences = BTreeMap::new();
        for block in &blocks {
            for (producer, sequence) in block.read_last_sequences()? {
                let last_sequence = last_sequences.entry(producer).or_default();
                *last_sequence = sequence.max(*last_sequence);
            }
        }
        let files = blocks.iter().map(|block| &block.file).chain(dictionary_parts.iter().map(|part| &part.file));
        let value_files = external_values.iter().filter(|value| value.is_listed()).map(|value| &value.file);
        let id = compute_segment_id(files.chain(value_files).map(|file| file.name.id));
        let entry_count: u64 = blocks.iter().map(|block| block.summary.entry_count).sum();
        let lost_entry_count = (positions.end().0 + 1).saturating_sub(positions.start().0 + entry_count)
            + external_values.iter().filter(|value| value.is_lost()).count() as u64;
        let external_values = external_values.into_iter().map(|value| (value.reference.position, value)).collect();
        let runs = partition_into_runs(blocks).into_iter().map(BlockRun).collect();
        let segment = Self {
            id,
            positions,
            has_gaps,
            runs,
            dictionary_parts,
            external_values,
            lost_entry_count,
            last_sequences,
            indexes: Mutex::default(),
        };
        if segment.is_complete() {
            Ok(segment)
        } else {
            Err(StoreError::IncompleteRange { first: *segment.positions.start(), last: *segment.positions.end() })
        }
    }

    fn is_complete(&self) -> bool {
        let (first, last) = (self.positions.start(), self.positions.end());
        let summaries = || self.list_blocks().map(|block| &block.summary);
        let entry_count: u64 = summaries().map(|summary| summary.entry_count).sum();
        (self.has_gaps || (first.0 + entry_count == last.0 + 1 && self.lost_entry_count == 0))
            && summaries().all(|summary| first <= summary.positions.start() && summary.positions.end() <= last)
            && summaries().map(|summary| &summary.first_key).all_unique()
    }

    pub fn get_newest_dictionary(&self) -> Option<Hash> {
        self.dictionary_parts.last().map(|part| part.summary.header.dictionary_hash)
    }

    /// Takes over each index that all of `inputs` have. Together they must have the entries of this segment.
    pub fn inherit_indexes(&self, inputs: &[&Self]) {
        let indexes = inputs.iter().flat_map(|input| input.indexes.lock().clone()).into_group_map();
        let complete = indexes.into_iter().filter(|(_, run_lists)| run_lists.len() == inputs.len());
        self.indexes.lock().extend(complete.map(|(definition, run_lists)| (definition, run_lists.concat().into())));
    }

    pub fn list_blocks(&self) -> impl Iterator<Item = &Block> {
        self.runs.iter().flat_map(|run| &run.0)
    }

    pub fn list_compact_blocks(&self) -> impl Iterator<Item = &Block> {
        self.list_blocks()
            .filter(|block| block.file.name.kind == FileKind::CompactBlock && block.get_remote_reader().is_none())
    }

    /// Yields the blocks whose range includes `key`.
    pub fn select_key_blocks<'a>(&'a self, key: &'a RecordKey) -> impl Iterator<Item = &'a Block> {
        self.runs.iter().flat_map(|run| run.select_blocks(key, &self.positions))
    }

    /// Yields lists of blocks in key order.
    pub fn list_runs(&self) -> impl Iterator<Item = &[Block]> {
        self.runs.iter().map(|run| &run.0[..])
    }

    pub fn list_external_values(&self) -> impl Iterator<Item = &ExternalValue> {
        self.external_values.values()
    }

    pub fn get_external_value(&self, position: WritePosition) -> Option<&ExternalValue> {
        self.external_values.get(&position)
    }

    /// Returns this segment with the blocks that `open_block` returns for the hashes of their stripes.
    pub fn reopen_blocks(&self, open_block: impl Fn(Hash) -> Result<Block>) -> Result<Self> {
        let blocks = self.list_blocks().map(|block| open_block(block.file.name.id)).try_collect()?;
        let (parts, values) = (self.dictionary_parts.clone(), self.list_external_values().cloned().collect());
        let segment = Self::assemble(self.positions.clone(), self.has_gaps, blocks, parts, values)?;
        Ok(Self { indexes: Mutex::new(self.indexes.lock().clone()), ..segment })
    }

    /// Returns this segment with zeros in place of the chunks of deferred attachments.
    pub fn replace_pending_chunks(self: &Arc<Self>) -> Arc<Self> {
        if !self.list_external_values().any(ExternalValue::is_pending_attachment) {
            return self.clone();
        }
        let mut external_values = self.external_values.clone();
        for value in external_values.values_mut().filter(|value| value.is_pending_attachment()) {
            value.availability = Availability::Placeholder;
        }
        Arc::new(Self {
            external_values,
            positions: self.positions.clone(),
            runs: self.runs.clone(),
            dictionary_parts: self.dictionary_parts.clone(),
            last_sequences: self.last_sequences.clone(),
            indexes: Mutex::default(),
            ..**self
        })
    }

    /// Yields all entries of `block` with their values. It bypasses the caches.
    pub fn scan_block<'a>(&'a self, block: &'a Block) -> Rows<'a, LogEntry> {
        self.load_external_values(block.scan_all())
    }

    /// Completes `entries` of this segment's blocks, and omits those whose value is lost.
    fn load_external_values<'a>(&'a self, entries: Rows<'a, LogEntry>) -> Rows<'a, LogEntry> {
        if self.external_values.is_empty() {
            return entries;
        }
        Box::new(entries.filter_map(|entry| entry.and_then(|entry| self.load_external_value(entry)).transpose()))
    }

    pub fn load_external_value(&self, entry: LogEntry) -> Result<Option<LogEntry>> {
        Ok(match self.external_values.get(&entry.position) {
            None => Some(entry),
            Some(external) if external.is_lost() => None,
            Some(external) if external.is_erased() => Some(remove_value(entry)),
            Some(external) => Some(LogEntry { value: external.read_value(&entry.key)?, ..entry }),
        })
    }

    /// Returns the blocks whose key range may hold a key that `filter` matches.
    pub fn select_blocks<'a>(&'a self, filter: &ChangeFilter) -> Vec<&'a Block> {
        let lowest_match =
            filter.collection.clone().map(|collection| RecordKey { collection, id: filter.id_prefix.clone() });
        let may_match = |block: &&Block| {
            let (first, last) = (&block.summary.first_key.0, &block.summary.last_key.0);
            filter.matches_key(first)
                || lowest_match.as_ref().map_or(first != last, |lowest| first < lowest && lowest <= last)
        };
        self.list_blocks().filter(may_match).collect()
    }

    pub fn sum_raw_bytes(&self) -> u64 {
        self.list_blocks().map(|block| block.summary.raw_bytes).sum()
    }
}

impl Layer for Segment {
    fn get_positions(&self) -> PositionRange {
        self.positions.clone()
    }

    fn scan_versions<'a>(&'a self, key: &'a RecordKey, positions: PositionRange, order: Order) -> Rows<'a, LogEntry> {
        let sources = self.runs.iter().map(|run| run.scan_versions(key, positions.clone(), order));
        self.load_external_values(match order {
            Order::OldestFirst => merge_rows(sources, |left, right| left.position < right.position),
            Order::NewestFirst => merge_rows(sources, |left, right| left.position > right.position),
        })
    }

    fn find_snapshot(
        &self,
        key: &RecordKey,
        as_of: WritePosition,
        lost_entry_count: u64,
    ) -> Result<Option<Checkpoint>> {
        let find_in_run = |run: &'_ BlockRun| {
            let blocks = run.select_blocks(key, &(WritePosition(0)..=as_of)).iter().rev();
            blocks.filter_map(|block| block.find_snapshot(key, as_of, lost_entry_count).transpose()).next()
        };
        let snapshots = self.runs.iter().filter_map(find_in_run);
        let newest = snapshots.process_results(|snapshots| snapshots.max_by_key(|snapshot| snapshot.position))?;
        let Some(snapshot) = newest else { return Ok(None) };
        // A merge by key range may have added blocks with later entries. Only the snapshot's own is known to have none.
        let positions = snapshot.position..=*self.positions.end();
        let blocks = self.runs.iter().flat_map(|run| run.select_blocks(key, &positions));
        let is_final = snapshot.is_final
            && blocks.map(|block| block.may_contain_key(key).map(usize::from)).sum::<Result<usize>>()? == 1;
        let position = if is_final { as_of.min(*self.positions.end()) } else { snapshot.position };
        Ok(STATE_FORMAT.decode(&snapshot.encoded_state).ok().map(|state| Checkpoint { position, state }))
    }

    fn scan_keys(&self, start: RecordKey, order: SortOrder) -> Rows<'_, RecordKey> {
        merge_distinct_rows(self.runs.iter().map(|run| run.scan_keys(start.clone(), order)), order)
    }

    fn scan_changes(&self, feed: Feed, filter: &ChangeFilter, start: WritePosition) -> Rows<'_, LogEntry> {
        let blocks = self.select_blocks(filter).into_iter().filter(|block| start <= *block.summary.positions.end());
        let sources = blocks.map(|block| -> Rows<'_, _> {
            match filter.collection.as_deref().map_or(Ok(true), |collection| block.may_contain_collection(collection)) {
                Ok(true) => Box::new(block.scan_pointers(feed, start).map_ok(move |pointer| (pointer, block))),
                result => Box::new(result.err().map(Err).into_iter()),
            }
        });
        let pointers = merge_rows(sources.collect_vec(), |(left, _), (right, _)| left.position < right.position);
        let filter = filter.clone();
        let read_entry = move |(pointer, block): (_, &Block)| {
            let entry = block.read_entry(pointer)?;
            if filter.matches_key(&entry.key) { self.load_external_value(entry) } else { Ok(Some(entry)) }
        };
        Box::new(pointers.filter_map(move |row| row.and_then(&read_entry).transpose()))
    }

    fn scan_receipts(&self, write_id: WriteId) -> Rows<'_, Receipt> {
        let is_lost = |position| self.external_values.get(&position).is_some_and(ExternalValue::is_lost);
        let receipts = self.list_blocks().flat_map(move |block| block.scan_receipts(write_id));
        Box::new(receipts.filter_ok(move |receipt| !is_lost(receipt.position)))
    }

    fn get_last_sequence(&self, producer: ProducerId) -> Option<u64> {
        self.last_sequences.get(&producer).copied()
    }

    fn list_producers(&self, range: RangeInclusive<ProducerId>) -> Vec<ProducerId> {
        self.last_sequences.range(range).map(|(&producer, _)| producer).collect()
    }
}

/// Blocks with ascending, disjoint key ranges.
struct BlockRun(Vec<Block>);

impl BlockRun {
    /// Returns the blocks whose range may hold an entry of `key` within `positions`.
    fn select_blocks(&self, key: &RecordKey, positions: &PositionRange) -> &[Block] {
        let (first, last) = positions.clone().into_inner();
        let compare =
            |(block_key, block_position): &EntryKey, position| (block_key, *block_position).cmp(&(key, position));
        let blocks = &self.0[self.0.partition_point(|block| compare(&block.summary.last_key, first).is_lt())..];
        &blocks[..blocks.partition_point(|block| compare(&block.summary.first_key, last).is_le())]
    }

    fn scan_versions<'a>(&'a self, key: &'a RecordKey, positions: PositionRange, order: Order) -> Rows<'a, LogEntry> {
        let blocks = order.arrange(self.select_blocks(key, &positions).iter());
        Box::new(blocks.flat_map(move |block| block.scan_versions(key, positions.clone(), order)))
    }

    /// Seeks past each key, so the cost does not depend on how many versions it has.
    fn scan_keys(&self, start: RecordKey, order: SortOrder) -> Rows<'_, RecordKey> {
        if order == SortOrder::Descending {
            let last_key = self.find_previous_key((start, WritePosition(u64::MAX)));
            return Box::new(std::iter::successors(last_key, |next| {
                self.find_previous_key((next.as_ref().ok()?.clone(), WritePosition(0)))
            }));
        }
        let first_key = self.find_next_key((start, WritePosition(0)));
        Box::new(std::iter::successors(first_key, |previous| {
            self.find_next_key((previous.as_ref().ok()?.clone(), WritePosition(u64::MAX)))
        }))
    }

    fn find_previous_key(&self, end: EntryKey) -> Option<Result<RecordKey>> {
        let block = self.0[..self.0.partition_point(|block| block.summary.first_key <= end)].last()?;
        block.scan_backward(end).map_ok(|entry| entry.key).next()
    }

    fn find_next_key(&self, start: EntryKey) -> Option<Result<RecordKey>> {
        let block = self.0.get(self.0.partition_point(|block| block.summary.last_key < start))?;
        if start <= block.summary.first_key {
            return Some(Ok(block.summary.first_key.0.clone()));
        }
        block.scan_forward(start).map_ok(|entry| entry.key).next()
    }
}
