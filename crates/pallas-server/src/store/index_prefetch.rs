//! Collects index candidates while stripes still arrive, so that little of an index is left to build after a rebuild.
//!
//! No segment is installed yet, so the definitions are a guess from the blocks so far. A wrong guess costs only time.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use pallas_codec::entry::{RecordKey, WritePosition};
use pallas_codec::hash::Hash;
use pallas_model::record::parse_index_definition;
use pallas_wire::collection::INDEX_COLLECTION;
use pallas_wire::index::IndexDefinition;

use super::block::{Block, replaces_record};
use super::error::Result;
use super::file_name::{FileKind, FileName};
use super::files::FileSet;
use super::index_candidates::{BlockCandidates, collect_block_candidates};
use super::ingest::Ingester;
use super::page_file::PageFile;
use super::page_writer::PageFileWriter;
use super::rows::take_rows_while;
use super::workers::{Priority, map_in_parallel};

struct IngestedBlock {
    collections: RangeInclusive<String>,
    /// `None` if the block is left to the indexer.
    candidate_files: HashMap<IndexDefinition, Option<Arc<PageFile>>>,
}

#[derive(Default)]
pub(super) struct IndexPrefetcher {
    /// By stripe hash.
    blocks: HashMap<Hash, IngestedBlock>,
    /// By index name: the position of the newest `put` or `delete`, and its result.
    definitions: HashMap<String, (WritePosition, Option<IndexDefinition>)>,
}

impl IndexPrefetcher {
    /// Collects the candidates of the newly ingested blocks, and those of the earlier ones for new definitions.
    /// `get_priority` is called for each block.
    pub fn prefetch_candidates(
        &mut self,
        files: &FileSet,
        ingester: &Ingester,
        get_priority: impl Fn() -> Priority + Sync,
    ) -> Result<()> {
        for id in ingester.take_new_blocks() {
            if let Err(error) = ingester.open_block(files, id).and_then(|block| self.add_block(&block)) {
                tracing::debug!(%error, "cannot read the index definitions of a block");
            }
        }
        // A standby deletes the blocks that a merge has replaced.
        let stored_ids = [files.list_ids(FileKind::Block)?, files.list_ids(FileKind::CompactBlock)?].concat();
        self.blocks = stored_ids.iter().filter_map(|id| self.blocks.remove_entry(id)).collect();

        let definitions = self.definitions.values().filter_map(|(_, definition)| definition.as_ref()).unique();
        let jobs = self.blocks.iter_mut().filter_map(|(&id, block)| {
            let applicable =
                definitions.clone().filter(|definition| block.collections.contains(&definition.collection));
            let missing = applicable.filter(|definition| !block.candidate_files.contains_key(definition)).collect_vec();
            (!missing.is_empty()).then_some((id, block, missing))
        });
        let prefetch_block = |(id, block, definitions): (Hash, &mut IngestedBlock, Vec<&IndexDefinition>)| {
            let result = ingester.open_block(files, id).and_then(|block| write_candidates(files, &block, &definitions));
            let result = result.inspect_err(|error| tracing::debug!(%error, "cannot prefetch index candidates"));
            let mut written_files = result.into_iter().flatten();
            block.candidate_files.extend(definitions.into_iter().map(|key| (key.clone(), written_files.next())));
            Ok(())
        };
        // A thread cannot regain its priority, so each block gets a new one.
        let run_job = |job| get_priority().run_on_new_thread(|| prefetch_block(job));
        map_in_parallel(jobs.collect_vec().into_iter().map(Ok), Priority::Normal, run_job).map(drop)
    }

    /// Returns the candidates of `block` for each of `definitions`, if all are prefetched and intact.
    pub fn read_candidates(&self, block: &Block, definitions: &[&IndexDefinition]) -> Option<Vec<BlockCandidates>> {
        let files = &self.blocks.get(&block.file.name.id)?.candidate_files;
        definitions.iter().map(|definition| files.get(definition)?.as_ref()?.read_content().ok()).collect()
    }

    /// Returns whether blocks have been ingested whose indexes are not built yet.
    pub fn has_blocks(&self) -> bool {
        !self.blocks.is_empty()
    }

    pub fn remove_block(&mut self, block: &Block) {
        self.blocks.remove(&block.file.name.id);
    }

    fn add_block(&mut self, block: &Block) -> Result<()> {
        let collections = block.summary.first_key.0.collection.clone()..=block.summary.last_key.0.collection.clone();
        let first_key = RecordKey { collection: INDEX_COLLECTION.to_owned(), id: String::new() };
        if collections.contains(&first_key.collection) {
            let entries = block.scan_forward((first_key, WritePosition(0)));
            for entry in take_rows_while(entries, |entry| entry.key.collection == INDEX_COLLECTION) {
                let entry = entry?;
                let newest = self.definitions.entry(entry.key.id.clone()).or_default();
                if replaces_record(&entry) && newest.0 < entry.position {
                    *newest = (entry.position, parse_index_definition(&entry.value).ok());
                }
            }
        }
        self.blocks.insert(block.file.name.id, IngestedBlock { collections, candidate_files: HashMap::new() });
        Ok(())
    }
}

/// A block with stored candidates, or with too many, is left to the indexer.
fn write_candidates(files: &FileSet, block: &Block, definitions: &[&IndexDefinition]) -> Result<Vec<Arc<PageFile>>> {
    if block.read_stored_candidates(definitions)?.is_some() {
        return Ok(Vec::new());
    }
    let write_file = |candidates: &BlockCandidates| {
        PageFileWriter::new(files, FileName::create_temporary()).finish_with_content(candidates)
    };
    collect_block_candidates(block, definitions)?.iter().map(write_file).collect()
}
