//! Attachments that a device has viewed, or that its subscriptions hold, are available without a server.

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};
use crate::space::generate_photo;

/// Two chunks.
const PHOTO_BYTES: usize = 400_000;

fn format_key(id: &str) -> String {
    format!("patients/{id}/attachments/photo")
}

fn save_patient(author: &Node, id: &str, ward: u32, photo_seed: u64) {
    author.save_write("PUT", &format!("patients/{id}"), &json!({"ward": ward}));
    author.save_attachment(&format_key(id), generate_photo(PHOTO_BYTES, photo_seed));
}

fn subscribe(device: &Node, body: Value) {
    let (code, body) = device.send_request("PUT", "/v1/subscriptions/ward", &body);
    assert_eq!(code, 200, "{body}");
}

/// Waits until the subscription has all saved writes, and `photo_count` photos.
fn wait_until_held(server: &Node, device: &Node, photo_count: usize) {
    let saved_position = server.get_status()["saved_position"].as_u64();
    wait_until("the subscription holds its photos", || {
        let (_, status) = device.send_get("/v1/subscriptions/ward");
        let attachments = &status["attachments"];
        status["position"].as_u64() >= saved_position
            && (&attachments["complete"], &attachments["stored_count"]) == (&json!(true), &json!(photo_count))
            && attachments["stored_bytes"] == photo_count * PHOTO_BYTES
    });
}

/// Returns the seed of the photo that `device` serves for each of `ids`, after a restart without a server.
fn read_offline_seeds<const COUNT: usize>(
    server: &Node,
    device: &mut Node,
    ids: [&str; COUNT],
) -> [Option<u64>; COUNT] {
    server.pause();
    device.kill();
    device.start();
    let seeds = ids.map(|id| {
        let response = device.build_request("GET", &format!("/v1/records/{}", format_key(id))).send().unwrap();
        let photo = response.status().is_success().then(|| response.bytes().unwrap())?;
        Some((0..20).find(|&seed| photo == generate_photo(PHOTO_BYTES, seed)).expect("a whole photo"))
    });
    server.resume();
    seeds
}

fn get_cache_bytes(device: &Node) -> usize {
    device.get_status()["storage"]["cache_bytes"].as_u64().unwrap() as usize
}

#[test]
fn a_subscription_holds_the_newest_photos_of_its_records_and_follows_their_changes() {
    let (mut site, server, devices) = Site::start(7);
    let index = json!({"collection": "patients", "field": "ward"});
    assert!(devices[0].send_request("PUT", "/v1/indexes/ward", &index).0 < 300);
    for (seed, (id, ward)) in (0..).zip([("old", 1), ("a", 1), ("b", 1), ("c", 1), ("outside", 2)]) {
        save_patient(&devices[0], id, ward, seed);
    }
    // The evictable cache of this device has space for one photo.
    let mut phone = site.start_device("--storage-cap 8MB");
    subscribe(&phone, json!({"index": "ward", "equal": 1, "attachment_bytes": 3 * PHOTO_BYTES + 1000}));
    wait_until_held(&server, &phone, 3);
    assert!(phone.read_attachment(&format_key("outside")).is_some());
    let ids = ["old", "a", "b", "c"];
    assert_eq!(read_offline_seeds(&server, &mut phone, ids), [None, Some(1), Some(2), Some(3)]);

    devices[0].save_write("DELETE", &format_key("a"), &Value::Null);
    devices[0].save_write("DELETE", "patients/b", &Value::Null);
    wait_until_held(&server, &phone, 2);
    devices[0].save_attachment(&format_key("c"), generate_photo(PHOTO_BYTES, 13));
    save_patient(&devices[0], "new", 1, 14);
    wait_until_held(&server, &phone, 3);
    assert_eq!(
        read_offline_seeds(&server, &mut phone, ["old", "a", "b", "c", "new"]),
        [Some(0), None, None, Some(13), Some(14)]
    );

    wait_until_held(&server, &phone, 3);
    let held_bytes = get_cache_bytes(&phone);
    site.run_command("erase --fleet-dir fleet --site north --data-dir primary patients c");
    wait_until_held(&server, &phone, 2);
    wait_until("the erased chunks are gone", || get_cache_bytes(&phone) < held_bytes - PHOTO_BYTES * 9 / 10);
    assert_eq!(read_offline_seeds(&server, &mut phone, ["c", "new"]), [None, Some(14)]);

    subscribe(&phone, json!({"index": "ward", "equal": 1}));
    assert_eq!(phone.send_get("/v1/subscriptions/ward").1["attachments"], Value::Null);
    wait_until("the photos are released", || get_cache_bytes(&phone) < 2 * PHOTO_BYTES);
}

#[test]
fn a_viewed_photo_is_available_offline_beside_a_large_subscription() {
    let (mut site, server, devices) = Site::start(7);
    save_patient(&devices[0], "a", 1, 1);
    crate::snapshots::save_cards(&devices[0], "stock", 1000);
    // The subscription exceeds the share of the cache.
    let mut phone = site.start_device("--storage-cap 16MB");
    subscribe(&phone, json!({"collection": "stock"}));
    wait_until("the subscription is complete", || phone.send_get("/v1/subscriptions/ward").1["complete"] == true);

    assert!(phone.read_attachment(&format_key("a")).is_some());

    assert_eq!(read_offline_seeds(&server, &mut phone, ["a"]), [Some(1)]);
}
