//! Attachments in rebuilds.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::SystemTime;

use serde_json::json;

use crate::harness::{Node, Site, wait_for_value, wait_until};
use crate::space::generate_photo;

const PHOTO_BYTES: usize = 700_000;

fn format_photo_key(index: u64) -> String {
    format!("patients/{index}/attachments/photo")
}

/// Seals each photo on its own, so that merges follow.
fn save_photos(server: &Node, author: &Node, indexes: std::ops::Range<u64>) {
    for index in indexes {
        author.save_write("PUT", &format!("patients/{index}"), &json!({"number": index}));
        author.save_attachment(&format_photo_key(index), generate_photo(PHOTO_BYTES, index));
        server.wait_until_sealed();
    }
}

/// A server that started earlier would be a standby first, and prefetch the photos (rules S2 and S9).
fn kill_and_wait_for_heartbeat_timeout(server: &mut Node) {
    server.kill();
    std::thread::sleep(std::time::Duration::from_secs(7));
}

fn get_restored_bytes(server: &Node) -> usize {
    server.wait_for_state("serving");
    server.get_status()["archive"]["restored_bytes"].as_u64().unwrap() as usize
}

/// Puts a directory in the place of each photo's stripe on the disk of `spare`, which therefore cannot complete them.
fn obstruct_photo_stripes(primary: &Node, spare: &Node) -> Vec<PathBuf> {
    let photos = measure_stripe_versions(primary).into_iter().filter(|&(_, size)| size > PHOTO_BYTES / 10);
    let paths = photos.map(|((path, _), _)| spare.data_directory.join("stripes").join(path.file_name().unwrap()));
    paths.inspect(|path| std::fs::create_dir_all(path).unwrap()).collect()
}

#[test]
fn deferred_attachments_answer_restoring_while_records_are_served() {
    check_partial_copy("full", "--defer-attachments");
}

#[test]
fn an_unconfigured_spare_serves_records_once_the_photos_are_verified_in_place() {
    check_partial_copy("records", "");
}

fn check_partial_copy(policy: &str, spare_arguments: &str) {
    let (mut site, mut primary, devices) = Site::start(7);
    save_photos(&primary, &devices[0], 0..6);
    site.run_command(&format!("site set restore-policy {policy} --data-dir primary"));
    wait_until("the photos have digests", || primary.get_status()["archive"]["undigested_bytes"] == 0);
    primary.kill();
    // A first start creates the data directory.
    devices.iter().for_each(Node::pause);
    let mut spare = site.create_server("spare", &format!("--seal-interval 1s {spare_arguments}"));
    spare.start();
    spare.wait_for_state("electing");
    kill_and_wait_for_heartbeat_timeout(&mut spare);
    let obstructions = obstruct_photo_stripes(&primary, &spare);
    devices.iter().for_each(Node::resume);
    spare.start();

    // Under `records`, a spare starts to pull the photos while a device is late.
    assert!(get_restored_bytes(&spare) < PHOTO_BYTES / 10 || policy == "records");
    assert_eq!(devices[1].read_confirmed("patients/5"), json!({"number": 5}));

    let (code, body) = devices[1].send_get(&format!("/v1/records/{}", format_photo_key(5)));
    assert_eq!((code, &body["error"]), (503, &json!("restoring")));
    spare.wait_for_page_text("Keep all phones and tablets on");
    site.assert_command_fails("export --data-dir spare --output export", "has not copied stripe");
    site.assert_command_fails("drill --data-dir spare", "still copying its history");
    site.assert_command_fails("backup --data-dir spare --output backup", "lacks stripes");

    obstructions.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    assert!(devices[1].read_attachment(&format_photo_key(5)) == Some(generate_photo(PHOTO_BYTES, 5)));

    save_photos(&spare, &devices[0], 6..8);
    wait_until("every attachment is restored", || spare.get_status()["archive"]["deferred_attachments"].is_null());
    for index in 0..8 {
        assert!(devices[2].read_attachment(&format_photo_key(index)) == Some(generate_photo(PHOTO_BYTES, index)));
    }
    site.run_command("drill --data-dir spare");
}

#[test]
fn photos_in_subpages_of_the_manifest_are_rebuilt_drilled_and_backed_up() {
    // Half of a subpage is 128 stripes, and a chunk of 64 KiB has its own.
    let (photo_count, photo_bytes) = (140, 66_000);
    let (mut site, mut primary, devices) = Site::start_with_server_arguments(7, "--seal-interval 1h");
    for index in 0..photo_count {
        let author = &devices[index as usize % devices.len()];
        author.save_attachment(&format_photo_key(index), generate_photo(photo_bytes, index));
    }
    primary.kill();
    // Its first seal takes all photos into one segment.
    let mut second = site.start_spare("second");
    second.wait_for_state("serving");
    second.wait_until_sealed();
    second.kill();

    let third = site.start_spare("third");
    third.wait_for_state("serving");

    site.run_command("drill --data-dir third");
    site.run_command("backup --data-dir third --output backup --verify");
    for index in [0, 70, photo_count - 1] {
        assert!(devices[1].read_attachment(&format_photo_key(index)) == Some(generate_photo(photo_bytes, index)));
    }
}

#[test]
fn a_candidate_without_a_quorum_defers_attachments() {
    let (mut site, mut primary, devices) = Site::start(7);
    save_photos(&primary, &devices[0], 0..1);
    kill_and_wait_for_heartbeat_timeout(&mut primary);
    devices[3..].iter().for_each(Node::pause);
    let mut spare = site.create_server("spare", "--defer-attachments");
    spare.start();
    wait_until("the candidate's prefetch has ended", || {
        let status = spare.get_status();
        status["needed_devices"]["is_sufficient"] == true && status["prefetch"]["progress"].is_null()
    });
    assert_eq!(spare.get_status()["prefetch"]["position"], 0);

    devices[3..].iter().for_each(Node::resume);

    assert!(get_restored_bytes(&spare) < PHOTO_BYTES / 10);
    assert!(devices[1].read_attachment(&format_photo_key(0)) == Some(generate_photo(PHOTO_BYTES, 0)));
}

#[test]
fn a_download_continues_after_a_server_restart() {
    let (_site, mut primary, devices) = Site::start_with_server_arguments(7, "");
    // The size exceeds the socket buffers, so that most chunks are read after the kill.
    let (key, photo) = (format_photo_key(0), generate_photo(12_000_000, 0));
    devices[0].save_attachment(&key, photo.clone());
    let response = wait_for_value("the download starts", || {
        let request = devices[1].build_request("GET", &format!("/v1/records/{key}?consistency=confirmed"));
        request.send().unwrap().error_for_status().ok()
    });
    primary.kill();
    let download = std::thread::spawn(|| response.bytes().unwrap());
    devices[1].wait_for_state("offline");

    primary.start();

    assert!(download.join().unwrap() == photo);
}

/// Returns the size of each stripe file of `server`, by its path and modification time.
fn measure_stripe_versions(server: &Node) -> BTreeMap<(PathBuf, SystemTime), usize> {
    let paths = pallas_net::files::list_directory(&server.data_directory.join("stripes")).unwrap();
    let measure_file = |path: PathBuf| {
        let metadata = path.metadata().ok()?;
        Some(((path, metadata.modified().unwrap()), metadata.len() as usize))
    };
    paths.into_iter().filter_map(measure_file).collect()
}

#[test]
fn an_old_disk_supplies_its_photos_after_merges() {
    let (mut site, mut primary, devices) = Site::start(7);
    save_photos(&primary, &devices[0], 0..3);
    primary.kill();
    let mut spare = site.start_spare("spare");
    save_photos(&spare, &devices[0], 3..7);
    wait_until("the old segments are merged with new ones", || {
        spare.get_status()["archive"]["segment_count"].as_u64() <= Some(3)
    });
    kill_and_wait_for_heartbeat_timeout(&mut spare);
    let old_stripes = measure_stripe_versions(&primary);

    primary.start();

    let restored_bytes = get_restored_bytes(&primary);
    // `restored_bytes` includes redundant fragments, whose number depends on the devices' response times.
    assert!(restored_bytes >= 4 * PHOTO_BYTES, "{restored_bytes}");
    let mut written_stripes = measure_stripe_versions(&primary);
    written_stripes.retain(|version, _| !old_stripes.contains_key(version));
    let written_bytes: usize = written_stripes.values().sum();
    assert!((4 * PHOTO_BYTES..4 * PHOTO_BYTES * 105 / 100).contains(&written_bytes), "{written_stripes:?}");
    assert!(devices[1].read_attachment(&format_photo_key(0)) == Some(generate_photo(PHOTO_BYTES, 0)));
}

/// Returns a serving spare that has deferred the photos of the records 0 and 1.
fn start_deferring_spare() -> (Site, Node, Vec<Node>) {
    let (mut site, mut primary, devices) = Site::start(7);
    save_photos(&primary, &devices[0], 0..2);
    kill_and_wait_for_heartbeat_timeout(&mut primary);
    let mut spare = site.create_server("spare", "--seal-interval 1s --defer-attachments");
    spare.start();
    assert!(get_restored_bytes(&spare) < PHOTO_BYTES / 10);
    (site, spare, devices)
}

#[test]
fn a_record_is_erased_while_its_attachment_is_deferred() {
    let (site, spare, devices) = start_deferring_spare();

    site.run_command("erase --fleet-dir fleet --site north --data-dir spare patients 0");

    assert_eq!(devices[1].read_attachment(&format_photo_key(0)), None);
    wait_until("every attachment is restored", || spare.get_status()["archive"]["deferred_attachments"].is_null());
    wait_until("the erasure is complete", || {
        let markers = devices[1].retry_get("/v1/records/_erasures?consistency=confirmed").1;
        markers["items"][0]["value"]["is_complete"] == true
    });
    assert!(devices[2].read_attachment(&format_photo_key(1)) == Some(generate_photo(PHOTO_BYTES, 1)));
}

#[test]
fn the_lost_file_of_an_attachment_that_was_deferred_is_computed_again() {
    let (site, spare, devices) = start_deferring_spare();
    wait_until("every attachment is restored", || spare.get_status()["archive"]["deferred_attachments"].is_null());

    for entry in std::fs::read_dir(site.get_path("spare/records/values")).unwrap() {
        std::fs::remove_file(entry.unwrap().path()).unwrap();
    }

    site.run_command("export --data-dir spare --output export");
    assert!(devices[1].read_attachment(&format_photo_key(0)) == Some(generate_photo(PHOTO_BYTES, 0)));
}
