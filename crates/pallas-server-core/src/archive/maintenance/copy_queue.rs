//! The order in which a serving server copies the stripes that it lacks: the weakest first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::status::archive::RestorePolicy;
use pallas_wire::stripe::Stripe;
use pallas_wire::time::Instant;
use rustc_hash::FxHashSet;

use crate::archive::context::Context;
use crate::archive::manifest::Manifest;
use crate::archive::placement::get_holder_group;
use crate::membership::presence::DeviceRecord;

pub(super) const SLICE_INTERVAL: Duration = Duration::from_millis(100);
/// Just below the margin at which a stripe is verified in place.
const UNDIGESTED_MARGIN: i32 = 2 * FAULT_BOUND as i32 - 1;

/// The lower of two is copied first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// The disk has an unverified file of it, so it probably needs no transfer.
    OnDisk,
    /// As [`Self::Margin`], for a block. Writes need those too, so they precede attachments.
    BlockMargin(i32),
    /// How many of its connected and confirmed holders can leave.
    Margin(i32),
    Unmeasured,
    /// The connected devices have too few of its fragments.
    Unreachable,
}

impl Rank {
    pub fn measure(context: &Context, stripe: &Stripe) -> Self {
        let margin = stripe.compute_margin(|holder| {
            context.presence.get_device(holder).is_some_and(DeviceRecord::is_eligible)
                && context.state.confirmations.is_confirmed(holder)
        });
        let is_reachable = margin >= 0 || stripe.compute_margin(|holder| context.presence.is_online(holder)) >= 0;
        let create_rank = if stripe.has_outline() { Self::BlockMargin } else { Self::Margin };
        if is_reachable { create_rank(margin) } else { Self::Unreachable }
    }

    /// Returns whether a block has lost the margin with which it was verified in place.
    pub fn is_endangered_block(self) -> bool {
        matches!(self, Self::BlockMargin(margin) if margin < 2 * FAULT_BOUND as i32)
    }
}

/// Each stripe has an index, its position in the manifest.
#[derive(Default)]
pub(super) struct CopyQueue {
    stripes: BTreeMap<usize, (Hash, Rank)>,
    /// Stripes of one rank are ordered by their holder group, so that a holder has fragments of many consecutive ones.
    order: BTreeSet<(Rank, u8, usize)>,
    /// The attachments whose pages have lost their digests, as of the start of the pass. Another spare would have to pull
    /// them first, until this server has them all and computes new digests.
    undigested: FxHashSet<Hash>,
    /// Where the running pass over `stripes` continues.
    next_measured_index: usize,
    next_slice_at: Instant,
}

impl CopyQueue {
    pub fn insert_stripe(&mut self, index: usize, hash: Hash, rank: Rank) {
        self.take_stripe(index);
        self.stripes.insert(index, (hash, rank));
        self.order.insert((rank, get_holder_group(hash), index));
    }

    pub fn count_stripes(&self) -> usize {
        self.stripes.len()
    }

    pub fn iter_hashes(&self) -> impl Iterator<Item = Hash> {
        self.stripes.values().map(|&(hash, _)| hash)
    }

    pub fn get_first_stripe(&self) -> Option<(usize, Hash, Rank)> {
        self.order.first().map(|&(rank, _, index)| (index, self.stripes[&index].0, rank))
    }

    pub fn take_stripe(&mut self, index: usize) -> Option<(Hash, Rank)> {
        self.stripes
            .remove(&index)
            .inspect(|&(hash, rank)| _ = self.order.remove(&(rank, get_holder_group(hash), index)))
    }

    /// Measures the next stripes again, because holders come and go. Removes and returns those that are no longer listed.
    pub fn measure_slice_if_due(&mut self, context: &mut Context, manifest: &Manifest) -> Vec<Hash> {
        if self.stripes.is_empty() || !context.is_due(self.next_slice_at) {
            return Vec::new();
        }
        if self.next_measured_index == 0 {
            let pages = manifest.iter_pages().filter(|_| manifest.restore_policy != RestorePolicy::Full);
            let pages = pages.filter_map(|page| manifest.get_page(page.hash())).filter(|page| page.lacks_digests());
            self.undigested = pages.flat_map(|page| &page.attachments).map(|stripe| stripe.hash()).collect();
        }
        let slice = self.stripes.range(self.next_measured_index..).take(context.config.slice_stripe_count);
        let mut unlisted = Vec::new();
        for (index, (hash, rank)) in Vec::from_iter(slice.map(|(&index, &entry)| (index, entry))) {
            self.next_measured_index = index + 1;
            match manifest.get_stripe(hash) {
                None => unlisted.extend(self.take_stripe(index).map(|(hash, _)| hash)),
                Some(_) if rank == Rank::OnDisk => {}
                Some(stripe) => match Rank::measure(context, stripe) {
                    Rank::Margin(margin) if self.undigested.contains(&hash) => {
                        self.insert_stripe(index, hash, Rank::Margin(margin.min(UNDIGESTED_MARGIN)))
                    }
                    rank => self.insert_stripe(index, hash, rank),
                },
            }
        }
        self.next_slice_at = context.now + SLICE_INTERVAL;
        if self.stripes.range(self.next_measured_index..).next().is_none() {
            (self.next_measured_index, self.next_slice_at) = (0, context.now + context.config.scan_interval / 4);
        }
        context.schedule_timer(self.next_slice_at);
        unlisted
    }
}
