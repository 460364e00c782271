//! A write's way into and out of the outbox.

use pallas_codec::entry::{Operation, WriteId};
use pallas_wire::query::{MAX_PAGE_BYTES, MAX_PAGE_ITEMS, Page};
use pallas_wire::record::validate_change;
use pallas_wire::simulation::Mutation;
use pallas_wire::write::{Change, MAX_BATCH_CHANGES, MAX_WRITE_BYTES, Receipt};

use super::Client;
use crate::cache::split_write;
use crate::idempotency::RequestDigests;
use crate::storage::{Storage, StorageError};
use crate::{ClientError, WriteFilter, WriteRequest, WriteState, WriteSummary};

/// One transaction stops releasing writes at this many changes, so that a backlog never delays a vote for long.
const MAX_RELEASED_CHANGES: u64 = 256;

impl Client {
    pub fn submit_write(&mut self, storage: &mut dyn Storage, request: WriteRequest) -> Result<WriteId, ClientError> {
        let WriteRequest { mut changes, time_ms, idempotency_key } = request;
        validate_changes(&changes)?;
        let digests = idempotency_key.map(|key| RequestDigests::compute(&key, &changes));
        if let Some(digests) = digests
            && let Some(write_id) = self.idempotency_keys.find_write(storage, digests)?
        {
            return Ok(write_id);
        }
        for change in &mut changes {
            if change.operation == Operation::Put && change.if_version.is_none() && change.read_version.is_none() {
                change.read_version = self.cache.load_entry(storage, &change.key)?.read_version;
            }
        }
        let write = self.outbox.create_write(time_ms, changes);
        self.check_large_write(&write)?;
        let is_stored = self.outbox.append_write(storage, &write, |storage| {
            digests.map_or(Ok(true), |digests| self.idempotency_keys.record_write(storage, digests, write.id))
        })?;
        self.full_outbox_start = (!is_stored).then(|| self.outbox.indexes().start);
        if is_stored { Ok(write.id) } else { Err(ClientError::StorageFull) }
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
        let (mut items, mut byte_count) = (Vec::new(), 0);
        for index in after.map_or(0, |after| after.saturating_add(1)).max(indexes.start)..indexes.end {
            let receipt = match filter {
                WriteFilter::Pending => None,
                WriteFilter::Rejected => match self.find_receipt(storage, index)? {
                    Some(receipt) if !receipt.outcome.is_effective() => Some(receipt),
                    _ => continue,
                },
            };
            if is_page_full(items.len(), byte_count, limit) {
                return Ok(Page { items, next: Some(index - 1) });
            }
            let write = self.outbox.read_write(storage, index)?;
            byte_count += write.size_bytes();
            items.push(WriteSummary { write, receipt });
        }
        Ok(Page { items, next: None })
    }

    /// Moves sealed writes from the outbox into the cache (rules W3 and W4), and returns whether more are due.
    pub(super) fn release_sealed_writes(&mut self, storage: &mut dyn Storage) -> Result<bool, StorageError> {
        let Some(session) = &mut self.session else { return Ok(false) };
        let sealed_position = session.sealed_position;
        let mut change_count = 0;
        for index in self.outbox.indexes().start..session.upload.saved_end_index() {
            let Some(receipt) = self.outbox.get_receipt(index) else { break };
            if receipt.position > sealed_position && !Mutation::ReleaseUnsealedWrite.is_enabled() {
                session.watch_sealed_position(receipt.position);
                break;
            }
            if self.cache.is_awaiting_position(receipt.position) {
                break;
            }
            if change_count >= MAX_RELEASED_CHANGES {
                return Ok(true);
            }
            let write = self.outbox.read_write(storage, index)?;
            for (key, record_write) in split_write(index, &write, Some(receipt)) {
                self.cache.update_entry(storage, key, |entry| entry.overlay_write(&record_write))?;
            }
            self.outbox.release_write(storage, &write)?;
            change_count += write.position_count();
        }
        Ok(false)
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

fn validate_changes(changes: &[Change]) -> Result<(), ClientError> {
    if changes.is_empty() {
        return Err(ClientError::InvalidRequest("a batch needs at least one write".into()));
    }
    ClientError::check_limit("writes", changes.len(), MAX_BATCH_CHANGES)?;
    ClientError::check_limit("bytes", changes.iter().map(|change| change.value.len()).sum(), MAX_WRITE_BYTES)?;
    for (index, change) in changes.iter().enumerate() {
        validate_change(&change.key, change.operation, &change.value).map_err(|error| match changes.len() {
            1 => error.into(),
            _ => ClientError::InvalidRequest(format!("writes[{index}]: {error}")),
        })?;
    }
    Ok(())
}
