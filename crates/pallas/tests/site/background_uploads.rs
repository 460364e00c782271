//! Uploads with `background=true`, cancellation, and content that only an unsealed batch names.

use serde_json::{Value, json};

use crate::copies::{force_recovery, format_offline_export, start_new_devices, start_site};
use crate::harness::{Node, Site, wait_for_value, wait_until};
use crate::space::{generate_photo, get_shortage, set_suspended};

const PHOTO_KEY: &str = "patients/ada/attachments/wound";
/// The phone's own storage lets a full site place up to 2.3 MB more, so a photo that has to wait must exceed that.
const WAITING_PHOTO_BYTES: usize = 3_500_000;

fn put_photo(device: &Node, key: &str, query: &str, photo: Vec<u8>) -> (u16, Value) {
    let response = device.build_request("PUT", &format!("/v1/records/{key}?{query}")).body(photo).send().unwrap();
    (response.status().as_u16(), response.json().unwrap())
}

/// Returns the id of the write.
fn enqueue_photo(device: &Node, key: &str, query: &str, photo: Vec<u8>) -> String {
    let (code, body) = put_photo(device, key, query, photo);
    assert_eq!(code, 202, "{body}");
    body["write_id"].as_str().unwrap().to_owned()
}

fn list_uploads(device: &Node) -> Vec<Value> {
    device.send_get("/v1/uploads").1["items"].as_array().unwrap().clone()
}

fn cancel_upload(device: &Node, upload: &Value) -> u16 {
    let path = format!("/v1/uploads/{}", upload["upload_id"].as_str().unwrap());
    device.build_request("DELETE", &path).send().unwrap().status().as_u16()
}

fn list_placeholder_names(reader: &Node) -> Vec<Value> {
    let (_, mut body) = reader.retry_get("/v1/records/patients/ada/uploads?consistency=confirmed");
    body["items"].as_array_mut().unwrap().iter_mut().map(|item| item["name"].take()).collect()
}

fn get_outbox_bytes(device: &Node) -> u64 {
    device.get_status()["storage"]["outbox_bytes"].as_u64().unwrap()
}

/// Returns a site without space for photos, and its phone, which has taken the photos that `take_photos` takes offline.
fn start_full_site(phone_cap: &str, take_photos: impl FnOnce(&Node)) -> (Site, Node, Vec<Node>, Node) {
    let (mut site, primary, devices) = Site::start_with_arguments(7, "--seal-interval 1s", "--storage-cap 8MB");
    let mut phone = site.start_device(&format!("--storage-cap {phone_cap}"));
    phone.save_write("PUT", "visits/first", &json!({}));
    set_suspended(&phone, true);
    take_photos(&phone);
    phone.kill();
    // The absent phone counts for the announced space, so the last photos are accepted and cannot be placed.
    for index in (0..).take_while(|_| get_shortage(&primary) != "attachments") {
        let (device, key) = (&devices[index % devices.len()], format!("patients/{index}/attachments/photo"));
        put_photo(device, &key, "background=true", generate_photo(200_000, index as u64));
        wait_until("the photo is placed or waits for space", || {
            list_uploads(device).is_empty() || get_shortage(&primary) == "attachments"
        });
    }
    phone.start();
    phone.wait_for_state("online");
    (site, primary, devices, phone)
}

fn add_space(site: &mut Site) -> Vec<Node> {
    Vec::from_iter((0..7).map(|_| site.start_device("")))
}

#[test]
fn records_pass_a_background_photo_that_waits_for_space_and_others_see_its_placeholder() {
    let photo = generate_photo(WAITING_PHOTO_BYTES, 1);
    let (mut site, _primary, devices, phone) =
        start_full_site("32MB", |phone| drop(enqueue_photo(phone, PHOTO_KEY, "background=true", photo.clone())));

    phone.save_write("PUT", "visits/second", &json!({"ward": 1}));

    assert_eq!(list_placeholder_names(&devices[0]), ["wound"]);
    let (code, body) = devices[0].retry_get(&format!("/v1/records/{PHOTO_KEY}"));
    assert_eq!((code, &body["error"]), (404, &json!("not_uploaded")));
    let own_copy = phone.build_request("GET", &format!("/v1/records/{PHOTO_KEY}")).send().unwrap().bytes().unwrap();
    assert!(own_copy == photo);

    let _added = add_space(&mut site);

    assert!(wait_for_value("the photo is uploaded", || devices[0].read_attachment(PHOTO_KEY)) == photo);
    assert_eq!(list_placeholder_names(&devices[0]), [Value::Null; 0]);
    wait_until("the phone has dropped the photo", || {
        list_uploads(&phone).is_empty() && get_outbox_bytes(&phone) < 100_000
    });
}

#[test]
fn a_completion_overrides_no_later_upload_or_deletion() {
    let keys = ["replaced", "deleted", "kept"].map(|name| format!("patients/ada/attachments/{name}"));
    let (mut site, _primary, devices, phone) = start_full_site("56MB", |phone| {
        keys.iter()
            .for_each(|key| drop(enqueue_photo(phone, key, "background=true", generate_photo(WAITING_PHOTO_BYTES, 1))));
    });
    phone.save_write("PUT", "visits/second", &json!({}));
    assert_eq!(list_placeholder_names(&devices[0]), ["deleted", "kept", "replaced"]);

    devices[0].save_attachment(&keys[0], "newer".into());
    devices[0].save_write("DELETE", &keys[1], &Value::Null);
    assert_eq!(list_placeholder_names(&devices[0]), ["kept"]);
    let _added = add_space(&mut site);

    wait_until("the phone has uploaded all", || list_uploads(&phone).is_empty());
    let actual = keys.map(|key| devices[1].read_attachment(&key));
    assert!(actual == [Some("newer".into()), None, Some(generate_photo(WAITING_PHOTO_BYTES, 1))]);
}

#[test]
fn a_phone_with_waiting_photos_accepts_records_and_saves_them_after_a_cancellation() {
    let mut write_ids = Vec::new();
    let (_site, primary, devices, phone) = start_full_site("28MB", |phone| {
        for index in 0.. {
            let (code, body) = put_photo(
                phone,
                &format!("patients/{index}/attachments/a"),
                "",
                generate_photo(WAITING_PHOTO_BYTES, index),
            );
            let Some(write_id) = body["write_id"].as_str() else { return assert_eq!(code, 507) };
            write_ids.push(write_id.to_owned());
        }
    });
    wait_until("the phone waits for space", || phone.get_status()["is_waiting_for_space"] == true);
    for index in 0..35 {
        devices[0].save_write(
            "PUT",
            &format!("stock/{index}"),
            &json!({"scan": hex::encode(generate_photo(5_000, index))}),
        );
    }
    primary.wait_until_sealed();

    let visit_ids = Vec::from_iter(
        (0..175).map(|index| phone.enqueue_write("PUT", &format!("visits/{index}"), &json!({"ward": 1}))),
    );

    let uploads = list_uploads(&phone);
    assert!(uploads.len() == write_ids.len() && uploads.len() >= 2, "{uploads:?}");
    assert!(uploads.iter().all(|upload| cancel_upload(&phone, upload) == 200));
    assert_eq!(phone.wait_until_saved(&visit_ids[174])["outcome"], "applied");
    assert!(write_ids.iter().all(|id| phone.wait_until_saved(id)["outcome"] == "conflict"));
    assert_eq!(devices[0].read_attachment("patients/0/attachments/a"), None);
    assert_eq!(cancel_upload(&phone, &uploads[0]), 404);
    wait_until("the space is free", || get_outbox_bytes(&phone) < 100_000);
}

#[test]
fn a_background_photo_outlasts_a_restart_unless_it_is_cancelled_replaced_or_erased() {
    let (site, _primary, mut devices) = Site::start(8);
    let mut author = devices.pop().unwrap();
    author.save_attachment(PHOTO_KEY, "earlier".into());
    set_suspended(&author, true);
    let keys = [PHOTO_KEY, "patients/eva/attachments/a", "patients/erased/attachments/a", "patients/eva/attachments/a"];
    for (seed, key) in (0..).zip(keys) {
        enqueue_photo(&author, key, "background=true", generate_photo(600_000, seed));
    }
    assert_eq!(cancel_upload(&author, &list_uploads(&author)[0]), 200);
    author.kill();
    devices[0].save_write("PUT", "patients/erased", &json!({}));
    site.run_command("erase patients erased --data-dir primary --fleet-dir fleet --site north");

    author.start();

    let (code, body) = put_photo(
        &author,
        "patients/omar/attachments/a",
        "background=true&wait=saved&timeout_ms=600000",
        vec![7; 10_000],
    );
    assert_eq!((code, &body["outcome"]), (200, &json!("applied")));
    let actual = [keys[0], keys[1], keys[2], "patients/omar/attachments/a"].map(|key| devices[0].read_attachment(key));
    assert!(actual == [Some("earlier".into()), Some(generate_photo(600_000, 3)), None, Some(vec![7; 10_000])]);
    assert_eq!(list_placeholder_names(&devices[0]), [Value::Null; 0]);
    assert!(site.run_command("export --history --data-dir primary").len() < 600_000 * 3 / 2);
}

#[test]
fn a_background_photo_is_saved_if_its_replacement_is_cancelled_and_else_is_never_sent() {
    let (_site, _primary, devices) = Site::start(7);
    let author = &devices[1];
    author.save_attachment(PHOTO_KEY, "earlier".into());
    set_suspended(author, true);
    let cases = [("background=true", true), ("", true), ("background=true", false), ("", false)];
    let get_key = |index: usize| format!("patients/ada/attachments/{index}");
    for (index, (query, is_cancelled)) in cases.into_iter().enumerate() {
        enqueue_photo(author, &get_key(index), "background=true", generate_photo(300_000, 1));
        enqueue_photo(author, &get_key(index), query, generate_photo(400_000, 2));
        let is_replacement =
            |upload: &Value| upload["name"].as_str() == Some(&index.to_string()) && upload["size"] != 300_000;
        let replacement = list_uploads(author).into_iter().find(is_replacement).unwrap();
        assert!(!is_cancelled || cancel_upload(author, &replacement) == 200);
    }

    set_suspended(author, false);

    wait_until("the author has uploaded all", || list_uploads(author).is_empty());
    for (index, (_, is_cancelled)) in cases.into_iter().enumerate() {
        let expected = if is_cancelled { generate_photo(300_000, 1) } else { generate_photo(400_000, 2) };
        assert!(devices[0].read_attachment(&get_key(index)) == Some(expected), "{index}");
    }
    // Only the last write of the cancelled ordinary upload.
    assert_eq!(author.send_get("/v1/writes?state=rejected").1["items"].as_array().unwrap().len(), 1);
}

#[test]
fn a_background_photo_that_exceeds_the_store_is_refused_and_leaves_nothing() {
    let (_site, _primary, devices) = Site::start_with_arguments(7, "--seal-interval 1s", "--storage-cap 8MB");
    set_suspended(&devices[0], true);

    let (code, body) = put_photo(&devices[0], PHOTO_KEY, "background=true", generate_photo(4_000_000, 1));

    assert_eq!((code, &body["error"], get_outbox_bytes(&devices[0])), (507, &json!("storage_full"), 0));
}

#[test]
fn a_spare_pulls_the_content_of_unsealed_batches_and_its_seal_places_none_again() {
    let (mut site, mut primary, mut devices) = start_site("");
    let photos = [700_000, 10_000].map(|size| (format!("patients/{size}/attachments/a"), generate_photo(size, 1)));
    photos.iter().for_each(|(key, photo)| devices[0].save_attachment(key, photo.clone()));
    assert!(primary.get_status()["archive"]["space"]["unsealed_bytes"].as_u64().unwrap() < 50_000);
    // Without the author, only the stripes have the photos.
    devices.remove(0);
    primary.kill();

    let mut spare = site.start_spare("spare");

    devices[0].save_write("PUT", "visits/1", &json!({}));
    spare.wait_until_sealed();
    assert!(spare.get_status()["archive"]["traffic"]["seal"].as_u64().unwrap() < 200_000);
    spare.kill();
    let _second = site.start_spare("second");
    assert!(photos.iter().all(|(key, photo)| devices[1].read_attachment(key).as_ref() == Some(photo)));
}

#[test]
fn a_backup_has_the_content_of_unsealed_batches() {
    let (mut site, mut primary, devices) = start_site("");
    devices[0].save_attachment(PHOTO_KEY, generate_photo(300_000, 1));
    let expected = site.run_command("export --data-dir primary");
    site.run_command("backup --data-dir primary --output running");
    drop(devices);
    primary.kill();
    site.run_command("backup --data-dir primary --output stopped");

    for directory in ["primary", "running", "stopped"] {
        assert!(site.run_command(&format_offline_export(directory)) == expected, "{directory}");
    }

    let mut spare = site.create_server("spare", "--seed-dir stopped");
    spare.start();
    let devices = start_new_devices(&mut site, &spare);
    force_recovery(&site, &spare);
    assert!(devices[0].read_attachment(PHOTO_KEY) == Some(generate_photo(300_000, 1)));
}
