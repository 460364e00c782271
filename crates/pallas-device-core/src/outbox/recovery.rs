//! Loads an outbox of which any row may be damaged (rule W3).

use pallas_codec::entry::{ProducerId, RecordKey, WriteId, WritePosition};
use pallas_codec::hash::Hash;
use pallas_wire::envelope::OutboxId;
use pallas_wire::erasure::BranchPosition;
use pallas_wire::simulation::RareState;
use rand::Rng;

use super::{
    ContextRow, EntryRow, FirstSession, HEAD_KEY, Head, Outbox, RETAINED_RECEIPT_COUNT, is_possible_id, load_entry,
    load_receipt_row, load_write,
};
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const STORE_TAG_KEY: &[u8] = b"store tag";

/// More entries than fit into a store of 1 GB.
const MAX_ENTRY_COUNT: u64 = 1 << 24;

impl Outbox {
    /// Loads the outbox under a new, random producer id with the tag of its store (rule W7).
    pub fn load(storage: &mut dyn Storage, rng: &mut impl Rng) -> Result<Self, StorageError> {
        let stored_head = load_row(storage, Table::ClientState, HEAD_KEY)?.filter(is_possible_head);
        let mut head = stored_head.map_or_else(|| recover_head(storage), Ok)?;
        // A salvaged store can hold entries that are released, or newer than its head.
        for index in list_indexes(storage, 0)?.take_while(|&index| index < head.first_index) {
            storage.delete(Table::Outbox, &index.to_be_bytes())?;
        }
        extend_head(storage, &mut head)?;
        // An outbox that has lost its end reuses indexes, whose receipts must not identify the new entries.
        for key in storage.list_keys(Table::Receipts, &head.end_index.to_be_bytes(), usize::MAX)? {
            storage.delete(Table::Receipts, &key)?;
        }
        let mut outbox =
            Self { head, producer: ProducerId(rng.random()), is_new: stored_head.is_none(), ..Self::default() };
        outbox.load_branch_epoch(storage)?;
        outbox.index_entries(storage, rng)?;
        outbox.load_released_ids(storage)?;
        outbox.load_receipts(storage)?;
        outbox.load_offer_mark(storage)?;
        if let Some(last_index) = outbox.indexes().last() {
            outbox.head.last_write_id = Some(outbox.get_write_id(last_index));
        }
        outbox.producer =
            outbox.producer.with_store_tag(outbox.load_store_tag(storage)?).with_first_index(outbox.head.end_index);
        if stored_head != Some(outbox.head) {
            outbox.store_head(storage)?;
        }
        Ok(outbox)
    }

    /// Completes [`Self::load`] with what the cache knows: it has applied the markers up to `applied_position`, and
    /// `find_mark` returns the version of a record that the app has read.
    pub fn load_contexts(
        &mut self,
        storage: &mut dyn Storage,
        rng: &mut impl Rng,
        applied_position: WritePosition,
        find_mark: impl FnMut(&mut dyn Storage, &RecordKey) -> Result<WritePosition, StorageError>,
    ) -> Result<(), StorageError> {
        self.load_legacy_rows(storage, applied_position, find_mark)?;
        let applied_marker = BranchPosition { branch: self.get_branch(), position: applied_position };
        let known_marker = self.legacy.find_newest_marker().unwrap_or(applied_marker);
        let is_unused = self.is_new && self.head.end_index == 0;
        let first_session = if is_unused { FirstSession::Awaited } else { FirstSession::Unknown };
        self.load_context(
            storage,
            ContextRow { earlier_markers: Vec::new(), outbox_id: OutboxId(rng.random()), known_marker, first_session },
        )?;
        self.delete_unused_legacy_rows(storage)
    }

    /// A copy of a data directory is another author, so it takes a new tag from the random `producer`.
    fn load_store_tag(&self, storage: &mut dyn Storage) -> Result<[u8; 3], StorageError> {
        let directory_id = storage.get_directory_id();
        let producer = match load_row::<(u128, _)>(storage, Table::ClientState, STORE_TAG_KEY)? {
            Some((stored_id, store_tag)) if stored_id == directory_id => return Ok(store_tag),
            Some(_) => self.producer,
            None => self.head.last_write_id.map_or(self.producer, |id| id.producer),
        };
        let store_tag = producer.get_store_tag();
        store_row(storage, Table::ClientState, STORE_TAG_KEY, &(directory_id, store_tag)).map(|()| store_tag)
    }

    /// Has the next opening take a new tag, if `shared_tag` is that of this one. Another store uses it too.
    pub fn replace_store_tag(&self, storage: &mut dyn Storage, shared_tag: [u8; 3]) -> Result<(), StorageError> {
        if shared_tag != self.producer.get_store_tag() {
            return Ok(());
        }
        let row = (storage.get_directory_id(), self.producer.get_opening_tag());
        store_row(storage, Table::ClientState, STORE_TAG_KEY, &row)
    }

    /// Walks backwards, because each write names the id of its predecessor, which may be unreadable.
    fn index_entries(&mut self, storage: &dyn Storage, rng: &mut impl Rng) -> Result<(), StorageError> {
        let mut expected_id = self.head.last_write_id;
        for index in self.indexes().rev() {
            if let Some(row) = load_entry(storage, index)? {
                self.index_write(index, row.get_write());
                if let EntryRow::Legacy(write) = &row {
                    self.legacy.index_write(index, write);
                }
                expected_id = row.get_write().predecessor();
                continue;
            }
            RareState::UnreadableOutboxEntry.record();
            self.unreadable_count += 1;
            let id = expected_id.map_or_else(|| self.identify_entry(storage, index, rng), Ok)?;
            self.producers.insert(index, id);
            expected_id = get_previous_sequence(id);
        }
        Ok(())
    }

    /// Returns an id for the unreadable entry at `index`, which neither its successor nor the head names. The id is the
    /// same at every start; otherwise each start would log another placeholder, and discard all later receipts.
    fn identify_entry(&self, storage: &dyn Storage, index: u64, rng: &mut impl Rng) -> Result<WriteId, StorageError> {
        // The head stores the id of the last entry.
        let mut producer = ProducerId(rng.random());
        if let Some(row) = load_receipt_row(storage, index)? {
            return Ok(row.receipt.write_id);
        }
        if let Some(successor_id) = self.producers.find_write_id(index + 1) {
            let hash = Hash::compute(successor_id.to_string().as_bytes());
            producer.0 = *hash.0.first_chunk().expect("a hash is longer than a producer id");
        }
        Ok(WriteId { producer, sequence: 1 })
    }

    fn load_released_ids(&mut self, storage: &dyn Storage) -> Result<(), StorageError> {
        let Head { first_index, end_index, last_write_id, .. } = self.head;
        if let Some(last_write_id) = last_write_id.filter(|_| first_index == end_index) {
            self.producers.insert(end_index - 1, last_write_id);
        }
        self.producers.load_runs(storage, first_index)
    }

    fn load_receipts(&mut self, storage: &dyn Storage) -> Result<(), StorageError> {
        for index in self.head.first_index.saturating_sub(RETAINED_RECEIPT_COUNT)..self.head.first_index {
            if let Some(receipt) = self.load_receipt(storage, index)? {
                self.producers.insert(index, receipt.write_id);
                self.index_receipt(index, receipt);
            }
        }
        for index in self.indexes() {
            match self.load_receipt(storage, index)? {
                Some(receipt) if receipt.write_id == self.get_write_id(index) => {
                    self.saved_results.push_back((receipt.position, receipt.outcome));
                    self.index_receipt(index, receipt);
                }
                _ => break,
            }
        }
        Ok(())
    }
}

fn is_possible_head(head: &Head) -> bool {
    head.end_index.checked_sub(head.first_index).is_some_and(|entry_count| entry_count <= MAX_ENTRY_COUNT)
        && head.end_index < u64::MAX / 2
        && head.last_write_id.is_none_or(|id| head.end_index > 0 && is_possible_id(head.end_index - 1, id))
}

/// Finds the start of the outbox from its entries. Unreadable entries before the first readable one belong to the
/// outbox unless a receipt shows them saved: without their placeholders, rule W2 would block every later write.
fn recover_head(storage: &dyn Storage) -> Result<Head, StorageError> {
    for mut first_index in list_indexes(storage, 0)? {
        let Some(write) = load_write(storage, first_index)? else { continue };
        let mut previous_id = write.predecessor();
        while let Some(id) = previous_id
            && load_receipt_row(storage, first_index - 1)?.is_none_or(|row| row.receipt.write_id != id)
        {
            first_index -= 1;
            previous_id = get_previous_sequence(id);
        }
        for index in list_indexes(storage, 0)?.rev() {
            first_index -= u64::from(first_index.checked_sub(1) == Some(index));
        }
        return Ok(Head { first_index, end_index: first_index, ..Head::default() });
    }
    let first_index = list_indexes(storage, 0)?.next().unwrap_or(0);
    Ok(Head { first_index, end_index: first_index, ..Head::default() })
}

/// Moves the end of `head` past the last readable entry, and the unreadable ones that directly follow it.
fn extend_head(storage: &dyn Storage, head: &mut Head) -> Result<(), StorageError> {
    for index in list_indexes(storage, head.end_index)?.rev() {
        if let Some(write) = load_write(storage, index)? {
            (head.end_index, head.last_write_id) = (index + 1, Some(write.id));
            break;
        }
    }
    for index in list_indexes(storage, head.end_index)? {
        if index == head.end_index {
            (head.end_index, head.last_write_id) = (index + 1, None);
        }
    }
    Ok(())
}

fn list_indexes(
    storage: &dyn Storage,
    start_index: u64,
) -> Result<impl DoubleEndedIterator<Item = u64> + use<>, StorageError> {
    let keys = storage.list_keys(Table::Outbox, &start_index.to_be_bytes(), usize::MAX)?;
    Ok(keys.into_iter().filter_map(|key| key.try_into().ok()).map(u64::from_be_bytes))
}

fn get_previous_sequence(id: WriteId) -> Option<WriteId> {
    (id.sequence > 1).then(|| WriteId { sequence: id.sequence - 1, ..id })
}
