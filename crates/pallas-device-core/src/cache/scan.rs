//! Passes over all rows of the cache in slices. That builds the [`RowIndex`], and makes the records of ended
//! subscriptions evictable.

use itertools::Itertools;
use pallas_codec::entry::RecordKey;
use pallas_wire::collection::CHUNK_COLLECTION;

use super::format::load_entry_row;
use super::row_index::RowIndex;
use super::tables::ROW_KEY_BYTES;
use super::{Cache, CacheEntry};
use crate::storage::{Storage, StorageError, Table};
use crate::work_budget::WorkBudget;

const KEYS_PER_LISTING: usize = 64;

/// A record has the same row key in both tables, so the scan cannot miss one that moves between them.
#[derive(Debug, Default)]
pub(super) struct Scan {
    next_key: Vec<u8>,
    /// Whether the row index lacks the records from `next_key` on.
    builds_index: bool,
    /// The bits of the subscribed rows that the scan has passed, or that were stored since its start.
    pub stored_mask: u64,
}

impl Cache {
    /// Returns whether [`Self::continue_scan`] is due.
    pub fn is_scanning(&self) -> bool {
        self.scan.is_some()
    }

    /// Starts the scan anew. With `needs_index`, it builds the row index unless that exists.
    pub(super) fn start_scan(&mut self, needs_index: bool) {
        let mut builds_index = self.scan.take().is_some_and(|scan| scan.builds_index);
        if needs_index && self.row_index.is_none() {
            (self.row_index, builds_index) = (Some(RowIndex::default()), true);
        }
        self.scan = Some(Scan { builds_index, ..Scan::default() });
    }

    /// Builds the row index of the ids, and returns whether it is complete.
    pub(super) fn index_ids(
        &mut self,
        storage: &mut dyn Storage,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        let is_building = |cache: &Self| cache.scan.as_ref().is_some_and(|scan| scan.builds_index);
        if self.row_index.is_none() {
            self.start_scan(true);
        }
        if is_building(self) {
            self.continue_scan(storage, budget)?;
        }
        Ok(!is_building(self))
    }

    pub(super) fn scan_slice(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let mut budget = WorkBudget::create_slice(storage);
        self.continue_scan(storage, &mut budget)
    }

    pub fn continue_scan(&mut self, storage: &mut dyn Storage, budget: &mut WorkBudget) -> Result<(), StorageError> {
        while let Some(scan) = self.scan.as_ref().filter(|_| !budget.is_spent()) {
            let builds_index = scan.builds_index;
            let mut row_keys = storage.list_keys(Table::Subscribed, &scan.next_key, KEYS_PER_LISTING)?;
            if builds_index {
                let evictable_keys = storage.list_keys(Table::Cache, &scan.next_key, KEYS_PER_LISTING)?;
                row_keys = row_keys.into_iter().merge(evictable_keys).take(KEYS_PER_LISTING).collect();
            }
            if row_keys.is_empty() {
                self.scan_packs(storage, budget)?;
            }
            for row_key in row_keys {
                if row_key.len() == ROW_KEY_BYTES {
                    self.scan_row(storage, &row_key, builds_index, budget)?;
                }
                if let Some(scan) = &mut self.scan {
                    scan.next_key = [&row_key[..], &[0]].concat();
                }
                if budget.is_spent() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Ends the scan, unless a pack has records to release.
    fn scan_packs(&mut self, storage: &mut dyn Storage, budget: &mut WorkBudget) -> Result<(), StorageError> {
        self.scan.iter_mut().for_each(|scan| scan.builds_index = false);
        if !self.release_next_pack(storage, budget)?
            && let Some(scan) = self.scan.take()
        {
            let masks = self.packs.iter_packs().map(|(_, pack)| pack.find_subscription_mask(pack.live_records));
            self.stored_mask = masks.fold(scan.stored_mask, |union, mask| union | mask);
        }
        Ok(())
    }

    fn scan_row(
        &mut self,
        storage: &mut dyn Storage,
        row_key: &[u8],
        builds_index: bool,
        budget: &mut WorkBudget,
    ) -> Result<(), StorageError> {
        // Reading the held chunks would take most of the scan's time.
        if let Some(id) = self.held_chunks.ids.get(row_key) {
            let key = RecordKey { collection: CHUNK_COLLECTION.into(), id: id.clone() };
            self.row_index.iter_mut().filter(|_| builds_index).for_each(|row_index| row_index.insert_key(&key));
            return Ok(());
        }
        // Unlike `load_row_entry`, this keeps the bits of ended subscriptions.
        let entry = match load_entry_row(storage, Table::Subscribed, row_key)? {
            None => self.load_row_entry(storage, row_key)?,
            entry => entry,
        };
        let Some(entry) = entry else { return Ok(()) };
        budget.record_row(entry.get_value_size());
        if let Some(row_index) = self.row_index.as_mut().filter(|_| builds_index) {
            row_index.insert_entry(&entry);
        }
        if entry.subscription_mask & self.get_active_mask() != 0 {
            self.record_stored_mask(entry.subscription_mask);
            self.loose_rows.insert_entry(&entry);
        } else if entry.subscription_mask != 0 {
            self.store_entry(storage, &entry, CacheEntry { subscription_mask: 0, ..entry.clone() })?;
            budget.record_stored_row(entry.get_value_size());
        }
        Ok(())
    }

    pub(super) fn record_stored_mask(&mut self, mask: u64) {
        self.stored_mask |= mask;
        if let Some(scan) = &mut self.scan {
            scan.stored_mask |= mask;
        }
    }
}
