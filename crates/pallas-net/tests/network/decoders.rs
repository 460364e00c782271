//! Seeded fuzzing of everything that this crate decodes before it has authenticated the sender.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pallas_codec::hash::Hash;
use pallas_codec::mutation::mutate_bytes;
use pallas_net::Credential;
use pallas_net::document::Document;
use pallas_wire::identity::{Access, Revocation, Role};
use pallas_wire::transport::Priority;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::net::UdpSocket;

use crate::harness::{ANY_LOOPBACK_PORT, Node, TestFleet, start_relay};

const CASE_COUNT: usize = 5000;
const CHECKSUM_BYTES: usize = 4;

/// Gives the result a valid checksum, so that the mutation reaches the decoder.
fn mutate_document(text: &str, rng: &mut StdRng) -> String {
    let (label, encoded) = text.split_once(':').unwrap();
    let original = BASE64_URL_SAFE_NO_PAD.decode(encoded).unwrap();
    let mut bytes = mutate_bytes(rng, &original[..original.len() - CHECKSUM_BYTES]);
    bytes.extend(&Hash::compute(&bytes).0[..CHECKSUM_BYTES]);
    format!("{label}:{}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
}

#[test]
fn mutated_credential_or_revocation_is_rejected_or_means_the_same() {
    let mut rng = StdRng::seed_from_u64(1);
    let administrator = TestFleet::new().issue_credential("north", Role::Administrator);
    let device = administrator.create_invitation("tablet", Access::default()).unwrap().accept_invitation().unwrap();
    let revocation = administrator.sign_revocation(device.peer().key).unwrap();
    for _ in 0..CASE_COUNT {
        if let Ok(decoded) = Credential::from_text(&mutate_document(&device.to_text(), &mut rng)) {
            assert_eq!((decoded.site(), decoded.peer()), (device.site(), device.peer()));
        }
        if let Ok(decoded) = Revocation::from_text(&mutate_document(&revocation.to_text(), &mut rng)) {
            assert!(decoded == revocation || decoded.verify(device.site()).is_err());
        }
    }
}

#[tokio::test]
async fn mutated_copies_of_real_datagrams_do_not_disturb_a_connection() {
    let (fleet, mut rng) = (TestFleet::new(), StdRng::seed_from_u64(1));
    let mut server = Node::start_server(&fleet.issue_credential("north", Role::Server), ANY_LOOPBACK_PORT, &[]).await;
    let (recorder, recorded) = std::sync::mpsc::channel();
    let relay = start_relay(server.address(), move |datagram| recorder.send(datagram.to_vec()).is_ok()).await;
    let (mut device, _) = Node::start_device(&fleet.issue_credential("north", Role::Device), &[relay]);
    let (id, _) = device.expect_connected().await;
    server.expect_connected().await;

    let socket = UdpSocket::bind(ANY_LOOPBACK_PORT).await.unwrap();
    for original in Vec::from_iter(recorded.try_iter()).iter().cycle().take(CASE_COUNT) {
        for destination in [server.address(), device.address()] {
            socket.send_to(&mutate_bytes(&mut rng, original), destination).await.unwrap();
        }
    }

    device.endpoint.send(id, Priority::Control, "still connected".into());
    assert_eq!(server.expect_message().await, "still connected");
    assert!(device.events.is_empty());
}
