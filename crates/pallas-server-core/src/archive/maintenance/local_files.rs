//! Keeps the server's own files in step with the committed manifest, and verifies them in turn.

use pallas_codec::hash::Hash;
use pallas_wire::time::Instant;

use super::audit::get_verification_spacing;
use super::jobs::Jobs;
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work, WorkError, WorkOutput, Workspace};
use crate::archive::manifest::Manifest;

pub(super) struct LocalFiles {
    /// The job that installs segments and deletes unlisted files.
    pub update_job: JobId,
    is_updating: bool,
    needs_install: bool,
    needs_cleanup: bool,
    retry_at: Instant,
    /// The job that verifies stripes.
    scrub_job: JobId,
    last_scrubbed: Hash,
    last_scrubbed_at: Instant,
    scrubbed_count: usize,
}

impl LocalFiles {
    pub fn new(context: &mut Context) -> Self {
        let scrub_job = context.allocate_job();
        Self {
            update_job: context.allocate_job(),
            is_updating: false,
            needs_install: false,
            needs_cleanup: true,
            retry_at: context.now,
            scrub_job,
            // A server whose epochs are short would otherwise verify the same stripes in each.
            last_scrubbed: Hash(rand::Rng::random(&mut context.state.rng)),
            scrubbed_count: 0,
            last_scrubbed_at: context.now,
        }
    }

    /// Returns whether the record store has the committed segments, and no file is being deleted.
    pub fn is_current(&self) -> bool {
        !self.is_updating && !self.needs_install
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        job == self.update_job || job == self.scrub_job
    }

    pub fn on_manifest_changed(&mut self, have_segments_changed: bool) {
        self.needs_install |= have_segments_changed;
        self.needs_cleanup = true;
    }

    /// After [`WorkError::Damaged`], the caller must have the stripe fetched from the devices.
    pub fn on_finished(&mut self, context: &mut Context, job: JobId, result: Result<WorkOutput, WorkError>) {
        self.is_updating &= job != self.update_job;
        match result {
            Ok(_) => {}
            Err(error) if job == self.update_job => {
                context.record_error("updating the local files", error);
                (self.needs_install, self.needs_cleanup) = (true, true);
                self.retry_at = context.now + context.config.retry_delay;
            }
            Err(WorkError::Damaged(_)) => {}
            Err(error) => context.record_error("verifying a local stripe", error),
        }
    }

    /// Files are deleted only while those of the unfinished `jobs` are known, because the manifest does not list them yet.
    pub fn reconcile_files(&mut self, context: &mut Context, manifest: &Manifest, jobs: &Jobs) {
        let unlisted = self.needs_cleanup.then(|| jobs.list_unlisted_files()).flatten();
        if !self.is_updating && (self.needs_install || unlisted.is_some()) && context.is_due(self.retry_at) {
            let work = if std::mem::take(&mut self.needs_install) {
                Work::InstallSegments(manifest.list_segments())
            } else {
                self.needs_cleanup = false;
                let listed = manifest.iter_stripes().map(|stripe| stripe.hash());
                Work::RetainStripes(listed.chain(unlisted.into_iter().flatten()).collect())
            };
            context.start_work(self.update_job, Workspace::Live, work);
            self.is_updating = true;
        }
        self.scrub_next_stripe(context, manifest);
    }

    fn scrub_next_stripe(&mut self, context: &mut Context, manifest: &Manifest) {
        let spacing = get_verification_spacing(context, manifest.iter_stripes().len(), self.scrubbed_count);
        if !context.is_due(self.last_scrubbed_at + spacing) {
            return;
        }
        if let Some(hash) = manifest.iter_stripes_after(self.last_scrubbed).next().map(|stripe| stripe.hash()) {
            context.start_work(self.scrub_job, Workspace::Live, Work::VerifyStripe(hash));
            (self.last_scrubbed, self.scrubbed_count) = (hash, self.scrubbed_count + 1);
        }
        self.last_scrubbed_at = context.now;
    }
}
