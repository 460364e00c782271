//! Estimates of the link time that transfers of stripes take, from the devices' measured costs.

use std::time::Duration;

use pallas_wire::stripe::{FragmentLocation, HolderId, Stripe};

use super::context::Context;
use crate::link::costs::LinkCosts;

/// Packet headers, acknowledgements and retransmissions add this much to the airtime of fragments.
pub(super) const TRANSPORT_OVERHEAD_FACTOR: f64 = 1.1;

/// Returns the airtime of the fragments of `stripe` at `locations`.
pub(super) fn sum_fragment_airtime(costs: &LinkCosts, stripe: &Stripe, locations: &[FragmentLocation]) -> Duration {
    locations.iter().map(|location| costs.get_cost(location.holder).get_airtime(stripe.fragment_size())).sum()
}

/// Returns the airtime of the k cheapest fragments of `stripe`. Absent holders count only if the others are too few.
pub(super) fn estimate_pull_airtime(
    costs: &LinkCosts,
    stripe: &Stripe,
    is_present: impl Fn(HolderId) -> bool,
) -> Duration {
    let mut locations = stripe.locations.clone();
    locations.sort_by_cached_key(|location| (!is_present(location.holder), costs.get_cost(location.holder)));
    locations.truncate(stripe.data_count.into());
    sum_fragment_airtime(costs, stripe, &locations)
}

/// Returns the airtime of spreading `byte_count` bytes over the `holder_count` cheapest online devices.
pub(super) fn estimate_placement_airtime(context: &Context, holder_count: usize, byte_count: u64) -> Duration {
    let online = context.presence.iter().filter(|(_, device)| device.is_online());
    let mut costs: Vec<_> = online.map(|(holder, _)| context.link.costs.get_cost(holder)).collect();
    costs.sort_unstable();
    costs.truncate(holder_count);
    costs.iter().map(|cost| cost.get_airtime(byte_count / costs.len() as u64)).sum()
}
