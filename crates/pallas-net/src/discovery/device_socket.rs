//! A device's UDP socket, which can be replaced under its QUIC endpoint and remembers why it fails.
//!
//! On Android, a socket belongs to the network that was current at its creation, and iOS reclaims the sockets of a
//! suspended app. quinn's own socket would hide the resulting send errors, and end the endpoint on a receive error.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit, UdpSocketState};
use quinn::{AsyncUdpSocket, UdpPoller};
use rustix::io::Errno;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::Instant;

use super::socket::bind_udp_socket;

/// A socket or connection that has received nothing for this long may be dead. It exceeds the interval of heartbeats.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A socket that keeps failing is replaced this often.
pub const REBIND_INTERVAL: Duration = Duration::from_secs(3);
/// A burst is larger than a phone's send buffer, which takes several times this long to drain.
const SEND_RETRY_DELAY: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SocketError {
    #[error("the system forbids this app to use the network; allow it to access the local network")]
    PermissionDenied,
    #[error("this device is not connected to the site's network; check its Wi-Fi")]
    NoNetwork,
    #[error("there is no route to the server; check the Wi-Fi, and that this app may access the local network")]
    NoRoute,
    #[error("the network socket failed: {0}")]
    Other(String),
}

impl From<&io::Error> for SocketError {
    fn from(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::PermissionDenied => Self::PermissionDenied,
            ErrorKind::NetworkUnreachable | ErrorKind::NetworkDown | ErrorKind::AddrNotAvailable => Self::NoNetwork,
            // iOS reports a missing local-network permission in this way.
            ErrorKind::HostUnreachable => Self::NoRoute,
            _ => Self::Other(error.to_string()),
        }
    }
}

#[derive(Debug)]
struct State {
    socket: Option<(UdpSocket, UdpSocketState)>,
    local_address: SocketAddr,
    bind_time: Instant,
    /// When to send again after the send buffer was full.
    retry_time: Instant,
    receiver: Option<Waker>,
    last_receive_time: Option<Instant>,
    /// The last failure since a packet was received.
    error: Option<(SocketError, Instant)>,
}

impl State {
    fn record_error(&mut self, error: &io::Error) {
        self.error = Some((error.into(), Instant::now()));
    }
}

#[derive(Debug)]
pub struct DeviceSocket {
    listen_address: SocketAddr,
    state: Mutex<State>,
}

fn open_socket(address: SocketAddr) -> io::Result<(UdpSocket, UdpSocketState)> {
    let socket = bind_udp_socket(address)?;
    let state = UdpSocketState::new((&socket).into())?;
    Ok((UdpSocket::from_std(socket)?, state))
}

/// The socket of a device. The defaults suit one that never fails.
pub trait ReplaceableSocket: AsyncUdpSocket {
    /// Replaces the socket. It keeps the port if it can, so that connections on an unchanged network need no migration.
    fn rebind(&self) {}

    /// Returns whether nothing has arrived for a few seconds.
    fn is_silent(&self) -> bool {
        false
    }

    /// Returns a failure of the last `max_age`. While packets arrive, a failure concerns only some outdated address.
    fn get_error(&self, _max_age: Duration) -> Option<SocketError> {
        None
    }
}

impl DeviceSocket {
    pub fn bind(listen_address: SocketAddr) -> io::Result<Arc<Self>> {
        let socket = open_socket(listen_address)?;
        let local_address = socket.0.local_addr()?;
        let state = State {
            socket: Some(socket),
            local_address,
            bind_time: Instant::now(),
            retry_time: Instant::now(),
            receiver: None,
            last_receive_time: None,
            error: None,
        };
        Ok(Arc::new(Self { listen_address, state: Mutex::new(state) }))
    }

    /// Until the next [`ReplaceableSocket::rebind`], the socket discards what is sent, and receives nothing.
    pub fn close(&self) {
        self.state.lock().socket = None;
    }

    fn is_rebind_due(&self) -> bool {
        self.state.lock().bind_time.elapsed() >= REBIND_INTERVAL
    }

    fn read_capability<T>(&self, default: T, read: fn(&UdpSocketState) -> T) -> T {
        self.state.lock().socket.as_ref().map_or(default, |(_, state)| read(state))
    }
}

impl ReplaceableSocket for DeviceSocket {
    fn rebind(&self) {
        let mut state = self.state.lock();
        (state.socket, state.bind_time) = (None, Instant::now());
        match open_socket(state.local_address).or_else(|_| open_socket(self.listen_address)) {
            Ok(socket) => {
                state.local_address = socket.0.local_addr().unwrap_or(self.listen_address);
                state.socket = Some(socket);
            }
            Err(error) => state.record_error(&error),
        }
        state.receiver.take().into_iter().for_each(Waker::wake);
    }

    fn is_silent(&self) -> bool {
        self.state.lock().last_receive_time.is_none_or(|time| time.elapsed() >= SILENCE_TIMEOUT)
    }

    fn get_error(&self, max_age: Duration) -> Option<SocketError> {
        let (error, time) = self.state.lock().error.clone()?;
        (time.elapsed() < max_age && self.is_silent()).then_some(error)
    }
}

/// Waits on a timer after a refused send. iOS signals no readiness after `ENOBUFS`, and a poller that held the socket
/// would keep it open after its replacement.
#[derive(Debug)]
struct RetryPoller {
    socket: Arc<DeviceSocket>,
    timer: Pin<Box<tokio::time::Sleep>>,
}

impl UdpPoller for RetryPoller {
    fn poll_writable(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let retry_time = self.socket.state.lock().retry_time;
        if retry_time > Instant::now() {
            self.timer.as_mut().reset(retry_time);
            ready!(self.timer.as_mut().poll(context));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncUdpSocket for DeviceSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(RetryPoller { socket: self, timer: Box::pin(tokio::time::sleep(Duration::ZERO)) })
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let mut state = self.state.lock();
        if let Some((socket, socket_state)) = &state.socket
            && let Err(error) = socket_state.try_send(socket.into(), transmit)
            && Errno::from_io_error(&error) != Some(Errno::MSGSIZE)
        {
            if matches!(Errno::from_io_error(&error), Some(Errno::AGAIN | Errno::NOBUFS)) {
                state.retry_time = Instant::now() + SEND_RETRY_DELAY;
                return Err(ErrorKind::WouldBlock.into());
            }
            state.record_error(&error);
            drop(state);
            if self.is_rebind_due() {
                self.rebind();
            }
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state.lock();
        state.receiver = Some(context.waker().clone());
        while let Some((socket, socket_state)) = &state.socket {
            ready!(socket.poll_recv_ready(context))?;
            match socket.try_io(Interest::READABLE, || socket_state.recv(socket.into(), buffers, metadata)) {
                Ok(count) => {
                    (state.last_receive_time, state.error) = (Some(Instant::now()), None);
                    return Poll::Ready(Ok(count));
                }
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::ConnectionReset) => {}
                Err(error) => {
                    state.record_error(&error);
                    state.socket = None;
                }
            }
        }
        Poll::Pending
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.state.lock().local_address)
    }

    fn max_transmit_segments(&self) -> usize {
        self.read_capability(1, UdpSocketState::max_gso_segments)
    }

    fn max_receive_segments(&self) -> usize {
        self.read_capability(1, UdpSocketState::gro_segments)
    }

    fn may_fragment(&self) -> bool {
        self.read_capability(true, UdpSocketState::may_fragment)
    }
}
