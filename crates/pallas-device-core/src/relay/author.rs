//! Copies the device's pending writes to its peers, in order, and counts the copies (rule P3).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use pallas_codec::signing::PublicKey;
use pallas_wire::identity::MemberKeyProof;
use pallas_wire::ids::ConnectionId;
use pallas_wire::relay::{
    AuthoredCopies, CarriedRanges, CopyContent, CopyOrigin, CustodyMessage, PeerMessage, WriteCopy,
};
use pallas_wire::time::Instant;
use rand_chacha::ChaCha20Rng;

use super::pacer::{MESSAGE_BYTES, Pacer};
use super::peers::Peers;
use crate::Client;
use crate::outbox::Outbox;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const ROW_KEY: &[u8] = b"carriers";

/// Each pending write is copied to this many peers first. In a team, the others get optional copies.
const REQUIRED_COPY_COUNT: usize = 2;
/// The row is exempt from the storage cap, so only the carriers with the longest prefixes are remembered.
const MAX_CARRIER_COUNT: usize = 64;
/// A copy ends with the write that reaches this size before compression.
const COPY_RAW_BYTES: usize = 128 << 10;
/// A peer that has not answered within this time, and this much for each byte, has probably left.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const ANSWER_TIMEOUT_PER_BYTE: Duration = Duration::from_micros(40);
/// A peer that has refused a copy gets no other for this long.
const REFUSAL_DELAY: Duration = Duration::from_secs(60);
/// The counts take an fsync, and a stale row only lowers them.
const STORE_INTERVAL: Duration = Duration::from_secs(5);

/// A message with copies that awaits its answer.
#[derive(Clone, Copy, Debug)]
struct Request {
    end_index: u64,
    is_optional: bool,
    send_time: Instant,
    deadline: Instant,
}

/// A connected peer that has said what it holds.
#[derive(Debug)]
struct Carrier {
    key: PublicKey,
    ranges: CarriedRanges,
    request: Option<Request>,
    /// When the peer may get required and optional copies again.
    retry_times: [Instant; 2],
}

#[derive(Debug)]
pub struct Author {
    /// The outbox indexes that each device last said it holds, from the first pending write of that time.
    held_indexes: BTreeMap<PublicKey, Range<u64>>,
    /// When to store `held_indexes`, if they have changed.
    store_time: Option<Instant>,
    carriers: BTreeMap<ConnectionId, Carrier>,
    /// For required and for optional copies.
    pacers: [Pacer; 2],
    rng: ChaCha20Rng,
}

impl Author {
    /// The copies under an earlier credential do not count, because a server may refuse them.
    pub fn load(
        storage: &dyn Storage,
        key: PublicKey,
        outbox: &Outbox,
        rng: ChaCha20Rng,
    ) -> Result<Self, StorageError> {
        let row: Option<(PublicKey, BTreeMap<_, Range<u64>>)> = load_row(storage, Table::ClientState, ROW_KEY)?;
        let mut held_indexes = row.filter(|row| row.0 == key && !outbox.is_new).map(|row| row.1).unwrap_or_default();
        // An outbox that has lost its end reuses indexes.
        held_indexes.values_mut().for_each(|held| held.end = held.end.min(outbox.indexes().end));
        Ok(Self { held_indexes, store_time: None, carriers: BTreeMap::new(), pacers: Default::default(), rng })
    }

    /// Returns the end of each carrier's prefix of the pending writes, unless the carrier is revoked.
    fn iter_held_ends(&self, peers: &Peers, outbox: &Outbox) -> impl Iterator<Item = (PublicKey, u64)> {
        let first_index = outbox.pending_indexes().start;
        let prefixes = self.held_indexes.iter().filter(move |(_, held)| held.contains(&first_index));
        prefixes.map(|(&key, held)| (key, held.end)).filter(|&(key, _)| !peers.revocations().contains(key))
    }

    /// Returns how many devices hold the pending write at `index` and all pending writes before it.
    pub fn count_copies(&self, peers: &Peers, outbox: &Outbox, index: u64) -> u32 {
        self.iter_held_ends(peers, outbox).filter(|&(_, end_index)| index < end_index).count() as u32
    }

    /// Returns the number of pending writes that have at least one copy.
    pub fn count_copied_writes(&self, peers: &Peers, outbox: &Outbox) -> u64 {
        let end_index = self.iter_held_ends(peers, outbox).map(|(_, end_index)| end_index).max();
        end_index.map_or(0, |end_index| end_index - outbox.pending_indexes().start)
    }

    /// Returns how many further carriers must connect, or `None` if every pending write has its required copies.
    pub fn count_lacking_carriers(&self, now: Instant, peers: &Peers, client: &Client) -> Option<usize> {
        let outbox = client.get_outbox();
        let last_index = outbox.pending_indexes().next_back()?;
        let holders = self.iter_held_ends(peers, outbox).filter(|&(_, end_index)| last_index < end_index);
        let mut keys = BTreeSet::from_iter(holders.map(|(key, _)| key));
        (keys.len() < REQUIRED_COPY_COUNT).then(|| {
            let available = self.carriers.values().filter(|carrier| carrier.retry_times[0] <= now);
            keys.extend(available.map(|carrier| carrier.key));
            REQUIRED_COPY_COUNT.saturating_sub(keys.len())
        })
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.carriers.remove(&connection);
    }

    /// Handles a [`CustodyMessage::Stored`].
    pub fn record_ranges(
        &mut self,
        now: Instant,
        peers: &Peers,
        outbox: &Outbox,
        connection: ConnectionId,
        ranges: CarriedRanges,
    ) {
        let Some(key) = peers.find_open(connection).map(|peer| peer.key) else { return };
        let held = outbox.pending_indexes().start..find_held_end(outbox, &ranges);
        let previous = self.carriers.remove(&connection);
        let mut retry_times = previous.as_ref().map(|carrier| carrier.retry_times).unwrap_or_default();
        if let Some(request) = previous.and_then(|carrier| carrier.request) {
            let kind = usize::from(request.is_optional);
            self.pacers[kind].record_answer(request.send_time, now, peers.count_neighbors());
            if held.end < request.end_index {
                retry_times[kind..].fill(now + REFUSAL_DELAY);
            }
        }
        self.carriers.insert(connection, Carrier { key, ranges, request: None, retry_times });
        if self.held_indexes.get(&key).map_or(!held.is_empty(), |previous| *previous != held) {
            self.held_indexes.insert(key, held);
            self.store_time.get_or_insert(now + STORE_INTERVAL);
        }
        if self.held_indexes.len() > MAX_CARRIER_COUNT
            && let Some((&shortest, _)) = self.held_indexes.iter().min_by_key(|(_, held)| held.end)
        {
            self.held_indexes.remove(&shortest);
        }
    }

    /// Sends the copies that are due, and returns the next deadline.
    pub fn send_due_copies(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        peers: &mut Peers,
        client: &mut Client,
        create_member_key_proof: impl Fn() -> Option<MemberKeyProof>,
    ) -> Result<Option<Instant>, StorageError> {
        if self.store_time.take_if(|time| *time <= now).is_some() {
            store_row(storage, Table::ClientState, ROW_KEY, &(peers.identity.peer.key, &self.held_indexes))?;
        }
        let is_late = |_: &_, carrier: &mut Carrier| carrier.request.is_some_and(|request| request.deadline <= now);
        self.carriers.extract_if(.., is_late).for_each(|(connection, _)| peers.close_connection(connection));
        // The messages for the required copies leave together, so that a write waits for only one interval.
        let (mut deadline, required_time) = (self.store_time, self.pacers[0].next_time);
        // The shortest prefixes go first.
        for (connection, start_index, is_optional) in
            self.list_targets(now, peers, client.get_outbox()).into_iter().rev()
        {
            let pacer_time = if is_optional { self.pacers[1].next_time } else { required_time };
            if now < pacer_time {
                deadline = deadline.into_iter().chain([pacer_time]).min();
                continue;
            }
            let (copies, end_index) =
                self.encrypt_writes(storage, peers, client.get_outbox(), start_index, create_member_key_proof())?;
            client.record_copied_writes(storage, end_index)?;
            let (byte_count, carrier) = (copies.sum_bytes(), self.carriers.entry(connection));
            if copies.copies.is_empty() {
                carrier.and_modify(|carrier| carrier.retry_times = [now + REFUSAL_DELAY; 2]);
                continue;
            }
            let timeout = ANSWER_TIMEOUT + ANSWER_TIMEOUT_PER_BYTE * byte_count as u32;
            carrier.and_modify(|carrier| {
                carrier.request = Some(Request { end_index, is_optional, send_time: now, deadline: now + timeout })
            });
            self.pacers[usize::from(is_optional)].record_message(now, byte_count, peers.count_neighbors());
            peers.send_message(connection, PeerMessage::Custody(CustodyMessage::Store { copies, is_optional }));
        }
        let times = self
            .carriers
            .values()
            .flat_map(|carrier| carrier.request.map(|request| request.deadline).into_iter().chain(carrier.retry_times));
        Ok(times.filter(|&time| time > now).chain(deadline).min())
    }

    /// Lists the idle carriers that lack a pending write, longest prefix first, each with the index of that write and
    /// whether its copy is optional.
    fn list_targets(&self, now: Instant, peers: &Peers, outbox: &Outbox) -> Vec<(ConnectionId, u64, bool)> {
        let end_index = outbox.indexes().end;
        let available = self.carriers.iter().filter(|(_, carrier)| carrier.retry_times[0] <= now);
        let mut carriers =
            Vec::from_iter(available.map(|(&id, carrier)| (find_held_end(outbox, &carrier.ranges), id, carrier)));
        carriers.sort_by_key(|&(held_end, ..)| Reverse(held_end));
        let mut holders =
            Vec::from_iter(self.iter_held_ends(peers, outbox).filter(|held| held.1 == end_index).map(|held| held.0));
        let mut targets = Vec::new();
        for (held_end, connection, carrier) in carriers {
            // A device may have two connections.
            if held_end == end_index || holders.contains(&carrier.key) {
                continue;
            }
            let is_optional = holders.len() >= REQUIRED_COPY_COUNT;
            holders.push(carrier.key);
            if carrier.request.is_none() && (!is_optional || peers.is_team() && carrier.retry_times[1] <= now) {
                targets.push((connection, held_end, is_optional));
            }
        }
        targets
    }

    /// Returns the copies of one message from `start_index`, and the index after them.
    fn encrypt_writes(
        &mut self,
        storage: &dyn Storage,
        peers: &Peers,
        outbox: &Outbox,
        start_index: u64,
        member_key_proof: Option<MemberKeyProof>,
    ) -> Result<(AuthoredCopies, u64), StorageError> {
        let identity = &peers.identity;
        let (mut copies, mut index) =
            (AuthoredCopies { chain: identity.chain.clone(), copies: Vec::new() }, start_index);
        let Some((proof, site_key)) = peers.find_proof().zip(peers.find_site_key()) else { return Ok((copies, index)) };
        let origin = CopyOrigin { genesis: proof.genesis, chain: &identity.chain };
        while index < outbox.indexes().end && copies.sum_bytes() < MESSAGE_BYTES {
            // A bulk write has a copy of its own, so that a carrier can refuse it and keep the records before it.
            let end_index = outbox.find_next_bulk_index(index).max(index + 1);
            let (mut content, mut raw_bytes) = (CopyContent { member_key_proof, envelopes: Vec::new() }, 0);
            let producer = outbox.get_write_id(index).producer;
            for index in (index..end_index).take_while(|&index| outbox.get_write_id(index).producer == producer) {
                let envelope = outbox.read_envelope(storage, index)?;
                raw_bytes += envelope.write.size_bytes();
                content.envelopes.push(envelope);
                if raw_bytes >= COPY_RAW_BYTES {
                    break;
                }
            }
            let Some(copy) = WriteCopy::encrypt(&content, origin, site_key, &identity.signing_key, &mut self.rng)
            else {
                break;
            };
            index += content.envelopes.len() as u64;
            copies.copies.push(copy);
        }
        Ok((copies, index))
    }
}

/// Returns the index of the first pending write that `ranges` lack.
fn find_held_end(outbox: &Outbox, ranges: &CarriedRanges) -> u64 {
    let Range { start: mut index, end } = outbox.pending_indexes();
    while index < end
        && let Some(range) = ranges.0.iter().find(|range| range.contains_write(outbox.get_write_id(index)))
    {
        let last_id = range.get_last_id();
        let run_end = outbox.producers.find_end_index(last_id).unwrap_or_default();
        index = run_end.clamp(index + 1, end);
    }
    index
}
