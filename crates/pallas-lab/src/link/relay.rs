//! Routes the packets that arrive at the relay's sockets through the medium.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use super::cell::Direction;
use super::medium::Medium;
use super::phone_radio::PhoneRadio;
use super::sockets::{PacketBatch, SocketRole, SocketTable};
use super::topology::Topology;
use crate::host::{NodeAddresses, NodeId};
use crate::statistics::Histogram;

#[derive(Clone)]
pub struct Delivery {
    socket: SocketRole,
    destination: SocketAddr,
    payload: Vec<u8>,
}

/// What follows when a packet has crossed the medium.
#[derive(Clone)]
pub enum Arrival {
    Delivery(Delivery),
    /// The access point sends the packet of a device on to another, or without a `receiver` to all.
    Forwarding {
        sender: usize,
        receiver: Option<usize>,
        payload: Vec<u8>,
    },
}

pub struct Relay {
    /// Carries `None` for a packet without a route.
    pub medium: Medium<Option<Arrival>>,
    pub topology: Topology,
    pub phone_radios: HashMap<usize, PhoneRadio>,
    pub sockets: SocketTable,
    /// Whether whole batches are forwarded at once, without the medium. The preload needs this throughput.
    pub is_bypassed: bool,
    /// How long after its arrival time each packet was really sent.
    pub lateness: Histogram,
    /// Both maps cover the running nodes.
    node_addresses: HashMap<NodeId, NodeAddresses>,
    nodes_by_address: HashMap<SocketAddr, NodeId>,
    /// Keyed by arrival time and a sequence number. The medium's queue and delay bound its size.
    in_flight: BTreeMap<(Duration, u64), Arrival>,
    next_sequence: u64,
}

impl Relay {
    pub fn new(medium: Medium<Option<Arrival>>, sockets: SocketTable) -> Self {
        Self {
            medium,
            topology: Topology::default(),
            phone_radios: HashMap::new(),
            sockets,
            is_bypassed: true,
            lateness: Histogram::default(),
            node_addresses: HashMap::new(),
            nodes_by_address: HashMap::new(),
            in_flight: BTreeMap::new(),
            next_sequence: 0,
        }
    }

    pub fn attach_node(&mut self, node: NodeId, addresses: NodeAddresses) {
        self.node_addresses.insert(node, addresses);
        self.nodes_by_address
            .extend(addresses.peer.into_iter().chain([addresses.listen]).map(|address| (address, node)));
    }

    pub fn detach_node(&mut self, node: NodeId) {
        if let Some(addresses) = self.node_addresses.remove(&node) {
            addresses
                .peer
                .iter()
                .chain([&addresses.listen])
                .for_each(|address| _ = self.nodes_by_address.remove(address));
        }
    }

    /// Handles packets that the socket of `role` received from `source`.
    pub fn route_batch(
        &mut self,
        now: Duration,
        role: SocketRole,
        source: SocketAddr,
        batch: PacketBatch,
    ) -> io::Result<()> {
        match (role, self.nodes_by_address.get(&source).copied()) {
            (SocketRole::Proxy(NodeId::Server(server)), Some(NodeId::Device(device))) => {
                self.forward_batch(now, server, device, Direction::ToServer, batch)?;
            }
            (SocketRole::Proxy(NodeId::Device(device)), Some(NodeId::Server(server))) => {
                self.forward_batch(now, server, device, Direction::ToDevice, batch)?;
            }
            (SocketRole::Beacon, Some(NodeId::Server(server))) => {
                let (sender, beacons) = (NodeId::Server(server), batch.contents.chunks(batch.packet_bytes));
                beacons.for_each(|beacon| self.broadcast_beacon(now, sender, SocketRole::Proxy(sender), beacon));
            }
            (SocketRole::Beacon, Some(NodeId::Device(sender))) => self.send_to_access_point(now, sender, None, batch),
            (SocketRole::PeerProxy(receiver), Some(NodeId::Device(sender))) => {
                self.send_to_access_point(now, sender, Some(receiver), batch);
            }
            _ => {}
        }
        Ok(())
    }

    fn forward_batch(
        &mut self,
        now: Duration,
        server: usize,
        device: usize,
        direction: Direction,
        batch: PacketBatch,
    ) -> io::Result<()> {
        if direction == Direction::ToServer && self.topology.disconnected.contains(&NodeId::Device(device)) {
            return Ok(());
        }
        // A packet without a route still takes airtime, because its sender cannot know that.
        let route = self.find_route(server, device, direction);
        let packets = batch.contents.chunks(batch.packet_bytes);
        if self.is_bypassed {
            self.medium.count_packets(device, direction, packets.len(), batch.contents.len());
            return route.map_or(Ok(()), |(socket, destination)| self.sockets.send_batch(socket, destination, batch));
        }
        for payload in packets {
            let delivery =
                route.map(|(socket, destination)| Delivery { socket, destination, payload: payload.to_vec() });
            self.medium.send_packet(now, device, direction, payload.len(), delivery.map(Arrival::Delivery));
        }
        Ok(())
    }

    fn send_to_access_point(&mut self, now: Duration, sender: usize, receiver: Option<usize>, batch: PacketBatch) {
        if self.topology.disconnected.contains(&NodeId::Device(sender)) {
            return;
        }
        for payload in batch.contents.chunks(batch.packet_bytes) {
            let arrival = Arrival::Forwarding { sender, receiver, payload: payload.to_vec() };
            self.medium.send_packet(now, sender, Direction::ToServer, payload.len(), Some(arrival));
        }
    }

    fn forward_to_peer(&mut self, now: Duration, sender: usize, receiver: Option<usize>, payload: Vec<u8>) {
        self.phone_radios.entry(sender).and_modify(|radio| radio.record_transmission(now));
        let (source, socket) = (NodeId::Device(sender), SocketRole::PeerProxy(sender));
        let Some(receiver) = receiver else { return self.broadcast_beacon(now, source, socket, &payload) };
        let address = self.node_addresses.get(&NodeId::Device(receiver)).and_then(|addresses| addresses.peer);
        let address = address.filter(|_| self.topology.is_reachable(source, NodeId::Device(receiver)));
        let byte_count = payload.len();
        let arrival = address.map(|destination| Arrival::Delivery(Delivery { socket, destination, payload }));
        self.medium.send_packet(now, receiver, Direction::ToDevice, byte_count, arrival);
    }

    /// Returns the socket to send from and the address to send to.
    fn find_route(&self, server: usize, device: usize, direction: Direction) -> Option<(SocketRole, SocketAddr)> {
        let (source, destination) = match direction {
            Direction::ToServer => (NodeId::Device(device), NodeId::Server(server)),
            Direction::ToDevice => (NodeId::Server(server), NodeId::Device(device)),
        };
        let address = self.node_addresses.get(&destination)?.listen;
        self.topology.is_reachable(source, destination).then_some((SocketRole::Proxy(source), address))
    }

    fn broadcast_beacon(&mut self, now: Duration, sender: NodeId, socket: SocketRole, beacon: &[u8]) {
        for (device, arrival) in self.medium.transmit_broadcast(now, beacon.len()) {
            if sender != NodeId::Device(device)
                && self.topology.is_reachable(sender, NodeId::Device(device))
                && let Some(destination) = self.node_addresses.get(&NodeId::Device(device)).and_then(|node| node.beacon)
                && let Some(arrival) =
                    self.phone_radios.get(&device).map_or(Some(arrival), |radio| radio.receive_broadcast(arrival))
            {
                let delivery = Delivery { socket, destination, payload: beacon.to_vec() };
                self.schedule_arrival(arrival, Arrival::Delivery(delivery));
            }
        }
    }

    /// Returns when the destination receives a packet that has crossed the medium, or `None` if it does not.
    fn apply_power_save(&mut self, arrival: Duration, delivery: &Delivery) -> Option<Duration> {
        if let SocketRole::Proxy(NodeId::Device(sender)) = delivery.socket {
            self.phone_radios.entry(sender).and_modify(|radio| radio.record_transmission(arrival));
        } else if let Some(NodeId::Device(receiver)) = self.nodes_by_address.get(&delivery.destination)
            && let Some(radio) = self.phone_radios.get_mut(receiver)
        {
            return radio.receive_unicast(arrival);
        }
        Some(arrival)
    }

    fn schedule_arrival(&mut self, time: Duration, arrival: Arrival) {
        self.next_sequence += 1;
        self.in_flight.insert((time, self.next_sequence), arrival);
    }

    /// Sends the packets that are due at `now`, and returns when the next one may be.
    pub fn deliver_packets(&mut self, now: Duration) -> io::Result<Option<Duration>> {
        while let Some((time, arrival)) = self.medium.poll_arrival(now) {
            match arrival {
                Some(Arrival::Delivery(delivery)) => {
                    if let Some(time) = self.apply_power_save(time, &delivery) {
                        self.schedule_arrival(time, Arrival::Delivery(delivery));
                    }
                }
                Some(arrival) => self.schedule_arrival(time, arrival),
                None => {}
            }
        }
        while let Some(entry) = self.in_flight.first_entry() {
            let (arrival, _) = *entry.key();
            if arrival > now {
                break;
            }
            match entry.remove() {
                Arrival::Delivery(Delivery { socket, destination, payload }) => {
                    self.lateness.record_duration(now - arrival);
                    let batch = PacketBatch { contents: &payload, packet_bytes: payload.len() };
                    self.sockets.send_batch(socket, destination, batch)?;
                }
                Arrival::Forwarding { sender, receiver, payload } => {
                    self.forward_to_peer(now, sender, receiver, payload)
                }
            }
        }
        let next_arrival = self.in_flight.keys().next().map(|(arrival, _)| *arrival);
        Ok(next_arrival.into_iter().chain(self.medium.get_next_deadline()).min())
    }
}
