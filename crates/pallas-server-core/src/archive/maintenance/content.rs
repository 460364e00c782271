//! Places the chunks of attachments as stripes, and lists those in memory until a seal takes them over (rules A1 and A2).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::attachment::ATTACHMENT_CHUNK_BYTES;
use pallas_wire::content::{ContentReference, MIN_UNPACKED_CHUNK_BYTES};
use pallas_wire::ids::BatchPosition;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::stripe::Stripe;
use pallas_wire::time::Instant;

use super::jobs::{Jobs, Purpose};
use crate::archive::content::{ChunkState, PendingChunk};
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work};
use crate::archive::manifest::Manifest;
use crate::archive::space::SpaceUse;
use crate::archive::status::JobKind;

/// Enough to keep the link busy while a stripe is built, or waits for its last holder.
const MAX_RUNNING_JOBS: usize = 4;
/// Devices get no turn while this much waits, so that uploads do not take the airtime of placements.
const MAX_QUEUED_BYTES: usize = 2 * ATTACHMENT_CHUNK_BYTES;
/// A stripe holds back the deletion floor, so it is given up if the write of a chunk is not logged within this time.
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(30);
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A placed stripe that no segment lists.
#[derive(Default)]
struct UnsealedStripe {
    /// `None` if an earlier server has placed it.
    job: Option<JobId>,
    chunks: Vec<Weak<PendingChunk>>,
    expires_at: Instant,
    /// The newest batch that names it.
    last_batch: BatchPosition,
}

impl UnsealedStripe {
    fn is_needed(&self, sealed: BatchPosition) -> bool {
        self.last_batch > sealed || self.chunks.iter().any(|chunk| chunk.strong_count() > 0)
    }
}

struct RunningJob {
    chunks: Vec<Weak<PendingChunk>>,
    is_pack: bool,
}

#[derive(Default)]
pub(in crate::archive) struct ContentPlacer {
    queued: VecDeque<Weak<PendingChunk>>,
    running: BTreeMap<JobId, RunningJob>,
    unsealed: BTreeMap<Hash, UnsealedStripe>,
    /// The stripes that nothing needs, until a publication has unlisted them.
    dropped: BTreeSet<Hash>,
    pub has_progress: bool,
    /// The size of the next stripe, while it waits for space.
    pub unplaceable_bytes: Option<u64>,
    next_space_check_at: Instant,
}

impl ContentPlacer {
    pub fn push_chunk(&mut self, chunk: &Arc<PendingChunk>) {
        let mut state = chunk.lock_state();
        if matches!(*state, ChunkState::Unplaced) {
            *state = ChunkState::Placing;
            self.queued.push_back(Arc::downgrade(chunk));
        }
    }

    pub fn accepts_content(&self) -> bool {
        let sizes = self.queued.iter().filter_map(Weak::upgrade).map(|pending| pending.chunk.value.len());
        self.unplaceable_bytes.is_none() && sizes.sum::<usize>() < MAX_QUEUED_BYTES
    }

    pub(super) fn start_due_jobs(&mut self, context: &mut Context, jobs: &mut Jobs, manifest: &Manifest) {
        // A site that cannot seal still saves records.
        context.state.weak_content.retain(|_| !jobs.has_failed(JobKind::Seal) && !jobs.has_failed(JobKind::Manifest));
        self.queued.retain(|chunk| chunk.strong_count() > 0);
        self.unplaceable_bytes.take_if(|_| self.queued.is_empty());
        while self.running.len() < MAX_RUNNING_JOBS
            && let chunks @ [first, ..] = &self.select_chunks()[..]
            && jobs.is_retry_due(context, JobKind::Content)
            && context.is_due(self.next_space_check_at)
        {
            let byte_count = chunks.iter().map(|pending| pending.chunk.value.len() as u64).sum();
            let free_bytes = context.compute_balances(manifest).compute_admissible_bytes(SpaceUse::Bulk);
            self.unplaceable_bytes = (byte_count > free_bytes).then_some(byte_count);
            if self.unplaceable_bytes.is_some() {
                self.next_space_check_at = context.now + SPACE_POLL_INTERVAL;
                return context.schedule_timer(self.next_space_check_at);
            }
            let salt = rand::Rng::random(&mut context.state.rng);
            let work =
                Work::BuildContent { salt, chunks: chunks.iter().map(|pending| pending.chunk.clone()).collect() };
            let job = RunningJob { chunks: chunks.iter().map(Arc::downgrade).collect(), is_pack: is_small(first) };
            self.queued.retain(|queued| !job.chunks.iter().any(|chunk| chunk.ptr_eq(queued)));
            self.running.insert(jobs.start_build(context, Purpose::Content, work), job);
        }
    }

    /// Returns the chunks of the next stripe. Only one pack is placed at a time, so that small chunks gather meanwhile.
    fn select_chunks(&self) -> Vec<Arc<PendingChunk>> {
        let is_packing = self.running.values().any(|job| job.is_pack);
        let mut chunks = self.queued.iter().filter_map(Weak::upgrade).filter(|chunk| !(is_packing && is_small(chunk)));
        let mut selected = Vec::from_iter(chunks.next());
        let Some(mut byte_count) =
            selected.first().filter(|first| is_small(first)).map(|first| first.chunk.value.len())
        else {
            return selected;
        };
        for pending in chunks.filter(|pending| is_small(pending)) {
            if byte_count < ATTACHMENT_CHUNK_BYTES && selected.iter().all(|other| other.chunk.id != pending.chunk.id) {
                byte_count += pending.chunk.value.len();
                selected.push(pending);
            }
        }
        selected
    }

    pub(super) fn on_job_abandoned(&mut self, job: JobId) {
        let chunks = self.running.remove(&job).into_iter().flat_map(|job| job.chunks);
        chunks.rev().for_each(|chunk| self.queued.push_front(chunk));
    }

    pub(super) fn on_placed(&mut self, now: Instant, manifest: &mut Manifest, job: JobId, stripe: Arc<Stripe>) {
        let Some(RunningJob { chunks, .. }) = self.running.remove(&job) else { return };
        if chunks.len() > 1 {
            RareState::ContentPacked.record();
        }
        for pending in chunks.iter().filter_map(Weak::upgrade) {
            let (chunk_count, chunk_bytes) = (chunks.len() as u32, pending.chunk.value.len() as u32);
            *pending.lock_state() =
                ChunkState::Placed(ContentReference { stripe: stripe.clone(), chunk_count, chunk_bytes });
        }
        let expires_at = now + ADMISSION_TIMEOUT;
        self.unsealed
            .insert(stripe.hash(), UnsealedStripe { job: Some(job), chunks, expires_at, ..Default::default() });
        manifest.insert_stripe(stripe);
        self.has_progress = true;
    }

    pub fn record_logged_stripe(&mut self, manifest: &mut Manifest, stripe: &Arc<Stripe>, position: BatchPosition) {
        self.unsealed.entry(stripe.hash()).or_default().last_batch = position;
        if manifest.get_stripe(stripe.hash()).is_none() && !Mutation::UnlistedTailContent.is_enabled() {
            manifest.insert_stripe(Arc::new(Stripe { is_attachment: true, ..Stripe::clone(stripe) }));
        }
    }

    /// Gives up the stripes whose writes were not logged, and returns whether a publication has to unlist any.
    pub(super) fn drop_unused_stripes(&mut self, context: &mut Context, sealed: BatchPosition) -> bool {
        context.state.weak_content.retain(|&(position, _)| position > sealed);
        for stripe in self.unsealed.values_mut() {
            stripe.chunks.retain(|chunk| chunk.strong_count() > 0);
            if !stripe.chunks.is_empty() && context.is_due(stripe.expires_at) {
                for chunk in stripe.chunks.drain(..).filter_map(|chunk| chunk.upgrade()) {
                    *chunk.lock_state() = ChunkState::Unplaced;
                }
            }
        }
        let previous_count = self.dropped.len();
        self.dropped.extend(self.unsealed.extract_if(.., |_, stripe| !stripe.is_needed(sealed)).map(|(hash, _)| hash));
        let has_dropped = self.dropped.len() > previous_count;
        if has_dropped {
            RareState::UnusedContentDropped.record();
        }
        has_dropped
    }

    pub(super) fn sum_unsealed_bytes(&self, manifest: &Manifest) -> u64 {
        let stripes = self.unsealed.keys().filter_map(|&hash| manifest.get_stripe(hash));
        stripes.map(|stripe| u64::from(stripe.content.size)).sum()
    }

    /// Iterates over the placements that stay unlisted in a manifest that seals the batch at `sealed` (rule D1). That of an
    /// earlier server is `None`.
    pub(super) fn iter_unsealed_jobs(&self, sealed: BatchPosition) -> impl Iterator<Item = Option<JobId>> {
        self.unsealed.values().filter(move |stripe| stripe.is_needed(sealed)).map(|stripe| stripe.job)
    }

    /// Copies the stripes that are still needed from `previous` into `committed`, whose pages do not list them. Returns
    /// those that nothing needs, and that may have erased chunks.
    pub(super) fn on_committed(
        &mut self,
        previous: &Manifest,
        committed: &mut Manifest,
        sealed: BatchPosition,
    ) -> BTreeSet<Hash> {
        self.dropped.extend(self.unsealed.extract_if(.., |_, stripe| !stripe.is_needed(sealed)).map(|(hash, _)| hash));
        for stripe in self.unsealed.keys().filter_map(|&hash| previous.get_stripe(hash)) {
            if committed.get_stripe(stripe.hash()).is_none() {
                committed.insert_stripe(stripe.clone());
            }
        }
        let unlisted = self.dropped.extract_if(.., |&hash| committed.get_stripe(hash).is_none()).collect();
        // A new root lists the others. Only a new deletion floor keeps stripes that no page lists.
        if previous.root != committed.root {
            self.dropped.clear();
        }
        unlisted
    }
}

fn is_small(pending: &PendingChunk) -> bool {
    pending.chunk.value.len() < MIN_UNPACKED_CHUNK_BYTES
}
