//! The order that lets a spare go on without devices that are gone for good, and the report of what that cost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::signing::{PublicKey, Signature, SigningKey};
use pallas_codec::versioned::Format;
use serde::{Deserialize, Serialize};

use crate::identity::Revocation;
use crate::ids::{BranchId, CandidateId, Member, find_generation};
use crate::register::Version;
use crate::register::branch::LostStripes;

const FORMAT: Format = Format::new("the recovery request", 1);
const SIGNATURE_DOMAIN: &str = "pallas recovery order";

/// What a blocked spare asks headquarters to allow.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryRequest {
    pub site_name: String,
    pub genesis: Hash,
    /// The newest register value that the spare has found. It may adopt a newer one that turns up.
    pub base: Version,
    /// Whether the values newer than `base` are given up, because the root of their manifest is lost.
    pub is_rollback: bool,
    /// Limits the order to one start of one server.
    pub candidate: CandidateId,
    /// The generation of the epoch that the spare claims.
    pub generation: u16,
    /// The members that are given up, with their device names.
    pub excluded: BTreeMap<Member, Arc<str>>,
    pub lost_stripes: LostStripes,
    /// The sealed position of `base`, for the signer's review. A rollback adopts no value with a lower one.
    pub sealed_position: WritePosition,
    /// For the signer's review.
    pub connected_device_count: usize,
}

impl RecoveryRequest {
    pub fn sign(self, fleet_key: &SigningKey) -> RecoveryOrder {
        RecoveryOrder { signature: fleet_key.sign(SIGNATURE_DOMAIN, &FORMAT.encode(&self)), request: self }
    }

    /// Raises `generation` above each of `signed_generations`, to one whose branch id is unused (rule F1).
    ///
    /// A hash of the request selects that id, because another copy of the fleet directory may have signed more orders.
    pub fn select_unused_generation(mut self, signed_generations: &[u16]) -> Option<Self> {
        let hash = u64::from_le_bytes(*Hash::compute(&FORMAT.encode(&self)).0.first_chunk()?);
        let known_generations = signed_generations.iter().copied().chain([self.generation.checked_sub(1)?]);
        let mut branches = Vec::from_iter(1..=BranchId::MAX);
        branches.retain(|&branch| known_generations.clone().all(|known| known as BranchId != branch));
        let branch = branches[hash.checked_rem(branches.len() as u64)? as usize];
        self.generation = find_generation(branch, known_generations.max()?.checked_add(1)?)?;
        Some(self)
    }

    /// Returns whether a rollback gives up the register value with `version`.
    pub fn excludes_version(&self, version: Version) -> bool {
        self.is_rollback && version > self.base && version.epoch.generation < self.generation
    }

    pub fn get_excluded_members(&self) -> BTreeSet<Member> {
        self.excluded.keys().copied().collect()
    }
}

/// A request that the fleet key has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryOrder {
    pub request: RecoveryRequest,
    signature: Signature,
}

impl RecoveryOrder {
    pub fn is_signed_by(&self, fleet_key: &PublicKey) -> bool {
        fleet_key.verify(SIGNATURE_DOMAIN, &FORMAT.encode(&self.request), &self.signature)
    }
}

/// What headquarters sends to the site. The spare's newest value may predate the revocations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderWithRevocations {
    pub order: RecoveryOrder,
    pub revocations: Vec<Revocation>,
}

impl From<RecoveryOrder> for OrderWithRevocations {
    fn from(order: RecoveryOrder) -> Self {
        Self { order, revocations: Vec::new() }
    }
}
