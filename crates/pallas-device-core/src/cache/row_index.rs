//! The order of the cached records. Row keys are hashes, so it is built by a scan at its first use, and kept in memory.

use std::collections::{BTreeMap, BTreeSet};

use pallas_model::index::IndexEvaluation;
use pallas_wire::index::{IndexCursor, IndexDefinition};
use pallas_wire::query::SortOrder;

use super::entry::CacheEntry;
use super::selector::{PageRange, Selector, create_id_row};

/// An app may define any number of indexes over time, but uses few.
const MAX_INDEX_COUNT: usize = 32;

/// Has the rows of every cached record, and possibly outdated ones.
#[derive(Debug, Default)]
pub(super) struct RowIndex {
    by_collection: BTreeMap<String, BTreeSet<IndexCursor>>,
    by_index: BTreeMap<IndexDefinition, BTreeSet<IndexCursor>>,
}

impl RowIndex {
    pub fn insert_entry(&mut self, entry: &CacheEntry) {
        self.visit_rows(entry, |rows, row| _ = rows.insert(row));
    }

    pub fn remove_entry(&mut self, entry: &CacheEntry) {
        self.visit_rows(entry, |rows, row| _ = rows.remove(&row));
    }

    /// Starts to keep the rows of `definition`. Returns the ids of the records that the caller must insert again.
    pub fn add_index(&mut self, definition: &IndexDefinition) -> Vec<String> {
        if self.by_index.contains_key(definition) {
            return Vec::new();
        }
        if self.by_index.len() == MAX_INDEX_COUNT {
            self.by_index.clear();
        }
        self.by_index.insert(definition.clone(), BTreeSet::new());
        self.by_collection.get(&definition.collection).into_iter().flatten().map(|row| row.id.clone()).collect()
    }

    /// Returns the first row of `range` past `previous`.
    pub fn find_next_row(&self, range: &PageRange, previous: Option<&IndexCursor>) -> Option<IndexCursor> {
        let rows = match &range.selector {
            Selector::Prefix { collection, .. } => self.by_collection.get(collection)?,
            Selector::Index { definition, .. } => self.by_index.get(definition)?,
        };
        let row = range.list_intervals(previous.or(range.after.as_ref())).into_iter().find_map(|interval| match range
            .order
        {
            SortOrder::Ascending => rows.range(interval).next(),
            SortOrder::Descending => rows.range(interval).next_back(),
        });
        row.filter(|row| !range.is_past_end(row)).cloned()
    }

    fn visit_rows(&mut self, entry: &CacheEntry, visit_row: fn(&mut BTreeSet<IndexCursor>, IndexCursor)) {
        let (Some(value), key) = (entry.state.value(), &entry.key) else { return };
        visit_row(self.by_collection.entry(key.collection.clone()).or_default(), create_id_row(key.id.clone()));
        for (definition, rows) in self.by_index.iter_mut().filter(|(index, _)| index.collection == key.collection) {
            for term in definition.extract_terms(value) {
                visit_row(rows, IndexCursor { term, id: key.id.clone() });
            }
        }
    }
}
