//! Decides which beacons a device answers with a handshake. It does no I/O and reads no clock.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tokio::time::Instant;

use crate::rate_limit::RateLimiter;

/// QUIC doubles its retransmission timeout after each loss, so a new handshake beats waiting for an unlucky one.
/// The timeout doubles with each failure, so that a slow link still connects.
pub const FIRST_CONNECT_TIMEOUT: Duration = Duration::from_millis(1200);
const MAX_CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that ends sooner counts as a failure: the server may be refusing this device.
const STABLE_CONNECTION_DURATION: Duration = Duration::from_secs(3);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// Bounds the handshakes that forged beacons can cause, together with the rate limit for each IP address.
const MAX_SERVERS: usize = 32;
const DIAL_BURST: u32 = 16;
const DIAL_REFILL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq, Eq)]
pub enum BeaconAction {
    Ignore,
    Dial {
        timeout: Duration,
    },
    /// The server at a connected address claims to have restarted. A keep-alive finds out whether that is true.
    SendKeepAlive,
}

#[derive(Clone, Copy, Debug)]
pub enum DialOutcome {
    TimedOut,
    /// The connection ended after `duration`.
    Closed {
        duration: Duration,
    },
}

impl DialOutcome {
    pub const REFUSED: Self = Self::Closed { duration: Duration::ZERO };
}

#[derive(Clone, Copy)]
struct Server {
    instance_id: u32,
    /// Whether a handshake or connection is in progress.
    is_active: bool,
    failure_count: u32,
    retry_time: Instant,
}

pub struct DialSchedule {
    servers: HashMap<SocketAddr, Server>,
    limiter: RateLimiter<IpAddr>,
}

impl DialSchedule {
    pub fn new() -> Self {
        Self { servers: HashMap::new(), limiter: RateLimiter::new(DIAL_BURST, DIAL_REFILL_INTERVAL) }
    }

    pub fn handle_beacon(&mut self, now: Instant, address: SocketAddr, instance_id: u32) -> BeaconAction {
        if self.servers.len() >= MAX_SERVERS && !self.servers.contains_key(&address) {
            self.servers.retain(|_, server| server.is_active);
            if self.servers.len() >= MAX_SERVERS {
                return BeaconAction::Ignore;
            }
        }
        let new_server = Server { instance_id, is_active: false, failure_count: 0, retry_time: now };
        let server = self.servers.entry(address).or_insert(new_server);
        let has_restarted = server.instance_id != instance_id;
        let is_due = has_restarted || (!server.is_active && now >= server.retry_time);
        if !is_due || !self.limiter.try_acquire(now.into_std(), address.ip()) {
            return BeaconAction::Ignore;
        }
        if has_restarted {
            *server = Server { is_active: server.is_active, ..new_server };
        }
        if std::mem::replace(&mut server.is_active, true) {
            return BeaconAction::SendKeepAlive;
        }
        BeaconAction::Dial {
            timeout: compute_backoff(FIRST_CONNECT_TIMEOUT, MAX_CONNECT_TIMEOUT, server.failure_count),
        }
    }

    pub fn reset_backoffs(&mut self) {
        self.servers.retain(|_, server| server.is_active);
        self.servers.values_mut().for_each(|server| server.failure_count = 0);
    }

    pub fn handle_outcome(&mut self, now: Instant, address: SocketAddr, outcome: DialOutcome) {
        let Some(server) = self.servers.get_mut(&address) else { return };
        server.is_active = false;
        match outcome {
            DialOutcome::Closed { duration } if duration >= STABLE_CONNECTION_DURATION => server.failure_count = 0,
            DialOutcome::Closed { .. } => {
                server.retry_time = now + compute_backoff(FIRST_RETRY_DELAY, MAX_RETRY_DELAY, server.failure_count);
                server.failure_count += 1;
            }
            DialOutcome::TimedOut => server.failure_count += 1,
        }
    }
}

fn compute_backoff(first: Duration, maximum: Duration, failure_count: u32) -> Duration {
    maximum.min(first.saturating_mul(2u32.saturating_pow(failure_count)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
    const FIRST_DIAL: BeaconAction = BeaconAction::Dial { timeout: FIRST_CONNECT_TIMEOUT };

    #[test]
    fn timeout_is_retried_at_once_with_a_longer_timeout() {
        let (mut schedule, now) = (DialSchedule::new(), Instant::now());
        assert_eq!(schedule.handle_beacon(now, ADDRESS, 1), FIRST_DIAL);
        assert_eq!(schedule.handle_beacon(now, ADDRESS, 1), BeaconAction::Ignore);
        schedule.handle_outcome(now, ADDRESS, DialOutcome::TimedOut);
        assert_eq!(schedule.handle_beacon(now, ADDRESS, 1), BeaconAction::Dial { timeout: 2 * FIRST_CONNECT_TIMEOUT });
    }

    #[test]
    fn refusal_delays_the_next_dial_until_the_server_restarts() {
        let (mut schedule, now) = (DialSchedule::new(), Instant::now());
        schedule.handle_beacon(now, ADDRESS, 1);
        schedule.handle_outcome(now, ADDRESS, DialOutcome::Closed { duration: Duration::ZERO });
        assert_eq!(schedule.handle_beacon(now, ADDRESS, 1), BeaconAction::Ignore);
        assert_eq!(schedule.handle_beacon(now, ADDRESS, 2), FIRST_DIAL);
        assert_eq!(schedule.handle_beacon(now, ADDRESS, 3), BeaconAction::SendKeepAlive);
    }

    #[test]
    fn beacons_from_many_ports_of_one_host_do_not_displace_another_host() {
        let (mut schedule, now) = (DialSchedule::new(), Instant::now());
        let actions = (0..1000).map(|port| schedule.handle_beacon(now, ([127, 0, 0, 2], port).into(), 1));
        assert_eq!(actions.filter(|action| *action == FIRST_DIAL).count(), DIAL_BURST as usize);
        assert_eq!(schedule.handle_beacon(now, ADDRESS, 1), FIRST_DIAL);
    }
}
