//! Turns cells back into log entries. Each file mirrors the encoder's file of the same name.
//!
//! A function returns `None` if the block is corrupt. Everything that is decoded counts against the block's
//! declared raw size, which therefore bounds memory and time.

mod containers;
mod records;
mod scalars;
mod values;

use std::sync::Arc;

use super::columns::{CellReader, ColumnId};
use super::schema::{PathColumn, PathId, Schema};
use crate::entry::ProducerId;

/// Byte strings in one allocation.
struct TextList {
    bytes: Vec<u8>,
    /// The start of each item, and the end of the last.
    offsets: Vec<u32>,
}

impl Default for TextList {
    fn default() -> Self {
        Self { bytes: Vec::new(), offsets: vec![0] }
    }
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
        let end = self.bytes.len().try_into().ok().filter(|_| self.get_pending_length() > 0)?;
        self.offsets.push(end);
        Some(())
    }
}

pub struct Decoder<'a> {
    cells: CellReader<'a>,
    raw_stream: &'a [u8],
    /// What is left of the declared raw size after the entries that are complete.
    remaining_size: usize,
    schema: Schema,
    collections: Vec<(String, PathId)>,
    authors: Vec<(ProducerId, Arc<str>)>,
    styles: TextList,
    templates: TextList,
    words: TextList,
    uuids: Vec<u128>,
    record_id: Vec<u8>,
}

impl<'a> Decoder<'a> {
    pub fn new(cell_stream: &'a [u8], raw_stream: &'a [u8], raw_size: usize) -> Self {
        let mut cells = CellReader::new(cell_stream);
        Self {
            schema: Schema::new(&mut cells),
            cells,
            raw_stream,
            remaining_size: raw_size,
            collections: Vec::new(),
            authors: Vec::new(),
            styles: TextList::default(),
            templates: TextList::default(),
            words: TextList::default(),
            uuids: Vec::new(),
            record_id: Vec::new(),
        }
    }

    #[inline]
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
