//! What each column contributes to a block, for tuning.

use super::columns::{ColumnCost, ColumnId};
use super::encoder::Encoder;
use super::{Dictionary, sum_raw_size};
use crate::entry::LogEntry;

pub struct ColumnReport {
    pub path: String,
    pub name: String,
    pub cell_count: usize,
    pub bytes: f64,
    /// How the column is predicted.
    pub plan: String,
}

impl Dictionary {
    /// Encodes `entries` in columns, and returns the cost of each column and of the other streams.
    pub fn report_columns(&self, entries: &[LogEntry]) -> Vec<ColumnReport> {
        let (mut reports, mut costs, mut encoder) = (Vec::new(), Vec::new(), Encoder::new(self));
        encoder.for_each_section(entries, |encoder, entries| {
            costs.resize(encoder.schema.get_column_keys().len(), ColumnCost::default());
            let section = encoder.finish_section(entries.len(), sum_raw_size(entries), Some(&mut costs));
            let streams = [("RawStream", section.compressed_raw_stream), ("WordStream", section.word_stream)];
            reports.extend(streams.map(|(name, stream)| ColumnReport {
                path: "(block)".into(),
                name: name.into(),
                cell_count: 1,
                bytes: stream.len() as f64,
                plan: "stream".into(),
            }));
            // Static sections share their columns.
            if !self.sections.is_static() {
                reports.extend(label_costs(encoder, std::mem::take(&mut costs)));
            }
        });
        reports.extend(label_costs(&encoder, costs));
        reports
    }
}

fn label_costs(encoder: &Encoder, costs: Vec<ColumnCost>) -> Vec<ColumnReport> {
    let labels = encoder.label_columns();
    let get_label = |column: ColumnId| format!("{}:{}", labels[column.to_index()].0, labels[column.to_index()].1);
    let create_report = |(cost, (path, name)): (ColumnCost, _)| {
        let plan = cost.plan.map_or_else(|| "untrained".to_owned(), |plan| plan.describe(&get_label));
        (cost.cell_count > 0).then_some(ColumnReport {
            path,
            name,
            cell_count: cost.cell_count,
            bytes: cost.bits / 8.0,
            plan,
        })
    };
    costs.into_iter().zip(labels.iter().cloned()).filter_map(create_report).collect()
}
