use pallas_codec::cipher::DataKey;
use pallas_codec::entry::{Operation, ProducerId, RecordKey};
use pallas_codec::key_wrapping::SitePublicKey;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_codec::signing::SigningKey;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;
use crate::envelope::Envelope;
use crate::identity::{Access, Peer, Revocation, Role, Site, SiteId, Subject};
use crate::write::{Change, Write};

const DATA_KEY: DataKey = DataKey([7; 32]);
const GENESIS: Hash = Hash([3; 32]);
const FLEET: u8 = 0;
const SERVER: u8 = 1;
const AUTHOR: u8 = 2;
const CARRIER: u8 = 3;

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn create_site() -> Site {
    Site { fleet_key: create_key(FLEET).public_key(), id: SiteId([1; 16]), name: "north".into() }
}

fn create_chain(seed: u8, role: Role, name: &str) -> Vec<Certificate> {
    let subject = Subject { key: create_key(seed).public_key(), name: name.into(), role, access: Access::default() };
    vec![Certificate::sign(&create_site(), subject, &create_key(FLEET))]
}

fn create_content(sequences: &[u64]) -> CopyContent {
    let create_envelope = |&sequence| {
        let key = RecordKey { collection: "patients".into(), id: "ana".into() };
        let id = WriteId { producer: ProducerId([5; 12]), sequence };
        let changes = vec![Change::new(key, Operation::Put, "{}")];
        Envelope::new(Default::default(), Write { id, previous_producer_write: None, time_ms: 9, changes })
    };
    CopyContent { member_key_proof: None, envelopes: sequences.iter().map(create_envelope).collect() }
}

fn encrypt_content(content: &CopyContent, chain: &[Certificate]) -> Option<WriteCopy> {
    let (origin, site_key) =
        (CopyOrigin { genesis: GENESIS, chain }, (KeyId::INITIAL, SitePublicKey::derive(&DATA_KEY)));
    WriteCopy::encrypt(content, origin, site_key, &create_key(AUTHOR), &mut ChaCha20Rng::seed_from_u64(1))
}

fn create_proof(signer: u8, role: Role) -> EnrolmentProof {
    let (device_key, chain) = (create_key(AUTHOR).public_key(), create_chain(signer, role, "signer"));
    EnrolmentProof::sign(device_key, GENESIS, SitePublicKey::derive(&DATA_KEY), chain, &create_key(signer))
}

#[test]
fn a_copy_with_any_flipped_bit_is_refused_by_carriers_and_servers() {
    let (content, chain) = (create_content(&[2, 3]), create_chain(AUTHOR, Role::Device, "ana"));
    let (copy, origin) = (encrypt_content(&content, &chain).unwrap(), CopyOrigin { genesis: GENESIS, chain: &chain });
    assert_eq!(copy.decrypt(origin, &Keyring::new(DATA_KEY)), Some(content));
    let encoded = postcard::to_stdvec(&copy).unwrap();
    for index in 0..encoded.len() {
        let mut altered = encoded.clone();
        altered[index] ^= 1;
        if let Ok(altered) = postcard::from_bytes::<WriteCopy>(&altered) {
            assert!(!altered.verify(origin) && altered.decrypt(origin, &Keyring::new(DATA_KEY)).is_none(), "{index}");
        }
    }
}

#[test]
fn a_copy_decrypts_only_for_its_history_its_credential_and_its_site_key() {
    let chain = create_chain(AUTHOR, Role::Device, "ana");
    let (copy, origin) =
        (encrypt_content(&create_content(&[1]), &chain).unwrap(), CopyOrigin { genesis: GENESIS, chain: &chain });
    let (renamed, foreign) = (create_chain(AUTHOR, Role::Device, "ben"), create_chain(CARRIER, Role::Device, "ana"));
    let others = [&renamed, &foreign].map(|chain| CopyOrigin { chain, ..origin });
    for other in others.into_iter().chain([CopyOrigin { genesis: Hash([4; 32]), ..origin }]) {
        assert_eq!(copy.decrypt(other, &Keyring::new(DATA_KEY)), None);
    }
    assert_eq!(copy.decrypt(origin, &Keyring::new(DataKey([8; 32]))), None);
}

#[test]
fn a_copy_has_consecutive_writes() {
    let chain = create_chain(AUTHOR, Role::Device, "ana");
    for sequences in [&[][..], &[1, 3], &[2, 1], &[1, 1]] {
        assert_eq!(encrypt_content(&create_content(sequences), &chain), None);
    }
}

#[test]
fn a_proof_holds_for_one_device_and_only_if_a_server_has_signed_it() {
    let [author, carrier] = [AUTHOR, CARRIER].map(|seed| Peer::new(create_key(seed).public_key(), "ana", Role::Device));
    assert!(create_proof(SERVER, Role::Server).verify(&create_site(), &author));
    assert!(!create_proof(SERVER, Role::Server).verify(&create_site(), &carrier));
    assert!(!create_proof(CARRIER, Role::Device).verify(&create_site(), &author));
}

#[test]
fn the_proof_of_a_revoked_server_is_void_only_for_an_invited_device() {
    let mut revocations = RevocationList::default();
    revocations.insert(Revocation::sign(&create_site(), create_key(SERVER).public_key(), None, &create_key(FLEET)));
    let issued = Peer::new(create_key(AUTHOR).public_key(), "ana", Role::Device);
    let invited = Peer { invitation: Some(PublicKey([9; 32])), ..issued.clone() };
    let proof = create_proof(SERVER, Role::Server);
    assert_eq!([issued, invited].map(|device| proof.is_revoked(&device, &revocations)), [false, true]);
}

#[test]
fn a_peer_cannot_add_a_revocation_without_authority() {
    let mut received = RevocationList::default();
    for (revoked, signer) in [(AUTHOR, CARRIER), (SERVER, FLEET)] {
        received.insert(Revocation::sign(&create_site(), create_key(revoked).public_key(), None, &create_key(signer)));
    }
    let mut known = RevocationList::default();
    assert_eq!([(); 2].map(|()| known.merge_verified(&received, &create_site())), [true, false]);
    assert_eq!(Vec::from_iter(known.keys()), [create_key(SERVER).public_key()]);
}

#[test]
fn the_golden_messages_keep_their_meaning() {
    let decode_line = |line| PeerMessage::decode(&hex::decode(line).unwrap()).unwrap();
    let messages = Vec::from_iter(include_str!("golden_messages.hex").lines().map(decode_line));
    let [hello, PeerMessage::Custody(CustodyMessage::Store { copies, is_optional: true })] = &messages[..] else {
        panic!("expected a hello and copies, found {messages:?}");
    };
    let proof = create_proof(SERVER, Role::Server).into();
    assert_eq!(*hello, PeerMessage::Hello { proof, revocations_hash: RevocationList::default().get_hash() });
    let origin = CopyOrigin { genesis: GENESIS, chain: &copies.chain };
    assert_eq!(copies.copies[0].decrypt(origin, &Keyring::new(DATA_KEY)), Some(create_content(&[2, 3])));
}
