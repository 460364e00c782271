//! Erases the values that a salvaged marker covers, of a record whose later values must stay (rule E7).
//!
//! A marker *covers* the entries that precede it in its branch, and this log's own whose authors knew neither of an erasure
//! nor of a record that was created afterwards. No expected state has them, and a further marker names their positions.

use std::collections::BTreeSet;

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{CHUNK_COLLECTION, ERASURE_COLLECTION, is_reserved_collection};
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason, InformedWrites};
use pallas_wire::write::{AdmittedWrite, Change};

use super::effects::is_edit;
use super::history::{KeyEntry, Source};
use super::merge::KeyHistory;
use super::origins::Rank;
use super::queries::{QueryFailure, QueryRunner, SalvagedWrite, find_entry, find_receipt};
use super::write_ids::{derive_write_id, generate_write_id};
use super::{Replay, UNMATCHED_VERSION};

/// A marker with this many positions is no large write.
const MAX_POSITIONS_PER_MARKER: usize = 2000;

/// A marker of the branch, as it applies to one key.
pub(super) struct BranchErasure {
    pub rank: Rank,
    /// In this log.
    pub position: WritePosition,
    /// Whether any author of this log may have known of it, or of another erasure of the key.
    may_be_known: bool,
    /// Each with the position of its first write in this log.
    informed_writes: Vec<(InformedWrites, Option<WritePosition>)>,
}

impl BranchErasure {
    pub fn is_known_to_author(&self, &LogEntry { write_id, position, .. }: &LogEntry) -> bool {
        position > self.position
            || self.informed_writes.iter().any(|(range, first_position)| {
                let is_same_store = range.first.producer.get_store_tag() == write_id.producer.get_store_tag();
                range.contains(write_id) || is_same_store && first_position.is_some_and(|first| first < position)
            })
    }
}

impl Replay {
    /// Describes the marker with `rank`, which has `origins` in further branches, as if it followed the whole log.
    fn create_branch_erasure(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        rank: Rank,
        origins: &[BranchPosition],
    ) -> Result<BranchErasure, QueryFailure> {
        let erasure = self.erasures.index.find_erasure(key);
        let may_be_known = rank.position <= self.fork.position
            || erasure.is_some_and(|erasure| self.origins.find_marker_rank(erasure.write_id) != Some(rank));
        let mut informed_writes = Vec::new();
        for &range in self.iter_informed_writes(rank, origins) {
            informed_writes.push((range, find_receipt(run_query, range.first)?.map(|receipt| receipt.position)));
        }
        Ok(BranchErasure { rank, position: WritePosition(u64::MAX), may_be_known, informed_writes })
    }

    /// Returns the branch's newest marker of `key` that this log has.
    pub(super) fn find_branch_erasure(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
    ) -> Result<Option<BranchErasure>, QueryFailure> {
        let deletions = self.origins.iter_key_origins(key).filter(|_| key.collection != CHUNK_COLLECTION);
        let mut deletions =
            Vec::from_iter(deletions.filter(|(_, origin)| origin.is_erasure && origin.outcome.is_effective()));
        deletions.sort_by_key(|(_, origin)| std::cmp::Reverse(origin.rank));
        for (id, origin) in deletions {
            let mut position = None;
            for write_id in self.origins.list_write_ids(id.write_id) {
                position = position.max(find_receipt(run_query, write_id)?.map(|receipt| receipt.position));
            }
            let Some(position) = position else { continue };
            let marker = find_entry(run_query, position)?
                .and_then(|entry| ErasureMarker::parse(&entry.key, entry.operation, &entry.value));
            let origins = marker.map(|marker| marker.origins).unwrap_or_default();
            let rank = self.origins.find_marker_rank(id.write_id).unwrap_or(origin.rank);
            return Ok(Some(BranchErasure { position, ..self.create_branch_erasure(run_query, key, rank, &origins)? }));
        }
        Ok(None)
    }

    /// Returns the indexes of the `entries`, of one record and its descriptors, that `erasure` covers.
    pub(super) fn list_covered_indexes(&self, erasure: &BranchErasure, entries: &[KeyEntry]) -> BTreeSet<usize> {
        let (mut indexes, mut has_covered_value) = (BTreeSet::new(), false);
        // Set once the record has shown a later `put`: the devices that have changed it since, except from the branch.
        let (mut later_editors, mut has_later_put) = (None::<BTreeSet<&str>>, false);
        // Set while the record shows a covered `put` that has replaced the later one.
        let mut reverting_device = None;
        let changes = BTreeSet::from_iter(entries.iter().map(|logged| (logged.entry.write_id, &logged.entry.value)));
        for (index, logged @ KeyEntry { entry, .. }) in entries.iter().enumerate() {
            if self.erasures.index.is_erased(&entry.key, entry.position) {
                continue;
            }
            let is_record = !is_reserved_collection(&entry.key.collection);
            let is_covered = match logged.get_rank() {
                Some(rank) => !entry.value.is_empty() && rank.certainly_precedes(erasure.rank, self.fork.position),
                None if logged.source == Source::Correction || erasure.is_known_to_author(entry) => false,
                None if is_record
                    && reverting_device.is_some_and(|device| {
                        device == &entry.device
                            || (entry.operation, entry.outcome) == (Operation::Put, Outcome::Applied)
                    }) =>
                {
                    true
                }
                None => later_editors.as_ref().map_or(has_covered_value || !erasure.may_be_known, |editors| {
                    // Its author has not read the later record.
                    is_record
                        && !erasure.may_be_known
                        && (entry.operation, entry.outcome) == (Operation::Put, Outcome::Overwrote)
                        && editors.iter().all(|&device| device == &*entry.device)
                }),
            };
            let is_logged_again = || changes.contains(&(derive_write_id(entry.write_id, &entry.key), &entry.value));
            if is_covered || is_edit(entry.operation) && has_covered_value && is_logged_again() {
                indexes.insert(index);
                has_covered_value |= logged.has_effect();
                if is_record && logged.is_rival() && entry.operation == Operation::Put {
                    reverting_device = later_editors.as_ref().map(|_| &entry.device);
                }
            } else if is_record && logged.has_effect() {
                reverting_device.take_if(|_| entry.outcome.is_effective() && !is_edit(entry.operation));
                has_later_put |= entry.operation == Operation::Put && logged.source != Source::Correction;
                // A `put` that has failed is visible only from its correction on.
                if has_later_put && entry.outcome.is_effective() {
                    let is_own = logged.source == Source::Foreign
                        && erasure.informed_writes.iter().all(|(range, _)| !range.contains(entry.write_id));
                    later_editors.get_or_insert_default().extend(is_own.then_some(&*entry.device));
                }
            }
        }
        indexes
    }

    /// Returns the progress keys of this log's own attachments of the record `key` that the marker with `rank` covers.
    pub(super) fn list_covered_uploads(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        rank: Rank,
        origins: &[BranchPosition],
    ) -> Result<Vec<RecordKey>, QueryFailure> {
        let entries = self.read_record_entries(run_query, key)?;
        let indexes = self.list_covered_indexes(&self.create_branch_erasure(run_query, key, rank, origins)?, &entries);
        let own = indexes.into_iter().map(|index| &entries[index]).filter(|logged| logged.source == Source::Foreign);
        let attachments = own.filter_map(|logged| Attachment::parse(&logged.entry.key, &logged.entry.value));
        Ok(attachments.map(|attachment| attachment.create_progress_key()).collect())
    }

    /// Returns the next writes that erase the covered values of `history`. Its current value must not derive from one.
    pub(super) fn plan_partial_erasure(&mut self, history: &KeyHistory) -> Vec<AdmittedWrite> {
        let (entries, base_index) = (&history.entries, history.find_base_index());
        let is_erasable = |&index: &usize| {
            let entry = &entries[index].entry;
            !entry.value.is_empty() && (Some(index) < base_index || !history.actual.applied_indexes.contains(&index))
        };
        let mut indexes = BTreeSet::from_iter(history.covered_indexes.iter().copied().filter(is_erasable));
        if indexes.is_empty() {
            return Vec::new();
        }
        // A correction may repeat those values.
        indexes.extend(
            (0..entries.len()).filter(|&index| entries[index].source == Source::Correction).filter(is_erasable),
        );
        let repetitions = self.repeat_dependent_edits(history, &mut indexes);
        if !repetitions.is_empty() {
            return repetitions;
        }
        // The newest go first, because the older ones show that they must be erased.
        let erased = indexes.into_iter().rev().take(MAX_POSITIONS_PER_MARKER);
        let erased_positions = erased.map(|index| entries[index].entry.position).collect();
        let value = ErasureMarker { erased_positions, ..ErasureMarker::new(ErasureReason::Record) }.encode();
        let id = generate_write_id(self.fork.branch, &value).producer.to_string();
        let change = Change::new(RecordKey { collection: ERASURE_COLLECTION.into(), id }, Operation::Put, value);
        vec![self.create_correction(vec![change], history.get_last_time_ms(), history.get_last_position())]
    }

    /// Adds the effective edits of erased values to `erased_indexes`, and returns the writes that first log them again, as
    /// conflicts. Their versions of the record have those values, and a server before 0.4 could not replay them.
    fn repeat_dependent_edits(
        &mut self,
        history: &KeyHistory,
        erased_indexes: &mut BTreeSet<usize>,
    ) -> Vec<AdmittedWrite> {
        let (mut edits, mut is_erased) = (Vec::new(), false);
        for &index in &history.actual.applied_indexes {
            let entry = &history.entries[index].entry;
            if is_erased && is_edit(entry.operation) && erased_indexes.insert(index) {
                edits.push(entry.clone());
            }
            is_erased = erased_indexes.contains(&index);
        }
        let mut repetitions = Vec::new();
        for entries in edits.chunk_by(|left, right| left.write_id == right.write_id) {
            let (mut salvaged, id) =
                (SalvagedWrite::from_entries(entries), derive_write_id(entries[0].write_id, &history.key));
            self.origins.insert_alias(id, entries[0].write_id);
            if entries[0].position <= self.fork.position {
                for (change_id, origin) in salvaged.list_change_ids().into_iter().zip(&salvaged.origins) {
                    self.origins.insert_origin(change_id, origin);
                }
            }
            if history.entries.iter().all(|logged| logged.entry.write_id != id) {
                let write = &mut salvaged.admitted.write;
                write.id = id;
                write.changes.iter_mut().for_each(|change| change.if_version = Some(UNMATCHED_VERSION));
                repetitions.push(salvaged.admitted);
            }
        }
        repetitions
    }
}
