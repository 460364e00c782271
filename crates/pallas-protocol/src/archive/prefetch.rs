//! Rule S9: a standby pulls the sealed stripes ahead of its epoch, so that its restore finds them on its disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::hash::Hash;

use super::config::ArchiveConfig;
use super::context::Context;
use super::effect::{ArchiveEffect, JobId, Work, WorkError, WorkOutput, Workspace};
use super::message::HolderRequest;
use super::restore::{Restore, RestorePurpose};
use super::status::PrefetchStatus;
use super::{ArchiveRoot, Stripe};
use crate::ids::Member;
use crate::simulation::RareState;
use crate::time::Instant;

/// Above the id of every job of the archive, which shares the driver.
const FIRST_JOB: JobId = JobId(1 << 63);

/// One pass over the stripes of one root.
struct Pass {
    restore: Restore,
    root: ArchiveRoot,
}

pub struct Prefetcher {
    /// Separate from the archive's, because a standby sees too few devices for presence statistics.
    context: Context,
    pass: Option<Pass>,
    next_pass_at: Instant,
    /// The root of the last complete pass, and its stripes.
    prefetched_root: ArchiveRoot,
    prefetched_stripes: BTreeSet<Hash>,
}

impl Prefetcher {
    pub fn new(config: ArchiveConfig, seed: u64) -> Self {
        Self {
            context: Context::new(config, seed, FIRST_JOB),
            pass: None,
            next_pass_at: Instant::default(),
            prefetched_root: ArchiveRoot::default(),
            prefetched_stripes: BTreeSet::new(),
        }
    }

    pub fn owns_job(job: JobId) -> bool {
        job >= FIRST_JOB
    }

    pub fn is_active(&self) -> bool {
        self.pass.is_some()
    }

    pub fn on_online(&mut self, now: Instant, member: Member, name: Arc<str>) {
        self.context.presence.set_online(now, member, name);
        if let Some(pass) = &mut self.pass {
            pass.restore.puller.on_online();
        }
    }

    pub fn on_offline(&mut self, now: Instant, member: Member) {
        self.context.presence.set_offline(now, member.into());
        if let Some(pass) = &mut self.pass {
            pass.restore.puller.on_offline(&self.context.presence, member.into());
        }
    }

    pub fn on_data(&mut self, now: Instant, member: Member, request_id: u64, data: Option<&Bytes>) {
        if let Some(pass) = &mut self.pass {
            pass.restore.puller.on_data(now, member.into(), request_id, data);
        }
    }

    pub fn on_finished(&mut self, now: Instant, job: JobId, result: Result<WorkOutput, WorkError>) {
        self.context.now = now;
        if let Some(pass) = self.pass.as_mut().filter(|pass| pass.restore.job == job)
            && let Err(error) = pass.restore.on_finished(&mut self.context, result)
        {
            self.context.record_error("prefetching", error);
            self.abandon_pass();
            self.next_pass_at = now + self.context.config.scan_interval;
        }
    }

    /// What the pass has written to disk stays.
    pub fn abandon_pass(&mut self) {
        (self.pass, self.context.deadline) = (None, None);
        self.context.messages.clear();
    }

    /// Continues the current pass, or starts one for `newest_root`.
    pub fn advance(&mut self, now: Instant, newest_root: &ArchiveRoot) {
        let context = &mut self.context;
        (context.now, context.deadline) = (now, None);
        let is_outdated = |root: &ArchiveRoot| get_manifest_hash(root) != get_manifest_hash(newest_root);
        // The devices delete the stripes that only an outdated root lists.
        self.pass.take_if(|pass| pass.restore.is_blocked() && is_outdated(&pass.root));
        if let Some(Pass { restore, root }) = self.pass.take_if(|pass| pass.restore.is_complete()) {
            RareState::StripesPrefetched.record();
            self.prefetched_root = root;
            self.prefetched_stripes = restore.manifest.iter_stripes().map(|stripe| stripe.hash()).collect();
            context.start_work(restore.job, Workspace::Live, Work::RetainStripes(self.prefetched_stripes.clone()));
        }
        if self.pass.is_none() && is_outdated(&self.prefetched_root) && context.is_due(self.next_pass_at) {
            let purpose = RestorePurpose::Prefetch { skipped_stripes: self.prefetched_stripes.clone() };
            let restore = Restore::start(context, newest_root.manifest.clone(), purpose);
            self.pass = Some(Pass { restore, root: newest_root.clone() });
            self.next_pass_at = now + context.config.retry_delay;
        }
        if let Some(pass) = &mut self.pass {
            pass.restore.puller.advance(context);
        }
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.context.deadline
    }

    pub fn poll_message(&mut self) -> Option<(Member, HolderRequest)> {
        self.context.messages.pop_front()
    }

    pub fn poll_effect(&mut self) -> Option<ArchiveEffect> {
        self.context.effects.pop_front()
    }

    pub fn get_status(&self, now: Instant) -> PrefetchStatus {
        PrefetchStatus {
            position: self.prefetched_root.sealed.write.0,
            progress: self.pass.as_ref().map(|pass| pass.restore.get_status(&self.context, now)),
        }
    }
}

fn get_manifest_hash(root: &ArchiveRoot) -> Option<Hash> {
    root.manifest.as_ref().map(Stripe::hash)
}
