//! Commands that must do exactly what the operator meant, or fail and change nothing.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::enrolment::{assert_blocked, invite_devices, start_invited_device};
use crate::harness::{Node, Site, wait_until};
use crate::status::read_fleet_table;

const FLEET: &str = "--fleet-dir fleet --site north";
const ADMINISTRATOR: &str = "--credential admin.credential";

fn get_key(site: &Site, name: &str) -> String {
    let fields: Value = site.run_command(&format!("credential show {name}.credential --json")).parse().unwrap();
    fields["key"].as_str().unwrap().to_owned()
}

#[test]
fn a_refused_revocation_leaves_no_record_and_no_file() {
    let (site, _primary, _devices) = Site::start(7);
    site.run_command("status --data-dir primary --report report.txt");
    site.run_command("site create south --fleet-dir fleet");
    fs::write(site.get_path("existing.txt"), "").unwrap();

    for (arguments, expected) in [
        (format!("primary {FLEET} --data-dir primary"), "itself"),
        (format!("primary {FLEET} --data-dir primary --output revocation.txt"), "itself"),
        (format!("primary {FLEET} --output existing.txt"), "exists"),
        (format!("{} --fleet-dir fleet --site south --output revocation.txt", get_key(&site, "primary")), "north"),
    ] {
        site.assert_command_fails(&format!("revoke {arguments}"), expected);
        assert!(read_fleet_table(&site, "report.txt").to_string().contains("primary"), "{arguments}");
        assert!(!site.get_path("revocation.txt").exists(), "{arguments}");
    }
}

#[test]
fn an_administrator_revokes_an_unused_invitation_by_name_and_never_its_namesake() {
    let (mut site, _primary, _devices) = Site::start(7);
    site.issue_credential("administrator", "admin");
    invite_devices(&site, ADMINISTRATOR, "name\nphone\ndevice-1\n");

    site.assert_command_fails(&format!("revoke device-1 {ADMINISTRATOR} --data-dir primary"), "several keys");
    site.run_command(&format!("revoke phone {ADMINISTRATOR} --data-dir primary"));

    assert_blocked(&start_invited_device(&mut site, "phone"));
}

#[test]
fn a_device_whose_invitation_is_revoked_is_no_candidate_for_its_name() {
    let (mut site, _primary, _devices) = Site::start(7);
    invite_devices(&site, FLEET, "name\nphone\n");
    let mut phone = start_invited_device(&mut site, "phone");
    phone.save_write("PUT", "stock/ors", &json!({}));
    phone.kill();
    site.run_command(&format!("revoke {} {FLEET} --data-dir primary", get_key(&site, "phone")));
    let command_line = format!("revoke phone {FLEET} --data-dir primary");
    site.assert_command_fails(&command_line, "revoked already");

    invite_devices(&site, FLEET, "name\nphone\n");
    site.run_command(&command_line);

    phone.start();
    assert_blocked(&phone);
}

#[test]
fn an_administrator_revokes_the_reissued_credential_of_an_absent_device() {
    let (site, primary, mut devices) = Site::start(8);
    site.issue_credential("administrator", "admin");
    devices[0].kill();
    fs::remove_file(site.get_path("device-0.credential")).unwrap();
    site.issue_credential("device", "device-0");
    devices[0].start();
    devices[0].save_write("PUT", "stock/ors", &json!({}));
    devices[0].send_request("POST", "/v1/host", &json!({"suspended": true}));
    devices[0].kill();
    wait_until("device-0 is absent", || primary.get_status()["connected_device_count"] == 7);

    site.run_command(&format!("revoke device-0 {ADMINISTRATOR} --data-dir primary"));

    assert_eq!(primary.get_status()["revoked_keys"], json!([get_key(&site, "device-0")]));
}

#[test]
fn a_failed_invite_leaves_no_invitation_that_makes_a_name_ambiguous() {
    let site = Site::create();
    fs::write(site.get_path("devices.csv"), "name\nphone\n").unwrap();
    site.assert_command_fails(&format!("invite devices.csv {FLEET} --output devices.csv"), "exists");
    invite_devices(&site, FLEET, "name\nphone\n");

    assert!(site.run_command(&format!("revoke phone {FLEET} --output revocation")).contains(&get_key(&site, "phone")));
}

#[test]
fn a_credential_that_cannot_be_saved_does_not_become_the_first_server_credential() {
    let site = Site::create();
    // The limit on file sizes admits the fleet directory's records, but no credential.
    let script = format!(
        "trap '' XFSZ; exec prlimit --fsize=200 \"$0\" credential issue {FLEET} --role server --name primary \
         --output primary.credential"
    );
    let mut command = Command::new("sh");
    let output = command.args(["-c", &script]).arg(&site.program).current_dir(site.get_path("")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write primary.credential"), "{output:?}");

    site.issue_credential("server", "primary");
    site.run_command("site init --credential primary.credential --data-dir primary");
}

#[test]
fn site_init_refuses_the_directory_of_a_former_spare() {
    let mut site = Site::create();
    let mut primary = site.create_server("primary", "");
    fs::copy(site.get_path("primary.credential"), site.get_path("leftover.credential")).unwrap();
    site.run_command("site init --credential primary.credential --data-dir primary");
    primary.start();
    let devices = Vec::from_iter((0..7).map(|_| site.start_device("")));
    devices[0].save_write("PUT", "patients/1", &json!({}));
    primary.kill();
    let mut spare = site.start_spare("spare");
    devices[0].save_write("PUT", "patients/2", &json!({}));
    spare.kill();
    fs::remove_file(site.get_path("primary/genesis")).unwrap();

    for directory in ["spare", "primary"] {
        let command_line = format!("site init --credential leftover.credential --data-dir {directory}");
        site.assert_command_fails(&command_line, "already holds the site's history");
    }
}

#[test]
fn a_role_that_only_writes_resumes_an_upload_and_reads_nothing_of_it() {
    let (mut site, _primary, _devices) = Site::start(7);
    site.run_command(&format!(
        "credential issue {FLEET} --role device --name phone --read stock --write surveys --output phone.credential"
    ));
    let mut phone = start_invited_device(&mut site, "phone");
    let path = "/v1/records/surveys/1/attachments/photo";
    let upload = phone.send_request("POST", &format!("{path}/uploads"), &Value::Null).1;
    phone.save_write("PUT", "surveys/1", &json!({}));
    phone.kill();
    phone.start();

    let part_path = format!("{path}/uploads/{}?offset=0&wait=saved", upload["upload_id"].as_str().unwrap());
    let answer: Value = phone.build_request("PUT", &part_path).body("photo").send().unwrap().json().unwrap();

    assert_eq!(answer["outcome"], "applied", "{answer}");
    assert_eq!(phone.retry_get(path).0, 403);
    assert!(!phone.retry_get("/v1/changes").1.to_string().contains("surveys"));
}

#[test]
fn an_applied_revocation_of_an_invitation_names_the_later_key_of_its_device() {
    let (mut site, _primary, _devices) = Site::start(7);
    site.issue_credential("administrator", "admin");
    invite_devices(&site, FLEET, "name\nphone\n");
    let mut phone = start_invited_device(&mut site, "phone");
    phone.save_write("PUT", "stock/ors", &json!({}));
    phone.kill();
    invite_devices(&site, ADMINISTRATOR, "name\nphone\n");
    phone.start();
    phone.save_write("PUT", "stock/ors", &json!({}));
    phone.kill();
    site.run_command(&format!("revoke phone {FLEET} --output revocation.txt"));

    site.assert_command_fails("revoke --apply revocation.txt --data-dir primary", "still has access");

    site.run_command(&format!("revoke phone {ADMINISTRATOR} --data-dir primary"));
    site.run_command("revoke --apply revocation.txt --data-dir primary");
    phone.start();
    assert_blocked(&phone);
}

#[test]
fn a_renamed_device_keeps_no_access_by_a_former_invitation() {
    let (mut site, primary, _devices) = Site::start(7);
    invite_devices(&site, FLEET, "name\nward\nclinic\nstore\noffice\ngate\n");
    let mut devices = ["phone", "tablet"].map(|name| site.create_device(name, ""));
    let mut restart_device = |index: usize, invitation: &str, check: fn(&Node)| {
        let paths = [invitation, ["phone", "tablet"][index]].map(|name| site.get_path(&format!("{name}.credential")));
        fs::copy(&paths[0], &paths[1]).unwrap();
        devices[index].start();
        check(&devices[index]);
        devices[index].kill();
        wait_until("the device is absent", || primary.get_status()["connected_device_count"] == 7);
    };
    for (index, invitation) in [(0, "ward"), (0, "clinic"), (0, "store"), (1, "office"), (1, "gate")] {
        restart_device(index, invitation, |device| drop(device.save_write("PUT", "stock/ors", &json!({}))));
    }

    let refusal = site.create_command(&format!("revoke store {FLEET} --data-dir primary")).output().unwrap();
    assert!(!refusal.status.success());
    assert_eq!(primary.get_status()["revoked_keys"], json!([]));
    for key in String::from_utf8(refusal.stderr).unwrap().split_whitespace().filter(|word| word.len() == 64) {
        site.run_command(&format!("revoke {key} {FLEET} --data-dir primary"));
    }

    assert_eq!(primary.get_status()["revoked_keys"].as_array().unwrap().len(), 3);
    restart_device(0, "ward", assert_blocked);

    site.run_command(&format!("revoke gate {FLEET} --output revocation.txt"));
    site.assert_command_fails("revoke --apply revocation.txt --data-dir primary", "still has access");
    site.run_command(&format!("revoke office {FLEET} --data-dir primary"));
    site.run_command("revoke --apply revocation.txt --data-dir primary");
}

#[test]
fn an_applied_revocation_takes_effect_whatever_keys_a_namesake_has() {
    let (mut site, primary, _devices) = Site::start(7);
    site.issue_credential("administrator", "admin");
    invite_devices(&site, FLEET, "name\nphone\n");
    let mut lost = start_invited_device(&mut site, "phone");
    lost.save_write("PUT", "stock/ors", &json!({}));
    lost.kill();
    let mut replacement = site.create_device("replacement", "");
    for _ in 0..2 {
        invite_devices(&site, ADMINISTRATOR, "name\nphone\n");
        fs::rename(site.get_path("phone.credential"), site.get_path("replacement.credential")).unwrap();
        replacement.start();
        replacement.save_write("PUT", "stock/ors", &json!({}));
        replacement.kill();
    }
    wait_until("both phones are absent", || primary.get_status()["connected_device_count"] == 7);
    site.run_command(&format!("revoke phone {FLEET} --output revocation.txt"));

    let output = site.create_command("revoke --apply revocation.txt --data-dir primary").output().unwrap();

    assert!(String::from_utf8_lossy(&output.stdout).contains("is revoked"), "{output:?}");
}
