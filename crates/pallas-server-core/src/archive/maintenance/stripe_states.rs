//! Which listed stripes a serving server's disk has. The others are fetched from the devices.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_wire::attachment::ATTACHMENT_CHUNK_BYTES;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::StripeContent;
use pallas_wire::time::Instant;

use super::copy_queue::{CopyQueue, Rank, SLICE_INTERVAL};
use crate::archive::context::Context;
use crate::archive::coverage::{Shortfall, name_needed_devices};
use crate::archive::effect::{JobId, Work, WorkError, WorkOutput, Workspace};
use crate::archive::manifest::Manifest;
use crate::archive::pull::{FetchReason, Priority, StripeFetcher};
use crate::archive::status::DeferredStatus;
use crate::membership::presence::Presence;

/// The limits on the stripes that are fetched at once. With fewer, a holder has too few fragments to fill a turn. With
/// more, a stripe that has become weak waits longer.
const MAX_ACTIVE_STRIPES: usize = 256;
const MAX_ACTIVE_BYTES: u64 = 32 << 20;

/// The chunks of an attachment are listed one after another, and are read in that order.
const READ_AHEAD_STRIPES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::archive) enum StripeState {
    /// The server has begun to serve without it, and it is not yet verified and ingested.
    /// `index` is its rank in the order of the manifest.
    Remote {
        index: usize,
        size: u32,
    },
    Local,
    /// It was local, but its file is missing or fails its hash.
    Damaged,
}

impl StripeState {
    fn get_remote_bytes(self) -> u64 {
        if let Self::Remote { size, .. } = self { size.into() } else { 0 }
    }
}

pub(in crate::archive) struct StripeStates {
    pub job: JobId,
    /// The stripes that are not [`StripeState::Local`].
    states: BTreeMap<Hash, StripeState>,
    /// The remote stripes that are not started.
    queued: CopyQueue,
    /// The remote stripes that are being fetched or ingested.
    active: BTreeSet<Hash>,
    remote_bytes: u64,
    /// The remote stripes that have records.
    remote_blocks: BTreeSet<Hash>,
    /// The first position of each segment that had one of them at the start.
    remote_positions: BTreeSet<WritePosition>,
    /// When the margins of the active ones of them are measured next.
    next_measurement_at: Instant,
    /// When the first transfer of the copy began, and the bytes that were remote then.
    copy_start: Option<(Instant, u64)>,
    /// Whether the driver has written a stripe that is no longer listed.
    pub has_unlisted_file: bool,
    retry_at: Instant,
}

impl StripeStates {
    /// `remote_stripes` is in the order of `manifest`. The disk had a file of each of `unverified_files`.
    pub fn new(
        context: &mut Context,
        manifest: &Manifest,
        remote_stripes: Vec<Hash>,
        unverified_files: &BTreeSet<Hash>,
    ) -> Self {
        let (mut states, mut queued, mut remote_bytes) = (BTreeMap::new(), CopyQueue::default(), 0);
        for (index, stripe) in remote_stripes.into_iter().filter_map(|hash| manifest.get_stripe(hash)).enumerate() {
            let StripeContent { hash, size, .. } = stripe.content;
            if let Entry::Vacant(entry) = states.entry(hash) {
                entry.insert(StripeState::Remote { index, size });
                let rank = if unverified_files.contains(&hash) { Rank::OnDisk } else { Rank::Unmeasured };
                queued.insert_stripe(index, hash, rank);
                remote_bytes += u64::from(size);
            }
        }
        let outlined = manifest.iter_stripes().filter(|stripe| stripe.has_outline()).map(|stripe| stripe.hash());
        let remote_blocks = BTreeSet::from_iter(outlined.filter(|hash| states.contains_key(hash)));
        let segments = manifest.segments.iter();
        let segments = segments.filter(|segment| segment.stripes.iter().any(|hash| remote_blocks.contains(hash)));
        Self {
            remote_positions: segments.map(|segment| *segment.positions.start()).collect(),
            remote_blocks,
            next_measurement_at: context.now,
            job: start_fetch(context),
            states,
            queued,
            active: BTreeSet::new(),
            remote_bytes,
            copy_start: None,
            has_unlisted_file: false,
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
        self.queued.count_stripes() + self.active.len()
    }

    pub fn has_remote_blocks(&self) -> bool {
        !self.remote_blocks.is_empty()
    }

    /// Returns a position of each segment that nothing may rewrite, while any block is remote.
    pub fn get_remote_positions(&self) -> Option<&BTreeSet<WritePosition>> {
        self.has_remote_blocks().then_some(&self.remote_positions)
    }

    /// Fetches the stripe `hash`, which some work could not read from the disk.
    pub fn on_stripe_needed(&mut self, context: &mut Context, manifest: &Manifest, hash: Hash) {
        match self.get_state(hash) {
            StripeState::Remote { index, .. } => {
                context.state.fetcher.raise_priority(self.job, hash, Priority::ranked(FetchReason::Read, 0));
                // Stripes that precede the next reader's would delay it, so only those of the same attachment follow.
                let is_partial_chunk = |&hash: &Hash| {
                    manifest.get_stripe(hash).is_none_or(|stripe| {
                        stripe.has_outline() || (stripe.content.size as usize) < ATTACHMENT_CHUNK_BYTES
                    })
                };
                let mut previous = hash;
                for next_index in index..index + READ_AHEAD_STRIPES {
                    if next_index > index && is_partial_chunk(&previous) {
                        break;
                    }
                    let Some((hash, rank)) = self.queued.take_stripe(next_index) else { continue };
                    let priority = Priority::ranked(FetchReason::Read, next_index - index);
                    self.start_stripe(context, manifest, hash, rank, priority);
                    previous = hash;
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
        let erased = self.active.iter().copied().filter(|&hash| manifest.get_stripe(hash).is_none()).collect();
        let mut unlisted = context.state.fetcher.withdraw_stripes(self.job, &erased);
        unlisted.extend(context.state.fetcher.refresh_blocked_stripes(self.job, manifest));
        unlisted.into_iter().for_each(|hash| self.finish_stripe(hash));
    }

    pub fn on_finished(&mut self, context: &mut Context, manifest: &Manifest, result: Result<WorkOutput, WorkError>) {
        match result {
            Ok(WorkOutput::Decoded(hash) | WorkOutput::Verified(hash)) if manifest.get_stripe(hash).is_none() => {
                self.has_unlisted_file = true;
                self.finish_stripe(hash);
            }
            Ok(WorkOutput::Decoded(hash)) if self.active.contains(&hash) => {
                context.start_work(self.job, Workspace::Live, Work::IngestStripe(hash));
            }
            Ok(WorkOutput::Decoded(hash) | WorkOutput::Verified(hash)) => self.finish_stripe(hash),
            Ok(_) => {}
            Err(WorkError::Damaged(hash)) if self.active.contains(&hash) => {
                self.start_stripe(context, manifest, hash, Rank::Unmeasured, Priority::unranked(FetchReason::Copy));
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
            if let StripeState::Remote { index, .. } = self.get_state(hash) {
                self.queued.insert_stripe(index, hash, Rank::Unmeasured);
            }
        }
        self.states.retain(|_, state| *state != StripeState::Damaged);
        context.state.fetcher.end_fetch(self.job);
        self.job = start_fetch(context);
        self.retry_at = context.now + context.config.retry_delay;
    }

    /// Starts the next remote stripes.
    pub fn run_due_work(&mut self, context: &mut Context, manifest: &Manifest) {
        self.queued.measure_slice_if_due(context, manifest).into_iter().for_each(|hash| self.finish_stripe(hash));
        self.raise_endangered_blocks(context, manifest);
        // Stripes that wait for absent devices must not hold up the others.
        let blocked_count = context.state.fetcher.get_fetch(self.job).blocked_count();
        let mean_bytes = self.remote_bytes.div_ceil(self.count_remote_stripes().max(1) as u64).max(1);
        let max_active_count = MAX_ACTIVE_STRIPES.min(MAX_ACTIVE_BYTES.div_ceil(mean_bytes) as usize) + blocked_count;
        // The fetcher sorts its blocked stripes whenever a device connects, so it gets only some of the unreachable ones.
        let takes_unreachable = blocked_count < context.config.slice_stripe_count;
        for _ in 0..MAX_ACTIVE_STRIPES {
            let Some((index, hash, rank)) = self.queued.get_first_stripe() else { return };
            if self.active.len() >= max_active_count
                || rank == Rank::Unreachable && !takes_unreachable
                || !context.is_due(self.retry_at)
                || rank != Rank::OnDisk && !rank.is_endangered_block() && !context.is_due(context.state.drained_at)
            {
                return;
            }
            let stripe = manifest.get_stripe(hash).filter(|_| rank != Rank::OnDisk && !takes_unreachable);
            if stripe.is_some_and(|stripe| Rank::measure(context, stripe) == Rank::Unreachable) {
                self.queued.insert_stripe(index, hash, Rank::Unreachable);
                continue;
            }
            self.copy_start = self.copy_start.or((rank != Rank::OnDisk).then_some((context.now, self.remote_bytes)));
            self.queued.take_stripe(index);
            let reason = if rank.is_endangered_block() { FetchReason::Rescue } else { FetchReason::Copy };
            self.start_stripe(context, manifest, hash, rank, Priority::unranked(reason));
        }
        context.schedule_timer(context.now + SLICE_INTERVAL);
    }

    /// Gives the link to the active blocks whose margin has fallen since their start.
    fn raise_endangered_blocks(&mut self, context: &mut Context, manifest: &Manifest) {
        if !self.has_remote_blocks() || !context.is_due(self.next_measurement_at) {
            return;
        }
        self.next_measurement_at = context.now + context.config.scan_interval / 4;
        for stripe in self.active.intersection(&self.remote_blocks).filter_map(|&hash| manifest.get_stripe(hash)) {
            if Rank::measure(context, stripe).is_endangered_block() {
                context.state.fetcher.raise_priority(self.job, stripe.hash(), Priority::unranked(FetchReason::Rescue));
            }
        }
    }

    /// Lists the remote stripes that the online devices cannot complete, once no other is left.
    pub fn list_blocked_hashes(
        &self,
        manifest: &Manifest,
        fetcher: &StripeFetcher,
        presence: &Presence,
    ) -> BTreeSet<Hash> {
        let mut blocked = BTreeSet::from_iter(self.list_remote_shortfalls(fetcher, presence).into_keys());
        blocked.extend(self.queued.iter_hashes().take_while(|&hash| {
            manifest
                .get_stripe(hash)
                .is_some_and(|stripe| stripe.compute_margin(|holder| presence.is_online(holder)) < 0)
        }));
        if blocked.len() == self.count_remote_stripes() { blocked } else { BTreeSet::new() }
    }

    /// Returns `None` once no stripe is remote.
    pub fn get_status(&self, now: Instant, fetcher: &StripeFetcher, presence: &Presence) -> Option<DeferredStatus> {
        let remaining_stripe_count = Some(self.count_remote_stripes()).filter(|&count| count > 0)?;
        let shortfalls = Vec::from_iter(self.list_remote_shortfalls(fetcher, presence).into_values());
        let estimate_seconds = |(start_time, start_bytes): (Instant, u64)| {
            let copied_bytes = Some(start_bytes - self.remote_bytes).filter(|&bytes| bytes >= MAX_ACTIVE_BYTES)?;
            Some(((now - start_time).as_secs_f64() * self.remote_bytes as f64 / copied_bytes as f64).ceil() as u64)
        };
        Some(DeferredStatus {
            remaining_stripe_count,
            remaining_bytes: self.remote_bytes,
            remaining_record_bytes: self
                .remote_blocks
                .iter()
                .map(|&hash| self.get_state(hash).get_remote_bytes())
                .sum(),
            remaining_seconds: self.copy_start.filter(|_| shortfalls.is_empty()).and_then(estimate_seconds),
            needed_devices: name_needed_devices(presence, &shortfalls),
        })
    }

    fn list_remote_shortfalls(&self, fetcher: &StripeFetcher, presence: &Presence) -> BTreeMap<Hash, Shortfall> {
        let mut shortfalls = fetcher.list_shortfalls(self.job, presence);
        shortfalls.retain(|hash, _| self.active.contains(hash));
        shortfalls
    }

    fn start_stripe(&mut self, context: &mut Context, manifest: &Manifest, hash: Hash, rank: Rank, priority: Priority) {
        // An erasure may have removed it.
        let Some(stripe) = manifest.get_stripe(hash) else { return self.finish_stripe(hash) };
        self.active.insert(hash);
        if rank == Rank::OnDisk {
            context.start_work(self.job, Workspace::Live, Work::IngestStripe(hash));
        } else {
            context.state.fetcher.add_stripe(self.job, stripe.clone(), Vec::new(), priority);
        }
    }

    fn finish_stripe(&mut self, hash: Hash) {
        self.active.remove(&hash);
        self.remote_blocks.remove(&hash);
        self.remote_bytes -= self.states.remove(&hash).map_or(0, StripeState::get_remote_bytes);
    }
}

fn start_fetch(context: &mut Context) -> JobId {
    let job = context.allocate_job();
    context.state.fetcher.start_fetch(context.now, job, Workspace::Live);
    job
}
