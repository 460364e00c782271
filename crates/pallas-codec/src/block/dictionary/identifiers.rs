//! The random identifiers that occur in more than one record. A block refers to one by its index.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use crate::block::entropy::{Coder, IntegerModel, RangeDecoder, RangeEncoder};
use crate::block::text::identifier::{PART_COUNT, find_identifiers, join_parts, parse_suffix, split_parts};
use crate::entry::LogEntry;

const MAX_SHARED_COUNT: usize = 1 << 22;
/// Fills a hash table of 2^23 buckets, which takes 75 MB.
const MAX_TRACKED_COUNT: usize = 7 << 20;

/// Identifiers in ascending order.
#[derive(Default)]
pub struct IdentifierTable(Vec<u128>);

impl IdentifierTable {
    pub fn find_index(&self, identifier: u128) -> Option<usize> {
        self.0.binary_search(&identifier).ok()
    }

    #[inline]
    pub fn get_identifier(&self, index: usize) -> Option<u128> {
        self.0.get(index).copied()
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoredIdentifiers {
    count: usize,
    encoded: bytes::Bytes,
}

impl StoredIdentifiers {
    pub fn decode(&self) -> Option<IdentifierTable> {
        let (mut decoder, mut model) = (RangeDecoder::new(&self.encoded), TableModel::default());
        let identifiers = (0..self.count).map(|_| model.code_identifier(&mut decoder, 0));
        (self.count <= MAX_SHARED_COUNT).then(|| IdentifierTable(identifiers.collect()))
    }
}

/// Codes the head as a difference. The other parts are XORed with their predecessors, which makes fixed bits free.
#[derive(Default)]
struct TableModel {
    previous_parts: [i64; PART_COUNT],
    models: [IntegerModel; PART_COUNT],
}

impl TableModel {
    fn code_identifier(&mut self, coder: &mut impl Coder, identifier: u128) -> u128 {
        let parts = self.previous_parts.iter_mut().zip(&mut self.models).zip(split_parts(identifier));
        for (index, ((previous, model), part)) in parts.enumerate() {
            *previous = match index {
                0 => model.code(coder, part.wrapping_sub(*previous)).wrapping_add(*previous),
                _ => model.code(coder, part ^ *previous) ^ *previous,
            };
        }
        join_parts(self.previous_parts)
    }
}

/// An identifier, and the hash of the key of a record that contains it.
pub type Occurrence = (u128, u32);

/// Returns the identifiers in the ids and values of `entries`, which are sorted by key.
pub fn list_occurrences(entries: &[LogEntry]) -> Vec<Occurrence> {
    let mut occurrences = Vec::new();
    for versions in entries.chunk_by(|left, right| left.key == right.key) {
        let key = &versions[0].key;
        let key_hash = FixedState::default().hash_one(key) as u32;
        let mut texts = HashSet::with_capacity_and_hasher(24, Default::default());
        versions.iter().for_each(|entry| find_identifiers(&entry.value, |text| _ = texts.insert(text)));
        let identifiers = texts.into_iter().chain([key.id.as_bytes()]).filter_map(parse_suffix);
        occurrences.extend(identifiers.map(|identifier| (identifier, key_hash)));
    }
    occurrences
}

#[derive(Default)]
pub struct IdentifierCollector {
    /// The key hash of the first record by the identifier's hash. A collision only costs a few bits.
    first_records: HashMap<u32, u32>,
    shared: Vec<u128>,
}

impl IdentifierCollector {
    /// Replaces the key hash once an identifier is in `shared`.
    const IS_SHARED: u32 = 0;

    pub fn add_occurrence(&mut self, (identifier, key_hash): Occurrence) {
        let has_capacity = self.first_records.len() + 1 < MAX_TRACKED_COUNT;
        match self.first_records.entry(FixedState::default().hash_one(identifier) as u32) {
            Entry::Vacant(entry) if has_capacity => _ = entry.insert(key_hash),
            Entry::Occupied(mut entry)
                if ![key_hash, Self::IS_SHARED].contains(entry.get()) && self.shared.len() < MAX_SHARED_COUNT =>
            {
                entry.insert(Self::IS_SHARED);
                self.shared.push(identifier);
            }
            _ => {}
        }
    }

    pub fn finish(mut self) -> StoredIdentifiers {
        self.shared.sort_unstable();
        let (mut encoder, mut model) = (RangeEncoder::default(), TableModel::default());
        self.shared.iter().for_each(|&identifier| _ = model.code_identifier(&mut encoder, identifier));
        StoredIdentifiers { count: self.shared.len(), encoded: encoder.finish().into() }
    }
}
