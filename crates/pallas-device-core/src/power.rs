//! Decides how long a phone must stay awake, and when it must run next.

use std::time::Duration;

use pallas_wire::client_message::{ClientReply, SiteState};
use pallas_wire::message::{ServerBody, ServerMessage};
use pallas_wire::time::Instant;
use rand::Rng;

use crate::{DeviceStatus, Input};

/// Covers several beacons, or one unicast sweep of a server, and a handshake.
const SEARCH_DURATION: Duration = Duration::from_secs(5);
/// A round with a serving server ends after this long without a request or a reply.
const IDLE_TIMEOUT: Duration = Duration::from_millis(400);
/// Limits a round with a serving server, unless pending writes are still being saved.
const MAX_SERVING_DURATION: Duration = Duration::from_secs(10);
/// A restore without progress for this long waits for other devices, so it no longer keeps this one awake.
const RESTORE_PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds [`HOLDER_INTERVAL`], so that sleeping voters are awake together and can form a quorum.
const VOTER_WAIT_DURATION: Duration = Duration::from_secs(90);
/// Under Doze, a voter runs mostly when its user opens the app, so it stays awake this long after each use instead.
/// Otherwise a site that has lost its quorum overnight would not regain it. See journal/doze-layouts.md.
pub const RESTRICTED_VOTER_WAIT_DURATION: Duration = Duration::from_mins(30);
/// A device that wakes this much later than it asked for is restricted by its system.
const MAX_WAKE_UP_DELAY: Duration = Duration::from_mins(2);
/// In a longer outage, voters stop waiting for each other, because their batteries hold the only backup.
const MAX_VOTER_OUTAGE: Duration = Duration::from_mins(30);

/// The longest sleep that a device asks for if a rebuild may need it. Only an app that is exempt from Doze gets it.
const HOLDER_INTERVAL: Duration = Duration::from_secs(60);
const MAX_INTERVAL: Duration = Duration::from_mins(15);
const MIN_OUTAGE_INTERVAL: Duration = Duration::from_secs(10);
/// During an outage, a device sleeps for the outage's length so far divided by this value.
const OUTAGE_BACKOFF_DIVISOR: u32 = 16;

#[derive(Debug, Default)]
pub struct PowerPolicy {
    /// The last status while the network was open.
    status: DeviceStatus,
    has_fragments: bool,
    observed_at: Instant,
    /// When the round began, or the device last gained or lost a serving server.
    phase_start_time: Instant,
    last_activity_time: Instant,
    outage_start_time: Option<Instant>,
    /// The verified bytes of the restore, and when they last changed.
    restore_progress: Option<(u64, Instant)>,
    /// The share by which the next sleep is shortened, so that devices do not wake together.
    jitter: f64,
    is_round_due: bool,
    /// Whether the last long sleep ended much later than requested.
    is_restricted: bool,
    /// When the app last left the foreground.
    last_use_time: Option<Instant>,
}

impl PowerPolicy {
    /// Called when the device opens, wakes or joins a network.
    pub fn start_round(&mut self, now: Instant, rng: &mut impl Rng) {
        let requested_time = self.get_next_run_time();
        if now >= requested_time && (!self.is_round_due || now - requested_time > MAX_WAKE_UP_DELAY) {
            self.is_restricted = now - requested_time > MAX_WAKE_UP_DELAY;
        }
        (self.phase_start_time, self.last_activity_time) = (now, now);
        (self.jitter, self.is_round_due) = (rng.random_range(0.0..0.2), false);
    }

    /// Called when the host closes the network in the middle of the device's work.
    pub fn interrupt_work(&mut self) {
        self.is_round_due = self.status.is_voter || self.has_pending_writes();
    }

    /// Called when the app leaves the foreground.
    pub fn end_use(&mut self, now: Instant) {
        self.last_use_time = Some(now);
        self.interrupt_work();
    }

    pub fn observe_input(&mut self, now: Instant, input: &Input) {
        if let Input::Message { message: ServerMessage::Fenced { body, .. }, .. } = input
            && !matches!(body, ServerBody::Acceptor(_) | ServerBody::Client(ClientReply::Notice(_)))
        {
            self.last_activity_time = now;
        }
    }

    /// Records that a large message was in transit at `time`. The server says nothing until all of it has arrived.
    pub fn observe_transfer(&mut self, time: Instant) {
        self.last_activity_time = self.last_activity_time.max(time);
    }

    pub fn observe_status(&mut self, now: Instant, status: DeviceStatus, has_fragments: bool, is_network_open: bool) {
        let has_new_write = status.pending_write_count > self.status.pending_write_count;
        if !is_network_open {
            self.is_round_due |= has_new_write && self.outage_start_time.is_none();
            self.status.pending_write_count = status.pending_write_count;
            return;
        }
        if has_new_write {
            self.last_activity_time = now;
        }
        let is_serving = status.site_state == Some(SiteState::Serving);
        if is_serving == self.outage_start_time.is_some() {
            (self.phase_start_time, self.outage_start_time) = (now, (!is_serving).then_some(now));
            self.restore_progress = None;
        }
        if let Some(SiteState::Restoring(progress)) = status.site_state
            && self.restore_progress.is_none_or(|(verified_bytes, _)| verified_bytes != progress.verified_bytes)
        {
            self.restore_progress = Some((progress.verified_bytes, now));
        }
        (self.status, self.has_fragments, self.observed_at) = (status, has_fragments, now);
    }

    /// Returns the time until which the device should stay awake, unless more work arrives.
    pub fn get_sleep_time(&self) -> Instant {
        let (start_time, activity_time) = (self.phase_start_time, self.last_activity_time.max(self.phase_start_time));
        let Some(outage_start_time) = self.outage_start_time else {
            return if self.has_pending_writes() {
                activity_time + MAX_SERVING_DURATION
            } else if self.status.is_voter {
                // The server may need this vote to replace the voters that sleep.
                start_time + MAX_SERVING_DURATION
            } else {
                (activity_time + IDLE_TIMEOUT).min(start_time + MAX_SERVING_DURATION)
            };
        };
        let waits_for_voters = self.status.is_voter && start_time - outage_start_time < MAX_VOTER_OUTAGE;
        let search_end = start_time + if waits_for_voters { VOTER_WAIT_DURATION } else { SEARCH_DURATION };
        let last_use_time = self.last_use_time.filter(|_| self.status.is_voter && self.is_restricted);
        let search_end = last_use_time.map_or(search_end, |time| search_end.max(time + RESTRICTED_VOTER_WAIT_DURATION));
        let progress = self.restore_progress.filter(|_| self.is_needed_by_site());
        progress.map_or(search_end, |(_, changed_at)| search_end.max(changed_at + RESTORE_PROGRESS_TIMEOUT))
    }

    pub fn get_next_run_time(&self) -> Instant {
        let max_interval = if self.is_needed_by_site() { HOLDER_INTERVAL } else { MAX_INTERVAL };
        let interval = match self.outage_start_time {
            _ if self.is_round_due => Duration::ZERO,
            Some(start_time) => {
                ((self.observed_at - start_time) / OUTAGE_BACKOFF_DIVISOR).clamp(MIN_OUTAGE_INTERVAL, max_interval)
            }
            None => max_interval,
        };
        self.observed_at + interval.mul_f64(1.0 - self.jitter)
    }

    fn has_pending_writes(&self) -> bool {
        self.status.pending_write_count + self.status.background_upload_count > 0 && !self.status.is_revoked
    }

    fn is_needed_by_site(&self) -> bool {
        self.has_fragments || self.status.is_voter || self.has_pending_writes()
    }
}

#[cfg(test)]
mod tests {
    use pallas_wire::client_message::RestoreProgress;
    use rand::SeedableRng;

    use super::*;

    fn create_time(seconds: u64) -> Instant {
        Instant(Duration::from_secs(seconds))
    }

    /// Returns the whole seconds for which a holder stays awake and then asleep, if it wakes and finds `site_state`.
    fn run_round(policy: &mut PowerPolicy, seconds: u64, site_state: Option<SiteState>) -> (u64, u64) {
        let now = create_time(seconds);
        policy.start_round(now, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
        policy.jitter = 0.0;
        for site_state in [None, site_state] {
            policy.observe_status(now, DeviceStatus { site_state, ..DeviceStatus::default() }, true, true);
        }
        ((policy.get_sleep_time() - now).as_secs(), (policy.get_next_run_time() - now).as_secs())
    }

    #[test]
    fn an_outage_or_a_server_without_a_quorum_shortens_the_sleep_at_first() {
        for site_state in [None, Some(SiteState::NoQuorum)] {
            let mut policy = PowerPolicy::default();
            assert_eq!(run_round(&mut policy, 0, Some(SiteState::Serving)), (0, 60));
            assert_eq!(run_round(&mut policy, 60, site_state), (5, 10));
            assert_eq!(run_round(&mut policy, 3600, site_state), (5, 60));
        }
    }

    #[test]
    fn a_voter_under_doze_waits_for_a_quorum_after_each_use() {
        for (sleep_seconds, expected_seconds) in [(60, 5), (7200, 1800)] {
            let mut policy = PowerPolicy::default();
            for seconds in [0, 3600, 3600 + sleep_seconds] {
                run_round(&mut policy, seconds, Some(SiteState::NoQuorum));
            }
            let now = create_time(3600 + sleep_seconds);
            policy.observe_status(now, DeviceStatus { is_voter: true, ..DeviceStatus::default() }, true, true);
            policy.end_use(now);
            policy.start_round(now, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
            assert_eq!((policy.get_sleep_time() - now).as_secs(), expected_seconds);
        }
    }

    #[test]
    fn only_a_restore_that_makes_progress_keeps_a_holder_awake() {
        let mut policy = PowerPolicy::default();
        for (seconds, verified_bytes, expected_seconds) in [(0, 0, 60), (100, 0, 5), (200, 1, 60)] {
            let progress = RestoreProgress { verified_bytes, ..RestoreProgress::default() };
            assert_eq!(run_round(&mut policy, seconds, Some(SiteState::Restoring(progress))).0, expected_seconds);
        }
    }

    #[test]
    fn a_round_outlasts_the_transfer_of_a_pending_write() {
        let mut policy = PowerPolicy::default();
        let status =
            DeviceStatus { pending_write_count: 1, site_state: Some(SiteState::Serving), ..DeviceStatus::default() };
        policy.observe_status(create_time(0), status, true, true);
        policy.observe_transfer(create_time(9));
        assert_eq!(policy.get_sleep_time(), create_time(9) + MAX_SERVING_DURATION);
    }

    #[test]
    fn a_write_between_rounds_makes_the_next_round_due() {
        let mut policy = PowerPolicy::default();
        run_round(&mut policy, 0, Some(SiteState::Serving));
        let status = DeviceStatus { pending_write_count: 1, ..DeviceStatus::default() };
        policy.observe_status(create_time(5), status, true, false);
        assert!(policy.get_next_run_time() <= create_time(5));
    }
}
