//! A store that is short of space degrades: it deletes nothing for a read, and never returns an older state.

use pallas_codec::entry::Operation::{Delete, Patch, Put};
use pallas_codec::entry::{Outcome, RecordKey};
use pallas_codec::signing::SigningKey;
use pallas_wire::attachment::{Attachment, AttachmentKey};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::identity::{Site, SiteId};
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, Selection};
use pallas_wire::write::Change;
use rand::Rng;
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, create_change, create_identity, create_key};
use super::subscriptions::{list_records, subscribe_to_prefix};
use crate::acceptor::AcceptorConfig;
use crate::storage::Table;
use crate::{ClientError, Device, WriteRequest};

/// The texts are random, so that packs do not make the records much smaller.
fn save_records(fixture: &mut Fixture, prefix: &str, record_count: usize) {
    for index in 0..record_count {
        let text = String::from_iter((1..100).map(|_| fixture.rng.random_range('#'..='~')).filter(|&c| c != '\\'));
        fixture.server.save_change(create_change(
            &format!("{prefix}{index}"),
            Put,
            json!({"text": format!("x{text}")}),
        ));
    }
    fixture.send_notice();
}

fn set_subscription(fixture: &mut Fixture, name: &str, prefix: Option<&str>) {
    let selection = prefix.map(|prefix| Selection::Prefix { collection: COLLECTION.into(), prefix: prefix.into() });
    fixture.client.set_subscription(&mut fixture.storage, name, selection).unwrap();
    fixture.exchange_messages();
}

fn set_free_bytes(fixture: &mut Fixture, free_bytes: u64) {
    let used_bytes: u64 = Table::ALL.map(|table| fixture.storage.sum_value_bytes(table)).iter().sum();
    fixture.storage.capacity_bytes = Some(used_bytes + free_bytes);
}

fn count_records(fixture: &mut Fixture, prefix: &str) -> Result<usize, ClientError> {
    list_records(fixture, prefix).map(|records| records.as_array().unwrap().len())
}

/// Returns a device whose subscriptions "all" and "part" share `record_count` records.
fn create_double_subscriber(record_count: usize) -> Fixture {
    let mut fixture = Fixture::create_online();
    save_records(&mut fixture, "a", record_count);
    set_subscription(&mut fixture, "all", Some(""));
    set_subscription(&mut fixture, "part", Some("a"));
    fixture
}

#[test]
fn a_read_deletes_nothing_and_counts_as_seen_at_any_free_space() {
    for (free_bytes, is_online) in itertools::iproduct!([0, 1, 50, 200, 100_000], [false, true]) {
        let mut fixture = Fixture::create_online();
        ["a", "b"].into_iter().for_each(|prefix| save_records(&mut fixture, prefix, 20));
        subscribe_to_prefix(&mut fixture, "a");
        let cached = fixture.read_record("b0");
        save_records(&mut fixture, "c", 1);
        set_free_bytes(&mut fixture, free_bytes);
        if !is_online {
            fixture.disconnect();
        }
        for _ in 0..2 {
            assert_eq!(count_records(&mut fixture, "a"), Ok(20), "{free_bytes} bytes, online: {is_online}");
            assert_eq!(fixture.read_record("b0"), cached, "{free_bytes} bytes, online: {is_online}");
            fixture.disconnect();
        }
        fixture.storage.capacity_bytes = None;
        fixture.submit_write("a1", Put, json!({}));
        fixture.connect();
        fixture.exchange_messages();
        assert_eq!(fixture.server.log.last().unwrap().outcome, Outcome::Applied);
    }
}

#[test]
fn of_two_overlapping_subscriptions_only_the_larger_one_fails() {
    let mut fixture = create_double_subscriber(20);
    save_records(&mut fixture, "b", 20);
    fixture.exchange_messages();
    set_free_bytes(&mut fixture, 0);
    save_records(&mut fixture, "aa", 1);
    fixture.now = fixture.now + std::time::Duration::from_secs(5);
    fixture.run_round_trip();
    fixture.restart();
    assert_eq!(count_records(&mut fixture, "a"), Ok(21));
    assert_eq!(count_records(&mut fixture, ""), Err(ClientError::Offline));
}

#[test]
fn overlapping_subscriptions_fail_without_recursion_if_no_row_can_be_written() {
    let run_scenario = || {
        let mut fixture = create_double_subscriber(500);
        fixture.storage.capacity_bytes = Some(0);
        save_records(&mut fixture, "aa", 1);
        fixture.exchange_messages();
        Vec::from_iter(fixture.client.list_subscriptions().into_iter().map(|status| status.error))
    };
    let errors = std::thread::Builder::new().stack_size(256 << 10).spawn(run_scenario).unwrap().join().unwrap();
    assert_eq!(errors, vec![Some(ClientError::StorageFull); 2]);
}

#[test]
fn removing_a_subscription_without_free_space_leaves_the_other_complete() {
    let mut fixture = create_double_subscriber(20);
    fixture.disconnect();
    fixture.storage.capacity_bytes = Some(0);
    set_subscription(&mut fixture, "part", None);
    fixture.restart();
    assert_eq!(count_records(&mut fixture, ""), Ok(20));

    // The next subscription reuses the slot, and must not inherit its records.
    fixture.storage.capacity_bytes = None;
    fixture.connect();
    set_subscription(&mut fixture, "next", Some("b"));
    set_subscription(&mut fixture, "all", None);
    assert!(fixture.client.list_subscriptions()[0].position.is_some());
    assert!(fixture.storage.sum_value_bytes(Table::Subscribed) < 100);
}

#[test]
fn a_subscription_that_did_not_fit_evicts_nothing_until_it_fits() {
    let mut fixture = Fixture::create_online();
    [("a", 1000), ("b", 1)].into_iter().for_each(|(prefix, count)| save_records(&mut fixture, prefix, count));
    set_free_bytes(&mut fixture, 39_000);
    set_subscription(&mut fixture, "ward", Some("a"));
    let cached = fixture.read_record("b0");
    fixture.exchange_messages();
    assert_eq!(fixture.client.list_subscriptions()[0].error, Some(ClientError::StorageFull));
    fixture.disconnect();
    assert_eq!(fixture.read_record("b0"), cached);

    (260..1000).for_each(|index| fixture.server.save_change(create_change(&format!("a{index}"), Delete, Value::Null)));
    fixture.connect();
    fixture.take_requests();
    fixture.now = fixture.client.next_deadline.unwrap();
    fixture.exchange_messages();
    fixture.disconnect();
    assert_eq!(count_records(&mut fixture, "a"), Ok(260));
}

#[test]
fn reconnections_do_not_postpone_the_reload_of_a_subscription_that_did_not_fit() {
    let mut fixture = Fixture::create_online();
    save_records(&mut fixture, "a", 20);
    set_free_bytes(&mut fixture, 1000);
    subscribe_to_prefix(&mut fixture, "a");
    (0..3).for_each(|_| fixture.run_round_trip());
    fixture.storage.capacity_bytes = None;
    for expected_error in [Some(ClientError::StorageFull), Some(ClientError::StorageFull), None] {
        fixture.connect();
        fixture.advance_time(std::time::Duration::ZERO);
        fixture.now = fixture.now + std::time::Duration::from_secs(4);
        (0..3).for_each(|_| fixture.run_round_trip());
        assert_eq!(fixture.client.list_subscriptions()[0].error, expected_error);
    }
}

/// Returns a subscriber of 20 records that has no space for 5 new ones, because the saved `change` fills its outbox.
fn create_subscriber_with_full_outbox(change: Change) -> Fixture {
    let mut fixture = Fixture::create_online();
    save_records(&mut fixture, "a", 20);
    set_subscription(&mut fixture, "ward", Some("a"));
    fixture.disconnect();
    fixture.submit_changes(vec![change]).unwrap();
    set_free_bytes(&mut fixture, 200);
    fixture.storage.outbox_share_bytes = Some(0);
    save_records(&mut fixture, "aa", 5);
    fixture.server.save_change(create_change("ab", Put, json!({"text": "x".repeat(100)})));
    fixture.connect();
    (0..4).for_each(|_| fixture.run_round_trip());
    fixture
}

fn generate_text_value() -> Value {
    json!({"text": String::from_iter((0..1000u32).map(|index| index.wrapping_mul(2_654_435_761).to_string()))})
}

#[test]
fn a_subscription_waits_for_the_space_that_the_outbox_has_taken() {
    let mut fixture = create_subscriber_with_full_outbox(create_change("b", Put, generate_text_value()));
    assert_eq!(fixture.client.list_subscriptions()[0].error, Some(ClientError::StorageFull));
    fixture.disconnect();
    assert_eq!(count_records(&mut fixture, "a"), Ok(20));

    fixture.connect();
    fixture.seal_log();
    fixture.disconnect();
    assert_eq!(count_records(&mut fixture, "a"), Ok(26));
    assert_eq!(fixture.client.list_subscriptions()[0].error, None);
}

#[test]
fn a_subscription_does_not_wait_for_an_outbox_that_waits_for_it() {
    let mut fixture = create_subscriber_with_full_outbox(create_change("ab", Patch, generate_text_value()));
    fixture.announce_seal();
    for _ in 0..4 {
        fixture.now = fixture.now + std::time::Duration::from_secs(5);
        fixture.run_round_trip();
    }
    assert_eq!(fixture.client.get_status().outbox_write_count, 0);
}

#[test]
fn a_full_outbox_drains_after_a_subscribed_index_is_redefined() {
    let mut fixture = Fixture::create_online();
    let define_index = |fixture: &mut Fixture, text| {
        let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "texts".into() };
        let definition = json!({"collection": COLLECTION, "field": "text", "text": text});
        fixture.server.save_change(Change::new(key, Put, definition.to_string()));
    };
    define_index(&mut fixture, "folded");
    save_records(&mut fixture, "a", 20);
    let selection = Selection::Index { name: "texts".into(), condition: IndexCondition::Prefix("x".into()) };
    fixture.client.set_subscription(&mut fixture.storage, "ward", Some(selection)).unwrap();
    fixture.exchange_messages();
    fixture.disconnect();
    fixture.submit_write("a0", Put, generate_text_value());
    set_free_bytes(&mut fixture, 200);
    fixture.storage.outbox_share_bytes = Some(0);
    define_index(&mut fixture, "words");

    fixture.connect();
    for _ in 0..12 {
        fixture.now = fixture.now + std::time::Duration::from_secs(5);
        fixture.run_round_trip();
        fixture.announce_seal();
    }

    assert_eq!(fixture.client.get_status().outbox_write_count, 0);
    assert_eq!(fixture.client.list_subscriptions()[0].position, Some(fixture.server.get_position()));
}

#[test]
fn no_number_of_evictions_restores_an_own_older_put() {
    let mut fixture = Fixture::create_online();
    let ids = Vec::from_iter((0..600).map(|index| format!("a{index}")));
    fixture.submit_changes(ids.iter().map(|id| create_change(id, Put, json!({"n": 1}))).collect()).unwrap();
    fixture.exchange_messages();
    ids.iter().for_each(|id| fixture.server.save_change(create_change(id, Patch, json!({"n": 2}))));
    assert_eq!(count_records(&mut fixture, "a"), Ok(600));
    fixture.storage.cache_capacity_bytes = Some(100);
    fixture.read_record("b").unwrap();
    fixture.restart();
    for id in ids {
        assert_ne!(fixture.read_record(&id), Ok(json!({"n": 1})), "{id}");
    }
}

#[test]
fn a_delayed_page_of_a_subscription_hides_no_evicted_record() {
    let mut fixture = Fixture::create_online();
    subscribe_to_prefix(&mut fixture, "a");
    let delayed_replies = fixture.take_replies();
    save_records(&mut fixture, "a", 1);
    fixture.storage.cache_capacity_bytes = Some(200);
    let other_keys = (0..300).map(|index| RecordKey { collection: "stock".into(), id: index.to_string() });
    for key in [create_key("a0")].into_iter().chain(other_keys) {
        fixture.start_read(Query::Get { key }, Default::default());
        fixture.run_round_trip();
    }
    delayed_replies.into_iter().for_each(|reply| fixture.deliver_reply(reply));
    fixture.restart();
    assert_ne!(fixture.read_record("a0"), Ok(Value::Null));
}

#[test]
fn receipts_and_idempotency_keys_do_not_fill_a_small_store() {
    let mut fixture = Fixture::create_online();
    (fixture.storage.capacity_bytes, fixture.storage.history_capacity_bytes) = (Some(20_000), Some(10_000));
    for index in 0..500 {
        let changes = vec![create_change("a", Put, json!({}))];
        let request = WriteRequest { changes, time_ms: 0, idempotency_key: Some(index.to_string()) };
        let write_id = fixture.client.submit_write(&mut fixture.storage, request.clone()).unwrap();
        fixture.exchange_messages();
        fixture.seal_log();
        assert_eq!(fixture.client.submit_write(&mut fixture.storage, request), Ok(write_id));
    }
}

#[test]
fn a_full_store_drops_older_receipts_before_the_keys_of_later_writes() {
    let mut fixture = Fixture::create_online();
    (0..2000).for_each(|_| _ = fixture.submit_write("a", Put, json!({})));
    fixture.exchange_messages();
    fixture.seal_log();
    fixture.disconnect();
    fixture.storage.history_capacity_bytes = Some(fixture.storage.sum_value_bytes(Table::Receipts) / 2);
    let mut submit_write = |index: u32| {
        let changes = vec![create_change("a", Put, json!({}))];
        let request = WriteRequest { changes, time_ms: 0, idempotency_key: Some(index.to_string()) };
        fixture.client.submit_write(&mut fixture.storage, request).unwrap()
    };
    let write_ids = Vec::from_iter((0..300).map(&mut submit_write));
    assert_eq!(submit_write(0), write_ids[0]);
}

#[test]
fn a_subscription_waits_for_space_on_a_full_disk() {
    let mut fixture = create_double_subscriber(20);
    set_free_bytes(&mut fixture, 0);
    fixture.storage.is_limited_by_disk = true;
    save_records(&mut fixture, "aa", 1);
    fixture.now = fixture.now + std::time::Duration::from_secs(5);

    fixture.run_round_trip();

    assert!(fixture.client.list_subscriptions().iter().all(|status| status.position.is_some()));
    fixture.restart();
    assert_eq!(count_records(&mut fixture, ""), Ok(20));
}

#[test]
fn a_subscription_that_exceeds_the_disk_stops_no_other() {
    for is_growing in [false, true] {
        let mut fixture = Fixture::create_online();
        fixture.storage.is_limited_by_disk = true;
        set_subscription(&mut fixture, "small", Some("a"));
        set_free_bytes(&mut fixture, 50_000);
        if is_growing {
            set_subscription(&mut fixture, "large", Some("b"));
        }
        save_records(&mut fixture, "b", 600);
        let selection = Selection::Prefix { collection: COLLECTION.into(), prefix: "b".into() };
        fixture.client.set_subscription(&mut fixture.storage, "large", Some(selection)).unwrap();

        for record_count in [0, 150] {
            save_records(&mut fixture, "a", record_count);
            for _ in 0..10 {
                fixture.now = fixture.now + std::time::Duration::from_secs(5);
                fixture.run_round_trip();
            }
        }

        let errors = Vec::from_iter(fixture.client.list_subscriptions().into_iter().map(|status| status.error));
        assert_eq!(errors, [None, Some(ClientError::StorageFull)], "growing: {is_growing}");
        fixture.restart();
        assert_eq!(count_records(&mut fixture, "a"), Ok(150), "growing: {is_growing}");
    }
}

#[test]
fn a_subscription_that_has_outgrown_the_disk_yields_only_to_a_smaller_new_one() {
    for (record_count, expected) in [(150, [false, true]), (2000, [true, false])] {
        let mut fixture = Fixture::create_online();
        fixture.storage.is_limited_by_disk = true;
        save_records(&mut fixture, "a", record_count);
        save_records(&mut fixture, "b", 600);
        set_subscription(&mut fixture, "large", Some("b"));
        set_free_bytes(&mut fixture, 5000);
        save_records(&mut fixture, "bb", 600);
        let selection = Selection::Prefix { collection: COLLECTION.into(), prefix: "a".into() };
        fixture.client.set_subscription(&mut fixture.storage, "new", Some(selection)).unwrap();

        for _ in 0..30 {
            fixture.now = fixture.now + std::time::Duration::from_secs(5);
            fixture.run_round_trip();
        }

        let statuses = fixture.client.list_subscriptions();
        assert_eq!(Vec::from_iter(statuses.iter().map(|status| status.position.is_some())), expected);
    }
}

#[test]
fn a_list_or_a_release_does_not_decode_a_batch_for_each_of_its_records() {
    let mut fixture = Fixture::create_online();
    fixture.storage.cache_capacity_bytes = Some(0);
    for (operation, value) in [(Delete, Value::Null), (Put, json!({})), (Patch, json!({"bed": 1}))] {
        let changes = (0..200).map(|index| create_change(&format!("a{index}"), operation, value.clone()));
        fixture.submit_changes(changes.collect()).unwrap();
    }
    fixture.exchange_messages();

    assert_eq!(count_records(&mut fixture, "a"), Ok(200));
    fixture.seal_log();

    assert!(fixture.storage.outbox_read_count.get() < 50, "{:?}", fixture.storage.outbox_read_count);
}

/// Cancels a background upload whose placeholder is saved, while the store has `capacity_bytes`, and then restarts without it.
/// Returns whether the server logs the deletion of the progress record, which hides the placeholder.
fn is_cancellation_logged(capacity_bytes: Option<u64>) -> bool {
    let (mut fixture, signing_key) = (Fixture::create_online(), SigningKey::from_seed(&[1; 32]));
    let site = Site { fleet_key: signing_key.public_key(), id: SiteId([1; 16]), name: "north".into() };
    let config = AcceptorConfig { signing_key, previous_signing_key: None, site };
    let mut device = Device::load(config, create_identity(), &mut fixture.storage, &mut fixture.rng).unwrap();
    let (key, upload_id) = (AttachmentKey::new(COLLECTION, "1", "photo"), format!("{:032x}", 1));
    let attachment = Attachment { key, content_type: "image/jpeg".into(), size: 200_000, upload_id };
    fixture.client.start_background_upload(&mut fixture.storage, attachment.clone(), 0, None).unwrap();
    fixture.exchange_messages();
    assert_eq!(fixture.server.log.last().unwrap().key, attachment.key.create_placeholder_key());

    fixture.storage.capacity_bytes = capacity_bytes;
    device.client = fixture.client;
    device.cancel_upload(&mut fixture.storage, &attachment.upload_id, 0).unwrap();
    fixture.client = device.client;
    fixture.storage.capacity_bytes = None;
    fixture.restart();
    fixture.connect();
    fixture.exchange_messages();

    fixture.server.log.iter().any(|entry| entry.key == attachment.create_progress_key() && entry.operation == Delete)
}

#[test]
fn a_cancellation_with_a_full_outbox_removes_the_placeholder() {
    assert!(is_cancellation_logged(None), "a cancellation without a capacity limit is not logged");
    assert!(is_cancellation_logged(Some(0)), "the placeholder remains after a cancellation with a full outbox");
}
