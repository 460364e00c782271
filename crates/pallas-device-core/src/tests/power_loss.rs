//! Neither a power loss nor damage brings back a state that is older than an answer (rule W5).

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::WritePosition;
use pallas_wire::write::Change;
use serde_json::{Value, json};

use super::fixture::{Fixture, create_change};
use crate::ClientError;

/// Returns the record "a", and whether its answer waits for an fsync.
fn read_record(fixture: &mut Fixture) -> (Value, bool) {
    (fixture.read_record("a").unwrap(), fixture.storage.finish_transaction())
}

#[test]
fn only_a_first_read_and_an_answer_that_supersedes_a_stored_value_take_an_fsync() {
    let mut fixture = Fixture::create_online();
    fixture.server.save_change(create_change("a", Put, json!({"ward": 1})));
    fixture.exchange_messages();
    fixture.storage.finish_transaction();
    assert_eq!(read_record(&mut fixture), (json!({"ward": 1}), true));
    assert_eq!(read_record(&mut fixture), (json!({"ward": 1}), false));

    for (operation, value) in [(Patch, json!({"ward": 3})), (Delete, Value::Null), (Put, json!({}))] {
        fixture.server.save_change(create_change("a", operation, value.clone()));
        assert_eq!(read_record(&mut fixture), (value.clone(), true));
        assert_eq!(read_record(&mut fixture), (value, false));
    }
}

#[test]
fn an_answer_that_depends_on_a_receipt_takes_an_fsync() {
    let mut fixture = Fixture::create_online();
    fixture.server.save_change(create_change("a", Put, json!({"ward": 1})));
    read_record(&mut fixture);
    fixture.server.save_change(create_change("a", Delete, Value::Null));
    let creation = Change { if_version: Some(WritePosition(0)), ..create_change("a", Put, json!({"ward": 2})) };
    fixture.submit_changes(vec![creation]).unwrap();
    fixture.storage.finish_transaction();
    fixture.exchange_messages();
    fixture.disconnect();
    assert_eq!(read_record(&mut fixture), (json!({"ward": 2}), true));
}

#[test]
fn a_lost_cache_does_not_bring_back_a_superseded_put_from_the_outbox() {
    let mut fixture = Fixture::create_online();
    fixture.submit_write("a", Put, json!({"ward": 1}));
    fixture.exchange_messages();
    assert_eq!(fixture.read_record("a"), Ok(json!({"ward": 1})));
    fixture.server.save_change(create_change("a", Patch, json!({"ward": 2})));
    assert_eq!(fixture.read_record("a"), Ok(json!({"ward": 2})));

    fixture.storage.entries.retain(|(table, _), _| !table.is_recomputable());
    fixture.restart();
    assert_eq!(fixture.read_record("a"), Err(ClientError::Offline));
}

#[test]
fn an_answer_that_supersedes_an_evicted_own_put_without_a_receipt_takes_an_fsync() {
    let mut fixture = Fixture::create_online();
    fixture.submit_write("a", Put, json!({"ward": 1}));
    fixture.take_replies();
    fixture.storage.cache_capacity_bytes = Some(0);
    assert_eq!(read_record(&mut fixture).0, json!({"ward": 1}));

    fixture.storage.cache_capacity_bytes = None;
    fixture.server.save_change(create_change("a", Delete, Value::Null));
    assert_eq!(read_record(&mut fixture), (Value::Null, true));
}
