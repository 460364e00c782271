//! Faults of the server's disk.

use std::fs;

use pallas_lab::DiskFault;
use serde_json::json;

use crate::device_faults::restart_under_shim;
use crate::harness::{Site, wait_until};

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
fn a_full_disk_loses_no_write_and_writes_resume_once_there_is_room() {
    let (site, mut primary, devices) = Site::start(7);
    let shim = restart_under_shim(&site, &mut primary, 0);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 1}));

    shim.set_disk_fault(DiskFault::Full, true).unwrap();
    let write_id = devices[0].enqueue_write("POST", "stock/ors/increment", &json!({"count": 1}));
    wait_until("the server reports the full disk", || primary.get_status()["fault"]["disk"].is_string());
    assert_eq!(devices[0].send_get(&format!("/v1/writes/{write_id}")).1["state"], "pending");

    shim.set_disk_fault(DiskFault::Full, false).unwrap();
    devices[0].wait_until_saved(&write_id);
    primary.wait_until_sealed();
    assert_eq!(devices[1].read_confirmed("stock/ors"), json!({"count": 2}));
}
