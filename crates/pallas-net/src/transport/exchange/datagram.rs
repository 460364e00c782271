//! The datagrams of one connection, which share its socket and addresses and are encrypted under keys from its handshake.
//!
//! A datagram is [`MARKER`], the receiver's route id, a packet number, and the ChaCha20-Poly1305 ciphertext of a packet.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use quinn::udp::Transmit;
use quinn::{AsyncUdpSocket, Connection, Side};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use tokio::sync::mpsc;

use super::reliability::Packet;
use crate::transport::router::{MARKER, RouteId};
use crate::transport::shared_socket::SharedSocket;

const EXPORTER_LABEL: &[u8] = b"EXPORTER-pallas-exchange";
/// Datagrams beyond this backlog count as lost.
const ROUTE_CAPACITY: usize = 128;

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

pub struct DatagramLink {
    socket: Arc<SharedSocket>,
    pub connection: Connection,
    outgoing: Direction,
    incoming: Direction,
    last_number: PacketNumber,
    last_received_number: PacketNumber,
    datagrams: mpsc::Receiver<Vec<u8>>,
}

impl DatagramLink {
    /// Returns `None` if another connection has the same route id. The next handshake draws a new one.
    pub fn open(socket: Arc<SharedSocket>, connection: Connection) -> Option<Self> {
        let outgoing = Direction::derive_keys(&connection, connection.side())?;
        let incoming = Direction::derive_keys(&connection, !connection.side())?;
        let (sender, datagrams) = mpsc::channel(ROUTE_CAPACITY);
        match socket.router.0.lock().entry(incoming.route_id) {
            Entry::Occupied(_) => return None,
            Entry::Vacant(entry) => entry.insert(sender),
        };
        Some(Self { socket, connection, outgoing, incoming, last_number: 0, last_received_number: 0, datagrams })
    }

    /// Returns `None` once the packet numbers are used up. A failure of the socket counts as packet loss.
    pub fn send_packet(&mut self, packet: &Packet) -> Option<()> {
        self.last_number = self.last_number.checked_add(1)?;
        let (number_bytes, mut body) = (self.last_number.to_le_bytes(), postcard::to_stdvec(packet).ok()?);
        self.outgoing.key.seal_in_place_append_tag(create_nonce(number_bytes), Aad::empty(), &mut body).ok()?;
        let _ = self.socket.try_send(&Transmit {
            destination: self.connection.remote_address(),
            ecn: None,
            contents: &[&[MARKER][..], &self.outgoing.route_id, &number_bytes, &body].concat(),
            segment_size: None,
            src_ip: self.connection.local_ip(),
        });
        Some(())
    }

    /// Returns the next authentic packet. One that is replayed or overtaken counts as lost.
    pub async fn receive_packet(&mut self) -> Packet {
        loop {
            let mut datagram = self.datagrams.recv().await.expect("the router holds the sender while this link exists");
            if let Some((number_bytes, body)) = datagram.split_first_chunk_mut()
                && PacketNumber::from_le_bytes(*number_bytes) > self.last_received_number
                && let Ok(plaintext) = self.incoming.key.open_in_place(create_nonce(*number_bytes), Aad::empty(), body)
                && let Ok(packet) = postcard::from_bytes(plaintext)
            {
                self.last_received_number = PacketNumber::from_le_bytes(*number_bytes);
                return packet;
            }
        }
    }
}

impl Drop for DatagramLink {
    fn drop(&mut self) {
        self.socket.router.0.lock().remove(&self.incoming.route_id);
    }
}
