//! The formats that `pallas export` writes, each with its inverse for `pallas import`, and the scans that feed them.

pub mod line;
pub mod output;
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
    /// Goes by the last extension, which `.gz` or `.zst` may follow.
    pub fn from_path(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_str()?.to_ascii_lowercase();
        let name = name.strip_suffix(".gz").or(name.strip_suffix(".zst")).unwrap_or(&name);
        match name.rsplit_once('.')?.1 {
            "ndjson" | "jsonl" | "json" => Some(Self::Ndjson),
            "csv" | "tsv" => Some(Self::Csv),
            _ => None,
        }
    }
}
