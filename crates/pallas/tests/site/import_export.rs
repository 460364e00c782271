//! `pallas import` and `pallas export` against a running site.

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
