//! `pallas import`, `export`, `undo` and `transfer` against a running site.

mod generated_ids;
mod histories;
mod merges;
mod output_files;
mod resumption;
mod sessions;
mod transfer;
mod undo;

use std::io::Write;
use std::process::Stdio;

use serde_json::{Value, json};

use crate::harness::{Site, wait_until};

const STOCK_TABLE: &str = "Stock\r\nid;count;lot\r\n#meta+id;#value;\r\n007;5;00123456789012345678\r\n008;1,5;=A1\r\n";

fn write_file(site: &Site, name: &str, content: impl AsRef<[u8]>) {
    std::fs::write(site.get_path(name), content).unwrap();
}

/// Returns the counts of written, unchanged and kept rows.
#[track_caller]
fn run_import(site: &Site, arguments: &str) -> [u64; 3] {
    let summary: Value = serde_json::from_str(&site.run_command(&format!("import --json {arguments}"))).unwrap();
    ["written", "unchanged", "kept"].map(|name| summary[name].as_u64().unwrap())
}

/// Returns an array of the members `names` for each exported line.
fn export_members(site: &Site, arguments: &str, names: &[&str]) -> Vec<Value> {
    let select_members = |line: Value| names.iter().map(|name| line[name].clone()).collect();
    let output = site.run_command(&format!("export {arguments}"));
    output.lines().map(|line| select_members(serde_json::from_str(line).unwrap())).collect()
}

#[test]
fn imported_records_are_readable_and_indexed_after_a_rebuild() {
    let (mut site, mut primary, devices) = Site::start(7);
    let definition = json!({"collection": "Patient", "field": "name.family"});
    assert_eq!(devices[0].send_request("PUT", "/v1/indexes/family?wait=saved&timeout_ms=120000", &definition).0, 200);
    let patient = json!({"resourceType": "Patient", "id": "p", "name": [{"family": "Núñez"}]});
    write_file(&site, "bulk.ndjson", patient.to_string());
    write_file(&site, "stock.csv", STOCK_TABLE);
    assert_eq!(run_import(&site, "--data-dir primary bulk.ndjson stock.csv"), [3, 0, 0]);
    let before = site.run_command("export --data-dir primary");

    primary.kill();
    let spare = site.start_spare("spare");
    spare.wait_for_state("serving");
    assert_eq!(devices[1].read_confirmed("stock/007"), json!({"id": "007", "count": 5, "lot": "00123456789012345678"}));
    assert_eq!(devices[1].retry_get("/v1/indexes/family/records?prefix=NUNE").1["items"][0]["value"], patient);
    assert_eq!(run_import(&site, "--data-dir spare stock.csv bulk.ndjson"), [0, 3, 0]);
    site.run_command("export --data-dir spare --collection stock --output copy.csv");
    assert_eq!(run_import(&site, "--data-dir spare copy.csv"), [0, 2, 0]);
    assert_eq!(site.run_command("export --data-dir spare"), before);
}

#[test]
fn an_earlier_position_undoes_deletes_and_later_edits_survive() {
    let (site, _primary, devices) = Site::start(7);
    write_file(&site, "stock.csv", format!("{STOCK_TABLE};9;\r\n"));
    site.assert_command_fails("import --data-dir primary stock.csv", "stock.csv: line 6: the id");
    assert_eq!(site.run_command("export --data-dir primary"), "");
    assert_eq!(run_import(&site, "--data-dir primary --skip-bad-rows stock.csv"), [2, 0, 0]);
    devices[0].read_confirmed("stock/008");
    // A delete of a value that its author has not seen would have the outcome `overwrote`.
    devices[0].read_confirmed("stock/008");
    devices[0].save_write("DELETE", "stock/008", &Value::Null);
    devices[0].save_write("POST", "stock/007/increment", &json!({"count": 1}));

    site.assert_command_fails("export --data-dir primary --as-of 5", "beyond the last saved position, 4");
    site.assert_command_fails("export --data-dir primary --collection stok", "its collections are [\"stock\"]");
    let earlier = site.run_command("export --data-dir primary --as-of 2");
    let mut command = site.create_command("import --data-dir primary --only-missing -");
    let mut import = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    import.stdin.take().unwrap().write_all(earlier.as_bytes()).unwrap();
    assert!(import.wait().unwrap().success());
    assert_eq!(devices[1].read_confirmed("stock/008")["lot"], "=A1");
    assert_eq!(run_import(&site, "--data-dir primary --skip-bad-rows stock.csv"), [0, 1, 1]);
    assert_eq!(devices[1].read_confirmed("stock/007")["count"], 6);
    assert_eq!(run_import(&site, "--data-dir primary --skip-bad-rows --overwrite stock.csv"), [1, 1, 0]);

    let table = site.run_command("export --data-dir primary --history --after 2 --as-of 3 --format csv");
    assert!(table.lines().count() == 2 && table.ends_with(",stock,008,delete,applied,\n"), "{table}");
    let (other_site, _other_primary, _other_devices) = Site::start(7);
    write_file(&other_site, "history", site.run_command("export --data-dir primary --history"));
    assert_eq!(run_import(&other_site, "--data-dir primary history"), [6, 0, 0]);
    assert_eq!(run_import(&other_site, "--data-dir primary history"), [0, 6, 0]);
    let names = ["position", "device", "time_ms", "id", "op", "outcome", "value"];
    let [expected, actual] =
        [&site, &other_site].map(|site| export_members(site, "--data-dir primary --history", &names));
    assert_eq!(actual, expected);
}

#[test]
fn an_import_that_the_death_of_the_server_interrupts_resumes_without_duplicates() {
    const ROW_COUNT: u64 = 3000;
    let (mut site, mut primary, devices) = Site::start(7);
    write_file(&site, "rows.ndjson", String::from_iter((0..ROW_COUNT).map(|id| format!("{{\"id\":{id}}}\n"))));
    let mut command = site.create_command("import --data-dir primary --chunk-size 20kB rows.ndjson");
    let mut import = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    wait_until("a chunk is committed", || primary.get_status()["sealed_position"] != 0);
    devices[0].save_write("PATCH", "rows/0", &json!({"edited": true}));
    primary.kill();
    assert!(!import.wait().unwrap().success(), "the live write waited for the whole import");

    let spare = site.start_spare("spare");
    spare.wait_for_state("serving");
    let [written, unchanged, kept] = run_import(&site, "--data-dir spare --chunk-size 20kB rows.ndjson");
    assert!(written > 0 && unchanged > 0 && kept == 1, "{written} written, {unchanged} unchanged, {kept} kept");
    let mut history = export_members(&site, "--data-dir spare --history", &["op", "id"]);
    history.retain(|entry| entry[0] == "put");
    assert_eq!(history, Vec::from_iter((0..ROW_COUNT).map(|id| json!(["put", id.to_string()]))));
}

#[test]
fn a_server_that_is_not_serving_exports_nothing() {
    let mut site = Site::create();
    let _spare = site.start_spare("spare");
    wait_until("the admin socket exists", || site.get_path("spare/admin.socket").exists());
    site.assert_command_fails("export --data-dir spare --output records.ndjson", "the server's state is \"electing\"");
    assert!(!site.get_path("records.ndjson").exists());
}

#[test]
fn a_later_edition_of_a_file_reverts_no_edit_and_doubles_no_row() {
    let (site, _primary, devices) = Site::start(7);
    write_file(&site, "patients.csv", "id,allergy\np1,none\np2,none\np3,none\n");
    assert_eq!(run_import(&site, "--data-dir primary patients.csv"), [3, 0, 0]);
    devices[0].save_write("PATCH", "patients/p1", &json!({"allergy": "penicillin"}));
    devices[0].save_write("DELETE", "patients/p2", &Value::Null);
    write_file(&site, "patients.csv", "id,allergy\np1,none\np2,none\np3,latex\np4,none\n");
    assert_eq!(run_import(&site, "--data-dir primary patients.csv"), [1, 0, 3]);
    let allergies =
        ["p1", "p2", "p3"].map(|id| devices[1].read_confirmed(&format!("patients/{id}"))["allergy"].clone());
    assert_eq!(json!(allergies), json!(["penicillin", null, "none"]));

    write_file(&site, "other.csv", "id,allergy\np4,nuts\n");
    let arguments = "import --data-dir primary --collection patients patients.csv other.csv";
    site.assert_command_fails(arguments, "also that of line 5 of patients.csv");
}

#[test]
fn an_extended_history_adds_only_its_new_writes_in_either_format() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 0}));
    let increment = json!({"collection": "stock", "id": "ors", "op": "increment", "value": {"count": 1}});
    for (format, expected) in [("ndjson", [3, 0, 0]), ("csv", [2, 3, 0]), ("ndjson", [2, 5, 0])] {
        let batch = json!({"writes": [increment, increment]});
        assert_eq!(devices[0].send_request("POST", "/v1/batch?wait=saved&timeout_ms=120000", &batch).0, 200);
        site.run_command(&format!("export --data-dir primary --history --collection stock --output history.{format}"));
        assert_eq!(run_import(&site, &format!("--data-dir primary --collection copy history.{format}")), expected);
    }
    assert_eq!(run_import(&site, "--data-dir primary history.ndjson"), [0, 7, 0]);
    assert_eq!(devices[1].read_confirmed("copy/ors"), json!({"count": 6}));
}

#[test]
fn an_export_of_records_has_only_the_current_attachments() {
    let (site, _primary, devices) = Site::start(7);
    for (name, content) in [("scan", "old scan"), ("photo", "old photo"), ("photo", "new photo")] {
        let request = devices[0].build_request("PUT", &format!("/v1/records/cards/1/attachments/{name}"));
        request.body(content).send().unwrap().error_for_status().unwrap();
    }
    devices[0].save_write("DELETE", "cards/1/attachments/scan", &Value::Null);
    for arguments in ["--data-dir primary", "--data-dir primary --collection cards"] {
        devices[0].save_write("PUT", "cards/1", &json!({}));
        let mut chunks = export_members(&site, arguments, &["value_base64"]);
        chunks.retain(|chunk| !chunk[0].is_null());
        assert_eq!(chunks, [json!(["bmV3IHBob3Rv"])]);
    }
    site.run_command("export --data-dir primary --output cards.ndjson");
    run_import(&site, "--data-dir primary --collection copies cards.ndjson");
    assert_eq!(devices[1].get_text("/v1/records/copies/1/attachments/photo"), "new photo");
}

#[test]
fn the_header_of_another_table_is_not_skipped_as_a_bad_row() {
    let site = Site::create();
    write_file(&site, "t.csv", "id,name,age\n1,Ana,30\nid,item,quantity\n2,soap,70\n");
    site.assert_command_fails("import --dry-run --skip-bad-rows t.csv", "line 3 could be the header");
}
