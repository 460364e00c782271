//! The register value: the one replicated record of where everything else is.

pub mod branch;
mod encoding;
pub mod fork;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::KeyId;
use serde::{Deserialize, Serialize};

use self::branch::Branch;
pub use self::encoding::{Section, Sections};
use crate::compatibility::FormatLevel;
use crate::identity::RevocationList;
use crate::ids::{BatchPosition, Epoch, LogPoint, Member};
use crate::quorum::{Ensemble, get_voter_quorum};
use crate::stripe::ArchiveRoot;

/// Orders register values. Only the genesis value has the default version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub epoch: Epoch,
    pub counter: u64,
}

/// Voters with their device names, which a blocked candidate shows to the site's staff.
pub type VoterSet = BTreeMap<Member, Arc<str>>;

/// The part of a register value that every device stores, so that any device can tell a candidate who the voters are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub genesis: Hash,
    pub version: Version,
    /// One set, or the old and the new set during a change (rule R3).
    pub voter_sets: Vec<VoterSet>,
    pub revocations: RevocationList,
    /// A server that does not support this level claims no epoch (rule U2).
    pub format_level: FormatLevel,
}

impl Membership {
    pub fn is_voter(&self, member: &Member) -> bool {
        self.voter_sets.iter().any(|voters| voters.contains_key(member))
    }

    /// Returns the key that encrypts from this value on. A server of release 0.4 reads only the initial one (rule K3).
    pub fn get_key_id(&self) -> KeyId {
        let order = self.revocations.rekey_orders().get_newest().filter(|_| self.format_level >= FormatLevel::V0_5);
        order.map_or(KeyId::INITIAL, |order| order.key_id())
    }

    pub fn hash_voter_sets(&self) -> Hash {
        Hash::compute(&postcard::to_stdvec(&self.voter_sets).expect("voter sets are serializable"))
    }

    /// Iterates over the members of every voter set. A member of both sets appears twice.
    pub fn iter_voters(&self) -> impl Iterator<Item = Member> + '_ {
        self.voter_sets.iter().flat_map(|voters| voters.keys().copied())
    }

    /// Returns whether `predicate` holds for q members of each voter set (rule R2).
    pub fn has_quorum(&self, predicate: impl Fn(&Member) -> bool) -> bool {
        let has_set_quorum = |voters: &VoterSet| {
            voters.keys().filter(|member| predicate(member)).count() >= get_voter_quorum(voters.len())
        };
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(has_set_quorum)
    }
}

/// Identifies an extent. No id is used twice (rule T1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ExtentId {
    pub epoch: Epoch,
    pub counter: u64,
}

impl ExtentId {
    /// Returns whether the extent is of a third branch, which the server of `epoch` has skipped by adopting a value of
    /// `value_epoch`.
    pub fn is_abandoned(self, value_epoch: Epoch, epoch: Epoch) -> bool {
        (value_epoch..epoch).contains(&self.epoch)
            && ![value_epoch.branch(), epoch.branch()].contains(&self.epoch.branch())
    }
}

/// A run of batch positions with one ensemble (rule T1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub id: ExtentId,
    pub ensemble: Ensemble,
    /// The device names of `ensemble.members`, in the same order.
    pub member_names: Vec<Arc<str>>,
    /// The first unsealed position.
    pub start: BatchPosition,
    /// The last batch, or `None` while the extent is open.
    pub end: Option<LogPoint>,
}

impl Extent {
    pub fn iter_named_members(&self) -> impl Iterator<Item = (&Member, &Arc<str>)> {
        self.ensemble.members.iter().zip(&self.member_names)
    }

    pub fn contains(&self, position: BatchPosition) -> bool {
        position >= self.start && self.end.is_none_or(|end| position <= end.batch)
    }
}

/// Where the log stood when an epoch began (rule S6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochStart {
    pub epoch: Epoch,
    pub restore_point: WritePosition,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RegisterValue {
    pub membership: Membership,
    /// The most recent epochs that committed a restore point, oldest first.
    pub epoch_history: Vec<EpochStart>,
    /// Consecutive extents that cover every batch above the sealed position. Only the last is open.
    pub extents: Vec<Extent>,
    pub archive: ArchiveRoot,
    /// One report for each forced recovery, oldest first.
    pub loss_reports: Vec<LossReport>,
    /// The states of other branches whose writes this log has taken over, or has yet to.
    pub branches: Vec<Branch>,
    /// Empty up to format level 5.
    pub sections: Sections,
}

/// [`RegisterValue`] in format version 1.
#[derive(Deserialize)]
pub struct RegisterValueV1(Membership, Vec<EpochStart>, Vec<Extent>, ArchiveRoot, Vec<LossReport>);

impl From<RegisterValueV1> for RegisterValue {
    fn from(RegisterValueV1(membership, epoch_history, extents, archive, loss_reports): RegisterValueV1) -> Self {
        Self { epoch_history, extents, archive, loss_reports, ..Self::from_genesis(membership) }
    }
}

impl RegisterValue {
    /// Returns the value of a site without history.
    pub fn from_genesis(membership: Membership) -> Self {
        Self {
            membership,
            epoch_history: Vec::new(),
            extents: Vec::new(),
            archive: ArchiveRoot::default(),
            loss_reports: Vec::new(),
            branches: Vec::new(),
            sections: Sections::default(),
        }
    }

    pub fn version(&self) -> Version {
        self.membership.version
    }

    /// Ends the listed extents at `end`, and continues with `extent` (rules T3 and S6).
    pub fn open_extent(&mut self, end: LogPoint, extent: Extent) {
        self.extents.retain(|listed| listed.start <= end.batch);
        if let Some(last) = self.extents.last_mut() {
            last.end = Some(end);
        }
        self.extents.push(extent);
    }

    /// Swaps the archive's root, and advances the extents' start past its sealed position (rule T5).
    pub fn set_archive(&mut self, root: ArchiveRoot) {
        let first_unsealed = root.sealed.batch.next();
        self.extents.retain(|extent| extent.end.is_none_or(|end| end.batch >= first_unsealed));
        self.extents.iter_mut().for_each(|extent| extent.start = extent.start.max(first_unsealed));
        self.archive = root;
    }
}

/// What a forced recovery may have lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossReport {
    /// The epoch that the order began.
    pub epoch: Epoch,
    pub excluded_devices: Vec<Arc<str>>,
    /// Writes that were saved after this position are lost, unless their author or a later salvage supplies them.
    pub restore_point: WritePosition,
    /// The positions of the segments whose stripes the order gave up.
    pub incomplete_ranges: Vec<RangeInclusive<WritePosition>>,
    /// The unrecovered parts of the tail. Their holders keep them for salvage.
    pub quarantined_extents: Vec<Extent>,
}
