//! Servers with two addresses (rule S10). The devices close no connection themselves, like those of 0.3.0.

use pallas_wire::ids::ConnectionId;

use super::cluster::Cluster;
use crate::ServerState::Serving;

const DEVICE_COUNT: usize = 7;

#[test]
fn ensemble_members_are_probed_often_only_while_clients_are_busy() {
    let mut cluster = Cluster::start_site(7);
    cluster.run_for_seconds(40);
    let member = cluster.list_ensemble(0)[1];
    let mut count_probes = |reads_per_second: usize| {
        let start_bytes = cluster.byte_counts[&member];
        for _ in 0..60 {
            (0..reads_per_second).for_each(|_| cluster.send_read((member + 1) % 7, true));
            cluster.run_for_seconds(1);
        }
        (cluster.byte_counts[&member] - start_bytes) as u64 / pallas_wire::airtime::LONG_SAMPLE_BYTES
    };
    assert_eq!(count_probes(0), 0);
    assert!(count_probes(5) >= 5);
}

#[test]
fn a_spare_rebuilds_although_each_side_takes_another_connection_for_the_newer() {
    let mut cluster = Cluster::start_site(DEVICE_COUNT as u8);
    let sealed = cluster.save_write(0);
    cluster.wait_until_sealed(0);
    cluster.isolate_server(0);

    let spare = cluster.start_spare(&[]);
    (0..DEVICE_COUNT).for_each(|device| _ = cluster.connect_twice(spare, device, true));

    cluster.wait_for_state(spare, Serving);
    let later = cluster.save_write(0);
    cluster.wait_until_sealed(spare);
    assert_eq!(cluster.get_log(spare), [sealed.id, later.id]);
}

#[test]
fn a_device_saves_writes_after_the_newer_of_its_connections_has_ended() {
    let mut cluster = Cluster::start_site(DEVICE_COUNT as u8);
    cluster.disconnect_devices(&[0]);
    let newer = cluster.connect_twice(0, 0, false);
    cluster.run_for_seconds(1);

    cluster.close_connection(newer);
    assert_eq!(cluster.devices[0].acceptor.take_closed_connections(), [ConnectionId(newer.0 - 1)]);
    cluster.run_for_seconds(1);
    // A device dials only an address to which it has no connection.
    if !cluster.is_connected(0, 0) {
        cluster.connect_devices(0, &[0]);
    }
    cluster.run_for_seconds(1);

    let write = cluster.save_write(0);
    assert_eq!(cluster.get_log(0), [write.id]);
}

#[test]
fn a_cancellation_of_reads_does_not_leave_the_server_on_the_unused_connection() {
    let mut cluster = Cluster::start_site(DEVICE_COUNT as u8);
    cluster.disconnect_devices(&[0]);
    let unused = cluster.connect_twice(0, 0, true);
    cluster.cancelled_connection = Some(ConnectionId(unused.0 - 1));
    cluster.run_for_seconds(1);
    cluster.cancelled_connection = None;

    // A seal now needs device 0, which stores fragments only from the connection that it uses.
    cluster.disconnect_devices(&[1, 2]);
    cluster.save_write(0);
    cluster.wait_until_sealed(0);
}

#[test]
fn the_first_reconnection_of_an_epoch_transfers_no_more_than_the_next() {
    let mut cluster = Cluster::start_site(DEVICE_COUNT as u8);
    cluster.isolate_server(0);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    cluster.run_for_seconds(2);

    let [first_bytes, next_bytes] = [(); 2].map(|()| {
        cluster.disconnect_devices(&[0]);
        let start_bytes = cluster.byte_counts[&0];
        cluster.connect_devices(spare, &[0]);
        cluster.run_step();
        cluster.byte_counts[&0] - start_bytes
    });

    assert_eq!(first_bytes, next_bytes);
}
