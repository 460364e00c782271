//! The reads and writes of `pallas undo`, `pallas conflicts` and `pallas transfer`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::{LogEntry, Operation, Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_server_core::erasure::SERVER_AUTHOR;
use pallas_wire::collection::{
    ATTACHMENT_COLLECTION, CHUNK_COLLECTION, RESOLVED_CONFLICT_COLLECTION, get_owning_collection,
    is_portable_collection,
};
use pallas_wire::query::ChangeFilter;
use pallas_wire::write::{AdmittedWrite, Change, Write};
use serde::{Deserialize, Serialize};

use super::AdminClient;
use super::erasure::get_time_ms;
use super::error::{AdminError, Result};
use super::message::AdminRequest;
use super::serving::ServingServer;
use crate::store::{RecordStore, StoreError};

/// Selects the writes of all undos as a device name. The name of each author starts with [`UNDO_AUTHOR_PREFIX`].
pub const UNDO_DEVICE_NAME: &str = "undo";
pub const UNDO_AUTHOR_PREFIX: &str = "undo of ";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteSelection {
    pub device: Option<String>,
    /// By the author's clock.
    pub times_ms: RangeInclusive<i64>,
    /// An attachment belongs to the collection of its record. Empty selects all.
    pub collections: Vec<String>,
}

impl WriteSelection {
    pub fn matches_entry(&self, entry: &LogEntry) -> bool {
        self.times_ms.contains(&entry.time_ms) && self.matches_device(&entry.device) && self.matches_key(&entry.key)
    }

    pub fn matches_device(&self, device: &str) -> bool {
        let is_match =
            |name: &String| name == device || name == UNDO_DEVICE_NAME && device.starts_with(UNDO_AUTHOR_PREFIX);
        self.device.as_ref().is_none_or(is_match)
    }

    fn matches_key(&self, key: &RecordKey) -> bool {
        self.collections.is_empty() || self.collections.iter().any(|name| name == get_owning_collection(key))
    }

    fn list_filters(&self) -> Vec<ChangeFilter> {
        let create_filter =
            |collection: &str, id_prefix| ChangeFilter { collection: Some(collection.into()), id_prefix };
        let filters = self.collections.iter().flat_map(|name| {
            [create_filter(name, String::new()), create_filter(ATTACHMENT_COLLECTION, format!("{name}\0"))]
        });
        if self.collections.is_empty() { vec![ChangeFilter::default()] } else { filters.collect() }
    }
}

/// The effective writes of a selection.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SelectedWrites {
    /// The position of the first one of each record or attachment.
    pub first_positions: BTreeMap<RecordKey, WritePosition>,
    /// The later writes to those that had no effect, by position. A selected write may have caused that.
    pub failed_writes: BTreeMap<WritePosition, RecordKey>,
    /// For each author in the selected collections, the time of its write that is nearest to the selected times.
    pub nearest_times_ms: BTreeMap<Arc<str>, i64>,
}

impl SelectedWrites {
    fn add_key(&mut self, key: RecordKey, position: WritePosition) {
        self.first_positions.entry(key).and_modify(|first| *first = position.min(*first)).or_insert(position);
    }

    fn add_time(&mut self, selection: &WriteSelection, device: Arc<str>, time_ms: i64) {
        let (start, end) = selection.times_ms.clone().into_inner();
        let nearest = self.nearest_times_ms.entry(device).or_insert(time_ms);
        *nearest = std::cmp::min_by_key(*nearest, time_ms, |time| time.abs_diff(start).min(time.abs_diff(end)));
    }
}

impl AdminClient {
    /// Scans the whole history of the selected collections, because no clock orders it.
    pub fn select_writes(&mut self, selection: WriteSelection) -> Result<SelectedWrites> {
        self.send_request(&AdminRequest::SelectWrites(selection))
    }

    /// Returns the effective writes of the first of `keys`, at least one, oldest first. An erased write is a deletion.
    pub fn read_histories(&mut self, keys: Vec<RecordKey>) -> Result<Vec<Vec<LogEntry>>> {
        self.send_request(&AdminRequest::ReadHistories(keys))
    }

    /// Returns the keys of the descriptors of the record `key`, deleted ones included.
    pub fn list_descriptor_keys(&mut self, key: RecordKey) -> Result<Vec<RecordKey>> {
        self.send_request(&AdminRequest::ListDescriptorKeys(key))
    }

    /// As [`Self::stage_writes`], for writes that derive from what the client has read during this bulk load. They know
    /// of every erasure, and are accepted while another branch is open.
    pub fn stage_informed_writes(&mut self, writes: Vec<AdmittedWrite>) -> Result<Vec<usize>> {
        self.send_request(&AdminRequest::StageInformedWrites(writes))
    }

    /// Resolves the conflicts at `positions` of `epoch`, and returns once that is saved.
    pub fn resolve_conflicts(&mut self, epoch: u64, positions: Vec<WritePosition>) -> Result<()> {
        self.send_request(&AdminRequest::ResolveConflicts { epoch, positions })
    }
}

pub(super) fn select_writes(
    store: &RecordStore,
    selection: &WriteSelection,
) -> std::result::Result<SelectedWrites, StoreError> {
    let add_entry = |selected: &mut SelectedWrites, entry: LogEntry| {
        let has_values = is_portable_collection(&entry.key.collection) && entry.key.collection != CHUNK_COLLECTION;
        if has_values && entry.outcome == Outcome::Conflict && !selection.matches_entry(&entry) {
            selected.failed_writes.insert(entry.position, entry.key);
        } else if has_values && entry.outcome.is_effective() {
            selected.add_time(selection, entry.device.clone(), entry.time_ms);
            if selection.matches_entry(&entry) {
                selected.add_key(entry.key, entry.position);
            }
        }
    };
    let mut selected = SelectedWrites::default();
    for filter in selection.list_filters() {
        for part in store.fold_entries(&filter, add_entry)? {
            selected.failed_writes.extend(part.failed_writes);
            part.first_positions.into_iter().for_each(|(key, position)| selected.add_key(key, position));
            part.nearest_times_ms.into_iter().for_each(|(device, time)| selected.add_time(selection, device, time));
        }
    }
    selected
        .failed_writes
        .retain(|position, key| selected.first_positions.get(key).is_some_and(|first| first < position));
    Ok(selected)
}

/// Each resolution is a write of its own, because one fails if a device has resolved its conflict meanwhile.
pub(super) fn resolve_conflicts(
    server: &ServingServer,
    store: &RecordStore,
    expected_epoch: u64,
    positions: Vec<WritePosition>,
) -> Result<()> {
    let epoch = server.get_serving_epoch()?;
    if u64::from(epoch) != expected_epoch {
        return Err(AdminError::EpochChanged);
    }
    let (producer, time_ms) = (ProducerId::create_for_import(rand::random()), get_time_ms());
    let create_write = |(position, sequence): (WritePosition, u64)| {
        let key = RecordKey { collection: RESOLVED_CONFLICT_COLLECTION.into(), id: position.0.to_string() };
        let (id, changes) = (WriteId { producer, sequence }, vec![Change::new(key, Operation::Put, "{}")]);
        AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms, changes }, SERVER_AUTHOR.into())
    };
    server.log_writes(store, epoch, positions.into_iter().zip(1..).map(create_write).collect())
}
