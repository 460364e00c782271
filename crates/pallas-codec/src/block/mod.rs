//! The segment format: a block holds log entries, compressed without loss. docs/formats/segment.md describes it.
//!
//! | Module | Job |
//! |---|---|
//! | `document`, `text` | the structure of JSON text and of its scalars |
//! | `encoder`, `decoder`, `schema`, `positions`, `references`, `timeline` | entries to and from integer cells in columns |
//! | `dictionary`, `training`, `phrases` | what the blocks of a segment share |
//! | `layout`, `stored_dictionary` | the stored forms, in both format versions |
//! | `planner` | chooses how each column is predicted |
//! | `columns`, `entropy` | cells to and from bits |

mod columns;
mod decoder;
mod dictionary;
mod document;
mod encoder;
mod entropy;
mod layout;
mod parallel;
mod phrases;
mod planner;
mod positions;
mod references;
mod report;
mod schema;
mod stored_dictionary;
#[cfg(test)]
mod tests;
mod text;
mod timeline;
mod training;

use bytes::Bytes;

use self::decoder::{Decoder, open_section};
pub use self::dictionary::Dictionary;
use self::encoder::Encoder;
use self::layout::{FORMAT, Layout, Section};
pub use self::phrases::PhraseSet;
pub use self::report::ColumnReport;
pub use self::stored_dictionary::measure_dictionary_tables;
pub use self::training::{DictionaryBuilder, MIN_DICTIONARY_SEGMENT_SIZE, MIN_SECTIONED_SEGMENT_SIZE, TrainingLimits};
use crate::compression::{compress, decompress};
use crate::entry::LogEntry;
use crate::hash::Hash;
use crate::versioned::{Corruption, DecodeError};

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
    FORMAT.encode(&Layout::Rows(compress(&rows.expect("postcard supports log entries")).into()))
}

/// Returns the hash of the encoded dictionary that `block` needs, if it needs one.
pub fn read_dictionary_hash(block: &[u8]) -> Result<Option<Hash>, DecodeError> {
    Ok(match Layout::decode(block)? {
        Layout::Rows(_) => None,
        Layout::Adaptive { dictionary_hash, .. } | Layout::Static { dictionary_hash, .. } => dictionary_hash,
    })
}

/// Returns the sections of `block` in order, if they are small enough for a point read. Each is decoded by
/// [`Dictionary::visit_section`] from its own bytes. A record with many versions may continue in the next section.
pub fn split_sections(block: &[u8]) -> Result<Option<Vec<Bytes>>, DecodeError> {
    let Layout::Static { sections, .. } = Layout::decode(block)? else { return Ok(None) };
    check_total_size(&sections)?;
    Ok(Some(sections.iter().map(|section| FORMAT.encode(section).into()).collect()))
}

/// Returns the block that [`split_sections`] splits into `sections`, which the dictionary `dictionary_hash` has encoded.
pub fn join_sections(dictionary_hash: Hash, sections: &[Bytes]) -> Result<Vec<u8>, DecodeError> {
    let sections = sections.iter().map(|section| FORMAT.decode(section)).collect::<Result<_, _>>()?;
    Ok(FORMAT.encode(&Layout::Static { dictionary_hash: Some(dictionary_hash), sections }))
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
        Encoder::new(self).for_each_section(entries, |encoder, entries| {
            sections.push(encoder.finish_section(entries.len(), sum_raw_size(entries), None));
        });
        FORMAT.encode(&match self.sections.is_static() {
            true => Layout::Static { dictionary_hash: self.hash, sections },
            false => Layout::Adaptive { dictionary_hash: self.hash, sections },
        })
    }

    /// Returns the hash of the encoded dictionary, if it has the models of static sections.
    pub fn get_static_hash(&self) -> Option<Hash> {
        self.hash.filter(|_| self.sections.is_static())
    }

    /// Encodes `entries` as sections of a quarter of the usual size, for [`Self::visit_section`], and returns each with
    /// its number of entries. [`Self::get_static_hash`] must return a hash.
    pub fn encode_small_sections(&self, entries: &[LogEntry]) -> Vec<(usize, Bytes)> {
        let mut sections = Vec::new();
        Encoder::new(self).with_small_sections().for_each_section(entries, |encoder, entries| {
            let section = encoder.finish_section(entries.len(), sum_raw_size(entries), None);
            sections.push((entries.len(), FORMAT.encode(&section).into()));
        });
        sections
    }

    /// Decodes a block that was encoded with this dictionary or with the empty one.
    pub fn decode_block(&self, block: &[u8]) -> Result<Vec<LogEntry>, DecodeError> {
        let mut entries = Vec::new();
        self.visit_entries(block, &mut |entry| entries.push(entry)).map(|()| entries)
    }

    /// As [`Self::decode_block`], but yields each entry as it is decoded. After an error, none of them is valid.
    pub fn visit_entries(&self, block: &[u8], visit_entry: &mut dyn FnMut(LogEntry)) -> Result<(), DecodeError> {
        match Layout::decode(block)? {
            Layout::Rows(compressed) => decode_rows(&compressed).map(|rows| rows.into_iter().for_each(visit_entry)),
            Layout::Adaptive { dictionary_hash, sections } | Layout::Static { dictionary_hash, sections } => {
                let dictionary = if dictionary_hash.is_some() { self } else { &Self::default() };
                if dictionary_hash != dictionary.hash {
                    return Err(FORMAT.report_corruption(Corruption::WrongDictionary));
                }
                check_total_size(&sections)?;
                (sections.iter()).try_for_each(|section| {
                    dictionary.decode_section(section, |decoder| decoder.visit_entries(visit_entry))
                })
            }
        }
    }

    /// Yields the entries of a `section` from [`split_sections`], whose block was encoded with this dictionary.
    pub fn visit_section(&self, section: &[u8], visit_entry: &mut dyn FnMut(LogEntry)) -> Result<(), DecodeError> {
        self.decode_section(&FORMAT.decode(section)?, |decoder| decoder.visit_entries(visit_entry))
    }

    /// As [`Self::visit_section`], but decodes no values and leaves them empty, which is many times faster.
    pub fn visit_section_headers(
        &self,
        section: &[u8],
        visit_header: &mut dyn FnMut(&LogEntry),
    ) -> Result<(), DecodeError> {
        self.decode_section(&FORMAT.decode(section)?, |decoder| decoder.visit_headers(visit_header))
    }

    fn decode_section(&self, section: &Section, decode: impl FnOnce(Decoder) -> Option<()>) -> Result<(), DecodeError> {
        check_raw_size(section.raw_size)?;
        open_section(self, section, decode)
            .ok_or_else(|| FORMAT.report_corruption("its cells do not describe entries of the declared size"))
    }
}

fn check_total_size(sections: &[Section]) -> Result<(), DecodeError> {
    check_raw_size(sections.iter().fold(0, |sum, section| section.raw_size.saturating_add(sum)))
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
