//! Measures a subscription that did not fit before it is loaded again, because a load evicts the other records.

use pallas_wire::index::IndexCursor;

use super::format::FORMAT;
use super::{Cache, CacheEntry, Slot};
use crate::storage::{Storage, StorageError, Table};

/// At least what a store adds to a row: its key, header, checksums and encryption.
const ROW_OVERHEAD_BYTES: u64 = 128;

/// This fraction of the space must remain free, so that the next updates fit too.
const MARGIN_DIVISOR: u64 = 16;

/// The pages that have been read, and not stored.
#[derive(Clone, Debug, Default)]
pub struct SizeCheck {
    pub(super) after: Option<IndexCursor>,
    byte_count: u64,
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
        let mut byte_count = self.subscriptions[&slot].size_check.as_ref().map_or(0, |check| check.byte_count);
        for entry in entries {
            if self.load_entry(storage, &entry.key)?.subscription_mask == 0 {
                byte_count += measure_entry(entry);
            }
        }
        let mut capacity_bytes = storage.available_bytes(Table::Subscribed);
        self.visit_entries(storage, Table::Cache, |_, _, entry| {
            capacity_bytes = capacity_bytes.saturating_add(measure_entry(&entry));
            Ok(())
        })?;
        let subscription = self.get_subscription_mut(slot);
        if byte_count > capacity_bytes - capacity_bytes / MARGIN_DIVISOR {
            subscription.record_overflow(subscription.failed_load_count + 1);
        } else {
            subscription.size_check = next.map(|next| SizeCheck { after: Some(next), byte_count });
        }
        Ok(())
    }
}

fn measure_entry(entry: &CacheEntry) -> u64 {
    FORMAT.encode(entry).len() as u64 + ROW_OVERHEAD_BYTES
}
