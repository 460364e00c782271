//! Stops a subscription whose records do not fit, and finds out when they do.
//!
//! A page that does not fit evicts the other records and stops a subscription. So the server states the size of a load
//! first. One of release 0.4 does not, and after a load that did not fit, its pages are only measured.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::index::IndexCursor;
use pallas_wire::snapshot::SizeLimits;
use pallas_wire::time::Instant;

use super::format::FORMAT;
use super::subscription_set::has_stored_all_pages;
use super::{Cache, CacheEntry, Slot, Subscription};
use crate::ClientError;
use crate::storage::{Storage, StorageError, Table};

/// Covers the row of a subscription's progress.
const PROGRESS_BYTES: u64 = 1 << 10;

/// The delay before a subscription whose records did not fit loads them again. Each failed load doubles it.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL_DOUBLINGS: u32 = 10;

/// A stated size is an estimate. Each load that has run out of space lowers the limit of the next by this factor.
const SIZE_LIMIT_FACTOR: f64 = 0.9;
const MAX_LIMIT_REDUCTIONS: u32 = 8;

#[derive(Debug, Default)]
pub struct Overflow {
    /// The number of consecutive loads that did not fit.
    failed_load_count: u32,
    /// How many of those had begun to store records.
    stopped_load_count: u32,
    reload: Reload,
    /// Set from a load that did not fit until the next one may start.
    pub size_check: Option<SizeCheck>,
}

#[derive(Clone, Copy, Debug, Default)]
enum Reload {
    #[default]
    Due,
    /// The delay starts at the next attempt.
    Delayed,
    At(Instant),
}

impl Overflow {
    /// Returns the time before which the subscription reads nothing, in any session, if that is after `now`.
    pub fn find_reload_time(&mut self, now: Instant) -> Option<Instant> {
        let time = match self.reload {
            Reload::Due => return None,
            Reload::Delayed => now + RELOAD_INTERVAL * (1 << self.failed_load_count.min(MAX_INTERVAL_DOUBLINGS)),
            Reload::At(time) => time,
        };
        self.reload = Reload::At(time);
        (now < time).then_some(time)
    }

    pub(super) fn cancel_delay(&mut self) {
        (self.reload, self.stopped_load_count) = (Reload::Due, 0);
    }

    pub fn record_success(&mut self) {
        (self.failed_load_count, self.stopped_load_count) = (0, 0);
    }
}

impl Subscription {
    /// Stops the subscription after its load number `failed_load_count` did not fit. It must hold no record.
    fn record_overflow(&mut self, failed_load_count: u32) {
        let (stopped_load_count, size_check) = (self.overflow.stopped_load_count, Some(SizeCheck::default()));
        self.reset_progress();
        self.overflow = Overflow { failed_load_count, stopped_load_count, reload: Reload::Delayed, size_check };
        self.error = Some(ClientError::StorageFull);
    }
}

/// The pages that have been read, and not stored.
#[derive(Clone, Debug, Default)]
pub struct SizeCheck {
    pub after: Option<IndexCursor>,
    byte_count: u64,
    /// The size of [`Table::Cache`] at the first page.
    evictable_bytes: Option<u64>,
    /// The result of [`Cache::find_outgrown_subscription`], once the pages have exceeded the free space.
    outgrown: Option<(Slot, u64)>,
}

impl Cache {
    /// Returns how large the first load of the subscription in `slot` may be. If `may_displace`, a larger one is still
    /// measured while it could take the space of a subscription whose updates do not fit.
    pub fn compute_size_limits(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        may_displace: bool,
    ) -> Result<SizeLimits, StorageError> {
        let Subscription { progress, overflow, .. } = &self.subscriptions[&slot];
        let factor = SIZE_LIMIT_FACTOR.powi(overflow.stopped_load_count.min(MAX_LIMIT_REDUCTIONS) as i32);
        let overlapping = self.subscriptions.iter().filter(|(_, other)| {
            let selectors = progress.as_ref().map(|progress| &progress.selector).zip(other.get_state());
            selectors.is_some_and(|(selector, (other, _))| selector.may_overlap(other))
        });
        // The records that another subscription holds need no further space.
        let shared_bytes: u64 =
            self.sum_value_bytes(storage, overlapping.map(|(slot, _)| slot.mask()).sum())?.into_values().sum();
        let free_bytes = storage.available_bytes(Table::Subscribed).saturating_add(storage.measure_table(Table::Cache));
        let outgrown = if may_displace { self.find_outgrown_subscription(storage, slot)? } else { None };
        Ok(SizeLimits {
            max_bytes: (free_bytes.saturating_add(shared_bytes) as f64 * factor) as u64,
            max_measured_bytes: outgrown.map_or(0, |(_, size)| size),
        })
    }

    /// Stops the subscription in `slot`, which holds no record, because its load does not fit. With the `size` of that
    /// load, it can take the space of a larger subscription whose updates do not fit.
    pub fn refuse_load(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        size: Option<u64>,
    ) -> Result<(), StorageError> {
        let outgrown = self.find_outgrown_subscription(storage, slot)?;
        let larger = outgrown.filter(|&(_, larger_size)| size.is_some_and(|size| size < larger_size));
        self.fail_load(storage, slot, larger.map(|(slot, _)| slot))
    }

    /// Has the subscription in `slot` try again later, and soon if it takes the space of that in `larger_slot`.
    fn fail_load(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        larger_slot: Option<Slot>,
    ) -> Result<(), StorageError> {
        // The store needs some time to return the space to the disk.
        larger_slot.map_or(Ok(()), |larger_slot| self.stop_subscription(storage, larger_slot))?;
        let subscription = self.get_subscription_mut(slot);
        subscription.record_overflow(if larger_slot.is_some() {
            0
        } else {
            subscription.overflow.failed_load_count + 1
        });
        Ok(())
    }

    /// Adds a page with `entries` that ends at `next`. After the last page, the subscription loads its records.
    /// If `may_displace`, it can first take the space of a larger one whose updates do not fit.
    pub fn measure_page<'a>(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
        entries: impl Iterator<Item = &'a CacheEntry>,
        next: Option<IndexCursor>,
        may_displace: bool,
    ) -> Result<(), StorageError> {
        let SizeCheck { mut byte_count, evictable_bytes, mut outgrown, .. } =
            self.subscriptions[&slot].overflow.size_check.clone().unwrap_or_default();
        for entry in entries {
            let cached = self.load_entry(storage, &entry.key)?;
            if cached.subscription_mask == 0 {
                let row = CacheEntry { subscription_mask: slot.mask(), marks: cached.marks, ..entry.clone() };
                byte_count += self.measure_entry(storage, &row);
            }
        }
        let evictable_bytes = evictable_bytes.unwrap_or_else(|| storage.measure_table(Table::Cache));
        let fits = byte_count.saturating_sub(evictable_bytes) <= storage.available_bytes(Table::Subscribed);
        if !fits && outgrown.is_none() && may_displace {
            outgrown = self.find_outgrown_subscription(storage, slot)?;
        }
        let larger_slot = outgrown
            .filter(|&(larger_slot, size)| {
                !fits && byte_count < size && larger_slot.is_in_mask(self.get_stalled_mask())
            })
            .map(|(slot, _)| slot);
        let size_check = match (next, larger_slot) {
            (_, None) if !fits => return self.fail_load(storage, slot, None),
            (Some(next), _) => {
                Some(SizeCheck { after: Some(next), byte_count, evictable_bytes: Some(evictable_bytes), outgrown })
            }
            (None, None) => None,
            (None, Some(_)) => return self.fail_load(storage, slot, larger_slot),
        };
        self.get_subscription_mut(slot).overflow.size_check = size_check;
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
        Ok(excess_bytes <= storage.measure_table(Table::Cache))
    }

    /// Makes space for the subscription in `slot` by stopping a larger one that lacks space too, if there is one.
    pub fn abandon_larger_subscription(&mut self, storage: &mut dyn Storage, slot: Slot) -> Result<(), StorageError> {
        let mask = self.get_stalled_mask() & !slot.mask();
        if mask != 0 && self.select_abandoned_slot(storage, mask | slot.mask())? != slot {
            self.abandon_subscription(storage, mask)?;
        }
        Ok(())
    }

    /// Frees space because a row of the subscriptions in `mask` does not fit: that of an ended subscription, or else that of
    /// one which it stops. Returns the mask of the latter.
    pub(super) fn free_space(&mut self, storage: &mut dyn Storage, mask: u64) -> Result<u64, StorageError> {
        if self.is_scanning() {
            return self.scan_slice(storage).map(|()| 0);
        }
        self.abandon_subscription(storage, mask).map(Slot::mask)
    }

    /// Stops one subscription because a row of those in `mask` does not fit, and returns its slot.
    fn abandon_subscription(&mut self, storage: &mut dyn Storage, mask: u64) -> Result<Slot, StorageError> {
        let slot = self.select_abandoned_slot(storage, mask)?;
        self.stop_subscription(storage, slot).map(|()| slot)
    }

    pub(super) fn stop_subscription(&mut self, storage: &mut dyn Storage, slot: Slot) -> Result<(), StorageError> {
        let Overflow { failed_load_count, stopped_load_count, .. } = self.subscriptions[&slot].overflow;
        self.release_entries(storage, slot)?;
        let subscription = self.get_subscription_mut(slot);
        subscription.overflow.stopped_load_count = stopped_load_count + 1;
        subscription.record_overflow(failed_load_count + 1);
        Ok(())
    }

    /// Returns the slots of the subscriptions that keep their records although their updates do not fit.
    fn get_stalled_mask(&self) -> u64 {
        let stalled = self.subscriptions.iter().filter(|(_, subscription)| {
            subscription.get_state().is_some() && subscription.error == Some(ClientError::StorageFull)
        });
        stalled.map(|(slot, _)| slot.mask()).sum()
    }

    /// Returns the slot and the size of the largest stalled subscription besides that in `slot`.
    fn find_outgrown_subscription(
        &mut self,
        storage: &mut dyn Storage,
        slot: Slot,
    ) -> Result<Option<(Slot, u64)>, StorageError> {
        let sizes = self.sum_value_bytes(storage, self.get_stalled_mask() & !slot.mask())?;
        Ok(sizes.into_iter().max_by_key(|&(_, size)| size))
    }

    /// Selects a subscription that is still loading before one in `mask`, and a larger one before a smaller one.
    fn select_abandoned_slot(&mut self, storage: &mut dyn Storage, mask: u64) -> Result<Slot, StorageError> {
        let mut loading_mask = 0;
        for (&slot, subscription) in &self.subscriptions {
            if subscription.get_state().is_some() && !has_stored_all_pages(storage, slot)? {
                loading_mask |= slot.mask();
            }
        }
        let sizes = self.sum_value_bytes(storage, if loading_mask == 0 { mask } else { loading_mask })?;
        Ok(sizes.into_iter().max_by_key(|&(_, size)| size).expect("`mask` names a subscription").0)
    }

    /// Returns the size of the records of each subscription in `mask`.
    fn sum_value_bytes(&mut self, storage: &mut dyn Storage, mask: u64) -> Result<BTreeMap<Slot, u64>, StorageError> {
        let slots = self.subscriptions.keys().filter(|slot| slot.is_in_mask(mask));
        let mut sizes = BTreeMap::from_iter(slots.map(|&slot| (slot, 0)));
        if sizes.is_empty() {
            return Ok(sizes);
        }
        self.visit_entries(storage, Table::Subscribed, |_, _, entry| {
            for (_, size) in sizes.iter_mut().filter(|(slot, _)| slot.is_in_mask(entry.subscription_mask)) {
                *size += entry.get_value_size() as u64;
            }
            Ok(())
        })?;
        for (slot, size) in &mut sizes {
            let packs = self.packs.iter_packs().map(|(_, pack)| pack);
            *size += packs.map(|pack| pack.measure_records(pack.find_held_records(slot.mask()))).sum::<u64>();
        }
        Ok(sizes)
    }

    fn measure_entry(&self, storage: &dyn Storage, entry: &CacheEntry) -> u64 {
        storage.measure_row(Table::Subscribed, &self.compute_row_key(&entry.key), &FORMAT.encode(entry))
    }
}
