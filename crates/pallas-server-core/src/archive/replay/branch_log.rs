//! Evaluates the unsealed writes of a branch on the log of that branch, which it rebuilds from this log and the origins.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_model::record::{Evaluator, KeyState, LogReader, RecordReplay};
use pallas_wire::write::{AdmittedWrite, Change};

use super::Replay;
use super::effects::is_edit;
use super::history::{KeyEntry, Source, create_resolution_key};
use super::origins::{ChangeId, Origin, Rank, list_change_ids};
use super::queries::{QueryFailure, QueryRunner, SalvagedWrite, find_entry, find_receipt, read_logged_entries};
use crate::erasure::SERVER_AUTHOR;

/// Stands for an erased value.
const EMPTY_OBJECT: Bytes = Bytes::from_static(b"{}");

/// The entries of one key in the order of the branch. An entry with an id has the current outcome of its origin.
#[derive(Default)]
struct KeyLog {
    entries: Vec<(Rank, Option<ChangeId>, LogEntry)>,
    /// The state after this many entries.
    checkpoint: (usize, KeyState),
    /// A rival may be a write of the branch whose source has not returned.
    has_rival: bool,
    /// The last shared write without a store tag of each store, by the tag that the store adopts.
    last_untagged_writes: BTreeMap<[u8; 3], (WriteId, WritePosition)>,
}

/// The log of the branch before the write with `rank`.
struct BranchLog<'a> {
    replay: &'a Replay,
    run_query: QueryRunner<'a>,
    rank: Rank,
    /// The changes of the pushed writes, which this log may lack.
    pushed_entries: &'a BTreeMap<ChangeId, LogEntry>,
    keys: &'a RefCell<BTreeMap<RecordKey, KeyLog>>,
}

impl Replay {
    /// Updates the outcomes of the unsealed writes from `unevaluated_rank` on.
    pub(super) fn evaluate_unsealed_writes(&mut self, run_query: QueryRunner<'_>) -> Result<(), QueryFailure> {
        let write_ids = self.unevaluated_rank.map(|rank| self.origins.list_unsealed_writes(rank)).unwrap_or_default();
        let mut affected_keys = BTreeMap::new();
        let (pushed_entries, keys) =
            (self.unsealed_writes.values().flat_map(create_entries).collect(), RefCell::default());
        let mut skipped_ids = BTreeSet::new();
        for write_id in write_ids {
            let admitted = match self.unsealed_writes.get(&write_id) {
                Some(admitted) => Some(admitted.clone()),
                None => self.read_unsealed_write(run_query, write_id)?,
            };
            let Some(admitted) = admitted else {
                skipped_ids.insert(write_id);
                continue;
            };
            let ids = list_change_ids(write_id, admitted.write.changes.iter().map(|change| &change.key));
            let Some(&Origin { rank, outcome, is_restored, .. }) =
                ids.iter().find_map(|&id| self.origins.find_origin(id))
            else {
                continue;
            };
            if is_restored && !self.needs_evaluation(&admitted.write, &mut affected_keys) {
                continue;
            }
            let log = BranchLog { replay: self, run_query, rank, pushed_entries: &pushed_entries, keys: &keys };
            let mut evaluator = Evaluator::new(&log);
            evaluator.evaluate_write(&admitted, WritePosition(log.get_last_position().0 + 1))?;
            let entries = evaluator.finish().entries;
            // Only certain knowledge undoes a write that has taken effect here.
            let is_erased = |entry: &LogEntry| self.erasures.index.is_erased(&entry.key, rank.position);
            if is_restored
                && outcome.is_effective()
                && !entries[0].outcome.is_effective()
                && entries.iter().any(is_erased)
            {
                continue;
            }
            let is_kept = !entries[0].outcome.is_effective()
                && !self.origins.is_complete_before(rank)
                && find_receipt(run_query, write_id)?.is_some_and(|receipt| receipt.outcome.is_effective())
                && (rank.get_exact_position().is_none() || log.has_rival(&admitted));
            for (entry, id) in entries.into_iter().zip(ids) {
                self.origins.set_outcome(id, Some(if is_kept { Outcome::Applied } else { entry.outcome }));
                self.schedule_check(&entry.key);
            }
        }
        self.origins.invalidate_outcomes(&skipped_ids);
        (self.unevaluated_rank, self.unsealed_writes) = Default::default();
        Ok(())
    }

    /// Restores a write from its entries in this log and the conditions in its origins.
    fn read_unsealed_write(
        &self,
        run_query: QueryRunner<'_>,
        write_id: WriteId,
    ) -> Result<Option<AdmittedWrite>, QueryFailure> {
        let (entries, mut changes) = (read_logged_entries(run_query, write_id)?, Vec::new());
        let mut authorization = None;
        for (entry, id) in entries.iter().zip(list_change_ids(write_id, entries.iter().map(|entry| &entry.key))) {
            let Some(origin @ Origin { conditions: Some(conditions), .. }) = self.origins.find_origin(id) else {
                continue;
            };
            let mut entry = entry.clone();
            // An erased change may be logged again under an alias.
            if entry.operation != origin.operation {
                let aliases = self.origins.list_write_ids(write_id).skip(1);
                entry = find_change_entry(run_query, id, aliases)?.unwrap_or(entry);
            }
            let LogEntry { key, operation, value, .. } = replace_erased_value(entry, origin.operation);
            let (if_version, read_version) = (conditions.if_version, conditions.read_version);
            changes.push(Change { key, operation, value, if_version, read_version });
            authorization = Some(conditions.authorization.clone());
        }
        for key in self.origins.iter_resolved_positions(write_id).map(create_resolution_key) {
            if changes.iter().all(|change| change.key != key) {
                changes.insert(0, Change::new(key, Operation::Put, EMPTY_OBJECT));
            }
        }
        Ok(authorization.map(|authorization| {
            let mut admitted = SalvagedWrite::from_entries(&entries).admitted;
            (admitted.write.changes, admitted.authorization) = (changes, authorization);
            admitted
        }))
    }

    /// Returns the entry of this log for the change `id`.
    pub(super) fn find_logged_entry(
        &self,
        run_query: QueryRunner<'_>,
        id: ChangeId,
    ) -> Result<Option<LogEntry>, QueryFailure> {
        find_change_entry(run_query, id, self.origins.list_write_ids(id.write_id))
    }
}

/// Returns the entry for the change `id` in the first of the writes `write_ids` that has one.
fn find_change_entry(
    run_query: QueryRunner<'_>,
    id: ChangeId,
    write_ids: impl Iterator<Item = WriteId>,
) -> Result<Option<LogEntry>, QueryFailure> {
    for write_id in write_ids {
        let entries = read_logged_entries(run_query, write_id)?;
        let ids = list_change_ids(id.write_id, entries.iter().map(|entry| &entry.key));
        if let Some((entry, _)) = entries.into_iter().zip(ids).find(|(_, own_id)| *own_id == id) {
            return Ok(Some(entry));
        }
    }
    Ok(None)
}

fn create_entries(AdmittedWrite { write, device, .. }: &AdmittedWrite) -> impl Iterator<Item = (ChangeId, LogEntry)> {
    let entries = write.changes.iter().map(|change| LogEntry {
        device: device.clone(),
        time_ms: write.time_ms,
        operation: change.operation,
        value: change.value.clone(),
        ..create_deletion(write.id, &change.key)
    });
    list_change_ids(write.id, write.changes.iter().map(|change| &change.key)).into_iter().zip(entries)
}

/// Returns an entry for a deletion that this log lacks.
pub(super) fn create_deletion(write_id: WriteId, key: &RecordKey) -> LogEntry {
    let (position, device, time_ms, value) = Default::default();
    let (key, operation, outcome) = (key.clone(), Operation::Delete, Outcome::Applied);
    LogEntry { position, write_id, device, time_ms, key, operation, value, outcome }
}

/// An erased entry reads as a `delete`. With its original `operation`, it has the same effect on the record's existence.
/// A resolution that had to fail here gets its `operation` back too.
fn replace_erased_value(entry: LogEntry, operation: Operation) -> LogEntry {
    if entry.operation != operation && operation != Operation::Delete {
        return LogEntry { operation, value: EMPTY_OBJECT, ..entry };
    }
    entry
}

impl BranchLog<'_> {
    fn load_key_log(&self, key: &RecordKey) -> Result<KeyLog, QueryFailure> {
        let Self { replay, run_query, pushed_entries, .. } = *self;
        let is_erased_after_fork = replay.get_erased_position(key) > replay.fork.position;
        let (mut entries, mut logged_entries) = (Vec::new(), BTreeMap::new());
        let is_deleted_at_fork = replay.origins.iter_key_origins(key).any(|(_, origin)| origin.is_deleted_at_fork);
        let history = replay.read_key_entries(run_query, key, WritePosition(0))?;
        let has_rival = history.iter().any(KeyEntry::is_rival);
        let shared = history.iter().filter(|logged| logged.source == Source::Shared).map(|logged| &logged.entry);
        let untagged = shared.filter(|entry| !entry.write_id.producer.has_store_tag());
        let last_untagged_writes =
            untagged.map(|entry| (entry.write_id.producer.get_store_tag(), (entry.write_id, entry.position))).collect();
        for logged in history {
            match logged.source {
                Source::Shared => {
                    let is_masked =
                        is_erased_after_fork || replay.erasures.index.is_erased_alone(logged.entry.position);
                    // The log no longer shows the operation. Most are not deletions, except those of earlier markers.
                    let is_put = is_masked && !is_deleted_at_fork && &*logged.entry.device != SERVER_AUTHOR;
                    let operation = if is_put { Operation::Put } else { logged.entry.operation };
                    let rank = Rank::from_position(logged.entry.position);
                    entries.push((rank, None, replace_erased_value(logged.entry, operation)));
                }
                Source::Branch(id, _) => _ = logged_entries.insert(id, logged.entry),
                Source::Correction | Source::Foreign => {}
            }
        }
        for (id, origin) in replay.origins.iter_key_origins(key) {
            let entry = pushed_entries.get(&id).cloned().or_else(|| logged_entries.remove(&id));
            let entry =
                replace_erased_value(entry.unwrap_or_else(|| create_deletion(id.write_id, key)), origin.operation);
            entries.push((
                origin.rank,
                Some(id),
                LogEntry { position: origin.rank.position, write_id: id.write_id, ..entry },
            ));
        }
        entries.sort_by_key(|(rank, ..)| *rank);
        Ok(KeyLog { entries, has_rival, last_untagged_writes, ..KeyLog::default() })
    }

    /// Returns a write of the last untagged producer of the store `store_tag`.
    ///
    /// No query lists the producers of the shared writes. So it searches those that the evaluation has met.
    fn find_untagged_write(&self, store_tag: [u8; 3]) -> Result<Option<(WriteId, WritePosition)>, QueryFailure> {
        if let Some(write) = self.replay.origins.find_first_untagged_write(store_tag) {
            return Ok(Some(write));
        }
        let is_of_store = |id: &WriteId| id.producer.precedes_store_tag(store_tag);
        let mut predecessors =
            self.replay.unsealed_writes.values().filter_map(|admitted| admitted.write.previous_producer_write);
        if let Some(id) = predecessors.find(is_of_store) {
            return Ok(find_receipt(self.run_query, id)?.map(|receipt| (id, receipt.position)));
        }
        Ok(self.keys.borrow().values().filter_map(|log| log.last_untagged_writes.get(&store_tag).copied()).max())
    }

    /// Considers only the keys that the evaluation of `admitted` has read.
    fn has_rival(&self, admitted: &AdmittedWrite) -> bool {
        let keys = self.keys.borrow();
        admitted.write.changes.iter().any(|change| keys.get(&change.key).is_some_and(|log| log.has_rival))
    }

    fn get_outcome(&self, id: Option<ChangeId>, entry: &LogEntry) -> Outcome {
        id.and_then(|id| self.replay.origins.find_origin(id)).map_or(entry.outcome, |origin| origin.outcome)
    }
}

impl LogReader for BranchLog<'_> {
    type Error = QueryFailure;

    fn get_last_position(&self) -> WritePosition {
        self.rank.get_exact_position().map_or(self.rank.position, |position| WritePosition(position.0 - 1))
    }

    fn read_key_state(&self, key: &RecordKey, as_of: WritePosition) -> Result<KeyState, QueryFailure> {
        let mut keys = self.keys.borrow_mut();
        let KeyLog { entries, checkpoint, .. } = match keys.entry(key.clone()) {
            Entry::Occupied(occupied) => occupied.into_mut(),
            Entry::Vacant(vacant) => vacant.insert(self.load_key_log(key)?),
        };
        let end = entries.partition_point(|(rank, ..)| *rank < self.rank && rank.position <= as_of);
        let (start, state) = if checkpoint.0 <= end { checkpoint.clone() } else { Default::default() };
        let replaces_record = |(_, id, entry): &(_, _, LogEntry)| {
            !is_edit(entry.operation) && self.get_outcome(*id, entry).is_effective()
        };
        let start = start + entries[start..end].iter().rposition(replaces_record).unwrap_or_default();
        let mut replay = RecordReplay::new(state);
        for (_, id, entry) in &entries[start..end] {
            // An edit whose record is in a missing stripe has no effect, as in the record store.
            let entry = LogEntry { outcome: self.get_outcome(*id, entry), ..entry.clone() };
            replay = replay.clone().apply_entry(&entry).unwrap_or(replay);
        }
        let state = replay.into_state();
        if end > checkpoint.0 {
            *checkpoint = (end, state.clone());
        }
        Ok(state)
    }

    fn find_conflict(&self, position: WritePosition) -> Result<Option<LogEntry>, QueryFailure> {
        let origins = &self.replay.origins;
        let find_change = || (position > self.replay.fork.position).then(|| origins.find_change(position))?;
        if let Some((id, &Origin { outcome, .. })) = origins.find_conflict(position).or_else(find_change) {
            let entry = match self.pushed_entries.get(&id) {
                Some(entry) => Some(entry.clone()),
                None => self.replay.find_logged_entry(self.run_query, id)?,
            };
            // An evaluation without the erased values can miss a conflict that the author of its resolution has seen.
            let is_conflict = |entry: &LogEntry| {
                outcome != Outcome::Applied || self.replay.erasures.index.find_erasure(&entry.key).is_some()
            };
            return Ok(entry.filter(is_conflict).map(|entry| LogEntry { position, outcome, ..entry }));
        }
        let entry = if position <= self.replay.fork.position { find_entry(self.run_query, position)? } else { None };
        Ok(entry.filter(|entry| entry.outcome != Outcome::Applied))
    }

    fn list_descriptor_keys(&self, prefix: &str) -> Result<BTreeSet<RecordKey>, QueryFailure> {
        let attachments = super::attachments::list_attachments(self.run_query, prefix)?;
        Ok(attachments.iter().map(|attachment| attachment.key.create_descriptor_key()).collect())
    }

    fn find_last_untagged_opening(&self, store_tag: [u8; 3]) -> Result<Option<(WriteId, WritePosition)>, QueryFailure> {
        let Some(write @ (id, _)) = self.find_untagged_write(store_tag)? else { return Ok(None) };
        let first_receipt = find_receipt(self.run_query, WriteId { sequence: 1, ..id })?;
        let shared_receipt = first_receipt.filter(|receipt| receipt.position <= self.replay.fork.position);
        Ok(Some(shared_receipt.map_or(write, |receipt| (receipt.write_id, receipt.position))))
    }
}
