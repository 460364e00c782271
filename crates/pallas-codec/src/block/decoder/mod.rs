//! Turns cells back into log entries. Each file mirrors the encoder's file of the same name.
//!
//! A function returns `None` if the block is corrupt. Everything that is decoded counts against the block's
//! declared raw size, which therefore bounds memory and time.

mod containers;
mod records;
mod scalars;
mod values;
mod words;

use super::columnar::Section;
use super::columns::{CellReader, ColumnId};
use super::dictionary::{Author, Dictionary, Point};
use super::schema::{PathColumn, PathId, Schema};

/// The templates, words or styles of a section take at most this many times its raw size. A placeholder takes 4 bytes
/// for a field of 1 or more.
pub const MAX_TEXT_EXPANSION: usize = 8;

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
    /// The unread text of each word stream.
    class_texts: Vec<&'a [u8]>,
    raw_stream: &'a [u8],
    /// What is left of the declared raw size after the entries that are complete.
    remaining_size: usize,
    schema: Schema,
    collections: Vec<(String, PathId)>,
    authors: Vec<Author>,
    /// By author index.
    sequence_curves: Vec<&'a [Point]>,
    styles: TextList,
    templates: TextList,
    words: TextList,
    identifiers: Vec<u128>,
    record_id: Vec<u8>,
}

impl<'a> Decoder<'a> {
    pub fn new(
        dictionary: &'a Dictionary,
        section: &'a Section,
        raw_stream: &'a [u8],
        class_texts: &'a [Vec<u8>],
    ) -> Self {
        let mut cells = CellReader::new(&section.cell_stream);
        let create_list =
            || TextList { bytes: Vec::new(), offsets: vec![0], max_size: MAX_TEXT_EXPANSION * section.raw_size };
        Self {
            schema: Schema::new(&mut cells),
            cells,
            raw_stream,
            remaining_size: section.raw_size,
            dictionary,
            class_texts: class_texts.iter().map(Vec::as_slice).collect(),
            sequence_curves: Vec::new(),
            collections: Vec::new(),
            authors: Vec::new(),
            styles: create_list(),
            templates: create_list(),
            words: create_list(),
            identifiers: Vec::new(),
            record_id: Vec::new(),
        }
    }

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
