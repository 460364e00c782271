//! The ids of the writes that salvage generates. They are hashes, so that a repeated step logs nothing twice.

use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::ids::{BranchId, get_branch_label};

/// The first bytes of the producer id of a list of origins or of a correction. The branch follows them.
const GENERATED_PREFIX: [u8; 3] = [0xc0, 0x77, 0x3e];

/// The length of the prefix, the branch and the hash that names the original of a copy.
const COPY_PREFIX_BYTES: usize = 8;

/// Returns whether `write_id` is that of a list of origins or of a correction, which no other branch has issued.
pub fn is_generated_by_salvage(write_id: WriteId) -> bool {
    write_id.producer.0.starts_with(&GENERATED_PREFIX)
}

pub(super) fn is_generated_for_branch(write_id: WriteId, branch: BranchId) -> bool {
    is_generated_by_salvage(write_id) && write_id.producer.0[GENERATED_PREFIX.len()] == get_branch_label(branch)
}

pub fn generate_write_id(branch: BranchId, content: &[u8]) -> WriteId {
    let mut id = hash_write_id(content);
    id.producer.0[..GENERATED_PREFIX.len()].copy_from_slice(&GENERATED_PREFIX);
    id.producer.0[GENERATED_PREFIX.len()] = get_branch_label(branch);
    id
}

/// Returns the id of a write that repeats `original` with another outcome, when its key ends at `last_position`.
pub(super) fn generate_copy_id(branch: BranchId, original: &LogEntry, last_position: WritePosition) -> WriteId {
    let mut id = generate_write_id(branch, format!("{}\0{}", original.write_id, original.position.0).as_bytes());
    let attempt = Hash::compute(&[original.position.0.to_be_bytes(), last_position.0.to_be_bytes()].concat());
    id.producer.0[COPY_PREFIX_BYTES..].iter_mut().zip(attempt.0).for_each(|(byte, hashed)| *byte = hashed);
    id
}

/// Returns the bytes that the ids of all copies of one entry share.
pub(super) fn get_copy_prefix(copy_id: WriteId) -> [u8; COPY_PREFIX_BYTES] {
    *copy_id.producer.0.first_chunk().expect("a producer id is longer than COPY_PREFIX_BYTES")
}

/// Returns the id under which the changes of `write_id` to `key` are logged on their own.
pub fn derive_write_id(write_id: WriteId, key: &RecordKey) -> WriteId {
    hash_write_id(format!("{write_id}\0{}\0{}", key.collection, key.id).as_bytes())
}

fn hash_write_id(content: &[u8]) -> WriteId {
    let hash = Hash::compute(content);
    WriteId { producer: ProducerId(*hash.0.first_chunk().expect("a hash is longer than a producer id")), sequence: 1 }
}
