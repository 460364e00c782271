//! Enrolments and revocations that the base of a forced recovery lacks.

use pallas_codec::signing::PublicKey;
use pallas_wire::client_message::{ClientReply, ReadRefusal};
use pallas_wire::identity::Revocation;

use super::{force_recovery, split_devices};
use crate::ServerState::Serving;
use crate::server::tests::cluster::{Cluster, create_fleet_key, create_site};
use crate::server::tests::device_node::DeviceNode;

const INVITATION: PublicKey = PublicKey([101; 32]);
const ADMINISTRATOR: PublicKey = PublicKey([102; 32]);

fn add_invited_device(cluster: &mut Cluster, server: usize) -> usize {
    let index = cluster.devices.len();
    let mut device = DeviceNode::new(index as u8);
    (device.peer.invitation, device.peer.administrator) = (Some(INVITATION), Some(ADMINISTRATOR));
    cluster.devices.push(device);
    cluster.connect_devices(server, &[index]);
    cluster.run_for_seconds(1);
    index
}

/// Returns a site that has recovered without an enrolment, its server, the enrolled device, and the excluded devices.
fn recover_without_enrolment() -> (Cluster, usize, usize, Vec<usize>) {
    let mut cluster = Cluster::start_site(30);
    let (flooded, survivors) = split_devices(&cluster);
    cluster.disconnect_devices(&survivors);
    let owner = add_invited_device(&mut cluster, 0);
    cluster.save_write(owner);
    cluster.wait_until_sealed(0);
    let spare = force_recovery(&mut cluster, &survivors);
    (cluster, spare, owner, flooded)
}

pub(super) fn revoke_key(cluster: &mut Cluster, server: usize, key: PublicKey) {
    let revocation = Revocation::sign(&create_site(), key, None, &create_fleet_key());
    cluster.servers[server].machine.revoke_key(revocation).unwrap();
    cluster.run_for_seconds(2);
}

fn is_blocked(cluster: &mut Cluster, device: usize) -> bool {
    cluster.read_position(device, false) == Err(ReadRefusal::Forbidden)
}

#[test]
fn a_salvaged_enrolment_takes_its_invitation_back_from_a_later_key() {
    let (mut cluster, spare, owner, flooded) = recover_without_enrolment();
    let rival = add_invited_device(&mut cluster, spare);
    cluster.save_write(rival);

    cluster.connect_devices(spare, &flooded);
    cluster.run_for_seconds(10);
    cluster.connect_devices(spare, &[owner]);
    cluster.run_for_seconds(1);

    assert!(cluster.devices[rival].replies.contains(&ClientReply::Revoked));
    assert_eq!([owner, rival].map(|device| is_blocked(&mut cluster, device)), [false, true]);
    cluster.isolate_server(spare);
    let successor = cluster.start_spare(&cluster.list_devices_except(&[]));
    cluster.wait_for_state(successor, Serving);
    cluster.run_for_seconds(1);
    assert_eq!([owner, rival].map(|device| is_blocked(&mut cluster, device)), [false, true]);
}

#[test]
fn a_device_of_a_revoked_administrator_gets_a_new_session_once_its_enrolment_is_salvaged() {
    let (mut cluster, spare, owner, flooded) = recover_without_enrolment();
    revoke_key(&mut cluster, spare, ADMINISTRATOR);
    cluster.connect_devices(spare, &[owner]);
    cluster.run_for_seconds(1);
    assert!(is_blocked(&mut cluster, owner));

    cluster.connect_devices(spare, &flooded);
    cluster.run_for_seconds(10);

    // A device offers no write in a session in which it was blocked.
    assert!(!cluster.is_connected(spare, owner));
    cluster.connect_devices(spare, &[owner]);
    cluster.run_for_seconds(1);
    cluster.save_write(owner);
}

#[test]
fn a_returning_device_without_a_value_supplies_the_revocations_that_it_knows() {
    let mut cluster = Cluster::start_site(60);
    let (_, mut survivors) = split_devices(&cluster);
    let others = survivors.split_off(20);
    cluster.run_for_seconds(1);
    cluster.disconnect_devices(&survivors);
    let stolen_key = cluster.devices[survivors[0]].peer.key;
    revoke_key(&mut cluster, 0, stolen_key);
    let spare = force_recovery(&mut cluster, &survivors);
    assert!(!is_blocked(&mut cluster, survivors[0]));

    // Another candidate collects the reports, which show the devices without a value.
    let probe = cluster.start_spare(&others);
    cluster.run_for_seconds(1);
    let mut reports = cluster.servers[probe].machine.context.sessions.values();
    let session = reports.find(|session| session.report.as_ref().unwrap().value_version == Default::default());
    let key = session.expect("some device is no witness").peer.key;
    let returning = cluster.devices.iter().position(|device| device.peer.key == key).unwrap();
    cluster.isolate_server(probe);
    cluster.connect_devices(spare, &[returning]);
    cluster.run_for_seconds(2);

    assert!(is_blocked(&mut cluster, survivors[0]));
    assert!(cluster.get_value(spare).membership.revocations.contains(stolen_key));
}
