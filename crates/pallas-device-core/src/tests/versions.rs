//! The versions that a device shows, and the own writes that `if_version` disregards.

use pallas_codec::entry::Operation::{Increment, Patch, Put};
use pallas_codec::entry::Outcome::{Applied, Conflict, Overwrote};
use pallas_codec::entry::{Outcome, ProducerId, WriteId, WritePosition};
use pallas_wire::client_message::{ClientReply, ClientRequest};
use pallas_wire::query::Query;
use pallas_wire::untagged_producers::UntaggedProducers;
use pallas_wire::write::{Change, Write};
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, create_change, create_key};
use super::subscriptions::subscribe_to_prefix;
use crate::memory_storage::MemoryStorage;
use crate::rows::store_row;
use crate::storage::{Storage, Table};
use crate::{Consistency, Read, ReadOutput, ReadValue, RecordView};

/// Returns a device that has read version 1 of a record of another device.
fn create_reader() -> Fixture {
    let mut fixture = Fixture::create_online();
    fixture.server.save_change(create_change("a", Put, json!({})));
    assert_eq!(read_version(&mut fixture), Some(1));
    fixture
}

fn parse_record(output: ReadOutput) -> (Value, Option<u64>) {
    let ReadValue::Record(Some(record)) = output.value else { panic!("unexpected {output:?}") };
    (serde_json::from_slice(&record.value).unwrap(), record.version.map(|version| version.0))
}

fn read_version(fixture: &mut Fixture) -> Option<u64> {
    parse_record(fixture.read_output(Query::Get { key: create_key("a") }).unwrap()).1
}

/// Connects, and reads the record while the server has yet to receive the outbox.
fn read_before_upload(fixture: &mut Fixture) -> (Value, Option<u64>) {
    fixture.connect();
    let read_id = fixture.start_read(Query::Get { key: create_key("a") }, Consistency::Available);
    let request = fixture.take_requests().into_iter().find(|request| matches!(request, ClientRequest::Read(_)));
    let reply = fixture.server.create_reply(request.unwrap()).unwrap();
    fixture.deliver_reply(reply);
    parse_record(fixture.find_result(read_id).unwrap().unwrap())
}

fn submit_conditional_put(fixture: &mut Fixture, expected: u64) {
    let change = Change { if_version: Some(WritePosition(expected)), ..create_change("a", Put, json!({"own": 1})) };
    fixture.submit_changes(vec![change]).unwrap();
}

/// Returns the outcome of the last write.
fn save_outbox(fixture: &mut Fixture) -> Outcome {
    fixture.connect();
    fixture.exchange_messages();
    fixture.server.log.last().unwrap().outcome
}

#[test]
fn a_pending_put_is_not_shown_under_a_version_that_its_author_has_not_seen() {
    let mut fixture = create_reader();
    fixture.submit_write("a", Put, json!({"own": 1}));
    fixture.server.save_change(create_change("a", Patch, json!({"allergy": 1})));
    assert_eq!(read_before_upload(&mut fixture), (json!({"own": 1}), Some(1)));
}

#[test]
fn pending_puts_of_an_outdated_version_never_lead_to_the_removal_of_a_foreign_edit() {
    let mut fixture = create_reader();
    (0..3).for_each(|_| submit_conditional_put(&mut fixture, 1));
    fixture.server.save_change(create_change("a", Patch, json!({"allergy": 1})));
    assert_eq!(read_before_upload(&mut fixture), (json!({"own": 1}), Some(1)));
    submit_conditional_put(&mut fixture, 1);
    assert_eq!(save_outbox(&mut fixture), Conflict);
    assert_eq!(read_before_upload(&mut fixture), (json!({"allergy": 1}), Some(2)));
}

#[test]
fn a_patch_that_may_be_rejected_is_not_shown_under_a_version_that_its_author_has_not_seen() {
    let patch = create_change("a", Patch, json!({"allergy": "nuts"}));
    let conditional = Change { if_version: Some(WritePosition(1)), ..patch.clone() };
    for (writes, expected_version, expected_outcomes) in [
        (vec![vec![conditional]; 2], 1, vec![Conflict; 3]),
        (vec![vec![create_change("missing", Patch, json!({})), patch.clone()]], 1, vec![Conflict; 3]),
        (vec![vec![patch]], 2, vec![Overwrote, Applied]),
    ] {
        let mut fixture = create_reader();
        writes.into_iter().for_each(|changes| _ = fixture.submit_changes(changes).unwrap());
        fixture.server.save_change(create_change("a", Patch, json!({"allergy": "penicillin"})));

        assert_eq!(read_before_upload(&mut fixture), (json!({"allergy": "nuts"}), Some(expected_version)));

        submit_conditional_put(&mut fixture, expected_version);
        save_outbox(&mut fixture);
        assert_eq!(Vec::from_iter(fixture.server.log[2..].iter().map(|entry| entry.outcome)), expected_outcomes);
    }
}

#[test]
fn a_read_shows_a_pending_write_that_takes_effect_after_a_rejected_one_of_its_version() {
    let mut fixture = create_reader();
    submit_conditional_put(&mut fixture, 1);
    save_outbox(&mut fixture);
    submit_conditional_put(&mut fixture, 1);
    let patch = create_change("a", Patch, json!({"allergy": 1}));
    fixture.submit_changes(vec![Change { if_version: Some(WritePosition(1)), ..patch }]).unwrap();
    assert_eq!(read_before_upload(&mut fixture).0["allergy"], 1);
    assert!(save_outbox(&mut fixture).is_effective());
}

#[test]
fn a_repeated_creation_does_not_replace_a_saved_record() {
    let mut fixture = Fixture::create_online();
    fixture.submit_write("a", Put, json!({}));
    save_outbox(&mut fixture);
    (0..2).for_each(|_| submit_conditional_put(&mut fixture, 0));
    assert_eq!(save_outbox(&mut fixture), Conflict);
}

#[test]
fn version_0_disregards_a_saved_creation_only_if_the_latest_read_showed_no_version() {
    for (is_read_again, expected) in [(false, Applied), (true, Conflict)] {
        let mut fixture = Fixture::create_offline();
        fixture.submit_write("a", Put, json!({}));
        assert_eq!(read_version(&mut fixture), None);
        save_outbox(&mut fixture);
        if is_read_again {
            assert_eq!(read_version(&mut fixture), Some(1));
        }
        fixture.restart();
        submit_conditional_put(&mut fixture, 0);
        assert_eq!(save_outbox(&mut fixture), expected);
    }
}

#[test]
fn a_precondition_disregards_saved_writes_only_if_a_read_of_its_version_included_one() {
    for (version, expected) in [(1, Conflict), (2, Applied), (3, Applied)] {
        let mut fixture = create_reader();
        for saved_version in 1..=3 {
            fixture.disconnect();
            fixture.submit_write("a", Patch, json!({"step": saved_version}));
            if saved_version > 1 {
                assert_eq!(read_version(&mut fixture), Some(saved_version));
            }
            save_outbox(&mut fixture);
            assert_eq!(read_version(&mut fixture), Some(saved_version + 1));
        }
        submit_conditional_put(&mut fixture, version);
        assert_eq!(save_outbox(&mut fixture), expected, "version {version}");
    }
}

#[test]
fn a_precondition_disregards_a_sealed_edit_that_the_read_included() {
    let mut fixture = create_reader();
    fixture.server.save_change(create_change("b", Put, json!({})));
    fixture.submit_write("a", Patch, json!({"weight": 50}));
    save_outbox(&mut fixture);
    fixture.seal_log();
    fixture.restart();
    assert_eq!(read_version(&mut fixture), Some(1));
    submit_conditional_put(&mut fixture, 1);
    assert_eq!(save_outbox(&mut fixture), Applied);
}

#[test]
fn a_pending_put_that_equals_an_unread_record_is_shown_under_its_version() {
    for (value, expected_version, expected_outcome) in
        [(r#"{"bed":2, "ward":1}"#, Some(1), Applied), (r#"{"ward":1}"#, None, Conflict)]
    {
        let mut fixture = Fixture::create_online();
        fixture.server.save_change(Change::new(create_key("a"), Put, r#"{"ward":1,"bed":2}"#));
        fixture.server.needs_level_4 = expected_version.is_none();
        subscribe_to_prefix(&mut fixture, "");
        fixture.exchange_messages();
        fixture.disconnect();
        fixture.submit_changes(vec![Change::new(create_key("a"), Put, value)]).unwrap();
        assert_eq!(read_version(&mut fixture), expected_version);
        submit_conditional_put(&mut fixture, expected_version.unwrap_or(0));
        assert_eq!(save_outbox(&mut fixture), expected_outcome);
    }
}

#[test]
fn a_listed_record_names_the_saved_increment_that_it_includes() {
    for (has_foreign_write, is_online, expected) in
        [(false, false, (2, None)), (true, false, (1, Some(3))), (true, true, (3, None))]
    {
        let mut fixture = create_reader();
        subscribe_to_prefix(&mut fixture, "");
        fixture.exchange_messages();
        fixture.server.delays_frames = true;
        if has_foreign_write {
            fixture.server.save_change(create_change("b", Put, json!({})));
        }
        fixture.submit_write("a", Increment, json!({"n": 1}));
        fixture.run_round_trip();
        if !is_online {
            fixture.disconnect();
        }
        let (collection, prefix, order) = (COLLECTION.into(), String::new(), Default::default());
        let query = Query::List { collection, prefix, after: None, limit: 1, order, as_of: None };
        let read = Read { subscription: Some("ward".into()), ..Read::new(query, Consistency::Available) };
        let read_id = fixture.client.start_read(fixture.now, &mut fixture.storage, read).unwrap();
        (0..2).for_each(|_| fixture.run_round_trip());

        let ReadValue::Records(page) = fixture.find_result(read_id).unwrap().unwrap().value else { unreachable!() };
        let RecordView { value, version, edit_position, has_pending_writes, .. } = &page.items[0];
        assert_eq!((&value[..], has_pending_writes), (&br#"{"n":1}"#[..], &false));
        assert_eq!((version.unwrap().0, edit_position.map(|position| position.0)), expected);
    }
}

#[test]
fn a_copy_of_a_store_is_another_author_across_restarts() {
    for (directory_id, expected) in [(0, Applied), (1, Overwrote)] {
        let mut fixture = create_reader();
        fixture.submit_write("b", Put, json!({}));
        let copy = MemoryStorage { directory_id, ..fixture.storage.clone() };
        fixture.submit_write("a", Patch, json!({"allergy": 1}));
        save_outbox(&mut fixture);

        (fixture.storage, fixture.server.needs_level_4) = (copy, true);
        for (allergy, expected) in [(2, expected), (3, Applied)] {
            (0..2).for_each(|_| fixture.restart());
            fixture.submit_write("a", Patch, json!({"allergy": allergy}));
            assert_eq!(save_outbox(&mut fixture), expected, "directory {directory_id}");
        }
    }
}

#[test]
fn an_upgraded_store_tells_its_earlier_runs_from_a_namesakes_write_that_precedes_its_backlog() {
    for has_namesake in [false, true] {
        let mut fixture = create_reader();
        fixture.server.needs_level_4 = true;
        let create_id = |byte| WriteId { producer: ProducerId([byte; 12]), sequence: 1 };
        let create_write = |byte, previous_producer_write, id| {
            let changes = vec![create_change(id, Patch, json!({"allergy": byte}))];
            Write { id: create_id(byte), previous_producer_write, time_ms: 0, changes }
        };
        for (index, write) in (0_u64..).zip([create_write(1, None, "a"), create_write(2, Some(create_id(1)), "b")]) {
            store_row(&mut fixture.storage, Table::Outbox, &index.to_be_bytes(), &write).unwrap();
        }
        fixture.storage.delete(Table::ClientState, b"store tag").unwrap();
        if has_namesake {
            fixture.server.save_write(create_write(3, None, "a"), "own");
        }
        fixture.restart();
        save_outbox(&mut fixture);

        fixture.deliver_reply(ClientReply::AskUntaggedProducers([2; 3]));
        let [ClientRequest::UntaggedProducers(list)] = &fixture.take_requests()[..] else { panic!("expected a list") };
        let value = serde_json::to_vec(list).unwrap();
        fixture.server.save_change(Change::new(UntaggedProducers::create_key([2; 3], "own"), Put, value));
        fixture.submit_write("a", Put, json!({"bed": 2}));

        assert_eq!(save_outbox(&mut fixture), if has_namesake { Overwrote } else { Applied });
    }
}

#[test]
fn an_answer_that_the_app_never_received_does_not_count_as_seen() {
    for consistency in [Consistency::Confirmed, Consistency::Available] {
        let mut fixture = create_reader();
        fixture.server.save_change(create_change("a", Patch, json!({"allergy": 1})));
        fixture.start_read(Query::Get { key: create_key("a") }, consistency);
        fixture.exchange_messages();
        fixture.submit_write("a", Put, json!({}));
        assert_eq!(save_outbox(&mut fixture), Overwrote);
    }
}
