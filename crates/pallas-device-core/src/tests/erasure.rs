use pallas_codec::entry::Operation::{Delete, Put};
use pallas_codec::entry::{RecordKey, WriteId, WritePosition};
use pallas_wire::client_message::{ClientReply, ClientRequest, NEXT_WRITE_PRODUCER};
use pallas_wire::collection::{ERASURE_COLLECTION, INDEX_COLLECTION};
use pallas_wire::erasure::{BranchPosition, ErasureMarker, ErasureReason, compute_key_digest};
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, Selection};
use pallas_wire::write::Change;
use serde_json::{Value, json};

use super::fixture::{Fixture, create_change, create_key};
use crate::storage::{Storage, Table};

#[test]
fn an_erasure_reaches_offline_reads_while_older_own_writes_are_unsealed() {
    let (mut fixture, erased_ids) = (Fixture::create_online(), ["cached", "written"]);
    fixture.server.save_change(create_change("cached", Put, json!({"note": "secret"})));
    fixture.read_record("cached").unwrap();
    fixture.submit_write("written", Put, json!({"note": "secret"}));
    fixture.submit_write("other", Put, json!({"note": "kept"}));
    fixture.exchange_messages();

    erased_ids.into_iter().for_each(|id| fixture.server.save_change(create_change(id, Delete, Value::Null)));
    let key_digests = erased_ids.map(|id| compute_key_digest(&create_key(id)));
    let marker = json!({"reason": "record", "key_digests": key_digests, "is_complete": false});
    let marker_key = RecordKey { collection: ERASURE_COLLECTION.into(), id: "1".into() };
    fixture.server.save_change(Change::new(marker_key, Put, marker.to_string()));
    fixture.notice.erased_position = fixture.server.get_position();

    for announce in [Fixture::send_notice, Fixture::announce_seal] {
        announce(&mut fixture);
        fixture.exchange_messages();
        fixture.restart();
        assert_eq!(erased_ids.map(|id| fixture.read_record(id)), [Ok(Value::Null), Ok(Value::Null)]);
        assert_eq!(fixture.read_record("other"), Ok(json!({"note": "kept"})));
        fixture.connect();
    }
}

#[test]
fn a_device_confirms_a_marker_only_after_its_notice() {
    let mut fixture = Fixture::create_online();
    let ask_position = |fixture: &mut Fixture| {
        fixture.deliver_reply(ClientReply::AskKnownErasures(WriteId { producer: NEXT_WRITE_PRODUCER, sequence: 7 }));
        fixture.take_requests().into_iter().find_map(|request| match request {
            ClientRequest::KnownErasures { known, .. } => Some(known?.position.0),
            _ => None,
        })
    };

    assert_eq!(ask_position(&mut fixture), Some(0));
    fixture.notice.erased_position = WritePosition(7);
    fixture.send_notice();
    assert_eq!(ask_position(&mut fixture), Some(7));
}

pub fn erase_record(fixture: &mut Fixture, id: &str) {
    let changes = ErasureMarker::create_changes(id.into(), ErasureReason::Record, &[create_key(id)]);
    changes.into_iter().for_each(|change| fixture.server.save_change(change));
}

pub fn announce_erasures(fixture: &mut Fixture) {
    fixture.notice.erased_position = fixture.server.get_position();
    fixture.send_notice();
}

fn has_offline_value(fixture: &mut Fixture, id: &str) -> bool {
    fixture.restart();
    fixture.read_record(id).is_ok_and(|value| !value.is_null())
}

#[test]
fn a_copy_whose_version_is_erased_by_position_is_dropped() {
    let mut fixture = Fixture::create_online();
    fixture.server.save_change(create_change("1", Put, json!({"note": "secret"})));
    fixture.read_record("1").unwrap();
    let marker = ErasureMarker {
        erased_positions: vec![fixture.server.get_position()],
        ..ErasureMarker::new(ErasureReason::Record)
    };
    fixture.server.save_change(create_change("1", Delete, Value::Null));
    let marker_key = RecordKey { collection: ERASURE_COLLECTION.into(), id: "1".into() };
    fixture.server.save_change(Change::new(marker_key, Put, marker.encode()));

    announce_erasures(&mut fixture);
    fixture.exchange_messages();

    assert!(!has_offline_value(&mut fixture, "1"));
}

#[test]
fn an_answer_that_an_erasure_has_overtaken_is_not_cached() {
    let mut fixture = Fixture::create_online();
    fixture.server.save_change(create_change("1", Put, json!({"note": "secret"})));
    fixture.start_read(Query::Get { key: create_key("1") }, Default::default());
    let delayed_replies = fixture.take_replies();
    erase_record(&mut fixture, "1");
    announce_erasures(&mut fixture);
    fixture.run_round_trip();

    delayed_replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
    fixture.exchange_messages();

    assert!(!has_offline_value(&mut fixture, "1"));
}

#[test]
fn a_device_applies_many_erasures_without_a_pause() {
    let (mut fixture, ids) = (Fixture::create_online(), Vec::from_iter((0..80).map(|index| index.to_string())));
    for id in &ids {
        fixture.server.save_change(create_change(id, Put, json!({"note": "secret"})));
        fixture.read_record(id).unwrap();
    }
    ids.iter().for_each(|id| erase_record(&mut fixture, id));

    announce_erasures(&mut fixture);
    (0..20).for_each(|_| fixture.run_round_trip());

    assert!(!ids.iter().any(|id| has_offline_value(&mut fixture, id)));
}

#[test]
fn an_index_subscription_drops_an_erased_record_before_the_marker_is_read() {
    let mut fixture = Fixture::create_online();
    let definition = json!({"collection": create_key("1").collection, "field": "ward"});
    let index_key = RecordKey { collection: INDEX_COLLECTION.into(), id: "ward".into() };
    fixture.server.save_change(Change::new(index_key, Put, definition.to_string()));
    fixture.server.save_change(create_change("1", Put, json!({"ward": "x"})));
    let selection = Selection::Index { name: "ward".into(), condition: IndexCondition::Prefix("x".into()) };
    fixture.client.set_subscription(&mut fixture.storage, "ward", Some(selection)).unwrap();
    fixture.exchange_messages();
    assert!(has_offline_value(&mut fixture, "1"));

    erase_record(&mut fixture, "1");
    fixture.connect();
    fixture.exchange_messages();

    assert!(!has_offline_value(&mut fixture, "1"));
}

#[test]
fn a_device_that_has_lost_its_record_of_known_erasures_reports_the_applied_ones() {
    let mut fixture = Fixture::create_online();
    erase_record(&mut fixture, "1");
    announce_erasures(&mut fixture);
    fixture.exchange_messages();
    fixture.storage.delete(Table::ClientState, b"write context").unwrap();
    fixture.restart();
    let write_id = fixture.submit_write("2", Put, json!({}));
    fixture.connect();

    fixture.deliver_reply(ClientReply::AskKnownErasures(write_id));

    let known = Some(BranchPosition { branch: 0, position: fixture.notice.erased_position }.into());
    assert!(fixture.take_requests().contains(&ClientRequest::KnownErasures { write_id, known }));
}

#[test]
fn known_erasures_of_release_0_3_are_migrated_and_later_ones_have_a_branch_tag() {
    let mut fixture = Fixture::create_offline();
    let old_write = fixture.submit_write("1", Put, json!({}));
    fixture.downgrade_outbox(|_| {});
    // Version 1, one entry, outbox index 0, branch 200 and position 5.
    fixture.storage.put(Table::ClientState, b"known erasures", &[1, 1, 0, 200, 5]).unwrap();
    let epoch = pallas_wire::ids::Epoch { generation: 200, number: 7 << 16 };
    fixture.notice.erased_position = WritePosition(9);
    let next_write = WriteId { producer: NEXT_WRITE_PRODUCER, sequence: 1 };
    let old_marker = BranchPosition { branch: 200, position: WritePosition(5) };
    let new_marker = BranchPosition { branch: epoch.branch(), position: WritePosition(9) };

    for (write_id, expected) in [
        (old_write, ClientRequest::KnownErasures { write_id: old_write, known: Some(old_marker.into()) }),
        (next_write, ClientRequest::TaggedKnownErasures { write_id: next_write, known: new_marker }),
    ] {
        fixture.restart();
        fixture.client.replace_session(&mut fixture.storage, Some(epoch)).unwrap();
        fixture.send_notice();
        fixture.deliver_reply(ClientReply::AskKnownErasures(write_id));
        assert!(fixture.take_requests().contains(&expected), "{expected:?}");
    }
}
