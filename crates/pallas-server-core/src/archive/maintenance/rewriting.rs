//! Removes erased values from the sealed history, one step for each survey of what is stored (rule E3).
//!
//! A rewrite is a merge with one input, so its result is staged until it is as durable as the stripes that it replaces.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_wire::time::Instant;
use rand::Rng;

use super::jobs::Jobs;
use super::publisher::Publisher;
use super::rewrite_steps::{
    drop_staged_merges, is_start_blocked_by_space, remove_attachments, resolve_staged_segments, start_rewrite,
};
use crate::archive::context::Context;
use crate::archive::effect::{
    AdminError, AdminReply, ErasureProgress, JobId, RequestId, Work, WorkError, WorkOutput, Workspace,
};
use crate::archive::manifest::Manifest;
use crate::archive::status::JobKind;
use crate::erasure::ErasureSurvey;

/// The scans in which repair may widen a staged rewrite, before it gives up the devices that are full.
pub(super) const MAX_AWAITED_SCANS: u32 = 4;
/// With the default `retry_delay`, a step that keeps failing is repeated every 8 minutes.
const MAX_BACKOFF_DOUBLINGS: u32 = 8;

#[derive(Default)]
enum Step {
    #[default]
    Idle,
    Surveying(JobId),
    Surveyed(Box<ErasureSurvey>),
}

#[derive(Default)]
pub(super) struct Rewriter {
    /// The position of the newest marker, or 0.
    pub marker_position: WritePosition,
    settled_position: WritePosition,
    next_survey_at: Option<Instant>,
    step: Step,
    /// The stripes of the segments when the last step began, until a survey has followed it.
    previous_stripes: Option<BTreeSet<Hash>>,
    /// The staged segments at the last survey, if that found values which have to wait.
    awaited_segments: Option<Vec<RangeInclusive<WritePosition>>>,
    /// The positions of those values. A merge of their segments would only be dropped again.
    pub waiting_positions: BTreeSet<WritePosition>,
    /// When a step first had to wait. The later steps do not wait for the same full devices again.
    waiting_since: Option<Instant>,
    /// Until then, or until no erased value is left, the space of the dropped merges is kept for rewrites.
    merges_paused_until: Instant,
    failure_count: u32,
    pub requests: Vec<RequestId>,
}

impl Rewriter {
    pub fn schedule_survey(&mut self, time: Instant) {
        self.next_survey_at = Some(time);
    }

    /// Returns whether a survey is due or running, or a rewrite needs the space of merges. No merge may start meanwhile.
    pub fn is_busy(&self, now: Instant) -> bool {
        !matches!(self.step, Step::Idle)
            || self.next_survey_at.is_some_and(|time| time <= now)
            || now < self.merges_paused_until
    }

    /// Returns whether the stripes that leave the manifest now may hold erased values.
    pub fn has_unsettled_markers(&self) -> bool {
        self.settled_position < self.marker_position
    }

    /// Returns whether a rewrite is being built or placed.
    pub fn is_rewriting(&self, jobs: &Jobs) -> bool {
        self.previous_stripes.is_some() && jobs.has_unfinished(JobKind::Merge)
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        matches!(self.step, Step::Surveying(own) if own == job)
    }

    pub fn on_finished(&mut self, context: &mut Context, result: Result<WorkOutput, WorkError>) {
        self.step = Step::Idle;
        match result {
            Ok(WorkOutput::Surveyed(survey)) => self.step = Step::Surveyed(survey),
            Ok(output) => unreachable!("a survey gave {output:?}"),
            Err(error) => {
                context.record_error("surveying the erasures", error);
                self.record_failure(context);
            }
        }
    }

    /// Must be called only while the record store has the committed segments.
    pub fn run_due_work(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        publisher: &mut Publisher,
        manifest: &Manifest,
    ) {
        if self.awaited_segments.take_if(|awaited| *awaited != list_staged_positions(manifest)).is_some() {
            self.schedule_survey(context.now);
        }
        // A repair could widen the input of a rewrite, whose result would then have to wait for the next one.
        let is_stable = !jobs.has_unfinished(JobKind::Merge)
            && !jobs.has_unfinished(JobKind::Repair)
            && !publisher.has_staging_edits();
        match std::mem::take(&mut self.step) {
            Step::Idle if self.next_survey_at.is_some_and(|time| context.is_due(time)) => {
                if manifest.segments.last().is_none_or(|last| *last.positions.end() < self.marker_position) {
                    context.state.tail.is_seal_requested |= !jobs.has_unfinished(JobKind::Seal);
                } else if is_stable {
                    let job = context.allocate_job();
                    let work = Work::SurveyErasures { after: self.settled_position, seed: context.state.rng.random() };
                    context.start_work(job, Workspace::Live, work);
                    (self.step, self.next_survey_at) = (Step::Surveying(job), None);
                }
            }
            // A marker that was logged during the survey is not sealed yet.
            Step::Surveyed(_) if self.next_survey_at.is_some() => self.run_due_work(context, jobs, publisher, manifest),
            Step::Surveyed(survey) if is_stable => self.start_step(context, jobs, publisher, manifest, *survey),
            step => self.step = step,
        }
    }

    fn start_step(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        publisher: &mut Publisher,
        manifest: &Manifest,
        ErasureSurvey { settled_position, stored_values, attachment_stripes, writes }: ErasureSurvey,
    ) {
        let stripes = BTreeSet::from_iter(manifest.iter_all_segments().flat_map(|segment| &segment.stripes).copied());
        let has_stalled = self.previous_stripes.take().map(|previous| {
            previous.is_subset(&stripes)
                && manifest
                    .staged_segments
                    .iter()
                    .flat_map(|staged| &staged.stripes)
                    .all(|hash| previous.contains(hash))
        });
        self.settled_position = settled_position;
        self.waiting_positions.clear();
        if !writes.is_empty() {
            // Their receipts schedule the next survey.
            return context.state.erasure_writes.extend(writes);
        }
        if stored_values.is_empty() {
            (self.failure_count, self.waiting_since, self.merges_paused_until) = Default::default();
            return self.answer_requests(context, Ok(ErasureProgress::Complete));
        }
        match has_stalled {
            Some(true) => {
                self.reclaim_space(context, publisher, manifest);
                return self.record_failure(context);
            }
            Some(false) => self.failure_count = 0,
            None => {}
        }
        let is_overdue = self
            .waiting_since
            .is_some_and(|time| context.now - time >= context.config.scan_interval * MAX_AWAITED_SCANS);
        let mut edits = resolve_staged_segments(context, manifest, &stored_values, is_overdue);
        edits.extend(remove_attachments(context, manifest, &attachment_stripes));
        if !edits.is_empty() {
            publisher.queue_edits(None, edits);
        } else if !start_rewrite(context, jobs, manifest, &stored_values) {
            if is_start_blocked_by_space(context, manifest) {
                self.reclaim_space(context, publisher, manifest);
            }
            self.waiting_since.get_or_insert(context.now);
            self.waiting_positions.extend(stored_values.iter().map(|(_, position)| position));
            self.awaited_segments = Some(list_staged_positions(manifest));
            self.schedule_retry(context, context.now + context.config.scan_interval);
            return self.answer_requests(context, Ok(ErasureProgress::AwaitingDevices));
        }
        self.previous_stripes = Some(stripes);
        self.schedule_survey(context.now);
    }

    fn reclaim_space(&mut self, context: &Context, publisher: &mut Publisher, manifest: &Manifest) {
        let edits = drop_staged_merges(manifest);
        if !edits.is_empty() {
            self.merges_paused_until = context.now + context.config.presence_slot;
            publisher.queue_edits(None, edits);
        }
    }

    fn record_failure(&mut self, context: &mut Context) {
        let delay = context.config.retry_delay * (1 << self.failure_count.min(MAX_BACKOFF_DOUBLINGS));
        self.failure_count += 1;
        self.schedule_retry(context, context.now + delay);
        let cause =
            context.state.last_error.clone().unwrap_or_else(|| "a rewritten segment could not be placed".into());
        self.answer_requests(context, Err(AdminError::Failed(cause)));
    }

    fn schedule_retry(&mut self, context: &mut Context, time: Instant) {
        self.schedule_survey(time);
        context.schedule_timer(time);
    }

    fn answer_requests(&mut self, context: &mut Context, result: Result<ErasureProgress, AdminError>) {
        for request in self.requests.drain(..) {
            context.send_reply(request, result.clone().map(AdminReply::Erasures));
        }
    }
}

fn list_staged_positions(manifest: &Manifest) -> Vec<RangeInclusive<WritePosition>> {
    manifest.staged_segments.iter().map(|staged| staged.positions.clone()).collect()
}
