use pallas_codec::cipher::DataKey;
use pallas_codec::keyring::Keyring;
use pallas_codec::rekey::{RekeyOrder, RekeyOrders};
use pallas_codec::signing::{Signature, SigningKey};

use super::*;

/// Key 0 is the fleet key; key `index + 1` belongs to the certificate at `index` of a chain.
fn create_key(number: usize) -> SigningKey {
    SigningKey::from_seed(&[number as u8; 32])
}

fn create_site(id: u8) -> Site {
    Site { fleet_key: create_key(0).public_key(), id: SiteId([id; 16]), name: "north".into() }
}

fn create_edited_chain(roles: &[Role], edit_subject: impl Fn(&mut Subject)) -> Vec<Certificate> {
    let create_certificate = |(index, &role)| {
        let key = create_key(index + 1).public_key();
        let mut subject = Subject { key, name: "tablet".into(), role, access: Access::default() };
        edit_subject(&mut subject);
        Certificate::sign(&create_site(1), subject, &create_key(index))
    };
    roles.iter().enumerate().map(create_certificate).collect()
}

fn create_chain(roles: &[Role]) -> Vec<Certificate> {
    create_edited_chain(roles, |_| {})
}

fn sign_revocation(revoked_key: usize, signer_role: Role) -> Revocation {
    let key = create_key(revoked_key).public_key();
    Revocation::sign(&create_site(1), key, create_chain(&[signer_role]).pop(), &create_key(1))
}

#[test]
fn only_administrators_and_invitations_delegate() {
    let roles = [Role::Server, Role::Device, Role::Administrator, Role::Invitation, Role::Replica];
    for pair in roles.into_iter().flat_map(|issuer| roles.map(|subject| [issuer, subject])) {
        let expected = matches!(pair, [Role::Administrator, Role::Invitation] | [Role::Invitation, Role::Device]);
        assert_eq!(create_site(1).verify_chain(&create_chain(&pair)).is_ok(), expected, "{pair:?}");
    }
}

#[test]
fn signature_covers_site_and_role() {
    let mut chain = create_chain(&[Role::Device]);
    assert_eq!(create_site(2).verify_chain(&chain), Err(CertificateError::InvalidSignature));
    chain[0].subject.role = Role::Server;
    assert_eq!(create_site(1).verify_chain(&chain), Err(CertificateError::InvalidSignature));
}

#[test]
fn device_cannot_change_the_name_or_access_of_its_invitation() {
    let verify_with_invitation = |edit: fn(&mut Subject)| {
        create_site(1).verify_chain(&create_edited_chain(&[Role::Invitation, Role::Device], |subject| {
            if subject.role == Role::Invitation {
                edit(subject);
            }
        }))
    };
    let renamed = verify_with_invitation(|subject| subject.name = "phone".into());
    assert!(matches!(renamed, Err(CertificateError::NameMismatch { .. })));
    let widened = verify_with_invitation(|subject| subject.access.write = Collections::Only(["stock".into()].into()));
    assert!(matches!(widened, Err(CertificateError::ExcessAccess { .. })));
}

#[test]
fn device_is_revoked_through_its_key_or_its_invitation() {
    let chain = create_chain(&[Role::Administrator, Role::Invitation, Role::Device]);
    let peer = create_site(1).verify_chain(&chain).unwrap();
    for revoked_key in 1..=4 {
        let mut list = RevocationList::default();
        assert!(list.insert(sign_revocation(revoked_key, Role::Administrator)));
        assert_eq!(list.is_revoked(&peer), matches!(revoked_key, 2 | 3));
    }
}

#[test]
fn revocation_requires_an_unrevoked_administrator_of_the_site() {
    assert_eq!(sign_revocation(9, Role::Administrator).verify(&create_site(1)), Ok(()));
    assert!(sign_revocation(9, Role::Administrator).verify(&create_site(2)).is_err());
    assert!(sign_revocation(9, Role::Server).verify(&create_site(1)).is_err());

    let mut list = RevocationList::default();
    assert!(list.insert(sign_revocation(1, Role::Administrator)));
    assert!(!list.insert(sign_revocation(9, Role::Administrator)));
}

#[test]
fn the_hash_of_a_revocation_list_covers_only_its_sorted_keys() {
    let create_list = |revocations: [Revocation; 2]| {
        let mut list = RevocationList::default();
        revocations.into_iter().for_each(|revocation| assert!(list.insert(revocation)));
        list
    };
    let sign_with_fleet_key = |byte| Revocation::sign(&create_site(1), PublicKey([byte; 32]), None, &create_key(0));
    let mut delegated = sign_revocation(9, Role::Administrator);
    delegated.key = PublicKey([9; 32]);

    let lists =
        [[sign_with_fleet_key(8), sign_with_fleet_key(9)], [delegated, sign_with_fleet_key(8)]].map(create_list);

    let expected = pallas_codec::hash::Hash::compute([[8; 32], [9; 32]].as_flattened());
    assert_eq!(lists.map(|list| list.get_hash()), [expected; 2]);
}

/// Returns a list with one revocation after each of two rekeys.
fn create_rekeyed_lists() -> [RevocationList; 2] {
    let fleet = create_site(1).create_key_holder(&create_key(0));
    let (keyring, mut list) = (Keyring::for_holder(DataKey([1; 32]), fleet.clone(), &[]), RevocationList::default());
    list.insert(sign_revocation(5, Role::Administrator));
    [(); 2].map(|()| {
        let order = RekeyOrder::sign(&fleet, [], &keyring.list_later_keys(), &mut rand::rng()).unwrap();
        keyring.open_orders(&RekeyOrders::from_iter([order]));
        assert!(list.merge_rekey_orders(&keyring.get_orders()));
        list.clone()
    })
}

#[test]
fn a_device_of_release_0_4_stores_rekey_orders_unchanged_and_finds_no_revocation_in_them() {
    type PreviousList = Vec<(Option<Certificate>, std::collections::BTreeMap<PublicKey, Signature>)>;
    let [_, list] = create_rekeyed_lists();

    let previous: PreviousList = postcard::from_bytes(&postcard::to_stdvec(&list).unwrap()).unwrap();
    let returned: RevocationList = postcard::from_bytes(&postcard::to_stdvec(&previous).unwrap()).unwrap();

    assert!(previous.iter().flat_map(|(_, signatures)| signatures.keys()).eq([&create_key(5).public_key()]));
    assert_eq!((returned.rekey_orders(), &returned), (list.rekey_orders(), &list));
}

#[test]
fn the_additions_to_a_list_include_the_order_that_replaces_its_own() {
    let [mut older, newer] = create_rekeyed_lists();
    assert_ne!(older, newer);
    assert_eq!(newer.clone().find_additions(&newer), Some(RevocationList::default()));
    assert_eq!(older.find_additions(&newer), None);
    assert!(!newer.clone().merge(&older));

    assert!(older.merge(&newer.find_additions(&older).unwrap()));
    assert_eq!(older, newer);
}
