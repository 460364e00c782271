//! Opens a log after a crash, a power loss or damage.

use std::cell::Cell;
use std::cmp::Reverse;
use std::io;

use itertools::Itertools;
use pallas_device_core::storage::Table;

use super::index::Index;
use super::record::{SyncedCommits, decode_synced_commits};
use super::scan::ScannedFile;
use super::segments::{SEGMENT_LIST_FORMAT, SegmentList, Segments};
use super::{Changes, Log, LogConfig};
use crate::disk::{Disk, FileName, Side};
use crate::row_key::{SEGMENT_LIST_KEY, is_mirrored};

/// The state in which [`Log::read_files`] found the files.
pub struct Integrity {
    marker: Option<SyncedCommits>,
    is_new: bool,
    is_main_intact: bool,
    is_mirror_intact: bool,
}

impl<D: Disk> Log<D> {
    /// Needs no free space. The result must not be written to before it is repaired.
    pub fn read_files(disk: D, config: LogConfig) -> io::Result<(Self, Integrity)> {
        let mut log = Self {
            disk,
            index: Index::default(),
            segments: Segments { segment_bytes: config.segment_bytes, ..Segments::default() },
            max_file_bytes: config.max_file_bytes,
            commit_number: 0,
            synced_commits: SyncedCommits::default(),
            has_unsynced_commits: false,
            rewritten_files: Default::default(),
            repair_count: Cell::new(0),
            has_lost_rows: false,
        };
        let marker = log.read_block(FileName::Marker, 0, 0, size_of::<SyncedCommits>())?;
        let marker = marker.as_deref().and_then(decode_synced_commits);
        let files = log.scan_files(marker)?;
        let list = log.find_segment_list(&files)?;
        let is_new = log.synced_commits == [0; 2] && files.iter().all(|file| file.records.is_empty());
        let [is_main_intact, is_mirror_intact] =
            Side::BOTH.map(|side| list.as_ref().is_some_and(|list| log.is_side_intact(side, list, &files)));
        // If both logs are damaged, the newest list may be lost, so every file counts.
        log.load_files(files, list.filter(|_| is_main_intact || is_mirror_intact))?;
        Ok((log, Integrity { marker, is_new, is_main_intact, is_mirror_intact }))
    }

    pub fn open(disk: D, config: LogConfig) -> io::Result<Self> {
        let (mut log, Integrity { marker, is_new, is_main_intact, is_mirror_intact }) = Self::read_files(disk, config)?;
        if is_new {
            log.sync_marker()?;
        }
        log.has_lost_rows = !(is_new || is_main_intact && marker.is_some());
        if log.has_lost_rows || !is_mirror_intact {
            // The next list holds what is left of each damaged segment, so the damage is reported only once.
            Side::BOTH.into_iter().try_for_each(|side| log.segments.replace_active(&log.disk, side))?;
        }
        log.commit_repairs()?;
        log.sync_rewritten_files()?;
        // Without this, damage to the last commit could pass for a torn append until the next commit.
        if marker != Some(log.synced_commits) {
            log.sync_marker()?;
        }
        let is_damaged = log.has_lost_rows || !(is_new || is_mirror_intact);
        if is_damaged {
            tracing::error!(is_main_intact, is_mirror_intact, "the store was damaged, and has been repaired");
        }
        log.repair_count.update(|count| u64::from(count > 0 || is_damaged));
        Ok(log)
    }

    fn sync_marker(&self) -> io::Result<()> {
        self.write_marker()?;
        self.disk.sync_files(&[FileName::Marker])?;
        self.disk.sync_directory()
    }

    /// Returns the segment files without their torn commits, and learns which commits are known to have been synced.
    fn scan_files(&mut self, marker: Option<SyncedCommits>) -> io::Result<Vec<ScannedFile>> {
        let mut files = Vec::new();
        for (name, file_bytes) in self.disk.list_files()?.into_iter().sorted() {
            if let FileName::Segment(id) = name {
                files.push(self.scan_file(id, file_bytes)?);
                self.segments.last_id = id;
            }
        }
        let commits = files.iter().flat_map(ScannedFile::iter_commits);
        for synced in commits.filter_map(|commit| decode_synced_commits(&commit.key)).chain(marker) {
            self.synced_commits = [0, 1].map(|side| self.synced_commits[side].max(synced[side]));
        }
        let commit_numbers = files.iter().flat_map(|file| &file.records).map(|record| record.header.commit_number);
        self.commit_number = commit_numbers.chain(self.synced_commits).max().unwrap_or(0);
        for file in &mut files {
            self.discard_torn_commits(file, self.synced_commits[file.id.side() as usize])?;
        }
        Ok(files)
    }

    /// Returns `None` if the newest list is unreadable, or if a file shows that there was a newer one.
    fn find_segment_list(&mut self, files: &[ScannedFile]) -> io::Result<Option<SegmentList>> {
        let records = files.iter().flat_map(|file| file.records.iter().map(|record| (file.id, record)));
        let lists = records.filter(|(_, record)| *record.key == *SEGMENT_LIST_KEY);
        for (id, record) in lists.max_set_by_key(|(_, record)| record.header.commit_number) {
            let Some(encoded) = self.read_record_value(id, record)? else { continue };
            let list: SegmentList = SEGMENT_LIST_FORMAT.decode(&encoded).map_err(io::Error::other)?;
            self.segments.last_id = list.iter_ids().fold(self.segments.last_id, Ord::max);
            let mut later_files =
                files.iter().filter(|file| file.get_last_commit_number() > record.header.commit_number);
            return Ok(later_files.all(|file| list.active.contains(&file.id)).then_some(list));
        }
        Ok(None)
    }

    fn is_side_intact(&self, side: Side, list: &SegmentList, files: &[ScannedFile]) -> bool {
        let mut last_commit_number = 0;
        let has_all_records = list.iter_ids().filter(|id| id.side() == side).all(|id| {
            let Ok(index) = files.binary_search_by_key(&id, |file| file.id) else { return false };
            last_commit_number = files[index].get_last_commit_number().max(last_commit_number);
            match list.sealed_record_counts.get(&id) {
                Some(&record_count) => files[index].records.len() == record_count,
                None => !files[index].has_gap(),
            }
        });
        has_all_records && last_commit_number >= self.synced_commits[side as usize]
    }

    /// Indexes the files of `list`, or without one all files that have records. The others become spares.
    fn load_files(&mut self, files: Vec<ScannedFile>, list: Option<SegmentList>) -> io::Result<()> {
        let known_synced_commits = self.synced_commits;
        // Newest first, so that an original record prevails over its copy from an interrupted compaction.
        let (listed, unlisted): (Vec<_>, Vec<_>) =
            files.into_iter().sorted_by_key(|file| Reverse(file.id)).partition(|file| match &list {
                Some(list) => list.active.contains(&file.id) || list.sealed_record_counts.contains_key(&file.id),
                None => !file.records.is_empty(),
            });
        for file in listed {
            let side = file.id.side() as usize;
            self.persist_last_commits(&file, known_synced_commits[side])?;
            self.synced_commits[side] = self.synced_commits[side].max(file.get_last_commit_number());
            self.segments.add_segment(file.id, file.file_bytes);
            self.add_records(file.id, file.records);
        }
        self.index.remove_segments(&[]);
        self.segments.active = list.map(|list| list.active).unwrap_or_default();
        for file in unlisted {
            if file.written_bytes == 0 && self.segments.is_spare_length(file.file_bytes) {
                self.segments.spares.push((file.id, file.file_bytes));
            } else {
                self.segments.release_file(&self.disk, file.id, file.file_bytes)?;
            }
        }
        self.disk.sync_directory()
    }

    /// Makes the kept commits after `synced_commit_number` durable, and erases the torn ones. The kept ones are written
    /// again, because a failed fsync leaves pages that are readable, but that no later fsync writes.
    fn persist_last_commits(&self, file: &ScannedFile, synced_commit_number: u64) -> io::Result<()> {
        let start_offset = file.get_end_offset(file.count_records_through(synced_commit_number));
        if start_offset == file.written_bytes {
            return Ok(());
        }
        let kept_bytes = file.get_end_offset(file.records.len()) - start_offset;
        let mut contents = self.disk.read_range(file.id.into(), start_offset, kept_bytes as usize)?;
        contents.resize((file.written_bytes - start_offset) as usize, 0);
        self.disk.write_range(file.id.into(), start_offset, &contents)?;
        self.disk.sync_files(&[file.id.into()])
    }

    /// Verifies the mirrored rows and writes those with one copy again. If rows are lost, it also empties the tables
    /// that must be complete.
    fn commit_repairs(&mut self) -> io::Result<()> {
        let mut changes = Changes::new();
        for (row_key, entry) in self.index.iter_entries().filter(|(row_key, _)| is_mirrored(row_key)) {
            let value = if entry.is_tombstone { None } else { self.read_value(row_key, entry)? };
            if entry.iter_locations().count() < 2 && (entry.is_tombstone || value.is_some()) {
                changes.insert(row_key.clone(), value);
            }
        }
        for table in Table::ALL.into_iter().filter(|table| self.has_lost_rows && table.must_be_complete()) {
            changes.extend(self.index.iter_rows(table, &[]).map(|(row_key, _)| (row_key.clone(), None)));
        }
        if changes.is_empty() && !self.segments.is_list_outdated { Ok(()) } else { self.append_commit(changes, true) }
    }
}
