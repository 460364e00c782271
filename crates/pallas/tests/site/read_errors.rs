//! Reads that fail with EIO, while no byte on the disk is damaged.

use std::ops::Range;

use pallas_lab::Shim;
use serde_json::json;

use crate::device_faults::install_shim;
use crate::harness::{Node, Site, wait_until};

const ALL_OFFSETS: Range<u32> = 0..u32::MAX;
const NO_OFFSETS: Range<u32> = 0..0;
const WRITE_COUNT: usize = 20;

fn set_suspended(device: &Node, is_suspended: bool) {
    device.send_request("POST", "/v1/host", &json!({"suspended": is_suspended}));
}

/// Returns a suspended device, its shim, and the ids of its pending writes.
fn start_author(site: &mut Site) -> (Node, Shim, Vec<String>) {
    let mut device = site.start_device("");
    let shim = install_shim(site, &mut device, 0);
    device.start();
    set_suspended(&device, true);
    let enqueue = |index| device.enqueue_write("PUT", &format!("{}/{index}", device.name), &json!({"ward": index}));
    let write_ids = (0..WRITE_COUNT).map(enqueue).collect();
    (device, shim, write_ids)
}

#[track_caller]
fn assert_applied(author: &Node, write_ids: &[String]) {
    write_ids.iter().for_each(|write_id| assert_eq!(author.wait_until_saved(write_id)["outcome"], "applied"));
}

#[test]
fn transient_read_errors_during_an_upload_or_a_start_lose_no_pending_write() {
    let (mut site, _primary, _devices) = Site::start(7);
    for is_restarted in [false, true] {
        let (mut author, shim, write_ids) = start_author(&mut site);
        shim.set_read_errors(".segment", ALL_OFFSETS).unwrap();
        if is_restarted {
            author.kill();
            author.start();
        } else {
            set_suspended(&author, false);
        }
        wait_until("the status reports the read error", || author.get_status()["storage"]["error"].is_string());
        shim.set_read_errors(".segment", NO_OFFSETS).unwrap();
        assert_applied(&author, &write_ids);
        assert_eq!(author.get_status()["storage"]["repair_count"], 0);
    }
}

#[test]
fn a_sector_that_stays_unreadable_loses_no_pending_write() {
    let (mut site, _primary, _devices) = Site::start(7);
    let (mut author, shim, write_ids) = start_author(&mut site);
    author.kill();
    shim.set_read_errors("store-key-copy", ALL_OFFSETS).unwrap();
    author.start();
    author.kill();
    // The oldest file has the writes. A later one may be a spare, whose removal counts as no repair.
    let path = crate::device_faults::list_main_segments(&author).into_iter().min().unwrap();
    shim.set_read_errors(path.file_name().unwrap().to_str().unwrap(), 0..4096).unwrap();
    author.start();
    assert_applied(&author, &write_ids);
    assert_eq!((path.exists(), &author.get_status()["storage"]["repair_count"]), (false, &json!(1)));
}

#[test]
fn a_server_keeps_the_last_copy_of_batches_and_stripes_that_it_could_not_read() {
    for pattern in ["/batches", "/stripes/"] {
        let (mut site, mut primary, devices) = crate::copies::start_site("");
        let shim = install_shim(&site, &mut primary, 0);
        drop(devices);
        // Moves the rows into the second page of the database, where SQLite reports EIO as corruption.
        let database = rusqlite::Connection::open(site.get_path("primary/batches/log.sqlite")).unwrap();
        database.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(())).unwrap();
        drop(database);
        shim.set_read_errors(pattern, if pattern == "/batches" { 4096..8192 } else { ALL_OFFSETS }).unwrap();
        primary.start();
        let devices = crate::copies::start_new_devices(&mut site, &primary);
        site.run_command("restore request --data-dir primary --output request");
        site.run_command("restore sign request --fleet-dir fleet --output order --accept-loss");
        let mut command = site.create_command("restore force order --data-dir primary").spawn().unwrap();
        wait_until("the order has taken effect", || devices[0].get_status()["epoch"].as_u64() > Some(1 << 32));
        if pattern == "/batches" {
            devices[0].save_write("PUT", "stock/gauze", &json!({}));
            crate::copies::import_rows(&site, "visits");
            primary.kill();
        }
        shim.set_read_errors(pattern, NO_OFFSETS).unwrap();
        if primary.process.is_none() {
            primary.start();
        }
        primary.wait_for_state("serving");
        command.kill().and_then(|()| command.wait()).unwrap();
        assert_eq!(devices[0].read_confirmed("patients/7")["name"], "Amina");
        wait_until("the unsealed write is back", || devices[0].read_confirmed("stock/ors") == json!({"count": 1}));
    }
}
