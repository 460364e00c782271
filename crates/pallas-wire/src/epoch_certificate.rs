//! Signed promises, and the epoch certificate that a quorum of them forms (rules S3 and S4).

use std::collections::BTreeMap;

use pallas_codec::hash::Hash;
use pallas_codec::signing::{PublicKey, Signature, SigningKey};
use pallas_codec::versioned::Format;
use serde::{Deserialize, Serialize};

use crate::forced_recovery::RecoveryOrder;
use crate::ids::{CandidateId, Epoch, Member, StoreId};
use crate::register::{Membership, Version};

const PROMISE_FORMAT: Format = Format::new("a promise", 1);
const PROMISE_DOMAIN: &str = "pallas promise";

/// A candidate's claim to an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub epoch: Epoch,
    pub candidate: CandidateId,
}

/// A member's statement that it refuses every epoch below a claim's, and every other candidate of that epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// The version of the member's newest value; the default version if it has none.
    pub value_version: Version,
    signature: Signature,
}

impl Promise {
    pub fn sign(signing_key: &SigningKey, store_id: StoreId, claim: Claim, value_version: Version) -> Self {
        let signed = PROMISE_FORMAT.encode(&(store_id, claim, value_version));
        Self { value_version, signature: signing_key.sign(PROMISE_DOMAIN, &signed) }
    }

    pub fn is_valid(&self, member: &Member, claim: Claim) -> bool {
        let signed = PROMISE_FORMAT.encode(&(member.store_id, claim, self.value_version));
        member.device_key.verify(PROMISE_DOMAIN, &signed, &self.signature)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum EpochCertificateError {
    #[error("the epoch certificate is missing, or names another epoch or candidate than its connection")]
    OtherClaim,
    #[error("the epoch certificate lacks valid promises from a quorum of a voter set")]
    NoQuorum,
    #[error("the recovery order is not signed by the fleet key, or names another history, value or candidate")]
    InvalidOrder,
}

/// Proves that one candidate has won an epoch.
///
/// Every device receives it, so it holds only the adopted value's membership, and names each signer by its index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochCertificate {
    pub claim: Claim,
    pub membership: Membership,
    /// Keyed by the signer's first index in [`Membership::iter_voters`].
    promises: BTreeMap<usize, Promise>,
    /// In a forced recovery, the members that this order excludes count as if they had promised.
    pub order: Option<RecoveryOrder>,
}

/// A certificate for a device that already stores its voter sets, which are most of its size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbridgedCertificate {
    pub voter_sets_hash: Hash,
    /// Has no voter sets.
    pub(crate) remainder: EpochCertificate,
}

impl AbridgedCertificate {
    /// Returns the original certificate, if `known` has its voter sets.
    pub fn restore_certificate(&self, known: &Membership) -> Option<EpochCertificate> {
        (known.hash_voter_sets() == self.voter_sets_hash).then(|| {
            let mut certificate = self.remainder.clone();
            certificate.membership.voter_sets = known.voter_sets.clone();
            certificate
        })
    }
}

impl From<&EpochCertificate> for AbridgedCertificate {
    fn from(certificate: &EpochCertificate) -> Self {
        let mut remainder = certificate.clone();
        remainder.membership.voter_sets.clear();
        Self { voter_sets_hash: certificate.membership.hash_voter_sets(), remainder }
    }
}

impl EpochCertificate {
    /// Returns the certificate for adopting the value with `membership`, if `promises` suffice (rule S3).
    pub fn assemble(
        claim: Claim,
        membership: &Membership,
        promises: &BTreeMap<Member, Promise>,
        order: Option<&RecoveryOrder>,
    ) -> Option<Self> {
        let index_promise = |(member, promise): (&Member, &Promise)| Some((find_voter(membership, member)?, *promise));
        let promises = promises.iter().filter_map(index_promise).collect();
        let certificate = Self { claim, membership: membership.clone(), promises, order: order.cloned() };
        certificate.has_quorum(|_, _| true).then_some(certificate)
    }

    pub fn verify(&self, claim: Claim, fleet_key: &PublicKey) -> Result<(), EpochCertificateError> {
        if self.claim != claim {
            return Err(EpochCertificateError::OtherClaim);
        }
        if self.order.as_ref().is_some_and(|order| !self.is_allowed_by(order, fleet_key)) {
            return Err(EpochCertificateError::InvalidOrder);
        }
        if !self.has_quorum(|member, promise| promise.is_valid(member, claim)) {
            return Err(EpochCertificateError::NoQuorum);
        }
        Ok(())
    }

    fn is_allowed_by(&self, order: &RecoveryOrder, fleet_key: &PublicKey) -> bool {
        let request = &order.request;
        request.genesis == self.membership.genesis
            && request.base <= self.membership.version
            && (request.candidate, request.generation) == (self.claim.candidate, self.claim.epoch.generation)
            && order.is_signed_by(fleet_key)
    }

    fn has_quorum(&self, is_authentic: impl Fn(&Member, &Promise) -> bool) -> bool {
        self.membership.has_quorum(|member| {
            let promise = find_voter(&self.membership, member).and_then(|index| self.promises.get(&index));
            let promise = promise.filter(|promise| promise.value_version <= self.membership.version);
            promise.is_some_and(|promise| is_authentic(member, promise))
                || self.order.as_ref().is_some_and(|order| order.request.excluded.contains_key(member))
        })
    }
}

fn find_voter(membership: &Membership, member: &Member) -> Option<usize> {
    membership.iter_voters().position(|voter| voter == *member)
}
