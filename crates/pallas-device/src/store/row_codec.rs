//! Checksums and encryption of stored values. SQLite provides neither.

use bytes::Bytes;
use pallas_codec::cipher::{CIPHERTEXT_OVERHEAD, DataKey};
use pallas_device_core::storage::Table;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::database::get_table_name;

const CHECKSUM_BYTES: usize = 8;
const DOMAIN: &str = "pallas device row";

/// The most bytes that encoding adds to a value.
pub const MAX_ENCODING_OVERHEAD: usize = CHECKSUM_BYTES + CIPHERTEXT_OVERHEAD;

#[derive(Clone, Debug)]
pub struct RowCodec(pub DataKey);

impl RowCodec {
    pub fn encode_value(&self, table: Table, key: &[u8], value: &[u8]) -> Vec<u8> {
        let checked = append_checksum(compute_seed(table, key), value);
        if is_encrypted(table) { self.0.encrypt(DOMAIN, &checked) } else { checked }
    }

    /// Returns `None` if `encoded` is damaged, or belongs to another table or key.
    pub fn decode_value(&self, table: Table, key: &[u8], encoded: &[u8]) -> Option<Bytes> {
        let mut checked = if is_encrypted(table) { self.0.decrypt(DOMAIN, encoded).ok()? } else { encoded.to_vec() };
        checked.truncate(strip_checksum(compute_seed(table, key), &checked)?.len());
        Some(checked.into())
    }
}

/// The server has already encrypted all fragments, and the register holds no record.
fn is_encrypted(table: Table) -> bool {
    !matches!(table, Table::Register | Table::Tail | Table::Fragments | Table::FragmentStamps)
}

fn compute_seed(table: Table, key: &[u8]) -> u64 {
    xxh3_64_with_seed(key, xxh3_64(get_table_name(table).as_bytes()))
}

pub fn append_checksum(seed: u64, data: &[u8]) -> Vec<u8> {
    [data, &xxh3_64_with_seed(data, seed).to_le_bytes()].concat()
}

pub fn strip_checksum(seed: u64, checked: &[u8]) -> Option<&[u8]> {
    let (data, checksum) = checked.split_last_chunk::<CHECKSUM_BYTES>()?;
    (xxh3_64_with_seed(data, seed).to_le_bytes() == *checksum).then_some(data)
}
