//! The segment format: a block holds log entries, compressed without loss. docs/formats/segment.md describes it.
//!
//! | Module | Job |
//! |---|---|
//! | `document`, `text` | the structure of JSON text and of its scalars |
//! | `encoder`, `decoder`, `schema`, `timeline` | entries to and from integer cells in columns |
//! | `dictionary` | what the blocks of a large segment share |
//! | `planner` | chooses how each column is predicted |
//! | `columns`, `entropy` | cells to and from bits |

mod columnar;
mod columns;
mod decoder;
mod dictionary;
mod document;
mod encoder;
mod entropy;
mod planner;
mod schema;
#[cfg(test)]
mod tests;
mod text;
mod timeline;

use serde::{Deserialize, Serialize};

pub use self::columnar::ColumnReport;
use self::columnar::{Section, for_each_section};
pub use self::dictionary::{Dictionary, DictionaryBuilder, MAX_DICTIONARY_SIZE, MIN_DICTIONARY_SEGMENT_SIZE};
use crate::compression::{compress, decompress};
use crate::entry::LogEntry;
use crate::hash::Hash;
use crate::versioned::{Corruption, DecodeError, Format};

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
    Columns {
        dictionary_hash: Option<Hash>,
        sections: Vec<Section>,
    },
}

/// Returns how much `entry` counts toward the raw size of a block.
pub fn get_raw_size(entry: &LogEntry) -> usize {
    ENTRY_OVERHEAD + entry.device.len() + entry.key.collection.len() + entry.key.id.len() + entry.value.len()
}

fn sum_raw_size(entries: &[LogEntry]) -> usize {
    entries.iter().map(get_raw_size).sum()
}

/// Splits `entries` into runs that each end with the entry at which their raw size reaches `block_size`.
pub fn split_blocks(entries: &[LogEntry], block_size: usize) -> impl Iterator<Item = &[LogEntry]> {
    let mut raw_size = 0;
    entries.split_inclusive(move |entry| {
        raw_size = if raw_size >= block_size { 0 } else { raw_size } + get_raw_size(entry);
        raw_size >= block_size
    })
}

/// Encodes `entries` in the row layout, which any dictionary decodes.
pub fn encode_rows(entries: &[LogEntry]) -> Vec<u8> {
    let rows = postcard::to_io(entries, Vec::with_capacity(sum_raw_size(entries)));
    FORMAT.encode(&Layout::Rows(&compress(&rows.expect("postcard supports log entries"))))
}

/// Returns the hash of the encoded dictionary that `block` needs, if it needs one.
pub fn read_dictionary_hash(block: &[u8]) -> Result<Option<Hash>, DecodeError> {
    Ok(match FORMAT.decode(block)? {
        Layout::Rows(_) => None,
        Layout::Columns { dictionary_hash, .. } => dictionary_hash,
    })
}

impl Dictionary {
    /// Encodes `entries` in the smaller of the two layouts. Any order is preserved, but the order by key and position
    /// compresses best. Their raw size must not exceed [`MAX_BLOCK_RAW_SIZE`].
    pub fn encode_block(&self, entries: &[LogEntry]) -> Vec<u8> {
        let columns = self.encode_columns(entries);
        // A quarter of the rows is usually larger already, which spares compressing all of them.
        match columns.len() < encode_rows(&entries[..entries.len() / 4]).len() {
            true => columns,
            false => std::cmp::min_by_key(encode_rows(entries), columns, Vec::len),
        }
    }

    fn encode_columns(&self, entries: &[LogEntry]) -> Vec<u8> {
        let mut sections = Vec::new();
        for_each_section(self, entries, |encoder, entries| sections.push(Section::encode(encoder, entries, None)));
        FORMAT.encode(&Layout::Columns { dictionary_hash: self.hash, sections })
    }

    /// Decodes a block that was encoded with this dictionary or with the empty one.
    pub fn decode_block(&self, block: &[u8]) -> Result<Vec<LogEntry>, DecodeError> {
        let mut entries = Vec::new();
        self.visit_entries(block, &mut |entry| entries.push(entry)).map(|()| entries)
    }

    /// As [`Self::decode_block`], but yields each entry as it is decoded. After an error, none of them is valid.
    pub fn visit_entries(&self, block: &[u8], visit_entry: &mut dyn FnMut(LogEntry)) -> Result<(), DecodeError> {
        match FORMAT.decode(block)? {
            Layout::Rows(compressed) => decode_rows(compressed).map(|rows| rows.into_iter().for_each(visit_entry)),
            Layout::Columns { dictionary_hash: None, sections } => {
                Self::default().decode_sections(&sections, visit_entry)
            }
            Layout::Columns { dictionary_hash, sections } if dictionary_hash == self.hash => {
                self.decode_sections(&sections, visit_entry)
            }
            Layout::Columns { .. } => Err(FORMAT.report_corruption(Corruption::WrongDictionary)),
        }
    }

    fn decode_sections(&self, sections: &[Section], visit_entry: &mut dyn FnMut(LogEntry)) -> Result<(), DecodeError> {
        check_raw_size(sections.iter().fold(0, |sum, section| section.raw_size.saturating_add(sum)))?;
        match sections.iter().try_for_each(|section| section.decode(self, visit_entry)) {
            Some(()) => Ok(()),
            None => Err(FORMAT.report_corruption("its cells do not describe entries of the declared size")),
        }
    }
}

fn decode_rows(compressed: &[u8]) -> Result<Vec<LogEntry>, DecodeError> {
    let rows = decompress(compressed, MAX_BLOCK_RAW_SIZE).map_err(|error| FORMAT.report_corruption(error))?;
    let entry_count: usize = postcard::from_bytes(&rows).map_err(|error| FORMAT.report_corruption(error))?;
    check_raw_size(entry_count.saturating_mul(ENTRY_OVERHEAD))?;
    postcard::from_bytes(&rows).map_err(|error| FORMAT.report_corruption(error))
}

fn check_raw_size(raw_size: usize) -> Result<(), DecodeError> {
    match raw_size {
        ..=MAX_BLOCK_RAW_SIZE => Ok(()),
        _ => Err(FORMAT.report_corruption(Corruption::TooLarge { size: raw_size, max_size: MAX_BLOCK_RAW_SIZE })),
    }
}
