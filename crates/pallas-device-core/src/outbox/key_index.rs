//! Finds the outbox entries that may change a record or a collection.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use pallas_codec::entry::RecordKey;
use pallas_wire::attachment::Attachment;
use pallas_wire::collection::ATTACHMENT_COLLECTION;
use pallas_wire::write::Change;

/// Holds (collection hash, id hash, outbox index): 16 bytes per change, however long its key is. A collision costs only
/// the reading of an unrelated entry.
#[derive(Debug, Default)]
pub struct KeyIndex(BTreeSet<(u32, u32, u64)>);

impl KeyIndex {
    pub fn insert(&mut self, change: &Change, index: u64) {
        self.0.extend(list_rows(change, index));
    }

    pub fn remove(&mut self, change: &Change, index: u64) {
        list_rows(change, index).for_each(|row| _ = self.0.remove(&row));
    }

    /// Returns the candidates for `key` from `start_index`, in ascending order.
    pub fn find_by_key(&self, key: &RecordKey, start_index: u64) -> impl DoubleEndedIterator<Item = u64> {
        self.0.range(create_row(key, start_index)..=create_row(key, u64::MAX)).map(|&(_, _, index)| index)
    }

    /// Returns the candidates that put an attachment of the record under `key`.
    pub fn find_by_attached_record(&self, key: &RecordKey) -> impl Iterator<Item = u64> {
        self.0.range(create_attachment_row(key, 0)..=create_attachment_row(key, u64::MAX)).map(|&(_, _, index)| index)
    }

    pub fn find_by_collection(&self, collection: &str) -> BTreeSet<u64> {
        self.iter_collection(collection).collect()
    }

    pub fn has_collection(&self, collection: &str) -> bool {
        self.iter_collection(collection).next().is_some()
    }

    fn iter_collection(&self, collection: &str) -> impl Iterator<Item = u64> {
        let hash = hash_text(collection);
        self.0.range((hash, 0, 0)..=(hash, u32::MAX, u64::MAX)).map(|&(_, _, index)| index)
    }
}

fn list_rows(change: &Change, index: u64) -> impl Iterator<Item = (u32, u32, u64)> {
    let descriptor =
        Attachment::parse(&change.key, &change.value).filter(|_| change.key.collection == ATTACHMENT_COLLECTION);
    let attachment_row = descriptor.map(|descriptor| create_attachment_row(&descriptor.key.create_record_key(), index));
    attachment_row.into_iter().chain([create_row(&change.key, index)])
}

fn create_attachment_row(record_key: &RecordKey, index: u64) -> (u32, u32, u64) {
    (!hash_text(&record_key.collection), hash_text(&record_key.id), index)
}

fn create_row(key: &RecordKey, index: u64) -> (u32, u32, u64) {
    (hash_text(&key.collection), hash_text(&key.id), index)
}

fn hash_text(text: &str) -> u32 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(text) as u32
}
