//! Decides how the writes of another branch enter the log (rule F5).
//!
//! A *rival* of a salvaged write is an effective entry of the same record that is above the fork position and is not an
//! earlier write of the branch. A write that would replace the effect of a rival is logged as a conflict. Every decision
//! follows from the two logs, so a replay can start again at any time.
//!
//! The *successors* of a write from a lost stripe are the later entries of its record up to the fork position. They
//! followed it in its own branch, so they are applied on top of it again.

mod erasures;
mod markers;
mod queries;
mod successors;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::collection::RESOLVED_CONFLICT_COLLECTION;
use pallas_wire::erasure::{WriteFilter, is_marker_write};
use pallas_wire::ids::BranchId;
use pallas_wire::query::{MAX_PAGE_ITEMS, Query, QueryResult};
use pallas_wire::simulation::{Mutation, RareState};
pub(crate) use pallas_wire::write::UNMATCHED_VERSION;
use pallas_wire::write::{AdmittedWrite, Authorization, Change, Write};

pub use self::queries::{QueryFailure, QueryRunner, SalvagedWrite, read_writes};
use self::queries::{query_entries, read_entry_page};

/// A plan ends with the write that reaches this size.
const MAX_PLAN_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct RecordState {
    /// The last position of the record's history that was searched for concurrent writes.
    checked_position: WritePosition,
    concurrent_writes: Effects,
    successors: Effects,
    /// The record's version in the branch, once the branch has changed it.
    branch_version: Option<WritePosition>,
}

/// What some entries have changed of one record.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Effects {
    /// Whether one of them is a `put` or `delete`.
    is_replaced: bool,
    /// The top-level members that they have edited, and whether all of those edits are increments.
    edited_members: BTreeMap<String, bool>,
}

/// The replay of one branch. It moves to the driver's thread and back for each plan.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replay {
    fork_position: WritePosition,
    /// In the order of the branch.
    pub(super) queue: VecDeque<SalvagedWrite>,
    /// The highest sequence of each producer that has left `queue`.
    last_sequences: BTreeMap<ProducerId, u64>,
    records: BTreeMap<RecordKey, RecordState>,
    branch: BranchId,
    /// Has this log's markers up to `marker_cursor`.
    erasures: WriteFilter,
    marker_cursor: WritePosition,
}

impl Effects {
    fn add_entry(&mut self, entry: &LogEntry) {
        match list_edited_members(entry.operation, &entry.value) {
            None => self.is_replaced = true,
            Some(members) => {
                for member in members {
                    *self.edited_members.entry(member).or_insert(true) &= entry.operation == Operation::Increment;
                }
            }
        }
    }

    fn conflicts_with(&self, change: &Change) -> bool {
        let is_conflicting = |member: String| {
            let are_increments = self.edited_members.get(&member);
            are_increments.is_some_and(|are_increments| !are_increments || change.operation != Operation::Increment)
        };
        self.is_replaced
            || !self.edited_members.is_empty()
                && list_edited_members(change.operation, &change.value)
                    .is_none_or(|members| members.into_iter().any(is_conflicting))
    }
}

/// Returns `None` for an operation on the whole record.
fn list_edited_members(operation: Operation, value: &[u8]) -> Option<Vec<String>> {
    matches!(operation, Operation::Patch | Operation::Increment).then_some(())?;
    Some(serde_json::from_slice::<BTreeMap<String, serde::de::IgnoredAny>>(value).ok()?.into_keys().collect())
}

impl Replay {
    pub(super) fn new(branch: BranchId, fork_position: WritePosition) -> Self {
        Self { branch, fork_position, ..Self::default() }
    }

    /// Returns the next writes to admit. All of them must be applied before the next call. A failure loses no write.
    pub fn plan_writes(&mut self, run_query: QueryRunner<'_>) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        self.read_new_markers(run_query)?;
        let mut dequeued = Vec::new();
        let result = self.dequeue_writes(run_query, &mut dequeued);
        result.inspect_err(|_| dequeued.into_iter().rev().for_each(|salvaged| self.queue.push_front(salvaged)))
    }

    fn dequeue_writes(
        &mut self,
        run_query: QueryRunner<'_>,
        dequeued: &mut Vec<SalvagedWrite>,
    ) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        let (mut planned, mut planned_keys, mut byte_count) = (Vec::new(), BTreeSet::new(), 0);
        while let Some(salvaged) =
            self.queue.pop_front_if(|salvaged| {
                // A precondition cannot name the version that a planned write will give its record.
                let mut guarded =
                    salvaged.admitted.write.changes.iter().filter(|change| {
                        needs_precondition(change) || conflicts_with_successors(&self.records, change)
                    });
                // What a marker erases depends on the outcomes of the planned writes.
                (planned.is_empty() || !is_marker_write(&salvaged.admitted.write))
                    && byte_count < MAX_PLAN_BYTES
                    && !guarded.any(|change| planned_keys.contains(&change.key))
            })
        {
            dequeued.push(salvaged.clone());
            let WriteId { producer, sequence } = salvaged.admitted.write.id;
            self.last_sequences.entry(producer).and_modify(|last| *last = sequence.max(*last)).or_insert(sequence);
            let is_effective = self.track_branch_versions(&salvaged);
            if let QueryResult::Receipt(Some(receipt)) = run_query(Query::Receipt(salvaged.admitted.write.id))? {
                // A placeholder has none of the changes, and separate writes of them would not be atomic.
                // A marker lacks the deletions of the keys that it does not erase here.
                if receipt.outcome != Outcome::Lost && !is_marker_write(&salvaged.admitted.write) {
                    self.queue_missing_changes(run_query, salvaged, receipt.position)?;
                }
                continue;
            }
            if is_marker_write(&salvaged.admitted.write) {
                // The next plan reads this marker from the log.
                planned.push(self.convert_marker_write(run_query, salvaged)?);
                break;
            }
            let salvaged = self.apply_markers(run_query, salvaged, is_effective, &mut planned)?;
            let is_effective = is_effective && !salvaged.is_conflict;
            if let Some(admitted) = self.guard_write(run_query, salvaged, is_effective)? {
                planned_keys.extend(admitted.write.changes.iter().map(|change| change.key.clone()));
                byte_count += admitted.write.size_bytes();
                planned.push(admitted);
            }
        }
        Ok(planned)
    }

    /// Returns whether `salvaged` may have taken effect in its branch.
    fn track_branch_versions(&mut self, salvaged: &SalvagedWrite) -> bool {
        let changes = &salvaged.admitted.write.changes;
        let is_effective = !salvaged.is_conflict
            && !matches!(salvaged.admitted.authorization, Authorization::Refused | Authorization::Erased)
            && changes.iter().all(|change| {
                let actual = self.records.get(&change.key).and_then(|record| record.branch_version);
                change.if_version.is_none_or(|expected| match actual {
                    // This log has the version too, and decides whether only the author's writes follow it.
                    _ if change.follows_own_writes() && expected <= self.fork_position => true,
                    Some(actual) => expected == actual,
                    None => expected <= self.fork_position,
                })
            });
        let (first_position, last_position) =
            salvaged.positions.clone().map_or((UNMATCHED_VERSION, UNMATCHED_VERSION), |range| range.into_inner());
        // A write of a lost stripe is below the fork position, and every entry above it is newer.
        let checked_position = self.fork_position.min(first_position);
        for change in changes.iter().filter(|_| is_effective) {
            let record = self.records.entry(change.key.clone());
            record.or_insert_with(|| RecordState { checked_position, ..RecordState::default() }).branch_version =
                Some(if change.operation == Operation::Delete { WritePosition(0) } else { last_position });
        }
        is_effective
    }

    /// Replaces the preconditions of `salvaged`, so that it takes effect only if no record has a conflicting rival.
    fn guard_write(
        &mut self,
        run_query: QueryRunner<'_>,
        SalvagedWrite { mut admitted, positions, .. }: SalvagedWrite,
        is_effective: bool,
    ) -> Result<Option<AdmittedWrite>, QueryFailure> {
        let fork_position = self.fork_position;
        // Such a marker names a position that belongs to another write in this log.
        let markers = admitted.write.changes.extract_if(.., |Change { key, .. }| {
            key.collection == RESOLVED_CONFLICT_COLLECTION && key.id.parse().is_ok_and(|id: u64| id > fork_position.0)
        });
        if markers.count() > 0 && admitted.write.changes.is_empty() {
            return Ok(None);
        }
        for change in &mut admitted.write.changes {
            let version = if is_effective { self.find_unrivalled_version(run_query, change)? } else { None };
            let shared_precondition = change.if_version.filter(|&expected| expected <= fork_position);
            change.read_version = shared_precondition.filter(|_| change.follows_own_writes());
            change.if_version = match version {
                Some(version) => shared_precondition.or(needs_precondition(change).then_some(version)),
                None => Some(UNMATCHED_VERSION),
            };
        }
        let changes = &mut admitted.write.changes;
        if let Some(positions) = positions
            && changes.iter().all(|change| change.if_version != Some(UNMATCHED_VERSION))
            && changes.iter().any(|change| conflicts_with_successors(&self.records, change))
        {
            self.append_successors(run_query, changes, *positions.end())?;
        }
        Ok(Some(admitted))
    }

    /// Returns the current version of the record of `change`, unless `change` conflicts with a rival.
    fn find_unrivalled_version(
        &mut self,
        run_query: QueryRunner<'_>,
        change: &Change,
    ) -> Result<Option<WritePosition>, QueryFailure> {
        // The version is read first, so that a rival which the search misses fails the precondition.
        let version = match run_query(Query::Get { key: change.key.clone() })? {
            QueryResult::Record(Some(record)) => record.version,
            _ => WritePosition(0),
        };
        let record = self.records.entry(change.key.clone()).or_default();
        let mut cursor = Some(record.checked_position);
        while let Some(after) = cursor.filter(|_| !record.concurrent_writes.is_replaced) {
            let page =
                query_entries(run_query, Query::History { key: change.key.clone(), after, limit: MAX_PAGE_ITEMS })?;
            for entry in &page.items {
                let WriteId { producer, sequence } = entry.write_id;
                if entry.outcome.is_effective()
                    && self.last_sequences.get(&producer).is_none_or(|&last| last < sequence)
                {
                    let is_concurrent = entry.position > self.fork_position;
                    if is_concurrent { &mut record.concurrent_writes } else { &mut record.successors }.add_entry(entry);
                }
                record.checked_position = entry.position;
            }
            cursor = page.next;
        }
        if record.concurrent_writes.conflicts_with(change) && !Mutation::SalvageReplacesNewerValue.is_enabled() {
            RareState::SalvageConflict.record();
            return Ok(None);
        }
        Ok(Some(version))
    }

    /// A lost stripe can take part of an atomic batch. The changes to each record that the log lacks become a write of
    /// their own, under an id that every replay derives alike.
    fn queue_missing_changes(
        &mut self,
        run_query: QueryRunner<'_>,
        mut salvaged: SalvagedWrite,
        logged_position: WritePosition,
    ) -> Result<(), QueryFailure> {
        let write_id = salvaged.admitted.write.id;
        let Some(positions) = salvaged.positions.as_ref().filter(|_| salvaged.admitted.write.changes.len() > 1) else {
            return Ok(());
        };
        let mut missing = BTreeMap::<RecordKey, Vec<Change>>::new();
        for change in std::mem::take(&mut salvaged.admitted.write.changes) {
            // An earlier replay has omitted the change because of an erasure.
            let salvage_period = self.fork_position.min(*positions.start())..logged_position;
            if self.erasures.find_erasure(&change).is_none_or(|erasure| !salvage_period.contains(&erasure.position)) {
                missing.entry(change.key.clone()).or_default().push(change);
            }
        }
        // Its successors may have added one change for each of its own.
        let position_count = 2 * (positions.end().0 - positions.start().0 + 1);
        let mut cursor = Some(WritePosition(logged_position.0.saturating_sub(position_count)));
        while let Some(after) = cursor {
            let page = read_entry_page(run_query, after, logged_position)?;
            for entry in page.items.iter().filter(|entry| entry.write_id == write_id) {
                missing.remove(&entry.key);
            }
            cursor = page.next;
        }
        for (key, changes) in missing {
            let write = Write { id: derive_write_id(write_id, &key), changes, ..salvaged.admitted.write };
            let admitted = AdmittedWrite { write, ..salvaged.admitted.clone() };
            self.queue.push_front(SalvagedWrite { admitted, ..salvaged.clone() });
        }
        Ok(())
    }
}

/// Increments commute, so one need not fail because another is saved between its plan and its admission.
fn needs_precondition(change: &Change) -> bool {
    change.operation != Operation::Increment
}

fn conflicts_with_successors(records: &BTreeMap<RecordKey, RecordState>, change: &Change) -> bool {
    records.get(&change.key).is_some_and(|record| record.successors.conflicts_with(change))
}

fn derive_write_id(write_id: WriteId, key: &RecordKey) -> WriteId {
    let hash = Hash::compute(format!("{write_id}\0{}\0{}", key.collection, key.id).as_bytes());
    WriteId { producer: ProducerId(*hash.0.first_chunk().expect("a hash is longer than a producer id")), sequence: 1 }
}
