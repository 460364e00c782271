//! The pull scheduler: it fetches the k fragments of each stripe that take the least airtime.
//!
//! A stripe is *queued*, then *open* while its fragments arrive in memory, then *submitted* to the driver. If too few
//! holders are online, the driver keeps the fragments that there are, and the stripe is *blocked* until more connect.

mod requests;
mod transfer;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{HolderId, Stripe};
use pallas_wire::time::Instant;

use self::requests::RequestTable;
use self::transfer::Transfer;
use super::context::Context;
use super::coverage::Shortfall;
use super::effect::{JobId, Work, Workspace};
use super::manifest::Manifest;
use super::window::Urgency;
use crate::membership::presence::Presence;

/// The limit on the size of the open and submitted stripes, which are in memory.
const MAX_BUFFERED_BYTES: u64 = 96 << 20;
const MAX_OPEN_STRIPES: usize = 64;
/// While other stripes keep the link busy, a stalled fragment gets this long: it usually arrives, and a hedge would
/// then have been wasted.
const BUSY_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// The queue is sorted again at most this often while devices come and go.
const SORT_INTERVAL: Duration = Duration::from_millis(500);
/// How often a blocked stripe tries again the fragments that were missing or corrupt.
const BAD_FRAGMENT_RETRY_INTERVAL: Duration = Duration::from_secs(30);

struct OpenTransfer {
    transfer: Transfer,
    /// Requests up to this id belong to an earlier opening of the stripe, whose buffers are gone.
    opened_at_request_id: u64,
}

pub(super) struct Puller {
    job: JobId,
    workspace: Workspace,
    requests: RequestTable,
    queued: VecDeque<Transfer>,
    /// The stripes that precede all others, lowest rank first.
    ranks: BTreeMap<Hash, usize>,
    /// Oldest first.
    open: Vec<OpenTransfer>,
    submitted: BTreeMap<Hash, Transfer>,
    blocked: Vec<Transfer>,
    /// Whether a stripe or a holder has been added since the last sort.
    needs_sort: bool,
    next_sort_at: Instant,
    next_retry_at: Instant,
    received_bytes: u64,
    faulty_holders: BTreeSet<HolderId>,
}

impl Puller {
    pub fn new(now: Instant, job: JobId, workspace: Workspace, urgency: Urgency) -> Self {
        Self {
            job,
            workspace,
            requests: RequestTable::new(now, urgency),
            queued: VecDeque::new(),
            ranks: BTreeMap::new(),
            open: Vec::new(),
            submitted: BTreeMap::new(),
            blocked: Vec::new(),
            needs_sort: false,
            next_sort_at: now,
            next_retry_at: now + BAD_FRAGMENT_RETRY_INTERVAL,
            received_bytes: 0,
            faulty_holders: BTreeSet::new(),
        }
    }

    pub fn received_bytes(&self) -> u64 {
        self.received_bytes
    }

    /// The holders that lacked a listed fragment or sent a corrupt one.
    pub fn faulty_holders(&self) -> &BTreeSet<HolderId> {
        &self.faulty_holders
    }

    /// Adds a stripe that this puller does not already have. The driver has its fragments at `kept_indexes`.
    pub fn add_stripe(&mut self, stripe: Arc<Stripe>, kept_indexes: Vec<u8>) {
        self.queued.push_back(Transfer::new(stripe, kept_indexes));
        self.needs_sort = true;
    }

    /// Pulls the stripes with `hashes` in this order and before all others, because others cannot be used without them.
    pub fn prioritize_stripes(&mut self, hashes: impl IntoIterator<Item = Hash>) {
        self.ranks.extend(hashes.into_iter().zip(0..));
    }

    pub fn on_online(&mut self) {
        self.needs_sort |= !self.blocked.is_empty();
    }

    pub fn on_offline(&mut self, holder: HolderId) {
        for request in self.requests.cancel_requests(holder) {
            if let Some(transfer) = self.find_open_transfer(request.id.stripe, request.request_id) {
                transfer.return_range(request);
            }
        }
    }

    /// Ignores a response to a request that another puller sent.
    pub fn on_data(&mut self, now: Instant, holder: HolderId, request_id: u64, data: Option<&Bytes>) {
        let received_bytes = data.map_or(0, Bytes::len) as u64;
        let was_stalled = self.requests.get_sender(holder).stalled_at.is_some();
        let Some(request) = self.requests.complete_request(now, holder, request_id, received_bytes) else { return };
        if was_stalled {
            self.on_online();
        }
        self.received_bytes += received_bytes;
        let data = data.filter(|data| data.len() == request.range.len());
        if data.is_none() {
            self.record_fault(holder);
        }
        if let Some(transfer) = self.find_open_transfer(request.id.stripe, request_id) {
            transfer.store_range(&request, data);
        }
    }

    pub fn on_decoded(&mut self, hash: Hash) {
        self.submitted.remove(&hash);
    }

    /// Queues a stripe again for which the driver has only the fragments at `kept_indexes`.
    pub fn on_incomplete(&mut self, hash: Hash, kept_indexes: Vec<u8>) {
        let Some(mut transfer) = self.submitted.remove(&hash) else { return };
        transfer.tried_indexes.retain(|index| !kept_indexes.contains(index));
        RareState::StripeIncomplete.record();
        transfer.kept_indexes = kept_indexes;
        for location in &transfer.stripe.locations {
            if transfer.tried_indexes.contains(&location.index) {
                self.record_fault(location.holder);
            }
        }
        self.queued.push_front(transfer);
    }

    pub fn send_requests(&mut self, context: &mut Context) {
        self.requests.detect_stalls(context);
        self.requeue_blocked_stripes(context);
        self.request_open_stripes(context, BUSY_HEDGE_DELAY);
        self.submit_finished_stripes(context);
        while !self.requests.is_window_full(context.now) && self.open_next_stripe(context) {}
        if !self.requests.is_window_full(context.now) {
            // Nothing else can use the link, so a hedge delays nothing.
            self.request_open_stripes(context, Duration::ZERO);
        }
        // Schedules the stall timer of the new requests.
        self.requests.detect_stalls(context);
        if !self.blocked.is_empty() {
            context.schedule_timer(self.next_retry_at.max(context.now + SORT_INTERVAL));
        }
    }

    pub fn blocked_count(&self) -> usize {
        self.blocked.len()
    }

    pub fn sum_missing_bytes(&self) -> u64 {
        let open = self.open.iter().map(|open| &open.transfer);
        self.queued.iter().chain(open).chain(&self.blocked).map(Transfer::sum_missing_bytes).sum()
    }

    /// Returns whether stripes are left, and all of them wait for holders.
    pub fn is_blocked(&self) -> bool {
        !self.blocked.is_empty() && self.queued.is_empty() && self.open.is_empty() && self.submitted.is_empty()
    }

    /// Gives the blocked stripes their holders in `manifest`. Drops and returns those that it does not list.
    pub fn refresh_blocked_stripes(&mut self, manifest: &Manifest) -> Vec<Hash> {
        let mut unlisted = Vec::new();
        for hash in std::mem::take(&mut self.blocked).iter().map(|transfer| transfer.stripe.hash()) {
            match manifest.get_stripe(hash) {
                Some(stripe) => self.add_stripe(stripe.clone(), Vec::new()),
                None => unlisted.push(hash),
            }
        }
        unlisted
    }

    /// Removes the blocked ones of `hashes`, and returns them as [`Self::add_stripe`] takes them.
    pub fn take_blocked_stripes(&mut self, hashes: &BTreeSet<Hash>) -> Vec<(Arc<Stripe>, Vec<u8>)> {
        let transfers = self.blocked.extract_if(.., |transfer| hashes.contains(&transfer.stripe.hash()));
        transfers.map(|transfer| (transfer.stripe, transfer.kept_indexes)).collect()
    }

    /// Returns what each stripe lacks that the online holders cannot complete.
    pub fn list_shortfalls(&self, presence: &Presence) -> BTreeMap<Hash, Shortfall> {
        let create_shortfall = |transfer: &Transfer| {
            let holders = transfer.iter_sources().map(|location| location.holder);
            let shortfall = Shortfall::find(transfer.required_count(), holders, |holder| presence.is_online(holder))?;
            Some((transfer.stripe.hash(), shortfall))
        };
        self.blocked.iter().filter_map(create_shortfall).collect()
    }

    /// Sorts the queue by rank, then scarcest stripe first, after adding the blocked stripes to it.
    fn requeue_blocked_stripes(&mut self, context: &mut Context) {
        if !self.blocked.is_empty() && context.is_due(self.next_retry_at) {
            self.blocked.iter_mut().for_each(|transfer| transfer.tried_indexes.clear());
            self.next_retry_at = context.now + BAD_FRAGMENT_RETRY_INTERVAL;
            self.needs_sort = true;
        }
        if self.needs_sort && context.is_due(self.next_sort_at) {
            self.queued.extend(self.blocked.drain(..));
            // The kept fragments may suffice, if the stripe file that was decoded from them is damaged.
            while let Some(index) = self.queued.iter().position(|transfer| transfer.required_count() == 0) {
                let opened_at_request_id = context.allocate_request_id();
                self.open
                    .extend(self.queued.remove(index).map(|transfer| OpenTransfer { transfer, opened_at_request_id }));
            }
            self.queued.make_contiguous().sort_by_cached_key(|transfer| {
                let rank = self.ranks.get(&transfer.stripe.hash()).copied().unwrap_or(usize::MAX);
                (rank, transfer.count_online_sources(context.presence) as isize - transfer.required_count() as isize)
            });
            (self.needs_sort, self.next_sort_at) = (false, context.now + SORT_INTERVAL);
        }
    }

    fn request_open_stripes(&mut self, context: &mut Context, hedge_delay: Duration) {
        for OpenTransfer { transfer, .. } in &mut self.open {
            transfer.request_ranges(context, &mut self.requests, hedge_delay);
        }
    }

    fn submit_finished_stripes(&mut self, context: &mut Context) {
        let is_finished = |open: &mut OpenTransfer| {
            open.transfer.has_enough_fragments() || open.transfer.is_exhausted(context.presence, &self.requests)
        };
        for OpenTransfer { mut transfer, .. } in self.open.extract_if(.., is_finished).collect::<Vec<_>>() {
            let fragments = transfer.take_fragments();
            if fragments.is_empty() && transfer.required_count() > 0 {
                self.blocked.push(transfer);
                continue;
            }
            let (hash, data_count) = (transfer.stripe.hash(), transfer.stripe.data_count);
            let work =
                Work::CollectFragments { hash, data_count, kept_indexes: transfer.kept_indexes.clone(), fragments };
            context.start_work(self.job, self.workspace, work);
            self.submitted.insert(hash, transfer);
        }
    }

    /// Returns false if the queue is empty or the buffers are full.
    fn open_next_stripe(&mut self, context: &mut Context) -> bool {
        let buffered = self.open.iter().map(|open| &open.transfer).chain(self.submitted.values());
        let buffered_bytes: u64 = buffered.map(|transfer| u64::from(transfer.stripe.content.size)).sum();
        if buffered_bytes >= MAX_BUFFERED_BYTES || self.open.len() >= MAX_OPEN_STRIPES {
            return false;
        }
        let Some(mut transfer) = self.queued.pop_front() else { return false };
        if transfer.is_exhausted(context.presence, &self.requests) {
            self.blocked.push(transfer);
        } else {
            let opened_at_request_id = context.allocate_request_id();
            transfer.request_ranges(context, &mut self.requests, BUSY_HEDGE_DELAY);
            self.open.push(OpenTransfer { transfer, opened_at_request_id });
        }
        true
    }

    fn find_open_transfer(&mut self, hash: Hash, request_id: u64) -> Option<&mut Transfer> {
        let open = self.open.iter_mut().find(|open| open.transfer.stripe.hash() == hash)?;
        (request_id > open.opened_at_request_id).then_some(&mut open.transfer)
    }

    fn record_fault(&mut self, holder: HolderId) {
        self.requests.avoid_sender(holder);
        self.faulty_holders.insert(holder);
    }
}
