//! What a serving server does to the archive: sealing, merging, repair, deletion, audits, checks and drills.
//!
//! It exists only once this server has committed a value and verified its whole manifest, as rule D2 requires.

mod arrivals;
mod attachment_scan;
mod audit;
mod content;
mod copy_queue;
mod disk_failures;
mod drill;
mod edit;
mod garbage;
mod import;
mod jobs;
mod local_files;
mod merging;
mod page_repair;
mod page_upgrade;
mod presence_loader;
mod publisher;
mod readiness_monitor;
mod rekeying;
mod repair;
mod rewrite_steps;
mod rewriting;
mod sealing;
mod spreading;
mod stripe_states;

use std::collections::BTreeSet;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::holder_message::HolderResponse;
use pallas_wire::ids::Epoch;
use pallas_wire::stripe::{ArchiveRoot, HolderId, Stripe};
use pallas_wire::time::Instant;

use self::arrivals::Arrivals;
use self::attachment_scan::AttachmentScanner;
use self::audit::{Auditor, Inventory};
use self::content::ContentPlacer;
use self::disk_failures::{DiskFailures, EssentialWork};
use self::drill::DrillRunner;
use self::edit::{Edit, PlacedSegment};
use self::garbage::Garbage;
use self::import::Importer;
use self::jobs::{BuildOutcome, Job, Jobs, Purpose};
use self::local_files::LocalFiles;
use self::merging::Merger;
pub(super) use self::page_repair::{is_mobile, iter_pages_without_mobile_copy};
use self::presence_loader::PresenceLoader;
use self::publisher::{Commit, Publisher};
use self::readiness_monitor::ReadinessMonitor;
pub(crate) use self::rekeying::RekeyProgress;
use self::rekeying::Rekeyer;
use self::repair::Repairer;
use self::rewriting::Rewriter;
use self::sealing::Sealer;
use self::stripe_states::{StripeState, StripeStates};
use super::context::Context;
use super::effect::{AdminError, AdminReply, AdminRequest, ErasureProgress, JobId, RequestId, WorkError, WorkOutput};
use super::manifest::{Manifest, Segment};
use super::placement::{PlacementOutcome, Placer, Planner, Redundancy};
use super::pull::StripeFetcher;
use super::restore::{FullCopyReason, Restore};
use super::space::SpaceUse;
use super::space::get_safe_holder_count;
use super::status::{ArchiveStatus, JobKind, RestorePolicy, SpaceStatus};
use crate::membership::presence::Presence;

const NO_SPACE_CAUSE: &str = "too few devices with free space are online";

/// Holds the committed state, routes events to one component for each job, and decides the order in which they run.
pub(super) struct Maintenance {
    epoch: Epoch,
    /// The root and the manifest of the last committed value.
    root: ArchiveRoot,
    pub manifest: Manifest,
    jobs: Jobs,
    publisher: Publisher,
    garbage: Garbage,
    arrivals: Arrivals,
    auditor: Auditor,
    local_files: LocalFiles,
    pub disk_failures: DiskFailures,
    pub stripe_states: StripeStates,
    /// Whether some stripe was remote at the last [`Self::run_due_work`].
    is_copy_incomplete: bool,
    full_copy_reason: Option<FullCopyReason>,
    presence_loader: Option<PresenceLoader>,
    pub content: ContentPlacer,
    sealer: Sealer,
    repairer: Repairer,
    attachment_scanner: AttachmentScanner,
    merger: Merger,
    rewriter: Rewriter,
    pub rekeyer: Rekeyer,
    importer: Importer,
    readiness: ReadinessMonitor,
    drills: DrillRunner,
    next_scan_at: Instant,
    /// Whether devices that lack the manifest have connected while the outboxes drain.
    is_manifest_repair_due: bool,
    /// The job whose edits are published together with the next seal.
    page_repair_job: Option<JobId>,
    /// Whether the online devices may lack fragments that spreading would give them.
    is_spreading: bool,
}

impl Maintenance {
    pub fn start(context: &mut Context, epoch: Epoch, root: ArchiveRoot, restore: Restore) -> Self {
        let mut auditor = Auditor::new(context, epoch, &restore.manifest);
        auditor.confirm_faulty_holders(context, restore.job);
        restore.verifier.faulty_holders.iter().for_each(|&holder| auditor.require_confirmation(context, holder));
        context.state.fetcher.end_fetch(restore.job);
        let unread_page = restore.manifest.presence_page.filter(|_| !restore.has_statistics());
        let mut publisher = Publisher::default();
        if restore.manifest.has_unpublished_losses() {
            publisher.request_publication();
        }
        context.state.ledger.stored_bytes = restore.manifest.sum_stored_bytes(&restore.manifest.segments);
        context.state.drained_at = context.now + context.config.drain_period;
        let is_copy_incomplete = !restore.remote_stripes.is_empty();
        let stripe_states =
            StripeStates::new(context, &restore.manifest, restore.remote_stripes, &restore.local.stripes);
        Self {
            epoch,
            root,
            manifest: restore.manifest,
            jobs: Jobs::new(Placer::new(epoch)),
            publisher,
            garbage: Garbage::default(),
            arrivals: Arrivals::new(context),
            auditor,
            local_files: LocalFiles::new(context),
            is_copy_incomplete,
            full_copy_reason: restore.full_copy_reason,
            stripe_states,
            disk_failures: DiskFailures::default(),
            presence_loader: unread_page.map(|hash| PresenceLoader::start(context, hash)),
            content: ContentPlacer::default(),
            sealer: Sealer::default(),
            repairer: Repairer::new(context),
            attachment_scanner: AttachmentScanner::default(),
            merger: Merger::new(),
            rewriter: Rewriter::default(),
            rekeyer: Rekeyer::default(),
            importer: Importer::default(),
            readiness: ReadinessMonitor::default(),
            drills: DrillRunner::new(context),
            next_scan_at: context.now,
            is_manifest_repair_due: false,
            page_repair_job: None,
            is_spreading: false,
        }
    }

    /// Refuses every request that still waits.
    pub fn stop(mut self, context: &mut Context) {
        self.importer.answer_request(context, Err(AdminError::NotServing));
        for request in
            [self.rewriter.requests, self.readiness.into_waiting_requests(), self.drills.stop(context)].concat()
        {
            context.send_reply(request, Err(AdminError::NotServing));
        }
    }

    pub fn on_request(
        &mut self,
        context: &mut Context,
        request: RequestId,
        body: AdminRequest,
    ) -> Result<(), AdminError> {
        match body {
            AdminRequest::BeginImport if self.stripe_states.has_remote_blocks() => {
                return Err(AdminError::CopyIncomplete);
            }
            AdminRequest::CompleteErasures if self.stripe_states.has_remote_blocks() => {
                context.send_reply(request, Ok(AdminReply::Erasures(ErasureProgress::AwaitingCopy)))
            }
            AdminRequest::BeginImport => self.importer.begin_session(&mut self.jobs, request)?,
            AdminRequest::ImportSegment { session, positions } => {
                self.importer.accept_segment(self.root.sealed, request, session, positions)?
            }
            AdminRequest::EndImport { session } => {
                self.importer.end_session(context.now, &mut self.jobs, session);
                if Planner::new(context, &self.manifest, Redundancy::measure(context.presence, &self.manifest))
                    .layout
                    .is_spread()
                {
                    (self.is_spreading, self.next_scan_at) = (true, context.now);
                }
            }
            AdminRequest::CompleteErasures => {
                self.rewriter.requests.push(request);
                self.rewriter.schedule_survey(context.now);
            }
            AdminRequest::CheckReadiness => self.readiness.request_check(context, &self.manifest, request),
            AdminRequest::SetRestorePolicy(policy) => {
                if policy != RestorePolicy::Full && context.state.format_level < FormatLevel::V0_5 {
                    return Err(AdminError::PolicyNeedsUpgrade);
                }
                self.publisher.queue_edits(None, vec![Edit::SetRestorePolicy(policy)]);
                context.send_reply(request, Ok(AdminReply::Queued));
            }
            AdminRequest::RunDrill if self.stripe_states.count_remote_stripes() > 0 => {
                return Err(AdminError::CopyIncomplete);
            }
            AdminRequest::RunDrill => self.drills.request_drill(context, &self.root, Some(request)),
        }
        Ok(())
    }

    pub fn on_markers_restored(&mut self, context: &mut Context, position: WritePosition) {
        self.on_markers_changed(context, position);
        self.rewriter.schedule_survey(context.state.drained_at);
        // An earlier server may have ended before it had every erased fragment deleted.
        self.auditor.suspect_all(context);
    }

    pub fn on_markers_changed(&mut self, context: &mut Context, position: WritePosition) {
        (self.rewriter.marker_position, context.state.quarantine.has_erasures) = (position, position.0 > 0);
        self.rewriter.schedule_survey(context.now);
    }

    pub fn request_publication(&mut self) {
        self.publisher.request_publication();
    }

    pub fn is_holding_admission(&self) -> bool {
        self.importer.is_holding_admission(&self.jobs)
    }

    pub fn on_tail_drained(&mut self) {
        self.importer.on_tail_drained();
    }

    pub fn on_online(&mut self, context: &Context, holder: HolderId) {
        self.garbage.on_online(context.now, holder);
        self.arrivals.on_online(context.now, holder);
        self.auditor.on_online(holder);
    }

    pub fn on_offline(&mut self, holder: HolderId) {
        self.jobs.placer.on_offline(holder);
        self.auditor.on_offline(holder);
        self.garbage.on_offline(holder);
    }

    pub fn request_audit(&mut self, holder: HolderId) {
        self.auditor.add_suspects(&[holder].into());
    }

    /// Counts no fragment of `holder`, whose store may have lost some, until it has been audited.
    pub fn require_confirmation(&mut self, context: &mut Context, holder: HolderId) {
        self.auditor.require_confirmation(context, holder);
        if !self.jobs.is_idle() {
            self.auditor.repeat_after_jobs(context, holder);
        }
    }

    pub fn on_response(&mut self, context: &mut Context, holder: HolderId, response: HolderResponse) {
        match response {
            HolderResponse::Stored { id, stamp, is_stored, .. } => {
                if stamp.epoch == self.epoch {
                    context.state.ledger.record_response(JobId(stamp.placement), id.stripe, holder, is_stored);
                    if is_stored && self.jobs.get_kind(JobId(stamp.placement)) == Some(JobKind::Content) {
                        context.state.content_stored_at = context.now;
                    }
                }
                self.jobs.placer.on_stored(context, holder, id, stamp, is_stored)
            }
            HolderResponse::Data { request_id, data } => {
                self.readiness.on_data(holder, request_id, data.is_some());
            }
            HolderResponse::Inventory { start, fragments, next, .. } => {
                let page = Inventory { holder, start, fragments, next };
                let floor = self.garbage.floor.unwrap_or(self.root.deletion_floor);
                let edits = self.auditor.on_inventory(
                    context,
                    &self.manifest,
                    &mut self.garbage,
                    floor,
                    self.stripe_states.create_local_filter(),
                    page,
                );
                if !edits.is_empty() {
                    self.next_scan_at = context.now;
                }
                self.publisher.queue_edits(None, edits);
            }
            HolderResponse::Deleted { .. } => self.garbage.on_deleted(holder),
            HolderResponse::Capacity { .. } | HolderResponse::Padding(_) => {}
            HolderResponse::Digests { .. } | HolderResponse::Rows { .. } => {}
        }
    }

    pub fn on_finished(&mut self, context: &mut Context, job: JobId, result: Result<WorkOutput, WorkError>) {
        if self.drills.owns_job(job) {
            return self.drills.on_finished(context, result);
        }
        if job == self.stripe_states.job {
            return self.stripe_states.on_finished(context, &self.manifest, result);
        }
        if let Err(WorkError::Damaged(hash)) = result {
            self.stripe_states.on_stripe_needed(context, &self.manifest, hash);
        }
        if let Some(loader) = self.presence_loader.as_mut().filter(|loader| loader.job == job) {
            return loader.on_finished(context, result);
        }
        match self.jobs.get_kind(job) {
            Some(JobKind::Seal | JobKind::Content) => self.disk_failures.record_result(EssentialWork::Seal, &result),
            Some(JobKind::Manifest) => self.disk_failures.record_result(EssentialWork::Manifest, &result),
            _ if job == self.local_files.update_job => {
                self.disk_failures.record_result(EssentialWork::LocalFiles, &result)
            }
            _ => {}
        }
        match result {
            result if self.local_files.owns_job(job) => self.local_files.on_finished(context, job, result),
            result if self.rekeyer.owns_job(job) => {
                self.rekeyer.on_surveyed(context, &self.jobs, &mut self.publisher, &self.manifest, result)
            }
            result if self.merger.owns_job(job) => self.merger.on_surveyed(context, result),
            result if self.rewriter.owns_job(job) => self.rewriter.on_finished(context, result),
            Ok(output @ WorkOutput::Built { .. }) => {
                self.sealer.defer_output(job, output).into_iter().for_each(|output| self.on_built(context, job, output))
            }
            Ok(WorkOutput::Digested(results)) if self.jobs.is_running(job) => {
                for &hash in results.iter().filter_map(|result| result.as_ref().err()) {
                    self.stripe_states.on_stripe_needed(context, &self.manifest, hash);
                }
                self.publisher.on_digested(context, job, results);
            }
            Ok(WorkOutput::Encoded { hash, fragments }) => self.jobs.placer.on_encoded(job, hash, fragments),
            Ok(_) => {}
            Err(error) if self.jobs.is_running(job) => self.abandon_job(context, job, error),
            Err(_) => {}
        }
    }

    fn on_built(&mut self, context: &mut Context, job: JobId, output: WorkOutput) {
        let WorkOutput::Built { stripes, attachment_count, raw_bytes } = output else { return };
        let outcome = self.jobs.on_built(context, &self.manifest, job, stripes, attachment_count, raw_bytes);
        let is_manifest = self.jobs.get_kind(job) == Some(JobKind::Manifest);
        match outcome {
            BuildOutcome::Placing => {}
            BuildOutcome::Deferred(redundancy) => {
                let is_local = self.stripe_states.create_local_filter();
                let stripes = Vec::from_iter(self.manifest.iter_stripes().filter(|stripe| is_local(stripe.hash())));
                self.publisher.queue_edits(None, repair::plan_narrowing(context, &self.manifest, redundancy, &stripes))
            }
            BuildOutcome::TooLarge(prefix) => {
                self.sealer.shorten_seal(context, &mut self.jobs, &self.manifest, job, self.root.sealed, prefix)
            }
            BuildOutcome::NoSpace if !is_manifest => self.abandon_job(context, job, NO_SPACE_CAUSE),
            BuildOutcome::NoSpace if self.publisher.reduce_publication() => {
                self.jobs.finish_jobs(context, &[job]);
                self.publisher.abandon_publication(context, &mut self.jobs, &self.manifest, &mut self.garbage);
            }
            BuildOutcome::NoSpace => {
                self.abandon_job(context, job, NO_SPACE_CAUSE);
                if context.presence.count_eligible_devices() >= get_safe_holder_count(1) {
                    for placed_job in self.publisher.discard_job_edits(context, &self.manifest, &mut self.garbage) {
                        self.abandon_job(context, placed_job, NO_SPACE_CAUSE);
                    }
                }
            }
        }
    }

    fn on_placement_ended(&mut self, context: &mut Context, outcome: PlacementOutcome) {
        let PlacementOutcome { job: id, stripes, is_placed } = outcome;
        if !is_placed && self.jobs.get_kind(id) != Some(JobKind::Repair) {
            self.garbage.add_stripes(context, &stripes);
            return self.abandon_job(context, id, NO_SPACE_CAUSE);
        }
        let Some(Job { purpose, built_hashes, attachment_count, raw_bytes }) = self.jobs.take_placed_job(id) else {
            return;
        };
        let new_stripes: Vec<Arc<Stripe>> = stripes.into_iter().map(Arc::new).collect();
        let create_segment = |positions| Segment::new(positions, raw_bytes, built_hashes.clone(), attachment_count);
        let edits = match purpose {
            Purpose::Manifest(_) => {
                return self.publisher.on_metadata_placed(context, &mut self.jobs, id, &built_hashes, new_stripes);
            }
            Purpose::Content => {
                for stripe in new_stripes {
                    context.state.ledger.stored_bytes += u64::from(stripe.content.size);
                    self.content.on_placed(context.now, &mut self.manifest, id, stripe);
                }
                Vec::new()
            }
            Purpose::Seal { positions, sealed } | Purpose::Import { positions, sealed } => {
                vec![Edit::Append { placed: PlacedSegment { segment: create_segment(positions), new_stripes }, sealed }]
            }
            Purpose::Merge { positions, space_use, .. } => {
                let is_erasure = space_use == SpaceUse::Erasure;
                let placed =
                    PlacedSegment { segment: Segment { is_erasure, ..create_segment(positions) }, new_stripes };
                if is_erasure {
                    let sizes =
                        placed.new_stripes.iter().map(|stripe| stripe.fragment_size() * stripe.locations.len() as u64);
                    tracing::info!(fragment_bytes = sizes.sum::<u64>(), "placed stripes that replace erased ones");
                }
                let is_short = context.state.space.is_some_and(|space| space.shortage.is_some());
                if is_short
                    && is_erasure
                    && rewrite_steps::is_rewrite_final(
                        context,
                        &self.manifest,
                        &placed.segment,
                        placed.new_stripes.iter(),
                    )
                {
                    let promotion = Edit::Promote(placed.segment.positions.clone());
                    vec![Edit::Stage(placed), promotion]
                } else {
                    self.merger.finish_merge(context, &self.manifest, &self.jobs, placed)
                }
            }
            Purpose::Repair { originals } => {
                let edits = repair::finish_repair(&originals, &new_stripes);
                if edits.is_empty() {
                    // Another scan would plan the same fragments for the same unresponsive devices.
                    self.next_scan_at = context.now + context.config.scan_interval;
                }
                edits
            }
        };
        if edits.is_empty() {
            self.jobs.complete_jobs(context, &[id]);
        } else {
            self.publisher.queue_edits(Some(id), edits);
        }
    }

    fn abandon_job(&mut self, context: &mut Context, id: JobId, reason: impl std::fmt::Display) {
        let Some(kind) = self.jobs.abandon_job(context, id) else { return };
        if let Some(outcome) = self.jobs.placer.remove_job(id) {
            self.garbage.add_stripes(context, &outcome.stripes);
        }
        context.record_error(&format!("{kind:?} job"), &reason);
        if kind == JobKind::Seal || kind == JobKind::Manifest && self.jobs.has_unfinished(JobKind::Seal) {
            self.sealer.record_failure(context.now, reason.to_string());
            self.sealer.get_failure(context.now).inspect(|failure| self.importer.on_seal_failed(context, failure));
        }
        match kind {
            JobKind::Manifest => {
                self.publisher.abandon_publication(context, &mut self.jobs, &self.manifest, &mut self.garbage);
                self.publisher.start_floor_publication(&self.manifest, self.root.sealed);
            }
            JobKind::Content => self.content.on_job_abandoned(id),
            JobKind::Import => self.importer.answer_request(context, Err(AdminError::Failed(reason.to_string()))),
            _ => {}
        }
        // The job's fragments can be deleted only under a new deletion floor.
        self.publisher.request_publication();
    }

    pub fn take_proposal(&mut self, context: &Context) -> Option<ArchiveRoot> {
        self.publisher.take_proposal(context, &self.jobs, &self.content, self.epoch, self.root.deletion_floor)
    }

    /// Returns the manifest of the outstanding proposal, or else the committed one.
    pub fn get_newest_manifest(&self) -> &Manifest {
        self.publisher.get_proposed_manifest().unwrap_or(&self.manifest)
    }

    pub fn on_committed(&mut self, context: &mut Context) {
        let Some(Commit { root, garbage_floor, manifest, jobs }) = self.publisher.take_commit() else { return };
        if root.sealed != self.root.sealed {
            self.sealer.on_sealed();
        }
        self.jobs.complete_jobs(context, &jobs);
        context.state.ledger.release_batches(root.sealed.batch);
        context.state.ledger.stored_bytes = manifest.sum_stored_bytes(&manifest.segments);
        self.root = root;
        let previous = std::mem::replace(&mut self.manifest, manifest);
        let unused_content = self.content.on_committed(&previous, &mut self.manifest, self.root.sealed.batch);
        context.state.ledger.stored_bytes += self.content.sum_unsealed_bytes(&self.manifest);
        self.garbage.floor = Some(garbage_floor);
        self.garbage.add_unlisted(context, &previous, &self.manifest, jobs.last().copied());
        if !unused_content.is_empty() {
            self.garbage.expedite_deletions(&unused_content);
        }
        self.auditor.on_committed(context, &self.manifest, garbage_floor);
        if self.rewriter.has_unsettled_markers() {
            let stripes = previous.iter_all_segments().flat_map(|segment| &segment.stripes);
            self.garbage.expedite_deletions(&stripes.copied().collect());
            self.local_files.request_cleanup();
            if previous.staged_segments != self.manifest.staged_segments {
                self.next_scan_at = context.now;
            }
        }
        let changed = previous.iter_changed_stripes(&self.manifest);
        let unlisted = changed.filter(|stripe| self.manifest.get_stripe(stripe.hash()).is_none());
        self.local_files.add_unlisted_bytes(unlisted.map(|stripe| u64::from(stripe.content.size)).sum());
        let have_segments_changed = previous.list_segments() != self.manifest.list_segments();
        self.local_files.on_manifest_changed(have_segments_changed);
        self.stripe_states.on_manifest_changed(context, &self.manifest);
        self.merger.on_committed(previous.restore_policy != self.manifest.restore_policy || have_segments_changed);
        self.rekeyer.on_committed(context.now);
    }

    pub fn run_due_work(&mut self, context: &mut Context) {
        self.readiness.answer_finished_check(context, &self.manifest, &mut self.auditor);
        self.stripe_states.run_due_work(context, &self.manifest);
        if std::mem::take(&mut self.stripe_states.has_unlisted_file) {
            self.local_files.request_cleanup();
        }
        self.local_files.scrub_next_stripe(context, &self.manifest, self.stripe_states.create_local_filter());
        if self.stripe_states.count_remote_stripes() == 0 {
            if std::mem::take(&mut self.is_copy_incomplete) {
                tracing::info!("completed the copy");
                // The next commit marks the local copy as complete.
                self.publisher.request_publication();
            }
            self.drills.run_due_work(context, &self.root, &mut self.auditor);
        }
        self.presence_loader.take_if(|_| !context.presence.is_page_pending);
        if let Some(loader) = &mut self.presence_loader {
            loader.run_due_work(context, self.stripe_states.get_state(loader.hash) == StripeState::Damaged);
        }
        // A drill reads the fragments of an older manifest.
        if !self.drills.is_running() {
            let is_local = self.stripe_states.create_local_filter();
            self.garbage.send_deletions(context, &self.manifest, &self.arrivals, is_local);
        }
        if self.content.drop_unused_stripes(context, self.root.sealed.batch) {
            self.publisher.request_publication();
        }
        loop {
            if let Some((job, output)) = self.sealer.poll_next_seal(context, &mut self.jobs, self.root.sealed) {
                self.on_built(context, job, output);
            }
            self.local_files.reconcile_files(context, &self.manifest, &self.jobs);
            if self.local_files.is_current() {
                self.start_due_jobs(context);
            }
            let outcomes = self.jobs.placer.poll_outcomes(context, &self.manifest);
            if outcomes.is_empty() {
                break;
            }
            outcomes.into_iter().for_each(|outcome| self.on_placement_ended(context, outcome));
        }
        self.readiness.evaluate_if_due(context, &self.manifest, &self.auditor);
    }

    fn start_due_jobs(&mut self, context: &mut Context) {
        // A survey reads whole histories.
        if !self.stripe_states.has_remote_blocks() {
            self.rewriter.run_due_work(context, &mut self.jobs, &mut self.publisher, &self.manifest);
        }
        self.sealer.start_seal_if_due(
            context,
            &mut self.jobs,
            &self.manifest,
            self.root.sealed,
            self.importer.is_tail_drained(),
        );
        self.content.start_due_jobs(context, &mut self.jobs, &self.manifest);
        self.importer.run_due_work(context, &mut self.jobs, &self.manifest, self.root.sealed);
        if self.publisher.is_idle() && !self.garbage.is_backlogged() {
            self.jobs.start_deferred_placement(context);
        }
        if context.state.space.is_some_and(|space| space.is_blocking_writes()) || self.jobs.has_failed(JobKind::Seal) {
            self.reclaim_space(context);
        }
        if context.is_due(context.state.drained_at) {
            if self.arrivals.is_scan_urgent(context, &self.manifest) {
                self.next_scan_at = context.now;
            }
            let (has_budget, is_local) = (self.repairer.has_budget(context), self.stripe_states.create_local_filter());
            if self.attachment_scanner.read_slice_if_due(context, &self.manifest, has_budget, is_local) {
                self.next_scan_at = context.now;
            }
            if !self.rewriter.is_rewriting(&self.jobs) {
                self.scan_manifest_if_due(context);
            }
            let is_repaired = context.now < self.next_scan_at
                && !self.jobs.has_unfinished(JobKind::Repair)
                && self.attachment_scanner.is_idle();
            let is_local = self.stripe_states.create_local_filter();
            if is_repaired
                && self.arrivals.on_repairs_finished(|| {
                    self.attachment_scanner.has_found_risk
                        || repair::has_urgent_repairs(context, &self.manifest, is_local)
                })
            {
                self.garbage.schedule_next_burst(context);
            }
            let is_local = self.stripe_states.create_local_filter();
            self.rekeyer.survey_if_due(context, &self.jobs, &self.manifest, self.root.sealed, is_local);
            let remote_positions = self.stripe_states.get_remote_positions();
            if !self.importer.expects_chunks(context)
                && (remote_positions.is_some() || !self.rewriter.is_busy(context.now))
            {
                let excluded_positions = remote_positions.unwrap_or(&self.rewriter.waiting_positions);
                self.rekeyer.start_step_if_due(context, &mut self.jobs, &self.manifest, excluded_positions, is_local);
                let excluded_positions = excluded_positions | &self.rekeyer.reserved_positions;
                self.merger.start_merge_if_due(context, &mut self.jobs, &self.manifest, &excluded_positions);
            }
        } else {
            self.repair_manifest_if_due(context);
        }
        if !self.drills.is_running() {
            self.auditor.start_due_audits(context, &self.manifest, &self.arrivals);
        }
        if !self.publisher.is_seal_next() {
            self.page_repair_job = None;
        } else if self.page_repair_job.is_none() {
            let is_local = self.stripe_states.create_local_filter();
            self.page_repair_job = page_repair::start_page_repair(context, &mut self.jobs, &self.manifest, is_local);
        }
        if self.page_repair_job.is_some_and(|job| self.jobs.is_running(job)) {
            return;
        }
        let (sealed, is_local) = (self.root.sealed, self.stripe_states.create_local_filter());
        self.publisher.start_publication(context, &mut self.jobs, &mut self.garbage, &self.manifest, sealed, is_local);
    }

    /// Audits delete the fragments of earlier epochs only under a deletion floor of this one.
    fn reclaim_space(&mut self, context: &mut Context) {
        self.arrivals.on_shortage();
        self.garbage.on_shortage(context);
        let is_space_needed = || {
            context.state.space.is_some_and(|space| space.is_blocking_writes())
                || context.compute_balances(&self.manifest).redundancy.is_scarce()
        };
        if !self.manifest.staged_segments.is_empty() && !self.publisher.has_staging_edits() && is_space_needed() {
            self.publisher.queue_edits(None, self.merger.drop_staged_segments(context, &self.manifest));
        }
        if self.garbage.floor.is_none() {
            self.publisher.start_floor_publication(&self.manifest, self.root.sealed);
        } else if context.state.space.is_some_and(|space| space.shortage.is_some()) {
            self.auditor.suspect_all_once(context);
            context.state.drained_at = context.state.drained_at.min(context.now);
        }
    }

    /// Returns whether a job has taken space that it will free again.
    pub fn has_temporary_fragments(&self) -> bool {
        self.jobs.has_unfinished(JobKind::Merge) || self.garbage.is_backlogged()
    }

    pub fn sum_garbage_bytes(&self, holder: HolderId) -> u64 {
        self.garbage.sum_fragment_bytes(holder)
    }

    /// Returns whether earlier decisions have been committed, so that a repair may be planned.
    fn is_settled(&self, context: &mut Context) -> bool {
        !self.auditor.is_confirming_holders(context)
            && self.publisher.is_idle()
            && !self.importer.has_session()
            && self.jobs.may_start(context, JobKind::Repair)
    }

    /// Repairs only the root and the pages. They are small, and without them the holders of the history restore nothing.
    fn repair_manifest_if_due(&mut self, context: &mut Context) {
        self.is_manifest_repair_due |= self.arrivals.is_scan_urgent(context, &self.manifest);
        if self.is_manifest_repair_due && self.is_settled(context) {
            self.is_manifest_repair_due = false;
            let manifest = &self.manifest;
            let pages =
                BTreeSet::from_iter(manifest.segments.iter().flat_map(Segment::iter_pages).chain(manifest.root));
            let local = pages.into_iter().filter(|&hash| self.stripe_states.get_state(hash) == StripeState::Local);
            let stripes = Vec::from_iter(local.filter_map(|hash| manifest.get_stripe(hash)));
            let mut planner = Planner::new(context, manifest, Redundancy::measure(context.presence, manifest));
            self.repairer.start_repair(context, &mut self.jobs, manifest, &mut planner, &stripes);
        }
    }

    /// Returns whether `holder` still keeps the unlisted fragments that it has connected with.
    pub fn is_awaiting_repair(&self, space: Option<SpaceStatus>, holder: HolderId) -> bool {
        self.arrivals.is_awaiting_repair(space, holder)
    }

    /// Compares the manifest with the current devices.
    fn scan_manifest_if_due(&mut self, context: &mut Context) {
        if !self.is_settled(context) || !context.is_due(self.next_scan_at) {
            return;
        }
        self.next_scan_at = context.now + context.config.scan_interval;
        context.schedule_timer(self.next_scan_at);
        self.merger.is_check_due = true;
        if self.attachment_scanner.is_idle() {
            self.arrivals.on_scan();
        }

        let redundancy = Redundancy::measure(context.presence, &self.manifest);
        let mut planner = Planner::new(context, &self.manifest, redundancy);
        let edits = self.merger.resolve_staged_segments(context, &self.manifest, &planner);
        self.publisher.queue_edits(None, edits);
        let is_local = self.stripe_states.create_local_filter();
        let stripes = self.attachment_scanner.take_scanned_stripes(context, &self.manifest, is_local);
        // The fragments of a running merge are not listed yet, so the capacity looks smaller than it is.
        if !self.jobs.has_unfinished(JobKind::Merge) && !self.garbage.is_backlogged() {
            self.publisher.queue_edits(None, repair::plan_narrowing(context, &self.manifest, redundancy, &stripes));
        }
        if self.publisher.is_idle() {
            let mut has_more_work =
                self.repairer.start_repair(context, &mut self.jobs, &self.manifest, &mut planner, &stripes);
            if !self.jobs.has_unfinished(JobKind::Repair) {
                has_more_work =
                    spreading::start_spreading(context, &mut self.jobs, &self.manifest, &mut planner, &stripes);
            } else if planner.layout.spreads_any_stripe() {
                // Each wake-up causes a small repair, which must not take the place of spreading.
                has_more_work = true;
            }
            self.is_spreading = planner.layout.is_spread() && self.jobs.has_unfinished(JobKind::Repair);
            if has_more_work {
                self.next_scan_at = context.now;
            }
        } else if planner.layout.spreads_any_stripe() {
            // Nearly every scan of such a site promotes a merge, which must not postpone its repairs for ever.
            self.next_scan_at = self.next_scan_at.min(context.now + context.config.retry_delay);
        }
        if self.publisher.is_idle() && !self.jobs.has_unfinished(JobKind::Repair) {
            let edits = page_upgrade::plan_page_upgrades(context, &self.manifest, is_local);
            if !edits.is_empty() {
                // One publication computes only a part of the digests.
                self.next_scan_at = self.next_scan_at.min(context.now + context.config.retry_delay);
            }
            self.publisher.queue_edits(None, edits);
        }
        if context.presence.has_changed_snapshot() {
            self.publisher.request_publication();
        }
    }

    /// Returns the fields of the status that exist only while serving.
    pub fn get_status(&self, now: Instant, fetcher: &StripeFetcher, presence: &Presence) -> ArchiveStatus {
        ArchiveStatus {
            is_importing: self.is_holding_admission(),
            seal_failure: self.sealer.get_failure(now),
            is_rewriting_for_policy: self.manifest.restore_policy == RestorePolicy::OnDemand
                && self.merger.may_have_unmerged_segment,
            full_copy_reason: self.full_copy_reason.map(|reason| reason.to_string()),
            deferred_attachments: self.stripe_states.get_status(now, fetcher, presence),
            readiness: self.readiness.last_report.clone(),
            jobs: self.jobs.iter_statuses().chain(self.drills.get_job_status()).collect(),
            traffic: self.jobs.placer.sent_bytes.clone(),
            is_spreading: self.is_spreading,
            last_drill: self.drills.last_report.clone(),
            ..ArchiveStatus::default()
        }
    }
}
