//! Measures the size and the coding speed of a trace as one segment. The whole trace is held in memory.

mod trace;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use pallas_codec::block::{self, ColumnReport};
use pallas_codec::entry::LogEntry;
use rayon::prelude::*;

/// Reads a trace from standard input, encodes it as one segment, and verifies the round trip.
#[derive(Parser)]
struct Options {
    /// The raw size of a block, in MiB. Each value is measured.
    #[arg(long, value_delimiter = ',', default_values_t = [block::TARGET_BLOCK_RAW_SIZE >> 20])]
    block_mib: Vec<usize>,
    /// List this many of the largest columns.
    #[arg(long, default_value_t = 0)]
    columns: usize,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let (mut entries, trace_size) = trace::read_entries(std::io::stdin().lock())?;
    entries.par_sort_by(|left, right| left.key.cmp(&right.key));
    println!("trace: {trace_size} bytes, {} writes", entries.len());
    for &block_mib in &options.block_mib {
        let blocks = split_blocks(&entries, block_mib << 20);
        let row_size: usize = blocks.par_iter().map(|entries| block::encode_rows(entries).len()).sum();
        println!("{} blocks of {block_mib} MiB; rows under zstd -3: {row_size} bytes", blocks.len());
        measure_blocks(&blocks, trace_size)?;
        if options.columns > 0 {
            print_columns(&blocks, options.columns);
        }
    }
    Ok(())
}

fn split_blocks(entries: &[LogEntry], block_size: usize) -> Vec<&[LogEntry]> {
    let mut raw_size = 0;
    let is_last = |entry: &LogEntry| {
        raw_size = if raw_size >= block_size { 0 } else { raw_size } + block::get_raw_size(entry);
        raw_size >= block_size
    };
    entries.split_inclusive(is_last).collect()
}

fn measure_blocks(blocks: &[&[LogEntry]], trace_size: usize) -> Result<()> {
    let measure_block = |entries: &&[LogEntry]| {
        let (encoded, encoding_time) = measure_time(|| block::encode_columns(entries));
        let (decoded, decoding_time) = measure_time(|| block::decode_block(&encoded));
        ensure!(decoded? == *entries, "a block decoded to different entries");
        Ok((encoded.len(), encoding_time, decoding_time))
    };
    let results: Vec<_> = blocks.par_iter().map(measure_block).collect::<Result<_>>()?;
    let size: usize = results.iter().map(|result| result.0).sum();
    let compute_speed = |time: Duration| trace_size as f64 / 1e6 / time.as_secs_f64();
    println!(
        "  {size} bytes, ratio {:.2}; per thread, encoding {:.1} MB/s and decoding {:.0} MB/s",
        trace_size as f64 / size as f64,
        compute_speed(results.iter().map(|result| result.1).sum()),
        compute_speed(results.iter().map(|result| result.2).sum()),
    );
    Ok(())
}

fn measure_time<T>(operation: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (operation(), start.elapsed())
}

fn print_columns(blocks: &[&[LogEntry]], count: usize) {
    let reports: Vec<ColumnReport> = blocks.par_iter().flat_map(|entries| block::report_columns(entries)).collect();
    print_groups(&reports, count, |report| report.name.clone());
    print_groups(&reports, count, |report| format!("{}:{}", report.path, report.name));
}

/// Prints the `count` largest groups of columns, each with the plan of its largest column.
fn print_groups(reports: &[ColumnReport], count: usize, get_label: impl Fn(&ColumnReport) -> String) {
    let mut groups: BTreeMap<String, (f64, usize, &ColumnReport)> = BTreeMap::new();
    for report in reports {
        let (bytes, cell_count, largest) = groups.entry(get_label(report)).or_insert((0.0, 0, report));
        *bytes += report.bytes;
        *cell_count += report.cell_count;
        if report.bytes > largest.bytes {
            *largest = report;
        }
    }
    let total_bytes: f64 = reports.iter().map(|report| report.bytes).sum();
    let mut groups = Vec::from_iter(groups);
    groups.sort_by(|(_, left), (_, right)| right.0.total_cmp(&left.0));
    println!("\n     bytes  share      cells  bits/cell  column");
    for (label, (bytes, cell_count, largest)) in groups.into_iter().take(count) {
        let (share, cell_bits) = (100.0 * bytes / total_bytes, 8.0 * bytes / cell_count as f64);
        println!("{bytes:10.0} {share:5.1}% {cell_count:10} {cell_bits:10.2}  {label} ({})", largest.plan);
    }
}
