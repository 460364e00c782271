//! Identifiers that all layers of the protocol share.

use pallas_codec::define_byte_id;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use serde::{Deserialize, Serialize};

define_byte_id!(
    /// Random at the creation of a device store, so that a wiped device is a new member (rule I2).
    StoreId,
    8
);

define_byte_id!(
    /// Random at each start of a server (rule S3).
    CandidateId,
    16
);

/// One store of one device (rule I2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub device_key: PublicKey,
    pub store_id: StoreId,
}

/// Identifies one linear log of a site. The first has id 0, and each recovery order starts another (rule F1).
pub type BranchId = u8;

/// The term of one server. The low byte of `generation` is its [`BranchId`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    pub generation: u16,
    pub number: u32,
}

impl Epoch {
    pub fn branch(self) -> BranchId {
        self.generation as BranchId
    }
}

/// Returns the lowest generation of `branch` that is at least `min_generation`, or `None` if they are exhausted.
pub fn find_generation(branch: BranchId, min_generation: u16) -> Option<u16> {
    min_generation.checked_add(branch.wrapping_sub(min_generation as BranchId).into())
}

impl From<Epoch> for u64 {
    fn from(epoch: Epoch) -> Self {
        Self::from(epoch.generation) << 32 | Self::from(epoch.number)
    }
}

impl From<u64> for Epoch {
    fn from(epoch: u64) -> Self {
        Self { generation: (epoch >> 32) as u16, number: epoch as u32 }
    }
}

/// Identifies a connection within one process. The driver never reuses a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// The number of a batch in the log. The first batch has position 1; 0 denotes the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchPosition(pub u64);

impl BatchPosition {
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// The end of a prefix of the log. The default is the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPoint {
    /// The last batch of the prefix.
    pub batch: BatchPosition,
    pub batch_hash: Hash,
    /// The last write of the prefix. A bulk load raises it without adding a batch.
    pub write: WritePosition,
}
