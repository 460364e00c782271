//! Genesis, members, revocation and roles (rules I2 to I4).

use pallas_codec::entry::Outcome;
use pallas_codec::signing::PublicKey;
use pallas_device_core::memory_storage::MemoryStorage;
use pallas_device_core::storage::Table;
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::client_message::ReadRefusal;
use pallas_wire::identity::{Collections, Revocation};

use super::cluster::{Cluster, Link, create_fleet_key, create_site};
use super::device_node::DeviceNode;
use super::server_node::ServerDisk;
use crate::ServerState::{Bootstrapping, Electing, Serving};
use crate::{GenesisState, ServerFault, StopReason};

fn add_first_server(cluster: &mut Cluster) -> usize {
    cluster.add_server(ServerDisk { genesis: GenesisState::Pending, ..ServerDisk::default() })
}

pub(super) fn revoke_key(cluster: &mut Cluster, key: PublicKey) {
    cluster.servers[0].machine.revoke_key(Revocation::sign(&create_site(), key, None, &create_fleet_key())).unwrap();
    cluster.wait_until(|cluster| cluster.get_status(0).revoked_keys.contains(&key.to_string()));
    cluster.run_for_seconds(1);
}

#[test]
fn only_the_first_server_starts_a_history_and_only_with_seven_devices() {
    let mut cluster = Cluster::with_devices(7);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    let first = add_first_server(&mut cluster);
    cluster.connect_devices(first, &[0, 1, 2, 3, 4, 5, 5]);

    cluster.run_for_seconds(30);

    assert_eq!((cluster.get_state(spare), cluster.get_state(first)), (Electing, Bootstrapping));
    cluster.connect_devices(first, &[6]);
    cluster.wait_for_state(first, Serving);
    cluster.isolate_server(first);
    cluster.wait_for_state(spare, Serving);
}

#[test]
fn a_bootstrapping_server_stops_when_it_meets_a_history() {
    let mut cluster = Cluster::start_site(7);
    let second = add_first_server(&mut cluster);

    cluster.connect_all(second);
    cluster.run_for_seconds(1);

    assert!(matches!(cluster.servers[second].stop_reason, Some(StopReason::OtherGenesis { .. })));
    assert_eq!(cluster.servers[second].disk.genesis, GenesisState::Pending);
}

#[test]
fn wiped_voters_do_not_vote() {
    let mut cluster = Cluster::start_site(7);
    cluster.isolate_server(0);
    (0..3).for_each(|device| cluster.restart_device(device, MemoryStorage::default()));

    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));

    cluster.run_for_seconds(60);
    assert_eq!(cluster.get_state(spare), Electing);
    assert_eq!(cluster.get_status(spare).needed_devices.unwrap().names.len(), 3);
}

#[test]
fn a_store_that_loses_any_register_record_becomes_a_new_member() {
    let mut cluster = Cluster::start_site(7);
    let (member, intact) = (cluster.devices[0].acceptor.member(), cluster.devices[0].storage.clone());
    for key in intact.entries.keys().filter(|(table, _)| matches!(table, Table::Register | Table::TailIndex)) {
        cluster.restart_device(0, MemoryStorage { corrupt_keys: [key.clone()].into(), ..intact.clone() });
        assert_ne!(cluster.devices[0].acceptor.member(), member);
    }
    cluster.restart_device(0, intact);
    assert_eq!(cluster.devices[0].acceptor.member(), member);
}

#[test]
fn a_rolled_back_member_is_replaced() {
    let mut cluster = Cluster::start_site(12);
    let member = cluster.list_ensemble(0)[0];
    let snapshot = cluster.devices[member].storage.clone();
    cluster.save_write(0);

    cluster.restart_device(member, snapshot);
    cluster.connect_devices(0, &[member]);

    cluster.run_for_seconds(2);
    assert!(!cluster.list_ensemble(0).contains(&member));
}

#[test]
fn a_revoked_device_is_blocked_and_replaced_and_stays_blocked_after_a_rebuild() {
    let mut cluster = Cluster::start_site(12);
    let revoked = cluster.list_voters(0)[0];
    let key = cluster.devices[revoked].peer.key;

    revoke_key(&mut cluster, key);

    assert_eq!(cluster.read_position(revoked, true), Err(ReadRefusal::Forbidden));
    cluster.wait_until(|cluster| ![cluster.list_voters(0), cluster.list_ensemble(0)].concat().contains(&revoked));
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    cluster.offer_new_write(revoked);
    cluster.run_for_seconds(5);
    assert_eq!(cluster.get_log(spare), []);
    assert_eq!(cluster.read_position(revoked, false), Err(ReadRefusal::Forbidden));
}

#[test]
fn a_revoked_spare_raises_no_epoch_and_a_shelf_spare_still_does() {
    let mut cluster = Cluster::start_site(12);
    let stolen = cluster.start_spare(&[]);
    let key = cluster.servers[stolen].peer.key;
    revoke_key(&mut cluster, key);
    cluster.isolate_server(0);

    cluster.connect_all(stolen);
    cluster.run_for_seconds(60);

    assert_eq!(cluster.get_status(stolen).fault, Some(ServerFault::Revoked));
    assert!(cluster.devices.iter().all(|device| device.acceptor.known_epochs().highest.number == 1));
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
}

#[test]
fn a_write_that_the_role_forbids_is_logged_as_refused() {
    let mut cluster = Cluster::start_site(12);
    cluster.devices[0].peer.access.write = Collections::Only(["stock".to_owned()].into());
    cluster.connect_devices(0, &[0]);
    cluster.run_for_seconds(1);

    let write = cluster.save_write(0);

    assert_eq!(cluster.devices[0].receipts[&write.id].outcome, Outcome::Refused);
}

#[test]
fn a_failed_write_of_the_genesis_value_is_retried() {
    let mut cluster = Cluster::with_devices(7);
    let server = cluster.add_server(ServerDisk {
        genesis: GenesisState::Pending,
        fails_genesis_write: true,
        ..ServerDisk::default()
    });
    cluster.connect_all(server);
    cluster.wait_until(|cluster| cluster.get_status(server).fault.is_some());

    cluster.servers[server].disk.fails_genesis_write = false;

    cluster.wait_for_state(server, Serving);
}

#[test]
fn a_proposal_commits_although_an_outdated_clone_of_a_voter_joins() {
    let mut cluster = Cluster::start_site(7);
    cluster.save_write(0);
    cluster.isolate_server(0);
    let mut clone = DeviceNode::new(0);
    clone.restart_with(cluster.devices[0].storage.clone());
    cluster.devices.push(clone);
    let is_late_acceptance =
        |link: Link, request: &AcceptorRequest| link.device == 4 && matches!(request, AcceptorRequest::Accept(_));
    cluster.delay_requests(move |link, request| link.device == 7 || is_late_acceptance(link, request));
    let spare = cluster.start_spare(&[7, 0, 1, 2, 3, 4]);
    cluster.wait_until(|cluster| cluster.devices[0].acceptor.accepted_value().unwrap().version().epoch.number > 1);

    cluster.delay_requests(is_late_acceptance);
    cluster.run_for_seconds(1);
    cluster.release_requests();

    cluster.wait_for_state(spare, Serving);
}

#[test]
fn a_device_joins_a_server_whose_revocation_never_committed() {
    let mut cluster = Cluster::start_site(7);
    let revoked = cluster.add_server(ServerDisk::default());
    let revocation = Revocation::sign(&create_site(), cluster.servers[revoked].peer.key, None, &create_fleet_key());
    cluster.delay_requests(|link, request| {
        link.server == 0 && link.device > 0 && matches!(request, AcceptorRequest::Accept(_))
    });
    cluster.servers[0].machine.revoke_key(revocation).unwrap();
    cluster.run_for_seconds(1);
    cluster.isolate_server(0);
    cluster.connect_devices(revoked, &[0]);
    cluster.wait_until(|cluster| cluster.get_status(revoked).fault == Some(ServerFault::Revoked));
    let successor = cluster.start_spare(&cluster.list_devices_except(&[0]));
    cluster.wait_for_state(successor, Serving);
    cluster.connect_devices(successor, &[0]);
    cluster.run_for_seconds(1);

    cluster.isolate_server(successor);
    cluster.connect_devices(revoked, &cluster.list_devices_except(&[0]));

    cluster.wait_for_state(revoked, Serving);
    cluster.run_for_seconds(1);
    cluster.save_write(0);
}

#[test]
fn a_device_and_its_clone_count_once_in_every_quorum() {
    const DEVICE_COUNT: u8 = 12;
    let mut cluster = Cluster::start_site(DEVICE_COUNT);
    let (voters, ensemble) = (cluster.list_voters(0), cluster.list_ensemble(0));
    for index in 0..DEVICE_COUNT {
        let mut clone = DeviceNode::new(index);
        clone.restart_with(cluster.devices[usize::from(index)].storage.clone());
        cluster.devices.push(clone);
    }
    let list_clones = |devices: &[usize]| Vec::from_iter(devices.iter().map(|index| index + usize::from(DEVICE_COUNT)));

    cluster.disconnect_devices(&cluster.list_devices_except(&ensemble[..4]));
    cluster.connect_devices(0, &list_clones(&ensemble[..4]));
    let write = cluster.offer_new_write(ensemble[0]);
    cluster.run_for_seconds(20);
    assert!(!cluster.is_saved(ensemble[0], &write) && cluster.get_log(0).is_empty());

    cluster.isolate_server(0);
    let spare = cluster.start_spare(&[&voters[..4], &list_clones(&voters[..4])].concat());
    cluster.run_for_seconds(60);
    assert!(cluster.devices.iter().all(|device| device.acceptor.known_epochs().certified.number == 1));
    cluster.connect_devices(spare, &voters[4..5]);
    cluster.wait_until(|cluster| cluster.get_status(spare).epoch >= 2);
}

#[test]
fn the_late_inventory_of_a_clone_does_not_block_the_tail_recovery() {
    let mut cluster = Cluster::start_site(7);
    let mut clone = DeviceNode::new(0);
    clone.restart_with(cluster.devices[0].storage.clone());
    cluster.devices.push(clone);
    cluster.delay_requests(|link, request| match request {
        AcceptorRequest::Append { .. } => link.server == 0 && link.device > 0,
        AcceptorRequest::ListTail(_) => [0, 4].contains(&link.device),
        _ => false,
    });
    cluster.offer_new_write(1);
    cluster.run_for_seconds(1);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&[0, 1, 2, 3, 4]);
    cluster.run_for_seconds(15);
    cluster.connect_devices(spare, &[7]);
    cluster.run_for_seconds(1);

    cluster.delay_requests(|link, request| link.device == 4 && matches!(request, AcceptorRequest::ListTail(_)));
    cluster.run_for_seconds(1);
    cluster.release_requests();

    cluster.wait_for_state(spare, Serving);
}

#[test]
fn an_absent_device_is_lost_once_its_key_or_invitation_is_revoked_and_after_a_rebuild() {
    let mut cluster = Cluster::start_site(12);
    let invitation = PublicKey([7; 32]);
    cluster.devices[1].peer.invitation = Some(invitation);
    cluster.connect_devices(0, &[1]);
    cluster.run_for_seconds(40);
    cluster.disconnect_devices(&[0, 1]);
    let count_lost_devices = |cluster: &Cluster, server: usize| {
        cluster.servers[server].machine.list_holders().iter().filter(|holder| holder.is_lost).count()
    };

    [cluster.devices[0].peer.key, invitation].into_iter().for_each(|key| revoke_key(&mut cluster, key));

    assert_eq!(count_lost_devices(&cluster, 0), 2);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[0, 1]));
    cluster.wait_for_state(spare, Serving);
    assert_eq!(count_lost_devices(&cluster, spare), 2);
}
