//! Devices and servers that return after an absence or a fault.

use std::time::Duration;

use pallas_device_core::storage::{Storage, Table};
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::message::{ServerBody, ServerMessage};

use super::cluster::{Cluster, create_fleet_key};
use super::device_node::DeviceNode;
use super::forced_recovery::list_issued_writes;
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
    assert_eq!(list_issued_writes(&cluster, spare), [evening_write]);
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

#[test]
fn a_spare_asks_another_device_for_the_value_if_the_first_stalls() {
    for stalled in 0..7 {
        let mut cluster = Cluster::start_site(7);
        let write = cluster.save_write(0);
        cluster.isolate_server(0);
        // The voters then grant the first pre-vote.
        cluster.run_for_seconds(30);

        let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
        cluster.run_step();
        cluster.devices[stalled].is_stalled = true;

        cluster.wait_for_state(spare, Serving);
        assert_eq!(cluster.get_log(spare), [write.id]);
    }
}

/// Gives each of `devices` a new store id, one at a time. They keep their fragments.
fn damage_stores(cluster: &mut Cluster, devices: &[usize]) {
    for &device in devices {
        let mut storage = cluster.devices[device].storage.clone();
        storage.delete(Table::Register, b"value").unwrap();
        cluster.restart_device(device, storage);
        assert!(cluster.devices[device].acceptor.original_member().is_some());
        cluster.connect_devices(0, &[device]);
        cluster.run_for_seconds(30);
    }
}

#[test]
fn a_standby_prefetches_from_stores_that_were_once_damaged() {
    let mut cluster = Cluster::start_site(7);
    let devices = cluster.list_devices_except(&[]);
    damage_stores(&mut cluster, &devices);
    cluster.save_write(0);
    cluster.wait_until_sealed(0);
    cluster.devices.iter_mut().for_each(|device| device.serves_prefetches = true);

    let standby = cluster.start_spare(&devices);

    cluster.wait_until(|cluster| {
        cluster.servers[standby].machine.standby.prefetcher.get_status(cluster.now).position == 1
    });
}

#[test]
fn an_absent_store_that_was_once_damaged_is_not_lost_after_a_rebuild() {
    let mut cluster = Cluster::start_site(9);
    let holder = cluster.devices[0].acceptor.member().into();
    damage_stores(&mut cluster, &[0]);
    cluster.save_write(1);
    cluster.wait_until_sealed(0);

    for server in 0..2 {
        cluster.isolate_server(server);
        let spare = cluster.start_spare(&cluster.list_devices_except(&[0]));
        cluster.wait_for_state(spare, Serving);
        cluster.run_for_seconds(120);

        let presence = &cluster.servers[spare].machine.context.presence;
        assert!(!presence.is_lost(presence.get_device(holder).unwrap()));
    }
}

#[test]
fn a_blocked_spare_asks_for_a_renamed_voter_by_its_new_name() {
    let mut cluster = Cluster::start_site(7);
    cluster.disconnect_devices(&[0]);
    cluster.devices[0].replace_credential();
    cluster.devices[0].peer.name = "pharmacy".into();
    cluster.connect_devices(0, &[0]);
    cluster.run_for_seconds(5);
    cluster.isolate_server(0);

    let spare = cluster.start_spare(&[3, 4, 5, 6]);
    cluster.run_for_seconds(30);

    let mut names = cluster.get_status(spare).needed_devices.unwrap().names;
    names.sort();
    assert_eq!(names, ["device-1", "device-2", "pharmacy"].map(Into::into));
}

fn seal_saved_writes(cluster: &mut Cluster) {
    let context = &mut cluster.servers[0].machine.context;
    context.archive.request_seal(cluster.now, &mut context.presence, &mut context.link);
    cluster.wait_until_sealed(0);
}

/// Returns a site whose 8 tablets have sealed a second write, and its 9 absent phones, which hold the first.
fn create_site_with_absent_phones() -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::start_site(8);
    let phones = Vec::from_iter(8..17);
    cluster.devices.extend((8..17).map(DeviceNode::new));
    cluster.connect_devices(0, &phones);
    cluster.run_for_seconds(10);
    for _ in 0..2 {
        cluster.save_write(0);
        seal_saved_writes(&mut cluster);
        cluster.disconnect_devices(&phones);
        cluster.run_for_seconds(125);
    }
    (cluster, phones)
}

#[test]
fn the_returned_devices_know_of_a_seal_that_they_hold_before_the_first_repair() {
    for seal_delay_ms in [60, 100, 200, 400] {
        let (mut cluster, phones) = create_site_with_absent_phones();
        cluster.save_write(0);
        cluster.connect_devices(0, &phones);
        cluster.run_for(Duration::from_millis(seal_delay_ms));
        seal_saved_writes(&mut cluster);
        cluster.isolate_server(0);

        let spare = cluster.start_spare(&phones);
        cluster.run_for_seconds(30);

        let archive = &cluster.get_value(0).archive;
        let is_phone = |holder| phones.iter().any(|&phone| holder == cluster.devices[phone].acceptor.member().into());
        let request = cluster.servers[spare].machine.create_recovery_request().unwrap();
        if archive.manifest.as_ref().unwrap().compute_margin(is_phone) >= 0 {
            assert_eq!(request.sealed_position, archive.sealed.write, "no value leads to the phones' seal");
        }
    }
}

/// Signs the requests of the blocked `spare` until it serves, and returns how many that took.
fn sign_orders_until_serving(cluster: &mut Cluster, spare: usize) -> usize {
    let serving_round = (0..4).find(|_| {
        cluster.run_for_seconds(40);
        let server = &mut cluster.servers[spare].machine;
        let Ok(request) = server.create_recovery_request() else { return server.get_state() == Serving };
        server.force_recovery(request.sign(&create_fleet_key())).unwrap();
        false
    });
    serving_round.expect("the spare does not serve")
}

#[test]
fn a_flood_after_the_first_seal_of_a_shift_leaves_both_seals_of_its_phones() {
    // The longer delays put the seal into the first repair.
    for seal_delay_ms in (60..1_000).step_by(60) {
        let (mut cluster, phones) = create_site_with_absent_phones();
        let expected = [cluster.get_log(0)[0], cluster.save_write(0).id];
        cluster.connect_devices(0, &phones);
        cluster.run_for(Duration::from_millis(seal_delay_ms));
        seal_saved_writes(&mut cluster);
        cluster.isolate_server(0);

        let spare = cluster.start_spare(&phones);
        sign_orders_until_serving(&mut cluster, spare);

        assert!(expected.iter().all(|write| cluster.get_log(spare).contains(write)), "seal_delay_ms: {seal_delay_ms}");
    }
}

/// Has `devices` accept the value of server 0 and retain their own, as if a commit had needed their votes.
fn accept_and_retain(cluster: &mut Cluster, devices: &[usize]) {
    let value = std::sync::Arc::new(cluster.get_value(0).clone());
    for &device in devices {
        let server = cluster.devices[device].acceptor.certified_server().unwrap();
        let body = ServerBody::Acceptor(AcceptorRequest::AcceptAndRetain(value.clone()));
        let message = ServerMessage::Fenced { epoch: server.epoch, body };
        cluster.devices[device].handle_message(cluster.now, server.connection, message);
    }
}

#[test]
fn a_retained_value_supplies_the_writes_of_a_page_that_an_order_gave_up() {
    let (mut cluster, phones) = create_site_with_absent_phones();
    let evening_write = cluster.get_log(0)[0];
    // Repair gives new tablets fragments of the first segment, which replaces its page.
    let get_first_page = |cluster: &Cluster| {
        cluster.servers[0].machine.context.archive.manifest().unwrap().iter_pages().next().unwrap().hash()
    };
    let evening_page = get_first_page(&cluster);
    for tablet in 0..8 {
        if get_first_page(&cluster) == evening_page {
            cluster.restart_device(tablet, Default::default());
            cluster.connect_devices(0, &[tablet]);
            cluster.run_for_seconds(125);
        }
    }
    let night_page = get_first_page(&cluster);
    assert_ne!(night_page, evening_page);
    cluster.connect_devices(0, &phones);
    cluster.run_for(Duration::from_millis(60));
    accept_and_retain(&mut cluster, &phones);
    cluster.isolate_server(0);
    for device in &mut cluster.devices {
        device.storage.entries.retain(|(_, key), _| !key.starts_with(&night_page.0));
    }

    let spare = cluster.start_spare(&cluster.list_devices_except(&[0, 1, 2, 3]));
    assert!(sign_orders_until_serving(&mut cluster, spare) > 0);

    assert!(cluster.get_value(spare).loss_reports.iter().any(|report| !report.incomplete_ranges.is_empty()));
    assert!(cluster.get_log(spare).contains(&evening_write));
}

#[test]
fn a_retained_value_is_salvaged_if_its_device_returns_after_the_order() {
    let (mut cluster, phones) = create_site_with_absent_phones();
    let late_phones = Vec::from_iter(17..26);
    cluster.devices.extend((17..26).map(DeviceNode::new));
    cluster.connect_devices(0, &late_phones);
    cluster.run_for_seconds(10);
    let [late_write, _] = [(); 2].map(|()| {
        let write = cluster.save_write(0);
        seal_saved_writes(&mut cluster);
        cluster.disconnect_devices(&late_phones);
        cluster.run_for_seconds(125);
        write
    });
    cluster.connect_devices(0, &late_phones);
    cluster.run_for(Duration::from_millis(60));
    accept_and_retain(&mut cluster, &late_phones);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&phones);
    sign_orders_until_serving(&mut cluster, spare);

    cluster.connect_devices(spare, &late_phones);
    cluster.run_for_seconds(60);

    assert!(cluster.get_log(spare).contains(&late_write.id));
}
