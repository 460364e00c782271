//! The sealed history on the devices: its manifest, placement, restore, repair and deletion.
//!
//! [`Archive`] is a part of the server's state machine. It sends [`HolderRequest`]s to devices, hands heavy [`Work`] to
//! the driver, and proposes each new [`ArchiveRoot`] for the register. docs/architecture.md describes its policies.

mod airtime;
mod coding;
mod config;
mod confirmation;
mod content;
mod context;
mod coverage;
mod effect;
mod erasures;
pub(crate) mod local_manifest;
mod lost_stripes;
mod maintenance;
mod manifest;
#[cfg(any(test, feature = "simulation"))]
mod memory_outlines;
#[cfg(any(test, feature = "simulation"))]
pub mod memory_workspace;
mod placement;
mod prefetch;
mod progress;
mod pull;
mod quarantine;
mod readiness;
mod restore;
mod salvage;
mod site_load;
mod space;
#[cfg(test)]
mod tests;
mod verification;
pub mod worker;

use std::collections::BTreeSet;
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::ids::{Epoch, LogPoint, Member};
use pallas_wire::register::RegisterValue;
pub use pallas_wire::status::archive as status;
use pallas_wire::stripe::{ArchiveRoot, HolderId};
use pallas_wire::time::Instant;

pub use self::config::ArchiveConfig;
use self::content::ContentReader;
pub use self::content::{ContentAvailability, PendingChunk};
use self::context::{Context, SharedState, UnsealedTail};
pub(crate) use self::coverage::{Shortfall, select_needed_holders};
pub use self::effect::*;
use self::maintenance::{Maintenance, is_mobile, iter_pages_without_mobile_copy};
pub use self::manifest::{HolderDigests, Manifest, Page, Segment};
pub use self::prefetch::Prefetcher;
pub(crate) use self::progress::ProgressMeter;
use self::pull::RangeFetcher;
pub(crate) use self::readiness::list_quorum_needs;
pub use self::restore::FullCopyReason;
use self::restore::{Restore, RestorePurpose};
pub use self::salvage::Salvager;
pub(crate) use self::space::{Balances, MAX_DEVICE_BYTES, SpaceLedger, SpaceUse};
pub use self::status::{ArchiveStatus, RestorePolicy, RestoreStatus};
use self::status::{HolderStatus, SpaceStatus};
use crate::link::Link;
use crate::membership::presence::Presence;

/// After this many failures of local work in one restore, the server is unfit to serve (rule S8).
const MAX_RESTORE_FAILURES: u32 = 3;

#[derive(Default)]
enum Phase {
    /// The server has no epoch.
    #[default]
    Idle,
    Restoring(Box<Restore>),
    /// Local work of the restore failed. It starts again, and keeps what is on disk.
    RestoreFailed {
        retry_at: Instant,
    },
    Serving(Box<Maintenance>),
}

impl Phase {
    fn start_restore(context: &mut Context, root: &ArchiveRoot) -> Self {
        Self::Restoring(Box::new(Restore::start(context, root.manifest.clone(), RestorePurpose::Rebuild)))
    }

    fn get_manifest(&self) -> Option<&Manifest> {
        match self {
            Self::Idle | Self::RestoreFailed { .. } => None,
            Self::Restoring(restore) => Some(&restore.manifest),
            Self::Serving(maintenance) => Some(&maintenance.manifest),
        }
    }

    fn pull_needed_stripe(&mut self, context: &mut Context, hash: Hash) {
        match self {
            Self::Restoring(restore) if restore.remote_stripes.contains(&hash) => {
                restore.pull_remote_stripe(context, hash)
            }
            Self::Serving(maintenance) => {
                maintenance.stripe_states.on_stripe_needed(context, &maintenance.manifest, hash)
            }
            _ => {}
        }
    }
}

pub struct Archive {
    config: ArchiveConfig,
    state: SharedState,
    epoch: Epoch,
    /// The root of the value that this epoch adopted.
    adopted_root: ArchiveRoot,
    /// The stripes that a recovery order gives up, until a manifest is committed.
    permitted_losses: BTreeSet<Hash>,
    phase: Phase,
    /// The bytes of fragments that the last complete restore pulled.
    restored_bytes: Option<u64>,
    /// The part of those that this epoch's server had pulled as a candidate.
    pub candidate_bytes: u64,
    pub standby_bytes: u64,
    restore_failure_count: u32,
    salvager: Salvager,
    content_reader: ContentReader,
    range_fetcher: RangeFetcher,
}

impl Archive {
    pub fn new(config: ArchiveConfig, seed: u64) -> Self {
        Self {
            config,
            state: SharedState::new(seed, JobId::default()),
            epoch: Epoch::default(),
            adopted_root: ArchiveRoot::default(),
            phase: Phase::Idle,
            restored_bytes: None,
            candidate_bytes: 0,
            standby_bytes: 0,
            restore_failure_count: 0,
            salvager: Salvager::default(),
            content_reader: ContentReader::default(),
            range_fetcher: RangeFetcher::default(),
            permitted_losses: BTreeSet::new(),
        }
    }

    /// Starts to restore `root`, the archive of the adopted value (rule S7). No device is online afterwards.
    pub fn start_epoch(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        epoch: Epoch,
        root: ArchiveRoot,
    ) {
        self.stop_epoch(now, presence, link);
        presence.start_observing(now);
        self.state.tail = UnsealedTail { saved: root.sealed, ..UnsealedTail::default() };
        (self.epoch, self.adopted_root) = (epoch, root);
        let context = &mut Context { config: &self.config, now, presence, link, state: &mut self.state };
        self.phase = Phase::start_restore(context, &self.adopted_root);
    }

    /// The current epoch, or the last one.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Abandons all work.
    pub fn stop_epoch(&mut self, now: Instant, presence: &mut Presence, link: &mut Link) {
        if let Phase::Serving(maintenance) = std::mem::take(&mut self.phase) {
            maintenance.stop(&mut Context { config: &self.config, now, presence, link, state: &mut self.state });
        }
        self.permitted_losses.clear();
        (self.restore_failure_count, self.salvager, self.state.fetcher) = Default::default();
        (self.state.space, self.state.ledger, self.state.confirmations) = Default::default();
        self.state.messages.clear();
        (self.content_reader, self.range_fetcher, self.state.full_copy_requirement) = Default::default();
        (self.state.erasure_writes, self.state.quarantine.has_erasures) = Default::default();
        self.state.deadline = None;
    }

    /// Returns whether every stripe of the adopted value is verified and in the record store.
    pub fn is_restored(&self) -> bool {
        match &self.phase {
            Phase::Idle | Phase::RestoreFailed { .. } => false,
            Phase::Restoring(restore) => restore.is_complete(),
            Phase::Serving(_) => true,
        }
    }

    /// Keeps this epoch's restore from leaving blocks on the devices. It must directly follow [`Self::start_epoch`].
    pub fn require_full_copy(&mut self, reason: FullCopyReason) {
        self.state.full_copy_requirement = Some(reason);
    }

    /// Returns whether the server serves while some records are only on the devices (rule S12).
    pub fn has_remote_blocks(&self) -> bool {
        matches!(&self.phase, Phase::Serving(maintenance) if maintenance.stripe_states.has_remote_blocks())
    }

    /// Returns the bytes of fragments that the running restore has pulled.
    pub(crate) fn get_received_bytes(&self) -> Option<u64> {
        let Phase::Restoring(restore) = &self.phase else { return None };
        Some(self.state.fetcher.get_fetch(restore.job).received_bytes)
    }

    /// Returns the last error, once this epoch's restore or its seals have failed too often to try again.
    pub fn get_persistent_error(&self) -> Option<String> {
        match &self.phase {
            Phase::Serving(maintenance) => maintenance.disk_failures.get_persistent_error(),
            _ => self.state.last_error.as_ref().filter(|_| self.restore_failure_count >= MAX_RESTORE_FAILURES).cloned(),
        }
    }

    /// Until `end_time`, the size of the tail starts no seal.
    pub fn defer_early_seal(&mut self, end_time: Instant) {
        self.state.early_seal_time = end_time;
    }

    /// Starts sealing and deletion. The epoch must have committed a value, and [`Self::is_restored`] must hold.
    pub fn on_serving(&mut self, now: Instant, presence: &mut Presence, link: &mut Link) {
        if let Some(received_bytes) = self.get_received_bytes() {
            self.restored_bytes = Some(self.candidate_bytes + received_bytes);
        }
        let (epoch, root) = (self.epoch, self.adopted_root.clone());
        let content = std::mem::take(&mut self.content_reader.restored_stripes);
        self.handle_input(now, presence, link, |context, phase| {
            *phase = match std::mem::take(phase) {
                Phase::Restoring(restore) if restore.is_complete() => {
                    let mut maintenance = Box::new(Maintenance::start(context, epoch, root, *restore));
                    for (position, stripe) in &content {
                        maintenance.content.record_logged_stripe(&mut maintenance.manifest, stripe, *position);
                    }
                    content::record_weak_content(context, epoch, &content);
                    Phase::Serving(maintenance)
                }
                other => other,
            };
        });
        if !self.permitted_losses.is_empty() {
            self.request_publication(now, presence, link);
        }
    }

    /// Adds a device that has accepted this epoch's certificate.
    pub fn on_online(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        member: Member,
        name: Arc<str>,
    ) {
        self.state.is_readiness_outdated = true;
        self.state.fetcher.on_online();
        self.handle_input(now, presence, link, |context, phase| {
            context.presence.set_online(now, member, name);
            match phase {
                Phase::Serving(maintenance) => maintenance.on_online(context, context.presence.get_holder_id(member)),
                Phase::Restoring(restore) => restore.verifier.on_online(now),
                _ => {}
            }
        });
    }

    /// Makes `member` the holder of the fragments of `original`, which it was before its store was damaged.
    pub fn transfer_fragments(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        original: Member,
        member: Member,
    ) {
        // The former process may not have timed out yet, or may be a clone.
        let previous = presence.get_device(original.into()).filter(|device| device.is_online());
        let previous = previous.map(|device| (device.member, device.name.clone()));
        previous.iter().for_each(|(previous, _)| self.on_offline(now, presence, link, *previous));
        presence.transfer_holder_id(original, member);
        self.require_confirmation(now, presence, link, member);
        previous.into_iter().for_each(|(previous, name)| self.on_online(now, presence, link, previous, name));
    }

    /// Counts no fragment of `member`, whose store has lost data, until an audit has shown which it still has.
    pub fn require_confirmation(&mut self, now: Instant, presence: &mut Presence, link: &mut Link, member: Member) {
        let holder = presence.get_holder_id(member);
        self.handle_input(now, presence, link, |context, phase| match phase {
            Phase::Serving(maintenance) => maintenance.require_confirmation(context, holder),
            _ => _ = context.state.confirmations.unaudited_holders.insert(holder),
        });
    }

    /// Returns whether `member` has returned while only stable devices hold a part of the manifest. Its older register
    /// value may then be the last that leads to the history after the loss of those devices (rule D3).
    pub(crate) fn must_keep_value(&self, presence: &Presence, member: Member) -> bool {
        let holder = presence.get_holder_id(member);
        let is_online_and_mobile = |holder| presence.is_online(holder) && is_mobile(presence, holder);
        let manifest = match &self.phase {
            Phase::Serving(maintenance) if !maintenance.is_awaiting_repair(self.state.space, holder) => None,
            Phase::Serving(maintenance) => Some(maintenance.get_newest_manifest()),
            _ => self.manifest(),
        };
        is_online_and_mobile(holder)
            && manifest.is_some_and(|manifest| {
                let root = manifest.root.and_then(|hash| manifest.get_stripe(hash));
                root.is_some_and(|root| root.compute_margin(is_online_and_mobile) < 0)
                    || iter_pages_without_mobile_copy(presence, manifest).next().is_some()
            })
    }

    /// Must be called whenever messages to or from `member` may have been lost, because none is sent twice.
    pub fn on_offline(&mut self, now: Instant, presence: &mut Presence, link: &mut Link, member: Member) {
        let holder = presence.get_holder_id(member);
        presence.set_offline(now, holder);
        self.state.is_readiness_outdated = true;
        self.state.fetcher.on_offline(holder);
        self.range_fetcher.on_offline(now, holder);
        self.handle_input(now, presence, link, |_, phase| match phase {
            Phase::Serving(maintenance) => maintenance.on_offline(holder),
            Phase::Restoring(restore) => restore.verifier.on_offline(now, holder),
            _ => {}
        });
    }

    /// Has `member` replaced in the voter set and the ensemble, because a write failed or its state regressed.
    pub fn on_member_failed(&mut self, now: Instant, presence: &mut Presence, link: &mut Link, member: Member) {
        self.handle_input(now, presence, link, |context, phase| {
            context.presence.record_failure(now, context.presence.get_holder_id(member));
            if let Phase::Serving(maintenance) = phase {
                maintenance.request_audit(context.presence.get_holder_id(member));
            }
        });
    }

    /// Has `member` replaced everywhere and never selected again. Its fragments can still be pulled (rule I4).
    pub fn on_member_revoked(&mut self, now: Instant, presence: &mut Presence, link: &mut Link, member: Member) {
        self.handle_input(now, presence, link, |context, _| {
            context.presence.record_revocation(context.presence.get_holder_id(member))
        });
    }

    /// Like [`Self::on_member_revoked`], for every absent device with one of `keys`.
    pub fn on_keys_revoked(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        keys: BTreeSet<PublicKey>,
    ) {
        self.state.is_readiness_outdated = true;
        self.handle_input(now, presence, link, |context, _| context.presence.set_revoked_keys(keys));
    }

    pub fn on_message(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        member: Member,
        response: HolderResponse,
    ) {
        let holder = presence.get_holder_id(member);
        if let HolderResponse::Rows { request_id, extracts, .. } = response {
            let context = &mut Context { config: &self.config, now, presence, link, state: &mut self.state };
            self.range_fetcher.on_rows(context, holder, request_id, extracts);
            return self.on_timer(now, presence, link);
        } else if let HolderResponse::Data { request_id, data } = &response {
            self.state.fetcher.on_data(now, &mut link.scheduler, holder, *request_id, data.as_ref());
        } else if let HolderResponse::Inventory { start, fragments, next, .. } = &response {
            self.state.fetcher.on_inventory(now, holder, *start, fragments, *next);
            if self.state.quarantine.has_erasures {
                self.state.quarantine.salvage_stripes =
                    self.salvager.list_source_stripes(&self.state.quarantine.branches);
                let stripes = self.state.quarantine.salvage_stripes.as_mut();
                stripes.into_iter().for_each(|stripes| stripes.extend(self.content_reader.iter_hashes()));
            }
        }
        self.handle_input(now, presence, link, |context, phase| {
            response
                .free_bytes()
                .into_iter()
                .for_each(|free_bytes| context.presence.set_free_bytes(holder, free_bytes));
            match (phase, response) {
                (_, HolderResponse::Capacity { tail_free_bytes, is_charging, .. }) => {
                    context.presence.set_tail_free_bytes(holder, tail_free_bytes);
                    context.presence.set_charging(holder, is_charging);
                }
                (Phase::Serving(maintenance), response) => maintenance.on_response(context, holder, response),
                (Phase::Restoring(restore), response) => restore.verifier.on_response(now, holder, &response),
                _ => {}
            }
        });
    }

    pub fn on_event(&mut self, now: Instant, presence: &mut Presence, link: &mut Link, event: ArchiveEvent) {
        if let ArchiveEvent::Finished { job, result: Ok(output) } = &event {
            self.state.fetcher.on_finished(*job, output);
        }
        let event = match event {
            ArchiveEvent::Finished { job, result } if self.salvager.owns_job(job) => {
                let context = &mut Context { config: &self.config, now, presence, link, state: &mut self.state };
                self.salvager.on_finished(context, job, result);
                return self.on_timer(now, presence, link);
            }
            ArchiveEvent::Finished { job, result } if self.content_reader.owns_job(job) => {
                let context = &mut Context { config: &self.config, now, presence, link, state: &mut self.state };
                self.content_reader.on_finished(context, result, matches!(self.phase, Phase::Serving(_)));
                return self.on_timer(now, presence, link);
            }
            ArchiveEvent::Finished { job, result } if self.range_fetcher.owns_job(job) => {
                let context = &mut Context { config: &self.config, now, presence, link, state: &mut self.state };
                self.range_fetcher.on_finished(context, job, result);
                return self.on_timer(now, presence, link);
            }
            ArchiveEvent::RangesNeeded(ranges, urgency) if self.manifest().is_some() => {
                self.range_fetcher.add_ranges(ranges, urgency);
                return self.on_timer(now, presence, link);
            }
            event => event,
        };
        let (branch, sealed_position) = (self.epoch.branch(), self.adopted_root.sealed.write);
        self.handle_input(now, presence, link, |context, phase| match (&mut *phase, event) {
            (Phase::Restoring(restore), ArchiveEvent::Finished { job, result }) if job == restore.job => {
                // Once the restore is complete, only the optional presence statistics can still fail.
                if let Err(error) = restore.on_finished(context, result)
                    && !restore.is_complete()
                {
                    if matches!(error, WorkError::DiskFull(_))
                        && restore.has_safe_margin(&context.state.fetcher, context.presence)
                    {
                        context.state.full_copy_requirement = Some(FullCopyReason::DiskFull);
                        let stripes = restore.manifest.iter_stripes().map(|stripe| stripe.hash()).collect();
                        context.start_work(
                            job,
                            Workspace::Live,
                            Work::DeleteOlderCopy { branch, sealed_position, stripes },
                        );
                    }
                    context.record_error("restoring", error);
                    context.state.fetcher.end_fetch(job);
                    *phase = Phase::RestoreFailed { retry_at: now + context.config.retry_delay };
                }
            }
            (Phase::Serving(maintenance), ArchiveEvent::Finished { job, result }) => {
                maintenance.on_finished(context, job, result)
            }
            (Phase::Serving(maintenance), ArchiveEvent::Requested { request, body }) => {
                if let Err(error) = maintenance.on_request(context, request, body) {
                    context.send_reply(request, Err(error));
                }
            }
            (_, ArchiveEvent::Requested { request, .. }) => context.send_reply(request, Err(AdminError::NotServing)),
            (phase, ArchiveEvent::StripeNeeded(hash)) => phase.pull_needed_stripe(context, hash),
            (_, ArchiveEvent::Finished { .. } | ArchiveEvent::RangesNeeded(..)) => {}
        });
    }

    pub fn on_timer(&mut self, now: Instant, presence: &mut Presence, link: &mut Link) {
        self.handle_input(now, presence, link, |_, _| {});
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.state.deadline
    }

    pub fn poll_message(&mut self) -> Option<(Member, HolderRequest)> {
        self.state.messages.pop_front()
    }

    pub fn poll_effect(&mut self) -> Option<ArchiveEffect> {
        self.state.effects.pop_front()
    }

    /// Records that the record store has applied the saved log up to `point`, which added `raw_bytes`.
    pub fn on_saved(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        point: LogPoint,
        raw_bytes: u64,
    ) {
        self.handle_input(now, presence, link, |context, _| context.state.tail.record_batch(now, point, raw_bytes));
    }

    pub fn saved_point(&self) -> LogPoint {
        self.state.tail.saved
    }

    pub(crate) fn ledger_mut(&mut self) -> &mut SpaceLedger {
        &mut self.state.ledger
    }

    /// Returns the most that the admitted writes still have to place, before erasure coding.
    pub fn sum_unsealed_bytes(&self) -> u64 {
        self.state.ledger.sum_unsealed_bytes()
    }

    pub(crate) fn compute_balances(&self, presence: &Presence) -> Balances<'_> {
        Balances::new(&self.config, presence, self.manifest().unwrap_or(&Manifest::default()), &self.state.ledger)
    }

    /// See [`Balances::can_seal_admitted_writes`]. A server that is not serving has admitted no write.
    pub(crate) fn can_seal_admitted_writes(
        &self,
        presence: &Presence,
        get_lost_bytes: impl Fn(HolderId) -> u64,
    ) -> bool {
        let Phase::Serving(maintenance) = &self.phase else { return true };
        !self.state.ledger.has_reservations()
            || self
                .compute_balances(presence)
                .can_seal_admitted_writes(|holder| maintenance.sum_garbage_bytes(holder) + get_lost_bytes(holder))
    }

    pub(crate) fn has_temporary_fragments(&self) -> bool {
        matches!(&self.phase, Phase::Serving(maintenance) if maintenance.has_temporary_fragments())
    }

    /// Records the state of the space budget, which jobs and readiness checks take into account.
    pub(crate) fn set_space_status(&mut self, status: SpaceStatus) {
        self.state.space = Some(status);
    }

    pub fn get_space_status(&self) -> Option<SpaceStatus> {
        self.state.space
    }

    pub fn request_seal(&mut self, now: Instant, presence: &mut Presence, link: &mut Link) {
        self.handle_input(now, presence, link, |context, _| context.state.tail.is_seal_requested = true);
    }

    /// Returns a root to commit. No other follows until [`Self::on_committed`] has been called.
    pub fn take_proposal(&mut self, now: Instant, presence: &mut Presence, link: &mut Link) -> Option<ArchiveRoot> {
        let Phase::Serving(maintenance) = &mut self.phase else { return None };
        maintenance.take_proposal(&Context { config: &self.config, now, presence, link, state: &mut self.state })
    }

    /// Records that the root from [`Self::take_proposal`] is committed.
    pub fn on_committed(&mut self, now: Instant, presence: &mut Presence, link: &mut Link) {
        self.permitted_losses.clear();
        self.handle_input(now, presence, link, |context, phase| {
            if let Phase::Serving(maintenance) = phase {
                maintenance.on_committed(context);
            }
        });
    }

    /// Records the voters and ensembles of a committed value, which a readiness check takes into account.
    pub fn set_register_value(&mut self, value: &RegisterValue) {
        self.state.is_readiness_outdated = true;
        self.state.quarantine.branches.clone_from(&value.branches);
        self.state.branch_start_epoch = value.loss_reports.last().map(|report| report.epoch).unwrap_or_default();
        self.state.quorum_needs = readiness::list_quorum_needs(value);
        self.state.format_level = value.membership.format_level;
        self.state.key_id = value.membership.get_key_id();
    }

    pub(crate) fn get_rekey_progress(&self) -> maintenance::RekeyProgress {
        let Phase::Serving(maintenance) = &self.phase else { return Default::default() };
        maintenance.rekeyer.get_progress(self.state.key_id)
    }

    /// Returns the committed level, which bounds the formats that may be written (rule U2).
    pub fn get_format_level(&self) -> FormatLevel {
        self.state.format_level
    }

    /// Records the `names` of the running servers that could not rebuild the site.
    pub fn set_outdated_servers(&mut self, names: Vec<Arc<str>>) {
        self.state.is_readiness_outdated |= names != self.state.outdated_servers;
        self.state.outdated_servers = names;
    }

    /// Returns whether a bulk load needs the log to itself, or the committed manifest predates the loss of stripes.
    pub fn is_holding_admission(&self) -> bool {
        matches!(&self.phase, Phase::Serving(maintenance) if maintenance.is_holding_admission()
            || !self.permitted_losses.is_empty()
            // The origins of a restored tail must be admitted before its seal.
            || self.has_weak_content() && self.state.min_seal_time == Instant::default())
    }

    /// Records that admission is held and every admitted write has been passed to [`Self::on_saved`].
    pub fn on_tail_drained(&mut self, now: Instant, presence: &mut Presence, link: &mut Link) {
        self.handle_input(now, presence, link, |_, phase| {
            if let Phase::Serving(maintenance) = phase {
                maintenance.on_tail_drained();
            }
        });
    }

    /// Returns the committed manifest, or as much of it as a restore has read.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.phase.get_manifest()
    }

    pub fn get_status(&self, now: Instant, presence: &Presence) -> ArchiveStatus {
        let mut status = match &self.phase {
            Phase::Idle | Phase::RestoreFailed { .. } => ArchiveStatus::default(),
            Phase::Restoring(restore) => ArchiveStatus {
                restore: Some(restore.get_status(&self.state.fetcher, presence, now)),
                ..ArchiveStatus::default()
            },
            Phase::Serving(maintenance) => maintenance.get_status(now, &self.state.fetcher, presence),
        };
        if let Some(manifest) = self.manifest() {
            status.stored_bytes = manifest.sum_stored_bytes(&manifest.segments);
            status.manifest_bytes = manifest.sum_metadata_bytes();
            status.restore_policy = self.is_root_read().then_some(manifest.restore_policy);
            status.undigested_bytes = manifest.sum_undigested_bytes();
            (status.segment_count, status.stripe_count) = (manifest.segments.len(), manifest.iter_stripes().len());
        }
        ArchiveStatus {
            last_error: self.state.last_error.clone(),
            restored_bytes: self.restored_bytes,
            standby_bytes: self.standby_bytes,
            space: self.state.space,
            ..status
        }
    }

    /// Returns, for each stripe in log order, how many online devices it can lose. A negative number is a lack of fragments.
    /// It omits the attachments if they are too many to read at once. The margin of a readiness report includes them.
    pub fn list_stripe_margins(&self, presence: &Presence) -> Vec<i32> {
        let stripes = self.manifest().into_iter().flat_map(|manifest| manifest.iter_unsliced_stripes(&self.config));
        stripes.map(|stripe| stripe.compute_margin(|holder| presence.is_online(holder))).collect()
    }

    /// Returns one row for each known device.
    pub fn list_holders(&self, presence: &Presence, link: &Link) -> Vec<HolderStatus> {
        let rows = presence.iter().filter(|(_, device)| !device.is_replaced()).map(|(holder, device)| HolderStatus {
            name: device.name.to_string(),
            key: device.member.device_key.to_string(),
            is_online: device.is_online(),
            is_stable: presence.is_stable(device),
            is_lost: presence.is_lost(device),
            availability: presence.get_availability(device),
            absent_seconds: presence.estimate_real_absence(device).0,
            absence_bound: presence.estimate_real_absence(device).1,
            fragment_bytes: self.manifest().map_or(0, |manifest| manifest.get_listed_bytes(holder)),
            free_bytes: device.free_bytes,
            link_bits_per_second: link.costs.get_bit_rate(holder),
            release: None,
        });
        rows.collect()
    }

    /// Returns whether the presence statistics of the previous epochs have been read, or do not exist.
    pub fn has_statistics(&self) -> bool {
        matches!(&self.phase, Phase::Restoring(restore) if restore.has_statistics()) || self.is_restored()
    }

    /// Applies one input at time `now`, then starts whatever has become possible and recomputes the deadline.
    fn handle_input(
        &mut self,
        now: Instant,
        presence: &mut Presence,
        link: &mut Link,
        apply: impl FnOnce(&mut Context, &mut Phase),
    ) {
        self.state.deadline = None;
        if !matches!(self.phase, Phase::Idle) {
            presence.advance_time(now);
        }
        let context = &mut Context {
            config: &self.config,
            now,
            presence: &mut *presence,
            link: &mut *link,
            state: &mut self.state,
        };
        apply(context, &mut self.phase);
        if let Some(manifest) = self.phase.get_manifest() {
            for hash in self.range_fetcher.run_due_work(context, manifest, matches!(self.phase, Phase::Serving(_))) {
                // The stripe may have arrived since the request for its section, and would then count as damaged.
                if !matches!(&self.phase, Phase::Serving(maintenance) if maintenance.stripe_states.create_local_filter()(hash))
                {
                    self.phase.pull_needed_stripe(context, hash);
                }
            }
        }
        context.run_fetcher();
        self.salvager.run_due_work(context);
        match &mut self.phase {
            Phase::Idle => {}
            Phase::Restoring(restore) => {
                restore.record_progress(context);
                lost_stripes::skip_permitted_stripes(context, restore, &self.permitted_losses);
                restore.reread_blocked_stripes(context);
                restore.verify_remote_stripes(context);
            }
            Phase::RestoreFailed { retry_at } => {
                if context.is_due(*retry_at) {
                    self.restore_failure_count += 1;
                    self.phase = Phase::start_restore(context, &self.adopted_root);
                }
            }
            Phase::Serving(maintenance) => maintenance.run_due_work(context),
        }
        if context.state.fetcher.has_new_stripes() {
            context.run_fetcher();
        }
    }
}
