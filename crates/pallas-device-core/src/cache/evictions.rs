//! How new the evicted entries were, so that nothing older takes their place.
//!
//! An older state could come from a delayed answer, or from a `put` that is still in the outbox.

use std::collections::{BTreeMap, VecDeque};

use pallas_codec::entry::{RecordKey, WritePosition};

use super::entry::{CacheEntry, Snapshot};
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"evictions";
const MAX_KEY_COUNT: usize = 256;

#[derive(Debug, Default)]
pub struct Evictions {
    recent: VecDeque<(RecordKey, Snapshot)>,
    /// The number of evictions at the end of `recent` that [`Self::store_needed`] has not seen.
    new_count: usize,
    /// The evicted entries that were newer than a write in the outbox.
    stored: BTreeMap<RecordKey, Snapshot>,
}

impl Evictions {
    pub(super) fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(Self { stored: load_row(storage, Table::ClientState, ROW_KEY)?.unwrap_or_default(), ..Self::default() })
    }

    pub(super) fn clear(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        *self = Self::default();
        storage.delete(Table::ClientState, ROW_KEY)
    }

    pub(super) fn record_eviction(&mut self, entry: &CacheEntry) {
        self.recent.push_back((entry.key.clone(), entry.snapshot));
        self.new_count += 1;
    }

    pub(super) fn find_snapshot(&self, key: &RecordKey) -> Option<Snapshot> {
        let recent = self.recent.iter().rev().take(MAX_KEY_COUNT).find(|(other, _)| other == key);
        recent.map(|(_, snapshot)| snapshot).or(self.stored.get(key)).copied()
    }

    /// Yields the recently evicted entries that were newer than `position`.
    pub fn list_newer(&self, position: WritePosition) -> impl Iterator<Item = &(RecordKey, Snapshot)> {
        self.recent.iter().filter(move |(_, snapshot)| snapshot.position > position)
    }

    /// Stores the evictions for which `supersedes_own_write` holds.
    pub fn store_needed(
        &mut self,
        storage: &mut dyn Storage,
        supersedes_own_write: impl Fn(&RecordKey, Snapshot) -> bool,
    ) -> Result<(), StorageError> {
        let new = self.recent.range(self.recent.len() - std::mem::take(&mut self.new_count)..);
        let needed = Vec::from_iter(new.filter(|(key, snapshot)| supersedes_own_write(key, *snapshot)).cloned());
        self.recent.drain(..self.recent.len().saturating_sub(MAX_KEY_COUNT));
        if needed.is_empty() {
            return Ok(());
        }
        self.stored.retain(|key, snapshot| supersedes_own_write(key, *snapshot));
        self.stored.extend(needed.into_iter().take(MAX_KEY_COUNT.saturating_sub(self.stored.len())));
        store_row(storage, Table::ClientState, ROW_KEY, &self.stored)
    }
}
