//! Draws evenly spaced key ranges from the segment that holds a whole trace, without holding the trace in memory.

use std::path::{Path, PathBuf};

use anyhow::Result;
use bytesize::ByteSize;
use pallas_codec::block::{DictionaryBuilder, TARGET_BLOCK_RAW_SIZE, get_raw_size};
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use serde::{Deserialize, Serialize};

use crate::measure_cpu_seconds;
use crate::trace::read_entries;

/// The first pass records one sort key per this many raw bytes.
const MARK_INTERVAL: usize = 16 << 10;
/// The dictionary is trained from sorted runs of this raw size, as in a bulk load.
const RUN_SIZE: usize = 256 << 20;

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

struct Survey {
    marks: Vec<(RecordKey, WritePosition)>,
    raw_size: usize,
    trace_size: usize,
}

/// Reads the trace once, and writes its dictionary.
fn survey_trace(options: &Options) -> Result<Survey> {
    let (builder, mut training_seconds) = (DictionaryBuilder::new(options.history_bytes.0), 0.0);
    let mut add_run = |mut run: Vec<LogEntry>| {
        run.sort_by(|left, right| left.key.cmp(&right.key));
        training_seconds += measure_cpu_seconds(|| builder.add_entries(&run)).1;
    };
    let (mut marks, mut raw_size, mut run) = (Vec::new(), 0, Vec::new());
    let trace_size = read_entries(&options.command, options.history_bytes.0 as usize, |entry| {
        raw_size += get_raw_size(&entry);
        marks.resize_with(raw_size.div_ceil(MARK_INTERVAL), || (entry.key.clone(), entry.position));
        if raw_size % RUN_SIZE < get_raw_size(&entry) {
            add_run(std::mem::take(&mut run));
        }
        run.push(entry);
    })?;
    add_run(run);
    let (dictionary, finishing_seconds) = measure_cpu_seconds(|| builder.finish());
    println!(
        "dictionary: {} bytes, {training_seconds:.1} s to scan, {finishing_seconds:.1} s to finish",
        dictionary.len()
    );
    std::fs::write(options.output_directory.join("dictionary"), dictionary)?;
    marks.sort_unstable();
    Ok(Survey { marks, raw_size, trace_size })
}

pub fn write_samples(options: &Options) -> Result<()> {
    let history_size = options.history_bytes.0 as usize;
    std::fs::create_dir_all(&options.output_directory)?;
    let Survey { marks, raw_size, trace_size } = survey_trace(options)?;
    let sample_size = options.sample_size.0 as usize;
    let sample_count = options.sample_count.min(raw_size.div_ceil(sample_size));
    if sample_count == 0 {
        return Ok(());
    }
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

    for (index, mut entries) in samples.into_iter().enumerate() {
        entries.sort_by(|left, right| left.key.cmp(&right.key));
        let (represented_trace_size, represented_raw_size) = (trace_size / sample_count, raw_size / sample_count);
        let serialized = postcard::to_stdvec(&Sample { represented_trace_size, represented_raw_size, entries })?;
        let path = options.output_directory.join(format!("{index:02}.sample"));
        std::fs::write(path, zstd::bulk::compress(&serialized, 1)?)?;
    }
    Ok(())
}
