//! `--generate-ids` doubles no row of a file, and merges no rows of two files.

use super::*;

#[test]
fn a_renamed_file_is_recognized_by_its_rows() {
    let (site, _primary, devices) = Site::start(7);
    let prepare_import = |name: &str, rows: &str| {
        write_file(&site, name, format!("item,quantity\n{rows}"));
        format!("--data-dir primary --generate-ids --collection ledger {name}")
    };
    assert_eq!(run_import(&site, &prepare_import("january.csv", "ors,5\nors,5\nzinc,7\nsoap,1\n")), [4, 0, 0]);
    let records = export_members(&site, "--data-dir primary", &["id", "value"]);
    let id = records.iter().find(|record| record[1]["item"] == "soap").unwrap()[0].as_str().unwrap();
    devices[0].save_write("DELETE", &format!("ledger/{id}"), &Value::Null);
    let renamed = prepare_import("january(1).csv", "ors,5\nors,5\nzinc,7\nsoap,1\ngauze,2\n");
    assert_eq!(run_import(&site, &renamed), [1, 3, 1]);
    assert_eq!(run_import(&site, &renamed), [0, 4, 1]);
    assert_eq!(run_import(&site, &prepare_import("february.csv", "ors,5\nsoap,9\n")), [2, 0, 0]);

    let similar = prepare_import("march.csv", "ors,5\nors,5\nzinc,7\ngauze,3\n");
    site.assert_command_fails(&format!("import {similar}"), "if this is an edition of that file");
    assert_eq!(run_import(&site, &format!("{similar} --id-prefix march")), [4, 0, 0]);
}

#[test]
fn the_ids_of_earlier_releases_are_kept() {
    let (site, _primary, _devices) = Site::start(7);
    // Release 0.1.0 generated the first 80 bits of the value's hash.
    let former_id = xxhash_rust::xxh3::xxh3_128(br#"{"item":"ors"}"#) >> 48;
    let line = json!({"collection": "ledger", "id": format!("{former_id:020x}"), "value": {"item": "ors"}});
    write_file(&site, "former.ndjson", line.to_string());
    write_file(&site, "ledger.csv", "item\nors\n");
    assert_eq!(run_import(&site, "--data-dir primary former.ndjson"), [1, 0, 0]);
    assert_eq!(run_import(&site, "--data-dir primary --generate-ids ledger.csv"), [0, 1, 0]);

    // Release 0.2.0 generated this id for the first row of stock.csv.
    let line = json!({"collection": "stock", "id": "321621b0e897e2aacda3", "value": {"item": "ors"}});
    write_file(&site, "former.ndjson", line.to_string());
    write_file(&site, "stock.csv", "item\nors\nzinc\nsoap\n");
    assert_eq!(run_import(&site, "--data-dir primary former.ndjson"), [1, 0, 0]);
    assert_eq!(run_import(&site, "--data-dir primary --generate-ids stock.csv"), [2, 1, 0]);
    assert_eq!(run_import(&site, "--data-dir primary --generate-ids stock.csv"), [0, 3, 0]);
}

#[test]
fn an_edition_that_is_passed_beside_its_imported_predecessor_adds_only_its_new_rows() {
    let (site, _primary, _devices) = Site::start(7);
    write_file(&site, "editions.1.csv", "item\nors\nzinc\n");
    write_file(&site, "editions.2.csv", "item\nors\nzinc\nsoap\n");
    assert_eq!(run_import(&site, "--data-dir primary --generate-ids editions.1.csv"), [2, 0, 0]);
    assert_eq!(run_import(&site, "--data-dir primary --generate-ids editions.1.csv editions.2.csv"), [1, 4, 0]);
}

#[test]
fn a_row_keeps_its_id_once_its_serial_date_is_converted() {
    let (site, _primary, _devices) = Site::start(7);
    write_file(&site, "ledger.csv", "item,received\nsoap,46053\n");
    assert_eq!(run_import(&site, "--data-dir primary --generate-ids ledger.csv"), [1, 0, 0]);
    write_file(&site, "ledger.csv", "item,received\nsoap,46053\ngauze,46060\n");
    let arguments = "--data-dir primary --generate-ids --serial-dates received ledger.csv";
    assert_eq!(run_import(&site, arguments), [1, 0, 1]);
    assert_eq!(run_import(&site, arguments), [0, 1, 1]);
}

#[test]
fn a_part_of_a_table_without_its_header_is_refused() {
    let site = Site::create();
    let (header, rows) = ("name,village,sex\n", "Cy,Kisumu,M\nDi,Siaya,F\nEd,Siaya,M\n");
    for names in ["t.csv.000 t.csv.001", "t.000.csv t.001.csv", "t-9.csv t-10.csv", "t.aa.csv t.ab.csv", "xaa xab"] {
        let ((first, second), command) =
            (names.split_once(' ').unwrap(), format!("import --dry-run --generate-ids {names}"));
        write_file(&site, first, format!("{header}Ana,Kisumu,F\nBo,Siaya,M\n"));
        write_file(&site, second, rows);
        for option in ["", "--header-line 1", "--collection people"] {
            site.assert_command_fails(&format!("{command} {option}"), "does not start with the header");
        }
        write_file(&site, second, format!("{header}{rows}"));
        assert_eq!(site.run_command(&command).lines().count(), 5);
    }
    for (first, second) in [
        ("name,Fever,Cough\nAna,Fever,Cough\n", "Bo,Fever,Cough\nCy,Fever,\n"),
        ("facility,district,level\nAhero,Kisumu,Clinic\n", "Kombewa,Kisumu,District\nYala,Siaya,Clinic\n"),
        ("facility,level\nAhero,Clinic,\n", "Kombewa,Hospital,\nYala,Clinic,\n"),
    ] {
        write_file(&site, "t.csv.1", first);
        write_file(&site, "t.csv.2", second);
        site.assert_command_fails("import --dry-run --generate-ids t.csv.1 t.csv.2", "does not start with the header");
    }
}

#[test]
fn numbered_tables_with_headers_of_their_own_are_imported() {
    let site = Site::create();
    for (first, second, table) in [
        ("stock.csv.2025", "stock.csv.2026", "item,count,lot\nzinc,6,b\n"),
        ("stock.2025.csv", "stock.2026.csv", "Litres,Item\n6,fuel\n"),
        ("Sheet1.csv", "Sheet2.csv", "tank,litres\nnorth,6\n"),
        ("Sheet1.csv", "Sheet2.csv", "name,village\nAna,Kisumu\n"),
    ] {
        write_file(&site, first, "item,count\nors,5\n");
        write_file(&site, second, table);
        assert_eq!(site.run_command(&format!("import --dry-run --generate-ids {first} {second}")).lines().count(), 2);
    }
}

#[test]
fn a_numbered_file_stays_in_the_collection_of_an_earlier_release() {
    let (site, _primary, _devices) = Site::start(7);
    write_file(&site, "log.csv.001", "item\nors\n");
    // Release 0.3.0 derived this collection from the name.
    run_import(&site, "--data-dir primary --generate-ids --collection log.csv log.csv.001");
    assert_eq!(run_import(&site, "--data-dir primary --generate-ids log.csv.001"), [0, 1, 0]);
}
