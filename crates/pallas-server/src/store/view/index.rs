//! The secondary indexes of a view.
//!
//! Each layer lists *candidates*: for every record whose indexed field it changed, the terms that the field then had.
//! Nothing is ever removed from an older layer, so a query checks each candidate against the current record.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, OnceLock};

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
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

#[derive(Clone)]
pub struct Index {
    pub definition: Arc<IndexDefinition>,
    pub tail_candidates: RedBlackTreeSetSync<IndexCursor>,
    deferred_candidates: Vec<Arc<DeferredCandidates>>,
}

/// Entries of the tail that hold their field's whole value, and their sorted candidates once a query has needed them.
struct DeferredCandidates {
    entries: Vec<Arc<LogEntry>>,
    rows: OnceLock<Vec<IndexCursor>>,
}

impl DeferredCandidates {
    fn get_rows(&self, definition: &IndexDefinition) -> &[IndexCursor] {
        self.rows.get_or_init(|| {
            let mut rows = Vec::from_iter(self.entries.iter().flat_map(|entry| {
                let terms = find_entry_terms(definition, entry).into_iter().flatten();
                terms.map(|term| IndexCursor { term, id: entry.key.id.clone() })
            }));
            rows.sort();
            rows.dedup();
            rows
        })
    }
}

impl Index {
    /// Returns sorted runs that together hold the tail's candidates from `start` on in `order`.
    pub fn scan_tail(&self, start: &IndexCursor, order: SortOrder) -> Vec<Rows<'_, IndexCursor>> {
        let mut runs: Vec<Rows<'_, _>> = vec![match order {
            SortOrder::Ascending => Box::new(self.tail_candidates.range(start.clone()..).cloned().map(Ok)),
            SortOrder::Descending => Box::new(self.tail_candidates.range(..=start.clone()).rev().cloned().map(Ok)),
        }];
        for rows in self.deferred_candidates.iter().map(|deferred| deferred.get_rows(&self.definition)) {
            let [first, end] = [rows.partition_point(|row| row < start), rows.partition_point(|row| row <= start)];
            runs.push(match order {
                SortOrder::Ascending => Box::new(rows[first..].iter().cloned().map(Ok)),
                SortOrder::Descending => Box::new(rows[..end].iter().rev().cloned().map(Ok)),
            });
        }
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
            let Some(Ok(definition)) = self.read_state(&key)?.map(|state| IndexDefinition::parse(&state.value)) else {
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
            value_bytes += entry.value.len();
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
