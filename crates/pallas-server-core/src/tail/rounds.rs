//! The numbering and pacing of rounds to the ensemble. A round carries one batch, confirms reads, or does both.

use std::collections::VecDeque;
use std::time::Duration;

use pallas_wire::airtime::Frame;
use pallas_wire::time::Instant;

use crate::queue_delay::QueueDelay;

/// A round costs at least two packets for each member, whatever it carries. On Wi-Fi, rounds are therefore
/// [`MAX_INTERVAL`] apart. Below this round trip the link is faster than Wi-Fi, and the interval falls with its square.
const WIRELESS_ROUND_TRIP: Duration = Duration::from_millis(13);
const MIN_INTERVAL: Duration = Duration::from_millis(1);
const MAX_INTERVAL: Duration = Duration::from_millis(25);
/// Rounds without pause are this far apart on average, once they have used up [`BURST_CREDIT`].
const SUSTAINED_INTERVAL: Duration = Duration::from_millis(40);
/// Each request a second beyond the first number adds the second time, up to the third. Rounds then stay a fifth of the
/// channel accesses. Each further millisecond adds more than one to the latency of a request that was lost.
const MIN_BUSY_REQUESTS_PER_SECOND: f64 = 200.0;
const BUSY_EXTENSION_STEP: Duration = Duration::from_micros(160);
const MAX_BUSY_EXTENSION: Duration = Duration::from_millis(30);
const BURST_CREDIT: Duration = Duration::from_secs(1);
/// On a busy cell, they are further apart by a multiple of the time that they wait beyond the usual.
const BASELINE_QUEUE_DELAY: Duration = Duration::from_millis(12);
const EXTENSION_MULTIPLE: u32 = 3;
const MAX_EXTENSION: Duration = Duration::from_millis(50);

/// A queue longer than the interval lengthens it by up to this multiple, which saves channel accesses on a full cell.
const MAX_CONGESTION_MULTIPLE: u32 = 3;

/// Rounds that are unconfirmed for longer lengthen the interval too, because a collapsing link yields no measurement.
const MAX_USUAL_ROUND_TRIP: Duration = Duration::from_millis(150);

const MEASUREMENT_LIFETIME: Duration = Duration::from_millis(500);

/// In a frame, a round starts this long after each window, so that it carries the requests that were repeated.
const WINDOW_DELAY: Duration = Duration::from_millis(3);

/// A stall of fewer frames slows no requests. The messages that announce a pace would need more time than it saves.
const TOLERATED_FRAME_COUNT: u32 = 10;

const MAX_UNCONFIRMED_ROUNDS: usize = 64;

#[derive(Debug, Default)]
pub struct Rounds {
    last_started: u64,
    last_start_time: Instant,
    /// The time up to which the rounds so far have used the sustained rate.
    budget_time: Instant,
    /// The start times of the unconfirmed rounds, oldest first.
    unconfirmed: VecDeque<Instant>,
    smoothed_round_trip: Duration,
    pub queue_delay: QueueDelay,
    /// The frame of hidden stations at the last start. The members answer in its next window.
    pub frame: Option<Frame>,
    /// Whether the server's packets then filled their part of it.
    pub is_downlink_full: bool,
    /// The requests of each cell at the last start.
    pub requests_per_second: f64,
}

impl Rounds {
    pub fn last_started(&self) -> u64 {
        self.last_started
    }

    /// The last round that w members have answered (rule T4).
    pub fn last_confirmed(&self) -> u64 {
        self.last_started - self.unconfirmed.len() as u64
    }

    /// Returns when the next round may start, or `None` while too many are unconfirmed.
    pub fn get_next_start_time(&self, is_batch_full: bool) -> Option<Instant> {
        let interval = self.scale_interval(MAX_INTERVAL);
        let (_, queue_delay) = self.queue_delay.get_measurement();
        let congestion_delay = queue_delay.saturating_sub(MAX_INTERVAL).min(MAX_CONGESTION_MULTIPLE * interval);
        let unconfirmed_span = self.get_stall_duration(self.last_start_time);
        let congestion_delay =
            congestion_delay.max(unconfirmed_span.saturating_sub(MAX_USUAL_ROUND_TRIP).min(MAX_USUAL_ROUND_TRIP));
        let paced_time = self.budget_time.max(self.last_start_time + interval.max(MIN_INTERVAL) + congestion_delay);
        let paced_time = self.frame.map_or(paced_time, |frame| {
            let offset = frame.window + WINDOW_DELAY;
            let start_time = frame.find_window_start(self.last_start_time) + offset;
            if start_time > self.last_start_time { start_time } else { start_time + frame.period }
        });
        let start_time = if is_batch_full { self.last_start_time + MIN_INTERVAL } else { paced_time };
        (self.unconfirmed.len() < MAX_UNCONFIRMED_ROUNDS).then_some(start_time)
    }

    fn scale_interval(&self, wireless_interval: Duration) -> Duration {
        let round_trip =
            self.get_stall_duration(self.last_start_time).clamp(self.smoothed_round_trip, WIRELESS_ROUND_TRIP);
        wireless_interval.mul_f64(round_trip.div_duration_f64(WIRELESS_ROUND_TRIP).powi(2))
    }

    /// Returns for how long the oldest unconfirmed round has been waiting.
    pub fn get_stall_duration(&self, now: Instant) -> Duration {
        self.unconfirmed.front().map_or(Duration::ZERO, |&start_time| now - start_time)
    }

    /// Estimates how long a message now waits for the link. A collapsing link yields no measurement, only a stall.
    pub fn estimate_queue_delay(&self, now: Instant) -> Duration {
        let (measured_at, queue_delay) = self.queue_delay.get_measurement();
        let measured = if now - measured_at < MEASUREMENT_LIFETIME { queue_delay } else { Duration::ZERO };
        let delay = measured.max(self.get_stall_duration(now).saturating_sub(MAX_USUAL_ROUND_TRIP));
        // In frames, a lost packet delays its round by a further one, and the gates pace a contended window.
        match self.frame {
            Some(frame) if self.is_downlink_full => delay.saturating_sub(TOLERATED_FRAME_COUNT * frame.period),
            Some(_) => Duration::ZERO,
            None => delay,
        }
    }

    pub fn start_round(&mut self, now: Instant) {
        self.last_started += 1;
        self.last_start_time = now;
        let extension = (self.queue_delay.smoothed_delay.saturating_sub(BASELINE_QUEUE_DELAY) * EXTENSION_MULTIPLE)
            .min(MAX_EXTENSION);
        let excess_rate = (self.requests_per_second - MIN_BUSY_REQUESTS_PER_SECOND).max(0.0);
        let extension = extension.max(BUSY_EXTENSION_STEP.mul_f64(excess_rate).min(MAX_BUSY_EXTENSION));
        let earliest = Instant(now.0.saturating_sub(BURST_CREDIT));
        self.budget_time = self.budget_time.clamp(earliest, now) + self.scale_interval(SUSTAINED_INTERVAL + extension);
        self.unconfirmed.push_back(now);
    }

    pub fn confirm_through(&mut self, now: Instant, round: u64) {
        while self.last_confirmed() < round
            && let Some(start_time) = self.unconfirmed.pop_front()
        {
            self.queue_delay.record_round_trip(now, now - start_time);
            // The cap keeps one stall from slowing the rounds after it.
            let round_trip = (now - start_time).min(WIRELESS_ROUND_TRIP);
            self.smoothed_round_trip = (self.smoothed_round_trip * 7 + round_trip) / 8;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sustained_load_lengthens_the_interval() {
        let (mut rounds, mut now) = (Rounds::default(), Instant(Duration::from_secs(10)));
        let intervals = Vec::from_iter((0..300).map(|_| {
            rounds.start_round(now);
            rounds.confirm_through(now + WIRELESS_ROUND_TRIP, rounds.last_started());
            now = rounds.get_next_start_time(false).unwrap().max(now + WIRELESS_ROUND_TRIP);
            now - rounds.last_start_time
        }));
        assert!(intervals[..60].iter().all(|&interval| interval <= MAX_INTERVAL), "{intervals:?}");
        assert!(intervals[299].abs_diff(SUSTAINED_INTERVAL) < MIN_INTERVAL, "{intervals:?}");
    }
}
