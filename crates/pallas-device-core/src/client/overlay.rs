//! Applies the outbox to records (rule W4).

use std::collections::{BTreeMap, VecDeque};

use pallas_codec::entry::RecordKey;

use crate::cache::{CacheEntry, RecordWrite, split_write};
use crate::outbox::Outbox;
use crate::storage::{Storage, StorageError};

const MAX_MEMO_COUNT: usize = 16;
const MAX_MEMO_VALUE_BYTES: usize = 32 << 10;

#[derive(Debug)]
struct Memo {
    base: CacheEntry,
    /// A receipt replaces a prediction, so the result holds only while this index stays the same.
    first_pending_index: u64,
    result: CacheEntry,
}

/// Memoizes its newest results, so that an app which alternately edits and reads a record offline does not replay the
/// whole backlog for each read.
#[derive(Debug, Default)]
pub(super) struct Overlay(VecDeque<Memo>);

impl Overlay {
    pub fn apply_outbox(
        &mut self,
        storage: &dyn Storage,
        outbox: &Outbox,
        entry: &mut CacheEntry,
    ) -> Result<(), StorageError> {
        let base = CacheEntry::new(entry.key.clone(), entry.state.clone(), entry.snapshot);
        let first_pending_index = outbox.pending_indexes().start;
        let memo = self.0.iter().position(|memo| memo.base.key == base.key).and_then(|index| self.0.remove(index));
        if let Some(memo) = memo.filter(|memo| memo.base == base && memo.first_pending_index == first_pending_index) {
            *entry =
                CacheEntry { marks: entry.marks.clone(), subscription_mask: entry.subscription_mask, ..memo.result };
        }
        let mut writes = Vec::new();
        for index in outbox.keys.find_by_key(&base.key, entry.get_first_needed_index()).rev() {
            writes.extend(outbox.read_record_write(storage, index, &base.key)?);
            if writes.last().is_some_and(RecordWrite::replaces_any_state) {
                break;
            }
        }
        writes.reverse();
        entry.overlay_writes(&writes);
        let is_small = |entry: &CacheEntry| entry.state.value().is_none_or(|value| value.len() <= MAX_MEMO_VALUE_BYTES);
        if entry.snapshot != base.snapshot && is_small(&base) && is_small(entry) {
            self.0.truncate(MAX_MEMO_COUNT - 1);
            self.0.push_front(Memo { base, first_pending_index, result: entry.clone() });
        }
        Ok(())
    }
}

/// The outbox's writes to each of some records, in order.
pub(super) type WritesByRecord = BTreeMap<RecordKey, Vec<RecordWrite>>;

pub(super) fn read_collection_writes(
    storage: &dyn Storage,
    outbox: &Outbox,
    collection: &str,
) -> Result<WritesByRecord, StorageError> {
    read_record_writes(storage, outbox, outbox.keys.find_by_collection(collection), |key| key.collection == collection)
}

/// Reads each of the ascending outbox `indexes` once.
pub(super) fn read_record_writes(
    storage: &dyn Storage,
    outbox: &Outbox,
    indexes: impl IntoIterator<Item = u64>,
    is_included: impl Fn(&RecordKey) -> bool,
) -> Result<WritesByRecord, StorageError> {
    let mut writes = WritesByRecord::new();
    for index in indexes {
        let parts = split_write(index, &outbox.read_write(storage, index)?, outbox.get_receipt(index));
        for (key, part) in parts.into_iter().filter(|(key, _)| is_included(key)) {
            writes.entry(key).or_default().push(part);
        }
    }
    Ok(writes)
}
