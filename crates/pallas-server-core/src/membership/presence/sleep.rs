//! How many devices are awake, and when the others wake up by themselves.

use std::time::Duration;

use pallas_wire::time::Instant;

use super::history::SLOT_COUNT;
use super::{DeviceRecord, MIN_OBSERVATION_SLOTS, Presence};

/// A phone that has been offline for fewer slots is probably in a pocket on the site.
const MAX_SLEEP_SLOTS: u64 = 2;

/// The absences of a device that ended with a wake-up in the background.
#[derive(Clone, Debug, Default)]
pub struct SleepHistory {
    /// The absence before the current or last session, unless that was the device's first of this epoch.
    pub last_absence: Option<Duration>,
    pub has_connected: bool,
    durations: [Option<Duration>; 2],
}

impl SleepHistory {
    pub fn record_wake_up(&mut self) {
        if let Some(absence) = self.last_absence.take() {
            self.durations = [self.durations[1], Some(absence)];
        }
    }
}

impl DeviceRecord {
    /// Returns whether a spare could reach the device without waiting for it to wake up.
    pub fn is_awake(&self) -> bool {
        self.is_online() && !self.session.is_in_background
    }

    /// Returns the longest of the device's last two sleeps and its current one, if it has woken by itself twice.
    pub fn estimate_sleep_duration(&self, now: Instant) -> Option<Duration> {
        let [first, second] = self.session.sleep.durations;
        let current = if self.is_online() { Duration::ZERO } else { now - self.session.changed_at };
        Some(first?.max(second?).max(current))
    }
}

impl Presence {
    pub fn is_probably_asleep(&self, device: &DeviceRecord) -> bool {
        !device.is_awake()
            && !self.is_lost(device)
            && self.get_absence(device).as_secs() < MAX_SLEEP_SLOTS * u64::from(self.slot_seconds)
    }

    /// Returns the mean number of awake devices in working hours or, on a site's first day, now.
    pub fn estimate_awake_count(&self) -> f64 {
        self.daytime_awake_count
            .unwrap_or_else(|| self.devices.values().filter(|device| device.is_awake()).count() as f64)
    }

    /// Takes the upper quartile of the completed slots, because a working day fills more than a quarter of them.
    pub(super) fn update_daytime_awake_count(&mut self) {
        let current_slot = self.current_slot();
        self.daytime_awake_count = (current_slot >= MIN_OBSERVATION_SLOTS).then(|| {
            let sum_seconds =
                |slot| self.devices.values().map(|device| u64::from(device.history.get_online_seconds(slot))).sum();
            let mut sums: Vec<u64> =
                (current_slot.saturating_sub(SLOT_COUNT as u64 - 1)..current_slot).map(sum_seconds).collect();
            sums.sort_unstable();
            sums[sums.len() * 3 / 4] as f64 / f64::from(self.slot_seconds)
        });
    }
}
