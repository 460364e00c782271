//! Slots for the two flights of a handshake among hidden stations. Those of a slow device are long packets, and during
//! a pull no packet arrives outside a slot or a window.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pallas_wire::access_point::CellId;
use pallas_wire::airtime::ByteCost;
use quinn::udp::Transmit;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::exchange::ExchangeQueue;
use super::gate::{DeviceTime, Gate, GateAdvice, compute_slot_delay};
use super::link_state::LinkState;
use super::peer_clock::PeerClock;
use super::shared_socket::SharedSocket;
use super::slot::SlotRequest;
use super::slot_calendar::SlotDemand;

/// The server does not know the device's round trip yet.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(110);
/// The server computes its flight, and that waits for the channel, within this time.
const SERVER_FLIGHT_TIME: Duration = Duration::from_millis(100);
/// Anybody can send a dial request, so such slots delay those of connected devices by at most this time.
const MAX_DIAL_DELAY: Duration = Duration::from_secs(2);
/// The usual bytes of a flight, and the most datagrams in each. Later ones are retransmissions.
const FLIGHT_BYTES: usize = 1_200;
const FLIGHT_DATAGRAM_COUNTS: [u32; 2] = [1, 2];
const MAX_DATAGRAM_AIRTIME: Duration = Duration::from_millis(12);

/// What release 0.5 appends to a dial request and to its grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DialFields {
    Request {
        had_hidden_stations: bool,
        is_slow: bool,
        slot: SlotRequest,
    },
    /// The advice holds for the connection until the server knows its clock.
    Slots([DeviceTime; 2], GateAdvice),
    /// The server has queued the request, and will grant it without a further one.
    Queued(GateAdvice),
}

fn create_clock(request: SlotRequest, arrival_time: Instant) -> PeerClock {
    let mut clock = PeerClock::new(arrival_time);
    clock.record_arrival(arrival_time, Duration::from_millis(u16::from_le_bytes(request.sent_at).into()));
    clock
}

impl DialFields {
    /// `is_retry` says that an earlier handshake has timed out, which is all that an unmeasured device knows.
    pub fn create_request(socket: &SharedSocket, clock_ms: u16, is_retry: bool) -> Self {
        let (link_state, mut gate) = (socket.link_state.lock(), Gate::new(Instant::now()));
        gate.cost = link_state.own_cost;
        let slot = SlotRequest::new(clock_ms, gate.estimate_airtime(FLIGHT_BYTES));
        let is_slow = gate.cost.map_or(is_retry || link_state.had_hidden_stations, ByteCost::is_slow);
        Self::Request { had_hidden_stations: link_state.had_hidden_stations, is_slow, slot }
    }

    /// Returns whether the device should wait for a grant even if it is the only one that dials.
    pub fn expects_slots(self) -> bool {
        matches!(self, Self::Request { had_hidden_stations: true, is_slow: true, .. })
    }

    /// On a server, records the hint of a request, and returns its request for slots if it needs them.
    pub fn record_request(self, socket: &SharedSocket) -> Option<SlotRequest> {
        let Self::Request { had_hidden_stations, is_slow, slot } = self else { return None };
        let mut link_state = socket.link_state.lock();
        // An idle device may remember a verdict that has long ended, so the others outvote it.
        link_state.hidden_hint_count =
            link_state.hidden_hint_count.saturating_add_signed(if had_hidden_stations { 1 } else { -1 });
        let needs_slots = is_slow || link_state.get_restore_frame().is_some();
        Some(slot).filter(|_| needs_slots && link_state.has_hidden_frames())
    }

    /// Returns the fields of the grant for `request`, unless the calendar is full or the site has no frames.
    pub fn allocate_slots(link_state: &mut LinkState, request: SlotRequest, arrival_time: Instant) -> Option<Self> {
        let (now, clock) = (Instant::now(), create_clock(request, arrival_time));
        let mut allocate_slot = |time| {
            let airtime = request.get_airtime().min(MAX_DATAGRAM_AIRTIME);
            let demand = SlotDemand { airtime, is_slow: true, is_urgent: false, max_delay: MAX_DIAL_DELAY };
            link_state.allocate_slot(time + MAX_ROUND_TRIP, CellId::Unknown, demand)
        };
        let first_start = allocate_slot(now)?;
        let second_start = allocate_slot(first_start + SERVER_FLIGHT_TIME)?;
        let advice = link_state.create_common_advice(now, CellId::Unknown, &clock, None);
        Some(Self::Slots([clock.convert_time(first_start)?, clock.convert_time(second_start)?], advice))
    }

    pub fn create_queued(link_state: &mut LinkState, request: SlotRequest, arrival_time: Instant) -> Self {
        let clock = create_clock(request, arrival_time);
        Self::Queued(link_state.create_common_advice(Instant::now(), CellId::Unknown, &clock, None))
    }

    /// On a device, keeps the advice of an answer. Returns the starts of its slots, unless one has passed. `clock_ms` is
    /// the clock of the request.
    pub fn apply_answer(self, socket: &SharedSocket, clock_ms: u16) -> Option<[Instant; 2]> {
        let (Self::Slots(_, advice) | Self::Queued(advice)) = self else { return None };
        let mut gate = Gate::new(Instant::now());
        gate.apply_advice(Instant::now(), clock_ms, advice);
        socket.link_state.lock().dial_gate = Some((gate, Instant::now()));
        let Self::Slots(starts, _) = self else { return None };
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

    /// Sends the first flight as soon as QUIC has made it, and the second at `second_start`. Returns `None` unless the
    /// server has answered by then, because a retransmission would have no slot.
    pub async fn send_flights<T>(&self, second_start: Instant, connecting: impl Future<Output = T>) -> Option<T> {
        let _ = tokio::time::timeout_at(second_start, self.queue.changed.notified()).await;
        self.send_flight(FLIGHT_DATAGRAM_COUNTS[0]);
        let result = tokio::time::timeout_at(second_start, connecting).await.ok();
        tokio::time::sleep_until(second_start).await;
        result.inspect(|_| self.send_flight(FLIGHT_DATAGRAM_COUNTS[1]))
    }

    /// Holds the datagrams with which QUIC closes an abandoned handshake, which are as long as its first flight.
    pub async fn discard_datagrams(self) {
        tokio::time::sleep(MAX_ROUND_TRIP).await;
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
