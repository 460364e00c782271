//! Decides which segments to merge.
//!
//! The target layout depends only on the raw size of the history, never on when it was sealed. Live merging and a bulk
//! load therefore arrive at the same segments, and a rebuilt server continues the cycle without any state.
//!
//! The oldest segment, the base, absorbs all others whenever the history has grown by a fixed share, because the
//! versions of a record compress best together. The segments after it are merged in size tiers, which bounds their
//! count. journal/merge-policy.md has the measurements.

use std::ops::Range;

use pallas_codec::entry::RecordKey;

/// What an entry counts for besides its key and value. It makes raw bytes about equal to the bytes of a trace.
const ENTRY_OVERHEAD_BYTES: u64 = 84;

/// The size of a segment in the lowest tier.
const SMALLEST_TIER_BYTES: u64 = 1 << 20;

/// How many segments of one tier make a segment of the next.
const TIER_FANOUT: u64 = 4;

/// The smallest base. Below it, size tiers alone apply.
const MIN_BASE_BYTES: u64 = 16 << 20;

/// Returns the raw size of one log entry, the unit of all sizes in this module.
pub fn measure_raw_bytes(key: &RecordKey, value: &[u8]) -> u64 {
    (key.collection.len() + key.id.len() + value.len()) as u64 + ENTRY_OVERHEAD_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MergePolicy {
    /// The growth of the history, in percent, from one full merge to the next.
    pub full_merge_growth_percent: u64,
    /// One raw history size at which a full merge is due. It sets only the phase of the cycle: a benchmark sets it just
    /// above its history size to measure the worst point.
    pub full_merge_at_bytes: u64,
}

impl Default for MergePolicy {
    fn default() -> Self {
        Self { full_merge_growth_percent: 12, full_merge_at_bytes: MIN_BASE_BYTES }
    }
}

impl MergePolicy {
    /// Returns the indexes of adjacent segments to merge now. `raw_sizes` lists all segments, oldest first.
    pub fn select_merge(&self, raw_sizes: &[u64]) -> Option<Range<usize>> {
        let (mut index, mut offset) = (0, 0);
        for boundary in self.plan_boundaries(raw_sizes.iter().sum()) {
            let first_index = index;
            while offset < boundary {
                offset += raw_sizes[index];
                index += 1;
            }
            if index - first_index > 1 {
                return Some(first_index..index);
            }
        }
        Some(index..raw_sizes.len()).filter(|remainder| remainder.len() as u64 >= TIER_FANOUT)
    }

    /// Returns the ascending raw offsets at which the segments of a history of `total_bytes` end. Less than one segment
    /// of the lowest tier remains after the last.
    pub fn plan_boundaries(&self, total_bytes: u64) -> Vec<u64> {
        let mut boundaries = Vec::from_iter(self.find_base_bytes(total_bytes));
        let mut offset = boundaries.first().copied().unwrap_or(0);
        while let Some(tier) = ((total_bytes - offset) / SMALLEST_TIER_BYTES).checked_ilog(TIER_FANOUT) {
            offset += SMALLEST_TIER_BYTES * TIER_FANOUT.pow(tier);
            boundaries.push(offset);
        }
        boundaries
    }

    /// Returns the history size at the last full merge.
    fn find_base_bytes(&self, total_bytes: u64) -> Option<u64> {
        let growth = 1.0 + self.full_merge_growth_percent.max(1) as f64 / 100.0;
        let mut base_bytes = self.full_merge_at_bytes.max(MIN_BASE_BYTES) as f64;
        while base_bytes * growth <= total_bytes as f64 {
            base_bytes *= growth;
        }
        while base_bytes as u64 > total_bytes {
            base_bytes /= growth;
        }
        Some(base_bytes as u64).filter(|base_bytes| *base_bytes >= MIN_BASE_BYTES)
    }
}
