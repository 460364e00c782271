//! The device's endpoint, which exists only while the device is awake and its store works.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use pallas_device_core::{Input, PeerInput, PeerOutput};
use pallas_net::files::replace_file;
use pallas_net::{
    Credential, DeviceNetworkOptions, Discovery, Endpoint, Event, NetworkError, PeerEndpoint, PeerEvent, SocketError,
    start_device,
};
use pallas_wire::airtime::LinkAdvice;
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::{DeviceMessage, ServerMessage};
use pallas_wire::transport::DiscoveryMode;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::peers::{decode_peer_event, deliver_peer_output};
use crate::{DeviceOptions, NetworkStatus};

/// Holds the last known addresses of servers, one per line, newest first (rule S1).
const ADDRESS_FILE: &str = "server-addresses";
const MAX_KNOWN_ADDRESSES: usize = 4;

struct ActiveEndpoint {
    endpoint: Endpoint,
    discovery: Discovery,
    events: mpsc::Receiver<Event>,
    connections: Vec<ConnectionId>,
    peers: Option<PeerEndpoint>,
}

pub enum NetworkEvent {
    Server(Event),
    ServerDialed,
    Peer(PeerEvent),
}

/// Reads the endpoint's counters from any thread. They change without waking the storage thread.
#[derive(Clone, Default)]
pub struct NetworkMonitor(Arc<Mutex<MonitorState>>);

#[derive(Default)]
struct MonitorState {
    previous_totals: NetworkStatus,
    endpoint: Option<(Endpoint, Discovery)>,
}

impl NetworkMonitor {
    pub fn get_status(&self) -> NetworkStatus {
        let MonitorState { previous_totals, endpoint } = &*self.0.lock();
        let Some((endpoint, discovery)) = endpoint else { return previous_totals.clone() };
        let (statistics, socket_error) = (endpoint.get_statistics(), discovery.get_socket_error());
        NetworkStatus {
            sent_bytes: previous_totals.sent_bytes + statistics.sent_message_bytes,
            received_bytes: previous_totals.received_bytes + statistics.received_message_bytes,
            sent_packets: previous_totals.sent_packets + statistics.sent_packets,
            received_packets: previous_totals.received_packets + statistics.received_packets,
            error: socket_error
                .map(|error| error.to_string())
                .or(statistics.last_refusal.map(|refusal| refusal.to_string())),
        }
    }

    fn replace_endpoint(&self, endpoint: Option<(Endpoint, Discovery)>) {
        let previous_totals = self.get_status();
        *self.0.lock() = MonitorState { previous_totals, endpoint };
    }
}

pub struct Network {
    /// The app's runtime, on which connections go on while the storage thread waits for an fsync.
    runtime: Handle,
    credential: Credential,
    options: DeviceNetworkOptions,
    address_path: PathBuf,
    known_addresses: Vec<SocketAddr>,
    active: Option<ActiveEndpoint>,
    pub monitor: NetworkMonitor,
}

impl Network {
    pub fn new(runtime: Handle, options: &DeviceOptions) -> Self {
        let address_path = options.data_directory.join(ADDRESS_FILE);
        let address_lines = std::fs::read_to_string(&address_path).unwrap_or_default();
        Self {
            runtime,
            credential: options.credential.clone(),
            options: options.network.clone(),
            address_path,
            known_addresses: address_lines.lines().filter_map(|line| line.parse().ok()).collect(),
            active: None,
            monitor: NetworkMonitor::default(),
        }
    }

    pub fn start(&mut self) -> Result<(), NetworkError> {
        if self.active.is_none() {
            let mut options = self.options.clone();
            options.probe_addresses.extend(&self.known_addresses);
            let _runtime_guard = self.runtime.enter();
            let result = start_device(&self.credential, options);
            self.monitor.0.lock().previous_totals.error = result.as_ref().err().map(describe_error);
            let (endpoint, discovery, events) = result?;
            self.monitor.replace_endpoint(Some((endpoint.clone(), discovery.clone())));
            let peers = PeerEndpoint::start(&self.credential, &self.options, &discovery);
            self.active = Some(ActiveEndpoint { endpoint, discovery, events, connections: Vec::new(), peers });
        }
        Ok(())
    }

    /// Returns the connections that this closes. No event reports them.
    pub fn stop(&mut self) -> Vec<ConnectionId> {
        self.monitor.replace_endpoint(None);
        self.active.take().map(|active| active.connections).unwrap_or_default()
    }

    pub async fn receive_event(&mut self) -> Option<NetworkEvent> {
        let ActiveEndpoint { events, discovery, peers, .. } = self.active.as_mut()?;
        tokio::select! {
            biased;
            () = discovery.wait_for_dial() => Some(NetworkEvent::ServerDialed),
            event = events.recv() => event.map(NetworkEvent::Server),
            Some(event) = async { peers.as_mut()?.events.recv().await } => Some(NetworkEvent::Peer(event)),
        }
    }

    pub fn try_receive_event(&mut self) -> Option<NetworkEvent> {
        let ActiveEndpoint { events, peers, .. } = self.active.as_mut()?;
        let event = events.try_recv().ok().map(NetworkEvent::Server);
        event.or_else(|| peers.as_mut()?.events.try_recv().ok().map(NetworkEvent::Peer))
    }

    pub fn decode_event(&mut self, event: NetworkEvent) -> Option<Input> {
        match event {
            NetworkEvent::Server(event) => self.decode_server_event(event),
            NetworkEvent::ServerDialed => Some(Input::Peer(PeerInput::ServerDialed)),
            NetworkEvent::Peer(event) => {
                Some(Input::Peer(decode_peer_event(self.active.as_ref()?.peers.as_ref()?, event)))
            }
        }
    }

    pub fn deliver_peer_output(&mut self, output: PeerOutput) {
        if let Some(endpoint) = self.active.as_mut().and_then(|active| active.peers.as_mut()) {
            deliver_peer_output(endpoint, output);
        }
    }

    fn decode_server_event(&mut self, event: Event) -> Option<Input> {
        let active = self.active.as_mut()?;
        match event {
            Event::Connected { id, peer, address } => {
                active.connections.push(id);
                self.remember_address(address);
                Some(Input::Connected { connection: id, server: *peer })
            }
            Event::Message { id, bytes } => match ServerMessage::decode(&bytes) {
                Ok(message) => {
                    if message.cancels_reads() {
                        active.endpoint.cancel_messages(id);
                    }
                    Some(Input::Message { connection: id, message })
                }
                Err(error) => {
                    tracing::warn!(connection = id.0, %error, "closing the connection");
                    active.endpoint.close(id);
                    Some(Input::Disconnected { connection: id })
                }
            },
            Event::Burst { .. } => None,
            Event::Disconnected { id } => {
                active.connections.retain(|&other| other != id);
                Some(Input::Disconnected { connection: id })
            }
        }
    }

    pub fn send_message(&self, connection: ConnectionId, message: &DeviceMessage) {
        if let Some(active) = &self.active {
            active.endpoint.send_message(connection, message.to_outgoing());
        }
    }

    pub fn set_discovery_mode(&self, mode: DiscoveryMode) {
        self.active.iter().for_each(|active| active.discovery.set_mode(mode));
    }

    pub fn list_incompatible_servers(&self) -> Vec<Arc<str>> {
        let addresses = self.active.iter().flat_map(|active| active.discovery.list_incompatible_servers());
        addresses.map(|address| address.to_string().into()).collect()
    }

    pub fn set_link_advice(&self, advice: LinkAdvice) {
        self.active.iter().for_each(|active| active.endpoint.set_link_advice(advice));
    }

    pub fn close_connection(&self, connection: ConnectionId) {
        self.active.iter().for_each(|active| active.endpoint.close(connection));
    }

    pub fn set_certified_connection(&self, connection: Option<ConnectionId>) {
        self.active.iter().for_each(|active| active.endpoint.set_certified_connection(connection));
    }

    pub fn get_endpoint(&self) -> Option<Endpoint> {
        self.active.as_ref().map(|active| active.endpoint.clone())
    }

    pub fn notify_change(&self) {
        self.active.iter().for_each(|active| active.discovery.notify_network_change());
        self.active.iter().flat_map(|active| &active.peers).for_each(PeerEndpoint::notify_network_change);
    }

    fn remember_address(&mut self, address: SocketAddr) {
        if self.known_addresses.contains(&address) || self.options.probe_addresses.contains(&address) {
            return;
        }
        self.known_addresses.insert(0, address);
        self.known_addresses.truncate(MAX_KNOWN_ADDRESSES);
        let lines = String::from_iter(self.known_addresses.iter().map(|address| format!("{address}\n")));
        if let Err(error) = replace_file(&self.address_path, lines.as_bytes()) {
            tracing::warn!(%error, "the server's address will be forgotten at the next start");
        }
    }
}

/// Android refuses to create a socket for an app that lacks the permission.
pub fn is_permission_denied(error: &NetworkError) -> bool {
    matches!(error, NetworkError::Bind { address, cause } if cause.kind() == ErrorKind::PermissionDenied && address.port() == 0)
}

fn describe_error(error: &NetworkError) -> String {
    if is_permission_denied(error) { SocketError::PermissionDenied.to_string() } else { error.to_string() }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.stop();
    }
}
