//! Opens or builds the index runs of a segment.

use itertools::Itertools;
use pallas_codec::entry::RecordKey;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use pallas_wire::index::{IndexCursor, IndexDefinition};
use pallas_wire::query::ChangeFilter;

use super::block::Block;
use super::error::Result;
use super::file_name::{FileKind, FileName};
use super::files::FileSet;
use super::index_candidates::{BlockCandidates, collect_block_candidates};
use super::index_prefetch::IndexPrefetcher;
use super::index_run::IndexRun;
use super::segment::Segment;
use super::view::View;
use super::workers::{Priority, map_in_parallel};

/// Raise the version when terms change. Runs then get new file names and are built again.
const NAME_FORMAT: Format = Format::new("index run name", 4);

/// A run is sorted in memory, and a query reads one page of every run.
const BLOCKS_PER_RUN: usize = 16;

/// Indexes one segment. `view` holds the log at least up to the segment's end.
pub(super) struct SegmentIndexer<'a> {
    pub files: &'a FileSet,
    pub view: &'a View,
    pub segment: &'a Segment,
    pub priority: Priority,
}

impl SegmentIndexer<'_> {
    /// Opens or builds each index of the view that the segment lacks. Indexes of one collection share one scan.
    pub fn prepare_indexes(&self, prefetcher: &IndexPrefetcher) -> Result<()> {
        let definitions = self.view.list_definitions().unique();
        let missing = definitions.filter(|definition| !self.segment.indexes.lock().contains_key(definition));
        for (collection, definitions) in missing.into_group_map_by(|definition| &definition.collection) {
            let filter = ChangeFilter { collection: Some(collection.clone()), id_prefix: String::new() };
            let blocks = self.segment.select_blocks(&filter);
            let prepare_runs = |blocks| self.prepare_runs(&definitions, blocks, prefetcher).map(Vec::into_iter);
            let mut runs_by_group =
                map_in_parallel(blocks.chunks(BLOCKS_PER_RUN).map(Ok), self.priority, prepare_runs)?;
            for &definition in &definitions {
                let runs = runs_by_group.iter_mut().filter_map(Iterator::next).collect();
                self.segment.indexes.lock().insert(definition.clone(), runs);
            }
        }
        Ok(())
    }

    /// Returns one run over `blocks` for each of `definitions`.
    fn prepare_runs(
        &self,
        definitions: &[&IndexDefinition],
        blocks: &[&Block],
        prefetcher: &IndexPrefetcher,
    ) -> Result<Vec<IndexRun>> {
        let names = definitions.iter().map(|definition| {
            let id = Hash::compute(&NAME_FORMAT.encode(&(self.segment.id, blocks[0].file.name.id, definition)));
            FileName { kind: FileKind::Index, id }
        });
        if let Ok(runs) = names.clone().map(|name| IndexRun::open(self.files, name)).collect() {
            return Ok(runs);
        }
        let mut cursor_lists = vec![Vec::new(); definitions.len()];
        for block in blocks {
            let prefetched = prefetcher.read_candidates(block, definitions);
            let candidate_lists = prefetched.map_or_else(|| collect_block_candidates(block, definitions), Ok)?;
            for (definition, candidates, cursors) in itertools::izip!(definitions, candidate_lists, &mut cursor_lists) {
                cursors.append(&mut self.resolve_candidates(definition, candidates)?);
            }
        }
        names.zip(cursor_lists).map(|(name, cursors)| IndexRun::create(self.files, name, cursors)).collect()
    }

    fn resolve_candidates(
        &self,
        definition: &IndexDefinition,
        candidates: BlockCandidates,
    ) -> Result<Vec<IndexCursor>> {
        let BlockCandidates { mut cursors, unresolved_ids } = candidates;
        for id in unresolved_ids {
            let key = RecordKey { collection: definition.collection.clone(), id };
            let terms = self.view.read_record_terms(definition, &key, *self.segment.positions.end())?;
            cursors.extend(terms.into_iter().map(|term| IndexCursor { term, id: key.id.clone() }));
        }
        Ok(cursors)
    }
}
