use itertools::Itertools;
use pallas_codec::entry::Operation::{Delete, Put};
use pallas_codec::entry::{Outcome, WriteId, WritePosition};
use pallas_wire::client_message::ReadRefusal;
use pallas_wire::ids::Epoch;
use pallas_wire::query::Query;
use pallas_wire::write::{Change, Write};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::json;

use super::fixture::{Fixture, Server, create_change, create_identity, create_key};
use super::subscriptions::{list_records, subscribe_to_prefix};
use crate::client::Client;
use crate::storage::{OUTBOX_HEAD_KEY, Table};
use crate::{Consistency, WriteFilter, WriteRequest};

/// Returns a device with two released writes, and the ids of its five pending writes from three producers.
fn create_backlog() -> (Fixture, Vec<WriteId>) {
    let (mut fixture, mut write_ids) = (Fixture::create_online(), Vec::new());
    subscribe_to_prefix(&mut fixture, "0");
    for index in 0..7 {
        let changes = vec![create_change(&index.to_string(), Put, json!({}))];
        let request = WriteRequest { changes, time_ms: 0, idempotency_key: Some(index.to_string()) };
        write_ids.push(fixture.client.submit_write(&mut fixture.storage, request).unwrap());
        if index == 1 {
            fixture.exchange_messages();
            fixture.seal_log();
        } else if index == 2 || index == 4 {
            fixture.restart();
        }
    }
    (fixture, write_ids.split_off(2))
}

#[test]
fn every_readable_write_is_saved_in_order_whichever_outbox_rows_are_corrupt() {
    for (corrupt_offsets, is_head_corrupt) in (0..5).powerset().cartesian_product([false, true]) {
        let (mut fixture, write_ids) = create_backlog();
        let corrupt_keys =
            corrupt_offsets.iter().map(|&offset: &usize| (Table::Outbox, (offset as u64 + 2).to_be_bytes().to_vec()));
        fixture
            .storage
            .corrupt_keys
            .extend(corrupt_keys.chain(is_head_corrupt.then(|| (Table::ClientState, b"outbox".to_vec()))));
        fixture.restart();
        let new_id = fixture.submit_write("new", Put, json!({}));
        fixture.restart();
        fixture.connect();
        fixture.exchange_messages();

        let (lost, applied): (Vec<_>, Vec<_>) =
            fixture.server.log[2..].iter().partition(|entry| entry.outcome == Outcome::Lost);
        let expected_ids =
            (0..5).filter(|offset| !corrupt_offsets.contains(offset)).map(|offset| write_ids[offset]).chain([new_id]);
        let context = format!("entries {corrupt_offsets:?}, head {is_head_corrupt}");
        assert_eq!(applied.iter().map(|entry| entry.write_id).collect_vec(), expected_ids.collect_vec(), "{context}");
        assert_eq!(lost.len(), corrupt_offsets.len(), "{context}");
    }
}

/// The rows pass their checksums, so this reaches the decoders and the logic behind them.
#[test]
fn mutated_rows_cause_no_panic() {
    let (mut fixture, _) = create_backlog();
    let (intact_storage, mut loaded_count) = (fixture.storage.clone(), 0);
    for _ in 0..20_000 {
        fixture.storage = intact_storage.clone();
        let value = fixture.storage.entries.values_mut().choose(&mut fixture.rng).unwrap();
        let (mut bytes, index) = (value.to_vec(), fixture.rng.random_range(0..value.len()));
        match fixture.rng.random_range(0..3) {
            0 => bytes[index] = fixture.rng.random(),
            1 => bytes.truncate(index),
            _ => {
                _ = bytes
                    .splice(index..=index, postcard::to_stdvec(&(u64::MAX >> fixture.rng.random_range(0..4))).unwrap())
            }
        }
        *value = bytes.into();
        let Ok(client) = Client::load(create_identity(), &mut fixture.storage, &mut fixture.rng) else { continue };
        fixture.client = client;
        fixture.client.list_writes(&fixture.storage, WriteFilter::Pending, None, 100).ok();
        let is_too_new = |(key, value): (_, &bytes::Bytes)| {
            intact_storage.entries.get(key).is_some_and(|intact| value.first() > intact.first())
        };
        if !fixture.storage.entries.iter().any(is_too_new) {
            fixture.submit_write("1", Put, json!({"n": 1}));
            fixture.read_record("1").ok();
            list_records(&mut fixture, "0").ok();
            loaded_count += 1;
        }
    }
    assert!(loaded_count > 15_000, "only {loaded_count} stores were usable");
}

#[test]
fn a_saved_conditional_put_is_read_after_its_receipts_are_lost() {
    for (operation, value, version) in [(Put, json!({"dose": 2}), 2), (Delete, json!(null), 0)] {
        let mut fixture = Fixture::create_online();
        fixture.submit_write("a", Put, json!({"dose": 1}));
        fixture.exchange_messages();
        fixture.server.save_change(create_change("a", operation, value));
        let change = Change { if_version: Some(WritePosition(version)), ..create_change("a", Put, json!({"dose": 3})) };
        fixture.submit_changes(vec![change]).unwrap();
        fixture.exchange_messages();
        assert_eq!(fixture.server.log[2].outcome, Outcome::Applied);

        fixture.storage.entries.retain(|(table, _), _| !matches!(table, Table::Receipts | Table::Cache));
        fixture.restart();
        let pending_writes = fixture.client.list_writes(&fixture.storage, WriteFilter::Pending, None, 9).unwrap();
        assert_eq!(pending_writes.items.len(), 2);
        assert_eq!(fixture.read_record("a"), Ok(json!({"dose": 3})), "if_version {version}");
    }
}

#[test]
fn a_placeholder_at_a_recovered_head_does_not_wait_for_a_lost_entry() {
    let (mut fixture, write_ids) = create_backlog();
    // Entries 3 and 5 are the first of their producers, so only the stored runs name the id of entry 4.
    let lost_keys = [2_u64, 3, 4].map(|index| (Table::Outbox, index.to_be_bytes().to_vec()));
    fixture.storage.entries.retain(|key, _| !lost_keys.contains(key));
    fixture.storage.entries.remove(&(Table::ClientState, OUTBOX_HEAD_KEY.to_vec()));
    fixture.storage.corrupt_keys.insert((Table::Outbox, 5_u64.to_be_bytes().to_vec()));
    fixture.restart();
    let pending_writes = fixture.client.list_writes(&fixture.storage, WriteFilter::Pending, None, 9).unwrap();
    let first_write = &pending_writes.items[0].write;
    assert_eq!((first_write.id, first_write.predecessor()), (write_ids[3], None));
}

#[test]
fn an_unreadable_entry_keeps_its_id_across_restarts() {
    for (is_saved_before_damage, are_receipts_lost) in [(true, false), (false, false), (false, true)] {
        let (mut fixture, _) = create_backlog();
        if is_saved_before_damage {
            fixture.connect();
            fixture.exchange_messages();
        }
        // Entry 3 is the first of its producer, so no other row names the id of entry 2.
        fixture.storage.corrupt_keys.extend([2_u64, 3].map(|index| (Table::Outbox, index.to_be_bytes().to_vec())));
        for _ in 0..3 {
            fixture.storage.entries.retain(|(table, _), _| !are_receipts_lost || *table != Table::Receipts);
            fixture.restart();
            fixture.connect();
            fixture.exchange_messages();
            assert_eq!(
                fixture.server.log.len(),
                7,
                "saved {is_saved_before_damage}, receipts lost {are_receipts_lost}"
            );
        }
    }
}

#[test]
fn a_released_write_whose_entry_or_receipt_is_lost_is_still_awaited_in_another_branch() {
    for damaged_table in [Table::Outbox, Table::Receipts] {
        let mut fixture = Fixture::create_online();
        let mut last_write = None;
        for (index, id) in (0_u64..).zip(["lost", "salvaged"]) {
            let write_id = fixture.submit_write(id, Put, json!({}));
            fixture.exchange_messages();
            let damaged_row = (damaged_table, index.to_be_bytes().to_vec());
            fixture.storage.corrupt_keys.insert(damaged_row.clone());
            fixture.seal_log();
            fixture.storage.entries.remove(&damaged_row);
            fixture.restart();
            fixture.connect();
            let changes = vec![create_change(id, Put, json!({}))];
            last_write = Some(Write { id: write_id, previous_producer_write: None, time_ms: 0, changes });
        }

        fixture.server = Server::default();
        fixture.server.save_write(last_write.unwrap(), "own");
        fixture.client.replace_session(&mut fixture.storage, Some(Epoch { generation: 1, number: 1 })).unwrap();
        fixture.send_notice();
        (0..3).for_each(|_| fixture.run_round_trip());
        let read_id = fixture.start_read(Query::Get { key: create_key("lost") }, Consistency::Confirmed);
        fixture.run_round_trip();
        assert_eq!(fixture.find_result(read_id), Some(Err(ReadRefusal::Restoring.into())), "{damaged_table:?}");
    }
}
