//! A flood destroys the server together with every voter and every ensemble member.

mod content;
mod identities;
mod interruptions;
mod orders;
mod returning_devices;

use std::collections::BTreeSet;
use std::time::Duration;

use pallas_codec::entry::{WriteId, WritePosition};
use pallas_codec::signing::SigningKey;
use pallas_device_core::storage::{Storage, Table};
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::client_message::ClientRequest;
use pallas_wire::collection::ORIGIN_COLLECTION;
use pallas_wire::ids::Epoch;
use pallas_wire::register::EpochStart;

use super::cluster::{Cluster, create_fleet_key};
use super::write_path::create_random_write;
use crate::AdministrationError;
use crate::ServerState::{Electing, Serving, Standby};
use crate::annotation::is_generated_by_salvage;

/// Returns the devices that a flood would destroy, and the others.
pub(super) fn split_devices(cluster: &Cluster) -> (Vec<usize>, Vec<usize>) {
    let survivors = cluster.list_devices_except(&[cluster.list_voters(0), cluster.list_ensemble(0)].concat());
    (cluster.list_devices_except(&survivors), survivors)
}

pub(super) fn start_blocked_spare(cluster: &mut Cluster, survivors: &[usize]) -> usize {
    cluster.isolate_server(0);
    let spare = cluster.start_spare(survivors);
    cluster.run_for_seconds(30);
    assert_eq!(cluster.get_state(spare), Electing);
    spare
}

pub(super) fn force_recovery(cluster: &mut Cluster, survivors: &[usize]) -> usize {
    let spare = start_blocked_spare(cluster, survivors);
    apply_new_order(cluster, spare);
    cluster.wait_for_state(spare, Serving);
    spare
}

/// Lists the writes in the log of `server` other than those that a salvage has generated, such as lists of origins.
/// Panics unless the generated writes are distinct, in `ORIGIN_COLLECTION`, and at most 2 plus 2 for each issued write.
pub(super) fn list_issued_writes(cluster: &Cluster, server: usize) -> Vec<WriteId> {
    let (mut issued_ids, mut generated_ids) = (Vec::new(), BTreeSet::new());
    for entry in &cluster.servers[server].workspace.log {
        if is_generated_by_salvage(entry.write_id) {
            assert_eq!(entry.key.collection, ORIGIN_COLLECTION, "unexpected correction {entry:?}");
            assert!(generated_ids.insert(entry.write_id), "{entry:?} is logged twice");
        } else {
            issued_ids.push(entry.write_id);
        }
    }
    assert!(generated_ids.len() <= 2 * (issued_ids.len() + 1), "{generated_ids:?} are generated for {issued_ids:?}");
    issued_ids
}

fn apply_new_order(cluster: &mut Cluster, spare: usize) {
    let server = &mut cluster.servers[spare].machine;
    server.force_recovery(server.create_recovery_request().unwrap().sign(&create_fleet_key())).unwrap();
}

#[test]
fn sealed_writes_and_outboxes_survive_and_returning_holders_supply_the_rest() {
    let mut cluster = Cluster::start_site(30);
    let (flooded, survivors) = split_devices(&cluster);
    let holders = cluster.list_ensemble(0);
    let sealed = cluster.save_write(flooded[0]);
    cluster.wait_until_sealed(0);
    let (lost, in_outbox) = (cluster.save_write(flooded[0]), cluster.save_write(survivors[0]));

    let spare = force_recovery(&mut cluster, &survivors);

    cluster.devices[survivors[0]].offer_write(&in_outbox);
    cluster.run_for_seconds(1);
    assert_eq!(list_issued_writes(&cluster, spare), [sealed.id, in_outbox.id]);
    assert_eq!(cluster.get_log(spare).len(), 2);
    let report = cluster.get_status(spare).forced_recoveries.remove(0);
    assert_eq!((report.restore_point.0, report.excluded_devices.len()), (1, flooded.len()));
    assert_eq!(report.salvage_devices.len(), holders.len());

    cluster.wait_until_sealed(spare);
    cluster.connect_devices(spare, &holders[..2]);
    cluster.run_for_seconds(10);
    assert_eq!(list_issued_writes(&cluster, spare), [sealed.id, in_outbox.id, lost.id]);
}

#[test]
fn a_large_write_is_salvaged_if_the_restore_point_is_between_its_chunks() {
    let mut cluster = Cluster::start_site(30);
    let (voters, holders) = (cluster.list_voters(0), cluster.list_ensemble(0));
    let lagging = Vec::from_iter(holders.iter().copied().filter(|member| !voters.contains(member)).take(2));
    let survivors = [split_devices(&cluster).1, lagging.clone()].concat();
    let (author, first) = (voters[0], cluster.save_write(voters[0]));
    cluster.run_for_seconds(1);
    let large = create_random_write(&mut cluster, author, 1 << 20);
    cluster.devices[author].send_request(ClientRequest::RequestCredit { bytes: large.size_bytes() as u32 });
    cluster.devices[author].offer_write(&large);
    let delayed_devices = lagging.clone();
    cluster.delay_requests(move |link, request| {
        let AcceptorRequest::Append { fragments, .. } = request else { return false };
        delayed_devices.contains(&link.device) && fragments.iter().any(|fragment| fragment.position.0 > 10)
    });
    let concurrent = cluster.save_write(voters[1]);
    let last = cluster.save_write(author);
    cluster.isolate_server(0);
    cluster.release_requests();
    assert!(lagging.iter().all(|&device| cluster.devices[device].storage.sum_value_bytes(Table::Tail) > 10_000));
    let spare = force_recovery(&mut cluster, &survivors);
    assert_eq!(list_issued_writes(&cluster, spare), [first.id, concurrent.id]);
    cluster.wait_until_sealed(spare);

    cluster.connect_devices(spare, &Vec::from_iter(holders.into_iter().filter(|member| !lagging.contains(member))));

    cluster.run_for_seconds(40);
    assert_eq!(list_issued_writes(&cluster, spare), [first.id, concurrent.id, large.id, last.id]);
}

#[test]
fn a_lost_predecessor_is_waived_and_still_logged_once_if_it_turns_up() {
    let mut cluster = Cluster::start_site(30);
    let (_, survivors) = split_devices(&cluster);
    let author = survivors[0];
    let lost = cluster.save_write(author);
    let spare = force_recovery(&mut cluster, &survivors);

    let successor = cluster.devices[author].create_write("{}");
    cluster.devices[author].offer_writes(std::slice::from_ref(&successor), true);
    cluster.wait_until_saved(author, &successor);
    for _ in 0..2 {
        cluster.devices[author].offer_write(&lost);
        cluster.devices[author].offer_write(&lost);
        cluster.run_for_seconds(1);
    }

    assert_eq!(list_issued_writes(&cluster, spare), [successor.id, lost.id]);
    assert_eq!(cluster.get_log(spare).len(), 2);
}

#[test]
fn an_order_needs_the_fleet_key_and_holds_for_one_server_start() {
    let mut cluster = Cluster::start_site(30);
    assert!(matches!(cluster.servers[0].machine.create_recovery_request(), Err(AdministrationError::NotBlocked)));
    let (_, survivors) = split_devices(&cluster);
    let [spare, other] = [(); 2].map(|()| start_blocked_spare(&mut cluster, &survivors));
    let request = cluster.servers[spare].machine.create_recovery_request().unwrap();

    let other_fleet =
        cluster.servers[spare].machine.force_recovery(request.clone().sign(&SigningKey::from_seed(&[9; 32])));
    let other_server = cluster.servers[other].machine.force_recovery(request.sign(&create_fleet_key()));

    assert!(matches!(other_fleet, Err(AdministrationError::InvalidOrderSignature)));
    assert!(matches!(other_server, Err(AdministrationError::OutdatedOrder)));
}

#[test]
fn returned_voters_cannot_carry_the_old_value_into_the_new_generation() {
    let mut cluster = Cluster::start_site(30);
    let (flooded, survivors) = split_devices(&cluster);
    let spare = force_recovery(&mut cluster, &survivors);
    let write = cluster.save_write(survivors[0]);
    cluster.isolate_server(spare);
    cluster.run_for_seconds(10);

    let next_spare = cluster.start_spare(&[&survivors[..1], &flooded].concat());

    cluster.run_for_seconds(30);
    assert_eq!(cluster.get_state(next_spare), Electing);
    cluster.connect_devices(next_spare, &survivors[1..]);
    cluster.wait_for_state(next_spare, Serving);
    assert_eq!(list_issued_writes(&cluster, next_spare), [write.id]);
    assert_eq!(cluster.get_log(next_spare).len(), 1);
}

#[test]
fn a_second_order_rolls_back_to_an_older_value_if_the_manifest_root_is_lost() {
    let mut cluster = Cluster::start_site(30);
    let (flooded, survivors) = split_devices(&cluster);
    let evening_write = cluster.save_write(flooded[0]);
    cluster.wait_until_sealed(0);
    cluster.disconnect_devices(&survivors);
    cluster.save_write(flooded[0]);
    cluster.wait_until_sealed(0);
    // This device becomes a witness of a value whose manifest only the flooded devices hold. Repair has not started yet.
    cluster.connect_devices(0, &survivors[..1]);
    cluster.run_for(Duration::from_millis(400));
    let spare = start_blocked_spare(&mut cluster, &survivors);

    for (is_rollback, sealed_position) in [(false, 2), (true, 1)] {
        let server = &mut cluster.servers[spare].machine;
        if is_rollback && server.fetch_older_value(server.create_recovery_request().unwrap().base) {
            cluster.run_for_seconds(1);
        }
        let server = &mut cluster.servers[spare].machine;
        let request = server.create_recovery_request().unwrap();
        assert_eq!((request.is_rollback, request.sealed_position.0), (is_rollback, sealed_position));
        server.force_recovery(request.sign(&create_fleet_key())).unwrap();
        cluster.run_for_seconds(30);
    }

    assert_eq!(cluster.get_state(spare), Serving);
    assert_eq!(list_issued_writes(&cluster, spare), [evening_write.id]);
    assert_eq!(cluster.get_log(spare).len(), 1);
    assert_eq!(cluster.get_status(spare).forced_recoveries[0].restore_point.0, 1);
}

#[test]
fn a_member_keeps_its_batches_until_it_has_the_value_that_seals_them() {
    for member_index in 0..8 {
        let mut cluster = Cluster::start_site(30);
        let member = cluster.list_ensemble(0)[member_index];
        let has_batches =
            |cluster: &Cluster| !cluster.devices[member].storage.list_keys(Table::Tail, &[], 1).unwrap().is_empty();
        cluster.save_write(member);
        cluster.wait_until(has_batches);
        cluster.delay_requests(move |link, request| {
            link.device == member && matches!(request, AcceptorRequest::Accept(_))
        });
        cluster.wait_until_sealed(0);
        cluster.run_for_seconds(3);
        assert!(has_batches(&cluster), "member {member_index}");

        cluster.release_requests();
        cluster.wait_until(|cluster| !has_batches(cluster));
    }
}

#[test]
fn saved_batches_stay_in_their_extent_if_the_survivors_lack_space_for_a_copy() {
    let mut cluster = Cluster::start_site(30);
    let (voters, ensemble) = (cluster.list_voters(0), cluster.list_ensemble(0));
    let (_, mut survivors) = split_devices(&cluster);
    survivors.extend(ensemble.iter().filter(|member| !voters.contains(member)).take(2));
    let write_ids = [(); 40].map(|()| {
        let write = create_random_write(&mut cluster, voters[0], 10_000);
        cluster.devices[voters[0]].offer_write(&write);
        cluster.wait_until_saved(voters[0], &write);
        write.id
    });
    cluster.run_for_seconds(1);
    cluster.isolate_server(0);
    cluster.devices.iter_mut().for_each(|device| device.limit_free_space(150_000));

    let spare = force_recovery(&mut cluster, &survivors);

    assert_eq!(cluster.get_log(spare), write_ids);
    cluster.wait_until_sealed(spare);
}

#[test]
fn returning_devices_keep_their_value_until_they_hold_the_newer_manifest() {
    let mut cluster = Cluster::start_site(19);
    let (flooded, survivors) = split_devices(&cluster);
    let evening_write = cluster.save_write(flooded[0]);
    cluster.wait_until_sealed(0);
    cluster.disconnect_devices(&survivors);
    cluster.save_write(flooded[0]);
    cluster.wait_until_sealed(0);
    cluster.connect_devices(0, &survivors);
    cluster.run_for(Duration::from_millis(400));

    let spare = force_recovery(&mut cluster, &survivors);

    assert_eq!(list_issued_writes(&cluster, spare), [evening_write.id]);
}

#[test]
fn a_late_order_neither_replaces_a_healthy_server_nor_runs_at_a_later_partition() {
    let mut cluster = Cluster::start_site(30);
    let (flooded, survivors) = split_devices(&cluster);
    let spare = start_blocked_spare(&mut cluster, &survivors);
    let order = cluster.servers[spare].machine.create_recovery_request().unwrap().sign(&create_fleet_key());
    cluster.connect_all(0);
    cluster.run_for_seconds(5);
    cluster.save_write(flooded[0]);
    cluster.connect_devices(spare, &flooded);
    cluster.run_for_seconds(5);

    cluster.servers[spare].machine.force_recovery(order).unwrap();
    cluster.run_for_seconds(20);
    assert_eq!([0, spare].map(|server| cluster.get_state(server)), [Serving, Standby]);

    cluster.isolate_server(0);
    cluster.disconnect_devices(&flooded);
    cluster.run_for_seconds(60);
    assert_ne!(cluster.get_state(spare), Serving);
}

#[test]
fn an_order_keeps_the_batches_of_excluded_holders_that_have_reconnected() {
    let mut cluster = Cluster::start_site(30);
    let (flooded, survivors) = split_devices(&cluster);
    let holders = cluster.list_ensemble(0)[..4].to_vec();
    let write = cluster.save_write(flooded[0]);
    let spare = start_blocked_spare(&mut cluster, &survivors);
    let order = cluster.servers[spare].machine.create_recovery_request().unwrap().sign(&create_fleet_key());
    cluster.connect_devices(spare, &holders);
    cluster.run_for_seconds(1);

    cluster.delay_requests(move |link, _| holders.contains(&link.device));
    cluster.servers[spare].machine.force_recovery(order).unwrap();
    cluster.run_for_seconds(1);
    cluster.release_requests();
    cluster.wait_for_state(spare, Serving);

    assert_eq!(cluster.get_status(spare).forced_recoveries[0].restore_point.0, 1);
    assert_eq!(list_issued_writes(&cluster, spare), [write.id]);
}

#[test]
fn truncation_of_the_epoch_history_does_not_lower_the_fork_position() {
    let cluster = Cluster::start_site(8);
    let create_value = |numbers: std::ops::RangeInclusive<u32>| {
        let mut value = cluster.get_value(0).clone();
        value.epoch_history = Vec::from_iter(numbers.map(|number| EpochStart {
            epoch: Epoch { generation: (number > 40).into(), number },
            restore_point: WritePosition(number.into()),
        }));
        value.membership.version.epoch = value.epoch_history.last().unwrap().epoch;
        value
    };
    let mut recovered = create_value(10..=41);
    recovered.add_branch(&create_value(9..=40));
    assert_eq!(recovered.find_shared_position(0), WritePosition(41));
}

#[test]
fn a_spare_under_an_order_deletes_its_own_abandoned_copies() {
    let mut cluster = Cluster::start_site(30);
    let (voters, ensemble) = (cluster.list_voters(0), cluster.list_ensemble(0));
    let (_, mut survivors) = split_devices(&cluster);
    survivors.extend(ensemble.iter().filter(|member| !voters.contains(member)).take(2));
    let write = create_random_write(&mut cluster, voters[0], 15_000);
    cluster.devices[voters[0]].offer_write(&write);
    cluster.wait_until_saved(voters[0], &write);
    cluster.isolate_server(0);
    cluster.devices.iter_mut().for_each(|device| device.limit_free_space(2_000));
    survivors[..4].iter().for_each(|&index| cluster.devices[index].limit_free_space(100_000));
    let spare = start_blocked_spare(&mut cluster, &survivors);
    apply_new_order(&mut cluster, spare);
    cluster.run_for_seconds(600);
    assert_ne!(cluster.get_state(spare), Serving);

    survivors[4..6].iter().for_each(|&index| cluster.devices[index].limit_free_space(100_000));

    cluster.wait_for_state(spare, Serving);
    assert_eq!(list_issued_writes(&cluster, spare), [write.id]);
}
