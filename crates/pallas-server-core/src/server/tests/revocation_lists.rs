//! Revocation lists travel by their hashes (rule I5).

use std::ops::Range;

use pallas_codec::signing::PublicKey;
use pallas_device_core::storage::{Storage, Table};
use pallas_wire::compatibility::Release;
use pallas_wire::identity::Revocation;

use super::cluster::{Cluster, create_fleet_key, create_site};
use crate::ServerState::Serving;

const KEY_COUNT: u16 = 1000;
/// A key and its signature take 96 bytes.
const LIST_BYTES: usize = 96 * KEY_COUNT as usize;

fn revoke_keys(cluster: &mut Cluster, server: usize, indexes: Range<u16>) {
    for index in indexes {
        let mut key = PublicKey([7; 32]);
        key.0[..2].copy_from_slice(&index.to_be_bytes());
        let revocation = Revocation::sign(&create_site(), key, None, &create_fleet_key());
        cluster.servers[server].machine.revoke_key(revocation).unwrap();
    }
    cluster.run_for_seconds(5);
}

fn count_revocations(cluster: &Cluster, device: usize) -> usize {
    cluster.devices[device].acceptor.revocations().unwrap().keys().count()
}

/// Returns the devices that have exchanged as many bytes as the list has since the last call.
fn take_list_transfers(cluster: &mut Cluster) -> Vec<usize> {
    let byte_counts = std::mem::take(&mut cluster.byte_counts);
    assert!(byte_counts.values().all(|&byte_count| byte_count < 2 * LIST_BYTES), "{byte_counts:?}");
    byte_counts.into_iter().filter(|&(_, byte_count)| byte_count >= LIST_BYTES).map(|(device, _)| device).collect()
}

fn start_site_with_revocations() -> Cluster {
    let mut cluster = Cluster::start_site(22);
    cluster.byte_counts.clear();
    revoke_keys(&mut cluster, 0, 0..KEY_COUNT);
    assert_eq!(take_list_transfers(&mut cluster), cluster.list_devices_except(&[]));
    cluster
}

#[test]
fn neither_a_seal_nor_a_further_revocation_repeats_the_list() {
    let mut cluster = start_site_with_revocations();

    cluster.save_write(0);
    cluster.wait_until_sealed(0);
    assert_eq!(take_list_transfers(&mut cluster), [0; 0]);
    cluster.restart_device(0, cluster.devices[0].storage.clone());
    cluster.connect_devices(0, &[0]);
    revoke_keys(&mut cluster, 0, KEY_COUNT..KEY_COUNT + 1);

    assert_eq!(take_list_transfers(&mut cluster), [0; 0]);
    assert!((0..cluster.devices.len()).all(|device| count_revocations(&cluster, device) == usize::from(KEY_COUNT) + 1));
}

#[test]
fn a_spare_takes_the_list_from_one_voter_and_sends_it_to_nobody() {
    let mut cluster = start_site_with_revocations();
    let voters = cluster.list_voters(0);
    cluster.isolate_server(0);

    let spare = cluster.start_spare(&[cluster.list_devices_except(&voters), voters.clone()].concat());
    cluster.wait_for_state(spare, Serving);

    let senders = take_list_transfers(&mut cluster);
    assert!(senders.len() == 1 && voters.contains(&senders[0]), "{senders:?}");
    assert_eq!(cluster.get_status(spare).revoked_keys.len(), usize::from(KEY_COUNT));
}

#[test]
fn a_spare_asks_another_device_if_one_does_not_send_the_list() {
    let mut cluster = start_site_with_revocations();
    let voters = cluster.list_voters(0);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&voters[..1]);
    cluster.run_step();
    cluster.devices[voters[0]].is_stalled = true;

    cluster.connect_devices(spare, &cluster.list_devices_except(&voters[..1]));

    cluster.wait_for_state(spare, Serving);
}

#[test]
fn a_voter_has_stored_the_list_of_its_value_and_no_older_one() {
    let mut cluster = start_site_with_revocations();
    revoke_keys(&mut cluster, 0, KEY_COUNT..KEY_COUNT + 1);
    let voter = cluster.list_voters(0)[0];
    let member = cluster.devices[voter].acceptor.member();

    cluster.restart_device(voter, cluster.devices[voter].storage.clone());

    let node = &cluster.devices[voter];
    assert_eq!((node.acceptor.member(), node.acceptor.accepted_value()), (member, Some(cluster.get_value(0))));
    let keys = node.storage.list_keys(Table::Register, &[], usize::MAX).unwrap();
    let stored_bytes: usize =
        keys.iter().map(|key| node.storage.get(Table::Register, key).unwrap().unwrap().len()).sum();
    assert!((LIST_BYTES..2 * LIST_BYTES).contains(&stored_bytes), "{stored_bytes}");
}

#[test]
fn a_device_of_release_0_4_gets_the_whole_list() {
    let mut cluster = Cluster::start_site(9);
    cluster.disconnect_devices(&[0]);
    cluster.devices[0].peer.release = Release::V0_4;
    cluster.connect_devices(0, &[0]);
    revoke_keys(&mut cluster, 0, 0..KEY_COUNT);
    cluster.byte_counts.clear();

    revoke_keys(&mut cluster, 0, KEY_COUNT..KEY_COUNT + 1);

    assert_eq!(count_revocations(&cluster, 0), usize::from(KEY_COUNT) + 1);
    assert!(cluster.byte_counts[&0] >= LIST_BYTES);
}
