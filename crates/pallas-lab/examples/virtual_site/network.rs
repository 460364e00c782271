//! Sockets whose packets cross the lab's medium, and the paused clock that the medium advances.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use pallas_lab::emulator::{Direction, Medium};
use parking_lot::Mutex;
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, UdpPoller};
use tokio::sync::Notify;
use tokio::time::Instant;

pub const BROADCAST_ADDRESS: SocketAddr = create_address(Ipv4Addr::BROADCAST.to_bits());
const FIRST_DEVICE_IP: u32 = 10 << 24;
const FIRST_SERVER_IP: u32 = 11 << 24;
/// The resolution of tokio's timers.
const TIMER_TICK: Duration = Duration::from_millis(1);
const MIN_LONG_PACKET_BYTES: usize = 300;
/// This much of the debug text of a message includes the name of its variant.
const MAX_MESSAGE_PREFIX_BYTES: usize = 128;

const fn create_address(ip: u32) -> SocketAddr {
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::from_bits(ip)), 7000)
}

pub fn get_device_address(index: usize) -> SocketAddr {
    create_address(FIRST_DEVICE_IP + index as u32)
}

pub fn get_server_address(index: usize) -> SocketAddr {
    create_address(FIRST_SERVER_IP + index as u32)
}

fn find_device(address: SocketAddr) -> Option<usize> {
    let SocketAddr::V4(address) = address else { return None };
    let ip = address.ip().to_bits();
    (FIRST_DEVICE_IP..FIRST_SERVER_IP).contains(&ip).then(|| (ip - FIRST_DEVICE_IP) as usize)
}

/// Names a packet's protocol by its first byte. A name in capitals is that of a long packet.
fn classify_packet(payload: &[u8]) -> &'static str {
    let names = match payload[0] {
        0 => ["discovery"; 2],
        1 => ["exchange", "EXCHANGE"],
        2 => ["burst", "BURST"],
        3 => ["gate"; 2],
        0x80.. => ["handshake"; 2],
        _ => ["quic", "QUIC"],
    };
    names[usize::from(payload.len() >= MIN_LONG_PACKET_BYTES)]
}

#[derive(Clone, Debug)]
pub struct Packet {
    source: SocketAddr,
    destination: SocketAddr,
    payload: Vec<u8>,
}

#[derive(Debug, Default)]
struct Inbox {
    packets: VecDeque<Packet>,
    waker: Option<Waker>,
}

#[derive(Debug)]
pub struct Network {
    pub medium: Medium<Packet>,
    /// The nodes that are out of range or destroyed.
    pub unreachable: HashSet<SocketAddr>,
    /// The number of sent packets, by whether a device sent them and by their kind.
    pub packet_counts: BTreeMap<(bool, &'static str), u64>,
    /// The same for the server's received and sent messages, once a timeline needs them.
    pub message_counts: Option<BTreeMap<(bool, String), u64>>,
    origin: Instant,
    inboxes: HashMap<SocketAddr, Inbox>,
    /// Each packet with its receiver, by arrival time and a sequence number.
    in_flight: BTreeMap<(Duration, u64), (SocketAddr, Packet)>,
    next_sequence: u64,
}

pub type SharedNetwork = Arc<Mutex<Network>>;

impl Network {
    pub fn new(seed: u64) -> Self {
        let (unreachable, packet_counts, inboxes, in_flight) = Default::default();
        let (medium, origin) = (Medium::new(seed), Instant::now());
        Self { medium, unreachable, packet_counts, message_counts: None, origin, inboxes, in_flight, next_sequence: 0 }
    }

    fn send_packet(&mut self, packet: Packet) {
        if self.unreachable.contains(&packet.source) {
            return;
        }
        let (now, byte_count, sender) = (self.origin.elapsed(), packet.payload.len(), find_device(packet.source));
        *self.packet_counts.entry((sender.is_some(), classify_packet(&packet.payload))).or_default() += 1;
        match (sender, find_device(packet.destination)) {
            (Some(device), _) => self.medium.send_packet(now, device, Direction::ToServer, byte_count, packet),
            (_, Some(device)) => self.medium.send_packet(now, device, Direction::ToDevice, byte_count, packet),
            (None, None) => {
                for (device, arrival) in self.medium.transmit_broadcast(now, byte_count) {
                    self.schedule_delivery(arrival, get_device_address(device), packet.clone());
                }
            }
        }
    }

    pub fn count_message(&mut self, is_uplink: bool, message: &impl std::fmt::Debug) {
        let Some(counts) = &mut self.message_counts else { return };
        let mut buffer = [0; MAX_MESSAGE_PREFIX_BYTES];
        // The full buffer ends the formatting of a long message.
        let _ = io::Write::write_fmt(&mut &mut buffer[..], format_args!("{message:?}"));
        let text = String::from_utf8_lossy(&buffer);
        let variant =
            text.split_once("body: ").and_then(|(_, body)| body.split_once('(')).map_or(&*text, |pair| pair.1);
        *counts.entry((is_uplink, variant.chars().take_while(char::is_ascii_alphabetic).collect())).or_default() += 1;
    }

    /// Writes a line for each transmission since the last call: its start and duration in microseconds, cell, direction,
    /// device, Mbit/s, the kind and IP bytes of its first packet, its number of packets, and whether any was received.
    pub fn write_transmissions(&mut self, output: &mut impl io::Write) -> io::Result<()> {
        self.medium.take_transmissions().into_iter().try_for_each(|(cell, record)| {
            let (period, frame) = (record.period, record.first_frame);
            writeln!(
                output,
                "{} {} {cell} {:?} {} {} {} {} {} {}",
                period.start.as_micros(),
                (period.end - period.start).as_micros(),
                frame.direction,
                frame.station,
                frame.bits_per_second / 1e6,
                frame.packet.map_or("null", |packet| classify_packet(&packet.payload)),
                frame.bytes,
                record.frame_count,
                record.is_received,
            )
        })
    }

    fn schedule_delivery(&mut self, arrival: Duration, receiver: SocketAddr, packet: Packet) {
        self.next_sequence += 1;
        self.in_flight.insert((arrival, self.next_sequence), (receiver, packet));
    }

    /// Delivers the packets that are due, and returns the time until the next packet or timer may be.
    fn deliver_packets(&mut self) -> Duration {
        let now = self.origin.elapsed();
        while let Some((arrival, packet)) = self.medium.poll_arrival(now) {
            self.schedule_delivery(arrival, packet.destination, packet);
        }
        let mut next_time = TIMER_TICK * (now.div_duration_f64(TIMER_TICK) as u32 + 1);
        while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= now) {
            let (receiver, packet) = entry.remove();
            if let Some(inbox) = self.inboxes.get_mut(&receiver).filter(|_| !self.unreachable.contains(&receiver)) {
                inbox.packets.push_back(packet);
                inbox.waker.take().into_iter().for_each(Waker::wake);
                next_time = now;
            }
        }
        let next_arrival = self.in_flight.keys().next().map(|&(arrival, _)| arrival);
        next_arrival
            .into_iter()
            .chain(self.medium.get_next_deadline())
            .fold(next_time, Duration::min)
            .saturating_sub(now)
    }
}

/// Runs `task` on one thread. The clock advances only while no task is ready, so computing takes no time.
pub fn run_in_virtual_time<F>(seed: u64, task: impl FnOnce(SharedNetwork) -> F) -> F::Output
where
    F: Future<Output: Send> + Send + 'static,
{
    let idle = Arc::new(Notify::new());
    let notifier = idle.clone();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).on_thread_park(move || notifier.notify_one());
    builder.build().expect("the runtime needs no resource of the system").block_on(async {
        let network = Arc::new(Mutex::new(Network::new(seed)));
        let task = tokio::spawn(task(network.clone()));
        while !task.is_finished() {
            idle.notified().await;
            let step = network.lock().deliver_packets();
            if !step.is_zero() {
                tokio::time::advance(step).await;
            }
        }
        task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    })
}

#[derive(Debug)]
pub struct VirtualSocket {
    network: SharedNetwork,
    address: SocketAddr,
}

impl VirtualSocket {
    pub fn bind(network: &SharedNetwork, address: SocketAddr) -> Arc<Self> {
        network.lock().inboxes.insert(address, Inbox::default());
        Arc::new(Self { network: network.clone(), address })
    }
}

#[derive(Debug)]
struct ReadyPoller;

impl UdpPoller for ReadyPoller {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl pallas_net::ReplaceableSocket for VirtualSocket {}

impl AsyncUdpSocket for VirtualSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(ReadyPoller)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        for payload in transmit.contents.chunks(transmit.segment_size.unwrap_or(usize::MAX)) {
            let packet = Packet { source: self.address, destination: transmit.destination, payload: payload.to_vec() };
            self.network.lock().send_packet(packet);
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let mut network = self.network.lock();
        let inbox = network.inboxes.get_mut(&self.address).expect("a bound socket has an inbox");
        let Some(Packet { source, destination, payload }) = inbox.packets.pop_front() else {
            inbox.waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        let (len, dst_ip) = (payload.len(), Some(destination.ip()));
        buffers[0][..len].copy_from_slice(&payload);
        metadata[0] = RecvMeta { addr: source, len, stride: len, ecn: None, dst_ip };
        Poll::Ready(Ok(1))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }

    fn may_fragment(&self) -> bool {
        false
    }
}
