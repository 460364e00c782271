//! The log of the other branch, rebuilt from this log and the origins. The evaluator runs the unsealed writes on it.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_model::record::{Evaluator, KeyState, LogReader};
use pallas_wire::attachment::{Attachment, AttachmentKey, MAX_ATTACHMENT_BYTES, is_progress_key};
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::erasure::hash_key;
use pallas_wire::write::{AdmittedWrite, Change, Write};

use super::Replay;
use super::effects::is_edit;
use super::history::{KeyEntry, create_resolution_key, replay_entries};
use super::origins::{ChangeId, Origin, Rank, list_change_ids};
use super::queries::{QueryFailure, QueryResult, QueryRunner, find_receipt, read_changes, read_logged_entries};
use super::source::SalvagedWrite;
use crate::erasure::SERVER_AUTHOR;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Availability {
    Intact,
    Erased,
    /// Erased, and the operation is unknown too.
    Guessed,
    /// Only its origin is logged yet.
    Unlogged,
}

/// A change of the branch. Its entry has the position and the operation that it had there.
#[derive(Clone, Debug)]
pub(super) struct BranchEntry {
    pub rank: Rank,
    /// If it has an origin, that has the current outcome.
    pub id: ChangeId,
    pub entry: LogEntry,
    pub availability: Availability,
}

#[derive(Default)]
struct KeyLog {
    entries: Vec<BranchEntry>,
    /// The state after this many entries.
    checkpoint: (usize, KeyState),
}

/// What the evaluations of consecutive writes share.
#[derive(Default)]
struct EvaluationCache {
    /// The changes of the source, which this log may lack.
    pushed_entries: BTreeMap<ChangeId, LogEntry>,
    pushed_keys: BTreeSet<RecordKey>,
    /// The writes without a store tag that are known so far, by the tag that their store adopts.
    untagged_writes: RefCell<BTreeMap<[u8; 3], WriteId>>,
    keys: RefCell<BTreeMap<RecordKey, KeyLog>>,
}

impl EvaluationCache {
    fn record_write_id(&self, write_id: WriteId) {
        if !write_id.producer.has_store_tag() {
            let mut writes = self.untagged_writes.borrow_mut();
            let last = writes.entry(write_id.producer.get_store_tag()).or_insert(write_id);
            *last = write_id.max(*last);
        }
    }
}

/// The log of the branch before the write with `rank`.
struct BranchLog<'a> {
    replay: &'a Replay,
    run_query: QueryRunner<'a>,
    rank: Rank,
    cache: &'a EvaluationCache,
}

impl Replay {
    /// Sets the outcomes of `writes`, which are in the order of the branch. `pushed` are the writes of their source.
    pub(super) fn evaluate_writes(
        &mut self,
        run_query: QueryRunner<'_>,
        writes: &[AdmittedWrite],
        pushed: &[SalvagedWrite],
    ) -> QueryResult<()> {
        if writes.is_empty() {
            return Ok(());
        }
        let pushed_entries = BTreeMap::from_iter(pushed.iter().flat_map(create_entries));
        let pushed_keys = pushed_entries.values().map(|entry| entry.key.clone()).collect();
        let cache = EvaluationCache { pushed_entries, pushed_keys, ..EvaluationCache::default() };
        for AdmittedWrite { write, .. } in writes {
            write.previous_producer_write.into_iter().chain([write.id]).for_each(|id| cache.record_write_id(id));
        }
        for admitted in writes {
            let ids = list_change_ids(admitted.write.id, admitted.write.changes.iter().map(|change| &change.key));
            let Some(origin) = ids.iter().find_map(|&id| self.origins.find_origin(id)) else { continue };
            let log = BranchLog { replay: self, run_query, rank: origin.rank, cache: &cache };
            let mut evaluator = Evaluator::new(&log);
            evaluator.evaluate_write(admitted, WritePosition(log.get_last_position().0 + 1))?;
            let entries = evaluator.finish().entries;
            // Only certain knowledge undoes a write that has taken effect.
            if origin.is_restored && origin.outcome.is_effective() && log.depends_on_guess(&admitted.write) {
                continue;
            }
            entries.into_iter().zip(ids).for_each(|(entry, id)| self.origins.set_outcome(id, entry.outcome));
        }
        Ok(())
    }

    /// Restores the unsealed writes of the branch from their origins and this log. `keys` has their keys, by digest.
    pub(super) fn read_unsealed_writes(
        &self,
        run_query: QueryRunner<'_>,
        keys: &BTreeMap<u64, RecordKey>,
    ) -> QueryResult<Vec<AdmittedWrite>> {
        let changes = Vec::from_iter(
            self.origins.iter_changes(Rank::default()).filter(|(_, origin)| origin.conditions.is_some()),
        );
        let (mut entries, mut writes) = (BTreeMap::new(), BTreeMap::<WriteId, (Rank, AdmittedWrite)>::new());
        for (id, origin) in changes {
            let key = origin.resolved_position.map(create_resolution_key).or_else(|| keys.get(&id.key_digest).cloned());
            let Some((key, conditions)) = key.zip(origin.conditions.as_ref()) else { continue };
            if !entries.contains_key(&id) {
                let history = self.read_key_entries(run_query, &key, WritePosition(0))?;
                let key_entries = self.list_branch_entries(run_query, &key, &history, &BTreeMap::new())?;
                entries.extend(key_entries.into_iter().map(|change| (change.id, change)));
            }
            let Some(BranchEntry { entry, .. }) =
                entries.get(&id).filter(|change| change.availability != Availability::Unlogged)
            else {
                continue;
            };
            let (_, admitted) = writes.entry(id.write_id).or_insert_with(|| {
                let write = Write {
                    id: id.write_id,
                    previous_producer_write: None,
                    time_ms: entry.time_ms,
                    changes: Vec::new(),
                };
                let (authorization, context) = (conditions.authorization.clone(), conditions.context.clone());
                (
                    origin.rank,
                    AdmittedWrite { write, device: entry.device.clone(), authorization, context, content: None },
                )
            });
            let (if_version, read_version) = (conditions.if_version, conditions.read_version);
            admitted.write.changes.push(Change {
                if_version,
                read_version,
                ..Change::new(key, entry.operation, entry.value.clone())
            });
        }
        // A part of an upload cannot be evaluated without its own progress record, so it keeps its outcome.
        for change in entries.values().filter(|change| is_progress_key(&change.entry.key)) {
            if change.availability == Availability::Erased {
                writes.remove(&change.id.write_id);
            }
        }
        let mut writes = Vec::from_iter(writes.into_values());
        writes.sort_by_key(|(rank, _)| *rank);
        Ok(writes.into_iter().map(|(_, admitted)| admitted).collect())
    }

    /// Returns the changes of the branch to `key`, in its order. `history` has all entries of `key` in this log.
    pub(super) fn list_branch_entries(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        history: &[KeyEntry],
        pushed_entries: &BTreeMap<ChangeId, LogEntry>,
    ) -> QueryResult<Vec<BranchEntry>> {
        let key_digest = hash_key(key);
        let mut changes = BTreeMap::<(Rank, WriteId), BranchEntry>::new();
        let mut add_change = |id: ChangeId, origin: &Origin, entry: &LogEntry, availability| {
            let is_erased = entry.value.is_empty() && origin.operation != Operation::Delete;
            let availability =
                if is_erased && availability == Availability::Intact { Availability::Erased } else { availability };
            let value = match origin.operation {
                Operation::Delete => Bytes::new(),
                _ if is_erased => create_placeholder_value(key),
                _ => entry.value.clone(),
            };
            let (position, operation, outcome) = (origin.rank.position, origin.operation, origin.outcome);
            let entry = LogEntry {
                position,
                write_id: id.write_id,
                key: key.clone(),
                operation,
                outcome,
                value,
                ..entry.clone()
            };
            let change = BranchEntry { rank: origin.rank, id, entry, availability };
            let known = changes.entry((origin.rank, id.write_id)).or_insert_with(|| change.clone());
            if availability == Availability::Intact {
                *known = change;
            }
        };
        let mut logged_ranks = BTreeSet::new();
        for logged @ KeyEntry { entry, .. } in history {
            let Some(origin) = logged.get_origin() else { continue };
            let change =
                self.origins.find_change(origin.rank.position).filter(|_| entry.position <= self.fork.position);
            // The log no longer shows the operation of an erased entry. Most are not deletions.
            let is_guess = entry.position <= self.fork.position
                && change.is_none()
                && self.erasures.is_erased(entry)
                && &*entry.device != SERVER_AUTHOR;
            logged_ranks.insert(origin.rank);
            match is_guess {
                true => add_change(
                    logged.id,
                    &Origin { operation: Operation::Put, ..origin.clone() },
                    entry,
                    Availability::Guessed,
                ),
                false => add_change(change.map_or(logged.id, |(id, _)| id), origin, entry, Availability::Intact),
            }
        }
        for (id, origin) in self.origins.iter_key_changes(key_digest) {
            if let Some(entry) = pushed_entries.get(&id) {
                add_change(id, origin, entry, Availability::Intact);
            } else if !logged_ranks.contains(&origin.rank) {
                // Salvage has omitted the change. The rest of its write names its author.
                match read_logged_entries(run_query, id.write_id)?.pop() {
                    Some(other) => {
                        add_change(id, origin, &LogEntry { value: Bytes::new(), ..other }, Availability::Intact)
                    }
                    None => add_change(id, origin, &create_deletion(id.write_id, key), Availability::Unlogged),
                }
            }
        }
        // A shared marker deletes its keys also if a lost stripe has taken its deletions.
        for logged in self.erasures.iter_markers(key_digest) {
            if logged.position <= self.fork.position && logged.erases_key(key_digest) {
                let id = ChangeId { key_digest, write_id: self.generate_id(&logged.key), occurrence: 0 };
                let origin = Origin::new(Rank::from_position(logged.position), Operation::Delete, Outcome::Applied);
                add_change(id, &origin, &create_deletion(id.write_id, key), Availability::Intact);
            }
        }
        Ok(changes.into_values().collect())
    }
}

fn create_entries(salvaged: &SalvagedWrite) -> impl Iterator<Item = (ChangeId, LogEntry)> {
    let AdmittedWrite { write, device, .. } = &salvaged.admitted;
    let entries = write.changes.iter().map(|change| LogEntry {
        device: device.clone(),
        time_ms: write.time_ms,
        value: change.value.clone(),
        ..create_deletion(write.id, &change.key)
    });
    salvaged.list_change_ids().into_iter().zip(entries)
}

/// Stands for a value of `key` that this log lacks. With its original operation, it has the same effect on the existence
/// of a record, and lets an upload continue.
fn create_placeholder_value(key: &RecordKey) -> Bytes {
    if !is_progress_key(key) {
        return Bytes::from_static(b"{}");
    }
    let (content_type, upload_id) = Default::default();
    let progress =
        Attachment { key: AttachmentKey::new("", "", ""), content_type, size: MAX_ATTACHMENT_BYTES, upload_id };
    progress.create_change(key.clone()).value
}

fn create_deletion(write_id: WriteId, key: &RecordKey) -> LogEntry {
    let (position, time_ms, value) = Default::default();
    let (key, operation, outcome) = (key.clone(), Operation::Delete, Outcome::Applied);
    LogEntry { position, write_id, device: SERVER_AUTHOR.into(), time_ms, key, operation, value, outcome }
}

impl BranchLog<'_> {
    fn get_outcome(&self, change: &BranchEntry) -> Outcome {
        let origin = self.replay.origins.find_origin(change.id).filter(|origin| origin.rank == change.rank);
        origin.map_or(change.entry.outcome, |origin| origin.outcome)
    }

    /// Returns whether the evaluation of `write` has read a record whose last operation is unknown.
    fn depends_on_guess(&self, write: &Write) -> bool {
        let keys = self.cache.keys.borrow();
        write.changes.iter().filter_map(|change| keys.get(&change.key)).any(|log| {
            let last =
                log.entries.iter().rfind(|change| change.rank < self.rank && self.get_outcome(change).is_effective());
            last.is_some_and(|last| last.availability == Availability::Guessed)
        })
    }
}

impl LogReader for BranchLog<'_> {
    type Error = QueryFailure;

    fn get_last_position(&self) -> WritePosition {
        self.rank.get_exact_position().map_or(self.rank.position, |position| WritePosition(position.0 - 1))
    }

    fn read_key_state(&self, key: &RecordKey, as_of: WritePosition) -> QueryResult<KeyState> {
        let mut keys = self.cache.keys.borrow_mut();
        let KeyLog { entries, checkpoint } = match keys.entry(key.clone()) {
            Entry::Occupied(occupied) => occupied.into_mut(),
            Entry::Vacant(vacant) => {
                let history = self.replay.read_key_entries(self.run_query, key, WritePosition(0))?;
                let entries =
                    self.replay.list_branch_entries(self.run_query, key, &history, &self.cache.pushed_entries)?;
                entries.iter().for_each(|change| self.cache.record_write_id(change.entry.write_id));
                vacant.insert(KeyLog { entries, ..KeyLog::default() })
            }
        };
        let end = entries.partition_point(|change| change.rank < self.rank && change.rank.position <= as_of);
        let (start, state) = if checkpoint.0 <= end { checkpoint.clone() } else { Default::default() };
        let replaces_record =
            |change: &BranchEntry| !is_edit(change.entry.operation) && self.get_outcome(change).is_effective();
        let start = start + entries[start..end].iter().rposition(replaces_record).unwrap_or_default();
        let changes = entries[start..end].iter();
        let state = replay_entries(
            state,
            changes.map(|change| LogEntry { outcome: self.get_outcome(change), ..change.entry.clone() }),
        );
        if end > checkpoint.0 {
            *checkpoint = (end, state.clone());
        }
        Ok(state)
    }

    fn find_conflict(&self, position: WritePosition) -> QueryResult<Option<LogEntry>> {
        let change = self.replay.origins.find_change(position);
        let pushed = change.and_then(|(id, _)| self.cache.pushed_entries.get(&id)).cloned();
        let Some(entry) =
            pushed.map_or_else(|| self.replay.find_branch_entry(self.run_query, position), |entry| Ok(Some(entry)))?
        else {
            // Salvage has omitted an erased change, so its collection is unknown, like that of a placeholder.
            let create_placeholder = |(id, _): (ChangeId, _)| LogEntry {
                outcome: Outcome::Lost,
                ..create_deletion(id.write_id, &RecordKey::default())
            };
            return Ok(change.map(create_placeholder));
        };
        let outcome = change.map_or(entry.outcome, |(_, origin)| origin.outcome);
        // An evaluation without the erased values can miss an overwrite that the author of its resolution has seen.
        let is_evaluated = change.is_some_and(|(_, origin)| origin.conditions.is_some());
        Ok((outcome != Outcome::Applied || is_evaluated).then_some(LogEntry { position, outcome, ..entry }))
    }

    fn list_descriptor_keys(&self, prefix: &str) -> QueryResult<BTreeSet<RecordKey>> {
        let first_key = RecordKey { collection: ATTACHMENT_COLLECTION.into(), id: prefix.into() };
        let pushed = self.cache.pushed_keys.range(&first_key..);
        let pushed = pushed.take_while(|key| key.collection == ATTACHMENT_COLLECTION && key.id.starts_with(prefix));
        // A list would omit the descriptors that this log has since deleted, or hidden by the deletion of their record.
        let logged = read_changes(self.run_query, ATTACHMENT_COLLECTION, prefix, WritePosition(0))?.into_iter();
        Ok(logged.map(|entry| entry.key).chain(pushed.cloned()).collect())
    }

    /// No query lists the producers of the branch, so this searches those that the evaluation has met.
    fn find_last_untagged_opening(&self, store_tag: [u8; 3]) -> QueryResult<Option<(WriteId, WritePosition)>> {
        let Some(&last_id) = self.cache.untagged_writes.borrow().get(&store_tag) else { return Ok(None) };
        let first_id = WriteId { sequence: 1, ..last_id };
        let mut changes = self.replay.origins.iter_changes(Rank::default());
        let first_rank =
            changes.find(|(id, _)| id.write_id.producer == first_id.producer).map(|(_, origin)| origin.rank);
        let receipt =
            find_receipt(self.run_query, first_id)?.filter(|receipt| receipt.position <= self.replay.fork.position);
        let position = receipt.map(|receipt| receipt.position).or(first_rank.map(|rank| rank.position));
        Ok(position.map(|position| (first_id, position)))
    }
}
