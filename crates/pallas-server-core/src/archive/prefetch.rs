//! Rule S9: a standby pulls the sealed stripes ahead of its epoch, so that its restore finds them on its disk.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_wire::airtime::CostSample;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::Member;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{ArchiveRoot, HolderId, Stripe};
use pallas_wire::time::Instant;

use super::MAX_RESTORE_FAILURES;
use super::config::ArchiveConfig;
use super::context::{Context, SharedState};
use super::coverage::StripeShortfalls;
use super::effect::{ArchiveEffect, JobId, Work, WorkError, WorkOutput, Workspace};
use super::local_manifest::StripeList;
use super::pull::StripeFetcher;
use super::restore::{Restore, RestorePurpose};
use super::site_load::SiteLoad;
use super::status::PrefetchStatus;
use crate::link::Link;
use crate::membership::presence::Presence;

/// Above the id of every job of the archive, which shares the driver.
const FIRST_JOB: JobId = JobId(1 << 63);

/// One pass over the stripes of one root.
struct Pass {
    restore: Restore,
    root: ArchiveRoot,
}

pub struct Prefetcher {
    /// Separate from the archive's, because a standby sees too few devices for presence statistics.
    presence: Presence,
    link: Link,
    site_load: SiteLoad,
    config: ArchiveConfig,
    state: SharedState,
    pass: Option<Pass>,
    /// False while no other server is in charge: the newest root that the server knows may then be outdated, so no
    /// stripe is deleted.
    pub is_standby: bool,
    /// The bytes pulled while `is_standby` was false. They are part of the next rebuild.
    pub candidate_bytes: u64,
    /// The bytes pulled while `is_standby` was true.
    pub standby_bytes: u64,
    next_pass_at: Instant,
    /// The root of the last complete pass, and its stripes.
    prefetched_root: ArchiveRoot,
    prefetched_stripes: StripeList,
    /// The root of the last pass, if that pass fetched all but its attachments. Such a root is no complete copy.
    deferred_root: Option<ArchiveRoot>,
    /// The number of consecutive passes whose local work has failed.
    pub failure_count: u32,
}

impl Prefetcher {
    pub fn new(config: ArchiveConfig, seed: u64) -> Self {
        Self {
            presence: Presence::new(config.presence_slot),
            link: Link::default(),
            site_load: SiteLoad::default(),
            config,
            state: SharedState::new(seed, FIRST_JOB),
            pass: None,
            is_standby: false,
            candidate_bytes: 0,
            standby_bytes: 0,
            next_pass_at: Instant::default(),
            prefetched_root: ArchiveRoot::default(),
            prefetched_stripes: StripeList::default(),
            deferred_root: None,
            failure_count: 0,
        }
    }

    pub fn owns_job(job: JobId) -> bool {
        job >= FIRST_JOB
    }

    pub fn is_active(&self) -> bool {
        self.pass.is_some()
    }

    /// Returns whether the current pass is for the manifest of `root`.
    pub fn is_fetching(&self, root: &ArchiveRoot) -> bool {
        self.pass.as_ref().is_some_and(|pass| get_manifest_hash(&pass.root) == get_manifest_hash(root))
    }

    /// Returns the stripes of `root`, if the last complete pass was for its manifest.
    pub fn get_prefetched_stripes(&self, root: &ArchiveRoot) -> Option<&StripeList> {
        (get_manifest_hash(&self.prefetched_root) == get_manifest_hash(root)).then_some(&self.prefetched_stripes)
    }

    pub fn on_online(&mut self, now: Instant, member: Member, name: Arc<str>) {
        self.presence.set_online(now, member, name);
        self.state.fetcher.on_online();
    }

    /// Makes `member` the holder of the fragments of `original`, which it was before its store was damaged.
    pub fn transfer_fragments(&mut self, now: Instant, original: Member, member: Member) {
        let previous = self.presence.find_online_holder(original.into());
        previous.iter().for_each(|(previous, _)| self.on_offline(now, *previous));
        self.presence.transfer_holder_id(original, member);
        previous.into_iter().for_each(|(previous, name)| self.on_online(now, previous, name));
    }

    pub fn on_offline(&mut self, now: Instant, member: Member) {
        let holder = self.presence.get_holder_id(member);
        self.presence.set_offline(now, holder);
        self.state.fetcher.on_offline(holder);
    }

    pub fn record_link_cost(&mut self, now: Instant, holder: HolderId, sample: CostSample) {
        if self.is_active() {
            self.link.record_cost(now, holder, sample);
        }
    }

    pub fn record_round_trip(&mut self, holder: HolderId, round_trip: Duration) {
        self.link.scheduler.record_round_trip(holder, round_trip);
    }

    pub fn on_data(&mut self, now: Instant, member: Member, request_id: u64, data: Option<&Bytes>) {
        if self.is_active() {
            let pulled_bytes = if self.is_standby { &mut self.standby_bytes } else { &mut self.candidate_bytes };
            *pulled_bytes += data.map_or(0, |data| data.len() as u64);
            let holder = self.presence.get_holder_id(member);
            self.state.fetcher.on_data(now, &mut self.link.scheduler, holder, request_id, data);
        }
    }

    pub fn on_finished(&mut self, now: Instant, job: JobId, result: Result<WorkOutput, WorkError>) {
        if let Ok(output) = &result {
            self.state.fetcher.on_finished(job, output);
        }
        let context = &mut Context {
            config: &self.config,
            now,
            presence: &mut self.presence,
            link: &mut self.link,
            state: &mut self.state,
        };
        if let Some(pass) = self.pass.as_mut().filter(|pass| pass.restore.job == job)
            && let Err(error) = pass.restore.on_finished(context, result)
        {
            context.record_error("prefetching", error);
            self.failure_count = self.failure_count.saturating_add(1);
            self.abandon_pass();
            let is_persistent = self.failure_count >= MAX_RESTORE_FAILURES;
            self.next_pass_at = now + if is_persistent { self.config.scan_interval } else { self.config.retry_delay };
        }
    }

    /// Returns the last error, once the passes have failed as often as a restore may.
    pub fn get_persistent_error(&self) -> Option<String> {
        self.state.last_error.clone().filter(|_| self.failure_count >= MAX_RESTORE_FAILURES)
    }

    /// Has the next pass verify the stripe `hash`, and pull it again if its file is damaged.
    pub fn invalidate_stripe(&mut self, hash: Hash) {
        if self.prefetched_stripes.required.remove(&hash) {
            self.prefetched_root.manifest = None;
        }
    }

    /// What the pass has written to disk stays.
    pub fn abandon_pass(&mut self) {
        (self.pass, self.state.deadline, self.state.fetcher) = Default::default();
        self.state.messages.clear();
    }

    /// Continues the current pass, or starts one for `newest_root`.
    pub fn continue_pass(&mut self, now: Instant, newest_root: &ArchiveRoot) {
        let rate = self.site_load.estimate_request_rate(now, newest_root.sealed.write, self.config.seal_interval);
        // A candidate shares the link with no server.
        self.link.scheduler.shares.request_rate.set_per_second(now, if self.is_standby { rate } else { 0.0 });
        let context = &mut Context {
            config: &self.config,
            now,
            presence: &mut self.presence,
            link: &mut self.link,
            state: &mut self.state,
        };
        context.state.deadline = None;
        let is_outdated = |root: &ArchiveRoot| get_manifest_hash(root) != get_manifest_hash(newest_root);
        // The devices delete the stripes that only an outdated root lists.
        self.pass.take_if(|pass| pass.restore.is_blocked(&context.state.fetcher) && is_outdated(&pass.root));
        let mut finished_pass = self.pass.take_if(|Pass { restore, .. }| {
            restore.is_complete()
                && (restore.has_statistics() || context.state.fetcher.get_fetch(restore.job).is_blocked())
        });
        if self.pass.is_none() {
            context.state.fetcher = StripeFetcher::default();
        }
        if finished_pass.is_some() {
            self.failure_count = 0;
        }
        if let Some(pass) = finished_pass.take_if(|pass| !pass.restore.remote_stripes.is_empty()) {
            self.deferred_root = Some(pass.root);
        } else if let Some(Pass { restore, root }) = finished_pass {
            RareState::StripesPrefetched.record();
            self.deferred_root = None;
            self.prefetched_root = root;
            self.prefetched_stripes = restore.manifest.list_stripes();
            if self.is_standby {
                let listed = restore.manifest.iter_stripes().map(|stripe| stripe.hash()).collect();
                context.start_work(restore.job, Workspace::Live, Work::RetainStripes(listed));
            }
        }
        // A candidate's prefetch is the start of its rebuild. A standby has the time to fetch attachments too.
        let needs_pass = is_outdated(&self.prefetched_root)
            && (self.is_standby || self.deferred_root.as_ref().is_none_or(is_outdated));
        if self.pass.is_none() && needs_pass && context.is_due(self.next_pass_at) {
            let purpose = RestorePurpose::Prefetch { skipped_stripes: self.prefetched_stripes.required.clone() };
            let mut restore = Restore::start(context, newest_root.manifest.clone(), purpose);
            restore.may_leave_attachments = !self.is_standby;
            self.pass = Some(Pass { restore, root: newest_root.clone() });
            self.next_pass_at = now + context.config.retry_delay;
        }
        context.run_fetcher();
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.state.deadline
    }

    pub fn poll_message(&mut self) -> Option<(Member, HolderRequest)> {
        self.state.messages.pop_front()
    }

    pub fn poll_effect(&mut self) -> Option<ArchiveEffect> {
        self.state.effects.pop_front()
    }

    pub fn presence(&self) -> &Presence {
        &self.presence
    }

    pub(crate) fn list_shortfalls(&self) -> StripeShortfalls {
        match &self.pass {
            Some(pass) => pass.restore.list_shortfalls(&self.state.fetcher, &self.presence),
            None => StripeShortfalls {
                shortfalls: Vec::new(),
                is_complete: self.prefetched_root.manifest.is_some() || self.deferred_root.is_some(),
            },
        }
    }

    pub fn get_status(&self, now: Instant) -> PrefetchStatus {
        PrefetchStatus {
            position: self.prefetched_root.sealed.write.0,
            progress: self.pass.as_ref().map(|pass| pass.restore.get_status(&self.state.fetcher, &self.presence, now)),
        }
    }
}

fn get_manifest_hash(root: &ArchiveRoot) -> Option<Hash> {
    root.manifest.as_ref().map(Stripe::hash)
}
