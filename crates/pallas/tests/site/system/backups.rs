//! Backups on real mounts, and their transfer with rsync.

use std::process::Command;

use serde_json::json;

use super::namespaces::enter_namespaces;
use crate::backups::wait_until_exported;
use crate::copies::format_offline_export;
use crate::harness::{Site, wait_until};
use crate::space::generate_photo;

pub(super) fn run_program(site: &Site, command_line: &str) {
    let status = Command::new("sh").args(["-c", command_line]).current_dir(site.get_path(".")).status().unwrap();
    assert!(status.success(), "{command_line}");
}

#[test]
#[ignore = "needs a mount namespace"]
fn a_new_disk_needs_no_command_and_an_empty_mount_point_gets_no_backup() {
    if !enter_namespaces() {
        return;
    }
    let (site, primary, devices) = Site::start_with_server_arguments(7, "--backup-dir usb/north");
    run_program(&site, "mkdir mount-point && mount -t tmpfs tmpfs mount-point && ln -s mount-point usb");
    for text in ["first disk", "second disk"] {
        devices[0].save_write("PUT", "patients/1", &json!({"note": text}));
        wait_until_exported(&site, "usb/north", text);
        wait_until("the warning has ended", || primary.get_status()["backup"]["error"].is_null());
        run_program(&site, "umount --lazy mount-point");
        primary.wait_for_page_text("is not mounted");
        site.assert_command_fails("backup --data-dir primary --output usb/north", "is not mounted");
        assert!(!site.get_path("usb/north").exists());
        run_program(&site, "mount -t tmpfs tmpfs mount-point");
    }
    run_program(&site, "umount --lazy mount-point");
}

#[test]
#[ignore = "needs a mount namespace"]
fn an_empty_mount_point_on_a_third_file_system_gets_no_backup() {
    if !enter_namespaces() {
        return;
    }
    const BACKUP: &str = "backup --data-dir primary --output run/usb/north";
    let (site, _primary, _devices) = Site::start(7);
    run_program(&site, "mkdir run && mount -t tmpfs tmpfs run && mkdir run/usb && mount -t tmpfs tmpfs run/usb");
    site.run_command(BACKUP);
    run_program(&site, "umount --lazy run/usb");
    site.assert_command_fails(BACKUP, "is not mounted");
    run_program(&site, "umount --lazy run");
}

#[test]
#[ignore = "needs a mount namespace"]
fn a_spare_knows_that_a_backup_belongs_on_a_separate_disk() {
    if !enter_namespaces() {
        return;
    }
    let (mut site, mut primary, devices) = Site::start(7);
    run_program(&site, "mkdir usb && mount -t tmpfs tmpfs usb");
    // The server reads the first destination during the second backup at the latest, and stores it with the import.
    ["usb/north", "local"]
        .into_iter()
        .for_each(|path| drop(site.run_command(&format!("backup --data-dir primary --output {path}"))));
    crate::copies::import_rows(&site, "patients");
    run_program(&site, "umount --lazy usb");
    primary.kill();
    let spare = site.start_spare("spare");
    spare.wait_for_state("serving");
    devices[0].save_write("PUT", "visits/1", &json!({}));
    spare.wait_until_sealed();
    site.assert_command_fails("backup --data-dir spare --output usb/north", "is not mounted");
    site.run_command("backup --data-dir spare --output local");
}

#[test]
#[ignore = "needs a mount namespace"]
fn a_full_disk_keeps_its_backup_and_recovers_once_the_history_fits() {
    if !enter_namespaces() {
        return;
    }
    const BACKUP: &str = "backup --data-dir primary --output usb/north";
    const ERASE: &str = "erase --deleted-attachments --older-than 0s --fleet-dir fleet --site north --data-dir primary";
    let (site, primary, devices) = Site::start(7);
    run_program(&site, "mkdir usb && mount -t tmpfs -o size=3m tmpfs usb");
    let format_key = |index| format!("patients/1/attachments/{index}");
    let save_photos = |indexes: std::ops::Range<u64>| {
        indexes.for_each(|index| devices[0].save_attachment(&format_key(index), generate_photo(400_000, index)));
        primary.wait_until_sealed();
    };
    let erase_photos = |indexes: std::ops::Range<u64>| {
        indexes.for_each(|index| drop(devices[0].save_write("DELETE", &format_key(index), &json!(null))));
        site.run_command(ERASE);
    };
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Amina"}));
    site.run_command(BACKUP);
    save_photos(0..9);
    site.assert_command_fails(BACKUP, "No space left");
    assert!(site.run_command(&format_offline_export("usb/north")).contains("Amina"));

    erase_photos(0..9);
    save_photos(9..14);
    site.run_command(&format!("{BACKUP} --verify"));

    // This history fits only in place of the previous one, which must stay until there is space for both.
    let expected = site.run_command(&format_offline_export("usb/north"));
    erase_photos(9..14);
    save_photos(14..19);
    site.assert_command_fails(BACKUP, "keeps its previous state");
    site.run_command("backup --verify --output usb/north");
    site.assert_command_fails(BACKUP, "values that were erased since");
    let erasure = site.create_command(ERASE).output().unwrap();
    assert!(String::from_utf8_lossy(&erasure.stderr).contains("usb/north"));
    assert!(site.run_command(&format_offline_export("usb/north")) == expected);
    run_program(&site, "mount -o remount,size=5m -t tmpfs tmpfs usb");
    site.run_command(&format!("{BACKUP} --verify"));
    assert!(site.run_command(&format_offline_export("usb/north")) == site.run_command("export --data-dir primary"));
    run_program(&site, "umount --lazy usb");
}

#[test]
#[ignore = "needs rsync"]
fn a_slow_or_interrupted_rsync_leaves_a_restorable_copy() {
    const UPDATE: &str = "backup --data-dir copy --output north";
    let (site, primary, devices) = Site::start_with_server_arguments(7, "--seal-interval 1s");
    let save_and_back_up = |index: u64| {
        devices[0].save_attachment(&format!("visits/{index}/attachments/scan"), generate_photo(200_000, index));
        devices[0].save_write("PUT", &format!("visits/{index}"), &json!({}));
        primary.wait_until_sealed();
        site.run_command("backup --data-dir primary --output backup");
    };
    let count_records = |options: &str| {
        site.run_command(&format_offline_export(&format!("{options} --collection visits"))).lines().count()
    };
    save_and_back_up(1);
    run_program(&site, "rsync -rt --delete-after backup/ copy");
    site.run_command(UPDATE);
    let first_count = count_records("north");
    save_and_back_up(2);

    let mut command = Command::new("rsync");
    command.args(["-rt", "--delete-after", "--bwlimit=40", "backup/", "copy"]).current_dir(site.get_path("."));
    let mut transfer = command.spawn().unwrap();
    let mut next_index = 3..6;
    wait_until("rsync has exited", || {
        // This is what an interruption would leave.
        assert!(count_records("copy --allow-incomplete") >= first_count);
        site.create_command(UPDATE).output().unwrap();
        site.run_command("backup --verify --output north");
        assert!(count_records("north") >= first_count);
        next_index.next().into_iter().for_each(save_and_back_up);
        transfer.try_wait().unwrap().is_some()
    });
    transfer.wait().unwrap();
    site.run_command("backup --verify --output copy");
    site.run_command(UPDATE);
    assert!(count_records("copy") > first_count && count_records("north") > first_count);
}
