//! The generations and branches that headquarters selects (rule F1).

use std::collections::BTreeSet;

use pallas_wire::forced_recovery::RecoveryRequest;
use pallas_wire::ids::{BranchId, CandidateId};

use super::{force_recovery, split_devices, start_blocked_spare};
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
        request.select_unused_generation(&[3]).unwrap().generation as BranchId
    };
    let expected = BTreeSet::from_iter((1..=BranchId::MAX).filter(|&branch| branch != 3));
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
    assert_eq!(BTreeSet::from_iter(signed.iter().map(|&generation| generation as BranchId)).len(), 255);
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

/// Known issue: a branch id has 8 bits, and two copies of the fleet directory share no state.
#[test]
#[should_panic(expected = "two orders share a generation")]
fn copies_of_the_fleet_directory_never_select_the_same_generation() {
    let (request, mut generations) = (create_request(), BTreeSet::new());
    for index in 0..100_u128 {
        let request = RecoveryRequest { candidate: CandidateId(index.to_le_bytes()), ..request.clone() };
        assert!(
            generations.insert(request.select_unused_generation(&[]).unwrap().generation),
            "two orders share a generation"
        );
    }
}
