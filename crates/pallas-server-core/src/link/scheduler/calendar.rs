//! The turns of one cell, and when they leave the air.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::time::Instant;

use super::sender_limit::SenderLimit;
use super::turn::{Turn, TurnId};
use super::{HANDSHAKE_PAUSE, MAX_PAUSE, MAX_SMALL_TURN_BYTES, START_TOLERANCE, TURN_OVERHEAD};

/// A turn with at most this fraction of its bytes left may only wait for its repair.
const MAX_REPAIR_DIVISOR: u64 = 10;

#[derive(Default)]
pub(super) struct Calendar {
    pub turns: BTreeMap<TurnId, Turn>,
    pub sender_limit: SenderLimit,
    pub last_arrival_time: Instant,
    pub paused_until: Instant,
}

impl Calendar {
    /// Returns how many turns may be on the air at once.
    pub fn get_sender_limit(&self) -> usize {
        self.sender_limit.get_limit()
    }

    pub fn extend_pause(&mut self, now: Instant, start_time: Instant, duration: Duration) {
        self.paused_until = (self.paused_until.max(start_time) + duration).min(start_time + MAX_PAUSE);
        if self.paused_until - now > HANDSHAKE_PAUSE {
            self.sender_limit.restart_interval(self.paused_until);
        }
    }

    /// Returns when the next turn may start.
    pub fn find_idle_time(&self, now: Instant) -> Instant {
        self.find_turns_end(now).max(self.paused_until)
    }

    /// Returns when fewer turns will be on the air than the sender limit allows.
    pub fn find_turns_end(&self, now: Instant) -> Instant {
        let mut turns = Vec::from_iter(self.turns.values().filter(|turn| turn.deadline > now));
        turns.sort_by_key(|turn| turn.get_ready_time());
        let mut idle_times = vec![Instant::default(); self.get_sender_limit()];
        // A device that has not begun has missed its grant, or has left.
        for turn in turns.into_iter().filter(|turn| !turn.is_silent(now, self.last_arrival_time)) {
            let idle_time = idle_times.iter_mut().min().expect("the sender limit is positive");
            *idle_time = turn.get_ready_time().max(*idle_time)
                + turn.get_remaining_airtime()
                + TURN_OVERHEAD * u32::from(turn.byte_count < MAX_SMALL_TURN_BYTES) * (1 + u32::from(turn.is_timed));
        }
        idle_times.into_iter().min().unwrap_or_default()
    }

    /// Returns whether a further turn of a hidden station might meet a running one. Only the first packet of a turn
    /// without progress shows its size, and two turns that overlap delay each other, and then each that follows.
    pub fn is_end_unpredictable(&self, now: Instant) -> bool {
        let turns = self.turns.values().filter(|turn| turn.is_timed && turn.deadline > now);
        let is_unmeasured = |turn: &Turn| {
            !turn.request.reports_progress && turn.arrivals.is_none() && now < turn.planned_start + MAX_PAUSE
        };
        let is_on_air = |turn: &&Turn| {
            now >= turn.planned_start + START_TOLERANCE
                && now < turn.get_ready_time() + MAX_PAUSE
                && turn.count_remaining_bytes() > turn.byte_count / MAX_REPAIR_DIVISOR
        };
        turns.clone().any(is_unmeasured) || turns.filter(is_on_air).count() > self.get_sender_limit()
    }

    pub fn has_large_turn(&self) -> bool {
        self.turns.values().any(|turn| turn.request.reports_progress && turn.byte_count > 4 * MAX_SMALL_TURN_BYTES)
    }
}
