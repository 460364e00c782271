//! The first phase of a bulk load: writes get positions and outcomes, and go to disk as sorted runs.
//!
//! A run is a local segment without stripes, so the second phase is an ordinary merge.

use std::collections::HashMap;
use std::sync::Arc;

use pallas_codec::entry::{LogEntry, ProducerId, RecordKey, WritePosition};
use pallas_protocol::merge_policy::{MergePolicy, measure_raw_bytes};
use pallas_protocol::record::evaluate_write;
use pallas_protocol::write::AdmittedWrite;
use rayon::prelude::*;

use super::block::Block;
use super::error::{Result, StoreError};
use super::files::{FileName, FileSet};
use super::segment::Segment;
use super::view::View;
use super::{PositionRange, get_next_position};

/// The memory of the writes of one run. Tests use small runs, to cover loads of many.
const RUN_BYTES: u64 = if cfg!(test) { 64 << 10 } else { 256 << 20 };

/// The memory of a buffered write besides its raw bytes.
const WRITE_OVERHEAD_BYTES: u64 = 256;

/// The blocks of a run are its units of parallel work.
const BLOCKS_PER_RUN: usize = 32;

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
    buffer: Vec<PositionedWrite>,
    buffer_bytes: u64,
    last_sequences: HashMap<ProducerId, u64>,
    marks: Vec<Mark>,
    end: Mark,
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
            buffer: Vec::new(),
            buffer_bytes: 0,
            last_sequences: sealed.list_last_writes().into_iter().map(|id| (id.producer, id.sequence)).collect(),
            marks: Vec::new(),
            end: Mark { position: sealed.get_position(), raw_bytes },
        })
    }

    pub fn get_position(&self) -> WritePosition {
        self.end.position
    }

    pub fn get_last_sequence(&self, producer: ProducerId) -> Option<u64> {
        self.last_sequences.get(&producer).copied()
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

    /// Writes the buffer as a run. Each write has one change, so records are evaluated independently and in parallel.
    pub fn flush_buffer(&mut self, files: &FileSet) -> Result<()> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        self.buffer.par_sort_unstable_by(|left, right| (get_key(left), left.0).cmp(&(get_key(right), right.0)));
        let records: Vec<_> = self.buffer.chunk_by(|left, right| get_key(left) == get_key(right)).collect();
        let blocks = records.par_chunks(records.len().div_ceil(BLOCKS_PER_RUN)).map(|records| {
            let mut entries = Vec::new();
            records.iter().try_for_each(|writes| self.evaluate_record(writes, &mut entries))?;
            Block::create(files, FileName::create_temporary(), &entries, 0)
        });
        let positions = get_next_position(self.view.get_position())..=self.end.position;
        let run = Segment::assemble(positions, blocks.collect::<Result<_>>()?, Vec::new())?;
        let segments = self.view.segments.iter().cloned().chain([Arc::new(run)]).collect();
        self.view = View::new(segments, self.view.checkpoints.clone())?;
        self.buffer.clear();
        self.buffer_bytes = 0;
        Ok(())
    }

    fn evaluate_record(&self, writes: &[PositionedWrite], entries: &mut Vec<LogEntry>) -> Result<()> {
        let mut changed_state = None;
        for (position, write) in writes {
            let read_state = |key: &RecordKey| changed_state.clone().map_or_else(|| self.view.read_state(key), Ok);
            let evaluated = evaluate_write(write, *position, read_state)?;
            changed_state = evaluated.states.into_values().next().or(changed_state);
            entries.extend(evaluated.entries);
        }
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

fn get_key((_, admitted): &PositionedWrite) -> &RecordKey {
    &admitted.write.changes[0].key
}
