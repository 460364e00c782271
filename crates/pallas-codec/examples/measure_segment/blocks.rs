//! Sorts a trace into the blocks of one segment, and keeps each in a file.

use std::path::{Path, PathBuf};

use anyhow::Result;
use bytesize::ByteSize;
use pallas_codec::block::{TARGET_BLOCK_RAW_SIZE, get_raw_size, split_blocks};
use pallas_codec::entry::LogEntry;
use rayon::prelude::*;

use crate::trace::read_entries;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long)]
    output_directory: PathBuf,
    /// This much of the trace is read, and held in memory.
    #[arg(long, default_value = "20GB")]
    history_bytes: ByteSize,
    /// The command that prints the trace.
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

#[derive(serde::Deserialize)]
pub struct Block {
    /// The block's share of the trace.
    pub trace_size: usize,
    pub raw_size: usize,
    pub entries: Vec<LogEntry>,
}

pub fn read_block(path: &Path) -> Result<Block> {
    Ok(postcard::from_bytes(&zstd::decode_all(std::fs::File::open(path)?)?)?)
}

pub fn write_blocks(options: &Options) -> Result<()> {
    let mut entries = Vec::new();
    let trace_size = read_entries(&options.command, options.history_bytes.0 as usize, |entry| entries.push(entry))?;
    entries.par_sort_unstable_by(|left, right| (&left.key, left.position).cmp(&(&right.key, right.position)));
    let trace_ratio = trace_size as f64 / entries.iter().map(get_raw_size).sum::<usize>() as f64;
    std::fs::create_dir_all(&options.output_directory)?;
    Vec::from_iter(split_blocks(&entries, TARGET_BLOCK_RAW_SIZE)).par_iter().enumerate().try_for_each(
        |(index, entries)| {
            let raw_size: usize = entries.iter().map(get_raw_size).sum();
            let serialized = postcard::to_stdvec(&((raw_size as f64 * trace_ratio) as usize, raw_size, entries))?;
            let path = options.output_directory.join(format!("{index:05}.block"));
            Ok(std::fs::write(path, zstd::bulk::compress(&serialized, 1)?)?)
        },
    )
}
