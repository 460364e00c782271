//! Applies the pending writes of all devices to one saved state.
//!
//! A carrier may have delivered a peer's write, so the saved state may include it. It is applied only if the state
//! certainly does not, because an increment would otherwise count twice.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_codec::signing::PublicKey;
use pallas_model::record::{apply_operations, are_records_equal};
use pallas_wire::write::Change;

use crate::cache::{CacheEntry, CachedState, PageRange, RecordWrite, Selector};
use crate::client::Client;
use crate::storage::{Storage, StorageError};

/// The changes of one pending write to one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Edit {
    pub time_ms: i64,
    pub changes: Vec<Change>,
}

impl Edit {
    fn new(key: &RecordKey, time_ms: i64, changes: &[Change]) -> Self {
        Self { time_ms, changes: changes.iter().filter(|change| change.key == *key).cloned().collect() }
    }

    pub fn starts_with_put(&self) -> bool {
        self.changes.first().is_some_and(|change| change.operation == Operation::Put)
    }

    /// Returns the record after the changes that `is_included` accepts, or `None` if they conflict with `value`.
    pub fn apply_changes(&self, value: Option<&Bytes>, is_included: fn(&Change) -> bool) -> Option<Option<Bytes>> {
        let changes = self.changes.iter().filter(|change| is_included(change));
        apply_operations(value, changes.map(|change| (change.operation, &change.value))).ok()
    }

    /// Returns whether the edit would leave `value` as it is, also if repeated.
    fn is_reflected_in(&self, value: Option<&Bytes>) -> bool {
        self.changes.iter().all(|change| change.operation != Operation::Increment)
            && match (self.apply_changes(value, |_| true), value) {
                (Some(Some(result)), Some(value)) => are_records_equal(&result, value),
                (result, value) => result.flatten().is_none() && value.is_none(),
            }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct DeviceEdits {
    pub name: Arc<str>,
    pub is_own: bool,
    /// In the device's order.
    pub edits: Vec<Edit>,
    /// The times of the further writes that the saved state may include.
    pub uncertain_times_ms: Vec<i64>,
}

/// All that a provisional value is computed from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingEdits {
    pub(super) saved_value: Option<Bytes>,
    pub(super) devices: Vec<DeviceEdits>,
}

impl PendingEdits {
    /// Returns each edit with the index of its device, by time as far as each device's order allows. Clocks differ, so
    /// the creation of a missing record goes first.
    pub(super) fn list_in_order(&self) -> Vec<(usize, &Edit)> {
        let mut timed_edits = Vec::new();
        for (device_index, device) in self.devices.iter().enumerate() {
            let mut time_ms = i64::MIN;
            for edit in &device.edits {
                time_ms = time_ms.max(edit.time_ms);
                timed_edits.push((time_ms, device_index, edit));
            }
        }
        timed_edits.sort_by_key(|&(time_ms, ..)| time_ms);
        if self.saved_value.is_none()
            && let Some(index) = timed_edits.iter().position(|(.., edit)| edit.starts_with_put())
        {
            let creator_index = timed_edits[index].1;
            timed_edits[..=index].sort_by_key(|&(_, device_index, _)| device_index != creator_index);
        }
        timed_edits.into_iter().map(|(_, device_index, edit)| (device_index, edit)).collect()
    }

    /// Returns the record after all edits that are not bound to conflict, or `None` if there is no such edit.
    fn merge_edits(&self, saved_version: Option<WritePosition>) -> Option<Option<Bytes>> {
        let (mut value, mut writer_indexes) = (self.saved_value.clone(), Vec::new());
        for (device_index, edit) in self.list_in_order() {
            let may_meet_precondition = |change: &Change| match change.if_version {
                Some(_) if change.follows_own_writes() && writer_indexes == [device_index] => true,
                Some(WritePosition(0)) => value.is_none(),
                Some(expected) => writer_indexes.is_empty() && Some(expected) >= saved_version,
                None => true,
            };
            if edit.changes.iter().all(may_meet_precondition)
                && let Some(result) = edit.apply_changes(value.as_ref(), |_| true)
            {
                value = result;
                writer_indexes.extend((!writer_indexes.contains(&device_index)).then_some(device_index));
            }
        }
        (!writer_indexes.is_empty()).then_some(value)
    }
}

impl Client {
    pub(in crate::client) fn has_peer_writes(&self, key: &RecordKey) -> bool {
        self.provisional.held.iter_record_writes(key).next().is_some()
    }

    /// Returns the records that a peer's write may move into `range`, or into the subscription `scope`.
    pub(in crate::client) fn list_peer_candidates(
        &self,
        range: &PageRange,
        scope: Option<&Selector>,
    ) -> Vec<RecordKey> {
        let held = &self.provisional.held;
        let is_candidate = |key: &&RecordKey| {
            if range.selector.index().is_none() {
                return range.covers_key(key);
            }
            let selectors = [&range.selector].into_iter().chain(scope.filter(|scope| scope.index().is_some()));
            let mut changes = held.iter_record_writes(key).flat_map(|(_, held)| &held.write.changes);
            changes.any(|Change { key: changed_key, operation, value, .. }| {
                changed_key == *key
                    && selectors.clone().any(|selector| selector.may_select_after(key, *operation, value))
            })
        };
        held.iter_keys(range.selector.collection()).filter(is_candidate).cloned().collect()
    }

    /// Adds the writes of peers to `entry`, which is `saved` with the device's own writes on top. The answer includes
    /// every saved write up to `position`.
    pub(in crate::client) fn overlay_peer_writes(
        &self,
        storage: &dyn Storage,
        mut saved: CacheEntry,
        position: WritePosition,
        entry: &mut CacheEntry,
    ) -> Result<(), StorageError> {
        let (key, first_pending_index) = (&entry.key, self.outbox.pending_indexes().start);
        let indexes = saved.get_first_needed_index()..first_pending_index;
        saved.overlay_writes(&self.outbox.read_key_writes(storage, key, indexes, RecordWrite::replaces_any_state)?);
        let (saved_value, is_unknown) = (saved.state.value(), saved.state == CachedState::Unknown);
        let included_position =
            if is_unknown { position.max(saved.snapshot.position) } else { saved.snapshot.position };
        let changed_position = saved.state.version().or(saved.is_deleted.then_some(saved.snapshot.position));

        let mut devices = BTreeMap::<PublicKey, DeviceEdits>::new();
        let create_device = |name: &Arc<str>, is_own| DeviceEdits {
            name: name.clone(),
            is_own,
            edits: Vec::new(),
            uncertain_times_ms: Vec::new(),
        };
        for (author, held) in self.provisional.held.iter_record_writes(key) {
            let edit = Edit::new(key, held.write.time_ms, &held.write.changes);
            let is_lacking = changed_position <= Some(held.write.unsaved_position);
            if held.saved_position.is_some_and(|saved_position| saved_position <= included_position)
                || (!is_lacking && edit.is_reflected_in(saved_value))
            {
                continue;
            }
            let device = devices.entry(author.key).or_insert_with(|| create_device(&author.name, false));
            if is_lacking { device.edits.push(edit) } else { device.uncertain_times_ms.push(edit.time_ms) }
        }
        if devices.is_empty() {
            return Ok(());
        }
        let has_peer_edits = devices.values().any(|device| !device.edits.is_empty());
        for index in self.outbox.keys.find_by_key(key, first_pending_index.max(saved.get_first_needed_index())) {
            let write = self.outbox.read_write(storage, index)?;
            let device = devices.entry(self.identity.key).or_insert_with(|| create_device(&self.identity.name, true));
            device.edits.push(Edit::new(key, write.time_ms, &write.changes));
        }
        let edits = PendingEdits { saved_value: saved_value.cloned(), devices: devices.into_values().collect() };
        if let Some(value) = has_peer_edits.then(|| edits.merge_edits(saved.state.version())).flatten() {
            let version = entry.state.version();
            entry.state = value.map_or(CachedState::Missing, |value| CachedState::Present { value, version });
            entry.overlay.is_replaced = is_unknown;
        }
        entry.pending_edits = Some(edits.into());
        Ok(())
    }
}
