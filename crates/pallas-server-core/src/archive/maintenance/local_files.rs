//! Keeps the server's own files in step with the committed manifest, and replaces damaged ones from the devices.

use std::collections::BTreeSet;

use pallas_codec::hash::Hash;
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;

use super::audit::get_verification_spacing;
use crate::archive::context::Context;
use crate::archive::effect::{JobId, Work, WorkError, WorkOutput, Workspace};
use crate::archive::manifest::Manifest;
use crate::archive::pull::Puller;
use crate::link::Class;

pub(super) struct LocalFiles {
    /// The job that installs segments and deletes unlisted files.
    pub update_job: JobId,
    is_updating: bool,
    needs_install: bool,
    needs_cleanup: bool,
    retry_at: Instant,
    /// The job that verifies and pulls stripes.
    scrub_job: JobId,
    pub puller: Puller,
    /// The stripes that `puller` has.
    damaged: BTreeSet<Hash>,
    /// Whether the holders of those stripes may have changed.
    is_puller_stale: bool,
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
            puller: create_puller(context, scrub_job),
            damaged: BTreeSet::new(),
            is_puller_stale: false,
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

    /// Returns whether the file of the stripe `hash` is known to be damaged, and not yet replaced.
    pub fn is_damaged(&self, hash: Hash) -> bool {
        self.damaged.contains(&hash)
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        job == self.update_job || job == self.scrub_job
    }

    pub fn on_manifest_changed(&mut self, have_segments_changed: bool) {
        self.needs_install |= have_segments_changed;
        self.needs_cleanup = true;
        self.is_puller_stale = true;
    }

    pub fn replace_damaged_stripe(&mut self, manifest: &Manifest, hash: Hash) {
        if let Some(stripe) = manifest.get_stripe(hash)
            && self.damaged.insert(hash)
        {
            RareState::LocalStripeReplaced.record();
            tracing::warn!(stripe = %hash, "replacing a damaged local stripe from the devices");
            self.puller.add_stripe(stripe.clone(), Vec::new());
        }
    }

    pub fn on_finished(&mut self, context: &mut Context, job: JobId, result: Result<WorkOutput, WorkError>) {
        self.is_updating &= job != self.update_job;
        match result {
            Ok(WorkOutput::Decoded(hash)) => {
                self.puller.on_decoded(hash);
                self.damaged.remove(&hash);
            }
            Ok(WorkOutput::Incomplete { hash, kept_indexes }) => self.puller.on_incomplete(hash, kept_indexes),
            Ok(_) => {}
            Err(error) if job == self.update_job => {
                context.record_error("updating the local files", error);
                (self.needs_install, self.needs_cleanup) = (true, true);
                self.retry_at = context.now + context.config.retry_delay;
            }
            Err(WorkError::Damaged(_)) => {}
            Err(error) => {
                // The next scrub finds the stripes again that the old puller had.
                context.record_error("replacing a local stripe", error);
                self.puller = create_puller(context, self.scrub_job);
                self.damaged.clear();
            }
        }
    }

    /// Files are deleted only if `has_unfinished_jobs` is false, because the manifest does not list theirs yet.
    pub fn reconcile_files(&mut self, context: &mut Context, manifest: &Manifest, has_unfinished_jobs: bool) {
        let may_clean_up = self.needs_cleanup && !has_unfinished_jobs;
        if !self.is_updating && (self.needs_install || may_clean_up) && context.is_due(self.retry_at) {
            let work = if std::mem::take(&mut self.needs_install) {
                Work::InstallSegments(manifest.list_segments())
            } else {
                self.needs_cleanup = false;
                Work::RetainStripes(manifest.iter_stripes().map(|stripe| stripe.hash()).collect())
            };
            context.start_work(self.update_job, Workspace::Live, work);
            self.is_updating = true;
        }
        if std::mem::take(&mut self.is_puller_stale) {
            for hash in self.puller.refresh_blocked_stripes(manifest) {
                self.damaged.remove(&hash);
            }
        }
        self.scrub_next_stripe(context, manifest);
        self.puller.send_requests(context);
    }

    fn scrub_next_stripe(&mut self, context: &mut Context, manifest: &Manifest) {
        let spacing = get_verification_spacing(context, manifest.iter_stripes().len(), self.scrubbed_count);
        if !context.is_due(self.last_scrubbed_at + spacing) {
            return;
        }
        let hashes = || manifest.iter_stripes().map(|stripe| stripe.hash());
        if let Some(hash) = hashes().find(|&hash| hash > self.last_scrubbed).or_else(|| hashes().next()) {
            context.start_work(self.scrub_job, Workspace::Live, Work::VerifyStripe(hash));
            (self.last_scrubbed, self.scrubbed_count) = (hash, self.scrubbed_count + 1);
        }
        self.last_scrubbed_at = context.now;
    }
}

fn create_puller(context: &Context, job: JobId) -> Puller {
    Puller::new(context.now, job, Workspace::Live, Class::Maintenance)
}
