//! What devices exchange while no server is in reach, and how the copies that they carry reach a server (rules P1 to P6).

mod enrolment_proof;
#[cfg(test)]
mod tests;
mod write_copy;

use pallas_codec::entry::WriteId;
use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_codec::versioned::{DecodeError, Format};
use serde::{Deserialize, Serialize};

pub use self::enrolment_proof::EnrolmentProof;
pub use self::write_copy::{CopyContent, CopyHeader, CopyOrigin, WriteCopy};
use crate::bounded::deserialize_bounded;
use crate::identity::{Certificate, RevocationList};
use crate::provisional::ProvisionalMessage;

const FORMAT: Format = Format::new("a peer message", 1);

/// The limit on an encoded [`PeerMessage`], and on the plaintext of a copy. It holds a write of the largest size.
pub const MAX_PEER_MESSAGE_BYTES: usize = 24 << 20;

/// With up to this many other devices in reach, each connects to all, and carries the writes of all.
pub const MAX_TEAM_NEIGHBOR_COUNT: usize = 32;

/// The limit on the ranges in one message.
pub const MAX_RANGE_COUNT: usize = 1024;

/// How much a device does to meet its peers (rule P1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PeerMode {
    /// It sends them no packet at all.
    #[default]
    Inactive,
    /// It sends no beacon, and dials only those that need carriers.
    Passive,
    Active,
    /// Its beacons also ask passive devices to connect.
    NeedsCarriers,
}

/// A message between two devices. A connection delivers its messages in order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeerMessage {
    /// The first message in each direction. No other is sent before the peer's is verified.
    Hello {
        proof: Box<EnrolmentProof>,
        revocations_hash: Hash,
    },
    /// Follows a `Hello` with another hash, and each growth of the list.
    Revocations(RevocationList),
    Custody(CustodyMessage),
    Provisional(ProvisionalMessage),
}

impl PeerMessage {
    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode(self)
    }

    pub fn decode(encoded: &[u8]) -> Result<Self, DecodeError> {
        FORMAT.decode(encoded)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CustodyMessage {
    /// The receiver's own writes that the sender has fsynced. It opens a connection, and answers each [`Self::Store`].
    Stored(CarriedRanges),
    /// The sender's own writes. A copy beyond the first two `is_optional`, and may use only half of the quota.
    Store {
        copies: AuthoredCopies,
        is_optional: bool,
    },
    /// The writes of absent authors that the sender can forward. It replaces the previous list.
    Inventory(CarriedRanges),
    /// Asks for one [`Self::Forward`].
    Fetch(CopyCursor),
    Forward(AuthoredCopies),
}

/// A message from a device to its server. From release 0.5.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CustodyRequest {
    /// Asks for one [`CustodyReply::Proof`].
    RequestProof,
    /// All that the device carries. It replaces the previous list of the session.
    Inventory(CarriedRanges),
    /// The one answer to [`CustodyReply::Fetch`].
    Deliver(AuthoredCopies),
    /// Whether the device is sending background uploads of which carriers may have copies. Those then wait (rule P8).
    SetUploading(bool),
}

/// A message from a server to a device. From release 0.5.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CustodyReply {
    Proof(Box<EnrolmentProof>),
    /// Grants a turn for copies of about `max_bytes`.
    Fetch {
        cursor: CopyCursor,
        max_bytes: u32,
    },
    /// A committed sealed position covers these writes, so their copies can be deleted.
    Sealed(CarriedRanges),
}

/// Selects the copies of one producer under the credential key `author`, from the one that has `write_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyCursor {
    pub author: PublicKey,
    pub write_id: WriteId,
}

/// Copies with the certificate chain of their author. Both are empty if the sender has none of the requested copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthoredCopies {
    pub chain: Vec<Certificate>,
    pub copies: Vec<WriteCopy>,
}

impl AuthoredCopies {
    pub fn sum_bytes(&self) -> usize {
        self.copies.iter().map(WriteCopy::size_bytes).sum()
    }
}

/// Consecutive writes of one producer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CarriedRange {
    /// The key of the credential that has signed the copies.
    pub author: PublicKey,
    pub first: WriteId,
    pub last_sequence: u64,
    /// The write that must be in the log before `first` (rule W2).
    pub predecessor: Option<WriteId>,
}

impl CarriedRange {
    pub fn get_last_id(&self) -> WriteId {
        WriteId { sequence: self.last_sequence, ..self.first }
    }

    pub fn contains_write(&self, id: WriteId) -> bool {
        id.producer == self.first.producer && (self.first.sequence..=self.last_sequence).contains(&id.sequence)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CarriedRanges(
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_RANGE_COUNT>")] pub Vec<CarriedRange>,
);

/// Keeps the first [`MAX_RANGE_COUNT`] ranges.
impl FromIterator<CarriedRange> for CarriedRanges {
    fn from_iter<Ranges: IntoIterator<Item = CarriedRange>>(ranges: Ranges) -> Self {
        Self(ranges.into_iter().take(MAX_RANGE_COUNT).collect())
    }
}
