//! One cached record, and the overlay of the device's own writes on it (rule W4).

use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_wire::query::Record;
use pallas_wire::record::{OperationConflict, apply_operation};
use pallas_wire::write::{Change, Receipt, Write};
use serde::{Deserialize, Serialize};

use crate::RecordView;

/// The prefix of the log from which the server computed an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub position: WritePosition,
    /// The prefix holds exactly those of this store's writes whose outbox index is below this one.
    pub outbox_end_index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum CachedState {
    #[default]
    Unknown,
    Missing,
    Present {
        value: Bytes,
        version: Option<WritePosition>,
    },
}

impl From<Option<Record>> for CachedState {
    fn from(record: Option<Record>) -> Self {
        record.map_or(Self::Missing, |record| Self::Present { value: record.value, version: Some(record.version) })
    }
}

impl CachedState {
    pub fn value(&self) -> Option<&Bytes> {
        if let Self::Present { value, .. } = self { Some(value) } else { None }
    }

    pub fn version(&self) -> Option<WritePosition> {
        if let Self::Present { version, .. } = self { *version } else { None }
    }

    /// An edit keeps the version: other devices may have written in between, and `if_version` must then fail.
    fn apply_change(self, change: &Change, position: Option<WritePosition>) -> Result<Self, OperationConflict> {
        if self == Self::Unknown && !replaces_record(change) {
            return Ok(self);
        }
        let version = position.filter(|_| replaces_record(change)).or(self.version());
        let value = apply_operation(self.value(), change.operation, &change.value)?;
        Ok(value.map_or(Self::Missing, |value| Self::Present { value, version }))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheEntry {
    pub key: RecordKey,
    pub state: CachedState,
    pub snapshot: Snapshot,
    /// The version that the app last read; 0 if it found no saved version. A subscription's update is not a read.
    pub read_version: Option<WritePosition>,
    /// One bit for the slot of each subscription that holds the record.
    pub subscription_mask: u64,
    #[serde(skip)]
    pub has_pending_writes: bool,
}

/// The part of one outbox entry that changes one record.
pub struct RecordWrite<'a> {
    outbox_index: u64,
    receipt: Option<Receipt>,
    /// Each change with its position, if the write is saved.
    changes: Vec<(&'a Change, Option<WritePosition>)>,
}

/// Splits the write at `outbox_index` by record.
pub fn split_write(
    outbox_index: u64,
    write: &Write,
    receipt: Option<Receipt>,
) -> BTreeMap<&RecordKey, RecordWrite<'_>> {
    let mut parts = BTreeMap::new();
    for (change, later_count) in write.changes.iter().zip((0..write.position_count()).rev()) {
        let position = receipt.map(|receipt| WritePosition(receipt.position.0.saturating_sub(later_count)));
        let part = parts.entry(&change.key).or_insert(RecordWrite { outbox_index, receipt, changes: Vec::new() });
        part.changes.push((change, position));
    }
    parts
}

impl CacheEntry {
    pub fn new(key: RecordKey, state: CachedState, snapshot: Snapshot) -> Self {
        Self { key, state, snapshot, ..Self::default() }
    }

    /// Applies `write` unless the entry includes it, or it conflicts or is bound to.
    pub fn overlay_write(&mut self, write: &RecordWrite<'_>) {
        if write.outbox_index < self.snapshot.outbox_end_index {
            return;
        }
        self.snapshot.outbox_end_index = write.outbox_index + 1;
        let is_effective = match write.receipt {
            Some(receipt) => receipt.outcome.is_effective(),
            None => write
                .changes
                .iter()
                .filter_map(|(change, _)| change.if_version)
                .all(|version| self.may_have_version(version)),
        };
        let apply_change = |state: CachedState, &(change, position)| state.apply_change(change, position);
        if is_effective && let Ok(state) = write.changes.iter().try_fold(self.state.clone(), apply_change) {
            self.state = state;
            self.has_pending_writes |= write.receipt.is_none();
            if let Some(receipt) =
                write.receipt.filter(|_| write.changes.iter().any(|(change, _)| replaces_record(change)))
            {
                self.snapshot.position = receipt.position;
            }
        }
    }

    /// The app may know a newer version than the cache, from a receipt or the change feed.
    fn may_have_version(&self, expected: WritePosition) -> bool {
        match self.state {
            CachedState::Unknown => true,
            CachedState::Missing if expected.0 == 0 => true,
            _ if self.has_pending_writes => false,
            _ => self.state.version() == Some(expected) || expected > self.snapshot.position,
        }
    }

    pub fn into_view(self) -> Option<RecordView> {
        let CachedState::Present { value, version } = self.state else { return None };
        Some(RecordView { id: self.key.id, value, version, has_pending_writes: self.has_pending_writes })
    }
}

fn replaces_record(change: &Change) -> bool {
    matches!(change.operation, Operation::Put | Operation::Delete)
}
