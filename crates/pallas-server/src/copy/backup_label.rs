//! The file `backup-label`, which tells a backup from a file copy of it.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use pallas_codec::hash::Hash;
use pallas_codec::versioned::Format;
use pallas_net::files::FileError;
use serde::{Deserialize, Serialize};

use super::checked_file::{ReadError, append_checksum, decode_checked_file, replace_if_changed};

pub(super) const FILE_NAME: &str = "backup-label";
const FORMAT: Format = Format::new("the backup label", 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BackupLabel {
    /// These two identify the backup's directory. FAT has no stable inode numbers, and some systems no creation times.
    inode: u64,
    creation_time: Option<Duration>,
    /// The erasures that every checkpoint of the backup already reflects.
    pub erasure_digest: Option<Hash>,
}

impl BackupLabel {
    pub fn new(directory: &Metadata, erasure_digest: Option<Hash>) -> Self {
        let creation_time = directory.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Self { inode: directory.ino(), creation_time, erasure_digest }
    }

    pub fn read(directory: &Path) -> Result<Self, ReadError> {
        decode_checked_file(&directory.join(FILE_NAME), FORMAT)
    }

    /// Returns the number of bytes written, which is 0 if `directory` already has this label.
    pub fn write_durably(&self, directory: &Path) -> Result<u64, FileError> {
        replace_if_changed(&directory.join(FILE_NAME), &append_checksum(FORMAT.encode(self)))
    }

    /// Returns whether another program may have put the files into `directory`, in any order.
    pub fn is_file_copy(directory: &Path) -> bool {
        match (Self::read(directory), directory.metadata()) {
            (Ok(stored), Ok(metadata)) => {
                let actual = Self::new(&metadata, None);
                stored.inode != actual.inode
                    && actual.creation_time.is_none_or(|time| stored.creation_time != Some(time))
            }
            (result, _) => matches!(result, Err(ReadError::Missing)),
        }
    }
}
