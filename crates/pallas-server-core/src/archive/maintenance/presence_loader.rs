//! Reads the presence page that the restore did not wait for. Until then, no new page replaces it.

use pallas_codec::hash::Hash;
use pallas_wire::time::Instant;

use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work, WorkError, WorkOutput, Workspace};

/// The page is given up if its holders stay away for this many presence slots.
const TIMEOUT_SLOTS: u32 = 24;

pub(super) struct PresenceLoader {
    pub job: JobId,
    pub hash: Hash,
    /// `None` while the driver reads the page.
    next_read_at: Option<Instant>,
    expires_at: Instant,
}

impl PresenceLoader {
    pub fn start(context: &mut Context, hash: Hash) -> Self {
        context.presence.is_page_pending = true;
        let expires_at = context.now + context.config.presence_slot * TIMEOUT_SLOTS;
        Self { job: context.allocate_job(), hash, next_read_at: Some(context.now), expires_at }
    }

    /// After [`WorkError::Damaged`], the caller must have the stripe pulled from the devices.
    pub fn on_finished(&mut self, context: &mut Context, result: Result<WorkOutput, WorkError>) {
        let Ok(WorkOutput::Metadata { payload, .. }) = result else {
            self.next_read_at = Some(context.now + context.config.retry_delay / 8);
            return;
        };
        if let Err(error) = context.presence.restore_page(&payload) {
            context.record_error("reading the presence statistics", error);
        }
        (context.presence.is_page_pending, context.state.is_readiness_outdated) = (false, true);
    }

    /// `is_pulling` tells that the stripe of the page is still being pulled.
    pub fn run_due_work(&mut self, context: &mut Context, is_pulling: bool) {
        if context.is_due(self.expires_at) {
            context.presence.is_page_pending = false;
        } else if !is_pulling && self.next_read_at.take_if(|time| context.is_due(*time)).is_some() {
            context.start_work(self.job, Workspace::Live, Work::ReadMetadata(self.hash));
        }
    }
}
