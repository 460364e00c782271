//! The first phase of a bulk load: writes get positions, and go to disk as sorted runs.
//!
//! The second phase evaluates the writes of one segment at a time, and builds that segment like a merge.

use std::collections::HashMap;
use std::sync::Arc;
use std::thread::JoinHandle;

use pallas_codec::entry::{ProducerId, WritePosition};
use pallas_server_core::merge_policy::{MergePolicy, measure_raw_bytes};
use pallas_wire::write::AdmittedWrite;

use super::error::{Result, StoreError};
use super::shared::SharedState;
use super::staged_run::{PositionedWrite, StagedRun, measure_memory};
use super::view::View;
use super::{PositionRange, get_next_position};

/// The memory of the writes of one run. Tests use small runs, to cover loads of many.
const RUN_BYTES: usize = if cfg!(test) { 64 << 10 } else { 128 << 20 };

/// The raw bytes between the positions at which a segment may end.
const MARK_INTERVAL_BYTES: u64 = 64 << 10;

/// The raw size of the history up to and including `position`.
#[derive(Clone, Copy)]
struct Mark {
    position: WritePosition,
    raw_bytes: u64,
}

pub(super) struct Staging {
    /// The runs with unsealed writes, oldest first.
    pub runs: Vec<Arc<StagedRun>>,
    run_writer: Option<JoinHandle<Result<StagedRun>>>,
    buffer: Vec<PositionedWrite>,
    buffer_bytes: usize,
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
            runs: Vec::new(),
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
        self.buffer_bytes += measure_memory(&admitted);
        self.buffer.push((self.end.position, admitted));
        Ok(())
    }

    pub fn is_buffer_full(&self) -> bool {
        self.buffer_bytes >= RUN_BYTES
    }

    /// Starts to write the buffer as a run, so that the next buffer fills meanwhile.
    pub fn start_run(&mut self, shared: &Arc<SharedState>) -> Result<()> {
        self.finish_run()?;
        let (shared, writes) = (shared.clone(), std::mem::take(&mut self.buffer));
        self.buffer_bytes = 0;
        if !writes.is_empty() {
            let write_run = move || StagedRun::create(&shared.files, writes);
            self.run_writer = Some(std::thread::Builder::new().name("staging".to_owned()).spawn(write_run)?);
        }
        Ok(())
    }

    /// Waits until the last run is written.
    pub fn finish_run(&mut self) -> Result<()> {
        if let Some(writer) = self.run_writer.take() {
            self.runs.push(writer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?.into());
        }
        Ok(())
    }

    /// Releases the files whose writes are all at or below `sealed_position`.
    pub fn drop_sealed_runs(&mut self, sealed_position: WritePosition) {
        self.runs.retain(|run| *run.positions.end() > sealed_position);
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
