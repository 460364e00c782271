//! The content of the outbox's writes. It has a table of its own, which leaves a share of the outbox to records (rule B1).

use std::collections::BTreeSet;
use std::ops::RangeBounds;

use bytes::Bytes;
use pallas_codec::entry::RecordKey;
use pallas_wire::collection::CHUNK_COLLECTION;
use pallas_wire::content::ContentChunk;
use pallas_wire::write::Write;

use super::Outbox;
use crate::rows::{load_row, store_row};
use crate::storage::{Storage, StorageError, Table};

const CHUNK_PREFIX: &str = "chunk/";
const OFFER_MARK_KEY: &[u8] = b"offered bulk";

/// The id and the size of a chunk.
pub type ChunkSummary = (String, usize);

fn create_row_key(chunk_id: &str) -> Vec<u8> {
    [CHUNK_PREFIX, chunk_id].concat().into_bytes()
}

/// Returns `None` if the row is missing or damaged.
pub fn load_chunk(storage: &dyn Storage, chunk_id: &str) -> Result<Option<Bytes>, StorageError> {
    match storage.get(Table::Content, &create_row_key(chunk_id)) {
        Err(StorageError::Corrupt) => Ok(None),
        result => result,
    }
}

/// A damaged row counts.
pub fn has_chunk(storage: &dyn Storage, chunk_id: &str) -> bool {
    let key = create_row_key(chunk_id);
    storage.list_keys(Table::Content, &key, 1).is_ok_and(|keys| keys == [key])
}

/// Writes nothing if the table has `chunk` already.
pub fn store_chunk(storage: &mut dyn Storage, chunk: &ContentChunk) -> Result<(), StorageError> {
    if load_chunk(storage, &chunk.id)?.as_ref() == Some(&chunk.value) {
        return Ok(());
    }
    storage.put(Table::Content, &create_row_key(&chunk.id), &chunk.value)
}

pub fn delete_chunk(storage: &mut dyn Storage, chunk_id: &str) -> Result<(), StorageError> {
    storage.delete(Table::Content, &create_row_key(chunk_id))
}

pub fn list_chunk_ids(storage: &dyn Storage) -> Result<BTreeSet<String>, StorageError> {
    let keys = storage.list_keys(Table::Content, CHUNK_PREFIX.as_bytes(), usize::MAX)?.into_iter();
    Ok(keys.filter_map(|key| Some(str::from_utf8(&key).ok()?.strip_prefix(CHUNK_PREFIX)?.to_owned())).collect())
}

/// Gives a stored `write` its content. Returns false if that is lost.
pub(super) fn load_content(storage: &dyn Storage, write: &mut Write) -> Result<bool, StorageError> {
    let Some(id) = write.find_missing_content().map(str::to_owned) else { return Ok(true) };
    Ok(load_chunk(storage, &id)?.is_some_and(|value| write.restore_content(&[ContentChunk { id, value }])))
}

impl Outbox {
    /// Iterates over the writes at `indexes` that have content.
    pub fn iter_contents(&self, indexes: impl RangeBounds<u64>) -> impl Iterator<Item = (u64, &ChunkSummary)> {
        self.contents.range(indexes).map(|(&index, summary)| (index, summary))
    }

    /// Returns the first write that puts the chunk `chunk_id`. Only that has its value in [`Table::Content`].
    pub fn find_chunk_owner(&self, chunk_id: &str) -> Option<u64> {
        self.keys.find_by_key(&RecordKey { collection: CHUNK_COLLECTION.into(), id: chunk_id.into() }, 0).next()
    }

    /// Deletes the content of the write at `index`, which must still be indexed.
    pub(super) fn delete_content(&mut self, storage: &mut dyn Storage, index: u64) -> Result<(), StorageError> {
        let owned =
            self.contents.remove(&index).filter(|(id, _)| self.find_chunk_owner(id).is_none_or(|owner| owner == index));
        owned.map_or(Ok(()), |(id, _)| delete_chunk(storage, &id))
    }

    /// Without its row, any write of the outbox may have been offered.
    pub(super) fn load_offer_mark(&mut self, storage: &dyn Storage) -> Result<(), StorageError> {
        self.stored_offer_mark = load_row(storage, Table::ClientState, OFFER_MARK_KEY)?;
        self.offer_mark = self.stored_offer_mark.unwrap_or(u64::MAX).min(self.head.end_index);
        Ok(())
    }

    /// Records that the writes below `end_index` are offered once this transaction has committed.
    pub fn record_offers(&mut self, storage: &mut dyn Storage, end_index: u64) -> Result<(), StorageError> {
        let first_index = self.bulk_sizes.range(self.offer_mark..).next().map(|(&index, _)| index);
        if first_index.is_some_and(|index| index < end_index) {
            self.offer_mark = end_index;
        }
        if first_index.is_some() && self.stored_offer_mark != Some(self.offer_mark) {
            self.stored_offer_mark = Some(self.offer_mark);
            store_row(storage, Table::ClientState, OFFER_MARK_KEY, &self.offer_mark)?;
        }
        Ok(())
    }

    /// Returns an index from which no opening of the store has offered any write. Offers are in order, so a mark for the
    /// bulk writes suffices, and records need no further fsync.
    pub fn find_unoffered_index(&self) -> u64 {
        self.find_next_bulk_index(self.offer_mark)
    }
}
