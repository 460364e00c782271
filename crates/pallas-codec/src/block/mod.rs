//! The segment format: a block holds log entries, compressed without loss. docs/formats/segment.md describes it.
//!
//! | Module | Job |
//! |---|---|
//! | `document`, `text` | the structure of JSON text and of its scalars |
//! | `encoder`, `decoder`, `schema`, `timeline` | entries to and from integer cells in columns |
//! | `planner` | chooses how each column is predicted |
//! | `columns`, `entropy` | cells to and from bits |

mod columnar;
mod columns;
mod decoder;
mod document;
mod encoder;
mod entropy;
mod planner;
mod schema;
mod text;
mod timeline;

use serde::{Deserialize, Serialize};

pub use self::columnar::{ColumnReport, report_columns};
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

#[derive(Serialize, Deserialize)]
enum Layout<'a> {
    /// The entries in postcard, compressed with zstd.
    Rows(&'a [u8]),
    Columns(columnar::ColumnarBlock<'a>),
}

/// Returns how much `entry` counts toward the raw size of a block.
pub fn get_raw_size(entry: &LogEntry) -> usize {
    ENTRY_OVERHEAD + entry.device.len() + entry.key.collection.len() + entry.key.id.len() + entry.value.len()
}

/// Encodes `entries`. Any order is preserved, but the order by key and position compresses best.
pub fn encode_block(entries: &[LogEntry]) -> Vec<u8> {
    encode_rows(entries)
}

/// Encodes `entries` in the row layout.
pub fn encode_rows(entries: &[LogEntry]) -> Vec<u8> {
    FORMAT.encode(&Layout::Rows(&compress(&postcard::to_stdvec(entries).expect("postcard supports log entries"))))
}

/// Encodes `entries` in both layouts, and returns the smaller block.
pub fn encode_smallest(entries: &[LogEntry]) -> Vec<u8> {
    std::cmp::min_by_key(encode_rows(entries), columnar::encode(entries), Vec::len)
}

/// Decodes a block of either layout.
pub fn decode_block(block: &[u8]) -> Result<Vec<LogEntry>, DecodeError> {
    match FORMAT.decode(block)? {
        Layout::Rows(compressed) => {
            let rows = decompress(compressed, MAX_BLOCK_RAW_SIZE).map_err(|error| FORMAT.report_corruption(error))?;
            postcard::from_bytes(&rows).map_err(|error| FORMAT.report_corruption(error))
        }
        Layout::Columns(block) => block.decode(),
    }
}
