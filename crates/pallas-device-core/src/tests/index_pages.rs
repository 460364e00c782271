//! An index page agrees with the earlier answers, also about records of which the device has no copy (rule W5).

use pallas_codec::entry::Operation::{Increment, Patch, Put};
use pallas_codec::entry::{RecordKey, WriteId, WritePosition};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, Selection};
use pallas_wire::write::{Change, Write};
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, convert_to_json, create_change, create_key};
use crate::{Consistency, ReadValue};

/// Returns a device that has cached the definition of the index, which is at position 1.
fn create_site() -> Fixture {
    let mut fixture = Fixture::create_online();
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "ward".into() };
    fixture.server.save_change(Change::new(key, Put, r#"{"collection": "patients", "field": "ward"}"#));
    assert_eq!(fixture.run_query(create_ward_query()), Ok(json!([])));
    fixture
}

/// Returns a device whose subscription to ward "x" is complete, and gets no further frame.
fn create_lagging_subscriber() -> Fixture {
    let mut fixture = create_site();
    let selection = Selection::Index { name: "ward".into(), condition: IndexCondition::Prefix("x".into()) };
    fixture.client.set_subscription(&mut fixture.storage, "ward", Some(selection)).unwrap();
    fixture.exchange_messages();
    fixture.server.delays_frames = true;
    fixture
}

fn create_ward_query() -> Query {
    let condition = IndexCondition::Prefix("x".into());
    Query::Index { name: "ward".into(), condition, after: None, limit: 9, order: Default::default() }
}

/// Shows the app only the log entry at `position`, and restarts the device without a server.
fn read_log_entry(fixture: &mut Fixture, position: u64) {
    let query = Query::Changes { filter: Default::default(), after: WritePosition(position - 1), limit: 1 };
    let read_id = fixture.start_read(query, Consistency::Confirmed);
    (0..2).for_each(|_| fixture.run_round_trip());
    let ReadValue::Entries(page) = fixture.find_result(read_id).unwrap().unwrap().value else {
        panic!("expected log entries")
    };
    assert_eq!(Vec::from_iter(page.items.iter().map(|entry| entry.position.0)), [position]);
    fixture.restart();
}

#[test]
fn a_record_is_listed_after_a_feed_page_has_ended_within_the_batch_that_moves_it() {
    let mut fixture = create_lagging_subscriber();
    let changes = [Put, Patch].into_iter().zip(["y", "x"]);
    let changes = changes.map(|(operation, ward)| create_change("a", operation, json!({"ward": ward}))).collect();
    let id = WriteId { producer: Default::default(), sequence: 99 };
    fixture.server.save_write(Write { id, previous_producer_write: None, time_ms: 0, changes }, "other");

    read_log_entry(&mut fixture, 2);

    assert_eq!(fixture.run_query(create_ward_query()), Ok(json!([["a", {"ward": "x"}]])));
}

#[test]
fn a_record_is_listed_after_a_feed_has_shown_an_edit_that_follows_its_creation() {
    let mut fixture = create_lagging_subscriber();
    fixture.server.save_change(create_change("a", Put, json!({"ward": "x"})));
    fixture.server.save_change(create_change("a", Patch, json!({"bed": 1})));

    read_log_entry(&mut fixture, 3);

    assert_eq!(fixture.run_query(create_ward_query()), Ok(json!([["a", {"ward": "x", "bed": 1}]])));
}

#[test]
fn a_delayed_page_restores_no_copy_that_an_own_edit_moves_into_a_newer_page() {
    let mut fixture = create_site();
    fixture.server.save_change(create_change("a", Put, json!({"ward": "y"})));
    let (collection, prefix, order) = (COLLECTION.into(), String::new(), Default::default());
    let list_query = Query::List { collection, prefix, after: None, limit: 9, order, as_of: None };
    let list_read_id = fixture.start_read(list_query, Consistency::Available);
    let delayed_replies = fixture.take_replies();
    fixture.submit_write("a", Patch, json!({"ward": "x"}));
    fixture.run_round_trip();
    fixture.server.save_change(create_change("a", Patch, json!({"ward": "z"})));
    let page_read_id = fixture.start_read(create_ward_query(), Consistency::Available);
    fixture.run_round_trip();
    assert_eq!(fixture.find_result(page_read_id).unwrap().map(convert_to_json), Ok(json!([])));

    delayed_replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
    fixture.exchange_messages();

    assert_eq!(fixture.find_result(list_read_id).unwrap().map(convert_to_json), Ok(json!([["a", {"ward": "z"}]])));
}

#[test]
fn a_page_fetches_an_uncached_record_whose_included_write_lacks_its_receipt() {
    let mut fixture = create_site();
    fixture.server.save_change(create_change("a", Put, json!({"ward": "z"})));
    let creation = Change { if_version: Some(WritePosition(0)), ..create_change("a", Put, json!({"ward": "y"})) };
    fixture.submit_changes(vec![creation]).unwrap();
    // The server rejects the creation, and the device gets no receipt.
    fixture.take_replies();

    let read_id = fixture.start_read(create_ward_query(), Consistency::Available);
    (0..2).for_each(|_| fixture.run_round_trip());

    assert_eq!(fixture.find_result(read_id).unwrap().map(convert_to_json), Ok(json!([])));
    fixture.restart();
    assert_eq!(fixture.read_record("a"), Ok(json!({"ward": "z"})));
}

#[test]
fn a_page_that_omits_a_record_of_unknown_state_has_the_position_of_its_absence() {
    let mut fixture = create_lagging_subscriber();
    fixture.server.delays_frames = false;
    assert_eq!(fixture.read_record("a"), Ok(Value::Null));
    fixture.server.save_change(create_change("a", Put, json!({"ward": "y"})));
    fixture.server.save_change(create_change("b", Put, json!({"ward": "x"})));
    fixture.submit_write("a", Increment, json!({"n": 1}));
    fixture.exchange_messages();
    fixture.seal_log();
    fixture.restart();
    assert!(fixture.run_query(Query::Get { key: create_key("a") }).is_err(), "the device has a copy of the record");
    fixture.submit_write("a", Patch, json!({"ward": "x"}));

    let output = fixture.read_output(create_ward_query()).unwrap();

    assert_eq!((output.position, output.is_complete), (WritePosition(1), false));
    assert_eq!(convert_to_json(output), json!([["b", {"ward": "x"}]]));
}
