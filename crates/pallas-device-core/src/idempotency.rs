//! The idempotency keys of a device's newest writes.

use std::collections::BTreeMap;

use pallas_codec::entry::WriteId;
use pallas_codec::hash::Hash;
use pallas_wire::write::Change;
use serde::{Deserialize, Serialize};

use super::rows::{load_row, try_store_row};
use super::{ClientError, WriteRequest};
use crate::storage::{Storage, StorageError, Table};

pub const REMEMBERED_IDEMPOTENCY_KEY_COUNT: u64 = 10_000;

/// A store that is short of space still keeps this many keys.
const MIN_KEY_COUNT: usize = 100;

type Digest = [u8; 16];

/// The digests of an idempotency key and of the changes that came with it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RequestDigests {
    key: Digest,
    changes: Digest,
}

impl RequestDigests {
    pub fn compute(key: &str, changes: &[Change]) -> Self {
        let compute_digest =
            |data: &[u8]| *Hash::compute(data).0.first_chunk().expect("a hash is longer than a digest");
        let encoded_changes = postcard::to_stdvec(changes).expect("postcard supports every field of a change");
        Self { key: compute_digest(key.as_bytes()), changes: compute_digest(&encoded_changes) }
    }
}

impl WriteRequest {
    pub(crate) fn compute_digests(&self) -> Option<RequestDigests> {
        self.idempotency_key.as_ref().map(|key| RequestDigests::compute(key, &self.changes))
    }
}

#[derive(Serialize, Deserialize)]
struct Row {
    number: u64,
    digests: RequestDigests,
    write_id: WriteId,
}

/// The table is a ring buffer: a row replaces the one that is [`REMEMBERED_IDEMPOTENCY_KEY_COUNT`] numbers older.
#[derive(Debug, Default)]
pub(super) struct IdempotencyKeys {
    numbers: BTreeMap<Digest, u64>,
    next_number: u64,
}

impl IdempotencyKeys {
    pub fn load(storage: &dyn Storage) -> Result<Self, StorageError> {
        let mut keys = Self::default();
        for slot in storage.list_keys(Table::IdempotencyKeys, &[], usize::MAX)? {
            if let Some(row) = load_row::<Row>(storage, Table::IdempotencyKeys, &slot)? {
                keys.numbers.insert(row.digests.key, row.number);
                keys.next_number = keys.next_number.max(row.number.wrapping_add(1));
            }
        }
        Ok(keys)
    }

    /// Returns the write that an earlier request with the same key created.
    pub fn find_write(&self, storage: &dyn Storage, digests: RequestDigests) -> Result<Option<WriteId>, ClientError> {
        match self.find_row(storage, digests.key)? {
            Some(row) if row.digests.changes != digests.changes => Err(ClientError::InvalidRequest(format!(
                "the idempotency key was used for write {}, which has other content; use a new key",
                row.write_id
            ))),
            row => Ok(row.map(|row| row.write_id)),
        }
    }

    pub fn has_key(&self, storage: &dyn Storage, key: &str) -> Result<bool, StorageError> {
        Ok(self.find_row(storage, RequestDigests::compute(key, &[]).key)?.is_some())
    }

    fn find_row(&self, storage: &dyn Storage, key: Digest) -> Result<Option<Row>, StorageError> {
        let Some(&number) = self.numbers.get(&key) else { return Ok(None) };
        Ok(load_slot(storage, number)?.filter(|row| row.digests.key == key))
    }

    /// Removes the oldest key if `is_expired` accepts its write.
    pub fn remove_oldest_key(
        &mut self,
        storage: &mut dyn Storage,
        is_expired: impl FnOnce(WriteId) -> bool,
    ) -> Result<(), StorageError> {
        let oldest =
            self.numbers.iter().min_by_key(|(_, number)| *number).filter(|_| self.numbers.len() > MIN_KEY_COUNT);
        let Some((&key, &number)) = oldest else { return Ok(()) };
        if load_slot(storage, number)?.is_some_and(|row| !is_expired(row.write_id)) {
            return Ok(());
        }
        self.numbers.remove(&key);
        storage.delete(Table::IdempotencyKeys, &encode_slot(number))
    }

    /// Returns whether the row fits.
    pub fn record_write(
        &mut self,
        storage: &mut dyn Storage,
        digests: RequestDigests,
        write_id: WriteId,
    ) -> Result<bool, StorageError> {
        let number = self.next_number;
        let replaced_row = load_slot(storage, number)?;
        if !try_store_row(storage, Table::IdempotencyKeys, &encode_slot(number), &Row { number, digests, write_id })? {
            return Ok(false);
        }
        if let Some(row) = replaced_row {
            self.numbers.remove(&row.digests.key);
        }
        self.numbers.insert(digests.key, number);
        self.next_number = number.wrapping_add(1);
        Ok(true)
    }
}

fn load_slot(storage: &dyn Storage, number: u64) -> Result<Option<Row>, StorageError> {
    load_row(storage, Table::IdempotencyKeys, &encode_slot(number))
}

fn encode_slot(number: u64) -> [u8; 2] {
    ((number % REMEMBERED_IDEMPOTENCY_KEY_COUNT) as u16).to_be_bytes()
}
