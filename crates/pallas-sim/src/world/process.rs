//! The clock, the timer and the pauses of one simulated process.

use std::collections::BTreeSet;
use std::time::Duration;

use pallas_wire::time::Instant;
use rand::Rng;

use crate::environment::Environment;
use crate::settings::choose_value;

/// Keeps a timer from firing early through rounding, and a state machine that is always due from stopping time.
const TIMER_RESOLUTION: Duration = Duration::from_micros(100);

pub(crate) struct ProcessClock {
    /// Distinguishes the starts of one node.
    pub process_id: u64,
    /// Local time advances by this many milliseconds in each second.
    rate_per_mille: u32,
    /// The virtual time at which the local time is `local_origin`.
    origin: Duration,
    local_origin: Instant,
    /// Tasks wait for each end of overlapping pauses in turn, so that none overtakes an earlier one.
    pause_ends: BTreeSet<Duration>,
    timer_time: Option<Duration>,
}

impl ProcessClock {
    pub fn start(environment: &mut Environment) -> Self {
        let has_drift = environment.is_faulty && environment.settings.has_clock_drift;
        let rng = &mut environment.rng;
        Self {
            process_id: rng.random(),
            rate_per_mille: if has_drift { choose_value(rng, &[200, 700, 1_000, 1_000, 1_400, 4_000]) } else { 1_000 },
            origin: environment.now,
            local_origin: Instant(Duration::from_secs(choose_value(rng, &[0, 1_000_000]))),
            pause_ends: BTreeSet::new(),
            timer_time: None,
        }
    }

    pub fn get_local_time(&self, now: Duration) -> Instant {
        self.local_origin + now.saturating_sub(self.origin) * self.rate_per_mille / 1_000
    }

    pub fn jump_forward(&mut self, duration: Duration) {
        self.local_origin = self.local_origin + duration;
    }

    pub fn end_drift(&mut self, now: Duration) {
        (self.local_origin, self.origin, self.rate_per_mille) = (self.get_local_time(now), self.origin.max(now), 1_000);
    }

    /// With `is_suspended`, the local clock stops too, so the process cannot notice the pause.
    pub fn pause_process(&mut self, now: Duration, duration: Duration, is_suspended: bool) {
        let pause_end = self.pause_ends.last().copied().unwrap_or_default().max(now + duration);
        self.pause_ends.insert(pause_end);
        if is_suspended {
            (self.local_origin, self.origin) = (self.get_local_time(now), pause_end);
        }
    }

    pub fn get_remaining_pause(&self, now: Duration) -> Option<Duration> {
        self.pause_ends.iter().find(|&&pause_end| pause_end > now).map(|&pause_end| pause_end - now)
    }

    /// Returns the delay of a timer to schedule for `deadline`, unless an earlier one is pending.
    pub fn set_timer(&mut self, now: Duration, deadline: Instant) -> Option<Duration> {
        let delay = (deadline - self.get_local_time(now)) * 1_000 / self.rate_per_mille + TIMER_RESOLUTION;
        self.timer_time.is_none_or(|pending| now + delay + TIMER_RESOLUTION < pending).then(|| {
            self.timer_time = Some(now + delay);
            delay
        })
    }

    /// Returns whether the pending timer has expired, and clears it if so.
    pub fn take_expired_timer(&mut self, now: Duration) -> bool {
        self.timer_time.take_if(|pending| *pending <= now).is_some()
    }
}
