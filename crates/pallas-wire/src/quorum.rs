//! Quorum sizes of the register and the tail.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::Member;
use crate::simulation::Mutation;

/// f: how many members of one voter set or ensemble may silently forget what they acknowledged.
pub const FAULT_BOUND: usize = 2;
pub const MIN_ENSEMBLE_SIZE: usize = 1 + 2 * FAULT_BOUND;

/// The number of devices that the genesis value names as voters (rule I3).
pub const GENESIS_VOTER_COUNT: usize = 7;

/// A server that has had no contact with a quorum for this long is not serving, and may be succeeded (rules S1, S2).
pub const QUORUM_CONTACT_TIMEOUT: Duration = Duration::from_secs(6);

/// Returns q, the smallest count for which any two quorums of `voter_count` voters share f + 1 members (rule R2).
pub fn get_voter_quorum(voter_count: usize) -> usize {
    (voter_count + FAULT_BOUND + 1).div_ceil(2) - usize::from(Mutation::SmallerVoterQuorum.is_enabled())
}

/// The devices that hold the batches of one extent. The member at index i holds fragment i of each batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ensemble {
    pub members: Vec<Member>,
    /// k: the number of fragments that decode a batch.
    pub data_count: usize,
    /// w: the number of members that save a batch or confirm a read.
    pub write_quorum: usize,
}

impl AsRef<[Member]> for Ensemble {
    fn as_ref(&self) -> &[Member] {
        &self.members
    }
}

impl Ensemble {
    /// Returns the fragment index of `member`.
    pub fn find_member(&self, member: Member) -> Option<usize> {
        self.members.iter().position(|&listed| listed == member)
    }

    /// Returns k + 2f, the number of holders that a batch needs to survive f failures and f lost stores (rule T2).
    pub fn get_min_holder_count(&self) -> usize {
        self.data_count + 2 * FAULT_BOUND
    }

    /// Returns n - w + f + 1, the number of *absent* answers which prove that a batch is not saved (rule S5).
    pub fn get_fence_quorum(&self) -> usize {
        self.members.len().saturating_sub(self.write_quorum) + FAULT_BOUND + 1
            - usize::from(Mutation::SmallerFenceQuorum.is_enabled())
    }
}
