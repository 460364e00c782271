//! The generations and branches that headquarters selects (rule F1).

use std::collections::BTreeSet;

use pallas_codec::hash::Hash;
use pallas_device_core::storage::{Storage, Table};
use pallas_wire::forced_recovery::RecoveryRequest;
use pallas_wire::ids::{CandidateId, Epoch};

use super::{force_recovery, list_issued_writes, split_devices, start_blocked_spare};
use crate::server::tests::cluster::{Cluster, create_fleet_key};

fn create_request() -> RecoveryRequest {
    let mut cluster = Cluster::start_site(30);
    let (_, survivors) = split_devices(&cluster);
    let spare = start_blocked_spare(&mut cluster, &survivors);
    cluster.servers[spare].machine.create_recovery_request().unwrap()
}

#[test]
fn copies_of_the_fleet_directory_spread_the_orders_of_different_spares_over_all_branches() {
    let request = create_request();
    let select_branch = |index: u128| {
        let request = RecoveryRequest { candidate: CandidateId(index.to_le_bytes()), ..request.clone() };
        request.select_unused_generation(&[3]).unwrap().generation as u8
    };
    let expected = BTreeSet::from_iter((1..=u8::MAX).filter(|&branch| branch != 3));
    assert_eq!(BTreeSet::from_iter((0..4000).map(select_branch)), expected);
}

#[test]
fn one_fleet_directory_signs_255_orders_with_rising_generations_and_distinct_branches() {
    let (request, mut signed) = (create_request(), Vec::new());
    while let Some(selected) = request.clone().select_unused_generation(&signed) {
        signed.push(selected.generation);
    }
    assert!(signed.is_sorted());
    assert_eq!(signed.len(), 255);
    assert_eq!(BTreeSet::from_iter(signed.iter().map(|&generation| generation as u8)).len(), 255);
}

#[test]
fn a_spare_refuses_an_order_for_a_branch_that_the_site_has_used() {
    let mut cluster = Cluster::start_site(30);
    let (_, survivors) = split_devices(&cluster);
    let first = force_recovery(&mut cluster, &survivors);
    let voter = cluster.list_voters(first)[0];
    cluster.isolate_server(first);
    let second = start_blocked_spare(&mut cluster, &[voter]);
    let server = &mut cluster.servers[second].machine;
    let request = server.create_recovery_request().unwrap();

    let is_accepted = [257, 258].map(|generation| {
        server.force_recovery(RecoveryRequest { generation, ..request.clone() }.sign(&create_fleet_key())).is_ok()
    });

    assert_eq!(is_accepted, [false, true]);
}

#[test]
fn copies_of_the_fleet_directory_start_distinct_branches_and_epochs() {
    let (request, mut branches) = (create_request(), BTreeSet::new());
    for index in 0..1000_u32 {
        let candidate = CandidateId(*Hash::compute(&index.to_le_bytes()).0.first_chunk().unwrap());
        let branch =
            RecoveryRequest { candidate, ..request.clone() }.select_unused_generation(&[]).unwrap().get_branch();
        assert_eq!(Epoch::default().find_successor(branch).unwrap().branch(), branch);
        assert!(branches.insert(branch), "two orders share a branch");
    }
}

#[test]
fn a_branch_continues_in_a_later_generation_once_its_epoch_counter_is_exhausted() {
    let last = Epoch { generation: 3, number: 0x0007_ffff };
    assert_eq!(last.find_successor(last.branch()), Some(Epoch { generation: 259, number: 0x0007_0001 }));
}

#[test]
fn two_orders_with_one_generation_keep_the_sealed_and_unsealed_writes_of_both() {
    for is_server_replaced in [false, true] {
        let mut cluster = Cluster::start_site(30);
        let (_, survivors) = split_devices(&cluster);
        let mut sides = Vec::from_iter(survivors.chunks(survivors.len().div_ceil(2)).map(|devices| {
            let spare = force_recovery(&mut cluster, devices);
            let sealed = cluster.save_write(devices[0]);
            cluster.wait_until_sealed(spare);
            (cluster.get_value(spare).version().epoch, spare, devices, sealed.id)
        }));
        sides.sort();
        let [(lower_epoch, fork_server, fork_devices, sealed), (epoch, mut server, devices, own)] = sides[..] else {
            panic!("expected 2 groups of devices");
        };
        assert_eq!(lower_epoch.generation, epoch.generation);
        let unsealed = cluster.save_write(fork_devices[0]).id;
        cluster.isolate_server(fork_server);
        if is_server_replaced {
            cluster.isolate_server(server);
            server = cluster.start_spare(devices);
        }

        cluster.connect_devices(server, fork_devices);

        cluster.wait_until(|cluster| {
            let get_epoch = |&device: &usize| cluster.devices[device].acceptor.known_epochs().certified;
            assert!(!fork_devices.iter().map(get_epoch).any(|certified| certified.collides_with(lower_epoch)));
            list_issued_writes(cluster, server) == [own, sealed, unsealed]
        });
        cluster.wait_until_sealed(server);
        cluster.run_for_seconds(5);
        let fork_prefix = u64::from(lower_epoch).to_be_bytes();
        for member in cluster.list_ensemble(fork_server) {
            let keys = cluster.devices[member].storage.list_keys(Table::Tail, &[], usize::MAX).unwrap();
            assert!(keys.iter().any(|key| key.starts_with(&fork_prefix)), "a trim has deleted the batches of the fork");
        }
        cluster.save_write(fork_devices[0]);
    }
}
