//! The connections to other devices. One opens once its device has proved its enrolment, and lasts until that device is
//! known to be revoked (rule P2).

use std::collections::{BTreeMap, VecDeque};

use pallas_codec::hash::Hash;
use pallas_codec::key_wrapping::SitePublicKey;
use pallas_codec::keyring::KeyId;
use pallas_codec::signing::SigningKey;
use pallas_wire::identity::{Certificate, Peer, RevocationList, Site};
use pallas_wire::ids::ConnectionId;
use pallas_wire::relay::{EnrolmentProof, MAX_TEAM_NEIGHBOR_COUNT, PeerMessage};

use super::PeerOutput;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const PROOF_KEY: &[u8] = b"enrolment proof";
const REVOCATIONS_KEY: &[u8] = b"peer revocations";

/// The device's own credential.
#[derive(Clone, Debug)]
pub struct RelayIdentity {
    pub site: Site,
    pub peer: Peer,
    pub chain: Vec<Certificate>,
    pub signing_key: SigningKey,
}

#[derive(Debug)]
pub enum PeerEvent {
    Opened(ConnectionId),
    Message(ConnectionId, PeerMessage),
    Closed(ConnectionId),
}

#[derive(Debug)]
struct Connection {
    peer: Peer,
    /// Set once it is verified, which opens the connection.
    proof: Option<EnrolmentProof>,
}

#[derive(Debug)]
pub struct Peers {
    pub identity: RelayIdentity,
    proof: Option<EnrolmentProof>,
    /// Those of the register, and those that peers have supplied since the device last had a serving server.
    revocations: RevocationList,
    /// The hash of the register's list when it was last merged.
    register_hash: Hash,
    connections: BTreeMap<ConnectionId, Connection>,
    /// The number of devices that the driver has heard from recently.
    pub heard_count: usize,
    pub(super) events: VecDeque<PeerEvent>,
    pub(super) output: PeerOutput,
}

impl Peers {
    pub fn load(identity: RelayIdentity, storage: &dyn Storage) -> Result<Self, StorageError> {
        let proof: Option<EnrolmentProof> = load_row(storage, Table::ClientState, PROOF_KEY)?;
        Ok(Self {
            proof: proof.filter(|proof| proof.verify(&identity.site, &identity.peer)),
            identity,
            revocations: load_row(storage, Table::ClientState, REVOCATIONS_KEY)?.unwrap_or_default(),
            register_hash: Hash::default(),
            connections: BTreeMap::new(),
            heard_count: 0,
            events: VecDeque::new(),
            output: PeerOutput::default(),
        })
    }

    pub fn revocations(&self) -> &RevocationList {
        &self.revocations
    }

    /// Returns the device's own proof, unless it has none that a peer with the same revocations would accept.
    pub fn find_proof(&self) -> Option<&EnrolmentProof> {
        self.proof.as_ref().filter(|proof| !proof.is_revoked(&self.identity.peer, &self.revocations))
    }

    pub fn store_proof(&mut self, storage: &mut dyn Storage, proof: EnrolmentProof) -> Result<(), StorageError> {
        if !proof.verify(&self.identity.site, &self.identity.peer) {
            return Ok(());
        }
        store_row(storage, Table::ClientState, PROOF_KEY, self.proof.insert(proof))
    }

    /// Returns the newest key to which the device can encrypt data for the site's servers.
    pub fn find_site_key(&self) -> Option<(KeyId, SitePublicKey)> {
        let newest_order = self.revocations.rekey_orders().get_newest();
        let initial_key = self.proof.as_ref().map(|proof| (KeyId::INITIAL, proof.initial_key));
        newest_order.map(|order| (order.key_id(), order.get_site_public_key())).or(initial_key)
    }

    /// Returns the number of other devices that share the link.
    pub fn count_neighbors(&self) -> usize {
        self.heard_count.max(self.connections.len())
    }

    pub fn is_team(&self) -> bool {
        self.count_neighbors() <= MAX_TEAM_NEIGHBOR_COUNT
    }

    pub fn iter_open(&self) -> impl Iterator<Item = (ConnectionId, &Peer)> {
        let open = self.connections.iter().filter(|(_, connection)| connection.proof.is_some());
        open.map(|(&id, connection)| (id, &connection.peer))
    }

    pub fn find_open(&self, id: ConnectionId) -> Option<&Peer> {
        self.connections.get(&id).filter(|connection| connection.proof.is_some()).map(|connection| &connection.peer)
    }

    /// Drops `message` unless the connection is open.
    pub fn send_message(&mut self, id: ConnectionId, message: PeerMessage) {
        if self.find_open(id).is_some() {
            self.output.messages.push((id, message));
        }
    }

    pub fn close_connection(&mut self, id: ConnectionId) {
        self.output.closed_connections.push(id);
        self.output.messages.retain(|&(other, _)| other != id);
        self.remove_connection(id);
    }

    /// The driver drops its connections without a packet when the relay is inactive.
    pub(super) fn remove_all_connections(&mut self) {
        while let Some((&id, _)) = self.connections.first_key_value() {
            self.remove_connection(id);
        }
        self.output = PeerOutput::default();
    }

    pub(super) fn remove_connection(&mut self, id: ConnectionId) {
        if self.connections.remove(&id).is_some_and(|connection| connection.proof.is_some()) {
            self.events.push_back(PeerEvent::Closed(id));
        }
    }

    /// The transport has verified that `peer` is a device of the site.
    pub(super) fn add_connection(&mut self, id: ConnectionId, peer: Peer) {
        let is_acceptable = peer.key != self.identity.peer.key && !self.revocations.is_revoked(&peer);
        let Some(proof) = self.find_proof().filter(|_| is_acceptable) else { return self.close_connection(id) };
        let hello = PeerMessage::Hello { proof: proof.clone().into(), revocations_hash: self.revocations.get_hash() };
        self.output.messages.push((id, hello));
        self.connections.insert(id, Connection { peer, proof: None });
    }

    pub(super) fn handle_message(
        &mut self,
        storage: &mut dyn Storage,
        id: ConnectionId,
        message: PeerMessage,
    ) -> Result<(), StorageError> {
        let Some(connection) = self.connections.get_mut(&id) else { return Ok(()) };
        match (message, connection.proof.is_some()) {
            (PeerMessage::Hello { proof, revocations_hash }, false)
                if self.proof.as_ref().is_some_and(|own| own.genesis == proof.genesis)
                    && proof.verify(&self.identity.site, &connection.peer)
                    && !proof.is_revoked(&connection.peer, &self.revocations) =>
            {
                connection.proof = Some(*proof);
                if revocations_hash != self.revocations.get_hash() {
                    self.send_message(id, PeerMessage::Revocations(self.revocations.clone()));
                }
                self.events.push_back(PeerEvent::Opened(id));
            }
            (PeerMessage::Hello { .. }, _) | (_, false) => self.close_connection(id),
            (PeerMessage::Revocations(list), true) => self.merge_peer_revocations(storage, &list)?,
            (message, true) => self.events.push_back(PeerEvent::Message(id, message)),
        }
        Ok(())
    }

    /// Merges the register's list, and returns whether that has changed. A serving server's replaces what peers have said.
    pub(super) fn merge_register_revocations(
        &mut self,
        storage: &mut dyn Storage,
        list: &RevocationList,
        is_serving: bool,
    ) -> Result<bool, StorageError> {
        let has_changed = std::mem::replace(&mut self.register_hash, list.get_hash()) != list.get_hash();
        if is_serving && self.revocations != *list {
            self.revocations = list.clone();
            storage.delete(Table::ClientState, REVOCATIONS_KEY)?;
        } else if has_changed && self.revocations.merge(list) {
            self.enforce_revocations();
        }
        Ok(has_changed)
    }

    fn merge_peer_revocations(&mut self, storage: &mut dyn Storage, list: &RevocationList) -> Result<(), StorageError> {
        if self.revocations.merge_verified(list, &self.identity.site) {
            store_row(storage, Table::ClientState, REVOCATIONS_KEY, &self.revocations)?;
            self.enforce_revocations();
        }
        Ok(())
    }

    /// Closes the connections of revoked devices, and sends the list on the others.
    fn enforce_revocations(&mut self) {
        for id in Vec::from_iter(self.connections.keys().copied()) {
            let Connection { peer, proof } = &self.connections[&id];
            if proof.as_ref().is_some_and(|proof| proof.is_revoked(peer, &self.revocations)) {
                self.close_connection(id);
            } else {
                self.send_message(id, PeerMessage::Revocations(self.revocations.clone()));
            }
        }
    }
}
