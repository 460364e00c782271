//! Pending writes, imports and roles.

use serde_json::json;

use super::{SECRET, erase_patient, has_secret_in_log, set_suspended};
use crate::harness::Site;

#[test]
fn pending_writes_lose_their_values_and_a_later_creation_takes_effect() {
    let (mut site, mut primary, mut devices) = Site::start(8);
    devices[0].save_write("PUT", "patients/1", &json!({"note": SECRET}));
    set_suspended(&devices[7], true);
    let large_value = json!({"note": SECRET, "scan": "x".repeat(100_000)});
    let write_ids = [
        ("PUT", json!({"note": SECRET})),
        ("PATCH", json!({"allergy": SECRET})),
        ("PUT", large_value),
        ("DELETE", json!(null)),
    ]
    .map(|(method, value)| devices[7].enqueue_write(method, "patients/1", &value));
    let other_id = devices[7].enqueue_write("PUT", "patients/2", &json!({"note": "kept"}));
    devices[7].kill();

    erase_patient(&site, &primary, "1");
    devices[0].save_write("PUT", "patients/1", &json!({"note": "new"}));
    primary.kill();
    let _spare = site.start_spare("spare");
    devices[7].start();

    for write_id in write_ids {
        assert_eq!(devices[7].wait_until_saved(&write_id)["outcome"], "erased");
    }
    assert_eq!(devices[7].wait_until_saved(&other_id)["outcome"], "applied");
    assert!(!has_secret_in_log(&devices[1]));
    set_suspended(&devices[7], true);
    let informed_id = devices[7].enqueue_write("PATCH", "patients/1", &json!({"ward": 2}));
    devices[7].kill();
    devices[7].start();
    devices[7].wait_until_saved(&informed_id);
    assert_eq!(devices[1].read_confirmed("patients/1"), json!({"note": "new", "ward": 2}));
}

#[test]
fn an_import_restores_no_erased_record_and_accepts_a_history_with_markers() {
    let (site, primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"note": SECRET}));
    devices[0].save_attachment("patients/1/attachments/photo", SECRET.into());
    devices[0].save_write("PUT", "patients/2", &json!({"note": "kept"}));
    site.run_command("export --data-dir primary --output before.ndjson");
    devices[0].save_write("DELETE", "patients/2", &json!(null));
    erase_patient(&site, &primary, "1");

    let report = site.run_command("import --data-dir primary --only-missing before.ndjson");

    assert!(report.contains("were erased (2):\n  patients/1\n") && report.contains("Imported 1 rows"), "{report}");
    assert_eq!(devices[1].read_confirmed("patients/2"), json!({"note": "kept"}));
    site.run_command("export --history --data-dir primary --output history.ndjson");
    let history = std::fs::read_to_string(site.get_path("history.ndjson")).unwrap();
    assert!(history.contains("_erasures") && !history.contains(SECRET) && !history.contains("ZGlhZ25v"), "{history}");
    site.run_command("import --dry-run history.ndjson");
}

#[test]
fn an_undo_restores_a_record_that_was_created_after_an_erasure_of_its_id() {
    let (site, primary, devices) = Site::start(7);
    devices[0].save_write("PUT", "patients/1", &json!({"note": SECRET}));
    devices[0].save_attachment("patients/1/attachments/photo", SECRET.into());
    site.run_command("export --data-dir primary --output erased.ndjson");
    erase_patient(&site, &primary, "1");
    devices[0].save_write("PUT", "patients/1", &json!({"note": "new"}));
    devices[0].save_write("PATCH", "patients/1", &json!({"bed": 2}));
    devices[0].save_attachment("patients/1/attachments/photo", "new photo".into());
    site.run_command("export --data-dir primary --output new.ndjson");
    devices[0].save_write("DELETE", "patients/1", &json!(null));

    let report = site.run_command("import --data-dir primary --overwrite erased.ndjson");
    assert!(report.contains("Imported 0 rows"), "{report}");
    let report = site.run_command("import --data-dir primary --only-missing new.ndjson");

    assert!(report.contains("restored (2):\n  patients/1\n  patients/1/attachments/photo\n"), "{report}");
    assert_eq!(devices[1].read_confirmed("patients/1"), json!({"note": "new", "bed": 2}));
    let export = site.run_command("export --data-dir primary --collection patients");
    assert!(export.contains("bmV3IHBob3Rv") && !export.contains(SECRET), "{export}");
}

#[test]
fn an_administrator_erases_only_in_the_collections_of_its_role() {
    let (site, _primary, devices) = Site::start(7);
    for collection in ["patients", "stock"] {
        devices[0].save_write("PUT", &format!("{collection}/1"), &json!({"count": 1}));
        devices[0].save_attachment(&format!("{collection}/2/attachments/photo"), SECRET.into());
        devices[0].save_write("DELETE", &format!("{collection}/2/attachments/photo"), &json!(null));
    }
    site.run_command(
        "credential issue --fleet-dir fleet --site north --role administrator --name storekeeper --read stock \
         --write stock --output storekeeper.credential",
    );
    let command = "erase --credential storekeeper.credential --data-dir primary";

    site.assert_command_fails(&format!("{command} patients 1"), "may not write collection \"patients\"");
    site.run_command(&format!("{command} stock 1"));

    assert!(site.run_command(&format!("{command} --deleted-attachments --older-than 0s")).contains("attachments: 1,"));
    assert_eq!(devices[1].read_confirmed("patients/1"), json!({"count": 1}));
    assert!(devices[1].read_confirmed("stock/1").is_null());
}
