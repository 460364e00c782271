//! Requests that do not deliver a value to the app, and so must not hide a conflict.

use pallas_device::ATTACHMENT_CHUNK_BYTES;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_until};

fn send_request(device: &Node, method: &str, path: &str, range: &str) -> u16 {
    let response = device.build_request(method, &format!("/v1/{path}")).header("Range", range).send().unwrap();
    let code = response.status().as_u16();
    response.bytes().map(|_| code).unwrap()
}

#[test]
fn a_head_request_does_not_count_as_a_read() {
    let (_site, _primary, devices) = Site::start(7);
    devices[0].send_request("PUT", "/v1/indexes/ward", &json!({"collection": "patients", "field": "ward"}));
    let photo_key = "patients/1/attachments/photo";
    let requests = [
        ("patients/1", "records/patients/1"),
        ("patients/1", "records/patients"),
        ("patients/1", "indexes/ward/records"),
        (photo_key, "records/patients/1/attachments"),
        (photo_key, "records/patients/1/attachments/photo"),
    ];
    let mut counter = 0..;
    for (key, path) in requests {
        for (method, expected) in [("HEAD", "overwrote"), ("GET", "applied")] {
            devices[0].save_write("PUT", key, &json!({"ward": counter.next()}));
            let path = format!("{path}?consistency=confirmed");
            wait_until("the read succeeds", || send_request(&devices[1], method, &path, "") == 200);
            let receipt = devices[1].save_write("PUT", key, &json!({"ward": counter.next()}));
            assert_eq!(receipt["outcome"], expected, "{method} {path}");
        }
    }
}

#[test]
fn a_deletion_is_listed_if_it_hides_an_attachment_that_the_app_has_not_read() {
    let (_site, _primary, devices) = Site::start(7);
    let [phone, other, ..] = &devices[..] else { unreachable!() };
    for (id, uploader, read_suffix, expected) in [
        ("unseen", other, None, "overwrote"),
        ("listed", other, Some("attachments"), "applied"),
        ("downloaded", other, Some("attachments/photo"), "applied"),
        ("own", phone, None, "applied"),
    ] {
        let key = format!("patients/{id}");
        other.save_write("PUT", &key, &json!({}));
        uploader.save_attachment(&format!("{key}/attachments/photo"), b"{}".to_vec());
        phone.read_confirmed(&key);
        if let Some(suffix) = read_suffix {
            let path = format!("records/{key}/{suffix}?consistency=confirmed");
            wait_until("the read succeeds", || send_request(phone, "GET", &path, "") == 200);
        }
        assert_eq!(phone.save_write("DELETE", &key, &Value::Null)["outcome"], expected, "{id}");
    }
    let conflicts = other.retry_get("/v1/conflicts").1;
    assert_eq!(Vec::from_iter(conflicts["items"].as_array().unwrap().iter().map(|item| &item["id"])), ["unseen"]);
}

#[test]
fn a_download_that_fails_does_not_count_as_a_read() {
    let (_site, _primary, devices) = Site::start(7);
    let (key, mut photo) = ("patients/1/attachments/photo", vec![0; 2 * ATTACHMENT_CHUNK_BYTES]);
    StdRng::seed_from_u64(1).fill_bytes(&mut photo);
    let path = format!("records/{key}?consistency=confirmed");
    for (range, expected_code, expected) in [("bytes=9999999-", 416, "overwrote"), ("bytes=1-", 206, "applied")] {
        devices[0].save_attachment(key, photo.clone());
        wait_until("the download ends", || send_request(&devices[1], "GET", &path, range) == expected_code);
        assert_eq!(devices[1].save_write("PUT", key, &json!({}))["outcome"], expected, "{range}");
    }

    // The refused request caches the descriptor and no chunk.
    devices[0].save_attachment(key, photo);
    wait_until("the range is refused", || send_request(&devices[1], "GET", &path, "bytes=9999999-") == 416);
    devices[1].send_request("POST", "/v1/host", &json!({"suspended": true}));
    assert_eq!(send_request(&devices[1], "GET", &format!("records/{key}"), ""), 503);
    devices[1].send_request("POST", "/v1/host", &json!({"suspended": false}));
    assert_eq!(devices[1].save_write("DELETE", key, &Value::Null)["outcome"], "overwrote");
}
