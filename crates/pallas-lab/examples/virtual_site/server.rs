//! The driver of a server: the real state machine and transport, on a disk in memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WriteId, WritePosition};
use pallas_codec::keyring::Keyring;
use pallas_net::{Credential, Endpoint, ServerNetworkOptions, start_server_on_socket};
use pallas_server_core::archive::memory_workspace::{MemoryFiles, MemoryWorkspace};
use pallas_server_core::archive::worker::run_work;
use pallas_server_core::archive::{AdminRequest, ArchiveConfig, ArchiveEffect, ArchiveEvent, RequestId};
use pallas_server_core::merge_policy::MergePolicy;
use pallas_server_core::{Effect, Event, GenesisState, Server, ServerConfig, ServerState};
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::DeviceMessage;
use pallas_wire::time::Instant;
use parking_lot::Mutex;
use rand::RngCore;
use tokio::sync::mpsc;

use crate::network::{BROADCAST_ADDRESS, SharedNetwork, VirtualSocket, get_server_address};
use crate::store::LogIndex;
use crate::wait_until;

const HISTORY_ENTRY_BYTES: usize = 300;
/// The time in which the disk and the record store complete an effect.
const COMPLETION_DELAY: Duration = Duration::from_millis(2);

pub struct ServerNode {
    pub machine: Server,
    endpoint: Endpoint,
    network: SharedNetwork,
    keyring: Keyring,
    workspace: MemoryWorkspace<LogEntry>,
    pub log_index: LogIndex,
    start_time: tokio::time::Instant,
    completions: VecDeque<(Instant, Event)>,
    admin_reply_count: usize,
}

pub type SharedServer = Arc<Mutex<ServerNode>>;

/// Starts an empty server. Only that of index 0 creates the site.
pub fn start_server(network: &SharedNetwork, index: usize, credential: &Credential, stripe_kb: usize) -> SharedServer {
    let listen = get_server_address(index);
    let options = ServerNetworkOptions { listen, multicast: false, beacon_targets: vec![BROADCAST_ADDRESS] };
    let (endpoint, events) = start_server_on_socket(credential, options, VirtualSocket::bind(network, listen)).unwrap();
    let keyring = Keyring::new(credential.data_key().unwrap().clone());
    let config = ServerConfig {
        site: credential.site().clone(),
        signing_key: credential.signing_key().clone(),
        keyring: keyring.clone(),
        genesis: if index == 0 { GenesisState::Pending } else { GenesisState::Absent },
        // Segments in memory compress less than real ones, so the first seal would start a full merge.
        archive: ArchiveConfig { merge_policy: MergePolicy::TimeOrdered, ..ArchiveConfig::default() },
        random_seed: rand::random(),
    };
    let node = Arc::new(Mutex::new(ServerNode {
        machine: Server::new(Instant::default(), config),
        endpoint,
        network: network.clone(),
        keyring,
        workspace: MemoryWorkspace::new(MemoryFiles::default(), stripe_kb * 1_000 / HISTORY_ENTRY_BYTES),
        log_index: LogIndex::default(),
        start_time: tokio::time::Instant::now(),
        completions: VecDeque::new(),
        admin_reply_count: 0,
    }));
    tokio::spawn(run_server(Arc::downgrade(&node), events));
    node
}

async fn run_server(node: std::sync::Weak<Mutex<ServerNode>>, mut events: mpsc::Receiver<pallas_net::Event>) {
    let mut network_event = None;
    while let Some(deadline) = node.upgrade().map(|node| node.lock().run_step(network_event.take())) {
        network_event = tokio::time::timeout_at(deadline, events.recv()).await.ok().flatten();
    }
}

/// Imports and seals `byte_count` incompressible bytes.
pub async fn import_history(server: &SharedServer, byte_count: usize) {
    let session = RequestId(0);
    wait_until(|| server.lock().machine.get_state() == ServerState::Serving).await;
    server.lock().send_admin_request(AdminRequest::BeginImport);
    wait_until(|| server.lock().admin_reply_count == 1).await;
    let first_position = server.lock().workspace.log.len() as u64 + 1;
    let last_position = first_position + (byte_count / HISTORY_ENTRY_BYTES) as u64;
    server.lock().workspace.log.extend((first_position..=last_position).map(create_history_entry));
    let positions = WritePosition(first_position)..=WritePosition(last_position);
    server.lock().send_admin_request(AdminRequest::ImportSegment { session, positions });
    wait_until(|| server.lock().admin_reply_count == 2).await;
    server.lock().send_admin_request(AdminRequest::EndImport { session });
}

fn create_history_entry(position: u64) -> LogEntry {
    let mut value = vec![0; HISTORY_ENTRY_BYTES];
    rand::rng().fill_bytes(&mut value);
    LogEntry {
        position: WritePosition(position),
        write_id: WriteId { producer: Default::default(), sequence: position },
        device: "import".into(),
        time_ms: 0,
        key: RecordKey { collection: "history".into(), id: String::new() },
        operation: Operation::Put,
        value: value.into(),
        outcome: Outcome::Applied,
    }
}

impl ServerNode {
    pub fn get_time(&self) -> Instant {
        Instant(self.start_time.elapsed())
    }

    fn send_admin_request(&mut self, body: AdminRequest) {
        self.handle_event(Event::Archive(ArchiveEvent::Requested { request: RequestId(0), body }));
    }

    /// Handles `network_event` and whatever is due, and returns the next deadline.
    fn run_step(&mut self, network_event: Option<pallas_net::Event>) -> tokio::time::Instant {
        let now = self.get_time();
        let event = network_event.map_or(Event::Timer, |event| self.decode_event(event));
        self.handle_event(event);
        while let Some((_, event)) = self.completions.pop_front_if(|(time, _)| *time <= now) {
            self.handle_event(event);
        }
        let completion_time = self.completions.front().map(|&(time, _)| time);
        let deadline = completion_time.into_iter().fold(self.machine.next_deadline(), Instant::min);
        // A deadline that has passed must not keep the paused clock from advancing.
        self.start_time + deadline.0.max(now.0 + Duration::from_micros(1))
    }

    fn decode_event(&mut self, event: pallas_net::Event) -> Event {
        match event {
            pallas_net::Event::Connected { id, peer, .. } => Event::Connected { connection: id, peer: *peer },
            pallas_net::Event::Disconnected { id } => Event::Disconnected { connection: id },
            pallas_net::Event::Burst { id, progress } => {
                self.record_measurements(id);
                self.machine.record_burst_progress(self.get_time(), id, progress);
                Event::Timer
            }
            pallas_net::Event::Message { id, bytes } => {
                self.record_measurements(id);
                let message = DeviceMessage::decode(&bytes).unwrap();
                self.network.lock().count_message(true, &message);
                Event::Message { connection: id, message }
            }
        }
    }

    fn record_measurements(&mut self, id: ConnectionId) {
        if let Some(measurements) = self.endpoint.take_measurements(id) {
            self.machine.record_measurements(self.get_time(), id, measurements);
        }
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.get_time();
        self.machine.record_link_load(now, self.endpoint.take_link_load());
        self.machine.handle(now, event);
        self.endpoint.apply_link_plan(self.start_time, self.machine.take_link_plan());
        while let Some(effect) = self.machine.poll_effect() {
            let completion = self.run_effect(effect);
            self.completions.extend(completion.map(|event| (now + COMPLETION_DELAY, event)));
        }
    }

    fn run_effect(&mut self, effect: Effect) -> Option<Event> {
        match effect {
            Effect::Send { connection, message } => {
                self.network.lock().count_message(false, &message);
                self.endpoint.send_message(connection, message.to_outgoing());
            }
            Effect::Close(connection) => self.endpoint.close(connection),
            Effect::StoreGenesis(_) => return Some(Event::GenesisStored),
            Effect::AppendBatch { hash, .. } => return Some(Event::BatchDurable(hash)),
            Effect::StoreValue(_) => {}
            Effect::LoadBatches => return Some(Event::BatchesLoaded(Vec::new())),
            Effect::Store { epoch, effect } => {
                return Some(Event::Store { epoch, event: self.log_index.run_effect(&mut self.workspace.log, effect) });
            }
            Effect::Archive(ArchiveEffect::Run { job, work, .. }) => {
                let result = run_work(&mut self.workspace, &self.keyring, work);
                return Some(Event::Archive(ArchiveEvent::Finished { job, result }));
            }
            Effect::Archive(ArchiveEffect::Reply { result, .. }) => {
                result.expect("the import succeeds");
                self.admin_reply_count += 1;
            }
            effect => panic!("no scenario expects {effect:?}"),
        }
        None
    }
}
