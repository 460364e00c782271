//! A device gets the site's schemas, and refuses exactly the writes that break them.

use std::collections::BTreeMap;

use pallas_codec::entry::Operation::{Delete, Increment, Patch, Put};
use pallas_codec::entry::RecordKey;
use pallas_wire::client_message::ClientReply;
use pallas_wire::collection::SCHEMA_COLLECTION;
use pallas_wire::write::Change;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, create_change};
use super::subscriptions::{list_records, subscribe_to_prefix};
use crate::{ClientError, PreparedWrite, WriteRequest};

fn create_schema_change(collection: &str) -> Change {
    let properties = json!({"name": {"type": "string"}, "stock": {"type": "integer", "minimum": 0}});
    let schema = json!({"required": ["name"], "properties": properties});
    Change::new(RecordKey { collection: SCHEMA_COLLECTION.into(), id: collection.into() }, Put, schema.to_string())
}

fn announce_schemas(fixture: &mut Fixture) {
    fixture.deliver_reply(ClientReply::SchemasChanged(fixture.server.get_position()));
    fixture.exchange_messages();
}

fn list_invalid_members(record: &Value) -> Vec<&'static str> {
    let is_valid = [("name", record["name"].is_string()), ("stock", record.get("stock").is_none_or(Value::is_u64))];
    is_valid.into_iter().filter(|(_, is_valid)| !is_valid).map(|(name, _)| name).collect()
}

#[test]
fn a_batch_is_refused_exactly_if_a_naive_model_finds_an_invalid_record() {
    let mut fixture = Fixture::create_online();
    (fixture.server.needs_level_4, fixture.storage.slice_row_count) = (true, Some(2));
    // These take several pages.
    (0..20).for_each(|number| fixture.server.save_change(create_schema_change(&format!("other-{number}"))));
    fixture.server.save_change(create_schema_change(COLLECTION));
    subscribe_to_prefix(&mut fixture, "");
    announce_schemas(&mut fixture);
    fixture.disconnect();
    fixture.restart();
    let (mut records, mut counts) = (BTreeMap::<String, Value>::new(), [0; 2]);
    for _ in 0..600 {
        let (mut expected, mut changes, rng) = (records.clone(), Vec::new(), &mut fixture.rng);
        for _ in 0..rng.random_range(1..4) {
            let (id, stock) = (format!("p{}", rng.random_range(0..6)), rng.random_range(-3..9));
            let name = [json!("Ana"), json!("Bo"), json!("Cy"), json!(5), Value::Null].choose(rng).unwrap().clone();
            let (operation, value) = match (expected.get_mut(&id), rng.random_range(0..8)) {
                (Some(record), 0..3) => {
                    record["stock"] = (record["stock"].as_i64().unwrap() - stock).into();
                    (Increment, json!({"stock": -stock}))
                }
                (Some(record), 3..6) => {
                    record["name"] = name.clone();
                    (Patch, json!({"name": name}))
                }
                (Some(_), 6) => (Delete, expected.remove(&id).map(|_| Value::Null).unwrap()),
                _ => {
                    (Put, expected.entry(id.clone()).insert_entry(json!({"name": name, "stock": stock})).get().clone())
                }
            };
            changes.push(create_change(&id, operation, value));
        }
        let invalid_members = Vec::from_iter(expected.values().flat_map(list_invalid_members));
        match fixture.submit_changes(changes) {
            Ok(_) if invalid_members.is_empty() => records = expected,
            Err(ClientError::SchemaViolation { member, .. }) if invalid_members.contains(&&*member) => {}
            result => panic!("{result:?}, but {invalid_members:?} are invalid"),
        }
        counts[usize::from(invalid_members.is_empty())] += 1;
    }
    assert!(counts.iter().all(|&count| count > 100), "{counts:?}");
    fixture.connect();
    fixture.exchange_messages();
    assert_eq!(list_records(&mut fixture, "").unwrap(), json!(Vec::from_iter(records)));
}

#[test]
fn an_own_schema_applies_at_once_and_another_device_can_remove_it() {
    let mut fixture = Fixture::create_offline();
    let accepts_empty_record =
        |fixture: &mut Fixture| fixture.submit_changes(vec![create_change("p", Put, json!({}))]).is_ok();
    assert!(accepts_empty_record(&mut fixture));
    fixture.submit_changes(vec![create_schema_change(COLLECTION)]).unwrap();
    assert!(!accepts_empty_record(&mut fixture));
    fixture.connect();
    fixture.exchange_messages();
    announce_schemas(&mut fixture);
    assert!(!accepts_empty_record(&mut fixture));
    assert_eq!(fixture.read_record("p").unwrap(), json!({}));

    fixture.server.save_change(Change::new(create_schema_change(COLLECTION).key, Delete, ""));
    announce_schemas(&mut fixture);
    assert!(accepts_empty_record(&mut fixture));
}

#[test]
fn a_batch_is_checked_against_what_has_changed_between_its_slices() {
    let interruptions: [fn(&mut Fixture); 3] = [
        |fixture| {
            fixture.server.save_change(create_schema_change(COLLECTION));
            announce_schemas(fixture);
        },
        |fixture| _ = fixture.submit_changes(vec![create_schema_change(COLLECTION)]).unwrap(),
        |fixture| _ = fixture.submit_write("a", Patch, json!({"stock": 0})),
    ];
    for (index, interrupt) in interruptions.into_iter().enumerate() {
        let mut fixture = Fixture::create_online();
        let has_schema = index == 2;
        if has_schema {
            fixture.submit_changes(vec![create_schema_change(COLLECTION)]).unwrap();
        }
        fixture.submit_write("a", Put, json!({"name": "soap", "stock": u8::from(has_schema)}));
        let changes = vec![create_change("a", Increment, json!({"stock": -1}))];
        let mut write = PreparedWrite::new(WriteRequest { changes, ..WriteRequest::default() }).unwrap();
        assert!(fixture.client.prepare_write(&mut fixture.storage, &mut write).unwrap());

        interrupt(&mut fixture);

        let result = fixture.client.submit_prepared_write(&mut fixture.storage, write);
        assert!(matches!(result, Err(ClientError::SchemaViolation { .. })), "interruption {index}: {result:?}");
    }
}
