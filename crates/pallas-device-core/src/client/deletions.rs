//! What the device knows of deleted records, whose attachments count as deleted too.
//!
//! The cache holds no descriptor of a record that it knows as deleted, because either row may be evicted first. A
//! server lists a descriptor only while its record is not deleted, so an answer with one outdates an older deletion.

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId, WritePosition};
use pallas_wire::attachment::{AttachmentKey, create_descriptor_prefix};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, is_reserved_collection};
use pallas_wire::query::Query;
use pallas_wire::write::Change;

use super::Client;
use super::observation::{Observation, parse_record_key};
use super::view::FetchedEntries;
use crate::cache::{CacheEntry, CachedState, PageRange, RecordWrite, Selector, Snapshot};
use crate::storage::{Storage, StorageError};

/// Returns whether `entry` deletes a record that can have attachments.
pub(super) fn is_record_deletion(entry: &LogEntry) -> bool {
    entry.operation == Operation::Delete
        && entry.outcome.is_effective()
        && !is_reserved_collection(&entry.key.collection)
}

impl Client {
    /// Stores that the missing record of `entry` has existed, and hides its cached attachments.
    pub(super) fn record_deletion(
        &mut self,
        storage: &mut dyn Storage,
        entry: &CacheEntry,
    ) -> Result<(), StorageError> {
        if is_reserved_collection(&entry.key.collection) {
            return Ok(());
        }
        self.cache.update_entry(storage, &entry.key, |entry| entry.is_deleted = entry.state == CachedState::Missing)?;
        storage.mark_superseding_change();
        self.hide_cached_attachments(storage, entry)
    }

    /// Calls [`Self::record_deletion`] for each missing record that one of `log_entries` has deleted. Returns those
    /// that must be fetched first, because a newer cached attachment may outdate their state.
    pub(super) fn record_logged_deletions<'a>(
        &mut self,
        storage: &mut dyn Storage,
        log_entries: impl Iterator<Item = &'a LogEntry>,
        fetched: &FetchedEntries,
    ) -> Result<Vec<RecordKey>, StorageError> {
        let mut outdated_keys = Vec::new();
        for deletion in log_entries.filter(|entry| is_record_deletion(entry)) {
            let entry = self.cache.load_entry(storage, &deletion.key)?;
            if entry.state != CachedState::Missing || entry.is_deleted || entry.snapshot.position < deletion.position {
                continue;
            }
            let mut has_newer_attachment = false;
            for key in self.list_cached_attachments(storage, &entry.key)? {
                has_newer_attachment |=
                    self.cache.load_entry(storage, &key)?.snapshot.position > entry.snapshot.position;
            }
            if has_newer_attachment && !fetched.contains_key(&entry.key) {
                outdated_keys.push(entry.key);
            } else {
                self.record_deletion(storage, &entry)?;
            }
        }
        Ok(outdated_keys)
    }

    /// Hides the cached attachments of the record under `key` if the saved `write` has deleted it.
    pub(super) fn apply_own_deletion(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        write: &RecordWrite,
    ) -> Result<(), StorageError> {
        if is_reserved_collection(&key.collection)
            || !write.list_changes().any(|change| change.operation == Operation::Delete)
        {
            return Ok(());
        }
        // The cache may lack the space for the record's own entry.
        let mut record = CacheEntry::new(key.clone(), CachedState::Unknown, Snapshot::default());
        record.overlay_writes(std::slice::from_ref(write));
        if record.is_deleted && !self.has_saved_value(storage, key)? {
            self.hide_cached_attachments(storage, &record)?;
        }
        Ok(())
    }

    /// Hides the stored `entry` if it is a descriptor whose record the cache knows as deleted.
    pub(super) fn apply_known_deletion(
        &mut self,
        storage: &mut dyn Storage,
        entry: &CacheEntry,
    ) -> Result<(), StorageError> {
        let Some(record_key) = entry.state.value().and_then(|value| parse_record_key(&entry.key, value)) else {
            return Ok(());
        };
        let record = self.cache.load_entry(storage, &record_key)?;
        if record.is_deleted && !self.has_saved_value(storage, &record_key)? {
            // Only the deletion's position is proven: the record may have returned before that of `entry`.
            let outbox_end_index = record.snapshot.outbox_end_index.max(entry.snapshot.outbox_end_index);
            let snapshot = Snapshot { outbox_end_index, ..record.snapshot };
            let missing = CacheEntry::new(entry.key.clone(), CachedState::Missing, snapshot);
            self.cache.update_entry(storage, &entry.key, |descriptor| descriptor.adopt_state(&missing))?;
            storage.mark_superseding_change();
        }
        Ok(())
    }

    /// Returns the records whose deletion is older than `observation`, and would hide an attachment that it lists or
    /// that a later own write adds to it.
    pub(super) fn find_outdated_deletions(
        &mut self,
        storage: &mut dyn Storage,
        query: &Query,
        observation: &Observation,
    ) -> Result<Vec<RecordKey>, StorageError> {
        let written_keys = match (query, observation.get_range()) {
            (Query::Get { key }, _) if key.collection == ATTACHMENT_COLLECTION => vec![key.clone()],
            (Query::List { collection, .. }, Some(range)) if collection == ATTACHMENT_COLLECTION => {
                self.outbox.keys.list_row_keys(range)
            }
            _ => return Ok(Vec::new()),
        };
        let mut record_keys = observation.list_attached_records();
        for key in written_keys {
            let later_indexes = observation.snapshot.outbox_end_index..u64::MAX;
            let writes = self.outbox.read_key_writes(storage, &key, later_indexes, |_| false)?;
            let changes = writes.iter().flat_map(RecordWrite::list_changes);
            record_keys.extend(changes.filter_map(|change| parse_record_key(&change.key, &change.value)));
        }
        let mut outdated_keys = Vec::new();
        for key in record_keys.into_iter().filter(|key| !observation.entries.contains_key(key)) {
            let records = [self.cache.load_entry(storage, &key)?, self.load_overlaid_entry(storage, &key)?];
            let is_outdated =
                |record: &CacheEntry| record.is_deleted && record.snapshot.position < observation.snapshot.position;
            outdated_keys.extend(records.iter().any(is_outdated).then_some(key));
        }
        Ok(outdated_keys)
    }

    /// Returns whether a local answer may have an attachment of the record under `key`.
    pub(super) fn may_have_attachments(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<bool, StorageError> {
        Ok(self.outbox.keys.find_by_collection(ATTACHMENT_COLLECTION, 0).next().is_some()
            || !self.list_cached_attachments(storage, key)?.is_empty())
    }

    /// See [`crate::Device::may_have_restored_attachment`].
    pub(crate) fn may_have_restored_attachment(
        &mut self,
        storage: &mut dyn Storage,
        key: &AttachmentKey,
    ) -> Result<bool, StorageError> {
        let descriptor = self.load_overlaid_entry(storage, &key.create_descriptor_key())?;
        let record = self.load_overlaid_entry(storage, &key.create_record_key())?;
        let may_be_newer = record.state == CachedState::Unknown
            || record.overlay.is_replaced
            || record.state.version() > Some(descriptor.snapshot.position);
        Ok(!descriptor.is_deleted && !record.is_deleted && may_be_newer)
    }

    /// See [`crate::Device::find_pending_put`].
    pub(crate) fn find_pending_put(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<Option<WriteId>, StorageError> {
        for index in Vec::from_iter(self.outbox.keys.find_by_key(key, self.outbox.pending_indexes().start).rev()) {
            let write = self.outbox.read_record_write(storage, index, key)?;
            if write.iter().flat_map(RecordWrite::list_changes).any(|change| change.operation == Operation::Put) {
                let is_deleted = self.load_overlaid_entry(storage, key)?.is_deleted;
                return Ok((!is_deleted).then(|| self.outbox.get_write_id(index)));
            }
        }
        Ok(None)
    }

    /// Returns whether the record under `key` exists after the saved writes that the device knows of.
    pub(super) fn has_saved_value(&mut self, storage: &mut dyn Storage, key: &RecordKey) -> Result<bool, StorageError> {
        let record = self.load_overlaid_entry(storage, key)?;
        Ok(record.state.value().is_some() && !record.overlay.is_replaced)
    }

    /// Returns the versions that the app has read of the attachments of the record that `change` deletes. The deletion
    /// is listed as a conflict if it hides any other that is not the device's own.
    pub(super) fn list_seen_attachments(
        &mut self,
        storage: &mut dyn Storage,
        change: &Change,
    ) -> Result<Vec<WritePosition>, StorageError> {
        if change.operation != Operation::Delete || is_reserved_collection(&change.key.collection) {
            return Ok(Vec::new());
        }
        let keys = self.list_cached_attachments(storage, &change.key)?;
        keys.iter().map(|key| Ok(self.cache.load_entry(storage, key)?.marks.version)).collect()
    }

    /// Makes each cached descriptor of the deleted `record` missing, unless it is newer.
    fn hide_cached_attachments(&mut self, storage: &mut dyn Storage, record: &CacheEntry) -> Result<(), StorageError> {
        self.retain_deletion(storage, record)?;
        for key in self.list_cached_attachments(storage, &record.key)? {
            let missing = CacheEntry::new(key, CachedState::Missing, record.snapshot);
            self.cache.update_entry(storage, &missing.key, |descriptor| descriptor.adopt_newer_state(&missing))?;
            storage.mark_superseding_change();
        }
        Ok(())
    }

    fn list_cached_attachments(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<Vec<RecordKey>, StorageError> {
        let prefix = create_descriptor_prefix(&key.collection, &key.id);
        let selector = Selector::Prefix { collection: ATTACHMENT_COLLECTION.into(), prefix };
        self.cache.list_row_keys(storage, &PageRange::from_selector(selector))
    }
}
