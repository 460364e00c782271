//! Relates the markers of this log to the changes of the other branch (rules E4 and E7).

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_model::erasure::WriteFilter;
use pallas_wire::attachment::{Attachment, find_descriptor_prefix, get_progress_id};
use pallas_wire::collection::{CHUNK_COLLECTION, ERASURE_COLLECTION, ORIGIN_COLLECTION, is_reserved_collection};
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason, hash_key};
use pallas_wire::ids::{BranchId, is_same_branch};
use pallas_wire::write::{AdmittedWrite, Change};

use super::Replay;
use super::origins::{Origin, Rank};
use super::queries::{QueryResult, QueryRunner, read_changes};
use super::source::SalvagedWrite;
use crate::annotation::{INFORMED_ID_PREFIX, InformedList, create_generated_write, derive_write_id};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct LoggedMarker {
    pub marker: ErasureMarker,
    pub key: RecordKey,
    /// It is `u64::MAX` for a marker that is about to be logged.
    pub position: WritePosition,
    pub time_ms: i64,
}

/// A marker that erases a record in the other branch.
#[derive(Clone, Copy)]
pub(super) struct BranchErasure<'a> {
    pub logged: &'a LoggedMarker,
    pub rank: Rank,
    /// The position of the marker in the branch, or a lower bound of it.
    pub min_position: WritePosition,
}

/// The markers of this log, and what the authors of its writes knew of the markers of other branches.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct LoggedErasures {
    pub filter: WriteFilter,
    pub markers: Vec<LoggedMarker>,
    /// The indexes in `markers`, by the digest of each key that a marker erases or retains.
    marker_indexes: BTreeMap<u64, Vec<usize>>,
    /// The digest of each of those records, by that of its descriptors' prefix.
    owner_digests: BTreeMap<u64, u64>,
    /// The [`ErasureMarker::erased_origins`] of all markers.
    erased_origins: BTreeSet<(BranchId, WritePosition)>,
    marker_cursor: WritePosition,
    pub informed_writes: InformedList,
    informed_cursor: WritePosition,
}

fn parse_digest(digest: &str) -> Option<u64> {
    u64::from_str_radix(digest, 16).ok()
}

impl LoggedMarker {
    pub fn erases_key(&self, key_digest: u64) -> bool {
        self.marker.key_digests.iter().any(|digest| parse_digest(digest) == Some(key_digest))
    }
}

impl LoggedErasures {
    pub fn read_new_entries(&mut self, run_query: QueryRunner<'_>) -> QueryResult<()> {
        for entry in read_changes(run_query, ERASURE_COLLECTION, "", self.marker_cursor)? {
            self.marker_cursor = entry.position;
            let marker = ErasureMarker::parse(&entry.key, entry.operation, &entry.value);
            let Some(marker) = marker.filter(|_| entry.outcome.is_effective()) else { continue };
            self.filter.index.add_entries([&entry]);
            for digest in
                marker.key_digests.iter().chain(&marker.retained_digests).filter_map(|text| parse_digest(text))
            {
                self.marker_indexes.entry(digest).or_default().push(self.markers.len());
            }
            let owners = marker.owner_digests.iter();
            self.owner_digests
                .extend(owners.filter_map(|(prefix, owner)| parse_digest(prefix).zip(parse_digest(owner))));
            self.erased_origins.extend(marker.erased_origins.iter().map(|origin| (origin.branch, origin.position)));
            self.markers.push(LoggedMarker {
                marker,
                key: entry.key,
                position: entry.position,
                time_ms: entry.time_ms,
            });
        }
        for entry in read_changes(run_query, ORIGIN_COLLECTION, INFORMED_ID_PREFIX, self.informed_cursor)? {
            let InformedList { items, creations } = serde_json::from_slice(&entry.value).unwrap_or_default();
            self.informed_writes.items.extend(items);
            self.informed_writes.creations.extend(creations);
            self.informed_cursor = entry.position;
        }
        Ok(())
    }

    pub fn count_markers(&self) -> usize {
        self.markers.len()
    }

    /// Iterates over the markers that erase or retain the key with `key_digest`.
    pub fn iter_markers(&self, key_digest: u64) -> impl Iterator<Item = &LoggedMarker> {
        self.marker_indexes.get(&key_digest).into_iter().flatten().map(|&index| &self.markers[index])
    }

    /// Returns the position up to which all entries of `key` are erased.
    pub fn get_erased_position(&self, key: &RecordKey) -> WritePosition {
        self.filter.index.find_erasure(key).map(|erasure| erasure.position).unwrap_or_default()
    }

    pub fn is_erased(&self, entry: &LogEntry) -> bool {
        self.filter.index.is_erased(&entry.key, entry.position)
    }

    /// Returns the record that `change` belongs to, if a marker erases or retains it.
    pub fn find_erased_record(&self, change: &Change) -> Option<RecordKey> {
        find_record_key(&change.key, &change.value).filter(|key| self.marker_indexes.contains_key(&hash_key(key)))
    }

    /// Returns the digest of the key whose markers apply to `change`.
    fn get_owner_digest(&self, change: &Change) -> u64 {
        let find_prefix_owner = || self.owner_digests.get(&hash_key(&find_descriptor_prefix(&change.key)?)).copied();
        let record_digest = find_record_key(&change.key, &change.value).map(|key| hash_key(&key));
        record_digest.or_else(find_prefix_owner).unwrap_or_else(|| hash_key(&change.key))
    }

    /// Returns which marker the author of `write_id`, a write from another branch, knew of, if the log says so.
    pub fn find_known_marker(&self, write_id: WriteId) -> Option<BranchPosition> {
        self.informed_writes.items.iter().find(|range| range.contains(write_id)).map(|range| range.marker)
    }
}

/// Returns `key` if it is that of an app's record, or the record of the upload that `value` describes.
pub(super) fn find_record_key(key: &RecordKey, value: &[u8]) -> Option<RecordKey> {
    if !is_reserved_collection(&key.collection) {
        return Some(key.clone());
    }
    Attachment::parse(key, value).map(|attachment| attachment.key.create_record_key())
}

impl Replay {
    /// Returns `logged` with its rank, if it erases the key with `key_digest` in the other branch.
    pub(super) fn find_branch_erasure<'a>(
        &self,
        logged: &'a LoggedMarker,
        key_digest: u64,
    ) -> Option<BranchErasure<'a>> {
        let mut marker_changes = self.origins.iter_key_changes(hash_key(&logged.key));
        let rank = if let Some((marker_id, origin)) = marker_changes.find(|(_, origin)| origin.is_erasure) {
            // The branch may have salvaged the marker itself, and retained the key.
            let is_deleted = self.origins.iter_key_changes(key_digest).any(|(id, _)| id.write_id == marker_id.write_id);
            (is_deleted || logged.erases_key(key_digest) || logged.marker.origins.len() == 1).then_some(origin.rank)?
        } else if logged.position <= self.fork.position {
            logged.erases_key(key_digest).then_some(Rank::from_position(logged.position))?
        } else {
            let origin = logged.marker.origins.iter().find(|origin| is_same_branch(origin.branch, self.fork.branch))?;
            Rank::from_position(origin.position)
        };
        Some(BranchErasure { logged, rank, min_position: self.get_min_position(&logged.marker, rank) })
    }

    /// Returns the position of `marker`, which has `rank`, in the branch, or a lower bound of it.
    pub(super) fn get_min_position(&self, marker: &ErasureMarker, rank: Rank) -> WritePosition {
        let planned_position = marker.planned_position.unwrap_or_default();
        let lower_bound = WritePosition(planned_position.max(self.origins.get_complete_position()).0 + 1);
        rank.get_exact_position().unwrap_or(lower_bound)
    }

    /// Returns whether the change with `rank`, which its author made at `time_ms`, precedes `erasure` in the branch.
    pub(super) fn precedes_erasure(&self, rank: Rank, time_ms: i64, erasure: BranchErasure<'_>) -> bool {
        self.origins.compare_ranks(rank, erasure.rank).unwrap_or_else(|| {
            match rank.get_exact_position().filter(|_| erasure.logged.marker.planned_position.is_some()) {
                Some(position) => position < erasure.min_position,
                // Two gaps leave no other evidence. A source that closes one corrects the decision.
                None => time_ms < erasure.logged.time_ms,
            }
        })
    }

    /// Returns whether a marker of another branch has erased only the value of the change with `rank`.
    pub(super) fn is_erased_alone(&self, rank: Rank) -> bool {
        let is_erased = |position| self.erasures.erased_origins.contains(&(self.fork.branch, position));
        rank.get_exact_position().is_some_and(is_erased)
    }

    /// Returns whether the value of `change`, which has `rank` and `time_ms` in the branch, must not enter the log.
    pub(super) fn is_change_erased(&self, change: &Change, rank: Rank, time_ms: i64) -> bool {
        self.erasures.filter.is_erased_upload_part(change) || self.is_record_erased(change, rank, time_ms)
    }

    /// As [`Self::is_change_erased`], for the markers of the record that `change` belongs to.
    fn is_record_erased(&self, change: &Change, rank: Rank, time_ms: i64) -> bool {
        if change.key.collection == CHUNK_COLLECTION && find_record_key(&change.key, &change.value).is_none() {
            return false;
        }
        let (key_digest, mut independent_time_ms, mut follows_erasure) =
            (self.erasures.get_owner_digest(change), None, false);
        for logged in self.erasures.iter_markers(key_digest) {
            match self.find_branch_erasure(logged, key_digest) {
                Some(erasure) if self.precedes_erasure(rank, time_ms, erasure) => return true,
                Some(erasure) => follows_erasure |= erasure.rank.position > self.fork.position,
                None if logged.position > self.fork.position && logged.erases_key(key_digest) => {
                    (independent_time_ms, follows_erasure) = (independent_time_ms.max(Some(logged.time_ms)), false);
                }
                None => {}
            }
        }
        // An erasure that the operator has repeated here, ahead of the branch's marker, spares what was created after both.
        independent_time_ms.is_some_and(|erasure_time_ms| !follows_erasure || time_ms <= erasure_time_ms)
    }

    /// Returns whether the record of each change of `salvaged` is erased. A chunk is erased with the progress record of its write.
    pub(super) fn list_erased_changes(&self, salvaged: &SalvagedWrite) -> Vec<bool> {
        let write = &salvaged.admitted.write;
        let changes = write.changes.iter().zip(&salvaged.origins);
        let mut flags =
            Vec::from_iter(changes.map(|(change, origin)| self.is_record_erased(change, origin.rank, write.time_ms)));
        let erased = write.changes.iter().zip(&flags).filter(|(_, is_erased)| **is_erased);
        let uploads = erased.filter_map(|(change, _)| Attachment::parse(&change.key, &change.value));
        let upload_ids = BTreeSet::from_iter(uploads.map(|upload| upload.create_progress_key().id));
        for (change, is_erased) in write.changes.iter().zip(&mut flags) {
            *is_erased |=
                change.key.collection == CHUNK_COLLECTION && upload_ids.contains(get_progress_id(&change.key));
        }
        flags
    }

    /// Removes the erased values of `salvaged`, and returns whether the write may still take effect. If it did so in its
    /// branch, its changes to other records do.
    pub(super) fn remove_erased_changes(&self, salvaged: &mut SalvagedWrite) -> bool {
        let flags = self.list_erased_changes(salvaged);
        let SalvagedWrite { admitted, origins, .. } = salvaged;
        // The branch erases the parts of an upload, and keeps its descriptor if the name has been used again.
        let deletions = admitted.write.changes.iter().filter(|change| change.operation == Operation::Delete);
        let deleted_keys = BTreeSet::from_iter(deletions.map(|change| change.key.clone()));
        for ((change, origin), &is_erased) in admitted.write.changes.iter_mut().zip(&*origins).zip(&flags) {
            let upload = Attachment::parse(&change.key, &change.value).map(|upload| upload.create_progress_key());
            let is_upload_erased = upload.is_some_and(|upload| deleted_keys.contains(&upload))
                || self.erasures.filter.is_erased_upload_part(change);
            // An erased upload still replaces the attachment before it.
            if is_erased || is_upload_erased || self.is_erased_alone(origin.rank) {
                *change = Change::new(change.key.clone(), Operation::Delete, "");
            }
        }
        if origins[0].outcome.is_effective() && flags.contains(&false) {
            let changes = std::mem::take(&mut admitted.write.changes).into_iter().zip(std::mem::take(origins));
            (admitted.write.changes, *origins) =
                changes.zip(flags).filter(|(_, is_erased)| !is_erased).map(|(kept, _)| kept).unzip();
            return true;
        }
        !flags.contains(&true)
    }

    /// Returns a marker for each imported upload that an erased change of `salvaged` publishes. Its chunks do not name
    /// their record, so only this marker lets a survey find them.
    pub(super) fn list_upload_markers(&self, salvaged: &SalvagedWrite) -> Vec<AdmittedWrite> {
        let write = &salvaged.admitted.write;
        let create_marker = |(change, origin): (&Change, &Origin)| {
            let upload = Attachment::parse(&change.key, &change.value)?.create_progress_key();
            let is_needed = write.changes.iter().all(|change| change.key != upload)
                && self.erasures.filter.index.find_erasure(&upload).is_none()
                && self.is_change_erased(change, origin.rank, write.time_ms);
            let id = is_needed.then(|| derive_write_id(write.id, &upload))?;
            let changes = ErasureMarker::create_changes(id.producer.to_string(), ErasureReason::Record, &[upload]);
            Some(create_generated_write(id, write.time_ms, changes))
        };
        write.changes.iter().zip(&salvaged.origins).filter_map(create_marker).collect()
    }
}
