//! Detects stations that cannot hear each other, and paces their requests by the share of late packets.
//!
//! Such a cell collapses before it shows a queue. Its radios give up single packets, which a cell whose stations hear
//! each other does only through noise, and noise hits bursts too. journal/link-gate.md has the measurements.

use std::time::Duration;

use pallas_wire::airtime::{LinkLoad, PacketCounts};
use pallas_wire::time::Instant;

/// Stations count as hidden once this many short packets are lost beyond the loss of bursts and this further share.
const DETECTION_LOSS_COUNT: f64 = 50.0;
const LOSS_TOLERANCE: f64 = 0.06;
/// Bursts may be too rare to show the usual loss of Wi-Fi.
const MIN_USUAL_LOSS: f64 = 0.02;
/// A paced cell yields little further evidence, and an overload can look like hidden stations. So a verdict ends by
/// trial, and lasts this many times longer whenever a trial fails.
const MIN_VERDICT_LIFETIME: Duration = Duration::from_secs(60);
const MAX_VERDICT_LIFETIME: Duration = Duration::from_hours(2);
const LIFETIME_GROWTH_FACTOR: u32 = 5;

/// The pace is adapted after this time and this many packets.
const ADAPTATION_INTERVAL: Duration = Duration::from_millis(100);
const MIN_ADAPTATION_PACKET_COUNT: u64 = 10;
/// A lower share is out of reach, because packets also wait for the long frames of the access point.
const TARGET_LATE_SHARE: f64 = 0.3;
const GAIN: f64 = 0.8;
/// Devices learn the pace from replies, so the delay of the loop grows with it, and the gain falls from this pace on.
const FULL_GAIN_PACE: Duration = Duration::from_millis(300);
const MIN_PACE: Duration = Duration::from_millis(10);
const INITIAL_PACE: Duration = Duration::from_millis(200);
const RESTORING_PACE: Duration = Duration::from_millis(400);
/// At this pace, the requests of all devices fit into any cell.
const MAX_PACE_PER_DEVICE: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct Contention {
    hidden_until: Instant,
    verdict_lifetime: Duration,
    pace: Duration,
    /// The cumulative sum of the excess losses, up to `last_counts`.
    excess_loss_count: f64,
    last_counts: PacketCounts,
    /// The start of the current adaptation, and the counts at that time.
    adaptation_start: (Instant, PacketCounts),
}

impl Contention {
    pub fn has_hidden_stations(&self, now: Instant) -> bool {
        now < self.hidden_until
    }

    /// Returns the mean time between two requests of a device.
    pub fn get_pace(&self, now: Instant) -> Duration {
        if self.has_hidden_stations(now) { self.pace } else { Duration::ZERO }
    }

    /// The first requests after a restore all come at once, so the pace does not fall while `is_restoring`.
    pub fn record_load(&mut self, now: Instant, load: LinkLoad, device_count: usize, is_restoring: bool) {
        let max_pace = MIN_PACE.max(MAX_PACE_PER_DEVICE * device_count as u32);
        let counts = load.packet_counts - std::mem::replace(&mut self.last_counts, load.packet_counts);
        let tolerated_count = counts.total as f64 * (load.burst_loss.max(MIN_USUAL_LOSS) + LOSS_TOLERANCE);
        self.excess_loss_count = (self.excess_loss_count + counts.lost as f64 - tolerated_count).max(0.0);
        if self.excess_loss_count >= DETECTION_LOSS_COUNT {
            if !self.has_hidden_stations(now) {
                tracing::info!("some devices cannot hear each other, so their packets are paced");
                self.pace = INITIAL_PACE.min(max_pace);
                let has_trial_failed = now < self.hidden_until + self.verdict_lifetime;
                let lifetime =
                    if has_trial_failed { self.verdict_lifetime * LIFETIME_GROWTH_FACTOR } else { Duration::ZERO };
                self.verdict_lifetime = lifetime.clamp(MIN_VERDICT_LIFETIME, MAX_VERDICT_LIFETIME);
            }
            (self.hidden_until, self.excess_loss_count) = (now + self.verdict_lifetime, 0.0);
        } else if is_restoring && self.has_hidden_stations(now) {
            self.hidden_until = now + self.verdict_lifetime;
        }
        let (start_time, counts) = (self.adaptation_start.0, load.packet_counts - self.adaptation_start.1);
        if now - start_time >= ADAPTATION_INTERVAL && counts.total >= MIN_ADAPTATION_PACKET_COUNT {
            self.adaptation_start = (now, load.packet_counts);
            let late_share = (counts.late + counts.lost) as f64 / counts.total as f64 - load.burst_loss;
            let gain = GAIN / self.pace.div_duration_f64(FULL_GAIN_PACE).max(1.0).sqrt();
            let pace = self.pace.mul_f64((gain * (late_share - TARGET_LATE_SHARE)).exp());
            self.pace = if is_restoring { RESTORING_PACE } else { pace }.clamp(MIN_PACE, max_pace);
            tracing::trace!(late_share, pace = ?self.pace, "adapted the pace of requests");
        }
    }
}
