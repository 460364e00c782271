//! The outstanding read requests, grouped into the turns that the airtime scheduler has granted.

use std::collections::BTreeMap;
use std::ops::Range;

use pallas_wire::holder_message::HolderRequest;
use pallas_wire::stripe::{FragmentId, HolderId};
use pallas_wire::time::Instant;
use rustc_hash::FxHashMap;

use crate::archive::context::Context;
use crate::archive::effect::JobId;
use crate::link::scheduler::AirtimeScheduler;
use crate::link::{Grant, TurnId};

/// A part of a fragment, and the job that fetches its stripe.
pub(super) type FragmentRange = (JobId, FragmentId, Range<u32>);

#[derive(Clone)]
pub(super) struct Request {
    pub request_id: u64,
    pub job: JobId,
    pub holder: HolderId,
    pub id: FragmentId,
    pub range: Range<u32>,
    /// `None` once the turn is cancelled. The response may still arrive.
    pub turn: Option<TurnId>,
    /// The bytes of the turn up to and including this request's.
    end_offset: u64,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Sender {
    pub requested_bytes: u64,
    /// Set for a device that sent a bad fragment. It is asked only if no other holder can be.
    pub is_avoided: bool,
}

#[derive(Default)]
pub(super) struct RequestTable {
    requests: BTreeMap<u64, Request>,
    /// The holder of each unfinished turn, and the number of its outstanding requests.
    turns: BTreeMap<TurnId, (HolderId, usize)>,
    senders: FxHashMap<HolderId, Sender>,
}

impl RequestTable {
    pub fn get_sender(&self, holder: HolderId) -> Sender {
        self.senders.get(&holder).copied().unwrap_or_default()
    }

    pub fn get_sender_mut(&mut self, holder: HolderId) -> &mut Sender {
        self.senders.entry(holder).or_default()
    }

    pub fn forget_senders(&mut self) {
        self.senders.clear();
    }

    pub fn has_turn(&self, holder: HolderId) -> bool {
        self.turns.values().any(|&(other, _)| other == holder)
    }

    pub fn start_turn(&mut self, context: &mut Context, holder: HolderId, grant: Grant, ranges: Vec<FragmentRange>) {
        let byte_count = ranges.iter().map(|(.., range)| range.len() as u64).sum();
        let turn = context.link.start_turn(context.now, grant, byte_count);
        context.schedule_timer(context.link.scheduler.get_deadline(turn));
        self.turns.insert(turn, (holder, ranges.len()));
        let mut end_offset = 0;
        for (job, id, range) in ranges {
            let (request_id, length) = (context.allocate_request_id(), range.len() as u32);
            context.send_request(holder, HolderRequest::Read { request_id, id, offset: range.start, length });
            end_offset += u64::from(length);
            self.requests
                .insert(request_id, Request { request_id, job, holder, id, range, turn: Some(turn), end_offset });
        }
        self.get_sender_mut(holder).requested_bytes += byte_count;
        if context.link.costs.is_slow(holder) {
            context.link.costs.slow_pull_time = Some(context.now);
        }
    }

    /// Returns the request that a response of `holder` answers, if it is in this table.
    pub fn complete_request(
        &mut self,
        now: Instant,
        scheduler: &mut AirtimeScheduler,
        holder: HolderId,
        request_id: u64,
    ) -> Option<Request> {
        self.requests.get(&request_id).filter(|request| request.holder == holder)?;
        let request = self.requests.remove(&request_id)?;
        if let Some(turn) = request.turn {
            scheduler.record_progress(now, turn, request.end_offset);
            let (_, outstanding_count) = self.turns.get_mut(&turn).expect("a turn outlives its requests");
            *outstanding_count -= 1;
            if *outstanding_count == 0 {
                self.turns.remove(&turn);
                scheduler.finish_turn(now, turn);
            }
        }
        Some(request)
    }

    /// Removes the requests that were lost with the connection of `holder`, and returns those that were not cancelled.
    pub fn remove_requests(&mut self, holder: HolderId) -> Vec<Request> {
        self.turns.retain(|_, (other, _)| *other != holder);
        let removed = self.requests.extract_if(.., |_, request| request.holder == holder);
        removed.map(|(_, request)| request).filter(|request| request.turn.is_some()).collect()
    }

    /// Cancels all turns of each holder that has missed a deadline, and returns their outstanding requests.
    pub fn cancel_overdue_turns(&mut self, context: &mut Context) -> Vec<Request> {
        let mut cancelled = Vec::new();
        while let Some((_, &(holder, _))) =
            self.turns.iter().find(|&(&turn, _)| context.is_due(context.link.scheduler.get_deadline(turn)))
        {
            for (turn, _) in self.turns.extract_if(.., |_, (other, _)| *other == holder) {
                context.link.scheduler.cancel_turn(context.now, turn);
            }
            context.send_request(holder, HolderRequest::CancelReads);
            self.requests.retain(|_, request| request.holder != holder || request.turn.is_some());
            for request in self.requests.values_mut().filter(|request| request.holder == holder) {
                request.turn = None;
                cancelled.push(request.clone());
            }
        }
        cancelled
    }
}
