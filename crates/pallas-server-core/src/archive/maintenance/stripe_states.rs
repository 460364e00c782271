//! Which listed stripes a serving server's disk has. The others are fetched from the devices.

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::hash::Hash;
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;

use crate::archive::context::Context;
use crate::archive::coverage::{Shortfall, name_needed_devices};
use crate::archive::effect::{JobId, Work, WorkError, WorkOutput, Workspace};
use crate::archive::manifest::Manifest;
use crate::archive::pull::{FetchReason, Priority, StripeFetcher};
use crate::archive::status::DeferredStatus;
use crate::membership::presence::Presence;

/// Few enough that a stripe which a read needs does not wait long for the disk or the link.
const MAX_ACTIVE_STRIPES: usize = 16;

/// The chunks of an attachment are listed one after another, and are read in that order.
const READ_AHEAD_STRIPES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::archive) enum StripeState {
    /// The server has begun to serve without it, and it is not yet verified and ingested.
    /// `index` is its rank in the order of the manifest.
    Remote {
        index: usize,
    },
    Local,
    /// It was local, but its file is missing or fails its hash.
    Damaged,
}

pub(in crate::archive) struct StripeStates {
    pub job: JobId,
    /// The stripes that are not [`StripeState::Local`].
    states: BTreeMap<Hash, StripeState>,
    /// The remote stripes that are not started, by their index.
    queued: BTreeMap<usize, Hash>,
    /// The remote stripes that are being fetched or ingested.
    active: BTreeSet<Hash>,
    /// The stripes of which the disk had a file when the restore began, unless they have been started.
    unverified_files: BTreeSet<Hash>,
    retry_at: Instant,
}

impl StripeStates {
    /// `remote_stripes` is in the order of the manifest.
    pub fn new(context: &mut Context, remote_stripes: Vec<Hash>, mut unverified_files: BTreeSet<Hash>) -> Self {
        let indexes: BTreeMap<Hash, usize> = remote_stripes.into_iter().zip(0..).collect();
        unverified_files.retain(|hash| indexes.contains_key(hash));
        Self {
            job: start_fetch(context),
            states: indexes.iter().map(|(&hash, &index)| (hash, StripeState::Remote { index })).collect(),
            queued: indexes.into_iter().map(|(hash, index)| (index, hash)).collect(),
            active: BTreeSet::new(),
            unverified_files,
            retry_at: context.now,
        }
    }

    /// `hash` must be a listed stripe.
    pub fn get_state(&self, hash: Hash) -> StripeState {
        self.states.get(&hash).copied().unwrap_or(StripeState::Local)
    }

    /// Returns a function that tells whether a listed stripe is [`StripeState::Local`].
    pub fn create_local_filter(&self) -> impl Fn(Hash) -> bool + Copy {
        |hash| self.get_state(hash) == StripeState::Local
    }

    pub fn count_remote_stripes(&self) -> usize {
        self.queued.len() + self.active.len()
    }

    /// Fetches the stripe `hash`, which some work could not read from the disk.
    pub fn on_stripe_needed(&mut self, context: &mut Context, manifest: &Manifest, hash: Hash) {
        match self.get_state(hash) {
            StripeState::Remote { index } => {
                context.state.fetcher.set_priority(self.job, hash, Priority::ranked(FetchReason::Read, 0));
                let next_stripes = self.queued.extract_if(index..index + READ_AHEAD_STRIPES, |_, _| true);
                for (next_index, hash) in Vec::from_iter(next_stripes) {
                    self.start_stripe(context, manifest, hash, Priority::ranked(FetchReason::Read, next_index - index));
                }
            }
            StripeState::Local => {
                let Some(stripe) = manifest.get_stripe(hash) else { return };
                RareState::LocalStripeReplaced.record();
                tracing::warn!(stripe = %hash, "replacing a damaged local stripe from the devices");
                self.states.insert(hash, StripeState::Damaged);
                let priority = Priority::unranked(FetchReason::Repair);
                context.state.fetcher.add_stripe(self.job, stripe.clone(), Vec::new(), priority);
            }
            StripeState::Damaged => {}
        }
    }

    pub fn on_manifest_changed(&mut self, context: &mut Context, manifest: &Manifest) {
        let unlisted = context.state.fetcher.refresh_blocked_stripes(self.job, manifest);
        unlisted.into_iter().for_each(|hash| self.finish_stripe(hash));
    }

    pub fn on_finished(&mut self, context: &mut Context, manifest: &Manifest, result: Result<WorkOutput, WorkError>) {
        match result {
            Ok(WorkOutput::Decoded(hash)) if self.active.contains(&hash) => {
                context.start_work(self.job, Workspace::Live, Work::IngestStripe(hash));
            }
            Ok(WorkOutput::Decoded(hash) | WorkOutput::Verified(hash)) => self.finish_stripe(hash),
            Ok(_) => {}
            Err(WorkError::Damaged(hash)) if self.active.contains(&hash) => {
                self.start_stripe(context, manifest, hash, Priority::unranked(FetchReason::Copy));
            }
            Err(error) => {
                context.record_error("fetching a stripe", error);
                self.restart_fetch(context);
            }
        }
    }

    /// An error names no stripe, so the active ones start again under a new job. A scrub finds the damaged ones again.
    fn restart_fetch(&mut self, context: &mut Context) {
        for hash in std::mem::take(&mut self.active) {
            if let StripeState::Remote { index } = self.get_state(hash) {
                self.queued.insert(index, hash);
            }
        }
        self.states.retain(|_, state| *state != StripeState::Damaged);
        context.state.fetcher.end_fetch(self.job);
        self.job = start_fetch(context);
        self.retry_at = context.now + context.config.retry_delay;
    }

    /// Starts the next remote stripes.
    pub fn run_due_work(&mut self, context: &mut Context, manifest: &Manifest) {
        // Stripes that wait for absent devices must not hold up the others.
        let max_active_count = MAX_ACTIVE_STRIPES + context.state.fetcher.get_fetch(self.job).blocked_count();
        while self.active.len() < max_active_count
            && let Some((_, hash)) = self.queued.first_key_value()
            && context.is_due(self.retry_at)
            && (self.unverified_files.contains(hash) || context.is_due(context.state.drained_at))
            && let Some((_, hash)) = self.queued.pop_first()
        {
            self.start_stripe(context, manifest, hash, Priority::unranked(FetchReason::Copy));
        }
    }

    /// Lists the remote stripes that the online devices cannot complete, once no other is left.
    pub fn list_blocked_hashes(&self, fetcher: &StripeFetcher, presence: &Presence) -> BTreeSet<Hash> {
        let blocked = BTreeSet::from_iter(self.list_remote_shortfalls(fetcher, presence).into_keys());
        if blocked.len() == self.count_remote_stripes() { blocked } else { BTreeSet::new() }
    }

    /// Returns `None` once no stripe is remote.
    pub fn get_status(&self, fetcher: &StripeFetcher, presence: &Presence) -> Option<DeferredStatus> {
        let remaining_stripe_count = Some(self.count_remote_stripes()).filter(|&count| count > 0)?;
        let shortfalls = Vec::from_iter(self.list_remote_shortfalls(fetcher, presence).into_values());
        Some(DeferredStatus { remaining_stripe_count, needed_devices: name_needed_devices(presence, &shortfalls) })
    }

    fn list_remote_shortfalls(&self, fetcher: &StripeFetcher, presence: &Presence) -> BTreeMap<Hash, Shortfall> {
        let mut shortfalls = fetcher.list_shortfalls(self.job, presence);
        shortfalls.retain(|hash, _| self.active.contains(hash));
        shortfalls
    }

    fn start_stripe(&mut self, context: &mut Context, manifest: &Manifest, hash: Hash, priority: Priority) {
        // An erasure may have removed it.
        let Some(stripe) = manifest.get_stripe(hash) else { return self.finish_stripe(hash) };
        self.active.insert(hash);
        if self.unverified_files.remove(&hash) {
            context.start_work(self.job, Workspace::Live, Work::IngestStripe(hash));
        } else {
            context.state.fetcher.add_stripe(self.job, stripe.clone(), Vec::new(), priority);
        }
    }

    fn finish_stripe(&mut self, hash: Hash) {
        self.active.remove(&hash);
        self.states.remove(&hash);
    }
}

fn start_fetch(context: &mut Context) -> JobId {
    let job = context.allocate_job();
    context.state.fetcher.start_fetch(context.now, job, Workspace::Live);
    job
}
