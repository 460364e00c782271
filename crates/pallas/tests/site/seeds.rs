//! A seed directory only adds to what the devices hold, whichever history or branch it belongs to.

use std::fs;

use serde_json::json;

use crate::backups::find_photo_stripe;
use crate::copies::{flip_bit, force_recovery, format_offline_export, import_rows, start_new_devices, start_site};
use crate::harness::{Node, Site, wait_until};
use crate::space::generate_record;

/// A batch holds such a record itself, and its seal gives it a stripe of its own, as large as that of a photo.
const SCAN_BYTES: usize = 95_000;

fn start_seeded_spare(site: &mut Site, name: &str, seed_directory: &str) -> Node {
    let mut spare = site.create_server(name, &format!("--seal-interval 1s --seed-dir {seed_directory}"));
    spare.start();
    spare
}

/// Runs the two rounds of a recovery whose sealed history is incomplete.
fn force_recovery_with_losses(site: &Site, spare: &Node) {
    site.run_command("restore request --data-dir spare --output first-request");
    site.run_command("restore sign first-request --fleet-dir fleet --output first-order --accept-loss");
    let mut command = site.create_command("restore force first-order --data-dir spare").spawn().unwrap();
    let mut previous_review = String::new();
    wait_until("the spare is blocked on stripes", || {
        let _ = fs::remove_file(site.get_path("request"));
        let review = site.run_command("restore request --data-dir spare --output request");
        let status = spare.get_status();
        std::mem::replace(&mut previous_review, review.clone()) == review
            && review.contains("Sealed data lost")
            && status["forced_recoveries"].as_array().is_some_and(|reports| !reports.is_empty())
    });
    command.kill().unwrap();
    command.wait().unwrap();
    site.run_command("restore sign request --fleet-dir fleet --output order --accept-loss");
    site.run_command("restore force order --data-dir spare");
}

#[test]
fn a_recovery_takes_from_the_backup_what_a_surviving_device_has_only_in_a_lost_stripe() {
    let (mut site, mut primary, mut old_devices) = start_site("");
    old_devices[0].save_write("PUT", "scans/1", &generate_record(SCAN_BYTES, 1));
    site.run_command("backup --data-dir primary --output backup");
    import_rows(&site, "visits");
    primary.kill();
    let lost_stripe = find_photo_stripe(&site, "primary");
    // The survivors have the newest value and its manifest, but no fragment of the scan.
    old_devices.truncate(3);
    for device in &mut old_devices {
        crate::copies::delete_fragments(device, std::slice::from_ref(&lost_stripe));
    }

    let spare = start_seeded_spare(&mut site, "spare", "backup");
    let devices = start_new_devices(&mut site, &spare);
    wait_until("every device is connected", || spare.get_status()["connected_device_count"] == 10);
    force_recovery_with_losses(&site, &spare);
    wait_until("the backup's batch is salvaged", || {
        devices[0].read_confirmed("scans/1") == generate_record(SCAN_BYTES, 1)
    });
    assert_eq!(devices[0].read_confirmed("visits/99")["name"], "Amina");
}

#[test]
fn a_recovery_from_a_damaged_backup_uses_its_checkpoint_and_the_next_update_keeps_it() {
    let (mut site, primary, devices) = start_site("");
    devices[0].save_write("PUT", "scans/1", &generate_record(SCAN_BYTES, 1));
    site.run_command("backup --data-dir primary --output backup");
    let checkpoint = pallas_net::files::list_directory(&site.get_path("backup/values")).unwrap().remove(0);
    import_rows(&site, "visits");
    site.run_command("backup --data-dir primary --output backup");
    drop((primary, devices));
    flip_bit(&find_photo_stripe(&site, "backup"));

    let spare = start_seeded_spare(&mut site, "spare", "backup");
    let devices = start_new_devices(&mut site, &spare);
    force_recovery_with_losses(&site, &spare);
    wait_until("the backup is updated", || {
        crate::backups::is_successful(&site, "backup --data-dir spare --output backup")
    });
    assert!(checkpoint.exists());
    wait_until("the checkpoint's batch is salvaged", || {
        devices[0].read_confirmed("scans/1") == generate_record(SCAN_BYTES, 1)
    });
    assert_eq!(devices[0].read_confirmed("visits/99")["name"], "Amina");
}

#[test]
fn a_backup_that_a_rehearsal_has_updated_is_refused_and_does_not_mislead_a_spare() {
    let (mut site, mut primary, mut devices) = start_site("");
    site.run_command("backup --data-dir primary --output backup");
    devices.iter_mut().chain([&mut primary]).for_each(Node::kill);
    let rehearsal = start_seeded_spare(&mut site, "rehearsal", "backup");
    let new_devices = start_new_devices(&mut site, &rehearsal);
    force_recovery(&site, &rehearsal);
    new_devices[0].save_write("PUT", "stock/rehearsal", &json!({}));
    site.run_command("backup --data-dir rehearsal --output backup");
    drop((rehearsal, new_devices));

    devices.iter_mut().chain([&mut primary]).for_each(Node::start);
    devices[0].save_write("PUT", "stock/later", &json!({}));
    let expected = site.run_command("export --data-dir primary");
    let update = site.create_command("backup --data-dir primary --output backup").output().unwrap();
    primary.kill();
    let mut spare = start_seeded_spare(&mut site, "spare", "backup");
    spare.wait_for_state("serving");
    assert!(!update.status.success() && String::from_utf8_lossy(&update.stderr).contains("has not joined"));
    spare.wait_for_page_text("A disk or backup has work that the site lacks.");
    site.run_command("backup --data-dir spare --output new-backup");
    spare.kill();
    assert_eq!(site.run_command(&format_offline_export("new-backup")), expected);
}

#[test]
fn the_seed_and_disk_of_a_training_run_replace_no_write() {
    let mut site = Site::create();
    let mut primary = site.create_server("primary", "--seal-interval 1h");
    let mut spare = site.create_server("spare", "--seal-interval 1h --seed-dir training");
    let credential = fs::read(site.get_path("primary.credential")).unwrap();
    for (name, restart_count) in [("training", 2), ("real", 0)] {
        let _ = fs::remove_dir_all(&primary.data_directory);
        fs::write(site.get_path("primary.credential"), &credential).unwrap();
        site.run_command("site init --credential primary.credential --data-dir primary");
        primary.start();
        let mut devices = start_new_devices(&mut site, &primary);
        wait_until("the ensemble has every device", || primary.get_status()["ensemble"].as_array().unwrap().len() == 7);
        devices[0].save_write("PUT", &format!("patients/{name}"), &json!({}));
        let expected = site.run_command("export --data-dir primary");
        for _ in 0..restart_count {
            primary.kill();
            primary.start();
            primary.wait_for_state("serving");
        }
        [&mut primary, &mut devices[0]].into_iter().for_each(Node::kill);
        spare.start();
        spare.wait_for_state("serving");
        assert_eq!(site.run_command("export --data-dir spare"), expected);
        site.run_command(&format!("backup --data-dir spare --output {name} --verify"));
        spare.kill();
        assert_eq!(site.run_command(&format_offline_export(name)), expected);
    }
    let moved = pallas_net::files::list_directory(&site.get_path("spare/other-histories")).unwrap().remove(0);
    fs::rename(moved, site.get_path("moved")).unwrap();
    assert_eq!(site.run_command(&format_offline_export("moved")), site.run_command(&format_offline_export("training")));
}

#[test]
fn a_standby_with_a_newer_seed_takes_over_and_salvages_it() {
    let (mut site, primary, devices) = start_site("");
    site.run_command("backup --data-dir primary --output older");
    import_rows(&site, "visits");
    site.run_command("backup --data-dir primary --output newer");
    drop((primary, devices));
    let spare = start_seeded_spare(&mut site, "spare", "older");
    let devices = start_new_devices(&mut site, &spare);
    force_recovery(&site, &spare);
    wait_until("the new devices hold the history", || crate::backups::is_successful(&site, "check --data-dir spare"));

    let _standby = start_seeded_spare(&mut site, "standby", "newer");
    wait_until("the newer backup is salvaged", || devices[0].read_confirmed("visits/99")["name"] == "Amina");
}

#[test]
fn the_check_passes_only_once_the_batches_of_a_newer_seed_are_salvaged() {
    let (mut site, primary, devices) = Site::start_with_server_arguments(7, "--seal-interval 1h");
    devices[0].save_write("PUT", "notes/first", &json!({}));
    site.run_command("backup --data-dir primary --output seed");
    devices[0].save_write("PUT", "notes/unsealed", &json!({}));
    site.run_command("backup --data-dir primary --output newer");
    drop((primary, devices));
    let mut spare = start_seeded_spare(&mut site, "spare", "seed");
    let devices = start_new_devices(&mut site, &spare);
    force_recovery(&site, &spare);
    spare.kill();
    fs::remove_dir_all(site.get_path("seed")).unwrap();
    fs::rename(site.get_path("newer"), site.get_path("seed")).unwrap();

    spare.start();

    wait_until("the check passes", || crate::backups::is_successful(&site, "check --data-dir spare"));
    assert_eq!(devices[0].read_confirmed("notes/unsealed"), json!({}));
}
