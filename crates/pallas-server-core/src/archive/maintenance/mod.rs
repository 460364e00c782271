//! What a serving server does to the archive: sealing, merging, repair, deletion, audits, checks and drills.
//!
//! It exists only once this server has committed a value and verified its whole manifest, as rule D2 requires.

mod admin;
mod audit;
mod drill;
mod edit;
mod garbage;
mod jobs;
mod liveness_probe;
mod local_files;
mod merging;
mod publisher;
mod repair;
mod sealing;

use std::collections::BTreeMap;

use pallas_codec::entry::WritePosition;
use pallas_wire::holder_message::HolderResponse;
use pallas_wire::ids::Epoch;
use pallas_wire::stripe::ArchiveRoot;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;

use self::audit::{Auditor, Inventory};
use self::drill::Drill;
use self::garbage::Garbage;
use self::jobs::Job;
use self::liveness_probe::LivenessProbe;
use self::local_files::LocalFiles;
use self::publisher::Publisher;
use self::repair::RepairBudget;
use self::sealing::ImportSession;
pub(super) use self::sealing::UnsealedTail;
use super::context::Context;
use super::effect::{JobId, WorkError, WorkOutput};
use super::manifest::Manifest;
use super::placement::{Placement, Placer, Planner, Redundancy};
use super::pull::Puller;
use super::readiness::evaluate_readiness;
use super::restore::Restore;
use super::status::{ArchiveStatus, DrillReport, JobKind, JobStatus, ReadinessReport};

pub(super) struct Maintenance {
    epoch: Epoch,
    /// The root and the manifest of the last committed value.
    root: ArchiveRoot,
    pub manifest: Manifest,
    /// The jobs that are building or placing.
    running_jobs: BTreeMap<JobId, Job>,
    /// Those, and the jobs whose results await their commit (rule D1).
    unfinished_jobs: BTreeMap<JobId, JobKind>,
    /// For each kind whose last job failed: when to try again, and the number of consecutive failures.
    backoffs: BTreeMap<JobKind, (Instant, u32)>,
    placer: Placer,
    /// The stripes of a bulk load, while narrowing frees space for them.
    deferred_placement: Option<Placement>,
    publisher: Publisher,
    garbage: Garbage,
    auditor: Auditor,
    local_files: LocalFiles,
    repair_budget: RepairBudget,
    import: Option<ImportSession>,
    /// When each staged segment was staged, by its first position.
    staged_at: BTreeMap<WritePosition, Instant>,
    is_merge_check_due: bool,
    last_full_merge_at: Option<Instant>,
    /// Until then another chunk of the last import may follow, so a merge would be premature.
    import_settled_at: Instant,
    /// Until then the link is left to the outboxes.
    drained_at: Instant,
    next_scan_at: Instant,
    next_evaluation_at: Instant,
    readiness: Option<ReadinessReport>,
    probe: Option<LivenessProbe>,
    drill: Option<Drill>,
    last_drill_at: Instant,
    last_drill: Option<DrillReport>,
}

impl Maintenance {
    pub fn start(context: &mut Context, epoch: Epoch, root: ArchiveRoot, restore: Restore) -> Self {
        let mut auditor = Auditor::new(context.now, epoch);
        auditor.add_suspects(restore.puller.faulty_holders());
        let mut publisher = Publisher::default();
        if restore.manifest.has_unpublished_losses() {
            publisher.request_publication();
        }
        Self {
            epoch,
            root,
            manifest: restore.manifest,
            running_jobs: BTreeMap::new(),
            unfinished_jobs: BTreeMap::new(),
            backoffs: BTreeMap::new(),
            placer: Placer::new(context.now, epoch),
            deferred_placement: None,
            publisher,
            garbage: Garbage::new(epoch),
            auditor,
            local_files: LocalFiles::new(context),
            repair_budget: RepairBudget::new(context),
            import: None,
            staged_at: BTreeMap::new(),
            is_merge_check_due: true,
            last_full_merge_at: None,
            import_settled_at: context.now,
            drained_at: context.now + context.config.drain_period,
            next_scan_at: context.now,
            next_evaluation_at: context.now,
            readiness: None,
            probe: None,
            drill: None,
            last_drill_at: context.now,
            last_drill: None,
        }
    }

    pub fn on_online(&mut self, context: &Context, holder: HolderId) {
        self.garbage.on_online(context.now, holder);
        self.iter_pullers().for_each(Puller::on_online);
    }

    pub fn on_offline(&mut self, context: &Context, holder: HolderId) {
        self.placer.on_offline(holder);
        self.auditor.on_offline(holder);
        self.iter_pullers().for_each(|puller| puller.on_offline(context.presence, holder));
    }

    pub fn request_audit(&mut self, holder: HolderId) {
        self.auditor.add_suspects(&[holder].into());
    }

    pub fn on_response(&mut self, context: &mut Context, holder: HolderId, response: HolderResponse) {
        match response {
            HolderResponse::Stored { id, stamp, is_stored, .. } => {
                self.placer.on_stored(context.now, holder, id, stamp, is_stored)
            }
            HolderResponse::Data { request_id, data } => {
                self.probe.iter_mut().for_each(|probe| probe.on_data(holder, request_id, data.is_some()));
                self.iter_pullers().for_each(|puller| puller.on_data(context.now, holder, request_id, data.as_ref()));
            }
            HolderResponse::Inventory { start, fragments, next, .. } => {
                let page = Inventory { start, fragments, next };
                let edits = self.auditor.on_inventory(context, &self.manifest, self.root.deletion_floor, holder, page);
                self.publisher.queue_edits(None, edits);
            }
            HolderResponse::Capacity { .. } | HolderResponse::Deleted { .. } => {}
        }
    }

    pub fn on_finished(&mut self, context: &mut Context, job: JobId, result: Result<WorkOutput, WorkError>) {
        if let Some(drill) = self.drill.as_mut().filter(|drill| drill.restore.job == job) {
            return drill.on_finished(context, result);
        }
        if let Err(WorkError::Damaged(hash)) = result {
            self.local_files.replace_damaged_stripe(&self.manifest, hash);
        }
        match result {
            result if self.local_files.owns_job(job) => self.local_files.on_finished(context, job, result),
            Ok(WorkOutput::Built { stripes, raw_bytes }) => self.on_built(context, job, stripes, raw_bytes),
            Ok(WorkOutput::Encoded { hash, fragments }) => self.placer.on_encoded(job, hash, fragments),
            Ok(_) => {}
            Err(error) => self.abandon_job(context, job, error),
        }
    }

    pub fn run_due_work(&mut self, context: &mut Context) {
        self.advance_probe(context);
        self.advance_drill(context);
        // A drill reads the fragments of an older manifest.
        if self.drill.is_none() {
            self.garbage.send_deletions(context, &self.manifest, self.root.deletion_floor);
        }
        loop {
            self.local_files.reconcile_files(context, &self.manifest, !self.unfinished_jobs.is_empty());
            if self.local_files.is_current() {
                self.start_due_jobs(context);
            }
            let outcomes = self.placer.poll_outcomes(context, &self.manifest);
            if outcomes.is_empty() {
                break;
            }
            outcomes.into_iter().for_each(|outcome| self.on_placement_ended(context, outcome));
        }
        if context.is_due(self.next_evaluation_at) {
            let online = context.presence.iter().filter(|(_, device)| device.is_online()).map(|(holder, _)| holder);
            self.readiness = Some(evaluate_readiness(context, &self.manifest, &online.collect()));
            self.next_evaluation_at = context.now + context.config.scan_interval;
            context.schedule_timer(self.next_evaluation_at);
        }
    }

    fn start_due_jobs(&mut self, context: &mut Context) {
        self.start_seal_if_due(context);
        self.advance_import(context);
        let is_space_freed = self.publisher.is_idle() && !self.garbage.is_backlogged();
        if let Some(placement) = self.deferred_placement.take_if(|_| is_space_freed) {
            self.start_deferred_placement(context, placement);
        }
        if context.is_due(self.drained_at) {
            self.scan_manifest_if_due(context);
            self.start_merge_if_due(context);
            if self.drill.is_none() {
                self.auditor.start_due_audits(context, &self.manifest);
            }
        }
        self.start_publication(context);
    }

    /// Compares the manifest with the current devices. It waits until earlier decisions have been committed.
    fn scan_manifest_if_due(&mut self, context: &mut Context) {
        let is_settled =
            self.publisher.is_idle() && self.import.is_none() && self.may_start_job(context, JobKind::Repair);
        if !is_settled || !context.is_due(self.next_scan_at) {
            return;
        }
        self.next_scan_at = context.now + context.config.scan_interval;
        context.schedule_timer(self.next_scan_at);
        self.is_merge_check_due = true;

        let redundancy = Redundancy::measure(context.presence, &self.manifest);
        let planner = Planner::new(context, &self.manifest, redundancy);
        let edits = self.resolve_staged_segments(context, &planner);
        self.publisher.queue_edits(None, edits);
        // The fragments of a running merge are not listed yet, so the capacity looks smaller than it is.
        if !self.has_unfinished_job(JobKind::Merge) && !self.garbage.is_backlogged() {
            self.narrow_stripes(context, redundancy);
        }
        if self.publisher.is_idle() {
            self.start_repair(context, planner);
        }
        if context.presence.has_changed_snapshot() {
            self.publisher.request_publication();
        }
    }

    fn iter_pullers(&mut self) -> impl Iterator<Item = &mut Puller> {
        self.drill.iter_mut().map(|drill| &mut drill.restore.puller).chain([&mut self.local_files.puller])
    }

    /// Returns the fields of the status that exist only while serving.
    pub fn get_status(&self) -> ArchiveStatus {
        let jobs = self.running_jobs.iter().map(|(&id, job)| JobStatus {
            kind: job.kind(),
            remaining_stripe_count: self.placer.count_remaining_stripes(job.kind(), id),
        });
        let drill = self.drill.iter().map(|drill| JobStatus {
            kind: JobKind::Drill,
            remaining_stripe_count: Some(drill.restore.remaining_stripe_count()),
        });
        ArchiveStatus {
            readiness: self.readiness.clone(),
            jobs: jobs.chain(drill).collect(),
            traffic: self.placer.sent_bytes.clone(),
            last_drill: self.last_drill.clone(),
            ..ArchiveStatus::default()
        }
    }
}
