//! A contiguous range of the log, as blocks in key order.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::index::IndexDefinition;
use pallas_wire::query::{ChangeFilter, SortOrder};
use pallas_wire::write::Receipt;
use parking_lot::Mutex;

use super::PositionRange;
use super::block::{Block, EntryKey, Feed};
use super::dictionary::DictionaryPart;
use super::error::{Result, StoreError};
use super::index_run::IndexRun;
use super::layer::{Layer, Order};
use super::rows::{Rows, flatten_rows, merge_distinct_rows, merge_rows, take_rows_while};

pub(super) struct Segment {
    /// See [`compute_segment_id`].
    pub id: Hash,
    pub positions: PositionRange,
    /// Whether a forced recovery has given up the entries at some of the positions.
    pub has_gaps: bool,
    /// The blocks with many entries and the standalone blocks. Their keys interleave, so each kind is a run of its own.
    runs: Vec<BlockRun>,
    pub dictionary_parts: Vec<DictionaryPart>,
    last_sequences: BTreeMap<ProducerId, u64>,
    /// The secondary indexes that are ready.
    pub indexes: Mutex<HashMap<IndexDefinition, Arc<[IndexRun]>>>,
}

/// Identifies a segment by the set of its stripes.
pub(super) fn compute_segment_id(stripe_hashes: impl Iterator<Item = Hash>) -> Hash {
    Hash::compute(&stripe_hashes.sorted().flat_map(|id| id.0).collect_vec())
}

impl Segment {
    /// Fails unless `blocks`, in any order, hold as many entries as `positions` has (any number with `has_gaps`), all
    /// within it.
    pub fn assemble(
        positions: PositionRange,
        has_gaps: bool,
        mut blocks: Vec<Block>,
        dictionary_parts: Vec<DictionaryPart>,
    ) -> Result<Self> {
        let mut last_sequences = BTreeMap::new();
        for block in &blocks {
            for (producer, sequence) in block.read_last_sequences()? {
                let last_sequence = last_sequences.entry(producer).or_default();
                *last_sequence = sequence.max(*last_sequence);
            }
        }
        let files = blocks.iter().map(|block| &block.file).chain(dictionary_parts.iter().map(|part| &part.file));
        let id = compute_segment_id(files.map(|file| file.name.id));
        blocks.sort_by(|left, right| left.summary.first_key.cmp(&right.summary.first_key));
        let (standalone, shared): (Vec<_>, Vec<_>) = blocks.into_iter().partition(|block| block.summary.is_standalone);
        let runs = [shared, standalone].into_iter().filter(|blocks| !blocks.is_empty()).map(BlockRun).collect();
        let segment =
            Self { id, positions, has_gaps, runs, dictionary_parts, last_sequences, indexes: Mutex::default() };
        if segment.is_complete() {
            Ok(segment)
        } else {
            Err(StoreError::IncompleteRange { first: *segment.positions.start(), last: *segment.positions.end() })
        }
    }

    fn is_complete(&self) -> bool {
        let (first, last) = (self.positions.start(), self.positions.end());
        let summaries = || self.list_blocks().map(|block| &block.summary);
        (self.has_gaps || first.0 + summaries().map(|summary| summary.entry_count).sum::<u64>() == last.0 + 1)
            && summaries().all(|summary| first <= summary.positions.start() && summary.positions.end() <= last)
            && self
                .runs
                .iter()
                .all(|run| run.0.is_sorted_by(|left, right| left.summary.last_key < right.summary.first_key))
    }

    pub fn list_blocks(&self) -> impl Iterator<Item = &Block> {
        self.runs.iter().flat_map(|run| &run.0)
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
        match order {
            Order::OldestFirst => merge_rows(sources, |left, right| left.position < right.position),
            Order::NewestFirst => merge_rows(sources, |left, right| left.position > right.position),
        }
    }

    fn scan_keys(&self, start: RecordKey, order: SortOrder) -> Rows<'_, RecordKey> {
        merge_distinct_rows(self.runs.iter().map(|run| run.scan_keys(start.clone(), order)), order)
    }

    fn scan_changes(&self, feed: Feed, filter: &ChangeFilter, start: WritePosition) -> Rows<'_, LogEntry> {
        let blocks = self.select_blocks(filter).into_iter().filter(|block| start <= *block.summary.positions.end());
        let sources = blocks.map(|block| -> Rows<'_, _> {
            Box::new(block.scan_pointers(feed, start).map_ok(move |pointer| (pointer, block)))
        });
        let pointers = merge_rows(sources, |(left, _), (right, _)| left.position < right.position);
        Box::new(pointers.map(|row| row.and_then(|(pointer, block)| block.read_entry(pointer))))
    }

    fn scan_receipts(&self, write_id: WriteId) -> Rows<'_, Receipt> {
        Box::new(self.list_blocks().flat_map(move |block| block.scan_receipts(write_id)))
    }

    fn get_last_sequence(&self, producer: ProducerId) -> Option<u64> {
        self.last_sequences.get(&producer).copied()
    }

    fn list_producers(&self) -> Vec<ProducerId> {
        self.last_sequences.keys().copied().collect()
    }
}

/// Blocks with ascending, disjoint key ranges.
struct BlockRun(Vec<Block>);

impl BlockRun {
    fn scan_versions<'a>(&'a self, key: &'a RecordKey, positions: PositionRange, order: Order) -> Rows<'a, LogEntry> {
        let (first, last) = positions.clone().into_inner();
        let compare =
            |(block_key, block_position): &EntryKey, position| (block_key, *block_position).cmp(&(key, position));
        let blocks = &self.0[self.0.partition_point(|block| compare(&block.summary.last_key, first).is_lt())..];
        let blocks = &blocks[..blocks.partition_point(|block| compare(&block.summary.first_key, last).is_le())];
        let entries = order.arrange(blocks.iter()).flat_map(move |block| {
            flatten_rows(block.may_contain_key(key).map(|may_contain| match order {
                _ if !may_contain => Box::new(std::iter::empty()),
                Order::OldestFirst => block.scan_forward((key.clone(), first)),
                Order::NewestFirst => block.scan_backward((key.clone(), last)),
            }))
        });
        take_rows_while(Box::new(entries), move |entry| entry.key == *key && positions.contains(&entry.position))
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
