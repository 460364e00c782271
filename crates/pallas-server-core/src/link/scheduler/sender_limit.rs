//! Learns how many devices may send at once, by trying the neighbouring limits and comparing their throughputs.
//!
//! One sender fills the airtime of an access point, and a second only collides with it. So only a cell with several
//! access points, or with an unknown number, has trials. Those may be too far apart to hear each other. Turns toward
//! the devices all leave the access point and do not collide, so any cell has trials while only those run.

use std::time::Duration;

use pallas_wire::time::Instant;

const LIMITS: [usize; 6] = [1, 2, 4, 7, 11, 17];
const DOWNLINK_LIFETIME: Duration = Duration::from_secs(2);
const INTERVAL: Duration = Duration::from_millis(300);
/// A trial of a higher limit ends after this long if its result is clear: no gain in one cell, or at least this gain.
const MIN_TRIAL_DURATION: Duration = Duration::from_millis(200);
const CLEAR_GAIN: f64 = 1.4;
/// The turns that were granted under the previous limit arrive for this long.
const SETTLING_TIME: Duration = Duration::from_millis(100);
/// A higher limit is accepted if it multiplies the throughput by this, and kept while it gains anything. Up to the
/// throughput of one cell, a gain is more likely to be noise and must reach the second factor.
const MIN_GAIN: f64 = 1.06;
const MIN_SINGLE_CELL_GAIN: f64 = 1.15;
/// The first intervals are disturbed by handshakes and probes, so the mean of one sender starts here.
const USUAL_CELL_THROUGHPUT: f64 = 0.85;
/// The duration ratio of a lone sender whose cost is exact, which is due to headers and losses.
const LONE_DURATION_RATIO: f64 = 1.08;
/// The weight of one interval in the mean throughput of the accepted limit, and of a limit on trial.
const ACCEPTED_WEIGHT: f64 = 0.15;
const TRIAL_WEIGHT: f64 = 0.6;
/// Steps of this size toward each sample follow the median, which a few disturbed turns do not move. The first
/// steps are larger if the turns are timed, because those overlap less.
const DURATION_RATIO_STEP: f64 = 1.03;
/// No disturbance makes a turn faster than its link, so the first timed ones lower the ratio by up to the second value.
const FAST_DESCENT_SAMPLE_COUNT: u32 = 3;
const FAST_DESCENT_STEP: f64 = 3.0;
/// No turn is planned as this many times shorter or longer than its cost implies.
const MAX_DURATION_FACTOR: f64 = 100.0;
/// The intervals between two trials grow by this factor with each rejected one. With hidden stations, a trial of two
/// senders loses half of its airtime, so it is the rarest.
const WAIT_GROWTH_FACTOR: u32 = 3;
const MAX_WAIT_INTERVALS: u32 = 12;
const MAX_LONE_SENDER_WAIT_INTERVALS: u32 = 81;

#[derive(Clone, Copy, Default)]
struct LimitStatistics {
    /// The mean airtime delivered per second.
    throughput: Option<f64>,
    /// The usual duration of a turn, as a multiple of the airtime that its cost implies.
    duration_ratio: Option<f64>,
    duration_sample_count: u32,
}

#[derive(Default)]
pub(super) struct SenderLimit {
    statistics: [LimitStatistics; LIMITS.len()],
    /// The index in [`LIMITS`] of the accepted limit, and of the one on trial.
    index: usize,
    trial_index: Option<usize>,
    /// The index of the highest limit that can gain anything, if it is known.
    max_index: Option<usize>,
    /// When a turn toward a device was last requested, while `max_index` does not apply.
    downlink_time: Option<Instant>,
    tries_lower_next: bool,
    wait_interval_count: u32,
    elapsed_interval_count: u32,
    interval_start: Instant,
    delivered_airtime: Duration,
    /// Whether a turn has waited in this interval. If none has, the throughput says nothing about the limit.
    is_saturated: bool,
}

impl SenderLimit {
    pub fn get_limit(&self) -> usize {
        LIMITS[self.get_current_index()]
    }

    pub fn set_access_point_count(&mut self, count: Option<usize>) {
        self.max_index = count.and_then(|count| LIMITS.iter().position(|&limit| limit >= count));
        self.apply_max_index();
    }

    /// Records the request for a turn. Only one that `is_foreground` can fill the cell.
    pub fn record_request(&mut self, now: Instant, is_foreground: bool, is_uplink: bool) {
        self.downlink_time = if is_foreground {
            (!is_uplink).then_some(now)
        } else {
            self.downlink_time.filter(|&time| now - time < DOWNLINK_LIFETIME)
        };
        self.apply_max_index();
    }

    fn apply_max_index(&mut self) {
        let max_index = self.get_max_index();
        (self.index, self.trial_index) =
            (self.index.min(max_index), self.trial_index.filter(|&index| index <= max_index));
    }

    fn get_max_index(&self) -> usize {
        self.max_index.filter(|_| self.downlink_time.is_none()).unwrap_or(LIMITS.len() - 1)
    }

    pub fn get_duration_ratio(&self) -> f64 {
        self.statistics[..=self.get_current_index()].iter().rev().find_map(|limit| limit.duration_ratio).unwrap_or(1.0)
    }

    pub fn record_duration_ratio(&mut self, ratio: f64, is_timed: bool) {
        let previous = self.get_duration_ratio();
        let statistics = &mut self.statistics[self.get_current_index()];
        statistics.duration_sample_count += 1;
        let step = DURATION_RATIO_STEP.max(1.0 + f64::from(is_timed) / f64::from(statistics.duration_sample_count + 1));
        let is_first = is_timed && statistics.duration_sample_count <= FAST_DESCENT_SAMPLE_COUNT;
        let min_ratio = previous / if is_first { FAST_DESCENT_STEP } else { step };
        statistics.duration_ratio = Some(clamp_duration_ratio(ratio).clamp(min_ratio, previous * step));
    }

    /// Discards the current measurement, because no turn starts before `time`.
    pub fn restart_interval(&mut self, time: Instant) {
        (self.interval_start, self.delivered_airtime) = (time + SETTLING_TIME, Duration::ZERO);
    }

    pub fn record_waiting_turn(&mut self) {
        self.is_saturated = true;
    }

    pub fn record_delivery(&mut self, now: Instant, airtime: Duration, has_hidden_stations: bool) {
        if now < self.interval_start || self.get_max_index() == 0 {
            return;
        }
        // A cost may be far from the truth, but a lone sender fills its cell.
        self.delivered_airtime +=
            airtime.mul_f64(self.statistics[0].duration_ratio.unwrap_or(LONE_DURATION_RATIO) / LONE_DURATION_RATIO);
        let (elapsed, previous_limit) = (now - self.interval_start, self.get_limit());
        let throughput = self.delivered_airtime.div_duration_f64(elapsed);
        if elapsed < if self.is_trial_decided(throughput) { MIN_TRIAL_DURATION } else { INTERVAL } {
            return;
        }
        self.delivered_airtime = Duration::ZERO;
        if std::mem::take(&mut self.is_saturated) && elapsed < 2 * INTERVAL {
            tracing::debug!(limit = previous_limit, throughput, "measured the throughput of turns");
            self.finish_interval(throughput, has_hidden_stations);
        } else {
            self.trial_index = None;
        }
        self.interval_start = now + SETTLING_TIME * u32::from(self.get_limit() != previous_limit);
    }

    fn is_trial_decided(&self, throughput: f64) -> bool {
        let accepted_throughput = self.statistics[self.index].throughput.unwrap_or(USUAL_CELL_THROUGHPUT);
        self.trial_index > Some(self.index)
            && (throughput < (accepted_throughput * MIN_SINGLE_CELL_GAIN).min(1.0)
                || throughput > accepted_throughput.max(1.0) * CLEAR_GAIN)
    }

    fn get_current_index(&self) -> usize {
        self.trial_index.unwrap_or(self.index)
    }

    fn finish_interval(&mut self, sample: f64, has_hidden_stations: bool) {
        let initial_mean = if self.trial_index.is_some() { sample } else { USUAL_CELL_THROUGHPUT };
        let weight = if self.trial_index.is_some() { TRIAL_WEIGHT } else { ACCEPTED_WEIGHT };
        let mean = self.statistics[self.get_current_index()].throughput.get_or_insert(initial_mean);
        *mean += weight * (sample - *mean);
        // A collapse must not make the old mean of a higher limit look better, so only a trial raises the limit.
        let best_index = self.find_best_index().min(self.get_current_index().max(self.index));
        let was_trial = self.trial_index.take().is_some();
        self.elapsed_interval_count += 1;
        if best_index != self.index {
            (self.tries_lower_next, self.index) = (best_index < self.index, best_index);
            self.wait_interval_count *= u32::from(self.tries_lower_next);
        } else if was_trial {
            // Two senders may share a cell by chance, so the first trials follow each other closely.
            let (min_count, max_count) = match self.index {
                0 if has_hidden_stations => (WAIT_GROWTH_FACTOR * MAX_WAIT_INTERVALS, MAX_LONE_SENDER_WAIT_INTERVALS),
                0 => (1, MAX_LONE_SENDER_WAIT_INTERVALS),
                _ => (2, MAX_WAIT_INTERVALS),
            };
            self.wait_interval_count = (WAIT_GROWTH_FACTOR * self.wait_interval_count).clamp(min_count, max_count);
            (self.tries_lower_next, self.elapsed_interval_count) = (!self.tries_lower_next, 0);
        }
        if self.elapsed_interval_count >= self.wait_interval_count {
            let may_gain = self.statistics[self.index].throughput > Some(1.0);
            self.tries_lower_next =
                self.index > 0 && (self.tries_lower_next || !may_gain || self.index == self.get_max_index());
            self.trial_index = Some(if self.tries_lower_next { self.index - 1 } else { self.index + 1 });
        }
    }

    fn find_best_index(&self) -> usize {
        let get_throughput =
            |index: usize| self.statistics.get(index).and_then(|limit| limit.throughput).unwrap_or(0.0);
        let [lower, current, higher] = [self.index.wrapping_sub(1), self.index, self.index + 1].map(get_throughput);
        if lower > current {
            self.index - 1
        } else {
            self.index + usize::from(higher > current * if higher > 1.0 { MIN_GAIN } else { MIN_SINGLE_CELL_GAIN })
        }
    }
}

pub(super) fn clamp_duration_ratio(ratio: f64) -> f64 {
    ratio.clamp(MAX_DURATION_FACTOR.recip(), MAX_DURATION_FACTOR)
}
