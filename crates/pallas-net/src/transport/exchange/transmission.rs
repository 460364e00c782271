//! What an exchange sends next, and when.

use std::time::Duration;

use tokio::time::Instant;

use super::datagram::{OVERHEAD_BYTES, SendError, Trailer};
use super::{Exchange, ExchangeFailure, MAX_RETRY_COUNT};
use crate::transport::gate::{Departure, GateAdvice};
use crate::transport::liveness::send_keep_alive;

/// Each time after this many unanswered retries, QUIC tests the path too. It detects a restarted or absent peer and a new address.
const KEEP_ALIVE_RETRY_COUNT: u32 = 4;
/// A burst is larger than a phone's send buffer, which takes several times this long to drain.
const FULL_BUFFER_DELAY: Duration = Duration::from_millis(1);
/// The message that starts a turn follows its plan within this time, and must not wait for the end of a window.
const TURN_MESSAGE_DELAY: Duration = Duration::from_millis(5);
/// The UDP payload that every QUIC path carries.
const MIN_PAYLOAD_BYTES: usize = 1_200;

impl Exchange {
    pub(super) fn next_deadline(&self, now: Instant) -> Option<Instant> {
        let channel = &self.session.channel;
        let channel_time = match channel.outgoing_packets.front() {
            Some(_) => (!self.is_channel_waiting()).then_some(now),
            None => {
                let group_time = self.queue.get_group_time(now).filter(|_| channel.can_send(now));
                group_time.into_iter().chain(channel.next_deadline()).min()
            }
        };
        let has_datagram = self.queue.get_first_held_size().is_some_and(|size| !self.is_long_datagram(size));
        let (slot_time, request_time) = self.get_slot_times();
        let gated_time = [channel_time, has_datagram.then_some(now), request_time, self.burst_sender.get_probe_time()];
        let gated_time = gated_time.into_iter().flatten().min().map(|time| self.get_send_time(time.max(now)));
        let can_resume = !self.burst_sender.outgoing_packets.is_empty() && !self.is_burst_waiting();
        let resume_time = can_resume.then_some(self.burst_resume_time);
        let slot_time = slot_time.map(|time| time.max(self.burst_resume_time));
        [gated_time, slot_time, resume_time, self.get_block_time(), self.burst_receiver.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the earliest time from `time` on at which a packet that belongs to no burst or slot may leave.
    fn get_send_time(&self, time: Instant) -> Instant {
        if !self.sends_advice {
            self.queue.gate.lock().get_send_time(time)
        } else if self.queue.get_turn_start().is_some_and(|start| start + TURN_MESSAGE_DELAY > time) {
            time
        } else {
            self.link.socket.link_state.lock().find_downlink_time(time, self.queue.get_cell())
        }
    }

    /// A device learns the rest of its gate's state from the advice.
    fn update_gate(&self) {
        if self.sends_advice {
            let has_frame = self.link.socket.link_state.lock().get_service_frame().is_some();
            let (cost, mut gate) = (self.peer_clock.cost.get_cost(), self.queue.gate.lock());
            (gate.cost, gate.uses_slots) = (cost, has_frame);
        } else {
            self.queue.gate.lock().retry_count = self.session.channel.timer.retry_count();
        }
    }

    fn get_block_time(&self) -> Option<Instant> {
        let ready_time = self.queue.get_block_time().filter(|_| self.burst_sender.can_start_block())?;
        Some(ready_time.max(self.queue.gate.lock().get_turn_start()))
    }

    pub(super) fn send_due_packets(&mut self, now: Instant) -> Result<(), ExchangeFailure> {
        self.update_gate();
        if self.queue.take_advice_request() && self.sends_advice {
            self.peer_clock.forget_history();
            self.send_advice(now, None)?;
        }
        if let Some(airtime) = self.queue.take_turn_airtime() {
            self.grant_turn_slot(now, airtime)?;
        }
        self.expedite_slot(now)?;
        if self.queue.take_cancellation() {
            self.burst_sender.cancel_blocks();
        }
        let is_block_due = self.get_block_time().is_some_and(|time| time <= now);
        // An acknowledgement must precede a burst, or it would wait behind it in the radio's queue.
        if self.queue.take_stream_burst() || is_block_due {
            self.session.channel.flush_acknowledgement(now);
        }
        while is_block_due && self.send_short_packet(now)? {}
        if is_block_due {
            self.start_block(now);
        }
        self.send_slot_packets(now)?;
        self.send_burst_packets(now)?;
        while self.get_send_time(now) <= now && self.send_gated_packet(now)? {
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
            self.burst_receiver
                .request_repairs(now, |airtime| link_state.extend_window(now, self.queue.get_cell(), airtime));
        }
        for packet in std::mem::take(&mut self.burst_receiver.outgoing_packets) {
            let result = self.link.send_burst_packet(&packet);
            self.count_packet(result)?;
        }
        while self.burst_resume_time <= now
            && let Some(packet) = self.burst_sender.outgoing_packets.front()
            && self.try_take_burst_airtime(now)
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
        if !prefers_held_datagram && self.send_short_packet(now)? {
            return Ok(true);
        }
        if let Some(datagram) = self.queue.take_held_datagram(|size| !self.is_long_datagram(size)) {
            self.prefers_held_datagram = false;
            self.link.send_datagram(&datagram);
            return Ok(true);
        }
        if self.send_short_packet(now)? || self.request_slot(now)? {
            return Ok(true);
        }
        let Some(probe) = self.burst_sender.poll_probe(now) else { return Ok(false) };
        let result = self.link.send_burst_packet(&probe);
        self.count_packet(result).map(|()| true)
    }

    /// Returns false if the channel has no packet that may leave without a slot.
    fn send_short_packet(&mut self, now: Instant) -> Result<bool, ExchangeFailure> {
        let channel = &self.session.channel;
        let has_group = self.queue.get_group_time(now) == Some(now) && channel.can_send(now);
        if channel.outgoing_packets.is_empty() && !has_group && channel.next_deadline().is_none_or(|time| time > now) {
            return Ok(false);
        }
        let advice = self.sends_advice.then(|| self.create_advice(now));
        if self.session.channel.outgoing_packets.is_empty() {
            self.fill_channel(now, has_group)?;
        }
        self.update_gate();
        if self.queue.gate.lock().is_restrictive(now)
            || advice.is_some_and(|advice| advice.spacing_ms > 0 && advice.turn.is_none())
        {
            self.session.channel.skip_redundant_packets();
        }
        if self.is_channel_waiting() {
            self.waiting_since.get_or_insert(now);
            return Ok(false);
        }
        let departure = Departure::Contended(self.session.channel.timer.get_clock_fraction(now));
        let departure = self.queue.is_gated.then_some(Trailer::Departure(departure));
        self.send_channel_packet(now, advice.map(Trailer::Advice).or(departure))
    }

    /// Returns false if the channel has no packet.
    pub(super) fn send_channel_packet(
        &mut self,
        now: Instant,
        trailer: Option<Trailer>,
    ) -> Result<bool, ExchangeFailure> {
        let waited = self.waiting_since.take().map_or(Duration::ZERO, |time| now - time);
        let Some(packet) = self.session.channel.take_packet(now, waited) else { return Ok(false) };
        self.waiting_since = (!self.session.channel.outgoing_packets.is_empty()).then_some(now);
        let result = self.link.send_packet(&packet, trailer);
        self.count_packet(result).map(|()| true)
    }

    pub(super) fn create_advice(&mut self, now: Instant) -> GateAdvice {
        let (turn_start, mut link_state) = (self.queue.get_turn_start(), self.link.socket.link_state.lock());
        let (advice, reply_delay) =
            link_state.create_advice(now, self.queue.get_cell(), &self.peer_clock, turn_start, &mut self.reply_slot);
        let slot_delay = self.granted_slot.map_or(Duration::ZERO, |(start, _)| start - now);
        self.session.channel.reply_delay = reply_delay.max(slot_delay);
        advice
    }

    pub(super) fn fill_channel(&mut self, now: Instant, has_group: bool) -> Result<(), ExchangeFailure> {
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
    pub(super) fn count_packet(&mut self, result: Result<(), SendError>) -> Result<(), ExchangeFailure> {
        self.sent_counts.sent_packets += 1;
        if result == Err(SendError::NumbersExhausted) { Err(ExchangeFailure::PacketNumbersExhausted) } else { Ok(()) }
    }
}
