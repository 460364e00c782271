//! The records that a device can read offline.
//!
//! An entry is in [`Table::Subscribed`] while a subscription holds it, and otherwise in [`Table::Cache`], from which it
//! may be evicted. Row keys are salted hashes, so an encrypted store reveals no record id.

mod entry;
mod subscription;
mod subscription_set;

use std::collections::BTreeMap;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::index::{IndexCursor, IndexDefinition};
use rand::Rng;

pub(super) use self::entry::{CacheEntry, CachedState, Snapshot, split_write};
pub(super) use self::subscription::{Selector, Slot, Subscription};
use super::rows::{load_row, store_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};

const SALT_KEY: &[u8] = b"cache salt";
const ROW_KEY_BYTES: usize = 16;

/// A larger record is kept only for a subscription, because it would evict hundreds of others.
const MAX_EVICTABLE_VALUE_BYTES: usize = 1 << 20;

/// An eviction reads this many entries, and removes the older half.
const EVICTION_SAMPLE_COUNT: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Cache {
    salt: [u8; 16],
    pub subscriptions: BTreeMap<Slot, Subscription>,
}

impl Cache {
    /// `is_outbox_new` discards all entries, because they refer to outbox indexes.
    pub fn load(storage: &mut dyn Storage, is_outbox_new: bool, rng: &mut impl Rng) -> Result<Self, StorageError> {
        let salt = load_row(storage, Table::ClientState, SALT_KEY)?.filter(|_| !is_outbox_new);
        let mut cache = Self { salt: salt.unwrap_or_else(|| rng.random()), ..Self::default() };
        let has_progress = cache.load_subscriptions(storage)?;
        if salt.is_none() {
            store_row(storage, Table::ClientState, SALT_KEY, &cache.salt)?;
            cache.clear_entries(storage)?;
        } else if !has_progress {
            cache.restart_subscriptions(storage)?;
        }
        Ok(cache)
    }

    pub fn clear_entries(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        clear_table(storage, Table::Cache)?;
        self.restart_subscriptions(storage)
    }

    fn restart_subscriptions(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.subscriptions.values_mut().for_each(Subscription::reset_progress);
        clear_table(storage, Table::Subscribed)
    }

    /// Returns an entry whose state is unknown if the record is not cached.
    pub fn load_entry(&mut self, storage: &mut dyn Storage, key: &RecordKey) -> Result<CacheEntry, StorageError> {
        let row_key = self.compute_row_key(key);
        let entry = match self.load_subscribed_row(storage, &row_key)? {
            None => load_row(storage, Table::Cache, &row_key)?,
            entry => entry,
        };
        Ok(entry.unwrap_or_else(|| CacheEntry { key: key.clone(), ..CacheEntry::default() }))
    }

    /// Records the server's `state` of a record, unless the cache has a newer one. `is_read` says that the app sees it.
    pub fn store_state(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        state: CachedState,
        snapshot: Snapshot,
        is_read: bool,
    ) -> Result<(), StorageError> {
        self.update_entry(storage, key, |entry| {
            if is_read {
                entry.read_version = Some(state.version().unwrap_or_default());
            }
            if snapshot.position >= entry.snapshot.position {
                (entry.state, entry.snapshot) = (state, snapshot);
            }
        })
    }

    pub fn record_read(&mut self, storage: &mut dyn Storage, entry: &CacheEntry) -> Result<(), StorageError> {
        let read_version = Some(entry.state.version().unwrap_or_default());
        if entry.read_version == read_version {
            return Ok(());
        }
        self.update_entry(storage, &entry.key, |entry| entry.read_version = read_version)
    }

    pub fn update_entry(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        update: impl FnOnce(&mut CacheEntry),
    ) -> Result<(), StorageError> {
        let previous = self.load_entry(storage, key)?;
        let mut entry = previous.clone();
        update(&mut entry);
        let holders = self.subscriptions.iter().filter(|&(&slot, subscription)| subscription.holds_entry(slot, &entry));
        entry.subscription_mask = holders.map(|(slot, _)| slot.mask()).sum();
        if entry == previous {
            return Ok(());
        }
        if (&entry.state, entry.subscription_mask) != (&previous.state, previous.subscription_mask) {
            let changed_mask = entry.subscription_mask | previous.subscription_mask;
            let changed = self.subscriptions.iter_mut().filter(|(slot, _)| slot.is_in_mask(changed_mask));
            changed.for_each(|(_, subscription)| subscription.sorted_rows.clear());
        }
        self.store_entry(storage, entry, previous.subscription_mask)
    }

    /// Returns the rows of a complete subscription, in the order of `index` or else of their ids.
    ///
    /// They are built by a scan and kept until the subscription changes, which it does not while the device is offline.
    pub fn get_sorted_rows(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        index: Option<&IndexDefinition>,
    ) -> Result<std::sync::Arc<[IndexCursor]>, StorageError> {
        if let Some(rows) = self.subscriptions[&slot].sorted_rows.get(&index.cloned()) {
            return Ok(rows.clone());
        }
        let mut rows = Vec::new();
        self.visit_subscribed_entries(storage, slot, |_, _, entry| {
            let terms = index.zip(entry.state.value()).map(|(index, value)| index.extract_terms(value));
            let terms = terms.unwrap_or_else(|| vec![Default::default()]);
            rows.extend(terms.into_iter().map(|term| IndexCursor { term, id: entry.key.id.clone() }));
            Ok(())
        })?;
        rows.sort_unstable();
        Ok(self.get_subscription_mut(slot).sorted_rows.entry(index.cloned()).or_insert(rows.into()).clone())
    }

    pub fn get_subscription_mut(&mut self, slot: Slot) -> &mut Subscription {
        self.subscriptions.get_mut(&slot).expect("callers take `slot` from `subscriptions`")
    }

    fn visit_subscribed_entries(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        mut visit_entry: impl FnMut(&mut Self, &mut dyn Storage, CacheEntry) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        for row_key in storage.list_keys(Table::Subscribed, &[], usize::MAX)? {
            if row_key.len() == ROW_KEY_BYTES
                && let Some(entry) = self.load_subscribed_row(storage, &row_key)?
                && slot.is_in_mask(entry.subscription_mask)
            {
                visit_entry(self, storage, entry)?;
            }
        }
        Ok(())
    }

    /// A corrupt row restarts all subscriptions, because any of them would otherwise omit the record from its lists.
    fn load_subscribed_row(
        &mut self,
        storage: &mut dyn Storage,
        row_key: &[u8],
    ) -> Result<Option<CacheEntry>, StorageError> {
        if self.subscriptions.is_empty() {
            return Ok(None);
        }
        let entry = load_row(storage, Table::Subscribed, row_key)?;
        if entry.is_none() && storage.get(Table::Subscribed, row_key) != Ok(None) {
            self.restart_subscriptions(storage)?;
        }
        Ok(entry)
    }

    fn store_entry(
        &mut self,
        storage: &mut dyn Storage,
        mut entry: CacheEntry,
        previous_mask: u64,
    ) -> Result<(), StorageError> {
        let row_key = self.compute_row_key(&entry.key);
        if entry.subscription_mask != 0 && store_with_eviction(storage, Table::Subscribed, &row_key, &entry)? {
            return storage.delete(Table::Cache, &row_key);
        }
        if previous_mask != 0 {
            storage.delete(Table::Subscribed, &row_key)?;
        }
        self.abandon_subscriptions(storage, std::mem::take(&mut entry.subscription_mask))?;
        if entry.state.value().is_some_and(|value| value.len() > MAX_EVICTABLE_VALUE_BYTES) {
            (entry.state, entry.snapshot) = Default::default();
        }
        let is_useful = entry.state != CachedState::Unknown
            || entry.read_version.is_some()
            || entry.snapshot.position > WritePosition(0);
        if !(is_useful && store_with_eviction(storage, Table::Cache, &row_key, &entry)?) {
            storage.delete(Table::Cache, &row_key)?;
        }
        Ok(())
    }

    fn compute_row_key(&self, key: &RecordKey) -> [u8; ROW_KEY_BYTES] {
        let salted_key = postcard::to_stdvec(&(self.salt, key)).expect("postcard supports strings");
        *Hash::compute(&salted_key).0.first_chunk().expect("a hash is longer than a row key")
    }
}

/// Returns whether `row` fits into `table` after evicting as many entries as needed.
fn store_with_eviction(
    storage: &mut dyn Storage,
    table: Table,
    row_key: &[u8],
    row: &impl serde::Serialize,
) -> Result<bool, StorageError> {
    let mut sample_count = EVICTION_SAMPLE_COUNT;
    while !try_store_row(storage, table, row_key, row)? {
        if !evict_entries(storage, row_key, sample_count)? {
            return Ok(false);
        }
        sample_count *= 2;
    }
    Ok(true)
}

/// Approximates LRU without an index in memory: the rows after a hash are a random sample. Returns false if there is none.
fn evict_entries(storage: &mut dyn Storage, start_key: &[u8], sample_count: usize) -> Result<bool, StorageError> {
    let mut row_keys = storage.list_keys(Table::Cache, start_key, sample_count)?;
    if row_keys.len() < sample_count {
        row_keys.extend(storage.list_keys(Table::Cache, &[], sample_count - row_keys.len())?);
    }
    let mut sample = Vec::new();
    for row_key in row_keys {
        let entry = load_row::<CacheEntry>(storage, Table::Cache, &row_key)?;
        sample.push((entry.map_or(WritePosition(0), |entry| entry.snapshot.position), row_key));
    }
    sample.sort_unstable();
    sample[..sample.len().div_ceil(2)].iter().try_for_each(|(_, row_key)| storage.delete(Table::Cache, row_key))?;
    Ok(!sample.is_empty())
}

fn clear_table(storage: &mut dyn Storage, table: Table) -> Result<(), StorageError> {
    storage.list_keys(table, &[], usize::MAX)?.iter().try_for_each(|row_key| storage.delete(table, row_key))
}
