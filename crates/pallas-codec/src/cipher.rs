//! Authenticated encryption under a site's data key (rule I1).

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

/// The number of bytes by which a ciphertext is longer than its plaintext.
pub const CIPHERTEXT_OVERHEAD: usize = NONCE_LEN + MAX_TAG_LEN;

/// A 256-bit secret key, from which each purpose derives a subkey.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataKey(pub [u8; 32]);

impl std::fmt::Debug for DataKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("DataKey(..)")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("decryption failed: the ciphertext is corrupt, or was encrypted under another key or domain")]
pub struct DecryptionError;

impl DataKey {
    pub fn generate(rng: &mut impl rand::CryptoRng) -> Self {
        Self(rand::Rng::random(rng))
    }

    /// Returns an independent key for `domain`, a constant that names one purpose.
    pub fn derive_subkey(&self, domain: &str) -> Self {
        Self(blake3::derive_key(domain, &self.0))
    }

    /// Encrypts `plaintext` with ChaCha20-Poly1305 and returns the nonce, the ciphertext and the tag.
    ///
    /// The nonce is a keyed hash of the plaintext. Encryption therefore needs no randomness or counter, which a
    /// cloned or rolled-back node could repeat. The cost is that equal plaintexts have equal ciphertexts.
    pub fn encrypt(&self, domain: &str, plaintext: &[u8]) -> Vec<u8> {
        let subkey = self.derive_subkey(domain);
        let digest = blake3::keyed_hash(&subkey.derive_subkey("pallas nonce").0, plaintext);
        let nonce: [u8; NONCE_LEN] = *digest.as_bytes().first_chunk().expect("a hash is longer than a nonce");
        let mut output = Vec::with_capacity(plaintext.len() + CIPHERTEXT_OVERHEAD);
        output.extend_from_slice(&nonce);
        output.extend_from_slice(plaintext);
        let tag = subkey
            .create_aead_key()
            .seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut output[NONCE_LEN..])
            .expect("the plaintext is below ChaCha20's limit of 256 GiB");
        output.extend_from_slice(tag.as_ref());
        output
    }

    /// Decrypts the output of [`Self::encrypt`] under the same `domain`.
    pub fn decrypt(&self, domain: &str, ciphertext: &[u8]) -> Result<Vec<u8>, DecryptionError> {
        let (nonce, sealed) = ciphertext.split_first_chunk().ok_or(DecryptionError)?;
        let mut plaintext = sealed.to_vec();
        self.derive_subkey(domain)
            .create_aead_key()
            .open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), &mut plaintext)
            .map_err(|_| DecryptionError)?;
        plaintext.truncate(sealed.len() - MAX_TAG_LEN);
        Ok(plaintext)
    }

    pub(crate) fn create_aead_key(&self) -> LessSafeKey {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &self.derive_subkey("pallas aead").0);
        LessSafeKey::new(key.expect("ChaCha20 takes a 32-byte key"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: DataKey = DataKey([1; 32]);

    #[test]
    fn round_trips_with_the_published_overhead() {
        for plaintext in [&b""[..], b"patient card"] {
            let ciphertext = KEY.encrypt("test", plaintext);
            assert_eq!(ciphertext.len(), plaintext.len() + CIPHERTEXT_OVERHEAD);
            assert_eq!(KEY.decrypt("test", &ciphertext).unwrap(), plaintext);
        }
    }

    #[test]
    fn rejects_another_key_or_domain() {
        let ciphertext = KEY.encrypt("test", b"patient card");
        assert_eq!(DataKey([2; 32]).decrypt("test", &ciphertext), Err(DecryptionError));
        assert_eq!(KEY.decrypt("other", &ciphertext), Err(DecryptionError));
    }

    #[test]
    fn rejects_every_bit_flip_and_truncation() {
        let ciphertext = KEY.encrypt("test", b"patient card");
        for index in 0..ciphertext.len() {
            let mut damaged = ciphertext.clone();
            damaged[index] ^= 1;
            assert_eq!(KEY.decrypt("test", &damaged), Err(DecryptionError));
            assert_eq!(KEY.decrypt("test", &ciphertext[..index]), Err(DecryptionError));
        }
    }

    #[test]
    fn uses_distinct_nonces_for_distinct_plaintexts() {
        assert_ne!(KEY.encrypt("test", b"a")[..NONCE_LEN], KEY.encrypt("test", b"b")[..NONCE_LEN]);
    }

    #[test]
    fn matches_the_golden_vector() {
        assert_eq!(
            hex::encode(KEY.encrypt("test", b"card")),
            "527640f3ef71be51a3a63e0bd421d953e9458c4f3d151e14c2874ba42fca1040"
        );
    }
}
