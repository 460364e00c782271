//! The candidates that one block contributes to a secondary index. They depend on no other block.

use pallas_codec::entry::LogEntry;
use pallas_model::index::IndexEvaluation;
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

/// The memory that the candidates of one block may take if they are collected at once.
const MAX_BLOCK_CANDIDATE_BYTES: usize = 128 << 20;

/// What one record contributes to an index.
pub(super) enum Candidate<'a> {
    Row(IndexCursor),
    /// The id of a record whose terms only its state shows.
    Unresolved(&'a str),
}

/// Returns the memory that `row` takes.
pub(super) fn measure_row(row: &IndexCursor) -> usize {
    size_of::<IndexCursor>() + row.term.0.len() + row.id.len()
}

/// Returns the terms that `entry` gave its record, or `None` if only the record's state shows them.
pub(super) fn find_entry_terms(definition: &IndexDefinition, entry: &LogEntry) -> Option<Vec<IndexTerm>> {
    if entry.key.collection != definition.collection || !entry.outcome.is_effective() {
        return Some(Vec::new());
    }
    definition.find_change_terms(entry.operation, &entry.value).filter(|_| !may_have_external_value(entry))
}

/// Passes each candidate of the `entries` of one block to `visit`, with the index of its definition in `definitions`.
pub(super) fn visit_candidates(
    entries: impl Iterator<Item = Result<LogEntry>>,
    definitions: &[&IndexDefinition],
    mut visit: impl FnMut(usize, Candidate<'_>) -> Result<()>,
) -> Result<()> {
    let (mut entries, mut versions) = (entries.peekable(), Vec::new());
    while let Some(entry) = entries.next().transpose()? {
        if replaces_record(&entry) {
            versions.clear();
        }
        let is_last_version = !matches!(entries.peek(), Some(Ok(next)) if next.key == entry.key);
        versions.push(entry);
        if !is_last_version {
            continue;
        }
        let id = &versions[0].key.id;
        for (index, definition) in definitions.iter().enumerate() {
            // The newest version that sets the field has its terms.
            let mut term_lists = versions.iter().rev().map(|entry| find_entry_terms(definition, entry));
            match term_lists.find(|terms| terms.as_ref().is_none_or(|terms| !terms.is_empty())) {
                None => {}
                Some(None) => visit(index, Candidate::Unresolved(id))?,
                Some(Some(terms)) => terms
                    .into_iter()
                    .try_for_each(|term| visit(index, Candidate::Row(IndexCursor { term, id: id.clone() })))?,
            }
        }
        versions.clear();
    }
    Ok(())
}

/// Returns the candidates of `block` for each of `definitions`. Fails if they exceed [`MAX_BLOCK_CANDIDATE_BYTES`].
pub(super) fn collect_block_candidates(
    block: &Block,
    definitions: &[&IndexDefinition],
) -> Result<Vec<BlockCandidates>> {
    let (mut candidate_lists, mut byte_count) = (vec![BlockCandidates::default(); definitions.len()], 0);
    visit_candidates(block.scan_all(), definitions, |index, candidate| {
        match candidate {
            Candidate::Row(row) => {
                byte_count += measure_row(&row);
                candidate_lists[index].cursors.push(row);
            }
            Candidate::Unresolved(id) => candidate_lists[index].unresolved_ids.push(id.into()),
        }
        match byte_count <= MAX_BLOCK_CANDIDATE_BYTES {
            true => Ok(()),
            false => Err(std::io::Error::from(std::io::ErrorKind::FileTooLarge).into()),
        }
    })?;
    candidate_lists.iter_mut().for_each(|candidates| candidates.cursors.sort_unstable());
    Ok(candidate_lists)
}
