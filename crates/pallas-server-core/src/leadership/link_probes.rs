//! Asks devices for a few packets of padding, so that their link costs stay known while no bulk data flows.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::airtime::LONG_SAMPLE_BYTES;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::Member;
use pallas_wire::message::ServerBody;
use pallas_wire::time::Instant;

use crate::context::Context;
use crate::roster::Roster;

/// The age at which the estimate of an ensemble member, a device with client requests, and any other is renewed.
const MEMBER_LIFETIME: Duration = Duration::from_secs(10);
const ACTIVE_LIFETIME: Duration = Duration::from_secs(120);
const IDLE_LIFETIME: Duration = Duration::from_secs(3600);
/// A probe that yields no conclusive sample is repeated after this long.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// An unmeasured device may be slow, so few are probed at once until many in a row have been fast.
const MIN_PROBES_PER_TICK: usize = 6;
const MAX_PROBES_PER_TICK: usize = 10;

/// The shares of the link's time that probes may take.
const SERVING_SHARE: f64 = 0.12;
const RESTORING_SHARE: f64 = 0.002;
/// A restore that depends on slow devices gains much from finding one that has become fast.
const SLOW_RESTORING_SHARE: f64 = 0.02;
/// Devices that only pauses have made look slow may overdraw the budget, because most turn out to be cheap.
const MAX_DOUBTFUL_DEBT: Duration = Duration::from_millis(60);
/// The pull passes over devices from about this multiple of the base cost.
const MIN_UNUSED_COST_RATIO: f64 = 1.25;
const SLOW_PULL_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct ProbeState {
    probed_at: Option<Instant>,
    is_outstanding: bool,
    /// Whether the device has sent a client request since its last probe.
    is_active: bool,
}

#[derive(Debug, Default)]
pub struct LinkProber {
    devices: BTreeMap<Member, ProbeState>,
    /// The airtime of the answers that the budget has not covered yet.
    debt: Duration,
    consecutive_fast_count: usize,
    last_tick_time: Instant,
}

impl LinkProber {
    pub fn record_client_request(&mut self, member: Member) {
        self.devices.entry(member).or_default().is_active = true;
    }

    /// Ends the probe of `member`, which was answered with `byte_count` bytes or lost with its connection.
    pub fn finish_probe(&mut self, context: &Context, member: Member, byte_count: usize) {
        let holder = context.presence.get_holder_id(member);
        self.devices.entry(member).and_modify(|state| state.is_outstanding = false);
        if context.presence.link_costs.is_slow(holder) {
            self.consecutive_fast_count = 0;
        } else if byte_count > 0 {
            self.consecutive_fast_count += 1;
        }
        self.debt += context.presence.link_costs.get_cost(holder).get_airtime(byte_count as u64);
    }

    /// While the server restores, the pull measures the devices that it uses, so only the others are probed.
    pub fn send_probes(&mut self, context: &mut Context, roster: &Roster, ensemble: &[Member], is_serving: bool) {
        let (now, costs) = (context.now, &context.presence.link_costs);
        let share = match costs.slow_pull_time {
            _ if is_serving => SERVING_SHARE,
            Some(time) if now - time < SLOW_PULL_LIFETIME => SLOW_RESTORING_SHARE,
            _ => RESTORING_SHARE,
        };
        self.debt = self.debt.saturating_sub((now - std::mem::replace(&mut self.last_tick_time, now)).mul_f64(share));
        let mut due_devices = Vec::new();
        for (holder, device) in context.presence.iter().filter(|(_, device)| device.is_eligible()) {
            let (state, is_member) =
                (self.devices.entry(device.member).or_default(), ensemble.contains(&device.member));
            let measured_at = costs.get_measurement_time(holder);
            let is_doubtful = measured_at.is_none() && costs.is_slow(holder);
            let max_debt = if is_doubtful { MAX_DOUBTFUL_DEBT } else { Duration::ZERO };
            let lifetime = match (is_member, is_serving) {
                (true, _) => MEMBER_LIFETIME,
                _ if self.debt > max_debt => continue,
                (_, true) if state.is_active => ACTIVE_LIFETIME,
                (_, true) => IDLE_LIFETIME,
                (_, false) if costs.get_cost(holder).get_ratio(costs.base_cost()) > MIN_UNUSED_COST_RATIO => {
                    MEMBER_LIFETIME
                }
                (_, false) => continue,
            };
            let is_half_measured = measured_at.is_some() && costs.needs_long_sample(holder);
            let is_due = costs.needs_long_sample(holder) || measured_at.is_none_or(|time| now - time >= lifetime);
            if is_due && !state.is_outstanding && state.probed_at.is_none_or(|time| now - time >= RETRY_INTERVAL) {
                due_devices.push((
                    !is_member,
                    !is_half_measured,
                    lifetime,
                    measured_at,
                    state.probed_at,
                    holder,
                    device.member,
                ));
            }
        }
        due_devices.sort_unstable();
        for (.., holder, member) in
            due_devices.into_iter().take(self.consecutive_fast_count.clamp(MIN_PROBES_PER_TICK, MAX_PROBES_PER_TICK))
        {
            self.devices.insert(member, ProbeState { probed_at: Some(now), is_outstanding: true, is_active: false });
            let costs = &context.presence.link_costs;
            let (length, is_slow) =
                (costs.get_message_limit(holder).min(LONG_SAMPLE_BYTES) as u16, costs.is_slow(holder));
            roster.send_body(context, member, ServerBody::Holder(HolderRequest::Pad { length }));
            if is_slow && context.presence.link_costs.get_measurement_time(holder).is_some() {
                break;
            }
        }
    }
}
