//! Certificate chains from the fleet key to a node.
//!
//! A certificate has no validity period, because no clock is trusted. It omits the site and the issuer, which the
//! verifier already knows, so the longest chain fits in one handshake packet.

use pallas_codec::signing::{PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use super::{Access, Peer, Role, Site};

const SIGNATURE_DOMAIN: &str = "pallas certificate 1";

/// What a certificate states about a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subject {
    pub key: PublicKey,
    pub name: String,
    pub role: Role,
    pub access: Access,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub subject: Subject,
    pub(super) signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CertificateError {
    #[error("the certificate chain is empty")]
    EmptyChain,
    #[error("the signature is not valid for this site and fleet")]
    InvalidSignature,
    #[error("role {issuer} cannot issue a credential of role {subject}")]
    ForbiddenDelegation { issuer: Role, subject: Role },
    #[error("{name:?} would have access to a collection that its issuer lacks")]
    ExcessAccess { name: String },
    #[error("device {name:?} has an invitation for another name")]
    NameMismatch { name: String },
    #[error("the credential has role {actual}, expected role {expected}")]
    WrongRole { expected: Role, actual: Role },
}

impl Subject {
    fn encode_for_signature(&self, site: &Site) -> Vec<u8> {
        postcard::to_stdvec(&(site, self)).expect("serialization into memory cannot fail")
    }

    fn check_delegation(&self, subject: &Self) -> Result<(), CertificateError> {
        match (self.role, subject.role) {
            _ if !subject.access.is_subset(&self.access) => {
                Err(CertificateError::ExcessAccess { name: subject.name.clone() })
            }
            (Role::Invitation, Role::Device) if self.name != subject.name => {
                Err(CertificateError::NameMismatch { name: subject.name.clone() })
            }
            (Role::Administrator, Role::Invitation) | (Role::Invitation, Role::Device) => Ok(()),
            (issuer, subject) => Err(CertificateError::ForbiddenDelegation { issuer, subject }),
        }
    }
}

impl Certificate {
    pub fn sign(site: &Site, subject: Subject, issuer_key: &SigningKey) -> Self {
        Self { signature: issuer_key.sign(SIGNATURE_DOMAIN, &subject.encode_for_signature(site)), subject }
    }
}

impl Site {
    /// Verifies that the fleet key signed the first certificate of `chain` and that each subject signed the next.
    pub fn verify_chain(&self, chain: &[Certificate]) -> Result<Peer, CertificateError> {
        let (leaf, issuers) = chain.split_last().ok_or(CertificateError::EmptyChain)?;
        let mut issuer: Option<&Subject> = None;
        for Certificate { subject, signature } in chain {
            issuer.map_or(Ok(()), |issuer| issuer.check_delegation(subject))?;
            let issuer_key = issuer.map_or(self.fleet_key, |issuer| issuer.key);
            if !issuer_key.verify(SIGNATURE_DOMAIN, &subject.encode_for_signature(self), signature) {
                return Err(CertificateError::InvalidSignature);
            }
            issuer = Some(subject);
        }
        let find_issuer = |role| issuers.iter().find(|issuer| issuer.subject.role == role);
        Ok(Peer {
            access: leaf.subject.access.clone(),
            invitation: find_issuer(Role::Invitation).map(|issuer| issuer.subject.key),
            administrator: find_issuer(Role::Administrator).map(|issuer| issuer.subject.key),
            ..Peer::new(leaf.subject.key, leaf.subject.name.as_str(), leaf.subject.role)
        })
    }

    /// Like [`Site::verify_chain`], and requires that the last subject has the role `expected`.
    pub fn verify_role(&self, chain: &[Certificate], expected: Role) -> Result<Peer, CertificateError> {
        match self.verify_chain(chain)? {
            peer if peer.role == expected => Ok(peer),
            peer => Err(CertificateError::WrongRole { expected, actual: peer.role }),
        }
    }
}
