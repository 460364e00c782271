//! New devices take over the former credentials of members (rule I2).

use super::cluster::Cluster;
use super::device_node::DeviceNode;
use crate::ServerState::Serving;

/// Returns a site whose devices all have their second credential.
fn start_site_with_new_credentials(device_count: u8) -> Cluster {
    let mut cluster = Cluster::start_site(device_count);
    cluster.isolate_server(0);
    cluster.devices.iter_mut().for_each(DeviceNode::replace_credential);
    cluster.connect_all(0);
    cluster.run_for_seconds(10);
    cluster
}

/// Adds one device with the first credential of each of `members`.
fn add_devices_with_former_credentials(cluster: &mut Cluster, members: &[usize]) -> Vec<usize> {
    let indexes = Vec::from_iter((cluster.devices.len()..).take(members.len()));
    let pairs = indexes.iter().zip(members);
    cluster.devices.extend(pairs.map(|(&index, &member)| DeviceNode::with_credential(index as u8, member as u8)));
    indexes
}

/// Runs one step, and reconnects the devices that have released their member keys in it.
fn run_step_with_reconnection(cluster: &mut Cluster, server: usize) {
    cluster.run_step();
    for device in 0..cluster.devices.len() {
        for connection in cluster.devices[device].acceptor.take_closed_connections() {
            cluster.close_connection(connection);
            cluster.connect_devices(server, &[device]);
        }
    }
}

fn wait_until_keys_released(cluster: &mut Cluster, server: usize, members: &[usize]) {
    let start = cluster.now;
    let has_former_key = |device: &DeviceNode| device.acceptor.member().device_key != device.peer.key;
    while members.iter().any(|&member| has_former_key(&cluster.devices[member])) {
        assert!((cluster.now - start).as_secs() < 60, "a store has kept its shared member key");
        run_step_with_reconnection(cluster, server);
    }
}

#[test]
fn a_spare_rebuilds_right_after_the_holders_have_released_their_member_keys() {
    for reconnects_members in [false, true] {
        let mut cluster = start_site_with_new_credentials(8);
        let sealed = cluster.save_write(0);
        cluster.wait_until_sealed(0);
        let unsealed = cluster.save_write(0);
        let members = cluster.list_devices_except(&[]);
        let phones = add_devices_with_former_credentials(&mut cluster, &members);
        cluster.connect_devices(0, &phones);
        if reconnects_members {
            cluster.disconnect_devices(&members);
            cluster.connect_devices(0, &members);
        }
        wait_until_keys_released(&mut cluster, 0, &members);
        cluster.isolate_server(0);

        let spare = cluster.start_spare(&cluster.list_devices_except(&[]));

        cluster.wait_for_state(spare, Serving);
        assert_eq!(cluster.get_log(spare), [sealed.id, unsealed.id]);
    }
}

#[test]
fn the_members_of_the_open_extent_keep_their_keys_through_an_interrupted_rebuild() {
    let mut cluster = start_site_with_new_credentials(30);
    let voters = cluster.list_voters(0);
    let write = cluster.save_write(0);
    let mut members = cluster.list_ensemble(0);
    members.retain(|member| !voters.contains(member));
    assert!(!members.is_empty());
    cluster.isolate_server(0);
    add_devices_with_former_credentials(&mut cluster, &members);
    let recorded = Vec::from_iter(members.iter().map(|&member| cluster.devices[member].acceptor.member()));

    cluster.delay_requests(|_, request| matches!(request, pallas_wire::acceptor_message::AcceptorRequest::ListTail(_)));
    let interrupted = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.run_for_seconds(30);
    assert!(cluster.has_delayed_request());
    cluster.isolate_server(interrupted);
    cluster.release_requests();

    assert_eq!(Vec::from_iter(members.iter().map(|&member| cluster.devices[member].acceptor.member())), recorded);
    let spare = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(spare, Serving);
    assert_eq!(cluster.get_log(spare), [write.id]);
    wait_until_keys_released(&mut cluster, spare, &members);
}
