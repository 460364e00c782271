//! The UDP socket that QUIC, exchanges and discovery share, so that a beacon's source is the address to dial.

use std::io;
use std::io::IoSliceMut;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::sync::mpsc;

use super::link_state::LinkState;
use super::router::Router;
use super::service_time::ServiceTime;
use crate::discovery_packet::Packet;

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
    pub link_state: Arc<Mutex<LinkState>>,
}

impl SharedSocket {
    pub fn new(inner: Arc<dyn AsyncUdpSocket>, packets: mpsc::Sender<ReceivedPacket>) -> Self {
        Self { inner, packets, router: Router::default(), service_time: Arc::default(), link_state: Arc::default() }
    }

    /// Sends without waiting. A failure counts as packet loss, because discovery repeats its packets.
    pub fn send_packet(&self, packet: &Packet, destination: SocketAddr, src_ip: Option<IpAddr>) {
        let transmit = Transmit { destination, ecn: None, contents: &packet.encode(), segment_size: None, src_ip };
        if let Err(error) = self.try_send(&transmit) {
            tracing::debug!(%destination, %error, "cannot send a discovery packet");
        }
    }

    /// Sends what has passed its gate.
    pub fn send_now(&self, transmit: &Transmit) -> io::Result<()> {
        self.inner.try_send(transmit)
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
        if self.router.hold_datagrams(transmit) { Ok(()) } else { self.inner.try_send(transmit) }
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
