//! The index terms that a block's stripe carries, so that a spare can index the block without decoding its values.
//!
//! They name each record by its ordinal in the block, because a spare decodes the keys anyway. journal/stored-terms.md has
//! the measurements.

use itertools::Itertools;
use pallas_codec::compression::compress;
use pallas_codec::entry::LogEntry;
use pallas_codec::hash::Hash;
use pallas_wire::index::{IndexCursor, IndexDefinition, IndexTerm};
use serde::{Deserialize, Serialize};

use super::error::{Result, StoreError};
use super::index_candidates::{BlockCandidates, Candidate, visit_candidates};
use super::indexer::compute_index_id;
use super::outline::OutlineIndex;

/// The terms of a block take at most this fraction of the size of its values, which is about 6% of a typical stripe.
const RAW_BYTES_PER_TERM_BYTE: usize = if cfg!(test) { 100 } else { 1000 };

/// The candidates of one block for one index.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredTerms {
    /// Each row has the ordinal of a record in place of a section.
    rows: OutlineIndex,
    /// The records whose terms only their state shows.
    unresolved_ordinals: Vec<u32>,
}

/// Returns the terms of the sorted `entries` of a block for those of `definitions` that apply, or none if they are too large.
pub(super) fn collect_terms(entries: &[LogEntry], definitions: &[&IndexDefinition]) -> Result<Vec<StoredTerms>> {
    let keys = entries.iter().map(|entry| (&*entry.key.collection, &*entry.key.id)).dedup().collect_vec();
    let has_records = |definition: &&IndexDefinition| keys.iter().any(|key| key.0 == definition.collection);
    let definitions = definitions.iter().copied().filter(has_records).collect_vec();
    if definitions.is_empty() {
        return Ok(Vec::new());
    }
    let max_bytes = entries.iter().map(|entry| entry.value.len()).sum::<usize>() / RAW_BYTES_PER_TERM_BYTE;
    let (mut lists, mut row_count) = (vec![(Vec::new(), Vec::new()); definitions.len()], 0);
    visit_candidates(entries.iter().cloned().map(Ok), &definitions, |index, candidate| {
        let find_ordinal = |id: &str| keys.partition_point(|key| *key < (&*definitions[index].collection, id));
        row_count += 1;
        match candidate {
            // A row takes at least a byte, so this only bounds the memory.
            _ if row_count > max_bytes => {}
            Candidate::Row(IndexCursor { term, id }) => lists[index].0.push((term, find_ordinal(&id))),
            Candidate::Unresolved(id) => lists[index].1.push(find_ordinal(id) as u32),
        }
        Ok(())
    })?;
    let terms = Vec::from_iter(definitions.into_iter().zip(lists).map(|(definition, (rows, unresolved_ordinals))| {
        StoredTerms { rows: OutlineIndex::new(compute_index_id(definition), rows), unresolved_ordinals }
    }));
    let encoded = postcard::to_stdvec(&terms).expect("postcard supports terms");
    Ok(if row_count <= max_bytes && compress(&encoded).len() <= max_bytes { terms } else { Vec::new() })
}

impl StoredTerms {
    /// Returns the id of the index and its candidates. `record_ids` has the id of each record of the block, in order.
    pub fn resolve_ordinals(&self, record_ids: &[String]) -> Result<(Hash, BlockCandidates)> {
        let get_id = |ordinal: usize| record_ids.get(ordinal).cloned().ok_or(StoreError::InvalidBlock);
        let rows = (0..self.rows.count_rows()).map(|row_index| self.rows.get_row(row_index));
        let cursors =
            rows.map(|(term, ordinal)| get_id(ordinal).map(|id| IndexCursor { term: IndexTerm(term.to_vec()), id }));
        let unresolved_ids = self.unresolved_ordinals.iter().map(|&ordinal| get_id(ordinal as usize));
        Ok((
            self.rows.id,
            BlockCandidates { cursors: cursors.try_collect()?, unresolved_ids: unresolved_ids.try_collect()? },
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::super::stripe::BlockMetadata;
    use super::*;

    #[test]
    fn terms_follow_the_metadata_in_a_permanent_encoding() {
        let rows = [("ana", 2), ("ana", 0), ("anatole", 1)].map(|(term, ordinal)| (IndexTerm(term.into()), ordinal));
        let terms = StoredTerms { rows: OutlineIndex::new(Hash([7; 32]), rows.into()), unresolved_ordinals: vec![3] };
        let metadata = BlockMetadata { value_bytes: 9, terms: vec![terms], ..BlockMetadata::default() };
        let serialized =
            [&b"\x09\0\0\0\0\x01"[..], &[7; 32], b"\x02\0\x03\x03\x04\x07anatole\x02\x02\x01\x03\0\x02\x01\x01\x03"]
                .concat();

        assert!(BlockMetadata::decode(&compress(&serialized)).unwrap() == metadata);
        assert_eq!(metadata.encode_verified().unwrap(), compress(&serialized));
    }
}
