//! Sets of batch positions, which are almost always a few long runs.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::ids::BatchPosition;

/// Ascending, disjoint runs of positions. A decoded set may break that order; no method then panics.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionSet(Vec<RangeInclusive<u64>>);

impl PositionSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn last(&self) -> Option<BatchPosition> {
        self.0.last().map(|run| BatchPosition(*run.end()))
    }

    pub fn contains(&self, BatchPosition(position): BatchPosition) -> bool {
        self.0.get(self.find_run(position)).is_some_and(|run| run.contains(&position))
    }

    pub fn insert(&mut self, BatchPosition(position): BatchPosition) {
        let index = self.find_run(position.saturating_sub(1));
        let (mut start, mut end) = (position, position);
        while self.0.get(index).is_some_and(|run| *run.start() <= position.saturating_add(1)) {
            let adjacent = self.0.remove(index);
            (start, end) = (start.min(*adjacent.start()), end.max(*adjacent.end()));
        }
        self.0.insert(index, start..=end);
    }

    /// Removes `last` and every lower position.
    pub fn remove_through(&mut self, BatchPosition(last): BatchPosition) {
        self.0.retain(|run| *run.end() > last);
        if let Some(run) = self.0.first_mut() {
            *run = (*run.start()).max(last + 1)..=*run.end();
        }
    }

    /// Iterates over the positions that are not below `first`.
    pub fn iter_from(&self, first: BatchPosition) -> impl Iterator<Item = BatchPosition> + '_ {
        self.0.iter().flat_map(move |run| (*run.start()).max(first.0)..=*run.end()).map(BatchPosition)
    }

    /// Returns the lowest position that is not below `first` and not in the set.
    pub fn find_gap(&self, first: BatchPosition) -> BatchPosition {
        let run = self.0.get(self.find_run(first.0)).filter(|run| run.contains(&first.0));
        run.map_or(first, |run| BatchPosition(run.end().saturating_add(1)))
    }

    /// Returns the index of the first run that does not end below `position`.
    fn find_run(&self, position: u64) -> usize {
        self.0.partition_point(|run| *run.end() < position)
    }
}

impl FromIterator<BatchPosition> for PositionSet {
    fn from_iter<I: IntoIterator<Item = BatchPosition>>(positions: I) -> Self {
        let mut set = Self::default();
        positions.into_iter().for_each(|position| set.insert(position));
        set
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
