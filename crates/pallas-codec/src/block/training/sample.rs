//! A uniform sample of a segment's runs of records, compressed in memory.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::TrainingLimits;
use crate::block::encoder::{Encoder, split_records};
use crate::block::parallel::map_with_state;
use crate::block::{Dictionary, TARGET_BLOCK_RAW_SIZE, encode_rows, split_blocks, sum_raw_size};
use crate::entry::LogEntry;

const RUN_SIZE: usize = 1 << 20;
/// A larger segment than [`TrainingLimits::min_sample_size`] is sampled at no more than this share.
const MAX_SHARE: f64 = 0.3;
const MAX_COMPRESSED_SIZE: usize = 192 << 20;

pub struct Run {
    pub raw_size: usize,
    rows: Vec<u8>,
}

impl Run {
    pub fn decode_entries(&self) -> Vec<LogEntry> {
        Dictionary::default().decode_block(&self.rows).expect("a run is no larger than a block")
    }
}

#[derive(Default)]
struct SampledRuns {
    /// By the hash of the first position. Those with the lowest hashes are kept.
    runs: BTreeMap<u64, Run>,
    compressed_size: usize,
    segment_raw_size: usize,
}

pub struct Sampler {
    max_hash: u64,
    sampled: Mutex<SampledRuns>,
}

impl Sampler {
    pub fn new(segment_raw_size: u64, limits: TrainingLimits) -> Self {
        let raw_size = (MAX_SHARE * segment_raw_size as f64).clamp(limits.min_sample_size, limits.max_sample_size);
        Self { max_hash: (raw_size / segment_raw_size as f64 * u64::MAX as f64) as u64, sampled: Mutex::default() }
    }

    pub fn add_entries(&self, entries: &[LogEntry]) {
        self.sampled.lock().segment_raw_size += sum_raw_size(entries);
        for entries in split_blocks(entries, TARGET_BLOCK_RAW_SIZE).flat_map(|block| split_records(block, RUN_SIZE)) {
            let hash = xxh3_64(&entries[0].position.0.to_le_bytes());
            if hash <= self.max_hash {
                let run = Run { raw_size: sum_raw_size(entries), rows: encode_rows(entries) };
                let SampledRuns { runs, compressed_size, .. } = &mut *self.sampled.lock();
                *compressed_size += run.rows.len();
                runs.insert(hash, run);
                while *compressed_size > MAX_COMPRESSED_SIZE
                    && let Some((_, run)) = runs.pop_last()
                {
                    *compressed_size -= run.rows.len();
                }
            }
        }
    }

    pub fn finish(self) -> Sample {
        let SampledRuns { runs, segment_raw_size, .. } = self.sampled.into_inner();
        let raw_size: usize = runs.values().map(|run| run.raw_size).sum();
        let segment_raw_size = segment_raw_size.max(1) as f64;
        Sample { runs: runs.into_values().collect(), share: raw_size as f64 / segment_raw_size, segment_raw_size }
    }
}

pub struct Sample {
    /// In random order.
    pub runs: Vec<Run>,
    pub share: f64,
    pub segment_raw_size: f64,
}

impl Sample {
    /// Turns all runs into cells on several threads, and passes each section's encoder to `visit_section`.
    pub fn visit_sections<'a>(
        &self,
        create_encoder: impl Fn() -> Encoder<'a> + Sync,
        visit_section: impl Fn(&mut Encoder) + Sync,
    ) {
        map_with_state(&self.runs, create_encoder, |encoder, run| {
            encoder.for_each_section(&run.decode_entries(), |encoder, _| visit_section(encoder));
        });
    }
}
