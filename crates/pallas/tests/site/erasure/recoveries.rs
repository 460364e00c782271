//! Erasures on one side of a forced recovery, and values on the other.

use serde_json::json;

use super::{
    PHOTO_BYTES, SECRET, erase_patient, has_photo_fragments, has_secret_in_log, measure_files, measure_stripe_files,
    wait_until_complete,
};
use crate::branches::{SERVER_ARGUMENTS, force_recovery, seal_and_release, start_phones, start_spare_for};
use crate::copies::start_new_devices;
use crate::harness::{Node, Site, wait_until};
use crate::space::generate_photo;

#[test]
fn the_erasures_of_each_branch_apply_to_the_writes_of_the_other() {
    let (mut site, mut primary, mut tablets) = Site::start_with_server_arguments(7, SERVER_ARGUMENTS);
    let mut phones = start_phones(&mut site, 7);
    phones.iter().for_each(|phone| phone.wait_for_state("online"));
    for id in ["patched", "recreated", "replaced"] {
        tablets[0].save_write("PUT", &format!("patients/{id}"), &json!({"note": SECRET}));
    }
    seal_and_release(&primary, &tablets[0]);
    primary.kill();
    tablets.iter_mut().for_each(Node::kill);

    let mut spare = start_spare_for(&mut site, &mut phones);
    force_recovery(&site);
    phones[0].save_write("PATCH", "patients/patched", &json!({"allergy": SECRET}));
    phones[0].save_attachment("patients/patched/attachments/photo", generate_photo(PHOTO_BYTES, 0));
    for id in ["replaced", "unknown"] {
        erase_patient(&site, &spare, id);
    }
    spare.kill();
    phones.iter_mut().for_each(Node::kill);

    primary.start();
    tablets.iter_mut().for_each(Node::start);
    for id in ["replaced", "unknown"] {
        tablets[0].save_write("PUT", &format!("patients/{id}"), &json!({"note": SECRET}));
    }
    tablets[0].save_attachment("patients/replaced/attachments/photo", generate_photo(PHOTO_BYTES, 1));
    for id in ["patched", "recreated"] {
        erase_patient(&site, &primary, id);
    }
    tablets[0].save_write("PUT", "patients/recreated", &json!({"note": "new"}));
    seal_and_release(&primary, &tablets[0]);
    primary.kill();

    spare.start();
    phones.iter_mut().for_each(Node::start);

    wait_until("the last write is salvaged", || phones[1].read_confirmed("patients/recreated")["note"] == "new");
    assert!(!has_secret_in_log(&phones[1]));
    for id in ["patched", "replaced", "unknown"] {
        assert!(phones[1].read_confirmed(&format!("patients/{id}")).is_null(), "{id}");
        assert!(phones[1].read_attachment(&format!("patients/{id}/attachments/photo")).is_none(), "{id}");
    }
    wait_until_complete(&phones[1]);
    wait_until("no device has fragments of a photo", || !tablets.iter().chain(&phones).any(has_photo_fragments));
}

#[test]
fn a_salvaged_erasure_applies_to_an_older_backup() {
    let (mut site, primary, mut devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"note": SECRET}));
    primary.wait_until_sealed();
    site.run_command("backup --data-dir primary --output seed");
    erase_patient(&site, &primary, "1");
    primary.wait_until_sealed();
    drop(primary);
    devices.iter_mut().for_each(Node::kill);
    let mut spare = site.create_server("spare", "--seal-interval 1s --seed-dir seed");
    spare.start();
    let new_devices = start_new_devices(&mut site, &spare);
    force_recovery(&site);
    assert!(has_secret_in_log(&new_devices[0]));

    devices[..3].iter_mut().for_each(Node::start);

    wait_until_complete(&new_devices[0]);
    assert!(!has_secret_in_log(&new_devices[0]));
    // Another branch may have created the record again.
    assert!(erase_patient(&site, &spare, "1").contains("The erasure is logged"));
}

#[test]
fn an_erasure_reaches_the_state_that_a_disk_has_kept_from_before_a_recovery() {
    let (mut site, mut primary, devices) = Site::start_with_server_arguments(7, "--seal-interval 1h");
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 1}));
    site.run_command("backup --data-dir primary --output seed");
    devices[0].save_attachment("patients/1/attachments/photo", generate_photo(PHOTO_BYTES, 0));
    std::fs::write(site.get_path("visits.ndjson"), r#"{"id": "sealed"}"#).unwrap();
    site.run_command("import --data-dir primary visits.ndjson");
    devices[0].save_write("PUT", "visits/unsealed", &json!({}));
    primary.kill();
    drop(devices);
    let mut spare = site.create_server("spare", "--seed-dir seed");
    spare.start();
    let devices = start_new_devices(&mut site, &spare);
    force_recovery(&site);
    erase_patient(&site, &spare, "1");
    spare.kill();
    assert!(measure_stripe_files(&site, "primary") > PHOTO_BYTES);

    primary.start();

    wait_until("the disk lacks the photo", || measure_stripe_files(&site, "primary") < PHOTO_BYTES / 4);
    assert!(["visits/sealed", "visits/unsealed"].iter().all(|key| devices[0].read_confirmed(key).is_object()));
    assert!(devices[0].read_attachment("patients/1/attachments/photo").is_none());
}

#[test]
fn no_backup_keeps_an_erased_value_from_the_batches_of_a_salvaged_branch() {
    let (site, mut primary, devices) = erase_photo_of_lost_batches();

    primary.start();

    wait_until("the last write is salvaged", || devices[0].read_confirmed("stock/ors")["count"] == 199);
    wait_until("the disk lacks the earlier state", || measure_files(&site, "primary/values") < PHOTO_BYTES / 4);
    site.run_command("backup --data-dir primary --output later");
    assert!(measure_files(&site, "later/values") < PHOTO_BYTES / 4, "the backup has the batches of the photo");
}

#[test]
fn no_backup_keeps_an_erased_value_from_the_batches_of_a_salvaged_seed() {
    let (mut site, _, devices) = erase_photo_of_lost_batches();
    let mut successor = site.create_server("successor", "--seed-dir primary");
    let is_backup_clean = || {
        site.run_command("backup --data-dir successor --output later");
        let byte_count = measure_files(&site, "later/values");
        std::fs::remove_dir_all(site.get_path("later")).unwrap();
        byte_count < PHOTO_BYTES / 4
    };

    successor.start();

    wait_until("the last write is salvaged", || devices[0].read_confirmed("stock/ors")["count"] == 199);
    wait_until("a backup lacks the batches of the photo", is_backup_clean);
    successor.kill();
    successor.start();
    successor.wait_for_state("serving");
    assert!(is_backup_clean(), "a restart has logged the batches of the photo again");
}

/// Returns a recovered site without a server, the stopped one that has the lost batches, and the new devices.
fn erase_photo_of_lost_batches() -> (Site, Node, Vec<Node>) {
    let (mut site, mut primary, devices) = Site::start_with_server_arguments(7, "--seal-interval 1h");
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 0}));
    site.run_command("backup --data-dir primary --output seed");
    // The recovered log does not reach the batch position of the photo.
    (1..200).for_each(|count| _ = devices[0].save_write("PUT", "stock/ors", &json!({"count": count})));
    devices[0].save_attachment("patients/1/attachments/photo", generate_photo(PHOTO_BYTES, 0));
    primary.kill();
    drop(devices);
    let mut spare = site.create_server("spare", "--seed-dir seed");
    spare.start();
    let devices = start_new_devices(&mut site, &spare);
    force_recovery(&site);
    erase_patient(&site, &spare, "1");
    spare.kill();
    (site, primary, devices)
}
