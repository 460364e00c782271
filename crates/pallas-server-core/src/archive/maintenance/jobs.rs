//! Jobs: each has the driver build stripes, or takes listed ones, and places them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_wire::ids::LogPoint;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{Stripe, StripeContent};
use pallas_wire::time::Instant;

use super::spreading::is_link_idle;
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work, Workspace};
use crate::archive::manifest::Manifest;
use crate::archive::placement::{Layout, Lifetime, Placement, Placer, Redundancy, Width};
use crate::archive::space::SpaceUse;
use crate::archive::status::{JobKind, JobStatus};

/// A larger seal or merge is spread later.
const MAX_SPREAD_SEAL_BYTES: u64 = 2 << 20;

pub(super) enum Purpose {
    Seal {
        positions: RangeInclusive<WritePosition>,
        sealed: LogPoint,
    },
    Import {
        positions: RangeInclusive<WritePosition>,
        sealed: LogPoint,
    },
    /// A stripe of the result has a k below `min_data_count` only if no other fits.
    Merge {
        positions: RangeInclusive<WritePosition>,
        min_data_count: u8,
        space_use: SpaceUse,
    },
    Manifest(SpaceUse),
    Content,
    /// `originals` are the stripes as they were listed when the repair began.
    Repair {
        originals: BTreeMap<Hash, Arc<Stripe>>,
    },
}

pub(super) struct Job {
    pub purpose: Purpose,
    /// What the driver built, in order.
    pub built_hashes: Vec<Hash>,
    pub attachment_count: usize,
    pub raw_bytes: u64,
}

impl Job {
    pub fn kind(&self) -> JobKind {
        match self.purpose {
            Purpose::Seal { .. } => JobKind::Seal,
            Purpose::Import { .. } => JobKind::Import,
            Purpose::Merge { .. } => JobKind::Merge,
            Purpose::Manifest(_) => JobKind::Manifest,
            Purpose::Content => JobKind::Content,
            Purpose::Repair { .. } => JobKind::Repair,
        }
    }

    fn get_space_use(&self) -> SpaceUse {
        match self.purpose {
            Purpose::Seal { .. } => SpaceUse::Seal,
            Purpose::Content => SpaceUse::Bulk,
            Purpose::Import { .. } | Purpose::Repair { .. } => SpaceUse::Record,
            Purpose::Merge { space_use, .. } | Purpose::Manifest(space_use) => space_use,
        }
    }
}

/// What follows the build of a job's stripes.
pub(super) enum BuildOutcome {
    Placing,
    /// An import waits until the listed stripes are narrowed to this redundancy.
    Deferred(Redundancy),
    /// A seal must end at this earlier point.
    TooLarge(LogPoint),
    NoSpace,
}

pub(super) struct Jobs {
    /// The jobs that are building or placing.
    running: BTreeMap<JobId, Job>,
    /// Those, and the jobs whose results await their commit (rule D1).
    unfinished: BTreeMap<JobId, JobKind>,
    /// For each kind whose last job failed: when to try again, and the number of consecutive failures.
    backoffs: BTreeMap<JobKind, (Instant, u32)>,
    pub placer: Placer,
    /// The stripes of a bulk load, while narrowing frees space for them.
    deferred_placement: Option<Placement>,
}

impl Jobs {
    pub fn new(placer: Placer) -> Self {
        Self {
            running: BTreeMap::new(),
            unfinished: BTreeMap::new(),
            backoffs: BTreeMap::new(),
            placer,
            deferred_placement: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.unfinished.is_empty()
    }

    /// Returns the local stripes of the unfinished jobs, if all of those place content that is built. Uploads may never pause.
    pub fn list_unlisted_files(&self) -> Option<Vec<Hash>> {
        let find_hash = |id| self.running.get(id).filter(|job| job.kind() == JobKind::Content)?.built_hashes.first();
        self.unfinished.keys().map(|id| find_hash(id).copied()).collect()
    }

    /// Returns `None` once the job is finished or abandoned.
    pub fn get_kind(&self, id: JobId) -> Option<JobKind> {
        self.unfinished.get(&id).copied()
    }

    /// Returns whether the last job of `kind` failed.
    pub fn has_failed(&self, kind: JobKind) -> bool {
        self.backoffs.contains_key(&kind)
    }

    pub fn create_job(&mut self, context: &mut Context, purpose: Purpose) -> JobId {
        self.register_job(context, Job { purpose, built_hashes: Vec::new(), attachment_count: 0, raw_bytes: 0 })
    }

    fn register_job(&mut self, context: &mut Context, job: Job) -> JobId {
        let id = context.allocate_job();
        self.unfinished.insert(id, job.kind());
        self.running.insert(id, job);
        id
    }

    pub fn start_build(&mut self, context: &mut Context, purpose: Purpose, work: Work) -> JobId {
        let job = self.create_job(context, purpose);
        context.start_work(job, Workspace::Live, work);
        job
    }

    pub fn start_segment_build(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        purpose: Purpose,
        positions: RangeInclusive<WritePosition>,
    ) -> JobId {
        let max_block_bytes = context.compute_balances(manifest).compute_max_block_bytes();
        self.start_build(context, purpose, Work::BuildSegment { positions, max_block_bytes })
    }

    /// Returns whether a job of `kind` is running, or its result is not yet committed.
    pub fn has_unfinished(&self, kind: JobKind) -> bool {
        self.unfinished.values().any(|&other| other == kind)
    }

    pub fn count_unfinished(&self, kind: JobKind) -> usize {
        self.unfinished.values().filter(|&&other| other == kind).count()
    }

    /// Returns whether a job of `kind` may start: there is no other, and the last did not fail just now.
    pub fn may_start(&self, context: &mut Context, kind: JobKind) -> bool {
        !self.has_unfinished(kind) && self.is_retry_due(context, kind)
    }

    /// Returns false during the pause after a failed job of `kind`.
    pub fn is_retry_due(&self, context: &mut Context, kind: JobKind) -> bool {
        self.backoffs.get(&kind).is_none_or(|&(retry_at, _)| context.is_due(retry_at))
    }

    /// Starts the placement, if the ledger has the space for it.
    pub fn on_built(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        id: JobId,
        contents: Vec<StripeContent>,
        attachment_count: usize,
        raw_bytes: u64,
    ) -> BuildOutcome {
        // A late seal outranks uploads, and spreading multiplies its bytes.
        let has_uploads = self.running.values().any(|job| job.kind() == JobKind::Content);
        let Some(job) = self.running.get_mut(&id) else { return BuildOutcome::Placing };
        (job.built_hashes, job.raw_bytes) = (contents.iter().map(|content| content.hash).collect(), raw_bytes);
        job.attachment_count = attachment_count;
        let (kind, space_use) = (job.kind(), job.get_space_use());
        let min_data_count = if let Purpose::Merge { min_data_count, .. } = job.purpose { min_data_count } else { 1 };

        let mut seen_hashes = BTreeSet::new();
        let mut new_contents = contents;
        new_contents.retain(|content| manifest.get_stripe(content.hash).is_none() && seen_hashes.insert(content.hash));
        let incoming_bytes: u64 = new_contents.iter().map(|content| u64::from(content.size)).sum();
        let balances = context.compute_balances(manifest);
        let redundancy = if kind == JobKind::Import {
            Redundancy::measure_for_import(context.presence, manifest, incoming_bytes)
        } else {
            balances.redundancy
        };
        let (device_count, stripe_count) = (balances.count_writable_devices(space_use), new_contents.len() as u64);
        let layout = Layout::new(context, manifest, &balances, redundancy);
        let is_spreading = kind == JobKind::Manifest
            || kind == JobKind::Seal && incoming_bytes <= MAX_SPREAD_SEAL_BYTES && !has_uploads;
        let attachments = BTreeSet::from_iter(job.built_hashes.iter().rev().take(attachment_count));
        let create_stripe = |content: StripeContent| {
            let lifetime = match is_spreading {
                _ if attachments.contains(&content.hash) => Lifetime::Permanent,
                true => Lifetime::Short,
                false => Lifetime::UntilMerge { segment_bytes: incoming_bytes },
            };
            let mut data_count = layout.choose_data_count(context.config, content.size.into(), device_count, lifetime);
            // The space for an import is freed only after this.
            if kind != JobKind::Import {
                let equal_stripe_count = (incoming_bytes / u64::from(content.size.max(1))).clamp(1, stripe_count);
                let preferred = min_data_count..=data_count.max(min_data_count);
                data_count = balances.find_data_count(space_use, preferred, incoming_bytes, equal_stripe_count)?;
            }
            Some(Stripe { content, data_count, locations: Vec::new(), is_attachment: lifetime == Lifetime::Permanent })
        };
        let stripes: Option<Vec<Stripe>> = new_contents.into_iter().map(create_stripe).collect();
        if let Purpose::Seal { sealed, .. } = job.purpose {
            if stripes.is_none()
                && let Some(prefix) = context.state.ledger.find_shorter_prefix(sealed)
            {
                return BuildOutcome::TooLarge(prefix);
            }
            stripes.iter().for_each(|stripes| context.state.ledger.record_built_seal(id, sealed, stripes));
        }
        let Some(stripes) = stripes else { return BuildOutcome::NoSpace };
        let is_spreading =
            is_spreading || kind == JobKind::Merge && incoming_bytes <= MAX_SPREAD_SEAL_BYTES && is_link_idle(context);
        let width = if kind == JobKind::Seal && context.now < context.state.early_seal_time {
            Width::Required
        } else if is_spreading {
            Width::Spread
        } else {
            Width::Full
        };
        let placement = Placement { job: id, kind, space_use, redundancy, width, stripes };
        if kind == JobKind::Import {
            self.deferred_placement = Some(placement);
            return BuildOutcome::Deferred(redundancy);
        }
        self.placer.start_placement(placement);
        BuildOutcome::Placing
    }

    /// Gives the deferred job a new placement number, because the deletion floor has passed the old one (rule D1).
    pub fn start_deferred_placement(&mut self, context: &mut Context) {
        let Some(placement) = self.deferred_placement.take() else { return };
        let Some(state) = self.running.remove(&placement.job) else { return };
        self.unfinished.remove(&placement.job);
        let job = self.register_job(context, state);
        self.placer.start_placement(Placement { job, ..placement });
    }

    /// Takes a job whose stripes are placed. It stays unfinished until [`Self::finish_jobs`].
    pub fn take_placed_job(&mut self, id: JobId) -> Option<Job> {
        self.running.remove(&id)
    }

    /// Returns whether the job is placing its stripes, or awaits their commit.
    pub fn is_built(&self, id: JobId) -> bool {
        self.unfinished.contains_key(&id) && self.running.get(&id).is_none_or(|job| !job.built_hashes.is_empty())
    }

    pub fn is_running(&self, id: JobId) -> bool {
        self.running.contains_key(&id)
    }

    pub fn finish_jobs(&mut self, context: &mut Context, ids: &[JobId]) {
        for &id in ids {
            self.running.remove(&id);
            self.unfinished.remove(&id);
            context.state.ledger.release_job(id);
        }
    }

    /// Finishes the jobs whose results are committed, which ends the backoff of their kinds.
    pub fn complete_jobs(&mut self, context: &mut Context, ids: &[JobId]) {
        for kind in ids.iter().filter_map(|id| self.unfinished.get(id)) {
            self.backoffs.remove(kind);
        }
        self.finish_jobs(context, ids);
    }

    /// Ends a failed job for good (rule D1). Its kind pauses, twice as long after each consecutive failure.
    pub fn abandon_job(&mut self, context: &mut Context, id: JobId) -> Option<JobKind> {
        /// With the default `retry_delay`, a seal pauses for at most 32 s, and a merge for about 9 hours.
        const MAX_DOUBLINGS: u32 = 4;
        const MAX_MERGE_DOUBLINGS: u32 = 14;

        let kind = self.get_kind(id)?;
        self.finish_jobs(context, &[id]);
        RareState::JobAbandoned.record();
        let failure_count = self.backoffs.get(&kind).map_or(0, |&(_, count)| count);
        let doublings = failure_count.min(if kind == JobKind::Merge { MAX_MERGE_DOUBLINGS } else { MAX_DOUBLINGS });
        self.backoffs.insert(kind, (context.now + context.config.retry_delay * (1 << doublings), doublings + 1));
        Some(kind)
    }

    /// Returns the oldest job, other than `committed`, whose fragments the deletion floor must protect (rule D1).
    pub fn find_oldest_unfinished(&self, committed: &[JobId]) -> Option<JobId> {
        // A deferred job has stamped nothing yet, and waits for deletions that need a floor above it.
        let deferred_job = self.deferred_placement.as_ref().map(|placement| placement.job);
        self.unfinished.keys().copied().find(|&job| !committed.contains(&job) && Some(job) != deferred_job)
    }

    pub fn iter_statuses(&self) -> impl Iterator<Item = JobStatus> {
        self.running.iter().filter(|(_, job)| job.kind() != JobKind::Content).map(|(&id, job)| JobStatus {
            kind: job.kind(),
            remaining_stripe_count: self.placer.count_remaining_stripes(job.kind(), id),
        })
    }
}
