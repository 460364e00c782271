//! Which unlisted fragments of older generations an audit keeps (rule F3).

use std::collections::BTreeSet;

use pallas_codec::hash::Hash;
use pallas_wire::register::Version;
use pallas_wire::register::branch::Branch;
use pallas_wire::stripe::Stamp;

#[derive(Default)]
pub(super) struct Quarantine {
    /// Whether the log has a marker. Otherwise there is no reason to give up a spare copy.
    pub has_erasures: bool,
    /// The states of the last committed value.
    pub branches: Vec<Branch>,
    /// The stripes that an unfinished salvage reads, or `None` while some of them are unknown.
    pub salvage_stripes: Option<BTreeSet<Hash>>,
}

impl Quarantine {
    /// Iterates over the states that keep none of their fragments.
    pub fn iter_released_states(&self) -> impl Iterator<Item = &Version> {
        let finished = self.branches.iter().filter(|branch| self.has_erasures && branch.missing_ranges.is_empty());
        finished.map(|branch| &branch.version)
    }

    /// Returns false if the fragment may hold erased values, and the log has all its other writes.
    pub fn keeps_fragment(&self, stripe: Hash, stamp: Stamp) -> bool {
        let is_in_log =
            |branch: &Branch| (branch.is_base() || branch.missing_ranges.is_empty()) && branch.covers_stamp(stamp);
        !self.has_erasures
            || self.salvage_stripes.as_ref().is_none_or(|stripes| stripes.contains(&stripe))
            || !self.branches.iter().any(is_in_log)
    }
}
