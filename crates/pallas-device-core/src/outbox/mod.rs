//! The durable queue of a device's own writes (rules W1 and W3).
//!
//! Every write of a store has an *outbox index*, which counts across producers. Only small indexes stay in memory, so
//! a long backlog costs storage but little memory.

mod key_index;
mod legacy_versions;
mod origins;
mod producers;
mod recovery;
mod released;
mod split_batches;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use pallas_codec::entry::{Outcome, ProducerId, WriteId, WritePosition};
use pallas_codec::versioned::{Format, migrate};
use pallas_wire::ids::{BranchId, Epoch};
use pallas_wire::write::{Change, Receipt, Write};
use serde::{Deserialize, Serialize};

use self::key_index::KeyIndex;
use self::legacy_versions::LegacyVersions;
pub(super) use self::legacy_versions::lacks_read_version;
use self::origins::Origins;
use self::producers::Producers;
use self::released::KeyDigests;
pub(super) use self::released::{KeyFilter, ReleasedWrite};
use self::split_batches::SplitBatches;
use super::rows::{load_row, load_row_with, store_row, try_store_row};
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

#[derive(Debug, Default)]
pub(super) struct Outbox {
    head: Head,
    /// The producer of this opening of the store.
    producer: ProducerId,
    pub producers: Producers,
    pub keys: KeyIndex,
    pub origins: Origins,
    legacy_versions: LegacyVersions,
    split_batches: RefCell<SplitBatches>,
    /// The results of the saved writes, which are a prefix of the outbox.
    saved_results: VecDeque<(WritePosition, Outcome)>,
    /// The sizes of the bulk writes, by index.
    bulk_sizes: BTreeMap<u64, u64>,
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

    /// Appends `write` if both it and the rows of `store_related_rows` fit, and returns whether they did.
    pub fn append_write(
        &mut self,
        storage: &mut dyn Storage,
        write: &Write,
        store_related_rows: impl FnOnce(&mut dyn Storage) -> Result<bool, StorageError>,
    ) -> Result<bool, StorageError> {
        let index = self.head.end_index;
        if !(try_store_row(storage, Table::Outbox, &index.to_be_bytes(), write)? && store_related_rows(storage)?) {
            return storage.delete(Table::Outbox, &index.to_be_bytes()).map(|()| false);
        }
        if write.id.sequence == 1 {
            self.producers.store_runs(storage, self.receipt_indexes().start)?;
        }
        self.index_write(index, write);
        self.head = Head { end_index: index + 1, last_write_id: Some(write.id), ..self.head };
        self.store_head(storage).map(|()| true)
    }

    /// Returns the write at `index`, or a placeholder under the same id if it is unreadable (rule W3).
    pub fn read_write(&self, storage: &dyn Storage, index: u64) -> Result<Write, StorageError> {
        let mut write = load_write(storage, index)?;
        write.iter_mut().for_each(|write| self.legacy_versions.fill_versions(index, write));
        write.iter_mut().for_each(|write| self.origins.convert_versions(index, write));
        Ok(write.unwrap_or_else(|| {
            let id = self.get_write_id(index);
            let previous_id = index.checked_sub(1).and_then(|previous| self.producers.find_write_id(previous));
            Write { id, previous_producer_write: previous_id.filter(|_| id.sequence == 1), time_ms: 0, changes: vec![] }
        }))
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
        // Without the receipt, the overlay may predict another outcome.
        storage.mark_superseding_change();
        store_receipt_row(storage, index, &ReceiptRow { generation: self.head.generation, receipt, key_digests: None })
    }

    /// Returns the branch of the newest server.
    pub fn get_branch(&self) -> BranchId {
        self.origins.get_branch(self.head.generation)
    }

    /// Adopts the generation and the branch of a server's `epoch`, and returns whether the generation changed.
    pub fn set_generation(&mut self, storage: &mut dyn Storage, epoch: Epoch) -> Result<bool, StorageError> {
        let previous_branch = self.get_branch();
        self.origins.record_epoch(storage, epoch)?;
        if self.head.generation == epoch.generation {
            return Ok(false);
        }
        self.origins.leave_branch(storage, previous_branch, self.indexes())?;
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
        }
        if let Some(receipt) = self.get_receipt(index) {
            // A write that has become unreadable may have changed any record.
            let key_digests = (!write.changes.is_empty()).then(|| KeyDigests::compute(write));
            store_receipt_row(storage, index, &ReceiptRow { generation: self.head.generation, receipt, key_digests })?;
        }
        write.changes.iter().for_each(|change| self.keys.remove(change, index));
        self.saved_results.pop_front();
        self.bulk_sizes.remove(&index);
        self.head.first_index += 1;
        self.store_head(storage)
    }

    fn index_write(&mut self, index: u64, write: &Write) {
        self.producers.insert(index, write.id);
        self.legacy_versions.index_write(index, write);
        self.bulk_sizes.extend(write.is_bulk().then(|| (index, write.size_bytes() as u64)));
        write.changes.iter().for_each(|change| self.keys.insert(change, index));
    }

    fn store_head(&self, storage: &mut dyn Storage) -> Result<(), StorageError> {
        store_row(storage, Table::ClientState, HEAD_KEY, &self.head)
    }
}

fn load_write(storage: &dyn Storage, index: u64) -> Result<Option<Write>, StorageError> {
    let write = load_row::<Write>(storage, Table::Outbox, &index.to_be_bytes())?;
    Ok(write.filter(|write| {
        is_possible_id(index, write.id)
            && write.predecessor().is_none_or(|id| index > 0 && is_possible_id(index - 1, id))
    }))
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
