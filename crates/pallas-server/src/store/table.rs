//! Sorted rows in pages, with a directory of each page's first key.

use std::cmp::Ordering;
use std::ops::Deref;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::error::Result;
use super::page::PageLocation;
use super::page_file::{Caching, PageFile};
use super::page_writer::PageFileWriter;
use super::rows::{Rows, flatten_rows};

/// Bounds the allocations of decoding one page.
pub(super) const MAX_PAGE_ROWS: usize = 256;

pub(super) trait Row: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Key: Ord + Serialize + DeserializeOwned + Send + Sync + 'static;

    fn get_key(&self) -> Self::Key;

    fn compare_key(&self, key: &Self::Key) -> Ordering {
        self.get_key().cmp(key)
    }
}

pub(super) type Directory<R> = Vec<(<R as Row>::Key, PageLocation)>;

/// Turns a page of bytes into its rows and their size in memory.
pub(super) type PageDecoder<R> = Arc<dyn Fn(&[u8]) -> Result<(Vec<R>, u64)> + Send + Sync>;

/// A table within a page file. Its rows have distinct keys.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "")]
pub(super) struct Table<R> {
    directory: PageLocation,
    /// `None` if the pages hold serialized rows.
    #[serde(skip)]
    pub page_decoder: Option<PageDecoder<R>>,
}

impl<R: Row> Table<R> {
    pub fn write_rows(writer: &mut PageFileWriter<'_>, sorted_rows: &[R]) -> Self {
        let directory =
            sorted_rows.chunks(MAX_PAGE_ROWS).map(|rows| (rows[0].get_key(), writer.append_page(rows))).collect();
        Self::write_directory(writer, &directory)
    }

    /// Completes a table whose pages the caller has written.
    pub fn write_directory(writer: &mut PageFileWriter<'_>, directory: &Directory<R>) -> Self {
        Self { directory: writer.append_page(directory), page_decoder: None }
    }

    pub fn load_page(&self, file: &PageFile, page_index: usize) -> Result<Arc<Vec<R>>> {
        self.load_rows(file, self.load_directory(file)?[page_index].1)
    }

    /// Yields the rows whose key is at least `start`, in ascending order.
    pub fn scan_forward<'a>(&self, file: impl Deref<Target = PageFile> + Send + 'a, start: R::Key) -> Rows<'a, R> {
        let table = self.clone();
        flatten_rows(self.load_directory(&file).map(|directory| {
            let first_page = directory.partition_point(|(key, _)| *key <= start).saturating_sub(1);
            (first_page..directory.len()).flat_map(move |page_index| {
                flatten_rows(table.load_rows(&file, directory[page_index].1).map(|rows| {
                    let first_row = rows.partition_point(|row| row.compare_key(&start).is_lt());
                    (first_row..rows.len()).map(move |index| Ok(rows[index].clone()))
                }))
            })
        }))
    }

    /// Yields the rows whose key is at most `end`, in descending order.
    pub fn scan_backward<'a>(&self, file: impl Deref<Target = PageFile> + Send + 'a, end: R::Key) -> Rows<'a, R> {
        let table = self.clone();
        flatten_rows(self.load_directory(&file).map(|directory| {
            (0..directory.partition_point(|(key, _)| *key <= end)).rev().flat_map(move |page_index| {
                flatten_rows(table.load_rows(&file, directory[page_index].1).map(|rows| {
                    let row_count = rows.partition_point(|row| row.compare_key(&end).is_le());
                    (0..row_count).rev().map(move |index| Ok(rows[index].clone()))
                }))
            })
        }))
    }

    /// Yields all rows. It bypasses the caches, so that a merge does not evict the pages of live reads.
    pub fn scan_all<'a>(&'a self, file: &'a PageFile) -> Rows<'a, R> {
        flatten_rows(file.read_page::<Directory<R>>(self.directory).map(|directory| {
            directory.into_iter().flat_map(move |(_, location)| {
                let rows = match &self.page_decoder {
                    Some(decoder) => decode_rows(file, location, decoder).map(|(rows, _)| rows),
                    None => file.read_page(location),
                };
                flatten_rows(rows.map(|rows| rows.into_iter().map(Ok)))
            })
        }))
    }

    fn load_rows(&self, file: &PageFile, location: PageLocation) -> Result<Arc<Vec<R>>> {
        match &self.page_decoder {
            Some(decoder) => file.load_page_with(location, Caching::Rows, || decode_rows(file, location, decoder)),
            None => file.load_page(location, Caching::Rows),
        }
    }

    fn load_directory(&self, file: &PageFile) -> Result<Arc<Directory<R>>> {
        file.load_page(self.directory, Caching::Metadata)
    }
}

fn decode_rows<R>(file: &PageFile, location: PageLocation, decoder: &PageDecoder<R>) -> Result<(Vec<R>, u64)> {
    decoder(&file.read_page::<bytes::Bytes>(location)?)
}
