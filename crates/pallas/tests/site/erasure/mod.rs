//! `pallas erase`, and the removal of abandoned uploads.

mod attachments;
mod recoveries;
mod returning_data;
mod rewrites;

use std::io::Write;

use serde_json::json;

use crate::harness::{Node, Site, wait_until};
use crate::space::{begin_upload, fill_site_with_photos, generate_photo, get_shortage};

const SECRET: &str = "diagnosis-to-be-erased";
const PHOTO_BYTES: usize = 600_000;
const FLEET_AUTHORITY: &str = "--fleet-dir fleet --site north";

fn get_stored_bytes(server: &Node) -> usize {
    server.get_status()["archive"]["stored_bytes"].as_u64().unwrap() as usize
}

fn measure_stripe_files(site: &Site, directory: &str) -> usize {
    measure_files(site, &format!("{directory}/stripes"))
}

fn measure_files(site: &Site, directory: &str) -> usize {
    let files = std::fs::read_dir(site.get_path(directory)).into_iter().flatten();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len() as usize)).sum()
}

fn set_suspended(device: &Node, is_suspended: bool) {
    device.send_request("POST", "/v1/host", &json!({"suspended": is_suspended}));
    device.wait_for_state(if is_suspended { "offline" } else { "online" });
}

fn erase_patient(site: &Site, server: &Node, id: &str) -> String {
    site.run_command(&format!("erase patients {id} --data-dir {} {FLEET_AUTHORITY}", server.name))
}

fn has_secret_in_log(reader: &Node) -> bool {
    ["/v1/changes?limit=1000", "/v1/conflicts"].iter().any(|path| {
        let (code, body) = reader.retry_get(path);
        assert_eq!(code, 200, "{path}: {body}");
        body.to_string().contains(SECRET)
    })
}

/// Returns `is_complete` of each marker.
fn list_completions(reader: &Node) -> Vec<bool> {
    let (_, body) = reader.retry_get("/v1/records/_erasures?consistency=confirmed");
    body["items"].as_array().unwrap().iter().map(|item| item["value"]["is_complete"] == true).collect()
}

fn wait_until_complete(reader: &Node) {
    wait_until("every erasure is complete", || list_completions(reader).into_iter().min() == Some(true));
}

fn has_photo_fragments(device: &Node) -> bool {
    device.get_status()["storage"]["fragment_bytes"].as_u64().unwrap() > PHOTO_BYTES as u64 / 4
}

/// An online read would itself refresh the cache.
fn has_cached_secret(device: &Node) -> bool {
    set_suspended(device, true);
    let (_, body) = device.send_get("/v1/records/patients/1");
    set_suspended(device, false);
    body.to_string().contains(SECRET)
}

#[test]
fn an_erased_record_leaves_every_copy_and_does_not_return() {
    let (mut site, mut old_server, mut devices) = Site::start(8);
    for index in 1..=2 {
        let key = format!("patients/{index}");
        devices[0].save_write("PUT", &key, &json!({"note": if index == 1 { SECRET } else { "kept" }}));
        devices[0].save_attachment(&format!("{key}/attachments/photo"), generate_photo(PHOTO_BYTES, index));
        old_server.wait_until_sealed();
    }
    let edited_position = [1, 2, 3, 4]
        .map(|ward| devices[1].save_write("PATCH", "patients/1", &json!({"ward": ward}))["position"].take())[3]
        .clone();
    let past_export = format!("export --as-of {edited_position} --data-dir");
    old_server.wait_until_sealed();
    assert_eq!(devices[7].read_confirmed("patients/1")["note"], SECRET);
    assert!(has_cached_secret(&devices[7]));
    devices[7].kill();
    old_server.kill();
    let mut server = site.create_server("server", "--seal-interval 1s --backup-dir backup");
    server.start();
    server.wait_for_state("serving");
    let mut standby = site.start_spare("standby");
    for directory in ["standby", "backup"] {
        wait_until("the copy has both photos", || measure_stripe_files(&site, directory) > 2 * PHOTO_BYTES);
    }
    assert!(site.run_command(&format!("{past_export} server")).contains(SECRET));

    site.issue_credential("administrator", "nurse");
    site.run_command("site create south --fleet-dir fleet");
    site.assert_command_fails("erase patients 1 --data-dir server", "--credential");
    site.assert_command_fails("erase patients 1 --data-dir server --fleet-dir fleet --site south", "not signed by");
    site.assert_command_fails("erase patients 3 --data-dir server --credential nurse.credential", "misspelled");
    let command = "erase patients 1 --data-dir server --credential nurse.credential";
    assert!(site.run_command(&format!("{command} --dry-run")).contains("record versions: 5, attachments: 1"));
    assert_eq!(devices[2].read_confirmed("patients/1")["note"], SECRET);
    site.run_command(command);

    let assert_erased = |directory: &str, reader: &Node| {
        assert!(reader.read_confirmed("patients/1").is_null());
        for path in ["/v1/changes", "/v1/records/patients/1/history"] {
            let (code, body) = reader.retry_get(path);
            assert!(code == 200 && !body.to_string().contains(SECRET), "{path}: {body}");
        }
        assert!(!site.run_command(&format!("{past_export} {directory}")).contains(SECRET));
        let history = site.run_command(&format!("export --history --data-dir {directory}"));
        assert!(history.contains("kept") && !history.contains(SECRET));
        assert!(reader.read_attachment("patients/1/attachments/photo").is_none());
        assert!(reader.read_attachment("patients/2/attachments/photo") == Some(generate_photo(PHOTO_BYTES, 2)));
    };
    assert_erased("server", &devices[3]);
    assert_eq!(devices[3].retry_get("/v1/changes?collection=_erasures").1["items"][0]["device"], "nurse");
    for directory in ["server", "standby", "backup"] {
        wait_until(&format!("{directory} has one photo"), || {
            measure_stripe_files(&site, directory) < PHOTO_BYTES * 11 / 10
        });
    }
    devices[7].start();
    for device in &devices {
        wait_until(&format!("{} holds fragments of one photo", device.name), || {
            device.get_status()["storage"]["fragment_bytes"].as_u64().unwrap() < PHOTO_BYTES as u64 * 11 / 10
        });
        wait_until(&format!("{} has no cached copy", device.name), || !has_cached_secret(device));
    }
    standby.kill();
    server.kill();
    old_server.start();
    old_server.wait_for_state("serving");
    assert_erased("primary", &devices[4]);
    wait_until("the old disk has one photo", || measure_stripe_files(&site, "primary") < PHOTO_BYTES * 11 / 10);
}

#[test]
fn a_spare_completes_an_interrupted_erasure() {
    let (mut site, mut primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"note": SECRET}));
    let fleet = pallas_net::fleet::FleetDirectory::open(&site.get_path("fleet")).unwrap();
    let key = pallas_codec::entry::RecordKey { collection: "patients".into(), id: "1".into() };
    let order = fleet.sign_erasure(&fleet.get_site("north").unwrap(), pallas_wire::erasure::ErasureTarget::Record(key));
    pallas_server::admin::AdminClient::connect(&primary.data_directory).unwrap().begin_erasure(order, false).unwrap();
    devices[1].save_write("PUT", "patients/1", &json!({"note": "written after the erasure"}));
    primary.kill();

    let _spare = site.start_spare("spare");

    wait_until("the history lacks the value", || !devices[2].retry_get("/v1/changes").1.to_string().contains(SECRET));
    assert_eq!(devices[2].read_confirmed("patients/1"), json!({"note": "written after the erasure"}));
}

#[test]
fn erasing_deleted_attachments_ends_a_shortage() {
    let (site, primary, devices) = Site::start_with_arguments(7, "--seal-interval 1s", "--storage-cap 8MB");
    let photo_count = fill_site_with_photos(&primary, &devices);
    for index in 1..photo_count {
        devices[0].save_write("DELETE", &format!("patients/{index}/attachments/photo"), &json!(null));
    }
    let erase = |age: &str| {
        site.run_command(&format!(
            "erase --deleted-attachments --older-than {age} --data-dir primary {FLEET_AUTHORITY}"
        ))
    };

    assert!(erase("1day").contains("attachments: 0,"));
    assert!(erase("0s").contains(&format!("attachments: {},", photo_count - 1)));

    wait_until("the shortage has ended", || get_shortage(&primary).is_null());
    assert!(get_stored_bytes(&primary) < 250_000);
    assert!(devices[1].read_attachment("patients/0/attachments/photo") == Some(generate_photo(200_000, 0)));
}

#[test]
fn an_interrupted_upload_is_removed_and_a_resumable_one_is_kept() {
    let (_site, primary, devices) = Site::start(7);
    let uploads_path = "/v1/records/cards/2/attachments/scan/uploads";
    let upload_id = devices[0].send_request("POST", uploads_path, &json!(null)).1["upload_id"].take();
    let continue_upload = |query: &str| {
        let request =
            devices[0].build_request("PUT", &format!("{uploads_path}/{}?{query}", upload_id.as_str().unwrap()));
        request.body(generate_photo(PHOTO_BYTES, 0)).send().unwrap().error_for_status().unwrap();
    };
    continue_upload("more=true");
    let mut stream = begin_upload(&devices[0], 9_000_000);
    stream.write_all(&generate_photo(3_000_000, 1)).unwrap();
    wait_until("the first chunks are sealed", || get_stored_bytes(&primary) > 3_000_000);

    drop(stream);

    wait_until("the chunks are erased", || get_stored_bytes(&primary) < PHOTO_BYTES);
    continue_upload("wait=saved");
    assert!(devices[1].read_attachment("cards/2/attachments/scan") == Some(generate_photo(PHOTO_BYTES, 0)));
}
