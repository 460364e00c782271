//! Gives the mobile devices the older pages of the manifest before a seal is published (rule D3).
//!
//! They accept no register value whose pages only the stable devices hold. Without this repair, they would store a seal
//! and release its writes from their outboxes, although none of their values leads to it. The same job gives new holders
//! to the content that a forced recovery has left without a margin (rule A3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_wire::stripe::{HolderId, Stripe};

use super::jobs::{Jobs, Purpose};
use crate::archive::context::Context;
use crate::archive::effect::JobId;
use crate::archive::manifest::{Manifest, Segment};
use crate::archive::placement::{Placement, Planner, Redundancy, Width};
use crate::archive::space::SpaceUse;
use crate::archive::status::JobKind;
use crate::membership::presence::Presence;

/// Returns whether `holder` is neither stable nor lost.
pub(in crate::archive) fn is_mobile(presence: &Presence, holder: HolderId) -> bool {
    presence.get_device(holder).is_some_and(|device| !presence.is_stable(device) && !presence.is_lost(device))
}

/// Iterates over the pages and subpages of the segments of `manifest` that the mobile devices cannot decode.
pub(in crate::archive) fn iter_pages_without_mobile_copy<'a>(
    presence: &Presence,
    manifest: &'a Manifest,
) -> impl Iterator<Item = &'a Arc<Stripe>> {
    let pages = manifest.segments.iter().flat_map(Segment::iter_pages).filter_map(|hash| manifest.get_stripe(hash));
    pages.filter(|page| page.compute_margin(|holder| is_mobile(presence, holder)) < 0)
}

/// Returns `None` if no content is weak, and the online devices can complete the mobile copy of no page that `is_local` accepts.
pub(super) fn start_page_repair(
    context: &mut Context,
    jobs: &mut Jobs,
    manifest: &Manifest,
    is_local: impl Fn(Hash) -> bool,
) -> Option<JobId> {
    let mut pages = Vec::from_iter(iter_pages_without_mobile_copy(context.presence, manifest));
    // During a shortage, no device keeps its older value.
    pages.retain(|_| context.state.space.is_none_or(|space| space.shortage.is_none()));
    if pages.is_empty() && context.state.weak_content.is_empty() {
        return None;
    }
    let (redundancy, space_use) = (Redundancy::measure(context.presence, manifest), SpaceUse::Record);
    let mut planner = Planner::new(context, manifest, redundancy);
    pages.retain(|page| {
        let mut repaired = Stripe::clone(page);
        repaired.locations.extend(planner.plan_additions(page, space_use, &BTreeSet::new()));
        is_local(page.hash()) && repaired.compute_margin(|holder| is_mobile(context.presence, holder)) >= 0
    });
    let content = context.state.weak_content.iter().filter_map(|&(_, hash)| manifest.get_stripe(hash));
    let originals = BTreeMap::from_iter(pages.into_iter().chain(content).map(|stripe| (stripe.hash(), stripe.clone())));
    let stripes = Vec::from_iter(originals.values().map(|stripe| Stripe::clone(stripe)));
    let job = (!stripes.is_empty()).then(|| jobs.create_job(context, Purpose::Repair { originals }))?;
    // `JobKind::Manifest` keeps the placement from queueing behind a running repair.
    let kind = JobKind::Manifest;
    jobs.placer.start_placement(Placement { job, kind, space_use, redundancy, width: Width::Full, stripes });
    Some(job)
}
