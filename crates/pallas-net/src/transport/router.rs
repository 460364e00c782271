//! Connects the exchanges of a socket to its datagrams: the incoming ones by route id, and the outgoing ones by address.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use quinn::udp::Transmit;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::exchange::ExchangeQueue;

/// QUIC's fixed bit is clear, so quinn discards these datagrams. Discovery packets start with 0.
pub const EXCHANGE_MARKER: u8 = 1;
pub const BURST_MARKER: u8 = 2;
pub const GATE_MARKER: u8 = 3;

pub type RouteId = [u8; 4];

pub struct RoutedDatagram {
    pub marker: u8,
    /// What follows the route id.
    pub body: Vec<u8>,
    pub arrival_time: Instant,
}

#[derive(Debug, Default)]
pub struct Router {
    pub routes: Mutex<HashMap<RouteId, mpsc::Sender<RoutedDatagram>>>,
    /// The queue behind the gate of the newest connection to each address.
    gates: Mutex<HashMap<SocketAddr, Arc<ExchangeQueue>>>,
}

/// A dual-stack socket reports IPv4 peers as mapped IPv6 addresses.
fn create_key(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

impl Router {
    pub fn route_datagram(&self, datagram: &[u8]) {
        if let Some((&marker @ (EXCHANGE_MARKER | BURST_MARKER | GATE_MARKER), rest)) = datagram.split_first()
            && let Some((route_id, body)) = rest.split_first_chunk()
            && let Some(sender) = self.routes.lock().get::<RouteId>(route_id)
        {
            let _ = sender.try_send(RoutedDatagram { marker, body: body.to_vec(), arrival_time: Instant::now() });
        }
    }

    pub fn add_gate(&self, address: SocketAddr, queue: Arc<ExchangeQueue>) {
        self.gates.lock().insert(create_key(address), queue);
    }

    pub fn remove_gate(&self, address: SocketAddr, queue: &Arc<ExchangeQueue>) {
        if let Entry::Occupied(entry) = self.gates.lock().entry(create_key(address))
            && Arc::ptr_eq(entry.get(), queue)
        {
            entry.remove();
        }
    }

    /// Returns whether the gate of the destination has taken the datagrams of `transmit`, to send them later.
    pub fn hold_datagrams(&self, transmit: &Transmit) -> bool {
        self.gates.lock().get(&create_key(transmit.destination)).is_some_and(|queue| queue.hold_datagrams(transmit))
    }
}
