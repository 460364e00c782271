//! Spreads the copies of absent authors within a team (rule P4). A device fetches what it lacks from one peer at a time,
//! so that it receives each copy once.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_wire::ids::ConnectionId;
use pallas_wire::relay::{CarriedRanges, CopyCursor, CustodyMessage, PeerMessage};
use pallas_wire::time::Instant;

use super::copy_store::{CopyStore, has_space};
use super::pacer::{MESSAGE_BYTES, Pacer};
use super::peers::Peers;
use crate::storage::{Storage, StorageError};

/// Inventories follow a change after this long, in which the authors that are in reach connect. Each of n neighbors sends
/// n of them, so the delay grows by [`INVENTORY_PAIR_DELAY`] for each pair.
const INVENTORY_DELAY: Duration = Duration::from_secs(2);
const INVENTORY_PAIR_DELAY: Duration = Duration::from_millis(10);
/// After this long, the device turns to other peers.
const FETCH_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
struct Exchange {
    sent_inventory: CarriedRanges,
    /// The ranges of the peer that the device has not yet fetched or given up.
    inventory: CarriedRanges,
    request: Option<CopyCursor>,
}

#[derive(Debug, Default)]
pub struct Forwarding {
    exchanges: BTreeMap<ConnectionId, Exchange>,
    inventory_time: Option<Instant>,
    /// The unanswered request of this device, with its deadline.
    fetch: Option<(ConnectionId, CopyCursor, Instant)>,
    pacer: Pacer,
}

impl Forwarding {
    /// Called when a connection has opened or closed, and when forwarded copies have arrived.
    pub fn schedule_inventories(&mut self, now: Instant, peers: &Peers) {
        let pair_count = peers.iter_open().count().pow(2) as u32;
        self.inventory_time.get_or_insert(now + INVENTORY_DELAY + INVENTORY_PAIR_DELAY * pair_count);
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.exchanges.remove(&connection);
        self.fetch.take_if(|(source, ..)| *source == connection);
    }

    pub fn record_inventory(&mut self, connection: ConnectionId, inventory: CarriedRanges) {
        self.exchanges.entry(connection).or_default().inventory = inventory;
    }

    pub fn record_request(&mut self, connection: ConnectionId, cursor: CopyCursor) {
        self.exchanges.entry(connection).or_default().request = Some(cursor);
    }

    /// Ends the fetch from `connection`, and gives up its range if `copies` still lack the requested write.
    pub fn finish_fetch(&mut self, connection: ConnectionId, copies: &CopyStore) {
        if let Some((_, cursor, _)) = self.fetch.take_if(|(source, ..)| *source == connection)
            && let Some(exchange) = self.exchanges.get_mut(&connection)
        {
            exchange.inventory.0.retain(|range| copies.find_missing_write(range).is_some_and(|next| next != cursor));
        }
    }

    /// Sends the inventories, the request and the answer that are due, and returns the next deadline.
    pub fn send_due_messages(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        peers: &mut Peers,
        copies: &mut CopyStore,
    ) -> Result<Option<Instant>, StorageError> {
        let outdated_authors = std::mem::take(&mut copies.outdated_authors);
        let outdated_peers = peers.iter_open().filter(|(_, peer)| outdated_authors.contains(&peer.key));
        for (connection, key) in Vec::from_iter(outdated_peers.map(|(connection, peer)| (connection, peer.key))) {
            peers.send_message(connection, copies.create_report(key));
        }
        if self.inventory_time.take_if(|time| *time <= now).is_some() && peers.is_team() {
            self.send_inventories(peers, copies);
        }
        if let Some((connection, ..)) = self.fetch.filter(|&(.., deadline)| deadline <= now) {
            self.remove_connection(connection);
        }
        if self.fetch.is_none() && has_space(storage, 0, true) {
            self.start_fetch(now, peers, copies);
        }
        let mut requests = self.exchanges.iter_mut().filter(|(_, exchange)| exchange.request.is_some()).peekable();
        if let Some((&connection, exchange)) = requests.next_if(|_| self.pacer.next_time <= now)
            && let Some(cursor) = exchange.request.take()
        {
            let forwarded = copies.read_copies(storage, cursor, MESSAGE_BYTES)?;
            self.pacer.record_message(now, forwarded.sum_bytes(), peers.count_neighbors());
            peers.send_message(connection, PeerMessage::Custody(CustodyMessage::Forward(forwarded)));
        }
        let deadlines = [self.inventory_time, self.fetch.map(|(.., deadline)| deadline)];
        Ok(deadlines.into_iter().flatten().chain(requests.peek().map(|_| self.pacer.next_time)).min())
    }

    fn send_inventories(&mut self, peers: &mut Peers, copies: &CopyStore) {
        let (connections, keys): (Vec<_>, Vec<_>) = peers.iter_open().map(|(id, peer)| (id, peer.key)).unzip();
        let ranges = copies.iter_ranges(|author| !keys.contains(&author));
        // Further copies of uploads would take the space of their first two.
        let ranges = ranges.filter(|range| !copies.is_reported(range) && !range.first.producer.is_upload_copy());
        let inventory = CarriedRanges::from_iter(ranges);
        for connection in connections {
            let sent_inventory = &mut self.exchanges.entry(connection).or_default().sent_inventory;
            if *sent_inventory != inventory {
                *sent_inventory = inventory.clone();
                peers.send_message(connection, PeerMessage::Custody(CustodyMessage::Inventory(inventory.clone())));
            }
        }
    }

    fn start_fetch(&mut self, now: Instant, peers: &mut Peers, copies: &CopyStore) {
        for (&connection, exchange) in &mut self.exchanges {
            while let Some(range) = exchange.inventory.0.last() {
                let is_needed = range.author != peers.identity.peer.key && !peers.revocations().contains(range.author);
                if let Some(cursor) = copies.find_missing_write(range).filter(|_| is_needed) {
                    self.fetch = Some((connection, cursor, now + FETCH_TIMEOUT));
                    return peers.send_message(connection, PeerMessage::Custody(CustodyMessage::Fetch(cursor)));
                }
                exchange.inventory.0.pop();
            }
        }
    }
}
