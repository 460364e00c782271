//! What a server takes from the devices that carry copies (rules P5 and P6).

use pallas_codec::entry::{Outcome, WriteId};
use pallas_codec::key_wrapping::SitePublicKey;
use pallas_codec::keyring::KeyId;
use pallas_codec::signing::SigningKey;
use pallas_wire::client_message::{ClientReply, ClientRequest};
use pallas_wire::identity::{Access, Certificate, Revocation, Role, Subject};
use pallas_wire::relay::{
    AuthoredCopies, CarriedRange, CopyContent, CopyOrigin, CustodyReply, CustodyRequest, WriteCopy,
};
use pallas_wire::write::Write;

use super::cluster::{Cluster, create_fleet_key, create_site};

const DEVICE_COUNT: u8 = 10;
const CARRIER: usize = 0;
const AUTHOR: usize = 9;

/// Returns one copy for each of `writes`, under the first credential of [`AUTHOR`] with `access`.
fn encrypt_writes(cluster: &Cluster, writes: &[Write], access: Access) -> AuthoredCopies {
    let signing_key = SigningKey::from_seed(&[AUTHOR as u8; 32]);
    let subject = Subject { key: signing_key.public_key(), name: "author".into(), role: Role::Device, access };
    let chain = vec![Certificate::sign(&create_site(), subject, &create_fleet_key())];
    let origin = CopyOrigin { genesis: cluster.get_value(0).membership.genesis, chain: &chain };
    let site_key =
        (KeyId::INITIAL, SitePublicKey::derive(cluster.servers[0].machine.context.config.keyring.get_initial_key()));
    let copies = cluster.devices[CARRIER].create_envelopes(writes).into_iter().map(|envelope| {
        let content = CopyContent { member_key_proof: None, envelopes: vec![envelope] };
        WriteCopy::encrypt(&content, origin, site_key, &signing_key, &mut rand::rng()).unwrap()
    });
    AuthoredCopies { copies: copies.collect(), chain }
}

/// Has [`CARRIER`] report `writes`, and answer each request with `copies`. Returns the number of requests.
fn carry_copies(cluster: &mut Cluster, writes: &[Write], copies: &AuthoredCopies, seconds: u64) -> usize {
    let range = CarriedRange {
        author: copies.chain[0].subject.key,
        first: writes[0].id,
        last_sequence: writes[writes.len() - 1].id.sequence,
        predecessor: writes[0].predecessor(),
    };
    cluster.devices[CARRIER]
        .send_request(ClientRequest::Custody(CustodyRequest::Inventory([range].into_iter().collect())));
    let mut request_count = 0;
    for _ in 0..seconds {
        cluster.run_for_seconds(1);
        let carrier = &mut cluster.devices[CARRIER];
        let is_request = |reply: &mut _| matches!(reply, ClientReply::Custody(CustodyReply::Fetch { .. }));
        if carrier.replies.extract_if(.., is_request).count() > 0 {
            carrier.send_request(ClientRequest::Custody(CustodyRequest::Deliver(copies.clone())));
            request_count += 1;
        }
    }
    request_count
}

/// Returns a site whose author has three writes, and is away.
fn start_site_without_author() -> (Cluster, Vec<Write>) {
    let mut cluster = Cluster::start_site(DEVICE_COUNT);
    cluster.disconnect_devices(&[AUTHOR]);
    let writes = (0..3).map(|_| cluster.devices[AUTHOR].create_write("{}")).collect();
    (cluster, writes)
}

fn list_ids(writes: &[Write]) -> Vec<WriteId> {
    writes.iter().map(|write| write.id).collect()
}

#[test]
fn a_carrier_that_reorders_or_omits_copies_gets_only_a_gapless_prefix_logged() {
    for (indexes, expected_count) in [(&[0, 2][..], 1), (&[1, 2], 0), (&[2, 1, 0], 3), (&[0, 0, 1, 0, 2], 3)] {
        let (mut cluster, writes) = start_site_without_author();
        let mut copies = encrypt_writes(&cluster, &writes, Access::default());
        copies.copies = indexes.iter().map(|&index| copies.copies[index].clone()).collect();
        let request_count = carry_copies(&mut cluster, &writes, &copies, 20);
        assert_eq!(cluster.get_log(0), list_ids(&writes[..expected_count]), "{indexes:?}");
        assert!(request_count <= 3, "{indexes:?}: {request_count} requests");
    }
}

#[test]
fn a_connected_author_gets_30_seconds_to_deliver_its_writes() {
    let (mut cluster, writes) = start_site_without_author();
    cluster.connect_devices(0, &[AUTHOR]);
    let copies = encrypt_writes(&cluster, &writes, Access::default());
    assert_eq!(carry_copies(&mut cluster, &writes, &copies, 28), 0);
    assert_eq!(carry_copies(&mut cluster, &writes, &copies, 10), 1);
    assert_eq!(cluster.get_log(0), list_ids(&writes));
}

#[test]
fn a_copy_has_the_outcome_of_its_authors_role() {
    let (mut cluster, writes) = start_site_without_author();
    let copies = encrypt_writes(
        &cluster,
        &writes,
        Access { write: ["stock".to_owned()].into_iter().collect(), ..Access::default() },
    );
    carry_copies(&mut cluster, &writes, &copies, 10);
    assert_eq!(cluster.get_log(0), list_ids(&writes));
    assert!(cluster.devices[CARRIER].receipts.is_empty());

    cluster.connect_devices(0, &[AUTHOR]);
    cluster.run_for_seconds(2);
    cluster.devices[AUTHOR].offer_writes(&writes, true);
    cluster.wait_until_saved(AUTHOR, &writes[2]);
    assert_eq!(cluster.devices[AUTHOR].receipts[&writes[2].id].outcome, Outcome::Refused);
    assert_eq!(cluster.get_log(0), list_ids(&writes));
}

#[test]
fn the_copies_of_a_revoked_author_are_not_logged() {
    let (mut cluster, writes) = start_site_without_author();
    let revocation = Revocation::sign(&create_site(), cluster.devices[AUTHOR].peer.key, None, &create_fleet_key());
    cluster.servers[0].machine.revoke_key(revocation).unwrap();
    let copies = encrypt_writes(&cluster, &writes, Access::default());
    assert_eq!(carry_copies(&mut cluster, &writes, &copies, 10), 1);
    assert_eq!(cluster.get_log(0), []);
}

#[test]
fn a_copy_under_a_superseded_credential_is_not_logged_and_does_not_block_its_author() {
    let (mut cluster, writes) = start_site_without_author();
    let copies = encrypt_writes(&cluster, &writes, Access::default());
    cluster.devices[AUTHOR].replace_credential();
    cluster.connect_devices(0, &[AUTHOR]);
    cluster.run_for_seconds(2);
    assert_eq!(carry_copies(&mut cluster, &writes, &copies, 10), 1);
    cluster.disconnect_devices(&[AUTHOR]);
    assert_eq!(carry_copies(&mut cluster, &writes, &copies, 10), 1);
    assert_eq!(cluster.get_log(0), []);

    cluster.connect_devices(0, &[AUTHOR]);
    cluster.run_for_seconds(2);
    cluster.devices[AUTHOR].offer_writes(&writes, true);
    cluster.wait_until_saved(AUTHOR, &writes[2]);
    assert_eq!(cluster.get_log(0), list_ids(&writes));
}
