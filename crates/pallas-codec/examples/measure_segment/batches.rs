//! Compares the sizes of short runs of the log: single writes, tail batches and seals.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use pallas_codec::block::{Dictionary, encode_rows};
use pallas_codec::entry::LogEntry;

use crate::measure_cpu_seconds;
use crate::trace::read_entries;

const MAX_BATCH_COUNT: usize = 200;
const TRAINING_WRITE_COUNT: usize = 4_000;
const ZSTD_DICTIONARY_SIZE: usize = 64 << 10;

#[derive(clap::Args)]
pub struct Options {
    /// The last writes of this much of the trace are measured.
    #[arg(long, default_value = "200MB")]
    history_bytes: ByteSize,
    #[arg(long, value_delimiter = ',', default_values_t = [1, 8, 64, 512, 18_000])]
    write_counts: Vec<usize>,
    /// The command that prints the trace.
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

pub fn measure_batches(options: &Options) -> Result<()> {
    let mut entries = Vec::new();
    let trace_size = read_entries(&options.command, options.history_bytes.0 as usize, |entry| entries.push(entry))?;
    println!("trace: {} bytes per write", trace_size / entries.len().max(1));
    let (training, measured) = entries.split_at_checked(TRAINING_WRITE_COUNT).context("the trace is too short")?;
    let samples: Vec<_> = training.iter().map(postcard::to_stdvec).collect::<Result<_, _>>()?;
    let mut trained =
        zstd::bulk::Compressor::with_dictionary(3, &zstd::dict::from_samples(&samples, ZSTD_DICTIONARY_SIZE)?)?;
    for &write_count in &options.write_counts {
        let mut batches: Vec<_> = measured.rchunks_exact(write_count).take(MAX_BATCH_COUNT).map(Vec::from).collect();
        batches.iter_mut().for_each(|batch| batch.sort_by(|left, right| left.key.cmp(&right.key)));
        println!("{write_count} writes:");
        print_cost("zstd -3", &batches, |batch| Ok(encode_rows(batch)))?;
        print_cost("zstd -9", &batches, |batch| Ok(zstd::bulk::compress(&postcard::to_stdvec(batch)?, 9)?))?;
        print_cost("zstd -3, trained", &batches, |batch| Ok(trained.compress(&postcard::to_stdvec(batch)?)?))?;
        print_cost("block", &batches, |batch| Ok(Dictionary::default().encode_block(batch)))?;
    }
    Ok(())
}

pub fn print_cost(
    name: &str,
    batches: &[Vec<LogEntry>],
    mut encode_batch: impl FnMut(&[LogEntry]) -> Result<Vec<u8>>,
) -> Result<()> {
    let (size, seconds) =
        measure_cpu_seconds(|| batches.iter().map(|batch| Ok(encode_batch(batch)?.len())).sum::<Result<usize>>());
    let write_count = batches.iter().map(Vec::len).sum::<usize>() as f64;
    println!("  {name}: {:.0} bytes and {:.0} µs per write", size? as f64 / write_count, 1e6 * seconds / write_count);
    Ok(())
}
