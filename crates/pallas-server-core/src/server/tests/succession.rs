//! Elections, rivals and zombies (rules R3, R4, S1 to S4 and S8).

use std::time::Duration;

use pallas_device_core::storage::{Storage, Table};
use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::client_message::ReadRefusal;

use super::cluster::Cluster;
use crate::Event;
use crate::ServerState::{Electing, Serving, Standby};

#[test]
fn a_spare_restores_sealed_and_unsealed_writes_without_two_members() {
    let mut cluster = Cluster::start_site(12);
    let sealed = cluster.save_write(0);
    cluster.wait_until_sealed(0);
    let unsealed = cluster.save_write(0);
    let survivors = cluster.list_devices_except(&cluster.list_ensemble(0)[..2]);

    cluster.isolate_server(0);
    let spare = cluster.start_spare(&survivors);

    cluster.wait_for_state(spare, Serving);
    let later = cluster.save_write(survivors[0]);
    assert_eq!(cluster.get_log(spare), [sealed.id, unsealed.id, later.id]);
}

#[test]
fn a_standby_leaves_the_server_alone_and_succeeds_it_within_15_seconds() {
    let mut cluster = Cluster::start_site(12);
    let standby = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.run_for_seconds(30);
    assert_eq!((cluster.get_state(0), cluster.get_state(standby)), (Serving, Standby));
    assert!(cluster.devices.iter().all(|device| device.acceptor.known_epochs().highest.number == 1));

    cluster.isolate_server(0);
    assert!(cluster.wait_for_state(standby, Serving) < Duration::from_secs(15));
}

#[test]
fn rivals_that_split_the_promises_of_an_epoch_elect_one_server() {
    let mut cluster = Cluster::start_site(12);
    let write = cluster.save_write(0);
    let first_voters = cluster.list_voters(0)[..3].to_vec();
    cluster.isolate_server(0);
    cluster.run_for_seconds(10);

    cluster.delay_requests(move |link, request| {
        matches!(request, AcceptorRequest::Claim { .. }) && first_voters.contains(&link.device) == (link.server == 1)
    });
    let rivals = [(); 2].map(|()| cluster.start_spare(&cluster.list_devices_except(&[])));
    cluster.run_for_seconds(2);
    assert_eq!(rivals.map(|rival| cluster.get_state(rival)), [Electing; 2]);

    cluster.release_requests();
    cluster.run_for_seconds(20);
    let states = rivals.map(|rival| cluster.get_state(rival));
    assert!(states == [Serving, Standby] || states == [Standby, Serving], "{states:?}");
    assert_eq!(cluster.get_log(rivals[usize::from(states[1] == Serving)]), [write.id]);
}

#[test]
fn a_zombie_with_minority_and_rolled_back_members_saves_and_confirms_nothing() {
    let mut cluster = Cluster::start_site(20);
    let voters = cluster.list_voters(0);
    let mut ensemble = cluster.list_ensemble(0);
    ensemble.sort_by_key(|member| voters.contains(member));
    let (minority, rolled_back) = (&ensemble[..3], [ensemble[3], ensemble[4]]);
    let snapshots = rolled_back.map(|device| (device, cluster.devices[device].storage.clone()));
    cluster.disconnect_devices(&cluster.list_devices_except(minority));
    let spare = cluster.start_spare(&cluster.list_devices_except(minority));
    cluster.wait_for_state(spare, Serving);

    snapshots.into_iter().for_each(|(device, snapshot)| cluster.restart_device(device, snapshot));
    cluster.connect_devices(0, &rolled_back);
    let write = cluster.offer_new_write(minority[0]);
    cluster.run_for_seconds(20);

    assert!(!cluster.is_saved(minority[0], &write));
    assert_eq!(cluster.read_position(minority[0], false), Err(ReadRefusal::NoQuorum));
    assert!(!cluster.read_position(minority[0], true).unwrap().is_confirmed);
    cluster.connect_devices(spare, &minority[..1]);
    cluster.wait_for_state(0, Standby);
}

#[test]
fn a_server_wins_a_new_epoch_for_a_device_that_promised_a_dead_candidate() {
    let mut cluster = Cluster::start_site(12);
    let promised_voter = cluster.list_voters(0)[0];
    let earlier = cluster.save_write(promised_voter);
    cluster.isolate_server(0);
    cluster.delay_requests(move |link, request| {
        matches!(request, AcceptorRequest::Claim { .. }) && link.device != promised_voter
    });
    let candidate = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_until(|cluster| cluster.devices[promised_voter].acceptor.known_epochs().highest.number == 2);
    cluster.isolate_server(candidate);
    cluster.release_requests();

    cluster.connect_all(0);

    cluster.wait_until(|cluster| cluster.get_status(0).epoch == 3 && cluster.get_state(0) == Serving);
    let later = cluster.save_write(promised_voter);
    assert_eq!(cluster.get_log(0), [earlier.id, later.id]);
}

#[test]
fn a_spare_collects_grants_and_promises_from_voters_that_pass_one_at_a_time() {
    let mut cluster = Cluster::start_site(12);
    let voters = cluster.list_voters(0);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&[]);

    for &voter in voters[..5].iter().cycle().take(10) {
        cluster.run_for_seconds(60);
        cluster.connect_devices(spare, &[voter]);
        cluster.run_for_seconds(1);
        cluster.disconnect_devices(&[voter]);
    }

    assert_eq!(cluster.get_status(spare).epoch, 2);
}

#[test]
fn a_spare_finishes_a_voter_change_that_one_voter_has_accepted() {
    let mut cluster = Cluster::start_site(12);
    let write = cluster.save_write(0);
    let voters = cluster.list_voters(0);
    let (absent, informed) = (voters[0], voters[1]);
    cluster.delay_requests(move |link, request| {
        matches!(request, AcceptorRequest::Accept(value) if value.membership.voter_sets.len() == 2)
            && link.device != informed
    });
    cluster.disconnect_devices(&[absent]);
    cluster.wait_until(|cluster| {
        cluster.devices[informed].acceptor.accepted_value().unwrap().membership.voter_sets.len() == 2
    });
    cluster.isolate_server(0);
    cluster.release_requests();

    let spare = cluster.start_spare(&cluster.list_devices_except(&[absent]));

    cluster.wait_until(|cluster| cluster.get_status(spare).epoch_history.len() == 2);
    assert_eq!(cluster.get_value(spare).membership.voter_sets.len(), 2, "the first commit changed the voter sets");
    cluster.wait_until(|cluster| !cluster.list_voters(spare).contains(&absent));
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [write.id]);
}

#[test]
fn a_server_with_a_failed_disk_yields_to_a_standby() {
    let mut cluster = Cluster::start_site(12);
    let standby = cluster.start_spare(&cluster.list_devices_except(&[]));

    cluster.pass_event(0, Event::DiskFailed("no space left".into()));

    cluster.run_for_seconds(60);
    assert_eq!((cluster.get_state(0), cluster.get_state(standby)), (Standby, Serving));
}

#[test]
fn a_rebuild_finishes_after_the_link_is_cut_at_any_round_trip() {
    for step_count in 0.. {
        let mut cluster = Cluster::start_site(10);
        let mut expected: Vec<_> = (0..10).map(|device| cluster.save_write(device).id).collect();
        cluster.wait_until_sealed(0);
        expected.push(cluster.save_write(0).id);
        cluster.isolate_server(0);
        cluster.run_for_seconds(10);
        let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
        (0..step_count).for_each(|_| cluster.run_step());
        if cluster.get_state(spare) == Serving {
            return assert!(step_count >= 8, "the rebuild had only {step_count} round trips to interrupt");
        }

        cluster.isolate_server(spare);
        cluster.run_for_seconds(10);
        cluster.connect_all(spare);

        cluster.wait_for_state(spare, Serving);
        assert_eq!(cluster.get_log(spare), expected, "cut after {step_count} round trips");
    }
}

#[test]
fn a_blocked_restore_yields_to_a_server_that_has_the_stripes() {
    let mut cluster = Cluster::start_site(7);
    let write = cluster.save_write(0);
    cluster.wait_until_sealed(0);
    cluster.isolate_server(0);
    for device in &mut cluster.devices {
        for key in device.storage.list_keys(Table::Fragments, &[], usize::MAX).unwrap() {
            device.storage.delete(Table::Fragments, &key).unwrap();
        }
    }
    let spares = [(); 2].map(|()| cluster.start_spare(&cluster.list_devices_except(&[])));
    cluster.run_for_seconds(100);
    let epochs = spares.map(|spare| cluster.get_status(spare).epoch);
    assert!(
        epochs.iter().all(|epoch| (3..=4).contains(epoch)),
        "each empty spare tries once, but the epochs are {epochs:?}"
    );

    cluster.connect_all(0);
    cluster.wait_until(|cluster| cluster.get_state(0) == Serving && cluster.get_status(0).epoch > epochs[0]);
    assert_eq!(cluster.get_log(0), [write.id]);
}

#[test]
fn a_standby_that_no_voter_answers_is_electing_until_one_refuses_again() {
    let mut cluster = Cluster::start_site(7);
    let standby = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(standby, Standby);

    cluster.isolate_server(standby);
    cluster.run_for_seconds(15);

    assert_eq!(cluster.get_state(standby), Electing);
    cluster.connect_all(standby);
    cluster.wait_for_state(standby, Standby);
}

#[test]
fn a_standby_with_the_credential_of_the_server_is_listed() {
    let mut cluster = Cluster::start_site(7);
    let standby = cluster.start_spare(&[]);
    cluster.servers[standby].peer = cluster.servers[0].peer.clone();

    cluster.connect_all(standby);
    cluster.run_for_seconds(10);

    let status = cluster.get_status(0);
    assert_eq!((status.standbys.len(), status.releases.other_servers.len()), (1, 1));
}
