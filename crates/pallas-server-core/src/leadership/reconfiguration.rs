//! The commits after an epoch's first: ensemble and voter changes, revocations and archive roots (rules R3, T3, I4).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pallas_wire::acceptor_message::{AcceptorRequest, TailTrim};
use pallas_wire::client_message::ClientReply;
use pallas_wire::compatibility::FormatLevel;
use pallas_wire::identity::{Revocation, RevocationList};
use pallas_wire::ids::{ConnectionId, LogPoint, Member};
use pallas_wire::message::ServerBody;
use pallas_wire::quorum::get_voter_quorum;
use pallas_wire::quorum::{Ensemble, GENESIS_VOTER_COUNT, QUORUM_CONTACT_TIMEOUT};
use pallas_wire::register::{Extent, ExtentId, RegisterValue, Version, VoterSet};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;

use super::proposer::Change;
use super::{Leadership, Phase};
use crate::Effect;
use crate::archive::Archive;
use crate::context::Context;
use crate::membership::roster::Roster;
use crate::membership::selection::{create_drain_ensemble, create_ensemble, is_seal_urgent};

/// Each commit takes up to a second of a large site's rebuild, so an ensemble that can still save is changed only this often.
const RESTORE_CHANGE_INTERVAL: Duration = Duration::from_secs(45);
const MAX_VOTER_DEFERRAL: Duration = Duration::from_mins(5);
const LARGE_SITE_DEVICE_COUNT: usize = 64;

/// A membership goes to as many devices in each tick as this allows. Sent to 600 at once, it takes half a second.
const ANNOUNCEMENT_AIRTIME_PER_TICK: Duration = Duration::from_millis(15);
/// The encoded size of a voter with its name, roughly.
const VOTER_BYTES: u64 = 60;

/// A voter set or ensemble whose members have been pinged.
///
/// An idle device may have left long before its connection times out, and a proposal cannot be withdrawn. So a set
/// is proposed only with members that have answered.
#[derive(Debug)]
struct Nomination {
    members: Vec<Member>,
    /// The absent devices that fill up a voter set while fewer than 7 devices are online.
    padding: Vec<Member>,
    pinged_at: Instant,
}

impl Nomination {
    fn start(context: &mut Context, roster: &mut Roster, members: Vec<Member>) -> Self {
        let (members, padding): (Vec<_>, _) = members.into_iter().partition(|member| roster.is_online(member));
        roster.ping_members(context, &members);
        Self { members, padding, pinged_at: context.now }
    }

    /// Once every member has answered or timed out, takes those that have answered, unless they are too few.
    ///
    /// While a shift leaves, some member of a large set is always absent, so waiting for a complete set would let the
    /// current one lose its quorum.
    fn poll(slot: &mut Option<Self>, context: &mut Context, roster: &mut Roster) -> Option<Vec<Member>> {
        slot.take_if(|nomination| context.now - nomination.pinged_at > QUORUM_CONTACT_TIMEOUT);
        let Self { mut members, padding, .. } = slot.take_if(|Self { members, pinged_at, .. }| {
            members.iter().all(|member| !roster.is_online(member) || roster.is_heard_since(member, *pinged_at))
        })?;
        if members.extract_if(.., |member| !roster.is_online(member)).count() == 0 {
            return Some([members, padding].concat());
        }
        // Devices leave in groups. Testing them all at once keeps the absent ones out of the next nomination.
        // A restore finds them by itself, and has no airtime to spare.
        let online_members = roster.list_online_members();
        if context.archive.is_restored() || online_members.len() < LARGE_SITE_DEVICE_COUNT {
            roster.ping_members(context, &online_members);
        }
        (members.len() >= GENESIS_VOTER_COUNT).then_some(members)
    }
}

#[derive(Debug)]
pub(super) struct Reconfiguration {
    ensemble: Option<Nomination>,
    next_restore_change_time: Instant,
    voters: Option<Nomination>,
    /// The committed revocations and those that wait for a commit. All of them block clients at once.
    pub(super) revocations: RevocationList,
    has_new_revocations: bool,
    /// Whether a member has connected since the names in the value were last compared with those of the roster.
    pub(super) is_name_check_due: bool,
    /// The connections whose devices were told that they are revoked.
    blocked_connections: BTreeSet<ConnectionId>,
    /// The committed level, or a higher one that waits for a commit.
    pub format_level: FormatLevel,
    extent_count: u64,
    /// The connections that have not been sent the last change of membership.
    uninformed_connections: Vec<ConnectionId>,
    /// The version of the last commit that every device must learn of.
    pub last_membership_change: Version,
}

impl Reconfiguration {
    pub fn new(adopted_value: &RegisterValue) -> Self {
        Self {
            ensemble: None,
            next_restore_change_time: Instant::default(),
            voters: None,
            revocations: adopted_value.membership.revocations.clone(),
            has_new_revocations: false,
            is_name_check_due: false,
            blocked_connections: BTreeSet::new(),
            format_level: adopted_value.membership.format_level,
            extent_count: 0,
            uninformed_connections: Vec::new(),
            last_membership_change: Version::default(),
        }
    }

    pub fn poll_ensemble(&mut self, context: &mut Context, roster: &mut Roster) -> Option<Ensemble> {
        Nomination::poll(&mut self.ensemble, context, roster).map(create_ensemble)
    }

    /// Returns a new open extent that continues the log after `previous_end`.
    pub fn create_extent(&mut self, roster: &Roster, ensemble: Ensemble, previous_end: LogPoint) -> Extent {
        self.extent_count += 1;
        Extent {
            id: ExtentId { epoch: roster.epoch(), counter: self.extent_count },
            member_names: ensemble.members.iter().map(|member| roster.get_name(member)).collect(),
            ensemble,
            start: previous_end.batch.next(),
            end: None,
        }
    }
}

impl Leadership {
    pub(super) fn is_restore_point_committed(&self) -> bool {
        !matches!(self.phase, Phase::RecoveringTail(_) | Phase::CommittingRestorePoint(_))
    }

    /// Returns whether `member` is a voter or in the open extent, or is nominated or proposed for either.
    pub fn is_member_selected(&self, member: &Member) -> bool {
        let mut nominations = self.reconfiguration.ensemble.iter().chain(&self.reconfiguration.voters);
        nominations.any(|nomination| nomination.members.contains(member))
            || [self.value(), self.proposer.newest_value()].iter().any(|value| {
                value.membership.is_voter(member)
                    || value.extents.last().is_some_and(|extent| extent.ensemble.members.contains(member))
            })
    }

    /// Asks the set selection whether the ensemble or the voters should change, and pings the sets that it names.
    pub(super) fn nominate_members(&mut self, context: &mut Context) {
        if !self.proposer.is_idle() || matches!(self.phase, Phase::RecoveringTail(_)) {
            return;
        }
        let is_deferred = !self.is_restored()
            && context.sessions.len() >= LARGE_SITE_DEVICE_COUNT
            && context.now < self.reconfiguration.next_restore_change_time
            && self.replicator.is_some()
            && self.find_needed_ensemble_members().is_none();
        if self.reconfiguration.ensemble.is_none() && !is_deferred {
            self.reconfiguration.next_restore_change_time = context.now + RESTORE_CHANGE_INTERVAL;
            let current = self.replicator.as_ref().map(|replicator| &replicator.extent().ensemble);
            let has_wrong_code = |current: &&Ensemble| **current != self.choose_code(current.members.clone());
            let selected = context.select_ensemble(current).or_else(|| current.filter(has_wrong_code).cloned());
            self.reconfiguration.ensemble =
                selected.map(|set| Nomination::start(context, &mut self.roster, set.members));
        }
        if self.reconfiguration.voters.is_none() && self.is_restore_point_committed() && !self.can_defer_voters(context)
        {
            let current: Vec<Member> = self.value().membership.iter_voters().collect();
            let selected = context.select_voters(&current);
            self.reconfiguration.voters = selected.map(|set| Nomination::start(context, &mut self.roster, set));
        }
    }

    /// Every device must learn of new voters, which stalls a pull for seconds. A large site waits while it has a wide margin.
    fn can_defer_voters(&self, context: &Context) -> bool {
        let voters = Vec::from_iter(self.value().membership.iter_voters());
        let absent_count = voters.iter().filter(|voter| !self.is_online(voter)).count();
        context.sessions.len() >= LARGE_SITE_DEVICE_COUNT
            && context.now - self.started_at < MAX_VOTER_DEFERRAL
            && (!self.is_restored() || self.expects_congestion(context.now))
            && 2 * absent_count + get_voter_quorum(voters.len()) < voters.len()
    }

    fn choose_code(&self, members: Vec<Member>) -> Ensemble {
        let is_draining = matches!(&self.phase, Phase::Serving(service) if service.is_draining);
        match is_draining && members.iter().all(|member| self.is_online(member)) {
            true => create_drain_ensemble(members),
            false => create_ensemble(members),
        }
    }

    /// Proposes the most urgent change, if no proposal is outstanding.
    pub(super) fn propose_next_change(&mut self, context: &mut Context) {
        if !self.proposer.is_idle() || !self.is_restore_point_committed() {
            return;
        }
        if self.value().membership.voter_sets.len() > 1 {
            self.proposer.propose(context, &self.roster, Change::FinalVoters, |value| {
                value.membership.voter_sets.remove(0);
            });
        } else if let Some(ensemble) = self.reconfiguration.poll_ensemble(context, &mut self.roster) {
            self.propose_ensemble(context, self.choose_code(ensemble.members));
        } else if let Some(voters) = Nomination::poll(&mut self.reconfiguration.voters, context, &mut self.roster) {
            self.propose_voters(context, &voters);
        } else if std::mem::take(&mut self.reconfiguration.has_new_revocations) {
            self.proposer.propose(context, &self.roster, Change::Revocations, |value| {
                value.membership.revocations = self.reconfiguration.revocations.clone();
            });
        } else if self.can_raise_format_level(context) {
            self.proposer.propose(context, &self.roster, Change::FormatLevel, |value| {
                value.membership.format_level = self.reconfiguration.format_level;
            });
            // Their members may have been selected for the lower level.
            (self.reconfiguration.ensemble, self.reconfiguration.voters) = (None, None);
        } else if self.has_branch_changes(context) {
            self.propose_branches(context);
        } else if let Some(root) = context.archive.take_proposal(context.now, &mut context.presence, &mut context.link)
        {
            self.proposer.propose(context, &self.roster, Change::Archive, |value| value.set_archive(root));
        } else if self.is_restored() && std::mem::take(&mut self.reconfiguration.is_name_check_due) {
            self.propose_changed_names(context);
        }
    }

    /// A new credential may rename a member, and a blocked spare asks for devices by the names in the value.
    fn propose_changed_names(&mut self, context: &mut Context) {
        let (roster, value) = (&self.roster, self.value());
        let is_outdated =
            |member: &Member, name: &Arc<str>| roster.is_online(member) && roster.get_name(member) != *name;
        let ensembles = value.extents.iter().flat_map(Extent::iter_named_members);
        if value.membership.voter_sets.iter().flatten().chain(ensembles).any(|(member, name)| is_outdated(member, name))
        {
            self.proposer.propose(context, roster, Change::JointVoters, |value| {
                let mut voters = value.membership.voter_sets[0].clone();
                let ensembles = value
                    .extents
                    .iter_mut()
                    .flat_map(|extent| extent.ensemble.members.iter().zip(&mut extent.member_names));
                for (member, name) in voters.iter_mut().chain(ensembles) {
                    if is_outdated(member, name) {
                        *name = roster.get_name(member);
                    }
                }
                value.membership.voter_sets.push(voters);
            });
        }
    }

    /// A set that is proposed without a quorum online may itself have left by the time that the proposal can commit.
    pub(super) fn can_commit_now(&self) -> bool {
        self.value().membership.has_quorum(|voter| self.is_online(voter))
    }

    fn propose_ensemble(&mut self, context: &mut Context, ensemble: Ensemble) {
        let can_commit_now = self.can_commit_now();
        let Some(replicator) = self.replicator.as_mut().filter(|_| can_commit_now) else { return };
        let mut extents = self.proposer.value().extents.iter();
        if extents.any(|extent| is_seal_urgent(&extent.ensemble, |member| self.roster.is_online(member))) {
            context.archive.request_seal(context.now, &mut context.presence, &mut context.link);
        }
        replicator.suspend();
        let end = replicator.saved();
        self.tail_holders.extend(&ensemble.members);
        let extent = self.reconfiguration.create_extent(&self.roster, ensemble, end);
        self.proposer.propose(context, &self.roster, Change::Ensemble, |value| value.open_extent(end, extent));
    }

    fn propose_voters(&mut self, context: &mut Context, voters: &[Member]) {
        if self.can_commit_now() {
            let voters = Self::create_voter_set(context, voters);
            self.proposer.propose(context, &self.roster, Change::JointVoters, |value| {
                value.membership.voter_sets.retain(|_| !Mutation::SkipJointVoters.is_enabled());
                value.membership.voter_sets.push(voters);
            });
        }
    }

    pub(super) fn create_voter_set(context: &Context, members: &[Member]) -> VoterSet {
        members
            .iter()
            .map(|member| (*member, context.presence.get_name(context.presence.get_holder_id(*member)).into()))
            .collect()
    }

    pub(super) fn on_committed(&mut self, context: &mut Context, change: Change) {
        tracing::debug!(?change, counter = self.value().version().counter, "committed a register value");
        context.config.keyring.select_key(self.value().membership.get_key_id());
        context.archive.set_register_value(self.value());
        self.update_member_level(context);
        context.archive.set_outdated_servers(self.list_outdated_servers(context));
        if let Phase::Serving(service) = &mut self.phase {
            service.salvage.update_sources(context, &self.roster, self.proposer.value());
        }
        match change {
            Change::Version | Change::Branches => {}
            Change::RestorePoint => self.on_restore_point_committed(context),
            Change::Archive => {
                context.archive.on_committed(context.now, &mut context.presence, &mut context.link);
                self.release_sealed_batches(context);
            }
            Change::Ensemble => {
                RareState::EnsembleChanged.record();
                if let (Some(replicator), Some(extent)) = (&mut self.replicator, self.proposer.value().extents.last()) {
                    replicator.replace_extent(context, &self.roster, extent.clone());
                }
            }
            Change::JointVoters => RareState::VotersChanged.record(),
            Change::FinalVoters | Change::Revocations | Change::FormatLevel => self.announce_membership(context),
        }
    }

    pub(super) fn announce_membership(&mut self, context: &mut Context) {
        let membership = &self.proposer.value().membership;
        let others = self.roster.iter_connections().filter(|(_, member)| !membership.is_voter(member));
        self.reconfiguration.last_membership_change = membership.version;
        self.reconfiguration.uninformed_connections = others.map(|(connection, _)| connection).collect();
        self.continue_announcement(context);
    }

    pub(super) fn continue_announcement(&mut self, context: &mut Context) {
        let byte_count = VOTER_BYTES * self.value().membership.iter_voters().count() as u64;
        let mut airtime = Duration::ZERO;
        while airtime < ANNOUNCEMENT_AIRTIME_PER_TICK
            && let Some(connection) = self.reconfiguration.uninformed_connections.pop()
        {
            airtime += context.get_link_cost(connection).get_airtime(byte_count);
            let request = AcceptorRequest::UpdateMembership(Arc::new(self.value().membership.clone()));
            context.send_fenced(connection, self.epoch(), ServerBody::Acceptor(request));
        }
    }

    /// Stores each committed value, and again once the disk has all its stripes (rule C1).
    pub(super) fn store_committed_value(&self, context: &mut Context) {
        if self.is_restore_point_committed() {
            context.store_value(self.value(), context.archive.has_all_stripes(), Archive::list_local_stripes);
        }
    }

    /// Lets outboxes and ensembles drop what the committed value has sealed (rules W3 and D2).
    pub(super) fn release_sealed_batches(&mut self, context: &mut Context) {
        let Some(trim) = self.get_tail_trim() else { return };
        for &holder in &self.tail_holders {
            self.proposer.request_trim(context, &self.roster, holder, trim);
        }
        let value = self.proposer.value();
        self.tail_holders = value.extents.iter().flat_map(|extent| &extent.ensemble.members).copied().collect();
        self.notices.raise_sealed_position(context, &self.roster, value.archive.sealed.write);
        if let Phase::Serving(service) = &mut self.phase {
            service.on_sealed(value.archive.sealed);
            self.notices.raise_schema_position(context, &self.roster, service.schema_position);
        }
    }

    /// Returns what tail holders may delete. An adopted value may be uncommitted, so it deletes nothing.
    pub(super) fn get_tail_trim(&self) -> Option<TailTrim> {
        let value = self.is_restore_point_committed().then(|| self.value())?;
        let sealed = if Mutation::TrimUnsealedTail.is_enabled() {
            self.replicator.as_ref()?.saved()
        } else {
            value.archive.sealed
        };
        Some(TailTrim {
            min_generation: self.epoch().generation,
            sealed: sealed.batch,
            extent_floor: value.extents.first()?.id,
        })
    }

    /// Returns the committed revocations and rekey orders, and those that wait for a commit.
    pub fn get_newest_revocations(&self) -> &RevocationList {
        &self.reconfiguration.revocations
    }

    /// Lists the running servers that are fit for the site, but do not ask for pre-votes.
    pub fn list_idle_servers(&self, context: &Context) -> Vec<Arc<str>> {
        let others = [self.list_standbys(context), self.list_unfit_servers(context)].concat();
        self.list_other_servers(context).into_keys().filter(|name| !others.contains(name)).collect()
    }

    /// Adds a verified revocation, and returns whether its key is revoked now.
    pub fn add_revocation(&mut self, context: &mut Context, revocation: Revocation) -> bool {
        let key = revocation.key;
        self.reconfiguration.has_new_revocations |= self.reconfiguration.revocations.insert(revocation);
        self.authorize_devices(context);
        self.reconfiguration.revocations.contains(key)
    }

    pub fn merge_revocations(&mut self, context: &mut Context, revocations: &RevocationList) {
        if self.reconfiguration.revocations.merge(revocations) {
            self.reconfiguration.has_new_revocations = true;
            self.authorize_devices(context);
        }
    }

    /// A stolen device never connects, so the absent ones are marked by their keys and those of their invitations.
    pub(super) fn mark_revoked_devices(&self, context: &mut Context) {
        let revocations = &self.reconfiguration.revocations;
        let known_keys = context.presence.iter().map(|(_, device)| device.member.device_key);
        let invited_keys = known_keys.filter(|&key| match &self.phase {
            Phase::Serving(service) => revocations.keys().any(|revoked| service.is_invitation_owner(revoked, key)),
            _ => false,
        });
        let keys = revocations.keys().chain(invited_keys).collect();
        context.archive.on_keys_revoked(context.now, &mut context.presence, &mut context.link, keys);
    }

    pub(super) fn authorize_devices(&mut self, context: &mut Context) {
        self.mark_revoked_devices(context);
        for (connection, member) in self.roster.iter_connections().collect::<Vec<_>>() {
            self.authorize_device(context, connection, member);
        }
    }

    /// Follows the enrolments that salvage has restored. A device that is valid again needs a new session to learn that.
    pub(super) fn apply_salvaged_enrolments(&mut self, context: &mut Context) {
        if let Phase::Serving(service) = &mut self.phase
            && service.take_owner_change()
        {
            self.authorize_devices(context);
        }
        for connection in std::mem::take(&mut self.reconfiguration.blocked_connections) {
            if self.is_revoked(context, connection) {
                self.reconfiguration.blocked_connections.insert(connection);
            } else if context.sessions.contains_key(&connection) {
                context.emit_effect(Effect::Close(connection));
            }
        }
    }

    /// Blocks and notifies the device on `connection` if it is revoked, and otherwise marks its invitation as used.
    pub(super) fn authorize_device(&mut self, context: &mut Context, connection: ConnectionId, member: Member) {
        self.update_member_credential(context, connection, member);
        let is_revoked = self.is_revoked(context, connection);
        if is_revoked {
            self.roster.send_reply(context, connection, ClientReply::Revoked);
            self.reconfiguration.blocked_connections.insert(connection);
        }
        match (&mut self.phase, context.sessions.get(&connection)) {
            (Phase::Serving(service), _) if is_revoked => service.revoke_connection(connection),
            (Phase::Serving(service), Some(session)) => service.record_enrolment(&session.peer, member.device_key),
            _ => {}
        }
    }

    /// Gives `member` the credential of `connection`, and its revocation state, if that is its active connection. Its
    /// other connections may be dead ones under an earlier credential.
    pub(super) fn update_member_credential(&self, context: &mut Context, connection: ConnectionId, member: Member) {
        if !self.roster.is_active(connection, &member) {
            return;
        }
        if self.is_revoked(context, connection) {
            context.archive.on_member_revoked(context.now, &mut context.presence, &mut context.link, member);
        } else if let Some(session) = context.sessions.get(&connection) {
            context.presence.clear_revocation(member);
            context.presence.record_credential(member, &session.peer);
        }
    }

    /// A device whose enrolment is refused counts as revoked.
    pub(super) fn is_revoked(&self, context: &Context, connection: ConnectionId) -> bool {
        let Some(session) = context.sessions.get(&connection) else { return false };
        let revocations = &self.reconfiguration.revocations;
        revocations.is_revoked(&session.peer)
            || matches!(&self.phase, Phase::Serving(service) if service.is_enrolment_refused(revocations, &session.peer))
    }
}
