//! The bytes of attachments on their way from a device into stripes, beside the writes that name them (rules A1 to A4).

use std::sync::Arc;

use bytes::Bytes;
use pallas_codec::entry::Operation;
use serde::{Deserialize, Serialize};

use crate::attachment::{ATTACHMENT_CHUNK_BYTES, is_progress_key};
use crate::collection::CHUNK_COLLECTION;
use crate::stripe::Stripe;
use crate::write::{Change, MAX_SMALL_ATTACHMENT_BYTES, MAX_UNREQUESTED_WRITE_BYTES, Write};

/// A smaller chunk shares its stripe, a *pack*, with the others that wait at the same time.
pub const MIN_UNPACKED_CHUNK_BYTES: usize = 64 << 10;

/// The limit on the content of one connection that the server holds for writes that are not in the log.
pub const MAX_UNLOGGED_CONTENT_BYTES: usize = 8 << 20;

/// What a batch stores in place of the value of a chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentReference {
    pub stripe: Arc<Stripe>,
    /// The number of chunks in the stripe.
    pub chunk_count: u32,
    /// The size of this one. The outcome of its write depends on nothing else of it.
    pub chunk_bytes: u32,
}

/// A chunk as a stripe stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentChunk {
    /// The id of its record in [`CHUNK_COLLECTION`].
    pub id: String,
    pub value: Bytes,
}

/// A range of one chunk. A device sends the parts of a chunk in order, and no other part between them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentPart {
    pub chunk_id: String,
    pub offset: u32,
    pub is_last: bool,
    pub data: Bytes,
}

impl Write {
    /// Returns the index of the change that puts a chunk of an attachment, if there is exactly one.
    pub fn find_chunk_index(&self) -> Option<usize> {
        let is_chunk = |change: &Change| {
            change.key.collection == CHUNK_COLLECTION
                && change.operation == Operation::Put
                && !is_progress_key(&change.key)
        };
        let mut indexes = (0..self.changes.len()).filter(|&index| is_chunk(&self.changes[index]));
        indexes.next().filter(|_| indexes.next().is_none())
    }

    /// Returns the change whose value is *content*: a chunk that travels apart from this write, which is small without it.
    pub fn find_content(&self) -> Option<&Change> {
        self.find_chunk_index().map(|index| &self.changes[index]).filter(|chunk| {
            (MAX_SMALL_ATTACHMENT_BYTES + 1..=ATTACHMENT_CHUNK_BYTES).contains(&chunk.value.len())
                && self.size_bytes() - chunk.value.len() <= MAX_UNREQUESTED_WRITE_BYTES
        })
    }

    /// Empties the value of [`Self::find_content`], and returns it.
    pub fn take_content(&mut self) -> Option<ContentChunk> {
        let index = self.find_content().and(self.find_chunk_index())?;
        let Change { key, value, .. } = &mut self.changes[index];
        Some(ContentChunk { id: key.id.clone(), value: std::mem::take(value) })
    }

    /// Returns the id of the chunk that [`Self::take_content`] has emptied.
    pub fn find_missing_content(&self) -> Option<&str> {
        let chunk = &self.changes[self.find_chunk_index()?];
        chunk.value.is_empty().then_some(&chunk.key.id)
    }

    /// Undoes [`Self::take_content`]. Returns false if this write lacks a value that is not among `chunks`.
    pub fn restore_content(&mut self, chunks: &[ContentChunk]) -> bool {
        let Some(id) = self.find_missing_content() else { return true };
        let found = chunks.iter().find(|chunk| chunk.id == id).zip(self.find_chunk_index());
        found.map(|(chunk, index)| self.changes[index].value = chunk.value.clone()).is_some()
    }
}
