//! The data in the formats of level 5 that the archive of a release holds.

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};
use crate::on_demand::wait_until_on_demand;
use crate::relay::{enrol_team, start_team_in_field};

/// These exceed the 64 MiB from which a segment has outlines.
const NOTE_COUNT: usize = 9_000;
const NOTE_LENGTH: usize = 8_000;
const PHOTO_BYTES: usize = 20_000;
const SUBSCRIBED_NOTES_PATH: &str = "/v1/records/notes?subscription=notes&prefix=n00&limit=100";

fn create_note(index: usize) -> Value {
    json!({"id": format!("n{index:04}"), "title": format!("title{index}"), "text": "n".repeat(NOTE_LENGTH)})
}

/// A seeded generator could give other bytes after an update of its library.
fn create_photo(name: &str) -> Vec<u8> {
    name.bytes().cycle().take(PHOTO_BYTES).collect()
}

fn format_photo_key(name: &str) -> String {
    format!("notes/n0001/attachments/{name}")
}

fn put_resource(device: &Node, path: &str, body: Value) {
    let (code, response) = device.send_request("PUT", path, &body);
    assert!(code < 300, "PUT {path}: {code} {response}");
}

/// Adds a second data key, blocks with outlines and index terms, content, a snapshot, and a copy whose author is gone.
pub fn add_sealed_data(site: &mut Site, primary: &Node, devices: &[Node]) {
    put_resource(&devices[0], "/v1/indexes/title?wait=saved", json!({"collection": "notes", "field": "title"}));
    let lines = String::from_iter((0..NOTE_COUNT).map(|index| format!("{}\n", create_note(index))));
    std::fs::write(site.get_path("notes.ndjson"), lines).unwrap();
    site.run_command("site set restore-policy on-demand --data-dir primary");
    site.run_command("import notes.ndjson --data-dir primary");
    std::fs::remove_file(site.get_path("notes.ndjson")).unwrap();
    devices[0].save_attachment(&format_photo_key("sealed"), create_photo("sealed"));
    primary.wait_until_sealed();
    wait_until_on_demand(site);

    site.run_command("site rekey --fleet-dir fleet --site north --output rekey.txt");
    site.run_command("site rekey --apply rekey.txt --data-dir primary");

    put_resource(&devices[3], "/v1/subscriptions/notes", json!({"collection": "notes", "prefix": "n00"}));
    wait_until("the subscription is complete", || devices[3].send_get("/v1/subscriptions/notes").1["complete"] == true);

    let mut team = enrol_team(site, ["author", "carrier"].map(str::to_owned));
    start_team_in_field(site, &mut team);
    let write_id = team[0].node.enqueue_write("PUT", "visits/carried", &json!({"ward": 2}));
    team[0].wait_for_copy_count(&write_id, 1);
    drop(team);
    std::fs::remove_dir_all(site.get_path("author")).unwrap();
}

pub fn add_unsealed_data(devices: &[Node]) {
    devices[1].save_attachment(&format_photo_key("unsealed"), create_photo("unsealed"));
}

pub fn add_pending_data(devices: &[Node]) {
    let path = format!("/v1/records/{}?background=true", format_photo_key("pending"));
    assert_eq!(devices[4].build_request("PUT", &path).body(create_photo("pending")).send().unwrap().status(), 202);
}

/// Asserts what the devices have without a server, and returns the started carrier.
pub fn open_offline(site: &mut Site, devices: &[Node]) -> Node {
    let (_, page) = devices[3].send_get(SUBSCRIBED_NOTES_PATH);
    let notes = page["items"].as_array().unwrap().iter().map(|item| item["value"].clone());
    assert!(notes.eq((0..100).map(create_note)), "the subscription lacks notes");
    let mut carrier = site.create_device("carrier", "");
    carrier.start();
    assert_eq!(carrier.get_status()["relay"]["carried_writes"], 1);
    carrier
}

pub fn assert_all_data(devices: &[Node]) {
    let reader = &devices[5];
    wait_until("the carried write is logged", || reader.read_confirmed("visits/carried") == json!({"ward": 2}));
    for name in ["sealed", "unsealed", "pending"] {
        let has_photo = || reader.read_attachment(&format_photo_key(name)) == Some(create_photo(name));
        wait_until(&format!("the photo {name} is readable"), has_photo);
    }
    for index in (0..NOTE_COUNT).step_by(1_000) {
        let (_, page) =
            reader.retry_get(&format!("/v1/indexes/title/records?equal=title{index}&consistency=confirmed"));
        assert_eq!(page["items"][0]["value"], create_note(index));
    }
}
