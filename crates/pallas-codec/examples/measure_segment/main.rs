//! Measures the size and the coding speed of a trace as one segment. docs/performance.md has the commands.

mod backlogs;
mod batches;
mod blocks;
mod columns;
mod trace;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Parser;
use pallas_codec::block::{self, ColumnReport, Dictionary, DictionaryBuilder};
use rayon::prelude::*;

use self::blocks::read_block;

/// 50 Mbit/s.
const LINK_BYTES_PER_SECOND: f64 = 6.25e6;

#[derive(Parser)]
enum Command {
    /// Sorts a trace into blocks.
    Sort(blocks::Options),
    /// Trains the dictionary of sorted blocks, encodes them, and verifies the round trip.
    Measure(Options),
    /// Compares compressors on short runs of a trace.
    Batches(batches::Options),
    /// Compares compressors on the backlogs of an outage.
    Backlogs(backlogs::Options),
}

#[derive(clap::Args)]
struct Options {
    #[arg(required = true)]
    blocks: Vec<PathBuf>,
    /// Replaces the choice that a server makes by the segment's size.
    #[arg(long)]
    models: Option<Models>,
    /// Keeps the dictionary in this file, and reuses it if it exists. A profiler then sees no training.
    #[arg(long)]
    dictionary: Option<PathBuf>,
    /// Encode one block in this many, and extrapolate.
    #[arg(long, default_value_t = 1)]
    stride: usize,
    /// List this many of the largest columns.
    #[arg(long)]
    columns: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Models {
    NoDictionary,
    Adaptive,
    Static,
}

struct Measurement {
    trace_size: f64,
    size: f64,
    section_count: f64,
    encoding_seconds: f64,
    decoding_seconds: f64,
    /// The decoding that a rebuild waits for: the headers of static sections, and all of any other block.
    ingest_seconds: f64,
    columns: Vec<ColumnReport>,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Sort(options) => blocks::write_blocks(&options),
        Command::Batches(options) => batches::measure_batches(&options),
        Command::Backlogs(options) => backlogs::measure_backlogs(&options),
        Command::Measure(options) => measure_segment(&options),
    }
}

fn measure_segment(options: &Options) -> Result<()> {
    let read_sizes = |path: &PathBuf| read_block(path).map(|block| (block.trace_size, block.raw_size));
    let (trace_sizes, raw_sizes): (Vec<usize>, Vec<usize>) =
        options.blocks.par_iter().map(read_sizes).collect::<Result<_>>()?;
    let trace_size = trace_sizes.iter().sum::<usize>() as f64;
    let encoded = train_dictionary(options, raw_sizes.iter().sum::<usize>() as u64)?;
    let start = cpu_time::ProcessTime::now();
    let dictionary = encoded.as_deref().map(Dictionary::decode).transpose()?.unwrap_or_default();
    let dictionary_seconds = start.elapsed().as_secs_f64();

    let paths = options.blocks.par_iter().skip(options.stride / 2).step_by(options.stride);
    let results: Vec<_> = paths.map(|path| measure_block(path, &dictionary, options)).collect::<Result<_>>()?;
    let scale = trace_size / results.iter().map(|result| result.trace_size).sum::<f64>();
    let sum_field = |get_field: fn(&Measurement) -> f64| scale * results.iter().map(get_field).sum::<f64>();
    let size = sum_field(|result| result.size) + encoded.map_or(0, |encoded| encoded.len()) as f64;
    let decoding_seconds = sum_field(|result| result.decoding_seconds);
    let ingest_seconds = dictionary_seconds + sum_field(|result| result.ingest_seconds);
    println!(
        "trace {:.1} MB, stored {:.3} MB, encoding {:.1} MB/s, decoding {:.0} MB/s, {:.1} ms a section",
        trace_size / 1e6,
        size / 1e6,
        trace_size / 1e6 / sum_field(|result| result.encoding_seconds),
        trace_size / 1e6 / (dictionary_seconds + decoding_seconds),
        1e3 * decoding_seconds / sum_field(|result| result.section_count),
    );
    let core_count = ingest_seconds / (size / LINK_BYTES_PER_SECOND);
    println!(
        "rebuild: {ingest_seconds:.2} core-s, {dictionary_seconds:.2} of them for the dictionary; {core_count:.2} cores at 50 Mbit/s"
    );
    if let Some(count) = options.columns {
        columns::print_columns(&Vec::from_iter(results.into_iter().flat_map(|result| result.columns)), count);
    }
    Ok(())
}

fn train_dictionary(options: &Options, raw_size: u64) -> Result<Option<Vec<u8>>> {
    if let Some(path) = options.dictionary.as_ref().filter(|path| path.exists()) {
        return Ok(Some(std::fs::read(path)?));
    }
    let builder = match options.models {
        None if raw_size >= block::MIN_DICTIONARY_SEGMENT_SIZE => DictionaryBuilder::new(raw_size),
        None | Some(Models::NoDictionary) => return Ok(None),
        Some(models) => DictionaryBuilder::new(raw_size).with_sections(models == Models::Static),
    };
    let add_block =
        |path: &PathBuf| read_block(path).map(|block| measure_cpu_seconds(|| builder.add_entries(&block.entries)).1);
    let scanning_seconds = options.blocks.par_iter().map(add_block).sum::<Result<f64>>()?;
    let start = cpu_time::ProcessTime::now();
    let encoded = builder.finish();
    print!("dictionary: {scanning_seconds:.1} + {:.1} core-s", start.elapsed().as_secs_f64());
    for (name, size) in block::measure_dictionary_tables(&encoded)? {
        print!(", {name} {:.3}", size as f64 / 1e6);
    }
    println!(" MB");
    options.dictionary.iter().try_for_each(|path| std::fs::write(path, &encoded))?;
    Ok(Some(encoded))
}

fn measure_block(path: &Path, dictionary: &Dictionary, options: &Options) -> Result<Measurement> {
    let blocks::Block { trace_size, entries, .. } = read_block(path)?;
    let (encoded, encoding_seconds) = measure_cpu_seconds(|| dictionary.encode_block(&entries));
    let sections = block::split_sections(&encoded)?;
    let visit_headers = |section: &bytes::Bytes| dictionary.visit_section_headers(section, &mut |_| {});
    let (header_result, header_seconds) = measure_cpu_seconds(|| sections.iter().flatten().try_for_each(visit_headers));
    let (result, decoding_seconds) = measure_cpu_seconds(|| dictionary.visit_entries(&encoded, &mut drop));
    header_result.and(result)?;
    ensure!(dictionary.decode_block(&encoded)? == entries, "{} decoded to different entries", path.display());
    Ok(Measurement {
        trace_size: trace_size as f64,
        size: encoded.len() as f64,
        section_count: sections.as_ref().map_or(1, Vec::len) as f64,
        encoding_seconds,
        decoding_seconds,
        ingest_seconds: if sections.is_some() { header_seconds } else { decoding_seconds },
        columns: options.columns.map(|_| dictionary.report_columns(&entries)).unwrap_or_default(),
    })
}

fn measure_cpu_seconds<T>(operation: impl FnOnce() -> T) -> (T, f64) {
    let start = cpu_time::ThreadTime::now();
    (operation(), start.elapsed().as_secs_f64())
}
