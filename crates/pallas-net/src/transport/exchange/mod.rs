//! Carries a connection's small messages beside QUIC, at two channel accesses for a request and its reply.
//!
//! QUIC acknowledges both, and on Wi-Fi an acknowledgement takes as much airtime as 1,400 bytes of data.
//! journal/small-messages.md has the measurements. The task of an exchange also runs the connection's bursts and gate.

mod datagram;
mod history;
mod queue;
mod reliability;
mod retry_timer;
#[cfg(test)]
mod tests;
mod transmission;

use std::sync::Arc;

use bytes::Bytes;
use pallas_wire::airtime::{BurstProgress, CostSample};
use parking_lot::Mutex;
use quinn::Connection;
use tokio::time::Instant;

use self::datagram::{DatagramLink, Incoming};
use self::history::History;
pub use self::queue::ExchangeQueue;
use self::queue::{MessageGroup, split_group};
use self::reliability::{Channel, Packet, WindowViolation};
use self::retry_timer::RetryTimer;
use super::burst::{BurstFailure, BurstReceiver, BurstSender};
use super::link_state::PeerClock;
use super::shared_socket::SharedSocket;
use super::{NetworkStatistics, QueueMonitor};

/// One step receives at most this many datagrams, which is more than an aggregate frame has.
const MAX_DATAGRAMS_PER_STEP: usize = 128;
const MAX_RETRY_COUNT: u32 = 16;

#[derive(Debug, thiserror::Error)]
pub enum ExchangeFailure {
    #[error(transparent)]
    Window(#[from] WindowViolation),
    #[error(transparent)]
    Burst(#[from] BurstFailure),
    #[error("a message cannot be decompressed")]
    CorruptMessage,
    #[error("{MAX_RETRY_COUNT} retries in a row are unanswered")]
    Unanswered,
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
}

pub struct Exchange {
    link: DatagramLink,
    session: Session,
    opened_at: Instant,
    pub queue: Arc<ExchangeQueue>,
    /// Whether this is a server whose device obeys its advice.
    sends_advice: bool,
    peer_clock: PeerClock,
    reply_slot: Option<Instant>,
    burst_sender: BurstSender,
    burst_receiver: BurstReceiver,
    /// When to continue a burst that has filled the socket's buffer.
    burst_resume_time: Instant,
    /// Since when the first outgoing packet of the channel has waited at the gate.
    waiting_since: Option<Instant>,
    /// Whether a datagram of QUIC or discovery passes the gate before the next packet of the channel.
    prefers_held_datagram: bool,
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
        let link = DatagramLink::open(socket.clone(), connection.clone())?;
        if !is_server {
            socket.router.gates.lock().push((connection.remote_address(), queue.clone()));
        }
        Some(Self {
            link,
            session,
            opened_at: now,
            queue,
            sends_advice: has_gate && is_server,
            peer_clock: PeerClock::new(now),
            reply_slot: None,
            burst_sender: BurstSender::default(),
            burst_receiver: BurstReceiver::default(),
            burst_resume_time: now,
            waiting_since: None,
            prefers_held_datagram: true,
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
        let (mut statistics, sent) = (statistics.lock(), std::mem::take(&mut self.sent_counts));
        statistics.sent_packets += sent.sent_packets;
        statistics.sent_message_bytes += sent.sent_message_bytes;
        Ok(arrivals)
    }

    fn handle_packet(
        &mut self,
        (now, incoming): (Instant, Incoming),
        arrivals: &mut Arrivals,
        statistics: &Mutex<NetworkStatistics>,
        monitor: &QueueMonitor,
    ) -> Result<(), ExchangeFailure> {
        statistics.lock().received_packets += 1;
        self.queue.has_contact.store(true, std::sync::atomic::Ordering::Relaxed);
        let (packet, advice, lost_count) = match incoming {
            Incoming::Exchange(packet, advice, lost_count) => (packet, advice, lost_count),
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
        let delay = self.peer_clock.record_arrival(now, packet.get_timestamp_ms());
        self.link.socket.link_state.lock().record_packet(delay, lost_count);
        if let Some(advice) = advice.filter(|_| self.queue.is_gated) {
            self.queue.gate.lock().apply_advice(now, self.session.channel.timer.get_clock_ms(now), advice);
            self.session.channel.timer.has_hidden_stations = advice.spacing_ms > 0;
            advice.turn.inspect(|turn| self.burst_sender.conditions = turn.conditions);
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

    fn collect_bursts(&mut self, arrivals: &mut Arrivals) -> Result<(), ExchangeFailure> {
        let bursts = self.burst_receiver.take_arrivals();
        (arrivals.progress, arrivals.cost_sample) = (bursts.progress, bursts.cost_sample);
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
        self.link.socket.router.gates.lock().retain(|(_, queue)| !Arc::ptr_eq(queue, &self.queue));
        // One of them may be the packet that closes the connection.
        while let Some(datagram) = self.queue.take_held_datagram() {
            self.link.send_datagram(&datagram);
        }
    }
}
