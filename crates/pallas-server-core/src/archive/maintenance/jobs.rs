//! Jobs: each has the driver build stripes, or takes listed ones, and places them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_wire::ids::LogPoint;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{Stripe, StripeContent};

use super::Maintenance;
use super::edit::{Edit, PlacedSegment};
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work, Workspace};
use crate::archive::manifest::Segment;
use crate::archive::placement::{Placement, PlacementOutcome, Planner, Redundancy};
use crate::archive::status::JobKind;

pub(super) enum Purpose {
    Seal {
        positions: RangeInclusive<WritePosition>,
        sealed: LogPoint,
    },
    Import {
        positions: RangeInclusive<WritePosition>,
        sealed: LogPoint,
    },
    /// No stripe of the result has a k below `min_data_count`.
    Merge {
        positions: RangeInclusive<WritePosition>,
        min_data_count: u8,
    },
    Manifest,
    /// `originals` are the stripes as they were listed when the repair began.
    Repair {
        originals: BTreeMap<Hash, Arc<Stripe>>,
    },
}

pub(super) struct Job {
    pub purpose: Purpose,
    /// What the driver built, in order.
    built_hashes: Vec<Hash>,
    raw_bytes: u64,
}

impl Job {
    pub fn kind(&self) -> JobKind {
        match self.purpose {
            Purpose::Seal { .. } => JobKind::Seal,
            Purpose::Import { .. } => JobKind::Import,
            Purpose::Merge { .. } => JobKind::Merge,
            Purpose::Manifest => JobKind::Manifest,
            Purpose::Repair { .. } => JobKind::Repair,
        }
    }
}

impl Maintenance {
    pub(super) fn create_job(&mut self, context: &mut Context, purpose: Purpose) -> JobId {
        self.register_job(context, Job { purpose, built_hashes: Vec::new(), raw_bytes: 0 })
    }

    fn register_job(&mut self, context: &mut Context, job: Job) -> JobId {
        let id = context.allocate_job();
        self.unfinished_jobs.insert(id, job.kind());
        self.running_jobs.insert(id, job);
        id
    }

    pub(super) fn start_build(&mut self, context: &mut Context, purpose: Purpose, work: Work) {
        let job = self.create_job(context, purpose);
        context.start_work(job, Workspace::Live, work);
    }

    /// Returns whether a job of `kind` is running, or its result is not yet committed.
    pub(super) fn has_unfinished_job(&self, kind: JobKind) -> bool {
        self.unfinished_jobs.values().any(|&other| other == kind)
    }

    /// Returns whether a job of `kind` may start: there is no other, and the last did not fail just now.
    pub(super) fn may_start_job(&self, context: &mut Context, kind: JobKind) -> bool {
        !self.has_unfinished_job(kind) && self.backoffs.get(&kind).is_none_or(|&(retry_at, _)| context.is_due(retry_at))
    }

    pub(super) fn on_built(&mut self, context: &mut Context, id: JobId, contents: Vec<StripeContent>, raw_bytes: u64) {
        let Some(job) = self.running_jobs.get_mut(&id) else { return };
        (job.built_hashes, job.raw_bytes) = (contents.iter().map(|content| content.hash).collect(), raw_bytes);
        let kind = job.kind();
        let min_data_count = if let Purpose::Merge { min_data_count, .. } = job.purpose { min_data_count } else { 1 };

        let mut seen_hashes = BTreeSet::new();
        let mut new_contents = contents;
        new_contents
            .retain(|content| self.manifest.get_stripe(content.hash).is_none() && seen_hashes.insert(content.hash));
        let redundancy = if kind == JobKind::Import {
            let incoming_bytes = new_contents.iter().map(|content| u64::from(content.size)).sum();
            Redundancy::measure_for_import(context.presence, &self.manifest, incoming_bytes)
        } else {
            Redundancy::measure(context.presence, &self.manifest)
        };
        let planner = Planner::new(context, &self.manifest, redundancy);
        let (device_count, stripe_count) = (planner.count_writable_devices(), new_contents.len() as u64);
        let create_stripe = |content: StripeContent| {
            let mut data_count = redundancy.choose_data_count(context.config, content.size.into(), device_count);
            // The space for an import is freed only after this.
            if kind != JobKind::Import {
                data_count = planner.fit_data_count(data_count, content.size.into(), stripe_count);
            }
            Stripe { content, data_count: data_count.max(min_data_count), locations: Vec::new() }
        };
        let placement =
            Placement { job: id, kind, redundancy, stripes: new_contents.into_iter().map(create_stripe).collect() };
        if kind == JobKind::Import {
            self.narrow_stripes(context, redundancy);
            self.deferred_placement = Some(placement);
        } else {
            self.placer.start_placement(placement);
        }
    }

    /// Gives the job a new placement number, because the deletion floor has passed the old one (rule D1).
    pub(super) fn start_deferred_placement(&mut self, context: &mut Context, placement: Placement) {
        let Some(state) = self.running_jobs.remove(&placement.job) else { return };
        self.unfinished_jobs.remove(&placement.job);
        let job = self.register_job(context, state);
        self.placer.start_placement(Placement { job, ..placement });
    }

    pub(super) fn on_placement_ended(&mut self, context: &mut Context, outcome: PlacementOutcome) {
        let PlacementOutcome { job: id, stripes, is_placed } = outcome;
        if !is_placed && self.unfinished_jobs.get(&id) != Some(&JobKind::Repair) {
            self.garbage.add_stripes(context, &stripes);
            return self.abandon_job(context, id, "too few devices with free space are online");
        }
        let Some(Job { purpose, built_hashes, raw_bytes }) = self.running_jobs.remove(&id) else { return };
        self.backoffs.retain(|kind, _| self.unfinished_jobs.get(&id) != Some(kind));
        let new_stripes: Vec<Arc<Stripe>> = stripes.into_iter().map(Arc::new).collect();
        let create_segment =
            |positions| Segment { positions, raw_bytes, has_gaps: false, page: None, stripes: built_hashes.clone() };
        let edits = match purpose {
            Purpose::Manifest => return self.on_metadata_placed(context, id, &built_hashes, new_stripes),
            Purpose::Seal { positions, sealed } | Purpose::Import { positions, sealed } => {
                vec![Edit::Append { placed: PlacedSegment { segment: create_segment(positions), new_stripes }, sealed }]
            }
            Purpose::Merge { positions, .. } => {
                self.finish_merge(context, PlacedSegment { segment: create_segment(positions), new_stripes })
            }
            Purpose::Repair { originals } => self.finish_repair(&originals, &new_stripes),
        };
        if edits.is_empty() {
            self.unfinished_jobs.remove(&id);
        } else {
            self.publisher.queue_edits(Some(id), edits);
        }
    }

    /// Ends a failed job for good (rule D1). Its kind pauses, twice as long after each consecutive failure.
    pub(super) fn abandon_job(&mut self, context: &mut Context, id: JobId, reason: impl std::fmt::Display) {
        /// With the default `retry_delay`, a seal pauses for at most 32 s, and a merge for about 9 hours.
        const MAX_DOUBLINGS: u32 = 4;
        const MAX_MERGE_DOUBLINGS: u32 = 14;

        let Some(job) = self.running_jobs.remove(&id) else { return };
        let kind = job.kind();
        self.unfinished_jobs.remove(&id);
        if let Some(outcome) = self.placer.remove_job(id) {
            self.garbage.add_stripes(context, &outcome.stripes);
        }
        RareState::JobAbandoned.record();
        context.record_error(&format!("{kind:?} job"), &reason);
        let failure_count = self.backoffs.get(&kind).map_or(0, |&(_, count)| count);
        let doublings = failure_count.min(if kind == JobKind::Merge { MAX_MERGE_DOUBLINGS } else { MAX_DOUBLINGS });
        self.backoffs.insert(kind, (context.now + context.config.retry_delay * (1 << doublings), doublings + 1));
        match kind {
            JobKind::Manifest => self.abandon_publication(context),
            JobKind::Import => self.fail_import(context, reason.to_string()),
            _ => {}
        }
        // The job's fragments can be deleted only under a new deletion floor.
        self.publisher.request_publication();
    }
}
