//! Moves subscribed records into and out of [packs](super::pack).
//!
//! A new or changed record gets a *loose* row of its own. Once a collection has enough of those, or packs with many
//! outdated records, they become a new pack.

use std::collections::BTreeMap;

use itertools::Itertools;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_model::record::parse_index_definition;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexDefinition;

use super::pack::{Pack, RecordSet, iter_indexes};
use super::pack_set::{PackId, PackSet};
use super::{Cache, CacheEntry, MAX_INDEX_COUNT, PageRange, Selector, Slot};
use crate::storage::{Storage, StorageError, Table};
use crate::work_budget::WorkBudget;

/// A pack ends with the record that reaches this size. Reading one record of it takes about 0.15 ms.
const PACK_BYTES: usize = 160 << 10;

/// A larger value stays in its row.
const MAX_PACKED_VALUE_BYTES: usize = 1 << 20;

/// One page reads at most this many packs.
const MAX_PACKS_PER_PAGE: usize = 400;

/// The loose rows of each collection. Some may have left [`Table::Subscribed`] since.
#[derive(Debug, Default)]
pub(super) struct LooseRows {
    by_collection: BTreeMap<String, LooseCollection>,
    /// Set from a pack that did not fit until the next loose row.
    lacks_space: bool,
}

#[derive(Debug, Default)]
struct LooseCollection {
    value_sizes: BTreeMap<String, usize>,
    byte_count: usize,
}

impl LooseRows {
    pub fn insert_entry(&mut self, entry: &CacheEntry) {
        // Every new pack reads the index definitions.
        if entry.get_value_size() <= MAX_PACKED_VALUE_BYTES && entry.key.collection != INDEX_COLLECTION {
            let rows = self.by_collection.entry(entry.key.collection.clone()).or_default();
            rows.byte_count += entry.get_value_size();
            rows.byte_count -= rows.value_sizes.insert(entry.key.id.clone(), entry.get_value_size()).unwrap_or(0);
            self.lacks_space = false;
        }
    }

    fn pop_key(&mut self, collection: &str) -> Option<RecordKey> {
        let rows = self.by_collection.get_mut(collection)?;
        let (id, value_size) = rows.value_sizes.pop_first()?;
        rows.byte_count -= value_size;
        Some(RecordKey { collection: collection.into(), id })
    }
}

/// The entries of the next pack.
struct PackContent {
    entries: Vec<CacheEntry>,
    max_count: usize,
    byte_count: usize,
}

impl PackContent {
    fn is_full(&self) -> bool {
        self.entries.len() >= self.max_count || self.byte_count >= PACK_BYTES
    }

    fn push_entry(&mut self, entry: CacheEntry) {
        self.byte_count += entry.get_value_size();
        self.entries.push(entry);
    }
}

/// A store with tiny slices, as the simulator has, also gets tiny packs.
fn get_max_record_count(storage: &dyn Storage) -> usize {
    storage.get_slice_row_count().min(RecordSet::BITS as usize)
}

impl Cache {
    /// Returns whether [`Self::continue_packing`] has work.
    pub fn is_packing_due(&self, storage: &dyn Storage) -> bool {
        self.find_due_collection(storage).is_some()
    }

    pub fn continue_packing(&mut self, storage: &mut dyn Storage, budget: &mut WorkBudget) -> Result<(), StorageError> {
        while let Some(collection) = self.find_due_collection(storage).filter(|_| !budget.is_spent()).cloned() {
            if self.index_ids(storage, budget)? {
                self.write_next_pack(storage, &collection, budget)?;
            }
        }
        Ok(())
    }

    /// Returns how many records a page may have, so that it takes a bounded time even if each is in another pack.
    pub fn get_max_page_items(&self) -> u32 {
        if self.packs.count_packs() > MAX_PACKS_PER_PAGE { MAX_PACKS_PER_PAGE as u32 } else { u32::MAX }
    }

    /// Rewrites the packs with an outdated copy of a record for which `is_erased` holds. Returns false if some of them
    /// have to wait for another transaction.
    pub fn purge_packs(
        &mut self,
        storage: &mut dyn Storage,
        is_erased: impl Fn(&RecordKey) -> bool,
    ) -> Result<bool, StorageError> {
        let has_erased_copy = |pack: &Pack| {
            iter_indexes(pack.get_all_records() & !pack.live_records).any(|index| is_erased(&pack.create_key(index)))
        };
        let ids = self.packs.iter_packs().filter(|(_, pack)| has_erased_copy(pack)).map(|(id, _)| id).collect_vec();
        let mut budget = WorkBudget::create_slice(storage);
        for (rewritten_count, id) in ids.into_iter().enumerate() {
            if budget.is_spent() {
                return Ok(false);
            }
            let entries = self.load_live_entries(storage, id, RecordSet::MAX)?;
            entries.iter().for_each(|entry| budget.record_row(entry.get_value_size()));
            if !self.rewrite_pack(storage, id, &entries)? {
                // A commit returns the space of the packs that were replaced so far.
                if rewritten_count > 0 {
                    return Ok(false);
                }
                self.abandon_pack(storage, id)?;
            }
        }
        Ok(true)
    }

    pub(super) fn load_packed_entry(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<Option<CacheEntry>, StorageError> {
        let Some((id, index)) = self.packs.find_record(key) else { return Ok(None) };
        Ok(self.load_live_entries(storage, id, 1 << index)?.pop())
    }

    /// Returns the slots of the subscriptions that hold the record under `key`. It decodes no pack.
    pub fn find_subscription_mask(&mut self, storage: &mut dyn Storage, key: &RecordKey) -> Result<u64, StorageError> {
        let mask = match self.packs.find_record(key) {
            Some((id, index)) => self.packs.get_pack(id).map(|pack| pack.find_subscription_mask(1 << index)),
            None => self.load_loose_entry(storage, &self.compute_row_key(key))?.map(|entry| entry.subscription_mask),
        };
        Ok(mask.unwrap_or(0) & self.get_active_mask())
    }

    /// Returns true only if the record under `key` is in a pack, and has complete marks without a version. It decodes no pack.
    pub fn is_packed_and_unread(&self, key: &RecordKey) -> bool {
        let is_unmarked =
            |(id, index)| self.packs.get_pack(id).is_some_and(|pack| pack.marked_records >> index & 1 == 0);
        self.packs.find_record(key).is_some_and(is_unmarked) && {
            let row_key = self.compute_row_key(key);
            !self.unstored_marks.contains_key(&row_key) && !self.lost_marks.may_contain(&row_key)
        }
    }

    pub fn find_pack_id(&self, key: &RecordKey) -> Option<impl Copy + Ord + use<>> {
        self.packs.find_record(key).map(|(id, _)| id)
    }

    /// Sorts `keys` so that the records of one pack are adjacent, and reading them decodes it once.
    pub fn sort_by_pack(&self, keys: &mut [RecordKey]) {
        keys.sort_by_cached_key(|key| self.packs.find_record(key));
    }

    /// Returns true only if the subscription in `slot` holds the record under `key`, and the first field of the index of
    /// `selector` excludes that copy. It decodes no pack. That index must be complete.
    pub fn is_excluded_by_first_field(&self, key: &RecordKey, selector: &Selector, slot: Slot) -> bool {
        let (Selector::Index { definition, matcher }, Some((id, index))) = (selector, self.packs.find_record(key))
        else {
            return false;
        };
        self.packs.get_pack(id).is_some_and(|pack| {
            pack.find_held_records(slot.mask()) >> index & 1 != 0
                && pack.iter_record_terms(definition, index).all(|term| matcher.excludes_first_field(term))
        })
    }

    /// Returns the entries of those of `records` that are live in pack `id`. A corrupt pack restarts all subscriptions.
    pub(super) fn load_live_entries(
        &mut self,
        storage: &mut dyn Storage,
        id: PackId,
        records: RecordSet,
    ) -> Result<Vec<CacheEntry>, StorageError> {
        let Some(records) = self.packs.get_pack(id).map(|pack| pack.live_records & records) else {
            return Ok(Vec::new());
        };
        match self.packs.load_entries(storage, id)? {
            Some(entries) => Ok(iter_indexes(records).map(|index| entries[index].clone()).collect()),
            None => self.restart_subscriptions(storage).map(|()| Vec::new()),
        }
    }

    /// Replaces the packed copy of `entry`, which takes less space than a loose row. Returns false if it has none, or
    /// if that does not fit either.
    pub(super) fn replace_packed_entry(
        &mut self,
        storage: &mut dyn Storage,
        entry: &CacheEntry,
    ) -> Result<bool, StorageError> {
        let Some((id, _)) = self.packs.find_record(&entry.key) else { return Ok(false) };
        let mut entries = self.load_live_entries(storage, id, RecordSet::MAX)?;
        let Some(copy) = entries.iter_mut().find(|copy| copy.key == entry.key) else { return Ok(false) };
        copy.clone_from(entry);
        self.rewrite_pack(storage, id, &entries)
    }

    /// As [`Self::clear_slot_bits`], for the packs.
    pub(super) fn clear_packed_bits(&mut self, storage: &mut dyn Storage, slot: Slot) -> Result<bool, StorageError> {
        while self.release_next_pack(storage, &mut WorkBudget::create_unlimited())? {}
        while let Some(id) = self.packs.find_pack_id(|pack| pack.find_held_records(slot.mask()) != 0) {
            let mut entries = self.load_live_entries(storage, id, RecordSet::MAX)?;
            entries.iter_mut().for_each(|entry| entry.subscription_mask &= self.get_active_mask());
            if !self.rewrite_pack(storage, id, &entries)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Makes the records of one pack evictable that no subscription holds. Returns false if no pack has any.
    pub(super) fn release_next_pack(
        &mut self,
        storage: &mut dyn Storage,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        let active_mask = self.get_active_mask();
        let find_unheld = |(id, pack): (_, &Pack)| Some((id, pack.live_records & !pack.find_held_records(active_mask)));
        let unheld = self.packs.iter_packs().filter_map(find_unheld).find(|&(_, records)| records != 0);
        let Some((id, records)) = unheld else { return Ok(false) };
        let entries = self.load_live_entries(storage, id, records)?;
        if !entries.is_empty() {
            self.packs.remove_records(storage, id, records)?;
        }
        for mut entry in entries {
            budget.record_row(entry.get_value_size());
            entry.subscription_mask = 0;
            // A record that the app has never read is worth less than those that it would evict.
            let may_evict = !entry.marks.is_empty();
            self.store_evictable_entry(storage, &self.compute_row_key(&entry.key), &mut entry, may_evict)?;
            self.row_index.iter_mut().for_each(|row_index| row_index.insert_entry(&entry));
        }
        Ok(true)
    }

    /// Deletes the packs for which `is_deleted` holds, together with the marks of their records.
    pub(super) fn delete_packs(
        &mut self,
        storage: &mut dyn Storage,
        is_deleted: impl Fn(&Pack) -> bool,
    ) -> Result<(), StorageError> {
        let (mut ids, mut marked_keys) = (Vec::new(), Vec::new());
        for (id, pack) in self.packs.iter_packs().filter(|(_, pack)| is_deleted(pack)) {
            let indexes = iter_indexes(pack.marked_records & pack.live_records);
            marked_keys.extend(indexes.map(|index| self.compute_row_key(&pack.create_key(index))));
            ids.push(id);
        }
        ids.into_iter().try_for_each(|id| self.packs.delete_pack(storage, id))?;
        self.lost_marks.insert_keys(storage, &marked_keys)
    }

    /// Gives every pack of its collection the rows of `definition`, and returns whether `budget` sufficed.
    pub(super) fn index_packs(
        &mut self,
        storage: &mut dyn Storage,
        definition: &IndexDefinition,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        while !self.packs.complete_indexes.contains(definition) {
            let lacks_index = |pack: &Pack| pack.collection == definition.collection && !pack.has_index(definition);
            let Some(id) = self.packs.find_pack_id(lacks_index) else {
                if self.packs.complete_indexes.len() == MAX_INDEX_COUNT {
                    self.packs.complete_indexes.clear();
                }
                self.packs.complete_indexes.insert(definition.clone());
                break;
            };
            if budget.is_spent() {
                return Ok(false);
            }
            match self.packs.load_entries(storage, id)?.map(<[_]>::to_vec) {
                Some(entries) => {
                    entries.iter().for_each(|entry| budget.record_row(entry.get_value_size()));
                    self.packs.add_index(storage, id, definition, &entries)?;
                }
                None => self.restart_subscriptions(storage)?,
            }
        }
        Ok(true)
    }

    /// Returns the keys of the live records in the packs of `collection` that have an entry after `position`.
    pub(super) fn list_newer_packed_keys(&self, collection: &str, position: WritePosition) -> Vec<RecordKey> {
        self.iter_packed_keys(|pack| pack.collection == collection && pack.max_position > position).collect()
    }

    pub(super) fn iter_packed_keys(&self, is_included: impl Fn(&Pack) -> bool) -> impl Iterator<Item = RecordKey> {
        let packs = self.packs.iter_packs().filter(move |(_, pack)| is_included(pack));
        packs.flat_map(|(_, pack)| iter_indexes(pack.live_records).map(|index| pack.create_key(index)))
    }

    fn find_due_collection(&self, storage: &dyn Storage) -> Option<&String> {
        if self.loose_rows.lacks_space || self.is_scanning() {
            return None;
        }
        // Half of the loose rows remain, which spares a record that changes often from being packed each time.
        let has_two_packs = |(_, rows): &(_, &LooseCollection)| {
            rows.value_sizes.len() >= 2 * get_max_record_count(storage) || rows.byte_count >= 2 * PACK_BYTES
        };
        let loose = self.loose_rows.by_collection.iter().filter(has_two_packs).map(|(collection, _)| collection);
        let sparse = self.packs.sparse_packs.iter().filter(|(_, ids)| ids.len() >= 2);
        loose.chain(sparse.map(|(collection, _)| collection)).next()
    }

    /// Fills a new pack with the records of sparse packs, and then with loose ones.
    fn write_next_pack(
        &mut self,
        storage: &mut dyn Storage,
        collection: &str,
        budget: &mut WorkBudget,
    ) -> Result<(), StorageError> {
        let definitions = self.list_definitions(storage, collection)?;
        let mut content = PackContent { entries: Vec::new(), max_count: get_max_record_count(storage), byte_count: 0 };
        for id in self.packs.sparse_packs.get(collection).cloned().unwrap_or_default() {
            if content.is_full() {
                break;
            }
            for entry in self.load_live_entries(storage, id, RecordSet::MAX)? {
                if !content.is_full() {
                    content.push_entry(entry);
                }
            }
        }
        while !content.is_full()
            && let Some(key) = self.loose_rows.pop_key(collection)
        {
            budget.record_row(0);
            let entry = self.load_loose_entry(storage, &self.compute_row_key(&key))?;
            entry.into_iter().for_each(|entry| content.push_entry(entry));
        }
        // A corrupt row has restarted the subscriptions, and deleted their records.
        if content.entries.is_empty() || self.stored_mask == 0 {
            return Ok(());
        }
        budget.record_row(content.byte_count);
        content.entries.sort_unstable_by(|left, right| left.key.id.cmp(&right.key.id));
        let (id, (pack, body)) = (self.packs.get_unused_id(), Pack::new(&content.entries, &definitions));
        if !PackSet::store_body(storage, id, &body)? || !PackSet::store_header(storage, id, &pack)? {
            let loose = content.entries.iter().filter(|entry| self.packs.find_record(&entry.key).is_none());
            loose.for_each(|entry| self.loose_rows.insert_entry(entry));
            self.loose_rows.lacks_space = true;
            return self.packs.delete_pack(storage, id);
        }
        for entry in &content.entries {
            self.packs.remove_record(storage, &entry.key)?;
            storage.delete(Table::Subscribed, &self.compute_row_key(&entry.key))?;
            self.row_index.iter_mut().for_each(|row_index| row_index.remove_entry(entry));
        }
        self.packs.insert_pack(storage, id, pack)
    }

    /// Replaces the records of pack `id` with `entries`. Returns false, and changes nothing, if they do not fit.
    fn rewrite_pack(
        &mut self,
        storage: &mut dyn Storage,
        id: PackId,
        entries: &[CacheEntry],
    ) -> Result<bool, StorageError> {
        let Some(old_pack) = self.packs.get_pack(id) else { return Ok(true) };
        let (pack, body) = Pack::new(entries, &old_pack.list_definitions());
        if !PackSet::store_body(storage, id, &body)? {
            return Ok(false);
        }
        let has_header = PackSet::store_header(storage, id, &pack)?;
        self.packs.insert_pack(storage, id, pack)?;
        if !has_header {
            self.abandon_pack(storage, id)?;
        }
        Ok(true)
    }

    /// Stops the subscriptions that hold a record of pack `id`, which deletes the pack.
    fn abandon_pack(&mut self, storage: &mut dyn Storage, id: PackId) -> Result<(), StorageError> {
        let mask = self.packs.get_pack(id).map_or(0, |pack| pack.find_subscription_mask(pack.live_records))
            & self.get_active_mask();
        let mut slots = (0..Slot::COUNT).map(Slot).filter(|slot| slot.is_in_mask(mask));
        slots.try_for_each(|slot| self.stop_subscription(storage, slot))?;
        while self.release_next_pack(storage, &mut WorkBudget::create_unlimited())? {}
        Ok(())
    }

    /// Returns the indexes of `collection` that are defined or in use.
    fn list_definitions(
        &mut self,
        storage: &mut dyn Storage,
        collection: &str,
    ) -> Result<Vec<IndexDefinition>, StorageError> {
        let selector = Selector::Prefix { collection: INDEX_COLLECTION.into(), prefix: String::new() };
        let mut defined = Vec::new();
        for key in self.list_row_keys(storage, &PageRange::from_selector(selector))? {
            let entry = self.load_stored_entry(storage, &key)?;
            defined.extend(entry.and_then(|entry| parse_index_definition(entry.state.value()?).ok()));
        }
        let is_relevant = |definition: &IndexDefinition| definition.collection == collection;
        let defined = defined.into_iter().filter(is_relevant).take(MAX_INDEX_COUNT);
        let used = self.packs.complete_indexes.iter().filter(|definition| is_relevant(definition)).cloned();
        Ok(used.chain(defined).unique().collect())
    }
}
