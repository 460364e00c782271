//! Moves sealed writes from the outbox into the cache (rules W3 and W4).

use std::collections::btree_map;

use pallas_codec::entry::RecordKey;
use pallas_wire::simulation::Mutation;
use pallas_wire::write::{Receipt, Write};

use super::Client;
use crate::cache::RecordWrite;
use crate::storage::{Storage, StorageError, Table};
use crate::work_budget::READS_PER_STORED_ROW;

/// One transaction stops releasing writes at this many changes, so that a backlog never delays a vote for long.
const MAX_RELEASED_CHANGES: u64 = 256;

/// Rewriting this many bytes of a cached record counts as one more change.
const RELEASED_BYTES_PER_CHANGE: u64 = 16 << 10;

/// The first write of the outbox while it enters the cache, which takes a large batch several transactions.
///
/// It stays in the outbox until the last one, so a release that is interrupted can start again.
#[derive(Debug)]
pub(super) struct WriteRelease {
    write: Write,
    remaining_parts: btree_map::IntoIter<RecordKey, RecordWrite>,
}

impl Client {
    /// Returns whether more writes are due.
    pub(super) fn release_sealed_writes(&mut self, storage: &mut dyn Storage) -> Result<bool, StorageError> {
        let Some(session) = &self.session else { return Ok(false) };
        let sealed_position = session.sealed_position;
        let mut change_count = 0;
        for index in self.outbox.indexes().start..session.upload.saved_end_index() {
            let Some(receipt) = self.outbox.get_receipt(index) else { break };
            if receipt.position > sealed_position && !Mutation::ReleaseUnsealedWrite.is_enabled() {
                self.session.iter_mut().for_each(|session| session.watch_sealed_position(receipt.position));
                break;
            }
            if change_count >= MAX_RELEASED_CHANGES {
                return Ok(true);
            }
            let Some(mut release) = self.take_release(storage, index, receipt)? else { break };
            let slice_count = storage.get_slice_row_count().div_ceil(READS_PER_STORED_ROW);
            // The records of a subscription may need the space of the write.
            let is_last_slice = release.remaining_parts.len() <= slice_count || storage.has_excess_outbox();
            if is_last_slice {
                storage.delete(Table::Outbox, &index.to_be_bytes())?;
            }
            for (key, part) in
                release.remaining_parts.by_ref().take(if is_last_slice { usize::MAX } else { slice_count })
            {
                change_count += self.apply_sealed_write(storage, &key, &part)? / RELEASED_BYTES_PER_CHANGE;
            }
            // A memo could otherwise outlive both the write and its evicted record.
            self.overlay = Default::default();
            if !is_last_slice {
                self.release = Some(release);
                return Ok(true);
            }
            release.write.changes.iter().try_for_each(|change| self.release_hidden_attachment(storage, change))?;
            self.outbox.release_write(storage, &release.write)?;
            self.cache.evictions.expire_floor(storage, index + 1)?;
            change_count += release.write.position_count();
        }
        Ok(false)
    }

    /// Returns the outbox index below which the writes have entered the cache, at least in part.
    pub(super) fn get_released_end_index(&self) -> u64 {
        self.outbox.indexes().start + u64::from(self.release.is_some())
    }

    /// Continues or starts the release of the first write. Returns `None` while it waits for a subscription or a scan.
    fn take_release(
        &mut self,
        storage: &mut dyn Storage,
        index: u64,
        receipt: Receipt,
    ) -> Result<Option<WriteRelease>, StorageError> {
        if self.release.is_some() {
            return Ok(self.release.take());
        }
        // These checks spare reading a large write in each transaction while it waits.
        let is_changed =
            |collection: &str| self.outbox.keys.find_by_collection(collection, index).next() == Some(index);
        if self.cache.is_scanning() || self.cache.has_lagging_index(receipt.position, is_changed) {
            return Ok(None);
        }
        let (write, parts) = self.outbox.split_saved_write(storage, index, receipt)?;
        let is_awaiting = self.cache.find_awaited_subscriptions(storage, &parts)? != 0;
        Ok((!is_awaiting).then(|| WriteRelease { write, remaining_parts: parts.into_iter() }))
    }

    /// Returns the size of the cached record.
    fn apply_sealed_write(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        write: &RecordWrite,
    ) -> Result<u64, StorageError> {
        if self.access.check(|access| access.can_get_key(key)).is_err() {
            return Ok(0);
        }
        let mut was_deleted = false;
        let entry = self.cache.update_entry(storage, key, |entry| {
            was_deleted = entry.is_deleted;
            let put_position =
                write.find_replacement_position().filter(|&position| position > entry.marks.deleted_position);
            entry.marks.version = entry.marks.version.max(put_position.unwrap_or_default());
            entry.overlay_writes(std::slice::from_ref(write));
        })?;
        if was_deleted && entry.state.value().is_some() {
            self.record_recreation(&entry);
        }
        self.remove_outdated_deletion(storage, &entry)?;
        self.apply_own_deletion(storage, key, write)?;
        self.apply_known_deletion(storage, &entry)?;
        Ok(entry.get_value_size() as u64)
    }
}
