//! Gives each record of a source the value and the open conflicts that its branch showed (rule F8).
//!
//! An outcome in the log never changes. So a *correction* puts the expected value and resolves the conflicts that only the
//! order of arrival has caused, and a *copy* repeats an entry to open a conflict that the branch has and this log lacks.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::write::{AdmittedWrite, Authorization, Change, MAX_BATCH_CHANGES, MAX_WRITE_BYTES, Write};

use super::effects::Effects;
use super::history::{
    KeyEntry, Resolution, SalvageResolution, Source, create_resolution_key, is_listable, parse_resolution_key,
};
use super::merge::KeyHistory;
use super::queries::{QueryFailure, QueryRunner, find_entry, find_record};
use super::write_ids::{generate_copy_id, generate_write_id, get_copy_prefix};
use super::{MAX_PLAN_BYTES, Replay, UNMATCHED_VERSION};
use crate::erasure::SERVER_AUTHOR;

/// Bounds the time of one plan.
const MAX_KEYS_PER_PLAN: usize = 1000;

/// A correction fails if its record changes after the plan. After this many, the record keeps its conflicts for a review.
const MAX_CORRECTION_ATTEMPTS: usize = 32;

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
        let (mut planned, mut byte_count) = (Vec::new(), 0);
        for key in keys {
            if byte_count >= MAX_PLAN_BYTES {
                break;
            }
            let attempt_count = self.unchecked_keys[&key];
            let writes = match parse_resolution_key(&key) {
                Some(position) if attempt_count < MAX_CORRECTION_ATTEMPTS => {
                    self.check_resolution(run_query, position)?
                }
                Some(_) => Vec::new(),
                None => self.check_record(run_query, &key, attempt_count)?,
            };
            if writes.is_empty() {
                self.unchecked_keys.remove(&key);
                continue;
            }
            self.unchecked_keys.insert(key, attempt_count + 1);
            byte_count += writes.iter().map(|admitted| admitted.write.size_bytes()).sum::<usize>();
            planned.extend(writes);
        }
        Ok(planned)
    }

    /// Applies the branch's resolution of the conflict at its `position`.
    fn check_resolution(
        &mut self,
        run_query: QueryRunner<'_>,
        position: WritePosition,
    ) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        if let Some((id, _)) = self.origins.find_conflict(position) {
            self.find_logged_entry(run_query, id)?.into_iter().for_each(|entry| self.schedule_check(&entry.key));
        } else if position <= self.fork.position
            && let Some(entry) = find_entry(run_query, position)?.filter(is_listable)
        {
            // The conflict may have a copy, or need one.
            self.schedule_check(&entry.key);
            if self.is_resolved_in_branch(run_query, position)? && self.find_resolution(run_query, position)?.is_none()
            {
                let changes = vec![self.create_resolution(&entry, false)];
                return Ok(vec![self.create_correction(changes, entry.time_ms, position)]);
            }
        }
        Ok(Vec::new())
    }

    fn is_resolved_in_branch(&self, run_query: QueryRunner<'_>, position: WritePosition) -> Result<bool, QueryFailure> {
        let key = create_resolution_key(position);
        Ok(self.origins.iter_key_origins(&key).any(|(_, origin)| origin.outcome.is_effective())
            || position <= self.fork.position
                && find_record(run_query, &key)?.is_some_and(|record| record.version <= self.fork.position))
    }

    /// Returns the next writes that the record `key` needs after `attempt_count` plans with such writes.
    fn check_record(
        &mut self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        attempt_count: usize,
    ) -> Result<Vec<AdmittedWrite>, QueryFailure> {
        let mut history = self.read_key_history(run_query, key)?;
        // An attachment that was a rival of its record's deletion may have become a write of the branch.
        let mut descriptors = history.entries.iter().filter(|_| key.collection == ATTACHMENT_COLLECTION);
        if let Some(attachment) = descriptors.find_map(|logged| Attachment::parse(key, &logged.entry.value)) {
            self.schedule_check(&attachment.key.create_record_key());
        }
        let is_deleting = history.find_correction().is_some_and(|change| change.operation == Operation::Delete);
        let last = history.expected.as_ref().and_then(|state| history.entries[state.last_index?].get_origin());
        if is_deleting && self.has_rival_attachment(run_query, key, last)? {
            history.expected = None;
        }
        let retried_indexes = self.retry_edits(&mut history);
        let ConflictChanges { resolved_indexes, copied_indexes } = self.compare_conflicts(run_query, &history)?;
        // Each copy of an overwrite takes a plan.
        let overwrite_count = history.expected.as_ref().map_or(0, |state| state.overwritten_values.len());
        if attempt_count >= MAX_CORRECTION_ATTEMPTS + overwrite_count {
            tracing::warn!(attempt_count, "a salvaged record keeps its conflicts, because its corrections fail");
            return Ok(Vec::new());
        }
        // The copies go first, so that no conflict leaves the list for a while.
        let (mut copies, mut has_overwrite) = (Vec::new(), false);
        for copy in copied_indexes.into_iter().filter_map(|index| self.create_copy(&history, index)) {
            let is_overwrite = copy.write.changes.len() > 1;
            copies.extend((!is_overwrite || !has_overwrite).then_some(copy));
            has_overwrite |= is_overwrite;
        }
        if !copies.is_empty() {
            return Ok(copies);
        }
        let mut changes = Vec::from_iter(history.find_correction());
        let retries = retried_indexes.into_iter().map(|index| (index, true));
        let resolutions = retries.chain(resolved_indexes.into_iter().map(|index| (index, false)));
        for (index, is_retry) in resolutions.take(MAX_BATCH_CHANGES.saturating_sub(changes.len())) {
            changes.push(self.create_resolution(&history.entries[index].entry, is_retry));
            self.resolved_writes.insert(history.entries[index].entry.write_id);
        }
        if changes.is_empty() {
            changes.extend(self.create_partial_marker(&history));
        }
        let time_ms = history.entries.iter().map(|logged| logged.entry.time_ms).max().unwrap_or_default();
        let has_changes = !changes.is_empty();
        Ok(Vec::from_iter(has_changes.then(|| self.create_correction(changes, time_ms, history.get_last_position()))))
    }

    fn compare_conflicts(
        &self,
        run_query: QueryRunner<'_>,
        history: &KeyHistory,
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
            // An outbox has replaced a value of this log, whatever became of its write in the branch.
            if entry.outcome == Outcome::Overwrote && earlier_rivals.conflicts_with(entry.operation, &entry.value) {
                continue;
            }
            let copy_prefix = || get_copy_prefix(generate_copy_id(self.fork.branch, &logged.entry, WritePosition(0)));
            let own_copies = (!copies.is_empty()).then(copy_prefix).and_then(|prefix| copies.get(&prefix));
            let candidates = Vec::from_iter([index].iter().chain(own_copies.into_iter().flatten()).copied());
            let is_open_in_branch = outcome != Outcome::Applied
                && !rank
                    .get_exact_position()
                    .map_or(Ok(false), |position| self.is_resolved_in_branch(run_query, position))?;
            let has_effect =
                history.expected.as_ref().map_or(logged.has_effect(), |state| state.applied_indexes.contains(&index));
            let is_as_in_branch = if is_erased { is_erased_in_branch } else { has_effect == outcome.is_effective() };
            let is_reviewed = candidates.iter().any(|&index| entries[index].resolution == Some(Resolution::App));
            let mut open = candidates.iter().copied().filter(|&index| entries[index].is_open_conflict());
            let kept_index = match open.clone().find(|&candidate| is_same_conflict(history, index, candidate)) {
                _ if is_as_in_branch && !is_open_in_branch => None,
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

    /// Returns a write that repeats the entry `index` with its outcome in the branch, and leaves the record as it is.
    fn create_copy(&self, history: &KeyHistory, index: usize) -> Option<AdmittedWrite> {
        let logged @ KeyEntry { entry, .. } = &history.entries[index];
        let change = Change::new(entry.key.clone(), entry.operation, entry.value.clone());
        let (changes, authorization) = match logged.get_branch_outcome()? {
            Outcome::Conflict => {
                (vec![Change { if_version: Some(UNMATCHED_VERSION), ..change }], Authorization::Permitted)
            }
            Outcome::Refused => (vec![change], Authorization::Refused),
            Outcome::Overwrote if self.format_level >= FormatLevel::V0_4 => {
                let overwritten = history.expected.as_ref()?.overwritten_values.get(&index)?;
                let current =
                    history.actual.value.as_ref().filter(|value| !self.is_upload_erased(&entry.key, Some(value)));
                let [first, last] = [overwritten.as_ref(), current].map(|value| history.create_change(value));
                (vec![first, change, last], Authorization::Salvaged { overwriting_indexes: [1].into() })
            }
            _ => return None,
        };
        let is_loggable = changes.iter().map(|change| change.value.len()).sum::<usize>() <= MAX_WRITE_BYTES
            && !changes.iter().any(|change| self.erasures.is_erased_upload_part(change));
        let id = generate_copy_id(self.fork.branch, entry, history.get_last_position());
        let write = Write { id, previous_producer_write: None, time_ms: entry.time_ms, changes };
        is_loggable.then(|| AdmittedWrite { write, device: entry.device.clone(), authorization })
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

/// Returns whether the entry `candidate` is listed as the entry `index` is in the branch.
fn is_same_conflict(history: &KeyHistory, index: usize, candidate: usize) -> bool {
    let expected_value = history.expected.as_ref().and_then(|state| state.overwritten_values.get(&index));
    Some(history.entries[candidate].entry.outcome) == history.entries[index].get_branch_outcome()
        && expected_value.is_none_or(|value| history.actual.overwritten_values.get(&candidate) == Some(value))
}
