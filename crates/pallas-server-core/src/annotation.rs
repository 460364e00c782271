//! The writes that the server generates about other branches. Their ids are hashes, so a repeated step logs nothing twice.

use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_codec::hash::Hash;
use pallas_wire::collection::ORIGIN_COLLECTION;
use pallas_wire::erasure::InformedWrites;
use pallas_wire::ids::{BranchId, get_branch_label};
use pallas_wire::write::{AdmittedWrite, Change, Write};
use serde::{Deserialize, Serialize};

use crate::erasure::SERVER_AUTHOR;

/// The first bytes of a generated producer id. The label of a branch follows them.
const GENERATED_PREFIX: [u8; 3] = [0xc0, 0x77, 0x3e];

/// Starts the ids of the records of [`ORIGIN_COLLECTION`] that hold an [`InformedList`].
pub(crate) const INFORMED_ID_PREFIX: &str = "informed/";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InformedList {
    /// Writes from another branch. The later writes of their stores know of the same markers.
    pub items: Vec<InformedWrites>,
    /// Creations in this branch. They prove nothing about later writes, which may repeat a value that a rollback restored.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub creations: Vec<InformedWrites>,
}

impl InformedList {
    pub fn from_items(items: Vec<InformedWrites>) -> Self {
        Self { items, creations: Vec::new() }
    }

    pub fn iter_ranges(&self) -> impl Iterator<Item = &InformedWrites> {
        self.items.iter().chain(&self.creations)
    }
}

/// Returns the write that logs which markers the authors in `list` knew of (rule E7), or `None` if `list` is empty.
pub fn create_annotation_write(list: &InformedList) -> Option<AdmittedWrite> {
    list.iter_ranges().next()?;
    let value = serde_json::to_vec(list).expect("a range has only integers");
    let id = generate_write_id(0, &value);
    let key = RecordKey { collection: ORIGIN_COLLECTION.into(), id: format!("{INFORMED_ID_PREFIX}{}", id.producer) };
    Some(create_generated_write(id, 0, vec![Change::new(key, Operation::Put, value)]))
}

/// Returns the write that closes `branch` (rule F9). It names only the label, because a device may lack the tag.
pub fn create_closing_write(branch: BranchId) -> AdmittedWrite {
    let key = RecordKey { collection: ORIGIN_COLLECTION.into(), id: format!("closed/{}", get_branch_label(branch)) };
    create_generated_write(get_closing_write_id(branch), 0, vec![Change::new(key, Operation::Put, "{}")])
}

pub fn get_closing_write_id(branch: BranchId) -> WriteId {
    generate_write_id(branch, b"closed")
}

pub(crate) fn create_generated_write(id: WriteId, time_ms: i64, changes: Vec<Change>) -> AdmittedWrite {
    AdmittedWrite::new(Write { id, previous_producer_write: None, time_ms, changes }, SERVER_AUTHOR.into())
}

/// Returns whether `write_id` is a result of [`generate_write_id`].
pub fn is_generated_by_salvage(write_id: WriteId) -> bool {
    write_id.producer.0.starts_with(&GENERATED_PREFIX)
}

pub(crate) fn is_generated_for_branch(write_id: WriteId, branch: BranchId) -> bool {
    is_generated_by_salvage(write_id) && write_id.producer.0[GENERATED_PREFIX.len()] == get_branch_label(branch)
}

pub fn generate_write_id(branch: BranchId, content: &[u8]) -> WriteId {
    let mut id = hash_write_id(content);
    id.producer.0[..GENERATED_PREFIX.len()].copy_from_slice(&GENERATED_PREFIX);
    id.producer.0[GENERATED_PREFIX.len()] = get_branch_label(branch);
    id
}

/// Returns the id under which the changes of `write_id` to `key` are logged on their own.
pub fn derive_write_id(write_id: WriteId, key: &RecordKey) -> WriteId {
    hash_write_id(format!("{write_id}\0{}\0{}", key.collection, key.id).as_bytes())
}

fn hash_write_id(content: &[u8]) -> WriteId {
    let hash = Hash::compute(content);
    WriteId { producer: ProducerId(*hash.0.first_chunk().expect("a hash is longer than a producer id")), sequence: 1 }
}
