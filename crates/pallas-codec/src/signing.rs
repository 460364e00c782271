//! Ed25519 signatures with domain separation.

use std::sync::Arc;

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::cipher::DataKey;

crate::define_byte_id!(
    /// An Ed25519 public key.
    PublicKey,
    32
);

/// An Ed25519 signature, as its components R and S.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// An Ed25519 private key.
#[derive(Clone, Debug)]
pub struct SigningKey(Arc<Ed25519KeyPair>, DataKey);

impl SigningKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Arc::new(Ed25519KeyPair::from_seed_unchecked(seed).expect("every 32-byte seed is valid")), DataKey(*seed))
    }

    pub fn get_seed(&self) -> &[u8; 32] {
        &self.1.0
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes"))
    }

    /// Signs `message`. The signature verifies only under the same `domain`.
    pub fn sign(&self, domain: &str, message: &[u8]) -> Signature {
        let mut signature = Signature::default();
        signature.0.as_flattened_mut().copy_from_slice(self.0.sign(&blake3::derive_key(domain, message)).as_ref());
        signature
    }
}

impl PublicKey {
    #[must_use]
    pub fn verify(&self, domain: &str, message: &[u8], signature: &Signature) -> bool {
        let digest = blake3::derive_key(domain, message);
        UnparsedPublicKey::new(&ED25519, self.0).verify(&digest, signature.0.as_flattened()).is_ok()
    }
}
