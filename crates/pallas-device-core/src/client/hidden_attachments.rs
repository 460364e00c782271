//! Retains the deletion of a record while the outbox has one of its attachments, which an eviction would show again.

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::write::Change;

use super::Client;
use super::observation::parse_record_key;
use crate::cache::CacheEntry;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const KEY_PREFIX: &[u8] = b"deletion/";

impl Client {
    /// See [`crate::Device::is_record_deleted`].
    pub(crate) fn is_record_deleted(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<bool, StorageError> {
        let record = self.load_overlaid_entry(storage, key)?;
        Ok(record.is_deleted || record.state.value().is_none() && self.find_retained_deletion(storage, key)?.is_some())
    }

    pub(super) fn retain_deletion(&self, storage: &mut dyn Storage, record: &CacheEntry) -> Result<(), StorageError> {
        if self.outbox.keys.find_by_attached_record(&record.key).next().is_none() {
            return Ok(());
        }
        store_row(storage, Table::ClientState, &self.create_deletion_key(&record.key), &record.snapshot.position)
    }

    /// Forgets a retained deletion if the saved state in `record` shows that the record has returned.
    pub(super) fn remove_outdated_deletion(
        &self,
        storage: &mut dyn Storage,
        record: &CacheEntry,
    ) -> Result<(), StorageError> {
        match self.find_retained_deletion(storage, &record.key)? {
            Some(position) if record.state.value().is_some() && record.snapshot.position > position => {
                storage.delete(Table::ClientState, &self.create_deletion_key(&record.key))
            }
            _ => Ok(()),
        }
    }

    /// Keeps a descriptor in `change`, which is leaving the outbox, out of the cache if its record's deletion is retained
    /// and no saved write has created that record again.
    pub(super) fn release_hidden_attachment(
        &mut self,
        storage: &mut dyn Storage,
        change: &Change,
    ) -> Result<(), StorageError> {
        let Some(record_key) = parse_record_key(&change.key, &change.value) else { return Ok(()) };
        if self.find_retained_deletion(storage, &record_key)?.is_none() {
            return Ok(());
        }
        if self.cache.load_entry(storage, &change.key)?.state.value().is_some()
            && !self.has_saved_value(storage, &record_key)?
        {
            self.cache.update_entry(storage, &change.key, CacheEntry::forget_state)?;
        }
        if self.outbox.keys.find_by_attached_record(&record_key).nth(1).is_none() {
            storage.delete(Table::ClientState, &self.create_deletion_key(&record_key))?;
        }
        Ok(())
    }

    fn create_deletion_key(&self, key: &RecordKey) -> Vec<u8> {
        [KEY_PREFIX, &self.cache.compute_row_key(key)].concat()
    }

    fn find_retained_deletion(
        &self,
        storage: &dyn Storage,
        key: &RecordKey,
    ) -> Result<Option<WritePosition>, StorageError> {
        if self.outbox.keys.find_by_attached_record(key).next().is_none() {
            return Ok(None);
        }
        load_row(storage, Table::ClientState, &self.create_deletion_key(key))
    }
}

/// A forced recovery may have undone the deletions.
pub(super) fn clear_retained_deletions(storage: &mut dyn Storage) -> Result<(), StorageError> {
    let row_keys = storage.list_keys(Table::ClientState, KEY_PREFIX, usize::MAX)?;
    let mut row_keys = row_keys.iter().filter(|key| key.starts_with(KEY_PREFIX));
    row_keys.try_for_each(|key| storage.delete(Table::ClientState, key))
}
