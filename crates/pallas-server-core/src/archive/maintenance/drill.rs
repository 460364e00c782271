//! A drill: a real restore from the devices into scratch space, at low priority, compared with the live state.

use std::time::Duration;

use pallas_wire::stripe::ArchiveRoot;
use pallas_wire::time::Instant;

use crate::archive::context::Context;
use crate::archive::effect::{RequestId, Work, WorkError, WorkOutput, Workspace};
use crate::archive::restore::{Restore, RestorePurpose};
use crate::archive::status::{DrillOutcome, DrillReport};

/// A drill gives up when only blocked stripes have been left for this long.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Drill {
    pub restore: Restore,
    pub waiting_requests: Vec<RequestId>,
    sealed_position: u64,
    last_active_at: Instant,
    outcome: Option<DrillOutcome>,
}

impl Drill {
    pub fn start(context: &mut Context, root: &ArchiveRoot) -> Self {
        Self {
            restore: Restore::start(context, root.manifest.clone(), RestorePurpose::Drill),
            waiting_requests: Vec::new(),
            sealed_position: root.sealed.write.0,
            last_active_at: context.now,
            outcome: None,
        }
    }

    pub fn on_finished(&mut self, context: &mut Context, result: Result<WorkOutput, WorkError>) {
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
    pub fn poll_report(&mut self, context: &mut Context) -> Option<DrillReport> {
        self.restore.puller.send_requests(context);
        if !self.restore.is_blocked() {
            self.last_active_at = context.now;
        }
        let has_timed_out = self.restore.is_blocked() && context.is_due(self.last_active_at + BLOCKED_TIMEOUT);
        if self.outcome.is_none() && !has_timed_out {
            return None;
        }
        let status = self.restore.get_status(context.config, context.presence, context.now);
        let blocked =
            DrillOutcome::Blocked { stripe_count: status.blocked_stripe_count, needed_devices: status.needed_devices };
        let faulty_holders = self.restore.puller.faulty_holders().iter();
        Some(DrillReport {
            outcome: self.outcome.take().unwrap_or(blocked),
            sealed_position: self.sealed_position,
            verified_bytes: status.verified_bytes,
            duration_ms: (context.now - self.restore.started_at()).as_millis() as u64,
            faulty_devices: faulty_holders.map(|&holder| context.presence.get_name(holder)).collect(),
        })
    }

    /// Deletes the scratch space and returns the requests that wait for the report.
    pub fn stop(self, context: &mut Context) -> Vec<RequestId> {
        context.start_work(self.restore.job, Workspace::Scratch, Work::DiscardScratch);
        self.waiting_requests
    }
}
