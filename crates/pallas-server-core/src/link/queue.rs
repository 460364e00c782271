//! The transfers that wait for a turn, and their priorities.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;

/// A transfer stays in the queue for this long after the time at which its owner should have polled again.
const POLL_TOLERANCE: Duration = Duration::from_millis(16);
const INHERITANCE_LIFETIME: Duration = Duration::from_secs(1);

/// The priority of a transfer, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// What a new server needs before it can commit anything.
    Succession,
    /// What small writes and reads wait for, such as the stripes of a rebuild.
    Interactive,
    /// Backlogs of records, large writes and imports.
    Backlog,
    Subscription,
    /// Uploads and downloads. A device's later writes may wait for them.
    Attachment,
    /// The stripes that a serving server has left on the devices.
    Copy,
    /// Seals, merges, repair, drills and a standby's prefetch.
    Maintenance,
}

impl Class {
    pub(super) const COUNT: usize = Self::Maintenance as usize + 1;
}

/// The kind of work that a transfer belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    Tail,
    /// The copy of the recovered batches to the current ensemble.
    TailCopy,
    Probe,
    Pull,
    Upload,
    ContentUpload,
    ContentPlacement,
    Seal,
    /// The placement of any stripe but a seal's.
    Placement,
    /// What the server pushes to subscriptions and change streams.
    Frames,
    Snapshot,
}

/// Bulk data that waits to travel to or from `holder`.
#[derive(Clone, Copy, Debug)]
pub struct Transfer {
    pub flow: Flow,
    pub class: Class,
    pub holder: HolderId,
    /// Whether the turn arrives as many messages, whose progress its owner records.
    pub reports_progress: bool,
}

impl Transfer {
    /// Returns a transfer that does not report its progress.
    pub fn new(flow: Flow, class: Class, holder: HolderId) -> Self {
        Self { flow, class, holder, reports_progress: false }
    }
}

#[derive(Default)]
pub(super) struct TransferQueue {
    /// When the entry of each waiting flow expires.
    waiting: BTreeMap<(Class, Flow), Instant>,
    /// When each inheritance expires.
    inheritances: BTreeMap<(Flow, Class), Instant>,
    /// The flows of maintenance share its airtime equally, by start-time fair queueing with these virtual times.
    maintenance_times: BTreeMap<Flow, Duration>,
    last_maintenance_start: Duration,
}

impl TransferQueue {
    pub fn submit_flow(&mut self, class: Class, flow: Flow, retry_time: Instant) {
        self.waiting.insert((class, flow), retry_time + POLL_TOLERANCE);
    }

    pub fn remove_flow(&mut self, class: Class, flow: Flow) {
        self.waiting.remove(&(class, flow));
    }

    pub fn charge_airtime(&mut self, transfer: Transfer, airtime: Duration) {
        if transfer.class == Class::Maintenance {
            let time = self.maintenance_times.entry(transfer.flow).or_default();
            self.last_maintenance_start = self.last_maintenance_start.max(*time);
            *time = self.last_maintenance_start + airtime;
        }
    }

    /// Returns until when `transfer` leaves the next turn to a flow of maintenance that has had less airtime.
    pub fn find_yield_time(&self, now: Instant, transfer: Transfer) -> Option<Instant> {
        let is_ahead = |&(&(class, flow), &expiry): &(&(Class, Flow), &Instant)| {
            [class, transfer.class] == [Class::Maintenance; 2]
                && expiry > now
                && self.maintenance_times.get(&flow) < self.maintenance_times.get(&transfer.flow)
        };
        self.waiting.iter().filter(is_ahead).map(|(_, &expiry)| expiry).min()
    }

    /// Returns until when transfers of a higher class than `class` wait.
    pub fn find_blocked_time(&self, class: Class) -> Instant {
        let blocking = self.waiting.iter().filter(|&(&(other, _), _)| other < class);
        blocking.map(|(_, &expiry)| expiry).max().unwrap_or_default()
    }

    pub fn inherit_class(&mut self, now: Instant, flow: Flow, class: Class) {
        self.inheritances.insert((flow, class), now + INHERITANCE_LIFETIME);
    }

    pub fn apply_inheritance(&self, now: Instant, transfer: Transfer) -> Transfer {
        let inherited = self.inheritances.iter().filter(|&(&(flow, _), &expiry)| flow == transfer.flow && expiry > now);
        Transfer { class: inherited.map(|(&(_, class), _)| class).fold(transfer.class, Class::min), ..transfer }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flow_has_the_highest_class_that_it_has_inherited_within_a_second() {
        let (mut queue, to_instant) = (TransferQueue::default(), |ms| Instant(Duration::from_millis(ms)));
        queue.inherit_class(to_instant(0), Flow::Seal, Class::Interactive);
        queue.inherit_class(to_instant(500), Flow::Seal, Class::Backlog);
        let get_class = |flow, ms| {
            queue.apply_inheritance(to_instant(ms), Transfer::new(flow, Class::Maintenance, HolderId([0; 8]))).class
        };
        let classes = [900, 1_200, 1_500].map(|ms| get_class(Flow::Seal, ms));
        assert_eq!(classes, [Class::Interactive, Class::Backlog, Class::Maintenance]);
        assert_eq!(get_class(Flow::Placement, 900), Class::Maintenance);
    }
}
