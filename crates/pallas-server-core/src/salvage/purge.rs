//! Erases the values that a salvaged marker covers, of a record that it retains (rule E7).
//!
//! A marker *covers* the entries that precede it in its branch, and this log's own whose authors knew neither of an erasure
//! nor of a record that was created afterwards. A purge first gives the record a state without them, and then logs a
//! marker that names their positions.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason, hash_key};
use pallas_wire::ids::is_same_branch;
use pallas_wire::write::{AdmittedWrite, Authorization, Change};

use super::Replay;
use super::effects::is_edit;
use super::erasures::{BranchErasure, LoggedMarker};
use super::history::{KeyEntry, Source, create_state_change, replay_entries};
use super::queries::{QueryResult, QueryRunner, find_receipt, read_version};
use super::source::SalvagedWrite;
use crate::annotation::derive_write_id;

/// A marker with this many positions is no large write.
const MAX_POSITIONS_PER_MARKER: usize = 2000;

/// What the authors of this log can have seen of a record, at one point of its history.
#[derive(Default)]
struct Visibility<'a> {
    has_covered_value: bool,
    /// Set once the record has shown a `put` that is not covered: the devices of this log that have changed it since.
    later_editors: Option<BTreeSet<&'a str>>,
    /// Set while the record shows a covered `put` that has replaced such a later one.
    reverting_device: Option<&'a str>,
}

impl<'a> Visibility<'a> {
    /// Returns whether `entry`, whose author did not know of the marker, belongs to the erased record. If an author
    /// `may_know` of some erasure, a record that it has created from nothing does not.
    fn is_derived_from_erased_record(&self, entry: &LogEntry, is_record: bool, may_know: bool) -> bool {
        let is_put = is_record && entry.operation == Operation::Put;
        let follows_reversion = |device| device == &*entry.device || is_put && entry.outcome == Outcome::Applied;
        if is_record && self.reverting_device.is_some_and(follows_reversion) {
            return true;
        }
        self.later_editors.as_ref().map_or(self.has_covered_value || !may_know, |editors| {
            // Its author has not read the later record.
            is_put
                && !may_know
                && entry.outcome == Outcome::Overwrote
                && editors.iter().all(|&device| device == &*entry.device)
        })
    }

    /// `entry` is an effective entry of the record. It `is_own` unless its author was in the other branch.
    fn add_entry(&mut self, entry: &'a LogEntry, is_covered: bool, is_own: bool) {
        if is_covered {
            self.has_covered_value = true;
            if entry.operation == Operation::Put {
                self.reverting_device = self.later_editors.as_ref().map(|_| &*entry.device);
            }
            return;
        }
        if !is_edit(entry.operation) {
            (self.has_covered_value, self.reverting_device) = (false, None);
        }
        if entry.operation == Operation::Put || self.later_editors.is_some() {
            self.later_editors.get_or_insert_default().extend(is_own.then_some(&*entry.device));
        }
    }
}

impl Replay {
    /// Returns whether an author whose newest marker was `known` knew of `erasure`, or `None` if that is of another branch.
    pub(super) fn knows_erasure(&self, known: BranchPosition, erasure: BranchErasure<'_>) -> Option<bool> {
        if is_same_branch(known.branch, self.fork.branch) {
            return Some(known.position >= erasure.min_position);
        }
        let origin = erasure.logged.marker.origins.iter().find(|origin| is_same_branch(origin.branch, known.branch));
        origin.map(|origin| known.position >= origin.position)
    }

    /// Returns whether the author of `logged` knew of `erasure`, or `None` if the log does not say so.
    fn find_author_knowledge(
        &self,
        run_query: QueryRunner<'_>,
        logged: &KeyEntry,
        erasure: BranchErasure<'_>,
    ) -> QueryResult<Option<bool>> {
        let write_id = logged.id.write_id;
        let stated = self.erasures.find_known_marker(write_id).and_then(|known| self.knows_erasure(known, erasure));
        if stated.is_some() || logged.source != Source::Foreign {
            return Ok(stated);
        }
        // The author of a creation may also have known an erasure of this branch, so an older marker proves nothing.
        let mut creations = self.erasures.informed_writes.creations.iter().filter(|range| range.contains(write_id));
        if creations.any(|range| self.knows_erasure(range.marker, erasure) == Some(true)) {
            return Ok(Some(true));
        }
        // A store still knows of the marker when it has joined this branch.
        for range in &self.erasures.informed_writes.items {
            if range.first.producer.get_store_tag() == write_id.producer.get_store_tag()
                && self.knows_erasure(range.marker, erasure) == Some(true)
                && find_receipt(run_query, range.first)?.is_some_and(|first| first.position < logged.entry.position)
            {
                return Ok(Some(true));
            }
        }
        // Admission has applied a logged marker (rule E4).
        Ok((logged.entry.position > erasure.logged.position).then_some(true))
    }

    /// Returns the indexes of the values among `entries`, of the record `key` and its descriptors, that `erasure` covers.
    pub(super) fn list_covered_indexes(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        erasure: BranchErasure<'_>,
        entries: &[KeyEntry],
    ) -> QueryResult<BTreeSet<usize>> {
        let may_know = erasure.rank.position <= self.fork.position
            || self.erasures.iter_markers(hash_key(key)).any(|other| other.position < erasure.logged.position);
        let (mut indexes, mut visibility) = (BTreeSet::new(), Visibility::default());
        for (index, logged @ KeyEntry { entry, .. }) in entries.iter().enumerate() {
            let (knowledge, is_record) = (self.find_author_knowledge(run_query, logged, erasure)?, entry.key == *key);
            let is_covered = !entry.value.is_empty()
                && match (&logged.source, knowledge) {
                    (Source::Generated, _) => continue,
                    // A descriptor outlasts the erasure of its record if its name is used again.
                    _ if entry.position < self.erasures.get_erased_position(key) => true,
                    (Source::Branch(origin), _) => {
                        knowledge == Some(false)
                            || (origin.outcome, origin.operation) == (Outcome::Erased, Operation::Delete)
                            || knowledge.is_none() && self.precedes_erasure(origin.rank, entry.time_ms, erasure)
                            || self.origins.compare_ranks(origin.rank, erasure.rank) == Some(true)
                    }
                    (Source::Foreign, Some(is_known)) => !is_known,
                    (Source::Foreign, None) => visibility.is_derived_from_erased_record(entry, is_record, may_know),
                };
            indexes.extend(is_covered.then_some(index));
            if is_record && logged.has_effect() {
                visibility.add_entry(entry, is_covered, logged.source == Source::Foreign && knowledge.is_none());
            }
        }
        Ok(indexes)
    }

    /// Returns the next writes that erase the covered values of the record `key`, or `None` if it has none. The marker
    /// `pending` counts as logged.
    pub(super) fn plan_purge(
        &mut self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        pending: Option<&LoggedMarker>,
    ) -> QueryResult<Option<Vec<AdmittedWrite>>> {
        let (entries, mut covered_indexes) = (self.read_record_entries(run_query, key)?, BTreeSet::new());
        let names_key = |pending: &&LoggedMarker| pending.erases_key(hash_key(key));
        for logged in self.erasures.iter_markers(hash_key(key)).chain(pending.filter(names_key)) {
            if let Some(erasure) = self.find_branch_erasure(logged, hash_key(key)) {
                covered_indexes.extend(self.list_covered_indexes(run_query, key, erasure, &entries)?);
            }
        }
        let pending_origins = pending.map_or(&[][..], |pending| &pending.marker.erased_origins);
        let mut histories = BTreeMap::<RecordKey, Vec<(KeyEntry, bool)>>::new();
        for (index, logged) in entries.into_iter().enumerate() {
            let is_erased_alone =
                logged.get_origin().filter(|_| !logged.entry.value.is_empty()).is_some_and(|origin| {
                    let position = BranchPosition { branch: self.fork.branch, position: origin.rank.position };
                    self.is_erased_alone(origin.rank) || pending_origins.contains(&position)
                });
            let is_covered = covered_indexes.contains(&index) || is_erased_alone;
            histories.entry(logged.entry.key.clone()).or_default().push((logged, is_covered));
        }
        histories.retain(|_, history| history.iter().any(|(_, is_covered)| *is_covered));
        // The record goes last, because its values show which descriptors are covered.
        let next = histories.iter().min_by_key(|(other, _)| *other == key);
        next.map(|(_, history)| self.purge_history(run_query, history)).transpose()
    }

    /// `history` has the entries of one key, each with whether it is covered.
    fn purge_history(
        &mut self,
        run_query: QueryRunner<'_>,
        history: &[(KeyEntry, bool)],
    ) -> QueryResult<Vec<AdmittedWrite>> {
        let key = &history[0].0.entry.key;
        let (mut erased, mut dependent_edits, mut kept) = (Vec::<&LogEntry>::new(), Vec::new(), Vec::new());
        let (mut is_state_covered, mut previous_position) = (false, WritePosition(0));
        for (logged @ KeyEntry { entry, .. }, is_covered) in history {
            // A version that follows an edit of a covered value has that value too.
            let is_dependent = is_state_covered && is_edit(entry.operation) && entry.outcome.is_effective();
            let is_erased = match logged.source {
                // An adoption may have copied a covered value.
                Source::Generated => {
                    !erased.is_empty()
                        && !entry.value.is_empty()
                        && entry.write_id != self.generate_id(&(key, previous_position, erased.len()))
                }
                _ => *is_covered || is_dependent,
            };
            if is_erased {
                erased.push(entry);
                dependent_edits.extend((is_dependent && !is_covered).then_some(logged));
            } else if logged.has_effect() && logged.source != Source::Generated {
                kept.push(LogEntry { outcome: Outcome::Applied, ..entry.clone() });
            }
            if entry.outcome.is_effective() {
                is_state_covered = is_erased;
            }
            previous_position = entry.position;
        }
        let planned = self.repeat_edits(run_query, history, &dependent_edits)?;
        if !planned.is_empty() {
            return Ok(planned);
        }
        let time_ms = history[history.len() - 1].0.entry.time_ms;
        if is_state_covered {
            let version = read_version(run_query, key)?;
            // A later version is a write that `history` lacks, which fails the precondition.
            let value = replay_entries(Default::default(), kept).to_record().map(|record| record.value);
            // Admission rejects a descriptor whose upload is erased, so the next attempt deletes it.
            let last = &history[history.len() - 1].0;
            let value = value.filter(|_| last.source != Source::Generated || last.entry.outcome != Outcome::Erased);
            let change = create_state_change(key, value, version.min(previous_position));
            return Ok(vec![self.generate_write(&(key, previous_position, erased.len()), time_ms, vec![change])]);
        }
        // The newest go first, because the older ones show that they must be erased.
        let erased = &erased[erased.len().saturating_sub(MAX_POSITIONS_PER_MARKER)..];
        let attachments = erased.iter().filter_map(|entry| Attachment::parse(&entry.key, &entry.value));
        let is_kept = |upload: &RecordKey| {
            let mut attachments = kept.iter().filter_map(|entry| Attachment::parse(&entry.key, &entry.value));
            attachments.any(|attachment| attachment.create_progress_key() == *upload)
        };
        let uploads = BTreeSet::from_iter(
            attachments.map(|attachment| attachment.create_progress_key()).filter(|upload| !is_kept(upload)),
        );
        let upload_markers =
            uploads.into_iter().filter_map(|upload| self.create_upload_marker(upload, ErasureReason::Record, time_ms));
        let erased_positions = Vec::from_iter(erased.iter().map(|entry| entry.position));
        let marker_key = RecordKey {
            collection: ERASURE_COLLECTION.into(),
            id: self.generate_id(&erased_positions).producer.to_string(),
        };
        let value =
            ErasureMarker { erased_positions: erased_positions.clone(), ..ErasureMarker::new(ErasureReason::Record) }
                .encode();
        let marker =
            self.generate_write(&erased_positions, time_ms, vec![Change::new(marker_key, Operation::Put, value)]);
        Ok(upload_markers.chain([marker]).collect())
    }

    /// Returns the writes that log `edits` of `history` again as conflicts, so that their values outlast their erasure.
    fn repeat_edits(
        &mut self,
        run_query: QueryRunner<'_>,
        history: &[(KeyEntry, bool)],
        edits: &[&KeyEntry],
    ) -> QueryResult<Vec<AdmittedWrite>> {
        let (edit_ids, mut planned) = (BTreeSet::from_iter(edits.iter().map(|edit| edit.entry.write_id)), Vec::new());
        for write in history.chunk_by(|(left, _), (right, _)| left.entry.write_id == right.entry.write_id) {
            let entries = Vec::from_iter(write.iter().map(|(logged, _)| logged.entry.clone()));
            let id = derive_write_id(entries[0].write_id, &entries[0].key);
            if edit_ids.contains(&entries[0].write_id) && find_receipt(run_query, id)?.is_none() {
                let mut admitted = SalvagedWrite::from_entries(&entries).admitted;
                (admitted.write.id, admitted.authorization) = (id, Authorization::create_rejection(Outcome::Conflict));
                planned.push(admitted);
            }
        }
        Ok(planned)
    }
}
