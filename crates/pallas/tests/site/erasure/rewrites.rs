//! The fragments that an erasure replaces and deletes.

use std::io::Write;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use super::{
    PHOTO_BYTES, SECRET, erase_patient, get_stored_bytes, has_photo_fragments, has_secret_in_log, list_completions,
    wait_until_complete,
};
use crate::harness::{Node, Site, wait_until};
use crate::space::{begin_upload, generate_photo};

#[test]
fn devices_that_were_off_delete_their_fragments_also_under_a_later_server() {
    let (mut site, mut primary, mut devices) = Site::start(9);
    devices[0].save_attachment("patients/1/attachments/scan", generate_photo(2 * PHOTO_BYTES, 0));
    primary.wait_until_sealed();
    assert!(devices.iter().all(has_photo_fragments));
    devices[7..].iter_mut().for_each(Node::kill);

    erase_patient(&site, &primary, "1");

    devices[7].start();
    wait_until("the connected devices have no fragments", || !devices[..8].iter().any(has_photo_fragments));
    primary.kill();
    let _spare = site.start_spare("spare");
    devices[8].start();
    wait_until("the last device has no fragments", || !has_photo_fragments(&devices[8]));
}

#[test]
fn rewrites_wait_for_the_absent_phones_and_leave_them_a_whole_copy() {
    let (mut site, mut primary, mut tablets) =
        Site::start_with_server_arguments(7, "--seal-interval 1h --max-voters 7 --max-ensemble 7");
    let mut phones = Vec::from_iter((0..13).map(|_| site.start_device("")));
    phones.iter().for_each(|phone| phone.wait_for_state("online"));
    for index in 0..=10 {
        tablets[0].save_write(
            "PUT",
            &format!("patients/{index}"),
            &json!({"note": if index == 0 { SECRET } else { "kept" }}),
        );
    }
    let saved_position = primary.get_status()["saved_position"].as_u64().unwrap();
    let mut upload = begin_upload(&tablets[0], 9_000_000);
    upload.write_all(&generate_photo(PHOTO_BYTES / 2, 0)).unwrap();
    wait_until("one chunk is saved", || primary.get_status()["saved_position"].as_u64() >= Some(saved_position + 3));
    drop(upload);
    std::fs::write(site.get_path("stock.ndjson"), r#"{"id": "ors"}"#).unwrap();
    // An import seals the tail, here as one segment.
    site.run_command("import --data-dir primary stock.ndjson");
    phones.iter_mut().for_each(Node::kill);

    assert!(erase_patient(&site, &primary, "0").contains("Not complete yet"));
    assert!(!has_secret_in_log(&tablets[1]));
    assert_eq!(list_completions(&tablets[1]), [false]);
    phones.iter_mut().for_each(Node::start);
    wait_until("the aborted upload is removed", || get_stored_bytes(&primary) < PHOTO_BYTES / 4);
    wait_until_complete(&tablets[1]);

    primary.kill();
    tablets.iter_mut().chain(&mut phones).for_each(Node::kill);
    let _spare = site.start_spare("spare");
    phones.iter_mut().for_each(Node::start);
    wait_until("the phones alone supply the records", || {
        let output = site.create_command("export --collection patients --data-dir spare").output().unwrap();
        output.status.success() && String::from_utf8_lossy(&output.stdout).matches("kept").count() == 10
    });
}

#[test]
fn a_site_without_space_for_a_second_copy_of_its_segment_erases_a_record() {
    let (site, primary, devices) = Site::start_with_arguments(8, "--seal-interval 1s", "--storage-cap 8MB");
    let mut rng = rand::rngs::StdRng::seed_from_u64(0);
    let notes = std::iter::once(SECRET.to_owned()).chain((0..2700).map(|_| Alphanumeric.sample_string(&mut rng, 4000)));
    let rows = String::from_iter(notes.enumerate().map(|(id, note)| format!("{}\n", json!({"id": id, "note": note}))));
    std::fs::write(site.get_path("patients.ndjson"), rows).unwrap();
    site.run_command("import --data-dir primary patients.ndjson");

    erase_patient(&site, &primary, "0");

    assert_eq!(list_completions(&devices[0]), [true]);
    let sent_bytes = primary.get_status()["archive"]["traffic"]["merge"].as_u64().unwrap();
    assert!(sent_bytes < get_stored_bytes(&primary) as u64, "the rewrite sent {sent_bytes} bytes");
    assert!(!has_secret_in_log(&devices[0]));
}
