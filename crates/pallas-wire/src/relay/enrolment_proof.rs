//! A server's statement that it has admitted a device (rule P2).
//!
//! A certificate chain alone does not show that, because whoever has a copy of a used invitation can make a valid one.

use pallas_codec::hash::Hash;
use pallas_codec::key_wrapping::SitePublicKey;
use pallas_codec::signing::{PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use crate::identity::{Certificate, Peer, RevocationList, Role, Site};

const SIGNATURE_DOMAIN: &str = "pallas enrolment proof 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnrolmentProof {
    pub genesis: Hash,
    /// The public key of the site's initial data key. A rekey order has that of each later one.
    pub initial_key: SitePublicKey,
    server_chain: Vec<Certificate>,
    signature: Signature,
}

impl EnrolmentProof {
    pub fn sign(
        device_key: PublicKey,
        genesis: Hash,
        initial_key: SitePublicKey,
        server_chain: Vec<Certificate>,
        server_key: &SigningKey,
    ) -> Self {
        let mut proof = Self { genesis, initial_key, server_chain, signature: Signature::default() };
        proof.signature = server_key.sign(SIGNATURE_DOMAIN, &proof.encode_for_signature(device_key));
        proof
    }

    /// Returns whether a server of `site` has signed this proof for `device`.
    pub fn verify(&self, site: &Site, device: &Peer) -> bool {
        site.verify_role(&self.server_chain, Role::Server).is_ok_and(|server| {
            server.key.verify(SIGNATURE_DOMAIN, &self.encode_for_signature(device.key), &self.signature)
        })
    }

    /// Returns whether `revocations` name `device`, or the server on whose word its invitation depends.
    pub fn is_revoked(&self, device: &Peer, revocations: &RevocationList) -> bool {
        let is_server_revoked = self.server_chain.iter().any(|server| revocations.contains(server.subject.key));
        revocations.is_revoked(device) || device.invitation.is_some() && is_server_revoked
    }

    fn encode_for_signature(&self, device_key: PublicKey) -> Vec<u8> {
        [device_key.0, self.genesis.0, self.initial_key.0].concat()
    }
}
