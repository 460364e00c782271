//! Codes the positions of a record's versions.

use std::ops::Range;

use super::columns::CellCoder;
use super::dictionary::TimelineTable;
use super::references::Announcement;
use super::schema::{BlockColumn, Stamp};

/// Codes the `position` of the version after `earlier`, relative to that of the version before it.
pub fn code_position(cells: &mut impl CellCoder, announcement: Announcement, earlier: &[Stamp], position: i64) -> i64 {
    let (column, origin) = match (earlier.last(), announcement) {
        (Some(previous), _) => (BlockColumn::PositionGap, previous.position),
        (None, Some((_, expected))) => (BlockColumn::FirstPositionError, expected),
        (None, None) => (BlockColumn::FirstPosition, 0),
    };
    let position = cells.code(column, position.wrapping_sub(origin)).wrapping_add(origin);
    cells.observe(BlockColumn::Position, position);
    position
}

/// A record whose versions are in the timeline table.
#[derive(Clone)]
pub struct VersionRange {
    pub collection: usize,
    /// Indexes among the section's entries.
    pub indexes: Range<usize>,
}

/// What the gap between a version and the one before it counts.
#[derive(Clone, Copy, PartialEq, strum::FromRepr)]
enum GapUnit {
    /// The entries of the author of the record's first version, who also wrote this one.
    FirstAuthorRanks,
    /// Likewise for the author of the previous version.
    PreviousAuthorRanks,
    Positions,
}

/// Follows the versions of one record through the ranks of its first author.
struct RankCursor<'a> {
    table: &'a TimelineTable,
    first_author: usize,
    /// No later than that author's first entry after the latest version.
    next_rank: usize,
}

impl<'a> RankCursor<'a> {
    fn new(table: &'a TimelineTable, first_position: i64) -> Option<Self> {
        let (first_author, rank) = table.get_rank(first_position)?;
        Some(Self { table, first_author, next_rank: rank + 1 })
    }

    /// Returns the author whose ranks `unit` counts, and the rank at which a gap after `previous_position` starts.
    #[inline]
    fn find_origin(&mut self, unit: GapUnit, previous_position: i64) -> Option<(usize, i64)> {
        if unit == GapUnit::PreviousAuthorRanks {
            return self.table.get_rank(previous_position).map(|(author, rank)| (author, rank as i64 + 1));
        }
        self.next_rank = self.table.skip_ranks(self.first_author, self.next_rank, previous_position);
        Some((self.first_author, self.next_rank as i64))
    }

    fn measure_gap(&mut self, previous: Stamp, stamp: Stamp) -> Option<(GapUnit, i64)> {
        let unit = match stamp.author {
            author if author == self.first_author => GapUnit::FirstAuthorRanks,
            author if author == previous.author => GapUnit::PreviousAuthorRanks,
            _ => return Some((GapUnit::Positions, stamp.position.wrapping_sub(previous.position))),
        };
        Some((unit, self.table.get_rank(stamp.position)?.1 as i64 - self.find_origin(unit, previous.position)?.1))
    }

    #[inline]
    fn add_gap(&mut self, previous_position: i64, (unit, gap): (GapUnit, i64)) -> Option<i64> {
        if unit == GapUnit::Positions {
            return Some(previous_position.wrapping_add(gap));
        }
        let (author, origin) = self.find_origin(unit, previous_position)?;
        self.table.get_position(author, origin.wrapping_add(gap))
    }
}

/// Codes the positions after each record's first, which is all that `table` needs to supply the `stamps`. A decoder
/// passes only the first positions. Returns `None` if the cells are invalid.
///
/// Nearly every lookup in `table` misses the processor's cache, so each pass first loads its data in one tight loop, in
/// which the misses overlap.
pub fn code_known_stamps<C: CellCoder>(
    cells: &mut C,
    table: &TimelineTable,
    records: Vec<VersionRange>,
    stamps: &mut [Stamp],
) -> Option<()> {
    let first_positions = records.iter().map(|record| stamps[record.indexes.start].position);
    table.prefetch_stamps(first_positions.clone());
    let mut cursors: Vec<_> =
        first_positions.map(|position| RankCursor::new(table, position)).collect::<Option<_>>()?;
    let (mut gaps, mut likely_ranks) = (vec![(GapUnit::Positions, 0); stamps.len()], Vec::with_capacity(stamps.len()));
    for (VersionRange { collection, indexes }, cursor) in records.iter().zip(&mut cursors) {
        cells.observe(BlockColumn::Collection, *collection as i64);
        cells.observe(BlockColumn::VersionCount, indexes.len() as i64);
        cells.observe(BlockColumn::Position, stamps[indexes.start].position);
        let mut model = GapModel { rank_scale: table.get_rank_scale(cursor.first_author), mean_length: None };
        let mut likely_rank = cursor.next_rank as i64;
        for index in indexes.start + 1..indexes.end {
            let gap = if C::IS_DECODER { gaps[index] } else { cursor.measure_gap(stamps[index - 1], stamps[index])? };
            cells.observe(BlockColumn::VersionIndex, (index - indexes.start) as i64);
            gaps[index] = model.code_gap(cells, gap)?;
            if let (GapUnit::FirstAuthorRanks, gap) = gaps[index] {
                let start_rank = likely_rank;
                likely_rank = likely_rank.wrapping_add(gap).wrapping_add(1);
                likely_ranks.extend([start_rank, likely_rank].map(|rank| (cursor.first_author, rank)));
            }
        }
    }
    if C::IS_DECODER {
        table.prefetch_positions(&likely_ranks);
        for (VersionRange { indexes, .. }, cursor) in records.iter().zip(&mut cursors) {
            for index in indexes.start + 1..indexes.end {
                stamps[index].position = cursor.add_gap(stamps[index - 1].position, gaps[index])?;
            }
        }
        table.fill_stamps(stamps)?;
    }
    Some(())
}

/// Predicts the size of a record's gaps from its earlier ones, whatever their unit.
struct GapModel {
    /// The bit length of the mean number of positions per rank of the first author.
    rank_scale: u32,
    /// A moving average of the gaps' bit lengths in positions, in quarters.
    mean_length: Option<u32>,
}

impl GapModel {
    #[inline]
    fn code_gap(&mut self, cells: &mut impl CellCoder, (unit, gap): (GapUnit, i64)) -> Option<(GapUnit, i64)> {
        let unit = GapUnit::from_repr(cells.code(BlockColumn::GapUnit, unit as i64) as usize)?;
        let (column, scale) = match unit {
            GapUnit::Positions => (BlockColumn::PositionGap, 0),
            _ => (BlockColumn::RankGap, self.rank_scale),
        };
        let mean_length = self.mean_length.map_or(2 * u64::BITS, |mean| mean / 4);
        cells.observe(BlockColumn::GapClass, i64::from(mean_length) - i64::from(scale));
        let gap = cells.code(column, gap);
        let length = u64::BITS - gap.unsigned_abs().leading_zeros() + scale;
        self.mean_length = Some(self.mean_length.map_or(4 * length, |mean| mean - mean / 4 + length));
        Some((unit, gap))
    }
}
