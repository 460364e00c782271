//! The content of attachments before a seal lists it: chunks that wait for their stripes, and the stripes that batches
//! name (rules A1 to A3).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::content::{ContentChunk, ContentReference};
use pallas_wire::ids::{BatchPosition, Epoch};
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::Stripe;
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;

use super::context::Context;
use super::coverage::Shortfall;
use super::effect::{JobId, Work, WorkError, WorkOutput, Workspace};
use super::pull::{FetchReason, Priority};
use super::{Archive, Phase};
use crate::link::Link;
use crate::membership::presence::Presence;

/// The time that holders get to accept the certificate, and to show their unlisted fragments.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(10);
/// A stored fragment counts as progress for this long, which exceeds the interval of the server's ticks.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// A chunk whose write is not in the log yet. The archive keeps its stripe only while somebody holds it.
#[derive(Debug)]
pub struct PendingChunk {
    pub chunk: ContentChunk,
    state: Mutex<ChunkState>,
}

#[derive(Debug)]
pub(super) enum ChunkState {
    /// It is new, or its write has waited for so long that its stripe was given up.
    Unplaced,
    Placing,
    Placed(ContentReference),
}

impl PendingChunk {
    pub fn new(chunk: ContentChunk) -> Arc<Self> {
        Arc::new(Self { chunk, state: Mutex::new(ChunkState::Unplaced) })
    }

    /// Returns `None` unless the chunk is placed.
    pub fn get_reference(&self) -> Option<ContentReference> {
        if let ChunkState::Placed(reference) = &*self.lock_state() { Some(reference.clone()) } else { None }
    }

    pub(super) fn lock_state(&self) -> MutexGuard<'_, ChunkState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The later variant of two describes a set of writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ContentAvailability {
    Restored,
    /// The online devices cannot supply a stripe. It is fetched once others return.
    Blocked,
    Fetching,
}

/// Reads the stripes that recovered or salvaged batches name, from the disk or else from the devices.
#[derive(Default)]
pub(super) struct ContentReader {
    job: Option<JobId>,
    /// Each with the time of its request.
    missing: BTreeMap<Hash, (Arc<Stripe>, Instant)>,
    chunks: BTreeMap<Hash, Vec<ContentChunk>>,
    /// Set after an error, which names no stripe, so that all start again.
    retry_at: Option<Instant>,
    /// What the batches of the restored tail name, until the server serves.
    pub restored_stripes: Vec<(BatchPosition, Arc<Stripe>)>,
}

impl ContentReader {
    pub fn owns_job(&self, job: JobId) -> bool {
        self.job == Some(job)
    }

    pub fn iter_hashes(&self) -> impl Iterator<Item = Hash> {
        self.missing.keys().chain(self.chunks.keys()).copied()
    }

    fn request_stripe(&mut self, context: &mut Context, stripe: Arc<Stripe>) {
        let job = *self.job.get_or_insert_with(|| {
            let job = context.allocate_job();
            context.state.fetcher.start_fetch(context.now, job, Workspace::Live);
            job
        });
        context.start_work(job, Workspace::Live, Work::ReadContent(stripe.hash()));
        self.missing.insert(stripe.hash(), (stripe, context.now));
    }

    /// `is_serving` tells whether the stripes are for a salvage.
    pub fn on_finished(&mut self, context: &mut Context, result: Result<WorkOutput, WorkError>, is_serving: bool) {
        let Some(job) = self.job else { return };
        match result {
            Ok(WorkOutput::Content { hash, chunks }) => {
                self.chunks.extend(self.missing.remove(&hash).map(|_| (hash, chunks)));
            }
            Ok(WorkOutput::Decoded(hash)) => context.start_work(job, Workspace::Live, Work::ReadContent(hash)),
            Ok(_) => {}
            Err(WorkError::Damaged(hash)) if self.missing.contains_key(&hash) => {
                RareState::UnsealedContentPulled.record();
                let reason = if is_serving { FetchReason::Salvage } else { FetchReason::Rebuild };
                let stripe = self.missing[&hash].0.clone();
                context.state.fetcher.add_stripe(job, stripe, Vec::new(), Priority::ranked(reason, 0));
            }
            Err(error) => {
                context.record_error("reading an unsealed attachment", error);
                context.state.fetcher.end_fetch(job);
                (self.job, self.retry_at) = (None, Some(context.now + context.config.retry_delay));
                self.missing.clear();
            }
        }
    }
}

/// A later order would cut the log before content that it cannot read. So after a forced recovery, no write is admitted
/// behind one of the `restored` stripes that would not survive f losses, until a seal has listed it with new holders (rule A3).
pub(super) fn record_weak_content(context: &mut Context, epoch: Epoch, restored: &[(BatchPosition, Arc<Stripe>)]) {
    let weak = restored.iter().filter(|(_, stripe)| {
        epoch.generation > 0 && stripe.compute_margin(|holder| context.presence.is_online(holder)) < FAULT_BOUND as i32
    });
    context.state.weak_content = weak.map(|(position, stripe)| (*position, stripe.hash())).collect();
    if !context.state.weak_content.is_empty() {
        RareState::WeakContentSealed.record();
    }
}

impl Archive {
    /// Queues those of `chunks` that are not placed or queued yet. The server must be serving.
    pub fn place_content(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        chunks: &[Arc<PendingChunk>],
    ) {
        self.handle_input(now, presence, link, |_, phase| {
            if let Phase::Serving(maintenance) = phase {
                chunks.iter().for_each(|chunk| maintenance.content.push_chunk(chunk));
            }
        });
    }

    /// See [`record_weak_content`].
    pub fn has_weak_content(&self) -> bool {
        !self.state.weak_content.is_empty()
    }

    /// Returns whether a chunk has been placed since the last call.
    pub fn take_content_progress(&mut self) -> bool {
        let Phase::Serving(maintenance) = &mut self.phase else { return false };
        std::mem::take(&mut maintenance.content.has_progress)
    }

    /// Returns whether the placement of content neither advances nor waits for space.
    pub fn is_content_stalled(&self, now: Instant) -> bool {
        now - self.state.content_stored_at > PROGRESS_INTERVAL && self.find_content_shortage().is_none()
    }

    /// Returns whether so few chunks wait for their stripes that devices may send more.
    pub fn accepts_content(&self) -> bool {
        matches!(&self.phase, Phase::Serving(maintenance) if maintenance.content.accepts_content())
    }

    /// Returns the size of the next stripe of content, while that waits for space.
    pub fn find_content_shortage(&self) -> Option<u64> {
        if let Phase::Serving(maintenance) = &self.phase { maintenance.content.unplaceable_bytes } else { None }
    }

    /// Lists the stripes that `writes` name, until a seal covers the batch at `position`. A restored tail must be passed
    /// before [`Self::on_serving`], which deletes unlisted files.
    pub fn record_logged_content(&mut self, position: BatchPosition, writes: &[AdmittedWrite]) {
        for ContentReference { stripe, .. } in writes.iter().filter_map(|admitted| admitted.content.as_ref()) {
            match &mut self.phase {
                Phase::Serving(maintenance) => {
                    maintenance.content.record_logged_stripe(&mut maintenance.manifest, stripe, position);
                }
                _ => self.content_reader.restored_stripes.push((position, stripe.clone())),
            }
        }
    }

    /// Gives each of `writes` the value that its batch has left out, or starts to fetch that.
    pub fn restore_content(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        writes: &mut [AdmittedWrite],
    ) -> ContentAvailability {
        let mut availability = ContentAvailability::Restored;
        for AdmittedWrite { write, content, .. } in writes {
            let reader = &mut self.content_reader;
            let Some(ContentReference { stripe, .. }) = content else { continue };
            if write.restore_content(reader.chunks.get(&stripe.hash()).map_or(&[], Vec::as_slice)) {
                continue;
            }
            let is_blocked = match reader.missing.get(&stripe.hash()) {
                Some(&(_, requested_at)) => {
                    now - requested_at >= HOLDER_TIMEOUT
                        && reader.job.is_some_and(|job| self.state.fetcher.get_fetch(job).is_blocked())
                }
                None if reader.retry_at.is_none_or(|time| time <= now)
                    && !reader.chunks.contains_key(&stripe.hash()) =>
                {
                    let context = &mut Context { config: &self.config, now, presence, link, state: &mut self.state };
                    reader.request_stripe(context, stripe.clone());
                    false
                }
                None => false,
            };
            availability =
                availability.max(if is_blocked { ContentAvailability::Blocked } else { ContentAvailability::Fetching });
        }
        availability
    }

    /// Returns whether a restore waits for content that the online devices cannot supply.
    pub fn is_content_blocked(&self) -> bool {
        !matches!(self.phase, Phase::Serving(_))
            && self.content_reader.job.is_some_and(|job| self.state.fetcher.get_fetch(job).is_blocked())
    }

    /// Forgets what [`Self::restore_content`] has read or requested.
    pub fn stop_content_reads(&mut self) {
        if let Some(job) = std::mem::take(&mut self.content_reader).job {
            self.state.fetcher.end_fetch(job);
        }
    }

    /// Returns what the stripes of [`Self::restore_content`] lack that the online devices cannot complete.
    pub(crate) fn list_content_shortfalls(&self, presence: &Presence) -> Vec<Shortfall> {
        let shortfalls = self.content_reader.job.map(|job| self.state.fetcher.list_shortfalls(job, presence));
        Vec::from_iter(shortfalls.into_iter().flat_map(BTreeMap::into_values))
    }
}
