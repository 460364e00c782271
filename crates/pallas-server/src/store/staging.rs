//! The first phase of a bulk load: writes get positions and outcomes, and go to disk as sorted runs.
//!
//! A run is a local segment without stripes, so the second phase is an ordinary merge.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::JoinHandle;

use itertools::Itertools;
use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WritePosition};
use pallas_model::record::Evaluator;
use pallas_server_core::merge_policy::{MergePolicy, measure_raw_bytes};
use pallas_wire::write::AdmittedWrite;
use rayon::prelude::*;

use super::block::Block;
use super::error::{Result, StoreError};
use super::files::FileSet;
use super::segment::Segment;
use super::shared::SharedState;
use super::view::View;
use super::{PositionRange, get_next_position};

/// The memory of the writes of one run. Tests use small runs, to cover loads of many.
const RUN_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 128 << 20 };

/// The memory of a buffered write besides its raw bytes.
const WRITE_OVERHEAD_BYTES: u64 = 256;

/// The blocks of a run are its units of parallel work.
const BLOCKS_PER_RUN: usize = 24;

/// The raw bytes between the positions at which a segment may end.
const MARK_INTERVAL_BYTES: u64 = 64 << 10;

type PositionedWrite = (WritePosition, AdmittedWrite);

/// The raw size of the history up to and including `position`.
#[derive(Clone, Copy)]
struct Mark {
    position: WritePosition,
    raw_bytes: u64,
}

pub(super) struct Staging {
    /// The log at the start of the load, followed by the runs.
    pub view: View,
    run_writer: Option<JoinHandle<Result<View>>>,
    buffer: Vec<PositionedWrite>,
    buffer_bytes: u64,
    last_sequences: HashMap<ProducerId, u64>,
    marks: Vec<Mark>,
    end: Mark,
    /// The last position that this load may have sealed. Any later sealed write is another server's.
    pub planned_position: WritePosition,
}

impl Staging {
    pub fn new(sealed: &View) -> Result<Self> {
        if sealed.get_position() != sealed.tail.sealed_position {
            return Err(StoreError::BulkLoadOverlap);
        }
        let raw_bytes = sealed.sum_sealed_raw_bytes();
        Ok(Self {
            // Staged writes may be discarded, so their checkpoints must not reach the live view.
            view: View { checkpoints: Arc::default(), ..sealed.clone() },
            run_writer: None,
            buffer: Vec::new(),
            buffer_bytes: 0,
            last_sequences: sealed.list_last_writes().into_iter().map(|id| (id.producer, id.sequence)).collect(),
            marks: Vec::new(),
            planned_position: sealed.get_position(),
            end: Mark { position: sealed.get_position(), raw_bytes },
        })
    }

    pub fn get_position(&self) -> WritePosition {
        self.end.position
    }

    pub fn add_write(&mut self, admitted: AdmittedWrite) -> Result<()> {
        let [change] = &admitted.write.changes[..] else {
            return Err(StoreError::BulkChangeCount(admitted.write.changes.len()));
        };
        let last_sequence = self.last_sequences.entry(admitted.write.id.producer).or_default();
        if admitted.write.id.sequence <= *last_sequence {
            return Ok(());
        }
        *last_sequence = admitted.write.id.sequence;
        let raw_bytes = measure_raw_bytes(&change.key, &change.value);
        self.end = Mark { position: get_next_position(self.end.position), raw_bytes: self.end.raw_bytes + raw_bytes };
        if self.marks.last().is_none_or(|mark| self.end.raw_bytes - mark.raw_bytes >= MARK_INTERVAL_BYTES) {
            self.marks.push(self.end);
        }
        self.buffer.push((self.end.position, admitted));
        self.buffer_bytes += raw_bytes + WRITE_OVERHEAD_BYTES;
        Ok(())
    }

    pub fn is_buffer_full(&self) -> bool {
        self.buffer_bytes >= RUN_BYTES
    }

    /// Starts to write the buffer as a run, so that the next buffer fills meanwhile.
    pub fn start_run(&mut self, shared: &Arc<SharedState>) -> Result<()> {
        self.finish_run()?;
        let (shared, view, mut writes) = (shared.clone(), self.view.clone(), std::mem::take(&mut self.buffer));
        self.buffer_bytes = 0;
        if !writes.is_empty() {
            let write_run = move || shared.run_with_repair(|| append_run(&shared.files, &view, &mut writes));
            self.run_writer = Some(std::thread::Builder::new().name("staging".to_owned()).spawn(write_run)?);
        }
        Ok(())
    }

    /// Waits until `view` includes the last run.
    pub fn finish_run(&mut self) -> Result<()> {
        if let Some(writer) = self.run_writer.take() {
            self.view = writer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        Ok(())
    }

    /// Replaces the staged entries that `sealed` holds by its segments, so that their runs can be deleted.
    pub fn drop_sealed_runs(&mut self, files: &FileSet, sealed: &View) -> Result<()> {
        self.finish_run()?;
        let start = get_next_position(sealed.tail.sealed_position);
        let mut segments = sealed.segments.to_vec();
        for run in self.view.segments.iter().filter(|run| start <= *run.positions.end()) {
            segments.push(if start <= *run.positions.start() {
                run.clone()
            } else {
                copy_run_from(files, run, start)?.into()
            });
        }
        self.view = View::new(segments.into(), self.view.checkpoints.clone())?;
        Ok(())
    }

    /// Splits the staged positions after `sealed_position` as `policy` would have split the final history.
    pub fn plan_segments(&self, policy: &MergePolicy, sealed: &View, remaining_raw_bytes: u64) -> Vec<PositionRange> {
        let oldest_segment_bytes = sealed.segments.first().map_or(0, |segment| segment.sum_raw_bytes());
        let boundaries =
            policy.plan_boundaries(self.end.raw_bytes.saturating_add(remaining_raw_bytes), oldest_segment_bytes);
        let sealed_bytes = sealed.sum_sealed_raw_bytes();
        let boundaries = boundaries.into_iter().filter(|&boundary| boundary > sealed_bytes + MARK_INTERVAL_BYTES);
        let mut sealed_position = sealed.tail.sealed_position;
        let find_mark = |boundary| self.marks.get(self.marks.partition_point(|mark| mark.raw_bytes < boundary));
        let mut ranges = Vec::new();
        for mark in boundaries.filter_map(find_mark).chain((remaining_raw_bytes == 0).then_some(&self.end)) {
            if mark.position > sealed_position {
                ranges.push(get_next_position(sealed_position)..=mark.position);
                sealed_position = mark.position;
            }
        }
        ranges
    }
}

/// Returns `view` with a run of `writes`. Each write has one change, so records are evaluated independently.
fn append_run(files: &FileSet, view: &View, writes: &mut [PositionedWrite]) -> Result<View> {
    writes.par_sort_unstable_by(|left, right| (get_key(left), left.0).cmp(&(get_key(right), right.0)));
    let records: Vec<_> = writes.chunk_by(|left, right| get_key(left) == get_key(right)).collect();
    let blocks = records.par_chunks(records.len().div_ceil(BLOCKS_PER_RUN)).map(|records| {
        let mut entries = Vec::new();
        records.iter().try_for_each(|writes| evaluate_record(view, writes, &mut entries))?;
        Block::create_staged(files, &entries)
    });
    let positions = get_next_position(view.get_position())..=WritePosition(view.get_position().0 + writes.len() as u64);
    let run = Segment::assemble(positions, false, blocks.collect::<Result<_>>()?, Vec::new(), Vec::new())?;
    View::new(view.segments.iter().cloned().chain([Arc::new(run)]).collect(), view.checkpoints.clone())
}

fn evaluate_record(view: &View, writes: &[PositionedWrite], entries: &mut Vec<LogEntry>) -> Result<()> {
    let mut evaluator = Evaluator::new(view);
    for (position, write) in writes {
        evaluator.evaluate_write(write, *position)?;
    }
    entries.extend(evaluator.finish().entries);
    Ok(())
}

/// Returns a run of the entries of `run` from position `start` on.
fn copy_run_from(files: &FileSet, run: &Segment, start: WritePosition) -> Result<Segment> {
    let mut blocks = Vec::new();
    for block in run.list_blocks().filter(|block| start <= *block.summary.positions.end()) {
        let entries: Vec<_> = block.scan_all().filter_ok(|entry| start <= entry.position).try_collect()?;
        blocks.push(Block::create_staged(files, &entries)?);
    }
    Segment::assemble(start..=*run.positions.end(), false, blocks, Vec::new(), Vec::new())
}

fn get_key((_, admitted): &PositionedWrite) -> &RecordKey {
    &admitted.write.changes[0].key
}
