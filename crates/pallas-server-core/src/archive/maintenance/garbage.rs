//! The deletion of fragments that this server has stopped listing (rule D2).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::stripe::{FragmentId, FragmentLocation, HolderId, Stamp, Stripe};
use pallas_wire::time::Instant;

use super::arrivals::Arrivals;
use crate::archive::context::Context;
use crate::archive::effect::JobId;
use crate::archive::manifest::Manifest;
use crate::archive::placement::{Planner, Redundancy};

/// A device is asked at once to delete this many fragments, or a sixteenth of its free space.
const PROMPT_FRAGMENT_COUNT: usize = 64;
const PROMPT_FREE_SPACE_DIVISOR: u64 = 16;
/// After a large merge, the requests take this many ids every [`BURST_INTERVAL`]: about 3 Mbit/s.
const BURST_FRAGMENT_COUNT: usize = 1024;
const BURST_INTERVAL: Duration = Duration::from_millis(100);

struct UnlistedFragment {
    id: FragmentId,
    size: u64,
    /// The device deletes the fragment only under a floor of at least this placement number.
    min_floor: JobId,
    unlisted_at: Instant,
    /// Whether the device was offline then, so that it got no part of the replacement.
    is_from_absence: bool,
    /// Whether it may hold erased values.
    is_expedited: bool,
}

/// Keeps the unlisted fragments of a listed stripe that may depend on them (rule D3).
pub(super) struct DeletionGuard<'a, IsLocal> {
    manifest: &'a Manifest,
    is_local: IsLocal,
    planner: Option<Planner>,
}

impl<'a, IsLocal: Fn(Hash) -> bool> DeletionGuard<'a, IsLocal> {
    /// `is_local` tells whether the server's disk has a stripe.
    pub fn new(manifest: &'a Manifest, is_local: IsLocal) -> Self {
        Self { manifest, is_local, planner: None }
    }

    pub fn is_needed(&mut self, context: &Context, id: FragmentId) -> bool {
        let manifest = self.manifest;
        let create_planner = || Planner::new(context, manifest, Redundancy::measure(context.presence, manifest));
        // On a full site, the repair of the stripe needs the space of the fragment.
        let is_short = context.state.space.is_some_and(|space| space.shortage.is_some());
        manifest.get_stripe(id.stripe).filter(|stripe| stripe.data_count == id.data_count).is_some_and(|stripe| {
            !(self.is_local)(id.stripe)
                || !is_short && !self.planner.get_or_insert_with(create_planner).has_safe_margin(stripe)
        })
    }
}

/// The fragments of an absent device wait here for its return, so the size is bounded by what the devices hold.
#[derive(Default)]
pub(super) struct Garbage {
    /// The floor of this server's deletions, from its first commit of a manifest. A seal may need the space of the
    /// garbage, so it does not wait for unsealed content as the register's floor does.
    pub floor: Option<Stamp>,
    /// Oldest first.
    by_holder: BTreeMap<HolderId, Vec<UnlistedFragment>>,
    next_burst_at: Option<Instant>,
    is_backlogged: bool,
    /// The fragments of each request without a response, oldest first.
    unconfirmed: BTreeMap<HolderId, VecDeque<Vec<UnlistedFragment>>>,
}

impl Garbage {
    /// Returns whether requests that are due are waiting for their burst.
    pub fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    pub fn sum_fragment_bytes(&self, holder: HolderId) -> u64 {
        self.by_holder.get(&holder).into_iter().flatten().map(|fragment| fragment.size).sum()
    }

    pub fn on_online(&mut self, now: Instant, holder: HolderId) {
        if self.by_holder.contains_key(&holder) {
            self.schedule_burst(now + BURST_INTERVAL);
        }
    }

    /// Queues the fragments of the unconfirmed requests again.
    pub fn on_offline(&mut self, holder: HolderId) {
        let unconfirmed = self.unconfirmed.remove(&holder).into_iter().flatten().flatten();
        let fragments = self.by_holder.entry(holder).or_default();
        // Their space already counts as free, and may be.
        fragments.splice(..0, unconfirmed.map(|fragment| UnlistedFragment { size: 0, ..fragment }));
        // The device may have left before they were unlisted.
        fragments.iter_mut().for_each(|fragment| fragment.is_from_absence = true);
    }

    pub fn on_deleted(&mut self, holder: HolderId) {
        self.unconfirmed.entry(holder).and_modify(|requests| drop(requests.pop_front()));
    }

    /// Has the unlisted fragments of `stripes` deleted without waiting for others.
    pub fn expedite_deletions(&mut self, stripes: &BTreeSet<Hash>) {
        for fragment in self.by_holder.values_mut().flatten() {
            fragment.is_expedited |= stripes.contains(&fragment.id.stripe);
        }
    }

    pub fn schedule_next_burst(&mut self, context: &mut Context) {
        self.schedule_burst(context.now + BURST_INTERVAL);
        context.schedule_timer(context.now + BURST_INTERVAL);
    }

    /// Looks for due deletions again, which all are during a shortage.
    pub fn on_shortage(&mut self, context: &mut Context) {
        if self.by_holder.keys().any(|&holder| context.presence.is_online(holder)) {
            self.schedule_burst(context.now + BURST_INTERVAL);
        }
    }

    /// Adds the fragments of an abandoned placement.
    pub fn add_stripes<'a>(&mut self, context: &Context, stripes: impl IntoIterator<Item = &'a Stripe>) {
        for stripe in stripes {
            self.add_fragments(context, stripe, stripe.locations.iter(), context.next_job());
        }
    }

    /// Adds the fragments that `previous` lists and `current` does not. `root_job` placed the root of `current`.
    pub fn add_unlisted(
        &mut self,
        context: &Context,
        previous: &Manifest,
        current: &Manifest,
        root_job: Option<JobId>,
    ) {
        // Audits delete these too, unless an older generation has placed them.
        let dependencies = previous.list_salvage_dependencies();
        for stripe in previous.iter_changed_stripes(current).filter(|stripe| !dependencies.contains(&stripe.hash())) {
            let is_unlisted = |location: &&FragmentLocation| {
                !current.is_listed(location.holder, stripe.get_fragment_id(location.index))
            };
            self.add_fragments(
                context,
                stripe,
                stripe.locations.iter().filter(is_unlisted),
                root_job.unwrap_or_default(),
            );
        }
        self.schedule_burst(context.now);
    }

    fn add_fragments<'a>(
        &mut self,
        context: &Context,
        stripe: &Stripe,
        locations: impl Iterator<Item = &'a FragmentLocation>,
        min_floor: JobId,
    ) {
        for location in locations {
            let (id, size) = (stripe.get_fragment_id(location.index), stripe.fragment_size());
            self.by_holder.entry(location.holder).or_default().push(UnlistedFragment {
                id,
                size,
                min_floor,
                unlisted_at: context.now,
                is_from_absence: !context.presence.is_online(location.holder),
                is_expedited: false,
            });
        }
    }

    /// `manifest` must be that of the last committed value.
    pub fn send_deletions(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        arrivals: &Arrivals,
        is_local: impl Fn(Hash) -> bool,
    ) {
        let Some(floor) = self.floor.filter(|_| self.next_burst_at.is_some_and(|time| context.is_due(time))) else {
            return;
        };
        let (mut remaining_count, mut guard) = (BURST_FRAGMENT_COUNT, DeletionGuard::new(manifest, is_local));
        for (&holder, fragments) in &mut self.by_holder {
            if remaining_count > 0 && is_deletion_due(context, arrivals, holder, fragments) {
                let deletable = fragments.extract_if(.., |fragment| {
                    fragment.min_floor.0 <= floor.placement && !guard.is_needed(context, fragment.id)
                });
                let mut deletable: Vec<_> = deletable.take(remaining_count).collect();
                remaining_count -= deletable.len();
                // A later placement may have listed a fragment again.
                deletable.retain(|fragment| !manifest.is_listed(holder, fragment.id));
                context.presence.add_free_bytes(holder, deletable.iter().map(|fragment| fragment.size).sum());
                if send_deletion(context, holder, floor, deletable.iter().map(|fragment| fragment.id).collect()) {
                    self.unconfirmed.entry(holder).or_default().push_back(deletable);
                }
            }
        }
        self.by_holder
            .retain(|&holder, fragments| !fragments.is_empty() && context.presence.get_device(holder).is_some());
        self.is_backlogged = remaining_count == 0;
        let delay = if self.is_backlogged { BURST_INTERVAL } else { context.config.deletion_delay.max(BURST_INTERVAL) };
        self.next_burst_at = (self.is_backlogged || !self.by_holder.is_empty()).then_some(context.now + delay);
        self.next_burst_at.into_iter().for_each(|time| context.schedule_timer(time));
    }

    /// Has `holder` delete fragments that an audit found. The next audit repeats a request that is lost.
    pub fn request_deletion(&mut self, context: &mut Context, holder: HolderId, floor: Stamp, ids: Vec<FragmentId>) {
        if send_deletion(context, holder, floor, ids) {
            self.unconfirmed.entry(holder).or_default().push_back(Vec::new());
        }
    }

    fn schedule_burst(&mut self, time: Instant) {
        self.next_burst_at = Some(self.next_burst_at.map_or(time, |scheduled| scheduled.min(time)));
    }
}

/// Returns false if `ids` is empty.
fn send_deletion(context: &mut Context, holder: HolderId, floor: Stamp, ids: Vec<FragmentId>) -> bool {
    let has_ids = !ids.is_empty();
    if has_ids {
        context.send_request(holder, HolderRequest::Delete { floor, ids });
    }
    has_ids
}

fn is_deletion_due(context: &Context, arrivals: &Arrivals, holder: HolderId, fragments: &[UnlistedFragment]) -> bool {
    let Some(device) = context.presence.get_device(holder).filter(|device| device.is_online()) else { return false };
    if context.state.space.is_some_and(|space| space.shortage.is_some() || space.waiting_device_count > 0) {
        return true;
    }
    let byte_count: u64 = fragments.iter().map(|fragment| fragment.size).sum();
    // A device that has no space for both copies has to delete the old one first.
    if byte_count < device.free_bytes
        && arrivals.is_awaiting_repair(context.state.space, holder)
        && fragments.iter().any(|fragment| fragment.is_from_absence)
    {
        return false;
    }
    fragments.len() >= PROMPT_FRAGMENT_COUNT
        || byte_count >= device.free_bytes / PROMPT_FREE_SPACE_DIVISOR
        || fragments.iter().any(|fragment| fragment.is_expedited)
        || fragments.first().is_some_and(|oldest| context.now - oldest.unlisted_at >= context.config.deletion_delay)
}
