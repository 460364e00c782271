//! Applies this log's markers to salvaged writes (rule E4).

use std::collections::BTreeSet;

use pallas_codec::entry::WritePosition;
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::erasure::{BranchPosition, Erasure, ErasureMarker, ErasureReason};
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Query};
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Write};

use super::queries::{QueryFailure, QueryRunner, SalvagedWrite, query_entries};
use super::{Replay, derive_write_id};
use crate::erasure::SERVER_AUTHOR;

impl Replay {
    /// Reads the markers that the log has gained since the last plan.
    pub(super) fn read_new_markers(&mut self, run_query: QueryRunner<'_>) -> Result<(), QueryFailure> {
        let mut cursor = Some(self.marker_cursor);
        while let Some(after) = cursor {
            let filter = ChangeFilter { collection: Some(ERASURE_COLLECTION.into()), id_prefix: String::new() };
            let page = query_entries(run_query, Query::Changes { filter, after, limit: MAX_PAGE_ITEMS })?;
            self.erasures.index.add_entries(&page.items);
            self.marker_cursor = page.items.last().map_or(after, |entry| entry.position);
            cursor = page.next;
        }
        Ok(())
    }

    /// Returns whether the write at `position` of the branch, made at `time_ms`, follows `erasure` there.
    pub(super) fn knows_erasure(&self, position: Option<WritePosition>, time_ms: i64, erasure: &Erasure) -> bool {
        let end = BranchPosition { branch: self.branch, position: position.unwrap_or(WritePosition(u64::MAX)) };
        erasure.is_known(end, self.fork_position, time_ms)
            || position.is_some() && self.last_sequences.contains_key(&erasure.write_id.producer)
    }

    /// Removes the values of `salvaged` that are erased by a marker which does not precede it in its own branch. If it
    /// `is_effective` there, its changes to other records still take effect. Markers that must precede it join `planned`.
    pub(super) fn apply_markers(
        &mut self,
        run_query: QueryRunner<'_>,
        mut salvaged: SalvagedWrite,
        is_effective: bool,
        planned: &mut Vec<AdmittedWrite>,
    ) -> Result<SalvagedWrite, QueryFailure> {
        if !salvaged.admitted.write.changes.iter().any(|change| self.erasures.may_filter_change(change)) {
            return Ok(salvaged);
        }
        let position = salvaged.positions.as_ref().map(|positions| *positions.start());
        let (original, mut filter) = (salvaged.admitted.clone(), std::mem::take(&mut self.erasures));
        let is_known = |_: &Change, erasure: &Erasure| self.knows_erasure(position, original.write.time_ms, erasure);
        let removed = filter.remove_erased_values(&mut salvaged.admitted, is_known);
        self.erasures = filter;
        let mut is_separable = is_effective;
        for change in &removed {
            planned.extend(self.create_upload_marker(&original.write, change));
            is_separable = is_separable && self.met_shared_precondition(run_query, change)?;
        }
        let removed_keys = BTreeSet::from_iter(removed.iter().map(|change| &change.key));
        let mut remainder = original;
        remainder.write.changes.retain(|change| !removed_keys.contains(&change.key));
        if is_separable && !remainder.write.changes.is_empty() {
            salvaged.admitted = remainder;
        }
        salvaged.is_conflict |= salvaged.admitted.authorization == Authorization::Erased;
        Ok(salvaged)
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

    /// Returns false if `change` requires a version from before the fork that its record may not have had there.
    fn met_shared_precondition(&self, run_query: QueryRunner<'_>, change: &Change) -> Result<bool, QueryFailure> {
        let mut cursor = change.if_version;
        while let Some(after) = cursor.filter(|&after| after < self.fork_position) {
            let page =
                query_entries(run_query, Query::History { key: change.key.clone(), after, limit: MAX_PAGE_ITEMS })?;
            if page.items.iter().any(|entry| entry.position <= self.fork_position && entry.outcome.is_effective()) {
                return Ok(false);
            }
            cursor = page.next;
        }
        Ok(true)
    }
}
