//! Keep-alives, and the detection of a peer that stopped answering.
//!
//! QUIC's idle timeout must exceed the keep-alive interval, which is long to spare batteries and airtime. A peer that
//! leaves packets unanswered is therefore detected separately, and much sooner.

use std::time::Duration;

use bytes::Bytes;
use quinn::Connection;

/// How often [`Liveness::check`] is called. Time is counted in calls, so a paused process does not blame its peers.
pub const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Exceeds the longest keep-alive interval, which [`MAX_KEEP_ALIVE_FACTOR`] sets.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(80);

/// With its retransmissions on a lossy link, an idle device still averages less than one packet in 20 s.
const KEEP_ALIVE_CHECKS: usize = 25;
const MAX_ADVANCE_CHECKS: usize = 18;
/// Multiplies the keep-alive interval of a connection other than the certified one, so that a standby adds little traffic.
pub const MAX_KEEP_ALIVE_FACTOR: usize = 3;
/// The same for the certified one, until the beacons of its server pause for the timeout.
pub const BEACON_KEEP_ALIVE_FACTOR: usize = 2;
pub const BEACON_TIMEOUT: Duration = Duration::from_secs(4);
const UNRESPONSIVE_CHECKS: usize = 4;
/// Among hidden stations a packet may wait for seconds, and a needless handshake costs more than a late detection.
const HIDDEN_UNRESPONSIVE_CHECKS: usize = 12;
/// A lone acknowledgement needs no answer. This many unanswered packets imply retransmissions.
const RETRANSMISSION_PACKETS: u64 = 3;

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Alive,
    KeepAliveDue,
    Unresponsive,
}

/// The packet counts of a connection since its start.
#[derive(Clone, Copy, Default)]
pub struct PacketCounts {
    pub sent: u64,
    pub received: u64,
}

#[derive(Default)]
pub struct Liveness {
    /// The counts at the last check that found a newly received packet.
    last_contact: PacketCounts,
    silent_checks: usize,
    unanswered_checks: usize,
    /// By how many checks the first keep-alive is early.
    advance_checks: usize,
    pub has_hidden_stations: bool,
}

impl Liveness {
    /// A site connects within seconds, and its keep-alives must not all meet.
    pub fn with_random_phase() -> Self {
        Self { advance_checks: rand::random_range(0..MAX_ADVANCE_CHECKS), ..Self::default() }
    }

    /// Records that a packet of the exchange has arrived. QUIC's own may be lost to an overload.
    pub fn record_exchange_contact(&mut self) {
        self.unanswered_checks = 0;
    }

    pub fn check(&mut self, counts: PacketCounts, interval_factor: usize) -> Verdict {
        if counts.received != self.last_contact.received {
            *self = Self { last_contact: counts, advance_checks: self.advance_checks, ..Self::default() };
            return Verdict::Alive;
        }
        let unanswered_packets = counts.sent - self.last_contact.sent;
        self.silent_checks += 1;
        self.unanswered_checks += usize::from(unanswered_packets > 1);
        let max_checks = if self.has_hidden_stations { HIDDEN_UNRESPONSIVE_CHECKS } else { UNRESPONSIVE_CHECKS };
        if self.unanswered_checks >= max_checks && unanswered_packets >= RETRANSMISSION_PACKETS {
            Verdict::Unresponsive
        } else if self.silent_checks + self.advance_checks
            >= KEEP_ALIVE_CHECKS * interval_factor.clamp(1, MAX_KEEP_ALIVE_FACTOR)
        {
            (self.silent_checks, self.advance_checks) = (0, 0);
            Verdict::KeepAliveDue
        } else {
            Verdict::Alive
        }
    }
}

/// An empty datagram is the smallest packet that the peer must acknowledge.
pub fn send_keep_alive(connection: &Connection) {
    // Sending fails only if the connection has ended, which its task reports.
    let _ = connection.send_datagram(Bytes::new());
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first verdict other than `Alive`, and the number of seconds after the last contact.
    fn find_verdict(connection_count: usize, count_sent_packets: impl Fn(u64) -> u64) -> (Verdict, u64) {
        let mut liveness = Liveness::default();
        let check_at = |second| {
            let counts = PacketCounts { sent: count_sent_packets(second), received: 1 };
            (liveness.check(counts, connection_count), second)
        };
        (0..).map(check_at).find(|(verdict, _)| *verdict != Verdict::Alive).unwrap()
    }

    #[test]
    fn idle_device_sends_at_most_one_packet_in_20_seconds_and_stays_connected() {
        for connection_count in 1..=MAX_KEEP_ALIVE_FACTOR {
            let (verdict, seconds) = find_verdict(connection_count, |_| 0);
            assert_eq!(verdict, Verdict::KeepAliveDue);
            assert!((20 * connection_count as u64..IDLE_TIMEOUT.as_secs()).contains(&seconds), "{seconds}");
        }
    }

    #[test]
    fn unanswered_retransmissions_end_the_connection() {
        assert_eq!(find_verdict(1, |second| 2 * second), (Verdict::Unresponsive, 4));
    }

    #[test]
    fn delayed_acknowledgement_needs_no_answer() {
        assert_eq!(find_verdict(1, |second| second.min(1)).0, Verdict::KeepAliveDue);
    }
}
