//! Admission, replication and reads on a serving site (rules W2 and T1 to T4).

use std::time::Duration;

use pallas_device_core::storage::Table;
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::client_message::{ClientRequest, ReadRefusal};
use pallas_wire::ids::StoreId;
use pallas_wire::write::Write;
use rand::{RngCore, SeedableRng};

use super::cluster::Cluster;
use super::device_node::DeviceNode;
use crate::ServerState::Serving;

pub fn create_random_write(cluster: &mut Cluster, device: usize, size: usize) -> Write {
    let mut write = cluster.devices[device].create_write("");
    let mut value = vec![0; size];
    rand_chacha::ChaCha8Rng::seed_from_u64(write.id.sequence << 8 | device as u64).fill_bytes(&mut value);
    write.changes[0].value = value.into();
    write
}

fn is_entry_of_write(entry: &pallas_codec::entry::LogEntry, write: &Write) -> bool {
    let [change] = &write.changes[..] else { return false };
    (entry.write_id, entry.time_ms, &entry.key, entry.operation, &entry.value)
        == (write.id, write.time_ms, &change.key, change.operation, &change.value)
}

fn offer_large_write(cluster: &mut Cluster, device: usize, write: &Write) {
    cluster.devices[device].send_request(ClientRequest::RequestCredit { bytes: write.size_bytes() as u32 });
    cluster.devices[device].offer_write(write);
}

#[test]
fn reordered_and_repeated_offers_are_logged_once_in_the_order_issued() {
    let mut cluster = Cluster::start_site(12);
    let writes = [(); 3].map(|()| cluster.devices[0].create_write("{}"));

    for index in [2, 1, 2, 0, 1] {
        cluster.devices[0].offer_write(&writes[index]);
        cluster.run_for_seconds(1);
    }

    assert_eq!(cluster.get_log(0), writes.each_ref().map(|write| write.id));
    let receipt = cluster.devices[0].receipts.remove(&writes[1].id);
    cluster.devices[0].offer_write(&writes[1]);
    cluster.wait_until(|cluster| cluster.devices[0].receipts.get(&writes[1].id) == receipt.as_ref());
}

#[test]
fn writes_are_saved_within_3_seconds_after_the_ensemble_stops_answering() {
    let mut cluster = Cluster::start_site(20);
    let (voters, mut silent) = (cluster.list_voters(0), cluster.list_ensemble(0));
    silent.retain(|member| !voters.contains(member));
    assert!(silent.len() > 2, "w members must be unreachable");

    cluster.delay_requests(move |link, _| silent.contains(&link.device));
    let write = cluster.offer_new_write(voters[0]);

    assert!(cluster.wait_until_saved(voters[0], &write) < Duration::from_secs(3));
}

#[test]
fn nothing_is_saved_or_confirmed_while_an_ensemble_change_is_uncommitted() {
    let mut cluster = Cluster::start_site(20);
    let (voters, ensemble) = (cluster.list_voters(0), cluster.list_ensemble(0));
    cluster.delay_requests(|_, request| matches!(request, AcceptorRequest::Accept(_)));
    cluster.disconnect_devices(&[*ensemble.iter().find(|member| !voters.contains(member)).unwrap()]);
    cluster.wait_until(Cluster::has_delayed_request);

    let write = cluster.offer_new_write(voters[0]);
    cluster.send_read(voters[0], false);
    cluster.run_for_seconds(3);

    assert!(!cluster.is_saved(voters[0], &write));
    assert_eq!(cluster.devices[voters[0]].read_results, []);
    cluster.release_requests();
    cluster.wait_until(|cluster| {
        cluster.is_saved(voters[0], &write) && cluster.devices[voters[0]].read_results.len() == 1
    });
}

#[test]
fn a_site_with_four_devices_online_waits_and_resumes_with_the_fifth() {
    let mut cluster = Cluster::start_site(7);
    cluster.disconnect_devices(&[4, 5, 6]);
    let write = cluster.offer_new_write(0);

    assert_eq!(cluster.read_position(0, false), Err(ReadRefusal::NoQuorum));
    assert!(!cluster.is_saved(0, &write));
    assert_eq!(cluster.get_status(0).needed_devices.unwrap().count, 1);
    cluster.connect_devices(0, &[4]);
    cluster.wait_until_saved(0, &write);
}

#[test]
fn members_with_full_storage_are_replaced() {
    let mut cluster = Cluster::start_site(20);
    let full = cluster.list_ensemble(0)[..3].to_vec();
    full.iter().for_each(|&device| cluster.devices[device].storage.capacity_bytes = Some(0));

    cluster.save_write(0);

    assert!(cluster.list_ensemble(0).iter().all(|member| !full.contains(member)));
}

#[test]
fn a_large_write_delays_only_its_authors_later_writes() {
    let mut cluster = Cluster::start_site(12);
    let large = create_random_write(&mut cluster, 0, 1 << 20);
    offer_large_write(&mut cluster, 0, &large);
    let successor = cluster.offer_new_write(0);

    let other = cluster.save_write(1);

    cluster.wait_until_saved(0, &successor);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [other.id, large.id, successor.id]);
    assert!(is_entry_of_write(&cluster.servers[spare].workspace.log[1], &large));
}

#[test]
fn a_large_write_that_a_succession_interrupts_is_saved_whole_when_offered_again() {
    let mut cluster = Cluster::start_site(12);
    let large = create_random_write(&mut cluster, 0, 1 << 20);
    offer_large_write(&mut cluster, 0, &large);
    let others = [(); 3].map(|()| cluster.save_write(1).id);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), others);

    offer_large_write(&mut cluster, 0, &large);

    cluster.wait_until_saved(0, &large);
    assert!(is_entry_of_write(&cluster.servers[spare].workspace.log[3], &large));
}

#[test]
fn a_single_write_goes_ahead_of_other_devices_backlogs() {
    let mut cluster = Cluster::start_site(12);
    for device in 0..11 {
        let writes: Vec<_> = (0..100).map(|_| create_random_write(&mut cluster, device, 2_000)).collect();
        cluster.devices[device].offer_writes(&writes, true);
    }

    let write = cluster.save_write(11);

    assert!(cluster.devices[11].receipts[&write.id].position.0 < 200);
    cluster.wait_until(|cluster| cluster.get_log(0).len() == 1_101);
}

#[test]
fn a_seal_empties_the_tail_and_then_devices_without_a_role_send_nothing() {
    let mut cluster = Cluster::start_site(20);
    cluster.save_write(0);
    cluster.wait_until_sealed(0);
    cluster.run_for_seconds(5);
    let mut keys = cluster.devices.iter().flat_map(|device| device.storage.entries.keys());
    assert!(keys.all(|(table, _)| *table != Table::Tail));

    cluster.sent_counts.clear();
    cluster.run_for_seconds(120);

    let members = [cluster.list_voters(0), cluster.list_ensemble(0)].concat();
    assert!(cluster.sent_counts.keys().all(|device| members.contains(device)), "{:?}", cluster.sent_counts);
}

#[test]
fn the_sets_follow_a_shift_that_leaves_silently_at_one_device_a_second() {
    let devices = (0..70).map(|index| DeviceNode::with_store_id(index, index, StoreId([1; 8])));
    check_sets_follow_shift(Cluster::start_site_with_devices(devices.collect(), 51));
}

#[test]
fn the_sets_follow_a_silent_shift_with_other_holder_ids() {
    for variant in 2..20 {
        let devices = (0..70).map(|index| DeviceNode::with_store_id(index, index, StoreId([variant; 8])));
        check_sets_follow_shift(Cluster::start_site_with_devices(devices.collect(), 51));
    }
}

fn check_sets_follow_shift(mut cluster: Cluster) {
    const REMAINING_COUNT: usize = 12;
    cluster.wait_until(|cluster| cluster.list_voters(0).len() == 51);
    for first_absent in (REMAINING_COUNT..70).rev() {
        cluster.delay_requests(move |link, _| link.device >= first_absent);
        cluster.run_for_seconds(1);
    }
    cluster.wait_until(|cluster| cluster.list_voters(0).iter().all(|&device| device < REMAINING_COUNT));
    cluster.save_write(0);
}

#[test]
fn the_voters_shrink_to_seven_while_only_six_devices_are_online() {
    let mut cluster = Cluster::start_site_with_voters(9, 51);
    cluster.wait_until(|cluster| cluster.list_voters(0).len() == 9);
    cluster.disconnect_devices(&[6, 7, 8]);
    cluster.wait_until(|cluster| cluster.list_voters(0).len() == 7);
    cluster.run_for_seconds(2);
    cluster.disconnect_devices(&[5]);
    cluster.run_for_seconds(10);
    cluster.save_write(0);
}

#[test]
fn a_placeholder_for_a_large_write_in_progress_is_a_duplicate() {
    let mut cluster = Cluster::start_site(12);
    let large = create_random_write(&mut cluster, 0, 1 << 20);
    offer_large_write(&mut cluster, 0, &large);
    let other = cluster.save_write(1);

    cluster.devices[0].offer_write(&Write { changes: Vec::new(), ..large.clone() });
    cluster.run_for_seconds(10);

    assert_eq!(cluster.get_log(0), [other.id, large.id]);
    assert!(is_entry_of_write(&cluster.servers[0].workspace.log[1], &large));
}

#[test]
fn a_large_write_is_saved_while_those_of_a_busier_device_wait_for_a_seal() {
    let mut cluster = Cluster::start_site(8);
    cluster.delay_requests(|_, request| matches!(request, AcceptorRequest::Accept(_)));
    let mut offer_random_write = |device, byte_count| {
        let write = create_random_write(&mut cluster, device, byte_count);
        offer_large_write(&mut cluster, device, &write);
        cluster.run_for_seconds(20);
        cluster.is_saved(device, &write)
    };
    assert!((0..12).any(|_| !offer_random_write(0, 4 << 20)));
    assert!(offer_random_write(1, 70_000));
}

#[test]
fn a_write_is_sealed_although_each_device_takes_seconds_to_store_a_fragment() {
    for seconds in [4, 9] {
        let mut cluster = Cluster::start_site(7);
        cluster.store_delay = Some(Duration::from_secs(seconds));
        cluster.save_write(0);
        cluster.run_for_seconds(600);
        assert_eq!(cluster.get_status(0).sealed_position.0, 1, "{seconds} s");
    }
}

#[test]
fn writes_are_sealed_although_three_of_seven_devices_answer_only_every_few_seconds() {
    let mut cluster = Cluster::start_site(7);
    cluster.store_delay = Some(Duration::from_secs(6));
    for _ in 0..60 {
        cluster.delay_requests(|link, _| link.device < 3);
        cluster.offer_new_write(6);
        cluster.run_for_seconds(7);
        cluster.release_requests();
        cluster.run_step();
    }
    assert!(cluster.get_status(0).sealed_position.0 > 0);
}
