//! The writes that a device uploads in one granted turn.

use std::marker::PhantomData;

use bytes::Bytes;
use pallas_codec::compression::{BoundedCompressor, decompress};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::envelope::Envelope;

/// A turn ends with the write that reaches this encoded size, or this count.
const MAX_TURN_RAW_BYTES: usize = 2 << 20;
const MAX_TURN_WRITE_COUNT: usize = 8_192;

/// Consecutive writes of an outbox in postcard, as one zstd frame. Release 0.4 sends them without envelopes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompressedWrites<Item = Envelope>(pub Bytes, PhantomData<Item>);

impl<Item: Serialize + DeserializeOwned> CompressedWrites<Item> {
    pub fn encode(writes: &[Item]) -> Self {
        let mut builder = TurnBuilder::new(u32::MAX);
        writes.iter().for_each(|write| builder.push_write(write));
        builder.finish()
    }

    /// Returns `None` if the data is corrupt, or exceeds the limits of a turn.
    pub fn decode(&self) -> Option<Vec<Item>> {
        let encoded = decompress(&self.0, 2 * MAX_TURN_RAW_BYTES).ok()?;
        let (mut writes, mut remaining) = (Vec::new(), &encoded[..]);
        while !remaining.is_empty() && writes.len() < MAX_TURN_WRITE_COUNT {
            let write;
            (write, remaining) = postcard::take_from_bytes(remaining).ok()?;
            writes.push(write);
        }
        remaining.is_empty().then_some(writes)
    }
}

/// Collects the writes of a turn.
pub struct TurnBuilder<Item = Envelope> {
    compressor: BoundedCompressor,
    raw_bytes: usize,
    write_count: usize,
    item: PhantomData<Item>,
}

impl<Item: Serialize> TurnBuilder<Item> {
    /// The result exceeds `max_bytes` by at most its last write.
    pub fn new(max_bytes: u32) -> Self {
        Self { compressor: BoundedCompressor::new(max_bytes as usize), raw_bytes: 0, write_count: 0, item: PhantomData }
    }

    pub fn is_full(&self) -> bool {
        self.compressor.is_full() || self.raw_bytes >= MAX_TURN_RAW_BYTES || self.write_count >= MAX_TURN_WRITE_COUNT
    }

    pub fn push_write(&mut self, write: &Item) {
        let encoded = postcard::to_stdvec(write).expect("postcard supports writes");
        self.compressor.push_bytes(&encoded);
        self.raw_bytes += encoded.len();
        self.write_count += 1;
    }

    pub fn finish(self) -> CompressedWrites<Item> {
        CompressedWrites(self.compressor.finish().into(), PhantomData)
    }
}
