//! Scans a secondary index through the outlines of remote blocks.

use std::sync::Arc;

use itertools::{Either, Itertools};
use pallas_codec::entry::{LogEntry, RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::index::{IndexCursor, IndexDefinition, IndexTerm};
use pallas_wire::query::SortOrder;

use super::RemoteReader;
use crate::store::block::Block;
use crate::store::error::Result;
use crate::store::index_candidates::find_entry_terms;
use crate::store::indexer::compute_index_id;
use crate::store::outline::OutlineIndex;
use crate::store::rows::{Rows, flatten_rows};

/// A scan that lacks a section also requests those of its next rows: twice as many as it has passed, and at least this many.
const MIN_READ_AHEAD_ROWS: usize = 24;

/// A term, the index of a block in its run, and the index of a section in that block.
type SectionRow = (IndexTerm, usize, usize);

/// The candidates of blocks with ascending keys. The order of their rows is therefore that of the candidates. Merging the
/// candidates instead would fetch a section of every block.
pub(in crate::store) struct OutlineRun {
    definition: IndexDefinition,
    index_id: Hash,
    readers: Vec<RemoteReader>,
}

impl OutlineRun {
    /// Returns the run of the remote `blocks`, or `None` if the outline of one lacks the index `definition`.
    pub fn new(definition: &IndexDefinition, blocks: &[&Block]) -> Option<Self> {
        let readers: Vec<_> = blocks.iter().map(|block| block.get_remote_reader().cloned()).collect::<Option<_>>()?;
        let index_id = compute_index_id(definition);
        let is_complete = readers.iter().all(|reader| reader.get_outline().find_index(index_id).is_some());
        is_complete.then(|| Self { definition: definition.clone(), index_id, readers })
    }

    fn get_index(&self, block_index: usize) -> &OutlineIndex {
        self.readers[block_index].get_outline().find_index(self.index_id).expect("each outline has the index")
    }

    pub fn scan_rows<'a>(self: Arc<Self>, start: IndexCursor, order: SortOrder) -> Rows<'a, IndexCursor> {
        let sources =
            (0..self.readers.len()).map(|block_index| self.clone().iter_block_rows(block_index, &start, order));
        let is_before = if order == SortOrder::Ascending { SectionRow::lt } else { SectionRow::gt };
        let (mut rows, mut passed_count) = (sources.kmerge_by(is_before), 0);
        let cursor_lists = std::iter::from_fn(move || {
            let (term, block_index, section) = rows.next()?;
            let reader = &self.readers[block_index];
            if !reader.block.has_section(section) {
                let next_rows = rows.clone().take(MIN_READ_AHEAD_ROWS.max(2 * passed_count));
                let sections = next_rows.map(|(_, block_index, section)| (&*self.readers[block_index].block, section));
                reader.remote.request_sections([(&*reader.block, section)].into_iter().chain(sections));
            }
            passed_count += 1;
            Some(self.list_candidates(reader, section, &term).map(|mut cursors| {
                if order == SortOrder::Descending {
                    cursors.reverse();
                }
                cursors
                    .retain(|cursor| if order == SortOrder::Ascending { *cursor >= start } else { *cursor <= start });
                cursors.into_iter().map(Ok)
            }))
        });
        Box::new(cursor_lists.flat_map(flatten_rows))
    }

    /// Yields the rows of one block that may have a candidate from `start` on.
    fn iter_block_rows(
        self: Arc<Self>,
        block_index: usize,
        start: &IndexCursor,
        order: SortOrder,
    ) -> impl Iterator<Item = SectionRow> + Clone + use<> {
        let (outline, index) = (self.readers[block_index].get_outline(), self.get_index(block_index));
        let start_key = RecordKey { collection: self.definition.collection.clone(), id: start.id.clone() };
        let section = outline.locate_entry(&start_key, WritePosition(u64::MAX));
        let row_indexes = if order == SortOrder::Ascending {
            let section = if start_key > outline.last_key.0 { usize::MAX } else { section };
            Either::Left(index.count_preceding_rows(&start.term, section)..index.count_rows())
        } else {
            let section = if start_key < outline.first_key.0 { 0 } else { section + 1 };
            Either::Right((0..index.count_preceding_rows(&start.term, section)).rev())
        };
        row_indexes.map(move |row_index| {
            let (term, section) = self.get_index(block_index).get_row(row_index);
            (IndexTerm(term.to_vec()), block_index, section)
        })
    }

    /// Returns a cursor for each record of `section` to which an entry of its block may have given `term`.
    fn list_candidates(&self, reader: &RemoteReader, section: usize, term: &IndexTerm) -> Result<Vec<IndexCursor>> {
        let entries = reader.load_section(section, std::iter::empty)?;
        let may_set_term =
            |entry: &LogEntry| find_entry_terms(&self.definition, entry).is_none_or(|terms| terms.contains(term));
        let records = entries.chunk_by(|left, right| left.key == right.key).enumerate().filter(|(index, versions)| {
            versions[0].key.collection == self.definition.collection
                && (*index == 0 && reader.get_outline().is_continuation(section)
                    || versions.iter().rev().any(may_set_term))
        });
        Ok(records.map(|(_, versions)| IndexCursor { term: term.clone(), id: versions[0].key.id.clone() }).collect())
    }
}
