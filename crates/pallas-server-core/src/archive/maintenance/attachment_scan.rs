//! Finds the attachments that need repair, narrowing or spreading, on a site with too many of them for one scan.
//!
//! A scan delays every write while it runs. It therefore takes only the attachments that a *pass* has selected, which
//! reads all of them in short slices.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::stripe::Stripe;
use pallas_wire::time::Instant;

use super::spreading::is_link_idle;
use crate::archive::context::Context;
use crate::archive::manifest::Manifest;
use crate::archive::placement::{Planner, Redundancy};
use crate::archive::space::SpaceUse;

const SLICE_INTERVAL: Duration = Duration::from_millis(100);
/// Planning the fragments of a stripe takes about this many times as long as finding that it needs none.
const PLANNING_COST: usize = 4;
/// A scan takes the selection of up to this many slices, so that one commit covers a useful amount of repair.
const MAX_SELECTED_SLICES: usize = 2;

#[derive(Default)]
pub(super) struct AttachmentScanner {
    /// The attachments that the running pass has not read, the next one last.
    unread: Vec<Hash>,
    selected: Vec<Hash>,
    next_slice_at: Instant,
    /// Whether the running or last pass has selected an attachment that is at risk.
    pub has_found_risk: bool,
}

impl AttachmentScanner {
    /// Returns whether a scan has taken all that the last pass has selected.
    pub fn is_idle(&self) -> bool {
        self.unread.is_empty() && self.selected.is_empty()
    }

    /// Returns the stripes that `is_local` accepts and that a scan must read now, in the order of their hashes. Starts a
    /// pass if one is needed and none is running.
    pub fn take_scanned_stripes<'a>(
        &mut self,
        context: &mut Context,
        manifest: &'a Manifest,
        is_local: impl Fn(Hash) -> bool,
    ) -> Vec<&'a Arc<Stripe>> {
        if self.is_idle() {
            self.has_found_risk = false;
            self.unread = manifest.list_sliced_attachments(context.config);
            self.unread.reverse();
        }
        if !self.unread.is_empty() {
            context.schedule_timer(context.now + SLICE_INTERVAL);
        }
        let mut hashes =
            BTreeSet::from_iter(manifest.iter_unsliced_stripes(context.config).map(|stripe| stripe.hash()));
        hashes.extend(manifest.list_staged_stripes());
        hashes.extend(manifest.iter_pages().map(|page| page.hash()).chain(self.selected.drain(..)));
        hashes.into_iter().filter(|&hash| is_local(hash)).filter_map(|hash| manifest.get_stripe(hash)).collect()
    }

    /// Returns whether it has read a slice after which a scan is due. Without `has_repair_budget`, it selects for repair
    /// only what is at risk.
    pub fn read_slice_if_due(
        &mut self,
        context: &mut Context,
        manifest: &Manifest,
        has_repair_budget: bool,
        is_local: impl Fn(Hash) -> bool,
    ) -> bool {
        let slice_size = context.config.slice_stripe_count;
        let is_full = |selected: &[Hash]| selected.len() >= MAX_SELECTED_SLICES * slice_size;
        if self.unread.is_empty() || is_full(&self.selected) || !context.is_due(self.next_slice_at) {
            return false;
        }
        let mut planner = Planner::new(context, manifest, Redundancy::measure(context.presence, manifest));
        let may_spread = planner.layout.spreads_any_stripe() && is_link_idle(context);
        let mut cost = 0;
        while cost < slice_size
            && let Some(hash) = self.unread.pop()
        {
            cost += 1;
            let Some(stripe) = manifest.get_stripe(hash).filter(|_| is_local(hash)) else { continue };
            let needs_repair = planner.needs_repair(stripe);
            let is_at_risk = needs_repair && planner.is_at_risk(stripe);
            let is_repairable = (is_at_risk || needs_repair && has_repair_budget) && {
                cost += PLANNING_COST;
                !planner.plan_additions(stripe, SpaceUse::Record, &BTreeSet::new()).is_empty()
            };
            self.has_found_risk |= is_at_risk && is_repairable;
            if is_repairable
                || !planner.plan_removals(stripe).is_empty()
                || may_spread && planner.can_spread_now(stripe)
            {
                self.selected.push(hash);
            }
        }
        self.next_slice_at = context.now + SLICE_INTERVAL;
        context.schedule_timer(self.next_slice_at);
        is_full(&self.selected) || self.unread.is_empty() && !self.selected.is_empty()
    }
}
