//! The virtual clock and network of a scenario. Servers and devices are named by their indexes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pallas_codec::entry::WriteId;
use pallas_codec::signing::SigningKey;
use pallas_device_core::memory_storage::MemoryStorage;
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::airtime::CostSample;
use pallas_wire::client_message::{ClientRequest, ReadAnswer, ReadRefusal, ReadRequest};
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::identity::{Site, SiteId};
use pallas_wire::ids::{ConnectionId, Member};
use pallas_wire::message::revocations::AbridgedRequest;
use pallas_wire::message::{DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::query::Query;
use pallas_wire::register::RegisterValue;
use pallas_wire::time::Instant;
use pallas_wire::transport::Priority;
use pallas_wire::write::Write;

use super::device_node::DeviceNode;
use super::server_node::{ServerDisk, ServerNode};
use crate::{Event, GenesisState, ServerState, ServerStatus};

/// The virtual time in which a message reaches a device and its response comes back.
const ROUND_TRIP: Duration = Duration::from_millis(20);
const WAIT_TIMEOUT: Duration = Duration::from_secs(180);

pub fn create_fleet_key() -> SigningKey {
    SigningKey::from_seed(&[255; 32])
}

pub fn create_site() -> Site {
    Site { fleet_key: create_fleet_key().public_key(), id: SiteId([1; 16]), name: "north".into() }
}

#[derive(Clone, Copy, PartialEq)]
pub struct Link {
    pub server: usize,
    pub device: usize,
}

type RequestFilter = Box<dyn Fn(Link, &AcceptorRequest) -> bool>;

#[derive(Default)]
pub struct Cluster {
    pub now: Instant,
    pub servers: Vec<ServerNode>,
    pub devices: Vec<DeviceNode>,
    /// The number of messages that each device has sent.
    pub sent_counts: BTreeMap<usize, usize>,
    /// The encoded size of the messages to and from each device.
    pub byte_counts: BTreeMap<usize, usize>,
    /// How long each device takes to store a fragment of a stripe.
    pub store_delay: Option<Duration>,
    /// The connection on which a device's transport discards the cancellable messages, as after a `CancelReads`.
    pub cancelled_connection: Option<ConnectionId>,
    delayed_stores: VecDeque<(Instant, (ConnectionId, ServerMessage))>,
    links: BTreeMap<ConnectionId, Link>,
    /// Pairs of connections, in both directions, whose ids the device has in the opposite order.
    crossed_ids: BTreeMap<ConnectionId, ConnectionId>,
    max_voter_count: usize,
    connection_count: u64,
    in_flight: VecDeque<(ConnectionId, ServerMessage)>,
    delay_filter: Option<RequestFilter>,
}

impl Cluster {
    /// Returns a site whose server 0 is serving, with 7 voters and an ensemble of n = 8, k = 2 and w = 6.
    pub fn start_site(device_count: u8) -> Self {
        Self::start_site_with_voters(device_count, 7)
    }

    pub fn start_site_with_voters(device_count: u8, max_voter_count: usize) -> Self {
        Self::start_site_with_devices((0..device_count).map(DeviceNode::new).collect(), max_voter_count)
    }

    pub fn start_site_with_devices(devices: Vec<DeviceNode>, max_voter_count: usize) -> Self {
        let mut cluster = Self { devices, max_voter_count, ..Self::default() };
        let primary = cluster.add_server(ServerDisk { genesis: GenesisState::Pending, ..ServerDisk::default() });
        cluster.connect_all(primary);
        cluster.wait_for_state(primary, ServerState::Serving);
        cluster.run_for_seconds(5);
        cluster
    }

    pub fn with_devices(device_count: u8) -> Self {
        Self { devices: (0..device_count).map(DeviceNode::new).collect(), max_voter_count: 7, ..Self::default() }
    }

    /// Starts a server that no device has found yet.
    pub fn add_server(&mut self, disk: ServerDisk) -> usize {
        self.servers.push(ServerNode::start(self.now, self.servers.len() as u8, disk, self.max_voter_count));
        self.servers.len() - 1
    }

    /// Starts an empty server that `devices` find.
    pub fn start_spare(&mut self, devices: &[usize]) -> usize {
        let spare = self.add_server(ServerDisk::default());
        self.connect_devices(spare, devices);
        spare
    }

    pub fn connect_all(&mut self, server: usize) {
        self.connect_devices(server, &self.list_devices_except(&[]));
    }

    pub fn connect_devices(&mut self, server: usize, devices: &[usize]) {
        for &device in devices {
            self.connection_count += 1;
            let connection = ConnectionId(self.connection_count);
            self.links.insert(connection, Link { server, device });
            let device_id = self.translate_id(connection);
            self.devices[device].acceptor.on_connected(device_id, self.servers[server].peer.clone());
            self.pass_event(server, Event::Connected { connection, peer: self.devices[device].peer.clone() });
        }
    }

    /// Connects `device` to two addresses of `server`, and returns the server's id of the newer connection.
    pub fn connect_twice(&mut self, server: usize, device: usize, is_crossed: bool) -> ConnectionId {
        let [first, second] = [1, 2].map(|offset| ConnectionId(self.connection_count + offset));
        if is_crossed {
            self.crossed_ids.extend([(first, second), (second, first)]);
        }
        self.connect_devices(server, &[device, device]);
        second
    }

    /// Converts one side's id of a connection into the other side's.
    fn translate_id(&self, connection: ConnectionId) -> ConnectionId {
        self.crossed_ids.get(&connection).copied().unwrap_or(connection)
    }

    /// Cuts `server` off. To the devices it has died; reconnected, it is a zombie.
    pub fn isolate_server(&mut self, server: usize) {
        self.close_links(|link| link.server == server);
    }

    pub fn disconnect_devices(&mut self, devices: &[usize]) {
        self.close_links(|link| devices.contains(&link.device));
    }

    /// Restarts `device`, disconnected, on `storage`: an earlier clone for a rollback, or the default for a wipe.
    pub fn restart_device(&mut self, device: usize, storage: MemoryStorage) {
        self.disconnect_devices(&[device]);
        self.devices[device].restart_with(storage);
    }

    fn close_links(&mut self, is_closed: impl Fn(Link) -> bool) {
        for (connection, _) in self.links.clone().into_iter().filter(|&(_, link)| is_closed(link)) {
            self.close_connection(connection);
        }
    }

    pub fn close_connection(&mut self, connection: ConnectionId) {
        if let Some(link) = self.links.remove(&connection) {
            let device_id = self.translate_id(connection);
            self.devices[link.device].acceptor.on_disconnected(device_id);
            self.pass_event(link.server, Event::Disconnected { connection });
        }
    }

    pub fn is_connected(&self, server: usize, device: usize) -> bool {
        self.links.values().any(|&link| link == Link { server, device })
    }

    /// Keeps the requests that `filter` accepts in flight, until [`Self::release_requests`] or another filter.
    pub fn delay_requests(&mut self, filter: impl Fn(Link, &AcceptorRequest) -> bool + 'static) {
        self.delay_filter = Some(Box::new(filter));
    }

    pub fn release_requests(&mut self) {
        self.delay_filter = None;
    }

    pub fn has_delayed_request(&self) -> bool {
        self.in_flight
            .iter()
            .any(|(connection, message)| self.links.get(connection).is_some_and(|&link| self.is_delayed(link, message)))
    }

    fn is_delayed(&self, link: Link, message: &ServerMessage) -> bool {
        let (ServerMessage::Fenced { body: ServerBody::Acceptor(request), .. }
        | ServerMessage::Abridged(AbridgedRequest { request, .. })) = message
        else {
            return false;
        };
        self.delay_filter.as_ref().is_some_and(|filter| filter(link, request))
    }

    pub fn pass_event(&mut self, server: usize, event: Event) {
        for sent in self.servers[server].handle_event(self.now, event) {
            match (&sent.1, self.store_delay) {
                (ServerMessage::Fenced { body: ServerBody::Holder(HolderRequest::Store { .. }), .. }, Some(delay)) => {
                    self.delayed_stores.push_back((self.now + delay, sent));
                }
                _ => self.in_flight.push_back(sent),
            }
        }
    }

    /// Advances by one round trip. Every message passes through its wire format.
    pub fn run_step(&mut self) {
        self.now = self.now + ROUND_TRIP;
        while let Some((_, sent)) = self.delayed_stores.pop_front_if(|(time, _)| *time <= self.now) {
            self.in_flight.push_back(sent);
        }
        for (connection, message) in std::mem::take(&mut self.in_flight) {
            let Some(&link) = self.links.get(&connection) else { continue };
            if self.is_delayed(link, &message) {
                self.in_flight.push_back((connection, message));
            } else {
                let encoded = message.encode();
                *self.byte_counts.entry(link.device).or_default() += encoded.len();
                let message = ServerMessage::decode(&encoded).unwrap();
                let device_id = self.translate_id(connection);
                self.devices[link.device].handle_message(self.now, device_id, message);
            }
        }
        for device in 0..self.devices.len() {
            while let Some((connection, message)) = self.devices[device].acceptor.poll_message() {
                *self.sent_counts.entry(device).or_default() += 1;
                let connection = self.translate_id(connection);
                let is_cancelled =
                    self.cancelled_connection == Some(connection) && message.priority() == Priority::Cancellable;
                if let Some(link) = self.links.get(&connection).filter(|_| !is_cancelled) {
                    let encoded = message.encode();
                    *self.byte_counts.entry(device).or_default() += encoded.len();
                    if let Some(sample) = CostSample::simulate(encoded.len() as u64, Duration::ZERO) {
                        self.servers[link.server].machine.record_link_cost(self.now, connection, sample);
                    }
                    let message = DeviceMessage::decode(&encoded).unwrap();
                    self.pass_event(link.server, Event::Message { connection, message });
                }
            }
        }
        for server in 0..self.servers.len() {
            while let Some(connection) = self.servers[server].closed_connections.pop() {
                self.close_connection(connection);
            }
            if self.servers[server].machine.next_deadline() <= self.now {
                self.pass_event(server, Event::Timer);
            }
        }
    }

    pub fn run_for_seconds(&mut self, seconds: u64) {
        self.run_for(Duration::from_secs(seconds));
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.run_step();
        }
    }

    /// Runs until `condition` holds, and returns the virtual time that took.
    #[track_caller]
    pub fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(
                self.now - start < WAIT_TIMEOUT,
                "timeout; last server: {:#?}",
                self.get_status(self.servers.len() - 1)
            );
            self.run_step();
        }
        self.now - start
    }

    #[track_caller]
    pub fn wait_for_state(&mut self, server: usize, state: ServerState) -> Duration {
        self.wait_until(|cluster| cluster.get_state(server) == state)
    }

    #[track_caller]
    pub fn wait_until_saved(&mut self, device: usize, write: &Write) -> Duration {
        self.wait_until(|cluster| cluster.is_saved(device, write))
    }

    #[track_caller]
    pub fn wait_until_sealed(&mut self, server: usize) {
        let position = self.get_status(server).saved_position;
        self.wait_until(|cluster| cluster.get_value(server).archive.sealed.write >= position);
    }

    pub fn offer_new_write(&mut self, device: usize) -> Write {
        let write = self.devices[device].create_write("{}");
        self.devices[device].offer_write(&write);
        write
    }

    #[track_caller]
    pub fn save_write(&mut self, device: usize) -> Write {
        let write = self.offer_new_write(device);
        self.wait_until_saved(device, &write);
        write
    }

    pub fn is_saved(&self, device: usize, write: &Write) -> bool {
        self.devices[device].receipts.contains_key(&write.id)
    }

    pub fn send_read(&mut self, device: usize, allow_stale: bool) {
        let request = ReadRequest { read_id: 1, query: Query::Position, producers: Vec::new(), allow_stale };
        self.devices[device].send_request(ClientRequest::Read(request));
    }

    #[track_caller]
    pub fn read_position(&mut self, device: usize, allow_stale: bool) -> Result<ReadAnswer, ReadRefusal> {
        self.send_read(device, allow_stale);
        self.wait_until(|cluster| !cluster.devices[device].read_results.is_empty());
        self.devices[device].read_results.remove(0)
    }

    pub fn get_state(&self, server: usize) -> ServerState {
        self.servers[server].machine.get_state()
    }

    pub fn get_status(&self, server: usize) -> ServerStatus {
        self.servers[server].machine.get_status(self.now)
    }

    pub fn get_value(&self, server: usize) -> &RegisterValue {
        self.servers[server].machine.get_newest_value().unwrap()
    }

    pub fn get_log(&self, server: usize) -> Vec<WriteId> {
        self.servers[server].workspace.log.iter().map(|entry| entry.write_id).collect()
    }

    pub fn list_voters(&self, server: usize) -> Vec<usize> {
        self.find_devices(|member| self.get_value(server).membership.is_voter(&member))
    }

    pub fn list_ensemble(&self, server: usize) -> Vec<usize> {
        self.find_devices(|member| self.get_value(server).extents.last().unwrap().ensemble.members.contains(&member))
    }

    pub fn list_devices_except(&self, excluded: &[usize]) -> Vec<usize> {
        (0..self.devices.len()).filter(|device| !excluded.contains(device)).collect()
    }

    fn find_devices(&self, predicate: impl Fn(Member) -> bool) -> Vec<usize> {
        (0..self.devices.len()).filter(|&device| predicate(self.devices[device].acceptor.member())).collect()
    }
}
