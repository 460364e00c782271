//! A store outlives its credential (rule I2).

use std::time::Duration;

use pallas_codec::signing::PublicKey;
use pallas_wire::identity::Revocation;

use super::cluster::{Cluster, create_fleet_key, create_site};
use super::device_node::DeviceNode;
use crate::ServerState::{Electing, Serving};

fn revoke_key(cluster: &mut Cluster, server: usize, key: PublicKey) {
    let revocation = Revocation::sign(&create_site(), key, None, &create_fleet_key());
    cluster.servers[server].machine.revoke_key(revocation).unwrap();
    cluster.run_for_seconds(5);
}

fn replace_credentials(cluster: &mut Cluster, devices: &[usize]) {
    cluster.disconnect_devices(devices);
    devices.iter().for_each(|&device| cluster.devices[device].replace_credential());
}

#[test]
fn a_spare_rebuilds_after_every_device_has_got_a_new_credential() {
    let mut cluster = Cluster::start_site(9);
    let sealed = cluster.save_write(0);
    cluster.wait_until_sealed(0);
    let unsealed = cluster.save_write(1);
    let devices = cluster.list_devices_except(&[]);
    replace_credentials(&mut cluster, &devices);
    replace_credentials(&mut cluster, &devices);

    let spare = cluster.start_spare(&devices);

    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [sealed.id, unsealed.id]);
    let holders = cluster.servers[spare].machine.list_holders();
    assert_eq!(holders.len(), devices.len());
    assert!(cluster.devices.iter().all(|device| holders.iter().any(|row| row.key == device.peer.key.to_string())));
}

#[test]
fn a_copied_store_gains_no_vote_under_another_credential() {
    let mut cluster = Cluster::start_site(7);
    cluster.isolate_server(0);
    for copy in 4..7 {
        cluster.restart_device(copy, cluster.devices[copy - 4].storage.clone());
    }

    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));

    cluster.run_for_seconds(30);
    assert_eq!(cluster.get_state(spare), Electing);
}

#[test]
fn copies_of_a_store_with_their_own_credentials_become_members_of_their_own() {
    let mut cluster = Cluster::start_site(12);
    let original = cluster.devices[0].acceptor.member();
    for copy in 1..3 {
        cluster.restart_device(copy, cluster.devices[0].storage.clone());
    }

    for _ in 0..2 {
        cluster.connect_devices(0, &[1, 2]);
        cluster.run_for_seconds(10);
    }

    assert_eq!(cluster.get_status(0).connected_device_count, 12);
    assert_eq!(cluster.devices[0].acceptor.member(), original);
    cluster.save_write(1);
    cluster.disconnect_devices(&[0, 1, 2]);
    let (holders, peer) = (cluster.servers[0].machine.list_holders(), &cluster.devices[0].peer);
    assert!(holders.iter().any(|holder| holder.key == peer.key.to_string() && holder.name == *peer.name));
}

#[test]
fn a_wiped_store_replaces_the_one_that_last_had_its_credential() {
    for is_rebuilt in [false, true] {
        let mut cluster = Cluster::start_site(12);
        replace_credentials(&mut cluster, &[0]);
        cluster.connect_devices(0, &[0]);
        cluster.run_for_seconds(120);
        cluster.restart_device(0, Default::default());

        let mut server = 0;
        if is_rebuilt {
            cluster.isolate_server(0);
            server = cluster.start_spare(&cluster.list_devices_except(&[]));
            cluster.wait_for_state(server, Serving);
        } else {
            cluster.connect_devices(0, &[0]);
            cluster.run_for_seconds(5);
        }

        assert_eq!(cluster.servers[server].machine.list_holders().len(), 12, "is_rebuilt: {is_rebuilt}");
    }
}

#[test]
fn a_voter_reports_a_spare_that_is_too_old_for_a_connection() {
    let mut cluster = Cluster::start_site(7);
    for addresses in [vec!["192.0.2.1:7420".into()], vec![]] {
        cluster.devices[0].acceptor.incompatible_servers.clone_from(&addresses);
        cluster.run_for_seconds(30);
        let status = cluster.get_status(0);
        assert_eq!(status.archive.readiness.unwrap().advice.len(), addresses.len());
        assert_eq!(Vec::from_iter(status.releases.other_servers.into_keys()), addresses);
    }
}

#[test]
fn the_server_learns_of_a_spare_as_soon_as_a_voter_answers_its_probe() {
    let mut cluster = Cluster::start_site(7);
    // A heartbeat can coincide with only one of the two steps.
    for expected_count in [1, 2] {
        cluster.start_spare(&[0]);

        cluster.run_step();

        assert_eq!(cluster.get_status(0).releases.other_servers.len(), expected_count);
    }
}

#[test]
fn a_site_with_too_few_unrevoked_devices_needs_devices_and_no_space() {
    let mut cluster = Cluster::start_site(7);
    cluster.save_write(6);
    cluster.wait_until_sealed(0);

    for device in 0..3 {
        let key = cluster.devices[device].peer.key;
        revoke_key(&mut cluster, 0, key);
    }

    let status = cluster.get_status(0);
    assert_eq!(status.archive.space.unwrap().shortage, None);
    assert_eq!(status.needed_devices.map(|needed| needed.count), Some(1));
}

#[test]
fn an_absent_device_is_listed_and_revoked_by_its_last_credential() {
    for (is_rebuilt, revokes_invitation) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::start_site(12);
        let (first_key, invitation) = (cluster.devices[0].peer.key, PublicKey([7; 32]));
        cluster.disconnect_devices(&[0]);
        cluster.devices[0].replace_credential();
        cluster.devices[0].peer.invitation = Some(invitation);
        cluster.connect_devices(0, &[0]);
        cluster.run_for_seconds(120);
        cluster.disconnect_devices(&[0]);
        let mut server = 0;
        if is_rebuilt {
            cluster.isolate_server(0);
            server = cluster.start_spare(&cluster.list_devices_except(&[0]));
            cluster.wait_for_state(server, Serving);
        }
        let key = cluster.devices[0].peer.key;
        let is_lost = |cluster: &Cluster| {
            let holders = cluster.servers[server].machine.list_holders();
            holders.iter().find(|holder| holder.key == key.to_string()).map(|holder| holder.is_lost)
        };

        revoke_key(&mut cluster, server, first_key);
        assert_eq!(is_lost(&cluster), Some(false));
        revoke_key(&mut cluster, server, if revokes_invitation { invitation } else { key });
        assert_eq!(is_lost(&cluster), Some(true));
    }
}

/// Returns whether the holder whose recorded credential is that of device 0 is lost.
fn is_first_device_lost(cluster: &Cluster) -> Option<bool> {
    let (holders, key) = (cluster.servers[0].machine.list_holders(), cluster.devices[0].peer.key.to_string());
    holders.iter().find(|holder| holder.key == key).map(|holder| holder.is_lost)
}

#[test]
fn a_dead_connection_under_a_revoked_credential_does_not_revoke_its_member() {
    for is_revoked_first in [false, true] {
        let mut cluster = Cluster::start_site(7);
        let old_key = cluster.devices[0].peer.key;
        if is_revoked_first {
            revoke_key(&mut cluster, 0, old_key);
        }
        // The server keeps the connection of the previous run.
        cluster.devices[0].replace_credential();
        cluster.connect_devices(0, &[0]);
        cluster.run_for_seconds(5);

        revoke_key(&mut cluster, 0, if is_revoked_first { PublicKey([7; 32]) } else { old_key });

        assert_eq!(is_first_device_lost(&cluster), Some(false), "is_revoked_first: {is_revoked_first}");
        cluster.save_write(0);
        let new_key = cluster.devices[0].peer.key;
        revoke_key(&mut cluster, 0, new_key);
        assert_eq!(is_first_device_lost(&cluster), Some(true));
    }
}

#[test]
fn a_member_is_revoked_while_its_active_connection_has_a_revoked_credential() {
    for is_newer_revoked in [false, true] {
        let mut cluster = Cluster::start_site(12);
        let mut copy = DeviceNode::new(0);
        copy.restart_with(cluster.devices[0].storage.clone());
        copy.replace_credential();
        cluster.devices.push(copy);
        let revoked_key = cluster.devices[if is_newer_revoked { 12 } else { 0 }].peer.key;
        revoke_key(&mut cluster, 0, revoked_key);
        let count_lost = |cluster: &Cluster| {
            cluster.servers[0].machine.list_holders().iter().filter(|holder| holder.is_lost).count()
        };

        cluster.connect_devices(0, &[12]);
        cluster.run_for(Duration::from_millis(200));
        assert_eq!(count_lost(&cluster), usize::from(is_newer_revoked));
        cluster.disconnect_devices(&[12]);
        cluster.run_for_seconds(1);

        assert_eq!(count_lost(&cluster), usize::from(!is_newer_revoked));
    }
}
