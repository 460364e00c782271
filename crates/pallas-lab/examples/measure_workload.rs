//! Measures a generated history: its shape, and its size under the reference compressors of README.md.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use anyhow::Result;
use bytesize::ByteSize;
use clap::Parser;
use pallas_lab::workload::{Generator, GeneratorOptions, Profile, TraceLine, TraceReader};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

const BLOCK_BYTES: usize = 8 << 20;
const DAY_MS: i64 = 86_400_000;

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_enum, default_value_t)]
    profile: Profile,
    #[arg(long, default_value_t = 3_000_000)]
    records: u64,
    #[arg(long, default_value = "20GB")]
    history_bytes: ByteSize,
    #[arg(long, default_value_t = 600)]
    devices: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of 8 MB blocks from which each compressed size is extrapolated
    #[arg(long, default_value_t = 4)]
    sample_blocks: usize,
}

#[derive(Default)]
struct Shape {
    write_count: u64,
    time_range_ms: Option<(i64, i64)>,
    writes_by_key: HashMap<u64, u64>,
    writes_by_device: HashMap<u64, u64>,
    writes_by_op: BTreeMap<&'static str, u64>,
}

impl Shape {
    fn count_line(&mut self, key_hash: u64, line: &TraceLine<'_>) {
        self.write_count += 1;
        self.time_range_ms.get_or_insert((line.time_ms, 0)).1 = line.time_ms;
        *self.writes_by_key.entry(key_hash).or_default() += 1;
        *self.writes_by_device.entry(line.device.into()).or_default() += 1;
        *self.writes_by_op.entry(line.op.as_str()).or_default() += 1;
    }

    fn print_summary(&self, history_bytes: u64) {
        let (first_ms, last_ms) = self.time_range_ms.unwrap_or_default();
        let (write_count, record_count) = (self.write_count as f64, self.writes_by_key.len() as f64);
        println!("{write_count} writes, {record_count} records, {} days", (last_ms - first_ms) / DAY_MS);
        println!(
            "{:.0} bytes a write, {:.2} versions a record",
            history_bytes as f64 / write_count,
            write_count / record_count
        );
        let maxima = [("hottest key", &self.writes_by_key), ("hottest device", &self.writes_by_device)]
            .map(|(name, counts)| (name, counts.values().copied().max().unwrap_or(0)));
        for (name, count) in self.writes_by_op.clone().into_iter().chain(maxima) {
            println!("{name}: {:.1}% of writes", 100.0 * count as f64 / write_count);
        }
    }
}

fn print_compression(name: &str, blocks: &[&[u8]], level: i32, history_bytes: u64) -> Result<()> {
    let sizes = blocks.par_iter().map(|block| Ok(zstd::bulk::compress(block, level)?.len()));
    let ratio = blocks.iter().map(|block| block.len()).sum::<usize>() as f64 / sizes.sum::<Result<usize>>()? as f64;
    println!("{name}, zstd -{level}: ratio {ratio:.2}, {:.3} GB", history_bytes as f64 / ratio / 1e9);
    Ok(())
}

fn main() -> Result<()> {
    let Arguments { profile, records, history_bytes: ByteSize(history_bytes), devices, seed, sample_blocks } =
        Arguments::parse();
    let start_time = Instant::now();
    let generator = Generator::new(&GeneratorOptions { profile, records, history_bytes, devices, seed })?;
    let mut reader = TraceReader::new(generator, history_bytes);
    let key_sampling_interval = history_bytes.div_ceil((sample_blocks * BLOCK_BYTES) as u64);
    let (mut shape, mut sampled_lines, mut middle_chunks) = (Shape::default(), Vec::new(), Vec::new());
    let (mut consumed_bytes, mut analysis_seconds) = (0, 0.0);
    while let Some(chunk) = reader.read_history_chunk()? {
        let analysis_start_time = Instant::now();
        for line in chunk.parse_lines()? {
            let key_hash = xxh3_64(line.id.as_bytes());
            shape.count_line(key_hash, &line);
            if key_hash.is_multiple_of(key_sampling_interval) {
                sampled_lines.push((line.to_key(), serde_json::to_string(&line)? + "\n"));
            }
        }
        consumed_bytes += chunk.as_bytes().len() as u64;
        if consumed_bytes > history_bytes / 2 && middle_chunks.len() < sample_blocks {
            middle_chunks.push(chunk);
        }
        analysis_seconds += analysis_start_time.elapsed().as_secs_f64();
    }
    println!(
        "generated at {:.0} MB/s",
        consumed_bytes as f64 / 1e6 / (start_time.elapsed().as_secs_f64() - analysis_seconds)
    );
    shape.print_summary(history_bytes);

    let middle_blocks: Vec<_> = middle_chunks.iter().map(|chunk| chunk.as_bytes()).collect();
    print_compression("log order", &middle_blocks, 3, history_bytes)?;
    print_compression("log order", &middle_blocks, 19, history_bytes)?;
    sampled_lines.sort_by(|left, right| left.0.cmp(&right.0));
    let grouped: String = sampled_lines.into_iter().map(|(_, text)| text).collect();
    print_compression(
        "versions together",
        &grouped.as_bytes().chunks(BLOCK_BYTES).collect::<Vec<_>>(),
        19,
        history_bytes,
    )
}
