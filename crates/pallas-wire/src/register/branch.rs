//! What a register value records of other branches of the log, so that their writes can be salvaged (rule F4).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};

use super::{EpochStart, Extent, LossReport, RegisterValue, Version};
use crate::ids::{BranchId, Epoch, get_branch_label};
use crate::stripe::{ArchiveRoot, Stamp};

/// Bounds the size of the register value. Several states are kept because the manifest of the newest may be lost.
const MAX_STATES_PER_BRANCH: usize = 4;

/// One state of another branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// The version of the register value that described this state.
    pub version: Version,
    /// Up to this position, both branches have the same writes at the same positions.
    pub fork_position: WritePosition,
    pub archive: ArchiveRoot,
    pub extents: Vec<Extent>,
    /// The sealed positions of that branch whose salvage is unfinished.
    pub missing_ranges: Vec<RangeInclusive<WritePosition>>,
    /// For the state that a recovery order adopted, the stripes that the order gave up. Empty for an *ancestor*: an
    /// earlier state of the same log, which has some of those positions in other stripes or in batches.
    pub lost_stripes: Option<BTreeSet<Hash>>,
    /// The result of salvaging the sealed positions, once that is finished.
    pub counts: SalvageCounts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SalvageCounts {
    /// The writes that salvage has added to the log.
    pub write_count: u64,
    /// Those of them that had no effect, and are listed as conflicts.
    pub conflict_count: u64,
}

impl std::ops::Add for SalvageCounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            write_count: self.write_count.saturating_add(other.write_count),
            conflict_count: self.conflict_count.saturating_add(other.conflict_count),
        }
    }
}

impl Branch {
    /// Describes the `base` that a recovery order continues without `lost_stripes`.
    pub fn from_base(base: &RegisterValue, lost_stripes: &LostStripes) -> Self {
        Self {
            version: base.version(),
            fork_position: base.archive.sealed.write,
            archive: match lost_stripes.hashes.is_empty() {
                true => ArchiveRoot { deletion_floor: base.archive.deletion_floor, ..ArchiveRoot::default() },
                false => base.archive.clone(),
            },
            extents: Vec::new(),
            missing_ranges: lost_stripes.segment_ranges.clone(),
            lost_stripes: Some(lost_stripes.hashes.clone()),
            counts: SalvageCounts::default(),
        }
    }

    pub fn is_base(&self) -> bool {
        self.lost_stripes.is_some()
    }

    /// Returns whether a recovery order adopted this state without some of its stripes.
    pub fn has_lost_stripes(&self) -> bool {
        self.lost_stripes.as_ref().is_some_and(|lost| !lost.is_empty())
    }

    /// Returns whether this state had committed or abandoned the placement with `stamp`. A fragment of that placement
    /// then has no write that the state lacks.
    pub fn covers_stamp(&self, stamp: Stamp) -> bool {
        stamp.epoch.branch() == self.version.epoch.branch() && stamp < self.archive.deletion_floor
    }

    /// Returns whether this is a later state of the branch of `version`.
    pub fn succeeds(&self, version: Version) -> bool {
        self.version.epoch.branch() == version.epoch.branch() && self.version > version
    }

    /// Makes the sealed positions above `position` missing, although the recording log had shared them.
    fn add_shared_range(&mut self, position: WritePosition) {
        let sealed = self.archive.sealed.write;
        if self.is_base() || self.archive.manifest.is_none() || position >= self.fork_position.min(sealed) {
            return;
        }
        self.missing_ranges.retain_mut(|range| {
            *range = *range.start()..=position.min(*range.end());
            !range.is_empty()
        });
        self.missing_ranges.push(WritePosition(position.0 + 1)..=sealed);
    }
}

impl RegisterValue {
    /// Returns whether this value accounts for every write of the value with `version`.
    pub fn covers_version(&self, version: Version) -> bool {
        let mut successors = self.branches.iter().filter(|branch| branch.succeeds(version));
        version == Version::default()
            || (version.epoch.branch() == self.version().epoch.branch() && version <= self.version())
            || self.branches.iter().any(|branch| branch.version == version)
            || successors.clone().count() >= MAX_STATES_PER_BRANCH
            || successors.any(|branch| branch.is_base() || branch.missing_ranges.is_empty())
    }

    /// Records `other`, a value of another branch, with its revocations and whatever it had yet to salvage.
    pub fn add_branch(&mut self, other: &Self) {
        if self.covers_version(other.version()) {
            return;
        }
        self.membership.revocations.merge(&other.membership.revocations);
        self.membership.format_level = self.membership.format_level.max(other.membership.format_level);
        let (fork_position, sealed) = (self.find_fork_position(other), other.archive.sealed.write);
        for inherited in &other.branches {
            let has_sources = !inherited.missing_ranges.is_empty() || !inherited.extents.is_empty();
            if has_sources && !self.covers_version(inherited.version) {
                let mut state = inherited.clone();
                // `other` may have these writes only in batches, which may be lost.
                state.add_shared_range(fork_position.max(sealed));
                state.fork_position = fork_position.min(state.fork_position);
                self.branches.push(state);
            }
        }
        let reports = other.loss_reports.iter().filter(|report| !self.loss_reports.contains(report));
        let quarantined_extents = reports.flat_map(|report| &report.quarantined_extents);
        // A merge or a rewrite in that branch may have put the writes of lost stripes into others.
        let mut missing_ranges = self.list_lost_ranges(fork_position.min(sealed));
        missing_ranges.extend((fork_position < sealed).then(|| WritePosition(fork_position.0 + 1)..=sealed));
        self.branches.push(Branch {
            version: other.version(),
            fork_position,
            archive: other.archive.clone(),
            extents: other.extents.iter().chain(quarantined_extents).cloned().collect(),
            missing_ranges,
            lost_stripes: None,
            counts: SalvageCounts::default(),
        });
        self.remove_superseded_branches();
    }

    /// Records a forced recovery. It may cut the tail before writes that this log had shared with a recorded state.
    pub fn add_loss_report(&mut self, report: LossReport, base: Branch) {
        for state in self.branches.iter_mut().filter(|state| !state.is_base()) {
            state.add_shared_range(report.restore_point);
            state.fork_position = state.fork_position.min(report.restore_point);
        }
        self.loss_reports.push(report);
        self.branches.push(base);
    }

    /// Lists the unsalvaged positions up to `last` of the stripes that orders gave up, in order and without overlaps.
    pub fn list_lost_ranges(&self, last: WritePosition) -> Vec<RangeInclusive<WritePosition>> {
        let mut bounds = Vec::new();
        for base in self.branches.iter().filter(|base| base.has_lost_stripes()) {
            let last = last.min(base.fork_position);
            bounds.extend(base.missing_ranges.iter().map(|range| (*range.start(), last.min(*range.end()))));
        }
        bounds.sort_unstable();
        let mut ranges = Vec::<RangeInclusive<WritePosition>>::new();
        for (start, end) in bounds {
            let start = ranges.last().map_or(start, |previous| start.max(WritePosition(previous.end().0 + 1)));
            ranges.extend((start <= end).then_some(start..=end));
        }
        ranges
    }

    /// Records `ancestor`, unless a state with its version is recorded.
    pub fn add_ancestor(&mut self, ancestor: Branch) {
        if self.branches.iter().all(|recorded| recorded.version != ancestor.version) {
            self.branches.push(ancestor);
            self.branches.sort_by_key(|branch| branch.version);
        }
    }

    /// Records that the log has every sealed write of the state with `version`.
    pub fn finish_branch(&mut self, version: Version, counts: SalvageCounts) {
        for branch in self.branches.iter_mut().filter(|branch| branch.version == version) {
            (branch.missing_ranges, branch.archive.manifest, branch.counts) = (Vec::new(), None, counts);
        }
        // An ancestor only replaces lost stripes, and its own may be gone.
        if self.branches.iter().all(|base| !base.has_lost_stripes() || base.missing_ranges.is_empty()) {
            for ancestor in self.branches.iter_mut().filter(|state| state.is_base() && !state.missing_ranges.is_empty())
            {
                (ancestor.missing_ranges, ancestor.archive.manifest) = (Vec::new(), None);
            }
        }
        self.remove_superseded_branches();
    }

    /// The newest state of a branch inherits the counts of those that are removed.
    fn remove_superseded_branches(&mut self) {
        self.branches.sort_by_key(|branch| branch.version);
        for index in (0..self.branches.len()).rev() {
            let branch = self.branches.remove(index);
            let is_superseded = !branch.is_base() && self.covers_version(branch.version);
            match self.branches.iter_mut().rfind(|newer| newer.succeeds(branch.version)) {
                Some(newest) if is_superseded => newest.counts = newest.counts + branch.counts,
                _ => self.branches.insert(index, branch),
            }
        }
    }

    /// Returns whether no manifest has been committed since the last forced recovery.
    pub fn has_archive_of_base(&self) -> bool {
        self.loss_reports.last().is_some_and(|report| self.archive.deletion_floor.epoch < report.epoch)
    }

    /// Returns the stripes that the last recovery order gave up, until a manifest is committed.
    pub fn find_unpublished_losses(&self) -> Option<&BTreeSet<Hash>> {
        let report = self.loss_reports.last().filter(|_| self.has_archive_of_base())?;
        let mut bases = self.branches.iter().filter(|base| base.archive == self.archive);
        bases.rfind(|base| base.is_base() && base.missing_ranges == report.incomplete_ranges)?.lost_stripes.as_ref()
    }

    /// Iterates over this value's own branch, those of its orders from the newest, and its sources of salvage.
    pub fn iter_known_branches(&self) -> impl Iterator<Item = BranchId> {
        let orders = self.loss_reports.iter().rev().map(|report| report.epoch);
        let states = self.branches.iter().map(|state| state.version.epoch);
        [self.version().epoch].into_iter().chain(orders).chain(states).map(Epoch::branch)
    }

    /// Returns the id of the branch that a device calls `branch`, which lacks its tag if a release before 0.4 stored it.
    pub fn resolve_branch(&self, branch: BranchId) -> BranchId {
        self.iter_known_branches().find(|&known| BranchId::from(get_branch_label(known)) == branch).unwrap_or(branch)
    }

    /// Returns the position up to which the log of `branch` equals the log of this value.
    pub fn find_shared_position(&self, branch: BranchId) -> WritePosition {
        let states = || self.branches.iter().filter(|state| state.version.epoch.branch() == branch);
        let first_epoch = states().map(|state| state.version.epoch).min().unwrap_or_default();
        let later_orders = self.loss_reports.iter().filter(|report| report.epoch > first_epoch);
        let fork_positions = states().filter(|state| !state.is_base()).map(|state| state.fork_position);
        let position = fork_positions.chain(later_orders.map(|report| report.restore_point)).min();
        position.filter(|_| branch != self.version().epoch.branch()).unwrap_or(WritePosition(u64::MAX))
    }

    /// Two logs can diverge only at the restore point of an epoch that one of them lacks.
    fn find_fork_position(&self, other: &Self) -> WritePosition {
        let (own, others) = (self.list_epoch_starts(), other.list_epoch_starts());
        // The epochs before a shared one are shared too, although a truncated history no longer lists them.
        let last_shared_epoch = own.iter().filter(|start| others.contains(start)).map(|start| start.epoch).max();
        let ends = self.find_shared_branch_end(other).zip(other.find_shared_branch_end(self));
        let last_shared_epoch = last_shared_epoch.max(ends.map(|(own_end, other_end)| own_end.0.min(other_end.0)));
        // An epoch that the longer history no longer lists has kept every write that was sealed before it.
        let unlisted_bound = ends.and_then(|(own_end, other_end)| {
            let longer_history = if own_end > other_end { &self.epoch_history } else { &other.epoch_history };
            let is_truncated = longer_history.first().map(|start| start.epoch) > last_shared_epoch;
            (is_truncated && own_end.0 != other_end.0).then_some(own_end.min(other_end).1)
        });
        let unshared = own.iter().chain(&others).filter(|start| Some(start.epoch) > last_shared_epoch);
        unshared.map(|start| start.restore_point).chain(unlisted_bound).min().unwrap_or_default()
    }

    /// Returns the last epoch and sealed position of this log in the last branch that the log of `other` also continues.
    fn find_shared_branch_end(&self, other: &Self) -> Option<(Epoch, WritePosition)> {
        let pairs = self.loss_reports.iter().zip(&other.loss_reports);
        let (shared_orders, own_orders) =
            self.loss_reports.split_at(pairs.take_while(|(own, other)| own == other).count());
        if own_orders.is_empty() {
            return Some((self.version().epoch, self.archive.sealed.write));
        }
        let branch = shared_orders.last().map_or(0, |report| report.epoch.branch());
        // Of the states without lost stripes, only an ancestor has an archive. An inherited one has a lower fork position.
        let bases = self.branches.iter().filter(|base| {
            (base.has_lost_stripes() || base.is_base() && base.archive.sealed.write == WritePosition(0))
                && base.fork_position >= base.archive.sealed.write
                && base.version.epoch.branch() == branch
        });
        bases.map(|base| (base.version.epoch, base.fork_position)).min()
    }

    fn list_epoch_starts(&self) -> Vec<EpochStart> {
        let reports = self.loss_reports.iter();
        let forced_starts =
            reports.map(|report| EpochStart { epoch: report.epoch, restore_point: report.restore_point });
        forced_starts.chain(self.epoch_history.iter().copied()).collect()
    }
}

/// Stripes of the sealed history that the connected devices cannot complete.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostStripes {
    pub hashes: BTreeSet<Hash>,
    /// The positions of the segments that contain those stripes.
    pub segment_ranges: Vec<RangeInclusive<WritePosition>>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::register::Membership;
    use crate::stripe::{Stripe, StripeContent};

    /// Starts the next epoch of `value` in `generation`, and keeps only 32 in its history.
    fn start_epoch(value: &mut RegisterValue, generation: u16, restore_point: u64) {
        let epoch = Epoch { generation, number: value.version().epoch.number + 1 };
        let restore_point = WritePosition(restore_point);
        if generation != value.version().epoch.generation {
            let (excluded_devices, incomplete_ranges, quarantined_extents) = Default::default();
            let report = LossReport { epoch, excluded_devices, restore_point, incomplete_ranges, quarantined_extents };
            value.add_loss_report(report, Branch::from_base(value, &LostStripes::default()));
        }
        value.membership.version = Version { epoch, counter: 1 };
        value.epoch_history.push(EpochStart { epoch, restore_point });
        value.epoch_history.drain(..value.epoch_history.len().saturating_sub(32));
    }

    /// Returns a value of generation 0 that has sealed position 10, and a later one that has sealed position 50.
    fn create_values() -> (RegisterValue, RegisterValue) {
        let (genesis, version, voter_sets, revocations, format_level) = Default::default();
        let mut base =
            RegisterValue::from_genesis(Membership { genesis, version, voter_sets, revocations, format_level });
        start_epoch(&mut base, 0, 0);
        base.archive.sealed.write = WritePosition(10);
        base.archive.manifest = Some(Stripe::new(StripeContent::new(Hash::default(), 1), 1, Vec::new()));
        let mut later = base.clone();
        (later.membership.version.counter, later.archive.sealed.write) = (2, WritePosition(50));
        (base, later)
    }

    fn assert_missing_range(value: &RegisterValue, version: Version, fork_position: u64, range: RangeInclusive<u64>) {
        let state = value.branches.iter().find(|state| state.version == version).unwrap();
        assert_eq!(state.fork_position, WritePosition(fork_position));
        assert_eq!(state.missing_ranges, [WritePosition(*range.start())..=WritePosition(*range.end())]);
    }

    #[test]
    fn a_second_order_that_cuts_the_tail_lowers_the_fork_position_of_a_recorded_state() {
        for first_restore_point in [30, 60] {
            let (mut own, other) = create_values();
            start_epoch(&mut own, 1, first_restore_point);
            own.add_branch(&other);

            start_epoch(&mut own, 2, 20);

            assert_missing_range(&own, other.version(), 20, 21..=50);
        }
    }

    #[test]
    fn an_inherited_state_supplies_the_positions_that_its_recorder_has_not_sealed() {
        let (mut own, inherited) = create_values();
        let mut recorder = own.clone();
        start_epoch(&mut recorder, 1, 30);
        recorder.add_branch(&inherited);
        start_epoch(&mut own, 2, 20);

        own.add_branch(&recorder);

        assert_missing_range(&own, inherited.version(), 20, 21..=50);
    }

    #[test]
    fn truncated_epoch_histories_keep_the_fork_position() {
        // The base has sealed position 20, and the order has restored its tail up to position 30.
        for (own_restart_count, other_restart_count, other_restore_point, expected) in
            [(2, 0, 0, 30), (40, 0, 0, 30), (40, 2, 35, 30), (40, 2, 25, 25), (0, 40, 25, 20), (40, 40, 25, 20)]
        {
            for generation in [0, 1] {
                let (genesis, version, voter_sets, revocations, format_level) = Default::default();
                let mut other =
                    RegisterValue::from_genesis(Membership { genesis, version, voter_sets, revocations, format_level });
                for (generation, restore_point) in [(0, 0), (generation, 5), (generation, 10)] {
                    start_epoch(&mut other, generation, restore_point);
                }
                other.archive.sealed.write = WritePosition(20);
                let mut own = other.clone();
                (0..=own_restart_count).for_each(|index| start_epoch(&mut own, 2, 30 + index));
                (0..other_restart_count)
                    .for_each(|index| start_epoch(&mut other, generation, other_restore_point + index));

                let actual = [own.find_fork_position(&other), other.find_fork_position(&own)];

                assert_eq!(
                    actual,
                    [WritePosition(expected); 2],
                    "restarts: {own_restart_count}, {other_restart_count}"
                );
            }
        }
    }
}
