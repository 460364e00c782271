//! Overwrites the values of deleted and replaced rows, which may belong to an erased record.
//!
//! Compaction alone would leave them in a spare file, or in a segment with little other garbage, for ever.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use super::Log;
use super::checksum::{CHECKSUM_BYTES, compute_syndrome};
use super::record::{HEADER_BYTES, Header, RecordKind, measure_record};
use crate::disk::{Disk, SECTOR_BYTES, SegmentId};
use crate::row_key::get_table;

#[derive(Default)]
pub struct Scrub {
    /// The files that the current pass has yet to visit.
    pending_files: BTreeSet<SegmentId>,
    /// The end and the live bytes of each file at its last visit. A record that becomes outdated changes one of them.
    visited_files: BTreeMap<SegmentId, (u64, u64)>,
}

impl<D: Disk> Log<D> {
    /// Starts a pass, which [`Self::run_maintenance`] continues with one file a call. It omits the files that have only
    /// current values. A file that an earlier opening has scrubbed costs one read, and no write.
    pub fn start_scrub(&mut self) {
        let (outdated_segments, segments) = (self.index.list_outdated_segments(), &self.segments);
        let has_unused_part =
            |id: &SegmentId| segments.listed.get(id).is_none_or(|segment| segment.end_offset < segment.file_bytes);
        let files = segments.iter_files().map(|(id, _)| id);
        let files = BTreeSet::from_iter(files.filter(|id| outdated_segments.contains(id) || has_unused_part(id)));
        self.scrub.visited_files.retain(|id, _| files.contains(id));
        self.scrub.pending_files = files;
    }

    pub fn is_scrub_running(&self) -> bool {
        !self.scrub.pending_files.is_empty()
    }

    pub(super) fn continue_scrub(&mut self) -> io::Result<()> {
        while let Some(id) = self.scrub.pending_files.pop_first() {
            let Some((_, file_bytes)) = self.segments.iter_files().find(|&(other, _)| other == id) else { continue };
            let end_offset = self.segments.listed.get(&id).map_or(0, |segment| segment.end_offset);
            let state = (end_offset, self.index.get_live_bytes(id));
            if self.scrub.visited_files.get(&id) == Some(&state) {
                continue;
            }
            // The next pass tries an unreadable file again.
            if let Ok(contents) = self.read_range(id.into(), 0, file_bytes as usize) {
                self.scrub_file(id, &contents, end_offset as usize)?;
                self.scrub.visited_files.insert(id, state);
            }
            break;
        }
        Ok(())
    }

    fn scrub_file(&mut self, id: SegmentId, contents: &[u8], end_offset: usize) -> io::Result<()> {
        let mut ranges = self.list_outdated_values(id, &contents[..end_offset]);
        // The file's previous use has left its records after the end.
        let split_sectors = |start: usize| start.max(end_offset)..contents.len().min(start + SECTOR_BYTES);
        ranges
            .extend((end_offset - end_offset % SECTOR_BYTES..contents.len()).step_by(SECTOR_BYTES).map(split_sectors));
        ranges.retain(|range| contents[range.clone()].iter().any(|&byte| byte != 0));
        if ranges.is_empty() {
            return Ok(());
        }
        // The newer records must be durable, and so must the proof that an overwritten value is no torn append.
        self.sync_main_log()?;
        self.sync_marker()?;
        for range in ranges {
            self.disk.write_range(id.into(), range.start as u64, &vec![0; range.len()])?;
        }
        self.disk.sync_files(&[id.into()])
    }

    /// Returns the values in `records` whose rows have a record of a later commit. It skips damaged records.
    fn list_outdated_values(&self, id: SegmentId, records: &[u8]) -> Vec<Range<usize>> {
        let read_block = |offset: usize, length, seed| {
            records.get(offset..offset + length).filter(|block| compute_syndrome(seed, block) == 0)
        };
        let (mut ranges, mut offset) = (Vec::new(), 0);
        while offset < records.len() {
            let Some(header) = read_block(offset, HEADER_BYTES, id.0.into()).and_then(Header::parse) else {
                offset += 1;
                continue;
            };
            let key_bytes = usize::from(header.key_length);
            let key = read_block(offset + HEADER_BYTES, key_bytes + CHECKSUM_BYTES, header.commit_number);
            let start = offset + measure_record(key_bytes, None) as usize;
            let is_outdated = |key: &[u8]| {
                let entry = self.index.get_entry(key);
                get_table(key).is_some() && entry.is_some_and(|entry| entry.commit_number > header.commit_number)
            };
            offset += header.record_bytes() as usize;
            if header.kind == RecordKind::Put
                && offset <= records.len()
                && key.is_some_and(|block| is_outdated(&block[..key_bytes]))
            {
                ranges.push(start..start + header.value_length as usize);
            }
        }
        ranges
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use pallas_device_core::storage::{Storage, Table, Transaction};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use crate::{Disk, LogConfig, LogStorage, MemoryDisk};

    const CONFIG: LogConfig = LogConfig { segment_bytes: 8192, max_file_bytes: 200_000 };
    const TABLES: [Table; 3] = [Table::Outbox, Table::Tail, Table::Cache];

    #[test]
    fn a_scrub_leaves_only_current_values_and_loses_none_if_it_is_interrupted() {
        for seed in 0..60 {
            let (disk, mut rng) = (MemoryDisk::default(), StdRng::seed_from_u64(seed));
            let (mut store, mut rows) = (LogStorage::open(disk.clone(), CONFIG).unwrap(), BTreeMap::new());
            for number in 0..rng.random_range(1..300) {
                let (table, key) = (TABLES[rng.random_range(0..TABLES.len())], [rng.random_range(0..5)]);
                if rng.random_bool(0.3) {
                    store.delete(table, &key).unwrap();
                    rows.remove(&(table, key));
                } else {
                    let value = format!("value{number:03}").repeat(40);
                    store.put(table, &key, value.as_bytes()).unwrap();
                    rows.insert((table, key), value);
                }
                store.commit().unwrap();
                store.run_maintenance(30_000, false).unwrap();
            }
            store.sync_all_commits().unwrap();
            for failure in [Some(rng.random_range(0..60)), None] {
                disk.schedule_failure(failure);
                store.start_scrub();
                let result = (0..50).try_for_each(|_| store.run_maintenance(u64::MAX, false));
                assert!(result.is_ok() || failure.is_some());
                disk.cut_power(&mut rng);
                store = LogStorage::open(disk.clone(), CONFIG).unwrap();
                assert_eq!(store.get_statistics().repair_count, 0, "seed {seed}");
                for (table, key) in itertools::iproduct!(TABLES, (0..5).map(|key| [key])) {
                    let expected = rows.get(&(table, key)).map(|value| value.clone().into());
                    assert_eq!(store.get(table, &key), Ok(expected), "seed {seed}");
                }
            }
            for (file, file_bytes) in disk.list_files().unwrap() {
                let contents = disk.read_range(file, 0, file_bytes as usize).unwrap();
                for window in contents.windows(8).filter(|window| window.starts_with(b"value")) {
                    assert!(rows.values().any(|value| value.as_bytes().starts_with(window)), "seed {seed}, {file}");
                }
            }
        }
    }
}
