//! A backup that the status shows as current can be restored.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::json;

use crate::copies::{flip_bit, force_recovery, format_offline_export, start_new_devices};
use crate::harness::{Node, Site, wait_until};
use crate::space::generate_photo;

pub fn is_successful(site: &Site, arguments: &str) -> bool {
    site.create_command(arguments).output().unwrap().status.success()
}

pub fn wait_until_exported(site: &Site, directory: &str, text: &str) {
    wait_until(&format!("the export of {directory} has {text:?}"), || {
        let output = site.create_command(&format_offline_export(directory)).output().unwrap();
        output.status.success() && String::from_utf8_lossy(&output.stdout).contains(text)
    });
}

/// Returns the file of a stripe that holds part of a photo, once `directory` has one.
pub fn find_photo_stripe(site: &Site, directory: &str) -> PathBuf {
    crate::harness::wait_for_value("the directory has a photo", || {
        let paths = pallas_net::files::list_directory(&site.get_path(directory).join("stripes")).ok()?;
        paths.into_iter().find(|path| path.metadata().is_ok_and(|metadata| metadata.len() > 65_000))
    })
}

fn start_site_with_photo(arguments: &str) -> (Site, Node, Vec<Node>) {
    let (site, primary, devices) = Site::start_with_server_arguments(7, &format!("--seal-interval 1s {arguments}"));
    devices[0].save_attachment("patients/1/attachments/scan", generate_photo(70_000, 1));
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Amina"}));
    primary.wait_until_sealed();
    (site, primary, devices)
}

#[test]
fn a_backup_warns_of_a_directory_in_memory_and_refuses_a_url() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let arguments = format!("backup --data-dir primary --output {}", directory.path().display());
    let output = site.create_command(&arguments).output().unwrap();
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("is in memory"), "{output:?}");

    site.assert_command_fails("backup --data-dir primary --output s3://", "expected a URL");
    site.assert_command_fails("serve --data-dir spare --backup-dir s3://bucket/north", "belongs in --backup-url");
    assert!(!site.get_path("s3:").exists());
}

#[test]
fn an_unmounted_disk_is_reported_and_two_disks_can_be_swapped() {
    let (site, mut primary, devices) = Site::start_with_server_arguments(7, "--backup-dir usb/north");
    let swap_disks = |removed: &str, inserted: &str| {
        fs::create_dir_all(site.get_path(inserted)).unwrap();
        fs::rename(site.get_path("usb"), site.get_path(removed)).unwrap();
        fs::rename(site.get_path(inserted), site.get_path("usb")).unwrap();
    };
    let save_and_back_up = |text: &str| {
        devices[0].save_write("PUT", "patients/1", &json!({"note": text}));
        wait_until_exported(&site, "usb/north", text);
    };
    fs::create_dir(site.get_path("usb")).unwrap();
    save_and_back_up("on the first disk");
    primary.wait_for_page_text("on the server's own disk");

    swap_disks("first-disk", "mount-point");
    primary.wait_for_page_text("no longer holds the backup");
    primary.kill();
    primary.start();
    devices[1].wait_for_page_text("The backup is failing.");
    assert!(!site.get_path("usb/north").exists());

    primary.wait_for_state("serving");
    site.run_command("backup --data-dir primary --output usb/north");
    save_and_back_up("on the second disk");
    swap_disks("second-disk", "first-disk");
    save_and_back_up("on the first disk again");
    wait_until("the warning has ended", || primary.get_status()["backup"]["error"].is_null());
}

#[test]
fn a_copy_that_stopped_within_its_last_stripe_exports_and_restores_its_previous_state() {
    let (mut site, primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Amina"}));
    site.run_command("backup --data-dir primary --output backup");
    let expected = site.run_command(&format_offline_export("backup"));
    devices[0].save_attachment("patients/1/attachments/scan", generate_photo(70_000, 1));
    devices[0].save_write("PUT", "patients/2", &json!({}));
    primary.wait_until_sealed();
    site.run_command("backup --data-dir primary --output backup");
    drop((primary, devices));
    assert!(
        Command::new("cp").args(["-r", "backup", "copy"]).current_dir(site.get_path(".")).status().unwrap().success()
    );

    let path = find_photo_stripe(&site, "copy");
    flip_bit(&path);
    site.assert_command_fails(&format_offline_export("copy"), "--allow-incomplete");
    fs::File::options().write(true).open(&path).unwrap().set_len(1000).unwrap();
    site.assert_command_fails("backup --verify --output copy", "can still restore the writes up to position 1");
    site.assert_command_fails(&format_offline_export("copy"), "--allow-incomplete");
    assert_eq!(site.run_command(&format_offline_export("copy --allow-incomplete")), expected);
    let mut spare = site.create_server("spare", "--seed-dir copy");
    spare.start();
    let _devices = start_new_devices(&mut site, &spare);
    force_recovery(&site, &spare);
    assert_eq!(site.run_command("export --data-dir spare"), expected);
}

#[test]
fn checkpoints_outlast_a_restart_of_the_server() {
    let (site, mut primary, devices) = start_site_with_photo("--backup-dir backup");
    wait_until_exported(&site, "backup", "Amina");
    let checkpoints = pallas_net::files::list_directory(&site.get_path("backup/values")).unwrap();
    devices[0].save_write("PUT", "patients/2", &json!({"name": "Omar"}));
    primary.wait_until_sealed();
    primary.kill();
    drop(devices);
    primary.start();
    wait_until_exported(&site, "backup", "Omar");
    assert!(checkpoints.iter().all(|path| path.exists()));
}

#[test]
fn the_backup_of_a_standby_keeps_its_checkpoints_until_an_erasure() {
    let (mut site, primary, devices) = start_site_with_photo("");
    let mut standby = site.create_server("standby", "--seal-interval 1s --backup-dir backup");
    standby.start();
    wait_until_exported(&site, "backup", "Amina");
    let photo_stripe = find_photo_stripe(&site, "backup");
    let checkpoint = pallas_net::files::list_directory(&site.get_path("backup/values")).unwrap().remove(0);
    devices[0].save_write("PUT", "patients/2", &json!({"name": "Omar"}));
    primary.wait_until_sealed();
    wait_until_exported(&site, "backup", "Omar");
    assert!(checkpoint.exists());

    site.run_command("erase patients 1 --fleet-dir fleet --site north --data-dir primary");
    wait_until("the backup has dropped the photo", || !checkpoint.exists() && !photo_stripe.exists());
}

#[test]
fn a_damaged_batch_of_a_stopped_server_does_not_replace_the_intact_one_in_its_backup() {
    let (site, mut primary, devices) = crate::copies::start_site("");
    devices[0].save_attachment("patients/1/attachments/scan", generate_photo(70_000, 1));
    devices[0].save_write("PUT", "patients/2", &json!({"scan": hex::encode(generate_photo(70_000, 2))}));
    let expected = site.run_command("export --data-dir primary");
    drop(devices);
    primary.kill();
    // Moves the rows out of the write-ahead log, which has checksums.
    let path = site.get_path("primary/batches/log.sqlite");
    rusqlite::Connection::open(&path).unwrap().query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(())).unwrap();
    site.run_command("backup --data-dir primary --output backup");
    let mut contents = fs::read(&path).unwrap();
    contents[40_000] ^= 1;
    fs::write(path, contents).unwrap();

    site.assert_command_fails("backup --data-dir primary --output backup", "lacks saved writes");
    site.assert_command_fails("backup --data-dir primary --output new-backup", "lacks saved writes");
    assert_eq!(site.run_command(&format_offline_export("backup")), expected);
}

#[test]
fn a_site_that_continues_from_the_backup_of_a_stopped_server_replaces_that_state() {
    let (mut site, primary, devices) = crate::copies::start_site("");
    drop((primary, devices));
    site.run_command("backup --data-dir primary --output backup");
    let earlier_state = pallas_net::files::list_directory(&site.get_path("backup/values")).unwrap().remove(0);
    let mut spare = site.create_server("spare", "--seed-dir backup");
    spare.start();
    let _devices = start_new_devices(&mut site, &spare);
    force_recovery(&site, &spare);
    site.run_command("backup --data-dir spare --output backup");
    assert!(!earlier_state.exists(), "no erasure would reach this state");
}

#[test]
fn an_update_replaces_a_damaged_stripe_of_the_backup() {
    let (site, _primary, _devices) = start_site_with_photo("--backup-dir backup");
    let path = find_photo_stripe(&site, "backup");
    let expected = fs::read(&path).unwrap();
    flip_bit(&path);
    wait_until("the stripe is replaced", || fs::read(&path).unwrap() == expected);
    wait_until("the backup is intact", || is_successful(&site, "backup --verify --output backup"));
}

#[test]
fn a_backup_makes_a_server_or_standby_pull_its_damaged_stripe_again() {
    let (mut site, primary, _devices) = start_site_with_photo("");
    let standby = site.start_spare("standby");
    wait_until("the standby has the history", || {
        standby.get_status()["prefetch"]["position"] == primary.get_status()["sealed_position"]
            && is_successful(&site, "backup --data-dir standby --output before")
    });
    for name in ["primary", "standby"] {
        flip_bit(&find_photo_stripe(&site, name));
        site.run_command(&format!("backup --data-dir {name} --output {name}-backup --verify"));
    }
}

#[test]
fn a_recovery_from_an_old_backup_readmits_no_revoked_device() {
    let (mut site, primary, mut devices) = Site::start(8);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Amina"}));
    let mut stolen = devices.pop().unwrap();
    stolen.kill();
    site.run_command("backup --data-dir primary --output backup");
    site.run_command("revoke device-7 --fleet-dir fleet --site north --data-dir primary");
    site.run_command("site create south --fleet-dir fleet");
    site.run_command(&format!("revoke {} --fleet-dir fleet --site south --output south", "ab".repeat(32)));
    drop((primary, devices));

    let mut spare = site.create_server("spare", "--seed-dir backup");
    spare.start();
    let devices = start_new_devices(&mut site, &spare);
    stolen.start();
    stolen.enqueue_write("PUT", "patients/1", &json!({"name": "forged"}));
    force_recovery(&site, &spare);
    for _ in ["under the order", "after a restart"] {
        assert_eq!(devices[0].read_confirmed("patients/1")["name"], "Amina");
        assert_eq!(spare.get_status()["revoked_keys"].as_array().unwrap().len(), 1);
        stolen.wait_for_page_text("This device is blocked");
        assert_ne!(stolen.send_get("/v1/records/patients/1?consistency=confirmed").0, 200);
        spare.kill();
        spare.start();
    }
}

#[test]
fn a_backup_of_release_0_2_0_is_verified_restored_and_updated() {
    let mut site = Site::create();
    let mut spare = site.create_server("spare", "--seed-dir backup");
    for directory in ["backups", "releases"] {
        let archive = format!("{}/tests/{directory}/0.2.0.tar.gz", env!("CARGO_MANIFEST_DIR"));
        assert!(
            Command::new("tar").args(["-xzf", &archive]).current_dir(site.get_path(".")).status().unwrap().success()
        );
    }
    let export = "export --offline --credential spare.credential --data-dir backup";
    site.run_command("backup --verify --output backup");
    let expected = site.run_command(export);
    assert!(expected.lines().count() == 201 && expected.contains(r#"{"count":11}"#), "{expected}");
    spare.start();
    wait_until("the spare has the backup's value", || spare.get_status()["epoch"] == 2);
    site.run_command("backup --data-dir server --output backup --verify");
    assert_eq!(site.run_command(export), expected);
}
