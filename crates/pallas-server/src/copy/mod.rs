//! A copy of the site in one directory: register values, stripes and unsealed batches (rules C1 to C3).
//!
//! A server's data directory is such a copy, and so is a backup. docs/formats/copy.md describes the files.

pub mod backup;
pub(crate) mod backup_schedule;
mod batch_log;
mod high_water_mark;
mod reader;
mod value_file;
mod writer;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use pallas_codec::cipher::DataKey;
use pallas_codec::hash::Hash;
use pallas_net::files::FileError;
use serde::{Deserialize, Serialize};

use self::batch_log::StoredBatch;
use self::high_water_mark::HighWaterMark;
pub use self::reader::{CopyGap, CopyReader};
use self::value_file::{ValueDirectory, ValueFile};
pub(crate) use self::writer::{CopyCommand, CopyWriter};
use crate::store::StoreError;

#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the batch log failed: {0}")]
    BatchLog(#[from] rusqlite::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("{} holds no history; expected a backup or the data directory of a server", .0.display())]
    NoHistory(PathBuf),
    #[error("the credential cannot decrypt {}; use a server credential of the same site", .0.display())]
    WrongKey(PathBuf),
    #[error("the server lacks stripes of the history; repeat the command when its rebuild has finished")]
    Incomplete,
    #[error("{} is a data directory; choose another directory for the backup", .0.display())]
    OutputIsDataDirectory(PathBuf),
    #[error("{} holds a backup of another site or history; choose another directory", .0.display())]
    OtherHistory(PathBuf),
    #[error("stripe {hash} in {} is missing or damaged", directory.display())]
    DamagedStripe { directory: PathBuf, hash: Hash },
    #[error("the batch log in {} is damaged; start the server, which repairs it from the devices", .0.display())]
    DamagedBatchLog(PathBuf),
    #[error("a server is running on {}; stop it, or export without --offline", .0.display())]
    InUse(PathBuf),
    #[error("value file {} is damaged", .0.display())]
    DamagedValue(PathBuf),
    #[error("the newest value file in {} is missing or damaged", .0.display())]
    MissingValue(PathBuf),
    #[error("the file high-water-mark in {} is missing or damaged", .0.display())]
    UnreadableMark(PathBuf),
}

/// The parts of a copy that change in place, as they were at one moment.
#[derive(Serialize, Deserialize)]
pub struct CopySnapshot {
    /// Oldest first.
    values: Vec<ValueFile>,
    /// The rows of the batch log.
    batches: BTreeSet<StoredBatch>,
    is_batch_log_damaged: bool,
    /// The value files that are damaged and have no intact mirror.
    damaged_values: Vec<PathBuf>,
    /// `None` if its file is missing or damaged.
    mark: Option<HighWaterMark>,
}

impl CopySnapshot {
    /// Reads a directory that no server is using, and changes nothing in it.
    pub fn read_directory(directory: &Path) -> Result<Self, CopyError> {
        directory.read_dir().map_err(FileError::wrap("list", directory))?;
        let ValueDirectory { values, damaged_paths: damaged_values, .. } = ValueDirectory::read(directory);
        let (batches, is_batch_log_damaged) = batch_log::read_without_changes(directory)?;
        // Release 0.1.0 wrote a batch log, but neither values nor a mark.
        let predates_mark = values.is_empty()
            && batch_log::has_database(directory)
            && !directory.join(high_water_mark::FILE_NAME).exists();
        let mark = HighWaterMark::read(directory).or_else(|| predates_mark.then(HighWaterMark::default));
        Ok(Self { values, batches, is_batch_log_damaged, damaged_values, mark })
    }

    /// Moves the batches into the newest complete value, so that the value files and stripes are a whole copy.
    pub fn attach_batches(&mut self, data_key: Option<&DataKey>) {
        if let Some(newest) = self.values.iter_mut().rfind(|file| file.summary.is_complete) {
            newest.attach_batches(&std::mem::take(&mut self.batches), data_key);
        }
    }
}
