//! The applied writes that no seal covers yet, and the limits on them. They bound the server's memory, and the tail that
//! its successor must replay.
//!
//! Backlogs are held first, then bulk writes, and new records last, so that a slow seal delays the least urgent work.
//! journal/backlog-drain.md has the measurements.

use std::collections::VecDeque;

use pallas_codec::entry::WritePosition;
use pallas_wire::write::AdmittedWrite;

use super::bundler::measure_bundled_bytes;

/// Admission waits at this raw size, and bulk writes at half of it.
const MAX_RAW_BYTES: u64 = 640 << 20;

/// A drain starts a seal after the records of this many full bundles. From about that size, a segment has static
/// sections, which are faster to encode and need not be decoded in a rebuild.
const SEALED_BUNDLE_COUNT: u64 = 14;
/// Backlogs wait at this many bundles: the running seal, the next, and slack for a slow one.
const MAX_BUNDLE_COUNT: u64 = 3 * SEALED_BUNDLE_COUNT;

/// Totals since the start of service.
#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    raw_bytes: u64,
    /// Without bulk writes, and counted as in a bundle.
    record_bytes: u64,
}

#[derive(Debug, Default)]
pub struct UnsealedLog {
    applied: Totals,
    /// The sealable points above the sealed position.
    points: VecDeque<(WritePosition, Totals)>,
    sealed: Totals,
    /// `record_bytes` when a drain last requested a seal.
    requested_record_bytes: u64,
}

pub fn measure_record_bytes(writes: &[AdmittedWrite]) -> u64 {
    let records = writes.iter().map(|admitted| &admitted.write).filter(|write| !write.is_bulk());
    records.map(|write| measure_bundled_bytes(write) as u64).sum()
}

impl UnsealedLog {
    pub fn record_applied(&mut self, raw_bytes: u64, record_bytes: u64) {
        self.applied.raw_bytes += raw_bytes;
        self.applied.record_bytes += record_bytes;
    }

    /// Records that a seal may end at `position`, and returns the raw bytes since the previous such point.
    pub fn record_sealable(&mut self, position: WritePosition) -> u64 {
        let previous = self.get_sealable_totals();
        self.points.push_back((position, self.applied));
        self.applied.raw_bytes - previous.raw_bytes
    }

    pub fn record_sealed(&mut self, position: WritePosition) {
        while let Some((_, totals)) = self.points.pop_front_if(|(point, _)| *point <= position) {
            self.sealed = totals;
        }
    }

    fn get_sealable_totals(&self) -> Totals {
        self.points.back().map_or(self.sealed, |&(_, totals)| totals)
    }

    fn sum_raw_bytes(&self) -> u64 {
        self.get_sealable_totals().raw_bytes - self.sealed.raw_bytes
    }

    fn count_bundles_after(&self, record_bytes: u64, bundle_bytes: usize) -> u64 {
        (self.get_sealable_totals().record_bytes - record_bytes) / bundle_bytes as u64
    }

    pub fn admits_records(&self) -> bool {
        self.sum_raw_bytes() < MAX_RAW_BYTES
    }

    pub fn admits_bulk_writes(&self) -> bool {
        self.sum_raw_bytes() < MAX_RAW_BYTES / 2
    }

    pub fn admits_backlogs(&self, bundle_bytes: usize) -> bool {
        self.count_bundles_after(self.sealed.record_bytes, bundle_bytes) < MAX_BUNDLE_COUNT
    }

    /// Returns whether the unsealed records are enough for a seal of a drain, which may be running.
    pub fn has_full_seal(&self, bundle_bytes: usize) -> bool {
        self.count_bundles_after(self.sealed.record_bytes, bundle_bytes) >= SEALED_BUNDLE_COUNT
    }

    /// Returns true once for each full seal that no earlier request covers.
    pub fn take_seal_request(&mut self, bundle_bytes: usize) -> bool {
        let covered_bytes = self.requested_record_bytes.max(self.sealed.record_bytes);
        let is_due = self.count_bundles_after(covered_bytes, bundle_bytes) >= SEALED_BUNDLE_COUNT;
        if is_due {
            self.requested_record_bytes = self.get_sealable_totals().record_bytes;
        }
        is_due
    }
}
