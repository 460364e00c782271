//! Devices that run an earlier release, or whose store comes from one.

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::signing::SigningKey;
use pallas_device_core::Device;
use pallas_device_core::acceptor::AcceptorConfig;
use pallas_device_core::storage::{Storage, Table};
use pallas_wire::client_message::{ClientRequest, ReadRequest};
use pallas_wire::collection::ERASURE_COLLECTION;
use pallas_wire::compatibility::Release;
use pallas_wire::erasure::{ErasureMarker, ErasureReason};
use pallas_wire::query::{ChangeFilter, Query};
use pallas_wire::write::Write;
use rand::SeedableRng;

use super::cluster::{Cluster, create_site};
use super::device_node::DeviceNode;
use super::erasure::{erase_records, log_marker};
use super::identity::revoke_key;
use crate::ServerState::Serving;
use crate::archive::is_generated_by_salvage;

/// Returns a site with an erased record at version 1, and its key. Device 0 runs 0.2, and is disconnected.
fn create_site_after_erasure() -> (Cluster, RecordKey) {
    let mut cluster = Cluster::start_site(12);
    let key = cluster.save_write(1).changes.remove(0).key;
    cluster.disconnect_devices(&[0]);
    cluster.devices[0].peer.release = Release::V0_2;
    erase_records(&mut cluster, 0, std::slice::from_ref(&key));
    (cluster, key)
}

fn reconnect_device(cluster: &mut Cluster) {
    cluster.disconnect_devices(&[0]);
    cluster.connect_devices(0, &[0]);
    cluster.run_for_seconds(1);
}

fn request_markers(cluster: &mut Cluster) {
    let filter = ChangeFilter { collection: Some(ERASURE_COLLECTION.into()), ..ChangeFilter::default() };
    let query = Query::Changes { filter, after: WritePosition(0), limit: 8 };
    let request = ReadRequest { read_id: 1, query, producers: Vec::new(), allow_stale: false };
    cluster.devices[0].send_request(ClientRequest::Read(request));
}

/// Offers a `put` that is dated after the erasure, by an app that has read the record before it.
fn offer_put(cluster: &mut Cluster, key: &RecordKey) -> Write {
    offer_dated_put(cluster, key, 1, Some(WritePosition(1)))
}

/// The erasure is dated 0.
fn offer_dated_put(cluster: &mut Cluster, key: &RecordKey, time_ms: i64, read_version: Option<WritePosition>) -> Write {
    let mut write = Write { time_ms, ..cluster.devices[0].create_write("{}") };
    (write.changes[0].key, write.changes[0].read_version) = (key.clone(), read_version);
    cluster.devices[0].offer_write(&write);
    write
}

fn has_taken_effect(cluster: &mut Cluster, write: &Write) -> bool {
    cluster.wait_until_saved(0, write);
    cluster.devices[0].receipts[&write.id].outcome.is_effective()
}

#[test]
fn a_backlog_of_release_0_2_knows_of_an_erasure_unless_the_device_requests_its_marker() {
    for lacks_marker in [false, true] {
        let (mut cluster, key) = create_site_after_erasure();
        reconnect_device(&mut cluster);

        let write = offer_put(&mut cluster, &key);
        // The offer overtakes the read.
        cluster.run_for_seconds(1);
        if lacks_marker {
            request_markers(&mut cluster);
        }

        assert_eq!(has_taken_effect(&mut cluster, &write), !lacks_marker);
    }
}

#[test]
fn a_late_first_write_of_release_0_2_is_no_backlog() {
    for reconnects in [false, true] {
        let (mut cluster, key) = create_site_after_erasure();
        reconnect_device(&mut cluster);
        request_markers(&mut cluster);
        cluster.run_for_seconds(5);
        if reconnects {
            reconnect_device(&mut cluster);
        }

        let write = offer_put(&mut cluster, &key);

        assert!(has_taken_effect(&mut cluster, &write));
    }
}

#[test]
fn an_interrupted_backlog_of_release_0_2_still_precedes_the_marker() {
    let (mut cluster, key) = create_site_after_erasure();
    reconnect_device(&mut cluster);
    request_markers(&mut cluster);
    let writes = vec![cluster.devices[0].create_write("{}")];
    cluster.devices[0].send_request(ClientRequest::Offer { writes, is_outbox_start: true, has_backlog: true });
    cluster.run_for_seconds(5);
    reconnect_device(&mut cluster);

    let (old_write, new_write) = (offer_put(&mut cluster, &key), offer_put(&mut cluster, &key));

    assert!(!has_taken_effect(&mut cluster, &old_write));
    assert!(has_taken_effect(&mut cluster, &new_write));
}

/// Lets device 0 apply the marker, with or without an unfinished backlog, and then replaces the server with a spare.
fn create_spare_after_erasure(has_backlog: bool) -> (Cluster, RecordKey, usize) {
    let (mut cluster, key) = create_site_after_erasure();
    reconnect_device(&mut cluster);
    request_markers(&mut cluster);
    let writes = vec![cluster.devices[0].create_write("{}")];
    cluster.devices[0].send_request(ClientRequest::Offer { writes, is_outbox_start: true, has_backlog });
    cluster.run_for_seconds(5);
    let spare = replace_server(&mut cluster, 0);
    (cluster, key, spare)
}

fn replace_server(cluster: &mut Cluster, server: usize) -> usize {
    cluster.isolate_server(server);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    cluster.run_for_seconds(1);
    spare
}

#[test]
fn a_backlog_of_release_0_2_that_a_succession_interrupts_still_precedes_the_marker() {
    for (time_ms, read_version) in [(-1, None), (1, Some(WritePosition(1)))] {
        let (mut cluster, key, _) = create_spare_after_erasure(true);

        let [old_write, new_write] = [(); 2].map(|()| offer_dated_put(&mut cluster, &key, time_ms, read_version));

        assert!(!has_taken_effect(&mut cluster, &old_write), "the erased record has returned");
        assert!(has_taken_effect(&mut cluster, &new_write), "a write after the backlog has lost its value");
    }
}

#[test]
fn a_backlog_of_release_0_2_still_precedes_the_marker_under_a_new_credential() {
    let (mut cluster, key, spare) = create_spare_after_erasure(true);
    cluster.disconnect_devices(&[0]);
    cluster.devices[0].replace_credential();
    cluster.connect_devices(spare, &[0]);
    cluster.run_for_seconds(1);

    let write = offer_dated_put(&mut cluster, &key, -1, None);

    assert!(!has_taken_effect(&mut cluster, &write), "the erased record has returned");
}

#[test]
fn the_clock_decides_whether_a_backlog_of_release_0_2_precedes_a_marker_of_an_earlier_release() {
    for (time_ms, read_version, is_effective) in [(-1, None, false), (1, Some(WritePosition(1)), true)] {
        let mut cluster = Cluster::start_site(12);
        cluster.devices[0].peer.release = Release::V0_2;
        let keys = [cluster.save_write(1).changes.remove(0).key];
        let mut changes = ErasureMarker::create_changes("marker".into(), ErasureReason::Record, &keys);
        let marker = ErasureMarker::parse(&changes[1].key, changes[1].operation, &changes[1].value).unwrap();
        changes[1].value = ErasureMarker { logs_backlogs: false, ..marker }.encode().into();
        log_marker(&mut cluster, 0, &keys, changes);
        reconnect_device(&mut cluster);

        let [first, later] = [(); 2].map(|()| offer_dated_put(&mut cluster, &keys[0], time_ms, read_version));

        assert_eq!(has_taken_effect(&mut cluster, &first), is_effective);
        assert!(has_taken_effect(&mut cluster, &later), "a write after the backlog has lost its value");
    }
}

#[test]
fn a_logged_backlog_ends_in_the_batch_of_its_last_write() {
    let (mut cluster, key, spare) = create_spare_after_erasure(true);
    let last_write = cluster.save_write(0);
    assert_ne!(cluster.get_log(spare).last(), Some(&last_write.id));
    replace_server(&mut cluster, spare);

    let write = offer_dated_put(&mut cluster, &key, -1, None);

    assert!(has_taken_effect(&mut cluster, &write), "the write has lost its value");
}

#[test]
fn the_backlog_of_a_current_device_is_logged_only_if_it_reports_a_write_of_release_0_2() {
    for has_legacy_write in [false, true] {
        let (mut cluster, _) = create_site_after_erasure();
        cluster.devices[0].peer.release = Release::CURRENT;
        reconnect_device(&mut cluster);
        request_markers(&mut cluster);
        let writes = vec![cluster.devices[0].create_write("{}")];
        if has_legacy_write {
            cluster.devices[0].send_request(ClientRequest::KnownErasures { write_id: writes[0].id, known: None });
        }

        cluster.devices[0].send_request(ClientRequest::Offer { writes, is_outbox_start: true, has_backlog: true });
        cluster.run_for_seconds(1);

        assert_eq!(cluster.get_log(0).into_iter().any(is_generated_by_salvage), has_legacy_write);
    }
}

#[test]
fn a_device_of_release_0_2_creates_an_erased_record_again_after_a_succession() {
    for read_version in [None, Some(WritePosition(1))] {
        let (mut cluster, key, _) = create_spare_after_erasure(false);

        let write = offer_dated_put(&mut cluster, &key, 1, read_version);

        assert!(has_taken_effect(&mut cluster, &write), "read_version: {read_version:?}");
    }
}

#[test]
fn a_slow_clock_of_release_0_2_is_outvoted_once_the_device_has_finished_a_backlog_in_the_epoch() {
    let (mut cluster, key, spare) = create_spare_after_erasure(false);
    cluster.save_write(0);
    cluster.disconnect_devices(&[0]);
    cluster.connect_devices(spare, &[0]);
    cluster.run_for_seconds(1);

    let write = offer_dated_put(&mut cluster, &key, -1, None);

    assert!(has_taken_effect(&mut cluster, &write));
}

#[test]
fn a_slow_clock_of_release_0_2_is_outvoted_in_the_first_backlog_after_a_succession() {
    let (mut cluster, key, _) = create_spare_after_erasure(false);

    let write = offer_dated_put(&mut cluster, &key, -1, None);

    assert!(has_taken_effect(&mut cluster, &write), "the write has lost its value");
}

#[test]
fn a_device_of_release_0_2_with_a_write_from_before_the_marker_has_not_applied_it() {
    let mut cluster = Cluster::start_site(12);
    cluster.devices[0].peer.release = Release::V0_2;
    let mut saved = cluster.save_write(0);
    let key = saved.changes.remove(0).key;
    erase_records(&mut cluster, 0, std::slice::from_ref(&key));
    reconnect_device(&mut cluster);
    cluster.devices[0].send_request(ClientRequest::Inquire(vec![saved.id]));
    cluster.run_for_seconds(1);

    let write = offer_put(&mut cluster, &key);

    assert!(!has_taken_effect(&mut cluster, &write));
}

#[test]
fn a_store_in_which_only_the_register_has_the_revocation_opens_as_revoked() {
    let mut cluster = Cluster::start_site(12);
    let peer = cluster.devices[0].peer.clone();
    revoke_key(&mut cluster, peer.key);
    let config = AcceptorConfig {
        signing_key: SigningKey::from_seed(&[0; 32]),
        previous_signing_key: None,
        site: create_site(),
    };

    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let device = Device::load(config, peer, &mut cluster.devices[0].storage, &mut rng).unwrap();

    assert!(device.get_status().is_revoked);
}

#[test]
fn a_store_without_a_member_key_takes_that_of_an_earlier_invitation_only_if_it_has_used_it_last() {
    let mut cluster = Cluster::start_site(7);
    let [used_key, other_key, new_key] = [0, 100, 101].map(|byte| SigningKey::from_seed(&[byte; 32]));
    cluster.devices[0].storage.delete(Table::ClientState, b"member key").unwrap();
    for (current, previous, is_invited, expected) in [
        (&used_key, &other_key, false, &used_key),
        (&new_key, &used_key, false, &used_key),
        (&new_key, &other_key, true, &other_key),
    ] {
        let (signing_key, previous_signing_key) = (current.clone(), Some(previous.clone()));
        let config = AcceptorConfig { signing_key, previous_signing_key, site: create_site() };
        let mut peer = cluster.devices[0].peer.clone();
        (peer.key, peer.invitation) = (current.public_key(), is_invited.then(|| create_site().fleet_key));

        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let device = Device::load(config, peer, &mut cluster.devices[0].storage.clone(), &mut rng).unwrap();

        assert_eq!(device.acceptor().member().device_key, expected.public_key());
    }
}

#[test]
fn a_store_follows_its_credential_until_it_has_joined_a_site() {
    let mut device = DeviceNode::new(0);

    device.replace_credential();

    assert_eq!(device.acceptor.member().device_key, device.peer.key);
}

#[test]
fn a_store_releases_its_member_key_to_another_that_has_the_credential() {
    for arrivals in [[0, 12], [12, 0]] {
        let mut cluster = Cluster::start_site(12);
        cluster.disconnect_devices(&[0]);
        cluster.devices[0].replace_credential();
        cluster.devices.push(DeviceNode::new(0));
        cluster.devices[12].restart_with(Default::default());

        for device in arrivals {
            cluster.connect_devices(0, &[device]);
            cluster.run_for_seconds(10);
        }
        // A device dials again after its connection has closed.
        for device in [0, 12, 0] {
            cluster.disconnect_devices(&[device]);
            cluster.connect_devices(0, &[device]);
            cluster.run_for_seconds(10);
        }

        let holders = cluster.servers[0].machine.list_holders();
        assert_eq!(holders.iter().filter(|holder| holder.is_online).count(), 13);
    }
}
