//! What the stored values of a disk or seed directory can add to a log that a forced recovery has left incomplete (rule C4).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_wire::ids::LogPoint;
use pallas_wire::register::branch::Branch;
use pallas_wire::register::{RegisterValue, Version};

use crate::local_copy::LocalManifest;

/// Bounds the size of the register value.
const MAX_ANCESTOR_COUNT: usize = 8;

type Positions = RangeInclusive<WritePosition>;

/// A complete stored value whose stripes and batches have been verified.
#[derive(Debug)]
pub struct LocalState {
    pub value: Arc<RegisterValue>,
    /// `None` if its root is unreadable.
    pub manifest: Option<LocalManifest>,
    /// The end of its unsealed batches.
    pub end: LogPoint,
}

impl LocalState {
    pub fn has_all_stripes(&self) -> bool {
        self.manifest.as_ref().is_some_and(|manifest| manifest.unreadable_stripes.is_empty())
    }

    pub(crate) fn is_other_branch_of(&self, current: &RegisterValue) -> bool {
        self.value.membership.genesis == current.membership.genesis
            && self.value.version().epoch.branch() != current.version().epoch.branch()
    }

    /// Returns false if `current` shows that its log has every write of this state.
    pub fn may_add_writes(&self, current: &RegisterValue) -> bool {
        let version = self.value.version();
        let successors = || {
            let states = current.branches.iter();
            states.filter(|state| state.version.epoch.branch() == version.epoch.branch() && state.version >= version)
        };
        let sealed_positions = successors().map(|state| state.archive.sealed.write);
        let known_end = sealed_positions.fold(current.find_shared_position(version.epoch.branch()), WritePosition::max);
        let is_awaited = |state: &Branch| {
            (state.version == version || !state.is_base())
                && state.missing_ranges.iter().any(|range| *range.start() <= self.end.write)
        };
        self.is_other_branch_of(current)
            && (!current.covers_version(version)
                || self.end.write > known_end
                || successors().any(is_awaited)
                || !select_ancestors(current, std::slice::from_ref(self)).is_empty())
    }
}

/// Describes those of `states` that precede the base of an order, and have positions that the order gave up. A merge or a
/// seal has since put those positions into other stripes. `states` is sorted from newest to oldest.
pub(crate) fn select_ancestors(current: &RegisterValue, states: &[LocalState]) -> Vec<Branch> {
    let bases = current.branches.iter().filter(|base| base.has_lost_stripes());
    let mut uncovered = Vec::from_iter(bases.flat_map(|base| base.missing_ranges.clone()));
    let (mut ancestors, mut used_stripes) = (Vec::new(), BTreeSet::new());
    for state @ LocalState { value, end, .. } in states.iter().filter(|state| state.is_other_branch_of(current)) {
        let Some(base) = find_later_base(current, value.version()) else { continue };
        let (mut missing_ranges, mut start) = (Vec::new(), WritePosition(1));
        for segment in state.manifest.iter().flat_map(|manifest| &manifest.segments) {
            let positions = start..=segment.last_position;
            if segment.stripes.iter().filter(|&&hash| used_stripes.insert(hash)).count() > 0 {
                missing_ranges.extend(intersect_ranges(&uncovered, &positions));
            }
            if !segment.has_gaps {
                uncovered = subtract_range(&uncovered, &positions);
            }
            start = WritePosition(segment.last_position.0 + 1);
        }
        let tail = WritePosition(value.archive.sealed.write.0 + 1)..=end.write;
        let mut extents = value.extents.clone();
        extents.retain(|extent| extent.start <= end.batch && !intersect_ranges(&uncovered, &tail).is_empty());
        if let Some(last) = extents.last_mut() {
            last.end = Some(*end);
            uncovered = subtract_range(&uncovered, &tail);
        }
        if !missing_ranges.is_empty() || !extents.is_empty() {
            ancestors.push(Branch { extents, ..create_ancestor(value, base, missing_ranges) });
        }
    }
    ancestors.truncate(MAX_ANCESTOR_COUNT);
    ancestors.retain(|ancestor| current.branches.iter().all(|recorded| recorded.version != ancestor.version));
    ancestors
}

/// As [`select_ancestors`], for the `values` that devices have retained. Their manifests are unread, so each is a source
/// for all the lost positions that it has sealed.
pub(crate) fn select_retained_ancestors<'a>(
    current: &RegisterValue,
    values: impl Iterator<Item = &'a Arc<RegisterValue>>,
) -> Vec<Branch> {
    let mut ancestors = BTreeMap::new();
    for value in values.filter(|value| value.membership.genesis == current.membership.genesis) {
        let Some(base) = find_later_base(current, value.version()) else { continue };
        let shared_position = current.find_shared_position(value.version().epoch.branch());
        let missing_ranges = current.list_lost_ranges(value.archive.sealed.write.min(shared_position));
        if !missing_ranges.is_empty() && current.branches.iter().all(|recorded| recorded.version != value.version()) {
            ancestors.insert(value.version(), create_ancestor(value, base, missing_ranges));
        }
    }
    let unfinished = current.branches.iter().filter(|state| state.is_base() && !state.missing_ranges.is_empty());
    ancestors.into_values().rev().take(MAX_ANCESTOR_COUNT.saturating_sub(unfinished.count())).collect()
}

/// Returns the last base with lost stripes that continues the value with `version`.
fn find_later_base(current: &RegisterValue, version: Version) -> Option<&Branch> {
    let is_continued = current.branches.iter().any(|base| base.is_base() && base.succeeds(version));
    current.branches.iter().rfind(|base| is_continued && base.has_lost_stripes() && base.version > version)
}

fn create_ancestor(value: &RegisterValue, base: &Branch, missing_ranges: Vec<Positions>) -> Branch {
    let (archive, fork_position) = (value.archive.clone(), base.fork_position);
    Branch { archive, fork_position, missing_ranges, ..Branch::from_base(value, &Default::default()) }
}

fn intersect_ranges(ranges: &[Positions], other: &Positions) -> Vec<Positions> {
    let intersections = ranges.iter().map(|range| *range.start().max(other.start())..=*range.end().min(other.end()));
    intersections.filter(|range| !range.is_empty()).collect()
}

fn subtract_range(ranges: &[Positions], other: &Positions) -> Vec<Positions> {
    let before = WritePosition(0)..=WritePosition(other.start().0 - 1);
    let after = WritePosition(other.end().0 + 1)..=WritePosition(u64::MAX);
    [before, after].iter().flat_map(|rest| intersect_ranges(ranges, rest)).collect()
}

#[cfg(test)]
mod tests {
    use pallas_codec::hash::Hash;
    use pallas_wire::compatibility::FormatLevel;
    use pallas_wire::ids::Epoch;
    use pallas_wire::register::branch::LostStripes;
    use pallas_wire::register::{EpochStart, Membership};

    use super::*;
    use crate::archive::SegmentListing;

    fn create_value(generation: u16, counter: u64, sealed_position: u64) -> RegisterValue {
        let mut value = RegisterValue::from_genesis(Membership {
            genesis: Hash::default(),
            version: Version { epoch: Epoch { generation, number: 1 }, counter },
            voter_sets: Vec::new(),
            revocations: Default::default(),
            format_level: FormatLevel::V0_3,
        });
        value.archive.sealed.write = WritePosition(sealed_position);
        value
    }

    /// Each of `segments` is a last position and whether a stripe is damaged.
    fn create_state(counter: u64, segments: &[(u8, bool)]) -> LocalState {
        let create_listing = |&(last_position, has_gaps): &(u8, bool)| SegmentListing {
            last_position: WritePosition(last_position.into()),
            stripes: vec![Hash([last_position; 32])],
            has_gaps,
        };
        let value = Arc::new(create_value(0, counter, segments[segments.len() - 1].0.into()));
        let manifest = LocalManifest { segments: segments.iter().map(create_listing).collect(), ..Default::default() };
        LocalState { end: value.archive.sealed, value, manifest: Some(manifest) }
    }

    #[test]
    fn a_later_state_of_the_old_branch_is_also_read_at_the_lost_positions() {
        let create_range = |first, last| WritePosition(first)..=WritePosition(last);
        let segment_ranges = vec![create_range(11, 20), create_range(41, 50)];
        let lost = LostStripes { hashes: [Hash::default()].into(), segment_ranges: segment_ranges.clone() };
        for (sealed_position, later_range) in [(100, None), (130, Some(create_range(101, 130)))] {
            let mut current = create_value(1, 1, 100);
            current
                .epoch_history
                .push(EpochStart { epoch: current.version().epoch, restore_point: WritePosition(100) });
            current.branches.push(Branch::from_base(&create_value(0, 9, 100), &lost));

            current.add_branch(&create_value(0, 10, sealed_position));

            assert_eq!(current.branches[1].missing_ranges, [&segment_ranges, later_range.as_slice()].concat());
        }
    }

    #[test]
    fn each_ancestor_supplies_the_lost_positions_that_newer_ones_lack() {
        let create_range = |first, last| WritePosition(first)..=WritePosition(last);
        let lost = LostStripes { hashes: [Hash::default()].into(), segment_ranges: vec![create_range(11, 100)] };
        let mut current = create_value(1, 1, 100);
        current.branches.push(Branch::from_base(&create_value(0, 9, 100), &lost));
        let states = [
            create_state(4, &[(50, true), (90, false)]),
            create_state(3, &[(50, true), (70, false)]),
            create_state(2, &[(20, false)]),
            create_state(1, &[(15, false)]),
        ];

        let ancestors = select_ancestors(&current, &states);

        let actual = ancestors.iter().map(|ancestor| (ancestor.version.counter, ancestor.missing_ranges.clone()));
        let expected = [(4, vec![create_range(11, 50), create_range(51, 90)]), (2, vec![create_range(11, 20)])];
        assert_eq!(Vec::from_iter(actual), expected);
        ancestors.into_iter().for_each(|ancestor| current.add_ancestor(ancestor));
        assert_eq!(select_ancestors(&current, &states), []);
    }
}
