//! Uploads whose calls fail, overlap or are repeated, and attachments of deleted records.

use std::io::{Read, Write};
use std::net::TcpStream;

use futures_util::FutureExt;
use pallas_device::{ATTACHMENT_CHUNK_BYTES, AttachmentKey, ClientError, Consistency, Device, DeviceOptions};
use pallas_net::fleet::FleetDirectory;
use pallas_wire::identity::{Access, Role};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Site, wait_until};

const CAP_BYTES: usize = 16 << 20;

async fn open_offline_device() -> (TempDir, Device) {
    let directory = TempDir::new().unwrap();
    let fleet = FleetDirectory::create(&directory.path().join("fleet")).unwrap();
    fleet.create_site("north").unwrap();
    let credential = fleet.issue_credential("north", Role::Device, "phone", Access::default()).unwrap();
    let mut options = DeviceOptions::new(credential, directory.path().join("phone"));
    (options.network.listen, options.network.multicast) = (([127, 0, 0, 1], 0).into(), false);
    options.storage_cap_bytes = CAP_BYTES as u64;
    (directory, Device::open(options).await.unwrap())
}

fn create_key() -> AttachmentKey {
    AttachmentKey::new("patients", "1", "photo")
}

fn generate_photo(byte_count: usize) -> Vec<u8> {
    let mut photo = vec![0; byte_count];
    StdRng::seed_from_u64(1).fill_bytes(&mut photo);
    photo
}

async fn read_photo(device: &Device) -> Option<Vec<u8>> {
    let attachment = device.get_attachment(&create_key(), Consistency::Available).await.unwrap().value?;
    let mut photo = Vec::new();
    while photo.len() < attachment.size {
        photo.extend(device.read_attachment(&attachment, photo.len()).await.unwrap());
    }
    Some(photo)
}

#[tokio::test]
async fn an_upload_continues_at_its_offset_after_each_cancelled_call() {
    let ((_directory, device), photo) = (open_offline_device().await, generate_photo(1_000_000));
    let mut upload = device.begin_attachment(create_key(), "image/jpeg").await.unwrap();
    for end in (100_000..=photo.len()).step_by(100_000) {
        upload.append_bytes(&photo[upload.stored_bytes()..end]).now_or_never();
        upload.append_bytes(&photo[upload.stored_bytes()..end]).await.unwrap();
    }
    upload.finish().await.unwrap();
    assert!(read_photo(&device).await == Some(photo));
}

#[tokio::test]
async fn a_finished_upload_neither_grows_nor_is_published_again() {
    let (_directory, device) = open_offline_device().await;
    let mut upload = device.begin_attachment(create_key(), "image/jpeg").await.unwrap();
    upload.append_bytes(&generate_photo(ATTACHMENT_CHUNK_BYTES)).await.unwrap();
    let upload_id = upload.upload_id().to_owned();
    let resume_upload = async || device.resume_attachment(create_key(), &upload_id).await.unwrap();
    let concurrent_upload = resume_upload().await;
    let write_id = upload.finish().await.unwrap();
    device.delete_attachment(&create_key()).await.unwrap();

    assert!(matches!(resume_upload().await.append_bytes(b"more").await, Err(ClientError::InvalidRequest(_))));
    for repeated_upload in [concurrent_upload, resume_upload().await] {
        assert_eq!(repeated_upload.finish().await, Ok(write_id));
    }
    assert!(read_photo(&device).await.is_none());
}

#[tokio::test]
async fn an_overlapping_request_does_not_set_an_upload_back() {
    let ((_directory, device), photo) = (open_offline_device().await, generate_photo(3 * ATTACHMENT_CHUNK_BYTES));
    let mut abandoned_upload = device.begin_attachment(create_key(), "image/jpeg").await.unwrap();
    let upload_id = abandoned_upload.upload_id().to_owned();
    device.resume_attachment(create_key(), &upload_id).await.unwrap().append_bytes(&photo).await.unwrap();
    abandoned_upload.append_bytes(&photo[..ATTACHMENT_CHUNK_BYTES]).await.unwrap();
    assert_eq!(device.resume_attachment(create_key(), &upload_id).await.unwrap().stored_bytes(), photo.len());
}

#[tokio::test]
async fn of_two_overlapping_puts_of_an_attachment_the_later_one_stays() {
    for is_reordered in [false, true] {
        let ((_directory, device), mut uploads) = (open_offline_device().await, Vec::new());
        for photo in ["earlier", "later"] {
            let mut upload = device.begin_attachment(create_key(), "image/jpeg").await.unwrap();
            upload.append_bytes(photo.as_bytes()).await.unwrap();
            uploads.insert(if is_reordered { 0 } else { uploads.len() }, upload);
        }
        for upload in uploads {
            upload.finish_or_abort::<ClientError>(Ok(())).await.unwrap();
        }
        assert_eq!(read_photo(&device).await.unwrap(), b"later");
    }
}

#[tokio::test]
async fn a_refused_attachment_frees_the_outbox() {
    let (_directory, device) = open_offline_device().await;
    let put_photo =
        async |byte_count| device.put_attachment(create_key(), "image/jpeg", &generate_photo(byte_count)).await;
    assert_eq!(put_photo(CAP_BYTES).await, Err(ClientError::StorageFull));
    put_photo(1_000_000).await.unwrap();
    assert!(read_photo(&device).await == Some(generate_photo(1_000_000)));
}

#[test]
fn an_online_upload_exceeds_a_small_cap_although_fragments_fill_the_store() {
    let (mut site, _primary, devices) = Site::start_with_server_arguments(9, "--seal-interval 1s");
    let author = site.start_device("--storage-cap 4MB");
    author.save_write("PUT", "scans/a", &json!({}));
    let photo = generate_photo(6_000_000);
    author.save_attachment("scans/a/attachments/large", photo.clone());
    assert!(devices[0].read_attachment("scans/a/attachments/large") == Some(photo));
}

#[test]
fn an_attachment_is_hidden_exactly_while_its_record_is_deleted() {
    let (_site, _primary, devices) = Site::start(7);
    let (device, other) = (&devices[0], &devices[1]);
    let path = "/v1/records/patients/1/attachments/scan";
    let get_offline_status = || {
        device.send_request("POST", "/v1/host", &json!({"suspended": true}));
        let (code, _) = device.send_request("GET", path, &Value::Null);
        device.send_request("POST", "/v1/host", &json!({"suspended": false}));
        code
    };
    assert_eq!(device.read_confirmed("patients/1"), Value::Null);
    device.save_write("PUT", "patients/1/attachments/scan", &json!("scan"));
    assert_eq!(get_offline_status(), 200);
    device.save_write("DELETE", "patients/1", &Value::Null);
    assert_eq!(get_offline_status(), 404);
    assert_eq!(device.retry_get(&format!("{path}?consistency=confirmed")).0, 404);
    other.save_write("PUT", "patients/1/attachments/scan", &json!("late scan"));
    device.save_write("PUT", "patients/1", &json!({}));
    assert_eq!(get_offline_status(), 503);
    assert_eq!(device.retry_get(path), (200, json!("late scan")));
}

#[test]
fn the_attachments_of_a_record_are_never_missing_after_it_is_put_again() {
    let (_site, _primary, devices) = Site::start(7);
    let (device, path) = (&devices[0], "/v1/records/patients/1");
    device.save_write("PUT", "patients/1/attachments/scan", &json!("scan"));
    for deleter in devices[..2].iter().cycle().take(20) {
        deleter.save_write("DELETE", "patients/1", &Value::Null);
        assert_eq!(device.send_request("PUT", path, &json!({})).0, 202);
        let (code, page) = device.send_request("GET", &format!("{path}/attachments"), &Value::Null);
        assert!(code == 503 || page["complete"] == false || page["items"][0]["name"] == "scan", "{code} {page}");
        deleter.save_write("DELETE", "patients/1", &Value::Null);
        assert_eq!(device.send_request("PUT", path, &json!({})).0, 202);
        assert_ne!(device.send_request("GET", &format!("{path}/attachments/scan"), &Value::Null).0, 404);
    }
}

#[test]
fn a_request_is_refused_rather_than_changed() {
    let (_site, _primary, devices) = Site::start(7);
    for path in
        ["status?unknown=1", "subscriptions?unknown=1", "records/notes?consistency=confirmed&subscription=notes"]
    {
        assert_eq!(devices[0].send_request("GET", &format!("/v1/{path}"), &Value::Null).0, 400, "{path}");
    }
    let (path, content_type) = ("/v1/records/cards/1/attachments/scan", "application/pdf; name=résumé.pdf");
    devices[0].build_request("PUT", path).header("Content-Type", content_type.as_bytes()).body("scan").send().unwrap();
    let response = devices[0].build_request("GET", path).send().unwrap();
    assert_eq!(response.headers()["Content-Type"].as_bytes(), content_type.as_bytes());
}

#[test]
fn an_upload_continues_offline_and_finishes_once_although_the_cache_has_no_space() {
    let (mut site, _primary, devices) = Site::start_with_server_arguments(7, "--seal-interval 1s");
    let mut device = site.start_device("--storage-cap 16MB");
    let notes = Vec::from_iter(generate_photo(50_000).into_iter().map(u64::from));
    for index in 0..16 {
        devices[0].save_write("PUT", &format!("register/{index}"), &json!({"notes": notes}));
    }
    device.send_request("PUT", "/v1/subscriptions/register", &json!({"collection": "register"}));
    wait_until("the subscription is complete", || device.send_get("/v1/subscriptions/register").1["complete"] == true);
    let path = "/v1/records/patients/1/attachments/photo/uploads";
    let path = format!("{path}/{}", device.send_request("POST", path, &Value::Null).1["upload_id"].as_str().unwrap());
    let first_part = device.build_request("PUT", &format!("{path}?offset=0&more=true"));
    assert!(first_part.body(vec![0; ATTACHMENT_CHUNK_BYTES]).send().unwrap().status().is_success());
    wait_until("the outbox is empty", || device.get_status()["outbox_writes"] == 0);
    device.kill();
    device.start();
    device.send_request("POST", "/v1/host", &json!({"suspended": true}));

    // The interim response shows that the device has read the upload's progress, and waits for the body.
    let path = format!("{path}?offset={ATTACHMENT_CHUNK_BYTES}");
    let token = std::fs::read_to_string(device.data_directory.join("http-token")).unwrap();
    let headers = "Host: localhost\r\nContent-Length: 1\r\nExpect: 100-continue\r\nConnection: close";
    let mut stalled = TcpStream::connect(device.http_address).unwrap();
    write!(stalled, "PUT {path} HTTP/1.1\r\nAuthorization: Bearer {}\r\n{headers}\r\n\r\n", token.trim()).unwrap();
    stalled.peek(&mut [0]).unwrap();
    let (code, receipt) = device.send_request("PUT", &path, &json!(1));
    assert_eq!(code, 202, "{receipt}");
    device.send_request("POST", "/v1/host", &json!({"suspended": false}));
    device.save_attachment("patients/1/attachments/photo", b"later".to_vec());
    wait_until("the outbox is empty", || device.get_status()["outbox_writes"] == 0);

    // On a busy machine, the device may have closed the stalled request by now.
    _ = stalled.write_all(b"1").and_then(|()| stalled.read_to_end(&mut Vec::new()));
    device.save_write("PUT", "barrier/1", &json!({}));
    assert_eq!(devices[0].read_attachment("patients/1/attachments/photo"), Some(b"later".to_vec()));
}
