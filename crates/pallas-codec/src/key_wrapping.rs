//! Encrypts a data key to the holder of an Ed25519 key, and data to a site's servers, with HPKE (RFC 9180) in base mode.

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
const SITE_INFO: &[u8] = b"pallas data for a site 1";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WrappedKey {
    encapsulated_key: [u8; 32],
    ciphertext: Vec<u8>,
}

impl WrappedKey {
    /// Returns `None` if `recipient` is not a point of large order.
    pub fn wrap(key: &DataKey, recipient: PublicKey, rng: &mut impl CryptoRng) -> Option<Self> {
        let converted = CompressedEdwardsY(recipient.0).decompress()?.to_montgomery();
        let (encapsulated_key, ciphertext) = encrypt_to_key(converted.as_bytes(), INFO, &key.0, &[], rng)?;
        Some(Self { encapsulated_key, ciphertext })
    }

    pub fn unwrap_with(&self, signing_key: &SigningKey) -> Option<DataKey> {
        // RFC 8032 takes the secret scalar from the first half of this hash, and X25519 clamps it in the same way.
        let expanded_seed = digest(&SHA512, signing_key.get_seed());
        let private_key = Deserializable::from_bytes(&expanded_seed.as_ref()[..32]).ok()?;
        let key = decrypt_with_key(&private_key, &self.encapsulated_key, INFO, &self.ciphertext, &[])?;
        Some(DataKey(key.try_into().ok()?))
    }
}

/// The X25519 key to which a device can encrypt data for the site's servers. A data key determines its private key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SitePublicKey(pub [u8; 32]);

impl SitePublicKey {
    pub fn derive(key: &DataKey) -> Self {
        Self(derive_key_pair(key).1.to_bytes().into())
    }

    /// Returns the encapsulated key and the ciphertext, or `None` if this is not a point of large order.
    pub fn encrypt(&self, plaintext: &[u8], associated_data: &[u8], rng: &mut impl CryptoRng) -> Option<Vec<u8>> {
        let (encapsulated_key, ciphertext) = encrypt_to_key(&self.0, SITE_INFO, plaintext, associated_data, rng)?;
        Some([&encapsulated_key[..], &ciphertext].concat())
    }

    /// Decrypts what was encrypted to the public key of `key`, with the same `associated_data`.
    pub fn decrypt(key: &DataKey, encrypted: &[u8], associated_data: &[u8]) -> Option<Vec<u8>> {
        let (encapsulated_key, ciphertext) = encrypted.split_first_chunk()?;
        decrypt_with_key(&derive_key_pair(key).0, encapsulated_key, SITE_INFO, ciphertext, associated_data)
    }
}

type PrivateKey = <X25519HkdfSha256 as Kem>::PrivateKey;

fn derive_key_pair(key: &DataKey) -> (PrivateKey, <X25519HkdfSha256 as Kem>::PublicKey) {
    X25519HkdfSha256::derive_keypair(&key.derive_subkey("pallas site key pair").0)
}

fn encrypt_to_key(
    public_key: &[u8; 32],
    info: &[u8],
    plaintext: &[u8],
    associated_data: &[u8],
    rng: &mut impl CryptoRng,
) -> Option<([u8; 32], Vec<u8>)> {
    let result = hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
        &OpModeS::Base,
        &Deserializable::from_bytes(public_key).ok()?,
        info,
        plaintext,
        associated_data,
        &mut RngAdapter(rng),
    );
    result.ok().map(|(encapsulated_key, ciphertext)| (encapsulated_key.to_bytes().into(), ciphertext))
}

fn decrypt_with_key(
    private_key: &PrivateKey,
    encapsulated_key: &[u8; 32],
    info: &[u8],
    ciphertext: &[u8],
    associated_data: &[u8],
) -> Option<Vec<u8>> {
    let result = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
        &OpModeR::Base,
        private_key,
        &Deserializable::from_bytes(encapsulated_key).ok()?,
        info,
        ciphertext,
        associated_data,
    );
    result.ok()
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
