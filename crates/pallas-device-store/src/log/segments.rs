//! The life cycle of segment files: spare, active, sealed, and spare again.
//!
//! Overwriting a file of full size needs no metadata in an fsync and no free space on the disk.

use std::collections::BTreeMap;
use std::io;

use pallas_codec::versioned::Format;
use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::disk::{Disk, SECTOR_BYTES, SegmentId, Side};

pub const SEGMENT_LIST_FORMAT: Format = Format::new("the segment list of the device store", 1);

/// One for each log and one for a compaction, so that a device on a full disk can still vote and delete.
pub const MIN_SPARE_COUNT: usize = 3;

/// The row that makes a missing or truncated file detectable.
#[derive(Serialize, Deserialize)]
pub struct SegmentList {
    pub active: [SegmentId; 2],
    pub sealed_record_counts: BTreeMap<SegmentId, usize>,
}

impl SegmentList {
    pub fn iter_ids(&self) -> impl Iterator<Item = SegmentId> {
        self.sealed_record_counts.keys().chain(&self.active).copied()
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Segment {
    pub file_bytes: u64,
    /// The end of the last record.
    pub end_offset: u64,
    pub record_count: usize,
}

#[derive(Clone, Default)]
pub struct Segments {
    pub segment_bytes: u64,
    /// The active and the sealed segments.
    pub listed: BTreeMap<SegmentId, Segment>,
    /// Indexed by [`Side`].
    pub active: [SegmentId; 2],
    /// Files without a valid record, and their lengths.
    pub spares: Vec<(SegmentId, u64)>,
    pub last_id: SegmentId,
    /// Whether the next commit must include the [`SegmentList`].
    pub is_list_outdated: bool,
}

impl Segments {
    pub fn iter_sealed(&self) -> impl Iterator<Item = (SegmentId, Segment)> {
        self.listed.iter().map(|(&id, &segment)| (id, segment)).filter(|(id, _)| !self.active.contains(id))
    }

    pub fn get_active(&self, side: Side) -> (SegmentId, Segment) {
        let id = self.active[side as usize];
        (id, self.listed[&id])
    }

    /// Iterates over the id and the length of each file, spares included.
    pub fn iter_files(&self) -> impl Iterator<Item = (SegmentId, u64)> {
        self.listed.iter().map(|(&id, segment)| (id, segment.file_bytes)).chain(self.spares.iter().copied())
    }

    pub fn sum_file_bytes(&self) -> u64 {
        self.iter_files().map(|(_, file_bytes)| file_bytes).sum()
    }

    pub fn encode_list(&self) -> Vec<u8> {
        let sealed_record_counts = self.iter_sealed().map(|(id, segment)| (id, segment.record_count)).collect();
        SEGMENT_LIST_FORMAT.encode(&SegmentList { active: self.active, sealed_record_counts })
    }

    pub fn allocate_id(&mut self, side: Side) -> SegmentId {
        self.last_id.0 += if self.last_id.side() == side { 2 } else { 1 };
        self.last_id
    }

    pub fn add_segment(&mut self, id: SegmentId, file_bytes: u64) {
        self.listed.insert(id, Segment { file_bytes, ..Segment::default() });
    }

    pub fn count_records(&mut self, id: SegmentId, records: &[Record]) {
        let segment = self.listed.entry(id).or_default();
        segment.record_count += records.len();
        segment.end_offset = records.last().map_or(segment.end_offset, Record::end_offset);
        segment.file_bytes = segment.file_bytes.max(segment.end_offset);
    }

    /// Seals the active segment of `side`, which must be synced.
    pub fn replace_active(&mut self, disk: &impl Disk, side: Side) -> io::Result<()> {
        let (id, file_bytes) = self.take_spare(disk, side)?;
        disk.sync_directory()?;
        self.add_segment(id, file_bytes);
        (self.active[side as usize], self.is_list_outdated) = (id, true);
        Ok(())
    }

    /// Returns the new id and the length of a spare, which is created if there is none.
    pub fn take_spare(&mut self, disk: &impl Disk, side: Side) -> io::Result<(SegmentId, u64)> {
        if self.spares.is_empty() {
            self.create_spare(disk)?;
        }
        let ((spare_id, file_bytes), id) = (self.spares.remove(0), self.allocate_id(side));
        disk.rename_file(spare_id.into(), id.into()).map(|()| (id, file_bytes))
    }

    pub fn create_spare(&mut self, disk: &impl Disk) -> io::Result<()> {
        let id = self.allocate_id(Side::Main);
        // Linux caches a large write in large folios, and then counts a whole folio for each small overwrite.
        let mut offsets = (0..self.segment_bytes).step_by(SECTOR_BYTES);
        let result = offsets.try_for_each(|offset| disk.write_range(id.into(), offset, &[0; SECTOR_BYTES]));
        result.inspect_err(|_| _ = disk.remove_file(id.into()))?;
        self.spares.push((id, self.segment_bytes));
        Ok(())
    }

    /// Turns a file that no durable [`SegmentList`] names into a spare, or removes it if it has an unusual length.
    pub fn release_file(&mut self, disk: &impl Disk, id: SegmentId, file_bytes: u64) -> io::Result<()> {
        if !self.is_spare_length(file_bytes) {
            return disk.remove_file(id.into());
        }
        let spare_id = self.allocate_id(Side::Main);
        self.spares.push((spare_id, file_bytes));
        disk.rename_file(id.into(), spare_id.into())
    }

    pub fn is_spare_length(&self, file_bytes: u64) -> bool {
        (self.segment_bytes..=self.segment_bytes * 5 / 4).contains(&file_bytes)
    }

    /// Removes one spare if there are more than `max_count`, and returns whether it did.
    pub fn remove_excess_spare(&mut self, disk: &impl Disk, max_count: usize) -> io::Result<bool> {
        let is_excess = self.spares.len() > max_count.max(MIN_SPARE_COUNT);
        self.spares.pop_if(|_| is_excess).map_or(Ok(false), |(id, _)| disk.remove_file(id.into()).map(|()| true))
    }
}
