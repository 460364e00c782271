//! The progress of a whole rebuild: the unsealed batches share the link with the archive's stripes.

use pallas_wire::client_message::RestoreProgress;
use pallas_wire::ids::LogPoint;
use pallas_wire::time::Instant;

use super::{Leadership, Phase};
use crate::archive::RestoreStatus;
use crate::context::Context;

impl Leadership {
    /// Returns the end of the saved log, once the restore has finished.
    pub fn get_saved_point(&self) -> Option<LogPoint> {
        let saved = self.replicator.as_ref().filter(|_| self.is_restored())?.saved();
        // An import seals writes without a batch.
        Some(std::cmp::max_by_key(self.value().archive.sealed, saved, |end| end.write))
    }

    pub(super) fn record_progress(&mut self, context: &Context) {
        if let Some(received_bytes) = context.archive.get_received_bytes() {
            let (transferred_bytes, _) = self.measure_tail_transfer();
            self.link_meter.record_total(context.now, received_bytes + transferred_bytes);
        }
    }

    /// Extends `status`, which is the archive's, by the unsealed batches.
    pub fn add_tail_progress(&self, now: Instant, status: &mut RestoreStatus) {
        // Until the manifest is read, the tail would look like most of the work.
        if status.fetched_bytes == 0 && self.value().archive.manifest.is_some() {
            return;
        }
        let (transferred_bytes, remaining_bytes) = self.measure_tail_transfer();
        (status.transferred_tail_bytes, status.tail_bytes) = (transferred_bytes, transferred_bytes + remaining_bytes);
        let link_bytes = status.unpulled_bytes + remaining_bytes;
        if link_bytes > 0 && status.blocked_stripe_count == 0 {
            let seconds = self.link_meter.estimate_seconds(now, status.received_bytes + transferred_bytes, link_bytes);
            status.remaining_seconds = seconds.max(status.remaining_seconds.filter(|_| status.unpulled_bytes == 0));
        }
    }

    pub(super) fn get_restore_progress(&self, context: &Context) -> RestoreProgress {
        let mut status = context.archive.get_status(context.now, &context.presence).restore.unwrap_or_default();
        self.add_tail_progress(context.now, &mut status);
        RestoreProgress {
            verified_bytes: status.verified_bytes + status.transferred_tail_bytes,
            total_bytes: status.total_bytes + status.tail_bytes,
            remaining_seconds: status.remaining_seconds.and_then(|seconds| seconds.try_into().ok()),
        }
    }

    /// Returns the bytes that the tail's recovery has transferred (rules S5 and S6), and an estimate of the rest.
    fn measure_tail_transfer(&self) -> (u64, u64) {
        let tail = match &self.phase {
            Phase::RecoveringTail(recovery) => return recovery.measure_transfer(),
            Phase::CommittingRestorePoint(tail) | Phase::RestoringArchive(tail) | Phase::ApplyingTail { tail, .. } => {
                tail
            }
            Phase::Serving(_) => return (0, 0),
        };
        let Some(replicator) = &self.replicator else { return (tail.received_bytes, 0) };
        let ensemble = &replicator.extent().ensemble;
        let get_coded_size = |size: usize| (size * ensemble.members.len() / ensemble.data_count) as u64;
        let rewritten = tail.batches.iter().filter(|batch| batch.end.batch > tail.placed_end.batch);
        let rewritten_bytes = get_coded_size(rewritten.map(|batch| batch.ciphertext.len()).sum());
        let remaining_bytes = get_coded_size(replicator.sum_unsaved_bytes()).min(rewritten_bytes);
        (tail.received_bytes + rewritten_bytes - remaining_bytes, remaining_bytes)
    }
}
