//! Backups on real mounts, and their transfer with rsync.

use std::process::Command;

use serde_json::json;

use super::namespaces::enter_namespaces;
use crate::backups::wait_until_exported;
use crate::copies::format_offline_export;
use crate::harness::{Site, wait_until};
use crate::space::generate_photo;

fn run_program(site: &Site, command_line: &str) {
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
fn a_full_disk_keeps_its_backup_and_recovers_once_the_history_fits() {
    if !enter_namespaces() {
        return;
    }
    const BACKUP: &str = "backup --data-dir primary --output usb/north";
    let (site, primary, devices) = Site::start(7);
    run_program(&site, "mkdir usb && mount -t tmpfs -o size=3m tmpfs usb");
    let format_key = |index| format!("patients/1/attachments/{index}");
    let save_photos = |indexes: std::ops::Range<u64>| {
        indexes.for_each(|index| devices[0].save_attachment(&format_key(index), generate_photo(400_000, index)));
        primary.wait_until_sealed();
    };
    let erase_photos = |indexes: std::ops::Range<u64>| {
        indexes.for_each(|index| drop(devices[0].save_write("DELETE", &format_key(index), &json!(null))));
        site.run_command(
            "erase --deleted-attachments --older-than 0s --fleet-dir fleet --site north --data-dir primary",
        );
    };
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Amina"}));
    site.run_command(BACKUP);
    save_photos(0..9);
    site.assert_command_fails(BACKUP, "No space left");
    assert!(site.run_command(&format_offline_export("usb/north")).contains("Amina"));

    // The second round leaves a history that fits only in place of the previous one.
    for (erased, added) in [(0..9, 9..14), (9..14, 14..19)] {
        erase_photos(erased);
        save_photos(added);
        site.run_command(&format!("{BACKUP} --verify"));
    }
    run_program(&site, "umount --lazy usb");
}

#[test]
#[ignore = "needs rsync"]
fn a_slow_or_interrupted_rsync_leaves_a_restorable_copy() {
    let (site, primary, devices) = Site::start_with_server_arguments(7, "--seal-interval 1s");
    let save_and_back_up = |index: u64| {
        devices[0].save_attachment(&format!("visits/{index}/attachments/scan"), generate_photo(200_000, index));
        devices[0].save_write("PUT", &format!("visits/{index}"), &json!({}));
        primary.wait_until_sealed();
        site.run_command("backup --data-dir primary --output backup");
    };
    let count_records = || {
        site.run_command("backup --verify --output copy");
        site.run_command(&format_offline_export("copy --collection visits")).lines().count()
    };
    save_and_back_up(1);
    run_program(&site, "rsync -rt --delete-after backup/ copy");
    let first_count = count_records();
    save_and_back_up(2);

    let mut command = Command::new("rsync");
    command.args(["-rt", "--delete-after", "--bwlimit=40", "backup/", "copy"]).current_dir(site.get_path("."));
    let mut transfer = command.spawn().unwrap();
    let mut next_index = 3..6;
    wait_until("rsync has exited", || {
        // This is what an interruption would leave.
        assert!(count_records() >= first_count);
        next_index.next().into_iter().for_each(save_and_back_up);
        transfer.try_wait().unwrap().is_some()
    });
    transfer.wait().unwrap();
    assert!(count_records() > first_count);
}
