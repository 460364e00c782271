//! Applies the outbox to records (rule W4).

use std::collections::VecDeque;

use crate::cache::{CacheEntry, RecordWrite};
use crate::outbox::Outbox;
use crate::storage::{Storage, StorageError};

const MAX_MEMO_COUNT: usize = 16;
const MAX_MEMO_VALUE_BYTES: usize = 32 << 10;

/// The records of a page with fewer writes each do not displace the memos.
const MIN_MEMO_WRITE_COUNT: usize = 16;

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
        let indexes = entry.get_first_needed_index()..u64::MAX;
        let writes = outbox.read_key_writes(storage, &base.key, indexes, RecordWrite::replaces_any_state)?;
        let is_costly = entry.snapshot != base.snapshot || writes.len() >= MIN_MEMO_WRITE_COUNT;
        entry.overlay_writes(&writes);
        let is_small = |entry: &CacheEntry| entry.state.value().is_none_or(|value| value.len() <= MAX_MEMO_VALUE_BYTES);
        if is_costly && is_small(&base) && is_small(entry) {
            self.0.truncate(MAX_MEMO_COUNT - 1);
            self.0.push_front(Memo { base, first_pending_index, result: entry.clone() });
        }
        Ok(())
    }
}
