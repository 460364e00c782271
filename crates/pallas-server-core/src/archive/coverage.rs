//! Which absent devices would make the blocked stripes decodable.

use std::cmp::Reverse;

use pallas_wire::stripe::HolderId;
use rustc_hash::FxHashMap;

use crate::membership::presence::Presence;

/// Staff cannot act on a longer list, and it changes as the first devices return.
const MAX_NAMED_DEVICES: usize = 24;

/// A stripe of which fewer than k fragments are reachable, or a set that lacks its quorum.
#[derive(Clone)]
pub(crate) struct Shortfall {
    pub lacking_count: usize,
    /// The holder of each unreachable fragment.
    pub absent_holders: Vec<HolderId>,
}

/// What the blocked stripes of a restore lack.
#[derive(Default)]
pub(crate) struct StripeShortfalls {
    pub shortfalls: Vec<Shortfall>,
    /// Whether the whole manifest is read, so that no other stripe can turn out to be blocked.
    pub is_complete: bool,
}

impl Shortfall {
    /// Returns `None` if at least `required_count` of `holders` are present. A holder appears once for each fragment.
    pub fn find(
        required_count: usize,
        holders: impl Iterator<Item = HolderId>,
        is_present: impl Fn(HolderId) -> bool,
    ) -> Option<Self> {
        let (present_holders, absent_holders): (Vec<_>, Vec<_>) = holders.partition(|&holder| is_present(holder));
        let lacking_count = required_count.saturating_sub(present_holders.len());
        (lacking_count > 0).then_some(Self { lacking_count, absent_holders })
    }

    /// Returns each absent holder with the number of its fragments that would be of use. They must be sorted.
    fn iter_useful_counts(&self) -> impl Iterator<Item = (HolderId, usize)> {
        self.absent_holders.chunk_by(HolderId::eq).map(|run| (run[0], run.len().min(self.lacking_count)))
    }
}

pub(super) fn name_needed_devices(presence: &Presence, shortfalls: Vec<Shortfall>) -> Vec<String> {
    let holders = select_needed_holders(presence, shortfalls, MAX_NAMED_DEVICES);
    holders.into_iter().map(|holder| presence.get_name(holder)).collect()
}

/// Returns a small set of devices that hold what `shortfalls` lack, the most useful first.
///
/// This is a greedy set cover. A device that counts as lost is named only if no other helps.
pub(crate) fn select_needed_holders(
    presence: &Presence,
    mut shortfalls: Vec<Shortfall>,
    max_count: usize,
) -> Vec<HolderId> {
    let get_sort_key = |holder: &HolderId| u64::from_be_bytes(holder.0);
    shortfalls.iter_mut().for_each(|shortfall| shortfall.absent_holders.sort_unstable_by_key(get_sort_key));
    let mut useful_counts = FxHashMap::<HolderId, usize>::default();
    for (holder, count) in shortfalls.iter().flat_map(Shortfall::iter_useful_counts) {
        *useful_counts.entry(holder).or_default() += count;
    }

    let mut uncovered: Vec<_> = shortfalls.iter().map(|shortfall| (shortfall, shortfall.lacking_count)).collect();
    let mut holders = Vec::new();
    while holders.len() < max_count
        && let Some(best) = find_most_useful_holder(presence, &useful_counts)
    {
        holders.push(best);
        useful_counts.remove(&best);
        uncovered.retain_mut(|(shortfall, lacking_count)| {
            let held_count = shortfall.absent_holders.iter().filter(|&&holder| holder == best).count();
            *lacking_count = lacking_count.saturating_sub(held_count);
            for (holder, count) in shortfall.iter_useful_counts().take_while(|_| *lacking_count == 0) {
                useful_counts.entry(holder).and_modify(|total| *total -= count);
            }
            *lacking_count > 0
        });
    }
    holders
}

fn find_most_useful_holder(presence: &Presence, useful_counts: &FxHashMap<HolderId, usize>) -> Option<HolderId> {
    let best = useful_counts.iter().filter(|(_, count)| **count > 0).max_by_key(|&(&holder, useful_count)| {
        let device = presence.get_device(holder);
        let is_expected_back = device.is_some_and(|device| !presence.is_lost(device));
        (is_expected_back, useful_count, device.map(|device| Reverse(presence.get_absence(device))), holder)
    });
    best.map(|(&holder, _)| holder)
}
