//! The read versions that release 0.1.0 did not store. Without one, a change replaces unseen writes as `applied`.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_wire::collection::{CHUNK_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::write::{Change, Write};

use super::{Outbox, load_write};
use crate::rows::{load_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"legacy versions";

/// Returns whether the outcome of `change` depends on a read version that it does not have.
pub fn lacks_read_version(change: &Change) -> bool {
    change.if_version.or(change.read_version).is_none()
        && change.operation != Operation::Increment
        && !matches!(&*change.key.collection, CHUNK_COLLECTION | RESOLVED_CONFLICT_COLLECTION)
}

#[derive(Debug, Default)]
pub struct LegacyVersions {
    /// The writes that [`Outbox::load_legacy_versions`] has yet to examine.
    indexes: BTreeSet<u64>,
    /// For each such write, the version of each change.
    versions: BTreeMap<u64, Vec<WritePosition>>,
}

impl LegacyVersions {
    pub(super) fn index_write(&mut self, index: u64, write: &Write) {
        self.indexes.extend(write.changes.iter().any(lacks_read_version).then_some(index));
    }

    pub(super) fn fill_versions(&self, index: u64, write: &mut Write) {
        let changes = write.changes.iter_mut().zip(self.versions.get(&index).into_iter().flatten());
        for (change, &version) in changes.filter(|(change, _)| lacks_read_version(change)) {
            change.read_version = Some(version);
        }
    }
}

impl Outbox {
    /// Takes the missing versions from `find_mark` at the first start, and stores them, because a later read moves a mark.
    pub fn load_legacy_versions(
        &mut self,
        storage: &mut dyn Storage,
        mut find_mark: impl FnMut(&mut dyn Storage, &RecordKey) -> Result<WritePosition, StorageError>,
    ) -> Result<(), StorageError> {
        let LegacyVersions { indexes, versions } = &mut self.legacy_versions;
        let stored = load_row(storage, Table::ClientState, ROW_KEY)?;
        if indexes.is_empty() {
            return stored.map_or(Ok(()), |_| storage.delete(Table::ClientState, ROW_KEY));
        }
        if let Some(stored) = stored.filter(|_| !self.is_new) {
            *versions = stored;
            return Ok(());
        }
        for index in std::mem::take(indexes) {
            for change in load_write(storage, index)?.into_iter().flat_map(|write| write.changes) {
                // Release 0.1.0 did store the version of a `put` that followed a read.
                let is_unread = change.operation == Operation::Put;
                let version = if is_unread { WritePosition(0) } else { find_mark(storage, &change.key)? };
                versions.entry(index).or_default().push(version);
            }
        }
        try_store_row(storage, Table::ClientState, ROW_KEY, versions).map(drop)
    }
}
