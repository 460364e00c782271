//! Runs the servers and devices that one shard holds: their processes, their disks and the faults of both.

mod corruption;
mod directories;
mod launch;
pub mod process;
mod resources;
mod shim;
mod step;
mod supervisor;

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use anyhow::Result;
use parking_lot::Mutex;

use crate::files;
use crate::scenario::Scenario;
pub use directories::SiteDirectories;
use process::ProcessGroup;
pub use resources::{HostLoad, ProcessTimes};
pub use shim::{DiskFault, Shim};
pub use step::{HostEvent, HttpEndpoint, Launch, NodeAction, NodeAddresses, NodeId, Step};
use supervisor::Supervisor;

const TOKEN_FILE: &str = "http-token";

pub struct HostConfig {
    pub scenario: Scenario,
    /// The `pallas` program.
    pub binary: PathBuf,
    pub process_group: Arc<ProcessGroup>,
    pub directories: SiteDirectories,
    /// The address on which the nodes listen.
    pub ip: IpAddr,
    /// The link emulator's beacon socket.
    pub beacon_target: SocketAddr,
}

impl HostConfig {
    fn format_name(&self, node: NodeId) -> String {
        node.format_name(&self.scenario.list_server_names())
    }

    fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.directories.get_data_directory(&self.format_name(node))
    }

    fn get_shim(&self, node: NodeId) -> Shim {
        Shim::new(self.directories.get_shim_directory().join(self.format_name(node)))
    }
}

/// The handle of a supervisor thread, which executes steps in order.
pub struct Host {
    /// The queue holds at most one step per node, because the coordinator awaits each.
    supervisor: Mutex<Option<(mpsc::Sender<Step>, JoinHandle<()>)>>,
}

impl Host {
    /// Starts the supervisor, which calls `emit_event` from its thread.
    pub fn start(config: HostConfig, emit_event: impl Fn(HostEvent) + Send + 'static) -> Result<Self> {
        // Undo logs are never synced, so those from before a restart of the machine are invalid.
        files::remove_directory(&config.directories.get_shim_directory())?;
        files::create_directory(&config.directories.get_nodes_directory())?;
        files::create_directory(&config.directories.logs)?;
        let (sender, steps) = mpsc::channel();
        let supervisor = Supervisor::new(config, Box::new(emit_event));
        let thread = std::thread::Builder::new().name("host".to_owned()).spawn(move || supervisor.run_steps(&steps))?;
        Ok(Self { supervisor: Mutex::new(Some((sender, thread))) })
    }

    /// Queues `step`, which ends with [`HostEvent::StepFinished`]. After [`Self::stop_nodes`], it is ignored.
    pub fn submit_step(&self, step: Step) {
        if let Some((sender, _)) = &*self.supervisor.lock() {
            let _ = sender.send(step);
        }
    }

    /// Kills all nodes and blocks until they have exited.
    pub fn stop_nodes(&self) {
        let Some((sender, thread)) = self.supervisor.lock().take() else { return };
        drop(sender);
        let _ = thread.join();
    }
}
