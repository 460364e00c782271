//! Turns cells back into log entries. Each file mirrors the encoder's file of the same name.
//!
//! A function returns `None` if the block is corrupt. Everything that is decoded counts against the block's
//! declared raw size, which therefore bounds memory and time.

mod containers;
mod records;
mod scalars;
mod values;
mod words;

use super::columns::{CellCoder, CellReader, ColumnId};
use super::dictionary::{Author, Dictionary, Point};
use super::entropy::RangeDecoder;
use super::layout::Section;
use super::references::IdentifierContext;
use super::schema::{BlockColumn, PathColumn, PathId, ScalarKind, Schema};
use crate::compression::decompress;

/// The templates, words or styles of a section take at most this many times its raw size. A placeholder takes 4 bytes
/// for a field of 1 or more.
const MAX_TEXT_EXPANSION: usize = 8;

/// Byte strings in one allocation.
struct TextList {
    bytes: Vec<u8>,
    /// The start of each item, and the end of the last.
    offsets: Vec<u32>,
    max_size: usize,
}

impl TextList {
    #[inline]
    fn get_item_count(&self) -> usize {
        self.offsets.len() - 1
    }

    #[inline]
    fn get_range(&self, index: usize) -> Option<std::ops::Range<usize>> {
        let &[start, end] = self.offsets.get(index..)?.first_chunk()?;
        Some(start as usize..end as usize)
    }

    /// Returns the number of bytes appended since the last item.
    #[inline]
    fn get_pending_length(&self) -> usize {
        self.bytes.len() - self.offsets[self.get_item_count()] as usize
    }

    /// Makes the pending bytes an item. There must be some, so that every word advances its template.
    fn finish_item(&mut self) -> Option<()> {
        let is_valid = self.get_pending_length() > 0 && self.bytes.len() <= self.max_size;
        is_valid.then(|| self.offsets.push(self.bytes.len() as u32))
    }
}

pub struct Decoder<'a> {
    dictionary: &'a Dictionary,
    cells: CellReader<'a>,
    word_stream: RangeDecoder<'a>,
    raw_stream: &'a [u8],
    version_1: Option<Version1State<'a>>,
    entry_count: usize,
    /// What is left of the declared raw size after the entries that are complete.
    remaining_size: usize,
    schema: Schema,
    shared_authors: &'a [Author],
    /// These lists hold the items that the dictionary lacks.
    collections: Vec<String>,
    collection_paths: Vec<PathId>,
    authors: Vec<Author>,
    styles: TextList,
    templates: TextList,
    words: TextList,
    identifiers: Vec<u128>,
    record_id: Vec<u8>,
    identifier_context: IdentifierContext,
}

/// What only a section of format version 1 needs.
struct Version1State<'a> {
    /// The unread text of each word stream.
    class_texts: Vec<&'a [u8]>,
    /// By author index.
    sequence_curves: Vec<&'a [Point]>,
}

/// Calls `decode` with a decoder at the start of `section`. The caller bounds the section's raw size.
pub fn open_section<T>(
    dictionary: &Dictionary,
    section: &Section,
    decode: impl FnOnce(Decoder) -> Option<T>,
) -> Option<T> {
    let max_size = MAX_TEXT_EXPANSION * section.raw_size;
    let raw_stream = match &section.compressed_raw_stream[..] {
        [] => Vec::new(),
        compressed => decompress(compressed, section.raw_size).ok()?,
    };
    let class_texts =
        dictionary.language.decode_streams(section.version_1_streams.as_deref().unwrap_or_default(), max_size)?;
    let version_1 = section.version_1_streams.as_ref().map(|_| Version1State {
        class_texts: class_texts.iter().map(Vec::as_slice).collect(),
        sequence_curves: Vec::new(),
    });
    let mut cells = CellReader::new(&section.cell_stream, dictionary.sections.get_models());
    let (schema, shared_authors) = match version_1 {
        None => (dictionary.begin_section(&mut cells), &dictionary.authors[..]),
        Some(_) if dictionary.sections.is_static() => return None,
        Some(_) => {
            cells.observe(BlockColumn::KindCount, <ScalarKind as strum::EnumCount>::COUNT as i64);
            (Schema::new_for_version_1(&mut cells), &[][..])
        }
    };
    let create_list = || TextList { bytes: Vec::new(), offsets: vec![0], max_size };
    decode(Decoder {
        dictionary,
        cells,
        word_stream: RangeDecoder::new(&section.word_stream),
        raw_stream: &raw_stream,
        version_1,
        entry_count: section.entry_count,
        remaining_size: section.raw_size,
        schema,
        shared_authors,
        collections: Vec::new(),
        collection_paths: Vec::new(),
        authors: Vec::new(),
        styles: create_list(),
        templates: create_list(),
        words: create_list(),
        identifiers: Vec::new(),
        record_id: Vec::new(),
        identifier_context: IdentifierContext::default(),
    })
}

impl Decoder<'_> {
    #[inline(always)]
    fn read_count(&mut self, path: PathId, column: PathColumn) -> usize {
        self.cells.read_usize(self.get_column(path, column))
    }

    #[inline]
    fn get_column(&self, path: PathId, column: PathColumn) -> ColumnId {
        self.schema.get_column(path, column)
    }

    #[inline]
    fn check_size(&self, size: usize) -> Option<()> {
        (size <= self.remaining_size).then_some(())
    }

    fn consume_size(&mut self, size: usize) -> Option<()> {
        self.remaining_size = self.remaining_size.checked_sub(size)?;
        Some(())
    }
}
