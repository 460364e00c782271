//! Which absent devices would make the blocked stripes decodable.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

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

    /// Returns the lowest key up to which the absent holders supply what is lacking. A holder without a key supplies nothing.
    pub fn find_covering_key<Key: Ord>(&self, get_key: impl Fn(HolderId) -> Option<Key>) -> Option<Key> {
        let mut keys = Vec::from_iter(self.absent_holders.iter().copied().filter_map(get_key));
        keys.sort_unstable();
        keys.into_iter().nth(self.lacking_count - 1)
    }
}

pub(super) fn name_needed_devices(presence: &Presence, shortfalls: &[Shortfall]) -> Vec<String> {
    let holders = select_needed_holders(presence, shortfalls, MAX_NAMED_DEVICES);
    holders.into_iter().map(|holder| presence.get_name(holder)).collect()
}

/// Returns a small set of devices that hold what `shortfalls` lack, the most useful first.
///
/// This is a greedy set cover. A device that counts as lost is named only if no other helps.
pub(crate) fn select_needed_holders(presence: &Presence, shortfalls: &[Shortfall], max_count: usize) -> Vec<HolderId> {
    // Each holder has the index of a shortfall once for each of its fragments, in ascending order.
    let mut indexes_by_holder = FxHashMap::<HolderId, Vec<usize>>::default();
    for (index, shortfall) in shortfalls.iter().enumerate() {
        shortfall.absent_holders.iter().for_each(|&holder| indexes_by_holder.entry(holder).or_default().push(index));
    }
    let mut lacking_counts = Vec::from_iter(shortfalls.iter().map(|shortfall| shortfall.lacking_count));
    let count_useful_fragments = |holder: HolderId, lacking_counts: &[usize]| -> usize {
        let runs = indexes_by_holder[&holder].chunk_by(usize::eq).filter(|run| lacking_counts[run[0]] > 0);
        runs.map(|run| run.len().min(shortfalls[run[0]].lacking_count)).sum()
    };
    let mut candidates = BinaryHeap::from_iter(indexes_by_holder.keys().map(|&holder| {
        let device = presence.get_device(holder);
        let is_expected_back = device.is_some_and(|device| !presence.is_lost(device));
        (is_expected_back, usize::MAX, device.map(|device| Reverse(presence.get_absence(device))), holder)
    }));
    let mut holders = Vec::new();
    // A count only falls, so it is updated when its holder reaches the top.
    while holders.len() < max_count
        && let Some((is_expected_back, previous_count, absence, holder)) = candidates.pop()
    {
        match count_useful_fragments(holder, &lacking_counts) {
            0 => {}
            count if count < previous_count => candidates.push((is_expected_back, count, absence, holder)),
            _ => {
                holders.push(holder);
                for &index in &indexes_by_holder[&holder] {
                    lacking_counts[index] = lacking_counts[index].saturating_sub(1);
                }
            }
        }
    }
    holders
}
