//! The rate probes of an exchange: a server sends them, and a device reports their result.

use pallas_wire::airtime::{ByteCost, CostSample};
use tokio::time::Instant;

use super::{Exchange, ExchangeFailure};
use crate::transport::gate::{Access, Departure};
use crate::transport::rate_probe::{PROBE_PACKET_COUNT, ProbeStep};

impl Exchange {
    pub(super) fn create_departure(&self, access: Access) -> Departure {
        let link_state = self.link.socket.link_state.lock();
        Departure { access, cost: link_state.own_cost.filter(|_| !link_state.is_own_cost_outdated) }
    }

    pub(super) fn receive_rate_probe(&mut self, now: Instant, index: u8, byte_count: usize) {
        if !self.queue.is_gated {
            return;
        }
        let mut link_state = self.link.socket.link_state.lock();
        let was_slow = link_state.own_cost.is_some_and(ByteCost::is_slow);
        let result = self.rate_meter.record_packet(now, index, byte_count, was_slow);
        link_state.is_own_cost_outdated = result.is_none();
        let Some(cost) = result else { return };
        link_state.own_cost = result;
        drop(link_state);
        self.queue.gate.lock().cost = result;
        // The server must know even an idle device's rate, because it stores fragments there.
        if cost.is_slow() != was_slow && self.session.channel.outgoing_packets.is_empty() {
            self.session.channel.send_empty_packet(now);
        }
    }

    pub(super) fn record_reported_cost(&mut self, now: Instant, cost: Option<ByteCost>) {
        if self.sends_advice && self.rate.record_report(now, cost, &mut self.link.socket.link_state.lock().rate_survey)
        {
            self.schedule_rate_probe(now);
        }
    }

    fn schedule_rate_probe(&mut self, now: Instant) {
        let mut link_state = self.link.socket.link_state.lock();
        let cell_count = link_state.count_cells();
        self.rate.schedule_probe(now, &mut link_state.rate_survey, cell_count);
    }

    pub(super) fn send_rate_probe(&mut self, now: Instant) -> Result<(), ExchangeFailure> {
        if self.queue.take_probe_request() && self.sends_advice {
            let (is_member, mut link_state) = (self.queue.is_member(now), self.link.socket.link_state.lock());
            let cell_count = link_state.count_cells();
            self.rate.join_survey(now, &mut link_state.rate_survey, cell_count, is_member);
        }
        match self.rate.take_due_step(now) {
            Some(ProbeStep::WakeUp) => self.send_advice(now, None),
            Some(ProbeStep::Probe) => (0..PROBE_PACKET_COUNT).try_for_each(|index| {
                let result = self.link.send_rate_probe(index);
                self.count_packet(result)
            }),
            None => Ok(()),
        }
    }

    /// Among hidden stations, collisions and slots distort the spacing of a burst, so the device's report overrules it.
    pub(super) fn is_sample_plausible(&self, sample: CostSample) -> bool {
        let has_hidden_stations = !self.link.socket.link_state.lock().policy.spacing.is_zero();
        !has_hidden_stations || self.rate.cost.is_none_or(|cost| !cost.is_slow() && !sample.cost.is_slow())
    }
}
