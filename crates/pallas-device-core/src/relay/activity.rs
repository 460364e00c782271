//! Decides when a device may talk to its peers. A server that can make progress gets the whole link (rule P1).

use std::time::Duration;

use pallas_wire::client_message::SiteState;
use pallas_wire::time::Instant;

/// A device that has just started finds a server in reach within this time. A sleeping phone searches for 5 s.
const SEARCH_DELAY: Duration = Duration::from_millis(1_500);
/// A server may lose its quorum to an overload, which more traffic would sustain.
const NO_QUORUM_DELAY: Duration = Duration::from_secs(20);
/// Exceeds the longest interval between two notices of progress.
const BLOCKED_RESTORE_DELAY: Duration = Duration::from_secs(150);
/// Covers a handshake and an election.
const DIAL_PAUSE: Duration = Duration::from_secs(20);
/// A pause begins with a *flush* of this length, which copies the earlier writes. They would otherwise wait for the rebuild.
const FLUSH_DURATION: Duration = Duration::from_millis(1_200);
/// Beacons are unauthenticated, so pauses have a budget. It covers the handshakes of a large site on a poor link, and is
/// refilled in this multiple of the time that they have taken.
const PAUSE_BUDGET: Duration = Duration::from_secs(150);
const REFILL_MULTIPLE: u32 = 4;
/// A sleeping phone meets all its peers in only one round of this interval. Each handshake takes about 20 packets.
const EXCHANGE_INTERVAL: Duration = Duration::from_mins(10);

/// A [`SiteState`] without the fields that change in a blocked restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Condition {
    Offline,
    NoQuorum,
    Restoring { verified_bytes: u64 },
    Serving,
}

#[derive(Debug, Default)]
pub struct Activity {
    /// The current condition and its start.
    condition: Option<(Condition, Instant)>,
    /// When the budget for pauses will be full again.
    refill_time: Instant,
    pause_end: Instant,
    /// The end of the flush with which the last pause has begun, and the outbox index of the first write that it omits.
    flush: (Instant, u64),
    /// From when a round in the background exchanges copies with all peers.
    exchange_time: Instant,
}

impl Activity {
    /// Records that the device has started a handshake with a server, or finished one.
    pub fn record_dial(&mut self, now: Instant) {
        let extension = (now + DIAL_PAUSE) - self.pause_end.max(now);
        let refill_time = self.refill_time.max(now) + extension * REFILL_MULTIPLE;
        if refill_time - now <= PAUSE_BUDGET * REFILL_MULTIPLE {
            (self.pause_end, self.refill_time) = (now + DIAL_PAUSE, refill_time);
        }
    }

    /// Called before [`Self::record_dial`] if the device talks to its peers. `end_index` is the end of its outbox.
    pub fn start_flush(&mut self, now: Instant, end_index: u64) {
        if self.pause_end <= now {
            self.flush = (now + FLUSH_DURATION, end_index);
        }
    }

    /// Returns the fields of [`Self::flush`] while that lasts.
    pub fn find_flush(&self, now: Instant) -> Option<(Instant, u64)> {
        (now < self.flush.0 && now < self.pause_end).then_some(self.flush)
    }

    /// Has a device without a server search for one first, as after its start.
    pub fn restart_search(&mut self, now: Instant, was_active: bool) {
        self.condition = None;
        if was_active && self.is_exchange_due(now) {
            self.exchange_time = now + EXCHANGE_INTERVAL;
        }
    }

    pub fn is_exchange_due(&self, now: Instant) -> bool {
        self.exchange_time <= now
    }

    /// Returns the time from which the device may talk to its peers, if `state` lasts.
    pub fn find_start_time(&mut self, now: Instant, state: Option<SiteState>) -> Option<Instant> {
        let (condition, delay) = match state {
            None => (Condition::Offline, Some(SEARCH_DELAY)),
            Some(SiteState::NoQuorum) => (Condition::NoQuorum, Some(NO_QUORUM_DELAY)),
            Some(SiteState::Restoring(progress)) => {
                (Condition::Restoring { verified_bytes: progress.verified_bytes }, Some(BLOCKED_RESTORE_DELAY))
            }
            Some(SiteState::Serving) => (Condition::Serving, None),
        };
        if condition == Condition::Serving {
            (self.refill_time, self.pause_end) = Default::default();
            self.exchange_time = now + EXCHANGE_INTERVAL;
        }
        self.condition.take_if(|(previous, _)| *previous != condition);
        let &mut (_, start_time) = self.condition.get_or_insert((condition, now));
        delay.map(|delay| (start_time + delay).max(self.pause_end))
    }
}

#[cfg(test)]
mod tests {
    use pallas_wire::client_message::RestoreProgress;

    use super::*;

    fn create_time(seconds: u64) -> Instant {
        Instant(Duration::from_secs(seconds))
    }

    #[test]
    fn a_beacon_in_each_second_pauses_a_quarter_of_the_time() {
        let mut activity = Activity::default();
        let active_times = (0..30_000).map(create_time).filter(|&now| {
            activity.record_dial(now);
            activity.find_start_time(now, None).is_some_and(|start_time| start_time <= now)
        });
        assert!((22_000..22_500).contains(&active_times.count()));
    }

    #[test]
    fn only_a_restore_without_progress_lets_peers_talk() {
        let mut activity = Activity::default();
        let start_times = [(0, 0), (100, 1), (200, 1)].map(|(seconds, verified_bytes)| {
            let state = SiteState::Restoring(RestoreProgress { verified_bytes, ..RestoreProgress::default() });
            activity.find_start_time(create_time(seconds), Some(state))
        });
        assert_eq!(start_times, [150, 250, 250].map(|seconds| Some(create_time(seconds))));
        assert_eq!(activity.find_start_time(create_time(300), Some(SiteState::Serving)), None);
    }
}
