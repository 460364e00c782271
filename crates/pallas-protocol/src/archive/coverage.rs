//! Which absent devices would make the blocked stripes decodable.

use std::collections::BTreeMap;

use super::stripe::HolderId;
use crate::presence::Presence;

/// Staff cannot act on a longer list, and it changes as the first devices return.
const MAX_NAMED_DEVICES: usize = 24;

/// A stripe of which fewer than k fragments are reachable, or a set that lacks its quorum.
pub(super) struct Shortfall {
    pub lacking_count: usize,
    /// The holder of each unreachable fragment.
    pub absent_holders: Vec<HolderId>,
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
}

/// Returns the names of a small set of devices that hold what `shortfalls` lack, the most useful first.
///
/// This is a greedy set cover. A device that counts as lost is named only if no other helps.
pub(super) fn name_needed_devices(presence: &Presence, mut shortfalls: Vec<Shortfall>) -> Vec<String> {
    // The stripes of one holder group lack the same devices.
    shortfalls.iter_mut().for_each(|shortfall| shortfall.absent_holders.sort_unstable());
    shortfalls.sort_unstable_by(|left, right| left.absent_holders.cmp(&right.absent_holders));
    shortfalls.dedup_by(|left, right| {
        left.absent_holders == right.absent_holders && left.lacking_count == right.lacking_count
    });

    let mut names = Vec::new();
    while names.len() < MAX_NAMED_DEVICES
        && let Some(best) = find_most_useful_holder(presence, &shortfalls)
    {
        names.push(presence.get_name(best));
        shortfalls.retain_mut(|shortfall| {
            let held_count = shortfall.absent_holders.extract_if(.., |holder| *holder == best).count();
            shortfall.lacking_count = shortfall.lacking_count.saturating_sub(held_count);
            shortfall.lacking_count > 0
        });
    }
    names
}

fn find_most_useful_holder(presence: &Presence, shortfalls: &[Shortfall]) -> Option<HolderId> {
    let mut useful_counts = BTreeMap::<HolderId, usize>::new();
    for shortfall in shortfalls {
        for run in shortfall.absent_holders.chunk_by(HolderId::eq) {
            *useful_counts.entry(run[0]).or_default() += run.len().min(shortfall.lacking_count);
        }
    }
    let best = useful_counts.into_iter().max_by_key(|&(holder, useful_count)| {
        let device = presence.get_device(holder);
        let is_expected_back = device.is_some_and(|device| !presence.is_lost(device));
        (is_expected_back, useful_count, device.map(|device| std::cmp::Reverse(presence.get_absence(device))))
    });
    best.map(|(holder, _)| holder)
}
