//! The reference model's state after the preload, computed in one pass and in bounded memory.
//!
//! Every key has a version and a digest. Full text, which only a later patch or increment needs, is kept for the
//! sampled keys and, within a budget, for recently written ones.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::catalog::Catalog;
use super::model::RecordState;
use super::recorder::get_record_directory;
use super::sample::{Sample, SampledRecord};
use crate::workload::{Key, TraceLine};

const FILE_NAME: &str = "preload.bin";
const FORMAT_VERSION: u8 = 2;
const COMPRESSION_LEVEL: i32 = 1;
const PARTITION_COUNT: usize = 16;
const TEXT_BUDGET_BYTES: usize = 512_000_000;

#[derive(Default, Serialize, Deserialize)]
struct Entry {
    state: RecordState,
    /// The reference bit of the CLOCK eviction policy.
    is_referenced: bool,
}

/// The keys of one hash residue, which one thread updates.
#[derive(Default, Serialize, Deserialize)]
struct Partition {
    entries: HashMap<u64, Entry>,
    /// Holds every key that has text.
    eviction_queue: VecDeque<u64>,
    text_bytes: usize,
}

impl Partition {
    fn apply_write(&mut self, key_hash: u64, position: u64, line: &TraceLine<'_>) {
        let entry = self.entries.entry(key_hash).or_default();
        let old_bytes = entry.state.content.get_text_bytes();
        entry.state.apply_write(position, line.op, line.get_value_text());
        let new_bytes = entry.state.content.get_text_bytes();
        entry.is_referenced = old_bytes > 0;
        if old_bytes == 0 && new_bytes > 0 {
            self.eviction_queue.push_back(key_hash);
        }
        self.text_bytes = self.text_bytes + new_bytes - old_bytes;
    }

    fn evict_text(&mut self, budget_bytes: usize) {
        while self.text_bytes > budget_bytes
            && let Some(key_hash) = self.eviction_queue.pop_front()
        {
            let entry = self.entries.entry(key_hash).or_default();
            if std::mem::take(&mut entry.is_referenced) {
                self.eviction_queue.push_back(key_hash);
            } else {
                self.text_bytes -= entry.state.content.get_text_bytes();
                entry.state.content = entry.state.content.to_digest();
            }
        }
    }
}

/// The expected state of a site whose log holds exactly the lines applied here, at positions 1, 2, 3 and so on.
#[derive(Serialize, Deserialize)]
pub struct PreloadModel {
    seed: u64,
    text_budget_bytes: usize,
    last_position: u64,
    partitions: [Partition; PARTITION_COUNT],
    sample: Sample,
    pub catalog: Catalog,
}

impl PreloadModel {
    /// `seed` selects the sampled keys.
    pub fn new(seed: u64) -> Self {
        Self::with_text_budget(seed, TEXT_BUDGET_BYTES)
    }

    pub(super) fn with_text_budget(seed: u64, text_budget_bytes: usize) -> Self {
        let (partitions, sample, catalog) = Default::default();
        Self { seed, text_budget_bytes, last_position: 0, partitions, sample, catalog }
    }

    /// Replaces the empty catalog. Call this before the first line is applied.
    pub fn with_catalog(self, catalog: Catalog) -> Self {
        Self { catalog, ..self }
    }

    /// Applies the next lines of the history, in parallel.
    pub fn apply_lines(&mut self, lines: &[TraceLine<'_>]) {
        let writes: Vec<_> = (self.last_position + 1..)
            .zip(lines)
            .map(|(position, line)| (self.hash_key(&line.collection, &line.id), position, line))
            .collect();
        self.last_position += lines.len() as u64;
        for &(key_hash, position, line) in &writes {
            self.sample.apply_write(key_hash, position, line);
        }
        let update_partition = |(index, partition): (usize, &mut Partition)| {
            for &(key_hash, position, line) in writes.iter().filter(|write| get_partition_index(write.0) == index) {
                partition.apply_write(key_hash, position, line);
            }
            partition.evict_text(self.text_budget_bytes / PARTITION_COUNT);
        };
        rayon::join(
            || self.partitions.par_iter_mut().enumerate().for_each(update_partition),
            || self.catalog.apply_lines(lines),
        );
    }

    /// Counts a write to a reserved collection, which no request of the lab reads.
    pub fn skip_position(&mut self) {
        self.last_position += 1;
    }

    /// Leaves the next `count` positions to entries of attachments.
    pub fn skip_positions(&mut self, count: u64) {
        self.last_position += count;
    }

    /// The position of the last preloaded write: the `after` of the first page of changes that the lab collects.
    pub fn get_last_position(&self) -> u64 {
        self.last_position
    }

    /// Returns 1,000 uniformly sampled keys, deleted ones included, or all keys if there are fewer.
    pub fn list_sampled_keys(&self) -> Vec<Key> {
        self.sample.records.values().map(|record| record.key.clone()).collect()
    }

    /// Adds the model to the record of `run_directory`. One shard of a run does so.
    pub fn save(&self, run_directory: &Path) -> Result<()> {
        let directory = get_record_directory(run_directory);
        let path = directory.join(FILE_NAME);
        let write_file = || -> Result<()> {
            fs::create_dir_all(&directory)?;
            let mut file = File::create(&path)?;
            file.write_all(&[FORMAT_VERSION])?;
            let mut encoder = zstd::Encoder::new(file, COMPRESSION_LEVEL)?;
            encoder.include_checksum(true)?;
            postcard::to_io(self, BufWriter::new(&mut encoder))?.flush()?;
            Ok(encoder.finish()?.sync_all()?)
        };
        write_file().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Loads the model from the record of `run_directory`. A record without one describes an empty preload.
    pub fn load(run_directory: &Path) -> Result<Self> {
        let path = get_record_directory(run_directory).join(FILE_NAME);
        if !path.exists() {
            return Ok(Self::new(0));
        }
        let read_file = || -> Result<Self> {
            let bytes = fs::read(&path)?;
            let (&version, compressed) = bytes.split_first().context("the file is empty")?;
            ensure!(version == FORMAT_VERSION, "format version {version} is not {FORMAT_VERSION}");
            Ok(postcard::from_bytes(&zstd::decode_all(compressed).context("the file is corrupt")?)?)
        };
        read_file().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn get_state(&self, key: &Key) -> RecordState {
        if let Some(record) = self.get_sampled_record(key) {
            return record.state.clone();
        }
        let key_hash = self.hash_key(&key.collection, &key.id);
        let entry = self.partitions[get_partition_index(key_hash)].entries.get(&key_hash);
        entry.map(|entry| entry.state.clone()).unwrap_or_default()
    }

    pub fn get_sampled_record(&self, key: &Key) -> Option<&SampledRecord> {
        self.sample.records.get(&self.hash_key(&key.collection, &key.id))
    }

    /// Among 3 million keys, two hashes collide in one of 4 million runs.
    fn hash_key(&self, collection: &str, id: &str) -> u64 {
        xxh3_64_with_seed(id.as_bytes(), xxh3_64_with_seed(collection.as_bytes(), self.seed))
    }
}

fn get_partition_index(key_hash: u64) -> usize {
    (key_hash % PARTITION_COUNT as u64) as usize
}
