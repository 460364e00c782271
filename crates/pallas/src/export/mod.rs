//! The formats that `pallas export` writes, each with its inverse for `pallas import`, and the scans that feed them.

pub mod line;
pub mod output;
pub mod part;
pub mod snapshot;
pub mod source;
pub mod table;

use std::path::Path;

use clap::ValueEnum;
use pallas_codec::entry::RecordKey;
use pallas_wire::attachment::{ATTACHMENT_CHUNK_BYTES, Attachment, MAX_ATTACHMENT_BYTES};

/// The extensions of backup copies, unfinished downloads, checksums and signatures, without trailing digits.
const DERIVED_FILE_EXTENSIONS: [&str; 13] =
    ["bak", "backup", "old", "orig", "swp", "tmp", "part", "crdownload", "md", "sha", "crc", "asc", "sig"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Format {
    /// One JSON object per line
    Ndjson,
    /// A table with a header row
    Csv,
}

impl Format {
    /// Goes by the last known extension, so that `.gz` or the number of a part may follow it.
    pub fn from_path(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_str()?.to_ascii_lowercase();
        let is_derived =
            |extension: &str| DERIVED_FILE_EXTENSIONS.contains(&extension.trim_end_matches(char::is_numeric));
        name.split_once('.')?
            .1
            .rsplit('.')
            .take_while(|extension| !is_derived(extension))
            .find_map(Self::from_extension)
    }

    pub fn from_extension(extension: &str) -> Option<Self> {
        match extension.to_ascii_lowercase().as_str() {
            "ndjson" | "jsonl" | "json" => Some(Self::Ndjson),
            "csv" | "tsv" => Some(Self::Csv),
            _ => None,
        }
    }
}

/// Stops one chunk beyond the largest attachment, whatever size `attachment` states.
pub fn list_chunk_keys(attachment: &Attachment) -> impl Iterator<Item = RecordKey> + Clone {
    let offsets = (0..attachment.size.min(MAX_ATTACHMENT_BYTES + 1)).step_by(ATTACHMENT_CHUNK_BYTES);
    offsets.map(|offset| attachment.create_chunk_key(offset))
}
