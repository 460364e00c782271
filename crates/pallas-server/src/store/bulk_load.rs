//! The calls of a bulk load: stage writes, plan segments, then build and install each of them.

use pallas_codec::entry::ProducerId;
use pallas_protocol::merge_policy::MergePolicy;
use pallas_protocol::write::AdmittedWrite;

use super::error::Result;
use super::files::FileKind;
use super::staging::Staging;
use super::{PositionRange, RecordStore};

impl RecordStore {
    /// Gives `writes` the positions after the sealed log, whose tail must be empty. They stay invisible to reads and are
    /// lost on a restart until their segment is installed.
    ///
    /// Each write must have one change. A write whose id is already sealed or staged is skipped.
    pub fn stage_writes(&self, writes: Vec<AdmittedWrite>) -> Result<()> {
        let mut slot = self.staging.lock();
        let staging = match &mut *slot {
            Some(staging) => staging,
            None => slot.insert(Staging::new(&self.shared.get_view())?),
        };
        for write in writes {
            staging.add_write(write)?;
            if staging.is_buffer_full() {
                self.shared.run_with_repair(|| staging.flush_buffer(&self.shared.files))?;
            }
        }
        Ok(())
    }

    /// Returns the segments to build now, so that the load ends in the layout that live writes leave just before a
    /// full merge.
    ///
    /// `remaining_raw_bytes` is what later calls will stage. A segment that only they complete stays staged.
    pub fn plan_staged_segments(&self, policy: &MergePolicy, remaining_raw_bytes: u64) -> Result<Vec<PositionRange>> {
        self.release_sealed_staging()?;
        let Some(staging) = &mut *self.staging.lock() else { return Ok(Vec::new()) };
        self.shared.run_with_repair(|| staging.flush_buffer(&self.shared.files))?;
        Ok(staging.plan_segments(policy, &self.shared.get_view(), remaining_raw_bytes))
    }

    /// Returns the last sequence of `producer` that is saved or staged, or 0.
    pub fn get_staged_sequence(&self, producer: ProducerId) -> u64 {
        let staged = self.staging.lock().as_ref().and_then(|staging| staging.get_last_sequence(producer));
        staged.or_else(|| Some(self.shared.get_view().find_last_write(producer)?.sequence)).unwrap_or(0)
    }

    /// Forgets the staged writes that are not sealed.
    pub fn discard_staged(&self) -> Result<()> {
        *self.staging.lock() = None;
        Ok(self.shared.files.remove_unused_files(FileKind::Staged)?)
    }

    pub(super) fn release_sealed_staging(&self) -> Result<()> {
        self.staging.lock().take_if(|staging| staging.get_position() <= self.get_sealed_position());
        Ok(self.shared.files.remove_unused_files(FileKind::Staged)?)
    }
}
