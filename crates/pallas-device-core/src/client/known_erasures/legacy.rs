//! Converts what releases before 0.4 stored of the known erasures.

use std::collections::BTreeMap;

use pallas_codec::entry::WritePosition;
use pallas_wire::erasure::{BranchPosition, UntaggedPosition};

use super::KnownErasures;
use crate::outbox::Outbox;

/// The row of release 0.3.
pub(super) type KnownErasuresV1 = BTreeMap<u64, UntaggedPosition>;

impl From<KnownErasuresV1> for KnownErasures {
    fn from(markers: KnownErasuresV1) -> Self {
        Self(markers.into_iter().map(|(index, marker)| (index, marker.into())).collect())
    }
}

impl KnownErasures {
    /// Releases before 0.3 recorded no marker for a write. Such a write knew of the markers that the cache had applied at
    /// the upgrade, which `applied_position` and the first recorded marker both bound. Returns whether `outbox` has one.
    pub(super) fn convert_legacy_writes(&mut self, outbox: &Outbox, applied_position: WritePosition) -> bool {
        let Some(index) = outbox.indexes().next() else { return false };
        if self.find_marker(index).is_some() || outbox.get_write_id(index).producer.has_store_tag() {
            return false;
        }
        let position = self.0.values().next().map_or(applied_position, |first| first.position.min(applied_position));
        self.0.insert(index, BranchPosition { branch: outbox.get_branch(), position });
        true
    }
}
