//! Reads the outbox record by record, and decodes each large batch only once in a transaction.

use std::collections::BTreeMap;

use pallas_codec::entry::RecordKey;

use super::Outbox;
use crate::cache::{RecordWrite, split_write};
use crate::storage::{Storage, StorageError};

const MIN_CHANGE_COUNT: usize = 4;
const MAX_MEMO_BYTES: usize = 64 << 20;

/// The memory of a [`RecordWrite`] and its key, besides their text.
const CHANGE_OVERHEAD_BYTES: usize = 800;

#[derive(Debug, Default)]
pub(super) struct SplitBatches {
    /// The size and the parts of each batch, by its outbox index.
    batches: BTreeMap<u64, (usize, BTreeMap<RecordKey, RecordWrite>)>,
    byte_count: usize,
}

impl Outbox {
    /// Returns what the write at `index` changes of the record under `key`.
    pub fn read_record_write(
        &self,
        storage: &dyn Storage,
        index: u64,
        key: &RecordKey,
    ) -> Result<Option<RecordWrite>, StorageError> {
        let (receipt, mut memo) = (self.get_receipt(index), self.split_batches.borrow_mut());
        let memoized_part = memo.batches.get(&index).map(|(_, parts)| parts.get(key));
        if let Some(part) = memoized_part.filter(|part| part.is_none_or(|part| part.receipt == receipt)) {
            return Ok(part.cloned());
        }
        let write = self.read_write(storage, index)?;
        let mut parts = split_write(index, &write, receipt);
        if write.changes.len() < MIN_CHANGE_COUNT {
            return Ok(parts.remove(key));
        }
        let (part, size) = (parts.get(key).cloned(), write.size_bytes() + write.changes.len() * CHANGE_OVERHEAD_BYTES);
        while memo.byte_count + size > MAX_MEMO_BYTES
            && let Some((_, (evicted_size, _))) = memo.batches.pop_first()
        {
            memo.byte_count -= evicted_size;
        }
        let replaced_size = memo.batches.insert(index, (size, parts)).map_or(0, |(size, _)| size);
        memo.byte_count = memo.byte_count + size - replaced_size;
        Ok(part)
    }

    /// As [`Self::read_record_write`], for each of `indexes`.
    pub fn read_key_writes(
        &self,
        storage: &dyn Storage,
        indexes: impl Iterator<Item = u64>,
        key: &RecordKey,
    ) -> Result<Vec<RecordWrite>, StorageError> {
        indexes.filter_map(|index| self.read_record_write(storage, index, key).transpose()).collect()
    }

    /// Must follow each transaction, and each change to the results of [`Self::read_write`].
    pub fn clear_split_batches(&mut self) {
        self.split_batches.take();
    }
}
