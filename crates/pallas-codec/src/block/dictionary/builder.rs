//! Trains a dictionary in one pass over a segment's entries, with bounded memory.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use super::curve::{Point, StoredCurve};
use super::identifiers::{IdentifierCollector, list_occurrences};
use super::language::train_model;
use super::{Author, Dictionary, FORMAT, MAX_AUTHOR_COUNT, MAX_POINT_COUNT, StoredDictionary};
use crate::block::encoder::Encoder;
use crate::block::{split_blocks, sum_raw_size};
use crate::entry::LogEntry;

/// Texts are sampled from at most this many raw bytes, and from at most this share of the segment.
const MAX_SAMPLED_RAW_SIZE: f64 = 600e6;
const MAX_SAMPLED_SHARE: f64 = 0.5;
/// Each run of this raw size contributes its first entries to the sample.
const SAMPLING_INTERVAL: usize = 16 << 20;
/// The limit on the total length of the sampled texts.
const MAX_TEXT_SIZE: usize = 40 << 20;

/// The curves start with a point at each position or sequence that is a multiple of these.
const MIN_TIME_STRIDE: i64 = 4;
const MIN_SEQUENCE_STRIDE: i64 = 32;
const MAX_DEVICE_NAME_LENGTH: usize = 256;

/// Collects what a segment's blocks have in common. Several threads may add entries at once.
pub struct DictionaryBuilder {
    segment_raw_size: f64,
    identifiers: Mutex<IdentifierCollector>,
    timeline: Mutex<TimelineCollector>,
    /// The sampled texts and their total length.
    texts: Mutex<(Vec<Vec<u8>>, usize)>,
}

impl DictionaryBuilder {
    /// `segment_raw_size` sets the sampling rate, and may be an estimate.
    pub fn new(segment_raw_size: u64) -> Self {
        let (identifiers, timeline, texts) = Default::default();
        Self { segment_raw_size: segment_raw_size.max(1) as f64, identifiers, timeline, texts }
    }

    /// Adds `entries`, which should be sorted by key. Add each entry of the segment once, in any order of batches.
    pub fn add_entries(&self, entries: &[LogEntry]) {
        for entries in split_blocks(entries, SAMPLING_INTERVAL) {
            self.sample_texts(entries);
            self.timeline.lock().add_entries(entries);
            let occurrences = list_occurrences(entries);
            let mut identifiers = self.identifiers.lock();
            occurrences.into_iter().for_each(|occurrence| identifiers.add_occurrence(occurrence));
        }
    }

    /// Returns the encoded dictionary.
    pub fn finish(self) -> Vec<u8> {
        let timeline = self.timeline.into_inner();
        let encode_author = |(author, points)| (author, StoredCurve::encode(points));
        FORMAT.encode(&StoredDictionary {
            identifiers: self.identifiers.into_inner().finish(),
            time_curve: StoredCurve::encode(timeline.time_points),
            authors: timeline.sequence_points.into_iter().map(encode_author).collect(),
            language: train_model(self.texts.into_inner().0),
        })
    }

    fn sample_texts(&self, entries: &[LogEntry]) {
        let sampled_share = (MAX_SAMPLED_RAW_SIZE / self.segment_raw_size).min(MAX_SAMPLED_SHARE);
        let empty_dictionary = Dictionary::default();
        let mut encoder = Encoder::new(&empty_dictionary);
        encoder.encode_entries(&entries[..(sampled_share * entries.len() as f64).ceil() as usize]);

        let segment_share = (sum_raw_size(entries) as f64 / self.segment_raw_size).min(1.0);
        let (texts, text_size) = &mut *self.texts.lock();
        let max_text_size = MAX_TEXT_SIZE.min(*text_size + (segment_share * MAX_TEXT_SIZE as f64) as usize);
        for text in encoder.into_templates() {
            if *text_size >= max_text_size {
                break;
            }
            *text_size += text.len() + size_of::<Vec<u8>>();
            texts.push(text);
        }
    }
}

/// Samples the curves. A stride doubles whenever its curves exceed their limit.
struct TimelineCollector {
    time_stride: i64,
    time_points: Vec<Point>,
    sequence_stride: i64,
    sequence_points: BTreeMap<Author, Vec<Point>>,
}

impl Default for TimelineCollector {
    fn default() -> Self {
        let (time_points, sequence_points) = Default::default();
        Self { time_stride: MIN_TIME_STRIDE, time_points, sequence_stride: MIN_SEQUENCE_STRIDE, sequence_points }
    }
}

impl TimelineCollector {
    fn add_entries(&mut self, entries: &[LogEntry]) {
        entries.iter().for_each(|entry| self.add_entry(entry));
        while self.time_points.len() > MAX_POINT_COUNT {
            self.time_stride = self.time_stride.saturating_mul(2);
            self.time_points.retain(|point| is_sampled(point.position, self.time_stride));
        }
        while self.sequence_points.values().map(Vec::len).sum::<usize>() > MAX_POINT_COUNT {
            self.sequence_stride = self.sequence_stride.saturating_mul(2);
            for points in self.sequence_points.values_mut() {
                points.retain(|point| is_sampled(point.value, self.sequence_stride));
            }
        }
    }

    fn add_entry(&mut self, entry: &LogEntry) {
        let (position, sequence) = (entry.position.0 as i64, entry.write_id.sequence as i64);
        if is_sampled(position, self.time_stride) {
            self.time_points.push(Point { position, value: entry.time_ms });
        }
        if is_sampled(sequence, self.sequence_stride) && entry.device.len() <= MAX_DEVICE_NAME_LENGTH {
            let author = (entry.write_id.producer, entry.device.clone());
            if self.sequence_points.len() < MAX_AUTHOR_COUNT || self.sequence_points.contains_key(&author) {
                self.sequence_points.entry(author).or_default().push(Point { position, value: sequence });
            }
        }
    }
}

/// A saturated `stride` samples nothing, so that thinning ends even if many entries share one `value`.
fn is_sampled(value: i64, stride: i64) -> bool {
    value & (stride - 1) == 0 && stride < i64::MAX
}
