//! Finds the identifiers that occur in more than one record, and where each originates.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::quality::FixedState;

use crate::block::dictionary::{MAX_SHARED_IDENTIFIER_COUNT, StoredGroup};
use crate::block::text::identifier::{find_identifiers, parse_suffix};
use crate::entry::LogEntry;

/// Fills a hash table of 2^23 buckets, which takes 143 MB.
const MAX_TRACKED_COUNT: usize = 7 << 20;
/// The limit on the identifiers of a small dictionary, which take about 17 bytes each.
const SMALL_SHARED_COUNT: usize = 1 << 21;
/// Smaller groups are merged.
const MIN_GROUP_SIZE: usize = 64;

/// Where an identifier occurs. The least one is its origin: the record whose id it is, or else its first use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Origin {
    is_in_value: bool,
    position: u32,
    /// The hash of the name of the collection or of the member.
    group: u16,
}

pub struct Occurrence {
    identifier: u128,
    key_hash: u32,
    origin: Origin,
}

fn compute_hash(value: impl Hash) -> u32 {
    FixedState::default().hash_one(value) as u32
}

/// Returns the first occurrence in each record of the identifiers of `entries`, which are sorted by key.
pub fn list_occurrences(entries: &[LogEntry]) -> Vec<Occurrence> {
    let mut occurrences = Vec::new();
    for versions in entries.chunk_by(|left, right| left.key == right.key) {
        let create_origin = |entry: &LogEntry, is_in_value, name: &[u8]| Origin {
            is_in_value,
            position: entry.position.0 as u32,
            group: compute_hash(name) as u16,
        };
        let (key, mut origins) = (&versions[0].key, HashMap::with_capacity_and_hasher(24, Default::default()));
        origins.insert(key.id.as_bytes(), create_origin(&versions[0], false, key.collection.as_bytes()));
        for entry in versions {
            find_identifiers(&entry.value, |name, text| {
                origins.entry(text).or_insert_with(|| create_origin(entry, true, name));
            });
        }
        let key_hash = compute_hash(key);
        let parse_text = |(text, origin)| Some(Occurrence { identifier: parse_suffix(text)?, key_hash, origin });
        occurrences.extend(origins.into_iter().filter_map(parse_text));
    }
    occurrences
}

#[derive(Default)]
pub struct IdentifierCollector {
    /// The key hash of the first record and the origin, by the identifier's hash. A collision only costs a few bits.
    tracked: HashMap<u32, (u32, Origin)>,
    shared: Vec<u128>,
    is_small: bool,
}

impl IdentifierCollector {
    /// Replaces the key hash once an identifier is in `shared`.
    const IS_SHARED: u32 = 0;

    pub fn create_small() -> Self {
        Self { is_small: true, ..Self::default() }
    }

    pub fn add_occurrence(&mut self, Occurrence { identifier, key_hash, origin }: Occurrence) {
        let has_capacity = self.tracked.len() + 1 < MAX_TRACKED_COUNT;
        match self.tracked.entry(compute_hash(identifier)) {
            Entry::Vacant(entry) if has_capacity => _ = entry.insert((key_hash, origin)),
            Entry::Vacant(_) => {}
            Entry::Occupied(entry) => {
                let (first_key_hash, least_origin) = entry.into_mut();
                *least_origin = origin.min(*least_origin);
                if ![key_hash, Self::IS_SHARED].contains(first_key_hash)
                    && self.shared.len() < if self.is_small { SMALL_SHARED_COUNT } else { MAX_SHARED_IDENTIFIER_COUNT }
                {
                    *first_key_hash = Self::IS_SHARED;
                    self.shared.push(identifier);
                }
            }
        }
    }

    pub fn finish(mut self) -> Vec<StoredGroup> {
        self.shared.sort_unstable();
        let origins: Vec<Origin> =
            self.shared.iter().map(|&identifier| self.tracked[&compute_hash(identifier)].1).collect();
        let mut group_sizes = vec![0; 1 << u16::BITS];
        origins.iter().for_each(|origin| group_sizes[usize::from(origin.group)] += 1);
        let mut groups: BTreeMap<Option<u16>, Vec<(u128, u32)>> = BTreeMap::new();
        for (identifier, origin) in self.shared.into_iter().zip(origins) {
            let group = Some(origin.group).filter(|&group| group_sizes[usize::from(group)] >= MIN_GROUP_SIZE);
            groups.entry(group).or_default().push((identifier, origin.position));
        }
        groups.values().map(|members| StoredGroup::encode(members)).collect()
    }
}
