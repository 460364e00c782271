//! Copies the device's pending writes to its peers, in order, and then its background uploads (rules P3 and P8).

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use pallas_codec::entry::WriteId;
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
use crate::attachments::UploadCopy;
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

/// What a message copies, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CopyKind {
    Required,
    Optional,
    Upload,
}

/// A message with copies that awaits its answer.
#[derive(Clone, Copy, Debug)]
struct Request {
    last_id: WriteId,
    kind: CopyKind,
    send_time: Instant,
    deadline: Instant,
}

/// A connected peer that has said what it holds.
#[derive(Debug)]
struct Carrier {
    key: PublicKey,
    ranges: CarriedRanges,
    request: Option<Request>,
    /// When the peer may get each [`CopyKind`] again.
    retry_times: [Instant; 3],
}

impl Carrier {
    fn has_write(&self, id: WriteId) -> bool {
        self.ranges.0.iter().any(|range| range.contains_write(id))
    }

    /// Returns how many of the first writes of `copy` the peer has.
    fn count_upload_writes(&self, copy: UploadCopy) -> u64 {
        let range = self.ranges.0.iter().find(|range| range.first == WriteId { sequence: 1, ..copy.last_id });
        range.map_or(0, |range| range.last_sequence)
    }
}

#[derive(Debug)]
pub struct Author {
    /// The outbox indexes that each device last said it holds, from the first pending write of that time.
    held_indexes: BTreeMap<PublicKey, Range<u64>>,
    /// When to store `held_indexes`, if they have changed.
    store_time: Option<Instant>,
    carriers: BTreeMap<ConnectionId, Carrier>,
    /// For each [`CopyKind`].
    pacers: [Pacer; 3],
    /// The outbox indexes of the uploads of which the store no longer has every chunk.
    uncopyable_indexes: BTreeSet<u64>,
    /// If set, only the required copies of the writes below this outbox index are sent.
    pub flush_end_index: Option<u64>,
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
        Ok(Self {
            held_indexes,
            store_time: None,
            carriers: BTreeMap::new(),
            pacers: Default::default(),
            uncopyable_indexes: BTreeSet::new(),
            flush_end_index: None,
            rng,
        })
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

    /// Returns how many further carriers must connect, or `None` if all that is pending has its required copies.
    pub fn count_lacking_carriers(&self, now: Instant, peers: &Peers, client: &Client) -> Option<usize> {
        let outbox = client.get_outbox();
        let holders = self.iter_held_ends(peers, outbox).filter(|&(_, end_index)| end_index == outbox.indexes().end);
        let (mut keys, mut kind) = (BTreeSet::from_iter(holders.map(|(key, _)| key)), CopyKind::Required);
        if keys.len() >= REQUIRED_COPY_COUNT || outbox.pending_indexes().is_empty() {
            (keys, kind) = (self.iter_uncopied_uploads(peers, client).next()?.1, CopyKind::Upload);
        }
        let available = self.carriers.values().filter(|carrier| carrier.retry_times[kind as usize] <= now);
        keys.extend(available.map(|carrier| carrier.key));
        Some(REQUIRED_COPY_COUNT.saturating_sub(keys.len()))
    }

    /// Iterates over the uploads that lack a required copy, each with its carriers.
    fn iter_uncopied_uploads(
        &self,
        peers: &Peers,
        client: &Client,
    ) -> impl Iterator<Item = (UploadCopy, BTreeSet<PublicKey>)> {
        client.background.iter_copies(peers.identity.peer.key).filter_map(|(copy, keys)| {
            let keys = keys.iter().copied().filter(|&key| !peers.revocations().contains(key));
            let is_due = keys.clone().count() < REQUIRED_COPY_COUNT
                && !self.uncopyable_indexes.contains(&copy.index)
                && client.background.is_active(copy.index, client.get_outbox());
            is_due.then(|| (copy, keys.collect()))
        })
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        self.carriers.remove(&connection);
    }

    /// Handles a [`CustodyMessage::Stored`].
    pub fn record_ranges(
        &mut self,
        now: Instant,
        storage: &mut dyn Storage,
        peers: &Peers,
        client: &mut Client,
        connection: ConnectionId,
        ranges: CarriedRanges,
    ) -> Result<(), StorageError> {
        let Some(key) = peers.find_open(connection).map(|peer| peer.key) else { return Ok(()) };
        let outbox = client.get_outbox();
        let held = outbox.pending_indexes().start..find_held_end(outbox, &ranges);
        let previous = self.carriers.remove(&connection);
        let retry_times = previous.as_ref().map(|carrier| carrier.retry_times).unwrap_or_default();
        let mut carrier = Carrier { key, ranges, request: None, retry_times };
        if let Some(request) = previous.and_then(|carrier| carrier.request) {
            let kind = request.kind as usize;
            self.pacers[kind].record_answer(request.send_time, now, peers.count_neighbors());
            if !carrier.has_write(request.last_id) {
                carrier.retry_times[kind..].fill(now + REFUSAL_DELAY);
            }
        }
        let has_copy = |copy: UploadCopy| carrier.count_upload_writes(copy) == copy.last_id.sequence;
        client.background.record_carrier(storage, (peers.identity.peer.key, key), has_copy)?;
        self.carriers.insert(connection, carrier);
        if self.held_indexes.get(&key).map_or(!held.is_empty(), |previous| *previous != held) {
            self.held_indexes.insert(key, held);
            self.store_time.get_or_insert(now + STORE_INTERVAL);
        }
        if self.held_indexes.len() > MAX_CARRIER_COUNT
            && let Some((&shortest, _)) = self.held_indexes.iter().min_by_key(|(_, held)| held.end)
        {
            self.held_indexes.remove(&shortest);
        }
        Ok(())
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
        for (connection, start_index, kind) in self.list_targets(now, peers, client.get_outbox()).into_iter().rev() {
            let pacer_time =
                if kind == CopyKind::Required { required_time } else { self.pacers[kind as usize].next_time };
            if now < pacer_time {
                deadline = deadline.into_iter().chain([pacer_time]).min();
                continue;
            }
            let (copies, end_index) =
                self.encrypt_writes(storage, peers, client.get_outbox(), start_index, create_member_key_proof())?;
            client.record_copied_writes(storage, end_index)?;
            self.send_copies(now, peers, connection, kind, copies);
        }
        while let Some((connection, copy, sequence)) = self.find_upload_target(now, peers, client) {
            let pacer_time = self.pacers[CopyKind::Upload as usize].next_time;
            if now < pacer_time {
                deadline = deadline.into_iter().chain([pacer_time]).min();
                break;
            }
            let Some(envelope) = client.create_copy_envelope(storage, copy, sequence)? else {
                self.uncopyable_indexes.insert(copy.index);
                continue;
            };
            let content = CopyContent { member_key_proof: create_member_key_proof(), envelopes: vec![envelope] };
            let copies = Vec::from_iter(self.encrypt_content(peers, &content));
            self.send_copies(now, peers, connection, CopyKind::Upload, copies);
        }
        let times = self
            .carriers
            .values()
            .flat_map(|carrier| carrier.request.map(|request| request.deadline).into_iter().chain(carrier.retry_times));
        Ok(times.filter(|&time| time > now).chain(deadline).min())
    }

    /// Without `copies`, the carrier counts as having refused them.
    fn send_copies(
        &mut self,
        now: Instant,
        peers: &mut Peers,
        connection: ConnectionId,
        kind: CopyKind,
        copies: Vec<WriteCopy>,
    ) {
        let Some(carrier) = self.carriers.get_mut(&connection) else { return };
        let Some(header) = copies.last().map(|copy| copy.header) else {
            return carrier.retry_times.fill(now + REFUSAL_DELAY);
        };
        let copies = AuthoredCopies { chain: peers.identity.chain.clone(), copies };
        let deadline = now + ANSWER_TIMEOUT + ANSWER_TIMEOUT_PER_BYTE * copies.sum_bytes() as u32;
        let last_id = WriteId { sequence: header.last_sequence, ..header.first };
        carrier.request = Some(Request { last_id, kind, send_time: now, deadline });
        self.pacers[kind as usize].record_message(now, copies.sum_bytes(), peers.count_neighbors());
        let is_optional = kind != CopyKind::Required;
        peers.send_message(connection, PeerMessage::Custody(CustodyMessage::Store { copies, is_optional }));
    }

    /// Returns an idle carrier that has all pending writes, with the next write that it lacks of the oldest uncopied upload.
    fn find_upload_target(
        &self,
        now: Instant,
        peers: &Peers,
        client: &Client,
    ) -> Option<(ConnectionId, UploadCopy, u64)> {
        let outbox = client.get_outbox();
        let available =
            self.carriers.iter().filter(|(_, carrier)| carrier.retry_times[CopyKind::Upload as usize] <= now);
        available.clone().next().filter(|_| self.flush_end_index.is_none())?;
        let (&connection, carrier, copy) = self.iter_uncopied_uploads(peers, client).find_map(|(copy, keys)| {
            // One carrier completes its copy before the next begins. The uploads spread over those with the fewest.
            let lacking = available.clone().filter(|(_, carrier)| {
                !keys.contains(&carrier.key) && carrier.count_upload_writes(copy) < copy.last_id.sequence
            });
            let get_rank = |carrier: &Carrier| {
                let is_sending = carrier.request.is_some_and(|request| request.kind == CopyKind::Upload);
                (carrier.count_upload_writes(copy), is_sending, Reverse(carrier.ranges.0.len()))
            };
            lacking
                .max_by_key(|(_, carrier)| get_rank(carrier))
                .map(|(connection, carrier)| (connection, carrier, copy))
        })?;
        let is_idle = carrier.request.is_none() && find_held_end(outbox, &carrier.ranges) == outbox.indexes().end;
        is_idle.then(|| (connection, copy, carrier.count_upload_writes(copy) + 1))
    }

    /// Lists the idle carriers that lack a pending write, longest prefix first, each with the index of that write and
    /// the kind of its copy.
    fn list_targets(&self, now: Instant, peers: &Peers, outbox: &Outbox) -> Vec<(ConnectionId, u64, CopyKind)> {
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
                targets.push((connection, held_end, if is_optional { CopyKind::Optional } else { CopyKind::Required }));
            }
        }
        if let Some(end_index) = self.flush_end_index {
            targets.retain(|&(_, start_index, kind)| kind == CopyKind::Required && start_index < end_index);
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
    ) -> Result<(Vec<WriteCopy>, u64), StorageError> {
        let (mut copies, mut index, mut byte_count) = (Vec::new(), start_index, 0);
        while index < outbox.indexes().end && byte_count < MESSAGE_BYTES {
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
            let Some(copy) = self.encrypt_content(peers, &content) else { break };
            (index, byte_count) = (index + content.envelopes.len() as u64, byte_count + copy.size_bytes());
            copies.push(copy);
        }
        Ok((copies, index))
    }

    fn encrypt_content(&mut self, peers: &Peers, content: &CopyContent) -> Option<WriteCopy> {
        let origin = CopyOrigin { genesis: peers.find_proof()?.genesis, chain: &peers.identity.chain };
        WriteCopy::encrypt(content, origin, peers.find_site_key()?, &peers.identity.signing_key, &mut self.rng)
    }
}

/// Iterates over the uploads that can have a copy, each with the number of its carriers that are not revoked.
pub fn iter_copy_counts(peers: &Peers, client: &Client) -> impl Iterator<Item = (UploadCopy, usize)> {
    let count_carriers = |keys: &[PublicKey]| keys.iter().filter(|&&key| !peers.revocations().contains(key)).count();
    client.background.iter_copies(peers.identity.peer.key).map(move |(copy, keys)| (copy, count_carriers(keys)))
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
