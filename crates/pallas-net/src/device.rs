//! The device's endpoint: it finds every server of its site and keeps a connection to each (rule S1).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::OptionFuture;
use pallas_wire::airtime::LinkAdvice;
use pallas_wire::transport::DiscoveryMode;
use tokio::net::UdpSocket;
use tokio::sync::{Notify, broadcast, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::discovery::admission::request_grant;
use crate::discovery::device_socket::{DeviceSocket, REBIND_INTERVAL, ReplaceableSocket, SILENCE_TIMEOUT, SocketError};
use crate::discovery::dial_schedule::{BeaconAction, DialOutcome, DialSchedule, FIRST_CONNECT_TIMEOUT};
use crate::discovery::dns_sd::Browser;
use crate::discovery::socket::{BoundEndpoint, bind_beacon_socket, create_endpoint};
use crate::discovery::subnet::list_subnets;
use crate::discovery_packet::{Packet, PacketKind};
use crate::incompatible_servers::IncompatibleServers;
use crate::transport::dial_slots::{DialFields, HandshakeGate};
use crate::transport::{BEACON_TIMEOUT, ConnectionTable, quic};
use crate::{
    BEACON_PORT, Credential, DEFAULT_SERVER_PORT, Endpoint, Event, NetworkError, PROTOCOL_VERSIONS, PeerOptions,
    Refusal,
};

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// A connected server may have lost its quorum only to an overload, which frequent probes would sustain.
const CONNECTED_PROBE_INTERVAL: Duration = Duration::from_secs(3);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The probe interval is the length of the search so far divided by this value, so it adds little to any outage.
const PROBE_BACKOFF_DIVISOR: u32 = 64;
const VOTER_PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// A voter gets a heartbeat every 2 s. While its certified connection is silent, it probes at this interval.
const SILENT_VOTER_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A device that finds a server this soon after waking is not part of a stampede, and dials at once.
const WAKE_DURATION: Duration = Duration::from_secs(2);
/// A device that has heard a beacon this recently dials again without a probe, whose reply a congested link would drop.
const BEACON_LIFETIME: Duration = Duration::from_secs(8);
/// A handshake with a standby ignores the leader's frames, so a slow hidden station starts one only this often.
const SLOW_STANDBY_DIAL_INTERVAL: Duration = Duration::from_secs(60);
/// A search broadcasts a probe unless a known address has answered by this time, and again each time its length doubles.
const FIRST_BROADCAST_DELAY: Duration = Duration::from_millis(600);
const MAX_BROADCAST_INTERVAL: Duration = Duration::from_secs(30);
/// After a network change, a connection that answers none of this many keep-alives is closed and dialled again.
const CONNECTION_TEST_COUNT: u32 = 4;
const MIN_CONNECTION_TEST_INTERVAL: Duration = Duration::from_millis(200);
/// The limit on the addresses that are remembered from connections, and again on those from DNS-SD.
const MAX_RECENT_ADDRESSES: usize = 6;
/// A longer datagram is truncated, which loses only fields that this version does not know.
const BEACON_BUFFER_BYTES: usize = 64;
/// Older beacons of other devices are dropped; their senders repeat them.
const PEER_BEACON_CAPACITY: usize = 64;

#[derive(Clone, Debug)]
pub struct DeviceNetworkOptions {
    /// The address of the QUIC socket.
    pub listen: SocketAddr,
    /// Whether to use DNS-SD and to receive broadcast beacons.
    pub multicast: bool,
    /// The address on which to receive beacons, in place of the broadcast port. It works without `multicast`.
    pub beacon_listen: Option<SocketAddr>,
    /// Configured and last known addresses at which a server may appear.
    pub probe_addresses: Vec<SocketAddr>,
    pub peers: PeerOptions,
}

impl DeviceNetworkOptions {
    fn bind_beacon_socket(&self) -> Result<Option<UdpSocket>, NetworkError> {
        let broadcast_address = self.multicast.then_some((Ipv4Addr::UNSPECIFIED, BEACON_PORT).into());
        self.beacon_listen.or(broadcast_address).map(bind_beacon_socket).transpose()
    }
}

impl Default for DeviceNetworkOptions {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::UNSPECIFIED, 0).into(),
            multicast: true,
            beacon_listen: None,
            probe_addresses: vec![],
            peers: PeerOptions::default(),
        }
    }
}

/// Controls a device endpoint's search for servers.
#[derive(Clone)]
pub struct Discovery {
    mode: watch::Sender<DiscoveryMode>,
    network_change: Arc<Notify>,
    socket: Arc<dyn ReplaceableSocket>,
    incompatible_servers: Arc<IncompatibleServers>,
    dials: Arc<Notify>,
    /// The broadcasts of other devices, which arrive on the socket for the servers' beacons.
    pub(crate) peer_beacons: broadcast::Sender<(SocketAddr, Packet)>,
}

impl Discovery {
    /// Returns once the device has found a server to dial since the last call returned.
    pub async fn wait_for_dial(&self) {
        self.dials.notified().await;
    }

    /// Returns the addresses of the site's running servers whose protocol version is too old for a connection.
    pub fn list_incompatible_servers(&self) -> Vec<SocketAddr> {
        self.incompatible_servers.list_addresses(Instant::now())
    }

    /// Does nothing if `mode` is unchanged, so it may be called after every event.
    pub fn set_mode(&self, mode: DiscoveryMode) {
        self.mode.send_if_modified(|current| std::mem::replace(current, mode) != mode);
    }

    /// Returns why the device cannot send or receive.
    pub fn get_socket_error(&self) -> Option<SocketError> {
        self.socket.get_error(2 * MAX_PROBE_INTERVAL)
    }

    /// Replaces the sockets, probes at once, and moves each connection to the device's new address or finds it dead.
    pub fn notify_network_change(&self) {
        self.network_change.notify_one();
    }
}

/// Starts a device endpoint on the current tokio runtime, in [`DiscoveryMode::Searching`].
pub fn start_device(
    credential: &Credential,
    options: DeviceNetworkOptions,
) -> Result<(Endpoint, Discovery, mpsc::Receiver<Event>), NetworkError> {
    let socket =
        DeviceSocket::bind(options.listen).map_err(|cause| NetworkError::Bind { address: options.listen, cause })?;
    start_device_on_socket(credential, options, socket)
}

/// Like [`start_device`], on a `socket` that is bound to `options.listen`.
pub fn start_device_on_socket(
    credential: &Credential,
    options: DeviceNetworkOptions,
    socket: Arc<dyn ReplaceableSocket>,
) -> Result<(Endpoint, Discovery, mpsc::Receiver<Event>), NetworkError> {
    let wrap_error = |cause| NetworkError::Bind { address: options.listen, cause };
    let bound = create_endpoint(socket.clone(), credential, None).map_err(wrap_error)?;
    let client_config = quic::build_client_config(credential, PROTOCOL_VERSIONS, options.listen.is_ipv4());
    let (table, events) = ConnectionTable::new(credential.site().clone(), bound.socket.clone());
    let discovery = Discovery {
        mode: watch::Sender::default(),
        network_change: Arc::default(),
        socket: socket.clone(),
        incompatible_servers: Arc::default(),
        dials: Arc::default(),
        peer_beacons: broadcast::Sender::new(PEER_BEACON_CAPACITY),
    };
    let quic = bound.quic.clone();
    let dialer = Dialer {
        bound,
        client_config,
        table: table.clone(),
        probe: Packet::new(PacketKind::Probe, credential.site().id),
        beacon_socket: options.bind_beacon_socket()?,
        socket,
        connections: BTreeMap::new(),
        grants: BTreeMap::new(),
        last_beacon: None,
        discovery: discovery.clone(),
        silent_address: None,
        beacon_deadline: None,
        rebind_time: Instant::now(),
        wake_time: Instant::now(),
        next_broadcast_time: Instant::now(),
        next_standby_dial_time: Instant::now(),
        browser: None,
        schedule: DialSchedule::new(),
        tasks: JoinSet::new(),
        connected_addresses: RecentAddresses::default(),
        resolved_addresses: RecentAddresses::default(),
        mode: DiscoveryMode::Searching,
        was_voter: false,
        mode_start_time: Instant::now(),
        next_probe_time: Instant::now(),
        options,
    };
    let task = tokio::spawn(dialer.run());
    Ok((Endpoint::new(quic, table, task.abort_handle()), discovery, events))
}

#[derive(Default)]
struct RecentAddresses(VecDeque<SocketAddr>);

impl RecentAddresses {
    fn insert(&mut self, address: SocketAddr) {
        self.0.retain(|other| *other != address);
        self.0.push_front(address);
        self.0.truncate(MAX_RECENT_ADDRESSES);
    }
}

/// The result of a handshake task or a connection task.
enum Progress {
    Established(quinn::Connection),
    Ended(DialOutcome),
}

struct Dialer {
    discovery: Discovery,
    options: DeviceNetworkOptions,
    bound: BoundEndpoint,
    socket: Arc<dyn ReplaceableSocket>,
    rebind_time: Instant,
    /// When the device started, resumed or changed its network.
    wake_time: Instant,
    connections: BTreeMap<SocketAddr, quinn::Connection>,
    /// Wakes the task of each unfinished handshake when its server grants it.
    grants: BTreeMap<SocketAddr, watch::Sender<Option<DialFields>>>,
    /// The last beacon that caused a handshake or a keep-alive, with its source and arrival time.
    last_beacon: Option<(SocketAddr, Packet, Instant)>,
    /// The address of a voter's silent connection, which the next beacon from there makes it test.
    silent_address: Option<SocketAddr>,
    /// When the unicast beacons of the certified server count as ended.
    beacon_deadline: Option<Instant>,
    client_config: quinn::ClientConfig,
    table: Arc<ConnectionTable>,
    probe: Packet,
    beacon_socket: Option<UdpSocket>,
    /// Present only while searching, because receiving multicast drains a phone's battery.
    browser: Option<Browser>,
    schedule: DialSchedule,
    tasks: JoinSet<(SocketAddr, Progress)>,
    connected_addresses: RecentAddresses,
    resolved_addresses: RecentAddresses,
    mode: DiscoveryMode,
    /// Whether the device voted for its last server. The election waits for such devices, so they dial first.
    was_voter: bool,
    mode_start_time: Instant,
    next_probe_time: Instant,
    next_broadcast_time: Instant,
    next_standby_dial_time: Instant,
}

impl Dialer {
    async fn run(mut self) {
        let mut modes = self.discovery.mode.subscribe();
        self.enter_mode(*modes.borrow_and_update());
        let mut silence_check_time = Instant::now();
        loop {
            let is_probing = self.mode != DiscoveryMode::Settled;
            tokio::select! {
                Ok(()) = modes.changed() => self.enter_mode(*modes.borrow_and_update()),
                () = self.discovery.network_change.notified() => self.handle_network_change(),
                () = tokio::time::sleep_until(self.next_probe_time), if is_probing => self.send_due_probes(),
                () = tokio::time::sleep_until(silence_check_time), if self.mode == DiscoveryMode::Voter => {
                    silence_check_time = self.probe_if_silent();
                }
                Some(()) = OptionFuture::from(self.beacon_deadline.map(tokio::time::sleep_until)) => self.probe_other_servers(),
                Some(reply) = self.bound.packets.recv() => match reply.local_ip {
                    Some(IpAddr::V4(Ipv4Addr::BROADCAST)) => self.handle_broadcast(reply.source, &reply.packet),
                    _ => self.handle_reply(reply.source, &reply.packet),
                },
                Some((source, packet)) = receive_packet(self.beacon_socket.as_ref()) => self.handle_broadcast(source, &packet),
                Some(addresses) = resolve_server(self.browser.as_ref()) => self.handle_resolution(addresses),
                Some(Ok((address, progress))) = self.tasks.join_next() => self.handle_progress(address, progress),
            }
        }
    }

    /// A voter's replies need no acknowledgement, so nothing else shows it that its server has restarted or has given
    /// up the connection. Returns the time of the next check.
    fn probe_if_silent(&mut self) -> Instant {
        match self.table.get_last_certified_contact() {
            Some((_, time)) if time.elapsed() < SILENCE_TIMEOUT => time + SILENCE_TIMEOUT,
            contact => {
                self.silent_address = contact.map(|(address, _)| canonicalize_address(address));
                self.send_probes();
                Instant::now() + SILENT_VOTER_PROBE_INTERVAL
            }
        }
    }

    /// The keep-alive starts a search if the certified server has died. A probe of it would renew `beacon_deadline`.
    fn probe_other_servers(&mut self) {
        self.beacon_deadline = None;
        if let Some(certified) = self.find_certified_address().filter(|_| self.mode == DiscoveryMode::Settled) {
            self.table.send_keep_alives(|peer| canonicalize_address(peer) == certified);
            let addresses = self.list_known_addresses().into_iter();
            addresses.filter(|&address| address != certified).for_each(|address| self.send_probe(address));
        }
    }

    fn list_known_addresses(&self) -> BTreeSet<SocketAddr> {
        let recent_addresses = self.connected_addresses.0.iter().chain(&self.resolved_addresses.0);
        self.options.probe_addresses.iter().chain(recent_addresses).copied().collect()
    }

    fn handle_network_change(&mut self) {
        self.wake_time = Instant::now();
        self.rebind_sockets();
        self.schedule.reset_backoffs();
        self.connections.values().for_each(|connection| _ = tokio::spawn(test_connection(connection.clone())));
        self.enter_mode(self.mode);
    }

    fn enter_mode(&mut self, mode: DiscoveryMode) {
        (self.mode, self.mode_start_time, self.browser) = (mode, Instant::now(), None);
        if mode != DiscoveryMode::Searching {
            self.was_voter = mode == DiscoveryMode::Voter;
            return self.schedule_probes();
        }
        self.next_broadcast_time = self.mode_start_time + FIRST_BROADCAST_DELAY;
        self.send_probes();
        if self.options.multicast {
            self.browser = Browser::start(self.probe.site_id, self.options.listen.ip())
                .inspect_err(|error| tracing::warn!(%error, "DNS-SD is unavailable; beacons and probes still work"))
                .ok();
        }
    }

    fn rebind_sockets(&mut self) {
        self.socket.rebind();
        (self.rebind_time, self.beacon_socket) = (Instant::now(), None);
        self.beacon_socket = self.options.bind_beacon_socket().unwrap_or_default();
    }

    /// A phone that filters broadcasts can still send one, and the reply is unicast.
    fn broadcast_probe(&mut self) {
        for subnet in list_subnets(self.options.listen.ip()) {
            let probe = Packet { kind: PacketKind::BroadcastProbe, ..self.probe.clone() };
            self.bound.socket.send_packet(&probe, (subnet.broadcast_ip(), DEFAULT_SERVER_PORT).into(), None);
        }
        self.next_broadcast_time = Instant::now() + self.mode_start_time.elapsed().min(MAX_BROADCAST_INTERVAL);
    }

    /// Among hidden stations, a probe for any address must wait for a window, or for the end of a dial.
    fn send_due_probes(&mut self) {
        let (now, is_hidden) = (Instant::now(), self.bound.socket.link_state.lock().had_hidden_stations);
        let get_dial_time = || self.bound.socket.link_state.lock().get_dial_gate().get_send_time(now);
        let send_time = self.table.get_certified_send_time(now).unwrap_or_else(get_dial_time);
        if is_hidden && !self.grants.is_empty() {
            self.schedule_probes();
        } else if is_hidden && send_time > Instant::now() {
            self.next_probe_time = send_time;
        } else {
            self.send_probes();
        }
    }

    fn send_probes(&mut self) {
        if self.connections.is_empty() && self.socket.is_silent() && self.rebind_time.elapsed() >= REBIND_INTERVAL {
            self.rebind_sockets();
        }
        // A forbidden send is repeated, so that its error stays current.
        let is_failing = self.socket.get_error(2 * MAX_PROBE_INTERVAL) == Some(SocketError::PermissionDenied);
        if self.options.multicast && (is_failing || Instant::now() >= self.next_broadcast_time) {
            self.broadcast_probe();
        }
        // The heartbeats of a voter's server show more than its reply would.
        let has_heartbeats = self.mode == DiscoveryMode::Voter
            && self.table.get_last_certified_contact().is_some_and(|(_, time)| time.elapsed() < SILENCE_TIMEOUT);
        let live_address = self.find_certified_address().filter(|_| has_heartbeats);
        // A server that is being dialled is found, and a whole site's probes would compete with the handshakes.
        self.list_known_addresses()
            .into_iter()
            .filter(|address| !self.grants.contains_key(address) && Some(*address) != live_address)
            .for_each(|address| self.send_probe(address));
        self.schedule_probes();
    }

    /// Probes connected addresses too: an idle connection outlives its server by up to a keep-alive interval, and the
    /// reply reveals a restart sooner.
    fn send_probe(&self, address: SocketAddr) {
        self.bound.socket.send_packet(&self.probe, address, None);
    }

    fn schedule_probes(&mut self) {
        let interval = match self.mode {
            DiscoveryMode::Searching => {
                // The probes of a large site would otherwise take a quarter of the link.
                let extension = (self.get_dial_window() - LinkAdvice::MIN_DIAL_WINDOW).min(self.wake_time.elapsed());
                let min_interval = if self.grants.is_empty() && (self.connections.is_empty() || self.was_voter) {
                    MIN_PROBE_INTERVAL
                } else {
                    CONNECTED_PROBE_INTERVAL
                } + extension;
                (self.mode_start_time.elapsed() / PROBE_BACKOFF_DIVISOR).max(min_interval).min(MAX_PROBE_INTERVAL)
            }
            DiscoveryMode::Voter | DiscoveryMode::Settled => VOTER_PROBE_INTERVAL,
        };
        self.next_probe_time = Instant::now() + interval.mul_f64(rand::random_range(0.75..1.25));
    }

    fn handle_resolution(&mut self, addresses: Vec<SocketAddr>) {
        for address in addresses.into_iter().take(MAX_RECENT_ADDRESSES) {
            self.resolved_addresses.insert(address);
            self.send_probe(address);
        }
    }

    fn handle_reply(&mut self, source: SocketAddr, packet: &Packet) {
        if let Some(grant) =
            self.grants.get(&canonicalize_address(source)).filter(|_| packet.kind == PacketKind::DialGrant)
        {
            grant.send_replace(packet.dial_fields);
        }
        if packet.site_id != self.probe.site_id {
            self.table.record_refusal(source, Refusal::OtherSite);
        }
        let is_certified = self.find_certified_address() == Some(canonicalize_address(source));
        if packet.kind == PacketKind::Beacon && is_certified && self.mode == DiscoveryMode::Settled {
            self.beacon_deadline = Some(Instant::now() + BEACON_TIMEOUT);
        }
        // Probes are already spread over about the shortest dial window.
        self.handle_beacon(source, packet, self.draw_dial_delay().saturating_sub(LinkAdvice::MIN_DIAL_WINDOW));
    }

    fn handle_broadcast(&mut self, source: SocketAddr, packet: &Packet) {
        if packet.kind == PacketKind::PeerBeacon {
            return drop(self.discovery.peer_beacons.send((source, packet.clone())));
        }
        if packet.kind == PacketKind::ProbeRequest && packet.site_id == self.probe.site_id {
            return self.send_probe((source.ip(), packet.instance_id as u16).into());
        }
        if packet.kind == PacketKind::Beacon && self.find_certified_address() == Some(canonicalize_address(source)) {
            self.table.record_certified_beacon();
        }
        self.handle_beacon(source, packet, self.draw_dial_delay());
    }

    fn find_certified_address(&self) -> Option<SocketAddr> {
        self.table.get_last_certified_contact().map(|(address, _)| canonicalize_address(address))
    }

    /// A beacon reaches a whole site at once, whose handshakes overflow the link's queue unless they are spread.
    fn draw_dial_delay(&self) -> Duration {
        if self.was_voter || self.wake_time.elapsed() < WAKE_DURATION {
            Duration::ZERO
        } else {
            self.get_dial_window().mul_f64(rand::random())
        }
    }

    fn get_dial_window(&self) -> Duration {
        self.table.get_link_advice().dial_window.clamp(LinkAdvice::MIN_DIAL_WINDOW, LinkAdvice::MAX_DIAL_WINDOW)
    }

    fn handle_beacon(&mut self, source: SocketAddr, packet: &Packet, dial_delay: Duration) {
        if packet.kind != PacketKind::Beacon || packet.site_id != self.probe.site_id {
            return;
        }
        let address = canonicalize_address(source);
        self.discovery.incompatible_servers.record_beacon(Instant::now(), address, &packet.versions);
        let disturbs_leader = self.mode != DiscoveryMode::Searching
            && !self.connections.contains_key(&address)
            && self.table.is_slow_in_live_frames(SILENCE_TIMEOUT);
        if disturbs_leader && Instant::now() < self.next_standby_dial_time {
            return;
        }
        let is_silent = self.silent_address.take_if(|silent| *silent == address).is_some();
        let action = match self.schedule.handle_beacon(Instant::now(), address, packet.instance_id) {
            BeaconAction::Ignore if is_silent => BeaconAction::SendKeepAlive,
            action => action,
        };
        if action != BeaconAction::Ignore {
            self.last_beacon = Some((address, packet.clone(), Instant::now()));
        }
        match action {
            BeaconAction::Ignore => {}
            BeaconAction::SendKeepAlive => self.table.send_keep_alives(|peer| canonicalize_address(peer) == address),
            BeaconAction::Dial { timeout } => match Refusal::check_versions(&packet.versions) {
                Ok(()) => {
                    if disturbs_leader {
                        self.next_standby_dial_time = Instant::now() + SLOW_STANDBY_DIAL_INTERVAL;
                    }
                    // Handshakes that time out may be what congests the link, so their retries are spread further.
                    let backoff = (timeout - FIRST_CONNECT_TIMEOUT).mul_f64(rand::random());
                    let needs_grant = self.wake_time.elapsed() >= WAKE_DURATION
                        || DialFields::create_request(&self.bound.socket, 0, false).expects_slots();
                    // The requests must be ahead of the grants, so that the link is never idle.
                    let delay = if needs_grant { dial_delay / 2 } else { dial_delay + backoff };
                    self.start_handshake(address, delay, needs_grant, timeout)
                }
                Err(refusal) => {
                    self.table.record_refusal(address, refusal);
                    self.handle_progress(address, Progress::Ended(DialOutcome::REFUSED));
                }
            },
        }
    }

    fn start_handshake(&mut self, address: SocketAddr, delay: Duration, needs_grant: bool, timeout: Duration) {
        self.discovery.dials.notify_one();
        let (quic, table) = (self.bound.quic.clone(), self.table.clone());
        let mut config = self.client_config.clone();
        if timeout > FIRST_CONNECT_TIMEOUT {
            config = quic::build_retry_config(config, self.options.listen.is_ipv4(), timeout);
        }
        self.next_probe_time = self
            .next_probe_time
            .max(Instant::now() + MAX_PROBE_INTERVAL.min(self.get_dial_window().max(delay) + timeout));
        let (kind, request_interval) = match self.was_voter {
            true => (PacketKind::VoterDialRequest, LinkAdvice::MIN_DIAL_WINDOW / 2),
            false => (PacketKind::DialRequest, self.get_dial_window()),
        };
        let (socket, request) = (self.bound.socket.clone(), Packet { kind, ..self.probe.clone() });
        let grant = self.grants.entry(address).or_default().subscribe();
        self.tasks.spawn(async move {
            tokio::time::sleep(delay).await;
            let mut slotted_flights = None;
            if needs_grant
                && let Some([first_start, second_start]) =
                    request_grant(&socket, request, address, grant, request_interval, timeout > FIRST_CONNECT_TIMEOUT)
                        .await
            {
                tokio::time::sleep_until(first_start).await;
                slotted_flights = Some((HandshakeGate::new(&socket, address), second_start));
            }
            // The certificate chain identifies the server, so the name is neither sent nor checked.
            let Ok(connecting) = quic.connect_with(config, address, "pallas") else {
                return (address, Progress::Ended(DialOutcome::REFUSED));
            };
            let result = match slotted_flights {
                Some((gate, second_start)) => {
                    let result = gate.send_flights(second_start, connecting).await;
                    OptionFuture::from(result.is_none().then(|| gate.discard_datagrams())).await;
                    result
                }
                None => tokio::time::timeout(timeout, connecting).await.ok(),
            };
            let progress = match result {
                Some(Ok(connection)) => Progress::Established(connection),
                Some(Err(error)) => {
                    table.record_handshake_error(address, &error);
                    Progress::Ended(DialOutcome::REFUSED)
                }
                None => Progress::Ended(DialOutcome::TimedOut),
            };
            (address, progress)
        });
    }

    fn handle_progress(&mut self, address: SocketAddr, progress: Progress) {
        self.grants.remove(&address);
        match progress {
            Progress::Established(connection) => {
                self.last_beacon = None;
                self.connected_addresses.insert(address);
                self.connections.insert(address, connection.clone());
                let (table, start_time) = (self.table.clone(), Instant::now());
                // Outside `tasks`, which a shutdown aborts, so that the connection still reports its end.
                let connection_task = tokio::spawn(async move { table.run_connection(connection).await });
                self.tasks.spawn(async move {
                    let _ = connection_task.await;
                    (address, Progress::Ended(DialOutcome::Closed { duration: start_time.elapsed() }))
                });
            }
            Progress::Ended(outcome) => {
                self.connections.remove(&address);
                self.schedule.handle_outcome(Instant::now(), address, outcome);
                if let Some((_, beacon, _)) =
                    self.last_beacon.take_if(|(source, _, time)| *source == address && time.elapsed() < BEACON_LIFETIME)
                {
                    self.handle_beacon(address, &beacon, self.draw_dial_delay());
                    self.last_beacon = None;
                }
                // The reply triggers the next dial. The probe also tells an incompatible server this device's versions.
                if self.mode != DiscoveryMode::Settled && self.bound.socket.link_state.lock().had_hidden_stations {
                    self.next_probe_time = self.next_probe_time.min(Instant::now() + MIN_PROBE_INTERVAL);
                } else if !self.grants.contains_key(&address) {
                    self.send_probe(address);
                }
            }
        }
    }
}

/// The keep-alives move `connection` to the device's new address. If none is answered, a new handshake is quicker than
/// QUIC's retransmissions, which have backed off during the outage.
async fn test_connection(connection: quinn::Connection) {
    let received_count = connection.stats().udp_rx.datagrams;
    for _ in 0..CONNECTION_TEST_COUNT {
        let _ = connection.send_datagram(bytes::Bytes::new());
        tokio::time::sleep(connection.rtt().max(MIN_CONNECTION_TEST_INTERVAL)).await;
        if connection.stats().udp_rx.datagrams > received_count {
            return;
        }
    }
    connection.close(0_u8.into(), b"");
}

/// A dual-stack socket reports IPv4 peers as mapped IPv6 addresses.
pub(crate) fn canonicalize_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

async fn receive_packet(socket: Option<&UdpSocket>) -> Option<(SocketAddr, Packet)> {
    let mut buffer = [0; BEACON_BUFFER_BYTES];
    loop {
        let (length, source) = socket?.recv_from(&mut buffer).await.ok()?;
        if let Some(packet) = Packet::decode(&buffer[..length]) {
            return Some((source, packet));
        }
    }
}

async fn resolve_server(browser: Option<&Browser>) -> Option<Vec<SocketAddr>> {
    browser?.resolve_node().await
}
