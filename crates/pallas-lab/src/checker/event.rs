//! The events of a run record: what the lab observed and did, outside the system.
//!
//! A `node` is the lab's name of one data directory and the processes that run on it. Node names are unique across
//! shards. A clone is a new node with the `device` name of its original.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64;

use super::response::{DeviceStatus, LogItem, LogPage, ReadReply, RecordPage, ServerStatus, WriteReply};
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
    /// A response to `GET /v1/writes/{write_id}` has said that this many other devices store the pending write.
    Copied {
        request: RequestId,
        copy_count: u32,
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
    /// The positions on a page of `GET /v1/changes` for a collection that the unfiltered feed omits.
    UnlistedChanges {
        positions: Vec<u64>,
    },
    List {
        node: String,
        sent_us: u64,
        query: ListQuery,
        page: RecordPage,
    },
    Stream(StreamBatch),
    Download(Download),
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

/// The records of a collection whose ids start with `prefix`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyPrefix {
    pub collection: String,
    pub prefix: String,
}

impl KeyPrefix {
    pub fn contains_key(&self, key: &Key) -> bool {
        key.id.starts_with(&self.prefix) && key.collection == self.collection
    }

    /// Returns the lower bound of the contained keys.
    pub fn get_first_key(&self) -> Key {
        Key { collection: self.collection.clone(), id: self.prefix.clone() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ListQuery {
    /// A page that the device takes from a subscription. `after_id` is the last id on the earlier pages.
    Subscription { keys: KeyPrefix, after_id: Option<String> },
    /// The first page of a confirmed query of the preload's index for the records whose field equals `text`.
    Search { text: String },
}

/// The events that a change stream has delivered since the position `after`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamBatch {
    pub node: String,
    pub keys: KeyPrefix,
    pub after: u64,
    pub positions: Vec<u64>,
    pub digest: u64,
}

impl StreamBatch {
    pub fn new(node: String, keys: KeyPrefix, after: u64, items: &[&LogItem]) -> Self {
        let digest = xxh3_64(&postcard::to_stdvec(items).expect("log items can be serialized"));
        Self { node, keys, after, positions: items.iter().map(|item| item.position).collect(), digest }
    }
}

/// A confirmed download of an attachment whose last write was saved before `sent_us`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Download {
    pub node: String,
    pub sent_us: u64,
    /// The attachment's record.
    pub key: Key,
    pub name: String,
    /// The XXH3 digest of the bytes of that write, or `None` if it deleted the attachment.
    pub uploaded: Option<u64>,
    /// `None` means "not found".
    pub downloaded: Option<u64>,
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
