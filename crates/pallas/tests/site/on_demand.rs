//! The restore policy `on-demand`.

use std::path::PathBuf;

use serde_json::{Value, json};

use crate::harness::{Node, Site, wait_for_value, wait_until};

/// With their notes, they exceed the 64 MiB from which a segment has outlines.
const RECORD_COUNT: usize = 9_000;
const NOTE_LENGTH: usize = 8_000;
const SPARE_ARGUMENTS: &str = "--seal-interval 1s --min-on-demand-saving 0s";

fn create_patient(index: usize) -> Value {
    json!({"id": format!("p{index:04}"), "name": format!("name{}", index % 3_000), "note": "n".repeat(NOTE_LENGTH)})
}

fn get_archive_status(server: &Node) -> Value {
    server.get_status()["archive"].take()
}

pub fn wait_until_on_demand(site: &Site) {
    wait_until("`check` says that the policy is in effect", || {
        let output = site.create_command("check --data-dir primary").output().unwrap();
        String::from_utf8(output.stdout).unwrap().contains("on-demand, in effect")
    });
}

/// Imports the history under the default policy, and returns once it is rewritten for `on-demand`.
fn start_site() -> (Site, Node, Vec<Node>) {
    let (site, primary, devices) = Site::start(7);
    let definition = json!({"collection": "patients", "field": "name"});
    assert_eq!(devices[0].send_request("PUT", "/v1/indexes/name?wait=saved&timeout_ms=120000", &definition).0, 200);
    let lines = String::from_iter((0..RECORD_COUNT).map(|index| format!("{}\n", create_patient(index))));
    std::fs::write(site.get_path("patients.ndjson"), lines).unwrap();
    site.run_command("import patients.ndjson --data-dir primary");

    site.run_command("site set restore-policy on-demand --data-dir primary");

    wait_until_on_demand(&site);
    (site, primary, devices)
}

/// Puts a directory in the place of each block with an outline on the disk of `spare`, which therefore cannot copy them.
fn obstruct_blocks(primary: &Node, spare: &Node) -> Vec<PathBuf> {
    let paths = pallas_net::files::list_directory(&primary.data_directory.join("stripes")).unwrap();
    let has_outline =
        |path: &PathBuf| pallas_codec::seekable::read_prefix_size(&std::fs::read(path).unwrap()).is_some();
    let blocks = paths.into_iter().filter(has_outline);
    let paths = blocks.map(|path| spare.data_directory.join("stripes").join(path.file_name().unwrap()));
    paths.inspect(|path| std::fs::create_dir_all(path).unwrap()).collect()
}

#[test]
fn a_spare_serves_records_that_it_has_not_copied_through_a_second_death() {
    let (mut site, mut primary, devices) = start_site();
    primary.kill();
    // A first start creates the data directory.
    devices.iter().for_each(Node::pause);
    let mut spare = site.create_server("spare", SPARE_ARGUMENTS);
    spare.start();
    spare.wait_for_state("electing");
    spare.kill();
    let obstructions = obstruct_blocks(&primary, &spare);
    devices.iter().for_each(Node::resume);

    for (index, expected_count) in [(17, 1), (8_017, 2)] {
        spare.start();
        spare.wait_for_state("serving");
        assert!(get_archive_status(&spare)["deferred_attachments"]["remaining_record_bytes"].as_u64() > Some(0));

        assert_eq!(devices[1].read_confirmed(&format!("patients/p{index:04}")), create_patient(index));
        assert_eq!(devices[1].read_confirmed("patients/p4000x"), Value::Null);
        assert_eq!(
            devices[2].save_write("PATCH", "patients/p5000", &json!({"count": expected_count}))["outcome"],
            "applied"
        );
        assert_eq!(devices[3].read_confirmed("patients/p5000")["name"], "name2000");
        let matches = devices[4].retry_get("/v1/indexes/name/records?equal=name2000&consistency=confirmed").1;
        let ids = Vec::from_iter(matches["items"].as_array().unwrap().iter().map(|record| record["id"].clone()));
        assert_eq!(ids, ["p2000", "p5000", "p8000"]);
        let page = devices[5].retry_get("/v1/records/patients?prefix=p712&consistency=confirmed").1;
        assert_eq!(page["items"].as_array().unwrap().len(), 10);
        spare.kill();
    }

    spare.start();
    spare.wait_for_state("serving");
    devices[6].wait_for_state("online");
    let body = wait_for_value("the change feed is refused", || {
        Some(devices[6].send_get("/v1/changes?collection=patients"))
            .filter(|(code, body)| *code != 503 || body["error"] == "restoring")
    });
    assert_eq!((body.0, &body.1["error"]), (503, &json!("restoring")));
    spare.wait_for_page_text("Older records are still being restored");
    site.assert_command_fails("export --history --data-dir spare", "has not copied stripe");
    assert_eq!(site.run_command("export --collection patients --data-dir spare").lines().count(), RECORD_COUNT);
    site.assert_command_fails("backup --data-dir spare --output backup", "lacks stripes");
    site.assert_command_fails("import patients.ndjson --data-dir spare", "still copying");
    let output = site.run_command("erase --fleet-dir fleet --site north --data-dir spare patients p3000");
    assert!(output.contains("Not complete yet"), "{output}");
    assert_eq!(devices[1].read_confirmed("patients/p3000"), Value::Null);

    obstructions.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    wait_until("the erasure is complete", || {
        devices[1].retry_get("/v1/records/_erasures?consistency=confirmed").1["items"][0]["value"]["is_complete"]
            == true
    });
    assert_eq!(devices[3].read_confirmed("patients/p5000")["count"], 2);
    site.run_command("drill --data-dir spare");
}
