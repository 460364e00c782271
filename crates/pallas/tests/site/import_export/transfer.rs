//! `pallas transfer` between the sites `north` and `south`, whose servers are `primary` and `southern`.

use pallas_wire::attachment::ATTACHMENT_CHUNK_BYTES;
use serde_json::{Value, json};

use super::export_members;
use crate::harness::{Node, Site};
use crate::space::generate_photo;

const NORTH: &str = "primary";
const SOUTH: &str = "southern";

struct Fleet {
    site: Site,
    north: Vec<Node>,
    south: Vec<Node>,
    southern_server: Node,
    _northern_server: Node,
}

impl Fleet {
    /// Each server has written its address to `SERVER.address`.
    fn start() -> Self {
        let (mut site, northern_server, north) = Site::start(7);
        site.run_command("site create south --fleet-dir fleet");
        site.name = "south";
        let mut southern_server = site.create_server(SOUTH, "--seal-interval 1s");
        site.run_command(&format!("site init --credential {SOUTH}.credential --data-dir {SOUTH}"));
        southern_server.start();
        let south = Vec::from_iter((0..7).map(|_| site.start_device("")));
        southern_server.wait_for_state("serving");
        for server in [NORTH, SOUTH] {
            site.run_command(&format!("transfer address --data-dir {server} --output {server}.address"));
        }
        Self { site, north, south, southern_server, _northern_server: northern_server }
    }

    /// Writes the file `SENDER.transfer` for the other site, and returns the command's output.
    #[track_caller]
    fn export_records(&self, sender: &str, selection: &str) -> String {
        let recipient = if sender == NORTH { SOUTH } else { NORTH };
        self.site.run_command(&format!(
            "transfer export --data-dir {sender} --to {recipient}.address --output {sender}.transfer {selection}"
        ))
    }

    /// Returns the id, result and number of conflicts of each record, and writes the file `receipt`.
    #[track_caller]
    fn import_records(&self, sender: &str, recipient: &str, options: &str) -> Value {
        let command =
            format!("transfer import {sender}.transfer --data-dir {recipient} --receipt receipt --json {options}");
        let report: Value = serde_json::from_str(&self.site.run_command(&command)).unwrap();
        let records = report["records"].as_array().unwrap().iter();
        records.map(|record| json!([record["id"], record["result"], record["conflicts"]])).collect()
    }
}

#[test]
fn a_patient_moves_with_her_history_and_photos_and_returns_with_merged_edits() {
    let mut fleet = Fleet::start();
    let (north, south, photo) = (&fleet.north[0], &fleet.south[0], generate_photo(2 * ATTACHMENT_CHUNK_BYTES + 5, 1));
    let index = json!({"collection": "visits", "field": "patient"});
    assert_eq!(north.send_request("PUT", "/v1/indexes/patient?wait=saved&timeout_ms=120000", &index).0, 200);
    north.save_write("PUT", "patients/17", &json!({"name": "Amina", "ward": 1, "doses": 1}));
    north.save_write("POST", "patients/17/increment", &json!({"doses": 1}));
    north.save_write("PUT", "patients/170", &json!({"name": "Ben"}));
    north.save_write("PUT", "visits/a", &json!({"patient": 17}));
    north.save_attachment("patients/17/attachments/wound", photo.clone());
    north.save_attachment("patients/17/attachments/consent", "signed".into());
    north.retry_get("/v1/indexes/patient/records?equal=17&consistency=confirmed");

    let output = fleet.export_records(NORTH, "patients/17 --index patient=17");
    assert_eq!(fleet.import_records(NORTH, SOUTH, ""), json!([["17", "created", 0], ["a", "created", 0]]));
    let id = output.split_whitespace().last().unwrap();
    for transfer in [id, "primary.transfer"] {
        let verdict =
            fleet.site.run_command(&format!("transfer check receipt --data-dir primary --transfer {transfer}"));
        assert_eq!(verdict, format!("Site \"south\" has saved the 2 records of transfer {id}.\n"));
    }
    let read_history = |server: &str| {
        let mut writes =
            export_members(&fleet.site, &format!("--data-dir {server} --history"), &["id", "op", "time_ms", "device"]);
        writes.retain(|write| write[0] == "17");
        json!(writes).to_string()
    };
    assert_eq!(read_history(SOUTH), read_history(NORTH).replace("device-0", "device-0 @north"));
    assert_eq!(south.read_confirmed("patients/170"), Value::Null);

    north.save_write("PATCH", "patients/17", &json!({"ward": 2, "phone": "555"}));
    north.save_write("POST", "patients/17/increment", &json!({"doses": 1}));
    south.read_confirmed("patients/17");
    south.save_write("PUT", "patients/17", &json!({"name": "Amina Yusuf", "ward": 9, "doses": 2}));
    south.save_write("POST", "patients/17/increment", &json!({"doses": 1}));
    south.save_attachment("patients/17/attachments/scan", "scan".into());
    south.save_write("DELETE", "patients/17/attachments/consent", &Value::Null);
    fleet.export_records(SOUTH, "patients/17 --prefix visits/");
    assert_eq!(fleet.import_records(SOUTH, NORTH, ""), json!([["17", "updated", 1], ["a", "unchanged", 0]]));
    let merged = json!({"name": "Amina Yusuf", "ward": 9, "doses": 4, "phone": "555"});
    assert_eq!(north.read_confirmed("patients/17"), merged);
    let conflicts = north.retry_get("/v1/conflicts").1["items"].take();
    assert_eq!(conflicts.as_array().unwrap().len(), 1);
    assert_eq!([&conflicts[0]["previous"]["value"]["ward"], &conflicts[0]["value"]["ward"]], [2, 9]);
    let attachments =
        ["wound", "scan", "consent"].map(|name| north.read_attachment(&format!("patients/17/attachments/{name}")));
    assert_eq!(attachments, [Some(photo.clone()), Some("scan".into()), None]);
    fleet
        .site
        .assert_command_fails(&format!("transfer check receipt --data-dir primary --transfer {id}"), "is for transfer");

    fleet.southern_server.kill();
    let spare = fleet.site.start_spare("spare");
    spare.wait_for_state("serving");
    let read_position = || spare.get_status()["saved_position"].take();
    let position = read_position();
    assert_eq!(fleet.import_records(NORTH, "spare", ""), json!([["17", "unchanged", 0], ["a", "unchanged", 0]]));
    assert_eq!(read_position(), position);
    fleet.export_records(NORTH, "patients/17");
    assert_eq!(fleet.import_records(NORTH, "spare", ""), json!([["17", "updated", 0]]));
    assert_eq!(fleet.south[1].read_confirmed("patients/17"), merged);
    assert_eq!(fleet.south[1].read_attachment("patients/17/attachments/wound"), Some(photo));
}

#[test]
fn an_import_neither_restores_what_is_erased_or_deleted_nor_merges_another_patient() {
    let fleet = Fleet::start();
    let (site, north, south) = (&fleet.site, &fleet.north[0], &fleet.south[0]);
    for id in ["deleted", "erased", "taken"] {
        north.save_write("PUT", &format!("patients/{id}"), &json!({"name": "Amina"}));
        north.save_attachment(&format!("patients/{id}/attachments/photo"), id.into());
    }
    south.save_write("PUT", "patients/taken", &json!({"ward": 3}));
    fleet.export_records(NORTH, "--prefix patients/");
    site.assert_command_fails("transfer import primary.transfer --data-dir southern", "such as patients/taken");
    assert_eq!(south.read_confirmed("patients/deleted"), Value::Null);
    fleet.import_records(NORTH, SOUTH, "--unrelated skip");
    south.save_write("DELETE", "patients/deleted", &Value::Null);
    site.run_command("erase patients erased --fleet-dir fleet --site south --data-dir southern");
    north.save_write("PATCH", "patients/erased", &json!({"ward": 1}));
    fleet.export_records(NORTH, "--prefix patients/");

    let results = fleet.import_records(NORTH, SOUTH, "--unrelated merge");

    assert_eq!(results, json!([["deleted", "deleted", 0], ["erased", "erased", 0], ["taken", "updated", 0]]));
    let records = export_members(site, "--data-dir southern --collection patients", &["collection", "value"]);
    assert_eq!(
        Vec::from_iter(records.iter().filter(|line| line[0] == "patients")),
        [&json!(["patients", {"ward": 3, "name": "Amina"}])]
    );
    assert_eq!(south.read_attachment("patients/erased/attachments/photo"), None);
    site.assert_command_fails(
        "transfer check receipt --data-dir primary --transfer primary.transfer",
        "skipped 2 of the 3",
    );
}

#[test]
fn only_the_receiving_site_reads_a_whole_file_even_after_a_rekey() {
    let fleet = Fleet::start();
    let site = &fleet.site;
    fleet.north[0].save_write("PUT", "patients/amina", &json!({"name": "Amina"}));
    let export = "transfer export --data-dir primary --output unused";
    site.assert_command_fails(&format!("{export} --to southern.address patients/ben"), "no record patients/ben");
    site.assert_command_fails(&format!("{export} --to southern.address --prefix visits/"), "no record is selected");
    site.assert_command_fails(&format!("{export} --to primary.address patients/amina"), "own address");
    assert!(!site.get_path("unused").exists());
    fleet.export_records(NORTH, "patients/amina");
    site.assert_command_fails("transfer import primary.transfer --data-dir primary", "is for site \"south\"");
    site.assert_command_fails("transfer import primary.address --data-dir southern", "not a file of");

    let file = std::fs::read(site.get_path("primary.transfer")).unwrap();
    assert!(!file.windows(4).any(|bytes| bytes == b"mina"));
    for offset in (20..file.len()).step_by(41) {
        let mut altered = file.clone();
        altered[offset] ^= 1;
        for content in [&altered[..], &file[..offset]] {
            std::fs::write(site.get_path("damaged"), content).unwrap();
            site.assert_command_fails("transfer import damaged --data-dir southern", "cannot read damaged");
        }
    }
    site.run_command("site rekey --fleet-dir fleet --site south --data-dir southern");
    assert_eq!(fleet.import_records(NORTH, SOUTH, ""), json!([["amina", "created", 0]]));

    let (other_fleet, _server, _devices) = Site::start(7);
    let foreign_import = format!("transfer import {} --data-dir primary", site.get_path("primary.transfer").display());
    other_fleet.assert_command_fails(&foreign_import, "of another fleet");
}
