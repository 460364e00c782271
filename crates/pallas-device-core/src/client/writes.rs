//! A write's way into the outbox, and its state there.

use itertools::Either;
use pallas_codec::entry::{Operation, RecordKey, WriteId, WritePosition};
use pallas_wire::collection::is_reserved_collection;
use pallas_wire::query::{MAX_PAGE_BYTES, MAX_PAGE_ITEMS, Page};
use pallas_wire::write::{Change, MAX_BATCH_CHANGES, Receipt, Write};

use super::observation::parse_record_key;
use super::{Client, PreparedWrite};
use crate::cache::{CacheEntry, LOWEST_VERSION};
use crate::idempotency::RequestDigests;
use crate::storage::{Storage, StorageError, Table};
use crate::{ClientError, WriteFilter, WriteRequest, WriteState, WriteSummary};

/// An outbox with this much space is not full: it takes any write that is not bulk data.
const MIN_USABLE_OUTBOX_BYTES: u64 = 256 << 10;

const TRIMMED_ROWS_PER_WRITE: usize = 2;

impl Client {
    pub fn submit_write(&mut self, storage: &mut dyn Storage, request: WriteRequest) -> Result<WriteId, ClientError> {
        self.submit_prepared_write(storage, PreparedWrite::new(request)?)
    }

    pub(crate) fn submit_changes(
        &mut self,
        storage: &mut dyn Storage,
        changes: Vec<Change>,
        time_ms: i64,
        digests: Option<RequestDigests>,
    ) -> Result<WriteId, ClientError> {
        self.submit_prepared_write(storage, PreparedWrite::from_changes(changes, time_ms, digests)?)
    }

    pub fn submit_prepared_write(
        &mut self,
        storage: &mut dyn Storage,
        mut prepared: PreparedWrite,
    ) -> Result<WriteId, ClientError> {
        let digests = prepared.digests;
        if let Some(digests) = digests
            && let Some(write_id) = self.idempotency_keys.find_write(storage, digests)?
        {
            return Ok(write_id);
        }
        let mut context = self.finish_lookups(storage, &mut prepared)?;
        if prepared.changes.iter().any(|change| is_creation(change, context.has_unknown_read_versions)) {
            context.earlier_markers = self.outbox.get_earlier_markers().into();
        }
        let write = self.outbox.create_write(prepared.time_ms, prepared.changes);
        self.check_large_write(&write)?;
        self.trim_history(storage)?;
        let is_stored = self.outbox.append_write(storage, &write, context, |storage| {
            digests.map_or(Ok(true), |digests| self.idempotency_keys.record_write(storage, digests, write.id))
        })?;
        self.is_last_write_too_large = !is_stored
            && storage.available_bytes(Table::Outbox) >= MIN_USABLE_OUTBOX_BYTES
            && write.size_bytes() as u64 > self.outbox.sum_pending_bulk_bytes().max(MIN_USABLE_OUTBOX_BYTES);
        self.full_outbox_start = (!is_stored && !self.is_last_write_too_large).then(|| self.outbox.indexes().start);
        if !is_stored {
            return Err(ClientError::StorageFull);
        }
        self.retain_attached_deletions(storage, &write)?;
        Ok(write.id)
    }

    /// Keeps the deletions of the records to which `write` adds attachments, because they hide those.
    pub(super) fn retain_attached_deletions(
        &mut self,
        storage: &mut dyn Storage,
        write: &Write,
    ) -> Result<(), StorageError> {
        for key in write.changes.iter().filter_map(|change| parse_record_key(&change.key, &change.value)) {
            let record = self.cache.load_entry(storage, &key)?;
            if record.is_deleted {
                self.retain_deletion(storage, &record)?;
            }
        }
        Ok(())
    }

    /// Returns `None` if the device has lost the version.
    pub(super) fn find_read_version(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<Option<WritePosition>, StorageError> {
        if self.cache.is_packed_and_unread(key) && self.outbox.keys.find_by_key(key, 0).next().is_none() {
            return Ok(Some(WritePosition(0)));
        }
        let marks = self.cache.load_entry(storage, key)?.marks;
        if marks.version.0 > 0 {
            return Ok(Some(marks.version));
        }
        // An app that put a record has seen that version, although the cache learns of it only at its release.
        let mut receipts = self.outbox.keys.find_by_key(key, 0).map(|index| (index, self.outbox.get_receipt(index)));
        let first =
            receipts.find(|(_, receipt)| receipt.is_none_or(|receipt| receipt.position > marks.deleted_position));
        if let Some((index, Some(_))) = first
            && let Some(write) = self.outbox.read_record_write(storage, index, key)?
            && let Some(position) =
                write.find_replacement_position().filter(|&position| position > marks.deleted_position)
        {
            return Ok(Some(position));
        }
        Ok((!marks.lacks_version()).then_some(marks.version))
    }

    /// Returns whether `if_version=expected` disregards the device's own later writes. The app cannot name the version
    /// of a write that is pending, or that was overlaid when it read the record.
    pub(super) fn follows_own_writes(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
        expected: WritePosition,
    ) -> Result<bool, StorageError> {
        let mut entry = self.cache.load_entry(storage, key)?;
        if entry.marks.overlaid_versions.contains(&expected) {
            return Ok(true);
        }
        let has_pending_write = self.outbox.keys.find_by_key(key, self.outbox.pending_indexes().start).next().is_some();
        if !has_pending_write || expected.0 > 0 {
            return Ok(has_pending_write);
        }
        // Version 0 stands only for a creation that is itself pending.
        self.overlay.apply_outbox(storage, &self.outbox, &mut entry)?;
        Ok(entry.state.value().is_some() && entry.state.version().is_none())
    }

    pub(crate) fn get_next_write_id(&self) -> WriteId {
        self.outbox.create_write(0, Vec::new()).id
    }

    pub(crate) fn load_overlaid_entry(
        &mut self,
        storage: &mut dyn Storage,
        key: &RecordKey,
    ) -> Result<CacheEntry, StorageError> {
        let mut entry = self.cache.load_entry(storage, key)?;
        self.overlay.apply_outbox(storage, &self.outbox, &mut entry).map(|()| entry)
    }

    /// Drops the oldest receipts and idempotency keys, faster than writes add them, while they crowd out the outbox.
    fn trim_history(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        if !storage.has_excess_history() {
            return Ok(());
        }
        let first_key = self.outbox.indexes().start.to_be_bytes();
        let receipt_keys = storage.list_keys(Table::Receipts, &[], TRIMMED_ROWS_PER_WRITE)?;
        receipt_keys
            .iter()
            .filter(|key| key[..] < first_key[..])
            .try_for_each(|key| storage.delete(Table::Receipts, key))?;
        // A key outlives the receipts of all earlier writes, and its own write's time in the outbox.
        let oldest_receipt_key = storage.list_keys(Table::Receipts, &[], 1)?.pop();
        let end_key = oldest_receipt_key.as_deref().map_or(&first_key[..], |key| key.min(&first_key));
        let is_expired =
            |id| self.outbox.producers.find_index(id).is_none_or(|index| index.to_be_bytes()[..] < *end_key);
        (0..TRIMMED_ROWS_PER_WRITE).try_for_each(|_| self.idempotency_keys.remove_oldest_key(storage, is_expired))
    }

    pub fn find_write(&self, storage: &dyn Storage, write_id: WriteId) -> Result<Option<WriteState>, StorageError> {
        let Some(index) = self.outbox.producers.find_index(write_id) else { return Ok(None) };
        if self.outbox.pending_indexes().contains(&index) {
            return Ok(Some(WriteState::Pending));
        }
        Ok(self.find_receipt(storage, index)?.map(WriteState::Saved))
    }

    pub fn list_writes(
        &self,
        storage: &dyn Storage,
        filter: WriteFilter,
        after: Option<u64>,
        limit: u32,
    ) -> Result<Page<WriteSummary, u64>, StorageError> {
        let indexes = match filter {
            WriteFilter::Pending => self.outbox.pending_indexes(),
            WriteFilter::Rejected => self.outbox.receipt_indexes(),
        };
        let start_index = after.map_or(0, |after| after.saturating_add(1)).clamp(indexes.start, indexes.end);
        let indexes = match filter {
            WriteFilter::Pending => Either::Left(start_index..indexes.end),
            WriteFilter::Rejected => {
                Either::Right(self.outbox.rejected_indexes.range(start_index..indexes.end).copied())
            }
        };
        let (mut items, mut byte_count, mut change_count) = (Vec::new(), 0, 0);
        for index in indexes {
            let receipt = match filter {
                WriteFilter::Pending => None,
                WriteFilter::Rejected => match self.find_receipt(storage, index)? {
                    Some(receipt) if !receipt.outcome.is_effective() => Some(receipt),
                    _ => continue,
                },
            };
            if is_page_full(items.len(), byte_count, limit) || change_count >= MAX_BATCH_CHANGES {
                return Ok(Page { items, next: Some(index - 1) });
            }
            let write = self.outbox.read_write(storage, index)?;
            byte_count += write.size_bytes();
            change_count += write.changes.len();
            items.push(WriteSummary { write, receipt });
        }
        Ok(Page { items, next: None })
    }

    fn find_receipt(&self, storage: &dyn Storage, index: u64) -> Result<Option<Receipt>, StorageError> {
        if self.outbox.indexes().contains(&index) {
            return Ok(self.outbox.get_receipt(index));
        }
        let write_id = self.outbox.producers.find_write_id(index);
        Ok(self.outbox.load_receipt(storage, index)?.filter(|receipt| Some(receipt.write_id) == write_id))
    }
}

pub(super) fn is_page_full(item_count: usize, byte_count: usize, limit: u32) -> bool {
    item_count >= limit.clamp(1, MAX_PAGE_ITEMS) as usize || byte_count >= MAX_PAGE_BYTES
}

/// Returns whether `change` puts a record of which the app has read no version, so that it repeats none of its values.
fn is_creation(change: &Change, has_unknown_read_versions: bool) -> bool {
    let version = change.if_version.max(change.read_version).unwrap_or_default();
    change.operation == Operation::Put
        && !is_reserved_collection(&change.key.collection)
        && (version.0 == 0 || has_unknown_read_versions && version == LOWEST_VERSION)
}
