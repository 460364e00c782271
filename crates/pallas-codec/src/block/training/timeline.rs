//! Collects the authors, and either the timeline table or, if the positions are too many or too sparse, curves.

use std::collections::BTreeMap;

use foldhash::HashMap;

use crate::block::dictionary::{
    Author, MAX_POINT_COUNT, MAX_TIMELINE_LENGTH, Point, StoredCurve, StoredTimeline, TimelineSlot,
};
use crate::block::schema::Stamp;
use crate::entry::LogEntry;

const MAX_AUTHOR_COUNT: usize = u16::MAX as usize;
const MAX_DEVICE_NAME_LENGTH: usize = 256;
/// The curves start with a point at each position or sequence that is a multiple of these.
const MIN_TIME_STRIDE: i64 = 4;
const MIN_SEQUENCE_STRIDE: i64 = 32;
/// The limit on the points of each kind in a small dictionary.
const SMALL_POINT_COUNT: usize = 1 << 16;
/// Slots are allocated in chunks of this many positions.
const CHUNK_LENGTH: u64 = 1 << 14;

/// A stride doubles whenever its curves exceed their limit.
pub struct TimelineCollector {
    author_indexes: HashMap<Author, usize>,
    /// By the position divided by `CHUNK_LENGTH`. `None` once the table would be too long.
    chunks: Option<BTreeMap<u64, Vec<TimelineSlot>>>,
    max_point_count: usize,
    time_stride: i64,
    time_points: Vec<Point>,
    sequence_stride: i64,
    sequence_points: Vec<(Author, Vec<Point>)>,
}

impl Default for TimelineCollector {
    fn default() -> Self {
        Self {
            author_indexes: HashMap::default(),
            chunks: Some(BTreeMap::new()),
            max_point_count: MAX_POINT_COUNT,
            time_stride: MIN_TIME_STRIDE,
            time_points: Vec::new(),
            sequence_stride: MIN_SEQUENCE_STRIDE,
            sequence_points: Vec::new(),
        }
    }
}

impl TimelineCollector {
    pub fn create_small() -> Self {
        Self { chunks: None, max_point_count: SMALL_POINT_COUNT, ..Self::default() }
    }

    pub fn add_entries(&mut self, entries: &[LogEntry]) {
        entries.iter().for_each(|entry| self.add_entry(entry));
        while self.time_points.len() > self.max_point_count {
            self.time_stride = self.time_stride.saturating_mul(2);
            self.time_points.retain(|point| is_sampled(point.position, self.time_stride));
        }
        while self.sequence_points.iter().map(|(_, points)| points.len()).sum::<usize>() > self.max_point_count {
            self.sequence_stride = self.sequence_stride.saturating_mul(2);
            for (_, points) in &mut self.sequence_points {
                points.retain(|point| is_sampled(point.value, self.sequence_stride));
            }
        }
    }

    /// Returns the time curve, the authors with their sequence curves, and the table.
    pub fn finish(self) -> (StoredCurve, Vec<(Author, StoredCurve)>, StoredTimeline) {
        let has_table = self.chunks.is_some();
        let encode_curve = |points| StoredCurve::encode(if has_table { Vec::new() } else { points });
        let authors =
            Vec::from_iter(self.sequence_points.into_iter().map(|(author, points)| (author, encode_curve(points))));
        let chunks = self.chunks.unwrap_or_default();
        let mut slots = Vec::with_capacity(chunks.len() * CHUNK_LENGTH as usize);
        let first_position = chunks.keys().next().map_or(0, |index| index * CHUNK_LENGTH);
        for (index, chunk) in chunks {
            slots.resize((index * CHUNK_LENGTH - first_position) as usize, TimelineSlot::default());
            slots.extend(chunk);
        }
        let timeline = StoredTimeline::encode(first_position as i64, &slots, authors.len());
        (encode_curve(self.time_points), authors, timeline)
    }

    fn add_entry(&mut self, entry: &LogEntry) {
        let Some(stamp) = self.intern_author(entry).map(|author| Stamp::new(entry, author)) else { return };
        if is_sampled(stamp.position, self.time_stride) {
            self.time_points.push(Point { position: stamp.position, value: stamp.time_ms });
        }
        if is_sampled(stamp.sequence, self.sequence_stride) {
            self.sequence_points[stamp.author].1.push(Point { position: stamp.position, value: stamp.sequence });
        }
        let (Some(chunks), Some(slot)) = (&mut self.chunks, TimelineSlot::new(stamp)) else { return };
        let (chunk_count, offset) = (chunks.len(), (entry.position.0 % CHUNK_LENGTH) as usize);
        let create_chunk = || vec![TimelineSlot::default(); CHUNK_LENGTH as usize];
        chunks.entry(entry.position.0 / CHUNK_LENGTH).or_insert_with(create_chunk)[offset] = slot;
        if chunks.len() > chunk_count
            && let (Some(first), Some(last)) = (chunks.keys().next(), chunks.keys().next_back())
            && last - first >= MAX_TIMELINE_LENGTH as u64 / CHUNK_LENGTH
        {
            self.chunks = None;
        }
    }

    fn intern_author(&mut self, entry: &LogEntry) -> Option<usize> {
        let (author, author_count) = ((entry.write_id.producer, entry.device.clone()), self.sequence_points.len());
        if let Some(&index) = self.author_indexes.get(&author) {
            return Some(index);
        }
        (author_count < MAX_AUTHOR_COUNT && entry.device.len() <= MAX_DEVICE_NAME_LENGTH).then(|| {
            self.sequence_points.push((author.clone(), Vec::new()));
            self.author_indexes.insert(author, author_count);
            author_count
        })
    }
}

/// A saturated `stride` samples nothing, so that thinning ends even if many entries share one `value`.
fn is_sampled(value: i64, stride: i64) -> bool {
    value & (stride - 1) == 0 && stride < i64::MAX
}
