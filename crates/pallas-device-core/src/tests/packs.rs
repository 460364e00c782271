//! Subscribed records are stored in compressed packs, which no answer may reveal.

use std::collections::BTreeMap;

use pallas_codec::compression::decompress;
use pallas_codec::entry::Operation::{Delete, Put};
use pallas_codec::entry::{Outcome, RecordKey, WriteId};
use pallas_codec::versioned::Format;
use pallas_wire::client_message::ClientReply;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, SortOrder};
use pallas_wire::write::{Change, Write};
use rand::Rng;
use serde_json::{Value, json};

use super::erasure::{announce_erasures, erase_record};
use super::fixture::{COLLECTION, Fixture, create_change, create_identity, create_key};
use super::subscriptions::{list_records, subscribe_to_prefix};
use crate::cache::{Cache, CacheEntry};
use crate::storage::{Storage, Table};
use crate::{Client, ClientError};

fn create_id(number: usize) -> String {
    format!("p{number:04}")
}

fn create_card(name: &str) -> Value {
    json!({"name": name, "notes": "The patient was seen at the clinic. ".repeat(20)})
}

fn define_index(fixture: &mut Fixture) {
    let key = RecordKey { collection: INDEX_COLLECTION.into(), id: "names".into() };
    fixture.server.save_change(Change::new(key, Put, r#"{"collection": "patients", "field": "name"}"#));
}

fn create_search(prefix: &str, limit: u32, order: SortOrder) -> Query {
    Query::Index { name: "names".into(), condition: IndexCondition::Prefix(prefix.into()), after: None, limit, order }
}

/// Returns a subscriber of `record_count` cards. That with number 7 has the name "secret".
fn create_subscriber(record_count: usize, has_index: bool) -> Fixture {
    let mut fixture = Fixture::create_online();
    if has_index {
        define_index(&mut fixture);
    }
    let create_name = |number| if number == 7 { "secret".into() } else { format!("n{}", number % 97) };
    let create_put = |number| create_change(&create_id(number), Put, create_card(&create_name(number)));
    let (id, changes) = (WriteId { producer: Default::default(), sequence: 2 }, (0..record_count).map(create_put));
    let write = Write { id, previous_producer_write: None, time_ms: 0, changes: changes.collect() };
    fixture.server.save_write(write, "other");
    subscribe_to_prefix(&mut fixture, "");
    fixture.send_notice();
    fixture.exchange_messages();
    fixture
}

/// Returns whether any row has `text`, also in compressed form.
fn has_stored_text(fixture: &Fixture, text: &str) -> bool {
    fixture.storage.entries.values().any(|row| {
        let frame = row.get(1..).and_then(|body| postcard::from_bytes::<&[u8]>(body).ok());
        let plain = frame.and_then(|frame| decompress(frame, 1 << 20).ok()).unwrap_or_else(|| row.to_vec());
        plain.windows(text.len()).any(|window| window == text.as_bytes())
    })
}

#[test]
fn lists_and_searches_follow_the_changes_of_packed_records() {
    let mut fixture = create_subscriber(0, true);
    fixture.storage.slice_row_count = Some(8);
    let mut names = BTreeMap::new();
    for round in 0..12 {
        for _ in 0..100 {
            let (id, name) = (create_id(fixture.rng.random_range(0..500)), format!("n{}", fixture.rng.random::<u8>()));
            if fixture.rng.random_bool(0.15) {
                names.remove(&id);
                fixture.server.save_change(create_change(&id, Delete, Value::Null));
            } else {
                fixture.server.save_change(create_change(&id, Put, json!({"name": name})));
                names.insert(id, name);
            }
        }
        fixture.connect();
        fixture.exchange_messages();
        if round % 2 == 0 {
            fixture.restart()
        } else {
            fixture.disconnect()
        }

        let mut expected = Vec::from_iter(names.iter().map(|(id, name)| json!([id, {"name": name}])));
        assert_eq!(list_records(&mut fixture, ""), Ok(expected.clone().into()), "round {round}");
        expected.sort_by_key(|item| item[1]["name"].as_str().map(String::from));
        assert_eq!(fixture.run_query(create_search("n", 999, SortOrder::Ascending)), Ok(expected.clone().into()));
        expected.reverse();
        assert_eq!(fixture.run_query(create_search("n", 999, SortOrder::Descending)), Ok(expected.into()));
    }
    // Two rows for each pack of 8, of which up to a third is outdated, and the loose rows.
    let row_count = fixture.storage.list_keys(Table::Subscribed, &[], usize::MAX).unwrap().len();
    assert!(row_count < names.len() / 2, "{row_count} rows for {} records", names.len());
}

#[test]
fn the_first_search_after_a_restart_reads_only_the_headers_and_its_own_packs() {
    const RECORD_COUNT: usize = 6400;
    for is_defined_first in [true, false] {
        let mut fixture = create_subscriber(RECORD_COUNT, is_defined_first);
        if !is_defined_first {
            define_index(&mut fixture);
            fixture.send_notice();
            fixture.run_query(create_search("n5", 1, SortOrder::Ascending)).unwrap();
        }
        fixture.restart();
        fixture.storage.read_count.take();

        let records = fixture.run_query(create_search("secret", 10, SortOrder::Ascending));

        assert_eq!(records, Ok(json!([[create_id(7), create_card("secret")]])));
        // Each loose row is read twice, and its absence from the other table may be checked.
        assert!(fixture.storage.read_count.get() < 300, "{} rows", fixture.storage.read_count.get());
        let raw_bytes = RECORD_COUNT * create_card("").to_string().len();
        assert!(fixture.storage.sum_value_bytes(Table::Subscribed) < raw_bytes as u64 / 10);
    }
}

#[test]
fn a_batch_of_scattered_records_decodes_no_pack_twice_and_none_for_unread_records() {
    const RECORD_COUNT: usize = 6400;
    let mut fixture = create_subscriber(RECORD_COUNT, false);
    fixture.disconnect();
    let mut count_row_reads = |numbers: std::ops::Range<usize>, if_version| {
        let create_put = |number| create_change(&create_id(number * 131 % RECORD_COUNT), Put, json!({}));
        fixture.storage.read_count.take();
        fixture.submit_changes(numbers.map(|number| Change { if_version, ..create_put(number) }).collect()).unwrap();
        fixture.storage.read_count.get()
    };
    let row_counts = [count_row_reads(0..1000, None), count_row_reads(1000..2000, Some(Default::default()))];
    assert!(row_counts[0] < 30 && row_counts[1] < 150, "{row_counts:?} rows for 100 packs");
}

#[test]
fn the_rows_of_release_0_4_become_packs() {
    let mut fixture = create_subscriber(1, true);
    let cache = Cache::load(&mut fixture.storage, false, &mut fixture.rng).unwrap();
    let row = fixture.storage.get(Table::Subscribed, &cache.compute_row_key(&create_key(&create_id(0)))).unwrap();
    let entry: CacheEntry = postcard::from_bytes(&row.unwrap()[1..]).unwrap();
    for key in (1..1000).map(|number| create_key(&create_id(number))) {
        let (row_key, row) =
            (cache.compute_row_key(&key), Format::new("row", 5).encode(&CacheEntry { key, ..entry.clone() }));
        fixture.storage.put(Table::Subscribed, &row_key, &row).unwrap();
    }
    for (_, row) in fixture.storage.entries.iter_mut().filter(|((table, _), _)| *table == Table::Subscribed) {
        *row = [&[4], &row[1..]].concat().into();
    }
    let stored_bytes = fixture.storage.sum_value_bytes(Table::Subscribed);

    fixture.restart();
    fixture.exchange_messages();

    assert!(fixture.storage.sum_value_bytes(Table::Subscribed) < stored_bytes / 5);
    fixture.restart();
    let records = fixture.run_query(create_search("n0", 2000, SortOrder::Ascending));
    assert_eq!(records.unwrap().as_array().unwrap().len(), 1000);
}

#[test]
fn an_erasure_removes_a_record_from_its_pack() {
    for is_replaced_first in [false, true] {
        let mut fixture = create_subscriber(300, true);
        if is_replaced_first {
            fixture.server.save_change(create_change(&create_id(7), Put, create_card("other")));
            fixture.send_notice();
            fixture.exchange_messages();
        }
        assert!(has_stored_text(&fixture, "secret"));

        erase_record(&mut fixture, &create_id(7));
        announce_erasures(&mut fixture);
        fixture.exchange_messages();

        assert!(!has_stored_text(&fixture, "secret"), "replaced first: {is_replaced_first}");
        fixture.restart();
        assert_eq!(list_records(&mut fixture, "").unwrap().as_array().unwrap().len(), 299);
    }
}

#[test]
fn a_revocation_or_a_narrower_role_removes_the_packs() {
    for is_revoked in [false, true] {
        let mut fixture = create_subscriber(300, true);
        if is_revoked {
            fixture.deliver_reply(ClientReply::Revoked);
        } else {
            let mut identity = create_identity();
            identity.access.read = [format!("not {COLLECTION}")].into_iter().collect();
            fixture.client = Client::load(identity, &mut fixture.storage, &mut fixture.rng).unwrap();
        }
        assert!(!has_stored_text(&fixture, "secret") && !has_stored_text(&fixture, "clinic"), "revoked: {is_revoked}");
    }
}

#[test]
fn a_corrupt_row_of_a_pack_never_shortens_a_list() {
    let mut original = create_subscriber(200, false);
    original.read_record(&create_id(0)).unwrap();
    let is_pack_row = |(table, key): &&(Table, Vec<u8>)| *table == Table::LiveRecords || key.starts_with(&[0xff; 3]);
    let row_keys = Vec::from_iter(original.storage.entries.keys().filter(is_pack_row));
    assert_eq!(row_keys.len(), 2 * 2 + 1);
    for row_key in row_keys {
        let mut fixture = Fixture { storage: original.storage.clone(), ..Fixture::create_offline() };
        fixture.server.log = original.server.log.clone();
        fixture.storage.corrupt_keys.insert(row_key.clone());
        fixture.restart();
        assert_eq!(list_records(&mut fixture, ""), Err(ClientError::Offline), "{row_key:?}");
        fixture.connect();
        fixture.exchange_messages();
        fixture.restart();
        assert_eq!(list_records(&mut fixture, "").unwrap().as_array().unwrap().len(), 200);
    }
}

#[test]
fn a_packed_record_is_read_and_updated_without_space_for_a_row_of_its_own() {
    let mut fixture = create_subscriber(300, false);
    let used_bytes: u64 = Table::ALL.map(|table| fixture.storage.sum_value_bytes(table)).iter().sum();
    fixture.storage.capacity_bytes = Some(used_bytes + 700);

    fixture.server.save_change(create_change(&create_id(1), Put, create_card("changed")));
    fixture.send_notice();
    fixture.exchange_messages();
    fixture.restart();

    assert_eq!(fixture.read_record(&create_id(1)), Ok(create_card("changed")));
    fixture.restart();
    fixture.storage.capacity_bytes = None;
    fixture.submit_write(&create_id(1), Put, json!({}));
    fixture.connect();
    fixture.exchange_messages();
    assert_eq!(fixture.server.log.last().unwrap().outcome, Outcome::Applied);
}
