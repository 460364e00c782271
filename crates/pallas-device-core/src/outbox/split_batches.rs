//! Reads the outbox record by record, without decoding a large batch for each of its records.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use pallas_codec::entry::RecordKey;
use pallas_wire::envelope::Envelope;
use pallas_wire::ids::{BranchId, is_same_branch};
use pallas_wire::write::{Change, Receipt, Write};

use super::Outbox;
use crate::cache::{RecordWrite, split_write};
use crate::storage::{Storage, StorageError};

const MIN_CHANGE_COUNT: usize = 4;

/// The limit on the batches in memory between two transactions.
const MAX_RETAINED_BYTES: usize = 4 << 20;

/// By outbox index.
#[derive(Debug, Default)]
pub(super) struct SplitBatches(BTreeMap<u64, SplitBatch>);

/// The changes of one write. They stay encoded, which takes a fraction of the memory.
#[derive(Debug)]
struct SplitBatch {
    branch: BranchId,
    encoded: Vec<u8>,
    /// The start of each change in `encoded` and its offset in the write, in the order of the keys.
    changes: Vec<(u32, u32)>,
}

impl SplitBatch {
    fn new(branch: BranchId, changes: &[Change]) -> Self {
        let mut offsets = Vec::from_iter(0..changes.len());
        offsets.sort_by_key(|&offset| &changes[offset].key);
        let mut batch = Self { branch, encoded: Vec::new(), changes: Vec::with_capacity(changes.len()) };
        for offset in offsets {
            batch.changes.push((batch.encoded.len() as u32, offset as u32));
            batch.encoded = postcard::to_extend(&changes[offset], batch.encoded).expect("postcard supports a change");
        }
        batch.encoded.shrink_to_fit();
        batch
    }

    fn find_changes(&self, key: &RecordKey) -> Vec<(usize, Change)> {
        // A change starts with its key.
        let compare_key = |start| self.decode_value::<(&str, &str)>(start).cmp(&(&key.collection, &key.id));
        let first = self.changes.partition_point(|&(start, _)| compare_key(start).is_lt());
        let changes = self.changes[first..].iter().take_while(|&&(start, _)| compare_key(start).is_eq());
        changes.map(|&(start, offset)| (offset as usize, self.decode_value(start))).collect()
    }

    fn decode_value<'a, T: serde::Deserialize<'a>>(&'a self, start: u32) -> T {
        postcard::from_bytes(&self.encoded[start as usize..]).expect("`SplitBatch::new` has encoded a change there")
    }

    fn get_size(&self) -> usize {
        self.encoded.len() + size_of_val(&self.changes[..])
    }
}

impl SplitBatches {
    /// Drops the batches below `first_index`, and the oldest of those that exceed [`MAX_RETAINED_BYTES`].
    pub fn trim_batches(&mut self, first_index: u64) {
        self.0 = self.0.split_off(&first_index);
        let mut byte_count: usize = self.0.values().map(SplitBatch::get_size).sum();
        while byte_count > MAX_RETAINED_BYTES
            && let Some((_, batch)) = self.0.pop_first()
        {
            byte_count -= batch.get_size();
        }
    }
}

impl Outbox {
    /// Returns the write at `index`, and what it changes of each record if it has `receipt`.
    pub fn split_saved_write(
        &self,
        storage: &dyn Storage,
        index: u64,
        receipt: Receipt,
    ) -> Result<(Write, BTreeMap<RecordKey, RecordWrite>), StorageError> {
        let Envelope { context, write, .. } = self.read_envelope(storage, index)?;
        let parts = split_write(index, &write, Some(receipt), self.may_be_partial(context.branch));
        Ok((write, parts))
    }

    /// Salvage logs a write of another `branch` without its changes to erased records (rule F5).
    fn may_be_partial(&self, branch: BranchId) -> bool {
        self.context.known_marker.position.0 > 0 && !is_same_branch(branch, self.get_branch())
    }

    /// Returns what the write at `index` changes of the record under `key`.
    pub fn read_record_write(
        &self,
        storage: &dyn Storage,
        index: u64,
        key: &RecordKey,
    ) -> Result<Option<RecordWrite>, StorageError> {
        let create_part = |branch, change_count, changes: Vec<_>| {
            let (receipt, may_be_partial) = (self.get_receipt(index), self.may_be_partial(branch));
            (!changes.is_empty()).then(|| RecordWrite::new(index, receipt, change_count, may_be_partial, changes))
        };
        let mut batches = self.split_batches.borrow_mut();
        if let Entry::Vacant(vacant) = batches.0.entry(index) {
            let Envelope { context, write: Write { changes, .. }, .. } = self.read_envelope(storage, index)?;
            if changes.len() < MIN_CHANGE_COUNT {
                let change_count = changes.len();
                let changes = changes.into_iter().enumerate().filter(|(_, change)| change.key == *key);
                return Ok(create_part(context.branch, change_count, changes.collect()));
            }
            vacant.insert(SplitBatch::new(context.branch, &changes));
        }
        let batch = &batches.0[&index];
        Ok(create_part(batch.branch, batch.changes.len(), batch.find_changes(key)))
    }

    /// Returns the writes to `key` within `indexes`, in order. It omits those before the last one that `is_base`.
    pub fn read_key_writes(
        &self,
        storage: &dyn Storage,
        key: &RecordKey,
        indexes: Range<u64>,
        is_base: fn(&RecordWrite) -> bool,
    ) -> Result<Vec<RecordWrite>, StorageError> {
        let mut writes = Vec::new();
        for index in self.keys.find_by_key(key, indexes.start).rev().skip_while(|&index| index >= indexes.end) {
            writes.extend(self.read_record_write(storage, index, key)?);
            if writes.last().is_some_and(is_base) {
                break;
            }
        }
        writes.reverse();
        Ok(writes)
    }

    /// Must follow each change to the results of [`Self::read_write`].
    pub(super) fn clear_split_batches(&mut self) {
        self.split_batches.take();
    }
}
