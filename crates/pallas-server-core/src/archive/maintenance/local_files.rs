//! Keeps the server's own files in step with the committed manifest, and verifies them in turn.

use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::time::Instant;

use super::audit::get_verification_spacing;
use super::jobs::Jobs;
use crate::archive::context::Context;
use crate::archive::effect::{BlockFormat, JobId, Work, WorkError, WorkOutput, Workspace};
use crate::archive::manifest::Manifest;
use crate::archive::status::RestorePolicy;

/// A cleanup lists every file, and no seal starts meanwhile. On a site with many attachments, the next one therefore waits
/// this long for each stripe, unless it frees much or deletes erased values.
const CLEANUP_PAUSE_PER_STRIPE: Duration = Duration::from_millis(5);
const URGENT_CLEANUP_BYTES: u64 = 64 << 20;

pub(super) struct LocalFiles {
    /// The job that installs segments and deletes unlisted files.
    pub update_job: JobId,
    is_updating: bool,
    /// Whether the last update was a [`Work::SetOutlineWriting`].
    is_setting_format: bool,
    needs_install: bool,
    needs_cleanup: bool,
    next_cleanup_at: Instant,
    /// The size of the stripes that have been unlisted since the last cleanup.
    unlisted_bytes: u64,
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
            is_setting_format: false,
            needs_install: false,
            needs_cleanup: true,
            next_cleanup_at: context.now,
            unlisted_bytes: 0,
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

    /// Has the unlisted files deleted as soon as possible.
    pub fn request_cleanup(&mut self) {
        (self.needs_cleanup, self.next_cleanup_at) = (true, Instant::default());
    }

    pub fn add_unlisted_bytes(&mut self, byte_count: u64) {
        self.unlisted_bytes += byte_count;
        if self.unlisted_bytes >= URGENT_CLEANUP_BYTES {
            self.request_cleanup();
        }
    }

    /// After [`WorkError::Damaged`], the caller must have the stripe fetched from the devices.
    pub fn on_finished(&mut self, context: &mut Context, job: JobId, result: Result<WorkOutput, WorkError>) {
        self.is_updating &= job != self.update_job;
        match result {
            Ok(_) => {}
            Err(error) if job == self.update_job => {
                context.record_error("updating the local files", error);
                (self.needs_install, self.needs_cleanup) = (true, true);
                context.state.block_format.take_if(|_| self.is_setting_format);
                self.retry_at = context.now + context.config.retry_delay;
            }
            Err(WorkError::Damaged(_)) => {}
            Err(error) => context.record_error("verifying a local stripe", error),
        }
    }

    /// Files are deleted only while those of the unfinished `jobs` are known, because the manifest does not list them yet.
    pub fn reconcile_files(&mut self, context: &mut Context, manifest: &Manifest, jobs: &Jobs) {
        let format = BlockFormat {
            writes_outlines: manifest.restore_policy == RestorePolicy::OnDemand,
            packs_chunks: context.state.format_level >= FormatLevel::V0_5,
        };
        if !self.is_updating && context.state.block_format.replace(format) != Some(format) {
            context.start_work(self.update_job, Workspace::Live, Work::SetBlockFormat(format));
            (self.is_updating, self.is_setting_format) = (true, true);
        }
        let is_cleanup_due = self.needs_cleanup && context.is_due(self.next_cleanup_at);
        let unlisted = is_cleanup_due.then(|| jobs.list_unlisted_files()).flatten();
        if !self.is_updating && (self.needs_install || unlisted.is_some()) && context.is_due(self.retry_at) {
            let work = if std::mem::take(&mut self.needs_install) {
                Work::InstallSegments(manifest.list_segments())
            } else {
                (self.needs_cleanup, self.unlisted_bytes) = (false, 0);
                if manifest.has_sliced_attachments(context.config) {
                    self.next_cleanup_at =
                        context.now + CLEANUP_PAUSE_PER_STRIPE * manifest.iter_stripes().len() as u32;
                }
                let listed = manifest.iter_stripes().map(|stripe| stripe.hash());
                Work::RetainStripes(listed.chain(unlisted.into_iter().flatten()).collect())
            };
            context.start_work(self.update_job, Workspace::Live, work);
            (self.is_updating, self.is_setting_format) = (true, false);
        }
    }

    /// `is_local` tells whether the server's disk has a stripe.
    pub fn scrub_next_stripe(&mut self, context: &mut Context, manifest: &Manifest, is_local: impl Fn(Hash) -> bool) {
        let spacing = get_verification_spacing(context, manifest.iter_stripes().len(), self.scrubbed_count);
        if !context.is_due(self.last_scrubbed_at + spacing) {
            return;
        }
        if let Some(hash) = manifest.iter_stripes_after(self.last_scrubbed).next().map(|stripe| stripe.hash()) {
            if is_local(hash) {
                context.start_work(self.scrub_job, Workspace::Live, Work::VerifyStripe(hash));
            }
            (self.last_scrubbed, self.scrubbed_count) = (hash, self.scrubbed_count + 1);
        }
        self.last_scrubbed_at = context.now;
    }
}
