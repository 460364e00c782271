//! What a candidate learns from the devices' reports (rule S1).

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_wire::acceptor_message::{DeviceReport, KnownEpochs, Probe};
use pallas_wire::forced_recovery::RecoveryOrder;
use pallas_wire::ids::{BranchId, ConnectionId, Member};
use pallas_wire::message::ServerMessage;
use pallas_wire::register::{Membership, RegisterValue, Version};
use pallas_wire::time::Instant;

use super::local_values::{LocalValues, SeedValues};
use crate::Effect;
use crate::context::{Context, Session};

/// A device whose disk hangs keeps its connection open, so another is asked for its value after this time.
const VALUE_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(crate) struct Discovery {
    /// The number of the current pre-vote round.
    pub round: u64,
    pub epochs: KnownEpochs,
    /// The newest membership seen. Its genesis hash selects the history that this server follows.
    pub membership: Option<Arc<Membership>>,
    /// The newest value seen.
    pub value: Option<Arc<RegisterValue>>,
    /// The newest value seen of each branch.
    pub branch_values: BTreeMap<BranchId, Arc<RegisterValue>>,
    /// Whether probes ask to succeed a server whose restore is blocked.
    pub challenges_blocked_server: bool,
    pub local_values: LocalValues,
    pub(super) seed: SeedValues,
    /// The last value seen that is older than `value`. A rollback may adopt it.
    pub older_value: Option<Arc<RegisterValue>>,
    /// Set once the server has created or served the history, after which it follows no other.
    pub is_genesis_pinned: bool,
    /// The device that was asked for a newer value. Asking one at a time keeps 600 devices from all sending it.
    value_request: Option<ConnectionId>,
    value_requested_at: Instant,
}

impl Discovery {
    pub fn genesis(&self) -> Option<Hash> {
        self.membership.as_ref().map(|membership| membership.genesis)
    }

    /// Returns whether the device has pinned another history (rule I3).
    pub fn is_foreign(&self, session: &Session) -> bool {
        get_pinned_genesis(session).is_some_and(|genesis| Some(genesis) != self.genesis())
    }

    /// Returns the device's identity, once it has reported and unless it is foreign.
    pub fn get_member(&self, session: &Session) -> Option<Member> {
        session.member().filter(|_| !self.is_foreign(session))
    }

    /// Returns whether a connected device has a newer value than [`Self::value`].
    pub fn is_fetching_value(&self) -> bool {
        self.value_request.is_some()
    }

    pub fn send_probe(&self, context: &mut Context, connection: ConnectionId) {
        self.send_probe_with(context, connection, self.value_request == Some(connection));
    }

    pub fn send_probe_with(&self, context: &mut Context, connection: ConnectionId, is_value_requested: bool) {
        let Some(session) = context.sessions.get_mut(&connection) else { return };
        session.probed_round = self.round;
        let probe = Probe {
            candidate: context.candidate,
            round: self.round,
            known_membership: self.membership.as_ref().map(|membership| (membership.genesis, membership.version)),
            is_value_requested,
            challenges_blocked_server: self.challenges_blocked_server,
        };
        context.emit_effect(Effect::Send { connection, message: ServerMessage::Probe(probe) });
    }

    pub fn probe_all_devices(&self, context: &mut Context) {
        context.list_connections().into_iter().for_each(|connection| self.send_probe(context, connection));
    }

    /// A device may have refused its first probe under a revocation that never committed.
    pub fn probe_unreported_devices(&self, context: &mut Context) {
        let mut connections = context.list_connections();
        connections.retain(|connection| context.sessions[connection].report.is_none());
        connections.into_iter().for_each(|connection| self.send_probe(context, connection));
    }

    pub fn record_report(&mut self, context: &mut Context, connection: ConnectionId, mut report: DeviceReport) {
        let (membership, value) = (report.membership.take(), report.value.take());
        let (genesis, epochs) = (report.genesis, report.epochs);
        let Some(session) = context.sessions.get_mut(&connection) else { return };
        // A report that was overtaken must not hide the version that a promise named.
        report.value_version = report.value_version.max(get_value_version(session));
        let (previous_branch, contradicts_seed) = (self.get_branch(), self.select_branch(&report));
        session.report = Some(report);
        if contradicts_seed {
            // The devices have not sent a membership that is older than the seed's.
            self.forget_history();
            return self.probe_all_devices(context);
        }

        if genesis.is_some() && genesis != self.genesis() {
            if membership.is_none() || !self.prefers_history(context, genesis) {
                return;
            }
            self.forget_history();
        }
        self.record_epochs(epochs);
        if let Some(membership) = membership {
            self.record_membership(membership);
        }
        if let Some(value) = value {
            self.value_request.take_if(|asked| *asked == connection);
            self.record_value(value);
        }
        if self.get_branch() != previous_branch {
            self.record_seed_values();
        }
    }

    fn forget_history(&mut self) {
        *self = Self { round: self.round, seed: std::mem::take(&mut self.seed), ..Self::default() };
    }

    /// A spare that meets two histories follows the one with more devices, so that one stray device captures nothing.
    fn prefers_history(&self, context: &Context, genesis: Option<Hash>) -> bool {
        let count_devices = |genesis: Option<Hash>| {
            context
                .sessions
                .values()
                .filter(|session| genesis.is_some() && get_pinned_genesis(session) == genesis)
                .count()
        };
        !self.is_genesis_pinned && count_devices(genesis) > count_devices(self.genesis())
    }

    pub fn record_epochs(&mut self, epochs: KnownEpochs) {
        self.epochs.highest = self.epochs.highest.max(epochs.highest);
        // No epoch of a generation that two branches have used may certify the devices of both (rule F2).
        if [epochs.certified, self.epochs.certified].iter().any(|epoch| epoch.collides_with(self.epochs.highest)) {
            self.epochs.highest.number = u32::MAX;
        }
        self.epochs.certified = self.epochs.certified.max(epochs.certified);
    }

    pub fn record_membership(&mut self, membership: Arc<Membership>) {
        if self.membership.as_ref().is_some_and(|known| known.version >= membership.version) {
            return;
        }
        // Only a certified server proposes values.
        self.record_epochs(KnownEpochs { highest: membership.version.epoch, certified: membership.version.epoch });
        // The first server may have died before any device accepted a value.
        if membership.version == Version::default() {
            self.value = Some(Arc::new(RegisterValue::from_genesis(Membership::clone(&membership))));
        }
        self.membership = Some(membership);
    }

    pub fn record_value(&mut self, value: Arc<RegisterValue>) {
        let newest = self.branch_values.entry(value.version().epoch.branch()).or_insert_with(|| value.clone());
        if newest.version() < value.version() {
            *newest = value.clone();
        }
        if self.value.as_ref().is_none_or(|known| known.version() < value.version()) {
            self.record_membership(Arc::new(value.membership.clone()));
            self.value = Some(value);
        } else if self.value.as_ref().is_some_and(|known| known.version() > value.version()) {
            self.older_value = Some(value);
        }
    }

    /// Iterates over the older values that the connected devices have retained beside their newest.
    pub fn iter_retained_values<'a>(
        &self,
        context: &'a Context,
    ) -> impl Iterator<Item = &'a Arc<RegisterValue>> + use<'a> {
        let genesis = self.genesis();
        let values = context.sessions.values().filter_map(|session| session.retained_value.as_ref());
        values.filter(move |value| Some(value.membership.genesis) == genesis)
    }

    /// Asks the device with the newest value for it, unless that value is known or a request is outstanding.
    pub fn fetch_newest_value(&mut self, context: &mut Context, order: Option<&RecoveryOrder>) {
        if let Some(asked) = self.value_request.and_then(|asked| context.sessions.get_mut(&asked)) {
            if context.now - self.value_requested_at < VALUE_TIMEOUT {
                return;
            }
            asked.value_timeout_count += 1;
        }
        // The device that was asked last may have replaced the value that it had reported.
        self.value.take_if(|value| order.is_some_and(|order| order.request.excludes_version(value.version())));
        if let Some(order) = order.filter(|_| self.value.is_none()) {
            let mut local_values = self.local_values.complete.values();
            let local_value = local_values.rfind(|local| !order.request.excludes_version(local.version()));
            let retained_value = self.iter_retained_values(context).find(|value| value.version() == order.request.base);
            self.value = retained_value.or(local_value).cloned();
        }
        let known_version = self.value.as_deref().map(RegisterValue::version).unwrap_or_default();
        self.value_request = context
            .sessions
            .iter()
            .filter(|(_, session)| get_value_version(session) > known_version && !self.is_foreign(session))
            .filter(|(_, session)| {
                order.is_none_or(|order| !order.request.excludes_version(get_value_version(session)))
            })
            .max_by_key(|(_, session)| (Reverse(session.value_timeout_count), get_value_version(session)))
            .map(|(&connection, _)| connection);
        if let Some(connection) = self.value_request {
            self.value_requested_at = context.now;
            self.send_probe(context, connection);
        }
    }
}

fn get_pinned_genesis(session: &Session) -> Option<Hash> {
    session.report.as_ref()?.genesis
}

fn get_value_version(session: &Session) -> Version {
    session.report.as_ref().map(|report| report.value_version).unwrap_or_default()
}
