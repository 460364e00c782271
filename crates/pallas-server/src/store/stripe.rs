//! A stripe is one encrypted block, part of a dictionary, or external value (rule I1). Its format is permanent.

use bytes::Bytes;
use pallas_codec::block::{Dictionary, MAX_BLOCK_RAW_SIZE, encode_rows};
use pallas_codec::compression::{compress, decompress};
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_codec::seekable::read_prefix_size;
use pallas_codec::versioned::{Format, migrate};
use serde::{Deserialize, Serialize};

use super::error::{Result, StoreError};
use super::outlined_stripe::OutlinedBlock;
use super::stored_terms::StoredTerms;

pub(super) const FORMAT: Format = Format::new("segment stripe", 2);
pub(super) const CIPHER_DOMAIN: &str = "pallas segment stripe";

/// Receives each new stripe with its hash, in any order and from any thread.
pub type StripeSink<'a> = &'a (dyn Fn(Hash, Bytes) -> std::io::Result<()> + Sync);

/// Version 1 has only the first two variants.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) enum StripePayload {
    BlockWithoutMetadata(Bytes),
    DictionaryPart(PartHeader, Bytes),
    Block {
        block: Bytes,
        /// The output of [`BlockMetadata::encode_verified`].
        metadata: Bytes,
    },
    /// A block of the one entry that a [`ValueReference`] names.
    Value(Bytes),
    /// Chunks of attachments with distinct ids, all of one segment. From format level 5.
    Content {
        salt: [u8; 16],
        /// A compressed list of [`pallas_wire::content::ContentChunk`].
        chunks: Bytes,
    },
    /// Its stripe is a seekable ciphertext. From format level 5.
    #[serde(skip)]
    Outlined(Box<OutlinedBlock>),
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct PartHeader {
    pub dictionary_hash: Hash,
    pub part_index: usize,
    pub part_count: usize,
}

/// What a block's stripe holds beside the entries.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct BlockMetadata {
    /// The total size of the values in the block, which the entries' headers do not show.
    pub value_bytes: u64,
    /// The approximate raw size of the block's segment.
    pub segment_raw_bytes: u64,
    pub value_references: Vec<ValueReference>,
    /// In order of key and position.
    pub snapshots: Vec<Snapshot>,
    /// How many entries the log had lost to forced recoveries. `snapshots` are void once it has lost more.
    pub lost_entry_count: u64,
    /// The indexes that the stripe's outline has, or `None` without one.
    #[serde(skip)]
    pub outline_index_ids: Option<Vec<Hash>>,
    /// If there are any, they follow the other fields, where release 0.4 ignores them.
    #[serde(skip)]
    pub terms: Vec<StoredTerms>,
}

/// Names the stripe with the value of the entry at `position`. In its block, that entry has an empty value.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct ValueReference {
    pub position: WritePosition,
    pub stripe_hash: Hash,
    pub stripe_size: u64,
    pub value_size: u64,
    /// Whether the value is a chunk of an attachment.
    pub is_attachment: bool,
}

/// The state of the record `key` after its entry at `position`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub key: RecordKey,
    pub position: WritePosition,
    /// Whether the segment has no later entry of `key`.
    pub is_final: bool,
    pub encoded_state: Bytes,
}

impl BlockMetadata {
    pub fn encode_verified(&self) -> Result<Bytes> {
        let serialized =
            if self.terms.is_empty() { postcard::to_stdvec(self) } else { postcard::to_stdvec(&(self, &self.terms)) };
        let encoded = compress(&serialized.expect("postcard supports block metadata"));
        Self::decode(&encoded)
            .is_ok_and(|actual| actual == *self)
            .then(|| encoded.into())
            .ok_or(StoreError::VerificationFailed)
    }

    pub fn decode(encoded: &[u8]) -> Result<Self> {
        let serialized = decompress(encoded, MAX_BLOCK_RAW_SIZE).map_err(|error| FORMAT.report_corruption(error))?;
        let (metadata, suffix) =
            postcard::take_from_bytes(&serialized).map_err(|error| FORMAT.report_corruption(error))?;
        let terms = if suffix.is_empty() { Ok(Vec::new()) } else { postcard::from_bytes(suffix) };
        Ok(Self { terms: terms.map_err(|error| FORMAT.report_corruption(error))?, ..metadata })
    }
}

pub(super) fn encode_block_stripe(
    keyring: &Keyring,
    dictionary: &Dictionary,
    entries: &[LogEntry],
    metadata: &BlockMetadata,
) -> Result<(Hash, Bytes)> {
    let encoded_metadata = metadata.encode_verified()?;
    encode_stripe(keyring, dictionary, entries, |block| StripePayload::Block {
        block,
        metadata: encoded_metadata.clone(),
    })
}

pub(super) fn encode_value_stripe(keyring: &Keyring, entry: &LogEntry) -> Result<(Hash, Bytes)> {
    encode_stripe(keyring, &Dictionary::default(), std::slice::from_ref(entry), StripePayload::Value)
}

/// Encodes `entries`, and checks that the result decodes to them (rule T5).
fn encode_stripe(
    keyring: &Keyring,
    dictionary: &Dictionary,
    entries: &[LogEntry],
    create_payload: impl Fn(Bytes) -> StripePayload,
) -> Result<(Hash, Bytes)> {
    let encrypt_block = |block: Bytes| {
        let payload = create_payload(block.clone());
        encrypt_payload(keyring, &payload, |actual| *actual == payload && holds_entries(&block, dictionary, entries))
    };
    encrypt_block(dictionary.encode_block(entries).into()).or_else(|error| {
        // A defect of the columnar encoder must not stop sealing.
        tracing::error!(%error, "storing a block in the row layout instead");
        encrypt_block(encode_rows(entries).into())
    })
}

/// Returns the stripe of `payload` and its hash, if the stripe decrypts to a payload that `is_expected` accepts.
pub(super) fn encrypt_payload(
    keyring: &Keyring,
    payload: &StripePayload,
    is_expected: impl FnOnce(&StripePayload) -> bool,
) -> Result<(Hash, Bytes)> {
    let stripe = match payload {
        StripePayload::Outlined(block) => block.encrypt(keyring),
        payload => keyring.encrypt(CIPHER_DOMAIN, &FORMAT.encode(payload)),
    };
    // The hash comes first, so that it also exposes a bit that flips after the check.
    let hash = Hash::compute(&stripe);
    verify_stripe(keyring, &stripe, is_expected)?;
    Ok((hash, stripe.into()))
}

pub(super) fn decrypt_payload(keyring: &Keyring, stripe: &[u8]) -> Result<StripePayload> {
    if read_prefix_size(stripe).is_some() {
        return Ok(StripePayload::Outlined(OutlinedBlock::decrypt(keyring, stripe)?.into()));
    }
    let encoded = keyring.decrypt(CIPHER_DOMAIN, stripe).map_err(|error| FORMAT.report_keyring_error(error))?;
    Ok(FORMAT.decode_migrating(&encoded, &[migrate::<StripePayload, _>])?)
}

fn verify_stripe(keyring: &Keyring, stripe: &[u8], is_expected: impl FnOnce(&StripePayload) -> bool) -> Result<()> {
    decrypt_payload(keyring, stripe).ok().filter(is_expected).map(drop).ok_or(StoreError::VerificationFailed)
}

pub(super) fn holds_entries(block: &[u8], dictionary: &Dictionary, expected: &[LogEntry]) -> bool {
    dictionary.decode_block(block).is_ok_and(|actual| actual == expected)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::tests::fixture::{Fixture, KEYRING};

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
        let is_expected = |payload: &StripePayload| match payload {
            StripePayload::Value(block) => holds_entries(block, &dictionary, &fixture.log),
            _ => false,
        };
        let damaged_block = StripePayload::Value(flip_bit(dictionary.encode_block(&fixture.log)).into());
        assert!(matches!(encrypt_payload(&KEYRING, &damaged_block, is_expected), Err(StoreError::VerificationFailed)));

        let (_, stripe) = encode_stripe(&KEYRING, &dictionary, &fixture.log, StripePayload::Value).unwrap();
        assert!(verify_stripe(&KEYRING, &stripe, is_expected).is_ok());
        let damaged_stripe = flip_bit(stripe.into());
        assert!(matches!(verify_stripe(&KEYRING, &damaged_stripe, is_expected), Err(StoreError::VerificationFailed)));
    }
}
