//! Encrypts the sealed history again under the current key, one part of one segment at a time (rule K5).
//!
//! A step is a merge with one input, so its result is staged until it is as durable as the stripes that it replaces. The
//! stripes themselves name their keys, so a successor needs no record of the progress.

use std::collections::BTreeSet;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::KeyId;
use pallas_wire::ids::{BatchPosition, LogPoint};
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;
use rustc_hash::FxHashSet;

use super::edit::Edit;
use super::jobs::{Jobs, Purpose};
use super::merging::choose_result_data_count;
use super::page_upgrade::may_replace_page;
use super::publisher::Publisher;
use super::rewrite_steps::is_rewrite_final;
use super::rewriting::MAX_AWAITED_SCANS;
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Reencryption, Work, WorkError, WorkOutput, Workspace};
use crate::archive::manifest::{Manifest, Segment};
use crate::archive::placement::{Planner, Redundancy};
use crate::archive::space::SpaceUse;
use crate::archive::status::JobKind;

/// The progress of the rewrite.
#[derive(Clone, Copy, Debug, Default)]
pub struct RekeyProgress {
    /// `None` before the first survey.
    pub remaining_bytes: Option<u64>,
    pub is_complete: bool,
}

struct Survey {
    job: JobId,
    /// The listed local stripes that were not known to have the current key.
    candidates: Vec<Hash>,
    /// Whether no stripe was remote, and no batch or job was left that may still add a stripe of an earlier key.
    is_final: bool,
}

#[derive(Default)]
pub(in crate::archive) struct Rekeyer {
    key_id: KeyId,
    /// The first job and the last saved batch when `key_id` became known.
    first_job: JobId,
    last_batch: BatchPosition,
    /// Stripes that a survey has found under `key_id`.
    current_stripes: FxHashSet<Hash>,
    /// The other candidates of the last survey.
    outdated_stripes: FxHashSet<Hash>,
    survey: Option<Survey>,
    next_survey_at: Instant,
    /// Every publication causes a survey, so a page that cannot be replaced yet must not cause one at once.
    next_replacement_at: Instant,
    /// Since when a staged segment has contained an outdated one.
    staged_since: Option<Instant>,
    /// Whether a step has waited for holders that are full. The later steps of this key do not wait again.
    has_awaited_full_holders: bool,
    /// Whether a merge has been dropped for a step.
    has_dropped_merge: bool,
    /// From then on, the first position of each outdated segment. No merge takes those.
    pub reserved_positions: BTreeSet<WritePosition>,
    /// Whether the next commit ends such a wait. A step then starts before a dropped merge can start again.
    is_resolving: bool,
    /// The job of the last step.
    step_job: Option<JobId>,
    /// Only a survey after a step allows the next one, so that a due merge can start in between.
    is_step_due: bool,
    progress: RekeyProgress,
}

impl Rekeyer {
    pub fn get_progress(&self, key_id: KeyId) -> RekeyProgress {
        if key_id == self.key_id { self.progress } else { RekeyProgress::default() }
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.survey.as_ref().is_some_and(|survey| survey.job == job)
    }

    pub fn on_committed(&mut self, now: Instant) {
        self.is_step_due |= std::mem::take(&mut self.is_resolving);
        if !self.progress.is_complete {
            self.next_survey_at = now;
        }
    }

    /// Restarts after a rekey, and surveys the manifest when that is due. `is_local` tells whether the disk has a stripe.
    pub(super) fn survey_if_due(
        &mut self,
        context: &mut Context,
        jobs: &Jobs,
        manifest: &Manifest,
        sealed: LogPoint,
        is_local: impl Fn(Hash) -> bool,
    ) {
        if context.state.key_id != self.key_id {
            let (key_id, first_job, last_batch) =
                (context.state.key_id, context.next_job(), context.state.tail.saved.batch);
            *self = Self { key_id, first_job, last_batch, ..Self::default() };
        }
        if self.key_id == KeyId::INITIAL || self.survey.is_some() || !context.is_due(self.next_survey_at) {
            return;
        }
        self.next_survey_at = context.now + context.config.scan_interval;
        context.schedule_timer(self.next_survey_at);
        let is_tail_sealed = sealed.batch >= self.last_batch;
        context.state.tail.is_seal_requested |= !is_tail_sealed && !jobs.has_unfinished(JobKind::Seal);

        // Staged stripes count too, because they may be promoted at any time.
        let listed = manifest.iter_all_segments().flat_map(Segment::iter_hashes).chain(manifest.iter_root_hashes());
        let (known, mut candidates): (Vec<_>, Vec<_>) = listed.partition(|hash| self.current_stripes.contains(hash));
        self.current_stripes = FxHashSet::from_iter(known);
        let remote_count = candidates.extract_if(.., |hash| !is_local(*hash)).count();
        let (job, hashes) = (context.allocate_job(), candidates.clone());
        context.start_work(job, Workspace::Live, Work::FilterStripesByKey { key_id: self.key_id, hashes });
        let is_final = remote_count == 0
            && is_tail_sealed
            && jobs.find_oldest_unfinished(&[]).is_none_or(|oldest| oldest >= self.first_job);
        self.survey = Some(Survey { job, candidates, is_final });
    }

    pub(super) fn on_surveyed(
        &mut self,
        context: &mut Context,
        jobs: &Jobs,
        publisher: &mut Publisher,
        manifest: &Manifest,
        result: Result<WorkOutput, WorkError>,
    ) {
        let Some(Survey { candidates, is_final, .. }) = self.survey.take() else { return };
        match result {
            Ok(WorkOutput::Filtered(hashes)) => self.current_stripes.extend(hashes),
            Ok(output) => unreachable!("a survey gave {output:?}"),
            Err(error) => return context.record_error("reading the keys of the stripes", error),
        }
        let outdated = candidates.into_iter().filter(|hash| !self.current_stripes.contains(hash));
        // A stripe that has left the manifest meanwhile may have been deleted before it was read.
        self.outdated_stripes = outdated.filter(|&hash| manifest.get_stripe(hash).is_some()).collect();
        let remaining_bytes = self.outdated_stripes.iter().map(|&hash| get_size(manifest, hash)).sum();
        let is_complete = is_final && self.outdated_stripes.is_empty();
        if is_complete && !self.progress.is_complete {
            RareState::RekeyCompleted.record();
            tracing::info!(key_id = %self.key_id, "all stripes have the current key");
        }
        self.progress = RekeyProgress { remaining_bytes: Some(remaining_bytes), is_complete };
        self.is_step_due = !is_complete && self.step_job.is_none_or(|job| jobs.get_kind(job).is_none());
        self.resolve_overdue_segments(context, jobs, publisher, manifest);
        let reserved = manifest.segments.iter().filter(|segment| self.has_dropped_merge && self.is_outdated(segment));
        self.reserved_positions = reserved.map(|segment| *segment.positions.start()).collect();
        if context.now >= self.next_replacement_at {
            self.replace_metadata(context, publisher, manifest);
        }
    }

    fn is_outdated(&self, segment: &Segment) -> bool {
        segment.stripes.iter().any(|hash| self.outdated_stripes.contains(hash))
    }

    /// Drops the merges that keep outdated segments busy, and promotes the steps that lack only holders which are full.
    fn resolve_overdue_segments(
        &mut self,
        context: &Context,
        jobs: &Jobs,
        publisher: &mut Publisher,
        manifest: &Manifest,
    ) {
        let blocking = Vec::from_iter(manifest.staged_segments.iter().filter(|staged| {
            !staged.is_erasure
                && manifest.segments.iter().any(|input| staged.contains(input) && self.is_outdated(input))
        }));
        self.staged_since = blocking.first().map(|_| self.staged_since.unwrap_or(context.now));
        let timeout = context.config.scan_interval * MAX_AWAITED_SCANS;
        let is_overdue = self.staged_since.is_some_and(|time| context.now - time >= timeout);
        // A repair could still widen the replaced stripes.
        if !(is_overdue || self.has_awaited_full_holders)
            || jobs.has_unfinished(JobKind::Repair)
            || !publisher.is_idle()
        {
            return;
        }
        let resolve_segment = |staged: &Segment| {
            let positions = staged.positions.clone();
            if manifest.segments.iter().all(|input| input.positions != positions) {
                return is_overdue.then_some(Edit::Unstage(positions));
            }
            is_rewrite_final(context, manifest, staged, manifest.iter_built_stripes(staged))
                .then_some(Edit::Promote(positions))
        };
        let edits = Vec::from_iter(blocking.into_iter().filter_map(resolve_segment));
        self.has_awaited_full_holders |= edits.iter().any(|edit| matches!(edit, Edit::Promote(_)));
        self.has_dropped_merge |= edits.iter().any(|edit| matches!(edit, Edit::Unstage(_)));
        publisher.queue_edits(None, edits);
        self.is_resolving = !publisher.is_idle();
    }

    /// Has the outdated parts of the manifest written again that no step would replace.
    fn replace_metadata(&mut self, context: &mut Context, publisher: &mut Publisher, manifest: &Manifest) {
        let is_outdated = |hash: &Hash| self.outdated_stripes.contains(hash);
        let segments = manifest.segments.iter().filter(|segment| segment.page.iter().any(is_outdated));
        let segments = segments
            .filter(|segment| !segment.stripes.iter().any(is_outdated) && may_replace_page(context, manifest, segment));
        let edits = Vec::from_iter(segments.map(|segment| Edit::RewritePages(segment.positions.clone())));
        if !edits.is_empty() || manifest.iter_root_hashes().any(|hash| is_outdated(&hash)) {
            self.next_replacement_at = context.now + context.config.scan_interval;
            publisher.queue_edits(None, edits);
            context.presence.invalidate_snapshot();
            publisher.request_publication();
        }
    }

    /// Leaves out the segments that contain one of `excluded_positions`.
    pub(super) fn start_step_if_due(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        manifest: &Manifest,
        excluded_positions: &BTreeSet<WritePosition>,
        is_local: impl Fn(Hash) -> bool,
    ) {
        // A site whose writes wait for space drops every staged segment, so the step would repeat for ever.
        if context.state.space.is_some_and(|space| space.is_blocking_writes()) {
            return;
        }
        if !self.is_step_due || !jobs.may_start(context, JobKind::Merge) {
            return;
        }
        self.is_step_due = false;
        let planner = Planner::new(context, manifest, Redundancy::measure(context.presence, manifest));
        let (balances, space_use) = (context.compute_balances(manifest), SpaceUse::Bulk);
        // The other half is left to the writes.
        let max_bytes = (balances.compute_max_bytes(space_use) / 2).min(context.config.max_rekey_step_bytes);
        // Waiting gives a full device no space, so the step then takes any k that the others can hold.
        let writable_count = balances.count_writable_devices(space_use);
        let online_count = context.presence.count_eligible_devices();
        let lacks_only_space = 4 * online_count >= 3 * planner.device_count() && writable_count > 2 * FAULT_BOUND;
        let fallback_data_count = lacks_only_space.then_some(1);
        let plan_step = |segment: &Segment| {
            let is_busy = manifest.staged_segments.iter().any(|staged| staged.contains(segment))
                || excluded_positions.range(segment.positions.clone()).next().is_some();
            let step = self.select_stripes(manifest, segment, max_bytes, &is_local).filter(|_| !is_busy)?;
            Some((
                step,
                choose_result_data_count(manifest, &planner, &balances, std::slice::from_ref(segment))
                    .or(fallback_data_count)?,
            ))
        };
        if let Some((step, min_data_count)) = manifest.segments.iter().find_map(plan_step) {
            RareState::SegmentReencrypted.record();
            let purpose = Purpose::Merge { positions: step.positions.clone(), min_data_count, space_use };
            self.step_job = Some(jobs.start_build(context, purpose, Work::ReencryptSegment(Box::new(step))));
        }
    }

    /// Selects at least one outdated stripe of `segment`, if the disk has any, and more up to `max_bytes`.
    ///
    /// External values go first, because the blocks that name them are replaced with them.
    fn select_stripes(
        &self,
        manifest: &Manifest,
        segment: &Segment,
        max_bytes: u64,
        is_local: impl Fn(Hash) -> bool,
    ) -> Option<Reencryption> {
        let outdated = segment.stripes.iter().rev().copied().filter(|hash| self.outdated_stripes.contains(hash));
        let mut byte_count = 0;
        let selected = BTreeSet::from_iter(outdated.clone().filter(|&hash| is_local(hash)).take_while(|&hash| {
            let is_first = byte_count == 0;
            byte_count += get_size(manifest, hash);
            is_first || byte_count <= max_bytes
        }));
        (!selected.is_empty()).then(|| Reencryption {
            positions: segment.positions.clone(),
            has_gaps: segment.has_gaps,
            raw_bytes: segment.raw_bytes,
            attachment_count: segment.attachment_count,
            stripes: manifest.iter_segment_stripes(segment).map(|stripe| stripe.content).collect(),
            is_last_step: outdated.into_iter().all(|hash| selected.contains(&hash)),
            selected,
        })
    }
}

fn get_size(manifest: &Manifest, hash: Hash) -> u64 {
    manifest.get_stripe(hash).map_or(0, |stripe| stripe.content.size.into())
}
