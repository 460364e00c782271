//! Finds the outbox entries that change a record, a range of ids, or a collection.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use itertools::Itertools;
use pallas_codec::entry::RecordKey;
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::index::{IndexCursor, IndexDefinition};
use pallas_wire::write::Change;

use super::term_index::TermIndex;
use crate::cache::{PageRange, Selector, create_id_row};

/// Takes about 50 bytes for each change, besides its id.
#[derive(Debug, Default)]
pub struct KeyIndex {
    collections: BTreeMap<String, CollectionIndex>,
    /// The writes that put an attachment, by the key of its record.
    attachments: BTreeSet<(RecordKey, u64)>,
    pub(super) terms: BTreeMap<IndexDefinition, TermIndex>,
}

#[derive(Debug, Default)]
struct CollectionIndex {
    by_id: BTreeSet<(Box<str>, u64)>,
    indexes: BTreeSet<u64>,
}

impl KeyIndex {
    pub fn insert(&mut self, change: &Change, index: u64) {
        let collection = self.collections.entry(change.key.collection.clone()).or_default();
        collection.by_id.insert((change.key.id.as_str().into(), index));
        collection.indexes.insert(index);
        self.attachments.extend(find_attached_record(change).map(|key| (key, index)));
    }

    /// The caller removes all changes of a write together.
    pub fn remove(&mut self, change: &Change, index: u64) {
        if let Some(collection) = self.collections.get_mut(&change.key.collection) {
            collection.by_id.remove(&(change.key.id.as_str().into(), index));
            collection.indexes.remove(&index);
            if collection.by_id.is_empty() {
                self.collections.remove(&change.key.collection);
            }
        }
        if let Some(key) = find_attached_record(change) {
            self.attachments.remove(&(key, index));
        }
        for (definition, terms) in &mut self.terms {
            terms.remove_change(definition, change, index);
        }
    }

    /// Returns the writes to `key` from `start_index`, in ascending order.
    pub fn find_by_key(&self, key: &RecordKey, start_index: u64) -> impl DoubleEndedIterator<Item = u64> + use<'_> {
        let create_row = |index| (Box::from(key.id.as_str()), index);
        let collection = self.collections.get(&key.collection);
        let rows = collection.map(|collection| collection.by_id.range(create_row(start_index)..=create_row(u64::MAX)));
        rows.into_iter().flatten().map(|&(_, index)| index)
    }

    /// Returns the writes that put an attachment of the record under `key`.
    pub fn find_by_attached_record(&self, key: &RecordKey) -> impl Iterator<Item = u64> {
        self.attachments.range((key.clone(), 0)..=(key.clone(), u64::MAX)).map(|&(_, index)| index)
    }

    /// Returns the writes to `collection` from `start_index`, in ascending order.
    pub fn find_by_collection(&self, collection: &str, start_index: u64) -> impl Iterator<Item = u64> + use<'_> {
        self.collections
            .get(collection)
            .map(|collection| collection.indexes.range(start_index..))
            .into_iter()
            .flatten()
            .copied()
    }

    /// Returns the keys of `collection` that any write changes.
    pub fn list_keys(&self, collection: &str) -> Vec<RecordKey> {
        let ids = self.collections.get(collection).into_iter().flat_map(|index| &index.by_id).map(|(id, _)| id);
        ids.dedup().map(|id| RecordKey { collection: collection.into(), id: id.to_string() }).collect()
    }

    /// Yields the key of each change with the index of its write.
    pub fn iter_changes(&self) -> impl Iterator<Item = (RecordKey, u64)> {
        self.collections.iter().flat_map(|(name, collection)| {
            collection
                .by_id
                .iter()
                .map(|(id, index)| (RecordKey { collection: name.clone(), id: id.to_string() }, *index))
        })
    }

    /// Returns the first row of `range` past `previous` that a `put` or `patch` may give its record. For an index, the
    /// caller first completes [`Outbox::index_terms`](super::Outbox::index_terms).
    pub fn find_next_row(&self, range: &PageRange, previous: Option<&IndexCursor>) -> Option<IndexCursor> {
        match &range.selector {
            Selector::Index { definition, .. } => self.terms[definition].find_next_row(range, previous),
            Selector::Prefix { collection, .. } => {
                let by_id = &self.collections.get(collection)?.by_id;
                range.find_next_row(previous, |(start, end)| {
                    let start_index = if matches!(start, Bound::Excluded(_)) { u64::MAX } else { 0 };
                    let bounds = (start.map(|row| (row.id.into(), start_index)), end.map(|row| (row.id.into(), 0)));
                    by_id.range(bounds).map(|(id, _)| create_id_row(id.to_string()))
                })
            }
        }
    }

    /// Returns the key of each row of `range`, as [`Self::find_next_row`] yields them.
    pub fn list_row_keys(&self, range: &PageRange) -> Vec<RecordKey> {
        let rows = std::iter::successors(self.find_next_row(range, None), |row| self.find_next_row(range, Some(row)));
        rows.map(|row| range.selector.create_key(&row.id)).collect()
    }

    /// Returns the records that an edit may move into `selector`, under rows that depend on their saved states.
    pub fn list_unresolved_keys(&self, selector: &Selector) -> Vec<RecordKey> {
        let ids = selector.index().into_iter().flat_map(|definition| self.terms[definition].iter_unresolved_ids());
        ids.map(|id| selector.create_key(id)).collect()
    }

    /// Returns true only if the index of `selector` has several fields, and no write changes the first in record `id`.
    pub fn keeps_first_field(&self, selector: &Selector, id: &str) -> bool {
        let definition = selector.index().filter(|definition| definition.has_several_fields());
        definition.is_some_and(|definition| !self.terms[definition].may_change_first_field(id))
    }

    /// Returns the records that a `patch` or an increment may move into `selector`, if that has an index.
    pub fn list_edited_keys(&self, selector: &Selector) -> Vec<RecordKey> {
        let Some(definition) = selector.index() else { return Vec::new() };
        let patched_rows = self.terms[definition].iter_patched_rows(PageRange::from_selector(selector.clone()));
        let patched_keys = patched_rows.map(|row| selector.create_key(&row.id));
        patched_keys.chain(self.list_unresolved_keys(selector)).unique().collect()
    }
}

fn find_attached_record(change: &Change) -> Option<RecordKey> {
    let descriptor =
        (change.key.collection == ATTACHMENT_COLLECTION).then(|| Attachment::parse(&change.key, &change.value));
    Some(descriptor??.key.create_record_key())
}
