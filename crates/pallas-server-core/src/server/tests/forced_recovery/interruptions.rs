//! A second failure follows a forced recovery before its work is complete.

use std::sync::Arc;

use pallas_device_core::storage::Table;
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::register::RegisterValue;
use pallas_wire::status::ServerFault;

use super::{apply_new_order, force_recovery, list_issued_writes, split_devices, start_blocked_spare};
use crate::ServerState::{Restoring, Serving};
use crate::local_copy::LocalValue;
use crate::server::tests::cluster::Cluster;
use crate::server::tests::device_node::DeviceNode;

#[test]
fn a_source_of_salvage_stays_listed_until_its_writes_are_sealed_again() {
    let mut cluster = Cluster::start_site(30);
    let (flooded, survivors) = split_devices(&cluster);
    cluster.disconnect_devices(&survivors);
    let write = cluster.save_write(flooded[0]);
    cluster.wait_until_sealed(0);
    let spare = force_recovery(&mut cluster, &survivors);

    cluster.connect_devices(spare, &flooded);
    cluster.wait_until(|cluster| list_issued_writes(cluster, spare) == [write.id]);
    let is_finished = |value: &RegisterValue| value.branches.iter().all(|branch| branch.missing_ranges.is_empty());
    let delay = cluster.wait_until(|cluster| is_finished(cluster.get_value(spare)));

    assert_eq!(cluster.get_value(spare).archive.sealed.write.0, cluster.get_log(spare).len() as u64);
    assert!(delay.as_secs() < 5, "the seal waited for its interval: {delay:?}");
}

/// Seals a write of `author`, and deletes all fragments of its stripe.
fn lose_sealed_write(cluster: &mut Cluster, author: usize) {
    cluster.save_write(author);
    cluster.wait_until_sealed(0);
    cluster.run_for_seconds(5);
    let lost_stripe = cluster.servers[0].machine.context.archive.manifest().unwrap().segments[0].stripes[0];
    for device in &mut cluster.devices {
        device.storage.entries.retain(|(table, key), _| {
            !matches!(table, Table::Fragments | Table::FragmentStamps) || !key.starts_with(&lost_stripe.0)
        });
    }
}

#[test]
fn the_first_seal_of_a_tail_that_follows_a_lost_stripe_has_its_origins() {
    let mut cluster = Cluster::start_site(12);
    lose_sealed_write(&mut cluster, 0);
    cluster.save_write(0);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.run_for_seconds(60);
    // The log in memory cannot have gaps, so it needs an entry at the lost position.
    cluster.servers[spare].workspace.log = cluster.servers[0].workspace.log[..1].into();
    apply_new_order(&mut cluster, spare);
    let context = &mut cluster.servers[spare].machine.context;
    context.archive.request_seal(context.now, &mut context.presence, &mut context.link);

    cluster.wait_for_state(spare, Serving);
    cluster.wait_until(|cluster| cluster.get_value(spare).archive.sealed.write.0 > 1);

    let sealed = &cluster.servers[spare].workspace.log[..cluster.get_value(spare).archive.sealed.write.0 as usize];
    assert!(sealed.iter().any(|entry| String::from_utf8_lossy(&entry.value).contains("is_restored")));
}

#[test]
fn a_successor_gives_up_the_stripes_that_a_committed_order_names() {
    let mut cluster = Cluster::start_site(30);
    let (flooded, survivors) = split_devices(&cluster);
    lose_sealed_write(&mut cluster, flooded[0]);
    let spare = start_blocked_spare(&mut cluster, &survivors);
    apply_new_order(&mut cluster, spare);
    cluster.run_for_seconds(30);
    assert_eq!(cluster.get_state(spare), Restoring);
    apply_new_order(&mut cluster, spare);
    cluster.wait_until(|cluster| {
        cluster.get_value(spare).loss_reports.last().is_some_and(|report| !report.incomplete_ranges.is_empty())
    });
    assert_eq!(cluster.get_state(spare), Restoring);

    cluster.isolate_server(spare);
    let successor = cluster.start_spare(&survivors);
    // The log in memory cannot have gaps, so it needs an entry at the lost position.
    for server in [spare, successor] {
        cluster.servers[server].workspace.log = cluster.servers[0].workspace.log.clone();
    }

    cluster.wait_for_state(successor, Serving);
    cluster.save_write(survivors[0]);
}

/// Starts a server with the stripes and the value of `previous`, which only `devices` find.
fn start_from_disk(cluster: &mut Cluster, previous: usize, devices: &[usize]) -> usize {
    cluster.isolate_server(previous);
    let server = cluster.add_server(Default::default());
    cluster.servers[server].workspace.files = cluster.servers[previous].workspace.files.clone();
    let local = LocalValue::new(Arc::new(cluster.get_value(previous).clone()), Some(Default::default()));
    cluster.servers[server].machine.add_local_value(local);
    cluster.connect_devices(server, devices);
    server
}

#[test]
fn an_order_does_not_continue_the_log_with_local_batches_that_a_successor_has_cut() {
    for successor_count in [1, 2] {
        let mut cluster = Cluster::start_site(7);
        let saved = cluster.save_write(0);
        cluster.delay_requests(|_, _| true);
        cluster.offer_new_write(0);
        cluster.wait_until(|cluster| cluster.servers[0].disk.batches.len() == 2);
        cluster.isolate_server(0);
        cluster.release_requests();
        for _ in 0..successor_count {
            let successor = cluster.start_spare(&cluster.list_devices_except(&[]));
            cluster.wait_for_state(successor, Serving);
            cluster.save_write(1);
            cluster.isolate_server(successor);
        }
        cluster.devices.extend((7..14).map(DeviceNode::new));
        let standby = start_from_disk(&mut cluster, successor_count, &Vec::from_iter(7..14));
        cluster.servers[standby].disk.batches = cluster.servers[0].disk.batches.clone();
        cluster.run_for_seconds(30);

        apply_new_order(&mut cluster, standby);

        cluster.wait_for_state(standby, Serving);
        assert_eq!(list_issued_writes(&cluster, standby), [saved.id]);
    }
}

#[test]
fn a_spare_with_the_disk_of_a_rehearsal_has_a_fault_until_a_device_of_that_branch_connects() {
    let mut cluster = Cluster::start_site(30);
    let (site_devices, test_devices) = split_devices(&cluster);
    let rehearsed = force_recovery(&mut cluster, &test_devices);
    cluster.connect_devices(0, &site_devices);
    cluster.run_for_seconds(10);

    let spare = start_from_disk(&mut cluster, rehearsed, &site_devices);

    cluster.run_for_seconds(60);
    assert_eq!(cluster.get_status(spare).fault, Some(ServerFault::OtherBranch));
    cluster.isolate_server(0);
    cluster.run_for_seconds(60);
    assert_eq!(cluster.get_status(spare).fault, Some(ServerFault::OtherBranch));
    cluster.connect_devices(spare, &test_devices[..1]);
    cluster.run_for_seconds(1);
    assert_eq!(cluster.get_status(spare).fault, None);
    cluster.connect_devices(spare, &test_devices[1..]);
    assert!(cluster.wait_for_state(spare, Serving).as_secs() < 5);
}

#[test]
fn new_devices_receive_the_history_although_the_server_restarts_before_its_first_repair() {
    let mut cluster = Cluster::start_site(7);
    let write = cluster.save_write(0);
    cluster.wait_until_sealed(0);
    cluster.devices.extend((7..14).map(DeviceNode::new));
    let new_devices = Vec::from_iter(7..14);
    let spare = start_from_disk(&mut cluster, 0, &new_devices);
    cluster.run_for_seconds(30);
    apply_new_order(&mut cluster, spare);
    cluster.wait_for_state(spare, Serving);

    let restarted = start_from_disk(&mut cluster, spare, &new_devices);
    cluster.wait_for_state(restarted, Serving);
    cluster.run_for_seconds(120);

    let machine = &cluster.servers[restarted].machine;
    let holders = machine.context.archive.list_holders(&machine.context.presence, &machine.context.link);
    assert_eq!(holders.iter().filter(|holder| holder.is_lost).count(), 7);
    cluster.isolate_server(restarted);
    let successor = cluster.start_spare(&new_devices);
    cluster.wait_for_state(successor, Serving);
    assert_eq!(list_issued_writes(&cluster, successor), [write.id]);
}

#[test]
fn the_copy_of_a_spare_that_died_under_an_order_does_not_block_the_next() {
    let mut cluster = Cluster::start_site(30);
    let (voters, ensemble) = (cluster.list_voters(0), cluster.list_ensemble(0));
    let (_, mut survivors) = split_devices(&cluster);
    survivors.extend(ensemble.iter().filter(|member| !voters.contains(member)).take(2));
    cluster.save_write(voters[0]);
    let first = start_blocked_spare(&mut cluster, &survivors);
    cluster.delay_requests(|_, request| matches!(request, AcceptorRequest::Accept(_)));
    apply_new_order(&mut cluster, first);
    cluster.wait_until(Cluster::has_delayed_request);
    cluster.isolate_server(first);
    cluster.release_requests();
    cluster.devices.iter_mut().for_each(|device| device.limit_free_space(0));

    let second = start_blocked_spare(&mut cluster, &survivors);
    apply_new_order(&mut cluster, second);
    cluster.run_for_seconds(120);

    assert_eq!(cluster.get_state(second), Serving, "the copy of the first spare blocks the second");
}

#[test]
fn a_large_copy_of_the_tail_takes_the_space_of_that_of_a_dead_spare() {
    let mut cluster = Cluster::start_site(30);
    let (voters, ensemble) = (cluster.list_voters(0), cluster.list_ensemble(0));
    let (_, mut survivors) = split_devices(&cluster);
    survivors.extend(ensemble.iter().filter(|member| !voters.contains(member)).take(2));
    let write = super::create_random_write(&mut cluster, voters[0], 15_000);
    cluster.devices[voters[0]].offer_write(&write);
    cluster.wait_until_saved(voters[0], &write);
    let first = start_blocked_spare(&mut cluster, &survivors);
    cluster.delay_requests(|_, request| matches!(request, AcceptorRequest::Accept(_)));
    apply_new_order(&mut cluster, first);
    cluster.wait_until(Cluster::has_delayed_request);
    cluster.isolate_server(first);
    cluster.release_requests();
    cluster.devices.iter_mut().for_each(|device| device.limit_free_space(2_000));

    let second = force_recovery(&mut cluster, &survivors);

    assert_eq!(cluster.get_log(second), [write.id]);
}
