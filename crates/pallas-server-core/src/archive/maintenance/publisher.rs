//! Turns edits into a committed manifest: it places the changed pages, then the root, then proposes it (rule T5).

use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_wire::ids::{Epoch, LogPoint};
use pallas_wire::simulation::Mutation;
use pallas_wire::stripe::ArchiveRoot;
use pallas_wire::stripe::{Stamp, Stripe};

use super::edit::Edit;
use super::garbage::Garbage;
use super::jobs::{Jobs, Purpose};
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work};
use crate::archive::manifest::Manifest;
use crate::archive::status::JobKind;

/// Edits, and the jobs whose placements they list.
#[derive(Default)]
struct ChangeSet {
    edits: Vec<Edit>,
    jobs: Vec<JobId>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// The changed pages, followed by the presence statistics if they have changed.
    PlacingPages,
    PlacingRoot,
    Ready,
    Proposed {
        deletion_floor: Stamp,
    },
}

struct Publication {
    changes: ChangeSet,
    manifest: Manifest,
    sealed: LogPoint,
    step: Step,
}

pub(super) struct Commit {
    pub root: ArchiveRoot,
    pub manifest: Manifest,
    /// The jobs whose placements it lists. The last placed the root.
    pub jobs: Vec<JobId>,
}

#[derive(Default)]
pub(super) struct Publisher {
    queued: Option<ChangeSet>,
    current: Option<Publication>,
}

impl Publisher {
    pub fn is_idle(&self) -> bool {
        self.queued.is_none() && self.current.is_none()
    }

    pub fn request_publication(&mut self) {
        self.queued.get_or_insert_default();
    }

    pub fn queue_edits(&mut self, job: Option<JobId>, edits: Vec<Edit>) {
        if !edits.is_empty() {
            let queued = self.queued.get_or_insert_default();
            queued.jobs.extend(job);
            queued.edits.extend(edits);
        }
    }

    pub fn start_publication(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        committed: &Manifest,
        mut sealed: LogPoint,
    ) {
        if self.queued.is_none() || self.current.is_some() || !jobs.may_start(context, JobKind::Manifest) {
            return;
        }
        let changes = self.queued.take().unwrap_or_default();
        let mut manifest = committed.clone();
        let unfit_count = changes.edits.iter().filter(|edit| !edit.apply(&mut manifest, &mut sealed)).count();
        tracing::debug!(edit_count = changes.edits.len(), unfit_count, "publishing a manifest");

        let changed_segments = manifest.iter_all_segments().filter(|segment| segment.page.is_none());
        let mut payloads: Vec<Vec<u8>> = changed_segments.map(|segment| manifest.encode_page(segment)).collect();
        payloads.extend(context.presence.encode_changed_page(context.state.format_level));
        self.current = Some(Publication { changes, manifest, sealed, step: Step::PlacingPages });
        jobs.start_build(context, Purpose::Manifest, Work::BuildMetadata(payloads));
    }

    /// Publishes the committed manifest again under a new deletion floor, which needs no free space.
    pub fn start_floor_publication(&mut self, committed: &Manifest, sealed: LogPoint) {
        if self.current.is_none() && !committed.has_unpublished_losses() {
            self.current = Some(Publication {
                changes: ChangeSet::default(),
                manifest: committed.clone(),
                sealed,
                step: Step::Ready,
            });
        }
    }

    pub fn on_metadata_placed(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        job: JobId,
        hashes: &[Hash],
        new_stripes: Vec<Arc<Stripe>>,
    ) {
        let Some(Publication { changes, manifest, step, .. }) = &mut self.current else { return };
        changes.jobs.push(job);
        new_stripes.into_iter().for_each(|stripe| manifest.insert_stripe(stripe));
        let mut hashes = hashes.iter().copied();
        if *step == Step::PlacingRoot {
            manifest.root = hashes.next();
            manifest.remove_unreachable_stripes();
            *step = Step::Ready;
            return;
        }
        for segment in manifest.iter_all_segments_mut().filter(|segment| segment.page.is_none()) {
            segment.page = hashes.next();
        }
        manifest.presence_page = hashes.next().or(manifest.presence_page);
        *step = Step::PlacingRoot;
        let payloads = vec![manifest.encode_root()];
        jobs.start_build(context, Purpose::Manifest, Work::BuildMetadata(payloads));
    }

    /// Queues the edits of a publication again after its pages or root could not be placed.
    pub fn abandon_publication(&mut self, context: &mut Context, jobs: &mut Jobs, garbage: &mut Garbage) {
        let Some(Publication { mut changes, manifest, .. }) = self.current.take() else { return };
        garbage.add_stripes(context, manifest.iter_pages().map(Arc::as_ref));
        let metadata_jobs: Vec<_> =
            changes.jobs.extract_if(.., |job| jobs.get_kind(*job) == Some(JobKind::Manifest)).collect();
        jobs.finish_jobs(&metadata_jobs);
        context.presence.invalidate_snapshot();
        let later = self.queued.take().unwrap_or_default();
        changes.edits.extend(later.edits);
        changes.jobs.extend(later.jobs);
        self.queued = Some(changes);
    }

    pub fn take_proposal(&mut self, context: &Context, jobs: &Jobs, epoch: Epoch) -> Option<ArchiveRoot> {
        let publication = self.current.as_mut().filter(|publication| publication.step == Step::Ready)?;
        let oldest_job = jobs.find_oldest_unfinished(&publication.changes.jobs).unwrap_or(context.next_job());
        let placement = if Mutation::NoDeletionFloor.is_enabled() { u64::MAX } else { oldest_job.0 };
        let deletion_floor = Stamp { epoch, placement };
        publication.step = Step::Proposed { deletion_floor };
        Some(publication.create_root(deletion_floor))
    }

    /// Takes the proposed publication, once its value is committed.
    pub fn take_commit(&mut self) -> Option<Commit> {
        let Step::Proposed { deletion_floor } = self.current.as_ref()?.step else { return None };
        let publication = self.current.take()?;
        let root = publication.create_root(deletion_floor);
        Some(Commit { root, manifest: publication.manifest, jobs: publication.changes.jobs })
    }
}

impl Publication {
    fn create_root(&self, deletion_floor: Stamp) -> ArchiveRoot {
        let root = self.manifest.root.and_then(|hash| self.manifest.get_stripe(hash));
        ArchiveRoot { sealed: self.sealed, manifest: root.map(|root| Stripe::clone(root)), deletion_floor }
    }
}
