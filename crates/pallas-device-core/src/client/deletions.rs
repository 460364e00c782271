//! What the device knows of deleted records, whose attachments count as deleted too.

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WriteId};
use pallas_wire::attachment::{AttachmentKey, create_descriptor_prefix};
use pallas_wire::collection::{ATTACHMENT_COLLECTION, is_reserved_collection};

use super::Client;
use super::overlay::read_record_writes;
use crate::cache::{CacheEntry, CachedState, PageRange, Selector};
use crate::storage::{Storage, StorageError};

/// Returns whether `entry` deletes a record that can have attachments.
pub(super) fn is_record_deletion(entry: &LogEntry) -> bool {
    entry.operation == Operation::Delete
        && entry.outcome.is_effective()
        && !is_reserved_collection(&entry.key.collection)
}

impl Client {
    /// Stores that the missing record of `entry` has existed. Its cached attachments go too, because either row may be
    /// evicted first.
    pub(super) fn record_deletion(
        &mut self,
        storage: &mut dyn Storage,
        entry: &CacheEntry,
    ) -> Result<(), StorageError> {
        if is_reserved_collection(&entry.key.collection) {
            return Ok(());
        }
        self.cache.update_entry(storage, &entry.key, |entry| entry.is_deleted = entry.state == CachedState::Missing)?;
        for key in self.list_cached_attachments(storage, &entry.key)? {
            let missing = CacheEntry::new(key, CachedState::Missing, entry.snapshot);
            self.cache.update_entry(storage, &missing.key, |descriptor| descriptor.adopt_newer_state(&missing))?;
        }
        storage.mark_superseding_change();
        Ok(())
    }

    /// Calls [`Self::record_deletion`] for each missing record that one of `log_entries` has deleted.
    pub(super) fn record_logged_deletions<'a>(
        &mut self,
        storage: &mut dyn Storage,
        log_entries: impl Iterator<Item = &'a LogEntry>,
    ) -> Result<(), StorageError> {
        for deletion in log_entries.filter(|entry| is_record_deletion(entry)) {
            let entry = self.cache.load_entry(storage, &deletion.key)?;
            if entry.state == CachedState::Missing && !entry.is_deleted && entry.snapshot.position >= deletion.position
            {
                self.record_deletion(storage, &entry)?;
            }
        }
        Ok(())
    }

    /// Returns whether a local answer may have an attachment of the record under `key`.
    pub(super) fn may_have_attachments(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<bool, StorageError> {
        Ok(self.outbox.keys.has_collection(ATTACHMENT_COLLECTION)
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

    /// Returns the pending write that creates the deleted record under `key` again.
    pub(crate) fn find_pending_recreation(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<Option<WriteId>, StorageError> {
        let Some(last_index) = self.outbox.keys.find_by_key(key, self.outbox.pending_indexes().start).next_back()
        else {
            return Ok(None);
        };
        let mut entry = self.cache.load_entry(storage, key)?;
        let indexes = self.outbox.keys.find_by_key(key, entry.get_first_needed_index());
        let mut was_deleted = false;
        for write in read_record_writes(storage, &self.outbox, indexes, |other| other == key)?.into_values().flatten() {
            was_deleted |= entry.is_deleted && write.receipt.is_none();
            entry.overlay_writes(&[write]);
        }
        Ok((was_deleted && entry.state.value().is_some()).then(|| self.outbox.get_write_id(last_index)))
    }

    fn list_cached_attachments(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<Vec<RecordKey>, StorageError> {
        let prefix = create_descriptor_prefix(&key.collection, &key.id);
        let selector = Selector::Prefix { collection: ATTACHMENT_COLLECTION.into(), prefix };
        self.cache.list_row_keys(storage, &PageRange { selector, order: Default::default(), after: None, last: None })
    }
}
