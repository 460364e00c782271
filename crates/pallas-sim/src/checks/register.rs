//! The rules of the register and of elections.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::signing::PublicKey;
use pallas_wire::acceptor_message::AcceptorResponse;
use pallas_wire::epoch_certificate::{AbridgedCertificate, Claim, EpochCertificate, Promise};
use pallas_wire::genesis::Genesis;
use pallas_wire::ids::{BranchId, CandidateId, Epoch, Member};
use pallas_wire::message::revocations::AbridgedReport;
use pallas_wire::message::{DeviceBody, DeviceMessage};
use pallas_wire::register::{Membership, RegisterValue, Version};

use super::FAULT_BOUND;
use crate::environment::{Environment, Situation};
use crate::trace::Summary;
use crate::violation::Check;

struct Proposal {
    value: Arc<RegisterValue>,
    /// `None` for the genesis value.
    parent: Option<Version>,
    acceptors: BTreeSet<Member>,
}

/// What a member has told any server.
#[derive(Default)]
struct Statements {
    epoch: Epoch,
    accepted: Version,
    /// The newest epoch whose certificate the member has verified.
    certified: Epoch,
    promise: Option<(Epoch, Promise)>,
}

#[derive(Default)]
pub(crate) struct RegisterMonitor {
    /// The keys of the devices that were rolled back or cloned.
    pub forgetful_keys: BTreeSet<PublicKey>,
    proposals: BTreeMap<Version, Proposal>,
    /// The values that a quorum has accepted, whether or not their proposer learned of it.
    committed: BTreeSet<Version>,
    certificates: BTreeMap<Epoch, Arc<EpochCertificate>>,
    statements: BTreeMap<Member, Statements>,
    pub(super) candidates: BTreeSet<CandidateId>,
}

/// Returns whether `is_counted` holds for q members of each voter set of size V, where 2q - V > f.
pub(crate) fn has_voter_quorum(membership: &Membership, is_counted: impl Fn(&Member) -> bool) -> bool {
    let mut sets = membership.voter_sets.iter();
    sets.all(|voters| 2 * voters.keys().filter(|member| is_counted(member)).count() > voters.len() + FAULT_BOUND)
}

impl RegisterMonitor {
    pub fn get_committed_value(&self) -> Option<&RegisterValue> {
        Some(&self.proposals[self.committed.last()?].value)
    }

    pub fn get_branch_value(&self, branch: BranchId) -> Option<&RegisterValue> {
        Some(&self.proposals[self.committed.iter().rfind(|version| version.epoch.branch() == branch)?].value)
    }

    /// Returns whether a server has committed a value, after which the site no longer depends on its first server.
    pub fn is_bootstrapped(&self) -> bool {
        self.committed.len() > 1
    }

    /// Iterates over the values that a candidate may adopt: the newest committed one and all later ones.
    pub fn iter_adoptable_values(&self) -> impl Iterator<Item = &RegisterValue> {
        self.proposals.range(self.committed.last().copied().unwrap_or_default()..).map(|(_, proposal)| &*proposal.value)
    }

    pub fn get_last_proposal(&self, epoch: Epoch) -> Option<&RegisterValue> {
        let versions = Version { epoch, counter: 0 }..Version { epoch, counter: u64::MAX };
        Some(&self.proposals.range(versions).next_back()?.1.value)
    }

    /// Requires that a device's `value` is the proposed one, whose revocations it may have received separately.
    pub fn check_accepted_value(&self, environment: &mut Environment, value: &RegisterValue) {
        let is_proposed = self.proposals.get(&value.version()).is_none_or(|proposal| *proposal.value == *value);
        let description = format_args!("a device has value {} with other contents", Summary(&value.version()));
        environment.require(Check::Rule("I5"), is_proposed || environment.fuzzing_probability.is_some(), description);
    }

    pub fn get_highest_certified_epoch(&self) -> Option<Epoch> {
        self.certificates.keys().next_back().copied()
    }

    pub fn record_genesis(&mut self, genesis: &Genesis) {
        let value = Arc::new(RegisterValue::from_genesis(genesis.to_membership()));
        self.committed.insert(value.version());
        self.proposals.insert(value.version(), Proposal { value, parent: None, acceptors: BTreeSet::new() });
    }

    pub(super) fn record_certificate(&mut self, environment: &mut Environment, certificate: &Arc<EpochCertificate>) {
        let epoch = certificate.claim.epoch;
        if let Some(known) = self.certificates.insert(epoch, certificate.clone()) {
            let description = format_args!("two servers hold a certificate of epoch {}", Summary(&epoch));
            return environment.require(Check::OneServerPerEpoch, known.claim == certificate.claim, description);
        }
        environment.record_situation(Situation::EpochCertified);
        if !self.committed.contains(&certificate.membership.version) {
            environment.record_situation(Situation::UncommittedValueAdopted);
        }
        self.check_adoption(environment, certificate);
    }

    pub(super) fn record_abridged_certificate(
        &mut self,
        environment: &mut Environment,
        abridged: &AbridgedCertificate,
    ) {
        let certificate =
            self.proposals.values().rev().find_map(|proposal| abridged.restore_certificate(&proposal.value.membership));
        let is_explained = certificate.is_some() || environment.fuzzing_probability.is_some();
        environment.require(
            Check::Rule("S4"),
            is_explained,
            format_args!("a certificate names voter sets that no value has"),
        );
        if let Some(certificate) = certificate {
            self.record_certificate(environment, &Arc::new(certificate));
        }
    }

    /// Returns the value that `value` succeeds, unless `value` was recorded before.
    pub(super) fn record_proposal(
        &mut self,
        environment: &mut Environment,
        value: &Arc<RegisterValue>,
    ) -> Option<Arc<RegisterValue>> {
        let version = Some(value.version()).filter(|version| !self.proposals.contains_key(version))?;
        let parent_version = match version.counter {
            1 => self.certificates.get(&version.epoch)?.membership.version,
            counter => Version { counter: counter - 1, ..version },
        };
        let parent = self.proposals.get(&parent_version)?.value.clone();
        let is_forced = parent_version.epoch.branch() != version.epoch.branch();
        let has_order = self.certificates.get(&version.epoch).is_some_and(|certificate| certificate.order.is_some());
        let description = format_args!("value {} starts a branch without an order", Summary(&version));
        environment.require(Check::Rule("F2"), has_order || !is_forced, description);
        let has_shared_set = value.membership.voter_sets.iter().any(|set| parent.membership.voter_sets.contains(set));
        let description = format_args!("value {} shares no voter set with its predecessor", Summary(&version));
        environment.require(Check::Rule("R3"), has_shared_set || is_forced, description);
        let description = format_args!("value {} is proposed before its predecessor is committed", Summary(&version));
        environment.require(
            Check::Rule("R2"),
            version.counter == 1 || self.committed.contains(&parent_version),
            description,
        );
        self.proposals.insert(
            version,
            Proposal { value: value.clone(), parent: Some(parent_version), acceptors: BTreeSet::new() },
        );
        Some(parent)
    }

    pub(super) fn observe_device_message(
        &mut self,
        environment: &mut Environment,
        member: Member,
        message: &DeviceMessage,
    ) {
        if let DeviceMessage::Fenced { body: DeviceBody::Acceptor(AcceptorResponse::Accepted(version)), .. } = *message
        {
            self.record_acceptance(environment, member, version);
        }
        if !self.forgetful_keys.contains(&member.device_key) {
            let statements = self.statements.entry(member).or_default();
            statements.check_message(environment, member, message);
            if let DeviceMessage::Fenced { epoch, body: DeviceBody::Acceptor(AcceptorResponse::Promised(promise)) } =
                *message
            {
                self.check_promise(environment, member, epoch, promise);
            }
        }
    }

    /// A member promises an epoch to a second candidate only after it has verified that candidate's certificate.
    fn check_promise(&mut self, environment: &mut Environment, member: Member, epoch: Epoch, promise: Promise) {
        let statements = self.statements.entry(member).or_default();
        let previous = statements.promise.replace((epoch, promise));
        let Some((_, earlier)) = previous.filter(|&(other, earlier)| other == epoch && earlier != promise) else {
            return;
        };
        let mut claims = self.candidates.iter().map(|&candidate| Claim { epoch, candidate });
        let is_repeated = claims.any(|claim| promise.is_valid(&member, claim) && earlier.is_valid(&member, claim));
        let certificate = self.certificates.get(&epoch).filter(|_| statements.certified == epoch);
        let is_overridden = certificate.is_some_and(|certificate| promise.is_valid(&member, certificate.claim));
        let description = format_args!("store {:?} promises epoch {} twice", member.store_id, Summary(&epoch));
        environment.require(Check::Rule("S3"), is_repeated || is_overridden, description);
    }

    fn record_acceptance(&mut self, environment: &mut Environment, member: Member, version: Version) {
        let Some(Proposal { value, acceptors, .. }) = self.proposals.get_mut(&version) else { return };
        acceptors.insert(member);
        if !self.committed.contains(&version) && has_voter_quorum(&value.membership, |voter| acceptors.contains(voter))
        {
            environment.print_trace(format_args!("committed: {}", Summary(&**value)));
            self.committed.insert(version);
            self.certificates.range(version.epoch..).for_each(|(_, later)| self.check_adoption(environment, later));
        }
    }

    /// Requires that the adopted value descends from the last commit of the branch's earlier epochs.
    fn check_adoption(&self, environment: &mut Environment, certificate: &EpochCertificate) {
        let epoch = certificate.claim.epoch;
        let mut commits = self.committed.range(..Version { epoch, counter: 0 });
        let Some(last_commit) = commits.rfind(|version| version.epoch.branch() == epoch.branch()) else {
            return;
        };
        let mut ancestors =
            std::iter::successors(Some(certificate.membership.version), |version| self.proposals.get(version)?.parent);
        let description =
            format_args!("epoch {} ignores the committed value {}", Summary(&epoch), Summary(last_commit));
        environment.require(Check::Rule("S3"), ancestors.any(|version| version == *last_commit), description);
    }
}

impl Statements {
    fn check_message(&mut self, environment: &mut Environment, member: Member, message: &DeviceMessage) {
        let description = format_args!("store {:?} contradicts itself: {}", member.store_id, Summary(message));
        if let DeviceMessage::Report(report) | DeviceMessage::AbridgedReport(AbridgedReport { report, .. }) = message {
            let is_monotonic = report.epochs.highest >= self.epoch && report.value_version >= self.accepted;
            environment.require(Check::Rule("R1"), is_monotonic, description);
            self.certified = report.epochs.certified;
        }
        let DeviceMessage::Fenced { epoch, ref body } = *message else { return };
        environment.require(Check::OneServerPerEpoch, epoch >= self.epoch, description);
        self.epoch = epoch;
        match *body {
            DeviceBody::Acceptor(AcceptorResponse::Accepted(version)) => self.accepted = self.accepted.max(version),
            DeviceBody::Acceptor(AcceptorResponse::Certified) => self.certified = epoch,
            _ => {}
        }
    }
}
