//! The proof that a connection belongs to a store whose member key is not that of its credential (rule I2).

use pallas_codec::signing::{PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

const SIGNATURE_DOMAIN: &str = "pallas member key 1";

/// The signature of a store's member key over the key of the credential that now opens the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberKeyProof {
    member_key: PublicKey,
    signature: Signature,
}

impl MemberKeyProof {
    pub fn sign(member_key: &SigningKey, credential_key: PublicKey) -> Self {
        Self { member_key: member_key.public_key(), signature: member_key.sign(SIGNATURE_DOMAIN, &credential_key.0) }
    }

    /// Returns the member key if it has signed `credential_key`.
    pub fn verify(&self, credential_key: PublicKey) -> Option<PublicKey> {
        self.member_key.verify(SIGNATURE_DOMAIN, &credential_key.0, &self.signature).then_some(self.member_key)
    }
}
