//! The events of a run record: what the lab observed and did, outside the system.
//!
//! A `node` is the lab's name of one data directory and the processes that run on it. Node names are unique across
//! shards. A clone is a new node with the `device` name of its original.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::response::{DeviceStatus, LogPage, ReadReply, ServerStatus, WriteReply};
use crate::workload::{Key, Operation};

/// Identifies a write request within one record file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId(pub(super) u64);

/// Every `sent_us` is the value of [`super::Recorder::get_time_us`] before the request was sent. An event is recorded
/// after its response arrived. Requests without a response are not recorded, except through `WriteSent`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Recorded before the request is sent, by [`super::Recorder::record_write`].
    WriteSent(WriteRequest),
    /// A response to the write or to `GET /v1/writes/{write_id}`. A write without any has an unknown result.
    WriteReply {
        request: RequestId,
        reply: WriteReply,
    },
    Read {
        node: String,
        sent_us: u64,
        key: Key,
        consistency: Consistency,
        reply: ReadReply,
    },
    /// A page of `GET /v1/changes`.
    Changes {
        sent_us: u64,
        page: LogPage,
    },
    /// The first page of `GET /v1/records/{collection}/{id}/history`.
    History {
        key: Key,
        page: LogPage,
    },
    ServerStatus {
        node: String,
        sent_us: u64,
        status: ServerStatus,
    },
    DeviceStatus {
        node: String,
        sent_us: u64,
        status: DeviceStatus,
    },
    /// The total size of the files in a device's data directory.
    StorageUse {
        node: String,
        used_bytes: u64,
        cap_bytes: u64,
    },
    Fault {
        node: String,
        fault: Fault,
    },
    /// A failure that the lab detected itself, such as a crashed process. The checker reports it as a violation.
    Failure {
        message: String,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteRequest {
    pub request: RequestId,
    pub node: String,
    /// The name in the node's credential, which the log reports as `device`.
    pub device: String,
    pub key: Key,
    pub op: Operation,
    pub value: Option<Box<RawValue>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    Available,
    Confirmed,
    Stale,
}

/// An action of the lab on one node. The checker is sound only if each is recorded at the stated moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// Recorded before the process is spawned.
    Start,
    /// Recorded after the process has exited.
    Kill,
    /// Recorded after the process has exited.
    PowerLoss,
    /// Recorded after the process has exited.
    Destroy,
    /// Recorded after the old process has exited and before the next is spawned.
    Wipe,
    /// Restores the node's last snapshot. Recorded like `Wipe`.
    Rollback,
    /// Recorded like `Wipe`.
    Corrupt,
    /// Damage that must cost no pending write and no epoch, so it waives nothing. Recorded like `Wipe`.
    RepairableDamage,
    /// Recorded before the copy begins.
    Snapshot,
    /// Copies the data directory to the new node `clone`. Recorded before the copy begins.
    Clone { clone: String },
    /// An action that waives no promise, such as `pause`, `disconnect`, `fill_disk` or `partition`.
    Other { action: String },
}
