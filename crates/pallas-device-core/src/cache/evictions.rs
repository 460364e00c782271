//! How new the evicted entries were, so that nothing older takes their place.
//!
//! An older state could come from a delayed answer, or from a `put` that is still in the outbox.

use std::collections::{BTreeMap, VecDeque};

use pallas_codec::entry::{RecordKey, WritePosition};

use super::entry::{CacheEntry, Snapshot};
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"evictions";
const FLOOR_ROW_KEY: &[u8] = b"eviction floor";
const MAX_KEY_COUNT: usize = 256;

#[derive(Debug, Default)]
pub struct Evictions {
    /// The evictions that [`Self::store_needed`] has not seen.
    new: BTreeMap<RecordKey, Snapshot>,
    recent: VecDeque<(RecordKey, Snapshot)>,
    /// The highest position of an eviction that has left `recent`.
    dropped_position: WritePosition,
    /// Entries that are still cached, and that [`Self::store_needed`] has not seen.
    superseding: BTreeMap<RecordKey, Snapshot>,
    /// The entries that were newer than a write in the outbox.
    stored: BTreeMap<RecordKey, Snapshot>,
    /// An upper bound of the snapshots for which `stored` had no space.
    floor: Snapshot,
}

impl Evictions {
    pub(super) fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        Ok(Self {
            stored: load_row(storage, Table::ClientState, ROW_KEY)?.unwrap_or_default(),
            floor: load_row(storage, Table::ClientState, FLOOR_ROW_KEY)?.unwrap_or_default(),
            ..Self::default()
        })
    }

    pub(super) fn clear(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        *self = Self::default();
        [ROW_KEY, FLOOR_ROW_KEY].into_iter().try_for_each(|row_key| storage.delete(Table::ClientState, row_key))
    }

    pub(super) fn record_eviction(&mut self, entry: &CacheEntry) {
        self.new.insert(entry.key.clone(), entry.snapshot);
    }

    /// Stores how new `entry` is, so that the loss of its row does not bring back a `put` or `delete` that it supersedes.
    pub fn record_superseding_entry(&mut self, mut entry: CacheEntry) {
        entry.forget_state();
        self.superseding.insert(entry.key, entry.snapshot);
    }

    pub fn get_stored_snapshot(&self, key: &RecordKey) -> Snapshot {
        self.stored.get(key).copied().unwrap_or_default()
    }

    pub(super) fn find_snapshot(&self, key: &RecordKey) -> Option<Snapshot> {
        let find_recent = || self.recent.iter().rfind(|(other, _)| other == key).map(|(_, snapshot)| snapshot);
        self.new.get(key).or_else(find_recent).or(self.stored.get(key)).copied()
    }

    /// Returns how new a record may have been for which [`Self::find_snapshot`] has no result.
    pub(super) fn get_floor(&self) -> Snapshot {
        self.floor
    }

    /// Returns whether an entry that was newer than `position` may be missing from [`Self::list_newer`].
    pub fn has_dropped_newer(&self, position: WritePosition) -> bool {
        self.dropped_position.max(self.floor.position) > position
    }

    /// Yields the recently evicted entries that were newer than `position`.
    pub fn list_newer(&self, position: WritePosition) -> impl Iterator<Item = (&RecordKey, &Snapshot)> {
        let recent = self.recent.iter().map(|(key, snapshot)| (key, snapshot));
        recent.chain(&self.new).filter(move |(_, snapshot)| snapshot.position > position)
    }

    /// Removes the floor once the outbox, which starts at `first_index`, has no write below it.
    pub fn expire_floor(&mut self, storage: &mut dyn Storage, first_index: u64) -> Result<(), StorageError> {
        if !(1..=first_index).contains(&self.floor.outbox_end_index) {
            return Ok(());
        }
        self.floor = Snapshot::default();
        storage.delete(Table::ClientState, FLOOR_ROW_KEY)
    }

    /// Stores the evictions for which `supersedes_own_write` holds.
    pub fn store_needed(
        &mut self,
        storage: &mut dyn Storage,
        supersedes_own_write: impl Fn(&RecordKey, Snapshot) -> bool,
    ) -> Result<(), StorageError> {
        let mut needed = std::mem::take(&mut self.superseding);
        needed.extend(self.new.clone());
        needed.retain(|key, snapshot| supersedes_own_write(key, *snapshot));
        self.recent.extend(std::mem::take(&mut self.new));
        let dropped = self.recent.drain(..self.recent.len().saturating_sub(MAX_KEY_COUNT));
        self.dropped_position = dropped.map(|(_, snapshot)| snapshot.position).fold(self.dropped_position, Ord::max);
        if needed.is_empty() {
            return Ok(());
        }
        self.stored.retain(|key, snapshot| supersedes_own_write(key, *snapshot));
        self.stored.extend(needed);
        if let Some(first_excess_key) = self.stored.keys().nth(MAX_KEY_COUNT).cloned() {
            for snapshot in self.stored.split_off(&first_excess_key).into_values() {
                self.floor.position = self.floor.position.max(snapshot.position);
                self.floor.outbox_end_index = self.floor.outbox_end_index.max(snapshot.outbox_end_index);
            }
            store_row(storage, Table::ClientState, FLOOR_ROW_KEY, &self.floor)?;
        }
        store_row(storage, Table::ClientState, ROW_KEY, &self.stored)
    }
}
