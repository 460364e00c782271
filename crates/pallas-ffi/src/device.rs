//! The device object, its status, and the hooks for the host app.

use pallas_device::{ConnectionState, PowerNeeds, RelayStatus, RestoreProgress};

use crate::error::{PallasError, Result};
use crate::feed::Feed;
use crate::options::DeviceOptions;

#[uniffi::remote(Enum)]
enum ConnectionState {
    Online,
    Restoring,
    Offline,
}

#[uniffi::remote(Record)]
struct RestoreProgress {
    verified_bytes: u64,
    total_bytes: u64,
    remaining_seconds: Option<u32>,
}

#[uniffi::remote(Record)]
struct PowerNeeds {
    needs_wake_lock: bool,
    needs_multicast_lock: bool,
    next_run_in_ms: u64,
}

#[uniffi::remote(Record)]
struct RelayStatus {
    has_enrolment_proof: bool,
    peer_count: u64,
    copied_writes: u64,
    copied_uploads: u64,
    carried_writes: u64,
}

#[derive(uniffi::Record)]
pub struct Status {
    state: ConnectionState,
    epoch: u64,
    pending_writes: u64,
    /// The background uploads whose bytes have not all reached the server.
    background_uploads: u64,
    site: String,
    device: String,
    /// Whether the server has enough devices to save writes and confirm reads.
    has_quorum: bool,
    restore: Option<RestoreProgress>,
    saved_position: u64,
    unreadable_writes: u64,
    is_revoked: bool,
    is_outbox_full: bool,
    is_upload_stalled: bool,
    is_waiting_for_space: bool,
    is_charging: bool,
    is_suspended: bool,
    storage_used_bytes: u64,
    storage_cap_bytes: u64,
    storage_error: Option<String>,
    network_error: Option<String>,
    /// The locks that the host should hold now, and when it should call `run_scheduled_work`.
    power: PowerNeeds,
    /// The collections that the role may write, or null for all. Other writes will be refused.
    writable_collections: Option<Vec<String>>,
    /// The copies of pending writes that this device and others hold for each other.
    relay: RelayStatus,
}

impl From<pallas_device::Status> for Status {
    fn from(status: pallas_device::Status) -> Self {
        Self {
            state: status.state,
            epoch: status.epoch,
            pending_writes: status.pending_writes,
            background_uploads: status.background_uploads,
            site: status.site.to_string(),
            device: status.device.to_string(),
            writable_collections: status.writable_collections.as_deref().map(Vec::from),
            has_quorum: status.has_quorum,
            restore: status.restore,
            saved_position: status.saved_position,
            unreadable_writes: status.unreadable_writes,
            is_revoked: status.is_revoked,
            is_outbox_full: status.is_outbox_full,
            is_upload_stalled: status.is_upload_stalled,
            is_waiting_for_space: status.is_waiting_for_space,
            is_charging: status.is_charging,
            is_suspended: status.is_suspended,
            storage_used_bytes: status.storage.used_bytes,
            storage_cap_bytes: status.storage.cap_bytes,
            storage_error: status.storage.error,
            network_error: status.network.error,
            power: status.power,
            relay: status.relay,
        }
    }
}

/// An open device. Any thread or coroutine may call it.
#[derive(uniffi::Object)]
pub struct Device(pub(crate) pallas_device::Device);

/// Opens or creates the store, and starts to look for the site's server. It works at once, offline too.
#[uniffi::export(async_runtime = "tokio")]
pub async fn open_device(options: DeviceOptions) -> Result<Device> {
    tracing::info!(version = env!("CARGO_PKG_VERSION"), "opening a device");
    pallas_device::Device::open(options.try_into()?).await.map(Device).map_err(PallasError::from_open_failure)
}

#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Closes the device, and waits until its data directory can be opened again.
    pub async fn shutdown(&self) {
        self.0.close().await;
    }

    /// Never waits for the disk or the network.
    pub fn get_status(&self) -> Status {
        self.0.get_status().into()
    }

    pub fn follow_status(&self) -> StatusFeed {
        StatusFeed { device: self.0.clone(), feed: Feed::new(None) }
    }

    /// The server prefers devices on a charger for work that drains a battery.
    pub async fn set_charging(&self, is_charging: bool) -> Result<()> {
        Ok(self.0.set_charging(is_charging).await?)
    }

    /// Closes all sockets, so that the server replaces this device at once. Local reads and writes still work.
    pub async fn suspend_network(&self) -> Result<()> {
        Ok(self.0.suspend().await?)
    }

    pub async fn resume_network(&self) -> Result<()> {
        Ok(self.0.resume().await?)
    }

    /// Runs one round from a scheduled job, for at most `timeout_ms`. If the result asks for the wake lock, the round
    /// goes on, and the status says when it has ended.
    pub async fn run_scheduled_work(&self, timeout_ms: u64) -> Result<PowerNeeds> {
        Ok(self.0.run_scheduled_work(std::time::Duration::from_millis(timeout_ms)).await?)
    }

    /// Searches for the server at once, after the host has joined another network or changed its address.
    pub async fn notify_network_change(&self) -> Result<()> {
        Ok(self.0.notify_network_change().await?)
    }

    /// Tells the server which Wi-Fi access point the host uses, so that devices in different cells send at once.
    /// Null, and the system's placeholders, mean unknown.
    pub async fn set_access_point(&self, frequency_mhz: Option<i32>, bssid: Option<String>) -> Result<()> {
        Ok(self.0.set_access_point(frequency_mhz, bssid.as_deref()).await?)
    }
}

#[derive(uniffi::Object)]
pub struct StatusFeed {
    device: pallas_device::Device,
    /// Its source is the previous status.
    feed: Feed<Option<pallas_device::Status>, Status>,
}

#[uniffi::export(async_runtime = "tokio")]
impl StatusFeed {
    /// Provides the current status at first, and then waits for each change that an app would show.
    pub async fn wait_for_status(&self) -> Result<()> {
        let Some(mut previous) = self.feed.lock_if_empty().await else { return Ok(()) };
        let status = match &*previous {
            Some(previous) => self.device.wait_status_change(previous).await?,
            None => self.device.get_status(),
        };
        self.feed.set_item(previous.insert(status).clone().into());
        Ok(())
    }

    pub fn take_status(&self) -> Option<Status> {
        self.feed.take_item()
    }
}
