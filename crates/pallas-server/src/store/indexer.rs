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
use super::index_candidates::{BlockCandidates, Candidate, visit_candidates};
use super::index_prefetch::IndexPrefetcher;
use super::index_run::{IndexRun, RunWriter};
use super::remote::OutlineRun;
use super::segment::{Segment, partition_into_runs};
use super::view::View;
use super::workers::{Priority, map_in_parallel};

/// Raise the version when terms change. Runs then get new file names and are built again.
const NAME_FORMAT: Format = Format::new("index run name", 5);

/// A query reads one page of every run.
const BLOCKS_PER_RUN: usize = 16;

/// Identifies the terms that this build gives a record for `definition`. An outline with another id is of no use.
pub(super) fn compute_index_id(definition: &IndexDefinition) -> Hash {
    Hash::compute(&NAME_FORMAT.encode(definition))
}

/// Indexes one segment. `view` holds the log at least up to the segment's end.
pub(super) struct SegmentIndexer<'a> {
    pub files: &'a FileSet,
    pub view: &'a View,
    pub segment: &'a Segment,
    pub priority: Priority,
}

impl SegmentIndexer<'_> {
    /// Opens or builds each index of the view that the segment lacks. Indexes of one collection share one scan.
    ///
    /// The outlines stand in for remote blocks. An index that one of those lacks stays missing.
    pub fn prepare_indexes(&self, prefetcher: &IndexPrefetcher) -> Result<()> {
        let definitions = self.view.list_definitions().unique();
        let missing = definitions.filter(|definition| !self.segment.indexes.lock().contains_key(definition));
        for (collection, definitions) in missing.into_group_map_by(|definition| &definition.collection) {
            let filter = ChangeFilter { collection: Some(collection.clone()), id_prefix: String::new() };
            let (remote_blocks, blocks): (Vec<_>, Vec<_>) =
                self.segment.select_blocks(&filter).into_iter().partition(|block| block.get_remote_reader().is_some());
            let remote_runs = partition_into_runs(remote_blocks);
            let prepare_runs = |blocks| self.prepare_runs(&definitions, blocks, prefetcher).map(Vec::into_iter);
            let mut runs_by_group =
                map_in_parallel(blocks.chunks(BLOCKS_PER_RUN).map(Ok), self.priority, prepare_runs)?;
            for &definition in &definitions {
                let local_runs = runs_by_group.iter_mut().filter_map(Iterator::next).flatten().map(Some).collect_vec();
                let outline_runs = remote_runs.iter().map(|blocks| OutlineRun::new(definition, blocks));
                let runs = outline_runs.map(|run| run.map(|run| IndexRun::Outlines(run.into()))).chain(local_runs);
                self.segment.indexes.lock().extend(runs.collect::<Option<_>>().map(|runs| (definition.clone(), runs)));
            }
        }
        Ok(())
    }

    /// Returns the runs over `blocks` for each of `definitions`.
    fn prepare_runs(
        &self,
        definitions: &[&IndexDefinition],
        blocks: &[&Block],
        prefetcher: &IndexPrefetcher,
    ) -> Result<Vec<Vec<IndexRun>>> {
        let block_ids = Vec::from_iter(blocks.iter().map(|block| block.file.name.id));
        let names = definitions.iter().map(|definition| {
            let id = Hash::compute(&NAME_FORMAT.encode(&(self.segment.id, &block_ids, definition)));
            FileName { kind: FileKind::Index, id }
        });
        if let Ok(runs) = names.clone().map(|name| IndexRun::open_group(self.files, name)).collect() {
            return Ok(runs);
        }
        let mut writers = Vec::from_iter(names.map(|name| RunWriter::new(self.files, name)));
        let mut add_candidate = |index: usize, candidate: Candidate<'_>| {
            self.add_candidate(definitions[index], candidate, &mut writers[index])
        };
        for block in blocks {
            let Some(candidate_lists) =
                block.read_stored_candidates(definitions)?.or_else(|| prefetcher.read_candidates(block, definitions))
            else {
                visit_candidates(block.scan_all(), definitions, &mut add_candidate)?;
                continue;
            };
            for (index, BlockCandidates { cursors, unresolved_ids }) in candidate_lists.into_iter().enumerate() {
                let unresolved = unresolved_ids.iter().map(|id| Candidate::Unresolved(id));
                let mut candidates = cursors.into_iter().map(Candidate::Row).chain(unresolved);
                candidates.try_for_each(|candidate| add_candidate(index, candidate))?;
            }
        }
        writers.into_iter().map(RunWriter::finish).collect()
    }

    fn add_candidate(
        &self,
        definition: &IndexDefinition,
        candidate: Candidate<'_>,
        writer: &mut RunWriter<'_>,
    ) -> Result<()> {
        let key = match candidate {
            Candidate::Row(row) => return writer.push_row(row),
            Candidate::Unresolved(id) => RecordKey { collection: definition.collection.clone(), id: id.into() },
        };
        let terms = self.view.read_record_terms(definition, &key, *self.segment.positions.end())?;
        terms.into_iter().try_for_each(|term| writer.push_row(IndexCursor { term, id: key.id.clone() }))
    }
}
