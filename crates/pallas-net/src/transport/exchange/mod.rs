//! Carries a connection's small messages beside QUIC, at two channel accesses for a request and its reply.
//!
//! QUIC acknowledges both, and on Wi-Fi an acknowledgement takes as much airtime as 1,400 bytes of data.
//! journal/small-messages.md has the measurements. The task of an exchange also runs the connection's bursts and gate.

mod datagram;
mod history;
mod queue;
mod rates;
mod reliability;
mod retry_timer;
mod slots;
#[cfg(test)]
mod tests;
mod transmission;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pallas_wire::airtime::{BurstProgress, CostSample};
use parking_lot::Mutex;
use quinn::Connection;
use tokio::time::Instant;

use self::datagram::{DatagramLink, Incoming, ReceivedDatagram, Trailer};
use self::history::History;
pub use self::queue::ExchangeQueue;
use self::queue::{MessageGroup, split_group};
use self::reliability::{Channel, Packet, WindowViolation};
use self::retry_timer::RetryTimer;
use super::burst::{BurstFailure, BurstReceiver, BurstSender};
use super::gate::{Access, Departure, GateAdvice, GatePacket};
use super::peer_clock::PeerClock;
use super::rate_probe::{DeviceRate, RateMeter};
use super::shared_socket::SharedSocket;
use super::slot_calendar::SlotDemand;
use super::{NetworkStatistics, QueueMonitor};

/// One step receives at most this many datagrams, which is more than an aggregate frame has.
const MAX_DATAGRAMS_PER_STEP: usize = 128;
const MAX_RETRY_COUNT: u32 = 16;
/// A device asks for slots in vain if the second flight of its handshake is lost.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
const CONTACT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum ExchangeFailure {
    #[error(transparent)]
    Window(#[from] WindowViolation),
    #[error(transparent)]
    Burst(#[from] BurstFailure),
    #[error("a message cannot be decompressed")]
    CorruptMessage,
    #[error("at least {MAX_RETRY_COUNT} retries in a row are unanswered")]
    Unanswered,
    #[error("the server has not confirmed the handshake within {CONFIRMATION_TIMEOUT:?}")]
    Unconfirmed,
    #[error("the packet numbers are used up")]
    PacketNumbersExhausted,
}

/// The state of one side, without I/O.
#[derive(Default)]
struct Session {
    channel: Channel,
    history: History,
}

impl Session {
    /// Returns the size of `group` after compression.
    fn send_group(&mut self, now: Instant, group: &MessageGroup) -> usize {
        let encoded = self.history.encode_message(&group.bytes, group.is_compressible && !group.role.is_unordered);
        self.channel.send_message(now, encoded.clone(), group.role);
        self.history.record_sent(self.channel.sent_count());
        encoded.len()
    }

    fn receive_packet(&mut self, now: Instant, packet: Packet) -> Result<Vec<Bytes>, ExchangeFailure> {
        let encoded = self.channel.receive_packet(now, packet)?;
        let messages: Option<_> = encoded.iter().map(|encoded| self.history.decode_message(encoded)).collect();
        self.history.record_stable(self.channel.get_stable_count().unwrap_or_default());
        messages.ok_or(ExchangeFailure::CorruptMessage)
    }
}

/// What one step has received.
#[derive(Default)]
pub struct Arrivals {
    pub messages: Vec<Bytes>,
    pub progress: Option<BurstProgress>,
    pub cost_sample: Option<CostSample>,
    /// Whether the server must learn of a packet even without a message: it reports another cost, or shows that the
    /// device tries to send.
    pub has_news: bool,
}

pub struct Exchange {
    link: DatagramLink,
    session: Session,
    opened_at: Instant,
    /// The peer's address when the connection opened. A device may move to another.
    gate_address: SocketAddr,
    pub queue: Arc<ExchangeQueue>,
    /// Whether this is a server whose device obeys its advice.
    sends_advice: bool,
    peer_clock: PeerClock,
    reply_slot: Option<Instant>,
    /// On a server, the start and the demand of the device's last slot for long packets.
    granted_slot: Option<(Instant, SlotDemand)>,
    /// The server's and the device's side of rate probes.
    rate: DeviceRate,
    rate_meter: RateMeter,
    burst_sender: BurstSender,
    burst_receiver: BurstReceiver,
    /// When to continue a burst that has filled the socket's buffer.
    burst_resume_time: Instant,
    /// Since when the first outgoing packet of the channel has waited at the gate.
    waiting_since: Option<Instant>,
    /// Whether a datagram of QUIC or discovery passes the gate before the next packet of the channel.
    prefers_held_datagram: bool,
    next_datagram_time: Instant,
    /// On a device, its requests for a slot since the last packet of the server.
    unanswered_request_count: u32,
    /// On a server, when the state machine has last learned that the device is in contact.
    last_contact_time: Instant,
    sent_counts: NetworkStatistics,
}

impl Exchange {
    /// Returns `None` if `connection` must be replaced. `has_gate` says that both sides have release 0.5 or later.
    pub fn open(socket: Arc<SharedSocket>, connection: &Connection, has_gate: bool) -> Option<Self> {
        let (mut session, now, is_server) = (Session::default(), Instant::now(), connection.side().is_server());
        session.channel.timer = RetryTimer::new(connection.min_rtt());
        session.channel.service_time = socket.service_time.clone();
        let queue = Arc::new(ExchangeQueue::new(now, has_gate && !is_server));
        queue.min_round_trip.lock().record_sample(Default::default(), connection.min_rtt());
        if queue.is_gated {
            *queue.gate.lock() = socket.link_state.lock().get_dial_gate();
        }
        let link = DatagramLink::open(socket.clone(), connection.clone())?;
        socket.router.add_gate(connection.remote_address(), queue.clone());
        Some(Self {
            link,
            session,
            opened_at: now,
            gate_address: connection.remote_address(),
            queue,
            sends_advice: has_gate && is_server,
            peer_clock: PeerClock::new(now),
            reply_slot: None,
            granted_slot: None,
            rate: DeviceRate::new(now),
            rate_meter: RateMeter::default(),
            burst_sender: BurstSender::default(),
            burst_receiver: BurstReceiver::default(),
            burst_resume_time: now,
            waiting_since: None,
            prefers_held_datagram: true,
            next_datagram_time: now,
            unanswered_request_count: 0,
            last_contact_time: now,
            sent_counts: NetworkStatistics::default(),
        })
    }

    /// Waits for datagrams, a queued message or a timeout, and then sends what is due.
    pub async fn run_step(
        &mut self,
        statistics: &Mutex<NetworkStatistics>,
        monitor: &QueueMonitor,
    ) -> Result<Arrivals, ExchangeFailure> {
        let (mut arrivals, deadline) = (Arrivals::default(), self.next_deadline(Instant::now()));
        let previous_cost = self.rate.cost;
        tokio::select! {
            biased;
            first = self.link.receive_packet() => {
                self.handle_packet(first, &mut arrivals, statistics, monitor)?;
                for _ in 1..MAX_DATAGRAMS_PER_STEP {
                    let Some(incoming) = self.link.try_receive_packet() else { break };
                    self.handle_packet(incoming, &mut arrivals, statistics, monitor)?;
                }
            }
            () = self.queue.changed.notified() => {}
            () = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {}
        }
        self.session.channel.timer.queue_delay = monitor.get_delay(Instant::now());
        self.send_due_packets(Instant::now())?;
        self.collect_bursts(&mut arrivals)?;
        arrivals.has_news |= self.rate.cost != previous_cost;
        let (mut statistics, sent) = (statistics.lock(), std::mem::take(&mut self.sent_counts));
        statistics.sent_packets += sent.sent_packets;
        statistics.sent_message_bytes += sent.sent_message_bytes;
        Ok(arrivals)
    }

    fn handle_packet(
        &mut self,
        ReceivedDatagram { incoming, arrival_time: now, byte_count, lost_count }: ReceivedDatagram,
        arrivals: &mut Arrivals,
        statistics: &Mutex<NetworkStatistics>,
        monitor: &QueueMonitor,
    ) -> Result<(), ExchangeFailure> {
        statistics.lock().received_packets += 1;
        self.unanswered_request_count = 0;
        self.queue.has_contact.store(true, std::sync::atomic::Ordering::Relaxed);
        let (packet, trailer) = match incoming {
            Incoming::Exchange(packet, trailer) => (packet, trailer),
            Incoming::Gate(GatePacket::Request(request, departure)) => {
                self.record_arrival(now, u16::from_le_bytes(request.sent_at), departure, byte_count, lost_count);
                self.record_contact(now, arrivals);
                return self.answer_request(now, request, monitor.get_delay(now));
            }
            Incoming::Gate(GatePacket::Grant(slot, advice)) => {
                self.apply_advice(now, advice);
                let clock_ms = self.session.channel.timer.get_clock_ms(now);
                slot.inspect(|&slot| self.queue.gate.lock().apply_slot(now, clock_ms, slot));
                return Ok(());
            }
            Incoming::Gate(GatePacket::Refusal(advice)) => {
                self.apply_advice(now, advice);
                self.queue.gate.lock().slot.record_refusal(now);
                return Ok(());
            }
            Incoming::Gate(GatePacket::RateProbe { index }) => {
                self.receive_rate_probe(now, index, byte_count);
                return Ok(());
            }
            Incoming::Burst(packet) if self.sends_advice => {
                return Ok(self.burst_receiver.receive_packet(now, packet)?);
            }
            Incoming::Burst(packet) => {
                let result = self.burst_sender.receive_packet(now, packet);
                self.link.socket.link_state.lock().has_narrow_path |= result == Err(BurstFailure::PathTooNarrow);
                return Ok(result?);
            }
        };
        statistics.lock().received_message_bytes += packet.count_data_bytes() as u64;
        let sent_ms = packet.get_timestamp_ms();
        if packet.count_data_bytes() > 0 {
            self.record_contact(now, arrivals);
        }
        match trailer {
            Some(Trailer::Advice(advice)) => self.apply_advice(now, advice),
            Some(Trailer::Departure(departure)) => self.record_arrival(now, sent_ms, departure, byte_count, lost_count),
            None => {
                let departure = Departure { access: Access::Contended(0), cost: None };
                self.record_arrival(now, sent_ms, departure, byte_count, lost_count);
            }
        }
        for group in self.session.receive_packet(now, packet)? {
            arrivals.messages.extend(split_group(&group).ok_or(ExchangeFailure::CorruptMessage)?);
        }
        if let Some(round_trip) = self.session.channel.timer.take_sample() {
            self.queue.record_round_trip(round_trip);
            let sample_time = pallas_wire::time::Instant(now - self.opened_at);
            let min_round_trip = self.queue.min_round_trip.lock().record_sample(sample_time, round_trip);
            monitor.record_delay(now, self.link.connection.stable_id(), round_trip - min_round_trip);
            self.burst_receiver.round_trip = min_round_trip;
        }
        Ok(())
    }

    /// The answer to a heartbeat may wait for seconds behind a lost or long packet.
    fn record_contact(&mut self, now: Instant, arrivals: &mut Arrivals) {
        if self.sends_advice && now - self.last_contact_time >= CONTACT_INTERVAL {
            (self.last_contact_time, arrivals.has_news) = (now, true);
        }
    }

    fn record_arrival(&mut self, now: Instant, sent_ms: u16, departure: Departure, byte_count: usize, lost_count: u32) {
        if let Access::Contended(fraction) | Access::SlotStart(fraction) = departure.access {
            let timestamp = Duration::from_millis(sent_ms.into()) + Duration::from_millis(fraction.into()) / 256;
            let delay = self.peer_clock.record_arrival(now, timestamp);
            let pacing_start = self.link.socket.link_state.lock().pacing_start;
            pacing_start.inspect(|&time| self.peer_clock.discard_samples(time.min(now)));
            let has_slot = matches!(departure.access, Access::SlotStart(_));
            self.rate.record_delay(byte_count, delay.total, has_slot);
            if !has_slot {
                let (cell, overtaken_count) = (self.queue.get_cell(), self.link.take_overtaken_count());
                self.link.socket.link_state.lock().record_packet(cell, delay, lost_count, overtaken_count);
            }
        }
        self.record_reported_cost(now, departure.cost);
    }

    fn apply_advice(&mut self, now: Instant, advice: GateAdvice) {
        if self.queue.is_gated {
            self.queue.gate.lock().apply_advice(now, self.session.channel.timer.get_clock_ms(now), advice);
            self.link.socket.link_state.lock().had_hidden_stations = advice.spacing_ms > 0 && advice.frame.is_some();
            self.session.channel.timer.hidden_pace =
                (advice.spacing_ms > 0).then_some(Duration::from_millis(advice.pace_ms.into()));
            advice.turn.inspect(|turn| self.burst_sender.conditions = turn.conditions);
        }
    }

    fn collect_bursts(&mut self, arrivals: &mut Arrivals) -> Result<(), ExchangeFailure> {
        let bursts = self.burst_receiver.take_arrivals();
        (arrivals.progress, arrivals.cost_sample) =
            (bursts.progress, bursts.cost_sample.filter(|&sample| self.is_sample_plausible(sample)));
        for (packet_count, lost_count, packets_per_second) in bursts.rounds {
            self.link.socket.link_state.lock().record_burst(packet_count, lost_count, packets_per_second);
        }
        for content in bursts.blocks {
            arrivals.messages.extend(split_group(&content).ok_or(ExchangeFailure::CorruptMessage)?);
        }
        Ok(())
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.link.socket.router.remove_gate(self.gate_address, &self.queue);
        // One of them may be the packet that closes the connection.
        while let Some(datagram) = self.queue.take_held_datagram(|_| true) {
            if !self.is_long_datagram(datagram.len()) {
                self.link.send_datagram(&datagram);
            }
        }
    }
}
