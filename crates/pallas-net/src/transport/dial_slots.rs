//! Slots for the handshake of a slow device among hidden stations, each of whose two flights is a long packet.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pallas_wire::access_point::CellId;
use pallas_wire::airtime::ByteCost;
use quinn::udp::Transmit;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::exchange::ExchangeQueue;
use super::gate::{DeviceTime, Gate, compute_slot_delay};
use super::peer_clock::PeerClock;
use super::shared_socket::SharedSocket;
use super::slot::SlotRequest;
use super::slot_calendar::SlotDemand;

/// The server does not know the device's round trip yet.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(110);
/// Anybody can send a dial request, so such slots delay those of connected devices by at most this time.
const MAX_DIAL_DELAY: Duration = Duration::from_secs(2);
/// The bytes of the first flight, and the number of datagrams in each. Later ones are retransmissions.
const FLIGHT_BYTES: usize = 1_200;
const FLIGHT_DATAGRAM_COUNTS: [u32; 2] = [1, 2];
const MAX_DATAGRAM_AIRTIME: Duration = Duration::from_millis(12);

/// What release 0.5 appends to a dial request and to its grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DialFields {
    Request { had_hidden_stations: bool, slot: Option<SlotRequest> },
    Slots([DeviceTime; 2]),
}

impl DialFields {
    /// `is_retry` says that an earlier handshake has timed out, which is all that an unmeasured device knows.
    pub fn create_request(socket: &SharedSocket, clock_ms: u16, is_retry: bool) -> Self {
        let (link_state, mut gate) = (socket.link_state.lock(), Gate::new(Instant::now()));
        gate.cost = link_state.own_cost;
        let slot = SlotRequest::new(clock_ms, gate.estimate_airtime(FLIGHT_BYTES));
        let slot = gate.cost.map_or(is_retry, ByteCost::is_slow).then_some(slot);
        Self::Request { had_hidden_stations: link_state.had_hidden_stations, slot }
    }

    /// Returns whether the device should wait for a grant even if it is the only one that dials.
    pub fn expects_slots(self) -> bool {
        matches!(self, Self::Request { had_hidden_stations: true, slot: Some(_) })
    }

    /// On a server, records the hint of a request, and returns its request for slots if the site has them.
    pub fn record_request(self, socket: &SharedSocket) -> Option<SlotRequest> {
        let Self::Request { had_hidden_stations, slot } = self else { return None };
        let mut link_state = socket.link_state.lock();
        // An idle device may remember a verdict that has long ended, so the others outvote it.
        link_state.hidden_hint_count =
            link_state.hidden_hint_count.saturating_add_signed(if had_hidden_stations { 1 } else { -1 });
        slot.filter(|_| link_state.policy.frame.is_some() && !link_state.policy.spacing.is_zero())
    }

    /// Returns the fields of the grant for `request`, unless the calendar is full.
    pub fn allocate_slots(socket: &SharedSocket, request: SlotRequest) -> Option<Self> {
        let (now, mut link_state) = (Instant::now(), socket.link_state.lock());
        let mut clock = PeerClock::new(now);
        clock.record_arrival(now, Duration::from_millis(u16::from_le_bytes(request.sent_at).into()));
        let mut allocate_slot = |time, datagram_count| {
            let airtime = request.get_airtime().min(MAX_DATAGRAM_AIRTIME) * datagram_count;
            let demand = SlotDemand { airtime, is_slow: true, is_urgent: false, max_delay: MAX_DIAL_DELAY };
            link_state.allocate_slot(time + MAX_ROUND_TRIP, CellId::Unknown, demand)
        };
        let first_start = allocate_slot(now, FLIGHT_DATAGRAM_COUNTS[0])?;
        let second_start = allocate_slot(first_start, FLIGHT_DATAGRAM_COUNTS[1])?;
        Some(Self::Slots([clock.convert_time(first_start)?, clock.convert_time(second_start)?]))
    }

    /// Returns the starts of the granted slots, unless one has passed. `clock_ms` is the clock of the request.
    pub fn get_slot_starts(self, clock_ms: u16) -> Option<[Instant; 2]> {
        let Self::Slots(starts) = self else { return None };
        let [first, second] = starts.map(|start| Some(Instant::now() + compute_slot_delay(clock_ms, start)?));
        Some([first?, second?])
    }
}

/// Holds the datagrams to a server until it is dropped.
pub struct HandshakeGate<'a> {
    socket: &'a SharedSocket,
    server: SocketAddr,
    queue: Arc<ExchangeQueue>,
}

impl<'a> HandshakeGate<'a> {
    pub fn new(socket: &'a SharedSocket, server: SocketAddr) -> Self {
        let queue = Arc::new(ExchangeQueue::new(Instant::now(), false));
        queue.gate.lock().holds_datagrams = true;
        socket.router.add_gate(server, queue.clone());
        Self { socket, server, queue }
    }

    /// Sends the first flight as soon as QUIC has made it, and the second at `second_start`.
    pub async fn send_flights(self, second_start: Instant) {
        let _ = tokio::time::timeout_at(second_start, self.queue.changed.notified()).await;
        self.send_flight(FLIGHT_DATAGRAM_COUNTS[0]);
        tokio::time::sleep_until(second_start).await;
        self.send_flight(FLIGHT_DATAGRAM_COUNTS[1]);
    }

    fn send_flight(&self, datagram_count: u32) {
        for contents in (0..datagram_count).map_while(|_| self.queue.take_held_datagram(|_| true)) {
            let transmit =
                Transmit { destination: self.server, ecn: None, contents: &contents, segment_size: None, src_ip: None };
            // QUIC repeats a datagram that is lost.
            let _ = self.socket.send_now(&transmit);
        }
    }
}

impl Drop for HandshakeGate<'_> {
    fn drop(&mut self) {
        self.socket.router.remove_gate(self.server, &self.queue);
    }
}
