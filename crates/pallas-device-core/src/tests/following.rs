//! Subscriptions and change streams on frames (rule W8), and on a server that sends none.

use std::time::Duration;

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::{ClientReply, ClientRequest, ReadRefusal};
use pallas_wire::compatibility::Release;
use pallas_wire::query::{ChangeFilter, Query};
use serde_json::{Value, json};

use super::fixture::{Fixture, create_change};
use super::subscriptions::{list_records, subscribe_to_prefix};
use crate::{ClientError, Consistency, Read, ReadId, ReadValue};

const NOTES: &str = "fever since Monday, no cough, drinks well, seen with her mother";

fn save_card(fixture: &mut Fixture, id: &str, weight: u32) {
    fixture.server.save_change(create_change(id, Put, json!({"notes": NOTES, "weight": weight})));
}

fn create_subscriber(server_release: Release) -> Fixture {
    let mut fixture = Fixture::create_online_with(server_release);
    ["a", "b"].into_iter().for_each(|id| save_card(&mut fixture, id, 1));
    subscribe_to_prefix(&mut fixture, "");
    fixture.exchange_messages();
    fixture
}

/// Runs round trips without notices or timers, and returns the requests.
fn record_requests(fixture: &mut Fixture) -> Vec<ClientRequest> {
    fixture.server.requests = Some(Vec::new());
    (0..5).for_each(|_| fixture.run_round_trip());
    fixture.server.requests.take().unwrap()
}

fn list_weights_offline(fixture: &mut Fixture) -> Vec<u64> {
    fixture.restart();
    let records = list_records(fixture, "").unwrap();
    records.as_array().unwrap().iter().map(|record| record[1]["weight"].as_u64().unwrap()).collect()
}

fn start_stream_read(fixture: &mut Fixture, after: u64) -> ReadId {
    let query = Query::Changes { filter: ChangeFilter::default(), after: WritePosition(after), limit: 100 };
    let read = Read { is_stream: true, timeout: Duration::from_hours(9), ..Read::new(query, Consistency::Confirmed) };
    fixture.client.start_read(fixture.now, &mut fixture.storage, read).unwrap()
}

fn find_positions(fixture: &Fixture, read_id: ReadId) -> Option<Vec<u64>> {
    let ReadValue::Entries(page) = fixture.find_result(read_id)?.unwrap().value else { unreachable!() };
    Some(page.items.iter().map(|entry| entry.position.0).collect())
}

fn get_age_seconds(fixture: &mut Fixture, time_seconds: i64) -> Option<u64> {
    (fixture.client.ages.now, fixture.client.ages.time_ms) = (fixture.now, 1000 * time_seconds);
    fixture.client.list_subscriptions()[0].age.map(|age| age.as_secs())
}

#[test]
fn a_subscription_sends_nothing_but_the_receipts_of_its_frames() {
    let mut fixture = create_subscriber(Release::CURRENT);
    save_card(&mut fixture, "a", 2);
    let requests = record_requests(&mut fixture);
    assert!(matches!(&requests[..], [ClientRequest::FrameReceived(receipt)] if receipt.lost_bases.is_empty()));
    assert_eq!(list_weights_offline(&mut fixture), [2, 1]);
}

#[test]
fn a_delta_without_its_base_holds_the_position_until_the_record_has_arrived() {
    let mut fixture = create_subscriber(Release::CURRENT);
    fixture.server.delays_frames = true;
    fixture.server.save_change(create_change("a", Patch, json!({"notes": NOTES.to_uppercase()})));
    fixture.read_record("a").unwrap();
    ["a", "b"].into_iter().for_each(|id| save_card(&mut fixture, id, 2));
    fixture.server.delays_frames = false;
    fixture.run_round_trip();
    assert_eq!(fixture.client.list_subscriptions()[0].position, Some(WritePosition(2)));

    let requests = record_requests(&mut fixture);
    let [ClientRequest::FrameReceived(receipt), ClientRequest::FrameReceived(_)] = &requests[..] else {
        panic!("{requests:?}");
    };
    assert!(matches!(&receipt.lost_bases[..], [(_, id)] if id == "a"));
    fixture.restart();
    assert_eq!(fixture.read_record("a"), Ok(json!({"notes": NOTES, "weight": 2})));
    assert_eq!(list_weights_offline(&mut fixture), [2, 2]);
}

#[test]
fn a_frame_that_is_lost_with_its_connection_is_followed_from_the_same_position() {
    let mut fixture = create_subscriber(Release::CURRENT);
    save_card(&mut fixture, "a", 2);
    assert!(matches!(fixture.take_replies()[..], [ClientReply::Frame(_)]));
    save_card(&mut fixture, "b", 3);
    fixture.connect();
    assert!(!record_requests(&mut fixture).iter().any(|request| matches!(request, ClientRequest::Read(_))));
    assert_eq!(list_weights_offline(&mut fixture), [2, 3]);
}

#[test]
fn a_subscription_whose_follow_has_ended_catches_up_and_is_followed_again() {
    let mut fixture = create_subscriber(Release::CURRENT);
    save_card(&mut fixture, "a", 2);
    fixture.server.ended_follow = Some(0);
    fixture.exchange_messages();
    save_card(&mut fixture, "b", 3);
    assert!(matches!(record_requests(&mut fixture)[..], [ClientRequest::FrameReceived(_)]));
    assert_eq!(list_weights_offline(&mut fixture), [2, 3]);
}

#[test]
fn a_server_of_0_4_is_polled_after_each_notice() {
    let mut fixture = create_subscriber(Release::V0_4);
    let read_id = start_stream_read(&mut fixture, 2);
    assert_eq!((record_requests(&mut fixture), find_positions(&fixture, read_id)), (Vec::new(), None));
    save_card(&mut fixture, "a", 2);
    fixture.send_notice();
    fixture.now = fixture.now + Duration::from_secs(5);
    let requests = record_requests(&mut fixture);
    assert!(requests.iter().all(|request| matches!(request, ClientRequest::Read(_) | ClientRequest::WatchSaved(_))));
    assert_eq!(find_positions(&fixture, read_id), Some(vec![3]));
    assert_eq!(list_weights_offline(&mut fixture), [2, 1]);
}

#[test]
fn a_stream_keeps_the_frames_between_two_reads() {
    let mut fixture = create_subscriber(Release::CURRENT);
    let read_id = start_stream_read(&mut fixture, 1);
    record_requests(&mut fixture);
    assert_eq!(find_positions(&fixture, read_id), Some(vec![2]));
    for weight in 2..5 {
        save_card(&mut fixture, "a", weight);
        fixture.run_round_trip();
    }
    let read_id = start_stream_read(&mut fixture, 2);
    assert!(matches!(record_requests(&mut fixture)[..], [ClientRequest::FrameReceived(_)]));
    assert_eq!(find_positions(&fixture, read_id), Some(vec![3, 4, 5]));
}

#[test]
fn a_revocation_ends_a_stream_that_awaits_a_frame() {
    let mut fixture = create_subscriber(Release::CURRENT);
    let read_id = start_stream_read(&mut fixture, 2);
    fixture.take_requests();
    fixture.deliver_reply(ClientReply::Revoked);
    fixture.run_round_trip();
    assert_eq!(fixture.find_result(read_id), Some(Err(ClientError::Refused(ReadRefusal::Forbidden))));
}

#[test]
fn the_age_counts_from_the_last_frame_through_a_sleep_a_clock_change_and_a_restart() {
    let mut fixture = create_subscriber(Release::CURRENT);
    fixture.advance_time(Duration::from_secs(100));
    assert_eq!(get_age_seconds(&mut fixture, 100), Some(100));
    save_card(&mut fixture, "a", 2);
    record_requests(&mut fixture);
    fixture.advance_time(Duration::from_secs(7));
    let ages = [107, 900, 0].map(|time_seconds| get_age_seconds(&mut fixture, time_seconds));
    assert_eq!(ages, [Some(7), Some(800), Some(7)]);
    fixture.restart();
    assert_eq!([900, 0].map(|time_seconds| get_age_seconds(&mut fixture, time_seconds)), [Some(800), None]);
}

#[test]
fn the_age_under_a_server_of_0_4_grows_only_without_that_server() {
    let mut fixture = create_subscriber(Release::V0_4);
    fixture.advance_time(Duration::from_secs(100));
    fixture.disconnect();
    fixture.advance_time(Duration::from_secs(7));
    assert_eq!(get_age_seconds(&mut fixture, 0), Some(7));
}

#[test]
fn a_frame_with_a_deletion_that_an_own_saved_edit_refutes_leaves_the_record_readable() {
    let mut fixture = create_subscriber(Release::CURRENT);
    fixture.server.save_change(create_change("a", Delete, Value::Null));
    let frame = fixture.take_replies().pop().unwrap();
    save_card(&mut fixture, "a", 2);
    fixture.submit_write("a", Patch, json!({"weight": 3}));
    fixture.run_round_trip();
    fixture.deliver_reply(frame);
    fixture.restart();
    assert_eq!(fixture.read_record("a"), Ok(json!({"notes": NOTES, "weight": 3})));
}

#[test]
fn a_refused_fetch_does_not_hold_a_receipt() {
    let mut fixture = create_subscriber(Release::CURRENT);
    fixture.server.delays_frames = true;
    save_card(&mut fixture, "c", 1);
    fixture.submit_write("c", Patch, json!({"weight": 2}));
    fixture.run_round_trip();
    let [ClientRequest::Read(fetch)] = &fixture.take_requests()[..] else { panic!("expected a fetch") };
    assert_eq!(fixture.client.get_status().pending_write_count, 1);
    fixture.deliver_reply(ClientReply::Read { read_id: fetch.read_id, result: Err(ReadRefusal::Overloaded) });
    assert_eq!(fixture.client.get_status().pending_write_count, 0);
}
