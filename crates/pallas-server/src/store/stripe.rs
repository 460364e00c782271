//! A stripe is one encrypted block, or one encrypted part of a segment's dictionary (rule I1).

use bytes::Bytes;
use pallas_codec::block::{Dictionary, encode_rows};
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::LogEntry;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use serde::{Deserialize, Serialize};

use super::dictionary::PartHeader;
use super::error::{Result, StoreError};

const FORMAT: Format = Format::new("segment stripe", 1);
const CIPHER_DOMAIN: &str = "pallas segment stripe";

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) enum StripePayload {
    Block(Bytes),
    DictionaryPart(PartHeader, Bytes),
}

/// Encodes `entries`, and checks that the result decodes to them (rule T5).
pub(super) fn encode_stripe(
    data_key: &DataKey,
    dictionary: &Dictionary,
    entries: &[LogEntry],
) -> Result<(Hash, Bytes)> {
    let encrypt_block = |block: Vec<u8>| {
        encrypt_payload(data_key, &StripePayload::Block(block.into()), |actual| {
            holds_entries(actual, dictionary, entries)
        })
    };
    encrypt_block(dictionary.encode_block(entries)).or_else(|error| {
        // A defect of the columnar encoder must not stop sealing.
        tracing::error!(%error, "storing a block in the row layout instead");
        encrypt_block(encode_rows(entries))
    })
}

/// Returns the stripe of `payload` and its hash, if the stripe decrypts to a payload that `is_expected` accepts.
pub(super) fn encrypt_payload(
    data_key: &DataKey,
    payload: &StripePayload,
    is_expected: impl FnOnce(&StripePayload) -> bool,
) -> Result<(Hash, Bytes)> {
    let stripe = data_key.encrypt(CIPHER_DOMAIN, &FORMAT.encode(payload));
    // The hash comes first, so that it also exposes a bit that flips after the check.
    let hash = Hash::compute(&stripe);
    verify_stripe(data_key, &stripe, is_expected)?;
    Ok((hash, stripe.into()))
}

pub(super) fn decrypt_payload(data_key: &DataKey, stripe: &[u8]) -> Result<StripePayload> {
    Ok(FORMAT.decode(&data_key.decrypt(CIPHER_DOMAIN, stripe)?)?)
}

fn verify_stripe(data_key: &DataKey, stripe: &[u8], is_expected: impl FnOnce(&StripePayload) -> bool) -> Result<()> {
    decrypt_payload(data_key, stripe).ok().filter(is_expected).map(drop).ok_or(StoreError::VerificationFailed)
}

fn holds_entries(payload: &StripePayload, dictionary: &Dictionary, expected: &[LogEntry]) -> bool {
    matches!(payload, StripePayload::Block(block) if dictionary.decode_block(block).is_ok_and(|actual| actual == expected))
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
        let dictionary = Dictionary::default();
        let is_expected = |payload: &StripePayload| holds_entries(payload, &dictionary, &fixture.log);
        let damaged_block = StripePayload::Block(flip_bit(dictionary.encode_block(&fixture.log)).into());
        assert!(matches!(encrypt_payload(&DATA_KEY, &damaged_block, is_expected), Err(StoreError::VerificationFailed)));

        let damaged_stripe = flip_bit(encode_stripe(&DATA_KEY, &dictionary, &fixture.log).unwrap().1.into());
        assert!(matches!(verify_stripe(&DATA_KEY, &damaged_stripe, is_expected), Err(StoreError::VerificationFailed)));
    }
}
