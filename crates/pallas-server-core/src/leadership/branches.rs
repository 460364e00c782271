//! Recording the values of other branches in the register, before any device replaces them (rule F4).

use std::collections::BTreeSet;
use std::sync::Arc;

use pallas_wire::acceptor_message::{DeviceReport, Probe};
use pallas_wire::client_message::ClientReply;
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::ServerMessage;
use pallas_wire::register::branch::SalvageCounts;
use pallas_wire::register::{Membership, RegisterValue, Version};
use pallas_wire::simulation::Mutation;

use super::proposer::{Change, list_retained_ancestors};
use super::{Leadership, Phase};
use crate::Effect;
use crate::context::Context;
use crate::local_state::{LocalState, select_ancestors};

impl Leadership {
    /// Returns whether this epoch is the first of its generation, and has proposed no value.
    pub fn is_generation_unstarted(&self) -> bool {
        self.proposer.newest_value().version().epoch.generation < self.epoch().generation
    }

    fn is_unrecorded(&self, version: Version) -> bool {
        version.epoch.branch() != self.epoch().branch()
            && version.epoch < self.epoch()
            && !self.proposer.newest_value().covers_version(version)
            && !self.proposer.unproposed_branches.contains_key(&version)
            && !Mutation::IgnoreOtherBranch.is_enabled()
    }

    /// Returns whether the device on `connection` has yet to send its value or its membership of another branch, and asks
    /// for each once. A device that is neither voter nor witness may be the only one that knows of a revocation.
    pub(super) fn await_branch_value(&mut self, context: &mut Context, connection: ConnectionId) -> bool {
        // The manifest of the device's newest value may be lost.
        if let Some(retained) = context.sessions.get(&connection).and_then(|session| session.retained_value.clone())
            && retained.membership.genesis == self.certificate.membership.genesis
        {
            self.record_branch(context, retained);
        }
        let membership = &self.certificate.membership;
        let report = context.sessions.get(&connection).and_then(|session| session.report.as_ref());
        let report = report.filter(|report| report.genesis == Some(membership.genesis));
        let Some(&DeviceReport { value_version, membership_version, .. }) = report else { return false };
        let mut send_probe = |is_value_requested: bool| {
            let probe = Probe {
                candidate: context.candidate,
                round: 0,
                known_membership: is_value_requested.then_some((membership.genesis, membership.version)),
                is_value_requested,
                challenges_blocked_server: false,
            };
            context.emit_effect(Effect::Send { connection, message: ServerMessage::Probe(probe) });
            false
        };
        let has_value = !self.is_unrecorded(value_version)
            || *self.value_requests.entry(connection).or_insert_with(|| send_probe(true));
        let has_membership = membership_version <= value_version
            || !self.is_unrecorded(membership_version)
            || *self.membership_requests.entry(connection).or_insert_with(|| send_probe(false));
        !(has_value && has_membership)
    }

    pub fn on_membership_reported(&mut self, context: &mut Context, connection: ConnectionId, membership: &Membership) {
        self.membership_requests.insert(connection, true);
        if self.is_unrecorded(membership.version) {
            self.merge_revocations(context, &membership.revocations);
        }
    }

    pub fn on_value_reported(&mut self, context: &mut Context, connection: ConnectionId, value: Arc<RegisterValue>) {
        self.value_requests.insert(connection, true);
        self.record_branch(context, value);
    }

    /// Adds `value` to the next proposal, if it belongs to another branch. Its revocations block clients at once.
    pub fn record_branch(&mut self, context: &mut Context, value: Arc<RegisterValue>) {
        if !self.is_unrecorded(value.version()) {
            return;
        }
        let (epoch, sealed_position) = (u64::from(value.version().epoch), value.archive.sealed.write.0);
        tracing::warn!(epoch, sealed_position, "found a register value of another branch of the log");
        self.merge_revocations(context, &value.membership.revocations);
        self.proposer.unproposed_branches.insert(value.version(), value);
        if let Phase::Serving(service) = &mut self.phase {
            service.salvage.on_branch_found(context.now);
        }
    }

    /// Adds those of `states` to the next proposal that may have writes which the log lacks. The newest must be first.
    pub fn record_local_states(&mut self, context: &mut Context, states: &[LocalState]) {
        let (current, mut recorded) = (self.proposer.newest_value().clone(), BTreeSet::new());
        for state in states.iter().filter(|state| state.is_other_branch_of(&current)) {
            // Of each branch, that is the newest state, and the newest one without damage.
            let branch = state.value.version().epoch.branch();
            if !recorded.contains(&(branch, true)) && recorded.insert((branch, state.has_all_stripes())) {
                self.record_branch(context, state.value.clone());
            }
        }
        self.proposer.unproposed_ancestors = select_ancestors(&current, states);
    }

    /// Tells the device on `connection` if a salvage may still log sealed writes, so that it keeps waiting (rule F6).
    ///
    /// A device that an order has given up may hold a state which the register does not record.
    pub(super) fn report_pending_salvage(&self, context: &mut Context, connection: ConnectionId) {
        let reports = &self.proposer.newest_value().loss_reports;
        let excluded_names = BTreeSet::from_iter(reports.iter().flat_map(|report| &report.excluded_devices));
        if context.presence.iter().any(|(_, device)| device.is_awaited() && excluded_names.contains(&device.name))
            || !self.proposer.unproposed_branches.is_empty()
            || context.archive.may_salvage_writes(context.now, &context.presence)
        {
            self.roster.send_reply(context, connection, ClientReply::SalvagePending);
        }
    }

    /// Lists the sources whose salvaged writes are sealed again, and requests that seal for the others. Until then only
    /// the ensemble has the writes, so the register must keep the manifest of their source.
    fn list_finished_sources(&mut self, context: &mut Context) -> Vec<(Version, SalvageCounts)> {
        let (saved_position, sealed_position) = (self.get_positions().0, self.value().archive.sealed.write);
        let mut finished = Vec::from_iter(context.archive.salvager().iter_finished());
        finished.retain(|(version, _)| {
            let end_position = self.salvage_end_positions.entry(*version).or_insert_with(|| {
                context.archive.request_seal(context.now, &mut context.presence, &mut context.link);
                saved_position
            });
            *end_position <= sealed_position
        });
        finished
    }

    pub(super) fn has_branch_changes(&mut self, context: &mut Context) -> bool {
        self.proposer.has_recordable_branch()
            || !self.proposer.unproposed_ancestors.is_empty()
            || !list_retained_ancestors(context, self.value()).is_empty()
            || !self.list_finished_sources(context).is_empty()
    }

    pub(super) fn propose_branches(&mut self, context: &mut Context) {
        let finished = self.list_finished_sources(context);
        self.proposer.propose(context, &self.roster, Change::Branches, |value| {
            finished.into_iter().for_each(|(version, counts)| value.finish_branch(version, counts));
        });
    }
}
