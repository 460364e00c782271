//! Codes the entries' times and sequences in order of position, where both are nearly linear.

use super::columns::CellCoder;
use super::schema::BlockColumn;

/// The share of its history that each rate estimate keeps per entry, as (2^shift − 1) / 2^shift.
const TIME_RATE_SHIFTS: [(BlockColumn, u32); 2] =
    [(BlockColumn::ExpectedTimeFromRecentRate, 1), (BlockColumn::ExpectedTimeFromAverageRate, 4)];
const SEQUENCE_RATE_SHIFT: u32 = 4;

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

/// Extrapolates a value from its last point at its recent rate per position. Integer arithmetic keeps the result
/// identical on every machine.
#[derive(Clone, Copy, Default)]
struct Trend {
    position: i64,
    value: i64,
    position_span: i64,
    value_span: i64,
}

impl Trend {
    fn extrapolate_gap(self, position: i64) -> i64 {
        let product = position.wrapping_sub(self.position).saturating_mul(self.value_span);
        product.checked_div(self.position_span).unwrap_or(0)
    }

    fn add_point(&mut self, position: i64, value: i64, decay_shift: u32) {
        let extend = |span: i64, gap: i64| (span - (span >> decay_shift)).saturating_add(gap);
        self.position_span = extend(self.position_span, position.wrapping_sub(self.position));
        self.value_span = extend(self.value_span, value.wrapping_sub(self.value));
        (self.position, self.value) = (position, value);
    }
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

/// Writes, or reads and fills in, the `time_ms` and `sequence` of each stamp.
pub fn code_timeline(cells: &mut impl CellCoder, stamps: &mut [Stamp], author_count: usize) {
    let mut order: Vec<(i64, usize)> = stamps.iter().map(|stamp| stamp.position).zip(0..).collect();
    order.sort_unstable();
    let (mut time_trends, mut sequence_trends) = (None, vec![Trend::default(); author_count]);
    for (position, index) in order {
        let stamp = &mut stamps[index];
        cells.observe(BlockColumn::SortedAuthor, stamp.author as i64);
        stamp.time_ms = code_time(cells, &mut time_trends, position, stamp.time_ms);

        let trend = &mut sequence_trends[stamp.author];
        let expected_gap = trend.extrapolate_gap(position);
        cells.observe(BlockColumn::ExpectedSequenceGap, get_magnitude_class(expected_gap));
        cells.observe(BlockColumn::ExpectedSequence, trend.value.wrapping_add(expected_gap));
        cells.observe(BlockColumn::SortedSequence, trend.value);
        stamp.sequence = cells.code(BlockColumn::SortedSequence, stamp.sequence);
        trend.add_point(position, stamp.sequence, SEQUENCE_RATE_SHIFT);
    }
}

fn code_time(cells: &mut impl CellCoder, trends: &mut Option<[Trend; 2]>, position: i64, time_ms: i64) -> i64 {
    if let Some(trends) = trends {
        cells.observe(BlockColumn::SortedGap, get_magnitude_class(trends[0].extrapolate_gap(position)));
        for (trend, (column, _)) in trends.iter().zip(TIME_RATE_SHIFTS) {
            cells.observe(column, trend.value.wrapping_add(trend.extrapolate_gap(position)));
        }
    }
    let time_ms = cells.code(BlockColumn::SortedTime, time_ms);
    let trends = trends.get_or_insert([Trend { position, value: time_ms, ..Trend::default() }; 2]);
    trends.iter_mut().zip(TIME_RATE_SHIFTS).for_each(|(trend, (_, shift))| trend.add_point(position, time_ms, shift));
    time_ms
}

/// The error of an extrapolation grows with its distance, so the distance's bit length is a context.
fn get_magnitude_class(gap: i64) -> i64 {
    gap.unsigned_abs().leading_zeros().into()
}
