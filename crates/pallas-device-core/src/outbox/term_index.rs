//! The rows that the outbox's writes may give their records in one index.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use pallas_codec::entry::Operation;
use pallas_model::index::IndexEvaluation;
use pallas_wire::index::{IndexCursor, IndexDefinition};
use pallas_wire::write::Change;

use super::Outbox;
use crate::cache::{MAX_INDEX_COUNT, PageRange, create_id_row};
use crate::storage::{Storage, StorageError};
use crate::work_budget::WorkBudget;

/// Each row with the number of changes that have it.
type RowCounts = BTreeMap<IndexCursor, u32>;

#[derive(Debug, Default)]
pub(super) struct TermIndex {
    /// The writes below this index are included.
    end_index: u64,
    put_rows: RowCounts,
    patch_rows: RowCounts,
    /// The edits whose rows depend on their record's state. These have empty terms.
    unresolved_rows: RowCounts,
    /// For an index on several fields, the changes that may set the first. These have empty terms too.
    first_field_rows: RowCounts,
}

impl TermIndex {
    pub fn remove_change(&mut self, definition: &IndexDefinition, change: &Change, index: u64) {
        if index >= self.end_index {
            return;
        }
        self.visit_rows(definition, change, |row| {
            if let Entry::Occupied(mut row) = row {
                *row.get_mut() -= 1;
                if *row.get() == 0 {
                    row.remove();
                }
            }
        });
    }

    pub fn find_next_row(&self, range: &PageRange, previous: Option<&IndexCursor>) -> Option<IndexCursor> {
        let rows =
            [&self.put_rows, &self.patch_rows].into_iter().filter_map(|rows| find_next_row(rows, range, previous));
        rows.min_by(|left, right| range.order.compare(left, right))
    }

    pub fn iter_patched_rows(&self, range: PageRange) -> impl Iterator<Item = IndexCursor> {
        let first_row = find_next_row(&self.patch_rows, &range, None);
        std::iter::successors(first_row, move |row| find_next_row(&self.patch_rows, &range, Some(row)))
    }

    pub fn iter_unresolved_ids(&self) -> impl Iterator<Item = &str> {
        self.unresolved_rows.keys().map(|row| row.id.as_str())
    }

    pub fn may_change_first_field(&self, id: &str) -> bool {
        self.first_field_rows.contains_key(&create_id_row(id.into()))
    }

    fn visit_rows(&mut self, definition: &IndexDefinition, change: &Change, visit_row: fn(Entry<IndexCursor, u32>)) {
        if change.key.collection != definition.collection {
            return;
        }
        let id = &change.key.id;
        if definition.has_several_fields() && definition.may_change_first_field(change.operation, &change.value) {
            visit_row(self.first_field_rows.entry(create_id_row(id.clone())));
        }
        let Some(terms) = definition.find_change_terms(change.operation, &change.value) else {
            return visit_row(self.unresolved_rows.entry(create_id_row(id.clone())));
        };
        let rows = if change.operation == Operation::Put { &mut self.put_rows } else { &mut self.patch_rows };
        terms.into_iter().for_each(|term| visit_row(rows.entry(IndexCursor { term, id: id.clone() })));
    }
}

fn find_next_row(rows: &RowCounts, range: &PageRange, previous: Option<&IndexCursor>) -> Option<IndexCursor> {
    range.find_next_row(previous, |interval| rows.range(interval).map(|(row, _)| row.clone()))
}

impl Outbox {
    /// Adds the terms of the writes that no earlier call has read, and returns whether `budget` sufficed for all.
    pub fn index_terms(
        &mut self,
        storage: &dyn Storage,
        definition: &IndexDefinition,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        loop {
            let start_index = self.keys.terms.entry(definition.clone()).or_default().end_index;
            let next_index = self.keys.find_by_collection(&definition.collection, start_index).next();
            let Some(index) = next_index.filter(|_| !budget.is_spent()) else { return Ok(next_index.is_none()) };
            let changes = self.read_write(storage, index)?.changes;
            let terms = self.keys.terms.entry(definition.clone()).or_default();
            for change in &changes {
                budget.record_row(change.value.len());
                terms.visit_rows(definition, change, |row| *row.or_default() += 1);
            }
            terms.end_index = index + 1;
        }
    }

    /// Frees the memory that reads have used beyond its limits. It must follow each transaction.
    pub fn trim_memory(&mut self) {
        if self.keys.terms.len() > MAX_INDEX_COUNT {
            self.keys.terms.clear();
        }
        let first_index = self.indexes().start;
        self.split_batches.get_mut().trim_batches(first_index);
    }
}
