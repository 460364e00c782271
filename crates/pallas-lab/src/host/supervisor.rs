//! The thread that owns a shard's node processes.

use std::collections::HashMap;
use std::net::TcpStream;
use std::path::Path;
use std::process::Child;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::resources::{LoadSampler, ProcessTimes, read_process_memory};
use super::shim::DiskFault;
use super::{
    HostConfig, HostEvent, HttpEndpoint, Launch, NodeAction, NodeAddresses, NodeId, Step, TOKEN_FILE, corruption,
    process,
};
use crate::files;
use crate::ports::PortAllocator;

const LISTENER_POLL_PERIOD: Duration = Duration::from_millis(20);

type Monitor = fn(&mut Supervisor);

const MONITORS: [(Duration, Monitor); 7] = [
    (LISTENER_POLL_PERIOD, Supervisor::detect_listeners),
    (Duration::from_millis(100), |supervisor| supervisor.report_times(|node| matches!(node, NodeId::Server(_)))),
    (Duration::from_secs(2), |supervisor| supervisor.report_times(|node| matches!(node, NodeId::Device(_)))),
    (Duration::from_millis(250), Supervisor::enforce_server_memory),
    (Duration::from_millis(500), Supervisor::detect_crashes),
    (Duration::from_secs(1), Supervisor::report_load),
    (Duration::from_secs(5), Supervisor::report_storage_use),
];

struct NodeProcess {
    child: Child,
    launch: Launch,
    is_listening: bool,
    start: Instant,
    times: ProcessTimes,
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub struct Supervisor {
    config: HostConfig,
    emit_event: Box<dyn Fn(HostEvent) + Send>,
    processes: HashMap<NodeId, NodeProcess>,
    /// A node keeps its addresses across restarts.
    addresses: HashMap<NodeId, NodeAddresses>,
    ports: PortAllocator,
    load_sampler: LoadSampler,
}

impl Supervisor {
    pub fn new(config: HostConfig, emit_event: Box<dyn Fn(HostEvent) + Send>) -> Self {
        let (processes, addresses, ports, load_sampler) = Default::default();
        Self { config, emit_event, processes, addresses, ports, load_sampler }
    }

    /// Executes `steps` and runs the monitors until the sender is dropped, then kills all nodes.
    pub fn run_steps(mut self, steps: &Receiver<Step>) {
        let mut last_runs = [Instant::now(); MONITORS.len()];
        loop {
            match steps.recv_timeout(LISTENER_POLL_PERIOD) {
                Ok(Step { sequence, node, action }) => {
                    let error = self.apply_action(node, action).err().map(|error| format!("{error:#}"));
                    (self.emit_event)(HostEvent::StepFinished { sequence, error });
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            for ((period, monitor), last_run) in MONITORS.iter().zip(&mut last_runs) {
                if last_run.elapsed() >= *period {
                    monitor(&mut self);
                    *last_run = Instant::now();
                }
            }
        }
    }

    fn apply_action(&mut self, node: NodeId, action: NodeAction) -> Result<()> {
        let data_directory = self.config.get_data_directory(node);
        let snapshot_directory = self.config.directories.get_snapshot_directory(&self.config.format_name(node));
        let shim = self.config.get_shim(node);
        match action {
            NodeAction::Start { launch, credential } => self.start_node(node, launch, &credential),
            NodeAction::Kill => {
                self.detect_crash(node);
                self.processes.remove(&node);
                Ok(())
            }
            NodeAction::Pause => self.signal_node(node, process::pause_process),
            NodeAction::Resume => self.signal_node(node, process::resume_process),
            NodeAction::DiscardUnsynced => shim.discard_unsynced_writes(&data_directory),
            NodeAction::Erase => shim.clear_state().and_then(|()| files::remove_directory(&data_directory)),
            NodeAction::Rollback => {
                shim.clear_state().and_then(|()| files::copy_directory(&snapshot_directory, &data_directory))
            }
            NodeAction::Corrupt { seed } => corruption::flip_bits(&data_directory, seed),
            NodeAction::DamageFile { seed } => corruption::damage_file(&data_directory, seed),
            NodeAction::Snapshot => self.copy_data_directory(node, &snapshot_directory),
            NodeAction::CopyTo(clone) => self.copy_data_directory(node, &self.config.get_data_directory(clone)),
            NodeAction::SetDiskFull(is_full) => shim.set_disk_fault(DiskFault::Full, is_full),
            NodeAction::ApplyRekey { order } => self.config.apply_rekey_order(node, &order),
        }
    }

    fn start_node(&mut self, node: NodeId, launch: Launch, credential: &[u8]) -> Result<()> {
        if self.processes.contains_key(&node) {
            return Ok(());
        }
        let addresses = self.assign_addresses(node)?;
        // The link emulator must know a server before its first beacon.
        (self.emit_event)(HostEvent::Started { node, addresses });
        let child = self.config.spawn_node(node, launch, credential, addresses)?;
        let (start, times) = (Instant::now(), ProcessTimes::default());
        self.processes.insert(node, NodeProcess { child, launch, is_listening: false, start, times });
        Ok(())
    }

    fn assign_addresses(&mut self, node: NodeId) -> Result<NodeAddresses> {
        if let Some(addresses) = self.addresses.get(&node) {
            return Ok(*addresses);
        }
        let mut allocate_address = || self.ports.allocate_address(self.config.ip);
        let listen = allocate_address()?;
        let is_device = matches!(node, NodeId::Device(_));
        let beacon = is_device.then(&mut allocate_address).transpose()?;
        let peer = is_device.then(allocate_address).transpose()?;
        Ok(*self.addresses.entry(node).or_insert(NodeAddresses { listen, beacon, peer }))
    }

    fn signal_node(&self, node: NodeId, send_signal: fn(&Child) -> Result<()>) -> Result<()> {
        self.processes.get(&node).map_or(Ok(()), |process| send_signal(&process.child))
    }

    /// Pauses the node meanwhile, so that the copy is a state that a crash could have left.
    fn copy_data_directory(&self, node: NodeId, destination: &Path) -> Result<()> {
        self.signal_node(node, process::pause_process)?;
        files::copy_directory(&self.config.get_data_directory(node), destination)?;
        self.signal_node(node, process::resume_process)
    }

    fn list_running_nodes(&self) -> Vec<NodeId> {
        self.processes.keys().copied().collect()
    }

    fn detect_listeners(&mut self) {
        for (&node, process) in self.processes.iter_mut().filter(|(_, process)| !process.is_listening) {
            let address = self.addresses[&node].listen;
            if TcpStream::connect(address).is_err() {
                continue;
            }
            let token = std::fs::read_to_string(self.config.get_data_directory(node).join(TOKEN_FILE)).ok();
            let token = token.map(|text| text.trim().to_owned()).filter(|token| !token.is_empty());
            if token.is_some() || matches!(node, NodeId::Server(_)) {
                process.is_listening = true;
                (self.emit_event)(HostEvent::Listening { node, endpoint: HttpEndpoint { address, token } });
            }
        }
    }

    fn detect_crashes(&mut self) {
        self.list_running_nodes().into_iter().for_each(|node| self.detect_crash(node));
    }

    fn detect_crash(&mut self, node: NodeId) {
        if let Some(Ok(Some(status))) = self.processes.get_mut(&node).map(|process| process.child.try_wait()) {
            self.report_crash(node, format!("ended with {status}"));
        }
    }

    fn report_crash(&mut self, node: NodeId, cause: String) {
        self.processes.remove(&node);
        let log_path = self.config.directories.get_log_path(&self.config.format_name(node));
        (self.emit_event)(HostEvent::Crashed { node, reason: format!("{cause}; see {}", log_path.display()) });
    }

    /// Reports each server's peak memory, and kills one above the scenario's limit as the kernel would.
    fn enforce_server_memory(&mut self) {
        for node in self.list_running_nodes() {
            let NodeId::Server(server) = node else { continue };
            let NodeProcess { child, launch, .. } = &self.processes[&node];
            let Some(memory) = read_process_memory(child.id()) else { continue };
            (self.emit_event)(HostEvent::ServerUsage { server, peak_rss_bytes: memory.peak_resident_bytes });
            if let Some(limit) = self.config.scenario.server.memory
                && launch.is_live
                && memory.anonymous_bytes > limit.0
            {
                self.report_crash(node, format!("exceeded server.memory with {} bytes", memory.anonymous_bytes));
            }
        }
    }

    fn report_times(&mut self, is_selected: fn(NodeId) -> bool) {
        for (&node, process) in &mut self.processes {
            if process.launch.is_live && is_selected(node) {
                process.times.add_sample(process.child.id(), process.start);
                (self.emit_event)(HostEvent::Times { node, times: process.times });
            }
        }
    }

    fn report_load(&mut self) {
        if let Some(load) = self.load_sampler.sample_load() {
            (self.emit_event)(HostEvent::Load(load));
        }
    }

    fn report_storage_use(&mut self) {
        for &node in self.processes.keys() {
            if let NodeId::Device(device) = node {
                let bytes = files::sum_file_sizes(&self.config.get_data_directory(node));
                (self.emit_event)(HostEvent::StorageUse { device, bytes });
            }
        }
    }
}
