use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use pallas_codec::cipher::DataKey;
use pallas_codec::signing::SigningKey;
use pallas_device_core::acceptor::{Acceptor, AcceptorConfig};
use pallas_wire::identity::Site;
use pallas_wire::ids::StoreId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::OpenError;

const CAP_BYTES: u64 = 8_000_000;
const ROW_COUNT: u32 = 200;

fn open_files(directory: &Path) -> Rc<StoreFiles> {
    StoreFiles::new(directory, CAP_BYTES, None).unwrap()
}

fn open_store(directory: &Path) -> Store {
    open_files(directory).open_store(|_| Ok(())).unwrap().0
}

fn create_value(index: u32) -> Vec<u8> {
    format!("patient {index:04} ").repeat(40).into()
}

/// Returns a directory whose database holds [`ROW_COUNT`] outbox rows, and has no log.
fn create_filled_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    let mut store = open_store(directory.path());
    (0..ROW_COUNT).for_each(|index| store.put(Table::Outbox, &index.to_be_bytes(), &create_value(index)).unwrap());
    store.commit().unwrap();
    store.database.execute("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    directory
}

/// Asserts that no row has a wrong value and that the store takes a new one.
fn count_readable_rows(files: &Rc<StoreFiles>) -> u32 {
    let count_rows = |store: &mut Store| {
        let mut row_count = 0;
        for index in 0..ROW_COUNT {
            match store.get(Table::Outbox, &index.to_be_bytes()) {
                Ok(None) | Err(StorageError::Corrupt) => continue,
                value => assert_eq!(value?.unwrap(), create_value(index)),
            }
            row_count += 1;
        }
        store.put(Table::Outbox, b"new", &[0; 10_000]).map(|()| row_count)
    };
    files.open_store(count_rows).unwrap().1
}

fn measure_directory(directory: &Path) -> u64 {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum()
}

/// Adds rows until `table` is full, checks the cap after each commit, and returns the number of rows.
fn fill_table(store: &mut Store, table: Table, value_bytes: usize) -> u32 {
    let mut row_count = 0_u32;
    loop {
        let is_reserved =
            table == Table::Tail && store.available_bytes(table) < store.recovery_reserve_bytes() + value_bytes as u64;
        let result = if is_reserved {
            Err(StorageError::Full)
        } else {
            store.put(table, &row_count.to_be_bytes(), &vec![7; value_bytes])
        };
        if result.is_err() || store.is_transaction_full() {
            store.commit().unwrap();
            let directory_bytes = measure_directory(&store.files.directory);
            assert!(directory_bytes <= CAP_BYTES, "{directory_bytes} bytes after {row_count} rows of {table:?}");
            store.compact_log().unwrap();
        }
        match result {
            Err(StorageError::Full) => return row_count,
            result => result.unwrap(),
        }
        row_count += 1;
    }
}

#[test]
fn fragments_leave_the_reserves_free_and_the_files_stay_within_the_cap() {
    for value_bytes in [300, 2100, 130_000] {
        let directory = TempDir::new().unwrap();
        let mut store = open_store(directory.path());
        let fragment_count = fill_table(&mut store, Table::Fragments, 100_000);
        for (table, min_percent) in [(Table::Outbox, 6), (Table::Tail, 3), (Table::Cache, 3)] {
            let stored_bytes = u64::from(fill_table(&mut store, table, value_bytes)) * value_bytes as u64;
            assert!(
                stored_bytes >= CAP_BYTES * min_percent / 100,
                "{table:?} took {stored_bytes} bytes in rows of {value_bytes}"
            );
        }
        store.put(Table::Register, b"promise", &[1; 5000]).unwrap();
        (0..fragment_count).for_each(|index| store.delete(Table::Fragments, &index.to_be_bytes()).unwrap());
        store.commit().unwrap();
        store.compact_log().unwrap();
        assert!(fill_table(&mut store, Table::Fragments, 100_000) >= fragment_count - 2);
    }
}

#[test]
fn only_a_commit_of_irreplaceable_data_takes_an_fsync() {
    let directory = TempDir::new().unwrap();
    let mut store = open_store(directory.path());
    for (table, expected_count) in [(Table::Cache, 0), (Table::Outbox, 1)] {
        let previous_count = store.get_status().fsync_count;
        (0..10).for_each(|key| store.put(table, &[key], b"value").unwrap());
        store.commit().unwrap();
        assert_eq!(store.get_status().fsync_count - previous_count, expected_count);
    }
    store.put(Table::Outbox, b"uncommitted", b"value").unwrap();
    drop(store);
    assert_eq!(open_store(directory.path()).list_keys(Table::Outbox, &[], 99).unwrap().len(), 10);
}

#[test]
fn a_host_key_is_required_once_it_has_been_supplied() {
    let directory = create_filled_directory();
    let open_with_key =
        |key: Option<u8>| StoreFiles::new(directory.path(), CAP_BYTES, key.map(|byte| DataKey([byte; 32])).as_ref());
    assert_eq!(count_readable_rows(&open_with_key(Some(1)).unwrap()), ROW_COUNT);
    assert!(matches!(open_with_key(None), Err(OpenError::WrongEncryptionKey)));
    assert!(matches!(open_with_key(Some(2)), Err(OpenError::WrongEncryptionKey)));
    fs::write(directory.path().join("store-key"), "damaged").unwrap();
    assert_eq!(count_readable_rows(&open_with_key(Some(1)).unwrap()), ROW_COUNT);
    let contents = fs::read(directory.path().join(DATABASE_FILE)).unwrap();
    assert!(!contents.windows(7).any(|window| window == b"patient"));
}

#[test]
fn a_bit_flip_in_both_key_files_loses_no_row() {
    let directory = create_filled_directory();
    let paths = ["store-key", "store-key-copy"].map(|name| directory.path().join(name));
    for byte_index in 0..fs::read(&paths[0]).unwrap().len() {
        for path in &paths {
            let mut contents = fs::read(path).unwrap();
            contents[byte_index] ^= 1 << (byte_index % 8);
            fs::write(path, contents).unwrap();
        }
        assert_eq!(count_readable_rows(&open_files(directory.path())), ROW_COUNT, "byte_index {byte_index}");
    }
}

#[test]
fn a_destroyed_page_loses_only_its_own_rows() {
    let directory = create_filled_directory();
    let (path, files) = (directory.path().join(DATABASE_FILE), open_files(directory.path()));
    let intact = fs::read(&path).unwrap();
    for offset in (0..intact.len()).step_by(PAGE_BYTES as usize) {
        let mut damaged = intact.clone();
        damaged[offset..][..PAGE_BYTES as usize].fill(0xAA);
        replace_database(directory.path(), &damaged);
        let row_count = count_readable_rows(&files);
        assert!(row_count >= ROW_COUNT - 7, "{row_count} rows are readable after damage at offset {offset}");
    }
}

#[test]
fn bit_flips_and_truncation_never_yield_a_wrong_value() {
    let (directory, mut rng) = (create_filled_directory(), StdRng::seed_from_u64(1));
    let (files, intact) = (open_files(directory.path()), fs::read(directory.path().join(DATABASE_FILE)).unwrap());
    for _ in 0..100 {
        let mut damaged = intact.clone();
        for _ in 0..rng.random_range(1..20) {
            // Page headers and cell pointers are at the start of a page.
            let offset = rng.random_range(0..intact.len()) & if rng.random() { !0xFE0 } else { usize::MAX };
            damaged[offset] ^= 1 << rng.random_range(0..8);
        }
        damaged.truncate(rng.random_range(0..4 * intact.len()));
        replace_database(directory.path(), &damaged);
        count_readable_rows(&files);
    }
    assert!(files.repair_count.get() > 50);
}

fn replace_database(directory: &Path, contents: &[u8]) {
    fs::write(directory.join(DATABASE_FILE), contents).unwrap();
    fs::write(directory.join(LOG_FILE), "").unwrap();
    CommitMarker::open(directory).unwrap().record_commit(0).unwrap();
}

fn get_log_end(store: &Store) -> u64 {
    const LOG_HEADER_BYTES: u64 = 32;
    LOG_HEADER_BYTES + store.log_frame_count * LOG_FRAME_BYTES
}

#[test]
fn a_row_that_is_readable_after_a_failed_fsync_survives_a_power_loss() {
    let directory = TempDir::new().unwrap();
    let mut store = open_store(directory.path());
    store.put(Table::Register, b"promise", b"epoch 1").unwrap();
    store.commit().unwrap();
    let (synced_log_end, log_file) = (get_log_end(&store), store.log_file.try_clone().unwrap());
    store.put(Table::Register, b"promise", b"epoch 2").unwrap();
    // The frames of this commit stay in the page cache, as they do after a failed fsync.
    store.database.execute("COMMIT").unwrap();
    drop(store);
    let read_promise = || open_store(directory.path()).get(Table::Register, b"promise").unwrap().unwrap();
    assert_eq!(read_promise(), "epoch 2");

    log_file.set_len(synced_log_end).unwrap();

    assert_eq!(read_promise(), "epoch 2");
}

#[test]
fn a_truncated_log_makes_a_new_member_but_a_torn_append_does_not() {
    let directory = TempDir::new().unwrap();
    let signing_key = SigningKey::from_seed(&[1; 32]);
    let config = AcceptorConfig {
        site: Site { fleet_key: signing_key.public_key(), id: Default::default(), name: "north".into() },
        signing_key,
    };
    let open_member = || {
        let load = |store: &mut Store| Ok(Acceptor::load(config.clone(), store, StoreId(rand::random()))?.member());
        open_files(directory.path()).open_store(load).unwrap()
    };
    let commit_and_close = |mut store: Store, keys: [u8; 2]| {
        for key in keys {
            store.put(Table::Outbox, &[key], b"write").unwrap();
            store.commit().unwrap();
        }
        get_log_end(&store)
    };
    let (store, member) = open_member();
    let log_file = store.log_file.try_clone().unwrap();

    log_file.write_all_at(&[0xAA; 5000], commit_and_close(store, [0, 1])).unwrap();
    let (store, reopened_member) = open_member();
    assert_eq!(reopened_member, member);
    log_file.set_len(commit_and_close(store, [2, 3]) - 1).unwrap();
    let (store, new_member) = open_member();
    assert_ne!(new_member, member);
    (0..3).for_each(|key| assert_eq!(store.get(Table::Outbox, &[key]), Ok(Some("write".into()))));
    assert_eq!(store.get_status().repair_count, 1);
    drop(store);
    assert_eq!(open_member().1, new_member);
}

#[test]
fn a_bit_flip_in_the_log_is_reported_and_spares_the_later_commits_even_without_a_marker() {
    let marker_after_power_loss = row_codec::append_checksum(0, &0_i32.to_le_bytes());
    for marker in [&b""[..], b"damaged marker", &marker_after_power_loss] {
        let directory = TempDir::new().unwrap();
        let mut store = open_store(directory.path());
        store.put(Table::Register, b"tail index", b"its absence makes a new member").unwrap();
        for index in 0..20_u32 {
            store.put(Table::Outbox, &index.to_be_bytes(), &create_value(index)).unwrap();
            store.commit().unwrap();
        }
        let (path, offset) = (directory.path().join(LOG_FILE), get_log_end(&store) as usize / 3);
        drop(store);
        let mut log = fs::read(&path).unwrap();
        log[offset] ^= 1;
        fs::write(path, log).unwrap();
        fs::write(directory.path().join("commit-marker"), marker).unwrap();
        let files = open_files(directory.path());
        assert!(count_readable_rows(&files) >= 19);
        assert_eq!(files.repair_count.get(), 1);
        assert_eq!(open_store(directory.path()).get(Table::Register, b"tail index"), Ok(None));
    }
}
