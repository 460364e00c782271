//! Arriving devices, heartbeats, and the site state that follows from who is online (rules I2 and S1).

use std::sync::Arc;
use std::time::Duration;

use pallas_wire::acceptor_message::{AcceptorRequest, DeviceReport};
use pallas_wire::client_message::SiteState;
use pallas_wire::ids::{ConnectionId, Member};
use pallas_wire::message::ServerBody;
use pallas_wire::quorum::{GENESIS_VOTER_COUNT, QUORUM_CONTACT_TIMEOUT};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::status::BacklogStatus;
use pallas_wire::time::Instant;

use super::{Leadership, Phase};
use crate::context::Context;
use crate::membership::member_status::{find_needed_voters, list_member_statuses};
use crate::{NeededDevices, ServerState};

/// The ensemble is pinged once a round has been unconfirmed for this long, so that absent members are replaced early.
const ROUND_STALL_TIMEOUT: Duration = Duration::from_millis(400);

/// A restore counts as blocked once it has waited for absent devices for this long.
const BLOCKED_RESTORE_TIMEOUT: Duration = Duration::from_secs(10);

/// The status reports a stall once offered writes have waited this long without any being saved.
const WRITE_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A heartbeat and its answer, with the spacing that hidden stations need.
const HEARTBEAT_AIRTIME: Duration = Duration::from_micros(600);

const STORAGE_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// A busy site pings a sample of its devices, so that the ensemble can move to the nearest. An idle site does not.
const SURVEY_INTERVAL: Duration = Duration::from_secs(30);
pub(super) const ROUNDS_PER_SURVEY: u64 = 150;
const SURVEY_DEVICE_COUNT: usize = 128;

impl Leadership {
    /// Adds a device that has accepted the certificate, and sends it what it missed while it was away.
    pub(super) fn admit_device(&mut self, context: &mut Context, connection: ConnectionId) -> Option<Member> {
        let session = context.sessions.get(&connection).filter(|session| session.certified_epoch == self.epoch())?;
        let (member, report) = (session.member()?, session.report.clone()?);
        self.roster.add_connection(context, connection, member);
        self.link_advisor.record_advice(member, report.link_advice);
        if self.has_regressed(member, &report) {
            RareState::RegressedMember.record();
            tracing::warn!(device = %self.roster.get_name(&member), "a device has lost data that it acknowledged");
            self.proposer.forget_member(&member);
            // A clone on an older connection is no arrival, so nothing else would ask its member again.
            self.proposer.send_value(context, &self.roster, member);
            context.archive.on_member_failed(context.now, &mut context.presence, &mut context.link, member);
            context.archive.require_confirmation(context.now, &mut context.presence, &mut context.link, member);
        }
        self.authorize_device(context, connection, member);
        context.presence.replace_earlier_stores(member);
        let membership = &self.value().membership;
        let known_version = report.membership_version.max(self.certificate.membership.version);
        if known_version < self.reconfiguration.last_membership_change {
            let request = AcceptorRequest::UpdateMembership(Arc::new(membership.clone()));
            context.send_fenced(connection, self.epoch(), ServerBody::Acceptor(request));
        }
        if let Some(trim) = report.last_tail_fragment.and(self.get_tail_trim()) {
            self.proposer.request_trim(context, &self.roster, member, trim);
        }
        self.tail_holders.extend(report.last_tail_fragment.map(|_| member));
        self.notices.send_notice(context, &self.roster, connection);
        Some(member)
    }

    /// Returns whether `report` lacks something that `member` acknowledged in this epoch (rule I2).
    fn has_regressed(&self, member: Member, report: &DeviceReport) -> bool {
        let last_acknowledged =
            self.replicator.as_ref().and_then(|replicator| replicator.get_last_acknowledged(member));
        let last_unsealed = last_acknowledged.filter(|(_, position)| *position > self.value().archive.sealed.batch);
        report.value_version < self.proposer.get_accepted_version(&member) || report.last_tail_fragment < last_unsealed
    }

    /// Repeats every request that `member` may have lost with a connection, or failed for lack of storage.
    pub(super) fn resend_requests(&mut self, context: &mut Context, member: Member) {
        // The connection that has become active may have another credential than the previous one.
        for (connection, _) in self.roster.iter_connections().filter(|&(_, other)| other == member) {
            self.update_member_credential(context, connection, member);
        }
        self.reconfiguration.is_name_check_due = true;
        if self.proposer.newest_value().membership.is_voter(&member) {
            self.roster.send_heartbeat_if_due(context, member);
        }
        self.proposer.send_value(context, &self.roster, member);
        for replicator in self.replicator.iter_mut().chain(&mut self.tail_copy) {
            replicator.resend_to(context, &self.roster, member);
        }
        match &mut self.phase {
            Phase::RecoveringTail(recovery) => recovery.request_inventory(context, &self.roster, member),
            Phase::Serving(service) => service.salvage.request_inventory(context, &self.roster, member),
            _ => {}
        }
    }

    /// Replaces `member` if the site has another device, and keeps trying it in case it has none.
    pub(super) fn on_storage_full(&mut self, context: &mut Context, member: Member) {
        self.retry_times.entry(member).or_insert_with(|| {
            context.archive.on_member_failed(context.now, &mut context.presence, &mut context.link, member);
            context.archive.request_seal(context.now, &mut context.presence, &mut context.link);
            context.now + STORAGE_RETRY_INTERVAL
        });
    }

    pub fn on_tick(&mut self, context: &mut Context) {
        context.archive.set_outdated_servers(self.list_outdated_servers(context));
        let now = context.now;
        self.roster.answer_delay = context.link.get_answer_delay(now);
        self.roster.expire_pings(context);
        self.check_restore_blocked(context);
        self.record_progress(context);
        self.schedule_heartbeats(context);
        self.check_ensemble(context);
        self.survey_round_trips(context);
        self.probe_links(context);
        self.notices.answer_sealed_watches(context, &self.roster);
        self.continue_announcement(context);
        self.proposer.replace_witnesses(context, &self.roster);
        self.proposer.send_deferred_values(context, &self.roster);
        for (member, _) in self.retry_times.extract_if(.., |_, retry_time| *retry_time <= now).collect::<Vec<_>>() {
            // The member may still hold the same batches under an extent that no value lists any more.
            if let Some(trim) = self.get_tail_trim() {
                self.roster.send_request(context, member, AcceptorRequest::TrimTail(trim));
            }
            self.delete_abandoned_copies(context, member);
            self.recount_holders(context);
            self.resend_requests(context, member);
        }
        if let Phase::RecoveringTail(recovery) = &mut self.phase {
            recovery.request_fragments(context, &self.roster);
        }
        if let (Phase::Serving(service), Some(replicator)) = (&mut self.phase, &mut self.replicator) {
            service.on_tick(context, &self.roster, replicator);
            service.update_space(context, &self.roster, replicator);
        }
        self.update_member_level(context);
        self.nominate_members(context);
        self.update_site_state(context);
    }

    pub fn record_packet(&mut self, now: Instant, connection: ConnectionId) {
        self.roster.record_packet(now, connection);
    }

    pub fn is_restore_blocked(&self) -> bool {
        self.roster.is_restore_blocked
    }

    /// A server under a recovery order keeps its epoch, because the operator's next order must name the same server.
    fn check_restore_blocked(&mut self, context: &Context) {
        let is_waiting = match &self.phase {
            Phase::RecoveringTail(recovery) => recovery.find_needed_devices(context, &self.roster).is_some(),
            _ => context.is_restore_blocked(),
        };
        if !is_waiting || self.certificate.order.is_some() {
            self.unblocked_at = context.now;
        }
        self.roster.is_restore_blocked = context.now - self.unblocked_at >= BLOCKED_RESTORE_TIMEOUT;
    }

    fn schedule_heartbeats(&mut self, context: &mut Context) {
        let membership = &self.proposer.newest_value().membership;
        // The promises count as the first contact.
        self.roster.has_quorum = context.now - self.started_at < QUORUM_CONTACT_TIMEOUT
            || membership.has_quorum(|voter| self.roster.has_recent_contact(context.now, voter));
        let due_count = self
            .list_monitored_members()
            .iter()
            .filter(|member| self.roster.is_heartbeat_due(context.now, member))
            .count();
        // The windows of a frame are short, so each gets its share of the answers.
        let has_frame = context.link.scheduler.get_reserved_frame().is_some();
        self.roster.spread_heartbeats(if has_frame { self.list_monitored_members().len() } else { 0 });
        if due_count > 0 && self.heartbeat_time.is_none() {
            // The answers of hidden stations get through only between two turns.
            let is_deferred = due_count > GENESIS_VOTER_COUNT && !self.is_restored();
            let airtime = HEARTBEAT_AIRTIME * due_count as u32;
            self.heartbeat_time = Some(if is_deferred {
                context.link.scheduler.reserve_airtime(context.now, airtime)
            } else {
                context.now
            });
            self.send_due_heartbeats(context);
        }
    }

    pub(super) fn send_due_heartbeats(&mut self, context: &mut Context) {
        if self.heartbeat_time.take_if(|time| *time <= context.now).is_some() {
            // Those that miss the pause of a pull each risk a collision with its next burst.
            if !self.is_restored() && !context.link.has_hidden_stations(context.now) {
                self.roster.remove_heartbeat_spacing();
            }
            self.list_monitored_members()
                .into_iter()
                .for_each(|member| self.roster.send_heartbeat_if_due(context, member));
        }
    }

    /// Lets the voters grant a standby's pre-vote at once (rule S2).
    pub fn release_voters(&mut self, context: &mut Context) {
        for voter in self.proposer.newest_value().membership.iter_voters() {
            let request = AcceptorRequest::Heartbeat { has_quorum: false, is_restore_blocked: false };
            self.roster.send_request(context, voter, request);
        }
    }

    fn list_monitored_members(&self) -> Vec<Member> {
        let ensemble = self.replicator.iter().flat_map(|replicator| &replicator.extent().ensemble.members);
        self.proposer.newest_value().membership.iter_voters().chain(ensemble.copied()).collect()
    }

    fn survey_round_trips(&mut self, context: &mut Context) {
        let Some(replicator) = self.replicator.as_ref().filter(|replicator| !replicator.is_congested()) else { return };
        let round = replicator.rounds().last_started();
        let (next_time, next_round) = self.next_survey;
        if context.now >= next_time && round >= next_round && !self.expects_congestion(context.now) {
            self.next_survey =
                (context.now + SURVEY_INTERVAL.min(2 * (context.now - self.started_at)), round + ROUNDS_PER_SURVEY);
            context.presence.ensemble_ranking.start_survey(context.now);
            let mut members = self.roster.list_online_members();
            context.shuffle_fast_first(&mut members);
            let ping_count = SURVEY_DEVICE_COUNT.saturating_sub(context.presence.ensemble_ranking.count_samples());
            for member in members.into_iter().take(ping_count) {
                self.roster.send_heartbeat_if_due(context, member);
            }
        }
    }

    fn probe_links(&mut self, context: &mut Context) {
        let ensemble = self.replicator.as_ref().map_or(&[][..], |replicator| &replicator.extent().ensemble.members);
        let is_serving = matches!(&self.phase, Phase::Serving(service) if !service.needs_whole_link(context.now));
        self.link_prober.select_due_devices(context, ensemble, is_serving);
        if is_serving {
            self.link_advisor.send_changed_advice(context, &self.roster);
        }
    }

    fn check_ensemble(&mut self, context: &mut Context) {
        if self.find_needed_ensemble_members().is_none() {
            self.ensemble_available_at = context.now;
        }
        if let Some(replicator) = &self.replicator
            && replicator.rounds().get_stall_duration(context.now) >= ROUND_STALL_TIMEOUT + self.roster.answer_delay / 2
            && self.notices.current().state != SiteState::NoQuorum
        {
            self.roster.ping_members(context, &replicator.extent().ensemble.members);
        }
    }

    pub(super) fn update_site_state(&mut self, context: &mut Context) {
        let has_ensemble = context.now - self.ensemble_available_at < QUORUM_CONTACT_TIMEOUT;
        let state = match self.phase {
            _ if !self.roster.has_quorum => SiteState::NoQuorum,
            Phase::Serving(_) if has_ensemble => SiteState::Serving,
            Phase::Serving(_) => SiteState::NoQuorum,
            _ => SiteState::Restoring(self.get_restore_progress(context)),
        };
        self.set_site_state(context, state);
    }

    pub(super) fn set_site_state(&mut self, context: &mut Context, state: SiteState) {
        let space = if let Phase::Serving(service) = &self.phase { service.get_site_space() } else { None };
        self.notices.set_state(context, &self.roster, state, space);
        if let Phase::Serving(service) = &mut self.phase {
            service.reads.set_quorum(context, &self.roster, state == SiteState::Serving);
        }
    }

    pub fn get_state(&self) -> ServerState {
        match (&self.phase, self.notices.current().state) {
            (_, SiteState::Serving) => ServerState::Serving,
            (Phase::Serving(_), _) => ServerState::Electing,
            _ => ServerState::Restoring,
        }
    }

    pub fn expects_congestion(&self, now: Instant) -> bool {
        matches!(&self.phase, Phase::Serving(service) if service.expects_congestion(now))
    }

    pub fn get_backlog(&self) -> Option<BacklogStatus> {
        if let Phase::Serving(service) = &self.phase { service.get_backlog() } else { None }
    }

    pub fn find_write_stall(&self, now: Instant) -> Option<Duration> {
        let Phase::Serving(service) = &self.phase else { return None };
        Some(now - service.last_progress_at)
            .filter(|&stall| stall >= WRITE_STALL_TIMEOUT && !Mutation::IgnoreWriteStall.is_enabled())
    }

    /// Names the devices that the tail's recovery, the outstanding proposal or the ensemble is waiting for.
    pub fn find_needed_devices(&self, context: &Context) -> Option<NeededDevices> {
        if let Phase::RecoveringTail(recovery) = &self.phase {
            return recovery.find_needed_devices(context, &self.roster);
        }
        if let (Phase::RestoringArchive(_), Some(holders)) = (&self.phase, context.find_needed_content_holders()) {
            return Some(holders);
        }
        if matches!(self.phase, Phase::CommittingRestorePoint(_)) && self.proposer.is_idle() {
            // The epoch's first value is not proposed yet, so any eligible device can join its sets.
            return NeededDevices::find_site_shortfall(
                context.presence.count_devices_for_level(context.presence.member_format_level),
            )
            .or_else(|| self.find_needed_ensemble_members());
        }
        find_needed_voters(&self.proposer.newest_value().membership, |voter| self.is_online(voter))
            .or_else(|| self.find_needed_ensemble_members())
            .or_else(|| {
                NeededDevices::find_site_shortfall(
                    context.presence.count_devices_for_level(context.presence.member_format_level),
                )
                .filter(|_| matches!(self.phase, Phase::Serving(_)))
            })
    }

    pub(super) fn find_needed_ensemble_members(&self) -> Option<NeededDevices> {
        let extent = self.replicator.as_ref()?.extent();
        let members = list_member_statuses(extent.iter_named_members(), |member| self.is_online(member));
        NeededDevices::find_shortfall(members, extent.ensemble.write_quorum)
    }
}
