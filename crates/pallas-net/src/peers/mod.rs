//! A device's connections to other devices (rule P1).
//!
//! They have a socket and a QUIC endpoint of their own. Closing that socket silences all of them at once, without the
//! packets that would end each connection.

mod connection;
mod driver;
mod neighbors;

use std::net::SocketAddr;

use bytes::Bytes;
use pallas_wire::identity::Peer;
use pallas_wire::ids::ConnectionId;
use pallas_wire::relay::PeerMode;
use tokio::sync::mpsc;

use crate::{Credential, DeviceNetworkOptions, Discovery};

/// The UDP port on which a device accepts other devices, if it is free.
pub const DEFAULT_PEER_PORT: u16 = 7422;

/// Connections wait while this many events are unread.
const EVENT_CHANNEL_CAPACITY: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct PeerOptions {
    /// The address of the socket for other devices, in place of [`DEFAULT_PEER_PORT`].
    pub listen: Option<SocketAddr>,
    /// Addresses at which other devices may appear.
    pub addresses: Vec<SocketAddr>,
}

#[derive(Debug)]
pub enum PeerEvent {
    /// `peer` has proved that it has a device credential of the site.
    Connected {
        id: ConnectionId,
        peer: Box<Peer>,
    },
    /// The messages of one connection arrive in order.
    Message {
        id: ConnectionId,
        bytes: Bytes,
    },
    Disconnected {
        id: ConnectionId,
    },
    /// The number of devices that were heard recently has changed.
    NeighborsCounted(usize),
}

enum Command {
    SetMode(PeerMode),
    Send(ConnectionId, Bytes),
    Close(ConnectionId),
    Rebind,
}

/// Dropping it tells the peers that their connections have ended.
pub struct PeerEndpoint {
    commands: mpsc::UnboundedSender<Command>,
    mode: PeerMode,
    pub events: mpsc::Receiver<PeerEvent>,
}

impl PeerEndpoint {
    /// Starts an inactive endpoint on the current tokio runtime. Returns `None` if `options` leave no way to meet a peer.
    pub fn start(credential: &Credential, options: &DeviceNetworkOptions, discovery: &Discovery) -> Option<Self> {
        if !options.multicast && options.peers.listen.is_none() && options.peers.addresses.is_empty() {
            return None;
        }
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let (event_sender, events) = mpsc::channel(EVENT_CHANNEL_CAPACITY);
        let beacons = discovery.peer_beacons.subscribe();
        tokio::spawn(driver::run_driver(credential.clone(), options.clone(), command_receiver, beacons, event_sender));
        Some(Self { commands, mode: PeerMode::Inactive, events })
    }

    /// An inactive endpoint has no open socket. Does nothing if `mode` is unchanged.
    pub fn set_mode(&mut self, mode: PeerMode) {
        if std::mem::replace(&mut self.mode, mode) != mode {
            let _ = self.commands.send(Command::SetMode(mode));
        }
    }

    /// The queue has no limit, so the caller must await answers.
    pub fn send_message(&self, id: ConnectionId, bytes: Bytes) {
        let _ = self.commands.send(Command::Send(id, bytes));
    }

    pub fn close_connection(&self, id: ConnectionId) {
        let _ = self.commands.send(Command::Close(id));
    }

    /// Replaces the socket, which may belong to the previous network.
    pub fn notify_network_change(&self) {
        let _ = self.commands.send(Command::Rebind);
    }
}
