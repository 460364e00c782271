//! Where the newest record of each row is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use pallas_device_core::storage::Table;

use super::Changes;
use super::checksum::compute_checksum;
use super::record::{Record, RecordKind, measure_record};
use crate::disk::SegmentId;
use crate::row_key::{RowKey, encode_row_key, is_mirrored};

#[derive(Clone, Copy, Debug)]
pub struct Location {
    pub segment: SegmentId,
    offset: u32,
}

impl Location {
    pub fn new(segment: SegmentId, record: &Record) -> Self {
        Self { segment, offset: record.offset.try_into().expect("a segment is far smaller than 4 GiB") }
    }

    pub fn get_value_offset(self, row_key: &[u8]) -> u64 {
        u64::from(self.offset) + measure_record(row_key.len(), None)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Entry {
    pub commit_number: u64,
    pub value_length: u32,
    pub is_tombstone: bool,
    /// Indexed by [`Side`](crate::Side).
    locations: [Option<Location>; 2],
    /// The segments that still hold an older value of the row. A tombstone must outlive them all.
    outdated_segments: Box<[SegmentId]>,
}

impl Entry {
    pub fn iter_locations(&self) -> impl Iterator<Item = Location> + use<> {
        self.locations.into_iter().flatten()
    }

    fn measure_record(&self, row_key: &[u8]) -> u64 {
        measure_record(row_key.len(), (!self.is_tombstone).then_some(self.value_length as usize))
    }

    fn add_outdated_segment(&mut self, segment: SegmentId) {
        if !self.outdated_segments.contains(&segment) {
            self.outdated_segments = [&self.outdated_segments[..], &[segment]].concat().into();
        }
    }

    /// Returns whether the record must still exist once `removed_segments` are gone.
    pub fn is_needed_without(&self, removed_segments: &[SegmentId]) -> bool {
        !self.is_tombstone || self.outdated_segments.iter().any(|segment| !removed_segments.contains(segment))
    }
}

#[derive(Clone, Default)]
pub struct Index {
    rows: BTreeMap<RowKey, Entry>,
    /// Apart from `rows`, so that listing keys never scans deleted ones.
    tombstones: BTreeMap<RowKey, Entry>,
    /// The bytes of the records of `rows` and `tombstones` in each segment.
    live_bytes: BTreeMap<SegmentId, u64>,
    /// The bytes of the records of `rows`.
    pub row_bytes: u64,
    /// The sum of [`hash_row`] over `rows`. It shows whether the two logs together have every mirrored row.
    pub mirrored_digest: u64,
}

fn hash_row(row_key: &[u8], commit_number: u64) -> u64 {
    // Without the product, the sum would not show which row has which commit number.
    let compute_hash = || compute_checksum(0, row_key).wrapping_mul(compute_checksum(commit_number, &[]) | 1);
    if is_mirrored(row_key) { compute_hash() } else { 0 }
}

impl Index {
    pub fn get_row(&self, row_key: &[u8]) -> Option<&Entry> {
        self.rows.get(row_key)
    }

    /// Returns the row or its tombstone.
    pub fn get_entry(&self, row_key: &[u8]) -> Option<&Entry> {
        self.rows.get(row_key).or_else(|| self.tombstones.get(row_key))
    }

    pub fn iter_rows(&self, table: Table, start_key: &[u8]) -> impl Iterator<Item = (&RowKey, &Entry)> + use<'_> {
        let rows = self.rows.range((Bound::Included(encode_row_key(table, start_key)), Bound::Unbounded));
        rows.take_while(move |(row_key, _)| row_key[0] == table as u8)
    }

    /// Iterates over the rows and then the tombstones.
    pub fn iter_entries(&self) -> impl Iterator<Item = (&RowKey, &Entry)> {
        self.rows.iter().chain(&self.tombstones)
    }

    /// Returns the segments that hold a value of a deleted or replaced row, whether or not that is overwritten.
    pub fn list_outdated_segments(&self) -> BTreeSet<SegmentId> {
        let mut segments = BTreeSet::new();
        segments.extend(self.iter_entries().flat_map(|(_, entry)| &entry.outdated_segments));
        segments
    }

    pub fn get_live_bytes(&self, segment: SegmentId) -> u64 {
        self.live_bytes.get(&segment).copied().unwrap_or(0)
    }

    /// Returns `mirrored_digest` as it is once the commit `commit_number` has applied `changes`.
    pub fn compute_digest_after(&self, changes: &Changes, commit_number: u64) -> u64 {
        changes.iter().fold(self.mirrored_digest, |digest, (row_key, value)| {
            let old_hash = self.rows.get(row_key).map_or(0, |entry| hash_row(row_key, entry.commit_number));
            digest.wrapping_sub(old_hash).wrapping_add(value.as_ref().map_or(0, |_| hash_row(row_key, commit_number)))
        })
    }

    /// Records may be added in any order. Of two copies in one log, the one added last counts.
    pub fn add_record(&mut self, segment: SegmentId, record: Record) {
        let (header, location) = (record.header, Location::new(segment, &record));
        if header.kind == RecordKind::Commit {
            return;
        }
        let mut entry = self.remove_entry(&record.key).unwrap_or_default();
        if header.commit_number >= entry.commit_number {
            let is_newer = header.commit_number > entry.commit_number;
            for replaced in entry.iter_locations().filter(|other| is_newer || other.segment.side() == segment.side()) {
                entry.locations[replaced.segment.side() as usize] = None;
                if !entry.is_tombstone {
                    entry.add_outdated_segment(replaced.segment);
                }
            }
            entry.locations[segment.side() as usize] = Some(location);
            (entry.commit_number, entry.value_length) = (header.commit_number, header.value_length);
            entry.is_tombstone = header.kind == RecordKind::Delete;
        } else if header.kind == RecordKind::Put {
            entry.add_outdated_segment(segment);
        }
        self.count_entry(&record.key, &entry, u64::wrapping_add);
        if entry.is_tombstone { &mut self.tombstones } else { &mut self.rows }.insert(record.key, entry);
    }

    /// Forgets `segments`, whose needed records have been copied, and drops the tombstones that hide nothing.
    pub fn remove_segments(&mut self, segments: &[SegmentId]) {
        let unneeded = self.tombstones.extract_if(.., |_, entry| !entry.is_needed_without(segments));
        for (row_key, entry) in Vec::from_iter(unneeded) {
            self.count_entry(&row_key, &entry, u64::wrapping_sub);
        }
        let is_kept = |segment: &SegmentId| !segments.contains(segment);
        for entry in self.rows.values_mut().chain(self.tombstones.values_mut()) {
            if !entry.outdated_segments.iter().all(is_kept) {
                entry.outdated_segments = entry.outdated_segments.iter().copied().filter(is_kept).collect();
            }
        }
        self.live_bytes.retain(|segment, _| is_kept(segment));
    }

    fn remove_entry(&mut self, row_key: &[u8]) -> Option<Entry> {
        let entry = self.rows.remove(row_key).or_else(|| self.tombstones.remove(row_key))?;
        self.count_entry(row_key, &entry, u64::wrapping_sub);
        Some(entry)
    }

    fn count_entry(&mut self, row_key: &[u8], entry: &Entry, update_total: fn(u64, u64) -> u64) {
        let record_bytes = entry.measure_record(row_key);
        for location in entry.iter_locations() {
            let live_bytes = self.live_bytes.entry(location.segment).or_default();
            *live_bytes = update_total(*live_bytes, record_bytes);
            self.row_bytes = update_total(self.row_bytes, if entry.is_tombstone { 0 } else { record_bytes });
        }
        if !entry.is_tombstone {
            self.mirrored_digest = update_total(self.mirrored_digest, hash_row(row_key, entry.commit_number));
        }
    }
}
