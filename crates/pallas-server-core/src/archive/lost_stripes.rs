//! Giving up stripes under a recovery order.
//!
//! They leave the manifest before any write is admitted, so that every later server restores the same history. Their
//! fragments carry stamps of an older generation, which no audit deletes.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_wire::register::branch::LostStripes;
use pallas_wire::stripe::Stripe;

use super::context::Context;
use super::coverage::StripeShortfalls;
use super::restore::Restore;
use super::{Archive, Manifest, Phase, Segment};
use crate::membership::presence::Presence;

/// The time that connected holders get to accept the new epoch's certificate, before a stripe is given up.
const HOLDER_GRACE_PERIOD: Duration = Duration::from_secs(5);

impl Archive {
    pub fn is_root_read(&self) -> bool {
        matches!(&self.phase, Phase::Restoring(restore) if restore.is_root_read()) || self.is_restored()
    }

    pub(crate) fn list_shortfalls(&self, presence: &Presence) -> StripeShortfalls {
        let Phase::Restoring(restore) = &self.phase else { return StripeShortfalls::default() };
        let mut stripes = restore.list_shortfalls(&self.state.fetcher, presence);
        stripes.shortfalls.extend(self.list_content_shortfalls(presence));
        stripes
    }

    /// Returns whether the restore can fetch nothing more until other devices connect.
    pub fn is_restore_blocked(&self) -> bool {
        matches!(&self.phase, Phase::Restoring(restore) if restore.is_blocked(&self.state.fetcher))
    }

    /// Returns whether the online devices cannot complete the root of the manifest.
    pub fn is_root_blocked(&self, presence: &Presence) -> bool {
        !self.is_root_read() && !self.list_blocked_hashes(presence).is_empty()
    }

    /// Returns the data stripes and pages of the sealed history that the online devices cannot complete.
    pub fn list_blocked_stripes(&self, presence: &Presence) -> LostStripes {
        self.locate_stripes(&self.list_blocked_hashes(presence))
    }

    /// As [`Self::list_blocked_stripes`], for the deferred attachments of a serving server.
    pub fn list_blocked_attachments(&self, presence: &Presence) -> LostStripes {
        let Phase::Serving(maintenance) = &self.phase else { return LostStripes::default() };
        self.locate_stripes(&maintenance.stripe_states.list_blocked_hashes(
            &maintenance.manifest,
            &self.state.fetcher,
            presence,
        ))
    }

    fn locate_stripes(&self, blocked: &BTreeSet<Hash>) -> LostStripes {
        let mut lost = LostStripes::default();
        for segment in self.manifest().into_iter().flat_map(|manifest| &manifest.segments) {
            let mut hashes = segment.iter_hashes().filter(|hash| blocked.contains(hash)).peekable();
            lost.segment_ranges.extend(hashes.peek().map(|_| segment.positions.clone()));
            lost.hashes.extend(hashes);
        }
        lost
    }

    /// Lets this epoch's restore finish without those of `hashes` that stay blocked. No write is admitted before the next
    /// commit of a manifest, because until then a successor may give them up too.
    pub fn permit_losses(&mut self, hashes: BTreeSet<Hash>) {
        self.permitted_losses = hashes;
    }

    /// After a recovery order, counts the absent devices as lost if the server's disk has the only copy of a stripe in
    /// reach. Repair then places the history on the remaining devices at once, and outside its budget (rule C3).
    pub fn mark_absent_holders_lost(&mut self, presence: &mut Presence) {
        if let Phase::Restoring(restore) = &mut self.phase {
            restore.skip_blocked_statistics(&self.state.fetcher, presence);
        }
        if self.iter_restored_stripes().any(|stripe| stripe.compute_margin(|holder| presence.is_online(holder)) < 0) {
            presence.mark_offline_devices_lost();
        }
    }

    /// Returns whether no online device has a fragment of some stripe.
    pub fn has_stripe_without_holder(&self, presence: &Presence) -> bool {
        let mut stripes = self.iter_restored_stripes();
        stripes.any(|stripe| !stripe.locations.iter().any(|location| presence.is_online(location.holder)))
    }

    /// Iterates over the stripes of the manifest, and the content that the restored tail names.
    fn iter_restored_stripes(&self) -> impl Iterator<Item = &Arc<Stripe>> {
        let content = self.content_reader.restored_stripes.iter().map(|(_, stripe)| stripe);
        self.manifest().into_iter().flat_map(Manifest::iter_required_stripes).chain(content)
    }

    fn list_blocked_hashes(&self, presence: &Presence) -> BTreeSet<Hash> {
        let Phase::Restoring(restore) = &self.phase else { return BTreeSet::new() };
        self.state.fetcher.list_shortfalls(restore.job, presence).into_keys().collect()
    }
}

pub(super) fn skip_permitted_stripes(context: &mut Context, restore: &mut Restore, permitted: &BTreeSet<Hash>) {
    if permitted.is_empty() {
        return;
    }
    // Only a stripe that the restore waits for can be given up.
    restore.may_leave_attachments = false;
    if context.is_due(restore.started_at() + HOLDER_GRACE_PERIOD) {
        restore.skip_lost_stripes(context, permitted);
    }
}

impl Manifest {
    /// Returns whether a restored manifest differs from the committed one.
    pub(super) fn has_unpublished_losses(&self) -> bool {
        self.segments.iter().any(|segment| segment.page.is_none())
    }

    /// Drops the presence statistics, and the segments that overlap none of `ranges`.
    pub(super) fn restrict_to_ranges(&mut self, ranges: &[RangeInclusive<WritePosition>]) {
        self.presence_page = None;
        self.segments.retain(|Segment { positions, .. }| {
            ranges.iter().any(|range| range.start() <= positions.end() && positions.start() <= range.end())
        });
    }

    /// Returns what the salvage of a lost stripe needs besides that stripe: the root and the subpages that
    /// lead to it, and the dictionary of its segment.
    pub(super) fn list_salvage_dependencies(&self) -> BTreeSet<Hash> {
        let segments = self.segments.iter().filter(|segment| segment.has_gaps);
        let stripes = segments.flat_map(|segment| segment.stripes.iter().chain(&segment.subpages).copied());
        stripes.chain(self.root.filter(|_| self.has_unpublished_losses())).collect()
    }

    /// The stripes of a page or subpage in `lost` have never been loaded, so they are given up too.
    pub(super) fn remove_lost_stripes(&mut self, lost: &BTreeSet<Hash>) {
        for segment in &mut self.segments {
            if segment.iter_hashes().any(|hash| lost.contains(&hash)) {
                tracing::warn!(positions = ?segment.positions, "giving up stripes of a segment");
                segment.remove_stripes(lost);
                (segment.page, segment.has_gaps) = (None, true);
            }
        }
        self.remove_unreachable_stripes();
    }
}
