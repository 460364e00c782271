//! A subscription holds the newest attachments of its records.

use pallas_codec::entry::Operation::{Delete, Put};
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, AttachmentKey};
use pallas_wire::client_message::{ClientReply, ClientRequest};
use pallas_wire::erasure::{ErasureMarker, ErasureReason};
use pallas_wire::query::Query;
use pallas_wire::write::Change;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use super::erasure::announce_erasures;
use super::fixture::{COLLECTION, Fixture, create_change, create_identity};
use super::subscriptions::subscribe_to_prefix;
use crate::storage::Table;
use crate::{Client, ClientError, Consistency, ReadValue};

const PHOTO_BYTES: usize = 10_000;

/// Saves the record `id` and a new version of its photo.
fn save_photo(fixture: &mut Fixture, id: &str, size: usize) -> Attachment {
    let (key, upload_id) = (AttachmentKey::new(COLLECTION, id, "photo"), format!("{:032x}", fixture.server.log.len()));
    let attachment = Attachment { key, content_type: "image/jpeg".into(), size, upload_id };
    fixture.server.save_change(create_change(id, Put, json!({})));
    for offset in (0..size).step_by(ATTACHMENT_CHUNK_BYTES) {
        let chunk = vec![0xff; ATTACHMENT_CHUNK_BYTES.min(size - offset)];
        fixture.server.save_change(Change::new(attachment.create_chunk_key(offset), Put, chunk));
    }
    fixture.server.save_change(attachment.create_change(attachment.key.create_descriptor_key()));
    attachment
}

/// Subscribes to the records whose ids start with "a".
fn subscribe(fixture: &mut Fixture, max_bytes: usize) {
    subscribe_to_prefix(fixture, "a");
    fixture.client.set_attachment_limit(&mut fixture.storage, "ward", max_bytes as u64).unwrap();
    fixture.send_notice();
}

/// Returns whether the offline device has the descriptor and every chunk of `attachment`.
fn has_attachment(fixture: &mut Fixture, attachment: &Attachment) -> bool {
    let descriptor = fixture.run_query(Query::Get { key: attachment.key.create_descriptor_key() });
    descriptor == Ok(serde_json::to_value(attachment).unwrap())
        && (0..attachment.size).step_by(ATTACHMENT_CHUNK_BYTES).all(|offset| {
            let chunk = fixture.read_output(Query::Get { key: attachment.create_chunk_key(offset) });
            chunk.is_ok_and(|output| matches!(output.value, ReadValue::Record(Some(_))))
        })
}

#[test]
fn the_newest_attachments_that_fit_survive_other_reads_and_a_restart() {
    let mut fixture = Fixture::create_online();
    fixture.storage.cache_capacity_bytes = Some(3000);
    let sizes = [("a0", 1), ("a1", 1), ("a2", 1), ("b0", 1), ("a3", 3)];
    let photos = sizes.map(|(id, factor)| save_photo(&mut fixture, id, factor * PHOTO_BYTES));
    subscribe(&mut fixture, 2 * PHOTO_BYTES);
    fixture.exchange_messages();

    fixture.restart();
    fixture.connect();
    for number in 0..100 {
        fixture.server.save_change(create_change(&format!("c{number}"), Put, json!({"text": "x".repeat(200)})));
        fixture.read_record(&format!("c{number}")).unwrap();
    }

    let status = fixture.client.list_subscriptions().pop().unwrap().attachments.unwrap();
    assert_eq!((status.stored_count, status.stored_bytes, status.is_complete), (2, 2 * PHOTO_BYTES as u64, true));
    fixture.restart();
    assert_eq!(photos.map(|photo| has_attachment(&mut fixture, &photo)), [false, true, true, false, false]);
}

#[test]
fn the_deletion_of_an_unsubscribed_record_leaves_no_descriptor_in_an_answer() {
    let mut fixture = Fixture::create_online();
    let photo = save_photo(&mut fixture, "b", PHOTO_BYTES);
    subscribe(&mut fixture, PHOTO_BYTES);
    fixture.exchange_messages();

    fixture.server.save_change(create_change("b", Delete, Value::Null));
    fixture.exchange_messages();

    fixture.restart();
    assert_eq!(fixture.run_query(Query::Get { key: photo.key.create_descriptor_key() }), Err(ClientError::Offline));
}

#[test]
fn an_attachment_that_returns_with_its_record_is_held_again() {
    let mut fixture = Fixture::create_online();
    let photo = save_photo(&mut fixture, "a", PHOTO_BYTES);
    subscribe(&mut fixture, PHOTO_BYTES);
    for (operation, value, is_held) in [(Put, json!({}), true), (Delete, Value::Null, false), (Put, json!({}), true)] {
        fixture.server.save_change(create_change("a", operation, value));
        fixture.connect();
        fixture.exchange_messages();
        fixture.restart();
        assert_eq!(has_attachment(&mut fixture, &photo), is_held, "after {operation:?}");
    }
}

#[test]
fn the_erasure_of_a_replaced_upload_updates_its_viewed_descriptor() {
    let mut fixture = Fixture::create_online();
    let first = save_photo(&mut fixture, "a", PHOTO_BYTES);
    assert!(has_attachment(&mut fixture, &first));
    let second = save_photo(&mut fixture, "a", PHOTO_BYTES);

    let keys = [first.create_progress_key(), first.create_chunk_key(0)];
    let changes = ErasureMarker::create_changes("1".into(), ErasureReason::Record, &keys);
    changes.into_iter().for_each(|change| fixture.server.save_change(change));
    announce_erasures(&mut fixture);
    fixture.exchange_messages();

    fixture.restart();
    let descriptor = fixture.run_query(Query::Get { key: first.key.create_descriptor_key() });
    assert_eq!(descriptor, Ok(serde_json::to_value(second).unwrap()));
    assert!(fixture.storage.sum_value_bytes(Table::Cache) < PHOTO_BYTES as u64);
}

#[test]
fn a_held_chunk_is_read_without_the_server_until_an_erasure_is_announced() {
    let mut fixture = Fixture::create_online();
    let photo = save_photo(&mut fixture, "a", PHOTO_BYTES);
    subscribe(&mut fixture, PHOTO_BYTES);
    fixture.exchange_messages();
    let is_read_locally = |fixture: &mut Fixture| {
        let read_id = fixture.start_read(Query::Get { key: photo.create_chunk_key(0) }, Consistency::Stale);
        fixture.find_result(read_id).is_some()
    };

    assert!(is_read_locally(&mut fixture));
    announce_erasures(&mut fixture);
    assert!(!is_read_locally(&mut fixture));
}

#[test]
fn an_interrupted_download_continues_after_its_stored_chunks() {
    let mut fixture = Fixture::create_online();
    let photo = save_photo(&mut fixture, "a", 12 * ATTACHMENT_CHUNK_BYTES);
    subscribe(&mut fixture, photo.size);
    let has_begun = (0..100).any(|_| {
        fixture.now = fixture.now + std::time::Duration::from_millis(100);
        fixture.run_round_trip();
        fixture.storage.sum_value_bytes(Table::Cache) > 4 * ATTACHMENT_CHUNK_BYTES as u64
    });
    assert!(has_begun);

    fixture.restart();
    fixture.connect();

    let is_resumed = |request: &ClientRequest| matches!(request, ClientRequest::Read(read) if matches!(&read.query, Query::Snapshot(query) if query.after.is_some()));
    let requests = fixture.take_requests();
    assert!(requests.iter().any(is_resumed), "{requests:?}");
    fixture.connect();
    fixture.exchange_messages();
    fixture.disconnect();
    assert!(has_attachment(&mut fixture, &photo));
}

#[test]
fn new_records_take_the_space_of_the_oldest_held_attachments() {
    let mut fixture = Fixture::create_online();
    fixture.storage.capacity_bytes = Some(48_000);
    let photos = ["a0", "a1", "a2", "a3"].map(|id| save_photo(&mut fixture, id, PHOTO_BYTES));
    subscribe(&mut fixture, 100 * PHOTO_BYTES);
    fixture.exchange_messages();

    for number in 4..24 {
        let text = Alphanumeric.sample_string(&mut fixture.rng, 1000);
        fixture.server.save_change(create_change(&format!("a{number}"), Put, json!({"text": text})));
    }
    fixture.exchange_messages();

    let status = fixture.client.list_subscriptions().pop().unwrap();
    assert_eq!((status.position, status.error), (Some(fixture.server.get_position()), None));
    fixture.restart();
    assert_eq!(photos.map(|photo| has_attachment(&mut fixture, &photo)), [false, false, true, true]);
}

#[test]
fn the_end_of_a_subscription_or_of_access_removes_the_held_chunks() {
    let remove_subscription = |fixture: &mut Fixture| {
        fixture.client.set_subscription(&mut fixture.storage, "ward", None).unwrap();
        fixture.client.set_attachment_limit(&mut fixture.storage, "ward", 0).unwrap();
        fixture.exchange_messages();
    };
    let narrow_role = |fixture: &mut Fixture| {
        let mut identity = create_identity();
        identity.access.read = ["stock".to_owned()].into_iter().collect();
        fixture.client = Client::load(identity, &mut fixture.storage, &mut fixture.rng).unwrap();
    };
    let revoke = |fixture: &mut Fixture| fixture.deliver_reply(ClientReply::Revoked);
    for (index, end_access) in [remove_subscription, narrow_role, revoke].into_iter().enumerate() {
        let mut fixture = Fixture::create_online();
        fixture.storage.slice_row_count = Some(2);
        (0..8).for_each(|number| _ = save_photo(&mut fixture, &format!("a{number}"), PHOTO_BYTES));
        subscribe(&mut fixture, 8 * PHOTO_BYTES);
        fixture.exchange_messages();
        assert!(fixture.storage.sum_value_bytes(Table::Cache) > 8 * PHOTO_BYTES as u64);

        end_access(&mut fixture);

        let byte_counts = [Table::Cache, Table::Subscribed].map(|table| fixture.storage.sum_value_bytes(table));
        assert!(byte_counts[0] < PHOTO_BYTES as u64 && byte_counts[1] < 1000, "case {index}: {byte_counts:?}");
    }
}
