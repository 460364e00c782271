//! Connections between devices, one carrier that tampers with what it carries, and new credentials (rules P1 to P6).

use std::collections::VecDeque;
use std::time::Duration;

use pallas_codec::entry::{LogEntry, WriteId};
use pallas_codec::key_wrapping::SitePublicKey;
use pallas_codec::keyring::KeyId;
use pallas_device_core::{Input, PeerInput, PeerOutput, RelayIdentity};
use pallas_wire::client_message::{ClientReply, ClientRequest};
use pallas_wire::identity::{Certificate, Role, Subject};
use pallas_wire::ids::{ConnectionId, Epoch};
use pallas_wire::message::{DeviceBody, DeviceMessage, ServerBody, ServerMessage};
use pallas_wire::relay::{
    AuthoredCopies, CarriedRange, CopyContent, CopyCursor, CopyOrigin, CustodyMessage, CustodyReply, CustodyRequest,
    PeerMessage, WriteCopy,
};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{Credential, World};
use crate::action::Action;
use crate::environment::Situation;
use crate::settings::INITIAL_KEY;
use crate::violation::Check;

/// The device that alters, forges, reorders and replays the copies of others.
pub(crate) const FAULTY_CARRIER: usize = 2;
const MAX_CONNECTION_COUNT: usize = 4;
const CONNECTION_LOSS_PROBABILITY: f64 = 0.01;
/// In each tick while faults are injected.
const RENEWAL_PROBABILITY: f64 = 0.01;

struct PeerConnection {
    devices: [usize; 2],
    process_ids: [u64; 2],
    /// The messages on their way to each end.
    queues: [VecDeque<Vec<u8>>; 2],
    /// Whether each end knew, when the connection opened, that the other is revoked.
    knows_revocation: [bool; 2],
}

#[derive(Default)]
pub(crate) struct PeerNetwork {
    /// Indexed by [`ConnectionId`]. `None` once closed.
    connections: Vec<Option<PeerConnection>>,
    /// If it is not empty, these devices reach only each other.
    pub team: Vec<usize>,
    /// All that [`FAULTY_CARRIER`] has received. It never forgets a copy.
    recorded_copies: Vec<AuthoredCopies>,
    /// What a server has last asked [`FAULTY_CARRIER`] for.
    requested_cursor: Option<CopyCursor>,
}

impl World {
    pub(super) fn create_chain(&self, credential: &Credential) -> Vec<Certificate> {
        let peer = &credential.peer;
        let subject =
            Subject { key: peer.key, name: peer.name.to_string(), role: peer.role, access: peer.access.clone() };
        Vec::from_iter(
            self.environment.options.has_relay.then(|| Certificate::sign(&self.site, subject, &self.fleet_key)),
        )
    }

    pub(super) fn create_relay_identity(&self, index: usize) -> Option<RelayIdentity> {
        let credential = &self.devices[index].credential;
        self.environment.options.has_relay.then(|| RelayIdentity {
            site: self.site.clone(),
            peer: credential.peer.clone(),
            chain: self.create_chain(credential),
            signing_key: credential.signing_key.clone(),
        })
    }

    /// Returns the id of the process of a device that runs, and may talk to its peers.
    fn find_relaying_process(&self, index: usize) -> Option<u64> {
        let process = self.devices[index].process.as_ref().filter(|process| process.machine.is_relay_active())?;
        process.clock.get_remaining_pause(self.environment.now).is_none().then_some(process.clock.process_id)
    }

    fn is_connection_usable(&self, PeerConnection { devices, process_ids, .. }: &PeerConnection) -> bool {
        let [first, second] = devices.map(|index| self.peers.team.contains(&index));
        first == second && devices.map(|index| self.find_relaying_process(index)) == process_ids.map(Some)
    }

    /// Closes and opens connections, and sometimes gives a device a new credential.
    pub(super) fn update_peer_network(&mut self) {
        for id in 0..self.peers.connections.len() {
            let Some(connection) = &self.peers.connections[id] else { continue };
            if !self.is_connection_usable(connection)
                || self.environment.is_faulty && self.environment.rng.random_bool(CONNECTION_LOSS_PROBABILITY)
            {
                self.close_peer_connection(ConnectionId(id as u64));
            }
        }
        let mut indexes =
            Vec::from_iter((0..self.devices.len()).filter(|&index| self.find_relaying_process(index).is_some()));
        indexes.shuffle(&mut self.environment.rng);
        indexes.sort_by_key(|index| self.peers.team.contains(index));
        indexes.windows(2).for_each(|pair| self.open_peer_connection([pair[0], pair[1]]));
        if self.environment.is_faulty && self.environment.rng.random_bool(RENEWAL_PROBABILITY) {
            let index = self.environment.rng.random_range(0..self.environment.settings.device_count);
            self.renew_credential(index);
        }
    }

    /// Restarts a device under a new key, unless it is revoked, or the checks identify its damaged store by the key.
    fn renew_credential(&mut self, index: usize) {
        let (node, settings) = (&self.devices[index], &self.environment.settings);
        let may_be_damaged =
            settings.forgetful_devices.contains(&index) || settings.destructible_devices.contains(&index);
        if node.is_revoked || node.process.is_none() || may_be_damaged {
            return;
        }
        self.environment.print_trace(format_args!("d{index} gets a new credential"));
        self.environment.record_situation(Situation::CredentialRenewed);
        self.crash_device(index, Some(Duration::ZERO));
        let (renewed, credential) = (
            Credential::generate(&mut self.environment.rng, format!("d{index}"), Role::Device),
            &mut self.devices[index].credential,
        );
        let original_key = credential.original_key.take().unwrap_or_else(|| credential.signing_key.clone());
        *credential = Credential { original_key: Some(original_key), ..renewed };
    }

    fn open_peer_connection(&mut self, devices: [usize; 2]) {
        let [Some(first), Some(second)] = devices.map(|index| self.find_relaying_process(index)) else { return };
        let peers = devices.map(|index| self.devices[index].credential.peer.clone());
        let knows_revocation = [0, 1].map(|end| {
            let revocations = self.devices[devices[end]].machine().and_then(|machine| machine.acceptor().revocations());
            revocations.is_some_and(|list| list.is_revoked(&peers[1 - end]))
        });
        let connection =
            PeerConnection { devices, process_ids: [first, second], queues: Default::default(), knows_revocation };
        let open = self.peers.connections.iter().flatten();
        let count_connections = |index| open.clone().filter(|other| other.devices.contains(&index)).count();
        if !self.is_connection_usable(&connection)
            || devices.into_iter().any(|index| count_connections(index) >= MAX_CONNECTION_COUNT)
            || open.clone().any(|other| devices.iter().all(|index| other.devices.contains(index)))
        {
            return;
        }
        let id = ConnectionId(self.peers.connections.len() as u64);
        self.peers.connections.push(Some(connection));
        self.environment.print_trace(format_args!("d{} connects to d{}", devices[0], devices[1]));
        for (index, peer) in devices.into_iter().zip(peers.into_iter().rev()) {
            self.pass_device_input(index, Input::Peer(PeerInput::Connected { connection: id, peer }));
        }
    }

    pub(super) fn close_peer_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.peers.connections[id.0 as usize].take() else { return };
        for index in connection.devices {
            self.environment.schedule_action(Duration::ZERO, Action::PeerClosure(id, index));
        }
    }

    pub(super) fn report_peer_closure(&mut self, connection: ConnectionId, index: usize) {
        let process = self.devices[index].process.as_ref();
        match process.and_then(|process| process.clock.get_remaining_pause(self.environment.now)) {
            Some(pause) => self.environment.schedule_action(pause, Action::PeerClosure(connection, index)),
            None => self.pass_device_input(index, Input::Peer(PeerInput::Disconnected { connection })),
        }
    }

    pub(super) fn deliver_peer_output(&mut self, index: usize, output: PeerOutput) {
        for (id, mut message) in output.messages {
            if let (FAULTY_CARRIER, PeerMessage::Custody(CustodyMessage::Forward(copies))) = (index, &mut message) {
                self.tamper_with_copies(copies);
            }
            if let PeerMessage::Custody(CustodyMessage::Store { copies, .. }) = &message
                && copies.copies.iter().any(|copy| copy.header.first.producer.is_upload_copy())
            {
                let envelopes = self.decrypt_copies(copies).into_iter().flat_map(|content| content.envelopes);
                envelopes.for_each(|envelope| self.register_upload_copy(index, envelope.write));
            }
            let Some(connection) = &mut self.peers.connections[id.0 as usize] else { continue };
            let end = usize::from(connection.devices[1] == index);
            let description = format_args!("d{index} sends a message to a device that it knows to be revoked");
            self.environment.require(Check::Rule("P2"), !connection.knows_revocation[end], description);
            connection.queues[1 - end].push_back(message.encode());
            let latency = self.environment.draw_latency(self.environment.settings.max_network_latency);
            self.environment.schedule_action(latency, Action::PeerMessage(id, 1 - end));
        }
        output.closed_connections.into_iter().for_each(|id| self.close_peer_connection(id));
    }

    /// Delivers the oldest message on its way to `end`.
    pub(super) fn deliver_peer_message(&mut self, id: ConnectionId, end: usize) {
        let connection = self.peers.connections[id.0 as usize].as_ref();
        if !connection.is_some_and(|connection| self.is_connection_usable(connection)) {
            return self.close_peer_connection(id);
        }
        let connection = self.peers.connections[id.0 as usize].as_mut().expect("a usable connection is open");
        let (index, encoded) = (connection.devices[end], connection.queues[end].pop_front());
        let message =
            PeerMessage::decode(&encoded.expect("each action has a message")).expect("a peer message decodes");
        if let (FAULTY_CARRIER, PeerMessage::Custody(CustodyMessage::Store { copies, .. })) = (index, &message) {
            self.peers.recorded_copies.push(copies.clone());
        }
        self.pass_device_input(index, Input::Peer(PeerInput::Message { connection: id, message }));
    }

    /// Tells the history of the envelopes that a carrier delivers, and lets [`FAULTY_CARRIER`] change its request.
    pub(super) fn observe_custody_request(&mut self, index: usize, message: &mut DeviceMessage) {
        let DeviceMessage::Fenced { epoch, body: DeviceBody::Client(ClientRequest::Custody(request)) } = message else {
            return;
        };
        match request {
            CustodyRequest::Inventory(ranges) if index == FAULTY_CARRIER => {
                let recorded = self.peers.recorded_copies.iter().flat_map(list_ranges);
                *ranges = ranges.0.iter().copied().chain(recorded).collect();
            }
            CustodyRequest::Deliver(copies) => {
                if index == FAULTY_CARRIER {
                    self.supply_recorded_copies(copies);
                    self.tamper_with_copies(copies);
                }
                for envelope in self.decrypt_copies(copies).into_iter().flat_map(|content| content.envelopes) {
                    let id = envelope.write.id;
                    self.history.offered_writes.insert((epoch.branch(), id));
                    self.history.known_markers.extend(envelope.context.known_marker.map(|marker| (id, marker)));
                }
            }
            _ => {}
        }
    }

    /// Requires that a server releases a copy only once its writes are sealed (rule P5).
    pub(super) fn observe_custody_reply(&mut self, index: usize, input: &Input) {
        let Input::Message { message: ServerMessage::Fenced { epoch, body }, .. } = input else { return };
        match body {
            ServerBody::Client(ClientReply::Custody(CustodyReply::Fetch { cursor, .. })) if index == FAULTY_CARRIER => {
                self.peers.requested_cursor = Some(*cursor);
            }
            ServerBody::Client(ClientReply::Custody(CustodyReply::Sealed(ranges))) => {
                ranges.0.iter().for_each(|range| self.check_released_write(*epoch, range.get_last_id()));
            }
            _ => {}
        }
    }

    /// After a forced recovery, a log may have passed a write that it lacks, or be concurrent with the committed value.
    fn check_released_write(&mut self, epoch: Epoch, write_id: WriteId) {
        let committed = self.monitor.register.get_committed_value();
        if let Some(value) = committed.filter(|value| epoch.branch() == 0 && value.version().epoch.branch() == 0) {
            // A rejected write ends the copy of an upload.
            let mut sealed = self.history.get_entries(0).iter().take(value.archive.sealed.write.0 as usize);
            let is_end =
                |entry: &LogEntry| entry.write_id.producer == write_id.producer && !entry.outcome.is_effective();
            let is_sealed = self.history.list_writes(0, value.archive.sealed.write).contains(&write_id)
                || write_id.producer.is_upload_copy() && sealed.any(is_end);
            self.environment.require(
                Check::Rule("P5"),
                is_sealed,
                format_args!("the copy of the unsealed {write_id} is released"),
            );
        }
    }

    fn decrypt_copies(&self, AuthoredCopies { chain, copies }: &AuthoredCopies) -> Vec<CopyContent> {
        let Some(value) = self.monitor.register.get_committed_value() else { return Vec::new() };
        let origin = CopyOrigin { genesis: value.membership.genesis, chain };
        copies.iter().filter_map(|copy| copy.decrypt(origin, &self.environment.keyring)).collect()
    }

    /// Answers a server's request with copies that an honest carrier has deleted, such as those of a revoked author.
    fn supply_recorded_copies(&self, copies: &mut AuthoredCopies) {
        let Some(cursor) = self.peers.requested_cursor.filter(|_| copies.copies.is_empty()) else { return };
        let is_requested = |range: CarriedRange| range.author == cursor.author && range.contains_write(cursor.write_id);
        if let Some(recorded) =
            self.peers.recorded_copies.iter().find(|recorded| list_ranges(recorded).any(is_requested))
        {
            copies.clone_from(recorded);
        }
    }

    fn tamper_with_copies(&mut self, copies: &mut AuthoredCopies) {
        let (first_content, own) =
            (self.decrypt_copies(copies).into_iter().next(), self.devices[FAULTY_CARRIER].credential.clone());
        let (own_chain, genesis) = (
            self.create_chain(&own),
            self.monitor.register.get_committed_value().map(|value| value.membership.genesis),
        );
        let rng = &mut self.environment.rng;
        let Some(((first, mut content), genesis)) = copies.copies.first().cloned().zip(first_content).zip(genesis)
        else {
            return;
        };
        match rng.random_range(0..12) {
            0 => {
                let mut ciphertext = first.ciphertext.to_vec();
                *ciphertext.last_mut().expect("a ciphertext has a tag") ^= 1;
                copies.copies[0].ciphertext = ciphertext.into();
            }
            1 => copies.copies[0].header.last_sequence += 1,
            2 => {
                content.envelopes[0]
                    .write
                    .changes
                    .iter_mut()
                    .for_each(|change| change.value = r#"{"forged":1}"#.into());
                let (origin, site_key) =
                    (CopyOrigin { genesis, chain: &copies.chain }, SitePublicKey::derive(&INITIAL_KEY));
                let forged = WriteCopy::encrypt(&content, origin, (KeyId::INITIAL, site_key), &own.signing_key, rng);
                copies.copies = Vec::from_iter(forged);
            }
            3 => copies.chain = own_chain,
            4 => copies.copies.reverse(),
            5 => drop(copies.copies.remove(0)),
            6 => copies.copies.insert(0, first),
            7 => *copies = self.peers.recorded_copies.choose(rng).cloned().unwrap_or_default(),
            _ => return,
        }
        self.environment.record_situation(Situation::CopiesTampered);
    }
}

fn list_ranges(AuthoredCopies { chain, copies }: &AuthoredCopies) -> impl Iterator<Item = CarriedRange> {
    copies.iter().map(|WriteCopy { header, .. }| CarriedRange {
        author: chain[0].subject.key,
        first: header.first,
        last_sequence: header.last_sequence,
        predecessor: header.predecessor,
    })
}
