//! Compression and encryption of stored values.

use bytes::Bytes;
use pallas_codec::cipher::DataKey;
use pallas_codec::compression::{compress, decompress};
use pallas_device_core::storage::Table;

const DOMAIN: &str = "pallas device row 2";

/// The length of the compressed value, or 0 if the value is not compressed.
type LengthPrefix = [u8; 4];

/// zstd saves too little on a shorter value.
const MIN_COMPRESSED_BYTES: usize = 256;

/// Compression offsets the second copy of an outbox row. The result is padded to this ratio, so that the cap still
/// bounds what an outbox holds and must upload.
const MAX_COMPRESSION_RATIO: usize = 2;

#[derive(Clone, Debug)]
pub struct RowCodec(pub DataKey);

impl RowCodec {
    pub fn encode_value(&self, table: Table, value: &[u8]) -> Vec<u8> {
        if !is_encrypted(table) {
            return value.to_vec();
        }
        let compressed = (matches!(table, Table::Outbox | Table::Content) && value.len() >= MIN_COMPRESSED_BYTES)
            .then(|| compress(value));
        let mut plaintext = match compressed.filter(|compressed| compressed.len() < value.len()) {
            Some(compressed) => [&(compressed.len() as u32).to_le_bytes()[..], &compressed].concat(),
            None => [&LengthPrefix::default()[..], value].concat(),
        };
        plaintext.resize(plaintext.len().max(value.len().div_ceil(MAX_COMPRESSION_RATIO)), 0);
        self.0.encrypt(DOMAIN, &plaintext)
    }

    /// Returns `None` if `encoded` was encrypted under another key.
    pub fn decode_value(&self, table: Table, encoded: Bytes) -> Option<Bytes> {
        if !is_encrypted(table) {
            return Some(encoded);
        }
        let plaintext = Bytes::from(self.0.decrypt(DOMAIN, &encoded).ok()?);
        let (prefix, body): (&LengthPrefix, _) = plaintext.split_first_chunk()?;
        match u32::from_le_bytes(*prefix) as usize {
            0 => Some(plaintext.slice_ref(body)),
            length => decompress(body.get(..length)?, MAX_COMPRESSION_RATIO * plaintext.len()).ok().map(Bytes::from),
        }
    }
}

/// The server has already encrypted all fragments, and the register holds no record.
pub fn is_encrypted(table: Table) -> bool {
    !matches!(table, Table::Register | Table::Tail | Table::TailIndex | Table::Fragments | Table::FragmentStamps)
}
