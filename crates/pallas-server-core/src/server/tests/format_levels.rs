//! The site's format level, and the devices of release 0.4 at level 5 (rule U2).

use pallas_device_core::storage::{Storage, Table};
use pallas_wire::compatibility::{FormatLevel, Release};

use super::cluster::Cluster;
use super::device_node::DeviceNode;
use super::forced_recovery::force_recovery;
use super::server_node::ServerDisk;
use crate::AdministrationError::{RefusedDevices, TooFewUpgradedDevices};
use crate::GenesisState;
use crate::ServerState::Serving;

fn get_level(cluster: &Cluster, server: usize) -> FormatLevel {
    cluster.get_value(server).membership.format_level
}

/// Returns a site of level 4 with `device_count` devices of release 0.4.
fn start_old_site(device_count: u8) -> Cluster {
    let mut devices = Vec::from_iter((0..device_count).map(DeviceNode::new));
    devices.iter_mut().for_each(|device| device.peer.release = Release::V0_4);
    let cluster = Cluster::start_site_with_devices(devices, 7);
    assert_eq!(get_level(&cluster, 0), FormatLevel::V0_4);
    cluster
}

fn upgrade_devices(cluster: &mut Cluster, devices: &[usize]) {
    for &device in devices {
        cluster.disconnect_devices(&[device]);
        cluster.devices[device].peer.release = Release::CURRENT;
        cluster.connect_devices(0, &[device]);
        cluster.run_for_seconds(1);
    }
}

/// Returns a site of level 5 with an unsealed write, and its first voters, which still run release 0.4.
fn start_upgraded_site() -> (Cluster, Vec<usize>) {
    let mut cluster = start_old_site(15);
    let old_devices = cluster.list_voters(0);
    let new_devices = cluster.list_devices_except(&old_devices);
    upgrade_devices(&mut cluster, &new_devices);
    cluster.save_write(old_devices[0]);
    cluster.servers[0].machine.raise_format_level().unwrap();
    cluster.wait_until(|cluster| get_level(cluster, 0) == FormatLevel::V0_5);
    (cluster, old_devices)
}

#[test]
fn an_upgrade_needs_seven_devices_of_the_new_release() {
    let mut cluster = start_old_site(9);
    upgrade_devices(&mut cluster, &[0, 1, 2, 3, 4, 5]);

    assert!(matches!(cluster.servers[0].machine.raise_format_level(), Err(TooFewUpgradedDevices(6))));

    upgrade_devices(&mut cluster, &[6]);
    cluster.servers[0].machine.raise_format_level().unwrap();
    cluster.wait_until(|cluster| get_level(cluster, 0) == FormatLevel::V0_5);
    assert_eq!(cluster.list_voters(0), [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn devices_of_release_0_4_write_and_hold_fragments_and_the_value_at_level_5() {
    let (mut cluster, old_devices) = start_upgraded_site();

    let write = cluster.save_write(old_devices[0]);
    cluster.wait_until_sealed(0);
    cluster.run_for_seconds(5);

    for &device in &old_devices {
        let DeviceNode { acceptor, storage, .. } = &cluster.devices[device];
        assert!(acceptor.accepted_value().is_some_and(|value| value.membership.format_level == FormatLevel::V0_5));
        let has_rows = |table| !storage.list_keys(table, &[], 1).unwrap().is_empty();
        assert_eq!([Table::Fragments, Table::Tail].map(has_rows), [true, false]);
    }
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare).last(), Some(&write.id));
}

#[test]
fn a_forced_recovery_finds_the_sealed_writes_of_level_5_on_devices_of_release_0_4() {
    let (mut cluster, old_devices) = start_upgraded_site();
    let write = cluster.save_write(cluster.list_voters(0)[0]);
    cluster.wait_until_sealed(0);
    cluster.run_for_seconds(5);
    cluster.isolate_server(0);
    old_devices.iter().for_each(|&device| cluster.devices[device].peer.release = Release::CURRENT);

    let spare = force_recovery(&mut cluster, &old_devices);

    assert!(cluster.get_log(spare).contains(&write.id));
}

#[test]
fn no_device_of_release_0_4_replaces_an_absent_member_at_level_5() {
    let (mut cluster, old_devices) = start_upgraded_site();

    cluster.disconnect_devices(&cluster.list_voters(0)[..2]);
    cluster.run_for_seconds(120);

    let members = [cluster.list_voters(0), cluster.list_ensemble(0)].concat();
    assert!(members.iter().all(|member| !old_devices.contains(member)), "{members:?}");
    cluster.save_write(old_devices[0]);
}

#[test]
fn the_first_commit_of_an_epoch_raises_a_site_of_level_2_or_3_to_level_4() {
    for level in [FormatLevel::V0_2, FormatLevel::V0_3] {
        let mut cluster = Cluster::with_devices(9);
        let primary = cluster.add_server(ServerDisk { genesis: GenesisState::Pending, ..ServerDisk::default() });
        cluster.servers[primary].machine.context.config.archive.max_format_level = level;
        cluster.connect_all(primary);
        cluster.wait_for_state(primary, Serving);
        let write = cluster.save_write(0);
        assert_eq!(get_level(&cluster, primary), level);
        cluster.isolate_server(primary);

        let spare = cluster.start_spare(&cluster.list_devices_except(&[]));

        cluster.wait_for_state(spare, Serving);
        assert_eq!((get_level(&cluster, spare), cluster.get_log(spare)), (FormatLevel::V0_4, vec![write.id]));
    }
}

#[test]
fn a_branch_of_level_5_is_salvaged_once_enough_devices_can_replace_the_voters_of_release_0_4() {
    let mut cluster = start_old_site(19);
    let mut new_devices = cluster.list_voters(0);
    new_devices.extend(cluster.list_ensemble(0).into_iter().filter(|member| !cluster.list_voters(0).contains(member)));
    new_devices.truncate(9);
    let old_devices = cluster.list_devices_except(&new_devices);
    upgrade_devices(&mut cluster, &new_devices);
    cluster.disconnect_devices(&old_devices);
    cluster.run_for_seconds(10);
    cluster.servers[0].machine.raise_format_level().unwrap();
    cluster.wait_until(|cluster| get_level(cluster, 0) == FormatLevel::V0_5);
    let branch_write = cluster.save_write(new_devices[0]);
    cluster.wait_until_sealed(0);
    let spare = force_recovery(&mut cluster, &old_devices);

    // Until then the site seals, and its devices delete their batches.
    cluster.connect_devices(spare, &new_devices[..2]);
    cluster.run_for_seconds(10);
    cluster.save_write(old_devices[0]);
    cluster.wait_until_sealed(spare);
    cluster.run_for_seconds(10);
    assert_eq!(get_level(&cluster, spare), FormatLevel::V0_4);
    for member in cluster.list_ensemble(spare).into_iter().filter(|member| old_devices.contains(member)) {
        let keys = cluster.devices[member].storage.list_keys(Table::Tail, &[], 1).unwrap();
        assert!(keys.is_empty(), "device {member} keeps a sealed batch");
    }

    cluster.connect_devices(spare, &new_devices[2..]);
    cluster.wait_until(|cluster| cluster.get_log(spare).contains(&branch_write.id));
    assert_eq!(get_level(&cluster, spare), FormatLevel::V0_5);
}

#[test]
fn no_recovery_request_gives_up_a_connected_device_that_only_needs_an_upgrade() {
    let mut cluster = Cluster::start_site(7);
    cluster.isolate_server(0);
    cluster.devices[..3].iter_mut().for_each(|device| device.peer.release = Release::V0_3);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.run_for_seconds(10);

    let result = cluster.servers[spare].machine.create_recovery_request();

    assert!(matches!(result, Err(RefusedDevices(names)) if names == "device-0, device-1, device-2"));
}

#[test]
fn a_spare_knows_from_the_presence_page_which_absent_devices_can_vote() {
    let (mut cluster, old_devices) = start_upgraded_site();
    cluster.save_write(old_devices[0]);
    cluster.wait_until_sealed(0);
    let absent_devices = [old_devices[0], cluster.list_devices_except(&old_devices)[0]];
    cluster.isolate_server(0);

    let spare = cluster.start_spare(&cluster.list_devices_except(&absent_devices));
    cluster.wait_for_state(spare, Serving);

    let presence = &cluster.servers[spare].machine.context.presence;
    let can_vote =
        |device: usize| presence.supports_level(cluster.devices[device].acceptor.member(), FormatLevel::V0_5);
    assert_eq!(absent_devices.map(can_vote), [false, true]);
}
