//! Routes the events of a server to its election, its standby role or its leadership.

mod administration;
mod erasure;
mod handover;
mod keys;
mod local_values;
mod member_keys;
mod needed_devices;
mod revocations;
mod status;
mod store_copies;
#[cfg(test)]
mod tests;
mod transport;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pallas_wire::acceptor_message::{AcceptorResponse, DeviceReport, Refusal};
use pallas_wire::epoch_certificate::Promise;
use pallas_wire::forced_recovery::RecoveryOrder;
use pallas_wire::genesis::Genesis;
use pallas_wire::identity::RevocationList;
use pallas_wire::ids::{ConnectionId, Epoch};
use pallas_wire::message::{DeviceBody, DeviceMessage};
use pallas_wire::simulation::RareState;
use pallas_wire::status::ServerFault;
use pallas_wire::time::Instant;

pub use self::administration::AdministrationError;
use self::handover::Challenges;
use self::revocations::RevocationLists;
use self::store_copies::CopyProbes;
use crate::archive::{ArchiveEvent, Prefetcher};
use crate::config::{GenesisState, ServerConfig};
use crate::context::{Context, Session};
use crate::effect::{Effect, Event};
use crate::leadership::Leadership;
use crate::succession::bootstrap::Bootstrap;
use crate::succession::discovery::Discovery;
use crate::succession::election::Election;
use crate::succession::standby::Standby;

/// The period of heartbeat, timeout and membership checks.
const TICK_INTERVAL: Duration = Duration::from_millis(250);

/// Long enough for a healthy standby to take over before an unfit server tries again.
const FAULT_BACKOFF: Duration = Duration::from_secs(20);

pub struct Server {
    context: Context,
    /// The name in the server's credential.
    name: Option<Arc<str>>,
    /// Present until the genesis value is on disk, on a site's first server only.
    bootstrap: Option<Bootstrap>,
    discovery: Discovery,
    election: Election,
    standby: Standby,
    leadership: Option<Leadership>,
    /// An order whose forced recovery has not been committed yet.
    recovery_order: Option<RecoveryOrder>,
    /// Since when voters have refused every pre-vote under `recovery_order`.
    order_refused_since: Option<Instant>,
    /// The revocations that came with orders. Each epoch of this server commits those that its value lacks.
    ordered_revocations: RevocationList,
    /// The names of the connected devices whose release is too old. They have no session (rule U1).
    refused_devices: BTreeMap<ConnectionId, Arc<str>>,
    fault: Option<ServerFault>,
    /// When `fault` last occurred.
    fault_time: Instant,
    challenges: Challenges,
    copy_probes: CopyProbes,
    revocation_lists: RevocationLists,
    next_tick: Instant,
}

impl Server {
    pub fn new(now: Instant, config: ServerConfig) -> Self {
        let genesis = config.genesis.clone();
        let mut discovery = Discovery::default();
        let mut context = Context::new(now, config);
        let mut server = Self {
            standby: Standby::new(&mut context),
            context,
            name: None,
            bootstrap: (genesis == GenesisState::Pending).then_some(Bootstrap::WaitingForDevices),
            election: Election::start_pre_vote(now, &mut discovery, false),
            discovery,
            leadership: None,
            recovery_order: None,
            order_refused_since: None,
            ordered_revocations: RevocationList::default(),
            refused_devices: BTreeMap::new(),
            fault: None,
            fault_time: Instant::default(),
            challenges: Challenges::default(),
            copy_probes: CopyProbes::default(),
            revocation_lists: RevocationLists::new(),
            next_tick: now + TICK_INTERVAL,
        };
        if let GenesisState::Stored(genesis) = genesis {
            server.adopt_genesis(&genesis);
        }
        server
    }

    /// Handles one event. The driver then drains [`Self::poll_effect`].
    pub fn handle(&mut self, now: Instant, event: Event) {
        self.context.now = now;
        self.dispatch_event(event);
        if now >= self.next_tick {
            self.next_tick = now + TICK_INTERVAL;
            self.update_leadership(Leadership::on_tick);
            self.check_restore_progress();
            self.separate_store_copies();
            self.separate_shared_keys();
            self.resume_reports();
            self.propose_rekey_orders();
            self.record_own_keys();
            self.report_fault();
        }
        if self.context.archive.next_deadline().is_some_and(|deadline| deadline <= now) {
            self.context.archive.on_timer(now, &mut self.context.presence, &mut self.context.link);
        }
        self.check_succession();
        self.check_adopted_value();
        self.advance_election();
        self.advance_standby();
        self.update_leadership(Leadership::run_due_work);
        self.forward_archive_effects();
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.poll_unabridged_effect().map(|effect| self.abridge_effect(effect))
    }

    /// For a driver that inspects the messages, and then calls [`Self::abridge_effect`] itself.
    pub fn poll_unabridged_effect(&mut self) -> Option<Effect> {
        self.context.effects.pop_front()
    }

    /// The time at which the driver must pass [`Event::Timer`], unless another event comes first.
    pub fn next_deadline(&self) -> Instant {
        let deadlines = [
            self.leadership.as_ref().and_then(Leadership::next_deadline),
            self.context.archive.next_deadline(),
            self.standby.prefetcher.next_deadline(),
        ];
        deadlines.into_iter().flatten().fold(self.next_tick, Instant::min)
    }

    fn dispatch_event(&mut self, event: Event) {
        match event {
            Event::Connected { connection, peer } if !peer.release.is_supported() => {
                self.refused_devices.insert(connection, peer.name);
            }
            Event::Connected { connection, peer } => {
                self.context.link.scheduler.reserve_handshake(self.context.now, self.context.sessions.len());
                self.context.sessions.insert(connection, Session::new(peer));
                // Otherwise the device would send back the membership that this server has committed.
                if let Some(leadership) = self.leadership.as_ref().filter(|leadership| leadership.is_restored()) {
                    self.discovery.record_membership(Arc::new(leadership.value().membership.clone()));
                }
                self.discovery.send_probe(&mut self.context, connection);
            }
            Event::Message { connection, message } => self.handle_message(connection, message),
            Event::Disconnected { connection } => {
                self.refused_devices.remove(&connection);
                self.standby.on_disconnected(&self.context, connection);
                self.context.sessions.remove(&connection);
                self.update_leadership(|leadership, context| leadership.on_disconnected(context, connection));
            }
            Event::Timer => {}
            Event::GenesisStored => {
                if let Some(Bootstrap::StoringGenesis(genesis)) = &self.bootstrap {
                    self.adopt_genesis(&genesis.clone());
                }
            }
            Event::BatchDurable(hash) => self.update_leadership(|leadership, _| leadership.on_batch_durable(hash)),
            Event::BatchesLoaded(batches) => {
                self.update_leadership(|leadership, context| leadership.on_batches_loaded(context, batches))
            }
            Event::Store { epoch, event } => {
                if let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.epoch() == epoch) {
                    leadership.on_store_event(&mut self.context, event);
                }
            }
            Event::Archive(ArchiveEvent::Finished { job, result }) if Prefetcher::owns_job(job) => {
                self.standby.prefetcher.on_finished(self.context.now, job, result);
            }
            Event::Archive(ArchiveEvent::StripeNeeded(hash)) if self.leadership.is_none() => {
                self.standby.prefetcher.invalidate_stripe(hash);
            }
            Event::Archive(event) => self.context.archive.on_event(
                self.context.now,
                &mut self.context.presence,
                &mut self.context.link,
                event,
            ),
            Event::DiskFailed(error) => self.record_fault(ServerFault::Disk(error)),
        }
    }

    fn handle_message(&mut self, connection: ConnectionId, message: DeviceMessage) {
        match message {
            DeviceMessage::Report(report) => self.handle_report(connection, report),
            DeviceMessage::MemberReport(report, proof) => {
                if let Some(session) = self.context.sessions.get_mut(&connection)
                    && let Some(member_key) = proof.verify(session.peer.key)
                {
                    session.member_key = member_key;
                    self.handle_report(connection, report);
                }
            }
            DeviceMessage::AbridgedReport(abridged) => self.handle_abridged_report(connection, abridged),
            DeviceMessage::RevocationList(message) => self.handle_list_message(connection, message),
            DeviceMessage::RetainedValue(value) => {
                self.context.sessions.entry(connection).and_modify(|session| session.retained_value = Some(value));
            }
            DeviceMessage::AccessPoint(access_point) => self.record_access_point(connection, access_point),
            DeviceMessage::Prefetched(response) => self.standby.on_response(&self.context, connection, response),
            DeviceMessage::Refusal(refusal) => self.handle_refusal(connection, refusal),
            DeviceMessage::Fenced { epoch, body: DeviceBody::Acceptor(AcceptorResponse::Promised(promise)) } => {
                self.handle_promise(connection, epoch, promise);
            }
            DeviceMessage::Fenced { epoch, body } => {
                if let Some(leadership) = self.leadership.as_mut().filter(|leadership| leadership.epoch() == epoch) {
                    leadership.handle_message(&mut self.context, connection, body);
                }
            }
        }
    }

    fn handle_report(&mut self, connection: ConnectionId, report: DeviceReport) {
        let (round, is_granted) = (report.round, report.is_pre_vote_granted);
        if let Some(session) = self.context.sessions.get_mut(&connection) {
            session.max_answered_round = session.max_answered_round.max(round);
        }
        let (value, membership) = (report.value.clone(), report.membership.clone());
        let slow_cost = report.link_advice.slow_cost;
        self.discovery.record_report(&mut self.context, connection, report);
        if let Some(bootstrap) = &mut self.bootstrap {
            bootstrap.check_devices(&mut self.context);
        }
        let session = self.context.sessions.get(&connection);
        let Some(member) = session.and_then(|session| self.discovery.get_member(session)) else { return };
        if let Some(cost) = slow_cost {
            let holder = self.context.presence.get_holder_id(member);
            self.context.link.costs.record_hint(self.context.now, holder, cost);
        }
        self.standby.on_report(&self.context, connection, member);
        if round == self.discovery.round {
            self.election.record_pre_vote(&mut self.context, member, is_granted);
        }
        self.check_followed_branch(!is_granted);
        if let Some(membership) = membership {
            self.update_leadership(|leadership, context| {
                leadership.on_membership_reported(context, connection, &membership)
            });
        }
        if let Some(value) = value {
            self.update_leadership(|leadership, context| leadership.on_value_reported(context, connection, value));
        }
        self.update_leadership(|leadership, context| leadership.send_certificate(context, connection));
    }

    fn handle_promise(&mut self, connection: ConnectionId, epoch: Epoch, promise: Promise) {
        let Some(session) = self.context.sessions.get_mut(&connection) else { return };
        if let (Some(member), Some(report)) = (session.member(), &mut session.report) {
            report.value_version = report.value_version.max(promise.value_version);
            self.election.record_promise(epoch, member, promise);
        }
    }

    fn handle_refusal(&mut self, connection: ConnectionId, refusal: Refusal) {
        let Some(session) = self.context.sessions.get(&connection) else { return };
        match refusal {
            Refusal::StaleEpoch(epochs) => self.discovery.record_epochs(epochs),
            Refusal::AlreadyPromised(epoch) if self.election.claimed_epoch() == Some(epoch) => {
                self.election.abandon_claim(&mut self.context);
            }
            Refusal::AlreadyPromised(_) => {}
            Refusal::UnknownVoterSets => {
                self.update_leadership(|leadership, context| leadership.send_full_certificate(context, connection))
            }
            Refusal::RevokedServer => self.record_fault(ServerFault::Revoked),
            Refusal::OtherGenesis(_) | Refusal::InvalidCertificate(_) => {
                tracing::warn!(device = %session.peer.name, %refusal, "a device refused this server");
            }
        }
    }

    fn adopt_genesis(&mut self, genesis: &Genesis) {
        self.bootstrap = None;
        self.discovery.record_membership(Arc::new(genesis.to_membership()));
        self.discovery.is_genesis_pinned = true;
    }

    /// Reacts to a higher epoch than the leadership's (rule S8).
    fn check_succession(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        if self.discovery.epochs.certified > leadership.epoch() {
            RareState::SteppedDown.record();
            self.end_leadership();
            self.election = Election::start_backoff(&mut self.context, Duration::ZERO);
        } else if self.discovery.epochs.highest > leadership.epoch() && matches!(self.election, Election::Idle) {
            RareState::ReelectedWhileServing.record();
            self.discovery.record_value(leadership.value().clone());
            self.election = Election::start_backoff(&mut self.context, Duration::ZERO);
        }
    }

    fn advance_election(&mut self) {
        if let Some(bootstrap) = &self.bootstrap {
            // Only a disk failure starts a backoff before the genesis value is stored.
            if let Bootstrap::StoringGenesis(genesis) = bootstrap
                && matches!(self.election, Election::Backoff { until } if until <= self.context.now)
            {
                self.context.emit_effect(Effect::StoreGenesis(genesis.clone()));
                self.election = Election::start_pre_vote(self.context.now, &mut self.discovery, false);
            }
            return;
        }
        if let Some(fault) = self.check_format_level() {
            return self.record_fault(fault);
        }
        if !self.open_rekey_orders() {
            return self.suspend_elections();
        }
        self.remove_obsolete_order();
        let election_result =
            self.election.poll_result(&mut self.context, &mut self.discovery, self.recovery_order.as_ref());
        if self.election.claimed_epoch().is_some() {
            self.end_leadership();
        }
        let Some(election_result) = election_result else { return };
        self.election = Election::Idle;
        (self.fault, self.standby.prefetcher.failure_count) = (None, 0);
        self.discovery.is_genesis_pinned = true;
        self.discovery.epochs.certified = election_result.certificate.claim.epoch;
        self.context.archive.candidate_bytes = std::mem::take(&mut self.standby.prefetcher.candidate_bytes);
        self.context.archive.standby_bytes = std::mem::take(&mut self.standby.prefetcher.standby_bytes);
        self.discovery.probe_unreported_devices(&mut self.context);
        let leadership = self.leadership.insert(Leadership::start(&mut self.context, election_result));
        // A rollback adopts an older value, but may continue it with local batches of the newest value's level.
        let newest_level = self.discovery.membership.as_ref().map(|newest| newest.format_level);
        leadership.raise_format_level(&mut self.context, newest_level.unwrap_or_default());
        leadership.merge_revocations(&mut self.context, &self.ordered_revocations);
        for value in self.discovery.branch_values.values() {
            leadership.record_branch(&mut self.context, value.clone());
        }
    }

    fn advance_standby(&mut self) {
        // A standby wins no election that would end its fault. A disk that still fails causes another.
        let has_expired = self.context.now - self.fault_time > 2 * FAULT_BACKOFF;
        self.fault.take_if(|fault| has_expired && matches!(fault, ServerFault::Disk(_)));
        // A pass outlasts the grants of single voters that cannot reach the serving server.
        let is_standby = self.election.is_standby()
            || (self.standby.prefetcher.is_active() && self.election.claimed_epoch().is_none());
        // The manifest tells a blocked candidate which devices it will need after the voters.
        let is_blocked =
            matches!(self.election, Election::PreVote { .. }) && self.standby.have_arrivals_ended(self.context.now);
        self.standby.prefetcher.is_standby = self.election.is_standby();
        let may_prefetch = (is_standby || is_blocked)
            && self.leadership.is_none()
            && self.fault.is_none()
            && self.context.config.keyring.find_missing_key().is_none();
        let value = self.discovery.value.as_ref().filter(|_| may_prefetch);
        self.standby.update_prefetch(&mut self.context, value);
    }

    fn check_format_level(&self) -> Option<ServerFault> {
        let required = self.discovery.membership.as_ref()?.format_level.0;
        let supported = self.context.config.archive.max_format_level.0;
        (required > supported).then_some(ServerFault::TooOld { required, supported })
    }

    fn record_fault(&mut self, fault: ServerFault) {
        if self.fault.as_ref() != Some(&fault) {
            tracing::error!(%fault, "this server is unfit to serve");
        }
        (self.fault, self.fault_time) = (Some(fault), self.context.now);
        self.suspend_elections();
    }

    fn suspend_elections(&mut self) {
        self.update_leadership(Leadership::release_voters);
        self.end_leadership();
        self.election = Election::start_backoff(&mut self.context, FAULT_BACKOFF);
    }

    fn end_leadership(&mut self) {
        if let Some(leadership) = self.leadership.take() {
            self.discovery.record_value(leadership.value().clone());
            leadership.end(&mut self.context);
        }
    }

    fn update_leadership(&mut self, update: impl FnOnce(&mut Leadership, &mut Context)) {
        if let Some(leadership) = &mut self.leadership {
            update(leadership, &mut self.context);
        }
    }

    fn forward_archive_effects(&mut self) {
        while let Some(effect) = self.context.archive.poll_effect() {
            self.context.emit_effect(Effect::Archive(effect));
        }
    }
}
