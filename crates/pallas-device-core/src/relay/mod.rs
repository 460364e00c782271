//! A device's work with other devices while no server can save its writes (rules P1 to P6).
//!
//! `peers` authenticates the connections, and `activity` decides when they may exist. The other files are *custody*: an
//! `author` copies its pending writes to *carriers*, which keep them in the `copy_store`, spread them by `forwarding`, and
//! hand them to a server by `delivery`.

mod activity;
mod author;
mod copy_store;
mod delivery;
mod forwarding;
mod pacer;
mod peers;
#[cfg(test)]
mod tests;

use std::time::Duration;

use pallas_codec::entry::WriteId;
use pallas_wire::airtime::LinkAdvice;
use pallas_wire::client_message::{ClientRequest, SiteState};
use pallas_wire::compatibility::Release;
use pallas_wire::identity::{Peer, Role};
use pallas_wire::ids::ConnectionId;
use pallas_wire::message::DeviceBody;
use pallas_wire::relay::{AuthoredCopies, CopyOrigin, CustodyMessage, CustodyReply, PeerMessage, PeerMode};
use pallas_wire::time::Instant;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use self::activity::Activity;
use self::author::{Author, iter_copy_counts};
use self::copy_store::CopyStore;
use self::delivery::{Delivery, ReportConditions};
use self::forwarding::Forwarding;
pub use self::peers::RelayIdentity;
use self::peers::{PeerEvent, Peers};
use crate::storage::{Storage, StorageError};
use crate::{Client, Device};

/// Peer connections have ids of their own, which may equal those of connections to servers.
#[derive(Clone, Debug)]
pub enum PeerInput {
    /// The transport has verified that `peer` is a device of the site.
    Connected {
        connection: ConnectionId,
        peer: Peer,
    },
    Message {
        connection: ConnectionId,
        message: PeerMessage,
    },
    Disconnected {
        connection: ConnectionId,
    },
    /// The number of devices that the driver has heard from recently has changed.
    NeighborsCounted(usize),
    /// A beacon has made the driver start a handshake with a server.
    ServerDialed,
    /// The driver has closed all its sockets.
    NetworkClosed,
}

#[derive(Debug, Default)]
pub struct PeerOutput {
    pub mode: PeerMode,
    pub messages: Vec<(ConnectionId, PeerMessage)>,
    /// The driver must close these connections.
    pub closed_connections: Vec<ConnectionId>,
}

/// The custody of unsaved writes, as the status reports it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RelayStatus {
    /// Whether a server has given the device what it needs to connect to others.
    pub has_enrolment_proof: bool,
    /// The devices to which this one is connected.
    pub peer_count: u64,
    /// The pending writes of this device that at least one other has stored.
    pub copied_writes: u64,
    /// The same for its background uploads.
    #[serde(default)]
    pub copied_uploads: u64,
    /// The writes of other devices that this one has stored.
    pub carried_writes: u64,
}

#[derive(Debug)]
pub(crate) struct Relay {
    activity: Activity,
    is_active: bool,
    peers: Peers,
    author: Author,
    copies: CopyStore,
    forwarding: Forwarding,
    delivery: Delivery,
    pub next_deadline: Option<Instant>,
}

impl Device {
    /// Lets the device copy its pending writes to other devices, and carry theirs. It must follow [`Self::load`] directly.
    pub fn enable_relay(
        &mut self,
        identity: RelayIdentity,
        storage: &mut dyn Storage,
        rng: &mut impl Rng,
    ) -> Result<(), StorageError> {
        let rng = ChaCha20Rng::from_seed(rng.random());
        self.relay = Some(Relay {
            activity: Activity::default(),
            is_active: false,
            author: Author::load(storage, identity.peer.key, self.client.get_outbox(), rng)?,
            peers: Peers::load(identity, storage)?,
            copies: CopyStore::load(storage)?,
            forwarding: Forwarding::default(),
            delivery: Delivery::default(),
            next_deadline: Some(Instant::default()),
        });
        Ok(())
    }

    /// Returns whether the last [`PeerOutput::mode`] was not [`PeerMode::Inactive`].
    pub fn is_relay_active(&self) -> bool {
        self.relay.as_ref().is_some_and(|relay| relay.is_active)
    }

    /// Returns how many other devices have said that they store the pending write `write_id`, and each one before it.
    /// The placeholder of a background upload counts only with the content.
    pub fn count_copies(&self, write_id: WriteId) -> u32 {
        let outbox = self.client.get_outbox();
        let index = outbox.producers.find_index(write_id).filter(|index| outbox.pending_indexes().contains(index));
        let Some((Relay { author, peers, .. }, index)) = self.relay.as_ref().zip(index) else { return 0 };
        let mut copy_count = author.count_copies(peers, outbox, index);
        if self.client.background.has_placeholder(write_id) {
            let upload = iter_copy_counts(peers, &self.client).find(|(copy, _)| copy.index == index);
            copy_count = copy_count.min(upload.map_or(0, |(_, count)| count as u32));
        }
        copy_count
    }

    pub(crate) fn get_relay_status(&self) -> RelayStatus {
        self.relay.as_ref().map_or_else(RelayStatus::default, |relay| RelayStatus {
            has_enrolment_proof: relay.peers.find_proof().is_some(),
            peer_count: relay.peers.iter_open().count() as u64,
            copied_writes: relay.author.count_copied_writes(&relay.peers, self.client.get_outbox()),
            copied_uploads: iter_copy_counts(&relay.peers, &self.client).filter(|&(_, count)| count > 0).count() as u64,
            carried_writes: relay.copies.count_writes(),
        })
    }

    pub(crate) fn handle_peer_input(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        input: PeerInput,
    ) -> Result<(), StorageError> {
        let Some(relay) = &mut self.relay else { return Ok(()) };
        match input {
            PeerInput::Connected { connection, peer } => relay.peers.add_connection(connection, peer),
            PeerInput::Message { connection, message } => relay.peers.handle_message(storage, connection, message)?,
            PeerInput::Disconnected { connection } => relay.peers.remove_connection(connection),
            PeerInput::NeighborsCounted(count) => relay.peers.heard_count = count,
            PeerInput::ServerDialed => {
                if relay.is_active {
                    relay.activity.start_flush(now, self.client.get_outbox().indexes().end);
                }
                relay.activity.record_dial(now);
            }
            PeerInput::NetworkClosed => {
                relay.activity.restart_search(now, relay.is_active);
                relay.peers.remove_all_connections();
            }
        }
        relay.dispatch_peer_events(now, storage, &mut self.client)
    }

    pub(crate) fn handle_custody_reply(
        &mut self,
        storage: &mut dyn Storage,
        reply: CustodyReply,
    ) -> Result<(), StorageError> {
        let Some(Relay { delivery, peers, copies, .. }) = &mut self.relay else { return Ok(()) };
        delivery.handle_reply(storage, peers, copies, reply)
    }

    /// Called when the certified server has changed.
    pub(crate) fn reset_delivery(&mut self) {
        self.relay.iter_mut().for_each(|relay| relay.delivery = Delivery::default());
    }

    /// Takes the steps that are due, and returns the output for the peers.
    pub(crate) fn poll_relay(&mut self, now: Instant, storage: &mut dyn Storage) -> Result<PeerOutput, StorageError> {
        let Self { relay: Some(relay), acceptor, client, .. } = self else { return Ok(PeerOutput::default()) };
        let status = client.get_status();
        let is_serving = status.site_state == Some(SiteState::Serving);
        if let Some(revocations) = acceptor.revocations()
            && relay.peers.merge_register_revocations(storage, revocations, is_serving)?
        {
            relay.copies.discard_revoked(revocations);
        }
        let start_time = relay.activity.find_start_time(now, status.site_state);
        let start_time = start_time.filter(|_| relay.peers.find_proof().is_some() && !status.is_revoked);
        let flush = relay.activity.find_flush(now).filter(|_| relay.is_active);
        relay.is_active = start_time.is_some_and(|time| time <= now || flush.is_some());
        relay.author.flush_end_index = flush.map(|(_, end_index)| end_index);
        if !relay.is_active {
            relay.peers.remove_all_connections();
        }
        relay.dispatch_peer_events(now, storage, client)?;

        let Relay { peers, author, copies, forwarding, delivery, .. } = relay;
        let create_member_key_proof = || acceptor.create_member_key_proof().map(|proof| *proof);
        let mut deadlines = vec![
            start_time.filter(|&time| time > now),
            flush.map(|(end_time, _)| end_time),
            author.send_due_copies(now, storage, peers, client, create_member_key_proof)?,
            forwarding.send_due_messages(now, storage, peers, copies)?,
        ];
        client.remove_revoked_peer_writes(storage, peers.revocations())?;
        let (messages, deadline) = client.collect_provisional_messages(now, storage, peers.count_neighbors())?;
        messages.into_iter().for_each(|(id, message)| peers.send_message(id, PeerMessage::Provisional(message)));
        deadlines.push(deadline);
        if is_serving && !status.is_revoked && client.server_release >= Release::V0_5 {
            let site_delay = acceptor.link_advice().dial_window.saturating_sub(LinkAdvice::MIN_DIAL_WINDOW) * 4;
            let conditions = ReportConditions {
                time_ms: client.ages.time_ms,
                has_pending_writes: status.pending_write_count > 0,
                has_copied_uploads: client.background.has_sent_copy(|_| true),
                min_delay: if acceptor.is_in_background { Duration::ZERO } else { site_delay },
            };
            deadlines.push(delivery.send_due_requests(now, storage, peers, copies, conditions)?);
        }
        for request in delivery.requests.drain(..) {
            acceptor.send(DeviceBody::Client(ClientRequest::Custody(request)));
        }
        deadlines.push((copies.delete_due_copies(storage)? || !peers.events.is_empty()).then_some(now));
        let mode = match author.count_lacking_carriers(now, peers, client) {
            _ if !relay.is_active => PeerMode::Inactive,
            _ if flush.is_some() => PeerMode::Passive,
            Some(1..) => PeerMode::NeedsCarriers,
            None if acceptor.is_in_background && !relay.activity.is_exchange_due(now) => PeerMode::Passive,
            _ => PeerMode::Active,
        };
        let output = PeerOutput { mode, ..std::mem::take(&mut peers.output) };
        relay.next_deadline = deadlines.into_iter().flatten().min();
        Ok(output)
    }
}

impl Relay {
    fn dispatch_peer_events(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        client: &mut Client,
    ) -> Result<(), StorageError> {
        while let Some(event) = self.peers.events.pop_front() {
            match event {
                PeerEvent::Opened(connection) => {
                    self.peers.find_open(connection).inspect(|&peer| client.add_peer(connection, peer.clone()));
                    self.report_stored_ranges(connection);
                    self.forwarding.schedule_inventories(now, &self.peers);
                }
                PeerEvent::Message(connection, PeerMessage::Custody(message)) => {
                    self.handle_custody_message(now, storage, client, connection, message)?;
                }
                PeerEvent::Message(connection, PeerMessage::Provisional(message)) => {
                    client.handle_provisional_message(storage, connection, message)?;
                }
                PeerEvent::Message(_, PeerMessage::Hello { .. } | PeerMessage::Revocations(_)) => {}
                PeerEvent::Closed(connection) => {
                    client.remove_peer(connection);
                    self.author.remove_connection(connection);
                    self.forwarding.remove_connection(connection);
                    self.forwarding.schedule_inventories(now, &self.peers);
                }
            }
        }
        Ok(())
    }

    fn handle_custody_message(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        client: &mut Client,
        connection: ConnectionId,
        message: CustodyMessage,
    ) -> Result<(), StorageError> {
        match message {
            CustodyMessage::Stored(ranges) => {
                self.author.record_ranges(now, storage, &self.peers, client, connection, ranges)?;
            }
            CustodyMessage::Store { copies, is_optional } => {
                self.store_copies(storage, connection, &copies, is_optional)?;
                self.report_stored_ranges(connection);
            }
            CustodyMessage::Inventory(ranges) => self.forwarding.record_inventory(connection, ranges),
            CustodyMessage::Fetch(cursor) => self.forwarding.record_request(connection, cursor),
            CustodyMessage::Forward(copies) => {
                self.store_copies(storage, connection, &copies, true)?;
                self.forwarding.finish_fetch(connection, &self.copies);
                self.forwarding.schedule_inventories(now, &self.peers);
            }
        }
        Ok(())
    }

    fn report_stored_ranges(&mut self, connection: ConnectionId) {
        let Some(key) = self.peers.find_open(connection).map(|peer| peer.key) else { return };
        self.peers.send_message(connection, self.copies.create_report(key));
    }

    /// Stores `copies` up to the first that does not fit. One that is not authentic closes `connection`.
    fn store_copies(
        &mut self,
        storage: &mut dyn Storage,
        connection: ConnectionId,
        AuthoredCopies { chain, copies }: &AuthoredCopies,
        is_optional: bool,
    ) -> Result<(), StorageError> {
        let author = self.peers.identity.site.verify_role(chain, Role::Device).ok();
        let author = author.filter(|author| !self.peers.revocations().is_revoked(author));
        let Some((author, proof)) = author.zip(self.peers.find_proof()) else { return Ok(()) };
        let origin = CopyOrigin { genesis: proof.genesis, chain };
        self.delivery.invalidate_inventory();
        for copy in copies {
            if !copy.verify(origin) {
                self.peers.close_connection(connection);
                break;
            }
            if !self.copies.insert_copy(storage, (author.key, chain), copy, is_optional)? {
                break;
            }
        }
        Ok(())
    }
}
