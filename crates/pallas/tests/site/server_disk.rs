//! Faults of the server's disk.

use std::fs;

use serde_json::json;

use crate::copies::{format_offline_export, import_rows, start_site};
use crate::harness::Site;

#[test]
fn reads_stay_correct_when_local_files_and_then_their_stripes_are_damaged() {
    let (_site, mut primary, devices) = Site::start(7);
    let card = json!({"name": "Ana"});
    devices[0].save_write("PUT", "patients/a", &card);
    primary.wait_until_sealed();
    for directories in [&["records/blocks"][..], &["stripes", "records/blocks"]] {
        // The restart empties the caches.
        primary.kill();
        primary.start();
        primary.wait_for_state("serving");
        for directory in directories {
            for entry in fs::read_dir(primary.data_directory.join(directory)).unwrap().map(Result::unwrap) {
                // The server may have deleted the file meanwhile.
                let Ok(mut content) = fs::read(entry.path()) else { continue };
                content.iter_mut().skip(40).for_each(|byte| *byte ^= 1);
                fs::write(entry.path(), content).unwrap();
            }
        }
        assert_eq!(devices[1].read_confirmed("patients/a"), card, "damage in {directories:?}");
    }
    let log = fs::read_to_string(primary.data_directory.with_extension("log")).unwrap();
    assert!(log.matches("a file of the record store is damaged").count() >= 2, "{log}");
}

#[test]
fn an_offline_export_notices_an_import_whose_value_file_could_not_be_written() {
    let (site, mut primary, _devices) = start_site("");
    let (values, hidden_values) = (site.get_path("primary/values"), site.get_path("hidden-values"));
    fs::rename(&values, &hidden_values).unwrap();
    fs::write(&values, "not a directory").unwrap();
    import_rows(&site, "visits");
    primary.kill();
    fs::remove_file(&values).unwrap();
    fs::rename(&hidden_values, &values).unwrap();
    site.assert_command_fails(&format_offline_export("primary"), "newest value file is missing");

    primary.start();
    primary.wait_for_state("serving");
    // A backup waits until the server has stored its value.
    site.run_command("backup --data-dir primary --output backup");
    primary.kill();
    assert!(site.run_command(&format_offline_export("primary")).contains("visits"));
}

#[test]
fn an_offline_export_notices_damage_to_the_write_ahead_log_of_a_directory_without_a_mark() {
    let (site, mut primary, devices) = start_site("");
    devices[0].save_write("PUT", "stock/last", &json!({}));
    primary.kill();
    // Release 0.1.0 wrote neither of these.
    fs::remove_dir_all(site.get_path("primary/values")).unwrap();
    fs::remove_file(site.get_path("primary/high-water-mark")).unwrap();
    let expected = site.run_command(&format_offline_export("primary"));
    let path = site.get_path("primary/batches/log.sqlite-wal");
    let intact = fs::read(&path).unwrap();
    for offset in (0..intact.len()).step_by(2000).chain([16]).filter(|&offset| offset < intact.len()) {
        let mut damaged = intact.clone();
        damaged[offset] ^= 1;
        fs::write(&path, damaged).unwrap();
        let output = site.create_command(&format_offline_export("primary")).output().unwrap();
        assert!(!output.status.success() || output.stdout == expected.as_bytes(), "offset {offset}");
    }
}
