//! Restores the stripes of attachments while the server already serves records. See [`crate::archive::ArchiveConfig`].

use std::collections::{BTreeMap, BTreeSet};

use pallas_codec::hash::Hash;
use pallas_wire::time::Instant;

use crate::archive::context::Context;
use crate::archive::coverage::name_needed_devices;
use crate::archive::effect::{JobId, LocalInventory, Work, WorkError, WorkOutput, Workspace};
use crate::archive::manifest::Manifest;
use crate::archive::pull::Puller;
use crate::archive::status::DeferredStatus;
use crate::link::Class;
use crate::membership::presence::Presence;

/// Few enough that a stripe which a read needs does not wait long for the disk or the link.
const MAX_ACTIVE_STRIPES: usize = 16;

/// The chunks of an attachment are listed one after another, and are read in that order.
const READ_AHEAD_STRIPES: usize = 8;

pub(super) struct DeferredRestore {
    pub job: JobId,
    pub puller: Puller,
    local: LocalInventory,
    /// The stripes that are not started, by their index in the order of the manifest.
    queued: BTreeMap<usize, Hash>,
    /// The index of each stripe that is not yet verified.
    pending: BTreeMap<Hash, usize>,
    active: BTreeSet<Hash>,
    retry_at: Instant,
}

impl DeferredRestore {
    /// Returns `None` if there are no `hashes`.
    pub fn start(context: &mut Context, hashes: Vec<Hash>, local: LocalInventory) -> Option<Self> {
        let job = (!hashes.is_empty()).then(|| context.allocate_job())?;
        let pending: BTreeMap<Hash, usize> = hashes.into_iter().zip(0..).collect();
        Some(Self {
            job,
            puller: Puller::new(context.now, job, Workspace::Live, Class::Maintenance),
            local,
            queued: pending.iter().map(|(&hash, &index)| (index, hash)).collect(),
            pending,
            active: BTreeSet::new(),
            retry_at: context.now,
        })
    }

    pub fn is_complete(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn is_pending(&self, hash: Hash) -> bool {
        self.pending.contains_key(&hash)
    }

    /// Restores the stripe `hash`, and the next few, before all others.
    pub fn prioritize_stripe(&mut self, context: &mut Context, manifest: &Manifest, hash: Hash) {
        let Some(&index) = self.pending.get(&hash) else { return };
        let next_stripes = self.queued.extract_if(index..index + READ_AHEAD_STRIPES, |_, _| true);
        let hashes: Vec<Hash> = next_stripes.map(|(_, hash)| hash).collect();
        self.puller.prioritize_stripes(hashes.iter().copied());
        self.puller.prioritize_stripes([hash]);
        hashes.into_iter().for_each(|hash| self.start_stripe(context, manifest, hash));
    }

    pub fn on_manifest_changed(&mut self, manifest: &Manifest) {
        self.puller.refresh_blocked_stripes(manifest).into_iter().for_each(|hash| self.finish_stripe(hash));
    }

    pub fn on_finished(&mut self, context: &mut Context, manifest: &Manifest, result: Result<WorkOutput, WorkError>) {
        match result {
            Ok(WorkOutput::Decoded(hash)) => {
                self.puller.on_decoded(hash);
                context.start_work(self.job, Workspace::Live, Work::IngestStripe(hash));
            }
            Ok(WorkOutput::Incomplete { hash, kept_indexes }) => self.puller.on_incomplete(hash, kept_indexes),
            Ok(WorkOutput::Verified(hash)) => self.finish_stripe(hash),
            Ok(_) => {}
            Err(WorkError::Damaged(hash)) if self.active.contains(&hash) => self.start_stripe(context, manifest, hash),
            Err(error) => {
                // The error names no stripe, so all active ones start again under a new job.
                context.record_error("restoring attachments", error);
                self.queued
                    .extend(std::mem::take(&mut self.active).into_iter().map(|hash| (self.pending[&hash], hash)));
                self.job = context.allocate_job();
                self.puller = Puller::new(context.now, self.job, Workspace::Live, Class::Maintenance);
                self.retry_at = context.now + context.config.retry_delay;
            }
        }
    }

    pub fn run_due_work(&mut self, context: &mut Context, manifest: &Manifest) {
        // Stripes that wait for absent devices must not hold up the others.
        let max_active_count = MAX_ACTIVE_STRIPES + self.puller.blocked_count();
        while self.active.len() < max_active_count
            && let Some((_, hash)) = self.queued.first_key_value()
            && context.is_due(self.retry_at)
            && (self.local.stripes.contains(hash) || context.is_due(context.state.drained_at))
            && let Some((_, hash)) = self.queued.pop_first()
        {
            self.start_stripe(context, manifest, hash);
        }
        self.puller.send_requests(context);
    }

    /// Lists the stripes that the online devices cannot complete, once no other is being pulled.
    pub fn list_blocked_hashes(&self, presence: &Presence) -> BTreeSet<Hash> {
        let blocked = BTreeSet::from_iter(self.puller.list_shortfalls(presence).into_keys());
        if self.pending.keys().all(|hash| blocked.contains(hash)) { blocked } else { BTreeSet::new() }
    }

    pub fn get_status(&self, presence: &Presence) -> DeferredStatus {
        let shortfalls: Vec<_> = self.puller.list_shortfalls(presence).into_values().collect();
        DeferredStatus {
            remaining_stripe_count: self.pending.len(),
            needed_devices: name_needed_devices(presence, &shortfalls),
        }
    }

    fn start_stripe(&mut self, context: &mut Context, manifest: &Manifest, hash: Hash) {
        // An erasure may have removed it.
        let Some(stripe) = manifest.get_stripe(hash) else { return self.finish_stripe(hash) };
        self.active.insert(hash);
        if self.local.stripes.remove(&hash) {
            context.start_work(self.job, Workspace::Live, Work::IngestStripe(hash));
        } else {
            self.puller.add_stripe(stripe.clone(), Vec::new());
        }
    }

    fn finish_stripe(&mut self, hash: Hash) {
        self.active.remove(&hash);
        self.pending.remove(&hash);
    }
}
