//! Asks the connected devices for fragments of blocked stripes that the manifest does not list for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::stripe::{FragmentId, FragmentLocation, HolderId};
use pallas_wire::time::Instant;

use super::transfer::Transfer;
use crate::archive::context::Context;
use crate::membership::presence::Presence;

/// The devices of an ordinary rebuild connect at shorter intervals, so none of them is asked.
const SEARCH_DELAY: Duration = Duration::from_secs(2);
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_OUTSTANDING_PAGES: usize = 8;

#[derive(Default)]
pub(super) struct FragmentSearch {
    /// Each stripe that is searched for, with the fragments of it that devices have shown.
    found: BTreeMap<Hash, BTreeSet<(FragmentId, HolderId)>>,
    /// Where the inventory of each asked device continues, or `None` after its end.
    cursors: BTreeMap<HolderId, Option<FragmentId>>,
    /// The start of each requested page, and when it no longer holds up the requests to other devices.
    outstanding: BTreeMap<HolderId, (FragmentId, Instant)>,
    next_step_at: Option<Instant>,
}

impl FragmentSearch {
    pub fn on_blocked(&mut self, now: Instant) {
        self.next_step_at.get_or_insert(now + SEARCH_DELAY);
    }

    pub fn on_decoded(&mut self, hash: Hash) {
        self.found.remove(&hash);
    }

    pub fn on_offline(&mut self, holder: HolderId) {
        self.outstanding.remove(&holder);
    }

    /// Returns whether the page shows a fragment that this search did not know. Ignores the pages of other requests.
    pub fn on_inventory(
        &mut self,
        now: Instant,
        holder: HolderId,
        start: FragmentId,
        ids: impl Iterator<Item = FragmentId>,
        next: Option<FragmentId>,
    ) -> bool {
        if self.outstanding.extract_if(holder..=holder, |_, (requested, _)| *requested == start).count() == 0 {
            return false;
        }
        self.cursors.insert(holder, next.filter(|&next| next > start));
        self.next_step_at = Some(now);
        ids.filter(|id| self.found.get_mut(&id.stripe).is_some_and(|found| found.insert((*id, holder)))).count() > 0
    }

    pub fn send_requests(&mut self, context: &mut Context, blocked: &[Transfer]) {
        if self.next_step_at.take_if(|time| blocked.is_empty() || context.is_due(*time)).is_none() {
            return;
        }
        let first_ids = BTreeSet::from_iter(blocked.iter().map(|transfer| transfer.stripe.get_fragment_id(0)));
        let known_count = self.found.len();
        first_ids.iter().for_each(|id| _ = self.found.entry(id.stripe).or_default());
        if self.found.len() > known_count {
            (self.cursors, self.outstanding) = Default::default();
        }
        let mut expiry_times = Vec::from_iter(self.outstanding.values().map(|&(_, expires_at)| expires_at));
        expiry_times.retain(|&time| time > context.now);
        let online = context.presence.iter().filter(|(_, device)| device.is_online()).map(|(holder, _)| holder);
        for holder in Vec::from_iter(online.filter(|holder| !self.outstanding.contains_key(holder))) {
            if expiry_times.len() < MAX_OUTSTANDING_PAGES
                && let Some(cursor) = self.cursors.get(&holder).copied().unwrap_or(Some(FragmentId::default()))
                && let Some(&first_id) = first_ids.range(FragmentId { index: 0, ..cursor }..).next()
            {
                let start = first_id.max(cursor);
                context.send_request(holder, HolderRequest::List { start });
                self.outstanding.insert(holder, (start, context.now + PAGE_TIMEOUT));
                expiry_times.push(context.now + PAGE_TIMEOUT);
            }
        }
        self.next_step_at = expiry_times.into_iter().min().inspect(|&time| context.schedule_timer(time));
    }

    /// Gives `transfer` each found fragment of an online device, unless its listed holder can be asked for that index.
    pub fn add_sources(&mut self, presence: &Presence, transfer: &mut Transfer) {
        let Some(found) = self.found.get_mut(&transfer.stripe.hash()) else { return };
        let is_usable = |(id, holder): &(FragmentId, HolderId)| {
            id.data_count == transfer.stripe.data_count && presence.is_online(*holder)
        };
        for (id, holder) in Vec::from_iter(found.iter().copied().filter(is_usable)) {
            let locations = &mut Arc::make_mut(&mut transfer.stripe).locations;
            let Some(listed) = locations.iter_mut().find(|listed| listed.index == id.index) else {
                locations.push(FragmentLocation { holder, index: id.index });
                continue;
            };
            let has_failed = transfer.tried_indexes.contains(&id.index) || transfer.retried_indexes.contains(&id.index);
            if listed.holder != holder && (has_failed || !presence.is_online(listed.holder)) {
                found.insert((id, std::mem::replace(&mut listed.holder, holder)));
                transfer.tried_indexes.retain(|&index| index != id.index);
            }
        }
    }
}
