//! The checks that a change passes before it enters an outbox, and again before the server applies it.

use indexmap::IndexMap;
use pallas_codec::entry::{Operation, RecordKey};
use pallas_wire::collection::{CHUNK_COLLECTION, INDEX_COLLECTION, is_reserved_collection};
use pallas_wire::index::{IndexDefinition, TextMatching};
use pallas_wire::write::{Change, MAX_WRITE_BYTES};
use serde_json::value::RawValue;

use super::decimal::Decimal;

pub const MAX_COLLECTION_BYTES: usize = 128;
pub const MAX_ID_BYTES: usize = 512;
const MAX_FIELD_BYTES: usize = 256;
const MAX_INDEX_FIELDS: usize = 8;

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
    #[error("the delta of member {0:?} is not a number of at most 38 digits")]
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
        (INDEX_COLLECTION, Operation::Put) => parse_index_definition(value).map(drop),
        (CHUNK_COLLECTION | INDEX_COLLECTION, _) => Err(InvalidChange::UnsupportedOperation(key.collection.clone())),
        _ => validate_object(operation, value),
    }
}

pub fn parse_index_definition(json: &[u8]) -> Result<IndexDefinition, InvalidChange> {
    let invalid = InvalidChange::InvalidIndexDefinition;
    let definition: IndexDefinition = serde_json::from_slice(json).map_err(|error| invalid(error.to_string()))?;
    validate_collection(&definition.collection)?;
    if is_reserved_collection(&definition.collection) {
        return Err(invalid(format!("collection {} is reserved", definition.collection)));
    }
    definition.iter_fields().try_for_each(validate_field).map_err(invalid)?;
    if definition.iter_fields().count() > MAX_INDEX_FIELDS {
        return Err(invalid(format!("an index has at most {MAX_INDEX_FIELDS} fields")));
    }
    if definition.has_several_fields() && definition.text == TextMatching::Words {
        return Err(invalid("a `words` index has one field".into()));
    }
    Ok(definition)
}

pub(crate) fn validate_field(field: &str) -> Result<(), String> {
    if field.len() > MAX_FIELD_BYTES || field.split('.').any(str::is_empty) {
        return Err(format!("field must be member names joined by dots, {MAX_FIELD_BYTES} bytes at most"));
    }
    Ok(())
}

/// Returns whether `change` defines an index on several fields, which a server of release 0.4 logs as a conflict.
pub(super) fn needs_format_level_5(change: &Change) -> bool {
    change.key.collection == INDEX_COLLECTION
        && parse_index_definition(&change.value).is_ok_and(|definition| definition.has_several_fields())
}

fn validate_object(operation: Operation, value: &[u8]) -> Result<(), InvalidChange> {
    let members: IndexMap<String, &RawValue> =
        serde_json::from_slice(value).map_err(|error| InvalidChange::NotAnObject(error.to_string()))?;
    if operation == Operation::Increment
        && let Some((name, _)) = members.into_iter().find(|(_, delta)| Decimal::parse(delta.get().as_bytes()).is_none())
    {
        return Err(InvalidChange::InvalidDelta(name));
    }
    // Each level takes two bytes, so most values are too short to need a scan.
    if value.len() > 2 * MAX_NESTING_DEPTH && measure_depth(value) > MAX_NESTING_DEPTH {
        return Err(InvalidChange::TooDeep);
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
