//! An attachment is whole or unlisted.

use serde_json::json;

use super::{FLEET_AUTHORITY, PHOTO_BYTES, erase_patient, set_suspended};
use crate::harness::{Node, Site};
use crate::space::generate_photo;

fn count_attachments(reader: &Node, id: &str) -> usize {
    let (_, body) = reader.retry_get(&format!("/v1/records/patients/{id}/attachments"));
    body["items"].as_array().unwrap().len()
}

/// Uploads the first chunks of a scan, and returns a function that finishes it and returns the id of the final write.
fn start_upload<'a>(author: &'a Node, id: &str) -> impl Fn() -> String + use<'a> {
    let path = format!("/v1/records/patients/{id}/attachments/scan/uploads");
    let upload_id = author.send_request("POST", &path, &json!(null)).1["upload_id"].take();
    let send_part = move |query: &str| -> serde_json::Value {
        let request = author.build_request("PUT", &format!("{path}/{}?{query}", upload_id.as_str().unwrap()));
        request.body(generate_photo(PHOTO_BYTES, 0)).send().unwrap().error_for_status().unwrap().json().unwrap()
    };
    send_part("more=true");
    move || send_part("")["write_id"].as_str().unwrap().to_owned()
}

#[test]
fn an_upload_that_an_erasure_interrupts_or_precedes_is_not_listed() {
    let (site, primary, devices) = Site::start(8);
    let (author, reader) = (&devices[7], &devices[0]);
    let finish_functions = ["kept", "interrupted"].map(|id| start_upload(author, id));
    author.save_write("PUT", "patients/preceded", &json!({"ward": 1}));
    set_suspended(author, true);
    let [kept_id, interrupted_id] = finish_functions.map(|finish_upload| finish_upload());
    let preceded_id = start_upload(author, "preceded")();

    for id in ["interrupted", "preceded"] {
        erase_patient(&site, &primary, id);
    }
    set_suspended(author, false);

    let outcomes = [kept_id, interrupted_id, preceded_id].map(|id| author.wait_until_saved(&id)["outcome"].take());
    assert_eq!(outcomes, ["applied", "erased", "erased"]);
    assert_eq!(["kept", "interrupted", "preceded"].map(|id| count_attachments(reader, id)), [1, 0, 0]);
    assert!(reader.read_attachment("patients/kept/attachments/scan") == Some(generate_photo(PHOTO_BYTES, 0)));
    assert!(site.run_command("export --history --data-dir primary").len() < PHOTO_BYTES * 3 / 2);
}

#[test]
fn the_attachment_of_a_deleted_record_counts_as_deleted() {
    let (site, _primary, devices) = Site::start(7);
    for id in ["deleted", "restored"] {
        devices[0].save_write("PUT", &format!("patients/{id}"), &json!({"ward": 1}));
        devices[0].save_attachment(&format!("patients/{id}/attachments/photo"), id.into());
        devices[0].save_write("DELETE", &format!("patients/{id}"), &json!(null));
    }
    devices[0].save_write("PUT", "patients/restored", &json!({"ward": 1}));
    devices[0].save_attachment("patients/unwritten/attachments/photo", "photo".into());
    let count_exported_chunks = |options: &str| {
        site.run_command(&format!("export {options} --data-dir primary")).matches("ZGVsZXRlZA==").count()
    };
    assert_eq!(
        (count_attachments(&devices[1], "deleted"), count_exported_chunks(""), count_exported_chunks("--history")),
        (0, 0, 1)
    );

    site.run_command(&format!("erase --deleted-attachments --older-than 0s --data-dir primary {FLEET_AUTHORITY}"));

    assert_eq!(count_exported_chunks("--history"), 0);
    devices[0].save_write("PUT", "patients/deleted", &json!({"ward": 2}));
    assert_eq!(["deleted", "restored", "unwritten"].map(|id| count_attachments(&devices[1], id)), [0, 1, 1]);
    assert_eq!(devices[1].read_attachment("patients/restored/attachments/photo"), Some("restored".into()));
}
