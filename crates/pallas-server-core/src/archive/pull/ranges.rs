//! Fetches the sections that reads and writes lack (rule S12). They travel in *rounds*: one request to each of a few
//! holders, which lists all ranges. Only a long response needs a turn. See journal/on-demand-restore.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_codec::erasure::get_rows;
use pallas_codec::hash::Hash;
use pallas_wire::holder_message::{HolderRequest, MAX_ROW_RANGES, RowRange};
use pallas_wire::simulation::RareState;
use pallas_wire::stripe::{HolderId, Stripe};
use pallas_wire::time::Instant;

use crate::archive::context::Context;
use crate::archive::effect::{CodedRange, JobId, StripeRange, Urgency, Work, WorkError, WorkOutput, Workspace};
use crate::archive::manifest::Manifest;
use crate::archive::verification::can_verify;
use crate::link::{Class, Flow, Transfer, TurnId};

/// A serving server waits this long after a round for each holder that it has asked, so that the channel accesses of the
/// rounds take about a tenth of the link.
const PAUSE_PER_HOLDER: Duration = Duration::from_millis(8);
/// The same before it serves. Without any pause, each range of the tail would get a round of its own.
const RESTORE_PAUSE_PER_HOLDER: Duration = Duration::from_millis(2);
/// A round ends with the range that reaches this size. For a larger range, the whole stripe is pulled.
const MAX_ROUND_BYTES: u32 = 96 << 10;
/// Backlogs get no further round while this many ranges are on their way.
const MAX_OPEN_RANGES: usize = 3 * MAX_ROW_RANGES;
/// Other holders are asked too after this multiple of the usual response time, within these bounds.
const RESPONSE_DELAY_MULTIPLE: u32 = 3;
const MIN_RESPONSE_DELAY: Duration = Duration::from_secs(1);
const MAX_RESPONSE_DELAY: Duration = Duration::from_secs(4);
/// The whole stripe is pulled after this many attempts. On a congested link, that pull would delay the other ranges.
const MAX_ATTEMPT_COUNT: u32 = 4;

struct OpenRange {
    stripe: Arc<Stripe>,
    /// By fragment index.
    extracts: BTreeMap<u8, Bytes>,
    asked_holders: Vec<HolderId>,
    attempt_count: u32,
    /// When the holders that have not answered count as late.
    retry_at: Instant,
}

struct RowRequest {
    holder: HolderId,
    ranges: Vec<StripeRange>,
    sent_at: Instant,
    turn: Option<TurnId>,
}

#[derive(Default)]
pub(in crate::archive) struct RangeFetcher {
    /// The ranges that are not requested yet. `queues` may still have others.
    queued: BTreeMap<StripeRange, Urgency>,
    queues: BTreeMap<Urgency, VecDeque<StripeRange>>,
    open: BTreeMap<StripeRange, OpenRange>,
    /// The ranges that the driver is storing.
    submitted: BTreeMap<JobId, BTreeSet<StripeRange>>,
    requests: BTreeMap<u64, RowRequest>,
    /// The requests of the last round that wait for their turns.
    unsent_requests: BTreeMap<HolderId, Vec<StripeRange>>,
    /// A moving average.
    response_time: Duration,
    next_round_at: Instant,
    /// The stripes of the ranges that have been given up.
    failed_stripes: BTreeSet<Hash>,
}

impl RangeFetcher {
    pub fn add_ranges(&mut self, ranges: Vec<StripeRange>, urgency: Urgency) {
        for range in ranges {
            let is_known = self.queued.get(&range).is_some_and(|&queued| queued <= urgency)
                || self.open.contains_key(&range)
                || self.submitted.values().any(|ranges| ranges.contains(&range));
            if !is_known {
                self.queued.insert(range, urgency);
                self.queues.entry(urgency).or_default().push_back(range);
            }
        }
    }

    pub fn on_offline(&mut self, now: Instant, holder: HolderId) {
        for (_, request) in self.requests.extract_if(.., |_, request| request.holder == holder) {
            for range in request.ranges {
                self.open
                    .entry(range)
                    .and_modify(|open| open.retry_at = open.retry_at.min(now + MIN_RESPONSE_DELAY / 4));
            }
        }
    }

    /// Ignores a response to a request that `holder` has not got.
    pub fn on_rows(
        &mut self,
        context: &mut Context,
        holder: HolderId,
        request_id: u64,
        extracts: Vec<Vec<(u8, Bytes)>>,
    ) {
        let answered = self.requests.extract_if(request_id..=request_id, |_, request| request.holder == holder).next();
        if let Some((_, request)) = &answered {
            self.response_time = (self.response_time * 7 + (context.now - request.sent_at)) / 8;
            request.turn.into_iter().for_each(|turn| context.link.scheduler.finish_turn(context.now, turn));
        }
        let mut complete = Vec::new();
        for (range, extracts) in answered.into_iter().flat_map(|(_, request)| request.ranges).zip(extracts) {
            let Some(open) = self.open.get_mut(&range) else { continue };
            let data_count = open.stripe.data_count;
            let size = 2 * get_rows(range.get_bytes(), data_count).len();
            open.extracts.extend(extracts.into_iter().filter(|(_, extract)| extract.len() == size));
            if open.extracts.len() >= data_count.into() {
                complete.push(CodedRange {
                    range,
                    data_count,
                    extracts: Vec::from_iter(std::mem::take(&mut open.extracts)),
                });
                self.open.remove(&range);
            }
        }
        if !complete.is_empty() {
            RareState::SectionFetched.record();
            let job = context.allocate_job();
            self.submitted.insert(job, complete.iter().map(|coded| coded.range).collect());
            context.start_work(job, Workspace::Live, Work::StoreRanges(complete));
        }
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        self.submitted.contains_key(&job)
    }

    /// A range has no tag for each fragment, so only the pull of its stripe can tell which holder has sent wrong rows.
    pub fn on_finished(&mut self, context: &mut Context, job: JobId, result: Result<WorkOutput, WorkError>) {
        self.submitted.remove(&job);
        match result {
            Ok(WorkOutput::Filtered(rejected_hashes)) => self.failed_stripes.extend(rejected_hashes),
            Ok(output) => unreachable!("storing ranges gave {output:?}"),
            Err(error) => context.record_error("storing fetched sections", error),
        }
    }

    /// Starts the round that is due. Returns the stripes that have to be pulled whole instead.
    pub fn run_due_work(&mut self, context: &mut Context, manifest: &Manifest, is_serving: bool) -> BTreeSet<Hash> {
        self.cancel_overdue_turns(context);
        self.send_requests(context);
        while self.unsent_requests.is_empty() && self.has_due_ranges(context) && context.is_due(self.next_round_at) {
            self.plan_round(context, manifest);
            let pause_per_holder = if is_serving { PAUSE_PER_HOLDER } else { RESTORE_PAUSE_PER_HOLDER };
            self.next_round_at = context.now + pause_per_holder * self.unsent_requests.len() as u32;
            self.send_requests(context);
        }
        self.failed_stripes.iter().for_each(|_| RareState::SectionGivenUp.record());
        std::mem::take(&mut self.failed_stripes)
    }

    fn cancel_overdue_turns(&mut self, context: &mut Context) {
        for request in self.requests.values_mut() {
            if let Some(turn) = request.turn.take_if(|turn| context.is_due(context.link.scheduler.get_deadline(*turn)))
            {
                context.link.scheduler.cancel_turn(context.now, turn);
            }
        }
    }

    fn get_response_delay(&self) -> Duration {
        (self.response_time * RESPONSE_DELAY_MULTIPLE).clamp(MIN_RESPONSE_DELAY, MAX_RESPONSE_DELAY)
    }

    fn has_due_ranges(&self, context: &mut Context) -> bool {
        let retry_time = self.open.values().map(|open| open.retry_at).min();
        retry_time.is_some_and(|time| context.is_due(time))
            || self.queues.iter().any(|(&urgency, queue)| !queue.is_empty() && self.may_open_range(urgency))
    }

    fn may_open_range(&self, urgency: Urgency) -> bool {
        self.open.len() < MAX_OPEN_RANGES * if urgency == Urgency::Interactive { 2 } else { 1 }
    }

    fn open_next_range(&mut self, now: Instant, manifest: &Manifest) -> Option<StripeRange> {
        loop {
            let (&urgency, _) = self.queues.iter().find(|(_, queue)| !queue.is_empty())?;
            let may_open = self.may_open_range(urgency);
            let range = self.queues.get_mut(&urgency).filter(|_| may_open)?.pop_front()?;
            match self.queued.remove(&range).and(manifest.get_stripe(range.hash)).cloned() {
                Some(_) if range.length > MAX_ROUND_BYTES => _ = self.failed_stripes.insert(range.hash),
                Some(stripe) => {
                    let (extracts, asked_holders, attempt_count) = Default::default();
                    self.open
                        .insert(range, OpenRange { stripe, extracts, asked_holders, attempt_count, retry_at: now });
                    return Some(range);
                }
                None => {}
            }
        }
    }

    fn plan_round(&mut self, context: &mut Context, manifest: &Manifest) {
        let (now, response_delay) = (context.now, self.get_response_delay());
        let late_requests = self.requests.values().filter(|request| request.sent_at + response_delay <= now);
        let late_holders = BTreeSet::from_iter(late_requests.map(|request| request.holder));
        let mut retried =
            Vec::from_iter(self.open.iter().filter(|(_, open)| open.retry_at <= now).map(|(&range, _)| range));
        let (mut round, mut byte_count) = (BTreeMap::<HolderId, Vec<StripeRange>>::new(), 0);
        for _ in 0..MAX_ROW_RANGES {
            let Some(range) = retried.pop().or_else(|| self.open_next_range(now, manifest)) else { break };
            let open = self.open.get_mut(&range).expect("`range` is open");
            // The same few holders answer every round, because each costs two channel accesses.
            let rank_holder = |holder, fragment_count| {
                let is_avoided = late_holders.contains(&holder) || context.link.costs.is_slow(holder);
                (is_avoided, !round.contains_key(&holder), Reverse(fragment_count))
            };
            let Some(holders) = open.select_holders(context, rank_holder) else {
                self.open.remove(&range);
                self.failed_stripes.insert(range.hash);
                continue;
            };
            holders.iter().for_each(|&holder| round.entry(holder).or_default().push(range));
            open.asked_holders.extend(holders);
            (open.attempt_count, open.retry_at) = (open.attempt_count + 1, now + response_delay);
            byte_count += range.length;
            if byte_count >= MAX_ROUND_BYTES {
                break;
            }
        }
        let holder_count = round.len();
        let (queued_count, open_count) = (self.queued.len(), self.open.len());
        tracing::debug!(holder_count, byte_count, queued_count, open_count, "requesting a round of sections");
        self.unsent_requests = round;
    }

    fn send_requests(&mut self, context: &mut Context) {
        for (holder, mut ranges) in std::mem::take(&mut self.unsent_requests) {
            ranges.retain(|range| self.open.contains_key(range));
            if !ranges.is_empty()
                && context.presence.is_online(holder)
                && !self.try_send_request(context, holder, &ranges)
            {
                self.unsent_requests.insert(holder, ranges);
            }
        }
    }

    /// Returns false if the response needs a turn, and the link grants none yet.
    fn try_send_request(&mut self, context: &mut Context, holder: HolderId, ranges: &[StripeRange]) -> bool {
        let (mut row_ranges, mut byte_count) = (Vec::new(), 0);
        for range in ranges {
            let stripe = &self.open[range].stripe;
            let rows = get_rows(range.get_bytes(), stripe.data_count);
            let fragment_count = stripe.locations.iter().filter(|location| location.holder == holder).count();
            byte_count += (2 * rows.len() * fragment_count) as u64;
            row_ranges.push(RowRange::new(range.hash, stripe.data_count, rows));
        }
        let turn = if byte_count < context.config.min_section_turn_bytes {
            context.link.charge_message(context.now, Class::Interactive, holder, byte_count);
            None
        } else {
            let Some(grant) = context.poll_grant(Transfer::new(Flow::Pull, Class::Interactive, holder)) else {
                return false;
            };
            let turn = context.link.start_turn(context.now, grant, byte_count);
            context.schedule_timer(context.link.scheduler.get_deadline(turn));
            Some(turn)
        };
        let (request_id, retry_at) = (context.allocate_request_id(), context.now + self.get_response_delay());
        context.send_request(
            holder,
            HolderRequest::ReadRows { request_id, ranges: row_ranges, is_granted: turn.is_some() },
        );
        self.requests.insert(request_id, RowRequest { holder, ranges: ranges.to_vec(), sent_at: context.now, turn });
        for &range in ranges {
            self.open.entry(range).and_modify(|open| open.retry_at = retry_at);
        }
        true
    }
}

impl OpenRange {
    /// Returns the further holders to ask, those with the lowest rank: enough to do without any one of them, and without
    /// those that were asked before. Returns `None` if the range has to be given up.
    fn select_holders<Rank: Ord>(
        &self,
        context: &Context,
        rank_holder: impl Fn(HolderId, usize) -> Rank,
    ) -> Option<Vec<HolderId>> {
        let presence = &*context.presence;
        let is_usable = |holder| presence.get_device(holder).is_some_and(|device| can_verify(presence, device));
        let mut holders = self.stripe.count_fragments_by_holder(is_usable);
        let data_count = usize::from(self.stripe.data_count);
        let usable_count: usize = holders.iter().map(|&(_, count)| count).sum();
        if usable_count + self.extracts.len() < data_count || self.attempt_count == MAX_ATTEMPT_COUNT {
            return None;
        }
        holders.retain(|(holder, _)| !self.asked_holders.contains(holder));
        holders.sort_by_cached_key(|&(holder, count)| rank_holder(holder, count));
        let (mut total_count, mut largest_count) = (self.extracts.len(), 0);
        let selected = holders.into_iter().take_while(|&(_, count)| {
            let is_needed = total_count < data_count + largest_count;
            (total_count, largest_count) = (total_count + count, largest_count.max(count));
            is_needed
        });
        Some(selected.map(|(holder, _)| holder).collect())
    }
}
