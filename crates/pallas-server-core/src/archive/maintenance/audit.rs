//! Audits: each device in turn verifies and lists its fragments, and the server compares the list with the manifest.
//!
//! A listed fragment that is missing or corrupt is unlisted, so that repair replaces it. A fragment that is not listed
//! is deleted: it is left over from an abandoned placement or from an earlier server. It stays while its stripe,
//! or the device, may depend on it (rule D3).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::Epoch;
use pallas_wire::register::Version;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::stripe::{FragmentId, FragmentLocation, HolderId, Stamp};
use pallas_wire::time::Instant;

use super::arrivals::Arrivals;
use super::edit::Edit;
use super::garbage::{DeletionGuard, Garbage};
use crate::archive::context::Context;
use crate::archive::effect::JobId;
use crate::archive::manifest::Manifest;

const PAGE_TIMEOUT: Duration = Duration::from_secs(60);
/// Repair waits at most this long for the first audits after a forced recovery.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);
/// An audit reads this multiple of `slice_stripe_count` at once, because it only compares holder ids.
const SLICE_MULTIPLE: usize = 4;
const SLICE_INTERVAL: Duration = Duration::from_millis(2);
/// The first pass of an epoch is this much faster, so that a server that is off at night completes one every day.
const FIRST_PASS_SPEEDUP: u32 = 4;

/// Returns the time between two verifications of a pass over `item_count` items, after `verified_count` in this epoch.
pub(super) fn get_verification_spacing(context: &Context, item_count: usize, verified_count: usize) -> Duration {
    let speedup = if verified_count < item_count { FIRST_PASS_SPEEDUP } else { 1 };
    context.config.audit_interval / item_count.max(1) as u32 / speedup
}

/// One page of a device's fragments.
pub(super) struct Inventory {
    pub holder: HolderId,
    pub start: FragmentId,
    pub fragments: Vec<(FragmentId, Stamp)>,
    pub next: Option<FragmentId>,
}

struct Audit {
    holder: HolderId,
    /// The fragments that were listed before the first page was requested, and that no page has shown yet.
    unseen: BTreeSet<FragmentId>,
    /// While `unseen` is being collected: the first stripe of the next slice, and when that is due.
    next_slice: Option<(Hash, Instant)>,
    /// False while the holder awaits the repair that replaces its unlisted fragments.
    may_delete: bool,
    page_start: FragmentId,
    expires_at: Instant,
}

pub(super) struct Auditor {
    epoch: Epoch,
    current: Option<Audit>,
    audited_at: BTreeMap<HolderId, Instant>,
    /// Audited as soon as they are online.
    suspects: BTreeSet<HolderId>,
    last_started_at: Instant,
    /// The number of audits that the schedule has started in this epoch.
    scheduled_count: usize,
    has_suspected_all: bool,
    /// The holders to audit again once all jobs below this id have ended, because those may list lost fragments.
    repeated_audits: BTreeMap<HolderId, JobId>,
    suspects_new_devices: bool,
    /// The states whose fragments the audits so far could delete.
    released_states: Vec<Version>,
}

impl Auditor {
    pub fn new(context: &mut Context, epoch: Epoch, manifest: &Manifest) -> Self {
        // A forced recovery may have adopted an old manifest, whose fragments the devices had deleted since.
        let stripes = manifest.iter_stripes().filter(|_| epoch.branch() != 0);
        let holders = stripes.flat_map(|stripe| &stripe.locations).map(|location| location.holder);
        context.state.confirmations.unaudited_holders.extend(holders);
        Self {
            epoch,
            current: None,
            audited_at: BTreeMap::new(),
            suspects: BTreeSet::new(),
            last_started_at: context.now,
            scheduled_count: 0,
            has_suspected_all: false,
            repeated_audits: BTreeMap::new(),
            suspects_new_devices: false,
            released_states: Vec::new(),
        }
    }

    /// Stops counting the fragments of `holder` until an audit that starts after this call has shown them.
    pub fn require_confirmation(&mut self, context: &mut Context, holder: HolderId) {
        context.state.confirmations.unaudited_holders.insert(holder);
        context.state.is_readiness_outdated = true;
        self.current.take_if(|audit| audit.holder == holder);
    }

    /// Requires a confirmation of each holder that has failed to send a fragment to the fetch of `job`.
    pub fn confirm_faulty_holders(&mut self, context: &mut Context, job: JobId) {
        for holder in context.state.fetcher.get_fetch(job).faulty_holders.clone() {
            self.require_confirmation(context, holder);
        }
    }

    /// Has `holder` confirm its fragments again once the unfinished jobs have listed theirs.
    pub fn repeat_after_jobs(&mut self, context: &Context, holder: HolderId) {
        self.repeated_audits.insert(holder, context.next_job());
    }

    /// Returns whether online holders are about to be confirmed, so that a count of their fragments should wait.
    pub fn is_confirming_holders(&self, context: &mut Context) -> bool {
        self.find_unaudited_holder(context).is_some()
            && !context.is_due(context.state.drained_at + CONFIRMATION_TIMEOUT)
    }

    pub fn find_unaudited_holder(&self, context: &Context) -> Option<HolderId> {
        let holders = context.state.confirmations.unaudited_holders.iter().copied();
        let online = holders.filter(|&holder| context.presence.is_online(holder));
        online.min_by_key(|holder| self.audited_at.get(holder))
    }

    pub fn add_suspects(&mut self, holders: &BTreeSet<HolderId>) {
        self.suspects.extend(holders);
    }

    /// Audits every device promptly, once in an epoch, to free the fragments that earlier servers left unlisted.
    pub fn suspect_all_once(&mut self, context: &Context) {
        if !std::mem::replace(&mut self.has_suspected_all, true) {
            self.suspect_all(context);
        }
    }

    /// Forgets the missing fragments that `manifest` has unlisted, because repair may place them on the same holder.
    pub fn on_committed(&mut self, context: &mut Context, manifest: &Manifest, floor: Stamp) {
        let missing_fragments = &mut context.state.confirmations.missing_fragments;
        missing_fragments.retain(|&holder, ids| ids.iter().any(|&id| manifest.is_listed(holder, id)));
        for (holder, _) in Vec::from_iter(self.repeated_audits.extract_if(.., |_, job| job.0 <= floor.placement)) {
            self.require_confirmation(context, holder);
        }
    }

    pub fn suspect_all(&mut self, context: &Context) {
        self.suspects.extend(context.presence.iter().map(|(holder, _)| holder));
        self.suspects_new_devices = true;
    }

    pub fn on_online(&mut self, holder: HolderId) {
        self.suspects.extend((self.suspects_new_devices && !self.audited_at.contains_key(&holder)).then_some(holder));
    }

    pub fn on_offline(&mut self, holder: HolderId) {
        self.suspects.extend(self.current.take_if(|audit| audit.holder == holder).map(|_| holder));
    }

    pub fn start_due_audits(&mut self, context: &mut Context, manifest: &Manifest, arrivals: &Arrivals) {
        if !context.state.quarantine.iter_released_states().eq(&self.released_states) {
            self.released_states = context.state.quarantine.iter_released_states().copied().collect();
            self.suspect_all(context);
        }
        self.current.take_if(|audit| context.is_due(audit.expires_at));
        if self.current.is_none()
            && let Some(holder) = self.select_holder(context, arrivals)
        {
            self.audited_at.insert(holder, context.now);
            let may_delete = !arrivals.is_awaiting_repair(context.state.space, holder);
            self.suspects.extend((!may_delete).then_some(holder));
            self.current = Some(Audit {
                holder,
                unseen: BTreeSet::new(),
                next_slice: Some((Hash::default(), context.now)),
                may_delete,
                page_start: FragmentId::default(),
                expires_at: context.now + PAGE_TIMEOUT,
            });
        }
        self.collect_listed_fragments(context, manifest);
    }

    /// Reads the next slice of `manifest`, and requests the holder's first page after the last.
    fn collect_listed_fragments(&mut self, context: &mut Context, manifest: &Manifest) {
        let Some(audit) = &mut self.current else { return };
        let Some((start, _)) = audit.next_slice.filter(|&(_, time)| context.is_due(time)) else { return };
        let mut stripes = manifest.iter_stripes_from(start);
        for stripe in stripes.by_ref().take(SLICE_MULTIPLE * context.config.slice_stripe_count) {
            let locations = stripe.locations.iter().filter(|location| location.holder == audit.holder);
            audit.unseen.extend(locations.map(|location| stripe.get_fragment_id(location.index)));
        }
        audit.next_slice = stripes.next().map(|stripe| (stripe.hash(), context.now + SLICE_INTERVAL));
        match self.current.take_if(|audit| audit.next_slice.is_none()) {
            Some(audit) => self.request_page(context, audit),
            None => context.schedule_timer(context.now + SLICE_INTERVAL),
        }
    }

    fn select_holder(&mut self, context: &mut Context, arrivals: &Arrivals) -> Option<HolderId> {
        if let Some(holder) = self.find_unaudited_holder(context) {
            return Some(holder);
        }
        context.is_due(context.state.drained_at).then_some(())?;
        let is_ready = |&holder: &HolderId| {
            context.presence.is_online(holder) && !arrivals.is_awaiting_repair(context.state.space, holder)
        };
        if let Some(suspect) = self.suspects.extract_if(.., is_ready).next() {
            return Some(suspect);
        }
        let spacing = get_verification_spacing(context, context.presence.device_count(), self.scheduled_count);
        if !context.is_due(self.last_started_at + spacing) {
            return None;
        }
        (self.last_started_at, self.scheduled_count) = (context.now, self.scheduled_count + 1);
        self.audited_at.retain(|&holder, _| context.presence.get_device(holder).is_some());
        let online = context.presence.iter().filter(|(_, device)| device.is_online()).map(|(holder, _)| holder);
        let online = Vec::from_iter(online.filter(|&holder| !arrivals.is_awaiting_repair(context.state.space, holder)))
            .into_iter();
        // The random tie-break keeps a server that restarts daily from auditing the same devices each time.
        online.min_by_key(|holder| (self.audited_at.get(holder), rand::Rng::random::<u32>(&mut context.state.rng)))
    }

    fn request_page(&mut self, context: &mut Context, audit: Audit) {
        context.send_request(audit.holder, HolderRequest::List { start: audit.page_start });
        self.current = Some(Audit { expires_at: context.now + PAGE_TIMEOUT, ..audit });
        context.schedule_timer(context.now + PAGE_TIMEOUT);
    }

    /// Returns the edits that unlist missing fragments. `manifest` and `floor` must be those of the last commit.
    pub fn on_inventory(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        garbage: &mut Garbage,
        floor: Stamp,
        is_local: impl Fn(Hash) -> bool,
        page: Inventory,
    ) -> Vec<Edit> {
        let holder = page.holder;
        let is_requested =
            |audit: &mut Audit| audit.holder == holder && audit.next_slice.is_none() && audit.page_start == page.start;
        let Some(mut audit) = self.current.take_if(is_requested) else { return Vec::new() };
        let (mut unlisted, mut guard) = (Vec::new(), DeletionGuard::new(manifest, is_local));
        for (id, stamp) in page.fragments {
            audit.unseen.remove(&id);
            // Fragments from before a forced recovery may be all that is left of some writes.
            let is_quarantined = stamp.epoch.generation < self.epoch.generation
                && context.state.quarantine.keeps_fragment(id.stripe, stamp)
                && !Mutation::NoStripeQuarantine.is_enabled();
            if audit.may_delete
                && stamp < floor
                && !is_quarantined
                && !manifest.is_listed(holder, id)
                && !guard.is_needed(context, id)
            {
                unlisted.push(id);
            }
        }
        garbage.request_deletion(context, holder, floor, unlisted);
        if let Some(next) = page.next.filter(|&next| next > page.start) {
            self.request_page(context, Audit { page_start: next, ..audit });
            return Vec::new();
        }
        audit.unseen.retain(|&id| manifest.is_listed(holder, id));
        context.state.is_readiness_outdated |= context.state.confirmations.unaudited_holders.remove(&holder);
        context.state.confirmations.missing_fragments.remove(&holder);
        if !audit.unseen.is_empty() {
            context.state.confirmations.missing_fragments.insert(holder, audit.unseen.clone());
            RareState::AuditFoundLoss.record();
            let (device, missing_count) = (context.presence.get_name(holder), audit.unseen.len());
            tracing::warn!(device, missing_count, "an audit found missing or damaged fragments");
        }
        let unlist = |id: FragmentId| {
            Edit::remove_locations(id.stripe, id.data_count, vec![FragmentLocation { holder, index: id.index }])
        };
        audit.unseen.into_iter().map(unlist).collect()
    }
}
