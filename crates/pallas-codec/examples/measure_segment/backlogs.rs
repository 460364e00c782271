//! Compares compressors on the backlogs of an outage: each device's alone, and several devices' as one bundle.

use anyhow::Result;
use bytesize::ByteSize;
use pallas_codec::block::Dictionary;
use pallas_codec::entry::{LogEntry, WritePosition};

use crate::batches::print_cost;
use crate::trace::read_entries;

/// About the writes of the default profile that fit into one turn.
const TURN_WRITE_COUNT: usize = 1_100;
const MEASURED_WRITE_COUNT: usize = 48_000;

#[derive(clap::Args)]
pub struct Options {
    /// The outage ends after this much of the trace.
    #[arg(long, default_value = "2GB")]
    history_bytes: ByteSize,
    #[arg(long, default_value_t = 290_000)]
    outage_write_count: usize,
    #[arg(long, value_delimiter = ',', default_values_t = [500, 1_000, 2_000, 4_000, 8_000, 16_000])]
    bundle_write_counts: Vec<usize>,
    /// The command that prints the trace.
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

pub fn measure_backlogs(options: &Options) -> Result<()> {
    let mut entries = Vec::new();
    read_entries(&options.command, options.history_bytes.0 as usize, |entry| entries.push(entry))?;
    entries.drain(..entries.len().saturating_sub(options.outage_write_count));
    entries.sort_by_key(|entry| entry.write_id);
    entries.truncate(MEASURED_WRITE_COUNT);
    entries.iter_mut().zip(1..).for_each(|(entry, position)| entry.position = WritePosition(position));

    let backlogs = entries.chunk_by(|left, right| left.device == right.device);
    println!("turns:");
    compare_compressors(backlogs.flat_map(|backlog| backlog.chunks(TURN_WRITE_COUNT)), &[3, 6, 9, 12, 16])?;
    for &write_count in &options.bundle_write_counts {
        println!("bundles of {write_count} writes:");
        compare_compressors(entries.chunks(write_count), &[3, 9])?;
    }
    Ok(())
}

fn compare_compressors<'a>(runs: impl Iterator<Item = &'a [LogEntry]>, zstd_levels: &[i32]) -> Result<()> {
    let mut runs = Vec::from_iter(runs.map(Vec::from));
    for &level in zstd_levels {
        print_cost(&format!("zstd -{level}"), &runs, |run| {
            Ok(zstd::bulk::compress(&postcard::to_stdvec(run)?, level)?)
        })?;
    }
    runs.iter_mut().for_each(|run| run.sort_by(|left, right| left.key.cmp(&right.key)));
    print_cost("zstd -6, by key", &runs, |run| Ok(zstd::bulk::compress(&postcard::to_stdvec(run)?, 6)?))?;
    print_cost("block", &runs, |run| Ok(Dictionary::default().encode_block(run)))?;
    let dictionary = Dictionary::default();
    print_cost("block, reusing plans, verified", &runs, |run| {
        let block = dictionary.encode_block(run);
        dictionary.decode_block(&block)?;
        Ok(block)
    })
}
