//! Devices and servers that return after an absence or a fault.

use std::time::Duration;

use pallas_device_core::storage::{Storage, Table};

use super::cluster::{Cluster, create_fleet_key};
use super::device_node::DeviceNode;
use crate::Event;
use crate::ServerState::{Serving, Standby};

fn get_stored_value(cluster: &Cluster, device: usize) -> Option<Vec<u8>> {
    cluster.devices[device].storage.get(Table::Register, b"value").unwrap().map(Vec::from)
}

/// Returns a site whose 5 remaining devices have sealed a write, and its 2 absent voters.
fn create_night_site() -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::start_site(7);
    cluster.save_write(0);
    cluster.wait_until_sealed(0);
    cluster.disconnect_devices(&[5, 6]);
    cluster.run_for_seconds(120);
    cluster.save_write(0);
    cluster.wait_until_sealed(0);
    assert_eq!(cluster.list_voters(0).len(), 7);
    (cluster, vec![5, 6])
}

#[test]
fn a_returning_voter_keeps_its_value_until_it_holds_the_newer_manifest() {
    let (mut cluster, phones) = create_night_site();
    let evening_value = get_stored_value(&cluster, phones[0]);

    cluster.connect_devices(0, &phones);
    cluster.run_for(Duration::from_millis(400));

    assert!(get_stored_value(&cluster, phones[0]) == evening_value);
    cluster.wait_until(|cluster| get_stored_value(cluster, phones[0]) == get_stored_value(cluster, 0));
}

#[test]
fn a_returning_voter_keeps_its_value_while_a_spare_lacks_the_statistics() {
    let (mut cluster, phones) = create_night_site();
    let evening_value = get_stored_value(&cluster, phones[0]);
    let night_value = get_stored_value(&cluster, 0);
    cluster.isolate_server(0);

    cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_until(|cluster| get_stored_value(cluster, 0) != night_value);

    assert!(get_stored_value(&cluster, phones[0]) == evening_value);
}

#[test]
fn a_returning_voter_gets_a_value_that_cannot_commit_without_it() {
    let (mut cluster, phones) = create_night_site();
    let version = cluster.get_value(0).version();
    cluster.disconnect_devices(&[0, 1]);

    cluster.connect_devices(0, &phones);

    cluster.save_write(2);
    cluster.wait_until_sealed(0);
    assert!(cluster.get_value(0).version() > version);
}

#[test]
fn a_flood_after_a_commit_that_needed_the_returning_voters_leaves_their_history() {
    let (mut cluster, phones) = create_night_site();
    let evening_write = cluster.get_log(0)[0];
    let evening_value = get_stored_value(&cluster, phones[0]);
    cluster.isolate_server(0);
    let flooded_spare = cluster.start_spare(&cluster.list_devices_except(&[0, 1]));
    cluster.wait_until(|cluster| phones.iter().all(|&phone| get_stored_value(cluster, phone) != evening_value));
    cluster.isolate_server(flooded_spare);
    phones.iter().for_each(|&phone| cluster.restart_device(phone, cluster.devices[phone].storage.clone()));

    cluster.devices.extend((7..12).map(DeviceNode::new));
    let spare = cluster.start_spare(&Vec::from_iter(5..12));
    cluster.run_for_seconds(30);
    for is_rollback in [false, true] {
        let server = &mut cluster.servers[spare].machine;
        let request = server.create_recovery_request().unwrap();
        assert_eq!((request.is_rollback, request.sealed_position.0), (is_rollback, if is_rollback { 1 } else { 2 }));
        server.force_recovery(request.sign(&create_fleet_key())).unwrap();
        cluster.run_for_seconds(30);
    }

    assert_eq!(cluster.get_state(spare), Serving);
    assert_eq!(cluster.get_log(spare), [evening_write]);
}

#[test]
fn a_voter_deletes_its_retained_value_once_it_holds_the_newer_manifest() {
    let (mut cluster, phones) = create_night_site();
    let has_retained_value =
        |cluster: &Cluster| cluster.devices[phones[0]].storage.get(Table::Register, b"retained value") != Ok(None);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[0, 1]));
    cluster.wait_until(has_retained_value);
    cluster.connect_devices(spare, &[0, 1]);

    cluster.wait_for_state(spare, Serving);
    cluster.save_write(2);
    cluster.wait_until(|cluster| !has_retained_value(cluster));
}

#[test]
fn a_stall_of_its_disk_is_no_lasting_fault_of_a_standby() {
    let mut cluster = Cluster::start_site(12);
    let standby = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(standby, Standby);
    cluster.pass_event(standby, Event::DiskFailed("an operation does not finish".into()));
    cluster.run_for_seconds(10);
    assert!(cluster.get_status(standby).fault.is_some());

    cluster.run_for_seconds(60);

    assert_eq!(cluster.get_status(standby).fault, None);
}
