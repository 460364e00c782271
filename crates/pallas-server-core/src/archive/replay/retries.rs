//! Applies the writes of an outbox that met an erased value, because they were logged ahead of a marker which their author
//! knew of (rules E7 and F8).
//!
//! Such a write has failed on that value, or has edited it and is [logged again](super::partial_erasure) as a conflict.

use std::collections::BTreeMap;

use pallas_codec::entry::{LogEntry, Operation, Outcome, WriteId, WritePosition};
use pallas_wire::write::{AdmittedWrite, Write};
use serde::{Deserialize, Serialize};

use super::Replay;
use super::annotations::{Annotation, create_annotation_write};
use super::effects::{Effects, is_edit};
use super::history::{KeyEntry, Source};
use super::merge::{KeyHistory, State};

/// A list of this many writes needs no more space than a typical record.
const MAX_WRITES_PER_LIST: usize = 8;

/// The `if_version` of the only change of a write, if it means the same in every branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Precondition {
    /// An edit without `if_version`.
    Unconditional,
    /// Version 0.
    Missing,
    /// Version 0, or a record that only the author has written.
    MissingOrOwn,
}

impl Annotation for (WriteId, Precondition) {
    const ID_PREFIX: &str = "preconditions/";
}

impl Precondition {
    fn from_write(write: &Write) -> Option<Self> {
        let [change] = &write.changes[..] else { return None };
        match change.if_version {
            None if is_edit(change.operation) => Some(Self::Unconditional),
            Some(WritePosition(0)) if change.follows_own_writes() => Some(Self::MissingOrOwn),
            Some(WritePosition(0)) => Some(Self::Missing),
            _ => None,
        }
    }

    /// Returns whether `entry` may follow `state`, whose indexes are those of `entries`.
    fn allows_retry(self, entry: &LogEntry, state: &State, entries: &[KeyEntry]) -> bool {
        let lifetime_entries = state.lifetime_indexes.iter().map(|&index| &entries[index].entry);
        let mut foreign_entries = lifetime_entries.filter(|other| other.device != entry.device);
        match self {
            _ if state.value.is_none() => true,
            Self::Missing => false,
            Self::MissingOrOwn => foreign_entries.next().is_none(),
            Self::Unconditional if entry.operation == Operation::Increment => true,
            // A correction cannot list the value of another device that a `patch` replaces.
            Self::Unconditional => {
                let mut effects = Effects::default();
                effects.add_entry(entry);
                !foreign_entries.any(|other| effects.conflicts_with(Operation::Patch, &other.value))
            }
        }
    }
}

impl Replay {
    /// Returns the writes that list the preconditions of `informed_writes`, which their entries will lack.
    pub fn create_precondition_lists<'a>(informed_writes: impl Iterator<Item = &'a Write>) -> Vec<AdmittedWrite> {
        let items = informed_writes.filter_map(|write| Some((write.id, Precondition::from_write(write)?)));
        Vec::from_iter(items).chunks(MAX_WRITES_PER_LIST).filter_map(create_annotation_write).collect()
    }

    /// Adds the writes that met an erased value to the expected state of `history`, and returns the indexes of their conflicts.
    pub(super) fn retry_informed_writes(&self, history: &mut KeyHistory) -> Vec<usize> {
        let KeyHistory {
            entries,
            actual,
            expected: Some(expected),
            erased_indexes,
            erasure: Some(erasure),
            covered_indexes,
            ..
        } = history
        else {
            return Vec::new();
        };
        // A retried creation would count as a record that the authors of the later covered entries have seen.
        if covered_indexes.iter().any(|&index| !entries[index].entry.value.is_empty()) {
            return Vec::new();
        }
        let first_indexes =
            BTreeMap::from_iter(entries.iter().enumerate().rev().map(|(index, logged)| (logged.entry.write_id, index)));
        // The index of the original of each foreign entry, and its own.
        let foreign = entries.iter().enumerate().filter_map(|(index, logged)| {
            (logged.source == Source::Foreign && !erased_indexes.contains(&index)).then_some(())?;
            Some((*first_indexes.get(&self.origins.resolve_write_id(logged.entry.write_id))?, index))
        });
        let mut indexes = Vec::from_iter(foreign);
        indexes.sort_unstable();
        // No write may overtake a later one that has an effect.
        let start = indexes.iter().rposition(|&(_, index)| entries[index].is_rival()).map_or(0, |last| last + 1);
        let mut retried_indexes = Vec::new();
        for &(original_index, index) in &indexes[start..] {
            let (original, failed) = (&entries[original_index].entry, &entries[index]);
            let previous_index = actual.applied_indexes.range(..original_index).next_back();
            let precondition = self.preconditions.items.get(&original.write_id);
            if failed.is_open_conflict()
                && failed.entry.outcome == Outcome::Conflict
                && erasure.is_known_to_author(original)
                && previous_index.is_some_and(|previous_index| erased_indexes.contains(previous_index))
                && precondition.is_some_and(|precondition| precondition.allows_retry(&failed.entry, expected, entries))
            {
                expected.apply_entry(index, failed);
                retried_indexes.extend(expected.last_index.filter(|&last| last == index));
            }
        }
        retried_indexes
    }
}
