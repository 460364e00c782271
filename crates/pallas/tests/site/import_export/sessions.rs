//! A bulk load belongs to one client, and holds the site only while that client is active.

use std::io::{BufRead, BufReader};

use pallas_codec::entry::{Operation, ProducerId, RecordKey, WriteId};
use pallas_server::admin::{AdminClient, SegmentLayout};
use pallas_wire::write::{AdmittedWrite, Change, IMPORT_DEVICE_NAME, Write};

use super::*;

#[test]
fn a_silent_import_yields_to_a_waiting_write_and_cannot_commit_afterwards() {
    let (site, _primary, devices) = Site::start(7);
    let mut client = AdminClient::connect(&site.get_path("primary")).unwrap();
    client.stage_writes(Vec::new()).unwrap();
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 1}));
    assert!(client.commit_staged_writes(SegmentLayout::Single).is_err());
}

#[test]
fn a_repeated_import_waits_for_the_last_commit_of_the_interrupted_one() {
    let (site, _primary, devices) = Site::start(7);
    let rows = [r#"{"id":"1","revision":1}"#, r#"{"id":"1","revision":2}"#];
    write_file(&site, "stock.ndjson", rows.join("\n"));
    let changes = vec![Change::new(RecordKey { collection: "stock".into(), id: "1".into() }, Operation::Put, rows[0])];
    let id = WriteId { producer: ProducerId([1; 12]), sequence: 1 };
    let write = Write { id, previous_producer_write: None, time_ms: 1, changes };
    let mut client = AdminClient::connect(&site.get_path("primary")).unwrap();
    client.stage_writes(vec![AdmittedWrite::new(write, IMPORT_DEVICE_NAME.into())]).unwrap();

    let mut command = site.create_command("import --data-dir primary --allow-repeated-ids stock.ndjson");
    let mut import = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut messages = BufReader::new(import.stderr.take().unwrap()).lines();
    let message = messages.next().unwrap().unwrap();
    client.commit_staged_writes(SegmentLayout::Single).unwrap();

    assert!(import.wait().unwrap().success() && message.contains("waiting for another import"), "{message}");
    assert_eq!(devices[0].read_confirmed("stock/1")["revision"], 2);
}
