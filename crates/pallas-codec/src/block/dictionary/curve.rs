//! Samples of a value that changes smoothly with the position: the time, or one author's sequence.
//!
//! A block's entries are a sparse subset of the positions. Interpolating between samples of the whole segment predicts
//! them far better than their neighbours in the block do.

use serde::{Deserialize, Serialize};

use super::packed_integers::PackedIntegers;

const MAX_SCANNED_POINTS: usize = 32;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    pub position: i64,
    pub value: i64,
}

#[derive(Serialize, Deserialize)]
pub struct StoredCurve {
    positions: PackedIntegers,
    values: PackedIntegers,
}

impl StoredCurve {
    pub fn encode(mut points: Vec<Point>) -> Self {
        points.sort_unstable();
        Self {
            positions: PackedIntegers::pack_deltas(points.iter().map(|point| point.position)),
            values: PackedIntegers::pack_deltas(points.iter().map(|point| point.value)),
        }
    }

    pub fn decode(&self, max_count: usize) -> Option<Vec<Point>> {
        let pairs = self.positions.unpack_deltas(max_count)?.zip(self.values.unpack_deltas(max_count)?);
        Some(pairs.map(|(position, value)| Point { position, value }).collect())
    }
}

/// Walks a curve in order of position.
#[derive(Clone, Copy, Default)]
pub struct CurveCursor<'a>(pub &'a [Point]);

impl CurveCursor<'_> {
    /// Skips the points before `position`. Returns the last point that it skipped, and the next point.
    #[inline]
    pub fn advance_to(&mut self, position: i64) -> (Option<Point>, Option<Point>) {
        // The next point of a dense section is near. Only a sparse section needs a binary search.
        let is_before = |point: &Point| point.position < position;
        let near_count = self.0.iter().take(MAX_SCANNED_POINTS).position(|point| !is_before(point));
        let skipped;
        (skipped, self.0) = self.0.split_at(near_count.unwrap_or_else(|| self.0.partition_point(is_before)));
        (skipped.last().copied(), self.0.first().copied())
    }
}
