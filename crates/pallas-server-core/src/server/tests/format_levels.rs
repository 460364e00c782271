//! The site's format level, and the devices of release 0.4 at level 5 (rule U2).

use pallas_device_core::storage::{Storage, Table};
use pallas_wire::compatibility::{FormatLevel, Release};

use super::cluster::Cluster;
use super::device_node::DeviceNode;
use super::server_node::ServerDisk;
use crate::AdministrationError::TooFewUpgradedDevices;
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
fn devices_of_release_0_4_write_and_hold_fragments_at_level_5_but_get_no_value() {
    let (mut cluster, old_devices) = start_upgraded_site();

    let write = cluster.save_write(old_devices[0]);
    cluster.wait_until_sealed(0);
    cluster.run_for_seconds(5);

    for &device in &old_devices {
        let DeviceNode { acceptor, storage, .. } = &cluster.devices[device];
        assert!(acceptor.accepted_value().is_none_or(|value| value.membership.format_level == FormatLevel::V0_4));
        let has_rows = |table| !storage.list_keys(table, &[], 1).unwrap().is_empty();
        assert_eq!([Table::Fragments, Table::Tail].map(has_rows), [true, false]);
    }
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare).last(), Some(&write.id));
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
