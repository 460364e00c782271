//! Unreadable is not corrupt: the bytes behind a read error may be intact.
//!
//! A read error fails the operation, unless the other log has the row. Only a bad sector counts as damage, and only if
//! that loses no mirrored row.

use std::collections::BTreeSet;
use std::io;

use super::Log;
use crate::disk::{BAD_SECTOR, Disk, FileName, SECTOR_BYTES, Side};
use crate::row_key::is_mirrored;

/// Marks the error of a read, after which the caller can open the log again.
#[derive(Debug, thiserror::Error)]
#[error("{file}: {cause}")]
pub struct ReadError {
    file: FileName,
    cause: io::Error,
}

/// The file and offset of each sector whose read has failed.
#[derive(Default)]
pub struct UnreadableSectors(BTreeSet<(FileName, u64)>);

impl<D: Disk> Log<D> {
    pub(super) fn read_range(&self, file: FileName, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let result = self.disk.read_range(file, offset, length);
        result.map_err(|cause| io::Error::new(cause.kind(), ReadError { file, cause }))
    }

    /// Returns zeros for unreadable sectors. No write may depend on them before [`Self::verify_bad_sectors`].
    pub(super) fn read_readable_sectors(&self, file: FileName, offset: u64, length: usize) -> Vec<u8> {
        let mut data = self.disk.read_range(file, offset, length).unwrap_or_default();
        while data.len() < length {
            let position = offset + data.len() as u64;
            let sector_offset = position - position % SECTOR_BYTES as u64;
            let sector = self.disk.read_range(file, sector_offset, SECTOR_BYTES).unwrap_or_else(|_| {
                self.record_bad_sector(file, sector_offset);
                vec![0; SECTOR_BYTES]
            });
            data.extend_from_slice(&sector[(position - sector_offset) as usize..]);
        }
        data.truncate(length);
        data
    }

    /// Fails unless each unreadable sector is a bad one, and none can hide the only record of a mirrored row.
    ///
    /// If each log has lost records, the rows must match `expected_digest`. The sectors may then still hide a last commit
    /// without a write, such as a vote, and the result is `false`.
    pub(super) fn verify_bad_sectors(&self, is_intact: [bool; 2], expected_digest: Option<u64>) -> io::Result<bool> {
        let sectors = &self.unreadable_sectors.borrow().0;
        // The list has the record count of a sealed segment, but nothing shows where any other ends.
        let has_all_records = |side| {
            let is_sealed = |id| self.segments.iter_sealed().any(|(sealed, _)| sealed == id);
            is_intact[side as usize]
                && !sectors
                    .iter()
                    .any(|&(file, _)| matches!(file, FileName::Segment(id) if id.side() == side && !is_sealed(id)))
        };
        let has_whole_log =
            Side::BOTH.into_iter().any(has_all_records) || sectors.iter().all(|&(file, _)| file == FileName::Marker);
        let has_mirrored_rows =
            has_whole_log || expected_digest == Some(self.index.mirrored_digest) && self.has_mirrored_values();
        sectors.iter().try_for_each(|&(file, offset)| match self.read_range(file, offset, SECTOR_BYTES) {
            Err(error) if error.kind() == BAD_SECTOR && has_mirrored_rows => Ok(()),
            Err(error) => Err(error),
            Ok(_) => Err(io::Error::other(ReadError { file, cause: io::Error::other("transient read error") })),
        })?;
        Ok(has_whole_log)
    }

    /// Returns whether each mirrored row has a copy of its value that is readable and intact.
    fn has_mirrored_values(&self) -> bool {
        let mut rows = self.index.iter_entries().filter(|(row_key, entry)| is_mirrored(row_key) && !entry.is_tombstone);
        rows.all(|(row_key, entry)| {
            let read_copy = |location| self.read_copy(location, row_key, entry.commit_number, entry.value_length);
            entry.iter_locations().map(read_copy).any(|copy| matches!(copy, Ok(Some(_))))
        })
    }

    pub(super) fn record_bad_sector(&self, file: FileName, offset: u64) {
        self.unreadable_sectors.borrow_mut().0.insert((file, offset));
    }

    pub(super) fn has_any_bad_sector(&self) -> bool {
        !self.unreadable_sectors.borrow().0.is_empty()
    }

    pub(super) fn has_bad_sector(&self, file: impl Into<FileName>) -> bool {
        let file = file.into();
        self.unreadable_sectors.borrow().0.range((file, 0)..=(file, u64::MAX)).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use pallas_device_core::storage::{OUTBOX_HEAD_KEY, Storage, StorageError, Table, Transaction};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::{Damage, LogConfig, LogStorage, MemoryDisk};

    const CONFIG: LogConfig = LogConfig { segment_bytes: 32 << 10, max_file_bytes: 1 << 20 };
    const WRITE_COUNT: u8 = 60;

    fn list_sectors(disk: &MemoryDisk, side: Side) -> Vec<(FileName, usize)> {
        let mut files = disk.list_files().unwrap();
        files.retain(|(file, _)| matches!(file, FileName::Segment(id) if id.side() == side));
        let list_offsets = |(file, size)| (0..size as usize).step_by(SECTOR_BYTES).map(move |offset| (file, offset));
        files.into_iter().flat_map(list_offsets).collect()
    }

    #[test]
    fn a_bad_sector_in_each_log_closes_the_store_only_if_both_hide_the_same_commit() {
        let intact_disk = MemoryDisk::default();
        let mut store = LogStorage::open(intact_disk.clone(), CONFIG).unwrap();
        for index in 1..=WRITE_COUNT {
            store.put(Table::Outbox, &[index], &[index; 700]).unwrap();
            store.put(Table::ClientState, OUTBOX_HEAD_KEY, &[index]).unwrap();
            store.commit().unwrap();
            store.run_maintenance(u64::MAX, false).unwrap();
        }
        intact_disk.cut_power(&mut StdRng::seed_from_u64(0));
        // A write's other records are adjacent to its value, so they are in this range.
        let list_nearby_writes = |(file, offset): (FileName, usize)| {
            let data = intact_disk.read_range(file, offset.saturating_sub(400) as u64, SECTOR_BYTES + 800).unwrap();
            let runs = data.windows(20).filter(|window| *window == [window[0]; 20] && window[0] > 0);
            BTreeSet::from_iter(runs.map(|window| window[0]))
        };
        let [main_sectors, mirror_sectors] = Side::BOTH.map(|side| list_sectors(&intact_disk, side));
        let mut closed_count = 0;
        for (main, mirror) in itertools::iproduct!(main_sectors, mirror_sectors) {
            let (disk, case) = (intact_disk.copy_disk(), format!("{main:?} and {mirror:?}"));
            [main, mirror].into_iter().for_each(|(file, offset)| disk.damage_file(file, Damage::BadSector { offset }));
            match LogStorage::open(disk.clone(), CONFIG) {
                Ok(_) => {
                    let store = LogStorage::open(disk, CONFIG).unwrap();
                    assert_eq!(store.get_statistics().repair_count, 0, "{case}");
                    assert_eq!(store.get(Table::ClientState, OUTBOX_HEAD_KEY).unwrap().unwrap()[..], [WRITE_COUNT]);
                    for index in 1..=WRITE_COUNT {
                        assert!(store.get(Table::Outbox, &[index]) == Ok(Some(vec![index; 700].into())), "{case}");
                    }
                }
                Err(error) => {
                    assert!(matches!(error, StorageError::Unreadable(_)), "{case}");
                    assert!(!list_nearby_writes(main).is_disjoint(&list_nearby_writes(mirror)), "{case}");
                    closed_count += 1;
                }
            }
        }
        assert!(closed_count > 0);
    }

    #[test]
    fn a_lack_of_space_is_not_taken_for_damage() {
        for seed in 0..300 {
            let (disk, mut rng) = (MemoryDisk::default(), StdRng::seed_from_u64(seed));
            for round in 0..30 {
                disk.set_full(rng.random_bool(0.3));
                let config = LogConfig { segment_bytes: 8192, max_file_bytes: 200_000 };
                let Ok(mut store) = LogStorage::open(disk.clone(), config) else { continue };
                let statistics = store.get_statistics();
                assert_eq!((statistics.repair_count, statistics.has_interrupted_write), (0, false), "{seed} {round}");
                for _ in 0..rng.random_range(0..20) {
                    let is_full = rng.random_bool(0.4);
                    disk.set_full(is_full);
                    for _ in 0..rng.random_range(1..4) {
                        let table = [Table::Outbox, Table::Tail, Table::Cache][rng.random_range(0..3)];
                        store.put(table, &[rng.random_range(0..8)], &vec![1; rng.random_range(0..5000)]).unwrap();
                    }
                    store.put(Table::ClientState, OUTBOX_HEAD_KEY, &[round]).unwrap();
                    if store.commit().and_then(|()| store.run_maintenance(30_000, is_full && rng.random())).is_err() {
                        break;
                    }
                }
            }
        }
    }
}
