//! What a device reports to its apps. The JSON form is that of `GET /v1/status`.

use std::sync::Arc;

use pallas_device_core::{DeviceStatus, RelayStatus};
use pallas_wire::client_message::{RestoreProgress, SiteState};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionState {
    Online,
    Restoring,
    #[default]
    Offline,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub state: ConnectionState,
    /// The newest epoch whose certificate the device has verified, or 0.
    pub epoch: u64,
    pub pending_writes: u64,
    pub site: Arc<str>,
    pub device: Arc<str>,
    /// The collections that the role of the credential may write, or `None` for all. Other writes will be `refused`.
    pub writable_collections: Option<Arc<[String]>>,
    /// Whether the server has enough devices to save writes and confirm reads.
    pub has_quorum: bool,
    /// Present while `state` is `restoring`.
    pub restore: Option<RestoreProgress>,
    /// The highest saved position that the current server has told this device.
    pub saved_position: u64,
    /// The pending writes, and the saved ones that the server has not yet sealed.
    pub outbox_writes: u64,
    /// The background uploads whose bytes have not all reached the server.
    #[serde(default)]
    pub background_uploads: u64,
    /// The outbox entries that were found damaged. Unless already saved, each is logged with the outcome `lost`.
    pub unreadable_writes: u64,
    /// Whether the server refuses this device because it is revoked or its invitation is void. It keeps its outbox.
    pub is_revoked: bool,
    /// Whether the last write was refused for lack of space, and no write has left the outbox since.
    pub is_outbox_full: bool,
    /// Whether a server is serving, but has saved none of this device's pending writes for 20 s.
    pub is_upload_stalled: bool,
    /// Whether the upload is stalled at an attachment or a large write for which the site has no space.
    #[serde(default)]
    pub is_waiting_for_space: bool,
    /// Whether the last write was refused for its size, although smaller ones can be stored.
    #[serde(default)]
    pub is_last_write_too_large: bool,
    pub is_voter: bool,
    pub is_charging: bool,
    pub is_suspended: bool,
    pub storage: StorageStatus,
    pub network: NetworkStatus,
    #[serde(default)]
    pub power: PowerNeeds,
    #[serde(default)]
    pub relay: RelayStatus,
}

/// What the device needs from its host now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PowerNeeds {
    /// Whether the processor and the Wi-Fi should stay on.
    pub needs_wake_lock: bool,
    /// Whether the device should receive broadcasts and multicasts.
    pub needs_multicast_lock: bool,
    /// The time after which the host should run the scheduled work, if the device sleeps from now on.
    pub next_run_in_ms: u64,
}

/// Counters start at 0 when the device is opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatus {
    pub cap_bytes: u64,
    /// The part of the cap that is not free.
    pub used_bytes: u64,
    pub outbox_bytes: u64,
    pub cache_bytes: u64,
    /// The fragments of the tail and of stripes.
    pub fragment_bytes: u64,
    pub fsync_count: u64,
    /// The bytes of the 4 KiB pages that were written to files.
    pub flash_bytes: u64,
    /// How often the store was found damaged, and was repaired.
    pub repair_count: u64,
    /// Whether the last write before a power loss was incomplete, and has been discarded.
    #[serde(default)]
    pub has_interrupted_write: bool,
    /// Why the store is unusable now. The device retries by itself.
    pub error: Option<String>,
}

/// Counters start at 0 when the device is opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkStatus {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    /// The packets of connections, without discovery probes.
    pub sent_packets: u64,
    pub received_packets: u64,
    /// Why the device cannot use the network, or could not connect to the last server that it found.
    pub error: Option<String>,
}

impl Status {
    pub(crate) fn update_from_machine(&mut self, machine: DeviceStatus) {
        (self.state, self.restore) = match machine.site_state {
            None => (ConnectionState::Offline, None),
            Some(SiteState::Restoring(progress)) => (ConnectionState::Restoring, Some(progress)),
            Some(SiteState::Serving | SiteState::NoQuorum) => (ConnectionState::Online, None),
        };
        self.has_quorum = machine.site_state == Some(SiteState::Serving);
        self.epoch = machine.epoch.into();
        self.saved_position = machine.saved_position.0;
        self.pending_writes = machine.pending_write_count;
        self.background_uploads = machine.background_upload_count;
        self.outbox_writes = machine.outbox_write_count;
        self.unreadable_writes = machine.unreadable_write_count;
        self.is_revoked = machine.is_revoked;
        self.is_outbox_full = machine.is_outbox_full;
        self.is_upload_stalled = machine.is_upload_stalled;
        self.is_waiting_for_space = machine.is_waiting_for_space;
        self.is_last_write_too_large = machine.is_last_write_too_large;
        self.is_voter = machine.is_voter;
        self.relay = machine.relay;
    }

    /// Returns whether `other` differs in more than counters, so that an app would show it differently.
    pub fn differs_visibly(&self, other: &Self) -> bool {
        let summarize = |status: &Self| {
            let errors = (
                status.storage.error.clone(),
                status.unreadable_writes,
                status.is_outbox_full,
                status.is_upload_stalled,
                status.is_waiting_for_space,
                status.is_last_write_too_large,
            );
            (
                status.state,
                status.epoch,
                (status.pending_writes, status.relay.copied_writes),
                status.has_quorum,
                status.restore,
                status.is_suspended,
                status.is_revoked,
                errors,
            )
        };
        let get_locks = |status: &Self| (status.power.needs_wake_lock, status.power.needs_multicast_lock);
        summarize(self) != summarize(other)
            || get_locks(self) != get_locks(other)
            || self.network.error != other.network.error
    }
}
