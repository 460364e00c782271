//! Computes the state that one record has in this log, and the state that it would have had the branch's writes been logged
//! in their own order and with their own outcomes, ahead of the foreign ones (rule F8).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};
use pallas_model::record::apply_operation;
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, CHUNK_COLLECTION};
use pallas_wire::write::{AdmittedWrite, Change};

use super::Replay;
use super::annotations::UnconditionalEdit;
use super::branch_log::create_deletion;
use super::effects::{Effects, is_edit};
use super::history::{KeyEntry, Resolution, Source};
use super::origins::{Origin, Rank, list_change_ids};
use super::partial_erasure::BranchErasure;
use super::queries::{QueryFailure, QueryRunner};

/// The result of applying some entries of a [`KeyHistory`], which it names by their indexes.
#[derive(Debug, Default)]
pub(super) struct State {
    pub value: Option<Bytes>,
    /// The entries that took effect.
    pub applied_indexes: BTreeSet<usize>,
    pub last_index: Option<usize>,
    /// The value before each entry that overwrote one, in this log or in the branch.
    pub overwritten_values: BTreeMap<usize, Option<Bytes>>,
    /// The entries that took effect since the record was last missing, the first of which created it.
    pub lifetime_indexes: Vec<usize>,
}

impl State {
    /// Skips an edit that cannot take effect, as the record store does beside a lost stripe.
    pub fn apply_entry(&mut self, index: usize, logged: &KeyEntry) {
        let Ok(value) = apply_operation(self.value.as_ref(), logged.entry.operation, &logged.entry.value) else {
            return;
        };
        if self.value.is_none() {
            self.lifetime_indexes.clear();
        }
        let previous = std::mem::replace(&mut self.value, value);
        if [Some(logged.entry.outcome), logged.get_branch_outcome()].contains(&Some(Outcome::Overwrote)) {
            self.overwritten_values.insert(index, previous);
        }
        self.applied_indexes.insert(index);
        self.lifetime_indexes.push(index);
        self.last_index = Some(index);
    }
}

pub(super) struct KeyHistory {
    pub key: RecordKey,
    /// In the order of this log, followed by the deletions of the branch's markers that this log lacks.
    pub entries: Vec<KeyEntry>,
    pub actual: State,
    /// `None` if a rival or a resolution by an app depends on the actual state.
    pub expected: Option<State>,
    /// The entries whose values are erased, and `covered_indexes`.
    pub erased_indexes: BTreeSet<usize>,
    pub erasure: Option<BranchErasure>,
    /// The entries that `erasure` covers, and that are not erased yet.
    pub covered_indexes: BTreeSet<usize>,
    /// Set if the actual value may derive from one of those: the value without them.
    pub uncovered_value: Option<Option<Bytes>>,
}

impl KeyHistory {
    /// Returns the `if_version` that the actual state meets.
    pub fn get_version(&self) -> WritePosition {
        let last_index = self.actual.last_index.filter(|_| self.actual.value.is_some());
        last_index.map(|index| self.entries[index].entry.position).unwrap_or_default()
    }

    pub fn get_last_position(&self) -> WritePosition {
        self.entries.iter().map(|logged| logged.entry.position).max().unwrap_or_default()
    }

    pub fn get_last_time_ms(&self) -> i64 {
        self.entries.iter().map(|logged| logged.entry.time_ms).max().unwrap_or_default()
    }

    /// Returns the last effective `put` or `delete`.
    pub fn find_base_index(&self) -> Option<usize> {
        self.actual.applied_indexes.iter().copied().rfind(|&index| !is_edit(self.entries[index].entry.operation))
    }

    /// Returns a change that gives the record `value`, unless it has changed since this history was read.
    pub fn create_change(&self, value: Option<&Bytes>) -> Change {
        let operation = if value.is_some() { Operation::Put } else { Operation::Delete };
        let change = Change::new(self.key.clone(), operation, value.cloned().unwrap_or_default());
        Change { if_version: Some(self.get_version()), ..change }
    }

    /// Returns the change that leads from the actual value to the expected one, if they differ. A covered value is
    /// replaced also if there is no expected state.
    pub fn find_correction(&self) -> Option<Change> {
        if let Some(value) = &self.uncovered_value {
            return Some(self.create_change(self.expected.as_ref().map_or(value, |state| &state.value).as_ref()));
        }
        let expected = self.expected.as_ref()?.value.as_ref();
        // Edits that commute may add members in either order.
        let parse_value = |value: Option<&Bytes>| serde_json::from_slice::<serde_json::Value>(value?).ok();
        let is_equivalent = || {
            self.entries.iter().any(|logged| logged.is_rival() && logged.entry.outcome.is_effective())
                && parse_value(expected).is_some_and(|value| Some(value) == parse_value(self.actual.value.as_ref()))
        };
        // The deletion of a record that was never created hides its attachments.
        let lacks_deletion = self.expected.as_ref()?.last_index.is_some() && self.actual.last_index.is_none();
        (lacks_deletion || expected != self.actual.value.as_ref() && !is_equivalent())
            .then(|| self.create_change(expected))
    }

    pub fn iter_intact_entries(&self) -> impl Iterator<Item = (usize, &KeyEntry)> {
        self.entries.iter().enumerate().filter(|(index, _)| !self.erased_indexes.contains(index))
    }

    /// Returns whether each entry of the branch commutes with the rivals that the expected order moves it ahead of.
    fn is_mergeable(&self, rivals: &[(WritePosition, usize)]) -> bool {
        let (mut all_rivals, mut earlier_rivals, mut rival_count) = (Effects::default(), Effects::default(), 0);
        rivals.iter().for_each(|&(_, index)| all_rivals.add_entry(&self.entries[index].entry));
        // The rivals that an erasure does not cover follow it, and all that precedes it.
        let known_rank = self.erasure.as_ref().map(|erasure| erasure.rank);
        self.iter_intact_entries().all(|(_, logged @ KeyEntry { entry, .. })| {
            let Some(origin) = logged.get_origin().filter(|origin| Some(origin.rank) > known_rank) else { return true };
            while let Some(&(_, index)) = rivals.get(rival_count).filter(|(position, _)| *position < entry.position) {
                earlier_rivals.add_entry(&self.entries[index].entry);
                rival_count += 1;
            }
            match (origin.outcome.is_effective(), entry.outcome.is_effective()) {
                (false, false) => true,
                (true, true) => !earlier_rivals.conflicts_with(entry.operation, &entry.value),
                (is_effective, _) => {
                    !all_rivals.conflicts_with(entry.operation, &entry.value)
                        && (!origin.is_conditional() || rivals.is_empty())
                        && (!is_effective || logged.resolution != Some(Resolution::App))
                }
            }
        })
    }

    fn compute_uncovered_value(&self) -> Option<Option<Bytes>> {
        let marker_position = self.erasure.as_ref()?.position;
        self.covered_indexes.iter().find(|&&index| !self.entries[index].entry.value.is_empty())?;
        let may_have_covered_value = |index: &usize| {
            let KeyEntry { entry, source, .. } = &self.entries[*index];
            self.covered_indexes.contains(index) || *source == Source::Correction && entry.position < marker_position
        };
        let mut current_indexes = self.actual.applied_indexes.range(self.find_base_index()?..);
        (self.actual.value.is_some() && current_indexes.any(may_have_covered_value)).then_some(())?;
        // A correction has given the entries before it the order of the branch.
        let sorted_count =
            self.entries.iter().rposition(|logged| logged.source == Source::Correction).unwrap_or_default();
        let effective = self.iter_intact_entries().filter(|(_, logged)| {
            logged.source != Source::Correction
                && logged.has_effect()
                && logged.get_origin().is_none_or(|origin| !origin.is_erasure)
        });
        let mut ranks = Vec::from_iter(
            effective.map(|(index, logged)| (logged.get_rank().filter(|_| index < sorted_count), index)),
        );
        ranks.sort_by_key(|&(rank, _)| (rank.is_none(), rank));
        let mut state = State::default();
        ranks.into_iter().for_each(|(_, index)| state.apply_entry(index, &self.entries[index]));
        Some(state.value)
    }

    fn compute_expected_state(&self) -> Option<State> {
        let get_effect_position = |logged: &KeyEntry| match logged.resolution {
            Some(Resolution::Retry(position)) => position,
            _ => logged.entry.position,
        };
        let rivals = self.iter_intact_entries().filter(|(_, logged)| logged.is_rival());
        let mut rivals = Vec::from_iter(rivals.map(|(index, logged)| (get_effect_position(logged), index)));
        rivals.sort_unstable();
        self.is_mergeable(&rivals).then_some(())?;
        let effective = self
            .iter_intact_entries()
            .filter(|(_, logged)| logged.get_branch_outcome().is_some_and(Outcome::is_effective));
        let mut ranks = Vec::from_iter(effective.filter_map(|(index, logged)| Some((logged.get_rank()?, index))));
        ranks.sort_unstable();
        let mut state = State::default();
        let indexes = ranks.into_iter().map(|(_, index)| index).chain(rivals.into_iter().map(|(_, index)| index));
        indexes.for_each(|index| state.apply_entry(index, &self.entries[index]));
        Some(state)
    }
}

impl Replay {
    pub(super) fn create_key_history(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        mut entries: Vec<KeyEntry>,
    ) -> Result<KeyHistory, QueryFailure> {
        // Nothing before a shared `put` or `delete` matters, unless the branch has a lower rank or has erased it.
        let origins = self.origins.iter_key_origins(key).map(|(_, origin)| origin);
        let first_rank = origins.map(|origin| if origin.is_erasure { Rank::default() } else { origin.rank }).min();
        // A shared conflict that salvage has resolved may need a copy, and one that the branch has resolved a resolution.
        let end = entries.iter().position(|logged| {
            logged.resolution == Some(Resolution::Salvage) || !self.list_resolving_writes(logged).is_empty()
        });
        let start = entries[..end.unwrap_or(entries.len())].iter().rposition(|logged| {
            let is_base = logged.source == Source::Shared && logged.has_effect() && !is_edit(logged.entry.operation);
            is_base && first_rank.is_none_or(|rank| logged.get_rank() < Some(rank))
        });
        entries.drain(..start.unwrap_or_default());
        let erasure = self.find_branch_erasure(run_query, key)?;
        let mut covered_indexes =
            erasure.as_ref().map(|erasure| self.list_covered_indexes(erasure, &entries)).unwrap_or_default();
        // The salvaged marker itself has erased the covered uploads of this log.
        covered_indexes.retain(|&index| {
            let KeyEntry { entry, source, .. } = &entries[index];
            key.collection != ATTACHMENT_COLLECTION
                || *source != Source::Foreign
                || self.is_upload_erased(key, Some(&entry.value))
        });
        let erased_indexes = (0..entries.len()).filter(|&index| self.is_value_erased(&entries[index]));
        let erased_indexes = erased_indexes.chain(covered_indexes.iter().copied()).collect();
        let mut actual = State::default();
        let effective = entries.iter().enumerate().filter(|(_, logged)| logged.entry.outcome.is_effective());
        effective.for_each(|(index, logged)| actual.apply_entry(index, logged));
        self.add_omitted_deletions(key, &mut entries);
        let mut history = KeyHistory {
            key: key.clone(),
            entries,
            actual,
            expected: None,
            erased_indexes,
            erasure,
            covered_indexes,
            uncovered_value: None,
        };
        history.uncovered_value = history
            .compute_uncovered_value()
            .map(|value| value.filter(|value| !self.is_upload_erased(key, Some(value))));
        history.expected = history.compute_expected_state();
        // No erased value may be logged again, and a read shows none.
        if let Some(expected) =
            history.expected.as_mut().filter(|state| self.is_upload_erased(key, state.value.as_ref()))
        {
            let is_kept =
                history.uncovered_value.is_none() && self.is_upload_erased(key, history.actual.value.as_ref());
            expected.value = history.actual.value.clone().filter(|_| is_kept);
        }
        for state in history.expected.iter_mut().chain([&mut history.actual]) {
            state
                .overwritten_values
                .values_mut()
                .for_each(|value| _ = value.take_if(|value| self.is_upload_erased(key, Some(value))));
        }
        Ok(history)
    }

    pub(super) fn is_value_erased(&self, logged @ KeyEntry { entry, .. }: &KeyEntry) -> bool {
        // A deletion has no value. It is needed if it follows the newest marker of the branch, or belongs to a marker.
        if let Some(origin) =
            logged.get_origin().filter(|origin| origin.operation == Operation::Delete && entry.value.is_empty())
            && let Some(erasure) = self.erasures.index.find_erasure(&entry.key)
            && (origin.is_erasure || self.follows_marker(origin.rank, erasure))
        {
            return false;
        }
        let record_key =
            Attachment::parse(&entry.key, &entry.value).map(|attachment| attachment.key.create_record_key());
        let is_filtered = || {
            self.erasures.index.find_erasure(&entry.key).is_some() && entry.value.is_empty()
                || logged.get_origin().is_some_and(|origin| origin.operation != entry.operation)
        };
        self.erasures.index.is_erased(&entry.key, entry.position)
            || record_key.is_some_and(|key| entry.position < self.get_erased_position(&key))
            || entry.outcome == Outcome::Erased && is_filtered()
    }

    pub(super) fn is_upload_erased(&self, key: &RecordKey, value: Option<&Bytes>) -> bool {
        value.is_some_and(|value| {
            self.erasures.is_erased_upload_part(&Change::new(key.clone(), Operation::Put, value.clone()))
        })
    }

    /// A marker that must keep later values of `key` is logged without its deletion (rule E7).
    fn add_omitted_deletions(&self, key: &RecordKey, entries: &mut Vec<KeyEntry>) {
        for (id, origin) in self.origins.iter_key_origins(key).filter(|(_, origin)| origin.is_erasure) {
            if key.collection != CHUNK_COLLECTION
                && entries.iter().all(|logged| !matches!(logged.source, Source::Branch(own_id, _) if own_id == id))
            {
                let entry = LogEntry { outcome: Outcome::Conflict, ..create_deletion(id.write_id, key) };
                entries.push(KeyEntry {
                    entry,
                    source: Source::Branch(id, origin.clone()),
                    resolution: Some(Resolution::Salvage),
                });
            }
        }
    }

    /// Returns what `admitted`, whose changes have `origins`, must append to leave `key` in its expected state. Returns
    /// `None` if there is no such state, or if it needs a correction of other records too.
    pub(super) fn find_restoration(
        &self,
        run_query: QueryRunner<'_>,
        AdmittedWrite { write, .. }: &AdmittedWrite,
        origins: &[Origin],
        key: &RecordKey,
    ) -> Result<Option<Option<Change>>, QueryFailure> {
        let mut entries = self.read_key_entries(run_query, key, WritePosition(0))?;
        if self.has_diverging_batch(run_query, &entries)? {
            return Ok(None);
        }
        let ids = list_change_ids(write.id, write.changes.iter().map(|change| &change.key));
        for ((change, origin), id) in
            write.changes.iter().zip(origins).zip(ids).filter(|((change, _), _)| change.key == *key)
        {
            let (position, operation, value) = (WritePosition(u64::MAX), change.operation, change.value.clone());
            let entry = LogEntry { position, operation, value, ..create_deletion(write.id, key) };
            let source = Source::Branch(id, origin.clone());
            entries.push(KeyEntry { entry, source, resolution: None });
        }
        let history = self.create_key_history(run_query, key, entries)?;
        Ok(history.expected.is_some().then(|| history.find_correction()))
    }

    /// Adds to the expected state the foreign edits that failed only because the branch's creation of the record had not
    /// been salvaged yet, and returns their indexes.
    ///
    /// Such an edit must have had no precondition, and must replace no value of another device.
    pub(super) fn retry_edits(&self, history: &mut KeyHistory) -> Vec<usize> {
        let KeyHistory { entries, actual, expected: Some(expected), erased_indexes, .. } = history else {
            return Vec::new();
        };
        let mut retried_indexes = Vec::new();
        for (index, failed @ KeyEntry { entry, .. }) in entries.iter().enumerate() {
            let is_candidate = failed.source == Source::Foreign
                && failed.is_open_conflict()
                && entry.outcome == Outcome::Conflict
                && self.unconditional_edits.items.contains(&UnconditionalEdit(entry.write_id))
                && !erased_indexes.contains(&index)
                && !expected.applied_indexes.contains(&index);
            let Some((&creation, later)) = expected.lifetime_indexes.split_first().filter(|_| is_candidate) else {
                continue;
            };
            let previous = actual.applied_indexes.range(..index).next_back();
            let was_missing = previous.is_none_or(|&previous| entries[previous].entry.operation == Operation::Delete);
            let is_own_earlier_write = |&other: &usize| {
                entries[other].entry.device == entry.device && (entries[other].get_rank().is_some() || other < index)
            };
            if was_missing
                && entries[creation].get_origin().is_some()
                && (creation > index || !entries[creation].entry.outcome.is_effective())
                && later.iter().all(is_own_earlier_write)
                && (entry.operation == Operation::Increment || is_own_earlier_write(&creation))
            {
                expected.apply_entry(index, failed);
                retried_indexes.extend(expected.last_index.filter(|&last| last == index));
            }
        }
        retried_indexes
    }
}
