//! Turns edits into a committed manifest: it places the changed subpages, the changed pages and the root, in this
//! order, and then proposes the root (rule T5).

use std::collections::BTreeSet;
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_wire::ids::{Epoch, LogPoint};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::stripe::ArchiveRoot;
use pallas_wire::stripe::{Stamp, Stripe};

use super::content::ContentPlacer;
use super::edit::Edit;
use super::garbage::Garbage;
use super::jobs::{Jobs, Purpose};
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work, Workspace};
use crate::archive::manifest::{HolderDigests, Manifest, Pagination};
use crate::archive::space::SpaceUse;
use crate::archive::status::JobKind;

struct QueuedEdit {
    edit: Edit,
    /// The job whose placement the edit lists.
    job: Option<JobId>,
}

impl QueuedEdit {
    /// Returns whether the ledger has reserved what the edit needs: the page of a seal, or only a new root.
    fn has_reserved_space(&self) -> bool {
        matches!(self.edit, Edit::Append { .. } | Edit::Unstage(_))
    }

    fn get_relocated_stripe(&self) -> Option<Hash> {
        if let Edit::Relocate { hash, .. } = self.edit { Some(hash) } else { None }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// It begins with the digests of all changed pages, and is skipped without digests and subpages.
    PlacingSubpages,
    /// The changed pages, followed by the presence statistics if they have changed.
    PlacingPages,
    PlacingRoot,
    Ready,
    Proposed {
        deletion_floor: Stamp,
        garbage_floor: Stamp,
    },
}

struct Publication {
    edits: Vec<QueuedEdit>,
    /// The jobs that have placed its pages and its root.
    metadata_jobs: Vec<JobId>,
    manifest: Manifest,
    sealed: LogPoint,
    step: Step,
    /// `None` once the pages are placed, or if the root does not change.
    pages: Option<UnplacedPages>,
}

struct UnplacedPages {
    pagination: Pagination,
    presence_page: Option<Vec<u8>>,
    space_use: SpaceUse,
}

pub(super) struct Commit {
    pub root: ArchiveRoot,
    /// The deletion floor without the placements of unsealed content, which this server lists in memory (rule D2).
    pub garbage_floor: Stamp,
    pub manifest: Manifest,
    /// The jobs whose placements are now all listed. The last placed the root.
    pub jobs: Vec<JobId>,
}

#[derive(Default)]
pub(super) struct Publisher {
    queued: Option<Vec<QueuedEdit>>,
    current: Option<Publication>,
    /// After a publication had no space: how many edits without reserved space the next one takes.
    edit_limit: Option<usize>,
}

impl Publisher {
    pub fn is_idle(&self) -> bool {
        self.queued.is_none() && self.current.is_none()
    }

    /// Returns whether an uncommitted edit stages, promotes or drops a segment, or removes attachments.
    pub fn has_staging_edits(&self) -> bool {
        let mut edits = self.queued.iter().chain(self.current.iter().map(|current| &current.edits)).flatten();
        edits.any(|queued| !matches!(queued.edit, Edit::Append { .. } | Edit::Relocate { .. } | Edit::RewritePages(_)))
    }

    /// Returns whether no publication is running, and the next one extends the sealed history.
    pub fn is_seal_next(&self) -> bool {
        self.current.is_none() && self.queued.iter().flatten().any(|queued| matches!(queued.edit, Edit::Append { .. }))
    }

    pub fn get_proposed_manifest(&self) -> Option<&Manifest> {
        let publication = self.current.as_ref()?;
        matches!(publication.step, Step::Proposed { .. }).then_some(&publication.manifest)
    }

    pub fn request_publication(&mut self) {
        self.queued.get_or_insert_default();
    }

    pub fn queue_edits(&mut self, job: Option<JobId>, edits: Vec<Edit>) {
        if !edits.is_empty() {
            self.queued.get_or_insert_default().extend(edits.into_iter().map(|edit| QueuedEdit { edit, job }));
        }
    }

    /// `is_local` tells whether the server's disk has a stripe.
    pub fn start_publication(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        garbage: &mut Garbage,
        committed: &Manifest,
        mut sealed: LogPoint,
        is_local: impl Fn(Hash) -> bool,
    ) {
        if self.queued.is_none() || self.current.is_some() || !jobs.may_start(context, JobKind::Manifest) {
            return;
        }
        let mut edits = self.take_edits();
        let mut manifest = committed.clone();
        let mut failed_jobs = BTreeSet::new();
        edits.retain(|QueuedEdit { edit, job }| {
            let is_applied = !failed_jobs.contains(job) && edit.apply(&mut manifest, &mut sealed);
            // Any other edit that does not apply is obsolete, because its stripe or segment is no longer listed.
            if let (false, Some(id), Edit::Append { .. } | Edit::Stage(_)) = (is_applied, job, edit) {
                let kind = jobs.abandon_job(context, *id);
                tracing::info!(?kind, "repeating a job whose segment no longer applies to the manifest");
                garbage.add_stripes(context, &edit.list_new_stripes(committed));
                failed_jobs.insert(*job);
            }
            !failed_jobs.contains(job)
        });
        self.queued.iter_mut().for_each(|queued| queued.retain(|edit| !failed_jobs.contains(&edit.job)));
        tracing::debug!(edit_count = edits.len(), "publishing a manifest");

        manifest.invalidate_pages(&edits.iter().filter_map(QueuedEdit::get_relocated_stripe).collect());
        let mut pagination = Pagination::plan(context.config, context.state.format_level, &manifest, committed);
        let undigested = pagination.list_undigested_fragments(context.config.max_digested_bytes, is_local);
        let presence_page = if self.edit_limit.is_none() { context.presence.encode_changed_page() } else { None };
        // While a seal has no space, the edits that free some may use its reservation.
        let is_reserved = presence_page.is_none()
            && (edits.iter().all(QueuedEdit::has_reserved_space)
                || !context.compute_balances(committed).can_seal_admitted_writes(|_| 0));
        let space_use = if is_reserved { SpaceUse::Seal } else { SpaceUse::Erasure };
        let pages = Some(UnplacedPages { pagination, presence_page, space_use });
        let publication =
            Publication { edits, metadata_jobs: Vec::new(), manifest, sealed, step: Step::PlacingSubpages, pages };
        let publication = self.current.insert(publication);
        let work =
            if undigested.is_empty() { publication.build_first_pages() } else { Work::DigestFragments(undigested) };
        jobs.start_build(context, Purpose::Manifest(space_use), work);
    }

    /// Continues `job` with the `results` of its [`Work::DigestFragments`].
    pub fn on_digested(&mut self, context: &mut Context, job: JobId, results: Vec<Result<HolderDigests, Hash>>) {
        let Some(publication) = &mut self.current else { return };
        publication.get_pages_mut().pagination.apply_digests(results.into_iter().map(Result::ok));
        context.start_work(job, Workspace::Live, publication.build_first_pages());
    }

    fn take_edits(&mut self) -> Vec<QueuedEdit> {
        let (mut remaining, mut unreserved_indexes) =
            (self.queued.take().unwrap_or_default(), 0..self.edit_limit.unwrap_or(usize::MAX));
        let edits = remaining.extract_if(.., |edit| edit.has_reserved_space() || unreserved_indexes.next().is_some());
        let edits = edits.collect();
        self.queued = (!remaining.is_empty()).then_some(remaining);
        edits
    }

    /// Makes the next publication smaller than the current one, which has no space. Returns false if none is smaller.
    pub fn reduce_publication(&mut self) -> bool {
        RareState::PublicationReduced.record();
        let edits = self.current.as_ref().map_or(&[][..], |publication| &publication.edits);
        let unreserved_count = edits.iter().filter(|edit| !edit.has_reserved_space()).count();
        let min_count = usize::from(unreserved_count == edits.len());
        // The first step only leaves out the presence statistics.
        let is_reduced = self.edit_limit.is_none() || unreserved_count > min_count;
        self.edit_limit = Some(self.edit_limit.map_or(unreserved_count, |_| unreserved_count / 2).max(min_count));
        is_reduced
    }

    /// Removes the queued edits of all jobs, so that the deletion floor can pass them, and returns those jobs.
    pub fn discard_job_edits(&mut self, context: &Context, committed: &Manifest, garbage: &mut Garbage) -> Vec<JobId> {
        let queued = self.queued.get_or_insert_default();
        let discarded = queued.extract_if(.., |queued| queued.job.is_some()).filter_map(|QueuedEdit { edit, job }| {
            garbage.add_stripes(context, &edit.list_new_stripes(committed));
            job
        });
        discarded.collect()
    }

    /// Publishes the committed root again under a new deletion floor, which needs no free space. It can also drop staged
    /// segments, because no other server reads their stripes.
    pub fn start_floor_publication(&mut self, committed: &Manifest, mut sealed: LogPoint) {
        if self.current.is_some() || committed.has_unpublished_losses() {
            return;
        }
        let is_unstaging = |queued: &mut QueuedEdit| matches!(queued.edit, Edit::Unstage(_));
        let edits = Vec::from_iter(self.queued.iter_mut().flat_map(|queued| queued.extract_if(.., is_unstaging)));
        let mut manifest = committed.clone();
        if edits.iter().filter(|queued| queued.edit.apply(&mut manifest, &mut sealed)).count() > 0 {
            manifest.remove_unreachable_stripes();
            // The root still lists their pages.
            committed.iter_root_pages().for_each(|page| manifest.insert_stripe(page.clone()));
        }
        self.current =
            Some(Publication { edits, metadata_jobs: Vec::new(), manifest, sealed, step: Step::Ready, pages: None });
    }

    pub fn on_metadata_placed(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        job: JobId,
        hashes: &[Hash],
        new_stripes: Vec<Arc<Stripe>>,
    ) {
        let Some(publication) = &mut self.current else { return };
        publication.metadata_jobs.push(job);
        // A page can equal a subpage of the same publication, whose parent already lists the first placement.
        for stripe in new_stripes {
            if publication.manifest.get_stripe(stripe.hash()).is_none() {
                publication.manifest.insert_stripe(stripe);
            }
        }
        let (space_use, work) = match publication.step {
            Step::PlacingSubpages => (publication.get_pages_mut().space_use, publication.build_pages(hashes)),
            Step::PlacingPages => (SpaceUse::Manifest, publication.build_root(hashes)),
            Step::PlacingRoot | Step::Ready | Step::Proposed { .. } => {
                publication.manifest.root = hashes.first().copied();
                publication.manifest.remove_unreachable_stripes();
                publication.step = Step::Ready;
                return;
            }
        };
        jobs.start_build(context, Purpose::Manifest(space_use), work);
    }

    /// Queues the edits of a publication again after its pages or root could not be placed.
    pub fn abandon_publication(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        committed: &Manifest,
        garbage: &mut Garbage,
    ) {
        let Some(Publication { edits, metadata_jobs, manifest, .. }) = self.current.take() else { return };
        let new_pages = manifest.iter_pages().filter(|page| committed.get_stripe(page.hash()).is_none());
        garbage.add_stripes(context, new_pages.map(Arc::as_ref));
        jobs.finish_jobs(context, &metadata_jobs);
        context.presence.invalidate_snapshot();
        self.queued.get_or_insert_default().splice(..0, edits);
    }

    pub fn take_proposal(
        &mut self,
        context: &Context,
        jobs: &Jobs,
        content: &ContentPlacer,
        epoch: Epoch,
        previous_floor: Stamp,
    ) -> Option<ArchiveRoot> {
        let publication = self.current.as_mut().filter(|publication| publication.step == Step::Ready)?;
        let oldest_job = jobs
            .find_oldest_unfinished(&publication.list_completed_jobs(self.queued.as_deref()))
            .unwrap_or(context.next_job());
        let placement = if Mutation::NoDeletionFloor.is_enabled() { u64::MAX } else { oldest_job.0 };
        let garbage_floor = Stamp { epoch, placement };
        // The stamps of the content that an earlier server has placed are unknown, but the floor has not passed them.
        let inherited_floor = previous_floor.max(Stamp { epoch: context.state.branch_start_epoch, placement: 0 });
        let content_floors = content
            .iter_unsealed_jobs(publication.sealed.batch)
            .map(|job| job.map_or(inherited_floor, |job| Stamp { epoch, placement: job.0 }));
        let deletion_floor = content_floors.fold(garbage_floor, Stamp::min);
        publication.step = Step::Proposed { deletion_floor, garbage_floor };
        Some(publication.create_root(deletion_floor))
    }

    /// Takes the proposed publication, once its value is committed.
    pub fn take_commit(&mut self) -> Option<Commit> {
        let Step::Proposed { deletion_floor, garbage_floor } = self.current.as_ref()?.step else { return None };
        let publication = self.current.take()?;
        let root = publication.create_root(deletion_floor);
        let jobs = publication.list_completed_jobs(self.queued.as_deref());
        self.edit_limit = None;
        Some(Commit { root, garbage_floor, manifest: publication.manifest, jobs })
    }
}

impl Publication {
    fn get_pages_mut(&mut self) -> &mut UnplacedPages {
        self.pages.as_mut().expect("the pages are not placed yet")
    }

    /// Returns the work that builds the new subpages, or the pages if there are none.
    fn build_first_pages(&mut self) -> Work {
        let payloads = self.get_pages_mut().pagination.encode_new_subpages();
        if payloads.is_empty() { self.build_pages(&[]) } else { Work::BuildMetadata(payloads) }
    }

    /// `subpage_hashes` are those of the placed subpages.
    fn build_pages(&mut self, subpage_hashes: &[Hash]) -> Work {
        let pages = self.pages.as_mut().expect("the pages are not placed yet");
        pages.pagination.install_subpages(&mut self.manifest, subpage_hashes);
        self.step = Step::PlacingPages;
        Work::BuildMetadata(
            pages.pagination.encode_segment_pages().into_iter().chain(pages.presence_page.take()).collect(),
        )
    }

    /// `page_hashes` are those of the placed pages.
    fn build_root(&mut self, page_hashes: &[Hash]) -> Work {
        let mut hashes = page_hashes.iter().copied();
        if let Some(pages) = self.pages.take() {
            pages.pagination.install_segment_pages(&mut self.manifest, &mut hashes);
        }
        self.manifest.presence_page = hashes.next().or(self.manifest.presence_page);
        self.step = Step::PlacingRoot;
        Work::BuildMetadata(vec![self.manifest.encode_root()])
    }

    /// Lists the jobs of which this publication has the last edits, given the edits that are still `queued`.
    fn list_completed_jobs(&self, queued: Option<&[QueuedEdit]>) -> Vec<JobId> {
        let list_jobs = |edits: &[QueuedEdit]| BTreeSet::from_iter(edits.iter().filter_map(|edit| edit.job));
        let completed = &list_jobs(&self.edits) - &list_jobs(queued.unwrap_or_default());
        completed.into_iter().chain(self.metadata_jobs.iter().copied()).collect()
    }

    fn create_root(&self, deletion_floor: Stamp) -> ArchiveRoot {
        let root = self.manifest.root.and_then(|hash| self.manifest.get_stripe(hash));
        ArchiveRoot { sealed: self.sealed, manifest: root.map(|root| Stripe::clone(root)), deletion_floor }
    }
}
