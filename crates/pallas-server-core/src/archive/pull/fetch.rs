//! What the stripe fetcher knows about the stripes of one job.

use std::collections::BTreeSet;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;

use super::search::FragmentSearch;
use super::transfer::Transfer;
use super::{FetchReason, SORT_INTERVAL};
use crate::archive::context::Context;
use crate::archive::effect::Workspace;

/// How often a blocked stripe tries again the fragments that were missing or corrupt.
const BAD_FRAGMENT_RETRY_INTERVAL: Duration = Duration::from_secs(30);

pub(in crate::archive) struct Fetch {
    pub received_bytes: u64,
    /// The holders that lacked a listed fragment or sent a corrupt one.
    pub faulty_holders: BTreeSet<HolderId>,
    pub(super) workspace: Workspace,
    /// The stripes that are not yet decoded, including the `blocked` ones.
    pub(super) stripe_count: usize,
    pub(super) blocked: Vec<Transfer>,
    pub(super) search: FragmentSearch,
    next_retry_at: Instant,
}

impl Fetch {
    pub(super) fn new(now: Instant, workspace: Workspace) -> Self {
        Self {
            received_bytes: 0,
            faulty_holders: BTreeSet::new(),
            workspace,
            stripe_count: 0,
            blocked: Vec::new(),
            search: FragmentSearch::default(),
            next_retry_at: now + BAD_FRAGMENT_RETRY_INTERVAL,
        }
    }

    pub fn blocked_count(&self) -> usize {
        self.blocked.len()
    }

    /// Returns whether stripes are left, and all of them wait for holders.
    pub fn is_blocked(&self) -> bool {
        !self.blocked.is_empty() && self.blocked.len() == self.stripe_count
    }

    pub(super) fn block_stripe(&mut self, now: Instant, transfer: Transfer) {
        self.search.on_blocked(now);
        self.blocked.push(transfer);
    }

    pub(super) fn take_blocked_stripes(&mut self, is_selected: impl Fn(Hash) -> bool) -> Vec<Transfer> {
        let transfers = Vec::from_iter(self.blocked.extract_if(.., |transfer| is_selected(transfer.stripe.hash())));
        self.stripe_count -= transfers.len();
        transfers
    }

    /// Returns whether the blocked stripes may ask again for the fragments that were missing or corrupt.
    pub(super) fn retry_bad_fragments_if_due(&mut self, context: &mut Context) -> bool {
        if self.blocked.is_empty() || !context.is_due(self.next_retry_at) {
            return false;
        }
        for transfer in &mut self.blocked {
            transfer.retried_indexes = std::mem::take(&mut transfer.tried_indexes);
        }
        self.next_retry_at = context.now + BAD_FRAGMENT_RETRY_INTERVAL;
        true
    }

    pub(super) fn search_blocked_stripes(&mut self, context: &mut Context) {
        let Some(first) = self.blocked.first() else { return self.search.send_requests(context, &[]) };
        // No device lists its fragments to a server without an epoch.
        if self.is_blocked() && first.priority.reason != FetchReason::Prefetch {
            self.search.send_requests(context, &self.blocked);
        }
        context.schedule_timer(self.next_retry_at.max(context.now + SORT_INTERVAL));
    }
}
