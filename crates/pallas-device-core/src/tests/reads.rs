use std::time::Duration;

use pallas_codec::entry::Operation::{Delete, Increment, Patch, Put};
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::client_message::ClientRequest;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::ids::Epoch;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::Query;
use pallas_wire::write::Change;
use rand::Rng;
use serde_json::{Value, json};

use super::fixture::{Fixture, convert_to_json, create_change, create_key};
use super::subscriptions::subscribe_to_prefix;
use crate::storage::Table;
use crate::{ClientError, Consistency, Read, Source};

#[test]
fn only_a_known_record_is_read_offline() {
    let mut fixture = Fixture::create_offline();
    fixture.submit_write("a", Patch, json!({"n": 1}));
    assert_eq!(fixture.read_record("a"), Err(ClientError::Offline));
    fixture.submit_write("a", Delete, Value::Null);
    assert_eq!(fixture.read_record("a"), Ok(Value::Null));
    fixture.submit_write("a", Put, json!({"n": 1}));
    fixture.submit_write("a", Increment, json!({"n": 2}));
    assert_eq!(fixture.read_record("a"), Ok(json!({"n": 3})));
}

#[test]
fn a_write_that_is_bound_to_conflict_is_not_overlaid() {
    let mut fixture = Fixture::create_online();
    (1..=2).for_each(|step| fixture.server.save_change(create_change("a", Put, json!({"step": step}))));
    fixture.read_record("a").unwrap();
    fixture.restart();
    for (version, expected_step) in [(1, 2), (2, 3)] {
        let change = Change { if_version: Some(WritePosition(version)), ..create_change("a", Put, json!({"step": 3})) };
        fixture.submit_changes(vec![change]).unwrap();
        assert_eq!(fixture.read_record("a"), Ok(json!({"step": expected_step})));
    }
}

#[test]
fn a_silent_server_makes_only_available_reads_fall_back() {
    let mut fixture = Fixture::create_online();
    fixture.read_record("a").unwrap();
    let [available_id, confirmed_id] = [Consistency::Available, Consistency::Confirmed]
        .map(|consistency| fixture.start_read(Query::Get { key: create_key("a") }, consistency));
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!(fixture.find_result(available_id).unwrap().unwrap().source, Source::Local);
    assert_eq!(fixture.find_result(confirmed_id), None);
    fixture.advance_time(Read::DEFAULT_TIMEOUT);
    assert_eq!(fixture.find_result(confirmed_id), Some(Err(ClientError::Timeout)));
}

#[test]
fn a_retried_read_waits_for_the_overdue_answer() {
    let mut fixture = Fixture::create_online();
    let start_read =
        |fixture: &mut Fixture| fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Confirmed);
    let mut replies = Vec::new();
    for _ in 0..5 {
        start_read(&mut fixture);
        replies.extend(fixture.take_replies());
        fixture.advance_time(Read::DEFAULT_TIMEOUT);
    }
    assert_eq!(replies.len(), 1, "{replies:?}");

    let read_id = start_read(&mut fixture);
    fixture.deliver_reply(replies.remove(0));
    fixture.run_round_trip();
    assert_eq!(fixture.find_result(read_id).unwrap().unwrap().source, Source::Confirmed);
}

#[test]
fn an_increment_counts_once_whatever_the_order_of_replies_seals_and_restarts() {
    let mut fixture = Fixture::create_online();
    fixture.submit_write("a", Put, json!({"n": 0}));
    let (mut expected_count, mut delayed_replies, mut read_ids, mut checked_count) = (0, Vec::new(), Vec::new(), 0);
    for _ in 0..20_000 {
        match fixture.rng.random_range(0..40) {
            0..8 => {
                fixture.submit_write("a", Increment, json!({"n": 1}));
                expected_count += 1;
            }
            8..16 => read_ids.push(fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Available)),
            16..18 => fixture.announce_seal(),
            18 => fixture.now = fixture.now + Duration::from_secs(1),
            19 => {
                fixture.restart();
                fixture.connect();
                (delayed_replies, read_ids) = Default::default();
            }
            _ if delayed_replies.is_empty() => {}
            _ => {
                let reply = delayed_replies.swap_remove(fixture.rng.random_range(0..delayed_replies.len()));
                fixture.deliver_reply(reply);
            }
        }
        delayed_replies.extend(fixture.take_replies());
        for result in read_ids.iter().filter_map(|&read_id| fixture.find_result(read_id)) {
            assert_eq!(result.map(convert_to_json), Ok(json!({"n": expected_count})));
            checked_count += 1;
        }
        fixture.client.events.clear();
    }
    assert!(checked_count > 2000, "only {checked_count} reads finished");
}

#[test]
fn a_released_increment_with_a_damaged_receipt_counts_once() {
    let mut fixture = Fixture::create_online();
    fixture.server.save_change(create_change("a", Put, json!({"n": 0})));
    fixture.read_record("a").unwrap();
    fixture.submit_write("a", Increment, json!({"n": 1}));
    fixture.exchange_messages();
    fixture.seal_log();
    fixture.storage.corrupt_keys.insert((Table::Receipts, 0_u64.to_be_bytes().to_vec()));
    fixture.restart();
    fixture.connect();
    let history = Query::History { key: create_key("a"), after: WritePosition(0), limit: 10 };
    fixture.start_read(history, Consistency::Confirmed);
    fixture.exchange_messages();
    fixture.restart();
    assert_eq!(fixture.read_record("a"), Ok(json!({"n": 1})));
}

#[test]
fn a_copy_to_which_an_own_saved_increment_does_not_apply_is_no_answer() {
    for is_sealed in [false, true] {
        let mut fixture = Fixture::create_online();
        fixture.server.save_change(create_change("a", Put, json!({"n": null})));
        fixture.read_record("a").unwrap();
        fixture.server.save_change(create_change("a", Patch, json!({"n": 5})));
        fixture.submit_write("a", Increment, json!({"n": 1}));
        fixture.exchange_messages();
        if is_sealed {
            fixture.seal_log();
        }
        fixture.restart();
        assert_eq!(fixture.read_record("a"), Err(ClientError::Offline));
    }
}

#[test]
fn a_full_cache_evicts_old_records() {
    let mut fixture = Fixture::create_online();
    fixture.storage.capacity_bytes = Some(10_000);
    for index in 0..1000 {
        fixture.server.save_change(create_change(&index.to_string(), Put, json!({"text": "x".repeat(100)})));
        fixture.read_record(&index.to_string()).unwrap();
    }
    fixture.restart();
    assert_eq!(fixture.read_record("0"), Err(ClientError::Offline));
    assert!(fixture.read_record("999").is_ok());
}

/// Returns a device that has written "a" and "b", and whose new server has salvaged only "b".
fn create_gap() -> Fixture {
    let mut fixture = Fixture::create_online();
    fixture.submit_write("a", Put, json!({"n": 1}));
    fixture.submit_write("b", Put, json!({"n": 2}));
    let [ClientRequest::Offer { envelopes, .. }] = &fixture.take_requests()[..] else { panic!("expected one offer") };
    fixture.server.save_write(envelopes[1].write.clone(), "own");
    fixture.client.replace_session(&mut fixture.storage, Some(Epoch { generation: 1, number: 2 })).unwrap();
    fixture.send_notice();
    fixture
}

#[test]
fn a_write_is_read_although_only_its_successor_was_salvaged() {
    assert_eq!(create_gap().read_record("a"), Ok(json!({"n": 1})));
}

#[test]
fn a_write_that_a_full_site_cannot_save_delays_only_the_reads_of_its_record() {
    let mut fixture = create_gap();
    let [inquiry, ClientRequest::Offer { .. }] = &fixture.take_requests()[..] else {
        panic!("expected an early offer")
    };
    let reply = fixture.server.create_reply(inquiry.clone()).unwrap();
    fixture.deliver_reply(reply);
    assert!(matches!(fixture.take_requests()[..], [ClientRequest::Offer { .. }]));
    let changes = Query::Changes { filter: Default::default(), after: WritePosition(0), limit: 9 };
    let [unsaved, salvaged, unrelated] = ["a", "b", "c"].map(|id| Query::Get { key: create_key(id) });
    for (query, is_answered) in [(changes, true), (salvaged, true), (unrelated, true), (unsaved, false)] {
        let read_id = fixture.start_read(query.clone(), Consistency::Confirmed);
        fixture.run_round_trip();
        assert_eq!(fixture.find_result(read_id).is_some_and(|result| result.is_ok()), is_answered, "{query:?}");
    }
    fixture.restart();
    assert_eq!(fixture.read_record("a"), Ok(json!({"n": 1})));
}

#[test]
fn a_released_write_that_became_unreadable_is_no_gap() {
    let mut fixture = create_gap();
    fixture.exchange_messages();
    fixture.storage.corrupt_keys.insert((Table::Outbox, 0_u64.to_be_bytes().to_vec()));
    fixture.seal_log();
    assert_eq!(fixture.read_record("a"), Ok(json!({"n": 1})));
}

#[test]
fn unusable_answers_are_requested_again_with_a_backoff() {
    let mut fixture = create_gap();
    subscribe_to_prefix(&mut fixture, "");
    let read_id = fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Confirmed);

    // For 10 s, the server answers each read within 1 ms, and nothing else.
    let (mut read_count, mut delayed_requests) = (0, Vec::new());
    for _ in 0..10_000 {
        fixture.now = fixture.now + Duration::from_millis(1);
        for request in fixture.take_requests() {
            if matches!(request, ClientRequest::Read(_)) {
                read_count += 1;
                let mut replies = Vec::from_iter(fixture.server.create_reply(request));
                replies.extend(fixture.server.snapshots.create_replies(&fixture.server.log, 1));
                replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
            } else {
                delayed_requests.push(request);
            }
        }
    }
    assert!(read_count < 50, "one read and two subscriptions sent {read_count} requests");

    for request in delayed_requests {
        fixture.server.create_reply(request).into_iter().for_each(|reply| fixture.deliver_reply(reply));
    }
    fixture.exchange_messages();
    assert_eq!(fixture.find_result(read_id).unwrap().map(convert_to_json), Ok(json!({"n": 1})));
}

#[test]
fn the_change_feed_does_not_repeat_a_released_increment_whose_receipt_is_lost() {
    let mut fixture = Fixture::create_online();
    fixture.submit_write("a", Put, json!({"n": 0}));
    fixture.submit_write("a", Increment, json!({"n": 1}));
    fixture.exchange_messages();
    fixture.seal_log();
    fixture.storage.entries.retain(|(table, _), _| *table != crate::storage::Table::Receipts);
    fixture.restart();
    fixture.connect();
    let query = Query::Changes { filter: Default::default(), after: WritePosition(0), limit: 9 };
    fixture.start_read(query, Consistency::Confirmed);
    fixture.exchange_messages();
    fixture.restart();
    assert_eq!(fixture.read_record("a"), Ok(json!({"n": 1})));
}

#[test]
fn a_delayed_server_page_is_complete_after_a_newer_state_is_evicted() {
    let mut fixture = Fixture::create_online();
    fixture.storage.cache_capacity_bytes = Some(0);
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "ward".into() };
    fixture.server.save_change(Change::new(key, Put, r#"{"collection": "patients", "field": "ward"}"#));
    fixture.server.save_change(create_change("a", Put, json!({"ward": "y"})));
    fixture.exchange_messages();
    let condition = IndexCondition::Prefix("x".into());
    let query = Query::Index { name: "ward".into(), condition, after: None, limit: 9, order: Default::default() };
    let page_read_id = fixture.start_read(query, Consistency::Available);
    let delayed_replies = fixture.take_replies();

    // The server rejects the creation of "a", and the device gets no receipt.
    let creation = Change { if_version: Some(WritePosition(0)), ..create_change("a", Put, json!({"ward": "x"})) };
    fixture.submit_changes(vec![creation]).unwrap();
    fixture.submit_write("b", Put, json!({"ward": "x"}));
    fixture.take_replies();
    fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Available);
    fixture.take_replies().into_iter().chain(delayed_replies).for_each(|reply| fixture.deliver_reply(reply));
    fixture.exchange_messages();

    let output = fixture.find_result(page_read_id).unwrap().unwrap();
    assert_eq!((output.source, output.is_complete), (Source::Confirmed, true));
    assert_eq!(convert_to_json(output), json!([["b", {"ward": "x"}]]));
}

#[test]
fn reads_that_exceed_the_capacity_of_the_link_keep_succeeding() {
    const STEPS_PER_ANSWER: usize = 6;
    let mut fixture = Fixture::create_online();
    let photo = String::from_iter((0..60_000).map(|_| fixture.rng.random_range('a'..='z')));
    fixture.server.save_change(create_change("a", Put, json!({"photo": photo})));
    fixture.exchange_messages();
    let mut link = std::collections::VecDeque::new();
    for step in 1..=100 * STEPS_PER_ANSWER {
        let query = Query::History { key: create_key("a"), after: WritePosition(0), limit: step as u32 };
        fixture.start_read(query, Consistency::Confirmed);
        link.extend(fixture.take_replies());
        fixture.now = fixture.now + Duration::from_millis(500);
        link.pop_front_if(|_| step % STEPS_PER_ANSWER == 0).into_iter().for_each(|reply| fixture.deliver_reply(reply));
    }
    let is_success = |event: &&crate::Event| matches!(event, crate::Event::ReadFinished { result: Ok(_), .. });
    assert_eq!(fixture.client.events.iter().filter(is_success).count(), 100);
}

#[test]
fn an_index_query_does_not_use_a_definition_that_a_pending_write_replaces() {
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "ward".into() };
    let define_index = |field: Option<&str>| match field {
        Some(field) => Change::new(key.clone(), Put, json!({"collection": "patients", "field": field}).to_string()),
        None => Change::new(key.clone(), Delete, ""),
    };
    for (saved_field, pending_field, expected_code) in [
        (None, Some("ward"), Some("index_building")),
        (Some("bed"), Some("ward"), Some("index_building")),
        (Some("ward"), None, Some("not_found")),
        (Some("ward"), Some("ward"), None),
    ] {
        let mut fixture = Fixture::create_online();
        fixture.server.save_change(define_index(saved_field));
        fixture.submit_changes(vec![define_index(pending_field)]).unwrap();
        fixture.take_requests();
        let condition = IndexCondition::Prefix("x".into());
        let query = Query::Index { name: "ward".into(), condition, after: None, limit: 9, order: Default::default() };

        let read_id = fixture.start_read(query, Consistency::Available);
        fixture.exchange_messages();

        let code = fixture.find_result(read_id).unwrap().err().map(|error| error.get_code());
        assert_eq!(code, expected_code, "saved {saved_field:?}, pending {pending_field:?}");
    }
}

#[test]
fn an_index_query_is_repeated_if_the_receipt_of_a_definition_overtakes_its_answer() {
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "ward".into() };
    for (operation, value) in [(Delete, ""), (Put, r#"{"collection": "patients", "field": "bed"}"#)] {
        let mut fixture = Fixture::create_online();
        fixture.server.save_change(Change::new(key.clone(), operation, value));
        fixture.server.save_change(create_change("a", Put, json!({"ward": "x"})));
        let condition = IndexCondition::Prefix("x".into());
        let query = Query::Index { name: "ward".into(), condition, after: None, limit: 9, order: Default::default() };
        let read_id = fixture.start_read(query, Consistency::Available);
        let delayed_replies = fixture.take_replies();
        let definition = Change::new(key.clone(), Put, r#"{"collection": "patients", "field": "ward"}"#);
        fixture.submit_changes(vec![definition]).unwrap();
        fixture.run_round_trip();

        delayed_replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
        fixture.exchange_messages();

        assert_eq!(fixture.find_result(read_id).unwrap().unwrap().position, fixture.server.get_position());
    }
}
