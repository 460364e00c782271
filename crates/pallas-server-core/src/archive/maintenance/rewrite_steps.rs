//! The steps that remove erased values from the sealed history. None of them gives up a holder that is absent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::Stripe;

use super::edit::Edit;
use super::jobs::{Jobs, Purpose};
use super::merging::find_required_durability;
use super::page_upgrade::may_replace_page;
use crate::archive::context::Context;
use crate::archive::effect::Work;
use crate::archive::manifest::{Manifest, Segment};
use crate::archive::placement::Planner;
use crate::archive::space::{Redundancy, SpaceUse};
use crate::erasure::ErasedValues;

/// The limit on the new stripes of one rewrite, for which repair waits.
const MAX_STEP_BYTES: u64 = 32 << 20;

/// Returns the edits that keep staged segments from delaying the removal of `stored_values`. A merge or a
/// step of a rekey is dropped. A rewrite stops waiting for full devices once `is_overdue`.
pub(super) fn resolve_staged_segments(
    context: &Context,
    manifest: &Manifest,
    stored_values: &ErasedValues,
    is_overdue: bool,
) -> Vec<Edit> {
    let resolve_segment = |staged: &Segment| {
        stored_values.iter().find(|(_, position)| staged.positions.contains(position))?;
        if !staged.is_erasure {
            return Some(Edit::Unstage(staged.positions.clone()));
        }
        (is_overdue && is_rewrite_final(context, manifest, staged, manifest.iter_segment_stripes(staged)))
            .then(|| Edit::Promote(staged.positions.clone()))
    };
    manifest.staged_segments.iter().filter_map(resolve_segment).collect()
}

/// Returns the edits that drop every staged merge. Each is a second copy, whose space a rewrite needs more.
pub(super) fn drop_staged_merges(manifest: &Manifest) -> Vec<Edit> {
    let merges = manifest.staged_segments.iter().filter(|staged| !staged.is_erasure);
    merges.map(|staged| Edit::Unstage(staged.positions.clone())).collect()
}

/// Returns whether space may be why [`start_rewrite`] has failed: no rewrite is staged, and an online device is full.
pub(super) fn is_start_blocked_by_space(context: &Context, manifest: &Manifest) -> bool {
    manifest.staged_segments.iter().all(|staged| !staged.is_erasure)
        && context.compute_balances(manifest).count_writable_devices(SpaceUse::Erasure)
            < context.presence.count_eligible_devices()
}

/// Returns whether `result` is a rewrite that waiting cannot widen: no holder of a replaced stripe is absent, and the
/// new ones of its `stripes` lack only devices that are nearly full. Those have space once their old fragments are deleted.
pub(super) fn is_rewrite_final<'a>(
    context: &Context,
    manifest: &Manifest,
    result: &Segment,
    stripes: impl Iterator<Item = &'a Arc<Stripe>>,
) -> bool {
    let Some(input) = manifest.segments.iter().find(|input| input.positions == result.positions) else { return false };
    let (presence, mut planner) = (&*context.presence, create_planner(context, manifest));
    let is_absent = |holder| match presence.get_device(holder) {
        Some(device) => !device.is_online() && !presence.is_lost(device),
        None => presence.is_unobserved(holder),
    };
    let [old_hashes, new_hashes] = [input, result].map(|segment| BTreeSet::from_iter(&segment.stripes));
    let replaced = old_hashes.difference(&new_hashes).filter_map(|&&hash| manifest.get_stripe(hash));
    let has_absent_shift = planner.count_long_absent_holders(replaced.clone().map(Arc::as_ref)) > FAULT_BOUND;
    let required_durability = find_required_durability(manifest, &planner, result).filter(|_| has_absent_shift);
    // Repair gives the last space of a device to more urgent stripes.
    let devices = context.compute_balances(manifest).devices;
    let full_holders = devices.iter().filter(|device| device.get_available_bytes(SpaceUse::Spread) == 0);
    let full_holders = BTreeSet::from_iter(full_holders.map(|device| device.holder));
    !replaced.flat_map(|stripe| &stripe.locations).any(|location| is_absent(location.holder))
        && stripes.filter(|stripe| !old_hashes.contains(&stripe.hash())).all(|stripe| {
            stripe.is_placed()
                && required_durability.is_none_or(|required| planner.measure_durability(stripe).may_replace(required))
                && planner.plan_additions(stripe, SpaceUse::Surplus, &full_holders).is_empty()
        })
}

fn create_planner(context: &Context, manifest: &Manifest) -> Planner {
    Planner::new(context, manifest, Redundancy::measure(context.presence, manifest))
}

/// Frees the erased chunks in `hashes` ahead of their blocks. That replaces the page of their segment.
pub(super) fn remove_attachments(context: &Context, manifest: &Manifest, hashes: &BTreeSet<Hash>) -> Option<Edit> {
    let segments = manifest.segments.iter().filter(|segment| may_replace_page(context, manifest, segment));
    let removed = BTreeSet::from_iter(
        segments.flat_map(|segment| &segment.stripes).copied().filter(|hash| hashes.contains(hash)),
    );
    (!removed.is_empty()).then_some(Edit::RemoveAttachments(removed))
}

/// Returns false if every segment with some of `stored_values` has to wait.
///
/// A key loses its newest values first, so that no edit is left without the version that it applies to.
pub(super) fn start_rewrite(
    context: &mut Context,
    jobs: &mut Jobs,
    manifest: &Manifest,
    stored_values: &ErasedValues,
) -> bool {
    let (balances, space_use) = (context.compute_balances(manifest), SpaceUse::Erasure);
    let site_data_count = create_planner(context, manifest).layout.data_count;
    let newest_positions = BTreeMap::from_iter(stored_values.iter().map(|(key, position)| (key, position)));
    let is_staged = |input: &Segment| manifest.staged_segments.iter().any(|staged| staged.contains(input));
    for segment in manifest.segments.iter().rev().filter(|segment| !is_staged(segment)) {
        let positions = segment.positions.clone();
        let values = stored_values
            .iter()
            .filter(|(key, position)| positions.contains(position) && positions.contains(newest_positions[key]));
        let values = ErasedValues::from_iter(values.cloned());
        let blocks = segment.split_stripes().0.iter().filter_map(|&hash| manifest.get_stripe(hash));
        let data_count = blocks.map(|stripe| stripe.data_count).max().unwrap_or(1);
        let min_data_count = data_count.min(site_data_count);
        if !values.is_empty()
            && balances.count_writable_devices(space_use) >= usize::from(min_data_count) + 2 * FAULT_BOUND
        {
            RareState::SegmentRewritten.record();
            let purpose = Purpose::Merge { positions: positions.clone(), min_data_count, space_use };
            let max_bytes = (balances.compute_max_bytes(space_use) / 2).min(MAX_STEP_BYTES);
            jobs.start_build(context, purpose, Work::RewriteSegment { positions, values, max_bytes });
            return true;
        }
    }
    false
}
