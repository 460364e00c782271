//! The runs of a bulk load: writes on disk, sorted by key and position, whose outcomes are not decided yet.
//!
//! An outcome depends only on the earlier writes of the same record. The runs are therefore merged first and evaluated
//! record by record, which reads each record's state once. journal/import.md has the measurements.

use std::collections::BTreeSet;
use std::iter::Peekable;
use std::sync::Arc;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, RecordKey, WriteId, WritePosition};
use pallas_model::record::{Evaluator, KeyState, LogReader};
use pallas_wire::write::AdmittedWrite;
use rayon::prelude::*;

use super::block::Block;
use super::error::{Result, StoreError};
use super::file_name::FileName;
use super::files::FileSet;
use super::page::PageLocation;
use super::page_file::PageFile;
use super::page_writer::PageFileWriter;
use super::rows::{Rows, flatten_rows, merge_rows, take_rows_while};
use super::segment::Segment;
use super::shared::SharedState;
use super::view::View;
use super::workers::{Priority, map_in_parallel};
use super::{PositionRange, get_next_position};

/// A run's files are written in parallel, and deleted one by one as a merge has read them.
const FILES_PER_RUN: usize = 24;

/// A merge of this many runs deletes them as it reads them, so that the disk never holds a large load twice. A smaller
/// one can be repeated.
const MIN_DELETED_RUN_COUNT: usize = 8;

/// A merge holds one page of each run in memory.
const PAGE_BYTES: usize = if cfg!(test) { 1 << 10 } else { 128 << 10 };

/// The memory of the writes that one thread evaluates at a time. A record of this size may span several such chunks.
const CHUNK_BYTES: usize = if cfg!(test) { 8 << 10 } else { 24 << 20 };

/// The memory of a write besides its keys and values.
const WRITE_OVERHEAD_BYTES: usize = 340;

pub(super) type PositionedWrite = (WritePosition, AdmittedWrite);

pub(super) fn measure_memory(admitted: &AdmittedWrite) -> usize {
    admitted.write.size_bytes() + WRITE_OVERHEAD_BYTES
}

fn get_key((_, admitted): &PositionedWrite) -> &RecordKey {
    &admitted.write.changes[0].key
}

fn get_sort_key(write: &PositionedWrite) -> (&RecordKey, WritePosition) {
    (get_key(write), write.0)
}

struct RunFile {
    file: Arc<PageFile>,
    pages: Vec<PageLocation>,
}

impl RunFile {
    fn create(files: &FileSet, writes: &[PositionedWrite]) -> Result<Self> {
        let (mut writer, mut page_bytes) = (PageFileWriter::new(files, FileName::create_temporary()), 0);
        let page_rows = writes.split_inclusive(|(_, admitted)| {
            page_bytes = if page_bytes >= PAGE_BYTES { 0 } else { page_bytes } + measure_memory(admitted);
            page_bytes >= PAGE_BYTES
        });
        let pages = page_rows.map(|rows| writer.append_page(rows)).collect();
        Ok(Self { file: writer.finish(&())?, pages })
    }

    fn scan_writes(&self) -> impl Iterator<Item = Result<PositionedWrite>> {
        let read_page = |&location| self.file.read_page::<Vec<PositionedWrite>>(location);
        self.pages
            .iter()
            .flat_map(move |location| flatten_rows(read_page(location).map(|rows| rows.into_iter().map(Ok))))
    }
}

pub(super) struct StagedRun {
    pub positions: PositionRange,
    files: Vec<RunFile>,
}

impl StagedRun {
    /// `writes` must have consecutive positions, and one change each.
    pub fn create(files: &FileSet, mut writes: Vec<PositionedWrite>) -> Result<Self> {
        let positions = writes[0].0..=writes[writes.len() - 1].0;
        writes.par_sort_unstable_by(|left, right| get_sort_key(left).cmp(&get_sort_key(right)));
        let parts = writes.par_chunks(writes.len().div_ceil(FILES_PER_RUN));
        Ok(Self { positions, files: parts.map(|writes| RunFile::create(files, writes)).collect::<Result<_>>()? })
    }

    /// Yields the writes at `positions`. With `is_last_use`, each file is deleted once it is read.
    fn scan_writes<'a>(
        &'a self,
        files: &'a FileSet,
        positions: &'a PositionRange,
        is_last_use: bool,
    ) -> Rows<'a, PositionedWrite> {
        let writes = self.files.iter().flat_map(move |part| {
            let removal = std::iter::once_with(move || is_last_use.then(|| files.remove_file(part.file.name)));
            part.scan_writes().chain(removal.filter_map(|result| Some(Err(result?.err()?.into()))))
        });
        Box::new(writes.filter_ok(|(position, _)| positions.contains(position)))
    }
}

/// Returns `view`, followed by a segment without stripes that has the entries of the writes of `runs` at `positions`.
pub(super) fn evaluate_runs(
    shared: &SharedState,
    view: &View,
    runs: &[Arc<StagedRun>],
    positions: &PositionRange,
) -> Result<View> {
    if *positions.start() != get_next_position(view.tail.sealed_position) {
        return Err(StoreError::IncompleteRange { first: *positions.start(), last: *positions.end() });
    }
    let runs = &runs[..runs.partition_point(|run| run.positions.start() <= positions.end())];
    let is_last_use = |run: &StagedRun| runs.len() >= MIN_DELETED_RUN_COUNT && run.positions.end() <= positions.end();
    let sources = runs.iter().map(|run| run.scan_writes(&shared.files, positions, is_last_use(run)));
    let mut writes = merge_rows(sources, |left, right| get_sort_key(left) < get_sort_key(right)).peekable();
    // The chunks of one large record depend on each other, so the thread that reads them evaluates all but the last.
    let mut read_job = || -> Result<Option<(PrecedingLog<'_>, Vec<PositionedWrite>)>> {
        let mut log = PrecedingLog { view, blocks: Vec::new(), last_record: None };
        while writes.peek().is_some() {
            let chunk = read_chunk(&mut writes)?;
            if !continues_record(&mut writes, &chunk) {
                return Ok(Some((log, chunk)));
            }
            shared.run_with_repair(|| log.append_chunk(&shared.files, &chunk))?;
        }
        Ok(None)
    };
    let jobs = std::iter::from_fn(|| read_job().transpose());
    let blocks = map_in_parallel(jobs, Priority::Background, |(mut log, chunk)| {
        shared.run_with_repair(|| log.append_chunk(&shared.files, &chunk))?;
        Ok(log.blocks)
    })?;
    let blocks = blocks.into_iter().flatten().collect();
    let segment = Segment::assemble(positions.clone(), false, blocks, Vec::new(), Vec::new())?;
    // Staged writes may be discarded, so their checkpoints must not reach the live view.
    View::new(view.segments.iter().cloned().chain([segment.into()]).collect(), Arc::default())
}

/// Reads [`CHUNK_BYTES`], and up to as much again to complete the last record.
fn read_chunk(writes: &mut Peekable<Rows<'_, PositionedWrite>>) -> Result<Vec<PositionedWrite>> {
    let (mut chunk, mut byte_count) = (Vec::new(), 0);
    while (byte_count < CHUNK_BYTES || byte_count < 2 * CHUNK_BYTES && continues_record(writes, &chunk))
        && let Some(write) = writes.next().transpose()?
    {
        byte_count += measure_memory(&write.1);
        chunk.push(write);
    }
    Ok(chunk)
}

fn continues_record(writes: &mut Peekable<Rows<'_, PositionedWrite>>, chunk: &[PositionedWrite]) -> bool {
    matches!((writes.peek(), chunk.last()), (Some(Ok(next)), Some(last)) if get_key(next) == get_key(last))
}

/// The last record of a chunk, and its state after the write at `position`.
struct LastRecord {
    key: RecordKey,
    position: WritePosition,
    state: KeyState,
}

/// What the evaluation of a chunk reads: the sealed log, and the earlier chunks with writes of its first record.
struct PrecedingLog<'a> {
    view: &'a View,
    blocks: Vec<Block>,
    last_record: Option<LastRecord>,
}

impl PrecedingLog<'_> {
    fn append_chunk(&mut self, files: &FileSet, chunk: &[PositionedWrite]) -> Result<()> {
        let (mut entries, mut last_state) = (Vec::with_capacity(chunk.len()), None);
        for writes in chunk.chunk_by(|left, right| get_key(left) == get_key(right)) {
            let mut evaluator = Evaluator::new(&*self);
            for (position, write) in writes {
                evaluator.evaluate_write(write, *position)?;
            }
            let evaluated = evaluator.finish();
            entries.extend(evaluated.entries);
            last_state = evaluated.states.into_values().next();
        }
        let LogEntry { key, position, .. } = entries.last().ok_or(StoreError::InvalidBlock)?;
        let state = last_state.map_or_else(|| self.read_key_state(key, self.get_last_position()), Ok)?;
        self.blocks.push(Block::create_staged(files, &entries)?);
        self.last_record = Some(LastRecord { key: key.clone(), position: *position, state });
        Ok(())
    }
}

impl LogReader for PrecedingLog<'_> {
    type Error = StoreError;

    fn get_last_position(&self) -> WritePosition {
        self.last_record.as_ref().map_or(self.view.get_position(), |last| last.position)
    }

    fn read_key_state(&self, key: &RecordKey, as_of: WritePosition) -> Result<KeyState> {
        let read_sealed_state = || self.view.read_key_state(key, as_of.min(self.view.get_position()));
        match self.last_record.as_ref().filter(|last| last.key == *key) {
            Some(last) if last.position <= as_of => Ok(last.state.clone()),
            Some(_) => {
                let entries = self.blocks.iter().flat_map(|block| block.scan_forward((key.clone(), WritePosition(0))));
                let entries = take_rows_while(Box::new(entries), |entry| entry.position <= as_of);
                self.view.replay_entries(read_sealed_state()?, entries)
            }
            None => read_sealed_state(),
        }
    }

    fn find_conflict(&self, position: WritePosition) -> Result<Option<LogEntry>> {
        self.view.find_conflict(position)
    }

    fn list_descriptor_keys(&self, prefix: &str) -> Result<BTreeSet<RecordKey>> {
        self.view.list_descriptor_keys(prefix)
    }

    fn find_last_untagged_opening(&self, store_tag: [u8; 3]) -> Result<Option<(WriteId, WritePosition)>> {
        self.view.find_last_untagged_opening(store_tag)
    }
}
