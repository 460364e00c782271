//! The long packets of an exchange: a device asks for a slot and sends them in it, and a server grants it.

use std::time::Duration;

use pallas_wire::airtime::ByteCost;
use tokio::time::Instant;

use super::datagram::{OVERHEAD_BYTES, Trailer};
use super::reliability::Packet;
use super::{CONFIRMATION_TIMEOUT, Exchange, ExchangeFailure};
use crate::transport::burst::BurstPacket;
use crate::transport::gate::{Access, GatePacket};
use crate::transport::slot::{SlotAdvice, SlotRequest};
use crate::transport::slot_calendar::{MAX_SLOT_DELAY, SlotDemand};

/// The slot of a slow device may be longer, because its frames are, and the busiest one needs five packets in each.
const MAX_FAST_SLOT_AIRTIME: Duration = Duration::from_millis(24);
const MAX_SLOW_SLOT_AIRTIME: Duration = Duration::from_millis(54);
/// A device of unknown cost gets one full packet.
const MAX_PACKET_BYTES: usize = 1_500;
/// An unmeasured device may take twice the airtime that it assumes, which the least guard covers up to this value.
const MAX_UNGUARDED_AIRTIME: Duration = Duration::from_micros(2_500);
const MAX_URGENT_DELAY: Duration = Duration::from_millis(600);
/// A grant waits this long for the channel, and as much longer after each request that has failed.
const GRANT_LEAD: Duration = Duration::from_millis(12);
const MAX_LEAD_MULTIPLE: u32 = 20;
/// A device reads and encodes its turn within this time.
const TURN_PREPARATION_TIME: Duration = Duration::from_millis(8);
/// What headers and parity add to the airtime of a turn.
const BURST_OVERHEAD_FACTOR: f64 = 1.2;
const MIN_PARITY_AIRTIME: Duration = Duration::from_micros(700);
/// The channel does not retry while its packet waits for a slot, so only the requests show that the server is gone.
const MAX_UNANSWERED_REQUEST_COUNT: u32 = 24;
/// Messages shrink to about this fraction of their size.
const COMPRESSION_DIVISOR: usize = 3;

fn get_max_slot_airtime(cost: Option<ByteCost>) -> Duration {
    if cost.is_some_and(ByteCost::is_slow) { MAX_SLOW_SLOT_AIRTIME } else { MAX_FAST_SLOT_AIRTIME }
}

fn estimate_channel_bytes(packet: &Packet) -> usize {
    OVERHEAD_BYTES + packet.estimate_bytes()
}

fn estimate_burst_bytes(packet: &BurstPacket) -> usize {
    OVERHEAD_BYTES + if let BurstPacket::Shard { data, .. } = packet { data.len() } else { 0 }
}

impl Exchange {
    pub(super) fn is_long_datagram(&self, byte_count: usize) -> bool {
        self.queue.gate.lock().needs_slot(byte_count)
    }

    pub(super) fn is_channel_waiting(&self) -> bool {
        let (packets, gate) = (&self.session.channel.outgoing_packets, self.queue.gate.lock());
        let has_several_segments = || packets.iter().filter(|packet| packet.count_data_bytes() > 0).nth(1).is_some();
        packets.front().is_some_and(|packet| gate.needs_slot(estimate_channel_bytes(packet)))
            || (gate.prefers_slots() && has_several_segments())
    }

    pub(super) fn is_burst_waiting(&self) -> bool {
        let (packet, gate) = (self.burst_sender.outgoing_packets.front(), self.queue.gate.lock());
        packet.is_some_and(|packet| gate.has_slotted_turns() && estimate_burst_bytes(packet) > OVERHEAD_BYTES)
    }

    fn is_waiting_for_slot(&self) -> bool {
        self.is_channel_waiting()
            || self.is_burst_waiting()
            || self.queue.get_first_held_size().is_some_and(|size| self.is_long_datagram(size))
    }

    /// Returns when the long packets can leave, or else when to ask for their slot.
    pub(super) fn get_slot_times(&self) -> (Option<Instant>, Option<Instant>) {
        if !self.is_waiting_for_slot() {
            return (None, None);
        }
        let slot = &self.queue.gate.lock().slot;
        let start_time = slot.get_start_time();
        (start_time, start_time.is_none().then(|| slot.get_request_time()))
    }

    /// Returns the airtime of as many packets of `sizes` as one slot takes.
    fn sum_airtime(&self, sizes: impl Iterator<Item = usize>) -> Duration {
        let gate = self.queue.gate.lock();
        let packet_airtime = gate.estimate_airtime(MAX_PACKET_BYTES);
        let max_airtime =
            if gate.cost.is_some() { get_max_slot_airtime(gate.cost).max(packet_airtime) } else { packet_airtime };
        let sums = sizes.scan(Duration::ZERO, |sum, size| {
            *sum += gate.estimate_airtime(size);
            Some(*sum)
        });
        sums.take_while(|&sum| sum <= max_airtime).last().unwrap_or(max_airtime)
    }

    /// Returns false unless a request is due.
    pub(super) fn request_slot(&mut self, now: Instant) -> Result<bool, ExchangeFailure> {
        if self.get_slot_times().1.is_none_or(|time| time > now) {
            return Ok(false);
        } else if !self.link.has_received_packets() && now - self.opened_at >= CONFIRMATION_TIMEOUT {
            return Err(ExchangeFailure::Unconfirmed);
        } else if self.unanswered_request_count >= MAX_UNANSWERED_REQUEST_COUNT {
            return Err(ExchangeFailure::Unanswered);
        }
        self.unanswered_request_count += 1;
        let sizes = self.session.channel.outgoing_packets.iter().map(estimate_channel_bytes);
        let sizes = sizes.chain(self.burst_sender.outgoing_packets.iter().map(estimate_burst_bytes));
        let group_bytes = Some(self.queue.count_group_bytes() / COMPRESSION_DIVISOR).filter(|&count| count > 0);
        let airtime = self.sum_airtime(sizes.chain(self.queue.list_held_sizes()).chain(group_bytes));
        let timer = &mut self.session.channel.timer;
        let request = SlotRequest::new(timer.get_clock_ms(now), airtime);
        let round_trip = timer.round_trip() + timer.hidden_pace.unwrap_or_default() / 2;
        let request = self.queue.gate.lock().slot.record_request(now, request, round_trip, timer.get_max_interval());
        let access = Access::Contended(timer.get_clock_fraction(now));
        let result = self.link.send_gate_packet(GatePacket::Request(request, self.create_departure(access)));
        self.count_packet(result).map(|()| true)
    }

    /// Sends what fits into an open slot, apart from a burst.
    pub(super) fn send_slot_packets(&mut self, now: Instant) -> Result<(), ExchangeFailure> {
        if !self.queue.gate.lock().slot.is_open(now) {
            return Ok(());
        } else if !self.is_waiting_for_slot() {
            self.queue.gate.lock().slot.release_slot(now);
            return Ok(());
        }
        loop {
            let (channel, is_used) = (&mut self.session.channel, self.queue.gate.lock().slot.is_used());
            // A slot has no contention, so requests need not wait for the pace.
            if channel.outgoing_packets.is_empty() && self.queue.count_group_bytes() > 0 && channel.can_send(now) {
                self.fill_channel(now, true)?;
            }
            let channel = &mut self.session.channel;
            channel.skip_redundant_packets();
            let Some(byte_count) = channel.outgoing_packets.front().map(estimate_channel_bytes) else { break };
            let fraction = channel.timer.get_clock_fraction(now);
            if !self.try_take_airtime(now, byte_count) {
                self.waiting_since.get_or_insert(now);
                return Ok(());
            }
            let access = if is_used { Access::SlotRest } else { Access::SlotStart(fraction) };
            self.send_channel_packet(now, Some(Trailer::Departure(self.create_departure(access))))?;
        }
        while let Some(datagram) = self.queue.take_held_datagram(|size| self.try_take_airtime(now, size)) {
            self.link.send_datagram(&datagram);
        }
        Ok(())
    }

    fn try_take_airtime(&self, now: Instant, byte_count: usize) -> bool {
        let mut gate = self.queue.gate.lock();
        let airtime = gate.estimate_airtime(byte_count);
        gate.slot.try_take_airtime(now, airtime)
    }

    /// Returns whether the next packet of a burst may leave.
    pub(super) fn try_take_burst_airtime(&self, now: Instant) -> bool {
        let byte_count = self.burst_sender.outgoing_packets.front().map_or(0, estimate_burst_bytes);
        !self.is_burst_waiting() || self.try_take_airtime(now, byte_count)
    }

    /// Tells the device the current policy, without waiting for a message to it.
    pub(super) fn send_advice(&mut self, now: Instant, slot: Option<SlotAdvice>) -> Result<(), ExchangeFailure> {
        let advice = self.create_advice(now);
        let result = self.link.send_gate_packet(GatePacket::Grant(slot, advice));
        self.count_packet(result)
    }

    pub(super) fn answer_request(
        &mut self,
        now: Instant,
        request: SlotRequest,
        queue_delay: Duration,
    ) -> Result<(), ExchangeFailure> {
        let delay = queue_delay + GRANT_LEAD * MAX_LEAD_MULTIPLE.min(request.failure_count.into());
        if self.sends_advice { self.grant_slot(now, request.get_airtime(), delay) } else { Ok(()) }
    }

    /// A device that avoids bursts sends its turn packet by packet, and asks for each slot itself.
    pub(super) fn grant_turn_slot(&mut self, now: Instant, airtime: Duration) -> Result<(), ExchangeFailure> {
        if self.rate.cost.is_none_or(ByteCost::is_slow) {
            return Ok(());
        }
        self.grant_slot(now, airtime.mul_f64(BURST_OVERHEAD_FACTOR) + MIN_PARITY_AIRTIME, TURN_PREPARATION_TIME)
    }

    /// A heartbeat or a round must not wait for a full calendar, because the quorum depends on its answer.
    pub(super) fn expedite_slot(&mut self, now: Instant) -> Result<(), ExchangeFailure> {
        let is_urgent = self.session.channel.has_pending_messages();
        let is_too_late = |(start, demand): &mut (Instant, SlotDemand)| {
            is_urgent && !demand.is_urgent && *start > now + MAX_URGENT_DELAY
        };
        let Some((_, demand)) = self.granted_slot.take_if(is_too_late) else { return Ok(()) };
        self.grant_slot(now, demand.airtime, Duration::ZERO)
    }

    /// Grants a slot that leaves a further `delay` to its advice. A device that already has one gets that again.
    fn grant_slot(&mut self, now: Instant, airtime: Duration, delay: Duration) -> Result<(), ExchangeFailure> {
        let earliest_time = now + self.queue.min_round_trip.lock().get_minimum().unwrap_or_default() + GRANT_LEAD;
        if self.granted_slot.is_none_or(|(start, _)| start < earliest_time) {
            let demand = SlotDemand {
                airtime: airtime.min(get_max_slot_airtime(self.rate.cost)),
                is_slow: self.rate.cost.map_or(airtime > MAX_UNGUARDED_AIRTIME, ByteCost::is_slow),
                is_urgent: self.session.channel.has_pending_messages(),
                max_delay: MAX_SLOT_DELAY,
            };
            let start =
                self.link.socket.link_state.lock().allocate_slot(earliest_time + delay, self.queue.get_cell(), demand);
            self.granted_slot = start.map(|start| (start, demand));
        }
        if self.granted_slot.is_none() && self.link.socket.link_state.lock().policy.frame.is_some() {
            let refusal = GatePacket::Refusal(self.create_advice(now));
            let result = self.link.send_gate_packet(refusal);
            return self.count_packet(result);
        }
        let slot = self.granted_slot.and_then(|(start, demand)| {
            Some(SlotAdvice {
                start: self.peer_clock.convert_time(start)?,
                airtime_micros: demand.airtime.as_micros() as u16,
            })
        });
        self.send_advice(now, slot)
    }
}
