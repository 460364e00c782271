//! The order of the cached records outside [packs](super::pack). Row keys are hashes, so it is built by a
//! [scan](super::scan), and kept in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use pallas_codec::entry::RecordKey;
use pallas_model::index::IndexEvaluation;
use pallas_wire::index::{IndexCursor, IndexDefinition};

use super::Cache;
use super::entry::CacheEntry;
use super::selector::{PageRange, Selector, create_id_row};
use crate::storage::{Storage, StorageError};
use crate::work_budget::WorkBudget;

/// An app may define any number of indexes over time, but uses few.
pub const MAX_INDEX_COUNT: usize = 32;

/// Has the rows of every such record, and possibly outdated ones.
#[derive(Debug, Default)]
pub(super) struct RowIndex {
    by_collection: BTreeMap<String, BTreeSet<IndexCursor>>,
    by_index: BTreeMap<IndexDefinition, IndexRows>,
}

#[derive(Debug)]
struct IndexRows {
    rows: BTreeSet<IndexCursor>,
    /// The start of the ids whose rows may be missing, or `None` once there are none.
    unread_start: Option<Bound<IndexCursor>>,
}

impl RowIndex {
    pub fn insert_entry(&mut self, entry: &CacheEntry) {
        self.visit_rows(entry, |rows, row| _ = rows.insert(row));
    }

    /// Adds a record that no index selects.
    pub fn insert_key(&mut self, key: &RecordKey) {
        self.by_collection.entry(key.collection.clone()).or_default().insert(create_id_row(key.id.clone()));
    }

    pub fn remove_entry(&mut self, entry: &CacheEntry) {
        self.visit_rows(entry, |rows, row| _ = rows.remove(&row));
    }

    /// Returns the next record that the caller must pass to [`Self::insert_terms`].
    fn find_unread_id(&mut self, definition: &IndexDefinition) -> Option<String> {
        if !self.by_index.contains_key(definition) {
            if self.by_index.len() == MAX_INDEX_COUNT {
                self.by_index.clear();
            }
            let rows = IndexRows { rows: BTreeSet::new(), unread_start: Some(Bound::Unbounded) };
            self.by_index.insert(definition.clone(), rows);
        }
        let unread_start = &mut self.by_index.get_mut(definition)?.unread_start;
        let start = unread_start.take()?;
        let row = self.by_collection.get(&definition.collection)?.range((start, Bound::Unbounded)).next()?;
        *unread_start = Some(Bound::Excluded(row.clone()));
        Some(row.id.clone())
    }

    fn insert_terms(&mut self, definition: &IndexDefinition, entry: &CacheEntry) {
        if let Some(index) = self.by_index.get_mut(definition) {
            index.rows.extend(list_index_rows(definition, entry));
        }
    }

    fn get_rows(&self, selector: &Selector) -> Option<&BTreeSet<IndexCursor>> {
        match selector {
            Selector::Prefix { collection, .. } => self.by_collection.get(collection),
            Selector::Index { definition, .. } => Some(&self.by_index.get(definition)?.rows),
        }
    }

    fn visit_rows(&mut self, entry: &CacheEntry, visit_row: fn(&mut BTreeSet<IndexCursor>, IndexCursor)) {
        let (Some(_), key) = (entry.state.value(), &entry.key) else { return };
        visit_row(self.by_collection.entry(key.collection.clone()).or_default(), create_id_row(key.id.clone()));
        for (definition, index) in self.by_index.iter_mut().filter(|(index, _)| index.collection == key.collection) {
            list_index_rows(definition, entry).for_each(|row| visit_row(&mut index.rows, row));
        }
    }
}

fn list_index_rows(definition: &IndexDefinition, entry: &CacheEntry) -> impl Iterator<Item = IndexCursor> {
    let terms = entry.state.value().map(|value| definition.extract_terms(value)).unwrap_or_default();
    terms.into_iter().map(|term| IndexCursor { term, id: entry.key.id.clone() })
}

impl Cache {
    /// Indexes the cached records by id and by `definition`, and returns whether `budget` sufficed for all.
    pub fn index_rows(
        &mut self,
        storage: &mut dyn Storage,
        definition: Option<&IndexDefinition>,
        budget: &mut WorkBudget,
    ) -> Result<bool, StorageError> {
        if !self.index_ids(storage, budget)? {
            return Ok(false);
        }
        let Some(definition) = definition else { return Ok(true) };
        if !self.index_packs(storage, definition, budget)? {
            return Ok(false);
        }
        while !budget.is_spent() {
            let Some(id) = self.row_index.as_mut().and_then(|index| index.find_unread_id(definition)) else {
                return Ok(true);
            };
            let entry =
                self.load_stored_entry(storage, &RecordKey { collection: definition.collection.clone(), id })?;
            budget.record_row(entry.as_ref().map_or(0, CacheEntry::get_value_size));
            if let (Some(row_index), Some(entry)) = (&mut self.row_index, entry) {
                row_index.insert_terms(definition, &entry);
            }
        }
        Ok(false)
    }

    /// Returns the first row of `range` past `previous`. Every cached record has its row, but a row may be outdated.
    pub fn find_next_row(
        &mut self,
        storage: &mut dyn Storage,
        range: &PageRange,
        previous: Option<&IndexCursor>,
    ) -> Result<Option<IndexCursor>, StorageError> {
        self.index_rows(storage, range.selector.index(), &mut WorkBudget::create_unlimited())?;
        let rows = [self.find_next_unpacked_row(range, previous), self.packs.find_next_row(range, previous)];
        Ok(rows.into_iter().flatten().min_by(|left, right| range.order.compare(left, right)))
    }

    /// As [`Self::list_row_keys`] for all of `selector`, without the records in packs.
    pub fn list_unpacked_keys(
        &mut self,
        storage: &mut dyn Storage,
        selector: &Selector,
    ) -> Result<Vec<RecordKey>, StorageError> {
        self.index_rows(storage, selector.index(), &mut WorkBudget::create_unlimited())?;
        let range = PageRange::from_selector(selector.clone());
        let find_next_row = |previous: Option<&IndexCursor>| self.find_next_unpacked_row(&range, previous);
        let rows = std::iter::successors(find_next_row(None), |row| find_next_row(Some(row)));
        Ok(rows.map(|row| selector.create_key(&row.id)).collect())
    }

    fn find_next_unpacked_row(&self, range: &PageRange, previous: Option<&IndexCursor>) -> Option<IndexCursor> {
        let rows = self.row_index.as_ref()?.get_rows(&range.selector)?;
        range.find_next_row(previous, |interval| rows.range(interval).cloned())
    }

    /// Returns the key of each row of `range`, as [`Self::find_next_row`] yields them.
    pub fn list_row_keys(
        &mut self,
        storage: &mut dyn Storage,
        range: &PageRange,
    ) -> Result<Vec<RecordKey>, StorageError> {
        let (mut keys, mut previous_row) = (Vec::new(), None);
        while let Some(row) = self.find_next_row(storage, range, previous_row.as_ref())? {
            keys.push(range.selector.create_key(&previous_row.insert(row).id));
        }
        Ok(keys)
    }

    /// Returns those keys of the cached values that `is_included` accepts. It reads no row once they are indexed.
    pub fn filter_keys(
        &mut self,
        storage: &mut dyn Storage,
        is_included: impl Fn(&RecordKey) -> bool,
    ) -> Result<Vec<RecordKey>, StorageError> {
        self.index_ids(storage, &mut WorkBudget::create_unlimited())?;
        let keys =
            self.row_index.iter().flat_map(|row_index| &row_index.by_collection).flat_map(|(collection, rows)| {
                rows.iter().map(|row| RecordKey { collection: collection.clone(), id: row.id.clone() })
            });
        Ok(keys.chain(self.iter_packed_keys(|_| true)).filter(is_included).collect())
    }
}
