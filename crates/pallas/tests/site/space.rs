//! Sites whose devices run out of space.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{Node, Site, TIMEOUT, wait_for_value, wait_until};

pub fn generate_photo(byte_count: usize, seed: u64) -> Vec<u8> {
    let mut photo = vec![0; byte_count];
    StdRng::seed_from_u64(seed).fill_bytes(&mut photo);
    photo
}

pub fn generate_record(byte_count: usize, seed: u64) -> Value {
    json!({"data": Alphanumeric.sample_string(&mut StdRng::seed_from_u64(seed), byte_count)})
}

/// Sends only the headers of an upload of `content_length` bytes, and returns the status line of the response.
fn announce_upload(device: &Node, content_length: u64) -> String {
    let mut status_line = String::new();
    BufReader::new(begin_upload(device, content_length)).read_line(&mut status_line).unwrap();
    status_line
}

pub fn begin_upload(device: &Node, content_length: u64) -> TcpStream {
    let token = std::fs::read_to_string(device.data_directory.join("http-token")).unwrap();
    let mut stream = TcpStream::connect(device.http_address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let headers = format!(
        "Host: {}\r\nAuthorization: Bearer {}\r\nContent-Length: {content_length}",
        device.http_address,
        token.trim()
    );
    write!(stream, "PUT /v1/records/cards/1/attachments/video HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    stream
}

pub fn get_shortage(server: &Node) -> Value {
    server.get_status()["archive"]["space"]["shortage"].take()
}

/// Saves photos of 200 kB as `patients/N/attachments/photo` until the site reports a shortage, and returns their count.
pub fn fill_site_with_photos(server: &Node, devices: &[Node]) -> usize {
    let indexes = (0..).take_while(|_| get_shortage(server) != "attachments");
    indexes
        .inspect(|&index| {
            devices[index % devices.len()]
                .save_attachment(&format!("patients/{index}/attachments/photo"), generate_photo(200_000, index as u64));
        })
        .count()
}

fn rebuild_without_two_devices(site: &mut Site, mut primary: Node, devices: &mut Vec<Node>) -> Node {
    primary.kill();
    devices.drain(..2);
    let spare = site.start_spare("spare");
    spare.wait_for_state("serving");
    spare
}

#[test]
fn an_attachment_beyond_the_limit_or_the_sites_space_is_refused_before_its_body() {
    let (mut site, primary, mut devices) = Site::start_with_server_arguments(7, "");
    assert!(announce_upload(&devices[2], 1 << 31).contains("413"));
    assert!(announce_upload(&devices[2], 100_000_000).contains("507"));

    let video = generate_photo(40_000_000, 1);
    devices[2].save_attachment("cards/1/attachments/video", video.clone());
    let _spare = rebuild_without_two_devices(&mut site, primary, &mut devices);
    devices[1].save_write("PUT", "cards/2", &json!({}));
    assert!(devices[1].read_attachment("cards/1/attachments/video") == Some(video));
}

#[test]
fn a_large_write_waits_for_space_without_blocking_other_devices() {
    let (mut site, mut primary, devices) = Site::start_with_arguments(7, "", "--storage-cap 8MB");
    let (author, scan) = (site.start_device(""), generate_record(12_000_000, 0));
    author.wait_for_state("online");
    let (code, body) = author.send_request("PUT", "/v1/records/scans/1", &scan);
    assert!(code == 507 && body["message"].as_str().unwrap().contains("the site's devices have room for"), "{body}");

    author.send_request("POST", "/v1/host", &json!({"suspended": true}));
    author.wait_for_state("offline");
    let write_id = author.enqueue_write("PUT", "scans/1", &scan);
    author.send_request("POST", "/v1/host", &json!({"suspended": false}));
    wait_until("the status reports the waiting write", || get_shortage(&primary) == "attachments");
    devices[0].save_write("PUT", "patients/1", &json!({}));
    primary.kill();
    primary.start();
    devices[0].save_write("PUT", "patients/2", &json!({}));

    let _large_devices = [(); 6].map(|()| site.start_device(""));
    author.wait_until_saved(&write_id);
}

#[test]
fn outboxes_that_filled_during_an_outage_drain() {
    let (mut site, mut primary, devices) = Site::start_with_arguments(7, "--seal-interval 1s", "--storage-cap 4MB");
    let (value, mut record_count) = (json!({"notes": "routine visit, no findings. ".repeat(140)}), 0);
    primary.kill();
    for (device, batch_size) in devices.iter().flat_map(|device| [(device, 100), (device, 1)]) {
        let create_write =
            |id: usize| json!({"collection": "visits", "id": id.to_string(), "op": "put", "value": value});
        while device
            .send_request(
                "POST",
                "/v1/batch",
                &json!({"writes": Vec::from_iter((record_count..record_count + batch_size).map(create_write))}),
            )
            .0
            == 202
        {
            record_count += batch_size;
        }
    }

    let _spare = site.start_spare("spare");

    for device in &devices {
        wait_until("the outbox is empty", || device.get_status()["outbox_writes"] == 0);
        device.save_write("PUT", "notes/1", &value);
    }
    assert_eq!(site.run_command("export --data-dir spare --collection visits").lines().count(), record_count);
}

#[test]
fn photos_leave_records_their_share_and_the_check_reports_the_shortage() {
    let (site, primary, devices) = Site::start_with_arguments(7, "", "--storage-cap 8MB");

    assert!(fill_site_with_photos(&primary, &devices) > 10);

    for device in &devices {
        assert!(announce_upload(device, 2_000_000).contains("507"));
        device.save_write("PUT", "notes/1", &generate_record(10_000, 0));
    }
    let check = site.create_command("check --data-dir primary").output().unwrap();
    assert!(!check.status.success() && String::from_utf8_lossy(&check.stdout).contains("no room for attachments"));
}

#[test]
fn a_full_site_rebuilds_and_saves_again_once_it_has_space() {
    let (mut site, primary, mut devices) = Site::start_with_arguments(7, "--seal-interval 1s", "--storage-cap 3MB");
    let mut saved_count = 0;
    let waiting_id = loop {
        let write_id =
            devices[6].enqueue_write("PUT", &format!("scans/{saved_count}"), &generate_record(30_000, saved_count));
        let is_saved = wait_for_value("the write is saved or the site is full", || {
            let is_saved = devices[6].send_get(&format!("/v1/writes/{write_id}")).1["state"] == "saved";
            (is_saved || get_shortage(&primary) == "records").then_some(is_saved)
        });
        if !is_saved {
            break write_id;
        }
        saved_count += 1;
    };
    assert!(saved_count > 40, "the site was full after {saved_count} writes");

    let _spare = rebuild_without_two_devices(&mut site, primary, &mut devices);

    for index in 0..saved_count {
        assert_eq!(devices[0].read_confirmed(&format!("scans/{index}")), generate_record(30_000, index));
    }
    let _new_devices = [(); 5].map(|()| site.start_device(""));
    devices[4].wait_until_saved(&waiting_id);
}

#[test]
fn a_rebuild_needs_no_space_for_a_second_copy_of_the_tail() {
    let (mut site, primary, mut devices) = Site::start_with_arguments(7, "--seal-interval 1h", "--storage-cap 8MB");
    wait_until("the ensemble has 7 members", || primary.get_status()["ensemble"].as_array().unwrap().len() == 7);
    // After the loss of two more devices, the first batch has fewer than k + 2f holders.
    devices[6].kill();
    devices[2].save_write("PUT", "scans/0", &generate_record(400_000, 0));
    devices[6].start();
    for index in 1..9 {
        devices[index as usize % 6].save_write("PUT", &format!("scans/{index}"), &generate_record(400_000, index));
    }

    let _spare = rebuild_without_two_devices(&mut site, primary, &mut devices);

    for index in 0..9 {
        assert!(devices[1].read_confirmed(&format!("scans/{index}")) == generate_record(400_000, index));
    }
}

fn list_findings(device: &Node) -> Vec<Value> {
    serde_json::from_value(device.send_get("/v1/status/findings").1).unwrap()
}

pub fn set_suspended(device: &Node, is_suspended: bool) {
    device.send_request("POST", "/v1/host", &json!({"suspended": is_suspended}));
    device.wait_for_state(if is_suspended { "offline" } else { "online" });
}

/// Puts a photo of `byte_count` bytes into the outbox of `device` while it is offline, and returns its write id.
fn take_photo_offline(device: &Node, byte_count: usize) -> String {
    set_suspended(device, true);
    let request = device.build_request("PUT", "/v1/records/patients/ada/attachments/wound");
    let body: Value = request.body(generate_photo(byte_count, 0)).send().unwrap().json().unwrap();
    set_suspended(device, false);
    body["write_id"].as_str().unwrap_or_else(|| panic!("expected a write id in {body}")).to_owned()
}

#[test]
fn copies_that_compress_together_reserve_their_size_in_a_segment() {
    let (mut site, primary, devices) = Site::start_with_arguments(7, "--seal-interval 1s", "--storage-cap 4MB");
    let (author, form) = (site.start_device(""), generate_record(100_000, 0));
    let create_batch = |copy_count: usize| {
        let create_write = |id: usize| json!({"collection": "forms", "id": id.to_string(), "op": "put", "value": form});
        json!({"writes": Vec::from_iter((0..copy_count).map(create_write))})
    };
    author.wait_for_state("online");
    author.wait_until_saved(author.send_request("POST", "/v1/batch", &create_batch(2)).1["write_id"].as_str().unwrap());
    assert_eq!(author.send_request("POST", "/v1/batch", &create_batch(120)).0, 507);

    set_suspended(&author, true);
    assert_eq!(author.send_request("POST", "/v1/batch", &create_batch(120)).0, 202);
    set_suspended(&author, false);

    wait_until("the batch waits", || primary.get_status()["archive"]["space"]["waiting_device_count"] == 1);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    primary.wait_until_sealed();
    assert_eq!(author.get_status()["pending_writes"], 1);
}

#[test]
fn only_its_own_device_warns_of_a_photo_that_waits_for_space() {
    let (mut site, primary, devices) = Site::start_with_arguments(7, "", "--storage-cap 8MB");
    let author = site.start_device("");

    take_photo_offline(&author, 12_000_000);

    wait_until("the author names the photo", || {
        list_findings(&author)[0]["details"][0].as_str().is_some_and(|text| text.contains("\"wound\" of patients/ada"))
    });
    assert_eq!(primary.get_status()["findings"][0]["headline"], "Work is being saved.");
    wait_until("another device reports no problem", || list_findings(&devices[0])[0]["level"] == "ok");
    devices[0].save_write("PUT", "patients/1", &json!({}));
}

#[test]
fn a_change_that_exceeds_the_cap_is_reported_as_too_large() {
    let mut site = Site::create();
    let device = site.start_device("--storage-cap 20MB");

    assert_eq!(device.send_request("PUT", "/v1/records/scans/1", &generate_record(15_000_000, 0)).0, 507);

    device.wait_for_page_text("This change was too large");
    assert!(!device.get_text("/").contains("This device cannot store work"));
    device.enqueue_write("PUT", "patients/1", &json!({}));
    wait_until("the finding ends", || !device.get_text("/").contains("This change was too large"));
}

/// Fills a site, and requires that `follow_advice` ends the shortage and all advice on storage.
fn check_storage_advice(follow_advice: impl FnOnce(&mut Site, &mut Vec<Node>, &Value)) {
    let (mut site, primary, mut devices) = Site::start_with_arguments(7, "--seal-interval 1s", "--storage-cap 8MB");
    let get_advice = || primary.get_status()["archive"]["readiness"]["advice"].as_array().cloned();
    let author = site.start_device("");
    let write_id = take_photo_offline(&author, 12_000_000);
    let advice = wait_for_value("the status advises storage for the shortage", || {
        let advice = get_advice().filter(|advice| advice.iter().any(|item| item.get("end_shortage").is_some()))?;
        advice.iter().find_map(|item| item.get("add_storage").cloned())
    });

    follow_advice(&mut site, &mut devices, &advice);

    author.wait_until_saved(&write_id);
    primary.wait_until_sealed();
    wait_until("the status has no advice", || get_advice().is_some_and(|advice| advice.is_empty()));
    devices[0].save_attachment("patients/1/attachments/photo", generate_photo(500_000, 1));
}

#[test]
fn adding_the_advised_devices_ends_a_shortage() {
    check_storage_advice(|site, devices, advice| {
        let arguments = format!("--storage-cap {}B", advice["cap_bytes"]);
        devices.extend((0..advice["device_count"].as_u64().unwrap()).map(|_| site.start_device(&arguments)));
    });
}

#[test]
fn raising_the_caps_as_advised_ends_a_shortage() {
    check_storage_advice(|site, devices, advice| {
        let arguments = format!("--storage-cap {}B", 8_000_000 + advice["added_cap_bytes"].as_u64().unwrap());
        for device in devices {
            *device = site.create_device(&device.name, &arguments);
            device.start();
        }
    });
}
