use std::collections::{HashMap, HashSet};

use clap::ValueEnum;
use xxhash_rust::xxh3::xxh3_64;

use super::clock::{DAY_MS, HOUR_MS};
use super::*;
use crate::workload::{Operation, TraceLine, TraceReader};

const REFERENCE_OPTIONS: GeneratorOptions = GeneratorOptions {
    profile: Profile::Field,
    records: 3_000_000,
    history_bytes: 20_000_000_000,
    devices: 600,
    seed: 1,
};
const SMALL_OPTIONS: GeneratorOptions =
    GeneratorOptions { records: 150, history_bytes: 1_000_000, ..REFERENCE_OPTIONS };

fn read_prefix(generator: Generator, byte_count: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    generator.take(byte_count).read_to_end(&mut bytes).unwrap();
    bytes
}

/// Hashes the history and as much live load.
fn hash_trace(options: GeneratorOptions) -> u64 {
    xxh3_64(&read_prefix(Generator::new(&options).unwrap(), 2 * options.history_bytes))
}

fn read_lines(options: GeneratorOptions) -> Vec<TraceLine<'static>> {
    let mut reader = TraceReader::new(Generator::new(&options).unwrap(), options.history_bytes);
    let mut lines = Vec::new();
    while let Some(chunk) = reader.read_history_chunk().unwrap() {
        lines.extend(chunk.parse_lines().unwrap().into_iter().map(TraceLine::into_owned));
    }
    lines
}

/// Published figures are comparable only while these hashes hold. Add a profile instead of changing one.
#[test]
fn profiles_are_frozen() {
    let hashes: Vec<_> = Profile::value_variants()
        .iter()
        .map(|&profile| hash_trace(GeneratorOptions { profile, ..SMALL_OPTIONS }))
        .collect();
    assert_eq!(
        hashes,
        [
            3038652171715722727,
            6514670040469306932,
            215274388140349390,
            15275307267477016436,
            15859462555054539763,
            4978125046234354199,
            17314088442370115787,
            3055662275197398579
        ]
    );
}

#[test]
fn middle_of_the_reference_history_is_frozen_and_calibrated() {
    let chunk = read_prefix(Generator::new(&REFERENCE_OPTIONS).unwrap().starting_at(5_600_000), 8_000_000);
    let ratio = chunk.len() as f64 / zstd::bulk::compress(&chunk, 3).unwrap().len() as f64;
    assert!((4.5..=5.2).contains(&ratio), "the zstd -3 ratio is {ratio}");
    assert_eq!(xxh3_64(&chunk), 9953659060010240803, "the zstd -3 ratio is {ratio}");
}

#[test]
fn trace_depends_on_the_seed_but_not_on_the_thread_count() {
    let hashes = [1, 5].map(|thread_count| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| hash_trace(SMALL_OPTIONS))
    });
    assert_eq!(hashes[0], hashes[1]);
    assert_ne!(hashes[0], hash_trace(GeneratorOptions { seed: 2, ..SMALL_OPTIONS }));
}

#[test]
fn starting_at_a_line_skips_exactly_the_earlier_lines() {
    let create_generator = || Generator::new(&SMALL_OPTIONS).unwrap();
    let expected = create_generator().lines().skip(700).take(100).map(Result::unwrap);
    assert!(create_generator().starting_at(700).lines().take(100).map(Result::unwrap).eq(expected));
}

#[test]
fn every_profile_is_valid_ordered_by_time_and_edits_only_existing_records() {
    for &profile in Profile::value_variants() {
        let lines = read_lines(GeneratorOptions { profile, history_bytes: 4_000_000, ..SMALL_OPTIONS });
        assert!(lines.is_sorted_by_key(|line| line.time_ms), "{profile:?}");
        let mut existing_keys = HashSet::new();
        for line in lines {
            assert!(line.device < SMALL_OPTIONS.devices);
            match line.op {
                Operation::Put => drop(existing_keys.insert(line.to_key())),
                Operation::Delete => assert!(existing_keys.remove(&line.to_key()), "{line:?}"),
                Operation::Patch | Operation::Increment => assert!(existing_keys.contains(&line.to_key()), "{line:?}"),
            }
        }
    }
}

#[test]
fn field_history_has_the_requested_records_skew_and_daily_rhythm() {
    let lines = read_lines(GeneratorOptions { records: 3000, history_bytes: 20_000_000, ..REFERENCE_OPTIONS });
    let mut writes_by_id = HashMap::<_, usize>::new();
    for line in &lines {
        *writes_by_id.entry(&line.id).or_default() += 1;
    }
    let count_lines = |predicate: fn(&TraceLine<'_>) -> bool| lines.iter().filter(|line| predicate(line)).count();
    let day_count = (lines[lines.len() - 1].time_ms - lines[0].time_ms) as u64 / DAY_MS;
    assert!((2900..3100).contains(&writes_by_id.len()), "{} records", writes_by_id.len());
    assert!((10_500..11_800).contains(&lines.len()), "{} writes", lines.len());
    assert!((290..310).contains(&day_count), "{day_count} days");
    assert!(writes_by_id.values().any(|&count| count > lines.len() / 200));
    assert!(count_lines(|line| line.device == 0) > lines.len() / 40);
    assert!(count_lines(|line| line.time_ms as u64 % DAY_MS < 6 * HOUR_MS) < lines.len() / 20);
}

#[test]
fn extreme_options_produce_a_trace_or_an_error() {
    for (records, history_bytes) in [(1, 0), (1, 500_000), (1_000_000_000, 1000)] {
        let generator =
            Generator::new(&GeneratorOptions { records, history_bytes, devices: 1, ..SMALL_OPTIONS }).unwrap();
        assert!(TraceReader::new(generator, history_bytes).read_live_write().unwrap().is_some());
    }
    assert!(Generator::new(&GeneratorOptions { devices: 0, ..SMALL_OPTIONS }).is_err());
    assert!(Generator::new(&GeneratorOptions { records: 0, ..SMALL_OPTIONS }).is_err());
}
