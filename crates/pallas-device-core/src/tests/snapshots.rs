//! First loads and long catch-ups are snapshots (rule W9).

use pallas_codec::entry::Operation::{Delete, Increment, Patch, Put};
use pallas_codec::entry::{RecordKey, WriteId};
use pallas_wire::client_message::ClientReply;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexCondition;
use pallas_wire::push::MAX_FOLLOWED_SPAN;
use pallas_wire::query::{Query, Selection};
use pallas_wire::snapshot::SnapshotReply;
use pallas_wire::write::{Change, Write};
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rand::seq::SliceRandom;
use serde_json::{Value, json};

use super::fixture::{Fixture, create_change};
use super::subscriptions::{list_records, subscribe_to_prefix};
use crate::ClientError;
use crate::storage::Table;

fn create_id(number: usize) -> String {
    format!("p{number:04}")
}

fn save_batch(fixture: &mut Fixture, changes: Vec<Change>) {
    let id = WriteId { producer: Default::default(), sequence: fixture.server.log.len() as u64 + 1 };
    fixture.server.save_write(Write { id, previous_producer_write: None, time_ms: 0, changes }, "other");
}

/// Returns an online device whose server has `record_count` cards of about 300 incompressible bytes, all in ward "x".
fn create_fixture(record_count: usize) -> Fixture {
    let mut fixture = Fixture::create_online();
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "ward".into() };
    fixture.server.save_change(Change::new(key, Put, r#"{"collection": "patients", "field": "ward"}"#));
    let create_put = |number| {
        let text = Alphanumeric.sample_string(&mut fixture.rng, 400);
        create_change(&create_id(number), Put, json!({"count": 0, "text": text, "ward": "x"}))
    };
    let changes = (0..record_count).map(create_put).collect();
    save_batch(&mut fixture, changes);
    fixture.send_notice();
    fixture
}

fn subscribe_to_ward(fixture: &mut Fixture) {
    let selection = Selection::Index { name: "ward".into(), condition: IndexCondition::Prefix("x".into()) };
    fixture.client.set_subscription(&mut fixture.storage, "ward", Some(selection)).unwrap();
}

fn create_ward_query() -> Query {
    let condition = IndexCondition::Prefix("x".into());
    Query::Index { name: "ward".into(), condition, after: None, limit: 9999, order: Default::default() }
}

/// Runs round trips until `is_done` holds, with the replies of each in random order. Returns their size.
fn run_until(fixture: &mut Fixture, is_done: impl Fn(&Fixture) -> bool) -> usize {
    let mut byte_count = 0;
    for _ in 0..1000 {
        if is_done(fixture) {
            return byte_count;
        }
        let mut replies = fixture.take_replies();
        if replies.is_empty() {
            fixture.now = fixture.client.next_deadline.unwrap_or(fixture.now).max(fixture.now);
        }
        replies.shuffle(&mut fixture.rng);
        byte_count += replies.iter().map(pallas_wire::message::measure_client_bytes).sum::<usize>();
        replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
    }
    panic!("the condition does not hold after 1000 round trips: {:?}", fixture.client.list_subscriptions());
}

fn is_current(fixture: &Fixture) -> bool {
    fixture.client.list_subscriptions().iter().all(|status| status.position == Some(fixture.server.get_position()))
}

/// Saves enough writes of another collection that no subscription can be pushed from its position.
fn exceed_followed_span(fixture: &mut Fixture) {
    let filler = fixture.server.log.last().unwrap().clone();
    for _ in 0..=MAX_FOLLOWED_SPAN {
        let mut entry = filler.clone();
        (entry.position.0, entry.key) = (fixture.server.get_position().0 + 1, RecordKey::default());
        (entry.write_id.sequence, entry.operation, entry.value) = (entry.position.0, Delete, Default::default());
        fixture.server.log.push(entry);
    }
}

#[test]
fn a_load_that_cannot_fit_is_refused_before_any_page() {
    let mut fixture = create_fixture(1000);
    fixture.storage.capacity_bytes = Some(250_000);
    subscribe_to_prefix(&mut fixture, "");

    let byte_count = run_until(&mut fixture, |fixture| fixture.client.list_subscriptions()[0].error.is_some());

    assert_eq!(fixture.client.list_subscriptions()[0].error, Some(ClientError::StorageFull));
    assert!(byte_count < 1000, "{byte_count} bytes");
    fixture.storage.capacity_bytes = Some(450_000);
    run_until(&mut fixture, is_current);
}

#[test]
fn the_stated_size_is_close_to_the_stored_one() {
    for record_count in [10, 100, 3000] {
        let mut fixture = create_fixture(record_count);
        subscribe_to_prefix(&mut fixture, "");
        let replies = fixture.take_replies();
        let stated_size = replies.iter().find_map(|reply| match reply {
            ClientReply::Snapshot(_, SnapshotReply::Size(size)) => Some(*size as f64),
            _ => None,
        });
        replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
        fixture.exchange_messages();

        let ratio = stated_size.unwrap() / fixture.storage.sum_value_bytes(Table::Subscribed) as f64;
        assert!((0.9..1.1).contains(&ratio), "{record_count} records: {ratio}");
    }
}

#[test]
fn a_load_that_is_interrupted_by_restarts_repeats_only_its_last_pages() {
    let [whole_bytes, interrupted_bytes] = [false, true].map(|is_interrupted| {
        let (mut fixture, mut byte_count) = (create_fixture(3000), 0);
        subscribe_to_prefix(&mut fixture, "");
        for stored_bytes in [300_000, 600_000].into_iter().filter(|_| is_interrupted) {
            byte_count +=
                run_until(&mut fixture, |fixture| fixture.storage.sum_value_bytes(Table::Subscribed) > stored_bytes);
            fixture.restart();
            assert_eq!(list_records(&mut fixture, ""), Err(ClientError::Offline));
            fixture.connect();
        }
        byte_count += run_until(&mut fixture, is_current);
        fixture.restart();
        assert_eq!(list_records(&mut fixture, "").unwrap().as_array().unwrap().len(), 3000);
        byte_count
    });
    assert!(interrupted_bytes < whole_bytes * 3 / 2, "{interrupted_bytes} bytes instead of {whole_bytes}");
}

#[test]
fn a_slice_that_waits_for_fetches_is_not_downloaded_again() {
    let mut fixture = create_fixture(2000);
    fixture.server.extra_slice_count = 3;
    fixture.run_query(create_ward_query()).unwrap();
    let moves = (0..2000).step_by(100).map(|number| create_change(&create_id(number), Patch, json!({"ward": "y"})));
    save_batch(&mut fixture, moves.collect());
    fixture.send_notice();
    subscribe_to_ward(&mut fixture);

    let byte_count = run_until(&mut fixture, is_current);

    assert!(byte_count < 2000 * 400, "{byte_count} bytes");
    fixture.restart();
    assert_eq!(fixture.run_query(create_ward_query()).unwrap().as_array().unwrap().len(), 1980);
}

#[test]
fn a_returning_device_gets_each_changed_record_once() {
    for (is_index, is_interrupted) in [(false, false), (true, false), (true, true)] {
        let mut fixture = create_fixture(700);
        if is_index {
            subscribe_to_ward(&mut fixture)
        } else {
            subscribe_to_prefix(&mut fixture, "")
        };
        let load_bytes = run_until(&mut fixture, is_current);
        fixture.restart();
        let create_increment =
            |_| create_change(&create_id(fixture.rng.random_range(2..600)), Increment, json!({"count": 1}));
        let mut changes = Vec::from_iter((0..5000).map(create_increment));
        changes.push(create_change(&create_id(0), Delete, Value::Null));
        changes.push(create_change(&create_id(1), Patch, json!({"ward": "y"})));
        changes.push(create_change("new", Put, json!({"count": 0, "ward": "x"})));
        save_batch(&mut fixture, changes);
        exceed_followed_span(&mut fixture);

        fixture.connect();
        let mut byte_count = 0;
        if is_interrupted {
            let stored_rows = fixture.storage.entries.clone();
            byte_count += run_until(&mut fixture, |fixture| {
                fixture.storage.entries.keys().any(|key| key.0 == Table::Subscribed && !stored_rows.contains_key(key))
            });
            fixture.restart();
            assert!(fixture.client.list_subscriptions()[0].position.is_some() && !is_current(&fixture));
            fixture.connect();
        }
        byte_count += run_until(&mut fixture, is_current);

        let repeated_bytes = usize::from(is_interrupted) * load_bytes * 256 / 700;
        assert!(byte_count < load_bytes + repeated_bytes, "{byte_count} bytes after a load of {load_bytes}");
        fixture.restart();
        let records = fixture.run_query(create_ward_query()).unwrap();
        let counts = records.as_array().unwrap().iter().map(|record| record[1]["count"].as_u64().unwrap());
        assert_eq!((counts.len(), counts.sum::<u64>()), (699, 5000), "index: {is_index}");
    }
}

#[test]
fn a_corrupt_page_is_requested_again() {
    let mut fixture = create_fixture(10);
    subscribe_to_prefix(&mut fixture, "");
    for mut reply in fixture.take_replies() {
        if let ClientReply::Snapshot(_, SnapshotReply::Part(part)) = &mut reply {
            part.data = vec![0; part.data.len()].into();
        }
        fixture.deliver_reply(reply);
    }
    assert_eq!(fixture.client.list_subscriptions()[0].position, None);

    run_until(&mut fixture, is_current);
}
