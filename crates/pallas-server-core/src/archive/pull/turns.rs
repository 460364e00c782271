//! Which holder gets the next turn of a pull, and which fragments it sends.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::airtime::{LONG_SAMPLE_BYTES, SHORT_SAMPLE_BYTES};
use pallas_wire::stripe::{FragmentLocation, HolderId};
use pallas_wire::time::Instant;

use super::requests::FragmentRange;
use super::transfer::Transfer;
use super::{OpenTransfer, StripeFetcher};
use crate::archive::context::Context;
use crate::link::cells::CellId;
use crate::link::{self, Class, Flow};

/// Few long turns waste less airtime than many short ones. Before the others must have uploaded as much, a device
/// therefore uploads its *quota*: this multiple of an equal share, or a hundredth of the pull if that is more.
const QUOTA_MULTIPLE: f64 = 1.45;
const MIN_QUOTA_SHARE: f64 = 0.01;
const MIN_QUOTA_BYTES: u64 = 128 << 10;
/// While at most this many measured devices wait for a turn, as many short turns between two long ones measure others.
const PROBE_AHEAD_COUNT: usize = 3;
/// A probe of small fragments fills at least this much of its grant. One fragment of an attachment yields no long sample,
/// so a probe that ended after it would be repeated indefinitely.
const MIN_PROBE_FILL_PERCENT: u64 = 90;
/// A turn of this size loses little to the change of sender.
const EFFICIENT_TURN_BYTES: u64 = 400 << 10;
/// A turn takes at most this fraction of the remaining bytes, so that the last stripes do not all finish together and
/// leave their decoding until after the transfer.
const REMAINING_BYTES_DIVISOR: u64 = 40;
const MIN_MESSAGES_PER_TURN: u64 = 8;
/// Adjacent stripes have the same holders, so the search for a long turn tries one in this many.
const STRIPE_SEARCH_STEP: usize = 24;
/// A search that finds no sender has examined every open stripe, so it is repeated only after this long.
const SEARCH_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// The turns of the pull in one cell.
#[derive(Clone, Copy, Default)]
pub(super) struct CellTurns {
    /// The holder that waits for the next turn, and the most that it may be asked for.
    next_sender: Option<(HolderId, u64)>,
    /// The number of turns in a row of devices whose rate was not confirmed.
    probe_count: usize,
    next_search_time: Instant,
}

impl StripeFetcher {
    /// Starts the turns that are due. The cells get them in rotation, so that each has a part of the last stripes.
    pub(super) fn start_turns(&mut self, context: &mut Context) {
        if self.open.is_empty() {
            return self.cell_turns.clear();
        }
        let cells = context.link.scheduler.get_cells().iter_cells();
        let mut pending =
            VecDeque::from_iter(cells.map(|cell| (cell, self.cell_turns.get(&cell).copied().unwrap_or_default())));
        self.cell_turns.clear();
        while let Some((cell, mut turns)) = pending.pop_front() {
            if self.start_next_turn(context, cell, &mut turns) {
                pending.push_back((cell, turns));
            } else {
                self.cell_turns.insert(cell, turns);
            }
        }
    }

    /// Returns false if no fragment is left to request in `cell`, or the scheduler grants no turn there yet.
    fn start_next_turn(&mut self, context: &mut Context, cell: CellId, turns: &mut CellTurns) -> bool {
        let preferred = context
            .link
            .scheduler
            .find_preferred_sender(context.now, cell)
            .filter(|&holder| self.sum_unrequested_bytes(holder, MIN_QUOTA_BYTES) >= MIN_QUOTA_BYTES);
        turns.next_sender.take_if(|(holder, _)| context.link.get_cell(*holder) != cell);
        let is_selection_new = turns.next_sender.is_none();
        if is_selection_new
            && self.open.iter().any(|open| open.transfer.needs_requests())
            && context.is_due(turns.next_search_time)
        {
            turns.next_sender = self.select_sender(context, cell, turns.probe_count);
            let is_search_deferred =
                turns.next_sender.is_none() && context.link.scheduler.get_cells().count_cells() > 1;
            turns.next_search_time = context.now + SEARCH_RETRY_INTERVAL * u32::from(is_search_deferred);
        }
        for (holder, max_bytes) in preferred.zip(Some(u64::MAX)).into_iter().chain(turns.next_sender) {
            let class = self.find_link_class(holder);
            let transfer = link::Transfer { flow: Flow::Pull, class, holder, reports_progress: true };
            let Some(grant) = context.poll_grant(transfer) else { return false };
            let max_bytes = if context.link.costs.is_probably_slow(holder) { SHORT_SAMPLE_BYTES } else { max_bytes };
            turns.next_sender.take_if(|(other, _)| *other == holder);
            let ranges = self.take_ranges(
                context,
                holder,
                class,
                self.choose_turn_bytes(holder, grant.max_bytes.min(max_bytes)),
            );
            if !ranges.is_empty() {
                turns.probe_count = if is_measured(context, holder) { 0 } else { turns.probe_count + 1 };
                self.requests.start_turn(context, holder, grant, ranges);
                return true;
            }
        }
        !is_selection_new
    }

    /// Returns the class of the most urgent stripe that `holder` can send.
    fn find_link_class(&self, holder: HolderId) -> Class {
        let first = self.open.iter().find(|open| open.transfer.sum_unrequested_bytes(holder) > 0).or(self.open.last());
        first.map_or(Class::Maintenance, |open| open.transfer.priority.reason.get_link_class())
    }

    /// Takes about `max_bytes` of the fragments of `holder`, in the order of the open stripes. Less urgent stripes fill a
    /// turn of `class`, unless a read or a rebuild waits for the turns that follow.
    fn take_ranges(&mut self, context: &Context, holder: HolderId, class: Class, max_bytes: u64) -> Vec<FragmentRange> {
        // Several messages show the progress of a turn.
        let max_range_bytes = (max_bytes / MIN_MESSAGES_PER_TURN)
            .max(LONG_SAMPLE_BYTES)
            .min(max_bytes)
            .min(context.config.max_range_bytes);
        let (mut ranges, mut byte_count) = (Vec::new(), 0);
        // Each probe reads another stripe, so that its bytes are not wasted if that stripe needs a slow holder after all.
        let is_probe_target = |OpenTransfer { transfer, .. }: &OpenTransfer| {
            transfer.sum_unrequested_bytes(holder) > 0 && !transfer.has_foreign_partial_fragment(holder)
        };
        let is_probe = !is_measured(context, holder);
        let first_index = if is_probe { self.open.iter().position(is_probe_target) } else { None };
        let min_bytes = if is_probe { max_bytes.min(LONG_SAMPLE_BYTES) * MIN_PROBE_FILL_PERCENT / 100 } else { 0 };
        let first_index = first_index.unwrap_or(0);
        for index in (first_index..self.open.len()).chain(0..first_index) {
            let transfer = &mut self.open[index].transfer;
            if class == Class::Interactive && transfer.priority.reason.get_link_class() > class {
                continue;
            }
            while transfer.sum_unrequested_bytes(holder) > 0
                && let Some(location) = transfer
                    .list_candidates(context, &self.requests)
                    .into_iter()
                    .find(|location| location.holder == holder)
                && let Some(range) = transfer.take_range(location, max_range_bytes as u32)
            {
                let range_bytes = range.len() as u64;
                byte_count += range_bytes;
                ranges.push((transfer.job, transfer.stripe.get_fragment_id(location.index), range));
                // A read or further stripes wait for one of rank 0, so no further bytes delay its turn.
                let is_probe_short = byte_count < min_bytes
                    && !transfer.priority.is_first_rank()
                    && transfer.stripe.fragment_size() < LONG_SAMPLE_BYTES;
                if !is_probe_short && byte_count + range_bytes.max(max_range_bytes / 2) > max_bytes {
                    return ranges;
                }
            }
        }
        ranges
    }

    /// Once no queued stripe can add to what `holder` has to send, divides that into equal turns of at most `max_bytes`.
    fn choose_turn_bytes(&self, holder: HolderId, max_bytes: u64) -> u64 {
        if max_bytes <= EFFICIENT_TURN_BYTES {
            return max_bytes;
        }
        let remaining_bytes = self.added_bytes.saturating_sub(self.received_bytes);
        let max_bytes = (remaining_bytes / REMAINING_BYTES_DIVISOR).clamp(EFFICIENT_TURN_BYTES, max_bytes);
        match self.sum_unrequested_bytes(holder, 2 * max_bytes) {
            byte_count if byte_count > max_bytes && self.queued.is_empty() => byte_count / 2,
            _ => max_bytes,
        }
    }

    /// Stops counting at `max_bytes`.
    fn sum_unrequested_bytes(&self, holder: HolderId, max_bytes: u64) -> u64 {
        let mut byte_counts = self.open.iter().map(|open| open.transfer.sum_unrequested_bytes(holder));
        byte_counts
            .try_fold(0, |sum, byte_count| Some(sum + byte_count).filter(|&sum| sum < max_bytes))
            .unwrap_or(max_bytes)
    }

    /// Returns a holder in `cell` and the rest of its quota. It serves the oldest stripe that is ranked or allows a long turn.
    fn select_sender(&self, context: &Context, cell: CellId, probe_count: usize) -> Option<(HolderId, u64)> {
        let mut transfers = self.open.iter().map(|open| &open.transfer).filter(|transfer| transfer.needs_requests());
        let online_count = context.presence.iter().filter(|(_, device)| device.is_online()).count().max(1);
        let quota_share = MIN_QUOTA_SHARE.max(QUOTA_MULTIPLE / online_count as f64);
        let quota = MIN_QUOTA_BYTES.max((self.added_bytes as f64 * quota_share) as u64);
        let select_holder = |transfer| self.select_holder(context, transfer, cell, quota, probe_count);
        let (oldest, sender) = transfers.find_map(|transfer| Some((transfer, select_holder(transfer)?)))?;
        if oldest.priority.is_ranked() || self.queued.is_empty() {
            return Some(sender);
        }
        let mut senders =
            std::iter::once(sender).chain(transfers.step_by(STRIPE_SEARCH_STEP).filter_map(select_holder));
        senders
            .find(|&(holder, _)| self.sum_unrequested_bytes(holder, EFFICIENT_TURN_BYTES) == EFFICIENT_TURN_BYTES)
            .or(Some(sender))
    }

    /// A holder whose turn is unfinished may have left or be slow, so it gets no other.
    fn select_holder(
        &self,
        context: &Context,
        transfer: &Transfer,
        cell: CellId,
        quota: u64,
        probe_count: usize,
    ) -> Option<(HolderId, u64)> {
        let mut candidates = transfer.list_candidates(context, &self.requests);
        candidates.retain(|location| {
            context.link.get_cell(location.holder) == cell && !self.requests.has_turn(location.holder)
        });
        // A device that reports no cell probably shares that of another sender.
        let is_guessed = |location: &FragmentLocation| context.link.scheduler.get_cells().is_guessed(location.holder);
        if !candidates.iter().all(is_guessed) {
            candidates.retain(|location| !is_guessed(location));
        }
        let mut senders = Vec::from_iter(candidates.into_iter().map(|FragmentLocation { holder, .. }| {
            let requested_bytes = self.requests.get_sender(holder).requested_bytes;
            // Once every candidate has used up its quota, each gets a quarter more.
            let (step_bytes, step_count) = (quota / 4, (requested_bytes * 4 + quota / 2) / quota + 1);
            (step_count.max(4), holder, step_bytes * step_count.max(4) - requested_bytes)
        }));
        let (min_step_count, ..) = *senders.iter().min()?;
        senders.retain(|&(step_count, ..)| step_count == min_step_count);
        let is_confirmed = |holder| is_measured(context, holder);
        let confirmed_count = senders.iter().filter(|&&(_, holder, _)| is_confirmed(holder)).count();
        let is_probe_due = confirmed_count <= PROBE_AHEAD_COUNT && probe_count < PROBE_AHEAD_COUNT;
        let long_turn_bytes = quota.min(2 * EFFICIENT_TURN_BYTES);
        let ranked_senders = Vec::from_iter(senders.into_iter().map(|(_, holder, max_bytes)| {
            // Small differences in size do not count, so a device whose measurement has begun goes first.
            let size_class = 2 * self.sum_unrequested_bytes(holder, long_turn_bytes) / long_turn_bytes;
            ((Reverse(size_class), is_confirmed(holder) == is_probe_due, max_bytes), holder)
        }));
        let (best_rank @ (.., max_bytes), _) = *ranked_senders.iter().min()?;
        // The more a new sender holds, the fewer others need a probe.
        let holders = ranked_senders.into_iter().filter(|&(rank, _)| rank == best_rank).map(|(_, holder)| holder);
        holders
            .min_by_key(|&holder| (Reverse(self.sum_unrequested_bytes(holder, max_bytes)), holder))
            .zip(Some(max_bytes))
    }
}

fn is_measured(context: &Context, holder: HolderId) -> bool {
    context.link.scheduler.is_rate_confirmed(holder) || context.link.costs.is_slow(holder)
}
