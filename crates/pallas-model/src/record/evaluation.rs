//! Decides the outcomes of writes (rule W2).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_wire::attachment::{Attachment, is_progress_key};
use pallas_wire::collection::{CHUNK_COLLECTION, RESOLVED_CONFLICT_COLLECTION, get_owning_collection};
use pallas_wire::untagged_producers::UntaggedProducers;
use pallas_wire::write::{AdmittedWrite, Change, Permission, Receipt, Rules};

use super::hidden_attachments::{has_unseen_attachment, is_checked_deletion};
use super::log_reader::LogReader;
use super::open_record::OpenRecord;
use super::placeholders::{is_obsolete_copy, is_superseded_completion};
use super::provenance::Reader;
use super::replay::KeyState;
use super::untagged_producers::InheritedWrites;
use super::validation::needs_format_level_5;
use super::{MAX_RECORD_BYTES, validate_change};
use crate::panic_guard::catch_panic;

/// The limit on the total size of the records that one write leaves behind. They are in memory at the same time.
pub const MAX_RESULT_BYTES: usize = 128 << 20;

/// The size of open records from which [`Evaluator::is_full`] holds.
const FULL_BYTES: usize = 32 << 20;

/// The effect of consecutive writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EvaluatedWrites {
    /// One entry per position.
    pub entries: Vec<LogEntry>,
    /// The final state of each record that changed.
    pub states: BTreeMap<RecordKey, KeyState>,
}

/// Evaluates the writes that follow a log. A record is read, parsed and serialized once, however many of them edit it.
///
/// The outcomes do not depend on how the writes are divided among evaluators.
pub struct Evaluator<'a, L: ?Sized> {
    log: &'a L,
    entries: Vec<LogEntry>,
    records: BTreeMap<RecordKey, OpenRecord>,
    open_bytes: usize,
    /// The results of [`LogReader::find_last_untagged_opening`] so far.
    logged_untagged_writes: BTreeMap<[u8; 3], Option<(WriteId, WritePosition)>>,
    /// The same for `entries`.
    new_untagged_writes: BTreeMap<[u8; 3], Option<(WriteId, WritePosition)>>,
}

impl<'a, L: LogReader + ?Sized> Evaluator<'a, L> {
    pub fn new(log: &'a L) -> Self {
        Self {
            log,
            entries: Vec::new(),
            records: BTreeMap::new(),
            open_bytes: 0,
            logged_untagged_writes: BTreeMap::new(),
            new_untagged_writes: BTreeMap::new(),
        }
    }

    /// Returns whether the caller should finish this evaluator and start another, to bound the memory.
    pub fn is_full(&self) -> bool {
        self.open_bytes >= FULL_BYTES
    }

    /// Decides the outcome of `admitted`, whose first entry has `first_position`.
    ///
    /// A change that fails [`validate_change`], or that panics, is a conflict. The log is not read for a `put` or
    /// `delete` that has neither `if_version` nor `read_version`.
    pub fn evaluate_write(
        &mut self,
        admitted: &AdmittedWrite,
        first_position: WritePosition,
    ) -> Result<Receipt, L::Error> {
        let mut entries = create_entries(admitted, first_position, Outcome::Applied);
        let mut outcome = match self.find_rejection(admitted)? {
            Some(outcome) => outcome,
            None => self.apply_changes(admitted, &mut entries)?,
        };
        if !outcome.is_effective() {
            entries.iter_mut().for_each(|entry| entry.outcome = outcome);
        } else {
            let overwriting_indexes = &admitted.authorization.overwriting_indexes;
            for (entry, _) in entries.iter_mut().zip(0..).filter(|(_, index)| overwriting_indexes.contains(index)) {
                (entry.outcome, outcome) = (Outcome::Overwrote, Outcome::Overwrote);
            }
        }
        self.entries.append(&mut entries);
        self.open_bytes += admitted.write.size_bytes();
        let position = WritePosition(first_position.0 + admitted.write.position_count() - 1);
        if admitted.write.id.sequence == 1 && !admitted.write.id.producer.has_store_tag() {
            let last_write = self.new_untagged_writes.entry(admitted.write.id.producer.get_store_tag()).or_default();
            *last_write = Some((admitted.write.id, position)).max(*last_write);
        }
        Ok(Receipt { write_id: admitted.write.id, position, outcome })
    }

    pub fn finish(self) -> EvaluatedWrites {
        let states = self.records.into_iter().filter_map(|(key, record)| Some((key, record.into_changed_state()?)));
        EvaluatedWrites { entries: self.entries, states: states.collect() }
    }

    /// Returns the outcome of a write that fails before any of its changes is tried.
    fn find_rejection(&self, admitted: &AdmittedWrite) -> Result<Option<Outcome>, L::Error> {
        let changes = &admitted.write.changes;
        if changes.is_empty() {
            return Ok(Some(Outcome::Lost));
        }
        if let Some(outcome) = admitted.authorization.rejection {
            return Ok(Some(outcome));
        }
        for marker in changes.iter().filter(|change| is_resolution(admitted, change)) {
            let Some(conflict) = self.find_resolved_conflict(marker)? else { return Ok(Some(Outcome::Conflict)) };
            if let Permission::ResolvesWithin(collections) = &admitted.authorization.permission
                && conflict.outcome != Outcome::Lost
                && !collections.contains(get_owning_collection(&conflict.key))
            {
                return Ok(Some(Outcome::Refused));
            }
        }
        let read_state = |key: &RecordKey| match self.records.get(key) {
            Some(record) => Ok(record.get_replay().clone().into_state()),
            None => self.log.read_key_state(key, self.log.get_last_position()),
        };
        if is_superseded_completion(admitted, read_state)? || is_obsolete_copy(admitted, read_state)? {
            return Ok(Some(Outcome::Conflict));
        }
        // A salvaged write has taken effect in a branch whose format level the site has reached.
        let is_below_level_5 = matches!(admitted.authorization.rules, Rules::V0_3 | Rules::V0_4)
            && admitted.authorization.overwriting_indexes.is_empty();
        let is_valid = |change: &Change| {
            validate_change(&change.key, change.operation, &change.value).is_ok()
                && !(is_below_level_5 && needs_format_level_5(change))
        };
        Ok((catch_panic(|| changes.iter().all(is_valid)) != Some(true)).then_some(Outcome::Conflict))
    }

    fn find_resolved_conflict(&self, marker: &Change) -> Result<Option<LogEntry>, L::Error> {
        let is_canonical = |position: &u64| position.to_string() == marker.key.id && marker.operation == Operation::Put;
        let Some(position) = marker.key.id.parse().ok().filter(is_canonical).map(WritePosition) else {
            return Ok(None);
        };
        let Ok(recent) = self.entries.find_conflict(position);
        let conflict =
            if position <= self.log.get_last_position() { self.log.find_conflict(position)? } else { recent };
        Ok(conflict.filter(|conflict| conflict.key.collection != CHUNK_COLLECTION))
    }

    /// Applies all changes or none, and marks the `entries` that overwrote a value.
    fn apply_changes(&mut self, admitted: &AdmittedWrite, entries: &mut [LogEntry]) -> Result<Outcome, L::Error> {
        let first_position = entries[0].position;
        let mut changes = Vec::from_iter(admitted.write.changes.iter().zip(entries.iter_mut()));
        changes.sort_by_key(|(change, _)| &change.key);
        let (mut keys, mut sizes, mut is_effective) = (Vec::new(), ResultSizes::default(), true);
        let mut deletion_positions = Vec::new();
        for record_changes in changes.chunk_by_mut(|(left, _), (right, _)| left.key == right.key) {
            let key = &record_changes[0].0.key;
            let log = self.log;
            let inherited = self.find_inherited_writes(admitted, record_changes)?;
            let author = Reader::new(admitted, &inherited);
            let record = self.open_record(admitted, record_changes)?;
            let (last_change, last_entry) = &record_changes[record_changes.len() - 1];
            if is_checked_deletion(admitted, last_change) && !record.is_deleted() {
                deletion_positions.push(last_entry.position);
            }
            is_effective = meets_preconditions(record, log, admitted, author, record_changes)?;
            if is_effective {
                keys.push(key);
                is_effective = apply_record_changes(record, log, author, record_changes)?
                    && (admitted.has_legacy_rules() || sizes.add_last_record(&mut self.records, &keys));
            }
            if !is_effective {
                break;
            }
        }
        for key in keys {
            if is_effective {
                self.records.get_mut(key).into_iter().for_each(|record| record.commit_write(first_position));
            } else if let Some(record) = self.records.remove(key).and_then(|record| record.roll_back(first_position)) {
                self.records.insert(key.clone(), record);
            }
        }
        if !is_effective {
            return Ok(Outcome::Conflict);
        }
        // The same write may have deleted or replaced an attachment, so this follows all its changes.
        for position in deletion_positions {
            let entry = &mut entries[(position.0 - first_position.0) as usize];
            if has_unseen_attachment(self.log, &self.records, admitted, &entry.key)? {
                entry.outcome = Outcome::Overwrote;
            }
        }
        let has_overwritten = entries.iter().any(|entry| entry.outcome == Outcome::Overwrote);
        Ok(if has_overwritten { Outcome::Overwrote } else { Outcome::Applied })
    }

    /// Looks up the author's untagged producers only if the outcome of `changes` can depend on them.
    fn find_inherited_writes(
        &mut self,
        admitted: &AdmittedWrite,
        changes: &RecordChanges<'_>,
    ) -> Result<InheritedWrites, L::Error> {
        let (producer, record) = (admitted.write.id.producer, self.open_record(admitted, changes)?);
        let mut versions = changes.iter().filter_map(|(change, _)| change.if_version.or(change.read_version));
        let is_needed = admitted.authorization.rules >= Rules::V0_4
            && producer.has_store_tag()
            && versions.any(|version| record.may_have_untagged_write_after(version));
        let store_tag = producer.get_store_tag();
        let last_opening = if is_needed { self.find_opening_position(store_tag)? } else { None };
        let Some(last_opening) = last_opening else { return Ok(InheritedWrites::default()) };
        let key = UntaggedProducers::create_key(store_tag, &admitted.device);
        let value = match self.records.get(&key) {
            Some(record) => record.read_value(),
            None => self.log.read_key_state(&key, self.log.get_last_position())?.to_record().map(|record| record.value),
        };
        let list = value.and_then(|value| serde_json::from_slice::<UntaggedProducers>(&value).ok());
        let (earlier_tags, is_complete) = list.map(|list| (list.earlier_tags, list.is_complete)).unwrap_or_default();
        let unlisted_position = match earlier_tags.last() {
            _ if is_complete => WritePosition(0),
            Some(&oldest_tag) => self.find_opening_position(oldest_tag)?.unwrap_or(last_opening).min(last_opening),
            None => last_opening,
        };
        Ok(InheritedWrites { earlier_tags, unlisted_position })
    }

    /// Returns the position of the first write of the untagged producer that starts with `tag`.
    fn find_opening_position(&mut self, tag: [u8; 3]) -> Result<Option<WritePosition>, L::Error> {
        let logged_write = match self.logged_untagged_writes.entry(tag) {
            Entry::Occupied(occupied) => *occupied.get(),
            Entry::Vacant(vacant) => *vacant.insert(self.log.find_last_untagged_opening(tag)?),
        };
        Ok(logged_write.max(self.new_untagged_writes.get(&tag).copied().flatten()).map(|(_, position)| position))
    }

    fn open_record(
        &mut self,
        admitted: &AdmittedWrite,
        changes: &RecordChanges<'_>,
    ) -> Result<&mut OpenRecord, L::Error> {
        let vacant = match self.records.entry(changes[0].0.key.clone()) {
            Entry::Occupied(occupied) => return Ok(occupied.into_mut()),
            Entry::Vacant(vacant) => vacant,
        };
        let needs_state = changes.iter().any(|(change, _)| {
            matches!(change.operation, Operation::Patch | Operation::Increment)
                || change.if_version.or(change.read_version).is_some()
                || is_resolution(admitted, change)
                || find_upload_offset(admitted, change).is_some()
        });
        let state = needs_state.then(|| self.log.read_key_state(vacant.key(), self.log.get_last_position()));
        let record = vacant.insert(OpenRecord::new(state.transpose()?.unwrap_or_default()));
        self.open_bytes += record.size_bound;
        Ok(record)
    }
}

/// The changes of one write to one record, in order, each with its entry.
type RecordChanges<'a> = [(&'a Change, &'a mut LogEntry)];

/// An author cannot know the positions of its own batch, so a precondition refers to the state before it.
fn meets_preconditions<L: LogReader + ?Sized>(
    record: &mut OpenRecord,
    log: &L,
    admitted: &AdmittedWrite,
    author: Reader<'_>,
    changes: &RecordChanges<'_>,
) -> Result<bool, L::Error> {
    for &(change, _) in changes {
        let mut check_change = |change: &Change| record.meets_precondition(log, change, author);
        let is_met = match is_resolution(admitted, change) {
            // A conflict is resolved once.
            true => check_change(&Change { if_version: Some(WritePosition(0)), read_version: None, ..change.clone() })?,
            false => check_change(change)?,
        };
        let has_earlier_parts = |offset| {
            let progress = record.read_value().and_then(|value| Attachment::parse(&change.key, &value));
            progress.is_some_and(|progress| progress.size >= offset)
        };
        if !is_met || !find_upload_offset(admitted, change).is_none_or(has_earlier_parts) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns false at the first change that conflicts.
fn apply_record_changes<L: LogReader + ?Sized>(
    record: &mut OpenRecord,
    log: &L,
    author: Reader<'_>,
    changes: &mut RecordChanges<'_>,
) -> Result<bool, L::Error> {
    for (change, entry) in changes {
        entry.outcome = record.apply_change(log, change, entry, author)?;
        if !entry.outcome.is_effective() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Checks the size limits of one write. It serializes a record only if the estimates exceed a limit.
#[derive(Default)]
struct ResultSizes {
    total_bound: usize,
    /// The number of leading records whose size in `total_bound` is exact.
    exact_count: usize,
}

impl ResultSizes {
    /// Adds the record of the last of `keys`, and returns whether the write is still within the limits.
    fn add_last_record(&mut self, records: &mut BTreeMap<RecordKey, OpenRecord>, keys: &[&RecordKey]) -> bool {
        let get_last_size = |records: &BTreeMap<_, OpenRecord>| keys.last().map_or(0, |&key| records[key].size_bound);
        let is_within_limits =
            |total, records: &_| total <= MAX_RESULT_BYTES && get_last_size(records) <= MAX_RECORD_BYTES;
        self.total_bound += get_last_size(records);
        if is_within_limits(self.total_bound, records) {
            return true;
        }
        for &key in &keys[std::mem::replace(&mut self.exact_count, keys.len())..] {
            let Some(record) = records.get_mut(key) else { continue };
            self.total_bound -= record.size_bound;
            record.serialize();
            self.total_bound += record.size_bound;
        }
        is_within_limits(self.total_bound, records)
    }
}

/// If `change` records the progress of an upload, returns the number of bytes that earlier writes must have added.
fn find_upload_offset(admitted: &AdmittedWrite, change: &Change) -> Option<usize> {
    // Salvage sets the progress that the branch had reached.
    let is_checked =
        admitted.authorization.rules >= Rules::V0_3 && admitted.authorization.overwriting_indexes.is_empty();
    if !is_checked || !is_progress_key(&change.key) {
        return None;
    }
    let is_chunk = |other: &&Change| other.key.collection == CHUNK_COLLECTION && other.key != change.key;
    let added_bytes: usize = admitted.write.changes.iter().filter(is_chunk).map(|chunk| chunk.value.len()).sum();
    Attachment::parse(&change.key, &change.value)?.size.checked_sub(added_bytes).filter(|&offset| offset > 0)
}

fn is_resolution(admitted: &AdmittedWrite, change: &Change) -> bool {
    change.key.collection == RESOLVED_CONFLICT_COLLECTION && !admitted.has_legacy_rules()
}

/// Returns the entries of `admitted`, all with `outcome`. A placeholder (rule W3) becomes one `delete` of the empty key.
pub fn create_entries(admitted: &AdmittedWrite, first_position: WritePosition, outcome: Outcome) -> Vec<LogEntry> {
    let create_entry = |offset: u64| {
        let change = admitted.write.changes.get(offset as usize);
        LogEntry {
            position: WritePosition(first_position.0 + offset),
            write_id: admitted.write.id,
            device: admitted.device.clone(),
            time_ms: admitted.write.time_ms,
            key: change.map(|change| change.key.clone()).unwrap_or_default(),
            operation: change.map_or(Operation::Delete, |change| change.operation),
            value: change.map(|change| change.value.clone()).unwrap_or_default(),
            outcome,
        }
    };
    (0..admitted.write.position_count()).map(create_entry).collect()
}

/// Evaluates `writes` after the in-memory `log`, and appends their entries to it.
pub fn append_writes(log: &mut Vec<LogEntry>, writes: &[AdmittedWrite]) -> Vec<Receipt> {
    let (mut position, mut evaluator) = (log.get_last_position(), Evaluator::new(&log[..]));
    let receipts = Vec::from_iter(writes.iter().map(|admitted| {
        let Ok(receipt) = evaluator.evaluate_write(admitted, WritePosition(position.0 + 1));
        position = receipt.position;
        receipt
    }));
    let entries = evaluator.finish().entries;
    log.extend(entries);
    receipts
}
