//! The durable queue of a device's own writes (rules W1 and W3).
//!
//! Every write of a store has an *outbox index*, which counts across producers. Only small indexes stay in memory, so
//! a long backlog costs storage but little memory.

mod content;
mod context;
mod key_index;
mod legacy;
mod producers;
mod recovery;
mod released;
mod split_batches;
mod term_index;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use pallas_codec::entry::{Operation, Outcome, ProducerId, WriteId, WritePosition};
use pallas_codec::versioned::{Format, migrate};
use pallas_wire::collection::{CHUNK_COLLECTION, PLACEHOLDER_COLLECTION, RESOLVED_CONFLICT_COLLECTION};
use pallas_wire::envelope::{Envelope, WriteContext};
use pallas_wire::ids::Epoch;
use pallas_wire::write::{Change, Receipt, Write};
use serde::{Deserialize, Serialize};

pub(super) use self::content::{ChunkSummary, delete_chunk, has_chunk, list_chunk_ids, load_chunk, store_chunk};
use self::context::{ContextRow, FirstSession};
use self::key_index::KeyIndex;
use self::legacy::LegacyWrites;
use self::producers::Producers;
use self::released::KeyDigests;
pub(super) use self::released::{KeyFilter, ReleasedWrite};
use self::split_batches::SplitBatches;
use super::rows::{load_row_with, store_row};
use crate::storage::{OUTBOX_HEAD_KEY as HEAD_KEY, Storage, StorageError, Table};

/// The number of released writes whose receipts the device can still report offline.
const RETAINED_RECEIPT_COUNT: u64 = 10_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Head {
    first_index: u64,
    end_index: u64,
    /// The id of the write before `end_index`, which may have been released.
    last_write_id: Option<WriteId>,
    /// The generation of the newest server. A forced recovery raises it, and reuses positions.
    generation: u16,
}

#[derive(Serialize, Deserialize)]
struct ReceiptRow {
    generation: u16,
    receipt: Receipt,
    /// Set at the release of the write.
    key_digests: Option<KeyDigests>,
}

const RECEIPT_FORMAT: Format = Format::new("a receipt of the device store", 2);

impl From<(u16, Receipt)> for ReceiptRow {
    fn from((generation, receipt): (u16, Receipt)) -> Self {
        Self { generation, receipt, key_digests: None }
    }
}

const ENTRY_FORMAT: Format = Format::new("an outbox entry of the device store", 2);

#[derive(Deserialize)]
#[serde(from = "Envelope")]
enum EntryRow {
    Envelope(Envelope),
    /// Version 1, of the releases before 0.5.
    Legacy(Write),
}

impl From<Envelope> for EntryRow {
    fn from(envelope: Envelope) -> Self {
        Self::Envelope(envelope)
    }
}

impl From<Write> for EntryRow {
    fn from(write: Write) -> Self {
        Self::Legacy(write)
    }
}

impl EntryRow {
    fn get_write(&self) -> &Write {
        let (Self::Envelope(Envelope { write, .. }) | Self::Legacy(write)) = self;
        write
    }
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    head: Head,
    /// The producer of this opening of the store.
    producer: ProducerId,
    pub producers: Producers,
    pub keys: KeyIndex,
    context: ContextRow,
    /// An epoch with the tag of the current branch. `head` has only the generation.
    branch_epoch: Epoch,
    legacy: LegacyWrites,
    split_batches: RefCell<SplitBatches>,
    /// The results of the saved writes, which are a prefix of the outbox.
    saved_results: VecDeque<(WritePosition, Outcome)>,
    /// Includes each write of [`Self::receipt_indexes`] whose receipt says that it had no effect.
    pub rejected_indexes: BTreeSet<u64>,
    /// The sizes of the bulk writes, by index.
    bulk_sizes: BTreeMap<u64, u64>,
    /// The content of those that have some.
    contents: BTreeMap<u64, ChunkSummary>,
    /// No bulk write at or above this index has been offered.
    offer_mark: u64,
    stored_offer_mark: Option<u64>,
    /// The number of entries that were unreadable when the outbox was loaded.
    pub unreadable_count: u64,
    /// Whether the head was missing or corrupt, so that indexes may have restarted.
    pub is_new: bool,
}

impl Outbox {
    pub fn indexes(&self) -> Range<u64> {
        self.head.first_index..self.head.end_index
    }

    pub fn pending_indexes(&self) -> Range<u64> {
        self.head.first_index + self.saved_results.len() as u64..self.head.end_index
    }

    pub fn sum_pending_bulk_bytes(&self) -> u64 {
        self.bulk_sizes.range(self.pending_indexes().start..).map(|(_, size)| size).sum()
    }

    /// Returns the size of the oldest pending write, if it is bulk data.
    pub fn get_first_pending_bulk_bytes(&self) -> Option<u64> {
        self.bulk_sizes.get(&self.pending_indexes().start).copied()
    }

    /// Returns the index of the first bulk write from `start_index`, or the end of the outbox.
    pub fn find_next_bulk_index(&self, start_index: u64) -> u64 {
        self.bulk_sizes.range(start_index..).next().map_or(self.head.end_index, |(&index, _)| index)
    }

    /// Returns the producers whose last writes an answer must report (rule W4).
    pub fn list_unreleased_producers(&self) -> Vec<ProducerId> {
        let mut producers = self.producers.list_from(self.head.first_index);
        // A write that is appended after a read is sent can overtake it.
        if !producers.contains(&self.producer) {
            producers.push(self.producer);
        }
        producers
    }

    /// The indexes whose receipts [`Self::load_receipt`] may find.
    pub fn receipt_indexes(&self) -> Range<u64> {
        self.head.first_index.saturating_sub(RETAINED_RECEIPT_COUNT)..self.pending_indexes().start
    }

    /// Returns the write that would be appended next.
    pub fn create_write(&self, time_ms: i64, changes: Vec<Change>) -> Write {
        let (sequence, previous_producer_write) = match self.head.last_write_id {
            Some(last) if last.producer == self.producer => (last.sequence + 1, None),
            last => (1, last),
        };
        Write { id: WriteId { producer: self.producer, sequence }, previous_producer_write, time_ms, changes }
    }

    /// Appends `write` with its `context` if both it and the rows of `store_related_rows` fit, and returns whether they did.
    pub fn append_write(
        &mut self,
        storage: &mut dyn Storage,
        write: &Write,
        context: WriteContext,
        store_related_rows: impl FnOnce(&mut dyn Storage) -> Result<bool, StorageError>,
    ) -> Result<bool, StorageError> {
        let index = self.head.end_index;
        let untagged_producers =
            (write.id.sequence == 1).then(|| self.producers.find_untagged(self.producer)).flatten();
        let mut envelope =
            Envelope { outbox_id: Some(self.context.outbox_id), context, untagged_producers, write: write.clone() };
        // A chunk that replaces one of an earlier write stays in its envelope.
        let is_first = write.find_content().is_some_and(|chunk| self.find_chunk_owner(&chunk.key.id).is_none());
        let chunk = is_first.then(|| envelope.write.take_content()).flatten();
        let store_content = |storage: &mut dyn Storage| match chunk.as_ref().map(|chunk| store_chunk(storage, chunk)) {
            Some(Err(StorageError::Full)) => Ok(false),
            result => result.transpose().map(|_| true),
        };
        if !(try_store_envelope(storage, index, &envelope)? && store_content(storage)?) {
            return storage.delete(Table::Outbox, &index.to_be_bytes()).map(|()| false);
        }
        if !store_related_rows(storage)? {
            chunk.iter().try_for_each(|chunk| delete_chunk(storage, &chunk.id))?;
            return storage.delete(Table::Outbox, &index.to_be_bytes()).map(|()| false);
        }
        if write.id.sequence == 1 {
            self.producers.store_runs(storage, self.receipt_indexes().start)?;
        }
        self.index_write(index, write);
        self.head = Head { end_index: index + 1, last_write_id: Some(write.id), ..self.head };
        self.record_offers(storage, 0)?;
        self.store_head(storage).map(|()| true)
    }

    /// Returns the envelope at `index`, or a placeholder under the same write id if it is unreadable (rule W3).
    pub fn read_envelope(&self, storage: &dyn Storage, index: u64) -> Result<Envelope, StorageError> {
        Ok(match load_entry(storage, index)? {
            Some(EntryRow::Envelope(envelope)) => self.complete_branch(index, envelope),
            Some(EntryRow::Legacy(write)) => self.convert_legacy_write(index, write),
            None => {
                let id = self.get_write_id(index);
                let mut previous_id = index.checked_sub(1).and_then(|previous| self.producers.find_write_id(previous));
                // Without a receipt, an entry before a recovered head may never be logged, and rule W2 would wait for it.
                if previous_id.is_some()
                    && index == self.head.first_index
                    && load_receipt_row(storage, index - 1)?.is_none()
                {
                    previous_id = None;
                }
                let previous_producer_write = previous_id.filter(|_| id.sequence == 1);
                let write = Write { id, previous_producer_write, time_ms: 0, changes: Vec::new() };
                Envelope { outbox_id: Some(self.context.outbox_id), ..Envelope::new(self.create_context(), write) }
            }
        })
    }

    pub fn read_write(&self, storage: &dyn Storage, index: u64) -> Result<Write, StorageError> {
        Ok(self.read_envelope(storage, index)?.write)
    }

    pub fn get_write_id(&self, index: u64) -> WriteId {
        self.producers.find_write_id(index).expect("every index of the outbox has a write id")
    }

    /// Returns the receipt of a write that is still in the outbox.
    pub fn get_receipt(&self, index: u64) -> Option<Receipt> {
        let &(position, outcome) = self.saved_results.get(index.checked_sub(self.head.first_index)? as usize)?;
        Some(Receipt { write_id: self.get_write_id(index), position, outcome })
    }

    /// After a forced recovery, salvage may log a write before its predecessor.
    pub fn may_have_gaps(&self) -> bool {
        self.head.generation > 0
    }

    /// Returns the stored receipt of a write, which may have been released.
    pub fn load_receipt(&self, storage: &dyn Storage, index: u64) -> Result<Option<Receipt>, StorageError> {
        let row = load_receipt_row(storage, index)?;
        Ok(row.filter(|row| row.generation == self.head.generation).map(|row| row.receipt))
    }

    /// Records that the write at `index` is saved. All earlier writes must have a receipt.
    pub fn record_receipt(
        &mut self,
        storage: &mut dyn Storage,
        index: u64,
        receipt: Receipt,
    ) -> Result<(), StorageError> {
        if self.get_receipt(index) == Some(receipt) {
            return Ok(());
        }
        self.saved_results.truncate((index - self.head.first_index) as usize);
        self.saved_results.push_back((receipt.position, receipt.outcome));
        self.index_receipt(index, receipt);
        // Without the receipt, the overlay may predict another outcome.
        storage.mark_superseding_change();
        store_receipt_row(storage, index, &ReceiptRow { generation: self.head.generation, receipt, key_digests: None })
    }

    /// Adopts the generation and the branch of a server's `epoch`, and returns whether the generation changed.
    pub fn set_generation(&mut self, storage: &mut dyn Storage, epoch: Epoch) -> Result<bool, StorageError> {
        self.record_epoch(storage, epoch)?;
        if self.head.generation == epoch.generation {
            return Ok(false);
        }
        self.head.generation = epoch.generation;
        self.saved_results.clear();
        self.store_head(storage).map(|()| true)
    }

    /// Removes `write`, which must be the first of the outbox, and saved.
    pub fn release_write(&mut self, storage: &mut dyn Storage, write: &Write) -> Result<(), StorageError> {
        let index = self.head.first_index;
        storage.delete(Table::Outbox, &index.to_be_bytes())?;
        if let Some(expired_index) = index.checked_sub(RETAINED_RECEIPT_COUNT) {
            storage.delete(Table::Receipts, &expired_index.to_be_bytes())?;
            self.rejected_indexes.remove(&expired_index);
        }
        if let Some(receipt) = self.get_receipt(index) {
            // A write that has become unreadable may have changed any record.
            let key_digests = (!write.changes.is_empty()).then(|| KeyDigests::compute(write));
            store_receipt_row(storage, index, &ReceiptRow { generation: self.head.generation, receipt, key_digests })?;
        }
        self.delete_content(storage, index)?;
        write.changes.iter().for_each(|change| self.keys.remove(change, index));
        self.saved_results.pop_front();
        self.bulk_sizes.remove(&index);
        self.head.first_index += 1;
        self.store_head(storage)
    }

    fn index_receipt(&mut self, index: u64, receipt: Receipt) {
        self.rejected_indexes.extend((!receipt.outcome.is_effective()).then_some(index));
    }

    fn index_write(&mut self, index: u64, write: &Write) {
        self.producers.insert(index, write.id);
        self.bulk_sizes.extend(write.is_bulk().then(|| (index, write.size_bytes() as u64)));
        self.contents.extend(write.find_content().map(|chunk| (index, (chunk.key.id.clone(), chunk.value.len()))));
        write.changes.iter().for_each(|change| self.keys.insert(change, index));
    }

    fn store_head(&self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        store_row(storage, Table::ClientState, HEAD_KEY, &self.head)
    }
}

/// Returns whether the outcome of `change` depends on a read version that it does not have.
pub(super) fn lacks_read_version(change: &Change) -> bool {
    change.if_version.or(change.read_version).is_none()
        && change.operation != Operation::Increment
        && !matches!(&*change.key.collection, CHUNK_COLLECTION | PLACEHOLDER_COLLECTION | RESOLVED_CONFLICT_COLLECTION)
}

fn load_entry(storage: &dyn Storage, index: u64) -> Result<Option<EntryRow>, StorageError> {
    let decode = |encoded: &[u8]| ENTRY_FORMAT.decode_migrating(encoded, &[migrate::<Write, EntryRow>]);
    let mut row = load_row_with(storage, Table::Outbox, &index.to_be_bytes(), decode)?;
    if let Some(EntryRow::Envelope(envelope)) = &mut row
        && !content::load_content(storage, &mut envelope.write)?
    {
        return Ok(None);
    }
    Ok(row.filter(|row| {
        let write = row.get_write();
        is_possible_id(index, write.id)
            && write.predecessor().is_none_or(|id| index > 0 && is_possible_id(index - 1, id))
    }))
}

fn load_write(storage: &dyn Storage, index: u64) -> Result<Option<Write>, StorageError> {
    Ok(load_entry(storage, index)?.map(|(EntryRow::Envelope(Envelope { write, .. }) | EntryRow::Legacy(write))| write))
}

/// Returns false instead of [`StorageError::Full`].
fn try_store_envelope(storage: &mut dyn Storage, index: u64, envelope: &Envelope) -> Result<bool, StorageError> {
    match storage.put(Table::Outbox, &index.to_be_bytes(), &ENTRY_FORMAT.encode(envelope)) {
        Err(StorageError::Full) => Ok(false),
        result => result.map(|()| true),
    }
}

/// The server can supply a receipt again, so one that does not fit is dropped.
fn store_receipt_row(storage: &mut dyn Storage, index: u64, row: &ReceiptRow) -> Result<(), StorageError> {
    match storage.put(Table::Receipts, &index.to_be_bytes(), &RECEIPT_FORMAT.encode(row)) {
        Err(StorageError::Full) => Ok(()),
        result => result,
    }
}

fn load_receipt_row(storage: &dyn Storage, index: u64) -> Result<Option<ReceiptRow>, StorageError> {
    let decode = |encoded: &[u8]| RECEIPT_FORMAT.decode_migrating(encoded, &[migrate::<(u16, Receipt), ReceiptRow>]);
    let row = load_row_with(storage, Table::Receipts, &index.to_be_bytes(), decode)?;
    Ok(row.filter(|row| is_possible_id(index, row.receipt.write_id)))
}

/// Returns the position in the stored receipt of the write at `index`, whatever its generation, if it took effect.
pub fn load_receipt_position(storage: &dyn Storage, index: u64) -> Result<Option<WritePosition>, StorageError> {
    Ok(load_receipt_row(storage, index)?
        .filter(|row| row.receipt.outcome.is_effective())
        .map(|row| row.receipt.position))
}

/// Returns whether `index` leaves space for the earlier writes of the producer of `id`.
fn is_possible_id(index: u64, id: WriteId) -> bool {
    id.sequence.checked_sub(1).is_some_and(|earlier_count| earlier_count <= index)
}
