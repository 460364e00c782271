//! A drill: a real restore from the devices into scratch space, at low priority, compared with the live state.

use std::time::Duration;

use pallas_wire::stripe::ArchiveRoot;
use pallas_wire::time::Instant;

use super::audit::Auditor;
use crate::archive::context::Context;
use crate::archive::effect::{AdminReply, JobId, RequestId, Work, WorkError, WorkOutput, Workspace};
use crate::archive::restore::{Restore, RestorePurpose};
use crate::archive::status::{DrillOutcome, DrillReport, JobKind, JobStatus};

/// A drill gives up when only blocked stripes have been left for this long.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs one drill at a time, on request or on schedule.
pub(super) struct DrillRunner {
    current: Option<Drill>,
    /// `None` without a schedule.
    next_drill_at: Option<Instant>,
    pub last_report: Option<DrillReport>,
}

impl DrillRunner {
    pub fn new(context: &Context) -> Self {
        let next_drill_at = context.config.drill_interval.map(|interval| {
            // An overdue drill waits until the outboxes have drained and the devices of the day have arrived.
            let min_delay = context.config.presence_slot.min(interval / 4);
            context.now + context.presence.get_first_period_delay(interval).max(min_delay)
        });
        Self { current: None, next_drill_at, last_report: None }
    }

    pub fn is_running(&self) -> bool {
        self.current.is_some()
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.current.as_ref().is_some_and(|drill| drill.restore.job == job)
    }

    /// Joins the drill that is already running, if there is one.
    pub fn request_drill(&mut self, context: &mut Context, root: &ArchiveRoot, request: Option<RequestId>) {
        self.current.get_or_insert_with(|| Drill::start(context, root)).waiting_requests.extend(request);
    }

    pub fn on_finished(&mut self, context: &mut Context, result: Result<WorkOutput, WorkError>) {
        if let Some(drill) = &mut self.current {
            drill.on_finished(context, result);
        }
    }

    pub fn run_due_work(&mut self, context: &mut Context, root: &ArchiveRoot, auditor: &mut Auditor) {
        if self.next_drill_at.is_some_and(|time| context.is_due(time)) {
            self.request_drill(context, root, None);
        }
        let Some(report) = self.current.as_mut().and_then(|drill| drill.poll_report(context)) else { return };
        let Some(drill) = self.current.take() else { return };
        tracing::info!(outcome = ?report.outcome, duration_ms = report.duration_ms, "the drill has ended");
        auditor.confirm_faulty_holders(context, drill.restore.job);
        for request in drill.stop(context) {
            context.send_reply(request, Ok(AdminReply::Drill(report.clone())));
        }
        self.last_report = Some(report);
        self.next_drill_at = context.config.drill_interval.map(|interval| {
            let delay = context.presence.get_next_period_delay(interval);
            context.now + if delay < interval / 4 { interval } else { delay }
        });
    }

    pub fn get_job_status(&self) -> Option<JobStatus> {
        let remaining_stripe_count = Some(self.current.as_ref()?.restore.remaining_stripe_count());
        Some(JobStatus { kind: JobKind::Drill, remaining_stripe_count })
    }

    /// Returns the requests that wait for a report.
    pub fn stop(self, context: &mut Context) -> Vec<RequestId> {
        self.current.map(|drill| drill.stop(context)).unwrap_or_default()
    }
}

struct Drill {
    restore: Restore,
    waiting_requests: Vec<RequestId>,
    sealed_position: u64,
    last_active_at: Instant,
    outcome: Option<DrillOutcome>,
}

impl Drill {
    fn start(context: &mut Context, root: &ArchiveRoot) -> Self {
        Self {
            restore: Restore::start(context, root.manifest.clone(), RestorePurpose::Drill),
            waiting_requests: Vec::new(),
            sealed_position: root.sealed.write.0,
            last_active_at: context.now,
            outcome: None,
        }
    }

    fn on_finished(&mut self, context: &mut Context, result: Result<WorkOutput, WorkError>) {
        self.last_active_at = context.now;
        let was_complete = self.restore.is_complete();
        if was_complete && result == Ok(WorkOutput::Done) {
            self.outcome = Some(DrillOutcome::Passed);
        } else if let Err(error) = self.restore.on_finished(context, result) {
            self.outcome = Some(DrillOutcome::Failed { reason: error.to_string() });
        } else if !was_complete && self.restore.is_complete() {
            context.start_work(self.restore.job, Workspace::Scratch, Work::CompareScratch);
        }
    }

    /// Returns the report once the drill has ended.
    fn poll_report(&mut self, context: &mut Context) -> Option<DrillReport> {
        let is_blocked = self.restore.is_blocked(&context.state.fetcher);
        if !is_blocked {
            self.last_active_at = context.now;
        }
        let has_timed_out = is_blocked && context.is_due(self.last_active_at + BLOCKED_TIMEOUT);
        if self.outcome.is_none() && !has_timed_out {
            return None;
        }
        let status = self.restore.get_status(&context.state.fetcher, context.presence, context.now);
        let blocked =
            DrillOutcome::Blocked { stripe_count: status.blocked_stripe_count, needed_devices: status.needed_devices };
        let faulty_holders = context.state.fetcher.get_fetch(self.restore.job).faulty_holders.iter();
        Some(DrillReport {
            outcome: self.outcome.take().unwrap_or(blocked),
            sealed_position: self.sealed_position,
            verified_bytes: status.verified_bytes,
            duration_ms: (context.now - self.restore.started_at()).as_millis() as u64,
            faulty_devices: faulty_holders.map(|&holder| context.presence.get_name(holder)).collect(),
        })
    }

    /// Deletes the scratch space and returns the requests that wait for the report.
    fn stop(self, context: &mut Context) -> Vec<RequestId> {
        context.start_work(self.restore.job, Workspace::Scratch, Work::DiscardScratch);
        context.state.fetcher.end_fetch(self.restore.job);
        self.waiting_requests
    }
}
