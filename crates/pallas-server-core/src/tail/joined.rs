//! Consecutive batches in one ciphertext, for an uplink. Together they compress three times better than each alone.
//!
//! The log names a batch by the hash of its ciphertext, so a reader must compute exactly that again. Encryption is
//! deterministic, and so is one version of zstd. See journal/offsite-copy.md.

use bytes::Bytes;
use pallas_codec::compression::{compress, compress_at_level, decompress};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_codec::versioned::{DecodeError, Format};
use serde::{Deserialize, Serialize};

use super::batch::ENCRYPTION_DOMAIN as BATCH_DOMAIN;

const FORMAT: Format = Format::new("a run of batches", 1);
const ENCRYPTION_DOMAIN: &str = "pallas joined batches";
/// Level 15 saves 4% more at six times the CPU time.
const LEVEL: i32 = 9;
/// The batches beyond this size are stored as they are.
const MAX_ENCODING_BYTES: usize = 16 << 20;
const MAX_DECOMPRESSED_BYTES: usize = 4 * MAX_ENCODING_BYTES;
/// A batch has its predecessor's hash within this many bytes from its start.
const HEADER_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
enum StoredBatch {
    Ciphertext(Bytes),
    /// The hash of the previous batch is omitted at `link_offset`.
    Encoding {
        key_id: KeyId,
        link_offset: Option<u8>,
        bytes: Bytes,
    },
}

/// Encrypts under the newest key of `keyring`, which is at least as new as that of each batch.
pub fn join_batches(keyring: &Keyring, ciphertexts: &[Bytes]) -> Bytes {
    let (hashes, mut free_bytes) =
        (Vec::from_iter(ciphertexts.iter().map(|bytes| Hash::compute(bytes))), MAX_ENCODING_BYTES);
    let mut read_encoding = |index: usize| {
        let compressed = keyring.decrypt(BATCH_DOMAIN, &ciphertexts[index]).ok()?;
        let mut bytes = decompress(&compressed, free_bytes).ok().filter(|bytes| compress(bytes) == compressed)?;
        free_bytes -= bytes.len();
        let find_link = |link: Hash| bytes.windows(link.0.len()).take(HEADER_BYTES).position(|window| window == link.0);
        let link_offset = index.checked_sub(1).and_then(|previous| find_link(hashes[previous]));
        link_offset.map(|offset| bytes.drain(offset..offset + size_of::<Hash>()));
        bytes.shrink_to_fit();
        let (key_id, link_offset) =
            (KeyId::from_ciphertext(&ciphertexts[index]), link_offset.map(|offset| offset as u8));
        Some(StoredBatch::Encoding { key_id, link_offset, bytes: bytes.into() })
    };
    let store_batch =
        |index| read_encoding(index).unwrap_or_else(|| StoredBatch::Ciphertext(ciphertexts[index].clone()));
    let encoded = FORMAT.encode(&(Vec::from_iter((0..ciphertexts.len()).map(store_batch)), combine_hashes(&hashes)));
    keyring.encrypt_with(keyring.get_newest_id(), ENCRYPTION_DOMAIN, &compress_at_level(&encoded, LEVEL)).into()
}

/// Returns exactly the argument of [`join_batches`], or fails.
pub fn split_batches(keyring: &Keyring, joined: &[u8]) -> Result<Vec<Bytes>, DecodeError> {
    let compressed = keyring.decrypt(ENCRYPTION_DOMAIN, joined).map_err(|error| FORMAT.report_keyring_error(error))?;
    let encoded = decompress(&compressed, MAX_DECOMPRESSED_BYTES).map_err(|error| FORMAT.report_corruption(error))?;
    let (batches, expected): (Vec<StoredBatch>, Hash) = FORMAT.decode(&encoded)?;
    let (mut ciphertexts, mut hashes) = (Vec::new(), Vec::<Hash>::new());
    for batch in batches {
        let ciphertext = match batch {
            StoredBatch::Ciphertext(ciphertext) => ciphertext,
            StoredBatch::Encoding { key_id, link_offset, bytes } => {
                keyring.find_key(key_id).ok_or(DecodeError::UnknownKey { format: FORMAT.name, key_id })?;
                let parts = link_offset.and_then(|offset| bytes.split_at_checked(offset.into())).zip(hashes.last());
                let bytes =
                    parts.map_or_else(|| bytes.to_vec(), |((header, rest), link)| [header, &link.0, rest].concat());
                keyring.encrypt_with(key_id, BATCH_DOMAIN, &compress(&bytes)).into()
            }
        };
        hashes.push(Hash::compute(&ciphertext));
        ciphertexts.push(ciphertext);
    }
    let report_mismatch =
        || FORMAT.report_corruption("this build's zstd compresses it differently; use the server's release");
    (combine_hashes(&hashes) == expected).then_some(ciphertexts).ok_or_else(report_mismatch)
}

fn combine_hashes(hashes: &[Hash]) -> Hash {
    Hash::compute(&Vec::from_iter(hashes.iter().flat_map(|hash| hash.0)))
}

#[cfg(test)]
mod tests {
    use pallas_codec::cipher::DataKey;
    use pallas_wire::ids::BatchPosition;

    use super::super::{Batch, Chunk};
    use super::*;

    /// Each batch has `row_count` rows, whose member names are those of every batch.
    fn create_chain(keyring: &Keyring, row_counts: impl IntoIterator<Item = u64>) -> Vec<Bytes> {
        let mut previous_hash = Hash::default();
        let create_batch = |(row_count, position): (u64, u64)| {
            let format_row =
                |row: u64| format!(r#""{:?}":{},"#, Hash::compute(&(row % 300).to_le_bytes()), row * position % 7);
            let chunk = Some(Chunk {
                offset: 0,
                data: String::from_iter((0..row_count).map(format_row)).into(),
                is_last: true,
            });
            let (epoch, writes, saved_position, outcomes) = Default::default();
            let batch = Batch {
                epoch,
                position: BatchPosition(position),
                previous_hash,
                chunk,
                writes,
                saved_position,
                outcomes,
            };
            let encrypted = batch.encrypt(keyring);
            previous_hash = encrypted.hash;
            encrypted.ciphertext
        };
        row_counts.into_iter().zip(1..).map(create_batch).collect()
    }

    #[test]
    fn batches_shrink_and_come_back_unchanged_even_if_this_build_would_not_have_made_them() {
        let keyring = Keyring::new(DataKey([1; 32]));
        let mut ciphertexts = create_chain(&keyring, [100; 50]);
        ciphertexts[20] = keyring.encrypt(BATCH_DOMAIN, &compress_at_level(&[7; 1000], -5)).into();
        ciphertexts[30] = "damaged".into();

        let joined = join_batches(&keyring, &ciphertexts);

        assert!(5 * joined.len() < ciphertexts.iter().map(Bytes::len).sum());
        assert_eq!(split_batches(&keyring, &joined).unwrap(), ciphertexts);
    }

    /// If an upgrade of zstd changes this hash, that build cannot read the newest writes in the buckets of earlier ones.
    #[test]
    fn batches_of_every_size_have_the_ciphertexts_of_release_0_5() {
        let keyring = Keyring::new(DataKey([1; 32]));
        let joined = join_batches(&keyring, &create_chain(&keyring, (0..16).map(|exponent| 1 << exponent)));
        assert_eq!(
            Hash::compute(&joined).to_string(),
            "81a01ac4bbdbd923145402d5f9d3dc4f83bdb0ee4d6a940a1621882dab898eed"
        );
    }
}
