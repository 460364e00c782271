//! Rekeys across forced recoveries and branches (rules K2 to K4).

use std::time::Duration;

use pallas_codec::keyring::KeyId;
use pallas_codec::rekey::{RekeyOrder, RekeyOrders};
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::forced_recovery::OrderWithRevocations;
use pallas_wire::holder_message::HolderResponse;
use pallas_wire::message::DeviceBody;

use super::cluster::{Cluster, create_fleet_key, create_site};
use super::forced_recovery::{force_recovery, list_issued_writes, split_devices, start_blocked_spare};
use super::server_node::create_signing_key;
use crate::ServerState::Serving;

/// Signs a site's first order, for the servers at `indexes`.
fn sign_order(indexes: &[u8]) -> RekeyOrder {
    let recipients = indexes.iter().map(|&index| (create_signing_key(index).public_key(), index.to_string()));
    RekeyOrder::sign(&create_site().create_key_holder(&create_fleet_key()), recipients, &[], &mut rand::rng()).unwrap()
}

fn commit_order(cluster: &mut Cluster, server: usize, order: &RekeyOrder) {
    cluster.servers[server].machine.apply_rekey_order(order.clone()).unwrap();
    cluster.wait_until(|cluster| cluster.servers[server].machine.has_committed_key(order.key_id()));
}

/// Saves a write of `device`, and returns the key of its batch on `server`.
fn save_and_get_key(cluster: &mut Cluster, server: usize, device: usize) -> KeyId {
    cluster.save_write(device);
    KeyId::from_ciphertext(cluster.servers[server].disk.batches.last().unwrap())
}

#[test]
fn no_batch_has_the_new_key_before_the_commit_of_its_order() {
    let (mut cluster, order) = (Cluster::start_site(7), sign_order(&[0, 1]));
    cluster.delay_requests(|_, request| matches!(request, AcceptorRequest::Accept(_)));
    cluster.servers[0].machine.apply_rekey_order(order.clone()).unwrap();
    cluster.wait_until(Cluster::has_delayed_request);
    assert_eq!(save_and_get_key(&mut cluster, 0, 0), KeyId::INITIAL);

    cluster.release_requests();
    commit_order(&mut cluster, 0, &order);
    assert_eq!(save_and_get_key(&mut cluster, 0, 0), order.key_id());
}

#[test]
fn a_recovery_from_a_value_before_the_rekey_encrypts_under_the_key_in_its_order() {
    let (mut cluster, order) = (Cluster::start_site(30), sign_order(&[0, 1]));
    let (flooded, survivors) = split_devices(&cluster);
    cluster.disconnect_devices(&survivors);
    commit_order(&mut cluster, 0, &order);
    let later = cluster.save_write(flooded[0]);

    let spare = start_blocked_spare(&mut cluster, &survivors);
    let server = &mut cluster.servers[spare].machine;
    let recovery_order = server.create_recovery_request().unwrap().sign(&create_fleet_key());
    let rekey_orders = RekeyOrders::from_iter([order.clone()]);
    server.force_recovery(OrderWithRevocations { rekey_orders, ..recovery_order.into() }).unwrap();
    cluster.wait_for_state(spare, Serving);

    assert_eq!(save_and_get_key(&mut cluster, spare, survivors[0]), order.key_id());
    cluster.connect_devices(spare, &flooded);
    cluster.wait_until(|cluster| list_issued_writes(cluster, spare).contains(&later.id));
}

#[test]
fn the_order_of_another_branch_is_merged_and_stops_a_server_that_it_does_not_list() {
    for (recipients, is_listed) in [([0, 1], true), ([0, 2], false)] {
        let (mut cluster, order) = (Cluster::start_site(30), sign_order(&recipients));
        let (flooded, survivors) = split_devices(&cluster);
        cluster.disconnect_devices(&survivors);
        commit_order(&mut cluster, 0, &order);
        let later = cluster.save_write(flooded[0]);
        let mut spare = force_recovery(&mut cluster, &survivors);
        assert_eq!(save_and_get_key(&mut cluster, spare, survivors[0]), KeyId::INITIAL);

        cluster.connect_devices(spare, &flooded);
        if !is_listed {
            cluster.run_for_seconds(60);
            let status = cluster.get_status(spare);
            assert!(status.state != Serving && status.keys.missing_key == Some(order.key_id().to_string()));
            spare = cluster.start_spare(&[&survivors[..], &flooded].concat());
        }

        cluster.wait_until(|cluster| list_issued_writes(cluster, spare).contains(&later.id));
        assert_eq!(save_and_get_key(&mut cluster, spare, survivors[0]), order.key_id());
    }
}

#[test]
fn no_recovery_order_gives_up_a_batch_whose_key_is_unknown() {
    let (mut cluster, order) = (Cluster::start_site(30), sign_order(&[0, 1]));
    let (voters, (_, others)) = (cluster.list_voters(0), split_devices(&cluster));
    let mut holders = cluster.list_ensemble(0);
    holders.retain(|member| !voters.contains(member));
    let survivors = [others, holders].concat();
    let uninformed = survivors.clone();
    cluster.delay_requests(move |link, request| {
        uninformed.contains(&link.device)
            && matches!(request, AcceptorRequest::Accept(_) | AcceptorRequest::UpdateMembership(_))
    });
    commit_order(&mut cluster, 0, &order);
    let write = cluster.save_write(voters[0]);

    let spare = start_blocked_spare(&mut cluster, &survivors);
    cluster.release_requests();
    let server = &mut cluster.servers[spare].machine;
    server.force_recovery(server.create_recovery_request().unwrap().sign(&create_fleet_key())).unwrap();
    cluster.run_for_seconds(60);
    assert_eq!(cluster.get_status(spare).keys.missing_key, Some(order.key_id().to_string()));
    assert!(cluster.get_status(spare).forced_recoveries.is_empty());

    cluster.servers[spare].machine.apply_rekey_order(order).unwrap();
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [write.id]);
}

/// Runs `cluster` while every device reports `tail_free_bytes`.
fn run_with_tail_space(cluster: &mut Cluster, tail_free_bytes: u64, duration: Duration) {
    let end_time = cluster.now + duration;
    while cluster.now < end_time {
        let report = HolderResponse::Capacity { free_bytes: 1 << 30, tail_free_bytes, is_charging: false };
        cluster.devices.iter_mut().for_each(|device| device.acceptor.send(DeviceBody::Holder(report.clone())));
        cluster.run_step();
    }
}

#[test]
fn a_rekey_starts_no_step_while_writes_wait_for_space() {
    let mut cluster = Cluster::start_site(12);
    cluster.save_write(0);
    cluster.wait_until_sealed(0);
    run_with_tail_space(&mut cluster, 0, Duration::from_secs(1));
    let write = cluster.offer_new_write(0);
    run_with_tail_space(&mut cluster, 0, Duration::from_secs(5));
    cluster.servers[0].machine.apply_rekey_order(sign_order(&[0, 1])).unwrap();
    let get_progress = |cluster: &Cluster| cluster.servers[0].machine.context.archive.get_rekey_progress();

    run_with_tail_space(&mut cluster, 0, Duration::from_secs(120));

    assert!(!cluster.is_saved(0, &write), "the site has space");
    assert!(get_progress(&cluster).remaining_bytes > Some(0), "a step has rewritten the segment");
    run_with_tail_space(&mut cluster, 1 << 30, Duration::from_secs(1));
    cluster.wait_until_saved(0, &write);
    cluster.wait_until(|cluster| get_progress(cluster).is_complete);
}
