//! Shares the link's spare airtime between backlogs and slow devices, so that neither delays the other requests.
//!
//! A device sends its next offer only after the receipts of the last, and a read's answer follows its request. Holding
//! a request on the server therefore holds back the traffic that it causes. The pacer releases held requests in fair
//! order, at the highest rate that leaves the link without a standing queue. journal/airtime-fairness.md has the gains.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::airtime::ByteCost;
use pallas_wire::client_message::ClientRequest;
use pallas_wire::ids::ConnectionId;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use pallas_wire::write::Write;

use super::credit::{INITIAL_CREDIT_BYTES, MAX_CREDIT_BYTES};
use crate::membership::link_costs::LinkCosts;
use crate::membership::presence::Presence;

/// The standing queue at which the rate of release falls. Slow devices add bursts on top of it, so theirs is shorter.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(20);
const SLOW_TARGET_QUEUE_DELAY: Duration = Duration::from_millis(10);
/// The estimated airtime that is released in a second. It exceeds 1 on links that are faster than costs can express.
const INITIAL_SHARE: f64 = 0.7;
const MIN_SHARE: f64 = 0.12;
/// The first writes cause a queue of their own, which must not hold back the first reads for long.
const MIN_OPENING_SHARE: f64 = 0.4;
/// The costs of slow devices are measured well, so a higher share could only build a queue.
const MAX_SLOW_SHARE: f64 = 1.2;
const MAX_SHARE: f64 = 32.0;
const SHARE_INCREASE: f64 = 1.06;
const SHARE_DECREASE: f64 = 0.85;
/// Unused time up to this length may be made up for.
const MAX_BURST: Duration = Duration::from_millis(10);
/// One large write holds back the other requests for at most this much airtime.
const MAX_CHARGE: Duration = Duration::from_millis(150);

/// Backlogs wait at the start of service until each device could have transferred this much: a write and a few reads.
const OPENING_BYTES_PER_DEVICE: u64 = 10_000;
const MAX_OPENING_DURATION: Duration = Duration::from_secs(10);

/// The packet headers and acknowledgements of a request and its reply.
const REQUEST_OVERHEAD_BYTES: u64 = 400;
const TYPICAL_ANSWER_BYTES: u64 = 1_000;
const TYPICAL_COMPRESSION_RATIO: u64 = 3;
/// The start of a message has nothing to refer back to.
const INCOMPRESSIBLE_BYTES: u64 = 500;
/// n / k of a full ensemble.
const ENSEMBLE_EXPANSION: u64 = 4;
/// The airtime of the offers that a slow device may have in flight.
const SLOW_CREDIT_AIRTIME: Duration = Duration::from_millis(12);
const READ_OVERLOAD_WAIT: Duration = Duration::from_secs(1);
const READ_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_HELD_REQUESTS_PER_CONNECTION: usize = 256;

/// Each class that has held requests gets a share of the airtime in proportion to its weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    SlowRead,
    SlowWrite,
    Backlog,
}

impl Class {
    const ALL: [Self; 3] = [Self::SlowRead, Self::SlowWrite, Self::Backlog];

    fn get_weight(self) -> u32 {
        match self {
            Self::SlowWrite => 1,
            Self::SlowRead | Self::Backlog => 2,
        }
    }
}

#[derive(Debug)]
struct HeldRequest {
    connection: ConnectionId,
    request: ClientRequest,
    airtime: Duration,
    held_since: Instant,
}

/// Start-time fair queueing: the connections of a class get equal airtime.
#[derive(Debug, Default)]
struct ClassQueue {
    /// Keyed by virtual start time and arrival number.
    requests: BTreeMap<(Duration, u64), HeldRequest>,
    virtual_time: Duration,
    /// The virtual time, among the classes, at which this one is next.
    next_turn: Duration,
}

impl ClassQueue {
    /// With `prefers_newest`, an overloaded queue returns the newest request that is about due, so that some readers
    /// get an answer in time instead of none.
    fn pop_request(&mut self, now: Instant, prefers_newest: bool) -> Option<HeldRequest> {
        let (&(mut key), first) = self.requests.first_key_value()?;
        self.virtual_time = key.0;
        if prefers_newest && now - first.held_since >= READ_OVERLOAD_WAIT {
            let due_keys = self.requests.range(..(self.virtual_time + MAX_CHARGE, 0)).map(|(&key, _)| key);
            key = due_keys.max_by_key(|&(_, arrival_number)| arrival_number)?;
        }
        self.requests.remove(&key)
    }
}

#[derive(Debug, Default)]
struct Flow {
    /// For each class, the virtual time at which the connection's last request ends.
    finish_times: [Duration; Class::ALL.len()],
    held_count: usize,
    held_bytes: usize,
    has_offered: bool,
    has_backlog: bool,
    /// Set while the device's first offer has announced a backlog, of which nothing has been released yet.
    is_backlog_waiting: bool,
}

#[derive(Debug)]
pub enum Verdict {
    Pass(ClientRequest),
    Held,
    /// The connection has too many held requests.
    Overflow(ClientRequest),
}

#[derive(Debug)]
pub struct Pacer {
    classes: [ClassQueue; Class::ALL.len()],
    class_virtual_time: Duration,
    flows: BTreeMap<ConnectionId, Flow>,
    arrival_count: u64,
    share: f64,
    adapted_at: Instant,
    next_release_time: Instant,
    /// Moves up to `max_opening_end` while reads have to wait.
    opening_end: Instant,
    max_opening_end: Instant,
}

impl Pacer {
    pub fn new(now: Instant, presence: &Presence) -> Self {
        let online = presence.iter().filter(|(_, device)| device.is_online());
        let opening: Duration =
            online.map(|(holder, _)| presence.link_costs.get_cost(holder).get_airtime(OPENING_BYTES_PER_DEVICE)).sum();
        Self {
            classes: Default::default(),
            class_virtual_time: Duration::ZERO,
            flows: BTreeMap::new(),
            arrival_count: 0,
            share: INITIAL_SHARE,
            adapted_at: now,
            next_release_time: now,
            max_opening_end: now + MAX_OPENING_DURATION,
            opening_end: now + opening.min(MAX_OPENING_DURATION),
        }
    }

    /// Returns whether the link is still reserved for the first write of each device, and for reads.
    pub fn is_in_startup_period(&self, now: Instant) -> bool {
        now < self.opening_end
    }

    pub fn has_held_offers(&self) -> bool {
        self.flows.values().any(|flow| flow.held_bytes > 0)
    }

    pub fn push_request(
        &mut self,
        now: Instant,
        costs: &LinkCosts,
        connection: ConnectionId,
        holder: HolderId,
        request: ClientRequest,
    ) -> Verdict {
        let flow = self.flows.entry(connection).or_default();
        let Some(class) = flow.classify_request(&request, costs.is_slow(holder)) else { return Verdict::Pass(request) };
        let offered_bytes = sum_offered_bytes(&request);
        if flow.held_count >= MAX_HELD_REQUESTS_PER_CONNECTION || flow.held_bytes + offered_bytes > MAX_CREDIT_BYTES {
            return Verdict::Overflow(request);
        }
        let (queue, airtime) =
            (&mut self.classes[class as usize], estimate_airtime(&request, costs.get_cost(holder), costs.base_cost()));
        let start_time = queue.virtual_time.max(flow.finish_times[class as usize]);
        flow.finish_times[class as usize] = start_time + airtime;
        flow.held_count += 1;
        flow.held_bytes += offered_bytes;
        self.arrival_count += 1;
        queue
            .requests
            .insert((start_time, self.arrival_count), HeldRequest { connection, request, airtime, held_since: now });
        Verdict::Held
    }

    pub fn pop_request(&mut self, now: Instant) -> Option<(ConnectionId, ClientRequest)> {
        let due_classes =
            Class::ALL.into_iter().filter(|&class| self.get_due_time(class).is_some_and(|time| time <= now));
        let class = due_classes.min_by_key(|&class| self.classes[class as usize].next_turn)?;
        let queue = &mut self.classes[class as usize];
        let HeldRequest { connection, request, airtime, held_since } =
            queue.pop_request(now, class == Class::SlowRead)?;
        let charge = airtime.min(MAX_CHARGE);
        self.class_virtual_time = self.class_virtual_time.max(queue.next_turn);
        queue.next_turn = self.class_virtual_time + charge / class.get_weight();
        if now < self.opening_end && now - held_since >= MAX_CHARGE {
            self.opening_end = self.opening_end.max(now + READ_OVERLOAD_WAIT).min(self.max_opening_end);
        }
        let burst_start = Instant(now.0.saturating_sub(MAX_BURST));
        self.next_release_time = self.next_release_time.max(burst_start) + charge.div_f64(self.share);
        let flow = self.flows.entry(connection).or_default();
        flow.held_count -= 1;
        flow.held_bytes -= sum_offered_bytes(&request);
        flow.is_backlog_waiting &= class == Class::SlowRead;
        Some((connection, request))
    }

    /// Removes the reads that have been held too long to be of use.
    pub fn take_expired_reads(&mut self, now: Instant) -> Vec<(ConnectionId, ClientRequest)> {
        let reads = &mut self.classes[Class::SlowRead as usize].requests;
        let expired = reads.extract_if(.., |_, held| now - held.held_since >= READ_TIMEOUT).map(|(_, held)| {
            self.flows.entry(held.connection).and_modify(|flow| flow.held_count -= 1);
            (held.connection, held.request)
        });
        expired.collect()
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        Class::ALL.into_iter().filter_map(|class| self.get_due_time(class)).min()
    }

    fn get_due_time(&self, class: Class) -> Option<Instant> {
        let opening_end = if class == Class::SlowRead { Instant::default() } else { self.opening_end };
        (!self.classes[class as usize].requests.is_empty()).then_some(self.next_release_time.max(opening_end))
    }

    /// Adapts the rate of release, once for each measurement of the link's standing queue.
    pub fn adapt_share(&mut self, measured_at: Instant, queue_delay: Duration) {
        if measured_at <= self.adapted_at {
            return;
        }
        self.adapted_at = measured_at;
        let has_slow_requests =
            [Class::SlowRead, Class::SlowWrite].iter().any(|&class| self.get_due_time(class).is_some());
        let (target_delay, max_share) =
            if has_slow_requests { (SLOW_TARGET_QUEUE_DELAY, MAX_SLOW_SHARE) } else { (TARGET_QUEUE_DELAY, MAX_SHARE) };
        if queue_delay > target_delay {
            let min_share = if self.is_in_startup_period(measured_at) { MIN_OPENING_SHARE } else { MIN_SHARE };
            self.share = min_share.max(self.share * SHARE_DECREASE);
        } else if self.next_deadline().is_some() {
            self.share = max_share.min(self.share * SHARE_INCREASE);
        } else if self.share > INITIAL_SHARE {
            self.share /= SHARE_INCREASE;
        }
        let held_counts = self.classes.each_ref().map(|queue| queue.requests.len());
        tracing::trace!(?queue_delay, share = self.share, ?held_counts, "adapted the pacer");
    }

    /// Returns the limit on the credit of `connection`, which bounds the airtime of its next offer.
    pub fn get_credit_limit(&self, costs: &LinkCosts, connection: ConnectionId, holder: HolderId) -> u32 {
        // Unused credit is outside the pacer's control, so a slow device gets none in advance.
        let is_restricted = |flow: &Flow| flow.is_backlog_waiting || (costs.is_slow(holder) && !flow.has_backlog);
        if self.flows.get(&connection).is_some_and(is_restricted) {
            INITIAL_CREDIT_BYTES
        } else if costs.is_slow(holder) {
            (costs.get_cost(holder).get_byte_count(SLOW_CREDIT_AIRTIME) * TYPICAL_COMPRESSION_RATIO) as u32
        } else {
            u32::MAX
        }
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self.flows.remove(&connection).is_some_and(|flow| flow.held_count > 0) {
            self.classes.iter_mut().for_each(|queue| queue.requests.retain(|_, held| held.connection != connection));
        }
    }
}

impl Flow {
    /// Returns `None` for a request that passes at once, which includes the first offer of every connection.
    fn classify_request(&mut self, request: &ClientRequest, is_slow: bool) -> Option<Class> {
        let write_class = if is_slow { Class::SlowWrite } else { Class::Backlog };
        match request {
            ClientRequest::Read(_) => is_slow.then_some(Class::SlowRead),
            ClientRequest::RequestCredit { .. } => self.has_offered.then_some(write_class),
            ClientRequest::Offer { writes, has_backlog, .. } => {
                let is_first = !std::mem::replace(&mut self.has_offered, true);
                self.has_backlog = *has_backlog;
                self.is_backlog_waiting = *has_backlog && (is_first || self.is_backlog_waiting);
                let is_granted = writes.iter().any(Write::needs_credit_request);
                (!is_first && !is_granted && (is_slow || *has_backlog)).then_some(write_class)
            }
            _ => None,
        }
    }
}

fn sum_offered_bytes(request: &ClientRequest) -> usize {
    let ClientRequest::Offer { writes, .. } = request else { return 0 };
    writes.iter().map(Write::size_bytes).sum()
}

/// Only the ratios between the results matter, because the share adapts to any common error.
fn estimate_airtime(request: &ClientRequest, cost: ByteCost, ensemble_cost: ByteCost) -> Duration {
    let written_bytes = match request {
        ClientRequest::Read(_) => return cost.get_airtime(REQUEST_OVERHEAD_BYTES + TYPICAL_ANSWER_BYTES),
        ClientRequest::RequestCredit { bytes } => u64::from(*bytes),
        _ => {
            let raw_bytes = sum_offered_bytes(request) as u64;
            raw_bytes.min(INCOMPRESSIBLE_BYTES + raw_bytes / TYPICAL_COMPRESSION_RATIO)
        }
    };
    cost.get_airtime(REQUEST_OVERHEAD_BYTES + written_bytes)
        + ensemble_cost.get_airtime(ENSEMBLE_EXPANSION * written_bytes)
}

#[cfg(test)]
mod tests;
