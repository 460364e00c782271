//! Applies this log's markers to salvaged writes (rule E4).

use std::collections::BTreeSet;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_model::erasure::Erasure;
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason};
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Query};
use pallas_wire::write::{AdmittedWrite, Change, Write};

use super::Replay;
use super::origins::Rank;
use super::queries::{QueryFailure, QueryRunner, query_entries};
use super::write_ids::derive_write_id;
use crate::erasure::SERVER_AUTHOR;

impl Replay {
    /// Reads the markers that the log has gained since the last plan.
    pub(super) fn read_new_markers(&mut self, run_query: QueryRunner<'_>) -> Result<(), QueryFailure> {
        let mut cursor = Some(self.marker_cursor);
        while let Some(after) = cursor {
            let filter = ChangeFilter { collection: Some(ERASURE_COLLECTION.into()), id_prefix: String::new() };
            let page = query_entries(run_query, Query::Changes { filter, after, limit: MAX_PAGE_ITEMS })?;
            self.erasures.index.add_entries(&page.items);
            let markers =
                page.items.iter().filter_map(|entry| ErasureMarker::parse(&entry.key, entry.operation, &entry.value));
            self.listed_uploads.extend(markers.flat_map(|marker| marker.listed_uploads));
            if !page.items.is_empty() {
                // An erased entry is no rival.
                self.records.clear();
            }
            self.marker_cursor = page.items.last().map_or(after, |entry| entry.position);
            cursor = page.next;
        }
        Ok(())
    }

    /// Returns whether the write with `rank`, made at `time_ms`, may follow `erasure` in the branch.
    pub(super) fn knows_erasure(&self, rank: Rank, time_ms: i64, erasure: &Erasure) -> bool {
        let end = BranchPosition { branch: self.fork.branch, position: rank.position };
        match self.origins.find_marker_rank(erasure.write_id) {
            Some(marker_rank) => !rank.certainly_precedes(marker_rank, self.fork.position),
            None => erasure.is_known(end, self.fork.position, time_ms),
        }
    }

    /// Returns whether the branch has the marker of `erasure` before `rank`.
    pub(super) fn follows_marker(&self, rank: Rank, erasure: &Erasure) -> bool {
        self.origins.find_marker_rank(erasure.write_id).is_some_and(|marker_rank| marker_rank < rank)
    }

    /// Returns the position up to which the entries of `key` are erased.
    pub(super) fn get_erased_position(&self, key: &RecordKey) -> WritePosition {
        self.erasures.index.find_erasure(key).map(|erasure| erasure.position).unwrap_or_default()
    }

    /// Removes the values of `admitted`, which has `rank`, that are erased by a marker which does not precede it in its
    /// own branch. If it `is_effective` there, its changes to other records still take effect. Markers that must precede
    /// it join `planned`.
    pub(super) fn apply_markers(
        &mut self,
        admitted: &mut AdmittedWrite,
        rank: Rank,
        is_effective: bool,
        planned: &mut Vec<AdmittedWrite>,
    ) {
        if !admitted.write.changes.iter().any(|change| self.erasures.may_filter_change(change)) {
            return;
        }
        let (mut original, mut filter) = (admitted.clone(), std::mem::take(&mut self.erasures));
        let is_known = |_: &Change, erasure: &Erasure| self.knows_erasure(rank, original.write.time_ms, erasure);
        let removed = filter.remove_erased_values(admitted, is_known);
        self.erasures = filter;
        planned.extend(removed.iter().filter_map(|change| self.create_upload_marker(&original.write, change)));
        let removed_keys = BTreeSet::from_iter(removed.iter().map(|change| &change.key));
        original.write.changes.retain(|change| !removed_keys.contains(&change.key));
        if is_effective && !original.write.changes.is_empty() {
            *admitted = original;
        }
    }

    /// Returns a marker for the upload that `change`, an erased change of `write`, publishes. The chunks of an imported
    /// upload do not name their record, so only this marker lets a survey find them.
    fn create_upload_marker(&self, write: &Write, change: &Change) -> Option<AdmittedWrite> {
        let upload = Attachment::parse(&change.key, &change.value)?.create_progress_key();
        let has_progress_record = write.changes.iter().any(|change| change.key == upload);
        (!has_progress_record && self.erasures.index.find_erasure(&upload).is_none()).then(|| {
            let id = derive_write_id(write.id, &upload);
            let changes = ErasureMarker::create_changes(id.producer.to_string(), ErasureReason::Record, &[upload]);
            let marker = Write { id, previous_producer_write: None, time_ms: write.time_ms, changes };
            AdmittedWrite::new(marker, SERVER_AUTHOR.into())
        })
    }
}
