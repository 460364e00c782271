//! Invitations, roles and revocation (rule I4).

use std::fs;
use std::os::unix::fs::PermissionsExt;

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};

/// Writes the invitation of each row of `csv` to `NAME.credential`, as a phone does after it has scanned the code.
pub fn invite_devices(site: &Site, arguments: &str, csv: &str) {
    fs::write(site.get_path("devices.csv"), csv).unwrap();
    fs::write(site.get_path("roles.toml"), "storekeeper = { read = ['stock'], write = ['stock'] }").unwrap();
    let output = site.run_command(&format!("invite devices.csv {arguments} --output sheet.html --json"));
    assert_owner_only(site, "sheet.html");
    fs::remove_file(site.get_path("sheet.html")).unwrap();
    for entry in serde_json::from_str::<Vec<Value>>(&output).unwrap() {
        let path = site.get_path(&format!("{}.credential", entry["name"].as_str().unwrap()));
        fs::write(path, entry["invitation"].as_str().unwrap()).unwrap();
    }
}

pub fn start_invited_device(site: &mut Site, name: &str) -> Node {
    let mut device = site.create_device(name, "");
    device.start();
    device
}

#[track_caller]
fn assert_owner_only(site: &Site, name: &str) {
    assert_eq!(fs::metadata(site.get_path(name)).unwrap().permissions().mode() & 0o077, 0, "{name}");
}

#[track_caller]
pub fn assert_blocked(device: &Node) {
    // The read also makes an idle device notice that its last server is gone.
    assert_eq!(device.retry_get("/v1/records/stock/ors?consistency=confirmed").0, 403);
    device.wait_for_page_text("This device is blocked");
}

#[test]
fn invitation_admits_one_key_with_its_role_even_after_a_rebuild() {
    let (mut site, mut primary, devices) = Site::start(7);
    site.issue_credential("administrator", "admin");
    invite_devices(&site, "--credential admin.credential --roles roles.toml", "name,role\nstore,storekeeper\n");
    let store = start_invited_device(&mut site, "store");
    assert_eq!(store.save_write("PUT", "stock/ors", &json!({"count": 5}))["outcome"], "applied");

    devices[0].save_write("PUT", "patients/p-1", &json!({"name": "Ana"}));
    assert_eq!(store.save_write("PUT", "patients/p-1", &json!({"name": "Eva"}))["outcome"], "refused");
    assert_eq!(devices[0].read_confirmed("patients/p-1"), json!({"name": "Ana"}));
    assert_eq!(devices[0].retry_get("/v1/conflicts").1["items"][0]["value"], json!({"name": "Eva"}));
    assert_eq!(store.retry_get("/v1/records/patients/p-1?consistency=confirmed").0, 403);
    assert!(!store.retry_get("/v1/changes").1.to_string().contains("Ana"));

    site.run_command("enrol --invitation store.credential --output copy.credential");
    let copy = start_invited_device(&mut site, "copy");
    assert_blocked(&copy);
    primary.wait_until_sealed();
    primary.kill();
    let _spare = site.start_spare("spare");
    store.save_write("POST", "stock/ors/increment", &json!({"count": 1}));
    assert_blocked(&copy);

    let secret_files =
        ["fleet", "fleet/fleet-key", "fleet/sites/north/site-key", "admin.credential", "copy.credential"];
    let node_files = ["primary.credential", "primary", "spare", "store", "store/credential", "store/http-token"];
    secret_files.into_iter().chain(node_files).for_each(|name| assert_owner_only(&site, name));
}

#[test]
fn device_works_with_its_own_invitation_after_a_start_with_another() {
    let (mut site, _primary, _devices) = Site::start(7);
    site.issue_credential("administrator", "admin");
    invite_devices(&site, "--credential admin.credential", "name\nphone\nneighbour\n");
    let [mut phone, neighbour] = ["phone", "neighbour"].map(|name| start_invited_device(&mut site, name));
    phone.save_write("PUT", "stock/ors", &json!({"count": 1}));
    neighbour.save_write("PUT", "stock/gauze", &json!({"count": 1}));
    let own_invitation = fs::read(site.get_path("phone.credential")).unwrap();

    phone.kill();
    fs::copy(site.get_path("neighbour.credential"), site.get_path("phone.credential")).unwrap();
    phone.start();
    assert_blocked(&phone);
    phone.kill();
    fs::write(site.get_path("phone.credential"), own_invitation).unwrap();
    phone.start();

    assert_eq!(phone.save_write("PUT", "stock/ors", &json!({"count": 2}))["outcome"], "applied");
}

#[test]
fn revoked_device_and_spare_stay_blocked_after_a_rebuild_and_the_outbox_survives_re_enrolment() {
    let (mut site, mut primary, mut devices) = Site::start(9);
    let mut stolen = site.create_server("stolen", "");
    let mut shelf = site.create_server("shelf", "");
    site.issue_credential("administrator", "admin");
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 5}));

    site.run_command("revoke device-0 --credential admin.credential --data-dir primary");
    site.run_command("revoke stolen --fleet-dir fleet --site north --output revocation.txt");
    site.run_command("revoke --apply revocation.txt --data-dir primary");
    site.assert_command_fails("revoke device-1 --credential device-2.credential --data-dir primary", "role");
    site.assert_command_fails("revoke nobody --credential admin.credential --data-dir primary", "no known key");
    site.assert_command_fails("revoke primary --fleet-dir fleet --site north --data-dir primary", "itself");
    assert_blocked(&devices[0]);
    let write_id = devices[0].enqueue_write("POST", "stock/ors/increment", &json!({"count": 1}));

    let epoch = primary.get_status()["epoch"].as_u64().unwrap();
    primary.kill();
    stolen.start();
    stolen.wait_for_page_text("credential is revoked");
    shelf.start();
    shelf.wait_for_state("serving");
    assert_eq!(shelf.get_status()["epoch"], epoch + 1);
    assert_blocked(&devices[0]);
    assert_eq!(devices[1].read_confirmed("stock/ors"), json!({"count": 5}));

    devices[0].kill();
    invite_devices(&site, "--fleet-dir fleet --site north", "name\ndevice-0\n");
    devices[0].start();
    devices[0].wait_until_saved(&write_id);
    assert_eq!(devices[1].read_confirmed("stock/ors"), json!({"count": 6}));
}

#[test]
fn revoking_an_administrator_voids_only_unused_invitations() {
    let (mut site, mut primary, _devices) = Site::start(7);
    site.issue_credential("administrator", "admin");
    invite_devices(&site, "--credential admin.credential", "name\nearly\nlate\n");
    let early = start_invited_device(&mut site, "early");
    wait_until("the enrolment is saved", || primary.get_status()["saved_position"] == 1);

    site.run_command("revoke admin --fleet-dir fleet --site north --data-dir primary");
    site.assert_command_fails("revoke early --credential admin.credential --data-dir primary", "is revoked");
    primary.kill();
    primary.start();

    early.save_write("PUT", "stock/ors", &json!({"count": 5}));
    assert_blocked(&start_invited_device(&mut site, "late"));
}

#[test]
fn enrolments_are_neither_exported_nor_imported() {
    let (mut site, primary, _devices) = Site::start(7);
    invite_devices(&site, "--fleet-dir fleet --site north", "name\nstore\n");
    let _store = start_invited_device(&mut site, "store");
    wait_until("the enrolment is saved", || primary.get_status()["saved_position"] == 1);
    assert_eq!(site.run_command("export --data-dir primary"), "");
    assert_eq!(site.run_command("export --data-dir primary --history"), "");
    site.assert_command_fails("export --data-dir primary --collection _enrolments", "has no collection");

    let write_line = |collection: &str| {
        let line = json!({"time_ms": 1, "device": 0, "collection": collection, "id": "a", "op": "put", "value": {}});
        fs::write(site.get_path("rows.ndjson"), format!("{line}\n")).unwrap();
    };
    write_line("_enrolments");
    assert!(site.run_command("import --data-dir primary rows.ndjson").contains("Imported 0 rows"));
    site.assert_command_fails("import --data-dir primary --format trace rows.ndjson", "is reserved");
    write_line("_salvage_origins");
    assert!(site.run_command("import --data-dir primary rows.ndjson").contains("Imported 0 rows"));
    write_line("_other");
    site.assert_command_fails(
        "import --data-dir primary rows.ndjson",
        "line 1: collection name \"_other\" is reserved",
    );
    assert_eq!(primary.get_status()["saved_position"], 1);
}

#[test]
fn revoking_a_name_selects_its_one_unrevoked_key_or_fails() {
    const AUTHORITY: &str = "--fleet-dir fleet --site north";
    let (mut site, _primary, _devices) = Site::start(7);
    let command_line = format!("revoke phone {AUTHORITY} --data-dir primary");
    invite_devices(&site, AUTHORITY, "name\nphone\n");
    let mut phone = start_invited_device(&mut site, "phone");
    phone.save_write("PUT", "stock/ors", &json!({"count": 1}));
    phone.kill();
    site.run_command(&command_line);
    site.assert_command_fails(&command_line, "revoked already");

    invite_devices(&site, AUTHORITY, "name\nphone\n");
    site.run_command(&command_line);
    phone.start();
    assert_blocked(&phone);
    phone.kill();

    site.issue_credential("administrator", "admin");
    invite_devices(&site, "--credential admin.credential", "name\nphone\n");
    phone.start();
    phone.save_write("PUT", "stock/ors", &json!({"count": 2}));
    phone.kill();
    invite_devices(&site, AUTHORITY, "name\ndevice-1\n");
    site.assert_command_fails(&format!("revoke device-1 {AUTHORITY} --data-dir primary"), "several keys");
    site.run_command(&command_line);
    phone.start();
    assert_blocked(&phone);
}

#[test]
fn revocation_ignores_letter_case_unless_a_name_matches_exactly() {
    let (site, _primary, devices) = Site::start(8);
    site.issue_credential("administrator", "admin");
    site.issue_credential("server", "Device-1");
    site.run_command("revoke Device-1 --fleet-dir fleet --site north --data-dir primary");
    site.run_command("revoke DEVICE-0 --credential admin.credential --data-dir primary");
    site.assert_command_fails("revoke DEVICE-1 --fleet-dir fleet --site north --output revocation", "several keys");
    assert_blocked(&devices[0]);
    assert_eq!(devices[1].save_write("PUT", "stock/ors", &json!({"count": 5}))["outcome"], "applied");
}
