//! The formats that `pallas export` writes, each with its inverse for `pallas import`, and the scans that feed them.

pub mod line;
pub mod snapshot;
pub mod source;
pub mod table;

use std::path::Path;

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Format {
    /// One JSON object per line
    Ndjson,
    /// A table with a header row
    Csv,
}

impl Format {
    /// Goes by the last known extension, so that a compression suffix may follow it.
    pub fn from_path(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_str()?.to_ascii_lowercase();
        name.split_once('.')?.1.rsplit('.').find_map(|extension| match extension {
            "ndjson" | "jsonl" | "json" => Some(Self::Ndjson),
            "csv" | "tsv" => Some(Self::Csv),
            _ => None,
        })
    }
}
