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

fn generate_record(byte_count: usize, seed: u64) -> Value {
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
fn an_attachment_beyond_the_limit_or_the_sites_room_is_refused_before_its_body() {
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
