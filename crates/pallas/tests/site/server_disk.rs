//! Faults of the server's disk.

use std::fs;

use serde_json::json;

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
