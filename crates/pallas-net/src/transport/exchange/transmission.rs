//! What an exchange sends next, and when.

use std::time::Duration;

use tokio::time::Instant;

use super::datagram::{OVERHEAD_BYTES, SendError};
use super::{Exchange, ExchangeFailure, MAX_RETRY_COUNT};
use crate::transport::liveness::send_keep_alive;

/// Each time after this many unanswered retries, QUIC tests the path too. It detects a restarted or absent peer and a new address.
const KEEP_ALIVE_RETRY_COUNT: u32 = 4;
/// A burst is larger than a phone's send buffer, which takes several times this long to drain.
const FULL_BUFFER_DELAY: Duration = Duration::from_millis(1);
/// The UDP payload that every QUIC path carries.
const MIN_PAYLOAD_BYTES: usize = 1_200;

impl Exchange {
    pub(super) fn next_deadline(&self, now: Instant) -> Option<Instant> {
        let channel = &self.session.channel;
        let has_packet = !channel.outgoing_packets.is_empty() || self.queue.has_held_datagram();
        let group_time = self.queue.get_group_time(now).filter(|_| channel.can_send(now));
        let gated_time =
            [has_packet.then_some(now), group_time, channel.next_deadline(), self.burst_sender.get_probe_time()];
        let gated_time = gated_time.into_iter().flatten().min();
        let gated_time = gated_time.map(|time| self.queue.gate.lock().get_send_time(time.max(now)));
        let resume_time = (!self.burst_sender.outgoing_packets.is_empty()).then_some(self.burst_resume_time);
        [gated_time, resume_time, self.get_block_time(), self.burst_receiver.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn get_block_time(&self) -> Option<Instant> {
        let ready_time = self.queue.get_block_time().filter(|_| self.burst_sender.can_start_block())?;
        Some(ready_time.max(self.queue.gate.lock().get_turn_start()))
    }

    pub(super) fn send_due_packets(&mut self, now: Instant) -> Result<(), ExchangeFailure> {
        self.queue.gate.lock().retry_count = self.session.channel.timer.retry_count();
        if self.queue.take_cancellation() {
            self.burst_sender.cancel_blocks();
        }
        let is_block_due = self.get_block_time().is_some_and(|time| time <= now);
        // An acknowledgement must precede a burst, or it would wait behind it in the radio's queue.
        if self.queue.take_stream_burst() || is_block_due {
            self.session.channel.flush_acknowledgement(now);
        }
        while is_block_due && self.send_channel_packet(now)? {}
        if is_block_due {
            self.start_block(now);
        }
        self.send_burst_packets(now)?;
        while self.queue.gate.lock().get_send_time(now) <= now && self.send_gated_packet(now)? {
            self.queue.gate.lock().record_send(now);
        }
        Ok(())
    }

    fn start_block(&mut self, now: Instant) {
        let Some((content, is_cancellable)) = self.queue.take_block() else { return };
        let payload_bytes = if self.link.socket.link_state.lock().has_narrow_path {
            MIN_PAYLOAD_BYTES
        } else {
            self.link.connection.stats().path.current_mtu.into()
        };
        let round_trip = self.queue.min_round_trip.lock().get_minimum().unwrap_or_default();
        self.sent_counts.sent_message_bytes += content.len() as u64;
        self.burst_sender.start_block(now, content, is_cancellable, payload_bytes - OVERHEAD_BYTES, round_trip);
    }

    fn send_burst_packets(&mut self, now: Instant) -> Result<(), ExchangeFailure> {
        if self.burst_receiver.next_deadline().is_some() {
            let mut link_state = self.link.socket.link_state.lock();
            self.burst_receiver.conditions = link_state.get_burst_conditions();
            self.burst_receiver.request_repairs(now, |airtime| link_state.allocate_slot(now, airtime));
        }
        for packet in std::mem::take(&mut self.burst_receiver.outgoing_packets) {
            let result = self.link.send_burst_packet(&packet);
            self.count_packet(result)?;
        }
        while self.burst_resume_time <= now
            && let Some(packet) = self.burst_sender.outgoing_packets.front()
        {
            match self.link.send_burst_packet(packet) {
                Err(SendError::BufferFull) => self.burst_resume_time = Instant::now() + FULL_BUFFER_DELAY,
                result => {
                    self.burst_sender.outgoing_packets.pop_front();
                    self.count_packet(result)?;
                }
            }
        }
        self.queue.set_burst_open(self.burst_sender.has_open_blocks());
        Ok(())
    }

    /// Returns false if nothing waits for the gate.
    fn send_gated_packet(&mut self, now: Instant) -> Result<bool, ExchangeFailure> {
        let prefers_held_datagram = std::mem::replace(&mut self.prefers_held_datagram, true);
        if !(prefers_held_datagram && self.queue.has_held_datagram()) && self.send_channel_packet(now)? {
            return Ok(true);
        }
        if let Some(datagram) = self.queue.take_held_datagram() {
            self.prefers_held_datagram = false;
            self.link.send_datagram(&datagram);
            return Ok(true);
        }
        let Some(probe) = self.burst_sender.poll_probe(now) else { return Ok(false) };
        let result = self.link.send_burst_packet(&probe);
        self.count_packet(result).map(|()| true)
    }

    /// Returns false if the channel has no packet, and neither a queued message nor a timeout gives it one.
    fn send_channel_packet(&mut self, now: Instant) -> Result<bool, ExchangeFailure> {
        let channel = &self.session.channel;
        let has_group = self.queue.get_group_time(now) == Some(now) && channel.can_send(now);
        if channel.outgoing_packets.is_empty() && !has_group && channel.next_deadline().is_none_or(|time| time > now) {
            return Ok(false);
        }
        let advice = self.sends_advice.then(|| {
            let turn_start = self.queue.get_turn_start();
            self.link.socket.link_state.lock().create_advice(now, &self.peer_clock, turn_start, &mut self.reply_slot)
        });
        self.session.channel.reply_delay = advice.map_or(Duration::ZERO, |(_, delay)| delay);
        if self.session.channel.outgoing_packets.is_empty() {
            self.fill_channel(now, has_group)?;
        }
        let channel = &mut self.session.channel;
        self.queue.gate.lock().retry_count = channel.timer.retry_count();
        let waited = self.waiting_since.take().map_or(Duration::ZERO, |time| now - time);
        let is_sparing = self.queue.gate.lock().is_restrictive(now)
            || advice.is_some_and(|(advice, _)| advice.spacing_ms > 0 && advice.turn.is_none());
        let Some(packet) = channel.take_packet(now, waited, is_sparing) else {
            return Ok(false);
        };
        self.waiting_since = (!channel.outgoing_packets.is_empty()).then_some(now);
        let result = self.link.send_packet(&packet, advice.map(|(advice, _)| advice));
        self.count_packet(result).map(|()| true)
    }

    fn fill_channel(&mut self, now: Instant, has_group: bool) -> Result<(), ExchangeFailure> {
        if has_group {
            self.sent_counts.sent_message_bytes += self.session.send_group(now, &self.queue.take_group(now)) as u64;
        } else if self.session.channel.handle_timeout(now) {
            match self.session.channel.timer.retry_count() {
                MAX_RETRY_COUNT.. => return Err(ExchangeFailure::Unanswered),
                count if count.is_multiple_of(KEEP_ALIVE_RETRY_COUNT) => send_keep_alive(&self.link.connection),
                _ => {}
            }
        }
        Ok(())
    }

    /// A full buffer counts as packet loss.
    fn count_packet(&mut self, result: Result<(), SendError>) -> Result<(), ExchangeFailure> {
        self.sent_counts.sent_packets += 1;
        if result == Err(SendError::NumbersExhausted) { Err(ExchangeFailure::PacketNumbersExhausted) } else { Ok(()) }
    }
}
