use pallas_codec::cipher::DataKey;
use pallas_codec::entry::{Operation, RecordKey};
use pallas_codec::hash::Hash;
use pallas_codec::key_wrapping::SitePublicKey;
use pallas_codec::signing::SigningKey;
use pallas_wire::identity::{Access, Certificate, Revocation, RevocationList, Site, SiteId, Subject};
use pallas_wire::relay::EnrolmentProof;
use pallas_wire::write::Change;

use super::*;
use crate::acceptor::AcceptorConfig;
use crate::memory_storage::MemoryStorage;
use crate::storage::Table;
use crate::{Input, WriteRequest};

const FLEET_SEED: u8 = 200;
const SERVER_SEED: u8 = 201;
const GENESIS: Hash = Hash([1; 32]);
const STEP: Duration = Duration::from_millis(100);
const DAY_MS: i64 = 24 * 3_600_000;

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn create_identity(seed: u8, role: Role) -> RelayIdentity {
    let site = Site { fleet_key: create_key(FLEET_SEED).public_key(), id: SiteId([1; 16]), name: "north".into() };
    let subject =
        Subject { key: create_key(seed).public_key(), name: seed.to_string(), role, access: Access::default() };
    let chain = vec![Certificate::sign(&site, subject, &create_key(FLEET_SEED))];
    RelayIdentity { peer: site.verify_chain(&chain).unwrap(), site, chain, signing_key: create_key(seed) }
}

fn create_proof(seed: u8, genesis: Hash) -> EnrolmentProof {
    let (server, site_key) = (create_identity(SERVER_SEED, Role::Server), SitePublicKey::derive(&DataKey([7; 32])));
    EnrolmentProof::sign(create_key(seed).public_key(), genesis, site_key, server.chain, &server.signing_key)
}

struct Phone {
    device: Device,
    storage: MemoryStorage,
    identity: RelayIdentity,
}

impl Phone {
    fn open(seed: u8, mut storage: MemoryStorage) -> Self {
        let (identity, mut rng) = (create_identity(seed, Role::Device), rand::rng());
        let config =
            AcceptorConfig { signing_key: create_key(seed), previous_signing_key: None, site: identity.site.clone() };
        let mut device = Device::load(config, identity.peer.clone(), &mut storage, &mut rng).unwrap();
        device.enable_relay(identity.clone(), &mut storage, &mut rng).unwrap();
        Self { device, storage, identity }
    }

    fn enrol(seed: u8, genesis: Hash, storage: MemoryStorage) -> Self {
        let mut phone = Self::open(seed, storage);
        phone
            .device
            .handle_custody_reply(&mut phone.storage, CustodyReply::Proof(create_proof(seed, genesis).into()))
            .unwrap();
        phone
    }

    fn put_random_record(&mut self, byte_count: usize) -> WriteId {
        let text =
            String::from_iter(rand::rng().sample_iter(rand::distr::Alphanumeric).take(byte_count).map(char::from));
        let key = RecordKey { collection: "patients".into(), id: "ana".into() };
        let changes = vec![Change::new(key, Operation::Put, format!(r#"{{"note":"{text}"}}"#))];
        self.device.submit_write(&mut self.storage, WriteRequest { changes, ..WriteRequest::default() }).unwrap()
    }
}

/// Each phone knows a connection by the index of the other.
struct Team {
    phones: Vec<Phone>,
    now: Instant,
    /// The sender and the receiver of each message so far.
    messages: Vec<(usize, usize, PeerMessage)>,
}

impl Team {
    fn start(phone_count: u8) -> Self {
        let phones = (0..phone_count).map(|seed| Phone::enrol(seed, GENESIS, MemoryStorage::default())).collect();
        let mut team = Self { phones, now: Instant::default(), messages: Vec::new() };
        team.run_for_seconds(2);
        team
    }

    fn pass_input(&mut self, index: usize, input: PeerInput) {
        let Phone { device, storage, .. } = &mut self.phones[index];
        device.handle_input(self.now, storage, Input::Peer(input)).unwrap();
    }

    fn connect_phones(&mut self, first: usize, second: usize) {
        for (index, other) in [(first, second), (second, first)] {
            let peer = self.phones[other].identity.peer.clone();
            self.pass_input(index, PeerInput::Connected { connection: ConnectionId(other as u64), peer });
        }
    }

    fn run_for_seconds(&mut self, seconds: u64) {
        let end_time = self.now + Duration::from_secs(seconds);
        while self.now < end_time {
            self.now = self.now + STEP;
            for index in 0..self.phones.len() {
                let Phone { device, storage, .. } = &mut self.phones[index];
                let output = device.finish_transaction(self.now, storage).unwrap().0.peers;
                let connection = ConnectionId(index as u64);
                for (other, message) in output.messages {
                    self.messages.push((index, other.0 as usize, message.clone()));
                    self.pass_input(other.0 as usize, PeerInput::Message { connection, message });
                }
                for other in output.closed_connections {
                    self.pass_input(other.0 as usize, PeerInput::Disconnected { connection });
                }
            }
        }
    }

    fn list_statuses(&self, get_field: fn(RelayStatus) -> u64) -> Vec<u64> {
        self.phones.iter().map(|phone| get_field(phone.device.get_relay_status())).collect()
    }
}

#[test]
fn on_a_large_site_a_write_gets_two_copies_and_in_a_team_one_on_each_phone() {
    for (neighbor_count, expected) in [(400, 2), (4, 4)] {
        let mut team = Team::start(5);
        (0..5).for_each(|index| team.pass_input(index, PeerInput::NeighborsCounted(neighbor_count)));
        (1..5).for_each(|index| team.connect_phones(0, index));
        for _ in 0..3 {
            let write_id = team.phones[0].put_random_record(100);
            assert_eq!(team.phones[0].device.count_copies(write_id), 0);
            team.run_for_seconds(20);
            assert_eq!(team.phones[0].device.count_copies(write_id), expected);
        }
        assert_eq!(team.list_statuses(|status| status.carried_writes).iter().sum::<u64>(), 3 * u64::from(expected));
    }
}

#[test]
fn the_count_of_copies_outlasts_a_restart_but_no_credential() {
    let mut team = Team::start(2);
    team.connect_phones(0, 1);
    let write_id = team.phones[0].put_random_record(100);
    team.run_for_seconds(10);
    let count_copies = |seed| Phone::open(seed, team.phones[0].storage.clone()).device.count_copies(write_id);
    assert_eq!([0, 9].map(count_copies), [1, 0]);

    team.phones[0] = Phone::enrol(9, GENESIS, team.phones[0].storage.clone());
    team.pass_input(1, PeerInput::Disconnected { connection: ConnectionId(0) });
    team.run_for_seconds(2);
    team.connect_phones(0, 1);
    team.run_for_seconds(2);
    assert_eq!(team.phones[0].device.count_copies(write_id), 1);
    assert_eq!(team.list_statuses(|status| status.carried_writes), [0, 2]);
}

#[test]
fn a_device_without_a_valid_proof_gets_nothing_but_a_hello() {
    for proof in [create_proof(1, Hash([2; 32])), create_proof(2, GENESIS)] {
        let mut team = Team::start(2);
        team.phones[0].put_random_record(100);
        let (connection, peer) = (ConnectionId(1), team.phones[1].identity.peer.clone());
        team.pass_input(0, PeerInput::Connected { connection, peer });
        team.run_for_seconds(1);
        let hello = PeerMessage::Hello { proof: proof.into(), revocations_hash: Hash::default() };
        let stored = PeerMessage::Custody(CustodyMessage::Stored(Default::default()));
        [hello, stored].into_iter().for_each(|message| team.pass_input(0, PeerInput::Message { connection, message }));
        team.run_for_seconds(5);
        assert!(matches!(team.messages[..], [(0, 1, PeerMessage::Hello { .. })]), "{:?}", team.messages);
    }
}

#[test]
fn a_revocation_spreads_through_a_team_and_outlasts_a_restart() {
    let mut team = Team::start(4);
    [(0, 1), (1, 2), (2, 3)].into_iter().for_each(|(first, second)| team.connect_phones(first, second));
    team.run_for_seconds(1);
    assert_eq!(team.list_statuses(|status| status.peer_count), [1, 2, 2, 1]);
    let (RelayIdentity { site, peer, .. }, mut list) = (&team.phones[3].identity, RevocationList::default());
    list.insert(Revocation::sign(site, peer.key, None, &create_key(FLEET_SEED)));

    let Phone { device, storage, .. } = &mut team.phones[0];
    device.relay.as_mut().unwrap().peers.merge_register_revocations(storage, &list, false).unwrap();
    team.run_for_seconds(1);

    assert_eq!(team.list_statuses(|status| status.peer_count), [1, 2, 1, 0]);
    team.phones[2] = Phone::open(2, team.phones[2].storage.clone());
    team.run_for_seconds(2);
    team.messages.clear();
    team.connect_phones(2, 3);
    team.run_for_seconds(1);
    assert!(team.messages.iter().all(|&(_, receiver, _)| receiver != 3), "{:?}", team.messages);
}

#[test]
fn a_large_write_leaves_half_of_the_quota_to_records_and_counts_for_no_later_write() {
    let mut team = Team::start(3);
    team.phones[2].storage.capacity_bytes = Some(130_000);
    (0..2).for_each(|index| team.connect_phones(index, 2));
    let write_ids = [100, 100_000, 100].map(|byte_count| team.phones[0].put_random_record(byte_count));
    let record_ids = [(); 3].map(|()| team.phones[1].put_random_record(40_000));
    team.run_for_seconds(10);
    assert_eq!(write_ids.map(|id| team.phones[0].device.count_copies(id)), [1, 0, 0]);
    assert_eq!(record_ids.map(|id| team.phones[1].device.count_copies(id)), [1; 3]);
}

#[test]
fn a_carrier_that_deletes_copies_for_space_tells_their_author() {
    let mut team = Team::start(2);
    team.connect_phones(0, 1);
    let write_id = team.phones[0].put_random_record(40_000);
    team.run_for_seconds(2);
    assert_eq!(team.phones[0].device.count_copies(write_id), 1);

    team.phones[1].storage.capacity_bytes = Some(20_000);
    team.run_for_seconds(2);

    assert_eq!(team.list_statuses(|status| status.carried_writes), [0, 0]);
    assert_eq!(team.phones[0].device.count_copies(write_id), 0);
}

#[test]
fn a_dial_of_a_server_ends_all_traffic_after_the_copies_of_the_earlier_writes() {
    let mut team = Team::start(2);
    team.connect_phones(0, 1);
    team.run_for_seconds(1);
    let earlier_id = team.phones[0].put_random_record(100);

    team.pass_input(0, PeerInput::ServerDialed);
    team.run_for_seconds(1);
    team.messages.clear();
    let later_id = team.phones[0].put_random_record(100);
    team.pass_input(0, PeerInput::ServerDialed);
    team.run_for_seconds(19);

    assert_eq!([earlier_id, later_id].map(|id| team.phones[0].device.count_copies(id)), [1, 0]);
    assert!(team.messages.is_empty() && !team.phones[0].device.is_relay_active());
    team.run_for_seconds(2);
    assert!(team.phones[0].device.is_relay_active());
}

#[test]
fn a_sleeping_phone_is_passive_unless_its_writes_lack_copies_or_an_exchange_is_due() {
    let mut team = Team::start(3);
    team.phones[0].device.set_background(true);
    let get_mode = |team: &mut Team, seconds| {
        team.run_for_seconds(seconds);
        let Phone { device, storage, .. } = &mut team.phones[0];
        device.finish_transaction(team.now, storage).unwrap().0.peers.mode
    };
    assert_eq!(get_mode(&mut team, 0), PeerMode::Active);
    team.pass_input(0, PeerInput::NetworkClosed);
    assert_eq!(get_mode(&mut team, 2), PeerMode::Passive);

    team.phones[0].put_random_record(100);
    team.connect_phones(0, 1);
    assert_eq!(get_mode(&mut team, 2), PeerMode::NeedsCarriers);
    team.connect_phones(0, 2);
    assert_eq!([2, 600].map(|seconds| get_mode(&mut team, seconds)), [PeerMode::Passive, PeerMode::Active]);
}

#[test]
fn a_copy_expires_only_30_days_after_a_server_was_told_of_it() {
    let mut team = Team::start(2);
    team.connect_phones(0, 1);
    team.phones[0].put_random_record(100);
    team.run_for_seconds(2);
    let storage = &mut team.phones[1].storage;
    let write_counts = [400, 429, 430].map(|day| {
        let mut copies = CopyStore::load(storage).unwrap();
        copies.record_report(storage, day * DAY_MS).unwrap();
        copies.delete_due_copies(storage).unwrap();
        copies.count_writes()
    });
    assert_eq!((write_counts, storage.measure_table(Table::Custody)), ([1, 1, 0], 0));
}
