//! How far the files so far cover the history of the site that exported them.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::collection::get_owning_collection;
use xxhash_rust::xxh3::xxh3_64;

use super::{Row, RowKind, hash_key};
use crate::export::part::{PartHeader, Predecessor};
use crate::export::table::compute_record_digest;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct CoveredEnd {
    position: WritePosition,
    /// Otherwise `position` is the version of a record, and its export may also reflect later deletions.
    is_history: bool,
}

#[derive(Default)]
pub struct Coverage {
    /// By the hash of a collection's name. `None` is the whole site.
    ends: HashMap<Option<u64>, CoveredEnd>,
    /// The digests of the records from CSV exports, by the hashes of the collection's name and of the key.
    record_digests: HashMap<u64, HashMap<u128, u32>>,
    /// The keys of `record_digests` that the header of a part has confirmed.
    confirmed_collections: HashSet<u64>,
    is_current_file_empty: bool,
    has_empty_file: bool,
}

impl Coverage {
    pub fn start_file(&mut self) {
        self.has_empty_file |= std::mem::replace(&mut self.is_current_file_empty, true);
    }

    pub fn add_row(&mut self, row: &Row) {
        self.is_current_file_empty = false;
        if row.is_from_csv_export {
            let key = &row.change.key;
            let digests = self.record_digests.entry(hash_name(&key.collection)).or_default();
            digests.insert(hash_key(key), compute_record_digest(&key.id, &row.change.value));
        }
        if let (RowKind::Write, Some(position)) = (&row.kind, row.exported_position) {
            let end = CoveredEnd { position, is_history: row.origin.is_some() };
            self.extend_to(Some(get_owning_collection(&row.change.key)), end);
        }
    }

    /// Fails if writes are missing before the part with `header`. `get_position` returns that of a record's last row.
    pub fn start_part(
        &mut self,
        header: &PartHeader,
        get_position: impl Fn(&RecordKey) -> Option<WritePosition>,
    ) -> Result<()> {
        self.is_current_file_empty = false;
        // A collection without a row was empty in the export of the others.
        let common_end = header.predecessors.iter().filter_map(|predecessor| self.get_end(predecessor)).max();
        let result = header.predecessors.iter().try_for_each(|predecessor| {
            let Some(end) = self.get_end(predecessor).or(common_end) else { return Ok(()) };
            let expected = if end.is_history { predecessor.position } else { predecessor.newest_version };
            check_continuity(expected, Some(end.position))?;
            predecessor.deletions.iter().try_for_each(|(&position, key)| check_continuity(position, get_position(key)))
        });
        let result = result.and_then(|()| self.check_digests(header));
        for Predecessor { collection, .. } in &header.predecessors {
            self.extend_to(collection.as_deref(), CoveredEnd { position: header.after, is_history: true });
        }
        result
    }

    /// Fails if an export that states no position, because it is CSV or empty, has other records than `header` follows.
    fn check_digests(&mut self, header: &PartHeader) -> Result<()> {
        for key in &header.erased_keys {
            if let Some(digests) = self.record_digests.get_mut(&hash_name(&key.collection)) {
                digests.entry(hash_key(key)).and_modify(|digest| *digest = 0);
            }
        }
        // Beside a history, an empty file is a part without writes.
        let has_export = (self.has_empty_file && !self.ends.values().any(|end| end.is_history))
            || header.digests.keys().any(|collection| self.record_digests.contains_key(&hash_name(collection)));
        for (collection, &expected) in header.digests.iter().filter(|_| has_export) {
            let name_hash = hash_name(collection);
            if [None, Some(name_hash)].iter().any(|scope| self.ends.contains_key(scope)) {
                continue;
            }
            let digests = self.record_digests.get(&name_hash).into_iter().flat_map(HashMap::values).copied();
            ensure!(
                digests.fold(0, u32::wrapping_add) == expected,
                "a part of the history is missing, or an export was edited: this line follows the records of collection \
                 {collection:?} at position {}, and the earlier files have others; pass all parts in their order",
                header.after.0
            );
            self.confirmed_collections.insert(name_hash);
        }
        Ok(())
    }

    /// Returns whether a CSV export has the record `key`, and a part has shown that it continues that export.
    pub fn is_record_confirmed(&self, key: &RecordKey) -> bool {
        let name_hash = hash_name(&key.collection);
        self.confirmed_collections.contains(&name_hash)
            && self.record_digests.get(&name_hash).is_some_and(|digests| digests.contains_key(&hash_key(key)))
    }

    fn get_end(&self, predecessor: &Predecessor) -> Option<CoveredEnd> {
        match predecessor.collection.as_deref() {
            None => self.ends.values().max().copied(),
            collection => self.ends.get(&collection.map(hash_name)).copied(),
        }
    }

    fn extend_to(&mut self, collection: Option<&str>, end: CoveredEnd) {
        let current = self.ends.entry(collection.map(hash_name)).or_default();
        *current = end.max(*current);
    }
}

/// Fails if the earlier rows end at a position `actual` that is before the write at `expected`.
pub fn check_continuity(expected: WritePosition, actual: Option<WritePosition>) -> Result<()> {
    ensure!(
        actual.is_none_or(|actual| actual >= expected),
        "a part of the history is missing: this line follows the write at position {}, which the earlier files lack; \
         pass all parts in their order",
        expected.0
    );
    Ok(())
}

fn hash_name(collection: &str) -> u64 {
    xxh3_64(collection.as_bytes())
}
