//! The UDP socket that QUIC and discovery share, so that a beacon's source is the address to dial.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Runtime, TokioRuntime, UdpPoller};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::sync::mpsc;

use super::packet::Packet;
use crate::transport::{Router, ServiceTime, quic};
use crate::{Credential, NetworkError};

/// Holds the first packets of a whole site's handshakes. The kernel may grant less.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Discovery packets beyond this backlog are dropped; their senders repeat them.
const PACKET_CHANNEL_CAPACITY: usize = 1024;

#[derive(Debug)]
pub struct ReceivedPacket {
    pub packet: Packet,
    pub source: SocketAddr,
    /// The destination of the packet. A host with several addresses must reply from this one.
    pub local_ip: Option<IpAddr>,
}

/// Passes every datagram to quinn, and copies those of discovery and of exchanges to their channels.
#[derive(Debug)]
pub struct SharedSocket {
    inner: Arc<dyn AsyncUdpSocket>,
    packets: mpsc::Sender<ReceivedPacket>,
    pub router: Router,
    pub service_time: Arc<ServiceTime>,
}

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
    let socket =
        Arc::new(SharedSocket { inner, packets: sender, router: Router::default(), service_time: Arc::default() });
    let config = quic::build_endpoint_config(credential);
    let quic =
        quinn::Endpoint::new_with_abstract_socket(config, server_config, socket.clone(), Arc::new(TokioRuntime))?;
    Ok(BoundEndpoint { quic, socket, packets })
}

pub fn bind_endpoint(
    address: SocketAddr,
    credential: &Credential,
    server_config: Option<quinn::ServerConfig>,
) -> Result<BoundEndpoint, NetworkError> {
    let bind = || create_endpoint(TokioRuntime.wrap_udp_socket(bind_udp_socket(address)?)?, credential, server_config);
    bind().map_err(|cause| NetworkError::Bind { address, cause })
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

impl SharedSocket {
    /// Sends without waiting. A failure counts as packet loss, because discovery repeats its packets.
    pub fn send_packet(&self, packet: &Packet, destination: SocketAddr, src_ip: Option<IpAddr>) {
        let transmit = Transmit { destination, ecn: None, contents: &packet.encode(), segment_size: None, src_ip };
        if let Err(error) = self.inner.try_send(&transmit) {
            tracing::debug!(%destination, %error, "cannot send a discovery packet");
        }
    }

    /// Waits until the runtime has registered the new socket as writable; earlier packets would be dropped.
    pub async fn wait_until_writable(&self) {
        let mut poller = self.inner.clone().create_io_poller();
        let _ = std::future::poll_fn(|context| poller.as_mut().poll_writable(context)).await;
    }
}

impl AsyncUdpSocket for SharedSocket {
    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let buffer_count = ready!(self.inner.poll_recv(context, buffers, metadata))?;
        for (buffer, metadata) in buffers.iter().zip(&metadata[..buffer_count]) {
            for datagram in buffer[..metadata.len].chunks(metadata.stride.max(1)) {
                self.router.route_datagram(datagram);
                let Some(packet) = Packet::decode(datagram) else { continue };
                let received = ReceivedPacket { packet, source: metadata.addr, local_ip: metadata.dst_ip };
                let _ = self.packets.try_send(received);
            }
        }
        Poll::Ready(Ok(buffer_count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.inner.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.inner.try_send(transmit)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.inner.max_transmit_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.inner.max_receive_segments()
    }

    fn may_fragment(&self) -> bool {
        self.inner.may_fragment()
    }
}
