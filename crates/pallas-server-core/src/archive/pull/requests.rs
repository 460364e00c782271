//! The outstanding read requests, and what they have shown about each sender.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use pallas_wire::holder_message::HolderRequest;
use pallas_wire::stripe::{FragmentId, HolderId};
use pallas_wire::time::Instant;

use crate::archive::context::Context;
use crate::archive::window::{TransferWindow, Urgency};

/// A request is stalled after this multiple of the smoothed latency, but no sooner than [`MIN_STALL_TIMEOUT`].
const STALL_LATENCY_MULTIPLE: u32 = 2;
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(200);
/// The airtime of a byte at 50 Mbit/s. It is charged to responses that are handled in one burst, and so show no gap.
const MIN_BYTE_AIRTIME: Duration = Duration::from_nanos(160);

pub(super) struct Request {
    pub request_id: u64,
    pub holder: HolderId,
    pub id: FragmentId,
    pub range: Range<u32>,
    sent_at: Instant,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Sender {
    pub outstanding_bytes: u64,
    /// An estimate of how long its responses have occupied the shared link.
    pub airtime: Duration,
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
    active_bytes: u64,
    /// A stalled sender waits for a retransmission timer and uses no airtime, so others get its share of the window.
    stalled: BTreeMap<u64, Request>,
    senders: BTreeMap<HolderId, Sender>,
    last_response_at: Instant,
}

impl RequestTable {
    pub fn new(now: Instant, urgency: Urgency) -> Self {
        let window = TransferWindow::new(now, urgency);
        Self {
            window,
            active: BTreeMap::new(),
            active_bytes: 0,
            stalled: BTreeMap::new(),
            senders: BTreeMap::new(),
            last_response_at: now,
        }
    }

    pub fn get_sender(&self, holder: HolderId) -> Sender {
        self.senders.get(&holder).copied().unwrap_or_default()
    }

    pub fn avoid_sender(&mut self, holder: HolderId) {
        self.senders.entry(holder).or_default().is_avoided = true;
    }

    pub fn is_window_full(&self) -> bool {
        self.active_bytes >= self.window.get_limit_bytes()
    }

    /// One lossy connection cannot fill the link, so the window is spread over as many senders as there are.
    pub fn has_capacity(&self, context: &Context, sender: Sender) -> bool {
        let share_bytes = 2 * self.window.get_limit_bytes() / context.presence.online_count().max(1) as u64;
        sender.stalled_at.is_none() && sender.outstanding_bytes < share_bytes.max(context.config.max_range_bytes / 2)
    }

    pub fn send_request(&mut self, context: &mut Context, holder: HolderId, id: FragmentId, range: Range<u32>) {
        let (request_id, length) = (context.allocate_request_id(), range.len() as u32);
        context.send_request(holder, HolderRequest::Read { request_id, id, offset: range.start, length });
        self.active.insert(request_id, Request { request_id, holder, id, range, sent_at: context.now });
        self.active_bytes += u64::from(length);
        self.senders.entry(holder).or_default().outstanding_bytes += u64::from(length);
    }

    /// Returns the request that a response of `holder` with `received_bytes` of data answers, if it is in this table.
    pub fn complete_request(
        &mut self,
        now: Instant,
        holder: HolderId,
        request_id: u64,
        received_bytes: u64,
    ) -> Option<Request> {
        self.active.get(&request_id).or(self.stalled.get(&request_id)).filter(|request| request.holder == holder)?;
        let request = self.remove_request(request_id)?;
        self.window.record_delivery(now, received_bytes, now - request.sent_at);
        // All senders wait in one queue, so latency does not expose a slow station, but the gap before its response does.
        let gap = now - std::mem::replace(&mut self.last_response_at, now).max(request.sent_at);
        self.senders.entry(holder).or_default().airtime += gap.max(MIN_BYTE_AIRTIME * received_bytes as u32);
        Some(request)
    }

    /// Removes and returns the requests that were lost with the connection of `holder`.
    pub fn cancel_requests(&mut self, holder: HolderId) -> Vec<Request> {
        let requests = self.active.iter().chain(&self.stalled).filter(|(_, request)| request.holder == holder);
        let request_ids: Vec<u64> = requests.map(|(&request_id, _)| request_id).collect();
        request_ids.into_iter().filter_map(|request_id| self.remove_request(request_id)).collect()
    }

    pub fn detect_stalls(&mut self, context: &mut Context) {
        let timeout = MIN_STALL_TIMEOUT.max(self.window.smoothed_latency() * STALL_LATENCY_MULTIPLE);
        while let Some(oldest) = self.active.first_entry()
            && context.is_due(oldest.get().sent_at + timeout)
        {
            let (request_id, request) = oldest.remove_entry();
            let sender = self.senders.entry(request.holder).or_default();
            sender.stalled_at.get_or_insert(context.now);
            sender.stalled_count += 1;
            self.active_bytes -= request.range.len() as u64;
            self.stalled.insert(request_id, request);
        }
    }

    fn remove_request(&mut self, request_id: u64) -> Option<Request> {
        let was_stalled = self.stalled.contains_key(&request_id);
        let request = self.active.remove(&request_id).or_else(|| self.stalled.remove(&request_id))?;
        let sender = self.senders.entry(request.holder).or_default();
        sender.outstanding_bytes -= request.range.len() as u64;
        if was_stalled {
            sender.stalled_count -= 1;
            sender.stalled_at = sender.stalled_at.filter(|_| sender.stalled_count > 0);
        } else {
            self.active_bytes -= request.range.len() as u64;
        }
        Some(request)
    }
}
