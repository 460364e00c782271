//! Pulls the stripes of one state of another branch into the salvage workspace, as their holders return.

use std::collections::BTreeSet;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::register::RegisterValue;
use pallas_wire::register::branch::Branch;
use pallas_wire::register::fork::Fork;
use pallas_wire::time::Instant;

use crate::archive::context::Context;
use crate::archive::effect::SegmentListing;
use crate::archive::pull::StripeFetcher;
use crate::archive::restore::{Restore, RestorePurpose};
use crate::membership::presence::Presence;

/// Holders return in groups, so a blocked source waits this long for more of them before it is read.
const SETTLING_DELAY: Duration = Duration::from_secs(5);
/// The writes after a missing stripe wait this long for it, because they may depend on its writes.
const GAP_TIMEOUT: Duration = Duration::from_secs(60 * 60);

/// How much of a source can be read. A source is read again whenever this grows.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Readability {
    stripe_count: usize,
    pub allows_gaps: bool,
    pub is_complete: bool,
}

pub(super) struct SealedSource {
    pub branch: Branch,
    pub fork: Fork,
    /// The stripes that orders gave up, unless this is the source of those.
    awaited_stripes: BTreeSet<Hash>,
    /// `None` before the start, and from a failure until `changed_at` plus the retry delay.
    pub restore: Option<Restore>,
    /// Whether `restore` could fetch nothing more at the last [`Self::pull_stripes`].
    is_blocked: bool,
    pub last_read: Readability,
    pub is_finished: bool,
    remaining_stripe_count: usize,
    changed_at: Instant,
}

impl SealedSource {
    /// `branch` is a state of `value`.
    pub fn new(branch: Branch, value: &RegisterValue) -> Self {
        let (fork, (last_read, changed_at)) = (value.find_fork(&branch), Default::default());
        let bases = value.branches.iter().filter(|_| !branch.is_base());
        let awaited_stripes = bases.filter_map(|base| base.lost_stripes.as_ref()).flatten().copied().collect();
        Self {
            branch,
            fork,
            awaited_stripes,
            restore: None,
            is_blocked: false,
            last_read,
            is_finished: false,
            remaining_stripe_count: 0,
            changed_at,
        }
    }

    pub fn record_failure(&mut self, now: Instant) {
        (self.restore, self.last_read, self.changed_at) = (None, Readability::default(), now);
        self.is_blocked = false;
    }

    pub fn pull_stripes(&mut self, context: &mut Context) {
        if self.restore.is_none() && context.is_due(self.changed_at + context.config.retry_delay) {
            let purpose = RestorePurpose::Salvage {
                ranges: self.branch.missing_ranges.clone(),
                awaited_stripes: self.awaited_stripes.clone(),
                shared_position: self.branch.fork_position,
            };
            self.restore = Some(Restore::start(context, self.branch.archive.manifest.clone(), purpose));
        }
        let Some(restore) = &mut self.restore else { return };
        restore.reread_blocked_stripes(context);
        self.is_blocked = restore.is_blocked(&context.state.fetcher);
        if std::mem::replace(&mut self.remaining_stripe_count, restore.remaining_stripe_count())
            != self.remaining_stripe_count
        {
            self.changed_at = context.now;
        }
    }

    /// Returns whether more of the source is being pulled, or will be read without a further stripe.
    pub fn is_readable(&self, now: Instant) -> bool {
        !self.is_finished && !self.is_blocked || self.find_unread_segments(now + GAP_TIMEOUT).is_some()
    }

    /// Returns false once the log has all that can be read without the devices that are revoked, replaced or unknown.
    pub fn may_have_unread_writes(&self, now: Instant, fetcher: &StripeFetcher, presence: &Presence) -> bool {
        let Some(restore) = self.restore.as_ref().filter(|_| self.is_blocked) else {
            return !self.is_finished;
        };
        let may_return = |holder: &&_| presence.get_device(**holder).is_some_and(|device| !device.is_excluded());
        let mut shortfalls = restore.list_shortfalls(fetcher, presence).shortfalls.into_iter();
        let may_complete_stripe = shortfalls
            .any(|shortfall| shortfall.absent_holders.iter().filter(may_return).count() >= shortfall.lacking_count);
        !self.is_finished && (may_complete_stripe || self.find_unread_segments(now + GAP_TIMEOUT).is_some())
    }

    /// Returns the verified stripes of each segment, if they have more to give than at the last read.
    pub fn find_unread_segments(&self, now: Instant) -> Option<(Readability, Vec<SegmentListing>)> {
        let restore = self.restore.as_ref().filter(|restore| {
            !self.is_finished && (restore.is_complete() || self.is_blocked && now - self.changed_at >= SETTLING_DELAY)
        })?;
        let mut listings = restore.manifest.list_segments();
        listings.retain_mut(|listing| {
            listing.stripes.retain(|&hash| restore.is_verified(hash));
            listing.has_gaps = true;
            !listing.stripes.is_empty()
        });
        let stripes = listings.iter().flat_map(|listing| &listing.stripes);
        let lost_stripes = self.branch.lost_stripes.as_ref();
        let has_lost_page =
            restore.manifest.iter_pages().any(|page| lost_stripes.is_some_and(|lost| lost.contains(&page.hash())));
        let readability = Readability {
            stripe_count: stripes
                .filter(|hash| has_lost_page || lost_stripes.is_none_or(|lost| lost.contains(hash)))
                .count(),
            allows_gaps: restore.is_complete() || self.branch.is_base() || now - self.changed_at >= GAP_TIMEOUT,
            is_complete: restore.is_complete(),
        };
        let is_unread = (readability.stripe_count > 0 || readability.is_complete) && readability > self.last_read;
        is_unread.then_some((readability, listings))
    }
}
