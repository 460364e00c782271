//! The record of an erasure in the log (rule E1).

use std::collections::BTreeMap;

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};

use crate::attachment::create_descriptor_prefix;
use crate::collection::{ATTACHMENT_COLLECTION, ERASURE_COLLECTION, is_reserved_collection};
use crate::ids::{BranchId, create_branch_id, get_branch_label, get_branch_tag};
use crate::write::{Change, Write};

/// The last change of a write whose other changes delete the erased keys, in the order of `key_digests`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureMarker {
    pub reason: ErasureReason,
    /// Every device may read the marker, so it names no key.
    pub key_digests: Vec<String>,
    /// Whether the last survey found none of the values in the history. No decision depends on it.
    pub is_complete: bool,
    /// For a salvaged marker, its positions in the branches that logged it earlier.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub origins: Vec<BranchPosition>,
    /// For a salvaged marker, the records that it erased in those branches, and does not erase in this log (rule E7).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retained_digests: Vec<String>,
    /// Single entries that the marker erases, of records that keep their later values (rule E7). Needs format level 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub erased_positions: Vec<WritePosition>,
    /// For a salvaged marker, its `erased_positions` in the branches that logged it earlier.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub erased_origins: Vec<BranchPosition>,
    /// The last position of the log when the erasure was planned. It ranks a marker that is salvaged after a missing batch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub planned_position: Option<WritePosition>,
    /// For a salvaged marker, the listed uploads that it omits, by the position of a progress record or descriptor.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub listed_uploads: Vec<WritePosition>,
    /// The digest of each record, by that of its descriptors' prefix. The deletion of a descriptor has only that prefix.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub owner_digests: BTreeMap<String, String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErasureReason {
    Record,
    DeletedAttachments,
    AbandonedUploads,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "TaggedPosition", into = "TaggedPosition")]
pub struct BranchPosition {
    pub branch: BranchId,
    pub position: WritePosition,
}

/// The encoding of a [`BranchPosition`]. Release 0.3 reads its JSON, in which it ignores and omits `tag`.
#[derive(Serialize, Deserialize)]
struct TaggedPosition {
    branch: u8,
    position: WritePosition,
    #[serde(default)]
    tag: u16,
}

impl From<TaggedPosition> for BranchPosition {
    fn from(TaggedPosition { branch, position, tag }: TaggedPosition) -> Self {
        Self { branch: create_branch_id(branch, tag), position }
    }
}

impl From<BranchPosition> for TaggedPosition {
    fn from(BranchPosition { branch, position }: BranchPosition) -> Self {
        Self { branch: get_branch_label(branch), position, tag: get_branch_tag(branch) }
    }
}

/// A [`BranchPosition`] in the binary formats of release 0.3, which have only the label of the branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UntaggedPosition {
    label: u8,
    pub position: WritePosition,
}

impl From<UntaggedPosition> for BranchPosition {
    fn from(UntaggedPosition { label, position }: UntaggedPosition) -> Self {
        Self { branch: label.into(), position }
    }
}

impl From<BranchPosition> for UntaggedPosition {
    fn from(BranchPosition { branch, position }: BranchPosition) -> Self {
        Self { label: get_branch_label(branch), position }
    }
}

impl ErasureMarker {
    /// Returns a marker that erases nothing.
    pub fn new(reason: ErasureReason) -> Self {
        let (key_digests, origins, retained_digests, erased_positions, listed_uploads, owner_digests) =
            Default::default();
        Self {
            reason,
            key_digests,
            is_complete: false,
            origins,
            retained_digests,
            erased_positions,
            erased_origins: Vec::new(),
            planned_position: None,
            listed_uploads,
            owner_digests,
        }
    }

    /// Returns the changes of the write that erases `keys`.
    pub fn create_changes(marker_id: String, reason: ErasureReason, keys: &[RecordKey]) -> Vec<Change> {
        Self::new(reason).into_changes(marker_id, keys)
    }

    /// As [`Self::create_changes`], with the other fields of this marker.
    pub fn into_changes(self, marker_id: String, keys: &[RecordKey]) -> Vec<Change> {
        let create_owner_entry = |key: &RecordKey| {
            let id = create_descriptor_prefix(&key.collection, &key.id);
            (compute_key_digest(&RecordKey { collection: ATTACHMENT_COLLECTION.into(), id }), compute_key_digest(key))
        };
        let records = keys.iter().filter(|key| !is_reserved_collection(&key.collection));
        let owner_digests = records.map(create_owner_entry).collect();
        let marker = Self { key_digests: keys.iter().map(compute_key_digest).collect(), owner_digests, ..self };
        let marker_key = RecordKey { collection: ERASURE_COLLECTION.into(), id: marker_id };
        let deletions = keys.iter().map(|key| Change::new(key.clone(), Operation::Delete, ""));
        deletions.chain([Change::new(marker_key, Operation::Put, marker.encode())]).collect()
    }

    /// Returns the marker that a change or an entry with these fields creates.
    pub fn parse(key: &RecordKey, operation: Operation, value: &[u8]) -> Option<Self> {
        (key.collection == ERASURE_COLLECTION && operation == Operation::Put)
            .then(|| serde_json::from_slice(value).ok())?
    }

    pub fn from_write(write: &Write) -> Option<Self> {
        write.changes.last().and_then(|change| Self::parse(&change.key, change.operation, &change.value))
    }

    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a marker has only strings, integers and flags")
    }
}

/// Returns whether `write` creates or updates a marker.
pub fn is_marker_write(write: &Write) -> bool {
    write.changes.last().is_some_and(|change| change.key.collection == ERASURE_COLLECTION)
}

pub fn compute_key_digest(key: &RecordKey) -> String {
    format!("{:016x}", hash_key(key))
}

pub fn hash_key(key: &RecordKey) -> u64 {
    let hash = Hash::compute(&[key.collection.as_bytes(), b"\0", key.id.as_bytes()].concat());
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer than a key digest"))
}
