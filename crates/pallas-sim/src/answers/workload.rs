//! Random writes, reads and subscriptions on a few records, which an index lists by their wards.

use pallas_codec::entry::{Operation, RecordKey, WritePosition};
use pallas_device_core::{Consistency, PartialPages, Read, SubscriptionStatus};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::{IndexCondition, InvalidOperand};
use pallas_wire::query::{ChangeFilter, Query, Selection, SortOrder};
use pallas_wire::write::Change;
use rand::Rng;

use crate::settings::choose_value;

pub const IDS: [&str; 5] = ["a1", "a2", "a3", "b1", "b2"];
const COLLECTION: &str = "patients";
const INDEX: &str = "ward";

/// A subscription's name is its kind and its prefix.
const SUBSCRIPTIONS: [&str; 5] = ["id:", "id:a", "ward:", "ward:x", "ward:y"];

pub fn create_key(id: &str) -> RecordKey {
    RecordKey { collection: COLLECTION.into(), id: id.into() }
}

pub fn create_index_definition() -> Change {
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: INDEX.into() };
    Change::new(key, Operation::Put, format!(r#"{{"collection":"{COLLECTION}","field":"ward"}}"#))
}

pub fn generate_changes(rng: &mut impl Rng) -> Vec<Change> {
    (0..choose_value(rng, &[1, 1, 1, 2])).map(|_| generate_change(rng)).collect()
}

/// Patches a record, and another that never exists.
pub fn generate_rejected_batch(rng: &mut impl Rng) -> Vec<Change> {
    let patch = format!(r#"{{"note":{}}}"#, rng.random::<u16>());
    [choose_value(rng, &IDS), "missing"].map(|id| Change::new(create_key(id), Operation::Patch, patch.clone())).into()
}

fn generate_change(rng: &mut impl Rng) -> Change {
    let ward = choose_value(rng, &[r#""x1""#, r#""x2""#, r#""y""#, r#"["y","x2"]"#, "null"]);
    let note = rng.random::<u16>();
    let (operation, value) = match rng.random_range(0..9) {
        0..3 => (Operation::Put, format!(r#"{{"ward":{ward},"note":{note}}}"#)),
        3..5 => (Operation::Patch, format!(r#"{{"ward":{ward}}}"#)),
        5 => (Operation::Patch, format!(r#"{{"note":{note}}}"#)),
        6..8 => (Operation::Increment, r#"{"n":1}"#.into()),
        _ => (Operation::Delete, String::new()),
    };
    let if_version = (operation == Operation::Put && rng.random_bool(0.2)).then_some(WritePosition(0));
    Change { if_version, ..Change::new(create_key(choose_value(rng, &IDS)), operation, value) }
}

pub fn generate_subscription(rng: &mut impl Rng) -> (String, Option<Selection>) {
    let name = choose_value(rng, &SUBSCRIPTIONS);
    (name.into(), rng.random_bool(0.5).then(|| get_selection(name)))
}

pub fn get_selection(subscription: &str) -> Selection {
    match subscription.split_once(':').expect("a subscription's name has a colon") {
        ("id", prefix) => Selection::Prefix { collection: COLLECTION.into(), prefix: prefix.into() },
        (_, prefix) => Selection::Index { name: INDEX.into(), condition: IndexCondition::Prefix(prefix.into()) },
    }
}

pub fn generate_read(rng: &mut impl Rng, last_position: WritePosition) -> Read {
    let (key, limit) = (create_key(choose_value(rng, &IDS)), choose_value(rng, &[1, 2, 100, 100]));
    let order = choose_value(rng, &[SortOrder::Ascending, SortOrder::Descending]);
    let (filter, after) =
        (ChangeFilter::default(), WritePosition(last_position.0.saturating_sub(rng.random_range(1..8))));
    let query = match rng.random_range(0..14) {
        0..4 => Query::Get { key },
        4..7 => {
            let prefix = choose_value(rng, &["", "a"]).into();
            Query::List { collection: COLLECTION.into(), prefix, after: None, limit, order, as_of: None }
        }
        7..11 => {
            let condition = IndexCondition::Prefix(choose_value(rng, &["", "x", "x2", "y"]).into());
            Query::Index { name: INDEX.into(), condition, after: None, limit, order }
        }
        11 => Query::History { key, after, limit },
        12 => Query::Changes { filter, after, limit },
        _ => Query::Conflicts { filter, after, limit },
    };
    let is_page = matches!(query, Query::List { .. } | Query::Index { .. });
    let read = Read::new(query, Consistency::Available);
    match rng.random_range(0..8) {
        0 => Read { consistency: Consistency::Confirmed, ..read },
        1 if is_page => Read { subscription: Some(choose_value(rng, &SUBSCRIPTIONS).into()), ..read },
        2 => Read { partial_pages: PartialPages::Allowed, ..read },
        _ => read,
    }
}

/// Returns the read of the page after `next`.
pub fn continue_read(mut read: Read, next: String) -> Result<Read, InvalidOperand> {
    match &mut read.query {
        Query::List { after, .. } => *after = Some(next),
        Query::Index { after, .. } => *after = Some(next.parse()?),
        _ => {}
    }
    Ok(read)
}

/// Returns whether a complete subscription holds all records of `read`, so that it must not fail.
pub fn is_covered(read: &Read, subscriptions: &[SubscriptionStatus]) -> bool {
    let name = match &read.query {
        _ if read.consistency == Consistency::Confirmed => return false,
        Query::Get { key: RecordKey { id: prefix, .. } } | Query::List { prefix, .. } => format!("id:{prefix}"),
        Query::Index { condition: IndexCondition::Prefix(prefix), .. } => format!("ward:{prefix}"),
        _ => return false,
    };
    subscriptions.iter().filter(|status| status.position.is_some()).any(|status| match &read.subscription {
        Some(scope) => status.name == *scope,
        None => name.starts_with(&status.name) || status.name == "id:",
    })
}
