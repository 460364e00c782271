//! Keeps the corrections of a batch atomic (rule F8).
//!
//! A batch *diverges* if it has an effect in only one of this log and its branch. Diverging batches link their records into
//! a *group*, which is corrected in one write. A batch that one of its records cannot take is *retained*: it keeps the effect
//! that it has in this log. The chunks of an upload are no members, because only its descriptor makes them visible.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{Outcome, RecordKey, WriteId, WritePosition};
use pallas_wire::collection::{CHUNK_COLLECTION, RESOLVED_CONFLICT_COLLECTION, UNLISTED_COLLECTIONS};
use pallas_wire::write::Change;

use super::history::{KeyEntry, Resolution, Source, create_resolution_key, parse_resolution_key};
use super::merge::KeyHistory;
use super::origins::Rank;
use super::queries::{QueryFailure, QueryRunner, find_receipt, read_logged_entries};
use super::{Replay, create_annotation_write};

#[derive(Default)]
pub(super) struct Group {
    pub entries: BTreeMap<RecordKey, Vec<KeyEntry>>,
    /// The diverging batches that are not retained, each with a rank and whether it took effect in the branch.
    pub batches: BTreeMap<WriteId, (Rank, bool)>,
    pub retained_batches: BTreeSet<WriteId>,
}

impl Group {
    fn retain_batch(&mut self, write_id: WriteId) {
        self.retained_batches.extend(self.batches.remove(&write_id).map(|_| write_id));
    }

    /// Leaves the later half of `batches` to another plan.
    pub fn retain_later_batches(&mut self) {
        let mut batches = Vec::from_iter(self.batches.iter().map(|(&write_id, &(rank, _))| (rank, write_id)));
        batches.sort_unstable();
        batches[batches.len() / 2..].iter().for_each(|&(_, write_id)| self.retain_batch(write_id));
    }
}

impl Replay {
    pub(super) fn read_group(&self, run_query: QueryRunner<'_>, key: &RecordKey) -> Result<Group, QueryFailure> {
        let (mut group, mut keys, mut visited_writes) = (Group::default(), vec![key.clone()], BTreeSet::new());
        let (mut batch_ids, mut repeated_resolutions) = (BTreeSet::new(), Vec::new());
        while let Some(key) = keys.pop() {
            if group.entries.contains_key(&key) || key.collection == RESOLVED_CONFLICT_COLLECTION {
                continue;
            }
            let entries = self.read_key_entries(run_query, &key, WritePosition(0))?;
            let write_ids = self.list_linking_writes(run_query, &entries)?;
            for write_id in write_ids.into_iter().filter(|&write_id| visited_writes.insert(write_id)) {
                for key in self.list_batch_keys(run_query, write_id)? {
                    batch_ids.insert(write_id);
                    if let Some(position) = parse_resolution_key(&key) {
                        keys.extend(self.find_conflict_entry(run_query, position)?.map(|entry| entry.key));
                        repeated_resolutions.extend(self.is_resolved_by_app(run_query, position)?.then_some(write_id));
                    }
                    keys.push(key);
                }
            }
            for logged in
                entries.iter().filter(|logged| batch_ids.contains(&logged.entry.write_id) && self.diverges(logged))
            {
                let origin = logged.get_origin().filter(|_| !self.is_value_erased(logged));
                group
                    .batches
                    .extend(origin.map(|origin| (logged.entry.write_id, (origin.rank, origin.outcome.is_effective()))));
            }
            group.entries.insert(key, entries);
        }
        repeated_resolutions.into_iter().for_each(|write_id| group.retain_batch(write_id));
        Ok(group)
    }

    /// Returns the histories of the members of `group`, and retains the batches that one of them cannot take.
    pub(super) fn merge_group(
        &self,
        run_query: QueryRunner<'_>,
        group: &mut Group,
    ) -> Result<Vec<KeyHistory>, QueryFailure> {
        loop {
            let (mut histories, mut blocked_batches) = (Vec::new(), Vec::new());
            for (key, entries) in &group.entries {
                let history = self.merge_member(run_query, key, entries.clone(), &group.retained_batches)?;
                for (index, KeyEntry { entry, .. }) in history.iter_intact_entries() {
                    let has_effect = history.expected.as_ref().map(|state| state.applied_indexes.contains(&index));
                    let batch =
                        group.batches.get(&entry.write_id).filter(|_| history.entries[index].get_origin().is_some());
                    let is_blocked = batch.is_some_and(|&(_, is_effective)| has_effect != Some(is_effective));
                    blocked_batches.extend(is_blocked.then_some(entry.write_id));
                }
                histories.push(history);
            }
            if blocked_batches.is_empty() {
                return Ok(histories);
            }
            blocked_batches.into_iter().for_each(|write_id| group.retain_batch(write_id));
        }
    }

    fn merge_member(
        &self,
        run_query: QueryRunner<'_>,
        key: &RecordKey,
        mut entries: Vec<KeyEntry>,
        retained_batches: &BTreeSet<WriteId>,
    ) -> Result<KeyHistory, QueryFailure> {
        let mut has_retained_batch = false;
        for logged in entries.iter_mut().filter(|logged| retained_batches.contains(&logged.entry.write_id)) {
            has_retained_batch = true;
            match &mut logged.source {
                Source::Branch(_, origin) if origin.outcome.is_effective() => origin.outcome = Outcome::Conflict,
                // It has an effect only in this log, by itself or through a correction, so it is a rival.
                Source::Branch(..) => {
                    (logged.source, logged.resolution) =
                        (Source::Foreign, Some(Resolution::Retry(logged.entry.position)))
                }
                _ => {}
            }
        }
        let mut history = self.create_key_history(run_query, key, entries)?;
        let Some(expected) = &history.expected else { return Ok(history) };
        // Beside a retained batch, the order of the branch may have no record for an edit that has taken effect here.
        let drops_edit = has_retained_batch
            && history.iter_intact_entries().any(|(index, logged)| {
                logged.has_effect()
                    && logged.get_origin().is_some_and(|origin| origin.outcome.is_effective())
                    && !expected.applied_indexes.contains(&index)
            });
        let last = expected.last_index.and_then(|index| history.entries[index].get_origin());
        let is_deleting = history.find_correction().is_some_and(|change| change.value.is_empty())
            && last.is_none_or(|origin| !origin.is_erasure);
        if drops_edit || is_deleting && self.has_rival_attachment(run_query, key)? {
            history.expected = None;
        }
        Ok(history)
    }

    /// Returns the change that records the new effects of the batches of `group`.
    pub(super) fn create_effect_list(&self, group: &Group) -> Option<Change> {
        let effects =
            group.batches.iter().map(|(&write_id, &(_, is_effective))| ((self.fork.branch, write_id), is_effective));
        create_annotation_write(&Vec::from_iter(effects))?.write.changes.pop()
    }

    pub(super) fn has_diverging_batch(
        &self,
        run_query: QueryRunner<'_>,
        entries: &[KeyEntry],
    ) -> Result<bool, QueryFailure> {
        for logged in entries.iter().filter(|logged| self.diverges(logged)) {
            if !self.list_batch_keys(run_query, logged.entry.write_id)?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the writes of the branch that have resolved the conflict `logged` there.
    pub(super) fn list_resolving_writes(&self, logged: &KeyEntry) -> Vec<WriteId> {
        let position = logged.get_rank().and_then(Rank::get_exact_position);
        let Some(position) = position.filter(|_| logged.get_branch_outcome() != Some(Outcome::Applied)) else {
            return Vec::new();
        };
        let key = create_resolution_key(position);
        self.origins
            .iter_key_origins(&key)
            .filter(|(_, origin)| origin.outcome.is_effective())
            .map(|(id, _)| id.write_id)
            .collect()
    }

    /// Lists the diverging writes among `entries`, and among those that resolve one of them.
    fn list_linking_writes(
        &self,
        run_query: QueryRunner<'_>,
        entries: &[KeyEntry],
    ) -> Result<Vec<WriteId>, QueryFailure> {
        let mut write_ids = Vec::new();
        for logged in entries {
            write_ids.extend(self.diverges(logged).then_some(logged.entry.write_id));
            for write_id in self.list_resolving_writes(logged) {
                let receipt = find_receipt(run_query, write_id)?;
                write_ids.extend(
                    receipt
                        .is_some_and(|receipt| !self.has_batch_effect(write_id, receipt.outcome))
                        .then_some(write_id),
                );
            }
        }
        Ok(write_ids)
    }

    /// Returns the keys of the logged write `write_id` other than chunks, or none unless there are several.
    fn list_batch_keys(
        &self,
        run_query: QueryRunner<'_>,
        write_id: WriteId,
    ) -> Result<BTreeSet<RecordKey>, QueryFailure> {
        let keys = read_logged_entries(run_query, write_id)?.into_iter().map(|entry| entry.key);
        let mut keys = BTreeSet::from_iter(keys.filter(|key| !UNLISTED_COLLECTIONS.contains(&&*key.collection)));
        keys.extend(self.origins.iter_resolved_positions(write_id).map(create_resolution_key));
        Ok(if keys.len() > 1 { keys } else { BTreeSet::new() })
    }

    /// `outcome` is the one with which `write_id` was logged.
    fn has_batch_effect(&self, write_id: WriteId, outcome: Outcome) -> bool {
        self.batch_effects.items.get(&(self.fork.branch, write_id)).copied().unwrap_or(outcome.is_effective())
    }

    /// For a write that is no batch, it disregards the corrections.
    fn diverges(&self, logged @ KeyEntry { entry, .. }: &KeyEntry) -> bool {
        let origin = logged.get_origin().filter(|_| entry.key.collection != CHUNK_COLLECTION);
        origin
            .is_some_and(|origin| origin.outcome.is_effective() != self.has_batch_effect(entry.write_id, entry.outcome))
    }
}
