//! Measures the pages of a subscription without storing them, because a page that does not fit evicts the other records
//! and stops a subscription.

use pallas_wire::index::IndexCursor;

use super::format::FORMAT;
use super::{Cache, CacheEntry, Slot};
use crate::storage::{Storage, StorageError, Table};

/// Covers the row of a subscription's progress.
const PROGRESS_BYTES: u64 = 1 << 10;

/// The pages that have been read, and not stored.
#[derive(Clone, Debug, Default)]
pub struct SizeCheck {
    pub(super) after: Option<IndexCursor>,
    byte_count: u64,
    /// The size of [`Table::Cache`] at the first page.
    evictable_bytes: Option<u64>,
}

impl Cache {
    /// Adds a page with `entries` that ends at `next`. After the last page, the subscription loads its records.
    pub fn measure_page<'a>(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        entries: impl Iterator<Item = &'a CacheEntry>,
        next: Option<IndexCursor>,
    ) -> Result<(), StorageError> {
        let SizeCheck { mut byte_count, evictable_bytes, .. } =
            self.subscriptions[&slot].size_check.clone().unwrap_or_default();
        for entry in entries {
            let cached = self.load_entry(storage, &entry.key)?;
            if cached.subscription_mask == 0 {
                let row = CacheEntry { subscription_mask: slot.mask(), marks: cached.marks, ..entry.clone() };
                byte_count += self.measure_entry(storage, &row);
            }
        }
        let evictable_bytes = evictable_bytes.map_or_else(|| self.sum_evictable_bytes(storage), Ok)?;
        let subscription = self.get_subscription_mut(slot);
        if byte_count.saturating_sub(evictable_bytes) > storage.available_bytes(Table::Subscribed) {
            subscription.record_overflow(subscription.failed_load_count + 1);
        } else {
            let evictable_bytes = Some(evictable_bytes);
            subscription.size_check = next.map(|next| SizeCheck { after: Some(next), byte_count, evictable_bytes });
        }
        Ok(())
    }

    /// Returns whether `entries` fit even if the rows that they replace free no space.
    pub fn has_space_for_page<'a>(
        &mut self,
        storage: &mut dyn Storage,
        entries: impl Iterator<Item = &'a CacheEntry>,
    ) -> Result<bool, StorageError> {
        let mut byte_count = PROGRESS_BYTES;
        for entry in entries {
            let marks = self.load_entry(storage, &entry.key)?.marks;
            byte_count +=
                self.measure_entry(storage, &CacheEntry { subscription_mask: u64::MAX, marks, ..entry.clone() });
        }
        let excess_bytes = byte_count.saturating_sub(storage.available_bytes(Table::Subscribed));
        Ok(excess_bytes == 0 || excess_bytes <= self.sum_evictable_bytes(storage)?)
    }

    fn sum_evictable_bytes(&mut self, storage: &mut dyn Storage) -> Result<u64, StorageError> {
        let mut byte_count = 0;
        self.visit_entries(storage, Table::Cache, |cache, storage, entry| {
            byte_count += cache.measure_entry(storage, &entry);
            Ok(())
        })?;
        Ok(byte_count)
    }

    fn measure_entry(&self, storage: &dyn Storage, entry: &CacheEntry) -> u64 {
        storage.measure_row(Table::Subscribed, &self.compute_row_key(&entry.key), &FORMAT.encode(entry))
    }
}
