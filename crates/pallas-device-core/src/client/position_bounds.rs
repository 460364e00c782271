//! Upper bounds on the positions that the device has shown. A forced recovery gives them to other writes.

use std::collections::BTreeSet;

use pallas_codec::entry::WritePosition;
use serde::{Deserialize, Serialize};

use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"position bounds";

/// Raising the bound takes an fsync, so it runs ahead by this many positions, or by this fraction if that is more.
const MIN_LEAD: u64 = 1024;
const LEAD_DIVISOR: u64 = 64;

/// An `if_version` from a change that has left [`ShownChanges`] is a conflict until the app reads the record.
const MAX_SHOWN_CHANGE_COUNT: usize = 65_536;

/// The highest reused positions whose changes the app has received in this generation, since the device's start.
#[derive(Debug, Default)]
pub(super) struct ShownChanges(BTreeSet<WritePosition>);

impl ShownChanges {
    pub fn insert_positions(&mut self, positions: &[WritePosition]) {
        self.0.extend(positions);
        while self.0.len() > MAX_SHOWN_CHANGE_COUNT {
            self.0.pop_first();
        }
    }

    pub fn contains(&self, position: WritePosition) -> bool {
        self.0.contains(&position)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct PositionBounds {
    /// That of the current generation. `None` for a store of an earlier release, until it has had a server.
    current: Option<WritePosition>,
    /// That of all earlier generations.
    pub earlier: WritePosition,
}

impl PositionBounds {
    pub fn load(storage: &mut dyn Storage, is_new_store: bool) -> Result<Self, StorageError> {
        if let Some(bounds) = load_row(storage, Table::ClientState, ROW_KEY)? {
            return Ok(bounds);
        }
        let bounds = Self { current: is_new_store.then_some(WritePosition(0)), earlier: WritePosition(0) };
        store_row(storage, Table::ClientState, ROW_KEY, &bounds).map(|()| bounds)
    }

    /// Returns whether the device may have shown `position` in an earlier generation.
    pub fn may_be_reused(&self, position: WritePosition) -> bool {
        (1..=self.earlier.0).contains(&position.0)
    }

    /// Must precede the commit of any answer that has a position up to `saved_position`.
    pub fn raise_bound(
        &mut self,
        storage: &mut dyn Storage,
        saved_position: WritePosition,
    ) -> Result<(), StorageError> {
        if self.current > Some(saved_position) {
            return Ok(());
        }
        let lead = MIN_LEAD.max(saved_position.0 / LEAD_DIVISOR);
        self.current = Some(WritePosition(saved_position.0.saturating_add(lead)));
        store_row(storage, Table::ClientState, ROW_KEY, self)
    }

    pub fn start_generation(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let previous = self.current.replace(WritePosition(0));
        self.earlier = self.earlier.max(previous.unwrap_or(WritePosition(u64::MAX)));
        store_row(storage, Table::ClientState, ROW_KEY, self)
    }
}
