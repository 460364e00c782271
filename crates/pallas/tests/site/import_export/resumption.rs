//! An import that stops after any chunk, and runs again, ends in the state of one that never stopped.

use std::io::Read;
use std::os::unix::net::{UnixListener, UnixStream};

use pallas_server::admin::AdminClient;
use pallas_wire::query::Query;

use super::*;

/// Copies one length-prefixed message of the admin protocol.
fn forward_message(mut source: &UnixStream, mut destination: &UnixStream) -> std::io::Result<()> {
    let mut header = [0; 4];
    source.read_exact(&mut header)?;
    destination.write_all(&header)?;
    std::io::copy(&mut source.take(u32::from_le_bytes(header).into()), &mut destination).map(drop)
}

/// Runs an import through a relay that closes its connection after `chunk_count` commits. Returns whether it finished.
fn run_interrupted_import(site: &Site, listener: &UnixListener, arguments: &str, chunk_count: usize) -> bool {
    let mut observer = AdminClient::connect(&site.get_path("primary")).unwrap();
    let mut read_position = || observer.run_query(Query::Position).unwrap().position;
    let mut positions = std::collections::BTreeSet::from([read_position()]);
    let mut command = site.create_command(&format!("import --data-dir relay --chunk-size 1B {arguments}"));
    let mut import = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let (client, server) =
        (listener.accept().unwrap().0, UnixStream::connect(site.get_path("primary/admin.socket")).unwrap());
    while positions.len() <= chunk_count && forward_message(&client, &server).is_ok() {
        forward_message(&server, &client).unwrap();
        positions.insert(read_position());
    }
    drop((client, server));
    let is_finished = import.wait().unwrap().success();
    assert!(is_finished || positions.len() > chunk_count, "import {arguments} failed by itself");
    is_finished
}

/// Imports `initial_file` into a new collection for each number of chunks, and then interrupts an import of `arguments`.
fn assert_resumable(site: &Site, initial_file: &str, arguments: &str) {
    std::fs::create_dir_all(site.get_path("relay")).unwrap();
    let listener = UnixListener::bind(site.get_path("relay/admin.socket")).unwrap();
    let mut states = Vec::new();
    for chunk_count in 1.. {
        let collection = format!("c{:x}n{chunk_count}", xxhash_rust::xxh3::xxh3_64(arguments.as_bytes()));
        run_import(site, &format!("--data-dir primary --collection {collection} {initial_file}"));
        let arguments = format!("--collection {collection} {arguments}");
        let is_finished = run_interrupted_import(site, &listener, &arguments, chunk_count);
        if !is_finished {
            run_import(site, &format!("--data-dir primary {arguments}"));
        }
        let names = ["id", "value", "value_base64"];
        let records = export_members(site, &format!("--data-dir primary --collection {collection}"), &names);
        states.push(json!(records).to_string().replace(&collection, ""));
        if is_finished {
            break;
        }
    }
    std::fs::remove_file(site.get_path("relay/admin.socket")).unwrap();
    assert!(states.len() > 1 && states.iter().all(|state| *state == states[0]), "{arguments}: {states:#?}");
}

fn write_history(site: &Site, name: &str, writes: &[(&str, &str, i64)]) {
    let format_write = |(index, &(id, operation, count)): (usize, &(&str, &str, i64))| {
        let mut line = json!({"collection": "stock", "id": id, "device": name, "time_ms": index, "op": operation});
        if operation != "delete" {
            line["value"] = json!({"count": count});
        }
        format!("{line}\n")
    };
    write_file(site, name, String::from_iter(writes.iter().enumerate().map(format_write)));
}

const INITIAL_WRITES: [(&str, &str, i64); 3] = [("present", "put", 1), ("deleted", "put", 2), ("deleted", "delete", 0)];
const OPTIONS: [&str; 4] = ["", "--only-missing", "--overwrite", "--update-columns"];

#[test]
fn repeated_ids_resume_with_every_option() {
    let (site, _primary, _devices) = Site::start(7);
    write_history(&site, "initial", &INITIAL_WRITES);
    write_file(&site, "rows.csv", "id,a,b\nnew,1,\ndeleted,1,\npresent,1,\nnew,,2\ndeleted,,2\npresent,,2\n");
    for option in OPTIONS {
        assert_resumable(&site, "initial", &format!("{option} --allow-repeated-ids rows.csv"));
    }
}

#[test]
fn a_history_resumes_with_every_option() {
    let (site, _primary, _devices) = Site::start(7);
    write_history(&site, "initial", &INITIAL_WRITES);
    let writes = ["put", "increment"].map(|operation| ["new", "deleted", "present"].map(|id| (id, operation, 10)));
    write_history(&site, "history", writes.as_flattened());
    for option in OPTIONS {
        assert_resumable(&site, "initial", &format!("{option} history"));
    }
}

#[test]
fn records_followed_by_a_history_resume() {
    let (site, _primary, _devices) = Site::start(7);
    write_history(&site, "initial", &INITIAL_WRITES);
    write_file(&site, "records.csv", "id,count\nnew,5\ndeleted,5\n");
    write_history(&site, "later", &[("new", "increment", 1), ("deleted", "increment", 1), ("new", "increment", 1)]);
    for option in OPTIONS {
        assert_resumable(&site, "initial", &format!("{option} records.csv later"));
    }
}

#[test]
fn generated_ids_of_several_files_resume() {
    let (site, _primary, _devices) = Site::start(7);
    write_history(&site, "initial", &INITIAL_WRITES);
    write_file(&site, "first.csv", "item\nors\nzinc\n");
    write_file(&site, "second.csv", "item\nors\nzinc\nsoap\n");
    assert_resumable(&site, "initial", "--generate-ids first.csv second.csv");
}

#[test]
fn attachments_of_a_restored_record_resume() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_attachment("patients/1/attachments/xray", b"image".to_vec());
    site.run_command("export --data-dir primary --output records");
    site.run_command("export --data-dir primary --history --output history");
    devices[0].save_write("DELETE", "patients/1", &Value::Null);
    site.run_command("export --data-dir primary --history --output initial");
    for arguments in ["--only-missing records", "--only-missing history", "--overwrite history"] {
        assert_resumable(&site, "initial", arguments);
    }
}

#[test]
fn an_erasure_finds_the_attachments_of_an_interrupted_import() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_write("PUT", "patients/2", &json!({}));
    devices[0].save_attachment("patients/1/attachments/xray", b"image".to_vec());
    site.run_command("export --data-dir primary --output records");
    std::fs::create_dir(site.get_path("relay")).unwrap();
    let listener = UnixListener::bind(site.get_path("relay/admin.socket")).unwrap();
    let has_image = || site.run_command("export --data-dir primary --history --collection copy").contains("aW1hZ2U=");
    assert!(!run_interrupted_import(&site, &listener, "--collection copy records", 2) && has_image());

    site.run_command("erase --fleet-dir fleet --site north --data-dir primary copy 1");
    run_import(&site, "--data-dir primary --collection copy records");

    assert!(!has_image());
}

#[test]
fn an_edit_during_an_interruption_loses_no_attachment_and_admits_no_other() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_attachment("patients/1/attachments/xray", b"image".to_vec());
    site.run_command("export --data-dir primary --output all");
    site.run_command("export --data-dir primary --collection patients --output selected");
    devices[0].save_attachment("patients/1/attachments/later", b"later".to_vec());
    site.run_command("export --data-dir primary --output later");
    std::fs::create_dir(site.get_path("relay")).unwrap();
    let listener = UnixListener::bind(site.get_path("relay/admin.socket")).unwrap();

    // The record follows the chunk in `all`, and precedes it in `selected`.
    for (name, chunk_count) in [("all", 2), ("selected", 1)] {
        assert!(!run_interrupted_import(&site, &listener, &format!("--collection {name} {name}"), chunk_count));
        devices[0].save_write("PATCH", &format!("{name}/1"), &json!({"ward": 2}));
        for file in [name, "later"] {
            run_import(&site, &format!("--data-dir primary --collection {name} {file}"));
        }
        assert_eq!(devices[1].read_confirmed(&format!("{name}/1")), json!({"ward": 2}));
        let contents =
            ["xray", "later"].map(|photo| devices[1].read_attachment(&format!("{name}/1/attachments/{photo}")));
        assert_eq!(contents, [Some(b"image".to_vec()), None], "{name}");
    }
}

#[test]
fn a_resumed_history_has_the_later_attachments_of_an_edited_record_and_admits_no_other() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    site.run_command("export --data-dir primary --history --output first");
    for content in ["draft", "image"] {
        devices[0].save_attachment("patients/1/attachments/xray", content.into());
    }
    let history = site.run_command("export --data-dir primary --history");
    write_file(&site, "whole", &history);
    // An upload that release 0.3.0 has imported has no progress record.
    let lines = history.split_inclusive('\n').filter(|line| !line.contains("_chunks") || line.contains("base64"));
    write_file(&site, "bare", String::from_iter(lines));
    devices[0].save_attachment("patients/1/attachments/later", b"later".to_vec());
    site.run_command("export --data-dir primary --history --output later");
    std::fs::create_dir(site.get_path("relay")).unwrap();
    let listener = UnixListener::bind(site.get_path("relay/admin.socket")).unwrap();
    run_import(&site, "--data-dir primary --collection extended first");

    for (name, file, chunk_count) in
        [("created", "whole", 1), ("replaced", "whole", 4), ("extended", "whole", 1), ("bare", "bare", 1)]
    {
        assert!(!run_interrupted_import(&site, &listener, &format!("--collection {name} {file}"), chunk_count));
        devices[0].save_write("PATCH", &format!("{name}/1"), &json!({"ward": 2}));
        for file in [file, "later"] {
            run_import(&site, &format!("--data-dir primary --collection {name} {file}"));
        }
        assert_eq!(devices[1].read_confirmed(&format!("{name}/1")), json!({"ward": 2}));
        let contents =
            ["xray", "later"].map(|photo| devices[1].read_attachment(&format!("{name}/1/attachments/{photo}")));
        assert_eq!(contents, [Some(b"image".to_vec()), None], "{name}");
    }
}
