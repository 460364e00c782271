//! Computes the states of records from their entries.

use std::cell::Cell;

use itertools::Itertools;
use pallas_codec::block::get_raw_size;
use pallas_codec::entry::{LogEntry, Operation, Outcome, RecordKey, WritePosition};
use pallas_model::record::{KeyState, RecordReplay, RecordState};
use pallas_server_core::erasure::SERVER_AUTHOR;
use pallas_wire::write::{AdmittedWrite, Change};
use rayon::prelude::*;

use super::View;
use crate::store::block::{get_decoded_bytes, replaces_record};
use crate::store::checkpoints::Checkpoint;
use crate::store::error::{Result, StoreError};
use crate::store::get_next_position;
use crate::store::layer::Order;
use crate::store::tail::fits_in_tail;

/// Unless it decodes a section, a replay of fewer entries costs about as much as any read.
const MIN_CACHED_REPLAY_LENGTH: usize = 3;

/// Reading fewer records in parallel gains less than waking the threads costs.
const MIN_PREFETCH_KEY_COUNT: usize = 8;

/// A replay of more entries reads them a second time instead of keeping them in memory.
const MAX_BUFFERED_REPLAY_LENGTH: usize = 16;

thread_local! {
    static REPLAYED_BYTES: Cell<u64> = const { Cell::new(0) };
}

/// Returns the raw size of all entries that this thread has replayed. A query bounds its cost with it.
pub fn get_replayed_bytes() -> u64 {
    REPLAYED_BYTES.get()
}

/// A state, and the entries of its record that follow it.
#[derive(Default)]
struct ReplayPlan {
    base: Checkpoint,
    entry_count: usize,
    /// At most [`MAX_BUFFERED_REPLAY_LENGTH`], newest first.
    newest_entries: Vec<LogEntry>,
}

impl View {
    /// Returns the keys of the records that `writes` depend on and the tail lacks. Neighbours in it share a page read.
    pub fn list_uncached_keys<'a>(&self, writes: &'a [AdmittedWrite]) -> Vec<&'a RecordKey> {
        let changes = writes.iter().flat_map(|admitted| &admitted.write.changes).filter(|change| reads_record(change));
        let keys = changes.map(|change| &change.key).filter(|key| self.tail.get_state(key).is_none());
        keys.sorted_unstable().dedup().collect()
    }

    /// Reads the records that `writes` depend on, and keeps their states until [`Self::apply_writes`] has used them.
    pub fn pin_states(&self, writes: &[AdmittedWrite]) -> Result<()> {
        let position = self.get_position();
        for key in self.list_uncached_keys(writes) {
            let checkpoint = Checkpoint { position, state: self.replay_stored_entries(key, position)? };
            if fits_in_tail(&checkpoint) {
                self.checkpoints.pin_checkpoint(key, checkpoint);
            }
        }
        Ok(())
    }

    /// Reads the records that `writes` depend on in parallel, because their evaluation is serial.
    pub(super) fn prefetch_states(&mut self, writes: &[AdmittedWrite]) -> Result<()> {
        let keys = self.list_uncached_keys(writes);
        if keys.len() < MIN_PREFETCH_KEY_COUNT {
            return Ok(());
        }
        let position = self.get_position();
        let read_checkpoint = |key: &&RecordKey| {
            Ok(Some(Checkpoint { position, state: self.read_key_state(key, position)? }).filter(fits_in_tail))
        };
        let checkpoints: Vec<_> = keys.par_iter().map(read_checkpoint).collect::<Result<_>>()?;
        keys.into_iter().zip(checkpoints).for_each(|(key, checkpoint)| self.tail.set_state(key.clone(), checkpoint));
        Ok(())
    }

    pub fn read_state(&self, key: &RecordKey) -> Result<Option<RecordState>> {
        self.read_state_at(key, self.get_position())
    }

    /// Returns the record as it was after the entry at `as_of`, which must not exceed the view's position.
    pub fn read_state_at(&self, key: &RecordKey, as_of: WritePosition) -> Result<Option<RecordState>> {
        Ok(self.read_key_state(key, as_of)?.to_record())
    }

    /// A marker deletes its records also if a lost stripe has taken the deletions of its write.
    pub fn read_key_state(&self, key: &RecordKey, as_of: WritePosition) -> Result<KeyState> {
        let state = self.replay_stored_entries(key, as_of)?;
        let erasure = state.to_record().and_then(|_| self.erasures.find_erasure(key));
        let Some(erasure) =
            erasure.filter(|erasure| state.get_base_position() < erasure.position && erasure.position <= as_of)
        else {
            return Ok(state);
        };
        let deletion = LogEntry {
            position: erasure.position,
            write_id: erasure.write_id,
            device: SERVER_AUTHOR.into(),
            time_ms: erasure.time_ms,
            key: key.clone(),
            operation: Operation::Delete,
            value: Default::default(),
            outcome: Outcome::Applied,
        };
        self.replay_entries(state, [Ok(deletion)].into_iter())
    }

    fn replay_stored_entries(&self, key: &RecordKey, as_of: WritePosition) -> Result<KeyState> {
        if let Some(current) = self.tail.get_state(key).filter(|current| current.position <= as_of) {
            return Ok(current.state.clone());
        }
        let decoded_bytes = get_decoded_bytes();
        let ReplayPlan { base, entry_count, newest_entries } = self.plan_replay(key, as_of)?;
        let state = if entry_count > newest_entries.len() {
            let entries = self.scan_versions(key, get_next_position(base.position)..=as_of, Order::OldestFirst);
            self.replay_entries(base.state, entries)?
        } else {
            self.replay_entries(base.state, newest_entries.into_iter().rev().map(Ok))?
        };
        let checkpoint = Checkpoint { position: as_of, state };
        if entry_count >= MIN_CACHED_REPLAY_LENGTH || get_decoded_bytes() > decoded_bytes {
            self.checkpoints.insert_checkpoint(key, &checkpoint);
        }
        Ok(checkpoint.state)
    }

    /// Applies the `entries` of one record to its `state` before them.
    pub fn replay_entries(&self, state: KeyState, entries: impl Iterator<Item = Result<LogEntry>>) -> Result<KeyState> {
        let mut replay = RecordReplay::new(state);
        let has_gaps = self.segments.iter().any(|segment| segment.has_gaps) || self.erasures.has_entries_erased_alone();
        for entry in entries {
            let entry = entry?;
            REPLAYED_BYTES.set(REPLAYED_BYTES.get() + get_raw_size(&entry) as u64);
            // After a forced recovery, an entry may depend on one that was lost or erased. It then has no effect.
            let fallback = has_gaps.then(|| replay.clone());
            let report_conflict = |source| StoreError::InconsistentLog { position: entry.position, source };
            replay = replay.apply_entry(&entry).or_else(|source| fallback.ok_or_else(|| report_conflict(source)))?;
        }
        Ok(replay.into_state())
    }

    pub fn count_lost_entries(&self) -> u64 {
        self.segments.iter().map(|segment| segment.lost_entry_count).sum()
    }

    /// Searches back from `as_of` to the nearest checkpoint, snapshot, `put` or `delete` of `key`.
    fn plan_replay(&self, key: &RecordKey, as_of: WritePosition) -> Result<ReplayPlan> {
        let mut plan = ReplayPlan { base: self.checkpoints.find_checkpoint(key, as_of), ..ReplayPlan::default() };
        let get_remaining_positions = |plan: &ReplayPlan| get_next_position(plan.base.position)..=as_of;
        let lost_entry_count = self.count_lost_entries();
        for layer in self.list_layers().rev() {
            if layer.overlaps_positions(&get_remaining_positions(&plan))
                && let Some(snapshot) = layer.find_snapshot(key, as_of, lost_entry_count)?
                && snapshot.position > plan.base.position
            {
                plan.base = snapshot;
            }
            let positions = get_remaining_positions(&plan);
            if !layer.overlaps_positions(&positions) {
                continue;
            }
            for entry in layer.scan_versions(key, positions, Order::NewestFirst) {
                let entry = entry?;
                let first_position = replaces_record(&entry).then_some(entry.position);
                plan.entry_count += 1;
                if plan.entry_count <= MAX_BUFFERED_REPLAY_LENGTH {
                    plan.newest_entries.push(entry);
                }
                if let Some(WritePosition(first)) = first_position {
                    let base =
                        Checkpoint { position: WritePosition(first.saturating_sub(1)), state: KeyState::default() };
                    return Ok(ReplayPlan { base, ..plan });
                }
            }
        }
        Ok(plan)
    }
}

fn reads_record(change: &Change) -> bool {
    matches!(change.operation, Operation::Patch | Operation::Increment)
        || change.if_version.or(change.read_version).is_some()
}
