//! Faults of a device's storage.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use pallas_lab::{DiskFault, Shim};
use serde_json::{Value, json};

use crate::device_library::list_members;
use crate::harness::{Node, Site, wait_for_value, wait_until};

pub fn copy_directory(source: &Path, destination: &Path) {
    let _ = fs::remove_dir_all(destination);
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

/// The segments of the main log have even numbers.
pub fn list_main_segments(device: &Node) -> Vec<PathBuf> {
    let parse_number = |path: &Path| path.file_name()?.to_str()?.strip_suffix(".segment")?.parse::<u32>().ok();
    let paths = fs::read_dir(&device.data_directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| parse_number(path).is_some_and(|number| number.is_multiple_of(2))).collect()
}

pub fn restart_under_shim(site: &Site, device: &mut Node, clock_offset_s: i64) -> Shim {
    let shim = install_shim(site, device, clock_offset_s);
    device.start();
    shim
}

/// Stops `device`. It runs under the shim from its next start.
pub fn install_shim(site: &Site, device: &mut Node, clock_offset_s: i64) -> Shim {
    device.kill();
    let shim = Shim::new(site.get_path("shim-state"));
    shim.configure_command(&mut device.command, clock_offset_s).unwrap();
    device.command.current_dir(site.get_path("")).env("LD_PRELOAD", "./shim.so");
    shim
}

fn send_write(device: &Node) -> (u16, Value) {
    device.send_request("PUT", "/v1/records/forms/f", &json!({"text": "x".repeat(20_000)}))
}

/// Returns the id of the first write that the device accepts.
fn retry_write(device: &Node) -> Value {
    wait_for_value("the device accepts a write", || send_write(device).1.get("write_id").cloned())
}

/// Asserts that the log holds each of `write_ids` once, in this order.
fn assert_saved_in_order(author: &Node, write_ids: &[Value]) {
    author.wait_until_saved(write_ids.last().unwrap().as_str().unwrap());
    let mut logged_ids = list_members(author, "/v1/changes?collection=forms", "write_id");
    logged_ids.retain(|write_id| write_ids.contains(write_id));
    assert_eq!(logged_ids, write_ids);
}

#[test]
fn rolled_back_and_cloned_stores_lose_and_repeat_no_write() {
    let (mut site, _primary, mut devices) = Site::start(8);
    let mut device = devices.pop().unwrap();
    let increment_stock = |device: &Node| device.enqueue_write("POST", "stock/ors/increment", &json!({"count": 1}));
    device.save_write("PUT", "stock/ors", &json!({"count": 0}));
    device.send_request("POST", "/v1/host", &json!({"suspended": true}));
    increment_stock(&device);
    device.kill();
    copy_directory(&device.data_directory, &site.get_path("clone"));
    device.start();
    device.wait_until_saved(&increment_stock(&device));

    device.kill();
    copy_directory(&site.get_path("clone"), &device.data_directory);
    device.start();
    device.wait_until_saved(&increment_stock(&device));
    assert_eq!(device.send_get("/v1/records/stock/ors").1["value"], json!({"count": 3}));

    fs::copy(site.get_path("device-7.credential"), site.get_path("clone.credential")).unwrap();
    let mut clone = site.create_device("clone", "");
    clone.start();
    for (author, write_id) in [&clone, &device, &clone, &device].map(|author| (author, increment_stock(author))) {
        author.wait_until_saved(&write_id);
    }
    assert_eq!(devices[0].read_confirmed("stock/ors"), json!({"count": 7}));
}

#[test]
fn a_device_with_a_damaged_key_waits_for_disk_space() {
    let (site, _primary, mut devices) = Site::start(8);
    let mut device = devices.pop().unwrap();
    let shim = restart_under_shim(&site, &mut device, 0);
    device.kill();
    for name in ["site-binding", "store-key", "store-key-copy"] {
        let path = site.get_path("device-7").join(name);
        let mut contents = fs::read(&path).unwrap();
        let middle_index = contents.len() / 2;
        // Two bits, because the device corrects one.
        contents[middle_index] ^= 0b11;
        fs::write(&path, contents).unwrap();
    }
    shim.set_disk_fault(DiskFault::Full, true).unwrap();
    device.start();
    assert_eq!(send_write(&device).0, 507);
    shim.set_disk_fault(DiskFault::Full, false).unwrap();
    assert_saved_in_order(&device, &[retry_write(&device)]);
}

#[test]
fn a_damaged_store_is_repaired_and_its_outbox_is_saved() {
    let (site, _primary, mut devices) = Site::start(8);
    let mut device = devices.pop().unwrap();
    let shim = restart_under_shim(&site, &mut device, 0);
    device.send_request("POST", "/v1/host", &json!({"suspended": true}));
    let write_ids: Vec<_> = (0..200).map(|_| retry_write(&device)).collect();
    device.kill();
    for path in list_main_segments(&device) {
        let mut contents = fs::read(&path).unwrap();
        contents.iter_mut().take(12 * 4096).for_each(|byte| *byte = 0xAA);
        fs::write(&path, contents).unwrap();
    }
    shim.set_disk_fault(DiskFault::Full, true).unwrap();
    device.start();
    assert_eq!(send_write(&device).0, 507);
    shim.set_disk_fault(DiskFault::Full, false).unwrap();
    wait_until("the store is repaired", || device.get_status()["storage"]["repair_count"] == 1);
    assert_saved_in_order(&device, &write_ids);
}

#[test]
fn a_full_store_refuses_writes_until_the_outbox_drains() {
    let (mut site, _primary, _devices) = Site::start(7);
    let device = site.start_device("--storage-cap 2MB");
    device.send_request("POST", "/v1/host", &json!({"suspended": true}));
    let mut write_ids: Vec<_> = std::iter::from_fn(|| send_write(&device).1.get("write_id").cloned()).collect();
    assert!(write_ids.len() > 50, "only {} writes fit", write_ids.len());
    assert_eq!(send_write(&device).0, 507);
    assert!(device.get_text("/").contains("This device cannot store work."));
    let entries = fs::read_dir(&device.data_directory).unwrap();
    assert!(entries.map(|entry| entry.unwrap().metadata().unwrap().len()).sum::<u64>() <= 2_000_000);
    device.send_request("POST", "/v1/host", &json!({"suspended": false}));
    write_ids.push(retry_write(&device));
    assert_saved_in_order(&device, &write_ids);
}

#[test]
fn a_damaged_store_on_a_full_disk_still_reports_its_epoch() {
    let (site, _primary, mut devices) = Site::start(8);
    let mut device = devices.pop().unwrap();
    let epoch = device.get_status()["epoch"].as_u64();
    let shim = install_shim(&site, &mut device, 0);
    std::fs::remove_file(device.data_directory.join("sync-marker")).unwrap();
    shim.set_disk_fault(DiskFault::Full, true).unwrap();
    device.start();
    let status = device.get_status();
    assert!(status["storage"]["error"].is_string() && status["epoch"].as_u64() >= epoch, "{status}");
    shim.set_disk_fault(DiskFault::Full, false).unwrap();
    device.wait_for_state("online");
}

#[test]
fn a_device_whose_disk_fails_during_its_start_keeps_running_and_saves_its_outbox() {
    let (site, _primary, mut devices) = Site::start(8);
    let mut device = devices.pop().unwrap();
    device.send_request("POST", "/v1/host", &json!({"suspended": true}));
    let write_id = retry_write(&device);
    let shim = install_shim(&site, &mut device, 0);
    shim.set_disk_fault(DiskFault::FailingFsync, true).unwrap();
    device.start();
    assert_eq!(send_write(&device).1["error"], "storage_failed");
    shim.set_disk_fault(DiskFault::FailingFsync, false).unwrap();
    assert_saved_in_order(&device, &[write_id, retry_write(&device)]);
    assert_eq!(device.get_status()["storage"]["repair_count"], 0);
}

#[test]
fn a_failing_or_full_disk_gives_a_clear_error_and_keeps_the_outbox() {
    let (site, _primary, mut devices) = Site::start(8);
    let mut device = devices.pop().unwrap();
    let shim = restart_under_shim(&site, &mut device, 0);
    device.send_request("POST", "/v1/host", &json!({"suspended": true}));
    let mut write_ids = vec![retry_write(&device)];

    shim.set_disk_fault(DiskFault::FailingFsync, true).unwrap();
    (0..3).for_each(|_| assert_eq!(send_write(&device).1["error"], "storage_failed"));
    assert!(device.get_status()["storage"]["error"].is_string());
    shim.set_disk_fault(DiskFault::FailingFsync, false).unwrap();
    write_ids.push(retry_write(&device));

    shim.set_disk_fault(DiskFault::Full, true).unwrap();
    wait_until("the device reports the full disk", || {
        let (code, body) = send_write(&device);
        write_ids.extend(body.get("write_id").cloned());
        code == 507
    });
    wait_until("the device reads on a full disk", || device.send_get("/v1/records/forms/f").0 == 200);
    shim.set_disk_fault(DiskFault::Full, false).unwrap();
    write_ids.push(retry_write(&device));

    device.kill();
    shim.discard_unsynced_writes(&device.data_directory).unwrap();
    restart_under_shim(&site, &mut device, 0);
    assert_saved_in_order(&device, &write_ids);
}

#[test]
fn a_stalled_disk_fails_writes_while_the_status_answers() {
    let mut site = Site::create();
    let mut device = site.start_device("");
    let shim = restart_under_shim(&site, &mut device, 0);
    shim.set_disk_fault(DiskFault::StalledFsync, true).unwrap();
    assert_eq!(send_write(&device).1["error"], "storage_failed");
    assert_eq!(device.get_status()["pending_writes"], 0);
    shim.set_disk_fault(DiskFault::StalledFsync, false).unwrap();
    retry_write(&device);
}

#[test]
fn power_loss_at_any_disk_operation_keeps_every_accepted_write() {
    let mut site = Site::create();
    // At this cap, every few writes fill a segment.
    let mut device = site.start_device("--storage-cap 2MB");
    let shim = restart_under_shim(&site, &mut device, 0);
    let mut write_ids = Vec::new();
    for operation_count in 0..50 {
        shim.schedule_kill(operation_count).unwrap();
        while let Ok(response) = device.build_request("PUT", "/v1/records/forms/f").body("{}").send() {
            write_ids.push(response.json::<Value>().unwrap()["write_id"].as_str().unwrap().to_owned());
        }
        device.kill();
        shim.discard_unsynced_writes(&device.data_directory).unwrap();
        restart_under_shim(&site, &mut device, 0);
        let mut pending_ids = list_members(&device, "/v1/writes?limit=1000", "write_id");
        pending_ids.retain(|pending_id| write_ids.iter().any(|write_id| pending_id == write_id));
        assert_eq!(pending_ids, write_ids, "after {operation_count} operations");
        let status = device.get_status();
        assert_eq!([&status["storage"]["repair_count"], &status["unreadable_writes"]], [0, 0]);
    }
    assert!(write_ids.len() > 50);
    assert_eq!(BTreeSet::from_iter(&write_ids).len(), write_ids.len());
}
