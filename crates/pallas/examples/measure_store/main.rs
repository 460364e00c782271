//! Measures the server's record store without a network. docs/performance.md has the commands and the results.
//!
//! Each subcommand is a process of its own, so that its peak memory is its own.

mod load;
mod merge;
mod reads;
#[path = "../../src/import/trace.rs"]
mod trace;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Parser, Subcommand};
use pallas_codec::cipher::DataKey;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_codec::keyring::Keyring;
use pallas_server::store::{RecordStore, SegmentListing};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

#[derive(Parser)]
struct Arguments {
    /// Holds the store, the stripes and the expected answers
    directory: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Bulk-loads a generated history
    Load(load::LoadOptions),
    /// Deletes the store, ingests all stripes, and reads
    Rebuild,
    /// Opens the existing store, and reads
    Reopen,
    /// Merges the newest entries into one segment of each given raw size, and discards it
    Merge { raw_sizes: Vec<ByteSize> },
    /// Merges all segments, or continues that
    FullMerge(merge::MergeOptions),
}

/// What `load` leaves for the other subcommands.
#[derive(Serialize, Deserialize)]
struct LoadSummary {
    raw_bytes: u64,
    /// The last position and the stripes of each segment.
    segments: Vec<(WritePosition, Vec<Hash>)>,
    /// Uniformly sampled keys, with the hashes of their values.
    expected_records: Vec<(RecordKey, Option<Hash>)>,
}

fn main() -> Result<()> {
    let Arguments { directory, command } = Arguments::parse();
    let [store_path, stripes_path, summary_path] = ["records", "stripes", "summary"].map(|name| directory.join(name));
    if matches!(command, Command::Rebuild) {
        std::fs::remove_dir_all(&store_path)?;
    }
    let store = RecordStore::open(store_path, &Keyring::new(DataKey([1; 32])))?;
    if let Command::Load(options) = &command {
        let summary = load::load_history(&store, &stripes_path, options)?;
        return Ok(std::fs::write(summary_path, postcard::to_stdvec(&summary)?)?);
    }

    let summary: LoadSummary = postcard::from_bytes(&std::fs::read(summary_path)?)?;
    measure_phase("ingest missing stripes", || {
        let hashes = summary.segments.iter().flat_map(|(_, stripes)| stripes).filter(|&&hash| !store.has_stripe(hash));
        let ingest_stripe =
            |hash: &Hash| Ok(store.ingest_stripe(&std::fs::read(stripes_path.join(hash.to_string()))?)?);
        hashes.par_bridge().try_for_each(ingest_stripe)
    })?;
    measure_phase("install", || install_segments(&store, &summary.segments))?;
    match command {
        Command::Merge { raw_sizes } => raw_sizes.iter().try_for_each(|size| measure_merge(&store, &summary, size.0)),
        Command::FullMerge(options) => {
            measure_phase("full merge", || merge::merge_history(&store, &directory, summary, &options))
        }
        _ => reads::measure_reads(&store, &summary),
    }
}

fn install_segments(store: &RecordStore, segments: &[(WritePosition, Vec<Hash>)]) -> Result<()> {
    let listings = segments.iter().cloned().map(|(last_position, stripes)| SegmentListing {
        last_position,
        stripes,
        has_gaps: false,
    });
    Ok(store.install_segments(&Vec::from_iter(listings))?)
}

fn measure_merge(store: &RecordStore, summary: &LoadSummary, raw_bytes: u64) -> Result<()> {
    let last = store.get_position();
    let entry_count = (last.0 as f64 * raw_bytes as f64 / summary.raw_bytes as f64).ceil() as u64;
    let positions = WritePosition(last.0.saturating_sub(entry_count) + 1)..=last;
    let built = measure_phase("merge", || Ok(store.build_segment(positions, &|_, _| Ok(()))?))?;
    load::print_segment(&built);
    Ok(())
}

/// Prints the wall time and CPU time of `phase`, and the peak memory so far.
fn measure_phase<T>(name: &str, phase: impl FnOnce() -> Result<T>) -> Result<T> {
    let (start, cpu_start) = (Instant::now(), cpu_time::ProcessTime::now());
    let output = phase()?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak_memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    println!("{name}: {:.2?}, CPU {:.2?}, peak RSS {peak_memory}", start.elapsed(), cpu_start.elapsed());
    Ok(output)
}
