//! When to seal the saved batches, and how many of them (rule T5).

use pallas_codec::entry::WritePosition;
use pallas_wire::ids::LogPoint;
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;

use super::jobs::{Jobs, Purpose};
use crate::archive::context::{Context, UnsealedTail};
use crate::archive::effect::{JobId, WorkOutput};
use crate::archive::manifest::Manifest;
use crate::archive::status::{JobKind, SealFailure};

struct Seal {
    job: JobId,
    end: LogPoint,
}

#[derive(Default)]
pub(super) struct Sealer {
    current: Option<Seal>,
    /// In a drain, the seal that is built while the current one is placed, and its result. It takes no space on a
    /// device until that one is committed.
    next: Option<(Seal, Option<WorkOutput>)>,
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

    /// `committed` is the sealed position of the last committed value.
    pub fn start_seal_if_due(
        &mut self,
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
            self.current = Some(start_seal(context, jobs, manifest, committed, saved));
        } else if let Some(current) = self.current.as_ref().filter(|current| jobs.is_built(current.job))
            && self.next.is_none()
            && current.end.write < saved.write
            && !jobs.has_failed(JobKind::Seal)
            && is_next_seal_due(context)
        {
            RareState::SealBuiltAhead.record();
            context.state.tail = UnsealedTail { saved, ..UnsealedTail::default() };
            self.next = Some((start_seal(context, jobs, manifest, current.end, saved), None));
        }
    }

    /// Returns `output` unless `job` is the next seal, which keeps it until [`Self::poll_next_seal`].
    pub fn defer_output(&mut self, job: JobId, output: WorkOutput) -> Option<WorkOutput> {
        let Some((_, deferred)) = self.next.as_mut().filter(|(next, _)| next.job == job) else { return Some(output) };
        *deferred = Some(output);
        None
    }

    /// Once the current seal has ended, drops the next one or makes it current. Returns its result if it is built.
    pub fn poll_next_seal(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        committed: LogPoint,
    ) -> Option<(JobId, WorkOutput)> {
        let current = self.current.take_if(|current| jobs.get_kind(current.job).is_none())?;
        let (next, output) = self.next.take()?;
        if current.end != committed || !jobs.is_running(next.job) {
            RareState::SealBuiltAheadDropped.record();
            jobs.finish_jobs(context, &[next.job]);
            context.state.tail.is_seal_requested = true;
            return None;
        }
        Some((self.current.insert(next).job, output?))
    }

    /// Replaces the seal `job`, whose segment is too large, with a seal of the batches up to `prefix`. The rest follows it.
    pub fn shorten_seal(
        &mut self,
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
        self.current = Some(start_seal(context, jobs, manifest, committed, prefix));
    }
}

fn start_seal(context: &mut Context, jobs: &mut Jobs, manifest: &Manifest, after: LogPoint, end: LogPoint) -> Seal {
    let positions = WritePosition(after.write.0 + 1)..=end.write;
    let purpose = Purpose::Seal { positions: positions.clone(), sealed: end };
    if !positions.is_empty() {
        return Seal { job: jobs.start_segment_build(context, manifest, purpose, positions), end };
    }
    // The batches hold only chunks of an abandoned write. The seal lets their holders delete them.
    RareState::SealWithoutWrites.record();
    let job = jobs.create_job(context, purpose);
    jobs.on_built(context, manifest, job, Vec::new(), 0, 0);
    Seal { job, end }
}

/// Returns whether writes may soon wait for the seal after the current one. On a full site they wait for space instead.
fn is_next_seal_due(context: &mut Context) -> bool {
    context.state.tail.is_seal_requested
        && context.state.tail.raw_bytes >= context.config.bundle_raw_bytes as u64
        && context.state.space.is_none_or(|space| space.shortage.is_none())
        && context.is_due(context.state.min_seal_time)
}

fn is_seal_due(context: &mut Context) -> bool {
    let UnsealedTail { raw_bytes, first_saved_at, is_seal_requested, .. } = context.state.tail;
    is_seal_requested
        || (raw_bytes >= context.config.seal_raw_bytes
            && context.is_due(context.state.drained_at.max(context.state.early_seal_time)))
        || first_saved_at.is_none_or(|time| context.is_due(time + context.config.seal_interval))
}
