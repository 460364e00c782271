//! The candidates that a segment contributes to a secondary index, as sorted runs in files.

use std::sync::Arc;

use itertools::Itertools;
use pallas_codec::entry::LogEntry;
use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use pallas_wire::index::{IndexCursor, IndexDefinition};
use pallas_wire::query::{ChangeFilter, SortOrder};

use super::block::{Block, replaces_record};
use super::error::Result;
use super::files::{FileKind, FileName, FileSet};
use super::page_file::{PageFile, PageFileWriter};
use super::rows::Rows;
use super::segment::Segment;
use super::table::{Row, Table};
use super::view::View;
use super::workers::{Priority, map_in_parallel};

/// Raise the version when terms change. Runs then get new file names and are built again.
const NAME_FORMAT: Format = Format::new("index run name", 2);

/// A run is sorted in memory, and a query reads one page of every run.
const BLOCKS_PER_RUN: usize = 16;

impl Row for IndexCursor {
    type Key = Self;

    fn get_key(&self) -> Self {
        self.clone()
    }

    fn compare_key(&self, key: &Self) -> std::cmp::Ordering {
        self.cmp(key)
    }
}

pub(super) struct IndexRun {
    pub file: Arc<PageFile>,
    table: Table<IndexCursor>,
}

impl IndexRun {
    pub fn scan_rows<'a>(&self, start: IndexCursor, order: SortOrder) -> Rows<'a, IndexCursor> {
        match order {
            SortOrder::Ascending => self.table.scan_forward(self.file.clone(), start),
            SortOrder::Descending => self.table.scan_backward(self.file.clone(), start),
        }
    }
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
    pub fn prepare_indexes(&self) -> Result<()> {
        let definitions = self.view.list_definitions().unique();
        let missing = definitions.filter(|definition| !self.segment.indexes.lock().contains_key(definition));
        for (collection, definitions) in missing.into_group_map_by(|definition| &definition.collection) {
            let filter = ChangeFilter { collection: Some(collection.clone()), id_prefix: String::new() };
            let blocks = self.segment.select_blocks(&filter);
            let prepare_runs = |blocks| self.prepare_runs(&definitions, blocks).map(Vec::into_iter);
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
    fn prepare_runs(&self, definitions: &[&IndexDefinition], blocks: &[&Block]) -> Result<Vec<IndexRun>> {
        let names = definitions.iter().map(|definition| {
            let id = Hash::compute(&NAME_FORMAT.encode(&(self.segment.id, blocks[0].file.name.id, definition)));
            FileName { kind: FileKind::Index, id }
        });
        let open_run = |name| {
            let file = self.files.get_handle(name);
            Some(IndexRun { table: file.read_root().ok()?, file })
        };
        if let Some(runs) = names.clone().map(open_run).collect() {
            return Ok(runs);
        }
        let mut candidate_lists = vec![Vec::new(); definitions.len()];
        for block in blocks {
            self.collect_block_candidates(block, definitions, &mut candidate_lists)?;
        }
        names.zip(candidate_lists).map(|(name, candidates)| self.write_run(name, candidates)).collect()
    }

    fn collect_block_candidates(
        &self,
        block: &Block,
        definitions: &[&IndexDefinition],
        candidate_lists: &mut [Vec<IndexCursor>],
    ) -> Result<()> {
        let mut entries = block.scan_all().peekable();
        let mut versions: Vec<LogEntry> = Vec::new();
        while let Some(entry) = entries.next().transpose()? {
            if replaces_record(&entry) {
                versions.clear();
            }
            let is_last_version = !matches!(entries.peek(), Some(Ok(next)) if next.key == entry.key);
            versions.push(entry);
            if is_last_version {
                for (definition, candidates) in definitions.iter().zip(&mut *candidate_lists) {
                    self.collect_record_candidates(&versions, definition, candidates)?;
                }
                versions.clear();
            }
        }
        Ok(())
    }

    /// Adds the terms of the newest of `versions` that set the field.
    fn collect_record_candidates(
        &self,
        versions: &[LogEntry],
        definition: &IndexDefinition,
        candidates: &mut Vec<IndexCursor>,
    ) -> Result<()> {
        for entry in versions.iter().rev() {
            let terms = self.view.find_candidate_terms(definition, entry, *self.segment.positions.end())?;
            if !terms.is_empty() {
                candidates.extend(terms.into_iter().map(|term| IndexCursor { term, id: entry.key.id.clone() }));
                break;
            }
        }
        Ok(())
    }

    fn write_run(&self, name: FileName, mut candidates: Vec<IndexCursor>) -> Result<IndexRun> {
        candidates.sort_unstable();
        candidates.dedup();
        let mut writer = PageFileWriter::new(self.files, name);
        let table = Table::write_rows(&mut writer, &candidates);
        Ok(IndexRun { file: writer.finish(&table)?, table })
    }
}
