//! The records of which the app may have read a version that no [`ReadMarks`](super::entry::ReadMarks) name.
//!
//! A write without a version never conflicts with a deletion, which is right only if its author has not seen the record.
//! The set is a Bloom filter, so its size is bounded. A false positive can only list a needless conflict.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::compression::{compress, decompress};

use super::tables::RowKey;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const KEY_PREFIX: &[u8] = b"lost marks/";

/// Each shard is a row, and covers a range of row keys. An eviction removes adjacent keys, so it rewrites one shard.
const SHARD_COUNT: u8 = 32;
const SHARD_BYTES: usize = 512;

#[derive(Debug, Default)]
pub(super) struct LostMarks {
    shards: BTreeMap<u8, Vec<u8>>,
}

impl LostMarks {
    /// A corrupt shard contains all of its keys.
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let mut shards = BTreeMap::new();
        for index in 0..SHARD_COUNT {
            let key = create_shard_key(index);
            if storage.get(Table::ClientState, &key) != Ok(None) {
                let compressed = load_row::<Vec<u8>>(storage, Table::ClientState, &key)?;
                let bits = compressed.and_then(|compressed| decompress(&compressed, SHARD_BYTES).ok());
                let bits = bits.filter(|bits| bits.len() == SHARD_BYTES);
                shards.insert(index, bits.unwrap_or_else(|| vec![u8::MAX; SHARD_BYTES]));
            }
        }
        Ok(Self { shards })
    }

    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    pub fn may_contain(&self, row_key: &RowKey) -> bool {
        let shard = self.shards.get(&get_shard_index(row_key));
        shard.is_some_and(|bits| list_bits(row_key).iter().all(|&(offset, mask)| bits[offset] & mask != 0))
    }

    pub fn insert_keys(&mut self, storage: &mut dyn Storage, row_keys: &[RowKey]) -> Result<(), StorageError> {
        let mut changed_indexes = BTreeSet::new();
        for row_key in row_keys {
            if !self.may_contain(row_key) {
                let bits = self.shards.entry(get_shard_index(row_key)).or_insert_with(|| vec![0; SHARD_BYTES]);
                list_bits(row_key).into_iter().for_each(|(offset, mask)| bits[offset] |= mask);
                changed_indexes.insert(get_shard_index(row_key));
            }
        }
        changed_indexes.into_iter().try_for_each(|index| self.store_shard(storage, index))
    }

    /// Records the loss of rows whose keys are unknown.
    pub fn insert_all_keys(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        self.shards = (0..SHARD_COUNT).map(|index| (index, vec![u8::MAX; SHARD_BYTES])).collect();
        (0..SHARD_COUNT).try_for_each(|index| self.store_shard(storage, index))
    }

    fn store_shard(&self, storage: &mut dyn Storage, index: u8) -> Result<(), StorageError> {
        store_row(storage, Table::ClientState, &create_shard_key(index), &compress(&self.shards[&index]))
    }
}

fn create_shard_key(index: u8) -> Vec<u8> {
    [KEY_PREFIX, &[index]].concat()
}

fn get_shard_index(row_key: &RowKey) -> u8 {
    row_key[0] / (u8::MAX / SHARD_COUNT + 1)
}

/// Returns the byte offset and the mask of each bit of `row_key`, which is a hash.
fn list_bits(row_key: &RowKey) -> [(usize, u8); 2] {
    [2, 4].map(|start| {
        let bit_index = usize::from(u16::from_le_bytes([row_key[start], row_key[start + 1]]));
        (bit_index / 8 % SHARD_BYTES, 1 << (bit_index % 8))
    })
}
