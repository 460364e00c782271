//! Encryption of the manifest and erasure coding of stripes. Every output is decoded again before it is used.

use bytes::Bytes;
use pallas_codec::compression::{compress, decompress};
use pallas_codec::erasure::{FRAGMENT_TAG_SIZE, FragmentAuthenticator, decode_fragments};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_wire::stripe::verify_stripe;

use super::effect::WorkError;

const METADATA_DOMAIN: &str = "pallas manifest";
/// Below level 5 the page of a segment takes about 1 kB a stripe, so this allows a segment of several hundred GB.
const MAX_METADATA_BYTES: usize = 256 << 20;

/// Compresses and encrypts a part of the manifest, and checks that the result decodes to `payload`.
pub fn encrypt_metadata(keyring: &Keyring, payload: &[u8]) -> Result<Vec<u8>, WorkError> {
    let stripe = keyring.encrypt(METADATA_DOMAIN, &compress(payload));
    if decrypt_metadata(keyring, &stripe)? != payload {
        return Err(WorkError::from_cause("a manifest stripe does not decode to its input"));
    }
    Ok(stripe)
}

pub fn decrypt_metadata(keyring: &Keyring, stripe: &[u8]) -> Result<Vec<u8>, WorkError> {
    let compressed = keyring.decrypt(METADATA_DOMAIN, stripe).map_err(WorkError::from_cause)?;
    decompress(&compressed, MAX_METADATA_BYTES).map_err(WorkError::from_cause)
}

/// Converts between one stripe and its tagged fragments.
pub struct StripeCoder {
    authenticator: FragmentAuthenticator,
    hash: Hash,
    data_count: usize,
}

impl StripeCoder {
    pub fn new(keyring: &Keyring, hash: Hash, data_count: u8) -> Self {
        Self { authenticator: FragmentAuthenticator::new(keyring, hash), hash, data_count: data_count.into() }
    }

    /// Returns the fragments of `stripe` at `indexes`, after checking that each of them decodes to the stripe's hash.
    pub fn encode_fragments(&self, stripe: &[u8], indexes: &[u8]) -> Result<Vec<Bytes>, WorkError> {
        // A repair may ask for fewer than k fragments, which could not be checked alone.
        let padding = (0..=u8::MAX).filter(|index| !indexes.contains(index));
        let all_indexes = indexes.iter().copied().chain(padding).take(indexes.len().max(self.data_count));
        let encoded = self.encode_unverified(stripe, all_indexes.clone());
        let fragments: Vec<(u8, Bytes)> = all_indexes.zip(encoded.into_iter().map(Bytes::from)).collect();
        self.verify_encoding(&fragments)?;
        Ok(fragments.into_iter().take(indexes.len()).map(|(_, fragment)| fragment).collect())
    }

    /// Returns the fragments of `stripe` at `indexes`, which must not be placed.
    pub fn encode_unverified(&self, stripe: &[u8], indexes: impl Iterator<Item = u8> + Clone) -> Vec<Vec<u8>> {
        self.authenticator.encode_tagged_fragments(stripe, self.data_count, indexes.map(usize::from))
    }

    /// Decodes groups of k fragments that together include every one of `fragments`.
    fn verify_encoding(&self, fragments: &[(u8, Bytes)]) -> Result<(), WorkError> {
        if let Some((index, _)) = fragments.iter().find(|(index, fragment)| !self.is_authentic(*index, fragment)) {
            return Err(WorkError::Failed(format!("new fragment {index} of stripe {} fails its tag", self.hash)));
        }
        let last_start = fragments.len() - self.data_count;
        (0..fragments.len())
            .step_by(self.data_count)
            .try_for_each(|start| self.decode_stripe(&fragments[start.min(last_start)..][..self.data_count]).map(drop))
    }

    pub fn is_authentic(&self, index: u8, fragment: &[u8]) -> bool {
        self.authenticator.verify_fragment(index.into(), fragment).is_ok()
    }

    /// Decodes at least k authentic `fragments` and verifies the result by its hash.
    pub fn decode_stripe(&self, fragments: &[(u8, Bytes)]) -> Result<Vec<u8>, WorkError> {
        let untagged = fragments.iter().map(|(index, fragment)| {
            (usize::from(*index), &fragment[..fragment.len().saturating_sub(FRAGMENT_TAG_SIZE)])
        });
        decode_fragments(self.data_count, untagged).ok().and_then(|stripe| verify_stripe(self.hash, stripe)).ok_or_else(
            || WorkError::Failed(format!("the fragments of stripe {} do not decode to its hash", self.hash)),
        )
    }
}

#[cfg(test)]
mod tests {
    use pallas_codec::cipher::DataKey;

    use super::*;

    const KEYRING: Keyring = Keyring::new(DataKey([3; 32]));

    #[test]
    fn a_bit_flip_in_any_new_fragment_fails_the_check() {
        let stripe: Vec<u8> = (0..=u8::MAX).collect();
        let coder = StripeCoder::new(&KEYRING, Hash::compute(&stripe), 3);
        let indexes = [0, 1, 2, 3, 4, 5, 6];
        let intact: Vec<_> = indexes.into_iter().zip(coder.encode_fragments(&stripe, &indexes).unwrap()).collect();
        let flipped_input: Vec<u8> = stripe.iter().map(|byte| byte ^ 1).collect();
        let tagged_after_flip = coder.authenticator.encode_tagged_fragments(&flipped_input, 3, 0..indexes.len());

        for (index, flipped_before_tagging) in tagged_after_flip.into_iter().enumerate() {
            let mut flipped_after_tagging = intact[index].1.to_vec();
            flipped_after_tagging[5] ^= 1;
            for damaged in [flipped_before_tagging, flipped_after_tagging] {
                let mut fragments = intact.clone();
                fragments[index].1 = damaged.into();
                assert!(coder.verify_encoding(&fragments).is_err(), "fragment {index}");
            }
        }
    }

    #[test]
    fn fragments_from_separate_calls_decode_together() {
        let stripe = vec![9; 1000];
        let coder = StripeCoder::new(&KEYRING, Hash::compute(&stripe), 3);
        let fragments = [1, 40, 200].map(|index| (index, coder.encode_fragments(&stripe, &[index]).unwrap().remove(0)));
        assert_eq!(coder.decode_stripe(&fragments).unwrap(), stripe);
    }
}
