//! A copy of the site in one directory: register values, stripes and unsealed batches (rules C1 to C3).
//!
//! A server's data directory is such a copy, and so is a backup. docs/formats/copy.md describes the files.

pub mod backup;
mod backup_label;
mod batch_link;
mod batch_log;
mod checked_file;
mod earlier_states;
mod gaps;
mod high_water_mark;
mod local_states;
pub mod offsite;
mod other_history;
mod reader;
mod seed;
mod transfer;
mod value_directory;
mod value_file;
mod writer;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use pallas_codec::hash::Hash;
use pallas_codec::keyring::{KeyId, Keyring};
use pallas_net::files::FileError;
use pallas_server_core::local_copy::list_retained_stripes;
use pallas_status::finding::format_bytes;
use serde::{Deserialize, Serialize};

use self::backup::BackupSummary;
use self::batch_link::LogRow;
use self::batch_log::StoredBatch;
pub use self::gaps::CopyGap;
use self::high_water_mark::HighWaterMark;
pub use self::reader::CopyReader;
use self::transfer::{find_transferred_state, get_mark_path, is_transferred_backup};
use self::value_directory::ValueDirectory;
use self::value_file::ValueFile;
pub(crate) use self::value_file::ValueName;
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
    #[error("the credential cannot decrypt {}; use a server or replica credential of the same site", .0.display())]
    WrongKey(PathBuf),
    #[error(
        "{} is encrypted under key {}, and the rekey order of that key does not list the credential; use one that it \
         lists, or one that was issued later", directory.display(), key_id
    )]
    MissingKey { directory: PathBuf, key_id: KeyId },
    #[error("the server lacks stripes of the history; repeat the command when its rebuild has finished")]
    Incomplete,
    #[error("{} is a data directory; choose another directory for the backup", .0.display())]
    OutputIsDataDirectory(PathBuf),
    #[error("{} holds a backup of another site or history; choose another directory", .0.display())]
    OtherHistory(PathBuf),
    #[error("{} holds an off-site backup; name it in `backup_url`, or choose another directory", .0.display())]
    OutputIsBucket(PathBuf),
    #[error("stripe {hash} in {} is missing or damaged", directory.display())]
    DamagedStripe { directory: PathBuf, hash: Hash },
    #[error(
        "the newest state in {} is whole, but one from before a forced recovery has lost stripe {hash}; copy it from \
         another backup, or give up that state: delete the files in values/ whose names start with a lower epoch",
        directory.display()
    )]
    LostEarlierStripe { directory: PathBuf, hash: Hash },
    #[error(
        "{} holds a state of a forced recovery that this server has not joined; keep it, and choose another directory",
        .0.display()
    )]
    LaterBranch(PathBuf),
    #[error(
        "{} lacks saved writes: {}; start its server, which repairs the batch log and the values from the devices, or \
         repeat its transfer", directory.display(), gaps.iter().join(", and ")
    )]
    IncompleteSource { directory: PathBuf, gaps: Vec<CopyGap> },
    #[error(
        "the newest state in {} is incomplete: {}; {}", directory.display(), gaps.iter().join(", and "),
        restorable.as_ref().map_or("no state is whole".to_owned(), |summary| {
            format!("it can still restore the writes up to position {}", summary.format_end())
        })
    )]
    IncompleteBackup { directory: PathBuf, gaps: Vec<CopyGap>, restorable: Option<Box<BackupSummary>> },
    #[error(
        "No space left for the backup in {}, which keeps its previous state{}; use a larger disk, or free {}",
        directory.display(), if *has_erased_values { ", with values that were erased since" } else { "" },
        format_bytes(*missing_bytes)
    )]
    BackupDiskFull { directory: PathBuf, missing_bytes: u64, has_erased_values: bool },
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
    #[error(
        "{} may belong on a disk that is not mounted; mount it, or start a backup on this server's own disk with \
         `pallas backup`", .0.display()
    )]
    PossibleMountPoint(PathBuf),
}

/// The parts of a copy that change in place, as they were at one moment.
#[derive(Default, Serialize, Deserialize)]
pub struct CopySnapshot {
    /// Oldest first.
    values: Vec<ValueFile>,
    /// The rows of the batch log, if there is no complete value to attach them to.
    batches: BTreeSet<StoredBatch>,
    is_batch_log_damaged: bool,
    /// The value files that are damaged and have no intact mirror.
    damaged_values: Vec<PathBuf>,
    /// `None` if its file is missing or damaged.
    mark: Option<HighWaterMark>,
    /// Identifies the erasures in the log and their progress. Only a running server knows it.
    erasure_digest: Option<Hash>,
    /// Whether the directory is a file copy of a backup, and has only some files of states after the last of `values`.
    pub is_partial_transfer: bool,
    /// Whether some batches are from rows without a checksum, and were read without the key.
    #[serde(skip)]
    has_unchecked_batches: bool,
    /// Whether the server is a spare, and the site's format level cannot tell it which backups belong on separate disks.
    #[serde(skip)]
    lacks_site_destinations: bool,
}

impl CopySnapshot {
    /// Reads a directory that no server is using, and changes nothing in it.
    pub fn read_directory(directory: &Path, keyring: Option<&Keyring>) -> Result<Self, CopyError> {
        directory.read_dir().map_err(FileError::wrap("list", directory))?;
        let mut values = ValueDirectory::read(directory);
        values.require_readable()?;
        let has_batch_log = batch_log::has_database(directory);
        let (rows, is_batch_log_damaged) = batch_log::read_without_changes(directory)?;
        // Release 0.1.0 wrote a batch log, but neither values nor a mark.
        let predates_mark =
            values.values.is_empty() && has_batch_log && !directory.join(high_water_mark::FILE_NAME).exists();
        let transferred = if is_transferred_backup(directory) { find_transferred_state(directory)? } else { None };
        let (mark, is_partial_transfer) = match transferred {
            Some(name) => (
                HighWaterMark::read_file(&get_mark_path(directory, name))?,
                values.ignore_partial_states(transferred, &list_stripes(directory)?),
            ),
            None => (HighWaterMark::read(directory)?.or_else(|| predates_mark.then(HighWaterMark::default)), false),
        };
        let mut snapshot = Self {
            damaged_values: values.list_faulty_paths(),
            values: values.values,
            is_batch_log_damaged,
            mark,
            is_partial_transfer,
            has_unchecked_batches: keyring.is_none() && rows.iter().any(|row| row.link.is_none()),
            ..Self::default()
        };
        snapshot.attach_batches(rows, keyring);
        Ok(snapshot)
    }

    /// Counts the states from before a forced recovery. They may have writes that the newest state lacks or has erased.
    pub fn count_earlier_states(&self) -> usize {
        count_earlier_states(&self.values)
    }

    /// Moves `rows` into the newest complete value, so that the value files and stripes are a whole copy.
    fn attach_batches(&mut self, rows: BTreeSet<LogRow>, keyring: Option<&Keyring>) {
        // The rows may have the key of a later value.
        let orders = self.values.iter().flat_map(|file| file.rekey_orders.iter().cloned()).collect();
        match self.values.iter_mut().rfind(|file| file.summary.is_complete) {
            Some(newest) => {
                newest.rekey_orders = orders;
                self.is_batch_log_damaged |= newest.attach_batches(&rows, keyring, self.mark);
            }
            None => self.batches = rows.into_iter().map(|row| row.batch).collect(),
        }
    }

    fn list_retained_stripes(&self) -> BTreeSet<Hash> {
        list_retained_stripes(self.values.iter().map(|file| &file.summary))
    }

    /// Iterates over the values of the newest value's branch, newest first.
    fn iter_newest_branch(&self) -> impl Iterator<Item = &ValueFile> {
        self.values.iter().rev().filter(|file| is_of_newest_branch(file, &self.values))
    }

    fn find_newest_complete_value(&self, directory: &Path) -> Result<&ValueFile, CopyError> {
        let error = if self.values.is_empty() { CopyError::NoHistory(directory.into()) } else { CopyError::Incomplete };
        self.iter_newest_branch().find(|file| file.summary.is_complete).ok_or(error)
    }

    /// Returns the newest complete value if it has every write of `directory`, given its stripes.
    fn get_restorable_value(&self, directory: &Path) -> Result<&ValueFile, CopyError> {
        let newest = self.find_newest_complete_value(directory)?;
        let mut gaps = self.list_gaps_of(newest, 0);
        // The mark covers the newest value. Damage to an older one must not stop the backups.
        gaps.retain(|gap| !matches!(gap, CopyGap::DamagedValue(_)));
        if gaps.iter().any(|gap| matches!(gap, CopyGap::Outdated { .. })) {
            return Err(CopyError::Incomplete);
        }
        if gaps.is_empty() {
            Ok(newest)
        } else {
            Err(CopyError::IncompleteSource { directory: directory.into(), gaps })
        }
    }
}

/// Returns whether `directory` has any value, stripe or batch, intact or not.
pub(crate) fn has_history(directory: &Path) -> Result<bool, CopyError> {
    let snapshot = CopySnapshot::read_directory(directory, None)?;
    let has_values = !snapshot.values.is_empty() || !snapshot.damaged_values.is_empty();
    Ok(has_values || !snapshot.batches.is_empty() || !list_stripes(directory)?.is_empty())
}

fn is_of_newest_branch(file: &ValueFile, values: &[ValueFile]) -> bool {
    values.last().is_some_and(|newest| newest.summary.has_same_branch(&file.summary))
}

fn count_earlier_states(values: &[ValueFile]) -> usize {
    values.iter().filter(|file| !is_of_newest_branch(file, values)).count()
}

/// Makes the creations, renames and deletions in `directory` durable.
fn sync_directory(directory: &Path) -> Result<(), FileError> {
    let path = Path::new(".").join(directory);
    std::fs::File::open(path).and_then(|handle| handle.sync_all()).map_err(FileError::wrap("fsync", directory))
}

fn list_stripes(directory: &Path) -> Result<BTreeSet<Hash>, FileError> {
    let inventory = StripeFiles::open_seed(directory).list_inventory();
    Ok(inventory.map_err(FileError::wrap("list the stripes of", directory))?.stripes)
}
