//! One write of one record. Its content is found by looking back through earlier revisions, so no state is stored.

use super::clock::convert_tick;
use super::json_writer::{JsonWriter, UNNAMED};
use super::language::Language;
use super::population::Revision;
use super::population::schema::{Renderer, Section};
use super::random::Random;
use crate::workload::Operation;

/// Bounds the cost of [`Revision::sum_deltas`] for hot keys, whose puts thereby act as recounts.
const MAX_SUMMED_REVISIONS: u64 = 32;

impl<'a> Revision<'a> {
    /// A stream that differs in each revision.
    pub fn get_random(self, name: &str) -> Random {
        self.record.get_random(name).derive_indexed(self.number)
    }

    pub fn get_entity(self, kind: &str, index: u64) -> Random {
        self.record.population.get_entity(kind, index)
    }

    pub fn get_first(self) -> Self {
        self.record.get_revision(0)
    }

    pub fn get_time_ms(self) -> u64 {
        convert_tick(self.record.get_tick(self.number))
    }

    pub fn get_device(self) -> u64 {
        let is_creator = self.get_random("creator").draw_boolean(self.record.collection.creator_edit_percent);
        let revision = if is_creator { self.get_first() } else { self };
        self.record.population.draw_device(&mut revision.get_random("device"))
    }

    /// The language of the author.
    pub fn get_language(self) -> &'a Language {
        self.record.population.get_language(self.get_device())
    }

    fn select_operation(self) -> (Operation, Option<Renderer>) {
        let collection = self.record.collection;
        if self.number > 0 {
            let mut random = self.get_random("op");
            if self.number == self.record.get_edit_count() && random.draw_boolean(collection.delete_percent) {
                return (Operation::Delete, None);
            }
            let mut percentile = random.draw_below(100);
            for (op, write) in [(Operation::Patch, collection.patch), (Operation::Increment, collection.increment)] {
                let Some(write) = write else { continue };
                if percentile < write.percent {
                    return (op, Some(write.render_value));
                }
                percentile -= write.percent;
            }
        }
        (Operation::Put, Some(collection.render_put))
    }

    fn changes_section(self, section: Section) -> bool {
        match self.select_operation().0 {
            Operation::Put => {
                self.number == 0
                    || self.get_random("change").derive_named(section.name).draw_boolean(section.put_percent)
            }
            Operation::Patch => section.is_patched,
            Operation::Increment | Operation::Delete => false,
        }
    }

    /// The changes of `section` up to this revision, newest first, each with the stream of its new content.
    fn iterate_changes(self, section: Section) -> impl Iterator<Item = (Self, Random)> {
        let revisions = (0..=self.number).rev().map(move |number| self.record.get_revision(number));
        revisions
            .filter(move |revision| revision.changes_section(section))
            .map(move |revision| (revision, revision.get_random(section.name)))
    }

    /// The revision that last changed `section`, and the stream of its content.
    pub fn find_last_change(self, section: Section) -> (Self, Random) {
        self.iterate_changes(section).next().expect("revision 0 changes every section")
    }

    /// The last `limit` changes of `section`, oldest first: the items of a list that grows with each change.
    pub fn list_changes(self, section: Section, limit: usize) -> impl Iterator<Item = (Self, Random)> {
        self.iterate_changes(section).take(limit).collect::<Vec<_>>().into_iter().rev()
    }

    /// The positive amount of this revision, if it is an increment.
    pub fn get_delta(self) -> i64 {
        1 + self.get_random("delta").draw_zipf(60) as i64
    }

    /// The sum of the recent increments, so that a put carries the counter that they produced.
    pub fn sum_deltas(self) -> i64 {
        let numbers = self.number.saturating_sub(MAX_SUMMED_REVISIONS)..self.number;
        let revisions = numbers.map(|number| self.record.get_revision(number));
        revisions.filter(|revision| revision.select_operation().0 == Operation::Increment).map(Self::get_delta).sum()
    }

    pub fn render_line(self, json: &mut JsonWriter) {
        let (op, render_value) = self.select_operation();
        json.add_object(UNNAMED, |json| {
            json.add_integer("device", self.get_device());
            json.add_integer("time_ms", self.get_time_ms());
            json.add_string("collection", self.record.collection.name);
            json.add_string_with("id", |json| (self.record.collection.render_id)(json, self));
            json.add_string("op", op.as_str());
            if let Some(render_value) = render_value {
                json.add_object("value", |json| render_value(json, self));
            }
        });
        json.push_text("\n");
    }
}
