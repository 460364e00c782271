//! Sets of batch positions, which are almost always a few long runs.

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::ids::BatchPosition;

type Runs = Vec<RangeInclusive<u64>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Runs", into = "Runs")]
pub struct PositionSet(RangeInclusiveSet<u64>);

impl PositionSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn last(&self) -> Option<BatchPosition> {
        self.0.last().map(|run| BatchPosition(*run.end()))
    }

    pub fn contains(&self, BatchPosition(position): BatchPosition) -> bool {
        self.0.contains(&position)
    }

    pub fn insert(&mut self, BatchPosition(position): BatchPosition) {
        self.0.insert(position..=position);
    }

    /// Removes `last` and every lower position.
    pub fn remove_through(&mut self, BatchPosition(last): BatchPosition) {
        self.0.remove(0..=last);
    }

    /// Iterates over the positions that are not below `first`.
    pub fn iter_from(&self, first: BatchPosition) -> impl Iterator<Item = BatchPosition> + '_ {
        self.0.iter().flat_map(move |run| (*run.start()).max(first.0)..=*run.end()).map(BatchPosition)
    }

    /// Returns the lowest position that is not below `first` and not in the set.
    pub fn find_gap(&self, first: BatchPosition) -> BatchPosition {
        self.0.get(&first.0).map_or(first, |run| BatchPosition(run.end().saturating_add(1)))
    }
}

impl From<Runs> for PositionSet {
    /// Skips empty runs, which a peer may send and on which the set would panic.
    fn from(runs: Runs) -> Self {
        Self(runs.into_iter().filter(|run| !run.is_empty()).collect())
    }
}

impl From<PositionSet> for Runs {
    fn from(set: PositionSet) -> Self {
        set.0.into_iter().collect()
    }
}

impl FromIterator<BatchPosition> for PositionSet {
    fn from_iter<I: IntoIterator<Item = BatchPosition>>(positions: I) -> Self {
        Self(positions.into_iter().map(|BatchPosition(position)| position..=position).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn matches_a_plain_set_and_merges_adjacent_runs() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut actual, mut expected) = (PositionSet::default(), BTreeSet::new());
        for _ in 0..2_000 {
            let position = BatchPosition(rng.random_range(0..40));
            assert_eq!(actual.contains(position), expected.contains(&position));
            if rng.random_bool(0.05) {
                actual.remove_through(position);
                expected.retain(|kept| *kept > position);
            } else {
                actual.insert(position);
                expected.insert(position);
            }
            assert!(actual.iter_from(BatchPosition(0)).eq(expected.iter().copied()));
            assert_eq!(actual.0.len(), expected.iter().filter(|last| !expected.contains(&last.next())).count());
        }
    }
}
