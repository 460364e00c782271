//! Asks devices for a few packets of padding, so that their link costs stay known while no bulk data flows.
//!
//! Probes go out one by one as background turns. Simultaneous answers of hidden stations would collide without end.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::airtime::LONG_SAMPLE_BYTES;
use pallas_wire::holder_message::HolderRequest;
use pallas_wire::ids::Member;
use pallas_wire::message::ServerBody;
use pallas_wire::time::Instant;

use crate::context::Context;
use crate::link::{Class, Flow, Transfer, TurnId};
use crate::membership::roster::Roster;

/// The age at which the estimate of an ensemble member, a device with client requests, and any other is renewed.
const MEMBER_LIFETIME: Duration = Duration::from_secs(10);
const ACTIVE_LIFETIME: Duration = Duration::from_secs(300);
const IDLE_LIFETIME: Duration = Duration::from_secs(3600);
/// Below this rate a slow member hardly delays anything, and its probes would be most of the site's traffic.
const MIN_BUSY_REQUESTS_PER_SECOND: f64 = 2.0;
/// A probe that yields no conclusive sample is repeated after this long, and from the third time on after twice as long.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// An unmeasured device may be slow, so it gets a short probe first, unless this many in a row have been fast.
const FAST_COUNT_FOR_LONG_PROBES: usize = 16;
/// On a congested link, probing pauses while this many probes of the last [`RETRY_INTERVAL`] are unanswered.
const MAX_OUTSTANDING_PROBES: usize = 3;
/// The channel accesses of a request, its answer and their acknowledgements.
const ACCESS_AIRTIME: Duration = Duration::from_millis(1);

/// The shares of the link's time that probes may take.
const SERVING_SHARE: f64 = 0.07;
/// An undetected slow member takes as much by itself.
const MEMBER_SHARE: f64 = 0.25;
const RESTORING_SHARE: f64 = 0.002;
/// A restore that depends on slow devices gains much from finding one that has become fast.
const SLOW_RESTORING_SHARE: f64 = 0.02;
/// The pull passes over devices from about this multiple of the base cost.
const MIN_UNUSED_COST_RATIO: f64 = 1.25;
const SLOW_PULL_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct ProbeState {
    retry_time: Instant,
    /// The number of probes since the estimate was last conclusive.
    attempt_count: u32,
    /// Whether the device has sent a client request since its last long probe.
    is_active: bool,
}

#[derive(Debug, Default)]
pub struct LinkProber {
    devices: BTreeMap<Member, ProbeState>,
    /// The most urgent device is last. A flag marks ensemble members.
    due_devices: Vec<(Member, bool)>,
    /// The turn and the send time of each unanswered probe.
    outstanding: BTreeMap<Member, (TurnId, Instant)>,
    share: f64,
    /// The send time and the expected airtime of the last probe.
    last_probe: (Instant, Duration),
    /// When the scheduler may grant the turn that it last refused.
    turn_retry_time: Instant,
    consecutive_fast_count: usize,
}

impl LinkProber {
    pub fn record_client_request(&mut self, member: Member) {
        self.devices.entry(member).or_default().is_active = true;
    }

    pub fn finish_probe(&mut self, context: &mut Context, member: Member) {
        let Some((turn, _)) = self.outstanding.remove(&member) else { return };
        context.link.scheduler.finish_turn(context.now, turn);
        self.consecutive_fast_count = if context.is_slow(member) { 0 } else { self.consecutive_fast_count + 1 };
    }

    /// Forgets a probe that was lost with the former connection of `member`.
    pub fn abandon_probe(&mut self, member: Member) {
        self.outstanding.remove(&member);
    }

    /// While the server restores, the pull measures the devices that it uses, so only the others are due.
    pub fn select_due_devices(&mut self, context: &Context, ensemble: &[Member], is_serving: bool) {
        let (now, costs) = (context.now, &context.link.costs);
        self.share = match costs.slow_pull_time {
            _ if is_serving => SERVING_SHARE,
            Some(time) if now - time < SLOW_PULL_LIFETIME => SLOW_RESTORING_SHARE,
            _ => RESTORING_SHARE,
        };
        let is_busy = context.link.scheduler.shares.request_rate.get_per_second(now) >= MIN_BUSY_REQUESTS_PER_SECOND;
        let mut due_devices = Vec::new();
        for (holder, device) in context.presence.iter().filter(|(_, device)| device.is_eligible()) {
            let (state, is_member) =
                (self.devices.entry(device.member).or_default(), ensemble.contains(&device.member));
            let lifetime = match (is_member, is_serving) {
                (true, true) if is_busy || costs.is_slow(holder) => MEMBER_LIFETIME,
                (true, _) => ACTIVE_LIFETIME,
                (_, true) if state.is_active => ACTIVE_LIFETIME,
                (_, true) => IDLE_LIFETIME,
                (_, false) if costs.get_cost(holder).get_ratio(costs.base_cost()) > MIN_UNUSED_COST_RATIO => {
                    MEMBER_LIFETIME
                }
                (_, false) => continue,
            };
            let measured_at = costs.get_measurement_time(holder).filter(|_| !costs.needs_long_sample(holder));
            if measured_at.is_some() {
                state.attempt_count = 0;
            }
            let is_due = measured_at.is_none_or(|time| now - time >= lifetime);
            if is_due && state.retry_time <= now && !self.outstanding.contains_key(&device.member) {
                due_devices.push((!is_member, lifetime, measured_at, state.attempt_count.abs_diff(1), device.member));
            }
        }
        due_devices.sort_unstable();
        self.due_devices = due_devices.into_iter().rev().map(|(is_other, .., member)| (member, !is_other)).collect();
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        let &(_, is_member) = self.due_devices.last()?;
        let mut expiry_times = Vec::from_iter(self.outstanding.values().map(|&(_, sent_at)| sent_at + RETRY_INTERVAL));
        expiry_times.sort_unstable();
        let window_time = expiry_times.into_iter().nth_back(MAX_OUTSTANDING_PROBES - 1).unwrap_or_default();
        let (sent_at, airtime) = self.last_probe;
        Some(
            window_time
                .max(self.turn_retry_time)
                .max(sent_at + airtime.div_f64(if is_member { MEMBER_SHARE } else { self.share })),
        )
    }

    pub fn send_due_probe(&mut self, context: &mut Context, roster: &Roster) {
        let (now, link) = (context.now, &mut context.link);
        let is_due = self.next_deadline().is_some_and(|deadline| deadline <= now);
        let Some(&(member, _)) = self.due_devices.last().filter(|_| is_due) else { return };
        let holder = context.presence.get_holder_id(member);
        // A pull leaves no time for background turns.
        let class = if self.share < SERVING_SHARE { Class::Succession } else { Class::Maintenance };
        let grant = match link.poll_grant(now, Transfer::new(Flow::Probe, class, holder)) {
            Ok(grant) => grant,
            Err(retry_time) => return self.turn_retry_time = retry_time,
        };
        let costs = &link.costs;
        let is_probably_fast = self.consecutive_fast_count >= FAST_COUNT_FOR_LONG_PROBES && !costs.is_slow(holder);
        let length = if is_probably_fast { u64::MAX } else { costs.get_message_limit(holder) }.min(LONG_SAMPLE_BYTES);
        self.last_probe = (now, costs.estimate_airtime(holder, length) + ACCESS_AIRTIME);
        self.outstanding.insert(member, (link.start_turn(now, grant, length), now));
        self.due_devices.pop();
        let state = self.devices.entry(member).or_default();
        let retry_interval = RETRY_INTERVAL * 2_u32.saturating_pow(state.attempt_count.saturating_sub(1));
        *state = ProbeState {
            retry_time: now + retry_interval.min(ACTIVE_LIFETIME),
            attempt_count: state.attempt_count + 1,
            is_active: state.is_active && length < LONG_SAMPLE_BYTES,
        };
        roster.send_body(context, member, ServerBody::Holder(HolderRequest::Pad { length: length as u16 }));
    }
}
