//! Both sides of the [messages](pallas_wire::provisional) with each peer. A device sends only its own writes, so the
//! connection proves their author.

use std::collections::BTreeMap;
use std::time::Duration;

use pallas_codec::entry::WritePosition;
use pallas_model::record::validate_change;
use pallas_wire::collection::is_reserved_collection;
use pallas_wire::envelope::Envelope;
use pallas_wire::identity::Peer;
use pallas_wire::ids::{ConnectionId, is_same_branch};
use pallas_wire::provisional::{
    MAX_PENDING_WRITE_BYTES, PendingBatch, PendingRequest, PendingWrite, ProvisionalMessage,
};
use pallas_wire::simulation::Mutation;
use pallas_wire::time::Instant;
use pallas_wire::write::Change;

use super::held_writes::Author;
use crate::cache::CachedState;
use crate::client::Client;
use crate::storage::{Storage, StorageError};

/// A batch ends with the write that brings it to this size before compression, or once this much of the outbox is read.
const BATCH_BYTES: usize = 128 << 10;
const MAX_SCANNED_BYTES: usize = 512 << 10;
/// All neighbors together send at most 1,000 batches and 2 MB a second. Each crosses the cell twice.
const BATCH_DURATION: Duration = Duration::from_millis(1);
const BYTE_DURATION: Duration = Duration::from_nanos(500);

/// Each device reads its clock once for a whole transaction, and tolerates small jumps of it.
const CLOCK_MARGIN_MS: i64 = 1000;

type Messages = Vec<(ConnectionId, ProvisionalMessage)>;

#[derive(Debug)]
struct PeerState {
    peer: Peer,
    /// The number of the device's own last request, or 0.
    request_number: u64,
    is_request_outdated: bool,
    transfer: Option<Transfer>,
}

/// The answer to a peer's request.
#[derive(Debug)]
struct Transfer {
    request: PendingRequest,
    /// The writes from this outbox index on are newer than the position of the request.
    newer_index: u64,
    /// So are those after this time, if the wall clock has not jumped between them and the request.
    newer_time_ms: i64,
    first_timed_index: u64,
    next_index: u64,
    awaits_receipt: bool,
    last_batch_time: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Exchange {
    peers: BTreeMap<ConnectionId, PeerState>,
    next_batch_time: Instant,
    /// The caller sends them.
    messages: Messages,
}

impl Exchange {
    pub fn renew_requests(&mut self) {
        self.peers.values_mut().for_each(|state| state.is_request_outdated = true);
    }
}

impl Client {
    /// `peer` is an enrolled device of the site that is not known to be revoked.
    pub fn add_peer(&mut self, connection: ConnectionId, peer: Peer) {
        let state = PeerState { peer, request_number: 0, is_request_outdated: true, transfer: None };
        self.provisional.exchange.peers.insert(connection, state);
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.provisional.exchange.peers.remove(&connection);
    }

    pub fn handle_provisional_message(
        &mut self,
        storage: &mut dyn Storage,
        connection: ConnectionId,
        message: ProvisionalMessage,
    ) -> Result<(), StorageError> {
        let Some(state) = self.provisional.exchange.peers.get_mut(&connection) else { return Ok(()) };
        match message {
            ProvisionalMessage::Request(request) => {
                // The time in transit only makes the position older.
                let newer_time_ms =
                    self.ages.time_ms.saturating_sub_unsigned(request.position_age_ms).saturating_add(CLOCK_MARGIN_MS);
                state.transfer = Some(Transfer {
                    request,
                    newer_index: self.outbox.indexes().end,
                    newer_time_ms,
                    first_timed_index: self.provisional.clock_span.get_first_index(),
                    next_index: 0,
                    awaits_receipt: false,
                    last_batch_time: Instant::default(),
                });
            }
            ProvisionalMessage::Received(number) => {
                let transfers = state.transfer.iter_mut().filter(|transfer| transfer.request.number == number);
                transfers.for_each(|transfer| transfer.awaits_receipt = false);
            }
            ProvisionalMessage::Batch(batch) => {
                let (peer, number) = (state.peer.clone(), state.request_number);
                let is_current = batch.request_number == number && !state.is_request_outdated;
                if is_current && self.store_batch(storage, &peer, &batch)? {
                    self.provisional.exchange.messages.push((connection, ProvisionalMessage::Received(number)));
                }
            }
        }
        Ok(())
    }

    /// Returns the messages that are due, and when to call this again. `neighbor_count` devices share the link.
    pub fn collect_provisional_messages(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        neighbor_count: usize,
    ) -> Result<(Messages, Option<Instant>), StorageError> {
        self.send_pending_requests();
        if self.provisional.exchange.next_batch_time <= now
            && let Some(connection) = self.find_due_transfer()
            && let Some(batch) = self.create_batch(now, storage, connection)?
        {
            let duration = BATCH_DURATION + BYTE_DURATION * batch.data.len() as u32;
            self.provisional.exchange.next_batch_time = now + duration * neighbor_count.max(1) as u32;
            self.provisional.exchange.messages.push((connection, ProvisionalMessage::Batch(batch)));
        }
        let deadline = self.find_due_transfer().map(|_| self.provisional.exchange.next_batch_time.max(now));
        Ok((std::mem::take(&mut self.provisional.exchange.messages), deadline))
    }

    fn send_pending_requests(&mut self) {
        let super::Provisional { held, clock_span, exchange, ranges, .. } = &mut self.provisional;
        let ((position, time_ms), ranges) = (held.get_newest_position(), ranges.as_deref().unwrap_or_default());
        for (&connection, state) in &mut exchange.peers {
            if std::mem::take(&mut state.is_request_outdated) && (state.request_number > 0 || !ranges.is_empty()) {
                state.request_number += 1;
                let request = PendingRequest {
                    number: state.request_number,
                    ranges: ranges.into(),
                    known_writes: held.list_known_writes(state.peer.key),
                    branch: self.outbox.get_branch(),
                    position,
                    position_age_ms: clock_span.compute_min_age_ms(time_ms, self.ages.time_ms),
                };
                exchange.messages.push((connection, ProvisionalMessage::Request(request)));
            }
        }
    }

    /// Returns whether the device can take another batch.
    fn store_batch(
        &mut self,
        storage: &mut dyn Storage,
        peer: &Peer,
        batch: &PendingBatch,
    ) -> Result<bool, StorageError> {
        let (Some(writes), author) = (batch.decode_writes(), Author::from(peer)) else { return Ok(false) };
        let provisional = &mut self.provisional;
        for write in writes {
            let is_valid = |Change { key, operation, value, .. }: &Change| {
                provisional.ranges.iter().flatten().any(|range| range.contains_key(key))
                    && peer.access.can_write_key(key)
                    && validate_change(key, *operation, value).is_ok()
            };
            // A copy of this store has the same writes.
            if !write.changes.iter().all(is_valid)
                || self.outbox.producers.find_index(write.id).is_some()
                || provisional.erased_keys.may_erase(&write)
            {
                continue;
            }
            if !provisional.held.has_writes_of(write.id.producer) {
                provisional.first_informed_read = self.reads.allocate_id();
                self.following.renew_set();
            }
            if !provisional.held.insert_write(storage, &author, write, self.ages.time_ms)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the connection that has waited longest, of those whose peer may lack a write.
    fn find_due_transfer(&self) -> Option<ConnectionId> {
        let (pending_indexes, branch) = (self.outbox.pending_indexes(), self.outbox.get_branch());
        let transfers = self.provisional.exchange.peers.iter().filter_map(|(&connection, state)| {
            let Transfer { request, next_index, awaits_receipt, last_batch_time, .. } = state.transfer.as_ref()?;
            let is_due = pending_indexes.start.max(*next_index) < pending_indexes.end && !awaits_receipt;
            (is_due && !request.ranges.is_empty() && is_same_branch(request.branch, branch))
                .then_some((*last_batch_time, connection))
        });
        transfers.min().map(|(_, connection)| connection)
    }

    fn create_batch(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        connection: ConnectionId,
    ) -> Result<Option<PendingBatch>, StorageError> {
        let state = self.provisional.exchange.peers.get_mut(&connection).expect("the caller has found the peer");
        let (mut transfer, peer) =
            (state.transfer.take().expect("the caller has found the transfer"), state.peer.clone());
        let (mut writes, mut batch_bytes, mut scanned_bytes) = (Vec::new(), 0, 0);
        let pending_indexes = self.outbox.pending_indexes();
        for index in pending_indexes.start.max(transfer.next_index)..pending_indexes.end {
            if batch_bytes >= BATCH_BYTES || scanned_bytes >= MAX_SCANNED_BYTES {
                break;
            }
            transfer.next_index = index + 1;
            let (id, mut known_ids) = (self.outbox.get_write_id(index), transfer.request.known_writes.iter());
            if known_ids.any(|known| known.producer == id.producer && known.sequence >= id.sequence) {
                continue;
            }
            let envelope = self.outbox.read_envelope(storage, index)?;
            scanned_bytes += envelope.write.size_bytes();
            if let Some(mut write) = self.select_changes(&peer, &transfer.request, envelope) {
                write.unsaved_position = self.find_unsaved_position(storage, &transfer, index, &write)?;
                batch_bytes += write.size_bytes();
                writes.push(write);
            }
        }
        let batch = (!writes.is_empty()).then(|| PendingBatch::encode(transfer.request.number, &writes));
        (transfer.awaits_receipt, transfer.last_batch_time) = (batch.is_some(), now);
        self.provisional.exchange.peers.entry(connection).and_modify(|state| state.transfer = Some(transfer));
        Ok(batch)
    }

    /// Returns the changes that `peer` has requested and may read, unless the write is bound to have no effect.
    fn select_changes(&self, peer: &Peer, request: &PendingRequest, envelope: Envelope) -> Option<PendingWrite> {
        let (mut changes, branch) = (envelope.write.changes, request.branch);
        let is_permitted = changes.iter().all(|change| self.identity.access.can_write_key(&change.key));
        changes.retain(|Change { key, .. }| {
            !is_reserved_collection(&key.collection)
                && peer.access.can_read_key(key)
                && request.ranges.iter().any(|range| range.contains_key(key))
        });
        let marker = envelope.context.known_marker.filter(|marker| is_same_branch(marker.branch, branch));
        let write = PendingWrite {
            id: envelope.write.id,
            time_ms: envelope.write.time_ms,
            unsaved_position: WritePosition::default(),
            known_marker: marker.map(|marker| marker.position).unwrap_or_default(),
            changes,
        };
        let is_useful = is_permitted && !write.changes.is_empty() && !self.provisional.erased_keys.may_erase(&write);
        (is_useful && write.size_bytes() <= MAX_PENDING_WRITE_BYTES).then_some(write)
    }

    /// Returns the highest position that is known to precede `write`, which has the outbox `index`.
    fn find_unsaved_position(
        &mut self,
        storage: &mut dyn Storage,
        transfer: &Transfer,
        index: u64,
        write: &PendingWrite,
    ) -> Result<WritePosition, StorageError> {
        if index >= transfer.newer_index
            || (index >= transfer.first_timed_index && write.time_ms >= transfer.newer_time_ms)
            || Mutation::TrustPendingPeerWrite.is_enabled()
        {
            return Ok(transfer.request.position);
        }
        // Rule W4 says which of the device's writes each of its saved states lacks.
        let mut snapshots = Vec::from_iter(
            self.cache.subscriptions.values().filter_map(|subscription| Some(subscription.get_complete_state()?.1)),
        );
        let entry = self.cache.load_entry(storage, &write.changes[0].key)?;
        snapshots.extend((entry.state != CachedState::Unknown).then_some(entry.snapshot));
        let positions = snapshots.iter().filter(|snapshot| snapshot.outbox_end_index <= index);
        Ok(positions.map(|snapshot| snapshot.position).max().unwrap_or_default())
    }
}
