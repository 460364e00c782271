//! The digests of the newest erased keys. A peer that does not know of an erasure still offers its writes to them.

use std::collections::BTreeMap;

use pallas_codec::entry::WritePosition;
use pallas_wire::erasure::hash_key;
use pallas_wire::provisional::PendingWrite;
use serde::{Deserialize, Serialize};

use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"erased keys";
/// The table is exempt from the storage cap, so the row must stay small.
const MAX_DIGEST_COUNT: usize = 1024;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct ErasedKeys {
    /// The position of the newest marker of each key.
    marker_positions: BTreeMap<u64, WritePosition>,
    /// The markers up to this position are forgotten.
    forgotten_position: WritePosition,
}

impl ErasedKeys {
    /// The cache has applied the markers up to `erased_position`.
    pub fn load(storage: &dyn Storage, erased_position: WritePosition) -> Result<Self, StorageError> {
        let row = load_row(storage, Table::ClientState, ROW_KEY)?;
        Ok(row.unwrap_or(Self { forgotten_position: erased_position, ..Self::default() }))
    }

    pub fn clear_keys(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        *self = Self::default();
        storage.delete(Table::ClientState, ROW_KEY)
    }

    pub fn insert_digests(
        &mut self,
        storage: &mut dyn Storage,
        positions: &BTreeMap<String, WritePosition>,
    ) -> Result<(), StorageError> {
        let mut has_changed = false;
        for (digest, &position) in positions.iter().filter(|(_, position)| **position > self.forgotten_position) {
            let Ok(digest) = u64::from_str_radix(digest, 16) else { continue };
            let known_position = self.marker_positions.entry(digest).or_default();
            has_changed |= position > *known_position;
            *known_position = position.max(*known_position);
        }
        if let Some(index) = self.marker_positions.len().checked_sub(MAX_DIGEST_COUNT + 1) {
            let mut positions = Vec::from_iter(self.marker_positions.values().copied());
            self.forgotten_position = *positions.select_nth_unstable(index).1;
            self.marker_positions.retain(|_, position| *position > self.forgotten_position);
        }
        if has_changed { store_row(storage, Table::ClientState, ROW_KEY, self) } else { Ok(()) }
    }

    /// Returns false only if no marker that the author of `write` did not know of names one of its records.
    pub fn may_erase(&self, write: &PendingWrite) -> bool {
        let find_marker = |key| self.marker_positions.get(&hash_key(key)).copied();
        write.known_marker < self.forgotten_position
            || (!self.marker_positions.is_empty()
                && write.changes.iter().any(|change| find_marker(&change.key) > Some(write.known_marker)))
    }
}
