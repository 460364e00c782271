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
///
/// The low byte is the **label**, which the signer selects. The next two are the **tag**, which the spare selects.
/// Releases before 0.4 know only the label, so an id from them has the tag 0.
pub type BranchId = u32;

/// The number of low bits of [`Epoch::number`] that are no part of the tag.
const EPOCH_COUNTER_BITS: u32 = 16;

pub fn create_branch_id(label: u8, tag: u16) -> BranchId {
    BranchId::from(tag) << u8::BITS | BranchId::from(label)
}

pub fn get_branch_label(branch: BranchId) -> u8 {
    branch as u8
}

pub fn get_branch_tag(branch: BranchId) -> u16 {
    (branch >> u8::BITS) as u16
}

/// Compares two ids, either of which may have lost its tag in a release before 0.4.
pub fn is_same_branch(left: BranchId, right: BranchId) -> bool {
    left == right || left.min(right) == BranchId::from(get_branch_label(left.max(right)))
}

/// The term of one server. The low byte of `generation` is the label of its [`BranchId`]. Unless that is 0, the high
/// half of `number` is the tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    pub generation: u16,
    pub number: u32,
}

impl Epoch {
    pub fn branch(self) -> BranchId {
        match self.generation as u8 {
            0 => 0,
            label => create_branch_id(label, (self.number >> EPOCH_COUNTER_BITS) as u16),
        }
    }

    /// Returns the next epoch of `branch`, or `None` if they are exhausted. A change of branch raises the generation.
    pub fn find_successor(self, branch: BranchId) -> Option<Self> {
        let next = self.number.checked_add(1).map(|number| Self { number, ..self });
        next.filter(|next| self.branch() == branch && next.branch() == branch).or_else(|| {
            let generation = find_generation(get_branch_label(branch), self.generation.checked_add(1)?)?;
            Some(Self { generation, number: u32::from(get_branch_tag(branch)) << EPOCH_COUNTER_BITS | 1 })
        })
    }

    /// Returns whether `other` has the same generation in another branch. A device discards its cache and its receipts
    /// only when the generation changes, so it must not pass from one such epoch to the other (rule F2).
    pub fn collides_with(self, other: Self) -> bool {
        self.generation == other.generation && self.branch() != other.branch()
    }
}

/// Returns the lowest generation with `label` that is at least `min_generation`, or `None` if they are exhausted.
pub fn find_generation(label: u8, min_generation: u16) -> Option<u16> {
    min_generation.checked_add(label.wrapping_sub(min_generation as u8).into())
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
