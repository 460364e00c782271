//! An immutable snapshot of the whole log. Readers hold one without any lock; a writer edits a clone and publishes it.

mod index;
mod replay;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_model::erasure::ErasureIndex;
use pallas_model::record::Evaluator;
use pallas_server_core::erasure::read_markers;
use pallas_wire::query::{ChangeFilter, SortOrder};
use pallas_wire::write::{AdmittedWrite, Receipt};

use self::index::Index;
pub(super) use self::replay::get_replayed_bytes;
use super::block::Feed;
use super::checkpoints::{Checkpoint, Checkpoints};
use super::content::PlacedContent;
use super::error::{Result, StoreError};
use super::layer::{Layer, Order};
use super::rows::{Rows, merge_distinct_rows, take_rows_while};
use super::segment::Segment;
use super::tail::Tail;
use super::{PositionRange, get_next_position};

#[derive(Clone, Default)]
pub(super) struct View {
    /// Contiguous from position 1, oldest first.
    pub segments: Arc<[Arc<Segment>]>,
    pub tail: Tail,
    /// The secondary indexes by name.
    pub indexes: BTreeMap<String, Index>,
    pub checkpoints: Arc<Checkpoints>,
    pub erasures: ErasureIndex,
}

impl View {
    /// Returns the view of `segments` with an empty tail.
    pub fn new(segments: Arc<[Arc<Segment>]>, checkpoints: Arc<Checkpoints>) -> Result<Self> {
        let tail = Tail::new(segments.last().map(|segment| *segment.positions.end()).unwrap_or_default());
        let mut view =
            Self { segments, tail, indexes: BTreeMap::new(), checkpoints, erasures: ErasureIndex::default() };
        view.erasures = read_markers(&view)?.iter().collect();
        view.reload_indexes()?;
        Ok(view)
    }

    pub fn get_position(&self) -> WritePosition {
        self.tail.get_last_position()
    }

    pub fn sum_sealed_raw_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.sum_raw_bytes()).sum()
    }

    pub fn apply_writes(&mut self, writes: &[AdmittedWrite]) -> Result<Vec<Receipt>> {
        let start = get_next_position(self.get_position());
        self.prefetch_states(writes)?;
        let mut receipts = Vec::with_capacity(writes.len());
        while receipts.len() < writes.len() {
            let (mut evaluator, mut position) = (Evaluator::new(&*self), self.get_position());
            while let Some(write) = writes.get(receipts.len()).filter(|_| !evaluator.is_full()) {
                let receipt = evaluator.evaluate_write(write, get_next_position(position))?;
                position = receipt.position;
                receipts.push(receipt);
            }
            let evaluated = evaluator.finish();
            evaluated.entries.into_iter().for_each(|entry| self.tail.push_entry(Arc::new(entry)));
            for (key, state) in evaluated.states {
                self.tail.set_state(key, Some(Checkpoint { position, state }));
            }
        }
        writes.iter().zip(&receipts).try_for_each(|(admitted, receipt)| self.record_content(admitted, receipt))?;
        self.erasures.add_entries(self.tail.list_entries_from(start).map(Arc::as_ref));
        self.update_indexes(start)?;
        self.checkpoints.unpin_checkpoints(self.tail.list_entries_from(start).map(|entry| &entry.key));
        Ok(receipts)
    }

    /// Remembers the stripe with the content of `admitted`, so that its seal takes that over.
    fn record_content(
        &mut self,
        AdmittedWrite { write, content, .. }: &AdmittedWrite,
        receipt: &Receipt,
    ) -> Result<()> {
        let Some(reference) = content else { return Ok(()) };
        let index = write.find_content().and(write.find_chunk_index()).ok_or(StoreError::MissingContent(write.id))?;
        let position = WritePosition(receipt.position.0 + 1 - write.position_count() + index as u64);
        let placed = PlacedContent { stripe: reference.stripe.content, chunk_count: reference.chunk_count as usize };
        self.tail.placed_content.insert_mut(position, placed);
        Ok(())
    }

    /// Appends the entries of `source` that continue this view.
    pub fn catch_up_with(&mut self, source: &Tail) -> Result<()> {
        if self.get_position() < source.sealed_position {
            return Ok(());
        }
        let start = get_next_position(self.get_position());
        for (&position, &placed) in source.placed_content.range(start..) {
            self.tail.placed_content.insert_mut(position, placed);
        }
        self.append_entries(source.list_entries_from(start), source)
    }

    /// Appends evaluated `entries`. Their records get the states in `source`, or are replayed when they are read.
    pub fn append_entries<'a>(
        &mut self,
        entries: impl Iterator<Item = &'a Arc<LogEntry>>,
        source: &Tail,
    ) -> Result<()> {
        let start = get_next_position(self.get_position());
        for entry in entries {
            self.tail.push_entry(entry.clone());
            self.tail.set_state(entry.key.clone(), source.get_state(&entry.key).cloned());
        }
        self.erasures.add_entries(self.tail.list_entries_from(start).map(Arc::as_ref));
        self.update_indexes(start)
    }

    pub fn scan_versions<'a>(
        &'a self,
        key: &'a RecordKey,
        positions: PositionRange,
        order: Order,
    ) -> Rows<'a, LogEntry> {
        let layers = order.arrange(self.select_layers(positions.clone()));
        Box::new(layers.flat_map(move |layer| layer.scan_versions(key, positions.clone(), order)))
    }

    /// Yields each key from `start` on that has an entry, deleted records included.
    pub fn scan_keys(&self, start: &RecordKey, order: SortOrder) -> Rows<'_, RecordKey> {
        merge_distinct_rows(self.list_layers().map(|layer| layer.scan_keys(start.clone(), order)), order)
    }

    /// As [`Self::scan_keys`], within the collection of `start`.
    pub fn scan_collection_keys(&self, start: RecordKey) -> Rows<'_, RecordKey> {
        take_rows_while(self.scan_keys(&start, SortOrder::Ascending), move |key| key.collection == start.collection)
    }

    /// Yields the entries of `feed` after `after`, in commit order. It may omit those that `filter` does not match.
    pub fn scan_changes<'a>(
        &'a self,
        feed: Feed,
        filter: &'a ChangeFilter,
        after: WritePosition,
    ) -> Rows<'a, LogEntry> {
        let start = get_next_position(after);
        let layers = self.select_layers(start..=self.get_position());
        Box::new(layers.flat_map(move |layer| layer.scan_changes(feed, filter, start)))
    }

    pub fn find_receipt(&self, write_id: WriteId) -> Result<Option<Receipt>> {
        let may_hold_write = |layer: &&dyn Layer| layer.get_last_sequence(write_id.producer) >= Some(write_id.sequence);
        // Segments end between batches, so all entries of a write are in one layer.
        for layer in self.list_layers().filter(may_hold_write) {
            let entry_receipts: Vec<Receipt> = layer.scan_receipts(write_id).try_collect()?;
            if let Some(receipt) = combine_receipts(&entry_receipts) {
                return Ok(Some(receipt));
            }
        }
        Ok(None)
    }

    pub fn find_last_write(&self, producer: ProducerId) -> Option<WriteId> {
        let sequence = self.list_layers().filter_map(|layer| layer.get_last_sequence(producer)).max()?;
        Some(WriteId { producer, sequence })
    }

    pub fn list_last_writes(&self) -> Vec<WriteId> {
        self.list_last_writes_of(ProducerId([0; 12])..=ProducerId([u8::MAX; 12]))
    }

    pub fn list_last_writes_of(&self, range: RangeInclusive<ProducerId>) -> Vec<WriteId> {
        let producers = BTreeSet::from_iter(self.list_layers().flat_map(|layer| layer.list_producers(range.clone())));
        producers.into_iter().filter_map(|producer| self.find_last_write(producer)).collect()
    }

    fn list_layers(&self) -> impl DoubleEndedIterator<Item = &dyn Layer> {
        self.segments.iter().map(|segment| &**segment as &dyn Layer).chain([&self.tail as &dyn Layer])
    }

    pub fn select_layers(&self, positions: PositionRange) -> impl DoubleEndedIterator<Item = &dyn Layer> {
        self.list_layers().filter(move |layer| layer.overlaps_positions(&positions))
    }
}

/// Returns the receipt of the write whose entries have `entry_receipts`.
pub(super) fn combine_receipts(entry_receipts: &[Receipt]) -> Option<Receipt> {
    let last = *entry_receipts.iter().max_by_key(|receipt| receipt.position)?;
    let has_overwritten = entry_receipts.iter().any(|receipt| receipt.outcome == Outcome::Overwrote);
    Some(if has_overwritten { Receipt { outcome: Outcome::Overwrote, ..last } } else { last })
}
