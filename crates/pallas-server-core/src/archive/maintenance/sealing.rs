//! When to seal the saved batches, and how many of them (rule T5).

use pallas_codec::entry::WritePosition;
use pallas_wire::ids::LogPoint;
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;

use super::jobs::{Jobs, Purpose};
use crate::archive::context::{Context, UnsealedTail};
use crate::archive::effect::JobId;
use crate::archive::manifest::Manifest;
use crate::archive::status::{JobKind, SealFailure};

#[derive(Default)]
pub(super) struct Sealer {
    /// The time of the first failure since the last committed seal, and the cause of the latest.
    failure: Option<(Instant, String)>,
}

impl Sealer {
    pub fn record_failure(&mut self, now: Instant, cause: String) {
        self.failure = Some((self.failure.take().map_or(now, |(since, _)| since), cause));
    }

    pub fn on_sealed(&mut self) {
        self.failure = None;
    }

    pub fn get_failure(&self, now: Instant) -> Option<SealFailure> {
        let (since, cause) = self.failure.clone()?;
        Some(SealFailure { seconds: (now - since).as_secs(), cause })
    }
}

/// `committed` is the sealed position of the last committed value.
pub(super) fn start_seal_if_due(
    context: &mut Context,
    jobs: &mut Jobs,
    manifest: &Manifest,
    committed: LogPoint,
    is_import_waiting: bool,
) {
    let saved = context.state.tail.saved;
    if context.state.tail.is_sealed(committed) {
        context.state.tail = UnsealedTail { saved, ..UnsealedTail::default() };
    } else if jobs.may_start(context, JobKind::Seal)
        && context.is_due(context.state.min_seal_time)
        && (is_import_waiting || jobs.has_failed(JobKind::Seal) || is_seal_due(context))
    {
        context.state.tail = UnsealedTail { saved, ..UnsealedTail::default() };
        start_seal(context, jobs, manifest, committed, saved);
    }
}

/// Replaces the seal `job`, whose segment is too large, with a seal of the batches up to `prefix`. The rest follows it.
pub(super) fn shorten_seal(
    context: &mut Context,
    jobs: &mut Jobs,
    manifest: &Manifest,
    job: JobId,
    committed: LogPoint,
    prefix: LogPoint,
) {
    RareState::PrefixSealed.record();
    jobs.finish_jobs(context, &[job]);
    context.state.tail.is_seal_requested = true;
    start_seal(context, jobs, manifest, committed, prefix);
}

fn start_seal(context: &mut Context, jobs: &mut Jobs, manifest: &Manifest, committed: LogPoint, sealed: LogPoint) {
    let positions = WritePosition(committed.write.0 + 1)..=sealed.write;
    let purpose = Purpose::Seal { positions: positions.clone(), sealed };
    if positions.is_empty() {
        // The batches hold only chunks of an abandoned write. The seal lets their holders delete them.
        RareState::SealWithoutWrites.record();
        let job = jobs.create_job(context, purpose);
        jobs.on_built(context, manifest, job, Vec::new(), 0, 0);
    } else {
        jobs.start_segment_build(context, manifest, purpose, positions);
    }
}

fn is_seal_due(context: &mut Context) -> bool {
    let UnsealedTail { raw_bytes, first_saved_at, is_seal_requested, .. } = context.state.tail;
    is_seal_requested
        || (raw_bytes >= context.config.seal_raw_bytes
            && context.is_due(context.state.drained_at.max(context.state.early_seal_time)))
        || first_saved_at.is_none_or(|time| context.is_due(time + context.config.seal_interval))
}
