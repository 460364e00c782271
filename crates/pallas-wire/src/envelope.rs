//! What a device records with a write when it accepts it, so that admission has to ask it nothing (rule W1).

use std::collections::BTreeSet;

use pallas_codec::define_byte_id;
use pallas_codec::entry::WritePosition;
use serde::{Deserialize, Serialize};

use crate::erasure::BranchPosition;
use crate::ids::BranchId;
use crate::untagged_producers::UntaggedProducers;
use crate::write::Write;

/// The limit on [`WriteContext::seen_attachments`].
pub const MAX_SEEN_ATTACHMENTS: usize = 10_000;

define_byte_id!(
    /// Random at the creation of an outbox. It outlasts new credentials, and only the server learns it.
    OutboxId,
    8
);

/// A write with all that its admission needs. It does not change once it may have left the device.
///
/// It names no author, because that is the member of the connection that carries it. The fields that consecutive
/// envelopes share come first, and with the producer id they compress to one reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    /// `None` for a write that a release before 0.5 has accepted.
    pub outbox_id: Option<OutboxId>,
    pub context: WriteContext,
    /// In a producer's first write, if the store has had producers before 0.4.0.
    pub untagged_producers: Option<UntaggedProducers>,
    pub write: Write,
}

impl Envelope {
    pub fn new(context: WriteContext, write: Write) -> Self {
        Self { outbox_id: None, context, untagged_producers: None, write }
    }
}

/// What the author of a write knew when it accepted the write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteContext {
    /// The branch to whose positions the author's versions refer (rule F7).
    pub branch: BranchId,
    /// The newest erasure marker that had been announced (rule E4). `None` if the device has no record of that.
    pub known_marker: Option<BranchPosition>,
    /// If the write puts a record that the app has not read: the newest announced marker of each earlier branch (rule E7).
    pub earlier_markers: Vec<BranchPosition>,
    /// The versions that the app has read of the attachments of the records that the write deletes.
    pub seen_attachments: BTreeSet<WritePosition>,
    /// Whether a `read_version` of 1 stands for a version that the device has lost.
    pub has_unknown_read_versions: bool,
    /// Whether `known_marker` may have been announced after the write. Release 0.2 did not record their order.
    pub is_marker_inferred: bool,
}

impl WriteContext {
    /// Returns the context of an author in `marker.branch` that knows of the markers up to `marker.position`.
    pub fn new(marker: BranchPosition) -> Self {
        Self { branch: marker.branch, known_marker: Some(marker), ..Self::default() }
    }

    /// Returns the branches of the versions and of the known marker.
    pub fn list_branches(&self) -> impl Iterator<Item = BranchId> {
        let marker = self.known_marker.filter(|marker| marker.position.0 > 0);
        std::iter::once(self.branch).chain(marker.map(|marker| marker.branch))
    }
}
