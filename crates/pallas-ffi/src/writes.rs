//! Writes, their states, and the resolution of conflicts.

use std::time::Duration;

use pallas_device::{Change, Operation, Outcome, Receipt, RecordKey, WriteFilter, WriteId, WritePosition, WriteState};

use crate::device::Device;
use crate::error::Result;
use crate::scalars::JsonText;

#[uniffi::remote(Enum)]
enum Operation {
    Put,
    Patch,
    Increment,
    Delete,
}

#[uniffi::remote(Enum)]
enum Outcome {
    Applied,
    Overwrote,
    Conflict,
    Lost,
    Refused,
    Erased,
}

#[uniffi::remote(Enum)]
enum WriteFilter {
    Pending,
    Rejected,
}

#[uniffi::remote(Record)]
struct RecordKey {
    collection: String,
    id: String,
}

#[uniffi::remote(Record)]
struct Change {
    key: RecordKey,
    operation: Operation,
    /// Empty for a delete.
    value: JsonText,
    /// The precondition on the record's version. 0 requires that the record does not exist.
    #[uniffi(default = None)]
    if_version: Option<WritePosition>,
    /// The version that the app last read, if it differs from the last one that this device read.
    #[uniffi(default = None)]
    read_version: Option<WritePosition>,
}

#[uniffi::remote(Record)]
struct Receipt {
    write_id: WriteId,
    position: WritePosition,
    outcome: Outcome,
}

#[derive(uniffi::Record)]
pub struct WriteSummary {
    write_id: WriteId,
    time_ms: i64,
    /// Empty if the write is unreadable or has left the outbox.
    changes: Vec<Change>,
    receipt: Option<Receipt>,
}

#[derive(uniffi::Record)]
pub struct WritePage {
    items: Vec<WriteSummary>,
    next: Option<u64>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Replaces or creates a record. On return the write is pending: durable on this device.
    pub async fn put(&self, collection: String, id: String, value: JsonText) -> Result<WriteId> {
        Ok(self.0.put(&collection, &id, value).await?)
    }

    /// Applies a JSON merge patch (RFC 7396) to an existing record.
    pub async fn patch(&self, collection: String, id: String, patch: JsonText) -> Result<WriteId> {
        Ok(self.0.patch(&collection, &id, patch).await?)
    }

    /// Adds the integers of the JSON object `deltas` to the members of an existing record.
    pub async fn increment(&self, collection: String, id: String, deltas: JsonText) -> Result<WriteId> {
        Ok(self.0.increment(&collection, &id, deltas).await?)
    }

    pub async fn delete(&self, collection: String, id: String) -> Result<WriteId> {
        Ok(self.0.delete(&collection, &id).await?)
    }

    /// Writes a transaction. A repeated `idempotency_key` returns the id of the first write and adds none.
    #[uniffi::method(default(idempotency_key = None))]
    pub async fn write(&self, changes: Vec<Change>, idempotency_key: Option<String>) -> Result<WriteId> {
        Ok(self.0.write(changes, idempotency_key).await?)
    }

    /// Removes the entry at `position` from the list of conflicts, atomically with `changes`, which may be empty.
    #[uniffi::method(default(idempotency_key = None))]
    pub async fn resolve_conflict(
        &self,
        position: WritePosition,
        changes: Vec<Change>,
        idempotency_key: Option<String>,
    ) -> Result<WriteId> {
        Ok(self.0.resolve_conflict(position, changes, idempotency_key).await?)
    }

    /// Returns the receipt of a saved write, or nothing while it is pending.
    pub async fn get_receipt(&self, write_id: WriteId) -> Result<Option<Receipt>> {
        Ok(match self.0.get_write_state(write_id).await? {
            WriteState::Pending => None,
            WriteState::Saved(receipt) => Some(receipt),
        })
    }

    /// Returns how many other devices have stored a copy of this device's pending write, which they can deliver.
    pub async fn count_copies(&self, write_id: WriteId) -> Result<u32> {
        Ok(self.0.count_copies(write_id).await?)
    }

    /// Waits until the write is saved. Returns nothing if it is still pending after `timeout_ms`.
    #[uniffi::method(default(timeout_ms = 30000))]
    pub async fn wait_saved(&self, write_id: WriteId, timeout_ms: u32) -> Result<Option<Receipt>> {
        Ok(self.0.wait_saved(write_id, Duration::from_millis(timeout_ms.into())).await?)
    }

    /// Lists this device's pending or rejected writes, oldest first.
    #[uniffi::method(default(after = None, limit = 100))]
    pub async fn list_writes(&self, filter: WriteFilter, after: Option<u64>, limit: u32) -> Result<WritePage> {
        let page = self.0.list_writes(filter, after, limit).await?;
        let items = page.items.into_iter().map(|pallas_device::WriteSummary { write, receipt }| WriteSummary {
            write_id: write.id,
            time_ms: write.time_ms,
            changes: write.changes,
            receipt,
        });
        Ok(WritePage { items: items.collect(), next: page.next })
    }
}
