//! The secondary indexes of a view.
//!
//! Each layer lists *candidates*: for every record whose indexed field it changed, the terms that the field then had.
//! Nothing is ever removed from an older layer, so a query checks each candidate against the current record.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use pallas_codec::entry::{LogEntry, Operation, RecordKey, WritePosition};
use pallas_wire::index::{IndexCursor, IndexDefinition, IndexTerm};
use pallas_wire::record::INDEX_COLLECTION;
use rpds::RedBlackTreeSetSync;

use super::error::Result;
use super::index_run::IndexRun;
use super::view::View;

#[derive(Clone)]
pub(super) struct Index {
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
            let is_increment = entry.operation == Operation::Increment;
            if is_increment && incremented_keys.contains(&entry.key) {
                continue;
            }
            for term in self.find_candidate_terms(&index.definition, entry, self.get_position())? {
                index.tail_candidates.insert_mut(IndexCursor { term, id: entry.key.id.clone() });
                incremented_keys.extend(is_increment.then_some(&entry.key));
            }
        }
        Ok(())
    }

    /// Returns the terms that `entry` gave its record, in a layer that ends at `layer_end`.
    ///
    /// A `put` or `patch` holds the field's whole new value. Only an `increment` of the field needs the record.
    pub fn find_candidate_terms(
        &self,
        definition: &IndexDefinition,
        entry: &LogEntry,
        layer_end: WritePosition,
    ) -> Result<Vec<IndexTerm>> {
        if entry.key.collection != definition.collection || !entry.outcome.is_effective() {
            return Ok(Vec::new());
        }
        let terms = definition.extract_terms(&entry.value);
        if entry.operation != Operation::Increment || terms.is_empty() {
            return Ok(terms);
        }
        let state = self.read_state_at(&entry.key, layer_end)?;
        Ok(state.map(|state| definition.extract_terms(&state.value)).unwrap_or_default())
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
