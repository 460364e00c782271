//! A sorted run of the candidates that a segment contributes to a secondary index.

use std::sync::Arc;

use pallas_codec::hash::Hash;
use pallas_wire::index::IndexCursor;
use pallas_wire::query::SortOrder;

use super::error::Result;
use super::file_name::FileName;
use super::files::FileSet;
use super::index_candidates::measure_row;
use super::page_file::PageFile;
use super::page_writer::PageFileWriter;
use super::remote::OutlineRun;
use super::rows::Rows;
use super::table::{Row, Table};

/// A run is sorted in memory.
const MAX_RUN_BYTES: usize = 64 << 20;

impl Row for IndexCursor {
    type Key = Self;

    fn get_key(&self) -> Self {
        self.clone()
    }

    fn compare_key(&self, key: &Self) -> std::cmp::Ordering {
        self.cmp(key)
    }
}

#[derive(Clone)]
pub(super) enum IndexRun {
    Local { file: Arc<PageFile>, table: Table<IndexCursor> },
    Outlines(Arc<OutlineRun>),
}

/// Writes the candidates of a group of blocks as one run, or as several if they exceed [`MAX_RUN_BYTES`].
///
/// The last run has the group's name and the number of the others, so a group is complete if it opens.
pub(super) struct RunWriter<'a> {
    files: &'a FileSet,
    name: FileName,
    rows: Vec<IndexCursor>,
    row_bytes: usize,
    runs: Vec<IndexRun>,
}

impl<'a> RunWriter<'a> {
    pub fn new(files: &'a FileSet, name: FileName) -> Self {
        Self { files, name, rows: Vec::new(), row_bytes: 0, runs: Vec::new() }
    }

    pub fn push_row(&mut self, row: IndexCursor) -> Result<()> {
        self.row_bytes += measure_row(&row);
        self.rows.push(row);
        if self.row_bytes < MAX_RUN_BYTES { Ok(()) } else { self.write_run(get_part_name(self.name, self.runs.len())) }
    }

    pub fn finish(mut self) -> Result<Vec<IndexRun>> {
        self.write_run(self.name).map(|()| self.runs)
    }

    fn write_run(&mut self, name: FileName) -> Result<()> {
        // The candidates of a prefetched block are already in order, which the stable sort exploits.
        self.rows.sort();
        self.rows.dedup();
        let mut writer = PageFileWriter::new(self.files, name);
        let table = Table::write_rows(&mut writer, &std::mem::take(&mut self.rows));
        self.runs.push(IndexRun::Local { file: writer.finish(&(&table, self.runs.len()))?, table });
        self.row_bytes = 0;
        Ok(())
    }
}

fn get_part_name(group_name: FileName, index: usize) -> FileName {
    FileName { id: Hash::compute(format!("{group_name} part {index}").as_bytes()), ..group_name }
}

impl IndexRun {
    /// Opens all runs that a [`RunWriter`] has written under `name`.
    pub fn open_group(files: &FileSet, name: FileName) -> Result<Vec<Self>> {
        let open_run = |name| -> Result<(Self, usize)> {
            let file = files.get_handle(name);
            let (table, earlier_count) = file.read_root()?;
            Ok((Self::Local { file, table }, earlier_count))
        };
        let (last_run, earlier_count) = open_run(name)?;
        let earlier_runs = (0..earlier_count).map(|index| Ok(open_run(get_part_name(name, index))?.0));
        earlier_runs.chain([Ok(last_run)]).collect()
    }

    pub fn scan_rows<'a>(&self, start: IndexCursor, order: SortOrder) -> Rows<'a, IndexCursor> {
        match (self, order) {
            (Self::Local { file, table }, SortOrder::Ascending) => table.scan_forward(file.clone(), start),
            (Self::Local { file, table }, SortOrder::Descending) => table.scan_backward(file.clone(), start),
            (Self::Outlines(run), _) => run.clone().scan_rows(start, order),
        }
    }

    pub fn is_in_file(&self, name: FileName) -> bool {
        matches!(self, Self::Local { file, .. } if file.name == name)
    }
}
