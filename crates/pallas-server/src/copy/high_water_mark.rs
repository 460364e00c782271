//! The file that records how far a copy has been written.
//!
//! Without it, a copy that has lost its newest value file or the end of its batch log is indistinguishable from an older,
//! intact one: SQLite treats a damaged write-ahead log as an interrupted commit, and reports no error.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use pallas_codec::versioned::Format;
use pallas_net::files::{self, FileError};
use pallas_wire::ids::{BatchPosition, Epoch, LogPoint};
use pallas_wire::register::{EpochStart, Version};
use serde::{Deserialize, Serialize};

use super::checked_file::{ReadError, append_checksum, read_checked_file, replace_if_changed};
use super::value_file::ValueFile;
use super::{is_of_newest_branch, sync_directory};

pub(super) const FILE_NAME: &str = "high-water-mark";
use crate::disk_watchdog::watch_blocking_operation;

const FORMAT: Format = Format::new("the high-water mark", 1);
/// The file has a constant size below one sector, so that it can be overwritten in place.
const PADDED_BYTES: usize = 63;

/// What a whole copy has at least. It is written once that data is durable, or once a required value has failed to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HighWaterMark {
    /// The version of the newest value file.
    value_version: Version,
    /// The newest epoch that the server had a value of when it logged `last_batch`.
    pub batch_epoch: Epoch,
    pub last_batch: BatchPosition,
}

impl HighWaterMark {
    /// Returns `None` if the file is missing or damaged.
    pub fn read(directory: &Path) -> Result<Option<Self>, FileError> {
        Self::read_file(&directory.join(FILE_NAME))
    }

    pub fn read_file(path: &Path) -> Result<Option<Self>, FileError> {
        match read_checked_file(path) {
            Ok(body) => Ok(body.last().and_then(|&length| FORMAT.decode(body.get(..length.into())?).ok())),
            Err(ReadError::Missing | ReadError::Damaged) => Ok(None),
            Err(ReadError::Unreadable(error)) => Err(error),
        }
    }

    /// Returns the number of bytes written, which is 0 if `directory` already has this mark.
    pub fn write_durably(&self, directory: &Path) -> Result<u64, FileError> {
        replace_if_changed(&directory.join(FILE_NAME), &self.encode())
    }

    pub fn with_values(self, values: &[ValueFile]) -> Self {
        Self { value_version: get_newest_version(values), ..self }
    }

    pub fn exceeds_values(&self, values: &[ValueFile]) -> bool {
        self.value_version > get_newest_version(values)
    }

    /// Returns whether a log that ends at `end` has lost batches, other than those that `last_epoch` has discarded.
    pub fn exceeds_log(&self, end: LogPoint, last_epoch: Option<&EpochStart>) -> bool {
        let is_discarded =
            last_epoch.is_some_and(|last| last.epoch > self.batch_epoch && end.write >= last.restore_point);
        self.last_batch > end.batch && !is_discarded
    }

    pub fn has_later_batch_than(&self, other: &Self) -> bool {
        (self.batch_epoch, self.last_batch) > (other.batch_epoch, other.last_batch)
    }

    /// Returns the last of `values` that reaches this mark. A standby's value may follow it, but has no unsealed batch.
    pub fn find_reaching_value<'a>(&self, values: &'a [ValueFile]) -> Option<&'a ValueFile> {
        values
            .iter()
            .filter(|file| file.summary.is_complete && is_of_newest_branch(file, values))
            .rfind(|file| file.summary.version.epoch >= self.batch_epoch && file.summary.last_batch >= self.last_batch)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut contents = FORMAT.encode(self);
        let encoded_length = contents.len() as u8;
        contents.resize(PADDED_BYTES, 0);
        contents.push(encoded_length);
        append_checksum(contents)
    }
}

/// Keeps the mark of a running server current and durable.
pub(super) struct MarkWriter {
    directory: PathBuf,
    file: Option<File>,
    /// `None` while the file is unreadable, and no newer batch has been logged.
    mark: Option<HighWaterMark>,
}

impl MarkWriter {
    /// Replaces a missing or damaged file with the lowest mark.
    pub fn open(directory: &Path) -> Self {
        let mut writer = Self { directory: directory.to_owned(), file: None, mark: None };
        if let Some(Err(error)) = writer.load_mark().map(|mark| writer.store_mark(mark)) {
            tracing::warn!(%error, "cannot write the high-water mark");
        }
        writer
    }

    pub fn load_mark(&mut self) -> Option<HighWaterMark> {
        self.mark = self.mark.or_else(|| HighWaterMark::read(&self.directory).ok().map(Option::unwrap_or_default));
        self.mark
    }

    /// A later `epoch` may lower the position, because it reuses the positions of discarded batches.
    pub fn record_batch(&mut self, epoch: Epoch, position: BatchPosition) -> Result<(), FileError> {
        // A batch that this process has logged is above any stored mark, so it may replace an unreadable one.
        if let Some(mark) = self.load_mark().or((epoch > Epoch::default()).then(HighWaterMark::default))
            && (epoch, position) > (mark.batch_epoch, mark.last_batch)
        {
            self.store_mark(HighWaterMark { batch_epoch: epoch, last_batch: position, ..mark })?;
        }
        Ok(())
    }

    /// A complete value follows a restore, which has logged every batch, so it may replace an unreadable mark.
    pub fn record_values(&mut self, values: &[ValueFile]) -> Result<(), FileError> {
        let is_complete = values.last().is_some_and(|file| file.summary.is_complete);
        let mark = self.load_mark().or(is_complete.then(HighWaterMark::default));
        mark.map_or(Ok(()), |mark| self.store_mark(mark.with_values(values)))
    }

    /// Makes the copy incomplete until it has a value of `version` or a later one.
    pub fn require_value(&mut self, version: Version) -> Result<(), FileError> {
        let mark = self.load_mark().unwrap_or_default();
        self.store_mark(HighWaterMark { value_version: mark.value_version.max(version), ..mark })
    }

    fn store_mark(&mut self, mark: HighWaterMark) -> Result<(), FileError> {
        let path = self.directory.join(FILE_NAME);
        let file = match self.file.take() {
            Some(file) => file,
            None => {
                // A full disk has no space for a replacement, but accepts an overwrite.
                match HighWaterMark::read(&self.directory) {
                    Ok(Some(_)) => sync_directory(&self.directory)?,
                    _ => files::replace_file(&path, &mark.encode())?,
                }
                File::options().write(true).open(&path).map_err(FileError::wrap("open", &path))?
            }
        };
        let write_mark = || file.write_all_at(&mark.encode(), 0).and_then(|()| file.sync_data());
        watch_blocking_operation(&self.directory, write_mark).map_err(FileError::wrap("write", &path))?;
        (self.file, self.mark) = (Some(file), Some(mark));
        Ok(())
    }
}

/// `values` is sorted from oldest to newest.
pub(super) fn get_newest_version(values: &[ValueFile]) -> Version {
    values.last().map(|file| file.summary.version).unwrap_or_default()
}
