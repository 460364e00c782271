//! Changes for tests, given or random.

use bytes::Bytes;
use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_wire::write::Change;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;

pub const COLLECTIONS: [&str; 2] = ["patients", "stock"];

const NAMES: [&str; 6] = ["Ana Pérez", "ANA PEREZ", "Anatole", "Zoë", "Ñandú Ana", "Bo"];

pub fn create_key(collection: &str, id: &str) -> RecordKey {
    RecordKey { collection: collection.to_owned(), id: id.to_owned() }
}

pub fn create_change(collection: &str, id: &str, operation: Operation, value: impl Into<Bytes>) -> Change {
    Change { key: create_key(collection, id), operation, value: value.into(), if_version: None, read_version: None }
}

/// A few ids get most changes, and every outcome of an accepted write occurs.
pub fn generate_change(rng: &mut impl Rng) -> Change {
    let id_count = *[2, 20, 200].choose(rng).unwrap();
    let id = format!("p-{}", rng.random_range(0..id_count));
    let (name, count) = (NAMES.choose(rng), rng.random_range(-3..4));
    let (operation, value) = match rng.random_range(0..100) {
        ..15 => (Operation::Put, json!({"name": name, "count": count, "note": "n".repeat(rng.random_range(0..4000))})),
        15..20 => (Operation::Put, json!({"name": [name, NAMES.choose(rng)], "count": "none"})),
        20..40 => (Operation::Patch, json!({"name": name, "count": count})),
        40..45 => (Operation::Patch, json!({"name": null, "note": "p".repeat(rng.random_range(0..20_000))})),
        45..97 => (Operation::Increment, json!({"count": count})),
        _ => return create_change(COLLECTIONS.choose(rng).unwrap(), &id, Operation::Delete, ""),
    };
    Change {
        if_version: rng.random_bool(0.02).then_some(WritePosition(0)),
        read_version: rng.random_bool(0.3).then_some(WritePosition(1)),
        ..create_change(COLLECTIONS.choose(rng).unwrap(), &id, operation, value.to_string())
    }
}
