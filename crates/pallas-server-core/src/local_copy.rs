//! A server's disk as a copy of the site: which register values it keeps, and what it can restore alone (rules C1 to C3).

use std::collections::BTreeSet;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_wire::ids::{BatchPosition, BranchId};
use pallas_wire::register::{RegisterValue, Version};
use serde::{Deserialize, Serialize};

pub use crate::archive::local_manifest::{LocalManifest, StripeList};

/// A register value for the server's disk.
#[derive(Clone, Debug)]
pub struct LocalValue {
    pub summary: ValueSummary,
    pub value: Arc<RegisterValue>,
}

/// What it takes to copy, verify and prune a stored value. It reveals no record and no device, so it needs no key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValueSummary {
    pub genesis: Hash,
    pub version: Version,
    pub sealed_position: WritePosition,
    /// The last batch that is sealed or stored together with the value.
    pub last_batch: BatchPosition,
    /// The last write of those batches, once they have been counted.
    pub last_write: Option<WritePosition>,
    /// Whether the disk had every stripe of the value.
    pub is_complete: bool,
    pub stripes: StripeList,
    /// For earlier epochs, the last version and the last position up to which this value has all their writes.
    contained_states: Vec<(Version, WritePosition)>,
}

impl LocalValue {
    /// `stripes` is `None` while the disk lacks some of them.
    pub fn new(value: Arc<RegisterValue>, stripes: Option<StripeList>) -> Self {
        let summary = ValueSummary {
            genesis: value.membership.genesis,
            version: value.version(),
            sealed_position: value.archive.sealed.write,
            last_batch: value.archive.sealed.batch,
            last_write: None,
            is_complete: stripes.is_some(),
            stripes: stripes.unwrap_or_default(),
            contained_states: list_contained_states(&value),
        };
        Self { summary, value }
    }
}

fn list_contained_states(value: &RegisterValue) -> Vec<(Version, WritePosition)> {
    if value.branches.iter().any(|branch| !branch.missing_ranges.is_empty()) {
        return Vec::new();
    }
    let find_last_version = |epoch| {
        let base = value.branches.iter().rfind(|branch| branch.is_base() && branch.version.epoch == epoch);
        base.map_or(Version { epoch, counter: u64::MAX }, |base| base.version)
    };
    // The restore point of an order may be lower than those of earlier epochs.
    let mut end = WritePosition(u64::MAX);
    let continued = value.epoch_history.windows(2).rev().map(|pair| {
        end = end.min(pair[1].restore_point);
        (find_last_version(pair[0].epoch), end)
    });
    continued.chain(value.branches.iter().map(|branch| (branch.version, branch.archive.sealed.write))).collect()
}

impl ValueSummary {
    /// Returns whether no forced recovery separates the two values.
    pub fn has_same_branch(&self, other: &Self) -> bool {
        (self.genesis, self.version.epoch.branch()) == (other.genesis, other.version.epoch.branch())
    }

    /// Returns whether the history of `branch` up to `sealed_position` has every write of this value.
    pub fn is_prefix_of(&self, branch: BranchId, sealed_position: WritePosition) -> bool {
        self.version.epoch.branch() == branch && self.last_write.unwrap_or(self.sealed_position) <= sealed_position
    }

    /// Records that this value has all writes of `older`, a value of another branch whose writes are counted.
    pub fn add_salvaged_state(&mut self, older: &Self) {
        self.contained_states.extend(older.last_write.map(|last_write| (older.version, last_write)));
    }

    /// Takes over what `predecessor`, an earlier value of this branch, has of the other branches.
    pub fn inherit_salvaged_states(&mut self, predecessor: &Self) {
        for state in &predecessor.contained_states {
            if state.0.epoch.branch() != self.version.epoch.branch() && !self.contained_states.contains(state) {
                self.contained_states.push(*state);
            }
        }
    }

    /// Returns whether a disk with this value has every saved write that it has through `older` (rule C2).
    pub fn supersedes(&self, older: &Self) -> bool {
        if self.genesis != older.genesis || self.version < older.version {
            return false;
        }
        if self.has_same_branch(older) {
            return (self.is_complete || !older.is_complete) && self.last_batch >= older.last_batch;
        }
        let mut states = self.contained_states.iter().filter(|(version, _)| version.epoch == older.version.epoch);
        let is_contained = |last_write| {
            last_write == WritePosition(0)
                || states.any(|&(version, end)| older.version <= version && last_write <= end)
        };
        self.is_complete && older.last_write.is_some_and(is_contained)
    }
}

/// Returns the stripes that a disk with the values of `summaries` must not delete (rule C2).
pub fn list_retained_stripes<'a>(summaries: impl IntoIterator<Item = &'a ValueSummary>) -> BTreeSet<Hash> {
    let lists = summaries.into_iter().map(|summary| &summary.stripes);
    lists.flat_map(|stripes| stripes.required.union(&stripes.optional)).copied().collect()
}

#[cfg(test)]
mod tests {
    use pallas_wire::ids::Epoch;
    use pallas_wire::register::{EpochStart, Membership};

    use super::*;

    fn create_summary(generation: u16, counter: u64, last_write: u64) -> ValueSummary {
        ValueSummary {
            version: Version { epoch: Epoch { generation, number: 1 }, counter },
            last_batch: BatchPosition(last_write),
            last_write: Some(WritePosition(last_write)),
            is_complete: true,
            ..ValueSummary::default()
        }
    }

    #[test]
    fn a_newer_value_needs_its_stripes_and_the_older_batches() {
        let older = create_summary(0, 1, 10);
        assert!(create_summary(0, 2, 10).supersedes(&older));
        assert!(!create_summary(0, 2, 9).supersedes(&older));
        assert!(!ValueSummary { is_complete: false, ..create_summary(0, 2, 20) }.supersedes(&older));
        assert!(!ValueSummary { genesis: Hash([1; 32]), ..create_summary(0, 2, 20) }.supersedes(&older));
    }

    #[test]
    fn a_value_of_another_branch_or_with_later_writes_is_no_prefix() {
        assert!(create_summary(0, 1, 10).is_prefix_of(0, WritePosition(10)));
        assert!(!create_summary(0, 1, 11).is_prefix_of(0, WritePosition(10)));
        assert!(!create_summary(1, 1, 10).is_prefix_of(0, WritePosition(10)));
    }

    #[test]
    fn a_value_has_no_write_of_any_earlier_epoch_above_the_restore_point_of_an_order() {
        let (genesis, version, voter_sets, revocations, format_level) = Default::default();
        let mut value =
            RegisterValue::from_genesis(Membership { genesis, version, voter_sets, revocations, format_level });
        for (generation, number, position) in [(0, 1, 0), (0, 2, 10), (1, 1, 4)] {
            let epoch = Epoch { generation, number };
            value.epoch_history.push(EpochStart { epoch, restore_point: WritePosition(position) });
        }

        let summary = ValueSummary { contained_states: list_contained_states(&value), ..create_summary(1, 1, 50) };

        assert_eq!([4, 5].map(|last_write| summary.supersedes(&create_summary(0, 1, last_write))), [true, false]);
    }

    #[test]
    fn a_later_branch_supersedes_only_the_prefix_that_it_continues() {
        let older = create_summary(0, 1, 10);
        let continue_from = |end| ValueSummary {
            contained_states: vec![(older.version, WritePosition(end))],
            ..create_summary(1, 1, 50)
        };
        assert!(continue_from(10).supersedes(&older));
        assert!(!continue_from(9).supersedes(&older));
        assert!(!continue_from(10).supersedes(&ValueSummary { last_write: None, ..older.clone() }));
        assert!(!create_summary(1, 1, 50).supersedes(&older));
    }
}
