//! Brings the cache in line with a server's answer, so that no later answer is older than this one (rule W5).

use std::collections::BTreeSet;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, Operation, RecordKey};
use pallas_model::record::apply_operations;
use pallas_model::record::parse_index_definition;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, INDEX_COLLECTION};
use pallas_wire::query::{Conflict, Page, Query, QueryResult};
use pallas_wire::simulation::Mutation;

use super::Client;
use super::deletions::is_record_deletion;
use super::observation::{Evidence, Observation};
use crate::cache::{CacheEntry, CachedState, PageRange, RecordWrite};
use crate::outbox::KeyFilter;
use crate::storage::{Storage, StorageError};
use crate::work_budget::WorkBudget;

impl Client {
    /// Returns the records of which an answer that overtook `observation` showed a newer state that the cache lacks.
    pub(super) fn find_overtaken_keys(
        &mut self,
        storage: &mut dyn Storage,
        observation: &Observation,
    ) -> Result<BTreeSet<RecordKey>, StorageError> {
        let Observation { entries, evidence, snapshot, .. } = observation;
        let evicted = self.cache.evictions.list_newer(snapshot.position).filter(|(key, newer)| {
            match (entries.get(key), evidence) {
                (Some(entry), _) => entry.snapshot.position < newer.position,
                (None, Some(Evidence::Page { range, .. })) => key.collection == range.selector.collection(),
                (None, _) => false,
            }
        });
        let mut keys = BTreeSet::from_iter(evicted.map(|(key, _)| key.clone()));
        for entry in entries.values() {
            if self.is_overtaken(entry) {
                let mut newest = self.cache.load_entry(storage, &entry.key)?;
                newest.adopt_newer_state(entry);
                keys.extend(self.is_overtaken(&newest).then_some(newest.key));
            }
        }
        Ok(keys)
    }

    /// Returns whether a newer answer may have refuted `entry`, alone or with the device's later writes.
    fn is_overtaken(&self, entry: &CacheEntry) -> bool {
        let has_later_write =
            || self.outbox.keys.find_by_key(&entry.key, entry.snapshot.outbox_end_index).next().is_some();
        let mut recent_evidence = self.reads.iter_recent_evidence();
        recent_evidence
            .any(|evidence| evidence.is_outdated(entry) || (evidence.omits_from_index(entry) && has_later_write()))
    }

    /// Returns the key of the index of `query` if the cache lacks the definition that `observation` was computed with.
    /// The same query needs it offline.
    pub(super) fn find_missing_definition(
        &mut self,
        storage: &mut dyn Storage,
        query: &Query,
        observation: &Observation,
    ) -> Result<Option<RecordKey>, StorageError> {
        let (Query::Index { name, .. }, QueryResult::Matches(_, definition)) = (query, &observation.result) else {
            return Ok(None);
        };
        let key = RecordKey { collection: INDEX_COLLECTION.into(), id: name.clone() };
        let entry = self.cache.load_entry(storage, &key)?;
        let cached = entry.state.value().and_then(|value| parse_index_definition(value).ok());
        Ok((cached.as_ref() != Some(definition) && !observation.entries.contains_key(&key)).then_some(key))
    }

    /// Stores the records that `observation` contains. Descriptors come last, because they depend on their records.
    pub(super) fn store_states(
        &mut self,
        storage: &mut dyn Storage,
        observation: &Observation,
    ) -> Result<(), StorageError> {
        let entries = observation.entries.values().sorted_by_key(|entry| entry.key.collection == ATTACHMENT_COLLECTION);
        entries.into_iter().try_for_each(|entry| self.store_state(storage, entry))
    }

    /// Stores the states of other records that follow from `observation`, which answers `query`. Returns the records
    /// whose copies it proves outdated, and whose states it lacks.
    pub(super) fn reconcile_cache(
        &mut self,
        storage: &mut dyn Storage,
        query: &Query,
        observation: &Observation,
    ) -> Result<Vec<RecordKey>, StorageError> {
        match (&observation.evidence, &observation.result) {
            _ if Mutation::KeepOutdatedCopies.is_enabled() => Ok(Vec::new()),
            (Some(evidence @ Evidence::Page { range, .. }), _) => {
                self.reconcile_page(storage, observation, range, evidence)
            }
            (_, QueryResult::Entries(Page { items, next })) => {
                let is_to_end = next.is_none();
                self.reconcile_entries(storage, items.iter(), is_to_end.then_some(query), observation)
            }
            (_, QueryResult::Conflicts(page)) => {
                // The record before a conflict is shown like a `put` of it.
                let previous_puts = Vec::from_iter(page.items.iter().filter_map(|Conflict { entry, previous }| {
                    Some(LogEntry {
                        operation: Operation::Put,
                        value: previous.as_ref()?.value.clone(),
                        ..entry.clone()
                    })
                }));
                self.reconcile_entries(
                    storage,
                    page.items.iter().map(|item| &item.entry).chain(&previous_puts),
                    None,
                    observation,
                )
            }
            _ => Ok(Vec::new()),
        }
    }

    /// The change supersedes no answer if the device had none, or if the outbox leads to the same value.
    fn store_state(&mut self, storage: &mut dyn Storage, newer: &CacheEntry) -> Result<(), StorageError> {
        let key = &newer.key;
        let mut predicted = self.cache.load_own_entry(storage, key)?;
        let entry = self.cache.update_loaded_entry(storage, &predicted, |entry| entry.adopt_newer_state(newer))?;
        let was_deleted = predicted.is_deleted;
        let included_indexes = predicted.get_first_needed_index()..entry.snapshot.outbox_end_index;
        let writes = self.outbox.read_key_writes(storage, key, included_indexes, RecordWrite::has_replaced_record)?;
        if !writes.is_empty() {
            predicted.overlay_writes(&writes);
        }
        self.remove_outdated_deletion(storage, &entry)?;
        let has_existed = entry.is_deleted || predicted.is_deleted || predicted.state.version().is_some();
        if entry.state == CachedState::Missing && has_existed && !was_deleted {
            self.record_deletion(storage, &entry)?;
        }
        if was_deleted && entry.state.value().is_some() {
            self.record_recreation(&entry);
        }
        self.apply_known_deletion(storage, &entry)?;
        let is_known = predicted.state != CachedState::Unknown;
        if is_known && predicted.state.value() == entry.state.value() {
            return Ok(());
        }
        if self.may_rebuild_older_state(storage, &entry)? {
            self.cache.evictions.record_superseding_entry(entry);
        } else if is_known || entry.subscription_mask != 0 {
            storage.mark_superseding_change();
        }
        Ok(())
    }

    /// Returns whether a `put` or `delete` that `entry` includes could answer a read if the row of `entry` were lost.
    fn may_rebuild_older_state(&self, storage: &dyn Storage, entry: &CacheEntry) -> Result<bool, StorageError> {
        let floor = self.cache.evictions.get_stored_snapshot(&entry.key);
        let indexes = self.outbox.keys.find_by_key(&entry.key, 0);
        for index in indexes.take_while(|&index| index < entry.snapshot.outbox_end_index) {
            let is_superseded = index < floor.outbox_end_index
                && self.outbox.get_receipt(index).is_some_and(|receipt| receipt.position < floor.position);
            if !is_superseded
                && self
                    .outbox
                    .read_record_write(storage, index, &entry.key)?
                    .is_some_and(|write| write.has_replacement())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Examines the records that the device would list in `range`, but the server did not.
    fn reconcile_page(
        &mut self,
        storage: &mut dyn Storage,
        &Observation { snapshot, ref entries, .. }: &Observation,
        range: &PageRange,
        evidence: &Evidence,
    ) -> Result<Vec<RecordKey>, StorageError> {
        let mut keys = BTreeSet::from_iter(self.cache.list_row_keys(storage, range)?);
        keys.extend(self.list_written_keys(storage, range, snapshot.outbox_end_index)?);
        let mut outdated_keys = Vec::new();
        for key in keys.into_iter().filter(|key| !entries.contains_key(key) && !evidence.lists_id(&key.id)) {
            let included_indexes = 0..snapshot.outbox_end_index;
            let included_writes =
                &self.outbox.read_key_writes(storage, &key, included_indexes, RecordWrite::has_replaced_record)?;
            let mut entry = self.cache.load_entry(storage, &key)?;
            let is_current = entry.snapshot.position >= snapshot.position && entry.state != CachedState::Unknown;
            let mut is_outdated = evidence.is_outdated(&entry);
            let may_match = entry.state == CachedState::Unknown || range.selector.may_select_by_writes(included_writes);
            entry.overlay_writes(included_writes);
            // Until its receipt arrives, the overlay only predicts what a write did. It may have left the record as it was.
            let lacks_receipt = included_writes.last().is_some_and(|write| write.receipt.is_none());
            is_outdated |= evidence.is_outdated(&entry) || (!is_current && lacks_receipt && may_match);
            // A subscription shows the record missing only as of its first page, which an own edit may follow.
            let has_included_edit = !included_writes.is_empty() && !entry.is_deleted;
            if (is_outdated || has_included_edit) && range.covers_key(&key) {
                self.store_state(storage, &CacheEntry::new(key, CachedState::Missing, snapshot))?;
            } else if is_outdated && range.selector.index().is_some() {
                outdated_keys.push(key);
            }
        }
        Ok(outdated_keys)
    }

    /// Returns the records that the writes below `end_index` may have moved into `range`.
    fn list_written_keys(
        &mut self,
        storage: &mut dyn Storage,
        range: &PageRange,
        end_index: u64,
    ) -> Result<Vec<RecordKey>, StorageError> {
        let collection = range.selector.collection();
        if self.outbox.keys.find_by_collection(collection, 0).next().is_none_or(|index| index >= end_index) {
            return Ok(Vec::new());
        }
        self.prepare_index(storage, range.selector.index(), &mut WorkBudget::create_unlimited())?;
        let mut keys = self.outbox.keys.list_row_keys(range);
        keys.extend(self.outbox.keys.list_unresolved_keys(&range.selector));
        keys.retain(|key| self.outbox.keys.find_by_key(key, 0).next().is_some_and(|index| index < end_index));
        if range.selector.index().is_some() {
            // A write without a receipt may have left its record under any term.
            let indexes = self.outbox.keys.find_by_collection(collection, self.outbox.pending_indexes().start);
            for index in indexes.take_while(|&index| index < end_index) {
                let written_keys = self.outbox.read_write(storage, index)?.changes.into_iter().map(|change| change.key);
                keys.extend(written_keys.filter(|key| key.collection == collection));
            }
        }
        Ok(keys)
    }

    /// `gapless_query` is the query of `log_entries` if they are all entries of their records up to `snapshot`.
    fn reconcile_entries<'a>(
        &mut self,
        storage: &mut dyn Storage,
        log_entries: impl Iterator<Item = &'a LogEntry> + Clone,
        gapless_query: Option<&Query>,
        &Observation { snapshot, ref entries, ref result, .. }: &Observation,
    ) -> Result<Vec<RecordKey>, StorageError> {
        // A page may end within a batch, and a list of conflicts omits the applied changes of one.
        let has_whole_write = |log_entry: &LogEntry| match result {
            QueryResult::Entries(Page { items, next }) => {
                next.is_none() || items.last().is_some_and(|last| last.write_id != log_entry.write_id)
            }
            _ => false,
        };
        let unfetched_entries = log_entries
            .clone()
            .filter(|entry| !entries.contains_key(&entry.key))
            .sorted_by_key(|entry| &entry.key)
            .collect_vec();
        let mut outdated_keys = Vec::new();
        for record_entries in unfetched_entries.chunk_by(|left, right| left.key == right.key) {
            let entry = self.cache.load_entry(storage, &record_entries[0].key)?;
            let has_local_answer = !entry.is_empty()
                || self.outbox.keys.find_by_key(&entry.key, 0).next().is_some()
                || record_entries
                    .iter()
                    .any(|log_entry| self.cache.may_hold_after(log_entry, has_whole_write(log_entry)))
                || (record_entries.iter().any(|log_entry| is_record_deletion(log_entry))
                    && self.may_have_attachments(storage, &entry.key)?);
            if !has_local_answer || record_entries.iter().all(|log_entry| log_entry.position <= entry.snapshot.position)
            {
                continue;
            }
            if self.missing_writes.affects_records(snapshot.position, || Some(KeyFilter::from_key(&entry.key))) {
                self.cache.update_entry(storage, &entry.key, CacheEntry::forget_state)?;
                storage.mark_superseding_change();
                continue;
            }
            if self.may_lack_write_to(&entry.key, snapshot) {
                // A fetch would wait for the missing write, so it is made only if a local answer could be older.
                let mut overlaid = entry;
                self.overlay.apply_outbox(storage, &self.outbox, &mut overlaid)?;
                let is_overlaid =
                    |log_entry: &&LogEntry| self.outbox.producers.find_index(log_entry.write_id).is_some();
                let is_outdated = overlaid.state != CachedState::Unknown && !record_entries.iter().all(is_overlaid);
                outdated_keys.extend(is_outdated.then_some(overlaid.key));
                continue;
            }
            let state = gapless_query.and_then(|query| self.replay_entries(&entry, query, record_entries));
            let replayed = state.map(|state| CacheEntry::new(entry.key.clone(), state, snapshot));
            match replayed.filter(|replayed| !self.is_overtaken(replayed)) {
                Some(replayed) => self.store_state(storage, &replayed)?,
                None => outdated_keys.push(entry.key),
            }
        }
        outdated_keys.extend(self.record_logged_deletions(storage, log_entries, entries)?);
        Ok(outdated_keys)
    }

    /// Returns the state after `log_entries`, if they replace the record or continue exactly where `entry` ends.
    fn replay_entries(&self, entry: &CacheEntry, query: &Query, log_entries: &[&LogEntry]) -> Option<CachedState> {
        let (Query::Changes { after, .. } | Query::History { after, .. }) = query else { return None };
        let is_new = |new: &&&LogEntry| new.outcome.is_effective() && new.position > entry.snapshot.position;
        let new_entries = log_entries.iter().filter(is_new).collect_vec();
        let replacement =
            new_entries.iter().rposition(|new| matches!(new.operation, Operation::Put | Operation::Delete));
        // The release of an edit applies it to the cached copy, whose position stays the same.
        let is_applied = |new: &&&LogEntry| {
            match self.outbox.producers.find_index(new.write_id) {
                Some(index) => index < entry.snapshot.outbox_end_index,
                // The outbox forgets the ids of released writes whose receipts are damaged or old.
                None => new.device == self.identity.name,
            }
        };
        if replacement.is_none() && (entry.snapshot.position < *after || new_entries.iter().any(is_applied)) {
            return None;
        }
        let version = Some(new_entries.last()?.position);
        let operations = new_entries[replacement.unwrap_or(0)..].iter().map(|new| (new.operation, &new.value));
        let value = apply_operations(entry.state.value(), operations).ok()?;
        Some(value.map_or(CachedState::Missing, |value| CachedState::Present { value, version }))
    }
}
