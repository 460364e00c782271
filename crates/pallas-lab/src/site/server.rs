//! The coordinator's view of a server: its polled status and the scenario's actions on it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Node, Request, Site};
use crate::checker::{Event, Fault, ServerState, ServerStatus};
use crate::host::NodeAction;
use crate::polling::POLL_PERIOD;
use crate::scenario::ServerAction;

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// How often an unchanged status is recorded, and a serving server is polled.
const STATUS_RECORD_PERIOD: Duration = Duration::from_millis(250);

pub struct Server {
    pub node: Arc<Node>,
    pub peak_rss_bytes: AtomicU64,
    /// `None` while the server does not answer.
    observation: Mutex<Option<Arc<Observation>>>,
}

/// A response to the server's `GET /v1/status`.
#[derive(Debug, Deserialize)]
pub struct Observation {
    #[serde(flatten)]
    pub status: ServerStatus,
    pub voters: Vec<Member>,
    pub ensemble: Vec<Member>,
    pub connected_device_count: usize,
    pub archive: ArchiveStatus,
    pub needed_devices: Option<serde::de::IgnoredAny>,
    findings: Vec<serde_json::Value>,
    #[serde(default)]
    keys: serde_json::Value,
}

impl Observation {
    /// Returns whether the first finding says that work is being saved.
    pub fn claims_saving(&self) -> bool {
        self.status.state == ServerState::Serving && self.findings.first().is_some_and(|first| first["level"] == "ok")
    }

    /// Returns whether part of the history still has an earlier key than the current one.
    pub fn is_rewriting(&self) -> bool {
        !self.keys["current_key"].is_null() && self.keys["is_rewrite_complete"] == false
    }

    /// Returns whether the server serves, and has every stripe on its disk.
    pub fn has_complete_copy(&self) -> bool {
        self.status.state == ServerState::Serving && self.archive.details["deferred_attachments"].is_null()
    }

    /// Returns how many devices could fail, if the status says that the site could rebuild.
    pub fn get_rebuild_margin(&self) -> Option<usize> {
        self.archive.details["readiness"]["now"]["margin"].as_u64().map(|margin| margin as usize)
    }
}

#[derive(Debug, Deserialize)]
pub struct Member {
    pub name: String,
    pub is_online: bool,
}

#[derive(Debug, Deserialize)]
pub struct ArchiveStatus {
    pub stored_bytes: u64,
    pub restore: Option<RestoreProgress>,
    /// The other members, which the lab only copies into its report.
    #[serde(flatten)]
    pub details: serde_json::Value,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct RestoreProgress {
    pub verified_bytes: u64,
    /// Zero until the manifest has been read.
    pub fetched_bytes: u64,
    pub total_bytes: u64,
}

/// The first moment at which a server was seen serving in an epoch.
#[derive(Clone, Debug, Serialize)]
pub struct EpochStart {
    pub time_s: f64,
    pub epoch: u64,
    pub server: String,
}

impl Server {
    pub(super) fn new(node: Node) -> Self {
        Self { node: Arc::new(node), peak_rss_bytes: AtomicU64::new(0), observation: Mutex::new(None) }
    }

    pub fn get_observation(&self) -> Option<Arc<Observation>> {
        self.observation.lock().clone().filter(|_| self.is_active())
    }

    pub(super) fn clear_observation(&self) {
        *self.observation.lock() = None;
    }

    pub fn get_state(&self) -> Option<ServerState> {
        self.get_observation().map(|observation| observation.status.state)
    }

    pub fn is_serving(&self) -> bool {
        self.get_state() == Some(ServerState::Serving)
    }

    pub fn is_elected(&self) -> bool {
        matches!(self.get_state(), Some(ServerState::Restoring | ServerState::Serving))
    }

    /// Returns whether the process is running and not paused.
    pub fn is_active(&self) -> bool {
        let process = self.node.get_process();
        process.is_running && !process.is_paused
    }
}

impl Site {
    /// Returns the active server that is closest to serving: the one that serves or restores in the highest epoch.
    pub fn find_leading_server(&self) -> Option<&Arc<Server>> {
        self.servers
            .iter()
            .filter(|server| server.is_active())
            .max_by_key(|server| Some((server.is_elected(), server.get_observation()?.status.epoch)))
    }

    /// Returns whether `device` is connected to the leading server, and that one serves.
    pub fn is_served(&self, device: &super::Device) -> bool {
        self.find_leading_server()
            .is_some_and(|server| server.is_serving() && self.is_connected_to(device, &server.node))
    }

    pub fn find_restore_progress(&self) -> Option<RestoreProgress> {
        self.find_leading_server().filter(|server| !server.is_serving())?.get_observation()?.archive.restore
    }

    /// Returns the last status of a serving server, which outlives that server.
    pub fn get_last_serving_observation(&self) -> Option<Arc<Observation>> {
        self.last_serving_observation.lock().clone()
    }

    pub(super) async fn monitor_server(self: Arc<Self>, server: Arc<Server>) {
        let mut last_record_time = Instant::now();
        loop {
            server.node.wait_until_listening().await;
            let (sent_us, start_count) = (self.recorder.get_time_us(), server.node.get_process().start_count);
            let observation = self.fetch_status::<Observation>(&server.node).await.map(Arc::new);
            let observation = observation.filter(|_| server.node.get_process().start_count == start_count);
            let previous_state = server.get_state();
            server.observation.lock().clone_from(&observation);
            if let Some(observation) = observation {
                let (node, status) = (server.node.name.clone(), observation.status);
                let has_changed = previous_state != Some(status.state);
                if has_changed {
                    self.observer.on_server_state(&self, &node, status);
                }
                if has_changed || last_record_time.elapsed() >= STATUS_RECORD_PERIOD {
                    self.record_live_event(Event::ServerStatus { node, sent_us, status });
                    last_record_time = Instant::now();
                }
                if status.state == ServerState::Serving {
                    self.track_serving_server(&server, observation);
                }
            }
            tokio::time::sleep(if server.is_serving() { STATUS_RECORD_PERIOD } else { 2 * POLL_PERIOD }).await;
        }
    }

    pub async fn fetch_status<T: serde::de::DeserializeOwned>(&self, node: &Node) -> Option<T> {
        let response = self.send_request(node, &Request::new_get("/v1/status", STATUS_TIMEOUT)).await.ok()?;
        self.parse_response(node, &response, |_, body| serde_json::from_slice(body))
    }

    fn track_serving_server(&self, server: &Server, observation: Arc<Observation>) {
        let epoch = observation.status.epoch;
        let mut epochs = self.epochs.lock();
        let last_epoch = epochs.last().map(|start| start.epoch);
        if Some(epoch) > last_epoch {
            epochs.push(EpochStart {
                time_s: self.get_live_time().as_secs_f64(),
                epoch,
                server: server.node.name.clone(),
            });
        }
        if Some(epoch) >= last_epoch {
            *self.last_serving_observation.lock() = Some(observation);
        }
    }

    pub async fn apply_server_action(&self, server: &Server, action: &ServerAction) -> Result<()> {
        let node = &server.node;
        let _guard = node.action_lock.lock().await;
        match action {
            ServerAction::Start { segment, clock_offset, site } => {
                if node.get_process().is_running {
                    self.stop_node(node, Fault::Kill, None).await?;
                }
                self.fleet.ensure_server_credential(&node.name, site.as_deref())?;
                self.link.lock_topology().segments.extend(segment.clone().map(|segment| (node.id, segment)));
                node.process.lock().launch.clock_offset_s = clock_offset.map_or(0, |offset| offset.0 / 1000);
                server.peak_rss_bytes.store(0, Ordering::Relaxed);
                self.start_node(node).await
            }
            ServerAction::Kill => self.stop_node(node, Fault::Kill, None).await,
            ServerAction::PowerLoss => self.stop_node(node, Fault::PowerLoss, Some(NodeAction::DiscardUnsynced)).await,
            ServerAction::Destroy => self.stop_node(node, Fault::Destroy, Some(NodeAction::Erase)).await,
            ServerAction::Snapshot => {
                self.record_fault(node, Fault::Snapshot);
                self.execute_step(node, NodeAction::Snapshot).await
            }
            ServerAction::Rollback => self.stop_node(node, Fault::Rollback, Some(NodeAction::Rollback)).await,
            ServerAction::Rekey => {
                self.execute_step(node, NodeAction::ApplyRekey { order: self.fleet.sign_rekey_order()? }).await
            }
            ServerAction::Pause => self.set_paused(node, true).await,
            ServerAction::Resume => self.set_paused(node, false).await,
        }
    }

    async fn set_paused(&self, node: &Node, is_paused: bool) -> Result<()> {
        let (action, name) = if is_paused { (NodeAction::Pause, "pause") } else { (NodeAction::Resume, "resume") };
        self.execute_step(node, action).await?;
        node.process.lock().is_paused = is_paused;
        self.record_fault(node, Fault::Other { action: name.to_owned() });
        Ok(())
    }
}
