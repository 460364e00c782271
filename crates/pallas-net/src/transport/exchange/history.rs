//! Compresses each message against the recent messages of its connection, in both directions.
//!
//! A device's records resemble each other, and it often reads what it has just written. Unlike a dictionary for the whole
//! site, this history needs no transfer and shows a device nothing that its role may not read.

use std::collections::VecDeque;

use bytes::Bytes;
use pallas_codec::compression::{compress_with_prefix, decompress_with_prefix};
use serde::{Deserialize, Serialize};

use super::queue::MAX_QUEUED_BYTES;

/// How much of each direction precedes a message. It is part of the protocol.
const PREFIX_BYTES: u64 = 32 << 10;
/// Bounds the sent bytes that are kept for a delayed message of the peer. Beyond it, that message ends the connection.
const MAX_RETAINED_BYTES: u64 = 4 << 20;
const MIN_COMPRESSED_BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
enum Encoding {
    Plain,
    /// `peer_offset` is the length of the receiver's stream that the sender had seen.
    Compressed {
        peer_offset: u64,
    },
}

/// The end of the concatenation of one direction's compressed messages.
#[derive(Default)]
struct Stream {
    start_offset: u64,
    bytes: Vec<u8>,
}

impl Stream {
    fn get_end_offset(&self) -> u64 {
        self.start_offset + self.bytes.len() as u64
    }

    fn get_prefix(&self, end_offset: u64) -> Option<&[u8]> {
        let to_index = |offset: u64| usize::try_from(offset.checked_sub(self.start_offset)?).ok();
        self.bytes.get(to_index(end_offset.saturating_sub(PREFIX_BYTES))?..to_index(end_offset)?)
    }

    fn get_last_prefix(&self) -> &[u8] {
        &self.bytes[self.bytes.len().saturating_sub(PREFIX_BYTES as usize)..]
    }

    /// Keeps the prefixes that end at `min_end_offset` or later.
    fn discard_prefixes(&mut self, min_end_offset: u64) {
        let count = min_end_offset.saturating_sub(PREFIX_BYTES + self.start_offset);
        self.bytes.drain(..count as usize);
        self.start_offset += count;
    }
}

#[derive(Default)]
pub struct History {
    sent: Stream,
    received: Stream,
    /// For each message that the peer may lack, the channel's segment count and the stream's offset at its end.
    sent_ends: VecDeque<(u64, u64)>,
}

impl History {
    /// The peer must decode compressible messages in order.
    pub fn encode_message(&mut self, message: &[u8], is_compressible: bool) -> Bytes {
        let add_header = |encoding: Encoding, body: &[u8]| {
            [&postcard::to_stdvec(&encoding).expect("postcard supports the header"), body].concat().into()
        };
        if !is_compressible || message.len() < MIN_COMPRESSED_BYTES {
            return add_header(Encoding::Plain, message);
        }
        let compressed = compress_with_prefix(message, &[self.received.get_last_prefix(), self.sent.get_last_prefix()]);
        self.sent.bytes.extend_from_slice(message);
        self.sent.discard_prefixes(self.sent.get_end_offset().saturating_sub(MAX_RETAINED_BYTES));
        add_header(Encoding::Compressed { peer_offset: self.received.get_end_offset() }, &compressed)
    }

    /// Records that the messages so far take `segment_count` segments.
    pub fn record_sent(&mut self, segment_count: u64) {
        if self.sent_ends.back().is_none_or(|&(_, offset)| offset < self.sent.get_end_offset()) {
            self.sent_ends.push_back((segment_count, self.sent.get_end_offset()));
        }
    }

    /// Records that the peer had received `segment_count` segments before it encoded any undecoded message.
    pub fn record_stable(&mut self, segment_count: u64) {
        while let Some((_, offset)) = self.sent_ends.pop_front_if(|(count, _)| *count <= segment_count) {
            self.sent.discard_prefixes(offset);
        }
    }

    /// Returns `None` if `encoded` is corrupt.
    pub fn decode_message(&mut self, encoded: &[u8]) -> Option<Bytes> {
        let (encoding, body) = postcard::take_from_bytes(encoded).ok()?;
        let Encoding::Compressed { peer_offset } = encoding else { return Some(Bytes::copy_from_slice(body)) };
        let prefix = [self.sent.get_prefix(peer_offset)?, self.received.get_last_prefix()];
        let message = decompress_with_prefix(body, &prefix, MAX_QUEUED_BYTES).ok()?;
        self.received.bytes.extend_from_slice(&message);
        self.received.discard_prefixes(self.received.get_end_offset());
        Some(message.into())
    }
}
