//! The stripe fetcher: it pulls the k fragments of each stripe that take the least airtime. In one turn, a holder sends
//! its fragments of many stripes.
//!
//! Every job that needs stripes from the devices starts a *fetch*, and adds them with a [`Priority`]. All fetches share
//! one queue and one table of requests.
//!
//! A stripe is *queued*, then *open* while its fragments arrive in memory, then *submitted* to the driver. If too few
//! holders are online, the driver keeps the fragments that there are, and the stripe is *blocked* until more connect,
//! or until a search finds unlisted fragments of it.

mod fetch;
mod priority;
mod ranges;
mod requests;
mod search;
mod transfer;
mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::erasure::{FRAGMENT_TAG_SIZE, get_fragment_prefix_size};
use pallas_codec::hash::Hash;
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{FragmentId, HolderId, Stamp, Stripe};
use pallas_wire::time::Instant;

pub(super) use self::fetch::Fetch;
pub(super) use self::priority::{FetchReason, Priority};
pub(super) use self::ranges::RangeFetcher;
use self::requests::{Request, RequestTable};
use self::transfer::Transfer;
use self::turns::CellTurns;
use super::context::Context;
use super::coverage::Shortfall;
use super::effect::{JobId, Work, WorkOutput, Workspace};
use super::manifest::Manifest;
use super::placement::get_holder_group;
use crate::link::cells::CellId;
use crate::link::scheduler::AirtimeScheduler;
use crate::membership::presence::Presence;

/// The limits on the open and submitted stripes, which are in memory. Those of a later tier do not count.
const MAX_BUFFERED_BYTES: u64 = 96 << 20;
const MAX_OPEN_STRIPES: usize = 256;
/// One fragment of each open stripe must fill several turns. A stripe with smaller fragments therefore counts half.
const SMALL_FRAGMENT_BYTES: u64 = 16 << 10;
/// A stripe is scarce if it has fewer online fragments than this to spare.
const SCARCE_SOURCE_COUNT: usize = 4;
/// The queue is sorted again at most this often while devices come and go.
const SORT_INTERVAL: Duration = Duration::from_millis(500);

struct OpenTransfer {
    transfer: Transfer,
    /// Requests up to this id belong to an earlier opening of the stripe, whose buffers are gone.
    opened_at_request_id: u64,
}

/// The methods that take a `job` panic unless its fetch has been started and not ended.
#[derive(Default)]
pub(super) struct StripeFetcher {
    fetches: BTreeMap<JobId, Fetch>,
    requests: RequestTable,
    /// By [`Priority::get_tier`].
    queued: VecDeque<Transfer>,
    /// By [`Priority::get_tier`], and then the oldest first.
    open: Vec<OpenTransfer>,
    submitted: BTreeMap<(JobId, Hash), Transfer>,
    /// Whether a stripe has been added since the last [`Self::send_requests`].
    has_new_stripes: bool,
    /// Whether a stripe or a holder has been added since the last sort.
    needs_sort: bool,
    next_sort_at: Instant,
    cell_turns: BTreeMap<CellId, CellTurns>,
    /// The totals of all fetches, from which the size of a turn follows.
    added_bytes: u64,
    received_bytes: u64,
}

impl Context<'_> {
    /// Sends the requests of the stripe fetcher that have become possible.
    pub(super) fn run_fetcher(&mut self) {
        let mut fetcher = std::mem::take(&mut self.state.fetcher);
        fetcher.send_requests(self);
        self.state.fetcher = fetcher;
    }
}

impl StripeFetcher {
    /// The driver writes the stripes of `job` to `workspace`, and reports each as a [`WorkOutput::Decoded`] of `job`.
    pub fn start_fetch(&mut self, now: Instant, job: JobId, workspace: Workspace) {
        if self.fetches.values().all(|fetch| fetch.stripe_count == 0) {
            // The quotas of the holders start again.
            self.requests.forget_senders();
            self.cell_turns.clear();
            (self.added_bytes, self.received_bytes, self.next_sort_at) = (0, 0, now);
        }
        self.fetches.insert(job, Fetch::new(now, workspace));
    }

    /// Drops the stripes of `job`. The driver keeps the fragments that it has.
    pub fn end_fetch(&mut self, job: JobId) {
        self.retain_fetches(|other, _| other != job);
    }

    /// Ends the fetches that `is_retained` rejects.
    pub fn retain_fetches(&mut self, is_retained: impl Fn(JobId, Workspace) -> bool) {
        if self.fetches.extract_if(.., |&job, fetch| !is_retained(job, fetch.workspace)).count() > 0 {
            self.queued.retain(|transfer| self.fetches.contains_key(&transfer.job));
            self.open.retain(|open| self.fetches.contains_key(&open.transfer.job));
            self.submitted.retain(|(job, _), _| self.fetches.contains_key(job));
        }
    }

    pub fn get_fetch(&self, job: JobId) -> &Fetch {
        &self.fetches[&job]
    }

    fn get_fetch_mut(&mut self, job: JobId) -> &mut Fetch {
        self.fetches.get_mut(&job).expect("a fetch outlives its stripes")
    }

    /// Adds a stripe that the fetch of `job` does not already have. The driver has its fragments at `kept_indexes`.
    pub fn add_stripe(&mut self, job: JobId, stripe: Arc<Stripe>, kept_indexes: Vec<u8>, priority: Priority) {
        self.add_transfer(Transfer::new(job, priority, stripe, kept_indexes));
    }

    /// As [`Self::add_stripe`], but the driver gets only the outline, in a [`Work::IngestOutline`].
    pub fn add_outline(&mut self, job: JobId, stripe: Arc<Stripe>, priority: Priority) {
        let max_size = stripe.fragment_size() as u32 - FRAGMENT_TAG_SIZE as u32;
        let prefix_size = get_fragment_prefix_size(stripe.content.outline_size, stripe.data_count).min(max_size);
        let mut transfer = Transfer::new(job, priority, stripe, Vec::new());
        transfer.prefix_size = Some(prefix_size);
        self.add_transfer(transfer);
    }

    fn add_transfer(&mut self, transfer: Transfer) {
        self.added_bytes += transfer.get_size();
        self.get_fetch_mut(transfer.job).stripe_count += 1;
        let index = self.queued.partition_point(|queued| queued.priority.get_tier() <= transfer.priority.get_tier());
        self.queued.insert(index, transfer);
        (self.needs_sort, self.has_new_stripes) = (true, true);
    }

    /// Does nothing unless the fetch of `job` still pulls the stripe `hash`, with a lower priority.
    pub fn raise_priority(&mut self, job: JobId, hash: Hash, priority: Priority) {
        let blocked = self.fetches.get_mut(&job).into_iter().flat_map(|fetch| &mut fetch.blocked);
        let open = self.open.iter_mut().map(|open| &mut open.transfer);
        let mut transfers = open.chain(self.submitted.values_mut()).chain(&mut self.queued).chain(blocked);
        if let Some(transfer) =
            transfers.find(|transfer| transfer.get_key() == (job, hash) && priority < transfer.priority)
        {
            transfer.priority = priority;
            self.open.sort_by_key(|open| open.transfer.priority.get_tier());
            self.queued.make_contiguous().sort_by_key(|transfer| transfer.priority);
        }
    }

    /// Drops and returns those of `hashes` that the fetch of `job` has not yet submitted to the driver.
    pub fn withdraw_stripes(&mut self, job: JobId, hashes: &BTreeSet<Hash>) -> Vec<Hash> {
        let mut withdrawn = Vec::new();
        let mut is_retained = |transfer: &Transfer| {
            let is_withdrawn = transfer.job == job && hashes.contains(&transfer.stripe.hash());
            withdrawn.extend(is_withdrawn.then(|| transfer.stripe.hash()));
            !is_withdrawn
        };
        self.queued.retain(&mut is_retained);
        self.open.retain(|open| is_retained(&open.transfer));
        let fetch = self.get_fetch_mut(job);
        fetch.blocked.retain(is_retained);
        fetch.stripe_count -= withdrawn.len();
        withdrawn
    }

    /// Returns whether [`Context::run_fetcher`] has not yet seen some stripe.
    pub fn has_new_stripes(&self) -> bool {
        self.has_new_stripes
    }

    pub fn on_online(&mut self) {
        self.needs_sort |= self.fetches.values().any(|fetch| !fetch.blocked.is_empty());
    }

    pub fn on_offline(&mut self, holder: HolderId) {
        self.fetches.values_mut().for_each(|fetch| fetch.search.on_offline(holder));
        self.requests.remove_requests(holder).into_iter().for_each(|request| self.return_range(request));
    }

    /// Ignores a response to a request that the fetcher has not sent.
    pub fn on_data(
        &mut self,
        now: Instant,
        scheduler: &mut AirtimeScheduler,
        holder: HolderId,
        request_id: u64,
        data: Option<&Bytes>,
    ) {
        let Some(request) = self.requests.complete_request(now, scheduler, holder, request_id) else { return };
        let Some(fetch) = self.fetches.get_mut(&request.job) else { return };
        let byte_count = data.map_or(0, Bytes::len) as u64;
        fetch.received_bytes += byte_count;
        self.received_bytes += byte_count;
        let data = data.filter(|data| data.len() == request.range.len());
        if data.is_none() {
            self.record_fault(request.job, holder);
        }
        if let Some(transfer) = self.find_open_transfer(&request) {
            transfer.store_range(&request, data);
        }
    }

    /// Ignores a page that no search has asked for.
    pub fn on_inventory(
        &mut self,
        now: Instant,
        holder: HolderId,
        start: FragmentId,
        fragments: &[(FragmentId, Stamp)],
        next: Option<FragmentId>,
    ) {
        for fetch in self.fetches.values_mut() {
            self.needs_sort |= fetch.search.on_inventory(now, holder, start, fragments.iter().map(|&(id, _)| id), next);
        }
    }

    /// Ignores the `output` of any work but the [`Work::CollectFragments`] of a submitted stripe.
    pub fn on_finished(&mut self, job: JobId, output: &WorkOutput) {
        match output {
            WorkOutput::Decoded(hash) if self.submitted.remove(&(job, *hash)).is_some() => {
                let fetch = self.get_fetch_mut(job);
                fetch.search.on_decoded(*hash);
                fetch.stripe_count -= 1;
            }
            WorkOutput::Incomplete { hash, kept_indexes } => {
                if let Some(transfer) = self.submitted.remove(&(job, *hash)) {
                    self.requeue_incomplete_stripe(transfer, kept_indexes.clone());
                }
            }
            _ => {}
        }
    }

    /// Queues a stripe again for which the driver has only the fragments at `kept_indexes`.
    fn requeue_incomplete_stripe(&mut self, mut transfer: Transfer, kept_indexes: Vec<u8>) {
        transfer.tried_indexes.retain(|index| !kept_indexes.contains(index));
        RareState::StripeIncomplete.record();
        transfer.kept_indexes = kept_indexes;
        for location in &transfer.stripe.locations {
            if transfer.tried_indexes.contains(&location.index) {
                self.record_fault(transfer.job, location.holder);
            }
        }
        let index = self.queued.partition_point(|queued| queued.priority.get_tier() < transfer.priority.get_tier());
        self.queued.insert(index, transfer);
    }

    fn send_requests(&mut self, context: &mut Context) {
        self.has_new_stripes = false;
        self.requests.cancel_overdue_turns(context).into_iter().for_each(|request| self.return_range(request));
        self.requeue_blocked_stripes(context);
        self.submit_finished_stripes(context);
        while self.open_next_stripe(context) {}
        self.start_turns(context);
        self.fetches.values_mut().for_each(|fetch| fetch.search_blocked_stripes(context));
    }

    pub fn sum_missing_bytes(&self, job: JobId) -> u64 {
        self.iter_unsubmitted(job).chain(&self.get_fetch(job).blocked).map(Transfer::sum_missing_bytes).sum()
    }

    /// Gives the blocked stripes of `job` their holders in `manifest`. Drops and returns those that it does not list.
    pub fn refresh_blocked_stripes(&mut self, job: JobId, manifest: &Manifest) -> Vec<Hash> {
        let mut unlisted = Vec::new();
        for Transfer { stripe, priority, .. } in self.get_fetch_mut(job).take_blocked_stripes(|_| true) {
            match manifest.get_stripe(stripe.hash()) {
                Some(listed) => self.add_stripe(job, listed.clone(), Vec::new(), priority),
                None => unlisted.push(stripe.hash()),
            }
        }
        unlisted
    }

    /// Removes the blocked ones of `hashes` from the fetch of `job`, and returns them with their kept indexes.
    pub fn take_blocked_stripes(&mut self, job: JobId, hashes: &BTreeSet<Hash>) -> Vec<(Arc<Stripe>, Vec<u8>)> {
        let transfers = self.get_fetch_mut(job).take_blocked_stripes(|hash| hashes.contains(&hash));
        transfers.into_iter().map(|transfer| (transfer.stripe, transfer.kept_indexes)).collect()
    }

    /// Returns what each stripe of `job` lacks that the online holders cannot complete.
    pub fn list_shortfalls(&self, job: JobId, presence: &Presence) -> BTreeMap<Hash, Shortfall> {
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
        let running = self.iter_unsubmitted(job).chain(self.submitted.values().filter(|transfer| transfer.job == job));
        let retried = running.filter(|transfer| !transfer.retried_indexes.is_empty());
        self.get_fetch(job).blocked.iter().chain(retried).filter_map(create_shortfall).collect()
    }

    /// Iterates over the queued and the open stripes of `job`.
    fn iter_unsubmitted(&self, job: JobId) -> impl Iterator<Item = &Transfer> {
        let open = self.open.iter().map(|open| &open.transfer);
        self.queued.iter().chain(open).filter(move |transfer| transfer.job == job)
    }

    /// Sorts the queue by priority, then scarce stripes first, after adding the blocked stripes to it. The others are
    /// grouped by their holders, so that each of those has a fragment of many open stripes.
    fn requeue_blocked_stripes(&mut self, context: &mut Context) {
        for fetch in self.fetches.values_mut() {
            self.needs_sort |= fetch.retry_bad_fragments_if_due(context);
        }
        if !self.needs_sort || !context.is_due(self.next_sort_at) {
            return;
        }
        for (&job, fetch) in &mut self.fetches {
            self.queued.extend(fetch.blocked.drain(..));
            for transfer in self.queued.iter_mut().filter(|transfer| transfer.job == job) {
                fetch.search.add_sources(context.presence, transfer);
            }
        }
        // The kept fragments may suffice, if the stripe file that was decoded from them is damaged.
        while let Some(index) = self.queued.iter().position(|transfer| transfer.required_count() == 0)
            && let Some(transfer) = self.queued.remove(index)
        {
            self.open_stripe(context, transfer);
        }
        self.queued.make_contiguous().sort_by_cached_key(|transfer| {
            let spare_count = transfer.count_online_sources(context.presence).saturating_sub(transfer.required_count());
            (transfer.priority, spare_count.min(SCARCE_SOURCE_COUNT), get_holder_group(transfer.stripe.hash()))
        });
        (self.needs_sort, self.next_sort_at) = (false, context.now + SORT_INTERVAL);
    }

    fn return_range(&mut self, request: Request) {
        if let Some(transfer) = self.find_open_transfer(&request) {
            transfer.return_range(request);
        }
    }

    fn submit_finished_stripes(&mut self, context: &mut Context) {
        let is_finished = |open: &mut OpenTransfer| {
            open.transfer.has_enough_fragments() || open.transfer.is_exhausted(context.presence)
        };
        for OpenTransfer { mut transfer, .. } in self.open.extract_if(.., is_finished).collect::<Vec<_>>() {
            let (fragments, fetch) = (transfer.take_fragments(), self.get_fetch_mut(transfer.job));
            let min_count = transfer.required_count().min(if transfer.prefix_size.is_some() { usize::MAX } else { 1 });
            if fragments.len() < min_count {
                fetch.block_stripe(context.now, transfer);
                continue;
            }
            let (hash, data_count) = (transfer.stripe.hash(), transfer.stripe.data_count);
            if transfer.prefix_size.is_some() {
                fetch.stripe_count -= 1;
                let work = Work::IngestOutline { content: transfer.stripe.content, data_count, prefixes: fragments };
                context.start_work(transfer.job, fetch.workspace, work);
                continue;
            }
            let work =
                Work::CollectFragments { hash, data_count, kept_indexes: transfer.kept_indexes.clone(), fragments };
            context.start_work(transfer.job, fetch.workspace, work);
            self.submitted.insert(transfer.get_key(), transfer);
        }
    }

    /// Returns false if the queue is empty or the buffers are full.
    fn open_next_stripe(&mut self, context: &mut Context) -> bool {
        let has_buffer = |next: &mut Transfer| {
            let is_counted = |transfer: &&Transfer| transfer.priority.get_tier() <= next.priority.get_tier();
            let open = self.open.iter().map(|open| &open.transfer).filter(is_counted);
            let buffered = open.clone().chain(self.submitted.values().filter(is_counted));
            let get_weight =
                |transfer: &Transfer| if transfer.stripe.fragment_size() < SMALL_FRAGMENT_BYTES { 0.5 } else { 1.0 };
            buffered.map(Transfer::get_size).sum::<u64>() < MAX_BUFFERED_BYTES
                && open.map(get_weight).sum::<f64>() < MAX_OPEN_STRIPES as f64
        };
        let Some(transfer) = self.queued.pop_front_if(has_buffer) else { return false };
        if transfer.is_exhausted(context.presence) {
            self.get_fetch_mut(transfer.job).block_stripe(context.now, transfer);
        } else {
            self.open_stripe(context, transfer);
        }
        true
    }

    fn open_stripe(&mut self, context: &mut Context, transfer: Transfer) {
        let index = self.open.partition_point(|open| open.transfer.priority.get_tier() <= transfer.priority.get_tier());
        self.open.insert(index, OpenTransfer { transfer, opened_at_request_id: context.allocate_request_id() });
    }

    fn find_open_transfer(&mut self, request: &Request) -> Option<&mut Transfer> {
        let open = self.open.iter_mut().find(|open| open.transfer.get_key() == (request.job, request.id.stripe))?;
        (request.request_id > open.opened_at_request_id).then_some(&mut open.transfer)
    }

    fn record_fault(&mut self, job: JobId, holder: HolderId) {
        self.requests.get_sender_mut(holder).is_avoided = true;
        self.get_fetch_mut(job).faulty_holders.insert(holder);
    }
}
