//! Sites that mix this build with the previous release, whose program `PALLAS_PREVIOUS` names (rules U1 and U2).
//!
//! `.ci/steps/mixed-releases` builds that program and runs these tests with it.

use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc::{self, Sender, TryRecvError};
use std::thread::JoinHandle;

use reqwest::blocking::{Client, Response};
use serde_json::{Value, json};

use crate::compatibility::StoredSite;
use crate::harness::{Node, Site, wait_for_value, wait_until};

const DEVICE_COUNT: usize = 8;
/// The devices of the current release that format level 5 needs.
const MIN_VOTER_COUNT: usize = 7;

#[derive(Clone, Copy)]
enum Release {
    Previous,
    Current,
}

impl Release {
    fn get_program(self) -> PathBuf {
        match self {
            Self::Previous => std::env::var_os("PALLAS_PREVIOUS").expect("PALLAS_PREVIOUS is set").into(),
            Self::Current => env!("CARGO_BIN_EXE_pallas").into(),
        }
    }
}

struct MixedSite {
    devices: Vec<Node>,
    site: Site,
    saved_keys: Vec<String>,
}

fn create_value(key: &str) -> Value {
    json!({"key": key, "readings": Vec::from_iter(0..200)})
}

/// Starts `node` with the program of `release`, on the data directory that it has.
fn restart_node(node: &mut Node, release: Release) {
    node.kill();
    let mut command = Command::new(release.get_program());
    command.args(node.command.get_args()).current_dir(node.command.get_current_dir().unwrap());
    node.command = command;
    node.start();
}

impl MixedSite {
    fn start(server_release: Release, device_release: Release) -> (Self, Node) {
        let mut site = Site::create();
        site.program = device_release.get_program();
        let devices = Vec::from_iter((0..DEVICE_COUNT).map(|_| site.start_device("")));
        site.program = server_release.get_program();
        let mut primary = site.create_server("primary", "--seal-interval 1s");
        site.run_command("site init --credential primary.credential --data-dir primary");
        primary.start();
        primary.wait_for_state("serving");
        site.program = Release::Current.get_program();
        (Self { site, devices, saved_keys: Vec::new() }, primary)
    }

    fn start_spare(&mut self, name: &str, release: Release, seal_interval: &str) -> Node {
        let mut spare = self.site.create_server(name, &format!("--seal-interval {seal_interval}"));
        restart_node(&mut spare, release);
        spare
    }

    fn revoke_unused_credential(&self, server_name: &str) {
        self.site.issue_credential("device", "stolen");
        self.site.run_command(&format!("revoke stolen --fleet-dir fleet --site north --data-dir {server_name}"));
    }

    /// Saves one record on each device, and reads all records so far on the first and the last device.
    fn save_and_read_records(&mut self) {
        for device in &self.devices {
            let key = format!("visits/v-{}", self.saved_keys.len());
            device.save_write("PUT", &key, &create_value(&key));
            self.saved_keys.push(key);
        }
        for device in [&self.devices[0], &self.devices[DEVICE_COUNT - 1]] {
            self.saved_keys.iter().for_each(|key| assert_eq!(device.read_confirmed(key), create_value(key)));
        }
    }
}

/// An app that increments `stock/ors` without a pause, and repeats each request that a restart of its device interrupts.
struct Writer {
    /// The thread ends when this is dropped.
    stop_sender: Sender<()>,
    thread: JoinHandle<Vec<Value>>,
}

impl Writer {
    fn start(device: &Node) -> Self {
        let url = format!("http://{}/v1/records/stock/ors/increment?wait=saved&timeout_ms=200", device.http_address);
        let token = std::fs::read_to_string(device.data_directory.join("http-token")).unwrap();
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = std::thread::spawn(move || {
            let client = Client::builder().no_proxy().build().unwrap();
            let mut write_ids = Vec::new();
            while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
                let mut write: Value = wait_for_value(&format!("POST {url} succeeds"), || {
                    let request = client.post(&url).bearer_auth(token.trim()).json(&json!({"count": 1}));
                    let response = request.header("Idempotency-Key", write_ids.len()).send();
                    response.and_then(Response::error_for_status).and_then(Response::json).ok()
                });
                write_ids.push(write["write_id"].take());
            }
            write_ids
        });
        Self { stop_sender, thread }
    }

    /// Returns the ids of the accepted writes, in order.
    fn stop(self) -> Vec<Value> {
        drop(self.stop_sender);
        self.thread.join().unwrap()
    }
}

fn list_changes(device: &Node, collection: &str) -> Vec<Value> {
    let (mut changes, mut after) = (Vec::new(), json!(0));
    while !after.is_null() {
        let (_, mut page) = device.retry_get(&format!("/v1/changes?collection={collection}&limit=1000&after={after}"));
        changes.append(page["items"].as_array_mut().unwrap());
        after = page["next"].take();
    }
    changes
}

#[test]
#[ignore = "needs PALLAS_PREVIOUS"]
fn a_site_upgrades_one_node_at_a_time_under_load_with_a_rebuild_at_each_step() {
    use Release::{Current, Previous};
    let (mut site, mut server) = MixedSite::start(Previous, Previous);
    let photo = Vec::from_iter((0..20_000_u32).flat_map(|index| index.wrapping_mul(0x9E37_79B9).to_le_bytes()));
    let mut photo_keys = Vec::new();
    let mut rebuild_server = |site: &mut MixedSite, server: &mut Node, release| {
        let key = format!("scans/{}/attachments/photo", photo_keys.len());
        site.devices[photo_keys.len() % DEVICE_COUNT].save_attachment(&key, photo.clone());
        photo_keys.push(key);
        server.kill();
        std::fs::remove_dir_all(&server.data_directory).unwrap();
        restart_node(server, release);
        site.save_and_read_records();
        photo_keys.iter().for_each(|key| assert!(site.devices[0].read_attachment(key).unwrap() == photo, "{key}"));
    };
    site.devices[0].save_write("PUT", "stock/ors", &json!({"count": 0}));
    let writers = Vec::from_iter(site.devices.iter().map(Writer::start));

    for index in 0..DEVICE_COUNT {
        restart_node(&mut site.devices[index], Current);
        rebuild_server(&mut site, &mut server, [Current, Previous][index % 2]);
    }
    restart_node(&mut server, Current);
    site.save_and_read_records();
    rebuild_server(&mut site, &mut server, Current);
    site.site.run_command("site upgrade --data-dir primary --yes");
    rebuild_server(&mut site, &mut server, Current);

    let write_ids = Vec::from_iter(writers.into_iter().map(Writer::stop));
    site.save_and_read_records();
    assert_eq!(server.get_status()["releases"]["format_level"], 5);
    let changes = list_changes(&site.devices[0], "stock");
    for (device, expected_ids) in site.devices.iter().zip(&write_ids) {
        let increments = changes[1..].iter().filter(|change| change["device"] == device.name);
        assert_eq!(Vec::from_iter(increments.map(|change| change["write_id"].clone())), *expected_ids);
    }
    assert_eq!(site.devices[0].read_confirmed("stock/ors"), json!({"count": write_ids.concat().len()}));
}

#[test]
#[ignore = "needs PALLAS_PREVIOUS"]
fn servers_of_both_releases_rebuild_each_others_history_from_mixed_devices() {
    let (mut site, mut primary) = MixedSite::start(Release::Previous, Release::Previous);
    site.save_and_read_records();
    site.devices[..DEVICE_COUNT / 2].iter_mut().for_each(|device| restart_node(device, Release::Current));
    site.save_and_read_records();
    site.devices[0].wait_for_page_text("Voters online");
    primary.wait_until_sealed();
    primary.kill();

    let mut sealing_spare = site.start_spare("sealing", Release::Current, "1s");
    site.save_and_read_records();
    site.devices[DEVICE_COUNT - 1].wait_for_page_text("Voters online");
    site.revoke_unused_credential("sealing");
    let releases = sealing_spare.get_status()["releases"].take();
    assert_eq!(releases["format_level"], 4);
    assert_eq!(releases["device_counts"], json!({"0.4": 4, "0.5": 4}));
    sealing_spare.wait_until_sealed();
    sealing_spare.kill();

    for (name, release) in [("unsealed", Release::Current), ("previous", Release::Previous)] {
        let spare = site.start_spare(name, release, "1h");
        site.save_and_read_records();
        assert_eq!(spare.get_status()["revoked_keys"].as_array().unwrap().len(), 1);
    }
}

#[test]
#[ignore = "needs PALLAS_PREVIOUS"]
fn a_pending_write_knows_of_an_erasure_whichever_releases_accept_and_deliver_it() {
    use Release::{Current, Previous};
    for (server_release, accepting_release, delivering_release) in [
        (Previous, Previous, Current),
        (Previous, Current, Current),
        (Current, Previous, Previous),
        (Current, Previous, Current),
    ] {
        let (mut site, _primary) = MixedSite::start(server_release, accepting_release);
        site.site.program = server_release.get_program();
        let [other, .., phone] = &mut site.devices[..] else { unreachable!() };
        let erase_record = |id: &str| {
            other.save_write("PUT", &format!("patients/{id}"), &json!({}));
            site.site.run_command(&format!("erase patients {id} --data-dir primary --fleet-dir fleet --site north"));
        };
        erase_record("known");
        phone.send_request("POST", "/v1/host", &json!({"suspended": true}));
        let write_ids =
            ["known", "unknown"].map(|id| phone.enqueue_write("PUT", &format!("patients/{id}"), &json!({})));
        phone.kill();
        erase_record("unknown");

        restart_node(phone, delivering_release);

        assert_eq!(write_ids.map(|id| phone.wait_until_saved(&id)["outcome"].take()), ["applied", "erased"]);
    }
}

#[test]
#[ignore = "needs PALLAS_PREVIOUS"]
fn raising_the_format_level_excludes_the_previous_spare_and_no_device() {
    let (mut site, mut primary) = MixedSite::start(Release::Current, Release::Previous);
    site.devices[..2].iter_mut().for_each(|device| restart_node(device, Release::Current));
    site.save_and_read_records();
    let mut spare = site.start_spare("spare", Release::Previous, "1s");
    site.site.assert_command_fails("site upgrade --data-dir primary --yes", "the site has 2; upgrade more devices");
    for index in 2..MIN_VOTER_COUNT {
        restart_node(&mut site.devices[index], Release::Current);
        site.devices[index].save_write("PUT", &format!("upgrades/{index}"), &json!({}));
    }
    wait_until("the command lists the spare as excluded", || {
        site.site.run_command("site upgrade --data-dir primary").contains("Excluded: spare (release 0.4)")
    });
    assert_eq!(primary.get_status()["releases"]["format_level"], 4);

    assert!(site.site.run_command("site upgrade --data-dir primary --yes").contains("now has format level 5"));
    site.revoke_unused_credential("primary");
    let check = site.site.create_command("check --data-dir primary").output().unwrap();
    assert_eq!(check.status.code(), Some(1));
    assert!(String::from_utf8(check.stdout).unwrap().contains("too old to rebuild the site: spare."));
    assert_eq!(primary.get_status()["standbys"], json!([]));
    spare.wait_for_page_text("format version 5");
    site.save_and_read_records();
    primary.wait_until_sealed();
    site.save_and_read_records();
    primary.kill();

    restart_node(&mut spare, Release::Current);
    site.save_and_read_records();
    assert_eq!(spare.get_status()["releases"]["format_level"], 5);
    let old_device = &site.devices[MIN_VOTER_COUNT];
    old_device.wait_for_page_text("Voters online");
    assert_eq!(old_device.get_status()["is_voter"], false);
    assert_ne!(old_device.get_status()["storage"]["fragment_bytes"], 0);
    site.site.run_command("backup --data-dir spare --output backup");
    site.site.program = Release::Previous.get_program();
    for directory in ["primary", "backup"] {
        let command = format!("export --offline --credential primary.credential --data-dir {directory}");
        site.site.assert_command_fails(&command, "upgrade pallas");
    }
}

#[test]
#[ignore = "needs PALLAS_PREVIOUS"]
fn new_site_has_the_current_format_level_and_admits_previous_devices() {
    let (mut site, primary) = MixedSite::start(Release::Current, Release::Current);
    assert_eq!(primary.get_status()["releases"]["format_level"], 5);
    site.site.program = Release::Previous.get_program();
    site.devices.insert(0, site.site.start_device(""));
    site.save_and_read_records();
}

#[test]
#[ignore = "needs PALLAS_PREVIOUS"]
fn the_previous_release_refuses_an_index_on_several_fields_and_works_beside_a_schema() {
    let definition = json!({"collection": "visits", "field": ["ward", "key"]});
    let assert_refused = |(code, error): (u16, Value), expected: &str| {
        assert!(code == 400 && error["message"].as_str().unwrap().contains(expected), "{code} {error}");
    };
    let (mut site, _primary) = MixedSite::start(Release::Previous, Release::Current);
    site.save_and_read_records();
    assert_refused(site.devices[0].send_request("PUT", "/v1/indexes/list", &definition), "pallas site upgrade");
    let schema = json!({"required": ["key"]});
    assert_refused(site.devices[0].send_request("PUT", "/v1/schemas/visits", &schema), "pallas site upgrade");

    let (mut site, _primary) = MixedSite::start(Release::Current, Release::Current);
    site.site.program = Release::Previous.get_program();
    site.devices.push(site.site.start_device(""));
    assert_eq!(site.devices[0].send_request("PUT", "/v1/schemas/visits", &schema).0, 202);
    site.save_and_read_records();
    assert_eq!(site.devices[0].send_request("PUT", "/v1/indexes/list?wait=saved", &definition).0 / 100, 2);
    let query_index = |device: &Node| device.retry_get("/v1/indexes/list/records");
    assert_eq!(query_index(&site.devices[0]).1["items"].as_array().unwrap().len(), site.saved_keys.len());
    assert_refused(query_index(&site.devices[DEVICE_COUNT]), "needs release 0.5");
}

#[test]
#[ignore = "needs PALLAS_PREVIOUS"]
fn a_command_says_that_it_needs_a_server_of_its_release() {
    let (site, _primary) = MixedSite::start(Release::Previous, Release::Current);
    site.site.assert_command_fails("restore request --data-dir primary --output request", "its release is not this");
}

#[test]
#[ignore = "needs PALLAS_PREVIOUS"]
fn a_previous_server_keeps_level_2_or_3_beside_current_devices_until_it_is_upgraded() {
    for (release, level) in [("0.2.0", 2), ("0.3.0", 3)] {
        let (mut stored, mut server) = StoredSite::open(release, "server");
        for (server_release, expected_level) in
            [(Release::Previous, level), (Release::Current, 4), (Release::Previous, 4)]
        {
            restart_node(&mut server, server_release);
            stored.assert_all_records();
            server.wait_until_sealed();
            assert_eq!(server.get_status()["releases"]["format_level"], expected_level);
            // A server cannot go back, so the last one is a spare.
            if expected_level == 4 {
                server.kill();
                std::fs::remove_dir_all(stored.site.get_path("server")).unwrap();
            }
        }
    }
}
