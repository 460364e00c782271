//! The segment format: a block holds log entries, compressed without loss.

use crate::compression::{compress, decompress};
use crate::entry::LogEntry;
use crate::versioned::{DecodeError, Format};

const FORMAT: Format = Format::new("segment block", 1);

/// Close a block once the sum of [`get_raw_size`] over its entries reaches this size.
pub const TARGET_BLOCK_RAW_SIZE: usize = 32 << 20;
/// The limit on the sum of [`get_raw_size`] over a block's entries. It bounds what decoding allocates.
pub const MAX_BLOCK_RAW_SIZE: usize = 128 << 20;

/// The memory that a decoded entry takes beside its strings and value.
const ENTRY_OVERHEAD: usize = 160;

/// Returns how much `entry` counts toward the raw size of a block.
pub fn get_raw_size(entry: &LogEntry) -> usize {
    ENTRY_OVERHEAD + entry.device.len() + entry.key.collection.len() + entry.key.id.len() + entry.value.len()
}

/// Encodes `entries`. Any order is preserved, but the order by key and position compresses best.
pub fn encode_block(entries: &[LogEntry]) -> Vec<u8> {
    let rows = postcard::to_stdvec(entries).expect("postcard supports log entries");
    [&[FORMAT.version, 0][..], &compress(&rows)].concat()
}

/// Decodes the output of [`encode_block`].
pub fn decode_block(block: &[u8]) -> Result<Vec<LogEntry>, DecodeError> {
    let [0, compressed @ ..] = FORMAT.strip_version(block)? else {
        return Err(FORMAT.report_corruption("unknown layout"));
    };
    let rows = decompress(compressed, MAX_BLOCK_RAW_SIZE).map_err(|error| FORMAT.report_corruption(error))?;
    postcard::from_bytes(&rows).map_err(|error| FORMAT.report_corruption(error))
}
