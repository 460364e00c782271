//! Spreads stripes over more devices while the link is idle.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pallas_wire::stripe::Stripe;
use rustc_hash::FxHashSet;

use super::jobs::Jobs;
use super::repair::{MAX_JOB_BYTES, start_repair_job};
use crate::archive::airtime::estimate_placement_airtime;
use crate::archive::context::Context;
use crate::archive::manifest::Manifest;
use crate::archive::placement::{Planner, Width};
use crate::archive::space::SpaceUse;

/// The link is idle while the raw bytes of new writes would take less of its time: a third of a site's peak load.
const MAX_IDLE_AIRTIME_SHARE: f64 = 0.03;
const MIN_LOAD_PERIOD: Duration = Duration::from_secs(5);

pub(super) fn is_link_idle(context: &Context) -> bool {
    let tail = &context.state.tail;
    let period = (context.now - tail.first_saved_at.unwrap_or(context.now)).max(MIN_LOAD_PERIOD);
    estimate_placement_airtime(context, context.config.max_ensemble_size, tail.raw_bytes)
        <= period.mul_f64(MAX_IDLE_AIRTIME_SHARE)
}

/// Starts a job for those of the local `stripes` with the fewest holders for their k, those of the largest segment last.
/// Returns whether it has reached its size limit.
pub(super) fn start_spreading(
    context: &mut Context,
    jobs: &mut Jobs,
    manifest: &Manifest,
    planner: &mut Planner,
    stripes: &[&Arc<Stripe>],
) -> bool {
    if !planner.layout.spreads_any_stripe() || !is_link_idle(context) {
        return false;
    }
    planner.width = Width::Spread;
    let staged = manifest.list_staged_stripes();
    let mut stripes = Vec::from_iter(stripes.iter().copied().filter(|stripe| planner.can_spread_now(stripe)));
    let largest = manifest.segments.iter().max_by_key(|segment| segment.raw_bytes);
    let bulk_segments =
        manifest.iter_all_segments().filter(|segment| largest.is_some_and(|largest| segment.contains(largest)));
    let bulk = FxHashSet::from_iter(bulk_segments.flat_map(|segment| &segment.stripes));
    stripes.sort_by_cached_key(|stripe| {
        (
            bulk.contains(&stripe.hash()),
            staged.contains(&stripe.hash()),
            100 * planner.count_holders(stripe) / stripe.min_holder_count(),
        )
    });
    let mut job_bytes = 0;
    stripes.retain(|stripe| {
        job_bytes < MAX_JOB_BYTES && {
            let added_count = planner.plan_additions(stripe, SpaceUse::Record, &BTreeSet::new()).len();
            job_bytes += added_count as u64 * stripe.fragment_size();
            added_count > 0
        }
    });
    start_repair_job(context, jobs, planner, stripes);
    job_bytes >= MAX_JOB_BYTES
}
