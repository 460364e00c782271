//! Codes the entries' times and sequences in order of position, where both are nearly linear.

use super::columns::CellCoder;
use super::dictionary::{CurveCursor, Point};
use super::schema::BlockColumn;

/// The share of its history that each rate estimate keeps per entry, as (2^shift − 1) / 2^shift.
const RECENT_RATE_SHIFT: u32 = 1;
const AVERAGE_RATE_SHIFT: u32 = 4;

/// The numeric metadata of one entry.
#[derive(Clone, Copy, Default)]
pub struct Stamp {
    pub position: i64,
    /// The index of the pair of producer and device name.
    pub author: usize,
    pub time_ms: i64,
    pub sequence: i64,
}

impl Stamp {
    /// Makes the metadata available to the columns of the entry's id and value.
    pub fn observe(self, cells: &mut impl CellCoder) {
        cells.observe(BlockColumn::Position, self.position);
        cells.observe(BlockColumn::Sequence, self.sequence);
        cells.observe(BlockColumn::Author, self.author as i64);
        cells.observe(BlockColumn::Time, self.time_ms);
    }
}

/// Predicts a value from its position. Integer arithmetic keeps the result identical on every machine.
#[derive(Clone, Copy, Default)]
struct Trend<'a> {
    curve: CurveCursor<'a>,
    last: Option<Point>,
    /// The decaying sums of the gaps between the points so far, whose ratio is the rate.
    span: Point,
}

impl<'a> Trend<'a> {
    fn new(curve: &'a [Point]) -> Self {
        Self { curve: CurveCursor(curve), ..Self::default() }
    }

    /// Interpolates toward the next point of the curve or, without one, extrapolates at the rate so far. Returns the
    /// expected value and the bit length of its distance from the nearest known value, with which the error grows.
    #[inline]
    fn predict_value(&mut self, position: i64) -> (i64, i64) {
        let (skipped, next) = self.curve.advance_to(position);
        let start = skipped.or(self.last).unwrap_or_default();
        let span = next.map_or(self.span, |next| subtract_points(next, start));
        let product = position.wrapping_sub(start.position).saturating_mul(span.value);
        let gap = product.checked_div(span.position).unwrap_or(0);
        let distance = gap.unsigned_abs().min(next.map_or(u64::MAX, |_| span.value.abs_diff(gap)));
        (start.value.wrapping_add(gap), distance.leading_zeros().into())
    }

    #[inline]
    fn add_point(&mut self, point: Point, decay_shift: u32) {
        let gap = subtract_points(point, self.last.replace(point).unwrap_or(point));
        let extend = |span: i64, gap: i64| (span - (span >> decay_shift)).saturating_add(gap);
        self.span =
            Point { position: extend(self.span.position, gap.position), value: extend(self.span.value, gap.value) };
    }
}

fn subtract_points(end: Point, start: Point) -> Point {
    Point { position: end.position.wrapping_sub(start.position), value: end.value.wrapping_sub(start.value) }
}

/// Codes the position of a record's version, relative to that of the version before it.
pub fn code_position(cells: &mut impl CellCoder, version_index: usize, previous: Option<i64>, position: i64) -> i64 {
    cells.observe(BlockColumn::VersionIndex, version_index as i64);
    let position = match previous {
        None => cells.code(BlockColumn::FirstPosition, position),
        Some(previous) => cells.code(BlockColumn::PositionGap, position.wrapping_sub(previous)).wrapping_add(previous),
    };
    cells.observe(BlockColumn::Position, position);
    position
}

/// Writes, or reads and fills in, the `time_ms` and `sequence` of each stamp. `sequence_curves` is indexed by author.
pub fn code_timeline(
    cells: &mut impl CellCoder,
    stamps: &mut [Stamp],
    time_curve: &[Point],
    sequence_curves: &[&[Point]],
) {
    let mut order: Vec<(i64, usize)> = stamps.iter().map(|stamp| stamp.position).zip(0..).collect();
    order.sort_by_key(|&(position, _)| position);
    let (mut time_trend, mut average_time_trend) = (Trend::new(time_curve), Trend::default());
    let mut sequence_trends: Vec<Trend> = sequence_curves.iter().copied().map(Trend::new).collect();
    for (position, index) in order {
        let stamp = &mut stamps[index];
        cells.observe(BlockColumn::SortedAuthor, stamp.author as i64);

        let (expected_time, distance_class) = time_trend.predict_value(position);
        cells.observe(BlockColumn::TimeDistance, distance_class);
        cells.observe(BlockColumn::ExpectedTime, expected_time);
        cells.observe(BlockColumn::ExpectedTimeFromAverageRate, average_time_trend.predict_value(position).0);
        stamp.time_ms = cells.code(BlockColumn::SortedTime, stamp.time_ms);
        time_trend.add_point(Point { position, value: stamp.time_ms }, RECENT_RATE_SHIFT);
        average_time_trend.add_point(Point { position, value: stamp.time_ms }, AVERAGE_RATE_SHIFT);

        let trend = &mut sequence_trends[stamp.author];
        let (expected_sequence, distance_class) = trend.predict_value(position);
        cells.observe(BlockColumn::SequenceDistance, distance_class);
        cells.observe(BlockColumn::ExpectedSequence, expected_sequence);
        cells.observe(BlockColumn::SortedSequence, trend.last.unwrap_or_default().value);
        stamp.sequence = cells.code(BlockColumn::SortedSequence, stamp.sequence);
        trend.add_point(Point { position, value: stamp.sequence }, AVERAGE_RATE_SHIFT);
    }
}
