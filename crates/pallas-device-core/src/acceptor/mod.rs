//! A device's passive part in succession, the register and the tail.
//!
//! The acceptor is also the gate of rules R4 and S4: the rest of the device sees only messages from the certified
//! server of the highest epoch. The driver commits the storage transaction before it sends any message, which is rule
//! R1. After an error it must discard the acceptor, close all connections and load it again.

mod member_key;
mod records;
mod revocations;
mod succession;
mod tail_store;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use pallas_codec::signing::SigningKey;
use pallas_wire::acceptor_message::{AcceptorRequest, AcceptorResponse, KnownEpochs, Refusal};
use pallas_wire::access_point::AccessPoint;
use pallas_wire::airtime::LinkAdvice;
use pallas_wire::client_message::ClientReply;
use pallas_wire::compatibility::Release;
use pallas_wire::epoch_certificate::Claim;
use pallas_wire::holder_message::{HolderRequest, HolderResponse};
use pallas_wire::identity::{Peer, Site};
use pallas_wire::ids::{ConnectionId, Epoch, Member, StoreId};
use pallas_wire::message::revocations::RevocationCache;
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::register::{Membership, RegisterValue, Version};
use pallas_wire::simulation::{Mutation, RareState};
use pallas_wire::time::Instant;

use self::records::{MembershipRecord, OriginalStoreId, PromiseRecord, Record, RetainedValue, ValueRecord};
use self::revocations::{CACHED_LIST_COUNT, DeferredRequests};
use self::succession::QuorumContact;
use self::tail_store::TailStore;
use crate::storage::{Storage, StorageError};

#[derive(Clone, Debug)]
pub struct AcceptorConfig {
    pub signing_key: SigningKey,
    /// The key of the last start, if it is known. Releases before 0.4 stored no member key, so it then becomes that.
    pub previous_signing_key: Option<SigningKey>,
    pub site: Site,
}

/// A message for another part of the device. All but [`Self::Prefetch`] come from the certified server.
#[derive(Clone, Debug, PartialEq)]
pub enum Delivery {
    Holder(HolderRequest),
    Client(ClientReply),
    Prefetch(ConnectionId, HolderRequest),
}

/// The connection on which the certificate of the device's highest epoch was shown last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CertifiedServer {
    pub connection: ConnectionId,
    pub epoch: Epoch,
}

/// One connection to a server or candidate.
#[derive(Debug)]
struct Session {
    peer: Peer,
    /// The candidate id from the probe, and the highest epoch that it has used on this connection.
    claim: Claim,
    probed_at: Option<Instant>,
    /// The last [`ServerMessage::Fault`].
    fault: Option<Arc<str>>,
    /// What this server was last told in [`AcceptorResponse::Standbys`].
    reported_standbys: Vec<Arc<str>>,
    /// The same for [`AcceptorResponse::OtherServers`].
    reported_servers: Vec<(Arc<str>, Release)>,
    /// The same for [`AcceptorResponse::IncompatibleServers`].
    reported_incompatible_servers: Vec<Arc<str>>,
    /// The same for [`AcceptorResponse::FaultyServers`].
    reported_faults: Vec<(Arc<str>, Arc<str>)>,
    deferred: DeferredRequests,
}

#[derive(Debug)]
pub struct Acceptor {
    config: AcceptorConfig,
    member_key: SigningKey,
    /// Whether a server has found another device with `member_key`.
    is_member_key_shared: bool,
    record: PromiseRecord,
    original_store_id: Option<StoreId>,
    pub(crate) is_in_background: bool,
    pub incompatible_servers: Vec<Arc<str>>,
    /// Whether the newest certificate has a recovery order, if it was verified since the start.
    pub(crate) has_recovery_order: bool,
    value: ValueRecord,
    retained_value: Option<RetainedValue>,
    membership: MembershipRecord,
    revocation_cache: RevocationCache,
    tail: TailStore,
    sessions: BTreeMap<ConnectionId, Session>,
    certified_server: Option<CertifiedServer>,
    quorum_contact: Option<QuorumContact>,
    link_advice: LinkAdvice,
    access_point: AccessPoint,
    messages: VecDeque<(ConnectionId, DeviceMessage)>,
    closed_connections: Vec<ConnectionId>,
}

/// Returns the newest certified epoch, and changes no row.
pub fn load_certified_epoch(storage: &dyn Storage) -> Result<Epoch, StorageError> {
    Ok(PromiseRecord::load(storage)?.certified.epoch)
}

impl Acceptor {
    /// Loads the acceptor. A store that is new, or has lost any of its records, takes `fresh_store_id` (rule I2).
    pub fn load(
        config: AcceptorConfig,
        storage: &mut dyn Storage,
        fresh_store_id: StoreId,
    ) -> Result<Self, StorageError> {
        match Self::load_records(config.clone(), storage) {
            Err(StorageError::Corrupt) => create_records(storage, fresh_store_id)?,
            result => return result,
        }
        Self::load_records(config, storage)
    }

    fn load_records(config: AcceptorConfig, storage: &mut dyn Storage) -> Result<Self, StorageError> {
        Ok(Self {
            member_key: member_key::load_member_key(&config, storage)?,
            is_member_key_shared: false,
            config,
            record: Record::load(storage)?,
            original_store_id: OriginalStoreId::load_if_intact(storage)?.map(|original| original.0),
            value: Record::load(storage)?,
            retained_value: Record::load_if_intact(storage)?,
            membership: Record::load(storage)?,
            revocation_cache: RevocationCache::new(CACHED_LIST_COUNT),
            tail: Record::load(storage)?,
            is_in_background: false,
            incompatible_servers: Vec::new(),
            has_recovery_order: false,
            sessions: BTreeMap::new(),
            certified_server: None,
            quorum_contact: None,
            link_advice: LinkAdvice::default(),
            access_point: AccessPoint::default(),
            messages: VecDeque::new(),
            closed_connections: Vec::new(),
        })
    }

    pub fn member(&self) -> Member {
        Member { device_key: self.member_key.public_key(), store_id: self.record.store_id }
    }

    /// The identity under which manifests list a store whose id damage has replaced (rule I2).
    pub fn original_member(&self) -> Option<Member> {
        self.original_store_id.map(|store_id| Member { store_id, ..self.member() })
    }

    pub fn revocations(&self) -> Option<&pallas_wire::identity::RevocationList> {
        self.membership.as_ref().map(|membership| &membership.revocations)
    }

    /// Returns `None` until the device has met a server.
    pub fn find_format_level(&self) -> Option<pallas_wire::compatibility::FormatLevel> {
        self.membership.as_ref().map(|membership| membership.format_level)
    }

    pub fn is_voter(&self) -> bool {
        self.membership.as_ref().is_some_and(|membership| membership.is_voter(&self.member()))
    }

    pub fn certified_server(&self) -> Option<CertifiedServer> {
        self.certified_server
    }

    /// Returns the release of the connection to the certified server.
    pub fn get_server_release(&self) -> Option<Release> {
        Some(self.sessions.get(&self.certified_server?.connection)?.peer.release)
    }

    pub fn link_advice(&self) -> LinkAdvice {
        self.link_advice
    }

    pub(crate) fn set_access_point(&mut self, access_point: AccessPoint) {
        if std::mem::replace(&mut self.access_point, access_point) != access_point {
            let is_informed = |session: &Session| session.probed_at.is_some() && session.peer.release >= Release::V0_5;
            let sessions = self.sessions.iter().filter(|(_, session)| is_informed(session));
            self.messages
                .extend(sessions.map(|(&connection, _)| (connection, DeviceMessage::AccessPoint(access_point))));
        }
    }

    pub fn known_epochs(&self) -> KnownEpochs {
        KnownEpochs { highest: self.record.promised.epoch, certified: self.record.certified.epoch }
    }

    /// The newest register value that this device has accepted.
    pub fn accepted_value(&self) -> Option<&RegisterValue> {
        self.value.as_deref()
    }

    pub fn on_connected(&mut self, connection: ConnectionId, server: Peer) {
        self.sessions.insert(
            connection,
            Session {
                peer: server,
                claim: Claim::default(),
                probed_at: None,
                fault: None,
                reported_standbys: Vec::new(),
                reported_servers: Vec::new(),
                reported_incompatible_servers: Vec::new(),
                reported_faults: Vec::new(),
                deferred: DeferredRequests::default(),
            },
        );
    }

    /// A server certifies each connection once, so the end of the one in use closes the others that it has certified. The
    /// device then dials them again (rule S10).
    pub fn on_disconnected(&mut self, connection: ConnectionId) {
        self.sessions.remove(&connection);
        if self.certified_server.take_if(|server| server.connection == connection).is_some() {
            let unused = self.sessions.extract_if(.., |_, session| session.claim == self.record.certified);
            self.closed_connections.extend(unused.map(|(other, _)| other));
        }
    }

    /// Returns the connections that the driver must close.
    pub fn take_closed_connections(&mut self) -> Vec<ConnectionId> {
        std::mem::take(&mut self.closed_connections)
    }

    /// Queues `body` for the certified server. Without one it is dropped, as if its connection had closed.
    pub fn send(&mut self, body: DeviceBody) {
        if let Some(CertifiedServer { connection, epoch }) = self.certified_server {
            self.messages.push_back((connection, DeviceMessage::Fenced { epoch, body }));
        }
    }

    pub fn answer_prefetch(&mut self, connection: ConnectionId, response: Option<HolderResponse>) {
        self.messages.push_back((connection, DeviceMessage::Prefetched(response)));
    }

    pub fn poll_message(&mut self) -> Option<(ConnectionId, DeviceMessage)> {
        self.messages.pop_front()
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        connection: ConnectionId,
        message: ServerMessage,
    ) -> Result<Option<Delivery>, StorageError> {
        // The session of a server that is too old serves only to report that server (rule U1).
        let session = self.sessions.get_mut(&connection).filter(|session| session.peer.release.is_supported());
        let Some(session) = session else { return Ok(None) };
        if self.membership.as_ref().is_some_and(|membership| membership.revocations.is_revoked(&session.peer)) {
            self.certified_server.take_if(|server| server.connection == connection);
            self.refuse(connection, Refusal::RevokedServer);
            return Ok(None);
        }
        match message {
            ServerMessage::Probe(probe) => {
                session.claim.candidate = probe.candidate;
                let is_first_probe = session.probed_at.replace(now).is_none();
                if is_first_probe
                    && session.peer.release >= Release::V0_5
                    && self.access_point != AccessPoint::default()
                {
                    self.messages.push_back((connection, DeviceMessage::AccessPoint(self.access_point)));
                }
                if is_first_probe
                    && let Some(RetainedValue(value)) = &self.retained_value
                    && session.peer.release.can_decode_values(value.membership.format_level)
                {
                    self.messages.push_back((connection, DeviceMessage::RetainedValue(value.clone())));
                }
                let (server_key, release) = (session.peer.key, session.peer.release);
                // A readiness check must not miss an outdated spare until the next heartbeat.
                if let Some(server) =
                    self.certified_server.filter(|server| server.connection != connection && self.is_voter())
                {
                    self.report_other_servers(server.connection, server.epoch);
                }
                let mut report = self.create_report(now, server_key, &probe);
                // The membership tells such a server that it is too old (rule U2).
                report.value.take_if(|value| !release.can_decode_values(value.membership.format_level));
                let proof = self.create_member_key_proof();
                let message = if release >= Release::V0_5 {
                    self.revocation_cache.abridge_report(report, proof)
                } else {
                    DeviceMessage::from_report(report, proof)
                };
                self.messages.push_back((connection, message));
                Ok(None)
            }
            ServerMessage::Fault(fault) => {
                session.fault = fault;
                // A readiness check must not miss the fault until the next heartbeat.
                self.certified_server
                    .into_iter()
                    .for_each(|server| self.report_faults(server.connection, server.epoch));
                Ok(None)
            }
            ServerMessage::Abridged(request) => {
                self.defer_request(connection, request);
                self.resume_requests(now, storage, connection).map(|()| None)
            }
            ServerMessage::RevocationList(message) => {
                self.handle_list_message(connection, message);
                self.resume_requests(now, storage, connection).map(|()| None)
            }
            ServerMessage::Prefetch(request) => Ok(Some(Delivery::Prefetch(connection, request))),
            ServerMessage::Fenced { epoch, body } => {
                session.claim.epoch = session.claim.epoch.max(epoch);
                let claim = Claim { epoch, ..session.claim };
                self.handle_fenced(now, storage, connection, claim, body)
            }
        }
    }

    fn handle_fenced(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        connection: ConnectionId,
        claim: Claim,
        body: ServerBody,
    ) -> Result<Option<Delivery>, StorageError> {
        let is_unfenced = Mutation::AcceptStaleEpoch.is_enabled();
        if claim.epoch < self.record.promised.epoch && !is_unfenced {
            RareState::StaleEpochRefused.record();
            self.refuse(connection, Refusal::StaleEpoch(self.known_epochs()));
            return Ok(None);
        }
        if claim == self.record.certified {
            self.update_member_key(storage, &body)?;
            if !self.sessions.contains_key(&connection) {
                return Ok(None);
            }
        }
        let response = match body {
            ServerBody::Acceptor(AcceptorRequest::Claim { genesis }) => {
                self.promise_epoch(storage, connection, claim, genesis)?
            }
            ServerBody::Acceptor(AcceptorRequest::Certify(certificate)) => {
                self.certify_connection(storage, connection, claim, certificate.as_deref())?
            }
            ServerBody::Acceptor(AcceptorRequest::CertifyAbridged(abridged)) => {
                self.certify_abridged(storage, connection, claim, &abridged)?
            }
            _ if claim != self.record.certified && !is_unfenced => None,
            ServerBody::Acceptor(request) => self.handle_request(now, storage, connection, claim, request)?,
            ServerBody::Holder(request) => return Ok(self.deliver(connection, claim, Delivery::Holder(request))),
            ServerBody::Client(reply) => return Ok(self.deliver(connection, claim, Delivery::Client(reply))),
        };
        if let Some(response) = response {
            let body = DeviceBody::Acceptor(response);
            self.messages.push_back((connection, DeviceMessage::Fenced { epoch: claim.epoch, body }));
        }
        Ok(None)
    }

    /// Drops what arrives late on a connection that a newer one to the same server has replaced.
    fn deliver(&self, connection: ConnectionId, claim: Claim, delivery: Delivery) -> Option<Delivery> {
        (self.certified_server == Some(CertifiedServer { connection, epoch: claim.epoch })).then_some(delivery)
    }

    fn handle_request(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        connection: ConnectionId,
        claim: Claim,
        request: AcceptorRequest,
    ) -> Result<Option<AcceptorResponse>, StorageError> {
        Ok(match request {
            // `update_member_key` has handled it.
            AcceptorRequest::ReleaseMemberKey { .. } => None,
            AcceptorRequest::AdviseLink(advice) => {
                self.link_advice = advice;
                None
            }
            AcceptorRequest::Claim { .. } | AcceptorRequest::Certify(_) | AcceptorRequest::CertifyAbridged(_) => None,
            AcceptorRequest::Heartbeat { has_quorum, is_restore_blocked } => {
                let server_key = self.sessions[&connection].peer.key;
                self.quorum_contact = has_quorum.then_some(QuorumContact {
                    candidate: claim.candidate,
                    server_key,
                    shown_at: now,
                    is_restore_blocked,
                });
                self.report_other_servers(connection, claim.epoch);
                self.report_incompatible_servers(connection, claim.epoch);
                self.report_faults(connection, claim.epoch);
                self.report_standbys(now, connection, claim.epoch);
                Some(AcceptorResponse::Heartbeat)
            }
            AcceptorRequest::Accept(value) => Some(self.accept_value(storage, value, false)?),
            AcceptorRequest::AcceptAndRetain(value) => Some(self.accept_value(storage, value, true)?),
            AcceptorRequest::UpdateMembership(membership) => {
                self.update_membership(storage, &membership)?;
                self.delete_unused_lists(storage)?;
                None
            }
            AcceptorRequest::Append { extent, round, fragments, is_recovery } => {
                let mut is_stored = self.tail.append_fragments(storage, extent, &fragments, is_recovery)?;
                if !is_stored
                    && let Some(membership) = &self.membership
                    && self.tail.delete_abandoned_copies(storage, membership.version.epoch, extent, &fragments)?
                {
                    is_stored = self.tail.append_fragments(storage, extent, &fragments, is_recovery)?;
                }
                if !is_stored {
                    let body = DeviceBody::Acceptor(AcceptorResponse::StorageFull);
                    self.messages.push_back((connection, DeviceMessage::Fenced { epoch: claim.epoch, body }));
                }
                // A full member still confirms the round, so that a full site serves reads.
                let positions = fragments.iter().filter(|_| is_stored).map(|fragment| fragment.position).collect();
                Some(AcceptorResponse::Appended { extent, round, positions })
            }
            AcceptorRequest::ListTail(extent) => Some(AcceptorResponse::TailInventory {
                extent,
                inventory: self.tail.create_inventory(storage, extent)?,
            }),
            AcceptorRequest::FetchTail { extent, request_id, positions } => {
                Some(tail_store::fetch_fragments(storage, extent, request_id, &positions)?)
            }
            AcceptorRequest::DeleteExtents(extents) => {
                self.tail.delete_extents(storage, &extents)?;
                None
            }
            AcceptorRequest::TrimTail(trim) => {
                self.tail.trim_fragments(storage, claim.epoch.branch(), trim)?;
                None
            }
        })
    }

    /// Never replaces a value with an older one (rule R1). A newer value of the same epoch succeeds the older.
    fn accept_value(
        &mut self,
        storage: &mut dyn Storage,
        value: Arc<RegisterValue>,
        retains_older_value: bool,
    ) -> Result<AcceptorResponse, StorageError> {
        let version = value.version();
        if version > self.get_value_version() || Mutation::AcceptOlderValue.is_enabled() {
            match Some(value.clone()).store(storage) {
                Err(StorageError::Full) => return Ok(AcceptorResponse::StorageFull),
                result => result?,
            }
            self.update_membership(storage, &value.membership)?;
            let replaced_value = self.value.replace(value);
            if !retains_older_value {
                self.retained_value
                    .take()
                    .map_or(Ok(()), |_| storage.delete(RetainedValue::TABLE, RetainedValue::KEY))?;
            } else if let (None, Some(replaced_value)) = (&self.retained_value, replaced_value) {
                self.retained_value.insert(RetainedValue(replaced_value)).store(storage)?;
            }
            self.delete_unused_lists(storage)?;
        }
        Ok(AcceptorResponse::Accepted(version))
    }

    fn update_membership(&mut self, storage: &mut dyn Storage, membership: &Membership) -> Result<(), StorageError> {
        if self.membership.as_ref().is_some_and(|known| known.version >= membership.version) {
            return Ok(());
        }
        self.membership = Some(Arc::new(membership.clone()));
        self.membership.store(storage)
    }

    /// Deletes the rows of the revocation lists that no record names.
    fn delete_unused_lists(&self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        let values = self.value.iter().chain(self.retained_value.iter().map(|retained| &retained.0));
        let memberships = values.map(|value| &value.membership).chain(self.membership.as_deref());
        records::retain_lists(storage, &Vec::from_iter(memberships.map(|membership| &membership.revocations)))
    }

    fn get_value_version(&self) -> Version {
        self.accepted_value().map(RegisterValue::version).unwrap_or_default()
    }

    fn refuse(&mut self, connection: ConnectionId, refusal: Refusal) {
        self.messages.push_back((connection, DeviceMessage::Refusal(refusal)));
    }
}

/// Starts a new member, which keeps every readable record and fragment of the former one.
fn create_records(storage: &mut dyn Storage, store_id: StoreId) -> Result<(), StorageError> {
    let former_record = PromiseRecord::load_if_intact(storage)?;
    if let (Some(former_record), None) = (&former_record, OriginalStoreId::load_if_intact(storage)?) {
        OriginalStoreId(former_record.store_id).store(storage)?;
    }
    let store_id = if Mutation::ConstantStoreId.is_enabled() { StoreId::default() } else { store_id };
    let (record, membership) =
        (former_record.unwrap_or_default(), MembershipRecord::load_if_intact(storage)?.flatten());
    // A device without a membership gets one from the certificate, so it must see that again.
    let certified = if membership.is_some() { record.certified } else { Claim::default() };
    PromiseRecord { store_id, certified, ..record }.store(storage)?;
    ValueRecord::load_if_intact(storage)?.flatten().store(storage)?;
    membership.store(storage)?;
    TailStore::rebuild_index(storage)?.store(storage)
}
