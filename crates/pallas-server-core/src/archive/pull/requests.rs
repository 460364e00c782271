//! The outstanding read requests, and what they have shown about each sender.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use pallas_wire::airtime::SHORT_SAMPLE_BYTES;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::stripe::{FragmentId, HolderId};
use pallas_wire::time::Instant;
use rustc_hash::FxHashMap;

use crate::archive::context::Context;
use crate::archive::window::{TransferWindow, Urgency};

/// A request is stalled after this multiple of the smoothed latency, but no sooner than [`MIN_STALL_TIMEOUT`].
const STALL_LATENCY_MULTIPLE: u32 = 2;
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(200);
/// This many stalls without a timely response mean that the link has failed, or that many devices have become slow.
const COLLAPSE_STALL_COUNT: usize = 8;
/// After that, only probes are sent, a few at a time, until this many are answered in time.
const RECOVERY_RESPONSE_COUNT: usize = 16;
const RECOVERY_PROBE_AIRTIME: Duration = Duration::from_millis(25);

pub(super) struct Request {
    pub request_id: u64,
    pub holder: HolderId,
    pub id: FragmentId,
    pub range: Range<u32>,
    sent_at: Instant,
    airtime: Duration,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Sender {
    pub outstanding_airtime: Duration,
    pub requested_bytes: u64,
    /// When the first of the currently stalled requests stalled.
    pub stalled_at: Option<Instant>,
    stalled_count: usize,
    /// Set for a device that sent a bad fragment. It is asked only if no other holder can be.
    pub is_avoided: bool,
}

pub(super) struct RequestTable {
    window: TransferWindow,
    /// The requests that count against the window, by id and therefore oldest first.
    active: BTreeMap<u64, Request>,
    active_airtime: Duration,
    /// A stalled sender waits for a retransmission timer and uses no airtime, so others get its share of the window.
    stalled: BTreeMap<u64, Request>,
    senders: FxHashMap<HolderId, Sender>,
    consecutive_stall_count: usize,
    required_recovery_count: usize,
}

impl RequestTable {
    pub fn new(now: Instant, urgency: Urgency) -> Self {
        let window = TransferWindow::new(now, urgency);
        Self {
            window,
            active: BTreeMap::new(),
            active_airtime: Duration::ZERO,
            stalled: BTreeMap::new(),
            senders: FxHashMap::default(),
            consecutive_stall_count: 0,
            required_recovery_count: 0,
        }
    }

    pub fn get_sender(&self, holder: HolderId) -> Sender {
        self.senders.get(&holder).copied().unwrap_or_default()
    }

    pub fn avoid_sender(&mut self, holder: HolderId) {
        self.senders.entry(holder).or_default().is_avoided = true;
    }

    pub fn is_window_full(&self, now: Instant) -> bool {
        self.window.is_full(now, self.active_airtime)
    }

    /// One lossy connection cannot fill the link, so the window is spread over the `sender_count` cheapest holders.
    pub fn has_capacity(&self, context: &Context, holder: HolderId, sender_count: usize) -> bool {
        let sender = self.get_sender(holder);
        let has_share = || {
            context.presence.link_costs.get_measurement_time(holder).is_some()
                && sender.outstanding_airtime < self.window.get_limit() / sender_count.max(1) as u32
        };
        sender.stalled_at.is_none() && (sender.outstanding_airtime.is_zero() || has_share())
    }

    pub fn get_range_limit(&self, context: &Context, holder: HolderId) -> u32 {
        let is_recovering = self.required_recovery_count > 0;
        let limit =
            if is_recovering { SHORT_SAMPLE_BYTES } else { context.presence.link_costs.get_message_limit(holder) };
        limit.min(context.config.max_range_bytes) as u32
    }

    pub fn send_request(&mut self, context: &mut Context, holder: HolderId, id: FragmentId, range: Range<u32>) {
        let (request_id, length, now) = (context.allocate_request_id(), range.len() as u32, context.now);
        context.send_request(holder, HolderRequest::Read { request_id, id, offset: range.start, length });
        let costs = &mut context.presence.link_costs;
        let mut airtime = costs.estimate_airtime(holder, length.into());
        self.window.start_transfer(now, length.into(), airtime);
        if self.required_recovery_count > 0 {
            airtime = airtime.max(RECOVERY_PROBE_AIRTIME);
        }
        if costs.is_slow(holder) {
            costs.slow_pull_time = Some(now);
        }
        self.active.insert(request_id, Request { request_id, holder, id, range, sent_at: now, airtime });
        self.active_airtime += airtime;
        let sender = self.senders.entry(holder).or_default();
        sender.outstanding_airtime += airtime;
        sender.requested_bytes += u64::from(length);
    }

    /// Returns the request that a response of `holder` answers, if it is in this table.
    pub fn complete_request(
        &mut self,
        now: Instant,
        holder: HolderId,
        request_id: u64,
        received_bytes: u64,
    ) -> Option<Request> {
        self.active.get(&request_id).or(self.stalled.get(&request_id)).filter(|request| request.holder == holder)?;
        if self.active.contains_key(&request_id) {
            self.consecutive_stall_count = 0;
            self.required_recovery_count = self.required_recovery_count.saturating_sub(1);
        }
        let request = self.remove_request(request_id)?;
        self.window.record_delivery(now, received_bytes, request.airtime, now - request.sent_at);
        Some(request)
    }

    /// Removes and returns the requests that were lost with the connection of `holder`.
    pub fn cancel_requests(&mut self, holder: HolderId) -> Vec<Request> {
        let requests = self.active.iter().chain(&self.stalled).filter(|(_, request)| request.holder == holder);
        let request_ids: Vec<u64> = requests.map(|(&request_id, _)| request_id).collect();
        request_ids.into_iter().filter_map(|request_id| self.remove_request(request_id)).collect()
    }

    pub fn detect_stalls(&mut self, context: &mut Context) {
        self.window.adapt_target(context.presence.link_costs.is_overloaded());
        context.is_due(self.window.paused_until);
        let timeout = MIN_STALL_TIMEOUT.max(self.window.smoothed_latency() * STALL_LATENCY_MULTIPLE);
        while let Some(oldest) = self.active.first_entry()
            && context.is_due(oldest.get().sent_at + timeout)
        {
            let (request_id, request) = oldest.remove_entry();
            let sender = self.senders.entry(request.holder).or_default();
            sender.stalled_at.get_or_insert(context.now);
            sender.stalled_count += 1;
            self.active_airtime -= request.airtime;
            self.stalled.insert(request_id, request);
            self.consecutive_stall_count += 1;
            if self.consecutive_stall_count >= COLLAPSE_STALL_COUNT {
                self.required_recovery_count = RECOVERY_RESPONSE_COUNT;
            }
        }
    }

    fn remove_request(&mut self, request_id: u64) -> Option<Request> {
        let was_stalled = self.stalled.contains_key(&request_id);
        let request = self.active.remove(&request_id).or_else(|| self.stalled.remove(&request_id))?;
        let sender = self.senders.entry(request.holder).or_default();
        sender.outstanding_airtime -= request.airtime;
        if was_stalled {
            sender.stalled_count -= 1;
            sender.stalled_at = sender.stalled_at.filter(|_| sender.stalled_count > 0);
        } else {
            self.active_airtime -= request.airtime;
        }
        Some(request)
    }
}
