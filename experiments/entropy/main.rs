//! Prints the information in a generated history, for a coder that knows the generator but not its seed.
//!
//! The vocabulary, each record's lifetime and each hot key's period count as known, so the result is slightly low.

#![allow(dead_code)]

pub extern crate self as workload;

mod entropy;
mod generator;
mod profiles;

use std::collections::HashMap;

use clap::Parser;
use rayon::prelude::*;

use self::entropy::DRAWS;
use self::generator::clock::{HISTORY_TICKS, convert_tick};
use self::generator::json_writer::JsonWriter;
use self::generator::population::{Population, Record, Timeline};
use self::profiles::Profile;

const DEVICE_COUNT: u32 = 600;
const SEED: u64 = 2;

/// Stands in for the type of the trace format.
#[derive(Clone, Copy, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase")]
enum Operation {
    Put,
    Patch,
    Increment,
    Delete,
}

impl Operation {
    fn as_str(self) -> &'static str {
        self.into()
    }
}

#[derive(Parser)]
struct Arguments {
    profile: Profile,
    record_count: u64,
    history_bytes: f64,
}

fn main() {
    let Arguments { profile, record_count, history_bytes } = Arguments::parse();
    let mut population = Population::new(profile.get_schema(), record_count, DEVICE_COUNT, SEED);
    generator::sizing::fit_population(&mut population, history_bytes as u64);
    rayon::broadcast(|_| DRAWS.take());
    let records: Vec<_> =
        (0..record_count).into_par_iter().map(|index| measure_record(&population.get_record(index))).collect();

    let mut shape_counts: HashMap<_, f64> = HashMap::new();
    records.iter().for_each(|&(.., shape)| *shape_counts.entry(shape).or_default() += 1.0);
    let shape_bits: f64 = shape_counts.values().map(|count| count * (record_count as f64 / count).log2()).sum();
    let entity_draws = rayon::broadcast(|_| DRAWS.with_borrow_mut(|[_, entities]| std::mem::take(entities)));
    let entity_bits: f64 = entity_draws.into_iter().flatten().collect::<HashMap<_, _>>().values().sum();
    let bits = shape_bits + entity_bits + records.iter().map(|&(_, bits, _)| bits).sum::<f64>();
    let scale = history_bytes / records.iter().map(|&(size, ..)| size as f64).sum::<f64>();
    println!("{profile:?}: {:.1} MB (scaled by {scale:.3})", scale * bits / 8e6);
}

/// Returns the record's trace size, its bits, and its collection with its number of versions.
fn measure_record(record: &Record) -> (usize, f64, (&'static str, usize)) {
    let (mut json, mut size, mut time_bits, mut version_count) = (JsonWriter::default(), 0, 0.0, 0);
    // The draw of the collection counts as part of the result's last field.
    DRAWS.with_borrow_mut(|[draws, _]| draws.clear());
    for number in (0..=record.get_edit_count()).take_while(|&number| record.get_tick(number) < HISTORY_TICKS) {
        json.bytes.clear();
        record.get_revision(number).render_line(&mut json);
        size += json.bytes.len();
        time_bits += measure_time(record, number);
        version_count += 1;
    }
    let drawn_bits: f64 = DRAWS.with_borrow_mut(|[draws, _]| std::mem::take(draws).values().sum());
    (size, time_bits + drawn_bits, (record.collection.name, version_count))
}

/// Returns the bits of a revision's time: the logarithm of the milliseconds over which its jitter spreads it.
fn measure_time(record: &Record, number: u64) -> f64 {
    let tick = record.get_tick(number);
    let tick_count = match record.timeline {
        Timeline::Hot { period_ticks } => period_ticks,
        Timeline::Cold { .. } if number == 0 => HISTORY_TICKS as f64 / record.population.cold_record_count as f64,
        Timeline::Cold { creation_tick, lifetime_ticks, edit_count } => {
            2.0 * (lifetime_ticks * (tick as f64 - creation_tick).max(0.0)).sqrt() / edit_count as f64
        }
    };
    (tick_count * (convert_tick(tick + 1000) - convert_tick(tick)) as f64 / 1000.0).max(1.0).log2()
}
