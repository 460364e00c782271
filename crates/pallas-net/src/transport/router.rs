//! Connects the exchanges of a socket to its datagrams: the incoming ones by route id, and the outgoing ones by address.

use std::collections::HashMap;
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
    /// On a device, the queue behind the gate of each connected server.
    pub gates: Mutex<Vec<(SocketAddr, Arc<ExchangeQueue>)>>,
}

impl Router {
    pub fn route_datagram(&self, datagram: &[u8]) {
        if let Some((&marker @ (EXCHANGE_MARKER | BURST_MARKER), rest)) = datagram.split_first()
            && let Some((route_id, body)) = rest.split_first_chunk()
            && let Some(sender) = self.routes.lock().get::<RouteId>(route_id)
        {
            let _ = sender.try_send(RoutedDatagram { marker, body: body.to_vec(), arrival_time: Instant::now() });
        }
    }

    /// Returns whether the gate of the destination has taken the datagrams of `transmit`, to send them later.
    pub fn hold_datagrams(&self, transmit: &Transmit) -> bool {
        let gates = self.gates.lock();
        let is_destination = |address: &SocketAddr| {
            (address.ip().to_canonical(), address.port())
                == (transmit.destination.ip().to_canonical(), transmit.destination.port())
        };
        gates
            .iter()
            .rfind(|(address, _)| is_destination(address))
            .is_some_and(|(_, queue)| queue.hold_datagrams(transmit))
    }
}
