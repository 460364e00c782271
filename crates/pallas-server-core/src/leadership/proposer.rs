//! Committing register values, one at a time (rules R2 and R3).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_wire::acceptor_message::{AcceptorRequest, TailTrim};
use pallas_wire::ids::{BranchId, Member};
use pallas_wire::quorum::FAULT_BOUND;
use pallas_wire::register::branch::Branch;
use pallas_wire::register::{RegisterValue, Version};
use pallas_wire::time::Instant;

use crate::context::Context;
use crate::local_state::select_retained_ancestors;
use crate::membership::roster::Roster;

/// How many devices outside the voter set get a copy of each value.
///
/// The voters are often tablets in one room. If all of them are destroyed, a forced recovery finds the manifest only
/// through a witness.
const WITNESS_COUNT: usize = 12;

/// How long a new archive root waits for f + 1 witnesses, before outboxes and the old manifest are released.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);

/// Slow voters get a value one at a time, unless it is still uncommitted after this long.
const DEFERRAL_TIMEOUT: Duration = Duration::from_millis(500);

/// A voter that must keep its older value gets a proposal that the others have not committed after this long.
const WITHHOLDING_TIMEOUT: Duration = Duration::from_secs(1);

/// What a proposal changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// Only the version of the adopted value.
    Version,
    RestorePoint,
    Archive,
    Ensemble,
    JointVoters,
    FinalVoters,
    Revocations,
    Branches,
    FormatLevel,
}

#[derive(Debug)]
struct Proposal {
    value: Arc<RegisterValue>,
    change: Change,
    proposed_at: Instant,
}

#[derive(Debug)]
pub struct Proposer {
    /// The last committed value, or the adopted one before the epoch's first commit.
    value: Arc<RegisterValue>,
    proposal: Option<Proposal>,
    proposal_count: u64,
    /// The newest version of this epoch that each member has accepted.
    accepted: BTreeMap<Member, Version>,
    witnesses: BTreeSet<Member>,
    /// The values of other branches. The next proposal records each, unless it has a higher format level than that.
    pub unproposed_branches: BTreeMap<Version, Arc<RegisterValue>>,
    /// The same for ancestors of this log (rule C4).
    pub unproposed_ancestors: Vec<Branch>,
    /// The slow voters that have not been sent the newest value.
    deferred_voters: VecDeque<Member>,
    /// Each is sent once its member has accepted the version.
    pending_trims: BTreeMap<Member, (Version, TailTrim)>,
    /// The voters, and the members with a pending trim, that must keep their older value for now.
    withheld_members: BTreeSet<Member>,
    /// The members that were told to retain their older value, because a commit needed their vote.
    retaining_members: BTreeSet<Member>,
    adopted_version: Version,
}

/// Describes the retained values of the connected devices that `current` should record as ancestors (rule C4).
pub(super) fn list_retained_ancestors(context: &Context, current: &RegisterValue) -> Vec<Branch> {
    if current.branches.iter().all(|state| state.missing_ranges.is_empty()) {
        return Vec::new();
    }
    select_retained_ancestors(current, context.sessions.values().filter_map(|session| session.retained_value.as_ref()))
}

impl Proposer {
    pub fn new(adopted_value: Arc<RegisterValue>) -> Self {
        Self {
            adopted_version: adopted_value.version(),
            value: adopted_value,
            proposal: None,
            proposal_count: 0,
            accepted: BTreeMap::new(),
            witnesses: BTreeSet::new(),
            unproposed_branches: BTreeMap::new(),
            unproposed_ancestors: Vec::new(),
            deferred_voters: VecDeque::new(),
            pending_trims: BTreeMap::new(),
            withheld_members: BTreeSet::new(),
            retaining_members: BTreeSet::new(),
        }
    }

    pub fn value(&self) -> &Arc<RegisterValue> {
        &self.value
    }

    /// The outstanding proposal's value, or else [`Self::value`].
    pub fn newest_value(&self) -> &Arc<RegisterValue> {
        self.proposal.as_ref().map_or(&self.value, |proposal| &proposal.value)
    }

    /// Returns the position up to which the log equals that of `branch`, which may not be recorded yet.
    pub fn find_shared_position(&self, branch: BranchId) -> WritePosition {
        let mut value = self.newest_value().clone();
        self.unproposed_branches.values().for_each(|other| Arc::make_mut(&mut value).add_branch(other));
        value.find_shared_position(value.resolve_branch(branch))
    }

    pub fn is_idle(&self) -> bool {
        self.proposal.is_none()
    }

    pub fn get_accepted_version(&self, member: &Member) -> Version {
        self.accepted.get(member).copied().unwrap_or_default()
    }

    /// Proposes the successor of the current value that `edit` creates. The proposal is never withdrawn.
    pub fn propose(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        change: Change,
        edit: impl FnOnce(&mut RegisterValue),
    ) {
        assert!(self.is_idle(), "rule R3 allows one outstanding proposal");
        self.proposal_count += 1;
        let mut value = RegisterValue::clone(&self.value);
        edit(&mut value);
        // An epoch's first value precedes its first ciphertext, so no rollback returns to an earlier key (rule K3).
        value.membership.revocations.merge_rekey_orders(&context.config.keyring.get_orders());
        value.membership.version = Version { epoch: roster.epoch(), counter: self.proposal_count };
        let level = value.membership.format_level;
        for (_, other) in self.unproposed_branches.extract_if(.., |_, other| other.membership.format_level <= level) {
            value.add_branch(&other);
        }
        self.unproposed_ancestors.drain(..).for_each(|ancestor| value.add_ancestor(ancestor));
        list_retained_ancestors(context, &value).into_iter().for_each(|ancestor| value.add_ancestor(ancestor));
        let mut recipients: BTreeSet<Member> = value
            .membership
            .iter_voters()
            .chain(self.witnesses.iter().chain(self.pending_trims.keys()).copied())
            .collect();
        let is_fast = |member: &Member| !context.is_slow(*member);
        self.deferred_voters.clear();
        if value.membership.has_quorum(|voter| roster.is_online(voter) && is_fast(voter)) {
            self.deferred_voters
                .extend(recipients.extract_if(.., |member| value.membership.is_voter(member) && !is_fast(member)));
        }
        self.proposal = Some(Proposal { value: Arc::new(value), change, proposed_at: context.now });
        recipients.into_iter().for_each(|member| self.send_value(context, roster, member));
        self.replace_witnesses(context, roster);
    }

    /// Called on each tick. A value takes 30 ms of the link to a voter at 2 Mbit/s, during which all writes wait.
    pub fn send_deferred_values(&mut self, context: &mut Context, roster: &Roster) {
        let is_overdue =
            self.proposal.as_ref().is_some_and(|proposal| context.now - proposal.proposed_at >= DEFERRAL_TIMEOUT);
        let count = if is_overdue { self.deferred_voters.len() } else { self.deferred_voters.len().min(1) };
        for voter in self.deferred_voters.drain(..count).collect::<Vec<_>>() {
            self.send_value(context, roster, voter);
        }
    }

    /// Returns whether `member` has a value that no newer one may replace yet (rule D3).
    fn must_keep_value(&self, context: &Context, roster: &Roster, member: Member) -> bool {
        // Only the statistics tell which devices are stable.
        let missed_version = match context.archive.has_statistics() {
            true if context.archive.must_keep_value(&context.presence, member) => self.value.version(),
            true => return false,
            false => self.adopted_version,
        };
        roster.iter_connections().filter(|&(_, other)| other == member).any(|(connection, _)| {
            let report = context.sessions.get(&connection).and_then(|session| session.report.as_ref());
            let version = report.map(|report| report.value_version.max(self.get_accepted_version(&member)));
            version.is_some_and(|version| Version::default() < version && version < missed_version)
        })
    }

    /// Returns whether `member` has retained an older value, and may still lack the manifest of the newest.
    fn needs_retained_value(&self, context: &Context, roster: &Roster, member: Member) -> bool {
        let has_reported_value = |(connection, other)| {
            other == member && context.sessions.get(&connection).is_some_and(|session| session.retained_value.is_some())
        };
        (!context.archive.has_statistics() || context.archive.must_keep_value(&context.presence, member))
            && (self.retaining_members.contains(&member) || roster.iter_connections().any(has_reported_value))
    }

    /// Returns whether the newest value is committed, or can be, without the voters that must keep theirs.
    fn can_withhold_from_voters(&self, context: &Context, roster: &Roster) -> bool {
        self.proposal.as_ref().is_none_or(|Proposal { value, proposed_at, .. }| {
            let can_accept = |voter: &Member| roster.is_online(voter) && !self.must_keep_value(context, roster, *voter);
            let has_accepted = |voter: &Member| self.get_accepted_version(voter) == value.version();
            value.membership.has_quorum(has_accepted)
                || (context.now - *proposed_at < WITHHOLDING_TIMEOUT && value.membership.has_quorum(can_accept))
        })
    }

    /// Returns whether an unproposed branch needs no higher format level than the site has.
    pub fn has_recordable_branch(&self) -> bool {
        let level = self.newest_value().membership.format_level;
        self.unproposed_branches.values().any(|other| other.membership.format_level <= level)
    }

    fn holds_unproposed_branch(&self, context: &Context, roster: &Roster, member: Member) -> bool {
        let connections = roster.iter_connections().filter(|&(_, other)| other == member);
        let mut versions =
            connections.filter_map(|(connection, _)| context.sessions.get(&connection)).flat_map(|session| {
                let retained_version = session.retained_value.as_ref().map(|value| value.version());
                session.report.iter().map(|report| report.value_version).chain(retained_version)
            });
        !self.unproposed_branches.is_empty() && versions.any(|version| self.unproposed_branches.contains_key(&version))
    }

    fn is_withheld(&self, context: &Context, roster: &Roster, member: Member) -> bool {
        self.must_keep_value(context, roster, member)
            && (!self.newest_value().membership.is_voter(&member) || self.can_withhold_from_voters(context, roster))
    }

    /// Sends this epoch's newest value to `member`, if it lacks it and is a voter or witness or has a pending trim.
    pub fn send_value(&mut self, context: &mut Context, roster: &Roster, member: Member) {
        let value = self.newest_value().clone();
        if value.membership.is_voter(&member) && self.is_withheld(context, roster, member) {
            self.withheld_members.insert(member);
            return;
        }
        // A witness may hold the only copy of an unproposed branch.
        let is_witness = (self.witnesses.contains(&member) || self.pending_trims.contains_key(&member))
            && !self.withheld_members.contains(&member)
            && !self.has_recordable_branch();
        let is_recipient = value.membership.is_voter(&member) || is_witness;
        if is_recipient && self.proposal_count > 0 && self.get_accepted_version(&member) < value.version() {
            if self.must_keep_value(context, roster, member)
                || self.holds_unproposed_branch(context, roster, member)
                || self.needs_retained_value(context, roster, member)
            {
                self.retaining_members.insert(member);
                roster.send_request(context, member, AcceptorRequest::AcceptAndRetain(value));
            } else {
                self.retaining_members.remove(&member);
                roster.send_request(context, member, AcceptorRequest::Accept(value));
            }
        }
    }

    /// Has `member` delete what the committed value has sealed, once it has stored that value (rule D2). It may be the
    /// only survivor of a fire, and only the value leads to the stripes that replace its batches.
    pub fn request_trim(&mut self, context: &mut Context, roster: &Roster, member: Member, trim: TailTrim) {
        self.pending_trims.insert(member, (self.value.version(), trim));
        if self.is_withheld(context, roster, member) {
            self.withheld_members.insert(member);
        }
        self.send_due_trim(context, roster, member);
        if !self.newest_value().membership.is_voter(&member) && !self.witnesses.contains(&member) {
            self.send_value(context, roster, member);
        }
    }

    fn send_due_trim(&mut self, context: &mut Context, roster: &Roster, member: Member) {
        if let Some(&(version, trim)) = self.pending_trims.get(&member)
            && version <= self.get_accepted_version(&member)
            // The retained value may list the batches.
            && !self.needs_retained_value(context, roster, member)
        {
            self.pending_trims.remove(&member);
            roster.send_request(context, member, AcceptorRequest::TrimTail(trim));
        }
    }

    pub fn on_accepted(&mut self, context: &mut Context, roster: &Roster, member: Member, version: Version) {
        self.accepted.insert(member, version.max(self.get_accepted_version(&member)));
        self.send_due_trim(context, roster, member);
    }

    /// Forgets what a member with a regressed store had accepted.
    pub fn forget_member(&mut self, member: &Member) {
        self.accepted.remove(member);
    }

    /// Returns the change of the outstanding proposal once it is committed.
    pub fn poll_commit(&mut self, now: Instant) -> Option<Change> {
        let proposal = self.proposal.as_ref()?;
        let has_accepted = |member: &Member| self.get_accepted_version(member) == proposal.value.version();
        let witness_count = self.witnesses.iter().filter(|witness| has_accepted(witness)).count();
        let is_witnessed = proposal.change != Change::Archive
            || witness_count >= self.witnesses.len().min(FAULT_BOUND + 1)
            || now - proposal.proposed_at >= WITNESS_TIMEOUT;
        if !is_witnessed || !proposal.value.membership.has_quorum(has_accepted) {
            return None;
        }
        let Proposal { value, change, .. } = self.proposal.take()?;
        self.value = value;
        Some(change)
    }

    /// Replaces the witnesses that have left or become voters with random online devices, fast ones first.
    pub fn replace_witnesses(&mut self, context: &mut Context, roster: &Roster) {
        let released = self.withheld_members.iter().filter(|&&member| !self.is_withheld(context, roster, member));
        for member in Vec::from_iter(released.copied()) {
            self.withheld_members.remove(&member);
            self.send_value(context, roster, member);
        }
        for member in Vec::from_iter(self.pending_trims.keys().copied()) {
            self.send_due_trim(context, roster, member);
        }
        let value = self.newest_value().clone();
        let can_witness = |member: &Member| !value.membership.is_voter(member);
        self.witnesses.retain(|witness| roster.is_online(witness) && can_witness(witness));
        let missing_count = WITNESS_COUNT - self.witnesses.len();
        if missing_count == 0 {
            return;
        }
        let mut eligible = roster.list_online_members();
        eligible.retain(|member| can_witness(member) && !self.witnesses.contains(member));
        context.shuffle_fast_first(&mut eligible);
        let eligible = eligible.into_iter().filter(|&member| !self.must_keep_value(context, roster, member));
        for witness in Vec::from_iter(eligible.take(missing_count)) {
            self.witnesses.insert(witness);
            self.send_value(context, roster, witness);
        }
    }
}
