//! The order of writes: the only sequential part of the generator.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::population::Population;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScheduledWrite {
    tick: u64,
    pub record_index: u64,
    pub revision_number: u64,
}

/// Holds the next write of each record that has edits left, and the creation of the next record.
pub struct Schedule {
    queue: BinaryHeap<Reverse<ScheduledWrite>>,
}

impl Schedule {
    pub fn new(population: &Population) -> Self {
        let mut schedule = Self { queue: BinaryHeap::new() };
        for record_index in 0..=population.schema.hot_keys.count {
            schedule.push_write(population, record_index, 0);
        }
        schedule
    }

    pub fn pop_write(&mut self, population: &Population) -> ScheduledWrite {
        let Reverse(write) = self.queue.pop().expect("each creation schedules the next");
        self.push_write(population, write.record_index, write.revision_number + 1);
        if write.revision_number == 0 && write.record_index >= population.schema.hot_keys.count {
            self.push_write(population, write.record_index + 1, 0);
        }
        write
    }

    fn push_write(&mut self, population: &Population, record_index: u64, revision_number: u64) {
        let record = population.get_record(record_index);
        if revision_number <= record.get_edit_count() {
            let tick = record.get_tick(revision_number);
            self.queue.push(Reverse(ScheduledWrite { tick, record_index, revision_number }));
        }
    }
}
