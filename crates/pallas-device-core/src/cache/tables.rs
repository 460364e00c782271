//! Loading, storing and evicting the rows of the cache.

use pallas_codec::entry::RecordKey;
use pallas_codec::hash::Hash;
use pallas_wire::collection::{ATTACHMENT_COLLECTION, INDEX_COLLECTION};

use super::format::{FORMAT, load_entry_row};
use super::{Cache, CacheEntry, Slot};
use crate::storage::{Storage, StorageError, Table};

pub(super) const ROW_KEY_BYTES: usize = 16;

pub(super) type RowKey = [u8; ROW_KEY_BYTES];

/// A larger record is kept only for a subscription, because it would evict hundreds of others.
const MAX_EVICTABLE_VALUE_BYTES: usize = 1 << 20;

/// Beyond this count, the marks of another record are dropped. A write to that record may then be a false `overwrote`.
const MAX_UNSTORED_MARKS: usize = 1 << 16;

/// An eviction reads this many entries, and removes the older half.
const EVICTION_SAMPLE_COUNT: usize = 16;

impl Cache {
    pub fn load_stored_entry(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<Option<CacheEntry>, StorageError> {
        match self.load_packed_entry(storage, key)? {
            None => self.load_row_entry(storage, &self.compute_row_key(key)),
            Some(entry) => Ok(Some(self.remove_obsolete_bits(entry))),
        }
    }

    pub(super) fn load_loose_entry(
        &mut self,
        storage: &mut dyn Storage,
        row_key: &[u8],
    ) -> Result<Option<CacheEntry>, StorageError> {
        self.load_table_row(storage, Table::Subscribed, row_key)
    }

    pub(super) fn load_row_entry(
        &mut self,
        storage: &mut dyn Storage,
        row_key: &[u8],
    ) -> Result<Option<CacheEntry>, StorageError> {
        match self.load_loose_entry(storage, row_key)? {
            None => self.load_table_row(storage, Table::Cache, row_key),
            entry => Ok(entry),
        }
    }

    /// Omits the entries in packs.
    pub(super) fn visit_entries(
        &mut self,
        storage: &mut dyn Storage,
        table: Table,
        mut visit_entry: impl FnMut(&mut Self, &mut dyn Storage, CacheEntry) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        for row_key in storage.list_keys(table, &[], usize::MAX)? {
            if row_key.len() == ROW_KEY_BYTES
                && let Some(entry) = self.load_table_row(storage, table, &row_key)?
            {
                visit_entry(self, storage, entry)?;
            }
        }
        Ok(())
    }

    pub(super) fn store_entry(
        &mut self,
        storage: &mut dyn Storage,
        previous: &CacheEntry,
        mut entry: CacheEntry,
    ) -> Result<(), StorageError> {
        let row_key = self.compute_row_key(&entry.key);
        let requested_mask = entry.subscription_mask;
        self.row_change_count += 1;
        let was_packed = self.packs.find_record(&entry.key).is_some();
        self.unstored_marks.remove(&row_key);
        self.record_stored_mask(requested_mask);
        loop {
            // New marks or a newer position are not worth the deletion of any record.
            if entry.has_state_of(previous) && !entry.is_empty() {
                let is_stored = match entry.subscription_mask {
                    0 => self.store_row(storage, Table::Cache, &row_key, &entry, false)?,
                    _ => self.store_subscribed_entry(storage, &row_key, &entry, false)?,
                };
                if !is_stored {
                    return self.retain_marks(storage, row_key, &entry);
                }
                self.row_index.iter_mut().filter(|_| was_packed).for_each(|row_index| row_index.insert_entry(&entry));
                return Ok(());
            }
            if entry.subscription_mask == 0 {
                if previous.subscription_mask != 0 {
                    storage.delete(Table::Subscribed, &row_key)?;
                    self.packs.remove_record(storage, &entry.key)?;
                }
                break self.store_evictable_entry(storage, &row_key, &mut entry, true)?;
            }
            if self.store_subscribed_entry(storage, &row_key, &entry, true)? {
                // The rewrite of its pack may have stopped the subscriptions, and made the entry evictable.
                if entry.subscription_mask & self.get_active_mask() != 0 {
                    storage.delete(Table::Cache, &row_key)?;
                }
                break;
            }
            entry.subscription_mask &= !self.free_space(storage, entry.subscription_mask)?;
        }
        let is_descriptor = entry.key.collection == ATTACHMENT_COLLECTION;
        self.holding_change_count += u64::from(is_descriptor || entry.subscription_mask != previous.subscription_mask);
        let is_changed = entry.state != previous.state || entry.subscription_mask != requested_mask || was_packed;
        if let Some(row_index) = self.row_index.as_mut().filter(|_| is_changed) {
            row_index.remove_entry(previous);
            row_index.insert_entry(&entry);
        }
        Ok(())
    }

    /// Removes the bit that an earlier subscription in `slot` has left in shared rows. Returns false if some of them
    /// have to wait for another transaction.
    pub(super) fn clear_slot_bits(&mut self, storage: &mut dyn Storage, slot: Slot) -> Result<bool, StorageError> {
        if !slot.is_in_mask(self.stored_mask) {
            return Ok(true);
        }
        for row_key in storage.list_keys(Table::Subscribed, &[], usize::MAX)? {
            if row_key.len() == ROW_KEY_BYTES
                && let Some(mut entry) = load_entry_row(storage, Table::Subscribed, &row_key)?
                && slot.is_in_mask(entry.subscription_mask)
            {
                entry.subscription_mask &= self.get_active_mask();
                if entry.subscription_mask == 0 {
                    self.delete_rows(storage, Table::Subscribed, [(row_key, Some(&entry))])?;
                } else if !self.store_row(storage, Table::Subscribed, &row_key, &entry, true)? {
                    return Ok(false);
                }
            }
        }
        self.clear_packed_bits(storage, slot)
    }

    /// Returns the slots of the subscriptions that hold records. Any other bit of a stored mask is obsolete.
    pub(super) fn get_active_mask(&self) -> u64 {
        let active = self.subscriptions.iter().filter(|(_, subscription)| subscription.progress.is_some());
        active.map(|(slot, _)| slot.mask()).sum()
    }

    pub(super) fn clear_table(&mut self, storage: &mut dyn Storage, table: Table) -> Result<(), StorageError> {
        storage.mark_superseding_change();
        for row_key in storage.list_keys(table, &[], usize::MAX)? {
            let entry = if row_key.len() == ROW_KEY_BYTES { load_entry_row(storage, table, &row_key)? } else { None };
            self.delete_rows(storage, table, [(row_key, entry.as_ref())])?;
        }
        Ok(())
    }

    /// Deletes `rows` together with their marks. A row without an entry is corrupt, or the progress of a subscription.
    pub(super) fn delete_rows<'a>(
        &mut self,
        storage: &mut dyn Storage,
        table: Table,
        rows: impl IntoIterator<Item = (Vec<u8>, Option<&'a CacheEntry>)>,
    ) -> Result<(), StorageError> {
        let mut marked_keys = Vec::new();
        for (row_key, entry) in rows {
            storage.delete(table, &row_key)?;
            self.row_change_count += 1;
            if entry.is_none_or(|entry| entry.marks.version.0 > 0) {
                marked_keys.extend(RowKey::try_from(row_key));
            }
        }
        self.lost_marks.insert_keys(storage, &marked_keys)
    }

    /// Keeps the marks of `entry` in memory, where a restart loses them.
    fn retain_marks(
        &mut self,
        storage: &mut dyn Storage,
        row_key: RowKey,
        entry: &CacheEntry,
    ) -> Result<(), StorageError> {
        if self.unstored_marks.len() >= MAX_UNSTORED_MARKS {
            self.unstored_marks.pop_first();
        }
        self.unstored_marks.insert(row_key, entry.marks.clone());
        self.lost_marks.insert_keys(storage, (entry.marks.version.0 > 0).then_some(row_key).as_slice())
    }

    /// Returns whether `row` fits into `table`. If `may_evict`, it evicts as many other entries as needed.
    pub(super) fn store_row(
        &mut self,
        storage: &mut dyn Storage,
        table: Table,
        row_key: &[u8],
        row: &impl serde::Serialize,
        may_evict: bool,
    ) -> Result<bool, StorageError> {
        let (encoded, mut sample_count) = (FORMAT.encode(row), EVICTION_SAMPLE_COUNT);
        loop {
            match storage.put(table, row_key, &encoded) {
                Err(StorageError::Full) if !may_evict || !storage.may_fit_after_eviction(table, row_key, &encoded) => {
                    return Ok(false);
                }
                Err(StorageError::Full) if self.evict_entries(storage, table, row_key, sample_count)? => {
                    sample_count *= 2
                }
                Err(StorageError::Full) => return Ok(false),
                result => return result.map(|()| true),
            }
        }
    }

    pub fn compute_row_key(&self, key: &RecordKey) -> RowKey {
        let salted_key = postcard::to_stdvec(&(self.salt, key)).expect("postcard supports strings");
        *Hash::compute(&salted_key).0.first_chunk().expect("a hash is longer than a row key")
    }

    /// A corrupt subscribed row restarts all subscriptions, because any of them would otherwise omit the record.
    fn load_table_row(
        &mut self,
        storage: &mut dyn Storage,
        table: Table,
        row_key: &[u8],
    ) -> Result<Option<CacheEntry>, StorageError> {
        if table == Table::Subscribed && self.stored_mask == 0 {
            return Ok(None);
        }
        let entry = load_entry_row(storage, table, row_key)?.map(|entry| self.remove_obsolete_bits(entry));
        if entry.is_none() && storage.get(table, row_key) != Ok(None) {
            self.delete_rows(storage, table, [(row_key.to_vec(), None)])?;
            if table == Table::Subscribed {
                self.restart_subscriptions(storage)?;
            }
        }
        Ok(entry)
    }

    /// An entry that only ended subscriptions have held keeps their bits, which say in which table it is.
    fn remove_obsolete_bits(&self, mut entry: CacheEntry) -> CacheEntry {
        if entry.subscription_mask & self.get_active_mask() != 0 {
            entry.subscription_mask &= self.get_active_mask();
        }
        entry
    }

    /// Returns false if `entry` does not fit.
    fn store_subscribed_entry(
        &mut self,
        storage: &mut dyn Storage,
        row_key: &RowKey,
        entry: &CacheEntry,
        may_evict: bool,
    ) -> Result<bool, StorageError> {
        if !self.store_row(storage, Table::Subscribed, row_key, entry, may_evict)? {
            return self.replace_packed_entry(storage, entry);
        }
        self.loose_rows.insert_entry(entry);
        self.packs.remove_record(storage, &entry.key).map(|()| true)
    }

    /// Makes the state of `entry` unknown if it does not fit.
    pub(super) fn store_evictable_entry(
        &mut self,
        storage: &mut dyn Storage,
        row_key: &RowKey,
        entry: &mut CacheEntry,
        may_evict: bool,
    ) -> Result<(), StorageError> {
        if entry.state.value().is_some_and(|value| value.len() > MAX_EVICTABLE_VALUE_BYTES) {
            entry.forget_state();
            self.evictions.record_eviction(entry);
        }
        if entry.is_empty() {
            return storage.delete(Table::Cache, row_key);
        }
        if !self.store_row(storage, Table::Cache, row_key, &*entry, may_evict)? {
            if !entry.marks.is_empty() {
                self.retain_marks(storage, *row_key, entry)?;
            }
            entry.forget_state();
            self.evictions.record_eviction(entry);
            storage.delete(Table::Cache, row_key)?;
            storage.mark_superseding_change();
        }
        Ok(())
    }

    /// Approximates LRU without an index in memory: the rows after a hash are a random sample. Spares `start_key`, and
    /// returns false if there is no other row. A held chunk goes last, and only for a row of [`Table::Subscribed`].
    fn evict_entries(
        &mut self,
        storage: &mut dyn Storage,
        table: Table,
        start_key: &[u8],
        sample_count: usize,
    ) -> Result<bool, StorageError> {
        let key_count = sample_count + self.held_chunks.ids.len();
        let mut row_keys = storage.list_keys(Table::Cache, start_key, key_count)?;
        if row_keys.len() < key_count {
            let first_keys = storage.list_keys(Table::Cache, &[], key_count - row_keys.len())?;
            row_keys.extend(first_keys.into_iter().filter(|row_key| &row_key[..] < start_key));
        }
        let (held_keys, mut row_keys): (Vec<_>, Vec<_>) = (row_keys.into_iter().filter(|row_key| row_key != start_key))
            .partition(|row_key| self.held_chunks.ids.contains_key(&row_key[..]));
        if row_keys.is_empty() && table == Table::Subscribed {
            (row_keys, self.holding_change_count) = (held_keys, self.holding_change_count + 1);
        }
        let mut sample = Vec::new();
        for row_key in row_keys.into_iter().take(sample_count) {
            sample.push((load_entry_row(storage, Table::Cache, &row_key)?, row_key));
        }
        // An index definition goes last, because no cached record can be found by its index without it.
        let get_priority = |entry: &CacheEntry| (entry.key.collection == INDEX_COLLECTION, entry.snapshot.position);
        sample.sort_by_key(|(entry, _)| entry.as_ref().map(get_priority));
        let eviction_count = sample.len().div_ceil(2);
        sample.truncate(eviction_count);
        self.evict_rows(storage, sample).map(|()| eviction_count > 0)
    }

    /// Each of `rows` is the entry of a row of [`Table::Cache`], unless that is corrupt, and its key.
    pub(super) fn evict_rows(
        &mut self,
        storage: &mut dyn Storage,
        rows: Vec<(Option<CacheEntry>, Vec<u8>)>,
    ) -> Result<(), StorageError> {
        self.delete_rows(storage, Table::Cache, rows.iter().map(|(entry, row_key)| (row_key.clone(), entry.as_ref())))?;
        for (entry, _) in rows {
            // No later answer is compared with this row, so it must not return.
            storage.mark_superseding_change();
            if let Some(mut entry) = entry {
                self.row_index.iter_mut().for_each(|row_index| row_index.remove_entry(&entry));
                entry.forget_state();
                self.evictions.record_eviction(&entry);
            }
        }
        Ok(())
    }
}
