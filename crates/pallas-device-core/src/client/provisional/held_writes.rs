//! The pending writes of peers, in memory and in a table of their own, with what is known of their positions in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pallas_codec::entry::{ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::signing::PublicKey;
use pallas_wire::identity::{Peer, RevocationList};
use pallas_wire::ids::{BranchId, is_same_branch};
use pallas_wire::provisional::{KeyRange, MAX_PEER_PRODUCER_COUNT, PendingWrite};
use serde::{Deserialize, Serialize};

use crate::rows::{load_row, store_row, try_store_row};
use crate::storage::{Storage, StorageError, Table};

const POSITIONS_KEY: &[u8] = b"peer positions";
/// The row has a time by which the log had reached the stored positions of the subscriptions. It runs ahead by the second value.
const TIME_BOUND_KEY: &[u8] = b"time bound";
const TIME_BOUND_LEAD_MS: i64 = 10_000;

/// These bound the memory, and the time of an index query, which tests each write of its collection.
const MAX_TOTAL_BYTES: usize = 16 << 20;
const MAX_WRITE_COUNT: usize = 20_000;
/// A write that is not saved by then has probably been lost with its author.
const LIFETIME_MS: i64 = 30 * 24 * 3_600_000;
const EXPIRY_INTERVAL_MS: i64 = 3_600_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Author {
    pub name: Arc<str>,
    pub key: PublicKey,
    invitation: Option<PublicKey>,
}

impl From<&Peer> for Author {
    fn from(peer: &Peer) -> Self {
        Self { name: peer.name.clone(), key: peer.key, invitation: peer.invitation }
    }
}

impl Author {
    pub fn is_revoked(&self, revocations: &RevocationList) -> bool {
        [self.key].into_iter().chain(self.invitation).any(|key| revocations.contains(key))
    }
}

#[derive(Debug)]
pub(super) struct HeldWrite {
    pub write: PendingWrite,
    /// The log has the write at or before this position.
    pub saved_position: Option<WritePosition>,
    received_time_ms: i64,
}

#[derive(Serialize, Deserialize)]
struct WriteRow {
    branch: BranchId,
    author: Author,
    received_time_ms: i64,
    write: PendingWrite,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Producer {
    author: Author,
    /// The log had exactly the writes up to this sequence, from the first to the second of `positions`.
    saved_sequence: u64,
    positions: [WritePosition; 2],
    /// The writes up to this sequence have arrived since the start, for the current ranges.
    #[serde(skip)]
    received_sequence: u64,
}

/// Storing it takes an fsync, and is therefore rare. An older state of it is still true.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Positions {
    branch: BranchId,
    /// The newest position that the device knows of, and the wall clock when it learned of that.
    newest: (WritePosition, i64),
    /// A producer outlasts its writes, so that an author who does not know that they are saved cannot bring them back.
    producers: BTreeMap<ProducerId, Producer>,
}

#[derive(Debug, Default)]
pub(super) struct HeldWrites {
    positions: Positions,
    has_unstored_positions: bool,
    time_bound_ms: Option<i64>,
    writes: BTreeMap<WriteId, HeldWrite>,
    ids_by_key: BTreeMap<RecordKey, BTreeSet<WriteId>>,
    total_bytes: usize,
    /// The arguments of the last complete [`Self::remove_obsolete_writes`], unless a write has been saved since.
    last_removal: Option<(WritePosition, i64)>,
}

fn create_row_key(id: WriteId) -> Vec<u8> {
    [&id.producer.0[..], &id.sequence.to_be_bytes()].concat()
}

impl HeldWrites {
    pub fn load(storage: &mut dyn Storage, branch: BranchId) -> Result<Self, StorageError> {
        let positions = load_row::<Positions>(storage, Table::ClientState, POSITIONS_KEY)?;
        let positions = positions.filter(|positions| is_same_branch(positions.branch, branch)).unwrap_or_default();
        let mut held = Self { positions: Positions { branch, ..positions }, ..Self::default() };
        held.time_bound_ms = load_row(storage, Table::Provisional, TIME_BOUND_KEY)?;
        let row_keys = storage.list_keys(Table::Provisional, &[], usize::MAX)?;
        for row_key in row_keys.into_iter().filter(|row_key| row_key != TIME_BOUND_KEY) {
            match load_row::<WriteRow>(storage, Table::Provisional, &row_key)? {
                Some(row) if is_same_branch(row.branch, branch) && held.add_producer(&row.author, row.write.id) => {
                    held.index_write(row.write, row.received_time_ms)
                }
                _ => storage.delete(Table::Provisional, &row_key)?,
            }
        }
        Ok(held)
    }

    pub fn start_branch(&mut self, storage: &mut dyn Storage, branch: BranchId) -> Result<(), StorageError> {
        self.remove_writes(storage, |_, _| true)?;
        *self = Self { positions: Positions { branch, ..Positions::default() }, ..Self::default() };
        storage.delete(Table::ClientState, POSITIONS_KEY)
    }

    pub fn store_positions(&mut self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        if !std::mem::take(&mut self.has_unstored_positions) {
            return Ok(());
        }
        store_row(storage, Table::ClientState, POSITIONS_KEY, &self.positions)
    }

    /// Returns the newest position that the device knows of, and the wall clock when it learned of that.
    pub fn get_newest_position(&self) -> (WritePosition, i64) {
        self.positions.newest
    }

    /// Notes that the log has reached `position` by `time_ms`, and returns whether that is news.
    pub fn record_position(&mut self, position: WritePosition, time_ms: i64) -> bool {
        let is_newer = position > self.positions.newest.0;
        if is_newer {
            (self.positions.newest, self.has_unstored_positions) = ((position, time_ms), true);
        }
        is_newer
    }

    /// Returns a time by which the log had reached the stored positions of the subscriptions.
    pub fn find_time_bound(&self) -> Option<i64> {
        self.time_bound_ms
    }

    /// Must be part of each transaction that advances a subscription.
    pub fn raise_time_bound(&mut self, storage: &mut dyn Storage, time_ms: i64) -> Result<(), StorageError> {
        if self.time_bound_ms >= Some(time_ms) {
            return Ok(());
        }
        let bound_ms = self.time_bound_ms.insert(time_ms.saturating_add(TIME_BOUND_LEAD_MS));
        let is_stored = try_store_row(storage, Table::Provisional, TIME_BOUND_KEY, bound_ms)?;
        if is_stored { Ok(()) } else { storage.delete(Table::Provisional, TIME_BOUND_KEY) }
    }

    pub fn has_writes_of(&self, producer: ProducerId) -> bool {
        self.writes.range(WriteId { producer, sequence: 0 }..=WriteId { producer, sequence: u64::MAX }).next().is_some()
    }

    pub fn iter_producers_with_writes(&self) -> impl Iterator<Item = ProducerId> {
        self.positions.producers.keys().copied().filter(|&producer| self.has_writes_of(producer))
    }

    /// Returns the last write of each producer of `author_key` that the device does not need again.
    pub fn list_known_writes(&self, author_key: PublicKey) -> Vec<WriteId> {
        let producers = self.positions.producers.iter().filter(|(_, state)| state.author.key == author_key);
        let to_id = |(&producer, state): (_, &Producer)| WriteId {
            producer,
            sequence: state.saved_sequence.max(state.received_sequence),
        };
        producers.map(to_id).collect()
    }

    /// Yields the writes to `key`, those of each producer in its order.
    pub fn iter_record_writes(&self, key: &RecordKey) -> impl Iterator<Item = (&Author, &HeldWrite)> + use<'_> {
        let ids = self.ids_by_key.get(key).into_iter().flatten();
        ids.map(|id| (&self.positions.producers[&id.producer].author, &self.writes[id]))
    }

    pub fn iter_keys<'a>(&'a self, collection: &'a str) -> impl Iterator<Item = &'a RecordKey> {
        let keys = self.ids_by_key.range(RecordKey { collection: collection.into(), id: String::new() }..);
        keys.map(|(key, _)| key).take_while(move |key| key.collection == collection)
    }

    /// Returns false if there is no space for `write`. One that is known to be saved is ignored.
    pub fn insert_write(
        &mut self,
        storage: &mut dyn Storage,
        author: &Author,
        write: PendingWrite,
        time_ms: i64,
    ) -> Result<bool, StorageError> {
        let id = write.id;
        if !self.add_producer(author, id) {
            return Ok(false);
        }
        let is_known = match self.writes.get_mut(&id) {
            Some(held) => {
                held.write.unsaved_position = held.write.unsaved_position.max(write.unsaved_position);
                held.write.changes == write.changes
            }
            None => id.sequence <= self.positions.producers[&id.producer].saved_sequence,
        };
        if !is_known {
            let total_bytes = self.total_bytes + write.size_bytes();
            // Half of the free space stays for the updates of the subscriptions.
            let has_space = total_bytes <= MAX_TOTAL_BYTES
                && self.writes.len() < MAX_WRITE_COUNT
                && total_bytes as u64 <= storage.available_bytes(Table::Provisional);
            let row =
                WriteRow { branch: self.positions.branch, author: author.clone(), received_time_ms: time_ms, write };
            if !has_space || !try_store_row(storage, Table::Provisional, &create_row_key(id), &row)? {
                return Ok(false);
            }
            self.unindex_write(id);
            self.index_write(row.write, time_ms);
        }
        self.positions.producers.entry(id.producer).and_modify(|producer| producer.received_sequence = id.sequence);
        Ok(true)
    }

    /// Takes the last writes at `position` of all producers of [`Self::iter_producers_with_writes`].
    pub fn record_included_writes(&mut self, position: WritePosition, included_writes: &[WriteId]) {
        for producer in Vec::from_iter(self.iter_producers_with_writes()) {
            let sequence = included_writes.iter().find(|id| id.producer == producer).map_or(0, |id| id.sequence);
            let state = self.positions.producers.get_mut(&producer).expect("the producer was just listed");
            if position > state.positions[1] {
                let first_position = if sequence == state.saved_sequence { state.positions[0] } else { position };
                (state.saved_sequence, state.positions) = (sequence, [first_position, position]);
                self.has_unstored_positions = true;
            }
            let ids = WriteId { producer, sequence: 0 }..=WriteId { producer, sequence: u64::MAX };
            for (id, held) in self.writes.range_mut(ids) {
                if id.sequence > sequence {
                    held.write.unsaved_position = held.write.unsaved_position.max(position);
                } else if held.saved_position.is_none_or(|known| position < known) {
                    (held.saved_position, self.last_removal) = (Some(position), None);
                }
            }
        }
    }

    /// Removes the writes with a change outside `ranges`, and has all requested again.
    pub fn select_ranges(&mut self, storage: &mut dyn Storage, ranges: &[KeyRange]) -> Result<(), StorageError> {
        self.positions.producers.values_mut().for_each(|producer| producer.received_sequence = 0);
        let is_selected = |key: &RecordKey| ranges.iter().any(|range| range.contains_key(key));
        self.remove_writes(storage, |_, held| !held.write.changes.iter().all(|change| is_selected(&change.key)))
    }

    /// Removes the writes that have expired or are saved up to `position`, or all if the store has run out of space.
    pub fn remove_obsolete_writes(
        &mut self,
        storage: &mut dyn Storage,
        position: WritePosition,
        time_ms: i64,
    ) -> Result<(), StorageError> {
        if self.writes.is_empty() {
            return Ok(());
        }
        if storage.available_bytes(Table::Provisional) < self.total_bytes as u64 / 4 {
            return self.select_ranges(storage, &[]);
        }
        let arguments = (position, time_ms / EXPIRY_INTERVAL_MS);
        if self.last_removal.replace(arguments) == Some(arguments) {
            return Ok(());
        }
        self.remove_writes(storage, |_, held| {
            held.saved_position.is_some_and(|saved_position| saved_position <= position)
                || time_ms.saturating_sub(held.received_time_ms) > LIFETIME_MS
        })?;
        if self.writes.is_empty() { self.store_positions(storage) } else { Ok(()) }
    }

    pub fn remove_authors(
        &mut self,
        storage: &mut dyn Storage,
        is_removed: impl Fn(&Author) -> bool,
    ) -> Result<(), StorageError> {
        if self.positions.producers.values().any(|producer| is_removed(&producer.author)) {
            self.remove_writes(storage, |author, _| is_removed(author))?;
            self.positions.producers.retain(|_, producer| !is_removed(&producer.author));
        }
        Ok(())
    }

    pub fn remove_writes(
        &mut self,
        storage: &mut dyn Storage,
        is_removed: impl Fn(&Author, &HeldWrite) -> bool,
    ) -> Result<(), StorageError> {
        let removed =
            self.writes.iter().filter(|(id, held)| is_removed(&self.positions.producers[&id.producer].author, held));
        Vec::from_iter(removed.map(|(&id, _)| id)).into_iter().try_for_each(|id| {
            self.unindex_write(id);
            storage.delete(Table::Provisional, &create_row_key(id))
        })
    }

    /// Returns false if the producer of `id` is new and no other can be forgotten.
    fn add_producer(&mut self, author: &Author, id: WriteId) -> bool {
        if let Some(producer) = self.positions.producers.get_mut(&id.producer) {
            // The device may have a new credential.
            producer.author = author.clone();
            return true;
        }
        if self.positions.producers.len() >= MAX_PEER_PRODUCER_COUNT {
            let unused = self.positions.producers.iter().filter(|&(&producer, _)| !self.has_writes_of(producer));
            let Some((&oldest, _)) = unused.min_by_key(|(_, state)| state.positions[1]) else { return false };
            self.positions.producers.remove(&oldest);
        }
        let (saved_sequence, positions, received_sequence) = Default::default();
        let producer = Producer { author: author.clone(), saved_sequence, positions, received_sequence };
        self.positions.producers.insert(id.producer, producer);
        true
    }

    fn index_write(&mut self, mut write: PendingWrite, received_time_ms: i64) {
        let Producer { saved_sequence, positions, .. } = self.positions.producers[&write.id.producer];
        let saved_position = (write.id.sequence <= saved_sequence).then_some(positions[0]);
        if saved_position.is_none() {
            write.unsaved_position = write.unsaved_position.max(positions[1]);
        }
        write
            .changes
            .iter()
            .for_each(|change| _ = self.ids_by_key.entry(change.key.clone()).or_default().insert(write.id));
        self.total_bytes += write.size_bytes();
        self.writes.insert(write.id, HeldWrite { write, saved_position, received_time_ms });
    }

    fn unindex_write(&mut self, id: WriteId) {
        let Some(HeldWrite { write, .. }) = self.writes.remove(&id) else { return };
        self.total_bytes -= write.size_bytes();
        for change in &write.changes {
            if self.ids_by_key.get_mut(&change.key).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
                self.ids_by_key.remove(&change.key);
            }
        }
    }
}
