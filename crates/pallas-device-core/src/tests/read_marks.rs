//! A write conflicts with what its app has not seen, also if the device has lost or withheld the version of a read.

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::Outcome::{Applied, Conflict, Overwrote};
use pallas_codec::entry::{Outcome, WritePosition};
use pallas_wire::ids::Epoch;
use pallas_wire::query::Query;
use pallas_wire::write::Change;
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, convert_to_json, create_change, create_key};
use super::subscriptions::subscribe_to_prefix;
use crate::storage::Table;
use crate::{Consistency, ReadValue};

/// Returns a device whose site has the record "a" at `version`.
fn create_site(version: u64) -> Fixture {
    let mut fixture = Fixture::create_online();
    fixture.server.needs_level_4 = true;
    (1..version).for_each(|_| fixture.server.save_change(create_change("other", Put, json!({}))));
    fixture.server.save_change(create_change("a", Put, json!({"allergy": "penicillin"})));
    fixture
}

fn save_outbox(fixture: &mut Fixture) -> Outcome {
    fixture.connect();
    fixture.exchange_messages();
    fixture.server.log.last().unwrap().outcome
}

fn save_put(fixture: &mut Fixture, id: &str) -> Outcome {
    fixture.submit_write(id, Put, json!({"ward": 2}));
    save_outbox(fixture)
}

fn evict_records(fixture: &mut Fixture) {
    fixture.storage.cache_capacity_bytes = Some(1000);
    for id in (0..100).map(|index| format!("report {index}")) {
        fixture.server.save_change(create_change(&id, Put, json!({"text": "x".repeat(100)})));
        fixture.read_record(&id).unwrap();
    }
}

fn corrupt_rows(fixture: &mut Fixture) {
    let keys = fixture.storage.entries.keys().filter(|(table, _)| *table == Table::Cache);
    fixture.storage.corrupt_keys.extend(keys.cloned());
}

fn lose_table(fixture: &mut Fixture) {
    fixture.storage.entries.retain(|(table, _), _| *table != Table::Cache);
    fixture.storage.has_lost_rows = true;
}

fn change_generation(fixture: &mut Fixture) {
    fixture.server.shared_position = fixture.server.get_position();
    fixture.client.replace_session(&mut fixture.storage, Some(Epoch { generation: 256, number: 1 })).unwrap();
}

fn read_into_full_cache(fixture: &mut Fixture) {
    fixture.storage.entries.retain(|(table, _), _| *table != Table::Cache);
    fixture.storage.cache_capacity_bytes = Some(0);
    fixture.read_record("a").unwrap();
}

#[test]
fn a_write_whose_mark_is_lost_conflicts_with_a_removal() {
    let losses = [evict_records, corrupt_rows, lose_table, change_generation, read_into_full_cache];
    for (index, lose_marks) in losses.into_iter().enumerate() {
        for (removal, value, operation) in [(Delete, Value::Null, Put), (Patch, json!({"allergy": null}), Patch)] {
            let mut fixture = create_site(2);
            fixture.read_record("a").unwrap();
            lose_marks(&mut fixture);
            fixture.restart();
            fixture.submit_write("a", operation, json!({"allergy": "nuts"}));
            fixture.server.save_change(create_change("a", removal, value));
            assert_eq!(save_outbox(&mut fixture), Overwrote, "loss {index}, {operation:?}");
        }
    }
}

#[test]
fn a_put_whose_own_earlier_put_is_evicted_conflicts_with_a_deletion() {
    let mut fixture = create_site(2);
    save_put(&mut fixture, "own");
    fixture.seal_log();
    evict_records(&mut fixture);
    fixture.server.save_change(create_change("own", Delete, Value::Null));
    assert_eq!(save_put(&mut fixture, "own"), Overwrote);
}

#[test]
fn an_eviction_adds_no_conflict_to_a_creation() {
    let mut fixture = create_site(2);
    fixture.read_record("a").unwrap();
    evict_records(&mut fixture);
    for id in ["a", "other"] {
        fixture.server.save_change(create_change(id, Delete, Value::Null));
    }
    (0..2).for_each(|_| assert_eq!(fixture.read_record("a"), Ok(Value::Null)));
    assert_eq!(save_put(&mut fixture, "a"), Applied, "the app has seen that the record is missing");
    assert_eq!(save_put(&mut fixture, "other"), Applied, "the app has never seen the record");
}

/// Submits a batch that is bound to conflict and has `patch` of the unread "a". Returns the version that a read shows.
fn read_under_rejected_batch(fixture: &mut Fixture, patch: Value) -> Option<WritePosition> {
    subscribe_to_prefix(fixture, "");
    fixture.exchange_messages();
    fixture.disconnect();
    fixture.submit_changes(["missing", "a"].map(|id| create_change(id, Patch, patch.clone())).into()).unwrap();
    let output = fixture.read_output(Query::Get { key: create_key("a") }).unwrap();
    let ReadValue::Record(Some(record)) = output.value else { panic!("unexpected {output:?}") };
    record.version
}

#[test]
fn a_rejected_batch_hides_no_value_of_an_unread_record_from_a_conditional_write() {
    for version in [1, 2, 3] {
        for (patch, expected) in [(json!({"allergy": "nuts"}), Conflict), (json!({"bed": 1}), Applied)] {
            let mut fixture = create_site(version);
            let if_version = Some(read_under_rejected_batch(&mut fixture, patch).unwrap_or_default());
            fixture.submit_changes(vec![Change { if_version, ..create_change("a", Put, json!({})) }]).unwrap();
            assert_eq!(save_outbox(&mut fixture), expected, "version {version}");
        }
    }
}

#[test]
fn a_rejected_batch_hides_neither_a_value_nor_a_deletion_from_a_put() {
    for (version, is_deleted) in itertools::iproduct!([1, 2], [false, true]) {
        let mut fixture = create_site(version);
        read_under_rejected_batch(&mut fixture, json!({"allergy": "nuts"}));
        if is_deleted {
            fixture.server.save_change(create_change("a", Delete, Value::Null));
        }
        assert_eq!(save_put(&mut fixture, "a"), Overwrote, "version {version}, deleted: {is_deleted}");
    }
}

#[test]
fn a_patch_under_a_former_scalar_conflicts_only_if_it_replaces_a_member() {
    for (member, expected) in [("drug", Overwrote), ("food", Applied)] {
        let mut fixture = create_site(2);
        fixture.read_record("a").unwrap();
        fixture.server.save_change(create_change("a", Patch, json!({"allergy": {"drug": "penicillin"}})));
        fixture.submit_write("a", Patch, json!({"allergy": {member: "nuts"}}));
        assert_eq!(save_outbox(&mut fixture), expected);
        let has_foreign_value = fixture.read_record("a").unwrap()["allergy"]["drug"] == "penicillin";
        assert_eq!(has_foreign_value, expected == Applied);
    }
}

#[test]
fn a_put_conflicts_with_a_deletion_after_a_power_loss_has_undone_its_first_mark() {
    let mut fixture = create_site(2);
    fixture.exchange_messages();
    fixture.storage.finish_transaction();
    let read_id = fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Available);
    fixture.exchange_messages();
    assert!(!fixture.find_result(read_id).unwrap().unwrap().shown_versions.is_empty());
    assert!(fixture.storage.finish_transaction(), "the answer has not waited for an fsync");

    // The marks follow the answer, so the power loss undoes them.
    fixture.restart();
    fixture.server.save_change(create_change("a", Delete, Value::Null));

    assert_eq!(save_put(&mut fixture, "a"), Overwrote, "the put has undone the deletion without a conflict");
}

fn create_list_query() -> Query {
    let (collection, prefix, order) = (COLLECTION.into(), "a".into(), Default::default());
    Query::List { collection, prefix, after: None, limit: 9, order, as_of: None }
}

#[test]
fn a_confirmed_page_marks_the_version_that_it_shows_and_not_one_that_it_has_fetched() {
    for (operation, value) in [(Delete, Value::Null), (Patch, json!({"allergy": "nuts"}))] {
        let mut fixture = create_site(2);
        let read_id = fixture.start_read(create_list_query(), Consistency::Confirmed);
        let delayed_replies = fixture.take_replies();
        // A newer answer proves the page's state outdated without supplying one, so the page fetches the record.
        fixture.server.save_change(create_change("a", operation, value));
        let history = Query::History { key: create_key("a"), after: WritePosition(2), limit: 9 };
        fixture.start_read(history, Consistency::Confirmed);
        fixture.run_round_trip();
        delayed_replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
        assert_eq!(fixture.find_result(read_id), None, "the page has fetched no record");
        fixture.exchange_messages();

        let output = fixture.find_result(read_id).unwrap().unwrap();
        fixture.client.record_read(&mut fixture.storage, &output.shown_versions).unwrap();

        assert_eq!(convert_to_json(output), json!([["a", {"allergy": "penicillin"}]]));
        assert_eq!(save_put(&mut fixture, "a"), Overwrote, "{operation:?}");
    }
}

#[test]
fn a_restart_does_not_restore_the_mark_of_a_deletion_that_a_later_read_has_outdated() {
    let mut fixture = create_site(2);
    fixture.read_record("a").unwrap();
    fixture.server.save_change(create_change("a", Delete, Value::Null));
    assert_eq!(fixture.read_record("a"), Ok(Value::Null));
    fixture.server.save_change(create_change("a", Put, json!({})));
    let read_id = fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Available);
    fixture.exchange_messages();
    assert_eq!(fixture.find_result(read_id).unwrap().map(convert_to_json), Ok(json!({})));

    // The marks of that answer are not stored, as in a full store.
    fixture.restart();
    fixture.server.save_change(create_change("a", Delete, Value::Null));

    assert_eq!(save_put(&mut fixture, "a"), Overwrote);
}

#[test]
fn a_restart_does_not_restore_a_higher_version_than_the_latest_read_has_shown() {
    for is_store_full in [false, true] {
        let mut fixture = create_site(2);
        // A full store takes the marks of the newer answer only together with the delayed one.
        fixture.storage.cache_capacity_bytes = is_store_full.then_some(0);
        let read_id = fixture.start_read(create_list_query(), Consistency::Confirmed);
        let delayed_replies = fixture.take_replies();
        fixture.server.save_change(create_change("a", Patch, json!({"allergy": "nuts"})));
        let newer_read_id = fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Available);
        fixture.run_round_trip();
        fixture.take_requests();
        let newer_output = fixture.find_result(newer_read_id).unwrap().unwrap();
        fixture.client.record_read(&mut fixture.storage, &newer_output.shown_versions).unwrap();
        fixture.client.events.clear();
        fixture.storage.cache_capacity_bytes = None;
        delayed_replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
        fixture.exchange_messages();
        let page = fixture.find_result(read_id).unwrap().map(convert_to_json);
        assert_eq!(page, Ok(json!([["a", {"allergy": "penicillin"}]])));

        // The marks of that answer are not stored, as in a full store.
        fixture.restart();

        assert_eq!(save_put(&mut fixture, "a"), Overwrote, "is_store_full: {is_store_full}");
    }
}
