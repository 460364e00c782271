//! A copy of the site in one directory: register values, stripes and unsealed batches (rules C1 to C3).
//!
//! A server's data directory is such a copy, and so is a backup. docs/formats/copy.md describes the files.

pub mod backup;
mod backup_label;
mod batch_log;
mod checked_file;
mod earlier_states;
mod high_water_mark;
mod reader;
mod transfer;
mod value_directory;
mod value_file;
mod writer;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use pallas_codec::cipher::DataKey;
use pallas_codec::hash::Hash;
use pallas_net::files::FileError;
use pallas_server_core::local_copy::list_retained_stripes;
use serde::{Deserialize, Serialize};

use self::batch_log::StoredBatch;
use self::high_water_mark::HighWaterMark;
pub use self::reader::{CopyGap, CopyReader};
use self::transfer::{exclude_truncated_stripes, is_transferred_backup};
use self::value_directory::ValueDirectory;
use self::value_file::ValueFile;
pub(crate) use self::writer::{CopyCommand, CopyWriter};
use crate::archive::StripeFiles;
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
    #[error("the disk of {} is not mounted; plug it in and mount it", .0.display())]
    DiskNotMounted(PathBuf),
    #[error(
        "{} no longer holds the backup; mount its disk, or start a new backup there with `pallas backup`", .0.display()
    )]
    BackupVanished(PathBuf),
    #[error("the disk of {} does not return the data that was written to it; replace it", .0.display())]
    FaultyDisk(PathBuf),
    #[error("file {} is damaged", .0.display())]
    DamagedFile(PathBuf),
    #[error("the newest value file in {} is missing or damaged", .0.display())]
    MissingValue(PathBuf),
    #[error("the file high-water-mark in {} is missing or damaged", .0.display())]
    UnreadableMark(PathBuf),
}

/// The parts of a copy that change in place, as they were at one moment.
#[derive(Default, Serialize, Deserialize)]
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
    /// Identifies the erasures in the log and their progress. Only a server that has restored the log knows it.
    erasure_digest: Option<Hash>,
    /// Whether the directory is a file copy of a backup, and has only some files of states after the last of `values`.
    pub is_partial_transfer: bool,
}

impl CopySnapshot {
    /// Reads a directory that no server is using, and changes nothing in it. Only `data_key` tells a truncated stripe of
    /// an interrupted transfer from a damaged one.
    pub fn read_directory(directory: &Path, data_key: Option<&DataKey>) -> Result<Self, CopyError> {
        directory.read_dir().map_err(FileError::wrap("list", directory))?;
        let mut values = ValueDirectory::read(directory);
        values.require_readable()?;
        let has_batch_log = batch_log::has_database(directory);
        let (batches, is_batch_log_damaged) = batch_log::read_without_changes(directory)?;
        // Release 0.1.0 wrote a batch log, but neither values nor a mark.
        let predates_mark =
            values.values.is_empty() && has_batch_log && !directory.join(high_water_mark::FILE_NAME).exists();
        let mut mark = HighWaterMark::read(directory)?.or_else(|| predates_mark.then(HighWaterMark::default));
        let mut is_partial_transfer = false;
        if is_transferred_backup(directory) {
            let mut present_stripes = list_stripes(directory)?;
            if let Some(data_key) = data_key {
                exclude_truncated_stripes(directory, &values.values, data_key, &mut present_stripes);
            }
            is_partial_transfer = values.ignore_partial_states(&present_stripes);
            // A transfer may copy the mark long before or after the values.
            if let Some(newest) = values.values.last().filter(|file| file.has_all_stripes(&present_stripes)) {
                is_partial_transfer |= mark
                    .replace(HighWaterMark::default())
                    .is_none_or(|mark| mark.exceeds_values(&values.values) || mark.exceeds_attached_batches(newest));
            }
        }
        let (damaged_values, values) = (values.list_faulty_paths(), values.values);
        Ok(Self {
            values,
            batches,
            is_batch_log_damaged,
            damaged_values,
            mark,
            erasure_digest: None,
            is_partial_transfer,
        })
    }

    /// Moves the batches into the newest complete value, so that the value files and stripes are a whole copy.
    pub fn attach_batches(&mut self, data_key: Option<&DataKey>) {
        if let Some(newest) = self.values.iter_mut().rfind(|file| file.summary.is_complete) {
            newest.attach_batches(&std::mem::take(&mut self.batches), data_key);
        }
    }

    fn list_retained_stripes(&self) -> BTreeSet<Hash> {
        list_retained_stripes(self.values.iter().map(|file| &file.summary))
    }

    /// Returns whether the newest value cannot be restored without the stripe `hash`.
    fn is_required(&self, hash: Hash) -> bool {
        self.values.last().is_some_and(|newest| newest.summary.stripes.required.contains(&hash))
    }

    /// Returns the mark if it is readable and `values` includes the value that it names.
    fn check_mark(&self, directory: &Path) -> Result<HighWaterMark, CopyError> {
        let mark = self.mark.ok_or_else(|| CopyError::UnreadableMark(directory.into()))?;
        if mark.exceeds_values(&self.values) { Err(CopyError::MissingValue(directory.into())) } else { Ok(mark) }
    }

    /// Returns the newest value if it has every write of `directory`. The batches must have been attached.
    fn get_restorable_value(&self, directory: &Path) -> Result<&ValueFile, CopyError> {
        let newest = self.values.last().ok_or_else(|| CopyError::NoHistory(directory.into()))?;
        if !newest.summary.is_complete {
            return Err(CopyError::Incomplete);
        }
        if self.check_mark(directory)?.exceeds_attached_batches(newest) || self.is_batch_log_damaged {
            return Err(CopyError::DamagedBatchLog(directory.into()));
        }
        Ok(newest)
    }
}

fn list_stripes(directory: &Path) -> Result<BTreeSet<Hash>, FileError> {
    let inventory = StripeFiles::open_seed(directory).list_inventory();
    Ok(inventory.map_err(FileError::wrap("list the stripes of", directory))?.stripes)
}
