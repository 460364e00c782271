//! Applies this log's markers to salvaged writes, and makes salvaged markers take effect in this log (rule E4).

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason};
use pallas_wire::query::{ChangeFilter, MAX_PAGE_ITEMS, Query};
use pallas_wire::simulation::RareState;
use pallas_wire::write::{AdmittedWrite, Authorization, Change};

use super::Replay;
use super::queries::{QueryFailure, QueryRunner, SalvagedWrite, query_entries};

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

    /// Removes the values of `salvaged` that are erased by a marker which does not precede it in its own branch.
    pub(super) fn apply_markers(&mut self, mut salvaged: SalvagedWrite) -> SalvagedWrite {
        let position = salvaged.positions.as_ref().map(|positions| *positions.start());
        let end = BranchPosition { branch: self.branch, position: position.unwrap_or(WritePosition(u64::MAX)) };
        self.erasures.filter_write(&mut salvaged.admitted, |_, erasure| {
            erasure.is_logged_before(end, self.fork_position)
                || position.is_some() && self.last_sequences.contains_key(&erasure.write_id.producer)
        });
        salvaged.is_conflict |= salvaged.admitted.authorization == Authorization::Erased;
        salvaged
    }

    /// Returns a write to the collection of markers as this log takes it. It has no concurrent writes.
    pub(super) fn convert_marker_write(
        &self,
        SalvagedWrite { mut admitted, positions, .. }: SalvagedWrite,
    ) -> AdmittedWrite {
        let marker = ErasureMarker::from_write(&admitted.write);
        let Some(Change { key, .. }) = admitted.write.changes.pop() else { return admitted };
        let Some(mut marker) = marker else {
            // What the other branch had completed says nothing about this log's segments, so the marker stays as it is.
            admitted.write.changes.push(Change::new(
                RecordKey { id: format!("{}/update", key.id), ..key },
                Operation::Delete,
                "",
            ));
            return admitted;
        };
        RareState::ErasureSalvaged.record();
        if marker.reason == ErasureReason::AbandonedUploads {
            // Nobody ordered it, and the uploads may have been finished in this log. Its own sweep decides.
            (admitted.write.changes, marker.key_digests) = Default::default();
        }
        marker.is_complete = false;
        marker
            .origins
            .extend(positions.map(|positions| BranchPosition { branch: self.branch, position: *positions.end() }));
        admitted.write.changes.push(Change::new(key, Operation::Put, marker.encode()));
        admitted
    }
}
