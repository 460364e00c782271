//! Learns how many devices may send at once, by trying a neighbouring limit and comparing the throughput.
//!
//! One sender fills a cell, and a second only collides with it. Devices in different cells do not collide, but nothing
//! tells the server which device is in which cell.

use std::time::Duration;

use pallas_wire::time::Instant;

const LIMITS: [usize; 7] = [1, 2, 4, 8, 14, 24, 48];
/// Covers several turns.
const INTERVAL: Duration = Duration::from_millis(300);
/// The turns that were granted under the previous limit arrive for this long.
const SETTLING_TIME: Duration = Duration::from_millis(100);
/// A higher limit is accepted if it multiplies the throughput by this. Until the throughput exceeds that of one cell,
/// a gain is more likely to be noise, and must reach the second factor.
const MIN_GAIN: f64 = 1.06;
const MIN_SINGLE_CELL_GAIN: f64 = 1.4;
const MAX_SINGLE_CELL_THROUGHPUT: f64 = 1.15;
/// Within one cell, more senders help only if a lone one leaves much of the airtime idle, as a device of 0.2 does.
const MIN_IDLE_DURATION_RATIO: f64 = 1.6;
/// Steps of this size toward each sample follow the median, which a few disturbed turns do not move.
const DURATION_RATIO_STEP: f64 = 1.04;
/// The intervals between two trials grow with each rejected one. With hidden stations, a trial of two senders loses half
/// of its airtime.
const MAX_WAIT_INTERVALS: u32 = 12;
const MAX_SINGLE_CELL_WAIT_INTERVALS: u32 = 128;
/// Below this throughput something other than the limit holds one sender back, so no trial starts.
const MIN_TRIAL_THROUGHPUT: f64 = 0.6;

#[derive(Default)]
pub(super) struct SenderLimit {
    /// The index in [`LIMITS`] of the accepted limit, and of the one on trial.
    index: usize,
    trial_index: Option<usize>,
    tries_lower_next: bool,
    /// For each limit, the usual duration of a turn as a multiple of the airtime that its cost implies.
    duration_ratios: [Option<f64>; LIMITS.len()],
    /// The airtime delivered per second under the accepted limit.
    throughput: f64,
    wait_interval_count: u32,
    elapsed_interval_count: u32,
    interval_start: Instant,
    delivered_airtime: Duration,
    /// Whether a turn has waited in this interval. If none has, the throughput says nothing about the limit.
    is_saturated: bool,
}

impl SenderLimit {
    pub fn get_limit(&self) -> usize {
        LIMITS[self.trial_index.unwrap_or(self.index)]
    }

    pub fn get_duration_ratio(&self) -> f64 {
        self.duration_ratios[self.trial_index.unwrap_or(self.index)].unwrap_or(1.0)
    }

    pub fn record_duration_ratio(&mut self, ratio: f64) {
        let previous = self.get_duration_ratio();
        self.duration_ratios[self.trial_index.unwrap_or(self.index)] =
            Some(ratio.clamp(previous / DURATION_RATIO_STEP, previous * DURATION_RATIO_STEP));
    }

    /// Discards the current measurement, because no turn starts before `time`.
    pub fn restart_interval(&mut self, time: Instant) {
        (self.interval_start, self.delivered_airtime) = (time + SETTLING_TIME, Duration::ZERO);
    }

    pub fn record_waiting_turn(&mut self) {
        self.is_saturated = true;
    }

    pub fn record_delivery(&mut self, now: Instant, airtime: Duration) {
        if now < self.interval_start {
            return;
        }
        self.delivered_airtime += airtime;
        let (elapsed, previous_limit) = (now - self.interval_start, self.get_limit());
        if elapsed < INTERVAL {
            return;
        }
        let throughput = std::mem::take(&mut self.delivered_airtime).div_duration_f64(elapsed);
        if std::mem::take(&mut self.is_saturated) && elapsed < 2 * INTERVAL {
            tracing::debug!(limit = previous_limit, throughput, "measured the throughput of turns");
            self.finish_interval(throughput);
        } else {
            self.trial_index = None;
        }
        self.interval_start = now + SETTLING_TIME * u32::from(self.get_limit() != previous_limit);
    }

    fn is_lone_sender_slow(&self) -> bool {
        self.duration_ratios[0] >= Some(MIN_IDLE_DURATION_RATIO)
    }

    fn finish_interval(&mut self, throughput: f64) {
        if let Some(trial_index) = self.trial_index.take() {
            let is_single_cell = throughput.max(self.throughput) < MAX_SINGLE_CELL_THROUGHPUT;
            let min_gain = if is_single_cell { MIN_SINGLE_CELL_GAIN } else { MIN_GAIN };
            let is_better = if trial_index > self.index {
                throughput >= self.throughput * min_gain && (!is_single_cell || self.is_lone_sender_slow())
            } else {
                throughput * min_gain.sqrt() > self.throughput
            };
            self.elapsed_interval_count = 0;
            if is_better {
                (self.index, self.throughput, self.wait_interval_count) = (trial_index, throughput, 0);
            } else {
                self.tries_lower_next = !self.tries_lower_next;
                self.wait_interval_count = if self.index == 0 {
                    (4 * self.wait_interval_count).clamp(2, MAX_SINGLE_CELL_WAIT_INTERVALS)
                } else {
                    (2 * self.wait_interval_count).clamp(1, MAX_WAIT_INTERVALS)
                };
            }
        } else {
            // A disturbed interval must not make the next trial look good.
            self.throughput = throughput.max(0.8 * self.throughput + 0.2 * throughput);
            self.elapsed_interval_count += 1;
        }
        let may_gain = self.index > 0 || throughput >= MIN_TRIAL_THROUGHPUT || self.is_lone_sender_slow();
        if may_gain && self.elapsed_interval_count >= self.wait_interval_count {
            self.tries_lower_next = self.index > 0 && (self.tries_lower_next || self.index == LIMITS.len() - 1);
            let (trial_index, ratio) =
                (if self.tries_lower_next { self.index - 1 } else { self.index + 1 }, self.get_duration_ratio());
            self.duration_ratios[trial_index].get_or_insert(ratio);
            self.trial_index = Some(trial_index);
        }
    }
}
