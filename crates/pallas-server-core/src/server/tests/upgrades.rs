//! Nodes that run an earlier release, and stores that come from one.

use pallas_codec::signing::SigningKey;
use pallas_device_core::Device;
use pallas_device_core::acceptor::AcceptorConfig;
use pallas_device_core::storage::{Storage, Table};
use pallas_wire::compatibility::Release;
use pallas_wire::status::archive::Advice;
use rand::SeedableRng;

use super::cluster::{Cluster, create_site};
use super::device_node::DeviceNode;
use super::identity::revoke_key;
use super::server_node::ServerDisk;
use crate::ServerState::Electing;

#[test]
fn a_device_of_release_0_3_gets_no_message_and_is_named_until_it_leaves() {
    let mut cluster = Cluster::start_site(9);
    cluster.disconnect_devices(&[0]);
    cluster.devices[0].peer.release = Release::V0_3;
    cluster.sent_counts.clear();

    cluster.connect_devices(0, &[0]);
    cluster.run_for_seconds(10);

    let status = cluster.get_status(0);
    assert_eq!((status.connected_device_count, status.releases.refused_devices), (8, vec!["device-0".into()]));
    assert_eq!(cluster.sent_counts.get(&0), None);
    cluster.disconnect_devices(&[0]);
    assert_eq!(cluster.get_status(0).releases.refused_devices, []);
}

#[test]
fn a_spare_of_release_0_3_is_reported_and_gets_no_answer() {
    let mut cluster = Cluster::start_site(7);
    let spare = cluster.add_server(ServerDisk::default());
    cluster.servers[spare].peer.release = Release::V0_3;

    cluster.connect_all(spare);
    cluster.run_for_seconds(30);

    let advice = cluster.get_status(0).archive.readiness.unwrap().advice;
    assert_eq!(advice, [Advice::UpgradeSpares { names: vec!["server-1".into()] }]);
    cluster.isolate_server(0);
    cluster.run_for_seconds(30);
    assert_eq!((cluster.get_state(spare), cluster.get_status(spare).connected_device_count), (Electing, 0));
}

#[test]
fn a_store_in_which_only_the_register_has_the_revocation_opens_as_revoked() {
    let mut cluster = Cluster::start_site(12);
    let peer = cluster.devices[0].peer.clone();
    revoke_key(&mut cluster, peer.key);
    let config = AcceptorConfig {
        signing_key: SigningKey::from_seed(&[0; 32]),
        previous_signing_key: None,
        site: create_site(),
    };

    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let device = Device::load(config, peer, &mut cluster.devices[0].storage, &mut rng).unwrap();

    assert!(device.get_status().is_revoked);
}

#[test]
fn a_store_without_a_member_key_takes_that_of_an_earlier_invitation_only_if_it_has_used_it_last() {
    let mut cluster = Cluster::start_site(7);
    let [used_key, other_key, new_key] = [0, 100, 101].map(|byte| SigningKey::from_seed(&[byte; 32]));
    cluster.devices[0].storage.delete(Table::ClientState, b"member key").unwrap();
    for (current, previous, is_invited, expected) in [
        (&used_key, &other_key, false, &used_key),
        (&new_key, &used_key, false, &used_key),
        (&new_key, &other_key, true, &other_key),
    ] {
        let (signing_key, previous_signing_key) = (current.clone(), Some(previous.clone()));
        let config = AcceptorConfig { signing_key, previous_signing_key, site: create_site() };
        let mut peer = cluster.devices[0].peer.clone();
        (peer.key, peer.invitation) = (current.public_key(), is_invited.then(|| create_site().fleet_key));

        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let device = Device::load(config, peer, &mut cluster.devices[0].storage.clone(), &mut rng).unwrap();

        assert_eq!(device.acceptor().member().device_key, expected.public_key());
    }
}

#[test]
fn a_store_follows_its_credential_until_it_has_joined_a_site() {
    let mut device = DeviceNode::new(0);

    device.replace_credential();

    assert_eq!(device.acceptor.member().device_key, device.peer.key);
}

#[test]
fn a_store_releases_its_member_key_to_another_that_has_the_credential() {
    for arrivals in [[0, 12], [12, 0]] {
        let mut cluster = Cluster::start_site(12);
        cluster.disconnect_devices(&[0]);
        cluster.devices[0].replace_credential();
        cluster.devices.push(DeviceNode::new(0));
        cluster.devices[12].restart_with(Default::default());

        for device in arrivals {
            cluster.connect_devices(0, &[device]);
            cluster.run_for_seconds(10);
        }
        // A device dials again after its connection has closed.
        for device in [0, 12, 0] {
            cluster.disconnect_devices(&[device]);
            cluster.connect_devices(0, &[device]);
            cluster.run_for_seconds(10);
        }

        let holders = cluster.servers[0].machine.list_holders();
        assert_eq!(holders.iter().filter(|holder| holder.is_online).count(), 13);
    }
}
