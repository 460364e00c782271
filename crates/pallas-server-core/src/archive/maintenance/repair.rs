//! Widens stripes from the server's own copy under an airtime budget, and narrows them when space is short.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::stripe::Stripe;
use pallas_wire::time::Instant;

use super::edit::Edit;
use super::jobs::{Jobs, Purpose};
use crate::archive::airtime::sum_fragment_airtime;
use crate::archive::context::Context;
use crate::archive::manifest::Manifest;
use crate::archive::placement::{Placement, Planner, Redundancy};
use crate::archive::space::SpaceUse;
use crate::archive::status::JobKind;

/// Unused budget accumulates for this long, so that a change of shift is covered within minutes.
const MAX_BUDGET_PERIOD: Duration = Duration::from_secs(6 * 60 * 60);
const INITIAL_BUDGET_PERIOD: Duration = Duration::from_secs(30 * 60);
/// A job ends with a commit, which makes its fragments count and lets the next one plan afresh.
pub(super) const MAX_JOB_BYTES: u64 = 64 << 20;

pub(super) struct Repairer {
    /// A token bucket of repair airtime. A job may overdraw it.
    available_seconds: f64,
    updated_at: Instant,
}

impl Repairer {
    pub fn new(context: &Context) -> Self {
        let available_seconds = context.config.repair_airtime_share * INITIAL_BUDGET_PERIOD.as_secs_f64();
        Self { available_seconds, updated_at: context.now }
    }

    fn refill_budget(&mut self, context: &Context) {
        let rate = context.config.repair_airtime_share;
        let earned_seconds = rate * (context.now - self.updated_at).as_secs_f64();
        self.available_seconds = (self.available_seconds + earned_seconds).min(rate * MAX_BUDGET_PERIOD.as_secs_f64());
        self.updated_at = context.now;
    }

    /// Returns whether stripes that are not at risk may be repaired.
    pub fn has_budget(&mut self, context: &Context) -> bool {
        self.refill_budget(context);
        self.available_seconds > 0.0 && context.now >= context.state.early_seal_time
    }

    /// Starts a job for those of the local `stripes` that are closest to being lost, then to being unreachable.
    /// Returns whether the job has reached its size limit, so that more stripes may need repair.
    pub fn start_repair(
        &mut self,
        context: &mut Context,
        jobs: &mut Jobs,
        manifest: &Manifest,
        planner: &mut Planner,
        stripes: &[&Arc<Stripe>],
    ) -> bool {
        let staged = manifest.list_staged_stripes();
        let mut candidates = stripes.to_vec();
        candidates.retain(|stripe| staged.contains(&stripe.hash()) || planner.needs_repair(stripe));
        candidates.sort_by_cached_key(|stripe| {
            (staged.contains(&stripe.hash()), !planner.is_at_risk(stripe), planner.compute_present_margin(stripe))
        });

        let mut selected = Vec::new();
        let mut job_bytes = 0;
        for stripe in candidates {
            let is_within_budget = self.has_budget(context) || planner.is_at_risk(stripe);
            if job_bytes >= MAX_JOB_BYTES || !is_within_budget {
                break;
            }
            let additions = planner.plan_additions(stripe, SpaceUse::Record, &BTreeSet::new());
            let stripe_bytes = additions.len() as u64 * stripe.fragment_size();
            selected.extend((stripe_bytes > 0).then_some(stripe));
            self.available_seconds -= sum_fragment_airtime(&context.link.costs, stripe, &additions).as_secs_f64();
            job_bytes += stripe_bytes;
        }
        start_repair_job(context, jobs, planner, selected);
        job_bytes >= MAX_JOB_BYTES
    }
}

/// Does nothing if there are no `stripes`.
pub(super) fn start_repair_job(context: &mut Context, jobs: &mut Jobs, planner: &Planner, stripes: Vec<&Arc<Stripe>>) {
    let originals = BTreeMap::from_iter(stripes.into_iter().map(|stripe| (stripe.hash(), stripe.clone())));
    if !originals.is_empty() {
        let stripes = originals.values().map(|stripe| Stripe::clone(stripe)).collect();
        let job = jobs.create_job(context, Purpose::Repair { originals });
        let Planner { redundancy, width, .. } = *planner;
        let (kind, space_use) = (JobKind::Repair, SpaceUse::Record);
        jobs.placer.start_placement(Placement { job, kind, space_use, redundancy, width, stripes });
    }
}

/// Returns whether the online devices could take fragments of an unsliced stripe that is at risk.
pub(super) fn has_urgent_repairs(context: &Context, manifest: &Manifest, is_local: impl Fn(Hash) -> bool) -> bool {
    let mut planner = Planner::new(context, manifest, Redundancy::measure(context.presence, manifest));
    manifest.iter_unsliced_stripes(context.config).filter(|stripe| is_local(stripe.hash())).any(|stripe| {
        planner.is_at_risk(stripe) && !planner.plan_additions(stripe, SpaceUse::Record, &BTreeSet::new()).is_empty()
    })
}

/// The server's disk must have `stripes`, because no other could be repaired.
pub(super) fn plan_narrowing(
    context: &Context,
    manifest: &Manifest,
    redundancy: Redundancy,
    stripes: &[&Arc<Stripe>],
) -> Vec<Edit> {
    let mut planner = Planner::new(context, manifest, redundancy);
    let plan_edit = |stripe: &Arc<Stripe>| {
        let removed = planner.plan_removals(stripe);
        (!removed.is_empty()).then(|| Edit::remove_locations(stripe.hash(), stripe.data_count, removed))
    };
    stripes.iter().copied().filter_map(plan_edit).collect()
}

/// Lists only the fragments that the job itself stamped (rule D1).
pub(super) fn finish_repair(originals: &BTreeMap<Hash, Arc<Stripe>>, repaired: &[Arc<Stripe>]) -> Vec<Edit> {
    let create_edit = |stripe: &Arc<Stripe>| {
        let original = originals.get(&stripe.hash())?;
        let added: Vec<_> =
            stripe.locations.iter().copied().filter(|location| !original.locations.contains(location)).collect();
        (!added.is_empty()).then(|| Edit::add_locations(stripe, added))
    };
    repaired.iter().filter_map(create_edit).collect()
}
