//! Provisional reads (rule P7). The simulator checks that no write counts twice.

use pallas_codec::entry::{Operation, WritePosition};
use pallas_codec::signing::SigningKey;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::erasure::{ErasureMarker, ErasureReason};
use pallas_wire::identity::{Access, Collections, Peer, Revocation, RevocationList, Role, Site, SiteId};
use pallas_wire::ids::{ConnectionId, Epoch};
use pallas_wire::index::IndexCondition;
use pallas_wire::query::{Query, Selection, SortOrder};
use pallas_wire::write::Change;
use rand::SeedableRng;
use serde_json::{Value, json};

use super::fixture::{COLLECTION, Fixture, convert_to_json, create_change, create_key};
use crate::client::Client;
use crate::storage::Table;
use crate::{BootTime, Consistency, Read, ReadOutput, ReadValue, RecordView, WriteRequest};

fn create_peer(index: usize) -> Peer {
    Peer::new(SigningKey::from_seed(&[index as u8; 32]).public_key(), format!("phone-{index}"), Role::Device)
}

/// Devices that have subscribed to [`COLLECTION`] with the same saved records, and have no server.
struct Team {
    devices: Vec<Fixture>,
    /// As the others see each device.
    peers: Vec<Peer>,
    time_ms: i64,
    /// Each device's boot clock is `time_ms`, and its wall clock is `time_ms` plus its offset.
    clock_offsets_ms: Vec<i64>,
}

impl Team {
    fn create(device_count: usize, saved_changes: &[Change]) -> Self {
        let devices = (0..device_count).map(|index| {
            let mut device = Fixture::create_offline();
            (device.storage, device.rng) = (Default::default(), SeedableRng::seed_from_u64(index as u64));
            device.client = Client::load(create_peer(index), &mut device.storage, &mut device.rng).unwrap();
            saved_changes.iter().for_each(|change| device.server.save_change(change.clone()));
            let selection = Selection::Prefix { collection: COLLECTION.into(), prefix: String::new() };
            device.client.set_subscription(&mut device.storage, "all", Some(selection)).unwrap();
            device.connect();
            device.exchange_messages();
            device.disconnect();
            device
        });
        let peers = (0..device_count).map(create_peer).collect();
        Self { devices: devices.collect(), peers, time_ms: 1000, clock_offsets_ms: vec![0; device_count] }
    }

    /// Returns the wall clock of the device.
    fn set_clocks(&mut self, index: usize) -> i64 {
        let (device, time_ms) = (&mut self.devices[index], self.time_ms + self.clock_offsets_ms[index]);
        device.client.set_clocks(device.now, time_ms, BootTime { boot_id: 0, elapsed_ms: self.time_ms });
        time_ms
    }

    fn submit_change(&mut self, index: usize, change: Change) {
        self.time_ms += 10;
        let request = WriteRequest { changes: vec![change], time_ms: self.set_clocks(index), idempotency_key: None };
        let device = &mut self.devices[index];
        device.client.submit_write(&mut device.storage, request).unwrap();
        device.take_requests();
    }

    fn submit_write(&mut self, index: usize, id: &str, operation: Operation, value: Value) {
        self.submit_change(index, create_change(id, operation, value));
    }

    /// Connects all devices anew, and passes their messages until none is left.
    fn exchange_writes(&mut self) {
        (0..self.devices.len()).for_each(|index| _ = self.set_clocks(index));
        for (index, device) in self.devices.iter_mut().enumerate() {
            let others = self.peers.iter().enumerate().filter(|&(other, _)| other != index);
            others.for_each(|(other, peer)| device.client.add_peer(ConnectionId(other as u64), peer.clone()));
        }
        for sender in (0..self.devices.len()).cycle().take(100) {
            self.devices[sender].now = self.devices[sender].now + std::time::Duration::from_secs(1);
            self.set_clocks(sender);
            let device = &mut self.devices[sender];
            device.take_requests();
            let (messages, _) = device.client.collect_provisional_messages(device.now, &mut device.storage, 1).unwrap();
            for (ConnectionId(receiver), message) in messages {
                let Fixture { client, storage, .. } = &mut self.devices[receiver as usize];
                client.handle_provisional_message(storage, ConnectionId(sender as u64), message).unwrap();
            }
        }
    }

    fn read_output(&mut self, index: usize, query: Query) -> ReadOutput {
        let device = &mut self.devices[index];
        let read = Read { includes_peers: true, ..Read::new(query, Consistency::Available) };
        let read_id = device.client.start_read(device.now, &mut device.storage, read).unwrap();
        device.exchange_messages();
        device.find_result(read_id).unwrap().unwrap()
    }

    fn read_view(&mut self, index: usize, id: &str) -> Option<RecordView> {
        match self.read_output(index, Query::Get { key: create_key(id) }).value {
            ReadValue::Record(record) => record,
            other => panic!("unexpected result {other:?}"),
        }
    }

    fn read_record(&mut self, index: usize, id: &str) -> Value {
        convert_to_json(self.read_output(index, Query::Get { key: create_key(id) }))
    }

    fn count_rows(&self, index: usize) -> usize {
        self.devices[index]
            .storage
            .entries
            .keys()
            .filter(|(table, key)| *table == Table::Provisional && key != b"time bound")
            .count()
    }
}

fn list_concurrent_values(record: &RecordView) -> Value {
    let edits = record.concurrent_edits.iter().map(|edit| {
        let values = edit.values.iter().map(|value| {
            (
                value.device.clone(),
                value.value.as_ref().map_or(Value::Null, |json| serde_json::from_slice(json).unwrap()),
            )
        });
        (edit.member.clone(), Value::Object(values.collect()))
    });
    Value::Object(edits.collect())
}

#[test]
fn only_a_read_that_asks_shows_the_writes_of_peers_also_after_a_restart() {
    let mut team = Team::create(2, &[create_change("saved", Operation::Put, json!({"name": "Bo"}))]);
    team.submit_write(0, "new", Operation::Put, json!({"name": "Ana"}));
    team.submit_write(0, "saved", Operation::Delete, Value::Null);
    team.exchange_writes();
    // The clock of this edit is before that of the creation.
    team.time_ms -= 500;
    team.submit_write(1, "new", Operation::Patch, json!({"name": "Anna"}));
    team.devices[1].restart();

    let record = team.read_view(1, "new").unwrap();

    assert_eq!(
        (&record.value[..], record.version, record.has_pending_writes),
        (&br#"{"name":"Anna"}"#[..], None, true)
    );
    let changes = Vec::from_iter(record.peer_changes.iter().map(|change| (&*change.device, change.members.join(" "))));
    assert_eq!((changes, record.concurrent_edits), (vec![("phone-0", "/name".into())], Vec::new()));
    assert_eq!(team.read_record(1, "saved"), Value::Null);
    assert_eq!(team.devices[1].read_record("new"), Ok(Value::Null));
    assert_eq!(team.devices[1].read_record("saved"), Ok(json!({"name": "Bo"})));
}

#[test]
fn increments_add_up_also_if_two_devices_create_the_record() {
    let mut team = Team::create(3, &[]);
    for (index, count) in [(0, 5), (1, 7)] {
        let creation = create_change("ors", Operation::Put, json!({"count": 0}));
        team.submit_change(index, Change { if_version: Some(WritePosition(0)), ..creation });
        team.submit_write(index, "ors", Operation::Increment, json!({"count": count}));
    }
    team.submit_write(2, "ors", Operation::Increment, json!({"count": -2}));

    team.exchange_writes();

    for index in 0..3 {
        assert_eq!(team.read_record(index, "ors"), json!({"count": 10}));
        assert_eq!(team.read_view(index, "ors").unwrap().concurrent_edits, []);
    }
}

#[test]
fn different_values_of_one_member_are_concurrent() {
    let card = json!({"allergy": "none", "ward": 1, "address": {"town": "A", "street": "B"}, "visits": 0});
    let mut team = Team::create(3, &[create_change("ana", Operation::Put, card)]);
    team.submit_write(
        0,
        "ana",
        Operation::Patch,
        json!({"allergy": "penicillin", "ward": 2, "address": {"town": "C"}}),
    );
    team.submit_write(1, "ana", Operation::Patch, json!({"allergy": null, "ward": 2, "address": {"street": "D"}}));
    team.submit_write(1, "ana", Operation::Patch, json!({"visits": 5}));
    team.submit_write(2, "ana", Operation::Increment, json!({"visits": 1}));

    team.exchange_writes();

    let expected =
        json!({"/allergy": {"phone-0": "penicillin", "phone-1": null}, "/visits": {"phone-1": 5, "phone-2": 1}});
    for index in 0..3 {
        assert_eq!(list_concurrent_values(&team.read_view(index, "ana").unwrap()), expected);
        assert_eq!(
            team.read_record(index, "ana"),
            json!({"ward": 2, "address": {"town": "C", "street": "D"}, "visits": 6})
        );
    }
}

#[test]
fn a_page_has_the_records_that_peers_move_into_it() {
    let mut definition = create_change("ward", Operation::Put, json!({"collection": COLLECTION, "field": "ward"}));
    definition.key.collection = INDEX_COLLECTION.into();
    let create_card = |(id, ward)| create_change(id, Operation::Put, json!({"ward": ward}));
    let mut team = Team::create(2, &[&[definition][..], &[("a", 1), ("b", 2), ("c", 1)].map(create_card)].concat());
    team.submit_write(0, "a", Operation::Patch, json!({"ward": 3}));
    team.submit_write(0, "b", Operation::Increment, json!({"ward": -1}));
    team.submit_write(0, "d", Operation::Put, json!({"ward": 1}));
    team.exchange_writes();

    let (condition, order) = (IndexCondition::Equal("1".into()), SortOrder::Descending);
    let matches = team.read_output(1, Query::Index { name: "ward".into(), condition, after: None, limit: 9, order });
    let (collection, after) = (COLLECTION.into(), Some("b".into()));
    let list =
        Query::List { collection, prefix: String::new(), after, limit: 9, order: SortOrder::Ascending, as_of: None };

    assert_eq!(convert_to_json(matches), json!([["d", {"ward": 1}], ["c", {"ward": 1}], ["b", {"ward": 1}]]));
    assert_eq!(convert_to_json(team.read_output(1, list)), json!([["c", {"ward": 1}], ["d", {"ward": 1}]]));
}

#[test]
fn a_peer_gets_only_what_it_subscribes_to_and_may_read_from_an_author_that_may_write_it() {
    let mut team = Team::create(4, &[]);
    let no_collections = || Collections::Only(Default::default());
    team.peers[1].access = Access { read: no_collections(), ..Access::default() };
    team.peers[3].access = Access { write: no_collections(), ..Access::default() };
    let Fixture { client, storage, .. } = &mut team.devices[2];
    let selection = Selection::Prefix { collection: COLLECTION.into(), prefix: "b".into() };
    client.set_subscription(storage, "all", Some(selection)).unwrap();
    [(0, "a"), (0, "b"), (3, "b")]
        .into_iter()
        .for_each(|(index, id)| team.submit_write(index, id, Operation::Put, json!({})));

    team.exchange_writes();

    assert_eq!([0, 1, 2, 3].map(|index| team.count_rows(index)), [0, 0, 1, 2]);
    let Fixture { client, storage, .. } = &mut team.devices[3];
    client.set_subscription(storage, "all", None).unwrap();
    team.devices[3].take_requests();
    assert_eq!(team.count_rows(3), 0);
}

#[test]
fn a_saved_state_replaces_a_write_and_an_uninformed_author_cannot_bring_it_back() {
    let mut team = Team::create(2, &[create_change("ors", Operation::Put, json!({"count": 10}))]);
    team.submit_write(0, "ors", Operation::Increment, json!({"count": -1}));
    team.submit_write(0, "ors", Operation::Increment, json!({"count": -2}));
    team.exchange_writes();
    let delivered = team.devices[0].client.list_writes(&team.devices[0].storage, Default::default(), None, 1).unwrap();
    team.devices[1].server.save_write(delivered.items[0].write.clone(), "phone-0");

    team.devices[1].connect();
    team.devices[1].exchange_messages();
    assert_eq!((team.read_record(1, "ors"), team.count_rows(1)), (json!({"count": 7}), 1));
    team.devices[1].disconnect();
    team.devices[1].take_requests();
    team.devices[1].restart();
    team.exchange_writes();

    assert_eq!((team.read_record(1, "ors"), team.count_rows(1)), (json!({"count": 7}), 1));
}

#[test]
fn a_device_that_was_killed_at_the_site_adds_the_increments_that_its_peers_made_afterwards() {
    let mut team = Team::create(2, &[create_change("ors", Operation::Put, json!({"count": 10}))]);
    team.submit_write(0, "ors", Operation::Increment, json!({"count": -1}));
    team.time_ms = 60_000;
    team.set_clocks(1);
    let device = &mut team.devices[1];
    device.server.save_change(create_change("ors", Operation::Increment, json!({"count": 100})));
    device.connect();
    device.exchange_messages();
    device.restart();
    team.time_ms = 120_000;
    team.submit_write(0, "ors", Operation::Increment, json!({"count": -2}));
    team.time_ms = 180_000;

    team.exchange_writes();

    let record = team.read_view(1, "ors").unwrap();
    assert_eq!((&record.value[..], record.peer_changes[0].uncertain_count), (&br#"{"count":108}"#[..], 1));
}

/// Returns a record of count 10 whose increment by -1 is saved but still pending on its author, device 0.
/// `change_clocks` runs between the reader's last session and its first exchange with that author.
fn read_delivered_increment(change_clocks: impl FnOnce(&mut Team)) -> Value {
    let mut team = Team::create(2, &[create_change("ors", Operation::Put, json!({"count": 10}))]);
    team.submit_write(0, "ors", Operation::Increment, json!({"count": -1}));
    let delivered = team.devices[0].client.list_writes(&team.devices[0].storage, Default::default(), None, 1).unwrap();
    team.time_ms = 60_000;
    team.set_clocks(1);
    let reader = &mut team.devices[1];
    reader.server.save_write(delivered.items[0].write.clone(), "phone-0");
    reader.connect();
    reader.exchange_messages();
    reader.disconnect();
    reader.take_requests();
    team.time_ms = 120_000;
    change_clocks(&mut team);

    team.exchange_writes();

    assert_eq!(team.count_rows(1), 1, "the reader must have received the pending write");
    team.read_record(1, "ors")
}

#[test]
fn a_delivered_increment_counts_once_after_a_clock_jump() {
    for (index, jump_ms) in [(0, 0), (1, 3_600_000), (1, -100_000), (0, 3_600_000), (0, -100_000)] {
        for has_restart in [false, true] {
            let record = read_delivered_increment(|team| {
                team.clock_offsets_ms[index] = jump_ms;
                team.devices.iter_mut().filter(|_| has_restart).for_each(Fixture::restart);
            });
            assert_eq!(record, json!({"count": 9}), "device {index}, jump_ms {jump_ms}, has_restart {has_restart}");
        }
    }
}

#[test]
fn an_erasure_purges_the_writes_to_its_record_and_keeps_them_out() {
    let mut team = Team::create(2, &[create_change("ana", Operation::Put, json!({"name": "Ana"}))]);
    team.submit_write(0, "ana", Operation::Put, json!({"name": "Ana", "note": "secret"}));
    team.submit_write(0, "bo", Operation::Put, json!({"name": "Bo"}));
    team.exchange_writes();
    let device = &mut team.devices[1];
    let changes = ErasureMarker::create_changes("marker".into(), ErasureReason::Record, &[create_key("ana")]);
    changes.into_iter().for_each(|change| device.server.save_change(change));
    device.notice.erased_position = device.server.get_position();

    device.connect();
    device.exchange_messages();
    device.disconnect();
    assert_eq!(team.count_rows(1), 1);
    team.devices[1].restart();
    team.exchange_writes();

    assert_eq!((team.read_record(1, "ana"), team.count_rows(1)), (Value::Null, 1));
    assert_eq!(team.read_record(1, "bo"), json!({"name": "Bo"}));
}

#[test]
fn the_revocation_of_their_author_or_reader_and_a_forced_recovery_purge_the_writes() {
    let mut team = Team::create(3, &[]);
    (0..3).for_each(|index| team.submit_write(index, &index.to_string(), Operation::Put, json!({})));
    team.exchange_writes();
    let fleet_key = SigningKey::from_seed(&[9; 32]);
    let site = Site { fleet_key: fleet_key.public_key(), id: SiteId([1; 16]), name: "north".into() };
    let mut revocations = RevocationList::default();
    revocations.insert(Revocation::sign(&site, team.peers[0].key, None, &fleet_key));

    for device in &mut team.devices[..2] {
        device.client.check_revocations(&mut device.storage, &revocations).unwrap();
        device.take_requests();
    }
    let Fixture { client, storage, .. } = &mut team.devices[2];
    client.replace_session(storage, Some(Epoch { generation: 1, number: 1 })).unwrap();

    assert_eq!([0, 1, 2].map(|index| team.count_rows(index)), [0, 1, 0]);
    assert_eq!(["0", "2"].map(|id| team.read_record(1, id)), [Value::Null, json!({})]);
}

#[test]
fn the_writes_of_peers_yield_their_space() {
    let mut team = Team::create(2, &[]);
    (0..20)
        .for_each(|index| team.submit_write(0, &index.to_string(), Operation::Put, json!({"note": "x".repeat(1000)})));
    team.devices[1].storage.capacity_bytes = Some(20_000);

    team.exchange_writes();
    assert!((5..10).contains(&team.count_rows(1)), "{} rows", team.count_rows(1));
    team.devices[1].storage.capacity_bytes = Some(10_000);
    team.devices[1].take_requests();

    assert_eq!(team.count_rows(1), 0);
}
