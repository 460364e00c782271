//! Decides what a salvaged marker erases in this log (rule E7).
//!
//! It enters the log at the end, where it would cover every entry of its keys. So it keeps a key only if this log has
//! nothing under it that was created with knowledge of an erasure, or that is in use although its branch had deleted it.

#[cfg(test)]
mod tests;

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_wire::attachment::{Attachment, create_descriptor_prefix, get_progress_id, is_progress_key};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION, get_owning_collection};
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason, compute_key_digest};
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult, SortOrder};
use pallas_wire::simulation::RareState;
use pallas_wire::write::{AdmittedWrite, Change};

use super::Replay;
use super::queries::{QueryFailure, QueryRunner, SalvagedWrite, query_entries};

impl Replay {
    /// Returns a write to the collection of markers as this log takes it. All earlier writes must be applied.
    pub(super) fn convert_marker_write(
        &self,
        run_query: QueryRunner<'_>,
        SalvagedWrite { mut admitted, positions, .. }: SalvagedWrite,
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
        let (position, mut keys) = (positions.map(|positions| *positions.end()), Vec::new());
        // A record precedes its attachments, and a progress key its chunks.
        for Change { key, .. } in std::mem::take(&mut admitted.write.changes) {
            let is_covered = match &*key.collection {
                ATTACHMENT_COLLECTION => self.covers_descriptor(run_query, &key, &keys)?,
                CHUNK_COLLECTION if is_progress_key(&key) => match marker.reason {
                    ErasureReason::Record => true,
                    ErasureReason::DeletedAttachments => !is_upload_listed(run_query, &key)?,
                    // Nobody ordered it, and the upload may yet be finished in this log. Its own sweep decides.
                    ErasureReason::AbandonedUploads => false,
                },
                CHUNK_COLLECTION => {
                    let upload = RecordKey { collection: CHUNK_COLLECTION.into(), id: get_progress_id(&key).into() };
                    keys.contains(&upload) || self.erasures.index.find_erasure(&upload).is_some()
                }
                _ if self.covers_record(run_query, &key, position)? => true,
                _ => {
                    // Knowledge of a marker from a lost stripe must not stand for that of a later one.
                    let is_shared = position.is_some_and(|position| position <= self.fork_position);
                    if !is_shared || self.erasures.index.find_erasure(&key).is_none() {
                        marker.retained_digests.push(compute_key_digest(&key));
                    }
                    false
                }
            };
            keys.extend(is_covered.then_some(key));
        }
        (marker.key_digests, marker.is_complete) = (keys.iter().map(compute_key_digest).collect(), false);
        marker.origins.extend(position.map(|position| BranchPosition { branch: self.branch, position }));
        admitted.write.changes.extend(keys.into_iter().map(|key| Change::new(key, Operation::Delete, "")));
        admitted.write.changes.push(Change::new(marker_key, Operation::Put, marker.encode()));
        Ok(admitted)
    }

    /// Returns whether the record `key` of this log is the one that the marker at `position` of the branch has erased.
    fn covers_record(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        position: Option<WritePosition>,
    ) -> Result<bool, QueryFailure> {
        let erasure = self.erasures.index.find_erasure(key);
        let is_unknown_at = |time_ms| erasure.is_some_and(|erasure| !self.knows_erasure(position, time_ms, erasure));
        // Without an earlier equivalent marker in the branch, that erasure has removed every value of the branch.
        if is_unknown_at(i64::MAX) {
            return Ok(false);
        }
        let after = erasure.map(|erasure| erasure.position).unwrap_or_default();
        let mut entries = read_history(run_query, key, after)?;
        for attachment in list_attachments(run_query, &create_descriptor_prefix(&key.collection, &key.id))? {
            entries.extend(read_history(run_query, &attachment.key.create_descriptor_key(), after)?);
        }
        entries.retain(|entry| !entry.value.is_empty());
        entries.sort_by_key(|entry| entry.position);
        let shared_position = position.filter(|&position| position <= self.fork_position);
        let precedes_marker = |LogEntry { position, write_id, .. }: &LogEntry| {
            *position <= shared_position.unwrap_or(self.fork_position)
                || self.last_sequences.get(&write_id.producer) >= Some(&write_id.sequence)
        };
        // With one, it may have admitted later values of the branch, also as conflicts.
        if is_unknown_at(i64::MIN) && !entries.iter().any(precedes_marker) {
            return Ok(false);
        }
        entries.retain(|entry| entry.outcome.is_effective());
        let has_successor = entries.iter().any(|entry| entry.position <= self.fork_position && !precedes_marker(entry));
        let is_created_again = (erasure.is_some() || shared_position.is_some())
            && entries.first().is_some_and(|entry| !precedes_marker(entry));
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

/// Returns whether a current attachment consists of the upload with the progress key `upload`.
fn is_upload_listed(run_query: QueryRunner<'_>, upload: &RecordKey) -> Result<bool, QueryFailure> {
    let first_chunk = RecordKey { id: format!("{}/0", upload.id), ..upload.clone() };
    let history = read_history(run_query, upload, WritePosition(0))?;
    let prefix = match history.iter().rfind(|entry| entry.outcome.is_effective()) {
        Some(progress) => {
            Attachment::parse(upload, &progress.value).map(|attachment| attachment.key.create_descriptor_key().id)
        }
        // An imported upload has no progress record that names its descriptor.
        None => matches!(run_query(Query::Get { key: first_chunk })?, QueryResult::Record(Some(_)))
            .then(|| format!("{}\0", get_owning_collection(upload))),
    };
    let Some(prefix) = prefix else { return Ok(false) };
    Ok(list_attachments(run_query, &prefix)?.iter().any(|attachment| attachment.create_progress_key() == *upload))
}

/// Lists the current attachments whose descriptors' ids start with `prefix`.
fn list_attachments(run_query: QueryRunner<'_>, prefix: &str) -> Result<Vec<Attachment>, QueryFailure> {
    let (mut attachments, mut after) = (Vec::new(), None);
    loop {
        let (collection, order) = (ATTACHMENT_COLLECTION.into(), SortOrder::Ascending);
        let query = Query::List { collection, prefix: prefix.into(), after, limit: MAX_PAGE_ITEMS, order, as_of: None };
        let QueryResult::Records(page) = run_query(query)? else {
            return Err(QueryFailure("the result is not a page of records".into()));
        };
        attachments.extend(page.items.iter().filter_map(|record| serde_json::from_slice(&record.value).ok()));
        after = page.next;
        if after.is_none() {
            return Ok(attachments);
        }
    }
}

fn read_history(
    run_query: QueryRunner<'_>,
    key: &RecordKey,
    after: WritePosition,
) -> Result<Vec<LogEntry>, QueryFailure> {
    let (mut entries, mut cursor) = (Vec::new(), Some(after));
    while let Some(after) = cursor {
        let page = query_entries(run_query, Query::History { key: key.clone(), after, limit: MAX_PAGE_ITEMS })?;
        entries.extend(page.items);
        cursor = page.next;
    }
    Ok(entries)
}
