//! Demultiplexes the exchange datagrams of a socket by their route id.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::sync::mpsc;

/// QUIC's fixed bit is clear, so quinn discards these datagrams. Discovery packets start with 0.
pub const MARKER: u8 = 1;

pub type RouteId = [u8; 4];

/// Passes the datagrams of a socket to their connections.
#[derive(Debug, Default)]
pub struct Router(pub Mutex<HashMap<RouteId, mpsc::Sender<Vec<u8>>>>);

impl Router {
    pub fn route_datagram(&self, datagram: &[u8]) {
        if let Some((route_id, body)) = datagram.strip_prefix(&[MARKER]).and_then(<[u8]>::split_first_chunk)
            && let Some(sender) = self.0.lock().get::<RouteId>(route_id)
        {
            let _ = sender.try_send(body.to_vec());
        }
    }
}
