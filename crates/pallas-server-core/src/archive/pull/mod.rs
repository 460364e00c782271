//! Fetches the k fragments of each stripe that take the least airtime. In one turn, a holder sends its fragments of
//! many stripes.
//!
//! A stripe is *queued*, then *open* while its fragments arrive in memory, then *submitted* to the driver. If too few
//! holders are online, the driver keeps the fragments that there are, and the stripe is *blocked* until more connect,
//! or until a search finds unlisted fragments of it.

mod requests;
mod search;
mod transfer;
mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::hash::Hash;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{FragmentId, HolderId, Stamp, Stripe};
use pallas_wire::time::Instant;

use self::requests::{Request, RequestTable};
use self::search::FragmentSearch;
use self::transfer::Transfer;
use super::context::Context;
use super::coverage::Shortfall;
use super::effect::{JobId, Work, Workspace};
use super::manifest::Manifest;
use super::placement::get_holder_group;
use crate::link::Class;
use crate::link::scheduler::AirtimeScheduler;
use crate::membership::presence::Presence;

/// The limit on the size of the open and submitted stripes, which are in memory.
const MAX_BUFFERED_BYTES: u64 = 96 << 20;
const MAX_OPEN_STRIPES: usize = 256;
/// A stripe is scarce if it has fewer online fragments than this to spare.
const SCARCE_SOURCE_COUNT: usize = 4;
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
    class: Class,
    requests: RequestTable,
    queued: VecDeque<Transfer>,
    /// The stripes that precede all others, lowest rank first.
    ranks: BTreeMap<Hash, usize>,
    /// Oldest first.
    open: Vec<OpenTransfer>,
    submitted: BTreeMap<Hash, Transfer>,
    blocked: Vec<Transfer>,
    search: FragmentSearch,
    /// False for a server without an epoch, to which no device lists its fragments.
    pub may_search: bool,
    /// Whether a stripe or a holder has been added since the last sort.
    needs_sort: bool,
    next_sort_at: Instant,
    next_retry_at: Instant,
    /// The holder that waits for the next turn, and the most that it may be asked for.
    next_sender: Option<(HolderId, u64)>,
    /// The number of turns in a row of devices whose rate was not confirmed.
    probe_count: usize,
    added_bytes: u64,
    received_bytes: u64,
    faulty_holders: BTreeSet<HolderId>,
}

impl Puller {
    pub fn new(now: Instant, job: JobId, workspace: Workspace, class: Class) -> Self {
        Self {
            job,
            workspace,
            class,
            requests: RequestTable::default(),
            queued: VecDeque::new(),
            ranks: BTreeMap::new(),
            open: Vec::new(),
            submitted: BTreeMap::new(),
            blocked: Vec::new(),
            search: FragmentSearch::default(),
            may_search: true,
            needs_sort: false,
            next_sort_at: now,
            next_retry_at: now + BAD_FRAGMENT_RETRY_INTERVAL,
            next_sender: None,
            probe_count: 0,
            added_bytes: 0,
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
        self.added_bytes += u64::from(stripe.content.size);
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
        self.search.on_offline(holder);
        self.requests.remove_requests(holder).into_iter().for_each(|request| self.return_range(request));
    }

    /// Ignores a response to a request that another puller sent.
    pub fn on_data(
        &mut self,
        now: Instant,
        scheduler: &mut AirtimeScheduler,
        holder: HolderId,
        request_id: u64,
        data: Option<&Bytes>,
    ) {
        let Some(request) = self.requests.complete_request(now, scheduler, holder, request_id) else { return };
        self.received_bytes += data.map_or(0, Bytes::len) as u64;
        let data = data.filter(|data| data.len() == request.range.len());
        if data.is_none() {
            self.record_fault(holder);
        }
        if let Some(transfer) = self.find_open_transfer(request.id.stripe, request_id) {
            transfer.store_range(&request, data);
        }
    }

    /// Ignores a page that this puller has not asked for.
    pub fn on_inventory(
        &mut self,
        now: Instant,
        holder: HolderId,
        start: FragmentId,
        fragments: &[(FragmentId, Stamp)],
        next: Option<FragmentId>,
    ) {
        self.needs_sort |= self.search.on_inventory(now, holder, start, fragments.iter().map(|&(id, _)| id), next);
    }

    pub fn on_decoded(&mut self, hash: Hash) {
        self.search.on_decoded(hash);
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
        self.requests.cancel_overdue_turns(context).into_iter().for_each(|request| self.return_range(request));
        self.requeue_blocked_stripes(context);
        self.submit_finished_stripes(context);
        while self.open_next_stripe(context) {}
        while self.start_next_turn(context) {}
        if self.may_search && (self.is_blocked() || self.blocked.is_empty()) {
            self.search.send_requests(context, &self.blocked);
        }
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
            let holders = transfer
                .iter_sources()
                .filter(|location| {
                    !(presence.is_online(location.holder) && transfer.retried_indexes.contains(&location.index))
                })
                .map(|location| location.holder);
            let shortfall = Shortfall::find(transfer.required_count(), holders, |holder| presence.is_online(holder))?;
            Some((transfer.stripe.hash(), shortfall))
        };
        let running =
            self.queued.iter().chain(self.open.iter().map(|open| &open.transfer)).chain(self.submitted.values());
        let retried = running.filter(|transfer| !transfer.retried_indexes.is_empty());
        self.blocked.iter().chain(retried).filter_map(create_shortfall).collect()
    }

    /// Sorts the queue by rank, then scarce stripes first, after adding the blocked stripes to it. The others are
    /// grouped by their holders, so that each of those has a fragment of many open stripes.
    fn requeue_blocked_stripes(&mut self, context: &mut Context) {
        if !self.blocked.is_empty() && context.is_due(self.next_retry_at) {
            for transfer in &mut self.blocked {
                transfer.retried_indexes = std::mem::take(&mut transfer.tried_indexes);
            }
            self.next_retry_at = context.now + BAD_FRAGMENT_RETRY_INTERVAL;
            self.needs_sort = true;
        }
        if self.needs_sort && context.is_due(self.next_sort_at) {
            self.queued.extend(self.blocked.drain(..));
            self.queued.iter_mut().for_each(|transfer| self.search.add_sources(context.presence, transfer));
            // The kept fragments may suffice, if the stripe file that was decoded from them is damaged.
            while let Some(index) = self.queued.iter().position(|transfer| transfer.required_count() == 0) {
                let opened_at_request_id = context.allocate_request_id();
                self.open
                    .extend(self.queued.remove(index).map(|transfer| OpenTransfer { transfer, opened_at_request_id }));
            }
            self.queued.make_contiguous().sort_by_cached_key(|transfer| {
                let rank = self.ranks.get(&transfer.stripe.hash()).copied().unwrap_or(usize::MAX);
                let spare_count =
                    transfer.count_online_sources(context.presence).saturating_sub(transfer.required_count());
                (rank, spare_count.min(SCARCE_SOURCE_COUNT), get_holder_group(&transfer.stripe))
            });
            (self.needs_sort, self.next_sort_at) = (false, context.now + SORT_INTERVAL);
        }
    }

    fn return_range(&mut self, request: Request) {
        if let Some(transfer) = self.find_open_transfer(request.id.stripe, request.request_id) {
            transfer.return_range(request);
        }
    }

    fn submit_finished_stripes(&mut self, context: &mut Context) {
        let is_finished = |open: &mut OpenTransfer| {
            open.transfer.has_enough_fragments() || open.transfer.is_exhausted(context.presence)
        };
        for OpenTransfer { mut transfer, .. } in self.open.extract_if(.., is_finished).collect::<Vec<_>>() {
            let fragments = transfer.take_fragments();
            if fragments.is_empty() && transfer.required_count() > 0 {
                self.search.on_blocked(context.now);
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
        let Some(transfer) = self.queued.pop_front() else { return false };
        if transfer.is_exhausted(context.presence) {
            self.search.on_blocked(context.now);
            self.blocked.push(transfer);
        } else {
            let opened_at_request_id = context.allocate_request_id();
            self.open.push(OpenTransfer { transfer, opened_at_request_id });
        }
        true
    }

    fn find_open_transfer(&mut self, hash: Hash, request_id: u64) -> Option<&mut Transfer> {
        let open = self.open.iter_mut().find(|open| open.transfer.stripe.hash() == hash)?;
        (request_id > open.opened_at_request_id).then_some(&mut open.transfer)
    }

    fn record_fault(&mut self, holder: HolderId) {
        self.requests.get_sender_mut(holder).is_avoided = true;
        self.faulty_holders.insert(holder);
    }
}
