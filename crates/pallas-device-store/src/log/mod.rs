//! The two logs: commits and reads.

mod checksum;
mod compaction;
mod index;
mod last_commit;
mod marker;
mod read_errors;
mod record;
mod recovery;
mod scan;
mod scrub;
mod segments;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use pallas_device_core::storage::Table;

use self::checksum::{BlockState, CHECKSUM_BYTES, append_block, correct_block};
use self::index::{Entry, Index, Location};
use self::marker::encode_head_key;
pub use self::read_errors::ReadError;
use self::read_errors::UnreadableSectors;
pub use self::record::measure_row;
use self::record::{Record, RecordBuffer, RecordKind, SyncedCommits, encode_commit_key};
use self::scrub::Scrub;
use self::segments::Segments;
use crate::disk::{BAD_SECTOR, Disk, FileName, SegmentId, Side};
use crate::row_key::{RowKey, SEGMENT_LIST_KEY, get_table, is_mirrored};

/// The new value of each row that a transaction changes. `None` deletes the row.
pub type Changes = BTreeMap<RowKey, Option<Bytes>>;

#[derive(Clone, Copy, Debug)]
pub struct LogConfig {
    /// A multiple of [`SECTOR_BYTES`](crate::SECTOR_BYTES). A segment ends with the commit that reaches this size.
    pub segment_bytes: u64,
    /// Space is reclaimed before the files exceed this size. A compaction briefly needs one more segment.
    pub max_file_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct LogStatistics {
    pub file_bytes: u64,
    /// 1 if the log was damaged when it was opened, plus the damaged blocks that were rewritten since.
    pub repair_count: u64,
    /// Whether opening the log found that rows may be lost, and so emptied the tables that must be complete.
    pub has_lost_rows: bool,
    /// Whether opening the log discarded the last write before a power loss, which may have been acknowledged.
    pub has_interrupted_write: bool,
}

pub struct Log<D> {
    pub disk: D,
    pub index: Index,
    segments: Segments,
    scrub: Scrub,
    max_file_bytes: u64,
    commit_number: u64,
    synced_commits: SyncedCommits,
    /// Whether the main log ends with commits that needed no fsync.
    pub has_unsynced_commits: bool,
    /// The files in which a damaged block was rewritten, but not yet synced.
    rewritten_files: RefCell<BTreeSet<FileName>>,
    unreadable_sectors: RefCell<UnreadableSectors>,
    repair_count: Cell<u64>,
    has_lost_rows: bool,
    has_interrupted_write: bool,
    is_read_only: bool,
    /// Whether commits write the rows of [`Table::Outbox`] to the main log alone.
    pub omits_outbox_copies: bool,
}

pub fn needs_fsync(changes: &Changes) -> bool {
    changes.keys().any(|row_key| !get_table(row_key).is_some_and(Table::is_recomputable))
}

fn count_new_writes(changes: &Changes) -> usize {
    changes.iter().filter(|(row_key, value)| get_table(row_key) == Some(Table::Outbox) && value.is_some()).count()
}

/// Returns whether the mirrored part of `changes` is consistent without the rest, and without earlier unsynced commits.
///
/// A power loss during concurrent fsyncs can leave only that part, and recovery keeps it, because it looks the same as
/// an acknowledged commit that the main log has lost. A write must not leave the outbox before the cache includes it,
/// and a subscription must change together with its records.
fn is_mirrored_part_independent(changes: &Changes) -> bool {
    changes.iter().all(|(row_key, value)| match get_table(row_key) {
        Some(Table::Cache | Table::Subscribed | Table::LiveRecords) => false,
        _ => value.is_some() || !is_mirrored(row_key),
    })
}

impl<D: Disk> Log<D> {
    pub fn get_statistics(&self) -> LogStatistics {
        let (file_bytes, repair_count) = (self.segments.sum_file_bytes(), self.repair_count.get());
        let Self { has_lost_rows, has_interrupted_write, .. } = *self;
        LogStatistics { file_bytes, repair_count, has_lost_rows, has_interrupted_write }
    }

    pub fn commit_changes(&mut self, changes: Changes) -> io::Result<()> {
        // After a power loss, a last commit with one record damaged in both logs is discarded as torn. That must not
        // discard any other write, so the marker has to prove that the main log was synced.
        let is_main_first = !is_mirrored_part_independent(&changes) || count_new_writes(&changes) > 1;
        self.append_commit(changes, is_main_first)
    }

    /// With `is_main_first`, the mirror log is written only after the fsync of the main log.
    fn append_commit(&mut self, mut changes: Changes, is_main_first: bool) -> io::Result<()> {
        if std::mem::take(&mut self.segments.is_list_outdated) {
            changes.insert(SEGMENT_LIST_KEY.into(), Some(self.segments.encode_list().into()));
        }
        self.commit_number += 1;
        let start_offset = self.segments.get_active(Side::Main).1.end_offset;
        self.write_commit(Side::Main, &changes)?;
        self.has_unsynced_commits = true;
        // From here on the commit may take effect, so no failure may pass for a refusal for lack of space.
        if !needs_fsync(&changes) {
            return Ok(());
        }
        let has_mirrored_rows = changes.keys().any(|row_key| is_mirrored(row_key));
        if is_main_first || !has_mirrored_rows {
            self.sync_main_log().map_err(io::Error::other)?;
        }
        if has_mirrored_rows {
            if let Err(error) = self.write_commit(Side::Mirror, &changes) {
                return Err(self.cancel_main_commit(start_offset).map_or_else(io::Error::other, |()| error));
            }
            let mut files = self.segments.active.map(FileName::from)[usize::from(is_main_first)..].to_vec();
            if let Some(Some(head)) = changes.get(&encode_head_key()).filter(|_| count_new_writes(&changes) > 0) {
                let result = self.write_marker().and_then(|()| self.write_head_copy(self.commit_number, head));
                result.map_err(io::Error::other)?;
                files.push(FileName::Marker);
            }
            self.disk.sync_files(&files).map_err(io::Error::other)?;
            (self.synced_commits, self.has_unsynced_commits) = ([self.commit_number; 2], false);
        }
        self.write_marker().map_err(io::Error::other)
    }

    /// Erases the last commit of the main log, which begins at `start_offset`.
    fn cancel_main_commit(&self, start_offset: u64) -> io::Result<()> {
        let (id, segment) = self.segments.get_active(Side::Main);
        self.disk.write_range(id.into(), start_offset, &vec![0; (segment.end_offset - start_offset) as usize])?;
        self.disk.sync_files(&[id.into()])
    }

    fn write_commit(&mut self, side: Side, changes: &Changes) -> io::Result<()> {
        let (id, segment) = self.segments.get_active(side);
        let mut buffer = RecordBuffer::new(id, segment.end_offset);
        let needs_copy =
            |row_key| is_mirrored(row_key) && !(self.omits_outbox_copies && get_table(row_key) == Some(Table::Outbox));
        for (row_key, value) in changes.iter().filter(|(row_key, _)| side == Side::Main || needs_copy(row_key)) {
            let kind = if value.is_some() { RecordKind::Put } else { RecordKind::Delete };
            buffer.append_record(kind, self.commit_number, row_key, value.as_deref().unwrap_or_default());
        }
        let key = encode_commit_key(self.synced_commits, self.index.compute_digest_after(changes, self.commit_number));
        buffer.append_record(RecordKind::Commit, self.commit_number, &key, &[]);
        self.disk.write_range(id.into(), buffer.offset, &buffer.bytes)?;
        self.add_records(id, buffer.records);
        Ok(())
    }

    fn add_records(&mut self, segment: SegmentId, records: Vec<Record>) {
        self.segments.count_records(segment, &records);
        records.into_iter().for_each(|record| self.index.add_record(segment, record));
    }

    pub fn sync_main_log(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_unsynced_commits) {
            self.disk.sync_files(&[self.segments.active[Side::Main as usize].into()])?;
            self.synced_commits[Side::Main as usize] = self.commit_number;
        }
        Ok(())
    }

    /// Returns `None` if every copy is corrupt, or if a row that is not mirrored is in a bad sector. A copy that is
    /// corrupt is rewritten from the other.
    pub fn read_value(&self, row_key: &[u8], entry: &Entry) -> io::Result<Option<Bytes>> {
        let (mut value, mut corrupt_location, mut read_error) = (None, None, None);
        for location in entry.iter_locations() {
            match self.read_copy(location, row_key, entry.commit_number, entry.value_length) {
                Ok(Some(copy)) => value = Some(copy),
                Ok(None) => corrupt_location = Some(location),
                Err(error) if error.kind() == BAD_SECTOR => {
                    self.record_bad_sector(location.segment.into(), location.get_value_offset(row_key));
                    (corrupt_location, read_error) = (Some(location), is_mirrored(row_key).then_some(error))
                }
                Err(error) => read_error = Some(error),
            }
        }
        if let (None, Some(error)) = (&value, read_error) {
            return Err(error);
        }
        if let (Some(value), Some(location)) = (&value, corrupt_location) {
            let mut block = Vec::new();
            append_block(&mut block, entry.commit_number, value);
            self.rewrite_block(location.segment.into(), location.get_value_offset(row_key), &block);
        }
        Ok(value.map(Bytes::from))
    }

    /// Returns `None` if the copy is corrupt.
    fn read_copy(&self, location: Location, row_key: &[u8], seed: u64, length: u32) -> io::Result<Option<Vec<u8>>> {
        let (file, offset) = (location.segment.into(), location.get_value_offset(row_key));
        Ok(self.verify_block(file, offset, seed, self.read_range(file, offset, length as usize + CHECKSUM_BYTES)?))
    }

    /// Returns `block` without its checksum. A single flipped bit is corrected, on the disk too.
    fn verify_block(&self, file: FileName, offset: u64, seed: u64, mut block: Vec<u8>) -> Option<Vec<u8>> {
        match correct_block(seed, &mut block) {
            BlockState::Intact => {}
            BlockState::Corrected => self.rewrite_block(file, offset, &block),
            BlockState::Corrupt => return None,
        }
        block.truncate(block.len() - CHECKSUM_BYTES);
        Some(block)
    }

    /// A failure must not fail the read. The fsync comes later, because its failure must stop the log.
    fn rewrite_block(&self, file: FileName, offset: u64, block: &[u8]) {
        if self.is_read_only {
            return;
        }
        let result = self.disk.write_range(file, offset, block);
        tracing::warn!(%file, offset, ?result, "rewriting a damaged block of the store");
        self.repair_count.update(|count| count + 1);
        self.rewritten_files.borrow_mut().insert(file);
    }

    fn sync_rewritten_files(&self) -> io::Result<()> {
        let is_in_use = |file: &FileName| match file {
            FileName::Marker => true,
            FileName::Segment(id) => self.segments.listed.contains_key(id),
        };
        self.rewritten_files.take().into_iter().filter(is_in_use).try_for_each(|file| self.disk.sync_files(&[file]))
    }
}
