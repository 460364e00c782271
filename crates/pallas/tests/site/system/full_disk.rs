//! A server that starts on a full disk.

use std::fs::{self, File};

use serde_json::json;

use super::backups::run_program;
use super::namespaces::enter_namespaces;
use crate::harness::{Site, wait_for_value, wait_until};
use crate::space::generate_photo;

#[test]
#[ignore = "needs a mount namespace"]
fn a_spare_on_a_full_disk_shows_the_cause_and_rebuilds_once_there_is_space() {
    if !enter_namespaces() {
        return;
    }
    let (mut site, mut primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Amina"}));
    primary.kill();
    // The disk lacks blocks, or the inodes of the record store.
    for (name, options, filler_size) in [("spare-1", "size=8m", "8M"), ("spare-2", "nr_inodes=7", "1")] {
        let mut spare = site.create_server(name, "");
        run_program(&site, &format!("mkdir {name} && mount -t tmpfs -o {options} tmpfs {name}"));
        let other_files = spare.data_directory.join("lost+found");
        fs::create_dir(&other_files).unwrap();
        run_program(&site, &format!("head -c {filler_size} /dev/zero > {name}/lost+found/filler"));
        spare.process = Some(spare.command.stderr(File::create(other_files.join("log")).unwrap()).spawn().unwrap());
        let page = wait_for_value("the spare answers", || {
            assert_eq!(spare.process.as_mut().unwrap().try_wait().unwrap(), None);
            spare.build_request("GET", "/").send().ok()?.text().ok()
        });
        assert!(page.contains("This server cannot work") && page.contains("No space left"), "{page}");
        site.assert_command_fails(&format!("status --http {}", spare.http_address), "No space left");

        run_program(&site, &format!("mount -o remount,size=64m,nr_inodes=1000 -t tmpfs tmpfs {name}"));
        wait_until("the spare has started", || {
            spare.build_request("GET", "/").send().is_ok_and(|response| response.status().is_success())
        });
        spare.wait_for_state("serving");
        assert_eq!(devices[1].read_confirmed("patients/1"), json!({"name": "Amina"}));
        spare.kill();
        run_program(&site, &format!("umount --lazy {name}"));
    }
}

#[test]
#[ignore = "needs a mount namespace"]
fn a_standby_whose_disk_cannot_hold_the_history_reports_a_fault_until_it_has_space() {
    if !enter_namespaces() {
        return;
    }
    let (mut site, primary, devices) = Site::start(7);
    devices[0].save_attachment("patients/1/attachments/photo", generate_photo(3_000_000, 0));
    primary.wait_until_sealed();
    let mut standby = site.create_server("standby", "");
    run_program(&site, "mkdir standby && mount -t tmpfs -o size=2m tmpfs standby");
    standby.start();

    wait_until("the status has the cause", || standby.get_status()["fault"].to_string().contains("No space left"));

    run_program(&site, "mount -o remount,size=64m -t tmpfs tmpfs standby");
    wait_until("the fault has ended", || standby.get_status()["fault"].is_null());
    standby.kill();
    run_program(&site, "umount --lazy standby");
}

#[test]
#[ignore = "needs a mount namespace"]
fn a_drill_leaves_space_for_live_writes() {
    if !enter_namespaces() {
        return;
    }
    let (mut site, mut primary, devices) = Site::start(7);
    crate::copies::import_rows(&site, "patients");
    primary.kill();
    let mut spare = site.create_server("spare", "");
    run_program(&site, "mkdir spare && mount -t tmpfs -o size=64m tmpfs spare");
    spare.start();
    spare.wait_for_state("serving");
    devices[0].save_write("PUT", "visits/1", &json!({}));

    let output = site.create_command("drill --data-dir spare").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("more free space"), "{output:?}");
    assert_eq!(output.status.code(), Some(2));

    run_program(&site, "mount -o remount,size=1g -t tmpfs tmpfs spare");
    site.run_command("drill --data-dir spare");
    spare.kill();
    run_program(&site, "umount --lazy spare");
}
