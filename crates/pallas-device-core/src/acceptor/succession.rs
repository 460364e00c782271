//! A device's part in electing a server: pre-vote, promise and certificate check (rules S2 to S4).

use std::time::Duration;

use pallas_codec::hash::Hash;
use pallas_codec::signing::PublicKey;
use pallas_wire::acceptor_message::{AcceptorResponse, DeviceReport, Probe, Refusal};
use pallas_wire::compatibility::Release;
use pallas_wire::epoch_certificate::{AbridgedCertificate, Claim, EpochCertificate, EpochCertificateError, Promise};
use pallas_wire::ids::{CandidateId, ConnectionId, Epoch};
use pallas_wire::message::{DeviceBody, DeviceMessage};
use pallas_wire::quorum::QUORUM_CONTACT_TIMEOUT;
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;

use super::records::Record;
use super::{Acceptor, CertifiedServer, Session};
use crate::storage::{Storage, StorageError};

/// A candidate with the incumbent's own credential is almost always its restart, so one missed heartbeat suffices.
const RESTART_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);

/// The last heartbeat in which the certified server stated that it is in contact with a quorum.
#[derive(Clone, Copy, Debug)]
pub(super) struct QuorumContact {
    pub candidate: CandidateId,
    pub server_key: PublicKey,
    pub shown_at: Instant,
    pub is_restore_blocked: bool,
}

impl QuorumContact {
    fn allows_pre_vote(&self, now: Instant, probe: &Probe, server_key: PublicKey) -> bool {
        let timeout = if server_key == self.server_key { RESTART_CONTACT_TIMEOUT } else { QUORUM_CONTACT_TIMEOUT };
        probe.candidate == self.candidate
            || now - self.shown_at >= timeout
            || (self.is_restore_blocked && probe.challenges_blocked_server)
    }
}

impl Acceptor {
    pub(super) fn create_report(&self, now: Instant, server_key: PublicKey, probe: &Probe) -> DeviceReport {
        let membership = self.membership.clone().filter(|membership| {
            probe
                .known_membership
                .is_none_or(|(genesis, version)| genesis != membership.genesis || version < membership.version)
        });
        DeviceReport {
            round: probe.round,
            is_pre_vote_granted: self
                .quorum_contact
                .is_none_or(|contact| contact.allows_pre_vote(now, probe, server_key)),
            store_id: self.record.store_id,
            is_in_background: self.is_in_background,
            original_store_id: self.original_store_id,
            genesis: self.record.genesis,
            epochs: self.known_epochs(),
            value_version: self.get_value_version(),
            membership_version: self.membership.as_ref().map(|membership| membership.version).unwrap_or_default(),
            link_advice: self.link_advice,
            voter_sets_hash: self.membership.as_ref().map(|membership| membership.hash_voter_sets()),
            membership,
            value: self.value.clone().filter(|_| probe.is_value_requested),
            last_tail_fragment: self.tail.get_last_fragment(),
        }
    }

    /// A spare may have the credential of the server on `connection`. So has that server's previous process, whose dead
    /// connection has used an epoch and was probed before the server's own.
    fn iter_other_servers(&self, connection: ConnectionId) -> impl Iterator<Item = &Session> {
        let server = &self.sessions[&connection];
        self.sessions.values().filter(move |other| {
            let is_live = other.claim.epoch == Epoch::default() || other.probed_at > server.probed_at;
            other.peer.key != server.peer.key
                || other.claim.candidate != server.claim.candidate && other.probed_at.is_some() && is_live
        })
    }

    /// A standby that is fit to take over probes each voter at least every 2 s.
    pub(super) fn report_standbys(&mut self, now: Instant, connection: ConnectionId, epoch: Epoch) {
        let standbys = self
            .iter_other_servers(connection)
            .filter(|session| session.probed_at.is_some_and(|time| now - time < QUORUM_CONTACT_TIMEOUT));
        let names = Vec::from_iter(standbys.map(|session| session.peer.name.clone()));
        if let Some(session) = self.sessions.get_mut(&connection).filter(|session| session.reported_standbys != names) {
            session.reported_standbys.clone_from(&names);
            let body = DeviceBody::Acceptor(AcceptorResponse::Standbys(names));
            self.messages.push_back((connection, DeviceMessage::Fenced { epoch, body }));
        }
    }

    /// A spare that is too old for the site stays connected but stops probing, so it is no standby (rule U2).
    pub(super) fn report_other_servers(&mut self, connection: ConnectionId, epoch: Epoch) {
        let server = &self.sessions[&connection].peer;
        let others = self.iter_other_servers(connection).map(|session| &session.peer);
        let others = others.filter(|other| self.revocations().is_none_or(|revocations| !revocations.is_revoked(other)));
        let servers = Vec::from_iter(others.map(|other| (other.name.clone(), other.release.min(server.release))));
        if let Some(session) = self.sessions.get_mut(&connection).filter(|session| session.reported_servers != servers)
        {
            session.reported_servers.clone_from(&servers);
            let body = DeviceBody::Acceptor(AcceptorResponse::OtherServers(servers));
            self.messages.push_back((connection, DeviceMessage::Fenced { epoch, body }));
        }
    }

    pub(super) fn report_faults(&mut self, connection: ConnectionId, epoch: Epoch) {
        let others = self.iter_other_servers(connection);
        let faults = Vec::from_iter(others.filter_map(|other| Some((other.peer.name.clone(), other.fault.clone()?))));
        if let Some(session) = self.sessions.get_mut(&connection)
            && session.peer.release >= Release::V0_5
            && session.reported_faults != faults
        {
            session.reported_faults.clone_from(&faults);
            let body = DeviceBody::Acceptor(AcceptorResponse::FaultyServers(faults));
            self.messages.push_back((connection, DeviceMessage::Fenced { epoch, body }));
        }
    }

    pub(super) fn report_incompatible_servers(&mut self, connection: ConnectionId, epoch: Epoch) {
        if let Some(session) = self.sessions.get_mut(&connection)
            && session.reported_incompatible_servers != self.incompatible_servers
        {
            session.reported_incompatible_servers.clone_from(&self.incompatible_servers);
            let body = DeviceBody::Acceptor(AcceptorResponse::IncompatibleServers(self.incompatible_servers.clone()));
            self.messages.push_back((connection, DeviceMessage::Fenced { epoch, body }));
        }
    }

    /// Promises each epoch to one candidate only (rule S3). The caller has refused lower epochs.
    pub(super) fn promise_epoch(
        &mut self,
        storage: &mut dyn Storage,
        connection: ConnectionId,
        claim: Claim,
        genesis: Hash,
    ) -> Result<Option<AcceptorResponse>, StorageError> {
        if let Err(refusal) = self.check_claim(claim, genesis) {
            self.refuse(connection, refusal);
            return Ok(None);
        }
        if claim != self.record.promised {
            self.store_promise(storage, claim)?;
        }
        let promise = Promise::sign(&self.member_key, self.record.store_id, claim, self.get_value_version());
        Ok(Some(AcceptorResponse::Promised(promise)))
    }

    /// Makes `connection` the certified server. A certificate overrides a promise to a loser of its epoch (rule S4).
    pub(super) fn certify_connection(
        &mut self,
        storage: &mut dyn Storage,
        connection: ConnectionId,
        claim: Claim,
        certificate: Option<&EpochCertificate>,
    ) -> Result<Option<AcceptorResponse>, StorageError> {
        if claim != self.record.certified {
            let certificate = match self.check_certificate(claim, certificate) {
                Ok(certificate) => certificate,
                Err(refusal) => {
                    self.refuse(connection, refusal);
                    return Ok(None);
                }
            };
            if self.is_promised_to_rival(claim) {
                RareState::PromiseOverridden.record();
            }
            self.record.genesis = Some(certificate.membership.genesis);
            (self.record.certified, self.has_recovery_order) = (claim, certificate.order.is_some());
            self.update_membership(storage, &certificate.membership)?;
            self.delete_unused_lists(storage)?;
            self.store_promise(storage, claim)?;
        }
        // Of two connections to one server, the device uses the newer, and the server follows it (rule S10).
        if self.certified_server.is_none_or(|server| server.connection < connection) {
            self.certified_server = Some(CertifiedServer { connection, epoch: claim.epoch });
        }
        Ok(Some(AcceptorResponse::Certified))
    }

    pub(super) fn certify_abridged(
        &mut self,
        storage: &mut dyn Storage,
        connection: ConnectionId,
        claim: Claim,
        abridged: &AbridgedCertificate,
    ) -> Result<Option<AcceptorResponse>, StorageError> {
        let Some(certificate) = self.membership.as_ref().and_then(|known| abridged.restore_certificate(known)) else {
            self.refuse(connection, Refusal::UnknownVoterSets);
            return Ok(None);
        };
        self.certify_connection(storage, connection, claim, Some(&certificate))
    }

    fn check_claim(&self, claim: Claim, genesis: Hash) -> Result<(), Refusal> {
        self.check_genesis(genesis)?;
        if self.is_promised_to_rival(claim) && !Mutation::PromiseEpochTwice.is_enabled() {
            return Err(Refusal::AlreadyPromised(claim.epoch));
        }
        Ok(())
    }

    fn check_certificate<'a>(
        &self,
        claim: Claim,
        certificate: Option<&'a EpochCertificate>,
    ) -> Result<&'a EpochCertificate, Refusal> {
        let certificate = certificate.ok_or(EpochCertificateError::OtherClaim)?;
        self.check_genesis(certificate.membership.genesis)?;
        certificate.verify(claim, &self.config.site.fleet_key)?;
        Ok(certificate)
    }

    fn check_genesis(&self, genesis: Hash) -> Result<(), Refusal> {
        match self.record.genesis {
            Some(pinned) if pinned != genesis => Err(Refusal::OtherGenesis(pinned)),
            _ => Ok(()),
        }
    }

    fn is_promised_to_rival(&self, claim: Claim) -> bool {
        claim.epoch == self.record.promised.epoch && claim.candidate != self.record.promised.candidate
    }

    /// Also tells the superseded servers: one that has nothing to send to this device would never learn of it.
    fn store_promise(&mut self, storage: &mut dyn Storage, claim: Claim) -> Result<(), StorageError> {
        self.record.promised = claim;
        self.certified_server = None;
        let refusal = DeviceMessage::Refusal(Refusal::StaleEpoch(self.known_epochs()));
        for (&connection, session) in &self.sessions {
            if session.claim.epoch != Epoch::default() && session.claim.candidate != claim.candidate {
                self.messages.push_back((connection, refusal.clone()));
            }
        }
        self.record.store(storage)
    }
}
