//! Chooses the fragments that a stripe gives up, for their space or for their indexes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{FragmentLocation, HolderId, Stripe};

use super::planner::{Device, LostHolder, Planner};
use crate::archive::space::SpaceUse;

const INDEX_COUNT: usize = 256;
/// Above this many listed fragments, a stripe that is safe without its lost holders drops them to free their indexes.
const MAX_LISTED_COUNT: usize = 208;

impl Planner {
    /// Returns the fragments of `stripe` to unlist: those of lost holders first, then those of the fullest devices.
    /// The server must have the stripe itself.
    pub fn plan_removals(&mut self, stripe: &Stripe) -> Vec<FragmentLocation> {
        let (mut counted, mut lost): (Vec<FragmentLocation>, Vec<_>) =
            stripe.locations.iter().partition(|location| self.get_device(location.holder).is_some());
        let max_count = self.layout.get_max_count(stripe);
        let excess_count = if counted.len() > max_count + max_count / 16 { counted.len() - max_count } else { 0 };
        let lacking_index_count = self.count_lacking_indexes(stripe);
        let mut obsolete_count = stripe.locations.len().saturating_sub(MAX_LISTED_COUNT).min(lost.len());
        if excess_count + lacking_index_count + obsolete_count == 0 {
            return Vec::new();
        }
        let durability = self.measure_durability(stripe);
        let without_lost = self.exclude_lost_holders(stripe);
        if !self.has_safe_margin(stripe) || !self.measure_durability(&without_lost).may_replace(durability) {
            obsolete_count = 0;
        }
        let min_present_margin = self.compute_present_margin(stripe).min(2 * FAULT_BOUND as i32);
        let min_holder_count =
            self.get_target_holder_count(stripe).min(self.count_holders(stripe)).max(stripe.min_holder_count());
        lost.sort_by_key(|location| Reverse(*self.lost_holders.get(&location.holder).unwrap_or(&LostHolder::UNKNOWN)));
        counted.sort_by_cached_key(|location| self.get_device(location.holder).map(Device::get_fill_percent));

        let (mut narrowed, mut removed, mut freed_count) = (stripe.clone(), Vec::new(), 0);
        for location in lost.into_iter().chain(counted.into_iter().rev()) {
            let is_counted = self.get_device(location.holder).is_some();
            let is_surplus = if is_counted { freed_count < excess_count } else { removed.len() < obsolete_count };
            if !is_surplus && removed.len() >= lacking_index_count {
                continue;
            }
            narrowed.locations.retain(|&other| other != location);
            let would_be_repaired = is_counted
                && (min_present_margin >= 0 && self.compute_present_margin(&narrowed) < min_present_margin
                    || self.count_holders(&narrowed) < min_holder_count
                    || self.is_class_depleted(&narrowed, location.holder));
            if would_be_repaired || !self.measure_durability(&narrowed).may_replace(durability) {
                narrowed.locations.push(location);
                continue;
            }
            if let Some(&index) = self.device_indexes.get(&location.holder) {
                self.devices[index].balance.free_bytes += stripe.fragment_size();
                freed_count += 1;
                RareState::StripeNarrowed.record();
            }
            removed.push(location);
        }
        removed
    }

    pub fn exclude_lost_holders(&self, stripe: &Stripe) -> Stripe {
        let mut counted = stripe.clone();
        counted.locations.retain(|location| self.get_device(location.holder).is_some());
        counted
    }

    /// Returns how many more indexes the repair of `stripe` needs than are free.
    fn count_lacking_indexes(&mut self, stripe: &Stripe) -> usize {
        if stripe.locations.len() <= INDEX_COUNT / 2 || !self.needs_repair(stripe) {
            return 0;
        }
        let added_count = self.plan_added_holders(stripe, SpaceUse::Record, &BTreeSet::new()).len();
        (stripe.locations.len() + added_count).saturating_sub(INDEX_COUNT)
    }

    /// Returns whether the class of `holder`, stable or not, has fewer fragments than a repair would give it.
    fn is_class_depleted(&self, stripe: &Stripe, holder: HolderId) -> bool {
        let get_class = |holder| self.get_device(holder).map(|device| device.is_stable);
        let count = stripe.locations.iter().filter(|location| get_class(location.holder) == get_class(holder)).count();
        let stable_target = self.layout.get_stable_count(stripe);
        count
            < if get_class(holder) == Some(true) { stable_target } else { stable_target.max(stripe.data_count.into()) }
    }
}
