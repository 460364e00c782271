use pallas_codec::entry::Operation::{Increment, Put};
use pallas_codec::entry::Outcome;
use pallas_wire::client_message::ClientRequest;
use pallas_wire::write::Write;
use serde_json::json;

use super::fixture::{CREDIT_BYTES, Fixture, create_change};
use crate::{ClientError, REMEMBERED_IDEMPOTENCY_KEY_COUNT, WriteFilter, WriteRequest, WriteState};

#[test]
fn an_edit_after_a_lost_receipt_is_a_new_write() {
    let mut fixture = Fixture::create_online();
    let first_id = fixture.submit_write("a", Put, json!({"step": 1}));
    fixture.take_replies();
    fixture.restart();
    let second_id = fixture.submit_write("a", Put, json!({"step": 2}));
    fixture.connect();
    fixture.exchange_messages();
    let logged: Vec<_> = fixture.server.log.iter().map(|entry| (entry.write_id, &entry.value[..])).collect();
    assert_eq!(logged, [(first_id, &br#"{"step":1}"#[..]), (second_id, br#"{"step":2}"#)]);
}

#[test]
fn a_write_stays_in_the_outbox_until_it_is_sealed() {
    let mut fixture = Fixture::create_online();
    let write_id = fixture.submit_write("a", Put, json!({}));
    fixture.exchange_messages();
    let status = fixture.client.get_status();
    assert_eq!((status.pending_write_count, status.outbox_write_count), (0, 1));
    fixture.seal_log();
    fixture.restart();
    assert_eq!(fixture.client.get_status().outbox_write_count, 0);
    assert!(matches!(fixture.client.find_write(&fixture.storage, write_id), Ok(Some(WriteState::Saved(_)))));
}

#[test]
fn a_backlog_is_offered_within_the_credit() {
    let mut fixture = Fixture::create_online();
    for size in [1000; 20].into_iter().chain([100_000, 1000]) {
        fixture.submit_write("a", Put, json!({"text": "x".repeat(size)}));
    }
    let requests = fixture.take_requests();
    let [offer @ ClientRequest::Offer { .. }, ClientRequest::RequestTurn { .. }] = &requests[..] else {
        panic!("{} requests", requests.len())
    };
    assert!(offer.list_writes().iter().map(Write::size_bytes).sum::<usize>() <= CREDIT_BYTES as usize);
    assert_eq!(fixture.take_requests(), []);
    fixture.connect();
    fixture.exchange_messages();
    assert_eq!(fixture.server.log.len(), 22);
}

#[test]
fn the_newest_idempotency_keys_survive_a_restart() {
    let submit_write = |fixture: &mut Fixture, key: u64, id| {
        let request = WriteRequest {
            changes: vec![create_change(id, Put, json!({}))],
            time_ms: 0,
            idempotency_key: Some(key.to_string()),
        };
        fixture.client.submit_write(&mut fixture.storage, request)
    };
    let mut fixture = Fixture::create_offline();
    let write_ids: Vec<_> =
        (0..=REMEMBERED_IDEMPOTENCY_KEY_COUNT).map(|key| submit_write(&mut fixture, key, "a").unwrap()).collect();
    fixture.restart();
    assert_eq!(submit_write(&mut fixture, 1, "a"), Ok(write_ids[1]));
    assert!(matches!(submit_write(&mut fixture, 1, "b"), Err(ClientError::InvalidRequest(_))));
    assert_ne!(submit_write(&mut fixture, 0, "a").unwrap(), write_ids[0]);
}

#[test]
fn a_put_overwrites_only_a_version_that_its_author_has_not_read() {
    let mut fixture = Fixture::create_online();
    for (is_read_last, expected) in [(true, Outcome::Applied), (false, Outcome::Overwrote)] {
        fixture.server.save_change(create_change("a", Put, json!({})));
        if is_read_last {
            fixture.read_record("a").unwrap();
        }
        fixture.submit_write("a", Put, json!({}));
        fixture.exchange_messages();
        assert_eq!(fixture.server.log.last().unwrap().outcome, expected);
    }
}

#[test]
fn pending_and_rejected_writes_are_listed_in_pages() {
    let mut fixture = Fixture::create_offline();
    let write_ids = [Increment, Put, Increment].map(|operation| fixture.submit_write("a", operation, json!({"n": 1})));
    let list_ids = |fixture: &Fixture, filter, after| {
        let page = fixture.client.list_writes(&fixture.storage, filter, after, 2).unwrap();
        (Vec::from_iter(page.items.iter().map(|summary| summary.write.id)), page.next)
    };
    assert_eq!(list_ids(&fixture, WriteFilter::Pending, None), (write_ids[..2].to_vec(), Some(1)));
    assert_eq!(list_ids(&fixture, WriteFilter::Pending, Some(1)), (vec![write_ids[2]], None));
    fixture.connect();
    fixture.exchange_messages();
    fixture.seal_log();
    assert_eq!(list_ids(&fixture, WriteFilter::Pending, None), (vec![], None));
    assert_eq!(list_ids(&fixture, WriteFilter::Rejected, None), (vec![write_ids[0]], None));
}
