//! Binds the UDP sockets of a node, and creates its QUIC endpoint.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use quinn::{AsyncUdpSocket, TokioRuntime};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::sync::mpsc;

use crate::transport::quic;
use crate::transport::shared_socket::{ReceivedPacket, SharedSocket};
use crate::{Credential, NetworkError};

/// Holds the first packets of a whole site's handshakes. The kernel may grant less.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Discovery packets beyond this backlog are dropped; their senders repeat them.
const PACKET_CHANNEL_CAPACITY: usize = 1024;

/// A QUIC endpoint and the discovery side of its socket.
pub struct BoundEndpoint {
    pub quic: quinn::Endpoint,
    pub socket: Arc<SharedSocket>,
    pub packets: mpsc::Receiver<ReceivedPacket>,
}

pub fn bind_udp_socket(address: SocketAddr) -> io::Result<std::net::UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_broadcast(true)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    Ok(socket)
}

pub fn create_endpoint(
    inner: Arc<dyn AsyncUdpSocket>,
    credential: &Credential,
    server_config: Option<quinn::ServerConfig>,
) -> io::Result<BoundEndpoint> {
    let (sender, packets) = mpsc::channel(PACKET_CHANNEL_CAPACITY);
    let socket = Arc::new(SharedSocket::new(inner, sender));
    let config = quic::build_endpoint_config(credential);
    let quic =
        quinn::Endpoint::new_with_abstract_socket(config, server_config, socket.clone(), Arc::new(TokioRuntime))?;
    Ok(BoundEndpoint { quic, socket, packets })
}

/// Binds the socket on which a device receives broadcast beacons. Several devices on one host may share its port.
pub fn bind_beacon_socket(address: SocketAddr) -> Result<tokio::net::UdpSocket, NetworkError> {
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        tokio::net::UdpSocket::from_std(socket.into())
    };
    bind().map_err(|cause| NetworkError::Bind { address, cause })
}
