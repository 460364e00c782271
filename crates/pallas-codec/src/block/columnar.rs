//! The columnar layout of a block: one or more sections, each coded by itself.

use serde::{Deserialize, Serialize};

use super::columns::{ColumnCost, ColumnId};
use super::decoder::{Decoder, MAX_TEXT_EXPANSION};
use super::dictionary::language::WordStream;
use super::encoder::Encoder;
use super::{Dictionary, split_blocks, sum_raw_size};
use crate::compression::{compress, decompress};
use crate::entry::LogEntry;

#[derive(Serialize, Deserialize)]
pub struct Section {
    entry_count: usize,
    pub raw_size: usize,
    pub cell_stream: bytes::Bytes,
    word_streams: Vec<WordStream>,
    compressed_raw_stream: bytes::Bytes,
}

impl Section {
    pub fn encode(encoder: Encoder, entries: &[LogEntry], costs: Option<&mut [ColumnCost]>) -> Self {
        Self {
            entry_count: entries.len(),
            raw_size: sum_raw_size(entries),
            cell_stream: encoder.encode_cells(costs).into(),
            word_streams: encoder.encode_word_streams(),
            compressed_raw_stream: compress(&encoder.raw_stream).into(),
        }
    }

    /// Appends the section's entries. Returns `None` if it is corrupt. The caller bounds `raw_size`.
    pub fn decode(&self, dictionary: &Dictionary, visit_entry: &mut dyn FnMut(LogEntry)) -> Option<()> {
        let raw_stream = decompress(&self.compressed_raw_stream, self.raw_size).ok()?;
        let class_texts = dictionary.language.decode_streams(&self.word_streams, MAX_TEXT_EXPANSION * self.raw_size)?;
        Decoder::new(dictionary, self, &raw_stream, &class_texts).decode_entries(self.entry_count, visit_entry)
    }
}

/// Turns `entries` into cells, and passes each section to `finish_section`. Dense data, which has more cells than the
/// encoder may hold, takes several sections.
pub fn for_each_section(
    dictionary: &Dictionary,
    mut entries: &[LogEntry],
    mut finish_section: impl FnMut(Encoder, &[LogEntry]),
) {
    let mut section_size = usize::MAX;
    while let Some(section) = split_blocks(entries, section_size).next() {
        let mut encoder = Encoder::new(dictionary);
        let encoded_count = encoder.encode_entries(section);
        if encoded_count == section.len() {
            finish_section(encoder, section);
            entries = &entries[encoded_count..];
        } else {
            section_size = sum_raw_size(&section[..encoded_count]) / 8 * 7;
        }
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

impl Dictionary {
    /// Encodes `entries` in the columnar layout, and returns the cost of each column.
    pub fn report_columns(&self, entries: &[LogEntry]) -> Vec<ColumnReport> {
        let mut reports = Vec::new();
        for_each_section(self, entries, |encoder, entries| reports.extend(report_section(encoder, entries)));
        reports
    }
}

fn report_section(encoder: Encoder, entries: &[LogEntry]) -> Vec<ColumnReport> {
    let labels = encoder.label_columns();
    let mut costs = vec![ColumnCost::default(); labels.len()];
    let section = Section::encode(encoder, entries, Some(&mut costs));

    let get_label = |column: ColumnId| format!("{}:{}", labels[column.to_index()].0, labels[column.to_index()].1);
    let columns = costs.into_iter().zip(labels.iter().cloned()).filter_map(|(cost, (path, name))| {
        let plan = cost.plan?.describe(&get_label);
        Some(ColumnReport { path, name, cell_count: cost.cell_count, bytes: cost.bits / 8.0, plan })
    });
    let word_size = section.word_streams.iter().map(|stream| stream.encoded.len()).sum();
    let streams = [("RawStream", section.compressed_raw_stream.len(), "zstd"), ("WordStreams", word_size, "static")];
    let streams = streams.map(|(name, size, plan)| ColumnReport {
        path: "(block)".into(),
        name: name.into(),
        cell_count: 0,
        bytes: size as f64,
        plan: plan.into(),
    });
    columns.chain(streams).collect()
}
