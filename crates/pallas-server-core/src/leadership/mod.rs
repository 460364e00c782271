//! The time for which a server holds one certified epoch.
//!
//! This file routes events. `restore` takes the leadership from its certificate to serving, `reconfiguration` decides what
//! to commit next, and `liveness` tracks which members are present.

mod branches;
mod link_advice;
mod link_probes;
mod liveness;
mod notices;
mod progress;
mod proposer;
mod reconfiguration;
mod releases;
mod restore;
mod tail_copy;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::entry::WritePosition;
use pallas_codec::hash::Hash;
use pallas_wire::acceptor_message::{AcceptorRequest, AcceptorResponse};
use pallas_wire::client_message::{ClientReply, ClientRequest, ReadRefusal, SiteState};
use pallas_wire::epoch_certificate::{AbridgedCertificate, EpochCertificate};
use pallas_wire::erasure::BranchPosition;
use pallas_wire::holder_message::HolderResponse;
use pallas_wire::ids::{ConnectionId, Epoch, Member};
use pallas_wire::message::{DeviceBody, ServerBody};
use pallas_wire::register::{LossReport, RegisterValue, Version};
use pallas_wire::simulation::RareState;
use pallas_wire::time::Instant;
use pallas_wire::write::AdmittedWrite;

use self::link_advice::LinkAdvisor;
use self::link_probes::LinkProber;
use self::notices::Notices;
use self::proposer::Proposer;
use self::reconfiguration::Reconfiguration;
use crate::StoreEvent;
use crate::archive::ProgressMeter;
use crate::context::Context;
use crate::membership::roster::Roster;
use crate::service::{CustodyContext, Service};
use crate::succession::election::ElectionResult;
use crate::tail::{RecoveredTail, Replicator, TailRecovery};

enum Phase {
    /// Rule S5.
    RecoveringTail(TailRecovery),
    /// Rule S6: the batches with too few holders are saved on a new ensemble, then the restore point is committed.
    CommittingRestorePoint(RecoveredTail),
    /// Rule S7. The archive has been pulling stripes since the leadership began.
    RestoringArchive(RecoveredTail),
    /// The record store is applying the recovered writes, of `raw_bytes` in all.
    ApplyingTail {
        tail: RecoveredTail,
        raw_bytes: u64,
    },
    Serving(Box<Service>),
}

pub(crate) struct Leadership {
    certificate: Arc<EpochCertificate>,
    abridged_certificate: Arc<AbridgedCertificate>,
    phase: Phase,
    roster: Roster,
    proposer: Proposer,
    /// Present once the restore point is decided and an ensemble is chosen.
    replicator: Option<Replicator>,
    /// Saves the recovered batches in an extent that no value lists yet.
    tail_copy: Option<Replicator>,
    copy_turns: tail_copy::CopyTurns,
    /// The end of the last such copy, or `started_at`.
    tail_copied_at: Instant,
    /// Whether a member has lacked the space for the copy that the restore point needs.
    is_copy_refused: bool,
    reconfiguration: Reconfiguration,
    notices: Notices,
    link_prober: LinkProber,
    link_advisor: LinkAdvisor,
    /// The members that hold tail fragments which they will have to delete.
    tail_holders: BTreeSet<Member>,
    /// When to send each member whose storage was full its requests again.
    retry_times: BTreeMap<Member, Instant>,
    /// The connections that were asked for their value of another branch, and whether each has answered.
    value_requests: BTreeMap<ConnectionId, bool>,
    /// The same for their membership.
    membership_requests: BTreeMap<ConnectionId, bool>,
    /// For each source of salvage whose writes are all in the log, a position that covers them.
    salvage_end_positions: BTreeMap<Version, WritePosition>,
    /// Measures all traffic of the rebuild.
    link_meter: ProgressMeter,
    /// When the heartbeats that are due will be sent.
    heartbeat_time: Option<Instant>,
    started_at: Instant,
    /// The last time at which the restore did not wait for absent devices.
    unblocked_at: Instant,
    /// The last time at which w members of the ensemble were online.
    ensemble_available_at: Instant,
    /// The earliest time and round of the next survey of round trips.
    next_survey: (Instant, u64),
}

impl Leadership {
    pub fn start(context: &mut Context, ElectionResult { certificate, adopted_value }: ElectionResult) -> Self {
        let epoch = certificate.claim.epoch;
        tracing::info!(epoch = u64::from(epoch), is_forced = certificate.order.is_some(), "won the epoch");
        if adopted_value.membership.voter_sets.len() > 1 {
            RareState::JointValueAdopted.record();
        }
        context.archive.start_epoch(
            context.now,
            &mut context.presence,
            &mut context.link,
            epoch,
            adopted_value.archive.clone(),
        );
        let ordered_losses = certificate.order.as_ref().map(|order| &order.request.lost_stripes.hashes);
        if let Some(hashes) = ordered_losses.or(adopted_value.find_unpublished_losses()) {
            context.archive.permit_losses(hashes.clone());
        }
        if certificate.order.is_some() || adopted_value.branches.iter().any(|branch| !branch.missing_ranges.is_empty())
        {
            context.archive.require_full_copy(crate::archive::FullCopyReason::Recovery);
        }
        let excluded = certificate.order.as_ref().map(|order| order.request.get_excluded_members());
        let mut leadership = Self {
            abridged_certificate: Arc::new((&certificate).into()),
            certificate: Arc::new(certificate),
            phase: Phase::RecoveringTail(TailRecovery::start(context, &adopted_value, excluded)),
            roster: Roster::new(epoch),
            reconfiguration: Reconfiguration::new(&adopted_value),
            proposer: Proposer::new(adopted_value),
            replicator: None,
            tail_copy: None,
            copy_turns: Default::default(),
            tail_copied_at: context.now,
            is_copy_refused: false,
            notices: Notices::new(context.now),
            link_prober: LinkProber::default(),
            link_advisor: LinkAdvisor::default(),
            tail_holders: BTreeSet::new(),
            retry_times: BTreeMap::new(),
            value_requests: BTreeMap::new(),
            membership_requests: BTreeMap::new(),
            salvage_end_positions: BTreeMap::new(),
            link_meter: ProgressMeter::default(),
            heartbeat_time: None,
            started_at: context.now,
            unblocked_at: context.now,
            ensemble_available_at: context.now,
            next_survey: (context.now, liveness::ROUNDS_PER_SURVEY),
        };
        leadership.mark_revoked_devices(context);
        for connection in context.list_connections() {
            leadership.send_certificate(context, connection);
        }
        leadership
    }

    /// Tells the devices to look for another server. They repeat their unanswered requests in the next epoch.
    pub fn end(mut self, context: &mut Context) {
        tracing::info!(epoch = u64::from(self.epoch()), "gave up the epoch");
        self.set_site_state(context, SiteState::NoQuorum);
        context.archive.stop_epoch(context.now, &mut context.presence, &mut context.link);
    }

    pub fn epoch(&self) -> Epoch {
        self.roster.epoch()
    }

    /// The last committed value, or the adopted one before the first commit.
    pub fn value(&self) -> &Arc<RegisterValue> {
        self.proposer.value()
    }

    pub fn is_restored(&self) -> bool {
        matches!(self.phase, Phase::Serving(_))
    }

    pub fn is_online(&self, member: &Member) -> bool {
        self.roster.is_online(member)
    }

    /// Returns the saved and the sealed position.
    pub fn get_positions(&self) -> (WritePosition, WritePosition) {
        (self.notices.current().saved_position, self.notices.current().sealed_position)
    }

    pub fn count_salvaged_writes(&self, report: &LossReport) -> usize {
        let Phase::Serving(service) = &self.phase else { return 0 };
        report.quarantined_extents.iter().filter_map(|extent| service.salvage.write_counts.get(&extent.id)).sum()
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        let phase_deadline = match &self.phase {
            Phase::Serving(service) => service.next_deadline().into_iter().chain(self.notices.next_deadline()).min(),
            Phase::RecoveringTail(recovery) => recovery.next_deadline(),
            _ => self.copy_turns.retry_time,
        };
        [phase_deadline, self.link_prober.next_deadline(), self.roster.next_deadline(), self.heartbeat_time]
            .into_iter()
            .flatten()
            .min()
    }

    /// Shows the certificate on `connection`, once its device has reported (rule S4).
    pub fn send_certificate(&mut self, context: &mut Context, connection: ConnectionId) {
        if self.await_branch_value(context, connection) {
            return;
        }
        let epoch = self.epoch();
        let Some(session) = context.sessions.get_mut(&connection) else { return };
        let Some(report) = &session.report else { return };
        let is_foreign = report.genesis.is_some_and(|genesis| genesis != self.certificate.membership.genesis);
        if !is_foreign
            && !report.epochs.certified.collides_with(epoch)
            && std::mem::replace(&mut session.certified_epoch, epoch) != epoch
        {
            let request = if report.epochs.certified == epoch {
                AcceptorRequest::Certify(None)
            } else if report.voter_sets_hash == Some(self.abridged_certificate.voter_sets_hash) {
                AcceptorRequest::CertifyAbridged(self.abridged_certificate.clone())
            } else {
                AcceptorRequest::Certify(Some(self.certificate.clone()))
            };
            context.send_fenced(connection, epoch, ServerBody::Acceptor(request));
        }
    }

    /// Answers a device that could not use the abridged certificate.
    pub fn send_full_certificate(&mut self, context: &mut Context, connection: ConnectionId) {
        if context.sessions.get(&connection).is_some_and(|session| session.certified_epoch == self.epoch()) {
            let request = AcceptorRequest::Certify(Some(self.certificate.clone()));
            context.send_fenced(connection, self.epoch(), ServerBody::Acceptor(request));
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, connection: ConnectionId, body: DeviceBody) {
        // Any message of this epoch shows that the device has accepted the certificate, even one that overtook its
        // `Certified` response.
        let Some(member) = self.roster.get_member(connection).or_else(|| self.admit_device(context, connection)) else {
            return;
        };
        // Padding needs no storage, so it does not show that a member can vote or append.
        if !matches!(body, DeviceBody::Holder(HolderResponse::Padding(_))) {
            self.roster.record_message(context, connection, member);
        }
        match body {
            // Fragments are requested on the active connection, so the inventory of a clone on another does not apply.
            DeviceBody::Acceptor(AcceptorResponse::TailInventory { .. })
                if !self.roster.is_active(connection, &member) => {}
            DeviceBody::Acceptor(AcceptorResponse::Standbys(names)) => {
                context.sessions.entry(connection).and_modify(|session| session.standbys = names);
            }
            DeviceBody::Acceptor(AcceptorResponse::OtherServers(servers)) => {
                context.sessions.entry(connection).and_modify(|session| session.other_servers = servers);
                context.archive.set_outdated_servers(self.list_outdated_servers(context));
            }
            DeviceBody::Acceptor(AcceptorResponse::IncompatibleServers(addresses)) => {
                context.sessions.entry(connection).and_modify(|session| session.incompatible_servers = addresses);
                context.archive.set_outdated_servers(self.list_outdated_servers(context));
            }
            DeviceBody::Acceptor(AcceptorResponse::FaultyServers(faults)) => {
                context.sessions.entry(connection).and_modify(|session| session.faulty_servers = faults);
            }
            DeviceBody::Acceptor(response) => self.handle_response(context, member, response),
            DeviceBody::Holder(HolderResponse::Padding(_)) => self.link_prober.finish_probe(context, member),
            DeviceBody::Holder(HolderResponse::Inventory { start, .. })
                if self.roster.is_session_probe(connection, start) =>
            {
                self.roster.finish_session_probe(context, connection, member)
            }
            DeviceBody::Holder(response) => {
                context.archive.on_message(context.now, &mut context.presence, &mut context.link, member, response)
            }
            DeviceBody::Client(request) => {
                // The airtime of a frame includes that of its receipt.
                if !matches!(request, ClientRequest::FrameReceived(_) | ClientRequest::SnapshotReceipt(_)) {
                    context.link.scheduler.shares.request_rate.record_request(context.now);
                }
                self.link_prober.record_client_request(member);
                self.handle_client_request(context, connection, request);
            }
        }
    }

    fn handle_response(&mut self, context: &mut Context, member: Member, response: AcceptorResponse) {
        match response {
            AcceptorResponse::Promised(_)
            | AcceptorResponse::Standbys(_)
            | AcceptorResponse::OtherServers(_)
            | AcceptorResponse::IncompatibleServers(_)
            | AcceptorResponse::FaultyServers(_)
            | AcceptorResponse::Certified => {}
            AcceptorResponse::Heartbeat => self.roster.record_heartbeat_response(context, member),
            AcceptorResponse::Accepted(version) => self.proposer.on_accepted(context, &self.roster, member, version),
            AcceptorResponse::Appended { extent, round, positions } => {
                let mut replicators = self.replicator.iter_mut().chain(&mut self.tail_copy);
                if let Some(replicator) = replicators.find(|replicator| replicator.extent().id == extent) {
                    replicator.on_appended(context, &self.roster, member, round, &positions);
                }
            }
            AcceptorResponse::TailInventory { .. } | AcceptorResponse::TailFragments { .. } => match &mut self.phase {
                Phase::RecoveringTail(recovery) => recovery.handle_response(context, &self.roster, member, &response),
                Phase::Serving(service) => service.salvage.handle_response(context, &self.roster, member, &response),
                _ => {}
            },
            AcceptorResponse::StorageFull => self.on_storage_full(context, member),
        }
    }

    fn handle_client_request(&mut self, context: &mut Context, connection: ConnectionId, request: ClientRequest) {
        if matches!(
            request,
            ClientRequest::Offer { has_backlog: true, .. } | ClientRequest::LegacyOffer { has_backlog: true, .. }
        ) {
            self.notices.record_first_write(context, connection);
        }
        let is_revoked = self.is_revoked(context, connection);
        let get_knowledge = |known: BranchPosition| (known, self.proposer.find_shared_position(known.branch));
        match (request, &mut self.phase, &self.replicator) {
            (ClientRequest::WatchSaved(position), ..) => {
                self.notices.watch_saved(context, &self.roster, connection, position);
            }
            (ClientRequest::WatchSealed(position), ..) => {
                self.notices.watch_sealed(context, &self.roster, connection, position);
            }
            (ClientRequest::FindSharedPosition { branch, informed_writes }, Phase::Serving(service), _)
                if !is_revoked =>
            {
                let shared = BranchPosition { branch, position: self.proposer.find_shared_position(branch) };
                service.report_shared_position(connection, shared, informed_writes);
            }
            (ClientRequest::CheckSalvage, ..) => self.report_pending_salvage(context, connection),
            (ClientRequest::KnownErasures { write_id, known }, Phase::Serving(service), _) => {
                service.record_known_erasures(connection, write_id, known.map(|known| get_knowledge(known.into())));
            }
            (ClientRequest::TaggedKnownErasures { write_id, known }, Phase::Serving(service), _) => {
                service.record_known_erasures(connection, write_id, Some(get_knowledge(known)));
            }
            (ClientRequest::Custody(request), Phase::Serving(service), _) if !is_revoked => {
                let site = CustodyContext::new(&self.roster, self.proposer.value(), &self.reconfiguration.revocations);
                let find_shared_position = |branch| self.proposer.find_shared_position(branch);
                service.handle_custody_request(context, &site, connection, request, find_shared_position);
            }
            (request, Phase::Serving(service), Some(replicator)) if !is_revoked => {
                let find_shared_position = |branch| self.proposer.find_shared_position(branch);
                service.handle_request(context, &self.roster, replicator, connection, request, find_shared_position);
            }
            (ClientRequest::Read(request), ..) => {
                let result = Err(if is_revoked { ReadRefusal::Forbidden } else { ReadRefusal::Restoring });
                self.roster.send_reply(context, connection, ClientReply::Read { read_id: request.read_id, result });
            }
            // A revoked device's writes stay in its outbox (rule I4). No other device offers any before `Serving`.
            _ => {}
        }
    }

    pub fn on_disconnected(&mut self, context: &mut Context, connection: ConnectionId) {
        self.roster.remove_connection(context, connection);
        self.notices.remove_connection(connection);
        self.value_requests.remove(&connection);
        self.membership_requests.remove(&connection);
        if let Phase::Serving(service) = &mut self.phase {
            service.remove_connection(connection);
        }
    }

    pub fn push_erasure_writes(&mut self, writes: Vec<AdmittedWrite>) {
        if let Phase::Serving(service) = &mut self.phase {
            service.push_erasure_writes(writes);
        }
    }

    pub fn on_batch_durable(&mut self, hash: Hash) {
        if let Some(replicator) = &mut self.replicator {
            replicator.on_batch_durable(hash);
        }
    }

    pub fn on_batches_loaded(&mut self, context: &mut Context, batches: Vec<Bytes>) {
        match &mut self.phase {
            Phase::RecoveringTail(recovery) => recovery.use_local_batches(context, &self.roster, batches),
            Phase::Serving(service) => service.salvage.use_local_batches(context, batches),
            _ => {}
        }
    }

    pub fn on_store_event(&mut self, context: &mut Context, event: StoreEvent) {
        match (event, &mut self.phase) {
            (StoreEvent::TailRestored { last_writes, erasures, enrolments, schema_position }, _) => {
                self.notices.raise_schema_position(context, &self.roster, schema_position);
                self.start_serving(context, &last_writes, erasures, &enrolments)
            }
            (StoreEvent::BundleDecoded { position, writes }, Phase::RestoringArchive(tail)) => match writes {
                Ok(writes) => tail.insert_bundle(position, writes),
                Err(error) => tracing::error!(position = position.0, %error, "cannot decode a recovered bundle"),
            },
            (StoreEvent::Applied(receipts), Phase::Serving(service)) => {
                if let Some(position) = service.on_applied(context, &self.roster, receipts) {
                    self.notices.raise_erased_position(context, &self.roster, service.get_erased_position());
                    self.notices.raise_schema_position(context, &self.roster, service.schema_position);
                    self.notices.raise_saved_position(context, &self.roster, position);
                    self.apply_salvaged_enrolments(context);
                }
            }
            (StoreEvent::ReceiptsFound { lookup, receipts }, Phase::Serving(service)) => {
                service.on_receipts_found(context, &self.roster, lookup, receipts);
            }
            (StoreEvent::RecordsFetched(fetched), Phase::Serving(service)) => {
                service.on_records_fetched(context, fetched)
            }
            (StoreEvent::BundlePrepared { number, encoded }, Phase::Serving(service)) => {
                service.on_bundle_prepared(number, encoded);
            }
            (StoreEvent::BlockDecoded { connection, decoded }, Phase::Serving(service)) => {
                let find_shared_position = |branch| self.proposer.find_shared_position(branch);
                service.on_block_decoded(context, &self.roster, connection, decoded, find_shared_position);
            }
            (StoreEvent::Snapshot(result), Phase::Serving(service)) => {
                service.reads.snapshots.handle_result(context, &self.roster, *result);
            }
            (StoreEvent::FramesBuilt(job), Phase::Serving(service)) => {
                service.push.finish_job(context, &self.roster, *job);
            }
            (StoreEvent::ReadDeferred { connection, read_id }, Phase::Serving(service)) => {
                service.reads.finish_read(context, &self.roster, connection, read_id, Err(ReadRefusal::Restoring));
            }
            (StoreEvent::Answered { connection, read_id, answer }, Phase::Serving(service)) => {
                service.reads.on_answered(context, &self.roster, connection, read_id, answer);
            }
            _ => {}
        }
    }

    /// Takes every step that the last event has made possible.
    pub fn run_due_work(&mut self, context: &mut Context) {
        for member in self.roster.take_arrivals() {
            self.link_prober.abandon_probe(member);
            self.resend_requests(context, member);
        }
        self.roster.send_queued_heartbeats(context);
        if let Some(change) = self.proposer.poll_commit(context.now) {
            self.on_committed(context, change);
        }
        self.store_committed_value(context);
        if let Phase::RecoveringTail(recovery) = &mut self.phase
            && recovery.next_deadline().is_some_and(|deadline| deadline <= context.now)
        {
            recovery.request_fragments(context, &self.roster);
        }
        self.send_due_heartbeats(context);
        self.advance_restore(context);
        self.advance_tail_copy(context);
        if let (Phase::Serving(service), Some(replicator)) = (&mut self.phase, &mut self.replicator) {
            let site = CustodyContext::new(&self.roster, self.proposer.value(), &self.reconfiguration.revocations);
            service.advance_custody(context, &site);
            service.run_due_work(context, &self.roster, replicator);
            service.push.run_due_work(context, &self.roster, self.notices.current());
        }
        self.notices.continue_broadcast(context, &self.roster);
        self.link_prober.send_due_probe(context, &self.roster);
        self.propose_next_change(context);
        while let Some((member, request)) = context.archive.poll_message() {
            self.roster.send_body(context, member, ServerBody::Holder(request));
        }
    }
}
