//! The candidates that one block contributes to a secondary index. They depend on no other block.

use pallas_codec::entry::{LogEntry, Operation};
use pallas_wire::index::{IndexCursor, IndexDefinition, IndexTerm};
use serde::{Deserialize, Serialize};

use super::block::{Block, replaces_record};
use super::error::Result;
use super::external_value::may_have_external_value;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct BlockCandidates {
    /// In ascending order.
    pub cursors: Vec<IndexCursor>,
    /// The records whose terms only their state shows.
    pub unresolved_ids: Vec<String>,
}

impl BlockCandidates {
    /// Adds the terms of the newest of a record's `versions` that set the field.
    fn add_record(&mut self, definition: &IndexDefinition, versions: &[LogEntry]) {
        for entry in versions.iter().rev() {
            let id = &entry.key.id;
            match find_entry_terms(definition, entry) {
                None => return self.unresolved_ids.push(id.clone()),
                Some(terms) if terms.is_empty() => {}
                Some(terms) => {
                    return self.cursors.extend(terms.into_iter().map(|term| IndexCursor { term, id: id.clone() }));
                }
            }
        }
    }
}

/// Returns the terms that `entry` gave its record, or `None` if only the record's state shows them.
///
/// A `put` or `patch` holds the field's whole new value, unless that is external. An `increment` does not.
pub(super) fn find_entry_terms(definition: &IndexDefinition, entry: &LogEntry) -> Option<Vec<IndexTerm>> {
    if entry.key.collection != definition.collection || !entry.outcome.is_effective() {
        return Some(Vec::new());
    }
    let terms = definition.extract_terms(&entry.value);
    let increments_field = entry.operation == Operation::Increment && !terms.is_empty();
    (!increments_field && !may_have_external_value(entry)).then_some(terms)
}

/// Scans `block` once, and returns its candidates for each of `definitions`.
pub(super) fn collect_block_candidates(
    block: &Block,
    definitions: &[&IndexDefinition],
) -> Result<Vec<BlockCandidates>> {
    let mut candidate_lists = vec![BlockCandidates::default(); definitions.len()];
    let (mut entries, mut versions) = (block.scan_all().peekable(), Vec::new());
    while let Some(entry) = entries.next().transpose()? {
        if replaces_record(&entry) {
            versions.clear();
        }
        let is_last_version = !matches!(entries.peek(), Some(Ok(next)) if next.key == entry.key);
        versions.push(entry);
        if is_last_version {
            for (definition, candidates) in definitions.iter().zip(&mut candidate_lists) {
                candidates.add_record(definition, &versions);
            }
            versions.clear();
        }
    }
    candidate_lists.iter_mut().for_each(|candidates| candidates.cursors.sort_unstable());
    Ok(candidate_lists)
}
