//! The relay's UDP sockets, which use segmentation offload where the kernel has it.

use std::collections::{HashMap, HashSet};
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::host::NodeId;
use crate::ports::PortAllocator;

/// Absorbs unpaced bursts, so that the medium's queues decide what is dropped. Without privileges, Linux may grant less.
const RECEIVE_BUFFER_BYTES: usize = 32 << 20;

/// What a socket of the relay stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SocketRole {
    /// Receives the beacons that are to be broadcast.
    Beacon,
    /// The address of a node as all other nodes see it.
    Proxy(NodeId),
    /// The same for the socket on which the device with this number accepts other devices.
    PeerProxy(usize),
}

struct RelaySocket {
    role: SocketRole,
    socket: UdpSocket,
    state: UdpSocketState,
}

/// Consecutive packets of one sender. All but the last have `packet_bytes` bytes.
#[derive(Clone, Copy)]
pub struct PacketBatch<'a> {
    pub contents: &'a [u8],
    pub packet_bytes: usize,
}

pub struct SocketTable {
    bind_ip: IpAddr,
    registry: Registry,
    ports: PortAllocator,
    sockets: HashMap<Token, RelaySocket>,
    tokens: HashMap<SocketRole, Token>,
    next_token: usize,
}

impl SocketTable {
    pub fn new(bind_ip: IpAddr, registry: Registry) -> Self {
        Self {
            bind_ip,
            registry,
            ports: PortAllocator::default(),
            sockets: HashMap::new(),
            tokens: HashMap::new(),
            next_token: 0,
        }
    }

    fn get_or_bind(&mut self, role: SocketRole) -> io::Result<&RelaySocket> {
        if let Some(token) = self.tokens.get(&role) {
            return Ok(&self.sockets[token]);
        }
        let mut socket = UdpSocket::bind(match role {
            // Devices remember a server's address and probe it in later runs, so it must lie in the lab's port range.
            SocketRole::Proxy(NodeId::Server(_)) => {
                self.ports.allocate_address(self.bind_ip).map_err(io::Error::other)?
            }
            _ => (self.bind_ip, 0).into(),
        })?;
        let state = UdpSocketState::new((&socket).into())?;
        let _ = state.set_recv_buffer_size((&socket).into(), RECEIVE_BUFFER_BYTES);
        #[cfg(target_os = "linux")]
        let _ = rustix::net::sockopt::set_socket_recv_buffer_size_force(&socket, RECEIVE_BUFFER_BYTES);
        let token = Token(self.next_token);
        self.next_token += 1;
        self.registry.register(&mut socket, token, Interest::READABLE)?;
        self.tokens.insert(role, token);
        Ok(self.sockets.entry(token).or_insert(RelaySocket { role, socket, state }))
    }

    pub fn get_port(&mut self, role: SocketRole) -> io::Result<u16> {
        Ok(self.get_or_bind(role)?.socket.local_addr()?.port())
    }

    pub fn list_ports(&self) -> HashSet<u16> {
        self.sockets.values().filter_map(|relay| Some(relay.socket.local_addr().ok()?.port())).collect()
    }

    /// Closes the socket of `role`. Its next use binds a new address.
    pub fn close_socket(&mut self, role: SocketRole) {
        if let Some(token) = self.tokens.remove(&role) {
            self.sockets.remove(&token);
        }
    }

    /// Fails only if the socket cannot be bound. A packet that the kernel refuses is lost, as on a real network.
    pub fn send_batch(&mut self, role: SocketRole, destination: SocketAddr, batch: PacketBatch) -> io::Result<()> {
        let RelaySocket { socket, state, .. } = self.get_or_bind(role)?;
        for contents in batch.contents.chunks(batch.packet_bytes * state.max_gso_segments()) {
            let segment_size = (contents.len() > batch.packet_bytes).then_some(batch.packet_bytes);
            let _ =
                state.send(socket.into(), &Transmit { destination, ecn: None, contents, segment_size, src_ip: None });
        }
        Ok(())
    }

    /// Returns the socket's role, the source address and the packets, or `None` once the socket is drained or closed.
    pub fn receive_batch<'a>(
        &self,
        token: Token,
        buffer: &'a mut [u8],
    ) -> Option<(SocketRole, SocketAddr, PacketBatch<'a>)> {
        let RelaySocket { role, socket, state } = self.sockets.get(&token)?;
        let mut metadata = [RecvMeta::default()];
        state.recv(socket.into(), &mut [IoSliceMut::new(buffer)], &mut metadata).ok()?;
        let [RecvMeta { addr, len, stride, .. }] = metadata;
        Some((*role, addr, PacketBatch { contents: &buffer[..len], packet_bytes: stride.max(1) }))
    }
}

/// Returns how many datagrams Linux has dropped at the full receive buffers of the UDP sockets on `ports`.
pub fn count_receive_drops(ports: &HashSet<u16>) -> u64 {
    let parse_drops = |line: &str| {
        let mut columns = line.split_whitespace();
        let port = u16::from_str_radix(columns.nth(1)?.split_once(':')?.1, 16).ok()?;
        columns.next_back()?.parse::<u64>().ok().filter(|_| ports.contains(&port))
    };
    std::fs::read_to_string("/proc/net/udp").unwrap_or_default().lines().filter_map(parse_drops).sum()
}
