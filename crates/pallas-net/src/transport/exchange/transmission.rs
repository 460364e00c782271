//! What an exchange sends next, and when.

use std::time::Duration;

use pallas_wire::airtime::ByteCost;
use tokio::time::Instant;

use super::datagram::{OVERHEAD_BYTES, SendError, Trailer};
use super::{Exchange, ExchangeFailure, MAX_RETRY_COUNT};
use crate::transport::gate::{Access, FRAME_OVERHEAD_BYTES, GateAdvice};
use crate::transport::liveness::send_keep_alive;

/// Each time after this many unanswered retries, QUIC tests the path too. It detects a restarted or absent peer and a new address.
const KEEP_ALIVE_RETRY_COUNT: u32 = 4;
/// Among hidden stations the cause is usually a collapse, which the retransmissions of QUIC would sustain.
const HIDDEN_KEEP_ALIVE_RETRY_COUNT: u32 = 7;
/// A burst is larger than a phone's send buffer, which takes several times this long to drain.
const FULL_BUFFER_DELAY: Duration = Duration::from_millis(1);
/// The message that starts a turn follows its plan within this time, and must not wait for the end of a window.
const TURN_MESSAGE_DELAY: Duration = Duration::from_millis(5);
/// The backoff, the preamble and the acknowledgement of a transmission.
const ACCESS_AIRTIME: Duration = Duration::from_micros(200);
/// In frames, a server sends while the access point has at most this much queued, which covers the ticks of timers.
const MAX_DOWNLINK_QUEUE: Duration = Duration::from_millis(2);
/// All requests wait for the rounds, so the members of the ensemble overtake the others.
const MAX_MEMBER_QUEUE: Duration = Duration::from_millis(30);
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
        let datagram_time = has_datagram.then_some(self.next_datagram_time);
        let (slot_time, request_time) = self.get_slot_times();
        let gated_time = [channel_time, datagram_time, request_time, self.burst_sender.get_probe_time()];
        let gated_time = gated_time.into_iter().flatten().min().map(|time| self.get_send_time(time.max(now)));
        let can_resume = !self.burst_sender.outgoing_packets.is_empty() && !self.is_burst_waiting();
        let resume_time = can_resume.then_some(self.burst_resume_time);
        let slot_time = slot_time.map(|time| time.max(self.burst_resume_time));
        [
            gated_time,
            slot_time,
            resume_time,
            self.get_block_time(),
            self.burst_receiver.next_deadline(),
            self.rate.next_probe_time,
        ]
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
            let airtime = self.estimate_downlink_airtime(self.estimate_next_bytes());
            let max_queue = if self.queue.is_member(time) { MAX_MEMBER_QUEUE } else { MAX_DOWNLINK_QUEUE };
            self.link.socket.link_state.lock().find_downlink_time(time, self.queue.get_cell(), airtime, max_queue)
        }
    }

    /// Returns about the size of the next packet. Most are far shorter than the guard of a slot.
    fn estimate_next_bytes(&self) -> usize {
        let packet = self.session.channel.outgoing_packets.front();
        let channel_bytes = packet.map_or_else(|| self.queue.count_group_bytes(), |packet| packet.estimate_bytes());
        let byte_count = (OVERHEAD_BYTES + channel_bytes).max(self.queue.get_first_held_size().unwrap_or_default());
        FRAME_OVERHEAD_BYTES + byte_count.min(MIN_PAYLOAD_BYTES)
    }

    fn estimate_downlink_airtime(&self, byte_count: usize) -> Duration {
        self.rate.cost.unwrap_or(ByteCost::MIN).get_airtime(byte_count as u64)
    }

    /// Charges what has been sent since the last call to the calendar. `is_first` says that it has needed a channel access.
    fn record_downlink(&mut self, now: Instant, is_first: bool) {
        let byte_count = self.link.take_sent_bytes();
        if self.sends_advice && byte_count > 0 {
            let airtime = self.estimate_downlink_airtime(byte_count) + ACCESS_AIRTIME * u32::from(is_first);
            self.link.socket.link_state.lock().record_downlink(now, self.queue.get_cell(), airtime);
        }
    }

    /// A device learns the rest of its gate's state from the advice.
    fn update_gate(&mut self, now: Instant) {
        let (is_member, timer) = (self.queue.is_member(now), &mut self.session.channel.timer);
        if self.sends_advice {
            let has_frame = self.link.socket.link_state.lock().get_service_frame().is_some();
            let mut gate = self.queue.gate.lock();
            (gate.cost, gate.holds_datagrams) = (self.rate.cost, has_frame);
            timer.is_urgent = is_member && has_frame;
        } else {
            let mut gate = self.queue.gate.lock();
            (gate.retry_count, gate.is_member) = (timer.retry_count(), is_member);
            timer.is_urgent = gate.is_exempt();
        }
    }

    fn get_block_time(&self) -> Option<Instant> {
        let ready_time = self.queue.get_block_time().filter(|_| self.burst_sender.can_start_block())?;
        Some(ready_time.max(self.queue.gate.lock().get_turn_start()))
    }

    pub(super) fn send_due_packets(&mut self, now: Instant) -> Result<(), ExchangeFailure> {
        self.update_gate(now);
        if self.queue.take_advice_request() && self.sends_advice {
            self.send_advice(now, None)?;
        }
        if let Some(airtime) = self.queue.take_turn_airtime() {
            self.grant_turn_slot(now, airtime)?;
        }
        self.expedite_slot(now)?;
        self.send_rate_probe(now)?;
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
        self.record_downlink(now, true);
        let mut is_first = true;
        while self.get_send_time(now) <= now && self.send_gated_packet(now)? {
            self.queue.gate.lock().record_send(now);
            self.record_downlink(now, std::mem::take(&mut is_first));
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
        let is_ready = |size| self.next_datagram_time <= now && !self.is_long_datagram(size);
        if let Some(datagram) = self.queue.take_held_datagram(is_ready) {
            self.next_datagram_time = now + self.queue.gate.lock().get_datagram_pace(datagram.len());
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
        self.update_gate(now);
        if self.queue.gate.lock().is_restrictive(now)
            || advice.is_some_and(|advice| advice.spacing_ms > 0 && advice.turn.is_none())
        {
            self.session.channel.skip_redundant_packets();
        }
        if self.is_channel_waiting() {
            self.waiting_since.get_or_insert(now);
            return Ok(false);
        }
        let access = Access::Contended(self.session.channel.timer.get_clock_fraction(now));
        let departure = self.queue.is_gated.then(|| Trailer::Departure(self.create_departure(access)));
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
        let (advice, reply_delay) = link_state.create_advice(
            now,
            self.queue.get_cell(),
            &self.peer_clock,
            self.rate.cost,
            turn_start,
            &mut self.reply_slot,
        );
        let slot_delay = self.granted_slot.map_or(Duration::ZERO, |(start, _)| start - now);
        self.session.channel.reply_delay = reply_delay.max(slot_delay);
        advice
    }

    pub(super) fn fill_channel(&mut self, now: Instant, has_group: bool) -> Result<(), ExchangeFailure> {
        if has_group {
            self.sent_counts.sent_message_bytes += self.session.send_group(now, &self.queue.take_group(now)) as u64;
        } else if self.session.channel.handle_timeout(now) {
            let has_hidden_stations = self.queue.gate.lock().has_hidden_stations()
                || !self.link.socket.link_state.lock().policy.spacing.is_zero();
            let interval = if has_hidden_stations { HIDDEN_KEEP_ALIVE_RETRY_COUNT } else { KEEP_ALIVE_RETRY_COUNT };
            // The retries of a hidden station are closer together.
            let timer = &self.session.channel.timer;
            let max_count = MAX_RETRY_COUNT * if timer.hidden_pace.is_some() || timer.is_urgent { 2 } else { 1 };
            match self.session.channel.timer.retry_count() {
                count if count >= max_count => return Err(ExchangeFailure::Unanswered),
                count if count.is_multiple_of(interval) => send_keep_alive(&self.link.connection),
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
