//! What a device reports about itself.

use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::{SiteSpace, SiteState};
use pallas_wire::ids::Epoch;
use pallas_wire::query::Selection;

use super::{ClientError, RelayStatus};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DeviceStatus {
    /// `None` while the device has no certified server.
    pub site_state: Option<SiteState>,
    /// `None` while the device has no restored server.
    pub site_space: Option<SiteSpace>,
    /// The epoch of the newest certificate that the device has verified.
    pub epoch: Epoch,
    /// The highest saved position that the current server has reported. An idle device is not told of later ones.
    pub saved_position: WritePosition,
    pub pending_write_count: u64,
    /// The pending writes, and the saved ones that are not yet sealed.
    pub outbox_write_count: u64,
    /// The background uploads whose completion is not in the outbox yet.
    pub background_upload_count: u64,
    /// The outbox entries that were unreadable when the store was opened (rule W3).
    pub unreadable_write_count: u64,
    /// Whether the current server refuses this device's reads and writes (rule I4).
    pub is_revoked: bool,
    /// Whether the last write was refused for lack of space, and no write has left the outbox since.
    pub is_outbox_full: bool,
    /// Whether a server is serving, but has saved none of this device's pending writes for 20 s.
    pub is_upload_stalled: bool,
    /// Whether the upload is stalled at a bulk write for which the site has no space (rule B3).
    pub is_waiting_for_space: bool,
    /// Whether the last write was refused for its size, although smaller ones can be stored.
    pub is_last_write_too_large: bool,
    pub is_voter: bool,
    pub is_charging: bool,
    pub relay: RelayStatus,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubscriptionStatus {
    pub name: String,
    pub selection: Selection,
    /// The device holds every selected record as of this position or a later one. `None` during the first load.
    pub position: Option<WritePosition>,
    /// The time since the subscription last had every saved write. `None` during the first load, and if it is unknown.
    pub age: Option<std::time::Duration>,
    /// Why the last attempt to update the subscription failed.
    pub error: Option<ClientError>,
    /// `None` unless the subscription holds the attachments of its records.
    pub attachments: Option<AttachmentStatus>,
}

/// Which attachments of its records a subscription holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub struct AttachmentStatus {
    pub max_bytes: u64,
    pub stored_count: u64,
    pub stored_bytes: u64,
    /// Whether the device has the newest attachments that fit into `max_bytes` and into its store.
    #[serde(rename = "complete")]
    pub is_complete: bool,
}
