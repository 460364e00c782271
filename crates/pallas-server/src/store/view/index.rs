//! The secondary indexes of a view.
//!
//! Each layer lists *candidates*: for every record whose indexed field it changed, the terms that the field then had.
//! Nothing is ever removed from an older layer, so a query checks each candidate against the current record.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, OnceLock};

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_model::index::IndexEvaluation;
use pallas_model::record::parse_index_definition;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::{IndexCursor, IndexDefinition, IndexTerm};
use pallas_wire::query::SortOrder;
use rpds::RedBlackTreeSetSync;

use super::View;
use crate::store::error::Result;
use crate::store::index_candidates::find_entry_terms;
use crate::store::index_run::IndexRun;
use crate::store::rows::Rows;

/// Every write waits for the tail's index, which takes about 0.1 s for values of this size. Queries index the rest.
const MAX_EAGER_VALUE_BYTES: usize = 512 << 10;
/// Each row of that index has a copy of its id, so a value counts once more for each such part of its id.
const ID_BYTES_PER_WEIGHT: usize = 64;

#[derive(Clone)]
pub struct Index {
    pub definition: Arc<IndexDefinition>,
    pub tail_candidates: RedBlackTreeSetSync<IndexCursor>,
    deferred_candidates: Vec<Arc<DeferredCandidates>>,
}

/// Entries of the tail that hold their field's whole value, and their sorted candidates once a query has needed them.
struct DeferredCandidates {
    entries: Vec<Arc<LogEntry>>,
    /// Each term with the index of its entry. A copy of the id for each word could take a hundred times the value.
    rows: OnceLock<Vec<(IndexTerm, usize)>>,
}

impl DeferredCandidates {
    fn scan_rows(&self, definition: &IndexDefinition, start: &IndexCursor, order: SortOrder) -> Rows<'_, IndexCursor> {
        let rows = self.rows.get_or_init(|| {
            let mut rows = Vec::from_iter(self.entries.iter().enumerate().flat_map(|(index, entry)| {
                find_entry_terms(definition, entry).into_iter().flatten().map(move |term| (term, index))
            }));
            rows.sort_by(|left, right| self.get_sort_key(left).cmp(&self.get_sort_key(right)));
            rows.dedup_by(|left, right| self.get_sort_key(left) == self.get_sort_key(right));
            rows
        });
        let count_rows = |is_before: fn(Ordering) -> bool| {
            rows.partition_point(|row| is_before(self.get_sort_key(row).cmp(&(&start.term, &start.id))))
        };
        let create_cursor = |(term, index): &(IndexTerm, usize)| {
            Ok(IndexCursor { term: term.clone(), id: self.entries[*index].key.id.clone() })
        };
        match order {
            SortOrder::Ascending => Box::new(rows[count_rows(Ordering::is_lt)..].iter().map(create_cursor)),
            SortOrder::Descending => Box::new(rows[..count_rows(Ordering::is_le)].iter().rev().map(create_cursor)),
        }
    }

    fn get_sort_key<'a>(&'a self, (term, index): &'a (IndexTerm, usize)) -> (&'a IndexTerm, &'a str) {
        (term, &self.entries[*index].key.id)
    }
}

impl Index {
    /// Returns sorted runs that together hold the tail's candidates from `start` on in `order`.
    pub fn scan_tail(&self, start: &IndexCursor, order: SortOrder) -> Vec<Rows<'_, IndexCursor>> {
        let mut runs: Vec<Rows<'_, _>> = vec![match order {
            SortOrder::Ascending => Box::new(self.tail_candidates.range(start.clone()..).cloned().map(Ok)),
            SortOrder::Descending => Box::new(self.tail_candidates.range(..=start.clone()).rev().cloned().map(Ok)),
        }];
        runs.extend(self.deferred_candidates.iter().map(|deferred| deferred.scan_rows(&self.definition, start, order)));
        runs
    }
}

impl View {
    /// Brings the indexes up to date with the tail's entries from position `start` on.
    pub fn update_indexes(&mut self, start: WritePosition) -> Result<()> {
        let mut indexes = std::mem::take(&mut self.indexes);
        indexes.values_mut().try_for_each(|index| self.add_tail_candidates(index, start))?;
        self.indexes = indexes;
        if self.tail.list_entries_from(start).any(|entry| entry.key.collection == INDEX_COLLECTION) {
            self.reload_indexes()?;
        }
        Ok(())
    }

    /// Reads the definitions from the log, and indexes the tail for those that are new.
    pub fn reload_indexes(&mut self) -> Result<()> {
        let mut indexes = BTreeMap::new();
        for key in self.scan_collection_keys(RecordKey { collection: INDEX_COLLECTION.to_owned(), id: String::new() }) {
            let key = key?;
            let Some(Ok(definition)) = self.read_state(&key)?.map(|state| parse_index_definition(&state.value)) else {
                continue;
            };
            let mut index = Index {
                definition: Arc::new(definition),
                tail_candidates: RedBlackTreeSetSync::default(),
                deferred_candidates: Vec::new(),
            };
            match self.indexes.get(&key.id).filter(|existing| existing.definition == index.definition) {
                Some(existing) => index = existing.clone(),
                None => self.add_tail_candidates(&mut index, WritePosition(0))?,
            }
            indexes.insert(key.id, index);
        }
        self.indexes = indexes;
        Ok(())
    }

    fn add_tail_candidates(&self, index: &mut Index, start: WritePosition) -> Result<()> {
        // All increments of one record yield its final terms, so it is read for one of them.
        let mut incremented_keys = HashSet::new();
        let (mut value_bytes, mut deferred_entries) = (0, Vec::new());
        for entry in self.tail.list_entries_from(start) {
            if entry.key.collection != index.definition.collection {
                continue;
            }
            value_bytes += entry.value.len() * (1 + entry.key.id.len() / ID_BYTES_PER_WEIGHT);
            if value_bytes > MAX_EAGER_VALUE_BYTES && entry.operation != Operation::Increment && !entry.value.is_empty()
            {
                deferred_entries.push(entry.clone());
                continue;
            }
            let terms = match find_entry_terms(&index.definition, entry) {
                Some(terms) => terms,
                None if !incremented_keys.insert(&entry.key) => continue,
                None => self.read_record_terms(&index.definition, &entry.key, self.get_position())?,
            };
            for term in terms {
                index.tail_candidates.insert_mut(IndexCursor { term, id: entry.key.id.clone() });
            }
        }
        if !deferred_entries.is_empty() {
            index
                .deferred_candidates
                .push(DeferredCandidates { entries: deferred_entries, rows: OnceLock::new() }.into());
        }
        Ok(())
    }

    pub fn read_record_terms(
        &self,
        definition: &IndexDefinition,
        key: &RecordKey,
        as_of: WritePosition,
    ) -> Result<Vec<IndexTerm>> {
        Ok(self.read_state_at(key, as_of)?.map(|state| definition.extract_terms(&state.value)).unwrap_or_default())
    }

    /// Returns the runs of each segment, or `None` while a segment is not indexed.
    pub fn get_index_runs(&self, definition: &IndexDefinition) -> Option<Vec<Arc<[IndexRun]>>> {
        self.segments.iter().map(|segment| segment.indexes.lock().get(definition).cloned()).collect()
    }

    pub fn is_index_building(&self, name: &str) -> bool {
        self.indexes.get(name).is_some_and(|index| self.get_index_runs(&index.definition).is_none())
    }

    pub fn list_definitions(&self) -> impl Iterator<Item = &IndexDefinition> {
        self.indexes.values().map(|index| &*index.definition)
    }
}
