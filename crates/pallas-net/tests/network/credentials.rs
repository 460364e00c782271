use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use pallas_net::fleet::{FleetDirectory, FleetError};
use pallas_net::{Credential, CredentialError, DataDirectory, DataDirectoryError};
use pallas_wire::forced_recovery::RecoveryRequest;
use pallas_wire::identity::Role;
use pallas_wire::ids::CandidateId;

use crate::harness::TestFleet;

fn get_mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn keys_are_never_replaced() {
    let TestFleet { fleet, directory } = TestFleet::new();
    let site = fleet.get_site("north").unwrap();
    assert!(matches!(FleetDirectory::create(directory.path()), Err(FleetError::FleetExists(_))));
    assert!(matches!(fleet.create_site("north"), Err(FleetError::SiteExists(_))));
    assert!(matches!(fleet.create_site("../east"), Err(FleetError::InvalidSiteName(_))));
    assert_eq!(FleetDirectory::open(directory.path()).unwrap().list_sites().unwrap()[0], site);
}

#[test]
fn a_file_that_a_file_manager_adds_blocks_no_revocation_and_no_recovery_order() {
    let test_fleet = TestFleet::new();
    let key = test_fleet.issue_credential("north", Role::Device).peer().key;
    let TestFleet { fleet, directory } = test_fleet;
    let site = fleet.get_site("north").unwrap();
    let request = RecoveryRequest {
        site_name: site.name.clone(),
        genesis: Default::default(),
        base: Default::default(),
        is_rollback: false,
        candidate: CandidateId([0; 16]),
        generation: 1,
        excluded: Default::default(),
        lost_stripes: Default::default(),
        sealed_position: Default::default(),
        connected_device_count: 0,
    };
    let first_order = fleet.sign_recovery_request(request.clone()).unwrap();
    fleet.record_revocation(&fleet.sign_revocation(&site, key).unwrap()).unwrap();
    for subdirectory in ["sites/north/issued", "sites/north/recovery-orders", "revoked"] {
        for name in [".DS_Store", "Thumbs.db", &format!("._{key}")] {
            fs::write(directory.path().join(subdirectory).join(name), "metadata").unwrap();
        }
    }

    assert_eq!(fleet.open_issued("north").unwrap().list_subjects().unwrap().len(), 1);
    assert_eq!(fleet.list_revocations(&site).unwrap().len(), 1);
    assert!(fleet.sign_recovery_request(request).unwrap().request.generation > first_order.request.generation);
}

#[test]
fn only_the_first_server_credential_starts_a_site_and_only_once() {
    let fleet = TestFleet::new();
    let path = fleet.directory.path().join("primary");
    assert!(fleet.issue_credential("north", Role::Replica).require_unused_first_server().is_err());
    fleet.issue_credential("north", Role::Server).save(&path).unwrap();
    let mark_used = || Credential::load(&path, Role::Server).unwrap().mark_used(&path);
    mark_used().unwrap();
    assert!(matches!(mark_used(), Err(CredentialError::AlreadyUsed(_))));
    assert_eq!(get_mode(&path), 0o600);
    let spare = fleet.issue_credential("north", Role::Server);
    assert!(matches!(spare.require_unused_first_server(), Err(CredentialError::NotFirstServer(_))));
}

#[test]
fn only_servers_and_replicas_of_one_site_share_its_data_key() {
    let fleet = TestFleet::new();
    let get_key = |site_name, role| fleet.issue_credential(site_name, role).data_key().ok().cloned();
    assert_eq!(get_key("north", Role::Server), get_key("north", Role::Server));
    assert_eq!(get_key("north", Role::Server), get_key("north", Role::Replica));
    assert_ne!(get_key("north", Role::Server), get_key("south", Role::Server));
    assert_eq!([Role::Device, Role::Administrator].map(|role| get_key("north", role)), [None, None]);
}

#[test]
fn a_rekey_reaches_every_unrevoked_server_and_replica_and_those_issued_later() {
    let test_fleet = TestFleet::new();
    let issue_credential = |role| Credential::from_text(&test_fleet.issue_credential("north", role).to_text()).unwrap();
    let (fleet, site) = (&test_fleet.fleet, test_fleet.fleet.get_site("north").unwrap());
    let [revoked, stolen, spare, replica] =
        [Role::Server, Role::Server, Role::Server, Role::Replica].map(issue_credential);
    fleet.record_revocation(&fleet.sign_revocation(&site, revoked.peer().key).unwrap()).unwrap();
    fleet.sign_rekey_order(&site, None).unwrap();
    let order = fleet.sign_rekey_order(&site, Some(stolen.peer().key)).unwrap();

    let credentials = [revoked, stolen, spare, replica, issue_credential(Role::Server)];
    let actual = credentials.map(|credential| credential.create_keyring().unwrap().check_order(&order).is_ok());
    assert_eq!((actual, order.get_number()), ([false, false, true, true, true], 2));
}

#[test]
fn credential_text_survives_line_wrapping_and_reveals_any_changed_character() {
    let text = TestFleet::new().issue_credential("north", Role::Server).to_text();
    let wrapped = format!("\u{feff}{}\r\n {}\r\n", &text[..72], &text[72..]);
    assert_eq!(Credential::from_text(&wrapped).unwrap().to_text(), text);
    for (index, character) in text.char_indices() {
        let mut changed = text.clone();
        changed.replace_range(index..=index, if character == 'A' { "B" } else { "A" });
        assert!(Credential::from_text(&changed).is_err(), "index {index}");
    }
}

#[test]
fn data_directory_is_private_locked_and_bound() {
    let fleet = TestFleet::new();
    let path = fleet.directory.path().join("nested/data");
    let open = |site_name, role, version| DataDirectory::open(&path, &fleet.issue_credential(site_name, role), version);
    let directory = open("north", Role::Device, 2).unwrap();
    directory.replace_file("outbox", b"write").unwrap();
    assert_eq!((get_mode(&path), get_mode(&path.join("outbox"))), (0o700, 0o600));
    assert!(matches!(open("north", Role::Device, 2), Err(DataDirectoryError::InUse(_))));
    drop(directory);

    assert!(matches!(open("south", Role::Device, 2), Err(DataDirectoryError::OtherSite { .. })));
    assert!(matches!(open("north", Role::Server, 2), Err(DataDirectoryError::OtherRole { .. })));
    assert!(matches!(open("north", Role::Device, 1), Err(DataDirectoryError::TooNew { .. })));
    fs::write(path.join("site-binding"), b"\xff").unwrap();
    assert_eq!(fs::read(open("north", Role::Device, 2).unwrap().join("outbox")).unwrap(), b"write");

    let unrelated = DataDirectory::open(fleet.directory.path(), &fleet.issue_credential("north", Role::Device), 1);
    assert!(matches!(unrelated, Err(DataDirectoryError::NotEmpty(_))));
}
