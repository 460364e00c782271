//! The checks that a change passes before it enters an outbox, and again before the server applies it.

use pallas_codec::entry::{Operation, RecordKey};

use super::document::{parse_integer, parse_members};
use super::{CHUNK_COLLECTION, INDEX_COLLECTION};
use crate::index::IndexDefinition;
use crate::write::MAX_WRITE_BYTES;

pub const MAX_COLLECTION_BYTES: usize = 128;
pub const MAX_ID_BYTES: usize = 512;

/// The limit on nested objects and arrays in a value. It bounds the recursion of `patch`.
pub const MAX_NESTING_DEPTH: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidChange {
    #[error("the collection name has {0} bytes; use 1 to {MAX_COLLECTION_BYTES}")]
    CollectionLength(usize),
    #[error("the collection name contains a NUL character")]
    NulInCollection,
    #[error("the record id has {0} bytes; use 1 to {MAX_ID_BYTES}")]
    IdLength(usize),
    #[error("the value has {0} bytes; the limit is {MAX_WRITE_BYTES}")]
    TooLarge(usize),
    #[error("the value is not a JSON object: {0}")]
    NotAnObject(String),
    #[error("the value is nested more than {MAX_NESTING_DEPTH} levels deep")]
    TooDeep,
    #[error("the delta of member {0:?} is not an integer of at most 128 bits")]
    InvalidDelta(String),
    #[error("a delete takes no value")]
    DeleteWithValue,
    #[error("collection {0} accepts only put and delete")]
    UnsupportedOperation(String),
    #[error("the index definition is invalid: {0}")]
    InvalidIndexDefinition(String),
}

pub fn validate_collection(collection: &str) -> Result<(), InvalidChange> {
    match collection.len() {
        _ if collection.contains('\0') => Err(InvalidChange::NulInCollection),
        1..=MAX_COLLECTION_BYTES => Ok(()),
        length => Err(InvalidChange::CollectionLength(length)),
    }
}

pub fn validate_key(key: &RecordKey) -> Result<(), InvalidChange> {
    validate_collection(&key.collection)?;
    match key.id.len() {
        1..=MAX_ID_BYTES => Ok(()),
        length => Err(InvalidChange::IdLength(length)),
    }
}

/// Checks all that does not depend on the record's state. Reserved collections pass.
pub fn validate_change(key: &RecordKey, operation: Operation, value: &[u8]) -> Result<(), InvalidChange> {
    validate_key(key)?;
    if value.len() > MAX_WRITE_BYTES {
        return Err(InvalidChange::TooLarge(value.len()));
    }
    match (key.collection.as_str(), operation) {
        (_, Operation::Delete) if value.is_empty() => Ok(()),
        (_, Operation::Delete) => Err(InvalidChange::DeleteWithValue),
        (CHUNK_COLLECTION, Operation::Put) => Ok(()),
        (INDEX_COLLECTION, Operation::Put) => IndexDefinition::parse(value).map(drop),
        (CHUNK_COLLECTION | INDEX_COLLECTION, _) => Err(InvalidChange::UnsupportedOperation(key.collection.clone())),
        _ => validate_object(operation, value),
    }
}

fn validate_object(operation: Operation, value: &[u8]) -> Result<(), InvalidChange> {
    let members = parse_members(value).map_err(|error| InvalidChange::NotAnObject(error.to_string()))?;
    for (name, member) in members {
        let text = member.get().as_bytes();
        if operation == Operation::Increment && parse_integer(text).is_none() {
            return Err(InvalidChange::InvalidDelta(name));
        }
        // Each level takes two bytes, so most members are too short to need a scan.
        if text.len() >= 2 * MAX_NESTING_DEPTH && measure_depth(text) >= MAX_NESTING_DEPTH {
            return Err(InvalidChange::TooDeep);
        }
    }
    Ok(())
}

/// Returns the deepest nesting of objects and arrays in the valid JSON `text`.
fn measure_depth(text: &[u8]) -> usize {
    let (mut depth, mut max_depth, mut is_in_string) = (0, 0, false);
    let mut bytes = text.iter();
    while let Some(byte) = bytes.next() {
        match (byte, is_in_string) {
            (b'"', _) => is_in_string = !is_in_string,
            (b'\\', true) => _ = bytes.next(),
            (b'{' | b'[', false) => {
                depth += 1;
                max_depth = max_depth.max(depth);
            }
            (b'}' | b']', false) => depth -= 1,
            _ => {}
        }
    }
    max_depth
}
