//! A store outlives its credential (rule I2).

use pallas_wire::compatibility::Release;

use super::cluster::Cluster;
use crate::ServerState::{Electing, Serving};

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
fn members_that_an_older_server_has_recorded_under_new_credentials_vote_for_a_newer_one() {
    let mut cluster = Cluster::start_site(9);
    cluster.servers[0].peer.release = Release::V0_3;
    let devices = cluster.list_devices_except(&[]);
    for &device in &devices {
        replace_credentials(&mut cluster, &[device]);
        cluster.connect_devices(0, &[device]);
        cluster.run_for_seconds(120);
    }
    let write = cluster.save_write(0);
    cluster.isolate_server(0);

    let spare = cluster.start_spare(&devices);

    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [write.id]);
}
