//! Which erasures the device knew of when it accepted each write of its outbox (rule E4).

mod legacy;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pallas_codec::entry::WritePosition;
use pallas_codec::versioned::{Format, migrate};
use pallas_wire::client_message::ClientRequest;
use pallas_wire::erasure::{BranchPosition, InformedWrites};
use pallas_wire::ids::{BranchId, is_same_branch};
use serde::{Deserialize, Serialize};

use self::legacy::KnownErasuresV1;
use crate::outbox::Outbox;
use crate::rows::load_row_with;
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"known erasures";
const FORMAT: Format = Format::new("the known erasures of the device store", 2);

/// The newest announced marker, by the first outbox index that followed its announcement.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct KnownErasures(BTreeMap<u64, BranchPosition>);

impl KnownErasures {
    /// A damaged outbox may use indexes again. If the row is missing or damaged, the writes from now on know of the
    /// markers up to `applied_position`, which the cache has applied.
    pub fn load(
        storage: &mut dyn Storage,
        outbox: &Outbox,
        applied_position: WritePosition,
    ) -> Result<Self, StorageError> {
        let decode = |encoded: &[u8]| FORMAT.decode_migrating(encoded, &[migrate::<KnownErasuresV1, Self>]);
        let mut known = load_row_with(storage, Table::ClientState, ROW_KEY, decode)?.unwrap_or_default();
        let mut is_changed = known.convert_legacy_writes(outbox, applied_position);
        let (next_index, newest) = (outbox.indexes().end, known.find_marker(u64::MAX));
        if newest.is_none() || !known.0.split_off(&next_index.saturating_add(1)).is_empty() {
            let applied = BranchPosition { branch: outbox.get_branch(), position: applied_position };
            known.0.insert(next_index, newest.unwrap_or(applied));
            is_changed = true;
        }
        if is_changed {
            match known.store_markers(storage) {
                Err(StorageError::Full) => {}
                result => result?,
            }
        }
        Ok(known)
    }

    /// Returns `None` for a write that is older than damage to the row.
    pub fn find_marker(&self, outbox_index: u64) -> Option<BranchPosition> {
        self.0.range(..=outbox_index).next_back().map(|(_, &marker)| marker)
    }

    /// Asks for the shared positions that the writes of `outbox` need, and returns whether all are known (rules E7, F7).
    pub fn request_shared_positions(&self, outbox: &mut Outbox, requests: &mut Vec<ClientRequest>) -> bool {
        let (indexes, current_branch) = (outbox.indexes(), outbox.get_branch());
        let first_marker = self.find_marker(indexes.start).filter(|_| !indexes.is_empty());
        let markers = first_marker.into_iter().chain(self.0.range(indexes.clone()).map(|(_, &marker)| marker));
        let foreign_markers =
            markers.filter(|marker| !is_same_branch(marker.branch, current_branch) && marker.position.0 > 0);
        let branches = BTreeSet::from_iter(foreign_markers.map(|marker| marker.branch));
        for branch in outbox.origins.take_unasked_branches(indexes.start, branches) {
            let informed_writes = self.list_informed_writes(outbox, branch);
            requests.push(ClientRequest::FindSharedPosition { branch, informed_writes });
        }
        outbox.origins.has_all_answers()
    }

    fn list_informed_writes(&self, outbox: &Outbox, branch: BranchId) -> Vec<InformedWrites> {
        let mut ranges = Vec::<InformedWrites>::new();
        for index in outbox.indexes() {
            let marker = self.find_marker(index).filter(|marker| marker.branch == branch && marker.position.0 > 0);
            let (Some(marker), id) = (marker, outbox.get_write_id(index)) else { continue };
            match ranges.last_mut() {
                Some(last) if (last.first.producer, last.marker) == (id.producer, marker) => {
                    last.last_sequence = id.sequence
                }
                _ => ranges.push(InformedWrites { first: id, last_sequence: id.sequence, marker }),
            }
        }
        ranges
    }

    pub fn record_announcement(
        &mut self,
        storage: &mut dyn Storage,
        outbox_indexes: Range<u64>,
        marker: BranchPosition,
    ) -> Result<(), StorageError> {
        let known = self.find_marker(outbox_indexes.end);
        if known.is_some_and(|known| known.branch == marker.branch && known.position >= marker.position) {
            return Ok(());
        }
        let oldest = self.find_marker(outbox_indexes.start).map(|oldest| (outbox_indexes.start, oldest));
        self.0.retain(|index, _| outbox_indexes.contains(index));
        self.0.extend(oldest.into_iter().chain([(outbox_indexes.end, marker)]));
        self.store_markers(storage)
    }

    fn store_markers(&self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        storage.put(Table::ClientState, ROW_KEY, &FORMAT.encode(self))
    }
}
