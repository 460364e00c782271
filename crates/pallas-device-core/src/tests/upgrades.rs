//! Stores of earlier releases, and servers that run one.

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::{Outcome, RecordKey, WriteId, WritePosition};
use pallas_codec::versioned::Format;
use pallas_wire::client_message::{ClientReply, ClientRequest, SiteState};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::compatibility::Release;
use pallas_wire::erasure::{ErasureMarker, ErasureReason};
use pallas_wire::index::{IndexCondition, IndexCursor, IndexTerm};
use pallas_wire::query::{Query, QueryResult, Record, RecordUpdate, Selection};
use pallas_wire::write::{Change, Write};
use serde_json::{Value, json};

use super::fixture::{Fixture, convert_to_json, create_change, create_key};
use crate::cache::CacheEntry;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, Table};
use crate::{Consistency, ReadValue, WriteState};

fn get_outcome(fixture: &Fixture, write_id: WriteId) -> Outcome {
    match fixture.client.find_write(&fixture.storage, write_id).unwrap() {
        Some(WriteState::Saved(receipt)) => receipt.outcome,
        other => panic!("write {write_id} is {other:?}"),
    }
}

#[test]
fn pending_writes_of_release_0_1_overwrite_exactly_the_unseen_changes() {
    for has_unseen_changes in [false, true] {
        let mut fixture = Fixture::create_online();
        for id in ["patched", "deleted"] {
            fixture.server.save_change(create_change(id, Put, json!({"dose": 1})));
            fixture.read_record(id).unwrap();
        }
        fixture.disconnect();
        let edits = [("patched", Patch, json!({"dose": 2})), ("deleted", Delete, Value::Null), ("new", Put, json!({}))];
        let write_ids = edits.clone().map(|(id, operation, value)| fixture.submit_write(id, operation, value));
        for key in fixture.storage.list_keys(Table::Outbox, &[], usize::MAX).unwrap() {
            let mut write: Write = load_row(&fixture.storage, Table::Outbox, &key).unwrap().unwrap();
            write.changes[0].read_version = None;
            store_row(&mut fixture.storage, Table::Outbox, &key, &write).unwrap();
        }
        for (id, ..) in edits.into_iter().filter(|_| has_unseen_changes) {
            fixture.server.save_change(create_change(id, Put, json!({"dose": 3})));
        }

        // The app reads a record again before the writes are sent.
        fixture.restart();
        fixture.notice.state = SiteState::NoQuorum;
        fixture.connect();
        let read_id = fixture.start_read(Query::Get { key: create_key("patched") }, Consistency::Stale);
        fixture.exchange_messages();
        let shown_versions = fixture.find_result(read_id).unwrap().unwrap().shown_versions;
        fixture.client.record_read(&mut fixture.storage, &shown_versions).unwrap();
        fixture.restart();
        fixture.notice.state = SiteState::Serving;
        fixture.connect();
        fixture.exchange_messages();

        let expected = if has_unseen_changes { Outcome::Overwrote } else { Outcome::Applied };
        assert_eq!(write_ids.map(|write_id| get_outcome(&fixture, write_id)), [expected; 3]);
    }
}

/// Rewrites the evictable records in the format of release 0.3, and restarts the device offline.
fn upgrade_cache(fixture: &mut Fixture) {
    for (_, row) in fixture.storage.entries.iter_mut().filter(|((table, _), _)| *table == Table::Cache) {
        let CacheEntry { key, state, snapshot, marks, .. } = Format::new("row", 4).decode(row).unwrap();
        let fields = (key, state, snapshot, marks.version, marks.overlaid_versions.last(), 0_u64);
        *row = Format::new("row", 3).encode(&fields).into();
    }
    fixture.restart();
}

#[test]
fn a_precondition_disregards_the_own_edit_in_a_cached_record_of_release_0_3() {
    for (is_edited, expected) in [(true, Outcome::Applied), (false, Outcome::Conflict)] {
        let mut fixture = Fixture::create_online();
        fixture.server.save_change(create_change("a", Put, json!({})));
        fixture.read_record("a").unwrap();
        fixture.submit_write("b", Put, json!({}));
        fixture.submit_write(if is_edited { "a" } else { "b" }, Patch, json!({"ward": 2}));
        fixture.exchange_messages();
        fixture.seal_log();
        upgrade_cache(&mut fixture);

        fixture.read_record("a").unwrap();
        fixture.connect();
        let patch = Change { if_version: Some(WritePosition(1)), ..create_change("a", Patch, json!({"bed": 1})) };
        let outcomes = [(); 2].map(|()| {
            let write_id = fixture.submit_changes(vec![patch.clone()]).unwrap();
            fixture.exchange_messages();
            get_outcome(&fixture, write_id)
        });

        assert_eq!(outcomes, [Outcome::Applied, expected]);
    }
}

#[test]
fn a_record_that_release_0_3_has_deleted_hides_its_attachments() {
    let mut fixture = Fixture::create_online();
    fixture.read_record("unwritten").unwrap();
    fixture.submit_write("deleted", Delete, Value::Null);
    fixture.exchange_messages();
    fixture.seal_log();

    upgrade_cache(&mut fixture);

    let is_deleted = |id| fixture.client.is_record_deleted(&mut fixture.storage, &create_key(id));
    assert_eq!(["unwritten", "deleted"].map(is_deleted), [Ok(false), Ok(true)]);
}

#[test]
fn an_upgrade_drops_the_erased_records_that_release_0_3_has_kept() {
    let mut fixture = Fixture::create_online();
    fixture.server.save_change(create_change("1", Put, json!({"note": "secret"})));
    fixture.read_record("1").unwrap();
    let changes = ErasureMarker::create_changes("1".into(), ErasureReason::Record, &[create_key("1")]);
    changes.into_iter().for_each(|change| fixture.server.save_change(change));
    fixture.notice.erased_position = fixture.server.get_position();
    store_row(&mut fixture.storage, Table::ClientState, b"erased position", &fixture.notice.erased_position).unwrap();

    fixture.restart();
    fixture.connect();
    fixture.exchange_messages();

    fixture.restart();
    assert_eq!(fixture.read_record("1"), Ok(Value::Null));
}

#[test]
fn an_upgraded_device_requests_no_applied_marker_while_a_write_of_release_0_2_is_pending() {
    let mut fixture = Fixture::create_offline();
    let changes = ErasureMarker::create_changes("1".into(), ErasureReason::Record, &[create_key("1")]);
    changes.into_iter().for_each(|change| fixture.server.save_change(change));
    fixture.notice.erased_position = fixture.server.get_position();
    fixture.submit_write("1", Put, json!({}));
    store_row(&mut fixture.storage, Table::ClientState, b"erased position", &fixture.notice.erased_position).unwrap();
    fixture.storage.delete(Table::ClientState, b"known erasures").unwrap();
    fixture.restart();
    fixture.connect();

    // The inquiry and the offer precede the request.
    let has_marker_request = [(); 3].map(|()| {
        let replies = fixture.take_replies();
        let has_read = replies.iter().any(|reply| matches!(reply, ClientReply::Read { .. }));
        replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
        has_read
    });

    assert_eq!(has_marker_request, [false, false, true]);
}

#[test]
fn a_request_for_markers_reports_a_pending_write_of_release_0_2() {
    for is_legacy in [false, true] {
        let mut fixture = Fixture::create_offline();
        let write_id = fixture.submit_write("1", Put, json!({}));
        if is_legacy {
            fixture.storage.delete(Table::ClientState, b"known erasures").unwrap();
        }
        fixture.notice.erased_position.0 = 1;
        fixture.restart();
        fixture.connect();
        fixture.run_round_trip();

        let report = ClientRequest::KnownErasures { write_id, known: None };
        assert_eq!(fixture.take_requests().contains(&report), is_legacy);
    }
}

fn create_name_site(names: &[(&str, &str)]) -> Fixture {
    let mut fixture = Fixture::create_online();
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "names".into() };
    fixture.server.save_change(Change::new(key, Put, r#"{"collection":"patients","field":"name","text":"words"}"#));
    for (id, name) in names {
        fixture.server.save_change(Change::new(create_key(id), Put, format!(r#"{{"name":"{name}"}}"#)));
    }
    fixture
}

fn create_name_query(after: Option<IndexCursor>, limit: u32) -> Query {
    let condition = IndexCondition::Prefix("mu".into());
    Query::Index { name: "names".into(), condition, after, limit, order: Default::default() }
}

/// Runs round trips with a server of `release`, whose index matches no record with an id that starts with "variant".
fn exchange_with_release(fixture: &mut Fixture, release: Release) {
    fixture.client.server_release = release;
    fixture.connect();
    let is_matched = |id: &str| release == Release::CURRENT || !id.starts_with("variant");
    for _ in 0..20 {
        for mut reply in fixture.take_replies() {
            if let ClientReply::Read { result: Ok(read), .. } = &mut reply {
                match &mut read.answer.result {
                    Ok(QueryResult::Matches(page, _)) => page.items.retain(|record| is_matched(&record.id)),
                    Ok(QueryResult::Updates(page, Some(_))) => page.items.retain(|update| match update {
                        RecordUpdate::Changed(Record { id, .. }) | RecordUpdate::Deleted { id } => is_matched(id),
                    }),
                    _ => {}
                }
            }
            fixture.deliver_reply(reply);
        }
        fixture.now = fixture.now + std::time::Duration::from_secs(5);
    }
}

fn subscribe_to_names(fixture: &mut Fixture) {
    let selection = Selection::Index { name: "names".into(), condition: IndexCondition::Prefix("mu".into()) };
    fixture.client.set_subscription(&mut fixture.storage, "names", Some(selection)).unwrap();
}

fn list_offline_ids(fixture: &mut Fixture) -> Vec<String> {
    fixture.restart();
    let ReadValue::Records(page) = fixture.read_output(create_name_query(None, 9)).unwrap().value else { panic!() };
    page.items.into_iter().map(|record| record.id).collect()
}

#[test]
fn an_index_subscription_is_loaded_again_once_the_server_is_upgraded() {
    for release in [Release::V0_2, Release::V0_3] {
        let mut fixture = create_name_site(&[("same", "Mugo"), ("variant", "Musa")]);
        subscribe_to_names(&mut fixture);
        exchange_with_release(&mut fixture, release);
        assert_eq!(list_offline_ids(&mut fixture), ["same"]);

        exchange_with_release(&mut fixture, Release::CURRENT);

        assert_eq!(list_offline_ids(&mut fixture), ["same", "variant"]);
    }
}

#[test]
fn an_index_subscription_on_release_0_2_follows_the_records_that_only_the_device_matches() {
    let mut fixture = create_name_site(&[("variant-deleted", "Musa")]);
    subscribe_to_names(&mut fixture);
    exchange_with_release(&mut fixture, Release::V0_2);
    fixture.read_record("variant-deleted").unwrap();

    fixture.server.save_change(create_change("variant-deleted", Delete, Value::Null));
    fixture.server.save_change(create_change("variant-new", Put, json!({"name": "Muhia"})));
    fixture.server.save_change(create_change("other", Put, json!({"name": "Ana"})));
    exchange_with_release(&mut fixture, Release::V0_2);

    assert_eq!(list_offline_ids(&mut fixture), ["variant-new"]);
    assert!(fixture.read_record("other").is_err(), "a record outside the selection is not cached");
}

#[test]
fn an_index_subscription_on_release_0_3_does_not_vouch_for_a_text_with_an_unpaired_surrogate() {
    let mut fixture = create_name_site(&[("variant", r"Musa \ud83d")]);
    subscribe_to_names(&mut fixture);
    exchange_with_release(&mut fixture, Release::V0_3);
    let read_position = fixture.read_output(Query::Get { key: create_key("variant") }).unwrap().position;

    fixture.server.save_change(create_change("variant", Delete, Value::Null));
    exchange_with_release(&mut fixture, Release::V0_3);

    fixture.disconnect();
    assert_eq!(fixture.read_output(Query::Get { key: create_key("variant") }).unwrap().position, read_position);
}

#[test]
fn a_page_of_release_0_2_keeps_its_records_and_order_under_own_writes() {
    let mut fixture = create_name_site(&[("1", "Mugo"), ("2", "Muhia"), ("3", "Mukasa"), ("4", "Musa")]);
    fixture.client.server_release = Release::V0_2;
    fixture.read_record("4").unwrap();
    fixture.run_query(create_name_query(None, 9)).unwrap();
    let read_id = fixture.start_read(create_name_query(None, 4), Consistency::Available);
    let mut replies = fixture.take_replies();
    fixture.submit_write("4", Patch, json!({"dose": 1}));
    fixture.submit_write("2", Delete, Value::Null);
    fixture.submit_write("5", Put, json!({"name": "Mub"}));
    // The server lists record 4 first, and record 3 on its next page.
    let [ClientReply::Read { result: Ok(read), .. }] = &mut replies[..] else { panic!() };
    let Ok(QueryResult::Matches(page, _)) = &mut read.answer.result else { panic!() };
    page.items.remove(2);
    page.items.rotate_right(1);
    page.next = Some(IndexCursor { term: IndexTerm(b"\x03mul".to_vec()), id: "2".into() });

    replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));

    let output = fixture.find_result(read_id).unwrap().unwrap();
    assert!(output.is_complete);
    let expected = json!([["5", {"name": "Mub"}], ["4", {"name": "Musa", "dose": 1}], ["1", {"name": "Mugo"}]]);
    assert_eq!(convert_to_json(output), expected);
}
