//! The reads of one view that the evaluation of writes and the execution of queries need.

use std::collections::BTreeSet;

use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_model::erasure::ErasureIndex;
use pallas_model::execution::{self, EmptyRanges, QuerySource};
use pallas_model::record::{KeyState, LogReader};
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::index::{IndexCursor, IndexDefinition};
use pallas_wire::query::{ChangeFilter, SortOrder};
use pallas_wire::write::Receipt;

use super::block::{Feed, get_decoded_bytes};
use super::error::{Result, StoreError};
use super::get_next_position;
use super::layer::Order;
use super::rows::merge_distinct_rows;
use super::view::{View, get_replayed_bytes};
use super::workers::{Priority, map_in_parallel};

/// Several chunks for each worker even out their costs.
const MAX_CHUNK_COUNT: usize = 24;
/// Reading fewer records takes less time than starting a thread.
const MIN_CHUNK_IDS: usize = 64;

type Rows<'a, T> = execution::Rows<'a, T, StoreError>;

impl super::RecordStore {
    pub fn build_frames(&self, job: &mut pallas_server_core::FrameJob) {
        job.build_frames(&*self.shared.get_view());
    }
}

impl LogReader for View {
    type Error = StoreError;

    fn get_last_position(&self) -> WritePosition {
        self.get_position()
    }

    fn read_key_state(&self, key: &RecordKey, as_of: WritePosition) -> Result<KeyState> {
        View::read_key_state(self, key, as_of)
    }

    fn find_conflict(&self, position: WritePosition) -> Result<Option<LogEntry>> {
        let (filter, after) = (ChangeFilter::default(), WritePosition(position.0.saturating_sub(1)));
        let entry = self.scan_conflicts(&filter, after).next().transpose()?;
        Ok(entry.filter(|entry| entry.position == position))
    }

    fn list_descriptor_keys(&self, prefix: &str) -> Result<BTreeSet<RecordKey>> {
        let keys = self.scan_collection_keys(RecordKey { collection: ATTACHMENT_COLLECTION.into(), id: prefix.into() });
        keys.take_while(|key| key.as_ref().map_or(true, |key| key.id.starts_with(prefix))).collect()
    }

    fn find_last_untagged_opening(&self, store_tag: [u8; 3]) -> Result<Option<(WriteId, WritePosition)>> {
        let last_writes = self.list_last_writes_of(ProducerId::get_untagged_range(store_tag));
        let untagged_writes = last_writes.into_iter().rev().filter(|id| id.producer.precedes_store_tag(store_tag));
        let mut receipts = untagged_writes.map(|id| View::find_receipt(self, WriteId { sequence: 1, ..id }));
        Ok(receipts.find_map(Result::transpose).transpose()?.map(|receipt| (receipt.write_id, receipt.position)))
    }
}

impl QuerySource for View {
    fn get_erasures(&self) -> ErasureIndex {
        self.erasures.clone()
    }

    fn find_receipt(&self, write_id: WriteId) -> Result<Option<Receipt>> {
        View::find_receipt(self, write_id)
    }

    fn find_last_write(&self, producer: ProducerId) -> Option<WriteId> {
        View::find_last_write(self, producer)
    }

    fn scan_keys(&self, start: RecordKey, order: SortOrder) -> Rows<'_, RecordKey> {
        View::scan_keys(self, &start, order)
    }

    fn scan_changed_keys(&self, start: RecordKey, since: WritePosition) -> Rows<'_, RecordKey> {
        let layers = self.select_layers(get_next_position(since)..=self.get_position());
        merge_distinct_rows(
            layers.map(|layer| layer.scan_keys(start.clone(), SortOrder::Ascending)),
            SortOrder::Ascending,
        )
    }

    fn scan_history<'a>(&'a self, key: &'a RecordKey, after: WritePosition) -> Rows<'a, LogEntry> {
        self.scan_versions(key, get_next_position(after)..=self.get_position(), Order::OldestFirst)
    }

    fn scan_changes<'a>(&'a self, filter: &'a ChangeFilter, after: WritePosition) -> Rows<'a, LogEntry> {
        View::scan_changes(self, Feed::All, filter, after)
    }

    fn scan_conflicts<'a>(&'a self, filter: &'a ChangeFilter, after: WritePosition) -> Rows<'a, LogEntry> {
        View::scan_changes(self, Feed::Conflicts, filter, after)
    }

    fn get_decoded_bytes(&self) -> u64 {
        get_decoded_bytes() + get_replayed_bytes()
    }

    fn get_empty_ranges(&self) -> Option<&EmptyRanges> {
        Some(&self.checkpoints.empty_ranges)
    }

    fn map_id_chunks<T: Send>(
        &self,
        ids: &[String],
        read_chunk: impl Fn(&Self, &[String]) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let chunks = ids.chunks(ids.len().div_ceil(MAX_CHUNK_COUNT).max(MIN_CHUNK_IDS));
        map_in_parallel(chunks.map(Ok), Priority::Background, |ids| read_chunk(self, ids))
    }

    fn find_index(&self, name: &str) -> Result<Option<IndexDefinition>> {
        Ok(self.indexes.get(name).map(|index| IndexDefinition::clone(&index.definition)))
    }

    fn scan_index(&self, name: &str, start: IndexCursor, order: SortOrder) -> Option<Rows<'_, IndexCursor>> {
        let index = self.indexes.get(name)?;
        let runs = self.get_index_runs(&index.definition)?;
        let sources = runs.iter().flat_map(|runs| runs.iter()).map(|run| run.scan_rows(start.clone(), order));
        Some(merge_distinct_rows(sources.chain(index.scan_tail(&start, order)), order))
    }
}
