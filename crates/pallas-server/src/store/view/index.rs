//! The secondary indexes of a view.
//!
//! Each layer lists *candidates*: for every record whose indexed field it changed, the terms that the field then had.
//! Nothing is ever removed from an older layer, so a query checks each candidate against the current record.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::{IndexCursor, IndexDefinition, IndexTerm};
use rpds::RedBlackTreeSetSync;

use super::View;
use crate::store::error::Result;
use crate::store::index_candidates::find_entry_terms;
use crate::store::index_run::IndexRun;

#[derive(Clone)]
pub struct Index {
    pub definition: Arc<IndexDefinition>,
    pub tail_candidates: RedBlackTreeSetSync<IndexCursor>,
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
            let mut index = Index { definition: Arc::new(definition), tail_candidates: RedBlackTreeSetSync::default() };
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
        for entry in self.tail.list_entries_from(start) {
            let terms = match find_entry_terms(&index.definition, entry) {
                Some(terms) => terms,
                None if !incremented_keys.insert(&entry.key) => continue,
                None => self.read_record_terms(&index.definition, &entry.key, self.get_position())?,
            };
            for term in terms {
                index.tail_candidates.insert_mut(IndexCursor { term, id: entry.key.id.clone() });
            }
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
