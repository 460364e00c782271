//! The order in which stripes are fetched.

use crate::link::Class;

/// Why a stripe is fetched, the most urgent reason first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::archive) enum FetchReason {
    /// The server cannot serve without it.
    Rebuild,
    /// A read waits for it, or soon will.
    Read,
    /// The server serves without this block, and its margin has fallen.
    Rescue,
    /// Its local file is damaged.
    Repair,
    Salvage,
    /// The server already serves, and completes its copy.
    Copy,
    Drill,
    Prefetch,
}

impl FetchReason {
    pub(super) fn get_link_class(self) -> Class {
        match self {
            Self::Rebuild | Self::Read | Self::Rescue => Class::Interactive,
            Self::Copy => Class::Copy,
            Self::Repair | Self::Salvage | Self::Drill | Self::Prefetch => Class::Maintenance,
        }
    }
}

/// The lower of two is fetched first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::archive) struct Priority {
    pub reason: FetchReason,
    rank: usize,
}

impl Priority {
    /// For a stripe that may arrive in whichever order makes the turns efficient.
    pub fn unranked(reason: FetchReason) -> Self {
        Self { reason, rank: usize::MAX }
    }

    /// For a stripe without which others cannot be used. It precedes those of `reason` with a higher `rank` or none.
    pub fn ranked(reason: FetchReason, rank: usize) -> Self {
        Self { reason, rank }
    }

    /// A stripe overtakes the open ones of a later tier. Rank 0 is that of the pages, which name further stripes.
    pub(super) fn get_tier(self) -> (FetchReason, bool, bool) {
        (self.reason, !self.is_ranked(), !self.is_first_rank())
    }

    pub(super) fn is_first_rank(self) -> bool {
        self.rank == 0
    }

    pub(super) fn is_ranked(self) -> bool {
        self.rank < usize::MAX
    }
}
