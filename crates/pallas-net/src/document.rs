//! One-line text files that survive email, copy and paste, and QR codes: `pallas-LABEL:BASE64`.

use std::io::Read;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pallas_codec::hash::Hash;
use pallas_codec::versioned::{Corruption, DecodeError, Format, Migration, migrate};
use pallas_wire::forced_recovery::{OrderWithRevocations, RecoveryOrder, RecoveryRequest};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::files::{self, FileError};

/// Far above any document, so that a wrong path fails quickly.
const MAX_FILE_BYTES: u64 = 1 << 20;
const CHECKSUM_BYTES: usize = 4;
const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(Debug, thiserror::Error)]
pub enum DocumentError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{}: {cause}", path.display())]
    Decode { path: PathBuf, cause: DecodeError },
}

/// A value with a checksummed, versioned text form.
pub trait Document: Serialize + DeserializeOwned + 'static {
    /// The name of the format, with hyphens for spaces, is the label of the text form.
    const FORMAT: Format;
    const MIGRATIONS: &'static [Migration<Self>] = &[];

    fn to_text(&self) -> String {
        let mut bytes = Self::FORMAT.encode(self);
        bytes.extend(compute_checksum(&bytes));
        format_prefix(Self::FORMAT) + &BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    /// Ignores white space anywhere in `text`, because mail programs wrap long lines.
    fn from_text(text: &str) -> Result<Self, DecodeError> {
        let (format, prefix) = (Self::FORMAT, format_prefix(Self::FORMAT));
        let text: String = text.trim_start_matches(BYTE_ORDER_MARK).split_whitespace().collect();
        let encoded = text
            .strip_prefix(&prefix)
            .ok_or_else(|| format.report_corruption(Corruption::MissingPrefix(prefix.to_string())))?;
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).map_err(|error| format.report_corruption(error))?;
        match bytes.split_last_chunk() {
            Some((body, checksum)) if *checksum == compute_checksum(body) => {
                format.decode_migrating(body, Self::MIGRATIONS)
            }
            _ => Err(format.report_corruption("the checksum does not match; copy the whole file again")),
        }
    }

    fn read_from(path: &Path) -> Result<Self, DocumentError> {
        let mut bytes = Vec::new();
        let result = std::fs::File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut bytes));
        result.map_err(FileError::wrap("read", path))?;
        Self::from_text(&String::from_utf8_lossy(&bytes))
            .map_err(|cause| DocumentError::Decode { path: path.to_owned(), cause })
    }

    /// Writes an owner-only file, and fails if `path` exists.
    fn write_new(&self, path: &Path) -> Result<(), FileError> {
        files::create_new_file(path, (self.to_text() + "\n").as_bytes())
    }

    /// Writes an owner-only file, atomically replacing any file at `path`.
    fn write_to(&self, path: &Path) -> Result<(), FileError> {
        files::replace_file(path, (self.to_text() + "\n").as_bytes())
    }
}

impl Document for RecoveryRequest {
    const FORMAT: Format = Format::new("recovery request", 1);
}

impl Document for RecoveryOrder {
    const FORMAT: Format = Format::new("recovery order", 1);
}

impl Document for OrderWithRevocations {
    const FORMAT: Format = Format::new(RecoveryOrder::FORMAT.name, 2);
    const MIGRATIONS: &'static [Migration<Self>] = &[migrate::<RecoveryOrder, _>];
}

fn format_prefix(format: Format) -> String {
    format!("pallas-{}:", format.name.replace(' ', "-"))
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *Hash::compute(bytes).0.first_chunk().expect("a hash is longer than the checksum")
}
