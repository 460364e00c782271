//! Gives each record of a source the value and the open conflicts that its branch showed (rule F8).
//!
//! An outcome in the log never changes. So a *correction* puts the expected value and resolves the conflicts that only the
//! order of arrival has caused, and a *copy* repeats an entry to open a conflict that the branch has and this log lacks.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Outcome, RecordKey, WriteId, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::write::{AdmittedWrite, Authorization, Change, MAX_BATCH_CHANGES, MAX_WRITE_BYTES, Rules, Write};

use super::effects::Effects;
use super::groups::Group;
use super::history::{
    KeyEntry, Resolution, SalvageResolution, Source, create_resolution_key, is_listable, parse_resolution_key,
};
use super::merge::KeyHistory;
use super::queries::{QueryFailure, QueryRunner, find_record};
use super::write_ids::{generate_copy_id, generate_write_id, get_copy_prefix};
use super::{MAX_PLAN_BYTES, Replay, UNMATCHED_VERSION};
use crate::erasure::SERVER_AUTHOR;

/// Bounds the time of one plan.
const MAX_KEYS_PER_PLAN: usize = 1000;

/// A correction fails if its record changes after the plan. After this many, the record keeps its conflicts for a review.
const MAX_CORRECTION_ATTEMPTS: usize = 32;

/// Any write to one of its records fails a correction, whose changes are then conflicts. So the next ones are small.
const MAX_BATCHES_AFTER_FAILURE: usize = 4;
const MAX_RESOLUTIONS_AFTER_FAILURE: usize = 32;

/// What the list of conflicts needs for one key. The entries are named by their indexes.
#[derive(Default)]
struct ConflictChanges {
    resolved_indexes: BTreeSet<usize>,
    copied_indexes: Vec<usize>,
}

impl Replay {
    /// A key stays unchecked until a plan finds that it needs nothing.
    pub(super) fn plan_corrections(&mut self, run_query: QueryRunner<'_>) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        let keys = Vec::from_iter(self.unchecked_keys.keys().take(MAX_KEYS_PER_PLAN).cloned());
        let (mut planned, mut checked_keys, mut byte_count) = (Vec::new(), BTreeSet::new(), 0);
        for key in keys {
            if byte_count >= MAX_PLAN_BYTES || checked_keys.contains(&key) {
                continue;
            }
            let attempt_count = self.unchecked_keys[&key];
            let (keys, writes) = match parse_resolution_key(&key) {
                Some(position) if attempt_count < MAX_CORRECTION_ATTEMPTS => {
                    (vec![key], self.check_resolution(run_query, position)?)
                }
                Some(_) => (vec![key], Vec::new()),
                None => {
                    let group = self.read_group(run_query, &key)?;
                    self.schedule_owning_record(&key, &group.entries[&key]);
                    (group.entries.keys().cloned().collect(), self.check_group(run_query, group, attempt_count)?)
                }
            };
            for key in &keys {
                match writes.is_empty() {
                    true => self.unchecked_keys.remove(key),
                    false => self.unchecked_keys.insert(key.clone(), attempt_count + 1),
                };
            }
            checked_keys.extend(keys);
            byte_count += writes.iter().map(|admitted| admitted.write.size_bytes()).sum::<usize>();
            planned.extend(writes);
        }
        Ok([self.origins.take_writes(self.is_space_short), planned].concat())
    }

    /// An attachment that was a rival of its record's deletion may have become a write of the branch.
    fn schedule_owning_record(&mut self, key: &RecordKey, entries: &[KeyEntry]) {
        let mut descriptors = entries.iter().filter(|_| key.collection == ATTACHMENT_COLLECTION);
        if let Some(attachment) = descriptors.find_map(|logged| Attachment::parse(key, &logged.entry.value)) {
            self.schedule_check(&attachment.key.create_record_key());
        }
    }

    /// Applies the branch's resolution of the conflict at its `position`.
    fn check_resolution(
        &mut self,
        run_query: QueryRunner<'_>,
        position: WritePosition,
    ) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        let Some(entry) = self.find_conflict_entry(run_query, position)? else { return Ok(Vec::new()) };
        // The conflict may have a copy, or need one.
        self.schedule_check(&entry.key);
        if entry.position > self.fork.position || self.find_resolution(run_query, position)?.is_some() {
            return Ok(Vec::new());
        }
        let Group { batches, mut retained_batches, .. } = self.read_group(run_query, &entry.key)?;
        retained_batches.extend(batches.into_keys());
        let is_resolved = self.is_resolved_in_branch(run_query, position, &retained_batches)?;
        let changes = vec![self.create_resolution(&entry, false)];
        Ok(Vec::from_iter(is_resolved.then(|| self.create_correction(changes, entry.time_ms, position))))
    }

    /// Disregards the resolutions of `retained_batches`.
    fn is_resolved_in_branch(
        &self,
        run_query: QueryRunner<'_>,
        position: WritePosition,
        retained_batches: &BTreeSet<WriteId>,
    ) -> Result<bool, QueryFailure> {
        let key = create_resolution_key(position);
        let mut origins =
            self.origins.iter_key_origins(&key).filter(|(id, _)| !retained_batches.contains(&id.write_id));
        Ok(origins.any(|(_, origin)| origin.outcome.is_effective())
            || position <= self.fork.position
                && find_record(run_query, &key)?.is_some_and(|record| record.version <= self.fork.position))
    }

    /// Returns the next writes that `group` needs after `attempt_count` plans with such writes.
    fn check_group(
        &mut self,
        run_query: QueryRunner<'_>,
        mut group: Group,
        attempt_count: usize,
    ) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        let mut histories = self.merge_group(run_query, &mut group)?;
        let has_failed_correction = group.entries.values().flatten().any(|KeyEntry { entry, source, .. }| {
            *source == Source::Correction && entry.outcome == Outcome::Conflict && &*entry.device == SERVER_AUTHOR
        });
        if has_failed_correction && group.batches.len() > MAX_BATCHES_AFTER_FAILURE {
            while group.batches.len() > MAX_BATCHES_AFTER_FAILURE {
                group.retain_later_batches();
            }
            histories = self.merge_group(run_query, &mut group)?;
        }
        // Each copy of an overwrite takes a plan, and so does each part of a large correction or erasure.
        let count_plans = |history: &KeyHistory| {
            history.expected.as_ref().map_or(0, |state| state.overwritten_values.len())
                + history.entries.iter().filter(|logged| logged.get_rank().is_some()).count()
        };
        if attempt_count >= MAX_CORRECTION_ATTEMPTS + histories.iter().map(count_plans).sum::<usize>() {
            tracing::warn!(attempt_count, "a salvaged record keeps its conflicts, because its corrections fail");
            return Ok(Vec::new());
        }
        let (mut copies, mut changes, mut resolutions) = (Vec::new(), Vec::new(), Vec::new());
        for history in &mut histories {
            let retried_indexes = [self.retry_informed_writes(history), self.retry_edits(history)];
            let retries = retried_indexes.into_iter().flatten().map(|index| (index, true));
            let ConflictChanges { resolved_indexes, copied_indexes } =
                self.compare_conflicts(run_query, history, &group.retained_batches)?;
            copies.extend(self.create_copies(history, copied_indexes));
            changes.extend(history.find_correction());
            for (index, is_retry) in retries.chain(resolved_indexes.into_iter().map(|index| (index, false))) {
                let entry = &history.entries[index].entry;
                resolutions.push((entry.write_id, self.create_resolution(entry, is_retry)));
            }
        }
        // The copies go first, so that no conflict leaves the list for a while.
        if !copies.is_empty() {
            return Ok(copies);
        }
        let (resolved_writes, resolutions): (Vec<_>, Vec<_>) = resolutions.into_iter().unzip();
        let effect_list_index = changes.len();
        changes.extend(self.create_effect_list(&group));
        if count_loggable_changes(&changes) < changes.len() && !group.batches.is_empty() {
            group.retain_later_batches();
            return self.check_group(run_query, group, attempt_count);
        }
        let max_count =
            if has_failed_correction && effect_list_index > 0 { MAX_RESOLUTIONS_AFTER_FAILURE } else { usize::MAX };
        changes.extend(resolutions.into_iter().take(max_count));
        if changes.is_empty() {
            return Ok(histories.iter().flat_map(|history| self.plan_partial_erasure(history)).collect());
        }
        // No batch links the remaining changes, which follow in the next plan.
        changes.truncate(count_loggable_changes(&changes));
        if !group.batches.is_empty() {
            // It has no origin in a later salvage, so it must be the last change.
            changes[effect_list_index..].rotate_left(1);
        }
        self.resolved_writes.extend(resolved_writes);
        let time_ms = histories.iter().map(KeyHistory::get_last_time_ms).max().unwrap_or_default();
        let last_position =
            histories.iter().map(KeyHistory::get_last_position).fold(self.batch_effects.cursor, Ord::max);
        Ok(vec![self.create_correction(changes, time_ms, last_position)])
    }

    fn compare_conflicts(
        &self,
        run_query: QueryRunner<'_>,
        history: &KeyHistory,
        retained_batches: &BTreeSet<WriteId>,
    ) -> Result<ConflictChanges, QueryFailure> {
        let (entries, mut changes) = (&history.entries, ConflictChanges::default());
        if history.key.collection == CHUNK_COLLECTION {
            return Ok(changes);
        }
        let mut copies = BTreeMap::<_, Vec<usize>>::new();
        for (index, logged) in entries.iter().enumerate() {
            if logged.source == Source::Correction && is_listable(&logged.entry) {
                changes.resolved_indexes.insert(index);
                if !history.erased_indexes.contains(&index) {
                    copies.entry(get_copy_prefix(logged.entry.write_id)).or_default().push(index);
                }
            }
        }
        let is_erased_in_branch = history.key.collection == ATTACHMENT_COLLECTION
            || self.origins.iter_key_origins(&history.key).any(|(_, origin)| origin.is_erasure);
        let mut earlier_rivals = Effects::default();
        for (index, logged @ KeyEntry { entry, .. }) in entries.iter().enumerate() {
            let is_erased = history.erased_indexes.contains(&index);
            if logged.is_rival() && !is_erased {
                earlier_rivals.add_entry(entry);
            }
            let Some((rank, outcome)) = logged.get_rank().zip(logged.get_branch_outcome()) else { continue };
            let copy_prefix = || get_copy_prefix(generate_copy_id(self.fork.branch, &logged.entry, WritePosition(0)));
            let own_copies = (!copies.is_empty()).then(copy_prefix).and_then(|prefix| copies.get(&prefix));
            let candidates = Vec::from_iter([index].iter().chain(own_copies.into_iter().flatten()).copied());
            // An outbox has replaced a value of this log, or a value of the branch that no correction restores.
            let is_uncorrected = history.expected.is_none() && !is_erased && outcome != Outcome::Overwrote;
            let is_lasting_overwrite = entry.outcome == Outcome::Overwrote
                && (is_uncorrected || earlier_rivals.conflicts_with(entry.operation, &entry.value));
            if is_lasting_overwrite || retained_batches.contains(&entry.write_id) {
                let open_index = candidates.iter().find(|&&index| entries[index].is_open_conflict());
                open_index.iter().for_each(|index| _ = changes.resolved_indexes.remove(index));
                continue;
            }
            let is_open_in_branch = outcome != Outcome::Applied
                && !rank
                    .get_exact_position()
                    .map_or(Ok(false), |position| self.is_resolved_in_branch(run_query, position, retained_batches))?;
            let has_effect =
                history.expected.as_ref().map_or(logged.has_effect(), |state| state.applied_indexes.contains(&index));
            let is_as_in_branch = if is_erased { is_erased_in_branch } else { has_effect == outcome.is_effective() };
            let is_reviewed = candidates.iter().any(|&index| entries[index].resolution == Some(Resolution::App));
            let mut open = candidates.iter().copied().filter(|&index| entries[index].is_open_conflict());
            let kept_index =
                match open.clone().find(|&candidate| is_same_conflict(history, index, candidate, self.format_level)) {
                    _ if !is_open_in_branch && (is_as_in_branch || logged.source == Source::Shared) => None,
                    Some(kept_index) => Some(kept_index),
                    None => {
                        changes.copied_indexes.extend((is_as_in_branch && !is_erased && !is_reviewed).then_some(index));
                        open.next()
                    }
                };
            changes.resolved_indexes.insert(index);
            kept_index.iter().for_each(|kept_index| _ = changes.resolved_indexes.remove(kept_index));
        }
        changes.resolved_indexes.retain(|&index| entries[index].is_open_conflict());
        Ok(changes)
    }

    /// Returns copies of the entries `indexes`. At most one is an overwrite, which changes the version of the record.
    fn create_copies(&self, history: &KeyHistory, indexes: Vec<usize>) -> Vec<AdmittedWrite> {
        let (copies, mut has_overwrite) =
            (indexes.into_iter().filter_map(|index| self.create_copy(history, index)), false);
        copies.filter(|copy| copy.write.changes.len() == 1 || !std::mem::replace(&mut has_overwrite, true)).collect()
    }

    /// Returns a write that repeats the entry `index` with its outcome in the branch, and leaves the record as it is.
    fn create_copy(&self, history: &KeyHistory, index: usize) -> Option<AdmittedWrite> {
        let logged @ KeyEntry { entry, .. } = &history.entries[index];
        let change = Change::new(entry.key.clone(), entry.operation, entry.value.clone());
        let mut device = entry.device.clone();
        let (changes, authorization) = match logged.get_branch_outcome()? {
            Outcome::Conflict => {
                (vec![Change { if_version: Some(UNMATCHED_VERSION), ..change }], Authorization::default())
            }
            Outcome::Refused => (vec![change], Authorization::create_rejection(Outcome::Refused)),
            // Under the older rules no write overwrites its own change, so the overwritten value becomes the conflict.
            Outcome::Overwrote if self.format_level < FormatLevel::V0_4 => {
                let overwritten =
                    history.create_change(history.expected.as_ref()?.overwritten_values.get(&index)?.as_ref());
                device = SERVER_AUTHOR.into();
                (vec![Change { if_version: Some(UNMATCHED_VERSION), ..overwritten }], Authorization::default())
            }
            // The copy would repeat a covered value, so the correction goes first.
            Outcome::Overwrote if history.uncovered_value.is_none() => {
                let overwritten = history.expected.as_ref()?.overwritten_values.get(&index)?;
                let current =
                    history.actual.value.as_ref().filter(|value| !self.is_upload_erased(&entry.key, Some(value)));
                let [first, last] = [overwritten.as_ref(), current].map(|value| history.create_change(value));
                (
                    vec![first, change, last],
                    Authorization { overwriting_indexes: [1].into(), ..Authorization::with_rules(Rules::V0_4) },
                )
            }
            _ => return None,
        };
        let is_loggable = count_loggable_changes(&changes) == changes.len()
            && !changes.iter().any(|change| self.erasures.is_erased_upload_part(change));
        let id = generate_copy_id(self.fork.branch, entry, history.get_last_position());
        let write = Write { id, previous_producer_write: None, time_ms: entry.time_ms, changes };
        is_loggable.then(|| AdmittedWrite { write, device, authorization, context: None })
    }

    fn create_resolution(&self, entry: &LogEntry, is_retry: bool) -> Change {
        SalvageResolution { salvaged_branch: self.fork.branch, is_retry }.create_change(entry.position)
    }

    /// `last_position` distinguishes the correction from an equal one that has failed.
    pub(super) fn create_correction(
        &self,
        changes: Vec<Change>,
        time_ms: i64,
        last_position: WritePosition,
    ) -> AdmittedWrite {
        let keys = changes.iter().map(|change| (&change.key, change.if_version));
        let content =
            serde_json::to_vec(&(last_position, Vec::from_iter(keys))).expect("keys and positions are serializable");
        let id = generate_write_id(self.fork.branch, &content);
        AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms, changes }, SERVER_AUTHOR.into())
    }
}

/// Returns how many of the first `changes` fit into one write.
fn count_loggable_changes(changes: &[Change]) -> usize {
    let mut byte_count = 0;
    let is_loggable = |change: &&Change| {
        byte_count += change.value.len();
        byte_count <= MAX_WRITE_BYTES
    };
    changes.iter().take(MAX_BATCH_CHANGES).take_while(is_loggable).count()
}

/// Returns whether the entry `candidate` is listed as the entry `index` is in the branch.
fn is_same_conflict(history: &KeyHistory, index: usize, candidate: usize, level: FormatLevel) -> bool {
    let expected_value = history.expected.as_ref().and_then(|state| state.overwritten_values.get(&index));
    let (KeyEntry { entry, .. }, outcome) = (&history.entries[candidate], history.entries[index].get_branch_outcome());
    if level < FormatLevel::V0_4 && candidate != index && outcome == Some(Outcome::Overwrote) {
        return expected_value.is_none_or(|value| value.clone().unwrap_or_default() == entry.value);
    }
    Some(entry.outcome) == outcome
        && expected_value.is_none_or(|value| history.actual.overwritten_values.get(&candidate) == Some(value))
}
