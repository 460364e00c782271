//! The messages of discovery, succession, the register and the tail.

use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};

use crate::airtime::LinkAdvice;
use crate::compatibility::Release;
use crate::epoch_certificate::{AbridgedCertificate, EpochCertificate, EpochCertificateError, Promise};
use crate::ids::{BatchPosition, CandidateId, Epoch, StoreId};
use crate::position_set::PositionSet;
use crate::register::{ExtentId, Membership, RegisterValue, Version};
use crate::transport::Priority;

/// Introduces a candidate on a new connection, and asks for a pre-vote (rules S1 and S2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub candidate: CandidateId,
    /// Numbers the candidate's pre-vote rounds.
    pub round: u64,
    /// The genesis hash and version of the newest membership that the candidate knows.
    pub known_membership: Option<(Hash, Version)>,
    pub is_value_requested: bool,
    /// Whether the candidate asks to succeed a server whose restore is blocked (rule S2).
    pub challenges_blocked_server: bool,
}

/// The highest epochs that a device knows of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownEpochs {
    /// The highest epoch that the device has promised or seen certified.
    pub highest: Epoch,
    /// The epoch of the newest certificate that the device has verified.
    pub certified: Epoch,
}

/// The answer to a [`Probe`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceReport {
    pub round: u64,
    pub is_pre_vote_granted: bool,
    pub store_id: StoreId,
    /// The store's id before its first damage. Manifests list its fragments under that one (rule I2).
    pub original_store_id: Option<StoreId>,
    /// Whether the device is awake only for a round of scheduled work, and so unfit for a voter set or ensemble.
    pub is_in_background: bool,
    /// The genesis hash that the device has pinned (rule I3).
    pub genesis: Option<Hash>,
    pub epochs: KnownEpochs,
    /// The version of the device's newest value; the default version if it has none.
    pub value_version: Version,
    pub membership_version: Version,
    /// Identifies the voter sets of that membership, which a certificate then need not repeat.
    pub voter_sets_hash: Option<Hash>,
    pub link_advice: LinkAdvice,
    /// The device's newest membership, unless the candidate knows it or a newer one.
    pub membership: Option<Arc<Membership>>,
    /// The device's newest value, if the probe requested it.
    pub value: Option<Arc<RegisterValue>>,
    /// The newest tail fragment that the device has acknowledged and not deleted.
    pub last_tail_fragment: Option<(ExtentId, BatchPosition)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the device has moved on to epoch {}", u64::from(.0.highest))]
    StaleEpoch(KnownEpochs),
    #[error("the device has promised epoch {} to another candidate", u64::from(*.0))]
    AlreadyPromised(Epoch),
    #[error("the device belongs to the history with genesis hash {0}")]
    OtherGenesis(Hash),
    #[error(transparent)]
    InvalidCertificate(#[from] EpochCertificateError),
    #[error("the server's credential is revoked")]
    RevokedServer,
    #[error("the device has replaced the voter sets that the abridged certificate omits")]
    UnknownVoterSets,
}

/// One member's fragment of one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailFragment {
    pub position: BatchPosition,
    pub batch_hash: Hash,
    pub data: Bytes,
}

/// Names the tail fragments that a committed value no longer needs (rule D2).
///
/// The trim of a later value compares greater or equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TailTrim {
    /// The generation of the value. Fragments of other branches are quarantined for salvage.
    pub min_generation: u16,
    pub sealed: BatchPosition,
    /// The lowest extent id that the value lists.
    pub extent_floor: ExtentId,
}

impl TailTrim {
    /// Returns the last position of `extent` whose fragments are to be deleted. A trim has no branch tag, so the
    /// caller must compare that.
    pub fn get_last_deleted(&self, extent: ExtentId) -> BatchPosition {
        // Another branch uses the positions up to `sealed` for other batches.
        if extent.epoch.generation as u8 != self.min_generation as u8 {
            BatchPosition::default()
        } else if extent < self.extent_floor {
            BatchPosition(u64::MAX)
        } else {
            self.sealed
        }
    }
}

/// The extents that neither a committed value nor any later one lists (rule D2).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnlistedExtents {
    /// The extents of the committed value.
    pub listed: Vec<ExtentId>,
    /// The lowest extent that a later value can add.
    pub next: ExtentId,
}

impl UnlistedExtents {
    pub fn contains(&self, extent: ExtentId) -> bool {
        extent.epoch.branch() == self.next.epoch.branch() && extent < self.next && !self.listed.contains(&extent)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AcceptorRequest {
    /// Asks for a promise of the message's epoch to this connection's candidate (rule S3).
    Claim {
        genesis: Hash,
    },
    /// Opens the connection for all the requests below (rule S4). A device gets each certificate only once.
    Certify(Option<Arc<EpochCertificate>>),
    /// [`Self::Certify`] for a device that has reported the certificate's voter sets.
    CertifyAbridged(Arc<AbridgedCertificate>),
    /// Tests that the device is online, and tells it whether to refuse other candidates' pre-votes (rule S2).
    Heartbeat {
        has_quorum: bool,
        is_restore_blocked: bool,
    },
    /// Proposes a register value (rule R1).
    Accept(Arc<RegisterValue>),
    /// Announces a committed change of the voters or the revocation list. It has no response.
    UpdateMembership(Arc<Membership>),
    /// Stores fragments (rule T2) and confirms the epoch for reads (rule T4).
    Append {
        extent: ExtentId,
        round: u64,
        fragments: Vec<TailFragment>,
        /// Whether these are recovered batches, which may use the space that is reserved for them (rule B1).
        is_recovery: bool,
    },
    /// Asks which batches of an extent are present, absent or unknown (rule S5).
    ListTail(ExtentId),
    FetchTail {
        extent: ExtentId,
        request_id: u64,
        positions: Vec<BatchPosition>,
    },
    /// It has no response.
    TrimTail(TailTrim),
    /// It has no response.
    AdviseLink(LinkAdvice),
    /// Deletes the fragments of these extents, which are then *unknown*. It has no response.
    DeleteExtents(UnlistedExtents),
    /// Another device has the store's member key. Only a store that has sent a `MemberReport` gets it, and has no response.
    ReleaseMemberKey {
        /// Whether that device has the store id too, and so keeps the member's vote.
        is_copy: bool,
    },
    /// [`Self::Accept`] for a device that lacks the manifest of this value. It retains the value that this replaces, unless
    /// it has retained one already. The next [`Self::Accept`] deletes that (rule D3).
    AcceptAndRetain(Arc<RegisterValue>),
}

/// A member's answer for every position of one extent (rule S5).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailInventory {
    /// The positions whose fragments are readable.
    pub present: PositionSet,
    /// The positions above `deleted_through` that the member has ever acknowledged.
    pub acknowledged: PositionSet,
    /// The member has deleted its records up to this position.
    pub deleted_through: BatchPosition,
}

impl TailInventory {
    /// Returns whether the member states that it never acknowledged `position`.
    pub fn is_absent(&self, position: BatchPosition) -> bool {
        position > self.deleted_through && !self.acknowledged.contains(position)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AcceptorResponse {
    /// The promise names its value by version. A candidate that lacks this value requests it with a [`Probe`].
    Promised(Promise),
    Certified,
    Heartbeat,
    Accepted(Version),
    Appended {
        extent: ExtentId,
        round: u64,
        positions: Vec<BatchPosition>,
    },
    TailInventory {
        extent: ExtentId,
        inventory: TailInventory,
    },
    /// A requested position that is in neither list did not fit into the message.
    TailFragments {
        extent: ExtentId,
        request_id: u64,
        fragments: Vec<TailFragment>,
        unreadable: Vec<BatchPosition>,
    },
    /// An `Accept` or `Append` exceeded the device's storage.
    StorageFull,
    /// The names of the other servers that ask this device for pre-votes. It precedes a `Heartbeat` when they change.
    Standbys(Vec<Arc<str>>),
    /// Like [`Self::Standbys`], but with every other connected server and its release, at most the receiver's.
    OtherServers(Vec<(Arc<str>, Release)>),
    /// Like [`Self::Standbys`], but with the addresses of the site's servers that are too old for a connection.
    IncompatibleServers(Vec<Arc<str>>),
    /// From release 0.5. Like [`Self::Standbys`], but with the other servers that have reported a fault, and its text.
    FaultyServers(Vec<(Arc<str>, Arc<str>)>),
}

impl AcceptorRequest {
    pub fn get_proposed_value(&self) -> Option<&Arc<RegisterValue>> {
        match self {
            Self::Accept(value) | Self::AcceptAndRetain(value) => Some(value),
            _ => None,
        }
    }

    pub fn priority(&self) -> Priority {
        match self {
            Self::Append { fragments, .. } if !fragments.is_empty() => Priority::Write,
            _ => Priority::Control,
        }
    }
}

impl AcceptorResponse {
    pub fn priority(&self) -> Priority {
        match self {
            Self::TailFragments { .. } => Priority::Granted,
            _ => Priority::Control,
        }
    }
}
