//! Gives each queued write the outcome that it had in its branch, unless it would replace a newer value (rule F5).
//!
//! The *successors* of a write are the entries of its records that follow it in its branch, and that this log has applied
//! already. A write that would undo one restores its effect, or is logged as a conflict that a correction resolves.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{Operation, Outcome, RecordKey, WritePosition};
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::erasure::is_marker_write;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::write::{AdmittedWrite, Authorization, Change, MAX_BATCH_CHANGES, MAX_WRITE_BYTES, Rules, Write};

use super::effects::{Effects, is_edit};
use super::history::{KeyEntry, parse_resolution_key};
use super::origins::{Origin, Rank, list_change_ids};
use super::queries::{QueryFailure, QueryRunner, SalvagedWrite, find_receipt, find_record, read_history};
use super::{MAX_PLAN_BYTES, Replay, UNMATCHED_VERSION};

/// What the log has of one record, for the writes of the queue.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct RecordState {
    /// The last position of the record's history that was searched.
    checked_position: WritePosition,
    rivals: Effects,
    /// The successors of the queue's first write to the record. They include those of its later writes.
    successors: Effects,
    last_successor_rank: Rank,
    /// The highest rank of a `put` or `delete` among `successors`.
    last_replacement_rank: Rank,
}

impl RecordState {
    fn add_entry(&mut self, logged: &KeyEntry, queued_rank: Rank) {
        if logged.is_rival() {
            self.rivals.add_entry(&logged.entry);
        } else if let Some(rank) = logged.get_rank().filter(|&rank| rank > queued_rank && logged.has_effect()) {
            self.successors.add_entry(&logged.entry);
            self.last_successor_rank = self.last_successor_rank.max(rank);
            if !is_edit(logged.entry.operation) {
                self.last_replacement_rank = self.last_replacement_rank.max(rank);
            }
        }
        self.checked_position = logged.entry.position;
    }

    fn undoes_successor(&self, change: &Change, rank: Rank) -> bool {
        rank < self.last_successor_rank && self.successors.conflicts_with(change.operation, &change.value)
    }
}

impl Replay {
    pub(super) fn plan_queued_writes(
        &mut self,
        run_query: QueryRunner<'_>,
    ) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        let (mut planned, mut planned_keys, mut byte_count, mut write_count) = (Vec::new(), BTreeSet::new(), 0, 0);
        while let Some(salvaged) = self.queue.get(write_count).filter(|_| byte_count < MAX_PLAN_BYTES) {
            let SalvagedWrite { admitted: AdmittedWrite { write, .. }, origins, .. } = salvaged;
            let is_marker = is_marker_write(write);
            // A precondition cannot name the version that a planned write will give its record.
            let mut guarded = write.changes.iter().zip(origins).filter(|(change, origin)| {
                let record = self.records.get(&change.key);
                needs_precondition(change, origin)
                    || record.is_some_and(|record| record.undoes_successor(change, origin.rank))
            });
            // What a marker erases depends on the outcomes of the planned writes.
            if is_marker && !planned.is_empty() || guarded.any(|(change, _)| planned_keys.contains(&change.key)) {
                break;
            }
            write_count += 1;
            // An outbox may have supplied the write since it was queued.
            if find_receipt(run_query, write.id)?.is_some() {
                continue;
            }
            planned_keys.extend(write.changes.iter().map(|change| change.key.clone()));
            byte_count += write.size_bytes();
            let admitted = self.convert_write(run_query, salvaged.admitted.clone(), &mut planned)?;
            planned.push(admitted);
            // The next plan reads a marker from the log, or repeats it if admission has rejected it.
            if is_marker {
                write_count -= 1;
                break;
            }
        }
        self.queue.drain(..write_count);
        Ok(planned)
    }

    /// Returns `admitted` as this log takes it. Markers that must precede it join `planned`.
    fn convert_write(
        &mut self,
        run_query: QueryRunner<'_>,
        mut admitted: AdmittedWrite,
        planned: &mut Vec<AdmittedWrite>,
    ) -> Result<AdmittedWrite, QueryFailure> {
        // A placeholder and a list of origins have no origin.
        let Some(Origin { rank, outcome, .. }) = self.list_origins(&admitted.write).pop() else { return Ok(admitted) };
        if is_marker_write(&admitted.write) {
            return self.convert_marker_write(run_query, admitted, rank);
        }
        admitted.authorization = match outcome {
            Outcome::Refused | Outcome::Erased => Authorization::create_rejection(outcome),
            _ => admitted.authorization,
        };
        self.apply_markers(&mut admitted, rank, outcome.is_effective(), planned);
        let is_effective = outcome.is_effective()
            && admitted.authorization.rejection != Some(Outcome::Erased)
            && !self.repeats_resolution(run_query, &admitted.write)?
            && self.remove_resolutions(&mut admitted.write)
            && self.guard_changes(run_query, &mut admitted)?;
        if !is_effective {
            for change in &mut admitted.write.changes {
                (change.if_version, change.read_version) = (Some(UNMATCHED_VERSION), None);
                // A resolution ignores `if_version`, and fails unless it is a `put`.
                if change.operation == Operation::Put && parse_resolution_key(&change.key).is_some() {
                    change.operation = Operation::Patch;
                }
            }
        }
        Ok(admitted)
    }

    fn list_origins(&self, write: &Write) -> Vec<Origin> {
        let ids = list_change_ids(write.id, write.changes.iter().map(|change| &change.key));
        ids.into_iter().filter_map(|id| self.origins.find_origin(id).cloned()).collect()
    }

    /// Returns whether `write` has other changes beside the resolution of a conflict that an app has resolved here.
    fn repeats_resolution(&self, run_query: QueryRunner<'_>, write: &Write) -> Result<bool, QueryFailure> {
        let positions = Vec::from_iter(write.changes.iter().filter_map(|change| parse_resolution_key(&change.key)));
        for &position in positions.iter().filter(|_| positions.len() < write.changes.len()) {
            if self.is_resolved_by_app(run_query, position)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Removes the resolutions of conflicts that have another position in this log, and leaves them to a correction.
    /// If `write` has no other change, it keeps them and returns false.
    fn remove_resolutions(&mut self, write: &mut Write) -> bool {
        let is_moved = |change: &Change| {
            parse_resolution_key(&change.key)
                .is_some_and(|position| position > self.fork.position || self.origins.find_conflict(position).is_some())
        };
        if write.changes.iter().all(is_moved) {
            self.resolved_writes.insert(write.id);
            return false;
        }
        write.changes.retain(|change| !is_moved(change));
        true
    }

    /// Replaces the preconditions of `admitted`, so that it fails if a rival is saved first. Returns false if it must
    /// have no effect.
    fn guard_changes(
        &mut self,
        run_query: QueryRunner<'_>,
        admitted: &mut AdmittedWrite,
    ) -> Result<bool, QueryFailure> {
        let origins = self.list_origins(&admitted.write);
        let (mut late_keys, mut is_replaced) = (BTreeMap::new(), true);
        for (change, origin) in admitted.write.changes.iter_mut().zip(&origins) {
            // The version is read first, so that a rival which the search misses fails the precondition.
            let version = read_version(run_query, &change.key)?;
            let hides_rival =
                change.operation == Operation::Delete && self.has_rival_attachment(run_query, &change.key)?;
            let record = self.update_record_state(run_query, &change.key, origin.rank)?;
            let has_rival = hides_rival
                || record.rivals.conflicts_with(change.operation, &change.value)
                || origin.is_conditional() && !record.rivals.is_empty();
            if has_rival && !Mutation::SalvageReplacesNewerValue.is_enabled() {
                RareState::SalvageConflict.record();
                return Ok(false);
            }
            is_replaced &= origin.rank < record.last_replacement_rank;
            if record.undoes_successor(change, origin.rank) {
                late_keys.insert(change.key.clone(), version);
            }
            (change.if_version, change.read_version) = (needs_precondition(change, origin).then_some(version), None);
        }
        if is_replaced {
            return Ok(false);
        }
        let mut appended = self.mark_overwrites(admitted, &origins);
        for (key, version) in late_keys {
            let Some(restoration) = self.find_restoration(run_query, admitted, &origins, &key)? else {
                return Ok(false);
            };
            appended.extend(restoration.map(|change| Change { if_version: Some(version), ..change }));
        }
        let changes = &mut admitted.write.changes;
        let byte_count: usize = changes.iter().chain(&appended).map(|change| change.value.len()).sum();
        let is_within_limits = changes.len() + appended.len() <= MAX_BATCH_CHANGES && byte_count <= MAX_WRITE_BYTES;
        changes.extend(appended.into_iter().filter(|_| is_within_limits));
        Ok(is_within_limits)
    }

    /// Makes the changes of `admitted` that overwrote a value in the branch do so here. Returns changes to append.
    fn mark_overwrites(&self, admitted: &mut AdmittedWrite, origins: &[Origin]) -> Vec<Change> {
        let indexes = (0..).zip(origins).filter(|(_, origin)| origin.outcome == Outcome::Overwrote);
        let overwriting_indexes = BTreeSet::from_iter(indexes.map(|(index, _)| index));
        if !overwriting_indexes.is_empty() && self.format_level >= FormatLevel::V0_4 {
            admitted.authorization = Authorization { overwriting_indexes, ..Authorization::with_rules(Rules::V0_4) };
            return Vec::new();
        }
        // The older rules compare with a version read only in a change without a precondition. So that moves to a further
        // change, which has no effect.
        let changes = &mut admitted.write.changes;
        let move_precondition = |index: u32| {
            let change = &mut changes[index as usize];
            let (key, if_version) = (change.key.clone(), change.if_version.take());
            change.read_version = Some(WritePosition(u64::from(if_version != Some(WritePosition(1)))));
            let is_deleted =
                changes.iter().rfind(|change| change.key == key).map(|last| last.operation) == Some(Operation::Delete);
            let (operation, value) = if is_deleted { (Operation::Delete, "") } else { (Operation::Patch, "{}") };
            Change { if_version, ..Change::new(key, operation, value) }
        };
        overwriting_indexes.into_iter().map(move_precondition).collect()
    }

    fn update_record_state(
        &mut self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        rank: Rank,
    ) -> Result<&RecordState, QueryFailure> {
        // A write of a lost stripe is below the fork position.
        let first_position = self.fork.position.min(rank.position).max(self.get_erased_position(key));
        let after = self.records.get(key).map_or(first_position, |record| record.checked_position);
        let entries = self.read_key_entries(run_query, key, after)?;
        let record = self.records.entry(key.clone());
        let record = record.or_insert_with(|| RecordState { checked_position: after, ..RecordState::default() });
        entries.iter().for_each(|logged| record.add_entry(logged, rank));
        Ok(record)
    }
}

/// Increments commute, so an unconditional one need not fail because another is saved between its plan and its admission.
fn needs_precondition(change: &Change, origin: &Origin) -> bool {
    change.operation != Operation::Increment || origin.is_conditional()
}

/// Returns the `if_version` that the current state of `key` meets.
fn read_version(run_query: QueryRunner<'_>, key: &RecordKey) -> Result<WritePosition, QueryFailure> {
    if key.collection != ATTACHMENT_COLLECTION {
        return Ok(find_record(run_query, key)?.map(|record| record.version).unwrap_or_default());
    }
    // A read hides the descriptor of a deleted record or of an erased upload.
    let last = read_history(run_query, key, WritePosition(0))?.into_iter().rfind(|entry| entry.outcome.is_effective());
    Ok(last.filter(|entry| entry.operation != Operation::Delete).map(|entry| entry.position).unwrap_or_default())
}
