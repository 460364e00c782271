//! An import changes an existing record only if an option, or the record's own history, allows it.

use super::*;

fn save_export(source: &Site, arguments: &str, destination: &Site, name: &str) {
    write_file(destination, name, source.run_command(&format!("export --data-dir primary {arguments}")));
}

#[test]
fn another_sites_export_changes_no_record_and_adds_no_attachment_to_one() {
    let (source, _source_primary, source_devices) = Site::start(7);
    let author = &source_devices[0];
    author.save_write("PUT", "stock/ors", &json!({"count": 1000}));
    author.save_write("POST", "stock/ors/increment", &json!({"count": -900}));
    for id in ["1", "2", "3"] {
        author.save_write("PUT", &format!("patients/{id}"), &json!({"name": "Lee"}));
        author.save_attachment(&format!("patients/{id}/attachments/xray"), id.into());
    }
    author.save_write("DELETE", "patients/2", &Value::Null);
    let (site, _primary, devices) = Site::start(7);
    let device = &devices[0];
    device.save_write("PUT", "stock/ors", &json!({"count": 50}));
    write_file(&site, "patients.csv", "id,name\n1,Ana\n2,Omar\n");
    run_import(&site, "--data-dir primary patients.csv");
    save_export(&source, "", &site, "records.ndjson");
    save_export(&source, "--history", &site, "history.ndjson");
    save_export(&site, "--history", &site, "own.ndjson");
    site.assert_command_fails("import --dry-run own.ndjson history.ndjson", "does not continue that of line");
    let arguments = "import --data-dir primary --dry-run --skip-bad-rows patients.csv records.ndjson";
    assert!(!site.run_command(arguments).contains("MQ=="), "the attachment of a bad row is imported");

    let before = site.run_command("export --data-dir primary");
    let preview = site.run_command("import --data-dir primary --dry-run --json history.ndjson");
    let kept_keys = serde_json::from_str::<Value>(&preview).unwrap()["records"]["keep"]["keys"].take();
    let expected =
        ["stock/ors", "patients/1", "patients/1/attachments/xray", "patients/2", "patients/2/attachments/xray"];
    assert_eq!(kept_keys, json!(expected));
    assert_eq!(site.run_command("import --data-dir primary --dry-run records.ndjson").lines().count(), 3);
    assert_eq!(site.run_command("export --data-dir primary"), before);

    for name in ["history", "records"] {
        let report = site.run_command(&format!("import --data-dir primary --chunk-size 1kB {name}.ndjson"));
        assert!(report.contains("  patients/1\n") && report.contains("  stock/ors\n"), "{report}");
        assert_eq!(device.read_confirmed("stock/ors"), json!({"count": 50}));
        for (id, name, xray) in [("1", "Ana", None), ("2", "Omar", None), ("3", "Lee", Some(b"3".to_vec()))] {
            assert_eq!(device.read_confirmed(&format!("patients/{id}"))["name"], name);
            assert_eq!(device.read_attachment(&format!("patients/{id}/attachments/xray")), xray);
        }
    }
    let chunks = export_members(&site, "--data-dir primary --history", &["value_base64"]);
    assert!(chunks.contains(&json!(["Mw=="])) && !chunks.contains(&json!(["MQ=="])), "{chunks:?}");

    run_import(&site, "--data-dir primary --overwrite history.ndjson");
    assert_eq!(run_import(&site, "--data-dir primary --overwrite history.ndjson")[0], 0);
    assert_eq!(device.read_confirmed("stock/ors"), json!({"count": 100}));
    assert_eq!(device.read_attachment("patients/1/attachments/xray"), Some(b"1".to_vec()));
}

#[test]
fn a_file_with_fewer_columns_keeps_the_other_members() {
    let (site, _primary, devices) = Site::start(7);
    write_file(&site, "patients.csv", "id,name,allergy\np1,Ana,penicillin\np2,Omar,none\n");
    run_import(&site, "--data-dir primary patients.csv");
    write_file(&site, "patients.csv", "allergy,id,name\npenicillin,p1,Ana\n");
    assert_eq!(run_import(&site, "--data-dir primary patients.csv"), [0, 1, 0]);
    save_export(&site, "", &site, "before.ndjson");
    devices[0].save_write("DELETE", "patients/p2", &Value::Null);

    write_file(&site, "patients.csv", "id,ward,allergy\np1,maternity,\np2,surgery,\np3,surgery,\n");
    assert_eq!(run_import(&site, "--data-dir primary --dry-run --update-columns patients.csv"), [2, 0, 1]);
    assert_eq!(run_import(&site, "--data-dir primary patients.csv"), [1, 0, 2]);
    assert_eq!(run_import(&site, "--data-dir primary --update-columns patients.csv"), [1, 1, 1]);
    assert_eq!(run_import(&site, "--data-dir primary --update-columns patients.csv"), [0, 2, 1]);
    let expected = json!({"id": "p1", "name": "Ana", "allergy": "penicillin", "ward": "maternity"});
    assert_eq!(devices[0].read_confirmed("patients/p1"), expected);

    write_file(&site, "patients.2.csv", "id,Allergy\np1,latex\n");
    site.assert_command_fails("import --data-dir primary --update-columns patients.2.csv", "is spelled \"allergy\"");

    // A restored record is kept like any other.
    assert_eq!(run_import(&site, "--data-dir primary --only-missing before.ndjson"), [1, 0, 1]);
    assert_eq!(run_import(&site, "--data-dir primary patients.csv"), [0, 1, 2]);
}

#[test]
fn a_history_that_is_split_between_equal_writes_loses_none() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 0}));
    let increment = json!({"collection": "stock", "id": "ors", "op": "increment", "value": {"count": 1}});
    let batch = json!({"writes": [increment, increment, increment]});
    assert_eq!(devices[0].send_request("POST", "/v1/batch?wait=saved&timeout_ms=120000", &batch).0, 200);
    save_export(&site, "--history --as-of 2", &site, "first.ndjson");
    save_export(&site, "--history --after 2", &site, "second.ndjson");
    save_export(&site, "--history --after 1 --format csv", &site, "overlapping.csv");

    for (arguments, expected) in [
        ("a first.ndjson second.ndjson", [4, 0, 0]),
        ("b first.ndjson overlapping.csv", [4, 0, 0]),
        ("c second.ndjson", [0, 0, 2]),
        ("c first.ndjson", [2, 0, 0]),
        ("c second.ndjson", [0, 0, 2]),
        ("c second.ndjson --overwrite", [0, 0, 2]),
        ("c first.ndjson second.ndjson", [2, 2, 0]),
    ] {
        assert_eq!(run_import(&site, &format!("--data-dir primary --collection {arguments}")), expected, "{arguments}");
    }
    for collection in ["a", "b", "c"] {
        assert_eq!(devices[0].read_confirmed(&format!("{collection}/ors")), json!({"count": 3}));
    }
    site.assert_command_fails("import --dry-run second.ndjson first.ndjson", "in their order");
}

#[test]
fn a_restored_record_has_its_attachments() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"name": "Ana"}));
    devices[0].save_attachment("patients/1/attachments/xray", b"image".to_vec());
    save_export(&site, "", &site, "records.ndjson");
    save_export(&site, "--history", &site, "history.ndjson");
    for name in ["history", "records"] {
        devices[0].save_write("DELETE", "patients/1", &Value::Null);
        let arguments = format!("--data-dir primary --only-missing {name}.ndjson");
        run_import(&site, &arguments);
        assert_eq!(devices[1].read_attachment("patients/1/attachments/xray"), Some(b"image".to_vec()), "{name}");
        assert_eq!(run_import(&site, &arguments)[0], 0, "{name}");
    }
}

#[test]
fn an_updated_column_gets_exactly_the_value_of_the_file() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write(
        "PUT",
        "patients/1",
        &json!({"left": null, "bed": 1, "address": {"camp": "north", "tent": null}}),
    );
    site.run_command("export --data-dir primary --output patients.csv");
    assert_eq!(run_import(&site, "--data-dir primary --update-columns patients.csv"), [0, 1, 0]);
    write_file(&site, "patients.ndjson", r#"{"id":"1","bed":null,"address":{"village":"Kalma"}}"#);
    assert_eq!(run_import(&site, "--data-dir primary --update-columns patients.ndjson"), [1, 0, 0]);
    let expected = json!({"id": "1", "left": null, "bed": null, "address": {"village": "Kalma"}});
    assert_eq!(devices[0].read_confirmed("patients/1"), expected);
}

#[test]
fn an_export_that_is_resaved_with_line_feeds_overwrites_no_date() {
    let (site, _primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"born": "1926-01-31", "seen": "31/01/2026"}));
    write_file(&site, "resaved.csv", "_collection,_id,born,seen\npatients,1,1/31/26,31/01/2026\n");
    for option in ["--update-columns --text seen", "--overwrite --text seen"] {
        site.assert_command_fails(&format!("import --data-dir primary {option} resaved.csv"), "a spreadsheet may have");
    }
    write_file(&site, "edited.csv", "_collection,_id,born,seen\npatients,1,1926-01-30,01/02/2026\n");
    assert_eq!(run_import(&site, "--data-dir primary --update-columns --text seen edited.csv"), [1, 0, 0]);
    assert_eq!(run_import(&site, "--data-dir primary --update-columns --text * resaved.csv"), [1, 0, 0]);
}

#[test]
fn a_respelled_id_of_an_export_creates_no_second_record() {
    let (site, _primary, _devices) = Site::start(7);
    write_file(&site, "stock.csv", "id,count\n007,1\n2026-01-31,1\n008,1\n009,1\n");
    run_import(&site, "--data-dir primary stock.csv");
    for id in ["7", "1/31/26"] {
        write_file(&site, "crlf.csv", format!("_collection,_id,count\r\nstock,{id},2\r\n"));
        write_file(&site, "lf.csv", format!("_collection,_id,count\nstock,{id},2\n"));
        for arguments in ["crlf.csv", "--update-columns lf.csv", "--overwrite lf.csv"] {
            site.assert_command_fails(&format!("import --data-dir primary {arguments}"), "may have changed id");
        }
        assert_eq!(run_import(&site, "--data-dir primary --text _id crlf.csv"), [1, 0, 0]);
    }
    write_file(&site, "both.csv", "_collection,_id,count\r\nstock,008,1\r\nstock,8,2\r\nstock,10,2\r\n");
    assert_eq!(run_import(&site, "--data-dir primary --overwrite both.csv"), [3, 0, 0]);
    write_file(&site, "untouched.csv", "_collection,_id,count\nstock,9,2\n");
    assert_eq!(run_import(&site, "--data-dir primary untouched.csv"), [1, 0, 0]);
}

#[test]
fn an_edited_code_of_an_export_is_imported_and_a_respelled_one_is_refused() {
    let (site, _primary, _devices) = Site::start(7);
    let cases = [("007", "7", "12"), ("007", "7", "112"), ("10.50", "10.5", "9.75"), ("10.0", "10", "9.8")];
    for (index, (code, respelled, edited)) in cases.into_iter().enumerate() {
        write_file(&site, "codes.csv", format!("id,code,name\na,{code},Amina\n"));
        run_import(&site, &format!("--data-dir primary --collection codes{index} --text code codes.csv"));
        let export_file = |name| {
            site.run_command(&format!(
                "export --data-dir primary --collection codes{index} --output {name}{index}.csv"
            ));
            std::fs::read_to_string(site.get_path(&format!("{name}{index}.csv"))).unwrap()
        };
        let export = export_file("before");
        write_file(&site, "respelled.csv", export.replace(code, respelled));
        write_file(&site, "edited.csv", export.replace(code, edited));

        for arguments in ["--data-dir primary --update-columns", "--data-dir primary --collection new", "--dry-run"] {
            site.assert_command_fails(&format!("import {arguments} respelled.csv"), "a spreadsheet may have changed");
        }
        assert_eq!(run_import(&site, "--data-dir primary --update-columns edited.csv"), [1, 0, 0]);
        assert!(export_file("after").contains(&format!(",a,{edited},Amina")), "{code} has not become {edited}");
    }
}
