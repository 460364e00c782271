//! Estimates the size and the coding speed of a trace as one segment. docs/formats/segment.md has the commands.

mod batches;
mod columns;
mod sample;
mod trace;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use pallas_codec::block::{self, ColumnReport, Dictionary};
use rayon::prelude::*;

#[derive(Parser)]
enum Command {
    /// Draws samples from a trace, and trains its dictionary.
    Sample(sample::Options),
    /// Encodes the first block of each sample, verifies the round trip, and extrapolates to the whole trace.
    Measure(Options),
    /// Compares compressors on short runs of a trace.
    Batches(batches::Options),
}

#[derive(clap::Args)]
struct Options {
    #[arg(required = true)]
    samples: Vec<PathBuf>,
    /// The dictionary of the trace. The reported size of the blocks does not include it.
    #[arg(long)]
    dictionary: Option<PathBuf>,
    /// The raw size of a block.
    #[arg(long, default_value_t = ByteSize(block::TARGET_BLOCK_RAW_SIZE as u64))]
    block_size: ByteSize,
    /// Decode each block this many extra times, for a profiler.
    #[arg(long, default_value_t = 0)]
    extra_decodes: usize,
    /// List this many of the largest columns.
    #[arg(long)]
    columns: Option<usize>,
}

/// The figures of the part of the trace that one sample represents.
struct Measurement {
    trace_size: f64,
    row_size: f64,
    size: f64,
    encoding_seconds: f64,
    decoding_seconds: f64,
    columns: Vec<ColumnReport>,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Sample(options) => sample::write_samples(&options),
        Command::Batches(options) => batches::measure_batches(&options),
        Command::Measure(options) => measure_samples(&options),
    }
}

fn measure_samples(options: &Options) -> Result<()> {
    let dictionary = options.dictionary.as_deref().map(read_dictionary).transpose()?.unwrap_or_default();
    let results: Vec<_> =
        options.samples.par_iter().map(|path| measure_sample(path, &dictionary, options)).collect::<Result<_>>()?;
    let sum_field = |get_field: fn(&Measurement) -> f64| results.iter().map(get_field).sum::<f64>();
    let (trace_mb, size_mb) = (sum_field(|result| result.trace_size) / 1e6, sum_field(|result| result.size) / 1e6);
    println!(
        "trace {trace_mb:.1} MB, zstd -3 {:.3} MB, blocks {size_mb:.3} MB, ratio {:.2}, encoding {:.1} MB/s, decoding {:.0} MB/s",
        sum_field(|result| result.row_size) / 1e6,
        trace_mb / size_mb,
        trace_mb / sum_field(|result| result.encoding_seconds),
        trace_mb / sum_field(|result| result.decoding_seconds),
    );
    if let Some(count) = options.columns {
        columns::print_columns(&Vec::from_iter(results.into_iter().flat_map(|result| result.columns)), count);
    }
    Ok(())
}

fn read_dictionary(path: &Path) -> Result<Dictionary> {
    let encoded = std::fs::read(path)?;
    let (dictionary, seconds) = measure_cpu_seconds(|| Dictionary::decode(&encoded));
    println!("dictionary {:.3} MB, decoded in {seconds:.2} s", encoded.len() as f64 / 1e6);
    Ok(dictionary?)
}

fn measure_sample(path: &Path, dictionary: &Dictionary, options: &Options) -> Result<Measurement> {
    let sample = sample::read_sample(path)?;
    let entries = block::split_blocks(&sample.entries, options.block_size.0 as usize).next().unwrap_or_default();
    let raw_size: usize = entries.iter().map(block::get_raw_size).sum();
    let (encoded, encoding_seconds) = measure_cpu_seconds(|| dictionary.encode_block(entries));
    let (decoded, decoding_seconds) = measure_cpu_seconds(|| dictionary.decode_block(&encoded));
    ensure!(decoded? == entries, "{} decoded to different entries", path.display());
    (0..options.extra_decodes).try_for_each(|_| dictionary.decode_block(&encoded).map(drop))?;
    let scale = sample.represented_raw_size as f64 / raw_size as f64;
    Ok(Measurement {
        trace_size: sample.represented_trace_size as f64,
        row_size: scale * block::encode_rows(entries).len() as f64,
        size: scale * encoded.len() as f64,
        encoding_seconds: scale * encoding_seconds,
        decoding_seconds: scale * decoding_seconds,
        columns: options.columns.map(|_| dictionary.report_columns(entries)).unwrap_or_default(),
    })
}

fn measure_cpu_seconds<T>(operation: impl FnOnce() -> T) -> (T, f64) {
    let start = cpu_time::ThreadTime::now();
    (operation(), start.elapsed().as_secs_f64())
}
