//! The rows that a request reads follow what it returns or changes, and one transaction reads a bounded number.

use pallas_codec::entry::Operation::{Increment, Patch, Put};
use pallas_codec::entry::{RecordKey, WriteId};
use pallas_wire::client_message::ClientRequest;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, Selection};
use pallas_wire::write::{Change, Write};
use serde_json::json;

use super::erasure::{announce_erasures, erase_record};
use super::fixture::{COLLECTION, Fixture, convert_to_json, create_change};
use super::subscriptions::subscribe_to_prefix;
use crate::storage::Table;
use crate::{Consistency, PartialPages, PreparedWrite, Read, ReadValue, WriteFilter, WriteRequest};

const PAGE_LIMIT: u32 = 10;

fn create_id(number: usize) -> String {
    format!("p{number:05}")
}

/// Returns an empty subscriber to the collection, whose members "name" are indexed.
fn create_subscriber() -> Fixture {
    let mut fixture = Fixture::create_online();
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "names".into() };
    fixture.server.save_change(Change::new(key, Put, r#"{"collection": "patients", "field": "name"}"#));
    subscribe_to_prefix(&mut fixture, "");
    fixture.send_notice();
    fixture.exchange_messages();
    fixture
}

/// Returns an offline subscriber that has just started with `record_count` records.
fn create_large_subscriber(record_count: usize) -> Fixture {
    let mut fixture = create_subscriber();
    let changes =
        (0..record_count).map(|number| create_change(&create_id(number), Put, json!({"name": create_id(number)})));
    let id = WriteId { producer: Default::default(), sequence: 2 };
    let write = Write { id, previous_producer_write: None, time_ms: 0, changes: changes.collect() };
    fixture.server.save_write(write, "other");
    fixture.send_notice();
    fixture.exchange_messages();
    fixture.restart();
    fixture
}

fn list_queries() -> [Query; 2] {
    let (condition, limit, order) = (IndexCondition::Prefix("p".into()), PAGE_LIMIT, Default::default());
    [
        Query::List { collection: COLLECTION.into(), prefix: String::new(), after: None, limit, order, as_of: None },
        Query::Index { name: "names".into(), condition, after: None, limit, order },
    ]
}

/// Returns the number of rows that a full page of `query` reads. A server answers it before it gets any further write.
fn count_page_reads(fixture: &mut Fixture, query: &Query) -> usize {
    let start_count = fixture.storage.read_count.get();
    let read_id = fixture.start_read(query.clone(), Consistency::Available);
    while fixture.find_result(read_id).is_none() {
        for request in fixture.take_requests().into_iter().filter(|request| matches!(request, ClientRequest::Read(_))) {
            let reply = fixture.server.create_reply(request).unwrap();
            fixture.deliver_reply(reply);
        }
    }
    let value = fixture.find_result(read_id).unwrap().unwrap().value;
    assert!(matches!(&value, ReadValue::Records(page) if page.items.len() == PAGE_LIMIT as usize), "{value:?}");
    fixture.storage.read_count.get() - start_count
}

#[test]
fn a_page_reads_no_more_rows_beside_ten_times_the_pending_writes() {
    for (is_online, query) in itertools::iproduct!([false, true], list_queries()) {
        let [small, large] = [100, 1000].map(|write_count| {
            let mut fixture = create_subscriber();
            fixture.disconnect();
            for id in (0..write_count).map(create_id) {
                fixture.submit_write(&id, Put, json!({"name": "other"}));
                fixture.submit_write(&id, Patch, json!({"name": id}));
            }
            if is_online {
                fixture.connect();
            }
            count_page_reads(&mut fixture, &query);
            count_page_reads(&mut fixture, &query)
        });
        assert_eq!(small, large, "online: {is_online}, {query:?}");
    }
}

#[test]
fn a_page_decodes_each_batch_once() {
    const BATCH_COUNT: usize = 10;
    let mut fixture = Fixture::create_online();
    for operation in [Put].into_iter().chain([Increment; BATCH_COUNT - 1]) {
        let changes = (0..10_000).map(|number| create_change(&create_id(number), operation, json!({"count": 1})));
        fixture.submit_changes(changes.collect()).unwrap();
    }
    let mut read = Read::new(list_queries()[0].clone(), Consistency::Available);
    read.partial_pages = PartialPages::Allowed;
    fixture.disconnect();
    fixture.storage.outbox_read_count.take();

    let read_id = fixture.client.start_read(fixture.now, &mut fixture.storage, read).unwrap();

    let records = convert_to_json(fixture.find_result(read_id).unwrap().unwrap());
    assert_eq!(records[PAGE_LIMIT as usize - 1], json!([create_id(9), {"count": BATCH_COUNT}]));
    assert_eq!(fixture.storage.outbox_read_count.get(), BATCH_COUNT);
}

/// Runs `start`, and then transactions while one is due. Returns the highest number of rows that one of them has read.
fn measure_transactions(fixture: &mut Fixture, start: impl FnOnce(&mut Fixture)) -> usize {
    fixture.storage.read_count.take();
    start(fixture);
    let mut max_count = fixture.storage.read_count.take();
    loop {
        fixture.take_requests();
        max_count = max_count.max(fixture.storage.read_count.take());
        if fixture.client.next_deadline != Some(fixture.now) {
            return max_count;
        }
    }
}

#[test]
fn a_first_search_and_the_end_of_a_subscription_read_the_cache_in_slices() {
    const RECORD_COUNT: usize = 6000;
    let (mut fixture, mut read_id) = (create_large_subscriber(RECORD_COUNT), None);
    let [_, query] = list_queries();

    let search_count =
        measure_transactions(&mut fixture, |fixture| read_id = Some(fixture.start_read(query, Consistency::Available)));
    assert!(fixture.find_result(read_id.unwrap()).unwrap().is_ok());

    let selection = Selection::Prefix { collection: "visits".into(), prefix: String::new() };
    fixture.client.set_subscription(&mut fixture.storage, "visits", Some(selection)).unwrap();
    let start_count = measure_transactions(&mut fixture, Fixture::connect);
    let end_count = measure_transactions(&mut fixture, |fixture| {
        fixture.client.set_subscription(&mut fixture.storage, "ward", None).unwrap();
    });

    assert!(
        search_count.max(end_count) < RECORD_COUNT / 4 && start_count < 20,
        "{search_count}, {start_count}, {end_count}"
    );
    assert!(fixture.storage.sum_value_bytes(Table::Subscribed) < 1000);
}

#[test]
fn a_subscription_that_outgrows_the_store_is_released_in_slices() {
    let mut fixture = create_large_subscriber(6000);
    fixture.connect();
    fixture.exchange_messages();
    let stored_bytes = fixture.storage.sum_value_bytes(Table::Subscribed);
    fixture.storage.capacity_bytes = Some(stored_bytes);
    fixture.server.save_change(create_change("new", Put, json!({})));

    fixture.run_round_trip();

    assert_eq!(fixture.client.list_subscriptions()[0].error, Some(crate::ClientError::StorageFull));
    assert!(fixture.storage.sum_value_bytes(Table::Subscribed) > stored_bytes / 2);
    measure_transactions(&mut fixture, |_| ());
    assert!(fixture.storage.sum_value_bytes(Table::Subscribed) < 1000);
}

#[test]
fn a_restart_during_the_end_of_a_subscription_frees_its_records() {
    let mut fixture = create_large_subscriber(3000);
    let selection = Selection::Prefix { collection: "visits".into(), prefix: String::new() };
    fixture.client.set_subscription(&mut fixture.storage, "visits", Some(selection)).unwrap();
    fixture.client.set_subscription(&mut fixture.storage, "ward", None).unwrap();
    assert!(fixture.storage.sum_value_bytes(Table::Subscribed) > 10_000);

    fixture.restart();
    measure_transactions(&mut fixture, |_| ());

    assert!(fixture.storage.sum_value_bytes(Table::Subscribed) < 1000);
    assert_eq!(fixture.read_record(&create_id(2999)), Ok(json!({"name": create_id(2999)})));
}

#[test]
fn a_list_of_rejected_writes_reads_no_other_receipt() {
    let mut fixture = Fixture::create_online();
    let rejected_id = fixture.submit_write("missing", Patch, json!({}));
    (0..200).for_each(|number| _ = fixture.submit_write(&create_id(number), Put, json!({})));
    fixture.exchange_messages();
    fixture.seal_log();
    for _ in 0..2 {
        fixture.storage.read_count.take();
        let page = fixture.client.list_writes(&fixture.storage, WriteFilter::Rejected, None, 100).unwrap();
        assert_eq!(Vec::from_iter(page.items.iter().map(|item| item.write.id)), [rejected_id]);
        assert!(fixture.storage.read_count.get() < 5);
        fixture.restart();
    }
}

#[test]
fn a_marker_reads_only_the_records_that_it_names() {
    let mut fixture = create_large_subscriber(3000);
    measure_transactions(&mut fixture, |_| ());
    fixture.storage.read_count.take();

    fixture.connect();
    erase_record(&mut fixture, &create_id(7));
    announce_erasures(&mut fixture);
    fixture.exchange_messages();

    assert!(fixture.storage.read_count.get() < 100, "{} rows", fixture.storage.read_count.get());
    assert_eq!(fixture.read_record(&create_id(7)), Ok(json!(null)));
}

#[test]
fn a_large_batch_enters_the_cache_in_slices_and_once_despite_a_restart() {
    const RECORD_COUNT: usize = 3000;
    let mut fixture = Fixture::create_online();
    for operation in [Put, Increment] {
        let changes = (0..RECORD_COUNT).map(|number| create_change(&create_id(number), operation, json!({"count": 1})));
        fixture.submit_changes(changes.collect()).unwrap();
    }
    fixture.exchange_messages();
    fixture.announce_seal();
    while fixture.client.get_status().outbox_write_count == 2 {
        fixture.storage.read_count.take();
        fixture.take_requests();
        assert!(fixture.storage.read_count.get() < RECORD_COUNT / 2, "{} rows", fixture.storage.read_count.get());
    }
    fixture.take_requests();
    assert_eq!(fixture.client.get_status().outbox_write_count, 1);

    fixture.restart();
    fixture.connect();
    fixture.exchange_messages();

    fixture.restart();
    assert_eq!(fixture.client.get_status().outbox_write_count, 0);
    for number in [0, RECORD_COUNT - 1] {
        assert_eq!(fixture.read_record(&create_id(number)), Ok(json!({"count": 2})));
    }
}

#[test]
fn a_large_batch_reads_its_packs_in_slices() {
    const RECORD_COUNT: usize = 10_000;
    let mut fixture = create_large_subscriber(RECORD_COUNT);
    measure_transactions(&mut fixture, |_| ());
    let create_patches = || (0..RECORD_COUNT).map(|number| create_change(&create_id(number), Patch, json!({"age": 1})));
    // A pending write makes the next one read the marks of its record.
    fixture.submit_changes(create_patches().collect()).unwrap();
    let request = WriteRequest { changes: create_patches().collect(), ..WriteRequest::default() };
    let (mut write, mut is_prepared, mut read_counts) = (PreparedWrite::new(request).unwrap(), false, Vec::new());

    fixture.storage.read_count.take();
    while !is_prepared {
        is_prepared = fixture.client.prepare_write(&mut fixture.storage, &mut write).unwrap();
        read_counts.push(fixture.storage.read_count.take());
    }
    fixture.client.submit_prepared_write(&mut fixture.storage, write).unwrap();
    read_counts.push(fixture.storage.read_count.take());

    // The first slice also has the records that are in no pack.
    let pack_counts = &read_counts[1..];
    assert!(read_counts[0] < 100 && pack_counts.iter().all(|&count| count < 20), "{read_counts:?}");
    assert!(pack_counts.iter().sum::<usize>() > RECORD_COUNT / 80, "{read_counts:?}");
}
