//! Carries a connection's small messages beside QUIC, at two channel accesses for a request and its reply.
//!
//! QUIC acknowledges both, and on Wi-Fi an acknowledgement takes as much airtime as 1,400 bytes of data.
//! journal/small-messages.md has the measurements.

mod datagram;
mod history;
mod queue;
mod reliability;
mod retry_timer;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quinn::Connection;
use tokio::time::Instant;

use self::datagram::DatagramLink;
use self::history::History;
pub use self::queue::ExchangeQueue;
use self::queue::{MessageGroup, split_group};
use self::reliability::{Channel, Packet, WindowViolation};
use self::retry_timer::RetryTimer;
use super::liveness::send_keep_alive;
use super::shared_socket::SharedSocket;
use super::{NetworkStatistics, QueueMonitor};

/// Each time after this many unanswered retries, QUIC tests the path too. It detects a restarted or absent peer and a new address.
const KEEP_ALIVE_RETRY_COUNT: u32 = 4;
const MAX_RETRY_COUNT: u32 = 16;

#[derive(Debug, thiserror::Error)]
pub enum ExchangeFailure {
    #[error(transparent)]
    Window(#[from] WindowViolation),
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

pub struct Exchange {
    link: DatagramLink,
    session: Session,
    opened_at: Instant,
    pub queue: Arc<ExchangeQueue>,
}

impl Exchange {
    /// Returns `None` if `connection` must be replaced.
    pub fn open(socket: Arc<SharedSocket>, connection: &Connection) -> Option<Self> {
        let mut session = Session::default();
        session.channel.timer = RetryTimer::new(connection.min_rtt());
        session.channel.service_time = socket.service_time.clone();
        let queue = Arc::<ExchangeQueue>::default();
        queue.min_round_trip.lock().record_sample(Default::default(), connection.min_rtt());
        Some(Self { link: DatagramLink::open(socket, connection.clone())?, session, opened_at: Instant::now(), queue })
    }

    /// Sends one queued message, receives one packet or handles one timeout. Returns the messages that have arrived.
    pub async fn run_step(
        &mut self,
        statistics: &Mutex<NetworkStatistics>,
        monitor: &QueueMonitor,
    ) -> Result<Vec<Bytes>, ExchangeFailure> {
        let (Self { link, session, opened_at, queue }, mut messages) = (self, Vec::new());
        session.channel.timer.queue_delay = monitor.get_delay(Instant::now());
        let deadline = session.channel.next_deadline();
        tokio::select! {
            biased;
            packet = link.receive_packet() => {
                statistics.lock().received_packets += 1;
                statistics.lock().received_message_bytes += packet.count_data_bytes() as u64;
                for group in session.receive_packet(Instant::now(), packet)? {
                    messages.extend(split_group(&group).ok_or(ExchangeFailure::CorruptMessage)?);
                }
                if let Some(round_trip) = session.channel.timer.take_sample() {
                    queue.record_round_trip(round_trip);
                    let sample_time = pallas_wire::time::Instant(opened_at.elapsed());
                    let min_round_trip = queue.min_round_trip.lock().record_sample(sample_time, round_trip);
                    monitor.record_delay(Instant::now(), link.connection.stable_id(), round_trip - min_round_trip);
                }
            }
            () = queue.burst_queued.notified() => session.channel.flush_acknowledgement(Instant::now()),
            () = queue.wait_for_message(), if session.channel.can_send(Instant::now()) => {
                if session.channel.can_send(Instant::now()) {
                    let byte_count = session.send_group(Instant::now(), &queue.take_group());
                    statistics.lock().sent_message_bytes += byte_count as u64;
                }
            }
            () = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                session.channel.timer.queue_delay = monitor.get_delay(Instant::now());
                session.channel.handle_timeout(Instant::now());
                match session.channel.timer.retry_count() {
                    MAX_RETRY_COUNT.. => return Err(ExchangeFailure::Unanswered),
                    count @ 1.. if count.is_multiple_of(KEEP_ALIVE_RETRY_COUNT) => send_keep_alive(&link.connection),
                    _ => {}
                }
            }
        }
        for packet in session.channel.outgoing_packets.drain(..) {
            link.send_packet(&packet).ok_or(ExchangeFailure::PacketNumbersExhausted)?;
            statistics.lock().sent_packets += 1;
        }
        Ok(messages)
    }
}
