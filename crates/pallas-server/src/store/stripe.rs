//! A stripe is one encrypted block (rule I1).

use bytes::Bytes;
use pallas_codec::block::{decode_block, encode_block};
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::LogEntry;
use pallas_codec::hash::Hash;

use super::error::{Result, StoreError};

const CIPHER_DOMAIN: &str = "pallas segment stripe";

/// Encodes `entries`, and checks that the result decodes to them (rule T5).
pub(super) fn encode_stripe(data_key: &DataKey, entries: &[LogEntry]) -> Result<(Hash, Bytes)> {
    let stripe = data_key.encrypt(CIPHER_DOMAIN, &encode_block(entries));
    // The hash comes first, so that it also exposes a bit that flips after the check.
    let hash = Hash::compute(&stripe);
    verify_stripe(data_key, &stripe, entries)?;
    Ok((hash, stripe.into()))
}

/// Returns the entries of a segment's stripe, sorted by key and position.
pub fn decode_stripe(data_key: &DataKey, stripe: &[u8]) -> Result<Vec<LogEntry>> {
    Ok(decode_block(&data_key.decrypt(CIPHER_DOMAIN, stripe)?)?)
}

fn verify_stripe(data_key: &DataKey, stripe: &[u8], expected: &[LogEntry]) -> Result<()> {
    match decode_stripe(data_key, stripe) {
        Ok(actual) if actual == expected => Ok(()),
        _ => Err(StoreError::VerificationFailed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::tests::fixture::{DATA_KEY, Fixture};

    #[test]
    fn verification_detects_a_bit_flip_after_compression_or_encryption() {
        let mut fixture = Fixture::new(0);
        fixture.apply_random_writes(100);
        let flip_bit = |mut bytes: Vec<u8>| {
            let index = bytes.len() / 2;
            bytes[index] ^= 1;
            bytes
        };
        let block = encode_block(&fixture.log);
        let intact = DATA_KEY.encrypt(CIPHER_DOMAIN, &block);
        assert!(verify_stripe(&DATA_KEY, &intact, &fixture.log).is_ok());
        for stripe in [DATA_KEY.encrypt(CIPHER_DOMAIN, &flip_bit(block)), flip_bit(intact)] {
            assert!(matches!(verify_stripe(&DATA_KEY, &stripe, &fixture.log), Err(StoreError::VerificationFailed)));
        }
    }
}
