//! `pallas undo` and `pallas conflicts`.

use serde_json::{Value, json};

use super::{export_members, run_import, write_file};
use crate::harness::{Node, Site, wait_until};

/// Selects every write of `device-0`.
const SELECTION: &str = "--data-dir primary --device device-0 --from 2020-01-01 --to 2100-01-01T00:00Z";

#[track_caller]
fn run_undo(site: &Site, arguments: &str) -> Value {
    serde_json::from_str(&site.run_command(&format!("undo --json {arguments}"))).unwrap()
}

fn list_undecided(report: &Value) -> Vec<Value> {
    let items = report["undecided"].as_array().unwrap().iter();
    items.map(|item| json!([item["id"], item["member"], item["reason"]])).collect()
}

#[track_caller]
fn save_batch(device: &Node, changes: impl Iterator<Item = Value>) {
    let body = json!({"writes": Vec::from_iter(changes)});
    let (code, receipt) = device.send_request("POST", "/v1/batch?wait=saved&timeout_ms=120000", &body);
    assert_eq!(code, 200, "{receipt}");
}

fn import_cards(site: &Site, count: usize) {
    let cards = (0..count).map(|id| format!("{}\n", json!({"id": format!("{id:04}"), "ward": 1, "visits": id})));
    write_file(site, "cards.ndjson", String::from_iter(cards));
    run_import(site, "--data-dir primary cards.ndjson");
}

fn overwrite_cards(device: &Node, count: usize) {
    let create_change =
        |id| json!({"op": "put", "collection": "cards", "id": format!("{id:04}"), "value": {"ward": 0}});
    save_batch(device, (0..count).map(create_change));
}

#[test]
fn an_undo_keeps_later_edits_survives_the_server_and_can_be_repeated_and_undone() {
    let (mut site, mut primary, devices) = Site::start(7);
    import_cards(&site, 300);
    devices[1].save_write("PUT", "stock/ors", &json!({"count": 10}));
    overwrite_cards(&devices[0], 300);
    devices[0].save_write("POST", "stock/ors/increment", &json!({"count": 500}));
    devices[1].save_write("POST", "stock/ors/increment", &json!({"count": -3}));
    devices[1].read_confirmed("cards/0002");
    devices[1].save_write("PATCH", "cards/0002", &json!({"ward": 7, "note": "moved"}));
    devices[1].save_write("POST", "cards/0005/increment", &json!({"visits": 1}));
    let read_records = |server: &str| export_members(&site, &format!("--data-dir {server}"), &["id", "value"]);
    let mistaken_records = read_records("primary");

    devices[3].send_request("PUT", "/v1/subscriptions/cards", &json!({"collection": "cards"}));
    wait_until("the subscription is complete", || devices[3].send_get("/v1/subscriptions/cards").1["complete"] == true);

    let preview = site.run_command(&format!("undo {SELECTION} --collection stock --dry-run"));
    assert!(preview.starts_with("revert stock/ors \"count\": 507 -> 7\n"), "{preview}");
    assert_eq!(read_records("primary"), mistaken_records);
    let report = run_undo(&site, SELECTION);
    assert_eq!([&report["selected_writes"], &report["changed_records"]], [301, 301]);
    assert_eq!(list_undecided(&report), [json!(["0002", ["ward"], "later_edit"])]);
    let position = primary.get_status()["saved_position"].as_u64();
    wait_until("the subscription has the undo", || {
        devices[3].send_get("/v1/subscriptions/cards").1["position"].as_u64() >= position
    });

    primary.kill();
    assert_eq!(devices[3].send_get("/v1/records/cards/0299").1["value"]["visits"], 299);
    let spare = site.start_spare("spare");
    spare.wait_for_state("serving");
    assert_eq!(devices[2].read_confirmed("cards/0002"), json!({"id": "0002", "ward": 7, "visits": 2, "note": "moved"}));
    assert_eq!(devices[2].read_confirmed("cards/0005"), json!({"id": "0005", "ward": 1, "visits": 6}));
    assert_eq!(devices[2].read_confirmed("stock/ors"), json!({"count": 7}));
    assert_eq!(run_undo(&site, &SELECTION.replace("primary", "spare"))["changed_records"], 0);

    run_undo(&site, &format!("--data-dir spare --device undo --from {0} --to {0}", report["time_ms"]));
    assert_eq!(export_members(&site, "--data-dir spare", &["id", "value"]), mistaken_records);
}

#[test]
fn an_undo_restores_attachments_and_deleted_records_but_nothing_that_is_erased() {
    let (site, _primary, devices) = Site::start(7);
    for id in ["deleted", "replaced", "erased", "purged"] {
        devices[1].save_write("PUT", &format!("patients/{id}"), &json!({"name": id}));
        devices[1].save_attachment(&format!("patients/{id}/attachments/photo"), id.into());
    }
    devices[0].save_write("DELETE", "patients/purged/attachments/photo", &Value::Null);
    site.run_command("erase --deleted-attachments --older-than 0s --fleet-dir fleet --site north --data-dir primary");
    devices[0].save_attachment("patients/replaced/attachments/photo", "wrong".into());
    for id in ["deleted", "erased"] {
        devices[0].save_write("DELETE", &format!("patients/{id}"), &Value::Null);
    }
    devices[1].save_write("PATCH", "patients/deleted", &json!({"ward": 2}));
    for (id, uploader) in [("created", &devices[0]), ("used", &devices[1])] {
        devices[0].save_write("PUT", &format!("patients/{id}"), &json!({}));
        uploader.save_attachment(&format!("patients/{id}/attachments/photo"), id.into());
    }
    site.run_command("erase patients erased --fleet-dir fleet --site north --data-dir primary");

    let report = run_undo(&site, &format!("{SELECTION} --collection patients"));

    let expected = [("purged", "erased"), ("used", "has_attachments"), ("deleted", "failed_write")];
    assert_eq!(list_undecided(&report), expected.map(|(id, reason)| json!([id, [], reason])));
    for (id, has_record, has_photo) in [
        ("deleted", true, true),
        ("replaced", true, true),
        ("used", true, true),
        ("purged", true, false),
        ("erased", false, false),
        ("created", false, false),
    ] {
        assert_eq!(devices[2].read_confirmed(&format!("patients/{id}")).is_object(), has_record, "for {id}");
        let photo = devices[2].read_attachment(&format!("patients/{id}/attachments/photo"));
        assert_eq!(photo, has_photo.then(|| id.into()), "for {id}");
    }
}

#[test]
fn an_undo_loses_no_concurrent_edit_and_is_atomic_when_it_is_killed() {
    let (site, primary, devices) = Site::start(7);
    import_cards(&site, 2000);
    overwrite_cards(&devices[0], 2000);
    let mut increment_count = 0;
    let mut add_visit = || {
        devices[1].enqueue_write("POST", "cards/0000/increment", &json!({"visits": 1}));
        increment_count += 1;
    };
    let start_undo = || site.create_command(&format!("undo {SELECTION}")).spawn().unwrap();
    let mut killed = start_undo();
    wait_until("the undo commits or has ended", || {
        add_visit();
        primary.get_status()["archive"]["is_importing"] == true || killed.try_wait().unwrap().is_some()
    });
    killed.kill().unwrap();
    killed.wait().unwrap();
    let count_reverted = || {
        let records = export_members(&site, "--data-dir primary", &["value"]);
        records.iter().filter(|record| record[0]["ward"] == 1).count()
    };
    assert!(matches!(count_reverted(), 0 | 2000));

    let mut repeated = start_undo();
    wait_until("the undo has ended", || {
        add_visit();
        repeated.try_wait().unwrap().is_some()
    });
    assert!(repeated.wait().unwrap().success());
    devices[1].save_write("POST", "cards/0000/increment", &json!({"visits": 1}));
    assert_eq!(
        (count_reverted(), &devices[2].read_confirmed("cards/0000")["visits"]),
        (2000, &json!(increment_count + 1))
    );
}

#[test]
fn conflicts_are_resolved_by_a_selection_and_an_empty_selection_is_explained() {
    let (site, _primary, devices) = Site::start(7);
    import_cards(&site, 150);
    overwrite_cards(&devices[0], 150);
    devices[1].save_write("PATCH", "cards/missing", &json!({"ward": 2}));

    let listing = site.run_command(&format!("conflicts resolve {SELECTION} --dry-run"));
    assert!(
        listing.contains("    \"ward\": 1 -> 0\n") && listing.ends_with("Would resolve 150 conflicts.\n"),
        "{listing}"
    );
    assert_eq!(site.run_command(&format!("conflicts resolve {SELECTION}")), "Resolved 150 conflicts.\n");
    assert_eq!(site.run_command(&format!("conflicts resolve {SELECTION}")), "Resolved 0 conflicts.\n");
    let remaining: Value = serde_json::from_str(&site.run_command("conflicts list --data-dir primary --json")).unwrap();
    assert_eq!(devices[2].retry_get("/v1/conflicts").1["items"], json!([remaining]));

    site.assert_command_fails("conflicts resolve --data-dir primary", "--device");
    for (original, replacement, expected) in [
        ("device-0", "Device-0", "[\"device-0\", "),
        ("2100-01-01T00:00Z", "2020-01-02", "its nearest one is at"),
        ("2100-01-01T00:00Z", "2019-01-01", "is after --to"),
        ("2020-01-01", "01/02/2020", "expected a time such as"),
        ("--device", "--collection card --device", "spelling of --collection"),
        ("--device device-0", "", "--device"),
    ] {
        site.assert_command_fails(&format!("undo {}", SELECTION.replace(original, replacement)), expected);
    }
}
