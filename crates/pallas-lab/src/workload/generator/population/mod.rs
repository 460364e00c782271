//! The records of a trace. Everything about a record is a pure function of the seed and its index.

pub mod schema;

use self::schema::{Collection, Schema};
use super::clock::{DAY_MS, HISTORY_TICKS};
use super::language::{Language, build_languages};
use super::random::Random;

/// Indexes below the schema's hot key count are the hot keys. The other records are created in index order.
pub struct Population {
    pub schema: &'static Schema,
    pub random: Random,
    /// The number of records, hot keys excluded, that are created within the history.
    pub cold_record_count: u64,
    pub mean_edit_count: f64,
    /// The number of writes to hot keys within the history.
    pub hot_write_count: f64,
    device_count: u64,
    languages: Vec<Language>,
}

/// The percentage of authors drawn from a Zipf distribution. The others are uniform, so that every device writes.
const SKEWED_DEVICE_PERCENT: u64 = 40;

impl Population {
    pub fn new(schema: &'static Schema, record_count: u64, device_count: u32, seed: u64) -> Self {
        Self {
            schema,
            random: Random::new(seed),
            cold_record_count: record_count.saturating_sub(schema.hot_keys.count).max(1),
            mean_edit_count: 1.0,
            hot_write_count: 1.0,
            device_count: device_count.into(),
            languages: build_languages(),
        }
    }

    pub fn get_record(&self, index: u64) -> Record<'_> {
        let random = self.random.derive_indexed(index);
        let Some(cold_index) = index.checked_sub(self.schema.hot_keys.count) else {
            let rate_sum: f64 = (1..=self.schema.hot_keys.count).map(|rank| 1.0 / rank as f64).sum();
            let period_ticks = HISTORY_TICKS as f64 * rate_sum * (index + 1) as f64 / self.hot_write_count;
            let (collection, timeline) = (self.schema.hot_keys.collection, Timeline::Hot { period_ticks });
            return Record { population: self, index, collection, random, timeline };
        };
        let mut draws = random;
        let collection = self.draw_collection(&mut draws);
        let ticks_per_record = HISTORY_TICKS as f64 / self.cold_record_count as f64;
        // A product of two uniform fractions has the mean 1/4: most records get few edits and some get many.
        let edit_scale = 4.0 * draws.draw_fraction() * draws.draw_fraction();
        let timeline = Timeline::Cold {
            creation_tick: (cold_index as f64 + draws.draw_fraction()) * ticks_per_record,
            lifetime_ticks: (collection.max_lifetime_days * DAY_MS) as f64 * draws.draw_fraction(),
            edit_count: (self.mean_edit_count * collection.edit_weight * edit_scale + draws.draw_fraction()) as u64,
        };
        Record { population: self, index, collection, random, timeline }
    }

    fn draw_collection(&self, random: &mut Random) -> &'static Collection {
        let percentile = random.draw_below(100);
        let mut cumulative_percent = 0;
        let entry = self.schema.collections.iter().find(|(_, percent)| {
            cumulative_percent += percent;
            percentile < cumulative_percent
        });
        entry.expect("the percentages of a schema's collections sum to 100").0
    }

    pub fn draw_device(&self, random: &mut Random) -> u64 {
        if random.draw_boolean(SKEWED_DEVICE_PERCENT) {
            random.draw_zipf(self.device_count)
        } else {
            random.draw_below(self.device_count)
        }
    }

    pub fn get_language(&self, device: u64) -> &Language {
        &self.languages[self.get_entity("language", device).draw_zipf(self.languages.len() as u64) as usize]
    }

    /// The stream that determines a shared entity, such as a user or a product, which many records refer to.
    pub fn get_entity(&self, kind: &str, index: u64) -> Random {
        self.random.derive_named(kind).derive_indexed(index)
    }
}

#[derive(Clone, Copy)]
enum Timeline {
    Cold { creation_tick: f64, lifetime_ticks: f64, edit_count: u64 },
    Hot { period_ticks: f64 },
}

pub struct Record<'a> {
    pub population: &'a Population,
    pub index: u64,
    pub collection: &'static Collection,
    random: Random,
    timeline: Timeline,
}

impl Record<'_> {
    /// A stream that is the same in all revisions.
    pub fn get_random(&self, name: &str) -> Random {
        self.random.derive_named(name)
    }

    /// Revision 0 creates the record.
    pub fn get_revision(&self, number: u64) -> Revision<'_> {
        Revision { record: self, number }
    }

    pub fn get_edit_count(&self) -> u64 {
        match self.timeline {
            Timeline::Cold { edit_count, .. } => edit_count,
            Timeline::Hot { .. } => u64::MAX,
        }
    }

    /// Monotonic in `revision_number`.
    pub fn get_tick(&self, revision_number: u64) -> u64 {
        let jitter = self.get_random("tick").derive_indexed(revision_number).draw_fraction();
        let progress = (revision_number as f64 - jitter).max(0.0);
        match self.timeline {
            Timeline::Hot { period_ticks } => (progress * period_ticks) as u64,
            Timeline::Cold { creation_tick, lifetime_ticks, edit_count } => {
                // Squared, so that edits become rarer as the record ages.
                let age = progress / edit_count.max(1) as f64;
                (creation_tick + lifetime_ticks * age * age) as u64
            }
        }
    }

    /// Draws an older record of `collection`: a recent one in half of the cases, otherwise any. At the start of the
    /// trace, where there may be none, the reference points to another collection.
    pub fn draw_older_record(&self, collection: &Collection, random: &mut Random) -> Self {
        let distance =
            if random.draw_boolean(50) { random.draw_zipf(self.index + 1) } else { random.draw_below(self.index) };
        let mut candidates = (0..self.index - distance).rev().map(|index| self.population.get_record(index));
        candidates
            .find(|record| record.collection.name == collection.name)
            .unwrap_or_else(|| self.population.get_record(0))
    }
}

#[derive(Clone, Copy)]
pub struct Revision<'a> {
    pub record: &'a Record<'a>,
    pub number: u64,
}
