//! A device that comes from another branch of the log (rule F6).

use std::time::Duration;

use itertools::Itertools;
use pallas_codec::entry::Operation::{Patch, Put};
use pallas_codec::entry::{Outcome, RecordKey, WritePosition};
use pallas_wire::client_message::{ClientReply, ClientRequest, ReadRefusal, SiteSpace};
use pallas_wire::collection::RESOLVED_CONFLICT_COLLECTION;
use pallas_wire::compatibility::Release;
use pallas_wire::erasure::BranchPosition;
use pallas_wire::ids::Epoch;
use pallas_wire::query::{ChangeFilter, Query};
use pallas_wire::write::{Change, Write};
use serde_json::{Value, json};

use super::erasure::erase_record;
use super::fixture::{COLLECTION, Fixture, Server, convert_to_json, create_change, create_key};
use crate::{ClientError, Consistency, ReadValue, WriteFilter};

const RESTORING: Result<Value, ClientError> = Err(ClientError::Refused(ReadRefusal::Restoring));

fn run_for_seconds(fixture: &mut Fixture, seconds: u64) {
    for _ in 0..10 * seconds {
        fixture.now = fixture.now + Duration::from_millis(100);
        fixture.take_replies().into_iter().for_each(|reply| fixture.deliver_reply(reply));
    }
}

fn connect_to_new_branch(fixture: &mut Fixture) {
    fixture.server.branch = 1;
    fixture.restart();
    fixture.client.replace_session(&mut fixture.storage, Some(Epoch { generation: 1, number: 1 })).unwrap();
    fixture.send_notice();
    run_for_seconds(fixture, 30);
}

fn run_query(fixture: &mut Fixture, query: Query) -> Result<Value, ClientError> {
    let read_id = fixture.start_read(query, Consistency::Available);
    run_for_seconds(fixture, 1);
    fixture.find_result(read_id).unwrap().map(convert_to_json)
}

fn read_record(fixture: &mut Fixture, id: &str) -> Result<Value, ClientError> {
    run_query(fixture, Query::Get { key: create_key(id) })
}

/// Returns a device that has released the records 0 to 299, and the last 200 writes, which its new server lacks.
fn create_rejoined_device() -> (Fixture, Vec<Write>) {
    let mut fixture = Fixture::create_online();
    (0..300).for_each(|index| _ = fixture.submit_write(&index.to_string(), Put, json!({"ward": index})));
    let page = fixture.client.list_writes(&fixture.storage, WriteFilter::Pending, None, 300).unwrap();
    let mut writes = Vec::from_iter(page.items.into_iter().map(|summary| summary.write));
    fixture.exchange_messages();
    fixture.seal_log();
    assert_eq!(fixture.client.get_status().outbox_write_count, 0);
    fixture.server = Server::default();
    writes.drain(..100).for_each(|write| _ = fixture.server.save_write(write, "own"));
    fixture.server.save_change(create_change("other", Put, json!({})));
    connect_to_new_branch(&mut fixture);
    (fixture, writes)
}

#[test]
fn only_the_reads_that_would_miss_a_released_write_wait_for_its_salvage() {
    let (mut fixture, writes) = create_rejoined_device();
    let (collection, (prefix, after, order, as_of)) = (COLLECTION.into(), Default::default());
    let list = Query::List { collection, prefix, after, limit: 1000, order, as_of };
    for _ in ["after the rejoin", "after a restart"] {
        assert_eq!(read_record(&mut fixture, "other"), Ok(json!({})));
        assert_eq!(read_record(&mut fixture, "0"), Ok(json!({"ward": 0})));
        assert_eq!(read_record(&mut fixture, "100"), RESTORING);
        assert_eq!(run_query(&mut fixture, list.clone()), RESTORING);
        connect_to_new_branch(&mut fixture);
    }
    writes.into_iter().for_each(|write| _ = fixture.server.save_write(write, "own"));
    run_for_seconds(&mut fixture, 2);
    assert_eq!(read_record(&mut fixture, "100"), Ok(json!({"ward": 100})));
    assert_eq!(run_query(&mut fixture, list).unwrap().as_array().unwrap().len(), 301);
}

#[test]
fn writes_that_never_return_block_their_records_for_an_hour_across_restarts() {
    let (mut fixture, _) = create_rejoined_device();
    run_for_seconds(&mut fixture, 3400);
    connect_to_new_branch(&mut fixture);
    assert_eq!(read_record(&mut fixture, "299"), RESTORING);
    run_for_seconds(&mut fixture, 300);
    assert_eq!(read_record(&mut fixture, "299"), Ok(Value::Null));
}

#[test]
fn version_from_another_branch_hides_no_write_of_the_current_one() {
    for release in [Release::V0_4, Release::V0_5] {
        check_versions_from_another_branch(release, false);
        check_versions_from_another_branch(release, true);
    }
}

fn check_versions_from_another_branch(server_release: Release, is_upgraded: bool) {
    let mut fixture = Fixture::create_online_with(server_release);
    let save_records = |server: &mut Server, ids: [&str; 4], ward| {
        ids.into_iter().for_each(|id| server.save_change(create_change(id, Put, json!({"ward": ward}))));
    };
    save_records(&mut fixture.server, ["shared", "other", "edited", "guarded"], 1);
    for (id, if_version) in [("shared", Some(1)), ("edited", None), ("guarded", Some(4))] {
        fixture.read_record(id).unwrap();
        let change = create_change(id, Patch, json!({"ward": 3}));
        fixture.submit_changes(vec![Change { if_version: if_version.map(WritePosition), ..change }]).unwrap();
    }

    fixture.server = Server::default();
    fixture.server.shared_position = WritePosition(1);
    if is_upgraded {
        fixture.downgrade_outbox(|_| {});
        fixture.restart();
    }
    save_records(&mut fixture.server, ["shared", "edited", "other", "guarded"], 2);
    fixture.client.replace_session(&mut fixture.storage, Some(Epoch { generation: 1, number: 1 })).unwrap();
    connect_to_new_branch(&mut fixture);

    let outcomes = Vec::from_iter(fixture.server.log[4..].iter().map(|entry| entry.outcome));
    assert_eq!(outcomes, [Outcome::Applied, Outcome::Overwrote, Outcome::Conflict]);
}

/// Returns a device whose server has version 2 of the record `a`, which the app has not read.
fn create_device_with_unread_record() -> Fixture {
    let mut fixture = Fixture::create_online();
    ["shared", "a"].into_iter().for_each(|id| fixture.server.save_change(create_change(id, Put, json!({"ward": 1}))));
    fixture
}

/// Connects to a branch that forks after position 1.
fn force_recovery(fixture: &mut Fixture) {
    fixture.server = Server::default();
    fixture.server.shared_position = WritePosition(1);
    fixture.server.save_change(create_change("shared", Put, json!({"ward": 1})));
    connect_to_new_branch(fixture);
}

/// Returns the position of the first change after the fork.
fn read_event_position(fixture: &mut Fixture) -> WritePosition {
    let query = Query::Changes { filter: ChangeFilter::default(), after: WritePosition(1), limit: 1 };
    let ReadValue::Entries(page) = fixture.read_output(query).unwrap().value else { panic!("expected entries") };
    page.items[0].position
}

fn save_conditional_put(fixture: &mut Fixture, id: &str, if_version: WritePosition) -> Outcome {
    let change = Change { if_version: Some(if_version), ..create_change(id, Put, json!({"ward": 3})) };
    fixture.submit_changes(vec![change]).unwrap();
    run_for_seconds(fixture, 5);
    fixture.server.log.last().unwrap().outcome
}

/// Gives `old_version` to another device's write to `a` in the new branch, and uses it as `if_version`.
fn check_reused_version(fixture: &mut Fixture, old_version: WritePosition) {
    while fixture.server.get_position() < old_version {
        fixture.server.save_change(create_change("a", Put, json!({"ward": 2})));
    }
    let outcome = save_conditional_put(fixture, "a", old_version);
    assert_eq!(outcome, Outcome::Conflict, "the stale if_version has replaced an unseen value");
}

#[test]
fn a_version_from_an_event_of_another_branch_matches_only_after_a_read() {
    let mut fixture = create_device_with_unread_record();
    let old_version = read_event_position(&mut fixture);
    force_recovery(&mut fixture);
    check_reused_version(&mut fixture, old_version);

    assert_eq!(fixture.read_record("a"), Ok(json!({"ward": 2})));
    assert_eq!(save_conditional_put(&mut fixture, "a", old_version), Outcome::Applied);
}

#[test]
fn a_version_from_a_receipt_of_another_branch_matches_no_other_write() {
    for (operation, is_sealed) in [Put, Patch].into_iter().cartesian_product([false, true]) {
        let mut fixture = create_device_with_unread_record();
        fixture.submit_write("a", operation, json!({"ward": 4}));
        let mut page = fixture.client.list_writes(&fixture.storage, WriteFilter::Pending, None, 1).unwrap();
        fixture.exchange_messages();
        let old_version = fixture.server.get_position();
        if is_sealed {
            fixture.seal_log();
        }
        force_recovery(&mut fixture);
        let receipt = fixture.server.save_write(page.items.remove(0).write, "own");
        assert!(receipt.position < old_version);
        check_reused_version(&mut fixture, old_version);
    }
}

#[test]
fn a_version_from_another_device_matches_no_other_write_if_this_device_was_in_its_branch() {
    let mut fixture = create_device_with_unread_record();
    force_recovery(&mut fixture);
    check_reused_version(&mut fixture, WritePosition(2));
}

#[test]
fn a_version_from_an_event_of_the_new_branch_matches() {
    let mut fixture = create_device_with_unread_record();
    force_recovery(&mut fixture);
    fixture.server.save_change(create_change("a", Put, json!({"ward": 2})));
    let version = read_event_position(&mut fixture);
    assert_eq!(save_conditional_put(&mut fixture, "a", version), Outcome::Applied);
}

#[test]
fn a_version_from_the_receipt_of_a_put_in_the_new_branch_matches() {
    for is_sealed in [false, true] {
        let mut fixture = create_device_with_unread_record();
        force_recovery(&mut fixture);
        fixture.submit_write("a", Put, json!({}));
        fixture.exchange_messages();
        if is_sealed {
            fixture.seal_log();
        }
        assert_eq!(save_conditional_put(&mut fixture, "a", WritePosition(2)), Outcome::Applied, "sealed: {is_sealed}");
    }
}

/// Known issue: a version does not name its branch, and this device has no bound on the positions of the old one.
#[test]
#[should_panic(expected = "the stale if_version has replaced an unseen value")]
fn a_stale_version_fails_on_a_device_that_was_not_in_its_branch() {
    let mut fixture = Fixture::create_offline();
    force_recovery(&mut fixture);
    check_reused_version(&mut fixture, WritePosition(2));
}

#[test]
fn a_stale_version_fails_after_a_read_of_a_lower_version() {
    let mut fixture = create_device_with_unread_record();
    fixture.server.save_change(create_change("a", Put, json!({"ward": 4})));
    fixture.read_record("a").unwrap();
    force_recovery(&mut fixture);
    fixture.server.save_change(create_change("a", Put, json!({"ward": 1})));
    assert_eq!(fixture.read_record("a"), Ok(json!({"ward": 1})));
    check_reused_version(&mut fixture, WritePosition(3));
}

#[test]
fn a_device_tells_a_server_of_0_4_the_markers_that_the_writes_of_another_branch_knew_of() {
    let mut fixture = Fixture::create_online_with(Release::V0_4);
    fixture.submit_write("uninformed", Put, json!({}));
    for (position, ids) in [(5, &["first", "second"][..]), (9, &["third"])] {
        fixture.notice.erased_position = WritePosition(position);
        fixture.send_notice();
        ids.iter().for_each(|id| _ = fixture.submit_write(id, Put, json!({})));
    }

    (fixture.server, fixture.notice.erased_position) = Default::default();
    connect_to_new_branch(&mut fixture);

    let ranges = fixture.server.informed_writes.iter();
    let actual = ranges.map(|range| (range.first.sequence, range.last_sequence, range.marker.position.0));
    assert_eq!(Vec::from_iter(actual), [(2, 3, 5), (4, 4, 9)]);
    assert_eq!(fixture.server.log.len(), 4);
}

#[test]
fn an_envelope_keeps_its_branch_and_its_marker() {
    let mut fixture = Fixture::create_online();
    for position in [0, 5] {
        fixture.notice.erased_position = WritePosition(position);
        fixture.send_notice();
        fixture.submit_write("1", Put, json!({}));
    }
    let expected = fixture.take_requests()[0].list_envelopes().unwrap();
    let markers = expected.iter().map(|envelope| envelope.context.known_marker.unwrap().position.0);
    assert_eq!(Vec::from_iter(markers), [0, 5]);

    fixture.restart();
    fixture.client.replace_session(&mut fixture.storage, Some(Epoch { generation: 1, number: 1 })).unwrap();
    fixture.notice.erased_position = WritePosition(9);
    fixture.send_notice();
    let mut requests = fixture.take_requests();
    fixture.deliver_reply(ClientReply::Logged { receipts: Vec::new() });
    requests.extend(fixture.take_requests());

    assert_eq!(requests.iter().filter_map(ClientRequest::list_envelopes).concat(), expected);
}

/// A salvaged marker covers each write of the new branch for which the log lists no knowledge of it (rule E7).
#[test]
fn a_creation_after_a_rejoin_with_an_empty_outbox_names_the_known_erasure() {
    let mut fixture = Fixture::create_online();
    fixture.notice.erased_position = WritePosition(5);
    fixture.send_notice();

    (fixture.server, fixture.notice.erased_position) = Default::default();
    fixture.client.replace_session(&mut fixture.storage, Some(Epoch { generation: 1, number: 1 })).unwrap();
    fixture.server.branch = 1;
    fixture.send_notice();
    fixture.exchange_messages();
    fixture.restart();
    fixture.client.replace_session(&mut fixture.storage, Some(Epoch { generation: 1, number: 1 })).unwrap();
    fixture.send_notice();
    for id in ["other", "read"] {
        fixture.server.save_change(create_change(id, Put, json!({"note": "old"})));
    }
    fixture.read_record("read").unwrap();
    fixture.submit_write("erased", Put, json!({"note": "new"}));
    // These may repeat or extend a value that the rollback has brought back.
    fixture.submit_write("read", Put, json!({"note": "old", "ward": 2}));
    fixture.submit_write("other", Patch, json!({"ward": 2}));

    let envelopes = fixture.take_requests().iter().filter_map(ClientRequest::list_envelopes).concat();
    assert_ne!(envelopes[0].context.branch, 0, "the device has not joined the new branch");
    let markers = Vec::from_iter(envelopes.into_iter().map(|envelope| envelope.context.earlier_markers));
    assert_eq!(markers, [vec![BranchPosition { branch: 0, position: WritePosition(5) }], vec![], vec![]]);
}

#[test]
fn a_write_before_the_first_session_belongs_to_the_branch_of_that_session() {
    let (mut fixture, first_epoch) = (Fixture::create_offline(), Epoch { generation: 1, number: 1 });
    fixture.submit_write("1", Put, json!({}));

    for epoch in [first_epoch, Epoch { generation: 2, number: 1 }] {
        fixture.restart();
        fixture.client.replace_session(&mut fixture.storage, Some(epoch)).unwrap();
        fixture.send_notice();
        let mut requests = fixture.take_requests();
        fixture.deliver_reply(ClientReply::Logged { receipts: Vec::new() });
        requests.extend(fixture.take_requests());

        let envelopes = requests.iter().filter_map(ClientRequest::list_envelopes).concat();
        assert_eq!(envelopes[0].context.branch, first_epoch.branch());
    }
}

#[test]
fn resolution_from_another_branch_closes_only_a_shared_conflict() {
    [Release::V0_4, Release::V0_5].into_iter().for_each(check_resolutions_from_another_branch);
}

fn check_resolutions_from_another_branch(server_release: Release) {
    let mut fixture = Fixture::create_online_with(server_release);
    for position in ["1", "2"] {
        let key = RecordKey { collection: RESOLVED_CONFLICT_COLLECTION.into(), id: position.into() };
        fixture.submit_changes(vec![Change::new(key, Put, "{}")]).unwrap();
    }

    fixture.server = Server::default();
    fixture.server.shared_position = WritePosition(1);
    for id in ["shared", "unreviewed"] {
        fixture.server.save_change(create_change(id, Patch, json!({"ward": 1})));
    }
    connect_to_new_branch(&mut fixture);

    let outcomes = Vec::from_iter(fixture.server.log[2..].iter().map(|entry| entry.outcome));
    assert_eq!(outcomes, [Outcome::Applied, Outcome::Conflict]);
}

#[test]
fn a_write_at_its_old_position_does_not_prove_that_the_earlier_ones_are_logged() {
    let mut fixture = Fixture::create_online();
    (0..100).for_each(|index| _ = fixture.submit_write(&index.to_string(), Put, json!({})));
    let page = fixture.client.list_writes(&fixture.storage, WriteFilter::Pending, None, 100).unwrap();
    fixture.exchange_messages();
    fixture.seal_log();

    // The stripe with the second write is lost, and all other writes keep their positions.
    fixture.server = Server::default();
    for (index, summary) in page.items.into_iter().enumerate() {
        match index {
            1 => fixture.server.save_change(create_change("other", Put, json!({}))),
            _ => _ = fixture.server.save_write(summary.write, "own"),
        }
    }
    connect_to_new_branch(&mut fixture);

    assert_eq!(["0", "1", "2"].map(|id| read_record(&mut fixture, id)), [Ok(json!({})), RESTORING, Ok(json!({}))]);
}

#[test]
fn a_confirmed_read_waits_for_a_saved_write_that_the_outbox_must_offer_again() {
    for is_restarted in [false, true] {
        let mut fixture = Fixture::create_online();
        fixture.submit_write("saved", Put, json!({"ward": 1}));
        fixture.exchange_messages();
        fixture.disconnect();
        fixture.submit_write("pending", Put, json!({}));
        fixture.server = Server::default();
        let epoch = Some(Epoch { generation: 1, number: 1 });
        fixture.client.replace_session(&mut fixture.storage, epoch).unwrap();
        if is_restarted {
            fixture.restart();
            fixture.client.replace_session(&mut fixture.storage, epoch).unwrap();
        }
        fixture.send_notice();
        let (collection, (prefix, after, order, as_of)) = (COLLECTION.into(), Default::default());
        let list = Query::List { collection, prefix, after, limit: 10, order, as_of };
        let [saved, pending] = ["saved", "pending"].map(|id| Query::Get { key: create_key(id) });

        // The server answers these before it admits any offer.
        let read_ids = [saved.clone(), list, pending].map(|query| fixture.start_read(query, Consistency::Confirmed));
        let mut requests = fixture.take_requests();
        requests.sort_by_key(|request| !matches!(request, ClientRequest::Read(_)));
        for request in requests {
            fixture.server.create_reply(request).into_iter().for_each(|reply| fixture.deliver_reply(reply));
        }

        let results = read_ids.map(|read_id| fixture.find_result(read_id).unwrap().map(convert_to_json));
        assert_eq!(results, [RESTORING, RESTORING, Ok(Value::Null)]);
        fixture.exchange_messages();
        let read_id = fixture.start_read(saved, Consistency::Confirmed);
        fixture.run_round_trip();
        assert_eq!(fixture.find_result(read_id).unwrap().map(convert_to_json), Ok(json!({"ward": 1})));
    }
}

/// Returns a device whose full site has its write to "logged", but not its earlier one, which puts "waiting" and patches
/// "edited".
fn create_device_with_gap() -> Fixture {
    let mut fixture = Fixture::create_online();
    fixture.server.save_change(create_change("edited", Put, json!({})));
    let changes =
        [("waiting", Put), ("edited", Patch)].map(|(id, operation)| create_change(id, operation, json!({"ward": 1})));
    fixture.submit_changes(changes.into()).unwrap();
    fixture.submit_write("logged", Put, json!({"ward": 1}));
    let page = fixture.client.list_writes(&fixture.storage, WriteFilter::Pending, None, 2).unwrap();
    fixture.exchange_messages();
    fixture.server = Server::default();
    fixture.server.save_change(create_change("edited", Put, json!({})));
    fixture.server.save_write(page.items[1].write.clone(), "own");
    fixture.client.replace_session(&mut fixture.storage, Some(Epoch { generation: 1, number: 1 })).unwrap();
    fixture.notice.space = Some(SiteSpace { is_full: true, ..SiteSpace::default() });
    fixture.send_notice();
    fixture
}

fn read_without_admission(
    fixture: &mut Fixture,
    id: &str,
    consistency: Consistency,
) -> Option<Result<Value, ClientError>> {
    let read_id = fixture.start_read(Query::Get { key: create_key(id) }, consistency);
    for request in fixture.take_requests() {
        if matches!(request, ClientRequest::Inquire(_) | ClientRequest::Read(_)) {
            let reply = fixture.server.create_reply(request).unwrap();
            fixture.deliver_reply(reply);
        }
    }
    fixture.find_result(read_id).map(|result| result.map(convert_to_json))
}

#[test]
fn a_read_is_refused_at_once_while_an_earlier_own_write_waits_for_space() {
    let mut fixture = create_device_with_gap();

    assert_eq!(read_without_admission(&mut fixture, "other", Consistency::Confirmed), Some(Ok(Value::Null)));
    assert_eq!(read_without_admission(&mut fixture, "waiting", Consistency::Confirmed), Some(RESTORING));
    assert_eq!(read_without_admission(&mut fixture, "logged", Consistency::Confirmed), Some(Ok(json!({"ward": 1}))));

    fixture.notice.space = None;
    connect_to_new_branch(&mut fixture);
    assert_eq!(read_record(&mut fixture, "waiting"), Ok(json!({"ward": 1})));
}

#[test]
fn the_device_answers_an_available_read_of_a_record_whose_put_waits_for_space() {
    let result = read_without_admission(&mut create_device_with_gap(), "waiting", Consistency::Available);
    assert_eq!(result, Some(Ok(json!({"ward": 1}))));
}

/// Known issue: no overlay can add an edit before a write that the log has.
#[test]
#[should_panic(expected = "the full site does not serve the read")]
fn a_full_site_serves_a_read_of_a_record_whose_write_waits_for_space() {
    let result = read_without_admission(&mut create_device_with_gap(), "edited", Consistency::Available);
    assert_eq!(result, Some(Ok(json!({"ward": 1}))), "the full site does not serve the read");
}

#[test]
fn no_read_lacks_a_saved_write_whose_salvage_takes_over_an_hour() {
    let (mut fixture, mut writes) = create_rejoined_device();
    fixture.server.is_salvage_pending = true;
    run_for_seconds(&mut fixture, 8000);
    assert_eq!(read_record(&mut fixture, "299"), RESTORING, "the read lacks the device's own saved write");

    fixture.server.save_write(writes.pop().unwrap(), "own");
    fixture.server.is_salvage_pending = false;
    run_for_seconds(&mut fixture, 3400);
    assert_eq!(["298", "299"].map(|id| read_record(&mut fixture, id)), [RESTORING, Ok(json!({"ward": 299}))]);
    run_for_seconds(&mut fixture, 300);
    assert_eq!(read_record(&mut fixture, "298"), Ok(Value::Null));
}

#[test]
fn a_salvaged_batch_does_not_bring_its_erased_record_into_the_cache() {
    let mut fixture = Fixture::create_online();
    let changes = ["erased", "kept"].map(|id| create_change(id, Put, json!({"ward": 1})));
    fixture.submit_changes(changes.into()).unwrap();
    let page = fixture.client.list_writes(&fixture.storage, WriteFilter::Pending, None, 1).unwrap();
    fixture.exchange_messages();
    fixture.server = Server::default();
    erase_record(&mut fixture, "erased");
    fixture.notice.erased_position = fixture.server.get_position();
    fixture.server.save_change(create_change("other", Put, json!({})));
    let mut salvaged = page.items[0].write.clone();
    salvaged.changes.remove(0);
    fixture.server.save_write(salvaged, "own");

    connect_to_new_branch(&mut fixture);
    fixture.seal_log();

    assert_eq!(fixture.client.get_status().outbox_write_count, 0);
    fixture.restart();
    assert_ne!(fixture.read_record("erased"), Ok(json!({"ward": 1})));
    connect_to_new_branch(&mut fixture);
    assert_eq!(["erased", "kept"].map(|id| read_record(&mut fixture, id)), [Ok(Value::Null), Ok(json!({"ward": 1}))]);
}
