//! Rewrites the pages that were written below level 5, or without their digests.

use pallas_codec::hash::Hash;
use pallas_wire::compatibility::FormatLevel;

use super::edit::Edit;
use crate::archive::context::Context;
use crate::archive::manifest::{Manifest, Page, Segment};

/// Returns whether three quarters as many devices are connected as hold the page of `segment`. Otherwise an edit that can
/// wait does not replace that page, because the new one would have fewer holders.
pub(super) fn may_replace_page(context: &Context, manifest: &Manifest, segment: &Segment) -> bool {
    let online_count = context.presence.iter().filter(|(_, device)| device.is_eligible()).count();
    let page = segment.page.and_then(|hash| manifest.get_stripe(hash));
    page.is_some_and(|page| 4 * online_count >= 3 * page.count_fragments_by_holder(|_| true).len())
}

/// `is_local` tells whether the server's disk has a stripe.
pub(super) fn plan_page_upgrades(context: &Context, manifest: &Manifest, is_local: impl Fn(Hash) -> bool) -> Vec<Edit> {
    let is_short = context.state.space.is_some_and(|space| space.shortage.is_some());
    if is_short || context.state.format_level < FormatLevel::V0_5 {
        return Vec::new();
    }
    let is_outdated = |page: &Page| {
        page.records.len().max(page.attachments.len()) > context.config.max_page_stripes
            || page.lacks_digests() && page.iter_deferrable_stripes().all(|stripe| is_local(stripe.hash()))
    };
    let segments = manifest.segments.iter().filter(|segment| {
        segment.iter_pages().filter_map(|hash| manifest.get_page(hash)).any(is_outdated)
            && may_replace_page(context, manifest, segment)
    });
    segments.map(|segment| Edit::RewritePages(segment.positions.clone())).collect()
}
