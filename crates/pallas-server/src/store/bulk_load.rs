//! The calls of a bulk load: stage writes, plan segments, then build and install each of them.

use std::collections::BTreeMap;

use pallas_codec::entry::RecordKey;
use pallas_model::record::KeyState;
use pallas_server_core::merge_policy::MergePolicy;
use pallas_wire::write::AdmittedWrite;
use parking_lot::MutexGuard;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::error::{Result, StoreError};
use super::file_name::FileKind;
use super::staging::Staging;
use super::{PositionRange, RecordStore, get_next_position};

/// How staged writes are split into segments.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum SegmentLayout {
    /// One segment, so that the writes are committed all at once.
    Single,
    /// The segments that live writes leave just before a full merge. `remaining_raw_bytes` is what later calls will
    /// stage. The load stays open for them, and a segment that only they complete stays staged.
    Merged { remaining_raw_bytes: u64 },
}

/// Identifies the owner of the staged writes. Discarding them ends the generation, and each later call with it fails.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StagingGeneration(u64);

impl RecordStore {
    pub fn get_staging_generation(&self) -> StagingGeneration {
        *self.staging_generation.lock()
    }

    fn lock_generation(&self, expected: StagingGeneration) -> Result<MutexGuard<'_, StagingGeneration>> {
        let current = self.staging_generation.lock();
        if *current == expected { Ok(current) } else { Err(StoreError::BulkLoadEnded) }
    }

    /// Gives `writes` the positions after the sealed log, whose tail must be empty. They stay invisible to reads and are
    /// lost on a restart until their segment is installed.
    ///
    /// Each write must have one change. A write whose id is already sealed or staged is skipped.
    pub fn stage_writes(&self, generation: StagingGeneration, writes: Vec<AdmittedWrite>) -> Result<()> {
        let _generation = self.lock_generation(generation)?;
        let mut slot = self.staging.lock();
        let staging = match &mut *slot {
            Some(staging) => staging,
            None => slot.insert(Staging::new(&self.shared.get_view())?),
        };
        for write in writes {
            staging.add_write(write)?;
            if staging.is_buffer_full() {
                staging.start_run(&self.shared)?;
            }
        }
        Ok(())
    }

    /// Returns the segments to build now.
    pub fn plan_staged_segments(
        &self,
        generation: StagingGeneration,
        policy: &MergePolicy,
        layout: SegmentLayout,
    ) -> Result<Vec<PositionRange>> {
        let _generation = self.lock_generation(generation)?;
        self.release_sealed_staging()?;
        let Some(staging) = &mut *self.staging.lock() else { return Ok(Vec::new()) };
        if self.get_sealed_position() > staging.planned_position {
            return Err(StoreError::BulkLoadEnded);
        }
        staging.start_run(&self.shared)?;
        staging.finish_run()?;
        let segments = match layout {
            SegmentLayout::Single => vec![get_next_position(self.get_sealed_position())..=staging.get_position()],
            SegmentLayout::Merged { remaining_raw_bytes } => {
                staging.plan_segments(policy, &self.shared.get_view(), remaining_raw_bytes)
            }
        };
        staging.planned_position = segments.last().map_or(staging.planned_position, |positions| *positions.end());
        Ok(segments)
    }

    /// Returns the result of `convert_state` for the index and the saved state of each of `keys`.
    pub fn map_key_states<T: Send>(
        &self,
        keys: &[&RecordKey],
        convert_state: impl Fn(usize, KeyState) -> T + Sync,
    ) -> Result<Vec<T>> {
        let view = self.shared.get_view();
        let read_key =
            |&index: &usize| Ok((index, convert_state(index, view.read_key_state(keys[index], view.get_position())?)));
        // In key order, each page is decoded once.
        let mut indexes = Vec::from_iter(0..keys.len());
        indexes.par_sort_unstable_by_key(|&index| keys[index]);
        let results: BTreeMap<_, _> = self.shared.run_with_repair(|| indexes.par_iter().map(read_key).collect())?;
        Ok(results.into_values().collect())
    }

    /// Ends `generation` and forgets its writes that are not sealed. Does nothing if it has already ended.
    pub fn discard_generation(&self, generation: StagingGeneration) -> Result<()> {
        self.lock_generation(generation).map_or(Ok(()), |mut current| self.advance_generation(&mut current))
    }

    /// Ends the current generation, whichever bulk load owns it.
    pub fn discard_staged(&self) -> Result<()> {
        self.advance_generation(&mut self.staging_generation.lock())
    }

    fn advance_generation(&self, current: &mut StagingGeneration) -> Result<()> {
        current.0 += 1;
        *self.staging.lock() = None;
        Ok(self.shared.files.remove_unused_files(FileKind::Staged)?)
    }

    pub(super) fn release_sealed_staging(&self) -> Result<()> {
        let mut slot = self.staging.lock();
        // A restore installs the segments of other servers before it ends the generation.
        let sealed_position = self.get_sealed_position();
        let has_own_segments = |staging: &Staging| sealed_position <= staging.planned_position;
        slot.take_if(|staging| has_own_segments(staging) && staging.get_position() <= sealed_position);
        if let Some(staging) = slot.as_mut().filter(|staging| has_own_segments(staging)) {
            staging.drop_sealed_runs(sealed_position);
        }
        Ok(self.shared.files.remove_unused_files(FileKind::Staged)?)
    }
}
