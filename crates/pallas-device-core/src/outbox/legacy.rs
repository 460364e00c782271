//! Gives an envelope to each write that a release before 0.5 has left in the outbox.
//!
//! Those releases kept a write's context in rows beside the outbox. The first start completes these rows, and they
//! never change again, so a write always gets the same envelope. The writes are not rewritten, for which a full store has no
//! space. The rows are deleted once the last such write has left.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_codec::versioned::{Format, migrate};
use pallas_wire::envelope::{Envelope, WriteContext};
use pallas_wire::erasure::{BranchPosition, UntaggedPosition};
use pallas_wire::ids::BranchId;
use pallas_wire::write::Write;
use serde::{Deserialize, Serialize};

use super::{Outbox, lacks_read_version, load_write};
use crate::rows::{load_row, load_row_with, try_store_row};
use crate::storage::{Storage, StorageError, Table};

const BRANCHES_KEY: &[u8] = b"origins";
const MARKERS_KEY: &[u8] = b"known erasures";
const INFERRED_MARKER_KEY: &[u8] = b"inferred marker";
const VERSIONS_KEY: &[u8] = b"legacy versions";

const MARKERS_FORMAT: Format = Format::new("the known erasures of the device store", 2);

#[derive(Debug, Default)]
pub(super) struct LegacyWrites {
    /// The outbox index after the last write without an envelope.
    end_index: u64,
    /// The writes of release 0.1 that lack a read version.
    unversioned_indexes: BTreeSet<u64>,
    /// For each such write, the version of each change.
    versions: BTreeMap<u64, Vec<WritePosition>>,
    /// The branch of the writes, by the outbox index after the last of them.
    branches: BTreeMap<u64, BranchId>,
    markers: Markers,
    /// For the writes that precede `markers`: the newest marker that the device had applied at its upgrade.
    inferred_marker: Option<BranchPosition>,
}

/// The newest announced marker, by the first outbox index that followed its announcement.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Markers(BTreeMap<u64, BranchPosition>);

/// The row of release 0.3.
type MarkersV1 = BTreeMap<u64, UntaggedPosition>;

impl From<MarkersV1> for Markers {
    fn from(markers: MarkersV1) -> Self {
        Self(markers.into_iter().map(|(index, marker)| (index, marker.into())).collect())
    }
}

impl Markers {
    fn find_marker(&self, index: u64) -> Option<BranchPosition> {
        self.0.range(..=index).next_back().map(|(_, &marker)| marker)
    }
}

impl LegacyWrites {
    pub fn index_write(&mut self, index: u64, write: &Write) {
        self.end_index = self.end_index.max(index + 1);
        if write.changes.iter().any(lacks_read_version) {
            self.unversioned_indexes.insert(index);
        }
    }

    /// Returns the newest marker that an earlier release has recorded.
    pub fn find_newest_marker(&self) -> Option<BranchPosition> {
        self.markers.find_marker(u64::MAX)
    }
}

impl Outbox {
    /// Loads the rows, and completes them at the first start. The cache has applied the markers up to `applied_position`,
    /// and `find_mark` returns the version of a record that the app has read.
    pub(super) fn load_legacy_rows(
        &mut self,
        storage: &mut dyn Storage,
        applied_position: WritePosition,
        find_mark: impl FnMut(&mut dyn Storage, &RecordKey) -> Result<WritePosition, StorageError>,
    ) -> Result<(), StorageError> {
        let decode = |encoded: &[u8]| MARKERS_FORMAT.decode_migrating(encoded, &[migrate::<MarkersV1, Markers>]);
        self.legacy.markers = load_row_with(storage, Table::ClientState, MARKERS_KEY, decode)?.unwrap_or_default();
        if self.legacy.end_index == 0 {
            return Ok(());
        }
        self.infer_marker(storage, applied_position)?;
        self.complete_branches(storage)?;
        self.complete_versions(storage, find_mark)
    }

    pub(super) fn delete_unused_legacy_rows(&self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        if self.legacy.end_index > 0 {
            return Ok(());
        }
        for key in [BRANCHES_KEY, MARKERS_KEY, INFERRED_MARKER_KEY, VERSIONS_KEY] {
            if storage.list_keys(Table::ClientState, key, 1)?.first().is_some_and(|stored| stored[..] == *key) {
                storage.delete(Table::ClientState, key)?;
            }
        }
        Ok(())
    }

    /// Releases before 0.3 recorded no marker for a write. Such a write knew at most of the markers that the cache had applied at
    /// the upgrade, which `applied_position` and the first recorded marker both bound.
    fn infer_marker(&mut self, storage: &mut dyn Storage, applied_position: WritePosition) -> Result<(), StorageError> {
        let (index, branch) = (self.indexes().start, self.get_branch());
        if self.legacy.markers.find_marker(index).is_some() || self.get_write_id(index).producer.has_store_tag() {
            return Ok(());
        }
        let first_marker = self.legacy.markers.0.values().next();
        let position = first_marker.map_or(applied_position, |first| first.position.min(applied_position));
        let stored = load_row(storage, Table::ClientState, INFERRED_MARKER_KEY)?;
        let marker = self.legacy.inferred_marker.insert(stored.unwrap_or(BranchPosition { branch, position }));
        try_store_row(storage, Table::ClientState, INFERRED_MARKER_KEY, marker).map(drop)
    }

    /// The row has only the branches that the device has left.
    fn complete_branches(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let mut branches: BTreeMap<u64, BranchId> =
            load_row(storage, Table::ClientState, BRANCHES_KEY)?.unwrap_or_default();
        if branches.range(self.legacy.end_index..).next().is_none() {
            branches.insert(self.legacy.end_index, self.get_branch());
            try_store_row(storage, Table::ClientState, BRANCHES_KEY, &branches)?;
        }
        self.legacy.branches = branches;
        Ok(())
    }

    /// Without a read version, a change would replace unseen writes as `applied`. A later read moves a mark.
    fn complete_versions(
        &mut self,
        storage: &mut dyn Storage,
        mut find_mark: impl FnMut(&mut dyn Storage, &RecordKey) -> Result<WritePosition, StorageError>,
    ) -> Result<(), StorageError> {
        let LegacyWrites { unversioned_indexes, versions, .. } = &mut self.legacy;
        if unversioned_indexes.is_empty() {
            return Ok(());
        }
        if let Some(stored) = load_row(storage, Table::ClientState, VERSIONS_KEY)?.filter(|_| !self.is_new) {
            *versions = stored;
            return Ok(());
        }
        for index in std::mem::take(unversioned_indexes) {
            for change in load_write(storage, index)?.into_iter().flat_map(|write| write.changes) {
                // Release 0.1.0 did store the version of a `put` that followed a read.
                let is_unread = change.operation == Operation::Put;
                let version = if is_unread { WritePosition(0) } else { find_mark(storage, &change.key)? };
                versions.entry(index).or_default().push(version);
            }
        }
        try_store_row(storage, Table::ClientState, VERSIONS_KEY, versions).map(drop)
    }

    pub(super) fn convert_legacy_write(&self, index: u64, mut write: Write) -> Envelope {
        let LegacyWrites { versions, branches, markers, .. } = &self.legacy;
        let changes = write.changes.iter_mut().zip(versions.get(&index).into_iter().flatten());
        for (change, &version) in changes.filter(|(change, _)| lacks_read_version(change)) {
            change.read_version = Some(version);
        }
        let branch = branches.range(index + 1..).next().map_or(self.get_branch(), |(_, &branch)| branch);
        let recorded_marker = markers.find_marker(index);
        let known_marker = recorded_marker.or(self.legacy.inferred_marker);
        let is_marker_inferred = known_marker != recorded_marker;
        let context = WriteContext { branch, known_marker, is_marker_inferred, ..WriteContext::default() };
        // Below format level 4, no server has asked for the list before the producer's first write.
        let lists_producers = write.id.sequence == 1 || index == self.pending_indexes().start;
        let untagged_producers = lists_producers.then(|| self.producers.find_untagged(write.id.producer)).flatten();
        Envelope { untagged_producers, ..Envelope::new(context, write) }
    }
}
