//! `--update-columns`: a row replaces the top-level members that it names, and keeps the others.

use anyhow::Result;
use bytes::Bytes;
use indexmap::IndexMap;
use pallas_codec::entry::Operation;
use pallas_model::record::validate_change;
use pallas_wire::write::Change;
use serde_json::value::RawValue;

type Members<'a> = IndexMap<String, &'a RawValue>;

/// Turns the put `change` into the write that sets its members in `current_value`, and returns the resulting value.
pub fn convert_to_update(change: &mut Change, current_value: &[u8]) -> Result<Bytes> {
    let (mut members, columns): (Members<'_>, Members<'_>) =
        (serde_json::from_slice(current_value)?, serde_json::from_slice(&change.value)?);
    // A patch conflicts with no edit of another member, but it deletes a null and merges an object.
    let needs_put = columns.values().any(|json| json.get() == "null" || json.get().starts_with('{'));
    members.extend(columns);
    let updated_value = Bytes::from(serde_json::to_vec(&members)?);
    validate_change(&change.key, Operation::Put, &updated_value)?;
    if needs_put {
        change.value = updated_value.clone();
    } else {
        change.operation = Operation::Patch;
    }
    Ok(updated_value)
}
