//! Wraps the generator's draws, and sums the information of each distinct one.
//!
//! Where several draws produce one visible value, such as a word, the value counts once, at its total probability.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ops::RangeInclusive;

use crate::generator::language::{Language, SUCCESSOR_COUNT, SUCCESSOR_PERCENT, VOCABULARY_SIZE};
use crate::generator::population::Record;
use crate::generator::random::Random;
use crate::generator::revision::Revision;
use crate::generator::schema::Collection;

thread_local! {
    static IS_NESTED: Cell<bool> = const { Cell::new(false) };
    /// The bits of each draw by the state of its stream: for the current record, and for UUIDs and shared entities.
    pub static DRAWS: RefCell<[foldhash::HashMap<u64, f64>; 2]> = RefCell::default();
    /// By language, the probability of each spelling. Several ranks may have the same one.
    static SPELLINGS: RefCell<HashMap<&'static str, foldhash::HashMap<String, f64>>> = RefCell::default();
}

pub fn record_bits(Random(state, is_entity): Random, bits: f64) {
    if !IS_NESTED.get() {
        DRAWS.with_borrow_mut(|draws| draws[usize::from(is_entity)].insert(state, bits));
    }
}

fn record_draw<T>(random: Random, draw_value: impl FnOnce() -> T, get_probability: impl FnOnce(&T) -> f64) -> T {
    let was_nested = IS_NESTED.replace(true);
    let value = draw_value();
    let bits = if was_nested { 0.0 } else { -get_probability(&value).min(1.0).log2() };
    IS_NESTED.set(was_nested);
    record_bits(random, bits);
    value
}

fn get_zipf_probability(rank: u64, count: u64) -> f64 {
    let last_start = 1u64 << count.ilog2();
    let interval_count = f64::from(count.ilog2()) + (count + 1 - last_start) as f64 / last_start as f64;
    1.0 / (interval_count * (1u64 << (rank + 1).ilog2()) as f64)
}

impl Random {
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        record_draw(*self, || self.draw_unrecorded_below(bound), |_| 1.0 / bound.max(1) as f64)
    }

    pub fn draw_boolean(&mut self, percent: u64) -> bool {
        let get_probability = |&value: &bool| (if value { percent } else { 100 - percent }) as f64 / 100.0;
        record_draw(*self, || self.draw_unrecorded_boolean(percent), get_probability)
    }

    pub fn draw_zipf(&mut self, count: u64) -> u64 {
        record_draw(*self, || self.draw_unrecorded_zipf(count), |&rank| get_zipf_probability(rank, count))
    }

    /// The mean of four uniform values has the entropy of a uniform value in 0.594 of their range.
    pub fn draw_measurement(&mut self, range: RangeInclusive<i64>) -> i64 {
        let probability = 1.0 / (0.594 * (range.end() - range.start() + 1) as f64);
        record_draw(*self, || self.draw_unrecorded_measurement(range), |_| probability)
    }
}

impl Language {
    pub fn draw_rank(&self, previous_rank: Option<u64>, random: &mut Random) -> u64 {
        let get_successor =
            |rank: u64, index| self.random.derive_indexed(rank * SUCCESSOR_COUNT + index).draw_zipf(VOCABULARY_SIZE);
        let get_probability = |&rank: &u64| {
            let word = &self.words[rank as usize];
            let Some(previous_rank) = previous_rank else { return self.get_word_probability(word) };
            let indexes =
                (0..SUCCESSOR_COUNT).filter(|&index| self.words[get_successor(previous_rank, index) as usize] == *word);
            let share = SUCCESSOR_PERCENT as f64 / 100.0;
            share * indexes.map(|index| get_zipf_probability(index, SUCCESSOR_COUNT)).sum::<f64>()
                + (1.0 - share) * self.get_word_probability(word)
        };
        let stream = *random;
        let draw_value = || match previous_rank.filter(|_| random.draw_boolean(SUCCESSOR_PERCENT)) {
            Some(rank) => get_successor(rank, random.draw_zipf(SUCCESSOR_COUNT)),
            None => random.draw_zipf(VOCABULARY_SIZE),
        };
        record_draw(stream, draw_value, get_probability)
    }

    fn get_word_probability(&self, word: &str) -> f64 {
        SPELLINGS.with_borrow_mut(|spellings| {
            let probabilities = spellings.entry(self.code).or_default();
            if probabilities.is_empty() {
                for (word, rank) in self.words.iter().zip(0..) {
                    *probabilities.entry(word.clone()).or_default() += get_zipf_probability(rank, VOCABULARY_SIZE);
                }
            }
            probabilities[word]
        })
    }
}

impl Revision<'_> {
    pub fn get_device(self) -> u64 {
        let get_probability = |&device: &u64| {
            let drawn =
                0.4 * get_zipf_probability(device, crate::DEVICE_COUNT.into()) + 0.6 / f64::from(crate::DEVICE_COUNT);
            let creator_share =
                if self.number == 0 { 0.0 } else { self.record.collection.creator_edit_percent as f64 / 100.0 };
            let is_creator = device == self.get_first().get_unrecorded_device();
            (1.0 - creator_share) * drawn + if is_creator { creator_share } else { 0.0 }
        };
        record_draw(self.get_random("device"), || self.get_unrecorded_device(), get_probability)
    }
}

impl Record<'_> {
    pub fn draw_older_record(&self, collection: &Collection, random: &mut Random) -> Self {
        // Every index from the result up to the collection's next record leads to the result.
        let get_probability = |older: &Self| {
            let is_skipped = |&index: &u64| {
                index == older.index || self.population.get_record(index).collection.name != collection.name
            };
            let indexes = (older.index..self.index).take_while(is_skipped);
            let probabilities = indexes.map(|index| {
                0.5 * get_zipf_probability(self.index - 1 - index, self.index + 1) + 0.5 / self.index as f64
            });
            probabilities.reduce(|sum, probability| sum + probability).unwrap_or(1.0)
        };
        record_draw(*random, || self.draw_unrecorded_older_record(collection, random), get_probability)
    }
}
