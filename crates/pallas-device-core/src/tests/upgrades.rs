//! Stores of earlier releases.

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::{Outcome, ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::versioned::Format;
use pallas_wire::client_message::{ClientReply, ClientRequest, SiteState};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::compatibility::Release;
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason};
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, Selection};
use pallas_wire::write::{Change, Write};
use serde_json::{Value, json};

use super::erasure::erase_record;
use super::fixture::{Fixture, create_change, create_key};
use crate::cache::{CacheEntry, Selector};
use crate::rows::store_row;
use crate::storage::Table;
use crate::{Consistency, WriteState};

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
        fixture.downgrade_outbox(|write| write.changes[0].read_version = None);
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
        let CacheEntry { key, state, snapshot, marks, .. } = Format::new("row", 5).decode(row).unwrap();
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

/// Returns what the device answers about the markers that `write_id` knew of.
fn ask_known_position(fixture: &mut Fixture, write_id: WriteId) -> Option<WritePosition> {
    fixture.deliver_reply(ClientReply::AskKnownErasures(write_id));
    let find_answer = |request| match request {
        ClientRequest::KnownErasures { known, .. } => Some(known.map(|known| BranchPosition::from(known).position)),
        _ => None,
    };
    fixture.take_requests().into_iter().find_map(find_answer).unwrap()
}

/// Leaves a `put` of the record "1" in the empty outbox as release 0.2 did, whose producers have no store tag.
fn store_put_of_release_0_2(fixture: &mut Fixture) -> WriteId {
    let id = WriteId { producer: ProducerId([1; 12]), sequence: 1 };
    let write =
        Write { id, previous_producer_write: None, time_ms: 0, changes: vec![create_change("1", Put, json!({}))] };
    fixture.submit_write("1", Put, json!({}));
    fixture.downgrade_outbox(|_| {});
    store_row(&mut fixture.storage, Table::Outbox, &0_u64.to_be_bytes(), &write).unwrap();
    id
}

#[test]
fn a_pending_write_of_release_0_2_says_that_its_marker_may_have_followed_it() {
    let mut fixture = Fixture::create_offline();
    fixture.server.save_change(create_change("1", Put, json!({"note": "secret"})));
    store_put_of_release_0_2(&mut fixture);
    erase_record(&mut fixture, "1");
    let marker_position = fixture.server.get_position();
    // Release 0.2 applies a marker while its writes are pending. The connection ends before their upload.
    store_row(&mut fixture.storage, Table::ClientState, b"erased position", &marker_position).unwrap();
    fixture.notice.erased_position = marker_position;

    fixture.restart();
    fixture.connect();

    let find_context = |request| match request {
        ClientRequest::Offer { envelopes, .. } => envelopes.into_iter().next().map(|envelope| envelope.context),
        _ => None,
    };
    let context = fixture.take_requests().into_iter().find_map(find_context).unwrap();
    assert_eq!((context.known_marker.unwrap().position, context.is_marker_inferred), (marker_position, true));
}

#[test]
fn a_pending_write_of_release_0_2_knows_of_the_markers_that_were_applied_at_the_upgrade() {
    let mut fixture = Fixture::create_offline();
    let id = store_put_of_release_0_2(&mut fixture);

    // The second start follows a later marker.
    for applied_position in [5, 9].map(WritePosition) {
        store_row(&mut fixture.storage, Table::ClientState, b"erased position", &applied_position).unwrap();
        fixture.notice.erased_position = WritePosition(9);
        fixture.restart();
        fixture.connect();

        assert_eq!(ask_known_position(&mut fixture, id), Some(WritePosition(5)));
    }
}

#[test]
fn an_index_subscription_that_a_server_of_release_0_3_has_filled_is_loaded_again() {
    let mut fixture = Fixture::create_online();
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "names".into() };
    fixture.server.save_change(Change::new(key, Put, r#"{"collection":"patients","field":"name","text":"words"}"#));
    let selection = Selection::Index { name: "names".into(), condition: IndexCondition::Prefix("mu".into()) };
    fixture.client.set_subscription(&mut fixture.storage, "names", Some(selection)).unwrap();
    fixture.exchange_messages();
    let count_loads = |fixture: &mut Fixture| {
        fixture.restart();
        fixture.connect();
        let is_load = |request: &ClientRequest| matches!(request, ClientRequest::Read(read) if matches!(&read.query, Query::Snapshot(query) if query.since.is_none()));
        fixture.take_requests().into_iter().filter(is_load).count()
    };
    assert_eq!(count_loads(&mut fixture), 0);

    // A row of progress starts with its version, its selector and the release.
    for row in fixture.storage.entries.values_mut() {
        if let Ok(((selector, Some(Release::V0_4)), phase)) = postcard::take_from_bytes::<(Selector, _)>(&row[1..]) {
            *row = [&Format::new("row", row[0]).encode(&(selector, Some(Release::V0_3))), phase].concat().into();
        }
    }

    assert_eq!(count_loads(&mut fixture), 1);
}
