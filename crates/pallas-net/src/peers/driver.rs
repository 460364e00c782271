//! The task that owns the socket for other devices: it sends beacons, dials and accepts.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::OptionFuture;
use pallas_wire::identity::Site;
use pallas_wire::ids::ConnectionId;
use pallas_wire::relay::{MAX_TEAM_NEIGHBOR_COUNT, PeerMode};
use tokio::sync::{broadcast, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::connection::{build_configs, exchange_messages};
use super::neighbors::{BeaconFields, Neighbors};
use super::{Command, DEFAULT_PEER_PORT, PeerEvent};
use crate::device::canonicalize_address;
use crate::discovery::device_socket::{DeviceSocket, ReplaceableSocket};
use crate::discovery::dns_sd::Browser;
use crate::discovery::socket::{BoundEndpoint, create_endpoint};
use crate::discovery::subnet::list_subnets;
use crate::discovery_packet::{Packet, PacketKind};
use crate::transport::quic::get_peer;
use crate::{BEACON_PORT, Credential, DeviceNetworkOptions};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The port of the previous endpoint is free within a few round trips.
const BIND_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// DNS-SD costs much more airtime than beacons, so it starts only if no broadcast beacon has arrived within this time.
const DNS_SD_DELAY: Duration = Duration::from_secs(3);

/// A stateless reset must be shorter than the packet that it answers.
const PROBE_PADDING: Bytes = Bytes::from_static(&[0; 48]);

/// A connection, or its handshake.
struct Connection {
    address: SocketAddr,
    start_time: Instant,
    outgoing: mpsc::UnboundedSender<Bytes>,
    quic: Option<quinn::Connection>,
    is_dialed: bool,
}

/// A connection whose handshake has finished, and the messages to send on it.
type Established = (quinn::Connection, mpsc::UnboundedReceiver<Bytes>);

struct Driver {
    site: Site,
    options: DeviceNetworkOptions,
    socket: Arc<DeviceSocket>,
    bound: BoundEndpoint,
    client_config: quinn::ClientConfig,
    mode: PeerMode,
    instance_id: u32,
    /// `None` while the endpoint is inactive.
    neighbors: Option<Neighbors>,
    /// When to start DNS-SD, unless broadcasts are known to work.
    dns_sd_time: Option<Instant>,
    dns_sd: Option<Browser>,
    /// The newest addresses from DNS-SD. They get beacons, like the configured ones.
    resolved_addresses: VecDeque<SocketAddr>,
    connections: BTreeMap<ConnectionId, Connection>,
    last_id: ConnectionId,
    /// Each task returns its connection id, and its connection unless that has failed or ended.
    tasks: JoinSet<(ConnectionId, Option<Established>)>,
    events: mpsc::Sender<PeerEvent>,
    reported_neighbor_count: usize,
}

/// Binds the socket when the endpoint is first active, and returns once `commands` is closed.
pub async fn run_driver(
    credential: Credential,
    options: DeviceNetworkOptions,
    mut commands: mpsc::UnboundedReceiver<Command>,
    mut beacons: broadcast::Receiver<(SocketAddr, Packet)>,
    events: mpsc::Sender<PeerEvent>,
) {
    let (mut mode, mut has_failed) = (PeerMode::Inactive, false);
    let mut driver = loop {
        tokio::select! {
            command = commands.recv() => match command {
                Some(Command::SetMode(value)) => mode = value,
                Some(_) => {}
                None => return,
            },
            () = tokio::time::sleep(BIND_RETRY_INTERVAL), if mode != PeerMode::Inactive => {}
        }
        match (mode != PeerMode::Inactive).then(|| Driver::bind(&credential, &options, &events)) {
            Some(Ok(driver)) => break driver,
            Some(Err(error)) if !std::mem::replace(&mut has_failed, true) => {
                tracing::warn!(%error, address = ?options.peers.listen, "cannot listen for other devices; retrying");
            }
            _ => {}
        }
    };
    driver.set_mode(mode);
    loop {
        let (beacon_time, dial_time) =
            (driver.neighbors.as_ref().map(Neighbors::get_beacon_time), driver.find_dial_time());
        let neighbor_count = driver.neighbors.as_ref().map_or(0, Neighbors::count_neighbors);
        tokio::select! {
            command = commands.recv() => match command {
                Some(command) => driver.handle_command(command),
                None => return driver.bound.quic.close(0_u8.into(), b""),
            },
            Some(()) = OptionFuture::from(beacon_time.map(sleep_until)) => driver.send_beacons(),
            Some(()) = OptionFuture::from(dial_time.map(sleep_until)) => driver.dial_neighbor(),
            Ok((source, packet)) = beacons.recv() => {
                if driver.handle_beacon(source, &packet) {
                    (driver.dns_sd_time, driver.dns_sd) = (None, None);
                }
            }
            Some(received) = driver.bound.packets.recv() => {
                driver.handle_beacon(received.source, &received.packet);
            }
            Some(Some(addresses)) = OptionFuture::from(driver.dns_sd.as_ref().map(Browser::resolve_node)) => {
                driver.record_resolution(addresses);
            }
            Some(incoming) = driver.bound.quic.accept() => driver.accept_connection(incoming),
            Some(Ok((id, established))) = driver.tasks.join_next() => match established {
                Some((quic, outgoing)) => driver.run_connection(id, quic, outgoing),
                None => driver.remove_connection(id),
            },
            Ok(permit) = events.reserve(), if neighbor_count != driver.reported_neighbor_count => {
                driver.reported_neighbor_count = neighbor_count;
                permit.send(PeerEvent::NeighborsCounted(neighbor_count));
            }
        }
    }
}

impl Driver {
    fn bind(
        credential: &Credential,
        options: &DeviceNetworkOptions,
        events: &mpsc::Sender<PeerEvent>,
    ) -> io::Result<Self> {
        let bind_port = |port| DeviceSocket::bind((options.listen.ip(), port).into());
        let socket = match options.peers.listen {
            Some(address) => DeviceSocket::bind(address)?,
            None => bind_port(DEFAULT_PEER_PORT).or_else(|_| bind_port(0))?,
        };
        let (client_config, server_config) = build_configs(credential);
        Ok(Self {
            site: credential.site().clone(),
            options: options.clone(),
            bound: create_endpoint(socket.clone(), credential, Some(server_config))?,
            socket,
            client_config,
            mode: PeerMode::Inactive,
            instance_id: 0,
            neighbors: None,
            dns_sd_time: None,
            dns_sd: None,
            resolved_addresses: VecDeque::new(),
            connections: BTreeMap::new(),
            last_id: ConnectionId(0),
            tasks: JoinSet::new(),
            events: events.clone(),
            reported_neighbor_count: 0,
        })
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::SetMode(mode) => {
                match (self.mode, mode) {
                    (_, PeerMode::Inactive) => self.socket.close(),
                    (PeerMode::Inactive, _) => self.socket.rebind(),
                    _ => {}
                }
                self.set_mode(mode);
            }
            Command::Send(id, bytes) => _ = self.connections.get(&id).map(|connection| connection.outgoing.send(bytes)),
            Command::Close(id) => self.remove_connection(id),
            Command::Rebind if self.neighbors.is_some() => self.socket.rebind(),
            Command::Rebind => {}
        }
    }

    fn set_mode(&mut self, mode: PeerMode) {
        if [std::mem::replace(&mut self.mode, mode), mode].contains(&PeerMode::Inactive) {
            self.restart_discovery(mode != PeerMode::Inactive);
        }
        self.neighbors.iter_mut().for_each(|neighbors| neighbors.is_passive = mode == PeerMode::Passive);
    }

    fn restart_discovery(&mut self, is_active: bool) {
        Vec::from_iter(self.connections.keys().copied()).into_iter().for_each(|id| self.remove_connection(id));
        self.resolved_addresses.clear();
        (self.dns_sd, self.instance_id) = (None, BeaconFields::draw_instance_id());
        self.neighbors = is_active.then(|| Neighbors::new(Instant::now(), self.instance_id));
        self.dns_sd_time = (is_active && self.options.multicast).then(|| Instant::now() + DNS_SD_DELAY);
    }

    fn send_beacons(&mut self) {
        let Some(neighbors) = &mut self.neighbors else { return };
        let is_connected = |address| has_address(&self.connections, address);
        neighbors.record_own_beacon(Instant::now(), is_connected);
        if neighbors.is_passive {
            return;
        }
        let fields = BeaconFields {
            instance_id: self.instance_id,
            neighbor_count: neighbors.get_own_count(),
            needs_carriers: self.mode == PeerMode::NeedsCarriers,
        };
        let beacon = Packet { instance_id: fields.encode(), ..Packet::new(PacketKind::PeerBeacon, self.site.id) };
        let subnets = if self.options.multicast { list_subnets(self.options.listen.ip()) } else { Vec::new() };
        let broadcast_addresses = subnets.into_iter().map(|subnet| (subnet.broadcast_ip(), BEACON_PORT).into());
        let addresses = self
            .options
            .peers
            .addresses
            .iter()
            .chain(&self.resolved_addresses)
            .copied()
            .filter(|&address| !is_connected(address));
        for address in addresses.chain(broadcast_addresses) {
            self.bound.socket.send_packet(&beacon, address, None);
        }
        if !neighbors.is_team() {
            self.dns_sd = None;
        } else if self.dns_sd_time.take_if(|time| *time <= Instant::now()).is_some()
            && let Ok(address) = self.bound.quic.local_addr()
        {
            self.dns_sd = Browser::start_for_peers(&beacon, address)
                .inspect_err(|error| tracing::warn!(%error, "DNS-SD is unavailable; beacons still find other devices"))
                .ok();
        }
    }

    fn record_resolution(&mut self, addresses: Vec<SocketAddr>) {
        self.resolved_addresses.retain(|address| !addresses.contains(address));
        addresses.into_iter().for_each(|address| self.resolved_addresses.push_front(address));
        // One more than a team has, so that the device notices a large site.
        self.resolved_addresses.truncate(MAX_TEAM_NEIGHBOR_COUNT + 1);
    }

    /// Returns whether `packet` is the beacon of another device of the site.
    fn handle_beacon(&mut self, source: SocketAddr, packet: &Packet) -> bool {
        let fields = BeaconFields::decode(packet.instance_id);
        let is_peer = (packet.kind, packet.site_id) == (PacketKind::PeerBeacon, self.site.id)
            && fields.instance_id != self.instance_id;
        let Some(neighbors) = self.neighbors.as_mut().filter(|_| is_peer) else { return false };
        let address = canonicalize_address(source);
        if neighbors.record_beacon(Instant::now(), address, fields) {
            // A beacon is unauthenticated, so it only causes a packet, which a restarted device answers with a reset.
            let connections = self.connections.values().filter(|connection| connection.address == address);
            connections.flat_map(|connection| &connection.quic).for_each(|quic| _ = quic.send_datagram(PROBE_PADDING));
        }
        true
    }

    fn find_dial_time(&self) -> Option<Instant> {
        let neighbors = self.neighbors.as_ref()?;
        (self.connections.len() < neighbors.get_connection_limits().0)
            .then(|| neighbors.find_dial_time(|address| has_address(&self.connections, address)))?
    }

    fn dial_neighbor(&mut self) {
        let Some(neighbors) = &mut self.neighbors else { return };
        let now = Instant::now();
        let Some(address) = neighbors.select_address(now, |address| has_address(&self.connections, address)) else {
            return;
        };
        match self.bound.quic.connect_with(self.client_config.clone(), address, "pallas") {
            Ok(connecting) => self.start_handshake(connecting, true),
            Err(_) => neighbors.record_end(now, address, Duration::ZERO),
        }
    }

    fn accept_connection(&mut self, incoming: quinn::Incoming) {
        let Some(neighbors) = &self.neighbors else { return incoming.ignore() };
        let address = canonicalize_address(incoming.remote_address());
        // If two devices dial each other at once, the handshake of the lower instance id goes on.
        let is_crossed = |connection: &Connection| {
            connection.address == address && connection.is_dialed && connection.quic.is_none()
        };
        let has_priority = neighbors.find_instance_id(address).is_none_or(|other| self.instance_id < other);
        if self.connections.len() >= neighbors.get_connection_limits().1
            || has_priority && self.connections.values().any(is_crossed)
        {
            return incoming.refuse();
        }
        if let Ok(connecting) = incoming.accept() {
            self.start_handshake(connecting, false);
        }
    }

    fn start_handshake(&mut self, connecting: quinn::Connecting, is_dialed: bool) {
        self.last_id.0 += 1;
        let (id, address) = (self.last_id, canonicalize_address(connecting.remote_address()));
        let (outgoing, receiver) = mpsc::unbounded_channel();
        self.connections
            .insert(id, Connection { address, start_time: Instant::now(), outgoing, quic: None, is_dialed });
        self.tasks.spawn(async move {
            let quic = tokio::time::timeout(HANDSHAKE_TIMEOUT, connecting).await.ok().and_then(Result::ok);
            (id, quic.map(|quic| (quic, receiver)))
        });
    }

    fn run_connection(&mut self, id: ConnectionId, quic: quinn::Connection, outgoing: mpsc::UnboundedReceiver<Bytes>) {
        let Some((connection, peer)) = self.connections.get_mut(&id).zip(get_peer(&quic, &self.site)) else {
            return self.remove_connection(id);
        };
        connection.quic = Some(quic.clone());
        self.neighbors.iter_mut().for_each(Neighbors::record_successful_handshake);
        let events = self.events.clone();
        self.tasks.spawn(async move {
            let _ = events.send(PeerEvent::Connected { id, peer: peer.into() }).await;
            exchange_messages(id, &quic, outgoing, &events).await;
            let _ = events.send(PeerEvent::Disconnected { id }).await;
            (id, None)
        });
    }

    fn remove_connection(&mut self, id: ConnectionId) {
        let Some(Connection { address, start_time, quic, .. }) = self.connections.remove(&id) else { return };
        quic.iter().for_each(|quic| quic.close(0_u8.into(), b""));
        let duration = quic.map_or(Duration::ZERO, |_| start_time.elapsed());
        self.neighbors.iter_mut().for_each(|neighbors| neighbors.record_end(Instant::now(), address, duration));
    }
}

fn has_address(connections: &BTreeMap<ConnectionId, Connection>, address: SocketAddr) -> bool {
    connections.values().any(|connection| connection.address == address)
}
