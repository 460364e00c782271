//! Codes the entries' times and sequences in order of position, where both are nearly linear. A section whose entries are
//! in the dictionary's timeline table skips this.

use foldhash::HashMap;

use super::columns::CellCoder;
use super::dictionary::{CurveCursor, Point};
use super::schema::{BlockColumn, Stamp};

/// The share of its history that each rate estimate keeps per entry, as (2^shift − 1) / 2^shift.
const RECENT_RATE_SHIFT: u32 = 1;
const AVERAGE_RATE_SHIFT: u32 = 4;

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

/// Writes, or reads and fills in, the `time_ms` and `sequence` of each stamp.
pub fn code_timeline<'a>(
    cells: &mut impl CellCoder,
    stamps: &mut [Stamp],
    time_curve: &[Point],
    get_sequence_curve: impl Fn(usize) -> &'a [Point],
) {
    let mut order: Vec<(i64, usize)> = stamps.iter().map(|stamp| stamp.position).zip(0..).collect();
    order.sort_by_key(|&(position, _)| position);
    let (mut time_trend, mut average_time_trend) = (Trend::new(time_curve), Trend::default());
    let mut sequence_trends: HashMap<usize, Trend> = HashMap::default();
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

        let trend = sequence_trends.entry(stamp.author).or_insert_with(|| Trend::new(get_sequence_curve(stamp.author)));
        let (expected_sequence, distance_class) = trend.predict_value(position);
        cells.observe(BlockColumn::SequenceDistance, distance_class);
        cells.observe(BlockColumn::ExpectedSequence, expected_sequence);
        cells.observe(BlockColumn::SortedSequence, trend.last.unwrap_or_default().value);
        stamp.sequence = cells.code(BlockColumn::SortedSequence, stamp.sequence);
        trend.add_point(Point { position, value: stamp.sequence }, AVERAGE_RATE_SHIFT);
    }
}
