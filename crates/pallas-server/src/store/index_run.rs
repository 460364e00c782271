//! A sorted run of the candidates that a segment contributes to a secondary index.

use std::sync::Arc;

use pallas_wire::index::IndexCursor;
use pallas_wire::query::SortOrder;

use super::error::Result;
use super::file_name::FileName;
use super::files::FileSet;
use super::page_file::PageFile;
use super::page_writer::PageFileWriter;
use super::rows::Rows;
use super::table::{Row, Table};

impl Row for IndexCursor {
    type Key = Self;

    fn get_key(&self) -> Self {
        self.clone()
    }

    fn compare_key(&self, key: &Self) -> std::cmp::Ordering {
        self.cmp(key)
    }
}

pub(super) struct IndexRun {
    pub file: Arc<PageFile>,
    table: Table<IndexCursor>,
}

impl IndexRun {
    pub fn open(files: &FileSet, name: FileName) -> Result<Self> {
        let file = files.get_handle(name);
        Ok(Self { table: file.read_root()?, file })
    }

    pub fn create(files: &FileSet, name: FileName, mut candidates: Vec<IndexCursor>) -> Result<Self> {
        // The candidates of each block are already in order, which the stable sort exploits.
        candidates.sort();
        candidates.dedup();
        let mut writer = PageFileWriter::new(files, name);
        let table = Table::write_rows(&mut writer, &candidates);
        Ok(Self { file: writer.finish(&table)?, table })
    }

    pub fn scan_rows<'a>(&self, start: IndexCursor, order: SortOrder) -> Rows<'a, IndexCursor> {
        match order {
            SortOrder::Ascending => self.table.scan_forward(self.file.clone(), start),
            SortOrder::Descending => self.table.scan_backward(self.file.clone(), start),
        }
    }
}
