//! The probe and beacon datagrams.
//!
//! Every protocol version must be able to read these fields, to tell the operator which side to upgrade. Later versions
//! may only append to them. All kinds have the same size, so a reply amplifies nothing but those additions.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};
use pallas_wire::identity::SiteId;

use crate::PROTOCOL_VERSIONS;
use crate::transport::dial_slots::DialFields;

/// The first byte has QUIC's fixed bit clear, so quinn discards these datagrams.
const MAGIC: &[u8] = b"\0PLS";

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
pub enum PacketKind {
    Probe = 1,
    Beacon = 2,
    BroadcastProbe = 3,
    /// Asks a device to probe the sender's host, at the port in `instance_id`.
    ProbeRequest = 4,
    DialRequest = 5,
    VoterDialRequest = 6,
    DialGrant = 7,
    /// From the socket on which a device without a server accepts other devices. From release 0.5.
    PeerBeacon = 8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    pub kind: PacketKind,
    pub site_id: SiteId,
    pub versions: RangeInclusive<u16>,
    /// Random at each start of the sender, so that a device notices a restart at an unchanged address.
    pub instance_id: u32,
    pub dial_fields: Option<DialFields>,
}

impl Packet {
    pub fn new(kind: PacketKind, site_id: SiteId) -> Self {
        Self { kind, site_id, versions: PROTOCOL_VERSIONS, instance_id: rand::random(), dial_fields: None }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut datagram = MAGIC.to_vec();
        datagram.put_u8(self.kind as u8);
        datagram.put_slice(&self.site_id.0);
        datagram.put_u16(*self.versions.start());
        datagram.put_u16(*self.versions.end());
        datagram.put_u32(self.instance_id);
        // A device of release 0.4 sends dial requests only to a server that sets this flag.
        datagram.put_u8(1);
        if let Some(fields) = &self.dial_fields {
            postcard::to_io(fields, &mut datagram).expect("a vector accepts every write");
        }
        datagram
    }

    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let mut fields = datagram.strip_prefix(MAGIC)?;
        let kind_number = fields.try_get_u8().ok()?;
        Some(Self {
            kind: PacketKind::from_repr(kind_number.into())?,
            site_id: SiteId(fields.try_get_u128().ok()?.to_be_bytes()),
            versions: fields.try_get_u16().ok()?..=fields.try_get_u16().ok()?,
            instance_id: fields.try_get_u32().ok()?,
            dial_fields: fields.get(1..).and_then(|fields| postcard::from_bytes(fields).ok()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoder_rejects_truncation_and_ignores_appended_fields() {
        let packet = Packet { versions: 2..=5, ..Packet::new(PacketKind::Beacon, SiteId(*b"0123456789abcdef")) };
        let mut datagram = packet.encode();
        let min_size = datagram.len() - 1;
        assert!((0..min_size).all(|length| Packet::decode(&datagram[..length]).is_none()));
        datagram.push(7);
        assert_eq!(Packet::decode(&datagram), Some(packet));
    }
}
