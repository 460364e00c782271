//! The migration of a device store of release 0.1.0.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};

use pallas_codec::cipher::DataKey;
use pallas_device_core::storage::{Storage, Table};
use rusqlite::Connection;
use rusqlite::config::DbConfig;
use serde_json::json;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::device_damage::edit_store;
use crate::device_faults::{copy_directory, install_shim, restart_under_shim};
use crate::harness::{Node, Site, wait_for_value};

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases/0.1.0.tar.gz");
const CAP_BYTES: u64 = 2_000_000;
const CHUNK_BYTES: usize = 128 << 10;
/// Fills the cap as far as release 0.1.0 did with all its tables together.
const CHUNK_COUNT: u8 = 12;

/// Returns a stopped voter that has one pending write.
fn extract_device(site: &mut Site) -> Node {
    assert!(Command::new("tar").args(["-xzf", ARCHIVE]).current_dir(site.get_path(".")).status().unwrap().success());
    site.create_device("device-2", &format!("--storage-cap {CAP_BYTES}"))
}

fn measure_directory(directory: &Path) -> u64 {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

fn fill_version_1_store(directory: &Path) {
    fs::write(directory.join("disk-reserve"), vec![0; CAP_BYTES as usize / 32]).unwrap();
    let database = Connection::open(directory.join("store.sqlite")).unwrap();
    for index in 0..CHUNK_COUNT {
        let mut value = vec![index; CHUNK_BYTES];
        value.extend(xxh3_64_with_seed(&value, xxh3_64_with_seed(&[index], xxh3_64(b"fragments"))).to_le_bytes());
        database.execute("INSERT INTO fragments VALUES (?, ?)", ([index], value)).unwrap();
    }
}

#[test]
fn a_full_store_stays_within_its_cap_and_survives_a_power_loss_at_each_step() {
    let mut site = Site::create();
    let (mut device, snapshot) = (extract_device(&mut site), site.get_path("snapshot"));
    fill_version_1_store(&device.data_directory);
    copy_directory(&device.data_directory, &snapshot);
    // A power loss discards all unsynced writes, and the files are largest just before an fsync.
    for fsync_count in 0.. {
        install_shim(&site, &mut device, 0).clear_state().unwrap();
        copy_directory(&snapshot, &device.data_directory);
        let shim = install_shim(&site, &mut device, 0);
        shim.schedule_kill_at_fsync(fsync_count).unwrap();
        device.process = Some(device.command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
        let has_finished = wait_for_value("the device starts or is killed", || {
            let is_killed = device.process.as_mut().unwrap().try_wait().unwrap().is_some();
            if is_killed { Some(false) } else { device.build_request("GET", "/v1/status").send().ok().map(|_| true) }
        });
        device.kill();
        let directory_bytes = measure_directory(&device.data_directory);
        assert!(directory_bytes <= CAP_BYTES, "{directory_bytes} bytes after {fsync_count} fsyncs");
        shim.discard_unsynced_writes(&device.data_directory).unwrap();

        restart_under_shim(&site, &mut device, 0);
        let status = device.get_status();
        let actual = ["pending_writes", "unreadable_writes", "is_voter"].map(|name| &status[name]);
        assert_eq!(json!(actual), json!([1, 0, true]), "after {fsync_count} fsyncs");
        assert_eq!(status["storage"]["repair_count"], 0, "after {fsync_count} fsyncs");
        assert!(status["storage"]["fragment_bytes"].as_u64() > Some(u64::from(CHUNK_COUNT) * CHUNK_BYTES as u64));
        if has_finished {
            assert!(fsync_count > 100 && !device.data_directory.join("store.sqlite").exists());
            break;
        }
    }
    edit_store(&mut device, |store| {
        for index in 0..CHUNK_COUNT {
            assert!(store.get(Table::Fragments, &[index]) == Ok(Some(vec![index; CHUNK_BYTES].into())));
        }
    });
}

#[test]
fn a_damaged_version_1_store_keeps_its_pending_write_and_loses_its_vote() {
    let mut site = Site::create();
    let mut device = extract_device(&mut site);
    let path = device.data_directory.join("store.sqlite-wal");
    let mut contents = fs::read(&path).unwrap();
    contents[100] ^= 1;
    fs::write(path, contents).unwrap();
    device.start();
    let status = device.get_status();
    assert_eq!(json!([status["is_voter"], status["storage"]["repair_count"]]), json!([false, 1]));
    let writes = device.send_get("/v1/writes").1;
    assert_eq!(writes["items"][0]["writes"][0]["value"], json!({"count": 100}), "{writes}");
}

/// Returns the open database, whose write-ahead log has the rows until it is dropped.
fn insert_outbox_rows(device: &Node, indexes: Range<u64>, row_bytes: usize) -> Connection {
    let wrapped_key = fs::read(device.data_directory.join("store-key")).unwrap();
    let key = DataKey([0; 32]).decrypt("pallas device store key", &wrapped_key[..wrapped_key.len() - 8]).unwrap();
    let key = DataKey(key.try_into().unwrap());
    let database = Connection::open(device.data_directory.join("store.sqlite")).unwrap();
    for row_key in indexes.map(u64::to_be_bytes) {
        // The version byte, and data that decodes to no write.
        let mut value = Vec::from_iter([1].into_iter().chain([0xFF; 32]).chain(rand::random_iter()).take(row_bytes));
        value.extend(xxh3_64_with_seed(&value, xxh3_64_with_seed(&row_key, xxh3_64(b"outbox"))).to_le_bytes());
        database
            .execute("INSERT INTO outbox VALUES (?, ?)", (row_key, key.encrypt("pallas device row", &value)))
            .unwrap();
    }
    database
}

#[test]
fn a_damaged_version_1_store_keeps_large_outbox_rows_that_sqlite_cannot_reach() {
    const FIRST_INDEX: u64 = 1 << 40;
    const ROW_SIZES: [usize; 5] = [3000, 4030, 4500, 9000, 100_000];
    for damaged_file in ["store.sqlite", "store.sqlite-wal"] {
        let mut site = Site::create();
        let mut device = extract_device(&mut site);
        for (index, row_bytes) in (FIRST_INDEX..).zip(ROW_SIZES) {
            let database = insert_outbox_rows(&device, index..index + 1, row_bytes);
            database.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, damaged_file.ends_with("wal")).unwrap();
        }
        let path = device.data_directory.join(damaged_file);
        let mut contents = fs::read(&path).unwrap();
        contents[..32].fill(0xAA);
        fs::write(path, contents).unwrap();
        device.start();
        edit_store(&mut device, |store| {
            for (index, row_bytes) in (FIRST_INDEX..).zip(ROW_SIZES) {
                let row = store.get(Table::Outbox, &index.to_be_bytes()).unwrap().unwrap_or_default();
                assert!(row.len() >= row_bytes, "{row_bytes} bytes, damage to {damaged_file}");
            }
        });
    }
}

#[test]
fn a_full_incompressible_outbox_migrates_within_the_cap() {
    const ROW_BYTES: usize = 40_000;
    const INDEXES: Range<u64> = 1 << 40..(1 << 40) + 36;
    let mut site = Site::create();
    let mut device = extract_device(&mut site);
    insert_outbox_rows(&device, INDEXES, ROW_BYTES);
    for start_count in 1..=4 {
        device.start();
        assert_eq!(device.get_status()["storage"]["repair_count"], 0);
        device.kill();
        let directory_bytes = measure_directory(&device.data_directory);
        assert!(directory_bytes <= CAP_BYTES, "{directory_bytes} bytes after {start_count} starts");
    }
    edit_store(&mut device, |store| {
        for row_key in INDEXES.map(u64::to_be_bytes) {
            assert!(store.get(Table::Outbox, &row_key).unwrap().unwrap().len() > ROW_BYTES);
        }
    });
}
