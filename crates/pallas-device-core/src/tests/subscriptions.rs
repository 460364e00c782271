use std::time::Duration;

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::{Outcome, RecordKey, WriteId};
use pallas_wire::client_message::{ClientReply, ReadRefusal};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, QueryResult, Selection};
use pallas_wire::write::{Change, Write};
use rand::Rng;
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, convert_to_json, create_change};
use crate::cache::CacheEntry;
use crate::storage::{Storage, Table};
use crate::{ClientError, PartialPages, Read};

pub fn subscribe_to_prefix(fixture: &mut Fixture, prefix: &str) {
    let selection = Selection::Prefix { collection: COLLECTION.into(), prefix: prefix.into() };
    fixture.client.set_subscription(&mut fixture.storage, "ward", Some(selection)).unwrap();
}

pub fn list_records(fixture: &mut Fixture, prefix: &str) -> Result<Value, ClientError> {
    fixture.run_query(Query::List {
        collection: COLLECTION.into(),
        prefix: prefix.into(),
        after: None,
        limit: 10_000,
        order: Default::default(),
        as_of: None,
    })
}

fn create_subscriber(ids: &[&str], prefix: &str) -> Fixture {
    let mut fixture = Fixture::create_online();
    ids.iter().for_each(|id| fixture.server.save_change(create_change(id, Put, json!({"name": id}))));
    subscribe_to_prefix(&mut fixture, prefix);
    fixture.exchange_messages();
    fixture
}

#[test]
fn only_a_covered_list_is_answered_offline() {
    let mut fixture = create_subscriber(&["a1", "a2", "b1"], "a");
    fixture.restart();
    fixture.submit_write("a1", Delete, Value::Null);
    fixture.submit_write("a0", Put, json!({}));
    assert_eq!(list_records(&mut fixture, "a"), Ok(json!([["a0", {}], ["a2", {"name": "a2"}]])));
    assert_eq!(fixture.read_record("a3"), Ok(Value::Null));
    assert_eq!(list_records(&mut fixture, ""), Err(ClientError::Offline));
    assert_eq!(fixture.read_record("b1"), Err(ClientError::Offline));
}

#[test]
fn an_offline_index_query_sees_pending_writes() {
    let mut fixture = create_subscriber(&["Ángel", "Ana", "Bo"], "");
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "names".into() };
    fixture.server.save_change(Change::new(key, Put, r#"{"collection": "patients", "field": "name"}"#));
    fixture.send_notice();
    fixture.exchange_messages();
    fixture.restart();
    fixture.submit_write("Ana", Patch, json!({"name": "Zoe"}));
    fixture.submit_write("Bo", Patch, json!({"name": "ANDY"}));
    let query = Query::Index {
        name: "names".into(),
        condition: IndexCondition::Prefix("an".into()),
        after: None,
        limit: 9,
        order: Default::default(),
    };
    assert_eq!(fixture.run_query(query), Ok(json!([["Bo", {"name": "ANDY"}], ["Ángel", {"name": "Ángel"}]])));
}

#[test]
fn an_update_by_a_subscription_does_not_count_as_read() {
    let mut fixture = create_subscriber(&["a"], "");
    fixture.read_record("a").unwrap();
    fixture.server.save_change(create_change("a", Patch, json!({"allergy": "penicillin"})));
    fixture.send_notice();
    fixture.exchange_messages();
    fixture.submit_write("a", Put, json!({}));
    fixture.exchange_messages();
    assert_eq!(fixture.server.log.last().unwrap().outcome, Outcome::Overwrote);
}

#[test]
fn a_sync_that_restarts_at_every_step_has_no_gap() {
    let mut fixture = Fixture::create_offline();
    (0..1500).for_each(|index| fixture.server.save_change(create_change(&index.to_string(), Put, json!({}))));
    subscribe_to_prefix(&mut fixture, "");
    for step in 0..30 {
        for (operation, value) in [(Put, json!({"step": step})), (Delete, Value::Null)] {
            fixture.server.save_change(create_change(&fixture.rng.random_range(0..2000).to_string(), operation, value));
        }
        fixture.restart();
        fixture.connect();
        fixture.take_replies().into_iter().filter(|_| step % 2 == 1).for_each(|reply| fixture.deliver_reply(reply));
    }
    fixture.restart();
    let offline_records = list_records(&mut fixture, "").unwrap();
    fixture.connect();
    assert_eq!(list_records(&mut fixture, ""), Ok(offline_records));
}

#[test]
fn a_first_sync_finishes_after_the_link_is_cut_at_any_round_trip() {
    const RECORD_COUNT: usize = 1500;
    for round_trip_count in 0.. {
        let mut fixture = Fixture::create_offline();
        for index in 0..RECORD_COUNT {
            fixture.server.save_change(create_change(&index.to_string(), Put, json!({})));
        }
        subscribe_to_prefix(&mut fixture, "");
        fixture.connect();
        for _ in 0..round_trip_count {
            fixture.run_round_trip();
        }
        let lost_replies = fixture.take_replies();
        if lost_replies.is_empty() {
            return assert!(round_trip_count >= 2, "the sync had only {round_trip_count} round trips to interrupt");
        }

        fixture.client.replace_session(&mut fixture.storage, None).unwrap();
        fixture.connect();
        fixture.exchange_messages();

        fixture.client.replace_session(&mut fixture.storage, None).unwrap();
        let offline_records = list_records(&mut fixture, "").unwrap();
        assert_eq!(offline_records.as_array().unwrap().len(), RECORD_COUNT, "cut after {round_trip_count} round trips");
    }
}

#[test]
fn a_corrupt_row_never_shortens_a_list() {
    let mut fixture = create_subscriber(&["a", "b", "c"], "");
    let expected = list_records(&mut fixture, "");
    for key in fixture.storage.list_keys(Table::Subscribed, &[], usize::MAX).unwrap() {
        fixture.storage.corrupt_keys.insert((Table::Subscribed, key));
        fixture.restart();
        assert_eq!(list_records(&mut fixture, ""), Err(ClientError::Offline));
        fixture.connect();
        fixture.exchange_messages();
        fixture.restart();
        assert_eq!(list_records(&mut fixture, ""), expected);
    }
}

#[test]
fn a_subscription_that_outgrows_the_cap_answers_nothing_until_space_returns() {
    let mut fixture = create_subscriber(&["a"], "");
    fixture.storage.capacity_bytes = Some(2000);
    (0..100).for_each(|index| {
        fixture.server.save_change(create_change(&index.to_string(), Put, json!({"text": "x".repeat(99)})))
    });
    fixture.send_notice();
    fixture.exchange_messages();
    assert_eq!(fixture.client.list_subscriptions()[0].error, Some(ClientError::StorageFull));
    fixture.restart();
    assert_eq!(list_records(&mut fixture, ""), Err(ClientError::Offline));

    fixture.connect();
    fixture.exchange_messages();
    assert_eq!(fixture.client.list_subscriptions()[0].error, Some(ClientError::StorageFull));
    fixture.storage.capacity_bytes = None;
    fixture.now = fixture.client.next_deadline.unwrap();
    fixture.exchange_messages();
    assert_eq!(fixture.client.list_subscriptions()[0].position, Some(fixture.server.get_position()));
}

/// Returns a device that is about to load ward "x", which has `record_count` records. Record "moved" is in ward "y".
fn create_ward_subscriber(record_count: usize) -> Fixture {
    let mut fixture = Fixture::create_online();
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "ward".into() };
    fixture.server.save_change(Change::new(key, Put, r#"{"collection": "patients", "field": "ward"}"#));
    fixture.server.save_change(create_change("moved", Put, json!({"ward": "y"})));
    for index in 0..record_count {
        fixture.server.save_change(create_change(&index.to_string(), Put, json!({"ward": "x"})));
    }
    subscribe_to_prefix(&mut fixture, "none");
    fixture.exchange_messages();
    let selection = Selection::Index { name: "ward".into(), condition: IndexCondition::Prefix("x".into()) };
    fixture.client.set_subscription(&mut fixture.storage, "ward", Some(selection)).unwrap();
    fixture
}

fn create_ward_query() -> Query {
    let condition = IndexCondition::Prefix("x".into());
    Query::Index { name: "ward".into(), condition, after: None, limit: 999, order: Default::default() }
}

/// Saves and seals a patch that moves a record into ward "x", and requires that no offline page omits it unnoticed.
fn assert_moved_record_is_not_omitted(mut fixture: Fixture, delayed_replies: Vec<ClientReply>) {
    fixture.submit_write("moved", Patch, json!({"ward": "x"}));
    fixture.run_round_trip();
    fixture.announce_seal();
    fixture.take_requests();
    delayed_replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
    fixture.restart();
    let read_id = fixture.start_read(create_ward_query(), Default::default());
    assert_ne!(fixture.find_result(read_id).unwrap().map(|output| output.is_complete), Ok(true));
}

#[test]
fn a_subscription_with_a_permanent_error_is_not_complete() {
    let mut fixture = create_ward_subscriber(1);
    fixture.exchange_messages();
    fixture.server.save_change(create_change("other", Put, json!({})));
    fixture.server.ended_follow = Some(0);
    fixture.run_round_trip();
    fixture.now = fixture.now + Duration::from_secs(10);
    let mut replies = fixture.take_replies();
    let Some(ClientReply::Read { result, .. }) = replies.last_mut() else { panic!("expected a poll") };
    *result = Err(ReadRefusal::Forbidden);
    replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
    assert_eq!(fixture.client.list_subscriptions()[0].error, Some(ReadRefusal::Forbidden.into()));
    assert_moved_record_is_not_omitted(fixture, Vec::new());
}

#[test]
fn an_edit_that_is_sealed_during_the_first_load_is_not_omitted() {
    let mut fixture = create_ward_subscriber(300);
    fixture.run_round_trip();
    let last_page = fixture.take_replies();
    assert_moved_record_is_not_omitted(fixture, last_page);
}

#[test]
fn a_record_that_moves_between_two_pages_of_the_first_load_is_not_omitted() {
    let mut fixture = create_ward_subscriber(300);
    fixture.server.save_change(create_change("0", Patch, json!({"ward": "x2"})));
    fixture.run_round_trip();
    fixture.server.save_change(create_change("0", Patch, json!({"ward": "x"})));
    while fixture.client.list_subscriptions()[0].position.is_none() {
        fixture.run_round_trip();
    }
    fixture.restart();
    assert_eq!(fixture.run_query(create_ward_query()).unwrap().as_array().unwrap().len(), 300);
}

#[test]
fn a_page_that_ends_within_a_batch_updates_the_subscription_with_all_of_it() {
    let mut fixture = create_ward_subscriber(0);
    fixture.exchange_messages();
    let (after, id) = (fixture.server.get_position(), WriteId { producer: Default::default(), sequence: 3 });
    let changes = vec![create_change("moved", Delete, Value::Null), create_change("moved", Put, json!({"ward": "x"}))];
    fixture.server.save_write(Write { id, previous_producer_write: None, time_ms: 0, changes }, "other");
    let read_id =
        fixture.start_read(Query::Changes { filter: Default::default(), after, limit: 1 }, Default::default());
    while fixture.find_result(read_id).is_none() {
        fixture.run_round_trip();
    }
    fixture.restart();
    assert_eq!(fixture.run_query(create_ward_query()), Ok(json!([["moved", {"ward": "x"}]])));
}

#[test]
fn a_partial_index_query_needs_no_subscription() {
    let mut fixture = Fixture::create_offline();
    fixture.server = create_ward_subscriber(1).server;
    let read_offline = |fixture: &mut Fixture| {
        fixture.restart();
        let read = Read { partial_pages: PartialPages::Allowed, ..Read::new(create_ward_query(), Default::default()) };
        let read_id = fixture.client.start_read(fixture.now, &mut fixture.storage, read).unwrap();
        fixture.find_result(read_id).unwrap().map(|output| (output.is_complete, convert_to_json(output)))
    };
    assert_eq!(read_offline(&mut fixture), Ok((false, json!([]))));
    fixture.connect();
    fixture.run_query(create_ward_query()).unwrap();
    fixture.submit_write("new", Put, json!({"ward": "x"}));
    assert_eq!(read_offline(&mut fixture), Ok((false, json!([["0", {"ward": "x"}], ["new", {"ward": "x"}]]))));
}

#[test]
fn an_index_subscription_of_format_2_answers_offline_and_is_loaded_again_online() {
    let mut fixture = create_ward_subscriber(1);
    fixture.exchange_messages();
    for ((_, key), row) in fixture.storage.entries.iter_mut().filter(|((table, _), _)| *table == Table::Subscribed) {
        let mut body = row[1..].to_vec();
        if key.len() > 1 {
            let CacheEntry { key, state, snapshot, marks, subscription_mask, .. } =
                postcard::from_bytes(&body).unwrap();
            body = postcard::to_stdvec(&(key, state, snapshot, marks.version, None::<u64>, subscription_mask)).unwrap();
        }
        *row = [&[2], &body[..]].concat().into();
    }
    // The record stands for one that only the new text matching selects, so no update reports it.
    fixture.server.log[1].value = r#"{"ward":"x"}"#.into();
    fixture.restart();
    assert_eq!(fixture.run_query(create_ward_query()), Ok(json!([["0", {"ward": "x"}]])));
    fixture.server.save_change(create_change("other", Put, json!({})));
    fixture.connect();
    fixture.exchange_messages();
    fixture.restart();
    assert_eq!(fixture.run_query(create_ward_query()), Ok(json!([["0", {"ward": "x"}], ["moved", {"ward": "x"}]])));
}

#[test]
fn a_subscription_loads_from_a_busy_server_that_matches_text_differently() {
    let mut fixture = create_ward_subscriber(1);
    let selection = fixture.client.list_subscriptions().remove(0).selection;
    subscribe_to_prefix(&mut fixture, "0");
    fixture.exchange_messages();
    fixture.client.set_subscription(&mut fixture.storage, "ward", Some(selection)).unwrap();
    for _ in 0..10 {
        fixture.server.save_change(create_change("other", Put, json!({})));
        for mut reply in fixture.take_replies() {
            if let ClientReply::Read { result: Ok(read), .. } = &mut reply
                && let Ok(QueryResult::Matches(page, _)) = &mut read.answer.result
            {
                page.items.clear();
            }
            fixture.deliver_reply(reply);
        }
    }
    assert!(fixture.client.list_subscriptions()[0].position.is_some());
}

#[test]
fn an_equal_index_definition_leaves_its_subscription_complete() {
    let mut fixture = create_ward_subscriber(300);
    fixture.exchange_messages();
    let definition = fixture.server.log[0].clone();
    for _ in 0..3 {
        fixture.server.save_change(Change::new(definition.key.clone(), Put, definition.value.clone()));
        fixture.send_notice();
        fixture.now = fixture.now + Duration::from_secs(10);
        fixture.run_round_trip();
        assert!(fixture.client.list_subscriptions()[0].position.is_some());
    }
}

#[test]
fn a_record_that_an_own_saved_patch_applied_to_is_not_missing() {
    for (is_subscribed, is_sealed) in itertools::iproduct!([false, true], [false, true]) {
        let mut fixture = create_subscriber(&["b"], if is_subscribed { "" } else { "b" });
        assert_eq!(fixture.read_record("a"), Ok(Value::Null));
        fixture.server.delays_frames = true;
        fixture.server.save_change(create_change("a", Put, json!({})));
        fixture.submit_write("a", Patch, json!({"weight": 50}));
        while fixture.client.get_status().pending_write_count > 0 {
            fixture.run_round_trip();
        }
        if is_sealed {
            fixture.announce_seal();
            fixture.take_requests();
        }
        fixture.restart();
        let expected = if is_subscribed { Ok(json!({"weight": 50})) } else { Err(ClientError::Offline) };
        assert_eq!(fixture.read_record("a"), expected, "{is_subscribed} {is_sealed}");
    }
}

#[test]
fn a_record_that_a_later_page_omits_is_missing_despite_an_own_saved_patch() {
    let mut fixture = Fixture::create_online();
    let ids = (0..300).map(|index| index.to_string()).chain(["z".into()]);
    ids.for_each(|id| fixture.server.save_change(create_change(&id, Put, json!({}))));
    subscribe_to_prefix(&mut fixture, "");
    let first_page = fixture.take_replies();
    fixture.submit_write("z", Patch, json!({"weight": 50}));
    fixture.server.delays_snapshots = true;
    fixture.run_round_trip();
    fixture.server.delays_snapshots = false;
    fixture.server.save_change(create_change("z", Delete, Value::Null));
    first_page.into_iter().for_each(|reply| fixture.deliver_reply(reply));
    fixture.run_round_trip();
    fixture.restart();
    assert!(fixture.client.list_subscriptions()[0].position.is_some());
    assert_eq!(fixture.read_record("z"), Ok(Value::Null));
}

#[test]
fn a_restart_during_the_release_of_the_last_subscription_keeps_its_records() {
    let (mut fixture, ids) = (Fixture::create_online(), ["a", "b", "c", "d"]);
    ids.into_iter().for_each(|id| fixture.server.save_change(create_change(id, Put, json!({"ward": 1}))));
    subscribe_to_prefix(&mut fixture, "");
    fixture.exchange_messages();
    fixture.storage.slice_row_count = Some(1);
    let name = fixture.client.list_subscriptions().remove(0).name;
    fixture.client.set_subscription(&mut fixture.storage, &name, None).unwrap();
    assert!(fixture.storage.sum_value_bytes(Table::Subscribed) > 0, "the release must be unfinished");

    fixture.restart();

    ids.into_iter().for_each(|id| assert_eq!(fixture.read_record(id), Ok(json!({"ward": 1})), "record {id}"));
    assert_eq!(fixture.storage.sum_value_bytes(Table::Subscribed), 0);
}
