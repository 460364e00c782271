//! The newest saved state that a device knows of each record.
//!
//! An entry is in [`Table::Subscribed`] while a subscription holds it, and otherwise in [`Table::Cache`], from which it
//! may be evicted. Most subscribed entries are compressed in [packs](pack). Row keys are salted hashes or numbers, so an
//! encrypted store reveals no record id.

mod entry;
mod evictions;
mod first_reads;
mod format;
mod held_chunks;
mod lost_marks;
mod overflow;
mod pack;
mod pack_set;
mod pack_totals;
mod packing;
mod row_index;
mod scan;
mod selector;
mod subscription;
mod subscription_set;
mod tables;

use std::collections::BTreeMap;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::identity::Access;
use rand::Rng;

pub(super) use self::entry::{
    CacheEntry, CachedState, LOWEST_VERSION, RecordWrite, ShownVersion, Snapshot, split_write,
};
use self::evictions::Evictions;
pub(super) use self::first_reads::FirstReads;
use self::held_chunks::HeldChunks;
use self::lost_marks::LostMarks;
use self::pack_set::PackSet;
pub(super) use self::pack_totals::TotalsScan;
use self::packing::LooseRows;
pub(super) use self::row_index::MAX_INDEX_COUNT;
use self::row_index::RowIndex;
use self::scan::Scan;
pub(super) use self::selector::{PageRange, Selector, create_id_row};
pub(super) use self::subscription::{Phase, Slot, Subscription, UpdateBase};
use super::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ERASED_POSITION_KEY: &[u8] = b"purged position";
/// Releases before 0.4 have kept some erased records of index subscriptions, so their position counts only until
/// [`Cache::start_purge`].
const LEGACY_ERASED_POSITION_KEY: &[u8] = b"erased position";
const SALT_KEY: &[u8] = b"cache salt";

#[derive(Debug, Default)]
pub(super) struct Cache {
    salt: [u8; 16],
    /// No entry holds a value that a marker up to this position erases (rule E5).
    pub erased_position: WritePosition,
    /// Whether an earlier release has applied some of those markers.
    pub needs_purge: bool,
    pub subscriptions: BTreeMap<Slot, Subscription>,
    /// The number of subscriptions that this opening has loaded or created.
    created_count: u64,
    pub evictions: Evictions,
    packs: PackSet,
    loose_rows: LooseRows,
    /// Counts the entries that were stored or deleted.
    row_change_count: u64,
    held_chunks: HeldChunks,
    /// Counts the changes that can alter which attachments the subscriptions should hold.
    pub holding_change_count: u64,
    /// `None` until it is needed.
    row_index: Option<RowIndex>,
    scan: Option<Scan>,
    /// Has every bit that a row of [`Table::Subscribed`] has, also those of ended subscriptions.
    stored_mask: u64,
    lost_marks: LostMarks,
    /// The marks for which the store had no space. They replace those of the stored rows.
    unstored_marks: BTreeMap<tables::RowKey, entry::ReadMarks>,
}

impl Cache {
    /// `is_outbox_new` discards all entries, because they refer to outbox indexes.
    pub fn load(storage: &mut dyn Storage, is_outbox_new: bool, rng: &mut impl Rng) -> Result<Self, StorageError> {
        let salt = load_row(storage, Table::ClientState, SALT_KEY)?.filter(|_| !is_outbox_new);
        let mut cache = Self {
            salt: salt.unwrap_or_else(|| rng.random()),
            evictions: Evictions::load(storage)?,
            lost_marks: LostMarks::load(storage)?,
            ..Self::default()
        };
        let legacy_position = load_row(storage, Table::ClientState, LEGACY_ERASED_POSITION_KEY)?;
        cache.needs_purge = legacy_position.is_some();
        cache.erased_position =
            legacy_position.or(load_row(storage, Table::ClientState, ERASED_POSITION_KEY)?).unwrap_or_default();
        let packs = PackSet::load(storage)?;
        let has_corrupt_pack = packs.is_none();
        cache.packs = packs.unwrap_or_default();
        let has_progress = cache.load_subscriptions(storage)? && !has_corrupt_pack;
        // Under another salt, the keys of the lost marks are unknown.
        let has_other_salt = salt.is_none() && storage.get(Table::ClientState, SALT_KEY) != Ok(None);
        if storage.has_lost_rows() || has_corrupt_pack || has_other_salt {
            cache.lost_marks.insert_all_keys(storage)?;
        }
        if salt.is_none() {
            store_row(storage, Table::ClientState, SALT_KEY, &cache.salt)?;
            cache.clear_entries(storage)?;
        } else if !has_progress {
            cache.restart_subscriptions(storage)?;
        } else {
            // The first page or update would otherwise wait for this.
            cache.stored_mask = u64::MAX;
            cache.load_held_chunks(storage)?;
            cache.start_scan(true);
        }
        Ok(cache)
    }

    pub fn clear_entries(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        (self.row_index, self.scan) = (None, None);
        self.unstored_marks.clear();
        self.evictions.clear(storage)?;
        self.set_erased_position(storage, WritePosition::default())?;
        self.clear_table(storage, Table::Cache)?;
        self.restart_subscriptions(storage)
    }

    /// Deletes the entries that `access` may not read, and resets the subscriptions to them.
    pub fn remove_unreadable_entries(
        &mut self,
        storage: &mut dyn Storage,
        access: &Access,
    ) -> Result<(), StorageError> {
        for (slot, subscription) in &mut self.subscriptions {
            // A pack of descriptors can have those of several collections.
            let loses_records = |selector: &Selector| {
                !selector.is_readable(access)
                    || subscription.has_descriptors() && !access.can_read(selector.collection())
            };
            if subscription.progress.as_ref().is_some_and(|progress| loses_records(&progress.selector)) {
                subscription.reset_progress();
                storage.delete(Table::Subscribed, &[slot.0])?;
            }
        }
        self.delete_packs(storage, |pack| !access.can_read(&pack.collection))?;
        for table in [Table::Subscribed, Table::Cache] {
            self.visit_entries(storage, table, |cache, storage, entry| {
                if access.can_read_key(&entry.key) {
                    return Ok(());
                }
                cache.delete_rows(storage, table, [(cache.compute_row_key(&entry.key).to_vec(), Some(&entry))])
            })?;
        }
        Ok(())
    }

    /// Returns what the stored entry and the subscriptions together say about `key`. Its state may be unknown.
    pub fn load_entry(&mut self, storage: &mut dyn Storage, key: &RecordKey) -> Result<CacheEntry, StorageError> {
        self.load_own_entry(storage, key).map(|entry| self.infer_state(entry))
    }

    /// Applies `update` to the entry of `key`, and returns the result even if it does not fit.
    pub fn update_entry(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        update: impl FnOnce(&mut CacheEntry),
    ) -> Result<CacheEntry, StorageError> {
        let previous = self.load_own_entry(storage, key)?;
        self.update_loaded_entry(storage, &previous, update)
    }

    /// As [`Self::update_entry`], where `previous` is the result of [`Self::load_own_entry`].
    pub fn update_loaded_entry(
        &mut self,
        storage: &mut dyn Storage,
        previous: &CacheEntry,
        update: impl FnOnce(&mut CacheEntry),
    ) -> Result<CacheEntry, StorageError> {
        let mut entry = self.infer_state(previous.clone());
        update(&mut entry);
        let holders = self.subscriptions.iter().filter(|&(&slot, subscription)| subscription.holds_entry(slot, &entry));
        entry.subscription_mask = holders.map(|(slot, _)| slot.mask()).sum();
        if entry != *previous {
            self.store_entry(storage, previous, entry.clone())?;
        }
        Ok(entry)
    }

    pub fn record_read(&mut self, storage: &mut dyn Storage, shown: &ShownVersion) -> Result<(), StorageError> {
        let previous = self.load_own_entry(storage, &shown.key)?;
        let mut entry = previous.clone();
        entry.marks.record_read(shown);
        if shown.omits_version {
            self.lost_marks.insert_keys(storage, &[self.compute_row_key(&shown.key)])?;
        }
        self.store_entry(storage, &previous, entry)
    }

    /// Returns what remains known of `key` without any subscription.
    pub fn load_own_entry(&mut self, storage: &mut dyn Storage, key: &RecordKey) -> Result<CacheEntry, StorageError> {
        let mut entry = self.load_stored_entry(storage, key)?.unwrap_or_else(|| {
            CacheEntry::new(key.clone(), CachedState::Unknown, self.evictions.find_snapshot(key).unwrap_or_default())
        });
        if !self.unstored_marks.is_empty() || !self.lost_marks.is_empty() {
            let row_key = self.compute_row_key(key);
            if let Some(marks) = self.unstored_marks.get(&row_key) {
                entry.marks = marks.clone();
            }
            entry.marks.may_be_incomplete = self.lost_marks.may_contain(&row_key);
        }
        Ok(entry)
    }

    fn infer_state(&self, mut entry: CacheEntry) -> CacheEntry {
        self.subscriptions.iter().for_each(|(&slot, subscription)| subscription.infer_state(slot, &mut entry));
        if (&entry.state, entry.snapshot) == (&CachedState::Unknown, Snapshot::default()) {
            entry.snapshot = self.evictions.get_floor();
        }
        entry
    }

    /// Has all markers applied again.
    pub fn start_purge(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.needs_purge = false;
        storage.delete(Table::ClientState, LEGACY_ERASED_POSITION_KEY)?;
        self.set_erased_position(storage, WritePosition::default())
    }

    pub fn set_erased_position(
        &mut self,
        storage: &mut dyn Storage,
        position: WritePosition,
    ) -> Result<(), StorageError> {
        self.erased_position = position;
        let key = if self.needs_purge { LEGACY_ERASED_POSITION_KEY } else { ERASED_POSITION_KEY };
        store_row(storage, Table::ClientState, key, &position)
    }

    /// Reads every entry, and returns the keys of those that `is_included` accepts.
    pub fn find_keys(
        &mut self,
        storage: &mut dyn Storage,
        is_included: impl Fn(&CacheEntry) -> bool,
    ) -> Result<Vec<RecordKey>, StorageError> {
        let mut keys = Vec::new();
        for table in [Table::Cache, Table::Subscribed] {
            self.visit_entries(storage, table, |_, _, entry| {
                keys.extend(is_included(&entry).then_some(entry.key));
                Ok(())
            })?;
        }
        for id in Vec::from_iter(self.packs.iter_packs().map(|(id, _)| id)) {
            let entries = self.load_live_entries(storage, id, pack::RecordSet::MAX)?;
            keys.extend(entries.into_iter().filter(&is_included).map(|entry| entry.key));
        }
        Ok(keys)
    }

    fn restart_subscriptions(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.subscriptions.values_mut().for_each(Subscription::reset_progress);
        (self.stored_mask, self.loose_rows) = Default::default();
        self.hold_chunks(storage, Vec::new(), 0)?;
        self.delete_packs(storage, |_| true)?;
        self.clear_table(storage, Table::LiveRecords)?;
        self.clear_table(storage, Table::Subscribed)
    }
}
