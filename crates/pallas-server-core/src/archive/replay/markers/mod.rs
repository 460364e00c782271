//! Decides what a salvaged marker erases in this log (rule E7).
//!
//! It enters the log at the end, where it would cover every entry of its keys. So it keeps a key only if this log has
//! nothing under it that was created with knowledge of an erasure, or that is in use although its branch had deleted it.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_wire::attachment::{Attachment, get_progress_id, is_progress_key};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION, get_owning_collection};
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason, compute_key_digest};
use pallas_wire::simulation::RareState;
use pallas_wire::write::{AdmittedWrite, Change};

use super::Replay;
use super::attachments::list_attachments;
use super::history::{KeyEntry, Source};
use super::origins::Rank;
use super::queries::{QueryFailure, QueryRunner, find_entry, find_record, read_history};
use super::write_ids::generate_write_id;

impl Replay {
    /// Returns a write to the collection of markers, which ends at `rank`, as this log takes it. All earlier writes must
    /// be applied.
    pub(super) fn convert_marker_write(
        &self,
        run_query: QueryRunner<'_>,
        mut admitted: AdmittedWrite,
        rank: Rank,
    ) -> Result<AdmittedWrite, QueryFailure> {
        let marker = ErasureMarker::from_write(&admitted.write);
        let Some(Change { key: marker_key, .. }) = admitted.write.changes.pop() else { return Ok(admitted) };
        let Some(mut marker) = marker else {
            // What the other branch had completed says nothing about this log's segments, so the marker stays as it is.
            let update_key = RecordKey { id: format!("{}/update", marker_key.id), ..marker_key };
            admitted.write.changes.push(Change::new(update_key, Operation::Delete, ""));
            return Ok(admitted);
        };
        RareState::ErasureSalvaged.record();
        // They name entries of another log.
        (marker.erased_positions, marker.listed_uploads) = Default::default();
        let (position, mut keys, mut uninformed_uploads) = (rank.get_exact_position(), Vec::new(), BTreeSet::new());
        // A record precedes its attachments, and a progress key its chunks.
        for Change { key, .. } in std::mem::take(&mut admitted.write.changes) {
            let is_covered = match &*key.collection {
                ATTACHMENT_COLLECTION => self.covers_descriptor(run_query, &key, &keys)?,
                CHUNK_COLLECTION if is_progress_key(&key) => match marker.reason {
                    ErasureReason::Record => true,
                    ErasureReason::DeletedAttachments => {
                        let position = find_listing_position(run_query, &key)?;
                        // A marker that retains the record may erase the descriptor, so the progress record is preferred.
                        let progress = read_history(run_query, &key, WritePosition(0))?.pop();
                        marker
                            .listed_uploads
                            .extend(position.map(|position| progress.map_or(position, |entry| entry.position)));
                        position.is_none()
                    }
                    // Nobody ordered it, and the upload may yet be finished in this log. Its own sweep decides.
                    ErasureReason::AbandonedUploads => false,
                },
                CHUNK_COLLECTION => {
                    let upload = RecordKey { collection: CHUNK_COLLECTION.into(), id: get_progress_id(&key).into() };
                    keys.contains(&upload) || self.erasures.index.find_erasure(&upload).is_some()
                }
                _ if self.covers_record(run_query, &key, rank)?
                    && !self.has_informed_value(run_query, &key, rank, &marker.origins)? =>
                {
                    true
                }
                _ => {
                    // Knowledge of a marker from a lost stripe must not stand for that of a later one.
                    let is_shared = position.is_some_and(|position| position <= self.fork.position);
                    if !is_shared || self.erasures.index.find_erasure(&key).is_none() {
                        marker.retained_digests.push(compute_key_digest(&key));
                    } else if let Some(end) = position.filter(|&end| end == self.get_erased_position(&key)) {
                        // The log has this marker without the deletion by which a survey finds the stored values.
                        let entries = read_history(run_query, &key, WritePosition(0))?.into_iter();
                        marker.erased_positions.extend(entries.map(|entry| entry.position).filter(|&own| own < end));
                    }
                    uninformed_uploads.extend(self.list_covered_uploads(run_query, &key, rank, &marker.origins)?);
                    false
                }
            };
            keys.extend(is_covered.then_some(key));
        }
        uninformed_uploads.retain(|upload| !keys.contains(upload));
        keys.extend(uninformed_uploads);
        (marker.key_digests, marker.is_complete) = (keys.iter().map(compute_key_digest).collect(), false);
        marker.origins.extend(position.map(|position| BranchPosition { branch: self.fork.branch, position }));
        admitted.write.changes.extend(keys.into_iter().map(|key| Change::new(key, Operation::Delete, "")));
        admitted.write.changes.push(Change::new(marker_key, Operation::Put, marker.encode()));
        Ok(admitted)
    }

    /// Returns markers for the uploads that a salvaged marker has omitted only because it arrived before their removal.
    pub(super) fn plan_omitted_uploads(&self, run_query: QueryRunner<'_>) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        let mut planned = Vec::new();
        for &position in &self.listed_uploads {
            let Some(entry) = find_entry(run_query, position)? else { continue };
            let Some(attachment) = Attachment::parse(&entry.key, &entry.value) else { continue };
            let (upload, key) = (attachment.create_progress_key(), attachment.key);
            let mut is_kept = self.erasures.index.find_erasure(&upload).is_some()
                || find_listing_position(run_query, &upload)?.is_some();
            // Nobody has ordered the erasure of what this log has removed.
            for key in [key.create_record_key(), key.create_descriptor_key()] {
                is_kept = is_kept
                    || self.read_key_entries(run_query, &key, self.fork.position)?.iter().any(KeyEntry::is_rival);
            }
            if !is_kept {
                let id = generate_write_id(self.fork.branch, upload.id.as_bytes()).producer.to_string();
                let changes = ErasureMarker::create_changes(id, ErasureReason::DeletedAttachments, &[upload]);
                planned.push(self.create_correction(changes, entry.time_ms, position));
            }
        }
        Ok(planned)
    }

    /// Returns whether the record `key` of this log is the one that the marker with `rank` has erased in the branch.
    fn covers_record(&self, run_query: QueryRunner<'_>, key: &RecordKey, rank: Rank) -> Result<bool, QueryFailure> {
        let erasure = self.erasures.index.find_erasure(key);
        let is_unknown_at = |time_ms| erasure.is_some_and(|erasure| !self.knows_erasure(rank, time_ms, erasure));
        // Without an earlier equivalent marker in the branch, that erasure has removed every value of the branch.
        if is_unknown_at(i64::MAX) {
            return Ok(false);
        }
        let mut entries = self.read_record_entries(run_query, key)?;
        entries.retain(|logged| !logged.entry.value.is_empty() && logged.source != Source::Correction);
        let precedes_marker = |logged: &KeyEntry| {
            logged.get_rank().is_some_and(|own_rank| own_rank.certainly_precedes(rank, self.fork.position))
        };
        // With one, it may have admitted later values of the branch, also as conflicts.
        if is_unknown_at(i64::MIN) && !entries.iter().any(precedes_marker) {
            return Ok(false);
        }
        let has_successor = entries.iter().any(|logged| logged.get_rank().is_some() && !precedes_marker(logged));
        let first_effective = entries.iter().find(|logged| logged.has_effect());
        let is_created_again = (erasure.is_some() || rank.position <= self.fork.position)
            && first_effective.is_some_and(|logged| !precedes_marker(logged));
        Ok(!has_successor && !is_created_again)
    }

    /// Returns whether every value of the descriptor `key` is of a record that is erased, or among `erased_keys`.
    fn covers_descriptor(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        erased_keys: &[RecordKey],
    ) -> Result<bool, QueryFailure> {
        Ok(read_history(run_query, key, WritePosition(0))?.iter().all(|entry| {
            let record = Attachment::parse(key, &entry.value).map(|attachment| attachment.key.create_record_key());
            record.is_none_or(|key| erased_keys.contains(&key) || self.erasures.index.is_erased(&key, entry.position))
        }))
    }
}

/// Returns the position of the descriptor of a current attachment that consists of the upload with the progress key `upload`.
fn find_listing_position(
    run_query: QueryRunner<'_>,
    upload: &RecordKey,
) -> Result<Option<WritePosition>, QueryFailure> {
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
