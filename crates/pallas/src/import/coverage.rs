//! How far the files so far cover the history of the site that exported them.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_wire::collection::get_owning_collection;
use xxhash_rust::xxh3::xxh3_64;

use super::{Row, RowKind};
use crate::export::part::{PartHeader, Predecessor};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct CoveredEnd {
    position: WritePosition,
    /// Otherwise `position` is the version of a record, and its export may also reflect later deletions.
    is_history: bool,
}

/// By the hash of a collection's name. `None` is the whole site.
#[derive(Default)]
pub struct Coverage(HashMap<Option<u64>, CoveredEnd>);

impl Coverage {
    pub fn add_row(&mut self, row: &Row) {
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
        // A collection without a row was empty in the export of the others.
        let common_end = header.predecessors.iter().filter_map(|predecessor| self.get_end(predecessor)).max();
        let result = header.predecessors.iter().try_for_each(|predecessor| {
            let Some(end) = self.get_end(predecessor).or(common_end) else { return Ok(()) };
            if end.is_history {
                return check_continuity(predecessor.position, Some(end.position));
            }
            check_continuity(predecessor.newest_version, Some(end.position))?;
            predecessor.deletions.iter().try_for_each(|(&position, key)| check_continuity(position, get_position(key)))
        });
        for Predecessor { collection, .. } in &header.predecessors {
            self.extend_to(collection.as_deref(), CoveredEnd { position: header.after, is_history: true });
        }
        result
    }

    fn get_end(&self, predecessor: &Predecessor) -> Option<CoveredEnd> {
        match predecessor.collection.as_deref() {
            None => self.0.values().max().copied(),
            collection => self.0.get(&collection.map(hash_name)).copied(),
        }
    }

    fn extend_to(&mut self, collection: Option<&str>, end: CoveredEnd) {
        let current = self.0.entry(collection.map(hash_name)).or_default();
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
