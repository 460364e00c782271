//! Small files that end with the hash of their contents.

use std::io::{self, ErrorKind};
use std::path::Path;

use pallas_codec::hash::Hash;
use pallas_codec::versioned::{DecodeError, Format};
use pallas_net::files::{self, FileError};
use serde::de::DeserializeOwned;

use super::sync_directory;
use crate::archive::read_uncached;

#[derive(Debug)]
pub(super) enum ReadError {
    Missing,
    /// The file was read to its end, and fails its checksum. Only such a file may be discarded.
    Damaged,
    /// The disk reported an error, or the format is newer than this build. The file may be intact.
    Unreadable(FileError),
}

pub(super) fn append_checksum(mut contents: Vec<u8>) -> Vec<u8> {
    contents.extend(Hash::compute(&contents).0);
    contents
}

/// Returns `None` if `contents` fails its checksum.
pub(super) fn strip_checksum(contents: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = contents.split_last_chunk()?;
    (Hash::compute(body).0 == *checksum).then_some(body)
}

/// Durably gives `path` these `contents`. Returns the number of bytes written, which is 0 if it has them already.
pub(super) fn replace_if_changed(path: &Path, contents: &[u8]) -> Result<u64, FileError> {
    match path.parent() {
        // The process that renamed the file may have ended before its fsync.
        Some(parent) if read_uncached(path).is_ok_and(|stored| stored == contents) => {
            sync_directory(parent).map(|()| 0)
        }
        _ => files::replace_file(path, contents).map(|()| contents.len() as u64),
    }
}

/// Returns the contents of `path` without their checksum.
pub(super) fn read_checked_file(path: &Path) -> Result<Vec<u8>, ReadError> {
    let mut contents = read_uncached(path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => ReadError::Missing,
        _ => ReadError::Unreadable(FileError::wrap("read", path)(error)),
    })?;
    contents.truncate(strip_checksum(&contents).ok_or(ReadError::Damaged)?.len());
    Ok(contents)
}

pub(super) fn decode_checked_file<T: DeserializeOwned>(path: &Path, format: Format) -> Result<T, ReadError> {
    decode_checked_file_with(path, |encoded| format.decode(encoded))
}

pub(super) fn decode_checked_file_with<T>(
    path: &Path,
    decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
) -> Result<T, ReadError> {
    let result = decode(&read_checked_file(path)?);
    result.map_err(|error| ReadError::Unreadable(FileError::wrap("decode", path)(io::Error::other(error))))
}
