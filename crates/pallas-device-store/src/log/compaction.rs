//! Reclaims the space of outdated records.

use std::io;

use itertools::Itertools;

use super::record::{RecordBuffer, RecordKind};
use super::segments::{MIN_SPARE_COUNT, Segment};
use super::{Changes, Log};
use crate::disk::{Disk, SegmentId, Side, is_disk_full};

/// A segment is compacted only if that frees at least this share of it, in thousandths.
const MIN_GARBAGE_PERMILLE: u64 = 8;

/// Limits the spares to a share of `max_file_bytes` that matches the tail's reserve, which a seal frees at once.
const SPARE_SHARE_DIVISOR: u64 = 12;

impl<D: Disk> Log<D> {
    pub fn run_maintenance(&mut self, max_garbage_bytes: u64, is_disk_full: bool) -> io::Result<()> {
        self.sync_rewritten_files()?;
        // On a full disk, a commit must not reach beyond the end of its file.
        let max_end_offset = self.segments.segment_bytes / if is_disk_full { 2 } else { 1 };
        for side in Side::BOTH {
            if self.segments.get_active(side).1.end_offset >= max_end_offset && self.provide_spares(1)? {
                self.sync_main_log()?;
                self.segments.replace_active(&self.disk, side)?;
            }
            let record_bytes: u64 = self.segments.listed.values().map(|segment| segment.end_offset).sum();
            if record_bytes - self.index.row_bytes > max_garbage_bytes {
                self.compact_segments()?;
            }
        }
        let spare_count = self.max_file_bytes / SPARE_SHARE_DIVISOR / self.segments.segment_bytes;
        while self.segments.remove_excess_spare(&self.disk, if is_disk_full { 0 } else { spare_count as usize })? {}
        if !is_disk_full {
            self.replace_bad_segments()?;
            self.provide_spares(MIN_SPARE_COUNT)?;
            self.continue_scrub()?;
        }
        Ok(())
    }

    /// Frees what it can until the files can grow by `byte_count` within their limit.
    pub fn reclaim_space(&mut self, byte_count: u64) -> io::Result<()> {
        while self.segments.sum_file_bytes() + byte_count > self.max_file_bytes
            && (self.segments.remove_excess_spare(&self.disk, 0)? || self.compact_segments()?)
        {}
        Ok(())
    }

    /// Returns `false` if the disk has no space for `spare_count` spares.
    fn provide_spares(&mut self, spare_count: usize) -> io::Result<bool> {
        let missing_count = spare_count.saturating_sub(self.segments.spares.len());
        if missing_count > 0 {
            self.reclaim_space(missing_count as u64 * self.segments.segment_bytes)?;
        }
        while self.segments.spares.len() < spare_count {
            match self.segments.create_spare(&self.disk) {
                Err(error) if is_disk_full(&error) => return Ok(false),
                result => result?,
            }
        }
        Ok(true)
    }

    /// Replaces some segments of one log with one that holds their live records. Returns whether it did.
    fn compact_segments(&mut self) -> io::Result<bool> {
        let Some(mut inputs) = self.select_inputs(false) else { return Ok(false) };
        // A record is outdated only once the commit that replaced it is durable.
        self.sync_main_log()?;
        let output = self.segments.allocate_id(inputs[0].side());
        if !self.copy_live_records(&inputs, output, 0)? {
            // The disk is full, so the output takes a spare, and the inputs must replace it.
            let reusable_inputs = self.select_inputs(true).filter(|_| !self.segments.spares.is_empty());
            let Some(reusable_inputs) = reusable_inputs else { return Ok(false) };
            inputs = reusable_inputs;
            let (output, file_bytes) = self.segments.take_spare(&self.disk, inputs[0].side())?;
            if !self.copy_live_records(&inputs, output, file_bytes)? {
                return Ok(false);
            }
        }
        self.remove_segments(&inputs).map(|()| true)
    }

    /// Moves the live records out of the segments with bad sectors, so that no later opening waits for them.
    pub(super) fn replace_bad_segments(&mut self) -> io::Result<()> {
        if !self.has_any_bad_sector() {
            return Ok(());
        }
        self.sync_main_log()?;
        for side in Side::BOTH {
            if self.has_bad_sector(self.segments.active[side as usize]) {
                self.segments.replace_active(&self.disk, side)?;
            }
        }
        for id in Vec::from_iter(self.segments.iter_sealed().map(|(id, _)| id).filter(|&id| self.has_bad_sector(id))) {
            let output = self.segments.allocate_id(id.side());
            if self.copy_live_records(&[id], output, 0)? {
                self.remove_segments(&[id])?;
            }
        }
        self.unreadable_sectors.take();
        Ok(())
    }

    /// Unlists `inputs`, whose live records have been copied, and releases their files.
    fn remove_segments(&mut self, inputs: &[SegmentId]) -> io::Result<()> {
        self.index.remove_segments(inputs);
        let removed = Vec::from_iter(self.segments.listed.extract_if(.., |id, _| inputs.contains(id)));
        self.segments.is_list_outdated = true;
        self.append_commit(Changes::new(), true)?;
        for (id, segment) in removed {
            match self.has_bad_sector(id) {
                true => self.disk.remove_file(id.into())?,
                false => self.segments.release_file(&self.disk, id, segment.file_bytes)?,
            }
        }
        Ok(())
    }

    /// Selects the segment with the most garbage, and then small or nearly empty ones until the output is full.
    fn select_inputs(&self, must_be_reusable: bool) -> Option<Vec<SegmentId>> {
        let segment_bytes = self.segments.segment_bytes;
        let get_garbage_permille = |(id, segment): &(SegmentId, Segment)| match self.index.get_live_bytes(*id) {
            0 => 1000,
            live_bytes => 1000 * (segment.end_offset - live_bytes) / segment.end_offset.max(segment_bytes),
        };
        let is_eligible = |segment: &Segment| !must_be_reusable || self.segments.is_spare_length(segment.file_bytes);
        let iter_candidates = || self.segments.iter_sealed().filter(|(_, segment)| is_eligible(segment));
        let best = iter_candidates().max_by_key(get_garbage_permille);
        let (first, _) = best.filter(|best| get_garbage_permille(best) >= MIN_GARBAGE_PERMILLE)?;
        let (mut inputs, mut output_bytes) = (vec![first], self.index.get_live_bytes(first));
        let others = iter_candidates().filter(|(id, _)| *id != first && id.side() == first.side());
        for (live_bytes, id) in others.map(|(id, _)| (self.index.get_live_bytes(id), id)).sorted() {
            output_bytes += live_bytes;
            if (live_bytes > segment_bytes / 3 && !must_be_reusable) || output_bytes > segment_bytes {
                break;
            }
            inputs.push(id);
        }
        Some(inputs)
    }

    /// Writes the sealed segment `output`, whose file has `file_bytes` so far. Returns `false` if the disk is full.
    fn copy_live_records(&mut self, inputs: &[SegmentId], output: SegmentId, file_bytes: u64) -> io::Result<bool> {
        let mut buffer = RecordBuffer::new(output, 0);
        for (row_key, entry) in self.index.iter_entries() {
            let is_in_input = entry.iter_locations().any(|location| inputs.contains(&location.segment));
            if !is_in_input || !entry.is_needed_without(inputs) {
                continue;
            }
            if entry.is_tombstone {
                buffer.append_record(RecordKind::Delete, entry.commit_number, row_key, &[]);
            } else if let Some(value) = self.read_value(row_key, entry)? {
                buffer.append_record(RecordKind::Put, entry.commit_number, row_key, &value);
            } else {
                // The row stays corrupt, so that neither its loss is hidden nor an older value returns.
                let zeros = vec![0; entry.value_length as usize];
                buffer.append_record(RecordKind::Put, entry.commit_number, row_key, &zeros);
                buffer.invalidate_last_value();
            }
        }
        if buffer.records.is_empty() {
            return Ok(true);
        }
        match self.disk.write_range(output.into(), 0, &buffer.bytes) {
            Err(error) if is_disk_full(&error) => return self.disk.remove_file(output.into()).map(|()| false),
            result => result?,
        }
        self.disk.sync_files(&[output.into()])?;
        self.disk.sync_directory()?;
        self.segments.add_segment(output, file_bytes);
        self.add_records(output, buffer.records);
        Ok(true)
    }
}
