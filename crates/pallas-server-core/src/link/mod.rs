//! The one owner of the link's time. Every bulk transfer, in either direction, runs in a *turn* that it grants.
//!
//! The owner of a transfer calls [`Link::poll_grant`] until it gets a [`Grant`], and then [`Link::start_turn`]. It
//! reports the turn's progress and end to [`Link::scheduler`]. All other packets follow the [`LinkPlan`], which the
//! transport passes to the gate of each device.

pub mod cells;
mod contention;
pub mod costs;
#[cfg(any(test, feature = "simulation"))]
pub mod link_model;
mod queue;
pub mod scheduler;
#[cfg(test)]
mod tests;

use std::time::Duration;

use pallas_wire::airtime::{ByteCost, CostSample, GatePolicy, LinkLoad, LinkPlan, SampleKind};
use pallas_wire::ids::ConnectionId;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;

use self::cells::CellId;
use self::contention::{Contention, SiteShape};
use self::costs::{LinkCosts, OUTLIER_RATIO};
use self::queue::TransferQueue;
pub use self::queue::{Class, Flow, Transfer};
pub use self::scheduler::TurnId;
use self::scheduler::{AirtimeScheduler, TurnRequest};

/// From this many devices on, each one is cautious with its retries.
const MIN_CROWDED_DEVICES: usize = 64;
/// A radio gives up a single packet within about this time. An earlier one would form an aggregate with it.
const RESTORING_PACKET_SPACING: Duration = Duration::from_millis(12);
/// It takes longer in a busy window.
const SERVING_PACKET_SPACING: Duration = Duration::from_millis(24);

/// From this wait of packets for the link on, the classes below backlogs yield to requests.
const MAX_SPARE_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// The same for the pace of hidden stations.
const MAX_SPARE_PACE: Duration = Duration::from_millis(100);
/// Among hidden stations, an answer rarely needs more attempts.
const ANSWER_ATTEMPT_COUNT: u32 = 4;
/// Below this many requests a second, the later copy gets the turns of a backlog while no higher class waits.
const MAX_IDLE_REQUEST_RATE: f64 = 20.0;
/// The channel access of a message, and that of its acknowledgement.
pub(crate) const MESSAGE_ACCESS_AIRTIME: Duration = Duration::from_micros(400);

/// The permission to start one turn at once.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub max_bytes: u64,
    /// What the bytes of the transfer's device cost.
    pub cost: ByteCost,
    /// With its inherited class.
    transfer: Transfer,
}

#[derive(Default)]
pub struct Link {
    pub costs: LinkCosts,
    pub scheduler: AirtimeScheduler,
    /// Whether the server's packets have filled their time in the last frame.
    pub is_downlink_full: bool,
    queue: TransferQueue,
    contention: Contention,
    cell_changes: Vec<(ConnectionId, CellId)>,
}

impl Link {
    /// Submits `transfer` to the queue, or renews it there. Returns its grant, or the time at which to poll again.
    /// A transfer that is not polled at that time leaves the queue.
    pub fn poll_grant(&mut self, now: Instant, transfer: Transfer) -> Result<Grant, Instant> {
        let (transfer, cost) =
            (self.queue.apply_inheritance(now, transfer), self.costs.get_rounded_cost(transfer.holder));
        let blocked_until = self.queue.find_blocked_time(transfer.class);
        let class = transfer.class;
        if let Some(retry_time) = self.queue.find_yield_time(now, transfer) {
            self.queue.submit_flow(class, transfer.flow, retry_time);
            return Err(retry_time);
        }
        // Short turns that yield to the queue which they cause use only half of an idle link. Among hidden stations, few
        // requests may arrive because many wait.
        let is_alone = class == Class::Copy
            && blocked_until <= now
            && !self.has_hidden_stations(now)
            && self.scheduler.shares.request_rate.get_per_second(now) < MAX_IDLE_REQUEST_RATE;
        let transfer = if is_alone { Transfer { class: Class::Backlog, ..transfer } } else { transfer };
        let result = self.scheduler.request_turn(
            now,
            TurnRequest::new(transfer, self.get_cell(transfer.holder), cost),
            blocked_until,
        );
        match result {
            Ok(_) => self.queue.remove_flow(class, transfer.flow),
            Err(retry_time) => self.queue.submit_flow(class, transfer.flow, retry_time),
        }
        result.map(|max_bytes| Grant { max_bytes, cost, transfer })
    }

    /// Like [`Self::poll_grant`], for a message to a device that is too short for a turn. The owner then sends it, and
    /// calls [`Self::charge_message`].
    pub fn poll_message(&mut self, now: Instant, class: Class, flow: Flow) -> Result<(), Instant> {
        let start_time = self.scheduler.shares.find_start_time(now, class, self.queue.find_blocked_time(class));
        if start_time > now {
            self.queue.submit_flow(class, flow, start_time);
            return Err(start_time);
        }
        self.queue.remove_flow(class, flow);
        Ok(())
    }

    pub fn charge_message(&mut self, now: Instant, class: Class, holder: HolderId, byte_count: u64) {
        let airtime = self.costs.get_rounded_cost(holder).get_airtime(byte_count) + MESSAGE_ACCESS_AIRTIME;
        self.scheduler.shares.charge_airtime(now, class, airtime);
    }

    /// Records that the owner of `flow` leaves the link to requests until `retry_time`, so that no lower class takes it.
    pub fn defer_flow(&mut self, class: Class, flow: Flow, retry_time: Instant) {
        self.queue.submit_flow(class, flow, retry_time);
    }

    /// Starts a turn of `byte_count` bytes. Its owner ends it with [`AirtimeScheduler::finish_turn`] or
    /// [`AirtimeScheduler::cancel_turn`]. One that it abandons delays others only until its timeout.
    pub fn start_turn(&mut self, now: Instant, grant: Grant, byte_count: u64) -> TurnId {
        let request = TurnRequest::new(grant.transfer, self.get_cell(grant.transfer.holder), grant.cost);
        self.queue.charge_airtime(grant.transfer, grant.cost.get_airtime(byte_count));
        self.scheduler.start_turn(now, request, byte_count)
    }

    /// Each cell has its own turns, so an owner whose transfer must wait can poll for one in another cell.
    pub fn get_cell(&self, holder: HolderId) -> CellId {
        self.scheduler.get_cells().get_cell(holder)
    }

    /// Raises the transfers of `flow` to `class` for a second. Work of `class` calls this while it waits for `flow`.
    pub fn inherit_class(&mut self, now: Instant, flow: Flow, class: Class) {
        self.queue.inherit_class(now, flow, class);
    }

    pub fn has_hidden_stations(&self, now: Instant) -> bool {
        self.contention.has_hidden_stations(now)
    }

    /// Returns how much longer than usual a device may take to answer, because it waits for windows and for its pace.
    pub fn get_answer_delay(&self, now: Instant) -> Duration {
        let paces = self.scheduler.get_cells().iter_cells().map(|cell| self.contention.get_pace(now, cell));
        let period = self.scheduler.get_reserved_frame().map_or(Duration::ZERO, |frame| frame.period);
        (period + paces.max().unwrap_or_default()) * ANSWER_ATTEMPT_COUNT
    }

    pub fn record_load(&mut self, now: Instant, load: LinkLoad) {
        self.is_downlink_full = load.is_downlink_full;
        let scheduler = &mut self.scheduler;
        (scheduler.waiting_handshake_count, scheduler.slot_ends) = (load.waiting_handshake_count, load.slot_ends);
        scheduler.record_queue_delay(now, load.queue_delay);
        let site = SiteShape {
            cell_device_count: scheduler.count_devices() / scheduler.get_cells().count_cells(),
            is_crowded: scheduler.count_devices() >= MIN_CROWDED_DEVICES,
            is_restoring: scheduler.is_restoring,
            has_slow_devices: self.costs.has_slow_reports(),
        };
        self.contention.record_load(now, &load, site);
        scheduler.set_hidden_stations(self.contention.has_hidden_stations(now));
        let is_paced =
            scheduler.get_cells().iter_cells().any(|cell| self.contention.get_pace(now, cell) > MAX_SPARE_PACE);
        let max_queue_delay = MAX_SPARE_QUEUE_DELAY + scheduler.shares.get_extra_queue_delay(now);
        scheduler
            .shares
            .record_congestion(now, load.queue_delay > max_queue_delay || is_paced || load.is_downlink_full);
        scheduler.has_slow_devices = self.costs.has_slow_reports();
        scheduler.shares.has_scarce_slots = scheduler.get_service_frame().is_some() && scheduler.has_slow_devices;
    }

    /// Tells the transport the cell of `holder`, unless that is its `known_cell`.
    pub fn update_cell(&mut self, holder: HolderId, connection: ConnectionId, known_cell: CellId) {
        let cell = self.get_cell(holder);
        self.cell_changes.extend((cell != known_cell).then_some((connection, cell)));
    }

    /// Returns what the gates of the devices must do from `now` on.
    pub fn take_plan(&mut self, now: Instant, is_restoring: bool) -> LinkPlan {
        let scheduler = &mut self.scheduler;
        if !std::mem::replace(&mut scheduler.is_restoring, is_restoring) {
            scheduler.restore_start = now;
        }
        let spacing = if is_restoring { RESTORING_PACKET_SPACING } else { SERVING_PACKET_SPACING };
        let policy = GatePolicy {
            is_crowded: scheduler.count_devices() >= MIN_CROWDED_DEVICES,
            spacing: if self.contention.is_pacing(now) { spacing } else { Duration::ZERO },
            frame: scheduler.get_frame(),
            defers_replies: scheduler.defers_replies(now),
        };
        LinkPlan {
            policy,
            paces: scheduler.get_cells().iter_cells().map(|cell| (cell, self.contention.get_pace(now, cell))).collect(),
            cell_changes: std::mem::take(&mut self.cell_changes),
            timed_turns: std::mem::take(&mut scheduler.timed_turns),
            ..LinkPlan::default()
        }
    }

    pub fn record_cost(&mut self, now: Instant, holder: HolderId, sample: CostSample) {
        let previous_cost = self.costs.get_cost(holder);
        // Among the handshakes of a whole site, any device can look slow.
        if self.scheduler.has_handshakes(now)
            && sample.cost.get_ratio(previous_cost) > OUTLIER_RATIO
            && self.costs.has_base_cost()
        {
            return;
        }
        if self.costs.record_sample(now, holder, sample) {
            self.scheduler.forget_rates();
        } else if self.costs.get_cost(holder).get_ratio(previous_cost) > OUTLIER_RATIO {
            self.scheduler.record_slow_sender(holder);
        } else if sample.kind == SampleKind::Long && sample.cost.get_ratio(previous_cost) <= OUTLIER_RATIO {
            self.scheduler.confirm_rate(holder, self.costs.is_slow(holder));
        }
    }
}
