//! The API that apps call.

mod attachments;
mod cursors;
mod deferred_reads;
mod feeds;
mod findings;
mod indexes;
mod reads;
mod schemas;
#[cfg(test)]
mod tests;
mod uploads;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::RecordKey;
use pallas_device_core::ClientError;
use pallas_device_core::storage::StorageError;
use pallas_wire::access_point::AccessPoint;
use pallas_wire::ids::Epoch;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

pub use self::attachments::{
    ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey, AttachmentUpload, MAX_ATTACHMENT_BYTES,
};
pub use self::cursors::ChangeCursor;
use self::cursors::ShownPositions;
pub use self::deferred_reads::DeferredReads;
use self::deferred_reads::ReadRecording;
pub use self::feeds::ChangeFeed;
pub use self::findings::list_figures;
pub use self::reads::{Answer, ConflictPage, EntryPage, ListOptions, RecordPage};
pub(crate) use self::writes::get_time_ms;
use crate::runtime::{Command, Engine, HostEvent, NetworkMonitor, Responder, start_driver};
use crate::{DeviceOptions, OpenError, PowerNeeds, Status};

/// A call that waits this long for the storage thread fails, although it may still take effect.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(20);

/// A handle to an open device. Clones share it, and dropping the last one closes it.
#[derive(Clone)]
pub struct Device {
    commands: mpsc::Sender<Command>,
    status: watch::Receiver<Status>,
    network: NetworkMonitor,
    read_recording: ReadRecording,
    shown_positions: Arc<Mutex<ShownPositions>>,
}

pub fn create_key(collection: &str, id: &str) -> RecordKey {
    RecordKey { collection: collection.to_owned(), id: id.to_owned() }
}

impl Device {
    /// Opens or creates the store, and starts to look for the site's server. It works at once, offline too.
    ///
    /// Connections run on the caller's tokio runtime, which may be single-threaded; storage has a thread of its own.
    pub async fn open(options: DeviceOptions) -> Result<Self, OpenError> {
        let (commands, status, network) = start_driver(options).await?;
        Ok(Self { commands, status, network, read_recording: ReadRecording::Queued, shown_positions: Arc::default() })
    }

    /// Closes the device for all clones, and waits until its data directory can be opened again.
    pub async fn close(&self) {
        let _ = self.send_host_event(HostEvent::Close).await;
        let _ = self.status.clone().wait_for(|_| false).await;
    }

    /// Never waits for the disk or the network.
    pub fn get_status(&self) -> Status {
        Status { network: self.network.get_status(), ..self.status.borrow().clone() }
    }

    /// Asks each connected server, certified or not, for the JSON behind its status page. Omits those that do not answer.
    pub async fn query_server_statuses(&self) -> Vec<Vec<u8>> {
        match self.send_command(STORAGE_TIMEOUT, Command::GetEndpoint).await {
            Ok(Some(endpoint)) => endpoint.query_statuses().await,
            Ok(None) | Err(_) => Vec::new(),
        }
    }

    /// Waits until the status differs visibly from `previous`, and returns it.
    pub async fn wait_status_change(&self, previous: &Status) -> Result<Status, ClientError> {
        self.wait_for_status(|status| status.differs_visibly(previous)).await
    }

    /// Tells the server whether the device is on a charger. It prefers such devices for work that drains a battery.
    pub async fn set_charging(&self, is_charging: bool) -> Result<(), ClientError> {
        self.send_host_event(HostEvent::Charging(is_charging)).await
    }

    /// Closes all sockets, so that the server replaces this device at once. Local reads and writes still work.
    pub async fn suspend(&self) -> Result<(), ClientError> {
        self.send_host_event(HostEvent::Suspended(true)).await
    }

    /// Ends [`Self::suspend`].
    pub async fn resume(&self) -> Result<(), ClientError> {
        self.send_host_event(HostEvent::Suspended(false)).await
    }

    /// Runs one round from a scheduled job: finds the server, saves pending writes and serves the site's requests.
    ///
    /// Returns when the round has ended, or after `timeout`. In the second case the round goes on, and the result asks
    /// for the wake lock. A suspended device opens its sockets only for the round.
    pub async fn run_scheduled_work(&self, timeout: Duration) -> Result<PowerNeeds, ClientError> {
        let run_round = async {
            self.send_host_event(HostEvent::StartRound).await?;
            let is_always_on = |status: &Status| status.is_charging && !status.is_suspended;
            self.wait_for_status(|status| !status.power.needs_wake_lock || is_always_on(status)).await
        };
        match tokio::time::timeout(timeout, run_round).await {
            Ok(status) => Ok(status?.power),
            Err(_) => Ok(PowerNeeds { needs_wake_lock: true, ..self.get_status().power }),
        }
    }

    /// Searches for the server at once, after the host has joined another network or changed its address.
    pub async fn notify_network_change(&self) -> Result<(), ClientError> {
        self.send_host_event(HostEvent::NetworkChange).await
    }

    /// Tells the server which Wi-Fi access point the host uses, so that devices in different cells send at once.
    /// `None`, and the system's placeholders, mean unknown.
    pub async fn set_access_point(&self, frequency_mhz: Option<i32>, bssid: Option<&str>) -> Result<(), ClientError> {
        let access_point =
            AccessPoint::parse(frequency_mhz, bssid).map_err(|error| ClientError::InvalidRequest(error.to_string()))?;
        self.send_host_event(HostEvent::AccessPoint(access_point)).await
    }

    fn get_epoch(&self) -> Epoch {
        self.status.borrow().epoch.into()
    }

    async fn wait_for_status(&self, predicate: impl FnMut(&Status) -> bool) -> Result<Status, ClientError> {
        self.status.clone().wait_for(predicate).await.map(|status| status.clone()).map_err(|_| ClientError::Closed)
    }

    /// Explains why the storage thread has ended.
    async fn get_closing_error(&self) -> ClientError {
        let _ = self.status.clone().wait_for(|_| false).await;
        self.status.borrow().storage.error.clone().map_or(ClientError::Closed, |error| StorageError::Io(error).into())
    }

    async fn send_host_event(&self, event: HostEvent) -> Result<(), ClientError> {
        self.send_command(STORAGE_TIMEOUT, |responder| Command::Host(event, responder)).await
    }

    /// Runs `operation` on the storage thread, and returns its result once it is durable.
    async fn call_engine<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Engine) -> Result<T, ClientError> + Send + 'static,
    ) -> Result<T, ClientError> {
        self.send_command(STORAGE_TIMEOUT, |responder| Command::create_call(operation, responder)).await
    }

    async fn send_command<T>(
        &self,
        timeout: Duration,
        create_command: impl FnOnce(Responder<T>) -> Command,
    ) -> Result<T, ClientError> {
        let exchange = async {
            let (responder, response) = oneshot::channel();
            // A command that cannot be sent drops its responder.
            let _ = self.commands.send(create_command(responder)).await;
            match response.await {
                Ok(result) => result,
                Err(_) => Err(self.get_closing_error().await),
            }
        };
        let result = tokio::time::timeout(timeout, exchange).await;
        result.map_err(|_| StorageError::Io(format!("no response within {} s", timeout.as_secs())))?
    }
}
