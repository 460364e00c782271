//! Turns edits into a committed manifest: it places the changed pages, then the root, then proposes it (rule T5).

use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_wire::ids::LogPoint;
use pallas_wire::simulation::Mutation;
use pallas_wire::stripe::ArchiveRoot;
use pallas_wire::stripe::{Stamp, Stripe};

use super::Maintenance;
use super::edit::Edit;
use super::jobs::Purpose;
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work};
use crate::archive::manifest::{Manifest, PRESENCE_FORMAT};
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
}

impl Maintenance {
    pub(super) fn start_publication(&mut self, context: &mut Context) {
        if self.publisher.queued.is_none()
            || self.publisher.current.is_some()
            || !self.may_start_job(context, JobKind::Manifest)
        {
            return;
        }
        let changes = self.publisher.queued.take().unwrap_or_default();
        let (mut manifest, mut sealed) = (self.manifest.clone(), self.root.sealed);
        let unfit_count = changes.edits.iter().filter(|edit| !edit.apply(&mut manifest, &mut sealed)).count();
        tracing::debug!(edit_count = changes.edits.len(), unfit_count, "publishing a manifest");

        let changed_segments = manifest.iter_all_segments().filter(|segment| segment.page.is_none());
        let mut payloads: Vec<Vec<u8>> = changed_segments.map(|segment| manifest.encode_page(segment)).collect();
        payloads.extend(context.presence.take_changed_snapshot().map(|snapshot| PRESENCE_FORMAT.encode(&snapshot)));
        self.publisher.current = Some(Publication { changes, manifest, sealed, step: Step::PlacingPages });
        self.start_build(context, Purpose::Manifest, Work::BuildMetadata(payloads));
    }

    pub(super) fn on_metadata_placed(
        &mut self,
        context: &mut Context,
        job: JobId,
        hashes: &[Hash],
        new_stripes: Vec<Arc<Stripe>>,
    ) {
        let Some(Publication { changes, manifest, step, .. }) = &mut self.publisher.current else { return };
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
        self.start_build(context, Purpose::Manifest, Work::BuildMetadata(payloads));
    }

    /// Queues the edits of a publication again after its pages or root could not be placed.
    pub(super) fn abandon_publication(&mut self, context: &mut Context) {
        let Some(Publication { mut changes, manifest, .. }) = self.publisher.current.take() else { return };
        self.garbage.add_stripes(context, manifest.iter_pages().map(Arc::as_ref));
        self.unfinished_jobs.retain(|_, kind| *kind != JobKind::Manifest);
        context.presence.invalidate_snapshot();
        let later = self.publisher.queued.take().unwrap_or_default();
        changes.edits.extend(later.edits);
        changes.jobs.extend(later.jobs);
        changes.jobs.retain(|job| self.unfinished_jobs.contains_key(job));
        self.publisher.queued = Some(changes);
    }

    pub fn take_proposal(&mut self, context: &Context) -> Option<ArchiveRoot> {
        let publication = self.publisher.current.as_mut().filter(|publication| publication.step == Step::Ready)?;
        // A deferred job has stamped nothing yet, and waits for deletions that need a floor above it.
        let deferred_job = self.deferred_placement.as_ref().map(|placement| &placement.job);
        let mut still_unfinished = self
            .unfinished_jobs
            .keys()
            .filter(|&job| !publication.changes.jobs.contains(job) && Some(job) != deferred_job);
        let oldest_job = still_unfinished.next().copied().unwrap_or(context.next_job());
        let placement = if Mutation::NoDeletionFloor.is_enabled() { u64::MAX } else { oldest_job.0 };
        let deletion_floor = Stamp { epoch: self.epoch, placement };
        publication.step = Step::Proposed { deletion_floor };
        Some(publication.create_root(deletion_floor))
    }

    pub fn on_committed(&mut self, context: &mut Context) {
        let Some(Step::Proposed { deletion_floor }) = self.publisher.current.as_ref().map(|current| current.step)
        else {
            return;
        };
        let Some(publication) = self.publisher.current.take() else { return };
        self.root = publication.create_root(deletion_floor);
        self.unfinished_jobs.retain(|job, _| !publication.changes.jobs.contains(job));
        let previous = std::mem::replace(&mut self.manifest, publication.manifest);
        self.garbage.add_unlisted(context, &previous, &self.manifest, publication.changes.jobs.last().copied());
        self.local_files.on_manifest_changed(previous.list_segments() != self.manifest.list_segments());
        self.is_merge_check_due = true;
    }
}

impl Publication {
    fn create_root(&self, deletion_floor: Stamp) -> ArchiveRoot {
        let root = self.manifest.root.and_then(|hash| self.manifest.get_stripe(hash));
        ArchiveRoot { sealed: self.sealed, manifest: root.map(|root| Stripe::clone(root)), deletion_floor }
    }
}
