//! The register and the tail, reduced to their quorums. A commit takes no time.

use pallas_wire::ids::{LogPoint, Member};
use pallas_wire::quorum::Ensemble;
use pallas_wire::register::{Membership, RegisterValue};
use pallas_wire::stripe::ArchiveRoot;

use crate::attendance::Seconds;

pub struct Register {
    pub value: RegisterValue,
    pub proposed_root: Option<ArchiveRoot>,
    pub saved: LogPoint,
    pub raw_bytes_per_second: u64,
    /// The time with enough devices online, and the part of it in which no write could be saved.
    pub measured_seconds: Seconds,
    pub stalled_seconds: Seconds,
    pub measured_at: Seconds,
    pub saved_at: Seconds,
}

impl Default for Register {
    fn default() -> Self {
        let (format_level, genesis, version, revocations) = Default::default();
        Self {
            value: RegisterValue::from_genesis(Membership {
                format_level,
                genesis,
                version,
                voter_sets: Vec::new(),
                revocations,
            }),
            proposed_root: None,
            saved: LogPoint::default(),
            raw_bytes_per_second: 0,
            measured_seconds: 0,
            stalled_seconds: 0,
            measured_at: 0,
            saved_at: 0,
        }
    }
}

impl Register {
    pub fn get_ensemble(&self) -> Option<&Ensemble> {
        self.value.extents.last().map(|extent| &extent.ensemble)
    }

    pub fn has_member(&self, member: &Member) -> bool {
        self.value.membership.is_voter(member) || self.get_ensemble().is_some_and(|set| set.members.contains(member))
    }
}
