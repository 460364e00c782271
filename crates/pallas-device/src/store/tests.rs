use std::fs;
use std::path::Path;

use pallas_codec::cipher::DataKey;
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

/// Returns a directory whose store holds [`ROW_COUNT`] outbox rows.
fn create_filled_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    let mut store = open_store(directory.path());
    (0..ROW_COUNT).for_each(|index| store.put(Table::Outbox, &index.to_be_bytes(), &create_value(index)).unwrap());
    store.commit().unwrap();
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
            store.run_maintenance().unwrap();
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
        store.run_maintenance().unwrap();
        assert!(fill_table(&mut store, Table::Fragments, 100_000) >= fragment_count - 2);
    }
}

#[test]
fn a_commit_takes_one_fsync_for_each_copy_of_durable_data() {
    let directory = TempDir::new().unwrap();
    let mut store = open_store(directory.path());
    for (table, expected_count) in [(Table::Cache, 0), (Table::Tail, 1), (Table::Outbox, 2)] {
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
    for entry in fs::read_dir(directory.path()).unwrap() {
        assert!(!fs::read(entry.unwrap().path()).unwrap().windows(7).any(|window| window == b"patient"));
    }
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
fn a_full_store_stays_within_the_cap_while_random_rows_are_replaced() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(1));
    let mut store = open_store(directory.path());
    let row_count = fill_table(&mut store, Table::Subscribed, 2000);
    [Table::Outbox, Table::Tail].into_iter().for_each(|table| _ = fill_table(&mut store, table, 2000));
    for _ in 0..500 {
        store.put(Table::Subscribed, &rng.random_range(0..row_count).to_be_bytes(), &[8; 2000]).unwrap();
        store.commit().unwrap();
        assert!(measure_directory(directory.path()) <= CAP_BYTES);
        store.run_maintenance().unwrap();
    }
}

#[test]
fn damage_to_any_one_sector_or_file_of_the_directory_loses_no_outbox_row() {
    let directory = create_filled_directory();
    let list_paths = || fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
    let intact_files = Vec::from_iter(list_paths().map(|path| (fs::read(&path).unwrap(), path)));
    for (intact, path) in &intact_files {
        let damage_sector = |offset| {
            let (mut overwritten, mut flipped) = (intact.clone(), intact.clone());
            overwritten[offset..intact.len().min(offset + 4096)].fill(0);
            flipped[offset] ^= 1;
            [Some(overwritten), Some(flipped), Some(intact[..offset].to_vec())]
        };
        for (case, damaged) in (0..intact.len()).step_by(4096).flat_map(damage_sector).chain([None]).enumerate() {
            list_paths().for_each(|path| fs::remove_file(path).unwrap());
            intact_files.iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
            damaged.map_or_else(|| fs::remove_file(path), |damaged| fs::write(path, damaged)).unwrap();
            assert_eq!(count_readable_rows(&open_files(directory.path())), ROW_COUNT, "{path:?}, case {case}");
        }
    }
}

#[test]
fn a_full_copy_on_write_disk_has_space_for_an_overwrite_but_not_for_growth() {
    let directory = create_filled_directory();
    let capacity_bytes = measure_directory(directory.path());
    let write_block = || match capacity_bytes - measure_directory(directory.path()) {
        ..4096 => Err(std::io::ErrorKind::StorageFull.into()),
        _ => Ok(()),
    };
    for is_overwrite in [false, true] {
        let result = overwrite_reserve::write_with_reserve(directory.path(), || is_overwrite, write_block);
        assert_eq!(result.is_ok(), is_overwrite);
    }
    open_store(directory.path());
    assert!(directory.path().join(overwrite_reserve::FILE_NAME).exists());
}

#[test]
fn subscribed_rows_borrow_space_from_a_full_outbox_and_leave_some_for_a_seal() {
    let directory = TempDir::new().unwrap();
    let mut store = open_store(directory.path());
    store.put(Table::Subscribed, b"loaded", &[7; 1_000_000]).unwrap();
    fill_table(&mut store, Table::Outbox, 20_000);
    store.put(Table::Fragments, b"sealed", &[7; 50_000]).unwrap();
    assert_eq!(store.available_bytes(Table::Subscribed), 0);

    assert!(fill_table(&mut store, Table::Subscribed, 1000) > 200);
    assert!(store.available_bytes(Table::Fragments) >= CAP_BYTES / 100 * 4);

    fill_table(&mut store, Table::Fragments, 1000);
    store.delete(Table::Outbox, &0_u32.to_be_bytes()).unwrap();
    assert_eq!(store.put(Table::Subscribed, b"released", &[7; 19_000]), Ok(()));
    assert_eq!(store.put(Table::Subscribed, b"other", &[7; 30_000]), Err(StorageError::Full));
}

#[test]
fn a_full_store_keeps_the_receipt_of_a_released_write() {
    let directory = TempDir::new().unwrap();
    let mut store = open_store(directory.path());
    fill_table(&mut store, Table::Outbox, 20_000);
    store.put(Table::Fragments, b"sealed", &[7; 200_000]).unwrap();
    let [released_key, other_key] = [0, 1].map(u32::to_be_bytes);

    store.delete(Table::Outbox, &released_key).unwrap();

    assert_eq!(store.put(Table::Receipts, &other_key, &[7; 40]), Err(StorageError::Full));
    assert_eq!(store.put(Table::Receipts, &released_key, &[7; 40]), Ok(()));
}

#[test]
fn short_runs_without_a_commit_overwrite_every_deleted_value() {
    let directory = TempDir::new().unwrap();
    let mut store = open_store(directory.path());
    for index in 0..2000_u32 {
        store.put(Table::Fragments, &index.to_be_bytes(), &create_value(index)).unwrap();
        store.commit().unwrap();
        store.run_maintenance().unwrap();
    }
    let deleted_indexes = Vec::from_iter((0..2000_u32).step_by(100));
    deleted_indexes.iter().for_each(|index| store.delete(Table::Fragments, &index.to_be_bytes()).unwrap());
    store.commit().unwrap();
    drop(store);
    let count_deleted_values = || {
        let paths = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
        let contents =
            String::from_iter(paths.map(|path| String::from_utf8_lossy(&fs::read(path).unwrap()).into_owned()));
        deleted_indexes.iter().filter(|index| contents.contains(&format!("patient {index:04}"))).count()
    };
    assert_eq!(count_deleted_values(), deleted_indexes.len());

    // Each run ends after it has overwritten values in two files.
    for _ in 0..deleted_indexes.len() / 2 {
        let (remaining_count, mut store) = (count_deleted_values(), open_store(directory.path()));
        while store.has_due_maintenance() && count_deleted_values() + 2 > remaining_count {
            store.run_maintenance().unwrap();
        }
    }

    assert_eq!(count_deleted_values(), 0);
}
