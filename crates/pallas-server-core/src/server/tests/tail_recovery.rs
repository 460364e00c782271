//! Where a successor ends the log (rules S5 and S6).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use pallas_device_core::storage::{Storage, Table};
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::status::archive::Shortage;
use pallas_wire::write::Write;

use super::cluster::Cluster;
use crate::ServerState::{Restoring, Serving};

/// Kills server 0 after only the first `holder_count` members have stored a new write. Returns it and the ensemble.
///
/// The ensemble lists its voters last, so that a scenario can withhold its first members and still elect a spare.
fn crash_during_write(cluster: &mut Cluster, holder_count: usize) -> (Write, Vec<usize>) {
    let (voters, mut ensemble) = (cluster.list_voters(0), cluster.list_ensemble(0));
    ensemble.sort_by_key(|member| voters.contains(member));
    let others = ensemble[holder_count..].to_vec();
    cluster.delay_requests(move |link, _| others.contains(&link.device));
    let write = cluster.offer_new_write(0);
    cluster.run_for_seconds(1);
    cluster.isolate_server(0);
    cluster.release_requests();
    (write, ensemble)
}

fn corrupt_tail(cluster: &mut Cluster, devices: &[usize]) {
    for &device in devices {
        let storage = &mut cluster.devices[device].storage;
        storage.corrupt_keys.extend(storage.entries.keys().filter(|(table, _)| *table == Table::Tail).cloned());
    }
}

#[test]
fn a_batch_with_one_holder_is_cut_and_its_write_is_saved_once_when_offered_again() {
    let mut cluster = Cluster::start_site(20);
    let (write, _) = crash_during_write(&mut cluster, 1);

    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));

    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), []);
    cluster.devices[0].offer_write(&write);
    cluster.wait_until_saved(0, &write);
    assert_eq!(cluster.get_log(spare), [write.id]);
}

#[test]
fn a_spare_waits_for_a_saved_batch_whose_other_fragments_are_damaged() {
    let mut cluster = Cluster::start_site(20);
    let (write, ensemble) = crash_during_write(&mut cluster, 6);
    assert!(cluster.is_saved(0, &write));
    corrupt_tail(&mut cluster, &ensemble[2..6]);

    let spare = cluster.start_spare(&cluster.list_devices_except(&ensemble[..1]));

    cluster.run_for_seconds(120);
    assert_eq!(cluster.get_state(spare), Restoring);
    let needed = cluster.get_status(spare).needed_devices.unwrap();
    assert_eq!((needed.count, needed.names), (1, vec![cluster.devices[ensemble[0]].peer.name.clone()]));
    cluster.connect_devices(spare, &ensemble[..1]);
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [write.id]);
}

#[test]
fn two_rolled_back_members_cannot_cut_a_saved_batch() {
    let mut cluster = Cluster::start_site(20);
    let snapshots: Vec<_> = cluster.devices.iter().map(|device| device.storage.clone()).collect();
    let (write, ensemble) = crash_during_write(&mut cluster, 6);
    corrupt_tail(&mut cluster, &ensemble[2..4]);
    ensemble[4..6].iter().for_each(|&device| cluster.restart_device(device, snapshots[device].clone()));

    let spare = cluster.start_spare(&cluster.list_devices_except(&ensemble[..2]));

    cluster.run_for_seconds(60);
    assert_eq!(cluster.get_state(spare), Restoring);
    cluster.connect_devices(spare, &ensemble[..2]);
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [write.id]);
}

#[test]
fn a_kept_batch_with_k_holders_survives_the_loss_of_both_and_a_second_death() {
    let mut cluster = Cluster::start_site(20);
    let (write, ensemble) = crash_during_write(&mut cluster, 2);
    let others = ensemble[2..].to_vec();
    cluster.delay_requests(move |link, request| {
        matches!(request, AcceptorRequest::ListTail(_)) && others.contains(&link.device)
    });
    let first_spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(first_spare, Restoring);
    cluster.run_for_seconds(1);
    cluster.release_requests();
    cluster.wait_for_state(first_spare, Serving);
    assert_eq!(cluster.get_log(first_spare), [write.id]);

    cluster.isolate_server(first_spare);
    let second_spare = cluster.start_spare(&cluster.list_devices_except(&ensemble[..2]));

    cluster.wait_for_state(second_spare, Serving);
    assert_eq!(cluster.get_log(second_spare), [write.id]);
}

#[test]
fn copies_of_spares_that_died_before_their_commit_do_not_block_a_rebuild() {
    let mut cluster = Cluster::start_site(7);
    let (write, ensemble) = crash_during_write(&mut cluster, 3);
    let get_tail_bytes = |cluster: &Cluster| cluster.devices[ensemble[0]].storage.sum_value_bytes(Table::Tail);
    let initial_bytes = get_tail_bytes(&cluster);
    cluster.delay_requests(|_, request| matches!(request, AcceptorRequest::Accept(_)));
    for _ in 0..3 {
        let spare = cluster.start_spare(&ensemble);
        cluster.wait_until(Cluster::has_delayed_request);
        cluster.isolate_server(spare);
    }
    cluster.release_requests();
    let copy_bytes = (get_tail_bytes(&cluster) - initial_bytes) / 3;
    assert!(copy_bytes > 0);
    cluster.devices.iter_mut().for_each(|device| device.limit_free_space(0));

    let spare = cluster.start_spare(&ensemble);

    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [write.id]);
    assert_eq!(get_tail_bytes(&cluster), initial_bytes + copy_bytes);
}

#[test]
fn an_old_disk_does_not_bring_back_a_batch_that_was_cut() {
    let mut cluster = Cluster::start_site(20);
    crash_during_write(&mut cluster, 1);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    let replacement = cluster.save_write(1);
    cluster.isolate_server(spare);

    let restarted = cluster.add_server(cluster.servers[0].disk.clone());
    cluster.connect_all(restarted);

    cluster.wait_for_state(restarted, Serving);
    assert_eq!(cluster.get_log(restarted), [replacement.id]);
}

#[test]
fn a_restarted_server_recovers_a_batch_from_its_own_disk_when_every_fragment_is_damaged() {
    let mut cluster = Cluster::start_site(20);
    let (write, ensemble) = crash_during_write(&mut cluster, 8);
    corrupt_tail(&mut cluster, &ensemble);

    let restarted = cluster.add_server(cluster.servers[0].disk.clone());
    cluster.connect_all(restarted);

    cluster.wait_for_state(restarted, Serving);
    assert_eq!(cluster.get_log(restarted), [write.id]);
}

#[test]
fn the_progress_of_a_rebuild_counts_the_unsealed_batches() {
    let mut cluster = Cluster::start_site(7);
    (0..40).for_each(|_| drop(cluster.save_write(0)));
    cluster.isolate_server(0);
    // The scheduler sizes the requests, so the test counts the batches that it lets through.
    let fetched_positions = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded_positions = fetched_positions.clone();
    cluster.delay_requests(move |_, request| {
        let AcceptorRequest::FetchTail { positions, .. } = request else { return false };
        let is_delayed = positions.iter().any(|position| position.0 > 32);
        if !is_delayed {
            recorded_positions.borrow_mut().extend(positions.iter().copied());
        }
        is_delayed
    });

    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));

    cluster.wait_for_state(spare, Restoring);
    cluster.run_for_seconds(1);
    let restore = cluster.get_status(spare).archive.restore.unwrap();
    let expected_percent = 100 * fetched_positions.borrow().len() as u64 / 40;
    let actual_percent = 100 * restore.transferred_tail_bytes / restore.tail_bytes;
    assert!(
        expected_percent > 10 && actual_percent.abs_diff(expected_percent) <= 2,
        "{expected_percent}%: {restore:?}"
    );
}

/// Restarts the server on full devices, without the holders of a saved write. Returns it, the write and the devices in reach.
fn restart_without_holders_or_space() -> (Cluster, usize, Write, Vec<usize>) {
    let mut cluster = Cluster::start_site(20);
    let (voters, mut holders) = (cluster.list_voters(0), cluster.list_ensemble(0));
    holders.sort_by_key(|member| voters.contains(member));
    let write = cluster.save_write(voters[0]);
    cluster.disconnect_devices(&holders[..7]);
    cluster.wait_until(|cluster| cluster.get_value(0).extents.len() == 2);
    cluster.run_step();
    cluster.isolate_server(0);
    let (adopted, others) = (cluster.get_value(0).clone(), cluster.list_devices_except(&holders[..7]));
    cluster.devices.iter_mut().for_each(|device| device.limit_free_space(0));

    let restarted = cluster.add_server(cluster.servers[0].disk.clone());
    cluster.connect_devices(restarted, &others);

    cluster.wait_for_state(restarted, Restoring);
    cluster.run_for_seconds(60);
    let value = cluster.get_value(restarted);
    assert!(value.version().epoch > adopted.version().epoch);
    assert_eq!((&value.extents, cluster.get_state(restarted)), (&adopted.extents, Restoring));
    (cluster, restarted, write, others)
}

#[test]
fn a_copy_that_lacks_space_is_abandoned_once_the_holders_return() {
    let (mut cluster, restarted, write, others) = restart_without_holders_or_space();
    cluster.connect_devices(restarted, &cluster.list_devices_except(&others));
    cluster.wait_for_state(restarted, Serving);
    assert_eq!(cluster.get_log(restarted), [write.id]);
}

#[test]
fn no_restore_point_is_committed_while_a_batch_is_only_on_the_servers_disk() {
    let (mut cluster, restarted, write, others) = restart_without_holders_or_space();
    cluster.devices.iter_mut().for_each(|device| device.limit_free_space(1 << 30));
    cluster.wait_for_state(restarted, Serving);
    cluster.isolate_server(restarted);
    let spare = cluster.start_spare(&others);
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [write.id]);
}

#[test]
fn the_status_reports_a_shortage_while_a_copy_waits_for_space() {
    let (mut cluster, restarted, ..) = restart_without_holders_or_space();
    let get_shortage = |cluster: &Cluster| cluster.get_status(restarted).archive.space.and_then(|space| space.shortage);
    for _ in 0..250 {
        assert_eq!(get_shortage(&cluster), Some(Shortage::Records));
        cluster.run_step();
    }

    cluster.devices.iter_mut().for_each(|device| device.limit_free_space(1 << 30));

    cluster.wait_until(|cluster| get_shortage(cluster).is_none());
    cluster.wait_for_state(restarted, Serving);
}

#[test]
fn a_blocked_restore_copies_the_tail_only_once_a_batch_lacks_holders_in_reach() {
    let mut cluster = Cluster::start_site(30);
    cluster.save_write(0);
    cluster.wait_until_sealed(0);
    cluster.save_write(0);
    let (voters, mut members) = (cluster.list_voters(0), cluster.list_ensemble(0));
    members.sort_by_key(|member| voters.contains(member));
    let extent = cluster.get_value(0).extents.last().unwrap().clone();
    let surplus_count = members.len() - extent.ensemble.get_min_holder_count();
    assert!(extent.ensemble.write_quorum < members.len());
    cluster.isolate_server(0);
    for device in &mut cluster.devices {
        for key in device.storage.list_keys(Table::Fragments, &[], usize::MAX).unwrap() {
            device.storage.delete(Table::Fragments, &key).unwrap();
        }
    }
    let spare = cluster.start_spare(&cluster.list_devices_except(&members[..surplus_count]));
    let is_listed = |cluster: &Cluster| cluster.get_value(spare).extents.iter().any(|other| other.id == extent.id);
    cluster.run_for_seconds(40);
    assert!(is_listed(&cluster));

    cluster.disconnect_devices(&members[surplus_count..=surplus_count]);
    cluster.wait_until(|cluster| !is_listed(cluster));
}
