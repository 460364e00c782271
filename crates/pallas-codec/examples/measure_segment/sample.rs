//! Draws evenly spaced key ranges from the segment that holds a whole trace, without holding the trace in memory.

use std::path::{Path, PathBuf};

use anyhow::Result;
use bytesize::ByteSize;
use pallas_codec::block::{TARGET_BLOCK_RAW_SIZE, get_raw_size};
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use serde::{Deserialize, Serialize};

use crate::trace::read_entries;

/// The first pass records one sort key per this many raw bytes.
const MARK_INTERVAL: usize = 16 << 10;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long)]
    output_directory: PathBuf,
    #[arg(long, default_value = "20GB")]
    history_bytes: ByteSize,
    #[arg(long, default_value_t = 24)]
    sample_count: usize,
    /// The raw size of each sample.
    #[arg(long, default_value_t = ByteSize(TARGET_BLOCK_RAW_SIZE as u64))]
    sample_size: ByteSize,
    /// The command that prints the trace. It is run twice.
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

/// Consecutive entries of a segment.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    /// The trace size and the raw size of the part of the segment that this sample represents.
    pub represented_trace_size: usize,
    pub represented_raw_size: usize,
    pub entries: Vec<LogEntry>,
}

pub fn read_sample(path: &Path) -> Result<Sample> {
    Ok(postcard::from_bytes(&zstd::decode_all(std::fs::File::open(path)?)?)?)
}

pub fn write_samples(options: &Options) -> Result<()> {
    let history_size = options.history_bytes.0 as usize;
    let (mut marks, mut raw_size) = (Vec::<(RecordKey, WritePosition)>::new(), 0);
    let trace_size = read_entries(&options.command, history_size, |entry| {
        raw_size += get_raw_size(&entry);
        marks.resize(raw_size.div_ceil(MARK_INTERVAL), (entry.key, entry.position));
    })?;
    marks.sort_unstable();

    let sample_size = options.sample_size.0 as usize;
    let sample_count = options.sample_count.min(raw_size.div_ceil(sample_size));
    let get_mark = |index: usize| marks.get(index).map(|(key, position)| (key, *position));
    let starts = (0..sample_count).map(|index| index * marks.len() / sample_count);
    let bounds: Vec<_> = starts.map(|start| (get_mark(start), get_mark(start + sample_size / MARK_INTERVAL))).collect();
    let mut samples = vec![Vec::new(); sample_count];
    read_entries(&options.command, history_size, |entry| {
        let sort_key = (&entry.key, entry.position);
        let index = bounds[1..].partition_point(|(start, _)| *start <= Some(sort_key));
        if bounds[index].1.is_none_or(|end| sort_key < end) {
            samples[index].push(entry);
        }
    })?;

    std::fs::create_dir_all(&options.output_directory)?;
    for (index, mut entries) in samples.into_iter().enumerate() {
        entries.sort_by(|left, right| left.key.cmp(&right.key));
        let (represented_trace_size, represented_raw_size) = (trace_size / sample_count, raw_size / sample_count);
        let serialized = postcard::to_stdvec(&Sample { represented_trace_size, represented_raw_size, entries })?;
        let path = options.output_directory.join(format!("{index:02}.sample"));
        std::fs::write(path, zstd::bulk::compress(&serialized, 1)?)?;
    }
    Ok(())
}
