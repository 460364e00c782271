//! How much of the link's time each class may take.
//!
//! A class yields to the higher ones that wait, down to its minimum share. Requests and rounds take no turns, so the
//! classes below backlogs also yield to them, by the queue that they cause. journal/link-classes.md has the options.

use std::time::Duration;

use pallas_wire::time::Instant;

use super::request_rate::RequestRate;
use crate::link::Class;

/// A class that has been idle for the first time gets its minimum share after the second, so that a short transfer of
/// a higher class ends undisturbed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_GUARANTEE_DELAY: Duration = Duration::from_millis(250);
/// A class that asks this much later than it could have loses no share.
const MAX_CREDIT: Duration = Duration::from_millis(16);
/// The same for its minimum share, whose turn may have waited for the longest one of another class.
const MAX_GUARANTEE_CREDIT: Duration = Duration::from_millis(250);

/// The spare share grows by this much in each second without a queue. With one, it falls by a factor of e in the time.
const SPARE_GROWTH_PER_SECOND: f64 = 0.25;
const SPARE_DECAY_TIME: Duration = Duration::from_millis(150);
const MIN_SPARE_SHARE: f64 = 0.02;
/// A request with its reply and its part of a round, at 50 Mbit/s.
const REQUEST_AIRTIME: Duration = Duration::from_millis(1);
/// Several cells or a faster link carry more requests than that airtime predicts.
const MIN_SPARE_LIMIT: f64 = 0.3;

/// One turn and one round already queue for as long as requests may. That limit therefore grows by up to this much, as the
/// requests a second of a cell fall from the second value to 0.
const OWN_TURN_DELAY: Duration = Duration::from_millis(20);
const BUSY_REQUEST_RATE: f64 = 500.0;
/// While the subscribers of a site catch up after a rebuild, it grows by this much. Devices then combine their requests,
/// which divides their airtime by the second value. The spare share also grows that many times as fast.
const CATCH_UP_DELAY: Duration = Duration::from_millis(50);
const CATCH_UP_FACTOR: f64 = 2.0;

/// The windows of frames and their guards take the rest.
const FRAME_SPARE_FACTOR: f64 = 0.35;
/// The guard of a turn's slot, and its packets in a window.
const SLOT_OVERHEAD: Duration = Duration::from_millis(4);

/// No user waits for maintenance, so its turns start at least this multiple of their airtime apart. The multiple grows
/// by one with each of the second number of requests a second, up to the third value.
const MAINTENANCE_PERIOD_MULTIPLE: u32 = 4;
const REQUESTS_PER_PERIOD_STEP: f64 = 50.0;
const MAX_MAINTENANCE_PERIOD_MULTIPLE: u32 = 14;

fn get_min_share(class: Class) -> f64 {
    match class {
        Class::Succession | Class::Interactive | Class::Backlog => 0.1,
        Class::Subscription | Class::Attachment => 0.08,
        Class::Copy | Class::Maintenance => 0.05,
    }
}

#[derive(Default)]
pub struct ClassShares {
    pub request_rate: RequestRate,
    /// The number of cells beyond the first. The shares are those of all cells together.
    pub(super) extra_cell_count: u32,
    /// Whether slow devices share the slots of frames. Then requests outrank every turn.
    pub(in crate::link) has_scarce_slots: bool,
    /// For each class, from when it is below its minimum share.
    guaranteed_times: [Instant; Class::COUNT],
    /// The share that the classes below backlogs have yielded to requests, at `updated_at`.
    yielded_share: f64,
    updated_at: Instant,
    /// From when those classes together are below the spare share.
    spare_time: Instant,
    maintenance_time: Instant,
    /// Until then, the subscribers catch up after a rebuild.
    pub catch_up_end: Instant,
}

impl ClassShares {
    /// Records whether requests have been queuing for the link since the last call.
    pub fn record_congestion(&mut self, now: Instant, is_congested: bool) {
        let share = if is_congested {
            let elapsed = (now - self.updated_at).min(SPARE_DECAY_TIME);
            self.get_spare_share(self.updated_at) * (-elapsed.div_duration_f64(SPARE_DECAY_TIME)).exp()
        } else {
            self.get_spare_share(now)
        };
        (self.yielded_share, self.updated_at) = (1.0 - share, now);
    }

    pub fn get_cell_request_rate(&self, now: Instant) -> f64 {
        self.request_rate.get_per_second(now) / f64::from(1 + self.extra_cell_count)
    }

    /// Returns how much longer than usual requests may queue before the classes below backlogs yield to them.
    pub fn get_extra_queue_delay(&self, now: Instant) -> Duration {
        let idle_share = (1.0 - self.get_cell_request_rate(now) / BUSY_REQUEST_RATE).max(0.0);
        if now < self.catch_up_end { CATCH_UP_DELAY } else { OWN_TURN_DELAY.mul_f64(idle_share) }
    }

    fn get_spare_share(&self, now: Instant) -> f64 {
        let factor = if now < self.catch_up_end { CATCH_UP_FACTOR } else { 1.0 };
        let limit =
            (1.0 - self.get_cell_request_rate(now) * REQUEST_AIRTIME.as_secs_f64() / factor).max(MIN_SPARE_LIMIT);
        let limit = if self.has_scarce_slots { limit * FRAME_SPARE_FACTOR } else { limit };
        let growth = factor * SPARE_GROWTH_PER_SECOND * (now - self.updated_at).as_secs_f64();
        (1.0 - self.yielded_share + growth).clamp(MIN_SPARE_SHARE, limit)
    }

    /// Returns from when `class` may use the link, if higher classes or queued requests need it until `blocked_until`.
    pub fn find_start_time(&mut self, now: Instant, class: Class, blocked_until: Instant) -> Instant {
        let guaranteed_time = &mut self.guaranteed_times[class as usize];
        if now - *guaranteed_time > IDLE_TIMEOUT {
            *guaranteed_time = now + FIRST_GUARANTEE_DELAY;
        }
        let guaranteed_time = *guaranteed_time;
        let spare_time = if self.takes_spare_time(class) { self.spare_time } else { Instant::default() };
        let maintenance_time = if class == Class::Maintenance { self.maintenance_time } else { Instant::default() };
        spare_time.max(maintenance_time).max(blocked_until).min(guaranteed_time)
    }

    fn takes_spare_time(&self, class: Class) -> bool {
        class > Class::Backlog || self.has_scarce_slots
    }

    pub fn charge_airtime(&mut self, now: Instant, class: Class, airtime: Duration) {
        let earliest_time = Instant(now.0.saturating_sub(MAX_CREDIT));
        let [guaranteed_period, spare_period, maintenance_period] = self.compute_periods(now, class, airtime);
        // What a class takes beyond its minimum share is no debt.
        let guaranteed_time = &mut self.guaranteed_times[class as usize];
        *guaranteed_time =
            (*guaranteed_time).clamp(Instant(now.0.saturating_sub(MAX_GUARANTEE_CREDIT)), now) + guaranteed_period;
        self.spare_time = self.spare_time.clamp(earliest_time, now + IDLE_TIMEOUT) + spare_period;
        self.maintenance_time = self.maintenance_time.max(now + maintenance_period);
    }

    pub(super) fn charge_turn(&mut self, now: Instant, class: Class, airtime: Duration) {
        self.charge_airtime(now, class, if self.has_scarce_slots { airtime + SLOT_OVERHEAD } else { airtime });
    }

    /// Returns `airtime` that was charged and not used, as on a link that is faster than any cost.
    pub fn refund_airtime(&mut self, now: Instant, class: Class, airtime: Duration) {
        let periods = self.compute_periods(now, class, airtime);
        let times = [&mut self.guaranteed_times[class as usize], &mut self.spare_time, &mut self.maintenance_time];
        for (time, period) in times.into_iter().zip(periods) {
            *time = Instant(time.0.saturating_sub(period)).max(now.min(*time));
        }
    }

    /// Returns how long `airtime` uses up the minimum share of `class`, the spare share, and that of maintenance.
    fn compute_periods(&self, now: Instant, class: Class, airtime: Duration) -> [Duration; 3] {
        let airtime = airtime / (1 + self.extra_cell_count);
        let step_count = (self.get_cell_request_rate(now) / REQUESTS_PER_PERIOD_STEP) as u32;
        let multiple = MAX_MAINTENANCE_PERIOD_MULTIPLE.min(MAINTENANCE_PERIOD_MULTIPLE + step_count);
        [
            airtime.div_f64(get_min_share(class)),
            if self.takes_spare_time(class) { airtime.div_f64(self.get_spare_share(now)) } else { Duration::ZERO },
            if class == Class::Maintenance { airtime * multiple } else { Duration::ZERO },
        ]
    }
}
