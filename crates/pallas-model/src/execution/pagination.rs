//! Cuts a scan into a page of bounded size and cost.

use pallas_codec::entry::LogEntry;
use pallas_wire::query::{Conflict, MAX_PAGE_BYTES, MAX_PAGE_ITEMS, Page, Record, RecordUpdate};

use super::QuerySource;

/// How many rows one query may examine without adding them to its page.
const MAX_SKIPPED_ROWS: usize = 10_000;

/// The limit of one query on [`QuerySource::get_decoded_bytes`]. Decoding this size takes about a second.
const MAX_DECODED_BYTES: u64 = 256 << 20;

pub(super) trait PageItem {
    fn get_size(&self) -> usize;
}

impl PageItem for Record {
    fn get_size(&self) -> usize {
        self.id.len() + self.value.len()
    }
}

impl PageItem for LogEntry {
    fn get_size(&self) -> usize {
        pallas_codec::block::get_raw_size(self)
    }
}

impl PageItem for RecordUpdate {
    fn get_size(&self) -> usize {
        match self {
            Self::Changed(record) => record.get_size(),
            Self::Deleted { id } => id.len(),
        }
    }
}

impl PageItem for Conflict {
    fn get_size(&self) -> usize {
        self.entry.get_size() + self.previous.as_ref().map_or(0, Record::get_size)
    }
}

impl PageItem for String {
    fn get_size(&self) -> usize {
        self.len()
    }
}

/// `resolve_row` returns a row's cursor, and its item if the row belongs in the result.
///
/// A full page is followed by a look-ahead for one more item, so that the last page has no `next`.
pub(super) fn collect_page<Row, Item: PageItem, Cursor, E>(
    source: &(impl QuerySource + ?Sized),
    rows: impl Iterator<Item = Result<Row, E>>,
    limit: u32,
    mut resolve_row: impl FnMut(Row) -> Result<(Cursor, Option<Item>), E>,
) -> Result<Page<Item, Cursor>, E> {
    let limit = limit.clamp(1, MAX_PAGE_ITEMS) as usize;
    let mut page = Page { items: Vec::new(), next: None };
    let (mut page_bytes, mut skipped_count) = (0, 0);
    let decoded_bytes_limit = source.get_decoded_bytes() + MAX_DECODED_BYTES;
    for row in rows {
        if skipped_count == MAX_SKIPPED_ROWS
            || (page.next.is_some() && source.get_decoded_bytes() > decoded_bytes_limit)
        {
            return Ok(page);
        }
        let (cursor, item) = resolve_row(row?)?;
        match item {
            Some(_) if page.items.len() == limit || page_bytes >= MAX_PAGE_BYTES => return Ok(page),
            Some(item) => {
                page_bytes += item.get_size();
                page.items.push(item);
            }
            None => skipped_count += 1,
        }
        page.next = Some(cursor);
    }
    Ok(Page { next: None, ..page })
}
