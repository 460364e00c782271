//! Connections between servers and devices, with the transport's guarantees and no others.
//!
//! Messages travel in their wire format. They contend for a cell, and then each has its own latency. One that cannot be
//! delivered is retransmitted until its connection times out. The two ends of a connection close at different times.

use std::time::Duration;

use pallas_device_core::Input;
use pallas_server_core::Event;
use pallas_server_core::link::link_model::LinkModel;
use pallas_wire::airtime::{ByteCost, CostSample};
use pallas_wire::compatibility::Release;
use pallas_wire::identity::Peer;
use pallas_wire::ids::{ConnectionId, Member};
use pallas_wire::message::{DeviceMessage, ServerMessage};
use pallas_wire::time::Instant;
use pallas_wire::transport::{DiscoveryMode, Priority};
use rand::Rng;

use super::World;
use super::process::ProcessClock;
use crate::action::{Action, NetworkAction, Packet, Side};
use crate::checks::previous_release::{can_decode_device_message, can_decode_server_message};
use crate::environment::Situation;
use crate::trace::Summary;
use crate::violation::Check;

const MAX_RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(1_500);
/// An idle end learns from its keep-alive that the other end has closed.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(25);
/// The id of a connection at its device has the address index from this bit on, so the two ends order them differently.
const ADDRESS_SHIFT: u32 = 32;
const CELL_COUNT: usize = 2;
/// One device in this many is slow. Which ones changes with each period.
const SLOW_DEVICE_DIVISOR: u64 = 4;
const SLOW_PERIOD: Duration = Duration::from_secs(45);
const SLOW_COST_MULTIPLE: u32 = 25;

/// A partition between some servers and some devices.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub servers: Vec<usize>,
    pub devices: Vec<usize>,
    /// The side that still receives messages, if the partition is one-way.
    pub reachable_side: Option<Side>,
    pub end_time: Duration,
}

#[derive(Clone, Copy)]
struct Connection {
    server: usize,
    device: usize,
    address_index: u64,
    member: Member,
    /// Indexed by [`Side`].
    is_open: [bool; 2],
    /// The cancellable messages that were sent earlier are never delivered.
    cancelled_at: Duration,
    release: Release,
}

/// Converts the id of a connection at its device into the one that the server and the network use.
pub(super) fn convert_device_id(device_id: ConnectionId) -> ConnectionId {
    ConnectionId(device_id.0 % (1 << ADDRESS_SHIFT))
}

pub(crate) struct Network {
    link: LinkModel<Packet>,
    pub cuts: Vec<Cut>,
    /// While set, each device's answer to a read of a stripe's fragment says that it is missing.
    pub withholds_fragments: bool,
    /// Indexed by [`ConnectionId`].
    connections: Vec<Connection>,
    /// The connections of which at least one end is open.
    open_connections: Vec<ConnectionId>,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            link: LinkModel::new(CELL_COUNT),
            cuts: Vec::new(),
            withholds_fragments: false,
            connections: Vec::new(),
            open_connections: Vec::new(),
        }
    }
}

impl Network {
    fn is_cut(&self, now: Duration, server: usize, device: usize, receiver: Side) -> bool {
        self.cuts.iter().any(|cut| {
            now < cut.end_time
                && cut.reachable_side != Some(receiver)
                && cut.servers.contains(&server)
                && cut.devices.contains(&device)
        })
    }

    fn get_connection(&self, id: ConnectionId) -> Connection {
        self.connections[id.0 as usize]
    }

    pub(super) fn get_device_index(&self, id: ConnectionId) -> usize {
        self.get_connection(id).device
    }

    fn get_device_id(&self, id: ConnectionId) -> ConnectionId {
        ConnectionId(id.0 | self.get_connection(id).address_index << ADDRESS_SHIFT)
    }

    /// Lists the connections that are open at the node with `index` on `side`.
    pub fn list_connections(&self, side: Side, index: usize) -> Vec<ConnectionId> {
        let is_selected = |&id: &ConnectionId| {
            let Connection { server, device, is_open, .. } = self.get_connection(id);
            is_open[side as usize] && index == if side == Side::Server { server } else { device }
        };
        self.open_connections.iter().copied().filter(is_selected).collect()
    }

    fn find_device_end(&self, server: usize, device: usize, address_index: u64) -> Option<ConnectionId> {
        self.open_connections.iter().copied().find(|&id| {
            let connection = self.get_connection(id);
            (connection.server, connection.device, connection.address_index) == (server, device, address_index)
                && connection.is_open[Side::Device as usize]
        })
    }
}

impl World {
    pub(super) fn run_network_action(&mut self, action: NetworkAction) {
        match action {
            NetworkAction::Connect { server, device, address_index } => {
                self.open_connection(server, device, address_index)
            }
            NetworkAction::Depart => self.finish_transmissions(),
            NetworkAction::Deliver(packet) => self.receive_packet(packet),
            NetworkAction::Close(id, side) => self.close_connection(id, side),
        }
    }

    /// Lets each device find each server within `interval`, with a probability that depends on its discovery mode.
    pub(super) fn discover_servers(&mut self, interval: Duration) {
        self.network.cuts.retain(|cut| cut.end_time > self.environment.now);
        for (device, node) in self.devices.iter().enumerate() {
            let probability = match node.machine().map(|machine| machine.discovery_mode()) {
                None => continue,
                Some(DiscoveryMode::Searching) => 0.8,
                Some(_) if self.environment.settings.has_beacons => 0.3,
                Some(DiscoveryMode::Voter) => 0.04,
                Some(DiscoveryMode::Settled) => continue,
            };
            let servers = (0..self.servers.len()).filter(|&server| self.servers[server].process.is_some());
            let last_index = u64::from(self.environment.options.has_second_addresses);
            for (server, address_index) in servers.flat_map(|server| (0..=last_index).map(move |index| (server, index)))
            {
                let action = match self.network.find_device_end(server, device, address_index) {
                    None => NetworkAction::Connect { server, device, address_index },
                    Some(id) if self.network.get_connection(id).is_open[Side::Server as usize] => continue,
                    Some(id) => NetworkAction::Close(id, Side::Device),
                };
                if self.can_handshake(server, device) && self.environment.rng.random_bool(probability) {
                    let delay = self.environment.draw_duration(interval);
                    self.environment.schedule_action(delay, Action::Network(action));
                }
            }
        }
    }

    fn can_handshake(&self, server: usize, device: usize) -> bool {
        [Side::Server, Side::Device].into_iter().all(|side| self.can_receive(server, device, side))
    }

    fn can_receive(&self, server: usize, device: usize, receiver: Side) -> bool {
        let now = self.environment.now;
        self.get_clock(server, device, receiver).is_some_and(|clock| clock.get_remaining_pause(now).is_none())
            && !self.network.is_cut(now, server, device, receiver)
    }

    fn get_clock(&self, server: usize, device: usize, side: Side) -> Option<&ProcessClock> {
        match side {
            Side::Server => self.servers[server].process.as_ref().map(|process| &process.clock),
            Side::Device => self.devices[device].process.as_ref().map(|process| &process.clock),
        }
    }

    fn open_connection(&mut self, server: usize, device: usize, address_index: u64) {
        if !self.can_handshake(server, device) || self.network.find_device_end(server, device, address_index).is_some()
        {
            return;
        }
        let connection = ConnectionId(self.network.connections.len() as u64);
        let release = self.release_plan.negotiate_release(server, device);
        self.network.connections.push(Connection {
            release,
            server,
            device,
            address_index,
            member: self.devices[device].member,
            is_open: [true; 2],
            cancelled_at: Duration::ZERO,
        });
        self.network.open_connections.push(connection);
        self.environment.print_trace(format_args!("d{device} connects to s{server}"));
        let [server_peer, peer] = [&self.servers[server].credential, &self.devices[device].credential]
            .map(|credential| Peer { release, ..credential.peer.clone() });
        self.pass_device_input(
            device,
            Input::Connected { connection: self.network.get_device_id(connection), server: server_peer },
        );
        self.pass_server_event(server, Event::Connected { connection, peer });
    }

    pub(super) fn send_message(&mut self, connection: ConnectionId, receiver: Side, mut payload: Vec<u8>) {
        if !self.network.get_connection(connection).is_open[receiver.opposite() as usize] {
            return;
        }
        self.fuzz_message(receiver, &mut payload);
        let environment = &mut self.environment;
        let seed = self.fingerprint ^ environment.now.as_nanos() as u64;
        self.fingerprint = xxhash_rust::xxh3::xxh3_64_with_seed(&payload, seed);
        let packet = Packet { connection, receiver, payload: payload.into(), sent_at: environment.now };
        let (now, device) = (Instant(environment.now), self.network.get_connection(connection).device);
        let (airtime, previous_deadline) =
            (self.compute_airtime(device, packet.payload.len() as u64), self.network.link.next_deadline());
        self.network.link.enqueue_message(now, device, receiver == Side::Server, airtime, packet);
        if self.network.link.next_deadline() != previous_deadline {
            self.finish_transmissions();
        }
    }

    fn finish_transmissions(&mut self) {
        let now = Instant(self.environment.now);
        if self.network.link.next_deadline().is_none_or(|deadline| deadline > now) {
            return;
        }
        while let Some(packet) = self.network.link.poll_departure(now) {
            self.schedule_delivery(packet);
        }
        if let Some(deadline) = self.network.link.next_deadline() {
            self.environment.schedule_action(deadline - now, Action::Network(NetworkAction::Depart));
        }
    }

    fn schedule_delivery(&mut self, packet: Packet) {
        let environment = &mut self.environment;
        let is_duplicated =
            environment.is_faulty && environment.rng.random_bool(environment.settings.duplication_probability);
        if is_duplicated {
            environment.record_situation(Situation::MessageDuplicated);
        }
        for packet in std::iter::repeat_n(packet, 1 + usize::from(is_duplicated)) {
            let latency = environment.draw_latency(environment.settings.max_network_latency);
            environment.schedule_action(latency, Action::Network(NetworkAction::Deliver(packet)));
        }
    }

    fn receive_packet(&mut self, packet: Packet) {
        let Packet { connection, receiver, sent_at, .. } = packet;
        let Connection { server, device, is_open, .. } = self.network.get_connection(connection);
        if is_open[receiver as usize] && self.can_receive(server, device, receiver) {
            return self.deliver_message(&packet);
        }
        let environment = &mut self.environment;
        let remaining_time = (sent_at + environment.settings.connection_timeout).saturating_sub(environment.now);
        if is_open == [true; 2] && !remaining_time.is_zero() {
            let delay = environment.draw_duration(MAX_RETRANSMISSION_INTERVAL);
            environment.schedule_action(delay, Action::Network(NetworkAction::Deliver(packet)));
        } else {
            environment.record_situation(Situation::MessageLost);
            let delay = environment.draw_duration(remaining_time);
            environment.schedule_action(delay, Action::Network(NetworkAction::Close(connection, receiver.opposite())));
        }
    }

    /// Like a real driver, the receiver closes the connection if it cannot decode `payload`.
    fn deliver_message(&mut self, &Packet { connection, receiver, ref payload, sent_at }: &Packet) {
        let Connection { server, device, member, cancelled_at, release, .. } = self.network.get_connection(connection);
        let is_checked = release < Release::CURRENT && self.environment.fuzzing_probability.is_none();
        let result = match receiver {
            Side::Server => DeviceMessage::decode(payload).map(|message| {
                if message.priority() == Priority::Cancellable && sent_at < cancelled_at {
                    return;
                }
                self.environment.print_trace(format_args!("d{device} -> s{server} {}", Summary(&message)));
                let description = format_args!("release 0.4 cannot decode {}", Summary(&message));
                self.environment.require(
                    Check::Rule("U1"),
                    !is_checked || can_decode_device_message(&message),
                    description,
                );
                self.monitor.observe_delivery(member, connection, &message);
                self.measure_link(connection, payload.len() as u64);
                self.pass_server_event(server, Event::Message { connection, message });
            }),
            Side::Device => ServerMessage::decode(payload).map(|message| {
                self.environment.print_trace(format_args!("s{server} -> d{device} {}", Summary(&message)));
                let description = format_args!("release 0.4 cannot decode {}", Summary(&message));
                self.environment.require(
                    Check::Rule("U1"),
                    !is_checked || can_decode_server_message(&message),
                    description,
                );
                if message.cancels_reads() {
                    self.network.connections[connection.0 as usize].cancelled_at = self.environment.now;
                }
                self.pass_device_input(
                    device,
                    Input::Message { connection: self.network.get_device_id(connection), message },
                );
            }),
        };
        if result.is_err() {
            self.close_connection(connection, receiver);
        }
    }

    fn compute_airtime(&self, device: usize, byte_count: u64) -> Duration {
        let period_index = self.environment.now.as_secs() / SLOW_PERIOD.as_secs();
        let is_slow = (device as u64 + period_index).is_multiple_of(SLOW_DEVICE_DIVISOR);
        ByteCost::MIN.get_airtime(byte_count) * if is_slow { SLOW_COST_MULTIPLE } else { 1 }
    }

    /// Gives the server the sample that its transport would take of a message of `byte_count` bytes.
    fn measure_link(&mut self, connection: ConnectionId, byte_count: u64) {
        let (Connection { server, device, .. }, now) = (self.network.get_connection(connection), self.environment.now);
        let airtime = self.compute_airtime(device, byte_count);
        if let Some((process, sample)) =
            self.servers[server].process.as_mut().zip(CostSample::simulate(byte_count, airtime))
        {
            process.machine.record_link_cost(process.clock.get_local_time(now), connection, sample);
        }
    }

    /// Closes the end on `side`. The other end learns of it at once, or only when it next sends.
    pub fn close_connection(&mut self, connection: ConnectionId, side: Side) {
        let Connection { server, device, is_open, .. } = self.network.get_connection(connection);
        if !is_open[side as usize] {
            return;
        }
        let clock = self.get_clock(server, device, side);
        if let Some(pause) = clock.and_then(|clock| clock.get_remaining_pause(self.environment.now)) {
            return self.environment.schedule_action(pause, Action::Network(NetworkAction::Close(connection, side)));
        }
        self.network.connections[connection.0 as usize].is_open[side as usize] = false;
        let environment = &mut self.environment;
        if is_open[side.opposite() as usize] {
            let is_notified = environment.rng.random_bool(0.3);
            let max_delay = if is_notified { environment.settings.max_network_latency } else { KEEP_ALIVE_INTERVAL };
            let delay = environment.draw_duration(max_delay);
            environment.schedule_action(delay, Action::Network(NetworkAction::Close(connection, side.opposite())));
        } else {
            self.network.open_connections.retain(|&other| other != connection);
        }
        environment.print_trace(format_args!("the connection of s{server} and d{device} closes at the {side:?}"));
        match side {
            Side::Server => self.pass_server_event(server, Event::Disconnected { connection }),
            Side::Device => self
                .pass_device_input(device, Input::Disconnected { connection: self.network.get_device_id(connection) }),
        }
    }

    pub(super) fn close_all_connections(&mut self, side: Side, index: usize) {
        self.network.list_connections(side, index).into_iter().for_each(|id| self.close_connection(id, side));
    }
}
