//! What a device records with a write when it accepts it, so that admission has to ask it nothing (rule W1).

use pallas_codec::entry::WritePosition;
use serde::{Deserialize, Serialize};

use crate::erasure::BranchPosition;
use crate::ids::BranchId;

/// What the author of a write knew when it accepted the write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteContext {
    /// The branch to whose positions the author's versions refer (rule F7).
    pub branch: BranchId,
    /// The newest erasure marker that had been announced (rule E4). `None` if the device has no record of that.
    pub known_marker: Option<BranchPosition>,
    /// The versions that the app has read of the attachments of the records that the write deletes.
    pub seen_attachments: Vec<WritePosition>,
    /// Whether a `read_version` of 1 stands for a version that the device has lost.
    pub has_unknown_read_versions: bool,
}

impl WriteContext {
    /// Returns the context of an author in `marker.branch` that knows of the markers up to `marker.position`.
    pub fn new(marker: BranchPosition) -> Self {
        Self { branch: marker.branch, known_marker: Some(marker), ..Self::default() }
    }
}
