//! The datagrams of one connection, which share its socket and addresses and are encrypted under keys from its handshake.
//!
//! A datagram is a marker, the receiver's route id, a packet number, and the ChaCha20-Poly1305 ciphertext of a packet.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use quinn::udp::Transmit;
use quinn::{Connection, Side};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::reliability::Packet;
use crate::transport::burst::BurstPacket;
use crate::transport::gate::{Departure, FRAME_OVERHEAD_BYTES, GateAdvice, GatePacket};
use crate::transport::router::{BURST_MARKER, EXCHANGE_MARKER, GATE_MARKER, RouteId, RoutedDatagram};
use crate::transport::shared_socket::SharedSocket;

const EXPORTER_LABEL: &[u8] = b"EXPORTER-pallas-exchange";
/// Datagrams beyond this backlog count as lost. It holds a whole burst.
const ROUTE_CAPACITY: usize = 2048;
const TAG_BYTES: usize = 16;
/// What a datagram adds to its packet.
pub const OVERHEAD_BYTES: usize = 1 + size_of::<RouteId>() + size_of::<PacketNumber>() + TAG_BYTES;

pub enum Incoming {
    Exchange(Packet, Option<Trailer>),
    Burst(BurstPacket),
    Gate(GatePacket),
}

/// What follows a packet of the channel, from release 0.5.
#[derive(Clone, Copy)]
pub enum Trailer {
    Advice(GateAdvice),
    Departure(Departure),
}

pub struct ReceivedDatagram {
    pub incoming: Incoming,
    pub arrival_time: Instant,
    pub byte_count: usize,
    /// The number of datagrams that were lost before it, unless they may have belonged to a burst.
    pub lost_count: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum SendError {
    BufferFull,
    NumbersExhausted,
}

type PacketNumber = u32;

struct Direction {
    route_id: RouteId,
    key: LessSafeKey,
}

impl Direction {
    fn derive_keys(connection: &Connection, sender: Side) -> Option<Self> {
        let mut material = vec![0; size_of::<RouteId>() + CHACHA20_POLY1305.key_len()];
        connection.export_keying_material(&mut material, EXPORTER_LABEL, &[sender.is_server().into()]).ok()?;
        let (route_id, key) = material.split_first_chunk()?;
        Some(Self { route_id: *route_id, key: LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).ok()?) })
    }
}

fn create_nonce(number_bytes: [u8; size_of::<PacketNumber>()]) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..number_bytes.len()].copy_from_slice(&number_bytes);
    Nonce::assume_unique_for_key(nonce)
}

/// Authenticates the marker. That of an exchange is implied, as in release 0.4.
fn create_associated_data(marker: &u8) -> Aad<&[u8]> {
    Aad::from(if *marker == EXCHANGE_MARKER { &[] } else { std::slice::from_ref(marker) })
}

pub struct DatagramLink {
    pub socket: Arc<SharedSocket>,
    pub connection: Connection,
    outgoing: Direction,
    incoming: Direction,
    last_number: PacketNumber,
    last_received_number: PacketNumber,
    was_burst: bool,
    overtaken_count: u32,
    sent_bytes: usize,
    datagrams: mpsc::Receiver<RoutedDatagram>,
}

impl DatagramLink {
    /// Returns `None` if another connection has the same route id. The next handshake draws a new one.
    pub fn open(socket: Arc<SharedSocket>, connection: Connection) -> Option<Self> {
        let outgoing = Direction::derive_keys(&connection, connection.side())?;
        let incoming = Direction::derive_keys(&connection, !connection.side())?;
        let (sender, datagrams) = mpsc::channel(ROUTE_CAPACITY);
        match socket.router.routes.lock().entry(incoming.route_id) {
            Entry::Occupied(_) => return None,
            Entry::Vacant(entry) => entry.insert(sender),
        };
        Some(Self {
            socket,
            connection,
            outgoing,
            incoming,
            last_number: 0,
            last_received_number: 0,
            was_burst: false,
            overtaken_count: 0,
            sent_bytes: 0,
            datagrams,
        })
    }

    pub fn send_packet(&mut self, packet: &Packet, trailer: Option<Trailer>) -> Result<(), SendError> {
        let body = match trailer {
            None => postcard::to_stdvec(packet),
            Some(Trailer::Advice(advice)) => postcard::to_stdvec(&(packet, advice)),
            Some(Trailer::Departure(departure)) => postcard::to_stdvec(&(packet, departure)),
        };
        self.send_body(EXCHANGE_MARKER, body.expect("postcard supports every packet"))
    }

    pub fn send_burst_packet(&mut self, packet: &BurstPacket) -> Result<(), SendError> {
        self.send_body(BURST_MARKER, postcard::to_stdvec(packet).expect("postcard supports every packet"))
    }

    pub fn send_gate_packet(&mut self, packet: GatePacket) -> Result<(), SendError> {
        self.send_body(GATE_MARKER, postcard::to_stdvec(&packet).expect("postcard supports every packet"))
    }

    pub fn send_rate_probe(&mut self, index: u8) -> Result<(), SendError> {
        let mut body = postcard::to_stdvec(&GatePacket::RateProbe { index }).expect("postcard supports every packet");
        body.resize(usize::from(self.connection.stats().path.current_mtu) - OVERHEAD_BYTES, 0);
        self.send_body(GATE_MARKER, body)
    }

    fn send_body(&mut self, marker: u8, mut body: Vec<u8>) -> Result<(), SendError> {
        self.last_number = self.last_number.checked_add(1).ok_or(SendError::NumbersExhausted)?;
        let number_bytes = self.last_number.to_le_bytes();
        (self.outgoing.key.seal_in_place_append_tag(
            create_nonce(number_bytes),
            create_associated_data(&marker),
            &mut body,
        ))
        .expect("a packet is shorter than the cipher's limit");
        let is_accepted = self.send_datagram(&[&[marker][..], &self.outgoing.route_id, &number_bytes, &body].concat());
        is_accepted.then_some(()).ok_or(SendError::BufferFull)
    }

    /// Returns false if the socket's buffer is full. Any other failure counts as packet loss.
    pub fn send_datagram(&mut self, contents: &[u8]) -> bool {
        self.sent_bytes += contents.len() + FRAME_OVERHEAD_BYTES;
        let (destination, src_ip) = (self.connection.remote_address(), self.connection.local_ip());
        let result = self.socket.send_now(&Transmit { destination, ecn: None, contents, segment_size: None, src_ip });
        !result.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    }

    /// Returns the bytes that have been sent since the last call, with all headers.
    pub fn take_sent_bytes(&mut self) -> usize {
        std::mem::take(&mut self.sent_bytes)
    }

    pub fn has_received_packets(&self) -> bool {
        self.last_received_number > 0
    }

    /// Returns the next authentic packet.
    pub async fn receive_packet(&mut self) -> ReceivedDatagram {
        loop {
            let datagram = self.datagrams.recv().await.expect("the router holds the sender while this link exists");
            if let Some(packet) = self.open_datagram(datagram) {
                return packet;
            }
        }
    }

    pub fn try_receive_packet(&mut self) -> Option<ReceivedDatagram> {
        let datagram = self.datagrams.try_recv().ok()?;
        self.open_datagram(datagram)
    }

    /// Returns the number of datagrams that have arrived behind a later one since the last call.
    pub fn take_overtaken_count(&mut self) -> u32 {
        std::mem::take(&mut self.overtaken_count)
    }

    /// A datagram that is replayed or overtaken is discarded.
    fn open_datagram(&mut self, mut datagram: RoutedDatagram) -> Option<ReceivedDatagram> {
        let (&mut number_bytes, body) = datagram.body.split_first_chunk_mut()?;
        let number = PacketNumber::from_le_bytes(number_bytes);
        let associated_data = create_associated_data(&datagram.marker);
        let plaintext = self.incoming.key.open_in_place(create_nonce(number_bytes), associated_data, body).ok()?;
        if number <= self.last_received_number {
            let is_overtaken = number < self.last_received_number && datagram.marker != BURST_MARKER;
            self.overtaken_count = self.overtaken_count.saturating_add(is_overtaken.into());
            return None;
        }
        let incoming = match datagram.marker {
            BURST_MARKER => Incoming::Burst(postcard::from_bytes(plaintext).ok()?),
            GATE_MARKER => Incoming::Gate(postcard::from_bytes(plaintext).ok()?),
            _ => {
                let (packet, trailer) = postcard::take_from_bytes(plaintext).ok()?;
                let trailer = match self.connection.side() {
                    Side::Server => postcard::from_bytes(trailer).map(Trailer::Departure),
                    Side::Client => postcard::from_bytes(trailer).map(Trailer::Advice),
                };
                Incoming::Exchange(packet, trailer.ok())
            }
        };
        let lost_count = if self.was_burst { 0 } else { number - self.last_received_number - 1 };
        (self.last_received_number, self.was_burst) = (number, datagram.marker == BURST_MARKER);
        let byte_count = plaintext.len() + OVERHEAD_BYTES;
        Some(ReceivedDatagram { incoming, arrival_time: datagram.arrival_time, byte_count, lost_count })
    }
}

impl Drop for DatagramLink {
    fn drop(&mut self) {
        self.socket.router.routes.lock().remove(&self.incoming.route_id);
    }
}
