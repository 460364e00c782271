use std::collections::BTreeMap;

use bytes::Bytes;
use pallas_device_core::storage::{OUTBOX_HEAD_KEY, Storage, StorageError, Table, Transaction};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::{Damage, Disk, FileName, LogConfig, LogStorage, MemoryDisk, SECTOR_BYTES, Side};

const CONFIG: LogConfig = LogConfig { segment_bytes: 8192, max_file_bytes: 200_000 };
const MAX_GARBAGE_BYTES: u64 = 30_000;

type Store = LogStorage<MemoryDisk>;
type Rows = BTreeMap<(Table, Vec<u8>), Bytes>;

fn open_store(disk: &MemoryDisk) -> Store {
    Store::open(disk.clone(), CONFIG).unwrap()
}

/// Omits corrupt rows.
fn read_rows(store: &Store) -> Rows {
    let keys = Table::ALL
        .into_iter()
        .flat_map(|table| store.list_keys(table, &[], usize::MAX).unwrap().into_iter().map(move |key| (table, key)));
    keys.filter_map(|key| Some((key.clone(), store.get(key.0, &key.1).ok()?.unwrap()))).collect()
}

fn filter_rows(rows: &Rows, predicate: fn(Table) -> bool) -> Rows {
    rows.clone().into_iter().filter(|((table, _), _)| predicate(*table)).collect()
}

fn change_random_rows(store: &mut Store, rows: &mut Rows, rng: &mut StdRng) {
    for _ in 0..rng.random_range(1..4) {
        let (table, key) = (*Table::ALL.choose(rng).unwrap(), vec![rng.random_range(0..8)]);
        if rng.random_bool(0.3) {
            store.delete(table, &key).unwrap();
            rows.remove(&(table, key));
        } else {
            let mut value = vec![0; *[0, 40, 40, 300, 1500].choose(rng).unwrap()];
            rng.fill(&mut value[..]);
            store.put(table, &key, &value).unwrap();
            rows.insert((table, key), value.into());
        }
    }
}

/// Returns a disk with compacted, recycled and active segments, whose last commit is a synced outbox row.
fn create_used_disk(rng: &mut StdRng) -> (MemoryDisk, Rows) {
    let (disk, mut rows) = (MemoryDisk::default(), Rows::new());
    let mut store = open_store(&disk);
    for _ in 0..rng.random_range(0..300) {
        change_random_rows(&mut store, &mut rows, rng);
        store.commit().unwrap();
        store.run_maintenance(MAX_GARBAGE_BYTES, false).unwrap();
    }
    store.put(Table::Outbox, b"last", b"write").unwrap();
    store.commit().unwrap();
    (disk, read_rows(&store))
}

fn list_single_damages(file_bytes: usize, rng: &mut StdRng) -> Vec<Damage> {
    let damage_sector = |offset| {
        let inner_offset = rng.random_range(offset..file_bytes.min(offset + SECTOR_BYTES));
        [
            Damage::Overwrite { offset, length: SECTOR_BYTES },
            Damage::BadSector { offset },
            Damage::Truncate { length: offset },
            Damage::Truncate { length: inner_offset },
            Damage::FlipBit { bit_index: 8 * offset },
            Damage::FlipBit { bit_index: 8 * inner_offset + rng.random_range(0..8) },
        ]
    };
    (0..file_bytes).step_by(SECTOR_BYTES).flat_map(damage_sector).chain([Damage::Remove]).collect()
}

#[test]
fn damage_to_any_one_sector_or_file_loses_no_irreplaceable_row() {
    for seed in 0..40 {
        let (mut rng, has_lost_power) = (StdRng::seed_from_u64(seed), seed % 2 == 1);
        let (intact_disk, expected) = create_used_disk(&mut rng);
        if has_lost_power {
            intact_disk.cut_power(&mut rng);
        }
        for (file, file_bytes) in intact_disk.list_files().unwrap() {
            for damage in list_single_damages(file_bytes as usize, &mut rng) {
                let (disk, case) = (intact_disk.copy_disk(), format!("seed {seed}, {file}, {damage:?}"));
                disk.damage_file(file, damage);
                let store = open_store(&disk);
                let (rows, has_lost_rows) = (read_rows(&store), store.get_statistics().has_lost_rows);
                let [irreplaceable, expected_irreplaceable] =
                    [&rows, &expected].map(|rows| filter_rows(rows, Table::is_irreplaceable));
                assert!(irreplaceable == expected_irreplaceable, "{case}");
                if let Damage::FlipBit { .. } = damage {
                    assert!(rows == expected && !has_lost_rows, "{case}");
                } else if has_lost_rows {
                    assert!(filter_rows(&rows, Table::must_be_complete).is_empty(), "{case}");
                } else if !has_lost_power {
                    let mut readable = expected.clone();
                    readable.retain(|(table, key), _| store.get(*table, key) != Err(StorageError::Corrupt));
                    assert!(rows == readable, "undetected loss: {case}");
                }
                let store = open_store(&disk);
                assert!(read_rows(&store) == rows && store.get_statistics().repair_count == 0, "reopened: {case}");
            }
        }
    }
}

#[test]
fn each_repair_restores_the_second_copy_even_if_it_is_interrupted() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (disk, mut rows) = create_used_disk(&mut rng);
        for round in 0..20 {
            let damage = disk.damage_random_file(&mut rng);
            disk.schedule_failure(Some(rng.random_range(0..20)));
            let _ = Store::open(disk.clone(), CONFIG);
            disk.cut_power(&mut rng);
            let mut store = open_store(&disk);
            let [actual, expected] = [&read_rows(&store), &rows].map(|rows| filter_rows(rows, Table::is_irreplaceable));
            assert!(actual == expected, "seed {seed}, round {round}, {damage:?}");
            change_random_rows(&mut store, &mut rows, &mut rng);
            store.commit().unwrap();
            store.run_maintenance(MAX_GARBAGE_BYTES, false).unwrap();
            disk.cut_power(&mut rng);
        }
    }
}

#[test]
fn damage_to_both_logs_loses_only_the_rows_in_the_damaged_sectors() {
    let disk = MemoryDisk::default();
    let mut store = Store::open(disk.clone(), LogConfig { segment_bytes: 1 << 18, max_file_bytes: 1 << 22 }).unwrap();
    for index in 0..200_u8 {
        store.put(Table::Outbox, &[index], &[index; 1000]).unwrap();
        store.commit().unwrap();
    }
    for offset in (0..200_000).step_by(SECTOR_BYTES) {
        let disk = disk.copy_disk();
        for (file, _) in disk.list_files().unwrap() {
            disk.damage_file(file, Damage::Overwrite { offset, length: SECTOR_BYTES });
        }
        let store = open_store(&disk);
        let rows = read_rows(&store);
        assert!(rows.len() >= 195 && store.get_statistics().has_lost_rows, "{} rows at offset {offset}", rows.len());
        assert!(rows.iter().all(|((_, key), value)| **value == [key[0]; 1000]));
    }
}

#[test]
fn a_failure_at_any_operation_keeps_every_synced_commit_and_is_not_taken_for_damage() {
    for seed in 0..300 {
        let (disk, mut rng) = (MemoryDisk::default(), StdRng::seed_from_u64(seed));
        // The state after the last synced commit, and after each later one.
        let mut states = vec![Rows::new()];
        for round in 0..40 {
            if rng.random_bool(0.7) {
                disk.cut_power(&mut rng);
            }
            let max_operation_count = *[8, 100].choose(&mut rng).unwrap();
            disk.schedule_failure(Some(rng.random_range(0..max_operation_count)));
            let Ok(mut store) = Store::open(disk.clone(), CONFIG) else { continue };
            let mut rows = read_rows(&store);
            assert_eq!(store.get_statistics().repair_count, 0, "seed {seed}, round {round}");
            for predicate in [Table::is_irreplaceable, |table: Table| !table.is_irreplaceable()] {
                let is_match = |state| filter_rows(state, predicate) == filter_rows(&rows, predicate);
                assert!(states.iter().any(is_match), "seed {seed}, round {round}");
            }
            states = vec![rows.clone()];
            loop {
                change_random_rows(&mut store, &mut rows, &mut rng);
                states.push(rows.clone());
                let needs_fsync = store.needs_fsync();
                let Ok(()) = store.commit() else { break };
                states.drain(..if needs_fsync { states.len() - 1 } else { 0 });
                let Ok(()) = store.run_maintenance(MAX_GARBAGE_BYTES, false) else { break };
            }
        }
    }
}

#[test]
fn a_write_never_leaves_the_outbox_without_its_cache_entry() {
    for seed in 0..200 {
        let (disk, mut rng) = (MemoryDisk::default(), StdRng::seed_from_u64(seed));
        let mut store = open_store(&disk);
        store.put(Table::Outbox, b"key", b"write").unwrap();
        store.commit().unwrap();
        store.put(Table::Cache, b"key", b"write").unwrap();
        store.commit().unwrap();
        store.delete(Table::Outbox, b"key").unwrap();
        disk.schedule_failure(Some(seed % 5));
        assert!(store.commit().is_err());
        disk.cut_power(&mut rng);
        assert!(!read_rows(&open_store(&disk)).is_empty(), "seed {seed}");
    }
}

#[test]
fn a_device_whose_files_cannot_grow_keeps_replacing_its_promise() {
    let (disk, _) = create_used_disk(&mut StdRng::seed_from_u64(1));
    disk.set_full(true);
    let mut store = open_store(&disk);
    for epoch in 0..2000_u32 {
        store.run_maintenance(0, true).unwrap();
        store.put(Table::Register, b"promise", &epoch.to_le_bytes().repeat(100)).unwrap();
        assert_eq!(store.commit(), Ok(()), "epoch {epoch}, files {:?}", disk.list_files());
    }
    assert!(read_rows(&open_store(&disk)) == read_rows(&store));
}

#[test]
fn deleted_rows_leave_no_files_behind() {
    let disk = MemoryDisk::default();
    let mut store = open_store(&disk);
    for index in 0..20_000_u32 {
        store.put(Table::Outbox, &index.to_be_bytes(), &[7; 100]).unwrap();
        store.delete(Table::Outbox, &index.wrapping_sub(50).to_be_bytes()).unwrap();
        store.commit().unwrap();
        store.run_maintenance(MAX_GARBAGE_BYTES, false).unwrap();
    }
    let files = disk.list_files().unwrap();
    let file_bytes: u64 = files.iter().filter(|(name, _)| *name != FileName::Marker).map(|(_, length)| length).sum();
    assert_eq!(file_bytes, store.get_statistics().file_bytes);
    assert!(file_bytes < 100_000 && files.len() < 16, "{files:?}");
}

#[test]
fn a_commit_that_is_refused_because_only_the_mirror_is_full_has_no_effect() {
    let disk = MemoryDisk::default();
    let mut store = open_store(&disk);
    for (table, length) in [(Table::Outbox, 6000), (Table::Tail, 3000)] {
        store.put(table, b"first", &vec![1; length]).unwrap();
        store.commit().unwrap();
    }
    store.run_maintenance(MAX_GARBAGE_BYTES, false).unwrap();
    disk.set_full(true);
    store.put(Table::Outbox, b"refused", &[2; 4000]).unwrap();
    assert_eq!(store.commit(), Err(StorageError::Full));
    let store = open_store(&disk);
    assert_eq!((store.get(Table::Outbox, b"refused"), store.get_statistics().repair_count), (Ok(None), 0));
}

fn read_files(disk: &MemoryDisk) -> Vec<(FileName, Vec<u8>)> {
    let read_file = |(name, length)| (name, disk.read_range(name, 0, length as usize).unwrap());
    disk.list_files().unwrap().into_iter().map(read_file).collect()
}

#[test]
fn transient_read_errors_change_no_row_and_are_not_taken_for_damage() {
    let mut error_count = 0;
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (disk, mut expected) = create_used_disk(&mut rng);
        for round in 0..30 {
            let max_success_count = *[1, 30, 300].choose(&mut rng).unwrap();
            let failure_count = *[1, 2, 7, 40, u64::MAX].choose(&mut rng).unwrap();
            disk.schedule_read_errors(rng.random_range(0..max_success_count), failure_count);
            let result = Store::open(disk.clone(), CONFIG).and_then(|mut store| {
                for _ in 0..5 {
                    change_random_rows(&mut store, &mut expected, &mut rng);
                    store.commit().unwrap();
                    store.run_maintenance(0, false)?;
                }
                expected.iter().try_for_each(|((table, key), value)| {
                    store.get(*table, key).map(|actual| assert!(actual.as_ref() == Some(value)))
                })
            });
            assert!(matches!(result, Ok(()) | Err(StorageError::Unreadable(_))), "seed {seed}: {result:?}");
            error_count += usize::from(result.is_err());
            disk.schedule_read_errors(0, 0);
            let store = open_store(&disk);
            assert!(read_rows(&store) == expected, "seed {seed}, round {round}");
            assert_eq!(store.get_statistics().repair_count, 0, "seed {seed}, round {round}");
        }
    }
    assert!(error_count > 500, "{error_count} errors");
}

#[test]
fn bad_sectors_in_both_logs_change_no_file() {
    let (disk, _) = create_used_disk(&mut StdRng::seed_from_u64(1));
    disk.list_files().unwrap().iter().for_each(|&(file, _)| disk.damage_file(file, Damage::BadSector { offset: 0 }));
    disk.schedule_failure(Some(0));
    assert!(matches!(Store::open(disk, CONFIG), Err(StorageError::Unreadable(_))));
}

#[test]
fn damage_to_the_marker_and_to_one_row_keeps_the_other_rows_of_the_last_commit() {
    for (damaged_index, damage) in itertools::iproduct!(0..3, [Damage::Remove, Damage::BadSector { offset: 0 }]) {
        let (disk, _) = create_used_disk(&mut StdRng::seed_from_u64(damaged_index.into()));
        let mut store = open_store(&disk);
        (0..3).for_each(|index| store.put(Table::Outbox, &[100, index], b"pending write").unwrap());
        store.put(Table::IdempotencyKeys, b"slot", b"digests").unwrap();
        store.commit().unwrap();
        store.corrupt_row(Table::Outbox, &[100, damaged_index]);
        let expected = filter_rows(&read_rows(&store), Table::is_irreplaceable);
        disk.damage_file(FileName::Marker, damage);
        for expected_repair_count in [1, 0] {
            let store = open_store(&disk);
            assert!(filter_rows(&read_rows(&store), Table::is_irreplaceable) == expected, "row {damaged_index}");
            assert_eq!(store.get_statistics().repair_count, expected_repair_count);
        }
    }
}

#[test]
fn opening_without_repair_changes_no_file() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (disk, rows) = create_used_disk(&mut rng);
        let mut store = open_store(&disk);
        store.put(Table::Cache, b"torn", &[1; 3000]).unwrap();
        store.commit().unwrap();
        disk.cut_power(&mut rng);
        let &(file, file_bytes) = disk.list_files().unwrap().choose(&mut rng).unwrap();
        let mut damages = list_single_damages(file_bytes as usize, &mut rng);
        damages.retain(|damage| !matches!(damage, Damage::BadSector { .. }));
        disk.damage_file(file, *damages.choose(&mut rng).unwrap());
        let expected_files = read_files(&disk);
        let actual = read_rows(&Store::open_without_repair(disk.clone(), CONFIG).unwrap());
        assert!(filter_rows(&actual, Table::is_irreplaceable) == filter_rows(&rows, Table::is_irreplaceable));
        assert!(read_files(&disk) == expected_files, "seed {seed}");
    }
}

#[test]
fn several_flipped_bits_give_no_wrong_value_and_in_one_log_lose_no_irreplaceable_row() {
    for seed in 0..400 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (disk, expected) = create_used_disk(&mut rng);
        let side = Side::BOTH[seed as usize % 2];
        for (file, file_bytes) in disk.list_files().unwrap() {
            if matches!(file, FileName::Segment(id) if id.side() == side) {
                let start = rng.random_range(0..8 * file_bytes as usize);
                let span = *[8, 200, 50_000].choose(&mut rng).unwrap();
                for _ in 0..rng.random_range(2..20) {
                    disk.damage_file(file, Damage::FlipBit { bit_index: start + rng.random_range(0..span) });
                }
            }
        }
        let store = open_store(&disk);
        for ((table, key), value) in &expected {
            let actual = store.get(*table, key);
            let is_reported = actual == Err(StorageError::Corrupt) || store.get_statistics().has_lost_rows;
            assert!(actual == Ok(Some(value.clone())) || (is_reported && !table.is_irreplaceable()), "seed {seed}");
        }
    }
}

#[test]
fn damage_to_different_rows_of_the_last_commit_in_each_log_loses_none_after_a_power_loss() {
    let intact_disk = MemoryDisk::default();
    let mut store = open_store(&intact_disk);
    let (_, previous_marker) = read_files(&intact_disk).remove(0);
    (1..=3).for_each(|index| store.put(Table::Outbox, &[0, index], &[index; 100]).unwrap());
    store.commit().unwrap();
    intact_disk.write_range(FileName::Marker, 0, &previous_marker).unwrap();
    for (indexes, header_bytes) in [([1, 2], 0), ([2, 3], 30), ([3, 1], 30)] {
        let disk = intact_disk.copy_disk();
        for (file, contents) in read_files(&disk) {
            let FileName::Segment(id) = file else { continue };
            let offset = contents.windows(100).position(|window| window == [indexes[id.side() as usize]; 100]).unwrap();
            disk.damage_file(file, Damage::Overwrite { offset: offset - header_bytes, length: 60 });
        }
        assert!(read_rows(&open_store(&disk)) == read_rows(&store), "rows {indexes:?}");
    }
}

#[test]
fn a_bad_sector_in_a_fragment_does_not_prevent_the_repair_of_the_mirror_log() {
    let disk = MemoryDisk::default();
    let mut store = open_store(&disk);
    store.put(Table::Fragments, b"fragment", &[1; 4 * SECTOR_BYTES]).unwrap();
    store.put(Table::Outbox, b"key", b"write").unwrap();
    store.commit().unwrap();
    store.run_maintenance(MAX_GARBAGE_BYTES, false).unwrap();
    store.put(Table::Outbox, b"last", b"write").unwrap();
    store.commit().unwrap();
    let expected = filter_rows(&read_rows(&store), Table::is_irreplaceable);
    for (file, contents) in read_files(&disk) {
        match file {
            FileName::Segment(id) if id.side() == Side::Mirror => {
                disk.damage_file(file, Damage::BadSector { offset: 0 })
            }
            _ if contents.len() > 4 * SECTOR_BYTES => {
                disk.damage_file(file, Damage::BadSector { offset: SECTOR_BYTES })
            }
            _ => {}
        }
    }
    assert!(read_rows(&open_store(&disk)) == expected);
}

#[test]
fn a_large_row_gets_a_new_copy_for_one_with_a_bad_sector() {
    let (disk, value) = (MemoryDisk::default(), Bytes::from(vec![1; 60_000]));
    let mut store = open_store(&disk);
    store.set_row(Table::Outbox, b"photo", Some(value.clone()));
    store.commit().unwrap();
    for side in [Side::Mirror, Side::Main, Side::Mirror] {
        for (file, file_bytes) in disk.list_files().unwrap() {
            if file_bytes > 60_000 && matches!(file, FileName::Segment(id) if id.side() == side) {
                disk.damage_file(file, Damage::BadSector { offset: 40_000 });
            }
        }
        assert!(open_store(&disk).get(Table::Outbox, b"photo") == Ok(Some(value.clone())));
    }
}

#[test]
fn a_power_loss_and_damage_to_both_copies_of_one_row_keep_the_other_writes_of_the_last_commit() {
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (disk, _) = create_used_disk(&mut rng);
        let mut store = open_store(&disk);
        (0..3).for_each(|index| store.put(Table::Outbox, &[100, index], b"pending write").unwrap());
        store.commit().unwrap();
        store.corrupt_row(Table::Outbox, &[100, seed as u8 % 3]);
        let expected = filter_rows(&read_rows(&store), Table::is_irreplaceable);
        disk.cut_power(&mut rng);
        assert!(filter_rows(&read_rows(&open_store(&disk)), Table::is_irreplaceable) == expected, "seed {seed}");
    }
}

#[test]
fn writes_that_both_logs_lose_from_their_ends_are_reported_once_even_after_a_power_loss() {
    const WRITE_COUNT: u8 = 5;
    for (seed, lost_count, is_truncated) in itertools::iproduct!(0..20, 1..=3, [false, true]) {
        let (disk, has_lost_power) = (MemoryDisk::default(), seed > 0);
        let mut store = open_store(&disk);
        for index in 1..=WRITE_COUNT {
            store.put(Table::Outbox, &[index], &[index; 100]).unwrap();
            store.put(Table::ClientState, OUTBOX_HEAD_KEY, &[index]).unwrap();
            store.commit().unwrap();
        }
        if has_lost_power {
            disk.cut_power(&mut StdRng::seed_from_u64(seed));
        }
        let intact_count = WRITE_COUNT - lost_count;
        for (file, contents) in read_files(&disk) {
            let Some(offset) = contents.windows(100).position(|value| value == [intact_count + 1; 100]) else {
                continue;
            };
            let overwrite = Damage::Overwrite { offset, length: SECTOR_BYTES };
            disk.damage_file(file, if is_truncated { Damage::Truncate { length: offset - 30 } } else { overwrite });
        }
        for expected_report_count in [1, 0] {
            let (store, case) = (open_store(&disk), format!("seed {seed}, {lost_count} lost"));
            let statistics = store.get_statistics();
            assert_eq!(
                statistics.repair_count + u64::from(statistics.has_interrupted_write),
                expected_report_count,
                "{case}"
            );
            assert!((1..=intact_count).all(|index| store.get(Table::Outbox, &[index]).unwrap().is_some()), "{case}");
            // A power loss alone can leave the same files as the loss of the one last write.
            if !has_lost_power || lost_count > 1 || statistics.repair_count > 0 {
                let head = store.get(Table::ClientState, OUTBOX_HEAD_KEY).unwrap().unwrap();
                assert_eq!(*head, [WRITE_COUNT], "{case}");
            }
        }
    }
}

#[test]
fn a_superseding_change_survives_a_power_loss_once_it_is_synced_and_takes_one_fsync() {
    for seed in 0..20 {
        let (mut rng, disk) = (StdRng::seed_from_u64(seed), MemoryDisk::default());
        let mut store = open_store(&disk);
        store.put(Table::Cache, b"record", b"newer").unwrap();
        store.mark_superseding_change();
        assert!(!store.needs_fsync());
        store.commit().unwrap();
        for needs_fsync in [true, false] {
            store.sync_superseding_changes();
            assert_eq!(store.needs_fsync(), needs_fsync);
            store.commit().unwrap();
        }
        disk.cut_power(&mut rng);
        assert_eq!(open_store(&disk).get(Table::Cache, b"record"), Ok(Some("newer".into())), "seed {seed}");
    }
}
