use std::time::Duration;

use pallas_codec::entry::Operation::Put;
use pallas_wire::airtime::ByteCost;
use pallas_wire::client_message::{ClientReply, ClientRequest, RequestPace};
use pallas_wire::query::Query;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use super::fixture::{Fixture, TURN_BYTES, create_key};
use crate::{ClientError, Consistency};

const INTERVAL: Duration = Duration::from_millis(200);

fn set_pace(fixture: &mut Fixture, number: u64, cost: Option<ByteCost>) {
    let pace = cost.map(|cost| RequestPace { interval_ms: INTERVAL.as_millis() as u16, cost });
    fixture.deliver_reply(ClientReply::SetPace { number, pace });
}

#[test]
fn a_backlog_follows_its_first_write_in_turns_of_the_granted_size() {
    for is_log_lost in [false, true] {
        let mut fixture = Fixture::create_online();
        let mut write_ids = vec![fixture.submit_write("a", Put, json!({}))];
        fixture.exchange_messages();
        for size in [500; 100].into_iter().chain([100_000]).chain([500; 100]) {
            let text = Alphanumeric.sample_string(&mut fixture.rng, size);
            write_ids.push(fixture.submit_write("a", Put, json!({ "text": text })));
        }
        if is_log_lost {
            fixture.server = Default::default();
        }
        fixture.connect();

        let requests = fixture.take_requests();
        let [ClientRequest::Inquire(_), offer, ClientRequest::RequestTurn { write_count: 99 }] = &requests[..] else {
            panic!("unexpected requests {requests:?}")
        };
        assert_eq!(offer.list_writes()[0].id, write_ids[1]);
        assert_eq!(fixture.take_requests(), []);
        // An offer whose predecessor is missing waits on the server.
        for request in requests.iter().filter(|&request| !is_log_lost || request != offer) {
            let reply = fixture.server.create_reply(request.clone()).unwrap();
            fixture.deliver_reply(reply);
        }
        let turn = fixture.take_requests().pop().unwrap();
        let ClientRequest::Turn { envelopes, .. } = &turn else { panic!("unexpected request {turn:?}") };
        assert!(envelopes.0.len().abs_diff(TURN_BYTES as usize) < 600);
        let reply = fixture.server.create_reply(turn).unwrap();
        fixture.deliver_reply(reply);
        fixture.exchange_messages();

        assert_eq!(Vec::from_iter(fixture.server.log.iter().map(|entry| entry.write_id)), write_ids);
        assert_eq!(fixture.client.get_status().pending_write_count, 0);
    }
}

#[test]
fn paced_requests_wait_on_the_device_and_leave_together() {
    let mut fixture = Fixture::create_online();
    set_pace(&mut fixture, 2, Some(ByteCost::MIN));
    set_pace(&mut fixture, 1, None);
    for id in ["a", "b"] {
        fixture.submit_write(id, Put, json!({}));
        fixture.start_read(Query::Get { key: create_key(id) }, Consistency::Confirmed);
        assert_eq!(fixture.take_requests(), []);
    }
    fixture.now = fixture.now + INTERVAL;
    assert_eq!(fixture.client.next_deadline, Some(fixture.now));

    let requests = fixture.take_requests();

    assert_eq!(Vec::from_iter(requests.iter().map(|request| request.list_writes().len())), [0, 0, 2]);
    set_pace(&mut fixture, 3, None);
    fixture.submit_write("c", Put, json!({}));
    assert_eq!(fixture.take_requests().len(), 1);
}

#[test]
fn a_slow_device_sends_its_newest_read_first_and_none_that_has_timed_out() {
    let mut fixture = Fixture::create_online();
    set_pace(&mut fixture, 1, Some(ByteCost::from(8_000)));
    fixture.now = fixture.now + INTERVAL;
    let read_ids = ["a", "b"].map(|id| fixture.start_read(Query::Get { key: create_key(id) }, Consistency::Confirmed));

    let [ClientRequest::Read(read)] = &fixture.take_requests()[..] else { panic!("expected one read") };

    assert_eq!(read.query, Query::Get { key: create_key("b") });
    fixture.now = fixture.now + Duration::from_secs(600);
    assert_eq!(fixture.take_requests(), []);
    assert_eq!(fixture.find_result(read_ids[0]), Some(Err(ClientError::Timeout)));
}

#[test]
fn a_turn_carries_a_block_only_if_that_was_encoded_before_its_grant() {
    for is_late in [false, true] {
        let mut fixture = Fixture::create_online();
        let write_ids = Vec::from_iter((0..100).map(|_| {
            let text = Alphanumeric.sample_string(&mut fixture.rng, 500);
            fixture.submit_write("a", Put, json!({ "text": text }))
        }));
        for request in fixture.take_requests() {
            let is_turn_request = matches!(request, ClientRequest::RequestTurn { .. });
            let reply = fixture.server.create_reply(request).unwrap();
            fixture.deliver_reply(if is_turn_request {
                ClientReply::PrepareBlock { max_bytes: TURN_BYTES }
            } else {
                reply
            });
        }
        let encoded = fixture.block_job.take().or_else(|| fixture.client.take_block_job()).unwrap().run();

        if !is_late {
            fixture.client.handle_block_result(encoded.clone());
            let requests = fixture.take_requests();
            assert!(matches!(requests[..], [ClientRequest::BlockPrepared { .. }, ..]), "{requests:?}");
        }
        fixture.deliver_reply(ClientReply::TurnGranted { max_bytes: TURN_BYTES });
        let turn = fixture.take_requests().pop().unwrap();
        fixture.client.handle_block_result(encoded);

        assert_eq!(matches!(turn, ClientRequest::BlockTurn { .. }), !is_late, "{turn:?}");
        assert_eq!(fixture.take_requests(), []);
        let reply = fixture.server.create_reply(turn).unwrap();
        fixture.deliver_reply(reply);
        fixture.exchange_messages();
        assert_eq!(Vec::from_iter(fixture.server.log.iter().map(|entry| entry.write_id)), write_ids);
    }
}
