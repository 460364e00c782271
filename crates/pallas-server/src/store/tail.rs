//! The saved entries that no segment holds yet. They are kept in memory; the batch log makes them durable.

use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_wire::query::{ChangeFilter, SortOrder};
use pallas_wire::write::Receipt;
use rpds::{HashTrieMapSync, RedBlackTreeMapSync};

use super::block::{EntryKey, Feed, create_entry_receipt};
use super::checkpoints::{Checkpoint, get_value_size};
use super::content::PlacedContent;
use super::layer::{Layer, Order};
use super::rows::Rows;
use super::table::Row;
use super::{PositionRange, get_next_position};

/// Larger records are replayed on each read, so that small edits of many large records cannot fill the memory.
const MAX_STATE_BYTES: usize = 16 << 10;

/// The maps are persistent, so a clone takes constant time and shares all nodes.
#[derive(Clone, Default)]
pub(super) struct Tail {
    pub sealed_position: WritePosition,
    by_position: RedBlackTreeMapSync<WritePosition, Arc<LogEntry>>,
    by_key: RedBlackTreeMapSync<EntryKey, Arc<LogEntry>>,
    /// The position of each write's first entry.
    by_write_id: HashTrieMapSync<WriteId, WritePosition>,
    last_sequences: HashTrieMapSync<ProducerId, u64>,
    /// The current state of records that the tail changed.
    states: HashTrieMapSync<RecordKey, Checkpoint>,
    /// The entries whose values are in stripes already.
    pub placed_content: RedBlackTreeMapSync<WritePosition, PlacedContent>,
}

impl Tail {
    pub fn new(sealed_position: WritePosition) -> Self {
        Self { sealed_position, ..Self::default() }
    }

    pub fn get_last_position(&self) -> WritePosition {
        WritePosition(self.sealed_position.0 + self.by_position.size() as u64)
    }

    /// Appends the next entry. If it is effective, the caller then calls [`Self::set_state`] for its key.
    pub fn push_entry(&mut self, entry: Arc<LogEntry>) {
        let WriteId { producer, sequence } = entry.write_id;
        if !self.by_write_id.contains_key(&entry.write_id) {
            self.by_write_id.insert_mut(entry.write_id, entry.position);
        }
        if self.get_last_sequence(producer) < Some(sequence) {
            self.last_sequences.insert_mut(producer, sequence);
        }
        self.by_key.insert_mut(entry.get_key(), entry.clone());
        self.by_position.insert_mut(entry.position, entry);
    }

    pub fn get_state(&self, key: &RecordKey) -> Option<&Checkpoint> {
        self.states.get(key)
    }

    /// Records the current state of `key`, or that it is unknown.
    pub fn set_state(&mut self, key: RecordKey, current: Option<Checkpoint>) {
        match current.filter(fits_in_tail) {
            Some(current) => self.states.insert_mut(key, current),
            None => _ = self.states.remove_mut(&key),
        }
    }

    pub fn list_entries_from(&self, start: WritePosition) -> impl Iterator<Item = &Arc<LogEntry>> {
        self.by_position.range(start..).map(|(_, entry)| entry)
    }

    pub fn list_placed_content(&self) -> impl Iterator<Item = (&LogEntry, PlacedContent)> {
        self.placed_content.iter().map(|(position, content)| (&*self.by_position[position], *content))
    }

    pub fn scan_in_key_order(&self) -> Rows<'_, LogEntry> {
        clone_entries(self.by_key.values())
    }
}

impl Layer for Tail {
    fn get_positions(&self) -> PositionRange {
        get_next_position(self.sealed_position)..=self.get_last_position()
    }

    fn scan_versions<'a>(&'a self, key: &'a RecordKey, positions: PositionRange, order: Order) -> Rows<'a, LogEntry> {
        let versions = self.by_key.range((key.clone(), *positions.start())..=(key.clone(), *positions.end()));
        clone_entries(order.arrange(versions).map(|(_, entry)| entry))
    }

    fn scan_keys(&self, start: RecordKey, order: SortOrder) -> Rows<'_, RecordKey> {
        if order == SortOrder::Descending {
            let find_previous_key =
                |end: EntryKey| self.by_key.range(..end).next_back().map(|((key, _), _)| key.clone());
            let last_key = find_previous_key((start, WritePosition(u64::MAX)));
            let keys = std::iter::successors(last_key, move |key| find_previous_key((key.clone(), WritePosition(0))));
            return Box::new(keys.map(Ok));
        }
        let find_next_key = |start: EntryKey| self.by_key.range(start..).next().map(|((key, _), _)| key.clone());
        let first_key = find_next_key((start, WritePosition(0)));
        let keys = std::iter::successors(first_key, move |key| find_next_key((key.clone(), WritePosition(u64::MAX))));
        Box::new(keys.map(Ok))
    }

    fn scan_changes(&self, feed: Feed, _: &ChangeFilter, start: WritePosition) -> Rows<'_, LogEntry> {
        clone_entries(self.list_entries_from(start).filter(move |entry| feed.includes_entry(entry)))
    }

    fn scan_receipts(&self, write_id: WriteId) -> Rows<'_, Receipt> {
        let entries = self.by_write_id.get(&write_id).into_iter().flat_map(|start| self.list_entries_from(*start));
        Box::new(
            entries.take_while(move |entry| entry.write_id == write_id).map(|entry| Ok(create_entry_receipt(entry))),
        )
    }

    fn get_last_sequence(&self, producer: ProducerId) -> Option<u64> {
        self.last_sequences.get(&producer).copied()
    }

    fn list_producers(&self, range: RangeInclusive<ProducerId>) -> Vec<ProducerId> {
        self.last_sequences.keys().copied().filter(|producer| range.contains(producer)).collect()
    }
}

pub(super) fn fits_in_tail(checkpoint: &Checkpoint) -> bool {
    get_value_size(&checkpoint.state) <= MAX_STATE_BYTES
}

fn clone_entries<'a>(entries: impl Iterator<Item = &'a Arc<LogEntry>> + Send + 'a) -> Rows<'a, LogEntry> {
    Box::new(entries.map(|entry| Ok(LogEntry::clone(entry))))
}
