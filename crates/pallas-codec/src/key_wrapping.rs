//! Encrypts a data key to the holder of an Ed25519 key, with HPKE (RFC 9180) in base mode.

use std::convert::Infallible;

use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::rand_core::{TryCryptoRng, TryRng};
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;
use ring::digest::{SHA512, digest};
use serde::{Deserialize, Serialize};

use crate::cipher::DataKey;
use crate::signing::{PublicKey, SigningKey};

const INFO: &[u8] = b"pallas wrapped key 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WrappedKey {
    encapsulated_key: [u8; 32],
    ciphertext: Vec<u8>,
}

impl WrappedKey {
    /// Returns `None` if `recipient` is not a point of large order.
    pub fn wrap(key: &DataKey, recipient: PublicKey, rng: &mut impl CryptoRng) -> Option<Self> {
        let converted = CompressedEdwardsY(recipient.0).decompress()?.to_montgomery();
        let (encapsulated_key, ciphertext) =
            hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                &OpModeS::Base,
                &Deserializable::from_bytes(converted.as_bytes()).ok()?,
                INFO,
                &key.0,
                &[],
                &mut RngAdapter(rng),
            )
            .ok()?;
        Some(Self { encapsulated_key: encapsulated_key.to_bytes().into(), ciphertext })
    }

    pub fn unwrap_with(&self, signing_key: &SigningKey) -> Option<DataKey> {
        // RFC 8032 takes the secret scalar from the first half of this hash, and X25519 clamps it in the same way.
        let expanded_seed = digest(&SHA512, signing_key.get_seed());
        let key = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeR::Base,
            &Deserializable::from_bytes(&expanded_seed.as_ref()[..32]).ok()?,
            &Deserializable::from_bytes(&self.encapsulated_key).ok()?,
            INFO,
            &self.ciphertext,
            &[],
        );
        Some(DataKey(key.ok()?.try_into().ok()?))
    }
}

/// Returns the X25519 public key of the HPKE key pair that `key` determines.
pub(crate) fn derive_public_key(key: &DataKey) -> [u8; 32] {
    X25519HkdfSha256::derive_keypair(&key.derive_subkey("pallas site key pair").0).1.to_bytes().into()
}

/// `hpke` uses a later version of the traits of `rand`.
struct RngAdapter<'a, R>(&'a mut R);

impl<R: CryptoRng> TryCryptoRng for RngAdapter<'_, R> {}

impl<R: CryptoRng> TryRng for RngAdapter<'_, R> {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.0.next_u32())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.0.next_u64())
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}
