//! The columnar layout of a block.

use serde::{Deserialize, Serialize};

use super::columns::{ColumnCost, ColumnId};
use super::decoder::Decoder;
use super::encoder::Encoder;
use super::planner::Planner;
use super::schema::BlockColumn;
use super::{FORMAT, Layout, MAX_BLOCK_RAW_SIZE, get_raw_size};
use crate::compression::{compress, decompress};
use crate::entry::LogEntry;
use crate::versioned::DecodeError;

#[derive(Serialize, Deserialize)]
pub struct ColumnarBlock<'a> {
    entry_count: usize,
    raw_size: usize,
    cell_stream: &'a [u8],
    compressed_raw_stream: &'a [u8],
}

pub fn encode(entries: &[LogEntry]) -> Vec<u8> {
    let mut encoder = Encoder::default();
    encoder.encode_entries(entries);
    FORMAT.encode(&Layout::Columns(ColumnarBlock {
        entry_count: entries.len(),
        raw_size: entries.iter().map(get_raw_size).sum(),
        cell_stream: &encode_cells(&encoder, None),
        compressed_raw_stream: &compress(&encoder.raw_stream),
    }))
}

fn encode_cells(encoder: &Encoder, costs: Option<&mut [ColumnCost]>) -> Vec<u8> {
    let planner = Planner::new(&encoder.cells, BlockColumn::ENTRY_METADATA.map(ColumnId::from));
    encoder.cells.encode(|column| planner.choose_plan(column), costs)
}

impl ColumnarBlock<'_> {
    pub fn decode(&self) -> Result<Vec<LogEntry>, DecodeError> {
        if self.raw_size > MAX_BLOCK_RAW_SIZE {
            return Err(
                FORMAT.report_corruption(format_args!("raw size {} exceeds {MAX_BLOCK_RAW_SIZE}", self.raw_size))
            );
        }
        let raw_stream =
            decompress(self.compressed_raw_stream, self.raw_size).map_err(|error| FORMAT.report_corruption(error))?;
        let entries = Decoder::new(self.cell_stream, &raw_stream, self.raw_size).decode_entries(self.entry_count);
        entries.ok_or_else(|| FORMAT.report_corruption("its cells do not describe entries of the declared size"))
    }
}

/// What one column contributes to a block.
pub struct ColumnReport {
    pub path: String,
    pub name: String,
    pub cell_count: usize,
    pub bytes: f64,
    /// How the column is predicted.
    pub plan: String,
}

/// Encodes `entries` in the columnar layout, and returns the cost of each column.
pub fn report_columns(entries: &[LogEntry]) -> Vec<ColumnReport> {
    let mut encoder = Encoder::default();
    encoder.encode_entries(entries);
    let labels = encoder.label_columns();
    let mut costs = vec![ColumnCost::default(); labels.len()];
    encode_cells(&encoder, Some(&mut costs));

    let get_label = |column: ColumnId| format!("{}:{}", labels[column.to_index()].0, labels[column.to_index()].1);
    let columns = costs.into_iter().zip(labels.iter().cloned()).filter_map(|(cost, (path, name))| {
        let plan = cost.plan?.describe(&get_label);
        Some(ColumnReport { path, name, cell_count: cost.cell_count, bytes: cost.bits / 8.0, plan })
    });
    let bytes = compress(&encoder.raw_stream).len() as f64;
    let raw =
        ColumnReport { path: "(block)".into(), name: "RawStream".into(), cell_count: 0, bytes, plan: "zstd".into() };
    columns.chain([raw]).collect()
}
