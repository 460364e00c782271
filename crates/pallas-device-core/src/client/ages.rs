//! How long ago each subscription last had every saved write.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::client_message::SiteState;
use pallas_wire::time::Instant;

use super::Client;
use crate::cache::Slot;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"subscription times";

/// After a crash, an age is too high by at most this much.
const STORE_INTERVAL_MS: i64 = 60_000;

/// The monotonic clock stops while a phone sleeps and restarts with the process, and the wall clock can be set back. The
/// higher of the two ages therefore counts.
#[derive(Debug, Default)]
pub(crate) struct SubscriptionAges {
    pub now: Instant,
    /// The wall clock at `now`, in milliseconds since 1970.
    pub time_ms: i64,
    /// When each slot was last current. The monotonic time is `None` for a time from before the start.
    current_times: BTreeMap<Slot, (Option<Instant>, i64)>,
    stored_times: BTreeMap<Slot, i64>,
}

impl SubscriptionAges {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let stored_times: BTreeMap<_, _> = load_row(storage, Table::ClientState, ROW_KEY)?.unwrap_or_default();
        let current_times = stored_times.iter().map(|(&slot, &time_ms)| (slot, (None, time_ms))).collect();
        Ok(Self { current_times, stored_times, ..Self::default() })
    }

    /// Records that the subscription in `slot` has, or is about to load, all that is saved `now`.
    pub fn record_current(&mut self, now: Instant, slot: Slot) {
        self.current_times.insert(slot, (Some(now), self.time_ms));
    }

    /// Returns `None` if no time is stored, or if the wall clock is before the stored one.
    pub fn get_age(&self, slot: Slot) -> Option<Duration> {
        let &(instant, time_ms) = self.current_times.get(&slot)?;
        let wall_age = u64::try_from(self.time_ms.saturating_sub(time_ms)).ok().map(Duration::from_millis);
        wall_age.max(instant.map(|instant| self.now - instant))
    }

    /// Stores all times if that of one of `slots` differs from the stored one by over `tolerance_ms`.
    fn store_times(
        &mut self,
        storage: &mut dyn Storage,
        mut slots: impl Iterator<Item = Slot>,
        tolerance_ms: i64,
    ) -> Result<(), StorageError> {
        let is_outdated = |slot| match (self.current_times.get(&slot), self.stored_times.get(&slot)) {
            (Some(&(_, time_ms)), Some(&stored)) => !(0..=tolerance_ms).contains(&time_ms.saturating_sub(stored)),
            (current, _) => current.is_some(),
        };
        if !slots.any(is_outdated) {
            return Ok(());
        }
        self.stored_times = self.current_times.iter().map(|(&slot, &(_, time_ms))| (slot, time_ms)).collect();
        store_row(storage, Table::ClientState, ROW_KEY, &self.stored_times)
    }
}

impl Client {
    pub(super) fn update_ages(&mut self, now: Instant, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.ages.now = now;
        let is_serving = self.get_site_state() == Some(SiteState::Serving);
        for (&slot, subscription) in &self.cache.subscriptions {
            // A load is as old as its first page.
            if subscription.get_state().is_none() || (is_serving && self.awaits_notice(slot)) {
                self.ages.record_current(now, slot);
            }
        }
        let loaded = self.cache.subscriptions.iter().filter(|(_, other)| other.get_complete_state().is_some());
        self.ages.store_times(storage, loaded.map(|(&slot, _)| slot), if is_serving { STORE_INTERVAL_MS } else { 0 })
    }
}
