//! Damage to the files of stopped devices.

use std::fs;
use std::path::Path;

use pallas_device_core::storage::Transaction;
use pallas_device_store::{Disk, FileName, LogConfig, LogStorage, MemoryDisk};
use serde_json::json;

use crate::device_faults::{copy_directory, list_main_segments};
use crate::device_library::list_members;
use crate::harness::{Node, Site, wait_until};

/// Runs `edit` on the store of `device` while its process is stopped.
pub fn edit_store<T>(device: &mut Node, edit: impl FnOnce(&mut LogStorage<MemoryDisk>) -> T) -> T {
    device.kill();
    let disk = MemoryDisk::default();
    for entry in fs::read_dir(&device.data_directory).unwrap().map(Result::unwrap) {
        if let Some(name) = entry.file_name().to_str().and_then(FileName::parse) {
            disk.write_range(name, 0, &fs::read(entry.path()).unwrap()).unwrap();
            fs::remove_file(entry.path()).unwrap();
        }
    }
    let mut store =
        LogStorage::open(disk.clone(), LogConfig { segment_bytes: 1 << 18, max_file_bytes: 1 << 40 }).unwrap();
    let result = edit(&mut store);
    store.commit().unwrap();
    for (name, length) in disk.list_files().unwrap() {
        let contents = disk.read_range(name, 0, length as usize).unwrap();
        fs::write(device.data_directory.join(name.to_string()), contents).unwrap();
    }
    device.start();
    result
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut contents = fs::read(path).unwrap();
    edit(&mut contents);
    fs::write(path, contents).unwrap();
}

#[test]
fn damage_to_any_one_file_loses_no_pending_write() {
    let mut site = Site::create();
    let mut device = site.start_device("");
    let enqueue = |index| device.enqueue_write("PUT", &format!("patients/{index}"), &json!({"number": index}));
    let write_ids = Vec::from_iter((0..200).map(enqueue));
    device.kill();
    let snapshot = site.get_path("snapshot");
    copy_directory(&device.data_directory, &snapshot);
    let damage_functions: [fn(&Path); 4] = [
        |path| edit_file(path, |contents| contents[4] ^= 0x80),
        |path| edit_file(path, |contents| contents.iter_mut().take(4096).for_each(|byte| *byte = 0)),
        |path| edit_file(path, |contents| contents.truncate(contents.len() / 20)),
        |path| fs::remove_file(path).unwrap(),
    ];
    for name in fs::read_dir(&snapshot).unwrap().map(|entry| entry.unwrap().file_name()) {
        for (index, damage_file) in damage_functions.iter().enumerate() {
            copy_directory(&snapshot, &device.data_directory);
            damage_file(&device.data_directory.join(&name));
            device.start();
            assert_eq!(list_members(&device, "/v1/writes?limit=1000", "write_id"), write_ids, "{name:?}, {index}");
            assert_eq!(device.get_status()["unreadable_writes"], 0, "{name:?}, {index}");
            device.kill();
        }
    }
}

#[test]
fn each_write_that_both_logs_have_lost_from_their_ends_is_logged_as_lost() {
    let (_site, mut primary, mut devices) = Site::start(7);
    primary.kill();
    let device = &mut devices[0];
    device.enqueue_write("PUT", "patients/intact", &json!({}));
    device.kill();
    let paths = fs::read_dir(&device.data_directory).unwrap().map(|entry| entry.unwrap().path());
    let segments = paths.filter(|path| path.extension().is_some_and(|extension| extension == "segment"));
    let earlier_segments = Vec::from_iter(segments.map(|path| (fs::read(&path).unwrap(), path)));
    device.start();
    let lost_ids = [0, 1, 2].map(|index| device.enqueue_write("PUT", &format!("patients/{index}"), &json!({})));
    device.kill();
    earlier_segments.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
    device.start();
    assert_eq!(device.get_status()["unreadable_writes"], 3);

    primary.start();
    device.save_write("PUT", "patients/later", &json!({}));
    lost_ids.iter().for_each(|write_id| assert_eq!(device.wait_until_saved(write_id)["outcome"], "lost"));
    assert_eq!(device.read_confirmed("patients/intact"), json!({}));
}

/// Damages the first record of each main segment, which holds no fragment. Asserts that `device` has lost its vote, so
/// no server may run meanwhile: it would make `device` a voter again.
pub fn damage_main_log(device: &mut Node) {
    device.kill();
    list_main_segments(device).iter().for_each(|path| edit_file(path, |contents| contents[..16].fill(0xAA)));
    device.start();
    let status = device.get_status();
    assert_eq!((&status["storage"]["repair_count"], &status["is_voter"]), (&json!(1), &json!(false)));
}

#[test]
fn devices_that_are_damaged_one_after_another_vote_again_and_rebuild_a_spare() {
    let (mut site, mut primary, mut devices) = Site::start(7);
    devices[0].save_write("PUT", "stock/ors", &json!({"count": 5}));
    primary.wait_until_sealed();
    for device in &mut devices[..4] {
        primary.pause();
        damage_main_log(device);
        primary.resume();
        wait_until("the damaged device is a voter again", || device.get_status()["is_voter"] == true);
        wait_until("all members of the ensemble are online", || {
            primary.get_status()["ensemble"].as_array().unwrap().iter().all(|member| member["is_online"] == true)
        });
        device.save_write("POST", "stock/ors/increment", &json!({"count": 1}));
        primary.wait_until_sealed();
    }
    primary.kill();
    let _spare = site.start_spare("spare");
    assert_eq!(devices[6].read_confirmed("stock/ors"), json!({"count": 9}));
}

#[test]
fn a_damaged_device_keeps_its_epoch_without_a_server() {
    let (_site, mut primary, mut devices) = Site::start(7);
    primary.kill();
    let expected = devices[0].get_status()["epoch"].take();
    damage_main_log(&mut devices[0]);
    assert!(expected != 0 && devices[0].get_status()["epoch"] == expected);
}
