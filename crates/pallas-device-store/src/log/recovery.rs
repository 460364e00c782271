//! Opens a log after a crash, a power loss or damage.

use std::cell::Cell;
use std::cmp::Reverse;
use std::io;
use std::ops::Range;

use itertools::Itertools;
use pallas_device_core::storage::Table;

use super::index::Index;
use super::last_commit::PartialCommit;
use super::marker::{HeadCopy, encode_head_key};
use super::record::{RecordBuffer, SyncedCommits, decode_commit_digest, decode_synced_commits, measure_row};
use super::scan::ScannedFile;
use super::segments::{MIN_SPARE_COUNT, SEGMENT_LIST_FORMAT, SegmentList, Segments};
use super::{Changes, Log, LogConfig};
use crate::disk::{Disk, FileName, SegmentId, Side};
use crate::row_key::{SEGMENT_LIST_KEY, get_table, is_mirrored};

/// The state in which [`Log::read_files`] found the files.
struct Integrity {
    marker: Option<SyncedCommits>,
    is_new: bool,
    is_main_intact: bool,
    is_mirror_intact: bool,
    unsynced_tails: Vec<UnsyncedTail>,
    unlisted_files: Vec<ScannedFile>,
    merged_commit: Option<RecordBuffer>,
    missing_head: Option<HeadCopy>,
}

/// The part of a segment after its last commit that is known to be synced.
struct UnsyncedTail {
    id: SegmentId,
    range: Range<u64>,
    kept_records: Vec<Range<u64>>,
}

impl<D: Disk> Log<D> {
    /// Changes no file, so the result must not be written to.
    pub fn open_read_only(disk: D, config: LogConfig) -> io::Result<Self> {
        Self::read_files(disk, config, true).map(|(log, _)| log)
    }

    fn read_files(disk: D, config: LogConfig, is_read_only: bool) -> io::Result<(Self, Integrity)> {
        let mut log = Self {
            disk,
            index: Index::default(),
            segments: Segments { segment_bytes: config.segment_bytes, ..Segments::default() },
            scrub: Default::default(),
            max_file_bytes: config.max_file_bytes,
            commit_number: 0,
            synced_commits: SyncedCommits::default(),
            has_unsynced_commits: false,
            rewritten_files: Default::default(),
            repair_count: Cell::new(0),
            has_lost_rows: false,
            has_interrupted_write: false,
            unreadable_sectors: Default::default(),
            is_read_only,
            omits_outbox_copies: false,
        };
        let marker = log.read_marker();
        let (files, partial_commits) = log.scan_files(marker)?;
        let merged_commit = log.merge_partial_commits(&partial_commits);
        let list = log.find_segment_list(&files)?;
        let is_new = log.synced_commits == [0; 2] && files.iter().all(|file| file.records.is_empty());
        let [is_main_intact, is_mirror_intact] =
            Side::BOTH.map(|side| list.as_ref().is_some_and(|list| log.is_side_intact(side, list, &files)));
        let commits = files.iter().flat_map(ScannedFile::iter_commits);
        let last_digest = commits
            .max_by_key(|commit| commit.header.commit_number)
            .filter(|last| log.synced_commits.iter().all(|&synced| synced <= last.header.commit_number))
            .and_then(|last| decode_commit_digest(&last.key));
        // If both logs are damaged, the newest list may be lost, so every file counts.
        let (unsynced_tails, unlisted_files) =
            log.load_files(files, list.filter(|_| is_main_intact || is_mirror_intact));
        let missing_head = log.find_missing_head();
        // Only the marker shows that no later commit has a write.
        let expected_digest = last_digest.filter(|_| marker.is_some() && missing_head.is_none());
        let has_last_commit = log.verify_bad_sectors([is_main_intact, is_mirror_intact], expected_digest)?;
        let is_main_intact = is_main_intact && has_last_commit;
        Ok((
            log,
            Integrity {
                marker,
                is_new,
                is_main_intact,
                is_mirror_intact,
                unsynced_tails,
                unlisted_files,
                merged_commit,
                missing_head,
            },
        ))
    }

    pub fn open(disk: D, config: LogConfig) -> io::Result<Self> {
        let (mut log, mut integrity) = Self::read_files(disk, config, false)?;
        if let Some(commit) = integrity.merged_commit {
            log.disk.write_range(commit.segment.into(), commit.offset, &commit.bytes)?;
            log.sync_rewritten_files()?;
            (log, integrity) = Self::read_files(log.disk, config, false)?;
        }
        let Integrity { marker, is_new, is_main_intact, is_mirror_intact, unsynced_tails, unlisted_files, .. } =
            integrity;
        let (missing_head, mut repairs) = (integrity.missing_head, Changes::new());
        if let Some(head) = &missing_head {
            log.commit_number = log.commit_number.max(head.commit_number);
            if is_main_intact || is_mirror_intact {
                // This write was either torn before its acknowledgement, or damaged in both logs after it.
                log.has_interrupted_write = log.synced_commits.iter().all(|&synced| synced < head.commit_number);
            } else {
                repairs.insert(encode_head_key(), Some(head.value.clone()));
            }
        }
        unsynced_tails.iter().try_for_each(|tail| log.persist_tail(tail))?;
        log.release_unlisted_files(unlisted_files)?;
        if is_new {
            log.sync_marker()?;
        } else if log.has_bad_sector(FileName::Marker) {
            log.disk.remove_file(FileName::Marker)?;
        }
        log.has_lost_rows = !(is_new || is_main_intact && marker.is_some());
        let has_bad_sectors = log.segments.listed.keys().any(|&id| log.has_bad_sector(id));
        let is_damaged = log.has_lost_rows || !(is_new || is_mirror_intact) || has_bad_sectors;
        if is_new || is_damaged {
            // The next list holds what is left of each damaged segment, so the damage is reported only once.
            Side::BOTH.into_iter().try_for_each(|side| log.segments.replace_active(&log.disk, side))?;
        }
        log.commit_repairs(repairs, is_damaged)?;
        log.replace_bad_segments()?;
        log.sync_rewritten_files()?;
        if missing_head.is_some() {
            log.write_head_copy(0, &[])?;
        }
        // Without this, damage to the last commit could pass for a torn append until the next commit.
        if marker != Some(log.synced_commits) || missing_head.is_some() {
            log.sync_marker()?;
        }
        if is_damaged {
            tracing::error!(is_main_intact, is_mirror_intact, "the store was damaged, and has been repaired");
        }
        if log.has_interrupted_write {
            tracing::warn!("the last write before a power loss is incomplete in both logs, and has been discarded");
        }
        log.repair_count.update(|count| u64::from(count > 0 || is_damaged));
        Ok(log)
    }

    /// Returns the segment files without their torn commits, and learns which commits are known to have been synced.
    fn scan_files(&mut self, marker: Option<SyncedCommits>) -> io::Result<(Vec<ScannedFile>, Vec<PartialCommit>)> {
        let mut files = Vec::new();
        for (name, file_bytes) in self.disk.list_files()?.into_iter().sorted() {
            if let FileName::Segment(id) = name {
                files.push(self.scan_file(id, file_bytes));
                self.segments.last_id = id;
            }
        }
        let commits = files.iter().flat_map(ScannedFile::iter_commits);
        for synced in commits.filter_map(|commit| decode_synced_commits(&commit.key)).chain(marker) {
            self.synced_commits = [0, 1].map(|side| self.synced_commits[side].max(synced[side]));
        }
        let commit_numbers = files.iter().flat_map(|file| &file.records).map(|record| record.header.commit_number);
        self.commit_number = commit_numbers.chain(self.synced_commits).max().unwrap_or(0);
        let partial_commits = Vec::from_iter(files.iter_mut().filter_map(|file| {
            self.discard_torn_commits(file, self.synced_commits[file.id.side() as usize], marker.is_some())
        }));
        if marker.is_some() {
            partial_commits.iter().for_each(|partial| self.keep_unique_rows(&mut files, partial));
        }
        Ok((files, partial_commits))
    }

    /// Returns `None` if the newest list is unreadable, or if a file shows that there was a newer one.
    fn find_segment_list(&mut self, files: &[ScannedFile]) -> io::Result<Option<SegmentList>> {
        let records = files.iter().flat_map(|file| file.records.iter().map(|record| (file.id, record)));
        let lists = records.filter(|(_, record)| *record.key == *SEGMENT_LIST_KEY);
        for (id, record) in lists.max_set_by_key(|(_, record)| record.header.commit_number) {
            let Some(encoded) = self.scan_record_value(id, record) else { continue };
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

    /// Indexes the files of `list`, or without one all files that have records. Returns their tails, and the other files.
    fn load_files(
        &mut self,
        files: Vec<ScannedFile>,
        list: Option<SegmentList>,
    ) -> (Vec<UnsyncedTail>, Vec<ScannedFile>) {
        let (known_synced_commits, mut tails) = (self.synced_commits, Vec::new());
        // Newest first, so that an original record prevails over its copy from an interrupted compaction.
        let (listed, unlisted): (Vec<_>, Vec<_>) =
            files.into_iter().sorted_by_key(|file| Reverse(file.id)).partition(|file| match &list {
                Some(list) => list.active.contains(&file.id) || list.sealed_record_counts.contains_key(&file.id),
                None => !file.records.is_empty(),
            });
        for file in listed {
            let side = file.id.side() as usize;
            let synced_count = file.count_records_through(known_synced_commits[side]);
            let range = file.get_end_offset(synced_count)..file.written_bytes;
            let kept_records = file.records[synced_count..].iter().map(|record| record.offset..record.end_offset());
            tails.extend((!range.is_empty()).then(|| UnsyncedTail {
                id: file.id,
                range,
                kept_records: kept_records.collect(),
            }));
            self.synced_commits[side] = self.synced_commits[side].max(file.get_last_commit_number());
            self.segments.add_segment(file.id, file.file_bytes);
            self.add_records(file.id, file.records);
        }
        self.index.remove_segments(&[]);
        self.segments.active = list.map(|list| list.active).unwrap_or_default();
        (tails, unlisted)
    }

    fn release_unlisted_files(&mut self, files: Vec<ScannedFile>) -> io::Result<()> {
        for file in files {
            if self.has_bad_sector(file.id) {
                self.disk.remove_file(file.id.into())?;
            } else if file.written_bytes == 0 && self.segments.is_spare_length(file.file_bytes) {
                self.segments.spares.push((file.id, file.file_bytes));
            } else {
                self.segments.release_file(&self.disk, file.id, file.file_bytes)?;
            }
        }
        self.disk.sync_directory()
    }

    /// Makes the kept records of `tail` durable, and erases the others. The kept ones are written again, because a failed
    /// fsync leaves pages that are readable, but that no later fsync writes.
    fn persist_tail(&self, UnsyncedTail { id, range, kept_records }: &UnsyncedTail) -> io::Result<()> {
        let (file, mut contents) = (FileName::from(*id), Vec::new());
        for record in kept_records {
            contents.resize((record.start - range.start) as usize, 0);
            contents.extend(self.read_range(file, record.start, (record.end - record.start) as usize)?);
        }
        contents.resize((range.end - range.start) as usize, 0);
        self.disk.write_range(file, range.start, &contents)?;
        self.disk.sync_files(&[file])
    }

    /// Verifies the mirrored rows, and commits `changes` and the rows with one copy. If rows are lost, it also empties
    /// the tables that must be complete.
    ///
    /// A migration leaves outbox rows with one copy if a second does not fit. Unless the log `is_damaged`, they wait
    /// for space.
    fn commit_repairs(&mut self, mut changes: Changes, is_damaged: bool) -> io::Result<()> {
        let mut outbox_bytes = 0;
        let overhead_bytes = (Side::BOTH.len() + MIN_SPARE_COUNT) as u64 * self.segments.segment_bytes;
        let free_bytes = self.max_file_bytes.saturating_sub(self.index.row_bytes + overhead_bytes);
        for (row_key, entry) in self.index.iter_entries().filter(|(row_key, _)| is_mirrored(row_key)) {
            let value = if entry.is_tombstone { None } else { self.read_value(row_key, entry)? };
            if entry.iter_locations().count() == 2 || !(entry.is_tombstone || value.is_some()) {
                continue;
            }
            if let (false, Some(Table::Outbox), Some(value)) = (is_damaged, get_table(row_key), &value) {
                let row_bytes = measure_row(Table::Outbox, row_key, value.len());
                // Half of the free space is left to outdated records and their compaction.
                if outbox_bytes + row_bytes > free_bytes / 2 {
                    continue;
                }
                outbox_bytes += row_bytes;
            }
            changes.entry(row_key.clone()).or_insert(value);
        }
        if outbox_bytes > 0 {
            self.reclaim_space(outbox_bytes)?;
        }
        for table in Table::ALL.into_iter().filter(|table| self.has_lost_rows && table.must_be_complete()) {
            changes.extend(self.index.iter_rows(table, &[]).map(|(row_key, _)| (row_key.clone(), None)));
        }
        if changes.is_empty() && !self.segments.is_list_outdated { Ok(()) } else { self.append_commit(changes, true) }
    }
}
