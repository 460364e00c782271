//! Decides which segments to merge. journal/merge-policy.md has the measurements.
//!
//! The oldest segment, the *base*, absorbs all others in a *full merge* whenever the history has grown by a fixed share,
//! because the versions of a record compress best together. The segments after it are merged in size tiers, which bounds
//! their count.
//!
//! The target layout depends only on the raw sizes of the base and of the history. Live merging and a bulk load
//! therefore arrive at the same segments, and a rebuilt server continues the cycle without any state.

use std::ops::Range;

use pallas_codec::entry::RecordKey;

/// What an entry counts for besides its key and value. It makes raw bytes about equal to the bytes of a trace.
const ENTRY_OVERHEAD_BYTES: u64 = 84;

/// The size of a segment in the lowest tier.
const SMALLEST_TIER_BYTES: u64 = 1 << 20;

/// How many segments of one tier make a segment of the next.
const TIER_FANOUT: u64 = 4;

/// Below the lowest tier, a segment of this size is rewritten only once the newer ones have this fraction of its size.
/// A quiet site would otherwise place up to a whole tier again after every third seal.
const MIN_RETAINED_BYTES: u64 = 16 << 10;
const RETAINED_SIZE_DIVISOR: u64 = 8;

/// The tier of the immutable segments of [`MergePolicy::TimeOrdered`]: 64 MiB.
const IMMUTABLE_TIER: u32 = 3;

/// The smallest base. Below it, size tiers alone apply.
const MIN_BASE_BYTES: u64 = 16 << 20;

/// Returns the raw size of one log entry, the unit of all sizes in this module.
pub fn measure_raw_bytes(key: &RecordKey, value: &[u8]) -> u64 {
    (key.collection.len() + key.id.len() + value.len()) as u64 + ENTRY_OVERHEAD_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergePolicy {
    /// A full merge is due when the history exceeds the base by `growth_percent`.
    Merged { growth_percent: u16 },
    /// No base: a segment of 64 MiB is never rewritten. This saves most merge traffic, and an old disk or a long-absent
    /// device keeps all its stripes. It is not the default, because a rebuild takes three times as long. Choose it for
    /// data whose records are never edited, which gains nothing from merging. See journal/merge-policy.md.
    TimeOrdered,
}

impl Default for MergePolicy {
    fn default() -> Self {
        Self::Merged { growth_percent: 3 }
    }
}

impl MergePolicy {
    /// Returns whether the oldest segment, of `raw_bytes`, is a base, which tier merges leave alone.
    pub fn is_base(&self, raw_bytes: u64) -> bool {
        *self != Self::TimeOrdered && raw_bytes >= MIN_BASE_BYTES
    }

    /// `raw_sizes` lists all segments, oldest first.
    pub fn is_full_merge_due(&self, raw_sizes: &[u64]) -> bool {
        let min_base_bytes = self.compute_min_base_bytes(raw_sizes.iter().sum());
        raw_sizes.first().is_some_and(|&base_bytes| self.is_base(base_bytes) && base_bytes < min_base_bytes)
    }

    /// Returns the indexes of adjacent segments to merge now. `raw_sizes` lists the segments after the base.
    pub fn select_tier_merge(&self, raw_sizes: &[u64]) -> Option<Range<usize>> {
        let (mut index, mut offset) = (0, 0);
        for boundary in self.plan_tier_boundaries(0..raw_sizes.iter().sum()) {
            let first_index = index;
            while offset < boundary {
                offset += raw_sizes[index];
                index += 1;
            }
            if index - first_index > 1 {
                return Some(first_index..index);
            }
        }
        let is_retained = |&index: &usize| {
            raw_sizes[index]
                >= MIN_RETAINED_BYTES.max(RETAINED_SIZE_DIVISOR * raw_sizes[index + 1..].iter().sum::<u64>())
        };
        let start = (index..raw_sizes.len()).find(|index| !is_retained(index))?;
        Some(start..raw_sizes.len()).filter(|remainder| remainder.len() as u64 >= TIER_FANOUT)
    }

    /// Returns the ascending raw offsets at which the segments of a history of `total_bytes` end just before a full
    /// merge, where the stored size is largest. Less than one segment of the lowest tier remains after the last.
    ///
    /// `oldest_segment_bytes` is the size of an existing oldest segment, or 0. If that holds most of the history, it
    /// stays the base.
    pub fn plan_boundaries(&self, total_bytes: u64, oldest_segment_bytes: u64) -> Vec<u64> {
        let keeps_base = oldest_segment_bytes > total_bytes / 2;
        let base_bytes = if keeps_base { oldest_segment_bytes } else { self.compute_min_base_bytes(total_bytes) };
        let base_bytes = Some(base_bytes).filter(|&base_bytes| self.is_base(base_bytes));
        base_bytes.into_iter().chain(self.plan_tier_boundaries(base_bytes.unwrap_or(0)..total_bytes)).collect()
    }

    fn plan_tier_boundaries(&self, mut offsets: Range<u64>) -> impl Iterator<Item = u64> {
        let max_tier = if *self == Self::TimeOrdered { IMMUTABLE_TIER } else { u32::MAX };
        std::iter::from_fn(move || {
            let tier = ((offsets.end - offsets.start) / SMALLEST_TIER_BYTES).checked_ilog(TIER_FANOUT)?;
            offsets.start += SMALLEST_TIER_BYTES * TIER_FANOUT.pow(tier.min(max_tier));
            Some(offsets.start)
        })
    }

    /// Returns the smallest base for which a history of `total_bytes` needs no full merge.
    fn compute_min_base_bytes(&self, total_bytes: u64) -> u64 {
        let Self::Merged { growth_percent } = *self else { return 0 };
        let by_growth = u128::from(total_bytes) * 100 / (100 + u128::from(growth_percent));
        (by_growth as u64).min(total_bytes.saturating_sub(SMALLEST_TIER_BYTES))
    }
}

#[derive(Debug, thiserror::Error)]
#[error("expected a growth such as 3%, or time-ordered")]
pub struct InvalidMergePolicy;

impl std::str::FromStr for MergePolicy {
    type Err = InvalidMergePolicy;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "time-ordered" {
            return Ok(Self::TimeOrdered);
        }
        let growth_percent = text.strip_suffix('%').and_then(|digits| digits.parse().ok());
        Ok(Self::Merged { growth_percent: growth_percent.filter(|&percent| percent > 0).ok_or(InvalidMergePolicy)? })
    }
}

impl std::fmt::Display for MergePolicy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Merged { growth_percent } => write!(formatter, "{growth_percent}%"),
            Self::TimeOrdered => formatter.write_str("time-ordered"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEAL_BYTES: u64 = 300_000;

    /// Appends one seal and runs the merges that become due. Returns the raw sizes of their inputs.
    fn seal_and_merge(policy: MergePolicy, raw_sizes: &mut Vec<u64>) -> Vec<u64> {
        raw_sizes.push(SEAL_BYTES);
        run_due_merges(policy, raw_sizes)
    }

    fn run_due_merges(policy: MergePolicy, raw_sizes: &mut Vec<u64>) -> Vec<u64> {
        let mut input_sizes = Vec::new();
        loop {
            let start = usize::from(policy.is_base(raw_sizes[0]));
            let range = match policy.select_tier_merge(&raw_sizes[start..]) {
                _ if policy.is_full_merge_due(raw_sizes) => 0..raw_sizes.len(),
                Some(range) => start + range.start..start + range.end,
                None => return input_sizes,
            };
            let merged_bytes = raw_sizes[range.clone()].iter().sum();
            input_sizes.extend(raw_sizes.splice(range, [merged_bytes]));
        }
    }

    #[test]
    fn planned_boundaries_are_those_of_live_merges_just_before_a_full_merge() {
        let (policy, mut raw_sizes) = (MergePolicy::default(), vec![10_000_000_000]);
        let mut last_layout = Vec::new();
        while raw_sizes[0] == 10_000_000_000 {
            last_layout = raw_sizes.clone();
            seal_and_merge(policy, &mut raw_sizes);
        }
        let boundaries = policy.plan_boundaries(last_layout.iter().sum(), 0);
        assert!(boundaries.len() > 3 && last_layout.len() < boundaries.len() + TIER_FANOUT as usize);
        for (index, boundary) in boundaries.into_iter().enumerate() {
            assert!(boundary.abs_diff(last_layout[..=index].iter().sum()) < 2 * SEAL_BYTES, "boundary {index}");
        }
    }

    #[test]
    fn the_base_holds_its_share_and_the_segment_count_is_bounded() {
        let (policy, mut raw_sizes) = (MergePolicy::Merged { growth_percent: 5 }, Vec::new());
        for seal_count in 1..=20_000 {
            seal_and_merge(policy, &mut raw_sizes);
            assert!(raw_sizes.len() <= 17, "{raw_sizes:?}");
            assert!(seal_count < 100 || raw_sizes[0] * 105 >= (seal_count - 1) * SEAL_BYTES * 100, "{raw_sizes:?}");
        }
    }

    #[test]
    fn the_merges_of_tiny_seals_do_not_grow_with_the_earlier_ones() {
        let (mut raw_sizes, mut merged_bytes) = (Vec::new(), 0);
        for _ in 0..5_000 {
            raw_sizes.push(200);
            merged_bytes += run_due_merges(MergePolicy::default(), &mut raw_sizes).iter().sum::<u64>();
            assert!(raw_sizes.len() <= 7, "{raw_sizes:?}");
        }
        assert!(merged_bytes < 40 * raw_sizes.iter().sum::<u64>(), "{merged_bytes} bytes were merged");
    }

    #[test]
    fn the_time_ordered_layout_never_rewrites_a_full_segment() {
        let mut raw_sizes = Vec::new();
        for _ in 0..2000 {
            assert!(seal_and_merge(MergePolicy::TimeOrdered, &mut raw_sizes).iter().all(|&size| size < 17 << 20));
        }
        assert_eq!(raw_sizes.iter().filter(|size| size.abs_diff(64 << 20) < SEAL_BYTES).count(), 8);
    }

    #[test]
    fn an_existing_base_is_kept_when_the_estimated_total_changes() {
        let policy = MergePolicy::default();
        let base_bytes = policy.plan_boundaries(20_000_000_000, 0)[0];
        assert_eq!(policy.plan_boundaries(20_000_300_000, base_bytes)[0], base_bytes);
    }

    #[test]
    fn parses_its_own_text() {
        for policy in [MergePolicy::default(), MergePolicy::TimeOrdered] {
            assert_eq!(policy.to_string().parse::<MergePolicy>().unwrap(), policy);
        }
        assert!(["0%", "3", "-1%"].iter().all(|text| text.parse::<MergePolicy>().is_err()));
    }
}
