//! The order that lets a spare go on without devices that are gone for good, and the report of what that cost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::rekey::RekeyOrders;
use pallas_codec::signing::{PublicKey, Signature, SigningKey};
use pallas_codec::versioned::Format;
use serde::{Deserialize, Serialize};

use crate::identity::Revocation;
use crate::ids::{BranchId, CandidateId, Member, create_branch_id, find_generation};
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

    /// Raises `generation` above each of `signed_generations`, to one whose branch label is unused (rule F1).
    ///
    /// A hash of the request selects that label, because another copy of the fleet directory may have signed more orders.
    pub fn select_unused_generation(mut self, signed_generations: &[u16]) -> Option<Self> {
        let hash = u64::from_le_bytes(*Hash::compute(&FORMAT.encode(&self)).0.first_chunk()?);
        let known_generations = signed_generations.iter().copied().chain([self.generation.checked_sub(1)?]);
        let mut labels = Vec::from_iter(1..=u8::MAX);
        labels.retain(|&label| known_generations.clone().all(|known| known as u8 != label));
        let label = labels[hash.checked_rem(labels.len() as u64)? as usize];
        self.generation = find_generation(label, known_generations.max()?.checked_add(1)?)?;
        Some(self)
    }

    /// Returns the branch that the order starts. Its tag is never `u16::MAX`, because a release before 0.4 continues
    /// the epoch numbers of any branch.
    pub fn get_branch(&self) -> BranchId {
        let tag = u128::from_le_bytes(self.candidate.0) % u128::from(u16::MAX - 1) + 1;
        create_branch_id(self.generation as u8, tag as u16)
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

/// What headquarters sends to the site. The spare's newest value may predate the revocations and rekey orders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderWithRevocations {
    pub order: RecoveryOrder,
    pub revocations: Vec<Revocation>,
    pub rekey_orders: RekeyOrders,
}

impl From<RecoveryOrder> for OrderWithRevocations {
    fn from(order: RecoveryOrder) -> Self {
        (order, Vec::new()).into()
    }
}

impl From<(RecoveryOrder, Vec<Revocation>)> for OrderWithRevocations {
    fn from((order, revocations): (RecoveryOrder, Vec<Revocation>)) -> Self {
        Self { order, revocations, rekey_orders: RekeyOrders::default() }
    }
}
