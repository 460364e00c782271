//! A history is exported in commit order, and nothing is imported without the parts that it builds on.

use pallas_wire::attachment::ATTACHMENT_CHUNK_BYTES;

use super::*;
use crate::space::generate_photo;

#[test]
fn a_history_has_its_attachments_in_commit_order() {
    let (site, primary, devices) = Site::start(7);
    for id in ["kept", "deleted"] {
        devices[0].save_attachment(&format!("patients/{id}/attachments/photo"), id.into());
        devices[0].save_write("PUT", &format!("patients/{id}"), &json!({}));
    }
    let middle = primary.get_status()["saved_position"].take();
    devices[1].save_write("DELETE", "patients/deleted", &Value::Null);
    for arguments in ["", "--collection patients"] {
        let positions = export_members(&site, &format!("--data-dir primary --history {arguments}"), &["position"]);
        assert!(positions.len() == 11 && positions.is_sorted_by_key(|line| line[0].as_u64()), "{positions:?}");
    }
    site.run_command(&format!("export --data-dir primary --history --as-of {middle} --output first.ndjson"));
    site.run_command(&format!("export --data-dir primary --history --after {middle} --output second.ndjson"));
    run_import(&site, "--data-dir primary --collection copy first.ndjson second.ndjson");
    assert_eq!(devices[0].read_attachment("copy/kept/attachments/photo"), Some(b"kept".to_vec()));
    assert_eq!(devices[0].read_attachment("copy/deleted/attachments/photo"), None);
}

#[test]
fn a_history_without_its_middle_part_is_refused() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 0}));
    (0..2).for_each(|_| drop(devices[0].save_write("POST", "stock/ors/increment", &json!({"count": 1}))));
    devices[0].save_write("PUT", "beds/1", &json!({}));
    devices[1].save_write("POST", "stock/ors/increment", &json!({"count": 1}));
    for (name, range) in [("a", "--as-of 2"), ("b", "--after 2 --as-of 3"), ("c", "--after 4")] {
        site.run_command(&format!("export --data-dir primary --history --collection stock {range} --output {name}"));
    }
    site.assert_command_fails("import --data-dir primary --collection copy a c", "a part of the history is missing");
    assert_eq!(run_import(&site, "--data-dir primary --collection copy a b c"), [4, 0, 0]);
}

#[test]
fn an_attachment_without_its_chunks_is_refused() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_attachment("patients/1/attachments/xray", b"image".to_vec());
    let export = site.run_command("export --data-dir primary");
    write_file(
        &site,
        "filtered",
        String::from_iter(export.split_inclusive('\n').filter(|line| !line.contains("base64"))),
    );
    site.assert_command_fails("import --data-dir primary --collection copy filtered", "lack its bytes");
    run_import(&site, "--data-dir primary --collection copy --skip-bad-rows filtered");
    assert_eq!(devices[0].read_confirmed("copy/1"), json!({}));
    assert!(!site.run_command("export --data-dir primary --collection copy").contains("xray"));
}

#[test]
fn an_undo_restores_no_attachment_of_a_record_that_was_not_deleted() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_attachment("patients/1/attachments/xray", b"image".to_vec());
    site.run_command("export --data-dir primary --output before.ndjson");
    devices[0].save_write("DELETE", "patients/1/attachments/xray", &Value::Null);
    assert_eq!(run_import(&site, "--data-dir primary --only-missing before.ndjson")[0], 0);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    assert_eq!(run_import(&site, "--data-dir primary --only-missing before.ndjson")[0], 0);
}

#[test]
fn a_history_publishes_no_attachment_whose_bytes_were_erased() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_attachment("patients/1/attachments/photo", b"image".to_vec());
    devices[0].save_attachment("patients/1/attachments/empty", Vec::new());
    devices[0].save_write("DELETE", "patients/1", &Value::Null);
    site.run_command("erase --fleet-dir fleet --site north --data-dir primary --deleted-attachments --older-than 0s");
    site.run_command("export --data-dir primary --history --output history");

    run_import(&site, "--data-dir primary --collection copy history");
    devices[0].save_write("PUT", "copy/1", &json!({}));

    assert_eq!(devices[1].retry_get("/v1/records/copy/1/attachments").1["items"], json!([]));
}

#[test]
fn a_history_continues_the_attachments_of_an_export_of_records() {
    let (site, primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_attachment("patients/1/attachments/photo", b"first".to_vec());
    let position = primary.get_status()["saved_position"].take();
    devices[1].save_attachment("patients/1/attachments/photo", b"second".to_vec());
    site.run_command(&format!("export --data-dir primary --collection patients --as-of {position} --output records"));
    site.run_command(&format!(
        "export --data-dir primary --collection patients --history --after {position} --output history"
    ));

    run_import(&site, "--data-dir primary --collection copy records history");

    assert_eq!(devices[2].read_attachment("copy/1/attachments/photo"), Some(b"second".to_vec()));
}

#[test]
fn a_missing_part_is_refused_although_no_later_part_edits_its_records() {
    let (site, _primary, devices) = Site::start(7);
    for key in ["stock/soap", "stock/recalled", "beds/1"] {
        devices[0].save_write("PUT", key, &json!({}));
    }
    devices[0].save_write("DELETE", "stock/recalled", &Value::Null);
    // The last write of `stock` is beyond the first range that the export searches.
    (0..70).for_each(|index| drop(devices[0].save_write("PUT", &format!("visits/{index}"), &json!({}))));
    devices[0].save_write("PUT", "stock/gauze", &json!({}));
    devices[0].save_write("PUT", "beds/2", &json!({}));
    for selection in ["", "--collection stock", "--collection beds --collection stock"] {
        for (name, range) in [("a", "--as-of 3"), ("b", "--after 3 --as-of 74"), ("c", "--after 74")] {
            site.run_command(&format!("export --data-dir primary --history {selection} {range} --output {name}"));
        }
        write_file(
            &site,
            "joined",
            ["a", "c"].map(|name| std::fs::read_to_string(site.get_path(name)).unwrap()).concat(),
        );
        for files in ["a c", "joined"] {
            site.assert_command_fails(&format!("import --dry-run {files}"), "a part of the history is missing");
        }
        for files in ["a b c", "b c", "c"] {
            site.run_command(&format!("import --dry-run {files}"));
        }
    }
    site.run_command("export --data-dir primary --history --collection beds --as-of 3 --output beds");
    site.run_command("export --data-dir primary --history --collection stock --after 74 --output stock");
    site.run_command("import --dry-run beds stock");
}

#[test]
fn an_erasure_in_the_exported_collection_removes_no_attachment_from_its_copy() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_attachment("patients/1/attachments/photo", b"image".to_vec());
    site.run_command("export --data-dir primary --history --output history");
    site.run_command("erase --fleet-dir fleet --site north --data-dir primary patients 1");

    run_import(&site, "--data-dir primary --collection copy history");

    assert_eq!(devices[1].read_attachment("copy/1/attachments/photo"), Some(b"image".to_vec()));
}

#[test]
fn the_parts_of_a_history_continue_each_other_across_erasures() {
    let (site, primary, devices) = Site::start(7);
    let erase_record =
        |id| site.run_command(&format!("erase --fleet-dir fleet --site north --data-dir primary patients {id}"));
    ["1", "2"].into_iter().for_each(|id| drop(devices[0].save_write("PUT", &format!("patients/{id}"), &json!({}))));
    erase_record(1);
    let position = primary.get_status()["saved_position"].take();
    site.run_command(&format!("export --data-dir primary --history --as-of {position} --output first"));
    erase_record(2);
    site.run_command(&format!("export --data-dir primary --history --after {position} --output second"));

    run_import(&site, "--data-dir primary --collection copy first second");

    assert_eq!(devices[1].retry_get("/v1/records/copy/2?consistency=confirmed").0, 404);
}

/// Release 0.3 must recognize each line of `part` as a write, and skip those of the collection `_export`.
#[track_caller]
fn assert_readable_by_release_0_3(part: &str) {
    const KNOWN_MEMBERS: &str = "collection id version position write_id device time_ms op outcome value value_base64";
    for line in part.lines() {
        let members: serde_json::Map<String, Value> = serde_json::from_str(line).unwrap();
        assert!(members.keys().all(|name| KNOWN_MEMBERS.split(' ').any(|known| known == name)), "{line}");
        assert!(["collection", "id", "op"].into_iter().all(|name| members[name].is_string()), "{line}");
        assert!(members["collection"] != "_export" || members["outcome"] == "refused", "{line}");
    }
}

#[test]
fn a_part_of_a_history_has_only_the_members_that_release_0_3_knows() {
    let (site, _primary, devices) = Site::start(7);
    ["soap", "salt"].into_iter().for_each(|id| drop(devices[0].save_write("PUT", &format!("stock/{id}"), &json!({}))));
    for selection in ["", "--collection stock"] {
        let arguments = format!("--data-dir primary --history --after 1 {selection}");
        assert_readable_by_release_0_3(&site.run_command(&format!("export {arguments}")));
        let lines = export_members(&site, &arguments, &["id", "outcome"]);
        assert_eq!(lines, [json!(["header", "refused"]), json!(["salt", "applied"])]);
    }
}

#[test]
fn every_gap_after_records_or_in_one_of_several_collections_is_refused() {
    let (site, _primary, devices) = Site::start(7);
    let writes = ["PUT stock/a", "PUT stock/b", "PUT visits/1", "DELETE stock/a", "PUT visits/2", "DELETE visits/2"];
    for (method, key) in writes.map(|write| write.split_once(' ').unwrap()) {
        devices[0].save_write(method, key, &if method == "PUT" { json!({}) } else { Value::Null });
    }
    for selection in ["", "--collection stock --collection visits"] {
        for position in 1..=writes.len() {
            for (name, range) in
                [("records", "--as-of"), ("history", "--history --as-of"), ("part", "--history --after")]
            {
                site.run_command(&format!(
                    "export --data-dir primary {selection} {range} {position} -o {name}{position}"
                ));
            }
        }
        for (end, after) in (1..=writes.len()).flat_map(|end| (end..=writes.len()).map(move |after| (end, after))) {
            for (name, option) in [("history", ""), ("records", ""), ("records", "--collection copy")] {
                let command = format!("import --dry-run {option} {name}{end} part{after}");
                // The last two writes leave the records as they were.
                if end == after || (name, end, after) == ("records", 4, 6) {
                    site.run_command(&command);
                } else {
                    site.assert_command_fails(&command, "a part of the history is missing");
                }
            }
        }
    }
}

#[test]
fn a_gap_is_refused_however_many_deletions_end_it() {
    let (site, primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/deleted", &json!({}));
    devices[0].save_write("PUT", "stock/kept", &json!({}));
    let ids = Vec::from_iter((0..2400).map(|index| format!("temporary-{index}")));
    let save_batches = |ids: &[String], change: Value| {
        for ids in ids.chunks(600) {
            let mut writes = vec![change.clone(); ids.len()];
            writes.iter_mut().zip(ids).for_each(|(write, id)| write["id"] = json!(id));
            let request = devices[0].build_request("POST", "/v1/batch?wait=saved").json(&json!({"writes": writes}));
            request.send().unwrap().error_for_status().unwrap();
        }
        devices[0].save_write("DELETE", "barrier/1", &Value::Null);
    };
    let create_and_delete = |ids| {
        save_batches(ids, json!({"collection": "stock", "op": "put", "value": {}}));
        save_batches(ids, json!({"collection": "stock", "op": "delete"}));
    };
    let export = "export --data-dir primary --collection stock";
    site.run_command(&format!("{export} -o early"));
    create_and_delete(&ids[..1200]);
    devices[0].save_write("DELETE", "stock/deleted", &Value::Null);
    create_and_delete(&ids[1200..]);
    site.run_command(&format!("{export} -o late"));
    site.run_command(&format!("{export} --history -o history"));
    site.run_command(&format!("{export} --history --after {} -o part", primary.get_status()["saved_position"]));

    site.assert_command_fails("import --dry-run early part", "a part of the history is missing");
    site.run_command("import --dry-run late part");
    site.run_command("import --dry-run history part");
}

#[test]
fn an_export_at_any_position_and_the_later_history_give_the_attachments_of_the_site() {
    let (site, primary, devices) = Site::start(7);
    let ids = ["restored", "deleted"];
    devices[0].save_attachment("patients/restored/attachments/photo", b"early".to_vec());
    for id in ids {
        devices[0].save_write("PUT", &format!("patients/{id}"), &json!({}));
        devices[0].save_write("DELETE", &format!("patients/{id}"), &Value::Null);
    }
    devices[0].save_attachment("patients/deleted/attachments/photo", b"late".to_vec());
    devices[0].save_write("PUT", "patients/restored", &json!({}));
    for position in 1..primary.get_status()["saved_position"].as_u64().unwrap() {
        site.run_command(&format!(
            "export --data-dir primary --collection patients --history --after {position} -o part"
        ));
        for (name, option) in [("records", ""), ("history", "--history")] {
            site.run_command(&format!(
                "export --data-dir primary --collection patients {option} --as-of {position} -o {name}"
            ));
            let arguments = format!("--data-dir primary --collection {name}{position} {name} part");
            run_import(&site, &arguments);
            let photos = ids.map(|id| devices[1].read_attachment(&format!("{name}{position}/{id}/attachments/photo")));
            assert_eq!(photos, [Some(b"early".to_vec()), None], "{arguments}");
            assert_eq!(run_import(&site, &arguments)[0], 0, "{arguments}");
        }
    }
}

#[test]
fn a_history_finishes_an_upload_that_spans_the_export_of_records() {
    let (site, _primary, devices) = Site::start(7);
    let (author, scan) = (&devices[0], generate_photo(3 * ATTACHMENT_CHUNK_BYTES, 0));
    let path = "/v1/records/scans/1/attachments/scan/uploads";
    let path = format!("{path}/{}", author.send_request("POST", path, &Value::Null).1["upload_id"].as_str().unwrap());
    let send_bytes = |query: &str, bytes: &[u8]| {
        author.build_request("PUT", &format!("{path}?{query}")).body(bytes.to_vec()).send().unwrap().status()
    };
    let (first_bytes, last_bytes) = scan.split_at(2 * ATTACHMENT_CHUNK_BYTES);
    assert!(send_bytes("offset=0&more=true", first_bytes).is_success());
    // The author's earlier chunks are saved before this write.
    author.save_write("PUT", "scans/1", &json!({}));
    site.run_command("export --data-dir primary --collection scans -o records");
    let position = export_members(&site, "--data-dir primary --collection scans", &["version"])[0][0].take();
    assert!(send_bytes(&format!("offset={}", first_bytes.len()), last_bytes).is_success());
    author.save_write("PUT", "scans/2", &json!({}));
    let part = site.run_command(&format!("export --data-dir primary --collection scans --history --after {position}"));
    assert!(part.contains("\"dependency\""));
    assert_readable_by_release_0_3(&part);
    write_file(&site, "part", part);

    run_import(&site, "--data-dir primary --collection copy records part");

    assert!(devices[1].read_attachment("copy/1/attachments/scan") == Some(scan));
}

#[test]
fn a_deletion_before_a_part_overwrites_no_record() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "copy/1", &json!({"name": "Ana"}));
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_write("DELETE", "patients/1", &Value::Null);
    devices[0].save_attachment("patients/1/attachments/photo", b"late".to_vec());
    site.run_command("export --data-dir primary --history --after 3 --output part");
    assert_eq!(run_import(&site, "--data-dir primary --collection copy --overwrite part")[0], 0);
}

#[test]
fn a_history_continues_an_export_of_a_record_that_it_erases() {
    let (site, primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_attachment("patients/1/attachments/photo", b"image".to_vec());
    let position = primary.get_status()["saved_position"].take();
    site.run_command("export --data-dir primary --output records");
    site.run_command("erase --fleet-dir fleet --site north --data-dir primary patients 1");
    site.run_command(&format!("export --data-dir primary --history --after {position} --output part"));

    run_import(&site, "--data-dir primary --collection copy records part");

    assert_eq!(site.run_command("export --data-dir primary --collection copy"), "");
}

#[test]
fn a_continued_history_deletes_no_bytes_of_a_listed_attachment() {
    let (site, primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({}));
    devices[0].save_attachment("patients/1/attachments/photo", b"image".to_vec());
    let position = primary.get_status()["saved_position"].take();
    site.run_command("export --data-dir primary --history --output first");
    devices[0].save_write("DELETE", "patients/1", &Value::Null);
    site.run_command("erase --fleet-dir fleet --site north --data-dir primary --deleted-attachments --older-than 0s");
    devices[0].save_write("PUT", "patients/1", &json!({}));
    site.run_command(&format!("export --data-dir primary --history --after {position} --output second"));
    site.run_command("export --data-dir primary --history --output whole");

    for (index, arguments) in ["first second", "--overwrite second", "--overwrite whole"].into_iter().enumerate() {
        run_import(&site, &format!("--data-dir primary --collection copy{index} first"));
        run_import(&site, &format!("--data-dir primary --collection copy{index} {arguments}"));
        let export = site.run_command(&format!("export --data-dir primary --collection copy{index}"));
        assert!(export.contains("\"photo\"") && export.contains("aW1hZ2U="), "{arguments}: {export}");
    }
}

#[test]
fn every_gap_that_changes_the_records_of_a_csv_or_empty_export_is_refused() {
    let (site, _primary, devices) = Site::start(7);
    let value = json!({"code": "007", "price": 1.5, "note": "=a\r\n", "tags": ["x"], "empty": ""});
    let writes = [
        ("PUT", "stock/a", value.clone()),
        ("PUT", "stock/b", json!({})),
        ("PUT", "visits/1", json!({"price": 2, "code": "x"})),
        ("PATCH", "stock/b", json!({"count": 1})),
        ("DELETE", "visits/1", Value::Null),
        ("PUT", "stock/a", value),
    ];
    writes.iter().for_each(|(method, key, value)| drop(devices[0].save_write(method, key, value)));
    for selection in ["", "--collection stock --collection visits"] {
        let export = format!("export --data-dir primary {selection}");
        site.run_command(&format!("{export} --as-of 0 -o empty.ndjson"));
        for position in 0..=writes.len() {
            site.run_command(&format!("{export} --as-of {position} -o records{position}.csv"));
            site.run_command(&format!("{export} --history --after {position} -o part{position}"));
        }
        site.assert_command_fails("import --dry-run empty.ndjson part1", "a part of the history is missing");
        for (end, after) in (0..=writes.len()).flat_map(|end| (end..=writes.len()).map(move |after| (end, after))) {
            for option in ["", "--collection copy"] {
                let command = format!("import --dry-run {option} records{end}.csv part{after} part6");
                // The last write leaves the records as they were.
                if end == after || (end, after) == (5, 6) {
                    site.run_command(&command);
                } else {
                    site.assert_command_fails(&command, "a part of the history is missing");
                }
            }
        }
    }

    site.run_command("erase --fleet-dir fleet --site north --data-dir primary stock a");
    for arguments in ["", "--as-of 4", "--collection stock"] {
        site.run_command(&format!("export --data-dir primary --history --after 3 {arguments} -o part"));
        site.run_command("import --dry-run records3.csv part");
    }
}
