//! Tells devices what the server has measured, so that they and the next server can act on it.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::acceptor_message::AcceptorRequest;
use pallas_wire::airtime::LinkAdvice;
use pallas_wire::ids::Member;

use crate::context::Context;
use crate::membership::roster::Roster;

/// A handshake, a report and a certificate, with a margin.
const CONNECTION_BYTES: u64 = 9_000;
/// On Wi-Fi, the 25 or so channel accesses of those bytes take longer than the bytes themselves.
const CONNECTION_ACCESS_AIRTIME: Duration = Duration::from_millis(5);
/// A dial window is sent again once it has changed by this factor.
const DIAL_WINDOW_TOLERANCE: f64 = 1.4;
const MAX_MESSAGES_PER_TICK: usize = 8;

/// The advice that each device holds.
#[derive(Debug, Default)]
pub struct LinkAdvisor(BTreeMap<Member, LinkAdvice>);

impl LinkAdvisor {
    pub fn record_advice(&mut self, member: Member, advice: LinkAdvice) {
        self.0.insert(member, advice);
    }

    /// Fast devices get a dial window in which all of them can connect, and slow devices one for the whole site.
    pub fn send_changed_advice(&mut self, context: &mut Context, roster: &Roster) {
        let costs = &context.link.costs;
        let online = context.presence.iter().filter(|(_, device)| device.is_online());
        let dial_windows = [false, true].map(|includes_slow| {
            let included = online.clone().filter(|&(holder, _)| includes_slow || !costs.is_slow(holder));
            let airtime: Duration = included
                .map(|(holder, _)| costs.estimate_airtime(holder, CONNECTION_BYTES) + CONNECTION_ACCESS_AIRTIME)
                .sum();
            (airtime / context.link.scheduler.get_cells().count_cells() as u32)
                .clamp(LinkAdvice::MIN_DIAL_WINDOW, LinkAdvice::MAX_DIAL_WINDOW)
        });
        let changes = online.filter_map(|(holder, device)| {
            let (slow_cost, held) =
                (costs.is_slow(holder).then(|| costs.get_cost(holder)), self.0.get(&device.member)?);
            let dial_window = dial_windows[usize::from(slow_cost.is_some())];
            let window_ratio = dial_window.max(held.dial_window).div_duration_f64(dial_window.min(held.dial_window));
            let is_measured = held.is_measured || !costs.needs_long_sample(holder);
            // A change of `is_measured` alone is not worth a message.
            let has_changed = slow_cost.is_some() != held.slow_cost.is_some() || window_ratio > DIAL_WINDOW_TOLERANCE;
            has_changed.then_some((device.member, LinkAdvice { is_measured, slow_cost, dial_window }))
        });
        for (member, advice) in changes.take(MAX_MESSAGES_PER_TICK).collect::<Vec<_>>() {
            self.record_advice(member, advice);
            roster.send_request(context, member, AcceptorRequest::AdviseLink(advice));
        }
    }
}
