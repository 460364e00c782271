//! One-line text files that survive email, copy and paste, and QR codes: `pallas-LABEL:BASE64`.

use std::io::Read;
use std::path::{Path, PathBuf};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pallas_codec::hash::Hash;
use pallas_codec::rekey::RekeyOrder;
use pallas_codec::versioned::{Corruption, DecodeError, Format, Migration, migrate};
use pallas_wire::forced_recovery::{OrderWithRevocations, RecoveryOrder, RecoveryRequest};
use pallas_wire::identity::Revocation;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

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
        encode_text(Self::FORMAT, self)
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
    const FORMAT: Format = Format::new(RecoveryOrder::FORMAT.name, 3);
    const MIGRATIONS: &'static [Migration<Self>] =
        &[migrate::<RecoveryOrder, _>, migrate::<(RecoveryOrder, Vec<Revocation>), _>];

    /// Uses the oldest version that has all the content, so that a spare of an earlier release can read it.
    fn to_text(&self) -> String {
        match (self.revocations.is_empty(), self.rekey_orders.is_empty()) {
            (true, true) => self.order.to_text(),
            (false, true) => encode_text(Format::new(Self::FORMAT.name, 2), &(&self.order, &self.revocations)),
            (_, false) => encode_text(Self::FORMAT, self),
        }
    }
}

/// The output of `pallas revoke`. That of a server or a replica has a rekey order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevocationFile {
    pub revocation: Revocation,
    pub rekey_order: Option<RekeyOrder>,
}

impl From<Revocation> for RevocationFile {
    fn from(revocation: Revocation) -> Self {
        Self { revocation, rekey_order: None }
    }
}

impl Document for RevocationFile {
    const FORMAT: Format = Format::new(Revocation::FORMAT.name, 2);
    const MIGRATIONS: &'static [Migration<Self>] = &[migrate::<Revocation, _>];

    fn to_text(&self) -> String {
        if self.rekey_order.is_some() { encode_text(Self::FORMAT, self) } else { self.revocation.to_text() }
    }
}

fn encode_text(format: Format, content: &impl Serialize) -> String {
    let mut bytes = format.encode(content);
    bytes.extend(compute_checksum(&bytes));
    format_prefix(format) + &BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

fn format_prefix(format: Format) -> String {
    format!("pallas-{}:", format.name.replace(' ', "-"))
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *Hash::compute(bytes).0.first_chunk().expect("a hash is longer than the checksum")
}
