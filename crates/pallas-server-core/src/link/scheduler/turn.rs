//! One granted transfer, and what its arrivals show.

use std::time::Duration;

use pallas_wire::airtime::ByteCost;
use pallas_wire::stripe::HolderId;
use pallas_wire::time::Instant;
use pallas_wire::transport::MAX_BURST_BYTES;

use crate::link::cells::CellId;
use crate::link::{Class, Flow, Transfer};

/// Arrivals closer than five aggregate frames show no rate, unless they carry this many bytes.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(27);
const MIN_SAMPLE_BYTES: u64 = 256 << 10;

/// Whether a transfer competes with the site's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Urgency {
    /// Like [`Self::Foreground`], and ahead of it.
    Critical,
    /// The site waits for the transfer, so it may take the whole link.
    Foreground,
    Background,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TurnId {
    pub(super) number: u64,
    pub cell: CellId,
}

/// The device at the other end of a transfer, and what its bytes cost when it has its cell to itself.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TurnRequest {
    pub holder: HolderId,
    pub cell: CellId,
    pub cost: ByteCost,
    /// Whether the turn arrives as many messages, whose progress its owner records.
    pub reports_progress: bool,
    pub(super) class: Class,
    pub(super) urgency: Urgency,
    pub is_uplink: bool,
}

impl TurnRequest {
    /// A turn without progress does not measure the link, which may have become slower. Unless it may take the whole
    /// link, it is planned and charged at no less than its cost. Its end refunds what a faster link has saved.
    pub(super) fn get_min_seconds_per_byte(self) -> f64 {
        let is_unmeasured = !self.reports_progress && self.urgency == Urgency::Background;
        if is_unmeasured { self.cost.get_airtime(1).as_secs_f64() } else { 0.0 }
    }

    pub fn new(Transfer { flow, class, holder, reports_progress }: Transfer, cell: CellId, cost: ByteCost) -> Self {
        let urgency = match class {
            Class::Succession => Urgency::Critical,
            Class::Interactive | Class::Backlog => Urgency::Foreground,
            Class::Subscription | Class::Attachment | Class::Copy | Class::Maintenance => Urgency::Background,
        };
        Self {
            holder,
            cell,
            cost,
            reports_progress,
            class,
            urgency,
            is_uplink: !matches!(flow, Flow::TailCopy | Flow::Seal | Flow::Placement | Flow::Snapshot),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub time: Instant,
    pub end_offset: u64,
}

pub(super) struct Turn {
    pub request: TurnRequest,
    pub byte_count: u64,
    pub granted_at: Instant,
    /// Whether the device's gate holds the turn until `planned_start`.
    pub is_timed: bool,
    /// What the transport has reported of its burst.
    pub passed_bytes: u64,
    pub planned_start: Instant,
    pub planned_seconds_per_byte: f64,
    pub deadline: Instant,
    /// The first and the furthest message that have arrived.
    pub arrivals: Option<[Arrival; 2]>,
    /// The airtime that other turns of the same cell took between those two, and since the second.
    pub foreign_airtimes: [Duration; 2],
    pub measured_seconds_per_byte: Option<f64>,
}

impl Turn {
    /// Returns the bytes by which `arrival` advances the turn.
    pub fn record_arrival(&mut self, arrival: Arrival) -> u64 {
        let added_bytes = arrival.end_offset.saturating_sub(self.get_end_offset());
        if added_bytes > 0 {
            let [earlier, latest] = self.foreign_airtimes;
            self.foreign_airtimes = [earlier + latest * u32::from(self.arrivals.is_some()), Duration::ZERO];
            self.arrivals = Some([self.arrivals.map_or(arrival, |[first, _]| first), arrival]);
            // No message overtakes the last ones, so they may have waited for a retransmission.
            if (self.measured_seconds_per_byte.is_none() && !self.is_timed)
                || arrival.end_offset < self.byte_count / 8 * 7
            {
                self.measured_seconds_per_byte = self.measure_seconds_per_byte();
            }
        }
        added_bytes
    }

    fn get_end_offset(&self) -> u64 {
        self.arrivals.map_or(0, |[_, last]| last.end_offset)
    }

    pub fn count_remaining_bytes(&self) -> u64 {
        self.byte_count.saturating_sub(self.get_end_offset())
    }

    /// Returns the time from which the turn needs [`Self::get_remaining_airtime`].
    pub fn get_ready_time(&self) -> Instant {
        self.arrivals.map_or(self.planned_start, |[_, last]| last.time)
    }

    pub fn get_remaining_airtime(&self) -> Duration {
        let seconds_per_byte = self.measured_seconds_per_byte.unwrap_or(self.planned_seconds_per_byte);
        Duration::from_secs_f64(seconds_per_byte * self.count_remaining_bytes() as f64)
    }

    /// Returns whether a long turn has not begun by `now`, although the link is idle.
    pub fn is_silent(&self, now: Instant, last_arrival_time: Instant) -> bool {
        self.request.reports_progress
            && self.byte_count > MAX_BURST_BYTES / 4
            && self.arrivals.is_none()
            && now >= self.planned_start.max(last_arrival_time) + MIN_SAMPLE_DURATION
    }

    pub fn get_end_time(&self) -> Instant {
        self.get_ready_time() + self.get_remaining_airtime()
    }

    fn measure_seconds_per_byte(&self) -> Option<f64> {
        let [first, last] = self.arrivals?;
        let (duration, byte_count) = (last.time - first.time, last.end_offset - first.end_offset);
        // No cost is below that of 50 Mbit/s, so on a faster link the other turns took less than their costs imply.
        let ratio = self.planned_seconds_per_byte / self.request.cost.get_airtime(1).as_secs_f64();
        let foreign_airtime = self.foreign_airtimes[0].mul_f64(ratio.min(1.0));
        let airtime = duration.checked_sub(foreign_airtime).filter(|&airtime| airtime * 4 >= duration * 3)?;
        let is_long = airtime >= MIN_SAMPLE_DURATION
            && (!self.is_timed || self.request.cost.get_airtime(byte_count) >= MIN_SAMPLE_DURATION / 2);
        (is_long || byte_count >= MIN_SAMPLE_BYTES)
            .then(|| airtime.max(Duration::from_millis(1)).as_secs_f64() / byte_count as f64)
    }
}
