//! Combines what every remaining step of a rebuild needs into one request, so that staff fetch devices once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_wire::ids::Member;
use pallas_wire::status::NeededDevices;
use pallas_wire::stripe::HolderId;

use super::Server;
use crate::archive::{Shortfall, list_quorum_needs, select_needed_holders};

impl Server {
    /// Extends `immediate`, which the current step waits for, by what the later steps lack.
    pub(super) fn complete_needed_devices(
        &self,
        immediate: Option<NeededDevices>,
        is_online: impl Fn(&Member) -> bool,
    ) -> Option<NeededDevices> {
        let (presence, stripes) = match &self.leadership {
            Some(_) => (&self.context.presence, self.context.archive.list_shortfalls(&self.context.presence)),
            None => (self.standby.prefetcher.presence(), self.standby.prefetcher.list_shortfalls()),
        };
        let is_blocked = immediate.is_some() || (self.leadership.is_some() && !stripes.shortfalls.is_empty());
        if !is_blocked || immediate.as_ref().is_some_and(|needed| needed.names.is_empty()) {
            return immediate;
        }
        let membership = self.discovery.membership.as_deref().filter(|_| self.leadership.is_none());
        let value = self.get_newest_value();
        let Some(value) = value.filter(|value| membership.is_none_or(|newest| newest.version <= value.version()))
        else {
            // Only a voter can tell which devices hold the tail.
            return immediate.map(|needed| NeededDevices { count: needed.names.len(), is_sufficient: false, ..needed });
        };
        let ensembles = value.extents.iter().flat_map(|extent| extent.iter_named_members());
        let members = value.membership.voter_sets.iter().flatten().chain(ensembles);
        let absent_names: BTreeMap<HolderId, &Arc<str>> = members
            .filter(|(member, _)| !is_online(member))
            .map(|(&member, name)| (presence.get_holder_id(member), name))
            .collect();
        let mut shortfalls = stripes.shortfalls;
        if immediate.is_some() {
            let needs = list_quorum_needs(value);
            shortfalls.extend(
                needs
                    .iter()
                    .filter_map(|need| need.find_shortfall(presence, |holder| !absent_names.contains_key(&holder))),
            );
        }
        let (count, holders) = plan_request(&shortfalls, select_needed_holders(presence, &shortfalls, usize::MAX));
        let find_name =
            |holder| absent_names.get(&holder).copied().or(presence.get_device(holder).map(|device| &device.name));
        let names = Vec::from_iter(holders.iter().filter_map(|&holder| find_name(holder).cloned()));
        // The names of other holders are in the manifest, which may be what is missing.
        let is_sufficient = (stripes.is_complete || value.archive.manifest.is_none()) && names.len() >= count;
        let combined = (count > 0).then_some(NeededDevices { count, names, is_sufficient });
        // An order has given up some of the members.
        if self.recovery_order.is_some() { immediate.or(combined) } else { combined.or(immediate) }
    }
}

/// Returns a count and the devices of which any that many cover `shortfalls`. It offers a choice if that takes no more
/// devices than `cover`.
fn plan_request(shortfalls: &[Shortfall], cover: Vec<HolderId>) -> (usize, Vec<HolderId>) {
    let sets = Vec::from_iter(shortfalls.iter().map(|shortfall| BTreeSet::from_iter(&shortfall.absent_holders)));
    let all = BTreeSet::from_iter(sets.iter().flatten().map(|&&holder| holder));
    let counts = shortfalls.iter().zip(&sets).map(|(shortfall, set)| shortfall.lacking_count + all.len() - set.len());
    let is_any_sufficient = counts.max().is_some_and(|count| count <= cover.len());
    (cover.len(), if is_any_sufficient { all.into_iter().collect() } else { cover })
}
