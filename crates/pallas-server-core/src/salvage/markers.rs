//! Decides what a salvaged marker erases in this log (rule E7).
//!
//! It enters the log at the end, where it would erase every entry of its keys. If a record may have a value that must
//! stay, the marker *retains* it, and a [purge](super::purge) erases the other values one by one.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_wire::attachment::{Attachment, get_progress_id, is_progress_key};
use pallas_wire::collection::{
    ATTACHMENT_COLLECTION, CHUNK_COLLECTION, PLACEHOLDER_COLLECTION, get_owning_collection, is_reserved_collection,
};
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason, compute_key_digest, hash_key};
use pallas_wire::simulation::RareState;
use pallas_wire::write::{AdmittedWrite, Change, Write};

use super::Replay;
use super::effects::is_edit;
use super::erasures::{BranchErasure, LoggedMarker, find_record_key};
use super::history::{Source, create_state_change};
use super::origins::Rank;
use super::queries::{
    QueryResult, QueryRunner, find_entry, find_record, list_attachments, read_history, read_logged_entries,
};
use super::source::SalvagedWrite;

impl Replay {
    /// Returns the next writes for `salvaged`, a write to the collection of markers: those of a purge, and then
    /// `salvaged` as this log takes it. All earlier writes must be applied.
    pub(super) fn plan_marker(
        &mut self,
        run_query: QueryRunner<'_>,
        salvaged: SalvagedWrite,
    ) -> QueryResult<Vec<AdmittedWrite>> {
        let AdmittedWrite { write, device, .. } = salvaged.admitted;
        let (marker, mut keys) =
            (ErasureMarker::from_write(&write), Vec::from_iter(write.changes.iter().map(|change| change.key.clone())));
        let (Some(key), Some(origin)) = (keys.pop(), salvaged.origins.last()) else { return Ok(Vec::new()) };
        let create_write = |changes| vec![AdmittedWrite::new(Write { changes, ..write }, device.clone())];
        let Some(mut marker) = marker else {
            // What the other branch had completed says nothing about this log's segments, so the marker stays as it is.
            let update_key = RecordKey { id: format!("{}/update", key.id), ..key };
            return Ok(create_write(vec![Change::new(update_key, Operation::Delete, "")]));
        };
        RareState::ErasureSalvaged.record();
        let (rank, branch) = (origin.rank, self.fork.branch);
        marker.origins.push(BranchPosition { branch, position: self.get_min_position(&marker, rank) });
        let mut purged_keys = BTreeSet::new();
        // These positions name entries of the other log.
        marker.listed_uploads.clear();
        for position in std::mem::take(&mut marker.erased_positions) {
            marker.erased_origins.push(BranchPosition { branch, position });
            let entry = self.find_branch_entry(run_query, position)?;
            purged_keys.extend(entry.and_then(|entry| find_record_key(&entry.key, &entry.value)));
        }
        let mut pending = LoggedMarker { marker, key, position: WritePosition(u64::MAX), time_ms: write.time_ms };
        let erased_keys = self.select_erased_keys(run_query, &mut pending, rank, &keys)?;
        keys.retain(|key| !is_reserved_collection(&key.collection));
        purged_keys.extend(keys.iter().filter(|key| !erased_keys.contains(key)).cloned());
        for key in &purged_keys {
            if let Some(planned) = self.plan_purge(run_query, key, Some(&pending))? {
                return Ok(planned);
            }
        }
        for key in keys.iter().filter(|key| !erased_keys.contains(key)) {
            if let Some(deletion) = self.plan_omitted_deletion(run_query, key, &pending)? {
                return Ok(vec![deletion]);
            }
        }
        // A write may be saved between the purge and the marker, and an erased record may have a descriptor that stays.
        self.unpurged_keys.extend(purged_keys.into_iter().chain(keys));
        let LoggedMarker { mut marker, key, .. } = pending;
        (marker.key_digests, marker.is_complete) = (erased_keys.iter().map(compute_key_digest).collect(), false);
        marker.planned_position = None;
        let deletions = erased_keys.into_iter().map(|key| Change::new(key, Operation::Delete, ""));
        Ok(create_write(deletions.chain([Change::new(key, Operation::Put, marker.encode())]).collect()))
    }

    /// Returns those of `keys` of which `pending`, which has `rank`, erases all entries, and records the others in it.
    fn select_erased_keys(
        &self,
        run_query: QueryRunner<'_>,
        pending: &mut LoggedMarker,
        rank: Rank,
        keys: &[RecordKey],
    ) -> QueryResult<Vec<RecordKey>> {
        let mut erased_keys = Vec::new();
        // A record precedes its attachments, and a progress key its chunks.
        for key in keys {
            let is_erased = match &*key.collection {
                ATTACHMENT_COLLECTION | PLACEHOLDER_COLLECTION => {
                    self.covers_descriptor(run_query, key, &erased_keys)?
                }
                CHUNK_COLLECTION if is_progress_key(key) => select_upload(run_query, &mut pending.marker, key)?,
                CHUNK_COLLECTION => {
                    let upload = RecordKey { collection: CHUNK_COLLECTION.into(), id: get_progress_id(key).into() };
                    erased_keys.contains(&upload) || self.erasures.filter.index.find_erasure(&upload).is_some()
                }
                _ => {
                    let min_position = self.get_min_position(&pending.marker, rank);
                    let erasure = BranchErasure { logged: pending, rank, min_position };
                    // All of this log follows the marker of a lost stripe.
                    let is_erased =
                        rank.position > self.fork.position && self.covers_record(run_query, key, erasure)?;
                    if !is_erased {
                        self.retain_record(run_query, &mut pending.marker, key, rank)?;
                    }
                    is_erased
                }
            };
            erased_keys.extend(is_erased.then(|| key.clone()));
        }
        Ok(erased_keys)
    }

    /// Returns whether `erasure` covers everything that this log has of the record `key`.
    fn covers_record(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        erasure: BranchErasure<'_>,
    ) -> QueryResult<bool> {
        // The devices that know only of another erasure must be able to create the record again.
        let follows_other_markers = self.erasures.iter_markers(hash_key(key)).all(|logged| {
            self.find_branch_erasure(logged, hash_key(key)).is_some_and(|other| other.rank < erasure.rank)
        });
        let entries = self.read_record_entries(run_query, key)?;
        let covered_indexes = self.list_covered_indexes(run_query, key, erasure, &entries)?;
        let has_kept_value = entries.iter().enumerate().any(|(index, logged)| {
            !covered_indexes.contains(&index) && !logged.entry.value.is_empty() && logged.source != Source::Generated
        });
        if !follows_other_markers || has_kept_value {
            return Ok(false);
        }
        // Only the entries of an unfinished upload show that it belongs to the record.
        let ranges = self
            .erasures
            .informed_writes
            .iter_ranges()
            .filter(|range| self.knows_erasure(range.marker, erasure) == Some(true));
        let changes = self
            .origins
            .iter_changes(Rank::from_position(self.origins.get_complete_position().min(erasure.rank.position)));
        let later_changes =
            changes.filter(|(_, origin)| self.origins.compare_ranks(origin.rank, erasure.rank) != Some(true));
        let mut later_writes = BTreeMap::from_iter(later_changes.map(|(id, origin)| (id.write_id, origin.rank)));
        self.queue.iter().for_each(|salvaged| _ = later_writes.remove(&salvaged.admitted.write.id));
        later_writes.extend(ranges.flat_map(|range| range.iter_write_ids()).map(|id| (id, Rank::MAX)));
        for (write_id, rank) in later_writes {
            let is_kept = |entry: &LogEntry| {
                find_record_key(&entry.key, &entry.value).as_ref() == Some(key)
                    && (entry.outcome.is_effective() || !entry.value.is_empty())
                    && !self.erasures.is_erased(entry)
                    && (rank == Rank::MAX || !self.precedes_erasure(rank, entry.time_ms, erasure))
            };
            if read_logged_entries(run_query, write_id)?.iter().any(is_kept) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Records in `marker`, which has `rank`, that the record `key` keeps some entries.
    fn retain_record(
        &self,
        run_query: QueryRunner<'_>,
        marker: &mut ErasureMarker,
        key: &RecordKey,
        rank: Rank,
    ) -> QueryResult<()> {
        let erased_position = self.erasures.get_erased_position(key);
        // Knowledge of a marker from a lost stripe must not stand for that of a later one.
        if rank.position > self.fork.position || erased_position < rank.position {
            marker.retained_digests.push(compute_key_digest(key));
        } else if erased_position == rank.position {
            // The log has this marker without the deletion by which a survey finds the stored values.
            let positions = read_history(run_query, key, WritePosition(0))?.into_iter().map(|entry| entry.position);
            marker.erased_positions.extend(positions.filter(|&position| position < erased_position));
        }
        Ok(())
    }

    /// Returns the deletion of the record `key`, which `pending` retains, if no write that stays has had an effect on it.
    /// Only a deleted record hides its attachments.
    fn plan_omitted_deletion(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        pending: &LoggedMarker,
    ) -> QueryResult<Option<AdmittedWrite>> {
        let deletion = self.generate_write(
            &(&pending.key, key),
            pending.time_ms,
            vec![create_state_change(key, None, WritePosition(0))],
        );
        let history = read_history(run_query, key, WritePosition(0))?;
        let is_decisive = |entry: &LogEntry| {
            let is_own_erasure =
                entry.position > self.fork.position && entry.position < self.erasures.get_erased_position(key);
            entry.write_id == deletion.write.id
                || entry.outcome.is_effective()
                    && !is_edit(entry.operation)
                    && (is_own_erasure || !self.erasures.is_erased(entry))
        };
        Ok((!history.iter().any(is_decisive)).then_some(deletion))
    }

    /// Returns whether every value of the descriptor `key` is of a record that is erased, or among `erased_keys`.
    fn covers_descriptor(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        erased_keys: &[RecordKey],
    ) -> QueryResult<bool> {
        let history = read_history(run_query, key, WritePosition(0))?;
        let mut records =
            history.iter().filter_map(|entry| Some((find_record_key(key, &entry.value)?, entry.position)));
        Ok(records
            .all(|(key, position)| erased_keys.contains(&key) || self.erasures.filter.index.is_erased(&key, position)))
    }

    /// Returns the uploads that a salvaged marker has omitted, and that are not erased yet, each with the time of an entry.
    pub(super) fn list_omitted_uploads(&self, run_query: QueryRunner<'_>) -> QueryResult<Vec<(Attachment, i64)>> {
        let mut uploads = BTreeMap::new();
        for &position in self.erasures.markers.iter().flat_map(|logged| &logged.marker.listed_uploads) {
            if let Some(entry) = find_entry(run_query, position)?
                && let Some(upload) = Attachment::parse(&entry.key, &entry.value)
                && self.erasures.filter.index.find_erasure(&upload.create_progress_key()).is_none()
            {
                uploads.insert(upload.create_progress_key(), (upload, entry.time_ms));
            }
        }
        Ok(uploads.into_values().collect())
    }

    /// Returns markers for those of [`Self::list_omitted_uploads`] that are no longer listed.
    pub(super) fn plan_omitted_uploads(&self, run_query: QueryRunner<'_>) -> QueryResult<Vec<AdmittedWrite>> {
        let mut planned = Vec::new();
        for (upload, time_ms) in self.list_omitted_uploads(run_query)? {
            if find_listing_position(run_query, &upload.create_progress_key())?.is_none() {
                planned.extend(self.create_upload_marker(
                    upload.create_progress_key(),
                    ErasureReason::DeletedAttachments,
                    time_ms,
                ));
            }
        }
        Ok(planned)
    }

    /// Returns `None` if the upload with the progress key `upload` has a marker.
    pub(super) fn create_upload_marker(
        &self,
        upload: RecordKey,
        reason: ErasureReason,
        time_ms: i64,
    ) -> Option<AdmittedWrite> {
        self.erasures.filter.index.find_erasure(&upload).is_none().then(|| {
            let marker_id = self.generate_id(&upload).producer.to_string();
            self.generate_write(
                &upload,
                time_ms,
                ErasureMarker::create_changes(marker_id, reason, std::slice::from_ref(&upload)),
            )
        })
    }
}

/// Returns whether `marker` erases the upload with the progress key `upload` in this log, and records it otherwise.
fn select_upload(run_query: QueryRunner<'_>, marker: &mut ErasureMarker, upload: &RecordKey) -> QueryResult<bool> {
    match marker.reason {
        ErasureReason::Record => Ok(true),
        ErasureReason::DeletedAttachments => {
            let Some(position) = find_listing_position(run_query, upload)? else { return Ok(true) };
            // A purge may erase the descriptor, so the progress record is preferred.
            let progress =
                read_history(run_query, upload, WritePosition(0))?.into_iter().rfind(|entry| !entry.value.is_empty());
            marker.listed_uploads.push(progress.map_or(position, |entry| entry.position));
            Ok(false)
        }
        // Nobody ordered it, and the upload may yet be finished in this log. Its own sweep decides.
        ErasureReason::AbandonedUploads => Ok(false),
    }
}

/// Returns the position of the descriptor of a current attachment that consists of the upload with the progress key `upload`.
fn find_listing_position(run_query: QueryRunner<'_>, upload: &RecordKey) -> QueryResult<Option<WritePosition>> {
    let first_chunk = RecordKey { id: format!("{}/0", upload.id), ..upload.clone() };
    let history = read_history(run_query, upload, WritePosition(0))?;
    let prefix = match history.iter().rfind(|entry| entry.outcome.is_effective()) {
        Some(progress) => {
            Attachment::parse(upload, &progress.value).map(|attachment| attachment.key.create_descriptor_key().id)
        }
        // An imported upload has no progress record that names its descriptor.
        None => find_record(run_query, &first_chunk)?.map(|_| format!("{}\0", get_owning_collection(upload))),
    };
    let Some(prefix) = prefix else { return Ok(None) };
    let mut attachments = list_attachments(run_query, &prefix)?.into_iter();
    let Some(listed) = attachments.find(|attachment| attachment.create_progress_key() == *upload) else {
        return Ok(None);
    };
    Ok(find_record(run_query, &listed.key.create_descriptor_key())?.map(|record| record.version))
}
