//! The sealed history on the devices: its manifest, placement, restore, repair and deletion.
//!
//! [`Archive`] is a part of the server's state machine. It sends [`HolderRequest`]s to devices, hands heavy [`Work`] to
//! the driver, and proposes each new [`ArchiveRoot`] for the register. docs/placement.md describes its policies.

mod coding;
mod config;
mod context;
mod coverage;
mod effect;
mod lost_stripes;
mod maintenance;
mod manifest;
#[cfg(any(test, feature = "simulation"))]
pub mod memory_workspace;
pub mod message;
mod placement;
mod prefetch;
mod pull;
mod readiness;
mod restore;
pub mod status;
mod stripe;
#[cfg(test)]
mod tests;
mod window;
pub mod worker;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::hash::Hash;
use serde::{Deserialize, Serialize};

pub use self::config::ArchiveConfig;
use self::context::Context;
pub use self::effect::*;
use self::maintenance::{Maintenance, UnsealedTail};
pub use self::manifest::{Manifest, Segment};
use self::message::{HolderRequest, HolderResponse};
pub use self::prefetch::Prefetcher;
use self::restore::{Restore, RestorePurpose};
use self::status::HolderStatus;
pub use self::status::{ArchiveStatus, RestoreStatus};
pub use self::stripe::{FragmentId, FragmentLocation, HolderId, Stamp, Stripe, StripeContent};
use crate::ids::{Epoch, LogPoint, Member};
use crate::presence::selection::SetSelector;
use crate::quorum::Ensemble;
use crate::register::RegisterValue;
use crate::time::Instant;

/// The archive's part of the register value. The default is that of a site without history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveRoot {
    pub sealed: LogPoint,
    /// The root of the manifest, or `None` before the first is placed.
    pub manifest: Option<Stripe>,
    /// The proposer's oldest unfinished placement (rule D1).
    pub deletion_floor: Stamp,
}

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

pub struct Archive {
    context: Context,
    epoch: Epoch,
    /// The root of the value that this epoch adopted.
    adopted_root: ArchiveRoot,
    /// The stripes that this epoch's recovery order gives up.
    permitted_losses: BTreeSet<Hash>,
    phase: Phase,
    /// The bytes of fragments that the last complete restore pulled.
    restored_bytes: Option<u64>,
}

impl Archive {
    pub fn new(config: ArchiveConfig, seed: u64) -> Self {
        let context = Context::new(config, seed, JobId::default());
        Self {
            context,
            epoch: Epoch::default(),
            adopted_root: ArchiveRoot::default(),
            phase: Phase::Idle,
            restored_bytes: None,
            permitted_losses: BTreeSet::new(),
        }
    }

    /// Starts to restore `root`, the archive of the adopted value (rule S7). No device is online afterwards.
    pub fn start_epoch(&mut self, now: Instant, epoch: Epoch, root: ArchiveRoot) {
        self.stop_epoch();
        self.context.presence.start_observing(now);
        self.context.tail = UnsealedTail { saved: root.sealed, ..UnsealedTail::default() };
        (self.epoch, self.adopted_root) = (epoch, root);
        self.context.now = now;
        self.start_restore();
    }

    /// Abandons all work. Only the presence statistics carry over to the next epoch.
    pub fn stop_epoch(&mut self) {
        if let Phase::Serving(maintenance) = std::mem::take(&mut self.phase) {
            maintenance.stop(&mut self.context);
        }
        self.permitted_losses.clear();
        self.context.messages.clear();
        self.context.deadline = None;
    }

    /// Returns whether every stripe of the adopted value is verified and in the record store.
    pub fn is_restored(&self) -> bool {
        match &self.phase {
            Phase::Idle | Phase::RestoreFailed { .. } => false,
            Phase::Restoring(restore) => restore.is_complete(),
            Phase::Serving(_) => true,
        }
    }

    /// Starts sealing and deletion. The epoch must have committed a value, and [`Self::is_restored`] must hold.
    pub fn on_serving(&mut self, now: Instant) {
        if let Phase::Restoring(restore) = &self.phase {
            self.restored_bytes = Some(restore.puller.received_bytes());
        }
        let (epoch, root) = (self.epoch, self.adopted_root.clone());
        self.handle_input(now, |context, phase| {
            *phase = match std::mem::take(phase) {
                Phase::Restoring(restore) if restore.is_complete() => {
                    Phase::Serving(Box::new(Maintenance::start(context, epoch, root, *restore)))
                }
                other => other,
            };
        });
    }

    /// Adds a device that has accepted this epoch's certificate.
    pub fn on_online(&mut self, now: Instant, member: Member, name: Arc<str>) {
        self.handle_input(now, |context, phase| {
            context.presence.set_online(now, member, name);
            match phase {
                Phase::Restoring(restore) => restore.puller.on_online(),
                Phase::Serving(maintenance) => maintenance.on_online(context, member.into()),
                Phase::Idle | Phase::RestoreFailed { .. } => {}
            }
        });
    }

    /// Must be called whenever messages to or from `member` may have been lost, because none is sent twice.
    pub fn on_offline(&mut self, now: Instant, member: Member) {
        let holder = member.into();
        self.handle_input(now, |context, phase| {
            context.presence.set_offline(now, holder);
            match phase {
                Phase::Restoring(restore) => restore.puller.on_offline(&context.presence, holder),
                Phase::Serving(maintenance) => maintenance.on_offline(context, holder),
                Phase::Idle | Phase::RestoreFailed { .. } => {}
            }
        });
    }

    /// Has `member` replaced in the voter set and the ensemble, because a write failed or its state regressed.
    pub fn on_member_failed(&mut self, now: Instant, member: Member) {
        self.handle_input(now, |context, phase| {
            context.presence.record_failure(now, member.into());
            if let Phase::Serving(maintenance) = phase {
                maintenance.request_audit(member.into());
            }
        });
    }

    /// Has `member` replaced everywhere and never selected again. Its fragments can still be pulled (rule I4).
    pub fn on_member_revoked(&mut self, now: Instant, member: Member) {
        self.handle_input(now, |context, _| context.presence.record_revocation(member.into()));
    }

    pub fn on_message(&mut self, now: Instant, member: Member, response: HolderResponse) {
        let holder = member.into();
        self.handle_input(now, |context, phase| {
            response
                .free_bytes()
                .into_iter()
                .for_each(|free_bytes| context.presence.set_free_bytes(holder, free_bytes));
            match (phase, response) {
                (_, HolderResponse::Capacity { is_charging, .. }) => context.presence.set_charging(holder, is_charging),
                (Phase::Restoring(restore), HolderResponse::Data { request_id, data }) => {
                    restore.puller.on_data(now, holder, request_id, data.as_ref());
                }
                (Phase::Serving(maintenance), response) => maintenance.on_response(context, holder, response),
                _ => {}
            }
        });
    }

    pub fn on_event(&mut self, now: Instant, event: ArchiveEvent) {
        self.handle_input(now, |context, phase| match (&mut *phase, event) {
            (Phase::Restoring(restore), ArchiveEvent::Finished { job, result }) if job == restore.job => {
                // Once the restore is complete, only the optional presence statistics can still fail.
                if let Err(error) = restore.on_finished(context, result)
                    && !restore.is_complete()
                {
                    context.record_error("restoring", error);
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
            (_, ArchiveEvent::Finished { .. }) => {}
        });
    }

    pub fn on_timer(&mut self, now: Instant) {
        self.handle_input(now, |_, _| {});
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.context.deadline
    }

    pub fn poll_message(&mut self) -> Option<(Member, HolderRequest)> {
        self.context.messages.pop_front()
    }

    pub fn poll_effect(&mut self) -> Option<ArchiveEffect> {
        self.context.effects.pop_front()
    }

    /// Records that the record store has applied the saved log up to `point`, which added `raw_bytes`.
    pub fn on_saved(&mut self, now: Instant, point: LogPoint, raw_bytes: u64) {
        self.handle_input(now, |context, _| context.tail.record_batch(now, point, raw_bytes));
    }

    pub fn request_seal(&mut self, now: Instant) {
        self.handle_input(now, |context, _| context.tail.is_seal_requested = true);
    }

    /// Returns a root to commit. No other follows until [`Self::on_committed`] has been called.
    pub fn take_proposal(&mut self) -> Option<ArchiveRoot> {
        let Phase::Serving(maintenance) = &mut self.phase else { return None };
        maintenance.take_proposal(&self.context)
    }

    /// Records that the root from [`Self::take_proposal`] is committed.
    pub fn on_committed(&mut self, now: Instant) {
        self.handle_input(now, |context, phase| {
            if let Phase::Serving(maintenance) = phase {
                maintenance.on_committed(context);
            }
        });
    }

    /// Records the voters and ensembles of a committed value, which a readiness check takes into account.
    pub fn set_register_value(&mut self, value: &RegisterValue) {
        self.context.quorum_needs = readiness::list_quorum_needs(value);
    }

    /// Returns whether a bulk load needs the log to itself, or the committed manifest still lists lost stripes.
    pub fn is_holding_admission(&self) -> bool {
        matches!(&self.phase, Phase::Serving(maintenance) if maintenance.is_holding_admission() || maintenance.manifest.has_unpublished_losses())
    }

    /// Records that admission is held and every admitted write has been passed to [`Self::on_saved`].
    pub fn on_tail_drained(&mut self, now: Instant) {
        self.handle_input(now, |_, phase| {
            if let Phase::Serving(maintenance) = phase {
                maintenance.on_tail_drained();
            }
        });
    }

    /// Returns the voters that should replace `current`, or `None` to keep them.
    pub fn select_voters(&mut self, now: Instant, current: &[Member]) -> Option<Vec<Member>> {
        let selector = SetSelector { presence: &self.context.presence, now, has_statistics: self.has_statistics() };
        selector.select_voters(current, self.context.config.max_voter_count, &mut self.context.rng)
    }

    /// Returns the ensemble that should replace `current`, or `None` to keep it or if too few devices are online.
    pub fn select_ensemble(&mut self, now: Instant, current: Option<&Ensemble>) -> Option<Ensemble> {
        let (members, max_size) = (current.map_or(&[][..], AsRef::as_ref), self.context.config.max_ensemble_size);
        self.context.presence.ensemble_ranking.update_ranks(now, members, self.context.tail.saved.batch, max_size);
        let selector = SetSelector { presence: &self.context.presence, now, has_statistics: self.has_statistics() };
        selector.select_ensemble(members, max_size, &mut self.context.rng)
    }

    /// Counts the devices from which voters and ensembles are selected.
    pub fn count_eligible_devices(&self) -> usize {
        self.context.presence.count_eligible_devices()
    }

    /// Records that a sample of devices has been pinged, so that the ensemble can be compared with them.
    pub fn start_survey(&mut self, now: Instant) {
        self.context.presence.ensemble_ranking.start_survey(now);
    }

    /// Records how long `member` took to answer a ping.
    pub fn record_round_trip(&mut self, now: Instant, member: Member, round_trip: Duration) {
        self.context.presence.ensemble_ranking.record_round_trip(now, member, round_trip);
    }

    /// Returns the committed manifest, or as much of it as a restore has read.
    pub fn manifest(&self) -> Option<&Manifest> {
        match &self.phase {
            Phase::Idle | Phase::RestoreFailed { .. } => None,
            Phase::Restoring(restore) => Some(&restore.manifest),
            Phase::Serving(maintenance) => Some(&maintenance.manifest),
        }
    }

    pub fn get_status(&self, now: Instant) -> ArchiveStatus {
        let mut status = match &self.phase {
            Phase::Idle | Phase::RestoreFailed { .. } => ArchiveStatus::default(),
            Phase::Restoring(restore) => {
                ArchiveStatus { restore: Some(restore.get_status(&self.context, now)), ..ArchiveStatus::default() }
            }
            Phase::Serving(maintenance) => maintenance.get_status(),
        };
        if let Some(manifest) = self.manifest() {
            status.stored_bytes = manifest.sum_stored_bytes(&manifest.segments);
            (status.segment_count, status.stripe_count) = (manifest.segments.len(), manifest.iter_stripes().len());
        }
        ArchiveStatus { last_error: self.context.last_error.clone(), restored_bytes: self.restored_bytes, ..status }
    }

    /// Returns, for each stripe in log order, how many online devices it can lose. A negative number is a lack of fragments.
    pub fn list_stripe_margins(&self) -> Vec<i32> {
        let stripes = self.manifest().into_iter().flat_map(Manifest::iter_required_stripes);
        stripes.map(|stripe| stripe.compute_margin(|holder| self.context.presence.is_online(holder))).collect()
    }

    /// Returns the name of a device, online or not.
    pub fn get_device_name(&self, member: Member) -> String {
        self.context.presence.get_name(member.into())
    }

    /// Returns one row for each known device.
    pub fn list_holders(&self) -> Vec<HolderStatus> {
        let presence = &self.context.presence;
        let rows = presence.iter().filter(|(_, device)| !device.is_replaced()).map(|(holder, device)| HolderStatus {
            name: device.name.to_string(),
            key: device.member.device_key.to_string(),
            is_online: device.is_online(),
            is_stable: presence.is_stable(device),
            is_lost: presence.is_lost(device),
            availability: presence.get_availability(device),
            absent_seconds: presence.get_absence(device).as_secs(),
            fragment_bytes: self.manifest().map_or(0, |manifest| manifest.get_listed_bytes(holder)),
            free_bytes: device.free_bytes,
        });
        rows.collect()
    }

    fn has_statistics(&self) -> bool {
        matches!(&self.phase, Phase::Restoring(restore) if restore.has_statistics()) || self.is_restored()
    }

    fn start_restore(&mut self) {
        let restore = Restore::start(&mut self.context, self.adopted_root.manifest.clone(), RestorePurpose::Rebuild);
        self.phase = Phase::Restoring(Box::new(restore));
    }

    /// Applies one input at time `now`, then starts whatever has become possible and recomputes the deadline.
    fn handle_input(&mut self, now: Instant, apply: impl FnOnce(&mut Context, &mut Phase)) {
        (self.context.now, self.context.deadline) = (now, None);
        if !matches!(self.phase, Phase::Idle) {
            self.context.presence.advance_time(now);
        }
        apply(&mut self.context, &mut self.phase);
        match &mut self.phase {
            Phase::Idle => {}
            Phase::Restoring(restore) => {
                restore.puller.advance(&mut self.context);
                self.give_up_permitted_stripes();
            }
            Phase::RestoreFailed { retry_at } => {
                if self.context.is_due(*retry_at) {
                    self.start_restore();
                }
            }
            Phase::Serving(maintenance) => maintenance.advance(&mut self.context),
        }
    }
}
