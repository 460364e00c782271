//! Writes, their states, and the resolution of conflicts.

use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use pallas_codec::entry::{Operation, WriteId, WritePosition};
use pallas_device_core::{
    ClientError, Consistency, PreparedWrite, ReadValue, WriteFilter, WriteRequest, WriteState, WriteSummary,
};
use pallas_wire::collection::{RESOLVED_CONFLICT_COLLECTION, is_reserved_collection};
use pallas_wire::query::{Page, Query};
use pallas_wire::write::{Change, Receipt};

use super::reads::report_unexpected_answer;
use super::{Device, create_key};
use crate::Status;
use crate::runtime::Engine;

/// How long a write that does not fit waits for a seal to release saved writes from the outbox.
const RECORD_SEAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Exceeds the seal interval, so that an attachment may be larger than the outbox.
const CHUNK_SEAL_TIMEOUT: Duration = Duration::from_secs(90);
const SEAL_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl Device {
    /// Replaces or creates a record. `value` is the text of a JSON object.
    pub async fn put(&self, collection: &str, id: &str, value: impl Into<Bytes>) -> Result<WriteId, ClientError> {
        self.write(vec![Change::new(create_key(collection, id), Operation::Put, value)], None).await
    }

    /// Applies a JSON merge patch (RFC 7396) to an existing record.
    pub async fn patch(&self, collection: &str, id: &str, patch: impl Into<Bytes>) -> Result<WriteId, ClientError> {
        self.write(vec![Change::new(create_key(collection, id), Operation::Patch, patch)], None).await
    }

    /// Adds the integers of the JSON object `deltas` to the members of an existing record.
    pub async fn increment(
        &self,
        collection: &str,
        id: &str,
        deltas: impl Into<Bytes>,
    ) -> Result<WriteId, ClientError> {
        self.write(vec![Change::new(create_key(collection, id), Operation::Increment, deltas)], None).await
    }

    pub async fn delete(&self, collection: &str, id: &str) -> Result<WriteId, ClientError> {
        self.write(vec![Change::new(create_key(collection, id), Operation::Delete, "")], None).await
    }

    /// Appends an atomic batch to the outbox. On return it is `pending`: durable on this device.
    ///
    /// A repeated `idempotency_key` returns the id of the first write and adds none.
    pub async fn write(&self, changes: Vec<Change>, idempotency_key: Option<String>) -> Result<WriteId, ClientError> {
        changes.iter().try_for_each(|change| refuse_reserved_collection(&change.key.collection))?;
        self.submit_write(changes, idempotency_key).await
    }

    /// Removes the log entry at `position` from the list of conflicts, atomically with `changes`, which may be empty.
    pub async fn resolve_conflict(
        &self,
        position: WritePosition,
        mut changes: Vec<Change>,
        idempotency_key: Option<String>,
    ) -> Result<WriteId, ClientError> {
        changes.iter().try_for_each(|change| refuse_reserved_collection(&change.key.collection))?;
        let marker_key = create_key(RESOLVED_CONFLICT_COLLECTION, &position.0.to_string());
        changes.insert(0, Change::new(marker_key, Operation::Put, "{}"));
        self.submit_write(changes, idempotency_key).await
    }

    /// Returns the state of any write of the site. The server is asked about one that this device does not remember.
    pub async fn get_write_state(&self, write_id: WriteId) -> Result<WriteState, ClientError> {
        match self.call_engine(move |engine| Ok(engine.machine.find_write(&engine.store, write_id)?)).await? {
            Some(state) => Ok(state),
            None => self.fetch_receipt(write_id).await.map(WriteState::Saved),
        }
    }

    /// Returns how many other devices have stored a copy of this device's pending write, which they can deliver to a server.
    pub async fn count_copies(&self, write_id: WriteId) -> Result<u32, ClientError> {
        self.call_engine(move |engine| Ok(engine.machine.count_copies(write_id))).await
    }

    /// Waits until the write is saved. Returns `None` if it is still pending after `timeout`.
    pub async fn wait_saved(&self, write_id: WriteId, timeout: Duration) -> Result<Option<Receipt>, ClientError> {
        let mut timer = std::pin::pin!(tokio::time::sleep(timeout));
        loop {
            let (state, receiver) = self
                .call_engine(move |engine| {
                    let state = engine.machine.find_write(&engine.store, write_id)?;
                    Ok((state, (state == Some(WriteState::Pending)).then(|| engine.watch_receipt(write_id))))
                })
                .await?;
            let receiver = match (state, receiver) {
                (Some(WriteState::Saved(receipt)), _) => return Ok(Some(receipt)),
                (_, Some(receiver)) => receiver,
                (_, None) => return self.fetch_receipt(write_id).await.map(Some),
            };
            tokio::select! {
                result = receiver => if let Ok(receipt) = result {
                    return Ok(Some(receipt));
                },
                () = &mut timer => return Ok(None),
            }
        }
    }

    /// Lists this device's pending or rejected writes, oldest first. `after` is the `next` of the previous page.
    pub async fn list_writes(
        &self,
        filter: WriteFilter,
        after: Option<u64>,
        limit: u32,
    ) -> Result<Page<WriteSummary, u64>, ClientError> {
        self.call_engine(move |engine| Ok(engine.machine.list_writes(&engine.store, filter, after, limit)?)).await
    }

    pub(super) async fn submit_write(
        &self,
        changes: Vec<Change>,
        idempotency_key: Option<String>,
    ) -> Result<WriteId, ClientError> {
        let mut write = PreparedWrite::new(WriteRequest { changes, idempotency_key, ..WriteRequest::default() })?;
        let mut is_prepared = !write.needs_slices();
        while !is_prepared {
            let run_slice =
                move |engine: &mut Engine| Ok((engine.machine.prepare_write(&mut engine.store, &mut write)?, write));
            (is_prepared, write) = self.call_engine(run_slice).await?;
        }
        let append_write = move |engine: &mut Engine| {
            write.time_ms = get_time_ms();
            engine.machine.submit_prepared_write(&mut engine.store, write)
        };
        self.call_when_space_is_free(false, append_write).await
    }

    /// Repeats `append_write` while the outbox is full and about to drain.
    pub(super) async fn call_when_space_is_free<T: Send + 'static>(
        &self,
        is_chunk: bool,
        append_write: impl FnOnce(&mut Engine) -> Result<T, ClientError> + Clone + Send + 'static,
    ) -> Result<T, ClientError> {
        let deadline = Instant::now() + if is_chunk { CHUNK_SEAL_TIMEOUT } else { RECORD_SEAL_TIMEOUT };
        loop {
            // An app may fill the outbox with chunks before the link has saved the first.
            let is_uploading = |status: &Status| {
                is_chunk && status.pending_writes + status.background_uploads > 0 && !status.is_waiting_for_space
            };
            // The seal may release every saved write between the refusal and the second look at the status.
            let awaits_seal = |status: &Status| {
                status.has_quorum && (status.outbox_writes > status.pending_writes || is_uploading(status))
            };
            let has_awaited_seal = awaits_seal(&self.status.borrow());
            let result = self.call_engine(append_write.clone()).await;
            let may_gain_space = has_awaited_seal || awaits_seal(&self.status.borrow());
            if !matches!(result, Err(ClientError::StorageFull)) || !may_gain_space || Instant::now() >= deadline {
                return result;
            }
            tokio::time::sleep(SEAL_POLL_INTERVAL).await;
        }
    }

    async fn fetch_receipt(&self, write_id: WriteId) -> Result<Receipt, ClientError> {
        match self.run_query(Query::Receipt(write_id), Consistency::Confirmed).await?.value {
            ReadValue::Receipt(Some(receipt)) => Ok(receipt),
            ReadValue::Receipt(None) => {
                Err(ClientError::NotFound(format!("write {write_id} is neither saved nor pending on this device")))
            }
            _ => Err(report_unexpected_answer()),
        }
    }
}

pub(crate) fn get_time_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64
}

pub(super) fn refuse_reserved_collection(collection: &str) -> Result<(), ClientError> {
    if is_reserved_collection(collection) {
        let message = format!("collection {collection:?} is reserved; use a name without a leading underscore");
        return Err(ClientError::InvalidRequest(message));
    }
    Ok(())
}
