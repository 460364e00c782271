//! What a device of another branch learns from the server, and tells it (rules E7 and F6).

use pallas_codec::entry::WritePosition;
use pallas_wire::client_message::{ClientReply, ClientRequest};
use pallas_wire::erasure::{BranchPosition, InformedWrites};

use super::identities::revoke_key;
use super::{force_recovery, split_devices};
use crate::annotation::{InformedList, create_annotation_write};
use crate::server::tests::cluster::Cluster;

#[test]
fn the_list_of_informed_writes_is_logged_before_their_device_may_offer_them() {
    let mut cluster = Cluster::start_site(30);
    let (flooded, survivors) = split_devices(&cluster);
    let sealed = cluster.save_write(flooded[0]);
    cluster.wait_until_sealed(0);
    let (spare, device) = (force_recovery(&mut cluster, &survivors), survivors[0]);
    let write = cluster.devices[device].create_write("{}");
    let [shared, informed] = [1, 2].map(|position| InformedWrites {
        first: write.id,
        last_sequence: write.id.sequence,
        marker: BranchPosition { branch: 0, position: WritePosition(position) },
    });

    for _ in ["the first session", "a later session"] {
        cluster.devices[device].replies.clear();
        let informed_writes = vec![shared, informed];
        cluster.devices[device].send_request(ClientRequest::FindSharedPosition { branch: 0, informed_writes });
        cluster.wait_until(|cluster| {
            cluster.devices[device].replies.contains(&ClientReply::SharedPosition(shared.marker))
        });
        cluster.devices[device].offer_write(&write);
        cluster.wait_until_saved(device, &write);
    }

    let list_id = create_annotation_write(&InformedList::from_items(vec![shared, informed])).unwrap().write.id;
    assert_eq!(cluster.get_log(spare), [sealed.id, list_id, write.id]);
}

fn is_salvage_pending(cluster: &mut Cluster, device: usize) -> bool {
    cluster.devices[device].replies.clear();
    cluster.devices[device].send_request(ClientRequest::CheckSalvage);
    cluster.run_for_seconds(1);
    cluster.devices[device].replies.contains(&ClientReply::SalvagePending)
}

#[test]
fn a_salvage_is_pending_until_the_excluded_devices_have_returned_or_are_revoked() {
    for are_destroyed in [false, true] {
        let mut cluster = Cluster::start_site(30);
        let (flooded, survivors) = split_devices(&cluster);
        cluster.save_write(flooded[0]);
        cluster.wait_until_sealed(0);
        cluster.disconnect_devices(&survivors);
        let write = cluster.save_write(flooded[0]);
        cluster.wait_until_sealed(0);
        let spare = force_recovery(&mut cluster, &survivors);
        assert!(is_salvage_pending(&mut cluster, survivors[0]));

        cluster.connect_devices(spare, &flooded[..1]);
        cluster.run_for_seconds(30);
        assert!(is_salvage_pending(&mut cluster, survivors[0]));
        for &device in &flooded[1..] {
            let key = cluster.devices[device].peer.key;
            if are_destroyed { revoke_key(&mut cluster, spare, key) } else { cluster.connect_devices(spare, &[device]) }
        }
        cluster.run_for_seconds(30);

        assert!(!is_salvage_pending(&mut cluster, survivors[0]));
        assert!(are_destroyed || cluster.get_log(spare).contains(&write.id));
    }
}
