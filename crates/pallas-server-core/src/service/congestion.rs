//! Keeps the link's standing queue short: first by spacing the turns of uploads, then by slowing all requests.
//!
//! An overloaded Wi-Fi cell delivers almost nothing, so requests must wait on the devices. There they also combine, and
//! writes that exceed the credit move to granted turns. journal/overload.md has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::airtime::ByteCost;
use pallas_wire::client_message::{ClientReply, RequestPace};
use pallas_wire::ids::ConnectionId;

/// The queue at which uploads get the link's spare time. It includes the transmission of a round's own fragments.
const TURN_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// Turns start a multiple of their airtime apart. The upper bound keeps reads from starving writes.
const MIN_TURN_PERIOD: f64 = 0.1;
const INITIAL_TURN_PERIOD: f64 = 3.0;
const MAX_TURN_PERIOD: f64 = 5.5;

/// A mild interval hardly delays fast devices, so it starts at a short queue, and before uploads have yielded.
const MAX_MILD_INTERVAL: Duration = Duration::from_millis(130);
const MILD_QUEUE_DELAY: Duration = Duration::from_millis(45);
const OVERLOAD_QUEUE_DELAY: Duration = Duration::from_millis(180);
const MIN_INTERVAL: Duration = Duration::from_millis(40);
const MAX_INTERVAL: Duration = Duration::from_secs(3);
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SLOW_INTERVAL: Duration = Duration::from_secs(5);
/// A device is told a new interval once that differs by this factor.
const INTERVAL_TOLERANCE: f64 = 1.6;

/// The credit of a device at 50 Mbit/s on a link with spare capacity, and while backlogs or requests wait.
const IDLE_CREDIT_BYTES: u32 = 128 << 10;
const BUSY_CREDIT_BYTES: u32 = 16 << 10;
/// A turn for less would cost more channel accesses than it saves bytes.
const MIN_CREDIT_BYTES: u32 = 6 << 10;

#[derive(Debug)]
pub struct CongestionControl {
    turn_period: f64,
    /// The time between two exchanges of a device, or `None` if it is unlimited.
    interval: Option<Duration>,
    /// The interval that each connection was last told.
    sent_intervals: BTreeMap<ConnectionId, Duration>,
    sent_count: u64,
}

impl CongestionControl {
    pub fn new() -> Self {
        Self { turn_period: INITIAL_TURN_PERIOD, interval: None, sent_intervals: BTreeMap::new(), sent_count: 0 }
    }

    /// `device_weight` counts each device by the cost of its link.
    pub fn on_tick(
        &mut self,
        queue_delay: Duration,
        device_weight: f64,
        has_uploads: bool,
        were_uploads_blocked: bool,
    ) {
        // A short drain would end before the small steps fill an idle link.
        let min_factor = if queue_delay < TURN_QUEUE_DELAY / 10 && self.turn_period > 1.0 { 0.9 } else { 0.97 };
        let factor = compute_correction(queue_delay, TURN_QUEUE_DELAY)
            .clamp(if has_uploads && were_uploads_blocked { 1.0 } else { min_factor }, 1.08);
        self.turn_period = match has_uploads {
            true => (self.turn_period * factor).clamp(MIN_TURN_PERIOD, MAX_TURN_PERIOD),
            false => (self.turn_period * factor).clamp(INITIAL_TURN_PERIOD, MAX_TURN_PERIOD),
        };
        let can_slow_uploads =
            has_uploads && self.turn_period < MAX_TURN_PERIOD && queue_delay < 4 * OVERLOAD_QUEUE_DELAY;
        let is_mild = !self.is_overloaded();
        let factor = compute_correction(queue_delay, if is_mild { MILD_QUEUE_DELAY } else { OVERLOAD_QUEUE_DELAY });
        if factor < 1.0 || is_mild || !can_slow_uploads {
            // At this interval the requests fit the link, so a remaining delay has another cause.
            let max_interval = MAX_INTERVAL.min(RequestPace::EXCHANGE_AIRTIME.mul_f64(device_weight));
            let interval = self.interval.unwrap_or(MIN_INTERVAL).mul_f64(factor).min(max_interval);
            self.interval = (interval > MIN_INTERVAL).then_some(interval);
        }
        tracing::trace!(?queue_delay, interval = ?self.interval, period = self.turn_period, "adapted the pace");
    }

    pub fn is_overloaded(&self) -> bool {
        self.interval.is_some_and(|interval| interval >= MAX_MILD_INTERVAL)
    }

    pub fn is_pacing(&self) -> bool {
        self.interval.is_some()
    }

    /// Returns the least time between two rounds, whose answers are most of the uplink's packets at a low load.
    pub fn get_round_interval(&self) -> Duration {
        self.interval.map_or(Duration::ZERO, |interval| (MIN_INTERVAL + interval / 3).min(MAX_ROUND_INTERVAL))
    }

    pub fn get_turn_period(&self) -> f64 {
        self.turn_period
    }

    /// Returns the message for `connection` if its pace is out of date.
    pub fn update_pace(
        &mut self,
        connection: ConnectionId,
        cost: ByteCost,
        base_cost: ByteCost,
    ) -> Option<ClientReply> {
        let cost_ratio = cost.get_ratio(base_cost).max(1.0);
        // While the link is only busy, the reads of slow devices must not wait for seconds.
        let factor = if self.interval < Some(2 * MAX_MILD_INTERVAL) { cost_ratio.sqrt() } else { cost_ratio };
        let interval = self.interval.map(|interval| interval.mul_f64(factor).min(MAX_SLOW_INTERVAL));
        match (self.sent_intervals.get(&connection), interval) {
            (Some(&sent), Some(new)) if sent.max(new) < sent.min(new).mul_f64(INTERVAL_TOLERANCE) => return None,
            (_, Some(new)) => _ = self.sent_intervals.insert(connection, new),
            (_, None) => _ = self.sent_intervals.remove(&connection)?,
        }
        self.sent_count += 1;
        let pace = interval.map(|interval| RequestPace { interval_ms: interval.as_millis() as u16, cost });
        Some(ClientReply::SetPace { number: self.sent_count, pace })
    }

    /// Returns the credit of a device whose link has `cost`.
    pub fn compute_credit_bytes(&self, cost: ByteCost, has_backlogs: bool) -> u32 {
        let credit_bytes = if has_backlogs || self.interval.is_some() { BUSY_CREDIT_BYTES } else { IDLE_CREDIT_BYTES };
        let slowdown = self.interval.map_or(1.0, |interval| interval.div_duration_f64(MIN_INTERVAL));
        ((f64::from(credit_bytes) / slowdown / cost.get_ratio(ByteCost::MIN)) as u32).max(MIN_CREDIT_BYTES)
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.sent_intervals.remove(&connection);
    }
}

/// Returns the factor by which a period grows in one tick. It is damped, because devices react only a period later.
fn compute_correction(queue_delay: Duration, target_delay: Duration) -> f64 {
    queue_delay.div_duration_f64(target_delay).cbrt().clamp(0.88, 1.6)
}
